//! The node's own metrics, in Prometheus's text format.

use std::{fmt::Write, time::Duration};

use anyhow::Result;
use metrics::{counter, describe_counter, describe_gauge, describe_histogram, gauge, histogram};
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use treering_core::{
    Reason, Signal,
    budget::{Budget, Class},
};
use treering_map::Counters;
use treering_node::{AckTimes, Awaited};

const DURATION_BUCKETS_SECS: [f64; 15] =
    [0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 0.35, 0.5, 0.75, 1.0, 2.0, 5.0, 10.0, 30.0, 120.0];
/// Observations queue up until they are folded into buckets.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(5);

/// The metrics that are recorded where their events happen, with their help.
#[rustfmt::skip]
const RECORDED_ELSEWHERE: &[(&str, &str)] = &[
    ("treering_records_total", "Records acknowledged through this gateway, repeats included."),
    ("treering_refused_records_total", "Records refused for good, by reason."),
    ("treering_connections_closed_for_memory_total", "Connections closed to keep their buffers within their share."),
    ("treering_repeated_lines_total", "Repeated log lines that flushes and compactions dropped."),
    ("treering_failed_writes_total", "Write requests that failed whole. Unavailable ones got a 503, or their senders stopped waiting."),
    ("treering_denied_requests_total", "Requests turned away for their credentials or tenant, by the right that they needed."),
    ("treering_reload_failed", "1 if the last reload found this file unusable, so that its earlier contents are in force."),
    ("treering_oidc_fetch_failed", "1 if the last fetch of this identity provider's keys failed, so that its earlier keys are in force."),
    ("treering_unknown_path_requests_total", "Requests that got 404 because no route has their path. The log names the first for each path."),
    ("treering_scanned_rows_total", "Rows of the scans that this node has finished."),
    ("treering_scan_retries_total", "Parts of scans that got 503, and were asked for again."),
    ("treering_scans_cut_off_total", "Scans that failed after their reply had begun. The log says why."),
    ("treering_rule_groups", "Rule groups that this node evaluates."),
    ("treering_rule_evaluations_total", "Rules evaluated."),
    ("treering_rule_failures_total", "Rules whose query failed, or whose samples were refused."),
    ("treering_rule_group_duration_seconds", "Time to evaluate a group's rules."),
    ("treering_rule_group_times_missed_total", "Times that a group skipped because it was behind. Recording rules backfill them."),
    ("treering_rule_group_waits_total", "Waits, of about a second each, by groups that are held up."),
    ("treering_rule_times_evaluated_total", "Times at which recording rules were evaluated, those of backfills and revisions included."),
    ("treering_rule_samples_revised_total", "Recorded samples that were changed or withdrawn."),
    ("treering_rule_rechecks_total", "Changes of alerts for which recorded samples were worked out anew."),
    ("treering_rule_recheck_failures_total", "Changes of alerts that went by stored samples, since those could not be worked out."),
    ("treering_rule_samples_dropped_total", "Samples of rules that were given up while writes failed."),
    ("treering_alerts_sent_total", "Alerts that an Alertmanager took, resends included."),
    ("treering_alerts_queued", "Alerts that wait for an Alertmanager."),
    ("treering_alerts_dropped_total", "Alerts not sent, for a full queue or for lack of --alertmanager."),
    ("treering_alert_send_failures_total", "Requests to an Alertmanager that failed."),
    ("treering_write_messages_total", "Messages of parts that this gateway sent to other writers."),
    ("treering_peer_calls_total", "Calls that this node made to other nodes, by the kind of request."),
    ("treering_peer_sent_bytes_total", "Bytes that this node sent to other nodes, replies included, by channel."),
    ("treering_cross_zone_bytes_total", "Bytes of this node's requests to nodes with another --zone, and of their replies."),
    ("treering_store_requests_total", "Requests to the object store, retries included."),
    ("treering_store_failures_total", "Requests to the object store that failed, were throttled or denied, or became overdue."),
    ("treering_store_overdue_requests", "Requests to the object store that still have no reply after 2 s, and 1 s for each MB sent, or whose reply has stalled for 2 s."),
    ("treering_query_task_retries_total", "Query tasks sent elsewhere because their worker failed or fell silent."),
    ("treering_query_tasks_declined_total", "Query tasks that this node gave to another worker, because their usual one had no room."),
    ("treering_query_followers_behind_total", "Query tasks that this node left to a database's owner, because its follower was loading or behind."),
    ("treering_query_build_seconds", "CPU time of building what later queries reuse: the view of a selector that is asked often, or the sums of an aggregate."),
    ("treering_query_tasks_shared_total", "Pieces of heavy tasks that this node gave to others."),
    ("treering_result_cache_hits_total", "Query tasks answered, at least in part, from the result cache or a shared run."),
    ("treering_peer_file_reads_total", "Reads of new files from the nodes that wrote them, by outcome."),
    ("treering_disk_cache_failed_writes_total", "Blocks that --cache-dir did not take."),
    ("treering_disk_cache_reads_total", "Blocks looked for in --cache-dir, by outcome."),
    ("treering_write_duration_seconds", "Time from decoding a write to acknowledging it."),
    ("treering_query_duration_seconds", "Time to answer a query, its wait in the queue included. Status 499 means that its client gave up after a second or more."),
    ("treering_query_cpu_seconds", "CPU time of queries on all nodes, by outcome. A fetched byte counts as 3 ns. A task that was stopped before its reply counts at its worker, as cancelled_task."),
    ("treering_query_room_wait_seconds", "How long other nodes' queries have waited for room at this node, if they had to ask."),
    ("treering_memory_allocated_bytes", "Memory in use on the heap. Resident memory also has free pages that are kept for reuse."),
    ("treering_memory_headroom_bytes", "Memory that the process can still take. At 0, writes and queries are refused."),
    ("treering_download_window_bytes", "The most that may be on its way from the store. It shrinks while the link is congested."),
    ("treering_cache_bytes", "Memory that caches files."),
    ("treering_query_memory_bytes", "Memory that running queries hold."),
    ("treering_table_memory_bytes", "Memory that unflushed records and series take."),
];

