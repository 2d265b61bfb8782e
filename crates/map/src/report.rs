//! What a node tells operators: the cluster's status and its own counters.

use serde::{Deserialize, Serialize};
use treering_core::{Key, KeyScheme, Timestamp};

use crate::{Cordon, Roles, Scaling};

/// Nodes are named by address. Arrays of three are by signal: metrics, logs, traces.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The cluster version. A node of 0.4.0 reports none.
    #[serde(default)]
    pub version: u32,
    pub generation: u64,
    pub time: Timestamp,
    pub horizon: Timestamp,
    pub floor: Timestamp,
    pub retention_seconds: u64,
    pub max_future_seconds: u64,
    #[serde(default = "KeyScheme::of_earlier_releases")]
    pub key_scheme: KeyScheme,
    pub ranges_per_writer: u32,
    pub scaling: Scaling,
    pub wanted_writers: u32,
    pub coordinator: Option<String>,
    pub members: Vec<MemberStatus>,
    pub epochs: Vec<EpochStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberStatus {
    pub id: String,
    pub address: String,
    pub roles: Roles,
    pub leaving: bool,
    pub cordon: Option<Cordon>,
    /// See [`crate::Member::is_relieved`].
    #[serde(default)]
    pub is_relieved: bool,
    #[serde(default)]
    pub zone: Option<String>,
    /// The highest cluster version that it can run.
    #[serde(default)]
    pub version: u32,
    /// Describes each of its flags for the cluster's settings that is not in force.
    #[serde(default)]
    pub ignored_flags: Vec<String>,
    /// `None` if it did not answer.
    pub counters: Option<Counters>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EpochStatus {
    pub id: u32,
    /// `None` for the first, which reaches back for ever.
    pub start: Option<Timestamp>,
    pub end: Option<Timestamp>,
    /// Empty if it is archived.
    pub databases: Vec<DatabaseStatus>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archived: Option<ArchivedStatus>,
}

/// The totals of an archived epoch, whose databases are all dormant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchivedStatus {
    pub ranges: usize,
    pub usage: Usage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DatabaseState {
    Dormant,
    Vacant,
    Opening,
    Serving,
    HandingOver,
    /// The database's owner did not answer.
    Unreachable,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DatabaseStatus {
    /// `<epoch>-<range>`.
    pub id: String,
    pub first_key: Key,
    pub last_key: Key,
    pub state: DatabaseState,
    pub owner: Option<String>,
    #[serde(default)]
    pub standby: Option<String>,
    /// The standby is loading, has fallen behind, lacks memory or did not answer, so a failover would be slow.
    #[serde(default)]
    pub is_standby_cold: bool,
    /// The node that is compacting a dormant database, or waiting to delete the files that this replaced.
    #[serde(default)]
    pub keeper: Option<String>,
    pub token: Option<u64>,
    /// `None` if neither its owner nor its manifest could say.
    pub usage: Option<Usage>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Usage {
    /// In files, as are `records`.
    pub bytes: [u64; 3],
    pub records: [u64; 3],
    pub files: [u64; 3],
    pub unflushed_bytes: u64,
    pub load_bytes_per_second: u64,
    pub compaction_backlog_bytes: u64,
    pub last_flush: Option<Timestamp>,
    /// The errors that queries get for its gaps, and for tables that cannot be loaded.
    pub damage: Vec<String>,
}

impl Usage {
    /// Adds another database's files.
    pub fn add(&mut self, other: &Self) {
        for signal in 0..3 {
            self.bytes[signal] += other.bytes[signal];
            self.records[signal] += other.records[signal];
            self.files[signal] += other.files[signal];
        }
        self.last_flush = self.last_flush.max(other.last_flush);
    }
}

/// One node's totals since it started, then its gauges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Counters {
    pub elections_won: u64,
    pub map_writes: u64,
    pub map_polls: u64,
    /// Databases opened without a direct handoff: new, woken or taken from a lost owner.
    pub takeovers: u64,
    pub handoffs: u64,
    /// Those handoffs that this node began as a standby, at its owner's offer.
    pub swaps: u64,
    /// Databases that it went on to follow after handing them over, with no loading.
    pub handed_over_warm: u64,
    /// Takeovers that this node began as a standby, before the map made it the owner.
    pub promotions: u64,
    /// Databases given up because of a fence or a failure.
    pub databases_failed: u64,
    pub reroutes: u64,
    /// Reads of a database that this node answered as its follower.
    pub follower_reads: u64,
    /// What the tables that it follows hold.
    pub followed_bytes: u64,
    /// Parts sent again because their database lacked what they left out.
    pub incomplete_parts: u64,
    pub overload_refusals: u64,
    pub repeated_parts: u64,
    pub log_slots: u64,
    pub log_bytes: u64,
    pub hedges: u64,
    pub store_retries: u64,
    pub flushes: u64,
    pub flush_failures: u64,
    pub flushed_bytes: u64,
    pub compactions: u64,
    pub compaction_failures: u64,
    pub compacted_bytes: u64,
    pub objects_deleted: u64,

    pub generation: u64,
    pub map_age_millis: u64,
    pub is_coordinator: bool,
    pub wanted_writers: u32,
    pub databases_owned: u64,
    /// Databases that it stands by for, and could not take over at once.
    pub cold_standbys: u64,
    pub memory_bytes: [u64; 3],
    pub unflushed_bytes: u64,
    pub compaction_backlog_bytes: u64,
}
