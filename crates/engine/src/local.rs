//! One signal's epochs and databases in one process and in memory, for tests, benchmarks and
//! series that one query derives. Nothing flushes or compacts unless it is told to.

mod helped;
mod together;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{self, BoxFuture};
use object_store::{ObjectStore, memory::InMemory, path::Path};
use parking_lot::{Mutex, RwLock};

use crate::{
    Backend, Bounds, Databases, Engine, Job, Log, Phase, Scope, Shard, Snapshot, Table, Worker,
    results::Results,
};
use treering_core::{
    Batch, Changes, Cutoffs, DatabaseId, Erased, Erasure, FileList, FileMeta, Key, KeyRange,
    KeyScheme, KeySet, Query, Refusals, Result, Selection, Sink, Survey, Territory, TimeRange,
    Timestamp, Workspace,
};
use treering_files::{Cache, FileWriter, Files};

const CACHE_BYTES: u64 = 4 << 30;

/// Starts as one epoch of one range. Cheap to clone.
#[derive(Clone)]
pub struct Local {
    engine: Arc<dyn Engine>,
    worker: Option<Worker>,
    store: Arc<dyn ObjectStore>,
    cache: Cache,
    results: Option<Arc<Results>>,
    /// The epochs before this are read as if other nodes owned them.
    first_own_epoch: u32,
    is_helped: bool,
    workspace: Workspace,
    key_scheme: KeyScheme,
    epochs: Arc<RwLock<Vec<Epoch>>>,
    hidden: Arc<Mutex<Erased>>,
}

struct Epoch {
    start: Timestamp,
    databases: Vec<Arc<Database>>,
}

struct Database {
    id: DatabaseId,
    keys: KeyRange,
    table: RwLock<Arc<dyn Table>>,
    follower: Mutex<Option<Arc<dyn Table>>>,
    list: RwLock<FileList>,
    log: Mutex<Vec<Bytes>>,
    changes: Mutex<Changes>,
    sequence: AtomicU64,
    version_5_from: Mutex<Timestamp>,
}

impl Log for Database {
    fn append(&self, record: Bytes, time: TimeRange) -> BoxFuture<'static, Result<()>> {
        let mut log = self.log.lock();
        log.push(record.clone());
        self.changes.lock().mark(0, time);
        let followed =
            self.follower.lock().iter().try_for_each(|follower| follower.apply(record.clone()));
        let applied = self.table.read().apply(record).and(followed);
        self.changes.lock().publish();
        Box::pin(future::ready(applied))
    }

    fn database(&self) -> DatabaseId {
        self.id
    }

    fn version_5_from(&self) -> Timestamp {
        *self.version_5_from.lock()
    }
}

impl Database {
    fn commit(&self, removed: &[FileMeta], added: Vec<FileMeta>, flushed: bool) {
        let mut list = self.list.write();
        *list = list.iter().filter(|file| !removed.contains(file)).cloned().chain(added).collect();
        self.table.read().committed(list.clone(), flushed);
        self.follower.lock().iter().for_each(|follower| follower.committed(list.clone(), flushed));
    }
}

impl Local {
    pub async fn new(engine: Arc<dyn Engine>) -> Result<Self> {
        let store = Arc::new(InMemory::new());
        let cache = Cache::new(CACHE_BYTES);
        let local = Self {
            engine,
            worker: None,
            results: None,
            store,
            cache,
            first_own_epoch: 0,
            is_helped: false,
            workspace: Workspace::default(),
            key_scheme: KeyScheme::default(),
            epochs: Arc::default(),
            hidden: Arc::default(),
        };
        local.scale(Timestamp::MIN, 1).await?;
        Ok(local)
    }

    /// Sets the scheme of keys, before any write.
    #[must_use]
    pub fn keyed(self, key_scheme: KeyScheme) -> Self {
        Self { key_scheme, ..self }
    }

    /// Sets the worker that [`Backend::scatter`] runs.
    #[must_use]
    pub fn with_worker(self, worker: Worker) -> Self {
        Self { worker: Some(worker), ..self }
    }

    /// These databases, flushed and compacted within `workspace`'s memory.
    #[must_use]
    pub fn within(&self, workspace: Workspace) -> Self {
        Self { workspace, ..self.clone() }
    }

    /// These databases, read as another node would: through an empty cache, and with no view.
    #[must_use]
    pub fn cold(&self) -> Self {
        Self { cache: Cache::new(CACHE_BYTES), first_own_epoch: u32::MAX, ..self.clone() }
    }

