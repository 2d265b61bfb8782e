//! What a long window needs of a block of floats that lies wholly inside it.
//!
//! A summary is each series thinned to a few samples, with the count and the sum of the rest. It
//! keeps the first and the last, the least and the greatest, stale markers, and both sides of each
//! fall. So `rate` does the same arithmetic on the same numbers as it would with every sample.
//! [`super::half_hourly`] does the same for each stretch between the edges of [`super::hours`].

use std::ops::Range;

use bytes::Bytes;
use treering_core::Result;

use super::{
    Opened,
    cursor::{Cursor, Put},
    hours::Period,
    pace::Pace,
    plain::{self, Plain},
};
use crate::{
    id::Id,
    is_stale,
    samples::{Millis, Pieces, Run, Samples},
};

/// A series with more falls is no counter, and one with more stale markers is not summarised.
const FREE_EVENTS: usize = 4;
const SAMPLES_PER_EVENT: usize = 512;
/// Sums of smaller numbers cannot overflow.
const MAX_MAGNITUDE: f64 = 1e250;
const MAX_EXACT_INTEGER: f64 = (1u64 << 53) as f64;
/// In place of the head of some totals: their pace comes first. Earlier releases stored none.
const PACE: u64 = 3;

/// What a thinned series can stand for. Each level includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fidelity {
    /// Only that the series has samples.
    Presence,
    /// The series' first and last value, its extremes, its count and its sum.
    Totals,
    /// Each fall.
    Resets,
}

/// The samples that a summary leaves out of one series. None is a stale marker.
#[derive(Clone, Copy, Debug)]
pub struct Skipped {
    /// The first time in their stretch, which any window holds whole or not at all.
    pub first_ms: i64,
    /// The last time in their stretch.
    pub time_ms: i64,
    pub count: u32,
    /// The samples' sum, and what rounding took from it, if it [is known](Self::has_sum).
    pub sum: [f64; 2],
    pub fidelity: Fidelity,
    /// Means nothing if `count` is 0.
    pub pace: Pace,
}

impl Skipped {
    pub(super) const NO_SUM: [f64; 2] = [f64::NAN; 2];

    /// A counter's summary by the half hour has no sums.
    #[inline]
    pub fn has_sum(&self) -> bool {
        !self.sum[0].is_nan()
    }
}

/// Where a summary cuts its series into stretches.
#[derive(Clone, Copy)]
pub enum Grain {
    Block,
    /// Only in files of earlier releases.
    Hour,
}

impl Grain {
    fn stretches(self, times: &[i64]) -> impl Iterator<Item = Range<usize>> {
        let is_block = matches!(self, Self::Block);
        let hours = Period::Hour.stretches(if is_block { &[] } else { times });
        hours.chain(is_block.then_some(0..times.len()))
    }

    /// Whether a stretch with so many samples, before thinning or after, has totals.
    fn has_totals(self, samples: usize) -> bool {
        samples > usize::from(matches!(self, Self::Hour))
    }
}

/// Lists the positions of the samples to keep.
pub(super) fn thin(values: &[f64], kept: &mut Vec<usize>) -> Fidelity {
    let mut stale = Vec::new();
    let mut falls = Vec::new();
    let mut is_tame = true;
    let most_events = FREE_EVENTS + values.len() / SAMPLES_PER_EVENT;
    let mut seen: Option<[usize; 4]> = None;
    for (position, &value) in values.iter().enumerate() {
        if is_stale(value) {
            stale.push(position);
            continue;
        }
        is_tame &= value.abs() < MAX_MAGNITUDE;
        let [_, last, least, most] = seen.get_or_insert([position; 4]);
        if value < values[*last] && falls.len() <= 2 * most_events {
            falls.extend([*last, position]);
        }
        *last = position;
        *least = if value < values[*least] { position } else { *least };
        *most = if value > values[*most] { position } else { *most };
    }
    kept.clear();
    kept.extend([0, values.len() - 1]);
    let fidelity = match () {
        () if !is_tame || stale.len() > most_events => Fidelity::Presence,
        () if falls.len() > 2 * most_events => Fidelity::Totals,
        () => Fidelity::Resets,
    };
    if fidelity >= Fidelity::Totals {
        kept.extend(stale);
        if let Some([first, last, least, most]) = seen {
            // Otherwise a counter that rests would keep other samples than those scraped with it.
            let differs =
                |&at: &usize| values[at].to_bits() != values[last].to_bits() || values[at] == 0.0;
            kept.extend([first, last].into_iter().chain([least, most].into_iter().filter(differs)));
        }
    }
    if fidelity == Fidelity::Resets {
        kept.extend(falls);
    }
    kept.sort_unstable();
    kept.dedup();
    fidelity
}

