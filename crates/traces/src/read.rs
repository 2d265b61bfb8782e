//! The read side: look-ups by id, searches, and tag listings over one shard.

mod count;
mod gather;
mod hits;
mod projected;
mod search;
mod spans;
mod stored;
mod tags;

pub(crate) use count::count_distinct;
pub(crate) use hits::{Hits, Newest};
use opentelemetry_proto::tonic::trace::v1::ResourceSpans;
pub use search::{Search, Unit};
pub use spans::Spans;
use treering_core::{Charge, Key, Query, Result, Shard, Signal, Snapshot, TimeRange, wire};

use crate::{
    Field, TraceId,
    otlp::assemble::assemble,
    rows::Rows,
    summary::{INDEX, SEGMENT},
    wanted::Wanted,
};

/// About how much larger a span is as OTLP structures than as a row.
const OTLP_GROWTH: usize = 8;

/// Reads the spans of one shard.
#[derive(Clone)]
pub struct Reader {
    shard: Shard,
}

impl Reader {
    pub fn new(shard: Shard) -> Self {
        Self { shard }
    }

    /// Every span of each trace, in the order of `ids`. Empty if absent or outside the shard.
    pub async fn traces(&self, ids: &[TraceId]) -> Result<Vec<Vec<ResourceSpans>>> {
        let (mut all, mut charge) = (Rows::default(), Charge::new(self.query()));
        for hits in self.gather_ids(ids).await? {
            hits.expand(&hits.rows, &mut all, &mut charge)?;
            tokio::task::yield_now().await;
        }
        all.sort_and_drop_repeats();
        // The reply lives until the query ends.
        self.query()
            .charge(OTLP_GROWTH * all.rows.iter().map(|row| row.length as usize).sum::<usize>())?;
        let trace_of = |row: &crate::rows::Row| all.span(row).header.trace_id;
        let each = ids.iter().map(|id| {
            let wanted = *id;
            let rows = &all.rows[all.rows.partition_point(|row| trace_of(row) < wanted)..];
            assemble(&all, &rows[..rows.partition_point(|row| trace_of(row) == wanted)])
        });
        Ok(each.collect())
    }

    /// Every span of these traces, as columns.
    pub async fn trace_columns(&self, ids: &[TraceId], fields: &[Field]) -> Result<Spans> {
        Spans::collect(self.query(), &self.gather_ids(ids).await?, fields)
    }

    fn query(&self) -> &Query {
        &self.shard.query
    }

    fn key(&self, id: &TraceId) -> Key {
        Key::trace(self.query().tenant().seed(), id)
    }
}

async fn snapshots(shard: &Shard, time: TimeRange, wanted: &Wanted) -> Result<Vec<Snapshot>> {
    let snapshots = shard.snapshots(Signal::Traces, time, wire::encode(wanted)).await?;
    for Snapshot { files, list, .. } in &snapshots {
        files.check_kinds(list, &[SEGMENT, INDEX])?;
    }
    Ok(snapshots)
}
