//! The summary of a block for graphs whose windows begin and end at the edges of [`super::hours`].
//!
//! It thins each stretch between two edges as a [`super::summary`] does. Since it knows how many scrapes
//! each kept sample lies after the one before, it can predict times and a counter's values, and stores only
//! the errors. Series that were scraped together share their times. Each series is read by itself.

use std::ops::Range;

use bytes::Bytes;
use treering_core::Result;

use super::{
    Opened,
    bits::{BitReader, BitWriter},
    cursor::{Cursor, Put},
    decimal::{append_floats, correction, to_integers},
    hours::Period,
    ids,
    pace::Pace,
    streams::MAX_NUMBERS,
    summary::{Fidelity, Skipped, is_whole, sum_between, thin},
};
use crate::{
    id::Id,
    samples::{Pieces, Run},
};

const PERIOD: Period = Period::HalfHour;
/// The scrapes' interval is the median of so many steps.
const STEPS_MEASURED: usize = 9;
/// A counter's growth in a scrape is stored with so many binary places.
const SLOPE_BITS: u32 = 8;
/// A series is taken for a counter if its kept samples rise this often, and this many times for each fall.
const COUNTER_RISES: usize = 8;
/// The order of the numbers that are in no list: counts, times, first values and slopes.
const LONE_ORDER: u32 = 8;
const FIDELITIES: [Fidelity; 3] = [Fidelity::Resets, Fidelity::Totals, Fidelity::Presence];

/// How a series stores the sums of what it leaves out.
const NO_SUMS: u64 = 0;
const WHOLE_SUMS: u64 = 1;
const FLOAT_SUMS: u64 = 2;

/// When a series' kept samples were taken.
#[derive(Default, PartialEq)]
struct Column {
    interval_ms: i64,
    times: Vec<i64>,
    /// For each sample but the first, how many samples after the last kept one it comes.
    gaps: Vec<i64>,
}

/// A stretch that has lost samples.
struct Stretch {
    /// Among the kept samples.
    kept: Range<usize>,
    skipped: i64,
}

/// The gap that leads from a sample to the last of its stretch, or else to the next.
#[inline(always)]
fn expected_gap(time_ms: i64, interval_ms: i64) -> i64 {
    let left_ms = PERIOD.next_edge(time_ms) - time_ms;
    if left_ms < 2 * interval_ms { 1 } else { (left_ms as u32 / interval_ms as u32).into() }
}

impl Column {
    fn put(&self, base_ms: i64, out: &mut BitWriter) {
        out.put_number(self.times.len() as u64, LONE_ORDER);
        out.put_signed(self.times[0].wrapping_sub(base_ms), LONE_ORDER);
        out.put_number(self.interval_ms as u64, LONE_ORDER);
        let steps = self.times.array_windows().zip(&self.gaps);
        let code = |(&[from, _], &gap): (&[i64; 2], &i64)| {
            if gap == expected_gap(from, self.interval_ms) { 0 } else { gap }
        };
        out.put_list(&Vec::from_iter(steps.clone().map(code)));
        let lateness = |(&[from, to], &gap): (&[i64; 2], &i64)| {
            (to - from).wrapping_sub(gap.wrapping_mul(self.interval_ms))
        };
        out.put_list(&Vec::from_iter(steps.map(lateness)));
    }

    fn take(&mut self, base_ms: i64, input: &mut BitReader<'_>, scratch: &mut Vec<i64>) {
        let count = input.take_number(LONE_ORDER).clamp(1, MAX_NUMBERS as u64) as usize;
        let mut time_ms = input.take_signed(LONE_ORDER).wrapping_add(base_ms);
        self.interval_ms = input.take_number(LONE_ORDER).clamp(1, u32::MAX.into()) as i64;
        input.take_list(count - 1, &mut self.gaps);
        input.take_list(count - 1, scratch);
        self.times.clear();
        self.times.push(time_ms);
        let interval_ms = self.interval_ms;
        self.times.extend(self.gaps.iter_mut().zip(&*scratch).map(|(gap, &lateness)| {
            if *gap <= 0 {
                *gap = expected_gap(time_ms, interval_ms);
            }
            time_ms = time_ms.wrapping_add(gap.wrapping_mul(interval_ms)).wrapping_add(lateness);
            time_ms
        }));
    }

