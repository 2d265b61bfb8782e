//! Reads the log records of format 1, in which each entry has a tag and an 8-byte id.

use treering_core::Result;

use super::record::{Name, Record};
use crate::{
    codec::{
        cursor::{Cursor, unzigzag},
        damaged, histograms, quick,
    },
    id::Id,
    row::{Sample, checked_time},
};

/// The version whose entries are one LZ4 block.
const COMPRESSED: u8 = 2;
/// The most that LZ4 can expand.
const MAX_EXPANSION: usize = 256;
const END: u8 = 0;
const SERIES: u8 = 1;
const FLOAT: u8 = 2;
const HISTOGRAM: u8 = 3;

pub fn read(version: u8, entries: Cursor<'_>) -> Result<Record> {
    let plain;
    let mut cursor = entries;
    if version == COMPRESSED {
        let length = (cursor.varint()? as usize).min(MAX_EXPANSION * cursor.0.len());
        plain = lz4_flex::decompress(cursor.0, length).map_err(|_| damaged("bad LZ4 data"))?;
        cursor = Cursor(&plain);
    }
    let mut record = Record::default();
    let mut float_ms = 0i64;
    let mut value = 0.0;
    loop {
        let tag = cursor.byte()?;
        let id = Id::from_format1(u64::from_le_bytes(cursor.array()?));
        let (time_ms, sample) = match tag {
            END => return Ok(record),
            SERIES => {
                record.take_spelt(id, &mut cursor)?;
                continue;
            }
            FLOAT => {
                let lengths = cursor.byte()?;
                float_ms = float_ms.wrapping_add(unzigzag(cursor.trimmed(lengths & 15)?));
                value = quick::restore(value, lengths >> 4, cursor.trimmed(lengths >> 4)?);
                (float_ms, Sample::Float(value))
            }
            HISTOGRAM => (cursor.signed()?, Sample::Histogram(histograms::take(&mut cursor, &[])?)),
            _ => return Err(damaged("a bad log entry")),
        };
        record.rows.push((Name::Whole(id), checked_time(time_ms)?, sample));
    }
}
