//! Integers as a bin and a place in it. Bins widen with the distance from a base, as floats do, and are
//! coded by their frequency, with rANS. Places are stored as they are.
//!
//! Pcodec fits bins to the values, which takes a sort, and about ten bytes for each bin. Most columns
//! are too short to repay that. These bins are fixed, and each takes about half a byte.

use std::hint::select_unpredictable;

use treering_core::{
    Result,
    varint::{unzigzag, zigzag},
};

use crate::{
    bits::{BitReader, BitWriter},
    cursor::{damaged, put_bytes, put_signed, take, take_bytes, take_signed},
    integers::{log2, mean_bits},
};

/// Distances of up to this many bits may each have a bin.
const EXACT_BITS: u32 = 10;
/// Longer ones have up to 2 to this power for each doubling.
const MAX_FINENESS: u32 = 5;
const MAX_BINS: usize = 64 << MAX_FINENESS;
const SAMPLE_ROWS: usize = 64;
/// What a value may lose because the two sides of a base share their bins.
const SIDES_BITS: f32 = 0.7;
/// What a bin that is used takes in the table, and a run of those that are not.
const BIN_BITS: f32 = 4.0;
const GAP_BITS: f32 = 8.0;
/// A coder's state stays at or above this, and moves 16 bits at a time.
const LEAST_STATE: u32 = 1 << 16;

/// A distance's bin, and how many bits its place there takes.
#[inline(always)]
fn bin_of(distance: u64, fineness: u32) -> (usize, u32) {
    let bits = (distance >> fineness | 1).ilog2();
    ((bits << fineness) as usize + (distance >> bits) as usize, bits)
}

/// A bin's least distance, and how many bits a place in it takes.
fn span_of(bin: usize, fineness: u32) -> (u64, u32) {
    let bits = (bin as u32 >> fineness).saturating_sub(1).min(63);
    (u64::from(bin as u32 - (bits << fineness)) << bits, bits)
}

/// The counts of bins that are twice as wide as those of `fineness`.
fn coarsen(counts: &[u32], fineness: u32) -> Vec<u32> {
    let (exact, rest) = counts.split_at(counts.len().min(1 << fineness));
    exact.iter().copied().chain(rest.chunks(2).map(|pair| pair.iter().sum())).collect()
}

fn cost_bits(counts: &[u32], fineness: u32, rows: usize) -> f32 {
    let row_bits = log2(rows as u32);
    let used = counts.iter().enumerate().filter(|(_, count)| **count > 0);
    let each = used.map(|(bin, &count)| {
        let follows_gap = counts.get(bin.wrapping_sub(1)) == Some(&0);
        let bits = row_bits - log2(count) + span_of(bin, fineness).1 as f32;
        count as f32 * bits + BIN_BITS + if follows_gap { GAP_BITS } else { 0.0 }
    });
    each.sum()
}

#[derive(Clone, Copy)]
struct Share {
    start: u16,
    width: u16,
}

/// The square root of each bin's count, which is as much as is worth storing.
struct Table(Vec<u32>);

impl Table {
    fn write(&self, bits: &mut BitWriter) {
        bits.put_small(self.0.len() as u64);
        let mut previous = 0;
        for run in self.0.chunk_by(|a, b| a | b == 0) {
            let root = i64::from(run[0]);
            bits.put_small(zigzag(root - std::mem::replace(&mut previous, root)));
            if root == 0 {
                bits.put_small(run.len() as u64 - 1);
            }
        }
    }

    fn read(bits: &mut BitReader) -> Option<Self> {
        let length = bits.take_small().filter(|&length| length <= MAX_BINS as u64)? as usize;
        let mut roots = Vec::with_capacity(length);
        let mut root = 0;
        while roots.len() < length {
            root += unzigzag(bits.take_small()?);
            let more = if root == 0 { bits.take_small()? as usize } else { 0 };
            roots.resize(length.min(roots.len() + 1 + more), u16::try_from(root).ok()?.into());
        }
        Some(Self(roots))
    }

    /// Divides a power of two among the bins, and gives its exponent. Part of the storage format.
    fn shares(&self) -> Option<(u32, Vec<Share>)> {
        let counts = self.0.iter().map(|&root| u64::from(root).pow(2));
        let used = counts.clone().filter(|&n| n > 0).count();
        let rows = counts.clone().sum::<u64>();
        let precision = (used.checked_ilog2()? + 8).clamp(11, 14).min(rows.ilog2() + 3);
        let spare = (1 << precision) - used as u64;
        let mut sum = 0;
        let mut bins = 0;
        let mut end = 0;
        let shares = counts.map(|count| {
            let start = end;
            if count > 0 {
                sum += count;
                bins += 1;
                end = bins + (sum * spare / rows) as u16;
            }
            Share { start, width: end - start }
        });
        Some((precision, shares.collect()))
    }
}

