//! The Prometheus API over series that are derived from spans, for Grafana's service graph.

use std::sync::Arc;

use async_trait::async_trait;
use axum::Router;
use bytes::Bytes;
use treering_core::{
    Charge, Confinement, Error, Query, Result, Signal, Sink, TimeRange, Timestamp,
};
use treering_engine::{Backend, Scope, local::Local};
use treering_metrics::{MetricsEngine, SampleBatch};
use treering_traceql::SpanSeries;

/// What a sample takes in its batch, its part and the table, and a series beside its labels.
const SAMPLE_BYTES: usize = 96;
const SERIES_BYTES: usize = 512;
/// A table takes about this share of the query's memory.
const TABLE_SHARE: usize = 8;

pub fn routes(spans: Arc<dyn Backend>) -> Router {
    Router::new().nest("/span-metrics", treering_promql::router(Arc::new(SpanMetrics(spans))))
}

struct SpanMetrics(Arc<dyn Backend>);

#[async_trait]
impl Backend for SpanMetrics {
    async fn scatter(&self, query: &Query, scope: Scope, task: Bytes) -> Result<Vec<Bytes>> {
        // Metadata and exemplars are asked for as lines, and these series have none.
        if scope.signal != Signal::Metrics {
            return Ok(Vec::new());
        } else if !query.tenant().is_federation() {
            return self.of_one_tenant(query, scope.time, task).await;
        }
        let mut replies = Vec::new();
        for tenant in query.tenant().members() {
            replies.extend(
                self.of_one_tenant(&query.reading(tenant, true), scope.time, task.clone()).await?,
            );
        }
        Ok(replies)
    }
}

impl SpanMetrics {
    /// Runs the task on some of the series at a time, as if those were shards.
    async fn of_one_tenant(
        &self,
        query: &Query,
        time: TimeRange,
        task: Bytes,
    ) -> Result<Vec<Bytes>> {
        let (selectors, _) = treering_promql::asked_by(&task)?;
        let selectors =
            Vec::from_iter(selectors.iter().filter_map(|selector| query.stored_matchers(selector)));
        let samples = treering_promql::edges_of(&task)?;
        let (times, edges): (Vec<_>, Vec<_>) = match samples {
            Some(all) => {
                all.into_iter().map(|sample| (sample.0, Timestamp::from_millis(sample.1))).unzip()
            }
            None if time.is_empty() => return Ok(Vec::new()),
            None => {
                let [before, last] = [time.start, time.end].map(|edge| edge.plus_nanos(-1));
                let now_ms = jiff::Timestamp::now().as_millisecond();
                (vec![now_ms.max(time.start.millis()).min(last.millis())], vec![before, last])
            }
        };
        let mut held = Charge::new(query);
        let mut replies = Vec::new();
        let all =
            treering_traceql::span_metrics(self.0.clone(), query, &selectors, &edges, &mut held)
                .await?;
        let table_bytes = query.limits().memory_bytes as usize / TABLE_SHARE;
        for some in all.chunks(1 + table_bytes / (SERIES_BYTES + SAMPLE_BYTES * times.len())) {
            let reply = run_on(query, some, &times, task.clone()).await?;
            held.add(reply.len())?;
            replies.push(reply);
        }
        Ok(replies)
    }
}

/// Runs a task on a table of its own, in which some series have a sample at each of `times`.
async fn run_on(query: &Query, all: &[SpanSeries], times: &[i64], task: Bytes) -> Result<Bytes> {
    let mut batch = SampleBatch::new(query.tenant());
    let mut held = Charge::new(query);
    for series in all {
        held.add(SERIES_BYTES + 3 * series.labels.packed().len() + SAMPLE_BYTES * times.len())?;
        batch.series(series.labels.iter());
        times
            .iter()
            .zip(series.values(times.len()))
            .for_each(|(&time, value)| batch.float(time, value));
    }
    let local = Local::new(Arc::new(MetricsEngine::default())).await?;
    match local.write(Arc::new(batch)).await? {
        // The spans were confined, and their series lack the labels for it.
        refusals if refusals.is_empty() => {
            let query = query.confined(Confinement::default());
            treering_promql::work(local.shard(&query), task).await
        }
        refusals => Err(Error::Limit(format!("spans make too many series: {refusals}"))),
    }
}
