//! The half of a query that runs beside the data, and the messages that reach it.

mod budget;
mod bundles;
mod cardinality;
mod copy;
mod fingerprints;
mod growth;
mod job;
pub mod keep;
mod parquet;
mod ranked;
mod raw;
mod reduce;
mod replicas;
mod reuse;
mod rising;
mod shared;
mod slices;
mod source;
mod sparse_pairs;
mod stage;
mod standing;
mod windows;

use budget::Budget;
use bytes::Bytes;
pub use cardinality::Cardinality;
pub use copy::Dependence;
pub use fingerprints::{Fingerprints, Twins};
use futures::{FutureExt, TryStreamExt, future::BoxFuture, future::try_join_all};
pub use growth::{Growth, copies_samples, is_look_up, lists_metrics};
use itertools::Itertools;
pub use keep::{Keep, Top};
pub use parquet::scan_task;
pub use ranked::{Counted, Focus, Ranked};
pub use raw::{RawKind, RawSeries};
pub use reduce::{Fold, Reduce, series_bytes};
pub use reuse::work;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use shared::columns;
pub use source::{Read, Source};
pub use stage::{Context, Stage, Step};
pub use standing::scatter_columns;
use treering_core::{KeySet, Labels, Matcher, Query, Result, Signal, TimeRange, wire};
use treering_engine::{Backend, Scope, Shard};
use treering_metrics::{self as metrics, Needs};
pub use windows::{Extent, Windows};

use crate::{Points, functions::rate::Frames};

#[derive(Serialize, Deserialize)]
pub enum Task {
    /// Replies with a [`Reduce`] that has taken in every series, and its notes.
    Columns(Box<Scan>, Box<Reduce>),
    /// Replies with each series' [`Points`] in one window.
    Samples(Vec<Matcher>, Extent),
    /// Replies with sorted [`Labels`].
    Series(Lookup),
    /// Replies with the sorted values of a label, or with label names if none is given.
    Labels(Option<String>, Lookup),
    /// Replies with a [`Cardinality`].
    Cardinality(Lookup),
    /// Replies with each [`RawSeries`] in one window.
    Raw(Vec<Matcher>, Extent, RawKind),
    /// Replies with a [`treering_scan::Reply`]. Its sender knows its scope.
    Parquet(treering_scan::Task),
}

/// A selector, and what is done to each of its series in turn.
#[derive(Clone, Serialize, Deserialize)]
pub struct Scan {
    pub source: Source,
    pub stages: Vec<Stage>,
}

impl Scan {
    /// Whether its series lose their names when the query ends.
    pub fn drops_names(&self) -> bool {
        let by_source = match &self.source.read {
            Read::Latest(_) | Read::Counter(_) | Read::InfoTime(_) => false,
            Read::LatestTime(_) => true,
            Read::Windows(windows) => windows.drops_name(),
        };
        by_source || self.stages.iter().any(|Stage(_, step)| step.drops_name())
    }

    /// The length of its longest column.
    fn most_steps(&self) -> usize {
        let subqueries = self.stages.iter().map(|stage| match &stage.1 {
            Step::Subquery(_, windows) => windows.steps.len,
            _ => 0,
        });
        subqueries.fold(self.source.windows().count, usize::max)
    }

    /// What a task holds for the columns of subqueries, and for their times and values as samples,
    /// and for the frames of a rate.
    fn scratch_bytes(&self) -> usize {
        let steps = self.stages.iter().map(|stage| match stage.1 {
            Step::Subquery(grid, _) => grid.len,
            _ => 0,
        });
        let framed = match &self.source.read {
            Read::Windows(windows) => windows.extent.ends.len,
            _ => 0,
        };
        let steps = steps.max().unwrap_or_default();
        steps * 3 * size_of::<f64>() + steps.max(framed) * Frames::STEP_BYTES
    }
}

/// A question about the series that match any of some selectors.
#[derive(Serialize, Deserialize)]
pub struct Lookup {
    pub selectors: Vec<Vec<Matcher>>,
    pub time: TimeRange,
    /// The most items that a shard returns.
    pub limit: usize,
}

impl Task {
    fn encode(&self) -> Bytes {
        wire::encode(self)
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        wire::decode(bytes)
    }

    /// The keys and times that it concerns.
    fn scope(&self, query: &Query) -> Scope {
        let keys = |matchers: &Vec<Matcher>| metrics::selector_keys(query, matchers);
        let (keys, time) = match self {
            Self::Columns(scan, _) => (keys(&scan.source.matchers), scan.source.time()),
            Self::Samples(matchers, extent) | Self::Raw(matchers, extent, _) => {
                (keys(matchers), extent.time())
            }
            Self::Parquet(task) => (task.part.keys.clone(), task.part.time),
            Self::Series(lookup) | Self::Labels(_, lookup) | Self::Cardinality(lookup) => {
                let each = lookup.selectors.iter().map(keys);
                (each.fold(KeySet::default(), |all, keys| all.union(&keys)), lookup.time)
            }
        };
        Scope { signal: Signal::Metrics, keys, time }
    }

