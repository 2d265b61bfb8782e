//! Which engine stores each signal, and which language reads it.

use std::sync::Arc;

use bytes::Bytes;
use treering_context::Engines;
use treering_core::{KeySet, Query, Result, Signal};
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

/// The keys that a scan's selector can match, and its task as the signal's [`worker`] takes it.
pub fn scan_task(query: &Query, task: treering_scan::Task) -> Result<(KeySet, Bytes)> {
    match task.columns.signal {
        Signal::Metrics => treering_promql::scan_task(query, task),
        Signal::Logs => treering_logql::scan_task(query, task),
        Signal::Traces => treering_traceql::scan_task(query, task),
    }
}
