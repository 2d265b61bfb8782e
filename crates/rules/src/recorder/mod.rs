//! Records one group's recording rules, and keeps their samples equal to what the rules give.
//!
//! There is one operation: `reconcile` some times of one version of a rule with what is stored.
//! A *pass* does that for the present at each of the group's times. Between passes, a *round* does
//! it for the times that were missed, or whose input has been written since (`watch`). So nothing
//! waits for senders or for other rules: a sample is recorded at once, and revised if need be.

mod checkpoint;
mod neighbours;
mod reconcile;
mod times;
mod track;
mod upgrade;
mod versions;
mod watch;
mod writes;

use std::{ops::Range, sync::Arc, time::Duration};

use foldhash::{HashMap, HashSet};
use metrics::{counter, histogram};
use tokio::time::{Instant, sleep, timeout};
use treering_core::{Error, Result};
use treering_eval::Grid;

pub use self::{
    checkpoint::{Checkpoint, RuleState, stream},
    versions::Spans,
};
use self::{
    reconcile::{LOOKBACK_MS, Reconciler, Revisions},
    track::Track,
    versions::{Version, edited_ms, versions},
    watch::{Noting, Pace, Reach, Watch},
    writes::Writes,
};
use crate::{Ruler, catalog::Stored, lines::to_json, rule::Rule};

/// A write revises the times that are at most this old: an hour, and some slack for clocks.
const REVISED_FOR_MS: i64 = 3_900_000;
/// Missed times are recorded for so many intervals longer.
const BACKFILLED_INTERVALS: i64 = 120;
/// A group looks for writes at each of its times, and at least this often.
const LONGEST_PERIOD_MS: i64 = 60_000;
/// A slower look does not hold up a pass.
const LOOK_TIMEOUT: Duration = Duration::from_secs(2);
/// The first and the longest wait before missed times are tried again.
const RETRY_MS: [i64; 2] = [250, 10_000];
/// A group that has nothing to do looks this often for an edit.
const WAKE_EVERY_MS: i64 = 1000;
/// After an outage, a group waits this long for those that it reads, which may be waiting for it.
const INPUTS_TIMEOUT_MS: i64 = 60_000;
/// So many of a node's groups query the past at once. Rules go before dashboards.
pub const ROUNDS_AT_ONCE: usize = 8;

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

/// The times that an outage has left in doubt, which alerts must not end on.
#[derive(Clone, Copy)]
struct Doubt {
    /// The group's time after which they begin.
    settled_ms: i64,
    /// When senders had had their chance and all times were recorded, if that is so.
    complete_ms: Option<i64>,
    /// Whether the round under way ends it.
    is_ending: bool,
}

struct Recording {
    ruler: Arc<Ruler>,
    stored: Arc<Stored>,
    /// In the order of evaluation.
    tracks: Vec<Track>,
    /// The last that was made.
    checkpoint: Checkpoint,
    is_checkpoint_stored: bool,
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
            doubt: settled_ms.map(|settled_ms| Doubt {
                settled_ms,
                complete_ms: None,
                is_ending: false,
            }),
            tracks: Vec::new(),
            is_checkpoint_stored: true,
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

