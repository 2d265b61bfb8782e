//! Standing sums: an aggregate of many series that is graphed in several phases is kept for every second.
//!
//! The result cache has an entry for each step and phase, so clients that do not round their times each
//! read the same samples again. Here those are read once, and a graph of any phase and length picks
//! its steps from [`Block`]s of seconds. The plain evaluation computes the seconds, and writes and
//! deletions void them as they void cached steps. `journal/standing-sums.md` has the figures.

mod blocks;
mod recuts;
mod shape;

use bytes::Bytes;
use treering_core::{Error, Result, wire};
use treering_engine::Shard;
use treering_eval::Grid;
use treering_metrics::MAX_HOT_SPAN_MS;

use super::{Reduce, reuse::Columns};
use crate::notes::Notes;
use blocks::Reading;
pub use recuts::scatter_columns;
use shape::{Demand, Shape};

const SECOND_MS: i64 = 1000;
/// Between longer steps, too many seconds would be computed that nobody asks for.
const MAX_STEP_MS: i64 = 60 * SECOND_MS;
/// A longer graph is better served by the summaries in files.
const MAX_LENGTH_MS: i64 = 3 * 3600 * SECOND_MS;

impl Columns {
    /// Whether it is a graph of an aggregate whose steps lie on whole seconds, a few apart. Its steps must be alike.
    pub(super) fn may_stand(&self) -> bool {
        let ends = self.ends();
        self.reduce.aggregation().is_some()
            && ends.len > 1
            && ends.start % SECOND_MS == 0
            && ends.step % SECOND_MS == 0
            && ends.step <= MAX_STEP_MS
            && ends.end() - ends.start <= MAX_LENGTH_MS
            && self.scan.source.windows().width_ms <= MAX_HOT_SPAN_MS
    }
}

/// The reply of a task whose steps are alike, from standing sums if it has them or has earned them.
pub(super) async fn reply(shard: &Shard, task: Columns) -> Result<Bytes> {
    let Some(results) = shard.databases.results().filter(|_| task.may_stand()) else {
        return shard.reusing(task).await;
    };
    let ends = task.ends();
    let by_second = task.on(Grid { start: ends.start, step: SECOND_MS, len: 2 });
    let key = shard.question(&by_second);
    let shape = results.kept_or(key, Shape::default);
    match shape.note_ask(ends, results.capacity_bytes()) {
        Demand::Low => return shard.reusing(task).await,
        Demand::Unproven => {}
        Demand::Standing => {
            let reading =
                Reading { shard, results: &results, shape: &shape, key, task: &task, by_second };
            match reading.sums().await {
                Ok(Some(sums)) => {
                    shape.note_reply(&sums, ends);
                    return Ok(wire::encode(&(sums, Notes::default())));
                }
                // The trouble may lie in seconds that this task does not ask for.
                Ok(None) | Err(Error::Limit(_) | Error::Execution(_)) => shape.give_up(),
                Err(error) => return Err(error),
            }
        }
    }
    let reply = shard.reusing(task).await?;
    if let Some(sums) = plain_sums(&reply)? {
        shape.note_reply(&sums, ends);
    }
    Ok(reply)
}

/// A reply's aggregate, unless it has notes, which belong to no one step, or native histograms, which are large.
fn plain_sums(reply: &Bytes) -> Result<Option<Reduce>> {
    let (sums, notes): (Reduce, Notes) = wire::decode(reply)?;
    Ok((notes.is_empty() && !sums.has_histograms()).then_some(sums))
}
