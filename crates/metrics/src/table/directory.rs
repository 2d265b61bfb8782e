//! Leads from a series' hash to its slot. One thread adds to it, while any others read it with no lock.
//!
//! So a write looks its series up before it takes its turn at the table: see [`super::slots`]. Nothing here
//! grows in one large step, since the map is in shards.

use std::sync::{
    Arc,
    atomic::{AtomicU8, AtomicU32, AtomicU64, Ordering},
};

use arc_swap::ArcSwap;

use super::{
    prefetch::{prefetch, prefetch_address},
    series::{Hot, PAGE_SERIES},
};

const SHARD_BITS: u32 = 6;
const SHARDS: usize = 1 << SHARD_BITS;
const LEAST_SHARD_ENTRIES: usize = 8;

/// Open addressing with linear probing, at most four fifths full. An entry is a hash's prefix
/// above 1 more than a slot, or 0.
#[derive(Clone, Default)]
struct Shard(Arc<[AtomicU64]>);

impl Shard {
    fn with_room(count: usize) -> Self {
        Self((0..(count * 7 / 4).max(LEAST_SHARD_ENTRIES)).map(|_| 0.into()).collect())
    }

    #[inline]
    fn number_of(prefix: u32) -> usize {
        (prefix >> (32 - SHARD_BITS)) as usize
    }

    /// Rises with the prefix, so that growing walks both tables in order.
    #[inline]
    fn home(&self, prefix: u32) -> usize {
        ((u64::from(prefix << SHARD_BITS) * self.0.len() as u64) >> 32) as usize
    }

    #[inline]
    fn next(&self, position: usize) -> usize {
        if position + 1 == self.0.len() { 0 } else { position + 1 }
    }

    /// The prefix and slot at a position, unless it is free.
    #[inline]
    fn get(&self, position: usize) -> Option<(u32, u32)> {
        let entry = self.0.get(position)?.load(Ordering::Acquire);
        (entry != 0).then(|| ((entry >> 32) as u32, entry as u32 - 1))
    }

    fn used(&self) -> impl Iterator<Item = (u32, u32)> {
        (0..self.0.len()).filter_map(|position| self.get(position))
    }

    /// Returns whether another slot has the prefix.
    #[inline]
    fn place(&self, prefix: u32, slot: u32) -> bool {
        let mut position = self.home(prefix);
        let mut is_shared = false;
        while let Some((other, _)) = self.get(position) {
            is_shared |= other == prefix;
            position = self.next(position);
        }
        self.0[position].store(u64::from(prefix) << 32 | u64::from(slot + 1), Ordering::Release);
        is_shared
    }
}

/// What readers may know of one page of series.
struct PageHints {
    /// The low byte of each series' prefix, so that a series which follows its usual neighbour needs no look-up.
    prefixes: [AtomicU8; PAGE_SERIES],
    /// Where their [`Hot`] states lie. It is only ever prefetched, and may outlive them.
    states_address: usize,
}

/// The slots under one numbering.
#[derive(Default)]
struct Slots {
    pages: boxcar::Vec<PageHints>,
    count: AtomicU32,
}

/// Has at least the series that were added before it was taken.
#[derive(Clone)]
pub struct Directory {
    shards: [Shard; SHARDS],
    slots: Arc<Slots>,
}

impl Directory {
    /// Whether a slot means the same series in both.
    pub fn numbers_like(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.slots, &other.slots)
    }

    /// Asks for the map's entries of these prefixes.
    #[inline]
    pub fn warm(&self, prefixes: impl Iterator<Item = u32>) {
        for prefix in prefixes {
            let shard = &self.shards[Shard::number_of(prefix)];
            let home = shard.home(prefix);
            // A search for a new series runs on to a free entry, which is often in the next line.
            [home, home + 4].into_iter().filter_map(|at| shard.0.get(at)).for_each(prefetch);
        }
    }

    /// The slots of the series whose hashes have this prefix.
    #[inline]
    pub fn candidates(&self, prefix: u32) -> impl Iterator<Item = u32> {
        let shard = &self.shards[Shard::number_of(prefix)];
        let mut position = shard.home(prefix);
        std::iter::from_fn(move || {
            loop {
                let (other, slot) = shard.get(position)?;
                position = shard.next(position);
                if other == prefix {
                    return Some(slot);
                }
            }
        })
    }

    /// Asks for a slot's state, and for what [`Self::follow`] needs after it.
    #[inline]
    pub fn warm_slot(&self, slot: u32) {
        let page = &self.slots.pages[slot as usize / PAGE_SERIES];
        prefetch(&page.prefixes[slot as usize % PAGE_SERIES]);
        page.warm_state(slot);
    }

    /// Counts how many of the slots after `last` seem to have these prefixes in turn, and asks for their
    /// states. That is wrong for one slot in 256, so a checksum must confirm them.
    #[inline]
    pub fn follow(&self, last: u32, prefixes: impl Iterator<Item = u32>) -> usize {
        let mut page = &self.slots.pages[last as usize / PAGE_SERIES];
        let mut count = 0;
        for (slot, prefix) in (last + 1..self.slots.count.load(Ordering::Acquire)).zip(prefixes) {
            if (slot as usize).is_multiple_of(PAGE_SERIES) {
                page = &self.slots.pages[slot as usize / PAGE_SERIES];
            }
            if page.prefixes[slot as usize % PAGE_SERIES].load(Ordering::Relaxed) != prefix as u8 {
                break;
            }
            page.warm_state(slot);
            count += 1;
        }
        count
    }
}

