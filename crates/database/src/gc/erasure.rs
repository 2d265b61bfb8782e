//! Ridding a database's objects of what the tenants' policy erases (`crates/model/src/erasure.rs`).
//!
//! The map alone records how far that has come, so a new owner simply starts over.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{sync::oneshot, time::sleep};
use treering_context::Lane;
use treering_core::{
    Error, FileMeta, Result, Signal, Tenant, TimeRange, Timestamp, policy::Policy,
};
use treering_engine::Job;
use treering_map::{
    Map, layout,
    message::{PartHead, Share},
    policy::{PolicyRequest, Purged},
    timers::WRITE_DEADLINE,
};

use crate::{Database, manifest::Manifest};

const LOOK_EVERY: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_secs(30);
/// A plan that fails, or is overtaken by a compaction, wastes the reading of at most so many files.
const FILES_PER_PLAN: usize = 256;

/// Counts the writes that have passed their fence, and are still under way.
#[derive(Default)]
pub(crate) struct Passes {
    /// Each new write holds a count of this.
    current: Mutex<Arc<()>>,
    /// Waits take turns, and the counts that one leaves off waiting for stay here.
    earlier: tokio::sync::Mutex<Vec<Arc<()>>>,
}

impl Passes {
    /// Waits for the writes that passed before this call.
    async fn drain(&self) {
        let mut earlier = self.earlier.lock().await;
        earlier.push(std::mem::take(&mut *self.current.lock()));
        while earlier.iter().any(|count| Arc::strong_count(count) > 1) {
            sleep(LOOK_EVERY).await;
        }
        earlier.clear();
    }
}

impl Database {
    /// Checks a part's fence. What it returns must be held until the part is applied.
    pub async fn pass(&self, head: &PartHead, shares: &[Share]) -> Result<Arc<()>> {
        let pass = self.passes.current.lock().clone();
        let map = self.cx.view.map();
        let fence = head.fence.unwrap_or_default();
        if map.generation < self.state.read(|state| state.manifest.least_generation) {
            // A standby logs its first parts before it has read the map.
            self.cx.view.poll_soon();
            return Err(Error::Stale("the new owner's map is older than the last one's".into()));
        }
        if fence.queriers.is_some_and(|generation| generation < map.queriers_changed) {
            return Err(Error::Invalid("the rule may have moved to another node".into()));
        }
        // A seed has no record.
        let has_records = head.newest > Timestamp::MIN;
        for share in shares.iter().filter(|_| has_records && map.policy.id.version > 0) {
            if fence.policy < self.cx.policy_fence(&map, share.tenant).await? {
                return Err(Error::Invalid("its tenant's policy has changed meanwhile".into()));
            }
        }
        Ok(pass)
    }

    /// Ends once every part that passed by a map from before this generation shows, or never will.
    pub async fn settle(self: Arc<Self>, generation: u64) -> Result<()> {
        self.confirmed().await?;
        self.cx.view.poll_until(|seen| seen.map.generation >= generation).await;
        self.passes.drain().await;
        let (noted, outcome) = oneshot::channel();
        let database = self.clone();
        // Apart from the caller, since a commit must not be cut short.
        self.spawn(Lane::Flush, async move {
            if database.manifest().least_generation < generation {
                let raise = |next: &mut Manifest| {
                    next.least_generation = next.least_generation.max(generation);
                };
                database.commit(raise, None).await?;
            }
            _ = noted.send(());
            Ok(())
        });
        outcome.await.map_err(|_| self.target.moved())?;
        // A write whose sender has left gives up its pass, but may still be in the log's queue.
        self.barrier().await
    }

    pub(crate) fn must_purge(&self, map: &Map) -> bool {
        map.database(self.target.database).is_some_and(|database| map.policy.is_due(&database))
    }

    pub(crate) async fn keep_erasing(self: Arc<Self>) -> Result<()> {
        let id = self.target.database;
        let mut rewritten = Purged::default();
        loop {
            let has_work = |map: &Map| {
                self.must_purge(map)
                    && (map.policy.id.version > rewritten.version
                        || map.policy.purged(id) >= rewritten)
            };
            let map = self.cx.view.until(has_work).await;
            tracing::debug!(database = %id, "looking for erased records");
            if Box::pin(self.purge(&map)).await? {
                rewritten = map.policy.now();
                self.spawn(Lane::Flush, self.clone().report_once_swept(rewritten));
            } else {
                sleep(RETRY_AFTER.min(self.cx.config.delete_after)).await;
            }
        }
    }

    async fn report_once_swept(self: Arc<Self>, reached: Purged) -> Result<()> {
        // What earlier owners and void compactions have left.
        self.find_litter().await?;
        let mut dead = self.state.read(|state| Vec::from_iter(state.dead.keys().cloned()));
        tracing::debug!(database = %self.target.database, ?dead, "no listed file has erased records");
        // A node that has taken over on an older map would by then have the new one, and the manifest.
        tokio::join!(biased; sleep(self.cx.config.delete_after), self.stream.expunge());
        // An owner that was paused may have woken meanwhile, and stored a flush.
        dead.extend(self.find_litter().await?);
        self.state.until(|state| !dead.iter().any(|name| state.dead.contains_key(name))).await;
        // A gateway that was killed may have left records on their way to another zone.
        while self.cx.delete_scratch(layout::STAGED, WRITE_DEADLINE).await != Ok(true) {
            sleep(RETRY_AFTER).await;
        }
        self.commit(|_| {}, None).await?;
        let is_known = |map: &Map| map.policy.purged(self.target.database) >= reached;
        self.cx.request_policy(PolicyRequest::Purged(self.target, reached), is_known).await;
        Ok(())
    }

