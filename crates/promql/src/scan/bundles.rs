//! Adds up counters before it takes their rate, where a sum of rates has more steps than its series have samples.
//!
//! One target's series are scraped together, so their windows have the same shape, and the sum of their rates is
//! the rate of their sum. Whole numbers add up exactly. `journal/cheaper-queries.md` has the figures.

use treering_core::{Charge, Query, Result};
use treering_eval::{Aggregation, Grid};
use treering_metrics::Series;

use super::{Read, Reduce, Scan};
use crate::{
    functions::{
        Evaluation, Samples,
        rate::{Change, Frames},
    },
    syntax::Edges,
};

/// Bounds the memory, and the search for a series' bundle.
const MAX_BUNDLES: usize = 32;
/// With these two, every sum is a whole number that a float holds exactly.
const MAX_VALUE: f64 = (1u64 << 43) as f64;
const MAX_SERIES: u64 = 1 << 10;

/// The latest series of a part, which all have the same times.
pub struct Bundles {
    kind: Change,
    windows: (Grid, i64),
    frames: Frames,
    times: Vec<i64>,
    /// Only so many of the first are in use. The others keep their buffers.
    open: usize,
    bundles: Vec<Bundle>,
    charge: Charge,
}

/// The bundled series of one group.
#[derive(Default)]
struct Bundle {
    group: usize,
    series: u64,
    /// By sample.
    sums: Vec<f64>,
    /// By step: what their rates lose because a counter is not extrapolated back below zero.
    rates: Vec<f64>,
}

impl Bundles {
    /// Gives `None` unless the task is a sum of plain rates.
    pub fn new(query: &Query, scan: &Scan, reduce: &Reduce) -> Option<Self> {
        let Read::Windows(windows) = &scan.source.read else { return None };
        let Evaluation::Rate(kind) = windows.function?.evaluation else { return None };
        let is_plain = windows.extent.edges == Edges::Plain && scan.stages.is_empty();
        (is_plain && reduce.aggregation() == Some(Aggregation::Sum)).then(|| Self {
            kind,
            windows: (windows.extent.ends, windows.extent.width),
            frames: Frames::default(),
            times: Vec::new(),
            open: 0,
            bundles: Vec::new(),
            charge: Charge::new(query),
        })
    }

    pub fn steps(&self) -> usize {
        self.windows.0.len
    }

    /// Takes a series of one of the groups of `reduce`, unless it returns false.
    #[inline]
    pub fn take(&mut self, series: &Series<'_>, group: usize, reduce: &mut Reduce) -> Result<bool> {
        let Series { times, values, .. } = *series;
        let suits = self.steps() > times.len()
            && series.never_falls
            && series.skipped.is_empty()
            && series.histograms.is_empty()
            && series.others.is_empty()
            && are_small_and_whole(values);
        if !suits {
            return Ok(false);
        }
        if self.times != times || self.open == MAX_BUNDLES {
            self.empty_into(reduce);
            times.clone_into(&mut self.times);
        }
        let has_place = |bundle: &Bundle| bundle.group == group && bundle.series < MAX_SERIES;
        let position = match self.bundles[..self.open].iter().position(has_place) {
            Some(position) => position,
            None => self.open_bundle(group)?,
        };
        let bundle = &mut self.bundles[position];
        bundle.series += 1;
        bundle.sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += value);
        let samples = Samples { times, floats: values, ..Samples::default() };
        self.kind.add_losses_near_zero(samples, self.windows, &mut self.frames, &mut bundle.rates);
        Ok(true)
    }

    fn open_bundle(&mut self, group: usize) -> Result<usize> {
        let steps = self.steps();
        if self.open == self.bundles.len() {
            // It has fewer samples than steps.
            self.charge.add(2 * steps * size_of::<f64>())?;
            self.bundles.push(Bundle::default());
        }
        let bundle = &mut self.bundles[self.open];
        bundle.group = group;
        bundle.series = 0;
        for (list, length) in [(&mut bundle.sums, self.times.len()), (&mut bundle.rates, steps)] {
            list.clear();
            list.resize(length, 0.0);
        }
        self.open += 1;
        Ok(self.open - 1)
    }

    /// Adds the rates of all that it has taken to their groups.
    pub fn empty_into(&mut self, reduce: &mut Reduce) {
        for bundle in &mut self.bundles[..std::mem::take(&mut self.open)] {
            let samples =
                Samples { times: &self.times, floats: &bundle.sums, ..Samples::default() };
            self.kind.add_column_of_sum(samples, self.windows, &mut self.frames, &mut bundle.rates);
            reduce.add_sums_at(bundle.group, &bundle.rates, bundle.series);
        }
    }
}

/// The values must never fall.
fn are_small_and_whole(values: &[f64]) -> bool {
    // Adding this drops a fraction. Unlike `trunc`, that is vectorised on every processor.
    const ROUNDER: f64 = (1u64 << 52) as f64;
    let is_whole = |value: f64| (value + ROUNDER) - ROUNDER == value;
    matches!(values, &[first, .., last] if first >= 0.0 && last < MAX_VALUE)
        && values.iter().fold(true, |all, &value| all & is_whole(value))
}
