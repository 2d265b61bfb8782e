//! Blocks of histograms: each number against the same one in the sample before, then zstd.

use std::ops::Range;

use bytes::Bytes;
use treering_core::Result;

use super::{
    Effort, Encoded, Format, Opened, Value,
    cursor::{Cursor, PADDING, Put},
    deflate, ids, inflate, quick,
};
use crate::{
    histogram::Flat,
    id::Id,
    samples::{Millis, Pieces, Run},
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
    const KIND: u8 = 7;

    type Opened = Inflated;

    fn block_weight(_: Effort) -> usize {
        64 << 10
    }

    fn weight(values: &[Self]) -> usize {
        values.iter().map(|flat| flat.len() + 4).sum()
    }

    fn same(&self, other: &Self) -> bool {
        self.iter().map(|n| n.to_bits()).eq(other.iter().map(|n| n.to_bits()))
    }

    fn encode(runs: &[Run<'_, Self>], effort: Effort, out: &mut Encoded) {
        let mut plain = Vec::new();
        let mut series = Vec::new();
        let mut last_id = Id::MIN;
        for run in runs {
            series.clear();
            series.put_varint(run.times.len() as u64);
            let mut last_ms = 0;
            let mut last = &[][..];
            for (&time_ms, flat) in run.times.iter().zip(run.values) {
                series.put_signed(time_ms.wrapping_sub(last_ms));
                put(&mut series, last, flat);
                last_ms = time_ms;
                last = flat;
            }
            series.extend(PADDING);
            ids::put(&mut plain, &mut last_id, run.id);
            plain.put_bytes(&series);
        }
        deflate(&plain, effort, &mut out.block);
    }

    fn open(block: Bytes, format: Format, window: Millis) -> Result<Inflated> {
        let plain = inflate(&block)?;
        let mut ids = Vec::new();
        let mut spans = Vec::new();
        let mut cursor = Cursor(&plain);
        let mut id = Id::MIN;
        while !cursor.0.is_empty() {
            ids.push(ids::take(&mut cursor, &mut id, format)?);
            let length = cursor.bytes()?.len();
            let end = plain.len() - cursor.0.len();
            spans.push(end - length..end);
        }
        Ok(Inflated { plain, ids, spans, window })
    }
}

pub struct Inflated {
    plain: Vec<u8>,
    ids: Vec<Id>,
    spans: Vec<Range<usize>>,
    window: Millis,
}

impl Opened<Flat> for Inflated {
    fn rows(&self) -> usize {
        self.ids.len()
    }

    fn id(&mut self, row: usize) -> Result<Id> {
        Ok(self.ids[row])
    }

    fn append(&mut self, row: usize, out: &mut Pieces<Flat>) -> Result<()> {
        let mut series = Cursor(&self.plain[self.spans[row].clone()]);
        let mut time_ms = 0i64;
        let mut flat = Flat::default();
        for _ in 0..series.count()? {
            time_ms = time_ms.wrapping_add(series.signed()?);
            if time_ms > self.window.last {
                break;
            }
            flat = take(&mut series, &flat)?;
            if time_ms >= self.window.first {
                out.times.push(time_ms);
                out.values.push(flat.clone());
            }
        }
        Ok(())
    }

    fn weight_bytes(&self) -> usize {
        self.plain.len() + size_of_val(&self.ids[..]) + size_of_val(&self.spans[..])
    }
}
