//! The groups that have a rule of a removed rule's name, and so may now give what it gave.

use std::sync::Arc;

use treering_core::Result;

use super::{Evaluator, producers::reads_output};
use crate::{
    alert::Alerts,
    catalog::Stored,
    checkpoint::{Checkpoint, RuleState},
    group::Definition,
    outage::Trust,
    rule::Rule,
};

/// For a changed group to reach its evaluator, and for its first samples to be stored.
const START_MARGIN_MS: i64 = 20_000;
/// A group that is changed this long after the removal is not waited for.
pub const MAX_MOVE_MS: i64 = 300_000;
const MAX_ASKED_RULES: usize = 16;

pub struct Heir {
    stored: Arc<Stored>,
    /// Without its overflow.
    state: Checkpoint,
    /// When it should have stored a time since its last change.
    pub due_ms: i64,
}

impl Heir {
    pub fn rules<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Definition> {
        self.stored.group.rules.iter().filter(move |rule| rule.name() == name)
    }

    /// Whether the removed rule has moved here as it was.
    pub fn has_twin(&self, removed: &RuleState) -> bool {
        let is_twin = |rule| Some(self.stored.group.fingerprint(rule)) == removed.definition;
        self.rules(removed.name()).any(is_twin)
    }

    /// The time of its last samples. If it has stored none lately, the oldest that would count.
    pub fn sampled_ms(&self, now: i64) -> i64 {
        let group = &self.stored.group;
        let oldest = || group.time_at(self.stored.key.id(), now - START_MARGIN_MS);
        self.state.time_ms.unwrap_or_else(oldest) - group.query_offset_ms()
    }

    /// Whether a sample may be of its last time, or of a later one.
    pub fn may_have_given(&self, millis: i64, now: i64) -> bool {
        let since = millis - self.sampled_ms(now);
        since >= 0 && since % self.stored.group.interval_ms() == 0
    }

    fn is_current(&self, now: i64) -> bool {
        self.state.time_ms >= Some(now - START_MARGIN_MS / 2 - self.stored.group.interval_ms())
    }

    /// Whether its last time had an answer from each rule of this name that it now has.
    fn has_evaluated(&self, name: &str, now: i64) -> bool {
        let (group, sampled_ms) = (&self.stored.group, Some(self.sampled_ms(now)));
        let Some(changed_ms) = self.state.changed_ms else { return now >= self.due_ms };
        let has_answered = |(id, _)| {
            self.state
                .rules
                .get(&id)
                .is_some_and(|own| own.is_silent || own.sampled_ms == sampled_ms)
        };
        let rules = group.rule_ids().into_iter().zip(&group.rules);
        changed_ms == self.stored.changed_ms
            && rules.filter(|rule| rule.1.name() == name).all(has_answered)
    }
}

impl Evaluator {
    pub(super) async fn heirs(&self, is_removed: impl Fn(&str) -> bool) -> Result<Vec<Heir>> {
        let groups = Arc::<[_]>::from(self.ruler.catalog.groups(|other| {
            other.key.tenant == self.stored.key.tenant
                && other.group.rules.iter().any(|rule| is_removed(rule.name()))
        }));
        let mut states = self.checkpoints(&groups, self.ruler.now_millis()).await?.into_iter();
        let heir = |stored: &Arc<Stored>| {
            let changed_ms = stored.changed_ms.min(self.stored.changed_ms + MAX_MOVE_MS);
            let due_ms = changed_ms + stored.group.interval_ms() + START_MARGIN_MS;
            Heir {
                stored: stored.clone(),
                state: states.next().flatten().unwrap_or_default(),
                due_ms,
            }
        };
        Ok(groups.iter().map(heir).collect())
    }

    /// Whether a lack of samples at an heir's last time shows that it does not give them.
    pub(super) fn has_spoken(&self, heir: &Heir, removed: &RuleState) -> bool {
        let (now, changed) = (self.ruler.now_millis(), heir.stored.changed_ms);
        let has_passed = Some(heir.sampled_ms(now)) >= self.last_found(removed)
            && heir.state.time_ms >= Some(changed);
        // A group that began after an outage may know nothing of it.
        let may_be_unaware = |settled| {
            (self.stored.changed_ms - MAX_MOVE_MS..settled).contains(&changed)
                && heir.state.time_ms < Some(settled)
        };
        heir.is_current(now)
            && heir.has_evaluated(removed.name(), now)
            && (has_passed || now >= heir.due_ms)
            && self.trust_after(changed, 0) == Trust::Full
            && !self.state.settled_ms.is_some_and(may_be_unaware)
    }

    /// In the time of samples.
    fn last_found(&self, removed: &RuleState) -> Option<i64> {
        let fired = removed.alerts.values().filter_map(|alert| alert.fired_at).max();
        removed.sampled_ms.max(fired.map(|time| self.sample_time(time)))
    }

    /// The firing alerts of a removed rule that its heirs' rules do not find from `time` to now.
    pub(super) async fn unfound(
        &self,
        heirs: &[&Heir],
        removed: &RuleState,
        time: i64,
    ) -> Result<Alerts> {
        let mut alerts = Alerts::clone(&removed.alerts);
        alerts.retain(|_, alert| alert.is_firing() && alert.fired_at <= Some(time));
        let mut rules = Vec::new();
        for heir in heirs {
            let Stored { key, group, .. } = &*heir.stored;
            let own =
                heir.rules(removed.name()).flat_map(|own| Rule::new(key.language, group, own));
            let own = own.filter(|rule| alerts.keys().any(|labels| rule.may_give(labels)));
            rules.extend(own.map(|rule| (Arc::new(rule), group.query_offset_ms())));
        }
        let may_keep = |rule: &Rule| rule.alerting.is_some_and(|own| own.keep_firing_ms > 0);
        // Groups that wait for senders record nothing meanwhile.
        let tenant = &self.stored.key.tenant;
        let groups = self.ruler.catalog.groups(|other| other.key.tenant == *tenant);
        let is_unclear = |rule: &Rule| may_keep(rule) || reads_output(rule, &groups);
        if rules.len() > MAX_ASKED_RULES || rules.iter().any(|(rule, _)| is_unclear(rule)) {
            return Ok(Alerts::new());
        }
        for (rule, offset_ms) in rules {
            self.keep_ended(&mut alerts, (&rule, offset_ms), time, time).await?;
        }
        Ok(alerts)
    }
}
