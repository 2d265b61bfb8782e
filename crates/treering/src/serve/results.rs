//! Remembers the replies of shard tasks, in a way that cannot hide a late record.
//!
//! A reply depends only on its task and on the snapshots that the task read. So it is kept with a
//! fingerprint of each, and is used again only after fresh snapshots prove to be the same.

use std::{
    hash::{Hash, Hasher},
    sync::Arc,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use quick_cache::{Weighter, sync::Cache};
use treering_core::{
    Databases, KeySet, Query, Result, Selection, Shard, Signal, Snapshot, Tenant, Worker,
};
use xxhash_rust::xxh3::Xxh3;

const TYPICAL_ENTRY_BYTES: u64 = 4 << 10;
const OVERHEAD_BYTES: usize = 256;

#[derive(PartialEq, Eq, Hash)]
struct Question {
    tenant: Tenant,
    signal: u8,
    keys: KeySet,
    task: Box<[u8]>,
}

struct Answer {
    reply: Bytes,
    reads: Vec<(Selection, u128)>,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Question, Arc<Answer>> for ByBytes {
    fn weight(&self, question: &Question, answer: &Arc<Answer>) -> u64 {
        let weigh =
            |keys: &KeySet, bytes: usize| OVERHEAD_BYTES + size_of_val(keys.ranges()) + bytes;
        let reads = answer.reads.iter().map(|(read, _)| weigh(&read.keys, read.filter.len()));
        (weigh(&question.keys, question.task.len() + answer.reply.len()) + reads.sum::<usize>())
            as u64
    }
}

pub struct Results(Cache<Question, Arc<Answer>, ByBytes>);

impl Results {
    pub fn new(capacity_bytes: u64) -> Self {
        let options = quick_cache::OptionsBuilder::new()
            // No entry can be larger than its shard.
            .shards(1)
            .estimated_items_capacity((capacity_bytes / TYPICAL_ENTRY_BYTES).max(1) as usize)
            .weight_capacity(capacity_bytes)
            .build()
            .expect("both capacities are set");
        let (hasher, lifecycle) = Default::default();
        Self(Cache::with_options(options, ByBytes, hasher, lifecycle))
    }

    pub fn clear(&self) {
        self.0.clear();
    }

    /// Gives what `worker` would reply, and runs it only if that is not known.
    pub async fn run(
        self: Arc<Self>,
        signal: Signal,
        worker: Worker,
        shard: Shard,
        task: Bytes,
    ) -> Result<Bytes> {
        // LogQL's template function `now` is the one way in which a task can read a clock.
        if signal == Signal::Logs && task.windows(3).any(|word| word == b"now") {
            return worker(shard, task).await;
        }
        let (tenant, keys) = (shard.query.tenant().clone(), shard.keys.clone());
        let question = Question { tenant, signal: signal as u8, keys, task: task[..].into() };
        if let Some(answer) = self.0.get(&question)
            && answer.still_holds(&shard).await?
        {
            metrics::counter!("treering_result_cache_hits_total").increment(1);
            return Ok(answer.reply.clone());
        }
        let witness =
            Arc::new(Witness { databases: shard.databases.clone(), reads: Mutex::default() });
        let reply = worker(Shard { databases: witness.clone(), ..shard }, task).await?;
        let reads = std::mem::take(&mut *witness.reads.lock());
        if (reply.len() as u64) < self.0.capacity() {
            // A copy, because an encoder's buffer can be twice its contents.
            self.0.insert(
                question,
                Arc::new(Answer { reply: Bytes::copy_from_slice(&reply), reads }),
            );
        }
        Ok(reply)
    }
}

impl Answer {
    async fn still_holds(&self, shard: &Shard) -> Result<bool> {
        let checks = self.reads.iter().map(|(selection, then)| async move {
            let snapshots = shard.databases.snapshots(&shard.query, selection.clone()).await?;
            Result::<_>::Ok(fingerprint(selection, &snapshots) == *then)
        });
        Ok(try_join_all(checks).await?.into_iter().all(|same| same))
    }
}

/// Notes each snapshot that a task takes.
struct Witness {
    databases: Arc<dyn Databases>,
    reads: Mutex<Vec<(Selection, u128)>>,
}

#[async_trait]
impl Databases for Witness {
    async fn snapshots(&self, query: &Query, selection: Selection) -> Result<Vec<Snapshot>> {
        let snapshots = self.databases.snapshots(query, selection.clone()).await?;
        let print = fingerprint(&selection, &snapshots);
        self.reads.lock().push((selection, print));
        Ok(snapshots)
    }
}

/// Covers all that decides which records a selection has, and leaves out the rest, so that newer
/// records and a rising floor do not void an answer about the past.
fn fingerprint(selection: &Selection, snapshots: &[Snapshot]) -> u128 {
    let mut hasher = Xxh3::new();
    for Snapshot { database, bounds, list, unflushed, .. } in snapshots {
        let time = selection.time.intersect(bounds.time);
        (database, time.start.0, time.end.0, unflushed).hash(&mut hasher);
        for file in list.iter().filter(|f| f.time.overlaps(time) && selection.keys.overlaps(f.keys))
        {
            (true, &file.name, file.size, file.checksum).hash(&mut hasher);
        }
        hasher.write_u8(0);
    }
    hasher.digest128()
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::BoxFuture};
    use object_store::memory::InMemory;
    use treering_core::{Bounds, DatabaseId, Error, FileMeta, Files, Key, TimeRange, Timestamp};

    use super::*;

    const ASKED: TimeRange = TimeRange { start: Timestamp(100), end: Timestamp(200) };

    struct Fixed(Result<Vec<Snapshot>>);

    #[async_trait]
    impl Databases for Fixed {
        async fn snapshots(&self, _: &Query, _: Selection) -> Result<Vec<Snapshot>> {
            self.0.clone()
        }
    }

    fn work(shard: Shard, _: Bytes) -> BoxFuture<'static, Result<Bytes>> {
        let reply = async move {
            shard.snapshots(Signal::Logs, ASKED, Bytes::new()).await?;
            shard.query.record(|stats| stats.records_scanned += 1);
            Ok(Bytes::copy_from_slice(shard.query.tenant().as_str().as_bytes()))
        };
        reply.boxed()
    }

    fn file(name: &str, start: i64) -> FileMeta {
        let time = TimeRange::new(Timestamp(start), Timestamp(start + 10));
        FileMeta { name: name.into(), time, ..FileMeta::default() }
    }

    fn snapshot() -> Snapshot {
        Snapshot {
            database: DatabaseId { epoch: 0, range: 0 },
            bounds: Bounds::ALL,
            files: Files::new(Arc::new(InMemory::new()), treering_core::Cache::new(0), "db".into()),
            list: [file("a", 150)].into(),
            unflushed: Bytes::new(),
            view: None,
        }
    }

    fn shard(tenant: &str, snapshots: Result<Vec<Snapshot>>) -> Shard {
        let query = Query::new(Tenant::from_stored(tenant), Default::default());
        Shard { query, keys: KeySet::all(), databases: Arc::new(Fixed(snapshots)) }
    }

    /// Whether a task has to run on `shard`, after it ran for tenant "a" on [`snapshot`].
    async fn runs_again(shard_now: Shard, task: &'static str) -> Result<bool> {
        let (results, query) = (Arc::new(Results::new(1 << 20)), shard_now.query.clone());
        results
            .clone()
            .run(Signal::Logs, work, shard("a", Ok(vec![snapshot()])), "task".into())
            .await?;
        let reply = results.run(Signal::Logs, work, shard_now, task.into()).await?;
        assert_eq!(reply, query.tenant().as_str());
        Ok(query.stats().records_scanned > 0)
    }

    async fn is_voided_by(change: impl FnOnce(&mut Vec<Snapshot>)) -> bool {
        let mut snapshots = vec![snapshot()];
        change(&mut snapshots);
        runs_again(shard("a", Ok(snapshots)), "task").await.unwrap()
    }

    #[tokio::test]
    async fn a_late_record_voids_an_answer_wherever_it_lies() {
        assert!(is_voided_by(|all| all[0].unflushed = "late".into()).await);
        assert!(is_voided_by(|all| all[0].list = [file("a", 150), file("b", 199)].into()).await);
        assert!(is_voided_by(|all| all[0].list = [file("merged", 150)].into()).await);
        assert!(is_voided_by(|all| all.push(snapshot())).await);
    }

    #[tokio::test]
    async fn retention_voids_an_answer_once_the_floor_reaches_its_time() {
        assert!(!is_voided_by(|all| all[0].bounds.time.start = Timestamp(100)).await);
        assert!(is_voided_by(|all| all[0].bounds.time.start = Timestamp(101)).await);
        assert!(is_voided_by(Vec::clear).await);
    }

    #[tokio::test]
    async fn newer_files_leave_an_answer_about_the_past_in_use() {
        assert!(!is_voided_by(|all| all[0].list = [file("a", 150), file("b", 200)].into()).await);
    }

    #[tokio::test]
    async fn an_answer_serves_no_other_tenant_task_or_keys() {
        let same = || shard("a", Ok(vec![snapshot()]));
        assert_eq!(runs_again(same(), "task").await, Ok(false));
        assert_eq!(runs_again(same(), "other").await, Ok(true));
        assert_eq!(runs_again(shard("b", Ok(vec![snapshot()])), "task").await, Ok(true));
        assert_eq!(runs_again(same().within(&Key(7).into()), "task").await, Ok(true));
    }

    #[tokio::test]
    async fn an_answer_that_cannot_be_checked_is_not_given() {
        let error = Error::Unavailable("the owner is cut off".into());
        assert_eq!(runs_again(shard("a", Err(error.clone())), "task").await, Err(error));
    }
}
