//! How far one version of a rule has been recorded, and which of its times to evaluate next.

use std::{collections::BTreeMap, sync::Arc};

use treering_core::{Error, Signal, TimeRange};
use treering_eval::Grid;

use super::{
    RuleState,
    reconcile::{LOOKBACK_MS, last_of},
    versions::Version,
    watch::Reach,
};

/// One query evaluates at most so many times, and gives about so many samples.
const MAX_TIMES: usize = 300;
const MAX_SAMPLES: usize = 200_000;
const NEVER: i64 = i64::MAX;

/// Its times are those of samples.
pub struct Track {
    pub version: Arc<Version>,
    /// Every time before this has been recorded.
    pub next_ms: i64,
    /// The last time that a pass has reached.
    pub reached_ms: i64,
    /// Whether a version that is over may end its series.
    pub may_end: bool,
    /// Set whenever some times are left to be evaluated again.
    pub has_failed: bool,
    /// The times from this on may have changed since they were evaluated.
    stale_ms: i64,
    /// The next time that the round under way evaluates.
    round_ms: Option<i64>,
    reaches: BTreeMap<Signal, Reach>,
    series_count: usize,
    /// Falls while queries of many times fail.
    most_times: usize,
    pub state: RuleState,
}

impl Track {
    pub fn new(version: Version, next_ms: i64, stale_ms: i64) -> Self {
        Self {
            next_ms: next_ms.clamp(version.span.start, version.span.end),
            version: Arc::new(version),
            reached_ms: 0,
            has_failed: false,
            may_end: false,
            stale_ms,
            round_ms: None,
            reaches: BTreeMap::new(),
            series_count: 0,
            most_times: MAX_TIMES,
            state: RuleState::default(),
        }
    }

    /// What it has recorded past a new end is then withdrawn.
    #[must_use]
    pub fn with(mut self, version: Version) -> Self {
        if version.span != self.version.span {
            self.next_ms = self.next_ms.min(version.span.end).min(self.version.span.end);
            self.may_end = false;
        }
        Self { version: Arc::new(version), ..self }
    }

    /// Notes that a pass has come to `time_ms`. Returns how many times it has skipped.
    pub fn reach(&mut self, time_ms: i64) -> u64 {
        let last_ms = self.reached_ms.max(self.version.recorder.time_at(self.next_ms - 1));
        self.reached_ms = self.reached_ms.max(time_ms);
        ((time_ms - last_ms) / self.version.recorder.interval_ms - 1).max(0) as u64
    }

    pub fn has_ended(&self) -> bool {
        self.end_ms().is_some_and(|end_ms| end_ms < self.next_ms)
    }

    /// The time at which a version that is over ends its series.
    pub fn end_ms(&self) -> Option<i64> {
        (!self.version.is_current()).then(|| self.version.time_from(self.version.span.end))
    }

    /// The last time that it may evaluate.
    fn last_ms(&self) -> i64 {
        let end_ms = self.end_ms().filter(|_| !self.may_end);
        end_ms.map_or(self.reached_ms, |end_ms| self.reached_ms.min(end_ms - 1))
    }

    /// The first time that a pass has reached and that is not recorded.
    pub fn missing_ms(&self) -> Option<i64> {
        self.pending(self.next_ms)
    }

    /// The first time that is to be revised.
    pub fn stale_ms(&self) -> Option<i64> {
        self.pending(self.stale_ms)
    }

    /// The first time that a successor would have to revise.
    pub fn unrevised_ms(&self) -> Option<i64> {
        self.stale_ms().into_iter().chain(self.round_ms).min()
    }

    fn pending(&self, from_ms: i64) -> Option<i64> {
        let time_ms = (from_ms != NEVER)
            .then(|| self.version.time_from(from_ms.max(self.version.span.start)));
        time_ms.filter(|&own| own <= self.last_ms())
    }

    /// Notes a write. Times before `oldest_ms` stay as they are.
    pub fn touch(&mut self, signal: Signal, written: TimeRange, oldest_ms: i64) {
        let touched = self.reaches.get(&signal).map(|reach| reach.touched_by(written));
        if let Some(touched) = touched.filter(|own| own.end > oldest_ms) {
            self.stale_ms = self.stale_ms.min(touched.start.max(oldest_ms));
        }
    }

    /// Gives up the times before `oldest_ms`, and revises none whose input has partly expired.
    pub fn give_up_before(&mut self, oldest_ms: i64, floor_ms: i64) {
        let before_ms = self.reaches.values().map(|own| own.before_ms).max().unwrap_or(0);
        let whole_ms = if self.version.is_recursive { NEVER } else { floor_ms + before_ms };
        self.next_ms = self.next_ms.max(oldest_ms).max(floor_ms);
        self.stale_ms = self.stale_ms.max(oldest_ms).max(whole_ms);
    }

