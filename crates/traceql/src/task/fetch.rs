//! Whole traces by id, from every epoch.

use bytes::Bytes;
use foldhash::HashMap;
use treering_core::{Result, Signal, TimeRange, wire};
use treering_engine::{Scope, Shard};
use treering_traces::{Reader, TraceId};

use super::{Querier, Task};

type Found = Vec<(TraceId, Bytes)>;

impl Querier {
    /// The traces of `ids` that exist, in the order asked, each as an encoded `TracesData`.
    pub async fn fetch(&self, ids: &[TraceId]) -> Result<Found> {
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let scope = Scope { signal: Signal::Traces, keys: self.keys_of(ids), time: TimeRange::ALL };
        let task = wire::encode(&Task::Fetch(ids.to_vec()));
        let mut found = HashMap::default();
        // Unlike other replies, these are no larger when decoded.
        for reply in self.backend.scatter(&self.query, scope, task).await? {
            self.query.charge(reply.len())?;
            for (id, more) in wire::decode::<Found>(&reply)? {
                // Several tenants may have spans of one trace.
                let join = |encoded: &mut Bytes| *encoded = [&encoded[..], &more].concat().into();
                found.entry(id).and_modify(join).or_insert(more);
            }
        }
        Ok(ids.iter().filter_map(|id| found.remove_entry(id)).collect())
    }
}

pub async fn run(shard: &Shard, ids: Vec<TraceId>) -> Result<Found> {
    let traces = Reader::new(shard.clone()).traces(&ids).await?;
    Ok(ids.into_iter().zip(traces).filter(|(_, trace)| !trace.is_empty()).collect())
}
