//! A group's rules in order at one time. A pass counts only once all its samples are stored, and
//! is made again otherwise.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use foldhash::HashSet;
use metrics::{counter, histogram};
use tokio::time::Instant;
use treering_core::{Error, Labels, METRIC_NAME, Result};

use super::{Evaluator, Patience, arrears::may_pass, producers::reads_output, recorded::rule_name};
use crate::{
    alert::{self, Alert, Alerts, FOR_STATE_METRIC},
    announcer::Absent,
    checkpoint::{Checkpoint, RuleState, fingerprint},
    outage::Trust,
    output::Output,
    rule::{Alerting, Found, Outcome, Rule},
};

/// The first rule whose query is refused holds its group this long, or until its next time is due.
const PATIENCE_MS: i64 = 60_000;
/// A rule's alerts may always take this much, so that one storm silences no other rule.
const SMALL_ALERTS_BYTES: usize = 64 << 10;
pub(super) const LACKS_INPUTS: &str = "it reads what another rule has yet to record";

pub(super) struct Pass {
    pub time: i64,
    /// Whether Alertmanagers hear of it.
    is_news: bool,
    /// Whether they hear at least of the alerts that they have missed.
    is_recent: bool,
    /// The recording rules that will have to make up for it.
    owing: HashSet<u64>,
    /// Whether a rule has failed for a passing reason.
    has_waited: bool,
    pub output: Output,
    has_probed: bool,
    /// What its rules' alerts have grown by.
    grown_bytes: usize,
}

impl Pass {
    pub fn is_owed_by(&self, id: u64, rule: &Rule) -> bool {
        self.owing.contains(&id) || self.output.damaged.contains(&rule.name)
    }
}

impl Evaluator {
    pub(super) fn pass(&self, time: i64, is_recent: bool) -> Pass {
        Pass {
            time,
            is_news: is_recent && self.preview.as_ref().is_none_or(|preview| preview.0 <= time),
            is_recent,
            owing: HashSet::default(),
            has_waited: false,
            output: Output::new(self.sample_time(time)),
            has_probed: false,
            grown_bytes: 0,
        }
    }

    /// Fails if the cluster cannot answer or store, or senders may still owe what the time needs.
    pub async fn evaluate(&mut self, time: i64, is_recent: bool) -> Result<()> {
        let (started, mut next) = (Instant::now(), self.state.clone());
        let mut pass = self.pass(time, is_recent);
        // A rule may have moved here, and what it does not find then ends.
        let is_changed = next.changed_ms.is_some_and(|own| own != self.stored.changed_ms)
            || self.compiled().any(|(id, _)| !next.rules.contains_key(&id));
        if is_changed && self.reads_records() {
            self.confirm_ending(&mut pass).await?;
        }
        pass.output.lacking.extend(self.owed_by_producers(time).await?);
        let is_late = self.time_at(self.ruler.now_millis()) > time;
        for (place, (id, rule)) in self.rules.iter().enumerate() {
            let (started, state) = (Instant::now(), next.rules.entry(*id).or_default());
            let group = &self.stored.group;
            state.definition.get_or_insert_with(|| group.fingerprint(&group.rules[place]));
            state.error = match rule {
                // Failures take time too, and would make the group skip. The present asks it again.
                Ok(rule)
                    if is_late
                        && pass.has_waited
                        && rule.alerting.is_none()
                        && state.error.is_some()
                        && !state.is_silent =>
                {
                    pass.owing.insert(*id);
                    continue;
                }
                Ok(rule) if !self.has_inputs(&mut pass, rule, place).await? => {
                    pass.owing.insert(*id);
                    pass.output.lacking.insert(rule.output());
                    Some(LACKS_INPUTS.into())
                }
                Ok(rule) => {
                    let outcome = self.evaluate_rule(&mut pass, *id, rule, state).await?;
                    outcome.err().map(|error| error.to_string())
                }
                Err(cause) => Some(cause.clone()),
            };
            state.seconds = started.elapsed().as_secs_f32();
        }
        self.store(&mut pass.output, self.rules.len()).await?;
        self.keep_ledgers(&pass, &mut next);
        for (id, refusal) in pass.output.refusals {
            next.rules.entry(id).or_default().error = Some(refusal);
        }
        (next.time_ms, next.seconds) = (Some(time), started.elapsed().as_secs_f64());
        next.changed_ms = Some(self.stored.changed_ms);
        next.interval_ms = Some(self.stored.group.interval_ms());
        self.report(&next);
        histogram!("treering_rule_group_duration_seconds").record(started.elapsed());
        self.commit(next);
        self.preview.take_if(|_| pass.is_news);
        Ok(())
    }

