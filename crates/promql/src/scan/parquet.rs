//! A part of a scan: a selector's samples as Parquet, each as a remote read for a range gives it.

use bytes::Bytes;
use futures::TryStreamExt;
use serde_json::{Value, json};
use treering_core::{
    Key, KeyRange, KeySet, METRIC_NAME, Matcher, Query, Result, Signal, budget::give_way, wire,
};
use treering_engine::Shard;
use treering_eval::json::push_labels;
use treering_metrics::{self as metrics, Histogram, Needs};
use treering_scan::{self as scan, Census, Lump, Page, Part, Reply, json_number, page_bytes};
use treering_segments::{
    histogram::{CounterResetHint, Span},
    identity::Hasher,
    is_stale,
};

use super::{RawSeries, Task, sparse_pairs};
use crate::replica_list;

/// What a sample takes as it is read and in a page, and each bucket of a histogram.
const SAMPLE_BYTES: usize = 64;
const BUCKET_BYTES: usize = 24;
/// No index counts samples, so a census decodes them. It stops after this many pages, to stay a short query.
const MOST_CENSUS_PAGES: u64 = 64;

/// The keys that a scan's selector can match, and its task as [`super::work`] takes it.
pub fn scan_task(query: &Query, task: scan::Task) -> Result<(KeySet, Bytes)> {
    let matchers = crate::selector(&task.selector, query.limits())?;
    Ok((metrics::selector_keys(query, &matchers), wire::encode(&Task::Parquet(task))))
}

/// A sample's group is its key.
pub async fn run(shard: &Shard, task: scan::Task) -> Result<Reply> {
    let query = &shard.query;
    query.expect(scan::PAGE_COST);
    let matchers = crate::selector(&task.selector, query.limits())?;
    let part = Part { keys: shard.keys.clone(), ..task.part };
    let keys = KeyRange::new(Key(*part.groups.start()), Key(*part.groups.end()));
    let shard = &shard.within(&KeySet::from_iter([keys]));
    if !part.is_measured {
        return cut(shard, &matchers, part).await.map(Reply::Parts);
    }
    let before_ms = part.time.start.plus_nanos(-1).millis();
    let last_ms = part.time.end.plus_nanos(-1).millis();
    let mut all = sparse_pairs::read_window(shard, &matchers, before_ms, last_ms).await?;
    if !replica_list::is_asked_for(&matchers) {
        replica_list::hide(&mut all, |series| &mut series.labels);
    }
    let mut page = Page::new(query, task.columns);
    for series in all {
        add_series(&mut page, &series);
        query.release(series.memory_bytes());
        page.charge()?;
        give_way().await;
    }
    Ok(Reply::Page(page.finish().await?))
}

async fn cut(shard: &Shard, matchers: &[Matcher], part: Part) -> Result<Vec<Part>> {
    let query = &shard.query;
    let time = part.time;
    let mut census = Census::new(query, Signal::Metrics, part);
    let mut hasher = Hasher::new(query.tenant().as_str());
    let mut parts = metrics::select(shard, matchers, time, Needs::default()).await?;
    while let Some(part) = parts.try_next().await? {
        let mut reader = part.read();
        while let Some(series) = reader.next().await? {
            let labels = series.labels.packed();
            let key = hasher.identify(labels, query.key_scheme()).key;
            let each = series.replicas().map(|replica| {
                let buckets = replica.histograms.iter().map(|histogram| {
                    histogram.positive_buckets.len() + histogram.negative_buckets.len()
                });
                let samples = replica.times.len() + replica.histograms.len();
                SAMPLE_BYTES * samples + BUCKET_BYTES * buckets.sum::<usize>()
            });
            let bytes = 2 * labels.len() + each.max().unwrap_or_default();
            census.add(Lump { groups: key.0..=key.0, time, bytes: bytes as u64 })?;
            if census.bytes() > MOST_CENSUS_PAGES * page_bytes(query) {
                return Ok(census.into_rough_parts());
            }
        }
    }
    Ok(census.into_pages(page_bytes(query)))
}

/// Stale markers are left out, since a sum over them would be NaN.
fn add_series(page: &mut Page, series: &RawSeries) {
    let [time, name, labels, value, histogram] = page.columns() else {
        unreachable!("a sample's columns")
    };
    let name_text = name.keep(|out| out.extend(series.labels.get(METRIC_NAME)));
    let others = series.labels.retain(|label| label != METRIC_NAME);
    let labels_text = labels.keep(|out| push_labels(out, others.iter()));
    let mut begin_row = |millis| {
        time.integer(millis);
        name.repeat(&name_text);
        labels.repeat(&labels_text);
    };
    for &(millis, float) in series.floats.iter().filter(|sample| !is_stale(sample.1)) {
        begin_row(millis);
        value.float(float);
        histogram.null();
    }
    for (millis, stored) in series.histograms.iter().filter(|sample| !sample.1.is_stale()) {
        begin_row(*millis);
        value.null();
        histogram.write(|out| out.push_str(&histogram_json(stored).to_string()));
    }
}

/// Each bucket is its index and its own count.
fn histogram_json(histogram: &Histogram) -> Value {
    let buckets = |spans: &[Span], counts: &[f64]| {
        let mut end = 0;
        let indexes = spans.iter().flat_map(|span| {
            let first = end + i64::from(span.offset);
            end = first + i64::from(span.length);
            first..end
        });
        Value::from_iter(
            indexes.zip(counts).map(|(index, &count)| json!([index, json_number(count)])),
        )
    };
    json!({
        "count": json_number(histogram.count),
        "sum": json_number(histogram.sum),
        "schema": histogram.schema,
        "is_gauge": histogram.counter_reset_hint == CounterResetHint::Gauge,
        "zero_threshold": json_number(histogram.zero_threshold),
        "zero_count": json_number(histogram.zero_count),
        "positive": buckets(&histogram.positive_spans, &histogram.positive_buckets),
        "negative": buckets(&histogram.negative_spans, &histogram.negative_buckets),
        "custom_values": Value::from_iter(histogram.custom_values.iter().copied().map(json_number)),
    })
}
