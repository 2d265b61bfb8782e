//! The format of a slot: a section for each database and signal, then a footer that lists them.
//!
//! A new owner needs only its own sections, and should not have to open every slot to find them. So
//! a footer repeats the directory of the slot before, and every [`INDEX_EVERY`]th repeats all
//! since the last such. A lost slot's contents are therefore known too. Nothing follows a log's
//! last slot, so each also begins with a header, which stands in for a damaged footer.

use std::{ops::Range, sync::Arc};

use bytes::{Buf, BufMut, Bytes};
use object_store::PutPayload;
use serde::{Deserialize, Serialize};
use treering_core::{Error, Result, Signal, TimeRange, Timestamp, wire};
use treering_files::Weigh;
use treering_map::{layout, message::Target};

use super::{LogId, Packed};

const FOOTER_MAGIC: &layout::Magic = b"TRSLOT\x02\x00";
const SEAL_MAGIC: &layout::Magic = b"TRSEAL\x02\x00";
/// A seal's magic and a checksum. Every other slot is longer.
pub(super) const SEAL_BYTES: u64 = 12;
pub(super) const INDEX_EVERY: u64 = 32;
/// A length and a range of times.
const ENTRY_BYTES: usize = 20;
const COMPRESSED: u32 = 1 << 31;
/// Smaller records are copied together: a chunk of its own costs the HTTP client more than that.
const OWN_CHUNK_BYTES: usize = 32 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub packed: Packed,
    pub time: TimeRange,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Section {
    pub target: Target,
    pub signal: Signal,
    pub length: u32,
    pub time: TimeRange,
}

