//! How far one version of a rule has been recorded, and which of its times to evaluate next.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use treering_core::{Error, Signal, Tenant, TimeRange, policy::Policy};
use treering_eval::Grid;

use super::{
    RuleState,
    backlog::Backlog,
    holes::Holes,
    reconcile::{Known, LOOKBACK_MS, last_of},
    times::Times,
    versions::Version,
    watch::Reach,
};
use crate::{
    health::{behind, is_overdue},
    settings,
};

/// One query evaluates at most so many times, and gives about so many samples.
const MAX_TIMES: usize = 300;
const MAX_SAMPLES: usize = 200_000;
/// A query goes on over a gap of so many times, rather than leave the rest to another.
const BRIDGED_TIMES: i64 = 4;

/// How far one version of a recording rule has got. All its times are those of samples.
pub struct Track {
    pub version: Arc<Version>,
    /// Every time before this has been recorded.
    pub next_ms: i64,
    /// The last time that a pass has reached.
    pub reached_ms: i64,
    /// Whether a version that is over may end its series.
    pub may_end: bool,
    /// Whether its last evaluation has to be made again.
    pub is_failing: bool,
    /// Whether it is long over. Passes then leave it out, and only late records have it evaluated.
    pub is_retired: bool,
    /// Whether it was over before this evaluator began, which has yet to learn what it reads.
    pub is_unrehearsed: bool,
    /// The times that may have changed since they were evaluated.
    stale: Times,
    /// The times that the round under way has yet to evaluate.
    round: Times,
    backlog: Backlog,
    pub holes: Holes,
    /// The times that were found or made right since the last deletion or repair.
    pub verified: Times,
    reaches: BTreeMap<Signal, Reach>,
    series_count: usize,
    /// Falls while queries of many times fail.
    most_times: usize,
    pub state: RuleState,
}

impl Track {
    /// A track that distrusts the times from `stale_ms` up to `next_ms`.
    pub fn new(version: Version, next_ms: i64, stale_ms: i64) -> Self {
        let first_ms = version.recorder.time_from(version.span.start);
        let mut this = Self {
            is_retired: false,
            is_unrehearsed: version.rule.is_some()
                && !version.is_current()
                && first_ms < stale_ms.min(version.span.end),
            next_ms: next_ms.clamp(version.span.start, version.span.end),
            reached_ms: version
                .recorder
                .time_at(next_ms.clamp(version.span.start, version.span.end) - 1),
            version: Arc::new(version),
            may_end: false,
            is_failing: false,
            stale: Times::default(),
            round: Times::default(),
            backlog: Backlog::default(),
            holes: Holes::default(),
            verified: Times::default(),
            reaches: BTreeMap::new(),
            series_count: 0,
            most_times: MAX_TIMES,
            state: RuleState::default(),
        };
        this.distrust(stale_ms..i64::MAX);
        this
    }

    /// What it has recorded past a new end is then withdrawn.
    #[must_use]
    pub fn with(mut self, version: Version) -> Self {
        if version.span != self.version.span {
            self.is_retired = false;
            self.next_ms = self.next_ms.min(version.span.end).min(self.version.span.end);
            self.reached_ms = self.reached_ms.min(self.next_ms - 1);
            self.may_end = false;
        }
        Self { version: Arc::new(version), ..self }
    }

    /// Notes that a pass has come to `millis`. Returns how many times it has skipped.
    pub fn reach(&mut self, millis: i64) -> u64 {
        if self.is_retired {
            return 0;
        }
        let time_ms = self.version.recorder.time_at(millis);
        let skipped = (time_ms - self.reached_ms) / self.version.recorder.interval_ms - 1;
        self.reached_ms = self.reached_ms.max(time_ms);
        skipped.max(0) as u64
    }

    /// The time at which a version that is over ends its series.
    pub fn end_ms(&self) -> Option<i64> {
        (!self.version.is_current()).then(|| self.version.recorder.time_from(self.version.span.end))
    }

