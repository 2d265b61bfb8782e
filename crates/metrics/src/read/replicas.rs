//! Merges the replicas of an HA pair into one series.
//!
//! Replicas scrape at different instants and their clocks differ, so interleaving them would
//! double counts and show counters going back. The merge follows one replica for as long as it
//! has no gap, and then moves to another.

/// Assumed when no replica has two samples in the range.
const DEFAULT_INTERVAL_MS: i64 = 60_000;
/// The interval is the median of the first so many steps of each replica.
const STEPS_MEASURED: usize = 15;

#[derive(Clone, Copy, Debug)]
pub struct Point {
    pub time_ms: i64,
    pub is_stale: bool,
    pub is_histogram: bool,
    pub index: usize,
}

fn interval_ms(replicas: &[Vec<Point>]) -> i64 {
    let pairs = replicas.iter().flat_map(|points| points.windows(2).take(STEPS_MEASURED));
    let mut steps: Vec<_> = pairs.map(|p| p[1].time_ms.saturating_sub(p[0].time_ms)).collect();
    steps.sort_unstable();
    steps.get(steps.len().saturating_sub(1) / 2).copied().unwrap_or(DEFAULT_INTERVAL_MS)
}

/// Takes replicas in order of preference, each in rising time.
pub fn merge(replicas: &[Vec<Point>]) -> Vec<Point> {
    let interval = interval_ms(replicas);
    let gap = interval.saturating_add(interval / 2);
    let mut rests: Vec<_> = replicas.iter().map(Vec::as_slice).collect();
    let mut merged = Vec::<Point>::new();
    let mut current = 0;
    loop {
        let last = merged.last().copied();
        if let Some(last) = last {
            for (replica, rest) in rests.iter_mut().enumerate() {
                // Another replica's sample this close may have been taken earlier, by its clock.
                let margin = if replica == current || last.is_stale { 0 } else { interval / 2 };
                let useless = |point: &Point| {
                    point.time_ms <= last.time_ms
                        || (point.time_ms <= last.time_ms.saturating_add(margin) && !point.is_stale)
                        || (point.is_stale && last.is_stale)
                };
                while rest.first().is_some_and(useless) {
                    *rest = &rest[1..];
                }
            }
        }
        let heads =
            || (0..).zip(&rests).filter_map(|(replica, rest)| Some((replica, *rest.first()?)));
        let live = || heads().filter(|(_, point)| !point.is_stale);
        let Some(earliest) = heads().min_by_key(|(_, point)| point.time_ms) else { return merged };
        // The next sample is due by this time. Half an interval allows for jitter.
        let due_ms = match last {
            Some(last) if !last.is_stale => last.time_ms.saturating_add(gap),
            _ => earliest.1.time_ms.saturating_add(interval - 1),
        };
        let on_time = || live().filter(|(_, point)| point.time_ms <= due_ms);
        let (replica, point) = (on_time().find(|(replica, _)| *replica == current))
            .or_else(|| on_time().next())
            // No replica carries on, so a stale marker, if it comes first, does end the series.
            .unwrap_or(earliest);
        merged.push(point);
        current = replica;
    }
}
