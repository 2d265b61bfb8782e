//! A running node: its roles put together, and the requests that reach them.

mod accept_loss;
mod capacity;
mod clock_vote;
mod commands;
mod demand;
mod followers;
mod gateway;
mod last_flush;
mod lifecycle;
mod locality;
mod membership;
mod news;
mod owners;
mod pings;
mod policy;
mod quota;
mod reader;
mod reads;
mod recent_files;
mod setbacks;
mod spare_cores;
mod status;
mod writer;

use std::sync::{Arc, OnceLock, Weak, atomic::Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde::Serialize;
use tokio_util::sync::{CancellationToken, DropGuard};
use treering_bucket::{Bucket, FileStore};
use treering_context::{
    Config, Context, Env, Lane, Links, Transport, store_clock::StoreClock, view::View, within,
};
use treering_coordinator::{Candidate, Coordinator, time_probe};
use treering_core::{
    Batch, KeyScheme, Query, Refusals, Result, Signal, Sink, Tenant, Timestamp, WritePolicy,
    budget::Lock, policy::Policy, setbacks::Setbacks, wire,
};
use treering_database::{
    Newcomer,
    bootstrap::{self, STORE_TIMEOUT},
    keep_noting_leases, keep_unpinning,
};
use treering_map::{
    Counters, Map, MemberId, Status,
    message::{self, NodeReport, Request, Target},
    safeguard::{self, Safeguard},
    timers::READ_DEADLINE,
};

use crate::{gateway::Gateway, membership::Membership, reader::Reader, writer::Writer};

pub use gateway::{AckTimes, Awaited};
pub use policy::{Draft, MayHaveSamples};
pub use reads::{Basis, Reading};

/// A handle on a running node. Its tasks end when the last handle is dropped.
#[derive(Clone)]
pub struct Node(Arc<Parts>);

struct Parts {
    cx: Arc<Context>,
    writer: Arc<Writer>,
    membership: Arc<Membership>,
    coordinator: Arc<Coordinator>,
    gateway: Arc<Gateway>,
    reader: Arc<Reader>,
    quotas: Mutex<quota::Quotas>,
    rates: Mutex<treering_core::throttle::Totals>,
    setbacks: Setbacks,
    edits: Arc<policy::Edits>,
    relay: news::Relay,
    _stop_on_drop: DropGuard,
}

impl Node {
    /// Proves the store's conditional writes, initialises an empty prefix or upgrades an old one, and
    /// joins the cluster.
    pub async fn start(config: Config, env: Env) -> Result<Self> {
        config.settings().check()?;
        let mut random = StdRng::from_seed(env.seed);
        let control = Bucket::control(env.control_store.clone());
        let limited = control.giving_up_after(STORE_TIMEOUT);
        let probed_at = env.clock.monotonic();
        let store_time = bootstrap::prove_conditions(&limited, &mut random).await?;
        let sent_at = env.clock.monotonic();
        let key_scheme = config.key_scheme.unwrap_or_default();
        let newcomer = Newcomer { roles: config.roles, started_at: store_time, key_scheme };
        let map = bootstrap::load_map(&limited, newcomer, &mut random).await?;
        let store_clock = StoreClock::new(store_time, probed_at, sent_at);
        let view = View::new(env.clock.clone(), store_clock, map, sent_at);

        let in_force = view.map();
        let data = Bucket::data(env.store.clone()).seeded(random.random());
        let cx = Arc::new(Context {
            id: MemberId(random.random()),
            segments: FileStore::new(&data),
            data,
            unreported: Default::default(),
            random: Lock::new(random),
            counters: Lock::default(),
            stop: CancellationToken::new(),
            loopback: OnceLock::new(),
            inquiries: Default::default(),
            links: Links::new(in_force, &config.address),
            config,
            env,
            control,
            view,
        });
        let writer = Arc::new(Writer::new(cx.clone()));
        let membership = Arc::new(Membership::new(cx.clone(), writer.clone()));
        let coordinator = Arc::new(Coordinator::new(cx.clone(), membership.clone()));
        let reader = Arc::new(Reader::new(cx.clone(), writer.clone(), membership.clone()));
        let gateway =
            Arc::new(Gateway::new(cx.clone(), writer.clone(), membership.clone(), reader.clone()));
        let parts = Arc::new(Parts {
            gateway: gateway.clone(),
            reader,
            quotas: Mutex::default(),
            rates: Mutex::default(),
            setbacks: Setbacks::default(),
            edits: Arc::default(),
            relay: Default::default(),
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
        cx.spawn(Lane::Control, cx.clone().keep_inquiring());
        cx.spawn(Lane::Control, keep_noting_leases(cx.clone()));
        cx.spawn(Lane::Control, membership.capacity.clone().keep_measuring(cx.clone()));
        cx.spawn(Lane::Control, pings::keep_pinging(cx.clone(), membership.pings.clone()));
        cx.spawn(Lane::Control, membership.clone().keep_beating());
        cx.spawn(Lane::Control, setbacks::keep_telling(cx.clone(), parts.setbacks.clone()));
        cx.spawn(Lane::Control, commands::keep_warning_of_ignored_flags(cx.clone()));
        cx.spawn(Lane::Control, writer.clone().keep_following_map());
        cx.spawn(Lane::Control, writer.clone().keep_reading_fitness(membership.capacity.clone()));
        cx.spawn(Lane::Ingest, writer.followers.clone().keep_listening());
        cx.spawn(Lane::Ingest, writer.followers.clone().keep_within_memory());
        cx.spawn(Lane::Compaction, writer.followers.clone().keep_preheating());
        if cx.env.cache.has_shelf() {
            cx.spawn(
                Lane::Flush,
                recent_files::keep_wanting(writer.clone(), membership.capacity.clone()),
            );
            cx.spawn(Lane::Compaction, cx.env.cache.clone().keep_copying());
        }
        cx.spawn(Lane::Flush, gateway.keep_seeding());
        cx.spawn(Lane::Flush, keep_unpinning(writer.shared.clone()));
        cx.spawn(Lane::Control, writer.keep_relieving_memory());
        if cx.config.roles.coordinator {
            cx.spawn(Lane::Control, coordinator.clone().keep_standing());
            cx.spawn(Lane::Control, coordinator.keep_finding_newcomers());
        }
        Ok(Self(parts))
    }

    /// Answers another node's request. Errors travel inside the reply.
    pub async fn handle(&self, request: Bytes) -> Bytes {
        self.0.handle(request).await
    }

    /// Lets the simulation make calls as this node.
    pub fn context(&self) -> Arc<Context> {
        self.0.cx.clone()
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
        self.map().time.max(self.0.cx.surely_reached())
    }

    /// Where a member can be called without going through this crate.
    pub fn direct_address(&self, member: MemberId) -> Option<String> {
        let map = self.map();
        let links = &self.0.cx.links;
        map.address(member).filter(|to| links.is_direct(to) && !links.is_cut(to)).map(Into::into)
    }

    /// Refuses a request that was meant for another node, which had this one's address.
    pub fn check_addressee(&self, addressee: Option<MemberId>) -> Result<()> {
        self.0.cx.check_addressee(addressee)
    }

    /// A map that the bucket has lately confirmed, by this node's clock.
    pub async fn fresh_map(&self) -> Result<Arc<Map>> {
        self.0.cx.fresh_map().await
    }

    /// Reads the map again now, as after a [`treering_core::Error::Stale`].
    pub async fn refresh_map(&self) -> Result<Arc<Map>> {
        within(READ_DEADLINE, "the map", self.0.cx.view.refreshed()).await
    }

    /// The key, shared through the bucket, with which nodes authenticate each other.
    pub fn secret(&self) -> [u8; 32] {
        self.map().secret.0
    }

    /// Goes on without an object that is missing or damaged, and says what is lost with it.
    pub async fn accept_loss(&self, object: &str) -> Result<Vec<String>> {
        let outcome = crate::accept_loss::accept_loss(self, object).await;
        // What was given up must be printed, whether or not the other nodes can be told.
        if !matches!(outcome, Err(treering_core::Error::Invalid(_)))
            && let Err(error) = self.note_loss().await
        {
            tracing::warn!(%error, "cannot tell the gateways and tails of a loss");
        }
        outcome
    }

    /// Shows every change that was made before the call, through any node.
    pub async fn status(&self) -> Result<Status> {
        let map = self.refresh_map().await?;
        Ok(status::gather(&self.0.cx, &self.0.reader, &map).await)
    }

    /// The writes that this node and the other gateways have turned away.
    pub fn setbacks(&self) -> Setbacks {
        self.0.setbacks.clone()
    }

    pub fn ack_times(&self) -> AckTimes {
        self.0.gateway.ack_times.lock().clone()
    }

    pub fn lateness(&self) -> treering_map::message::Lateness {
        self.0.writer.lateness()
    }

    pub fn counters(&self) -> Counters {
        self.0.report().counters
    }
}

impl Parts {
    async fn handle(&self, request: Bytes) -> Bytes {
        let split = message::split_request(request).and_then(|(request, addressee, tail)| {
            self.cx.check_addressee(addressee).map(|()| (request, tail))
        });
        let (request, tail) = match split {
            Ok(split) => split,
            Err(error) => return reply::<()>(Err(error)),
        };
        let writer = &self.writer;
        if let Request::Read { target, known: Some(known), .. }
        | Request::Changes { target, known: Some(known), .. }
        | Request::Position { target, known: Some(known), .. } = request
            && safeguard::holds(Safeguard::Generation)
        {
            writer.catch_up(target.database, known).await;
        }
        match request {
            Request::Write(waybill) => reply(writer.write_all(waybill, tail).await),
            Request::WriteStaged(waybill, staged) => {
                match gateway::fetch_staged(&self.cx, staged).await {
                    Ok(parts) => reply(writer.write_all(waybill, parts).await),
                    Err(error) => reply::<()>(Err(error)),
                }
            }
            Request::Await { tickets } => reply(writer.await_tickets(&tickets).await),
            Request::Read { target, selection, known_version, .. } => {
                let read =
                    writer.read_for_other(target, selection, known_version, Query::guest()).await;
                reply_with_tail(read)
            }
            Request::Changes { target, signal, .. } => {
                writer.note_arrival();
                let changes = writer.changes(target, signal).await;
                reply_with_tail(changes.map(|changes| ((), wire::encode(&changes))))
            }
            Request::ReadFollower { database, generation, selection, known_version } => {
                self.cx.view.poll_until(|seen| seen.map.generation >= generation).await;
                reply_with_tail(
                    self.reader.follow_for_other(database, &selection, known_version).await,
                )
            }
            Request::Follow => {
                reply_with_tail(writer.news_since(tail).await.map(|encoded| ((), encoded)))
            }
            Request::Position { target, word, .. } => {
                let position = writer.position(target, word, tail).await;
                reply_with_tail(position.map(|encoded| ((), encoded)))
            }
            Request::HandOver(owner) => {
                reply_with_tail(writer.hand_over(owner).await.map(|encoded| ((), encoded)))
            }
            Request::Settle { target, generation } => {
                reply(writer.settle(target, generation).await)
            }
            Request::IsServing(target) => reply(Ok(writer.is_serving(target))),
            Request::Release(target) => {
                writer.release(target).await;
                reply(Ok(()))
            }
            Request::AcceptLoss { generation, object } => {
                reply(writer.accept_loss(generation, &object.into()).await)
            }
            Request::Watch(standbys) => reply(Ok(writer.give_sign_of_life(&standbys).await)),
            Request::Witness { owner, late_by } => reply(Ok(writer.witness(owner, late_by).await)),
            Request::Dismiss(standby) => reply(Ok(writer.dismiss(standby))),
            Request::Vouch(standbys) => reply(Ok(writer.vouch(standbys).await)),
            Request::Promote { owner } => {
                writer.promote_over(owner);
                reply(Ok(()))
            }
            Request::Setbacks(spells) => {
                self.setbacks.hear(spells);
                reply(Ok(()))
            }
            Request::Promoted(targets) => {
                self.cx.view.note_promoted(targets);
                reply(Ok(()))
            }
            Request::TellPromoted(targets, members) => {
                self.relay.pass_on(&self.cx, targets, members);
                reply(Ok(()))
            }
            Request::ReadFile { file, range } => {
                let found = self.cx.env.cache.read_written(file, range).await;
                let checksum = found.as_deref().map(xxhash_rust::xxh3::xxh3_64);
                reply_with_tail(Ok((checksum, found.unwrap_or_default())))
            }
            Request::Compact(_) if self.membership.is_leaving() => reply(Ok(None::<()>)),
            Request::Compact(work) => reply(writer.shared.compactor.try_for_another(work).await),
            Request::IsCompacting { database, stem } => {
                reply(Ok(writer.shared.compactor.is_computing(database, stem)))
            }
            Request::Heartbeat(heartbeat) => reply(self.coordinator.hear(*heartbeat)),
            Request::Canvass { rank } => reply(Ok(self.coordinator.vote(rank))),
            Request::Invite(term) => {
                self.coordinator.accept_invitation(term);
                reply(Ok(()))
            }
            Request::Hint(hint) => {
                self.cx.view.take_hint(self.cx.id, hint, &tail);
                reply(Ok(()))
            }
            Request::ConfirmMap { member, generation } => {
                reply(self.cx.confirm_for(member, generation).await)
            }
            Request::Ping => reply(Ok(())),
            Request::Departure => reply(Ok(self.membership.departure())),
            Request::Probe(probe) => reply(Ok(time_probe(&self.cx, probe).await)),
            Request::Configure(change) => reply(self.coordinator.request_settings(change)),
            Request::Quotas(writer, uses) => reply(Ok(self.quotas.lock().deal(
                (&self.cx.view.map(), self.cx.now()),
                writer,
                &uses,
            ))),
            Request::Rates(gateway, report) => {
                reply(Ok(self.rates.lock().add(gateway.0, &report, tokio::time::Instant::now())))
            }
            Request::Policy(request) => reply(self.coordinator.request_policy(request)),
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
        let cx = &self.cx;
        let map = self.cx.view.map();
        let databases = self.writer.usage();
        let efforts = [&cx.control.effort, &cx.data.effort];
        let usages = || databases.iter().map(|(_, usage)| usage);
        let totals = cx.counters.lock().clone();
        let warm_standbys = self.writer.followers.warm_standbys();
        let cold_standbys = map.awake().filter(|database| {
            let lease = database.holding.standby().filter(|lease| lease.member == cx.id);
            lease.is_some_and(|lease| {
                let target = Target { database: database.id, token: lease.token };
                status::is_cold(target, &warm_standbys, &databases)
            })
        });
        let counters = Counters {
            hedges: efforts.iter().map(|effort| effort.hedges.load(Ordering::Relaxed)).sum(),
            store_retries: efforts.iter().map(|e| e.retries.load(Ordering::Relaxed)).sum(),
            generation: map.generation,
            map_age_millis: cx.view.age().as_millis() as u64,
            is_coordinator: map.coordinator.is_some_and(|lease| lease.member == cx.id),
            wanted_writers: map.wanted_writers,
            databases_owned: databases.len() as u64,
            cold_standbys: cold_standbys.count() as u64,
            memory_bytes: self.writer.shared.budget.held_bytes(),
            followed_bytes: self.writer.followers.memory_bytes(),
            unflushed_bytes: usages().map(|usage| usage.unflushed_bytes).sum(),
            compaction_backlog_bytes: usages().map(|usage| usage.compaction_backlog_bytes).sum(),
            ..totals
        };
        NodeReport {
            member: cx.id,
            flags: cx.config.settings(),
            counters,
            databases,
            warm_standbys,
        }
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
        self.write_unerased(&batch).await
    }

    async fn erased(&self, batch: &Arc<dyn Batch>) -> Result<Refusals> {
        self.refuse_erased(batch).await
    }

    fn key_scheme(&self) -> KeyScheme {
        self.map().key_scheme
    }

    async fn policy_for_write(&self) -> Result<Option<WritePolicy>> {
        let map = self.0.cx.map_for_write().await;
        Ok(Some(WritePolicy { policy: self.0.cx.policy(&map).await?, map_time: map.time }))
    }

    async fn confirm_rules(&self, tenant: &Tenant, applied: &Policy) -> Result<()> {
        self.check_rules(tenant, applied).await
    }

    fn check_room(&self, tenant: &Tenant, signal: Signal) -> Result<()> {
        self.0.gateway.check_room(tenant, signal)
    }

    fn turns(&self) -> Option<treering_core::budget::Turns> {
        Some(self.0.writer.intake.turns.clone())
    }

    fn identity_switch(&self) -> Timestamp {
        self.map().identity_switch()
    }

    fn finer_identity_from(&self) -> Timestamp {
        self.map().start_of(treering_map::version::FINER_IDENTITY)
    }

    fn version_5_from(&self) -> Timestamp {
        self.map().start_of(treering_map::version::FENCED_UPGRADE)
    }

    fn version_6_from(&self) -> Timestamp {
        self.map().start_of(treering_map::version::RELEASE_0_7_0)
    }

    fn restored_below(&self) -> Timestamp {
        self.map().restored_below.unwrap_or(Timestamp::MIN)
    }
}
