//! Tallies a batch a column at a time. Each span's group is a number, built from the codes of its
//! values, so a group's labels are decoded once and most queries hash nothing per span.

use foldhash::HashMap;
use treering_core::Result;

use super::{
    counts::Grouped,
    metrics::Steps,
    tally::{Cell, Entry, Exemplar},
};
use crate::{
    engine::{Frame, Row, Source},
    value::{Datum, NANOS_PER_SECOND, Value},
};

/// A table with an entry for every possible number beats hashing up to this many times the rows.
const TABLE_TO_ROWS: u64 = 8;
const MAX_UNHELD_BYTES: usize = 16 << 10;

pub struct Grouper {
    pub by: Vec<Source>,
    pub operand: Option<Source>,
    /// Whether the operand's bucket ends the key.
    pub buckets: bool,
    pub steps: Steps,
}

/// A number below `bound` for each row.
struct Numbers {
    each: Vec<u64>,
    bound: u64,
}

impl Numbers {
    fn new(mut each: Vec<u64>) -> Self {
        let (least, most) = each.iter().fold((u64::MAX, 0), |(a, b), &n| (n.min(a), n.max(b)));
        if least > 0 {
            each.iter_mut().for_each(|number| *number -= least);
        }
        Self { each, bound: most.saturating_sub(least).saturating_add(1) }
    }

    /// Numbers again from 0, in order of first appearance.
    fn compact(&mut self) {
        let mut count = 0;
        let mut fresh = || {
            count += 1;
            count - 1
        };
        if self.bound <= TABLE_TO_ROWS * self.each.len() as u64 {
            let mut table = vec![None::<u32>; self.bound as usize];
            for number in &mut self.each {
                *number = (*table[*number as usize].get_or_insert_with(&mut fresh)).into();
            }
        } else {
            let mut table = HashMap::default();
            for number in &mut self.each {
                *number = (*table.entry(*number).or_insert_with(&mut fresh)).into();
            }
        }
        self.bound = count.into();
    }

    /// Two rows keep one number only if they share one in `other` too.
    fn refine(&mut self, mut other: Self) {
        if self.bound.checked_mul(other.bound).is_none() {
            self.compact();
            other.compact();
        }
        self.each
            .iter_mut()
            .zip(other.each)
            .for_each(|(number, n)| *number = *number * other.bound + n);
        self.bound *= other.bound;
    }
}

impl Grouper {
    /// Finds the groups of rows that stand for storage's counts, if they do.
    pub fn group(&self, frame: &Frame, rows: &[Row]) -> Option<Grouped> {
        let counts = frame.spans.counts.clone()?;
        let mut numbers = Numbers::new(vec![0; rows.len()]);
        for &source in &self.by {
            numbers.refine(Numbers::new(frame.identity_of_each(source, rows)));
        }
        numbers.compact();
        let ids = &frame.spans.span_ids;
        let mut groups = Vec::new();
        let mut of_series = vec![None; ids.len()];
        for (&row, number) in rows.iter().zip(numbers.each) {
            if number as usize == groups.len() {
                let key = self.by.iter().map(|&by| Datum::from(frame.value(by, frame.at(row))));
                groups.push((key.collect(), u64::MAX));
            }
            let least = &mut groups[number as usize].1;
            *least = ids[row as usize].min(*least);
            of_series[row as usize] = Some(number as u32);
        }
        Some(Grouped { counts, groups, of_series, by_duration: self.buckets })
    }

    /// `hold` is told the size of the labels as they are copied.
    pub fn tally(
        &self,
        frame: &Frame,
        rows: &[Row],
        mut hold: impl FnMut(usize) -> Result<()>,
    ) -> Result<Vec<Entry>> {
        let spans = frame.spans;
        let mut measured = vec![];
        let mut values = vec![];
        let mut buckets = vec![];
        if let Some(source) = self.operand {
            for &row in rows {
                let operand = frame.value(source, frame.at(row));
                if let Some(value) = operand.as_measure().filter(|value| !value.is_nan()) {
                    measured.push(row);
                    values.push(value);
                    buckets.extend(self.buckets.then(|| bucket_of(operand).to_bits()));
                }
            }
        }
        let rows = if self.operand.is_some() { &measured } else { rows };
        let step = |row: Row| self.steps.index(spans.starts[row as usize]);
        let mut groups =
            Numbers::new(self.steps.indexes(rows.iter().map(|&row| spans.starts[row as usize])));
        if self.buckets {
            let mut buckets = Numbers::new(buckets.clone());
            buckets.compact();
            groups.refine(buckets);
        }
        for &source in self.by.iter().take_while(|_| !frame.is_abandoned()) {
            groups.refine(Numbers::new(frame.identity_of_each(source, rows)));
        }
        groups.compact();

        let value = |index: usize| values.get(index).copied().unwrap_or(1.0);
        let exemplar = |index: usize| {
            let row = rows[index] as usize;
            let trace = spans.traces.partition_point(|(_, rows)| rows.end <= row);
            let span_id = spans.span_ids[row];
            let time = spans.starts[row];
            Exemplar { span_id, trace_id: spans.traces[trace].0, time, value: value(index) }
        };
        // The index of each group's exemplar so far, and its span id.
        let mut least = Vec::with_capacity(groups.bound as usize);
        for (index, (&row, &group)) in rows.iter().zip(&groups.each).enumerate() {
            let span_id = spans.span_ids[row as usize];
            match least.get_mut(group as usize) {
                None => least.push((index, span_id)),
                Some((best, id)) => {
                    if span_id < *id
                        || span_id == *id && exemplar(index).rank() < exemplar(*best).rank()
                    {
                        *best = index;
                        *id = span_id;
                    }
                }
            }
        }
        let mut cells = Vec::from_iter(least.iter().map(|&(best, _)| Cell::new(exemplar(best))));
        for (index, group) in groups.each.into_iter().enumerate() {
            cells[group as usize].add(value(index));
        }
        let mut unheld_bytes = 0;
        let entry = |((best, _), cell): ((usize, u64), Cell)| {
            let mut key = Vec::with_capacity(self.by.len() + usize::from(self.buckets));
            for &by in &self.by {
                let label = Datum::from(frame.value(by, frame.at(rows[best])));
                unheld_bytes += key.push_mut(label).held_bytes();
                if unheld_bytes >= MAX_UNHELD_BYTES {
                    hold(std::mem::take(&mut unheld_bytes))?;
                }
            }
            key.extend(buckets.get(best).copied().map(Datum::FloatBits));
            Ok((key, step(rows[best]), cell))
        };
        least.into_iter().zip(cells).map(entry).collect()
    }
}

/// The least power of two at or above a number, or 0 if it is not positive. A duration is
/// rounded in nanoseconds and given in seconds.
#[inline]
pub fn bucket_of(operand: Value) -> f64 {
    match operand {
        Value::Duration(nanos @ 1..) => {
            (nanos as u64).next_power_of_two() as f64 / NANOS_PER_SECOND
        }
        Value::Int(int @ 1..) => (int as u64).next_power_of_two() as f64,
        Value::Float(float) if float > 0.0 => float.log2().ceil().exp2(),
        _ => 0.0,
    }
}
