//! Reads files of one kind from front to back, in rising order of id. A series comes whole unless it is long.

use std::collections::VecDeque;

use futures::future::try_join_all;
use treering_core::{FileMeta, KeySet, Result};
use treering_files::Files;

use super::{
    Fetched, Reader, Segment,
    index::Block,
    long::{LongSeries, fetch_some},
    write::PIECE_WEIGHT,
};
use crate::{
    codec::{Opened, Value},
    id::Id,
    samples::{Millis, Pieces, Run},
};

/// What all inputs together fetch at once.
const READ_AHEAD_BYTES: usize = 64 << 20;
const MIN_REQUEST_BYTES: usize = 256 << 10;
/// About a millisecond of decoding.
const TURN_WEIGHT: usize = 64 << 10;

/// A slab that weighs more has a long series in it, and is never open all at once.
const MAX_OPEN_WEIGHT: usize = 3 * PIECE_WEIGHT;

struct Input<V: Value> {
    segment: Segment,
    /// The blocks that are yet to be fetched, last first.
    unfetched: Vec<Block>,
    fetched: Fetched,
    reader: Reader<V>,
    /// In place of fetched blocks: those of a heavy slab, each with its ids.
    heavy: Vec<(Block, Vec<Id>)>,
    /// The input's lowest id that has not been read, or `None` if the fetched blocks have no more.
    next_id: Option<Id>,
}

impl<V: Value> Input<V> {
    /// The input's next id, as far as it is known without a request.
    fn peek(&self) -> Option<Id> {
        self.next_id.or(self.unfetched.last().map(|block| block.first_id))
    }

    /// Fetches about `most_bytes`, and never parts the blocks of one series.
    async fn refill(&mut self, most_bytes: usize, window: Millis) -> Result<()> {
        let mut blocks = Vec::<Block>::new();
        let mut bytes = 0;
        while bytes < most_bytes
            && let Some(slab) = self.unfetched.chunk_by(|a, b| a.last_id == b.last_id).next_back()
        {
            let is_heavy =
                slab.iter().map(|block| block.weight as usize).sum::<usize>() > MAX_OPEN_WEIGHT;
            if is_heavy && !blocks.is_empty() {
                break;
            }
            bytes += slab.iter().map(|block| block.extent.length as usize).sum::<usize>();
            blocks.extend(self.unfetched.drain(self.unfetched.len() - slab.len()..).rev());
            if is_heavy {
                self.list_heavy(blocks.into(), most_bytes, window).await?;
                return self.advance(Some(Id::MIN), window);
            }
        }
        self.fetched = Fetched::plan(&self.segment, blocks, window);
        self.reader = Reader::default();
        self.fetched.fetch().await?;
        self.advance(Some(Id::MIN), window)
    }

    async fn list_heavy(
        &mut self,
        mut slab: VecDeque<Block>,
        most_bytes: usize,
        window: Millis,
    ) -> Result<()> {
        if slab[0].first_id == slab[0].last_id {
            self.heavy.extend(slab.drain(..).map(|block| (block, vec![block.last_id])));
        }
        while !slab.is_empty() {
            let fetched = fetch_some(&self.segment, &mut slab, most_bytes, window).await?;
            for (position, &block) in fetched.blocks.iter().enumerate() {
                let mut opened = fetched.open::<V>(position)?;
                let ids: Result<_> = (0..opened.rows()).map(|row| opened.id(row)).collect();
                self.heavy.push((block, ids.map_err(|error| fetched.blame(error))?));
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    /// Moves on to its lowest id from `from` on.
    fn advance(&mut self, from: Option<Id>, window: Millis) -> Result<()> {
        let lowest = |from, ids: &[Id]| ids.get(ids.partition_point(|&id| id < from)).copied();
        self.next_id = match from {
            Some(from) if self.heavy.is_empty() => self.reader.next_id(&self.fetched, from)?,
            Some(from) => self.heavy.iter().filter_map(|heavy| lowest(from, &heavy.1)).min(),
            None => None,
        };
        if self.next_id.is_none() {
            self.fetched = Fetched::plan(&self.segment, Vec::new(), window);
            self.reader = Reader::default();
            self.heavy.clear();
        }
        Ok(())
    }

    /// The blocks that may hold its next series, in rising time.
    fn blocks_of(&self, id: Id) -> VecDeque<Block> {
        let light = self
            .fetched
            .blocks
            .iter()
            .filter(|block| (block.first_id..=block.last_id).contains(&id));
        let heavy = self.heavy.iter().filter(|heavy| heavy.1.binary_search(&id).is_ok());
        light.chain(heavy.map(|heavy| &heavy.0)).copied().collect()
    }
}

pub struct Merge<V: Value> {
    /// Oldest first.
    inputs: Vec<Input<V>>,
    request_bytes: usize,
    window: Millis,
    pieces: Pieces<V>,
    /// The series that is under way, if it comes in pieces.
    long: Option<LongSeries<V>>,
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
            Input {
                segment,
                unfetched,
                fetched,
                reader: Default::default(),
                heavy: Default::default(),
                next_id: None,
            }
        };
        let workspace = segments.first().map(|first| first.0.files.workspace()).unwrap_or_default();
        Self {
            inputs: segments.into_iter().map(input).collect(),
            request_bytes: (workspace.scaled(READ_AHEAD_BYTES) / runs.max(4))
                .max(MIN_REQUEST_BYTES),
            window,
            pieces: Pieces::default(),
            long: None,
            turn_weight: 0,
        }
    }

    pub async fn next(&mut self) -> Result<Option<Run<'_, V>>> {
        Ok(self.next_piece().await?.map(|(run, _)| run))
    }

