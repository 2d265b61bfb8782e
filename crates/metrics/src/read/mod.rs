//! Reads series from a shard: whole, across epochs, files and unflushed data, each sample once.

mod join;
mod labels;
mod part;
mod plan;
mod replicas;
mod source;

use std::sync::Arc;

use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    task::JoinSet,
};
use treering_core::{KeySet, METRIC_NAME, Matcher, Result, Shard, Tenant, TimeRange};

use join::{Joined, Pass};
pub use labels::{label_names, label_values, series};
pub use part::{Part, Series, SeriesBatch};
use plan::{Place, Plan};

use crate::table::Detail;

const PARALLEL_SLICES: usize = 8;

/// The keys that a selector can match.
pub fn selector_keys(tenant: &Tenant, matchers: &[Matcher]) -> KeySet {
    KeySet::matching(tenant, METRIC_NAME, matchers)
}

/// The matching series, in parts that can be read in parallel. Each series is whole in one part.
/// Later parts wait for the memory of earlier ones, so those must be read or dropped meanwhile.
///
/// The replicas of an HA pair come as one series without `__replica__`, unless a matcher names
/// that label.
pub async fn select(
    shard: &Shard,
    matchers: &[Matcher],
    time: TimeRange,
) -> Result<BoxStream<'static, Result<Part>>> {
    let plan = Arc::new(Plan::new(shard, matchers, time, Detail::All).await?);
    let kib = |bytes: usize| u32::try_from(bytes >> 10).unwrap_or(u32::MAX);
    let room = Arc::new(Semaphore::new(kib(Joined::budget_bytes(&plan)) as usize));
    // In order, or a slice could wait for room that a later one holds until its own turn.
    let admitted = stream::iter(plan.slices(usize::MAX)).then(move |ids| {
        let (plan, places) = (plan.clone(), plan.places(&ids));
        let room = room.clone().acquire_many_owned(kib(Joined::most_bytes(&plan, &places)));
        async move {
            let room = Arc::new(room.await.expect("it is never closed"));
            Slice { plan, ids, places, room, pass: Pass::ALL, freed: None }
        }
    });
    let first_passes = admitted.map(Slice::read).buffered(PARALLEL_SLICES);
    let passes = first_passes.map_ok(|(parts, rest)| {
        let later = stream::try_unfold(rest, async |rest: Option<Slice>| match rest {
            Some(rest) => rest.read().await.map(Some),
            None => Ok(None),
        });
        stream::iter([Ok(parts)]).chain(later)
    });
    let parts = passes.try_flatten().map_ok(|parts| stream::iter(parts).map(Ok));
    Ok(parts.try_flatten().boxed())
}

/// What is left to read of some whole families.
struct Slice {
    plan: Arc<Plan>,
    ids: KeySet,
    places: Vec<Place>,
    /// Its share of the task's memory, in KiB.
    room: Arc<OwnedSemaphorePermit>,
    pass: Pass,
    /// Ends when the parts of the pass before have been read.
    freed: Option<oneshot::Receiver<()>>,
}

/// What the parts of one pass hold, and later passes and slices wait for.
struct Room {
    _share: Arc<OwnedSemaphorePermit>,
    _in_use: oneshot::Sender<()>,
}

impl Slice {
    /// Makes one pass, in a task of its own. Returns its parts, and what it left.
    async fn read(mut self) -> Result<(Vec<Part>, Option<Self>)> {
        // A set aborts its task when the query is dropped.
        let mut task = JoinSet::new();
        task.spawn(async move {
            if let Some(freed) = self.freed.take() {
                _ = freed.await;
            }
            let joined = self.join().await?;
            let next = joined.pass.next();
            if let Some(room) = Arc::get_mut(&mut self.room).filter(|_| next.is_none()) {
                drop(room.split(room.num_permits().saturating_sub(joined.held_bytes() >> 10)));
            }
            let (_in_use, freed) = oneshot::channel();
            let room = Arc::new(Room { _share: self.room.clone(), _in_use });
            let parts = part::parts(self.plan.clone(), joined, room).await?;
            Ok((parts, next.map(|pass| Self { pass, freed: Some(freed), ..self })))
        });
        task.join_next().await.expect("a task was spawned")?
    }

    async fn join(&mut self) -> Result<Joined> {
        let joined = Joined::find(&self.plan, &self.ids, &self.places, self.pass.clone()).await?;
        if !joined.has_replicas || self.plan.has_margin {
            return Ok(joined);
        }
        drop(joined);
        self.plan = self.plan.with_margin().await?;
        self.places = self.plan.places(&self.ids);
        Joined::find(&self.plan, &self.ids, &self.places, self.pass.clone()).await
    }
}
