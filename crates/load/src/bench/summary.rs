//! The figures of a run or of one phase of it, from its record, and whether the run counts.

use std::collections::BTreeMap;
use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, ensure};
use itertools::Itertools;
use serde_json::json;

use super::bill::Measured;
use super::queries::Verdicts;
use super::record::{Record, Second};
use super::report::Report;
use crate::check::panels::WHOLE_DASHBOARD;
use crate::data::{SECOND_NS, Signal};

const SETTLED_LOG_SHARE: f64 = 0.01;
/// One write in a hundred may take longer.
pub const LATE_WRITE: Duration = Duration::from_millis(500);
/// No write should take longer.
pub const STALLED_WRITE: Duration = Duration::from_millis(1500);
const DASHBOARD_P99: Duration = Duration::from_secs(1);
const STORE_LATENCY_MS: (f64, f64) = (20.0, 200.0);
/// An instrument is a limit once it adds a twentieth of the allowed latency, or has hardly any idle time.
const NOTICEABLE_DELAY_MS: f64 = 25.0;
const SATURATED_SHARE: f64 = 0.85;
const MIB: f64 = (1 << 20) as f64;

/// Whole seconds after the start, written `ramp=90s..210s`.
#[derive(Clone, Debug)]
pub struct Phase {
    name: String,
    after_s: Range<i64>,
}

impl FromStr for Phase {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (name, times) = text.split_once('=').unwrap_or((text, text));
        let (from, to) =
            times.split_once("..").context("expected NAME=FROM..TO, such as ramp=90s..210s")?;
        let seconds = |time| {
            anyhow::Ok(i64::from(u32::try_from(humantime::parse_duration(time)?.as_secs())?))
        };
        let after_s = seconds(from)?..seconds(to)?;
        ensure!(!after_s.is_empty(), "a phase must last at least a second");
        Ok(Self { name: name.to_owned(), after_s })
    }
}

/// A stretch of a run.
struct Stretch<'a> {
    record: &'a Record,
    /// Before the name of each group of figures.
    prefix: String,
    /// The whole run's seconds take in the settling, whose CPU counts.
    unix_s: Range<i64>,
    all: Second,
    /// Requests count only while sending, or the polling of an idle cluster would be billed as work.
    sending: Second,
    sending_s: f64,
}

impl Record {
    /// When the last part finished with a signal, or with all. For a run that was stopped, its last second.
    fn sent_ns(&self, signal: Option<Signal>) -> i64 {
        let finished = self.ended_ns.len() == self.senders.numbers.len() * self.run.signals.len();
        let ends = self.ended_ns.iter().filter(|((ended_signal, _), _)| {
            finished && signal.is_none_or(|signal| signal == *ended_signal)
        });
        let last_ns = self.seconds.keys().last().map_or(0, |unix_s| (unix_s + 1) * SECOND_NS - 1);
        ends.map(|(_, ended_ns)| *ended_ns).max().unwrap_or(last_ns)
    }

