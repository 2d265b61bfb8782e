//! The cheap encoding of floats, for parts, the log and fresh flushes.
//!
//! A flush holds two to five samples of a series, too few to model. Each sample is one byte of
//! two lengths and then two trimmed integers, which costs no unpredictable branch.

use treering_core::Result;

use super::cursor::{Cursor, PADDING, Put, trimmed_length, unzigzag, zigzag};
use crate::samples::{Gather, Run, Wanted};

/// The length of a value that is stored as its bits.
const RAW: u8 = 8;

/// A value's length and bytes: none for a repeat, else its distance from the last if it is an
/// integer, else its bits.
#[inline]
pub fn shorten(last: f64, value: f64) -> (u8, u64) {
    let integer = value as i64;
    let distance = zigzag(integer.wrapping_sub(last as i64));
    let fits = ((integer as f64).to_bits() == value.to_bits()) & (distance < 1 << 56);
    let (length, payload) =
        if fits { (trimmed_length(distance | 1), distance) } else { (RAW, value.to_bits()) };
    (if value.to_bits() == last.to_bits() { 0 } else { length }, payload)
}

#[inline]
pub fn restore(last: f64, length: u8, payload: u64) -> f64 {
    let integer = (last as i64).wrapping_add(unzigzag(payload)) as f64;
    let changed = if length >= RAW { payload } else { integer.to_bits() };
    f64::from_bits(if length == 0 { last.to_bits() } else { changed })
}

/// Codes each sample against the one before.
#[derive(Clone, Copy, Default)]
pub struct Predictor {
    time_ms: i64,
    value: f64,
}

impl Predictor {
    #[inline]
    pub fn put(&mut self, out: &mut Vec<u8>, time_ms: i64, value: f64) {
        let step = zigzag(time_ms.wrapping_sub(self.time_ms));
        let step_length = trimmed_length(step);
        let (length, payload) = shorten(self.value, value);
        out.push(step_length | length << 4);
        out.put_trimmed(step, step_length);
        out.put_trimmed(payload, length);
        *self = Self { time_ms, value };
    }

    #[inline]
    pub fn take(&mut self, cursor: &mut Cursor<'_>) -> Result<(i64, f64)> {
        let lengths = cursor.byte()?;
        self.time_ms = self.time_ms.wrapping_add(unzigzag(cursor.trimmed(lengths & 15)?));
        self.value = restore(self.value, lengths >> 4, cursor.trimmed(lengths >> 4)?);
        Ok((self.time_ms, self.value))
    }
}

pub fn encode(runs: &[Run<'_, f64>], out: &mut Vec<u8>) {
    let start = Predictor { time_ms: runs[0].times[0], value: 0.0 };
    let (mut last_id, mut directory) = (0, Vec::with_capacity(3 * runs.len()));
    let mut body = Vec::with_capacity(32 * runs.len());
    for run in runs {
        let (before, mut predictor) = (body.len(), start);
        for (&time_ms, &value) in run.times.iter().zip(run.values) {
            predictor.put(&mut body, time_ms, value);
        }
        directory.put_varint(run.id - last_id);
        directory.put_varint((body.len() - before) as u64);
        last_id = run.id;
    }
    out.put_signed(start.time_ms);
    out.put_bytes(&directory);
    out.extend(body);
    out.extend(PADDING);
}

pub fn decode(mut block: Cursor<'_>, mut wanted: Wanted<'_>, out: &mut Gather<f64>) -> Result<()> {
    let start = Predictor { time_ms: block.signed()?, value: 0.0 };
    let mut directory = Cursor(block.bytes()?);
    let mut id = 0u64;
    while !directory.0.is_empty() && !wanted.ends_before(id) {
        id = id.wrapping_add(directory.varint()?);
        let rest = block.0.get(directory.varint()? as usize..);
        let rest = rest.ok_or_else(|| super::damaged("a series that runs past its block"))?;
        if let Some(slot) = wanted.slot(id) {
            let mut predictor = start;
            while block.0.len() > rest.len() {
                let (time_ms, value) = predictor.take(&mut block)?;
                out.times.push(time_ms);
                out.values.push(value);
            }
            out.close(slot);
        }
        block.0 = rest;
    }
    Ok(())
}