    /// Also says whether the run is one of a long series' pieces, which rise in time.
    pub async fn next_piece(&mut self) -> Result<Option<(Run<'_, V>, bool)>> {
        if self.turn_weight >= TURN_WEIGHT {
            self.turn_weight = 0;
            tokio::task::yield_now().await;
        }
        loop {
            self.pieces.clear();
            let (id, is_piece) = if let Some(mut long) = self.long.take() {
                let id = long.id;
                let goes_on = long.next(&mut self.pieces).await?;
                self.long = goes_on.then_some(long);
                (id, true)
            } else {
                let Some(id) = self.refill().await? else { return Ok(None) };
                self.read(id)?;
                (id, false)
            };
            self.pieces.sort();
            self.turn_weight += 16 + V::weight(&self.pieces.values);
            if !self.pieces.times.is_empty() {
                let Pieces { times, values, .. } = &self.pieces;
                return Ok(Some((Run { id, times, values }, is_piece)));
            }
        }
    }

    /// Fetches until the lowest id is known.
    async fn refill(&mut self) -> Result<Option<Id>> {
        loop {
            let lowest = self.inputs.iter().filter_map(Input::peek).min();
            let is_due = |input: &Input<V>| input.next_id.is_none() && input.peek() == lowest;
            if lowest.is_none() || !self.inputs.iter().any(is_due) {
                return Ok(lowest);
            }
            let due = self.inputs.iter_mut().filter(|input| is_due(input));
            let refills = due.map(|input| input.refill(self.request_bytes, self.window));
            try_join_all(refills.collect::<Vec<_>>()).await?;
        }
    }

    /// Reads a series whole, or finds that it is long and leaves it to be read in pieces.
    fn read(&mut self, id: Id) -> Result<()> {
        let has_it = |input: &&mut Input<V>| input.next_id == Some(id);
        let mut weight = 0;
        let mut is_long = false;
        for Input { fetched, reader, heavy, .. } in self.inputs.iter_mut().filter(has_it) {
            is_long |= !heavy.is_empty();
            if !is_long {
                reader.append(fetched, id, &mut self.pieces, |added| {
                    weight += added;
                    Ok(())
                })?;
                is_long = weight > PIECE_WEIGHT;
            }
        }
        if is_long {
            self.pieces.clear();
            let blocks = self.inputs.iter_mut().filter(has_it);
            let blocks = blocks.map(|input| (input.segment.clone(), input.blocks_of(id)));
            self.long = Some(LongSeries::new(id, blocks, self.request_bytes, self.window));
        }
        self.inputs
            .iter_mut()
            .filter(has_it)
            .try_for_each(|input| input.advance(after(id), self.window))
    }
}

fn after(id: Id) -> Option<Id> {
    match id.ordinal.checked_add(1) {
        Some(ordinal) => Some(Id { ordinal, ..id }),
        None => Some(Id::with_prefix(id.prefix().checked_add(1)?, 0)),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use treering_files::Cache;

    use super::*;
    use crate::{codec::Effort, segment::write::SegmentWriter};

    /// Format 2 was first written with a long series whole, in one slab with its neighbours.
    #[tokio::test]
    async fn a_slab_with_a_long_series_among_others_is_merged_in_pieces() {
        let files = Files::new(Arc::new(InMemory::new()), Cache::new(0), "db".into());
        let id = |ordinal| Id { family: 1, group: 1, ordinal };
        let mut list = Vec::new();
        let long = MAX_OPEN_WEIGHT as i64 + 9;
        // The newer file repeats every third time of the older, with another value.
        for (sequence, step, value) in [(1, 1, 1.0), (2, 3, 2.0)] {
            let out = files.writer(sequence.to_string());
            let template = FileMeta { sequence, ..FileMeta::default() };
            let mut writer = SegmentWriter::new(&out, &template, Effort::Quick, 0);
            for (ordinal, count) in [(1, 5), (2, 5), (3, long), (4, 5)] {
                let times = Vec::from_iter((0..count).step_by(step));
                writer.push(id(ordinal), &times, &vec![value; times.len()]);
            }
            list.extend(writer.finish().await.unwrap());
        }
        let mut merge = Merge::<f64>::open(&files, &list).await.unwrap();
        let mut ends = [0; 5];
        let mut last = Id::MIN;
        while let Some(Run { id, times, values }) = merge.next().await.unwrap() {
            let end = &mut ends[id.ordinal as usize];
            assert!(std::mem::replace(&mut last, id) <= id && times.len() <= 2 * PIECE_WEIGHT);
            assert!(times.iter().copied().eq(*end..*end + times.len() as i64));
            assert!(values.iter().all(|&value| value == 1.0));
            *end += times.len() as i64;
        }
        assert_eq!(ends, [0, 5, 5, long, 5]);
    }
}
