//! From a series' hash to its id and newest time: the one random memory access of a write.
//!
//! A general hash map cannot be prefetched, nor put on huge pages, and a miss in both the TLB and
//! the cache costs more than all the other work on a sample.

use std::thread::{self, JoinHandle};

use bytemuck::{Pod, Zeroable};
use memmap2::MmapMut;

const FIRST_CAPACITY: usize = 128;
/// From this size on, a table's memory is touched beforehand, on other threads. Fresh pages can
/// cost seconds a gigabyte on a virtual machine, and every write would wait for them.
const LARGE_CAPACITY: usize = 128 << 10;
const OPENING_THREADS: usize = 8;
const PAGE_BYTES: usize = 4096;
const IN_USE: u128 = 1;
/// A write has named the series since the last sweep.
const TOUCHED: u128 = 2;
/// A gateway has been asked to tell the next epoch of the series.
const INTRODUCED: u128 = 4;
/// It may never have had a sample here, and counts toward no limit until its next.
const AWAITED: u128 = 8;
const FLAGS: u128 = IN_USE | TOUCHED | INTRODUCED | AWAITED;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(8))]
pub struct Entry {
    /// The hash, with flags in place of its lowest bits.
    tag: u128,
    pub id: u64,
    /// The series has no later sample.
    pub newest_ms: i64,
    /// The float at `newest_ms`, or `UNKNOWN_BITS`.
    pub newest_bits: u64,
}

/// A NaN. A sample that happens to have these bits is looked up like any older one.
pub const UNKNOWN_BITS: u64 = u64::MAX;

impl Entry {
    /// Whether this is the series' newest sample again. Senders keep one request in flight for a
    /// series, so nearly every retry is, and needs no look-up.
    #[inline]
    pub fn is_newest(&self, time_ms: i64, value: f64) -> bool {
        let bits = value.to_bits();
        time_ms == self.newest_ms && bits == self.newest_bits && bits != UNKNOWN_BITS
    }

    #[inline]
    pub fn is_awaited(&self) -> bool {
        self.tag & AWAITED != 0
    }

    pub fn set_awaited(&mut self, is_awaited: bool) {
        self.tag = self.tag & !AWAITED | if is_awaited { AWAITED } else { 0 };
    }

    /// Returns true the first time.
    pub fn introduce(&mut self) -> bool {
        let tag = self.tag;
        self.tag = tag | INTRODUCED;
        tag & INTRODUCED == 0
    }
}

/// Open addressing with linear probing, at most three quarters full, or seven eighths while it
/// waits for its next table.
pub struct SeriesMap {
    memory: MmapMut,
    next: Option<JoinHandle<MmapMut>>,
    length: usize,
}

impl Default for SeriesMap {
    fn default() -> Self {
        Self::with_room(0)
    }
}

fn allocate(capacity: usize) -> MmapMut {
    let memory = MmapMut::map_anon(capacity * size_of::<Entry>()).expect("out of memory");
    // Only a hint: a kernel without huge pages refuses it.
    #[cfg(target_os = "linux")]
    let _ = memory.advise(memmap2::Advice::HugePage);
    memory
}

/// Has the kernel supply every page, which takes longer than filling the table does.
fn allocate_touched(capacity: usize, threads: usize) -> MmapMut {
    let mut memory = allocate(capacity);
    let touch = |share: &mut [u8]| {
        share.iter_mut().step_by(PAGE_BYTES).for_each(|byte| *byte = std::hint::black_box(0));
    };
    let share_bytes = memory.len().div_ceil(threads);
    thread::scope(|scope| {
        memory.chunks_mut(share_bytes).for_each(|share| _ = scope.spawn(move || touch(share)));
    });
    memory
}

fn capacity_for(length: usize) -> usize {
    (length * 4 / 3 + 1).next_power_of_two().max(FIRST_CAPACITY)
}

impl SeriesMap {
    /// An empty map that is about to be given this many entries. It may take a second.
    pub fn with_room(length: usize) -> Self {
        let memory = match capacity_for(length) {
            capacity @ LARGE_CAPACITY.. => allocate_touched(capacity, OPENING_THREADS),
            capacity => allocate(capacity),
        };
        Self { memory, next: None, length: 0 }
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory.len() * if self.next.is_some() { 3 } else { 1 }
    }

