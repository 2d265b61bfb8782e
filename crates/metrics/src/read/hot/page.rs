//! The recent samples of some series, laid out so that one instant of all of them is a few runs of memory.
//!
//! Each series is a ring, and the rings are the columns of one matrix. Neighbours began together and
//! are scraped as often, so their newest samples lie in the same row or the next, as do the first
//! samples of a window. With a list for each series, each of those was a cache miss of its own.

use std::{iter::zip, ops::Range};

use crate::{STALE_NAN, is_stale, table::prefetch::prefetch};

/// No power of two, or the rows of one series would all fall into one set of the processor's cache.
pub const PAGE_SERIES: usize = 200;
/// Stands for a stale marker among whole numbers.
const STALE: u32 = u32::MAX;

/// The selector's series cannot be kept: they are too many, or are more than lists of floats.
pub struct Unfit;

/// Milliseconds since a time that the page's owner knows.
pub type Offset = i32;

#[derive(Default)]
pub struct Page {
    rings: Vec<Ring>,
    /// The series that a row has room for.
    width: usize,
    /// The samples that a series has room for.
    rows: usize,
    times: Vec<Offset>,
    values: Values,
}

/// Where one series' samples are. Their times rise.
#[derive(Clone, Copy)]
struct Ring {
    labels_number: u32,
    oldest_row: u32,
    len: u32,
    /// Every later value is at least the one before it, and so is no NaN.
    last_fall: Offset,
}

enum Values {
    /// Most counters are whole numbers that fit in half the memory.
    Whole(Vec<u32>),
    Floats(Vec<f64>),
}

impl Default for Values {
    fn default() -> Self {
        Self::Whole(Vec::new())
    }
}

impl Values {
    #[inline(always)]
    fn get(&self, cell: usize) -> f64 {
        match self {
            Self::Whole(values) if values[cell] == STALE => STALE_NAN,
            Self::Whole(values) => values[cell].into(),
            Self::Floats(values) => values[cell],
        }
    }

    #[inline]
    fn set(&mut self, cell: usize, value: f64) {
        let whole = (value as u32).min(STALE - 1);
        match self {
            Self::Floats(values) => values[cell] = value,
            Self::Whole(values) if f64::from(whole).to_bits() == value.to_bits() => {
                values[cell] = whole;
            }
            Self::Whole(values) if is_stale(value) => values[cell] = STALE,
            Self::Whole(values) => {
                let cells = 0..values.len();
                *self = Self::Floats(cells.map(|cell| self.get(cell)).collect());
                self.set(cell, value);
            }
        }
    }

    fn zeros_alike(&self, cells: usize) -> Self {
        match self {
            Self::Whole(_) => Self::Whole(vec![0; cells]),
            Self::Floats(_) => Self::Floats(vec![0.0; cells]),
        }
    }
}

/// One series of a page. Its samples are numbered from the oldest.
#[derive(Clone, Copy)]
pub struct Column<'a> {
    page: &'a Page,
    series: usize,
    ring: Ring,
}

/// Where a series has the samples on either side of a window's start and end. Another series that has
/// the same times in the same rows has the same samples within that window.
pub struct Edges {
    oldest_row: u32,
    len: u32,
    /// The first cell of each row, in order. Where there is no sample outside, the one inside stands twice.
    rows: [usize; 4],
    times: [Offset; 4],
}

impl Edges {
    /// Of a window without samples.
    const NONE: Self = Self { oldest_row: u32::MAX, len: 0, rows: [0; 4], times: [0; 4] };

    /// Of the first and the last sample within the window.
    #[inline(always)]
    pub fn inner_times(&self) -> [Offset; 2] {
        [self.times[1], self.times[2]]
    }
}

fn prefetch_all<T>(cells: &[T]) {
    const LINE_BYTES: usize = 64;
    cells.iter().step_by(LINE_BYTES / size_of::<T>()).for_each(prefetch);
}

