//! A compensated sum of histograms, which shards can compute apart.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    mem,
};

use serde::{Deserialize, Serialize};
use treering_eval::math::WideSum;

use super::{
    Hint, Histogram,
    arithmetic::{Combined, Count, Incompatible},
};
use crate::notes::{Note, Notes};

impl Count for WideSum {
    fn add(&mut self, other: Self) {
        self.merge(other);
    }

    fn is_zero(self) -> bool {
        self.divided_by(1.0) == 0.0
    }
}

/// A sum for each zero threshold, by its bits.
type Sums = BTreeMap<u64, Histogram<WideSum>>;

fn threshold(sum: &Histogram<WideSum>) -> u64 {
    sum.zero_threshold.to_bits()
}

/// How far adding widens a zero bucket depends on the schemas that were added before. So terms of
/// different zero thresholds are kept apart, and added up at the end in one order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Total {
    sum: Histogram<WideSum>,
    /// The sums of the terms whose threshold is not that of the first.
    others: Sums,
    terms: u64,
    incompatible: bool,
    reconciled: bool,
    saw_reset: bool,
    saw_no_reset: bool,
}

impl Total {
    pub fn of(histogram: &Histogram) -> Self {
        Self {
            sum: histogram.map(|&count| count.into()),
            others: Sums::new(),
            terms: 1,
            incompatible: false,
            reconciled: false,
            saw_reset: histogram.hint == Hint::Reset,
            saw_no_reset: histogram.hint == Hint::NotReset,
        }
    }

    /// Adds a term at once, as Prometheus does those of one series.
    pub fn append(&mut self, histogram: &Histogram) {
        let other = Self::of(histogram);
        let outcome = self.sum.add(&other.sum);
        self.note(outcome);
        self.count_in(&other);
    }

    /// Adds terms whose order means nothing. Returns how much more memory it now holds.
    pub fn merge(&mut self, other: Self) -> usize {
        self.count_in(&other);
        [other.sum].into_iter().chain(other.others.into_values()).map(|sum| self.add(sum)).sum()
    }

    fn add(&mut self, term: Histogram<WideSum>) -> usize {
        let sum = match threshold(&term) {
            width if width == threshold(&self.sum) => &mut self.sum,
            width => match self.others.entry(width) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(place) => return place.insert(term).memory_bytes(),
            },
        };
        let before = sum.memory_bytes();
        let outcome = sum.add(&term);
        let growth = sum.memory_bytes().saturating_sub(before);
        self.note(outcome);
        growth
    }

    fn note(&mut self, outcome: Result<Combined, Incompatible>) {
        self.incompatible |= outcome.is_err();
        self.reconciled |= outcome.is_ok_and(|outcome| outcome.reconciled);
    }

    fn count_in(&mut self, other: &Self) {
        self.terms += other.terms;
        self.incompatible |= other.incompatible;
        self.reconciled |= other.reconciled;
        self.saw_reset |= other.saw_reset;
        self.saw_no_reset |= other.saw_no_reset;
    }

    /// Adds up the sums, the lowest threshold first.
    fn settle(&mut self) {
        if self.others.is_empty() {
            return;
        }
        self.others.insert(threshold(&self.sum), mem::take(&mut self.sum));
        let mut all = mem::take(&mut self.others).into_values();
        self.sum = all.next().unwrap_or_default();
        for term in all {
            let outcome = self.sum.add(&term);
            self.note(outcome);
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.others.values().chain([&self.sum]).map(Histogram::memory_bytes).sum()
    }

    /// The sum or the mean, unless the terms could not be added.
    pub fn finish(mut self, as_mean: bool, metric: &str, notes: &mut Notes) -> Option<Histogram> {
        self.settle();
        if self.incompatible {
            notes.add(Note::MixedSchemas(metric));
            return None;
        }
        if self.reconciled {
            notes.add(Note::Reconciled("aggregation"));
        }
        if self.saw_reset && self.saw_no_reset {
            notes.add(Note::ConflictingResets);
        }
        let divisor = if as_mean { self.terms as f64 } else { 1.0 };
        Some(self.sum.map(|sum| sum.divided_by(divisor)).compact())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn terms_of_many_schemas_take_the_memory_of_one_sum() {
        let term = |schema| Total::of(&Histogram { schema, count: 1.0, ..Histogram::default() });
        let mut total = term(4);
        for schema in [6, 2, 5, 3] {
            total.merge(term(schema));
        }
        assert_eq!(total.memory_bytes(), term(2).memory_bytes());
        assert!(total.others.is_empty());
        assert_eq!((total.sum.schema, total.sum.count.divided_by(1.0)), (2, 5.0));
    }
}
