//! The times that imports have closed to one tenant's senders.
//!
//! A copied line or OTLP delta cannot be told from a new one when its sender brings it later. So an
//! import first fences its times, and then copies what the cluster lacks, which can no longer change.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Error, Result, Signal, TimeRange, Timestamp};

/// No fence takes a time that is less old. Live senders batch for seconds, and their clocks may be
/// 90 s behind.
pub const LIVE_FOR: Duration = Duration::from_secs(120);
/// Marks an import's write. It has the id of its [`Run`] if it is to pass a fence, and is empty otherwise.
pub const RUN_HEADER: &str = "x-treering-import";
/// Why the writes of a run that has ended are refused.
pub const TAKEN_OVER: &str = "a later import of the same times has taken over";
/// A cluster stores a delta up to this much earlier, if its millisecond is taken.
pub const DELTA_REACH_MS: i64 = 1024;
/// Every node holds them, and each push of lines is tried on its tenant's.
const MAX_FENCES: usize = 1000;
/// Past this, a new import stops the oldest one, if that is still running.
const MAX_RUNS: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Imports {
    /// The version of the policy that began the latest run.
    pub changed_by: u64,
    /// By signal and time. Those of one signal neither overlap nor touch.
    fences: Vec<Fenced>,
    /// Oldest first. Those of one signal do not overlap.
    runs: Vec<Run>,
}

/// Senders' lines, or their OTLP deltas, are refused at these times.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fenced {
    pub signal: Signal,
    pub time: TimeRange,
}

/// One run of `treering import`. Its writes pass the fences until another run takes any of its times,
/// so that a late write of a run that was killed cannot follow its successor's reads.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub id: u64,
    pub signal: Signal,
    pub time: TimeRange,
}

impl Run {
    /// The times that it closes. A delta may have been moved by its source, and by an import into that.
    pub fn fenced(&self) -> TimeRange {
        match self.signal {
            Signal::Metrics => self.time.widened(Timestamp::from_millis(2 * DELTA_REACH_MS).0),
            Signal::Logs | Signal::Traces => self.time,
        }
    }
}

impl Imports {
    /// Fences the times of a run, in this version of the policy.
    pub fn begin(&mut self, run: Run, version: u64) -> Result<()> {
        if self.is_running(run.id) {
            return Ok(());
        }
        let signal = run.signal;
        let asked = run.fenced();
        let touches =
            |other: &Fenced| other.signal == signal && other.time.widened(1).overlaps(asked);
        if self.fences.len() >= MAX_FENCES && !self.fences.iter().any(touches) {
            return Err(Error::Limit(format!(
                "imports may fence {MAX_FENCES} separate periods of a tenant: give a --start and \
                 --end that join some of those which `treering imports` lists"
            )));
        }
        let joined = self.fences.extract_if(.., |other| touches(other));
        let time = joined.fold(asked, |all, other| all.hull(other.time));
        self.fences.push(Fenced { signal, time });
        self.fences.sort_by_key(|fence| (fence.signal, fence.time.start));

        self.runs.retain(|other| other.signal != signal || !other.time.overlaps(run.time));
        self.runs.push(run);
        self.runs.drain(..self.runs.len().saturating_sub(MAX_RUNS));
        self.changed_by = version;
        Ok(())
    }

    pub fn is_running(&self, id: u64) -> bool {
        self.runs.iter().any(|run| run.id == id)
    }

    pub fn fences(&self) -> &[Fenced] {
        &self.fences
    }

    /// The fence that has this time, if any.
    pub fn fence_at(&self, signal: Signal, time: Timestamp) -> Option<TimeRange> {
        let after = self.fences.partition_point(|it| (it.signal, it.time.start) <= (signal, time));
        let fence = self.fences[..after].last()?;
        (fence.signal == signal && fence.time.contains(time)).then_some(fence.time)
    }

    /// Drops what concerns only records that have expired.
    pub fn forget_below(&mut self, floor: Timestamp) {
        self.fences.retain(|fence| fence.time.end > floor);
        self.runs.retain(|run| run.time.end > floor);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lines(id: u64, start: i64, end: i64) -> Run {
        Run { id, signal: Signal::Logs, time: TimeRange::new(Timestamp(start), Timestamp(end)) }
    }

    #[test]
    fn repeated_and_resumed_imports_do_not_grow_the_policy() {
        let mut imports = Imports::default();
        for hour in 0..5000 {
            imports.begin(lines(2 * hour as u64, hour * 10, hour * 10 + 10), 1).unwrap();
            imports.begin(lines(2 * hour as u64 + 1, hour * 10 + 5, hour * 10 + 10), 1).unwrap();
        }
        assert_eq!(
            imports.fences,
            [Fenced { signal: Signal::Logs, time: lines(0, 0, 50_000).time }]
        );
        assert_eq!(imports.runs.len(), MAX_RUNS);
        imports.forget_below(Timestamp(50_000));
        assert_eq!(imports, Imports { changed_by: 1, ..Imports::default() });
    }

    #[test]
    fn a_fence_takes_exactly_the_times_and_signals_of_its_runs() {
        let mut imports = Imports::default();
        let runs = [lines(1, 30, 40), lines(2, 10, 20), lines(3, 50, 60), lines(4, 15, 30)];
        runs.into_iter().for_each(|run| imports.begin(run, 1).unwrap());
        for time in (0..70).map(Timestamp) {
            let is_asked = runs.iter().any(|run| run.time.contains(time));
            assert_eq!(imports.fence_at(Signal::Logs, time).is_some(), is_asked, "{time:?}");
            assert_eq!(imports.fence_at(Signal::Metrics, time), None);
            assert_eq!(imports.fence_at(Signal::Traces, time), None);
        }
        assert_eq!([1, 2, 3, 4].map(|id| imports.is_running(id)), [true, false, true, true]);
    }

    #[test]
    fn past_the_limit_only_an_import_that_joins_a_fence_begins() {
        let mut imports = Imports::default();
        for at in 0..MAX_FENCES as i64 {
            imports.begin(lines(at as u64, at * 10, at * 10 + 5), 1).unwrap();
        }
        let before = imports.clone();
        assert!(matches!(imports.begin(lines(5000, 6, 9), 2), Err(Error::Limit(_))));
        assert_eq!(imports, before);
        imports.begin(lines(5000, 5, 10), 2).unwrap();
        assert_eq!(imports.fences.len(), MAX_FENCES - 1);
    }
}
