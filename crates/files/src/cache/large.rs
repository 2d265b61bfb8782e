//! Entries that are too large to lie among the blocks, whose shard they would empty or overflow.
//!
//! They have room of their own while they are in use. `journal/hot-selectors.md` has the reason.

use std::time::Duration;

use tokio::time::Instant;

use super::{Entry, Slot};

const UNUSED_STAY: Duration = Duration::from_secs(30);

/// The last used is last.
#[derive(Default)]
pub(super) struct Large(Vec<(Slot, Entry, Instant)>);

impl Large {
    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|kept| kept.1.bytes as u64).sum()
    }

    pub fn get(&mut self, slot: Slot) -> Option<Entry> {
        self.remove(slot).inspect(|entry| self.push(slot, entry.clone()))
    }

    /// The slot must be free.
    pub fn push(&mut self, slot: Slot, entry: Entry) {
        self.0.push((slot, entry, Instant::now()));
    }

    pub fn remove(&mut self, slot: Slot) -> Option<Entry> {
        self.0.iter().position(|kept| kept.0 == slot).map(|at| self.0.remove(at).1)
    }

    /// Returns what is unused or does not fit, to be freed once the lock is released.
    pub fn shrink_to(&mut self, bytes: u64) -> Vec<Entry> {
        let mut evicted = Vec::new();
        while self.bytes() > bytes
            || self.0.first().is_some_and(|kept| kept.2.elapsed() > UNUSED_STAY)
        {
            evicted.push(self.0.remove(0).1);
        }
        evicted
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{Cache, Weigh};
    use treering_core::Extent;

    struct Ballast(u64);

    impl Weigh for Ballast {
        const MAY_BE_LARGE: bool = true;

        fn weight_bytes(&self) -> usize {
            self.0 as usize
        }
    }

    #[tokio::test(start_paused = true)]
    async fn large_entries_outlast_files_and_blocks_within_the_capacity_until_they_are_unused() {
        const CAPACITY: u64 = 100 << 20;
        let cache = Cache::new(CAPACITY);
        let put = |key, bytes| cache.insert(key, Extent::default(), Arc::new(Ballast(bytes)));
        let size = |key| cache.get::<Ballast>(key, Extent::default()).map(|ballast| ballast.0);
        put(1, 100);
        (0..3).for_each(|key| put(key, CAPACITY / 4));
        for key in 10..1000 {
            cache.keep_written(key, vec![0; 100 << 10].into(), true);
            put(key, 200 << 10);
            assert!(cache.used_bytes() <= CAPACITY);
        }
        assert_eq!([0, 1, 2].map(size), [None, Some(CAPACITY / 4), Some(CAPACITY / 4)]);
        for _ in 0..2 {
            tokio::time::sleep(UNUSED_STAY).await;
            assert_eq!(size(1), Some(CAPACITY / 4));
            cache.resize(CAPACITY);
        }
        put(1, 100);
        assert_eq!([1, 2].map(size), [Some(100), None]);
        assert!(cache.used_bytes() <= CAPACITY / 2 + 1000);
    }
}
