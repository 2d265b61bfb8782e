//! The read side: look-ups by id, searches, and tag listings over one shard.

mod count;
mod counted;
mod extract;
mod gather;
mod hits;
mod long;
mod prune;
mod search;
mod spans;
mod split;
mod tags;
mod ties;
mod unit;
mod visible;

pub(crate) use self::visible::may_write;
mod whole;

use std::sync::Arc;

use bytes::Bytes;
pub(crate) use count::count_distinct;
pub use counted::Steps;
pub(crate) use extract::{Detail, Extract, Wish, extract_as, name_traces};
pub(crate) use gather::{locate_blocks, locate_files, stored_spans};
pub(crate) use hits::{Hits, Newest};
use prost::encoding::message;
pub use search::Search;
pub use spans::Spans;
use treering_core::{Charge, Key, Query, Result, Selection, Signal, TimeRange, wire};
use treering_engine::{Shard, Snapshot};
pub use unit::Unit;
pub use whole::{BlockSize, Entries, WholeSpan, WholeSpans};

use self::spans::{Grouping, Order};
use crate::{
    Field, Filter, TraceId,
    head::{Answer, Wanted, ask},
    otlp::assemble::{assemble, sort_by_origin},
    rows::{Row, Rows, Shared},
    summary::KINDS,
};

/// As OTLP's structures a span is many times its size, so only this many are held at once, or
/// about this many bytes. A resource with more is repeated.
const ASSEMBLED_SPANS: usize = 2048;
const ASSEMBLED_BYTES: usize = 2 << 20;

/// Reads the spans of one shard.
#[derive(Clone)]
pub struct Reader {
    shard: Shard,
    /// Every plan, listing and look-up by id leaves out the spans that fail this.
    visible: Arc<Filter>,
    /// The traces that it gathers are known to start no span outside this.
    reach: TimeRange,
    /// Makes the reader's units take turns to [settle](Self::settle) many ties.
    large_batch: Arc<tokio::sync::Mutex<()>>,
}

impl Reader {
    pub fn new(shard: Shard) -> Self {
        let visible = visible::visible_to(&shard.query).into();
        Self { shard, visible, reach: TimeRange::ALL, large_batch: Arc::default() }
    }

    /// Each trace as an encoded `TracesData`, in the order of `ids`. Empty if it is absent or
    /// outside the shard.
    pub async fn traces(&self, ids: &[TraceId]) -> Result<Vec<Bytes>> {
        let mut all = Rows::default();
        let mut charge = Charge::new(self.query());
        for hits in self.gather(self.keys(ids), TimeRange::ALL, Detail::Whole).await? {
            hits.expand(&hits.rows, &mut all, &mut charge)?;
            tokio::task::yield_now().await;
        }
        all.sort_and_drop_repeats();
        let trace_of = |row: &Row| all.span(row).header.trace_id;
        let mut traces = Vec::new();
        for id in ids {
            let rows = &all.rows[all.rows.partition_point(|row| trace_of(row) < *id)..];
            let mut rows = rows[..rows.partition_point(|row| trace_of(row) == *id)].to_vec();
            let mut out = Vec::new();
            sort_by_origin(&all.catalog, &mut rows);
            let mut spans = 0;
            let mut bytes = 0;
            let mut last = None;
            let is_enough = |row: &Row| {
                let Shared { resource, scope, layout } = row.shared;
                spans += 1;
                bytes += row.length as usize + all.catalog.layout(layout).len();
                if last.replace((resource, scope)).is_some_and(|last| last != (resource, scope)) {
                    bytes += all.catalog.origin_bytes(resource) + all.catalog.origin_bytes(scope);
                }
                let is_enough = spans >= ASSEMBLED_SPANS || bytes >= ASSEMBLED_BYTES;
                if is_enough {
                    spans = 0;
                    bytes = 0;
                }
                is_enough
            };
            for rows in rows.split_inclusive(is_enough) {
                let before = out.len();
                assemble(&all, rows)
                    .iter()
                    .for_each(|resource_spans| message::encode(1, resource_spans, &mut out));
                // The reply lives until the task ends.
                self.query().charge(out.len() - before)?;
                tokio::task::yield_now().await;
            }
            traces.push(out.into());
        }
        Ok(traces)
    }

    /// Every span of these traces, as columns.
    pub async fn trace_columns(&self, ids: &[TraceId], fields: &[Field]) -> Result<Spans> {
        let mut spans = self.whole_traces(self.keys(ids), &Filter::All, fields).await?;
        // Two ids can share a key.
        let wanted: foldhash::HashSet<_> = ids.iter().collect();
        spans.traces.retain(|(id, _)| wanted.contains(id));
        Ok(spans)
    }

    /// The spans of these traces: at least those that pass `needed`.
    async fn whole_traces(
        &self,
        keys: Vec<Key>,
        needed: &Filter,
        fields: &[Field],
    ) -> Result<Spans> {
        let all = self.gather_passing(keys, needed, fields).await?;
        let mut order = Order::of(self.query(), &all, Grouping::ByTrace)?;
        if !order.unsettled.is_empty() {
            // A span may be a repeat. Its trace is read again, with all content.
            let keys = std::mem::take(&mut order.unsettled);
            drop(order);
            let read_whole = |keys| self.gather(keys, TimeRange::ALL, Detail::Whole);
            return self.settle(all, keys, fields, read_whole).await;
        }
        tokio::task::yield_now().await;
        Spans::arrange(self.query(), &all, order, fields).await
    }

    fn query(&self) -> &Query {
        &self.shard.query
    }

    fn keys(&self, ids: &[TraceId]) -> Vec<Key> {
        let seed = self.query().tenant().seed();
        ids.iter().map(|id| Key::trace(seed, id)).collect()
    }
}

/// Each database's files, and its head's answer.
async fn snapshots(
    shard: &Shard,
    time: TimeRange,
    wanted: &Wanted,
) -> Result<Vec<(Snapshot, Answer)>> {
    let tenant = shard.query.tenant().clone();
    let keys = shard.keys.clone();
    let selection =
        Selection { signal: Signal::Traces, tenant, keys, time, filter: wire::encode(wanted) };
    let mut all = Vec::new();
    for mut snapshot in shard.databases.snapshots(&shard.query, selection.clone()).await? {
        snapshot.files.check_kinds(&snapshot.list, &KINDS)?;
        let selection = Selection {
            keys: selection.keys.without(&snapshot.erased.traces()),
            ..selection.clone()
        };
        let answer = ask(&mut snapshot, &selection, wanted, &shard.query).await?;
        all.push((snapshot, answer));
    }
    Ok(all)
}
