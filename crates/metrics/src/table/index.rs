//! A hash table of numbers that one thread adds to while any others read it, with no lock.

use std::sync::{
    Arc,
    atomic::{AtomicU32, AtomicUsize, Ordering},
};

use arc_swap::ArcSwap;

const LEAST_CAPACITY: usize = 64;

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
pub struct Entries(Box<[AtomicU32]>);

impl Entries {
    fn path(&self, probe: Probe) -> impl Iterator<Item = &AtomicU32> {
        let (start, step) = (probe.start as usize, probe.step as usize | 1);
        (0..self.0.len()).map(move |turn| &self.0[(start + turn * step) & (self.0.len() - 1)])
    }

    /// The numbers that may be the key's, likeliest first.
    #[inline]
    pub fn candidates(&self, probe: Probe) -> impl Iterator<Item = u32> {
        self.path(probe).map_while(|entry| entry.load(Ordering::Acquire).checked_sub(1))
    }

    #[inline]
    pub fn warm(&self, probe: Probe) {
        self.path(probe).take(1).for_each(super::prefetch::prefetch);
    }

    pub fn numbers(&self) -> impl Iterator<Item = u32> {
        self.0.iter().filter_map(|entry| entry.load(Ordering::Acquire).checked_sub(1))
    }

    #[inline]
    fn place(&self, probe: Probe, number: u32) {
        let free = self.path(probe).find(|entry| entry.load(Ordering::Relaxed) == 0);
        free.expect("a quarter of the entries are free").store(number + 1, Ordering::Release);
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
        size_of_val(&*self.entries.load().0)
    }
}

/// The one thread that adds to an index.
#[derive(Default)]
pub struct IndexWriter {
    pub entries: Arc<Entries>,
    /// How many entries to make room for at the first.
    pub expected: usize,
}

impl IndexWriter {
    /// `probe_of` must know `number`, and all earlier ones.
    #[inline]
    pub fn insert(&mut self, index: &Index, number: u32, probe_of: impl Fn(u32) -> Probe) {
        let count = index.count() + 1;
        if 4 * count > 3 * self.entries.0.len() {
            let capacity = (count.max(self.expected) * 4 / 3 + 1).next_power_of_two();
            let free = (0..capacity.max(LEAST_CAPACITY)).map(|_| AtomicU32::new(0));
            let larger = Entries(free.collect());
            self.entries.numbers().for_each(|number| larger.place(probe_of(number), number));
            self.entries = Arc::new(larger);
            index.entries.store(self.entries.clone());
        }
        self.entries.place(probe_of(number), number);
        index.count.store(count, Ordering::Relaxed);
    }
}
