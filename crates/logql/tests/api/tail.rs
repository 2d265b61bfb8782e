//! Live tail, over a real socket.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use async_trait::async_trait;
use axum::{Extension, Router};
use bytes::Bytes;
use futures::{Stream, StreamExt, future::join_all};
use serde_json::{Value, json};
use tokio_tungstenite::{connect_async, tungstenite};
use treering_core::{
    Query, Result, Timestamp,
    budget::{self, Budget},
};
use treering_engine::{Backend, Scope};
use treering_eval::http::now;

use crate::support::{Layout, Line, SECOND, Store, encoded, items};

/// Serves the router, and returns the address of a tail.
async fn serve(router: Router, params: &[(&str, &str)]) -> String {
    let ports: Vec<_> =
        (26900..27000).map(|port| SocketAddr::from(([127, 0, 0, 1], port))).collect();
    let listener = tokio::net::TcpListener::bind(&*ports).await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(axum::serve(listener, router).into_future());
    format!("ws://{address}/loki/api/v1/tail?{}", encoded(params))
}

async fn open(
    router: Router,
    params: &[(&str, &str)],
) -> impl Stream<Item = tungstenite::Result<tungstenite::Message>> + Unpin + use<> {
    connect_async(serve(router, params).await).await.unwrap().0
}

async fn next_frame(
    socket: &mut (impl Stream<Item = tungstenite::Result<tungstenite::Message>> + Unpin),
) -> Value {
    let frame = tokio::time::timeout(Duration::from_secs(30), socket.next()).await;
    serde_json::from_str(frame.unwrap().unwrap().unwrap().to_text().unwrap()).unwrap()
}

/// The lines that arrive up to and with the frame that holds `last`, sorted.
async fn until(
    socket: &mut (impl Stream<Item = tungstenite::Result<tungstenite::Message>> + Unpin),
    last: &str,
) -> Vec<String> {
    let mut lines = Vec::new();
    while !lines.iter().any(|line| line == last) {
        let frame = next_frame(socket).await;
        let entries = items(&frame["streams"]).iter().flat_map(|stream| items(&stream["values"]));
        lines.extend(entries.map(|entry| entry[1].as_str().unwrap().to_owned()));
    }
    lines.sort();
    lines
}