    /// Runs the task on every shard that it concerns. Each reply is charged as `weigh` finds it.
    pub async fn scatter<T: DeserializeOwned>(
        &self,
        backend: &dyn Backend,
        query: &Query,
        weigh: impl Fn(&mut T) -> usize,
    ) -> Result<Vec<T>> {
        let replies = backend.scatter(query, self.scope(query), self.encode()).await?;
        query.charge(replies.iter().map(Bytes::len).sum())?;
        let decode = |reply: Bytes| {
            // It decodes to at least its own size, and then is freed.
            query.charge(reply.len())?;
            let mut decoded = wire::decode(&reply)?;
            query.release(2 * reply.len());
            query.charge(weigh(&mut decoded))?;
            Ok(decoded)
        };
        replies.into_iter().map(decode).collect()
    }
}

/// A task's selectors, and the windows in which it reads samples, if it reads any.
pub fn asked_by(task: &[u8]) -> Result<(Vec<Vec<Matcher>>, Option<metrics::Windows>)> {
    Ok(match Task::decode(task)? {
        Task::Columns(scan, _) => (vec![scan.source.matchers.clone()], Some(scan.source.windows())),
        Task::Samples(matchers, extent) | Task::Raw(matchers, extent, _) => {
            (vec![matchers], Some(extent.stored(None)))
        }
        Task::Series(lookup) | Task::Labels(_, lookup) | Task::Cardinality(lookup) => {
            (lookup.selectors, None)
        }
        Task::Parquet(_) => (Vec::new(), None),
    })
}

/// Encodes `task` again, with `more` matchers in the selector whose samples it reads.
pub fn with_matchers(task: &[u8], more: impl FnOnce(&[Matcher]) -> Vec<Matcher>) -> Result<Bytes> {
    let mut task = Task::decode(task)?;
    let matchers = match &mut task {
        Task::Columns(scan, _) => &mut scan.source.matchers,
        Task::Samples(matchers, _) | Task::Raw(matchers, ..) => matchers,
        Task::Series(_) | Task::Labels(..) | Task::Cardinality(_) | Task::Parquet(_) => {
            &mut Vec::new()
        }
    };
    matchers.extend(more(matchers));
    Ok(task.encode())
}

fn compute(shard: Shard, task: Bytes) -> BoxFuture<'static, Result<Bytes>> {
    let reply = async move {
        let shard = &shard;
        Ok(match Task::decode(&task)? {
            Task::Columns(scan, reduce) => columns(shard, *scan, *reduce).await?,
            Task::Samples(matchers, extent) => {
                wire::encode(&samples(shard, &matchers, extent).await?)
            }
            Task::Raw(matchers, extent, kind) => {
                wire::encode(&raw::read(shard, &matchers, extent, kind).await?)
            }
            Task::Parquet(task) => wire::encode(&parquet::run(shard, task).await?),
            Task::Cardinality(lookup) => wire::encode(&cardinality::count(shard, &lookup).await?),
            Task::Series(Lookup { selectors, time, limit }) => {
                let found = selectors.iter().map(|matchers| metrics::series(shard, matchers, time));
                wire::encode(&union::<Labels>(try_join_all(found).await?, limit))
            }
            Task::Labels(name, Lookup { selectors, time, limit }) => {
                let found = selectors.iter().map(|matchers| match &name {
                    Some(name) => metrics::label_values(shard, name, matchers, time).left_future(),
                    None => metrics::label_names(shard, matchers, time).right_future(),
                });
                wire::encode(&union(try_join_all(found).await?, limit))
            }
        })
    };
    reply.boxed()
}

/// The first distinct items of some sorted lists.
pub fn union<T: Ord>(lists: Vec<Vec<T>>, limit: usize) -> Vec<T> {
    lists.into_iter().kmerge().dedup().take(limit).collect()
}

async fn samples(shard: &Shard, matchers: &[Matcher], extent: Extent) -> Result<Vec<Points>> {
    let mut parts = metrics::select(shard, matchers, extent.time(), Needs::default()).await?;
    let mut buffer = source::Buffer::default();
    let mut all = Vec::new();
    while let Some(part) = parts.try_next().await? {
        let mut reader = part.read();
        while let Some(series) = reader.next().await? {
            let points = match series.others {
                [] => extent.points(buffer.live(&series, false)?)?,
                _ => replicas::points(&series, &extent)?,
            };
            let series = Points { labels: Labels::from_packed(series.labels.packed()), points };
            shard.query.charge(series.memory_bytes())?;
            all.push(series);
        }
    }
    all.retain(|series| !series.points.is_empty());
    Ok(all)
}
