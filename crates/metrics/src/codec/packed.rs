//! The dense encoding of floats, which compaction writes.
//!
//! Series that were scraped together share one column of times. Values become integers by a
//! decimal scale, as they were in the text that the scraper parsed. Where that is not exact (a
//! stale marker, a sum that gathered rounding errors) a correction to the bits makes it so.

use bytes::Bytes;
use foldhash::{HashMap, HashMapExt};
use treering_core::{Result, Weigh};

use super::{
    cursor::Cursor,
    damaged,
    plain::whole,
    sequence::{SequenceReader, SequenceWriter},
    streams::{StreamReader, StreamWriter},
};
use crate::samples::{Gather, Run, Wanted};

const ID: usize = 0;
/// 0 for a new column of times, else how many columns back the series' own is.
const COLUMN: usize = 1;
/// Four times the number of decimal digits, plus the flags below.
const SCALE: usize = 2;
const CORRECTION: usize = 3;
const STREAMS: usize = 4;

const CORRECTED: i64 = 1;
/// The integers are differences from those of the series before, which has the same times.
const RELATIVE: i64 = 2;
/// Whether to be relative is judged on this many samples.
const TRIAL_SAMPLES: usize = 48;

const POWERS_OF_TEN: [f64; 19] = [
    1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16,
    1e17, 1e18,
];
/// In place of a number of digits: the integers are the floats' bits.
const BITS: usize = POWERS_OF_TEN.len();
/// A value this many steps of `f64` from a decimal counts as that decimal...
const NEAR_STEPS: u64 = 64;
/// ...where decimals lie far enough apart for that to mean something.
const MAX_NEAR_INTEGER: u64 = 1 << 42;
const MAX_INTEGER: u64 = 1 << 53;

#[inline]
fn unscale(integer: i64, digits: usize) -> f64 {
    integer as f64 / POWERS_OF_TEN[digits]
}

#[inline]
fn correction(value: f64, integer: i64, digits: usize) -> i64 {
    value.to_bits().wrapping_sub(unscale(integer, digits).to_bits()) as i64
}

/// The integer of a value that has so many decimal digits, and whether it is exact.
#[inline]
fn scale(value: f64, digits: usize) -> Option<(i64, bool)> {
    let integer = (value * POWERS_OF_TEN[digits] + 0.5f64.copysign(value)) as i64;
    let (steps, size) = (correction(value, integer, digits).unsigned_abs(), integer.unsigned_abs());
    let fits =
        (steps == 0 && size < MAX_INTEGER) || (steps <= NEAR_STEPS && size < MAX_NEAR_INTEGER);
    fits.then_some((integer, steps == 0))
}

/// Fills `integers`, and returns the number of digits and whether all values are exact.
fn to_integers(values: &[f64], integers: &mut Vec<i64>) -> (usize, bool) {
    if whole(values, integers) {
        return (0, true);
    }
    integers.clear();
    if values.iter().all(|&value| (value as i64 as f64).to_bits() == value.to_bits()) {
        integers.extend(values.iter().map(|&value| value as i64));
        return (0, true);
    }
    let (mut digits, mut exact, mut misfits) = (0, true, 0);
    while let Some(&value) = values.get(integers.len()) {
        if let Some((integer, is_exact)) = scale(value, digits) {
            integers.push(integer);
            exact &= is_exact;
        } else if let Some(more) = (digits + 1..BITS).find(|&more| scale(value, more).is_some()) {
            (digits, exact, misfits) = (more, true, 0);
            integers.clear();
        } else if misfits <= integers.len() / 8 && values.len() > 1 {
            integers.push(integers.last().copied().unwrap_or(0));
            (exact, misfits) = (false, misfits + 1);
        } else {
            integers.clear();
            integers.extend(values.iter().map(|value| value.to_bits() as i64));
            return (BITS, true);
        }
    }
    (digits, exact)
}

/// Whether a series moves with the one before it, as a histogram's cumulative buckets do.
fn follows(integers: &[i64], before: &[i64]) -> bool {
    let bends = |w: &[i64]| w[2].wrapping_sub(w[1]).wrapping_sub(w[1].wrapping_sub(w[0]));
    let (mut alone, mut relative) = (0u64, 0u64);
    for (own, other) in integers.windows(3).zip(before.windows(3)).take(TRIAL_SAMPLES) {
        alone = alone.wrapping_add(bends(own).unsigned_abs());
        relative = relative.wrapping_add(bends(own).wrapping_sub(bends(other)).unsigned_abs());
    }
    relative < alone
}