impl Column<'_> {
    /// Asks memory for the rows in which the page's series probably have the edges of a window, in which this one
    /// has these `samples`. The rows are too short for the processor to notice that they are read in order.
    pub fn prefetch_edges(&self, samples: &Range<usize>) {
        let Page { width, rows, times, values, .. } = self.page;
        if samples.is_empty() {
            return;
        }
        for inner in [samples.start, samples.end - 1] {
            for near in 0..3 {
                let row = (self.ring.oldest_row as usize + inner + rows + near - 1) % rows;
                let cells = row * width..(row + 1) * width;
                prefetch_all(&times[cells.clone()]);
                match values {
                    Values::Whole(values) => prefetch_all(&values[cells]),
                    Values::Floats(values) => prefetch_all(&values[cells]),
                }
            }
        }
    }

    /// The edges of a window that has these `samples`.
    #[inline(always)]
    pub fn edges(&self, Range { start, end }: Range<usize>) -> Edges {
        if start >= end {
            return Edges::NONE;
        }
        let Ring { oldest_row, len, .. } = self.ring;
        let row = |sample| self.cell(sample) - self.series;
        let rows =
            [row(start.saturating_sub(1)), row(start), row(end - 1), row(end.min(self.len() - 1))];
        let time = |edge: usize| self.page.times[rows[edge] + self.series];
        Edges { oldest_row, len, rows, times: [time(0), time(1), time(2), time(3)] }
    }

    /// How many series, from this one on and before `end`, have this one's `edges`. It is at least 1.
    #[inline(always)]
    pub fn count_alike(&self, edges: &Edges, end: usize) -> usize {
        if edges.len == 0 {
            return 1;
        }
        let rings = &self.page.rings[self.series..end];
        let row = |edge: usize| &self.page.times[edges.rows[edge] + self.series..][..rings.len()];
        let rows = [row(0), row(1), row(2), row(3)];
        let is_alike = |&at: &usize| {
            let differs = |edge: usize| (rows[edge][at] ^ edges.times[edge]) as u32;
            let ring_differs =
                (rings[at].oldest_row ^ edges.oldest_row) | (rings[at].len ^ edges.len);
            ring_differs | differs(0) | differs(1) | differs(2) | differs(3) == 0
        };
        1 + (1..rings.len()).take_while(is_alike).count()
    }

    /// For some series from this one on that have these `edges` and rise, gives the first value within
    /// the window, and the change from it to the last.
    #[inline(always)]
    pub fn inner_values(&self, edges: &Edges, firsts: &mut [f64], changes: &mut [f64]) {
        #[inline(always)]
        fn fill<T: Copy + Into<f64>>(rows: [&[T]; 2], firsts: &mut [f64], changes: &mut [f64]) {
            for ((first, change), (&from, &to)) in zip(zip(firsts, changes), zip(rows[0], rows[1]))
            {
                *first = from.into();
                *change = to.into() - *first;
            }
        }
        let [first, last] = [edges.rows[1] + self.series, edges.rows[2] + self.series];
        match &self.page.values {
            _ if edges.len == 0 => {}
            Values::Whole(values) => fill([&values[first..], &values[last..]], firsts, changes),
            Values::Floats(values) => fill([&values[first..], &values[last..]], firsts, changes),
        }
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.ring.len as usize
    }

    #[inline(always)]
    pub fn labels_number(&self) -> u32 {
        self.ring.labels_number
    }

    /// Whether its values from this time on are numbers, of which none is less than the one before.
    #[inline(always)]
    pub fn rises_from(&self, time: Offset) -> bool {
        self.ring.last_fall < time
    }

    #[inline(always)]
    fn cell(&self, sample: usize) -> usize {
        let row = self.ring.oldest_row as usize + sample;
        let row = if row < self.page.rows { row } else { row - self.page.rows };
        row * self.page.width + self.series
    }

    #[inline(always)]
    pub fn time(&self, sample: usize) -> Offset {
        self.page.times[self.cell(sample)]
    }

    #[inline(always)]
    pub fn value(&self, sample: usize) -> f64 {
        self.page.values.get(self.cell(sample))
    }

    #[inline(always)]
    pub fn sample(&self, sample: usize) -> (Offset, f64) {
        let cell = self.cell(sample);
        (self.page.times[cell], self.page.values.get(cell))
    }

    /// How many samples are no later than `time`. It is quick if that is near `guess`.
    #[inline(always)]
    pub fn count_until(&self, time: Offset, guess: usize) -> usize {
        let mut count = guess;
        while count < self.len() && self.time(count) <= time {
            count += 1;
        }
        if count == guess {
            while count > 0 && self.time(count - 1) > time {
                count -= 1;
            }
        }
        count
    }
}

