//! One group on its evaluator: its state, and the queries and writes that every step needs.

mod arrears;
mod endings;
mod heirs;
mod inheritance;
mod pass;
mod producers;
mod recorded;
mod retirement;
mod senders;
mod unstored;

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tokio::time::{Instant, sleep, timeout_at};
use treering_core::{Error, Query, Result, Timestamp};

use self::{arrears::Arrears, producers::Producers, senders::Senders};
use crate::{
    Ruler,
    alert::{self, Alerts},
    announcer::{Absent, Announcer},
    catalog::Stored,
    checkpoint::{self, Checkpoint},
    notifier::Source,
    outage::{Outages, SHORTEST_MS},
    rule::{Found, Rule},
};

const RETRY_WAITS: [Duration; 3] =
    [Duration::from_millis(250), Duration::from_secs(1), Duration::from_secs(4)];
/// A missing file looks like a passing failure. A checkpoint that lies in one is sought this long.
const SEEK_CHECKPOINT_MS: i64 = 20_000;
/// Stored alerts must not lapse while slow queries ask which of them have ended.
const SEEK_ENDED_FOR: Duration = Duration::from_secs(10);

/// How often a query that fails for a passing reason is tried again.
#[derive(Clone, Copy, PartialEq)]
enum Patience {
    /// Never, as when another rule has just used up the group's.
    Spent,
    /// After each of [`RETRY_WAITS`].
    Brief,
    /// After those and then the last of them again, but not past this time.
    Until(i64),
}

pub struct Evaluator {
    ruler: Arc<Ruler>,
    announcer: Arc<Announcer>,
    id: u64,
    pub stored: Arc<Stored>,
    /// Each with its id. A rule that another version took may not compile in this one.
    rules: Vec<(u64, Result<Arc<Rule>, String>)>,
    /// As of the last time whose samples are all stored.
    pub state: Checkpoint,
    /// While that lags: the alerts at a later time, as far as they could be told.
    preview: Option<(i64, BTreeMap<u64, Arc<Alerts>>)>,
    arrears: Arrears,
    senders: Senders,
    producers: Producers,
    /// Of this group's own writes.
    outages: parking_lot::Mutex<Outages>,
    /// When the first began, of those that have failed since one worked.
    failing_since: parking_lot::Mutex<Option<i64>>,
    /// Its part of [`Ruler::alert_bytes`].
    alert_bytes: usize,
    checkpointed_at: Timestamp,
    /// Up to then, other evaluators may have sent alerts.
    resumed_ms: i64,
    /// The [`Stored::changed_ms`] up to which those have been sought for former rules.
    recalled_ms: Option<i64>,
    /// Whether a time was due since the checkpoint, and Alertmanagers have yet to be asked what they heard.
    may_have_strays: bool,
    /// When to look again whether removed rules can be ended.
    retire_at: i64,
    cede_at: i64,
    resolve_at: i64,
    /// Since when that has waited for groups which are behind, although writes work.
    heirs_late_since: Option<i64>,
}

impl Evaluator {
    /// Goes on from the group's newest checkpoint, or from as much of it as can be read.
    pub async fn resume(
        ruler: &Arc<Ruler>,
        announcer: Arc<Announcer>,
        stored: Arc<Stored>,
    ) -> Result<Self> {
        let now = ruler.now_millis();
        let mut this = Self {
            ruler: ruler.clone(),
            announcer,
            id: stored.key.id(),
            rules: compile(&stored),
            state: Checkpoint::default(),
            preview: None,
            arrears: Arrears::default(),
            senders: Senders::default(),
            outages: Default::default(),
            failing_since: Default::default(),
            alert_bytes: 0,
            checkpointed_at: Timestamp::MIN,
            resumed_ms: now,
            recalled_ms: None,
            may_have_strays: false,
            retire_at: 0,
            cede_at: 0,
            resolve_at: 0,
            producers: Producers::default(),
            heirs_late_since: None,
            stored,
        };
        let state = this.stored_state(now).await?;
        this.recalled_ms = state.changed_ms;
        this.may_have_strays = state.time_ms.unwrap_or(this.stored.created_ms) < this.time_at(now);
        this.commit(state);
        this.follow_twins();
        this.close_ledgers();
        this.suspect_outage(now).await?;
        this.announce_stored(now).await?;
        Ok(this)
    }

