//! One group on its evaluator: its rules in order at one time, and all that follows from them.

use std::{sync::Arc, time::Duration};

use metrics::{counter, histogram};
use tokio::time::{Instant, sleep};
use treering_core::{Error, Result, Timestamp};

use crate::{
    Ruler,
    alert::{self, Alerts},
    catalog::Stored,
    checkpoint::{Checkpoint, RuleState},
    output::Output,
    rule::{Alerting, Outcome, Rule},
};

/// A query that fails for a passing reason is tried again after each of these, and then after the
/// last until the group's next time is due.
const RETRY_WAITS: [Duration; 3] =
    [Duration::from_millis(250), Duration::from_secs(1), Duration::from_secs(4)];

pub struct Evaluator {
    ruler: Arc<Ruler>,
    pub stored: Arc<Stored>,
    /// Each with its id. A rule that another version took may not compile in this one.
    rules: Vec<(u64, Result<Arc<Rule>, String>)>,
    pub state: Checkpoint,
    output: Output,
    checkpointed_at: Timestamp,
}

impl Evaluator {
    /// Goes on from the group's newest checkpoint.
    pub async fn resume(ruler: &Arc<Ruler>, stored: Arc<Stored>) -> Result<Self> {
        let (sought, now) = (stored.clone(), ruler.now_millis());
        let state = ruler.query(&stored.key.tenant, async move |ruler, query| {
            match Checkpoint::newest(&*ruler.config.backend, &query, &sought, now).await {
                Err(error @ Error::Corrupt(_)) => {
                    tracing::warn!(%error, group = sought.key.name, "a group starts afresh");
                    Ok(None)
                }
                found => found,
            }
        });
        let state = state.await?.unwrap_or_default();
        let (ruler, output, checkpointed_at) = (ruler.clone(), Output::default(), Timestamp::MIN);
        let mut this =
            Self { ruler, rules: compile(&stored), stored, state, output, checkpointed_at };
        for (&id, rule) in &this.state.rules {
            this.output.recall(id, alert_samples(&rule.alerts).map(|sample| sample.0));
        }
        // Asking again for the last time's series is cheaper than listing them in every checkpoint.
        for (id, rule) in &this.rules {
            if let (Some(time), Ok(rule)) = (this.state.time_ms, rule)
                && rule.alerting.is_none()
                && let Ok(outcomes) = this.ask(rule, time).await?
            {
                this.output.recall(*id, outcomes.into_iter().map(|outcome| outcome.labels));
            }
        }
        Ok(this)
    }

    pub fn replace(&mut self, stored: Arc<Stored>) {
        (self.rules, self.stored) = (compile(&stored), stored);
    }

    /// Fails only if the cluster can answer nothing. The same time can then be evaluated again.
    pub async fn evaluate(&mut self, time: i64) -> Result<()> {
        let started = Instant::now();
        self.retire_removed_rules(time);
        for (id, rule) in self.rules.clone() {
            let started = Instant::now();
            let error = match rule {
                Ok(rule) => match self.evaluate_rule(id, &rule, time).await {
                    Ok(error) => error,
                    Err(outage) => {
                        self.output.seal(&self.stored.key.tenant, self.sample_time(time));
                        return Err(outage);
                    }
                },
                Err(cause) => Some(cause),
            };
            counter!("treering_rule_evaluations_total").increment(1);
            counter!("treering_rule_failures_total").increment(error.is_some().into());
            let state = self.state.rules.entry(id).or_default();
            if let Some(error) = error.as_ref().filter(|_| state.error.is_none()) {
                let (tenant, group) = (&self.stored.key.tenant, &self.stored.key.name);
                tracing::warn!(%tenant, group, error, "a rule has begun to fail");
            }
            (state.error, state.seconds) = (error, started.elapsed().as_secs_f32());
        }
        (self.state.time_ms, self.state.seconds) = (Some(time), started.elapsed().as_secs_f64());
        histogram!("treering_rule_group_duration_seconds").record(started.elapsed());
        Ok(())
    }

    /// Returns why it failed, if it did. Its alerts and series then stay as they were.
    async fn evaluate_rule(
        &mut self,
        id: u64,
        rule: &Arc<Rule>,
        time: i64,
    ) -> Result<Option<String>> {
        // A rule sees what those before it gave. Only one that may read it waits for the store.
        let is_waiting =
            |output: &Output| output.unstored_metrics().any(|name| rule.may_read(name));
        if is_waiting(&self.output) {
            self.store_samples(time).await;
        }
        if rule.alerting.is_none() && is_waiting(&self.output) {
            return Ok(Some(
                "the samples of an earlier rule, which it reads, are not stored".into(),
            ));
        }
        let outcomes = match self.ask(rule, time).await? {
            Ok(outcomes) => outcomes,
            Err(error) => return Ok(Some(error.to_string())),
        };
        let samples = match rule.alerting {
            None => outcomes.into_iter().map(|outcome| (outcome.labels, outcome.value)).collect(),
            Some(alerting) => {
                let alerts = &mut self.state.rules.entry(id).or_default().alerts;
                alert::advance(alerts, alerting, outcomes, time);
                alert_samples(alerts).map(|(labels, value)| (labels, value.into())).collect()
            }
        };
        self.output.add(id, samples);
        Ok(None)
    }