/// About how many bits each value of a sample takes, and its median if that is a better base than its least.
pub(crate) fn survey(mut sample: Vec<i64>) -> (f32, Option<i64>) {
    let Some(&least) = sample.iter().min() else { return (0.0, None) };
    let middle = sample.len() / 2;
    let median = *sample.select_nth_unstable(middle).1;
    let above = mean_bits(sample.iter().map(|value| value.wrapping_sub(least) as u64));
    let around = mean_bits(sample.iter().map(|value| zigzag(value.wrapping_sub(median))));
    if around + SIDES_BITS < above { (around, Some(median)) } else { (above, None) }
}

/// Appends at least one value. Returns about how many bytes bins that fit the values would save.
pub(crate) fn encode(values: &[i64], out: &mut Vec<u8>) -> usize {
    let least = values.iter().copied().min().unwrap_or(0);
    let sample = values.iter().copied().step_by(values.len() / SAMPLE_ROWS + 1);
    let median = survey(sample.chain([least]).collect()).1;
    let base = median.unwrap_or(least);
    let has_sides = median.is_some();
    let offsets = values.iter().map(|value| value.wrapping_sub(base));
    let distances = Vec::from_iter(
        offsets.map(|offset| if has_sides { zigzag(offset) } else { offset as u64 }),
    );
    let reach = distances.iter().fold(1, |all, distance| all | distance);
    let finest = match reach.ilog2() {
        ..EXACT_BITS => reach.ilog2(),
        _ => MAX_FINENESS.min(values.len().ilog2() / 2),
    };
    let Histogram { bins, counts: finest_counts, wasted_bits } =
        Histogram::of(&distances, reach, finest);

    let mut fineness = finest;
    let mut counts = finest_counts.clone();
    let mut least_bits = cost_bits(&counts, finest, values.len());
    let mut tried = counts.clone();
    for coarser in (0..finest).rev() {
        tried = coarsen(&tried, coarser + 1);
        let bits = cost_bits(&tried, coarser, values.len());
        if bits < least_bits {
            least_bits = bits;
            fineness = coarser;
            counts.clone_from(&tried);
        }
    }
    counts.truncate(counts.iter().rposition(|&count| count > 0).map_or(0, |last| last + 1));
    counts.iter_mut().for_each(|count| *count = ((*count as f32).sqrt() + 0.5) as u32);
    let table = Table(counts);
    let mut bits = BitWriter::with_capacity(least_bits as usize);
    bits.put(u64::from(fineness << 1 | u32::from(has_sides)), 5);
    table.write(&mut bits);

    let (precision, shares) = table.shares().expect("a bin is used");
    let mut all_place_bits = 0;
    let coders = finest_counts.iter().enumerate().map(|(bin, &count)| {
        if count == 0 {
            return Coder::default();
        }
        let (bin, place_bits) = bin_of(span_of(bin, finest).0, fineness);
        all_place_bits += count as usize * place_bits as usize;
        Coder::new(shares[bin], precision, place_bits)
    });
    let coders = Vec::from_iter(coders);
    if all_place_bits > 0 {
        let place_bits = bins.iter().map(|&bin| u32::from(coders[usize::from(bin)].place_bits));
        bits.put_all(distances.iter().copied().zip(place_bits), all_place_bits);
    }

    // Two states take turns, so that the work on neighbouring values overlaps.
    let mut words = vec![[0; 2]; bins.len() + 1];
    let mut used = 0;
    let [mut state, mut other] = [LEAST_STATE; 2];
    for &bin in bins.iter().rev() {
        let coder = &coders[usize::from(bin)];
        let is_full = state > coder.fullest_state;
        words[used] = (state as u16).to_le_bytes();
        used += usize::from(is_full);
        [state, other] = [other, coder.push(select_unpredictable(is_full, state >> 16, state))];
    }
    put_signed(out, base);
    out.extend_from_slice([other, state].map(u32::to_le_bytes).as_flattened());
    put_bytes(out, words[..used].as_flattened());
    put_bytes(out, &bits.finish());
    wasted_bits / 8
}

