//! A log record: the series and samples that one part added. It holds no repeat or conflict, so
//! replay needs no look-up.

use bytes::Bytes;
use treering_core::{Error, Labels, Result};

use crate::{
    codec::{
        cursor::{Cursor, PADDING, Put},
        damaged, histograms,
        quick::Predictor,
    },
    histogram::Flat,
    identity::{label_hashes, stored_hash},
    part::Sample,
};

const PLAIN: u8 = 1;
/// No longer written: the log compresses records itself, and flushes must count their true size.
const COMPRESSED: u8 = 2;
/// The most that LZ4 can expand.
const MAX_EXPANSION: usize = 256;
const END: u8 = 0;
const SERIES: u8 = 1;
const FLOAT: u8 = 2;
const HISTOGRAM: u8 = 3;
const TYPICAL_ROW_BYTES: usize = 20;

pub struct RecordWriter {
    out: Vec<u8>,
    predictor: Predictor,
}

impl RecordWriter {
    pub fn new(rows: usize, label_bytes: usize) -> Self {
        let mut out = Vec::with_capacity(rows * TYPICAL_ROW_BYTES + label_bytes * 9 / 8 + 32);
        if label_bytes > 0 {
            // Touches its pages now, while no lock is held.
            out.resize(out.capacity(), PLAIN);
            std::hint::black_box(&mut out).clear();
        }
        out.push(PLAIN);
        Self { out, predictor: Predictor::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.out.len() == 1
    }

    pub fn series(&mut self, id: u64, first_ms: i64, stored: &Labels) {
        self.start(SERIES, id);
        self.out.put_signed(first_ms);
        self.out.put_bytes(stored.packed().as_bytes());
    }

    #[inline]
    pub fn sample(&mut self, id: u64, time_ms: i64, sample: &Sample) {
        match sample {
            Sample::Float(value) => {
                self.start(FLOAT, id);
                self.predictor.put(&mut self.out, time_ms, *value);
            }
            Sample::Histogram(flat) => {
                self.start(HISTOGRAM, id);
                self.out.put_signed(time_ms);
                histograms::put(&mut self.out, &[], flat);
            }
        }
    }

    pub fn finish(mut self) -> Bytes {
        self.out.push(END);
        self.out.extend(PADDING);
        self.out.into()
    }

    #[inline]
    fn start(&mut self, tag: u8, id: u64) {
        self.out.push(tag);
        self.out.extend_from_slice(&id.to_le_bytes());
    }
}

/// A record, decoded.
#[derive(Default)]
pub struct Record {
    pub series: Vec<NewSeries>,
    pub label_hashes: Vec<u64>,
    pub floats: Vec<(u64, i64, f64)>,
    pub histograms: Vec<(u64, i64, Flat)>,
}

pub struct NewSeries {
    pub id: u64,
    /// The time of its first sample.
    pub first_ms: i64,
    pub stored: Labels,
    pub hash: u128,
    /// Its share of [`Record::label_hashes`].
    pub labels: std::ops::Range<usize>,
}

pub fn read(record: &[u8]) -> Result<Record> {
    let (mut cursor, mut predictor) = (Cursor(record), Predictor::default());
    let plain;
    match cursor.byte()? {
        PLAIN => {}
        COMPRESSED => {
            let length = (cursor.varint()? as usize).min(MAX_EXPANSION * record.len());
            plain = lz4_flex::decompress(cursor.0, length).map_err(|_| damaged("bad LZ4 data"))?;
            cursor = Cursor(&plain);
        }
        version => {
            return Err(Error::Newer(format!("a log record of version {version}")));
        }
    }
    let mut record = Record::default();
    loop {
        let (tag, id) = (cursor.byte()?, u64::from_le_bytes(cursor.array()?));
        match tag {
            END => return Ok(record),
            SERIES => {
                let (first_ms, packed) = (cursor.signed()?, cursor.text()?);
                let (hash, start) = (stored_hash(packed), record.label_hashes.len());
                record.label_hashes.extend(label_hashes(packed));
                let labels = start..record.label_hashes.len();
                let stored = Labels::from_packed(packed);
                record.series.push(NewSeries { id, first_ms, stored, hash, labels });
            }
            FLOAT => {
                let (time_ms, value) = predictor.take(&mut cursor)?;
                record.floats.push((id, time_ms, value));
            }
            HISTOGRAM => {
                let time_ms = cursor.signed()?;
                record.histograms.push((id, time_ms, histograms::take(&mut cursor, &[])?));
            }
            _ => return Err(damaged("a bad log entry")),
        }
    }
}
