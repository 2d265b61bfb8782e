//! A log record: the series and samples that one part added. It holds no repeat or conflict, so
//! replay needs no look-up in files.
//!
//! A sample names its series by ordinal, and by nothing at all if that follows the one before, as
//! it mostly does.

use bytes::Bytes;
use treering_core::{Error, Result};

use super::record_format1;
use crate::{
    codec::{
        cursor::{Cursor, PADDING, Put, unzigzag, zigzag},
        damaged,
    },
    id::Id,
    identity::stored_hash,
    row::{Code, Decoded, Sample, checked_time, put_histogram},
};

const VERSION: u8 = 3;
/// In place of a step in the ordinal.
const WHOLE_ID: u64 = 0;
const TYPICAL_ROW_BYTES: usize = 6;
const SERIES_HEAD_BYTES: usize = 32;

/// How a record names a series.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Name {
    Ordinal(u32),
    Whole(Id),
}

pub fn put_id(out: &mut Vec<u8>, id: Id) {
    out.extend(id.family.to_le_bytes());
    out.extend(id.group.to_le_bytes());
    out.put_varint(id.ordinal.into());
}

pub fn take_id(cursor: &mut Cursor<'_>) -> Result<Id> {
    let family = u32::from_le_bytes(cursor.array()?);
    let group = u32::from_le_bytes(cursor.array()?);
    Ok(Id { family, group, ordinal: cursor.varint()? as u32 })
}

#[derive(Default)]
pub struct RecordWriter {
    series_count: usize,
    series: Vec<u8>,
    row_count: usize,
    rows: Vec<u8>,
    ordinal: u32,
    time_ms: i64,
    /// The last float, if it was of the series with `ordinal`.
    value: f64,
}

impl RecordWriter {
    pub fn new(rows: usize, label_lengths: impl Iterator<Item = usize>) -> Self {
        let series =
            Vec::with_capacity(label_lengths.map(|length| length + SERIES_HEAD_BYTES).sum());
        Self { series, rows: Vec::with_capacity(rows * TYPICAL_ROW_BYTES + 32), ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.series_count + self.row_count == 0
    }

    pub fn series(&mut self, id: Id, first_ms: i64, stored: &str) {
        self.series_count += 1;
        put_id(&mut self.series, id);
        self.series.put_signed(first_ms);
        self.series.put_bytes(stored.as_bytes());
    }

    #[inline(always)]
    pub fn sample(&mut self, name: Name, time_ms: i64, sample: &Sample) {
        let (Name::Ordinal(ordinal) | Name::Whole(Id { ordinal, .. })) = name;
        let skipped = i64::from(ordinal) - i64::from(self.ordinal) - 1;
        let is_named = skipped != 0 || matches!(name, Name::Whole(_));
        let step_ms = time_ms - self.time_ms;
        let base = if skipped == -1 { self.value } else { 0.0 };
        self.ordinal = ordinal;
        self.time_ms = time_ms;
        self.value = 0.0;
        self.row_count += 1;
        match *sample {
            Sample::Float(value) => {
                Code::float(is_named, step_ms, base, value).put(&mut self.rows);
                self.value = value;
            }
            Sample::Histogram(_) => Code::histogram(is_named, step_ms).put(&mut self.rows),
        }
        match name {
            Name::Whole(id) => {
                self.rows.put_varint(WHOLE_ID);
                put_id(&mut self.rows, id);
            }
            Name::Ordinal(_) if is_named => self.rows.put_varint(zigzag(skipped)),
            Name::Ordinal(_) => {}
        }
        if let Sample::Histogram(flat) = sample {
            put_histogram(&mut self.rows, flat);
        }
    }

    pub fn finish(self) -> Bytes {
        let mut out = Vec::with_capacity(self.series.len() + self.rows.len() + 12);
        out.push(VERSION);
        out.put_varint(self.series_count as u64);
        out.extend_from_slice(&self.series);
        out.put_varint(self.row_count as u64);
        out.extend_from_slice(&self.rows);
        out.into()
    }
}

/// A record, decoded.
#[derive(Default)]
pub struct Record {
    pub series: Vec<LoggedSeries>,
    pub rows: Vec<(Name, i64, Sample)>,
}

pub struct LoggedSeries {
    pub id: Id,
    /// The time of its first sample.
    pub first_ms: i64,
    pub stored: String,
    pub hash: u128,
}

impl LoggedSeries {
    /// Takes what follows its id.
    pub fn take(id: Id, cursor: &mut Cursor<'_>) -> Result<Self> {
        let first_ms = cursor.signed()?;
        let stored = cursor.text()?;
        Ok(Self { id, first_ms, stored: stored.into(), hash: stored_hash(stored) })
    }
}

/// Whether a record that this version has just written defines any series.
pub fn has_series(record: &[u8]) -> bool {
    record[1] != 0
}

pub fn read(record: &[u8]) -> Result<Record> {
    let mut cursor = Cursor(record);
    match cursor.byte()? {
        VERSION => {}
        version @ 1..VERSION => return record_format1::read(version, cursor),
        version => return Err(Error::Newer(format!("a log record of version {version}"))),
    }
    let mut series = Vec::new();
    for _ in 0..cursor.count()? {
        series.push(LoggedSeries::take(take_id(&mut cursor)?, &mut cursor)?);
    }
    let count = cursor.count()?;
    Ok(Record { series, rows: take_rows(&[cursor.0, &PADDING].concat(), count)? })
}

fn take_rows(padded: &[u8], count: usize) -> Result<Vec<(Name, i64, Sample)>> {
    let mut cursor = Cursor(padded);
    let mut rows = Vec::with_capacity(count);
    let mut last = 0u32;
    let mut time_ms = 0i64;
    let mut value = 0.0;
    for _ in 0..count {
        let code = Decoded::take(&mut cursor)?;
        let name = match code.flag.then(|| cursor.varint()).transpose()? {
            Some(WHOLE_ID) => Name::Whole(take_id(&mut cursor)?),
            skipped => {
                Name::Ordinal(last.wrapping_add(1).wrapping_add(skipped.map_or(0, unzigzag) as u32))
            }
        };
        let (Name::Ordinal(ordinal) | Name::Whole(Id { ordinal, .. })) = name;
        let sample = code.sample(if ordinal == last { value } else { 0.0 }, &mut cursor)?;
        last = ordinal;
        time_ms = checked_time(time_ms + code.step_ms)?;
        value = if let Sample::Float(value) = sample { value } else { 0.0 };
        rows.push((name, time_ms, sample));
    }
    if cursor.0 == PADDING { Ok(rows) } else { Err(damaged("a log record of the wrong length")) }
}
