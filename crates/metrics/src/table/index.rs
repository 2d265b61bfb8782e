//! A hash table of numbers that one thread adds to while any others read it, with no lock.
//!
//! No insert takes long: pages get their memory when first written, and a larger table is filled a
//! little with each insert, while the smaller one still serves.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicU32, AtomicUsize, Ordering},
};

use arc_swap::ArcSwap;

const LEAST_CAPACITY: usize = 64;
const PAGE_ENTRIES: usize = 4096;
/// Growing starts at 12 sixteenths full, so it ends by 13.
const COPIED_PER_INSERT: usize = 16;

/// Where a key's search starts, and how far it steps. Keys that are close may share a start's
/// cache line, since their steps differ.
#[derive(Clone, Copy)]
pub struct Probe {
    pub start: u32,
    pub step: u32,
}

/// The entries, each 1 more than its number, or 0. A reader that keeps them finds at least all
/// that was added before it took them.
#[derive(Default)]
pub struct Entries {
    pages: Box<[OnceLock<Box<[AtomicU32]>>]>,
    /// A power of two, or 0.
    capacity: usize,
}

impl Entries {
    fn with_capacity(capacity: usize) -> Self {
        let pages = (0..capacity.div_ceil(PAGE_ENTRIES)).map(|_| OnceLock::new()).collect();
        Self { pages, capacity }
    }

    fn path(&self, probe: Probe) -> impl Iterator<Item = usize> {
        let start = probe.start as usize;
        let step = probe.step as usize | 1;
        (0..self.capacity).map(move |turn| (start + turn * step) & (self.capacity - 1))
    }

    #[inline]
    fn entry(&self, position: usize) -> Option<&AtomicU32> {
        Some(&self.pages[position / PAGE_ENTRIES].get()?[position % PAGE_ENTRIES])
    }

    #[inline]
    fn number(&self, position: usize) -> Option<u32> {
        self.entry(position)?.load(Ordering::Acquire).checked_sub(1)
    }

    /// The numbers that may be the key's, likeliest first.
    #[inline]
    pub fn candidates(&self, probe: Probe) -> impl Iterator<Item = u32> {
        self.path(probe).map_while(|position| self.number(position))
    }

    #[inline]
    pub fn warm(&self, probe: Probe) {
        let first = self.path(probe).next().and_then(|position| self.entry(position));
        first.into_iter().for_each(super::prefetch::prefetch);
    }

    pub fn numbers(&self) -> impl Iterator<Item = u32> {
        (0..self.capacity).filter_map(|position| self.number(position))
    }

    /// Returns the position.
    #[inline]
    fn place(&self, probe: Probe, number: u32) -> usize {
        let free = self.path(probe).find(|&position| self.number(position).is_none());
        let position = free.expect("an eighth of the entries are free");
        let page = self.pages[position / PAGE_ENTRIES]
            .get_or_init(|| (0..self.capacity.min(PAGE_ENTRIES)).map(|_| 0.into()).collect());
        page[position % PAGE_ENTRIES].store(number + 1, Ordering::Release);
        position
    }
}

#[derive(Default)]
pub struct Index {
    entries: ArcSwap<Entries>,
    count: AtomicUsize,
}

impl Index {
    pub fn entries(&self) -> Arc<Entries> {
        self.entries.load_full()
    }

    pub fn count(&self) -> usize {
        self.count.load(Ordering::Relaxed)
    }

    pub fn memory_bytes(&self) -> usize {
        self.entries.load().capacity * size_of::<AtomicU32>()
    }
}

/// The one thread that adds to an index.
#[derive(Default)]
pub struct IndexWriter {
    pub entries: Arc<Entries>,
    /// How many entries to make room for at the first.
    expected: usize,
    /// The next table, which has all the entries before some position.
    larger: Option<(Entries, usize)>,
}

impl IndexWriter {
    pub fn new(expected: usize) -> Self {
        Self { expected, ..Self::default() }
    }

    /// `probe_of` must know `number`, and all earlier ones.
    #[inline]
    pub fn insert(&mut self, index: &Index, number: u32, probe_of: impl Fn(u32) -> Probe) {
        let count = index.count() + 1;
        if 4 * count > 3 * self.entries.capacity {
            self.grow(index, &probe_of);
        }
        let probe = probe_of(number);
        let position = self.entries.place(probe, number);
        if let Some((larger, _)) = self.larger.as_ref().filter(|(_, copied)| position < *copied) {
            larger.place(probe, number);
        }
        index.count.store(count, Ordering::Relaxed);
    }

    /// Copies a few entries to the larger table, and turns to that once it has them all.
    fn grow(&mut self, index: &Index, probe_of: impl Fn(u32) -> Probe) {
        let capacity = self.entries.capacity;
        let (larger, copied) = self.larger.get_or_insert_with(|| {
            let least = (self.expected * 4 / 3 + 1).next_power_of_two().max(LEAST_CAPACITY);
            (Entries::with_capacity(least.max(2 * capacity)), 0)
        });
        let positions = *copied..capacity.min(*copied + COPIED_PER_INSERT);
        *copied = positions.end;
        for number in positions.filter_map(|position| self.entries.number(position)) {
            larger.place(probe_of(number), number);
        }
        if let Some((larger, _)) = self.larger.take_if(|(_, copied)| *copied == capacity) {
            self.entries = Arc::new(larger);
            index.entries.store(self.entries.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn each_number_is_there_once_and_no_insert_moves_many() {
        let scattered = |n: u32| Probe { start: n.wrapping_mul(0x9e37_79b9) >> 7, step: n };
        let in_order = |n: u32| Probe { start: n, step: n };
        for (probe, expected) in [(scattered as fn(u32) -> Probe, 0), (in_order, 5000)] {
            let index = Index::default();
            let mut writer = IndexWriter::new(expected);
            for number in 0..100_000 {
                let probes = Cell::new(0);
                writer.insert(&index, number, |entry| {
                    probes.set(probes.get() + 1);
                    probe(entry)
                });
                assert!(probes.get() <= COPIED_PER_INSERT + 1);
                for known in [number, number / 2, number / 7] {
                    assert!(index.entries().candidates(probe(known)).any(|entry| entry == known));
                }
            }
            let mut all = Vec::from_iter(index.entries().numbers());
            all.sort_unstable();
            assert!(all.into_iter().eq(0..100_000));
        }
    }
}
