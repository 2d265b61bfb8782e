//! What an operator may set on a node. The protocol's own timers are in `timers.rs`.

use std::time::Duration;

use treering_core::{Headroom, KeyScheme, Workspace};
use treering_map::{ALL_OWN_UP_TO, Roles, Settings};

#[derive(Clone, Debug)]
pub struct Config {
    /// What other nodes give their [`crate::Transport`] to reach this one. No two share one.
    pub address: String,
    pub roles: Roles,
    /// Other machines can reach it, so it leaves them ranges if it founds a cluster alone.
    pub may_get_peers: bool,
    pub zone: Option<String>,
    /// The zone whose writers should own the databases.
    pub active_zone: Option<String>,
    /// A gateway with this much for other zones in a tick passes it through the bucket.
    pub least_staged_bytes: Option<usize>,
    /// The store's name for the class of files that no compaction is expected to replace.
    pub final_storage_class: Option<String>,
    /// `retention` and the next two fields are the [`Settings`] with which the node would found a cluster.
    pub retention: Option<Duration>,
    pub max_future: Option<Duration>,
    pub ranges_per_writer: Option<u32>,
    /// The scheme of the map that the node would create in an empty prefix.
    pub key_scheme: Option<KeyScheme>,
    /// How many it may keep busy, which sets the wanted number of writers.
    pub cores: usize,
    /// A writer with data to write starts one log PUT each time this passes.
    pub log_interval: Duration,
    /// A table is flushed once it has this much in the log, which bounds a successor's replay.
    pub flush_bytes: u64,
    /// A table is also flushed once its oldest unflushed record has waited this long.
    pub flush_interval: Duration,
    /// What this node's tables and log queues may hold before writes are refused.
    pub memory_bytes: u64,
    /// As this runs out, compactions wait, tables flush early, and then writes are refused.
    pub headroom: Headroom,
    /// How many compactions this node computes at once.
    pub compactions: usize,
    /// What each of them may hold, and each flush beside its table.
    pub workspace: Workspace,
    /// How long a file outlives its manifest entry. Longer than any query may run.
    pub delete_after: Duration,
    /// How long a table goes without writes before it is compacted as if closed. A database of
    /// an ended epoch becomes dormant once all its tables have.
    pub quiet_after: Duration,
    /// The newest ended epochs stay in the map, up to so many databases. Older ones are archived.
    pub listed_dormant_databases: usize,
    /// The usual load for one writer, in bytes of parts. Far smaller loads are not balanced.
    pub writer_bytes_per_second: u64,
    /// How many writers own databases, unless half of all are more. Fewer logs cost fewer PUTs, and
    /// leave each owner less room for a surge: `journal/fewer-logs.md`.
    pub all_own_up_to: usize,
}

impl Config {
    pub fn settings(&self) -> Settings {
        let Self { retention, max_future, ranges_per_writer, .. } = *self;
        Settings { retention, max_future, ranges_per_writer }
    }

    /// How long a woken database may stay open while others wait for its room.
    pub fn turn(&self) -> Duration {
        self.quiet_after + self.delete_after
    }

    pub fn new(address: impl Into<String>) -> Self {
        Self {
            address: address.into(),
            roles: Roles::ALL,
            may_get_peers: false,
            zone: None,
            active_zone: None,
            least_staged_bytes: None,
            final_storage_class: None,
            retention: None,
            max_future: None,
            ranges_per_writer: None,
            key_scheme: None,
            cores: 1,
            log_interval: Duration::from_millis(200),
            flush_bytes: 128 << 20,
            flush_interval: Duration::from_secs(300),
            memory_bytes: 2 << 30,
            headroom: Headroom::default(),
            compactions: 2,
            workspace: Workspace::default(),
            delete_after: Duration::from_secs(150),
            quiet_after: Duration::from_secs(120),
            listed_dormant_databases: 512,
            writer_bytes_per_second: 16 << 20,
            all_own_up_to: ALL_OWN_UP_TO,
        }
    }
}
