//! Simulated machines and the network between them, on one thread and a paused clock.

use std::{
    cell::Cell,
    collections::BTreeSet,
    future::{pending, poll_fn},
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    task::{Poll, Waker},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;
use tracing::Instrument;
use treering_context::{Clock, Config, Engines, Env, Lane, Spawner, Supply, Transport};
use treering_core::{Error, Result, Signal, Timestamp, nanos};
use treering_files::Cache;
use treering_map::message::{Request, split_request};
use treering_node::Node;

use super::{
    cpu::{Cpu, Work},
    store::{Client, Store},
    toy,
};

const START: Timestamp = Timestamp::from_secs(1_800_000_007);
/// In place of a zone: the machines are dealt over three.
pub const ONE_OF_THREE: &str = "any";

thread_local! {
    pub static PANICS: Cell<u64> = const { Cell::new(0) };
}

pub fn shifted(seed: u64, shift: u64) -> u64 {
    seed + (shift << 32)
}

type Matches = fn(&Request) -> bool;

pub struct World {
    began: Instant,
    random: Mutex<StdRng>,
    /// A template: each node gets its own address.
    pub config: Config,
    pub store: Store,
    /// The signal whose tables read their files to open, in the nodes that start next.
    pub opening_reads: Mutex<Option<Signal>>,
    /// Makes the engines of each node that starts next, in place of the toy's.
    pub engines: Mutex<Option<fn() -> Engines>>,
    /// The running process of each machine. A machine's number is its address.
    hosts: Mutex<Vec<Arc<Host>>>,
    /// Pairs of machines, from and to, between which packets vanish.
    pub cuts: Mutex<BTreeSet<(usize, usize)>>,
    /// Machines to which requests vanish, although their own are answered.
    pub firewalled: Mutex<BTreeSet<usize>>,
    /// Machines to which requests vanish, unless they come from one of these.
    pub subnet: Mutex<BTreeSet<usize>>,
    /// Machines that are cut off from all others, but for the requests that they send to themselves.
    pub fenced: Mutex<BTreeSet<usize>>,
    /// Machines whose requests vanish, although they answer others'.
    pub mute: Mutex<BTreeSet<usize>>,
    /// The next request that this holds for vanishes, as in a cut of a moment.
    pub loses_next: Mutex<Option<Matches>>,
    /// The chance that a message is held up for seconds.
    pub straggler_rate: Mutex<f64>,
    pub write_messages: Mutex<u64>,
    pub cross_zone_write_bytes: Mutex<usize>,
    /// Of all replies between nodes.
    pub reply_bytes: Mutex<usize>,
    violations: Mutex<Vec<String>>,
}

/// One run of one process.
pub struct Host {
    pub machine: usize,
    pub node: Mutex<Option<Node>>,
    began: Instant,
    pub skew_nanos: Mutex<i64>,
    /// How fast its monotonic clock runs.
    rate: f64,
    /// The time that its monotonic clock has missed, and since when that stands still.
    frozen: Mutex<(Duration, Option<Instant>)>,
    pub cpu: Arc<Cpu>,
    /// How many more cores it seems to have kept busy all along.
    pub busy_cores: Mutex<f64>,
    /// Since when its hypervisor seems to have taken what share of them.
    pub steal: Mutex<Option<(Instant, f64)>>,
    /// The cores that its system reports as idle, if it reports any.
    pub idle_cores: Mutex<Option<f64>>,
    /// How long its writes wait for a core.
    pub write_delay: Mutex<Duration>,
    /// For how long the process has been stopped, and since when it is now.
    stopped: Mutex<(Duration, Option<Duration>)>,
    /// The tasks to wake, while the process is stopped.
    paused: Mutex<Option<Vec<Waker>>>,
    killed: CancellationToken,
}

impl Host {
    pub fn pause(&self) {
        self.paused.lock().get_or_insert_default();
        self.stopped.lock().1.get_or_insert(self.monotonic());
    }

    /// A pause that its monotonic clock does not count, as under some hypervisors.
    pub fn freeze(&self) {
        self.pause();
        self.frozen.lock().1.get_or_insert_with(Instant::now);
    }

    /// Has its writes wait so long for a core, because its machine leaves it only half of one.
    /// With no delay, it gets its cores back.
    pub fn starve(&self, delay: Duration) {
        *self.write_delay.lock() = delay;
        self.cpu.limit(if delay.is_zero() { 64.0 } else { 0.5 });
    }

    pub fn resume(&self) {
        let now = self.monotonic();
        let (stopped, since) = &mut *self.stopped.lock();
        *stopped += now - since.take().unwrap_or(now);
        let (missed, since) = &mut *self.frozen.lock();
        *missed += since.take().map_or(Duration::ZERO, |since| since.elapsed());
        let sleepers = self.paused.lock().take();
        sleepers.into_iter().flatten().for_each(Waker::wake);
    }

    pub fn kill(&self) {
        self.killed.cancel();
        self.node.lock().take();
    }

    pub fn is_alive(&self) -> bool {
        !self.killed.is_cancelled()
    }

    pub fn node(&self) -> Option<Node> {
        self.node.lock().clone()
    }

    /// Runs `task` as a client's request to the process. Gives `None` if that is killed first.
    pub fn run<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        self: &Arc<Self>,
        task: F,
    ) -> impl Future<Output = Option<T>> + use<T, F> {
        self.run_in(Lane::Ingest, task)
    }

    pub fn run_in<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        self: &Arc<Self>,
        lane: Lane,
        task: F,
    ) -> impl Future<Output = Option<T>> + use<T, F> {
        let host = self.clone();
        let mut task = self.cpu.clone().run(lane, task.boxed()).boxed();
        let gated = poll_fn(move |cx| {
            if !host.is_alive() {
                return Poll::Pending;
            }
            if let Some(sleepers) = host.paused.lock().as_mut() {
                sleepers.push(cx.waker().clone());
                return Poll::Pending;
            }
            let polled = catch_unwind(AssertUnwindSafe(|| task.poll_unpin(cx)));
            // Tokio would swallow the panic of a task that nobody awaits.
            polled.unwrap_or_else(|_| {
                PANICS.set(PANICS.get() + 1);
                Poll::Pending
            })
        });
        let gated = gated.instrument(tracing::info_span!(parent: None, "node", self.machine));
        tokio::spawn(self.killed.clone().run_until_cancelled_owned(gated))
            .map(|joined| joined.expect("no task panics"))
    }
}