    /// Sends the alerts that fire at `time`, while earlier times wait. It ends none, and stores nothing.
    pub async fn preview(&mut self, time: i64) -> Result<()> {
        let mut rules = match &self.preview {
            Some((previewed, _)) if *previewed >= time => return Ok(()),
            Some((_, rules)) => rules.clone(),
            None => self.state.rules.iter().map(|(&id, rule)| (id, rule.alerts.clone())).collect(),
        };
        let mut patience = Patience::Brief;
        for (id, rule) in self.compiled() {
            let Some(alerting) = rule.alerting else { continue };
            let found = self.ask(rule, time, patience).await?;
            if found.as_ref().is_err_and(Error::is_transient) {
                patience = Patience::Spent;
            } else if let Ok(Found::All(mut outcomes)) = found {
                let alerts = rules.entry(id).or_default();
                let is_old = |own: &Outcome| alerts.get(&own.labels).is_some_and(Alert::is_firing);
                // It has read an earlier time's samples, which must start no alert.
                if !outcomes.iter().all(is_old) && self.reads_unstored(rule, time) {
                    outcomes.retain(is_old);
                }
                let next = alert::advance(alerts, alerting, outcomes, time);
                if self.check_room(alerts, &next, 0).is_ok() {
                    *alerts = Arc::new(next);
                    let source = self.source(rule.expr.clone());
                    self.announcer.update(id, source, alerts, time, Absent::Unknown);
                }
            }
        }
        self.preview = Some((time, rules));
        Ok(())
    }

    /// Whether it may read what its group has yet to store, or what another has after an outage.
    /// While writes fail, other groups' samples are as old as all else, and alerts go by them.
    fn reads_unstored(&self, rule: &Rule, time: i64) -> bool {
        let now = self.ruler.now_millis();
        let is_back =
            !self.writes_are_failing() || self.ruler.outages.lock().unsettled(now).is_some();
        let others_wait = is_back && (self.trust(time) != Trust::Full || self.awaits_producers());
        let own = &self.stored;
        let mut groups = vec![own.clone()];
        if others_wait {
            groups.extend(self.ruler.catalog.groups(|other| other.key.tenant == own.key.tenant));
        }
        reads_output(rule, &groups)
    }

    /// The inner error is the rule's own. Its alerts and series then stay as they were.
    async fn evaluate_rule(
        &self,
        pass: &mut Pass,
        id: u64,
        rule: &Arc<Rule>,
        state: &mut RuleState,
    ) -> Result<Result<()>> {
        let due = pass.time + self.stored.group.interval_ms();
        // One that goes on failing must not keep the others behind.
        let held = state.error.is_none().then(|| self.ruler.now_millis() + PATIENCE_MS);
        let until = Patience::Until(due.max(held.unwrap_or(0)));
        let is_spent = pass.has_waited || held.is_none() && self.needs_spare_time();
        let patience = if is_spent { Patience::Spent } else { until };
        let found = self.ask(rule, pass.time, patience).await?;
        pass.has_waited |= found.as_ref().is_err_and(Error::is_transient);
        let outcome = match (found, rule.alerting) {
            (Ok(Found::All(all)), None) => Ok(self.record(pass, id, rule, all, state).await?),
            (Ok(Found::All(all)), Some(alerting)) => {
                self.alert(pass, id, (rule, alerting), all, state).await?
            }
            // As in Prometheus, it then has no alerts, and a rule at fault sends nothing.
            (Ok(Found::TooMany(cause)), _) => {
                let alerts = std::mem::take(&mut state.alerts);
                pass.output.add(id, Vec::new(), alert::series(&alerts).collect());
                Err(Error::Execution(cause))
            }
            (Err(error), None) if may_pass(&error) => {
                pass.owing.insert(id);
                Err(error)
            }
            (Err(error), _) => Err(error),
        };
        state.is_silent = matches!(outcome, Err(Error::Execution(_) | Error::Invalid(_)));
        if outcome.is_ok() {
            state.sampled_ms = Some(self.sample_time(pass.time));
        } else if state.is_silent {
            self.announcer.forget(id);
        }
        Ok(outcome)
    }

