//! Measures the skew between two replicas, where their readings of a counter show one.
//!
//! Any one fall can be a restart, so the dates are believed unless a skew explains what restarts cannot:
//! a fall that a replica denies, and that ends too high for the counter's [`Pace`], or else several falls
//! that all vanish under one skew, with which every reading of a long overlap then agrees.

use itertools::Itertools;

use super::{
    choose::with_jitter,
    readings::{Pace, Reading, around, falls, is_without_restart},
};

/// How far two clocks differ if each is 90 s wrong, and then the time that a slow scrape takes.
pub const MAX_SKEW_MS: i64 = 200_000;
/// How many falls a skew must explain, if each could be a restart.
const FALLS_EXPLAINED: usize = 4;
/// How many readings must then lie within a rise that the other replica watched. Random numbers seldom have more.
const READINGS_IN_AGREEMENT: usize = 16;
/// Bounds the work for a counter that rises at every scrape.
const RISES_TRIED: usize = 8;

/// Two replicas' readings, with the longer of their scrape intervals.
#[derive(Clone, Copy)]
struct Overlap<'a> {
    one: &'a [Reading],
    other: &'a [Reading],
    interval_ms: i64,
}

/// How far the first replica's clock is ahead of the second's, unless right clocks explain the readings as well.
pub fn ahead_ms([one, other]: [&[Reading]; 2]) -> Option<i64> {
    let interval_ms = median_step_ms(one)?.max(median_step_ms(other)?);
    let dated = Overlap { one, other, interval_ms };
    let dated_falls = dated.falls_under(0);
    let pace = Pace::of([one, other]);
    let is_impossible = dated.both_ways().iter().any(|way| way.falls_too_little(pace));
    if !is_impossible && dated_falls < falls(one).max(falls(other)) + FALLS_EXPLAINED {
        return None;
    }
    // A larger skew would show as a lag. Without this, the period of a sawtooth could pass for one.
    let most_ms = if is_impossible || dated.has_lag() { MAX_SKEW_MS } else { 2 * interval_ms };
    let skews = dated.skews_of_rises(most_ms.min(MAX_SKEW_MS));
    let best = skews.into_iter().min_set_by_key(|&skew_ms| dated.falls_under(skew_ms));
    let skew_ms = *best.get(best.len() / 2)?;
    let explained = dated_falls.saturating_sub(dated.falls_under(skew_ms));
    let moved = redated(one, skew_ms).collect_vec();
    let fitted = Overlap { one: &moved, ..dated };
    let is_shown = match is_impossible {
        true => explained > 0,
        false => explained >= FALLS_EXPLAINED && fitted.agrees_throughout(),
    };
    (is_shown && !fitted.has_lag()).then_some(skew_ms)
}

fn redated(readings: &[Reading], ahead_ms: i64) -> impl Iterator<Item = Reading> {
    readings.iter().map(move |reading| Reading { time: reading.time - ahead_ms, ..*reading })
}

fn median_step_ms(readings: &[Reading]) -> Option<i64> {
    let mut steps =
        readings.array_windows().map(|[before, now]| now.time - before.time).collect_vec();
    let middle = steps.len().checked_sub(1)? / 2;
    Some(*steps.select_nth_unstable(middle).1)
}

impl Overlap<'_> {
    fn both_ways(self) -> [Self; 2] {
        [self, Self { one: self.other, other: self.one, ..self }]
    }

    /// The falls of all readings together, if the first replica's clock is so far ahead.
    fn falls_under(self, ahead_ms: i64) -> usize {
        let is_first = |a: &Reading, b: &Reading| (a.time, a.count) <= (b.time, b.count);
        let all = redated(self.one, ahead_ms).merge_by(self.other.iter().copied(), is_first);
        all.tuple_windows().filter(|(before, now)| now.count < before.count).count()
    }

    /// The skews of up to `most_ms` that date some rise alike in both, in order.
    fn skews_of_rises(self, most_ms: i64) -> Vec<i64> {
        let skews = |[before, now]: &[Reading; 2]| {
            let time = before.time.midpoint(now.time);
            let count = before.count.midpoint(now.count);
            let first = self.other.partition_point(|it| it.time < time - most_ms).saturating_sub(1);
            let steps = self.other[first..].array_windows();
            let near = steps.take_while(move |[from, _]| from.time <= time + most_ms);
            let passes = near.filter(move |[from, to]| (from.count..to.count).contains(&count));
            let skews = passes.map(move |[from, to]| {
                let share = (count - from.count) / (to.count - from.count);
                time - from.time - (share * (to.time - from.time) as f64).round() as i64
            });
            skews.filter(move |skew_ms| skew_ms.abs() <= most_ms)
        };
        let rises = self.one.array_windows().filter(|[before, now]| before.count < now.count);
        let shared = rises.filter(|rise| skews(rise).next().is_some()).collect_vec();
        let tried = shared.iter().step_by(shared.len().div_ceil(RISES_TRIED).max(1));
        tried.flat_map(|rise| skews(rise)).sorted().dedup().collect()
    }

    /// Each reading of the first replica that is below the other's of a whole interval before, after that one.
    /// No slow scrape explains such a step.
    fn steps_back(self) -> impl Iterator<Item = [Reading; 2]> {
        self.one.iter().filter_map(move |&now| {
            let earlier = self.other.partition_point(|it| it.time + self.interval_ms <= now.time);
            let before = *self.other[..earlier].last()?;
            (now.count < before.count).then_some([before, now])
        })
    }

    /// Whether some step back ends too high for a restart, and a replica has readings around it that show none.
    fn falls_too_little(self, pace: Pace) -> bool {
        self.steps_back().any(|[before, now]| {
            let denies = |seen| around(seen, before.time, now.time).is_some_and(is_without_restart);
            !pace.allows(now.count, now.time + self.interval_ms - before.time)
                && (denies(self.one) || denies(self.other))
        })
    }

    /// Whether either replica steps back while the other misses no scrape, and sees no restart.
    fn has_lag(self) -> bool {
        self.both_ways().iter().any(|way| {
            way.steps_back().any(|[before, now]| {
                let watching = around(way.other, before.time, now.time + self.interval_ms);
                watching
                    .is_some_and(|all| all.array_windows().all(|step| self.is_watched_rise(step)))
            })
        })
    }

    fn is_watched_rise(self, [before, now]: &[Reading; 2]) -> bool {
        before.count <= now.count && now.time - before.time <= with_jitter(self.interval_ms)
    }

    /// Whether many readings are dated within a rise that the other replica watched, and all their counts lie within it.
    fn agrees_throughout(self) -> bool {
        let verdicts = self.both_ways().into_iter().flat_map(|way| {
            way.one.iter().filter_map(move |reading| {
                let step = around(way.other, reading.time, reading.time + 1)?.first_chunk()?;
                let [before, now] = step;
                let agrees = (before.count..=now.count).contains(&reading.count);
                self.is_watched_rise(step).then_some(agrees)
            })
        });
        verdicts.clone().all(|agrees| agrees) && verdicts.count() >= READINGS_IN_AGREEMENT
    }
}
