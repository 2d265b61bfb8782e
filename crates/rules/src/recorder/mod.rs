//! Records one group's recording rules, and keeps their samples equal to what the rules give.
//!
//! There is one operation: `reconcile` some times of one version of a rule with what is stored.
//! A *pass* does that for the present at each of the group's times. Between passes, a *round* does
//! it for the times that were missed, or whose input has been written since (`watch`). So nothing
//! waits for senders or for other rules: a sample is recorded at once, and revised if need be.

mod backlog;
mod checkpoint;
mod doubt;
mod evaluation;
mod feeding;
mod former;
mod holes;
mod neighbours;
mod pass;
mod readers;
mod recheck;
mod reconcile;
mod removals;
mod ring;
mod round;
mod stand_in;
mod succession;
mod times;
mod track;
mod unstored;
mod upgrade;
mod versions;
mod watch;
mod writes;

use std::{
    ops::Range,
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed},
    time::Duration,
};

use foldhash::{HashMap, HashSet};
use futures::{FutureExt, future::join_all};
use itertools::Itertools;
use metrics::counter;
use tokio::time::{Instant, sleep, timeout};
use treering_core::{Error, Result, Signal, TimeRange, throttle::Flow};
use treering_eval::Grid;

pub use self::{
    checkpoint::{Checkpoint, RuleState, stream},
    readers::Readers,
    recheck::recheck,
    reconcile::LOOKBACK_MS,
    round::ROUNDS_AT_ONCE,
    stand_in::StandIn,
    succession::moved_starts,
    versions::{Beginning, Spans, Starts, recorders},
    watch::Noting,
};
use self::{
    doubt::Doubt,
    evaluation::{Basis, Evaluated, Evaluation},
    reconcile::{Revisions, last_of},
    removals::Removals,
    succession::{Predecessors, handed_over_ms},
    track::Track,
    versions::{Version, edited_ms, versions},
    watch::{Depth, Pace, Watch},
    writes::Writes,
};
use crate::{
    Ruler,
    catalog::Stored,
    watermark::{DistantFlows, flows_read},
};

/// Any write revises the times that are at most this old: an hour, and some slack for clocks.
const REVISED_FOR_MS: i64 = 3_900_000;
/// Older times are revised up to this age, where the databases show a write.
pub const WATCHED_FOR_MS: i64 = 24 * 3_600_000;
/// Missed times are recorded for so many intervals longer.
const BACKFILLED_INTERVALS: i64 = 120;
/// A group looks for writes at each of its times, and at least this often.
const LONGEST_PERIOD_MS: i64 = 60_000;
/// The first and the longest wait before missed times are tried again.
const RETRY_MS: [i64; 2] = [250, 10_000];
/// A group that has nothing to do looks this often for an edit.
const WAKE_EVERY_MS: i64 = 1000;

/// Whether the group needs [`follow`].
pub fn has_work(stored: &Stored) -> bool {
    let groups = stored.former.iter().map(|former| &former.group).chain([&stored.group]);
    groups.flat_map(|group| &group.rules).any(|rule| !rule.record.is_empty())
}

/// Records the group's rules until it is dropped.
pub async fn follow(ruler: Arc<Ruler>, stored: Arc<Stored>) {
    let mut recording = Recording::resume(ruler, stored).await;
    loop {
        recording.step().await;
    }
}

struct Recording {
    ruler: Arc<Ruler>,
    stored: Arc<Stored>,
    /// In the order of evaluation.
    tracks: Vec<Track>,
    /// The last that was made.
    checkpoint: Checkpoint,
    is_checkpoint_stored: bool,
    predecessors: Predecessors,
    watch: Watch,
    pace: Pace,
    doubt: Option<Doubt>,
    /// The senders that its rules read.
    flows: Vec<Flow>,
    flows_of_inputs: DistantFlows,
    /// Whether the recursive rules have had the last turn of the round under way.
    has_ring_run: bool,
    /// When missed times are next tried, and the wait after that.
    retry: (i64, i64),
    /// When former rules may next be rehearsed.
    rehearsal_ms: i64,
}