#[tokio::test(flavor = "multi_thread")]
async fn each_line_is_sent_once_however_late_or_often_it_arrives() {
    let present = now().0;
    let line = |age: i64, text: &str| Line::new(r#"app="a""#, present - age * SECOND, text, "");
    let history = [line(2000, "too old"), line(1000, "old"), line(20, "recent"), line(20, "skip")];
    let store = Store::new(Layout::Head, &history).await;
    let params = [("query", "{app=`a`} != `skip`"), ("limit", "2")];
    let mut socket = open(store.router(), &params).await;
    assert_eq!(until(&mut socket, "recent").await, ["old", "recent"]);

    let late = [line(20, "twin"), line(20, "twin"), line(200, "late"), line(0, "fresh")];
    store.write(&late).await;
    let mut sent = until(&mut socket, "fresh").await;
    store.local.flush().await.unwrap();
    store.write(&late).await;
    store.local.scale(Timestamp(present + SECOND), 3).await.unwrap();
    store.write(&[line(20, "same second")]).await;
    store.write(&[line(-90, "ahead")]).await;
    sent.extend(until(&mut socket, "ahead").await);
    store.write(&[line(1, "last")]).await;
    sent.extend(until(&mut socket, "last").await);
    sent.sort();
    assert_eq!(sent, ["ahead", "fresh", "last", "late", "same second", "twin", "twin"]);

    store.write(&[line(3000, "very late")]).await;
    assert_eq!(until(&mut socket, "very late").await, ["very late"]);
    store.write(&[line(3000, "later still")]).await;
    assert_eq!(until(&mut socket, "later still").await, ["later still"]);

    // The tail has never read this second's first line, so it can only say that there is another.
    store.write(&[line(2000, "beside an unread line")]).await;
    let timestamp = ((present / SECOND - 2000) * SECOND).to_string();
    let dropped = json!([{ "timestamp": timestamp, "labels": { "app": "a" } }]);
    assert_eq!(next_frame(&mut socket).await, json!({ "streams": [], "dropped_entries": dropped }));
}

/// Stores a line just before one of the tail's reads.
struct Racing {
    store: Store,
    line: Line,
    before_read: usize,
    reads: AtomicUsize,
}

#[async_trait]
impl Backend for Racing {
    async fn scatter(&self, query: &Query, scope: Scope, task: Bytes) -> Result<Vec<Bytes>> {
        if self.reads.fetch_add(1, Ordering::Relaxed) == self.before_read {
            self.store.write([&self.line]).await;
        }
        self.store.local.scatter(query, scope, task).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_that_lands_between_any_two_reads_is_sent_once() {
    let present = now().0;
    let line = |age: i64, text: &str| Line::new(r#"app="a""#, present - age * SECOND, text, "");
    let race = async |before_read, age| {
        let store = Store::new(Layout::Head, &[line(400, "old"), line(20, "recent")]).await;
        let query = Extension(Query::new(store.tenant.clone(), store.limits));
        let line_that_races = line(age, "racing");
        let reads = AtomicUsize::new(0);
        let racing = Racing { store: store.clone(), line: line_that_races, before_read, reads };
        let router = treering_logql::router(Arc::new(racing)).layer(query);
        let mut socket = open(router, &[("query", "{app=`a`}"), ("since", "500s")]).await;
        let mut sent = until(&mut socket, "racing").await;
        // Every poll counts this second too, so a second copy would come no later.
        store.write(&[line(450, "last")]).await;
        sent.extend(until(&mut socket, "last").await);
        sent.sort();
        assert_eq!(sent, ["last", "old", "racing", "recent"], "read {before_read}, age {age}");
    };
    let cases = (0..7).flat_map(|read| [10, 20, 350, 400].map(|age| race(read, age)));
    join_all(cases).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_is_sent_once_even_if_its_template_reads_the_clock() {
    let second = now().0 / SECOND * SECOND;
    let line = |nanos: i64, text: &str| Line::new(r#"app="a""#, second + nanos, text, "");
    let store = Store::new(Layout::Head, &[line(1, "first")]).await;
    let query = "{app=`a`} | label_format read_at=`{{ now | unixEpochNanos }}`";
    let mut socket = open(store.router(), &[("query", query)]).await;
    assert_eq!(until(&mut socket, "first").await, ["first"]);
    store.write(&[line(2, "second")]).await;
    assert_eq!(until(&mut socket, "second").await, ["second"]);
    // Whichever way the lines of an instant are sorted, the new one is sent.
    for text in ["a twin", "z twin", "m twin"] {
        store.write(&[line(2, text)]).await;
        assert_eq!(until(&mut socket, text).await, [text]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tail_waits_for_room_in_its_nodes_memory_for_queries() {
    let store = Store::new(Layout::Head, &[Line::new(r#"app="a""#, now().0, "line", "")]).await;
    let config = budget::Config { query_bytes: 1 << 20, ..Default::default() };
    let budget = Budget::start(config, tokio::runtime::Handle::current()).unwrap();
    let full = budget.hold_until_sent(vec![0; 2 << 20].into());
    let query = Extension(
        Query::new(store.tenant.clone(), store.limits).on(Some(budget.query(Default::default()))),
    );
    let router = treering_logql::router(Arc::new(store.local)).layer(query);
    let mut opening = std::pin::pin!(open(router, &[("query", "{app=`a`}")]));
    assert!(tokio::time::timeout(Duration::from_secs(1), &mut opening).await.is_err());
    drop(full);
    let mut socket = opening.await;
    assert_eq!(until(&mut socket, "line").await, ["line"]);
}

/// As beside other tails, which all read their seconds again after a deletion.
#[tokio::test(flavor = "multi_thread")]
#[should_panic = "the tail opens"]
async fn known_issue_a_tail_reads_smaller_pages_while_other_queries_hold_most_of_that_memory() {
    let first = now().0 - 100 * SECOND;
    let text = "x".repeat(8000);
    let line = |n| Line::new(r#"app="a""#, first + n * SECOND / 30, &text, "");
    let store = Store::new(Layout::Head, &Vec::from_iter((0..3000).map(line))).await;
    let config = budget::Config { query_bytes: 64 << 20, ..Default::default() };
    let budget = Budget::start(config, tokio::runtime::Handle::current()).unwrap();
    let _others = budget.hold_until_sent(vec![0; 52 << 20].into());
    let query = Extension(
        Query::new(store.tenant.clone(), store.limits).on(Some(budget.query(Default::default()))),
    );
    let router = treering_logql::router(Arc::new(store.local.clone())).layer(query);
    let opening = open(router, &[("query", "{app=`a`}"), ("limit", "1")]);
    let mut socket =
        tokio::time::timeout(Duration::from_secs(15), opening).await.expect("the tail opens");
    store.write(&[Line::new(r#"app="a""#, first + 1, "late", "")]).await;
    assert_eq!(until(&mut socket, "late").await, ["late", &text]);
}

/// Answers nothing for a while, as during a takeover.
struct Stalled(Store, tokio::time::Instant);

#[async_trait]
impl Backend for Stalled {
    async fn scatter(&self, query: &Query, scope: Scope, task: Bytes) -> Result<Vec<Bytes>> {
        tokio::time::sleep_until(self.1).await;
        self.0.local.scatter(query, scope, task).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stall_does_not_put_off_the_next_look_at_old_times() {
    let line = |age: i64, text: &str| Line::new(r#"app="a""#, now().0 - age * SECOND, text, "");
    let store = Store::new(Layout::Head, &[line(9, "history")]).await;
    let stalled = Stalled(store.clone(), tokio::time::Instant::now() + Duration::from_secs(3));
    let query = Extension(Query::new(store.tenant.clone(), store.limits));
    let router = treering_logql::router(Arc::new(stalled)).layer(query);
    let mut socket = open(router, &[("query", "{app=`a`}"), ("since", "2h")]).await;
    until(&mut socket, "history").await;
    store.write(&[line(5400, "old")]).await;
    let sent = tokio::time::timeout(Duration::from_secs(20), until(&mut socket, "old")).await;
    assert_eq!(sent.unwrap(), ["old"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_line_that_is_written_after_the_opening_counts_as_history() {
    let line = |age: i64, text: &str| Line::new(r#"app="a""#, now().0 - age * SECOND, text, "");
    let store = Store::new(Layout::Head, &[line(9, "history")]).await;
    let stalled = Stalled(store.clone(), tokio::time::Instant::now() + Duration::from_secs(3));
    let query = Extension(Query::new(store.tenant.clone(), store.limits));
    let router = treering_logql::router(Arc::new(stalled)).layer(query);
    let (mut socket, ()) =
        tokio::join!(open(router, &[("query", "{app=`a`}"), ("limit", "1")]), async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            store.write(&[line(0, "waiting 1"), line(0, "waiting 2")]).await;
        });
    store.write(&[line(30, "late 1"), line(20, "late 2"), line(0, "last")]).await;
    let mut sent = until(&mut socket, "last").await;
    sent.retain(|line| line != "history");
    assert_eq!(sent, ["last", "late 1", "late 2", "waiting 1", "waiting 2"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_under_five_minutes_late_are_sent_however_busy_the_stream() {
    let first = now().0 - 100 * SECOND;
    let template = Line::new(r#"app="a""#, first, "old", "");
    // Three to an instant, so that a page ends inside one.
    let busy = (0..210_000).map(|n| Line { time: first + n / 3 * 600_000, ..template.clone() });
    let store = Store::new(Layout::Head, &Vec::from_iter(busy)).await;
    let mut socket = open(store.router(), &[("query", "{app=`a`}"), ("limit", "1")]).await;
    assert_eq!(until(&mut socket, "old").await, ["old"]);
    let late = (0..42).map(|n| Line::new(r#"app="a""#, first + n * SECOND + 1, "late", ""));
    store.write(&Vec::from_iter(late)).await;
    store.write(&[Line::new(r#"app="a""#, now().0, "last", "")]).await;
    assert_eq!(until(&mut socket, "last").await, [&["last"][..], &["late"; 42]].concat());
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_are_followed_from_the_start_however_long_ago_that_is() {
    let present = now().0;
    let line = |age: i64, text: &str| Line::new(r#"app="a""#, present - age * SECOND, text, "");
    let follow = async |since| {
        let store = Store::new(Layout::Head, &[line(9000, "history"), line(9, "recent")]).await;
        let params = [("query", "{app=`a`} != `skip`"), ("since", since)];
        let mut socket = open(store.router(), &params).await;
        assert_eq!(until(&mut socket, "recent").await, ["history", "recent"]);
        store.write(&[line(9000, "beside"), line(8000, "skip"), line(3700, "late")]).await;
        assert_eq!(until(&mut socket, "late").await, ["beside", "late"]);
        store.write(&[line(3700, "again")]).await;
        assert_eq!(until(&mut socket, "again").await, ["again"]);
    };
    join_all(["3h", "2d", "900d"].map(follow)).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "dropped_entries")]
async fn known_issue_a_late_line_is_sent_although_its_second_has_unread_ones() {
    let present = now().0;
    let line = |age: i64, text: &str| Line::new(r#"app="a""#, present - age * SECOND, text, "");
    let store = Store::new(Layout::Head, &[line(400, "unread"), line(9, "recent")]).await;
    let mut socket = open(store.router(), &[("query", "{app=`a`}"), ("limit", "1")]).await;
    until(&mut socket, "recent").await;
    store.write(&[line(400, "late")]).await;
    let frame = next_frame(&mut socket).await;
    assert!(frame["streams"][0]["values"][0][1] == "late", "{frame}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_line_that_is_sent_is_not_also_named_as_dropped() {
    let old = (now().0 / SECOND - 9000) * SECOND;
    let line = |time: i64, text: &str| Line::new(r#"app="a""#, time, text, "");
    let store =
        Store::new(Layout::Head, &[line(old + 1, "unread"), line(old + 2, "history")]).await;
    let params = [("query", "{app=`a`}"), ("since", "30d"), ("limit", "1")];
    let mut socket = open(store.router(), &params).await;
    until(&mut socket, "history").await;
    for (time, text) in [(old + 3, "late"), (now().0, "last")] {
        store.write(&[line(time, text)]).await;
        let frame = next_frame(&mut socket).await;
        assert!(frame["streams"][0]["values"][0][1] == text, "{frame}");
    }
    store.write(&[line(old, "among the unread"), line(old + 4, "later")]).await;
    until(&mut socket, "later").await;
    assert_eq!(items(&next_frame(&mut socket).await["dropped_entries"]).len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_is_named_as_dropped_only_if_one_of_its_lines_matches() {
    let present = now().0 / SECOND * SECOND;
    let line = |age: i64, text: &str| Line::new(r#"app="a""#, present - age * SECOND, text, "");
    let unread = [line(401, "n=0"), line(400, "n=0"), line(9, "n=1")];
    let store = Store::new(Layout::Head, &unread).await;
    let mut socket =
        open(store.router(), &[("query", "{app=`a`} | logfmt | n > 0"), ("limit", "1")]).await;
    until(&mut socket, "n=1").await;
    store.write(&[line(400, "n=00"), line(401, "n=1 late")]).await;
    let frame = next_frame(&mut socket).await;
    let named = items(&frame["dropped_entries"]).iter().map(|entry| &entry["timestamp"]);
    assert_eq!(Vec::from_iter(named), [&json!((present - 401 * SECOND).to_string())]);
}

#[tokio::test]
async fn the_deprecated_regexp_is_refused_unless_it_is_empty() {
    let store = Store::new(Layout::Head, &[]).await;
    for (regexp, expected) in [("error", 400), ("", 101)] {
        let address = serve(store.router(), &[("query", "{app=`a`}"), ("regexp", regexp)]).await;
        let status = match connect_async(address).await {
            Ok((_, reply)) => reply.status(),
            Err(tungstenite::Error::Http(reply)) => reply.status(),
            Err(error) => panic!("{error}"),
        };
        assert_eq!(status, expected, "{regexp}");
    }
}
