//! Looks up single samples, a block at a time, so that neither their series' lengths nor the spread
//! of their times decides what a look-up holds.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, future::join_all, stream};
use tokio::sync::Semaphore;
use treering_core::{FileMeta, KeySet, Result};
use treering_files::Files;

use super::Loss;
use crate::{
    codec::{Opened, Value},
    id::Id,
    samples::{Millis, Pieces},
    segment::{Fetched, Segment, index::Block},
};

/// A fetch spans about this much of its file, with the gaps between its blocks.
const FETCH_BYTES: u32 = 1 << 20;
const PARALLEL_FETCHES: usize = 16;
const BUDGET_BYTES: u32 = 64 << 20;

/// The bytes that all of a writer's look-ups may hold at once.
#[derive(Clone, Debug)]
pub struct FetchBudget(Arc<Semaphore>);

impl Default for FetchBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(BUDGET_BYTES as usize)))
    }
}

/// Which series a point stands for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    Id,
    /// All with the id's prefix. Its ordinal is 0.
    Prefix,
}

/// Visits the stored values at some rising points, each with the point's position, older files first.
/// Returns what was missing or damaged, with the positions of the points that it may hold.
pub async fn visit_points<V: Value>(
    files: &Files,
    list: &[FileMeta],
    (points, reach): (&[(Id, i64)], Reach),
    budget: &FetchBudget,
    mut visit: impl FnMut(usize, V),
) -> Result<Vec<(Loss, Vec<usize>)>> {
    let prefixes: KeySet = points.iter().map(|&(id, _)| id.up_to(id)).collect();
    let list = Segment::oldest_first::<V>(list, &prefixes);
    let opens = list.iter().map(|file| Segment::open(files, file, &prefixes));
    let mut fetches = Vec::new();
    let mut losses = Vec::new();
    for (file, opened) in list.iter().zip(join_all(opens.collect::<Vec<_>>()).await) {
        let segment = match opened {
            Ok(segment) => segment,
            Err(error) => {
                let loss = Loss::of(file, error)?;
                let held = (0..points.len()).filter(|&at| loss.may_hold(points[at])).collect();
                losses.push((loss, held));
                continue;
            }
        };
        let mut groups = Vec::<Vec<Block>>::new();
        for block in segment.blocks().filter(|block| within(block, points, reach).next().is_some())
        {
            match groups.last_mut() {
                Some(group) if block.extent.offset - group[0].extent.offset < FETCH_BYTES => {
                    group.push(*block);
                }
                _ => groups.push(vec![*block]),
            }
        }
        for blocks in groups {
            let fetched = Fetched::plan(&segment, blocks.clone(), Millis::ALL);
            let found = find::<V>(fetched, (points, reach), budget);
            fetches.push(found.map(move |found| (file, blocks, found)).boxed());
        }
    }
    let mut replies = stream::iter(fetches).buffered(PARALLEL_FETCHES);
    while let Some((file, blocks, found)) = replies.next().await {
        match found {
            Ok(found) => found.into_iter().for_each(|(at, value)| visit(at, value)),
            Err(error) => {
                let held = blocks.iter().flat_map(|block| within(block, points, reach));
                losses.push((Loss::of(file, error)?, held.collect()));
            }
        }
    }
    Ok(losses)
}

/// The positions of the points that a block may hold.
fn within(block: &Block, points: &[(Id, i64)], reach: Reach) -> impl Iterator<Item = usize> {
    let first =
        if reach == Reach::Id { block.first_id } else { Id { ordinal: 0, ..block.first_id } };
    let start = points.partition_point(|point| point.0 < first);
    let end = points.partition_point(|point| point.0 <= block.last_id);
    (start..end).filter(move |&at| block.time.contains(points[at].1))
}

async fn find<V: Value>(
    mut fetched: Fetched,
    (points, reach): (&[(Id, i64)], Reach),
    budget: &FetchBudget,
) -> Result<Vec<(usize, V)>> {
    let first = fetched.blocks[0].extent;
    let last = fetched.blocks[fetched.blocks.len() - 1].extent;
    let span = (last.offset - first.offset).saturating_add(last.length);
    let _held = budget.0.acquire_many(span.min(BUDGET_BYTES)).await;
    fetched.fetch().await?;
    let mut found = Vec::new();
    let blame = |error| fetched.blame(error);
    for (position, block) in fetched.blocks.iter().enumerate() {
        // Nothing that is decoded is held while other look-ups run.
        treering_core::budget::give_way().await;
        let mut opened = fetched.open::<V>(position)?;
        let mut pieces = Pieces::default();
        let mut next = 0;
        let wanted = Vec::from_iter(within(block, points, reach));
        for series in wanted.chunk_by(|&a, &b| points[a].0 == points[b].0) {
            let id = points[series[0]].0;
            let mut times = series.to_vec();
            let rows = match reach {
                Reach::Id => {
                    opened.find(id, &mut next).map_err(blame)?.map_or(0..0, |row| row..row + 1)
                }
                Reach::Prefix => {
                    let end = Id { ordinal: u32::MAX, ..id };
                    opened.seek(id).map_err(blame)?..opened.seek(end).map_err(blame)?
                }
            };
            for row in rows {
                pieces.clear();
                opened.append(row, &mut pieces).map_err(blame)?;
                times.retain(|&at| {
                    let place = pieces.times.binary_search(&points[at].1);
                    found.extend(place.map(|position| (at, pieces.values[position].clone())));
                    place.is_err()
                });
            }
        }
    }
    Ok(found)
}
