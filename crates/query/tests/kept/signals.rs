//! Each signal's records and questions, and its answers as numbers that can be compared.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use axum::{body::Body, http::Request};
use opentelemetry_proto::tonic::{
    common::v1::{AnyValue, KeyValue, any_value::Value},
    resource::v1::Resource,
    trace::v1::{ResourceSpans, ScopeSpans, Span, TracesData},
};
use prost::Message;
use rand::{Rng, rngs::StdRng};
use serde_json::Value as Json;
use tower::ServiceExt;
use treering_core::{Batch, Labels, Query, Signal, Tenant, Timestamp};
use treering_engine::{Engine, Worker};
use treering_logs::{LogBatchBuilder, LogEngine};
use treering_metrics::{MetricsEngine, SampleBatch};
use treering_traces::{SpanBatch, SpanEngine};

use crate::cluster::Cluster;

const SCRAPE_MS: i64 = 15_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// A graph to which each record adds the same, whatever others there are.
    Counts,
    Graph,
    /// For the newest matches.
    Search,
}

pub type Question = (Kind, &'static str);

pub fn questions(signal: Signal) -> &'static [Question] {
    match signal {
        Signal::Metrics => &[
            (Kind::Counts, "sum(count_over_time(requests_total{kind='single'}[1m]))"),
            (Kind::Counts, "sum by (pod) (count_over_time(requests_total{kind='single'}[40s]))"),
            (Kind::Graph, "sum(rate(requests_total[1m]))"),
            (Kind::Graph, "sum by (kind) (requests_total)"),
            (Kind::Graph, "increase(requests_total{kind='pair'}[1m])"),
            (Kind::Graph, "sum(max_over_time(requests_total{kind='pair'}[1m:20s]))"),
        ],
        Signal::Logs => &[
            (Kind::Counts, "sum by (pod) (count_over_time({service_name='s0'} |= 'GET' [1m]))"),
            (Kind::Counts, "sum by (pod) (count_over_time({pod=~'.+'} |= 'GET' [1m]))"),
            (Kind::Counts, "sum(bytes_over_time({pod=~'.+'} [2m]))"),
            (Kind::Graph, "avg_over_time({pod=~'.+'} | logfmt | unwrap n [1m]) by (service_name)"),
            (Kind::Search, "{pod=~'.+'} |= 'GET'"),
            (Kind::Search, "{service_name='s0'} |= 'n=7'"),
        ],
        Signal::Traces => &[
            (Kind::Counts, "{ span.n > 2 } | count_over_time() by (resource.service.name)"),
            (Kind::Graph, "{ span.n > 2 } && { span.n < 2 } | count_over_time()"),
            (Kind::Search, "{ span.n > 2 }"),
            (Kind::Search, "{ span.n = 7 }"),
            (Kind::Search, "{ span.n > 5 } | count() > 1"),
        ],
    }
}

pub fn engine_and_worker(signal: Signal) -> (Arc<dyn Engine>, Worker) {
    match signal {
        Signal::Metrics => (Arc::new(MetricsEngine::default()), treering_promql::work),
        Signal::Logs => (Arc::new(LogEngine::default()), treering_logql::work),
        Signal::Traces => (Arc::new(SpanEngine::default()), treering_traceql::work),
    }
}

/// What some `pods` send of a time, with about one record in six left for later.
pub fn records(
    signal: Signal,
    pods: Range<i64>,
    time_ms: Range<i64>,
    deleted: &[Range<i64>],
    random: &mut StdRng,
) -> Arc<dyn Batch> {
    let tenant = Tenant::default();
    let mut sent = Vec::new();
    for pod in pods {
        // The second replica of an HA pair scrapes at other times.
        for replica in 0..=i64::from(pod % 8 == 0) {
            let phase_ms = (pod * 1700 + replica * 4000) % SCRAPE_MS;
            let scrapes = time_ms.start / SCRAPE_MS..=time_ms.end / SCRAPE_MS;
            let times = scrapes.map(|scrape| scrape * SCRAPE_MS + phase_ms);
            let times = times.filter(|time| time_ms.contains(time) && random.random_ratio(5, 6));
            sent.extend(Vec::from_iter(times).into_iter().map(|time| (pod, replica, time)));
        }
    }
    let service = |pod| format!("s{}", pod % 4);
    match signal {
        Signal::Metrics => {
            // A cluster would refuse these. Only a snapshot of samples can show what is written after it.
            sent.retain(|(_, _, time_ms)| !deleted.iter().any(|time| time.contains(time_ms)));
            let mut batch = SampleBatch::new(&tenant);
            for samples in sent.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)) {
                let (pod, replica, _) = samples[0];
                let is_pair = pod % 8 == 0;
                let mut labels = vec![
                    ("__name__", "requests_total".into()),
                    ("job", service(pod)),
                    ("kind", if is_pair { "pair" } else { "single" }.into()),
                    ("pod", pod.to_string()),
                ];
                labels.extend(is_pair.then(|| ("__replica__", replica.to_string())));
                batch.series(labels_of(&labels).iter());
                for &(_, _, time_ms) in samples {
                    batch.float(time_ms, ((time_ms / 1000 + 37 * pod) % 400).pow(2) as f64);
                }
            }
            Arc::new(batch)
        }
        Signal::Logs => {
            let mut batch = LogBatchBuilder::new(&tenant);
            for (pod, _, time_ms) in sent {
                batch.stream(
                    labels_of(&[("pod", pod.to_string()), ("service_name", service(pod))]).iter(),
                );
                let line =
                    format!("GET n={} id={}", random.random_range(0..9), random.random::<u16>());
                batch.push(Timestamp::from_millis(time_ms), &line, Labels::default().iter());
            }
            Arc::new(batch.finish())
        }
        Signal::Traces => {
            let attribute = |key: &str, value| KeyValue {
                key: key.into(),
                value: Some(AnyValue { value: Some(value) }),
                ..KeyValue::default()
            };
            let spans = sent.into_iter().map(|(pod, _, time_ms)| {
                let start_nanos = Timestamp::from_millis(time_ms).0 as u64;
                // A trace lasts two minutes, so that the end of a search often cuts it.
                let trace = (pod as u128 + 1) << 64 | ((time_ms + pod * 9000) / 120_000) as u128;
                let span = Span {
                    trace_id: trace.to_be_bytes().into(),
                    span_id: random.random::<u64>().to_be_bytes().into(),
                    name: "get".into(),
                    start_time_unix_nano: start_nanos,
                    end_time_unix_nano: start_nanos + 1000,
                    attributes: vec![attribute("n", Value::IntValue(random.random_range(0..9)))],
                    ..Span::default()
                };
                let attributes = vec![attribute("service.name", Value::StringValue(service(pod)))];
                ResourceSpans {
                    resource: Some(Resource { attributes, ..Resource::default() }),
                    scope_spans: vec![ScopeSpans { spans: vec![span], ..ScopeSpans::default() }],
                    ..ResourceSpans::default()
                }
            });
            let body = TracesData { resource_spans: spans.collect() }.encode_to_vec();
            Arc::new(SpanBatch::decode(tenant, body.into()).unwrap().0)
        }
    }
}

