//! Measures the skew between two replicas, where their readings of a counter prove one.
//!
//! Any one fall can be a restart, so no single reading proves anything. The proof is a row of scrapes
//! in which neither replica misses one or sees a fall, and each of one replica's readings is below what
//! the other had read a whole interval before. With right clocks that takes a restart in each of those
//! intervals, unseen by both.

use itertools::Itertools;

use super::choose::with_jitter;

/// How far two clocks differ if each is 90 s wrong, and then the time that a slow scrape takes.
pub const MAX_SKEW_MS: i64 = 200_000;
/// How many readings in a row must contradict their dates.
const PROOF_SCRAPES: usize = 4;
/// Bounds the work for a counter that rises at every scrape.
const RISES_TRIED: usize = 8;

#[derive(Clone, Copy)]
pub struct Reading {
    pub time: i64,
    pub count: f64,
}

/// How far the first replica's clock is ahead of the second's, unless right clocks can explain the readings.
///
/// Each skew is tried that dates some rise alike in both. The one that leaves the fewest falls is taken,
/// if no reading then contradicts its date.
pub fn ahead_ms([one, other]: [&[Reading]; 2]) -> Option<i64> {
    let interval_ms = median_step_ms(one)?.max(median_step_ms(other)?);
    let contradict = |one: &[Reading], scrapes| {
        lags(one, other, interval_ms, scrapes) || lags(other, one, interval_ms, scrapes)
    };
    if !contradict(one, PROOF_SCRAPES) {
        return None;
    }
    let redated =
        |ahead_ms: i64| one.iter().map(move |it| Reading { time: it.time - ahead_ms, ..*it });
    let falls = |ahead_ms: i64| {
        let is_first = |a: &Reading, b: &Reading| (a.time, a.count) <= (b.time, b.count);
        let all = redated(ahead_ms).merge_by(other.iter().copied(), is_first);
        all.tuple_windows().filter(|(before, now)| now.count < before.count).count()
    };
    let own_rises = rises(one).collect_vec();
    let tried = own_rises.iter().step_by(own_rises.len().div_ceil(RISES_TRIED).max(1));
    let skews = tried.flat_map(|[before, now]| {
        let middle = before.count.midpoint(now.count);
        let passes =
            rises(other).filter(move |[from, to]| (from.count..to.count).contains(&middle));
        passes.map(move |[from, to]| {
            let share = (middle - from.count) / (to.count - from.count);
            let other_ms = from.time as f64 + share * (to.time - from.time) as f64;
            ((before.time + now.time) as f64 / 2.0 - other_ms).round() as i64
        })
    });
    let skews = skews.filter(|skew_ms| skew_ms.abs() <= MAX_SKEW_MS).sorted().dedup();
    let best = skews.min_set_by_key(|&skew_ms| falls(skew_ms));
    let skew_ms = *best.get(best.len() / 2)?;
    (!contradict(&redated(skew_ms).collect_vec(), 1)).then_some(skew_ms)
}

fn median_step_ms(readings: &[Reading]) -> Option<i64> {
    let mut steps =
        readings.array_windows().map(|[before, now]| now.time - before.time).collect_vec();
    let middle = steps.len().checked_sub(1)? / 2;
    Some(*steps.select_nth_unstable(middle).1)
}

fn rises(readings: &[Reading]) -> impl Iterator<Item = [Reading; 2]> {
    readings.array_windows().copied().filter(|[before, now]| before.count < now.count)
}

/// Whether so many of `late`'s readings in a row are older than their dates can be.
fn lags(late: &[Reading], early: &[Reading], interval_ms: i64, scrapes: usize) -> bool {
    let is_steady = |readings: &[Reading]| {
        readings.array_windows().all(|[before, now]| {
            before.count <= now.count && now.time - before.time <= with_jitter(interval_ms)
        })
    };
    late.windows(scrapes).any(|row| {
        let latest_before = |reading: &Reading| {
            early.partition_point(|it| it.time + interval_ms <= reading.time).checked_sub(1)
        };
        let is_below =
            |reading| latest_before(reading).is_some_and(|at| reading.count < early[at].count);
        let watching = || {
            let last = early.partition_point(|it| it.time < row[scrapes - 1].time);
            early.get(latest_before(&row[0])?..=last)
        };
        row.iter().all(is_below) && is_steady(row) && watching().is_some_and(is_steady)
    })
}
