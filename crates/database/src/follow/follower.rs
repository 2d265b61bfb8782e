//! A database on a node that does not own it: a standby, a handoff's successor, or a read replica.
//!
//! It is a [`Replay`] that goes on for as long as the owner announces slots. It writes nothing, and
//! it shows no slot that the owner has not shown.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, OwnedSemaphorePermit},
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;
use treering_context::{Lane, watched::Watched};
use treering_core::{DatabaseId, Error, Result, Signal};
use treering_engine::Table;
use treering_map::{
    Holding, Map,
    safeguard::{self, Safeguard},
};

use crate::{
    Announcement, Database, Heard, Quiet, Replay, Shared,
    follow::announce::Watermark,
    follow::showing::{Reached, Showing, Shown},
    manifest::{Manifest, Stored},
    memory::budget::StandbyBytes,
    open::fill::Origin,
};

/// A follower is warm while it is no more announcements behind than this.
const WARM_WITHIN: u64 = 8;
/// A slot's GET left when the slot was first announced, and this allows for a slow one.
const REACH_WITHIN: Duration = Duration::from_millis(400);
const TIDY_EVERY: Duration = Duration::from_millis(250);
const RESTART_AFTER: Duration = Duration::from_secs(1);
/// Loading is dear, and a flush or a new node takes about this long to make room. It doubles each time.
const SHED_FOR: Duration = Duration::from_secs(30);

pub struct Follower {
    shared: Arc<Shared>,
    id: DatabaseId,
    /// The furthest announcement, with a count of those that were the furthest in their time.
    latest: Watched<Option<(u64, Arc<Announcement>)>>,
    /// The tables that the present replay shows.
    showing: Watched<Arc<Showing>>,
    /// Held by the task that follows.
    replay: tokio::sync::Mutex<Option<Replay>>,
    /// Whether the follower is waiting for other databases to load first.
    is_queued: Watched<bool>,
    /// By signal, held by the task that tidies its table.
    tidying: [Arc<tokio::sync::Mutex<()>>; 3],
    pub quiet: Mutex<Option<Quiet>>,
    shed: Notify,
    has_declined: AtomicBool,
    told_bytes: Mutex<StandbyBytes>,
    stop: CancellationToken,
}

impl Follower {
    /// Starts a follower, which loads nothing until it hears from an owner, and runs until [`Self::stop`].
    pub fn start(shared: Arc<Shared>, id: DatabaseId) -> Arc<Self> {
        Self::spawn(shared, id, None)
    }

    /// Starts one that goes on with the tables of a database which this node has just handed over, if it can.
    pub fn succeed(former: Arc<Database>) -> Arc<Self> {
        Self::spawn(former.shared.clone(), former.target.database, Some(former))
    }

    fn spawn(shared: Arc<Shared>, id: DatabaseId, former: Option<Arc<Database>>) -> Arc<Self> {
        let cx = shared.cx.clone();
        let (latest, showing, replay, is_queued, tidying, quiet, shed, has_declined) =
            Default::default();
        let stop = cx.stop.child_token();
        let follower = Arc::new(Self {
            shared,
            id,
            latest,
            showing,
            replay,
            is_queued,
            tidying,
            quiet,
            shed,
            has_declined,
            told_bytes: Mutex::default(),
            stop,
        });
        cx.spawn_until(&follower.stop, Lane::Takeover, follower.clone().keep_following(former));
        follower
    }

    /// From now on it answers nothing.
    pub fn stop(&self) {
        self.stop.cancel();
        // At once, since a promotion counts the same tables as owned.
        self.tell_budget(false);
    }

    pub fn stopping(&self) -> &CancellationToken {
        &self.stop
    }

    pub fn is_stopped(&self) -> bool {
        self.stop.is_cancelled()
    }

    pub(crate) async fn take_replay(&self) -> Option<Replay> {
        self.stop();
        // A table takes one such call at a time, and its owner makes them from now on.
        for tidying in &self.tidying {
            drop(tidying.lock().await);
        }
        self.replay.lock().await.take().inspect(|replay| replay.showing.hurry())
    }

    pub(crate) fn latest(&self) -> Option<Arc<Announcement>> {
        self.latest.read(|latest| latest.clone().unzip().1)
    }

    pub fn heard(&self) -> Heard {
        let latest = self.latest().map(|news| news.watermark);
        Heard { watermark: latest.unwrap_or_default(), lost_before: self.showing().lost_before() }
    }

