//! Decompresses a Snappy block in about half the time that `snap` takes.
//!
//! A remote write is mostly short copies between shorter literals, in no order that a processor can
//! predict. With the input and the output in one buffer, both are the same copy of a fixed size.
//! Whatever is unusual is left to `snap`, which also words the errors.

use std::cell::Cell;

use bytes::Bytes;
use treering_core::varint;

/// No copy and no usual literal is longer.
const COPY_BYTES: usize = 64;
/// The densest element, a copy in three bytes, expands less than this.
const MAX_EXPANSION: usize = 22;

/// By tag: the length, a copy's offset bits in the tag, and the mask of those that follow it.
const ELEMENTS: [(u8, u16, u16); 256] = {
    let mut table = [(0, 0, 0); 256];
    let mut tag = 0;
    while tag < 256 {
        table[tag] = match tag & 3 {
            0 if tag >> 2 < 60 => ((tag >> 2) as u8 + 1, 0, 0),
            1 => ((tag >> 2 & 7) as u8 + 4, (tag >> 5 << 8) as u16, 0xff),
            2 => ((tag >> 2) as u8 + 1, 0, 0xffff),
            _ => (0, 0, 0),
        };
        tag += 1;
    }
    table
};

/// A thread keeps a buffer of up to this size.
const MAX_KEPT_BYTES: usize = 2 << 20;

thread_local! {
    /// The last buffer needs no zeroing, and is probably still in the processor's cache.
    static KEPT: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

struct Buffer(Vec<u8>);

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if self.0.len() <= MAX_KEPT_BYTES {
            let _ = KEPT.try_with(|kept| kept.set(std::mem::take(&mut self.0)));
        }
    }
}

/// `None` if the block is unusual or damaged. The caller has checked the length that it states.
pub(crate) fn decompress(mut block: &[u8]) -> Option<Bytes> {
    let length = varint::take(&mut block)? as usize;
    if length / MAX_EXPANSION > block.len() {
        return None;
    }
    let start = block.len() + COPY_BYTES;
    let kept = KEPT.take();
    let end = start + length;
    // Every byte of the result is written before it is read, so nothing of an earlier body shows.
    let mut owner =
        Buffer(if kept.len() < end + COPY_BYTES { vec![0; end + COPY_BYTES] } else { kept });
    let buffer = &mut owner.0[..end + COPY_BYTES];
    buffer[..block.len()].copy_from_slice(block);
    let mut read = 0;
    let mut written = start;
    while read < block.len() && written < end {
        let [tag, low, high] = *buffer[read..].first_chunk()?;
        let (count, upper, mask) = ELEMENTS[usize::from(tag)];
        let count = usize::from(count);
        let kind = usize::from(tag & 3);
        let offset = usize::from(u16::from_le_bytes([low, high]) & mask | upper);
        let is_literal = kind == 0;
        if (count == 0) | (!is_literal & (offset < count)) | (offset > written - start) {
            (read, written) = take_unusual(buffer, read, (start, written), (count, offset))?;
            continue;
        }
        let from = std::hint::select_unpredictable(is_literal, read + 1, written - offset);
        let piece: [u8; COPY_BYTES] = *buffer[from..].first_chunk()?;
        *buffer[written..].first_chunk_mut()? = piece;
        read += 1 + std::hint::select_unpredictable(is_literal, usize::from(tag >> 2) + 1, kind);
        written += count;
    }
    (read == block.len() && written == end).then(|| Bytes::from_owner(owner).slice(start..end))
}

/// A long literal, or a copy that overlaps itself. Returns where reading and writing go on.
#[cold]
fn take_unusual(
    buffer: &mut [u8],
    read: usize,
    (start, written): (usize, usize),
    (count, offset): (usize, usize),
) -> Option<(usize, usize)> {
    let tag = usize::from(buffer[read]);
    if tag & 3 == 0 {
        let width = (tag >> 2) - 59;
        let bytes = buffer[read + 1..][..width].iter().rev();
        let count = 1 + bytes.fold(0, |all, &byte| all << 8 | usize::from(byte));
        let from = read + 1 + width;
        (from + count <= start && written + count <= buffer.len()).then_some(())?;
        buffer.copy_within(from..from + count, written);
        return Some((from + count, written + count));
    }
    (count > 0 && (1..=written - start).contains(&offset)).then_some(())?;
    (written..written + count).for_each(|at| buffer[at] = buffer[at - offset]);
    Some((read + 1 + (tag & 3), written + count))
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn sound_blocks_and_damaged_ones_give_what_snap_gives() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..3000 {
            let mut plain = Vec::new();
            for _ in 0..random.random_range(0..40) {
                let count = 1 << random.random_range(0..10);
                let letters = random.random_range(0..=255);
                if plain.is_empty() || random.random_bool(0.5) {
                    plain.extend((0..count).map(|_| random.random_range(0..=letters as u8)));
                } else {
                    let from = random.random_range(0..plain.len());
                    (from..from + count).for_each(|at| plain.push(plain[at]));
                }
            }
            let mut block = snap::raw::Encoder::new().compress_vec(&plain).unwrap();
            assert_eq!(decompress(&block).unwrap(), plain);
            for _ in 0..5 {
                let at = random.random_range(0..block.len());
                block[at] = random.random();
                block.truncate(if random.random_ratio(1, 5) { at + 1 } else { block.len() });
                if let Some(plain) = decompress(&block) {
                    assert_eq!(plain, snap::raw::Decoder::new().decompress_vec(&block).unwrap());
                }
            }
        }
    }
}
