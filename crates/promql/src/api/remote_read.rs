//! Prometheus's remote read, with replies of samples.

use std::{ops::RangeInclusive, sync::Arc};

use axum::{Extension, extract::State, http::header, response::IntoResponse};
use bytes::Bytes;
use prost::Message;
use treering_core::{
    Error, METRIC_NAME, MatchOp, Matcher, Overrides, Query, Result, Timestamp, re2::Tally,
};
use treering_engine::Backend;
use treering_eval::{Grid, Pacer};

use super::{lookup::MAX_SELECTORS, reply::Failure};
use crate::{
    Timing, replica_list,
    scan::{Extent, RawKind, RawSeries, Task},
    syntax::Edges,
};

const SAMPLES_REPLY: i32 = 0;
const OPERATORS: [MatchOp; 4] =
    [MatchOp::Equal, MatchOp::NotEqual, MatchOp::Regex, MatchOp::NotRegex];

#[derive(Message)]
struct ReadRequest {
    #[prost(message, repeated, tag = "1")]
    queries: Vec<ReadQuery>,
    #[prost(int32, repeated, tag = "2")]
    reply_types: Vec<i32>,
}

#[derive(Message)]
struct ReadQuery {
    #[prost(int64, tag = "1")]
    first_ms: i64,
    #[prost(int64, tag = "2")]
    last_ms: i64,
    #[prost(message, repeated, tag = "3")]
    matchers: Vec<LabelMatcher>,
    #[prost(message, optional, tag = "4")]
    hints: Option<ReadHints>,
}

#[derive(Message)]
struct ReadHints {
    /// The function or aggregation that takes the samples.
    #[prost(string, tag = "2")]
    function: String,
    /// The width of the range selector that the samples are for, or zero for an instant selector.
    #[prost(int64, tag = "7")]
    range_ms: i64,
}

#[derive(Message)]
struct LabelMatcher {
    #[prost(uint32, tag = "1")]
    operator: u32,
    #[prost(string, tag = "2")]
    name: String,
    #[prost(string, tag = "3")]
    value: String,
}

/// A `ReadResponse` of encoded results, or a `QueryResult` of encoded series.
#[derive(Message)]
struct List {
    #[prost(bytes = "vec", repeated, tag = "1")]
    items: Vec<Vec<u8>>,
}

#[derive(Message)]
struct Series {
    #[prost(message, repeated, tag = "1")]
    labels: Vec<Label>,
    #[prost(message, repeated, tag = "2")]
    samples: Vec<Sample>,
    #[prost(message, repeated, tag = "4")]
    histograms: Vec<Histogram>,
}

#[derive(Message)]
struct Label {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(string, tag = "2")]
    value: String,
}

#[derive(Message)]
struct Sample {
    // Otherwise -0 would be left out, as the default.
    #[prost(double, required, tag = "1")]
    value: f64,
    #[prost(int64, tag = "2")]
    millis: i64,
}

#[derive(Message)]
struct Histogram {
    #[prost(double, required, tag = "2")]
    count: f64,
    #[prost(double, required, tag = "3")]
    sum: f64,
    #[prost(sint32, tag = "4")]
    schema: i32,
    #[prost(double, tag = "5")]
    zero_threshold: f64,
    #[prost(double, required, tag = "7")]
    zero_count: f64,
    #[prost(message, repeated, tag = "8")]
    negative_spans: Vec<Span>,
    #[prost(double, repeated, tag = "10")]
    negative_counts: Vec<f64>,
    #[prost(message, repeated, tag = "11")]
    positive_spans: Vec<Span>,
    #[prost(double, repeated, tag = "13")]
    positive_counts: Vec<f64>,
    #[prost(int32, tag = "14")]
    hint: i32,
    #[prost(int64, tag = "15")]
    millis: i64,
    #[prost(double, repeated, tag = "16")]
    custom_values: Vec<f64>,
}

#[derive(Message)]
struct Span {
    #[prost(sint32, tag = "1")]
    offset: i32,
    #[prost(uint32, tag = "2")]
    length: u32,
}

pub(super) async fn read(
    State(backend): State<Arc<dyn Backend>>,
    Extension(query): Extension<Query>,
    overrides: Option<Extension<Overrides>>,
    body: Bytes,
) -> Result<impl IntoResponse, Failure> {
    let mut results = List::default();
    let mut patterns = Tally::default();
    let mut pacer = Pacer::default();
    for ReadQuery { first_ms, last_ms, matchers, hints } in decode(&body, &query)? {
        let compile = |LabelMatcher { operator, name, value }| {
            let operator =
                OPERATORS.get(operator as usize).ok_or_else(|| malformed("unknown matcher"))?;
            let matcher = Matcher::new(name, *operator, value)?;
            matcher.count_in(&mut patterns).map_err(Error::Invalid)?;
            Ok(matcher)
        };
        let matchers: Vec<_> = matchers.into_iter().map(compile).collect::<Result<_>>()?;
        if let Some(overrides) = &overrides {
            overrides.check_blocked(query.tenant(), |pattern| {
                is_blocked_by(pattern, &matchers, &query)
            })?;
        }
        let ReadHints { function, range_ms } = hints.unwrap_or_default();
        let is_range = range_ms > 0;
        let is_counter = matches!(&*function, "rate" | "irate" | "increase" | "resets");
        let kind = if is_counter { RawKind::Counter } else { RawKind::Unknown };
        let lookback = if is_range { 0 } else { Timing::instant(last_ms).lookback };
        let mut all =
            select(&*backend, &query, matchers, first_ms..=last_ms, lookback, kind).await?;
        all.sort_unstable_by(|a, b| a.labels.iter().cmp(b.labels.iter()));
        let mut result = List::default();
        for series in all {
            // Its encoded form is there twice, at each step to the reply.
            query.charge(series.memory_bytes() * 3 / 2)?;
            pacer.series(series.floats.len() + series.histograms.len()).await;
            result.items.push(encode(series));
        }
        results.items.push(result.encode_to_vec());
    }
    let plain = results.encode_to_vec();
    drop(results);
    let too_large = |_| Error::Limit("the reply would have over 4 GiB: ask for less".into());
    let headers =
        [(header::CONTENT_TYPE, "application/x-protobuf"), (header::CONTENT_ENCODING, "snappy")];
    Ok((headers, snap::raw::Encoder::new().compress_vec(&plain).map_err(too_large)?))
}

