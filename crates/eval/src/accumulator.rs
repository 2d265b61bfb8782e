//! One group's partial aggregate, for every step.

use serde::{Deserialize, Serialize};

use crate::{
    ABSENT, Move, is_absent,
    math::{Mean, Sum, Variance},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Aggregation {
    Sum,
    Avg,
    Min,
    Max,
    Count,
    Group,
    Stddev,
    Stdvar,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Accumulator {
    aggregation: Aggregation,
    counts: Vec<u64>,
    cells: Cells,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Cells {
    None,
    Sums(Vec<Sum>),
    Means(Vec<Mean>),
    /// Minima or maxima. They start as NaN, which any number replaces.
    Extremes(Vec<f64>),
    Variances(Vec<Variance>),
}

impl Accumulator {
    pub fn new(aggregation: Aggregation, steps: usize) -> Self {
        use Aggregation as A;
        let cells = match aggregation {
            A::Count | A::Group => Cells::None,
            A::Sum => Cells::Sums(vec![Sum::default(); steps]),
            A::Avg => Cells::Means(vec![Mean::default(); steps]),
            A::Min | A::Max => Cells::Extremes(vec![f64::NAN; steps]),
            A::Stddev | A::Stdvar => Cells::Variances(vec![Variance::default(); steps]),
        };
        Self { aggregation, counts: vec![0; steps], cells }
    }

    pub fn memory_bytes(&self) -> usize {
        let cells = match &self.cells {
            Cells::None => 0,
            Cells::Sums(cells) => size_of_val(&**cells),
            Cells::Means(cells) => size_of_val(&**cells),
            Cells::Extremes(cells) => size_of_val(&**cells),
            Cells::Variances(cells) => size_of_val(&**cells),
        };
        size_of::<Self>() + size_of_val(&*self.counts) + cells
    }

    /// Adds a series' column.
    pub fn add(&mut self, values: &[f64]) {
        self.add_from(0, values);
    }

    /// Adds a column of sums, each of so many values. It must itself be a sum.
    pub fn add_sums(&mut self, sums: &[f64], values_in_each: u64) {
        debug_assert_eq!(self.aggregation, Aggregation::Sum);
        self.add(sums);
        for (count, &sum) in self.counts.iter_mut().zip(sums) {
            *count += u64::from(!is_absent(sum)) * (values_in_each - 1);
        }
    }

    /// Adds one value to one step.
    #[inline]
    pub fn add_at(&mut self, step: usize, value: f64) {
        self.add_from(step, &[value]);
    }

    /// Adds each value to the step that lies its offset after `first`.
    pub fn add_scattered(&mut self, first: usize, offsets: &[u32], values: &[f64]) {
        let all = offsets.iter().zip(values);
        let Cells::Sums(sums) = &mut self.cells else {
            return all.for_each(|(&offset, &value)| self.add_at(first + offset as usize, value));
        };
        let sums = &mut sums[first..];
        let counts = &mut self.counts[first..];
        for (&offset, &value) in all {
            if !is_absent(value) {
                counts[offset as usize] += 1;
                sums[offset as usize].add(value);
            }
        }
    }

    #[inline(always)]
    fn add_from(&mut self, first: usize, values: &[f64]) {
        #[inline(always)]
        fn each<T>(cells: &mut [T], values: &[f64], add: impl Fn(&mut T, f64)) {
            for (cell, &value) in cells.iter_mut().zip(values) {
                if !is_absent(value) {
                    add(cell, value);
                }
            }
        }
        for (count, &value) in self.counts[first..].iter_mut().zip(values) {
            *count += u64::from(!is_absent(value));
        }
        let aggregation = self.aggregation;
        match &mut self.cells {
            Cells::None => {}
            Cells::Sums(sums) => {
                // Adding zero for a gap keeps the loop free of branches, so it vectorises.
                for (sum, &value) in sums[first..].iter_mut().zip(values) {
                    sum.add(if is_absent(value) { 0.0 } else { value });
                }
            }
            Cells::Means(means) => each(&mut means[first..], values, Mean::add),
            Cells::Variances(cells) => each(&mut cells[first..], values, Variance::add),
            Cells::Extremes(cells) => {
                each(&mut cells[first..], values, |cell, value| keep(aggregation, cell, value));
            }
        }
    }

    /// Adds a partial aggregate of the same kind and steps.
    pub fn merge(&mut self, other: Self) {
        fn each<T>(cells: &mut [T], other: Vec<T>, merge: impl Fn(&mut T, T)) {
            cells.iter_mut().zip(other).for_each(|(cell, other)| merge(cell, other));
        }
        each(&mut self.counts, other.counts, |count, other| *count += other);
        let aggregation = self.aggregation;
        match (&mut self.cells, other.cells) {
            (Cells::Sums(sums), Cells::Sums(other)) => each(sums, other, Sum::merge),
            (Cells::Means(means), Cells::Means(other)) => each(means, other, Mean::merge),
            (Cells::Variances(variances), Cells::Variances(other)) => {
                each(variances, other, Variance::merge)
            }
            (Cells::Extremes(extremes), Cells::Extremes(other)) => {
                each(extremes, other, |extreme, other| keep(aggregation, extreme, other));
            }
            _ => {}
        }
    }

    /// How many values each step has taken in.
    pub fn counts(&self) -> &[u64] {
        &self.counts
    }

    /// Whether any step that these moves come from has a value.
    pub fn has_any(&self, mut moves: impl Iterator<Item = Move>) -> bool {
        moves.any(|step| self.counts[step.from] > 0)
    }

    /// Takes some steps from a partial aggregate of the same kind.
    pub fn copy(&mut self, other: &Self, moves: impl Iterator<Item = Move> + Clone) {
        fn each<T: Copy>(from: &[T], to: &mut [T], moves: impl Iterator<Item = Move>) {
            moves.for_each(|step| to[step.to] = from[step.from]);
        }
        each(&other.counts, &mut self.counts, moves.clone());
        match (&other.cells, &mut self.cells) {
            (Cells::Sums(other), Cells::Sums(sums)) => each(other, sums, moves),
            (Cells::Means(other), Cells::Means(means)) => each(other, means, moves),
            (Cells::Variances(other), Cells::Variances(cells)) => each(other, cells, moves),
            (Cells::Extremes(other), Cells::Extremes(extremes)) => each(other, extremes, moves),
            _ => {}
        }
    }

    /// The group's column.
    pub fn finish(&self) -> Vec<f64> {
        let value = |(step, &count): (usize, &u64)| match (&self.cells, self.aggregation) {
            _ if count == 0 => ABSENT,
            (Cells::None, Aggregation::Group) => 1.0,
            (Cells::None, _) => count as f64,
            (Cells::Sums(sums), _) => sums[step].total(),
            (Cells::Means(means), _) => means[step].value(),
            (Cells::Extremes(extremes), _) => extremes[step],
            (Cells::Variances(cells), Aggregation::Stddev) => cells[step].value().sqrt(),
            (Cells::Variances(cells), _) => cells[step].value(),
        };
        self.counts.iter().enumerate().map(value).collect()
    }
}

#[inline]
fn keep(aggregation: Aggregation, extreme: &mut f64, value: f64) {
    let better = if aggregation == Aggregation::Min { value < *extreme } else { value > *extreme };
    if better || extreme.is_nan() {
        *extreme = value;
    }
}
