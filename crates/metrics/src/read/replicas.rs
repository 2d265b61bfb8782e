//! Merges the replicas of an HA pair into one series.
//!
//! Replicas scrape at different instants and their clocks differ, so interleaving them would
//! double counts and show counters going back. The first replica by name is shown, and a later
//! one only fills its gaps. Each sample is judged by its neighbours within a margin alone, so
//! every query shows the same samples for the same time.
//!
//! A sample that might step a counter back, which `rate` takes for a reset, is left out: see
//! [`super::lag`].

use itertools::Itertools;
use treering_core::{Error, Result, budget::give_way};

use super::lag::{REACH_MS, hide_out_of_step};
use crate::samples::{Millis, clock_ms};

/// How far beyond its range a query reads replicas.
pub const MARGIN_MS: i64 = REACH_MS;
/// An hour and a day, with some jitter. A series whose samples are too far apart for one margin is read
/// again with twice the next of these. No rule looks further than one and a half intervals.
const SLOW_INTERVALS_MS: [i64; 2] = [3_900_000, 90_000_000];
/// The interval at a sample is the median of this many steps on each side, if they are so near.
const STEPS_MEASURED: usize = 2;
const NEAR_MS: i64 = 300_000;
/// The interval at a sample that has no neighbour so near. A longer one must be borne out.
const LONE_INTERVAL_MS: i64 = 200_000;
/// Five minutes, with some jitter. A step up to this is no gap to a replica that scrapes seldom.
const PACED_MS: i64 = 315_000;
/// How much two steps of one interval may differ.
const JITTER_MS: i64 = 5000;
/// How long a healthy replica may take to send a sample.
const SENT_WITHIN_MS: i64 = 30_000;
/// How far a sender's clock may be behind a node's, if each is 90 s wrong.
const SKEW_MS: i64 = 180_000;

/// Each is compared with every other.
const MAX_REPLICAS: usize = 1000;
const TURN_POINTS: usize = 1024;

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

/// The steps around a point, among the points that are within a reach of it. It has at least one.
struct Steps {
    rising_ms: [i64; 2 * STEPS_MEASURED],
    count: usize,
    reach_ms: i64,
}

impl Steps {
    fn around(points: &[Point], at: usize, reach_ms: i64) -> Option<Self> {
        let around =
            &points[at.saturating_sub(STEPS_MEASURED)..points.len().min(at + STEPS_MEASURED + 1)];
        let is_near = |point: &Point| (point.time_ms - points[at].time_ms).abs() <= reach_ms;
        let (mut rising_ms, mut count) = ([0; 2 * STEPS_MEASURED], 0);
        for pair in around.windows(2).filter(|pair| pair.iter().all(is_near)) {
            rising_ms[count] = pair[1].time_ms - pair[0].time_ms;
            count += 1;
        }
        rising_ms[..count].sort_unstable();
        (count > 0).then_some(Self { rising_ms, count, reach_ms })
    }

    fn all_ms(&self) -> &[i64] {
        &self.rising_ms[..self.count]
    }

    fn median_ms(&self) -> i64 {
        self.rising_ms[(self.count - 1) / 2]
    }

    /// The interval by which their point is judged against one of another replica. Long steps may
    /// be a replica's outages, so they count only as far as the other's least step that recurs,
    /// and that most steps of both are multiples of.
    fn interval_ms(&self, theirs: &[Point], at: usize) -> i64 {
        let (own_ms, is_near) = (self.median_ms(), self.reach_ms == NEAR_MS);
        if is_near && own_ms <= LONE_INTERVAL_MS {
            return own_ms;
        }
        let other = Self::around(theirs, at, self.reach_ms);
        let their_ms = other.as_ref().map_or(&[][..], Self::all_ms);
        let recurs = |&&step: &&i64| {
            let all = || self.all_ms().iter().chain(their_ms);
            let multiples = all().filter(|&own| (own + JITTER_MS) % step.max(1) <= 2 * JITTER_MS);
            all().filter(|&own| (own - step).abs() <= JITTER_MS).count() > 1
                && 2 * multiples.count() > all().count()
        };
        let shared_ms = their_ms.iter().find(recurs).map_or(0, |&step| own_ms.min(step));
        LONE_INTERVAL_MS.max(if is_near { shared_ms } else { eager_ms(shared_ms) })
    }
}

