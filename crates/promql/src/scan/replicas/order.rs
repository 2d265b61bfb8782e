//! Tells which of two replicas' readings of a counter was taken first.
//!
//! Replicas' clocks may differ, so a reading that is dated later may be the older one. Only the
//! readings of one replica are in a known order. Of the ways to interleave two replicas that a skew
//! allows, this takes the one in which the counter grew least, as PromQL does between two samples.
//! Dates are believed if they show no fall, or if the clocks are seen to agree.

use std::cell::LazyCell;

use itertools::Itertools;

use super::choose::{MAX_HOLE_MS, Pick};
use crate::{functions::Samples, histogram::Hint, values::Value};

/// How far two clocks differ if each is 90 s wrong, and then the time that a slow scrape takes.
pub const MAX_SKEW_MS: i64 = 200_000;
/// How far from two readings the others are looked at.
pub const CONTEXT_MS: i64 = 2 * MAX_SKEW_MS;
/// Of each replica, on each side of its reading. It bounds the work for a series that often falls.
const MAX_LANDMARKS: usize = 16;

pub fn falls(before: &Value, now: &Value) -> bool {
    match (before, now) {
        (Value::Float(before), Value::Float(now)) => now < before,
        // A hint speaks of the sample before it in its own replica, and so is of no use here.
        (Value::Histogram(before), Value::Histogram(now)) => now.falls_from(before),
        _ => false,
    }
}

pub fn size(value: &Value) -> f64 {
    match value {
        Value::Float(float) => *float,
        Value::Histogram(histogram) => histogram.count,
    }
}

/// The samples that an answer may rest on: each replica's after `start`, up to and including `end`.
#[derive(Clone, Copy)]
pub struct Readings<'a> {
    pub replicas: &'a [Samples<'a>],
    pub start: i64,
    pub end: i64,
}

impl<'a> Readings<'a> {
    pub fn of(self, replica: usize) -> Samples<'a> {
        self.replicas[replica].between(self.start, self.end)
    }

    pub fn between(self, start: i64, end: i64) -> Self {
        Self { start: self.start.max(start), end: self.end.min(end), ..self }
    }

    pub fn value(self, (replica, time): Pick) -> Option<Value> {
        self.replicas[replica].between(time - 1, time).last().map(|sample| sample.1)
    }

    /// Whether they are a counter's, where no function says so. Gauges have such names too, so no
    /// replica may fall twice, and either each rises at most scrapes or the dates are shown to be wrong.
    /// Several falls need wrong dates, and each must end so low that the counter can have restarted.
    pub fn look_like_a_counter(self, is_named_so: bool) -> bool {
        let all = (0..self.replicas.len())
            .map(|replica| self.of(replica))
            .filter(|samples| !samples.is_empty());
        let may_be_one = |samples: Samples<'_>| {
            (is_named_so || samples.floats.is_empty())
                && samples.histograms.iter().all(|histogram| histogram.hint != Hint::Gauge)
        };
        let is_busy = |samples| {
            2 * count_steps(samples, |before, now| size(now) > size(before)) + 1 >= samples.len()
        };
        if !all.clone().all(may_be_one) {
            return false;
        }
        let mut pairs = all.clone().tuple_combinations();
        if all.clone().all(|samples| count_steps(samples, falls) < 2) {
            return all.clone().all(is_busy) || pairs.any(|(a, b)| deny_a_fall([a, b]));
        }
        let pace = all.clone().map(fastest_rise).fold(0.0, f64::max);
        let only_restarts = |samples: Samples<'_>| {
            samples.iter().tuple_windows().all(|(before, now)| {
                !falls(&before.1, &now.1) || may_be_regrown(&now.1, now.0 - before.0, pace)
            })
        };
        all.clone().all(only_restarts) && pairs.any(|(a, b)| contradict_their_dates([a, b]))
    }

    /// Whether one sample was read from the target before another.
    pub fn is_older(self, pick: Pick, other: Pick) -> bool {
        let by_date = pick.1 < other.1;
        if pick.0 == other.0 || (pick.1 - other.1).abs() > MAX_SKEW_MS {
            return by_date;
        }
        let [early, late] = if by_date { [pick, other] } else { [other, pick] };
        let near = self.between(early.1 - CONTEXT_MS, late.1 + CONTEXT_MS);
        if clocks_agree([near.of(early.0), near.of(late.0)]) {
            return by_date;
        }
        let early_outline = Outline::of(near.of(early.0), early.1, late.1 - MAX_SKEW_MS);
        let late_outline = Outline::of(near.of(late.0), late.1, early.1 + MAX_SKEW_MS + 1);
        by_date != dates_are_wrong(&early_outline, &late_outline)
    }
}

/// How many steps from one sample to the next pass a test.
pub fn count_steps(samples: Samples<'_>, test: fn(&Value, &Value) -> bool) -> usize {
    samples.iter().tuple_windows().filter(|(before, now)| test(&before.1, &now.1)).count()
}

