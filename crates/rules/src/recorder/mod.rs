//! Records one group's recording rules, and keeps their samples equal to what the rules give.
//!
//! There is one operation: `reconcile` some times of one version of a rule with what is stored.
//! A *pass* does that for the present at each of the group's times. Between passes, a *round* does
//! it for the times that were missed, or whose input has been written since (`watch`). So nothing
//! waits for senders or for other rules: a sample is recorded at once, and revised if need be.

mod checkpoint;
mod doubt;
mod neighbours;
mod pass;
mod reconcile;
mod round;
mod succession;
mod times;
mod track;
mod upgrade;
mod versions;
mod watch;
mod writes;

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use foldhash::{HashMap, HashSet};
use metrics::counter;
use tokio::time::sleep;
use treering_core::{Error, Result};
use treering_eval::Grid;

pub use self::{
    checkpoint::{Checkpoint, RuleState, stream},
    round::ROUNDS_AT_ONCE,
    succession::moved_starts,
    versions::{Spans, Starts},
};
use self::{
    doubt::Doubt,
    reconcile::{LOOKBACK_MS, Reconciler, Revisions},
    succession::Predecessors,
    track::Track,
    versions::{Version, edited_ms, versions},
    watch::{Noting, Pace, Reach, Watch},
    writes::Writes,
};
use crate::{Ruler, catalog::Stored};

/// A write revises the times that are at most this old: an hour, and some slack for clocks.
const REVISED_FOR_MS: i64 = 3_900_000;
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
    /// When missed times are next tried, and the wait after that.
    retry: (i64, i64),
}

impl Recording {
    async fn resume(ruler: Arc<Ruler>, stored: Arc<Stored>) -> Self {
        let since_ms = ruler.now_millis() - backfilled_for_ms(&stored) - LOOKBACK_MS;
        let checkpoint = Checkpoint::recover(&ruler, &stored, since_ms).await;
        let settled_ms =
            checkpoint.settled_ms.filter(|_| checkpoint.settled_ms < checkpoint.time_ms);
        let mut this = Self {
            pace: Pace::new(period_ms(&stored), ruler.now_millis()),
            doubt: settled_ms.map(Doubt::after),
            tracks: Vec::new(),
            is_checkpoint_stored: true,
            predecessors: Predecessors::default(),
            watch: Watch::default(),
            retry: (0, RETRY_MS[0]),
            stored: stored.clone(),
            checkpoint,
            ruler,
        };
        this.replace(stored);
        this
    }

