//! The records that a database has lately given its log, so that a retry does not cross the link again.
//!
//! A request that times out has usually been logged. If its retries were too, they would keep a full
//! link full.

use std::{collections::BTreeMap, time::Duration};

/// Longer than senders back off at first.
const KEEP_FOR: Duration = Duration::from_secs(30);

/// By the hashes of their bytes, with when each last came.
#[derive(Default)]
pub(super) struct Recent {
    came_at: BTreeMap<u128, Duration>,
    pruned_at: Duration,
}

impl Recent {
    /// Notes a record, and returns whether it is a repeat.
    pub fn note(&mut self, hash: u128, now: Duration) -> bool {
        if now >= self.pruned_at + KEEP_FOR {
            self.came_at.retain(|_, at| now < *at + KEEP_FOR);
            self.pruned_at = now;
        }
        self.came_at.insert(hash, now).is_some()
    }
}
