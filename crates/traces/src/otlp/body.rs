//! Copies and checks short slices of a request by reading past their ends.
//!
//! A span has some twenty keys and values, of lengths that a processor cannot predict. At a fixed size
//! they take no call and no branch.

const WINDOW: usize = 64;

/// The top bits of as many bytes as are taken from before its middle.
static TOP_BITS: [[u8; WINDOW]; 2] = [[0x80; WINDOW], [0; WINDOW]];

#[derive(Clone, Copy, Default)]
pub(super) struct Body<'a>(pub &'a [u8]);

impl<'a> Body<'a> {
    /// The bytes from a slice's start on, if it is short and lies within the body.
    #[inline(always)]
    fn window(self, slice: &[u8]) -> Option<&'a [u8; WINDOW]> {
        let offset = slice.as_ptr().addr().wrapping_sub(self.0.as_ptr().addr());
        self.0.get(offset..)?.first_chunk().filter(|_| slice.len() <= WINDOW)
    }

    /// Appends a slice behind its length.
    #[inline(always)]
    pub fn put_bytes(self, out: &mut Vec<u8>, slice: &[u8]) {
        let Some(window) = self.window(slice) else {
            return treering_core::varint::put_bytes(out, slice);
        };
        let end = out.len() + 1 + slice.len();
        out.push(slice.len() as u8);
        out.extend_from_slice(window);
        out.truncate(end);
    }

    #[inline(always)]
    pub fn is_text(self, slice: &[u8]) -> bool {
        let is_ascii = self.window(slice).is_some_and(|window| {
            let masks = TOP_BITS.as_flattened()[WINDOW - slice.len()..][..WINDOW].as_chunks().0;
            let words = window.as_chunks().0.iter().zip(masks);
            words.fold(0, |all, (&word, &mask)| {
                all | u64::from_ne_bytes(word) & u64::from_ne_bytes(mask)
            }) == 0
        });
        is_ascii || str::from_utf8(slice).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_slice_is_copied_and_checked_as_if_it_stood_alone() {
        let mut bytes = [b'a'; 200];
        bytes[100] = 0xff;
        for start in 0..bytes.len() {
            for slice in (start..=bytes.len()).map(|end| &bytes[start..end]) {
                let body = Body(&bytes);
                let mut fast = vec![1];
                let mut plain = vec![1];
                body.put_bytes(&mut fast, slice);
                treering_core::varint::put_bytes(&mut plain, slice);
                assert_eq!((fast, body.is_text(slice)), (plain, slice.is_ascii()));
            }
        }
    }
}