    /// Announcements may come in any order. Returns what to [reach](Self::reach) for this one.
    pub fn hear(&self, mut news: Announcement) -> u64 {
        self.latest.update(|latest| match latest {
            Some((count, known)) if known.watermark >= news.watermark => *count,
            _ => {
                let (count, known) = latest.take().unzip();
                known.inspect(|known| news.complete(known));
                latest.insert((count.unwrap_or(0) + 1, Arc::new(news))).0
            }
        })
    }

    fn count(&self) -> u64 {
        self.latest.read(|latest| latest.as_ref().map_or(0, |counted| counted.0))
    }

    fn showing(&self) -> Arc<Showing> {
        self.showing.read(Arc::clone)
    }

    /// Whether its tables are loaded, whole and near the owner's position, so that a promotion would be quick.
    pub fn is_warm(&self) -> bool {
        self.showing().has_reached(self.count().saturating_sub(WARM_WITHIN))
    }

    /// The newest manifest that it has, once it is warm.
    pub fn warm_manifest(&self) -> Option<Arc<Manifest>> {
        self.showing().newest_manifest().filter(|_| self.is_warm())
    }

    pub async fn until_warm(&self) {
        while !self.is_warm() {
            let showing = self.showing();
            tokio::select! {
                biased;
                () = showing.until_reached(self.count().saturating_sub(WARM_WITHIN)) => {}
                () = self.showing.until(|now| !Arc::ptr_eq(now, &showing)) => {}
            }
        }
    }

    /// Waits until the follower is warm, but fails once it is stopped or has waited that long, other than for
    /// its turn to load.
    pub async fn warm_within(&self, limit: Duration) -> Result<()> {
        let is_late = async {
            while timeout(limit, self.is_queued.until(|is_queued| *is_queued)).await.is_ok() {
                self.is_queued.until(|is_queued| !is_queued).await;
            }
        };
        tokio::select! {
            biased;
            () = self.until_warm() => Ok(()),
            () = self.stop.cancelled() => Err(Error::Unavailable("its follower has stopped".into())),
            () = is_late => Err(Error::Unavailable(format!("waited {limit:?} for tables"))),
        }
    }

    pub fn memory_bytes(&self) -> u64 {
        self.showing().tables().iter().map(|table| table.memory_bytes() as u64).sum()
    }

    /// Tells the writer's budget what it holds. Only a standby's tables count there, and only until it stops.
    pub fn tell_budget(&self, is_standby: bool) {
        let mut told = self.told_bytes.lock();
        let mut held = StandbyBytes::default();
        if is_standby && !self.is_stopped() {
            for table in self.showing().tables() {
                held.total += table.memory_bytes() as u64;
                held.series += table.series_bytes() as u64;
            }
        }
        self.shared.budget.replace_standby(std::mem::replace(&mut told, held), held);
    }

    /// Runs `look` on a table that has all that the owner had at an announcement. Gives `None` if the
    /// reader had better ask the owner.
    pub async fn reach<T, F: Future<Output = T>>(
        &self,
        (signal, count): (Signal, u64),
        look: impl FnOnce(Shown) -> F,
    ) -> Option<T> {
        let count = if safeguard::holds(Safeguard::ReachPosition) { count } else { 0 };
        let showing = self.showing();
        let shown = self.stop.run_until_cancelled(showing.table(signal, count));
        let shown = timeout(REACH_WITHIN, shown).await.ok()???;
        // A long backlog takes several readers' waits, and each leaves less of it.
        let unpacked = timeout(REACH_WITHIN, shown.table.unpack()).await;
        self.tidy(signal, shown.table.clone());
        unpacked.ok()?.ok()?;
        let seen = look(shown).await;
        // A promotion adds slots that no owner has announced.
        (!self.is_stopped()).then_some(seen)
    }

    /// Ahead of a promotion, so that no read waits for it afterwards.
    pub async fn unpack(&self) -> Result<()> {
        let tables = self.showing().tables();
        futures::future::try_join_all(tables.iter().map(|table| table.unpack())).await.map(drop)
    }

    /// Takes a step towards tables that are as ready for readers as the owner's. Returns whether more is left.
    pub async fn preheat(&self) -> bool {
        let news = self.latest().filter(|_| self.is_warm());
        let mut has_more = false;
        let Some(handed) = news.as_ref().and_then(|news| news.handed.as_ref()) else {
            return false;
        };
        for (signal, hints) in Signal::ALL.into_iter().zip(&handed.read_hints) {
            if let Some(hints) = hints
                && let Some(Shown { table, .. }) = self.showing().table(signal, 0).await
            {
                // A reader meets the same error, and reports it.
                let step = self.stop.run_until_cancelled(table.preheat(hints)).await;
                has_more |= matches!(step, Some(Ok(true)));
            }
        }
        has_more
    }