pub struct Telemetry {
    recorder: PrometheusHandle,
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
        for &(name, help) in RECORDED_ELSEWHERE {
            match name.rsplit('_').next() {
                Some("total") => describe_counter!(name, help),
                Some("seconds") => describe_histogram!(name, help),
                _ => describe_gauge!(name, help),
            }
        }
        start_at_zero();
        Ok(Self { recorder })
    }

    pub fn render(&self, cluster: &Counters, acks: &AckTimes, budget: &Budget) -> String {
        for (signal, bytes) in Signal::ALL.into_iter().zip(cluster.memory_bytes) {
            gauge!("treering_table_memory_bytes", "signal" => signal.as_str()).set(bytes as f64);
        }
        // Written here because the recorder's counters are whole numbers, and CPU time is not.
        let mut text = self.recorder.render();
        for (name, value, help) in readings(cluster) {
            let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
            _ = writeln!(text, "# HELP {name} {help}\n# TYPE {name} {kind}\n{name} {value}\n");
        }
        let name = "treering_class_cpu_seconds_total";
        let times = budget.cpu_time();
        let help = "CPU time by class of work, and by whether it yielded within 20 ms.";
        _ = writeln!(text, "# HELP {name} {help}\n# TYPE {name} counter");
        for (class, time) in Class::ALL.map(Class::as_str).into_iter().zip(times) {
            for (yielded, time) in [(true, time.total - time.unyielding), (false, time.unyielding)]
            {
                let labels = format!("class=\"{class}\",yielded=\"{yielded}\"");
                _ = writeln!(text, "{name}{{{labels}}} {}", time.as_secs_f64());
            }
        }
        write_ack_times(&mut text, acks);
        text
    }
}

