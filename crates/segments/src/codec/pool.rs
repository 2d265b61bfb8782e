//! A block's values that no decimal scale suits: quantiles, rates and ratios.
//!
//! Such gauges often return to a value, and most of their values are small fractions. So each distinct
//! one is stored once, and a sample is a code that names it.

use std::{cmp::Reverse, ops::Range};

use foldhash::{HashMap, HashMapExt};
use treering_core::Result;

use super::{
    damaged,
    fraction::{Fraction, bits_of},
    streams::{StreamReader, StreamWriter},
};

/// For each entry, or 0 if it is no fraction.
const DENOMINATOR: usize = 4;
const NUMERATOR: usize = 5;
const STEPS: usize = 6;
/// Of each entry that is no fraction.
const BITS: usize = 7;
/// For each series, how many entries only it uses, and once. They follow those that are used again.
const SINGLES: usize = 8;
/// For each series, which stream has its codes. Series that change as often share one.
const CLASS: usize = 9;
const CODES: usize = 10;
const CLASSES: usize = 6;
pub const STREAMS: usize = CODES + CLASSES;

const UNCHANGED: i64 = 0;
const NEXT_SINGLE: i64 = 1;
/// The code of the entry that is used most.
const FIRST_SHARED: i64 = 2;

const FLOAT_BITS: usize = 54;
const TRIAL_VALUES: usize = 6;
/// After so many values in a row that are no fractions, only one in so many is tried.
const MAX_MISSES: usize = 12;

/// The bits of each value that differs from the one before it.
fn changes(values: &[f64]) -> impl Iterator<Item = u64> {
    values.chunk_by(|a, b| a.to_bits() == b.to_bits()).map(|run| run[0].to_bits())
}

/// About how many bits a series would take if it were alone in the pool.
pub fn estimate_bits(values: &[f64]) -> usize {
    let mut distinct = Vec::from_iter(changes(values));
    let uses = distinct.len();
    distinct.sort_unstable();
    distinct.dedup();
    let trial = distinct.iter().step_by(distinct.len().div_ceil(TRIAL_VALUES));
    let bits = |&value_bits| {
        Fraction::of(f64::from_bits(value_bits))
            .map_or(FLOAT_BITS, |fraction| fraction.bits() as usize + 6)
    };
    let entry_bits = trial.clone().map(bits).sum::<usize>() / trial.len();
    distinct.len() * entry_bits + (uses - distinct.len()) * bits_of(distinct.len() as i64) as usize
}

pub fn encode(series: &[&[f64]], streams: &mut StreamWriter) {
    // Each entry's number by its bits, and by that number its bits and uses.
    let mut numbers = HashMap::with_capacity(series.iter().map(|values| values.len() / 2).sum());
    let mut entries = Vec::<(u64, u32)>::new();
    let number = |bits| {
        let number = *numbers.entry(bits).or_insert(entries.len());
        entries.extend((number == entries.len()).then_some((bits, 0)));
        entries[number].1 += 1;
        number
    };
    let mut uses =
        Vec::from_iter(series.iter().flat_map(|values| changes(values)).map(number)).into_iter();
    let mut shared = Vec::from_iter((0..entries.len()).filter(|&entry| entries[entry].1 > 1));
    shared.sort_by_key(|&entry| Reverse(entries[entry].1));
    let mut code_of = vec![NEXT_SINGLE; entries.len()];
    (FIRST_SHARED..).zip(&shared).for_each(|(code, &entry)| code_of[entry] = code);

    let mut codes = Vec::new();
    for values in series {
        for (run, number) in values.chunk_by(|a, b| a.to_bits() == b.to_bits()).zip(&mut uses) {
            codes.push(code_of[number]);
            codes.resize(codes.len() + run.len() - 1, UNCHANGED);
        }
        let [unchanged, singles] =
            [UNCHANGED, NEXT_SINGLE].map(|code| codes.iter().filter(|&&used| used == code).count());
        let class = 2 * (CLASSES / 2 * unchanged / codes.len())
            + usize::from(2 * singles + unchanged > codes.len());
        streams.push(SINGLES, singles as i64);
        streams.push(CLASS, class as i64);
        streams.0[CODES + class].append(&mut codes);
    }
    let singles = entries.iter().filter(|entry| entry.1 == 1).map(|entry| entry.0);
    put_entries(shared.iter().map(|&number| entries[number].0).chain(singles), streams);
}

