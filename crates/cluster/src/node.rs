//! A running node: its roles put together, and the requests that reach them.

use std::{
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde::Serialize;
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};
use treering_core::{
    Batch, Databases, Error, Query, Refusals, Result, Scope, Selection, Signal, Sink, Snapshot,
    Survey, Tenant, Timestamp, wire,
};

use crate::{
    Config, Cordon, Counters, Env, Holding, Lane, Lease, Map, MemberId, Placement, Scaling,
    SettingsChange, Status, Transport,
    context::{Context, within},
    coordinator::{self, Coordinator},
    database::keep_unpinning,
    gateway::Gateway,
    membership::Membership,
    protocol::{
        bootstrap::{self, PATIENCE},
        links::Links,
        message::{self, NodeReport, Request, ScaleRequest},
        settings::check_ranges,
        store_clock::StoreClock,
        timers::{
            CALL_TIMEOUT, POLL_EVERY, READ_DEADLINE, STORE_LEASE, SUSPECT_AFTER, WRITABLE_FOR,
        },
        view::{View, nanos},
    },
    reader::Reader,
    status,
    store::Bucket,
    store::FileStore,
    writer::Writer,
};

/// Generations come at least a second apart, so a lease this many old has served its wait.
const OPENING_GENERATIONS: u64 = 3;
const COMMAND_DEADLINE: Duration = Duration::from_secs(20);
const FLOOR_SLACK: Duration = Duration::from_secs(300);
/// The steps of a shutdown, which together fit the 30 s that Kubernetes allows by default.
const HAND_OVER_WITHIN: Duration = Duration::from_secs(16);
/// But an owner that is killed while it waits for a successor costs little more than one that
/// gives up on it, so that wait may go on for this much longer.
const AWAIT_HANDOFFS_FOR: Duration = Duration::from_secs(80);
const FLUSH_WITHIN: Duration = Duration::from_secs(5);
const LEAVE_WITHIN: Duration = Duration::from_secs(3);

/// A handle on a running node. Its tasks end when the last handle is dropped.
#[derive(Clone)]
pub struct Node(Arc<Parts>);

struct Parts {
    cx: Arc<Context>,
    writer: Arc<Writer>,
    membership: Arc<Membership>,
    coordinator: Arc<Coordinator>,
    gateway: Gateway,
    reader: Reader,
    was_ready: AtomicBool,
    _stop_on_drop: DropGuard,
}

