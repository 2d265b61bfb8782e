//! Bounds a flow's writes in progress, once they have been timing out.
//!
//! A write that times out has usually been stored in part, and comes again. If too many are under way
//! for the links or the store, all do, and nothing is acknowledged however much is carried.

use std::{ops::Range, time::Duration};

use tokio::time::Instant;
use treering_core::{Error, Result};

/// A write that took this long has met its deadline, or nearly.
const TOO_SLOW: Duration = Duration::from_secs(4);
/// Each write that is quicker makes room for one more. That doubles the bound, and at worst the
/// time that writes take, with each round.
const QUICK: Duration = Duration::from_millis(1500);
const CUT_BY: usize = 4;
/// A few dozen usual requests, which find out when the trouble is over.
const LEAST_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(super) struct Window {
    /// With when it was last cut.
    bound: Option<(usize, Instant)>,
    quick_at: Option<Instant>,
}

impl Window {
    pub fn check(&self, working_bytes: usize) -> Result<()> {
        if self.bound.is_none_or(|(bytes, _)| working_bytes < bytes) {
            return Ok(());
        }
        let cause = "earlier writes have been timing out: an owner is changing, or the object \
                     store or the network is slow";
        Err(Error::Unavailable(cause.into()))
    }

    /// Notes that a write of `bytes` has ended, leaving `working_bytes` in progress.
    pub fn note(&mut self, time: Range<Instant>, bytes: usize, working_bytes: usize) {
        let took = time.end - time.start;
        if took < QUICK {
            self.quick_at = Some(time.end);
            self.bound = self.bound.map(|(bound, cut_at)| (bound.saturating_add(bytes), cut_at));
        }
        // While some writes are quick, the slow ones have a cause of their own.
        let are_all_slow = self.quick_at.is_none_or(|at| time.end - at > QUICK);
        let is_news = self.bound.is_none_or(|(_, cut_at)| time.start >= cut_at);
        if took >= TOO_SLOW && are_all_slow && is_news {
            self.bound = Some(((working_bytes / CUT_BY).max(LEAST_BYTES), time.end));
        }
    }
}
