//! Keeps a replica whose readings lag or lead from stepping a counter back at a switch.
//!
//! Two readings are in a known order if one replica made both, or if they are dated over
//! [`MAX_LAG_MS`] apart. The readings that fill a gap and are nearer than that to its edge make a
//! *stretch*. Where the lag can be measured, only those that its [`Order`] puts outside the gap are hidden.
//! Elsewhere only such are shown as lie in order between the readings on either side, so that they
//! add no fall but one that the better replica cannot have seen.

use std::ops::Range;

use itertools::Itertools;

use super::{align::Order, replicas::Point};

/// How far one replica's readings may lag behind another's. Two clocks can each be 90 s wrong.
const MAX_LAG_MS: i64 = 200_000;
/// A stretch is judged by the readings that are this near to all of it: enough for the longest, and
/// for a lag beyond each end.
pub const REACH_MS: i64 = 3 * MAX_LAG_MS;
/// What falls twice in this time is a gauge, unless something else shows it to be a counter.
const GAUGE_MS: i64 = 300_000;
/// What rises so often within reach is taken for a counter, whatever its name.
const COUNTER_RISES: usize = 8;
/// A distance is far if it is so many times what the replicas have risen.
const FAR_TRAVELS: f64 = 4.0;

pub fn names_counter(name: &str) -> bool {
    ["_total", "_count", "_sum", "_bucket"].iter().any(|suffix| name.ends_with(suffix))
}

/// Hides those of a replica's values that may be out of order with a better one's. Neither list has
/// stale markers.
pub fn hide_out_of_step(own: &[Point], theirs: &[Point], is_counter: bool, is_shown: &mut [bool]) {
    let mut start = 0;
    while let Some(at) = is_shown[start..].iter().position(|&is_shown| is_shown) {
        let next = theirs.partition_point(|other| other.time_ms <= own[start + at].time_ms);
        let [before, after] = [next.wrapping_sub(1), next].map(|at| theirs.get(at));
        let first_ms = before.map_or(i64::MIN, |edge| edge.time_ms);
        let last_ms = after.map_or(i64::MAX, |edge| edge.time_ms);
        let mut judge = |first_ms, last_ms, switches| {
            Stretch::new(own, theirs, first_ms..last_ms, switches).judge(is_counter, is_shown);
        };
        if last_ms.saturating_sub(first_ms) <= 2 * MAX_LAG_MS {
            judge(first_ms, last_ms, [true, true]);
        } else {
            before.inspect(|_| judge(first_ms, first_ms + MAX_LAG_MS + 1, [true, false]));
            after.inspect(|_| judge(last_ms - MAX_LAG_MS - 1, last_ms, [false, true]));
        }
        start = own.partition_point(|point| point.time_ms < last_ms);
    }
}

/// The points after one time and before another.
fn between(points: &[Point], first_ms: i64, last_ms: i64) -> Range<usize> {
    let end = points.partition_point(|point| point.time_ms < last_ms);
    points[..end].partition_point(|point| point.time_ms <= first_ms)..end
}

fn falls(points: &[Point]) -> impl Iterator<Item = &[Point]> {
    points.windows(2).filter(|pair| pair[1].value < pair[0].value)
}

fn rises(points: &[Point]) -> impl Iterator<Item = f64> {
    points.windows(2).map(|pair| pair[1].value - pair[0].value).filter(|&rise| rise > 0.0)
}

fn falls_twice(points: &[Point]) -> bool {
    falls(points).tuple_windows().any(|(one, next)| next[1].time_ms - one[1].time_ms <= GAUGE_MS)
}

struct Stretch<'a> {
    /// Without its ends.
    time_ms: Range<i64>,
    /// Whether each end is a reading of the better replica.
    switches: [bool; 2],
    /// Its positions in the whole of its replica.
    positions: Range<usize>,
    points: &'a [Point],
    /// All that is within reach.
    own: &'a [Point],
    theirs: &'a [Point],
}

/// A point as seen from an end of a stretch. After the stretch values are negated, since with time
/// reversed as well, a counter is still one.
#[derive(Clone, Copy)]
struct Reading {
    distance_ms: i64,
    value: f64,
}

/// What comes before a stretch, or after it with time reversed.
struct Side {
    /// The reading that is shown beside the stretch. It is minus infinity if none is within reach.
    bound: f64,
    /// No reset came so shortly before `bound` that the stretch may be from before it.
    is_settled: bool,
    /// One did, and the stretch's replica had not seen it when the stretch began.
    has_unseen_reset: bool,
    /// A reading just before the stretch that surely belongs with `bound`, so that a fall from it is
    /// a reset that is yet to be shown.
    lead: Option<f64>,
}