    /// Evaluates the present, and with it the last few times if they need that. A rule sees what
    /// those before it gave, and only one that may read it waits for the store.
    async fn pass(&mut self) {
        let (started, now_ms) = (Instant::now(), self.ruler.now_millis());
        let (sample_ms, mut failed) = (self.sample_ms(now_ms), HashSet::default());
        _ = timeout(LOOK_TIMEOUT, self.look()).await;
        self.allow_ends(now_ms).await;
        self.give_up_old_times();
        let mut writes = Writes::new(&self.stored.key.tenant);
        let late_ms = now_ms + self.stored.group.interval_ms() / 2;
        let missed = self.tracks.iter_mut().map(|own| own.reach(sample_ms)).max().unwrap_or(0);
        counter!("treering_rule_group_times_missed_total").increment(missed);
        // Each time of a recursive rule builds on the one before, so rounds take them in order.
        let is_ring_behind = self.tracks.iter().any(|own| {
            own.version.is_recursive
                && !own.is_failing
                && own.missing_ms().is_some_and(|ms| ms < own.reached_ms)
        });
        for at in 0..self.tracks.len() {
            let (track, started) = (&mut self.tracks[at], Instant::now());
            let version = track.version.clone();
            track.may_end &=
                version.is_current() || !failed.contains(&version.metric) || track.has_ended();
            // Failures take time too. A round tries the rule again.
            let is_behind = is_ring_behind || track.missing_ms() < Some(track.reached_ms);
            if track.is_failing && self.ruler.now_millis() >= late_ms
                || version.is_recursive && is_behind
            {
                failed.insert(version.metric.clone());
                continue;
            }
            let Some(mut times) = track.take_present(sample_ms - self.pace.depth_ms(0)) else {
                continue;
            };
            if writes.is_full() || version.reads_any(&writes.metrics) {
                writes.store(&*self.ruler.config.sink, &mut self.tracks).await;
            }
            let mut answer = self.ask(at, times).await;
            if needs_dividing(&answer, times) {
                times = self.tracks[at].keep_last(times);
                answer = self.ask(at, times).await;
            }
            if !self.accept(at, times, answer, &mut writes) {
                failed.insert(version.metric.clone());
            }
            self.tracks[at].state.seconds = started.elapsed().as_secs_f32();
        }
        writes.store(&*self.ruler.config.sink, &mut self.tracks).await;
        let time_ms = self.stored.group.time_at(self.stored.key.id(), now_ms);
        if self.checkpoint.time_ms.replace(time_ms) != Some(time_ms) && self.has_rules() {
            let current = self.tracks.iter().filter(|own| own.version.is_current());
            counter!("treering_rule_evaluations_total").increment(current.clone().count() as u64);
            let failures = current.filter(|own| own.state.error.is_some()).count();
            counter!("treering_rule_failures_total").increment(failures as u64);
            histogram!("treering_rule_group_duration_seconds").record(started.elapsed());
        }
        (self.checkpoint.seconds, self.is_checkpoint_stored) =
            (started.elapsed().as_secs_f64(), false);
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

    /// Makes one query of a round. Returns false if there was none to make.
    async fn revise(&mut self) -> bool {
        // Rules that fail go last, and hold up no other's next round.
        let is_next = |own: &Track| own.is_in_round() && !own.is_failing;
        if !self.tracks.iter().any(is_next) {
            self.plan_round().await;
        }
        let ruler = self.ruler.clone();
        let failing = || self.tracks.iter().position(Track::is_in_round);
        let Some(mut at) = self.tracks.iter().position(is_next).or_else(failing) else {
            return false;
        };
        if self.tracks[at].version.is_recursive {
            let ring = self
                .tracks
                .iter()
                .enumerate()
                .filter(|own| is_next(own.1) && own.1.version.is_recursive);
            at = ring.min_by_key(|own| own.1.round_ms()).map_or(at, |own| own.0);
        }
        let wait_ms =
            self.next_pass_ms().saturating_sub(ruler.now_millis()).clamp(0, WAKE_EVERY_MS);
        let Ok(turn) = timeout(Duration::from_millis(wait_ms as u64), ruler.rounds.acquire()).await
        else {
            return true;
        };
        let Some(times) = self.tracks[at].take_past() else { return true };
        let answer = self.ask(at, times).await;
        drop(turn);
        if needs_dividing(&answer, times) {
            self.tracks[at].halve(times);
            return true;
        }
        let mut writes = Writes::new(&self.stored.key.tenant);
        self.accept(at, times, answer, &mut writes);
        writes.store(&*ruler.config.sink, &mut self.tracks).await;
        true
    }

    async fn plan_round(&mut self) {
        let doubted = self.settle().await;
        let now_ms = self.ruler.now_millis();
        if self.watch.due_ms <= now_ms {
            _ = self.look().await;
        }
        self.give_up_old_times();
        let is_stale = |stretch: &_| self.tracks.iter().any(|own| own.is_stale(stretch));
        let mut revised = self.pace.take_turns(now_ms, self.sample_ms(now_ms), is_stale);
        revised.extend(doubted);
        let (retry_ms, wait_ms) = self.retry;
        let is_retried = retry_ms <= now_ms && !self.tracks.iter().any(Track::is_in_round);
        if !self.tracks.iter().any(|own| own.is_failing) {
            self.retry = (0, RETRY_MS[0]);
        } else if is_retried {
            self.retry = (now_ms + wait_ms, (2 * wait_ms).min(RETRY_MS[1]));
        }
        let joining = self.tracks.iter_mut().filter(|own| is_retried || !own.is_failing);
        joining.for_each(|own| own.join_round(&revised));
    }

    /// Ends a doubt by one round after senders, and then the groups that this one reads, have
    /// caught up. Returns the times of samples that the next round must revise.
    async fn settle(&mut self) -> Option<Range<i64>> {
        self.note_progress();
        let (mut doubt, now_ms) = (self.doubt?, self.ruler.now_millis());
        let complete_ms = doubt.complete_ms?;
        // After a failure, the next pass shows whether it is worth trying again.
        let is_failing = self.tracks.iter().any(|own| own.is_failing && own.version.is_current());
        if doubt.is_ending && !is_failing {
            self.doubt = None;
            return None;
        }
        doubt.is_ending = !is_failing
            && (now_ms > complete_ms + INPUTS_TIMEOUT_MS
                || self.are_inputs_settled(complete_ms).await)
            && self.look().await.is_ok();
        self.doubt = Some(doubt);
        doubt.is_ending.then(|| self.sample_ms(doubt.settled_ms)..i64::MAX)
    }

    /// Works out the checkpoint's times.
    fn note_progress(&mut self) {
        let Some(time_ms) = self.checkpoint.time_ms else { return };
        let offset_ms = self.stored.group.query_offset_ms();
        let is_slow = self.checkpoint.seconds * 1e3 > self.stored.group.interval_ms() as f64;
        let missing = self.tracks.iter().filter(|own| !is_slow && own.version.is_current());
        let recorded_ms = missing
            .filter_map(Track::missing_ms)
            .map(|own| own + offset_ms - 1)
            .fold(time_ms, i64::min);
        let complete_ms = recorded_ms.min(self.ruler.watermark());
        if complete_ms < time_ms {
            let settled_ms = self.doubt.map_or(complete_ms, |own| own.settled_ms.min(complete_ms));
            self.doubt = Some(Doubt { settled_ms, complete_ms: None, is_ending: false });
        } else if let Some(doubt) = &mut self.doubt {
            doubt.complete_ms.get_or_insert(self.ruler.now_millis());
        }
        let settled_ms = Some(self.doubt.map_or(time_ms, |own| own.settled_ms));
        let before = (self.checkpoint.recorded_ms.replace(recorded_ms), self.checkpoint.settled_ms);
        self.checkpoint.settled_ms = settled_ms;
        let is_caught_up = recorded_ms == time_ms && before != (Some(time_ms), settled_ms);
        self.is_checkpoint_stored &= !is_caught_up;
    }

    /// Stores one after each pass, and once the group has caught up.
    async fn store_checkpoint(&mut self) {
        self.note_progress();
        if std::mem::replace(&mut self.is_checkpoint_stored, true) || !self.has_rules() {
            return;
        }
        let (ruler, Stored { key, group, changed_ms, .. }) = (&self.ruler, &*self.stored);
        let places = self
            .tracks
            .iter()
            .flat_map(|own| own.version.places.iter().map(|&place| (place, &own.state)));
        let (states, checkpoint) = (HashMap::from_iter(places), &mut self.checkpoint);
        let old = std::mem::take(&mut checkpoint.rules);
        for (place, (id, rule)) in group.rule_ids().into_iter().zip(&group.rules).enumerate() {
            if rule.record.is_empty() {
                continue;
            }
            let uncompiled =
                || RuleState { seconds: 0.0, error: Rule::new(key.language, group, rule).err() };
            let state = states.get(&place).map_or_else(uncompiled, |&own| own.clone());
            if let Some(error) =
                state.error.as_ref().filter(|_| old.get(&id).is_none_or(|own| own.error.is_none()))
            {
                tracing::warn!(tenant = %key.tenant, group = key.name, error, "a rule has begun to fail");
            }
            checkpoint.rules.insert(id, state);
        }
        checkpoint.next_ms =
            self.tracks.iter().map(|own| (own.version.recorder.id, own.next_ms)).collect();
        checkpoint.unrevised_ms = self.tracks.iter().filter_map(Track::unrevised_ms).min();
        checkpoint.changed_ms = *changed_ms;
        checkpoint.evaluator.clone_from(&ruler.config.address);
        // Dated first, so that a pause from here on cannot put it after a successor's.
        let date = ruler.config.host.time();
        let write = async {
            match ruler.is_own(key.id()).await? {
                true => stream(&self.stored).write(ruler, date, &to_json(checkpoint)).await,
                false => Ok(()),
            }
        };
        self.is_checkpoint_stored = write.await.is_ok();
    }

    async fn ask(&mut self, at: usize, times: Grid) -> Result<Revisions> {
        let (version, known) = (self.tracks[at].version.clone(), self.tracks[at].known());
        let answer = self.ruler.query(&self.stored.key.tenant, async move |ruler, query| {
            let (config, backend) = (&ruler.config, Noting::new(ruler.config.backend.clone()));
            let reconciler =
                Reconciler { config, backend: &backend, query: &query, version: &version };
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
                track.finish(times, !may_pass(&error), !may_pass(&error));
                !may_pass(&error)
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
