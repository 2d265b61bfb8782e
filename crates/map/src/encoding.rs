//! The map's bytes: MessagePack with named fields, compressed, in a frame.
//!
//! What changes in every generation lies in a head of fixed size, with a digest of the rest. So a node
//! that has the rest reads only the head.
//!
//! A reader skips fields that it does not know, so a new one needs only `#[serde(default)]`.

use std::collections::BTreeSet;

use bytes::{Buf, BufMut, Bytes};
use treering_core::{Error, Key, Result, Timestamp, wire};
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    Map,
    archive::{SharedEpoch, VolumeId},
    format1, format2, layout, version,
};

const MAGIC: &layout::Magic = b"TRMAP\0\x06\x00";
/// Cluster versions 3 to 5 wrote the same layout under these numbers, and cannot read a later one.
const EARLIER_MAGICS: [&layout::Magic; 2] = [b"TRMAP\0\x03\x00", b"TRMAP\0\x05\x00"];
const ZSTD_LEVEL: i32 = 1;
const CHECKSUM_BYTES: usize = 4;

fn join(head: &[u8], rest: &[u8]) -> Bytes {
    layout::frame(MAGIC, &[&head[MAGIC.len()..], rest].concat())
}

impl Map {
    /// The magic, seven numbers, the digest of the rest, and a checksum of all these.
    pub const HEAD_BYTES: usize = MAGIC.len() + 7 * 8 + 16 + CHECKSUM_BYTES;

    pub fn encode(&self) -> Bytes {
        let Self { generation, nonce, wanted_writers, time, horizon, floor, .. } = *self;
        let epochs = self.epochs.iter().map(SharedEpoch::as_stored).collect();
        let rest =
            wire::encode_tagged(&Self { epochs, ..self.clone() }.with_head(&[0; Self::HEAD_BYTES]));
        let rest =
            zstd::bulk::compress(&rest, ZSTD_LEVEL).expect("compressing in memory cannot fail");
        let mut head = Vec::new();
        [generation, nonce, wanted_writers.into()]
            .iter()
            .for_each(|&number| head.put_u64_le(number));
        [time, horizon, floor, self.policy.aged]
            .iter()
            .for_each(|moment| head.put_i64_le(moment.0));
        head.put_u128_le(xxh3_128(&rest));
        join(&layout::frame(MAGIC, &head), &rest)
    }

    fn with_head(mut self, mut head: &[u8]) -> Self {
        [self.generation, self.nonce] = [(); 2].map(|()| head.get_u64_le());
        self.wanted_writers = head.get_u64_le() as u32;
        [self.time, self.horizon, self.floor, self.policy.aged] =
            [(); 4].map(|()| Timestamp(head.get_i64_le()));
        self
    }

    /// The bytes of the map that begins with `head`, if it differs from the `known` in that alone.
    pub fn complete(head: &[u8], known: &[u8]) -> Option<Bytes> {
        let rest = layout::unframe(MAGIC, known).ok()?.get(Self::HEAD_BYTES - MAGIC.len()..)?;
        let fits = layout::unframe(MAGIC, head).ok()?.ends_with(&xxh3_128(rest).to_le_bytes());
        (fits && !known.starts_with(head)).then(|| join(head, rest))
    }

    /// Whether a node of an earlier release may be using these bytes.
    pub fn is_in_old_format(bytes: &[u8]) -> bool {
        let mut old = [format1::MAGIC, format2::MAGIC].into_iter().chain(EARLIER_MAGICS);
        old.any(|magic| bytes.starts_with(magic))
    }

