//! Kinds of fault that users of other log stores have met.

use std::sync::{
    Arc,
    atomic::{AtomicI64, Ordering::SeqCst},
};

use rand::Rng;
use treering_core::Timestamp;

use crate::{
    generate::Generator,
    support::{Layout, Line, SECOND, START, Store, items},
};

#[tokio::test]
async fn equal_lines_count_once_each_through_a_resend_a_flush_and_a_compaction() {
    let lines = vec![Line::new(r#"app="a""#, START + SECOND, "same", ""); 1000];
    let store = Store::new(Layout::Head, &lines).await;
    for step in 0..6 {
        for query in ["count_over_time({app=`a`}[1h])", "sum(count_over_time({app=`a`}[1h]))"] {
            let result = store.range(query, &[("step", "1h")]).await.unwrap();
            assert_eq!(result[0]["values"][0][1], "1000", "step {step}: {query}");
        }
        let listed = store.range("{app=`a`}", &[("limit", "5000")]).await.unwrap();
        assert_eq!(items(&listed[0]["values"]).len(), 1000, "step {step}");
        match step {
            0 | 2 => store.write(&lines).await,
            1 | 3 => store.local.flush().await.unwrap(),
            _ => store.compact().await,
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn counts_and_lists_are_exact_during_writes_resends_flushes_and_cutovers() {
    const BATCH: i64 = 40;
    const BATCHES: i64 = 90;
    let store = Store::new(Layout::Head, &[]).await;
    let acknowledged = Arc::new(AtomicI64::new(0));
    let reader = |query: &'static str| {
        let store = store.clone();
        let acknowledged = acknowledged.clone();
        tokio::spawn(async move {
            let mut expected = 0;
            while expected < BATCHES * BATCH {
                expected = acknowledged.load(SeqCst);
                let end = (START + expected * SECOND - 1).to_string();
                let params = [("start", &*end), ("end", &*end), ("limit", "5000")];
                let is_list = query.starts_with('{');
                let result = store
                    .range(query, &params[usize::from(is_list && expected > 0)..])
                    .await
                    .unwrap();
                let values = items(&result).iter().flat_map(|series| items(&series["values"]));
                let amount = |value: &serde_json::Value| {
                    if is_list { 1 } else { value[1].as_str().unwrap().parse().unwrap() }
                };
                assert_eq!(values.map(amount).sum::<i64>(), expected, "{query}");
                tokio::task::yield_now().await;
            }
        })
    };
    let readers = [
        "{app=`a`}",
        "sum(count_over_time({app=`a`}[2h]))",
        "count_over_time({app=`a`} | logfmt | drop n [2h])",
    ]
    .map(reader);
    for batch in 0..BATCHES {
        let line = |n: i64| {
            Line::new(
                &format!(r#"app="a" pod="{}""#, n % 9),
                START + n * SECOND,
                &format!("n={n}"),
                "",
            )
        };
        let lines: Vec<_> = (batch * BATCH..(batch + 1) * BATCH).map(line).collect();
        if batch % 20 == 10 {
            store.local.scale(Timestamp(lines[0].time), batch as u32 / 10).await.unwrap();
        }
        store.write(&lines).await;
        acknowledged.fetch_add(BATCH, SeqCst);
        store.local.flush().await.unwrap();
        store.write(&lines).await;
        if batch % 7 == 0 {
            store.compact().await;
        }
    }
    for reader in readers {
        reader.await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rare_token_in_a_month_is_found_by_scanning_few_lines() {
    const LINES: i64 = 100_000;
    let mut generator = Generator::new(8);
    let line = |n: i64| {
        let text = format!("request {:032x} done", generator.0.random::<u128>());
        Line::new(
            &format!(r#"app="a" service_name="s{}""#, n % 50),
            START + n * 26 * SECOND,
            &text,
            "",
        )
    };
    let lines: Vec<_> = (0..LINES).map(line).collect();
    let store = Store::new(Layout::Spread, &lines).await;
    store.local.flush().await.unwrap();
    store.compact().await;
    let store = Store { local: store.local.cold(), ..store };
    let query = format!("{{app=`a`}} |= `{}`", &lines[1234].text[8..40]);
    let params = [
        ("query", &*query),
        ("start", &START.to_string()),
        ("end", &(START + 31 * 86_400 * SECOND).to_string()),
    ];
    let data = store.call("query_range", &params).await.unwrap()["data"].take();
    assert_eq!(data["result"][0]["values"][0][1], *lines[1234].text);
    let scanned = data["stats"]["summary"]["totalLinesProcessed"].as_i64().unwrap();
    assert!(scanned < LINES / 5, "{scanned} lines were scanned");
}

#[tokio::test]
async fn times_and_durations_are_read_as_loki_reads_them() {
    let store = Store::new(Layout::Head, &[Line::new(r#"app="a""#, START, "x", "")]).await;
    let logs = "{app=`a`}";
    let metric = "rate({app=`a`}[1m])";
    let ranged = [
        ("query_range", logs),
        ("query_range", metric),
        ("index/stats", logs),
        ("index/volume_range", logs),
        ("detected_fields", logs),
        ("patterns", logs),
    ];
    let listed = [("labels", logs), ("series", logs), ("index/volume", logs)];
    let check = async |(path, query): (&str, &str), name, accepted: &[&str], refused: &[&str]| {
        for (status, values) in [(200, accepted), (400, refused)] {
            for value in values {
                let reply = store.call(path, &[("query", query), (name, value)]).await;
                let given = reply.map_or_else(|failure| failure.0, |_| 200);
                assert_eq!(given, status, "{path} of {query} with {name}={value}");
            }
        }
    };
    let times = ["1700000000", "1.7e9", "1700000000000000000", "2023-11-14T22:13:20+01:00"];
    let others = ["17e8", "-1", "9999999999", "1700000000000.0", "2023-11-14 22:13:20Z"];
    check(("query", metric), "time", &times, &others).await;
    for call in ranged.into_iter().chain(listed) {
        check(call, "start", &times, &others).await;
        check(call, "end", &times, &[&others[..], &["60"]].concat()).await;
        check(call, "since", &["1d2h"], &["1.5h", "3600", "-1h", "1m1h"]).await;
    }
    for call in ranged {
        check(call, "step", &["1.5", "1m30s"], &["1.5s", "0", "-1", "100ms"]).await;
    }
    for call in &ranged[..2] {
        check(*call, "interval", &["0", "1.5", "1s"], &["-1", "1.5s"]).await;
    }
}

#[tokio::test]
async fn a_shard_is_refused_and_not_answered_with_the_whole() {
    let store = Store::new(Layout::Head, &[]).await;
    for (path, selector) in [
        ("query", ("query", "count_over_time({app=`a`}[1m])")),
        ("query_range", ("query", "{app=`a`}")),
        ("series", ("match[]", "{app=`a`}")),
    ] {
        let (status, text) = store.call(path, &[selector, ("shards", "0_of_2")]).await.unwrap_err();
        assert!(status == 400 && text.contains("shards"), "{path}: {status} {text}");
        store.call(path, &[selector, ("shards", "")]).await.unwrap();
    }
}