impl Node {
    /// Proves the store's conditional writes, initialises an empty prefix and joins the cluster.
    pub async fn start(config: Config, env: Env) -> Result<Self> {
        config.settings().check()?;
        let mut random = StdRng::from_seed(env.seed);
        let control = Bucket::control(env.control_store.clone());
        let impatient = control.giving_up_after(PATIENCE);
        let probed_at = env.clock.monotonic();
        let store_time = bootstrap::prove_conditions(&impatient, &mut random).await?;
        let sent_at = env.clock.monotonic();
        let map = bootstrap::load_map(&impatient, &mut random).await?;
        let store_clock = StoreClock::new(store_time, probed_at, sent_at);
        let view = View::new(env.clock.clone(), store_clock, &map, sent_at)?;

        let in_force = view.map();
        if in_force.is_founded() && !in_force.has_settings(&config.settings()) {
            tracing::warn!(
                retention = ?in_force.retention,
                max_future = ?in_force.max_future,
                in_force.ranges_per_writer,
                "the cluster keeps its settings until most nodes are started with other ones, and \
                 only `treering settings` shortens its retention"
            );
        }

        let data = Bucket::data(env.store.clone()).seeded(random.random());
        let cx = Arc::new(Context {
            id: MemberId(random.random()),
            segments: FileStore::new(&data),
            data,
            random: Mutex::new(random),
            counters: Mutex::default(),
            stop: CancellationToken::new(),
            loopback: OnceLock::new(),
            leases: Default::default(),
            witnessing: Default::default(),
            links: Links::new(in_force, &config.address),
            config,
            env,
            control,
            view,
        });
        let writer = Arc::new(Writer::new(cx.clone()));
        let membership = Arc::new(Membership::new(cx.clone(), writer.clone()));
        let coordinator = Arc::new(Coordinator::new(cx.clone(), membership.clone()));
        let parts = Arc::new(Parts {
            gateway: Gateway::new(cx.clone(), writer.clone(), membership.clone()),
            reader: Reader::new(cx.clone(), writer.clone()),
            was_ready: AtomicBool::new(false),
            _stop_on_drop: cx.stop.clone().drop_guard(),
            cx: cx.clone(),
            writer: writer.clone(),
            membership: membership.clone(),
            coordinator: coordinator.clone(),
        });
        cx.loopback.get_or_init(|| Arc::downgrade(&parts) as Weak<dyn Transport>);

        let poller = cx.clone();
        cx.spawn(Lane::Control, async move {
            let polled = || poller.count(|counters| counters.map_polls += 1);
            poller.view.keep_polling(&poller.control, polled).await;
            poller.stop.cancel();
        });
        cx.spawn(Lane::Control, cx.clone().prove_members());
        cx.spawn(Lane::Control, cx.clone().keep_mending_links());
        cx.spawn(Lane::Control, cx.clone().keep_calling_witnesses());
        cx.spawn(Lane::Control, membership.keep_beating());
        cx.spawn(Lane::Control, writer.clone().keep_following_map());
        cx.spawn(Lane::Flush, keep_unpinning(writer.shared.clone()));
        cx.spawn(Lane::Control, writer.keep_relieving_memory());
        if cx.config.roles.coordinator {
            cx.spawn(Lane::Control, coordinator.keep_standing());
        }
        Ok(Self(parts))
    }

    /// Answers another node's request. Errors travel inside the reply.
    pub async fn handle(&self, request: Bytes) -> Bytes {
        self.0.handle(request).await
    }

    pub fn id(&self) -> MemberId {
        self.0.cx.id
    }

    /// The newest map seen, however old.
    pub fn map(&self) -> Arc<Map> {
        self.0.cx.view.map()
    }

    /// A recent time at which a record is accepted, even if this node's clock is wrong.
    pub fn time(&self) -> Timestamp {
        self.map().time.max(self.surely_reached())
    }

    /// By both this node's clock and the store's.
    fn surely_reached(&self) -> Timestamp {
        self.0.cx.view.store_time().start.min(self.0.cx.env.clock.wall())
    }

    /// Where a member can be called without going through this crate.
    pub fn direct_address(&self, member: MemberId) -> Option<String> {
        let map = self.map();
        map.address(member).filter(|address| self.0.cx.links.is_direct(address)).map(Into::into)
    }

    /// A map on which reads may be answered.
    pub async fn fresh_map(&self) -> Result<Arc<Map>> {
        self.0.reader.fresh_map().await
    }

    /// Reads the map again now, as after an [`Error::Stale`].
    pub async fn refresh_map(&self) -> Result<Arc<Map>> {
        within(READ_DEADLINE, "the map", self.0.cx.view.refreshed()).await
    }

    /// The key, shared through the bucket, with which nodes authenticate each other.
    pub fn secret(&self) -> [u8; 32] {
        self.map().secret.0
    }