    /// These databases, read by a node that owns only the newest epoch.
    #[must_use]
    pub fn after_a_move(&self) -> Self {
        Self { first_own_epoch: self.epochs.read().len() as u32 - 1, ..self.clone() }
    }

    /// These databases, with each task shared out as if it had proved heavy.
    #[must_use]
    pub fn helped(&self) -> Self {
        Self { is_helped: true, ..self.clone() }
    }

    /// These databases, with results cached from query to query.
    #[must_use]
    pub fn reusing_results(&self) -> Self {
        Self { results: Some(Arc::new(Results::new(CACHE_BYTES >> 6))), ..self.clone() }
    }

    /// These databases, as their owner reads them through an empty cache and a wrapper of their
    /// store.
    #[must_use]
    pub fn through(&self, store: Arc<dyn ObjectStore>) -> Self {
        Self { store, first_own_epoch: 0, ..self.cold() }
    }

    pub fn store(&self) -> &Arc<dyn ObjectStore> {
        &self.store
    }

    /// Adds an epoch of equal ranges. Nothing at or after `start` may have been written yet.
    /// A start of [`Timestamp::MIN`] supersedes the first epoch.
    pub async fn scale(&self, start: Timestamp, ranges: u32) -> Result<()> {
        let first = |range| Key(((u128::from(range) << 64) / u128::from(ranges)) as u64);
        self.cut(start, &Vec::from_iter((0..ranges).map(first))).await
    }

    /// Like [`Self::scale`], with ranges that start at these rising keys, of which the first is 0.
    pub async fn cut(&self, start: Timestamp, firsts: &[Key]) -> Result<()> {
        let epoch = self.epochs.read().len() as u32;
        let lasts = firsts[1..].iter().map(|next| Key(next.0 - 1)).chain([Key(u64::MAX)]);
        let mut databases = Vec::new();
        for (range, (&first, last)) in (0..).zip(firsts.iter().zip(lasts)) {
            let id = DatabaseId { epoch, range };
            let table = self.engine.open(self.files(id), FileList::default()).await?;
            databases.push(Arc::new(Database {
                id,
                keys: KeyRange::new(first, last),
                table: RwLock::new(table),
                follower: Mutex::default(),
                list: RwLock::default(),
                log: Mutex::default(),
                changes: Mutex::default(),
                sequence: AtomicU64::new(1),
                version_5_from: Mutex::new(Timestamp::MIN),
            }));
        }
        self.epochs.write().push(Epoch { start, databases });
        Ok(())
    }

    pub fn tables(&self) -> Vec<Arc<dyn Table>> {
        self.databases().iter().map(|(database, _)| database.table.read().clone()).collect()
    }

    pub async fn tidy(&self) -> Result<()> {
        for table in self.tables() {
            table.tidy().await?;
        }
        Ok(())
    }

    pub async fn flush(&self) -> Result<()> {
        for (database, _) in self.databases() {
            let table = database.table.read().clone();
            {
                let mut log = database.log.lock();
                table.freeze();
                let mut follower = database.follower.lock();
                match follower.as_ref().zip(table.freeze_notes()) {
                    Some((follower, notes)) => follower.freeze_as(notes)?,
                    None => *follower = None,
                }
                log.clear();
            }
            // So that a test can read and write beside the frozen records.
            tokio::task::yield_now().await;
            let (sequence, out) = self.writer(&database);
            database.commit(&[], table.flush(sequence, &out).await?, true);
        }
        Ok(())
    }

    /// Compacts until the engine plans nothing more.
    pub async fn compact(&self, phase: Phase) -> Result<()> {
        self.run_jobs(|list| self.engine.plan_within(list, phase, self.workspace)).await
    }

    /// Rewrites files until none has a record from before `floor`.
    pub async fn expire(&self, floor: Timestamp) -> Result<()> {
        self.run_jobs(|list| self.engine.plan_expiry(list, floor)).await
    }

    /// Hides some records from readers, as a deletion does.
    pub fn hide(&self, erasure: Erasure) {
        self.hidden.lock().erasures.push(erasure);
    }

    /// Tells the databases that the bucket was upgraded to cluster version 5 at this record time.
    pub fn note_upgrade(&self, start: Timestamp) {
        for (database, _) in self.databases() {
            *database.version_5_from.lock() = start;
        }
    }