/// Scrapes of up to five minutes should stay within PromQL's lookback, so their gaps are filled sooner.
fn eager_ms(interval_ms: i64) -> i64 {
    match interval_ms + JITTER_MS > PACED_MS {
        true => interval_ms,
        false => interval_ms.min(LONE_INTERVAL_MS),
    }
}

/// Another replica, as seen from a point.
struct Rival<'a> {
    points: &'a [Point],
    /// How many of them are no later than that.
    passed: usize,
    is_better: bool,
}

impl Rival<'_> {
    /// Its nearest points before and after, if they are of one kind, each with its distance and the interval.
    fn around(
        &self,
        point: &Point,
        steps: Option<&Steps>,
        is_stale: bool,
    ) -> [Option<(i64, i64)>; 2] {
        [self.passed.wrapping_sub(1), self.passed].map(|at| {
            let rival = self.points.get(at).filter(|rival| rival.is_stale == is_stale)?;
            let interval_ms =
                steps.map_or(LONE_INTERVAL_MS, |own| own.interval_ms(self.points, at));
            Some(((rival.time_ms - point.time_ms).abs(), interval_ms))
        })
    }
}

/// A healthy replica's steps are under one and a half intervals.
fn is_in_step((distance, interval): (i64, i64)) -> bool {
    distance < eager_ms(interval) * 3 / 2
}

/// Whether a better replica's next point comes so soon that it takes the place of one.
fn is_imminent((distance, interval): (i64, i64)) -> bool {
    distance <= eager_ms(interval) / 2
}

/// Whether a series goes on past a stale marker. If a label changed, the series must end just where
/// the first sample of its successor is shown.
fn carries_on(marker: &Point, steps: Option<&Steps>, rival: &Rival<'_>, now_ms: i64) -> bool {
    // The rival's values may be further apart than those of the marker's own replica.
    let theirs =
        rival.passed.checked_sub(1).and_then(|at| Steps::around(rival.points, at, NEAR_MS));
    let slower =
        theirs.as_ref().filter(|own| steps.is_some_and(|s| own.median_ms() > s.median_ms()));
    let [before, value] = rival.around(marker, slower.or(steps), false);
    let Some((distance, interval)) = before.filter(|&own| is_in_step(own)) else { return false };
    let [_, ending] = rival.around(marker, steps, true);
    match ending.filter(|&own| is_in_step(own)) {
        _ if distance == 0 => true,
        Some(ending) => rival.is_better && is_imminent(ending),
        None => {
            let due_ms = NEAR_MS.min(2 * interval + SENT_WITHIN_MS + SKEW_MS);
            let may_come = now_ms - marker.time_ms < due_ms;
            value.is_some_and(is_in_step) || may_come
        }
    }
}

/// Whether a better replica leaves no gap for a value.
fn is_covered(point: &Point, steps: Option<&Steps>, rival: &Rival<'_>) -> bool {
    let [before, after] = rival.around(point, steps, false);
    let is_one_step = |((before, interval), (after, _))| {
        interval >= LONE_INTERVAL_MS && before + after <= PACED_MS
    };
    before.is_some_and(|(distance, interval)| distance < interval)
        || after.is_some_and(is_imminent)
        || before.zip(after).is_some_and(is_one_step)
}

/// How far a series was read beyond its range, and what follows from that.
#[derive(Clone, Copy)]
pub struct Sight {
    pub margin_ms: i64,
    /// A lone sample from then on is taken for the first of a new series, unless another replica is known.
    young_ms: i64,
    now_ms: i64,
}

impl Sight {
    /// With the start of the latest epoch that was read. Just after that, a slow series looks like a new one.
    pub fn new(margin_ms: i64, epoch_ms: i64) -> Self {
        let now_ms = clock_ms();
        let young_ms = now_ms - NEAR_MS;
        let hides_past = margin_ms == MARGIN_MS && epoch_ms > young_ms - SLOW_INTERVALS_MS[0];
        Self { margin_ms, young_ms: if hides_past { i64::MAX } else { young_ms }, now_ms }
    }