struct Process(Arc<Host>);

impl Spawner for Process {
    fn spawn(&self, lane: Lane, task: BoxFuture<'static, ()>) {
        let delay = *self.0.write_delay.lock();
        if lane == Lane::Ingest && !delay.is_zero() {
            return drop(self.0.run(sleep(delay).then(|()| task)));
        }
        drop(self.0.run_in(lane, task));
    }
}

impl Clock for Host {
    fn monotonic(&self) -> Duration {
        let (missed, since) = *self.frozen.lock();
        (since.unwrap_or_else(Instant::now) - self.began - missed).mul_f64(self.rate)
    }

    fn cpu_time(&self) -> Duration {
        self.cpu.used() + self.began.elapsed().mul_f64(*self.busy_cores.lock())
    }

    fn stopped_time(&self) -> Duration {
        self.stopped.lock().0
    }

    fn supply(&self) -> Supply {
        let stolen = self.steal.lock().map(|(since, share)| since.elapsed().mul_f64(share));
        Supply {
            stolen: stolen.unwrap_or_default(),
            idle: self.idle_cores.lock().map(|cores| self.began.elapsed().mul_f64(cores)),
            quota_cores: self.cpu.quota(),
            ..Supply::default()
        }
    }

    fn wall(&self) -> Timestamp {
        START.plus_nanos(nanos(self.began.elapsed())).plus_nanos(*self.skew_nanos.lock())
    }
}

