//! A task and its reply as they travel between nodes.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use treering_core::{Error, KeySet, Query, QueryLimits, Result, Signal, Stats, Tenant, wire};
use treering_map::{MemberId, Placement};
use treering_node::{Basis, Node};
use treering_rpc::{Channel, Client};

/// How often a caller looks whether its worker can still be reached, and is well.
const MEMBERSHIP_CHECK: Duration = Duration::from_millis(100);

#[derive(Clone, Serialize, Deserialize)]
pub struct Assignment {
    pub tenant: Tenant,
    /// See [`Query::reading`].
    pub is_member: bool,
    pub limits: QueryLimits,
    pub signal: Signal,
    pub keys: KeySet,
    pub task: Bytes,
    pub may_reuse_results: bool,
    /// Nodes with which the worker may share the task, if it proves heavy.
    pub helpers: Vec<MemberId>,
    pub basis: Basis,
    /// The worker declines if more queries than this wait for each of its cores.
    pub most_backlog: Option<u32>,
    /// Its usual worker has passed it on.
    pub was_declined: bool,
    /// The selector of a task that [is gathered](super::gathering). The worker hands it back if that is hot.
    pub unless_hot: Option<u64>,
    /// The node at its address may by now be another, even one on a copy of the bucket.
    pub addressee: Option<MemberId>,
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Done(Bytes),
    /// With the queries that wait for each of the worker's cores.
    Declined(f32),
    /// See [`Assignment::unless_hot`].
    Hot,
}

#[derive(Serialize, Deserialize)]
pub struct Reply {
    pub result: Result<Answer>,
    pub stats: Stats,
}

/// Whether a worker is cordoned and has lost the current databases with these keys. It may be unable to
/// read the map or any file, and copying their records for it costs the new owner more than the task.
fn is_put_aside(node: &Node, worker: MemberId, keys: &KeySet) -> bool {
    let map = node.map();
    let is_wanted = |range: &Placement| range.is_current(&map) && keys.overlaps(range.bounds.keys);
    // The map may name the new owners only seconds after they serve, as when it must first get a new coordinator.
    map.members.get(&worker).is_some_and(|member| member.cordon.is_some())
        && map
            .awake()
            .filter(is_wanted)
            .all(|range| node.owner(range.id).is_none_or(|lease| lease.member != worker))
}

impl Assignment {
    pub async fn send(
        &self,
        node: &Node,
        peers: &Arc<Client>,
        worker: MemberId,
        query: &Query,
    ) -> Result<Answer> {
        let lost = || Error::Unavailable("a query's worker is out of reach".into());
        let address = node.direct_address(worker).ok_or_else(lost)?;
        let is_lost = async {
            loop {
                tokio::time::sleep(MEMBERSHIP_CHECK).await;
                if node.direct_address(worker).is_none() || is_put_aside(node, worker, &self.keys) {
                    return Err(lost());
                }
            }
        };
        let request = wire::encode_tagged(&Self { addressee: Some(worker), ..self.clone() });
        let call = peers.call(&address, Channel::Tasks, "Task", vec![request], query);
        let reply = tokio::select! { biased; reply = call => reply, lost = is_lost => lost };
        let located = |error| match error {
            Error::Overloaded(cause) => Error::Overloaded(format!("{cause} (a task on {address})")),
            other => other,
        };
        let Reply { result, stats } = wire::decode_tagged(&reply.map_err(located)?)?;
        query.record(|total| total.merge(stats));
        result.map_err(located)
    }
}