    /// Follows an edit. The catalog may have had no room for the rules that it ended.
    fn replace(&mut self, stored: Arc<Stored>) {
        let (saved, now_ms) = (&self.checkpoint, self.ruler.now_millis());
        let mut old =
            HashMap::from_iter(self.tracks.drain(..).map(|own| (own.version.recorder.id, own)));
        let unended = saved.upgrade.unended.iter().map(|own| own.version(&stored));
        for version in unended.chain(versions(&stored, saved.upgrade.from_ms)) {
            self.tracks.push(match old.remove(&version.recorder.id) {
                Some(track) => track.with(version),
                None => {
                    // What a predecessor had yet to learn of was written after its last pass.
                    let last_ms = saved.time_ms.unwrap_or(now_ms) - stored.group.query_offset_ms();
                    let stale_ms =
                        saved.unrevised_ms.unwrap_or(i64::MAX).min(last_ms - REVISED_FOR_MS);
                    let first_ms = last_ms - REVISED_FOR_MS - version.recorder.interval_ms;
                    let next_ms = saved.next_ms.get(&version.recorder.id).copied();
                    Track::new(version, next_ms.unwrap_or(first_ms), stale_ms)
                }
            });
        }
        let end_ms = edited_ms(&self.stored, stored.changed_ms);
        self.tracks.extend(old.into_values().map(|track| {
            let (version, span) = (Version::clone(&track.version), &track.version.span);
            let span = span.start.min(end_ms)..span.end.min(end_ms);
            track.with(Version { span, places: Vec::new(), ..version })
        }));
        // A former version ends its series no sooner than its namesakes give theirs.
        let current = self
            .tracks
            .iter()
            .filter_map(|own| Some((own.version.metric.clone(), *own.version.places.first()?)));
        let last_places = HashMap::from_iter(current);
        self.tracks.sort_by_cached_key(|Track { version, .. }| {
            (
                version.places.first().or(last_places.get(&version.metric)).copied(),
                !version.is_current(),
            )
        });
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
            Some(current) if current.created_ms == self.stored.created_ms => self.replace(current),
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
            let retry_ms =
                self.tracks.iter().any(|own| own.missing_ms().is_some()).then_some(self.retry.0);
            let wake_ms = self.next_pass_ms().min(retry_ms.unwrap_or(i64::MAX));
            let wait_ms =
                Some(wake_ms.saturating_sub(self.ruler.now_millis())).filter(|&own| own > 0);
            sleep(Duration::from_millis(wait_ms.unwrap_or(RETRY_MS[0]).min(WAKE_EVERY_MS) as u64))
                .await;
        }
    }

    fn next_pass_ms(&self) -> i64 {
        let offset_ms = self.stored.group.query_offset_ms();
        let next = |own: &Track| own.version.recorder.time_from(own.reached_ms + 1) + offset_ms;
        // A rule that does not compile has no track, but has an error to show.
        let (group, id) = (&self.stored.group, self.stored.key.id());
        let last_ms = self.checkpoint.time_ms.unwrap_or(0).max(self.stored.changed_ms - 1);
        let own = self.has_rules().then(|| group.time_at(id, last_ms) + group.interval_ms());
        self.tracks.iter().map(next).chain(own).min().unwrap_or(i64::MAX)
    }

    fn has_rules(&self) -> bool {
        self.stored.group.rules.iter().any(|rule| !rule.record.is_empty())
    }

    /// Marks the times that writes may have changed. An evaluation that begins after this has them all.
    async fn look(&mut self) -> Result<()> {
        let now_ms = self.ruler.now_millis();
        let interval_ms = self.stored.group.interval_ms();
        // What was written during an outage is as old as it was when the outage began.
        let oldest_ms = self.sample_ms(self.watch.looked_ms.unwrap_or(now_ms))
            - REVISED_FOR_MS.max(interval_ms);
        self.watch.due_ms = now_ms + LONGEST_PERIOD_MS + WAKE_EVERY_MS;
        let written =
            self.watch.look(&self.ruler, &self.stored.key.tenant, oldest_ms..now_ms).await?;
        for track in &mut self.tracks {
            written.iter().for_each(|&(signal, time)| track.touch(signal, time, oldest_ms));
        }
        self.watch.looked_ms = Some(now_ms);
        Ok(())
    }

    fn give_up_old_times(&mut self) {
        let now_ms = self.sample_ms(self.ruler.now_millis());
        let oldest_ms = now_ms - backfilled_for_ms(&self.stored);
        self.tracks.iter_mut().for_each(|own| own.give_up_before(oldest_ms, self.watch.floor_ms));
        let is_done = |own: &mut Track| match own.version.rule {
            Some(_) => own.end_ms().is_some_and(|end_ms| {
                end_ms < oldest_ms
                    || end_ms < now_ms - REVISED_FOR_MS
                        && own.unrevised_ms().is_none()
                        && own.has_ended()
            }),
            None => own.has_ended(),
        };
        let done =
            HashSet::from_iter(self.tracks.extract_if(.., is_done).map(|own| own.version.recorder));
        let stored = &self.stored;
        self.checkpoint.upgrade.unended.retain(|own| !done.contains(&own.version(stored).recorder));
    }

    fn begin_writes(&self) -> Writes {
        Writes::new(&self.stored.key.tenant, self.ruler.fence.load(Relaxed))
    }

    async fn ask(&mut self, at: usize, times: Grid) -> Result<Revisions> {
        let (version, known) = (self.tracks[at].version.clone(), self.tracks[at].known());
        let predecessors = match times.start == version.recorder.first_ms {
            true => self.predecessors.of(&self.ruler.catalog, &self.stored, version.recorder),
            false => Vec::new(),
        };
        let answer = self.ruler.query(&self.stored.key.tenant, async move |ruler, query| {
            let (config, backend) = (&ruler.config, Noting::new(ruler.config.backend.clone()));
            let reconciler = Reconciler {
                config,
                backend: &backend,
                query: &query,
                version: &version,
                predecessors: &predecessors,
            };
            let revisions = reconciler.reconcile(times, known).await;
            Ok((revisions, backend.into_scopes(), query.stats().margin_nanos))
        });
        counter!("treering_rule_times_evaluated_total").increment(times.len as u64);
        let (revisions, scopes, margin_nanos) = answer.await?;
        for scope in scopes {
            let reach = Reach::of(scope.time.widened(margin_nanos), times);
            self.watch.note(scope.signal, &scope.keys, reach);
            self.tracks[at].note_reach(scope.signal, reach);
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
        let track = &mut self.tracks[at];
        match answer {
            Ok(Revisions { series, series_count, fault, unread }) => {
                let is_right = unread.is_none();
                track.note_answer(times, series_count, fault.as_ref());
                writes.add((at, track), (times, is_right), series);
                true
            }
            Err(error) => {
                track.note_answer(times, 0, Some(&error));
                // A query that is too slow holds back no alert, but is tried again in its turn.
                let is_final = !may_pass(&error) && !matches!(error, Error::Timeout(_));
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
    let error = answer.as_ref().map_or_else(Some, |own| own.unread.as_ref());
    times.len > 1 && error.is_some_and(|error| !may_pass(error))
}
