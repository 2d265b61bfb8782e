//! Joins runs of several replicas' samples into one series.

use std::sync::Arc;

use treering_core::Result;

use super::{
    Pair,
    choose::{Pick, Run},
};
use crate::{
    functions::Samples,
    histogram::{Hint, Histogram},
    scan::source::hint_of_step,
};

#[derive(Default)]
pub struct Spliced {
    times: Vec<i64>,
    floats: Vec<f64>,
    histogram_times: Vec<i64>,
    histograms: Vec<Arc<Histogram>>,
}

impl Spliced {
    /// Replaces the samples with those of some runs, each dated earlier by how far its clock is ahead.
    pub fn of(
        &mut self,
        pair: &Pair<'_>,
        runs: &[Run],
        ahead_ms: impl Fn(usize) -> i64,
    ) -> Result<Samples<'_>> {
        let Self { times, floats, histogram_times, histograms } = self;
        times.clear();
        floats.clear();
        histogram_times.clear();
        histograms.clear();
        let mut last_histogram = None;
        for &Run { replica, first_ms, last_ms } in runs {
            let samples = pair.samples[replica].between(first_ms - 1, last_ms);
            let ahead_ms = ahead_ms(replica);
            let known = histograms.len();
            times.extend(samples.times.iter().map(|time| time - ahead_ms));
            floats.extend_from_slice(samples.floats);
            histogram_times.extend(samples.histogram_times.iter().map(|time| time - ahead_ms));
            histograms.extend_from_slice(samples.histograms);
            // A hint speaks of the sample before it, which was one of its own replica.
            if let (Some(before), Some(first)) = (last_histogram, histograms.get_mut(known))
                && first.hint != Hint::Gauge
            {
                let now = (replica, samples.histogram_times[0]);
                let falls = with_buckets(pair, now)?.falls_from(&with_buckets(pair, before)?);
                let hint = hint_of_step(falls, pair.totals_only);
                if first.hint != hint {
                    Arc::make_mut(first).hint = hint;
                }
            }
            last_histogram =
                samples.histogram_times.last().map(|&time| (replica, time)).or(last_histogram);
        }
        Ok(Samples { times, floats, histogram_times, histograms, ..Samples::default() })
    }
}

/// A histogram as it was stored. The pair's samples may have only its totals, and any bucket can show a restart.
fn with_buckets(pair: &Pair<'_>, (replica, time): Pick) -> Result<Histogram> {
    let series = pair.replica(replica);
    let at = series.histogram_times.partition_point(|&stored_ms| stored_ms < time);
    Histogram::from_stored(&series.histograms[at], None)
}
