//! Times the translation of OTLP metrics, in CPU time on one thread. Nothing is stored.
//!
//! `cargo run --release -p treering-ingest --example otlp_metrics_speed`
//! A request is a collector's batch of 50 pods, each with 20 metrics of 5 points.

use std::sync::Arc;

use async_trait::async_trait;
use axum::{body::Body, http::Request};
use bytes::Bytes;
use cpu_time::ProcessTime;
use opentelemetry_proto::tonic::{
    collector::metrics::v1::ExportMetricsServiceRequest,
    common::v1::{AnyValue, InstrumentationScope, KeyValue, any_value},
    metrics::v1::{metric::Data, *},
    resource::v1::Resource,
};
use prost::Message;
use tower::ServiceExt;
use treering_core::{Batch, KeyScheme, Refusals, Result, Sink, Tenant, Timestamp};
use treering_ingest::{Config, Ingest};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NOW: Timestamp = Timestamp::from_secs(1_800_000_000);
const PODS: usize = 50;
const METRICS: usize = 20;
const POINTS: usize = 5;
const REQUESTS: usize = 200;

struct Nowhere;

#[async_trait]
impl Sink for Nowhere {
    fn key_scheme(&self) -> KeyScheme {
        KeyScheme::default()
    }

    async fn write(&self, _: Arc<dyn Batch>) -> Result<Refusals> {
        Ok(Refusals::default())
    }
}

fn attributes(pairs: &[(&str, &str)]) -> Vec<KeyValue> {
    let pair = |&(key, value): &(&str, &str)| KeyValue {
        key: key.into(),
        value: Some(AnyValue { value: Some(any_value::Value::StringValue(value.into())) }),
        ..Default::default()
    };
    pairs.iter().map(pair).collect()
}

fn data(is_histogram: bool, aggregation_temporality: i32) -> Data {
    let start_time_unix_nano = NOW.0 as u64 - 123;
    let time_unix_nano = NOW.0 as u64 + 123;
    let routes = (0..POINTS).map(|route| {
        let route = format!("/api/v2/orders/{route}");
        attributes(&[("http.request.method", "GET"), ("http.route", &route), ("status", "200")])
    });
    let number = |attributes| NumberDataPoint {
        attributes,
        start_time_unix_nano,
        time_unix_nano,
        value: Some(number_data_point::Value::AsInt(7)),
        ..Default::default()
    };
    let histogram = |attributes| HistogramDataPoint {
        attributes,
        start_time_unix_nano,
        time_unix_nano,
        count: 15,
        sum: Some(3.5),
        bucket_counts: vec![1; 15],
        explicit_bounds: (1..15).map(|bound| f64::from(bound) / 4.0).collect(),
        ..Default::default()
    };
    if is_histogram {
        let data_points = routes.map(histogram).collect();
        return Data::Histogram(Histogram { data_points, aggregation_temporality });
    }
    let data_points = routes.map(number).collect();
    Data::Sum(Sum { data_points, aggregation_temporality, is_monotonic: true })
}

fn export(pod: usize, data: &Data) -> ResourceMetrics {
    let service = format!("shop-{}", pod / 5);
    let pod = format!("shop-7d9f8b6c5-{pod:05}");
    let attributes = attributes(&[
        ("service.name", &service),
        ("service.instance.id", &pod),
        ("service.version", "1.42.0"),
        ("telemetry.sdk.language", "java"),
        ("telemetry.sdk.version", "1.50.0"),
        ("k8s.namespace.name", "shop"),
        ("k8s.pod.name", &pod),
        ("k8s.pod.label.team", "checkout"),
    ]);
    let metric = |number| Metric {
        name: format!("http.server.work{number}"),
        unit: "s".into(),
        data: Some(data.clone()),
        ..Default::default()
    };
    let scope = InstrumentationScope { name: "io.opentelemetry.http".into(), ..Default::default() };
    let metrics = (0..METRICS).map(metric).collect();
    ResourceMetrics {
        resource: Some(Resource { attributes, ..Default::default() }),
        scope_metrics: vec![ScopeMetrics { scope: Some(scope), metrics, ..Default::default() }],
        ..Default::default()
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let config = Config::unlimited(NOW);
    let router = Ingest::router(Arc::new(Nowhere), config);
    for (name, data) in [
        ("cumulative sums", data(false, 2)),
        ("cumulative histograms", data(true, 2)),
        ("delta sums", data(false, 1)),
        ("delta histograms", data(true, 1)),
    ] {
        let resource_metrics = (0..PODS).map(|pod| export(pod, &data)).collect();
        let body = Bytes::from(ExportMetricsServiceRequest { resource_metrics }.encode_to_vec());
        let post = async || {
            let request = Request::post("/v1/metrics")
                .header("content-type", "application/x-protobuf")
                .extension(Tenant::default());
            let request = request.body(Body::from(body.clone())).expect("it is valid");
            let Ok(reply) = router.clone().oneshot(request).await;
            let reply = axum::body::to_bytes(reply.into_body(), usize::MAX).await;
            assert_eq!(reply.expect("it is in memory"), "", "nothing is refused");
        };
        let mut times = Vec::new();
        for _ in 0..REQUESTS {
            let start = ProcessTime::now();
            post().await;
            times.push(start.elapsed().as_nanos() as usize / (PODS * METRICS * POINTS));
        }
        times.sort_unstable();
        let least = times[0];
        let median = times[REQUESTS / 2];
        println!("{least:>6} ns a point at best, {median:>6} at the median  {name}");
    }
}