    fn stretches(&self) -> impl Iterator<Item = Stretch> {
        let mut end = 0;
        std::iter::from_fn(move || {
            // Only a stretch that has lost samples has a gap in it.
            let lost = end + self.gaps.get(end..)?.iter().position(|&gap| gap > 1)?;
            let edge_ms = PERIOD.next_edge(self.times[lost]);
            let is_within = |time_ms: &&i64| PERIOD.next_edge(**time_ms) == edge_ms;
            let start = lost - self.times[end..lost].iter().rev().take_while(is_within).count();
            end = lost
                + 2
                + self.times[lost + 2..].iter().take_while(|&&time| time <= edge_ms).count();
            let gaps = self.gaps[lost..end - 1].iter();
            let skipped = gaps.fold(0, |sum: i64, gap| sum.wrapping_add(gap - 1));
            Some(Stretch { kept: start..end, skipped })
        })
    }
}

impl Stretch {
    #[inline]
    fn expected_sum(&self, values: &[f64]) -> i64 {
        (values[self.kept.start].midpoint(values[self.kept.end - 1]) * self.skipped as f64) as i64
    }
}

#[inline]
fn expected_rise(slope: i64, gap: i64) -> i64 {
    slope.wrapping_mul(gap).wrapping_add(1 << (SLOPE_BITS - 1)) >> SLOPE_BITS
}

fn median_step_ms(times: &[i64]) -> i64 {
    let steps = times.array_windows().step_by((times.len() / STEPS_MEASURED).max(1));
    let mut steps = Vec::from_iter(steps.map(|[from, to]| to - from));
    steps.sort_unstable();
    steps.get(steps.len() / 2).map_or(1, |&step_ms| step_ms.clamp(1, u32::MAX.into()))
}

/// One series, as its summary keeps it. It is used again for the next.
#[derive(Default)]
struct Thinned {
    column: Column,
    values: Vec<f64>,
    /// Where the kept samples lie among all.
    positions: Vec<usize>,
    /// Of each [`Stretch`].
    fidelities: Vec<Fidelity>,
    integers: Vec<i64>,
}

impl Thinned {
    fn fill(&mut self, run: &Run<'_, f64>) {
        self.positions.clear();
        self.fidelities.clear();
        let mut kept = Vec::new();
        for stretch in PERIOD.stretches(run.times) {
            if stretch.len() <= 2 {
                self.positions.extend(stretch);
                continue;
            }
            let fidelity = thin(&run.values[stretch.clone()], &mut kept);
            self.fidelities.extend((kept.len() < stretch.len()).then_some(fidelity));
            self.positions.extend(kept.iter().map(|at| stretch.start + at));
        }
        self.column = Column {
            interval_ms: median_step_ms(run.times),
            times: self.positions.iter().map(|&at| run.times[at]).collect(),
            gaps: self.positions.array_windows().map(|[from, to]| (to - from) as i64).collect(),
        };
        self.values.clear();
        self.values.extend(self.positions.iter().map(|&at| run.values[at]));
    }

    fn is_counter(&self) -> bool {
        let rises = self.values.array_windows().filter(|[before, now]| now > before).count();
        let falls = self.values.array_windows().filter(|[before, now]| now < before).count();
        rises >= COUNTER_RISES * falls.max(1)
    }

    fn put_values(&mut self, out: &mut BitWriter) {
        let (digits, is_exact) = to_integers(&self.values, &mut self.integers);
        let rises = self.integers.array_windows().map(|[before, now]| now.wrapping_sub(*before));
        let mut slope = 0;
        if self.is_counter() {
            let growth = rises.clone().fold(0, |sum: i64, rise| sum.saturating_add(rise.max(0)));
            let scrapes: i64 = self.column.gaps.iter().sum();
            slope = ((i128::from(growth) << SLOPE_BITS) / i128::from(scrapes)) as i64;
        }
        out.put_number((digits as u64) << 1 | u64::from(!is_exact), 0);
        out.put_list(&[self.integers[0]]);
        out.put_list(&[slope]);
        // The errors of neighbouring samples are far smaller than those across a gap.
        for is_neighbour in [true, false] {
            let steps = rises.clone().zip(&self.column.gaps);
            let steps = steps.filter(|(_, gap)| (**gap == 1) == is_neighbour);
            let errors = steps.map(|(rise, &gap)| rise.wrapping_sub(expected_rise(slope, gap)));
            out.put_list(&Vec::from_iter(errors));
        }
        if !is_exact {
            let pairs = self.values.iter().zip(&self.integers);
            let corrections = pairs.map(|(&value, &integer)| correction(value, integer, digits));
            out.put_list(&Vec::from_iter(corrections));
        }
    }

