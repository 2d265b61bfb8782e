//! General-purpose compression, for bytes with no structure that a typed codec could use.

use std::{borrow::Cow, cell::RefCell};

use treering_core::Result;

use crate::{
    Effort, Encoder, MAX_BYTES,
    cursor::{damaged, put_bytes, put_varint, take_byte, take_bytes, take_count},
};

const RAW: u8 = 0;
const LZ4: u8 = 1;
const ZSTD: u8 = 2;

pub(crate) const USUAL_LEVEL: i32 = 3;
/// Below this, a frame's header outweighs any gain.
const MIN_COMPRESSED_BYTES: usize = 48;
/// LZ4 cannot expand more than this.
const MAX_LZ4_RATIO: usize = 256;

thread_local! {
    static ZSTD_CONTEXT: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

impl Encoder {
    /// One opaque run of bytes.
    pub fn bytes(&mut self, bytes: &[u8], out: &mut Vec<u8>) {
        self.bytes_at(USUAL_LEVEL, bytes, out);
    }

    pub(crate) fn bytes_at(&mut self, zstd_level: i32, bytes: &[u8], out: &mut Vec<u8>) {
        if bytes.len() < MIN_COMPRESSED_BYTES {
            return put_raw(bytes, out);
        }
        let (tag, packed) = match self.effort {
            Effort::Fast => {
                (LZ4, lz4::block::compress(bytes, None, false).expect("a column is under 2 GiB"))
            }
            Effort::Tight => {
                self.zstd.set_compression_level(zstd_level).expect("the level is valid");
                (ZSTD, self.zstd.compress(bytes).expect("the buffer fits the worst case"))
            }
        };
        if packed.len() >= bytes.len() {
            return put_raw(bytes, out);
        }
        out.push(tag);
        put_varint(out, bytes.len() as u64);
        put_bytes(out, &packed);
    }
}

pub(crate) fn put_raw(bytes: &[u8], out: &mut Vec<u8>) {
    out.push(RAW);
    put_bytes(out, bytes);
}

/// Takes what [`Encoder::bytes`] wrote from the front of `input`.
pub fn decode_bytes(input: &mut &[u8]) -> Result<Vec<u8>> {
    take_blob(input).map(Cow::into_owned)
}

pub(crate) fn take_blob<'a>(input: &mut &'a [u8]) -> Result<Cow<'a, [u8]>> {
    let tag = take_byte(input)?;
    if tag == RAW {
        return Ok(take_bytes(input)?.into());
    }
    let length = take_count(input, MAX_BYTES)?;
    let packed = take_bytes(input)?;
    let bytes = match tag {
        LZ4 if length / MAX_LZ4_RATIO <= packed.len() => {
            lz4::block::decompress(packed, Some(length as i32)).ok()
        }
        ZSTD => ZSTD_CONTEXT.with_borrow_mut(|zstd| zstd.decompress(packed, length).ok()),
        _ => None,
    };
    bytes
        .filter(|bytes| bytes.len() == length)
        .map(Cow::Owned)
        .ok_or_else(|| damaged("compressed bytes"))
}
