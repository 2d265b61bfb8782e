//! A part: the rows of a batch that belong to one database, on their way from gateway to writer.
//!
//! A series is named by its hash, or by its labels once the writer has asked for them.

use bytes::Bytes;
use treering_core::{Bounds, Error, Result, Tenant, Timestamp};

use crate::{
    Histogram,
    codec::{
        cursor::{Cursor, PADDING, Put},
        histograms,
        quick::Predictor,
    },
    histogram::Flat,
    identity::{Hasher, family_of},
};

const END: u8 = 0;
const HASH: u8 = 1;
const LABELS: u8 = 2;
const FLOAT: u8 = 3;
const HISTOGRAM: u8 = 4;
/// Stands in place of a sample, after the labels of a series that will soon have one.
const INTRODUCED: u8 = 5;
const TYPICAL_ROW_BYTES: usize = 28;
/// A part that carries labels has far fewer rows than its size suggests.
const MAX_RESERVED_ROWS: usize = 4 << 10;

pub struct PartWriter {
    out: Vec<u8>,
    predictor: Predictor,
}

impl PartWriter {
    pub fn new(tenant: &Tenant, rows: usize, label_bytes: usize) -> Self {
        let mut out = Vec::with_capacity(rows * TYPICAL_ROW_BYTES + label_bytes + 64);
        out.put_bytes(tenant.as_str().as_bytes());
        Self { out, predictor: Predictor::default() }
    }

    #[inline]
    pub fn hash(&mut self, hash: u128) {
        self.out.push(HASH);
        self.out.extend_from_slice(&hash.to_le_bytes());
    }

    pub fn labels(&mut self, packed: &str) {
        self.out.push(LABELS);
        self.out.put_bytes(packed.as_bytes());
    }

    pub fn introduction(&mut self, packed: &str) {
        self.labels(packed);
        self.out.push(INTRODUCED);
    }

    #[inline]
    pub fn float(&mut self, time_ms: i64, value: f64) {
        self.out.push(FLOAT);
        self.predictor.put(&mut self.out, time_ms, value);
    }

    pub fn histogram(&mut self, time_ms: i64, flat: &[f64]) {
        self.out.push(HISTOGRAM);
        self.out.put_signed(time_ms);
        histograms::put(&mut self.out, &[], flat);
    }

    pub fn finish(mut self) -> Bytes {
        self.out.push(END);
        self.out.extend(PADDING);
        self.out.into()
    }
}

#[derive(Clone, Debug)]
pub enum Sample {
    Float(f64),
    Histogram(Flat),
}

pub struct Row {
    /// A position in [`ParsedPart::series`].
    pub series: u32,
    pub time_ms: i64,
    pub sample: Sample,
}

pub struct PartSeries<'a> {
    pub hash: u128,
    /// The family and packed labels, if the labels were sent.
    pub labels: Option<(u32, &'a str)>,
    pub first_row: u32,
}

pub struct ParsedPart<'a> {
    pub tenant: &'a str,
    pub series: Vec<PartSeries<'a>>,
    pub rows: Vec<Row>,
    /// Positions in `series` of those that came with labels, and only to be registered.
    pub introduced: Vec<u32>,
}

impl<'a> ParsedPart<'a> {
    /// Checks every time against `bounds`, and the key of each series that comes with labels.
    /// Any other series had its key checked when the database first saw it.
    pub fn parse(part: &'a [u8], bounds: Bounds) -> Result<Self> {
        let mut cursor = Cursor(part);
        let tenant = cursor.text()?;
        let guess = (part.len() / (TYPICAL_ROW_BYTES - 8)).min(MAX_RESERVED_ROWS);
        let (mut series, mut rows) = (Vec::with_capacity(guess), Vec::with_capacity(guess));
        let (mut hasher, mut predictor, mut key) = (None, Predictor::default(), bounds.keys.first);
        let mut introduced = Vec::new();
        loop {
            let first_row = rows.len() as u32;
            let (time_ms, sample) = match cursor.byte()? {
                HASH => {
                    let hash = u128::from_le_bytes(cursor.array()?);
                    series.push(PartSeries { hash, labels: None, first_row });
                    continue;
                }
                LABELS => {
                    let packed = cursor.text()?;
                    let found = hasher.get_or_insert_with(|| Hasher::new(tenant)).identify(packed);
                    key = found.key;
                    let labels = Some((family_of(key.0), packed));
                    series.push(PartSeries { hash: found.hash, labels, first_row });
                    continue;
                }
                FLOAT => {
                    let (time_ms, value) = predictor.take(&mut cursor)?;
                    (time_ms, Sample::Float(value))
                }
                HISTOGRAM => {
                    let (time_ms, flat) = (cursor.signed()?, histograms::take(&mut cursor, &[])?);
                    Histogram::from_flat(&flat).ok_or_else(malformed)?;
                    (time_ms, Sample::Histogram(flat))
                }
                INTRODUCED if series.last().is_some_and(|last| last.labels.is_some()) => {
                    Bounds { keys: bounds.keys, ..Bounds::ALL }.check(key, Timestamp(0))?;
                    introduced.push(series.len() as u32 - 1);
                    continue;
                }
                END => return Ok(Self { tenant, series, rows, introduced }),
                _ => return Err(malformed()),
            };
            bounds.check(key, Timestamp::from_millis(time_ms))?;
            let current = series.len().checked_sub(1).ok_or_else(malformed)?;
            rows.push(Row { series: current as u32, time_ms, sample });
        }
    }
}

fn malformed() -> Error {
    Error::Corrupt("a part of samples is malformed".into())
}
