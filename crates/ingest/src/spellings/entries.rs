//! One object of spellings: the first of each translation. `docs/format.md` has its layout.

use foldhash::HashMap;
use treering_core::{Error, Result};

const MAGIC: &[u8; 8] = b"TRSPEL\x01\x00";
/// How many entries an object may have for each [`Level`] to find room. Every addition rewrites it.
const ROOM: [usize; 3] = [1 << 13, 1 << 15, 1 << 16];
const LEVEL_BITS: u64 = 3;
/// In place of a first: several came at once, or there was no room for one.
pub(super) const SEVERAL: u64 = u64::MAX;

#[derive(Clone, Copy)]
pub(super) enum Level {
    /// Names with their scope's version, which every release adds to.
    Versioned,
    Series,
    Names,
}

impl Level {
    pub fn key(self, translation: u64) -> u64 {
        translation & !LEVEL_BITS | self as u64
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Entries(HashMap<u64, u64>);

impl Entries {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// An object never shrinks, so a key that it has no room for is settled too.
    pub fn first(&self, key: u64) -> Option<u64> {
        self.0.get(&key).copied().or(self.has_no_room_for(key).then_some(SEVERAL))
    }

    pub fn has_no_room_for(&self, key: u64) -> bool {
        let room = ROOM.get((key & LEVEL_BITS) as usize);
        room.is_none_or(|&room| self.len() >= room) && !self.0.contains_key(&key)
    }

    pub fn settles(&self, met: &Self) -> bool {
        met.0.keys().all(|&key| self.first(key).is_some())
    }

    /// Notes what was met. The order in which two come does not matter.
    pub fn propose(&mut self, key: u64, first: u64) {
        let known = self.0.entry(key).or_insert(first);
        *known = if *known == first { first } else { SEVERAL };
    }

    /// Puts back what a lost object had. Each of those found room once.
    pub fn restore(&mut self, known: &Self) {
        for (&key, &first) in &known.0 {
            self.0.entry(key).or_insert(first);
        }
    }

    /// Takes those of `more` that are not settled here.
    pub fn add(&mut self, more: &Self) {
        for (&key, &first) in &more.0 {
            if self.first(key).is_none() {
                self.0.insert(key, first);
            }
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = MAGIC.to_vec();
        bytes.extend(
            self.0.iter().flat_map(|(&key, &first)| [key, first]).flat_map(u64::to_le_bytes),
        );
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let is_sound =
            |(body, sum): &(&[u8], &[u8; 4])| crc32fast::hash(body).to_le_bytes() == **sum;
        let damaged = || Error::Corrupt("it fails its checksum".into());
        let (body, _) = bytes.split_last_chunk().filter(is_sound).ok_or_else(damaged)?;
        let body = body.strip_prefix(MAGIC).ok_or_else(|| Error::Newer("another format".into()))?;
        let pairs = body.as_chunks::<8>().0.as_chunks::<2>().0;
        Ok(Self(pairs.iter().map(|pair| pair.map(u64::from_le_bytes).into()).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_layout_is_that_of_version_1() {
        let entries = Entries(HashMap::from_iter([(1, 2)]));
        let bytes = entries.encode();
        assert_eq!(bytes[..24], *b"TRSPEL\x01\0\x01\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0");
        assert_eq!(Entries::decode(&bytes).unwrap(), entries);
    }

    #[test]
    fn what_finds_no_room_has_no_first_and_each_level_leaves_room_for_the_next() {
        let (mut entries, new) = (Entries::default(), u64::MAX);
        for level in [Level::Versioned, Level::Series, Level::Names] {
            assert_eq!(entries.first(level.key(new)), None);
            entries.add(&Entries((0..1 << 17).map(|n| (level.key(4 * n), 7)).collect()));
            assert_eq!(entries.first(level.key(new)), Some(SEVERAL));
            assert_eq!(entries.len(), ROOM[level as usize]);
        }
    }
}
