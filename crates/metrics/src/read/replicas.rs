//! Merges the replicas of an HA pair into one series.
//!
//! Replicas scrape at different instants and their clocks differ, so interleaving them would
//! double counts and show counters going back. The first replica by name is shown, and a later
//! one only fills its gaps. Each sample is judged by its neighbours within [`MARGIN_MS`] alone, so
//! every query shows the same samples for the same time.
//!
//! One replica's readings may be older than the other's with the same timestamp. A sample that
//! would then step a counter back, which `rate` takes for a reset, is left out.

/// How far beyond its range a query reads replicas.
pub const MARGIN_MS: i64 = 300_000;
/// No rule looks further than one and a half intervals.
const MAX_INTERVAL_MS: i64 = MARGIN_MS * 2 / 3;
/// The interval at a sample is the median of this many steps on each side.
const STEPS_MEASURED: usize = 2;
/// How far one replica's readings may lag behind another's. Two clocks can each be 90 s wrong.
const MAX_LAG_MS: u64 = 200_000;

#[derive(Clone, Copy, Debug)]
pub struct Point {
    pub time_ms: i64,
    /// Of a histogram, its count.
    pub value: f64,
    pub is_stale: bool,
    pub is_histogram: bool,
    pub index: usize,
}

fn interval_ms(points: &[Point], at: usize) -> i64 {
    let around =
        &points[at.saturating_sub(STEPS_MEASURED)..points.len().min(at + STEPS_MEASURED + 1)];
    let is_near = |point: &Point| point.time_ms.abs_diff(points[at].time_ms) <= MARGIN_MS as u64;
    let (mut steps, mut count) = ([MAX_INTERVAL_MS; 2 * STEPS_MEASURED], 0);
    for pair in around.windows(2).filter(|pair| pair.iter().all(is_near)) {
        steps[count] = (pair[1].time_ms - pair[0].time_ms).min(MAX_INTERVAL_MS);
        count += 1;
    }
    steps.sort_unstable();
    steps[count.saturating_sub(1) / 2]
}

/// A replica's points before and after the one being judged.
type Around<'a> = (&'a [Point], &'a [Point]);

/// Whether `point` reads a counter that the better replica had already passed, or had yet to reach.
fn is_out_of_step(point: &Point, own: Around<'_>, theirs: Around<'_>) -> bool {
    let is_near = |other: &Point| other.time_ms.abs_diff(point.time_ms) <= MAX_LAG_MS;
    // With time reversed and values negated, a counter is still one, and ahead becomes behind.
    let is_behind = theirs.0.last().is_some_and(is_near) && {
        let past = |points: &[Point]| readings(point, points.iter().rev(), 1.0);
        is_old_reading(point.value, &past(own.0), &readings(point, own.1, 1.0), &past(theirs.0))
    };
    is_behind
        || theirs.1.first().is_some_and(is_near) && {
            let past = |points| readings(point, points, -1.0);
            let future = readings(point, own.0.iter().rev(), -1.0);
            is_old_reading(-point.value, &past(own.1), &future, &past(theirs.1))
        }
}

#[derive(Clone, Copy)]
struct Reading {
    distance_ms: u64,
    value: f64,
}

/// The values within the margin of `point`, from points that come nearest first.
fn readings<'a>(
    point: &Point,
    points: impl IntoIterator<Item = &'a Point>,
    sign: f64,
) -> Vec<Reading> {
    let values = points.into_iter().filter(|other| !other.is_stale).map(|other| Reading {
        distance_ms: other.time_ms.abs_diff(point.time_ms),
        value: other.value * sign,
    });
    values.take_while(|reading| reading.distance_ms <= MARGIN_MS as u64).collect()
}

/// Each list has the nearest reading first.
fn is_old_reading(value: f64, past: &[Reading], future: &[Reading], theirs: &[Reading]) -> bool {
    let Some(last) = theirs.first().filter(|last| last.distance_ms <= MAX_LAG_MS) else {
        return false;
    };
    let resets = |readings: &[Reading]| -> Vec<[Reading; 2]> {
        readings
            .windows(2)
            .map(|pair| [pair[0], pair[1]])
            .filter(|[b, a]| b.value < a.value)
            .collect()
    };
    let own = [&[Reading { distance_ms: 0, value }], past].concat();
    match (&resets(&own)[..], &resets(theirs)[..]) {
        // This replica saw a reset in the other's gap.
        ([[after, _]], []) if after.distance_ms <= last.distance_ms => false,
        // It has yet to see the reset that the other saw.
        ([], [[after, before]])
            if after.distance_ms <= MAX_LAG_MS && 2.0 * value > before.value + last.value =>
        {
            before.value > last.value
        }
        // Values that never meet are no readings of one counter.
        ([] | [_], [] | [_]) => {
            value < last.value
                && (theirs.iter().any(|earlier| earlier.value <= value)
                    || future.iter().any(|later| later.value >= last.value))
        }
        // What falls again and again is a gauge.
        _ => false,
    }
}

/// Takes replicas in order of preference, each in rising time.
pub fn merge(replicas: &[Vec<Point>]) -> Vec<Point> {
    let mut merged = Vec::new();
    for (rank, points) in replicas.iter().enumerate() {
        // How many points of each replica are no later than the one being judged.
        let mut passed = vec![0; replicas.len()];
        for (at, point) in points.iter().enumerate() {
            let (time_ms, mut is_shown) = (point.time_ms, true);
            // A stale marker ends the series only if no replica at all carries on.
            let rivals = if point.is_stale { replicas.len() } else { rank };
            for other in (0..rivals).filter(|&other| other != rank) {
                let (theirs, passed) = (&replicas[other], &mut passed[other]);
                *passed += theirs[*passed..].iter().take_while(|p| p.time_ms <= time_ms).count();
                let (before, after) = theirs.split_at(*passed);
                let interval = interval_ms(points, at) as u64;
                let within = |rival: Option<&Point>, reach: u64| {
                    rival.is_some_and(|p| !p.is_stale && p.time_ms.abs_diff(time_ms) < reach)
                };
                // A healthy replica's steps are under one and a half intervals.
                is_shown &= if point.is_stale {
                    !within(before.last(), interval * 3 / 2)
                } else {
                    !within(before.last(), interval) && !within(after.first(), interval / 2 + 1)
                };
            }
            let is_in_step = |other: usize| {
                let (own, theirs) = (points.split_at(at), replicas[other].split_at(passed[other]));
                !is_out_of_step(point, (own.0, &own.1[1..]), theirs)
            };
            is_shown = is_shown && (point.is_stale || (0..rank).all(is_in_step));
            merged.extend(is_shown.then_some(*point));
        }
    }
    merged.sort_by_key(|point| point.time_ms);
    merged.dedup_by_key(|point| point.time_ms);
    merged
}
