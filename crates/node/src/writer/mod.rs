//! The writer role: opens the databases that the map grants, and serves their writes and reads.

mod closing;
mod feed;
mod fitness;
mod inbox;
mod incoming;
mod intake;
mod keepers;
mod peers;
mod proof;
mod replies;
mod requests;
mod swaps;
mod takeover;
mod tenure;
mod watch;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use peers::PeerTasks;
pub(crate) use proof::QUESTION_PACE;
use tenure::Tenure;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;
use treering_context::{Context, Lane};
use treering_core::{DatabaseId, Result, Timestamp, budget::Lock, nanos};
use treering_database::{Database, Shared};
use treering_engine::Bounds;
use treering_map::{
    Map, Token, Usage,
    heartbeat::Lapses,
    message::{LeaseReport, PartHead, Target},
    timers::WRITABLE_FOR,
};

use crate::{demand::Demand, followers::Followers};

#[derive(Default)]
struct Tenures {
    /// Of the newest map that has been acted on.
    generation: u64,
    by_target: BTreeMap<Target, Arc<Tenure>>,
    /// The members that stand by for this node, and those for which it stands by.
    standbys: PeerTasks<proof::Words>,
    owners: PeerTasks<()>,
    /// Of each database, the last lease under which this node stopped following without having served.
    retired: BTreeMap<DatabaseId, Token>,
    keepers: keepers::Keepers,
    /// The only databases that it still opens once it is closing.
    offers: BTreeSet<DatabaseId>,
}

impl Tenures {
    fn revoke(&mut self, tenure: &Tenure) {
        if tenure.retire() {
            self.retired.insert(tenure.target.database, tenure.target.token);
        }
        tenure.revoke();
    }

    fn is_retired(&self, target: Target) -> bool {
        self.retired.get(&target.database) == Some(&target.token)
    }
}

pub(crate) struct Writer {
    pub cx: Arc<Context>,
    pub shared: Arc<Shared>,
    /// Notified when the coordinator should hear from this node before the next heartbeat is due.
    pub news: Notify,
    /// Dormant databases have long waited for room, which all but these open ones are taking.
    pub others_wait: Lock<Option<BTreeSet<DatabaseId>>>,
    tenures: Lock<Tenures>,
    /// Cancelled when the node stops. Each database then closes as soon as it is open.
    closing: CancellationToken,
    /// Notified when this node has given up a database.
    failures: Notify,
    /// How late signs of life, and this node's own timers, have been.
    delays: Lock<Lapses>,
    fitness: Lock<fitness::Fitness>,
    /// When the store may next be probed. Held during a probe.
    next_probe_at: tokio::sync::Mutex<std::time::Duration>,
    /// How many tasks and calls have come to read, from one. See [`Self::note_arrival`].
    arrivals: std::sync::atomic::AtomicU64,
    /// How many of those a read of any database needs a proof for.
    owed_arrivals: std::sync::atomic::AtomicU64,
    pub demand: Demand,
    pub spilled: Demand,
    pub followers: Arc<Followers>,
    inbox: inbox::Inbox,
    replies: Lock<replies::Replies>,
    pub intake: intake::Intake,
}

impl Writer {
    pub fn new(cx: Arc<Context>) -> Self {
        let shared = Arc::new(Shared::new(cx.clone()));
        Self {
            arrivals: 1.into(),
            owed_arrivals: 1.into(),
            demand: Demand::default(),
            spilled: Demand::default(),
            followers: Arc::new(Followers::new(shared.clone())),
            shared,
            news: Notify::new(),
            others_wait: Lock::default(),
            tenures: Lock::default(),
            closing: CancellationToken::new(),
            failures: Notify::new(),
            delays: Lock::default(),
            fitness: Lock::default(),
            next_probe_at: Default::default(),
            inbox: inbox::Inbox::default(),
            replies: Lock::default(),
            intake: intake::Intake::new(&cx.config),
            cx,
        }
    }

    pub async fn keep_following_map(self: Arc<Self>) {
        loop {
            let map = self.cx.view.map();
            self.follow(&map);
            self.cx.view.until(|newer| newer.generation > map.generation).await;
        }
    }

    /// Starts a tenure for each new lease, and ends those whose lease is gone.
    fn follow(self: &Arc<Self>, map: &Map) {
        let mut tenures = self.tenures.lock();
        if map.generation <= tenures.generation {
            return;
        }
        tenures.generation = map.generation;
        self.followers.follow(map);
        tenures.keepers.follow(&self.shared, map);
        let mut old = std::mem::take(&mut tenures.by_target);
        let mut standbys = BTreeSet::new();
        let mut owners = BTreeSet::new();
        for database in map.awake() {
            for lease in database.holding.leases().filter(|lease| lease.member == self.cx.id) {
                let target = Target { database: database.id, token: lease.token };
                let is_standby = database.holding.standby() == Some(lease);
                let others = database.holding.leases().filter(|&other| other != lease);
                let peers = if is_standby { &mut owners } else { &mut standbys };
                peers.extend(others.map(|other| other.member));
                let tenure = old.remove(&target).unwrap_or_else(|| {
                    let follower = self.followers.get(database.id).filter(|_| is_standby);
                    let tenure =
                        Arc::new(Tenure::new(target, follower, self.cx.stop.child_token()));
                    if self.closing.is_cancelled() && !tenures.offers.remove(&database.id) {
                        tenures.decline(&tenure);
                    }
                    let run = tenure.clone().run(self.clone());
                    self.cx.spawn_until(&tenure.stop, Lane::Takeover, run);
                    tenure
                });
                tenures.by_target.insert(target, tenure);
            }
        }
        old.values().for_each(|tenure| tenures.revoke(tenure));
        tenures
            .retired
            .retain(|&id, _| map.holding(id).is_some_and(|holding| holding.owner().is_some()));
        tenures.standbys.keep(&self.cx, &standbys, |id, words| self.clone().keep_asking(id, words));
        tenures.owners.keep(&self.cx, &owners, |id, _| self.clone().keep_watching(id));
    }

