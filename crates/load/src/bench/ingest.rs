//! The send step: runs the senders and dashboards, and records each second of them and of what the cluster uses.

use std::io::IsTerminal;
use std::sync::Arc;

use itertools::Itertools;
use tokio::sync::Notify;

use super::Bench;
use super::meeting::Meeting;
use super::meter::{
    ProcessMeter, StoreMeter, read_bytes_per_record, read_stores, read_writing_nodes, stored_bytes,
};
use super::record::{Entry, Generator, Second, Stored};
use super::summary::LATE_WRITE;
use crate::data::{SECOND_NS, Signal};
use crate::send::{Plan, Sender};
use crate::target::Product;

/// What the keys of Treering's write-ahead log have in common.
const LOG_KEY_PART: &str = "/log/";

struct Meters {
    generator: ProcessMeter,
    nodes: ProcessMeter,
    stores: StoreMeter,
}

impl Bench {
    fn sender(&self, signal: Signal) -> anyhow::Result<Arc<Sender>> {
        let args = &self.args;
        let protocol = self.args.protocols[signal as usize];
        let pool = self.write_pool(signal).clone();
        let end_ns = self.end_ns;
        let request_records = args.request_size[signal as usize] as usize;
        let product = args.product;
        let pace = args.pace();
        let part = args.part;
        let give_up = args.give_up;
        let small_senders = args.small_senders();
        let plan = Plan {
            signal,
            protocol,
            product,
            pool,
            request_records,
            small_senders,
            resend: args.resend,
            pace,
            part,
            end_ns,
            give_up,
        };
        Sender::new(&self.company, plan, self.clock)
    }

    /// The cluster is the same for all parts, so only the first one measures it.
    fn measures_cluster(&self) -> bool {
        self.args.part.number == 1
    }

    async fn start_meters(&self) -> anyhow::Result<Meters> {
        let args = &self.args;
        let client = || self.client.clone();
        let urls = args.signals.iter().flat_map(|&signal| args.urls(signal)).cloned();
        let no_urls = std::iter::empty;
        let (mut nodes, store_urls) = match self.measures_cluster() {
            true => (ProcessMeter::new(&args.pid, urls, client()), &args.store_url[..]),
            false => (ProcessMeter::new(&[], no_urls(), client()), &[][..]),
        };
        let mut generator_meter = ProcessMeter::new(&[std::process::id()], no_urls(), client());
        let (stores, ..) = tokio::join!(
            StoreMeter::start(store_urls, client()),
            nodes.read(),
            generator_meter.read()
        );
        Ok(Meters { generator: generator_meter, nodes, stores: stores? })
    }

