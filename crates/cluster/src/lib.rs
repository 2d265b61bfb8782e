//! The map, leases and fenced single-writer databases.
#![allow(dead_code, unused_variables, clippy::todo)]

mod config;
mod env;
mod map;
mod report;
mod safeguard;

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
pub use config::{Config, Roles};
pub use env::{Clock, Engines, Env, Lane, Runtimes, Spawner, SystemClock, Transport};
pub use map::{
    Dormant, Epoch, Holding, Lease, MAX_RANGES, Map, Member, MemberId, Placement, Scaling, Token,
};
use object_store::ObjectStore;
pub use report::{
    Counters, DatabaseState, DatabaseStatus, EpochStatus, MemberStatus, Status, Usage,
};
use treering_core::*;

#[derive(Clone)]
pub struct Node;

impl Node {
    /// Proves the store's conditional writes, initialises an empty prefix and joins the cluster.
    pub async fn start(config: Config, env: Env) -> Result<Self> {
        todo!()
    }
    /// Answers another node's request. Errors travel inside the reply.
    pub async fn handle(&self, request: Bytes) -> Bytes {
        todo!()
    }
    pub fn id(&self) -> MemberId {
        todo!()
    }
    /// The newest map seen, however old.
    pub fn map(&self) -> Arc<Map> {
        todo!()
    }
    pub async fn fresh_map(&self) -> Result<Arc<Map>> {
        todo!()
    }
    /// Reads the map again now, as after an [`Error::Stale`].
    pub async fn refresh_map(&self) -> Result<Arc<Map>> {
        todo!()
    }
    pub fn secret(&self) -> [u8; 32] {
        todo!()
    }
    /// Whether this node can take writes and reads now, or else why not.
    pub fn ready(&self) -> Result<()> {
        todo!()
    }
    /// Returns the first map that holds the change. Its last epoch is the one asked for.
    pub async fn scale(&self, scaling: Scaling) -> Result<Arc<Map>> {
        todo!()
    }
    pub async fn status(&self) -> Result<Status> {
        todo!()
    }
    pub fn counters(&self) -> Counters {
        todo!()
    }
    /// Hands over every database and leaves. Keep serving `handle` until it returns.
    pub async fn shutdown(&self) {
        todo!()
    }
}

#[async_trait]
impl Sink for Node {
    async fn write(&self, batch: Arc<dyn Batch>) -> Result<Refusals> {
        todo!()
    }
}

#[async_trait]
impl Databases for Node {
    async fn snapshots(&self, query: &Query, selection: Selection) -> Result<Vec<Snapshot>> {
        todo!()
    }
}

/// Lays out past epochs, each a start and a number of ranges, in an empty prefix. Returns false,
/// and changes nothing, if the prefix already holds a cluster.
pub async fn init(
    store: Arc<dyn ObjectStore>,
    history: &[(Timestamp, u32)],
    seed: [u8; 32],
) -> Result<bool> {
    todo!()
}

#[derive(Clone, Debug, Default, serde::Serialize)]
pub struct FsckReport {
    pub generation: u64,
    pub databases: u64,
    pub files: u64,
    pub bytes: u64,
    /// In files, by signal.
    pub records: [u64; 3],
    pub log_slots: u64,
    /// Each names its object. Empty if the bucket is sound.
    pub problems: Vec<String>,
}

pub async fn fsck(store: Arc<dyn ObjectStore>, engines: &Engines) -> Result<FsckReport> {
    todo!()
}
