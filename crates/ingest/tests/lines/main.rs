//! Which lines are repeats, from a request's bytes to what a query reads.

mod agents;
mod levels;
mod named;
mod upgrade;

use std::sync::Arc;

use async_trait::async_trait;
use axum::{Router, body::Body, http::Request};
use bytes::Bytes;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tower::ServiceExt;
use treering_core::{
    Batch, KeyScheme, Labels, Query, Refusals, Result, Sink, Tenant, TimeRange, Timestamp,
};
use treering_engine::{Phase, local::Local};
use treering_ingest::{Config, Ingest};
use treering_logs::{LogEngine, Order, Select, scan};

const SECOND: i64 = 1_000_000_000;
const START: i64 = 1_800_000_000 * SECOND;
const LOKI: &str = "/loki/api/v1/push";
const OTLP: &str = "/v1/logs";

struct Cluster {
    local: Local,
    switch: Timestamp,
    finer_from: Mutex<Timestamp>,
    version_5_from: Mutex<Timestamp>,
    version_6_from: Mutex<Timestamp>,
    /// Each row that was written, as a part of its own.
    rows: Mutex<Vec<(Timestamp, Bytes)>>,
}

#[async_trait]
impl Sink for Cluster {
    fn key_scheme(&self) -> KeyScheme {
        self.local.key_scheme()
    }

    async fn write(&self, batch: Arc<dyn Batch>) -> Result<Refusals> {
        batch.hold(0)?;
        let rows =
            (0..).zip(batch.places()).map(|(row, place)| (place.1, batch.encode(&[row], &[])));
        self.rows.lock().extend(rows);
        self.local.write(batch).await
    }

    fn identity_switch(&self) -> Timestamp {
        self.switch
    }

    fn finer_identity_from(&self) -> Timestamp {
        *self.finer_from.lock()
    }

    fn version_5_from(&self) -> Timestamp {
        *self.version_5_from.lock()
    }

    fn version_6_from(&self) -> Timestamp {
        self.switch.max(*self.version_6_from.lock())
    }
}

impl Cluster {
    async fn new(switch: Timestamp) -> Arc<Self> {
        Self::keyed(switch, KeyScheme::default()).await
    }

    async fn keyed(switch: Timestamp, key_scheme: KeyScheme) -> Arc<Self> {
        let local = Local::new(Arc::new(LogEngine::default())).await.unwrap().keyed(key_scheme);
        Arc::new(Self {
            local,
            switch,
            finer_from: Mutex::new(Timestamp::MIN),
            version_5_from: Mutex::new(Timestamp::MIN),
            version_6_from: Mutex::new(Timestamp::MIN),
            rows: Mutex::default(),
        })
    }

    fn gateway(self: &Arc<Self>, now: Timestamp) -> Router {
        let config = Config::unlimited(now);
        Ingest::router(self.clone(), config)
    }

    async fn read(&self) -> Vec<(i64, String, Labels)> {
        let select = Select::all(Vec::new(), TimeRange::ALL);
        let mut lines = Vec::new();
        let shard = self.local.shard(&Query::default());
        for unit in scan(&shard, select, Order::OldestFirst).await.unwrap().units {
            for block in unit.read().await.unwrap().map(Result::unwrap) {
                lines.extend(block.times().iter().enumerate().map(|(row, time)| {
                    (time.0, block.line(row).to_owned(), Labels::from_pairs(block.metadata(row)))
                }));
            }
        }
        lines.sort();
        lines
    }

    /// The times and texts of all lines, which must be the same after a flush and a compaction.
    async fn lines(&self) -> Vec<(i64, String)> {
        let texts = async || Vec::from_iter(self.read().await.into_iter().map(|l| (l.0, l.1)));
        let before = texts().await;
        self.local.flush().await.unwrap();
        self.local.compact(Phase::Closed).await.unwrap();
        assert_eq!(self.local.verify().await.unwrap(), before.len() as u64);
        assert_eq!(texts().await, before);
        before
    }
}

/// Returns the reply's text.
async fn post(gateway: &Router, path: &str, body: &[u8], key: Option<&str>) -> String {
    let mut request = Request::post(path).header("content-type", "application/json");
    if let Some(key) = key {
        request = request.header("Idempotency-Key", key);
    }
    let request = request.extension(Tenant::default()).body(Body::from(body.to_vec())).unwrap();
    let (head, body) = gateway.clone().oneshot(request).await.unwrap().into_parts();
    let text = String::from_utf8(axum::body::to_bytes(body, 10_000).await.unwrap().into()).unwrap();
    assert!(head.status.is_success() || text.contains(" refused, "), "{}: {text}", head.status);
    text
}

fn loki(stream: Value, values: Value) -> (&'static str, Vec<u8>) {
    (LOKI, json!({"streams": [{"stream": stream, "values": values}]}).to_string().into())
}