    /// Gives up the records of some times, as `accept-loss` does.
    pub fn give_up(&self, time: TimeRange) {
        self.hide(Erasure { subject: Arc::default(), time });
        for (database, _) in self.databases() {
            let mut changes = database.changes.lock();
            changes.mark(0, TimeRange::ALL);
            changes.publish();
        }
    }

    /// Marks each database as a backup of an open one is. It is for the caller to hide what that lacks.
    pub fn note_restore(&self) {
        for (database, _) in self.databases() {
            database.changes.lock().mark_loss();
        }
    }

    async fn run_jobs(&self, plan: impl Fn(&[FileMeta]) -> Vec<Job>) -> Result<()> {
        for (database, _) in self.databases() {
            loop {
                let list = database.list.read().clone();
                let Some(job) = plan(&list).into_iter().next() else { break };
                let files = self.files(database.id).passing();
                let out = self.writer(&database).1;
                database.commit(&job.inputs, self.engine.compact(&job, &files, &out).await?, false);
                job.inputs.iter().for_each(|file| files.forget(file));
            }
        }
        Ok(())
    }

    /// Opens every table anew and replays its log, as a takeover does.
    pub async fn reopen(&self) -> Result<()> {
        for (database, _) in self.databases() {
            *database.table.write() = self.replayed(&database).await?;
        }
        Ok(())
    }

    /// Puts each table's follower in its place, if it has one, and gives it a new follower.
    pub async fn promote(&self) -> Result<()> {
        for (database, _) in self.databases() {
            let next = self.replayed(&database).await?;
            if let Some(follower) = database.follower.lock().replace(next) {
                *database.table.write() = follower;
            }
        }
        Ok(())
    }

    /// Like [`Self::promote`], but the table that was replaced is the new follower if it can be.
    pub async fn swap(&self) -> Result<()> {
        for (database, _) in self.databases() {
            let mut next = self.replayed(&database).await?;
            let mut follower = database.follower.lock();
            if let Some(heir) = follower.take() {
                let former = std::mem::replace(&mut *database.table.write(), heir);
                if former.turn_follower() {
                    next = former;
                }
            }
            *follower = Some(next);
        }
        Ok(())
    }

    async fn replayed(&self, database: &Database) -> Result<Arc<dyn Table>> {
        let list = database.list.read().clone();
        let table = self.engine.open(self.files(database.id), list).await?;
        for record in database.log.lock().iter() {
            table.clone().prepare_replay(record.clone())?()?;
        }
        Ok(table)
    }

    /// Runs [`Engine::verify`] on every database, and sums the counts.
    pub async fn verify(&self) -> Result<u64> {
        let mut records = 0;
        for (database, bounds) in self.databases() {
            let list = database.list.read().clone();
            records += self.engine.verify(&self.files(database.id), &list, bounds).await?;
        }
        Ok(records)
    }

    /// Every committed file.
    pub fn list(&self) -> Vec<FileMeta> {
        self.databases().iter().flat_map(|(database, _)| database.list.read().to_vec()).collect()
    }

    /// Gives every file a kind that no engine knows, as a later version might.
    pub fn make_files_newer(&self) {
        for (database, _) in self.databases() {
            let mut list = database.list.write();
            *list = list.iter().map(|file| FileMeta { kind: u8::MAX, ..file.clone() }).collect();
        }
    }

    /// A shard of the whole key space.
    pub fn shard(&self, query: &Query) -> Shard {
        let query = query.clone().keyed(self.key_scheme);
        Shard { query, keys: KeySet::all(), databases: Arc::new(self.clone()) }
    }

    fn files(&self, id: DatabaseId) -> Files {
        Files::new(self.store.clone(), self.cache.clone(), Path::from(id.to_string()))
            .within(self.workspace)
    }

    fn writer(&self, database: &Database) -> (u64, FileWriter) {
        let sequence = database.sequence.fetch_add(1, Ordering::Relaxed);
        (sequence, self.files(database.id).writer(sequence.to_string()))
    }

    fn databases(&self) -> Vec<(Arc<Database>, Bounds)> {
        let epochs = self.epochs.read();
        let ends = epochs.iter().skip(1).map(|epoch| epoch.start).chain([Timestamp::MAX]);
        let bounded = epochs.iter().zip(ends).flat_map(|(epoch, end)| {
            let time = TimeRange::new(epoch.start, end);
            let key_scheme = self.key_scheme;
            epoch
                .databases
                .iter()
                .map(move |db| (db.clone(), Bounds { keys: db.keys, time, key_scheme }))
        });
        bounded.collect()
    }
}

