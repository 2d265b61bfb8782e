//! Decides when to forget idle and deleted series, and holds the marks that say so until they are flushed.
//!
//! Only a series whose samples are all in files is ended, so that a late sample need be compared
//! with its earlier ids only there.

use std::{collections::VecDeque, sync::Arc};

use treering_core::budget::Lock;

use super::{
    Staged, StagedRecord, State,
    series::{Cold, Hot},
};
use crate::{
    id::Id,
    life::{Mark, Tick},
    part::ParsedPart,
    source::Source,
};

/// A series is idle once the database has a sample this much later than the series' newest.
pub const ACTIVE_MS: i64 = 3_600_000;
/// A sweep is due once the database's newest sample is this much later than at the last one.
const SWEEP_EVERY_MS: i64 = 900_000;
/// A sweep is also due after this many flushes, since an import of history may not move the newest sample.
const SWEEP_EVERY_FLUSHES: u32 = 64;
/// While more series are held than a limit allows, a sweep is due after this much time, or any flush.
const SWEEP_FOR_ROOM_EVERY_MS: i64 = 60_000;

pub type Marked = (Id, i64, Mark);

#[derive(PartialEq)]
enum Cause {
    /// Its sender may only be behind.
    Idle,
    /// A deletion has taken all its samples.
    Emptied,
}

pub struct Ending {
    /// The database's newest sample, which is its only clock.
    pub now_ms: i64,
    /// No series that has ended has a later sample.
    pub forgotten_ms: i64,
    /// Counts the sweeps that ended a series.
    pub sweeps: u64,
    swept_ms: i64,
    swept_for_room_ms: i64,
    flushes: u32,
    pub marks: Vec<Marked>,
    pub frozen: Arc<[Marked]>,
}

/// What a table knows of its ended series, beyond its files.
pub struct Ended {
    pub forgotten_ms: i64,
    pub unflushed: [Arc<[Marked]>; 2],
}

impl Ending {
    pub fn new(now_ms: i64, forgotten_ms: i64) -> Self {
        let swept_ms = i64::MIN;
        let swept_for_room_ms = i64::MIN;
        Self {
            now_ms,
            forgotten_ms,
            sweeps: Default::default(),
            swept_ms,
            swept_for_room_ms,
            flushes: Default::default(),
            marks: Default::default(),
            frozen: Default::default(),
        }
    }

    pub fn ended(&self) -> Ended {
        let unflushed = [self.frozen.clone(), self.marks.as_slice().into()];
        Ended { forgotten_ms: self.forgotten_ms, unflushed }
    }

    /// Series that had samples in it may now end.
    pub fn note_flush(&mut self) {
        self.swept_for_room_ms = i64::MIN;
    }

    pub fn end(&mut self, id: Id, newest_ms: i64) {
        self.forgotten_ms = self.forgotten_ms.max(newest_ms);
        self.marks.push((id, newest_ms, Mark::Ended));
    }
}

impl State {
    /// Sweeps if that is due, and freezes the marks that the cut takes. A series that a write has named since the
    /// last sweep stays, however old its samples.
    pub fn freeze_marks(&mut self, staged: &Lock<VecDeque<StagedRecord>>) {
        let ending = &mut self.ending;
        ending.flushes += 1;
        if ending.now_ms.saturating_sub(ending.swept_ms) >= SWEEP_EVERY_MS
            || ending.flushes >= SWEEP_EVERY_FLUSHES
        {
            ending.swept_ms = ending.now_ms;
            ending.flushes = 0;
            self.sweep(self.ending.now_ms, Hot::TOUCHED | Hot::WAS_FROZEN, staged);
        }
        let taken = self.ending.marks.extract_if(.., |&mut (id, ..)| self.cut.takes(id));
        self.ending.frozen = taken.collect();
        self.ending.marks.shrink_to_fit();
    }

