//! What members measure of each other and of themselves, so that a slow one can be found.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::MemberId;

/// Why a live member may hold nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cordon {
    /// No other member can call it, or it can call none.
    Unreachable,
    /// The object store is slow for it, or fails it, and not for others.
    Store,
    /// The node's writes are late, or its process keeps stopping, and not the others'.
    Slow,
}

/// The part of a heartbeat that says how long work has lately taken.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Delays {
    /// For how long the process has not run since the last heartbeat.
    pub stall: Duration,
    /// The age of its oldest write of a slot or manifest that is under way.
    pub put: Duration,
    /// How long the node's listings take.
    pub listing: Duration,
    /// The store is refusing its writes, so it has slowed them down.
    pub is_throttled: bool,
    /// A PUT of its log has just failed, as can happen to any.
    pub has_retried: bool,
    /// Whether its last ping of each of a few other members was answered.
    pub pings: Vec<(MemberId, bool)>,
    pub writes: WriteDelays,
}

/// How long writers took over a gateway's last message to each, less the wait for their tick.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WriteDelays {
    pub slowest: Vec<WriteDelay>,
    /// The median, which stands for the other writers, if there were too many to list.
    pub others: Option<Duration>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WriteDelay {
    pub writer: MemberId,
    pub whole: Duration,
    /// The part of that which the writer waited for the store.
    pub store: Duration,
    /// The part that was spent in the writer's queues and tables.
    pub work: Duration,
}

/// A small request to the store, which a member times at the coordinator's asking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Probe {
    /// What a log and a poll of the map need.
    Write,
    /// What opening a database also needs.
    Listing,
}

impl Probe {
    /// A probe that fails counts as taking this long.
    pub const fn timeout(self) -> Duration {
        Duration::from_millis(match self {
            Self::Write => 1200,
            Self::Listing => 2500,
        })
    }
}