    /// Drops its tables, and loads them again after a while.
    pub fn shed(&self) {
        self.shed.notify_waiters();
    }

    /// Whether `map` has the database on its way to this node.
    pub fn is_coming(&self, map: &Map) -> bool {
        map.holding(self.id).is_some_and(|holding| self.is_for_this_node(holding))
    }

    fn is_for_this_node(&self, holding: Holding) -> bool {
        holding.is_moving() && holding.next_owner() == Some(self.shared.cx.id)
    }

    /// Packing is much of a flush's work, so it waits until a table is read.
    fn tidy(&self, signal: Signal, table: Arc<dyn Table>) {
        let Ok(turn) = self.tidying[signal as usize].clone().try_lock_owned() else { return };
        self.shared.cx.spawn_until(&self.stop, Lane::Flush, async move {
            let _ = table.tidy().await;
            drop(table);
            sleep(TIDY_EVERY).await;
            drop(turn);
        });
    }

    async fn keep_following(self: Arc<Self>, mut former: Option<Arc<Database>>) {
        let mut replay = self.replay.lock().await;
        let mut shed_for = SHED_FOR;
        loop {
            let is_shed = tokio::select! {
                biased;
                () = self.shed.notified() => true,
                never = self.keep_hurrying() => never,
                Err(error) = self.follow(former.take(), &mut replay) => {
                    tracing::info!(database = %self.id, %error, "a follower starts over");
                    false
                }
            };
            let has_run_out = replay.take().is_some_and(|ended| ended.allowance.has_run_out());
            let mut pause = Duration::ZERO;
            if is_shed || has_run_out {
                self.warn_of_memory();
                pause = shed_for;
                shed_for = (shed_for * 2).min(SHED_FOR * 8);
            }
            if has_run_out && self.is_coming(&self.shared.cx.view.map()) {
                self.decline();
            }
            sleep(RESTART_AFTER).await;
            let _ = timeout(pause, self.shared.cx.view.until(|map| self.is_coming(map))).await;
        }
    }

    fn warn_of_memory(&self) {
        tracing::warn!(database = %self.id, "too little memory to follow a database, so its failover would take seconds: add nodes or memory");
    }

    fn decline(&self) {
        self.has_declined.store(true, Ordering::Relaxed);
        self.stop();
    }

    /// Whether it has stopped since this node has no memory for the database that it is being handed.
    pub fn has_declined(&self) -> bool {
        self.has_declined.load(Ordering::Relaxed)
    }

    /// Loads ahead of queries while a handoff, a join or a shutdown waits. It never returns.
    async fn keep_hurrying<T>(&self) -> T {
        let is_awaited = |map: &Map| {
            let owner = map.holding(self.id).and_then(|holding| map.members.get(&holding.owner()?));
            // A writer that has just joined owns nothing, and loads as a replica what it is to take over.
            let cx = &self.shared.cx;
            let is_newcomer = cx.config.roles.writer
                && map.replicas.get(&self.id).is_some_and(|replicas| replicas.contains(&cx.id))
                && !map.awake().any(|database| database.holding.owner() == Some(cx.id));
            self.is_coming(map)
                || is_newcomer
                || owner.is_some_and(|member| member.leaving || member.cordon.is_some())
        };
        loop {
            self.shared.cx.view.until(is_awaited).await;
            let showing = self.showing();
            showing.hurry();
            self.showing.until(|now| !Arc::ptr_eq(now, &showing)).await;
        }
    }

    async fn after(&self, count: u64) -> (u64, Arc<Announcement>) {
        self.latest.find(|latest| latest.clone().filter(|counted| counted.0 > count)).await
    }

    async fn load_manifest(&self, news: &Announcement) -> Result<Stored> {
        let cx = &self.shared.cx;
        let least = cx.view.map().least_version(self.id).max(news.watermark.manifest_version);
        let mut stored = Stored::load(&cx.data, self.id, least).await?;
        Arc::make_mut(&mut stored.manifest).seals.extend(news.seals.iter().copied());
        Ok(stored)
    }

    /// Databases that are being handed to this node go first, since their owners may be about to stop.
    async fn take_turn(&self, bytes: u64) -> OwnedSemaphorePermit {
        let cx = &self.shared.cx;
        let may_load = |map: &Map| {
            self.is_coming(map) || !map.awake().any(|other| self.is_for_this_node(other.holding))
        };
        loop {
            cx.view.until(may_load).await;
            let turn = self.shared.arrivals.take_turn(bytes).await;
            if may_load(&cx.view.map()) {
                return turn;
            }
        }
    }

