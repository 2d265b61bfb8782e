//! Aggregates the rates of a hot selector's counters a page at a time, with no step for each series.

use treering_core::{Charge, Query, Result};
use treering_eval::{Accumulator, Aggregation, Move};
use treering_metrics::{Part, Rising};

use super::{Extent, Read, Reduce, Scan, Windows};
use crate::{
    functions::{Evaluation, rate::RisingRates},
    notes::Notes,
    syntax::Edges,
    values::Values,
};

/// A page is read without a pause, and so many steps of it are about a millisecond of work.
const MAX_STEPS: usize = 256;
/// Bounds a tally's memory. Series with more texts of labels than this allows are read one by one.
const MAX_CELLS: usize = 1 << 18;

/// An aggregate for each step and each text of labels of one part.
pub struct Tally<'a> {
    windows: &'a Windows,
    aggregation: Aggregation,
    rates: RisingRates,
    label_count: usize,
    /// Step after step, by the labels' number.
    cells: Accumulator,
    _charge: Charge,
}

impl<'a> Tally<'a> {
    /// An empty tally, if the task is an aggregate of plain rates and the part may have rising series.
    pub fn new(
        query: &Query,
        scan: &'a Scan,
        reduce: &Reduce,
        part: &Part,
    ) -> Result<Option<Self>> {
        if let Read::Windows(windows) = &scan.source.read
            && let Some(function) = windows.function
            && let Evaluation::Rate(kind) = function.evaluation
            && let Some(aggregation) = reduce.aggregation()
            && let Some(label_count) = part.label_count()
            && let Extent { ends, edges: Edges::Plain, .. } = windows.extent
            && scan.stages.is_empty()
            && ends.len <= MAX_STEPS
            && ends.len * label_count <= MAX_CELLS
        {
            let cells = Accumulator::new(aggregation, ends.len * label_count);
            let mut charge = Charge::new(query);
            charge.add(cells.memory_bytes())?;
            let rates = RisingRates::new(kind);
            return Ok(Some(Self {
                windows,
                aggregation,
                rates,
                label_count,
                cells,
                _charge: charge,
            }));
        }
        Ok(None)
    }

    pub fn add(&mut self, series: &Rising<'_>) {
        let Extent { ends, width, .. } = self.windows.extent;
        for (step, end) in ends.times().enumerate() {
            let (labels_numbers, rates) = self.rates.at(series, end, width as i32);
            self.cells.add_scattered(step * self.label_count, labels_numbers, rates);
        }
    }

    /// Moves the aggregates into their groups.
    pub fn finish(
        self,
        query: &Query,
        part: &Part,
        reduce: &mut Reduce,
        notes: &mut Notes,
    ) -> Result<()> {
        let steps = self.windows.extent.ends.len;
        let any_rate = Values::from(vec![0.0]);
        for (number, labels) in part.numbered_labels().enumerate() {
            let moves =
                (0..steps).map(|step| Move { from: step * self.label_count + number, to: step });
            if self.cells.has_any(moves.clone()) {
                let mut floats = Accumulator::new(self.aggregation, steps);
                floats.copy(&self.cells, moves);
                self.windows.check_counter(&labels, &any_rate, notes);
                reduce.add_rates(query, labels, floats)?;
            }
        }
        Ok(())
    }
}
