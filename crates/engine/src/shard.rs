//! How a query reaches its data: split by key interval, and run where each interval is read.
//!
//! A shard holds every record of its keys in every epoch, so a series, a stream or a trace that
//! straddles a cutover is whole in one place.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Bounds, View,
    results::{Helpers, Results},
};
use treering_core::{
    DatabaseId, Erased, FileList, KeySet, Query, Result, Selection, Signal, Survey, TimeRange, wire,
};
use treering_files::{Cache, Files};

/// A reply is decoded into something larger, which is then merged with the others, and printed.
const DECODED_PER_REPLY_BYTE: usize = 3;

/// The keys that a task is about, and the times that decide where it best runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    pub signal: Signal,
    pub keys: KeySet,
    pub time: TimeRange,
}

/// What a query language sees of the cluster.
#[async_trait]
pub trait Backend: Send + Sync + 'static {
    /// Splits the scope's keys into disjoint shards, runs the signal's [`Worker`] with `task` on
    /// each, and returns every reply, or an error. A task may be run again.
    async fn scatter(&self, query: &Query, scope: Scope, task: Bytes) -> Result<Vec<Bytes>>;

    /// The cutovers within the scope's time, in order, before which its keys had fewer workers than now.
    /// A scope that ends before one goes to those workers.
    fn recuts(&self, _scope: &Scope) -> Vec<treering_core::Timestamp> {
        Vec::new()
    }

    /// The time of a query that names none. A backend in one process has only its machine's clock.
    fn now(&self) -> treering_core::Timestamp {
        let since_1970 = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        treering_core::Timestamp(treering_core::nanos(since_1970))
    }
}

impl dyn Backend {
    /// Scatters a typed task, and charges the replies to the query.
    pub async fn gather<T: DeserializeOwned>(
        &self,
        query: &Query,
        scope: Scope,
        task: &(impl Serialize + Sync),
    ) -> Result<Vec<T>> {
        let replies = self.scatter(query, scope, wire::encode(task)).await?;
        query.charge(DECODED_PER_REPLY_BYTE * replies.iter().map(Bytes::len).sum::<usize>())?;
        let decode = |reply: Bytes| query.charge(0).and_then(|()| wire::decode(&reply));
        replies.into_iter().map(decode).collect()
    }
}

/// A query language's half that runs beside the data.
pub type Worker = fn(Shard, Bytes) -> BoxFuture<'static, Result<Bytes>>;

/// One database's records of one signal, with all that was acknowledged before it was asked for.
///
/// `unflushed` is taken first and `list` after, so a flush in between can put a record in both
/// but never in neither. Readers drop repeats as they merge.
#[derive(Clone)]
pub struct Snapshot {
    pub database: DatabaseId,
    /// The keys and times to read. The time starts no earlier than the retention floor.
    pub bounds: Bounds,
    /// What they must hide besides. It is nearly always empty.
    pub erased: Erased,
    /// The files have been rewritten without those records, so their summaries count none.
    pub is_purged: bool,
    pub files: Files,
    pub list: FileList,
    /// From [`crate::Table::unflushed`], asked only for times from the floor on, so that expired
    /// records use up no limit. Empty if the database is dormant.
    pub unflushed: Bytes,
    /// From [`crate::Table::view`], in place of `unflushed`, if this process owns the database.
    pub view: Option<View>,
}

/// The source of a shard's snapshots.
#[async_trait]
pub trait Databases: Send + Sync + 'static {
    /// A snapshot of each database that the selection overlaps, oldest epoch first.
    async fn snapshots(&self, query: &Query, selection: Selection) -> Result<Vec<Snapshot>>;

    /// When each database that the scope overlaps was written, or `None` if that is not tracked.
    async fn changes(&self, _query: &Query, _scope: &Scope) -> Result<Option<Survey>> {
        Ok(None)
    }

    /// Where replies are cached, if this query may use them. Either all of its tasks may, or none.
    fn results(&self) -> Option<Arc<Results>> {
        None
    }

    /// The cache that its snapshots' files use, if decoded series may be kept there too.
    fn cache(&self) -> Option<Cache> {
        None
    }

    fn helpers(&self) -> Option<&dyn Helpers> {
        None
    }
}

/// One task's share of the key space. Readers return no record outside `keys`.
#[derive(Clone)]
pub struct Shard {
    pub query: Query,
    pub keys: KeySet,
    pub databases: Arc<dyn Databases>,
}

impl Shard {
    /// A copy of the shard, narrowed to `keys`.
    #[must_use]
    pub fn within(&self, keys: &KeySet) -> Self {
        Self { keys: self.keys.intersect(keys), ..self.clone() }
    }

    /// See [`Databases::changes`].
    pub async fn survey(&self, signal: Signal, time: TimeRange) -> Result<Option<Survey>> {
        self.databases.changes(&self.query, &Scope { signal, keys: self.keys.clone(), time }).await
    }

    pub async fn snapshots(
        &self,
        signal: Signal,
        time: TimeRange,
        filter: Bytes,
    ) -> Result<Vec<Snapshot>> {
        let tenant = self.query.tenant().clone();
        let keys = self.keys.clone();
        let selection = Selection { signal, tenant, keys, time, filter };
        self.databases.snapshots(&self.query, selection).await
    }
}