    fn put_totals(&self, run: &Run<'_, f64>, out: &mut BitWriter) {
        let stretches = Vec::from_iter(self.column.stretches());
        let rank = |fidelity| FIDELITIES.iter().take_while(|&known| known != fidelity).count();
        out.put_list(&Vec::from_iter(self.fidelities.iter().map(|known| rank(known) as i64)));

        let interval_ms = self.column.interval_ms;
        let usual = Pace::between(interval_ms, interval_ms);
        let offsets = stretches.iter().flat_map(|Stretch { kept, .. }| {
            let all = self.positions[kept.start]..self.positions[kept.end - 1] + 1;
            let exact = Pace::of(&run.times[all.clone()], &run.values[all]);
            let pace = if usual.stands_for(exact) { usual } else { exact };
            [pace.shortest_ms, pace.longest_ms].map(|step_ms| i64::from(step_ms) - interval_ms)
        });
        out.put_list(&Vec::from_iter(offsets));

        // Nobody asks for the mean of a counter, and its sums would be a third of its summary.
        if self.is_counter() {
            return out.put_number(NO_SUMS, 0);
        }
        let sums =
            stretches.iter().zip(&self.fidelities).map(|(stretch, fidelity)| match fidelity {
                Fidelity::Presence => [0.0; 2],
                _ => sum_between(run.values, &self.positions[stretch.kept.clone()]),
            });
        let sums = Vec::from_iter(sums);
        if sums.iter().copied().all(is_whole) {
            let error = |(stretch, [sum, _]): (&Stretch, [f64; 2])| {
                (sum as i64).wrapping_sub(stretch.expected_sum(&self.values))
            };
            out.put_number(WHOLE_SUMS, 0);
            return out.put_list(&Vec::from_iter(stretches.iter().zip(sums).map(error)));
        }
        out.put_number(FLOAT_SUMS, 0);
        for bits in sums.into_iter().flatten().map(f64::to_bits) {
            // What rounding took has only a few digits.
            let zeros = bits.trailing_zeros().min(63);
            out.put(zeros.into(), 6);
            out.put(bits >> zeros, u64::BITS - zeros);
        }
    }
}

