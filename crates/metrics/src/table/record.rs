//! A log record: the series and samples that one part added. It holds no repeat or conflict, so
//! replay needs no look-up.

use bytes::Bytes;
use treering_core::{Labels, Result};

use crate::{
    codec::{
        cursor::{Cursor, PADDING, Put},
        damaged, histograms,
        quick::Predictor,
    },
    part::Sample,
};

const VERSION: u8 = 1;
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
    pub fn new(rows: usize) -> Self {
        let mut out = Vec::with_capacity(rows * TYPICAL_ROW_BYTES + 32);
        out.push(VERSION);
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

pub enum Entry {
    /// With the time of its first sample.
    Series(i64, Labels),
    Sample(i64, Sample),
}

/// Calls `visit` with each entry and its series' id.
pub fn read(record: &[u8], mut visit: impl FnMut(u64, Entry) -> Result<()>) -> Result<()> {
    let (mut cursor, mut predictor) = (Cursor(record), Predictor::default());
    if cursor.byte()? != VERSION {
        return Err(damaged("a log record of an unknown version"));
    }
    loop {
        let (tag, id) = (cursor.byte()?, u64::from_le_bytes(cursor.array()?));
        let entry = match tag {
            END => return Ok(()),
            SERIES => Entry::Series(cursor.signed()?, Labels::from_packed(cursor.text()?)),
            FLOAT => {
                let (time_ms, value) = predictor.take(&mut cursor)?;
                Entry::Sample(time_ms, Sample::Float(value))
            }
            HISTOGRAM => {
                let time_ms = cursor.signed()?;
                Entry::Sample(time_ms, Sample::Histogram(histograms::take(&mut cursor, &[])?))
            }
            _ => return Err(damaged("a bad log entry")),
        };
        visit(id, entry)?;
    }
}
