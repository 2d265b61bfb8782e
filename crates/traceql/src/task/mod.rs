//! The work that a querier hands to shards. Each file has both halves of one kind: the method of
//! [`Querier`] that asks and merges, and the function that answers beside the data.

mod compare;
mod counts;
mod dependencies;
mod fetch;
mod grouper;
mod metrics;
mod reuse;
mod scan;
mod search;
mod span_metrics;
mod tags;
mod tally;

use std::sync::Arc;

use bytes::Bytes;
pub use dependencies::{NO_SERVICE, shown_service};
use futures::future::BoxFuture;
pub use metrics::{Series, Steps};
pub use reuse::work;
pub use scan::scan_task;
pub use search::{Hit, ShownSet, ShownSpan};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
pub use span_metrics::{Derivation, SpanSeries};
pub use tags::ODD_SERVICE;
use treering_core::{Key, KeyRange, KeySet, Query, Result, Signal, TimeRange, wire};
use treering_engine::{Backend, Scope, Shard};
use treering_traces::TraceId;

use crate::syntax::Stage;

#[derive(Serialize, Deserialize)]
enum Task {
    Fetch(Vec<TraceId>),
    Find(search::Find),
    /// A stretch of a search's time, for the shard that has asked for help with it.
    FindPage(search::Find),
    Describe(search::Describe),
    Measure(metrics::Measure),
    TagNames(tags::Names),
    TagValues(tags::Values),
    Dependencies(TimeRange),
    /// Tag names of only the spans that come out of a pipeline.
    TagNamesAfter(Vec<Stage>, tags::Names),
    TagValuesAfter(Vec<Stage>, tags::Values),
    Derive(span_metrics::Derive),
    Scan(treering_scan::Task),
}

fn compute(shard: Shard, task: Bytes) -> BoxFuture<'static, Result<Bytes>> {
    Box::pin(async move {
        Ok(match wire::decode(&task)? {
            Task::Fetch(ids) => wire::encode(&fetch::run(&shard, ids).await?),
            Task::Find(find) => wire::encode(&find.run(&shard).await?),
            Task::FindPage(find) => wire::encode(&find.page(&shard).await?),
            Task::Describe(describe) => wire::encode(&describe.run(&shard).await?),
            Task::Measure(measure) => wire::encode(&measure.run(&shard).await?),
            Task::TagNames(names) => wire::encode(&names.run(&shard, Vec::new()).await?),
            Task::TagValues(values) => wire::encode(&values.run(&shard, Vec::new()).await?),
            Task::Derive(derive) => wire::encode(&derive.run(&shard).await?),
            Task::Scan(task) => wire::encode(&scan::run(&shard, task).await?),
            Task::Dependencies(time) => wire::encode(&dependencies::run(&shard, time).await?),
            Task::TagNamesAfter(stages, names) => wire::encode(&names.run(&shard, stages).await?),
            Task::TagValuesAfter(stages, values) => {
                wire::encode(&values.run(&shard, stages).await?)
            }
        })
    })
}

/// One request's way to the shards.
pub struct Querier {
    pub backend: Arc<dyn Backend>,
    pub query: Query,
}

impl Querier {
    async fn scatter<T: DeserializeOwned>(
        &self,
        keys: KeySet,
        time: TimeRange,
        task: Task,
    ) -> Result<Vec<T>> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let scope = Scope { signal: Signal::Traces, keys, time };
        self.backend.gather(&self.query, scope, &task).await
    }

    fn keys_of(&self, ids: &[TraceId]) -> KeySet {
        let seed = self.query.tenant().seed();
        ids.iter().map(|id| Key::trace(seed, id)).map(|key| KeyRange::new(key, key)).collect()
    }
}