impl Recording {
    async fn resume(ruler: Arc<Ruler>, stored: Arc<Stored>) -> Self {
        let since_ms = ruler.now_millis() - backfilled_for_ms(&stored) - LOOKBACK_MS;
        let checkpoint = Checkpoint::recover(&ruler, &stored, since_ms).await;
        let stored = checkpoint.catch_up(&ruler, stored).await;
        let mut this = Self {
            pace: Pace::new(period_ms(&stored), ruler.now_millis()),
            doubt: Doubt::left_in(&checkpoint),
            flows: Vec::new(),
            flows_of_inputs: DistantFlows::default(),
            has_ring_run: false,
            tracks: Vec::new(),
            is_checkpoint_stored: true,
            predecessors: Predecessors::default(),
            watch: Watch::default(),
            retry: (0, RETRY_MS[0]),
            rehearsal_ms: 0,
            stored: stored.clone(),
            checkpoint,
            ruler,
        };
        this.watch.removals = Arc::new(Removals::new(this.checkpoint.noticed.clone()));
        this.watch.seen_distant = this.checkpoint.seen_distant.clone();
        this.replace(stored);
        for Track { version, verified, holes, .. } in &mut this.tracks {
            *verified = this.checkpoint.verified.remove(&version.recorder.id).unwrap_or_default();
            *holes = this.checkpoint.holes.remove(&version.recorder.id).unwrap_or_default();
        }
        let is_old = this.stored.created_ms < this.ruler.now_millis() - LOOKBACK_MS;
        if is_old || this.checkpoint.time_ms.is_some() {
            _ = timeout(pass::LOOK_TIMEOUT, this.rehearse()).await;
        }
        this
    }

    /// Follows an edit. A restored catalog may lack the rules that it ended.
    fn replace(&mut self, stored: Arc<Stored>) {
        let saved = &self.checkpoint;
        let now_ms = self.ruler.now_millis();
        let mut old = HashMap::from_iter(
            self.tracks.drain(..).map(|track| (track.version.recorder.id, track)),
        );
        let unended = saved.upgrade.unended.iter().map(|unended| unended.version(&stored));
        for version in unended.chain(versions(&stored, saved.upgrade.from_ms)) {
            self.tracks.push(match old.remove(&version.recorder.id) {
                Some(track) => track.with(version),
                None => {
                    // What a predecessor had yet to learn of was written after its last pass.
                    let last_ms = saved.time_ms.unwrap_or(now_ms) - stored.group.query_offset_ms();
                    let stale_ms =
                        saved.unrevised_ms.unwrap_or(i64::MAX).min(last_ms - REVISED_FOR_MS);
                    let is_unbegun = saved.changed_ms < version.replaced_ms
                        && (saved.is_found || now_ms - stored.created_ms < REVISED_FOR_MS);
                    let first_ms = match is_unbegun {
                        true => version.span.start,
                        false => last_ms - REVISED_FOR_MS - version.recorder.interval_ms,
                    };
                    let next_ms = saved.next_ms.get(&version.recorder.id).copied();
                    Track::new(version, next_ms.unwrap_or(first_ms), stale_ms)
                }
            });
        }
        let end_ms = edited_ms(&self.stored, stored.changed_ms);
        self.tracks.extend(old.into_values().map(|track| {
            let version = Version::clone(&track.version);
            let span = &track.version.span;
            let span = span.start.min(end_ms)..span.end.min(end_ms);
            track.with(Version { span, places: Vec::new(), ..version })
        }));
        // A former version ends its series no sooner than its namesakes give theirs.
        let current = self.tracks.iter().filter_map(|track| {
            Some((track.version.metric.clone(), *track.version.places.first()?))
        });
        let last_places = HashMap::from_iter(current);
        self.tracks.sort_by_cached_key(|Track { version, .. }| {
            (
                version.places.first().or(last_places.get(&version.metric)).copied(),
                !version.is_current(),
            )
        });
        let rules = self.tracks.iter().filter_map(|track| track.version.rule.as_deref());
        let flows = rules.clone().flat_map(|rule| flows_read(rule, &stored.key.tenant));
        self.flows = flows.unique().collect();
        self.flows_of_inputs = DistantFlows::default();
        self.watch.readers = rules.flat_map(readers::reader_ids).collect();
        if period_ms(&stored) != period_ms(&self.stored) {
            self.pace = Pace::new(period_ms(&stored), now_ms);
        }
        self.stored = stored;
    }

    fn sample_ms(&self, time_ms: i64) -> i64 {
        time_ms - self.stored.group.query_offset_ms()
    }

