//! The node's own metrics, in Prometheus's text format.

use std::time::Duration;

use anyhow::Result;
use metrics::{counter, gauge};
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use treering_cluster::Counters;
use treering_core::Signal;

const DURATION_BUCKETS_SECS: [f64; 15] =
    [0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 0.35, 0.5, 0.75, 1.0, 2.0, 5.0, 10.0, 30.0, 120.0];
/// Observations queue up until they are folded into buckets.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(5);

pub struct Telemetry {
    recorder: PrometheusHandle,
    process: metrics_process::Collector,
}

impl Telemetry {
    pub fn install() -> Result<Self> {
        let recorder =
            PrometheusBuilder::new().set_buckets(&DURATION_BUCKETS_SECS)?.install_recorder()?;
        let upkeep = recorder.clone();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(UPKEEP_INTERVAL).await;
                upkeep.run_upkeep();
            }
        });
        let process = metrics_process::Collector::default();
        process.describe();
        Ok(Self { recorder, process })
    }

    pub fn render(&self, cluster: &Counters) -> String {
        self.process.collect();
        for (name, total) in [
            ("treering_elections_won_total", cluster.elections_won),
            ("treering_map_writes_total", cluster.map_writes),
            ("treering_map_polls_total", cluster.map_polls),
            ("treering_takeovers_total", cluster.takeovers),
            ("treering_handoffs_total", cluster.handoffs),
            ("treering_databases_failed_total", cluster.databases_failed),
            ("treering_reroutes_total", cluster.reroutes),
            ("treering_incomplete_parts_total", cluster.incomplete_parts),
            ("treering_writer_overloads_total", cluster.overload_refusals),
            ("treering_log_slots_total", cluster.log_slots),
            ("treering_log_bytes_total", cluster.log_bytes),
            ("treering_log_hedges_total", cluster.hedges),
            ("treering_store_retries_total", cluster.store_retries),
            ("treering_flushes_total", cluster.flushes),
            ("treering_flush_failures_total", cluster.flush_failures),
            ("treering_flushed_bytes_total", cluster.flushed_bytes),
            ("treering_compactions_total", cluster.compactions),
            ("treering_compaction_failures_total", cluster.compaction_failures),
            ("treering_compacted_bytes_total", cluster.compacted_bytes),
            ("treering_objects_deleted_total", cluster.objects_deleted),
        ] {
            counter!(name).absolute(total);
        }
        for (name, value) in [
            ("treering_map_generation", cluster.generation as f64),
            ("treering_map_age_seconds", cluster.map_age_millis as f64 / 1000.0),
            ("treering_coordinator", f64::from(cluster.is_coordinator)),
            ("treering_wanted_writers", f64::from(cluster.wanted_writers)),
            ("treering_databases_owned", cluster.databases_owned as f64),
            ("treering_unflushed_bytes", cluster.unflushed_bytes as f64),
            ("treering_compaction_backlog_bytes", cluster.compaction_backlog_bytes as f64),
        ] {
            gauge!(name).set(value);
        }
        for (signal, bytes) in Signal::ALL.into_iter().zip(cluster.memory_bytes) {
            gauge!("treering_table_memory_bytes", "signal" => signal.as_str()).set(bytes as f64);
        }
        self.recorder.render()
    }
}