    /// Keeps only the times of its span, and the one that ends its series.
    pub fn retire(&mut self) {
        let Some(end_ms) = self.end_ms() else { return };
        self.is_retired = true;
        self.may_end = true;
        self.reached_ms = end_ms;
        self.next_ms = self.next_ms.max(end_ms + 1);
        for times in [&mut self.stale, &mut self.round] {
            times.take(end_ms + 1..i64::MAX);
        }
        self.holes.note_stored(end_ms + 1..i64::MAX);
    }

    pub fn has_ended(&self) -> bool {
        self.is_spent_at(i64::MAX)
    }

    /// Whether it has ended its series before `millis`. From then on it reads no input, and only
    /// withdraws what an evaluator recorded that did not know of its end.
    pub fn is_spent_at(&self, millis: i64) -> bool {
        self.end_ms().is_some_and(|end_ms| end_ms < self.next_ms.min(millis))
    }

    /// The last time that it may evaluate.
    fn last_ms(&self) -> i64 {
        let end_ms = self.end_ms().filter(|_| !self.may_end);
        self.version
            .recorder
            .time_at(end_ms.map_or(self.reached_ms, |end_ms| self.reached_ms.min(end_ms - 1)))
    }

    pub fn last_time(&self) -> Grid {
        Grid { start: self.last_ms(), step: self.version.recorder.interval_ms, len: 1 }
    }

    /// The first time that a pass has reached and that is not recorded.
    pub fn missing_ms(&self) -> Option<i64> {
        Some(self.version.recorder.time_from(self.next_ms))
            .filter(|&missing_ms| missing_ms <= self.last_ms())
    }

    /// The first time that a successor would have to revise.
    pub fn unrevised_ms(&self) -> Option<i64> {
        self.stale.first().into_iter().chain(self.round.first()).map(|stretch| stretch.start).min()
    }

    /// The rule's state for a checkpoint, with an error if it is behind. `now_ms` is a time of samples.
    pub fn report(&mut self, now_ms: i64) -> RuleState {
        let mut waiting = self.stale.clone();
        waiting.extend(self.round.clone());
        self.backlog.update(waiting, now_ms);
        let interval_ms = self.version.recorder.interval_ms;
        let unrecorded = self
            .missing_ms()
            .filter(|first_ms| is_overdue(first_ms - interval_ms, interval_ms, now_ms))
            .map(|first_ms| behind("it has yet to record samples from", first_ms, now_ms));
        let unrevised = self
            .backlog
            .overdue_ms(now_ms)
            .map(|first_ms| behind("it has yet to revise samples from", first_ms, now_ms));
        let error = self.state.error.clone().or(unrecorded).or(unrevised);
        RuleState { error: error.or_else(|| self.holes.describe()), ..self.state }
    }

    pub fn is_stale(&self, within: &Range<i64>) -> bool {
        self.stale.overlaps(within)
    }

    /// Marks those of these times for revision that have been reached.
    pub fn distrust(&mut self, times: Range<i64>) {
        let version = &self.version;
        let start = version.recorder.time_from(times.start.max(version.span.start));
        self.stale.add(start..version.recorder.time_at(self.reached_ms.min(times.end - 1)) + 1);
    }

    /// Has the round under way take all times from `millis` on, which build on one that has changed.
    pub fn revise_from(&mut self, millis: i64) {
        let end_ms = self.end_ms().map_or(i64::MAX, |end_ms| end_ms + 1);
        if millis < end_ms {
            self.distrust(millis..end_ms);
            self.round.extend(self.stale.take(millis..end_ms.min(self.last_ms() + 1)));
        }
    }

    /// Notes a write. Only the times `within` a stretch are revised.
    pub fn touch(&mut self, signal: Signal, written: TimeRange, within: Range<i64>) {
        if self.is_unrehearsed && written.start.millis() < within.end.min(self.version.span.end) {
            self.distrust(within);
        } else if let Some(touched) =
            self.reaches.get(&signal).map(|reach| reach.touched_by(written))
        {
            self.distrust(touched.start.max(within.start)..touched.end.min(within.end));
        }
    }

