//! Exemplars and metric metadata, which are stored as log lines of internal tenants.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Write,
    sync::Arc,
};

use axum::Extension;
use futures::{TryFutureExt, future::try_join_all};
use serde_json::json;
use treering_core::{
    Confinement, Error, Labels, Matcher, Result, TimeRange, Timestamp,
    internal::{EXEMPLARS, Exemplar, METADATA, METADATA_LOOKBACK, Metadata},
};
use treering_eval::{
    json::{push_labels, push_list, push_string, push_time},
    text::push_float,
};
use treering_metrics::ReplicaLabels;

use super::{
    Call,
    reply::{Failure, Reply},
};
use crate::syntax::Expr;

/// Prometheus keeps this many exemplars in all.
const MAX_EXEMPLARS: usize = 100_000;
/// An exemplar without a time takes that of each replica's scrape, by each replica's clock.
const REPLICA_SKEW_NANOS: i64 = 200_000_000_000;
/// Each gateway stores the same metadata again and again, so it is read about this many lines at a time.
const METADATA_PAGE_LINES: usize = 32 << 10;
/// What the names of a family's series add to the name under which its metadata may be sent.
const SUFFIXES: [&str; 5] = ["", "_total", "_count", "_bucket", "_info"];
const BYTES_PER_LINE: usize = 64;

/// The labels that tell HA replicas apart, as an extension of requests. Unlike a series, a stored
/// exemplar does not list its own.
#[derive(Clone, Default)]
pub struct ReplicaNames(Arc<str>);

impl ReplicaNames {
    pub fn new(names: &[String]) -> Self {
        Self(names.join(",").into())
    }
}

/// The exemplars of series that are not stored, as an extension of requests.
#[async_trait::async_trait]
pub trait DerivedExemplars: Send + Sync {
    async fn within(
        &self,
        query: &treering_core::Query,
        selector: &[Matcher],
        time: TimeRange,
    ) -> Result<Vec<(Timestamp, Exemplar)>>;
}

impl Call {
    /// Every matching line, or an error if there are more than `most`.
    async fn lines(
        &self,
        purpose: &str,
        matchers: Vec<Matcher>,
        time: TimeRange,
        most: usize,
    ) -> Result<Vec<(Labels, Timestamp, String)>> {
        let query = self.query.internal(purpose);
        let lines = treering_logql::lines(&*self.backend, &query, matchers, time, most + 1).await?;
        if lines.len() > most {
            return Err(Error::Limit(format!(
                "the query matches more than {most} {purpose} records"
            )));
        }
        Ok(lines)
    }

    /// The distinct lines of metadata in a time, of the whole tenant: they have no labels to be confined by.
    async fn metadata_lines(&self, mut time: TimeRange) -> Result<BTreeSet<String>> {
        let mut distinct = BTreeSet::new();
        let mut most = METADATA_PAGE_LINES;
        loop {
            let query = self.query.for_task().internal(METADATA).confined(Confinement::default());
            let page =
                treering_logql::lines(&*self.backend, &query, Metadata::matchers(), time, most);
            let page = page.await?;
            let oldest = page.iter().map(|line| line.1).min().filter(|_| page.len() >= most);
            for (_, _, line) in page {
                let bytes = line.len() + BYTES_PER_LINE;
                if distinct.insert(line) {
                    self.query.charge(bytes)?;
                }
            }
            // The page may have ended among the lines of its oldest time.
            match oldest.map(|oldest| oldest.plus_nanos(1)) {
                None => return Ok(distinct),
                Some(end) if end == time.end => most *= 2,
                Some(end) => time.end = end,
            }
        }
    }
}