    /// Reads any format, and checks only the checksum and the version. Archived epochs have no ranges.
    pub fn unframe(bytes: &[u8]) -> Result<Self> {
        if bytes.starts_with(format1::MAGIC) {
            return layout::unframe(format1::MAGIC, bytes).and_then(format1::decode);
        }
        if bytes.starts_with(format2::MAGIC) {
            return layout::unframe(format2::MAGIC, bytes).and_then(format2::decode);
        }
        let magic = EARLIER_MAGICS.into_iter().find(|&old| bytes.starts_with(old)).unwrap_or(MAGIC);
        let parts = layout::unframe(magic, bytes)?.split_at_checked(Self::HEAD_BYTES - MAGIC.len());
        let (head, rest) = parts.ok_or_else(|| Error::Corrupt("it is too short".into()))?;
        let rest = zstd::decode_all(rest).map_err(|error| Error::Corrupt(error.to_string()))?;
        match wire::decode_tagged::<Self>(&rest).map(|map| map.with_head(head)) {
            Ok(map) if map.version() <= version::LATEST => Ok(map),
            Ok(map) => Err(Error::Newer(format!("cluster version {}", map.version()))),
            // The checksum holds, so these bytes were meant.
            Err(_) => Err(Error::Newer("a field's layout".into())),
        }
    }

    /// Fails for a map with archived epochs, which takes a [`StoredMap`].
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        StoredMap::decode(bytes)?.into_map()
    }
}

/// A map that may lack some of its archived epochs yet.
pub struct StoredMap(Map);

impl StoredMap {
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        Map::unframe(bytes).map(Self).map_err(|error| match error {
            // Copying a backup over a sound map is no cure.
            Error::Newer(_) => error.in_object(layout::map()),
            _ => layout::damaged_map(error),
        })
    }

    /// Takes those of some epochs that are from the volumes which it names.
    pub fn fill<'a>(&mut self, epochs: impl IntoIterator<Item = &'a SharedEpoch>) {
        for epoch in epochs.into_iter().filter(|epoch| epoch.is_archived()) {
            let place = self.0.index_of(epoch.id).map(|index| &mut self.0.epochs[index]);
            place
                .filter(|stub| stub.volume == epoch.volume)
                .into_iter()
                .for_each(|stub| *stub = epoch.clone());
        }
    }

    pub fn missing_volumes(&self) -> BTreeSet<VolumeId> {
        let missing = self.0.epochs.iter().filter(|epoch| epoch.firsts.is_empty());
        missing.filter_map(|epoch| epoch.volume).collect()
    }

    /// Fails while any volume is missing.
    pub fn into_map(self) -> Result<Map> {
        let Self(map) = self;
        let covers_keys = |epoch: &SharedEpoch| {
            epoch.firsts.first() == Some(&Key(0))
                && epoch.firsts.is_sorted_by(|a, b| a < b)
                && epoch.firsts.len() == epoch.holdings.len()
                && epoch.firsts.len() == epoch.woken_from.len()
        };
        let follows = |a: &SharedEpoch, b: &SharedEpoch| {
            a.start < b.start && a.id.checked_add(1) == Some(b.id)
        };
        let covers_floor = map.epochs.first().is_none_or(|first| first.start <= map.floor);
        if covers_floor && map.epochs.iter().all(covers_keys) && map.epochs.is_sorted_by(follows) {
            return Ok(map);
        }
        Err(layout::damaged_map("its epochs leave gaps or overlap"))
    }
}

#[cfg(test)]
mod tests {
    use serde::Serialize;

    use super::*;

    #[test]
    fn a_head_completes_a_map_only_if_nothing_else_has_changed() {
        let old = Map::empty(7, [9; 32]);
        let complete = |new: &Map| Map::complete(&new.encode()[..Map::HEAD_BYTES], &old.encode());
        let later = Map { generation: 8, nonce: 1, horizon: Timestamp(5), ..old.clone() };
        assert_eq!(complete(&later), Some(later.encode()));
        assert_eq!(complete(&Map { changed: 8, ..later }), None);
        // An object with a new tag and the old head has been damaged further on.
        assert_eq!(complete(&old), None);
    }

    #[test]
    fn a_field_that_a_later_version_has_added_is_skipped() {
        #[derive(Serialize)]
        struct Later {
            standbys: Vec<u64>,
            #[serde(flatten)]
            map: Map,
        }
        let map = Map::empty(7, [9; 32]);
        let body = wire::encode_tagged(&Later { standbys: vec![1, 2], map: map.clone() });
        let bytes = join(
            &map.encode()[..Map::HEAD_BYTES],
            &zstd::bulk::compress(&body, ZSTD_LEVEL).unwrap(),
        );
        assert_eq!(Map::decode(&bytes), Ok(map));
    }
}
