//! Opening a database: claim its manifest, replay its earlier logs to their ends, and start it.

use std::{fmt::Write, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, ready},
};
use tokio_util::sync::CancellationToken;
use treering_context::{Context, Lane, watched::Watched};
use treering_core::{DatabaseId, Error, Rate, Result, Signal};
use treering_map::{
    Token, layout,
    message::Target,
    safeguard::{self, Safeguard},
    timers::POLL_GAP,
};
use treering_wal::{Landings, Stream};

use crate::{
    Database, Follower, Replay, Seal, Shared,
    follow::{announce::Handed, deferred::Deferred},
    manifest::{Backup, Manifest, Stored, out_of_date},
    memory::admission::{Reservation, Stage},
    open::fill::{Origin, Replayed},
    repair::{is_damage, restore_claims_before},
    serve::state::State,
    serve::write::mark,
};

/// Long enough for the writes that waited out a failover to arrive, and for their second trips.
const HURRY_FOR: Duration = Duration::from_millis(400);
/// A promoted follower begins to flush after this share of the flush interval.
const FIRST_FLUSH_SHARE: u32 = 10;
const MOST_UNFLUSHED_LOGS: usize = 4;
/// One database whose flush keeps failing must not keep the others shut.
const RESERVE_FLUSH_FOR: Duration = Duration::from_secs(30);

/// A database on its way to being open. Any step may be cancelled, and its work is then kept.
pub struct Opening {
    pub(crate) shared: Arc<Shared>,
    pub(crate) target: Target,
    pub(crate) replay: Option<Replay>,
    /// The follower whose tables are taken over. It has stopped, but still hears from the owner.
    pub(crate) follower: Option<Arc<Follower>>,
    stream: Option<(Stream, Landings)>,
    pub(crate) claimed: Option<Stored>,
    /// The last owner has stopped at its request, after the backup was written.
    pub(crate) is_direct: bool,
    /// When the first claim was begun.
    started_at: Option<Duration>,
}

/// What a replay leaves for its database.
struct Filled {
    tables: Vec<Replayed>,
    confirm: BoxFuture<'static, Result<Backup>>,
    handed: Option<Handed>,
    reservation: Option<Arc<Reservation>>,
}

impl Opening {
    pub fn new(shared: Arc<Shared>, target: Target) -> Self {
        let (replay, follower, stream, claimed, is_direct, started_at) = Default::default();
        Self { shared, target, replay, follower, stream, claimed, is_direct, started_at }
    }

    /// Claims the manifest, and leaves a replay that fits it. If it is to `seal`, it does so meanwhile.
    pub(crate) async fn claim(&mut self, seal: Option<Seal>) -> Result<&mut Replay> {
        let cx = &self.shared.cx;
        let target @ Target { database, token } = self.target;
        self.started_at.get_or_insert(cx.now());
        let replay = match &mut self.replay {
            Some(replay) => replay,
            absent => absent.insert(Replay::start(&self.shared, database).await?),
        };
        if self.claimed.is_none() {
            let known = replay.stored.clone();
            let least_version = cx.view.map().least_version(database);
            let (stream, _) = self.stream.get_or_insert_with(|| self.shared.wal.attach(target));
            let source = stream.source;
            let sealing = async {
                if let Some(how) = seal { replay.begin_seal(how).await } else { Ok(None) }
            };
            let claim = async {
                let known = restore_claims_before(cx, target, known).await?;
                known.claim(&cx.data, (target, source), least_version).await
            };
            let (claimed, last_slots, ()) =
                futures::try_join!(claim, sealing, stream.until_marked().map(Ok))?;
            if let Some(last_slots) = last_slots {
                replay.end_with(last_slots, &claimed.manifest);
            }
            // An owner that still serves may have frozen a table, and flushed it, before the claim.
            let news = self
                .follower
                .as_ref()
                .and_then(|follower| follower.latest())
                .filter(|_| seal.is_none());
            let has_failed = match news {
                Some(news) => replay.read_announced(&news, Vec::new()).await.is_err(),
                None => false,
            };
            if has_failed || replay.adopt(claimed.clone(), Some(token)).is_err() {
                *replay =
                    Replay::new(&self.shared, database, claimed.clone(), Origin::Claimed(token));
            }
            self.claimed = Some(claimed);
        }
        Ok(replay)
    }