    /// Sweeps if a part's new series would be too many with the idle ones, which the limit leaves
    /// out, but which take memory too.
    pub fn make_room(
        &mut self,
        part: &ParsedPart<'_>,
        is_flushing: bool,
        staged: &Lock<VecDeque<StagedRecord>>,
    ) {
        let now_ms = self.ending.now_ms.max(part.time.last);
        if now_ms.saturating_sub(self.ending.swept_for_room_ms) >= SWEEP_FOR_ROOM_EVERY_MS
            && self.tenants.room(part.tenant, None).left() < part.labelled.len()
        {
            self.ending.swept_for_room_ms = now_ms;
            self.sweep(now_ms, if is_flushing { Hot::WAS_FROZEN } else { 0 }, staged);
        }
    }

    /// Ends those of some rising ids that have no unflushed sample. One may have been flushed since they
    /// were found to have none, which costs its series only a new id.
    pub fn end_emptied(
        &mut self,
        emptied: &[Id],
        is_flushing: bool,
        staged: &Lock<VecDeque<StagedRecord>>,
    ) {
        let spared = if is_flushing { Hot::WAS_FROZEN } else { 0 };
        let cause = |id, _| emptied.binary_search(&id).is_ok().then_some(Cause::Emptied);
        self.end_some(cause, spared, staged);
    }

    fn sweep(&mut self, now_ms: i64, spared: u16, staged: &Lock<VecDeque<StagedRecord>>) {
        let idle_ms = now_ms.saturating_sub(ACTIVE_MS);
        self.end_some(|_, newest_ms| (newest_ms <= idle_ms).then_some(Cause::Idle), spared, staged);
    }

    /// Ends the series whose id and newest time give a cause, unless they have a chain or one of the
    /// flags `spared`.
    fn end_some(
        &mut self,
        cause: impl Fn(Id, i64) -> Option<Cause>,
        spared: u16,
        staged: &Lock<VecDeque<StagedRecord>>,
    ) {
        let Self { series, ending, tenants, .. } = self;
        let moved = series.retain(|series, slot| {
            let hot = *series.hot_mut(slot);
            series.hot_mut(slot).set(spared & Hot::TOUCHED, false);
            let cause = cause(series.id(slot), hot.newest_ms());
            let ends = cause.is_some() && !hot.tail.is_started() && !hot.has(spared);
            if ends && series.cold(slot).tenant != Cold::NO_TENANT {
                ending.end(series.id(slot), hot.newest_ms());
                series.count_in(tenants, slot, -1);
                if cause == Some(Cause::Idle) && !hot.has(Hot::AWAITED | Hot::SUPERSEDED) {
                    tenants.forget(series.cold(slot).tenant, series.life(slot).newest);
                }
            }
            !ends
        });
        if let Some(moved) = moved {
            for Staged { slot, .. } in
                staged.lock().iter_mut().flat_map(|record| &mut record.samples)
            {
                *slot = moved[*slot as usize].expect("a series with a staged sample has a chain");
            }
            self.ending.sweeps += 1;
            self.unmet.forget();
            self.eldest.renumber(&moved);
            self.tenants.tell_all();
        }
        // A past lacks the other variants of its series that may just have ended.
        let is_whole = |slot| !self.series.hot(slot).has(Hot::HAS_VARIANTS);
        self.pasts.retain(|hash| self.series.find(hash).is_some_and(is_whole));
    }

    /// Notes a sample that may be its series' earliest. If it is before the first time, that moves
    /// back twice as far as it must, so that a backfill that runs backwards does this seldom.
    /// That of a relabelled series moves no further, or it would keep out the sources that it followed.
    pub fn note_late(&mut self, slot: u32, time_ms: i64) {
        let id = self.series.id(slot);
        let tick = Tick::of(time_ms);
        let first = self.series.cold(slot).first;
        if tick < first {
            let distance = match self.series.source(slot) {
                Source::AS_SENT => first.0.saturating_sub(tick.0).max(Tick::of(ACTIVE_MS).0),
                _ => 0,
            };
            let first = Tick(tick.0.saturating_sub(distance));
            self.series.cold_mut(slot).first = first;
            self.ending.marks.push((id, first.first_ms(), Mark::Began));
        }
    }
}
