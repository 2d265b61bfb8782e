//! How much a series changed: `rate`, `increase`, `delta` and their instant and exact-edged kin.

use std::{iter::zip, ops::Range, sync::Arc};

use treering_eval::{ABSENT, Grid};
use treering_metrics::{Ends, Rising};

use super::{Samples, Window, seconds};
use crate::{
    histogram::{Combined, Hint, Histogram, Incompatible},
    notes::Note,
    syntax::Edges,
    values::Value,
};

/// About a millisecond of work.
const MAX_RESETS_ADDED: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// Of a gauge.
    Delta,
    /// Of a counter, across its resets.
    Increase,
    /// The increase a second.
    Rate,
}

impl Change {
    fn is_counter(self) -> bool {
        self != Self::Delta
    }

    /// The column of a series of floats, from step `from` on. Its resets are found once, not once
    /// a window. If the windows hold very many, it stops early and returns the step to go on from.
    #[inline]
    pub fn column(
        self,
        samples: Samples<'_>,
        (ends, width): (Grid, i64),
        frames: &mut Frames,
        from: usize,
        out: &mut [f64],
    ) -> Option<usize> {
        let floats = samples.floats;
        let falls = |&[before, now]: &[f64; 2]| now < before;
        let mut resets = Vec::new();
        if self.is_counter() && !samples.never_falls {
            resets.extend(floats.array_windows().enumerate().filter(|x| falls(x.1)).map(|x| x.0));
        }
        let mut resets = resets.as_slice();
        let mut added = 0;
        let frames = frames.of(self, samples, ends, width);
        for (step, (Frame { first, last, reach, .. }, out)) in
            (from..).zip(frames[from..].iter().zip(&mut out[from..]))
        {
            let first = *first;
            let last = *last;
            if first == last {
                *out = ABSENT;
                continue;
            }
            let mut change = floats[last] - floats[first];
            if !resets.is_empty() {
                if added > MAX_RESETS_ADDED + floats.len() {
                    return Some(step);
                }
                resets = &resets[resets.partition_point(|&reset| reset < first)..];
                let lost = &resets[..resets.partition_point(|&reset| reset < last)];
                change = lost.iter().fold(change, |sum, &reset| sum + floats[reset]);
                added += lost.len();
            }
            *out = change * reach.factor(self, floats[first], change);
        }
        None
    }

    /// Adds to a column the changes of a sum of series that never fall, as if none were near zero.
    pub fn add_column_of_sum(
        self,
        sums: Samples<'_>,
        (ends, width): (Grid, i64),
        frames: &mut Frames,
        out: &mut [f64],
    ) {
        for (frame, out) in frames.of(self, sums, ends, width).iter().zip(out) {
            let change = sums.floats[frame.last] - sums.floats[frame.first];
            *out =
                if frame.first == frame.last { ABSENT } else { *out + change * frame.reach.whole };
        }
    }

    /// Adds what [`Self::add_column_of_sum`] overstates for one of those series, negated.
    #[inline]
    pub fn add_losses_near_zero(
        self,
        samples: Samples<'_>,
        (ends, width): (Grid, i64),
        frames: &mut Frames,
        out: &mut [f64],
    ) {
        let floats = samples.floats;
        // A reach is at most 1.1 gaps, so a window is near zero only if it starts below twice the largest rise.
        if floats[0] >= 2.0 * (floats[floats.len() - 1] - floats[0]) {
            return;
        }
        let rises = floats.array_windows().map(|[before, now]| now - before);
        let largest_rise =
            rises.fold(0.0, |largest, rise| if rise > largest { rise } else { largest });
        let near_zero = floats.partition_point(|&value| value < 2.0 * largest_rise);
        if near_zero == 0 {
            return;
        }
        for (frame, out) in frames.of(self, samples, ends, width).iter().zip(out) {
            if frame.first >= near_zero {
                break;
            } else if frame.first != frame.last {
                let first = floats[frame.first];
                let change = floats[frame.last] - first;
                *out += change * (frame.reach.factor(self, first, change) - frame.reach.whole);
            }
        }
    }
}

