//! A compensated sum of histograms, which shards can compute apart.

use serde::{Deserialize, Serialize};
use treering_eval::math::WideSum;

use super::{Hint, Histogram, arithmetic::Count};
use crate::notes::{Note, Notes};

impl Count for WideSum {
    fn add(&mut self, other: Self) {
        self.merge(other);
    }

    fn is_zero(self) -> bool {
        self.divided_by(1.0) == 0.0
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Total {
    sum: Histogram<WideSum>,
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
            terms: 1,
            incompatible: false,
            reconciled: false,
            saw_reset: histogram.hint == Hint::Reset,
            saw_no_reset: histogram.hint == Hint::NotReset,
        }
    }

    pub fn merge(&mut self, other: &Self) {
        let outcome = self.sum.add(&other.sum);
        self.terms += other.terms;
        self.incompatible |= other.incompatible || outcome.is_err();
        self.reconciled |= other.reconciled || outcome.is_ok_and(|outcome| outcome.reconciled);
        self.saw_reset |= other.saw_reset;
        self.saw_no_reset |= other.saw_no_reset;
    }

    pub fn memory_bytes(&self) -> usize {
        self.sum.memory_bytes()
    }

    /// The sum or the mean, unless the terms could not be added.
    pub fn finish(&self, as_mean: bool, metric: &str, notes: &mut Notes) -> Option<Histogram> {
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
