//! Merges the replicas of an HA pair into one series.
//!
//! Replicas scrape at different instants and their clocks differ, so interleaving them would
//! double counts and show counters going back. The first replica by name is shown, and a later
//! one only fills its gaps. Each sample is judged by its neighbours within a margin alone, so
//! every query shows the same samples for the same time.
//!
//! A sample that might step a counter back, which `rate` takes for a reset, is left out: see
//! [`super::lag`].

use treering_core::{Error, Result};

use super::lag::{REACH_MS, hide_out_of_step};

/// How far beyond its range a query reads replicas.
pub const MARGIN_MS: i64 = REACH_MS;
/// The same for the series whose samples are too far apart to be judged within that.
pub const WIDE_MARGIN_MS: i64 = 2 * MAX_INTERVAL_MS;
/// An hour, and some jitter. No rule looks further than one and a half intervals.
const MAX_INTERVAL_MS: i64 = 3_900_000;
/// The interval at a sample is the median of this many steps on each side, if they are so near.
const STEPS_MEASURED: usize = 2;
const NEAR_MS: i64 = 300_000;
/// The least interval at a sample that has no neighbour so near.
const LONE_INTERVAL_MS: i64 = 200_000;

/// Each is compared with every other, with no pause.
const MAX_REPLICAS: usize = 1000;

#[derive(Clone, Copy, Debug)]
pub struct Point {
    pub time_ms: i64,
    /// Of a histogram, its count.
    pub value: f64,
    pub is_stale: bool,
    pub is_histogram: bool,
    /// It cannot be a reading of a counter.
    pub is_gauge: bool,
    pub index: usize,
}

/// The median of the steps around a point, among the points that are within `reach_ms` of it.
fn median_step_ms(points: &[Point], at: usize, reach_ms: i64) -> Option<i64> {
    let around =
        &points[at.saturating_sub(STEPS_MEASURED)..points.len().min(at + STEPS_MEASURED + 1)];
    let is_near = |point: &Point| (point.time_ms - points[at].time_ms).abs() <= reach_ms;
    let (mut steps, mut count) = ([0; 2 * STEPS_MEASURED], 0);
    for pair in around.windows(2).filter(|pair| pair.iter().all(is_near)) {
        steps[count] = pair[1].time_ms - pair[0].time_ms;
        count += 1;
    }
    steps[..count].sort_unstable();
    Some(steps[count.checked_sub(1)? / 2])
}

/// A lone point may be one of a slow series. Its interval is then sought within `reach_ms`.
fn interval_ms(points: &[Point], at: usize, reach_ms: i64) -> i64 {
    let slow = || median_step_ms(points, at, reach_ms).unwrap_or(0).max(LONE_INTERVAL_MS);
    median_step_ms(points, at, NEAR_MS).unwrap_or_else(slow)
}

pub struct Merged {
    pub points: Vec<Point>,
    /// The times of those that a wide margin may show to be no fillers of a gap.
    pub doubtful_ms: Vec<i64>,
}

/// Takes replicas in order of preference, each in rising time, and perhaps empty.
pub fn merge(replicas: &[Vec<Point>], has_wide_margin: bool) -> Result<Merged> {
    let ranks = Vec::from_iter((0..replicas.len()).filter(|&rank| !replicas[rank].is_empty()));
    if ranks.len() > MAX_REPLICAS {
        return Err(Error::Limit(format!(
            "a series has over {MAX_REPLICAS} replicas in this time: match on its replica label to see them apart"
        )));
    }
    let (reach_ms, mut doubtful_ms) =
        (if has_wide_margin { MAX_INTERVAL_MS } else { 0 }, Vec::new());
    let values = |points: &Vec<Point>| points.iter().filter(|own| !own.is_stale).copied().collect();
    let (mut merged, values) = (Vec::new(), replicas.iter().map(values).collect::<Vec<Vec<_>>>());
    let reaches = |early: usize, late: usize| {
        replicas[early][replicas[early].len() - 1].time_ms + WIDE_MARGIN_MS
            >= replicas[late][0].time_ms
    };
    for &rank in &ranks {
        let is_rival =
            |&other: &usize| other != rank && reaches(rank, other) && reaches(other, rank);
        // Each with how many of its points are no later than the one being judged.
        let mut rivals =
            Vec::from_iter(ranks.iter().copied().filter(is_rival).map(|other| (other, 0)));
        let (points, mut are_shown) = (&replicas[rank], Vec::new());
        for (at, point) in points.iter().enumerate() {
            let (time_ms, mut is_shown) = (point.time_ms, true);
            // A stale marker ends the series only if no replica at all carries on.
            let is_judged_by = |other: usize| point.is_stale || other < rank;
            for (other, passed) in rivals.iter_mut().take_while(|rival| is_judged_by(rival.0)) {
                let theirs = &replicas[*other];
                *passed += theirs[*passed..].iter().take_while(|p| p.time_ms <= time_ms).count();
                let (before, after) = theirs.split_at(*passed);
                let interval = interval_ms(points, at, reach_ms) as u64;
                let within = |rival: Option<&Point>, reach: u64| {
                    rival.is_some_and(|p| !p.is_stale && p.time_ms.abs_diff(time_ms) < reach)
                };
                // A healthy replica's steps are under one and a half intervals.
                is_shown &= if point.is_stale {
                    !within(before.last(), interval * 3 / 2)
                } else {
                    !within(before.last(), interval) && !within(after.first(), interval / 2 + 1)
                };
                if !is_shown {
                    break;
                }
            }
            if is_shown
                && is_judged_by(0)
                && !has_wide_margin
                && median_step_ms(points, at, NEAR_MS).is_none()
            {
                doubtful_ms.push(time_ms);
            }
            match point.is_stale {
                true => merged.extend(is_shown.then_some(*point)),
                false => are_shown.push(is_shown),
            }
        }
        for &(better, _) in rivals.iter().filter(|own| own.0 < rank && !values[own.0].is_empty()) {
            hide_out_of_step(&values[rank], &values[better], &mut are_shown);
        }
        merged.extend(values[rank].iter().zip(are_shown).filter(|own| own.1).map(|own| own.0));
    }
    merged.sort_by_key(|point| point.time_ms);
    merged.dedup_by_key(|point| point.time_ms);
    Ok(Merged { points: merged, doubtful_ms })
}