    /// Makes a pass if one is due, and then one query of a round, so that neither starves the other.
    async fn step(&mut self) {
        match self.ruler.catalog.get(&self.stored.key) {
            Some(current) if Arc::ptr_eq(&current, &self.stored) => {}
            Some(current) if current == self.stored => self.stored = current,
            Some(current) if current.created_ms == self.stored.created_ms => {
                let current = self.checkpoint.catch_up(&self.ruler, current).await;
                self.replace(current);
            }
            _ => {}
        }
        let mut is_busy = false;
        if self.ruler.writes_work() {
            if self.next_pass_ms() <= self.ruler.now_millis() {
                self.pass().await;
                self.store_checkpoint().await;
            }
            is_busy = self.revise().await;
            self.store_checkpoint().await;
        } else if self.next_pass_ms() <= self.ruler.now_millis() {
            counter!("treering_rule_group_waits_total").increment(1);
            return sleep(Duration::from_millis(WAKE_EVERY_MS as u64)).await;
        }
        if !is_busy {
            let retry_ms = self
                .tracks
                .iter()
                .any(|track| track.missing_ms().is_some())
                .then_some(self.retry.0);
            let wake_ms = self.next_pass_ms().min(retry_ms.unwrap_or(i64::MAX));
            let wait_ms = Some(wake_ms.saturating_sub(self.ruler.now_millis()))
                .filter(|&wait_ms| wait_ms > 0);
            sleep(Duration::from_millis(wait_ms.unwrap_or(RETRY_MS[0]).min(WAKE_EVERY_MS) as u64))
                .await;
        }
    }

    fn next_pass_ms(&self) -> i64 {
        let offset_ms = self.stored.group.query_offset_ms();
        let next =
            |track: &Track| track.version.recorder.time_from(track.reached_ms + 1) + offset_ms;
        // A rule that does not compile has no track, but has an error to show.
        let group = &self.stored.group;
        let id = self.stored.key.id();
        let last_ms = self.checkpoint.time_ms.unwrap_or(0).max(self.stored.changed_ms - 1);
        let for_group = self.has_rules().then(|| group.time_at(id, last_ms) + group.interval_ms());
        // Checkpoints go on, since they tell a successor which late writes have been seen.
        let for_retired = self.tracks.iter().any(|track| track.is_retired).then(|| {
            self.checkpoint.time_ms.unwrap_or(0) + group.interval_ms().max(LONGEST_PERIOD_MS)
        });
        let active = self.tracks.iter().filter(|track| !track.is_retired);
        active.map(next).chain(for_group).chain(for_retired).min().unwrap_or(i64::MAX)
    }

    fn has_rules(&self) -> bool {
        self.stored.group.rules.iter().any(|rule| !rule.record.is_empty())
    }

    /// Marks the times that writes may have changed. An evaluation that begins after this has them all.
    async fn look(&mut self) -> Result<()> {
        self.look_from(i64::MAX).await
    }

    /// Looks for changes to the rules' input, and learns what the input of the times from `first_ms` on has lost.
    async fn look_from(&mut self, first_ms: i64) -> Result<()> {
        let now_ms = self.ruler.now_millis();
        let interval_ms = self.stored.group.interval_ms();
        // What was written during an outage is as old as it was when the outage began.
        let oldest_ms = self.sample_ms(self.watch.looked_ms.unwrap_or(now_ms))
            - REVISED_FOR_MS.max(interval_ms);
        self.watch.due_ms = now_ms + LONGEST_PERIOD_MS + WAKE_EVERY_MS;
        let written = self.survey(oldest_ms.min(first_ms)..now_ms, Depth::Recent).await?;
        for track in &mut self.tracks {
            written
                .iter()
                .for_each(|&(signal, time)| track.touch(signal, time, oldest_ms..i64::MAX));
        }
        self.watch.looked_ms = Some(now_ms);
        Ok(())
    }

    /// Marks the times that writes may have changed, and that [`Self::look`] leaves out as too old.
    async fn look_at_distant_times(&mut self) -> Result<()> {
        let now_ms = self.ruler.now_millis();
        self.watch.distant_due_ms = now_ms + LONGEST_PERIOD_MS;
        let [start_ms, end_ms] =
            [WATCHED_FOR_MS, REVISED_FOR_MS].map(|age| self.sample_ms(now_ms) - age);
        // Before that, the catalog may have forgotten which rules came after one.
        let known_ms =
            self.sample_ms(self.stored.changed_ms.min(self.stored.remembered_ms(now_ms)));
        let first_ms = |Track { version, .. }: &Track| {
            let ordered_ms = if version.unseen.is_empty() { 0 } else { known_ms };
            version.rule.is_some().then(|| start_ms.max(version.span.start).max(ordered_ms))
        };
        let Some(oldest_ms) = self.tracks.iter().filter_map(first_ms).min() else { return Ok(()) };
        for (signal, time) in self.survey(oldest_ms.min(end_ms)..now_ms, Depth::Distant).await? {
            for track in &mut self.tracks {
                track.touch(signal, time, first_ms(track).unwrap_or(end_ms)..end_ms);
            }
        }
        Ok(())
    }

