//! The map's bytes: MessagePack with named fields, compressed, in a frame.
//!
//! A reader skips fields that it does not know, so a new one needs only `#[serde(default)]`. An older
//! coordinator would drop it, so it is set only under a cluster version that has it.

use bytes::Bytes;
use treering_core::{Error, Key, Result, wire};

use crate::{Epoch, Map, format1, format2, layout, version};

const MAGIC: &layout::Magic = b"TRMAP\0\x03\x00";
const ZSTD_LEVEL: i32 = 1;

impl Map {
    pub fn encode(&self) -> Bytes {
        let body = zstd::bulk::compress(&wire::encode_tagged(self), ZSTD_LEVEL);
        layout::frame(MAGIC, &body.expect("compressing in memory cannot fail"))
    }

    /// Whether a node of 0.4.0 or earlier may be using these bytes.
    pub fn is_in_old_format(bytes: &[u8]) -> bool {
        bytes.starts_with(format1::MAGIC) || bytes.starts_with(format2::MAGIC)
    }

    /// Reads any format, and checks only the checksum and the version.
    pub fn unframe(bytes: &[u8]) -> Result<Self> {
        if bytes.starts_with(format1::MAGIC) {
            return layout::unframe(format1::MAGIC, bytes).and_then(format1::decode);
        }
        if bytes.starts_with(format2::MAGIC) {
            return layout::unframe(format2::MAGIC, bytes).and_then(format2::decode);
        }
        let body = zstd::decode_all(layout::unframe(MAGIC, bytes)?);
        let body = body.map_err(|error| Error::Corrupt(error.to_string()))?;
        match wire::decode_tagged::<Self>(&body) {
            Ok(map) if map.version() <= version::LATEST => Ok(map),
            Ok(map) => Err(Error::Newer(format!("cluster version {}", map.version()))),
            // The checksum holds, so these bytes were meant.
            Err(_) => Err(Error::Newer("a field's layout".into())),
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let map = Self::unframe(bytes).map_err(|error| match error {
            // Copying a backup over a sound map is no cure.
            Error::Newer(_) => error.in_object(layout::map()),
            _ => layout::damaged_map(error),
        })?;
        let covers_keys = |epoch: &Epoch| {
            epoch.firsts.first() == Some(&Key(0))
                && epoch.firsts.is_sorted_by(|a, b| a < b)
                && epoch.firsts.len() == epoch.holdings.len()
                && epoch.firsts.len() == epoch.woken_from.len()
        };
        let follows = |a: &Epoch, b: &Epoch| a.start < b.start && a.id.checked_add(1) == Some(b.id);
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
    fn a_field_that_a_later_version_has_added_is_skipped() {
        #[derive(Serialize)]
        struct Later {
            standbys: Vec<u64>,
            #[serde(flatten)]
            map: Map,
        }
        let map = Map::empty(7, [9; 32]);
        let body = wire::encode_tagged(&Later { standbys: vec![1, 2], map: map.clone() });
        let bytes = layout::frame(MAGIC, &zstd::bulk::compress(&body, ZSTD_LEVEL).unwrap());
        assert_eq!(Map::decode(&bytes), Ok(map));
    }
}