fn otlp(time: i64, body: Value, attributes: &[(&str, Value)]) -> (&'static str, Vec<u8>) {
    let attributes = attributes.iter().map(|(key, value)| json!({"key": key, "value": value}));
    let attributes = Vec::from_iter(attributes);
    let record = json!({"timeUnixNano": time.to_string(), "body": body, "attributes": attributes});
    let request = json!({"resourceLogs": [{"scopeLogs": [{"logRecords": [record]}]}]});
    (OTLP, request.to_string().into())
}

fn text(value: &str) -> Value {
    json!({"stringValue": value})
}

/// Puts this byte in the place of each `?`.
fn with_byte((path, body): (&'static str, Vec<u8>), byte: u8) -> (&'static str, Vec<u8>) {
    (
        path,
        body.into_iter().map(|original| if original == b'?' { byte } else { original }).collect(),
    )
}

#[tokio::test]
async fn lines_that_were_sent_differently_all_count_although_they_read_alike() {
    for time in [START, START + 1_000_000, START + 1] {
        let at = time.to_string();
        let with = |metadata| loki(json!({"app": "a"}), json!([[at, "x", metadata]]));
        let nested = json!({"kvlistValue": {"values": [{"key": "b", "value": text("1")}]}});
        let labelled = |labels| loki(labels, json!([[at, "x"]]));
        let beside = loki(json!({"app": "a"}), json!([[at, "?"], [at, "x"]]));
        let mut pairs = vec![
            [with(json!({"a.b": "1"})), with(json!({"a_b": "1"}))],
            [with(json!({"a.b": "1"})), with(json!({"a-b": "1"}))],
            [with(json!({"detected_level": "unknown"})), with(json!({}))],
            [with(json!({"detected_level": "warn"})), with(json!({"detected_level": "info"}))],
            [labelled(json!({"a.b": "1"})), labelled(json!({"a_b": "1"}))],
            [text("1"), json!({"intValue": "1"})]
                .map(|value| otlp(time, text("x"), &[("a", value)])),
            [text("1"), json!({"intValue": "1"})].map(|value| otlp(time, value, &[])),
            [("a", nested), ("a_b", text("1"))]
                .map(|attribute| otlp(time, text("x"), &[attribute])),
            ["a", "a_2"].map(|key| otlp(time, text("x"), &[("a", text("1")), (key, text("2"))])),
            [0xe8, 0xe9].map(|byte| with_byte(with(json!({"a": "?"})), byte)),
            [0xe8, 0xe9].map(|byte| with_byte(labelled(json!({"a": "?"})), byte)),
        ];
        if time == START {
            pairs.push([0xe8, 0xe9].map(|byte| with_byte(beside.clone(), byte)));
        }
        for (case, pair) in pairs.iter().enumerate() {
            let cluster = Cluster::new(Timestamp::MIN).await;
            let gateway = cluster.gateway(Timestamp(START));
            post(&gateway, pair[0].0, &pair[0].1, None).await;
            let each = cluster.read().await.len();
            for (path, body) in [&pair[1], &pair[0], &pair[1]] {
                post(&gateway, path, body, None).await;
            }
            assert_eq!(cluster.lines().await.len(), 2 * each, "case {case} at {time}");
        }
    }
}

#[tokio::test]
async fn of_a_key_that_is_sent_twice_the_first_value_keeps_the_name() {
    let cluster = Cluster::new(Timestamp::MIN).await;
    for (time, [first, second]) in (START + 1..).zip([["error", "info"], ["info", "error"]]) {
        let attributes = [("level", text(first)), ("level", text(second))];
        let (path, body) = otlp(time, text("x"), &attributes);
        post(&cluster.gateway(Timestamp(START)), path, &body, None).await;
        let expected = [("detected_level", first), ("level", first), ("level_2", second)];
        assert_eq!(cluster.read().await.pop().unwrap().2, Labels::from_pairs(expected));
    }
}

#[tokio::test]
async fn a_number_that_lines_share_or_one_key_for_every_request_loses_no_line() {
    for (metadata, key) in [(json!({"offset": "0"}), None), (json!({}), Some("fixed"))] {
        let cluster = Cluster::new(Timestamp::MIN).await;
        let gateway = cluster.gateway(Timestamp(START));
        for other in ["a", "b", "b"] {
            let values = ["GET /", other].map(|line| json!([START.to_string(), line, metadata]));
            let (path, body) = loki(json!({"app": "a"}), json!(values));
            post(&gateway, path, &body, key).await;
        }
        assert_eq!(cluster.lines().await.len(), 4);
    }
}

/// An export of lines, each with its time, its `offset` and when it was observed.
fn with_offsets(lines: &[(i64, i64, i64)]) -> Vec<u8> {
    let records = lines.iter().map(|(time, offset, observed)| {
        json!({
            "timeUnixNano": (START + time).to_string(),
            "observedTimeUnixNano": (START + observed).to_string(),
            "body": text("GET /"),
            "attributes": [{"key": "offset", "value": {"intValue": offset.to_string()}}],
        })
    });
    let scope = json!({"logRecords": Vec::from_iter(records)});
    json!({"resourceLogs": [{"scopeLogs": [scope]}]}).to_string().into()
}

#[tokio::test]
async fn lines_with_an_offset_count_once_when_they_are_read_again_and_observed_anew() {
    for tick in [0, 1_000_000, SECOND] {
        let cluster = Cluster::new(Timestamp::MIN).await;
        for (life, size) in [(1, 4), (2, 3), (3, 9)] {
            let log = Vec::from_iter((0..9).map(|at| (at / 2 * tick, 6 * at, 100 * life + at)));
            for batch in log.chunks(size) {
                post(&cluster.gateway(Timestamp(START)), OTLP, &with_offsets(batch), None).await;
            }
        }
        assert_eq!(cluster.lines().await.len(), 9, "{tick}");
    }
}

#[tokio::test]
async fn twins_with_the_offset_of_a_page_are_told_apart_by_when_they_were_observed() {
    for (time, size) in [(0, 1), (0, 2), (1_000_000, 1), (1_000_000, 2)] {
        let cluster = Cluster::new(Timestamp::MIN).await;
        let log = [1, 2, 3, 4].map(|observed| (time, 20, observed));
        for batch in log.chunks(size).chain(log.chunks(3)) {
            post(&cluster.gateway(Timestamp(START)), OTLP, &with_offsets(batch), None).await;
        }
        assert_eq!(cluster.lines().await.len(), 4, "{time} {size}");
    }
}

#[tokio::test]
async fn twins_of_one_request_both_count_if_only_one_has_an_observed_time() {
    for (time, observed) in
        [(SECOND, [7, -START]), (1_000_000, [7, -START]), (1_000_000, [-START, 7])]
    {
        let cluster = Cluster::new(Timestamp::MIN).await;
        let log =
            [1, 2, 3, 4].map(|at| observed.map(|observed_at| (at * time, 0, observed_at))).concat();
        for _ in 0..2 {
            post(&cluster.gateway(Timestamp(START)), OTLP, &with_offsets(&log), None).await;
        }
        assert_eq!(cluster.lines().await.len(), 8, "{time} {observed:?}");
    }
}

#[tokio::test]
async fn the_offsets_of_several_pages_pass_for_a_file_that_is_read_again_unless_requests_have_keys()
{
    let batches = [[(0, 0, 1), (0, 20, 2)], [(0, 0, 3), (0, 20, 4)]];
    for (keys, count) in [([None, None], 2), ([Some("1"), Some("2")], 4)] {
        let cluster = Cluster::new(Timestamp::MIN).await;
        let gateway = cluster.gateway(Timestamp(START));
        post(&gateway, OTLP, &with_offsets(&batches[0]), keys[0]).await;
        let reply = post(&gateway, OTLP, &with_offsets(&batches[1]), keys[1]).await;
        assert_eq!(reply, "{}");
        assert_eq!(cluster.lines().await.len(), count);
    }
}

/// The rows of the manual's table of histories that send the same requests.
#[tokio::test]
async fn a_position_tells_apart_two_histories_that_otherwise_send_the_same_requests() {
    /// A line's nanoseconds and text, and its position if it is a resend and if it is new.
    type Sent = (i64, &'static str, [u32; 2]);
    let identical: [&[Sent]; 2] = [&[(0, "x", [0, 0])], &[(0, "x", [0, 1])]];
    let twins: [&[Sent]; 2] =
        [&[(1, "x", [0, 0]), (1, "y", [1, 1])], &[(1, "x", [0, 2]), (2, "z", [2, 3])]];
    let batched_anew: [&[Sent]; 2] = [
        &[(0, "x", [0, 0]), (SECOND, "y", [1, 1]), (2 * SECOND, "z", [2, 2])],
        &[(0, "x", [0, 3]), (SECOND, "y", [1, 4])],
    ];
    for (requests, expected) in
        [(identical, [1, 1, 2]), (twins, [3, 3, 4]), (batched_anew, [5, 3, 5])]
    {
        for (history, count) in [None, Some(0), Some(1)].into_iter().zip(expected) {
            let cluster = Cluster::new(Timestamp::MIN).await;
            for request in requests {
                let values = request.iter().map(|(nanos, text, positions)| {
                    let position =
                        history.map(|at: usize| ("log.offset", positions[at].to_string()));
                    json!([(START + nanos).to_string(), text, Value::from_iter(position)])
                });
                let (path, body) = loki(json!({"app": "a"}), values.collect());
                post(&cluster.gateway(Timestamp(START)), path, &body, None).await;
            }
            assert_eq!(cluster.lines().await.len(), count, "{requests:?} {history:?}");
        }
    }
}
