//! Reads and decompresses request bodies, within the size limit and the memory budget.

use std::{io::Read, time::Duration};

use axum::body::Body;
use bytes::Bytes;
use futures::TryStreamExt;
use treering_core::{Error, Result};
use xxhash_rust::xxh3::Xxh3;

use crate::{admission::Permit, gzip};

/// No sender waits longer than this, so a slower body only holds memory.
const READ_TIMEOUT: Duration = Duration::from_secs(60);
/// Streamed decompression asks for budget in steps of at least this.
const FIRST_STEP_BYTES: usize = 16 << 10;
/// Each stream of deflate sets up a decoder, which takes far longer than reading an empty one.
const MAX_FRAMES: usize = 1 << 16;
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

    /// Uses all of the body up, or refuses it. Protobuf messages in a row are one message, so the
    /// first of several frames would decode well alone.
    pub fn decompress(self, body: Bytes, max_bytes: usize, permit: &mut Permit) -> Result<Bytes> {
        match self {
            _ if body.is_empty() => return Ok(body),
            Self::Identity => return Ok(body),
            Self::Snappy if !body.starts_with(SNAPPY_STREAM_START) => {
                let length = snap::raw::decompress_len(&body).map_err(|e| self.invalid(e))?;
                check_size(length, max_bytes)?;
                permit.grow(length + body.len())?;
                if let Some(plain) = crate::snappy::decompress(&body) {
                    return Ok(plain);
                }
                let plain = snap::raw::Decoder::new().decompress_vec(&body);
                return Ok(plain.map_err(|e| self.invalid(e))?.into());
            }
            Self::Gzip => {
                if let Some(length) = gzip::stated_length(&body).filter(|&n| n <= max_bytes) {
                    permit.grow(length)?;
                    if let Some(plain) = gzip::inflate(&body, length) {
                        return Ok(plain.into());
                    }
                }
            }
            _ => {}
        }
        let mut rest = &body[..];
        let mut plain = Vec::new();
        let mut drain = |reader: &mut dyn Read| loop {
            if plain.len() == plain.capacity() {
                let step = plain.len().max(body.len() * 8).max(FIRST_STEP_BYTES);
                let step = step.min(max_bytes + 1 - plain.len());
                // A frame of zstd may name a window that keeps a copy of all its output.
                permit.grow(if self == Self::Zstd { 2 * step } else { step })?;
                plain.reserve_exact(step);
            }
            let room = plain.capacity() - plain.len();
            let read = reader.take(room as u64).read_to_end(&mut plain);
            let read = read.map_err(|e| self.invalid(e))?;
            check_size(plain.len(), max_bytes)?;
            if read < room {
                return Ok(());
            }
        };
        for _ in 0..MAX_FRAMES {
            self.take_frame(&mut rest, &mut drain)?;
            if rest.is_empty() {
                return Ok(plain.into());
            }
        }
        Err(Error::Limit(format!(
            "the body has more than {MAX_FRAMES} {self:?} frames: compress it in larger pieces"
        )))
    }

    /// Hands `drain` the reader of one frame or more, and moves `rest` past them.
    fn take_frame(
        self,
        rest: &mut &[u8],
        drain: &mut impl FnMut(&mut dyn Read) -> Result<()>,
    ) -> Result<()> {
        match self {
            Self::Identity => drain(rest),
            Self::Snappy => drain(&mut snap::read::FrameDecoder::new(rest)),
            Self::Gzip => drain(&mut flate2::bufread::MultiGzDecoder::new(rest)),
            Self::Zlib => drain(&mut flate2::bufread::ZlibDecoder::new(rest)),
            Self::RawDeflate => drain(&mut flate2::bufread::DeflateDecoder::new(rest)),
            Self::Zstd => {
                drain(&mut zstd::Decoder::with_buffer(rest).map_err(|e| self.invalid(e))?)
            }
            Self::Lz4 => drain(&mut crate::lz4::Frames::new(rest).map_err(|e| self.invalid(e))?),
        }
    }

    fn invalid(self, cause: impl std::fmt::Display) -> Error {
        Error::Invalid(format!("the body is not valid {self:?} data: {cause}"))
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

/// Reads the body of a request that is turned away, so that its sender gets the reply.
pub async fn discard(body: Body) {
    let read = body.into_data_stream().try_for_each(|_| std::future::ready(Ok(())));
    let _ = tokio::time::timeout(READ_TIMEOUT, read).await;
}

/// Reads a whole body. A refused one is still read to its end, without being kept, because a
/// sender that is cut off in mid-body sees a broken connection instead of the reason.
pub(crate) async fn read(body: Body, max_bytes: usize, permit: &mut Permit) -> Result<Bytes> {
    let read = async {
        let mut stream = body.into_data_stream();
        let mut length = 0;
        // Chunks after the first are copied, since a small one would keep a large buffer alive.
        let mut first = Bytes::new();
        let mut all = Vec::new();
        let broken = |error| Error::Unavailable(format!("cannot read the body: {error}"));
        while let Some(chunk) = stream.try_next().await.map_err(broken)? {
            length += chunk.len();
            if let Err(refusal) =
                check_size(length, max_bytes).and_then(|()| permit.grow(chunk.len()))
            {
                let mut hasher = Box::new(Xxh3::new());
                [first, all.into(), chunk].into_iter().for_each(|read| hasher.update(&read));
                while let Some(chunk) = stream.try_next().await.map_err(broken)? {
                    length += chunk.len();
                    hasher.update(&chunk);
                }
                check_size(length, max_bytes)?;
                return Err(permit.settle_refusal(refusal, hasher.digest()));
            }
            if length == chunk.len() {
                first = chunk;
            } else {
                all.extend_from_slice(&std::mem::take(&mut first));
                all.extend_from_slice(&chunk);
            }
        }
        Ok(if all.is_empty() { first } else { all.into() })
    };
    let slow = |_| Error::Unavailable("the body took too long to arrive".into());
    let read = tokio::time::timeout(READ_TIMEOUT, read).await.map_err(slow)?;
    if read.as_ref().is_err_and(Error::is_transient) {
        permit.delay_refusal().await;
    }
    read
}