    fn whole(&self) -> Stretch<'_> {
        let began_ns = self.began_ns.unwrap_or_default();
        let sent_ns = self.sent_ns(None);
        // A generator that starts late has requests that were due before it began.
        let first_s = self.seconds.iter().find(|(_, second)| !second.flows.is_empty());
        let first_s = first_s.map_or(i64::MAX, |(unix_s, _)| *unix_s).min(began_ns / SECOND_NS);
        Stretch {
            record: self,
            prefix: String::new(),
            unix_s: first_s..i64::MAX,
            all: self.sum(first_s..i64::MAX),
            sending: self.sum(first_s..sent_ns / SECOND_NS + 1),
            sending_s: (sent_ns - began_ns) as f64 / 1e9,
        }
    }

    fn phase(&self, Phase { name, after_s }: &Phase) -> Stretch<'_> {
        let start_s = self.run.data_ns.start / SECOND_NS;
        let end_s = self.seconds.keys().last().map_or(start_s, |unix_s| unix_s + 1);
        let unix_s = start_s + after_s.start..end_s.min(start_s + after_s.end);
        let all = self.sum(unix_s.clone());
        let sending_s = (unix_s.end - unix_s.start) as f64;
        Stretch {
            record: self,
            prefix: format!("{name}: "),
            unix_s,
            sending: all.clone(),
            all,
            sending_s,
        }
    }

    pub fn report_sending(&self, phases: &[Phase], report: &mut Report) {
        if self.began_ns.is_none() {
            return;
        }
        for phase in phases.iter().map(|phase| self.phase(phase)) {
            // The whole run's faults include each phase's.
            let fault_count = report.faults.len();
            if phase.sending_s > 0.0 {
                phase.report(report);
                let missed = phase.missed_limits();
                let figures = json!({"met": missed.is_empty(), "missed": (!missed.is_empty()).then(|| missed.join("; "))});
                phase.add(report, "latency limits", figures);
            } else {
                phase.add(report, "note", "it starts after the run's end".into());
            }
            report.faults.truncate(fault_count);
            println!();
        }
        self.whole().report(report);
    }

    pub fn report_audit(&self, signal: Signal, report: &mut Report) {
        let Some((parts, audit)) = self.audits.get(&signal) else { return };
        let figures = json!({
            "expected": audit.expected,
            "found_exactly": audit.found_exactly,
            "asked_again": (audit.asked_again > 0).then_some(audit.asked_again),
            "asked_in_pieces": (audit.asked_in_pieces > 0).then_some(audit.asked_in_pieces),
            "parts": (parts.of > 1).then(|| format!("{} of {}", parts.numbers.len(), parts.of)),
            "seconds": audit.seconds,
            "cannot_judge": self.first_drops.contains_key(&signal).then_some(
                "senders dropped records, and each count that lacks one is wrong and finds nothing"
            ),
        });
        audit.verdicts.report(&format!("audit of {}", signal.records()), figures, report);
    }

    /// A run counts if nothing is lost or doubled, and it keeps the limits on latency with a store as slow as S3.
    pub fn report_verdict(&self, report: &mut Report) {
        let whole = self.whole();
        let mut reasons = whole.missed_limits();
        let mut need =
            |holds: bool, otherwise: String| reasons.extend((!holds).then_some(otherwise));
        need(self.run.on_schedule, "it was not sent on schedule".into());
        need(self.is_sent(), "not everything was sent".into());
        need(whole.all.flow().dropped == 0, "records were dropped".into());
        need(whole.all.dashboards().wrong == 0, "dashboards were wrong".into());
        for signal in &self.run.signals {
            let records = signal.records();
            let audit = self.audits.get(signal);
            let Some((_, audit)) = audit.filter(|(parts, _)| parts.are_all()) else {
                need(false, format!("{records} were not all audited"));
                continue;
            };
            let acknowledged = whole.all.flows.get(signal).map_or(0, |flow| flow.acknowledged);
            let all_right = audit.verdicts.wrong + audit.verdicts.failed.count() == 0;
            need(
                all_right && audit.found_exactly == acknowledged,
                format!("the audit of {records} did not find exactly what was acknowledged"),
            );
        }
        let readings = self.within(whole.unix_s).flat_map(|second| second.stores.values());
        need(
            readings
                .map(|store| store.is_like_s3 || store.latency_ms == STORE_LATENCY_MS)
                .all_equal_value()
                == Ok(true),
            "the store was not seen to answer in 20 to 200 ms, or like S3".into(),
        );
        let because = (!reasons.is_empty()).then(|| reasons.join("; "));
        report.add("verdict", json!({"counts": reasons.is_empty(), "not_because": because}));
    }
}