fn write_ack_times(text: &mut String, acks: &AckTimes) {
    let mut family = |name: &str, help: &str, label: &str, values: Vec<(&str, f64)>| {
        _ = writeln!(text, "\n# HELP {name} {help}\n# TYPE {name} counter");
        for (key, value) in values {
            _ = writeln!(text, "{name}{{{label}={key:?}}} {value}");
        }
    };
    let [stages, late_stages] = [acks.stages, acks.late_stages]
        .map(|times| AckTimes::STAGES.into_iter().zip(times.map(|time| time.as_secs_f64())));
    let help = "The time of acknowledged writes, by the stage that their last part was in.";
    family("treering_ack_stage_seconds_total", help, "stage", stages.collect());
    let help = "The time of writes that took over 500 ms, by stage.";
    family("treering_late_ack_stage_seconds_total", help, "stage", late_stages.collect());
    let mut by_writer = |name, help, value: fn(&Awaited) -> f64| {
        let values = acks.writers.iter().map(|(writer, awaited)| (writer.as_str(), value(awaited)));
        family(name, help, "writer", values.collect());
    };
    let help = "Acknowledged writes, by the writer that they waited for last.";
    by_writer("treering_acks_total", help, |awaited| awaited.requests as f64);
    let help = "Writes that took over 500 ms, by the writer that they waited for last.";
    by_writer("treering_late_acks_total", help, |awaited| awaited.late_requests as f64);
    let help = "The time of acknowledged writes, by the writer that they waited for last.";
    by_writer("treering_ack_seconds_total", help, |awaited| awaited.time.as_secs_f64());
}

/// `increase` misses the event that creates a series, and for an alert that is the one that counts.
fn start_at_zero() {
    use Reason::*;
    let reasons =
        [Malformed, NoTimestamp, TooOld, TooNew, TooLarge, Conflict, SeriesLimit, Unsupported];
    for signal in Signal::ALL.map(Signal::as_str) {
        _ = counter!("treering_records_total", "signal" => signal);
        _ = histogram!("treering_write_duration_seconds", "signal" => signal);
        for reason in reasons.map(Reason::as_str) {
            _ = counter!("treering_refused_records_total", "signal" => signal, "reason" => reason);
        }
        for cause in ["malformed", "too_large", "unavailable"] {
            _ = counter!("treering_failed_writes_total", "signal" => signal, "cause" => cause);
        }
    }
    for operation in ["get", "head", "put", "list", "delete"] {
        _ = counter!("treering_store_requests_total", "operation" => operation);
        _ = counter!("treering_store_failures_total", "operation" => operation);
        _ = gauge!("treering_store_overdue_requests", "operation" => operation);
    }
    for status in ["400", "401", "403"] {
        for right in ["read", "write", "admin"] {
            _ = counter!("treering_denied_requests_total", "right" => right, "status" => status);
        }
    }
    for api in ["prometheus", "loki", "tempo", "jaeger", "scan"] {
        for status in ["200", "499", "503"] {
            _ = histogram!("treering_query_duration_seconds", "api" => api, "status" => status);
        }
    }
    _ = counter!("treering_query_task_retries_total");
    _ = counter!("treering_query_tasks_declined_total");
    _ = counter!("treering_query_followers_behind_total");
    _ = counter!("treering_query_tasks_shared_total");
    _ = counter!("treering_rule_failures_total");
    _ = counter!("treering_rule_group_times_missed_total");
    _ = counter!("treering_rule_group_waits_total");
    _ = counter!("treering_alerts_dropped_total");
    _ = counter!("treering_alert_send_failures_total");
}

