//! What an owner tells its followers. It keeps no list of them and never waits for one.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use treering_core::{Changes, Revision, Signal};
use treering_map::Token;
use treering_wal::{Landing, Record};

use crate::{Database, State, manifest::Position};

/// A follower that is further behind finds its slots by listing the log, which costs it far more.
const LISTED_SLOTS: usize = 64;
/// How many slots' records are kept for a successor: what is stored during its claim and the release.
const KEPT_SLOTS: usize = 6;
/// A follower is sent [`Handed`] once in so many slots, since it takes some kilobytes.
const HANDED_EVERY: u64 = 16;

/// How far an owner has come. No field ever falls under one token.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Watermark {
    /// The owner shows every record before this, and no other.
    pub(crate) position: Position,
    pub(crate) manifest_version: u64,
    pub(crate) backup_version: u64,
    /// By signal. Of all commits, only those that these count change an answer.
    pub(crate) removals: [Revision; 3],
    /// By signal, where the table was last frozen. A later freeze is not before `position`.
    pub(crate) frozen_at: [Position; 3],
}

/// A freeze that a follower's table can repeat.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Freeze {
    /// The table's replay point before the flush, and after it.
    pub from: Position,
    pub to: Position,
    pub notes: Bytes,
}

impl Freeze {
    /// Whether its flush is the next of a table with this replay point. Another signal's flush may have moved
    /// that past slots with no records of the table.
    pub fn is_next_after(&self, replay_from: Position) -> bool {
        (self.from..self.to).contains(&replay_from)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Announcement {
    pub(crate) watermark: Watermark,
    /// Each slot from `listed_from` on that has records of the database.
    pub(crate) slots: Vec<u64>,
    pub(crate) listed_from: u64,
    /// By signal, the slot after the last that has any.
    pub(crate) records_below: [u64; 3],
    /// The last slot has released the database, so the log has no more of it.
    pub(crate) is_last: bool,
    /// By signal, the last freeze, unless the follower has heard of it.
    pub(crate) freezes: [Option<Freeze>; 3],
    /// Where the earlier owners' logs end. The bucket may have lost its record of that.
    pub(crate) seals: Vec<(Token, u64)>,
    /// The database's size, in a follower's first announcement.
    pub(crate) bytes: u64,
    pub(crate) handed: Option<Handed>,
}

impl Announcement {
    /// Takes what its owner has left out for having sent it in an `earlier` one.
    pub(crate) fn complete(&mut self, earlier: &Self) {
        self.bytes = earlier.bytes;
        self.handed = self.handed.take().or(earlier.handed.clone());
        let known = earlier.watermark.position;
        let from = self.listed_from;
        if known.token == self.watermark.position.token
            && (earlier.listed_from..=known.slot).contains(&from)
        {
            self.slots.splice(..0, earlier.slots.iter().copied().filter(|&slot| slot < from));
            let dropped =
                self.slots.drain(..self.slots.len().saturating_sub(LISTED_SLOTS)).next_back();
            self.listed_from = dropped.map_or(earlier.listed_from, |slot| slot + 1);
        }
        for (index, freeze) in self.freezes.iter_mut().enumerate().filter(|entry| entry.1.is_none())
        {
            *freeze = earlier.freezes[index]
                .clone()
                .filter(|known| known.to == self.watermark.frozen_at[index]);
        }
    }
}

/// What the next owner cannot learn from the bucket.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Handed {
    /// The owner's change marks, so that cached results outlive it. They cover every record before `position`.
    pub changes: [Changes; 3],
    pub position: Position,
    /// The owner's load, so that the coordinator does not take a database that has just moved for an idle one.
    pub load_bytes_per_second: u64,
    pub weighted_load: u64,
    pub seeded_below: u32,
    /// By signal: [`treering_engine::Table::read_hints`].
    pub read_hints: [Option<Bytes>; 3],
}

/// A stretch of a log that an idle database's standby need not search.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Quiet {
    pub(crate) from: Position,
    pub(crate) until: u64,
}

/// What a follower says when it asks for the next announcement.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Heard {
    pub(crate) watermark: Watermark,
    /// By signal, a position before which the bucket has lost a slot.
    pub(crate) lost_before: [Position; 3],
}

/// A slot's number, and its records by signal.
pub(crate) type Sections = (u64, [Vec<Record>; 3]);

/// An owner's last announcement, after which its log has nothing of the database.
#[derive(Serialize, Deserialize)]
pub struct Release {
    pub(crate) last: Announcement,
    /// The last slots, so that the writes that wait need not wait for a GET too.
    pub(crate) sections: Vec<Sections>,
}