/// The compensated sum of the values between those that are kept.
pub(super) fn sum_between(values: &[f64], kept: &[usize]) -> [f64; 2] {
    let skipped = kept.array_windows().flat_map(|&[from, to]| &values[from + 1..to]);
    skipped.fold([0.0; 2], |[sum, lost], &term| {
        let rounded = sum + term;
        let from_term = rounded - sum;
        [rounded, lost + ((sum - (rounded - from_term)) + (term - from_term))]
    })
}

pub(super) fn is_whole([sum, lost]: [f64; 2]) -> bool {
    lost == 0.0 && sum.fract() == 0.0 && sum.abs() < MAX_EXACT_INTEGER
}

fn put_totals(values: &[f64], kept: &[usize], fidelity: Fidelity, out: &mut Vec<u8>) {
    let sum = if fidelity > Fidelity::Presence { sum_between(values, kept) } else { [0.0; 2] };
    let is_whole = is_whole(sum);
    let count = (values.len() - kept.len()) as u64;
    out.put_varint(count << 3 | u64::from(is_whole) << 2 | fidelity as u64);
    if is_whole {
        out.put_signed(sum[0] as i64);
    } else {
        out.extend(sum.iter().flat_map(|part| part.to_le_bytes()));
    }
}

#[inline]
fn take_totals(totals: &mut Cursor<'_>, time: Millis) -> Result<Skipped> {
    let mut pace = Pace::UNKNOWN;
    let mut head = totals.varint()?;
    if head == PACE {
        let shortest_ms = totals.varint()? as i64;
        pace = Pace::between(shortest_ms, shortest_ms.wrapping_add(totals.varint()? as i64));
        head = totals.varint()?;
    }
    let sum = match head & 4 {
        0 => [totals.array()?, totals.array()?].map(f64::from_le_bytes),
        _ => [totals.signed()? as f64, 0.0],
    };
    let fidelity = match head & 3 {
        0 => Fidelity::Presence,
        1 => Fidelity::Totals,
        _ => Fidelity::Resets,
    };
    let count = (head >> 3) as u32;
    Ok(Skipped { first_ms: time.first, time_ms: time.last, count, sum, fidelity, pace })
}

pub fn encode(runs: &[Run<'_, f64>], out: &mut Vec<u8>) {
    let mut thinned = Samples::default();
    let mut kept = Vec::new();
    let mut totals = Vec::new();
    for run in runs {
        let fidelity = thin(run.values, &mut kept);
        let pace = Pace::of(run.times, run.values);
        totals.put_varint(PACE);
        totals.put_varint(pace.shortest_ms.into());
        totals.put_varint((pace.longest_ms - pace.shortest_ms).into());
        put_totals(run.values, &kept, fidelity, &mut totals);
        let times = Vec::from_iter(kept.iter().map(|&at| run.times[at]));
        let values = Vec::from_iter(kept.iter().map(|&at| run.values[at]));
        thinned.push(run.id, &times, &values);
    }
    out.put_bytes(&totals);
    plain::encode(&thinned.runs().collect::<Vec<_>>(), out);
}

pub struct Summary {
    grain: Grain,
    thinned: Plain,
    totals: Bytes,
    /// Where each series' totals start.
    starts: Vec<u32>,
}

impl Summary {
    /// `cursor` lies in `block`, after the byte that names the encoding.
    pub fn open(block: &Bytes, mut cursor: Cursor<'_>, grain: Grain) -> Result<Self> {
        let totals = block.slice_ref(cursor.bytes()?);
        let thinned = Plain::open(block, cursor, Millis::ALL)?;
        let mut rest = Cursor(&totals);
        let mut starts = Vec::with_capacity(thinned.rows());
        for _ in 0..thinned.rows() {
            let mut left = rest.0.len();
            match grain {
                Grain::Block => _ = take_totals(&mut rest, Millis::ALL)?,
                Grain::Hour => left = rest.bytes()?.len() + rest.0.len(),
            }
            starts.push((totals.len() - left) as u32);
        }
        Ok(Self { grain, thinned, totals, starts })
    }
}

impl Opened<f64> for Summary {
    fn rows(&self) -> usize {
        self.starts.len()
    }

    fn id(&mut self, row: usize) -> Result<Id> {
        self.thinned.id(row)
    }

    fn seek(&mut self, id: Id) -> Result<usize> {
        self.thinned.seek(id)
    }

    fn append(&mut self, row: usize, out: &mut Pieces<f64>) -> Result<()> {
        let known = out.times.len();
        self.thinned.append(row, out)?;
        let mut totals = Cursor(&self.totals[self.starts[row] as usize..]);
        let times = &out.times[known..];
        for stretch in
            self.grain.stretches(times).filter(|stretch| self.grain.has_totals(stretch.len()))
        {
            let time = Millis { first: times[stretch.start], last: times[stretch.end - 1] };
            out.skipped.push(take_totals(&mut totals, time)?);
        }
        Ok(())
    }

    fn weight_bytes(&self) -> usize {
        self.thinned.weight_bytes() + size_of_val(&self.starts[..])
    }
}