#[async_trait]
impl Sink for Local {
    fn key_scheme(&self) -> KeyScheme {
        self.key_scheme
    }

    async fn write(&self, batch: Arc<dyn Batch>) -> Result<Refusals> {
        let databases = self.databases();
        let mut parts = BTreeMap::<usize, Vec<u32>>::new();
        for (row, &(key, time)) in batch.places().iter().enumerate() {
            let home = databases.iter().position(|(_, bounds)| bounds.contains(key, time));
            parts.entry(home.unwrap_or(databases.len() - 1)).or_default().push(row as u32);
        }
        let mut refusals = Refusals::default();
        for (home, rows) in parts {
            let (database, bounds) = &databases[home];
            let table = database.table.read().clone();
            let mut complete = Vec::new();
            loop {
                let part = batch.encode(&rows, &complete);
                let outcome = table.write(part, *bounds, database.as_ref()).await?;
                if outcome.incomplete.is_empty() {
                    refusals.merge_part(outcome.refusals, &rows);
                    break;
                }
                complete.extend(outcome.incomplete);
                complete.sort_unstable();
                complete.dedup();
            }
        }
        refusals.unless_deferred()
    }
}

#[async_trait]
impl Databases for Local {
    async fn snapshots(&self, query: &Query, selection: Selection) -> Result<Vec<Snapshot>> {
        let mut snapshots = Vec::new();
        for (database, bounds) in self.databases() {
            if selection.keys.overlaps(bounds.keys) && selection.time.overlaps(bounds.time) {
                query.record(|stats| stats.databases.extend([database.id]));
                let table = database.table.read().clone();
                let view = table.view().filter(|_| database.id.epoch >= self.first_own_epoch);
                let unflushed = match view {
                    Some(_) => Bytes::new(),
                    None => table.unflushed(&selection, query).await?,
                };
                let list = database.list.read().clone();
                let files = self.files(database.id).for_query(query);
                let erased = self.hidden.lock().within(selection.time);
                let is_purged = erased.is_empty();
                let (erased, is_purged) =
                    query.confinement().hide(&selection.tenant, (erased, is_purged));
                snapshots.push(Snapshot {
                    is_purged,
                    erased,
                    database: database.id,
                    bounds,
                    files,
                    list,
                    unflushed,
                    view,
                });
            }
        }
        Ok(snapshots)
    }

    async fn changes(&self, _: &Query, scope: &Scope) -> Result<Option<Survey>> {
        let mut databases = Vec::new();
        let mut territories = Vec::new();
        for (database, Bounds { keys, time, .. }) in self.databases() {
            if scope.keys.overlaps(keys) && scope.time.overlaps(time) {
                databases.push((database.id, database.changes.lock().clone()));
                territories.push(Territory { database: database.id, keys, time });
            }
        }
        Ok(Some(Survey {
            time: scope.time,
            floor: Timestamp::MIN,
            first_epoch: 0,
            cutoffs: Cutoffs { erased_by: self.hidden.lock().erasures.len() as u64, ends: vec![] },
            databases,
            territories,
        }))
    }

    fn results(&self) -> Option<Arc<Results>> {
        self.results.clone()
    }

    fn cache(&self) -> Option<Cache> {
        Some(self.cache.clone())
    }
}

#[async_trait]
impl Backend for Local {
    fn recuts(&self, scope: &Scope) -> Vec<Timestamp> {
        let epochs = self.epochs.read();
        let splits = epochs.array_windows().filter(|[earlier, later]| {
            earlier.databases.len() < later.databases.len() && scope.time.contains(later.start)
        });
        splits.map(|[_, later]| later.start).collect()
    }

    async fn scatter(&self, query: &Query, scope: Scope, task: Bytes) -> Result<Vec<Bytes>> {
        let worker = self.worker.expect("a worker is set before the first query");
        let newest = (self.epochs.read().iter())
            .rfind(|epoch| epoch.start < scope.time.end || epoch.start == Timestamp::MIN)
            .map(|epoch| epoch.databases.clone());
        let tasks: Vec<_> = (newest.into_iter().flatten())
            .map(|database| Shard { keys: scope.keys.clip(database.keys), ..self.shard(query) })
            .filter(|shard| !shard.keys.is_empty())
            .map(|shard| if self.is_helped { self.with_helpers(shard) } else { shard })
            .map(|shard| worker(shard, task.clone()))
            .collect();
        future::try_join_all(tasks).await
    }
}
