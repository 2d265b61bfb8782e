//! The files of samples: how series are named, how blocks are encoded, and how files are written, read
//! and merged. `docs/internals/format/metrics.md` has the bytes.

pub mod codec;
mod format1;
pub mod histogram;
pub mod id;
pub mod identity;
pub mod life;
pub mod recorded;
pub mod replica;
pub mod samples;
pub mod segment;
pub mod siblings;
pub mod source;

/// The bits of the NaN that ends a series.
pub const STALE_NAN_BITS: u64 = 0x7ff0_0000_0000_0002;
pub const STALE_NAN: f64 = f64::from_bits(STALE_NAN_BITS);

#[inline]
pub fn is_stale(value: f64) -> bool {
    value.to_bits() == STALE_NAN_BITS
}
