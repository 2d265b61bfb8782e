//! Gathers the evidence by which a counter's steps between replicas are judged.
//!
//! Only a function that takes a fall for a restart asks this. No name or shape makes a series a counter.

use std::{cmp::Ordering, collections::HashMap};

use itertools::Itertools;

use super::{
    choose::{LOOKAHEAD_MS, Pick, Timelines},
    readings::{Pace, Reading, Times, between},
    skew::{self, MAX_SKEW_MS},
    switch::{Side, Switch},
};
use crate::{functions::Samples, values::Value};

/// How long before a switch the readings lie that judge it. They end [`LOOKAHEAD_MS`] after it.
const NEAR_EVIDENCE_MS: i64 = 2 * MAX_SKEW_MS;
/// The same where those show no skew, as after an outage. The nearer go first, since a clock can be set.
pub const FAR_EVIDENCE_MS: i64 = 6 * MAX_SKEW_MS;
/// Evidence begins and ends at multiples of this, so that switches which are close share one measurement.
const EVIDENCE_GRID_MS: i64 = 20_000;

/// Each replica's readings of one counter. A histogram is read as its count.
pub struct Counter {
    readings: Vec<Vec<Reading>>,
    /// The dates at which all readings together do not rise or stay.
    falls: Vec<i64>,
    /// No verdict rests on readings outside these times.
    pub sight: Times,
    /// What [`skew::ahead_ms`] gave, by the replicas and the times that it looked at.
    skews: HashMap<([usize; 2], Times), Option<i64>>,
    /// By the times that were looked at.
    paces: HashMap<Times, Pace>,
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
        Self {
            readings,
            falls,
            sight: (i64::MIN, i64::MAX),
            skews: HashMap::new(),
            paces: HashMap::new(),
        }
    }

    /// Whether the dates show no fall in some times. That is the usual case, and the dates are then believed.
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

    /// How far one replica's clock is ahead of another's, if their readings near a time show a skew.
    fn measured_ms(&mut self, replicas: [usize; 2], near_ms: i64) -> Option<i64> {
        [NEAR_EVIDENCE_MS, FAR_EVIDENCE_MS].into_iter().find_map(|before_ms| {
            let evidence = self.evidence(near_ms, before_ms);
            let readings = replicas.map(|replica| between(&self.readings[replica], evidence));
            *self.skews.entry((replicas, evidence)).or_insert_with(|| skew::ahead_ms(readings))
        })
    }

    /// The same, or else by way of a third replica that overlaps both.
    pub fn ahead_ms(&mut self, [one, other]: [usize; 2], near_ms: i64) -> Option<i64> {
        self.measured_ms([one, other], near_ms).or_else(|| {
            let mut thirds = (0..self.readings.len()).filter(|third| ![one, other].contains(third));
            let ahead_ms = thirds.find_map(|third| {
                Some(
                    self.measured_ms([one, third], near_ms)?
                        - self.measured_ms([other, third], near_ms)?,
                )
            });
            ahead_ms.filter(|ahead_ms| ahead_ms.abs() <= MAX_SKEW_MS)
        })
    }

    /// Whether a sample was read from the target before another replica's that has an earlier date.
    pub fn is_older(&mut self, timelines: &Timelines<'_>, late: Pick, early: Pick) -> bool {
        if self.is_in_order(self.evidence(early.1, FAR_EVIDENCE_MS)) {
            return false;
        }
        let ahead_ms = self.ahead_ms([late.0, early.0], early.1).unwrap_or(0);
        self.is_older_under(timelines, late, early, ahead_ms)
    }

    /// The same, if the later one's clock is so far ahead of the other's.
    pub fn is_older_under(
        &mut self,
        timelines: &Timelines<'_>,
        late: Pick,
        early: Pick,
        ahead_ms: i64,
    ) -> bool {
        let evidence @ (start, end) = self.evidence(early.1, FAR_EVIDENCE_MS);
        let all = self.readings.iter().map(|readings| between(readings, evidence));
        let pace = *self.paces.entry(evidence).or_insert_with(|| Pace::of(all));
        let side = |(replica, time): Pick| {
            let readings = between(&self.readings[replica], (start.min(time - 1), end.max(time)));
            Side { readings, at: readings.partition_point(|reading| reading.time < time) }
        };
        timelines.interval_ms(start, end).is_some_and(|interval_ms| {
            Switch { from: side(early), to: side(late), ahead_ms, interval_ms }.steps_back(pace)
        })
    }
}
