//! The dense encoding of floats, which compaction writes.
//!
//! Series that were scraped together share one column of times. Values become integers by a
//! decimal scale, as they were in the text that the scraper parsed. Where that is not exact (a
//! stale marker, a sum that gathered rounding errors) a correction to the bits makes it so. Values
//! that are no decimals go to the block's [`pool`].

use std::ops::Range;

use bytes::Bytes;
use foldhash::{HashMap, HashMapExt};
use treering_core::Result;

use super::{
    Format, Opened,
    cursor::Cursor,
    damaged,
    decimal::{BITS, append_floats, correction, to_integers},
    fraction::bits_of,
    ids,
    pool::{self, Pool, STREAMS},
    sequence::{SequenceReader, SequenceWriter, common_unit},
    streams::{StreamReader, StreamWriter},
};
use crate::{
    format1,
    id::Id,
    samples::{Millis, Pieces, Run},
};

/// Only in format 1.
const ID: usize = 0;
/// 0 for a new column of times, else how many columns back the series' own is.
const COLUMN: usize = 1;
/// Four times the number of decimal digits, plus the flags below.
const SCALE: usize = 2;
const CORRECTION: usize = 3;

const CORRECTED: i64 = 1;
/// The integers are differences from those of the series before, which has the same times.
const RELATIVE: i64 = 2;
/// The scale of a series whose values are in the pool.
const POOLED: i64 = 4 * (BITS as i64 + 1);
/// The pool is not tried for a series whose changes take fewer bits as decimals.
const CHEAP_CHANGE_BITS: usize = 20;
/// Whether to be relative is judged on this many samples.
const TRIAL_SAMPLES: usize = 48;

/// Whether a series moves with the one before it, as a histogram's cumulative buckets do.
fn follows(integers: &[i64], before: &[i64]) -> bool {
    let bends = |w: &[i64]| w[2].wrapping_sub(w[1]).wrapping_sub(w[1].wrapping_sub(w[0]));
    let mut alone = 0u64;
    let mut relative = 0u64;
    for (window, other) in integers.windows(3).zip(before.windows(3)).take(TRIAL_SAMPLES) {
        alone = alone.wrapping_add(bends(window).unsigned_abs());
        relative = relative.wrapping_add(bends(window).wrapping_sub(bends(other)).unsigned_abs());
    }
    relative < alone
}

/// Whether a series would take fewer bits in the pool than as these integers.
fn suits_pool(values: &[f64], integers: &[i64], (digits, exact): (usize, bool)) -> bool {
    // A counter never returns to a value.
    if exact && digits == 0 || values.is_sorted() {
        return false;
    }
    let steps = integers.windows(2).map(|pair| pair[1].wrapping_sub(pair[0]));
    let steps = Vec::from_iter(steps.filter(|&step| step != 0));
    let mut bits = steps.iter().map(|&step| bits_of(step) as usize + 3).sum::<usize>();
    if !exact {
        let of_correction =
            |(&value, &integer)| bits_of(correction(value, integer, digits)) as usize;
        bits += values.iter().zip(integers).map(of_correction).sum::<usize>();
    }
    let is_dear = |bits| bits > CHEAP_CHANGE_BITS * steps.len() + u64::BITS as usize;
    is_dear(bits) && {
        bits -= bits_of(common_unit(&steps)) as usize * steps.len();
        is_dear(bits) && pool::estimate_bits(values) < bits - bits / 16
    }
}