    /// The tenure that a sender means, who may have seen its grant before this node did.
    async fn tenure(self: &Arc<Self>, target: Target) -> Result<Arc<Tenure>> {
        let map = self.cx.view.poll_until(|seen| seen.map.generation >= target.token.0).await;
        self.follow(&map);
        self.tenures.lock().by_target.get(&target).cloned().ok_or_else(|| target.moved())
    }

    /// Whether writes are waiting, or soon will be, for a database that has no other owner.
    fn is_taking_over(&self) -> bool {
        let map = self.cx.view.map();
        self.all_tenures().iter().any(|tenure| {
            let Some(database) = map.database(tenure.target.database) else { return false };
            database.is_current(&map) && tenure.is_opening()
        })
    }

    fn all_tenures(&self) -> Vec<Arc<Tenure>> {
        self.tenures.lock().by_target.values().cloned().collect()
    }

    pub fn open_databases(&self) -> Vec<(Target, Arc<Database>)> {
        let open = |tenure: &Arc<Tenure>| Some((tenure.target, tenure.database()?));
        self.all_tenures().iter().filter_map(open).collect()
    }

    /// Waits until a part's database takes it, and gives the bounds that its records must be in.
    async fn ready(self: &Arc<Self>, head: PartHead) -> Result<(Arc<Database>, Bounds)> {
        let tenure = self.tenure(head.target).await?;
        let database = tenure.serving_records(head.newest > Timestamp::MIN).await?;
        self.cx.view.younger_than(WRITABLE_FOR).await;
        let map = self.cx.view.poll_until(|seen| head.newest < seen.map.writable().end).await;
        // A floor that has fallen comes with a new token, and is not for this one's tables.
        let Target { database: id, token } = head.target;
        let placement = map.database(id).filter(|_| map.grants(id, token));
        let placement = placement.ok_or_else(|| head.target.moved())?;
        let ended_for = map.time.0.saturating_sub(placement.bounds.time.end.0);
        // Without writes it goes dormant, and its senders then wait their turn too.
        if self.others_wait.lock().as_ref().is_some_and(|light| !light.contains(&id))
            && ended_for >= nanos(self.cx.config.turn())
            && database.has_had_its_turn()
        {
            return Err(head.target.moved());
        }
        let time = placement.bounds.time.intersect(map.writable());
        Ok((database, Bounds { time, ..placement.bounds }))
    }

    pub async fn keep_relieving_memory(self: Arc<Self>) {
        loop {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            let databases = self.open_databases().into_iter().map(|opened| opened.1);
            treering_database::relieve_memory(&self.shared, &Vec::from_iter(databases));
        }
    }

    pub fn lease_reports(&self) -> Vec<LeaseReport> {
        // A cutover holds live series twice, so one large range is no reason for it.
        let tenures = self.all_tenures();
        let newest = tenures.last().map(|tenure| tenure.target.database.epoch);
        let current = tenures.iter().filter(|tenure| Some(tenure.target.database.epoch) == newest);
        let resident = current.filter_map(|tenure| Some(tenure.database()?.resident_bytes()));
        let is_bloated = resident.sum::<u64>() >= self.cx.config.memory_bytes / 2;
        let report = |tenure: &Arc<Tenure>| LeaseReport {
            target: tenure.target,
            progress: tenure.progress(),
            load_bytes_per_second: tenure.database().map_or(0, |database| database.weighted_load()),
            backup: tenure.database().map(|database| database.backed_up()).unwrap_or_default(),
            is_idle: tenure.is_idle(),
            fenced: tenure.fenced(),
            is_loading: tenure.is_opening(),
            lender: tenure.loan().map(|loan| loan.lender),
            cannot_sleep: tenure.database().is_some_and(|database| database.cannot_sleep()),
            resident_share: tenure.lasting_bytes() as f32 / self.cx.config.memory_bytes as f32,
            is_bloated,
        };
        let mut reports = Vec::from_iter(tenures.iter().map(report));
        reports.extend(self.tenures.lock().keepers.reports());
        reports.sort_by_key(|report| report.target);
        reports
    }

    pub fn usage(&self) -> Vec<(Target, Usage)> {
        let usage = |tenure: &Arc<Tenure>| Some((tenure.target, tenure.database()?.usage()));
        self.all_tenures().iter().filter_map(usage).collect()
    }
}