fn put_entries(entries: impl Iterator<Item = u64>, streams: &mut StreamWriter) {
    let mut misses = 0;
    for bits in entries {
        let is_tried = misses < MAX_MISSES || misses % MAX_MISSES == 0;
        let fraction = is_tried.then(|| Fraction::of(f64::from_bits(bits))).flatten();
        streams.push(DENOMINATOR, fraction.map_or(0, |fraction| fraction.denominator));
        if let Some(Fraction { numerator, steps, .. }) = fraction {
            streams.push(NUMERATOR, numerator);
            streams.push(STEPS, steps);
            misses = 0;
        } else {
            streams.push(BITS, bits as i64);
            misses += 1;
        }
    }
}

/// Where a series' codes and its single entries begin.
#[derive(Clone, Copy)]
struct Member {
    class: usize,
    codes: usize,
    singles: usize,
}

#[derive(Default)]
pub struct Pool {
    members: Vec<Member>,
    /// The pooled values, which are decoded at the first read.
    entries: Vec<f64>,
    entry_count: usize,
    codes: Vec<i64>,
}

impl Pool {
    /// Takes the length of each of its series.
    pub fn open(streams: &StreamReader, lengths: &[usize]) -> Result<Self> {
        let singles = streams.exactly(SINGLES, lengths.len())?;
        let classes = streams.exactly(CLASS, lengths.len())?;
        let entry_count = streams.count(DENOMINATOR);
        let mut starts = [0; CLASSES];
        let mut members = Vec::new();
        let mut next =
            singles.iter().fold(entry_count, |left, &count| left.wrapping_sub(count as usize));
        for ((singles, class), length) in singles.into_iter().zip(classes).zip(lengths) {
            let start = starts.get_mut(class as usize).ok_or_else(bad)?;
            members.push(Member { class: class as usize, codes: *start, singles: next });
            *start += length;
            next = next.wrapping_add(singles as usize);
        }
        Ok(Self { members, entry_count, ..Self::default() })
    }

    pub fn weight_bytes(&self) -> usize {
        size_of_val(&self.members[..]) + self.entry_count * size_of::<f64>()
    }

    /// Appends some of a series' values.
    pub fn append(
        &mut self,
        streams: &StreamReader,
        member: usize,
        kept: Range<usize>,
        out: &mut Vec<f64>,
    ) -> Result<()> {
        if self.entries.is_empty() {
            self.entries = take_entries(streams)?;
        }
        let Member { class, codes, singles: mut next } = self.members[member];
        let mut entry = usize::MAX;
        self.codes.clear();
        streams.append(CODES + class, codes, kept.end, &mut self.codes)?;
        for (at, &code) in self.codes.iter().enumerate() {
            let named =
                if code == NEXT_SINGLE { next } else { code.wrapping_sub(FIRST_SHARED) as usize };
            entry = if code == UNCHANGED { entry } else { named };
            next = next.wrapping_add(usize::from(code == NEXT_SINGLE));
            if at >= kept.start {
                out.push(*self.entries.get(entry).ok_or_else(bad)?);
            }
        }
        Ok(())
    }
}

fn take_entries(streams: &StreamReader) -> Result<Vec<f64>> {
    let mut fractions = streams.all(NUMERATOR)?.into_iter().zip(streams.all(STEPS)?);
    let mut others = streams.all(BITS)?.into_iter();
    let entry = |denominator| match denominator {
        0 => others.next().map(|bits| f64::from_bits(bits as u64)),
        _ => fractions
            .next()
            .map(|(numerator, steps)| Fraction { numerator, denominator, steps }.value()),
    };
    streams.all(DENOMINATOR)?.into_iter().map(entry).collect::<Option<_>>().ok_or_else(bad)
}

fn bad() -> treering_core::Error {
    damaged("a bad pool of values")
}