impl PageHints {
    #[inline]
    fn warm_state(&self, slot: u32) {
        let start = self.states_address + slot as usize % PAGE_SERIES * size_of::<Hot>();
        prefetch_address(start);
        prefetch_address(start + size_of::<Hot>() - 1);
    }
}

/// The one thread that adds to a directory.
pub struct DirectoryWriter {
    directory: Directory,
    /// By shard.
    counts: [usize; SHARDS],
    shared: Arc<ArcSwap<Directory>>,
}

impl DirectoryWriter {
    /// For about so many series.
    pub fn with_room(count: usize) -> Self {
        let shard = |_| match count / SHARDS {
            0 => Shard::default(),
            count => Shard::with_room(count),
        };
        let directory = Directory { shards: std::array::from_fn(shard), slots: Arc::default() };
        let shared = Arc::new(ArcSwap::from_pointee(directory.clone()));
        Self { directory, counts: [0; SHARDS], shared }
    }

    #[inline]
    pub fn current(&self) -> &Directory {
        &self.directory
    }

    /// Where other threads find it.
    pub fn shared(&self) -> Arc<ArcSwap<Directory>> {
        self.shared.clone()
    }

    pub fn memory_bytes(&self) -> usize {
        let map: usize = self.directory.shards.iter().map(|shard| size_of_val(&*shard.0)).sum();
        map + self.directory.slots.pages.count() * size_of::<PageHints>()
    }

    /// Comes before any of the page's slots is counted.
    pub fn add_page(&mut self, states: &[Hot; PAGE_SERIES]) {
        let prefixes = [const { AtomicU8::new(0) }; PAGE_SERIES];
        let states_address = states.as_ptr().addr();
        self.directory.slots.pages.push(PageHints { prefixes, states_address });
    }

    #[inline]
    pub fn set_slot_count(&mut self, count: usize) {
        self.directory.slots.count.store(count as u32, Ordering::Release);
    }

    /// Returns whether another slot has the prefix.
    #[inline]
    pub fn insert(&mut self, prefix: u32, slot: u32) -> bool {
        let number = Shard::number_of(prefix);
        self.counts[number] += 1;
        if 5 * self.counts[number] > 4 * self.directory.shards[number].0.len() {
            self.grow(number);
        }
        let page = &self.directory.slots.pages[slot as usize / PAGE_SERIES];
        page.prefixes[slot as usize % PAGE_SERIES].store(prefix as u8, Ordering::Relaxed);
        self.directory.shards[number].place(prefix, slot)
    }

    #[inline(never)]
    fn grow(&mut self, number: usize) {
        let larger = Shard::with_room(self.counts[number]);
        for (prefix, slot) in self.directory.shards[number].used() {
            larger.place(prefix, slot);
        }
        self.directory.shards[number] = larger;
        self.shared.store(Arc::new(self.directory.clone()));
    }

    /// Takes each old slot's new one, the pages that hold those, and their count. Readers see it whole.
    pub fn renumber<'a>(
        &mut self,
        moved: &[Option<u32>],
        pages: impl Iterator<Item = &'a [Hot; PAGE_SERIES]>,
        count: usize,
    ) {
        let mut next = Self::with_room(count);
        pages.for_each(|states| next.add_page(states));
        next.set_slot_count(count);
        for (prefix, slot) in self.directory.shards.iter().flat_map(Shard::used) {
            if let Some(slot) = moved[slot as usize] {
                next.insert(prefix, slot);
            }
        }
        self.shared.store(Arc::new(next.directory.clone()));
        *self = Self { shared: self.shared.clone(), ..next };
    }
}

#[cfg(test)]
mod tests {
    use super::{super::series::SeriesSet, *};
    use crate::{id::Id, identity::ShortHash};

    fn prefix(ordinal: u32) -> u32 {
        ordinal.wrapping_mul(0x9e37_79b9)
    }

    fn push(set: &mut SeriesSet, ordinal: u32) {
        set.push(ShortHash { prefix: prefix(ordinal), check: 0 }, Id { ordinal, ..Id::MIN }, 0, 0);
    }

    #[test]
    fn a_reader_finds_every_earlier_series_while_the_shards_grow() {
        const SERIES: u32 = 100_000;
        let mut set = SeriesSet::with_room(0);
        let shared = set.shared_directory();
        let added = AtomicU32::new(0);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                for ordinal in 0..SERIES {
                    push(&mut set, ordinal);
                    added.store(ordinal + 1, Ordering::Release);
                }
            });
            let mut count = 0;
            while count < SERIES {
                count = added.load(Ordering::Acquire);
                let directory = shared.load();
                for slot in (0..count).rev().step_by(97) {
                    assert!(directory.candidates(prefix(slot)).eq([slot]));
                    let later = slot + 1..count.min(slot + 50);
                    assert_eq!(directory.follow(slot, later.clone().map(prefix)), later.len());
                }
            }
        });
        assert_eq!(shared.load().follow(SERIES - 1, [0].into_iter()), 0);
    }

    #[test]
    fn a_directory_from_before_a_sweep_is_told_apart_and_still_safe_to_read() {
        let mut set = SeriesSet::with_room(0);
        let shared = set.shared_directory();
        (0..5000).for_each(|ordinal| push(&mut set, ordinal));
        let before = shared.load_full();
        set.retain(|_, _| true);
        assert!(before.numbers_like(set.directory()));

        set.retain(|_, slot| slot >= 4000);
        assert!(!before.numbers_like(set.directory()));
        assert_eq!(before.follow(0, (1..5000).map(prefix)), 4999);
        let after = shared.load();
        assert!(after.numbers_like(set.directory()));
        assert!(after.candidates(prefix(4000)).eq([0]));
        assert_eq!(after.follow(0, (4001..6000).map(prefix)), 999);
    }
}
