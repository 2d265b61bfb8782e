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
    part::Sample,
};

const PLAIN: u8 = 1;
const COMPRESSED: u8 = 2;
/// A record with more labels than this is compressed. At a cutover every series is new, and their
/// labels would otherwise be twenty times the usual log.
const COMPRESS_LABEL_BYTES: usize = 1 << 10;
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
    label_bytes: usize,
}

impl RecordWriter {
    pub fn new(rows: usize, label_bytes: usize) -> Self {
        let mut out = Vec::with_capacity(rows * TYPICAL_ROW_BYTES + label_bytes * 9 / 8 + 32);
        out.push(PLAIN);
        Self { out, predictor: Predictor::default(), label_bytes: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.out.len() == 1
    }

    pub fn series(&mut self, id: u64, first_ms: i64, stored: &Labels) {
        self.start(SERIES, id);
        self.out.put_signed(first_ms);
        self.out.put_bytes(stored.packed().as_bytes());
        self.label_bytes += stored.packed().len();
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
        if self.label_bytes <= COMPRESS_LABEL_BYTES {
            return self.out.into();
        }
        let mut compressed = vec![COMPRESSED];
        compressed.put_varint(self.out.len() as u64 - 1);
        compressed.extend(lz4_flex::compress(&self.out[1..]));
        compressed.into()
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
