//! The process's allocator: mimalloc, with a count of the bytes that are in use.
//!
//! Resident memory alone cannot tell what a node needs from what it merely once touched.
//! mimalloc is built without huge pages: one block in use keeps a whole one, which doubled a writer's
//! memory.

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ffi::c_long,
    sync::atomic::{AtomicIsize, Ordering},
};

use mimalloc::{MiMalloc, sys};

/// Each thread reports its count once that has moved this far, so threads share no hot word.
const REPORT_BYTES: usize = 256 << 10;
const NEVER: c_long = i32::MAX as c_long;

#[global_allocator]
static ALLOCATOR: Counting = Counting;
static LIVE_BYTES: AtomicIsize = AtomicIsize::new(0);

thread_local! {
    static UNREPORTED_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct Counting;

#[inline]
fn count(bytes: isize) {
    let mut unreported = UNREPORTED_BYTES.get() + bytes;
    if unreported.unsigned_abs() >= REPORT_BYTES {
        LIVE_BYTES.fetch_add(std::mem::take(&mut unreported), Ordering::Relaxed);
    }
    UNREPORTED_BYTES.set(unreported);
}

// SAFETY: every call goes to mimalloc as it came, and counting neither allocates nor panics.
unsafe impl GlobalAlloc for Counting {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: the caller's promises hold for mimalloc too.
        unsafe { MiMalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: as in `alloc`.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        // SAFETY: the block came from mimalloc, with this layout.
        unsafe { MiMalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        count(new_size as isize - layout.size() as isize);
        // SAFETY: as in `dealloc`.
        unsafe { MiMalloc.realloc(block, layout, new_size) }
    }
}

pub fn live_bytes() -> u64 {
    LIVE_BYTES.load(Ordering::Relaxed).max(0) as u64
}

/// Keeps free pages until [`give_back`]. On a virtual machine, touching a page that was given back
/// can cost 15 µs.
pub fn keep_free_pages() {
    mimalloc::option_set(sys::mi_option_purge_delay, NEVER);
    mimalloc::option_set(sys::mi_option_arena_purge_immediate_size, NEVER);
}

/// Gives the kernel all free pages, except those that other threads have yet to find free.
pub fn give_back() {
    mimalloc::collect(true);
}
