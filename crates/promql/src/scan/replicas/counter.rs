//! Judges a counter's step from one replica's reading to another's.
//!
//! Only a function that takes a fall for a restart asks this. No name or shape makes a series a counter.

use std::{cmp::Ordering, collections::HashMap};

use itertools::Itertools;

use super::{
    choose::{LOOKAHEAD_MS, Pick, Timelines},
    skew::{self, MAX_SKEW_MS, Reading},
};
use crate::{functions::Samples, values::Value};

/// How long before a switch the readings lie that judge it. They end [`LOOKAHEAD_MS`] after it.
const NEAR_EVIDENCE_MS: i64 = 2 * MAX_SKEW_MS;
/// The same where those prove no skew, as after an outage. The nearer go first, since a clock can be set.
pub const FAR_EVIDENCE_MS: i64 = 6 * MAX_SKEW_MS;
/// Evidence begins and ends at multiples of this, so that switches which are close share one measurement.
const EVIDENCE_GRID_MS: i64 = 20_000;

/// The times after the first, up to and including the second.
type Times = (i64, i64);

/// Each replica's readings of one counter. A histogram is read as its count.
pub struct Counter {
    readings: Vec<Vec<Reading>>,
    /// The dates at which all readings together do not rise or stay.
    falls: Vec<i64>,
    /// No verdict rests on readings outside these times.
    pub sight: Times,
    /// What [`skew::ahead_ms`] gave, by the replicas and the times that it looked at.
    skews: HashMap<([usize; 2], Times), Option<i64>>,
}

/// What PromQL takes for the increase over some readings.
fn growth(readings: &[Reading]) -> f64 {
    let step = |[before, now]: &[Reading; 2]| {
        if now.count < before.count { now.count } else { now.count - before.count }
    };
    readings.array_windows().map(step).sum()
}

fn has_fall(readings: &[Reading]) -> bool {
    readings.array_windows().any(|[before, now]| now.count < before.count)
}

fn between(readings: &[Reading], (start, end): Times) -> &[Reading] {
    let until = &readings[..readings.partition_point(|reading| reading.time <= end)];
    &until[until.partition_point(|reading| reading.time <= start)..]
}

impl Counter {
    pub fn of(replicas: &[Samples<'_>]) -> Self {
        let reading = |(time, value)| match value {
            Value::Float(count) => Reading { time, count },
            Value::Histogram(histogram) => Reading { time, count: histogram.count },
        };
        let readings: Vec<Vec<_>> =
            replicas.iter().map(|samples| samples.iter().map(reading).collect()).collect();
        let all = readings.iter().kmerge_by(|a, b| a.time < b.time);
        let is_fall = |(before, now): &(&Reading, &Reading)| {
            before.count.partial_cmp(&now.count).is_none_or(Ordering::is_gt)
        };
        let falls = all.tuple_windows().filter(is_fall).map(|(_, now)| now.time).collect();
        Self { readings, falls, sight: (i64::MIN, i64::MAX), skews: HashMap::new() }
    }

    /// Whether the dates show no fall in some times. That is the usual case, and nothing is then proven or denied.
    pub fn is_in_order(&self, (start, end): Times) -> bool {
        let next = self.falls.get(self.falls.partition_point(|&time| time <= start));
        next.is_none_or(|&time| time > end)
    }

    fn evidence(&self, near_ms: i64, before_ms: i64) -> Times {
        let floor = |time: i64| time - time.rem_euclid(EVIDENCE_GRID_MS);
        let start = self.sight.0.max(near_ms - before_ms);
        let end = self.sight.1.min(near_ms + LOOKAHEAD_MS);
        (-floor(-start), floor(end))
    }

    /// A replica's readings from one of them on.
    fn from(&self, (replica, time): Pick) -> &[Reading] {
        between(&self.readings[replica], (time - 1, i64::MAX))
    }

    /// How far one replica's clock is ahead of another's, if their readings near a time prove a skew.
    pub fn ahead_ms(&mut self, replicas: [usize; 2], near_ms: i64) -> Option<i64> {
        [NEAR_EVIDENCE_MS, FAR_EVIDENCE_MS].into_iter().find_map(|before_ms| {
            let evidence = self.evidence(near_ms, before_ms);
            let readings = replicas.map(|replica| between(&self.readings[replica], evidence));
            *self.skews.entry((replicas, evidence)).or_insert_with(|| skew::ahead_ms(readings))
        })
    }

    /// Whether the replicas' own samples speak against a step across a switch, which may then add a whole counter.
    ///
    /// They do if it grows more than each replica that has samples on both sides, and one of those saw no
    /// restart there. A rise can be a step back only beside a restart, to the count from before it.
    /// Only samples within `sight` count. `ahead_ms` has how far each replica's clock is taken to be ahead.
    pub fn is_denied(
        &self,
        [before, now]: [Pick; 2],
        sight: Times,
        ahead_ms: impl Fn(usize) -> i64,
    ) -> bool {
        let [from_ms, to_ms] = [before, now].map(|(replica, time)| time - ahead_ms(replica));
        let around = |(replica, readings): (usize, &'_ Vec<Reading>)| {
            let readings = between(readings, sight);
            let ahead_ms = ahead_ms(replica);
            let first = readings.partition_point(|it| it.time - ahead_ms <= from_ms);
            let last = readings.partition_point(|it| it.time - ahead_ms < to_ms);
            let around = readings.get(first.checked_sub(1)?..=last)?;
            // A counter can restart unseen between readings that are far apart.
            let longest_ms = around.array_windows().map(|[a, b]| b.time - a.time).max();
            let has_watched = longest_ms.is_none_or(|step_ms| step_ms <= FAR_EVIDENCE_MS);
            Some((growth(around), has_watched && !has_fall(around)))
        };
        let step = [self.from(before)[0], self.from(now)[0]];
        let mut witnesses = self.readings.iter().enumerate().filter_map(around);
        let near = (sight.0.max(before.1 - MAX_SKEW_MS), sight.1.min(now.1 + MAX_SKEW_MS));
        // Sums of fractions are rounded.
        witnesses.clone().all(|(grown, _)| growth(&step) > grown * (1.0 + 1e-9))
            && witnesses.any(|(_, saw_no_restart)| saw_no_restart)
            && (has_fall(&step) || self.readings.iter().any(|all| has_fall(between(all, near))))
    }

    /// Whether a sample was read from the target before another replica's that has an earlier date.
    ///
    /// It was if a proven skew says so. And a scrape may read the target up to an interval after its
    /// date, so within that time a fall that the replicas deny is no restart.
    pub fn is_older(&mut self, timelines: &Timelines<'_>, late: Pick, early: Pick) -> bool {
        let (start, end) = self.evidence(early.1, FAR_EVIDENCE_MS);
        if self.is_in_order((start, end)) {
            return false;
        }
        let ahead_ms = self.ahead_ms([late.0, early.0], early.1).unwrap_or(0);
        let later_ms = late.1 - ahead_ms - early.1;
        if later_ms <= 0 {
            return true;
        }
        let early_count = self.from(early)[0].count;
        let since = between(self.from(late), (start, end));
        since.first().is_some_and(|reading| reading.count < early_count)
            && since
                .get(1)
                .is_none_or(|next| next.count >= early_count || next.count < since[0].count)
            && timelines.interval_ms(start, end).is_some_and(|interval_ms| later_ms < interval_ms)
            && self.is_denied([early, late], (start, end), |replica| {
                if replica == late.0 { ahead_ms } else { 0 }
            })
    }
}