pub(super) async fn metadata(call: Call) -> Result<Reply, Failure> {
    // A negative limit is none.
    let limit = |name| {
        let limit = call.params.number::<i64>(name)?.and_then(|limit| limit.try_into().ok());
        Ok::<usize, Error>(limit.unwrap_or(usize::MAX))
    };
    let per_metric =
        Some(limit("limit_per_metric")?).filter(|&most| most > 0).unwrap_or(usize::MAX);
    let most_metrics = limit("limit")?;
    let wanted = call.params.get("metric");
    let since = call.backend.now().plus_nanos(-(METADATA_LOOKBACK.as_nanos() as i64));
    let time = TimeRange::new(since, Timestamp::MAX);
    let lines = call.metadata_lines(time).await?;
    call.query.charge(lines.len() * size_of::<Metadata>())?;
    let mut all = Vec::from_iter(lines.iter().filter_map(|line| Metadata::from_line(line)));
    all.retain(|entry| wanted.is_none_or(|wanted| wanted == entry.metric));
    if !call.query.confinement().is_none() {
        let names =
            super::metric_names(&*call.backend, &call.query, vec![vec![]], time, usize::MAX);
        let names = BTreeSet::from_iter(names.await?);
        let is_seen =
            |family: &str| SUFFIXES.iter().any(|end| names.contains(&format!("{family}{end}")));
        all.retain(|entry| is_seen(entry.metric));
    }
    all.sort_unstable();
    all.dedup();
    let mut reply = Reply::new();
    let out = &mut reply.body;
    let mut counted = 0;
    out.push('{');
    for (index, of_metric) in
        all.chunk_by(|a, b| a.metric == b.metric).take(most_metrics).enumerate()
    {
        out.push_str(if index > 0 { "," } else { "" });
        push_string(out, of_metric[0].metric);
        push_list(out, [":[", "]"], of_metric.iter().take(per_metric), |out, entry| {
            _ = write!(
                out,
                "{}",
                json!({ "type": entry.kind, "help": entry.help, "unit": entry.unit })
            );
        });
        call.query.charge(out.len() - std::mem::replace(&mut counted, out.len()))?;
        tokio::task::coop::consume_budget().await;
    }
    out.push('}');
    Ok(reply)
}

pub(super) async fn exemplars(
    names: Option<Extension<ReplicaNames>>,
    derived: Option<Extension<Arc<dyn DerivedExemplars>>>,
    call: Call,
) -> Result<Reply, Failure> {
    let expr = call.expression()?;
    let time = call.time_range()?;
    if time == TimeRange::EMPTY {
        return Err(super::invalid("end", "end timestamp must not be before start time").into());
    }
    let Extension(ReplicaNames(names)) = names.unwrap_or_default();
    let replica_labels = ReplicaLabels::of(&names);
    let mut reads = Vec::new();
    for selector in expr.walk().filter_map(Expr::selector) {
        let merges = !replica_labels.are_named_in(&selector.matchers);
        let matchers = Exemplar::matchers(&selector.matchers)?;
        let lines = call.lines(EXEMPLARS, matchers, time, MAX_EXEMPLARS);
        reads.push(lines.map_ok(move |lines| (lines, merges)));
    }
    // Two selectors may match one series, and a set drops the repeats.
    let mut copies = BTreeMap::<_, BTreeSet<_>>::new();
    for (lines, merges) in try_join_all(reads).await? {
        for (stream, time, line) in lines {
            if let Some(Exemplar { series, labels, value }) = Exemplar::from_line(&stream, &line) {
                let shown =
                    series.iter().filter(|label| !merges || !replica_labels.contains(label.0));
                let exemplar = (Labels::from_sorted(shown), labels, value.to_bits());
                copies.entry(exemplar).or_default().insert((series, time));
            }
        }
    }
    let mut by_series = BTreeMap::<_, BTreeSet<_>>::new();
    for ((series, labels, bits), copies) in copies {
        let times = once_for_all_replicas(copies).into_iter();
        by_series.entry(series).or_default().extend(times.map(|time| (time, labels.clone(), bits)));
    }
    if let Some(Extension(derived)) = derived {
        for selector in Vec::from_iter(expr.walk().filter_map(Expr::selector)) {
            for (time, exemplar) in derived.within(&call.query, &selector.matchers, time).await? {
                let Exemplar { series, labels, value } = exemplar;
                by_series.entry(series).or_default().insert((time, labels, value.to_bits()));
            }
        }
    }
    let mut reply = Reply::new();
    push_list(&mut reply.body, ["[", "]"], by_series, |out, (series, exemplars)| {
        out.push_str("{\"seriesLabels\":");
        push_labels(out, series.iter());
        push_list(out, [",\"exemplars\":[", "]}"], exemplars, |out, (time, labels, bits)| {
            out.push_str("{\"labels\":");
            push_labels(out, labels.iter());
            out.push_str(",\"value\":\"");
            push_float(out, f64::from_bits(bits));
            out.push_str("\",\"timestamp\":");
            push_time(out, time.millis());
            out.push('}');
        });
    });
    Ok(reply)
}

/// The times of one exemplar: all of the first replica's, and those of the others that fill gaps.
fn once_for_all_replicas(copies: BTreeSet<(Labels, Timestamp)>) -> BTreeSet<Timestamp> {
    let mut kept = BTreeSet::new();
    for replica in Vec::from_iter(copies).chunk_by(|a, b| a.0 == b.0) {
        let is_new = |time: &Timestamp| {
            let near = time.plus_nanos(-REPLICA_SKEW_NANOS)..=time.plus_nanos(REPLICA_SKEW_NANOS);
            kept.range(near).next().is_none()
        };
        let new: Vec<_> = replica.iter().map(|copy| copy.1).filter(is_new).collect();
        kept.extend(new);
    }
    kept
}