    /// Takes the database without its last owner's help.
    pub async fn take_over(&mut self, how: Seal) -> Result<()> {
        self.claim(Some(how)).await?.seal(how).await?;
        // The store has lost a seal and the backup that had its place, and a fenced writer has filled that.
        if let (Some(replay), Some(claimed)) = (&mut self.replay, &mut self.claimed)
            && !replay.heed_repeated_seals()
        {
            replay.note_seals(claimed);
            let Target { database, token } = self.target;
            *replay = Replay::new(&self.shared, database, claimed.clone(), Origin::Claimed(token));
            replay.seal(how).await?;
        }
        Ok(())
    }

    /// Waits for the replay, and meanwhile begins to confirm the claim.
    async fn fill_tables(&mut self) -> Result<Filled> {
        loop {
            let (Some(mut replay), Some((stream, _)), Some(stored)) =
                (self.replay.take(), &self.stream, &mut self.claimed)
            else {
                unreachable!("a takeover or a handoff comes first")
            };
            replay.note_seals(stored);
            stream.repeat_seals(stored.manifest.seals_of(&stored.manifest.logs).collect());
            let has_skipped = replay.has_skipped();
            let origin = replay.origin;
            let handed = replay.handed.take();
            let reservation = replay.allowance.reservation().cloned();
            // Only now, since it proves that no later owner was deleting slots while they were listed.
            let confirm = confirm(&self.shared.cx, self.target, stored, self.is_direct);
            let tables = replay.finish().await;
            let is_spoiled = match &tables {
                Ok(tables) => !tables.iter().all(Replayed::is_whole),
                Err(_) => origin == Origin::Followed,
            };
            if !is_spoiled || origin.may_record_losses() {
                let tables = tables?;
                // Tables that may lack slots must log nothing, since a later replay would build on that.
                let confirm = if has_skipped { ready(Ok(confirm.await?)).boxed() } else { confirm };
                return Ok(Filled { tables, confirm, handed, reservation });
            }
            drop((tables, reservation));
            let Target { database, token } = self.target;
            tracing::info!(%database, "a replay missed an object, and starts over from the claim");
            stored.backup_version = confirm.await?.version;
            self.replay =
                Some(Replay::new(&self.shared, database, stored.clone(), Origin::Claimed(token)));
            self.is_direct = false;
            // Every log has been sealed or released by now, so this only finds their ends again.
            self.take_over(Seal::AtOnce).await?;
        }
    }

