//! A part or a log record as it travels: compressed once, by the gateway, for both the network and
//! the log.
//!
//! Lines and spans shrink about fivefold, which keeps a writer's link and its log PUTs short.

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use treering_core::{Error, Result, Signal};
use zstd::{
    bulk::{Compressor, Decompressor},
    zstd_safe,
};

const LEVEL: i32 = 1;
/// Rows this small are hashes and numbers, which are not worth the CPU.
const TEXT_ROW_BYTES: usize = 64;
/// A new series' labels are symbols already. Compressing them halves their bytes, for a sixth of its CPU.
const TEXT_SAMPLE_BYTES: usize = 256;
/// A part this short is not worth the CPU, whatever it holds.
const SHORT_TEXT_BYTES: usize = 512;
const MAX_PLAIN_BYTES: u64 = 1 << 31;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub fn is_text(signal: Signal, plain: &[u8], rows: usize) -> bool {
    let row_bytes = if signal == Signal::Metrics { TEXT_SAMPLE_BYTES } else { TEXT_ROW_BYTES };
    plain.len() > (rows * row_bytes).max(SHORT_TEXT_BYTES)
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Packed {
    pub bytes: Bytes,
    pub is_compressed: bool,
}

impl Packed {
    pub fn plain(bytes: Bytes) -> Self {
        Self { bytes, is_compressed: false }
    }

    pub fn compressed(plain: &[u8]) -> Self {
        let frame = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(plain));
        // A copy, because the frame's buffer is as large as its input.
        let bytes = Bytes::copy_from_slice(&frame.expect("the buffer fits any frame"));
        Self { bytes, is_compressed: true }
    }

    pub fn of_rows(signal: Signal, plain: Bytes, rows: usize) -> Self {
        if is_text(signal, &plain, rows) { Self::compressed(&plain) } else { Self::plain(plain) }
    }

    /// Zero if it is damaged, which [`Self::open`] then reports.
    pub fn plain_length(&self) -> usize {
        if !self.is_compressed {
            return self.bytes.len();
        }
        let length = zstd_safe::get_frame_content_size(&self.bytes).ok().flatten();
        length.filter(|&length| length < MAX_PLAIN_BYTES).unwrap_or(0) as usize
    }

    pub fn open(&self) -> Result<Bytes> {
        if !self.is_compressed {
            return Ok(self.bytes.clone());
        }
        let plain = DECOMPRESSOR.with_borrow_mut(|decompressor| {
            decompressor.decompress(&self.bytes, self.plain_length())
        });
        plain
            .map(Bytes::from)
            .map_err(|error| Error::Corrupt(format!("a record does not decompress: {error}")))
    }
}
