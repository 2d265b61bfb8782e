//! Spans counted by group, bucket and step, in plain arrays. A month of a company has tens of millions
//! of such cells, which as a [`Tally`](super::tally::Tally) would take 25 times the memory.

use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use treering_core::{Charge, Result};
use treering_traces::{Listed, SpanCounts};

use super::{
    Steps,
    grouper::bucket_of,
    tally::{Cells, Exemplar},
};
use crate::value::{Datum, Value};

/// The lowest bit of a cell says that some of its spans are known only by their number.
const UNLISTED: u64 = 1;

/// Storage's counts, with the group of each series that a query wants.
pub struct Grouped {
    pub counts: Arc<SpanCounts>,
    /// Each with an id that none of its unlisted spans is below.
    pub groups: Vec<(Vec<Datum>, u64)>,
    pub of_series: Vec<Option<u32>>,
    pub by_duration: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Group {
    number: u32,
    /// No span without an exemplar has a lower id, unless one of its cell has.
    pub least_unlisted: u64,
}

/// The cells of one group.
#[derive(Default, Serialize, Deserialize)]
struct Table {
    /// The bits of each bucket's top, in the order in which they came.
    buckets: Vec<u64>,
    /// By bucket, and then by step.
    cells: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct Counts {
    steps: usize,
    pub groups: HashMap<Vec<Datum>, Group>,
    tables: Vec<Table>,
    /// By group, bucket and step.
    exemplars: HashMap<(u32, u64, u32), Exemplar>,
    /// Exemplars from this id on have been dropped.
    cutoff: u64,
    #[serde(skip)]
    bytes: usize,
}

impl Counts {
    pub fn new(steps: usize) -> Self {
        let (groups, tables, exemplars) = Default::default();
        Self { steps, groups, tables, exemplars, cutoff: u64::MAX, bytes: 0 }
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes + self.exemplars.capacity() * size_of::<((u32, u64, u32), Exemplar)>()
    }

    pub fn group(&mut self, key: Vec<Datum>, least_unlisted: u64) -> u32 {
        let group = self.groups.entry(key).or_insert_with_key(|key| {
            self.bytes += 4 * size_of::<Table>() + key.iter().map(Datum::held_bytes).sum::<usize>();
            self.tables.push(Table::default());
            Group { number: self.tables.len() as u32 - 1, least_unlisted }
        });
        group.least_unlisted = group.least_unlisted.min(least_unlisted);
        group.number
    }

    #[inline]
    fn cells(&mut self, group: u32, bucket: u64) -> &mut [u64] {
        let Table { buckets, cells } = &mut self.tables[group as usize];
        let at = buckets.iter().position(|&known| known == bucket).unwrap_or_else(|| {
            buckets.push(bucket);
            cells.reserve_exact(self.steps);
            cells.resize(buckets.len() * self.steps, 0);
            self.bytes += size_of::<u64>() * (self.steps + 1);
            buckets.len() - 1
        });
        &mut cells[at * self.steps..][..self.steps]
    }

    fn offer(&mut self, cell: (u32, u64, u32), exemplar: Exemplar) {
        let least = self.exemplars.entry(cell).or_insert(exemplar);
        *least = std::cmp::min_by_key(*least, exemplar, Exemplar::rank);
    }

    /// Adds storage's counts, and keeps at least the `kept` exemplars with the least ids.
    pub fn add(
        &mut self,
        part: Grouped,
        (steps, kept): (Steps, usize),
        held: &mut Charge,
    ) -> Result<()> {
        let Grouped { counts, mut groups, of_series, by_duration } = part;
        let step_of = counts.times().map(|time| steps.index(time));
        let step_of = step_of.collect_vec();
        let mut numbers = vec![None; groups.len()];
        // A group with no span in the wanted minutes must not appear.
        let mut place = |all: &mut Self, series: usize, nanos| {
            let at = of_series[series]? as usize;
            let (key, least) = &mut groups[at];
            let group = *numbers[at].get_or_insert_with(|| all.group(std::mem::take(key), *least));
            Some((group, if by_duration { bucket_of(Value::duration(nanos)).to_bits() } else { 0 }))
        };
        for (series, nanos, run) in counts.runs() {
            let Some((group, bucket)) = place(self, series, nanos) else { continue };
            let before = self.bytes;
            let cells = self.cells(group, bucket);
            for &(minute, count) in run {
                let cell = &mut cells[step_of[minute as usize]];
                *cell = (*cell + (u64::from(count) << 1)) | UNLISTED;
            }
            if self.bytes > before {
                held.raise_to(self.memory_bytes())?;
            }
        }
        for &Listed { series, trace_id, span_id, start, nanos } in &counts.listed {
            let Some((group, bucket)) = place(self, series as usize, nanos) else { continue };
            let step = steps.index(start);
            let cell = &mut self.cells(group, bucket)[step];
            *cell = (*cell + 2) | UNLISTED;
            if span_id < self.cutoff && kept > 0 {
                let value = Value::duration(nanos).as_measure().filter(|_| by_duration);
                let exemplar =
                    Exemplar { span_id, trace_id, time: start, value: value.unwrap_or(1.0) };
                self.offer((group, bucket, step as u32), exemplar);
            }
        }
        if self.exemplars.len() / 2 > kept {
            let mut ids = self.exemplars.values().map(|exemplar| exemplar.span_id).collect_vec();
            self.cutoff = *ids.select_nth_unstable(kept).1;
            self.exemplars.retain(|_, exemplar| exemplar.span_id < self.cutoff);
        }
        held.raise_to(self.memory_bytes())
    }

