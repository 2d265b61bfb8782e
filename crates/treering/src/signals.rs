//! Which engine stores each signal, and which language reads it.

use std::sync::Arc;

use treering_context::Engines;
use treering_core::Signal;
use treering_engine::Worker;
use treering_logs::LogEngine;
use treering_metrics::MetricsEngine;

pub fn engines(metrics: MetricsEngine, logs: LogEngine) -> Engines {
    [Arc::new(metrics), Arc::new(logs), Arc::new(treering_traces::SpanEngine::default())]
}

pub fn worker(signal: Signal) -> Worker {
    match signal {
        Signal::Metrics => treering_promql::work,
        Signal::Logs => treering_logql::work,
        Signal::Traces => treering_traceql::work,
    }
}