/// Rows for so many samples, and a few more, since their number in a window varies.
fn rows_for(samples: usize) -> usize {
    samples + samples / 16 + 2
}

impl Page {
    pub fn memory_bytes(&self) -> usize {
        let values = match &self.values {
            Values::Whole(values) => size_of_val(&**values),
            Values::Floats(values) => size_of_val(&**values),
        };
        self.rings.capacity() * size_of::<Ring>() + size_of_val(&*self.times) + values
    }

    /// Gives the labels' number of each series from `first` on.
    #[inline(always)]
    pub fn labels_numbers(&self, first: usize, out: &mut [u32]) {
        zip(out, &self.rings[first..]).for_each(|(out, ring)| *out = ring.labels_number);
    }

    /// How many series, from the first of these on, [rise](Column::rises_from) from this time on.
    #[inline(always)]
    pub fn count_rising(&self, series: Range<usize>, time: Offset) -> usize {
        series.take_while(|&series| self.column(series).rises_from(time)).count()
    }

    pub fn prefetch_rings(&self) {
        prefetch_all(&self.rings);
    }

    #[inline(always)]
    pub fn column(&self, series: usize) -> Column<'_> {
        Column { page: self, series, ring: self.rings[series] }
    }

    /// Adds a series without samples. The page must have fewer than [`PAGE_SERIES`].
    pub fn add_series(&mut self, labels_number: u32) {
        if self.rings.len() == self.width {
            self.lay_out((4 * self.width).clamp(3, PAGE_SERIES), self.rows);
            self.rings.reserve_exact(self.width - self.rings.len());
        }
        self.rings.push(Ring { labels_number, oldest_row: 0, len: 0, last_fall: Offset::MIN });
    }

    /// Takes a series' samples in any order, and repeats too. It may drop those before `kept_from`.
    /// Two values at one time are left to the plain read.
    #[inline]
    pub fn add_samples(
        &mut self,
        series: usize,
        samples: &[(Offset, f64)],
        kept_from: Offset,
    ) -> Result<(), Unfit> {
        let column = self.column(series);
        let newest = column.len().checked_sub(1).map(|last| column.time(last));
        let is_later = samples.first().is_none_or(|&(time, _)| newest < Some(time));
        if is_later && samples.is_sorted_by(|a, b| a.0 < b.0) {
            self.append(series, samples, kept_from);
            return Ok(());
        }
        let held = (0..column.len()).map(|sample| column.sample(sample));
        let mut all = Vec::from_iter(held.chain(samples.iter().copied()));
        all.retain(|&(time, _)| time >= kept_from);
        all.sort_by_key(|&(time, _)| time);
        all.dedup_by_key(|&mut (time, value)| (time, value.to_bits()));
        if !all.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(Unfit);
        }
        self.rings[series] = Ring { len: 0, last_fall: Offset::MIN, ..self.rings[series] };
        self.append(series, &all, kept_from);
        Ok(())
    }

    #[inline]
    fn append(&mut self, series: usize, samples: &[(Offset, f64)], kept_from: Offset) {
        let needed = |page: &Self| page.rings[series].len as usize + samples.len();
        if needed(self) > self.rows {
            self.expire(series, kept_from);
            if needed(self) > self.rows {
                self.lay_out(self.width, rows_for(needed(self)));
            }
        }
        let column = self.column(series);
        let newest = column.len().checked_sub(1).map(|last| column.value(last));
        let mut before = newest.unwrap_or(f64::NEG_INFINITY);
        for &(time, value) in samples {
            let column = self.column(series);
            let cell = column.cell(column.len());
            self.times[cell] = time;
            self.values.set(cell, value);
            let ring = &mut self.rings[series];
            ring.len += 1;
            let rises = std::mem::replace(&mut before, value) <= value;
            ring.last_fall = if rises { ring.last_fall } else { time };
        }
    }

    #[inline]
    fn expire(&mut self, series: usize, kept_from: Offset) {
        let expired = self.column(series).count_until(kept_from.saturating_sub(1), 0) as u32;
        let ring = &mut self.rings[series];
        ring.oldest_row += expired;
        ring.oldest_row -= if ring.oldest_row as usize >= self.rows { self.rows as u32 } else { 0 };
        ring.len -= expired;
    }

    /// Drops the samples before `kept_from`, and the rows that are then spare. Returns how many series have none left.
    pub fn trim(&mut self, kept_from: Offset) -> usize {
        (0..self.rings.len()).for_each(|series| self.expire(series, kept_from));
        let longest = self.rings.iter().map(|ring| ring.len as usize).max().unwrap_or(0);
        if rows_for(longest) < self.rows * 3 / 4 {
            self.lay_out(self.width, rows_for(longest));
        }
        self.rings.iter().filter(|ring| ring.len == 0).count()
    }

    /// Moves the samples into a matrix of another size.
    #[cold]
    fn lay_out(&mut self, width: usize, rows: usize) {
        let mut times = vec![0; width * rows];
        let mut values = self.values.zeros_alike(width * rows);
        for series in 0..self.rings.len() {
            let column = self.column(series);
            for sample in 0..column.len() {
                times[sample * width + series] = column.time(sample);
                values.set(sample * width + series, column.value(sample));
            }
        }
        let mut rings = std::mem::take(&mut self.rings);
        rings.iter_mut().for_each(|ring| ring.oldest_row = 0);
        *self = Self { rings, width, rows, times, values };
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn a_page_keeps_every_bit_of_the_unexpired_samples_in_whatever_order_they_came() {
        for seed in 0..20 {
            let mut random = StdRng::seed_from_u64(seed);
            let odd = [STALE_NAN, 0.0, f64::from(STALE - 1), f64::from(STALE), -0.0, 0.5, f64::NAN];
            let odd = &odd[..3 + seed as usize % 5];
            let mut page = Page::default();
            let mut model = Vec::<BTreeMap<Offset, u64>>::new();
            for now in 0..1500 {
                if now % 60 == 0 {
                    page.add_series(model.len() as u32);
                    model.push(BTreeMap::new());
                }
                let kept_from = if now < 1000 { now / 2 } else { now - 50 };
                let series = random.random_range(0..model.len());
                let mut samples = Vec::new();
                for _ in 0..random.random_range(0..3) {
                    let time = now - random.random_range(0..40) * random.random_range(0..2);
                    let value =
                        odd.get(random.random_range(0..100)).copied().unwrap_or(time.into());
                    let bits = model[series].entry(time).or_insert(value.to_bits());
                    samples.push((time, f64::from_bits(*bits)));
                }
                assert!(page.add_samples(series, &samples, kept_from).is_ok());
                if now % 100 == 99 {
                    page.trim(kept_from);
                }
                let column = page.column(series);
                let first =
                    column.count_until(kept_from - 1, random.random_range(0..=column.len()));
                let kept = (first..column.len()).map(|at| (column.time(at), column.value(at)));
                let expected = model[series].range(kept_from..).map(|(&time, &bits)| (time, bits));
                assert!(kept.clone().map(|(time, value)| (time, value.to_bits())).eq(expected));
                assert!(!column.rises_from(kept_from) || kept.map(|(_, value)| value).is_sorted());
            }
            assert!(page.rows < 20, "{} rows for 50 ms", page.rows);
            assert!(page.add_samples(0, &[(2000, 1.0), (2000, 2.0)], 0).is_err());
        }
    }
}
