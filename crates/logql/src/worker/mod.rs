//! The half of a query that runs beside the data, and the tasks that the other half sends it.

mod counter;
mod entries;
mod lookup;
mod member;
mod partials;
mod reuse;
mod samples;
mod scan;
mod seconds;

use std::ops::RangeInclusive;

use bytes::Bytes;
use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use treering_core::{KeySet, Query, Result, Signal, TimeRange, budget, wire};
use treering_engine::{Backend, Scope, Shard};
use treering_logs::Unit;

pub use self::{
    entries::{Entries, Entry},
    lookup::{Shape, Streams, Volumes},
    reuse::work,
    samples::Samples,
    scan::scan_task,
};

/// Enough to hide the store's latency behind the work on units that have arrived.
const MAX_PARALLEL_UNITS: usize = 32;

#[derive(Serialize, Deserialize)]
enum Task {
    Entries(Entries),
    Samples(Samples),
    Streams(Streams),
    Volumes(Volumes),
    Scan(treering_scan::Task),
}

fn compute(shard: Shard, task: Bytes) -> BoxFuture<'static, Result<Bytes>> {
    Box::pin(async move {
        Ok(match wire::decode(&task)? {
            Task::Entries(task) => wire::encode(&task.run(&shard).await?),
            Task::Samples(task) => wire::encode(&task.run(&shard).await?),
            Task::Streams(task) => wire::encode(&task.run(&shard).await?),
            Task::Scan(task) => wire::encode(&scan::run(&shard, task).await?),
            Task::Volumes(task) => wire::encode(&task.run(&shard).await?),
        })
    })
}

/// One query's way to the data.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub backend: &'a dyn Backend,
    pub query: &'a Query,
}

impl Source<'_> {
    async fn scatter<T: DeserializeOwned>(
        self,
        keys: KeySet,
        time: TimeRange,
        task: Task,
    ) -> Result<Vec<T>> {
        if time.is_empty() {
            return Ok(Vec::new());
        }
        let scope = Scope { signal: Signal::Logs, keys, time };
        self.backend.gather(self.query, scope, &task).await
    }
}

/// Runs a task for each unit that `start` still wants, in order. At first the least of `widths` run
/// at once, and more as they finish, so that a query which needs little reads little.
async fn each_unit<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
    units: Vec<Unit>,
    widths: RangeInclusive<usize>,
    mut start: impl FnMut(Unit) -> Option<F>,
    mut finish: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    let mut units = units.into_iter();
    let mut tasks = FuturesUnordered::new();
    let mut width = *widths.start();
    loop {
        while tasks.len() < width
            && let Some(unit) = units.next()
        {
            if let Some(task) = start(unit) {
                tasks.push(budget::spawn(task));
            }
        }
        let Some(outcome) = tasks.next().await else { return Ok(()) };
        finish(outcome?)?;
        budget::give_way().await;
        width = (width + 3).min(*widths.end());
    }
}
