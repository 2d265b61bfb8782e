//! Bounds a flow's writes in progress to what can finish in time, as TCP's congestion window does.
//!
//! A write that times out has usually been stored in part, and comes again. If too many are under way
//! for the writers, the links or the store, all do, and nothing is acknowledged however much is carried.

use std::{ops::Range, time::Duration};

use tokio::time::Instant;
use treering_core::{Error, Result};

/// A write that took this long has met its deadline, or nearly.
const TOO_SLOW: Duration = Duration::from_secs(4);
/// Each write that is quicker makes room for one more. That doubles the bound, and at worst the
/// time that writes take, with each round.
const QUICK: Duration = Duration::from_millis(1500);
/// Up to this, it makes room for a quarter of one. The delay may be a slow store's and no queue's,
/// and then only more writes at once can use the capacity.
const IN_TIME: Duration = Duration::from_secs(3);
/// The bound is never cut below this part of the memory for requests. Other flows may be what fills
/// a writer's queue, and a flow with less would get next to nothing through it.
const LEAST_PART: usize = 8;
/// A few dozen usual requests.
const LEAST_BYTES: usize = 8 << 20;

pub(super) struct Window {
    bytes: usize,
    least_bytes: usize,
    cut_at: Option<Instant>,
    quick_at: Option<Instant>,
}

impl Window {
    pub fn new(budget_bytes: usize) -> Self {
        let least_bytes = (budget_bytes / LEAST_PART).max(LEAST_BYTES);
        Self { bytes: usize::MAX, least_bytes, cut_at: None, quick_at: None }
    }

    pub fn check(&self, working_bytes: usize) -> Result<()> {
        if working_bytes < self.bytes {
            return Ok(());
        }
        let cause = "overloaded: earlier writes have yet to finish: a writer is busy or changing, \
                     or the object store or the network is slow";
        Err(Error::Overloaded(cause.into()))
    }

    /// Notes that a write has ended, having stored `bytes` and leaving `working_bytes` in progress.
    pub fn note(&mut self, time: Range<Instant>, bytes: usize, working_bytes: usize) {
        let took = time.end - time.start;
        if took < QUICK && bytes > 0 {
            (self.bytes, self.quick_at) = (self.bytes.saturating_add(bytes), Some(time.end));
        } else if took < IN_TIME {
            self.bytes = self.bytes.saturating_add(bytes / 4);
        }
        // While some writes are quick, the slow ones have a cause of their own.
        let are_all_slow = self.quick_at.is_none_or(|at| time.end - at > QUICK);
        let is_news = self.cut_at.is_none_or(|at| time.start >= at);
        if took >= TOO_SLOW && are_all_slow && is_news {
            (self.bytes, self.cut_at) = ((working_bytes / 2).max(self.least_bytes), Some(time.end));
        }
    }
}
