//! What members measure of each other and of themselves, so that a slow one can be found.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::MemberId;

/// A member that works leaves its load balancer only if so many others share its requests.
pub const WELL_PER_ABSENT: usize = 5;

/// Why a live member may hold nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cordon {
    /// No other member can call it, or it can call none.
    Unreachable,
    /// The object store is slow for it, or fails it, and not for others.
    Store,
    /// The member's machine keeps stopping it, withholds cores or is slow to reach the store.
    Slow,
}

/// The part of a heartbeat that says how long work has lately taken.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Delays {
    /// How late this heartbeat is.
    pub stall: Duration,
    /// For how long the process has been stopped since it started. A wait for a core is no stop.
    pub stopped: Duration,
    /// How long a write waits for a core.
    pub core: Duration,
    /// The age of its oldest write of a slot or manifest that is under way.
    pub put: Duration,
    /// How long the node's listings take.
    pub listing: Duration,
    /// The store is refusing its writes, so it has slowed them down.
    pub is_throttled: bool,
    /// Whether its last ping of each of a few other members was answered.
    pub pings: Vec<(MemberId, bool)>,
}

/// A small request to the store, which a member times at the coordinator's asking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Probe {
    /// A PUT on the connections for control, which no data can hold up.
    Latency,
    /// What a log and a poll of the map need.
    Write,
    /// What opening a database also needs.
    Listing,
}

impl Probe {
    /// A probe that fails counts as taking this long.
    pub const fn timeout(self) -> Duration {
        Duration::from_millis(match self {
            Self::Latency => 700,
            Self::Write => 1200,
            Self::Listing => 2500,
        })
    }
}
