//! Acknowledged records that a replay had to leave out, because a slot is lost.

use std::fmt::Display;

use serde::{Deserialize, Serialize};
use treering_core::{DatabaseId, Error, Result, TimeRange, Timestamp};

use super::{FileSet, LogEntry};
use crate::{
    protocol::message::Target,
    store::Bucket,
    wal::{Scanner, Slot},
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Gap {
    /// The path of the first slot that was lost when it was last looked for, and what was wrong.
    pub object: String,
    pub cause: String,
    /// The lost slot, then any whose records build on its own.
    pub slots: Vec<(LogEntry, u64)>,
    pub time: TimeRange,
    /// As its records lie in their slots.
    pub bytes: u64,
    /// The files that its records build on.
    pub files: FileSet,
}

pub(crate) fn advise(cause: impl Display, slot: impl Display) -> Error {
    Error::Corrupt(format!("{cause}; restore it, or run `treering accept-loss {slot}`"))
}

impl Gap {
    pub fn error(&self) -> Error {
        advise(&self.cause, &self.object)
    }

    /// No footer may have given its times, but none is past the `horizon` of a map that was read after
    /// its logs had ended.
    pub fn bound_by(&mut self, horizon: Timestamp) {
        self.time.end = self.time.end.min(horizon);
    }

    pub fn slots(&self, database: DatabaseId) -> impl Iterator<Item = Slot> {
        self.slots.iter().map(move |&(LogEntry { token, source }, number)| {
            Slot::at(source, Target { database, token }, number)
        })
    }

    /// Leaves out those that their writer has said that nothing needs. A slot that no footer
    /// described is in a gap only in case it had records, and if it had its writer would keep it.
    pub async fn needed_slots(&self, bucket: &Bucket, database: DatabaseId) -> Result<Vec<Slot>> {
        let slots = Vec::from_iter(self.slots(database));
        if self.time.start > Timestamp::MIN {
            return Ok(slots);
        }
        let mut needed = Vec::new();
        for of_log in slots.chunk_by(|a, b| a.owner == b.owner) {
            let Slot { source, owner, number, .. } = of_log[0];
            let first = Scanner::new(bucket.clone(), source, owner, number).needed_from().await?;
            needed.extend(of_log.iter().filter(|slot| slot.number >= first).cloned());
        }
        Ok(needed)
    }
}
