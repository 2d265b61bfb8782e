//! Reads and writes the integers and strings that the formats are made of.

pub use treering_core::varint::{unzigzag, zigzag};
use treering_core::{Error, Result, varint};

/// Ends any buffer that holds trimmed integers, so that each can be read with one 8-byte load.
pub const PADDING: [u8; 8] = [0; 8];

/// The bytes that a value has once its high zero bytes are trimmed.
#[inline]
pub fn trimmed_length(value: u64) -> u8 {
    ((71 - value.leading_zeros()) / 8) as u8
}

/// The bytes that each of some signed numbers needs: 0, 1, 2, 4 or 8.
#[inline]
pub fn width_of(numbers: impl Iterator<Item = i64>) -> u8 {
    match trimmed_length(numbers.fold(0, |all, number| all | zigzag(number))) {
        0 => 0,
        length => length.next_power_of_two(),
    }
}

pub trait Put {
    fn put_varint(&mut self, value: u64);
    fn put_signed(&mut self, value: i64);
    fn put_bytes(&mut self, bytes: &[u8]);
    fn put_trimmed(&mut self, value: u64, length: u8);
}

impl Put for Vec<u8> {
    #[inline]
    fn put_varint(&mut self, value: u64) {
        varint::put(self, value);
    }

    #[inline]
    fn put_signed(&mut self, value: i64) {
        self.put_varint(zigzag(value));
    }

    #[inline]
    fn put_bytes(&mut self, bytes: &[u8]) {
        varint::put_bytes(self, bytes);
    }

    #[inline]
    fn put_trimmed(&mut self, value: u64, length: u8) {
        let end = self.len() + usize::from(length);
        self.extend_from_slice(&value.to_le_bytes());
        self.truncate(end);
    }
}

#[derive(Clone, Copy)]
pub struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    #[inline]
    pub fn byte(&mut self) -> Result<u8> {
        self.0.split_off_first().copied().ok_or_else(cut_short)
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (array, rest) = self.0.split_first_chunk().ok_or_else(cut_short)?;
        self.0 = rest;
        Ok(*array)
    }

    #[inline]
    pub fn varint(&mut self) -> Result<u64> {
        varint::take(&mut self.0).ok_or_else(cut_short)
    }

    #[inline]
    pub fn signed(&mut self) -> Result<i64> {
        self.varint().map(unzigzag)
    }

    /// A number of things that follow, each of at least one byte.
    #[inline]
    pub fn count(&mut self) -> Result<usize> {
        let count = self.varint()?;
        if count <= self.0.len() as u64 { Ok(count as usize) } else { Err(cut_short()) }
    }

    #[inline]
    pub fn bytes(&mut self) -> Result<&'a [u8]> {
        let length = self.count()?;
        self.take(length)
    }

    #[inline]
    pub fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).ok_or_else(cut_short)
    }

    #[inline]
    pub fn text(&mut self) -> Result<&'a str> {
        simdutf8::basic::from_utf8(self.bytes()?)
            .map_err(|_| super::damaged("text that is not UTF-8"))
    }

    #[inline]
    pub fn trimmed(&mut self, length: u8) -> Result<u64> {
        let word = u64::from_le_bytes(*self.0.first_chunk().ok_or_else(cut_short)?);
        let length = length.min(8);
        self.0 = &self.0[usize::from(length)..];
        Ok(word & !u64::MAX.unbounded_shl(8 * u32::from(length)))
    }
}

#[cold]
fn cut_short() -> Error {
    super::damaged("a field that is cut short")
}
