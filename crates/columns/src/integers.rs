//! Integer columns: a choice of transform, and then of a coder. Pcodec is tried where values cluster
//! in ways that fixed bins miss.

use std::sync::LazyLock;

use pco::{ChunkConfig, DeltaSpec, ModeSpec};
use treering_core::{Result, varint::zigzag};

use crate::{
    Effort, Encoder, MAX_ROWS, binned,
    cursor::{
        damaged, put_bytes, put_signed, put_varint, take_byte, take_bytes, take_count, take_signed,
        take_varint,
    },
    references::{Interner, decode_references},
};

const CONSTANT: u8 = 0;
const VARINTS: u8 = 1;
const PACKED: u8 = 2;
const DICTIONARY: u8 = 3;
const BINNED: u8 = 4;
/// Added to `VARINTS`, `PACKED` or `BINNED` when the differences are stored.
const DELTA: u8 = 0x10;

/// A shorter column cannot repay a coder's header.
const MIN_PACKED_ROWS: usize = 20;
/// Pcodec is tried if it may save this many bytes, and a 32nd of the column.
const PACKED_HEADER_BYTES: usize = 48;
/// Estimates look at no more values than this.
const SAMPLE_ROWS: usize = 512;
/// Values that cost fewer bits than this gain nothing from a dictionary.
const DICTIONARY_FROM_BITS: f32 = 7.0;

impl Encoder {
    /// Any integers: constant, sorted, clustered or from a small set.
    pub fn integers(&mut self, values: &[i64], out: &mut Vec<u8>) {
        self.put_integers(values, self.effort == Effort::Tight, out);
    }

    pub(crate) fn put_integers(&mut self, values: &[i64], try_dictionary: bool, out: &mut Vec<u8>) {
        let first = values.first().copied().unwrap_or(0);
        if values.iter().all(|&value| value == first) {
            out.push(CONSTANT);
            return put_signed(out, first);
        }
        let step = common_step(values);
        let (delta, bits) = cheaper_form(values, step);
        if values.len() < MIN_PACKED_ROWS {
            return put_varints(values, delta, out);
        }
        if try_dictionary && bits > DICTIONARY_FROM_BITS && self.put_dictionary(values, bits, out) {
            return;
        }

        // Values are stored as steps from the first.
        let offsets = values.iter().map(|value| value.wrapping_sub(first));
        let mut steps: Vec<i64> =
            if step == 1 { offsets.collect() } else { offsets.map(|o| o / step).collect() };
        if delta {
            (1..steps.len()).rev().for_each(|i| steps[i] = steps[i].wrapping_sub(steps[i - 1]));
        }
        let tag_at = out.len();
        let flag = if delta { DELTA } else { 0 };
        out.push(BINNED | flag);
        put_signed(out, first);
        put_varint(out, step as u64);
        let start = out.len();
        if binned::encode(&steps[1..], out) > PACKED_HEADER_BYTES + (out.len() - start) / 32 {
            let config = ChunkConfig::default()
                .with_compression_level(6)
                .with_mode_spec(ModeSpec::Classic)
                .with_delta_spec(DeltaSpec::NoOp);
            let packed = pco::standalone::simple_compress(&steps[1..], &config);
            let packed = packed.expect("the settings are valid");
            if packed.len() < out.len() - start {
                out[tag_at] = PACKED | flag;
                out.truncate(start);
                put_bytes(out, &packed);
            }
        }
    }

    /// Writes the distinct values and references to them, if that beats `bits` a value.
    fn put_dictionary(&mut self, values: &[i64], bits: f32, out: &mut Vec<u8>) -> bool {
        let mut interner = Interner::default();
        let mut references = Vec::with_capacity(values.len());
        for (row, &value) in values.iter().enumerate() {
            references.push(interner.refer(value));
            if row == SAMPLE_ROWS && interner.len() > SAMPLE_ROWS * 15 / 16 {
                return false;
            }
        }
        let rows = values.len() as f32;
        let distinct = interner.len() as f32;
        if distinct * bits + (rows - distinct) * distinct.log2() + rows > rows * bits {
            return false;
        }
        out.push(DICTIONARY);
        put_varint(out, interner.len() as u64);
        self.put_integers(interner.values(), false, out);
        self.references(&references, out);
        true
    }
}