    pub(super) async fn record(
        &self,
        pass: &mut Pass,
        id: u64,
        rule: &Rule,
        outcomes: Vec<Outcome>,
        state: &mut RuleState,
    ) -> Result<()> {
        let labels: Arc<[_]> = outcomes.iter().map(|outcome| outcome.labels.clone()).collect();
        let mut series: Vec<_> = labels.iter().map(fingerprint).collect();
        series.sort_unstable();
        let ended = self.recorded_series(state, |own| series.binary_search(&own).is_err()).await?;
        if !ended.is_empty() {
            self.confirm_ending(pass).await?;
        }
        let samples = outcomes.into_iter().map(|outcome| (outcome.labels, outcome.value));
        pass.output.add(id, samples.collect(), ended);
        (state.series, state.labels) = (series.into(), Some(labels));
        state.record.clone_from(&rule.name);
        Ok(())
    }

    async fn alert(
        &self,
        pass: &mut Pass,
        id: u64,
        (rule, alerting): (&Arc<Rule>, Alerting),
        outcomes: Vec<Outcome>,
        state: &mut RuleState,
    ) -> Result<Result<()>> {
        let mut before = state.alerts.clone();
        if state.sampled_ms.is_none() && (!outcomes.is_empty() || alerting.keep_firing_ms > 0) {
            let mut starts = self.recorded_starts(&rule.name, pass.time).await?;
            starts.retain(|labels, _| rule.may_give(labels));
            let holding = outcomes.iter().filter(|own| starts.contains_key(&own.labels));
            if alerting.keep_firing_ms > 0 && holding.count() < starts.len() {
                let mut former = self.former_alerts(id, state.definition).await?;
                former.retain(|labels, _| starts.contains_key(labels));
                Arc::make_mut(&mut before).append(&mut former);
            }
            alert::inherit(Arc::make_mut(&mut before), &outcomes, &starts);
        }
        let skipped = self.begun_in_skipped_times(id, pass.time);
        if !skipped.is_empty() {
            let before = Arc::make_mut(&mut before);
            let starts = skipped.iter().map(|(labels, own)| (labels.clone(), own.active_at));
            alert::inherit(before, &outcomes, &starts.collect());
            // An older preview knows no more than the times that have been evaluated since.
            let previewed_ms = self.preview.as_ref().map(|own| own.0);
            if alerting.keep_firing_ms > 0 && previewed_ms > self.state.time_ms {
                alert::keep_fired(before, skipped, pass.time);
            }
        }
        let after = alert::advance(&before, alerting, outcomes, pass.time);
        match self.check_room(&state.alerts, &after, pass.grown_bytes) {
            Ok(bytes) => pass.grown_bytes += bytes,
            Err(error) => return Ok(Err(error)),
        }
        let samples: Vec<_> = alert::samples(&after).map(|own| (own.0, own.1.into())).collect();
        let given: HashSet<&Labels> = samples.iter().map(|sample| &sample.0).collect();
        let ended: Vec<_> =
            alert::series(&state.alerts).filter(|own| !given.contains(own)).collect();
        if ended.iter().any(|labels| labels.get(METRIC_NAME) == Some(FOR_STATE_METRIC)) {
            self.confirm_ending(pass).await?;
        }
        pass.output.add(id, samples, ended);
        let source = self.source(rule.expr.clone());
        if pass.is_news {
            self.announcer.update(id, source, &after, pass.time, Absent::Resolved);
        } else {
            if pass.is_recent {
                self.announcer.add_missed(id, source, &after, pass.time);
            }
            if self.trust(pass.time) == Trust::Full {
                self.resolve_late((id, rule), &after, pass.time).await?;
            }
        }
        state.alerts = Arc::new(after);
        state.unsent_ms = state.unsent_ms.or(Some(pass.time)).filter(|_| !pass.is_news);
        Ok(Ok(()))
    }

