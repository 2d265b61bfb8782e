//! Ends the series and alerts of rules that were removed, unless another rule now gives them, as
//! after a rename or a move.

use std::{collections::BTreeSet, sync::Arc};

use foldhash::HashSet;
use treering_core::{Error, Labels, METRIC_NAME, Result};

use super::{Evaluator, heirs::Heir};
use crate::{
    alert::{self, Alerts, FOR_STATE_METRIC},
    checkpoint::RuleState,
    outage::Trust,
    output::Output,
};

/// Tools move a group by deleting it and then storing it.
const DELETION_GRACE_MS: i64 = 10_000;
/// A group that stays behind while writes work is waited for this long.
const MAX_LATE_MS: i64 = 300_000;
/// Heirs are looked at less often while none is due, and there has been no outage.
const LOOK_EVERY_MS: [i64; 2] = [4000, 30_000];

impl Evaluator {
    /// Returns whether its state needs a checkpoint.
    pub async fn retire_removed_rules(&mut self) -> Result<bool> {
        let (now, changed) = (self.ruler.now_millis(), self.stored.changed_ms);
        let kept: HashSet<_> = self.rules.iter().map(|rule| rule.0).collect();
        // Alertmanagers may have heard of alerts that were never stored.
        for (id, firing) in self.announcer.release(|id| !kept.contains(&id)) {
            let state = self.state.rules.entry(id).or_default();
            let alerts = Arc::make_mut(&mut state.alerts);
            for (labels, alert) in firing {
                if !alerts.get(&labels).is_some_and(|own| own.is_firing()) {
                    alerts.insert(labels, alert);
                }
            }
            let former = self.stored.last_loss(state.name());
            state.definition = state.definition.or(former.map(|own| own.1));
        }
        let may_begin = match self.rules.is_empty() {
            true => now >= changed + DELETION_GRACE_MS,
            false => self.state.time_ms >= Some(changed),
        };
        let is_held = self.holds_alerts(|id| !kept.contains(&id));
        if is_held {
            self.probe_while_waiting().await?;
        }
        let is_done = self.state.rules.keys().all(|id| kept.contains(id));
        if is_done || !(may_begin || is_held) || now < self.retire_at {
            return Ok(false);
        }

        let mut next = self.state.clone();
        let removed = Vec::from_iter(self.state.rules.iter().filter(|own| !kept.contains(own.0)));
        let names: HashSet<_> = removed.iter().map(|rule| rule.1.name()).collect();
        // An object that cannot be read may bring an heir. Nothing is added to one that is damaged.
        if !matches!(self.ruler.catalog.check().await, Ok(()) | Err(Error::Corrupt(_))) {
            self.retire_at = self.ruler.now_millis() + LOOK_EVERY_MS[0];
            return Ok(false);
        }
        if may_begin {
            self.probe().await?;
        }
        let heirs = self.heirs(|name| names.contains(name)).await?;
        let (now, outage) = (self.ruler.now_millis(), self.last_outage());
        // A tool whose move met an outage sends the rest again. Later outages do not begin that anew.
        let first = next.settled_ms.filter(|&settled| settled > changed);
        next.settled_ms = first.or(outage.map(|(_, settled)| settled)).or(next.settled_ms);
        let may_still_move = outage.is_some_and(|(end, _)| now < end + DELETION_GRACE_MS)
            || Some(now) < next.settled_ms;
        let is_late = self.heirs_late_since.is_some_and(|since| now >= since + MAX_LATE_MS)
            && outage.is_none();
        // Heirs may be behind for as long as outages follow each other.
        let resent = if is_held { self.resent_by_now().await? } else { None };
        let mut has_ended = false;
        for (&id, state) in removed {
            let heirs = heirs.iter().filter(|heir| heir.rules(state.name()).next().is_some());
            let heirs = Vec::from_iter(heirs);
            let has_twin = heirs.iter().any(|heir| heir.has_twin(state));
            let may_end =
                may_begin && (has_twin || !may_still_move && !self.is_moving_on(state.name()));
            let is_judged =
                |time: &i64| self.had_twin_at(&heirs, state, *time) || may_end && changed <= *time;
            if may_end && self.retire(id, &state.as_heard(), &heirs, is_late).await? {
                self.announcer.forget(id);
                next.rules.remove(&id);
                has_ended = true;
            } else if let Some(time) = resent.filter(is_judged) {
                let ended = self.ended_by(&heirs, &state.as_heard(), time, changed).await?;
                if !ended.is_empty() {
                    self.end(id, state, alert::series(&ended).collect()).await?;
                    let alerts = &mut next.rules.entry(id).or_default().alerts;
                    Arc::make_mut(alerts).retain(|labels, _| !ended.contains_key(labels));
                    has_ended = true;
                }
            }
        }

        let due = heirs.iter().map(|heir| heir.due_ms).max().unwrap_or(now);
        let is_done = next.rules.keys().all(|id| kept.contains(id));
        let is_overdue = may_begin && !is_done && now >= due && outage.is_none();
        self.heirs_late_since = is_overdue.then(|| self.heirs_late_since.unwrap_or(now));
        let wait = next.settled_ms.map_or((due - now) / 8, |_| 0);
        self.retire_at = now + wait.clamp(LOOK_EVERY_MS[0], LOOK_EVERY_MS[1]);
        next.settled_ms.take_if(|_| is_done);
        if self.rules.is_empty() && may_begin {
            next.changed_ms = Some(changed);
        }
        let has_changed = has_ended || next.settled_ms != self.state.settled_ms;
        self.commit(next);
        Ok(has_changed)
    }

