//! The bytes that a request counts for, in its tenant's usage and against its limits.

use std::sync::Arc;

use async_trait::async_trait;
use axum::{
    Router,
    body::Body,
    http::{Request, StatusCode},
};
use serde_json::{Value, json};
use tower::ServiceExt;
use treering_core::{
    Batch, KeyScheme, Refusals, Result, Sink, Tenant, TenantLimits, Timestamp, policy::Policy,
    varint,
};
use treering_ingest::{Config, Ingest};

const NOW: Timestamp = Timestamp::from_secs(1_800_000_000);

struct Discarding;

#[async_trait]
impl Sink for Discarding {
    fn key_scheme(&self) -> KeyScheme {
        KeyScheme::default()
    }

    async fn write(&self, _: Arc<dyn Batch>) -> Result<Refusals> {
        Ok(Refusals::default())
    }
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    RemoteWrite1,
    RemoteWrite2,
    Exemplars,
    OtlpPoints,
    EmptyLokiLines,
    EmptyOtlpLines,
}

fn field(number: u8, content: &[u8]) -> Vec<u8> {
    let mut out = vec![number << 3 | 2];
    varint::put_bytes(&mut out, content);
    out
}

/// A value and a time, in the field of this number and the next.
fn point(number: u8, millis: u64) -> Vec<u8> {
    let mut out = [&[number << 3 | 1][..], &0.5f64.to_le_bytes(), &[(number + 1) << 3]].concat();
    prost::encoding::encode_varint(millis, &mut out);
    out
}

impl Kind {
    /// Each kind, with the least that one of its records holds.
    const ALL: [(Self, u64); 6] = [
        (Self::RemoteWrite1, 16),
        (Self::RemoteWrite2, 16),
        (Self::Exemplars, 16),
        (Self::OtlpPoints, 16),
        (Self::EmptyLokiLines, 8),
        (Self::EmptyOtlpLines, 8),
    ];

    /// A request with so many records of one series or stream.
    fn request(self, records: u64) -> Request<Body> {
        let times = || (0..records).map(|before| NOW.millis() as u64 - before);
        let nanos = |millis: u64| (millis * 1_000_000 + 1).to_string();
        let post = |path, content_type, encoding, body: Vec<u8>| {
            let request = Request::post(path).header("content-type", content_type);
            let request = request.header("content-encoding", encoding).extension(Tenant::default());
            request.body(Body::from(body)).unwrap()
        };
        let remote_write = |content_type, body: Vec<u8>| {
            let body = snap::raw::Encoder::new().compress_vec(&body).unwrap();
            post("/api/v1/write", content_type, "snappy", body)
        };
        let in_json = |path, body: Value| {
            post(path, "application/json", "identity", body.to_string().into_bytes())
        };
        let name = field(1, &[field(1, b"__name__"), field(2, b"a")].concat());
        let samples = Vec::from_iter(times().flat_map(|millis| field(2, &point(1, millis))));
        match self {
            Self::RemoteWrite1 => {
                remote_write("application/x-protobuf", field(1, &[name, samples].concat()))
            }
            Self::RemoteWrite2 => {
                let symbols = ["", "__name__", "a"].map(|text| field(4, text.as_bytes())).concat();
                let series = field(5, &[field(1, &[1, 2]), samples].concat());
                let content_type = "application/x-protobuf;proto=io.prometheus.write.v2.Request";
                remote_write(content_type, [symbols, series].concat())
            }
            Self::Exemplars => {
                let exemplars = times().flat_map(|millis| field(3, &point(2, millis))).collect();
                remote_write("application/x-protobuf", field(1, &[name, exemplars].concat()))
            }
            Self::OtlpPoints => {
                let point = |millis| json!({"timeUnixNano": nanos(millis), "asInt": 1});
                let gauge = json!({"dataPoints": Value::from_iter(times().map(point))});
                let scopes = json!([{"metrics": [{"name": "a", "gauge": gauge}]}]);
                in_json("/v1/metrics", json!({"resourceMetrics": [{"scopeMetrics": scopes}]}))
            }
            Self::EmptyLokiLines => {
                let values = Value::from_iter(times().map(|millis| json!([nanos(millis), ""])));
                let streams = json!([{"stream": {"a": "b"}, "values": values}]);
                in_json("/loki/api/v1/push", json!({"streams": streams}))
            }
            Self::EmptyOtlpLines => {
                let lines = times().map(|millis| json!({"timeUnixNano": nanos(millis)}));
                let scopes = json!([{"logRecords": Value::from_iter(lines)}]);
                in_json("/v1/logs", json!({"resourceLogs": [{"scopeLogs": scopes}]}))
            }
        }
    }

    async fn send(self, gateway: &Router, records: u64) -> StatusCode {
        gateway.clone().oneshot(self.request(records)).await.unwrap().status()
    }
}

#[tokio::test]
async fn every_record_adds_its_time_and_value_to_the_usage() {
    for (kind, record_bytes) in Kind::ALL {
        let config = Config::unlimited(NOW);
        let ledger = config.ledger.clone();
        let gateway = Ingest::router(Arc::new(Discarding), config);
        assert!(kind.send(&gateway, 1000).await.is_success(), "{kind:?}");
        let bytes: u64 = ledger.totals()[&Tenant::default()].bytes.iter().sum();
        assert!((1000 * record_bytes..100_000).contains(&bytes), "{kind:?}: {bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn records_with_few_labels_and_no_text_meet_the_limit_on_bytes() {
    for (kind, record_bytes) in Kind::ALL {
        let config = Config::unlimited(NOW);
        let mut policy = Policy::default();
        policy.defaults.limits =
            TenantLimits { global_bytes_per_sec: [Some(1000); 3], ..TenantLimits::default() };
        config.overrides.set_policy(Arc::new(policy));
        let gateway = Ingest::router(Arc::new(Discarding), config);
        // This is more than the burst of 10 s.
        assert!(kind.send(&gateway, 12_000 / record_bytes).await.is_success(), "{kind:?}");
        assert_eq!(kind.send(&gateway, 1).await, StatusCode::SERVICE_UNAVAILABLE, "{kind:?}");
    }
}
