//! Column codecs and token filters for logs and spans.
//!
//! Every encoded column knows its own length, so columns can be written one after another and
//! read back from one cursor. Row counts are the caller's to store. Decoders return
//! [`treering_core::Error::Corrupt`] on damaged bytes.

mod binned;
mod bits;
mod classes;
mod compress;
pub mod cursor;
mod filter;
mod integers;
mod needle;
mod numbers;
mod references;
mod sieve;
mod strings;
mod template;
mod text;

pub use compress::decode_bytes;
pub use filter::{Filter, token_hash};
pub use integers::decode_integers;
pub use needle::{Needle, Verdict};
pub use numbers::{NUMBER_KEY_BITS, NumberKeys, Numbers, SoughtNumber, numbers_in};
pub use sieve::{Case, LANES, Probe, Sieve, long_id_keys};
pub use strings::{Dictionary, Strings, decode_dictionary, decode_strings};
pub use template::{Capture, FieldNames, Measures, Parsers, Positional};
pub use text::Text;

/// No column holds more rows or more bytes than this, which bounds what damage can allocate.
pub const MAX_ROWS: usize = 1 << 29;
pub const MAX_BYTES: usize = 1 << 30;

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
    zstd: zstd::bulk::Compressor<'static>,
}

impl Encoder {
    pub fn new(effort: Effort) -> Self {
        Self { effort, zstd: zstd::bulk::Compressor::default() }
    }
}