    /// If times before this one are left out, only previews have seen which alerts began in them.
    fn begun_in_skipped_times(&self, id: u64, time: i64) -> Alerts {
        let has_skipped = self.state.time_ms < Some(time - self.stored.group.interval_ms());
        let previewed =
            self.preview.as_ref().filter(|_| has_skipped).and_then(|own| own.1.get(&id));
        let alerts = previewed.into_iter().flat_map(|alerts| alerts.iter());
        let active = alerts.filter(|(_, alert)| {
            alert.active_at <= time && alert.resolved_at.is_none_or(|end| time < end)
        });
        active.map(|(labels, alert)| (labels.clone(), alert.clone())).collect()
    }

    /// Returns what a rule's alerts grow by, if the node has room for that.
    pub(super) fn check_room(
        &self,
        before: &Alerts,
        after: &Alerts,
        taken_bytes: usize,
    ) -> Result<usize> {
        let (bytes, limit) = (alert::total_bytes(after), self.ruler.config.alert_bytes);
        let growth = bytes.saturating_sub(alert::total_bytes(before));
        let used = self.ruler.alert_bytes.load(Relaxed) + taken_bytes;
        if growth == 0 || bytes <= SMALL_ALERTS_BYTES || used + growth <= limit {
            return Ok(growth);
        }
        let limit = limit >> 20;
        Err(Error::Limit(format!(
            "this node's alerts would pass {limit} MiB, an eighth of --memory"
        )))
    }

    /// Fails if a series may seem to have ended only because its senders could not write.
    async fn confirm_ending(&self, pass: &mut Pass) -> Result<()> {
        if !std::mem::replace(&mut pass.has_probed, true) {
            self.probe().await?;
        }
        match self.trust(pass.time) {
            Trust::Full => Ok(()),
            _ => Err(Error::Unavailable("senders may still be catching up after an outage".into())),
        }
    }

    /// A rule sees what those before it gave. Only one that may read it waits for the store.
    /// Returns false for a recording rule that would record older samples in place of skipped ones.
    /// One whose input fails goes on, as in Prometheus: its alerts may not need that input.
    pub(super) async fn has_inputs(
        &self,
        pass: &mut Pass,
        rule: &Rule,
        place: usize,
    ) -> Result<bool> {
        if pass.output.unstored_metrics().any(|name| rule.may_read(name)) {
            self.store(&mut pass.output, place).await?;
        }
        Ok(rule.alerting.is_some() || !pass.output.lacking.iter().any(rule.may_select()))
    }

    /// Stores what the rules before this place gave.
    pub(super) async fn store(&self, output: &mut Output, place: usize) -> Result<()> {
        let mut later = None;
        let may_give = |labels: &Labels| {
            let names = || self.stored.group.rules[place..].iter().map(|rule| rule.name());
            later.get_or_insert_with(|| HashSet::from_iter(names())).contains(rule_name(labels))
        };
        let (sink, started) = (&*self.ruler.config.sink, self.ruler.now_millis());
        match output.store(sink, &self.stored.key.tenant, may_give).await {
            Ok(false) => Ok(()),
            outcome => self.note_write(started, outcome).map(drop),
        }
    }

    fn report(&self, next: &Checkpoint) {
        counter!("treering_rule_evaluations_total").increment(self.rules.len() as u64);
        let errors =
            self.rules.iter().filter_map(|(id, _)| Some((id, next.rules[id].error.as_ref()?)));
        counter!("treering_rule_failures_total").increment(errors.clone().count() as u64);
        for (id, error) in errors {
            if self.state.rules.get(id).is_none_or(|before| before.error.is_none()) {
                let (tenant, group) = (&self.stored.key.tenant, &self.stored.key.name);
                tracing::warn!(%tenant, group, error, "a rule has begun to fail");
            }
        }
    }
}
