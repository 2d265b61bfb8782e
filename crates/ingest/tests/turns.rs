//! What one tenant's costly requests leave to the others.

use std::{
    io::Read,
    sync::{Arc, mpsc},
};

use async_trait::async_trait;
use axum::{
    Router,
    body::Body,
    http::{Request, StatusCode, header},
};
use parking_lot::Mutex;
use tower::ServiceExt;
use treering_core::{Batch, KeyScheme, Refusals, Result, Sink, Tenant, Timestamp};
use treering_ingest::{Config, Ingest};

struct Dropped;

#[async_trait]
impl Sink for Dropped {
    fn key_scheme(&self) -> KeyScheme {
        KeyScheme::default()
    }

    async fn write(&self, _: Arc<dyn Batch>) -> Result<Refusals> {
        Ok(Refusals::default())
    }
}

/// A gateway of one core, which calls `on_decoding` as it starts on each body.
fn gateway(on_decoding: impl Fn() + Send + Sync + 'static) -> Router {
    let config = Config {
        max_request_bytes: 8 << 20,
        memory_bytes: 1 << 30,
        headroom: Default::default(),
        tenant_records_per_sec: 10,
        overrides: Default::default(),
        setbacks: Default::default(),
        ledger: Default::default(),
        cores: 1,
        store: Arc::new(object_store::memory::InMemory::new()),
        databases: None,
        now: Arc::new(move || {
            on_decoding();
            Timestamp::from_secs(1_800_000_000)
        }),
    };
    Ingest::router(Arc::new(Dropped), config)
}

async fn push(gateway: Router, tenant: &str, entries: String) -> StatusCode {
    let plain = format!(r#"{{"streams":[{{"stream":{{"a":"b"}},"values":[{entries}]}}]}}"#);
    let mut body = Vec::new();
    let mut encoder = flate2::read::GzEncoder::new(plain.as_bytes(), flate2::Compression::fast());
    encoder.read_to_end(&mut body).unwrap();
    let request = Request::post("/loki/api/v1/push")
        .header(header::CONTENT_TYPE, "application/json")
        .header(header::CONTENT_ENCODING, "gzip")
        .extension(Tenant::new(tenant).unwrap());
    gateway.oneshot(request.body(Body::from(body)).unwrap()).await.unwrap().status()
}

const LINE: &str = r#"["1","x"]"#;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_request_that_takes_long_to_decode_does_not_keep_the_core_from_other_tenants() {
    let (began, has_begun) = tokio::sync::oneshot::channel();
    let (go_on, may_go_on) = mpsc::channel::<()>();
    let first = Mutex::new(Some((began, may_go_on)));
    let gateway = gateway(move || {
        let first = first.lock().take();
        if let Some((began, may_go_on)) = first {
            began.send(()).unwrap();
            let _ = may_go_on.recv();
        }
    });
    let long = tokio::spawn(push(gateway.clone(), "storm", " ".repeat(5 << 20) + LINE));
    has_begun.await.unwrap();
    assert_eq!(push(gateway, "quiet", LINE.into()).await, StatusCode::NO_CONTENT);
    drop(go_on);
    assert_eq!(long.await.unwrap(), StatusCode::NO_CONTENT);
}

#[tokio::test(start_paused = true)]
async fn unreadable_entries_count_against_the_rate() {
    let gateway = gateway(|| {});
    let push = |tenant, entries| push(gateway.clone(), tenant, entries);
    assert_eq!(push("storm", "0,".repeat(1000) + "0").await, StatusCode::BAD_REQUEST);
    assert_eq!(push("storm", LINE.into()).await, StatusCode::SERVICE_UNAVAILABLE);
    assert_eq!(push("quiet", LINE.into()).await, StatusCode::NO_CONTENT);
}