    async fn stored_state(&self, now: i64) -> Result<Checkpoint> {
        let (stored, patience) = (self.stored.clone(), Patience::Until(now + SEEK_CHECKPOINT_MS));
        let head = self.retrying(patience, move |ruler, query| {
            let stored = stored.clone();
            async move { Checkpoint::newest(&*ruler.config.backend, &query, &stored, now).await }
        });
        let mut head = self.unless_lost(head.await?)?.flatten().unwrap_or_default();
        if head.overflow_bytes() == 0 {
            return Ok(head);
        }
        let (stored, state) = (self.stored.clone(), head.clone());
        let patience = Patience::Until(self.ruler.now_millis() + SEEK_CHECKPOINT_MS);
        let whole = self.retrying(patience, move |ruler, query| {
            let (stored, mut state) = (stored.clone(), state.clone());
            async move {
                state.read_overflow(&*ruler.config.backend, &query, &stored).await.map(|()| state)
            }
        });
        head.rules.clear();
        Ok(self.unless_lost(whole.await?)?.unwrap_or(head))
    }

    fn unless_lost<T>(&self, read: Result<T>) -> Result<Option<T>> {
        match read {
            Err(error @ (Error::Corrupt(_) | Error::Stale(_) | Error::Limit(_))) => {
                tracing::warn!(%error, group = self.stored.key.name, "a group has lost its alerts");
                Ok(None)
            }
            read => read.map(Some),
        }
    }

    async fn announce_stored(&self, now: i64) -> Result<()> {
        let Some(time) = self.state.time_ms else { return Ok(()) };
        let exprs: BTreeMap<_, _> = self.compiled().map(|(id, rule)| (id, &rule.expr)).collect();
        let deadline = Instant::now() + SEEK_ENDED_FOR;
        for (&id, state) in &self.state.rules {
            let expr = exprs.get(&id).map(|&expr| expr.clone());
            let (is_removed, source) = (expr.is_none(), self.source(expr.unwrap_or_default()));
            if state.is_silent || now >= time + source.lapse_ms() {
                continue;
            }
            let mut alerts = state.alerts.clone();
            Arc::make_mut(&mut alerts).retain(|_, alert| !alert.is_told_ended);
            if (is_removed || self.time_at(now) > time) && Instant::now() < deadline {
                let ended = timeout_at(deadline, self.ended_since(state)).await;
                let ended = ended.ok().transpose()?.unwrap_or_default();
                Arc::make_mut(&mut alerts).retain(|labels, _| !ended.contains(labels));
            }
            if is_removed {
                let ceded = self.fired_by_others(state, self.removed_ms(state)).await?;
                Arc::make_mut(&mut alerts).retain(|labels, _| !alert::is_among(labels, &ceded));
            }
            self.announcer.update(id, source, &alerts, time, Absent::Unknown);
        }
        Ok(())
    }

    pub fn replace(&mut self, stored: Arc<Stored>) {
        self.state.interval_ms.get_or_insert(self.stored.group.interval_ms());
        (self.rules, self.stored, self.retire_at) = (compile(&stored), stored, 0);
        self.follow_twins();
        self.close_ledgers();
    }

    /// The group's last time that is not after `millis`.
    pub fn time_at(&self, millis: i64) -> i64 {
        self.stored.group.time_at(self.id, millis)
    }

    pub fn writes_are_failing(&self) -> bool {
        self.outages.lock().is_failing()
    }

    /// Learns whether writes work, with one that changes nothing.
    pub async fn probe(&self) -> Result<()> {
        self.writing(self.write_probe()).await
    }

    async fn write_probe(&self) -> Result<()> {
        let (time, failing_since) = (self.ruler.config.host.time(), *self.failing_since.lock());
        let batch = checkpoint::probe(&self.stored, time, failing_since);
        self.ruler.config.sink.write(Arc::new(batch)).await.map(drop)
    }

    /// Without it, a successor only has more to evaluate again.
    pub async fn checkpoint(&mut self) -> Result<()> {
        // Dated first, so that a pause from here on cannot put it after a successor's.
        self.checkpointed_at =
            self.ruler.config.host.time().max(self.checkpointed_at.plus_nanos(1));
        if !crate::schedule::is_own(&self.ruler, &self.ruler.evaluators().await?, self.id) {
            return Ok(());
        }
        self.state.evaluator.clone_from(&self.ruler.config.address);
        for batch in self.state.to_batches(&self.stored, self.checkpointed_at) {
            let refusals = self.writing(self.ruler.config.sink.write(Arc::new(batch))).await?;
            if !refusals.is_empty() {
                tracing::warn!(%refusals, "a rule group's checkpoint was refused");
                break;
            }
        }
        Ok(())
    }