    /// Whether this node can take writes and reads now, or else why not.
    pub fn ready(&self) -> Result<()> {
        let (cx, map) = (&self.0.cx, self.map());
        if let Some(damage) = cx.view.damage() {
            return Err(Error::Unavailable(format!("the node is not ready: {damage}")));
        }
        let current = map.epoch_at(map.time).map(|index| map.databases_of(index));
        // Only at first, or every takeover would take every node out of its load balancer.
        let (was_ready, settled) = (self.0.was_ready.load(Ordering::Relaxed), cx.view.settled());
        let is_open = |database: Placement| {
            database.holding.leases().next().is_some_and(|Lease { token, .. }| {
                was_ready
                    || token.0 + OPENING_GENERATIONS <= map.generation
                    || settled.as_ref().is_some_and(|settled| settled.grants(database.id, token))
            })
        };
        let cordon = map.members.get(&cx.id).and_then(|member| member.cordon);
        // A short outage of the whole store must not take every node out of its load balancer.
        let is_alone = cordon.is_some() || self.0.membership.silence().0 > SUSPECT_AFTER;
        let obstacle = if self.0.membership.is_leaving() {
            "it is shutting down"
        } else if cordon == Some(Cordon::Unreachable) {
            "no other node can call it: check --advertise, and any firewall"
        } else if cx.view.age() > if is_alone { STORE_LEASE } else { WRITABLE_FOR } {
            "it cannot read the map from the object store"
        } else if !map.members.contains_key(&cx.id) {
            "no coordinator has admitted it yet"
        } else if !cx.links.are_all_proven(&map) {
            "the map lists a member that has not been seen to use this bucket"
        } else if !current.is_some_and(|mut databases| databases.all(is_open)) {
            "the current epoch has a range whose writer is missing or still opening it"
        } else if map.horizon <= self.surely_reached() {
            "the horizon is behind: most nodes' clocks must agree with the object store's"
        } else {
            self.0.was_ready.store(true, Ordering::Relaxed);
            return Ok(());
        };
        Err(Error::Unavailable(format!("the node is not ready: {obstacle}")))
    }

    /// Returns the first map that holds the change. If fixed, its last epoch is the one asked for.
    pub async fn scale(&self, scaling: Scaling) -> Result<Arc<Map>> {
        if let Scaling::Fixed(ranges) = scaling {
            check_ranges(ranges)?;
        }
        let cx = &self.0.cx;
        let scale = async {
            cx.view.refreshed().await;
            let after_epoch = cx.view.find(|seen| Some(seen.map.epochs.last()?.id)).await;
            let is_done = |map: &Map| {
                let is_new = map.epochs.last().is_some_and(|last| last.id > after_epoch);
                map.scaling == scaling && (scaling == Scaling::Automatic || is_new)
            };
            self.command(&Request::Scale(ScaleRequest { scaling, after_epoch }), is_done).await
        };
        within(COMMAND_DEADLINE, "the coordinator", scale).await?
    }

    /// Changes the cluster's settings, and returns the first map that holds the change.
    pub async fn configure(&self, change: SettingsChange) -> Result<Arc<Map>> {
        let configure = async {
            let before = self.0.cx.view.refreshed().await;
            // The floor follows the slowest of the clocks, which may be a little behind.
            let floor = change.delete_before.map(|time| time.plus_nanos(-nanos(FLOOR_SLACK)));
            let is_done = |map: &Map| {
                let due = map.time.plus_nanos(-nanos(map.retention + FLOOR_SLACK));
                map.generation > before.generation
                    && map.has_settings(&change.settings)
                    && floor.is_none_or(|floor| map.floor >= floor.min(due))
            };
            self.command(&Request::Configure(change), is_done).await
        };
        let awaited = "the coordinator, and for most nodes' clocks to agree with the store's";
        within(COMMAND_DEADLINE, awaited, configure).await?
    }

    /// Sends a request to whichever node coordinates, until the map shows that it `is_done`.
    async fn command(&self, request: &Request, is_done: impl Fn(&Map) -> bool) -> Result<Arc<Map>> {
        let cx = &self.0.cx;
        loop {
            let map = cx.view.map();
            if let Some(address) = map.coordinator.and_then(|lease| map.address(lease.member))
                && let Err(refusal @ Error::Invalid(_)) =
                    cx.call::<()>(address, request, CALL_TIMEOUT).await
            {
                return Err(refusal);
            }
            let done = cx.view.poll_until(|seen| is_done(&seen.map));
            if let Ok(map) = timeout(CALL_TIMEOUT, done).await {
                return Ok(map);
            }
        }
    }

