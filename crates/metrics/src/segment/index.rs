//! A segment's list of blocks.

use std::ops::Range;

use treering_core::{Extent, Result, Weigh};

use crate::{
    codec::{
        cursor::{Cursor, Put},
        damaged,
    },
    samples::Millis,
};

/// Blocks are in order of id. Those that split the same series by time have the same ids.
#[derive(Clone, Copy, Debug)]
pub struct Block {
    pub first_id: u64,
    pub last_id: u64,
    pub time: Millis,
    pub series: u32,
    /// See [`crate::codec::Value::weight`].
    pub weight: u32,
    pub extent: Extent,
}

#[derive(Default)]
pub struct Index(pub Vec<Block>);

impl Weigh for Index {
    fn weight_bytes(&self) -> usize {
        self.0.capacity() * size_of::<Block>()
    }
}

impl Index {
    /// The blocks that lie wholly in a range of the file.
    pub fn within(&self, bytes: Range<u64>) -> Vec<Extent> {
        let first = self.0.partition_point(|block| block.extent.range().start < bytes.start);
        let extents = self.0[first..].iter().map(|block| block.extent);
        extents.take_while(|extent| extent.range().end <= bytes.end).collect()
    }

    /// The blocks must lie end to end.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_varint(self.0.len() as u64);
        out.put_varint(self.0.first().map_or(0, |block| block.extent.offset.into()));
        let (mut last_id, mut last_ms) = (0, 0);
        for block in &self.0 {
            out.put_varint(block.last_id - last_id);
            out.put_varint(block.last_id - block.first_id);
            out.put_signed(block.time.first.wrapping_sub(last_ms));
            out.put_signed(block.time.last.wrapping_sub(block.time.first));
            for number in [block.series, block.weight, block.extent.length] {
                out.put_varint(number.into());
            }
            (last_id, last_ms) = (block.last_id, block.time.first);
        }
    }

    pub fn decode(cursor: &mut Cursor<'_>) -> Result<Self> {
        let bad = || damaged("a bad index");
        let (count, mut offset) = (cursor.count()?, cursor.varint()? as u32);
        let (mut blocks, mut last_id, mut first) = (Vec::with_capacity(count), 0u64, 0i64);
        for _ in 0..count {
            last_id = last_id.checked_add(cursor.varint()?).ok_or_else(bad)?;
            let first_id = last_id.checked_sub(cursor.varint()?).ok_or_else(bad)?;
            first = first.wrapping_add(cursor.signed()?);
            let time = Millis { first, last: first.wrapping_add(cursor.signed()?) };
            let (series, weight) = (cursor.varint()? as u32, cursor.varint()? as u32);
            let extent = Extent { offset, length: cursor.varint()? as u32 };
            offset = offset.checked_add(extent.length).ok_or_else(bad)?;
            blocks.push(Block { first_id, last_id, time, series, weight, extent });
        }
        Ok(Self(blocks))
    }
}
