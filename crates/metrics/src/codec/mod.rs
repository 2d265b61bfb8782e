//! Block encodings, one for each kind of value that a segment can hold.

pub mod cursor;
pub mod dictionary;
pub mod histograms;
pub mod packed;
pub mod plain;
pub mod quick;
mod sequence;
mod streams;

use std::io::Read;

use treering_core::{Error, Result};

use crate::samples::{Gather, Millis, Run, Wanted};
use cursor::Cursor;

/// No block inflates to more. Blocks are cut near 1 MiB, but cannot split a value.
const MAX_INFLATED_BYTES: u64 = 1 << 30;

/// How hard to compress.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// For data that will soon be rewritten.
    Quick,
    Packed,
}

/// A kind of segment, named by what it holds for each series and time.
pub trait Value: Clone + Send + Sync + 'static {
    /// Its [`treering_core::FileMeta::kind`].
    const KIND: u8;

    /// The weight at which a block is cut.
    fn block_weight(effort: Effort) -> usize;

    /// Roughly the decoded size of some values, in 8-byte words.
    fn weight(values: &[Self]) -> usize;

    /// The time in which a reader needs a series that has these times.
    fn span(times: &[i64]) -> Millis {
        Millis { first: times[0], last: times[times.len() - 1] }
    }

    /// What the times in a span may be when they are read back.
    fn rounded(span: Millis) -> Millis {
        span
    }

    /// Equality bit for bit.
    fn same(&self, other: &Self) -> bool;

    fn encode(runs: &[Run<'_, Self>], effort: Effort, out: &mut Vec<u8>);

    fn decode(block: &[u8], wanted: Wanted<'_>, out: &mut Gather<Self>) -> Result<()>;
}

impl Value for f64 {
    const KIND: u8 = 2;

    fn block_weight(effort: Effort) -> usize {
        match effort {
            Effort::Quick => 4 << 10,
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

    fn encode(runs: &[Run<'_, Self>], effort: Effort, out: &mut Vec<u8>) {
        out.push(effort as u8);
        match effort {
            Effort::Quick => plain::encode(runs, out),
            Effort::Packed => packed::encode(runs, out),
        }
    }

    fn decode(block: &[u8], wanted: Wanted<'_>, out: &mut Gather<Self>) -> Result<()> {
        let mut cursor = Cursor(block);
        match cursor.byte()? {
            0 => plain::decode(cursor, wanted, out),
            1 => packed::Opened::new(block)?.read(wanted, out),
            _ => Err(damaged("an unknown encoding")),
        }
    }
}

#[cold]
pub fn damaged(what: &str) -> Error {
    Error::Corrupt(format!("sample data holds {what}"))
}

pub fn deflate(plain: &[u8], effort: Effort, out: &mut Vec<u8>) {
    let level = if effort == Effort::Quick { 1 } else { 6 };
    out.extend(zstd::bulk::compress(plain, level).expect("compressing in memory cannot fail"));
}

pub fn inflate(block: &[u8]) -> Result<Vec<u8>> {
    let mut plain = Vec::new();
    zstd::Decoder::with_buffer(block)
        .and_then(|decoder| decoder.take(MAX_INFLATED_BYTES).read_to_end(&mut plain))
        .map_err(|_| damaged("a bad zstd frame"))?;
    Ok(plain)
}

#[cfg(test)]
mod tests;