    pub(super) async fn ingest(&self) -> anyhow::Result<()> {
        let args = &self.args;
        let senders: Vec<_> =
            args.signals.iter().map(|&signal| self.sender(signal)).try_collect()?;
        let meeting = Meeting::new(self.record.lock().run.clone(), args.part, senders.clone());
        let bytes_before = stored_bytes(args, &self.client).await?;
        let meters = self.start_meters().await?;
        let part = args.part.number;
        let of = args.part.of;
        let began_ns =
            self.clock.now_ns().max(if args.flat_out { 0 } else { self.company.spec.start_ns });
        self.record.lock().add(Entry::Sending { part, of, began_ns })?;

        let send = async |sender: &Arc<Sender>| {
            sender.clone().run().await;
            // A file that says "sent" must hold every answer.
            self.record_tally(sender)?;
            let signal = sender.plan.signal;
            let ended_ns = self.clock.now_ns();
            self.record.lock().add(Entry::Sent { part, signal, ended_ns })
        };
        let work = async {
            let sending = futures::future::try_join_all(senders.iter().map(send));
            tokio::try_join!(sending, self.dashboards(&senders, &meeting))?;
            if args.meet.is_some() {
                meeting.finish(args.give_up).await?;
            }
            if self.measures_cluster() {
                self.flush_peers().await?;
            }
            tokio::time::sleep(args.settle).await;
            anyhow::Ok(())
        };
        let done = Notify::new();
        let work = async {
            let outcome = match &args.meet {
                None => work.await,
                Some(address) => tokio::select! {
                    outcome = work => outcome,
                    outcome = meeting.clone().attend(address) => outcome,
                },
            };
            done.notify_one();
            outcome
        };
        tokio::select! {
            outcome = async { tokio::try_join!(work, self.watch(&senders, meters, &done)) } => drop(outcome?),
            Err(error) = self.watch_writers() => return Err(error),
        }

        if self.measures_cluster() && !(args.store_url.is_empty() && args.data_dir.is_empty()) {
            let bytes = stored_bytes(args, &self.client).await? - bytes_before;
            let log = read_stores(&args.store_url, LOG_KEY_PART, &self.client).await?;
            let url = &self.pool(args.signals[0]).next().url;
            let bytes_per_record = match args.product {
                Product::Treering => read_bytes_per_record(url, &self.client).await,
                _ => Default::default(),
            };
            let stored = Stored { bytes, log_bytes: log.bytes_stored, bytes_per_record };
            self.record.lock().add(Entry::Stored(stored))?;
        }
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

    fn record_tally(&self, sender: &Sender) -> anyhow::Result<()> {
        let tally = sender.take_tally();
        let signal = sender.plan.signal;
        let mut record = self.record.lock();
        for (unix_s, flow) in tally.seconds {
            let generator = Generator { sent_bytes: flow.sent_bytes, ..Generator::default() };
            let second = Second {
                generators: (flow.sent_bytes > 0)
                    .then_some((self.args.part.number, generator))
                    .into_iter()
                    .collect(),
                flows: [(signal, flow)].into(),
                ..Second::default()
            };
            record.add(Entry::Second(unix_s, second))?;
        }
        let dropped =
            tally.first_drop.map(|problem| Entry::Dropped(signal, format!("{problem:.600}")));
        let retried =
            tally.last_retry.map(|problem| Entry::Retried(signal, format!("{problem:.300}")));
        dropped.into_iter().chain(retried).try_for_each(|entry| record.add(entry))
    }

    /// Reads the meters as each second ends, and once more when `done`.
    async fn watch(
        &self,
        senders: &[Arc<Sender>],
        mut meters: Meters,
        done: &Notify,
    ) -> anyhow::Result<()> {
        let cores_available = std::thread::available_parallelism()?.get();
        let progress_every_s = if std::io::stderr().is_terminal() { 5 } else { 30 };
        for tick in 0u64.. {
            let unix_s = self.clock.second();
            let is_last = tokio::select! {
                () = self.clock.sleep_until((unix_s + 1) * SECOND_NS) => false,
                () = done.notified() => true,
            };
            senders.iter().try_for_each(|sender| self.record_tally(sender))?;
            let generator = Generator {
                process: meters.generator.read().await.values().sum(),
                cores_available,
                sent_bytes: 0,
                behind_s: senders
                    .iter()
                    .map(|sender| sender.behind())
                    .max()
                    .unwrap_or_default()
                    .as_secs_f64(),
                gateways: senders[0].plan.pool.healthy_count(),
            };
            let (nodes, stores) = tokio::join!(meters.nodes.read(), meters.stores.read());
            let generators = [(self.args.part.number, generator)].into();
            let second = Second { generators, nodes, stores, ..Second::default() };
            self.record.lock().add(Entry::Second(unix_s, second))?;
            if is_last {
                break;
            }
            if tick % progress_every_s == 4 {
                self.print_progress(tick, unix_s);
            }
        }
        Ok(())
    }

    /// A status asks every node, so only an incident, whose writers change, is worth it.
    async fn watch_writers(&self) -> anyhow::Result<()> {
        let args = &self.args;
        if !(self.measures_cluster()
            && args.incident.is_some()
            && args.product == Product::Treering)
        {
            return Ok(());
        }
        loop {
            let url = &self.pool(args.signals[0]).next().url;
            let unix_s = self.clock.second();
            let writing_nodes = read_writing_nodes(url, &self.client).await;
            self.record
                .lock()
                .add(Entry::Second(unix_s, Second { writing_nodes, ..Second::default() }))?;
            self.clock.sleep_until((unix_s + 1) * SECOND_NS).await;
        }
    }

    fn print_progress(&self, tick: u64, unix_s: i64) {
        let record = self.record.lock();
        let second = record.sum(unix_s..unix_s + 1);
        let [samples, lines, spans] =
            Signal::ALL.map(|signal| second.flows.get(&signal).map_or(0, |flow| flow.acknowledged));
        // The newest second's slow requests are still on their way.
        let latencies = record.sum(unix_s - 3..unix_s + 1).flow().latencies;
        let p99 = latencies.percentile_ms(99);
        let late = latencies.percent_above(LATE_WRITE);
        let retrying = second.flows.iter().find(|(_, flow)| flow.retries > 0);
        let retrying = retrying.and_then(|(signal, _)| record.last_retries.get(signal));
        let retrying = retrying.map(|problem| format!("; retrying: {:.200}", problem.trim()));
        eprintln!(
            "{tick:>5} s: {samples} samples, {lines} lines and {spans} spans a second, p99 {p99:.0} ms, {late:.1}% late, {:.1} s behind{}",
            second.behind_s(),
            retrying.unwrap_or_default()
        );
    }
}
