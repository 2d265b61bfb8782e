//! The send step: runs the senders and dashboards, watches them each second, and reports what the data cost.

use std::fs::File;
use std::io::{IsTerminal, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use itertools::Itertools;
use parking_lot::Mutex;
use serde_json::json;
use tokio::task::JoinSet;

use super::Bench;
use super::bill::{DOLLARS_PER_BUCKET_GB, DOLLARS_PER_DISK_GB, Measured};
use super::meter::{ProcessMeter, StoreCounts, Usage, read_store, read_stores};
use super::queries::Verdicts;
use super::report::Report;
use crate::data::{SERIES_PER_POD, Signal, now_ns};
use crate::send::{Latencies, Part, Plan, Protocol, Sender};
use crate::target::{Pool, Product};

/// What the keys of Treering's write-ahead log have in common.
const LOG_KEY_PART: &str = "/log/";
const SETTLED_LOG_SHARE: f64 = 0.01;
const TIMELINE_HEADER: &str = "unix_s,samples,lines,spans,retries,dropped,ack_p50_ms,ack_p99_ms,dashboards,dashboard_p99_ms,\
    dashboards_failed,dashboards_wrong,nodes_up,cores,memory_bytes";

impl Bench {
    fn sender(
        &self,
        signal: Signal,
        health_checks: &mut JoinSet<()>,
    ) -> anyhow::Result<Arc<Sender>> {
        let (args, protocol) = (&self.args, self.args.protocols[signal as usize]);
        let pool =
            Pool::new(args.write_urls(signal), &self.headers, protocol == Protocol::OtlpGrpc)?;
        pool.watch_health(health_checks);
        let (request_records, end_ns) = (args.request_size[signal as usize] as usize, self.end_ns);
        let (product, pace, part, give_up) = (args.product, args.pace(), args.part, args.give_up);
        Sender::new(
            self.world.clone(),
            Plan { signal, protocol, product, pool, request_records, pace, part, end_ns, give_up },
        )
    }

    pub(super) async fn ingest(&self, report: &mut Report) -> anyhow::Result<()> {
        let (args, mut health_checks) = (&self.args, JoinSet::new());
        let senders: Vec<_> = args
            .signals
            .iter()
            .map(|&signal| self.sender(signal, &mut health_checks))
            .try_collect()?;
        let urls = args.signals.iter().flat_map(|&signal| args.urls(signal)).cloned();
        let mut meter = ProcessMeter::new(&args.pid, urls, self.client.clone());
        let mut own_meter =
            ProcessMeter::new(&[std::process::id()], std::iter::empty(), self.client.clone());
        let store_before = read_store(args, &self.client).await?;
        tokio::join!(meter.read(), own_meter.read());

        let (began, dashboards) = (Instant::now(), Arc::new(Mutex::new(Verdicts::default())));
        let send = |sender: &Arc<Sender>| {
            let sending = sender.clone().run();
            async move { (sending.await, began.elapsed().as_secs_f64()).1 }
        };
        let work = async {
            let sending = futures::future::join_all(senders.iter().map(send));
            let (sending_s, ()) = tokio::join!(sending, self.dashboards(&senders, &dashboards));
            let counted = (began.elapsed().as_secs_f64(), read_store(args, &self.client).await?);
            self.flush_peers().await?;
            tokio::time::sleep(args.settle).await;
            anyhow::Ok((sending_s, counted))
        };
        let (sending_s, (elapsed_s, store_sent)) = tokio::select! {
            done = work => done?,
            Err(error) = self.watch(&senders, &dashboards, &mut meter) => return Err(error),
        };
        let (usage, own_usage) = tokio::join!(meter.read(), own_meter.read());
        // Requests are counted while sending, or the polling of an idle cluster would be billed as work.
        let bytes_stored = read_store(args, &self.client).await?.bytes_stored;
        let store = StoreCounts { bytes_stored, ..store_sent }.plus(-1.0, store_before);

        for (sender, sending_s) in senders.iter().zip(sending_s) {
            report_sender(sender, sending_s, report);
        }
        let dashboards = dashboards.lock().clone();
        if dashboards.latencies.count() > 0 {
            dashboards.report("dashboards", json!({}), report);
        }
        let slowest_batch_ms = senders
            .iter()
            .map(|sender| sender.tally.lock().encoding.quantile_ms(0.99))
            .fold(0.0, f64::max);
        report.add(
            "generator",
            json!({"cores": own_usage.cpu_s / elapsed_s, "batch_p99_ms": slowest_batch_ms}),
        );
        let log_bytes =
            read_stores(&args.store_url, LOG_KEY_PART, &self.client).await?.bytes_stored;
        self.report_cost(&senders, usage, store, log_bytes, elapsed_s, report);
        Ok(())
    }

    /// The peers hold data in memory for up to hours. Their stored bytes and the CPU to write them only show after this.
    async fn flush_peers(&self) -> anyhow::Result<()> {
        for &signal in &self.args.signals {
            let paths: &[&str] = match (self.args.product, signal) {
                (Product::Victoria, _) => &["/internal/force_flush", "/internal/force_merge"],
                (Product::Grafana, Signal::Metrics) => &["/ingester/flush?wait=true"],
                (Product::Grafana, Signal::Logs) => &["/flush"],
                (Product::Grafana, Signal::Traces) | (Product::Treering, _) => &[],
            };
            for (url, path) in self.pool(signal).urls().cartesian_product(paths).collect_vec() {
                self.client.post(format!("{url}{path}")).send().await?.error_for_status()?;
            }
        }
        Ok(())
    }

    /// Samples the run each second, for the peak of memory, the timeline and the progress line.
    async fn watch(
        &self,
        senders: &[Arc<Sender>],
        dashboards: &Mutex<Verdicts>,
        meter: &mut ProcessMeter,
    ) -> anyhow::Result<()> {
        let create = |path: &std::path::PathBuf| {
            File::create(path).with_context(|| format!("creating {}", path.display()))
        };
        let mut timeline = self.args.timeline.as_ref().map(create).transpose()?;
        let mut write =
            |line: &str| timeline.as_mut().map_or(Ok(()), |file| writeln!(file, "{line}"));
        write(TIMELINE_HEADER)?;
        let (mut ticks, mut earlier, mut earlier_cpu_s) =
            (tokio::time::interval(Duration::from_secs(1)), [0; 7], 0.0);
        for second in 0u64.. {
            ticks.tick().await;
            let (mut totals, mut acks, mut last_retry) = ([0; 7], Latencies::default(), None);
            for sender in senders {
                let mut tally = sender.tally.lock();
                totals[sender.plan.signal as usize] = tally.acknowledged;
                (totals[3], totals[4]) = (totals[3] + tally.retries, totals[4] + tally.dropped);
                acks.add(&std::mem::take(&mut tally.recent));
                last_retry = last_retry.or(tally.last_retry.clone());
            }
            let panels = {
                let mut dashboards = dashboards.lock();
                (totals[5], totals[6]) = (dashboards.failed, dashboards.wrong);
                std::mem::take(&mut dashboards.recent)
            };
            let [samples, lines, spans, retries, dropped, failed, wrong] =
                std::array::from_fn(|index| totals[index] - earlier[index]);
            let (unix_s, usage) = (now_ns() / 1_000_000_000, meter.read().await);
            let (p50, p99, cores) =
                (acks.quantile_ms(0.5), acks.quantile_ms(0.99), usage.cpu_s - earlier_cpu_s);
            let (panel_count, panel_p99, nodes) =
                (panels.count(), panels.quantile_ms(0.99), senders[0].plan.pool.healthy_count());
            write(&format!(
                "{unix_s},{samples},{lines},{spans},{retries},{dropped},{p50},{p99},{panel_count},{panel_p99},{failed},{wrong},{nodes},{cores:.2},{}",
                usage.memory_bytes
            ))?;
            if second % if std::io::stderr().is_terminal() { 5 } else { 30 } == 4 {
                let retrying = last_retry
                    .filter(|_| retries > 0)
                    .map(|problem| format!("; retrying: {:.200}", problem.trim()));
                let retrying = retrying.unwrap_or_default();
                eprintln!(
                    "{second:>5} s: {samples} samples, {lines} lines and {spans} spans a second, p99 {p99:.0} ms{retrying}"
                );
            }
            (earlier, earlier_cpu_s) = (totals, usage.cpu_s);
        }
        Ok(())
    }

    fn report_cost(
        &self,
        senders: &[Arc<Sender>],
        usage: Usage,
        store: StoreCounts,
        log_bytes: f64,
        elapsed_s: f64,
        report: &mut Report,
    ) {
        let args = &self.args;
        // One part sees the whole cluster's use, so it assumes that the other parts sent as much as it did.
        let Part { of: parts, .. } = args.part;
        let records = senders.iter().map(|sender| {
            (sender.plan.signal, (sender.tally.lock().acknowledged * parts as u64) as f64)
        });
        let records = records.collect_vec();
        // CPU and bytes cannot be told apart by signal, so figures per record need a run of one signal.
        let alone = records.iter().exactly_one().ok();
        let series = (self.world.slot_count() * SERIES_PER_POD) as f64;
        if usage.processes > 0 {
            let figures = json!({
                "processes": usage.processes,
                "cpu_seconds": usage.cpu_s,
                "records_per_cpu_second": alone.map(|(_, count)| count / usage.cpu_s),
                "peak_memory_mib": usage.peak_memory_bytes / f64::from(1 << 20),
                "memory_bytes_per_series": alone.filter(|(signal, _)| *signal == Signal::Metrics).map(|_| usage.peak_memory_bytes / series),
            });
            report.add("use", figures);
        }
        if args.store_url.is_empty() && args.data_dir.is_empty() {
            return;
        }
        let per_second = |count: f64| (!args.store_url.is_empty()).then_some(count / elapsed_s);
        // The log is deleted within minutes, so billing it for 30 days would be far off. So would ignoring it.
        let settled = log_bytes <= SETTLED_LOG_SHARE * store.bytes_stored;
        let figures = json!({
            "bytes": store.bytes_stored,
            "log_bytes": (!settled).then_some(log_bytes),
            "note": (!settled).then_some("no bill until the log has been flushed and deleted: try --settle 8m"),
            "bytes_per_record": alone.filter(|_| settled).map(|(_, count)| store.bytes_stored / count),
            "puts_per_second": per_second(store.put + store.list),
            "gets_per_second": per_second(store.get + store.head),
        });
        report.add("stored", figures);
        if settled && usage.processes > 0 && args.backfill.is_empty() {
            let larkspur_s =
                records.iter().map(|(signal, count)| count / signal.larkspur_rate()).sum::<f64>()
                    / records.len() as f64;
            let peak_scale = args.scale * (self.world.slot_count() / self.world.spec.pods) as f64;
            let dollars_per_gb = if args.product == Product::Victoria {
                DOLLARS_PER_DISK_GB
            } else {
                DOLLARS_PER_BUCKET_GB
            };
            let measured =
                Measured { usage, store, larkspur_s, peak_scale, elapsed_s, dollars_per_gb };
            let mut bill = json!(measured.bill());
            bill["covers"] = records.iter().map(|(signal, _)| signal.records()).join("+").into();
            report.add("Larkspur's month", bill);
        }
    }
}

fn report_sender(sender: &Sender, sending_s: f64, report: &mut Report) {
    let (name, tally) = (sender.plan.signal.records(), sender.tally.lock().clone());
    let figures = json!({
        "acknowledged": tally.acknowledged,
        "per_second": tally.acknowledged as f64 / sending_s,
        "requests": tally.latencies.count(),
        "ack_ms": tally.latencies.summary(),
        "retries": tally.retries,
        "retried_for": tally.last_retry,
        "dropped": tally.dropped,
    });
    report.add(name, figures);
    report.faults.extend(
        tally.first_drop.map(|problem| {
            format!("{} {name} were dropped, the first {problem:.600}", tally.dropped)
        }),
    );
}