    /// Goes on without an object that is missing or damaged, and says what is lost with it.
    pub async fn accept_loss(&self, object: &str) -> Result<Vec<String>> {
        crate::accept_loss::accept_loss(&self.0.cx, &self.0.membership, object).await
    }

    /// Shows every change that was made before the call, through any node.
    pub async fn status(&self) -> Result<Status> {
        let map = self.refresh_map().await?;
        Ok(status::gather(&self.0.cx, &self.0.reader, &map).await)
    }

    pub fn counters(&self) -> Counters {
        self.0.report().counters
    }

    /// Hands over every database and leaves the map. Keep calling `handle` until it returns.
    ///
    /// The node can still route writes and reads afterwards, so that its last requests finish.
    pub async fn shutdown(&self) {
        let Parts { cx, writer, membership, .. } = &*self.0;
        membership.start_leaving();
        let has_handed_over = |map: &Map| {
            let mut leases = map.databases().flat_map(|database| database.holding.leases());
            let mut members = map.members.values();
            let is_marked = map.members.get(&cx.id).is_none_or(|member| member.leaving);
            is_marked
                && (leases.all(|lease| lease.member != cx.id)
                    || members.all(|member| member.leaving || !member.roles.writer))
        };
        let _ = timeout(HAND_OVER_WITHIN, cx.view.until(has_handed_over)).await;
        // A successor that went away would cost the owner its lease too.
        let is_moving = |holding: Holding| {
            holding.leases().count() > 1 && holding.leases().any(|lease| lease.member == cx.id)
        };
        let is_awaited =
            |map: &Map| !has_handed_over(map) && map.databases().any(|d| is_moving(d.holding));
        let handoffs = async {
            while cx.view.age() < STORE_LEASE && is_awaited(&cx.view.map()) {
                let _ = timeout(POLL_EVERY, cx.view.until(|map| !is_awaited(map))).await;
            }
        };
        let _ = timeout(AWAIT_HANDOFFS_FOR, handoffs).await;
        let _ = timeout(FLUSH_WITHIN, writer.close_all()).await;
        membership.finish_leaving();
        let has_left = |map: &Map| !map.members.contains_key(&cx.id);
        let _ = timeout(LEAVE_WITHIN, cx.view.until(has_left)).await;
    }
}

