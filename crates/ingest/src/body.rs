//! Reads and decompresses request bodies, within the size limit and the memory budget.

use std::{io::Read, time::Duration};

use axum::body::Body;
use bytes::Bytes;
use futures::TryStreamExt;
use treering_core::{Error, Result};

use crate::{admission::Permit, gzip};

/// No sender waits longer than this, so a slower body only holds memory.
const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// Streamed decompression asks for budget in steps of at least this.
const FIRST_STEP_BYTES: usize = 16 << 10;
/// The Collector says `snappy` for a block, and over gRPC or in older versions for a stream. No
/// block starts so.
const SNAPPY_STREAM_START: &[u8] = b"\xff\x06\0\0sNaPpY";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Encoding {
    Identity,
    Snappy,
    Gzip,
    Zlib,
    RawDeflate,
    Zstd,
    Lz4,
}

impl Encoding {
    pub fn named(name: &str) -> Option<Self> {
        Some(match name.to_ascii_lowercase().as_str() {
            "" | "identity" => Self::Identity,
            "snappy" | "x-snappy-framed" => Self::Snappy,
            "gzip" | "x-gzip" => Self::Gzip,
            "deflate" | "zlib" => Self::Zlib,
            "zstd" => Self::Zstd,
            "lz4" => Self::Lz4,
            _ => return None,
        })
    }

    pub fn decompress(self, body: Bytes, max_bytes: usize, permit: &mut Permit) -> Result<Bytes> {
        let invalid = |cause: &dyn std::fmt::Display| {
            Error::Invalid(format!("the body is not valid {self:?} data: {cause}"))
        };
        let mut reader: Box<dyn Read> = match self {
            _ if body.is_empty() => return Ok(body),
            Self::Identity => return Ok(body),
            Self::Snappy if body.starts_with(SNAPPY_STREAM_START) => {
                Box::new(snap::read::FrameDecoder::new(&body[..]))
            }
            Self::Snappy => {
                let length = snap::raw::decompress_len(&body).map_err(|e| invalid(&e))?;
                check_size(length, max_bytes)?;
                permit.grow(length + body.len())?;
                if let Some(plain) = crate::snappy::decompress(&body) {
                    return Ok(plain);
                }
                let plain = snap::raw::Decoder::new().decompress_vec(&body);
                return Ok(plain.map_err(|e| invalid(&e))?.into());
            }
            Self::Gzip => {
                if let Some(length) = gzip::stated_length(&body).filter(|&n| n <= max_bytes) {
                    permit.grow(length)?;
                    if let Some(plain) = gzip::inflate(&body, length) {
                        return Ok(plain.into());
                    }
                }
                Box::new(flate2::bufread::MultiGzDecoder::new(&body[..]))
            }
            Self::Zlib => Box::new(flate2::bufread::ZlibDecoder::new(&body[..])),
            Self::RawDeflate => Box::new(flate2::bufread::DeflateDecoder::new(&body[..])),
            Self::Zstd => Box::new(zstd::Decoder::with_buffer(&body[..]).map_err(|e| invalid(&e))?),
            Self::Lz4 => Box::new(lz4_flex::frame::FrameDecoder::new(&body[..])),
        };
        let mut plain = Vec::new();
        loop {
            let step = plain.len().max(body.len() * 8).max(FIRST_STEP_BYTES);
            let step = step.min(max_bytes + 1 - plain.len());
            permit.grow(step)?;
            plain.reserve_exact(step);
            let read = reader.by_ref().take(step as u64).read_to_end(&mut plain);
            let read = read.map_err(|e| invalid(&e))?;
            check_size(plain.len(), max_bytes)?;
            if read < step {
                return Ok(plain.into());
            }
        }
    }
}

pub(crate) fn check_size(bytes: usize, max_bytes: usize) -> Result<()> {
    if bytes <= max_bytes {
        return Ok(());
    }
    Err(Error::Limit(format!(
        "the request is larger than {max_bytes} bytes after decompression (--max-request-size): \
         send smaller batches"
    )))
}

/// Reads a whole body. A refused one is still read to its end, without being kept, because a
/// sender that is cut off in mid-body sees a broken connection instead of the reason.
pub(crate) async fn read(body: Body, max_bytes: usize, permit: &mut Permit) -> Result<Bytes> {
    let read = async {
        let (mut stream, mut length) = (body.into_data_stream(), 0);
        let mut kept: Result<Vec<Bytes>> = Ok(Vec::new());
        let broken = |error| Error::Unavailable(format!("cannot read the body: {error}"));
        while let Some(chunk) = stream.try_next().await.map_err(broken)? {
            length += chunk.len();
            kept = check_size(length, max_bytes).and(kept).and_then(|mut chunks| {
                permit.grow(chunk.len())?;
                chunks.push(chunk);
                Ok(chunks)
            });
        }
        kept.map(
            |mut chunks| if chunks.len() == 1 { chunks.remove(0) } else { chunks.concat().into() },
        )
    };
    let slow = |_| Error::Unavailable("the body took too long to arrive".into());
    let read = tokio::time::timeout(READ_TIMEOUT, read).await.map_err(slow)?;
    if read.as_ref().is_err_and(Error::is_transient) {
        permit.delay_refusal().await;
    }
    read
}
