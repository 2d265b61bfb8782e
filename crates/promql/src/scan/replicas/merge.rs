//! One fixed series for a pair, for readers that slide their own windows over it.
//!
//! A remote read cannot choose a replica for each window, and the windows under a counter's subquery
//! must not. So here the first replica's every missed scrape is filled from the others. Each sample
//! is judged by those within a fixed reach of it, so every range has the same samples for a time.

use std::collections::HashMap;

use itertools::Itertools;

use super::{
    choose::{LOOKAHEAD_MS, MAX_HOLE_MS, Pick, Timelines},
    order::{CONTEXT_MS, MAX_SKEW_MS, Readings},
    skew,
};
use crate::functions::Samples;

/// Whether a counter's sample was read before one that has an earlier date.
fn is_misdated(
    replicas: &[Samples<'_>],
    late: Pick,
    early: Pick,
    is_counter: impl Fn(Readings<'_>) -> bool,
) -> bool {
    let readings = Readings { replicas, start: late.1 - CONTEXT_MS, end: late.1 + MAX_SKEW_MS };
    // Every later sample is judged against `early` by the same past, so that the verdicts agree.
    let with_past = Readings { start: early.1.min(late.1) - CONTEXT_MS, ..readings };
    late.0 != early.0 && is_counter(readings) && with_past.is_older(late, early)
}

/// The last date at which a replica's readings of a counter may be older than `early`. Near a restart the
/// least growth can pair the wrong lives, so this decides too.
fn doubt_ends_ms(
    replicas: &[Samples<'_>],
    replica: usize,
    early: Pick,
    is_counter: impl Fn(Readings<'_>) -> bool,
) -> Option<i64> {
    let readings = skew::evidence(Readings { replicas, start: i64::MIN, end: i64::MAX }, early.1);
    let ahead_ms = is_counter(readings).then(|| skew::bound_ms(readings, replica, early))??;
    Some(early.1 + ahead_ms)
}

/// Whether a counter's sample is, or may be, older than one that has an earlier date.
pub fn may_step_back(
    replicas: &[Samples<'_>],
    late: Pick,
    early: Pick,
    is_counter: impl Fn(Readings<'_>) -> bool,
) -> bool {
    is_misdated(replicas, late, early, &is_counter)
        || Some(late.1) <= doubt_ends_ms(replicas, late.0, early, &is_counter)
}

/// Whether [`samples`] leaves a counter's sample out for the sake of the one that ends its hole.
pub fn is_passed_over(timelines: &Timelines<'_>, replicas: &[Samples<'_>], pick: Pick) -> bool {
    let filler = timelines.fillers(pick.1 - 1, pick.1, LOOKAHEAD_MS).find(|found| found.0 == pick);
    filler.and_then(|(_, next)| next).is_some_and(|next| {
        next.1 - pick.1 <= MAX_HOLE_MS && may_step_back(replicas, next, pick, |_| true)
    })
}

/// The samples after `start`, up to and including `end`. [`Timelines::fillers`] explains `reach_ms`.
pub fn samples(
    timelines: &Timelines<'_>,
    replicas: &[Samples<'_>],
    (start, end): (i64, i64),
    reach_ms: i64,
    is_counter: impl Fn(Readings<'_>) -> bool,
) -> Vec<Pick> {
    let mut known = HashMap::new();
    let mut is_misdated = |late: Pick, early: Pick| {
        late.0 != early.0
            && *known
                .entry((late, early))
                .or_insert_with(|| is_misdated(replicas, late, early, &is_counter))
    };
    let mut doubts = HashMap::new();
    let mut may_be_older = |late: Pick, early: Pick| {
        let find = || doubt_ends_ms(replicas, late.0, early, &is_counter);
        Some(late.1) <= *doubts.entry((late.0, early)).or_insert_with(find)
    };
    const { assert!(MAX_HOLE_MS + MAX_SKEW_MS <= LOOKAHEAD_MS) };
    let mut all = Vec::new();
    for (pick, next) in timelines.fillers(start - MAX_SKEW_MS, end, reach_ms) {
        // A reading from a clock that is behind would hide more samples than a short hole lacks.
        if !next.is_some_and(|next| {
            next.1 - pick.1 <= MAX_HOLE_MS && (is_misdated(next, pick) || may_be_older(next, pick))
        }) {
            all.push(pick);
        }
    }
    all.sort_unstable_by_key(|&(replica, time)| (time, replica));
    all.dedup_by_key(|pick| pick.1);
    let mut kept = Vec::new();
    let mut switched_ms = i64::MIN;
    for (at, &pick) in all.iter().enumerate() {
        if at > 0 && all[at - 1].0 != pick.0 {
            switched_ms = all[at - 1].1;
        }
        let since_ms = pick.1 - MAX_SKEW_MS;
        let mut is_newest = || {
            let recent = &all[all.partition_point(|other| other.1 < since_ms)..=at];
            let newer = |newest, next| if is_misdated(next, newest) { newest } else { next };
            recent.iter().copied().reduce(newer) == Some(pick)
                && !recent
                    .iter()
                    .rev()
                    .unique_by(|early| early.0)
                    .any(|&early| early.0 != pick.0 && may_be_older(pick, early))
        };
        if pick.1 > start && (switched_ms < since_ms || is_newest()) {
            kept.push(pick);
        }
    }
    kept
}
