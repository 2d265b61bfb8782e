//! Reads one series at a time from some fetched blocks of a segment.

use bytes::Bytes;
use treering_core::{Error, Extent, Result};

use super::{Segment, index::Block};
use crate::{
    codec::{Opened, Value},
    id::Id,
    samples::{Millis, Pieces},
};

/// Some of a segment's blocks, in order.
pub struct Fetched {
    segment: Segment,
    window: Millis,
    /// Each with the extent of what is read of it: itself or its summary.
    pub blocks: Vec<Block>,
    bytes: Vec<Bytes>,
}

impl Fetched {
    pub fn plan(segment: &Segment, blocks: Vec<Block>, window: Millis) -> Self {
        Self { segment: segment.clone(), window, blocks, bytes: Vec::new() }
    }

    pub async fn fetch(&mut self) -> Result<()> {
        let extents: Vec<Extent> = self.blocks.iter().map(|block| block.extent).collect();
        self.bytes = self.segment.fetch(&extents).await?;
        Ok(())
    }

    pub fn stored_bytes(&self) -> usize {
        self.blocks.iter().map(|block| block.extent.length as usize).sum()
    }

    pub fn blame(&self, error: Error) -> Error {
        self.segment.blame(error)
    }

    pub fn open<V: Value>(&self, position: usize) -> Result<V::Opened> {
        let opened = V::open(self.bytes[position].clone(), self.segment.format(), self.window);
        opened.map_err(|error| self.segment.blame(error))
    }
}

/// An opened block, and the row after the one that was read last.
struct Slot<V: Value> {
    opened: V::Opened,
    next_row: usize,
}

/// A place in some [`Fetched`] blocks, and those of them that are open.
///
/// Ids may come in any order within a group, since each database numbers its series in its own way.
/// Blocks are closed once their groups are passed, unless the groups too come in no order.
pub struct Reader<V: Value> {
    /// The first block that does not end before the last id.
    at: usize,
    /// The blocks from `first_slot` on.
    slots: Vec<Option<Box<Slot<V>>>>,
    first_slot: usize,
    closes_passed: bool,
    pub opened_bytes: usize,
}

impl<V: Value> Default for Reader<V> {
    fn default() -> Self {
        Self { at: 0, slots: Vec::new(), first_slot: 0, closes_passed: true, opened_bytes: 0 }
    }
}

impl<V: Value> Reader<V> {
    /// Appends what the blocks have of one series. They must be the same in each call. `grew` is
    /// told the weight that each block adds, and may end it.
    #[inline]
    pub fn append(
        &mut self,
        fetched: &Fetched,
        id: Id,
        out: &mut Pieces<V>,
        mut grew: impl FnMut(usize) -> Result<()>,
    ) -> Result<()> {
        let blocks = &fetched.blocks[..];
        let is_past = blocks.get(self.at).is_some_and(|block| block.last_id < id);
        if is_past || blocks.get(self.at.wrapping_sub(1)).is_some_and(|block| id <= block.last_id) {
            self.seek(blocks, id);
        }
        let mut position = self.at;
        while blocks.get(position).is_some_and(|block| block.first_id <= id) {
            let slot = match self.slots.get_mut(position - self.first_slot) {
                Some(Some(slot)) => slot,
                _ => self.open(fetched, position)?,
            };
            let found = slot.opened.find(id, &mut slot.next_row);
            if let Some(row) = found.map_err(|error| fetched.blame(error))? {
                let start = out.times.len();
                slot.opened.append(row, out).map_err(|error| fetched.segment.blame(error))?;
                out.note_piece(start);
                grew(V::weight(&out.values[start..]))?;
            }
            position += 1;
        }
        Ok(())
    }

    fn seek(&mut self, blocks: &[Block], id: Id) {
        self.at = blocks.partition_point(|block| block.last_id < id);
        if self.at < self.first_slot {
            self.slots.splice(0..0, (0..self.first_slot).map(|_| None));
            self.first_slot = 0;
            self.closes_passed = false;
        } else if self.closes_passed {
            let kept = blocks[..self.at].partition_point(|b| b.last_id.prefix() < id.prefix());
            self.close_before(kept);
        }
    }

    fn close_before(&mut self, position: usize) {
        let passed = position.saturating_sub(self.first_slot);
        for slot in self.slots.drain(..passed.min(self.slots.len())).flatten() {
            self.opened_bytes -= slot.opened.weight_bytes();
        }
        self.first_slot += passed;
    }

    /// Closes the blocks before the last id's, for a caller whose ids rise.
    #[inline]
    fn close_passed(&mut self) {
        if self.first_slot < self.at {
            self.close_before(self.at);
        }
    }

    fn open(&mut self, fetched: &Fetched, position: usize) -> Result<&mut Box<Slot<V>>> {
        let opened = fetched.open::<V>(position)?;
        let at = position - self.first_slot;
        self.opened_bytes += opened.weight_bytes();
        if self.slots.len() <= at {
            self.slots.resize_with(at + 1, || None);
        }
        Ok(self.slots[at].insert(Box::new(Slot { opened, next_row: 0 })))
    }

    /// The lowest id from `from` on that the blocks have.
    pub fn next_id(&mut self, fetched: &Fetched, from: Id) -> Result<Option<Id>> {
        let blocks = &fetched.blocks[..];
        if blocks.get(self.at).is_some_and(|block| block.last_id < from) {
            self.seek(blocks, from);
            self.close_passed();
        }
        let Some(first) = blocks.get(self.at) else { return Ok(None) };
        let mut lowest = first.last_id;
        for position in (self.at..blocks.len()).take_while(|&p| blocks[p].last_id == first.last_id)
        {
            let slot = match self.slots.get_mut(position - self.first_slot) {
                Some(Some(slot)) => slot,
                _ => self.open(fetched, position)?,
            };
            while slot.next_row < slot.opened.rows() {
                let id = slot.opened.id(slot.next_row).map_err(|error| fetched.blame(error))?;
                if id >= from {
                    lowest = lowest.min(id);
                    break;
                }
                slot.next_row += 1;
            }
        }
        Ok(Some(lowest))
    }
}
