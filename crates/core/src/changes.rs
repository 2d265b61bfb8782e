//! Which record times a database has been written at, and when, so that a cached result can be
//! proved to be still true without reading any record.
//!
//! Only writes and deletions count. A flush, a compaction or a handoff moves records and changes no answer.

use serde::{Deserialize, Serialize};

use crate::{DatabaseId, KeyRange, TimeRange, Timestamp};

/// Keeps a manifest's share, and an owner's answer, near a kilobyte.
const MAX_STRETCHES: usize = 64;
/// No mark starts earlier, unless 0.3.0 made it.
const EARLIEST: Timestamp = Timestamp(Timestamp::MIN.0 + 1);

/// A point in one database's sequence of writes, which rises across its owners too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revision {
    token: u64,
    writes: u64,
}

impl From<Revision> for u128 {
    fn from(Revision { token, writes }: Revision) -> Self {
        Self::from(token) << 64 | Self::from(writes)
    }
}

/// For each record time, a revision no earlier than the last that wrote there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// Each lasts until the next starts, and the last for ever. Nothing lies before the first.
    stretches: Vec<(Timestamp, Revision)>,
    marked: Revision,
    visible: Revision,
}

impl Changes {
    /// The owner with `token` is about to show records within `time`, live or in replay.
    pub fn mark(&mut self, token: u64, time: TimeRange) {
        let time = TimeRange::new(time.start.max(EARLIEST), time.end);
        if time.is_empty() {
            return;
        }
        self.marked = Revision { token, writes: self.marked.writes + 1 };
        let from = self.stretches.partition_point(|&(start, _)| start < time.start);
        let to = self.stretches.partition_point(|&(start, _)| start <= time.end);
        let after = self.stretches[..to].last().map_or_else(Revision::default, |last| last.1);
        self.stretches.splice(from..to, [(time.start, self.marked), (time.end, after)]);
        while self.stretches.len() > MAX_STRETCHES {
            self.join_two();
        }
    }

    /// Every marked record is now visible.
    pub fn publish(&mut self) {
        self.visible = self.marked;
    }

    /// A snapshot taken from now on has every write up to this one.
    pub fn revision(&self) -> Revision {
        self.visible
    }

    /// Whether this has every mark of `other`, a copy of the same database's.
    pub fn includes(&self, other: &Self) -> bool {
        self.marked >= other.marked
    }

    /// Covers the time of every record that was written after `revision`.
    pub fn since(&self, revision: Revision) -> impl Iterator<Item = TimeRange> + '_ {
        (0..self.stretches.len())
            .filter(move |&index| self.stretches[index].1 > revision)
            .map(|index| self.time_of(index))
    }

    /// The last revision that may have taken records away. Such a change is marked from the start of time.
    pub fn last_removal(&self) -> Revision {
        let first = self.stretches.iter().take_while(|(start, _)| *start <= EARLIEST);
        first.map(|first| first.1).max().unwrap_or_default()
    }

    /// About the time below which the last removal may have taken records, even if the floor has fallen since.
    pub fn removed_below(&self) -> Timestamp {
        let removal = self.last_removal();
        if removal == Revision::default() {
            return Timestamp::MIN;
        }
        let mut later = self.stretches.iter().filter(|(start, _)| *start > EARLIEST);
        later.find(|stretch| stretch.1 < removal).map_or(Timestamp::MAX, |stretch| stretch.0)
    }

    /// Notes that records of any time may be gone, as from a copy that leaves out the logs. It marks
    /// only the end of time, where nothing is written.
    pub fn mark_loss(&mut self) {
        self.mark(self.marked.token, TimeRange::new(Timestamp::MAX.plus_nanos(-1), Timestamp::MAX));
        self.publish();
    }

    /// The last revision that may have taken away records of any time, if there is one.
    pub fn last_loss(&self) -> Option<Revision> {
        let last = self.stretches.iter().rfind(|(start, _)| *start < Timestamp::MAX)?;
        Some(last.1).filter(|&revision| revision > Revision::default())
    }

    fn time_of(&self, index: usize) -> TimeRange {
        let end = self.stretches.get(index + 1).map_or(Timestamp::MAX, |next| next.0);
        TimeRange::new(self.stretches[index].0, end)
    }

    /// Gives a stretch its neighbour's later revision. That voids it in results from before that
    /// revision, which matters less the shorter it is, and the more they have missed anyway.
    fn join_two(&mut self) {
        let harm = |first: usize| {
            let left = self.stretches[first].1;
            let right = self.stretches[first + 1].1;
            let voided = self.time_of(if left <= right { first } else { first + 1 });
            let age = self.marked.writes.saturating_sub(left.max(right).writes);
            voided.end.0.abs_diff(voided.start.0) / (age + 1)
        };
        let first = (0..self.stretches.len() - 1).min_by_key(|&first| harm(first)).unwrap_or(0);
        let (_, right) = self.stretches.remove(first + 1);
        self.stretches[first].1 = self.stretches[first].1.max(right);
    }
}

