//! A part: the rows of a batch that belong to one database, on their way from gateway to writer.
//!
//! A series is named by 32 bits of its hash, or by its labels once the writer has asked for them.
//! Those bits alone would confuse series, so each group of names has a checksum of 64 more bits of
//! every hash in it, which the writer compares with that of the series it found.
//!
//! ```text
//! bytes tenant, varint series, varint rows
//! for each series: 4 bytes of hash          for each group of series: 8 bytes of checksum
//! varint series with labels, and for each: varint position, bytes of packed labels
//! for each row: a code, flagged if it starts the next series, and any histogram
//! 8 zero bytes
//! ```
//!
//! A part with no rows introduces its series.

use bytes::Bytes;
use treering_core::{Bounds, Error, Result, Tenant, Timestamp};

use crate::{
    codec::cursor::{Cursor, PADDING, Put},
    identity::{Hasher, ShortHash, family_of},
    row::{Code, Decoded, Sample, checked_time, put_histogram},
    samples::Millis,
};

/// The series that share a checksum.
pub const GROUP_SERIES: usize = 128;
const TYPICAL_ROW_BYTES: usize = 6;

/// What a series adds to its group's checksum. The factor tells two series that changed places.
#[inline]
pub fn checksum_term(position: usize, check: u64) -> u64 {
    check.wrapping_mul(2 * (position % GROUP_SERIES) as u64 + 1)
}

#[derive(Default)]
pub struct PartWriter {
    prefixes: Vec<u8>,
    checksums: Vec<u64>,
    labelled: usize,
    labels: Vec<u8>,
    rows: usize,
    codes: Vec<u8>,
    starts_series: bool,
    time_ms: i64,
    /// The current series' last float.
    value: f64,
}

impl PartWriter {
    pub fn new(rows: usize, label_bytes: usize) -> Self {
        Self {
            prefixes: Vec::with_capacity(4 * rows),
            labels: Vec::with_capacity(label_bytes),
            codes: Vec::with_capacity(rows * TYPICAL_ROW_BYTES + 32),
            ..Self::default()
        }
    }

    /// Starts a series that the writer probably knows.
    #[inline]
    pub fn series(&mut self, hash: ShortHash) {
        let position = self.prefixes.len() / 4;
        if position.is_multiple_of(GROUP_SERIES) {
            self.checksums.push(0);
        }
        let checksum = &mut self.checksums[position / GROUP_SERIES];
        *checksum = checksum.wrapping_add(checksum_term(position, hash.check));
        self.prefixes.extend_from_slice(&hash.prefix.to_le_bytes());
        (self.starts_series, self.value) = (true, 0.0);
    }

    /// Starts a series with its labels. It adds nothing to the checksum.
    pub fn labelled_series(&mut self, packed: &str) {
        self.labelled += 1;
        self.labels.put_varint(self.prefixes.len() as u64 / 4);
        self.labels.put_bytes(packed.as_bytes());
        self.series(ShortHash::default());
    }

    #[inline]
    pub fn float(&mut self, time_ms: i64, value: f64) {
        let (flag, step_ms) = self.start_row(time_ms);
        Code::float(flag, step_ms, self.value, value).put(&mut self.codes);
        self.value = value;
    }

    pub fn histogram(&mut self, time_ms: i64, flat: &[f64]) {
        let (flag, step_ms) = self.start_row(time_ms);
        Code::histogram(flag, step_ms).put(&mut self.codes);
        put_histogram(&mut self.codes, flat);
    }

    #[inline]
    fn start_row(&mut self, time_ms: i64) -> (bool, i64) {
        self.rows += 1;
        let step_ms = time_ms - std::mem::replace(&mut self.time_ms, time_ms);
        (std::mem::take(&mut self.starts_series), step_ms)
    }

    pub fn finish(self, tenant: &Tenant) -> Bytes {
        let sections = [&self.prefixes, &self.labels, &self.codes].map(Vec::len);
        let others = tenant.as_str().len() + 8 * self.checksums.len() + 32;
        let mut out = Vec::with_capacity(sections.iter().sum::<usize>() + others);
        out.put_bytes(tenant.as_str().as_bytes());
        out.put_varint(self.prefixes.len() as u64 / 4);
        out.put_varint(self.rows as u64);
        out.extend_from_slice(&self.prefixes);
        self.checksums.iter().for_each(|checksum| out.extend(checksum.to_le_bytes()));
        out.put_varint(self.labelled as u64);
        out.extend_from_slice(&self.labels);
        out.extend_from_slice(&self.codes);
        out.extend(PADDING);
        out.into()
    }
}