    /// Whether these rules have alerts, which an outage may keep from ending.
    pub fn holds_alerts(&self, is_wanted: impl Fn(u64) -> bool) -> bool {
        (self.state.settled_ms.is_some() || self.last_outage().is_some())
            && self
                .state
                .rules
                .iter()
                .any(|(&id, own)| is_wanted(id) && own.as_heard().worst().is_some())
    }

    /// Resolves the ended alerts of a deleted group's moved rules, while its last times still wait.
    /// Their series are left to those times.
    pub async fn resolve_ahead(&mut self, removed_ms: i64) -> Result<()> {
        let now = self.ruler.now_millis();
        if now < self.resolve_at || !self.holds_alerts(|_| true) {
            return Ok(());
        }
        self.resolve_at = now + LOOK_EVERY_MS[0];
        let Some(time) = self.resent_by_now().await? else { return Ok(()) };
        let names: HashSet<_> = self.state.rules.values().map(RuleState::name).collect();
        let heirs = self.heirs(|name| names.contains(name)).await?;
        let mut told = Vec::new();
        for (&id, state) in &self.state.rules {
            let heirs = heirs.iter().filter(|heir| heir.rules(state.name()).next().is_some());
            let (heirs, mut state) = (Vec::from_iter(heirs), state.as_heard());
            if self.had_twin_at(&heirs, &state, time) {
                Arc::make_mut(&mut state.alerts).retain(|_, own| !own.is_told_ended);
                let ended = self.ended_by(&heirs, &state, time, removed_ms).await?;
                self.announcer.resolve(id, self.source(Arc::default()), &ended);
                told.extend(ended.into_keys().map(|labels| (id, labels)));
            }
        }
        for (id, labels) in &told {
            let alerts = Arc::make_mut(&mut self.state.rules.entry(*id).or_default().alerts);
            alerts.entry(labels.clone()).and_modify(|alert| alert.is_told_ended = true);
        }
        if !told.is_empty() {
            self.checkpoint().await?;
        }
        Ok(())
    }

    /// A rule that has only moved was the same before that, so any time since its last will do.
    fn had_twin_at(&self, heirs: &[&Heir], state: &RuleState, time: i64) -> bool {
        state.sampled_ms <= Some(self.sample_time(time))
            && heirs.iter().any(|heir| heir.has_twin(state))
    }

    /// A removed rule's alerts that had ended by `time`, and that no other group has fired since.
    async fn ended_by(
        &self,
        heirs: &[&Heir],
        state: &RuleState,
        time: i64,
        removed_ms: i64,
    ) -> Result<Alerts> {
        let mut ended = self.unfound(heirs, state, time).await?;
        if !ended.is_empty() {
            let ceded = self.fired_by_others(state, removed_ms).await?;
            ended.retain(|labels, _| !alert::is_among(labels, &ceded));
        }
        Ok(ended)
    }

    /// Whether another group has just lost a rule of this name, whose next group may not show yet.
    fn is_moving_on(&self, name: &str) -> bool {
        let (own, now) = (&self.stored.key, self.ruler.now_millis());
        let others = self
            .ruler
            .catalog
            .with_deleted(|other| other.key.tenant == own.tenant && other.key != *own);
        others.iter().flat_map(|other| &other.former).any(|former| {
            former.group.rules.iter().any(|rule| rule.name() == name)
                && (now < former.until_ms + DELETION_GRACE_MS
                    || self.trust_after(former.until_ms, 0) != Trust::Full)
        })
    }

    /// Stops renewing the alerts that other groups have fired or ended since their rules were removed. A
    /// deleted group that `is_finishing` still has its rules.
    pub async fn cede(&mut self, removed_ms: i64, is_finishing: bool) -> Result<()> {
        let now = self.ruler.now_millis();
        if now < self.cede_at {
            return Ok(());
        }
        let kept =
            HashSet::from_iter(self.rules.iter().map(|rule| rule.0).filter(|_| !is_finishing));
        for (id, alerts) in self.announcer.firing(|id| !kept.contains(&id)) {
            let known = self.state.rules.get(&id).and_then(|own| own.sampled_ms);
            let mut state = RuleState::default();
            (state.alerts, state.sampled_ms) = (Arc::new(alerts), known);
            let since = if is_finishing { removed_ms } else { self.removed_ms(&state) };
            let ceded = self.fired_by_others(&state, since).await?;
            let ended = self.ended_since(&state).await?;
            // An end is not repeated, since an heir may have fired the alert again.
            let is_over = |own: &Labels| ended.contains(own) || !state.alerts.contains_key(own);
            self.announcer.cede(id, |own| alert::is_among(own, &ceded) || is_over(own));
        }
        self.cede_at = now + LOOK_EVERY_MS[0];
        Ok(())
    }

