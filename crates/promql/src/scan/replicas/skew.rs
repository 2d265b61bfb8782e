//! Bounds the skew between two replicas whose target keeps restarting.
//!
//! Its lives look alike, so the least growth that [`super::order`] seeks can pair one replica's life
//! with a different one of the other's. But a skew stays the same for minutes, and under a wrong
//! one, some reading falls outside what the other replica read just before and after it.

use itertools::Itertools;

use super::{
    choose::{LOOKAHEAD_MS, Pick},
    order::{
        CONTEXT_MS, MAX_SKEW_MS, Readings, contradict_their_dates, count_steps, falls,
        fastest_pace, may_be_regrown,
    },
};
use crate::{functions::Samples, values::Value};

/// How long after its date a scrape may read the target. Skews are tried this far apart.
const TOLERANCE_MS: i64 = 5000;

/// The readings that [`most_ahead_ms`] rests on.
pub fn evidence(readings: Readings<'_>, time: i64) -> Readings<'_> {
    readings.between(time - CONTEXT_MS, time + LOOKAHEAD_MS)
}

/// [`bound_ms`], if the target restarts more than once near the reading. A window dates its samples by
/// one clock, for which the least growth is the better guide beside a single restart.
pub fn most_ahead_ms(readings: Readings<'_>, replica: usize, other: Pick) -> Option<i64> {
    (most_falls(evidence(readings, other.1)) > 1).then(|| bound_ms(readings, replica, other))?
}

/// The most falls that any one replica has seen. A third may have seen what two others missed.
fn most_falls(readings: Readings<'_>) -> usize {
    let each = (0..readings.replicas.len()).map(|each| count_steps(readings.of(each), falls));
    each.max().unwrap_or_default()
}

/// The most that a replica's clock can be ahead of the one that dated another's reading. There is
/// none unless the target restarts near that reading, and the dates are seen to be wrong.
pub fn bound_ms(readings: Readings<'_>, replica: usize, (other, time): Pick) -> Option<i64> {
    let readings = evidence(readings, time);
    let all = (0..readings.replicas.len()).map(|each| readings.of(each));
    if replica == other
        || most_falls(readings) == 0
        || !all.tuple_combinations().any(|(a, b)| contradict_their_dates([a, b]))
    {
        return None;
    }
    let [replica, other] = [replica, other].map(|each| Lives::of(readings.of(each)));
    let mut skews = (-MAX_SKEW_MS..=MAX_SKEW_MS).rev().step_by(TOLERANCE_MS as usize);
    let largest = skews.find(|&skew| replica.admit(&other, skew) && other.admit(&replica, -skew));
    Some(largest.map_or(MAX_SKEW_MS, |skew| MAX_SKEW_MS.min(skew + TOLERANCE_MS)))
}

/// One replica's readings, in the order of their dates.
struct Lives(Vec<Reading>);

struct Reading {
    time: i64,
    value: Value,
    /// Readings with the same number have no restart between them.
    life: usize,
}

impl Lives {
    fn of(samples: Samples<'_>) -> Self {
        let mut all =
            Vec::from_iter(samples.iter().map(|(time, value)| Reading { time, value, life: 0 }));
        let pace = fastest_pace(samples);
        for at in 1..all.len() {
            let [before, now] = [&all[at - 1], &all[at]];
            let may_restart = falls(&before.value, &now.value)
                || may_be_regrown(&now.value, now.time - before.time, pace);
            all[at].life = before.life + usize::from(may_restart);
        }
        Self(all)
    }

    /// Whether all of another replica's readings fit among these, once they are dated `later_ms` later.
    fn admit(&self, other: &Self, later_ms: i64) -> bool {
        other.0.iter().all(|reading| {
            let time = reading.time + later_ms;
            let earlier = self.0.partition_point(|known| known.time <= time - TOLERANCE_MS);
            let later = self.0.partition_point(|known| known.time < time + TOLERANCE_MS);
            self.0[..earlier].last().zip(self.0.get(later)).is_none_or(|(before, after)| {
                before.life != after.life
                    || !falls(&before.value, &reading.value) && !falls(&reading.value, &after.value)
            })
        })
    }
}
