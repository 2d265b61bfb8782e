//! Inflates a gzip body in one call to libdeflate, which is quicker than any streaming decoder.
//!
//! The safe bindings do not tell where a member ended, and would drop later members silently.

use std::ptr::NonNull;

use libdeflate_sys as sys;

/// Deflate can do no better, so a body that claims more is lying.
const MAX_RATIO: usize = 1032;

struct Decompressor(NonNull<sys::libdeflate_decompressor>);

impl Decompressor {
    fn new() -> Option<Self> {
        // SAFETY: the function has no preconditions.
        NonNull::new(unsafe { sys::libdeflate_alloc_decompressor() }).map(Self)
    }
}

impl Drop for Decompressor {
    fn drop(&mut self) {
        // SAFETY: libdeflate allocated it, and nothing else points to it.
        unsafe { sys::libdeflate_free_decompressor(self.0.as_ptr()) }
    }
}

thread_local! {
    static DECOMPRESSOR: Option<Decompressor> = Decompressor::new();
}

/// What the body's last member says that it inflates to.
pub(crate) fn stated_length(body: &[u8]) -> Option<usize> {
    let length = u32::from_le_bytes(*body.last_chunk()?) as usize;
    (body.starts_with(b"\x1f\x8b") && length / MAX_RATIO <= body.len()).then_some(length)
}

/// Gives nothing unless the body is one sound member of at most `length` bytes.
pub(crate) fn inflate(body: &[u8], length: usize) -> Option<Vec<u8>> {
    let mut plain = Vec::<u8>::with_capacity(length);
    let mut read = 0;
    let mut written = 0;
    let outcome = DECOMPRESSOR.with(|decompressor| {
        // SAFETY: only this thread uses the decompressor, and each buffer has the length given.
        Some(unsafe {
            sys::libdeflate_gzip_decompress_ex(
                decompressor.as_ref()?.0.as_ptr(),
                body.as_ptr().cast(),
                body.len(),
                plain.as_mut_ptr().cast(),
                length,
                &mut read,
                &mut written,
            )
        })
    })?;
    (outcome == sys::libdeflate_result_LIBDEFLATE_SUCCESS && read == body.len()).then(|| {
        // SAFETY: libdeflate has written so many bytes, within the capacity.
        unsafe { plain.set_len(written) };
        plain
    })
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn only_a_whole_body_of_one_member_is_taken() {
        let text = b"a line of text ".repeat(100);
        let mut body = Vec::new();
        flate2::read::GzEncoder::new(&text[..], Default::default()).read_to_end(&mut body).unwrap();
        let quick = |body: &[u8]| inflate(body, stated_length(body)?);
        assert_eq!(quick(&body), Some(text));
        assert_eq!(quick(&body.repeat(2)), None);
        assert!((0..body.len()).all(|length| quick(&body[..length]).is_none()));
    }
}
