//! Exemplars and metric metadata, which are stored as log lines in annexes of the tenant.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use serde_json::json;
use treering_core::{
    Error, Labels, Matcher, Result, TimeRange, Timestamp,
    annex::{EXEMPLARS, Exemplar, METADATA, METADATA_LOOKBACK, Metadata},
};
use treering_eval::{
    http::now,
    json::{push_labels, push_list, push_time},
    text::push_float,
};

use super::{
    Call,
    reply::{Failure, Reply},
};
use crate::syntax::Expr;

/// Prometheus keeps this many exemplars in all.
const MAX_EXEMPLARS: usize = 100_000;
const MAX_METADATA_LINES: usize = 2_000_000;

impl Call {
    /// Every matching line, or an error if there are more than `most`.
    async fn lines(
        &self,
        annex: &str,
        matchers: Vec<Matcher>,
        time: TimeRange,
        most: usize,
    ) -> Result<Vec<(Labels, Timestamp, String)>> {
        let query = self.query.annex(annex);
        let lines = treering_logql::lines(&*self.backend, &query, matchers, time, most + 1).await?;
        if lines.len() > most {
            return Err(Error::Limit(format!(
                "the query matches more than {most} {annex} records"
            )));
        }
        Ok(lines)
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
    let (most_metrics, wanted) = (limit("limit")?, call.params.get("metric"));
    let since = now().plus_nanos(-(METADATA_LOOKBACK.as_nanos() as i64));
    let time = TimeRange::new(since, Timestamp::MAX);
    let lines = call.lines(METADATA, Metadata::matchers(), time, MAX_METADATA_LINES).await?;
    let distinct: BTreeSet<_> =
        lines.iter().filter_map(|line| Metadata::from_line(&line.2)).collect();
    let mut metrics = BTreeMap::<&str, Vec<_>>::new();
    for Metadata { metric, kind, help, unit } in distinct {
        let fits =
            metrics.get(metric).map_or(metrics.len() < most_metrics, |own| own.len() < per_metric);
        if fits && wanted.is_none_or(|wanted| wanted == metric) {
            metrics
                .entry(metric)
                .or_default()
                .push(json!({ "type": kind, "help": help, "unit": unit }));
        }
    }
    Ok(Reply::of(&metrics))
}

pub(super) async fn exemplars(call: Call) -> Result<Reply, Failure> {
    let (expr, time) = (call.expression()?, call.time_range()?);
    let mut reads = Vec::new();
    for selector in expr.walk().filter_map(Expr::selector) {
        reads.push(call.lines(
            EXEMPLARS,
            Exemplar::matchers(&selector.matchers)?,
            time,
            MAX_EXEMPLARS,
        ));
    }
    // Two selectors may match one series, and a set drops the repeats.
    let mut by_series = BTreeMap::<_, BTreeSet<_>>::new();
    for (stream, time, line) in try_join_all(reads).await?.into_iter().flatten() {
        if let Some(Exemplar { series, labels, value }) = Exemplar::from_line(&stream, &line) {
            by_series.entry(series).or_default().insert((time, labels, value.to_bits()));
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
