//! The cheap encoding of blocks of floats, for fresh flushes and unflushed data in a message.
//!
//! These hold too few samples of a series to model, and are what dashboards read most. Times and
//! integers are steps of one width, so that a series is read, or skipped, with no branch for each
//! sample. Neighbours that were scraped together share their times.

use treering_core::{Result, Weigh};

use super::{
    cursor::{Cursor, Put, width_of},
    damaged,
};
use crate::samples::{Gather, Millis, Run, Wanted};

const NEW_TIMES: u8 = 0x80;
/// In place of a width: the floats' bits follow.
const BITS: u8 = 0x0f;
const MAX_SAMPLES: u64 = 1 << 20;
/// A landmark then takes a tenth of the bytes that it leads to, or less.
const LANDMARK_SERIES: usize = 32;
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

/// A place between two series.
#[derive(Clone, Copy)]
struct Reader<'a> {
    rest: Cursor<'a>,
    /// Of the series before.
    id: u64,
    times: Steps<'a>,
}

impl<'a> Reader<'a> {
    fn new(rest: Cursor<'a>) -> Self {
        Self { rest, id: 0, times: Steps::default() }
    }

    /// Passes one series, and adds it to `out` if it is wanted.
    #[inline(always)]
    fn step(&mut self, wanted: &mut Wanted<'_>, out: &mut Gather<f64>) -> Result<()> {
        let Self { rest: block, id, times } = self;
        *id = id.wrapping_add(block.varint()?);
        let head = block.byte()?;
        if head & NEW_TIMES != 0 {
            let (width, count) = (block.byte()?, block.varint()?.min(MAX_SAMPLES) as usize);
            let first = times.first.wrapping_add(block.signed()?);
            *times = Steps::take(block, first, count, width)?;
        }
        let slot = wanted.slot(*id);
        if head & !NEW_TIMES == BITS && times.count > 0 {
            let bits = block.take(8 * times.count)?.as_chunks().0;
            if slot.is_some() {
                out.values.extend(bits.iter().map(|&bits| f64::from_le_bytes(bits)));
            }
        } else {
            let first = block.signed()?;
            let integers = Steps::take(block, first, times.count, head & !NEW_TIMES)?;
            if slot.is_some() {
                integers.append(&mut out.values, |integer| integer as f64);
            }
        }
        if let Some(slot) = slot {
            times.append(&mut out.times, |time_ms| time_ms);
            out.close(slot);
        }
        Ok(())
    }
}

pub fn decode(block: Cursor<'_>, mut wanted: Wanted<'_>, out: &mut Gather<f64>) -> Result<()> {
    let mut reader = Reader::new(block);
    while !reader.rest.0.is_empty() && !wanted.ends_before(reader.id) {
        reader.step(&mut wanted, out)?;
    }
    Ok(())
}

/// A [`Reader`] without its block.
struct Landmark {
    id: u64,
    offset: u32,
    first_ms: i64,
    count: u32,
    width: u8,
    steps_offset: u32,
}

/// Places to start from in a stored block, for readers that want few of its series.
pub struct Landmarks(Vec<Landmark>);

impl Weigh for Landmarks {
    fn weight_bytes(&self) -> usize {
        self.0.capacity() * size_of::<Landmark>()
    }
}

impl Landmarks {
    /// `block` begins with the byte that names its encoding.
    pub fn new(block: &[u8]) -> Result<Self> {
        let (mut reader, mut marks) = (Reader::new(Cursor(block)), Vec::new());
        reader.rest.byte()?;
        let (mut none, mut out) = (Wanted::Listed(&[]), Gather::new(Millis::ALL));
        let offset_of = |part: &[u8]| (part.as_ptr().addr() - block.as_ptr().addr()) as u32;
        for passed in 1.. {
            if reader.rest.0.is_empty() {
                break;
            }
            reader.step(&mut none, &mut out)?;
            if passed % LANDMARK_SERIES == 0 {
                let Reader { rest, id, times: Steps { first, count, width, bytes } } = reader;
                let (offset, steps_offset) = (offset_of(rest.0), offset_of(bytes));
                marks.push(Landmark {
                    id,
                    offset,
                    first_ms: first,
                    count: count as u32,
                    width,
                    steps_offset,
                });
            }
        }
        marks.shrink_to_fit();
        Ok(Self(marks))
    }

    /// Reads the listed series of the block that they were made from.
    pub fn read(&self, block: &[u8], list: &[(u64, u64)], out: &mut Gather<f64>) -> Result<()> {
        let from = |offset: u32| Cursor(block.get(offset as usize..).unwrap_or_default());
        let (mut reader, mut marks, mut wanted) =
            (Reader::new(from(1)), &self.0[..], Wanted::Listed(list));
        for &(id, _) in list {
            if marks.first().is_some_and(|mark| mark.id < id) {
                let passed;
                (passed, marks) = marks.split_at(marks.partition_point(|mark| mark.id < id));
                if let Some(mark) = passed.last().filter(|mark| mark.id > reader.id) {
                    let (first, count) = (mark.first_ms, mark.count as usize);
                    let times =
                        Steps::take(&mut from(mark.steps_offset), first, count, mark.width)?;
                    reader = Reader { rest: from(mark.offset), id: mark.id, times };
                }
            }
            // Before the first series the reader's id is 0, which is also an id.
            while !reader.rest.0.is_empty() && (reader.id < id || reader.times.count == 0) {
                reader.step(&mut wanted, out)?;
            }
        }
        Ok(())
    }
}
