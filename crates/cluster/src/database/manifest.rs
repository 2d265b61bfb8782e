//! A database's manifest: its files, its logs, and the token of the only node that may change it.

use std::sync::Arc;

use bytes::Bytes;
use object_store::UpdateVersion;
use serde::{Deserialize, Serialize};
use treering_core::{DatabaseId, FileList, Result, Timestamp};

use crate::{
    Dormant, Token, Usage, layout,
    store::{Bucket, Object},
};

/// A place in the chain of a database's logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub token: Token,
    pub slot: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogEntry {
    pub token: Token,
    /// The slot of the seal that ends it, once a successor has recorded that.
    pub end: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TableEntry {
    pub files: FileList,
    /// The manifest version that last changed `files`.
    pub version: u64,
    /// The signal's records before this are in `files`. The rest are replayed.
    pub replay_from: Position,
}

/// No two writes carry the same `version` and `token`, so the pair serves as a nonce.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub version: u64,
    pub token: Token,
    /// Every log that the database has had, oldest first.
    pub logs: Vec<LogEntry>,
    pub tables: [TableEntry; 3],
    /// Above the sequence of every committed flush.
    pub next_sequence: u64,
    pub last_flush: Option<Timestamp>,
}

/// A manifest, and the version of its object if it has one.
#[derive(Clone, Default)]
pub(crate) struct Stored {
    pub manifest: Arc<Manifest>,
    pub version: Option<UpdateVersion>,
}

impl Stored {
    /// A database that was never opened has an empty manifest, of version zero.
    pub async fn load(bucket: &Bucket, id: DatabaseId) -> Result<Self> {
        let object = bucket.get(&layout::manifest(id)).await?;
        object.map_or_else(|| Ok(Self::default()), |object| Self::decode(object, id))
    }

    pub fn decode(object: Object, id: DatabaseId) -> Result<Self> {
        let manifest =
            layout::decode(layout::MANIFEST_MAGIC, &object.bytes, &layout::manifest(id))?;
        Ok(Self { manifest, version: Some(object.version) })
    }
}

impl Manifest {
    pub fn encode(&self) -> Bytes {
        layout::encode(layout::MANIFEST_MAGIC, self)
    }

    /// The first slot that any signal still needs.
    pub fn replay_from(&self) -> Position {
        self.tables.iter().map(|table| table.replay_from).min().unwrap_or_default()
    }

    /// The first slot of a log that any signal still needs, or `None` if all are flushed.
    pub fn first_needed(&self, log: Token) -> Option<u64> {
        let from = self.replay_from();
        (log >= from.token).then_some(if log == from.token { from.slot } else { 0 })
    }

    /// Whether nobody can ever need this slot again.
    pub fn outlived(&self, at: Position) -> bool {
        let Some(log) = self.logs.iter().find(|log| log.token == at.token) else {
            return false;
        };
        match log.end {
            // The seal stays, or a paused writer could wake and acknowledge into its place.
            Some(end) if at.slot == end => false,
            Some(end) if at.slot > end => true,
            _ => at < self.replay_from(),
        }
    }

    /// The floor at which retention can drop a file.
    pub fn expires(&self) -> Option<Timestamp> {
        self.tables.iter().flat_map(|table| table.files.iter()).map(|file| file.time.end).min()
    }

    pub fn dormant(&self) -> Dormant {
        Dormant { manifest_version: self.version, expires: self.expires() }
    }

    pub fn usage(&self) -> Usage {
        let tables = self.tables.each_ref();
        Usage {
            bytes: tables.map(|table| table.files.iter().map(|file| file.size).sum()),
            records: tables.map(|table| table.files.iter().map(|file| file.records).sum()),
            files: tables.map(|table| table.files.len() as u64),
            last_flush: self.last_flush,
            ..Usage::default()
        }
    }
}
