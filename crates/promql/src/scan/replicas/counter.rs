//! Joins the readings of several replicas into one counter, for the functions that look for resets.
//!
//! Replicas' clocks may differ, so a reading that is dated later may be the older one. Only the
//! readings of one replica are in a known order. So across a switch the counter is reset only if the
//! new replica saw that itself, and it rises by no more than either replica saw around the switch.
//! If the clocks agree, that is the difference between the two readings.

use std::sync::Arc;

use crate::{
    functions::Samples,
    histogram::{Hint, Histogram},
    values::Value,
};

/// How far two clocks differ if each is 90 s wrong, which is as much as Treering allows for.
pub const MAX_SKEW_MS: i64 = 180_000;

/// A sample that follows one of another replica.
pub struct Switch {
    /// Its position among the samples that are read.
    at: usize,
    /// The last reading of its own replica before the switch, with its time.
    earlier: Option<(i64, Value)>,
    /// The first reading of the other replica after the switch.
    later: Option<Value>,
}

impl Switch {
    /// Takes the two replicas' samples, each with the time of the one beside the switch, and how much
    /// later than that the new one is dated.
    pub fn new(
        at: usize,
        (old, old_ms): (Samples<'_>, i64),
        (new, new_ms): (Samples<'_>, i64),
        later_ms: i64,
    ) -> Self {
        let later = old.between(old_ms.max(new_ms - 1), i64::MAX).first().map(|own| own.1);
        let earlier = new.between(i64::MIN, old_ms.min(new_ms - 1)).last();
        Self { at, earlier: earlier.map(|(time, own)| (time + later_ms, own)), later }
    }

    fn earlier<R: Reading>(&self) -> Option<(i64, &R)> {
        self.earlier.as_ref().and_then(|(time, own)| Some((*time, R::of(own)?)))
    }

    /// The least of the replicas' own steps around it that are no resets.
    fn bound<'a, R: Reading>(&'a self, [before, now]: [&'a R; 2]) -> Option<[&'a R; 2]> {
        let later = self.later.as_ref().and_then(R::of);
        let steps = [self.earlier().map(|own| [own.1, now]), later.map(|own| [before, own])];
        let rises = steps.into_iter().flatten().filter(|[from, to]| !to.is_reset_since(from));
        rises.min_by(|one, other| size(*one).total_cmp(&size(*other)))
    }

    /// Whether its two readings are in order as they are, which they mostly are if clocks agree.
    pub fn is_in_order(&self, floats: &[f64]) -> bool {
        let step @ [before, now] = [&floats[self.at - 1], &floats[self.at]];
        !now.is_reset_since(before) && self.bound(step).is_some_and(|own| size(step) <= size(own))
    }
}

/// A float or a native histogram.
pub trait Reading: Clone {
    fn of(value: &Value) -> Option<&Self>;
    fn size(&self) -> f64;
    fn is_reset_since(&self, before: &Self) -> bool;
    /// This, raised by the difference between two other readings, of which the first may be zero.
    fn raised(&self, from: Option<&Self>, to: &Self) -> Self;
    /// Notes whether it follows a reset, where a reading can say that.
    fn mark(&mut self, _is_reset: bool) {}
}

impl Reading for f64 {
    fn of(value: &Value) -> Option<&Self> {
        if let Value::Float(float) = value { Some(float) } else { None }
    }

    fn size(&self) -> f64 {
        *self
    }

    fn is_reset_since(&self, before: &Self) -> bool {
        self < before
    }

    fn raised(&self, from: Option<&Self>, to: &Self) -> Self {
        Some(self + (to - from.unwrap_or(&0.0))).filter(|sum| sum.is_finite()).unwrap_or(*to)
    }
}

impl Reading for Arc<Histogram> {
    fn of(value: &Value) -> Option<&Self> {
        if let Value::Histogram(histogram) = value { Some(histogram) } else { None }
    }

    fn size(&self) -> f64 {
        self.count
    }

    fn is_reset_since(&self, before: &Self) -> bool {
        // A hint speaks of the sample before it in its own replica.
        self.falls_from(before)
    }

    fn raised(&self, from: Option<&Self>, to: &Self) -> Self {
        let mut sum = Histogram::clone(to);
        match from.map(|from| sum.subtract(from)).transpose().and_then(|_| sum.add(self)) {
            Ok(_) => Arc::new(Histogram { hint: to.hint, ..sum }),
            Err(_) => to.clone(),
        }
    }

    fn mark(&mut self, is_reset: bool) {
        let hint = if is_reset { Hint::Reset } else { Hint::NotReset };
        if self.hint != hint && self.hint != Hint::Gauge {
            Arc::make_mut(self).hint = hint;
        }
    }
}

fn size<R: Reading>([from, to]: [&R; 2]) -> f64 {
    to.size() - from.size()
}

/// Moves the readings after each switch, so that they go on from those before it.
pub fn join<R: Reading>(times: &[i64], readings: &mut [R], switches: &[Switch]) {
    let Some(mut before) = readings.first().cloned() else { return };
    let mut switches = switches.iter().peekable();
    let (mut reset_ms, mut is_moved) = (i64::MIN, false);
    for at in 1..readings.len() {
        let now = readings[at].clone();
        let (mut is_reset, mut rise) = (now.is_reset_since(&before), [&before, &now]);
        if let Some(switch) = switches.next_if(|switch| switch.at == at) {
            let bound = switch.bound(rise);
            // With no bound, a rise beside a reset may lead back to the count from before that reset.
            let is_near_reset = switch.later.is_some() || reset_ms > times[at] - MAX_SKEW_MS;
            if is_reset || bound.is_none() && is_near_reset {
                (rise, is_moved) = ([&now, &now], true);
            } else if let Some(bound) = bound.filter(|&bound| size(bound) < size(rise)) {
                (rise, is_moved) = (bound, true);
            }
            // The other replica may have shown the same reset since.
            is_reset &= switch
                .earlier()
                .is_some_and(|(time, own)| time >= reset_ms && now.is_reset_since(own));
        }
        if is_reset {
            // What is read before it may have been moved so low that the reset would not show.
            (reset_ms, is_reset) = (times[at], now.is_reset_since(&readings[at - 1]));
            is_moved = !is_reset;
            if is_moved {
                readings[at] = readings[at - 1].raised(None, &now);
            }
        } else if is_moved {
            readings[at] = readings[at - 1].raised(Some(rise[0]), rise[1]);
        }
        readings[at].mark(is_reset);
        before = now;
    }
}