/// Two replicas' samples in the order of their dates, each with whose it is.
fn dated(replicas: [Samples<'_>; 2]) -> impl Iterator<Item = (i64, Value, usize)> {
    let [one, other] =
        [0, 1].map(|side| replicas[side].iter().map(move |sample| (sample.0, sample.1, side)));
    one.merge_by(other, |a, b| a.0 <= b.0)
}

/// The most that a counter grew in a millisecond, between two of one replica's samples.
pub fn fastest_pace(samples: Samples<'_>) -> f64 {
    let paces = samples.iter().tuple_windows().map(|(before, now)| {
        let from = if falls(&before.1, &now.1) { 0.0 } else { size(&before.1) };
        (size(&now.1) - from) / (now.0 - before.0) as f64
    });
    paces.fold(0.0, f64::max)
}

/// Like [`fastest_pace`], but without taking a fall for a restart.
fn fastest_rise(samples: Samples<'_>) -> f64 {
    let steps = samples.iter().tuple_windows();
    let paces =
        steps.map(|(before, now)| (size(&now.1) - size(&before.1)) / (now.0 - before.0) as f64);
    paces.fold(0.0, f64::max)
}

/// Whether a counter can have restarted and grown to `value` since the last scrape, so that no fall shows.
pub fn may_be_regrown(value: &Value, step_ms: i64, fastest_pace: f64) -> bool {
    size(value) <= 2.0 * fastest_pace * step_ms as f64
}

/// Whether their dates show a fall where one of them, by its own readings, saw none.
fn deny_a_fall(replicas: [Samples<'_>; 2]) -> bool {
    deny_a_fall_by(replicas, |_, _| true)
}

/// Like [`deny_a_fall`], but only some steps count, given their length and the value that they end at.
fn deny_a_fall_by(replicas: [Samples<'_>; 2], is_witness: impl Fn(i64, &Value) -> bool) -> bool {
    let shows_no_restart = |(from_ms, from): (i64, &Value), (to_ms, to): (i64, &Value)| {
        !falls(from, to) && is_witness(to_ms - from_ms, to)
    };
    dated(replicas).tuple_windows().any(|(before, now)| {
        let earlier = || replicas[now.2].between(i64::MIN, now.0 - 1).last();
        let later = || replicas[before.2].between(before.0, i64::MAX).first();
        falls(&before.1, &now.1)
            && (earlier().is_some_and(|from| shows_no_restart((from.0, &from.1), (now.0, &now.1)))
                || later().is_some_and(|to| shows_no_restart((before.0, &before.1), (to.0, &to.1))))
    })
}

/// Whether two replicas saw the same rise at the same time, and each fall can be a restart that they do not deny.
fn clocks_agree(replicas: [Samples<'_>; 2]) -> bool {
    let rise_together =
        dated(replicas).tuple_windows::<(_, _, _, _)>().map(<[_; 4]>::from).any(|four| {
            four.array_windows().all(|[a, b]| a.2 != b.2 && !falls(&a.1, &b.1))
                && size(&four[1].1) < size(&four[2].1)
        });
    let pace = LazyCell::new(|| fastest_pace(replicas[0]).max(fastest_pace(replicas[1])));
    // A replica that was away may have missed a restart, which says nothing against its clock.
    let is_witness =
        |step_ms, to: &Value| step_ms <= MAX_HOLE_MS || !may_be_regrown(to, step_ms, *pace);
    rise_together && !deny_a_fall_by(replicas, is_witness) && !fall_too_little(replicas)
}

/// Whether their dates show a fall from one's reading to the other's that ends too high for a restart.
/// Neither need deny it, since both may see a true restart at their next scrapes.
fn fall_too_little(replicas: [Samples<'_>; 2]) -> bool {
    let pace = LazyCell::new(|| fastest_pace(replicas[0]).max(fastest_pace(replicas[1])));
    let interval_ms = LazyCell::new(|| {
        let steps = replicas.iter().flat_map(|samples| samples.iter().tuple_windows());
        steps.map(|(before, now)| now.0 - before.0).min().unwrap_or(MAX_HOLE_MS)
    });
    dated(replicas).tuple_windows().any(|(before, now)| {
        falls(&before.1, &now.1) && !may_be_regrown(&now.1, now.0 - before.0 + *interval_ms, *pace)
    })
}

/// Whether right clocks do not explain their readings of a counter.
pub fn contradict_their_dates(replicas: [Samples<'_>; 2]) -> bool {
    deny_a_fall(replicas) || fall_too_little(replicas)
}

struct Landmark {
    time: i64,
    value: Value,
    /// The replica saw the counter rise to here from the landmark before, with no gap and no reset.
    is_watched: bool,
}

/// The few samples of one replica that decide an order: those beside its resets, gaps and ends.
struct Outline {
    landmarks: Vec<Landmark>,
    /// The position of the one whose order is asked.
    asked: usize,
}

impl Outline {
    /// The samples beside `limit_ms` count too, since no skew moves the other's reading past them.
    fn of(samples: Samples<'_>, asked_ms: i64, limit_ms: i64) -> Self {
        let all = Vec::from_iter(samples.iter());
        let breaks_before = |at: usize| {
            all.get(at.wrapping_sub(1)).zip(all.get(at)).is_none_or(|(before, now)| {
                now.0 - before.0 > MAX_HOLE_MS
                    || (before.0 < limit_ms && limit_ms <= now.0)
                    || falls(&before.1, &now.1)
            })
        };
        let mut landmarks = Vec::new();
        let mut next = 0;
        for (at, (time, value)) in all.iter().enumerate() {
            if *time == asked_ms || breaks_before(at) || breaks_before(at + 1) {
                landmarks.push(Landmark {
                    time: *time,
                    value: value.clone(),
                    is_watched: at > next,
                });
                next = at + 1;
            }
        }
        let asked = landmarks.partition_point(|landmark| landmark.time < asked_ms);
        landmarks.truncate(asked + 1 + MAX_LANDMARKS);
        landmarks.drain(..asked.saturating_sub(MAX_LANDMARKS));
        Self { landmarks, asked: asked.min(MAX_LANDMARKS) }
    }
}

/// Whether the reading that is dated later was taken first.
fn dates_are_wrong(early: &Outline, late: &Outline) -> bool {
    let dated = early.landmarks.iter().merge_by(&late.landmarks, |a, b| a.time <= b.time);
    let dated_resets = dated.tuple_windows().filter(|(a, b)| falls(&a.value, &b.value)).count();
    if dated_resets == 0 {
        return false;
    }
    let steps = [early, late].into_iter().flat_map(|outline| outline.landmarks.array_windows());
    let (rise, millis) = (steps.filter(|[a, b]| !falls(&a.value, &b.value)))
        .fold((0.0, 1), |sum, [a, b]| {
            (sum.0 + size(&b.value) - size(&a.value), sum.1 + b.time - a.time)
        });
    // Otherwise an invented reset could explain away the growth that the skew hides.
    let reset_cost = rise / millis as f64 * MAX_SKEW_MS as f64;
    least_growth([late, early], reset_cost).is_some_and(|reversed| {
        reversed.resets <= dated_resets
            && least_growth([early, late], reset_cost).is_some_and(|dated| reversed.is_below(dated))
    })
}

#[derive(Clone, Copy, Default)]
struct Growth {
    amount: f64,
    resets: usize,
}

impl Growth {
    fn is_below(self, other: Self) -> bool {
        // Equal sums may have been rounded differently.
        match (self.amount - other.amount).abs() <= other.amount.abs() * 1e-9 {
            true => self.resets < other.resets,
            false => self.amount < other.amount,
        }
    }

    fn least(one: Option<Self>, other: Option<Self>) -> Option<Self> {
        one.into_iter()
            .chain(other)
            .reduce(|one, other| if other.is_below(one) { other } else { one })
    }
}

/// Of the interleavings in which the first outline's asked reading comes before the second's.
fn least_growth(outlines: [&Outline; 2], reset_cost: f64) -> Option<Growth> {
    let all = outlines.map(|outline| &outline.landmarks);
    // By how many landmarks of each have been taken, and by whose was last.
    let mut least = vec![vec![[None; 2]; all[1].len() + 1]; all[0].len() + 1];
    least[0][0][0] = Some(Growth::default());
    for (first, second, last, side) in
        itertools::iproduct!(0..=all[0].len(), 0..=all[1].len(), 0..2, 0..2)
    {
        let mut taken = [first, second];
        let (Some(mut growth), Some(now)) =
            (least[first][second][last], all[side].get(taken[side]))
        else {
            continue;
        };
        let passed = all[1 - side].get(taken[1 - side]);
        if passed.is_some_and(|landmark| landmark.time + MAX_SKEW_MS < now.time)
            || side == 1 && second == outlines[1].asked && first <= outlines[0].asked
        {
            continue;
        }
        match all[last].get(taken[last].wrapping_sub(1)) {
            Some(before) if falls(&before.value, &now.value) => {
                // A replica that was watching saw no reset only if the counter grew back at once.
                let unseen = passed.into_iter().chain([now]).filter(|landmark| landmark.is_watched);
                let regrown: f64 = unseen.map(|landmark| size(&landmark.value)).sum();
                growth.amount += size(&now.value) + regrown + reset_cost;
                growth.resets += 1;
            }
            Some(before) => growth.amount += size(&now.value) - size(&before.value),
            None => {}
        }
        taken[side] += 1;
        let known = &mut least[taken[0]][taken[1]][side];
        *known = Growth::least(*known, Some(growth));
    }
    let [one, other] = least[all[0].len()][all[1].len()];
    Growth::least(one, other)
}