    /// Returns whether no listed file has a record any more that is erased as of `map`.
    async fn purge(self: &Arc<Self>, map: &Map) -> Result<bool> {
        let Ok(policy) = self.cx.policy(map).await else { return Ok(false) };
        self.passes.drain().await;
        self.flush_all().await;
        let times = Vec::from_iter(map.policy.pending(self.target.database));
        for signal in Signal::ALL {
            if !self.rewrite(signal, (&policy, map.policy.aged), &times).await? {
                return Ok(false);
            }
        }
        let purged = map.policy.purged(self.target.database).version;
        let mut deletions = policy.all_terms().flat_map(|terms| &terms.deletions);
        let has_new_deletion = deletions.any(|deletion| {
            deletion.version > purged && deletion.signal.is_none_or(|of| of == Signal::Metrics)
        });
        Ok(!has_new_deletion || self.forget_series(&policy).await?)
    }

    /// Returns whether no listed file has the labels of a series that deletions have left no sample.
    async fn forget_series(self: &Arc<Self>, policy: &Arc<Policy>) -> Result<bool> {
        let id = self.target.database;
        let signal = Signal::Metrics;
        let policy = policy.clone();
        let deleted =
            Arc::new(move |tenant: &Tenant| policy.deleted(tenant, signal, |_| true).compiled());
        let warn = |error: &Error| {
            tracing::warn!(database = %id, %error, "cannot look for deleted series");
        };
        let database = self.clone();
        let asked = deleted.clone();
        let end = async move { database.end_emptied(signal, &*asked).await };
        match self.cx.run(Lane::Compaction, end).await.inspect_err(warn) {
            Ok(true) => self.flush_all().await,
            Ok(false) => {}
            Err(_) => return Ok(false),
        }
        loop {
            let engine = self.cx.engine(signal).clone();
            let files = self.cx.files(id).passing();
            let list = self.manifest().table(signal).files.list().clone();
            let asked = deleted.clone();
            let plan = async move { engine.plan_forgetting(&files, &list, &*asked).await };
            let Ok(jobs) = self.cx.run(Lane::Compaction, plan).await.inspect_err(warn) else {
                return Ok(false);
            };
            if jobs.is_empty() {
                self.finish_compactions().await;
                return Ok(true);
            } else if !self.run_jobs(signal, jobs).await? {
                return Ok(false);
            }
        }
    }

    /// Returns false if an input is damaged. A job that a compaction has overtaken is left out.
    async fn run_jobs(&self, signal: Signal, jobs: Vec<Job>) -> Result<bool> {
        for job in jobs {
            let list = self.manifest().table(signal).files.list().clone();
            if job.inputs.iter().all(|input| list.contains(input))
                && !self.compact(signal, job).await?.1.is_empty()
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// One that has become void still stores what it read, which must be found among the litter.
    async fn finish_compactions(&self) {
        let stems = self.state.read(|state| state.stems_in_use.clone());
        self.state.until(|state| state.stems_in_use.is_disjoint(&stems)).await;
    }

    /// Returns whether all files are clean. A compaction that is under way then has only clean inputs, or is void.
    async fn rewrite(
        &self,
        signal: Signal,
        (policy, aged): (&Arc<Policy>, Timestamp),
        times: &[TimeRange],
    ) -> Result<bool> {
        let id = self.target.database;
        let mut clean = BTreeSet::new();
        let is_pending = |time: TimeRange| times.iter().any(|pending| pending.overlaps(time));
        loop {
            let manifest = self.manifest();
            let table = manifest.table(signal);
            // Records that are lost for now may be restored.
            if self.state.read(|state| state.tables[signal as usize].is_damaged)
                || !table.gaps.is_empty()
            {
                return Ok(false);
            }
            let list = table.files.list().clone();
            let unchecked =
                list.iter().filter(|file| is_pending(file.time) && !clean.contains(&file.name));
            let unchecked: Arc<[FileMeta]> = unchecked.take(FILES_PER_PLAN).cloned().collect();
            if unchecked.is_empty() {
                self.finish_compactions().await;
                return Ok(true);
            }
            let engine = self.cx.engine(signal).clone();
            let files = self.cx.files(id).passing();
            let policy = policy.clone();
            let asked = unchecked.clone();
            let plan = async move {
                engine
                    .plan_erasure(&files, &list, &asked, &|tenant| {
                        policy.erased(tenant, signal, aged).compiled()
                    })
                    .await
            };
            let jobs = match self.cx.run(Lane::Compaction, plan).await {
                Ok(jobs) => jobs,
                Err(error) => {
                    tracing::warn!(database = %id, %error, "cannot look for erased records");
                    return Ok(false);
                }
            };
            // What is to be done with some files depends on the others.
            if jobs.is_empty() {
                clean.extend(unchecked.iter().map(|file| file.name.clone()));
            }
            if !self.run_jobs(signal, jobs).await? {
                return Ok(false);
            }
        }
    }
}
