//! The half of a query that runs beside the data, and the messages that reach it.

mod budget;
mod cardinality;
mod reduce;
mod reuse;
mod source;
mod stage;
mod windows;

use std::sync::Arc;

use budget::Budget;
use bytes::Bytes;
pub use cardinality::Cardinality;
use futures::{FutureExt, TryStreamExt, future::BoxFuture, future::try_join_all};
use itertools::Itertools;
use parking_lot::Mutex;
pub use reduce::{Fold, Reduce, Top};
pub use reuse::work;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
pub use source::{Read, Source};
pub use stage::{Context, Stage, Step};
use treering_core::{
    Backend, KeySet, Labels, METRIC_NAME, Matcher, Query, Result, Scope, Shard, Signal, TimeRange,
    budget::spawn, wire,
};
use treering_metrics::{self as metrics, Needs, Part};
pub use windows::{Extent, Windows};

use crate::{Points, functions::rate::Frames, notes::Notes, values::Values};

/// Enough parts to keep the cores busy.
const PARTS_IN_FLIGHT: usize = 16;
const STRIPES: usize = 32;
/// A task remembers the groups of about this many of the latest labels.
const KNOWN_GROUPS: usize = 128;

#[derive(Serialize, Deserialize)]
pub enum Task {
    /// Replies with a [`Reduce`] that has taken in every series, and [`Notes`].
    Columns(Box<Scan>, Box<Reduce>),
    /// Replies with each series' [`Points`] in one window.
    Samples(Vec<Matcher>, Extent),
    /// Replies with sorted [`Labels`].
    Series(Lookup),
    /// Replies with the sorted values of a label, or with label names if none is given.
    Labels(Option<String>, Lookup),
    /// Replies with a [`Cardinality`].
    Cardinality(Lookup),
}

/// A selector, and what is done to each of its series in turn.
#[derive(Clone, Serialize, Deserialize)]
pub struct Scan {
    pub source: Source,
    pub stages: Vec<Stage>,
}

impl Scan {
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
    /// Runs the task on every shard that it concerns. Each reply is charged as `weigh` finds it.
    pub async fn scatter<T: DeserializeOwned>(
        &self,
        backend: &dyn Backend,
        query: &Query,
        weigh: impl Fn(&mut T) -> usize,
    ) -> Result<Vec<T>> {
        let keys = |matchers: &Vec<Matcher>| metrics::selector_keys(query.tenant(), matchers);
        let (keys, time) = match self {
            Self::Columns(scan, _) => (keys(&scan.source.matchers), scan.source.time()),
            Self::Samples(matchers, extent) => (keys(matchers), extent.time()),
            Self::Series(lookup) | Self::Labels(_, lookup) | Self::Cardinality(lookup) => {
                let each = lookup.selectors.iter().map(keys);
                (each.fold(KeySet::default(), |all, keys| all.union(&keys)), lookup.time)
            }
        };
        let scope = Scope { signal: Signal::Metrics, keys, time };
        let replies = backend.scatter(query, scope, wire::encode(self)).await?;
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

fn compute(shard: Shard, task: Bytes) -> BoxFuture<'static, Result<Bytes>> {
    let reply = async move {
        let shard = &shard;
        Ok(match wire::decode(&task)? {
            Task::Columns(scan, reduce) => columns(shard, *scan, *reduce).await?,
            Task::Samples(matchers, extent) => {
                wire::encode(&samples(shard, &matchers, extent).await?)
            }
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

struct Job {
    query: Query,
    scan: Scan,
    empty: Reduce,
    /// The partial results that no task is using.
    idle: Mutex<Vec<(Reduce, Context)>>,
    /// Where series go once a task's own partial result is full. Each group has one stripe, so
    /// many groups are held once, not once a task.
    shared: [Mutex<Option<Box<Reduce>>>; STRIPES],
}

async fn columns(shard: &Shard, scan: Scan, empty: Reduce) -> Result<Bytes> {
    // Stages look at the name alone, for their notes.
    let labels = empty.labels().map(|names| [names, &[METRIC_NAME.into()]].concat());
    let needs = Needs { labels, windows: Some(scan.source.windows()) };
    let parts = metrics::select(shard, &scan.source.matchers, scan.source.time(), needs).await?;
    let (query, (idle, shared)) = (shard.query.clone(), Default::default());
    let job = Arc::new(Job { query, scan, empty, idle, shared });
    let run = |part: Part| match part.is_small() {
        true => job.clone().run(part).boxed(),
        false => spawn(job.clone().run(part)).boxed(),
    };
    parts.try_for_each_concurrent(PARTS_IN_FLIGHT, run).await?;

    let (mut all, mut notes, idle) =
        (job.empty.clone(), Notes::default(), std::mem::take(&mut *job.idle.lock()));
    let stripes: Vec<_> = job.shared.iter().filter_map(|stripe| stripe.lock().take()).collect();
    for stripe in stripes {
        all.merge(*stripe);
        tokio::task::yield_now().await;
    }
    for (reduce, context) in idle {
        all.merge(reduce);
        notes.merge(context.notes);
    }
    all.shrink(&job.query).await;
    let reply = wire::encode(&(&all, notes));
    all.release(&job.query);
    Ok(reply)
}

impl Job {
    async fn run(self: Arc<Self>, part: Part) -> Result<()> {
        let Self { query, scan, empty, .. } = &*self;
        let scratch_bytes = scan.scratch_bytes();
        query.charge(scratch_bytes)?;
        let idle = self.idle.lock().pop();
        let (mut reduce, mut context) =
            idle.unwrap_or_else(|| (empty.clone(), Context::new(query)));
        let (mut values, mut reader) = (Values::default(), part.read());
        let mut known = vec![None::<(u32, usize)>; KNOWN_GROUPS];
        while let Some(series) = reader.next().await? {
            scan.source.read(&series, &mut values, &mut context).await?;
            for stage in &scan.stages {
                stage.apply(&series.labels, &mut values, &mut context).await?;
            }
            let (values, notes) = (&mut values, &mut context.notes);
            let (number, known) =
                (series.labels_number, &mut known[series.labels_number as usize % KNOWN_GROUPS]);
            if let Some((_, group)) = known.filter(|known| known.0 == number) {
                reduce.add_at(query, group, values, notes)?;
                continue;
            }
            match reduce.overflow(&series.labels) {
                None => {
                    *known = reduce
                        .add(query, series.labels, values, notes)?
                        .map(|group| (number, group))
                }
                Some(hash) => {
                    let mut stripe = self.shared[hash % STRIPES].lock();
                    let stripe = stripe.get_or_insert_with(|| Box::new(empty.clone()));
                    stripe.add(query, series.labels, values, notes)?;
                }
            }
            if reduce.is_due_to_shrink() {
                reduce.shrink(query).await;
            }
        }
        query.release(scratch_bytes);
        self.idle.lock().push((reduce, context));
        Ok(())
    }
}

async fn samples(shard: &Shard, matchers: &[Matcher], extent: Extent) -> Result<Vec<Points>> {
    let mut parts = metrics::select(shard, matchers, extent.time(), Needs::default()).await?;
    let (mut buffer, mut all) = (source::Buffer::default(), Vec::new());
    while let Some(part) = parts.try_next().await? {
        let mut reader = part.read();
        while let Some(series) = reader.next().await? {
            let points = extent.points(buffer.live(&series, false)?)?;
            let series = Points { labels: Labels::from_packed(series.labels.packed()), points };
            shard.query.charge(series.memory_bytes())?;
            all.push(series);
        }
    }
    all.retain(|series| !series.points.is_empty());
    Ok(all)
}