impl World {
    pub fn new(seed: u64, config: Config, latency_millis: Range<u64>) -> Arc<Self> {
        let (hosts, cuts, firewalled, mute, straggler_rate, write_messages, violations) =
            Default::default();
        let seed = shifted(seed, super::number_from("TREERING_SHIFT", 0));
        let began = Instant::now();
        let random = Mutex::new(StdRng::seed_from_u64(seed));
        let store = Store::new(latency_millis);
        Arc::new(Self {
            began,
            random,
            config,
            store,
            opening_reads: Mutex::default(),
            engines: Mutex::default(),
            hosts,
            cuts,
            firewalled,
            subnet: Mutex::default(),
            fenced: Mutex::default(),
            mute,
            loses_next: Mutex::default(),
            straggler_rate,
            write_messages,
            cross_zone_write_bytes: Mutex::default(),
            reply_bytes: Mutex::default(),
            violations,
        })
    }

    /// Another region, with the same time and settings, and neither machines nor objects.
    pub fn another_region(&self) -> Arc<Self> {
        let mut world = Self::new(self.pick(0..1 << 32), self.config.clone(), 20..200);
        Arc::get_mut(&mut world).expect("nothing has it yet").began = self.began;
        world
    }

    pub fn elapsed(&self) -> Duration {
        self.began.elapsed()
    }

    /// The true time.
    pub fn now(&self) -> Timestamp {
        START.plus_nanos(nanos(self.elapsed()))
    }

    pub fn pick(&self, range: Range<u64>) -> u64 {
        self.random.lock().random_range(range)
    }

    pub fn chance(&self, probability: f64) -> bool {
        probability > 0.0 && self.random.lock().random_bool(probability)
    }

    pub fn millis(&self, range: Range<u64>) -> Duration {
        Duration::from_millis(self.pick(range))
    }

    pub fn violate(&self, what: String) {
        tracing::error!("{what}");
        self.violations.lock().push(format!("at {:.3?}: {what}", self.elapsed()));
    }

    pub fn violations(&self) -> Vec<String> {
        self.violations.lock().clone()
    }

    pub fn hosts(&self) -> Vec<Arc<Host>> {
        self.hosts.lock().clone()
    }

    pub fn any_host(&self) -> Arc<Host> {
        let hosts = self.hosts.lock();
        hosts[self.pick(0..hosts.len() as u64) as usize].clone()
    }

    pub fn host_at(&self, address: &str) -> Arc<Host> {
        self.hosts.lock()[address.parse::<usize>().expect("an address is a number")].clone()
    }

    pub fn coordinator(&self) -> Option<Arc<Host>> {
        let map = self.store.map()?;
        Some(self.host_at(map.address(map.coordinator?.member)?))
    }

    pub fn add_machines(self: &Arc<Self>, count: usize) {
        for _ in 0..count {
            let machine = self.hosts.lock().len();
            self.boot(machine);
        }
    }

    /// Starts a new process on a machine, after killing any that is there.
    pub fn boot(self: &Arc<Self>, machine: usize) -> Arc<Host> {
        self.boot_with(machine, self.config.clone())
    }

    pub fn boot_with(self: &Arc<Self>, machine: usize, config: Config) -> Arc<Host> {
        let host = Arc::new(Host {
            machine,
            node: Mutex::default(),
            began: self.began,
            skew_nanos: Mutex::default(),
            rate: 0.99 + self.pick(0..20_000) as f64 / 1e6,
            frozen: Mutex::default(),
            cpu: Arc::default(),
            busy_cores: Mutex::default(),
            steal: Mutex::default(),
            idle_cores: Mutex::default(),
            write_delay: Mutex::default(),
            stopped: Mutex::default(),
            paused: Mutex::default(),
            killed: CancellationToken::new(),
        });
        let mut hosts = self.hosts.lock();
        match hosts.get_mut(machine) {
            Some(place) => {
                *host.skew_nanos.lock() = *place.skew_nanos.lock();
                std::mem::replace(place, host.clone()).kill();
            }
            None => hosts.push(host.clone()),
        }
        let world = self.clone();
        let task_host = host.clone();
        drop(host.run(async move {
            let config = Config {
                address: machine.to_string(),
                zone: config
                    .zone
                    .map(|zone| zone.replace(ONE_OF_THREE, &(machine % 3).to_string())),
                // Most scenarios follow one database on each node.
                ranges_per_writer: config.ranges_per_writer.or(Some(1)),
                ..config
            };
            // As a supervisor would, if the store is down.
            let node = loop {
                match Node::start(config.clone(), world.env(&task_host)).await {
                    Ok(node) => break node,
                    Err(Error::Unavailable(_)) => {}
                    Err(error) => return world.violate(format!("a node cannot start: {error}")),
                }
            };
            *task_host.node.lock() = Some(node);
        }));
        host
    }

