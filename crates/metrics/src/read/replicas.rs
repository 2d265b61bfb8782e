//! Merges the replicas of an HA pair into one series.
//!
//! Replicas scrape at different instants and their clocks differ, so interleaving them would
//! double counts and show counters going back. The first replica by name is shown, and a later
//! one only fills its gaps. Each sample is judged by its neighbours within [`MARGIN_MS`] alone, so
//! every query shows the same samples for the same time.
//!
//! A sample that might step a counter back, which `rate` takes for a reset, is left out: see
//! [`super::lag`].

use super::lag::{REACH_MS, hide_out_of_step};

/// How far beyond its range a query reads replicas.
pub const MARGIN_MS: i64 = REACH_MS;
/// No rule on intervals looks further than one and a half of them.
const MAX_INTERVAL_MS: i64 = 200_000;
/// The interval at a sample is the median of this many steps on each side, if they are so near.
const STEPS_MEASURED: usize = 2;
const MEASURED_MS: u64 = 300_000;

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

fn interval_ms(points: &[Point], at: usize) -> i64 {
    let around =
        &points[at.saturating_sub(STEPS_MEASURED)..points.len().min(at + STEPS_MEASURED + 1)];
    let is_near = |point: &Point| point.time_ms.abs_diff(points[at].time_ms) <= MEASURED_MS;
    let (mut steps, mut count) = ([MAX_INTERVAL_MS; 2 * STEPS_MEASURED], 0);
    for pair in around.windows(2).filter(|pair| pair.iter().all(is_near)) {
        steps[count] = (pair[1].time_ms - pair[0].time_ms).min(MAX_INTERVAL_MS);
        count += 1;
    }
    steps.sort_unstable();
    steps[count.saturating_sub(1) / 2]
}

/// Takes replicas in order of preference, each in rising time.
pub fn merge(replicas: &[Vec<Point>]) -> Vec<Point> {
    let values = |points: &Vec<Point>| points.iter().filter(|own| !own.is_stale).copied().collect();
    let (mut merged, values) = (Vec::new(), replicas.iter().map(values).collect::<Vec<Vec<_>>>());
    for (rank, points) in replicas.iter().enumerate() {
        // How many points of each replica are no later than the one being judged.
        let (mut passed, mut are_shown) = (vec![0; replicas.len()], Vec::new());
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
            match point.is_stale {
                true => merged.extend(is_shown.then_some(*point)),
                false => are_shown.push(is_shown),
            }
        }
        for better in &values[..rank] {
            hide_out_of_step(&values[rank], better, &mut are_shown);
        }
        merged.extend(values[rank].iter().zip(are_shown).filter(|own| own.1).map(|own| own.0));
    }
    merged.sort_by_key(|point| point.time_ms);
    merged.dedup_by_key(|point| point.time_ms);
    merged
}
