//! What queries take of the heap, with lines whose fields are many or have long names.

#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "api/support.rs"]
mod support;

use axum::{body::Body, http::Request};
use itertools::Itertools;
use peak_alloc::PeakAlloc;
use support::{Layout, Line, SECOND, START, Store, encoded};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const QUERY_MIB: usize = 32;
/// What one line may build, in an arena that doubles.
const LINE_MIB: usize = 128;

fn object(keys: impl Iterator<Item = String>, value: &str) -> String {
    format!("{{{}}}", keys.map(|key| format!(r#""{key}":{value}"#)).join(","))
}

fn nested(outer: String, fields: usize, value: &str) -> Vec<String> {
    vec![object([outer].into_iter(), &object((0..fields).map(|n| format!("k{n}")), value))]
}

/// One test, since the heap is counted for the whole process.
#[tokio::test]
async fn fields_take_no_more_than_their_query_may_hold() {
    let wide = (0..4000).map(|line| object((0..50).map(|n| format!("k{line}_{n}")), "1"));
    let mut past_limit = Vec::new();
    for (case, path, texts, slack_mib) in [
        ("many", "detected_fields", wide.collect(), 8),
        ("padded", "detected_fields", nested(format!("a{}", " ".repeat(500_000)), 500, "1"), 8),
        ("long", "detected_fields", nested("a".repeat(4000), 400, "1"), 8),
        ("null", "query_range", nested("a".repeat(4000), 60_000, "null"), LINE_MIB),
    ] {
        let line = |(n, text): (i64, &String)| Line::new(r#"app="a""#, START + n, text, "");
        let mut store = Store::new(Layout::Head, &(0..).zip(&texts).map(line).collect_vec()).await;
        store.limits.memory_bytes = (QUERY_MIB << 20) as u64;
        let start = START.to_string();
        let end = (START + SECOND).to_string();
        let query = if path == "query_range" { "{app=`a`} | json" } else { "{app=`a`}" };
        let limits = [("line_limit", "5000"), ("field_limit", "1000000")];
        let params = [&[("query", query), ("start", &start), ("end", &end)], &limits[..]].concat();
        let request = Request::get(format!("/loki/api/v1/{path}?{}", encoded(&params)));
        let before = HEAP.current_usage();
        HEAP.reset_peak_usage();
        let (status, _) = store.send(request.body(Body::empty()).unwrap()).await;
        let mib = (HEAP.peak_usage() - before) >> 20;
        assert!(matches!(status, 200 | 422), "{case}: {status}");
        past_limit.extend((mib > QUERY_MIB + slack_mib).then_some((case, mib)));
    }
    assert_eq!(past_limit, []);
    columns_take_what_they_are_charged().await;
}

/// The columns of 2,000 outlines and 1,800 steps just fit.
async fn columns_take_what_they_are_charged() {
    let line = |n: i64| {
        let name = String::from_iter(n.to_string().bytes().map(|digit| char::from(digit + 58)));
        Line::new(r#"app="a""#, START + n * SECOND, &format!("user {name} signed in"), "")
    };
    let mut store = Store::new(Layout::Head, &Vec::from_iter((0..2000).map(line))).await;
    store.limits.memory_bytes = (QUERY_MIB << 20) as u64;
    let [start, end] = [START, START + 3600 * SECOND].map(|time| time.to_string());
    let params = [("query", "{app=`a`}"), ("start", &start), ("end", &end), ("step", "2")];
    let before = HEAP.current_usage();
    HEAP.reset_peak_usage();
    store.call("patterns", &params).await.unwrap();
    let mib = (HEAP.peak_usage() - before) >> 20;
    assert!(mib <= QUERY_MIB + 8, "patterns took {mib} MiB");
}
