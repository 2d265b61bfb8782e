//! Senders and readers. They are open-loop: a slow node holds up only the requests that it was given.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use rand::prelude::*;
use tokio::sync::Semaphore;
use tokio::time::{MissedTickBehavior, interval, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::client::{Client, PATIENCE, until};
use crate::history::{Event, Probe, Record, SERVICES, STREAMS, Scope, Settings, Signal};
use crate::probe::Prober;
use crate::query::{Form, Query};
use crate::send::Protocol;
use crate::series::{FIRST_PADDING_STREAM, replicas};
use crate::{crowd, tail};

const HOUR_MS: i64 = 3_600_000;
const DAY_MS: i64 = 24 * HOUR_MS;
const SKEW_MS: i64 = 90_000;
/// Senders' queues are finite too.
const BATCHES_IN_FLIGHT: usize = 400;
/// An hour of sample time passes in 20 s, which is several flushes.
const REPLAY_SPEED: i64 = 180;
/// With twelve turns in a round, a stream rests for well over the hour after which a series ends.
const TURN_MS: i64 = 20 * 60_000;
/// Time for a flush, and for a woken database to fall dormant again.
const SETTLING: Duration = Duration::from_secs(5);
const LOOK_UPS: [Form; 3] = [Form::Series, Form::LabelValues, Form::LabelNames];
const BALLAST_BATCH: u64 = 1000;
const BALLAST_STREAMS: u64 = 20_000;

#[derive(Clone, Debug, clap::Args)]
pub struct Load {
    /// Recorded batches a second, for each signal. Each has up to 72 records, and is read back
    #[arg(long, default_value_t = 4)]
    pub rate: u32,
    /// Further records a second, for each signal, which are not recorded
    #[arg(long, default_value_t = 0)]
    pub ballast: u32,
    /// New series and log streams a second of yet another tenant, which alone may be refused
    #[arg(long, default_value_t = 0)]
    pub explosion: u32,
    /// Series of another tenant that are scraped every 2 s, and checked by their sums. Half end at each cutover
    #[arg(long, default_value_t = 1000)]
    pub crowd: u32,
    /// Clients that ask one large query about the crowd after another
    #[arg(long, default_value_t = 0)]
    pub heavy_readers: u32,
    /// Short exchanges with one right answer. One of each kind starts every 2 s
    #[arg(long, value_enum, value_delimiter = ',')]
    pub probes: Vec<Probe>,
    /// Send early records about this far ahead, and not up to max-future. No epoch can start before the latest of them
    #[arg(long, value_parser = humantime::parse_duration)]
    pub ahead: Option<Duration>,
}

/// Which records are sent.
#[derive(Clone, Copy, PartialEq)]
pub enum Pattern {
    /// Mostly current records, among late and early ones, repeats and conflicts.
    Varied,
    /// Only current records, one for every stream, so that each request needs every range.
    Steady,
    /// A fast replay of the retained hours, in which streams take turns, so that series end and come back.
    Churning,
}

pub struct Workload {
    client: Arc<Client>,
    settings: Settings,
    pattern: Pattern,
    prober: Prober,
    started_ms: i64,
    ahead_ms: i64,
    next_id: AtomicU64,
    sent: [Mutex<Vec<Record>>; Signal::ALL.len()],
    in_flight: Semaphore,
    tasks: TaskTracker,
    stop: CancellationToken,
}

impl Workload {
    pub fn start(
        client: Arc<Client>,
        settings: Settings,
        load: Load,
        pattern: Pattern,
        seed: u64,
    ) -> Arc<Self> {
        client.history.note(None, Event::Settings(settings.clone()));
        let this = Arc::new(Self {
            started_ms: client.history.now_ms(),
            ahead_ms: load.ahead.map_or(settings.max_future_ms, |ahead| ahead.as_millis() as i64),
            prober: Prober::new(client.clone(), settings.clone()),
            client,
            settings,
            pattern,
            next_id: AtomicU64::new(1),
            sent: Default::default(),
            in_flight: Semaphore::new(BATCHES_IN_FLIGHT),
            tasks: TaskTracker::new(),
            stop: CancellationToken::new(),
        });
        let mut seeds = StdRng::seed_from_u64(seed);
        for signal in Signal::ALL {
            this.repeat(load.rate.into(), &mut seeds, move |this, random| {
                this.send_batch(signal, random)
            });
            this.repeat(f64::from(load.rate) / 2.0, &mut seeds, move |this, random| {
                this.browse(signal, random)
            });
            let ballast = if signal == Signal::Exemplars { 0 } else { load.ballast };
            let ballast_rate = f64::from(ballast) / BALLAST_BATCH as f64;
            this.repeat(ballast_rate, &mut seeds, move |this, random| {
                this.send_ballast(signal, random)
            });
        }
        this.repeat(2.0, &mut seeds, Self::refresh_dashboard);
        this.repeat(f64::from(load.rate), &mut seeds, Self::look_at_cutover);
        if pattern != Pattern::Churning {
            this.repeat(0.2, &mut seeds, |this, mut random| async move {
                let node = this.client.pick_node(&mut random);
                let service = random.random_range(0..SERVICES);
                tail::follow(&this.client, node, service, &this.stop).await
            });
        }
        if load.crowd > 0 {
            this.repeat(crowd::SCRAPES_PER_SECOND, &mut seeds, move |this, random| async move {
                crowd::scrape(&this.client, load.crowd, random).await
            });
            this.repeat(4.0, &mut seeds, move |this, random| async move {
                crowd::browse(&this.client, load.crowd, random).await
            });
        }
        for _ in 0..load.heavy_readers {
            let reader = this.clone();
            let mut random = StdRng::from_rng(&mut seeds);
            this.tasks.spawn(async move {
                while !reader.stop.is_cancelled() {
                    crowd::press(&reader.client, &mut random).await;
                }
            });
        }
        for node in 0..this.client.urls.len() {
            this.repeat(
                1.0,
                &mut seeds,
                move |this, _| async move { this.client.inspect(node).await },
            );
        }
        for probe in load.probes {
            this.repeat(0.5, &mut seeds, move |this, random| async move {
                this.prober.play(probe, random).await
            });
            this.repeat(1.0, &mut seeds, |this, random| async move {
                this.prober.revisit(random).await
            });
        }
        this.repeat(2.0 * f64::from(load.rate), &mut seeds, Self::move_window);
        for signal in [Signal::Metrics, Signal::Logs] {
            let rate = f64::from(load.explosion) / BALLAST_BATCH as f64;
            this.repeat(rate, &mut seeds, move |this, random| this.explode(signal, random));
        }
        this
    }

    fn repeat<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        per_second: f64,
        seeds: &mut StdRng,
        task: impl Fn(Arc<Self>, StdRng) -> F + Send + 'static,
    ) {
        let Ok(period) = Duration::try_from_secs_f64(1.0 / per_second) else { return };
        let this = self.clone();
        let mut seeds = StdRng::from_rng(seeds);
        self.tasks.spawn(async move {
            sleep(period.mul_f64(seeds.random())).await;
            let mut ticks = interval(period);
            ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
            while this.stop.run_until_cancelled(ticks.tick()).await.is_some() {
                this.tasks.spawn(task(this.clone(), StdRng::from_rng(&mut seeds)));
            }
        });
    }

    pub fn max_future(&self) -> Duration {
        Duration::from_millis(self.settings.max_future_ms as u64)
    }

    fn is_steady(&self) -> bool {
        self.pattern == Pattern::Steady
    }

    pub fn new_record(&self, stream: u32, time_ms: i64) -> Record {
        Record { stream, time_ms, id: self.next_id.fetch_add(1, Ordering::Relaxed) }
    }

    /// New records within `spread_ms` before `time_ms`. Some fall on a whole second, where epochs and steps begin.
    fn new_records(&self, time_ms: i64, spread_ms: i64, random: &mut StdRng) -> Vec<Record> {
        let count = if self.is_steady() {
            STREAMS
        } else {
            *[1, 2, 6, 20, STREAMS].choose(random).unwrap_or(&1)
        };
        let streams = (0..STREAMS).choose_multiple(random, count as usize);
        let record = |stream| {
            let time_ms = time_ms - random.random_range(0..spread_ms);
            let is_round = !self.is_steady() && random.random_ratio(1, 20);
            self.new_record(stream, if is_round { time_ms / 1000 * 1000 } else { time_ms })
        };
        streams.into_iter().map(record).collect()
    }

    /// Two runs of earlier records, one recent and one of any age, with new neighbours.
    fn earlier_records(&self, signal: Signal, random: &mut StdRng) -> Vec<Record> {
        let sent = self.sent[signal as usize].lock();
        let starts = [
            sent.len().saturating_sub(random.random_range(0..200)),
            random.random_range(0..=sent.len()),
        ];
        let records: BTreeSet<_> =
            starts.iter().flat_map(|start| sent[*start..].iter().take(12)).copied().collect();
        records.into_iter().collect()
    }

    /// The latest record of a stream that can have been stored. A writer may judge its repeats without a look-up.
    fn newest(&self, signal: Signal, stream: u32) -> Option<Record> {
        let limit_ms = self.client.history.now_ms() + self.settings.max_future_ms;
        let sent = self.sent[signal as usize].lock();
        let timely =
            sent.iter().filter(|record| record.stream == stream && record.time_ms < limit_ms);
        timely.max_by_key(|record| record.time_ms).copied()
    }

    /// The records again, or other content in their places.
    fn repeats_or_rivals(&self, records: Vec<Record>, random: &mut StdRng) -> Vec<Record> {
        if random.random() {
            return records;
        }
        records.iter().map(|record| self.new_record(record.stream, record.time_ms)).collect()
    }

    /// Any write keeps its series from ending, so those out of turn are few and have one record.
    fn churning_batch(&self, signal: Signal, random: &mut StdRng) -> Vec<Record> {
        let run_ms = self.client.history.now_ms() - self.started_ms;
        let replayed_ms = run_ms * REPLAY_SPEED % (self.settings.retention_ms - HOUR_MS);
        let time_ms = self.started_ms - self.settings.retention_ms + HOUR_MS / 2 + replayed_ms;
        let earlier = self.sent[signal as usize].lock().choose(random).copied();
        let again = match (random.random_range(0..100), earlier) {
            (0..20, Some(record)) => Some(record),
            (20..30, Some(record)) => self.newest(signal, record.stream),
            (30..35, Some(record)) => {
                let time_ms = record.time_ms + random.random_range(-TURN_MS..TURN_MS);
                return vec![self.new_record(record.stream, time_ms)];
            }
            _ => None,
        };
        if let Some(record) = again {
            return self.repeats_or_rivals(vec![record], random);
        }
        let first = (replayed_ms / TURN_MS) as u32 * SERVICES % STREAMS;
        (first..first + SERVICES).map(|stream| self.new_record(stream, time_ms)).collect()
    }

    fn make_batch(&self, signal: Signal, random: &mut StdRng) -> Vec<Record> {
        let now_ms = self.client.history.now_ms();
        let retention_ms = self.settings.retention_ms;
        match self.pattern {
            Pattern::Steady => return self.new_records(now_ms, 1, random),
            Pattern::Churning => return self.churning_batch(signal, random),
            Pattern::Varied => {}
        }
        let (time_ms, spread_ms) = match random.random_range(0..100) {
            0..12 => return self.earlier_records(signal, random),
            12..18 if signal == Signal::Metrics => {
                let earlier = self
                    .earlier_records(signal, random)
                    .into_iter()
                    .take(random.random_range(1..4));
                return earlier
                    .map(|record| self.new_record(record.stream, record.time_ms))
                    .collect();
            }
            18..20 => {
                let mut records = self.new_records(now_ms, 200, random);
                records.push(self.new_record(0, now_ms - retention_ms - DAY_MS));
                records.push(self.new_record(1, now_ms + 365 * DAY_MS));
                return records;
            }
            // Late records are rare enough for old databases to fall dormant between them.
            20..22 => {
                let start =
                    self.client.status().epochs.choose(random).and_then(|epoch| epoch.start);
                (start.map_or(now_ms - 3 * HOUR_MS, |start| start / 1_000_000) + 2000, 4000)
            }
            22 => (now_ms - retention_ms + 60_000, 70_000),
            23..25 => (now_ms - SKEW_MS, 200),
            25..28 => (now_ms + SKEW_MS, 200),
            // Here records race the horizon, and with it the start of the next epoch.
            28..36 => (now_ms + self.ahead_ms + random.random_range(-6000..16_000), 1000),
            36..44 => {
                let streams = (0..STREAMS).choose_multiple(random, 4);
                let newest = streams.into_iter().filter_map(|stream| self.newest(signal, stream));
                return self.repeats_or_rivals(newest.collect(), random);
            }
            _ => (now_ms, 200),
        };
        self.new_records(time_ms, spread_ms, random)
    }

    async fn send_batch(self: Arc<Self>, signal: Signal, mut random: StdRng) {
        let Ok(_permit) = self.in_flight.try_acquire() else { return };
        let records = self.make_batch(signal, &mut random);
        self.deliver(signal, records, random).await;
    }

    /// Sends records of each signal at a time, which wakes that time's databases.
    pub fn send_late(self: &Arc<Self>, time_ms: i64, random: &mut StdRng) {
        for signal in Signal::ALL {
            let this = self.clone();
            let records = self.new_records(time_ms, 1000, random);
            let random = StdRng::from_rng(random);
            self.tasks.spawn(async move { this.deliver(signal, records, random).await });
        }
    }

    async fn deliver(&self, signal: Signal, records: Vec<Record>, mut random: StdRng) {
        let Some(&record) = records.choose(&mut random) else { return };
        let is_late = record.time_ms < self.client.history.now_ms() - SKEW_MS;
        if self.is_steady() || !random.random_ratio(if is_late { 4 } else { 1 }, 8) {
            return self.send_until_answered(signal, records, random).await;
        }
        // One node gets one query before and after the write, so that a remembered result would show.
        let step_ms = *[15_000, 60_000, HOUR_MS].choose(&mut random).unwrap_or(&HOUR_MS);
        let times = (record.time_ms - step_ms, record.time_ms + step_ms);
        let query = choose_query(signal, record, times, step_ms, &mut random);
        let node = self.client.pick_node(&mut random);
        let _ = self.client.read(node, query).await;
        self.send_until_answered(signal, records, random).await;
        for pause in [Duration::ZERO, SETTLING, SETTLING] {
            sleep(pause).await;
            let _ = self.client.read(node, query).await;
        }
    }

    /// Retries as agents do, on any node, and reads each part back as soon as it is acknowledged.
    async fn send_until_answered(&self, signal: Signal, records: Vec<Record>, mut random: StdRng) {
        self.sent[signal as usize].lock().extend(&records);
        let mut parts = vec![records];
        let mut stopped_ms = None;
        while let Some(mut part) = parts.pop() {
            let Some(&sample) = part.choose(&mut random) else { continue };
            let timeouts = [
                Duration::from_millis(150),
                Duration::from_secs(5),
                Duration::from_secs(10),
                PATIENCE,
            ];
            let timeout =
                timeouts[if self.is_steady() { 2 } else { random.random_range(0..timeouts.len()) }];
            let node = self.client.pick_node(&mut random);
            let protocol = Protocol::ALL[random.random_range(0..Protocol::ALL.len())];
            if self.client.write(node, signal, &part, protocol, timeout).await.is_ok() {
                let step_ms = *[1000, 5000, 15_000].choose(&mut random).unwrap_or(&1000);
                self.read(
                    signal,
                    sample,
                    (sample.time_ms - 1000, sample.time_ms + 1000),
                    step_ms,
                    &mut random,
                )
                .await;
                continue;
            }
            let now_ms = self.client.history.now_ms();
            if self.stop.is_cancelled()
                && now_ms - *stopped_ms.get_or_insert(now_ms) > PATIENCE.as_millis() as i64
            {
                let problem = format!(
                    "{signal:?} {sample:?} was still not accepted long after the faults ended"
                );
                return self.client.history.note(Some(node), Event::Stuck(problem));
            }
            match if self.is_steady() { 9 } else { random.random_range(0..10) } {
                // A sender that gives up leaves records that may be stored or not, but must not flicker.
                0 => continue,
                1 | 2 => {
                    part.shuffle(&mut random);
                    parts.push(part.split_off(part.len() / 2));
                }
                _ => {}
            }
            parts.push(part);
            sleep(Duration::from_millis(random.random_range(100..1000))).await;
        }
    }

    async fn read(
        &self,
        signal: Signal,
        record: Record,
        times: (i64, i64),
        step_ms: i64,
        random: &mut StdRng,
    ) {
        let node = self.client.pick_node(random);
        let _ = self.client.read(node, choose_query(signal, record, times, step_ms, random)).await;
    }

    /// Reads as dashboards do: the last seconds, the time around an earlier record, or everything.
    async fn browse(self: Arc<Self>, signal: Signal, mut random: StdRng) {
        let Some(record) = self.sent[signal as usize].lock().choose(&mut random).copied() else {
            return;
        };
        let now_ms = self.client.history.now_ms();
        let (times, step_ms) = match random.random_range(0..5) {
            0 | 1 => ((now_ms - 10_000, now_ms), 5000),
            2 => ((record.time_ms - 15_000, record.time_ms + 15_000), 15_000),
            3 => ((record.time_ms - 120_000, record.time_ms), 60_000),
            _ => self.all_time(),
        };
        self.read(signal, record, times, step_ms, &mut random).await;
    }

    /// Repeats a few panels over the last minutes, so that whatever a node remembers of them is used again.
    async fn refresh_dashboard(self: Arc<Self>, mut random: StdRng) {
        let signal = [Signal::Metrics, Signal::Logs, Signal::Traces][random.random_range(0..3)];
        let (scope, form) = if random.random() {
            (Scope::All, Form::Sums)
        } else {
            (Scope::Service(0), Form::Counts)
        };
        let now_ms = self.client.history.now_ms();
        let query = Query::covering(signal, scope, form, (now_ms - 2 * SKEW_MS, now_ms), 15_000);
        let _ = self.client.read(self.client.pick_node(&mut random), query).await;
    }

    /// Few panels on few nodes, whose windows move with the present, with the floor, or to and fro over a cutover.
    async fn move_window(self: Arc<Self>, mut random: StdRng) {
        let now_ms = self.client.history.now_ms();
        let status = self.client.status();
        let signal = [Signal::Metrics, Signal::Logs, Signal::Traces][random.random_range(0..3)];
        let cutover = status.epochs.iter().rev().nth(2).and_then(|epoch| epoch.start);
        // A node keeps one run of steps for a question, so each window has a step of its own.
        let (end_ms, step_ms) = match (random.random_range(0..4), cutover) {
            (0, _) => (now_ms - self.settings.retention_ms + 60_000, 10_000),
            (1, Some(start)) => (start / 1_000_000 + random.random_range(0..20_000), 3000),
            _ => (now_ms, 2000),
        };
        let form = if random.random() { Form::Sums } else { Form::Counts };
        let query =
            Query::covering(signal, Scope::All, form, (end_ms - 10 * step_ms, end_ms), step_ms);
        let node = self.client.pick_node(&mut random).min(self.client.pick_node(&mut random));
        let _ = self.client.read(node, query).await;
    }

    /// Reads on one side of a recent or coming cutover, or across it.
    async fn look_at_cutover(self: Arc<Self>, mut random: StdRng) {
        let status = self.client.status();
        let epoch = status.epochs.iter().rev().take(3).choose(&mut random);
        let Some(start_ms) = epoch.and_then(|epoch| epoch.start).map(|start| start / 1_000_000)
        else {
            return;
        };
        let (before_ms, after_ms) =
            [(-1, 1000), (-1, 30_000), (5000, 0), (5000, 5000)][random.random_range(0..4)];
        let signal =
            if random.random() { Signal::Metrics } else { Signal::ALL[random.random_range(0..4)] };
        let record = Record { stream: random.random_range(0..STREAMS), time_ms: start_ms, id: 0 };
        let step_ms = if after_ms > 5000 { 5000 } else { 1000 };
        self.read(
            signal,
            record,
            (start_ms - before_ms, start_ms + after_ms),
            step_ms,
            &mut random,
        )
        .await;
    }

    /// The times that a record can be stored at, and a step that covers them in two or three.
    pub fn all_time(&self) -> ((i64, i64), i64) {
        let now_ms = self.client.history.now_ms();
        let Settings { retention_ms, max_future_ms, .. } = self.settings;
        (
            (now_ms - retention_ms, now_ms + max_future_ms + HOUR_MS),
            (retention_ms / HOUR_MS / 2 + 1) * HOUR_MS,
        )
    }

    async fn send_ballast(self: Arc<Self>, signal: Signal, mut random: StdRng) {
        let time_ms = self.client.history.now_ms();
        let first = random.random_range(0..BALLAST_STREAMS);
        // Padding makes the first metric a large one.
        let is_padding = signal == Signal::Metrics && random.random_ratio(1, 4);
        let (first_stream, stride) =
            if is_padding { (FIRST_PADDING_STREAM, SERVICES) } else { (0, 1) };
        let record = |n| Record {
            stream: first_stream + (n % BALLAST_STREAMS) as u32 * stride,
            time_ms,
            id: random.random_range(1..1 << 40),
        };
        let records: Vec<_> = (first..first + BALLAST_BATCH).map(record).collect();
        // Other ballast has the same names as the records, so a leak shows as records never sent.
        let tenant = if is_padding { &self.client.tenant } else { "faults-ballast" };
        self.client
            .write_unrecorded(self.client.pick_node(&mut random), tenant, signal, &records)
            .await;
    }

    async fn explode(self: Arc<Self>, signal: Signal, mut random: StdRng) {
        let time_ms = self.client.history.now_ms();
        let record = |id| Record {
            stream: random.random_range(FIRST_PADDING_STREAM..u32::MAX),
            time_ms,
            id,
        };
        let records: Vec<_> = (1..=BALLAST_BATCH).map(record).collect();
        self.client
            .write_unrecorded(
                self.client.pick_node(&mut random),
                "faults-explosion",
                signal,
                &records,
            )
            .await;
    }

    /// Starts nothing more, and waits for the senders' backlogs to drain.
    pub async fn drain(&self) {
        self.stop.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }

    /// Lists every record once, and has each of the nodes count and sum them all.
    pub async fn audit(&self, nodes: &[usize]) {
        let nodes: Vec<_> =
            nodes.iter().copied().filter(|node| self.client.is_in_service(*node)).collect();
        let (times, step_ms) = self.all_time();
        let mut reads = Vec::new();
        for signal in Signal::ALL {
            let query = |scope, form| Query::covering(signal, scope, form, times, step_ms);
            let listings = (0..STREAMS).map(|stream| query(Scope::Stream(stream), Form::Listing));
            reads.extend(nodes.iter().cycle().zip(listings));
            for form in
                [Form::Counts, Form::Sums].into_iter().filter(|_| signal != Signal::Exemplars)
            {
                reads.extend(nodes.iter().map(|node| (node, query(Scope::All, form))));
            }
        }
        let metrics = |scope, form, times, step_ms| {
            Query::covering(Signal::Metrics, scope, form, times, step_ms)
        };
        let pairs = (0..STREAMS).filter(|stream| !replicas(*stream).is_empty());
        let pairs =
            pairs.map(|stream| metrics(Scope::Stream(stream), Form::Replica, times, step_ms));
        reads.extend(nodes.iter().cycle().zip(pairs));
        for start in self.client.status().epochs.iter().filter_map(|epoch| epoch.start) {
            let opening = (start / 1_000_000 + 1, start / 1_000_000 + 3000);
            let look_ups = LOOK_UPS.map(|form| metrics(Scope::All, form, opening, 1000));
            reads.extend(nodes.iter().cycle().zip(look_ups));
        }
        let deadline = tokio::time::Instant::now() + 2 * PATIENCE;
        let read = |(&node, query): (&usize, Query)| async move {
            let limit = deadline.saturating_duration_since(tokio::time::Instant::now());
            if !until(limit, || async { self.client.read(node, query).await.is_ok() }).await {
                self.client.history.note(
                    Some(node),
                    Event::Stuck(format!("the audit got no answer to {query:?}")),
                );
            }
        };
        futures::stream::iter(reads).for_each_concurrent(6, read).await;
        self.prober.audit(&nodes).await;
        if let Some(&node) = nodes.last() {
            crowd::audit(&self.client, node, self.started_ms).await;
        }
    }
}