pub fn encode(runs: &[Run<'_, f64>], out: &mut Vec<u8>) {
    let mut streams = StreamWriter::new(STREAMS);
    let (mut times, mut values) = (SequenceWriter::new(true), SequenceWriter::new(false));
    let mut columns = HashMap::<&[i64], usize>::with_capacity(runs.len());
    let (mut last_id, mut last_column) = (0, None);
    let (mut integers, mut before) = (Vec::new(), Vec::new());
    for run in runs {
        streams.push(ID, (run.id - last_id) as i64);
        last_id = run.id;
        let known = columns.len();
        let column = *columns.entry(run.times).or_insert(known);
        streams.push(COLUMN, (known - column) as i64);
        if column == known {
            times.push(run.times);
        }
        let (digits, exact) = to_integers(run.values, &mut integers);
        let mut flags = if exact { 0 } else { CORRECTED };
        if last_column.replace(column) == Some(column) && follows(&integers, &before) {
            flags |= RELATIVE;
            before.iter_mut().zip(&integers).for_each(|(b, n)| *b = n.wrapping_sub(*b));
            values.push(&before);
        } else {
            values.push(&integers);
        }
        streams.push(SCALE, 4 * digits as i64 + flags);
        if !exact {
            let pairs = run.values.iter().zip(&integers);
            streams.0[CORRECTION].extend(pairs.map(|(&value, &n)| correction(value, n, digits)));
        }
        std::mem::swap(&mut integers, &mut before);
    }
    streams.finish(out);
    times.finish(out);
    values.finish(out);
}

struct Member {
    id: u64,
    column: u32,
    scale: u32,
    /// Where its corrections begin, if it has any.
    corrections: u32,
}

/// A block with its headers decoded. Each stream of errors is decoded when it is first needed,
/// and then kept, so a reader of a few series gains much from one that was opened before.
pub struct Opened {
    block_bytes: usize,
    members: Vec<Member>,
    streams: StreamReader,
    times: SequenceReader,
    values: SequenceReader,
}

impl Weigh for Opened {
    fn weight_bytes(&self) -> usize {
        let sequences = self.times.weight_bytes() + self.values.weight_bytes();
        self.block_bytes + size_of_val(&self.members[..]) + self.streams.weight_bytes() + sequences
    }
}

impl Opened {
    pub fn new(block: &[u8]) -> Result<Self> {
        // A slice could keep a whole file alive.
        let block = Bytes::copy_from_slice(block);
        let mut cursor = Cursor(&block);
        cursor.byte()?;
        let streams = StreamReader::new(&block, &mut cursor, STREAMS)?;
        let times = SequenceReader::new(&block, &mut cursor, None)?;
        let steps = streams.all(ID)?;
        let count = steps.len();
        let heads = streams.exactly(SCALE, count)?.into_iter().zip(streams.exactly(COLUMN, count)?);

        let (mut members, mut counts) = (Vec::with_capacity(count), Vec::with_capacity(count));
        let (mut id, mut known, mut corrections) = (0u64, 0usize, 0u32);
        for (step, (scale, back)) in steps.into_iter().zip(heads) {
            id = id.wrapping_add(step as u64);
            let column = known.wrapping_sub(back as usize);
            known += usize::from(back == 0);
            let count = times.count(column).ok_or_else(|| damaged("a bad column of times"))?;
            let is_relative = scale & RELATIVE != 0;
            if is_relative && counts.last() != Some(&(count as i64)) {
                return Err(damaged("a series relative to one of another length"));
            }
            counts.push(count as i64);
            members.push(Member { id, column: column as u32, scale: scale as u32, corrections });
            corrections = corrections.wrapping_add(count as u32 * (scale & CORRECTED) as u32);
        }
        let values = SequenceReader::new(&block, &mut cursor, Some(counts))?;
        Ok(Self { block_bytes: block.len(), members, streams, times, values })
    }

    pub fn read(&self, mut wanted: Wanted<'_>, out: &mut Gather<f64>) -> Result<()> {
        let (mut integers, mut before) = (Vec::new(), Vec::new());
        let (mut times, mut column, mut kept, mut next) = (Vec::new(), None, 0..0, 0);
        let is_start = |&series: &usize| i64::from(self.members[series].scale) & RELATIVE == 0;
        for (series, member) in self.members.iter().enumerate() {
            let Some(slot) = wanted.slot(member.id) else { continue };
            if column.replace(member.column) != Some(member.column) {
                let column = member.column as usize;
                self.times.read(column, self.times.count(column).unwrap_or(1), &mut times)?;
                kept = out.window.among(&times);
            }
            if kept.is_empty() {
                continue;
            }
            // `integers` holds the series before `next`. Resume there, or at the start of the chain.
            for link in (next..=series).rfind(is_start).unwrap_or(next)..=series {
                std::mem::swap(&mut integers, &mut before);
                self.values.read(link, kept.end, &mut integers)?;
                if !is_start(&link) {
                    integers.iter_mut().zip(&before).for_each(|(n, b)| *n = n.wrapping_add(*b));
                }
            }
            next = series + 1;
            out.times.extend_from_slice(&times[kept.clone()]);
            let (start, numbers) = (out.values.len(), integers[kept.clone()].iter());
            match member.scale as usize / 4 {
                0 => out.values.extend(numbers.map(|&integer| integer as f64)),
                digits @ ..BITS => out.values.extend(numbers.map(|&n| unscale(n, digits))),
                _ => out.values.extend(numbers.map(|&bits| f64::from_bits(bits as u64))),
            }
            if i64::from(member.scale) & CORRECTED != 0 {
                before.clear();
                let first = member.corrections as usize + kept.start;
                self.streams.append(CORRECTION, first, kept.len(), &mut before)?;
                for (value, &steps) in out.values[start..].iter_mut().zip(&before) {
                    *value = f64::from_bits(value.to_bits().wrapping_add(steps as u64));
                }
            }
            out.close(slot);
        }
        Ok(())
    }
}
