//! Whole traces by id, from every epoch.

use bytes::Bytes;
use foldhash::HashMap;
use treering_core::{Result, Shard, TimeRange};
use treering_traces::{Reader, TraceId};

use super::{Querier, Task};

type Found = Vec<(TraceId, Bytes)>;

impl Querier {
    /// Those of the traces that exist, in the order asked, each as an encoded `TracesData`.
    pub async fn fetch(&self, ids: &[TraceId]) -> Result<Found> {
        let task = Task::Fetch(ids.to_vec());
        let replies: Vec<Found> = self.scatter(self.keys_of(ids), TimeRange::ALL, task).await?;
        let mut found: HashMap<_, _> = replies.into_iter().flatten().collect();
        Ok(ids.iter().filter_map(|id| found.remove_entry(id)).collect())
    }
}

pub async fn run(shard: &Shard, ids: Vec<TraceId>) -> Result<Found> {
    let traces = Reader::new(shard.clone()).traces(&ids).await?;
    Ok(ids.into_iter().zip(traces).filter(|(_, trace)| !trace.is_empty()).collect())
}