    /// Notes any new removal, and returns the times of the records that have been written.
    async fn survey(
        &mut self,
        times: Range<i64>,
        depth: Depth,
    ) -> Result<Vec<(Signal, TimeRange)>> {
        let noticed_ms = self.watch.removals.noticed.at_ms;
        let policy = self.watch.removals.policy.clone();
        let oldest_ms = self.sample_ms(times.end) - REVISED_FOR_MS;
        let tenant = &self.stored.key.tenant;
        let written = self.watch.look(&self.ruler, tenant, times, depth).await?;
        for track in &mut self.tracks {
            track.note_settings(tenant, [&policy, &self.watch.removals.policy], oldest_ms);
        }
        if self.watch.removals.noticed.at_ms != noticed_ms {
            self.tracks.iter_mut().for_each(|track| track.note_removal(oldest_ms));
        }
        Ok(written)
    }

    fn give_up_old_times(&mut self) {
        let now_ms = self.sample_ms(self.ruler.now_millis());
        let oldest_ms = now_ms - backfilled_for_ms(&self.stored);
        let floor_ms =
            self.watch.removals.floor_ms(&(self.stored.key.tenant.clone(), Signal::Metrics));
        let watched_ms = oldest_ms.min(now_ms - WATCHED_FOR_MS).max(floor_ms);
        for track in &mut self.tracks {
            track.forget_before(floor_ms);
            track.give_up_before(oldest_ms, watched_ms, now_ms);
        }
        for track in self.tracks.iter_mut().filter(|track| track.version.rule.is_some()) {
            let is_settled =
                track.unrevised_ms().is_none() && track.has_ended() && !track.holes.has_refused();
            let retired_ms = if is_settled { now_ms - REVISED_FOR_MS } else { oldest_ms };
            if !track.is_retired && track.end_ms().is_some_and(|end_ms| end_ms < retired_ms) {
                track.retire();
            }
        }
        let is_done = |track: &mut Track| match track.version.rule {
            Some(_) => track.is_retired && track.end_ms() < Some(watched_ms),
            None => track.has_ended(),
        };
        let done = HashSet::from_iter(
            self.tracks.extract_if(.., is_done).map(|track| track.version.recorder),
        );
        let stored = &self.stored;
        self.checkpoint
            .upgrade
            .unended
            .retain(|unended| !done.contains(&unended.version(stored).recorder));
    }

    fn begin_writes(&self) -> Writes {
        let key_scheme = self.ruler.config.sink.key_scheme();
        Writes::new(&self.stored.key.tenant, key_scheme, self.ruler.fence.load(Relaxed))
    }

    async fn ask(&mut self, at: usize, times: Grid) -> Result<Revisions> {
        self.ask_all(&[(at, times)], &Arc::default(), Duration::MAX).await.remove(0).0
    }

    /// Evaluates some times of several tracks at once, and tells how long each took.
    ///
    /// Records may go at any moment, so only a look after the queries can allow a recorded time to change.
    async fn ask_all(
        &mut self,
        asked: &[(usize, Grid)],
        confirmed: &Arc<OnceLock<u64>>,
        look_timeout: Duration,
    ) -> Vec<(Result<Revisions>, Duration)> {
        let started = Instant::now();
        let removals = self.watch.removals.clone();
        let basis = Basis { confirmed: confirmed.clone(), ..Basis::default() };
        let evaluate = |&(at, times): &(usize, Grid)| {
            self.evaluate(at, times, Basis { removals: Some(removals.clone()), ..basis.clone() })
                .map(move |found| (found, started.elapsed()))
        };
        let all = join_all(Vec::from_iter(asked.iter().map(evaluate))).await;
        let note = |(&(at, _), (found, took))| (self.note_reads(at, found), took);
        let mut answers = Vec::from_iter(asked.iter().zip(all).map(note));
        let changed_ms =
            answers.iter().flat_map(|answer| &answer.0).flat_map(|revisions| &revisions.changed_ms);
        let has_looked = match changed_ms.min().copied() {
            Some(first_ms) => timeout(look_timeout, self.look_from(first_ms)).await == Ok(Ok(())),
            None => false,
        };
        for (&(at, times), (answer, _)) in asked.iter().zip(&mut answers) {
            let is_allowed = |revisions| has_looked && self.has_whole_input(at, revisions);
            if answer
                .as_ref()
                .is_ok_and(|revisions| !revisions.changed_ms.is_empty() && !is_allowed(revisions))
            {
                let found = self.evaluate(at, times, basis.clone()).await;
                *answer = self.note_reads(at, found);
            }
            if let Ok(revisions) = answer {
                self.note_verified(at, times, revisions, &removals);
            }
        }
        answers
    }

