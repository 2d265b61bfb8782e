//! Looks up single samples, a block at a time, so that neither their series' lengths nor the spread
//! of their times decides what a look-up holds.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt, future::try_join_all, stream};
use tokio::sync::Semaphore;
use treering_core::{FileMeta, Files, KeySet, Result};

use super::unless_lost;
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

/// Visits the stored value of each of some rising points that has one, with the point's position,
/// older files first. What is missing or damaged is passed over.
pub async fn visit_points<V: Value>(
    files: &Files,
    list: &[FileMeta],
    points: &[(Id, i64)],
    budget: &FetchBudget,
    mut visit: impl FnMut(usize, V),
) -> Result<()> {
    let mut ids = Vec::from_iter(points.iter().map(|point| point.0));
    ids.dedup();
    let prefixes: KeySet = ids.iter().map(|&id| id.up_to(id)).collect();
    let opens = Segment::oldest_first::<V>(list, &prefixes).into_iter();
    let opens = opens.map(|file| Segment::open(files, file, &prefixes).map(unless_lost));
    let mut fetches = Vec::new();
    for segment in try_join_all(opens.collect::<Vec<_>>()).await?.into_iter().flatten() {
        let mut groups = Vec::<Vec<Block>>::new();
        segment.visit_blocks(&ids, |block, _| {
            if within(block, points).next().is_some() {
                match groups.last_mut() {
                    Some(group) if block.extent.offset - group[0].extent.offset < FETCH_BYTES => {
                        group.push(*block);
                    }
                    _ => groups.push(vec![*block]),
                }
            }
        });
        for blocks in groups {
            let fetched = Fetched::plan(&segment, blocks, Millis::ALL);
            fetches.push(find::<V>(fetched, points, budget).map(unless_lost).boxed());
        }
    }
    let mut replies = stream::iter(fetches).buffered(PARALLEL_FETCHES);
    while let Some(found) = replies.try_next().await? {
        found.into_iter().flatten().for_each(|(at, value)| visit(at, value));
    }
    Ok(())
}

/// The positions of the points that a block may hold.
fn within(block: &Block, points: &[(Id, i64)]) -> impl Iterator<Item = usize> {
    let start = points.partition_point(|point| point.0 < block.first_id);
    let end = points.partition_point(|point| point.0 <= block.last_id);
    (start..end).filter(move |&at| block.time.contains(points[at].1))
}

async fn find<V: Value>(
    mut fetched: Fetched,
    points: &[(Id, i64)],
    budget: &FetchBudget,
) -> Result<Vec<(usize, V)>> {
    let (first, last) = (fetched.blocks[0].extent, fetched.blocks[fetched.blocks.len() - 1].extent);
    let span = (last.offset - first.offset).saturating_add(last.length);
    let _held = budget.0.acquire_many(span.min(BUDGET_BYTES)).await;
    fetched.fetch().await?;
    let (mut found, blame) = (Vec::new(), |error| fetched.blame(error));
    for (position, block) in fetched.blocks.iter().enumerate() {
        // Nothing that is decoded is held while other look-ups run.
        treering_core::budget::give_way().await;
        let (mut opened, mut pieces, mut next) =
            (fetched.open::<V>(position)?, Pieces::default(), 0);
        let wanted = Vec::from_iter(within(block, points));
        for series in wanted.chunk_by(|&a, &b| points[a].0 == points[b].0) {
            if let Some(row) = opened.find(points[series[0]].0, &mut next).map_err(blame)? {
                pieces.clear();
                opened.append(row, &mut pieces).map_err(blame)?;
                let place =
                    |&at: &usize| Some((at, pieces.times.binary_search(&points[at].1).ok()?));
                found.extend(
                    series
                        .iter()
                        .filter_map(place)
                        .map(|(at, own)| (at, pieces.values[own].clone())),
                );
            }
        }
    }
    Ok(found)
}
