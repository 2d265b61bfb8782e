//! One signal's databases as a cluster shows them to its workers, where a seed decides how long each
//! survey, snapshot and call takes, and which of them fail.
//!
//! Owner and standby each keep results of their own. The standby answers a survey from the position that it got
//! when its last task began, which may be older than what it then reads.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use treering_core::{
    Changes, DatabaseId, Error, KeySet, Query, Result, Selection, Signal, Survey, TimeRange,
    Timestamp,
};
use treering_engine::{
    Backend, Databases, Scope, Shard, Snapshot, Worker,
    local::Local,
    results::{Helpers, Results},
};
use treering_files::Cache;

const HELPERS: usize = 2;

/// What one seed's cluster is like.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    /// A small cache evicts all the time.
    pub result_bytes: u64,
    /// Whether other nodes own the ended epochs.
    pub has_moved: bool,
    /// The share of tasks that prove heavy, and are shared with helpers.
    pub heavy: f64,
    /// The share of snapshots that fail for want of memory, which makes LogQL keep a question by steps.
    pub over_memory: f64,
    /// The share of tasks that the standby gets.
    pub at_standby: f64,
}

struct State {
    random: StdRng,
    floor: Timestamp,
    /// The epochs whose databases a survey passes by, and how many archivings there have been.
    archived: BTreeSet<u32>,
    archivings: u64,
    /// What the manifests say, and the times that have been written since.
    flushed: Vec<(DatabaseId, Changes)>,
    unflushed: Vec<TimeRange>,
    /// The changes that came with the standby's last position, unless a later survey has outdated it.
    position: Option<Vec<(DatabaseId, Changes)>>,
    /// Which of the two nodes is the standby.
    standby: usize,
}

#[derive(Clone)]
pub struct Cluster {
    pub local: Local,
    signal: Signal,
    worker: Worker,
    weather: Weather,
    state: Arc<Mutex<State>>,
    /// Each node's. Without them, nothing is kept, slow or shared.
    results: Option<[Arc<Results>; 2]>,
}

/// What one task sees.
struct Surroundings {
    cluster: Cluster,
    keys: KeySet,
    node: usize,
    is_helper: bool,
}

impl Cluster {
    pub fn new(local: Local, signal: Signal, worker: Worker, weather: Weather, seed: u64) -> Self {
        let state = State {
            random: StdRng::seed_from_u64(seed),
            floor: Timestamp::MIN,
            archived: BTreeSet::new(),
            archivings: 0,
            flushed: Vec::new(),
            unflushed: Vec::new(),
            position: None,
            standby: 1,
        };
        let results = Some([(); 2].map(|()| Arc::new(Results::new(weather.result_bytes))));
        Self { local, signal, worker, weather, state: Arc::new(state.into()), results }
    }

    /// As a request with `Cache-Control: no-store` sees it.
    pub fn plain(&self) -> Self {
        Self { results: None, ..self.clone() }
    }

    pub fn set_floor(&self, floor: Timestamp) {
        self.state.lock().floor = floor;
    }

    pub fn swap_holders(&self) {
        let mut state = self.state.lock();
        state.standby ^= 1;
        state.position = None;
    }

    /// Comes before a write, which takes its epochs out of the archive.
    pub async fn note_write(&self, time: TimeRange) {
        let written = self.survey(KeySet::all(), time).await.territories;
        let mut state = self.state.lock();
        state.archived.retain(|&epoch| written.iter().all(|each| each.database.epoch != epoch));
        state.unflushed.push(time);
    }

    pub async fn flush(&self) {
        self.local.flush().await.unwrap();
        let flushed = self.survey(KeySet::all(), TimeRange::ALL).await.databases;
        let mut state = self.state.lock();
        state.flushed = flushed;
        state.unflushed.clear();
    }

    pub async fn archive(&self, epoch: u32) {
        self.flush().await;
        let mut state = self.state.lock();
        state.archivings += 1;
        state.archived.insert(epoch);
    }

    async fn survey(&self, keys: KeySet, time: TimeRange) -> Survey {
        let scope = Scope { signal: self.signal, keys, time };
        self.local.changes(&Query::default(), &scope).await.unwrap().unwrap()
    }

    fn happens(&self, share: f64) -> bool {
        self.results.is_some() && self.state.lock().random.random_bool(share)
    }

    /// Mostly a moment, and now and then long enough for other tasks to come and go.
    async fn delay(&self) {
        if self.results.is_some() {
            let random = |state: &mut State| {
                let longest = *[2, 2, 2, 20, 20, 100, 1500].choose(&mut state.random).unwrap();
                state.random.random_range(0..longest)
            };
            let millis = random(&mut self.state.lock());
            tokio::time::sleep(Duration::from_millis(millis)).await;
        }
    }