impl<'a> Stretch<'a> {
    fn new(own: &'a [Point], theirs: &'a [Point], time: Range<i64>, switches: [bool; 2]) -> Self {
        let near =
            |all: &'a [Point]| &all[between(all, time.end - REACH_MS, time.start + REACH_MS)];
        let positions = between(own, time.start, time.end);
        let (points, own, theirs) = (&own[positions.clone()], near(own), near(theirs));
        Self { time_ms: time, switches, positions, points, own, theirs }
    }

    fn judge(&self, is_counter: bool, is_shown: &mut [bool]) {
        let is_shown = &mut is_shown[self.positions.clone()];
        if !is_shown.contains(&true) || !is_counter && (self.is_flag() || self.has_spike()) {
            return;
        }
        if let Some(order) = self.order() {
            let [after, before] = self.switches;
            let first_ms = if after { order.first_after_ms(self.time_ms.start) } else { i64::MIN };
            let end_ms = if before { order.first_after_ms(self.time_ms.end) } else { i64::MAX };
            for (is_shown, point) in is_shown.iter_mut().zip(self.points) {
                *is_shown &= (first_ms..end_ms).contains(&point.time_ms);
            }
            return;
        }
        let is_histogram = self.points.iter().any(|point| point.is_histogram);
        let is_counter = is_counter || is_histogram;
        // Many gauges are named like counters, so the samples must agree.
        let dips = if is_histogram { 0 } else { self.dips() };
        let restarts = is_histogram || dips == 0 && self.is_busy();
        if dips > 1 && !is_counter
            || self.is_gauge(is_counter, restarts)
            || self.are_unrelated(is_counter)
        {
            return;
        }
        let (before, after) = (self.side(false), self.side(true));
        let is_settled = before.is_settled && after.is_settled;
        // Between resets that are this close, no value tells to which run it belongs. Nor does it beside
        // one reset, if the better replica may have missed another.
        let blurs = |all: &'a [Point]| {
            falls_twice(self.near(all))
                || is_counter && restarts && !is_settled && falls(all).next().is_some()
        };
        if blurs(self.own) || blurs(self.theirs) {
            return is_shown.fill(false);
        }
        let (low, high) = (before.bound, -after.bound);
        let values = self.points.iter().map(|point| point.value);
        let values = before.lead.into_iter().chain(values).chain(after.lead.map(|value| -value));
        let values = Vec::from_iter(values);
        let runs = Vec::from_iter(values.chunk_by(|a, b| a <= b));
        let last = runs.len() - 1;