/// Finds the changes of many series that never fall from the ends of a window, with no other sample.
pub struct RisingRates {
    kind: Change,
    ends: Box<Ends>,
    factors: Vec<f64>,
    rates: Vec<f64>,
}

impl RisingRates {
    pub fn new(kind: Change) -> Self {
        Self { kind, ends: Box::default(), factors: Vec::new(), rates: Vec::new() }
    }

    /// Gives each series' labels' number, and its value in `(end - width, end]`, which may be absent.
    /// The values have the very bits that [`Change::column`] would give.
    pub fn at(&mut self, series: &Rising<'_>, end: i64, width: i32) -> (&[u32], &[f64]) {
        series.find_ends(end - i64::from(width), end, &mut self.ends);
        let kind = self.kind;
        let ends = &*self.ends;
        let reach = |frame: usize| {
            let before = ends.before_ms[frame];
            let after = ends.after_ms[frame];
            let sampled = width.wrapping_sub(before).wrapping_sub(after);
            let millis = [before.into(), sampled.into(), after.into(), width.into()];
            Reach::of(kind, millis, ends.gaps[frame].into())
        };
        self.factors.resize(ends.frame_count.min(ends.gaps.len()), 0.0);
        // This loop has no branch, and so divides for several frames at once.
        for (frame, factor) in self.factors.iter_mut().enumerate() {
            *factor = reach(frame).whole;
        }
        self.rates.resize(ends.series_count.min(ends.first.len()), 0.0);
        let mut start = 0;
        for (frame, &factor) in self.factors.iter().enumerate() {
            let end = usize::from(ends.series_ends[frame]);
            let series = std::mem::replace(&mut start, end)..end;
            let rates = &mut self.rates[series.clone()];
            if ends.gaps[frame] == 0 {
                rates.fill(ABSENT);
                continue;
            }
            let gaps = f64::from(ends.gaps[frame]);
            let values = zip(&ends.first[series.clone()], &ends.change[series]);
            let mut has_low = false;
            for (rate, (first, change)) in zip(&mut *rates, values.clone()) {
                *rate = change * factor;
                // A reach is at most 1.1 gaps, so only these can be near zero.
                has_low |= first * gaps < 3.0 * change;
            }
            if has_low {
                let reach = reach(frame);
                for (rate, (&first, &change)) in zip(rates, values) {
                    *rate = change * reach.factor(kind, first, change);
                }
            }
        }
        (&ends.labels_numbers[..self.rates.len()], &self.rates)
    }
}

/// What follows from a window's times alone. It has two samples unless `first` is `last`.
#[derive(Clone, Copy, Default)]
struct Frame {
    first: usize,
    last: usize,
    shape: Shape,
    reach: Reach,
}

/// The last series' frames. Its neighbours were often scraped with it, and can use them again.
#[derive(Default)]
pub struct Frames {
    windows: Option<(Change, [i64; 3], usize)>,
    times: Vec<i64>,
    frames: Vec<Frame>,
}

impl Frames {
    pub const STEP_BYTES: usize = size_of::<Frame>();

    #[inline]
    fn of(&mut self, kind: Change, samples: Samples<'_>, ends: Grid, width: i64) -> &[Frame] {
        let times = samples.times;
        let is_whole = samples.skipped.is_empty();
        let windows = is_whole.then_some((kind, [ends.start, ends.step, width], ends.len));
        let is_alike = is_whole && self.windows == windows;
        self.windows = windows;
        if ends.len == 1 {
            // The samples were read for this window, so finding its ends costs less than comparing all times.
            let later = times.iter().rev().take_while(|&&time| time > ends.start).count();
            let earlier =
                times.iter().take_while(|&&time| time <= ends.start.saturating_sub(width)).count();
            let last = self.frames.pop().filter(|_| is_alike).unwrap_or_default();
            self.frames.clear();
            let window = earlier..times.len() - later;
            self.frames.push(last.moved(kind, samples, window, (ends.start, width)));
        } else if !is_alike || self.times != times {
            times.clone_into(&mut self.times);
            self.frames.clear();
            let mut frame = Frame::default();
            for (window, end) in ends.windows(times, width).zip(ends.times()) {
                frame = frame.moved(kind, samples, window, (end, width));
                self.frames.push(frame);
            }
        }
        &self.frames
    }
}