fn put_varints(values: &[i64], delta: bool, out: &mut Vec<u8>) {
    out.push(if delta { VARINTS | DELTA } else { VARINTS });
    let mut base = 0;
    for &value in values {
        put_signed(out, value.wrapping_sub(base));
        base = if delta { value } else { values[0] };
    }
}

/// The largest number that divides every value's distance from the first.
fn common_step(values: &[i64]) -> i64 {
    let mut step = 0;
    for value in values {
        let mut rest = value.wrapping_sub(values[0]).unsigned_abs();
        while step != 0 {
            (rest, step) = (step, rest % step);
        }
        step = rest;
        if step == 1 {
            break;
        }
    }
    i64::try_from(step).unwrap_or(1).max(1)
}

/// Whether differences are cheaper than values, and about how many bits each then takes.
fn cheaper_form(values: &[i64], step: i64) -> (bool, f32) {
    let pairs = || values.windows(2).step_by(values.len().div_ceil(SAMPLE_ROWS / 2));
    let steps = |distance: i64| if step == 1 { distance } else { distance / step };
    let (plain, _) =
        binned::survey(pairs().map(|pair| steps(pair[1].wrapping_sub(values[0]))).collect());
    let delta = mean_bits(pairs().map(|pair| zigzag(steps(pair[1].wrapping_sub(pair[0])))));
    (delta < plain, delta.min(plain))
}

/// About how many bits each value of a column takes.
pub(crate) fn estimate_bits(values: &[i64]) -> f32 {
    cheaper_form(values, common_step(values)).1
}

/// Estimates entropy: small numbers by their own frequency, others by that of their length.
pub(crate) fn mean_bits(values: impl Iterator<Item = u64>) -> f32 {
    const SMALL: usize = 32;
    let mut counts = [0u32; SMALL + 64];
    let mut rows = 0;
    let mut low_bits = 0;
    for value in values {
        let length = if value < SMALL as u64 { 0 } else { value.ilog2() as usize };
        counts[if length == 0 { value as usize } else { SMALL + length }] += 1;
        low_bits += length;
        rows += 1;
    }
    let row_bits = log2(rows);
    let used = counts.iter().filter(|&&count| count > 0);
    let bits: f32 = used.map(|&count| count as f32 * (row_bits - log2(count))).sum();
    (low_bits as f32 + bits) / rows.max(1) as f32
}

/// Estimates take a logarithm for each bin of each column, and most counts are small.
#[inline]
pub(crate) fn log2(count: u32) -> f32 {
    static SMALL: LazyLock<[f32; 1024]> =
        LazyLock::new(|| std::array::from_fn(|count| (count as f32).log2()));
    SMALL.get(count as usize).copied().unwrap_or_else(|| (count as f32).log2())
}

/// Takes a column of `count` integers from the front of `input`.
pub fn decode_integers(input: &mut &[u8], count: usize) -> Result<Vec<i64>> {
    if input.first() != Some(&DICTIONARY) {
        return decode_direct(input, count);
    }
    take_byte(input)?;
    let distinct = take_count(input, count)?;
    let values = decode_direct(input, distinct)?;
    let ids = decode_references(input, count, distinct)?;
    Ok(ids.into_iter().map(|id| values[id as usize]).collect())
}

/// Takes a column that has no dictionary.
pub(crate) fn decode_direct(input: &mut &[u8], count: usize) -> Result<Vec<i64>> {
    if count > MAX_ROWS {
        return Err(damaged("a row count"));
    }
    let tag = take_byte(input)?;
    let first = take_signed(input)?;
    let mut values = vec![first; count];
    let rest = values.get_mut(1..).unwrap_or_default();
    let step = match tag & !DELTA {
        CONSTANT => return Ok(values),
        VARINTS => {
            for value in rest.iter_mut() {
                *value = take_signed(input)?;
            }
            1
        }
        BINNED => {
            let step = take_varint(input)? as i64;
            binned::decode(input, rest)?;
            step
        }
        PACKED => {
            let step = take_varint(input)? as i64;
            match pco::standalone::simple_decompress_into(take_bytes(input)?, rest) {
                Ok(progress) if progress.n_processed == rest.len() => step,
                _ => return Err(damaged("packed integers")),
            }
        }
        _ => return Err(damaged("an integer column")),
    };
    let mut base = first;
    for value in rest {
        *value = base.wrapping_add(value.wrapping_mul(step));
        if tag & DELTA != 0 {
            base = *value;
        }
    }
    Ok(values)
}
