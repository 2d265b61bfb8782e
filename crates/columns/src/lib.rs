//! Column codecs and token filters for logs and spans.
//!
//! Every encoded column knows its own length, so columns can be written one after another and
//! read back from one cursor. Row counts are the caller's to store. Decoders return
//! [`treering_core::Error::Corrupt`] on damaged bytes.

pub mod cursor;
mod filter;
mod strings;

pub use filter::{Filter, token_hash};
pub use strings::Strings;
use treering_core::Result;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// For data that compaction will soon encode again.
    Fast,
    /// For data that stays.
    Tight,
}

/// Appends columns to a buffer. Keep one for many columns: it holds scratch space.
pub struct Encoder {
    effort: Effort,
}

impl Encoder {
    pub fn new(effort: Effort) -> Self {
        Self { effort }
    }

    /// Any integers: constant, sorted, clustered or from a small set.
    pub fn integers(&mut self, values: &[i64], out: &mut Vec<u8>) {
        let packed = pco::standalone::simple_compress(values, &pco::ChunkConfig::default());
        cursor::put_bytes(out, &packed.expect("the default settings are valid"));
    }

    /// Any byte strings, text or binary.
    pub fn strings(&mut self, values: &[&[u8]], out: &mut Vec<u8>) {
        let lengths: Vec<_> = values.iter().map(|value| value.len() as i64).collect();
        self.integers(&lengths, out);
        self.bytes(&values.concat(), out);
    }

    /// One opaque run of bytes.
    pub fn bytes(&mut self, bytes: &[u8], out: &mut Vec<u8>) {
        let level = if self.effort == Effort::Fast { 1 } else { 3 };
        cursor::put_bytes(out, &zstd::bulk::compress(bytes, level).expect("memory is writable"));
    }
}

/// Takes a column of `count` integers from the front of `input`.
pub fn decode_integers(input: &mut &[u8], count: usize) -> Result<Vec<i64>> {
    let values = pco::standalone::simple_decompress(cursor::take_bytes(input)?).ok();
    values.filter(|values| values.len() == count).ok_or_else(|| cursor::damaged("integers"))
}

/// Takes a column of `count` strings from the front of `input`.
pub fn decode_strings(input: &mut &[u8], count: usize) -> Result<Strings> {
    let lengths = decode_integers(input, count)?;
    Strings::from_lengths(decode_bytes(input)?, &lengths)
}

/// Takes what [`Encoder::bytes`] wrote from the front of `input`.
pub fn decode_bytes(input: &mut &[u8]) -> Result<Vec<u8>> {
    zstd::decode_all(cursor::take_bytes(input)?).map_err(|_| cursor::damaged("compressed bytes"))
}
