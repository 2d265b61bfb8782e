//! Reads files of one kind from front to back, as whole series in rising order of id.

use futures::future::try_join_all;
use treering_core::{FileMeta, Files, KeySet, Result};

use super::{Fetched, Reader, Segment, index::Block};
use crate::{
    codec::Value,
    id::Id,
    samples::{Millis, Pieces, Run},
};

/// What all inputs together fetch at once.
const READ_AHEAD_BYTES: usize = 64 << 20;
const MIN_REQUEST_BYTES: usize = 256 << 10;
/// About a millisecond of decoding.
const TURN_WEIGHT: usize = 64 << 10;

struct Input<V: Value> {
    segment: Segment,
    /// The blocks that are yet to be fetched, last first.
    unfetched: Vec<Block>,
    fetched: Fetched,
    reader: Reader<V>,
    /// Its lowest id that has not been read, or `None` if the fetched blocks have no more.
    next_id: Option<Id>,
}

impl<V: Value> Input<V> {
    /// Its next id, as far as it is known without a request.
    fn peek(&self) -> Option<Id> {
        self.next_id.or(self.unfetched.last().map(|block| block.first_id))
    }

    /// Fetches about `most_bytes`, and never parts the blocks of one series.
    async fn refill(&mut self, most_bytes: usize, window: Millis) -> Result<()> {
        let (mut blocks, mut bytes) = (Vec::<Block>::new(), 0);
        while let Some(block) = self.unfetched.pop_if(|next| {
            bytes < most_bytes || blocks.last().is_some_and(|last| last.last_id == next.last_id)
        }) {
            bytes += block.extent.length as usize;
            blocks.push(block);
        }
        (self.fetched, self.reader) =
            (Fetched::plan(&self.segment, blocks, window), Reader::default());
        self.fetched.fetch().await?;
        self.next_id = self.reader.next_id(&self.fetched, Id::MIN)?;
        Ok(())
    }
}

pub struct Merge<V: Value> {
    /// Oldest first.
    inputs: Vec<Input<V>>,
    request_bytes: usize,
    window: Millis,
    pieces: Pieces<V>,
    turn_weight: usize,
}

impl<V: Value> Merge<V> {
    pub async fn open(files: &Files, list: &[FileMeta]) -> Result<Self> {
        let segments = Segment::open_all::<V>(files, list, &KeySet::all()).await?;
        // The files of one run follow each other.
        let runs = list.chunk_by(|a, b| a.sequence == b.sequence).count();
        Ok(Self::of(segments, runs, Millis::ALL))
    }

    /// Of which so many are read at once.
    pub fn of(segments: Vec<Segment>, runs: usize, window: Millis) -> Self {
        let input = |segment: Segment| {
            let blocks = segment.blocks().filter(|block| block.time.overlaps(window));
            let mut unfetched: Vec<_> = blocks.copied().collect();
            unfetched.reverse();
            let fetched = Fetched::plan(&segment, Vec::new(), window);
            Input { segment, unfetched, fetched, reader: Reader::default(), next_id: None }
        };
        Self {
            inputs: segments.into_iter().map(input).collect(),
            request_bytes: (READ_AHEAD_BYTES / runs.max(4)).max(MIN_REQUEST_BYTES),
            window,
            pieces: Pieces::default(),
            turn_weight: 0,
        }
    }

    pub async fn next(&mut self) -> Result<Option<Run<'_, V>>> {
        if self.turn_weight >= TURN_WEIGHT {
            self.turn_weight = 0;
            tokio::task::yield_now().await;
        }
        loop {
            let Some(id) = self.inputs.iter().filter_map(Input::peek).min() else {
                return Ok(None);
            };
            let is_due = |input: &Input<V>| input.next_id.is_none() && input.peek() == Some(id);
            if self.inputs.iter().any(is_due) {
                let due = self.inputs.iter_mut().filter(|input| is_due(input));
                let refills: Vec<_> =
                    due.map(|own| own.refill(self.request_bytes, self.window)).collect();
                try_join_all(refills).await?;
                continue;
            }
            self.pieces.clear();
            for input in self.inputs.iter_mut().filter(|input| input.next_id == Some(id)) {
                let Input { fetched, reader, next_id, .. } = input;
                reader.append(fetched, id, &mut self.pieces)?;
                *next_id = after(id).map_or(Ok(None), |from| reader.next_id(fetched, from))?;
                if next_id.is_none() {
                    *fetched = Fetched::plan(&input.segment, Vec::new(), self.window);
                }
            }
            self.pieces.sort();
            self.turn_weight += 16 + V::weight(&self.pieces.values);
            if !self.pieces.times.is_empty() {
                return Ok(Some(Run {
                    id,
                    times: &self.pieces.times,
                    values: &self.pieces.values,
                }));
            }
        }
    }
}

fn after(id: Id) -> Option<Id> {
    match id.ordinal.checked_add(1) {
        Some(ordinal) => Some(Id { ordinal, ..id }),
        None => Some(Id::with_prefix(id.prefix().checked_add(1)?, 0)),
    }
}