    /// Waits for the replay. The database takes writes at once, but acknowledges, shows and flushes
    /// nothing before its backup is written.
    pub async fn finish(mut self, stop: CancellationToken) -> Result<Arc<Database>> {
        let Filled { mut tables, confirm, handed, reservation } = self.fill_tables().await?;
        let Self { shared, target, .. } = self;
        let ((stream, landings), stored) =
            self.stream.zip(self.claimed).expect("tables are filled only after a claim");
        let cx = shared.cx.clone();
        let has_history = stored.manifest.logs.len() > 1;
        let mut changes = stored.manifest.tables.each_ref().map(|table| table.changes.clone());
        for (index, replayed) in tables.iter_mut().enumerate() {
            if let Some(failure) = replayed.damage.take() {
                match explain(&cx, target, failure).await {
                    damage if is_damage(&damage) => *replayed = Replayed::closed(damage, cx.now()),
                    other => return Err(other),
                }
            }
            replayed.deferred.iter().for_each(Deferred::inherit);
            let gaps = stored.manifest.tables[index].gaps.iter().chain(&replayed.gaps);
            gaps.for_each(|gap| replayed.table.skip_ids(gap.bytes));
            let mut times = std::mem::take(&mut replayed.times);
            if let Some(handed) =
                handed.as_ref().filter(|handed| handed.changes[index].includes(&changes[index]))
            {
                changes[index] = handed.changes[index].clone();
                times.retain(|(position, _)| *position >= handed.position);
            }
            mark(
                &mut changes[index],
                target.token,
                times.into_iter().map(|entry| entry.1).collect(),
            );
            changes[index].publish();
        }
        let phases = describe(&tables, self.started_at.unwrap_or_default());
        tracing::info!(database = %target.database, token = target.token.0, %phases, "opened");

        let loads =
            handed.as_ref().map(|handed| [handed.load_bytes_per_second, handed.weighted_load]);
        let [load, weighted_load] = loads.unwrap_or_default().map(|rate| Rate::of(rate, cx.now()));
        // A copy of the prefix that is put back repeats tokens, and the files that were made after it may remain.
        let next_stem = cx.view.map().time.millis().unsigned_abs();
        // A follower's flushes take turns, after the writes and queries that have waited. Otherwise they are
        // due at once, or a run of crashes would leave ever more logs to replay.
        let may_wait = tables.iter().any(|table| table.deferred.is_some())
            && stored.manifest.logs.len() <= MOST_UNFLUSHED_LOGS;
        let flush_at = if may_wait {
            cx.now() + cx.config.flush_interval / FIRST_FLUSH_SHARE
        } else {
            Duration::ZERO
        };
        let state =
            State { next_stem, ..State::new(stored.manifest.clone(), &tables, cx.now(), flush_at) };
        let database = Arc::new(Database {
            passes: Default::default(),
            tables: tables.iter().map(|replayed| replayed.table.clone()).collect(),
            deferred: tables.iter().map(|replayed| replayed.deferred.clone()).collect(),
            tasks: Arc::default(),
            changes: changes.map(Into::into),
            state: Watched::new(state),
            stored: stored.into(),
            backup: Default::default(),
            mending: Default::default(),
            applied: Default::default(),
            memory_bytes: Default::default(),
            slots: Default::default(),
            series_bytes: Default::default(),
            load: load.into(),
            weighted_load: weighted_load.into(),
            seeded_below: handed.as_ref().map_or(0, |handed| handed.seeded_below).into(),
            opened_at: cx.now(),
            cx,
            shared,
            target,
            stop,
            stream,
        });
        database.measure_memory();
        if tables.iter().any(|table| table.deferred.is_some()) {
            database.shared.budget.inherit(database.memory_bytes.lock().iter().sum());
        }
        // Before any write, whose record a later replay could not tell from those left out.
        for (signal, mut replayed) in Signal::ALL.into_iter().zip(tables) {
            if !replayed.gaps.is_empty() {
                let horizon = database.cx.view.refreshed().await.horizon;
                replayed.gaps.iter_mut().for_each(|gap| gap.bound_by(horizon));
                if replayed.frozen.is_some() {
                    database.flush_with_gaps(signal, Vec::new()).await?;
                }
                database.flush_with_gaps(signal, replayed.gaps).await?;
            }
        }
        for (table, entry) in database.tables.iter().zip(&database.manifest().tables) {
            entry.gaps.iter().for_each(|gap| table.note_gap(gap.time, gap.cause()));
        }
        if let Some(reservation) = reservation {
            reservation.set_stage(Stage::Flushing);
            database.spawn(Lane::Takeover, database.clone().hold_until_flushed(reservation));
        }
        if has_history {
            database.stream.hurry(database.cx.now() + HURRY_FOR);
        }
        database.spawn(Lane::Ingest, database.clone().keep_applying(landings));
        database.spawn(Lane::Ingest, database.clone().start_once_confirmed(confirm));
        Ok(database)
    }
}

impl Database {
    fn hold_until_flushed(
        self: Arc<Self>,
        reservation: Arc<Reservation>,
    ) -> impl Future<Output = Result<()>> {
        let replayed =
            self.state.read(|state| state.tables.each_ref().map(|table| table.applied_bytes));
        async move {
            let is_flushed = |state: &State| {
                state.tables.iter().zip(replayed).all(|(table, bytes)| table.flushed_bytes >= bytes)
            };
            let _ = tokio::time::timeout(RESERVE_FLUSH_FOR, self.state.until(is_flushed)).await;
            drop(reservation);
            Ok(())
        }
    }

    /// Ahead of the readers, but not of the writes that have waited.
    async fn unpack(self: Arc<Self>) -> Result<()> {
        futures::future::try_join_all(self.tables.iter().map(|table| table.unpack()))
            .await
            .map(drop)
    }

