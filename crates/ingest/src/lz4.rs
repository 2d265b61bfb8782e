//! Reads LZ4 frames in a row with the reference library.
//!
//! `lz4_flex` takes a frame that is cut short between two blocks for a whole one, and the safe
//! bindings stop after one frame without telling how much of the next they have read.

use std::{io, ptr};

use lz4::liblz4 as sys;

pub(crate) struct Frames<'a, 'b> {
    context: sys::LZ4FDecompressionContext,
    rest: &'a mut &'b [u8],
    is_within_frame: bool,
}

impl<'a, 'b> Frames<'a, 'b> {
    pub fn new(rest: &'a mut &'b [u8]) -> io::Result<Self> {
        let mut context = sys::LZ4FDecompressionContext(ptr::null_mut());
        // SAFETY: the function only writes the pointer.
        sys::check_error(unsafe {
            sys::LZ4F_createDecompressionContext(&mut context, sys::LZ4F_VERSION)
        })?;
        Ok(Self { context, rest, is_within_frame: false })
    }
}

impl io::Read for Frames<'_, '_> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        while !out.is_empty() && (self.is_within_frame || !self.rest.is_empty()) {
            let mut written = out.len();
            let mut read = self.rest.len();
            // SAFETY: the context is live, each buffer has the length given, and with no options
            // the library keeps its own copy of what later blocks refer to.
            let wanted = sys::check_error(unsafe {
                let to = out.as_mut_ptr();
                let from = self.rest.as_ptr();
                sys::LZ4F_decompress(self.context, to, &mut written, from, &mut read, ptr::null())
            })?;
            *self.rest = &self.rest[read..];
            self.is_within_frame = wanted != 0;
            if written > 0 {
                return Ok(written);
            } else if read == 0 && self.is_within_frame {
                return Err(io::Error::other("a frame is cut short"));
            }
        }
        Ok(0)
    }
}

impl Drop for Frames<'_, '_> {
    fn drop(&mut self) {
        // SAFETY: the library allocated it, and nothing else points to it.
        unsafe { sys::LZ4F_freeDecompressionContext(self.context) };
    }
}
