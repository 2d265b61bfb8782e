//! Keeps a counter from stepping back where a window or an instant selector switches replicas.

use std::collections::HashMap;

use super::{
    choose::{Pick, Run, Timelines},
    order::{CONTEXT_MS, MAX_SKEW_MS, Readings, falls, size},
    skew,
};

/// Bounds the work for a series whose replicas take turns at every scrape.
const MAX_SWITCHES_TRACED: usize = 8;

/// What [`catch_up`] gave, by its arguments. Most windows that have a switch see all that decides it.
#[derive(Default)]
pub struct Switches(HashMap<(usize, Pick, [i64; 2]), (i64, i64)>);

impl Switches {
    fn catch_up(&mut self, readings: Readings<'_>, replica: usize, other: Pick) -> (i64, i64) {
        let reach_ms = MAX_SKEW_MS + CONTEXT_MS;
        let near = readings.between(other.1 - reach_ms, other.1 + reach_ms);
        let known = self.0.entry((replica, other, [near.start, near.end]));
        *known.or_insert_with(|| catch_up(near, replica, other))
    }
}

/// Has each of a window's runs begin with its first reading that is no older than those before.
///
/// Returns with each run how much later the clock of the first run would have dated it.
pub fn in_order(readings: Readings<'_>, runs: &[Run], switches: &mut Switches) -> Vec<(Run, i64)> {
    let mut ordered = Vec::<(Run, i64)>::new();
    let mut shifts = vec![None; readings.replicas.len()];
    let mut newest: Option<(Pick, i64)> = None;
    for &(mut run) in runs {
        let (from_ms, shift_ms) = newest.map_or((run.first_ms, 0), |(pick, shift_ms)| {
            match switches.catch_up(readings, run.replica, pick) {
                // It has no reading that old, but the other replica may have one as new as its first.
                (i64::MIN, behind_ms) => {
                    let ahead_ms =
                        switches.catch_up(readings, pick.0, (run.replica, run.first_ms)).1;
                    (i64::MIN, shift_ms + behind_ms.max(-ahead_ms))
                }
                (from_ms, behind_ms) => (from_ms, shift_ms + behind_ms),
            }
        });
        let shift_ms =
            *shifts[run.replica].get_or_insert(shift_ms.clamp(-MAX_SKEW_MS, MAX_SKEW_MS));
        let clocks_differ = from_ms > i64::MIN && newest.is_some_and(|newest| newest.1 != shift_ms);
        run.first_ms = if clocks_differ { from_ms } else { run.first_ms.max(from_ms) };
        if run.first_ms <= run.last_ms {
            newest = Some(((run.replica, run.last_ms), shift_ms));
        }
        ordered.push((run, shift_ms));
    }
    ordered
}

/// From when a replica's readings are no older than another's, and by how much its clock is seen to be behind.
fn catch_up(readings: Readings<'_>, replica: usize, other @ (_, other_ms): Pick) -> (i64, i64) {
    let doubt_ends_ms = skew::most_ahead_ms(readings, replica, other).map(|ms| other_ms + ms);
    let may_be_older =
        |time: i64| Some(time) <= doubt_ends_ms || readings.is_older((replica, time), other);
    let near = readings.between(other_ms - MAX_SKEW_MS, other_ms + MAX_SKEW_MS);
    let near = Vec::from_iter(near.of(replica).iter());
    let (older, newer) = near.split_at(near.partition_point(|(time, _)| may_be_older(*time)));
    let [before, after] = [older.last(), newer.first()];
    let mut own_ms = other_ms.clamp(
        before.map_or(i64::MIN, |sample| sample.0),
        after.map_or(i64::MAX, |sample| sample.0),
    );
    if own_ms != other_ms
        && let (Some(before), Some(value), Some(after)) = (before, readings.value(other), after)
        && !falls(&before.1, &after.1)
        && let share = (size(&value) - size(&before.1)) / (size(&after.1) - size(&before.1))
        && 0.0 < share
        && share < 1.0
    {
        own_ms = before.0 + ((after.0 - before.0) as f64 * share).round() as i64;
    }
    (before.map_or(i64::MIN, |sample| sample.0 + 1), other_ms - own_ms)
}

/// Decides what the steps of an instant selector show in place of the samples that they have chosen.
pub struct Holder<'a> {
    timelines: &'a Timelines<'a>,
    lookback_ms: i64,
    /// What [`skew::most_ahead_ms`] gave, by its arguments. All steps after a switch ask the same.
    skews: HashMap<(usize, Pick, i64), Option<i64>>,
}

impl<'a> Holder<'a> {
    pub fn new(timelines: &'a Timelines<'a>, lookback_ms: i64) -> Self {
        Self { timelines, lookback_ms, skews: HashMap::new() }
    }

    /// The newest reading that was lately shown, until the chosen replica has caught up.
    pub fn show(
        &mut self,
        readings: Readings<'_>,
        chosen: Pick,
        is_counter: impl FnOnce() -> bool,
    ) -> Pick {
        let shown = self.shown_before(readings, chosen);
        if shown.is_empty() || !is_counter() {
            return chosen;
        }
        self.newest(readings, chosen, shown, MAX_SWITCHES_TRACED)
    }

    fn shown_before(&self, readings: Readings<'_>, chosen: Pick) -> Vec<Pick> {
        self.timelines.shown_before(chosen, MAX_SKEW_MS, (readings.start, self.lookback_ms))
    }

    fn newest(
        &mut self,
        readings: Readings<'_>,
        chosen: Pick,
        shown: Vec<Pick>,
        switches: usize,
    ) -> Pick {
        if let Some(&last) = shown.iter().max_by_key(|(_, time)| *time)
            && switches > 0
            && self.most_ahead_ms(readings, chosen.0, last).is_some()
        {
            // The replica that was left may itself have been waiting to catch up.
            let held = self.newest(readings, last, self.shown_before(readings, last), switches - 1);
            let may_be_older = match self.most_ahead_ms(readings, chosen.0, held) {
                Some(ahead_ms) => chosen.1 <= held.1 + ahead_ms,
                None => readings.is_older(chosen, held),
            };
            return if may_be_older { held } else { chosen };
        }
        let newer = |newest, other| if readings.is_older(newest, other) { other } else { newest };
        shown.into_iter().fold(chosen, newer)
    }

    fn most_ahead_ms(
        &mut self,
        readings: Readings<'_>,
        replica: usize,
        other: Pick,
    ) -> Option<i64> {
        let known = self.skews.entry((replica, other, skew::evidence(readings, other.1).start));
        *known.or_insert_with(|| skew::most_ahead_ms(readings, replica, other))
    }
}