    /// What is shown from then on may rest on the clock.
    pub fn recent_ms(self) -> i64 {
        self.now_ms - NEAR_MS
    }

    pub fn wider_margin_ms(self) -> Option<i64> {
        SLOW_INTERVALS_MS.map(|own| 2 * own).into_iter().find(|&own| own > self.margin_ms)
    }

    /// The distances within which an interval is sought, rising.
    fn reaches_ms(self) -> impl Iterator<Item = i64> {
        [NEAR_MS].into_iter().chain(SLOW_INTERVALS_MS).filter(move |own| 2 * own <= self.margin_ms)
    }

    /// `None` for a lone point, which may be one of a slower series.
    fn steps(self, points: &[Point], at: usize) -> Option<Steps> {
        self.reaches_ms().find_map(|reach_ms| Steps::around(points, at, reach_ms))
    }

    /// Whether the only replica in sight has a lone sample in `shown`, which one further away may hide.
    pub fn doubts(self, rising_ms: impl Iterator<Item = i64>, shown: Millis) -> bool {
        let reach_ms = self.reaches_ms().last().unwrap_or_default();
        let times = [i64::MIN].into_iter().chain(rising_ms).chain([i64::MAX]);
        self.wider_margin_ms().is_some()
            && times.tuple_windows().any(|(before, own, after)| {
                own.abs_diff(before).min(own.abs_diff(after)) > reach_ms as u64
                    && own < self.young_ms
                    && shown.contains(own)
            })
    }
}

pub struct Merged {
    pub points: Vec<Point>,
    /// The times of those that a wider margin may show to be no fillers of a gap.
    pub doubtful_ms: Vec<i64>,
}

/// Takes replicas in order of preference, each in rising time, and perhaps empty.
pub async fn merge(replicas: &[Vec<Point>], sight: Sight, is_counter: bool) -> Result<Merged> {
    let ranks = Vec::from_iter((0..replicas.len()).filter(|&rank| !replicas[rank].is_empty()));
    if ranks.len() > MAX_REPLICAS {
        return Err(Error::Limit(format!(
            "a series has over {MAX_REPLICAS} replicas in this time: match on its replica label to see them apart"
        )));
    }
    let (can_widen, mut doubtful_ms) = (sight.wider_margin_ms().is_some(), Vec::new());
    let values = |points: &Vec<Point>| points.iter().filter(|own| !own.is_stale).copied().collect();
    let (mut merged, values) = (Vec::new(), replicas.iter().map(values).collect::<Vec<Vec<_>>>());
    let reaches = |early: usize, late: usize| {
        replicas[early][replicas[early].len() - 1].time_ms + sight.margin_ms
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
                let rival = Rival { points: theirs, passed: *passed, is_better: *other < rank };
                let steps = sight.steps(points, at);
                is_shown = match point.is_stale {
                    true => !carries_on(point, steps.as_ref(), &rival, sight.now_ms),
                    false => !is_covered(point, steps.as_ref(), &rival),
                };
                if !is_shown {
                    break;
                }
            }
            if at % TURN_POINTS == TURN_POINTS - 1 {
                give_way().await;
            }
            if is_shown
                && can_widen
                && (is_judged_by(0) || time_ms < sight.young_ms)
                && sight.steps(points, at).is_none()
            {
                doubtful_ms.push(time_ms);
            }
            match point.is_stale {
                true => merged.extend(is_shown.then_some(*point)),
                false => are_shown.push(is_shown),
            }
        }
        for &(better, _) in rivals.iter().filter(|own| own.0 < rank && !values[own.0].is_empty()) {
            hide_out_of_step(&values[rank], &values[better], is_counter, &mut are_shown);
            if ranks.len() > 2 {
                give_way().await;
            }
        }
        merged.extend(values[rank].iter().zip(are_shown).filter(|own| own.1).map(|own| own.0));
    }
    merged.sort_by_key(|point| point.time_ms);
    merged.dedup_by_key(|point| point.time_ms);
    Ok(Merged { points: merged, doubtful_ms })
}
