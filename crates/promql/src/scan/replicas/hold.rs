//! Keeps a counter from stepping back at a switch, in a subquery whose function looks for resets.
//!
//! The subquery's expression may mix many series, so the function cannot be told of their switches.
//! Instead a step repeats what another replica has shown, until its own replica has caught up.

use itertools::Itertools;

use super::counter::{MAX_SKEW_MS, Reading};
use crate::{functions::Samples, values::Value};

/// A replica, and the time of one of its samples.
pub type Pick = (usize, i64);

pub struct Hold<'a> {
    replicas: &'a [Samples<'a>],
    lookback_ms: i64,
    /// The time of each replica's last sample that a step chose.
    chosen_ms: Vec<Option<i64>>,
}

/// How long before a step another step may have chosen a later reading.
pub fn reach_ms(lookback_ms: i64) -> i64 {
    lookback_ms + MAX_SKEW_MS
}

fn falls(before: &Value, now: &Value) -> bool {
    match (before, now) {
        (Value::Float(before), Value::Float(now)) => now.is_reset_since(before),
        (Value::Histogram(before), Value::Histogram(now)) => Reading::is_reset_since(now, before),
        _ => false,
    }
}

/// The times of the samples before and after the last reset.
fn last_reset(samples: Samples<'_>) -> Option<(i64, i64)> {
    let mut steps = samples.newest_first().tuple_windows();
    steps.find(|(now, before)| falls(&before.1, &now.1)).map(|(now, before)| (before.0, now.0))
}

fn is_reset_after(samples: Samples<'_>, time: i64) -> bool {
    last_reset(samples).is_some_and(|(_, after_ms)| after_ms > time)
}

/// Whether the other replica has seen a reset that the last of this one's samples has yet to reach.
fn precedes_reset(own: Samples<'_>, other: Samples<'_>) -> bool {
    let (Some((time, now)), Some((_, shown))) = (own.last(), other.last()) else { return false };
    !falls(&shown, &now)
        && last_reset(other).is_some_and(|(before_ms, after_ms)| {
            time < after_ms + MAX_SKEW_MS && !is_reset_after(own, before_ms - MAX_SKEW_MS)
        })
}

/// Whether the last of one replica's samples was read from the target before the last of another's.
fn is_older(own: Samples<'_>, other: Samples<'_>) -> bool {
    let (Some((_, now)), Some((shown_ms, shown))) = (own.last(), other.last()) else {
        return false;
    };
    if !falls(&shown, &now) {
        return precedes_reset(own, other);
    }
    let is_reset_since =
        is_reset_after(own, shown_ms) && !precedes_reset(own.between(i64::MIN, shown_ms), other);
    !is_reset_since && !precedes_reset(other, own)
}

impl<'a> Hold<'a> {
    pub fn new(replicas: &'a [Samples<'a>], lookback_ms: i64) -> Self {
        Self { replicas, lookback_ms, chosen_ms: vec![None; replicas.len()] }
    }

    /// Takes the sample that the next step chooses, and returns the one that it shows.
    pub fn show(&mut self, chosen @ (replica, time): Pick) -> Pick {
        self.chosen_ms[replica] = Some(time);
        let from_ms = time - history_ms(self.lookback_ms);
        let until = |(replica, time): Pick| self.replicas[replica].between(from_ms, time);
        let others = self.chosen_ms.iter().enumerate().filter_map(|(at, own)| Some((at, (*own)?)));
        others.filter(|other| other.0 != replica && other.1 > time - MAX_SKEW_MS).fold(
            chosen,
            |newest, other| if is_older(until(newest), until(other)) { other } else { newest },
        )
    }
}

/// How long before a chosen sample the replicas' resets are looked for.
pub fn history_ms(lookback_ms: i64) -> i64 {
    lookback_ms + 2 * MAX_SKEW_MS
}
