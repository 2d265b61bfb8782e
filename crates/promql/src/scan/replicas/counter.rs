//! Keeps a counter from stepping back where a window or an instant selector switches replicas.

use std::collections::HashMap;

use super::{
    choose::{Pick, Run, Timelines},
    order::{CONTEXT_MS, MAX_SKEW_MS, Readings, falls, size},
};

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
    let (mut ordered, mut shifts) = (Vec::<(Run, i64)>::new(), vec![None; readings.replicas.len()]);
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
        let clocks_differ = from_ms > i64::MIN && newest.is_some_and(|own| own.1 != shift_ms);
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
    let near = readings.between(other_ms - MAX_SKEW_MS, other_ms + MAX_SKEW_MS);
    let near = Vec::from_iter(near.of(replica).iter());
    let (older, newer) =
        near.split_at(near.partition_point(|own| readings.is_older((replica, own.0), other)));
    let [before, after] = [older.last(), newer.first()];
    let mut own_ms =
        other_ms.clamp(before.map_or(i64::MIN, |own| own.0), after.map_or(i64::MAX, |own| own.0));
    if own_ms != other_ms
        && let (Some(before), Some(value), Some(after)) = (before, readings.value(other), after)
        && !falls(&before.1, &after.1)
        && let share = (size(&value) - size(&before.1)) / (size(&after.1) - size(&before.1))
        && 0.0 < share
        && share < 1.0
    {
        own_ms = before.0 + ((after.0 - before.0) as f64 * share).round() as i64;
    }
    (before.map_or(i64::MIN, |own| own.0 + 1), other_ms - own_ms)
}

/// What an instant selector shows in place of the sample that it has chosen: the newest reading that
/// it has lately shown, until the chosen replica has caught up.
pub fn hold(
    timelines: &Timelines<'_>,
    readings: Readings<'_>,
    (chosen, lookback_ms): (Pick, i64),
    is_counter: impl FnOnce() -> bool,
) -> Pick {
    let shown = timelines.shown_before(chosen, MAX_SKEW_MS, (readings.start, lookback_ms));
    if shown.is_empty() || !is_counter() {
        return chosen;
    }
    shown
        .into_iter()
        .fold(chosen, |own, other| if readings.is_older(own, other) { other } else { own })
}
