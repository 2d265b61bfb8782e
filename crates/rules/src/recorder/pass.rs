//! A pass: a group's rules at its present time.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use foldhash::HashSet;
use futures::future::join_all;
use metrics::{counter, histogram};
use tokio::time::{Instant, sleep, timeout};
use treering_eval::Grid;

use super::{
    Recording, evaluation::Basis, needs_dividing, period_ms, versions::Version, writes::Writes,
};
use crate::{alerts::Inputs, watermark::flows_behind};

/// A slower look does not hold up a pass.
pub const LOOK_TIMEOUT: Duration = Duration::from_secs(2);
pub const RULES_AT_ONCE: usize = 8;
const SHORTEST_WAIT_MS: i64 = 100;

/// The rules that are evaluated together next. None reads or records the metric of one before it.
#[derive(Default)]
pub struct Batch {
    pub rules: Vec<(usize, Grid)>,
    metrics: HashSet<String>,
}

impl Batch {
    pub fn admits(&self, version: &Version) -> bool {
        !self.is_full()
            && !self.metrics.contains(&version.metric)
            && !version.reads_any(&self.metrics)
    }

    pub fn is_full(&self) -> bool {
        self.rules.len() >= RULES_AT_ONCE
    }

    pub fn add(&mut self, at: usize, version: &Version, times: Grid) {
        self.rules.push((at, times));
        self.metrics.insert(version.metric.clone());
    }
}

struct Pass {
    batch: Batch,
    writes: Writes,
    /// The metrics of the rules that have failed.
    failed: HashSet<String>,
    /// The bucket confirms the map once, and again after each write that later rules must see.
    confirmed: Arc<OnceLock<u64>>,
}

impl Recording {
    /// Evaluates the present, and with it the last few times if they need that. A rule sees what
    /// those before it gave, and only one that may read it waits for the store.
    pub(super) async fn pass(&mut self) {
        let started = Instant::now();
        let now_ms = self.ruler.now_millis();
        let time_ms = self.stored.group.time_at(self.stored.key.id(), now_ms);
        let sample_ms = self.sample_ms(now_ms);
        _ = timeout(LOOK_TIMEOUT, self.look()).await;
        self.allow_ends(now_ms).await;
        self.give_up_old_times();
        let mut pass = Pass {
            batch: Default::default(),
            writes: self.begin_writes(),
            failed: Default::default(),
            confirmed: Default::default(),
        };
        let late_ms = now_ms + self.stored.group.interval_ms() / 2;
        let missed = self.tracks.iter_mut().map(|track| track.reach(sample_ms)).max().unwrap_or(0);
        counter!("treering_rule_group_times_missed_total").increment(missed);
        // Each time of a recursive rule builds on the one before, so rounds take them in order.
        let from_ms = sample_ms - self.pace.depth_ms(0);
        let (spent, others): (Vec<_>, Vec<_>) =
            (0..self.tracks.len()).partition(|&at| self.tracks[at].is_spent_at(from_ms));
        let is_ring_behind = others.iter().map(|&at| &self.tracks[at]).any(|track| {
            track.version.is_recursive
                && !track.is_failing
                && track.missing_ms().is_some_and(|ms| ms < track.reached_ms)
        });
        // These depend on no other, so they go together.
        for at in spent {
            if pass.batch.is_full() {
                self.evaluate_batch(&mut pass).await;
            }
            pass.batch.rules.extend(self.tracks[at].take_present(from_ms).map(|times| (at, times)));
        }
        for at in others {
            let version = self.tracks[at].version.clone();
            if !pass.batch.admits(&version) {
                self.evaluate_batch(&mut pass).await;
            }
            self.await_earlier_alerts(&version, time_ms, &mut pass).await;
            let track = &mut self.tracks[at];
            let failed = &mut pass.failed;
            track.may_end &=
                version.is_current() || !failed.contains(&version.metric) || track.has_ended();
            // Failures take time too. A round tries the rule again.
            let is_behind = is_ring_behind || track.missing_ms() < Some(track.reached_ms);
            if track.is_failing && self.ruler.now_millis() >= late_ms
                || version.is_recursive && is_behind
            {
                failed.extend(track.is_failing.then(|| version.metric.clone()));
                continue;
            }
            let Some(times) = track.take_present(from_ms) else { continue };
            if pass.writes.is_full() || version.reads_any(&pass.writes.metrics) {
                pass.writes.store(&*self.ruler.config.sink, &mut self.tracks).await;
                pass.confirmed = Arc::default();
            }
            pass.batch.add(at, &version, times);
        }
        self.evaluate_batch(&mut pass).await;
        pass.writes.store(&*self.ruler.config.sink, &mut self.tracks).await;
        self.checkpoint.begun = None;
        if self.checkpoint.time_ms.replace(time_ms) != Some(time_ms) && self.has_rules() {
            let current = self.tracks.iter().filter(|track| track.version.is_current());
            counter!("treering_rule_evaluations_total").increment(current.clone().count() as u64);
            let failures = current.filter(|track| track.state.error.is_some()).count();
            counter!("treering_rule_failures_total").increment(failures as u64);
            histogram!("treering_rule_group_duration_seconds").record(started.elapsed());
        }
        self.checkpoint.seconds = started.elapsed().as_secs_f64();
        self.is_checkpoint_stored = false;
    }

