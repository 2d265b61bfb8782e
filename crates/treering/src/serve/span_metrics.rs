//! The Prometheus API over series that are derived from spans, for Grafana's service graph.

use std::sync::Arc;

use async_trait::async_trait;
use axum::Router;
use bytes::Bytes;
use treering_core::{Backend, Charge, Error, Query, Result, Scope, Sink, Timestamp, local::Local};
use treering_metrics::{MetricsEngine, SampleBatch, Windows};

/// A look-up of labels reads the spans of this much of the end of its range.
const LOOKUP_MS: i64 = 5 * 60 * 1000;
/// What a sample takes in its batch, its part and the table, and a series beside its labels.
const SAMPLE_BYTES: usize = 96;
const SERIES_BYTES: usize = 512;

pub fn routes(spans: Arc<dyn Backend>) -> Router {
    Router::new().nest("/span-metrics", treering_promql::router(Arc::new(SpanMetrics(spans))))
}

struct SpanMetrics(Arc<dyn Backend>);

#[async_trait]
impl Backend for SpanMetrics {
    /// Runs the task on a table of its own, which has a sample at each end of each of its windows.
    async fn scatter(&self, query: &Query, scope: Scope, task: Bytes) -> Result<Vec<Bytes>> {
        let (selectors, windows) = treering_promql::asked_by(&task)?;
        let now = Timestamp::from_millis(jiff::Timestamp::now().as_millisecond());
        let Windows { first_end_ms, step_ms, count, width_ms, .. } = windows.unwrap_or(Windows {
            first_end_ms: scope.time.end.plus_nanos(-1).min(now).millis(),
            step_ms: 1,
            count: 1,
            width_ms: LOOKUP_MS,
            fidelity: None,
        });
        // Each is a sample's time, and the time up to which it counts. A window is open at its start.
        let ends = (0..count as i64).map(|step| first_end_ms + step * step_ms);
        let mut samples =
            Vec::from_iter(ends.flat_map(|end| [(end - width_ms + 1, end - width_ms), (end, end)]));
        samples.sort_unstable();
        samples.dedup_by_key(|own| own.0);
        let edges = Vec::from_iter(samples.iter().map(|own| Timestamp::from_millis(own.1)));

        let (mut batch, mut held) = (SampleBatch::new(query.tenant()), Charge::new(query));
        let derived = treering_traceql::span_metrics(
            self.0.clone(),
            query,
            &selectors,
            &edges,
            |labels, values| {
                held.add(SERIES_BYTES + 3 * labels.packed().len() + SAMPLE_BYTES * values.len())?;
                batch.series(labels.iter());
                samples.iter().zip(values).for_each(|(own, &value)| batch.float(own.0, value));
                Ok(())
            },
        );
        derived.await?;
        let local = Local::new(Arc::new(MetricsEngine::default())).await?;
        match local.write(Arc::new(batch)).await? {
            refusals if refusals.is_empty() => {
                Ok(vec![treering_promql::work(local.shard(query), task).await?])
            }
            refusals => Err(Error::Limit(format!("spans make too many series: {refusals}"))),
        }
    }
}