/// The [`Changes`] of every database that a selection overlaps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Survey {
    /// It shows every write of these times that was acknowledged before it was asked for, and vouches for no others.
    pub time: TimeRange,
    /// Records before this are past retention.
    pub floor: Timestamp,
    /// The databases of earlier epochs have been deleted, with their [`Changes`].
    pub first_epoch: u32,
    pub databases: Vec<(DatabaseId, Changes)>,
    /// What each of those databases may hold.
    pub territories: Vec<Territory>,
    pub cutoffs: Cutoffs,
}

/// A database's keys, and its epoch's times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Territory {
    pub database: DatabaseId,
    pub keys: KeyRange,
    pub time: TimeRange,
}

/// Tells how a tenant's [`crate::Erased`] has changed, above its floor.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cutoffs {
    /// While this stays, only the ends of the erasures move.
    pub erased_by: u64,
    pub ends: Vec<Timestamp>,
}

impl Cutoffs {
    /// Covers the time of every record that one of the two hides and the other does not.
    pub fn differences(&self, other: &Self) -> Vec<TimeRange> {
        if (self.erased_by, self.ends.len()) != (other.erased_by, other.ends.len()) {
            return vec![TimeRange::ALL];
        }
        self.ends
            .iter()
            .zip(&other.ends)
            .map(|(&a, &b)| TimeRange::new(a.min(b), a.max(b)))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    fn seconds(start: i64, end: i64) -> TimeRange {
        TimeRange::new(Timestamp::from_secs(start), Timestamp::from_secs(end))
    }

    fn write(changes: &mut Changes, token: u64, time: TimeRange) -> Revision {
        changes.mark(token, time);
        changes.publish();
        changes.revision()
    }

    #[test]
    fn no_later_write_is_ever_left_out() {
        let mut random = StdRng::seed_from_u64(1);
        let mut changes = Changes::default();
        let mut writes = Vec::new();
        for number in 0..2000 {
            let start = random.random_range(0..100_000);
            let time = seconds(start, start + random.random_range(1..200));
            writes.push((write(&mut changes, number / 500, time), time));
            let (then, _) = writes[random.random_range(0..writes.len())];
            let changed: Vec<_> = changes.since(then).collect();
            for (_, time) in writes.iter().filter(|(revision, _)| *revision > then) {
                let covered = changed.iter().map(|range| range.intersect(*time));
                let nanos: i64 = covered.map(|part| (part.end.0 - part.start.0).max(0)).sum();
                assert_eq!(nanos, time.end.0 - time.start.0);
            }
        }
        assert_eq!(changes.stretches.len(), MAX_STRETCHES);
    }

    #[test]
    fn a_day_of_live_writes_and_a_late_one_void_little_else() {
        let mut changes = Changes::default();
        let mut minute_ago = Revision::default();
        for now in 0..86_400 {
            let revision = write(&mut changes, 1, seconds(now - 5, now));
            if now == 86_340 {
                minute_ago = revision;
            }
        }
        write(&mut changes, 1, seconds(1000, 1001));
        let changed: Vec<_> = changes.since(minute_ago).collect();
        assert_eq!(changed[0], seconds(1000, 1001));
        assert!(changed[1].start >= Timestamp::from_secs(86_320), "{:?}", changed[1]);
    }

    #[test]
    fn a_removals_end_outlasts_writes_below_it() {
        let mut changes = Changes::default();
        let floor = Timestamp::from_secs(50);
        write(&mut changes, 1, seconds(0, 100));
        assert_eq!(changes.removed_below(), Timestamp::MIN);
        write(&mut changes, 1, TimeRange::new(Timestamp::MIN, floor));
        write(&mut changes, 1, seconds(10, 20));
        write(&mut changes, 1, seconds(100, 200));
        assert_eq!(changes.removed_below(), floor);
    }

    #[test]
    fn a_write_counts_as_a_change_until_it_is_published() {
        let mut changes = Changes::default();
        changes.mark(1, seconds(5, 6));
        assert_eq!(changes.since(changes.revision()).collect::<Vec<_>>(), [seconds(5, 6)]);
        changes.publish();
        assert_eq!(changes.since(changes.revision()).count(), 0);
    }
}
