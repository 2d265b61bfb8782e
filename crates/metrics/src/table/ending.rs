//! Decides when to forget idle series, and holds the marks that say so until they are flushed.

use std::mem;

use super::{State, head::RecordNumber};
use crate::{life::Mark, samples::Samples};

/// A sweep is due once the database's newest sample is this much later than at the last one...
const SWEEP_EVERY_MS: i64 = 900_000;
/// ...or after this many flushes, since an import of history may not move that at all.
const SWEEP_EVERY_FLUSHES: u32 = 64;

pub struct Ending {
    /// The database's newest sample, which is its only clock.
    pub now_ms: i64,
    /// Counts the sweeps that ended a series.
    pub sweeps: u64,
    swept_ms: i64,
    /// The last record that the map does not show as a touch, until it is frozen.
    unfrozen: Option<RecordNumber>,
    flushes: u32,
    /// Each is flushed with the first flush that its record is in.
    marks: Vec<(RecordNumber, u64, i64, Mark)>,
    frozen: Vec<(u64, i64, Mark)>,
}

impl Ending {
    pub fn new(now_ms: i64) -> Self {
        let (sweeps, unfrozen, flushes, marks, frozen) = Default::default();
        Self { now_ms, sweeps, swept_ms: i64::MIN, unfrozen, flushes, marks, frozen }
    }

    pub fn mark(&mut self, record: RecordNumber, id: u64, time_ms: i64, mark: Mark) {
        self.marks.push((record, id, time_ms, mark));
    }

    /// Replay touches no entry of the map, so no sweep may run until its records are in files.
    pub fn hold_sweep_for(&mut self, record: RecordNumber) {
        self.unfrozen = Some(record);
    }

    pub fn frozen(&self) -> Samples<Mark> {
        let mut samples = Samples::default();
        for marks in self.frozen.chunk_by(|a, b| a.0 == b.0) {
            samples.times.extend(marks.iter().map(|mark| mark.1));
            samples.values.extend(marks.iter().map(|mark| mark.2));
            samples.close(marks[0].0);
        }
        samples
    }

    pub fn drop_frozen(&mut self) {
        self.frozen = Vec::new();
    }
}

impl State {
    /// Sweeps if that is due, and freezes the marks.
    ///
    /// A sweep ends only series that no write has touched since the sweep before, and waits until
    /// the writes before that one are in files. So an ended series is wholly in the files.
    pub fn freeze_marks(&mut self, durable: RecordNumber) {
        let ending = &mut self.ending;
        ending.flushes += 1;
        let is_due = ending.now_ms.saturating_sub(ending.swept_ms) >= SWEEP_EVERY_MS
            || ending.flushes >= SWEEP_EVERY_FLUSHES;
        if is_due && ending.unfrozen.is_none() {
            let ended = self.registry.sweep(ending.now_ms);
            ending.sweeps += u64::from(!ended.is_empty());
            ended.into_iter().for_each(|(id, ms)| ending.mark(durable, id, ms, Mark::Ended));
            (ending.swept_ms, ending.unfrozen) = (ending.now_ms, Some(self.staged));
            ending.flushes = 0;
            self.pasts.retain(|hash| self.registry.map.find(hash).is_some());
        }
        ending.unfrozen.take_if(|record| !record.is_after(durable));

        let marks = mem::take(&mut ending.marks).into_iter();
        let (later, due): (Vec<_>, Vec<_>) = marks.partition(|mark| mark.0.is_after(durable));
        ending.marks = later;
        ending.frozen = due.into_iter().map(|(_, id, time_ms, mark)| (id, time_ms, mark)).collect();
        ending.frozen.sort_by_key(|mark| mark.0);
    }

    /// Notes a sample, of the record after `staged`, that is not its series' newest.
    pub fn note_late(&mut self, id: u64, time_ms: i64) {
        if let Some(first_ms) = self.registry.extend_back(id, time_ms) {
            self.ending.mark(self.staged.next(), id, first_ms, Mark::Began);
        }
    }
}
