//! Many byte strings in one buffer.

use treering_core::Result;

use crate::cursor::damaged;

/// A decoded string column. It holds less than 4 GiB.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Strings {
    pub(crate) bytes: Vec<u8>,
    ends: Vec<u32>,
}

impl Strings {
    pub(crate) fn from_lengths(bytes: Vec<u8>, lengths: &[i64]) -> Result<Self> {
        let mut end = 0u32;
        let ends = lengths.iter().map(|&length| {
            end = end.checked_add(u32::try_from(length).ok()?)?;
            Some(end)
        });
        match ends.collect() {
            Some(ends) if end as usize == bytes.len() => Ok(Self { bytes, ends }),
            _ => Err(damaged("string lengths")),
        }
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    #[inline]
    pub fn get(&self, row: usize) -> &[u8] {
        let start = row.checked_sub(1).map_or(0, |previous| self.ends[previous]);
        &self.bytes[start as usize..self.ends[row] as usize]
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> + Clone {
        (0..self.len()).map(|row| self.get(row))
    }

    #[inline]
    pub fn push(&mut self, value: &[u8]) {
        self.bytes.extend_from_slice(value);
        self.end_row();
    }

    /// Makes a row of the bytes added since the last one.
    #[inline]
    pub(crate) fn end_row(&mut self) {
        self.ends.push(self.bytes.len() as u32);
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.ends.clear();
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.capacity() + 4 * self.ends.capacity()
    }

    /// The rows back to back, and where each ends.
    pub fn into_parts(self) -> (Vec<u8>, Vec<u32>) {
        (self.bytes, self.ends)
    }
}
