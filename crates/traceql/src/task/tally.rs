//! The partial result of a metrics query. It is sparse, since a batch of spans touches few steps,
//! and merging it in any order gives the same answer.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use treering_core::{Charge, Result, Timestamp};
use treering_eval::math::Sum;
use treering_traces::TraceId;

use crate::value::Datum;

/// One of the spans behind a point.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Exemplar {
    /// Ids are random, so keeping the least is a fair draw that every layout repeats.
    pub span_id: u64,
    pub trace_id: TraceId,
    pub time: Timestamp,
    pub value: f64,
}

impl Exemplar {
    pub fn rank(&self) -> (u64, TraceId, Timestamp) {
        (self.span_id, self.trace_id, self.time)
    }
}

/// The spans of one group in one step.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cell {
    pub count: u64,
    pub sum: Sum,
    pub min: f64,
    pub max: f64,
    pub exemplar: Exemplar,
}

impl Cell {
    /// Holds nothing yet, not even `first`.
    pub fn new(first: Exemplar) -> Self {
        Self { count: 0, sum: Sum::default(), min: first.value, max: first.value, exemplar: first }
    }

    #[inline]
    pub fn add(&mut self, value: f64) {
        self.count += 1;
        self.sum.add(value);
        self.min = self.min.min(value);
        self.max = self.max.max(value);
    }

    pub fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.sum.merge(other.sum);
        self.min = self.min.min(other.min);
        self.max = self.max.max(other.max);
        if other.exemplar.rank() < self.exemplar.rank() {
            self.exemplar = other.exemplar;
        }
    }
}

/// A group's key, a step and its cell. A fifth of the size of a tally's group, so it is the form of
/// results that no query has counted yet.
pub type Entry = (Vec<Datum>, usize, Cell);

/// A [`Tally`] as it is encoded, for the same reason.
pub type Listed = (Vec<(Vec<Datum>, Vec<(usize, Cell)>)>, BTreeSet<Datum>);

/// By step.
pub type Cells = BTreeMap<usize, Cell>;

/// A B-tree's nodes are about half full, and it has at least one.
const CELL_BYTES: usize = 2 * size_of::<(usize, Cell)>();
const GROUP_BYTES: usize = 6 * CELL_BYTES;

#[derive(Default, Serialize)]
pub struct Tally {
    pub groups: HashMap<Vec<Datum>, Cells>,
    /// For `compare`: the fields that have too many values to count each.
    pub crowded: BTreeSet<Datum>,
}

impl Tally {
    /// Returns the memory that this added.
    pub fn add(
        &mut self,
        key: Vec<Datum>,
        cells: impl IntoIterator<Item = (usize, Cell)>,
    ) -> usize {
        let mut bytes = 0;
        let steps = self.groups.entry(key).or_insert_with_key(|key| {
            bytes += GROUP_BYTES + key.iter().map(Datum::held_bytes).sum::<usize>();
            Cells::new()
        });
        let steps_before = steps.len();
        for (step, cell) in cells {
            steps.entry(step).and_modify(|total| total.merge(cell)).or_insert(cell);
        }
        bytes + (steps.len() - steps_before) * CELL_BYTES
    }

    pub fn merge(
        &mut self,
        groups: impl IntoIterator<Item = (Vec<Datum>, impl IntoIterator<Item = (usize, Cell)>)>,
        held: &mut Charge,
    ) -> Result<()> {
        groups.into_iter().try_for_each(|(key, cells)| held.add(self.add(key, cells)))
    }
}