        let follows = |value: f64| value >= low && !before.has_unseen_reset;
        let precedes = |value: f64| value <= high && !after.has_unseen_reset;
        let count = |is_in: &dyn Fn(f64) -> bool| values.iter().filter(|&&own| is_in(own)).count();
        let is_early = count(&follows) > count(&precedes);
        let is_in_order = |run: usize, value: f64| match (last, low <= high) {
            // With an open end, a value from the wrong side of a reset would lie between the bounds.
            (0, true) if high == f64::INFINITY => follows(value),
            (0, true) if low == f64::NEG_INFINITY => precedes(value),
            (0, true) => (low..=high).contains(&value),
            (0, false) if is_early => follows(value),
            (0, false) => precedes(value),
            // The better replica may have seen this reset, so the bounds decide which side is shown.
            (_, true) if !is_settled => {
                run == if before.is_settled { 0 } else { last } && (low..=high).contains(&value)
            }
            _ if run == 0 => follows(value),
            _ if run == last => precedes(value),
            _ => is_settled,
        };
        let verdicts = runs
            .iter()
            .enumerate()
            .flat_map(|(run, values)| values.iter().map(move |&value| is_in_order(run, value)));
        let verdicts = verdicts.skip(usize::from(before.lead.is_some()));
        is_shown.iter_mut().zip(verdicts).for_each(|(is_shown, verdict)| *is_shown &= verdict);
    }

    /// As `up` is. Were it a counter, a fall too many would add only 1 to its increase.
    fn is_flag(&self) -> bool {
        let is_flag = |point: &Point| !point.is_histogram && [0.0, 1.0].contains(&point.value);
        self.own.iter().chain(self.theirs).all(is_flag)
    }

    /// Whether one reading stands above equal ones. The other replica may well miss that, so only a wrong lag fits.
    fn has_spike(&self) -> bool {
        let is_spike = |own: &[Point]| {
            let [up_ms, down_ms] = [0, 1].map(|at| own[at + 1].time_ms - own[at].time_ms);
            let has_gap = 2 * up_ms.max(down_ms) > 3 * up_ms.min(down_ms);
            own[0].value == own[2].value
                && own[1].value > own[0].value
                && !own[1].is_histogram
                && !has_gap
        };
        self.own.windows(3).chain(self.theirs.windows(3)).any(is_spike)
    }

    /// The far edge of a long gap is left to the stretch that lies there.
    fn order(&self) -> Option<Order<'a>> {
        let first_ms = if self.switches[0] { i64::MIN } else { self.time_ms.start };
        let last_ms = if self.switches[1] { i64::MAX } else { self.time_ms.end };
        let theirs = &self.theirs[between(self.theirs, first_ms, last_ms)];
        let is_gauge = self.own.iter().chain(theirs).any(|point| point.is_gauge);
        if is_gauge { None } else { Order::find(self.own, theirs, MAX_LAG_MS) }
    }

    fn side(&self, is_after: bool) -> Side {
        let (end_ms, sign) =
            if is_after { (self.time_ms.end, -1) } else { (self.time_ms.start, 1) };
        let readings = |points: &[Point]| {
            let all = points.iter().map(|point| Reading {
                distance_ms: (end_ms - point.time_ms) * sign,
                value: point.value * sign as f64,
            });
            let mut beyond = Vec::from_iter(all.filter(|reading| reading.distance_ms >= 0));
            beyond.sort_by_key(|reading| reading.distance_ms);
            beyond
        };
        let (own, theirs) = (readings(self.own), readings(self.theirs));
        if !self.switches[usize::from(is_after)] {
            let nearest = own.first().into_iter().chain(theirs.first());
            let lead = nearest.min_by_key(|reading| reading.distance_ms).map(|own| own.value);
            let bound = lead.unwrap_or(f64::NEG_INFINITY);
            return Side { bound, is_settled: true, has_unseen_reset: false, lead };
        }
        let rise = theirs.chunk_by(|a, b| a.value >= b.value).next().expect("it ends at a reading");
        let (bound, rise_ms) = (rise[0].value, rise[rise.len() - 1].distance_ms);
        let is_settled = rise_ms >= MAX_LAG_MS;
        let was_higher = |own: &Reading| own.distance_ms > MAX_LAG_MS && own.value > bound;
        let has_reset = !is_settled && (rise.len() < theirs.len() || own.iter().any(was_higher));
        let first = if is_after { self.points.last() } else { self.points.first() };
        let seen = first.map(|point| point.value * sign as f64).into_iter();
        let is_seen = !seen.chain(own.iter().map(|own| own.value)).is_sorted_by(|a, b| a >= b);
        let lead = own.first().filter(|own| rise_ms >= own.distance_ms + MAX_LAG_MS);
        let (has_unseen_reset, lead) = (has_reset && !is_seen, lead.map(|own| own.value));
        Side { bound, is_settled, has_unseen_reset, lead }
    }

    fn near(&self, all: &'a [Point]) -> &'a [Point] {
        &all[between(all, self.time_ms.start - GAUGE_MS, self.time_ms.end + GAUGE_MS)]
    }

    /// The most falls of one replica that are unlike a reset.
    fn dips(&self) -> usize {
        let risen: f64 = rises(self.own).chain(rises(self.theirs)).sum();
        let is_reset =
            |from: f64, to: f64| to >= 0.0 && (2.0 * to < from || from - to > FAR_TRAVELS * risen);
        let dips = |all| falls(all).filter(|own| !is_reset(own[0].value, own[1].value)).count();
        dips(self.own).max(dips(self.theirs))
    }

    /// Whether it rises more often than it stands still.
    fn is_busy(&self) -> bool {
        let steps = self.own.windows(2).chain(self.theirs.windows(2));
        let stays = steps.filter(|pair| pair[0].value == pair[1].value).count();
        rises(self.own).chain(rises(self.theirs)).count() > stays
    }

    fn is_gauge(&self, is_counter: bool, restarts: bool) -> bool {
        [self.own, self.theirs].into_iter().map(|all| self.near(all)).any(|near| {
            let seldom_falls = || falls(near).count() <= 2 && rises(near).count() * 2 > near.len();
            near.iter().any(|point| point.is_gauge)
                || falls_twice(near) && !(restarts && (is_counter || seldom_falls()))
        })
    }

    /// Whether one replica stays above the other for longer than a lag or a reset can explain, or far
    /// above it while nothing shows that they read a counter.
    fn are_unrelated(&self, is_counter: bool) -> bool {
        let most_rises = rises(self.own).count().max(rises(self.theirs).count());
        let may_count = is_counter || most_rises >= COUNTER_RISES;
        let stays_above = |high: &[Point], low: &[Point]| {
            let (high_last, low_last) = (high[high.len() - 1], low[low.len() - 1]);
            let overlap_ms =
                (low_last.time_ms - high[0].time_ms).min(high_last.time_ms - low[0].time_ms);
            let travel = (high_last.value - high[0].value).max(low_last.value - low[0].value);
            let is_far = high[0].value - low_last.value > FAR_TRAVELS * travel;
            [high, low].iter().all(|points| points.is_sorted_by_key(|point| point.value))
                && high[0].value > low_last.value
                && (overlap_ms > MAX_LAG_MS || overlap_ms >= 0 && is_far && !may_count)
        };
        stays_above(self.own, self.theirs) || stays_above(self.theirs, self.own)
    }
}
