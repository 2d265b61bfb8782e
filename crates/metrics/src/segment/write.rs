//! Cuts sorted series into blocks, and blocks into files or a message.

use treering_core::{Extent, FileBuilder, FileMeta, FileWriter, Labels, Result, TimeRange};

use super::{
    INLINE_INDEX, STORED_INDEX,
    index::{Block, Index},
    sieve::FilterWriter,
};
use crate::{
    codec::{Effort, Value, cursor::Put},
    identity::whole_families,
    life::Mark,
    samples::{Millis, Run, Samples},
};

const FILE_BYTES: usize = 64 << 20;
/// Long series are cut by time rather than given blocks of their own, so that they share times
/// and a short query skips most of them.
const MIN_BLOCK_SERIES: usize = 64;

/// Encodes `samples` and hands each block to `store`, which says where it put it.
fn cut<V: Value>(
    samples: &Samples<V>,
    effort: Effort,
    index: &mut Index,
    store: &mut impl FnMut(&[u8]) -> Extent,
) {
    let target = V::block_weight(effort);
    let (mut runs, mut encoded) = (samples.runs().peekable(), Vec::new());
    while runs.peek().is_some() {
        let (mut slab, mut weight) = (Vec::with_capacity(2048), 0);
        while let Some(run) = runs.next_if(|_| weight < target || slab.len() < MIN_BLOCK_SERIES) {
            weight += V::weight(run.values);
            slab.push(run);
        }
        let (first_id, last_id) = (slab[0].id, slab[slab.len() - 1].id);
        let mut pending = vec![slab];
        while let Some(runs) = pending.pop() {
            let (mut time, mut weight) = (Millis::EMPTY, 0);
            for run in &runs {
                let span = V::span(run.times);
                time = time.include(span.first).include(span.last);
                weight += V::weight(run.values);
            }
            if weight > target * 3 / 2 && time.first < time.last && V::KIND != Labels::KIND {
                let (early, late) = split(runs, time.first.midpoint(time.last - 1));
                pending.extend([late, early]);
                continue;
            }
            encoded.clear();
            V::encode(&runs, effort, &mut encoded);
            let (series, weight, extent) = (runs.len() as u32, weight as u32, store(&encoded));
            index.0.push(Block { first_id, last_id, time, series, weight, extent });
        }
    }
}

/// Parts the samples up to a time from those after it.
fn split<V>(runs: Vec<Run<'_, V>>, last_ms: i64) -> (Vec<Run<'_, V>>, Vec<Run<'_, V>>) {
    let (mut early, mut late) = (Vec::new(), Vec::new());
    for Run { id, times, values } in runs {
        let at = times.partition_point(|&time| time <= last_ms);
        for (side, span) in [(&mut early, 0..at), (&mut late, at..times.len())] {
            if !span.is_empty() {
                side.push(Run { id, times: &times[span.clone()], values: &values[span] });
            }
        }
    }
    (early, late)
}

/// Builds a segment that travels in a message.
#[derive(Default)]
pub struct MessageWriter {
    index: Index,
    blocks: Vec<u8>,
}

impl MessageWriter {
    pub fn push<V: Value>(&mut self, samples: &Samples<V>) {
        cut(samples, Effort::Quick, &mut self.index, &mut |block| {
            let offset = self.blocks.len() as u32;
            self.blocks.extend_from_slice(block);
            Extent { offset, length: block.len() as u32 }
        });
    }

    pub fn finish(self, out: &mut Vec<u8>) {
        self.index.encode(out);
        out.put_bytes(&self.blocks);
    }
}

/// Writes one kind of value as a run of files with disjoint ids.
pub struct SegmentWriter<'a> {
    out: &'a FileWriter,
    /// Gives every file its kind, level and sequence.
    template: FileMeta,
    effort: Effort,
    /// An index up to this size goes in the manifest, which saves each cold reader a request.
    inline_index_bytes: usize,
    file: FileBuilder,
    index: Index,
    filters: FilterWriter,
    records: u64,
    written: Vec<FileMeta>,
}

impl<'a> SegmentWriter<'a> {
    pub fn new(
        out: &'a FileWriter,
        template: FileMeta,
        effort: Effort,
        inline_index_bytes: usize,
    ) -> Self {
        let (file, index, filters, records, written) = Default::default();
        Self { out, template, effort, inline_index_bytes, file, index, filters, records, written }
    }

    /// Adds series whose ids are above all so far.
    pub async fn push<V: Value>(&mut self, samples: &Samples<V>) -> Result<()> {
        cut(samples, self.effort, &mut self.index, &mut |block| {
            if V::KIND == Labels::KIND {
                self.filters.push(block);
            }
            self.file.push(block)
        });
        self.records += samples.times.len() as u64;
        if self.file.size() >= FILE_BYTES {
            self.store().await?;
        }
        tokio::task::yield_now().await;
        Ok(())
    }

    pub async fn finish(mut self) -> Result<Vec<FileMeta>> {
        self.store().await?;
        Ok(self.written)
    }

    async fn store(&mut self) -> Result<()> {
        let (mut file, index) = (std::mem::take(&mut self.file), std::mem::take(&mut self.index));
        let (Some(first), Some(last)) = (index.0.first(), index.0.last()) else { return Ok(()) };
        let (mut summary, mut encoded) = (Vec::new(), Vec::new());
        summary.put_varint(index.0.iter().map(|block| u64::from(block.series)).sum());
        index.encode(&mut encoded);
        if encoded.len() < self.inline_index_bytes {
            summary.push(INLINE_INDEX);
            summary.extend(encoded);
        } else {
            let extent = file.push(&encoded);
            summary.push(STORED_INDEX);
            summary.put_varint(extent.offset.into());
            summary.put_varint(extent.length.into());
        }
        std::mem::take(&mut self.filters).finish(&index, &mut file, &mut summary);
        let times = index.0.iter().map(|block| block.time.range());
        let mut meta = FileMeta {
            keys: whole_families(first.first_id, last.last_id),
            time: times.fold(TimeRange::EMPTY, TimeRange::hull),
            records: std::mem::take(&mut self.records),
            summary: summary.into(),
            ..self.template.clone()
        };
        match meta.kind {
            Labels::KIND => meta.records = 0,
            // Retention must never take these.
            Mark::KIND => (meta.time, meta.records) = (TimeRange::ALL, 0),
            _ => {}
        }
        self.written.push(self.out.put(file, meta).await?);
        Ok(())
    }
}
