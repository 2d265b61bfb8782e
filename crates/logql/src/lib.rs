//! LogQL and the Loki query API.
//!
//! A query is parsed (`syntax`) on the node that takes it. Its selectors and pipelines
//! (`pipeline`, `template`) are sent to the shards (`worker`), which return a limit's worth of
//! lines or partial aggregates (`panes`). `evaluate` finishes metric queries, and `api` replies.

mod api;
mod convert;
mod evaluate;
mod panes;
mod pipeline;
mod syntax;
mod template;
mod worker;

use treering_core::{Backend, Labels, Matcher, Query, Result, TimeRange, Timestamp};
use treering_logs::Order;

pub use self::{api::router, worker::work};
use self::{
    syntax::LogQuery,
    worker::{Entries, Source},
};

/// The newest `limit` stored lines of the matching streams, newest first, with their streams'
/// labels.
pub async fn lines(
    backend: &dyn Backend,
    query: &Query,
    matchers: Vec<Matcher>,
    time: TimeRange,
    limit: usize,
) -> Result<Vec<(Labels, Timestamp, String)>> {
    let logs = LogQuery { matchers, stages: Vec::new() };
    let task = Entries { logs, time, order: Order::NewestFirst, limit };
    let entries = task.fetch(Source { backend, query }).await?;
    Ok(entries.into_iter().map(|entry| (entry.stream, entry.time, entry.line)).collect())
}
