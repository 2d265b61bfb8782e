//! Merges segments of one kind, a range of ids at a time, so that memory stays bounded.

use std::collections::VecDeque;

use bytes::Bytes;
use futures::future::try_join_all;
use treering_core::{FileMeta, FileWriter, Files, Result, tiers};

use crate::{
    codec::{Effort, Value},
    samples::{Gather, Millis, Samples, Wanted},
    segment::{Segment, write::SegmentWriter},
};

/// The weight merged at once. A block that straddles two steps is opened in both, so this is
/// many blocks for each input.
const STEP_BLOCKS_PER_INPUT: usize = 4;
const MIN_STEP_WEIGHT: usize = 512 << 10;
const MAX_STEP_WEIGHT: usize = 4 << 20;
const READ_AHEAD_BYTES: u64 = 64 << 20;

/// One input file, read once from front to back.
struct Input {
    segment: Segment,
    /// The position in the index of the first of `blocks`.
    position: usize,
    blocks: VecDeque<Bytes>,
}

impl Input {
    /// Drops the blocks below `first_id`, and fetches those up to `last_id` and some more.
    async fn advance(&mut self, first_id: u64, last_id: u64, ahead_bytes: u64) -> Result<()> {
        let index = &self.segment.index.0;
        while !self.blocks.is_empty() && index[self.position].last_id < first_id {
            self.blocks.pop_front();
            self.position += 1;
        }
        let rest = &index[self.position + self.blocks.len()..];
        let Some(next) = rest.first().filter(|block| block.first_id <= last_id) else {
            return Ok(());
        };
        let end = next.extent.range().start + ahead_bytes;
        let due = rest.iter().take_while(|b| b.first_id <= last_id || b.extent.range().end <= end);
        let extents: Vec<_> = due.map(|block| block.extent).collect();
        self.blocks.extend(self.segment.fetch(&extents).await?);
        Ok(())
    }

    fn decode<V: Value>(&self, wanted: Wanted<'_>, out: &mut Gather<V>) -> Result<()> {
        for (bytes, block) in self.blocks.iter().zip(&self.segment.index.0[self.position..]) {
            if let Some(wanted) = wanted.clip(block.first_id, block.last_id) {
                V::decode(bytes, wanted, out).map_err(|error| self.segment.blame(error))?;
            }
        }
        Ok(())
    }
}

/// The last id of each step.
fn step_ends(segments: &[Segment], runs: usize) -> Vec<u64> {
    let mut blocks: Vec<_> = segments.iter().flat_map(|segment| &segment.index.0).collect();
    blocks.sort_by_key(|block| block.last_id);
    let total: usize = blocks.iter().map(|block| block.weight as usize).sum();
    let step = STEP_BLOCKS_PER_INPUT * runs * total / blocks.len().max(1);
    let (mut ends, mut weight) = (Vec::new(), 0);
    for group in blocks.chunk_by(|a, b| a.last_id == b.last_id) {
        if weight >= step.clamp(MIN_STEP_WEIGHT, MAX_STEP_WEIGHT) || ends.is_empty() {
            ends.push(0);
            weight = 0;
        }
        weight += group.iter().map(|block| block.weight as usize).sum::<usize>();
        *ends.last_mut().expect("one was pushed") = group[0].last_id;
    }
    ends
}

pub async fn merge<V: Value>(
    inputs: &[FileMeta],
    files: &Files,
    out: &FileWriter,
    inline_index_bytes: usize,
) -> Result<Vec<FileMeta>> {
    let segments = Segment::open_all::<V>(files, inputs).await?;
    let runs = inputs.chunk_by(|a, b| a.sequence == b.sequence).count();
    let (ends, ahead_bytes) = (step_ends(&segments, runs), READ_AHEAD_BYTES / runs.max(8) as u64);
    let input = |segment| Input { segment, position: 0, blocks: VecDeque::new() };
    let mut readers: Vec<_> = segments.into_iter().map(input).collect();

    let template = FileMeta { kind: V::KIND, ..tiers::successor(inputs) };
    let mut writer = SegmentWriter::new(out, template, Effort::Packed, inline_index_bytes);
    let (mut gather, mut samples) = (Gather::<V>::new(Millis::ALL), Samples::default());
    let mut first_id = 0;
    for last_id in ends {
        try_join_all(readers.iter_mut().map(|r| r.advance(first_id, last_id, ahead_bytes))).await?;
        for reader in &readers {
            reader.decode(Wanted::Between(first_id, last_id), &mut gather)?;
        }
        gather.drain_into(&mut samples);
        writer.push(&samples).await?;
        first_id = last_id.saturating_add(1);
    }
    writer.finish().await
}
