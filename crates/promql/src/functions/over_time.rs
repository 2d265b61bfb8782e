//! The `*_over_time` functions, `changes` and `resets`.

use itertools::Itertools;
use treering_eval::{
    OverTime,
    math::{Sum, WideSum},
};

use super::{Window, seconds};
use crate::{histogram::Total, syntax::Edges, values::Value};

/// The height that `integral` takes between two samples, by the number that a query gives for it.
#[derive(Clone, Copy)]
pub enum Quadrature {
    Earlier,
    Later,
    Mean,
}

impl Quadrature {
    pub fn numbered(number: f64) -> Option<Self> {
        [Self::Earlier, Self::Later, Self::Mean].into_iter().find(|rule| rule.number() == number)
    }

    pub fn number(self) -> f64 {
        f64::from(self as u8)
    }
}

impl Window<'_> {
    #[inline]
    pub(super) fn of_floats(&mut self, function: OverTime) -> Option<Value> {
        self.needs_floats(1)?;
        Some(function.apply(self.samples.floats).into())
    }

    pub(super) fn quantile(&mut self) -> Option<Value> {
        let value = self.of_floats(OverTime::Quantile(self.arguments[0]))?;
        self.notes.check_quantile(self.arguments[0]);
        Some(value)
    }

    /// The area under the floats, in their unit times seconds. NaN counts as 0.
    pub(super) fn integral(&mut self) -> Option<Value> {
        self.needs_floats(1)?;
        let rule = Quadrature::numbered(self.arguments[0]).unwrap_or(Quadrature::Mean);
        let heights =
            self.samples.floats.iter().map(|&value| if value.is_nan() { 0.0 } else { value });
        let widths = self.samples.times.array_windows().map(|[from, to]| seconds(to - from));
        // The halves are added apart, so that a small one is not lost beside a large one.
        let areas = heights.tuple_windows().zip(widths).flat_map(|((earlier, later), width)| {
            let halves = match rule {
                Quadrature::Earlier => [earlier; 2],
                Quadrature::Later => [later; 2],
                Quadrature::Mean => [earlier, later],
            };
            halves.map(|height| height / 2.0 * width)
        });
        Some(areas.collect::<Sum>().total().into())
    }

    /// The sum or the mean, of floats or of histograms.
    #[inline]
    pub(super) fn total(&mut self, function: OverTime) -> Option<Value> {
        self.unmixed()?;
        if !self.samples.skipped.is_empty() {
            let skipped = self.samples.skipped.iter().flat_map(|summary| summary.sum);
            let terms = self.samples.floats.iter().copied().chain(skipped);
            if function == OverTime::Sum {
                return Some(terms.collect::<Sum>().total().into());
            }
            let mut sum = WideSum::default();
            terms.for_each(|term| sum.add(term));
            return Some(sum.divided_by(self.count()).into());
        }
        let [first, rest @ ..] = self.samples.histograms else { return self.of_floats(function) };
        let mut total = Total::of(first);
        rest.iter().for_each(|histogram| total.append(histogram));
        total.finish(function == OverTime::Avg, self.metric, self.notes).map(Value::from)
    }

    pub(super) fn count(&self) -> f64 {
        (self.samples.len() + self.samples.skipped_count()) as f64
    }

    /// The time of the last float that `beats` all before it.
    pub(super) fn time_of(&mut self, beats: fn(f64, f64) -> bool) -> Option<Value> {
        self.needs_floats(1)?;
        let samples = self.samples.times.iter().zip(self.samples.floats);
        let best =
            samples.reduce(
                |best, next| {
                    if beats(*next.1, *best.1) || best.1.is_nan() { next } else { best }
                },
            );
        best.map(|(&time, _)| seconds(time).into())
    }

    pub(super) fn changes(&mut self) -> Option<Value> {
        self.count_pairs(|before, now| match (before, now) {
            (Value::Float(a), Value::Float(b)) => a != b && !(a.is_nan() && b.is_nan()),
            (Value::Histogram(a), Value::Histogram(b)) => a != b,
            _ => true,
        })
    }

    pub(super) fn resets(&mut self) -> Option<Value> {
        self.count_pairs(|before, now| match (before, now) {
            (Value::Float(before), Value::Float(now)) => now < before,
            (Value::Histogram(before), Value::Histogram(now)) => now.is_reset_since(before),
            _ => true,
        })
    }

    #[inline]
    fn count_pairs(&self, counts: impl Fn(&Value, &Value) -> bool) -> Option<Value> {
        let mut samples = self.samples;
        if self.edges == Edges::Anchored {
            samples.last().filter(|last| last.0 > self.start)?;
            let anchor = samples.between(i64::MIN, self.start).last();
            samples = samples.between(anchor.map_or(self.start, |anchor| anchor.0 - 1), self.end);
        }
        let count = if samples.histograms.is_empty() {
            samples.floats.array_windows().filter(|&&[a, b]| counts(&a.into(), &b.into())).count()
        } else {
            samples.iter().tuple_windows().filter(|(a, b)| counts(&a.1, &b.1)).count()
        };
        Some((count as f64).into())
    }
}
