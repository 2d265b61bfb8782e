//! Reads the last samples of a few series, which an opening did not meet in the newest files.

use foldhash::HashMap;
use treering_core::{FileMeta, KeySet, Result, budget::give_way};
use treering_files::Files;

use super::in_window;
use crate::{
    Histogram,
    codec::{Opened, Value},
    histogram::Flat,
    id::Id,
    is_stale,
    samples::{Millis, Pieces},
    segment::{Fetched, Segment},
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct LastSample {
    pub time_ms: i64,
    pub is_marker: bool,
}

/// The last sample of each of some rising ids that has one within `window`.
pub async fn last_samples(
    files: &Files,
    list: &[FileMeta],
    ids: &[Id],
    window: Millis,
) -> Result<HashMap<Id, LastSample>> {
    let (floats, histograms) = futures::try_join!(
        last_of_blocks::<f64>(files, list, ids, window, |&float| is_stale(float)),
        last_of_blocks::<Flat>(files, list, ids, window, |flat| Histogram::is_flat_stale(flat)),
    )?;
    let mut found = [floats, histograms].concat();
    found.sort_unstable();
    Ok(found.into_iter().collect())
}

/// Each id's last sample in each block that has it. One block is held at a time.
async fn last_of_blocks<V: Value>(
    files: &Files,
    list: &[FileMeta],
    ids: &[Id],
    window: Millis,
    is_marker: fn(&V) -> bool,
) -> Result<Vec<(Id, LastSample)>> {
    let prefixes: KeySet = ids.iter().map(|&id| id.up_to(id)).collect();
    let mut found = Vec::new();
    let mut pieces = Pieces::<V>::default();
    for segment in Segment::open_all::<V>(files, in_window(list, window), &prefixes).await? {
        let mut blocks = Vec::new();
        segment.visit_blocks(ids, |block, held| blocks.push((*block, held.to_vec())));
        blocks.retain(|(block, _)| block.time.range().overlaps(window.range()));
        for (block, held) in blocks {
            let mut fetched = Fetched::plan(&segment, vec![block], Millis::ALL);
            fetched.fetch().await?;
            give_way().await;
            let blame = |error| fetched.blame(error);
            let mut opened = fetched.open::<V>(0)?;
            let mut next = 0;
            for id in held {
                let Some(row) = opened.find(id, &mut next).map_err(blame)? else { continue };
                pieces.clear();
                opened.append(row, &mut pieces).map_err(blame)?;
                let last = pieces.times.last().zip(pieces.values.last());
                found.extend(last.map(|(&time_ms, value)| {
                    (id, LastSample { time_ms, is_marker: is_marker(value) })
                }));
            }
        }
    }
    Ok(found)
}