    async fn run(
        &self,
        query: &Query,
        keys: KeySet,
        task: Bytes,
        is_helper: bool,
    ) -> Result<Bytes> {
        self.delay().await;
        let is_at_standby = self.weather.at_standby > 0.0 && self.happens(self.weather.at_standby);
        let node = self.state.lock().standby ^ usize::from(!is_at_standby);
        if is_at_standby {
            let position = self.survey(KeySet::all(), TimeRange::ALL).await.databases;
            self.state.lock().position = Some(position);
        }
        let databases = Surroundings { cluster: self.clone(), keys: keys.clone(), node, is_helper };
        let shard = Shard { query: query.for_task(), keys, databases: Arc::new(databases) };
        (self.worker)(shard, task).await
    }
}

#[async_trait]
impl Backend for Cluster {
    fn recuts(&self, scope: &Scope) -> Vec<Timestamp> {
        self.local.recuts(scope)
    }

    async fn scatter(&self, query: &Query, scope: Scope, task: Bytes) -> Result<Vec<Bytes>> {
        let mut territories = self.survey(scope.keys.clone(), scope.time).await.territories;
        let newest = territories.last().map(|territory| territory.database.epoch);
        territories.retain(|territory| Some(territory.database.epoch) == newest);
        let run = |keys| self.run(query, scope.keys.clip(keys), task.clone(), false);
        try_join_all(territories.into_iter().map(|territory| run(territory.keys))).await
    }
}

#[async_trait]
impl Databases for Surroundings {
    async fn snapshots(&self, query: &Query, mut selection: Selection) -> Result<Vec<Snapshot>> {
        let cluster = &self.cluster;
        cluster.delay().await;
        if cluster.happens(cluster.weather.over_memory) {
            Query::default().charge(usize::MAX)?;
        }
        let retained = TimeRange::new(cluster.state.lock().floor, Timestamp::MAX);
        query.record(|stats| stats.note_floor(retained.start));
        selection.time = selection.time.intersect(retained);
        let local = match (self.is_helper, cluster.weather.has_moved) {
            (true, _) => cluster.local.cold(),
            (false, true) => cluster.local.after_a_move(),
            (false, false) => cluster.local.clone(),
        };
        let mut snapshots = local.snapshots(query, selection).await?;
        for snapshot in &mut snapshots {
            snapshot.bounds.time = snapshot.bounds.time.intersect(retained);
        }
        cluster.delay().await;
        Ok(snapshots)
    }

    async fn changes(&self, _: &Query, scope: &Scope) -> Result<Option<Survey>> {
        let cluster = &self.cluster;
        cluster.delay().await;
        let mut survey = cluster.survey(scope.keys.clone(), scope.time).await;
        let is_owner_silent = cluster.happens(0.2);
        let is_behind = cluster.weather.at_standby > 0.0 && cluster.happens(0.1);
        {
            let mut state = cluster.state.lock();
            survey.floor = state.floor;
            if self.node == state.standby {
                state.position.take_if(|_| is_behind);
                for (id, changes) in &mut survey.databases {
                    let given = state.position.iter().flatten().find(|(other, _)| other == id);
                    given.inspect(|(_, given)| *changes = given.clone());
                }
            }
            // A silent owner's manifest answers for the times of which its log has nothing.
            if is_owner_silent && !state.unflushed.iter().any(|time| time.overlaps(scope.time)) {
                for (id, changes) in &mut survey.databases {
                    let flushed = state.flushed.iter().find(|(other, _)| other == id);
                    *changes = flushed.map(|(_, changes)| changes.clone()).unwrap_or_default();
                }
            }
            survey.databases.retain(|(id, _)| !state.archived.contains(&id.epoch));
            for &epoch in &state.archived {
                let mut territories = survey.territories.iter();
                if let Some(territory) = territories.find(|each| each.database.epoch == epoch) {
                    let mut stand_in = Changes::default();
                    stand_in.mark(state.archivings, territory.time);
                    stand_in.publish();
                    survey.databases.push((DatabaseId { epoch, range: u32::MAX }, stand_in));
                }
            }
        }
        cluster.delay().await;
        Ok(Some(survey))
    }

    fn results(&self) -> Option<Arc<Results>> {
        Some(self.cluster.results.as_ref()?[self.node].clone()).filter(|_| !self.is_helper)
    }

    fn cache(&self) -> Option<Cache> {
        self.cluster.local.cache()
    }

    fn helpers(&self) -> Option<&dyn Helpers> {
        Some(self as _).filter(|_| self.results().is_some())
    }
}

#[async_trait]
impl Helpers for Surroundings {
    fn count(&self) -> usize {
        HELPERS
    }

    async fn are_needed(&self, _: &Query) {
        if !self.cluster.happens(self.cluster.weather.heavy) {
            std::future::pending().await
        }
    }

    async fn run(&self, _: usize, query: &Query, task: Bytes) -> Result<Bytes> {
        if self.cluster.happens(0.1) {
            return Err(Error::Unavailable("a helper is busy".into()));
        }
        self.cluster.run(query, self.keys.clone(), task, true).await
    }
}
