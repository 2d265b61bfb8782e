//! Blocks of histograms: each number against the same one in the sample before, then zstd.

use treering_core::Result;

use super::{
    Effort, Value,
    cursor::{Cursor, PADDING, Put},
    deflate, inflate, quick,
};
use crate::{
    histogram::Flat,
    samples::{Gather, Run, Wanted},
};

/// Lengths come before payloads, because a series' lengths repeat and its payloads do not.
pub fn put(out: &mut Vec<u8>, last: &[f64], flat: &[f64]) {
    out.put_varint(flat.len() as u64);
    let lengths = out.len();
    out.resize(lengths + flat.len(), 0);
    for (index, &number) in flat.iter().enumerate() {
        let (length, payload) = quick::shorten(last.get(index).copied().unwrap_or(0.0), number);
        out[lengths + index] = length;
        out.put_trimmed(payload, length);
    }
}

pub fn take(cursor: &mut Cursor<'_>, last: &[f64]) -> Result<Flat> {
    let lengths = cursor.bytes()?;
    let mut flat = Vec::with_capacity(lengths.len());
    for (index, &length) in lengths.iter().enumerate() {
        let before = last.get(index).copied().unwrap_or(0.0);
        flat.push(quick::restore(before, length, cursor.trimmed(length)?));
    }
    Ok(flat.into())
}

impl Value for Flat {
    const KIND: u8 = 3;

    fn block_weight(_: Effort) -> usize {
        128 << 10
    }

    fn weight(values: &[Self]) -> usize {
        values.iter().map(|flat| flat.len() + 4).sum()
    }

    fn same(&self, other: &Self) -> bool {
        self.iter().map(|n| n.to_bits()).eq(other.iter().map(|n| n.to_bits()))
    }

    fn encode(runs: &[Run<'_, Self>], effort: Effort, out: &mut Vec<u8>) {
        let (mut plain, mut series, mut last_id) = (Vec::new(), Vec::new(), 0);
        for run in runs {
            series.clear();
            series.put_varint(run.times.len() as u64);
            let (mut last_ms, mut last) = (0, &[][..]);
            for (&time_ms, flat) in run.times.iter().zip(run.values) {
                series.put_signed(time_ms.wrapping_sub(last_ms));
                put(&mut series, last, flat);
                (last_ms, last) = (time_ms, flat);
            }
            series.extend(PADDING);
            plain.put_varint(run.id - last_id);
            plain.put_bytes(&series);
            last_id = run.id;
        }
        deflate(&plain, effort, out);
    }

    fn decode(block: &[u8], mut wanted: Wanted<'_>, out: &mut Gather<Self>) -> Result<()> {
        let plain = inflate(block)?;
        let (mut cursor, mut id) = (Cursor(&plain), 0u64);
        while !cursor.0.is_empty() {
            id = id.wrapping_add(cursor.varint()?);
            let mut series = Cursor(cursor.bytes()?);
            let Some(slot) = wanted.slot(id) else { continue };
            let (mut time_ms, mut flat) = (0i64, Self::default());
            for _ in 0..series.count()? {
                time_ms = time_ms.wrapping_add(series.signed()?);
                flat = take(&mut series, &flat)?;
                out.times.push(time_ms);
                out.values.push(flat.clone());
            }
            out.close(slot);
        }
        Ok(())
    }
}