fn labels_of(pairs: &[(&str, String)]) -> Labels {
    Labels::from_pairs(pairs.iter().map(|(name, value)| (*name, value.as_str())))
}

#[derive(Clone, Debug)]
pub struct Ask {
    pub signal: Signal,
    pub question: Question,
    pub seconds: Range<i64>,
    pub step_seconds: i64,
    pub limit: usize,
}

/// A graph's points, each line as 1, or each trace as its number of matching spans. Zeros are left out.
pub type Cells = BTreeMap<String, f64>;

impl Ask {
    /// The answer, or the reply's text if there is none.
    pub async fn answer(self, cluster: Cluster) -> Result<Cells, String> {
        let backend = Arc::new(cluster);
        let (kind, text) = self.question;
        let (router, path, name) = match (self.signal, kind) {
            (Signal::Metrics, _) => {
                (treering_promql::router(backend), "api/v1/query_range", "query")
            }
            (Signal::Logs, _) => {
                (treering_logql::router(backend), "loki/api/v1/query_range", "query")
            }
            (Signal::Traces, Kind::Search) => {
                (treering_traceql::router(backend), "api/search", "q")
            }
            (Signal::Traces, _) => {
                (treering_traceql::router(backend), "api/metrics/query_range", "q")
            }
        };
        // PromQL would cut a graph's series at a limit, and 0 is none.
        let limit = if self.signal == Signal::Metrics { 0 } else { self.limit };
        let params = form_urlencoded::Serializer::new(String::new())
            .append_pair(name, &text.replace('\'', "\""))
            .append_pair("start", &self.seconds.start.to_string())
            .append_pair("end", &self.seconds.end.to_string())
            .append_pair("step", &format!("{}s", self.step_seconds))
            .append_pair("limit", &limit.to_string())
            .finish();
        let request = Request::get(format!("/{path}?{params}")).extension(Query::default());
        let reply = router.oneshot(request.body(Body::empty()).unwrap()).await.unwrap();
        let is_success = reply.status().is_success();
        let body = axum::body::to_bytes(reply.into_body(), usize::MAX).await.unwrap();
        match is_success {
            true => Ok(cells(&serde_json::from_slice(&body).unwrap())),
            false => Err(String::from_utf8_lossy(&body).into()),
        }
    }
}

fn cells(reply: &Json) -> Cells {
    let items = |list: &'_ Json| list.as_array().cloned().unwrap_or_default();
    let mut cells = Cells::new();
    for series in items(&reply["data"]["result"]) {
        for point in items(&series["values"]) {
            let (name, value) = match series.get("stream") {
                Some(stream) => (format!("{stream} {point}"), 1.0),
                None => {
                    let value = point[1].as_str().unwrap().parse().unwrap();
                    (format!("{} {}", series["metric"], point[0]), value)
                }
            };
            *cells.entry(name).or_default() += value;
        }
    }
    for series in items(&reply["series"]) {
        for sample in items(&series["samples"]) {
            let name = format!("{} {}", series["labels"], sample["timestampMs"]);
            cells.insert(name, sample["value"].as_f64().unwrap_or_default());
        }
    }
    for trace in items(&reply["traces"]) {
        let matched = trace["spanSets"][0]["matched"].as_f64().unwrap();
        cells.insert(trace["traceID"].to_string(), matched);
    }
    cells.retain(|_, value| *value != 0.0);
    cells
}
