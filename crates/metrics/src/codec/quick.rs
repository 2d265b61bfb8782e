//! The encoding of single samples, for parts and the log.
//!
//! Each is one byte of two lengths and then two trimmed integers, which costs no unpredictable
//! branch.

use treering_core::Result;

use super::cursor::{Cursor, Put, trimmed_length, unzigzag, zigzag};

/// The length of a value that is stored as its bits.
const RAW: u8 = 8;

/// A value's length and bytes: none for a repeat, else its distance from the last if it is an
/// integer, else its bits.
#[inline]
pub fn shorten(last: f64, value: f64) -> (u8, u64) {
    let integer = value as i64;
    let distance = zigzag(integer.wrapping_sub(last as i64));
    let fits = ((integer as f64).to_bits() == value.to_bits()) & (distance < 1 << 56);
    let (length, payload) =
        if fits { (trimmed_length(distance | 1), distance) } else { (RAW, value.to_bits()) };
    (if value.to_bits() == last.to_bits() { 0 } else { length }, payload)
}

#[inline]
pub fn restore(last: f64, length: u8, payload: u64) -> f64 {
    let integer = (last as i64).wrapping_add(unzigzag(payload)) as f64;
    let changed = if length >= RAW { payload } else { integer.to_bits() };
    f64::from_bits(if length == 0 { last.to_bits() } else { changed })
}

/// Codes each sample against the one before.
#[derive(Clone, Copy, Default)]
pub struct Predictor {
    time_ms: i64,
    value: f64,
}

impl Predictor {
    #[inline]
    pub fn put(&mut self, out: &mut Vec<u8>, time_ms: i64, value: f64) {
        let step = zigzag(time_ms.wrapping_sub(self.time_ms));
        let step_length = trimmed_length(step);
        let (length, payload) = shorten(self.value, value);
        out.push(step_length | length << 4);
        out.put_trimmed(step, step_length);
        out.put_trimmed(payload, length);
        *self = Self { time_ms, value };
    }

    #[inline]
    pub fn take(&mut self, cursor: &mut Cursor<'_>) -> Result<(i64, f64)> {
        let lengths = cursor.byte()?;
        self.time_ms = self.time_ms.wrapping_add(unzigzag(cursor.trimmed(lengths & 15)?));
        self.value = restore(self.value, lengths >> 4, cursor.trimmed(lengths >> 4)?);
        Ok((self.time_ms, self.value))
    }
}
