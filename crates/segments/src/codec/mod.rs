//! Block encodings, one for each kind of value that a segment can hold.

mod bits;
pub mod cursor;
mod decimal;
pub mod dictionary;
mod floats;
mod fraction;
mod half_hourly;
pub mod histograms;
pub mod hours;
pub mod ids;
pub mod pace;
pub mod packed;
mod plain;
mod pool;
pub mod quick;
mod sequence;
mod streams;
pub mod summary;

use std::io::Read;

use bytes::Bytes;
use treering_core::{Error, FileMeta, Result};

use crate::{
    id::Id,
    samples::{Millis, Pieces, Run, Samples},
};

/// No block inflates to more. Blocks are cut near 1 MiB, but cannot split a value.
const MAX_INFLATED_BYTES: u64 = 1 << 30;
/// A larger stated size is not trusted enough to reserve it.
const MAX_STATED_BYTES: u64 = 4 << 20;

/// How hard to compress.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// For data that will soon be rewritten.
    Quick,
    Packed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    One,
    Two,
}

impl Format {
    /// Each format has so many kinds of file, in the same order.
    const KINDS: u8 = 4;

    pub fn of(file: &FileMeta) -> Self {
        if file.kind <= Self::KINDS { Self::One } else { Self::Two }
    }
}

/// A block, and what its file keeps about it elsewhere.
#[derive(Default)]
pub struct Encoded {
    pub block: Vec<u8>,
    /// Empty unless it is worth its bytes.
    pub summary: Vec<u8>,
    /// The summary by the half hour. Empty unless it is worth its bytes.
    pub hourly: Vec<u8>,
    /// The hash of each distinct label.
    pub terms: Vec<u64>,
}

/// A kind of segment, named by what it holds for each series and time.
pub trait Value: Clone + Send + Sync + 'static {
    /// The [`FileMeta::kind`] of these values' files in format 2.
    const KIND: u8;

    type Opened: Opened<Self>;

    /// Whether a file of either format is of this kind.
    fn holds(file: &FileMeta) -> bool {
        file.kind == Self::KIND || file.kind == Self::KIND - Format::KINDS
    }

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

    fn encode(runs: &[Run<'_, Self>], effort: Effort, out: &mut Encoded);

    /// Opens a block, or its summary, to read the samples in `window`.
    fn open(block: Bytes, format: Format, window: Millis) -> Result<Self::Opened>;
}

/// A block whose series can be read in any order, though rising is fastest.
pub trait Opened<V>: Send + Sync {
    fn rows(&self) -> usize;

    /// Ids rise with rows.
    fn id(&mut self, row: usize) -> Result<Id>;

    /// The first row whose id is not below this one, or the end.
    fn seek(&mut self, id: Id) -> Result<usize> {
        let mut start = 0;
        let mut end = self.rows();
        while start < end {
            let middle = start.midpoint(end);
            (start, end) = if self.id(middle)? < id { (middle + 1, end) } else { (start, middle) };
        }
        Ok(start)
    }

    /// The row of an id. It looks first at `next`, and leaves that at the first row above the id.
    #[inline]
    fn find(&mut self, id: Id, next: &mut usize) -> Result<Option<usize>> {
        if *next >= self.rows() || self.id(*next)? != id {
            *next = self.seek(id)?;
            if *next == self.rows() || self.id(*next)? != id {
                return Ok(None);
            }
        }
        *next += 1;
        Ok(Some(*next - 1))
    }

    fn append(&mut self, row: usize, out: &mut Pieces<V>) -> Result<()>;

    /// The memory that it holds beside the block's bytes.
    fn weight_bytes(&self) -> usize;
}

/// A block that was decoded whole, and the window to read.
impl<V: Value> Opened<V> for (Samples<V>, Millis) {
    fn rows(&self) -> usize {
        self.0.ids.len()
    }

    fn id(&mut self, row: usize) -> Result<Id> {
        Ok(self.0.ids[row])
    }

    fn append(&mut self, row: usize, out: &mut Pieces<V>) -> Result<()> {
        let Run { times, values, .. } = self.0.run(row);
        let kept = self.1.among(times);
        out.times.extend_from_slice(&times[kept.clone()]);
        out.values.extend_from_slice(&values[kept]);
        Ok(())
    }

    fn weight_bytes(&self) -> usize {
        16 * V::weight(&self.0.values)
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
    // A frame that states its size needs no window, which takes longer to set up than to use.
    if let Ok(Some(size @ ..=MAX_STATED_BYTES)) = zstd::zstd_safe::get_frame_content_size(block) {
        return zstd::bulk::decompress(block, size as usize)
            .map_err(|_| damaged("a bad zstd frame"));
    }
    let mut plain = Vec::new();
    zstd::Decoder::with_buffer(block)
        .and_then(|decoder| decoder.take(MAX_INFLATED_BYTES).read_to_end(&mut plain))
        .map_err(|_| damaged("a bad zstd frame"))?;
    Ok(plain)
}

#[cfg(test)]
mod tests;