/// Some distances, sorted into the bins of one fineness.
struct Histogram {
    /// Each distance's.
    bins: Vec<u16>,
    counts: Vec<u32>,
    /// By how much the places in crowded bins are longer than their distances need.
    wasted_bits: usize,
}

impl Histogram {
    /// `reach` has the bits of all distances.
    fn of(distances: &[u64], reach: u64, fineness: u32) -> Self {
        let (last_bin, most_place_bits) = bin_of(reach, fineness);
        let mut counts = vec![0u32; last_bin + 1];
        if most_place_bits == 0 {
            let bins = Vec::from_iter(distances.iter().map(|&distance| distance as u16));
            bins.iter().for_each(|&bin| counts[usize::from(bin)] += 1);
            return Self { bins, counts, wasted_bits: 0 };
        }
        let bins = distances.iter().map(|&distance| bin_of(distance, fineness).0 as u16);
        let bins = Vec::from_iter(bins);
        let mut ends = vec![(u64::MAX, 0); counts.len()];
        for (&bin, &distance) in bins.iter().zip(distances) {
            counts[usize::from(bin)] += 1;
            let (least, most) = &mut ends[usize::from(bin)];
            *least = distance.min(*least);
            *most = distance.max(*most);
        }
        let crowded = counts.iter().zip(ends).enumerate().filter(|(_, (count, _))| **count >= 8);
        let wasted_bits = crowded.map(|(bin, (&count, (least, most)))| {
            let needed = u64::BITS - (most - least).leading_zeros();
            count as usize * (span_of(bin, fineness).1 - needed) as usize
        });
        Self { wasted_bits: wasted_bits.sum(), bins, counts }
    }
}

/// All that writing a value of one bin takes, with a multiplication in place of a division.
#[derive(Clone, Copy, Default)]
struct Coder {
    /// 2^63 over the share's width, rounded up, which gives the exact quotient of any state.
    reciprocal: u64,
    /// A greater state must first give up 16 bits.
    fullest_state: u32,
    start: u16,
    /// The shares of all other bins.
    others: u16,
    place_bits: u8,
}

impl Coder {
    fn new(Share { start, width }: Share, precision: u32, place_bits: u32) -> Self {
        Self {
            reciprocal: (1u64 << 63).div_ceil(width.into()),
            fullest_state: ((u64::from(width) << (32 - precision)) - 1) as u32,
            start,
            others: (1 << precision) - width,
            place_bits: place_bits as u8,
        }
    }

    #[inline(always)]
    fn push(&self, state: u32) -> u32 {
        let quotient = (u128::from(2 * u64::from(state)) * u128::from(self.reciprocal)) >> 64;
        state + u32::from(self.start) + quotient as u32 * u32::from(self.others)
    }
}

pub(crate) fn decode(input: &mut &[u8], values: &mut [i64]) -> Result<()> {
    let base = take_signed(input)?;
    let states = take(input, 8)?.as_chunks().0;
    let [mut state, mut other] = [states[0], states[1]].map(u32::from_le_bytes);
    let words = take_bytes(input)?.as_chunks().0;
    let mut bits = BitReader::new(take_bytes(input)?);
    let has_sides = bits.take(1) == 1;
    let fineness = bits.take(4) as u32;
    let (precision, shares) = Table::read(&mut bits)
        .and_then(|table| table.shares())
        .ok_or_else(|| damaged("binned integers"))?;
    let mut owners = Vec::with_capacity(1 << precision);
    let mut bins = Vec::new();
    for (bin, share) in shares.into_iter().enumerate().filter(|(_, share)| share.width > 0) {
        owners.resize(usize::from(share.start + share.width), bins.len() as u16);
        let (least, place_bits) = span_of(bin, fineness);
        bins.push((share, least, place_bits));
    }
    let mut next = words.len().wrapping_sub(1);
    for value in values {
        let slot = state & ((1 << precision) - 1);
        let (share, least, place_bits) = bins[usize::from(owners[slot as usize])];
        state = u32::from(share.width) * (state >> precision) + (slot - u32::from(share.start));
        let word = words.get(next).map_or(0, |&word| u16::from_le_bytes(word).into());
        let is_low = state < LEAST_STATE;
        next = next.wrapping_sub(is_low.into());
        [state, other] = [other, select_unpredictable(is_low, state << 16 | word, state)];
        let distance = least | bits.take(place_bits);
        *value = base.wrapping_add(if has_sides { unzigzag(distance) } else { distance as i64 });
    }
    ([state, other] == [LEAST_STATE; 2]).then_some(()).ok_or_else(|| damaged("binned integers"))
}
