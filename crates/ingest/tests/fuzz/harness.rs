//! The write endpoints in this process, and what one request costs them.

use std::{io::Read, sync::Arc, time::Duration};

use async_trait::async_trait;
use axum::{
    Router,
    body::Body,
    http::{Request, StatusCode, header},
};
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use peak_alloc::PeakAlloc;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Runtime};
use tower::ServiceExt;
use treering_core::{
    Batch, Error, Key, KeyScheme, Refusals, Result, Signal, Sink, Tenant, Timestamp,
};
use treering_ingest::{Config, Ingest};

pub const MAX_REQUEST_BYTES: usize = 2 << 20;
pub const NOW: Timestamp = Timestamp::from_secs(1_800_000_000);

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;
/// The heap is counted for the whole process.
static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Endpoint {
    RemoteWrite1,
    RemoteWrite2,
    Loki,
    LokiJson,
    Otlp(Signal),
    OtlpJson(Signal),
}

impl Endpoint {
    pub const ALL: [Self; 10] = [
        Self::RemoteWrite1,
        Self::RemoteWrite2,
        Self::Loki,
        Self::LokiJson,
        Self::Otlp(Signal::Metrics),
        Self::Otlp(Signal::Logs),
        Self::Otlp(Signal::Traces),
        Self::OtlpJson(Signal::Metrics),
        Self::OtlpJson(Signal::Logs),
        Self::OtlpJson(Signal::Traces),
    ];

    pub fn encodings(self) -> &'static [&'static str] {
        match self {
            Self::RemoteWrite1 | Self::RemoteWrite2 => &["snappy", "snappy", "zstd"],
            Self::Loki => &["snappy"],
            _ => &["", "", "", "gzip", "zstd"],
        }
    }

    fn path_and_type(self) -> (String, &'static str) {
        const PROTOBUF: &str = "application/x-protobuf";
        const V2: &str = "application/x-protobuf;proto=io.prometheus.write.v2.Request";
        match self {
            Self::RemoteWrite1 => ("/api/v1/write".into(), PROTOBUF),
            Self::RemoteWrite2 => ("/api/v1/write".into(), V2),
            Self::Loki => ("/loki/api/v1/push".into(), PROTOBUF),
            Self::LokiJson => ("/loki/api/v1/push".into(), "application/json"),
            Self::Otlp(signal) => (format!("/v1/{}", signal.as_str()), PROTOBUF),
            Self::OtlpJson(signal) => (format!("/v1/{}", signal.as_str()), "application/json"),
        }
    }
}

pub fn compress(encoding: &str, body: &[u8]) -> Vec<u8> {
    match encoding {
        "snappy" => snap::raw::Encoder::new().compress_vec(body).unwrap(),
        "zstd" => zstd::encode_all(body, 1).unwrap(),
        "gzip" => {
            let level = flate2::Compression::fast();
            let mut compressed = Vec::new();
            flate2::read::GzEncoder::new(body, level).read_to_end(&mut compressed).unwrap();
            compressed
        }
        "deflate" => {
            let level = flate2::Compression::fast();
            let mut compressed = Vec::new();
            flate2::read::ZlibEncoder::new(body, level).read_to_end(&mut compressed).unwrap();
            compressed
        }
        "x-snappy-framed" => {
            let mut compressed = Vec::new();
            snap::read::FrameEncoder::new(body).read_to_end(&mut compressed).unwrap();
            compressed
        }
        "lz4" => {
            let mut encoder = lz4::EncoderBuilder::new().build(Vec::new()).unwrap();
            std::io::Write::write_all(&mut encoder, body).unwrap();
            encoder.finish().0
        }
        _ => body.to_vec(),
    }
}

#[derive(Debug, Default)]
pub struct Reply {
    pub status: StatusCode,
    pub text: String,
    /// Without metric metadata.
    pub places: Vec<(Key, Timestamp)>,
    pub parts: Vec<Bytes>,
    pub peak_bytes: usize,
    pub cpu: Duration,
}

#[derive(Default)]
struct Kept(Mutex<Vec<Arc<dyn Batch>>>, Mutex<Option<Error>>);

#[async_trait]
impl Sink for Kept {
    fn key_scheme(&self) -> KeyScheme {
        KeyScheme::default()
    }

    async fn write(&self, batch: Arc<dyn Batch>) -> Result<Refusals> {
        if let Some(refusal) = self.1.lock().clone() {
            (0..batch.places().len() as u32).for_each(|row| drop(batch.encode(&[row], &[])));
            return Err(refusal);
        }
        self.0.lock().push(batch);
        Ok(Refusals::default())
    }
}

pub struct Gateway {
    runtime: Runtime,
    router: Router,
    kept: Arc<Kept>,
    _alone: MutexGuard<'static, ()>,
}

impl Gateway {
    pub fn new() -> Self {
        Self::with_memory(1 << 30)
    }

    pub fn with_memory(memory_bytes: usize) -> Self {
        let _alone = ONE_AT_A_TIME.lock();
        // Paused, so that no time limit depends on how busy the machine is.
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        let runtime = runtime.unwrap();
        let kept = Arc::new(Kept::default());
        let config =
            Config { max_request_bytes: MAX_REQUEST_BYTES, memory_bytes, ..Config::unlimited(NOW) };
        let mut policy = treering_core::policy::Policy::default();
        let mut promoting = policy.defaults.relabel.translation().clone();
        promoting.otlp_promote.push("a".into());
        policy.defaults.relabel.learn_translation(&promoting);
        config.overrides.set_policy(Arc::new(policy));
        Self { router: Ingest::router(kept.clone(), config), runtime, kept, _alone }
    }

    /// From now on each row goes to a range of its own, whose writer has no room.
    pub fn fill_writers(&self) {
        *self.kept.1.lock() = Some(Error::Overloaded("overloaded".into()));
    }

    pub fn wait(&self, time: Duration) {
        self.runtime.block_on(tokio::time::advance(time));
    }

    pub fn post(&self, endpoint: Endpoint, encoding: &str, body: Vec<u8>) -> Reply {
        let (path, content_type) = endpoint.path_and_type();
        let request = Request::post(path)
            .header(header::CONTENT_TYPE, content_type)
            .header(header::CONTENT_ENCODING, encoding)
            .extension(Tenant::default());
        let request = request.body(Body::from(body)).unwrap();
        HEAP.reset_peak_usage();
        let heap_before = HEAP.current_usage();
        let cpu_before = thread_cpu();
        let mut reply = self.runtime.block_on(async {
            let (head, body) = self.router.clone().oneshot(request).await.unwrap().into_parts();
            let text = axum::body::to_bytes(body, 10_000).await.expect("a reply is short");
            let text = String::from_utf8_lossy(&text).into();
            Reply { status: head.status, text, ..Reply::default() }
        });
        reply.peak_bytes = HEAP.peak_usage().saturating_sub(heap_before);
        reply.cpu = thread_cpu() - cpu_before;
        for batch in std::mem::take(&mut *self.kept.0.lock()) {
            let rows: Vec<_> = (0..batch.places().len() as u32).collect();
            let part = batch.encode(&rows, &rows);
            // Metadata is dated by the server, and stored only the first time that it is seen.
            if batch.places()[0].1 != NOW {
                reply.places.extend(batch.places());
                reply.parts.push(part);
            }
        }
        reply
    }
}

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}