    /// Evaluates the rules only to learn what they read, so that a new evaluator's first look covers
    /// that. A loss that it noticed later would freeze the samples of its first pass.
    pub(super) async fn rehearse(&mut self) {
        let sample_ms = self.sample_ms(self.ruler.now_millis());
        let current = (0..self.tracks.len()).filter(|&at| self.tracks[at].version.is_current());
        for batch in Vec::from_iter(current).chunks(RULES_AT_ONCE) {
            let evaluate = |&at: &usize| {
                let recorder = self.tracks[at].version.recorder;
                let times =
                    Grid { start: recorder.time_at(sample_ms), step: recorder.interval_ms, len: 1 };
                self.evaluate(at, times, Basis::default())
            };
            let all = join_all(Vec::from_iter(batch.iter().map(evaluate))).await;
            batch.iter().zip(all).for_each(|(&at, found)| _ = self.note_reads(at, found));
        }
    }

    /// Alerts are evaluated elsewhere, and may themselves wait for the rules before them. If they are
    /// not done by the group's next time, or are held up by an outage, a revision has them later.
    async fn await_earlier_alerts(&mut self, version: &Version, time_ms: i64, pass: &mut Pass) {
        let Some((rule, &place)) = version.rule.as_ref().zip(version.places.first()) else {
            return;
        };
        let alerts = Arc::new(Inputs::earlier_alerts(&self.ruler, &self.stored, place, rule));
        let watermark = || {
            let tenants = rule.tenants(&self.stored.key.tenant);
            self.ruler.watermark(&flows_behind(&self.ruler, tenants))
        };
        if alerts.len() == 0 || self.doubt.is_some() || watermark() < time_ms {
            return;
        }
        self.evaluate_batch(pass).await;
        pass.writes.store(&*self.ruler.config.sink, &mut self.tracks).await;
        let done = self.tracks.iter().filter(|track| track.missing_ms().is_none());
        self.checkpoint.begun =
            Some((time_ms, done.map(|track| track.version.recorder.id).collect()));
        self.is_checkpoint_stored = false;
        pass.confirmed = Arc::default();
        self.store_checkpoint().await;
        let end_ms = time_ms + period_ms(&self.stored);
        while let now_ms = self.ruler.now_millis()
            && now_ms < end_ms
        {
            let alerts = alerts.clone();
            let read = move |ruler, query| alerts.progress(ruler, query);
            let progress = self.ruler.query(&self.stored.key.tenant, read).await;
            if !progress.is_ok_and(|progress| progress.recorded_ms < time_ms) {
                return;
            }
            sleep(Duration::from_millis(((now_ms - time_ms) / 4).max(SHORTEST_WAIT_MS) as u64))
                .await;
        }
    }

    async fn evaluate_batch(&mut self, pass: &mut Pass) {
        let rules = std::mem::take(&mut pass.batch).rules;
        let all = self.ask_all(&rules, &pass.confirmed, LOOK_TIMEOUT).await;
        for ((at, mut times), (mut answer, took)) in rules.into_iter().zip(all) {
            if needs_dividing(&answer, times) {
                times = self.tracks[at].keep_last(times);
                answer = self.ask(at, times).await;
            }
            if !self.accept(at, times, answer, &mut pass.writes) {
                pass.failed.insert(self.tracks[at].version.metric.clone());
            }
            self.tracks[at].state.seconds = took.as_secs_f32();
        }
    }
}