    /// The times of a pass: the last that it has reached, and those that need it from `from_ms` on.
    pub fn take_present(&mut self, from_ms: i64) -> Option<Grid> {
        let (step, last_ms) = (self.version.recorder.interval_ms, self.last_ms());
        let first_ms = self.missing_ms()?;
        let from_ms = from_ms.max(last_ms - (self.times_at_once() as i64 - 1) * step).min(last_ms);
        let from_ms = self.version.recorder.time_at(from_ms);
        // Each of a recursive rule's times builds on the one before.
        if self.version.is_recursive && first_ms < from_ms {
            return None;
        }
        let first_ms = self.take_stale(from_ms).map_or(first_ms, |own| own.min(first_ms));
        Some(self.times_from(first_ms.max(from_ms)))
    }

    /// The first time to revise, of those from `from_ms` on.
    fn take_stale(&mut self, from_ms: i64) -> Option<i64> {
        let stale_ms = self.stale_ms().unwrap_or(NEVER);
        if stale_ms >= from_ms {
            self.stale_ms = NEVER;
        }
        self.pending(stale_ms.max(from_ms))
    }

    /// Joins a round that revises the times from `revised_ms` on, and may also record the missing ones.
    pub fn join_round(&mut self, revised_ms: Option<i64>, backfills: bool) {
        let missing_ms = self.missing_ms().filter(|_| backfills);
        let from_ms = revised_ms.into_iter().chain(missing_ms).min();
        self.round_ms =
            from_ms.and_then(|own| self.take_stale(own)).into_iter().chain(missing_ms).min();
    }

    pub fn is_in_round(&self) -> bool {
        self.round_ms.is_some()
    }

    /// The next times of the round under way.
    pub fn take_past(&mut self) -> Option<Grid> {
        let first_ms = self.round_ms.take()?;
        let times = self.times_from(self.pending(first_ms)?);
        self.round_ms = self.pending(times.start + times.len as i64 * times.step);
        Some(times)
    }

    fn times_from(&self, start: i64) -> Grid {
        let step = self.version.recorder.interval_ms;
        Grid {
            start,
            step,
            len: self.times_at_once().min(((self.last_ms() - start) / step) as usize + 1),
        }
    }

    fn times_at_once(&self) -> usize {
        let most = if self.version.needs_instants() { 1 } else { self.most_times };
        (MAX_SAMPLES / self.series_count.max(1)).clamp(1, most)
    }

    /// How far before some times to seek the series that end in them.
    pub fn look_back_ms(&self) -> i64 {
        let interval_ms = self.version.recorder.interval_ms;
        if self.series_count == 0 { interval_ms.max(LOOKBACK_MS) } else { interval_ms }
    }

    pub fn note_reach(&mut self, signal: Signal, reach: Reach) {
        self.reaches.entry(signal).or_default().widen(reach);
    }

    /// Notes how many series the last of some times has, or why it has none.
    pub fn note_answer(&mut self, times: Grid, series_count: usize, error: Option<&Error>) {
        self.series_count = series_count;
        if times.len == self.most_times && error.is_none() {
            self.most_times = (2 * self.most_times).min(MAX_TIMES);
        }
        if last_of(times) + times.step > self.last_ms() {
            self.state.error = error.map(Error::to_string);
        }
    }

    /// Leaves all but the last of a pass's times to a round.
    pub fn keep_last(&mut self, times: Grid) -> Grid {
        (self.most_times, self.stale_ms) = (1, self.stale_ms.min(times.start));
        Grid { start: last_of(times), len: 1, ..times }
    }

    /// Has the round take these times again, half as many at once.
    pub fn halve(&mut self, times: Grid) {
        (self.most_times, self.round_ms) = (times.len / 2, Some(times.start));
    }

    /// Nothing more can be done for these times until their input changes.
    pub fn finish(&mut self, times: Grid) {
        if times.start < self.next_ms + times.step {
            self.next_ms = self.next_ms.max(last_of(times) + 1);
        }
    }

    /// These times are to be evaluated again, as are any that the round had left.
    pub fn fail(&mut self, times: Grid) {
        let rest_ms = self.round_ms.take().unwrap_or(NEVER);
        (self.stale_ms, self.has_failed) = (self.stale_ms.min(times.start).min(rest_ms), true);
    }
}
