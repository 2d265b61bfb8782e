//! Finds out which series have a sample in the range, and decodes as few as it can for that.
//!
//! A block that lies wholly in the range proves its series present by naming them, and its summary
//! names them too. A summary also has each series' first and last time, which settles those that begin
//! or end in a block at the range's ends.

use std::ops::Range;

use futures::{FutureExt, StreamExt, TryStreamExt, future::try_join_all, stream};
use treering_core::{KeySet, Result};

use super::{plan::Plan, source::Source};
use crate::{
    codec::{Opened, Value},
    histogram::Flat,
    id::Id,
    samples::{Millis, Pieces},
    segment::{Fetched, Segment, index::Block},
};

/// The bytes of one fetch. Times `PARALLEL_FETCHES`, that bounds what one look-up holds.
const FETCH_BYTES: usize = 2 << 20;
const PARALLEL_FETCHES: usize = 32;

/// Where to look. Most series that are present are in the first, which costs no request.
#[derive(Clone)]
pub enum Round {
    Unflushed,
    /// The files at these ranks from the newest.
    Files(Range<usize>),
}

pub const ROUNDS: [Round; 3] = [Round::Unflushed, Round::Files(0..2), Round::Files(2..usize::MAX)];

/// Removes and returns the items that a round finds present. Each has a source and an id.
pub async fn take_present<T>(
    plan: &Plan,
    items: &mut Vec<T>,
    series: fn(&T) -> (u32, Id),
    round: Round,
) -> Result<Vec<T>> {
    items.sort_by_key(series);
    let mut looks = Vec::new();
    for of_source in items.chunk_by(|a, b| series(a).0 == series(b).0) {
        let source = &plan.sources[series(&of_source[0]).0 as usize];
        looks.push(look(
            source,
            of_source.iter().map(|item| series(item).1).collect(),
            round.clone(),
        ));
    }
    let mut present = try_join_all(looks).await?.into_iter().flatten();
    Ok(items.extract_if(.., |_| present.next() == Some(true)).collect())
}

async fn look(source: &Source, ids: Vec<Id>, round: Round) -> Result<Vec<bool>> {
    let Round::Files(ranks) = round else { return Ok(unflushed(source, &ids).await) };
    let prefixes: KeySet = ids.iter().map(|&id| id.up_to(id)).collect();
    let segments = source.open_samples(prefixes, ranks).await?;
    let mut present = vec![false; ids.len()];
    stored::<f64>(&segments.floats, &ids, source.window, &mut present).await?;
    stored::<Flat>(&segments.histograms, &ids, source.window, &mut present).await?;
    Ok(present)
}

async fn unflushed(Source { unflushed, window, .. }: &Source, ids: &[Id]) -> Vec<bool> {
    const TURN_SERIES: usize = 4 << 10;
    const WARM_AT_ONCE: usize = 64;
    let mut present = vec![false; ids.len()];
    let mut reader = unflushed.reader();
    let mut times = Vec::new();
    let mut floats = Vec::new();
    for (rank, (&id, present)) in (1..).zip(ids.iter().zip(&mut present)) {
        if rank % WARM_AT_ONCE == 1 {
            reader.warm(ids[rank - 1..].iter().copied().take(WARM_AT_ONCE));
        }
        reader.floats(id, *window, &mut times, &mut floats);
        *present =
            !times.is_empty() || unflushed.has_histograms() && reader.has_histogram(id, *window);
        times.clear();
        floats.clear();
        if rank % TURN_SERIES == 0 {
            tokio::task::yield_now().await;
        }
    }
    present
}

pub async fn stored<V: Value>(
    segments: &[Segment],
    ids: &[Id],
    window: Millis,
    present: &mut [bool],
) -> Result<()> {
    let doubted = scan::<V>(segments, ids, window, present, true).await?;
    let doubted = Vec::from_iter((0..ids.len()).filter(|&at| doubted[at] && !present[at]));
    let (ids, mut found): (Vec<_>, Vec<_>) = doubted.iter().map(|&at| (ids[at], false)).unzip();
    scan::<V>(segments, &ids, window, &mut found, false).await?;
    doubted.into_iter().zip(found).for_each(|(at, is_found)| present[at] = is_found);
    Ok(())
}

/// Returns for each id whether a summary may have left out its samples in the window.
async fn scan<V: Value>(
    segments: &[Segment],
    ids: &[Id],
    window: Millis,
    present: &mut [bool],
    takes_summaries: bool,
) -> Result<Vec<bool>> {
    let mut fetches = Vec::new();
    let mut doubted = vec![false; ids.len()];
    for segment in segments {
        let mut chunks = Vec::<Vec<Block>>::new();
        let mut bytes = FETCH_BYTES;
        segment.visit_blocks(ids, |&block, _| {
            let is_named = block.summary.length > 0 && takes_summaries;
            let block = if is_named { Block { extent: block.summary, ..block } } else { block };
            if block.time.overlaps(window) {
                if bytes >= FETCH_BYTES {
                    chunks.push(Vec::new());
                    bytes = 0;
                }
                bytes += block.extent.length as usize;
                chunks.last_mut().expect("one was pushed for the first block").push(block);
            }
        });
        for blocks in chunks {
            let mut fetched = Fetched::plan(segment, blocks, window);
            fetches.push(async move { fetched.fetch().await.map(|()| fetched) }.boxed());
        }
    }
    let mut replies = stream::iter(fetches).buffer_unordered(PARALLEL_FETCHES);
    let mut pieces = Pieces::<V>::default();
    while let Some(fetched) = replies.try_next().await? {
        for (position, block) in fetched.blocks.iter().enumerate() {
            let start = ids.partition_point(|&id| id < block.first_id);
            let end = ids.partition_point(|&id| id <= block.last_id);
            if present[start..end].iter().all(|&is_present| is_present) {
                continue;
            }
            let mut opened = fetched.open::<V>(position)?;
            let mut next = 0;
            let blame = |error| fetched.blame(error);
            for at in start..end {
                if !present[at]
                    && let Some(row) = opened.find(ids[at], &mut next).map_err(blame)?
                {
                    present[at] = window.covers(block.time) || {
                        pieces.clear();
                        opened.append(row, &mut pieces).map_err(blame)?;
                        let within = window.among(&pieces.times);
                        doubted[at] |= !pieces.skipped.is_empty()
                            && (1..pieces.times.len()).contains(&within.start);
                        !within.is_empty()
                    };
                }
            }
            treering_core::budget::give_way().await;
        }
    }
    Ok(doubted)
}
