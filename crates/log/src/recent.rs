//! The records that a database has lately given its log, so that a retry does not cross the link again.
//!
//! A request that times out has usually been logged. If its retries were too, they would keep a full
//! link full.

use std::{collections::BTreeMap, time::Duration};

/// Longer than senders back off at first.
const KEEP_FOR: Duration = Duration::from_secs(30);

/// By the hashes of their bytes.
#[derive(Default)]
pub(super) struct Recent {
    records: BTreeMap<u128, Seen>,
    pruned_at: Duration,
}

struct Seen {
    last_at: Duration,
    /// `u64::MAX` while it waits for one.
    slot: u64,
}

impl Recent {
    /// Notes a record, and returns whether it is a repeat.
    pub fn note(&mut self, hash: u128, now: Duration) -> bool {
        if now >= self.pruned_at + KEEP_FOR {
            self.records.retain(|_, seen| now < seen.last_at + KEEP_FOR);
            self.pruned_at = now;
        }
        let is_repeat = self.records.contains_key(&hash);
        self.records.entry(hash).or_insert(Seen { last_at: now, slot: u64::MAX }).last_at = now;
        is_repeat
    }

    pub fn place(&mut self, hash: u128, slot: u64) {
        self.records.entry(hash).and_modify(|seen| seen.slot = slot);
    }

    pub fn forget_below(&mut self, slot: u64) {
        self.records.retain(|_, seen| seen.slot >= slot);
    }
}