/// Any kind of query that covers the record.
fn choose_query(
    signal: Signal,
    record: Record,
    times: (i64, i64),
    step_ms: i64,
    random: &mut StdRng,
) -> Query {
    let form = [Form::Listing, Form::Counts, Form::Sums][random.random_range(0..3)];
    if matches!(signal, Signal::Logs | Signal::Traces) && random.random_ratio(1, 8) {
        return Query::seeking(signal, &record, form, step_ms);
    }
    let form = [form, form, form, form, Form::Listing, Form::Listing, Form::Streams]
        [random.random_range(0..7)];
    let form = match signal {
        Signal::Exemplars => Form::Listing,
        Signal::Metrics if random.random_ratio(1, 4) => LOOK_UPS[random.random_range(0..3)],
        Signal::Metrics if !replicas(record.stream).is_empty() && random.random() => {
            return Query::covering(
                signal,
                Scope::Stream(record.stream),
                Form::Replica,
                times,
                step_ms,
            );
        }
        _ => form,
    };
    // Wide listings would fill the history, and a search lists whole traces.
    let is_large = form == Form::Listing && (signal == Signal::Traces || step_ms > 15_000);
    let scope = match random.random_range(0..if is_large { 30 } else { 3 }) {
        0 if !is_large => Scope::All,
        1 => Scope::Service(record.stream % SERVICES),
        _ => Scope::Stream(record.stream),
    };
    Query::covering(signal, scope, form, times, step_ms)
}