impl Frame {
    #[inline(always)]
    fn moved(
        self,
        kind: Change,
        samples: Samples<'_>,
        window: Range<usize>,
        (end, width): (i64, i64),
    ) -> Self {
        if window.len() < 2 {
            return Self { first: 0, last: 0, ..self };
        }
        let mut shape = Shape::of(&samples.times[window.clone()], end - width, end);
        if !samples.skipped.is_empty() {
            shape.gaps += samples.skipped_between(end - width, end).skipped_count();
        }
        // With a steady scrape, one window is like the next, and the divisions can be kept.
        let reach = if shape == self.shape { self.reach } else { Reach::new(kind, shape) };
        Self { first: window.start, last: window.end - 1, shape, reach }
    }
}

/// Where a window's samples lie in it, in milliseconds.
#[derive(Clone, Copy, Default, PartialEq)]
struct Shape {
    before: i64,
    sampled: i64,
    after: i64,
    gaps: usize,
}

impl Shape {
    #[inline]
    fn of(times: &[i64], start: i64, end: i64) -> Self {
        let first = times[0];
        let gaps = times.len() - 1;
        Self { before: first - start, sampled: times[gaps] - first, after: end - times[gaps], gaps }
    }
}

/// How far a change is extrapolated, in seconds: to each edge of the window if the series seems
/// to go on there, and otherwise by half a gap.
#[derive(Clone, Copy, Default)]
struct Reach {
    width: f64,
    before: f64,
    sampled: f64,
    after: f64,
    /// The factor, unless a counter would have been negative.
    whole: f64,
}

impl Reach {
    #[inline]
    fn new(kind: Change, shape: Shape) -> Self {
        let Shape { before, sampled, after, gaps } = shape;
        let millis =
            [before as f64, sampled as f64, after as f64, (before + sampled + after) as f64];
        Self::of(kind, millis, gaps as f64)
    }

    /// From a [`Shape`] and its whole width, in milliseconds.
    #[inline(always)]
    fn of(kind: Change, [before, sampled, after, width]: [f64; 4], gaps: f64) -> Self {
        let sampled = sampled / 1e3;
        let gap = sampled / gaps;
        let reach = |edge: f64| if edge >= gap * 1.1 { gap / 2.0 } else { edge };
        let before = reach(before / 1e3);
        let after = reach(after / 1e3);
        let reach = Self { width: width / 1e3, before, sampled, after, whole: 0.0 };
        Self { whole: reach.factor_from(kind, before), ..reach }
    }

    #[inline(always)]
    fn factor_from(&self, kind: Change, before: f64) -> f64 {
        let factor = (self.sampled + before + self.after) / self.sampled;
        if kind == Change::Rate { factor / self.width } else { factor }
    }

    /// What to multiply the sampled change by. A counter is not extrapolated back below zero.
    #[inline]
    fn factor(&self, kind: Change, first: f64, change: f64) -> f64 {
        let near_zero = first * self.sampled < 2.0 * self.before * change;
        if near_zero && kind.is_counter() && change > 0.0 && first >= 0.0 {
            return self.factor_from(kind, self.before.min(self.sampled * (first / change)));
        }
        self.whole
    }
}

