//! The small blocks that a thread has freed last, which it gets again first.
//!
//! mimalloc hands out a freed block only after the other free blocks of its page, and returns one that another
//! thread allocated to that thread. So a short-lived block is nearly always far from the processor, and a write
//! allocates dozens. See `journal/spare-blocks.md`.

use std::{alloc::Layout, cell::Cell, ptr};

/// Every spare block has this alignment.
const ALIGN: usize = 16;
/// Up to this size, each class is [`ALIGN`] bytes larger than the last. Then four classes double the size.
/// mimalloc rounds alike, so rounding up to a class wastes nothing more.
const EVEN_STEPS_UP_TO: usize = 128;
const LARGEST_BYTES: usize = 8 << 10;
const CLASSES: usize = Class::of_size(LARGEST_BYTES).number + 1;
/// So a thread keeps at most half a MiB.
const BYTES_PER_CLASS: usize = 16 << 10;

/// Sizes that share their blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Class {
    number: usize,
    bytes: usize,
}

impl Class {
    #[inline(always)]
    pub fn of(layout: Layout) -> Option<Self> {
        (layout.size() <= LARGEST_BYTES && layout.align() <= ALIGN)
            .then(|| Self::of_size(layout.size()))
    }

    #[inline(always)]
    const fn of_size(size: usize) -> Self {
        let last_byte = size.saturating_sub(1);
        let step_bits = (last_byte | (EVEN_STEPS_UP_TO - 1)).ilog2() as usize - 2;
        let steps = last_byte >> step_bits;
        let doublings = step_bits - ALIGN.ilog2() as usize;
        Self { number: 4 * doublings + steps, bytes: (steps + 1) << step_bits }
    }

    #[inline(always)]
    pub fn layout(self) -> Layout {
        // SAFETY: the alignment is a power of two, and the size is small.
        unsafe { Layout::from_size_align_unchecked(self.bytes, ALIGN) }
    }
}

/// Blocks of one class. Each begins with the address of the one that was freed before it.
struct Stack {
    top: Cell<*mut u8>,
    bytes: Cell<usize>,
}

pub struct Spares([Stack; CLASSES]);

impl Spares {
    pub const fn new() -> Self {
        Self([const { Stack { top: Cell::new(ptr::null_mut()), bytes: Cell::new(0) } }; CLASSES])
    }

    #[inline(always)]
    pub fn take(&self, class: Class) -> Option<*mut u8> {
        let Stack { top, bytes } = &self.0[class.number];
        let block = Some(top.get()).filter(|block| !block.is_null())?;
        // SAFETY: `keep` wrote an address there, and nothing else has had the block since.
        top.set(unsafe { block.cast::<*mut u8>().read() });
        bytes.set(bytes.get() - class.bytes);
        Some(block)
    }

    /// Returns false if it has enough of the class.
    ///
    /// # Safety
    ///
    /// The block has the class's layout, and is no longer used.
    #[inline(always)]
    pub unsafe fn keep(&self, class: Class, block: *mut u8) -> bool {
        let Stack { top, bytes } = &self.0[class.number];
        let has_room = bytes.get() < BYTES_PER_CLASS;
        if has_room {
            // SAFETY: the block is free, aligned, and larger than an address.
            unsafe { block.cast::<*mut u8>().write(top.replace(block)) };
            bytes.set(bytes.get() + class.bytes);
        }
        has_room
    }

    /// Takes every block, each with its layout.
    pub fn drain(&self) -> impl Iterator<Item = (*mut u8, Layout)> {
        let after = |class: &Class| Some(Class::of_size(class.bytes + 1));
        let classes = std::iter::successors(Some(Class::of_size(1)), after).take(CLASSES);
        classes.flat_map(move |class| {
            std::iter::from_fn(move || Some((self.take(class)?, class.layout())))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_size_has_the_smallest_class_that_holds_it() {
        let mut last = Class::of_size(1);
        assert_eq!(last, Class { number: 0, bytes: ALIGN });
        for size in 2..=LARGEST_BYTES {
            let class = Class::of_size(size);
            if size <= last.bytes {
                assert_eq!(class, last);
            } else {
                assert_eq!(class.number, last.number + 1);
                assert!(class.bytes.is_multiple_of(ALIGN));
                assert!((size..size + ALIGN.max(size / 4)).contains(&class.bytes));
            }
            last = class;
        }
        assert_eq!(last, Class { number: CLASSES - 1, bytes: LARGEST_BYTES });
    }

    #[test]
    fn blocks_come_back_last_first_and_only_so_many_are_kept() {
        let class = Class::of_size(BYTES_PER_CLASS / 4);
        let mut memory = [[0u128; BYTES_PER_CLASS / 4 / 16]; 5];
        let blocks = memory.each_mut().map(|block| block.as_mut_ptr().cast::<u8>());
        let spares = Spares::new();
        // SAFETY: each is as large and as aligned as the class, and outlives the spares.
        let kept = blocks.map(|block| unsafe { spares.keep(class, block) });
        assert_eq!(kept, [true, true, true, true, false]);
        assert_eq!(spares.take(Class::of_size(1)), None);
        assert_eq!(spares.take(class), Some(blocks[3]));
        assert!(spares.drain().eq([2, 1, 0].map(|at| (blocks[at], class.layout()))));
    }
}
