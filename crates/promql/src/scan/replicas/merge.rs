//! One fixed series for a pair, for readers that slide their own windows over it.
//!
//! A remote read cannot choose a replica for each window, and the windows under a counter's subquery
//! must not. So here the first replica's every missed scrape is filled from the others. Each sample
//! is judged by those within a fixed reach of it, so every range has the same samples for a time.

use super::{
    choose::{LOOKAHEAD_MS, Pick, Timelines},
    counter::Counter,
};

/// The splice by dates after `start`, up to and including `end`. [`Timelines::fillers`] explains `reach_ms`.
pub fn by_dates(timelines: &Timelines<'_>, (start, end): (i64, i64), reach_ms: i64) -> Vec<Pick> {
    in_order(timelines.fillers(start, end, reach_ms).map(|(pick, _)| pick))
}

/// The same for a reader that takes a fall for a restart, so without readings that are out of order.
pub fn of_counter(
    timelines: &Timelines<'_>,
    counter: &mut Counter,
    (start, end): (i64, i64),
    reach_ms: i64,
) -> Vec<Pick> {
    // A filler that is newer than the end of its hole goes, rather than all the samples that it is newer than.
    let fillers = timelines.fillers(start - LOOKAHEAD_MS, end, reach_ms).filter(|&(pick, next)| {
        !next.is_some_and(|next| {
            next.1 - pick.1 <= LOOKAHEAD_MS && counter.is_older(timelines, next, pick)
        })
    });
    let mut all = in_order(fillers.map(|(pick, _)| pick));
    let mut latest = Vec::<Pick>::new();
    all.retain(|&pick| {
        latest.retain(|early| early.0 != pick.0 && pick.1 - early.1 <= LOOKAHEAD_MS);
        let is_kept =
            pick.1 > start && !latest.iter().any(|&early| counter.is_older(timelines, pick, early));
        latest.push(pick);
        is_kept
    });
    all
}

fn in_order(picks: impl Iterator<Item = Pick>) -> Vec<Pick> {
    let mut all = Vec::from_iter(picks);
    all.sort_unstable_by_key(|&(replica, time)| (time, replica));
    all.dedup_by_key(|pick| pick.1);
    all
}
