//! `status/tsdb`: which metrics and labels have the most series.

use std::cmp::Reverse;

use itertools::Itertools;
use serde_json::{Value, json};
use treering_core::{METRIC_NAME, Result, TimeRange, Timestamp};

use super::{
    Call, invalid,
    reply::{Failure, Reply},
};
use crate::scan::{Cardinality, Lookup, Task};

/// A series counts if it has a sample this recently, as in an instant query.
pub(super) const ACTIVE_MS: i64 = 300_000;
const DEFAULT_LIMIT: usize = 10;

pub(super) async fn status(call: Call) -> Result<Reply, Failure> {
    let end = call.time("end")?.unwrap_or_else(|| call.backend.now().millis());
    let start = call.time("start")?.unwrap_or(end - ACTIVE_MS);
    let time = TimeRange::inclusive(Timestamp::from_millis(start), Timestamp::from_millis(end));
    let lookup = Lookup { time, ..call.lookup()? };
    if lookup.selectors.len() > 1 {
        return Err(invalid("match[]", "give at most one selector").into());
    }
    let all = count(&call, lookup).await?;

    let limit = call.params.number("limit")?.filter(|&limit| limit > 0).unwrap_or(DEFAULT_LIMIT);
    let metrics = || all.pairs().filter(|pair| pair.0 == METRIC_NAME);
    let labels = || all.0.iter().map(|(name, values)| (name.as_str(), values));
    let text_bytes = labels().map(|(name, values)| {
        ([name, ""], values.iter().map(|(value, series)| value.len() as u64 * series).sum())
    });
    Ok(Reply::of(&json!({
        "headStats": {
            "numSeries": all.series(),
            "numLabelPairs": all.pairs().count(),
            "chunkCount": 0,
            "minTime": start,
            "maxTime": end,
        },
        "seriesCountByMetricName": top(limit, metrics().map(|(_, name, series)| ([name, ""], series))),
        "labelValueCountByLabelName":
            top(limit, labels().map(|(name, values)| ([name, ""], values.len() as u64))),
        "memoryInBytesByLabelName": top(limit, text_bytes),
        "seriesCountByLabelValuePair":
            top(limit, all.pairs().map(|(name, value, series)| ([name, value], series))),
    })))
}

/// Adds up the counts of all shards.
pub(super) async fn count(call: &Call, lookup: Lookup) -> Result<Cardinality> {
    let task = Task::Cardinality(lookup);
    let weigh = |counts: &mut Cardinality| counts.memory_bytes();
    let mut shards = task.scatter(&*call.backend, &call.query, weigh).await?.into_iter();
    let mut all = shards.next().unwrap_or_default();
    for shard in shards {
        shard.pairs().for_each(|(name, value, series)| _ = all.add(name, value, series));
        tokio::task::yield_now().await;
    }
    Ok(all)
}

/// Each is a name, with a value unless that is empty.
fn top<'a>(limit: usize, counts: impl Iterator<Item = ([&'a str; 2], u64)>) -> Value {
    let largest = counts
        .k_smallest_relaxed_by_key(limit.min(10_000), |&(text, count)| (Reverse(count), text));
    let entry = |([name, value], count): ([&str; 2], u64)| json!({"name": if value.is_empty() { name.into() } else { format!("{name}={value}") }, "value": count});
    largest.map(entry).collect()
}