impl Stretch<'_> {
    fn add(&self, report: &mut Report, name: &str, figures: serde_json::Value) {
        report.add(&format!("{}{name}", self.prefix), figures);
    }

    fn is_whole(&self) -> bool {
        self.prefix.is_empty()
    }

    fn missed_limits(&self) -> Vec<String> {
        let acks = self.all.flow().latencies;
        // A dashboard that fails never loads, however quickly it fails.
        let loads = |name, Verdicts { latencies, failed, .. }: &Verdicts| {
            let quick_failures = failed.count() - failed.count_above(DASHBOARD_P99);
            let late = latencies.count_above(DASHBOARD_P99) + quick_failures;
            (name, latencies.count(), late, "failed or took over 1 s")
        };
        let kinds = [
            ("acknowledgments", acks.count(), acks.count_above(LATE_WRITE), "took over 500 ms"),
            loads("dashboards", &self.all.dashboards()),
        ];
        // They are too few to show among the single queries.
        let whole = self
            .all
            .dashboards
            .get(WHOLE_DASHBOARD)
            .map(|verdicts| loads("whole dashboards", verdicts));
        let missed =
            kinds.into_iter().chain(whole).filter_map(|(name, count, late, limit)| match count {
                0 => Some(format!("there were no {name}")),
                _ => (late * 100 > count).then(|| {
                    format!("{:.2}% of {name} {limit}", late as f64 * 100.0 / count as f64)
                }),
            });
        missed.collect()
    }

    fn report(&self, report: &mut Report) {
        self.record.run.signals.iter().for_each(|&signal| self.report_flow(signal, report));
        let flow = self.all.flow();
        let figures = json!({
            "ack_ms": flow.latencies.summary(),
            "retries": flow.retries,
            "most_behind_s": self.record.run.on_schedule.then(|| self.all.behind_s()),
            "parts": (self.record.senders.of > 1).then(|| format!("{} of {}", self.record.senders.numbers.len(), self.record.senders.of)),
        });
        self.add(report, "all writes", figures);
        self.report_late_writes(report);
        if !self.all.dashboards.is_empty() {
            self.all.dashboards().report(&format!("{}dashboards", self.prefix), json!({}), report);
        }
        // Their faults are among those above.
        let fault_count = report.faults.len();
        for (kind, verdicts) in &self.all.dashboards {
            if self.is_whole() || kind == WHOLE_DASHBOARD {
                verdicts.report(&format!("{}dashboards: {kind}", self.prefix), json!({}), report);
            }
        }
        report.faults.truncate(fault_count);
        self.report_generators(report);
        self.report_stores(report);
        // One part's records against the whole cluster's use would give a wrong cost.
        if self.record.senders.are_all() {
            self.report_cost(report);
        }
    }

    fn report_late_writes(&self, report: &mut Report) {
        let record = self.record;
        let all = self.all.flow().latencies;
        if !record.run.on_schedule {
            return;
        }
        let seconds = record.seconds.iter().filter(|(unix_s, _)| self.unix_s.contains(unix_s));
        let shares = seconds
            .map(|(unix_s, second)| (unix_s, second.flow().latencies.percent_above(LATE_WRITE)));
        let late = Vec::from_iter(shares.filter(|(_, percent)| *percent > 1.0));
        let worst = late.iter().max_by(|a, b| a.1.total_cmp(&b.1)).map(|(unix_s, percent)| {
            json!({"second": *unix_s - record.run.data_ns.start / SECOND_NS, "percent": percent})
        });
        let figures = json!({
            "percent": all.percent_above(LATE_WRITE),
            "over_1500_ms": all.count_above(STALLED_WRITE),
            "seconds_with_over_1_percent": late.len(),
            "worst": worst,
        });
        self.add(report, "late writes", figures);
    }

    fn report_flow(&self, signal: Signal, report: &mut Report) {
        let record = self.record;
        let name = signal.records();
        let flow = self.all.flows.get(&signal).cloned().unwrap_or_default();
        let ended_early_ns =
            if self.is_whole() { record.sent_ns(None) - record.sent_ns(Some(signal)) } else { 0 };
        let figures = json!({
            "acknowledged": flow.acknowledged,
            "per_second": flow.acknowledged as f64 / (self.sending_s - ended_early_ns as f64 / 1e9),
            "requests": flow.latencies.count(),
            "ack_ms": flow.latencies.summary(),
            "retries": flow.retries,
            "retried_for": record.last_retries.get(&signal).filter(|_| self.is_whole()),
            "dropped": flow.dropped,
        });
        self.add(report, name, figures);
        let dropped =
            |problem| format!("{} {name} were dropped, the first {problem}", flow.dropped);
        report.faults.extend(record.first_drops.get(&signal).map(dropped));
    }

    fn report_generators(&self, report: &mut Report) {
        let generators = self.sending.generators.values();
        let delays = self.sending.flow().own_delays;
        let cores = generators.clone().map(|generator| generator.process.cpu_s() / self.sending_s);
        let busy_share = busiest_share(
            cores.clone(),
            generators.clone().map(|generator| generator.cores_available),
        );
        // Flat out, a batch is never early, so its whole making is delay.
        let delays_requests =
            self.record.run.on_schedule && delays.percentile_ms(99) > NOTICEABLE_DELAY_MS;
        let figures = json!({
            "cores": cores.sum::<f64>(),
            "busiest_cpu_percent": 100.0 * busy_share,
            "busiest_mb_per_second": most(generators.clone().map(|generator| generator.sent_bytes as f64)) / 1e6 / self.sending_s,
            "largest_memory_mib": most(generators.map(|generator| generator.process.memory_bytes as f64)) / MIB,
            "own_delay_ms": delays.summary(),
            "is_a_limit": busy_share > SATURATED_SHARE || delays_requests,
        });
        self.add(report, "generator", figures);
    }

    fn report_stores(&self, report: &mut Report) {
        let stores = self.sending.stores.values();
        let all = self.sending.stores_use();
        // A store that does not report its own effort leaves these empty.
        if all.own_delays.count() == 0 {
            return;
        }
        let cores = stores.clone().map(|store| store.process.cpu_s() / self.sending_s);
        let busy_share =
            busiest_share(cores.clone(), stores.clone().map(|store| store.cores_available));
        let delays_requests = all.own_delays.percentile_ms(99) > NOTICEABLE_DELAY_MS;
        let was_full = all.refused_when_full > 0;
        let traffic =
            stores.clone().map(|store| store.counts.bytes_written.max(store.counts.bytes_read));
        let figures = json!({
            "cores": cores.sum::<f64>(),
            "busiest_cpu_percent": 100.0 * busy_share,
            "busiest_mb_per_second": most(traffic) / 1e6 / self.sending_s,
            "largest_memory_mib": most(stores.map(|store| store.process.memory_bytes as f64)) / MIB,
            "own_delay_ms": all.own_delays.summary(),
            "upload_ms": all.uploads.summary(),
            "refused_when_full": was_full.then_some(all.refused_when_full),
            "is_a_limit": busy_share > SATURATED_SHARE || delays_requests || was_full,
        });
        self.add(report, "store", figures);
    }

    /// The share of Larkspur's series that were being sent at the busiest moment.
    fn peak_scale(&self) -> f64 {
        let run = &self.record.run;
        let end_ns = self.unix_s.end.saturating_mul(SECOND_NS).min(run.data_ns.end);
        let start_ns = self.unix_s.start.saturating_mul(SECOND_NS).max(run.data_ns.start);
        let along = |times_ns: &Range<i64>, time_ns: i64| {
            let length_ns = (times_ns.end - times_ns.start).max(1);
            ((time_ns - times_ns.start) as f64 / length_ns as f64).clamp(0.0, 1.0)
        };
        let fallen = run.fall_ns.as_ref().map_or(0.0, |fall_ns| along(fall_ns, start_ns));
        let growth = run.surge.as_ref().map_or(0.0, |(ramp_ns, factor)| {
            (along(ramp_ns, end_ns) - fallen) * (*factor as f64 - 1.0)
        });
        run.scale * (1.0 + growth)
    }

    fn report_cost(&self, report: &mut Report) {
        let record = self.record;
        let run = &self.record.run;
        let seconds = || record.within(self.unix_s.clone());
        let processes = seconds().map(|second| second.nodes.len()).max().unwrap_or(0);
        let peak_memory_bytes =
            most(seconds().map(|second| second.nodes_use().memory_bytes as f64));
        let cpu_s = self.all.nodes_use().cpu_s();
        let store = self.sending.stores_use().counts;
        // CPU and bytes cannot be told apart by signal, so figures per record need a run of one signal.
        let alone =
            run.signals.iter().exactly_one().ok().map(|_| self.all.flow().acknowledged as f64);
        if processes > 0 {
            let nodes = self.sending.nodes.iter();
            let busiest =
                nodes.clone().max_by_key(|(_, node)| node.cpu_ms).filter(|_| processes > 1);
            let figures = json!({
                "processes": processes,
                "cpu_seconds": cpu_s,
                "cores": self.sending.nodes_use().cpu_s() / self.sending_s,
                "records_per_cpu_second": alone.map(|count| count / cpu_s),
                "peak_memory_mib": peak_memory_bytes / MIB,
                "memory_bytes_per_series": (run.signals == [Signal::Metrics]).then(|| peak_memory_bytes / (self.peak_scale() / run.scale * run.series as f64)),
                "busiest": busiest.map(|(name, node)| json!({"node": name, "cores": node.cpu_s() / self.sending_s})),
                "largest_memory_mib": busiest.map(|_| most(nodes.map(|(_, node)| node.memory_bytes as f64)) / MIB),
            });
            self.add(report, "use", figures);
        }
        if record.stored.is_none() && self.all.stores.is_empty() {
            return;
        }
        // The log is deleted within minutes, so billing it for 30 days would be far off. So would ignoring it.
        let settled =
            record.stored.filter(|stored| stored.log_bytes <= SETTLED_LOG_SHARE * stored.bytes);
        let larkspur_s = larkspur_seconds(&self.all, &run.signals);
        let share = larkspur_s / larkspur_seconds(&record.sum(0..i64::MAX), &run.signals);
        let in_files = |signal: Signal| record.stored?.bytes_per_record[signal as usize];
        let flows = self.all.flows.iter();
        let once_flushed =
            flows.map(|(signal, flow)| Some(in_files(*signal)? * flow.acknowledged as f64));
        let stored_bytes = settled.map(|stored| stored.bytes * share).or(once_flushed.sum());
        let per_second =
            |count: f64| (!self.all.stores.is_empty()).then_some(count / self.sending_s);
        let of_run = record.stored.filter(|_| self.is_whole());
        let unsettled = stored_bytes.is_none();
        let figures = json!({
            "bytes": of_run.map(|stored| stored.bytes),
            "log_bytes": of_run.filter(|_| unsettled).map(|stored| stored.log_bytes),
            "note": (unsettled && self.is_whole()).then_some("no total bill until each signal has been flushed: try --settle 5m"),
            "bytes_per_record": alone.zip(stored_bytes).map(|(count, bytes)| bytes / count),
            "bytes_in_files": of_run.map(|_| BTreeMap::from_iter(run.signals.iter().map(|&signal| (signal.records(), in_files(signal))))),
            "puts_per_second": per_second(store.put + store.list),
            "gets_per_second": per_second(store.get + store.head),
        });
        self.add(report, "stored", figures);
        let kinds = self.sending.stores_use().kinds;
        for (column, name) in ["PUTs and LISTs a second", "GETs a second"].into_iter().enumerate() {
            let rates = kinds.iter().map(|(kind, counts)| (kind, counts[column] / self.sending_s));
            let rates = BTreeMap::from_iter(rates.filter(|rate| rate.1 > 0.0));
            if !rates.is_empty() {
                self.add(report, name, json!(rates));
            }
        }
        if processes > 0 && !run.thinned {
            let measured = Measured {
                cpu_s,
                peak_memory_bytes,
                processes,
                store,
                stored_bytes,
                larkspur_s,
                peak_scale: self.peak_scale(),
                elapsed_s: self.sending_s,
                dollars_per_gb: run.dollars_per_gb,
                bytes_across_zones: self.sending.nodes_use().cross_zone_bytes as f64,
                bytes_between_nodes: self.sending.nodes_use().sent_bytes as f64,
                machine: run.machine,
            };
            let mut bill = json!(measured.bill());
            bill["covers"] = run.signals.iter().map(|signal| signal.records()).join("+").into();
            self.add(report, "Larkspur's month", bill);
        }
    }
}

/// How long Larkspur takes to send as many records.
fn larkspur_seconds(sum: &Second, signals: &[Signal]) -> f64 {
    let times_s =
        sum.flows.iter().map(|(signal, flow)| flow.acknowledged as f64 / signal.larkspur_rate());
    times_s.sum::<f64>() / signals.len() as f64
}

fn most(values: impl Iterator<Item = f64>) -> f64 {
    values.fold(0.0, f64::max)
}

/// The highest share of its own cores that any of some machines used.
fn busiest_share(used: impl Iterator<Item = f64>, available: impl Iterator<Item = usize>) -> f64 {
    most(used.zip(available).map(|(used, available)| used / available.max(1) as f64))
}