    /// Gives a replay, with the announcement that it is to reach first and that one's count.
    async fn load(&self) -> Result<(Replay, u64, Arc<Announcement>)> {
        let bytes = self.after(0).await.1.bytes;
        self.is_queued.update(|is_queued| *is_queued = true);
        let turn = self.take_turn(bytes).await;
        self.is_queued.update(|is_queued| *is_queued = false);
        let (count, news) = self.after(0).await;
        let stored = self.load_manifest(&news).await?;
        let Shared { cx, admission, .. } = &*self.shared;
        let file_bytes = stored.manifest.opening_bytes(cx);
        if !admission.has_room_to_follow(file_bytes) {
            drop(turn);
            self.warn_of_memory();
            let room =
                admission.until_room_to_follow(file_bytes, || self.is_coming(&cx.view.map()));
            room.await.inspect_err(|_| self.decline())?;
            return Err(Error::Stale("it has waited for memory".into()));
        }
        let replay = Replay::new(&self.shared, self.id, stored, Origin::Followed);
        replay.showing.hold_while_loading(turn);
        Ok((replay, count, news))
    }

    /// Like [`Self::load`], with the tables of the `former` owner. Its last announcement has the count of zero,
    /// so that any of the next owner's comes after it.
    async fn keep(&self, former: Arc<Database>) -> Result<(Replay, u64, Arc<Announcement>)> {
        let former = former.step_down().await?;
        let last = Arc::new(former.last.clone());
        self.shared.cx.count(|counters| counters.handed_over_warm += 1);
        Ok((Replay::after_release(&self.shared, self.id, former), 0, last))
    }

    /// A promotion may cancel this at any point, and go on with `replay`.
    async fn follow(
        &self,
        former: Option<Arc<Database>>,
        replay: &mut Option<Replay>,
    ) -> Result<std::convert::Infallible> {
        let cx = &self.shared.cx;
        let (begun, mut count, mut news) = match former {
            Some(former) => self.keep(former).await?,
            None => self.load().await?,
        };
        let replay = replay.insert(begun);
        self.showing.update(|showing| *showing = replay.showing.clone());
        let mut before = news.watermark;
        let mut least_version = 0;
        replay.keep_for_flushes(&news);
        loop {
            let Watermark { position, manifest_version, backup_version, removals, .. } =
                news.watermark;
            let has_new_owner = position.token != before.position.token;
            if has_new_owner || replay.lacks_flush_before(&news) {
                replay.adopt_announced(self.load_manifest(&news).await?, &news)?;
            }
            // A listing passes over trimmed slots, and a seal in a deleted log looks like its end. Only a
            // manifest that is read afterwards is sure to have what was missed.
            let may_have_skipped = replay.read_announced(&news, Vec::new()).await?;
            let needs_manifest = has_new_owner
                || removals != before.removals
                || may_have_skipped && safeguard::holds(Safeguard::NoSkip);
            // Reads need not wait for the last commit. An erasure ends with an empty one, after which
            // readers no longer hide its records.
            least_version = manifest_version.saturating_sub(1).max(least_version);
            if !needs_manifest {
                replay.show(Reached { count, least_version });
            }
            if needs_manifest
                || replay.stored.manifest.version < manifest_version
                || backup_version != before.backup_version
            {
                let later_map = replay.has_skipped().then(|| cx.view.refreshed());
                let later_map = OptionFuture::from(later_map).await;
                let stored = self.load_manifest(&news).await?;
                if !needs_manifest && replay.is_ahead_of_news(&stored.manifest, &news) {
                    (count, news) = self.next_news(&replay.showing, count).await?;
                    continue;
                }
                replay.adopt_announced(stored, &news)?;
                if let Some(map) = later_map {
                    replay.justify_skips(&map)?;
                }
                if needs_manifest {
                    least_version = replay.stored.manifest.version;
                }
                replay.show(Reached { count, least_version });
            }
            replay.keep_for_flushes(&news);
            before = news.watermark;
            (count, news) = self.next_news(&replay.showing, count).await?;
        }
    }

    async fn next_news(&self, showing: &Showing, count: u64) -> Result<(u64, Arc<Announcement>)> {
        tokio::select! {
            biased;
            () = showing.until_ended() => Err(Error::Stale("a table has failed".into())),
            next = self.after(count) => Ok(next),
        }
    }
}
