//! Acknowledged records that a replay had to leave out, because a slot is lost.

use std::fmt::Display;

use serde::{Deserialize, Serialize};
use treering_bucket::Bucket;
use treering_core::{DatabaseId, Error, Result, TimeRange, Timestamp};
use treering_map::message::Target;
use treering_wal::{LogId, Scanner, Slot};

use super::{FileSet, LogEntry};

/// In the number of a gap's slot: that slot and all later ones of its log.
const AND_THE_REST: u64 = 1 << 63;
/// A table skips an id for each byte, and has only so many. No log defines this many series, but the
/// sizes that are assumed for a run of lost slots come to far more.
const MOST_BYTES: u64 = 1 << 26;
/// Begins the cause of a gap whose slots are all sound, so that there is nothing to restore.
const SOUND_SLOTS: &str = "the log from object";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    /// The path of the first slot that was lost when it was last looked for, and what was wrong.
    /// Once every known slot of a log that lost its end is back, it is that log's folder.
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
        let object = lost.path().to_string();
        let cause = cause.to_string();
        let (slots, bytes, files) = Default::default();
        Self { object, cause, slots, time: TimeRange::EMPTY, bytes, files }
    }

    pub fn add(&mut self, slot: &Slot, time: TimeRange, bytes: u64) {
        let number = slot.number | slot.cut_at.map_or(0, |_| AND_THE_REST);
        self.slots.push((LogEntry { token: slot.owner.token, source: slot.source }, number));
        self.time = self.time.hull(time);
        self.bytes = MOST_BYTES.min(self.bytes + bytes);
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

    pub fn waiting_for(&self, object: &str, cause: &Error) -> Self {
        Self { object: object.into(), cause: cause.to_string(), ..self.clone() }
    }

    /// The gap once all its slots have been read, and only some `records` of them cannot be.
    pub fn waiting_to_give_up(&self, records: &str) -> Self {
        Self { cause: format!("{SOUND_SLOTS} {} on has {records}", self.object), ..self.clone() }
    }

    pub fn has_sound_slots(&self) -> bool {
        self.cause.starts_with(SOUND_SLOTS)
    }

    /// The gap as an operator must accept it. `None` if the ends of all its logs are known, since it then
    /// closes by itself.
    pub fn awaiting_command(&self) -> Option<Self> {
        let log = self.open_ends().next()?;
        let object = log.folder().to_string();
        let note = log.end().to_string();
        // A damaged note makes a gap at a slot that may never have existed.
        let back = if self.cause.contains(&note) { &note } else { &self.object };
        let cause = match self.object == object {
            true => self.cause.clone(),
            false => format!(
                "object {back} is back, but its log had lost its end, so a later slot may still be missing"
            ),
        };
        Some(Self { object, cause, ..self.clone() })
    }

    pub fn cause(&self) -> Error {
        Error::Corrupt(self.cause.clone())
    }

    pub fn error(&self) -> Error {
        match self.open_ends().any(|log| log.folder().as_ref() == self.object) {
            true => Error::Corrupt(format!(
                "{}; once all of the log is restored, run `treering accept-loss {}`",
                self.cause, self.object
            )),
            false if self.has_sound_slots() => Error::Corrupt(format!(
                "{}; run `treering accept-loss {}`, which gives up only those",
                self.cause, self.object
            )),
            false => advise(&self.cause, &self.object),
        }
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
}
