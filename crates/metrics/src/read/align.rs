//! Measures how far one replica's readings lag behind another's, from the times that both cover.
//!
//! A lag *fits* if, with it taken off and the readings interleaved, each fall is the only one in a
//! falling step of one replica, and the other fell there too or had a gap. So a replica saw every
//! fall in its own samples. Leaving readings out never adds a fall, so whatever is shown in that order
//! has none that a switch made up. That holds for any name, any number of resets, and gauges too.
//!
//! The argument needs only that each replica's own order is kept. So where jitter or drift keeps
//! changing which replica scrapes first, readings that are close together go by their values.

use super::replicas::Point;

/// Bounds the work for replicas that scrape very often.
const MIN_STEP_MS: i64 = 1000;
/// A step of up to one and a half of these is no gap.
const MIN_INTERVAL_MS: i64 = 250;
/// How far jitter and drift may move a reading within reach. It spans the least step.
const SLACK_MS: i64 = 1000;
/// Slower scrapes have too few readings within reach to tell a fit with slack from chance.
const MAX_STEP_WITH_SLACK_MS: i64 = 6000;
/// Any lag fits under which the replicas never meet, so this many steps must hold a reading of the other.
const MIN_SHARED_STEPS: usize = 4;
/// Readings that go by their values fit by chance more often.
const MIN_SHARED_STEPS_WITH_SLACK: usize = 32;

const THEIRS: usize = 0;
const OWN: usize = 1;

/// A way to interleave two replicas.
#[derive(Clone, Copy)]
pub struct Order<'a> {
    replicas: [&'a [Point]; 2],
    /// Of the second.
    lag_ms: i64,
    /// Readings that are nearer to each other than this go by their values.
    slack_ms: i64,
    /// A longer step is a gap.
    usual_ms: i64,
}

struct Fit {
    falls: usize,
    /// The steps that hold a reading of the other replica, and no fall.
    shared: usize,
}

impl<'a> Order<'a> {
    /// If the readings tell the lag of `own` to within a step and the slack, or it cannot matter.
    pub fn find(own: &'a [Point], theirs: &'a [Point], most_ms: i64) -> Option<Self> {
        let mut steps =
            Vec::from_iter(own.windows(2).map(|pair| pair[1].time_ms - pair[0].time_ms));
        let middle = steps.len().checked_sub(1)? / 2;
        let interval_ms = MIN_INTERVAL_MS.max(*steps.select_nth_unstable(middle).1);
        let (step_ms, usual_ms) = (MIN_STEP_MS.max(interval_ms), interval_ms * 3 / 2);
        let by_time = Self { replicas: [theirs, own], lag_ms: 0, slack_ms: 0, usual_ms };
        let together_ms = own[0].time_ms - theirs.first()?.time_ms;
        // Halfway between the other's, readings that keep one pace are in order, if lags can be tried a step apart.
        if interval_ms + MIN_INTERVAL_MS > step_ms
            && let Some(order) = by_time.seek(together_ms + step_ms / 2, step_ms, most_ms)
        {
            return Some(order);
        }
        let with_slack = Self { slack_ms: SLACK_MS, ..by_time };
        (step_ms <= MAX_STEP_WITH_SLACK_MS)
            .then(|| with_slack.seek(together_ms, step_ms, most_ms))?
    }

    /// Tries no lag, and those that are whole steps from a phase.
    fn seek(self, phase_ms: i64, step_ms: i64, most_ms: i64) -> Option<Self> {
        let (order, own) = (|lag_ms| Self { lag_ms, ..self }, self.replicas[OWN]);
        let most_steps = most_ms / step_ms + 1;
        let lags =
            (-most_steps..=most_steps).map(|steps| phase_ms.rem_euclid(step_ms) + steps * step_ms);
        let fit = |lag_ms| order(lag_ms).fit();
        let least = if self.slack_ms > 0 { MIN_SHARED_STEPS_WITH_SLACK } else { MIN_SHARED_STEPS };
        let is_borne_out = |&lag_ms: &i64| fit(lag_ms).is_some_and(|fit| fit.shared >= least);
        // If one replica saw every fall, none is shown twice, whatever the lag.
        let own_falls = own.windows(2).filter(|pair| pair[1].value < pair[0].value).count();
        if fit(0).is_some_and(|fit| fit.shared > 0 && fit.falls == own_falls) {
            return Some(order(0));
        }
        let spread_ms = step_ms + 2 * self.slack_ms;
        // What repeats itself exactly fits several lags, and clocks are usually right.
        let lag_ms = if is_borne_out(&0) {
            0
        } else {
            let mut lags =
                lags.filter(|own| own.abs() <= most_ms + step_ms / 2).filter(is_borne_out);
            let first_ms = lags.next()?;
            lags.all(|other_ms| other_ms - first_ms <= spread_ms).then_some(first_ms)?
        };
        let is_alone = |side: &i64| fit(lag_ms + side * (spread_ms + step_ms)).is_none();
        [-1, 1].iter().all(is_alone).then(|| order(lag_ms))
    }

    /// The time of the first reading of `own` that comes after the other replica's of a time.
    pub fn first_after_ms(self, their_ms: i64) -> i64 {
        let mut later = self.readings().skip_while(|own| own.0 == OWN || own.1.time_ms < their_ms);
        later.find(|own| own.0 == OWN).map_or(i64::MAX, |own| own.1.time_ms)
    }

    fn readings(self) -> impl Iterator<Item = (usize, &'a Point)> {
        let (mut rest, mut last) = (self.replicas, f64::NEG_INFINITY);
        std::iter::from_fn(move || {
            let is_own = match rest {
                [[theirs, ..], [own, ..]] => {
                    let ahead_ms = theirs.time_ms - (own.time_ms - self.lag_ms);
                    let rank = |point: &Point| (point.value < last, point.value);
                    match ahead_ms.abs() < self.slack_ms && own.value != theirs.value {
                        true => rank(own) < rank(theirs),
                        false => ahead_ms > 0,
                    }
                }
                [theirs, _] => theirs.is_empty(),
            };
            let replica = if is_own { OWN } else { THEIRS };
            let point = rest[replica].split_off_first()?;
            last = point.value;
            Some((replica, point))
        })
    }

    fn fit(self) -> Option<Fit> {
        // Each replica's latest reading, with the number of falls until then.
        let mut latest = [None::<(i64, f64, usize)>; 2];
        let (mut last, mut falls, mut seen, mut shared) = ((f64::NEG_INFINITY, OWN), 0, 0, 0);
        for (replica, &Point { time_ms, value, .. }) in self.readings() {
            let (last_value, last_replica) = std::mem::replace(&mut last, (value, replica));
            falls += usize::from(value < last_value);
            if seen + 1 < falls {
                return None;
            }
            if let Some((before_ms, before, then)) =
                latest[replica].replace((time_ms, value, falls))
            {
                let is_gap = time_ms - before_ms > self.usual_ms;
                if value < before && then + 1 == falls {
                    seen = falls;
                } else if then < falls && !is_gap {
                    return None;
                }
                shared += usize::from(!is_gap && then == falls && last_replica != replica);
            }
        }
        (seen == falls).then_some(Fit { falls, shared })
    }
}
