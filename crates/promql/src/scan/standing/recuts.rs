//! Leaves the past of a graph with the workers that have kept it, when a cutover has split their ranges.
//!
//! Kept steps are sums over all of a shard's keys, so the pieces of a range could not use them, and each
//! piece would read the old files whole. A step whose window reaches across the cutover goes with the
//! later ones, since a rate needs each series' samples from both sides.

use bytes::Bytes;
use futures::future::try_join_all;
use itertools::Itertools;
use treering_core::{Query, Result};
use treering_engine::{
    Backend,
    results::{Piece, Stepped},
};

use crate::{
    notes::Notes,
    scan::{Reduce, Scan, Task, reuse::Columns},
};

/// Has the shards fill an empty result. The replies are partial results for all steps.
pub async fn scatter_columns(
    backend: &dyn Backend,
    query: &Query,
    scan: Scan,
    reduce: Reduce,
) -> Result<Vec<(Reduce, Notes)>> {
    let mut whole = Columns { scan, reduce };
    let recuts = match whole.steps_are_alike() && whole.may_stand() {
        true => backend.recuts(&whole.clone().into_task().scope(query)),
        false => Vec::new(),
    };
    if recuts.is_empty() {
        let weigh = |reply: &mut (Reduce, Notes)| reply.0.weigh();
        return whole.into_task().scatter(backend, query, weigh).await;
    }
    let ends = whole.ends();
    let steps_before = |time_ms| ends.times().take_while(|&end_ms| end_ms < time_ms).count();
    let cuts = recuts.into_iter().map(|time| steps_before(time.millis()));
    let edges = [0].into_iter().chain(cuts).chain([ends.len]).dedup();
    let whole = &whole;
    let parts = edges.tuple_windows().map(|(first, end)| async move {
        let numbers = whole.steps().start + first as i64..whole.steps().start + end as i64;
        let piece = Piece { reply: Bytes::new(), kept: 0..end - first, place: first };
        let widen = |(partial, _): &mut (Reduce, Notes)| {
            let narrow = std::mem::take(partial);
            *partial = whole.reduce.clone().spliced(vec![(narrow, &piece)], ends.len);
            partial.weigh()
        };
        whole.at(numbers).into_task().scatter(backend, query, widen).await
    });
    Ok(try_join_all(Vec::from_iter(parts)).await?.into_iter().flatten().collect())
}

impl Columns {
    pub(in crate::scan) fn into_task(self) -> Task {
        Task::Columns(Box::new(self.scan), Box::new(self.reduce))
    }
}