/// The slots that were last applied.
#[derive(Default)]
pub(crate) struct Applied {
    slots: VecDeque<u64>,
    listed_from: u64,
    records_below: [u64; 3],
    is_released: bool,
    sections: VecDeque<Sections>,
}

impl Applied {
    pub fn note(&mut self, Landing { slot, records, is_last, .. }: &Landing) {
        self.is_released = *is_last;
        if records.iter().all(Vec::is_empty) {
            return;
        }
        if self.slots.len() == LISTED_SLOTS {
            self.listed_from = self.slots.pop_front().map_or(0, |oldest| oldest + 1);
        }
        if self.sections.len() == KEPT_SLOTS {
            self.sections.pop_front();
        }
        self.slots.push_back(*slot);
        let ends = self.records_below.iter_mut().zip(records).filter(|pair| !pair.1.is_empty());
        ends.for_each(|(end, _)| *end = slot + 1);
        let records =
            records.each_ref().map(|all| all.iter().map(|record| record.record()).collect());
        self.sections.push_back((*slot, records));
    }
}

impl Database {
    /// Waits until there is more to tell than a follower has `heard`.
    pub async fn until_news(&self, heard: &Heard) {
        let token = self.target.token;
        let known = heard.watermark;
        // A lost slot costs nothing while its writer has the records, and flushes them.
        if heard.lost_before != <[Position; 3]>::default() {
            self.state.update(|state| {
                let tables = state.tables.iter_mut().zip(heard.lost_before);
                tables
                    .filter(|(table, lost)| table.frozen_at < *lost)
                    .for_each(|pair| pair.0.flush_now());
            });
        }
        let is_further = |state: &State| {
            let position = Position { token, slot: state.applied_below };
            (position, state.manifest.version, state.backup.version)
                > (known.position, known.manifest_version, known.backup_version)
        };
        tokio::select! {
            biased;
            () = self.state.until(is_further) => {}
            () = self.slots.until(|()| self.state.read(is_further)) => {}
        }
    }

    /// The slots after those that a follower has `heard` of, if they have only other databases' records.
    pub fn quiet_since(&self, heard: &Heard) -> Option<Quiet> {
        let from = Some(heard.watermark.position)
            .filter(|position| position.token == self.target.token)?;
        Some(Quiet { from, until: self.stream.quiet_from(from.slot)? })
    }

    /// Only a database that is [confirmed](Self::confirmed) may give this.
    pub fn announce(&self, heard: &Heard) -> Announcement {
        let applied = self.applied.lock();
        // Before the manifest's version, which then has each removal that was counted.
        let removals = self.changes.each_ref().map(|changes| changes.lock().last_removal());
        let (watermark, mut freezes) = self.state.read(|state| {
            let watermark = Watermark {
                position: Position { token: self.target.token, slot: state.applied_below },
                manifest_version: state.manifest.version,
                backup_version: state.backup.version,
                removals,
                frozen_at: state.tables.each_ref().map(|table| table.frozen_at),
            };
            (watermark, state.tables.each_ref().map(|table| table.last_freeze.clone()))
        });
        for (freeze, known) in freezes.iter_mut().zip(heard.watermark.frozen_at) {
            freeze.take_if(|freeze| freeze.to == known);
        }
        let period = |Position { token, slot }| (token, slot / HANDED_EVERY);
        let is_due = period(watermark.position) != period(heard.watermark.position);
        let usage = (heard.watermark == Watermark::default()).then(|| self.usage());
        let known =
            Some(heard.watermark.position).filter(|position| position.token == self.target.token);
        let manifest = self.manifest();
        let listed_from = applied.listed_from.max(known.map_or(0, |position| position.slot));
        Announcement {
            watermark,
            slots: applied.slots.iter().copied().filter(|&slot| slot >= listed_from).collect(),
            listed_from,
            records_below: applied.records_below,
            is_last: applied.is_released,
            freezes,
            seals: manifest.seals_of(&manifest.logs).collect(),
            bytes: usage.map_or(0, |usage| usage.bytes.iter().sum::<u64>() + usage.unflushed_bytes),
            handed: is_due.then(|| Handed {
                changes: Signal::ALL.map(|signal| self.changes(signal)),
                position: watermark.position,
                load_bytes_per_second: self.load_bytes_per_second(),
                weighted_load: self.weighted_load(),
                seeded_below: *self.seeded_below.lock(),
                read_hints: Signal::ALL.map(|signal| self.table(signal).read_hints()),
            }),
        }
    }

    /// Takes writes until the next tick, and returns once they are stored and applied.
    pub async fn hand_over(&self) -> Release {
        self.drain().await;
        let last = self.announce(&Heard::default());
        Release { last, sections: self.applied.lock().sections.iter().cloned().collect() }
    }
}