/// A remote read has no text, so a pattern is tried on both usual spellings of its selector.
fn is_blocked_by(pattern: &Matcher, matchers: &[Matcher], query: &Query) -> bool {
    if pattern.op() == MatchOp::Equal {
        let is_same = |blocked: Vec<Matcher>| {
            blocked.iter().all(|matcher| matchers.contains(matcher))
                && matchers.iter().all(|other| blocked.contains(other))
        };
        return crate::selector(pattern.value(), query.limits()).is_ok_and(is_same);
    }
    let name = matchers
        .iter()
        .find(|matcher| (matcher.name(), matcher.op()) == (METRIC_NAME, MatchOp::Equal));
    [None, name].into_iter().any(|name| {
        let others =
            matchers.iter().filter(|&matcher| Some(matcher) != name).map(Matcher::to_string);
        let name = name.map_or("", Matcher::value);
        let others = Vec::from_iter(others).join(",");
        pattern.matches(format!("{name}{{{others}}}").trim_end_matches("{}"))
    })
}

pub(super) async fn select(
    backend: &dyn Backend,
    query: &Query,
    matchers: Vec<Matcher>,
    millis: RangeInclusive<i64>,
    lookback: i64,
    kind: RawKind,
) -> Result<Vec<RawSeries>> {
    if millis.is_empty() {
        return Ok(Vec::new());
    }
    let [first, last] = [*millis.start(), *millis.end()]
        .map(|bound_ms| bound_ms.clamp(Timestamp::MIN.millis() + 1, Timestamp::MAX.millis() - 1));
    let ends = Grid { start: last, step: 1, len: 1 };
    let extent = Extent { ends, width: last - first + 1, edges: Edges::Plain, lookback };
    let weigh = |all: &mut Vec<RawSeries>| all.iter().map(RawSeries::memory_bytes).sum();
    let shows_lists = replica_list::is_asked_for(&matchers);
    let replies = Task::Raw(matchers, extent, kind).scatter(backend, query, weigh).await?;
    let mut all = Vec::from_iter(replies.into_iter().flatten());
    if !shows_lists {
        replica_list::hide(&mut all, |series| &mut series.labels);
    }
    Ok(all)
}

fn malformed(cause: impl std::fmt::Display) -> Error {
    Error::Invalid(format!("the body is not a remote read in protobuf and Snappy: {cause}"))
}

fn decode(body: &[u8], query: &Query) -> Result<Vec<ReadQuery>> {
    let length = snap::raw::decompress_len(body).map_err(malformed)?;
    let limit = query.limits().length_bytes;
    if length > limit {
        return Err(Error::Invalid(format!(
            "the read has {length} bytes, and the limit is {limit}"
        )));
    }
    let plain = snap::raw::Decoder::new().decompress_vec(body).map_err(malformed)?;
    let ReadRequest { queries, reply_types } = ReadRequest::decode(&*plain).map_err(malformed)?;
    if !reply_types.is_empty() && !reply_types.contains(&SAMPLES_REPLY) {
        return Err(Error::Invalid("only the response type SAMPLES is served".into()));
    } else if queries.len() > MAX_SELECTORS {
        return Err(Error::Invalid(format!("a read may have {MAX_SELECTORS} queries")));
    }
    Ok(queries)
}

fn encode(RawSeries { labels, floats, histograms }: RawSeries) -> Vec<u8> {
    let spans = |all: Vec<treering_metrics::Span>| {
        all.into_iter().map(|span| Span { offset: span.offset, length: span.length }).collect()
    };
    let histogram = |(millis, stored): (i64, treering_metrics::Histogram)| Histogram {
        count: stored.count,
        sum: stored.sum,
        schema: stored.schema,
        zero_threshold: stored.zero_threshold,
        zero_count: stored.zero_count,
        negative_spans: spans(stored.negative_spans),
        negative_counts: stored.negative_buckets,
        positive_spans: spans(stored.positive_spans),
        positive_counts: stored.positive_buckets,
        hint: stored.counter_reset_hint as i32,
        millis,
        custom_values: stored.custom_values,
    };
    let label = |(name, value): (&str, &str)| Label { name: name.into(), value: value.into() };
    let series = Series {
        labels: labels.iter().map(label).collect(),
        samples: floats.into_iter().map(|(millis, value)| Sample { value, millis }).collect(),
        histograms: histograms.into_iter().map(histogram).collect(),
    };
    series.encode_to_vec()
}