pub fn encode(runs: &[Run<'_, f64>], out: &mut Vec<u8>) {
    let base_ms = runs[0].times[0];
    let mut records = BitWriter::default();
    let mut series = Thinned::default();
    let mut last_column = Column::default();
    let mut start = 0;
    ids::put_all(out, runs.iter().map(|run| run.id));
    out.put_signed(base_ms);
    for run in runs {
        series.fill(run);
        let has_times = series.column != last_column;
        if has_times {
            series.column.put(base_ms, &mut records);
        }
        series.put_values(&mut records);
        series.put_totals(run, &mut records);
        let end = records.pad().len();
        out.put_varint(((end - start) as u64) << 1 | u64::from(has_times));
        start = end;
        std::mem::swap(&mut last_column, &mut series.column);
    }
    out.extend(records.pad());
}

pub struct HalfHourly {
    ids: Vec<Id>,
    /// Where each series' record starts, and the record that has its times.
    starts: Vec<(u32, u32)>,
    records: Bytes,
    base_ms: i64,
    /// The record whose times were read last, and the position of the bit after them.
    timed: Option<(u32, usize)>,
    column: Column,
    stretches: Vec<Stretch>,
    /// How many of the column's gaps are 1.
    neighbours: usize,
    lists: [Vec<i64>; 3],
}

impl HalfHourly {
    /// `cursor` lies in `block`, after the byte that names the encoding.
    pub fn open(block: &Bytes, mut cursor: Cursor<'_>) -> Result<Self> {
        let ids = ids::take_all(&mut cursor)?;
        let base_ms = cursor.signed()?;
        let mut starts = Vec::with_capacity(ids.len());
        let mut start = 0u32;
        let mut timed = 0;
        for _ in &ids {
            let head = cursor.varint()?;
            timed = if head & 1 == 1 { start } else { timed };
            starts.push((start, timed));
            start = start.wrapping_add((head >> 1) as u32);
        }
        Ok(Self {
            ids,
            starts,
            records: block.slice_ref(cursor.0),
            base_ms,
            timed: None,
            column: Column::default(),
            stretches: Vec::new(),
            neighbours: 0,
            lists: Default::default(),
        })
    }

    /// Reads a series' times unless they are at hand, and returns the position of its values' first bit.
    fn enter(&mut self, row: usize) -> Result<usize> {
        let (start, timed) = self.starts[row];
        let after_times = match self.timed {
            Some((known, after_times)) if known == timed => after_times,
            _ => {
                let mut input = BitReader::new(&self.records, 8 * timed as usize);
                self.timed = None;
                self.column.take(self.base_ms, &mut input, &mut self.lists[0]);
                input.check()?;
                self.stretches.clear();
                self.stretches.extend(self.column.stretches());
                self.neighbours = self.column.gaps.iter().filter(|&&gap| gap == 1).count();
                self.timed.insert((timed, input.position)).1
            }
        };
        Ok(if start == timed { after_times } else { 8 * start as usize })
    }

    fn take_values(&mut self, input: &mut BitReader<'_>, out: &mut Vec<f64>) {
        let [near, far, integers] = &mut self.lists;
        let scale = input.take_number(0);
        input.take_list(1, integers);
        input.take_list(1, near);
        let slope = near[0];
        input.take_list(self.neighbours, near);
        input.take_list(self.column.gaps.len() - self.neighbours, far);
        let mut errors = [far.iter(), near.iter()];
        let mut integer = integers[0];
        integers.extend(self.column.gaps.iter().map(|&gap| {
            let error = errors[usize::from(gap == 1)].next().copied().unwrap_or_default();
            integer = integer.wrapping_add(expected_rise(slope, gap)).wrapping_add(error);
            integer
        }));
        let known = out.len();
        append_floats(integers.iter().copied(), (scale >> 1) as usize, out);
        if scale & 1 == 1 {
            input.take_list(integers.len(), near);
            for (value, &steps) in out[known..].iter_mut().zip(&*near) {
                *value = f64::from_bits(value.to_bits().wrapping_add(steps as u64));
            }
        }
    }

    fn take_totals(&mut self, input: &mut BitReader<'_>, values: &[f64], out: &mut Vec<Skipped>) {
        let [ranks, offsets, errors] = &mut self.lists;
        let Column { interval_ms, times, .. } = &self.column;
        input.take_list(self.stretches.len(), ranks);
        input.take_list(2 * self.stretches.len(), offsets);
        let sums = input.take_number(0);
        if sums == WHOLE_SUMS {
            input.take_list(self.stretches.len(), errors);
        }
        let mut take_float = || {
            let zeros = input.take(6) as u32;
            f64::from_bits(input.take(u64::BITS - zeros) << zeros)
        };
        out.extend(self.stretches.iter().enumerate().map(|(at, stretch)| {
            let step_ms = |offset: usize| interval_ms.wrapping_add(offsets[2 * at + offset]);
            Skipped {
                first_ms: times[stretch.kept.start],
                time_ms: times[stretch.kept.end - 1],
                count: stretch.skipped as u32,
                sum: match sums {
                    NO_SUMS => Skipped::NO_SUM,
                    WHOLE_SUMS => {
                        [stretch.expected_sum(values).wrapping_add(errors[at]) as f64, 0.0]
                    }
                    _ => [take_float(), take_float()],
                },
                fidelity: FIDELITIES[(ranks[at] as usize).min(FIDELITIES.len() - 1)],
                pace: Pace::between(step_ms(0), step_ms(1)),
            }
        }));
    }
}

impl Opened<f64> for HalfHourly {
    fn rows(&self) -> usize {
        self.ids.len()
    }

    fn id(&mut self, row: usize) -> Result<Id> {
        Ok(self.ids[row])
    }

    fn append(&mut self, row: usize, out: &mut Pieces<f64>) -> Result<()> {
        let position = self.enter(row)?;
        let records = self.records.clone();
        let mut input = BitReader::new(&records, position);
        let known = out.values.len();
        out.times.extend_from_slice(&self.column.times);
        self.take_values(&mut input, &mut out.values);
        self.take_totals(&mut input, &out.values[known..], &mut out.skipped);
        input.check()
    }

    fn weight_bytes(&self) -> usize {
        // It must not change while the block is open. One series' lists are about as large as all records.
        size_of::<Self>()
            + size_of_val(&*self.ids)
            + size_of_val(&*self.starts)
            + self.records.len()
    }
}
