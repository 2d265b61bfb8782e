//! Which engine stores each signal, and which language reads it.

use std::sync::Arc;

use treering_cluster::Engines;
use treering_core::{Signal, Worker};
use treering_metrics::MetricsEngine;

pub fn engines(metrics: MetricsEngine) -> Engines {
    [
        Arc::new(metrics),
        Arc::new(treering_logs::LogEngine),
        Arc::new(treering_traces::SpanEngine::default()),
    ]
}

pub fn worker(signal: Signal) -> Worker {
    match signal {
        Signal::Metrics => treering_promql::work,
        Signal::Logs => treering_logql::work,
        Signal::Traces => treering_traceql::work,
    }
}