impl Window<'_> {
    pub fn change(&mut self, kind: Change) -> Option<Value> {
        self.unmixed()?;
        if self.edges != Edges::Plain {
            return self.exact_change(kind);
        }
        let Samples { histogram_times: times, histograms, .. } = self.samples;
        if histograms.is_empty() {
            let mut out = [ABSENT];
            let end = Grid::instant(self.end);
            let frames = &mut Frames::default();
            kind.column(self.samples, (end, self.end - self.start), frames, 0, &mut out);
            return Some(out[0].into());
        }
        let [first, second, ..] = histograms else { return None };
        // What came before an early reset does not matter, whatever its buckets were.
        let restarts = kind.is_counter() && second.is_reset_since(first);
        self.check_hints(kind, histograms);
        let counted = &histograms[usize::from(restarts)..];
        let mut change = Histogram::clone(counted.last()?);
        if kind.is_counter() {
            self.same_kind(counted)?;
            counted.iter().for_each(|histogram| change.reduce_schema(histogram.schema));
        }
        if !restarts {
            self.combined(change.subtract(first), "subtraction")?;
        }
        for [before, now] in counted.array_windows().filter(|_| kind.is_counter()) {
            if now.is_reset_since(before) {
                self.combined(change.add(before), "addition")?;
            }
        }
        let reach = Reach::new(kind, Shape::of(times, self.start, self.end));
        let factor = reach.factor(kind, first.count, change.count);
        Some(as_gauge(change.times(factor)))
    }

    /// The change between the last two samples.
    pub(super) fn last_change(&mut self, kind: Change) -> Option<Value> {
        let mut newest = self.samples.newest_first();
        let (end, now) = newest.next()?;
        let (start, before) = newest.next()?;
        let divisor = if kind == Change::Rate { seconds(end - start) } else { 1.0 };
        match (before, now) {
            (Value::Float(before), Value::Float(now)) => {
                let change = if kind.is_counter() && now < before { now } else { now - before };
                Some((change / divisor).into())
            }
            (Value::Histogram(before), Value::Histogram(now)) => {
                let mut change = Histogram::clone(&now);
                let restarts = kind.is_counter() && now.is_reset_since(&before);
                self.check_hints(kind, &[before.clone(), now]);
                if !restarts {
                    self.combined(change.subtract(&before), "subtraction")?;
                }
                Some(as_gauge(change.divided_by(divisor)))
            }
            _ => self.unmixed().and(None),
        }
    }

    /// The change between the values at the window's very edges, with nothing extrapolated.
    fn exact_change(&mut self, kind: Change) -> Option<Value> {
        let points = self.points_to_edges(kind)?;
        let divisor = if kind == Change::Rate { seconds(self.end - self.start) } else { 1.0 };
        let mut floats = Vec::new();
        let mut histograms = Vec::new();
        for (_, value) in points {
            match value {
                Value::Float(value) => floats.push(value),
                Value::Histogram(histogram) => histograms.push(histogram),
            }
        }
        if let [first, .., last] = floats[..] {
            let resets = floats.array_windows().filter(|[a, b]| kind.is_counter() && b < a);
            let lost = resets.fold(0.0, |lost, [before, _]| lost + before);
            return Some(((last - first + lost) / divisor).into());
        }
        self.check_hints(kind, &histograms);
        let mut change = Histogram::clone(histograms.last()?);
        self.combined(change.subtract(&histograms[0]), "subtraction")?;
        for [before, now] in histograms.array_windows().filter(|_| kind.is_counter()) {
            if !Arc::ptr_eq(before, now) && now.is_reset_since(before) {
                self.combined(change.add(before), "addition")?;
            }
        }
        Some(as_gauge(change.divided_by(divisor)))
    }

    /// The samples inside the window, between a point at its start and one at its end.
    pub fn points_to_edges(&mut self, kind: Change) -> Option<Vec<(i64, Value)>> {
        let samples = self.samples;
        let start = self.start;
        let end = self.end;
        let first = samples.first()?.0;
        let last = samples.last()?.0;
        if last <= start || first > end {
            return None;
        }
        let from = samples.between(i64::MIN, start).last().map_or(first, |sample| sample.0);
        let to = samples.between(end - 1, i64::MAX).first().map_or(last, |sample| sample.0);
        self.same_kind(samples.between(from - 1, to).histograms)?;
        let mut points = vec![(start, self.value_at(start, kind)?)];
        points.extend(samples.between(start, end - 1).iter());
        points.push((end, self.value_at(end, kind)?));
        // A reset across the start is already in the value interpolated there.
        if let [_, (_, Value::Histogram(second)), ..] = &mut points[..]
            && self.edges == Edges::Smoothed
            && from < start
        {
            Arc::make_mut(second).hint =
                if second.hint == Hint::Gauge { Hint::Gauge } else { Hint::NotReset };
        }
        Some(points)
    }

    /// The value at `time`: the last sample before it, or one interpolated if edges are smoothed.
    fn value_at(&mut self, time: i64, kind: Change) -> Option<Value> {
        let before = self.samples.between(i64::MIN, time).last();
        let after = self.samples.between(time, i64::MAX).first();
        let ((from, before), (to, after)) = match (before, after) {
            (Some(a), Some(b)) if self.edges == Edges::Smoothed && a.0 < time => (a, b),
            (before, after) => return before.or(after).map(|sample| sample.1),
        };
        let passed = (time - from) as f64;
        let gap = (to - from) as f64;
        match (before, after) {
            (Value::Float(before), Value::Float(after)) => {
                let before = if kind.is_counter() && after < before { 0.0 } else { before };
                Some((before + (after - before) * passed / gap).into())
            }
            (Value::Histogram(before), Value::Histogram(after)) => {
                let mut value = Histogram::clone(&after);
                self.same_kind(&[before.clone(), after.clone()])?;
                if kind.is_counter() && after.is_reset_since(&before) {
                    return Some(value.times(passed / gap).into());
                }
                self.combined(value.subtract(&before), "subtraction")?;
                value = value.times(passed / gap);
                self.combined(value.add(&before), "addition")?;
                Some(value.into())
            }
            _ => None,
        }
    }

    /// The value of a smoothed instant selector at the window's end.
    pub fn smoothed_value(&mut self) -> Option<Value> {
        self.unmixed()?;
        self.samples.first().filter(|first| first.0 <= self.end)?;
        let is_counter = self.samples.histograms.iter().any(|h| h.hint != Hint::Gauge);
        self.value_at(self.end, if is_counter { Change::Increase } else { Change::Delta })
    }

    fn check_hints(&mut self, kind: Change, histograms: &[Arc<Histogram>]) {
        let is_gauge = |histogram: &Arc<Histogram>| histogram.hint == Hint::Gauge;
        let mut ends = histograms.first().into_iter().chain(histograms.last());
        if kind.is_counter() && histograms.iter().any(is_gauge) {
            self.notes.add(Note::NotCounter(self.metric));
        } else if !kind.is_counter() && !ends.all(is_gauge) {
            self.notes.add(Note::NotGauge(self.metric));
        }
    }

    /// Nothing, with a warning, if some have custom buckets and others exponential ones.
    fn same_kind(&mut self, histograms: &[Arc<Histogram>]) -> Option<()> {
        if histograms.array_windows().any(|[a, b]| a.is_custom() != b.is_custom()) {
            return self.combined(Err(Incompatible), "");
        }
        Some(())
    }

    fn combined(&mut self, outcome: Result<Combined, Incompatible>, operation: &str) -> Option<()> {
        match outcome {
            Ok(Combined { reconciled: false }) => {}
            Ok(Combined { reconciled: true }) => self.notes.add(Note::Reconciled(operation)),
            Err(Incompatible) => self.notes.add(Note::MixedSchemas(self.metric)),
        }
        outcome.ok().map(drop)
    }
}

fn as_gauge(histogram: Histogram) -> Value {
    Histogram { hint: Hint::Gauge, ..histogram.compact() }.into()
}