    /// The outer error is the cluster's, and the inner the rule's own.
    async fn ask(&self, rule: &Arc<Rule>, time: i64) -> Result<Result<Vec<Outcome>>> {
        let (millis, mut waits) = (self.sample_time(time), RETRY_WAITS.into_iter());
        loop {
            let rule = rule.clone();
            let answer = self.ruler.query(&self.stored.key.tenant, async move |ruler, query| {
                rule.evaluate(&ruler.config, &query, millis).await
            });
            let answer = answer.await;
            if !answer.as_ref().is_err_and(Error::is_transient) {
                return Ok(answer);
            }
            self.ruler.config.host.evaluators().await?;
            let has_time = self.ruler.now_millis() < time + self.stored.group.interval_ms();
            let wait = waits.next().or(RETRY_WAITS.last().copied().filter(|_| has_time));
            let Some(wait) = wait else { return Ok(answer) };
            sleep(wait.mul_f64(rand::random_range(0.5..1.5))).await;
        }
    }

    /// Ends the alerts and series of rules that are gone. Their state goes once that has been sent.
    fn retire_removed_rules(&mut self, time: i64) {
        for (&id, state) in &mut self.state.rules {
            if self.rules.iter().all(|rule| rule.0 != id) {
                let at_once = Alerting { hold_ms: 0, keep_firing_ms: 0 };
                alert::advance(&mut state.alerts, at_once, Vec::new(), time);
                self.output.add(id, Vec::new());
            }
        }
    }

    /// Ends the alerts and series of a group that was deleted.
    pub async fn retire(mut self) {
        let time = self.ruler.now_millis().max(self.state.time_ms.unwrap_or(0) + 1);
        self.rules.clear();
        self.retire_removed_rules(time);
        self.notify();
        self.store_samples(time).await;
    }

    pub fn notify(&mut self) {
        let now = self.ruler.now_millis();
        for (id, RuleState { alerts, .. }) in &mut self.state.rules {
            let rule = self.rules.iter().find(|rule| rule.0 == *id);
            let expr = rule.and_then(|rule| rule.1.as_ref().ok()).map_or("", |rule| &rule.expr);
            let due = alerts
                .iter_mut()
                .filter_map(|(labels, alert)| alert.take_turn(now).then_some((labels, &*alert)));
            self.ruler.notifier.send(&self.stored, expr, due, now);
        }
        self.state.rules.retain(|id, _| self.rules.iter().any(|rule| rule.0 == *id));
    }

    pub async fn store_samples(&mut self, time: i64) {
        let (sink, millis) = (&*self.ruler.config.sink, self.sample_time(time));
        for (id, refusal) in self.output.store(sink, &self.stored.key.tenant, millis).await {
            let cause = format!("samples were refused as {}", refusal.reason.as_str());
            if let Some(state) = self.state.rules.get_mut(&id) {
                state.error = Some(format!("{cause}: {}", refusal.example));
                counter!("treering_rule_failures_total").increment(1);
            }
        }
    }

    /// Without it, a successor only has more to evaluate again.
    pub async fn checkpoint(&mut self) {
        if !self.output.is_stored() {
            return;
        }
        let config = &self.ruler.config;
        self.checkpointed_at = config.host.time().max(self.checkpointed_at.plus_nanos(1));
        self.state.evaluator.clone_from(&config.address);
        let batch = self.state.to_batch(&self.stored, self.checkpointed_at);
        match config.sink.write(Arc::new(batch)).await {
            Ok(refusals) if refusals.is_empty() => {}
            Ok(refusals) => tracing::warn!(%refusals, "a rule group's checkpoint was refused"),
            Err(error) => tracing::debug!(%error, "a rule group's checkpoint was not stored"),
        }
    }

    fn sample_time(&self, time: i64) -> i64 {
        time - self.stored.group.query_offset_ms()
    }
}

fn compile(Stored { key, group, .. }: &Stored) -> Vec<(u64, Result<Arc<Rule>, String>)> {
    let rules = group.rules.iter().map(|rule| Rule::new(key.language, group, rule).map(Arc::new));
    group.rule_ids().into_iter().zip(rules).collect()
}

fn alert_samples(alerts: &Alerts) -> impl Iterator<Item = (treering_core::Labels, f64)> {
    alerts.iter().flat_map(|(labels, alert)| alert.samples(labels))
}