    pub fn env(self: &Arc<Self>, host: &Arc<Host>) -> Env {
        Env {
            store: Client::new(self, Some(host), false),
            control_store: Client::new(self, Some(host), true),
            transport: Arc::new(Link { world: self.clone(), from: host.machine }),
            clock: host.clone(),
            spawner: Arc::new(Process(host.clone())),
            seed: self.random.lock().random(),
            // None at all, so that a reader notices any file that was deleted too soon.
            cache: Cache::new(0),
            engines: match *self.engines.lock() {
                Some(make) => make(),
                None => toy::engines_where_opening_reads(*self.opening_reads.lock()),
            },
        }
    }

    async fn travel(&self, from: usize, to: usize) {
        let straggles = self.chance(*self.straggler_rate.lock());
        sleep(self.millis(if straggles { 100..8000 } else { 0..3 })).await;
        if self.cuts.lock().contains(&(from, to)) {
            pending().await
        }
    }
}

struct Link {
    world: Arc<World>,
    from: usize,
}

#[async_trait]
impl Transport for Link {
    async fn call_writer(&self, address: &str, request: Vec<Bytes>) -> Result<Bytes> {
        *self.world.write_messages.lock() += 1;
        if self.world.host_at(address).machine % 3 != self.from % 3 {
            *self.world.cross_zone_write_bytes.lock() +=
                request.iter().map(Bytes::len).sum::<usize>();
        }
        self.exchange(Lane::Ingest, address, request).await
    }

    async fn call(&self, address: &str, request: Vec<Bytes>) -> Result<Bytes> {
        self.exchange(Lane::Control, address, request).await
    }
}

impl Link {
    async fn exchange(&self, lane: Lane, address: &str, request: Vec<Bytes>) -> Result<Bytes> {
        let request = Bytes::from(request.concat());
        Work::Message(request.len()).charge();
        let is_meant =
            |holds: &mut Matches| split_request(request.clone()).is_ok_and(|parts| holds(&parts.0));
        if self.world.loses_next.lock().take_if(is_meant).is_some() {
            return pending().await;
        }
        let world = self.world.clone();
        let from = self.from;
        let address = address.to_owned();
        let (mut sender, reply) = oneshot::channel();
        // A request that has left may still arrive, and be acted on, after its caller gave up.
        let outlives_caller = world.chance(0.5);
        let exchange = async move {
            world.travel(from, world.host_at(&address).machine).await;
            let host = world.host_at(&address);
            let [is_to_subnet, is_from_subnet] =
                [host.machine, from].map(|machine| world.subnet.lock().contains(&machine));
            if world.firewalled.lock().contains(&host.machine)
                || is_to_subnet && !is_from_subnet
                || world.mute.lock().contains(&from)
                || from != host.machine && world.fenced.lock().contains(&host.machine)
            {
                pending().await
            }
            let node = host.node()?;
            let answer = async move {
                Work::Message(request.len()).charge();
                let reply = node.handle(request).await;
                Work::Message(reply.len()).charge();
                reply
            };
            let reply = host.run_in(lane, answer).await;
            *world.reply_bytes.lock() += reply.as_ref().map_or(0, Bytes::len);
            world.travel(host.machine, from).await;
            reply
        };
        tokio::spawn(async move {
            let abandoned = async {
                sender.closed().await;
                sleep(Duration::from_secs(if outlives_caller { 10 } else { 0 })).await;
            };
            tokio::select! {
                biased;
                reply = exchange => drop(sender.send(reply)),
                () = abandoned => {}
            }
        });
        let reply = reply.await.ok().flatten().inspect(|reply| Work::Message(reply.len()).charge());
        reply.ok_or_else(|| Error::Unavailable("connection refused".into()))
    }
}
