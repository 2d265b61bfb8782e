//! The digests of what a database has lately been sent, so that a retry is not checked or logged again.
//!
//! A request that times out has usually been logged. If its retries were too, they would keep a full
//! link full.

use std::time::Duration;

use foldhash::HashMap;

/// Longer than senders back off at first.
const KEEP_FOR: Duration = Duration::from_secs(30);
/// A generation ends early at this size, which just fits a table of 0.8 MB.
const MAX_DIGESTS: usize = 28_000;

#[derive(Default)]
pub(super) struct Recent {
    /// Each digest's slot, or `u64::MAX` if it has none. The newer generation is first.
    generations: [HashMap<[u8; 16], u64>; 2],
    renewed_at: Duration,
}

impl Recent {
    pub fn has(&self, digest: u128, now: Duration) -> bool {
        let has = |generation: &HashMap<_, _>| generation.contains_key(&digest.to_le_bytes());
        now < self.renewed_at + 2 * KEEP_FOR && self.generations.iter().any(has)
    }

    /// Returns whether it is a repeat.
    pub fn note(&mut self, digest: u128, now: Duration) -> bool {
        let [newer, older] = &mut self.generations;
        let key = digest.to_le_bytes();
        if now >= self.renewed_at + 2 * KEEP_FOR {
            *newer = HashMap::default();
        }
        if now >= self.renewed_at + KEEP_FOR || newer.len() >= MAX_DIGESTS {
            *older = std::mem::take(newer);
            self.renewed_at = now;
        }
        let earlier = older.get(&key).copied();
        let count = newer.len();
        newer.entry(key).or_insert(earlier.unwrap_or(u64::MAX));
        earlier.is_some() || newer.len() == count
    }

    pub fn place(&mut self, digest: u128, slot: u64) {
        for generation in &mut self.generations {
            generation
                .get_mut(&digest.to_le_bytes())
                .into_iter()
                .for_each(|kept_in| *kept_in = slot);
        }
    }

    pub fn forget_below(&mut self, slot: u64) {
        self.generations.iter_mut().for_each(|all| all.retain(|_, kept_in| *kept_in >= slot));
    }
}
