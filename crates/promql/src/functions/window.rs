//! What a range function sees: one series' samples in one step's window.

use std::{ops::Range, sync::Arc};

use itertools::Itertools;
use treering_metrics::Skipped;

use crate::{
    histogram::Histogram,
    notes::{Note, Notes},
    syntax::Edges,
    values::Value,
};

/// Samples in time order. No time is in both lists.
#[derive(Clone, Copy, Default)]
pub struct Samples<'a> {
    pub times: &'a [i64],
    pub floats: &'a [f64],
    /// Known to be true of the floats: none is less than the one before.
    pub never_falls: bool,
    /// Floats that were left out, for a function that needs only their count and sum.
    pub skipped: &'a [Skipped],
    pub histogram_times: &'a [i64],
    pub histograms: &'a [Arc<Histogram>],
}

impl<'a> Samples<'a> {
    #[inline]
    pub fn slice(self, floats: Range<usize>, histograms: Range<usize>) -> Self {
        Self {
            times: &self.times[floats.clone()],
            floats: &self.floats[floats],
            skipped: self.skipped,
            never_falls: self.never_falls,
            histogram_times: &self.histogram_times[histograms.clone()],
            histograms: &self.histograms[histograms],
        }
    }

    /// The samples after `start`, up to and including `end`.
    pub fn between(self, start: i64, end: i64) -> Self {
        let within = |times: &[i64]| {
            let to = times.partition_point(|&time| time <= end);
            times[..to].partition_point(|&time| time <= start)..to
        };
        self.slice(within(self.times), within(self.histogram_times)).skipped_between(start, end)
    }

    /// Narrows `skipped` alone to the times after `start`, up to and including `end`.
    #[inline]
    pub fn skipped_between(self, start: i64, end: i64) -> Self {
        let skipped =
            &self.skipped[..self.skipped.partition_point(|summary| summary.time_ms <= end)];
        Self {
            skipped: &skipped[skipped.partition_point(|summary| summary.time_ms <= start)..],
            ..self
        }
    }

    pub fn skipped_count(&self) -> usize {
        self.skipped.iter().map(|summary| summary.count as usize).sum()
    }

    pub fn len(&self) -> usize {
        self.times.len() + self.histogram_times.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn is_mixed(&self) -> bool {
        !self.floats.is_empty() && !self.histograms.is_empty()
    }

    fn each_float(self) -> impl DoubleEndedIterator<Item = (i64, Value)> + 'a {
        self.times.iter().zip(self.floats).map(|(&time, &value)| (time, Value::Float(value)))
    }

    fn each_histogram(self) -> impl DoubleEndedIterator<Item = (i64, Value)> + 'a {
        let values = self.histograms.iter().cloned().map(Value::Histogram);
        self.histogram_times.iter().copied().zip(values)
    }

    pub fn iter(self) -> impl Iterator<Item = (i64, Value)> + 'a {
        self.each_float().merge_by(self.each_histogram(), |a, b| a.0 < b.0)
    }

    pub fn newest_first(self) -> impl Iterator<Item = (i64, Value)> + 'a {
        self.each_float().rev().merge_by(self.each_histogram().rev(), |a, b| a.0 > b.0)
    }

    pub fn first(self) -> Option<(i64, Value)> {
        self.iter().next()
    }

    pub fn last(self) -> Option<(i64, Value)> {
        self.newest_first().next()
    }
}

pub struct Window<'a> {
    /// Never empty. With anchored or smoothed edges, it also holds the samples just outside.
    pub samples: Samples<'a>,
    pub start: i64,
    pub end: i64,
    pub edges: Edges,
    /// The step's own time, before any `offset` or `@`.
    pub now: i64,
    pub arguments: [f64; 2],
    pub metric: &'a str,
    pub notes: &'a mut Notes,
}

impl Window<'_> {
    /// Nothing, with a warning, if there are both floats and histograms.
    pub(super) fn unmixed(&mut self) -> Option<()> {
        if self.samples.is_mixed() {
            self.notes.add(Note::MixedTypes(self.metric));
            return None;
        }
        Some(())
    }

    /// Nothing unless there are `least` floats. Histograms beside them are noted as ignored.
    #[inline]
    pub(super) fn needs_floats(&mut self, least: usize) -> Option<()> {
        if self.samples.is_mixed() {
            self.notes.add(Note::IgnoredInRange(self.metric));
        }
        (self.samples.floats.len() >= least).then_some(())
    }
}