    /// Notes that some times are right, unless records have gone since they were evaluated `before`.
    fn note_verified(&mut self, at: usize, times: Grid, revisions: &Revisions, before: &Removals) {
        if revisions.unread.is_none() && self.watch.removals.noticed.at_ms == before.noticed.at_ms {
            self.tracks[at].verify(times, &revisions.kept);
        }
    }

    /// Whether, by the last look, none of the times that some revisions change has lost input.
    fn has_whole_input(&self, at: usize, Revisions { inputs, changed_ms, .. }: &Revisions) -> bool {
        let Track { version, verified, .. } = &self.tracks[at];
        version.rule.as_ref().is_none_or(|rule| {
            let eroded =
                self.watch.removals.eroded(rule, inputs, verified, self.ruler.now_millis());
            !changed_ms.iter().any(|&time_ms| eroded.contains(time_ms))
        })
    }

    fn evaluate(
        &mut self,
        at: usize,
        times: Grid,
        basis: Basis,
    ) -> impl Future<Output = Result<Evaluated>> + use<> {
        let track @ Track { version, .. } = &self.tracks[at];
        let catalog = &self.ruler.catalog;
        let mut evaluation = Evaluation::new(track, times, basis);
        if times.start == version.recorder.first_ms {
            evaluation.predecessors = self.predecessors.of(catalog, &self.stored, version.recorder);
        }
        if track.end_ms().is_some_and(|end_ms| (times.start..=last_of(times)).contains(&end_ms)) {
            evaluation.handed_over_ms = handed_over_ms(catalog, &self.stored, version);
        }
        evaluation.run(self.ruler.clone(), self.stored.clone())
    }

    fn note_reads(&mut self, at: usize, found: Result<Evaluated>) -> Result<Revisions> {
        let Evaluated { revisions, reads } = found?;
        for read in reads {
            self.tracks[at].note_reach(read.source.1, read.reach);
            self.watch.note(read);
        }
        revisions
    }

    /// Returns false if the rule has failed for a passing reason.
    fn accept(
        &mut self,
        at: usize,
        times: Grid,
        answer: Result<Revisions>,
        writes: &mut Writes,
    ) -> bool {
        if self.tracks[at].version.is_recursive
            && answer.as_ref().is_ok_and(|revisions| !revisions.changed_ms.is_empty())
        {
            let changed = HashSet::from_iter([self.tracks[at].version.metric.clone()]);
            let ring =
                self.tracks.iter_mut().enumerate().filter(|(other_at, Track { version, .. })| {
                    *other_at == at || version.is_recursive && version.reads_any(&changed)
                });
            ring.for_each(|(other_at, track)| {
                track.revise_from(times.start + i64::from(other_at <= at))
            });
        }
        let track = &mut self.tracks[at];
        match answer {
            Ok(Revisions { series, series_count, fault, unread, is_deferred, .. }) => {
                let is_right = unread.is_none() && !is_deferred;
                track.note_answer(times, series_count, fault.as_ref());
                writes.add((at, track), (times, is_right), series);
                true
            }
            Err(error) => {
                track.note_answer(times, 0, Some(&error));
                // A query that is too slow holds back no alert, but is tried again in its turn.
                let is_final = !may_pass(&error) && !matches!(error, Error::Timeout(_));
                if is_final {
                    track.note_refused(times, error.to_string());
                }
                track.finish(times, !may_pass(&error), is_final);
                track.is_failing = !is_final;
                is_final
            }
        }
    }
}

fn period_ms(stored: &Stored) -> i64 {
    stored.group.interval_ms().min(LONGEST_PERIOD_MS)
}

fn backfilled_for_ms(stored: &Stored) -> i64 {
    REVISED_FOR_MS + BACKFILLED_INTERVALS * stored.group.interval_ms()
}

/// Whether a time that failed so is worth evaluating again.
fn may_pass(error: &Error) -> bool {
    error.is_transient() || matches!(error, Error::Corrupt(_))
}

/// Whether a query of fewer times may succeed.
fn needs_dividing(answer: &Result<Revisions>, times: Grid) -> bool {
    let error = answer.as_ref().map_or_else(Some, |revisions| revisions.unread.as_ref());
    times.len > 1 && error.is_some_and(|error| !may_pass(error))
}