pub struct Row {
    /// A position in [`ParsedPart::series`].
    pub series: u32,
    pub time_ms: i64,
    pub sample: Sample,
}

#[derive(Clone, Copy)]
pub struct PartSeries {
    /// Of its hash.
    pub prefix: u32,
    /// A position in [`ParsedPart::labelled`], if its labels were sent.
    pub labelled: Option<u32>,
    pub first_row: u32,
}

pub struct Labelled<'a> {
    pub hash: ShortHash,
    pub family: u32,
    pub packed: &'a str,
}

pub struct ParsedPart<'a> {
    pub tenant: &'a str,
    pub series: Vec<PartSeries>,
    /// For each [`GROUP_SERIES`] of `series`.
    pub checksums: &'a [[u8; 8]],
    pub labelled: Vec<Labelled<'a>>,
    pub rows: Vec<Row>,
    pub time: Millis,
}

impl<'a> ParsedPart<'a> {
    /// Checks every time against `bounds`, and the key of each series that comes with labels.
    /// Any other series had its key checked when the database first saw it.
    pub fn parse(part: &'a [u8], bounds: Bounds) -> Result<Self> {
        let mut cursor = Cursor(part);
        let (tenant, series_count, row_count) = (cursor.text()?, cursor.count()?, cursor.count()?);
        let prefixes = cursor.take(4 * series_count)?.as_chunks().0.iter();
        let unlabelled =
            |&bytes| PartSeries { prefix: u32::from_le_bytes(bytes), labelled: None, first_row: 0 };
        let mut this = Self {
            tenant,
            series: prefixes.map(unlabelled).collect(),
            checksums: cursor.take(8 * series_count.div_ceil(GROUP_SERIES))?.as_chunks().0,
            labelled: Vec::new(),
            rows: Vec::with_capacity(row_count),
            time: Millis::EMPTY,
        };
        this.take_labels(&mut cursor, bounds)?;
        this.take_rows(&mut cursor, row_count)?;
        for time_ms in [this.time.first, this.time.last].into_iter().take(row_count) {
            bounds.check(bounds.keys.first, Timestamp::from_millis(time_ms))?;
        }
        if cursor.0 == PADDING { Ok(this) } else { Err(malformed()) }
    }

    fn take_labels(&mut self, cursor: &mut Cursor<'a>, bounds: Bounds) -> Result<()> {
        let mut hasher = None;
        for number in 0..cursor.count()? as u32 {
            let (position, packed) = (cursor.varint()? as usize, cursor.text()?);
            let found = hasher.get_or_insert_with(|| Hasher::new(self.tenant)).identify(packed);
            Bounds { keys: bounds.keys, ..Bounds::ALL }.check(found.key, Timestamp(0))?;
            self.series.get_mut(position).ok_or_else(malformed)?.labelled = Some(number);
            let (hash, family) = (ShortHash::of(found.hash), family_of(found.key.0));
            self.series[position].prefix = hash.prefix;
            self.labelled.push(Labelled { hash, family, packed });
        }
        Ok(())
    }

    fn take_rows(&mut self, cursor: &mut Cursor<'a>, count: usize) -> Result<()> {
        let (mut started, mut time_ms, mut value) = (0usize, 0i64, 0.0);
        for row in 0..count as u32 {
            let code = Decoded::take(cursor)?;
            if code.flag {
                self.series.get_mut(started).ok_or_else(malformed)?.first_row = row;
                (started, value) = (started + 1, 0.0);
            }
            time_ms = checked_time(time_ms + code.step_ms)?;
            self.time = self.time.include(time_ms);
            let sample = code.sample(value, cursor)?;
            if let Sample::Float(own) = sample {
                value = own;
            }
            let series = started.checked_sub(1).ok_or_else(malformed)? as u32;
            self.rows.push(Row { series, time_ms, sample });
        }
        if count == 0 || started == self.series.len() { Ok(()) } else { Err(malformed()) }
    }

    #[inline]
    pub fn labels_of(&self, series: usize) -> Option<&Labelled<'a>> {
        self.series[series].labelled.map(|number| &self.labelled[number as usize])
    }
}

fn malformed() -> Error {
    Error::Corrupt("a part of samples is malformed".into())
}
