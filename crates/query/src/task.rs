//! What a querier and a worker send each other.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use treering_core::{
    Confinement, DatabaseId, Error, KeySet, Query, QueryLimits, Result, Signal, Stats, Tenant,
    budget::Credit, wire,
};
use treering_map::{MemberId, Placement};
use treering_node::{Basis, Node};
use treering_rpc::Channel;

use super::{admission::until_next_look, worker::Worker};

/// How often a caller looks whether its worker can still be reached, and is well.
const MEMBERSHIP_CHECK: Duration = Duration::from_millis(100);

#[derive(Clone, Serialize, Deserialize)]
pub struct Assignment {
    pub tenant: Tenant,
    /// See [`Query::reading`].
    pub is_member: bool,
    pub confinement: Confinement,
    pub limits: QueryLimits,
    pub signal: Signal,
    pub keys: KeySet,
    pub task: Bytes,
    pub may_reuse_results: bool,
    /// Nodes with which the worker may share the task, if it proves heavy.
    pub helpers: Vec<MemberId>,
    pub basis: Basis,
    /// The databases by which its worker was chosen. It reads its own followers of those that it does not own.
    pub ranges: Vec<DatabaseId>,
    /// Whether its worker is not the usual one, and so may decline it.
    pub is_moved: bool,
    /// How many workers its query has.
    pub workers: usize,
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Asks for room, and waits in the worker's line.
    Room,
    /// Asks for room for a task that is usually another's. The worker declines at once if it has a line, or is
    /// behind on one of these databases.
    Offer(Vec<DatabaseId>),
    Task(Box<Assignment>),
}

#[derive(Serialize, Deserialize)]
pub struct Addressed<R> {
    /// The node at its address may by now be another, even one on a copy of the bucket.
    pub addressee: MemberId,
    pub request: R,
}

/// The head of a reply. A task's output follows it, so that the querier need not copy that.
#[derive(Serialize, Deserialize)]
struct Head {
    result: Result<()>,
    stats: Stats,
    credit: Credit,
}

/// Granted room has an empty output.
pub fn encode_reply(output: Result<Bytes>, stats: Stats, credit: Credit) -> Bytes {
    let result = output.as_ref().map(drop).map_err(Error::clone);
    let head = wire::encode(&Head { result, stats, credit });
    [head, output.unwrap_or_default()].concat().into()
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

pub fn silent() -> Error {
    Error::Unavailable("it is silent".into())
}

impl Worker {
    /// Ends once a worker has granted a request for room, and fails if it falls silent.
    pub(super) async fn ask(
        &self,
        worker: MemberId,
        keys: &KeySet,
        request: &Request,
        query: &Query,
    ) -> Result<()> {
        let until_silent = || {
            let node = self.node.clone();
            async move { node.until_silent(worker).await }
        };
        tokio::select! {
            biased;
            answer = self.call(worker, keys, request, query) => answer.map(drop),
            () = self.silences.wait(worker, until_silent) => Err(silent()),
        }
    }

    /// Sends a request about some `keys` to a worker, and notes its credit.
    pub(super) async fn call(
        &self,
        worker: MemberId,
        keys: &KeySet,
        request: &Request,
        query: &Query,
    ) -> Result<Bytes> {
        let Self { node, peers, credits, .. } = self;
        let lost = || Error::Unavailable("a query's worker is out of reach".into());
        let address = node.direct_address(worker).ok_or_else(lost)?;
        let began = tokio::time::Instant::now();
        let is_lost = async {
            loop {
                match request {
                    Request::Room => until_next_look(began, MEMBERSHIP_CHECK).await,
                    _ => tokio::time::sleep(MEMBERSHIP_CHECK).await,
                }
                if node.direct_address(worker).is_none() || is_put_aside(node, worker, keys) {
                    return Err(lost());
                }
            }
        };
        let kind = match request {
            Request::Room => "Room",
            Request::Offer(_) => "Offer",
            Request::Task(_) => "Task",
        };
        let request = wire::encode(&Addressed { addressee: worker, request });
        let call = async {
            match worker == node.id() {
                true => self.clone().handle(query.rank(), request).await,
                false => peers.call(&address, Channel::Tasks, kind, vec![request], query).await,
            }
        };
        let reply = tokio::select! { biased; reply = call => reply, lost = is_lost => lost };
        let located = |error| match error {
            Error::Overloaded(cause) => Error::Overloaded(format!("{cause} (a task on {address})")),
            other => other,
        };
        let reply = reply.map_err(located)?;
        let (Head { result, stats, credit }, output) = wire::take(&reply)?;
        credits.note(worker, credit);
        query.record(|total| total.merge(stats));
        result.map(|()| reply.slice_ref(output)).map_err(located)
    }
}