impl Section {
    fn header(length: usize) -> Self {
        let time = TimeRange::new(Timestamp(0), Timestamp(0));
        Self { target: Target::NOBODY, signal: Signal::Metrics, length: length as u32, time }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Directory {
    /// As they lie, from the slot's first byte.
    pub sections: Vec<Section>,
    /// These databases have nothing in any later slot.
    pub released: Vec<Target>,
}

/// Where one signal's records lie in a slot, and the times that they cover.
#[derive(Clone, Debug)]
pub struct Span {
    pub bytes: Range<u64>,
    pub time: TimeRange,
}

impl Directory {
    /// One database's sections, by signal.
    pub fn spans(&self, target: Target) -> [Option<Span>; 3] {
        let (mut spans, mut end) = <([Option<Span>; 3], u64)>::default();
        for section in &self.sections {
            let bytes = end..end + u64::from(section.length);
            end = bytes.end;
            if section.target == target {
                spans[section.signal as usize] = Some(Span { bytes, time: section.time });
            }
        }
        spans
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Footer {
    pub log: LogId,
    pub slot: u64,
    /// Every slot below this was stored when this one left.
    pub stored_below: u64,
    /// No manifest needs a slot below this.
    pub needed_from: u64,
    /// Above the time of every record in the log so far.
    pub newest: Timestamp,
    /// Of consecutive slots, ending with this one.
    pub directories: Vec<Arc<Directory>>,
    /// Earlier owners of this log's databases, each with the place of its log's seal, since the records here
    /// build on exactly the slots before that. They are stored after the other fields, if there are any.
    #[serde(skip)]
    pub seals: Vec<(Target, u64)>,
}

impl Weigh for Footer {
    fn weight_bytes(&self) -> usize {
        let each = self
            .directories
            .iter()
            .map(|directory| size_of_val(&**directory) + size_of_val(&*directory.sections));
        size_of::<Self>() + each.sum::<usize>()
    }
}

impl Footer {
    pub fn encode(&self) -> Bytes {
        let framed = match self.seals.is_empty() {
            true => layout::encode(FOOTER_MAGIC, self),
            false => layout::encode(FOOTER_MAGIC, &(self, &self.seals)),
        };
        [&framed[..], &(framed.len() as u32).to_le_bytes()].concat().into()
    }

    /// How many of a slot's last bytes are its footer, given at least four of them.
    pub fn length(tail: &[u8]) -> Result<u64> {
        let length = tail.last_chunk().ok_or_else(cut_short)?;
        Ok(u64::from(u32::from_le_bytes(*length)) + 4)
    }

    /// Reads the footer at the end of `tail`.
    pub fn decode_any(tail: &[u8]) -> Result<Self> {
        let start = tail.len().checked_sub(Self::length(tail)? as usize).ok_or_else(cut_short)?;
        let (footer, rest) =
            wire::take(layout::unframe(FOOTER_MAGIC, &tail[start..tail.len() - 4])?)?;
        let seals = if rest.is_empty() { Vec::new() } else { wire::decode(rest)? };
        Ok(Self { seals, ..footer })
    }

    /// Decodes a footer, if it is that of `slot` in `log`.
    pub fn decode(tail: &[u8], log: LogId, slot: u64) -> Result<Self> {
        let footer = Self::decode_any(tail)?;
        if (footer.log, footer.slot) != (log, slot) || footer.directories.is_empty() {
            return Err(Error::Corrupt(format!(
                "it is slot {} of log {}",
                footer.slot, footer.log
            )));
        }
        Ok(footer)
    }

    /// What goes before the slot's sections: a length, and this footer, which must list only those.
    /// The slot's directory gains it as a section of no database, which every reader passes over.
    pub fn encode_as_header(&self) -> (Bytes, Section) {
        let footer = self.encode();
        let header = Bytes::from([&(footer.len() as u32).to_le_bytes(), &footer[..]].concat());
        let section = Section::header(header.len());
        (header, section)
    }

    /// Reads the footer of a whole slot, or else its header. Older slots have none.
    pub fn of_whole(whole: &[u8], log: LogId, slot: u64) -> Result<Self> {
        let header = || {
            let (length, rest) = whole.split_first_chunk()?;
            let header = rest.get(..u32::from_le_bytes(*length) as usize)?;
            let mut footer = Self::decode(header, log, slot).ok()?;
            let directory = Arc::get_mut(footer.directories.last_mut()?)?;
            directory.sections.insert(0, Section::header(length.len() + header.len()));
            Some(footer)
        };
        match Self::decode(whole, log, slot) {
            Err(damage @ Error::Corrupt(_)) => header().ok_or(damage),
            other => other,
        }
    }

    /// Each directory, with the number of its slot.
    pub fn directories(&self) -> impl Iterator<Item = (u64, Arc<Directory>)> + '_ {
        (0..=self.slot).rev().zip(self.directories.iter().rev().cloned())
    }
}

pub(super) fn seal() -> PutPayload {
    layout::frame(SEAL_MAGIC, &[]).into()
}

impl Record {
    /// Adds a section to `chunks`, and returns its length: a count, each record's length and times,
    /// the records, and a CRC-32.
    pub fn encode_all(records: &[Self], chunks: &mut Vec<Bytes>) -> u32 {
        let first = chunks.len();
        let mut small = Vec::new();
        small.put_u32_le(records.len() as u32);
        for Self { packed, time } in records {
            let flag = if packed.is_compressed { COMPRESSED } else { 0 };
            small.put_u32_le(packed.bytes.len() as u32 | flag);
            small.put_i64_le(time.start.0);
            small.put_i64_le(time.end.0);
        }
        for bytes in records.iter().map(|record| &record.packed.bytes) {
            if bytes.len() < OWN_CHUNK_BYTES {
                small.put_slice(bytes);
                continue;
            }
            chunks.extend((!small.is_empty()).then(|| std::mem::take(&mut small).into()));
            chunks.push(bytes.clone());
        }
        let mut checksum = crc32fast::Hasher::new();
        chunks[first..].iter().for_each(|chunk| checksum.update(chunk));
        checksum.update(&small);
        small.put_u32_le(checksum.finalize());
        chunks.push(small.into());
        chunks[first..].iter().map(Bytes::len).sum::<usize>() as u32
    }

    /// Reads a section.
    pub fn decode_all(section: &Bytes) -> Result<Vec<Self>> {
        let (mut rest, checksum) = section.split_last_chunk().ok_or_else(cut_short)?;
        if crc32fast::hash(rest).to_le_bytes() != *checksum {
            return Err(Error::Corrupt("a section fails its checksum".into()));
        }
        let count = rest.try_get_u32_le().map_err(|_| cut_short())? as usize;
        let entries = rest.split_off(..count * ENTRY_BYTES).ok_or_else(cut_short)?;
        let record = |mut entry: &[u8]| {
            let length = entry.get_u32_le();
            let time = TimeRange::new(Timestamp(entry.get_i64_le()), Timestamp(entry.get_i64_le()));
            let bytes = rest.split_off(..(length & !COMPRESSED) as usize).ok_or_else(cut_short)?;
            let is_compressed = length & COMPRESSED != 0;
            Ok(Self { packed: Packed { bytes: section.slice_ref(bytes), is_compressed }, time })
        };
        entries.chunks(ENTRY_BYTES).map(record).collect()
    }
}

pub(super) fn cut_short() -> Error {
    Error::Corrupt("it is cut short".into())
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};
    use treering_map::MemberId;

    use super::*;

    /// With one bit flipped, and cut short.
    fn damaged(sound: &Bytes, random: &mut StdRng) -> [Bytes; 2] {
        let at = random.random_range(0..sound.len());
        let mut flipped = sound.to_vec();
        flipped[at] ^= 1 << random.random_range(0..8);
        [flipped.into(), sound.slice(..at)]
    }

    #[test]
    fn a_section_gives_back_its_records_and_any_damage_is_noticed() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..300 {
            let records = Vec::from_iter((0..random.random_range(1..8)).map(|_| {
                let length = [0, 1, 100, OWN_CHUNK_BYTES][random.random_range(0..4)];
                let bytes = vec![random.random(); length].into();
                let time = TimeRange::new(Timestamp(random.random()), Timestamp(random.random()));
                Record { packed: Packed { bytes, is_compressed: random.random() }, time }
            }));
            let mut chunks = Vec::new();
            let length = Record::encode_all(&records, &mut chunks);
            let section = Bytes::from(chunks.concat());
            assert_eq!(
                (section.len(), Record::decode_all(&section)),
                (length as usize, Ok(records))
            );
            assert!(damaged(&section, &mut random).iter().all(|s| Record::decode_all(s).is_err()));
        }
    }

    #[test]
    fn a_footer_that_is_damaged_or_another_slots_is_noticed() {
        let log = LogId { member: MemberId(1), number: 0 };
        let mut random = StdRng::seed_from_u64(1);
        let newest = Timestamp(5);
        let directories = vec![Arc::default(); 2];
        let footer = Footer {
            log,
            slot: 7,
            stored_below: 6,
            needed_from: 2,
            newest,
            directories,
            seals: Vec::new(),
        };
        let sound = footer.encode();
        let slots = Footer::decode(&sound, log, 7).unwrap().directories().map(|d| d.0).collect();
        assert_eq!(vec![7, 6], Vec::from_iter::<Vec<_>>(slots));
        assert!(Footer::decode(&sound, log, 8).is_err());
        for _ in 0..100 {
            assert!(
                damaged(&sound, &mut random).iter().all(|s| Footer::decode(s, log, 7).is_err())
            );
        }
    }
}