    async fn start_once_confirmed(
        self: Arc<Self>,
        confirm: impl Future<Output = Result<Backup>>,
    ) -> Result<()> {
        let backup = confirm.await?;
        let backed_up = backup.manifest.clone();
        *self.backup.lock().await = backup;
        self.state.update(|state| (state.is_confirmed, state.backup) = (true, backed_up));
        self.spawn(Lane::Takeover, self.clone().unpack());
        self.spawn(Lane::Flush, self.clone().keep_freeing_slots());
        self.spawn(Lane::Flush, self.clone().keep_sweeping());
        self.spawn(Lane::Flush, self.clone().keep_erasing());
        for signal in Signal::ALL {
            if self.state.read(|state| state.tables[signal as usize].is_damaged) {
                self.spawn(Lane::Flush, self.clone().await_repair(signal));
                continue;
            }
            self.spawn(Lane::Flush, self.clone().keep_flushing(signal));
            self.spawn(Lane::Flush, self.clone().keep_tidying(signal));
            self.spawn(Lane::Flush, self.clone().keep_auditing(signal));
            self.spawn(Lane::Flush, self.clone().keep_compacting(signal));
            self.spawn(Lane::Flush, self.clone().keep_mending(signal));
        }
        Ok(())
    }
}

/// When each table had loaded and replayed, from the start of the claim.
fn describe(tables: &[Replayed], started_at: Duration) -> String {
    let mut text = String::new();
    for (signal, table) in Signal::ALL.map(Signal::as_str).into_iter().zip(tables) {
        let [loaded, done] =
            [table.loaded_at, table.done_at].map(|at| at.saturating_sub(started_at).as_millis());
        let _ = write!(
            text,
            "{signal} loaded {loaded} ms, {} MiB replayed {done} ms; ",
            table.bytes >> 20
        );
    }
    text
}

/// Begins to write a claimed manifest's backup and to check the map, unless a handoff that `is_direct` has done so.
fn confirm(
    cx: &Arc<Context>,
    target: Target,
    claimed: &Stored,
    is_direct: bool,
) -> BoxFuture<'static, Result<Backup>> {
    let manifest = claimed.manifest.clone();
    let mut backup = Backup { manifest: manifest.clone(), version: claimed.backup_version.clone() };
    let task = {
        let cx = cx.clone();
        async move {
            if !is_direct {
                let trace = leave_trace(&cx, target.database);
                let named = check_map(&cx, target, &manifest);
                futures::try_join!(backup.write(&cx.data, target, manifest.clone()), trace, named)?;
            }
            Ok(backup)
        }
    };
    cx.run(Lane::Ingest, task).boxed()
}

/// Leaves an object behind, so that a database is not taken for new if its manifest and backup are lost
/// before the map knows of them.
async fn leave_trace(cx: &Context, id: DatabaseId) -> Result<()> {
    match cx.view.map().least_version(id) {
        0 => cx.data.put_if_absent(&layout::opened(id), "opened".into()).await,
        _ => Ok(()),
    }
}

/// Reads the map after the claim and after the earlier logs' ends. A standby that was dismissed by then
/// must not serve. Nor may a claim that came after its epoch was dropped and its logs sealed. And slots are
/// freed only for a version that the map has noted, so a manifest that descends from that has missed none.
async fn check_map(cx: &Context, target: Target, claimed: &Manifest) -> Result<()> {
    if !safeguard::holds(Safeguard::StillNamed) {
        return Ok(());
    }
    let map = loop {
        match cx.current_map().await {
            Ok(map) => break map,
            Err(_) => tokio::time::sleep(POLL_GAP).await,
        }
    };
    let noted = map.least_version(target.database);
    // A standby may have overtaken this owner and died, which is no damage.
    if !map.grants(target.database, target.token) || Token::of_version(noted) > target.token {
        return Err(target.moved());
    }
    match claimed.descends_from(noted) {
        true => Ok(()),
        false => Err(out_of_date(target.database)),
    }
}

/// Tells damage from being replaced, which both show at first as [`Error::Stale`].
pub async fn explain(cx: &Context, target: Target, error: Error) -> Error {
    let Error::Stale(cause) = &error else { return error };
    let least_version = cx.view.map().least_version(target.database);
    let token = match Stored::load(&cx.data, target.database, least_version).await {
        Ok(stored) => stored.manifest.token,
        Err(Error::Stale(cause)) => return Error::Corrupt(cause),
        Err(damaged) => return damaged,
    };
    if token == target.token {
        // Only a later owner could rightly have deleted anything that this one needs.
        Error::Corrupt(format!("database {} cannot be opened: {cause}", target.database))
    } else if token.0 > cx.view.refreshed().await.generation {
        layout::outdated_map()
    } else {
        error
    }
}