    /// Notes a deletion or a repair. The times that it has left alone are verified before a late record
    /// can make that impossible.
    pub fn note_removal(&mut self, oldest_ms: i64) {
        self.verified = Times::default();
        self.distrust(oldest_ms..i64::MAX);
    }

    /// Notes a change from one policy to another. It may have evaluated some times before it knew of that.
    pub fn note_settings(&mut self, tenant: &Tenant, [old, new]: [&Policy; 2], oldest_ms: i64) {
        let rule = self.version.rule.as_deref();
        if let Some(change) = rule.and_then(|rule| settings::first_change((rule, tenant), old, new))
        {
            self.distrust((change.millis() - self.version.offset_ms).max(oldest_ms)..i64::MAX);
        }
    }

    /// Notes that some times are what the rule gives, but for those that were `kept`.
    pub fn verify(&mut self, times: Grid, kept: &Times) {
        let mut right = Times::default();
        right.add(stretch_of(times));
        right.remove(kept);
        self.verified.extend(right);
    }

    /// The times before this are past retention, so nobody misses them.
    pub fn forget_before(&mut self, floor_ms: i64) {
        self.next_ms = self.next_ms.max(floor_ms);
        self.holes.note_stored(i64::MIN..floor_ms);
    }

    pub fn give_up_before(&mut self, backfilled_ms: i64, revised_ms: i64, now_ms: i64) {
        let Version { recorder, span, .. } = &*self.version;
        let missed = recorder.time_from(self.next_ms)..backfilled_ms.min(span.end);
        self.holes.abandon(missed, revised_ms, now_ms);
        self.next_ms = self.next_ms.max(backfilled_ms);
        for times in [&mut self.stale, &mut self.round, &mut self.verified] {
            times.take(i64::MIN..revised_ms);
        }
    }

    /// The times of a pass: the last that it has reached, and those that need it from `from_ms` on.
    pub fn take_present(&mut self, from_ms: i64) -> Option<Grid> {
        let step = self.version.recorder.interval_ms;
        let last_ms = self.last_ms();
        let missing_ms = self.missing_ms()?;
        let most = self.times_at_once(from_ms) as i64;
        let from_ms = from_ms.clamp(last_ms - (most - 1) * step, last_ms);
        let stale = self.stale.take(from_ms..last_ms + 1).first();
        let start = self.version.recorder.time_from(
            stale.map_or(missing_ms, |stretch| stretch.start.min(missing_ms)).max(from_ms),
        );
        Some(Grid { start, step, len: ((last_ms - start) / step) as usize + 1 })
    }

    /// Joins a round that revises some stretches, and records the missing times.
    pub fn join_round(&mut self, revised: &[Range<i64>]) {
        let end_ms = self.last_ms() + 1;
        let missing = self.missing_ms().map(|missing_ms| missing_ms..end_ms);
        // A recursive rule would revise the later times of a stretch in vain before the earlier ones.
        let whole = |stretch: &Range<i64>| match self.version.is_recursive {
            true => self.stale.start_around(stretch.start)..stretch.end,
            false => stretch.clone(),
        };
        for stretch in Vec::from_iter(revised.iter().map(whole)).iter().chain(&missing) {
            self.round.extend(self.stale.take(stretch.start..stretch.end.min(end_ms)));
        }
        self.round.add(missing.unwrap_or_default());
    }

    /// Has the round take the stale times from `from_ms` on. Returns those that it did not have.
    pub fn add_stale_to_round(&mut self, from_ms: i64) -> Times {
        let from_ms = self.version.recorder.time_from(from_ms);
        let mut added = self.stale.take(from_ms..self.last_ms() + 1);
        added.remove(&self.round);
        self.round.extend(added.clone());
        added
    }

    /// The next time that the round under way has for it.
    pub fn round_ms(&self) -> Option<i64> {
        self.round.first().map(|stretch| stretch.start)
    }

    pub fn is_in_round(&self) -> bool {
        self.round_ms().is_some()
    }

    /// The next times of the round under way.
    pub fn take_past(&mut self) -> Option<Grid> {
        self.take_past_up_to(usize::MAX)
    }

