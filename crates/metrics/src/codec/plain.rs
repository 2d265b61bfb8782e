//! The cheap encoding of blocks of floats, for fresh flushes and unflushed data in a message.
//!
//! These hold too few samples of a series to model, and are what dashboards read most. Times and
//! integers are steps of one width, so that a series is read, or skipped, with no branch for each
//! sample. Neighbours that were scraped together share their times.

use treering_core::Result;

use super::{
    cursor::{Cursor, Put, width_of},
    damaged,
};
use crate::samples::{Gather, Run, Wanted};

const NEW_TIMES: u8 = 0x80;
/// In place of a width: the floats' bits follow.
const BITS: u8 = 0x0f;
const MAX_SAMPLES: u64 = 1 << 20;
/// Adding this to a smaller number leaves the nearest integer in the low bits of the sum, which
/// the compiler can do for several numbers at once, unlike a cast.
const ROUNDER: f64 = (3u64 << 51) as f64;

/// Fills `integers`, and says whether they are exactly the values.
#[inline]
pub fn whole(values: &[f64], integers: &mut Vec<i64>) -> bool {
    let integer = |value: f64| (value + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits()) as i64;
    let is_exact = |value: f64| {
        (((value + ROUNDER) - ROUNDER).to_bits() == value.to_bits()) & (value.abs() < ROUNDER / 3.0)
    };
    integers.clear();
    integers.extend(values.iter().map(|&value| integer(value)));
    values.iter().fold(true, |all, &value| all & is_exact(value))
}

#[inline]
fn steps(numbers: &[i64]) -> impl Iterator<Item = i64> {
    numbers.array_windows().map(|[before, now]| now.wrapping_sub(*before))
}

#[inline]
fn put_steps(out: &mut Vec<u8>, numbers: &[i64], width: u8) {
    #[inline]
    fn put<const WIDTH: usize>(out: &mut [u8], numbers: &[i64]) {
        for (out, step) in out.as_chunks_mut::<WIDTH>().0.iter_mut().zip(steps(numbers)) {
            out.copy_from_slice(&step.to_le_bytes()[..WIDTH]);
        }
    }
    let start = out.len();
    out.resize(start + usize::from(width) * (numbers.len() - 1), 0);
    match width {
        0 => {}
        1 => put::<1>(&mut out[start..], numbers),
        2 => put::<2>(&mut out[start..], numbers),
        4 => put::<4>(&mut out[start..], numbers),
        _ => put::<8>(&mut out[start..], numbers),
    }
}

/// Numbers as they lie in a block.
#[derive(Clone, Copy, Default)]
struct Steps<'a> {
    first: i64,
    count: usize,
    width: u8,
    bytes: &'a [u8],
}

impl<'a> Steps<'a> {
    #[inline]
    fn take(cursor: &mut Cursor<'a>, first: i64, count: usize, width: u8) -> Result<Self> {
        if !matches!(width, 0 | 1 | 2 | 4 | 8) || count == 0 {
            return Err(damaged("a bad series header"));
        }
        Ok(Self { first, count, width, bytes: cursor.take(usize::from(width) * (count - 1))? })
    }

    #[inline]
    fn append<T: Clone>(self, out: &mut Vec<T>, convert: impl Fn(i64) -> T) {
        out.push(convert(self.first));
        let (mut sum, bytes) = (self.first, self.bytes);
        let mut next = move |step: i64| {
            sum = sum.wrapping_add(step);
            convert(sum)
        };
        match self.width {
            0 => out.resize(out.len() + self.count - 1, next(0)),
            1 => out.extend(bytes.iter().map(|&b| next((b as i8).into()))),
            2 => {
                out.extend(bytes.as_chunks().0.iter().map(|&b| next(i16::from_le_bytes(b).into())))
            }
            4 => {
                out.extend(bytes.as_chunks().0.iter().map(|&b| next(i32::from_le_bytes(b).into())))
            }
            _ => out.extend(bytes.as_chunks().0.iter().map(|&b| next(i64::from_le_bytes(b)))),
        }
    }
}

pub fn encode(runs: &[Run<'_, f64>], out: &mut Vec<u8>) {
    let (mut last_id, mut last_times, mut integers) = (0, &[][..], Vec::new());
    for run in runs {
        out.put_varint(run.id - last_id);
        let width =
            if whole(run.values, &mut integers) { width_of(steps(&integers)) } else { BITS };
        if run.times == last_times {
            out.push(width);
        } else {
            let time_width = width_of(steps(run.times));
            out.extend([NEW_TIMES | width, time_width]);
            out.put_varint(run.times.len() as u64);
            out.put_signed(run.times[0].wrapping_sub(last_times.first().copied().unwrap_or(0)));
            put_steps(out, run.times, time_width);
        }
        if width == BITS {
            run.values.iter().for_each(|value| out.extend_from_slice(&value.to_le_bytes()));
        } else {
            out.put_signed(integers[0]);
            put_steps(out, &integers, width);
        }
        (last_id, last_times) = (run.id, run.times);
    }
}

pub fn decode(mut block: Cursor<'_>, mut wanted: Wanted<'_>, out: &mut Gather<f64>) -> Result<()> {
    let (mut id, mut times) = (0u64, Steps::default());
    while !block.0.is_empty() && !wanted.ends_before(id) {
        id = id.wrapping_add(block.varint()?);
        let head = block.byte()?;
        if head & NEW_TIMES != 0 {
            let (width, count) = (block.byte()?, block.varint()?.min(MAX_SAMPLES) as usize);
            let first = times.first.wrapping_add(block.signed()?);
            times = Steps::take(&mut block, first, count, width)?;
        }
        let slot = wanted.slot(id);
        if head & !NEW_TIMES == BITS && times.count > 0 {
            let bits = block.take(8 * times.count)?.as_chunks().0;
            if slot.is_some() {
                out.values.extend(bits.iter().map(|&bits| f64::from_le_bytes(bits)));
            }
        } else {
            let first = block.signed()?;
            let integers = Steps::take(&mut block, first, times.count, head & !NEW_TIMES)?;
            if slot.is_some() {
                integers.append(&mut out.values, |integer| integer as f64);
            }
        }
        if let Some(slot) = slot {
            times.append(&mut out.times, |time_ms| time_ms);
            out.close(slot);
        }
    }
    Ok(())
}
