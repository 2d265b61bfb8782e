//! LogQL and the Loki query API.
//!
//! A query is parsed (`syntax`) on the node that takes it. Its selectors and pipelines
//! (`pipeline`) are sent to the shards (`worker`), which return a limit's worth of
//! lines or partial aggregates (`panes`). `evaluate` finishes metric queries, and `api` replies.

mod api;
mod deletion;
mod evaluate;
mod panes;
mod pipeline;
mod syntax;
mod worker;

use std::collections::BTreeSet;

use treering_core::{Error, Labels, Matcher, Query, QueryLimits, Result, TimeRange, Timestamp};
use treering_engine::Backend;
use treering_eval::{Column, Grid};
use treering_logs::Order;
use treering_template::convert;

pub use self::{
    api::{Permission, Tails, router},
    deletion::{reads_lines_of, subject},
    syntax::{compiled_bytes, parse_matchers},
    worker::{scan_task, work},
};
use self::{
    syntax::{Expr, LogQuery, Metric, RangeQuery},
    worker::{Entries, Shape, Source, Streams},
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

fn metric_query(text: &str, limits: &QueryLimits) -> Result<Metric> {
    match syntax::parse(text, limits)? {
        Expr::Metric(metric) => Ok(metric),
        Expr::Logs(_) => Err(Error::Invalid("the query gives lines, and not numbers".into())),
    }
}

pub fn check_metric_query(text: &str, limits: &QueryLimits) -> Result<()> {
    metric_query(text, limits).map(drop)
}

/// The streams that a metric query selects, and that have a line in `time`.
pub async fn streams_read(
    backend: &dyn Backend,
    query: &Query,
    text: &str,
    time: TimeRange,
) -> Result<BTreeSet<Labels>> {
    streams_of(backend, query, selectors(text, query.limits())?, time).await
}

/// The streams that pass any of the selectors, and that have a line in `time`.
pub async fn streams_of(
    backend: &dyn Backend,
    query: &Query,
    selectors: Vec<Vec<Matcher>>,
    time: TimeRange,
) -> Result<BTreeSet<Labels>> {
    Streams { selectors, time, shape: Shape::Whole }.fetch(Source { backend, query }).await
}

/// The matchers of each of a metric query's selectors.
pub fn selectors(text: &str, limits: &QueryLimits) -> Result<Vec<Vec<Matcher>>> {
    Ok(ranges(text, limits)?.into_iter().map(|range| range.logs.matchers).collect())
}

fn ranges(text: &str, limits: &QueryLimits) -> Result<Vec<RangeQuery>> {
    let mut unseen = vec![metric_query(text, limits)?];
    let mut ranges = Vec::new();
    while let Some(metric) = unseen.pop() {
        match metric {
            Metric::Scalar(_) | Metric::Vector(_) => {}
            Metric::Range(range) => ranges.push(range),
            Metric::Aggregate { operand, .. } | Metric::LabelReplace(operand, _) => {
                unseen.push(*operand);
            }
            Metric::Binary { operands, .. } => unseen.extend(*operands),
        }
    }
    Ok(ranges)
}

/// The series of a metric query at each step.
pub async fn steps(
    backend: &dyn Backend,
    query: &Query,
    text: &str,
    grid: Grid,
) -> Result<Vec<Vec<(Labels, f64)>>> {
    let metric = match metric_query(text, query.limits())? {
        Metric::Scalar(value) => return Ok(vec![vec![(Labels::default(), value)]; grid.len]),
        metric => metric,
    };
    let all = evaluate::answer(Source { backend, query }, &metric, grid).await?;
    let at = |step| {
        let present = all.iter().filter(|series| series.values.has(step));
        present.map(|series| (series.labels.clone(), series.values[step])).collect()
    };
    Ok((0..grid.len).map(at).collect())
}
