//! Merges segments of one kind, a range of ids at a time, so that memory stays bounded.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use futures::future::try_join_all;
use treering_core::{FileMeta, FileWriter, Files, Result, tiers};

use crate::{
    codec::{Effort, Value},
    samples::{Gather, Millis, Samples, Wanted},
    segment::{Segment, index::Block, write::SegmentWriter},
};

/// A block that straddles two steps is opened in both, so a step takes several from each input.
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

    /// The fetched blocks that may hold wanted ids.
    fn blocks(&self, wanted: Wanted<'_>) -> impl Iterator<Item = (&Bytes, &Block)> {
        let blocks = self.blocks.iter().zip(&self.segment.index.0[self.position..]);
        blocks.filter(move |(_, block)| wanted.clip(block.first_id, block.last_id).is_some())
    }
}

fn decode<V: Value>(
    inputs: &[Input],
    wanted: Wanted<'_>,
    out: &mut Gather<V>,
    mut after_block: impl FnMut(&mut Gather<V>),
) -> Result<()> {
    for input in inputs {
        for (bytes, _) in input.blocks(wanted) {
            V::decode(bytes, wanted, out).map_err(|error| input.segment.blame(error))?;
            after_block(out);
        }
    }
    Ok(())
}

/// The last id of each piece of a step. There is one piece, unless the series are so long that
/// the few that share blocks are too much to hold.
fn piece_ends<V: Value>(inputs: &[Input], first_id: u64, last_id: u64) -> Result<Vec<u64>> {
    let wanted = Wanted::Between(first_id, last_id);
    let blocks = inputs.iter().flat_map(|input| input.blocks(wanted));
    if blocks.map(|(_, block)| block.weight as usize).sum::<usize>() <= 3 * MAX_STEP_WEIGHT {
        return Ok(vec![last_id]);
    }
    let mut weights = BTreeMap::<u64, usize>::new();
    decode(inputs, wanted, &mut Gather::<V>::new(Millis::ALL), |gather| {
        gather.runs().for_each(|run| *weights.entry(run.id).or_default() += V::weight(run.values));
        gather.clear();
    })?;
    Ok(ends(weights, MAX_STEP_WEIGHT, last_id))
}

/// Cuts rising ids after each `limit` of weight, and at `last_id`.
fn ends(weights: BTreeMap<u64, usize>, limit: usize, last_id: u64) -> Vec<u64> {
    let (mut ends, mut sum) = (Vec::new(), 0);
    for (id, weight) in weights {
        sum += weight;
        if sum >= limit && id < last_id {
            ends.push(id);
            sum = 0;
        }
    }
    ends.push(last_id);
    ends
}

/// The last id of each step.
fn step_ends(segments: &[Segment], runs: usize) -> Vec<u64> {
    let (mut weights, mut blocks) = (BTreeMap::<u64, usize>::new(), 0);
    for block in segments.iter().flat_map(|segment| &segment.index.0) {
        *weights.entry(block.last_id).or_default() += block.weight as usize;
        blocks += 1;
    }
    let step = STEP_BLOCKS_PER_INPUT * runs * weights.values().sum::<usize>() / blocks.max(1);
    ends(weights, step.clamp(MIN_STEP_WEIGHT, MAX_STEP_WEIGHT), u64::MAX)
}

/// Reads files of one kind as whole series, in rising order of id.
pub struct Merge<V> {
    inputs: Vec<Input>,
    ahead_bytes: u64,
    step_ends: VecDeque<u64>,
    piece_ends: VecDeque<u64>,
    first_id: u64,
    gather: Gather<V>,
    samples: Samples<V>,
}

impl<V: Value> Merge<V> {
    pub async fn open(files: &Files, list: &[FileMeta]) -> Result<Self> {
        let segments = Segment::open_all::<V>(files, list).await?;
        let runs = list.chunk_by(|a, b| a.sequence == b.sequence).count();
        let input = |segment| Input { segment, position: 0, blocks: VecDeque::new() };
        Ok(Self {
            step_ends: step_ends(&segments, runs).into(),
            inputs: segments.into_iter().map(input).collect(),
            ahead_bytes: READ_AHEAD_BYTES / runs.max(8) as u64,
            piece_ends: VecDeque::new(),
            first_id: 0,
            gather: Gather::new(Millis::ALL),
            samples: Samples::default(),
        })
    }

    pub async fn next(&mut self) -> Result<Option<&Samples<V>>> {
        let (first_id, ahead_bytes) = (self.first_id, self.ahead_bytes);
        if self.piece_ends.is_empty()
            && let Some(last_id) = self.step_ends.pop_front()
        {
            let inputs = self.inputs.iter_mut();
            try_join_all(inputs.map(|input| input.advance(first_id, last_id, ahead_bytes))).await?;
            self.piece_ends = piece_ends::<V>(&self.inputs, first_id, last_id)?.into();
        }
        let Some(last_id) = self.piece_ends.pop_front() else { return Ok(None) };
        decode(&self.inputs, Wanted::Between(first_id, last_id), &mut self.gather, |_| {})?;
        self.gather.drain_into(&mut self.samples);
        self.first_id = last_id.saturating_add(1);
        Ok(Some(&self.samples))
    }
}

pub async fn merge<V: Value>(
    inputs: &[FileMeta],
    files: &Files,
    out: &FileWriter,
    inline_index_bytes: usize,
) -> Result<Vec<FileMeta>> {
    let template = FileMeta { kind: V::KIND, ..tiers::successor(inputs) };
    let mut writer = SegmentWriter::new(out, template, Effort::Packed, inline_index_bytes);
    let mut merge = Merge::<V>::open(files, inputs).await?;
    while let Some(samples) = merge.next().await? {
        writer.push(samples).await?;
    }
    writer.finish().await
}