    async fn writing<T>(&self, write: impl Future<Output = Result<T>>) -> Result<T> {
        let (started, outcome) = (self.ruler.now_millis(), write.await);
        self.note_write(started, outcome)
    }

    fn note_write<T>(&self, started: i64, outcome: Result<T>) -> Result<T> {
        let (mut outages, now) = (self.outages.lock(), self.ruler.now_millis());
        outages.note(started..now, outcome.is_ok());
        let mut failing_since = self.failing_since.lock();
        *failing_since = outcome.is_err().then(|| failing_since.unwrap_or(started));
        if outcome.is_err() {
            self.ruler.jumps.lock().note_failure(started);
        }
        if let Some(since) = outages.failing_since().filter(|since| since + SHORTEST_MS <= now) {
            *self.ruler.failed_writes.lock() = Some(since..now);
        }
        outcome
    }

    fn commit(&mut self, state: Checkpoint) {
        let bytes = state.rules.values().map(|rule| alert::total_bytes(&rule.alerts)).sum();
        self.ruler.alert_bytes.fetch_add(bytes, Relaxed);
        self.ruler.alert_bytes.fetch_sub(std::mem::replace(&mut self.alert_bytes, bytes), Relaxed);
        self.state = state;
    }

    fn compiled(&self) -> impl Iterator<Item = (u64, &Arc<Rule>)> {
        self.rules.iter().filter_map(|(id, rule)| Some((*id, rule.as_ref().ok()?)))
    }

    fn source(&self, expr: Arc<str>) -> Source {
        Source::new(&self.stored, self.id, expr)
    }

    /// The outer error is the cluster's, and the inner the rule's own.
    async fn ask(&self, rule: &Arc<Rule>, time: i64, patience: Patience) -> Result<Result<Found>> {
        let (rule, millis) = (rule.clone(), self.sample_time(time));
        self.retrying(patience, move |ruler, query| {
            let rule = rule.clone();
            async move { rule.evaluate(&ruler.config, &query, millis).await }
        })
        .await
    }

    async fn retrying<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        patience: Patience,
        work: impl Fn(Arc<Ruler>, Query) -> F + Clone + Send + 'static,
    ) -> Result<Result<T>> {
        let mut waits = RETRY_WAITS.into_iter();
        loop {
            let started = self.ruler.now_millis();
            let error = match self.ruler.query(&self.stored.key.tenant, work.clone()).await {
                Err(error) if error.is_transient() || matches!(error, Error::Timeout(_)) => error,
                answer => return Ok(answer),
            };
            self.ruler.evaluators().await?;
            let now = self.ruler.now_millis();
            if self.ruler.outages.lock().overlaps(started..now) {
                return Err(error);
            }
            let jitter = |wait: Duration| wait.mul_f64(rand::random_range(0.5..1.5));
            let wait = match patience {
                Patience::Brief => waits.next().map(jitter),
                Patience::Until(until) if now < until => {
                    let left = Duration::from_millis((until - now) as u64);
                    waits.next().or(RETRY_WAITS.last().copied()).map(|wait| jitter(wait).min(left))
                }
                Patience::Spent | Patience::Until(_) => None,
            };
            let Some(wait) = wait.filter(|_| error.is_transient()) else { return Ok(Err(error)) };
            sleep(wait).await;
        }
    }

    fn sample_time(&self, time: i64) -> i64 {
        time - self.stored.group.query_offset_ms()
    }
}

impl Drop for Evaluator {
    fn drop(&mut self) {
        self.ruler.alert_bytes.fetch_sub(self.alert_bytes, Relaxed);
    }
}

fn compile(Stored { key, group, .. }: &Stored) -> Vec<(u64, Result<Arc<Rule>, String>)> {
    let rules = group.rules.iter().map(|rule| Rule::new(key.language, group, rule).map(Arc::new));
    group.rule_ids().into_iter().zip(rules).collect()
}
