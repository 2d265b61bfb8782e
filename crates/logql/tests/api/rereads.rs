//! A file that is read again gives the same lines, with a later `observed_timestamp`.

use std::sync::Arc;

use treering_core::{Labels, Sink, Timestamp};
use treering_logs::{Identity, Line, LogBatchBuilder, OBSERVED};

use crate::support::{Layout, SECOND, START, Store, items, labels};

const LINES: usize = 10;

/// An empty `observed` is left out.
async fn read_file(store: &Store, observed: &str) {
    let mut batch = LogBatchBuilder::new(&store.tenant);
    batch.stream(labels(r#"app="shop""#).iter());
    for number in 0..LINES as i64 {
        let offset = number.to_string();
        let metadata = [("log_offset", &*offset), (OBSERVED, observed)];
        let metadata = metadata.into_iter().filter(|(_, value)| !value.is_empty());
        batch.push_line(&Line {
            time: Timestamp(START + number * SECOND + 1),
            text: "status=200",
            metadata: Labels::from_pairs(metadata).iter(),
            derived: None,
            dropped: 0,
        });
    }
    let batch = batch.finish_request(Identity::Current { key: None }, Timestamp::MIN);
    assert!(store.local.write(Arc::new(batch)).await.unwrap().is_empty());
}

/// How many lines a log query returns. A metric query must count as many.
async fn count(store: &Store, stages: &str) -> usize {
    let query = format!("{{app=`shop`}} {stages}");
    let streams = store.range(&query, &[]).await.unwrap();
    let listed: usize = items(&streams).iter().map(|stream| items(&stream["values"]).len()).sum();
    let sum = format!("sum(count_over_time({query} [1h])) or vector(0)");
    let series = store.range(&sum, &[("step", "1h")]).await.unwrap();
    assert_eq!(series[0]["values"][1][1], listed.to_string(), "{stages}");
    listed
}

async fn expect_only_the_first(store: &Store, [first, second]: [&str; 2], layout: &str) {
    assert_eq!(count(store, "").await, LINES, "{layout}");
    for parser in ["", "| logfmt"] {
        for (observed, equal) in [(first, LINES), (second, 0)] {
            for (operator, expected) in [("=", equal), ("=~", equal), ("!=", LINES - equal)] {
                let stages = format!("{parser} | {OBSERVED} {operator} `{observed}`");
                assert_eq!(count(store, &stages).await, expected, "{layout}, {first:?}: {stages}");
            }
        }
    }
}

#[tokio::test]
async fn a_filter_on_the_observed_time_sees_the_reading_that_other_queries_show() {
    for readings in [
        ["1699999300000000001", "1700000100000000007"],
        ["", "1700000100000000007"],
        ["Tuesday, 14-Nov-23 22:01:40 UTC", "Wednesday, 15-Nov-23 09:00:00 UTC"],
    ] {
        let store = Store::new(Layout::Head, &[]).await;
        read_file(&store, readings[0]).await;
        store.local.flush().await.unwrap();
        read_file(&store, readings[1]).await;
        expect_only_the_first(&store, readings, "in a file and in memory").await;
        store.local.flush().await.unwrap();
        expect_only_the_first(&store, readings, "in two files").await;
        store.compact().await;
        expect_only_the_first(&store, readings, "compacted").await;
    }
}
