//! Blocks of floats. The first byte names the encoding.

use bytes::Bytes;
use treering_core::Result;

use super::{
    Effort, Encoded, Format, Opened, Value,
    cursor::Cursor,
    damaged,
    half_hourly::{self, HalfHourly},
    hours::HOUR_MS,
    packed::{self, Packed},
    plain::{self, Plain},
    summary::{self, Grain, Summary},
};
use crate::{
    format1,
    id::Id,
    samples::{Millis, Pieces, Run, Samples},
};

const PLAIN: u8 = 0;
const PACKED: u8 = 1;
const SUMMARY: u8 = 2;
/// Only earlier releases wrote it.
const HOURLY: u8 = 3;
const HALF_HOURLY: u8 = 4;
/// Shorter series take about as long to decode as their summaries.
const MIN_SUMMARISED_SAMPLES: usize = 256;
/// A block's bytes for each byte that its summary may take.
const BYTES_PER_SUMMARY_BYTE: usize = 8;
/// A summary by the half hour may take a byte for so many of its block's samples, or else of its bytes.
const SAMPLES_PER_HOURLY_BYTE: usize = 3;
const BYTES_PER_HOURLY_BYTE: usize = 5;

impl Value for f64 {
    const KIND: u8 = 6;

    type Opened = Floats;

    fn block_weight(effort: Effort) -> usize {
        match effort {
            Effort::Quick => 8 << 10,
            Effort::Packed => 64 << 10,
        }
    }

    #[inline]
    fn weight(values: &[Self]) -> usize {
        values.len()
    }

    fn same(&self, other: &Self) -> bool {
        self.to_bits() == other.to_bits()
    }

    fn encode(runs: &[Run<'_, Self>], effort: Effort, out: &mut Encoded) {
        if effort == Effort::Quick {
            out.block.push(PLAIN);
            return plain::encode(runs, &mut out.block);
        }
        out.block.push(PACKED);
        packed::encode(runs, &mut out.block);
        let samples: usize = runs.iter().map(|run| run.times.len()).sum();
        if samples < MIN_SUMMARISED_SAMPLES * runs.len() {
            return;
        }
        out.summary.push(SUMMARY);
        summary::encode(runs, &mut out.summary);
        if out.summary.len() > out.block.len() / BYTES_PER_SUMMARY_BYTE {
            out.summary.clear();
        }
        if runs.iter().any(|run| run.times[run.times.len() - 1] - run.times[0] > HOUR_MS) {
            out.hourly.push(HALF_HOURLY);
            half_hourly::encode(runs, &mut out.hourly);
            let most_bytes =
                (samples / SAMPLES_PER_HOURLY_BYTE).max(out.block.len() / BYTES_PER_HOURLY_BYTE);
            if out.hourly.len() > most_bytes {
                out.hourly.clear();
            }
        }
    }

    fn open(block: Bytes, format: Format, window: Millis) -> Result<Floats> {
        let mut cursor = Cursor(&block);
        Ok(match (cursor.byte()?, format) {
            (PLAIN, Format::One) => Floats::Decoded((format1::plain(cursor)?, window)),
            (PLAIN, Format::Two) => Floats::Plain(Plain::open(&block, cursor, window)?),
            (PACKED, _) => Floats::Packed(Packed::open(&block, cursor, format, window)?.into()),
            (SUMMARY, Format::Two) => Floats::Summary(Summary::open(&block, cursor, Grain::Block)?),
            (HOURLY, Format::Two) => Floats::Summary(Summary::open(&block, cursor, Grain::Hour)?),
            (HALF_HOURLY, Format::Two) => {
                Floats::HalfHourly(HalfHourly::open(&block, cursor)?.into())
            }
            _ => return Err(damaged("an unknown encoding")),
        })
    }
}

pub enum Floats {
    Plain(Plain),
    Packed(Box<Packed>),
    Summary(Summary),
    HalfHourly(Box<HalfHourly>),
    Decoded((Samples<f64>, Millis)),
}

macro_rules! with_block {
    ($floats:expr, $block:ident => $body:expr) => {
        match $floats {
            Floats::Plain($block) => $body,
            Floats::Packed($block) => $body,
            Floats::Summary($block) => $body,
            Floats::HalfHourly($block) => $body,
            Floats::Decoded($block) => $body,
        }
    };
}

impl Opened<f64> for Floats {
    fn rows(&self) -> usize {
        with_block!(self, block => block.rows())
    }

    fn id(&mut self, row: usize) -> Result<Id> {
        with_block!(self, block => block.id(row))
    }

    #[inline]
    fn find(&mut self, id: Id, next: &mut usize) -> Result<Option<usize>> {
        with_block!(self, block => block.find(id, next))
    }

    #[inline]
    fn append(&mut self, row: usize, out: &mut Pieces<f64>) -> Result<()> {
        with_block!(self, block => block.append(row, out))
    }

    fn weight_bytes(&self) -> usize {
        with_block!(self, block => block.weight_bytes())
    }
}