/// The metrics that are read at each scrape: name, value and help.
#[rustfmt::skip]
fn readings(node: &Counters) -> impl Iterator<Item = (&'static str, f64, &'static str)> {
    let whole = [
        ("treering_elections_won_total", node.elections_won, "Times that this node became the coordinator."),
        ("treering_map_writes_total", node.map_writes, "Map generations written."),
        ("treering_map_polls_total", node.map_polls, "Times that the map was read."),
        ("treering_takeovers_total", node.takeovers, "Databases opened without a handoff: new, woken or from a lost owner."),
        ("treering_handoffs_total", node.handoffs, "Planned handoffs of a database."),
        ("treering_swaps_total", node.swaps, "Databases taken from a slow owner by its standby, or taken back."),
        ("treering_promotions_total", node.promotions, "Takeovers that a standby began before the map said so."),
        ("treering_databases_failed_total", node.databases_failed, "Databases given up because of a fence or a failure."),
        ("treering_follower_reads_total", node.follower_reads, "Reads answered as a follower."),
        ("treering_reroutes_total", node.reroutes, "Parts of writes sent again to another owner."),
        ("treering_incomplete_parts_total", node.incomplete_parts, "Parts of writes sent again with the labels that their database lacked."),
        ("treering_writer_overloads_total", node.overload_refusals, "Parts of writes turned away because this writer had no room or core for them in time."),
        ("treering_repeated_parts_total", node.repeated_parts, "Resent parts of samples that this writer knew by their digests."),
        ("treering_log_slots_total", node.log_slots, "Log objects stored."),
        ("treering_log_bytes_total", node.log_bytes, "Bytes stored in logs."),
        ("treering_log_hedges_total", node.hedges, "Slow reads and writes of the store that were sent a second time."),
        ("treering_store_retries_total", node.store_retries, "Failed reads and writes of logs and manifests that were tried again."),
        ("treering_flushes_total", node.flushes, "Flushes of a table to files."),
        ("treering_flush_failures_total", node.flush_failures, "Flushes that failed. Their records stay in the log."),
        ("treering_flushed_bytes_total", node.flushed_bytes, "Bytes of files written by flushes."),
        ("treering_compactions_total", node.compactions, "Compactions committed."),
        ("treering_compaction_failures_total", node.compaction_failures, "Compactions that failed."),
        ("treering_compacted_bytes_total", node.compacted_bytes, "Bytes of files written by compactions."),
        ("treering_objects_deleted_total", node.objects_deleted, "Objects deleted from the bucket."),
        ("treering_map_generation", node.generation, "The generation of this node's map."),
        ("treering_coordinator", node.is_coordinator.into(), "1 on the coordinator, and 0 elsewhere."),
        ("treering_wanted_writers", node.wanted_writers.into(), "The writers that the whole cluster's load calls for. Every node reports it."),
        ("treering_databases_owned", node.databases_owned, "Databases that this node owns."),
        ("treering_cold_standbys", node.cold_standbys, "Databases that this node stands by for, and could not take over at once."),
        ("treering_unflushed_bytes", node.unflushed_bytes, "Bytes of log that a successor would have to replay."),
        ("treering_followed_bytes", node.followed_bytes, "Memory of the tables that this node follows."),
        ("treering_compaction_backlog_bytes", node.compaction_backlog_bytes, "Bytes of files that wait for compaction."),
    ];
    let process = metrics_process::collector::collect();
    let float = |value: Option<u64>| value.map(|value| value as f64);
    let others = [
        ("treering_map_age_seconds", Some(node.map_age_millis as f64 / 1000.0), "Time since the bucket confirmed this node's map."),
        ("process_cpu_seconds_total", process.cpu_seconds_total, "User and system CPU time."),
        ("process_resident_memory_bytes", float(process.resident_memory_bytes), "Resident memory."),
        ("process_open_fds", float(process.open_fds), "Open file descriptors."),
        ("process_max_fds", float(process.max_fds), "The limit on open file descriptors."),
        ("process_start_time_seconds", float(process.start_time_seconds), "When the process started, in Unix time."),
        ("process_threads", float(process.threads), "Operating system threads."),
    ];
    let whole = whole.into_iter().map(|(name, value, help)| (name, value as f64, help));
    whole.chain(others.into_iter().filter_map(|(name, value, help)| Some((name, value?, help))))
}
