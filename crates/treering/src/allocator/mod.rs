//! The process's allocator: mimalloc, with a count of the bytes that are in use, and with each thread's
//! [`spares`] in front of it.
//!
//! Resident memory alone cannot tell what a node needs from what it merely once touched.
//! mimalloc is built without huge pages: one block in use keeps a whole one, which doubled a writer's
//! memory.

mod spares;

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ffi::c_long,
    ptr,
    sync::atomic::{AtomicIsize, Ordering},
};

use mimalloc::{MiMalloc, sys};
use spares::{Class, Spares};

/// Each thread reports its count once that has moved this far, so threads share no hot word.
const REPORT_BYTES: usize = 256 << 10;
const NEVER: c_long = i32::MAX as c_long;

#[global_allocator]
static ALLOCATOR: Counting = Counting;
static LIVE_BYTES: AtomicIsize = AtomicIsize::new(0);

thread_local! {
    static UNREPORTED_BYTES: Cell<isize> = const { Cell::new(0) };
    static SPARES: ThreadSpares = const { ThreadSpares(Spares::new()) };
}

/// Goes back to mimalloc when its thread ends.
struct ThreadSpares(Spares);

impl ThreadSpares {
    fn free(&self) {
        // SAFETY: each block came from mimalloc, with that layout.
        self.0.drain().for_each(|(block, layout)| unsafe { MiMalloc.dealloc(block, layout) });
    }
}

impl Drop for ThreadSpares {
    fn drop(&mut self) {
        self.free();
    }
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

/// What mimalloc is asked for.
#[inline(always)]
fn rounded(layout: Layout) -> Layout {
    Class::of(layout).map_or(layout, Class::layout)
}

// SAFETY: every block comes from mimalloc and goes back to it with its `rounded` layout, which is at least as
// large and as aligned as the caller's. Neither counting nor the spares allocate or panic.
unsafe impl GlobalAlloc for Counting {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        let spare = |class| SPARES.try_with(|spares| spares.0.take(class)).ok()?;
        // SAFETY: the caller's promises hold for mimalloc too.
        Class::of(layout)
            .and_then(spare)
            .unwrap_or_else(|| unsafe { MiMalloc.alloc(rounded(layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if Class::of(layout).is_none() {
            count(layout.size() as isize);
            // SAFETY: as in `alloc`.
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        }
        // SAFETY: as in `alloc`.
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            // SAFETY: it has that size.
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        // SAFETY: the caller is done with the block, which was allocated for this class.
        let keep =
            |class| SPARES.try_with(|spares| unsafe { spares.0.keep(class, block) }) == Ok(true);
        if !Class::of(layout).is_some_and(keep) {
            // SAFETY: the block came from mimalloc, with this layout.
            unsafe { MiMalloc.dealloc(block, rounded(layout)) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller promises that the size fits the alignment.
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        if Class::of(layout) == Class::of(new_layout) {
            count(new_size as isize - layout.size() as isize);
            return match Class::of(layout) {
                Some(_) => block,
                // SAFETY: as in `dealloc`.
                None => unsafe { MiMalloc.realloc(block, layout, new_size) },
            };
        }
        // SAFETY: as in `alloc`.
        let moved = unsafe { self.alloc(new_layout) };
        if !moved.is_null() {
            // SAFETY: the blocks are distinct, and both have that many bytes. The caller gives up the old one.
            unsafe {
                ptr::copy_nonoverlapping(block, moved, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
        }
        moved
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
    SPARES.with(ThreadSpares::free);
    mimalloc::collect(true);
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    #[test]
    fn buffers_keep_their_bytes_as_they_grow_shrink_and_change_threads() {
        let mut buffers = vec![Vec::new(); 100];
        for seed in 0..20 {
            let churn = move || {
                let mut random = StdRng::seed_from_u64(seed);
                for _ in 0..2000 {
                    let mark = random.random_range(0..100u8);
                    let buffer: &mut Vec<u8> = &mut buffers[usize::from(mark)];
                    assert!(buffer.iter().all(|&byte| byte == mark));
                    let length = random.random_range(0..20_000) >> random.random_range(0..12);
                    assert!(vec![0u8; length].iter().all(|&byte| byte == 0));
                    buffer.resize(length, mark);
                    buffer.shrink_to_fit();
                }
                buffers
            };
            buffers = std::thread::spawn(churn).join().unwrap();
        }
    }
}