    /// Adds the spans that were read one by one. With `has_bucket`, that ends the key.
    pub fn add_tallied(&mut self, mut key: Vec<Datum>, cells: Cells, has_bucket: bool) {
        let bucket = match key.pop_if(|_| has_bucket) {
            Some(Datum::FloatBits(bits)) => bits,
            _ => 0,
        };
        let group = self.group(key, u64::MAX);
        for (step, cell) in cells {
            self.cells(group, bucket)[step] += cell.count << 1;
            self.offer((group, bucket, step as u32), cell.exemplar);
        }
    }

    /// Adds the steps of `other` that are `kept`, from `place` on.
    pub fn merge(&mut self, other: Self, kept: std::ops::Range<usize>, place: usize) {
        let mut numbers = vec![0; other.tables.len()];
        for (key, Group { number, least_unlisted }) in other.groups {
            let Table { buckets, cells } = &other.tables[number as usize];
            let rows = buckets.iter().zip(cells.chunks(other.steps).map(|row| &row[kept.clone()]));
            let mut rows = rows.filter(|(_, row)| row.iter().any(|&cell| cell > 0)).peekable();
            if rows.peek().is_some() {
                numbers[number as usize] = self.group(key, least_unlisted.min(other.cutoff));
            }
            for (&bucket, theirs) in rows {
                for (total, cell) in
                    self.cells(numbers[number as usize], bucket)[place..].iter_mut().zip(theirs)
                {
                    *total = (*total + (cell & !UNLISTED)) | cell & UNLISTED;
                }
            }
        }
        for ((group, bucket, step), exemplar) in other.exemplars {
            if kept.contains(&(step as usize)) {
                let step = step - kept.start as u32 + place as u32;
                self.offer((numbers[group as usize], bucket, step), exemplar);
            }
        }
    }

    /// The id below which about `spans` of all that were counted lie.
    pub fn id_of_least(&self, spans: u64) -> u64 {
        let all: u64 =
            self.tables.iter().flat_map(|table| &table.cells).map(|cell| cell >> 1).sum();
        (u64::MAX / all.max(1)).saturating_mul(spans)
    }

    /// Drops all but the `wanted` exemplars with the least ids, if it is certain to have those.
    pub fn settle_exemplars(&mut self, wanted: usize) -> bool {
        let mut ids = self.exemplars.values().map(|exemplar| exemplar.span_id).collect_vec();
        let last = match wanted {
            0 => 0,
            _ if ids.len() < wanted => return false,
            _ => *ids.select_nth_unstable(wanted - 1).1,
        };
        let is_settled =
            wanted == 0 || self.groups.values().all(|group| last < group.least_unlisted);
        self.exemplars.retain(|_, exemplar| !is_settled || exemplar.span_id <= last);
        is_settled
    }

    /// A group's buckets in rising order, each with its top and its count in a step.
    pub fn buckets(&self, group: &Group) -> Vec<(f64, impl Fn(usize) -> u64)> {
        let Table { buckets, cells } = &self.tables[group.number as usize];
        // The bits of floats that are not negative rise with them.
        let each =
            buckets.iter().zip(cells.chunks(self.steps)).sorted_unstable_by_key(|bucket| bucket.0);
        each.map(|(&bits, row)| (f64::from_bits(bits), move |step: usize| row[step] >> 1)).collect()
    }

    /// The steps in which a span that is not listed may have the least id of a bucket.
    pub fn doubtful_steps(&self, group: &Group, top: f64) -> impl Iterator<Item = usize> {
        let Table { buckets, cells } = &self.tables[group.number as usize];
        let at = buckets.iter().position(|&bits| bits == top.to_bits());
        let cells = at.map_or(&[][..], |at| &cells[at * self.steps..][..self.steps]);
        cells.iter().positions(|cell| cell & UNLISTED != 0).filter(move |&step| {
            let known = self.exemplars.get(&(group.number, top.to_bits(), step as u32));
            known.is_none_or(|exemplar| exemplar.span_id >= group.least_unlisted)
        })
    }

    /// Gives a group's exemplars, each after its bucket's top and its step.
    pub fn exemplars(&self) -> impl FnMut(&Group) -> Vec<(f64, usize, Exemplar)> {
        let each = self.exemplars.iter().map(|(&(group, bucket, step), &exemplar)| {
            (group, (f64::from_bits(bucket), step as usize, exemplar))
        });
        let mut all = each.into_group_map();
        move |group| all.remove(&group.number).unwrap_or_default()
    }
}