    /// When it ended, and when others will have caught up, if that is still to come.
    pub(super) fn last_outage(&self) -> Option<(i64, i64)> {
        let now = self.ruler.now_millis();
        [&self.outages, &self.ruler.outages]
            .iter()
            .filter_map(|own| own.lock().unsettled(now))
            .max()
    }

    /// Later edits of its group do not move that.
    pub(super) fn removed_ms(&self, state: &RuleState) -> i64 {
        self.stored.last_loss(state.name()).map_or(self.stored.changed_ms, |own| own.0)
    }

    /// The time of a removed rule's last samples that are known.
    fn last_sampled(&self, state: &RuleState) -> i64 {
        // The group's times since the change are those of its other rules. Release 0.3.0 dates no change.
        let changed = Some(self.stored.changed_ms).filter(|&millis| millis > 0);
        let before = changed.map(|millis| self.time_at(millis - 1));
        let time = before.into_iter().chain(self.state.time_ms).min().unwrap_or(self.resumed_ms);
        state.sampled_ms.unwrap_or(self.sample_time(time))
    }

    /// The series of a removed rule's alerts that another group has given since. That group has the
    /// last word on them.
    pub(super) async fn fired_by_others(
        &self,
        state: &RuleState,
        removed_ms: i64,
    ) -> Result<HashSet<Labels>> {
        let Some(example) = alert::series(&state.alerts).next() else {
            return Ok(HashSet::default());
        };
        let (last, interval) = (self.last_sampled(state), self.stored.group.interval_ms());
        let since = last.max(self.sample_time(removed_ms));
        let is_foreign = |millis| (millis - last) % interval != 0;
        Ok(self.recorded_by_others(&example, since, is_foreign).await?.unwrap_or_default())
    }

    /// Returns false if it has to wait for an heir, which it does not if that `is_late`.
    async fn retire(
        &self,
        id: u64,
        state: &RuleState,
        heirs: &[&Heir],
        is_late: bool,
    ) -> Result<bool> {
        if !is_late && !heirs.iter().all(|heir| self.has_spoken(heir, state)) {
            return Ok(false);
        }
        let mut ended = self.recorded_series(state, |_| true).await?;
        ended.extend(alert::series(&state.alerts));
        let (interval, now) = (self.stored.group.interval_ms(), self.ruler.now_millis());
        let last = self.last_sampled(state);
        // An evaluator that died before its checkpoint has given samples after the last.
        let removed = self.sample_time(self.stored.changed_ms);
        let since = heirs.iter().map(|heir| heir.sampled_ms(now)).min();
        if let (Some(example), Some(since)) = (ended.first(), since) {
            let is_foreign = |millis| {
                (millis > last.max(removed - 1) || (last - millis) % interval != 0)
                    && heirs.iter().any(|heir| is_late || heir.may_have_given(millis, now))
            };
            let Some(foreign) = self.recorded_by_others(example, since, is_foreign).await? else {
                return Ok(is_late);
            };
            // An heir that has an alert as pending will neither renew nor resolve it.
            let is_pending = |labels: &Labels| {
                foreign.contains(&labels.with(METRIC_NAME, FOR_STATE_METRIC))
                    && !alert::is_among(labels, &foreign)
            };
            if !is_late && state.alerts.iter().any(|own| own.1.is_firing() && is_pending(own.0)) {
                return Ok(false);
            }
            ended.retain(|labels| !foreign.contains(labels));
        }
        self.end(id, state, ended).await.map(|()| true)
    }

    async fn end(&self, id: u64, state: &RuleState, ended: Vec<Labels>) -> Result<()> {
        let (last, now) = (self.last_sampled(state), self.ruler.now_millis());
        // Samples that no checkpoint knows may lie at or after the first marker, so there is a second.
        let due = now.clamp(last + 1, last + self.stored.group.interval_ms());
        for millis in BTreeSet::from([due, due.max(self.sample_time(now))]) {
            let mut output = Output::new(millis);
            output.add(id, Vec::new(), ended.clone());
            self.store(&mut output, self.rules.len()).await?;
        }
        let ended: HashSet<Labels> = ended.into_iter().collect();
        let mut alerts = Alerts::clone(&state.alerts);
        alerts.retain(|labels, _| ended.contains(&labels.with(METRIC_NAME, FOR_STATE_METRIC)));
        self.announcer.resolve(id, self.source(Arc::default()), &alerts);
        Ok(())
    }
}
