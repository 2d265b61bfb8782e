//! The encoding of single samples, for parts and the log.
//!
//! Each is one byte of two lengths and then two trimmed integers, which costs no unpredictable
//! branch.

use super::cursor::{trimmed_length, unzigzag, zigzag};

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