    pub fn take_past_up_to(&mut self, most_times: usize) -> Option<Grid> {
        let step = self.version.recorder.interval_ms;
        let start = self.version.recorder.time_from(self.round.first()?.start);
        let most_times = self.times_at_once(start).min(most_times);
        let limit_ms = (self.last_ms() + 1).min(start + most_times as i64 * step);
        let mut end_ms = start;
        while let Some(next) = self
            .round
            .first()
            .filter(|stretch| stretch.start < limit_ms.min(end_ms + BRIDGED_TIMES * step))
        {
            end_ms = next.end.min(limit_ms);
            self.round.take(i64::MIN..end_ms);
        }
        if start > self.last_ms() {
            self.stale.extend(std::mem::take(&mut self.round));
        }
        (start < end_ms).then(|| Grid {
            start,
            step,
            len: ((end_ms - 1 - start) / step) as usize + 1,
        })
    }

    fn times_at_once(&self, from_ms: i64) -> usize {
        let needs_instants = self.version.needs_instants() && !self.is_spent_at(from_ms);
        let most = if needs_instants { 1 } else { self.most_times };
        (MAX_SAMPLES / self.series_count.max(1)).clamp(1, most)
    }

    pub fn known(&self) -> Known {
        let interval_ms = self.version.recorder.interval_ms;
        let look_back_ms =
            if self.series_count == 0 { interval_ms.max(LOOKBACK_MS) } else { interval_ms };
        Known { look_back_ms, next_ms: self.next_ms }
    }

    /// How long before each of its times it has been seen to read a signal.
    pub fn reach_back_ms(&self, signal: Signal) -> i64 {
        self.reaches.get(&signal).map_or(0, |reach| reach.before_ms)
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
        // A recursive rule does not come to the present while an earlier time fails.
        if last_of(times) == self.last_ms()
            || self.version.is_recursive && times.start >= self.next_ms
        {
            self.state.error = error.map(Error::to_string);
        }
    }

    /// Notes that the query or the samples of some times were refused, and not for a passing reason.
    pub fn note_refused(&mut self, times: Grid, cause: String) {
        let is_present = last_of(times) == self.last_ms();
        self.holes.note_refused(stretch_of(times), cause, is_present);
    }

    /// Notes that some times have all their samples. Once the present has, refused times may too.
    pub fn note_stored(&mut self, times: Grid) {
        self.holes.note_stored(stretch_of(times));
        let last_ms = last_of(times);
        if last_ms == self.last_ms() {
            for refused in self.holes.take_turn(last_ms..last_ms + times.step).stretches() {
                self.distrust(refused.clone());
            }
        }
    }

    /// Leaves all but the last of a pass's times to a round.
    pub fn keep_last(&mut self, times: Grid) -> Grid {
        self.most_times = 1;
        self.distrust(times.start..last_of(times));
        Grid { start: last_of(times), len: 1, ..times }
    }

    /// Has the round take these times again, half as many at once.
    pub fn halve(&mut self, times: Grid) {
        self.most_times = times.len / 2;
        self.put_back(times);
    }

    /// Has the round take these times again.
    pub fn put_back(&mut self, times: Grid) {
        self.round.add(times.start..last_of(times) + 1);
    }

    /// Notes whether some times now have samples, and whether those need a revision even if nothing
    /// more is written. After a failure, the rest of its round waits too.
    pub fn finish(&mut self, times: Grid, is_recorded: bool, is_right: bool) {
        if is_recorded && times.start < self.next_ms + times.step {
            self.next_ms = self.next_ms.max(last_of(times) + 1);
        }
        self.is_failing = !is_recorded;
        match is_right {
            true => self.backlog.note_revised(stretch_of(times)),
            false => self.distrust(times.start..last_of(times) + 1),
        }
        while let Some(rest) = self.round.first().filter(|_| !is_recorded) {
            self.round.take(rest.clone());
            self.distrust(rest);
        }
    }
}

/// From the first of some times up to the one after them.
fn stretch_of(times: Grid) -> Range<i64> {
    times.start..last_of(times) + times.step
}