impl Parts {
    async fn handle(&self, request: Bytes) -> Bytes {
        let (request, tail) = match message::split(request) {
            Ok(split) => split,
            Err(error) => return reply::<()>(Err(error)),
        };
        let writer = &self.writer;
        match request {
            Request::Write(heads) => reply(writer.write_all(heads, tail).await),
            Request::Await { ticket } => reply(writer.await_ticket(ticket).await),
            Request::Read { target, selection, known_version } => {
                let read =
                    writer.read_for_other(target, selection, known_version, Query::guest()).await;
                reply_with_tail(read)
            }
            Request::Changes { target, signal } => {
                let changes = writer.changes(target, signal).await;
                reply_with_tail(changes.map(|changes| ((), wire::encode(&changes))))
            }
            Request::Hold { owner, flushes_first } => {
                reply(writer.hold(owner, flushes_first).await)
            }
            Request::Follow { owner, from_slot, releases } => reply_with_tail(
                writer.hand_over(owner, from_slot, releases).await.map(|tail| ((), tail)),
            ),
            Request::Release(target) => {
                writer.release(target).await;
                reply(Ok(()))
            }
            Request::AcceptLoss { generation, object } => {
                reply(writer.accept_loss(generation, &object.into()).await)
            }
            Request::StandBy(database) => {
                writer.stand_by(database);
                reply(Ok(()))
            }
            Request::Compact(_) if self.membership.is_leaving() => reply(Ok(None::<()>)),
            Request::Compact(work) => reply(writer.shared.compactor.try_here(work).await),
            Request::Heartbeat(heartbeat) => reply(self.coordinator.hear(*heartbeat)),
            Request::Canvass { rank } => reply(Ok(self.coordinator.vote(rank))),
            Request::Hint(hint) => {
                self.cx.view.take_hint(self.cx.id, hint, &tail);
                reply(Ok(()))
            }
            Request::Ping => reply(Ok(())),
            Request::Witness => reply(self.cx.testify()),
            Request::ProbeStore => reply(coordinator::probe_store(&self.cx).await),
            Request::Configure(change) => reply(self.coordinator.request_settings(change)),
            Request::Sample { limit } => reply(Ok(self.gateway.sample(limit))),
            Request::Scale(request) => reply(self.coordinator.request_scale(request)),
            Request::EndEpoch(epoch) => reply(self.coordinator.note_damage(epoch)),
            Request::PassOn(needs) => {
                self.membership.add_to_next_heartbeat(needs);
                reply(Ok(()))
            }
            Request::Report => reply(Ok(self.report())),
            Request::FindProbe(probe) => reply(self.cx.finds_probe(probe).await),
            Request::Relay { address } => {
                self.cx.relay(&address, tail).await.unwrap_or_else(|error| reply::<()>(Err(error)))
            }
        }
    }

    fn report(&self) -> NodeReport {
        let (cx, map, databases) = (&self.cx, self.cx.view.map(), self.writer.usage());
        let efforts = [&cx.control.effort, &cx.data.effort];
        let usages = || databases.iter().map(|(_, usage)| usage);
        let totals = cx.counters.lock().clone();
        let counters = Counters {
            hedges: efforts.iter().map(|effort| effort.hedges.load(Ordering::Relaxed)).sum(),
            store_retries: efforts.iter().map(|e| e.retries.load(Ordering::Relaxed)).sum(),
            generation: map.generation,
            map_age_millis: cx.view.age().as_millis() as u64,
            is_coordinator: map.coordinator.is_some_and(|lease| lease.member == cx.id),
            wanted_writers: map.wanted_writers,
            databases_owned: databases.len() as u64,
            memory_bytes: self.writer.shared.budget.held_bytes(),
            unflushed_bytes: usages().map(|usage| usage.unflushed_bytes).sum(),
            compaction_backlog_bytes: usages().map(|usage| usage.compaction_backlog_bytes).sum(),
            ..totals
        };
        NodeReport { member: cx.id, counters, databases }
    }
}

fn reply<T: Serialize>(result: Result<T>) -> Bytes {
    message::head(&result)
}

fn reply_with_tail<T: Serialize>(result: Result<(T, Bytes)>) -> Bytes {
    match result {
        Ok((head, tail)) => [reply(Ok(head)), tail].concat().into(),
        Err(error) => reply::<()>(Err(error)),
    }
}

#[async_trait]
impl Transport for Parts {
    async fn call(&self, _: &str, request: Vec<Bytes>) -> Result<Bytes> {
        Ok(self.handle(request.concat().into()).await)
    }
}

#[async_trait]
impl Sink for Node {
    async fn write(&self, batch: Arc<dyn Batch>) -> Result<Refusals> {
        self.0.gateway.write(&*batch).await
    }

    fn check_room(&self, tenant: &Tenant, signal: Signal) -> Result<()> {
        self.0.gateway.check_room(tenant, signal)
    }
}

#[async_trait]
impl Databases for Node {
    async fn snapshots(&self, query: &Query, selection: Selection) -> Result<Vec<Snapshot>> {
        self.0.reader.snapshots(query, selection).await
    }

    async fn changes(&self, query: &Query, scope: &Scope) -> Result<Option<Survey>> {
        self.0.reader.changes(query, scope).await.map(Some)
    }
}
