//! Asks the budget for what a decoder allocates, since a few bytes of a request can stand for many.

use std::cell::Cell;

use treering_core::Result;

/// A decoder may take this much of each kind before it asks. There is one on each thread.
const FREE_TEXT_BYTES: usize = 2 << 20;
const FREE_BYTES: usize = 1 << 20;
/// Rows are paid for this many bytes ahead, so that few of them take the budget's lock.
const STEP_BYTES: usize = 256 << 10;

pub(crate) struct Memory<'a> {
    take: &'a dyn Fn(usize) -> Result<()>,
    /// What is covered so far, of each kind.
    text_bytes: Cell<usize>,
    spare_bytes: Cell<usize>,
    scratch_bytes: Cell<usize>,
}

impl<'a> Memory<'a> {
    pub fn new(take: &'a dyn Fn(usize) -> Result<()>) -> Self {
        let [text_bytes, spare_bytes, scratch_bytes] =
            [FREE_TEXT_BYTES, FREE_BYTES, FREE_BYTES].map(Cell::new);
        Self { take, text_bytes, spare_bytes, scratch_bytes }
    }

    /// Covers this much in all of labels, text and buckets.
    #[inline]
    pub fn cover_text(&self, bytes: usize) -> Result<()> {
        if bytes > self.text_bytes.get() {
            // A buffer that doubles holds its old bytes and their copy.
            let added = bytes * 5 / 4 - self.text_bytes.get();
            (self.take)(added * 2)?;
            self.text_bytes.update(|covered| covered + added);
        }
        Ok(())
    }

    /// Covers this much more, which stays until the request is decoded.
    #[inline]
    pub fn keep(&self, bytes: usize) -> Result<()> {
        if bytes > self.spare_bytes.get() {
            (self.take)(bytes + STEP_BYTES)?;
            self.spare_bytes.update(|spare| spare + bytes + STEP_BYTES);
        }
        self.spare_bytes.update(|spare| spare - bytes);
        Ok(())
    }

    /// Covers what one record takes while it is read. The next one uses it again.
    #[inline]
    pub fn scratch(&self, bytes: usize) -> Result<()> {
        if bytes > self.scratch_bytes.get() {
            (self.take)(bytes - self.scratch_bytes.get())?;
            self.scratch_bytes.set(bytes);
        }
        Ok(())
    }
}
