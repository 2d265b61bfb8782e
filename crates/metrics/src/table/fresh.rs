//! Memory that a thread gets ready before it takes a lock.
//!
//! On a virtual machine the first touch of a page can take 25 µs, which is as long as a table needs for
//! sixty new series. They fill two pages.

use std::{cell::RefCell, mem::MaybeUninit};

const PAGE_BYTES: usize = 4 << 10;
/// The most blocks of one kind that a thread keeps.
const MAX_READY: usize = 8;

/// One thread's unused blocks of one kind.
pub struct Fresh<T: ?Sized> {
    make: fn() -> Box<T>,
    ready: RefCell<Vec<Box<T>>>,
}

impl<T: ?Sized> Fresh<T> {
    pub const fn new(make: fn() -> Box<T>) -> Self {
        Self { make, ready: RefCell::new(Vec::new()) }
    }

    /// Gets about so many blocks ready.
    pub fn prepare(&self, count: usize) {
        let mut ready = self.ready.borrow_mut();
        while ready.len() < count.min(MAX_READY) {
            let mut block = (self.make)();
            touch(&mut *block);
            ready.push(block);
        }
    }

    pub fn take(&self) -> Box<T> {
        self.ready.borrow_mut().pop().unwrap_or_else(self.make)
    }
}

/// Writes to each of a value's pages. An allocator need not have, even to give zeros.
fn touch<T: ?Sized>(value: &mut T) {
    let length = size_of_val(value);
    let start = std::ptr::from_mut(value).cast::<MaybeUninit<u8>>();
    for offset in (0..length).step_by(PAGE_BYTES).chain(length.checked_sub(1)) {
        // SAFETY: the byte is within the value, which nothing else can reach, and stays as it was.
        unsafe { start.add(offset).write_volatile(start.add(offset).read_volatile()) };
    }
}