pub fn encode(runs: &[Run<'_, f64>], out: &mut Vec<u8>) {
    let mut streams = StreamWriter::new(STREAMS);
    let mut times = SequenceWriter::new(true);
    let mut values = SequenceWriter::new(false);
    let mut columns = HashMap::<&[i64], usize>::with_capacity(runs.len());
    let mut last_column = None;
    ids::put_all(out, runs.iter().map(|run| run.id));
    let mut integers = Vec::new();
    let mut before = Vec::new();
    let mut pooled = Vec::new();
    for run in runs {
        let known = columns.len();
        let column = *columns.entry(run.times).or_insert(known);
        streams.push(COLUMN, (known - column) as i64);
        if column == known {
            times.push(run.times);
        }
        let (digits, exact) = to_integers(run.values, &mut integers);
        if suits_pool(run.values, &integers, (digits, exact)) {
            streams.push(SCALE, POOLED);
            values.push(&[0]);
            pooled.push(run.values);
            last_column = None;
            continue;
        }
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
    pool::encode(&pooled, &mut streams);
    streams.finish(out);
    times.finish(out);
    values.finish(out);
}

struct Member {
    column: u32,
    scale: u32,
    /// Where its corrections begin, if it has any, or its number in the pool.
    place: u32,
}

/// A block with its headers decoded. Each stream of errors is decoded when it is first needed.
pub struct Packed {
    ids: Vec<Id>,
    members: Vec<Member>,
    streams: StreamReader,
    times: SequenceReader,
    values: SequenceReader,
    pool: Pool,
    window: Millis,
    last: Last,
}

/// What is kept of the series that was read last, for its neighbour.
#[derive(Default)]
struct Last {
    column: Option<u32>,
    times: Vec<i64>,
    /// The part of `times` that is in the window.
    kept: Range<usize>,
    /// The row after the one that `integers` holds.
    next: usize,
    integers: Vec<i64>,
    scratch: Vec<i64>,
}

impl Packed {
    /// `cursor` lies in `block`, after the byte that names the encoding.
    pub fn open(
        block: &Bytes,
        mut cursor: Cursor<'_>,
        format: Format,
        window: Millis,
    ) -> Result<Self> {
        let ids = (format == Format::Two).then(|| ids::take_all(&mut cursor)).transpose()?;
        let streams = StreamReader::new(block, &mut cursor, STREAMS)?;
        let times = SequenceReader::new(block, &mut cursor, None)?;
        let ids = ids.map_or_else(|| streams.all(ID).map(format1::ids), Ok)?;
        let count = ids.len();
        let heads = streams.exactly(SCALE, count)?.into_iter().zip(streams.exactly(COLUMN, count)?);

        let mut members = Vec::with_capacity(count);
        let mut counts = Vec::with_capacity(count);
        let mut known = 0usize;
        let mut corrections = 0u32;
        let mut pooled = Vec::new();
        for (scale, back) in heads {
            let column = known.wrapping_sub(back as usize);
            known += usize::from(back == 0);
            let count = times.count(column).ok_or_else(|| damaged("a bad column of times"))?;
            let is_relative = scale & RELATIVE != 0;
            if is_relative && members.last().is_none_or(|m: &Member| m.column != column as u32) {
                return Err(damaged("a series relative to one with other times"));
            }
            counts.push(count as i64);
            let scale = i64::from(scale as u32);
            let place = if scale == POOLED { pooled.len() as u32 } else { corrections };
            pooled.extend((scale == POOLED).then_some(count));
            members.push(Member { column: column as u32, scale: scale as u32, place });
            corrections = corrections.wrapping_add(count as u32 * (scale & CORRECTED) as u32);
        }
        let values = SequenceReader::new(block, &mut cursor, Some(counts))?;
        let pool = Pool::open(&streams, &pooled)?;
        Ok(Self { ids, members, streams, times, values, pool, window, last: Last::default() })
    }
}

impl Opened<f64> for Packed {
    fn rows(&self) -> usize {
        self.ids.len()
    }

    fn id(&mut self, row: usize) -> Result<Id> {
        Ok(self.ids[row])
    }

    fn append(&mut self, row: usize, out: &mut Pieces<f64>) -> Result<()> {
        let member = &self.members[row];
        let Last { column, times, kept, next, integers, scratch } = &mut self.last;
        if column.replace(member.column) != Some(member.column) {
            let column = member.column as usize;
            self.times.read(column, self.times.count(column).unwrap_or(1), times)?;
            *kept = self.window.among(times);
        }
        if Range::is_empty(kept) {
            return Ok(());
        }
        if i64::from(member.scale) == POOLED {
            out.times.extend_from_slice(&times[kept.clone()]);
            return self.pool.append(
                &self.streams,
                member.place as usize,
                kept.clone(),
                &mut out.values,
            );
        }
        // Resume after the last series, or at the start of this one's chain.
        let is_start = |&row: &usize| i64::from(self.members[row].scale) & RELATIVE == 0;
        let earliest = if *next <= row { *next } else { 0 };
        for link in (earliest..=row).rfind(is_start).unwrap_or(earliest)..=row {
            if is_start(&link) {
                self.values.read(link, kept.end, integers)?;
            } else if !self.values.is_zero(link) {
                self.values.read(link, kept.end, scratch)?;
                integers
                    .iter_mut()
                    .zip(&*scratch)
                    .for_each(|(n, linked)| *n = n.wrapping_add(*linked));
            }
        }
        *next = row + 1;
        let start = out.values.len();
        out.times.extend_from_slice(&times[kept.clone()]);
        let digits = member.scale as usize / 4;
        append_floats(integers[kept.clone()].iter().copied(), digits, &mut out.values);
        if i64::from(member.scale) & CORRECTED != 0 {
            scratch.clear();
            let first = member.place as usize + kept.start;
            self.streams.append(CORRECTION, first, kept.len(), scratch)?;
            for (value, &steps) in out.values[start..].iter_mut().zip(&*scratch) {
                *value = f64::from_bits(value.to_bits().wrapping_add(steps as u64));
            }
        }
        Ok(())
    }

    fn weight_bytes(&self) -> usize {
        let sequences = self.times.weight_bytes() + self.values.weight_bytes();
        let rows = size_of_val(&self.ids[..]) + size_of_val(&self.members[..]);
        rows + self.streams.weight_bytes() + sequences + self.pool.weight_bytes()
    }
}
