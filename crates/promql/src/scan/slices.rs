//! Evaluates a graph of many days a slice of its steps at a time, if its series are too long to hold.
//!
//! A series is decoded whole, and a year of one takes tens of megabytes wherever no summary serves. All
//! steps are tried at once first, since each slice finds its series again and waits for the store.

use bytes::Bytes;
use treering_core::{Charge, Query, Result, wire};
use treering_engine::{
    Shard,
    results::{Piece, Stepped},
};

use super::{Reduce, columns, reuse::Columns};
use crate::notes::Notes;

/// If a slice this short does not fit, the cause is the number of series and not their length.
const SHORTEST_SLICE_MS: i64 = 4 * 86_400_000;
/// After a slice that did not fit, the next are shorter by this factor.
const SHORTER_BY: i64 = 4;

pub async fn compute(shard: &Shard, task: Columns) -> Result<Bytes> {
    let steps = task.steps();
    let step_ms = task.ends().step;
    let mut length = steps.end - steps.start;
    if (length - 1) * step_ms <= SHORTEST_SLICE_MS {
        return columns(shard, task.scan, task.reduce).await;
    }
    let mut pieces = Vec::new();
    let mut held = Charge::new(&shard.query);
    let mut next = steps.start;
    while next < steps.end {
        let slice = next..steps.end.min(next + length);
        let Columns { scan, reduce } = task.at(slice.clone());
        let reply = columns(&shard.for_task(), scan, reduce).await;
        match reply {
            Ok(reply) if slice == steps => return Ok(reply),
            Ok(reply) => {
                // It is held encoded, and then decoded beside the whole.
                held.add(3 * reply.len())?;
                let kept = 0..(slice.end - slice.start) as usize;
                pieces.push(Piece { reply, kept, place: (slice.start - steps.start) as usize });
                next = slice.end;
            }
            Err(error)
                if Query::is_over_memory(&error) && (length - 1) * step_ms > SHORTEST_SLICE_MS =>
            {
                length = (length + SHORTER_BY - 1) / SHORTER_BY;
                Query::let_tasks_end().await;
            }
            Err(error) => return Err(error),
        }
    }
    let mut all_notes = Notes::default();
    let mut parts = Vec::new();
    for piece in &pieces {
        let (part, notes): (Reduce, Notes) = wire::decode(&piece.reply)?;
        all_notes.merge(notes);
        parts.push((part, piece));
    }
    let steps = task.ends().len;
    Ok(wire::encode(&(task.reduce.spliced(parts, steps), all_notes)))
}