    pub fn count(&self) -> usize {
        self.length
    }

    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.slots().iter().filter(|entry| entry.tag != 0)
    }

    pub fn entries_mut(&mut self) -> impl Iterator<Item = &mut Entry> {
        let slots = bytemuck::cast_slice_mut::<_, Entry>(&mut self.memory);
        slots.iter_mut().filter(|entry| entry.tag != 0)
    }

    /// Makes room for more entries. Positions stay valid until the next call.
    pub fn reserve(&mut self, more: usize) {
        let (length, capacity) = (self.length + more, self.slots().len());
        let needed = capacity_for(length);
        if needed <= capacity && self.next.is_none() {
            return;
        }
        if capacity >= LARGE_CAPACITY && length < capacity / 8 * 7 {
            let start = || thread::spawn(move || allocate_touched(2 * capacity, 1));
            if !self.next.get_or_insert_with(start).is_finished() {
                return;
            }
        }
        let next = self.next.take().filter(|_| needed <= 2 * capacity);
        self.rebuild(next.map_or_else(|| allocate(needed), |next| next.join().expect("no panic")));
    }

    /// Removes the untouched entries that `has_ended` picks, and makes the rest untouched.
    pub fn sweep(&mut self, mut has_ended: impl FnMut(&Entry) -> bool) {
        let mut kept = 0;
        for entry in bytemuck::cast_slice_mut::<_, Entry>(&mut self.memory) {
            let goes = entry.tag & (IN_USE | TOUCHED) == IN_USE && has_ended(entry);
            entry.tag = if goes { 0 } else { entry.tag & !TOUCHED };
            kept += usize::from(entry.tag != 0);
        }
        if kept < self.length {
            self.rebuild(allocate((kept * 3 / 2).next_power_of_two().max(FIRST_CAPACITY)));
        }
    }

    fn rebuild(&mut self, memory: MmapMut) {
        let mut rebuilt = Self { memory, next: None, length: 0 };
        self.entries().for_each(|entry| _ = rebuilt.place(*entry));
        *self = rebuilt;
    }

    /// Adds a hash that is absent and has been reserved for, and returns its position.
    pub fn insert(&mut self, hash: u128, id: u64, newest_ms: i64) -> usize {
        let tag = hash & !FLAGS | IN_USE | TOUCHED;
        self.place(Entry { tag, id, newest_ms, newest_bits: UNKNOWN_BITS })
    }

    pub fn insert_untouched(&mut self, hash: u128, id: u64, newest_ms: i64) {
        self.place(Entry { tag: hash & !FLAGS | IN_USE, id, newest_ms, newest_bits: UNKNOWN_BITS });
    }

    #[inline]
    fn place(&mut self, entry: Entry) -> usize {
        let (Ok(position) | Err(position)) = self.probe(entry.tag);
        *self.at(position) = entry;
        self.length += 1;
        position
    }

    #[inline]
    pub fn find(&self, hash: u128) -> Option<usize> {
        self.probe(hash).ok()
    }

    /// Finds a series for a write, which spares it from the next sweep.
    #[inline]
    pub fn touch(&mut self, hash: u128) -> Option<usize> {
        self.find(hash).inspect(|&position| self.at(position).tag |= TOUCHED)
    }

    #[inline]
    pub fn at(&mut self, position: usize) -> &mut Entry {
        &mut bytemuck::cast_slice_mut(&mut self.memory)[position]
    }

    /// Loads the entries of these hashes. No load waits for another, so their misses overlap.
    #[inline]
    pub fn warm(&self, hashes: impl Iterator<Item = u128>) {
        let slots = self.slots();
        let ids = hashes.map(|hash| self.home(hash)).map(|home| {
            // A probe often runs into the next cache line.
            slots[home].id ^ slots[(home + 1) & (slots.len() - 1)].id
        });
        std::hint::black_box(ids.fold(0, |all, id| all ^ id));
    }

    #[inline]
    fn slots(&self) -> &[Entry] {
        bytemuck::cast_slice(&self.memory)
    }

    /// Uses the top bits, so that growing walks both tables in order. The low half of the hash
    /// is not evenly spread within one database, since it chose the database.
    #[inline]
    fn home(&self, hash: u128) -> usize {
        ((hash >> 64) as u64 >> (64 - self.slots().len().trailing_zeros())) as usize
    }

    #[inline]
    fn probe(&self, hash: u128) -> Result<usize, usize> {
        let (slots, mut position) = (self.slots(), self.home(hash));
        loop {
            let tag = slots[position].tag;
            match tag {
                0 => return Err(position),
                tag if tag | FLAGS == hash | FLAGS => return Ok(position),
                _ => position = (position + 1) & (slots.len() - 1),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_entry_is_found_while_the_map_grows_by_any_steps() {
        let hash = |id: u64| u128::from(id.wrapping_mul(0x9e37_79b9_7f4a_7c15)) << 64;
        let (mut map, mut count) = (SeriesMap::default(), 0);
        for step in [[100; 1000], [1; 1000], [3000; 1000]].concat().into_iter().take(2100) {
            map.reserve(step as usize);
            (count..count + step).for_each(|id| _ = map.insert(hash(id), id, 0));
            count += step;
            assert!(map.count() <= map.slots().len() / 8 * 7);
        }
        map.reserve(3 << 20);
        assert!(map.slots().len() >= 4 << 20);
        assert!((0..count).all(|id| map.find(hash(id)).is_some_and(|at| map.at(at).id == id)));
    }
}
