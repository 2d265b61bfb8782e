//! Acknowledged records that a replay had to leave out, because a slot is lost.

use std::fmt::Display;

use serde::{Deserialize, Serialize};
use treering_bucket::Bucket;
use treering_core::{DatabaseId, Error, Result, TimeRange, Timestamp};
use treering_log::{LogId, Scanner, Slot};
use treering_map::message::Target;

use super::{FileSet, LogEntry};

/// In the number of a gap's slot: that slot and all later ones of its log.
const AND_THE_REST: u64 = 1 << 63;
/// A table skips an id for each byte, and has only so many. No log defines this many series, but the
/// sizes that are assumed for a run of lost slots come to far more.
const MOST_BYTES: u64 = 1 << 26;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    /// The path of the first slot that was lost when it was last looked for, and what was wrong.
    /// Nothing is, if it [`Self::is_filled`].
    pub object: String,
    pub cause: String,
    /// The lost slot, then any whose records build on its own, or that were lost with it.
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
    pub fn new(lost: &Slot, cause: &Error) -> Self {
        let (object, cause) = (lost.path().to_string(), cause.to_string());
        let (slots, bytes, files) = Default::default();
        Self { object, cause, slots, time: TimeRange::EMPTY, bytes, files }
    }

    pub fn add(&mut self, slot: &Slot, time: TimeRange, bytes: u64) {
        let number = slot.number | slot.cut_at.map_or(0, |_| AND_THE_REST);
        self.slots.push((LogEntry { token: slot.owner.token, source: slot.source }, number));
        (self.time, self.bytes) = (self.time.hull(time), MOST_BYTES.min(self.bytes + bytes));
    }

    /// Whether a lost slot of these times is part of the same loss. Nothing tells the slots of a long run
    /// apart, and an operator should not have to give up each.
    pub fn runs_into(&self, slot: &Slot, time: TimeRange) -> bool {
        let is_before = |&(log, last): &(LogEntry, u64)| {
            (log.token, last + 1) == (slot.owner.token, slot.number)
        };
        self.object == slot.path().as_ref()
            || self.time.start.max(time.start) == Timestamp::MIN
                && self.slots.last().is_some_and(is_before)
    }

    /// All that is known of it is in files again. It fails no query, and stays only in case more of a log
    /// comes back.
    pub fn is_filled(&self) -> bool {
        self.cause.is_empty()
    }

    /// What is left of it once the slots `found` are in files, if it has an open end. It keeps those
    /// only if later records may build on theirs.
    pub fn filled_with(&self, found: &[Slot], is_sequential: bool) -> Option<Self> {
        self.open_ends().next()?;
        let mut slots = Vec::new();
        for &(log, number) in &self.slots {
            if number & AND_THE_REST == 0 {
                slots.extend(is_sequential.then_some((log, number)));
                continue;
            }
            let first = number & !AND_THE_REST;
            let of_log = found.iter().filter(|slot| slot.owner.token == log.token);
            let rest = of_log.map(|slot| slot.number).filter(|&own| own >= first);
            slots.extend(rest.clone().filter(|_| is_sequential).map(|own| (log, own)));
            slots.push((log, rest.max().map_or(first, |last| last + 1) | AND_THE_REST));
        }
        Some(Self { slots, cause: String::new(), ..self.clone() })
    }

    /// Whether a slot lies at an open end.
    pub async fn has_more(&self, bucket: &Bucket, database: DatabaseId) -> Result<bool> {
        for Slot { source, owner, number, .. } in self.slots(database) {
            if number & AND_THE_REST != 0 {
                let mut rest = Scanner::new(bucket.clone(), source, owner, number & !AND_THE_REST);
                if rest.read_on().await?.iter().any(|slot| slot.cut_at.is_none()) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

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

    /// The logs of which it takes in all the rest, however long they were.
    pub fn open_ends(&self) -> impl Iterator<Item = LogId> {
        let open = self.slots.iter().filter(|(_, number)| number & AND_THE_REST != 0);
        open.filter_map(|(log, _)| log.source.log())
    }

    /// Finds the rest of a log, and leaves out the slots that their writer has said that nothing needs. A slot that no footer
    /// described is in a gap only in case it had records, and if it had its writer would keep it.
    pub async fn needed_slots(&self, bucket: &Bucket, database: DatabaseId) -> Result<Vec<Slot>> {
        let slots = Vec::from_iter(self.slots(database));
        if self.time.start > Timestamp::MIN {
            return Ok(slots);
        }
        let mut needed = Vec::new();
        for of_log in slots.chunk_by(|a, b| a.owner == b.owner) {
            let Slot { source, owner, number, .. } = of_log[0];
            let from = |number| Scanner::new(bucket.clone(), source, owner, number & !AND_THE_REST);
            let first = from(number).needed_from().await?;
            for slot in of_log.iter().filter(|slot| slot.number >= first) {
                match slot.number & AND_THE_REST {
                    0 => needed.push(slot.clone()),
                    _ => needed.extend(from(slot.number).read_on().await?),
                }
            }
        }
        Ok(needed)
    }

    /// The same, each with what the log's footers say of it.
    pub async fn described_slots(
        &self,
        bucket: &Bucket,
        database: DatabaseId,
    ) -> Result<Vec<Slot>> {
        let mut slots = self.needed_slots(bucket, database).await?;
        for of_log in slots.chunk_by_mut(|a, b| a.owner == b.owner) {
            let Slot { source, owner, number, .. } = of_log[0];
            for found in Scanner::new(bucket.clone(), source, owner, number).read_on().await? {
                if let Ok(at) = of_log.binary_search_by_key(&found.number, |own| own.number) {
                    of_log[at] = found;
                }
            }
        }
        Ok(slots)
    }
}
