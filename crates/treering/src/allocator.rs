//! The process's allocator: mimalloc, with a count of the bytes that are in use.
//!
//! Resident memory alone cannot tell what a node needs from what it merely once touched.
//! mimalloc is built without huge pages: one block in use keeps a whole one, which doubled a writer's
//! memory.

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ffi::c_long,
    io,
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
    // What was freed before this has set a time at which all free pages would go. This clears that.
    give_back();
}

/// Gives the kernel all free pages, except those that other threads have yet to find free.
pub fn give_back() {
    mimalloc::collect(true);
}

/// Where the allocator had free pages a moment ago. They may be in use again by now.
pub struct FreeBlock {
    address: usize,
}

impl FreeBlock {
    /// mimalloc's unit, which is a whole number of pages.
    const SLICE_BYTES: usize = 64 << 10;
    /// The gaps between blocks of this size are 6% of the pages, which is the least of the sizes tried.
    const LAYOUT: Layout = Layout::new::<[u8; 2 << 20]>();

    /// The blocks that the allocator will give out next, in that order. They are found by allocating
    /// them, and are free again at once. So [`give_back`] covers them too.
    pub fn next(bytes: u64) -> Vec<Self> {
        let count = bytes as usize / Self::LAYOUT.size();
        // SAFETY: the layout is not empty.
        let blocks = (0..count).map(|_| unsafe { MiMalloc.alloc(Self::LAYOUT) });
        let blocks = Vec::from_iter(blocks.take_while(|block| !block.is_null()));
        let free = |block: *mut u8| {
            // SAFETY: the block came from mimalloc with this layout, and is freed once.
            unsafe { MiMalloc.dealloc(block, Self::LAYOUT) };
            Self { address: block.addr() }
        };
        blocks.into_iter().map(free).collect()
    }

    /// Makes its pages resident.
    #[cfg(target_os = "linux")]
    pub fn touch(&self) -> io::Result<()> {
        let into_page = self.address % Self::SLICE_BYTES;
        let start = std::ptr::without_provenance_mut(self.address - into_page);
        let length = into_page + Self::LAYOUT.size();
        // SAFETY: this advice changes no byte, whoever uses the pages, and fails where there are none.
        match unsafe { libc::madvise(start, length, libc::MADV_POPULATE_WRITE) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }

    #[cfg(not(target_os = "linux"))]
    pub fn touch(&self) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    fn page_faults_of_this_thread() -> u64 {
        let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        let (_, fields) = stat.rsplit_once(')').unwrap();
        fields.split_whitespace().nth(7).unwrap().parse().unwrap()
    }

    #[test]
    fn blocks_that_were_touched_take_no_faults_and_a_touch_changes_no_byte() {
        keep_free_pages();
        let blocks = FreeBlock::next(384 << 20);
        blocks.iter().for_each(|block| block.touch().unwrap());

        // About 48,000 pages, in the sizes of a table.
        let faults_before = page_faults_of_this_thread();
        let sizes = [100, 16 << 10, 32 << 10, 200 << 10].repeat(768);
        let filled = Vec::from_iter(sizes.into_iter().map(|size| vec![7u8; size]));
        let faults = page_faults_of_this_thread() - faults_before;
        assert!(faults < 4800, "{faults}");

        blocks.iter().for_each(|block| block.touch().unwrap());
        assert!(filled.iter().flatten().all(|&byte| byte == 7));
    }
}
