//! Ends the series and alerts of rules that were removed, unless another rule now gives them, as
//! after a rename or a move.

use std::{collections::BTreeSet, sync::Arc};

use foldhash::HashSet;
use treering_core::{Labels, METRIC_NAME, Result};

use super::Evaluator;
use crate::{
    alert::{self, FOR_STATE_METRIC, NAME_LABEL},
    catalog::Stored,
    checkpoint::{Checkpoint, RuleState},
    output::Output,
};

/// Tools move a group by deleting it and then storing it.
const DELETION_GRACE_MS: i64 = 10_000;
/// For a changed group to reach its evaluator, and for its first samples to be stored.
const START_MARGIN_MS: i64 = 20_000;
/// A group that is changed this long after the removal is not waited for.
pub const MAX_MOVE_MS: i64 = 300_000;
/// A group that stays behind while writes work is waited for this long, and looked at this often.
const MAX_LATE_MS: i64 = 300_000;
const LOOK_EVERY_MS: i64 = 5000;

fn name(state: &RuleState) -> &str {
    let alert = state.alerts.keys().next().and_then(|labels| labels.get(NAME_LABEL));
    alert.unwrap_or(&state.record)
}

impl Evaluator {
    /// Returns whether it has ended any.
    pub async fn retire_removed_rules(&mut self) -> Result<bool> {
        let (now, changed) = (self.ruler.now_millis(), self.stored.changed_ms);
        let kept: HashSet<_> = self.rules.iter().map(|rule| rule.0).collect();
        // Alertmanagers may have heard of alerts that were never stored.
        for (id, firing) in self.announcer.release(|id| !kept.contains(&id)) {
            let alerts = Arc::make_mut(&mut self.state.rules.entry(id).or_default().alerts);
            for (labels, alert) in firing {
                if alerts.get(&labels).is_none_or(|own| own.state().is_none()) {
                    alerts.insert(labels, alert);
                }
            }
        }
        let may_begin = match self.rules.is_empty() {
            true => now >= changed + DELETION_GRACE_MS,
            false => self.state.time_ms >= Some(changed),
        };
        let was_out = [&self.outages, &self.ruler.outages].map(|own| own.lock().is_recent(now));
        if !may_begin || now < self.retire_at || was_out.contains(&true) {
            return Ok(false);
        }
        let removed: Vec<_> =
            self.state.rules.iter().filter(|rule| !kept.contains(rule.0)).collect();
        if removed.is_empty() {
            return Ok(false);
        }

        self.ruler.catalog.check().await?;
        let names: HashSet<_> = removed.iter().map(|rule| name(rule.1)).collect();
        let heirs = self.ruler.catalog.groups(|other| {
            other.key.tenant == self.stored.key.tenant
                && other.group.rules.iter().any(|rule| names.contains(rule.name()))
        });
        let first_samples = heirs.iter().filter(|heir| heir.key != self.stored.key).map(|heir| {
            heir.changed_ms.min(changed + MAX_MOVE_MS) + heir.group.interval_ms() + START_MARGIN_MS
        });
        if let Some(due) = first_samples.max().filter(|&due| now < due) {
            self.retire_at = due;
            return Ok(false);
        }
        if !self.are_current(&heirs).await? {
            self.probe().await?;
            let now = self.ruler.now_millis();
            let was_out = self.outages.lock().is_recent(now);
            self.heirs_late_since.take_if(|_| was_out);
            if now < *self.heirs_late_since.get_or_insert(now) + MAX_LATE_MS {
                self.retire_at = now + LOOK_EVERY_MS;
                return Ok(false);
            }
        }
        self.heirs_late_since = None;
        let lag = heirs.iter().map(|heir| heir.group.interval_ms() + heir.group.query_offset_ms());
        let window_ms = lag.max().map(|lag| lag + START_MARGIN_MS);
        let mut next = self.state.clone();
        for (&id, state) in removed {
            self.retire(id, state, window_ms).await?;
            next.rules.remove(&id);
        }
        self.commit(next);
        Ok(true)
    }

    /// Whether each has stored a recent time. Only then does a lack of samples mean anything.
    async fn are_current(&self, heirs: &[Arc<Stored>]) -> Result<bool> {
        if heirs.is_empty() {
            return Ok(true);
        }
        let heirs = Arc::<[_]>::from(heirs);
        let answer = self.retrying(0, move |ruler, query| {
            let heirs = heirs.clone();
            async move {
                let (backend, groups) =
                    (&*ruler.config.backend, Vec::from_iter(heirs.iter().map(Arc::as_ref)));
                let found =
                    Checkpoint::current(backend, &query, &groups, ruler.now_millis()).await?;
                let since = ruler.now_millis() - START_MARGIN_MS / 2;
                Ok(groups.iter().zip(found).all(|(heir, state)| {
                    state.and_then(|state| state.time_ms) >= Some(since - heir.group.interval_ms())
                }))
            }
        });
        Ok(answer.await?.unwrap_or(false))
    }

    /// If other rules have its name, `window_ms` is sure to hold a sample of each.
    async fn retire(&self, id: u64, state: &RuleState, window_ms: Option<i64>) -> Result<()> {
        let mut ended = self.recorded_series(state, |_| true).await?;
        ended.extend(alert::series(&state.alerts));
        let (interval, now) = (self.stored.group.interval_ms(), self.ruler.now_millis());
        let last = state.sampled_ms.unwrap_or(self.sample_time(self.state.time_ms.unwrap_or(now)));
        // An evaluator that died before its checkpoint has given samples after the last.
        let removed = self.sample_time(self.stored.changed_ms);
        if let (Some(example), Some(window_ms)) = (ended.first(), window_ms) {
            let is_foreign =
                |millis| millis > last.max(removed - 1) || (last - millis) % interval != 0;
            let foreign = self.recorded_by_others(example, window_ms, is_foreign).await?;
            ended.retain(|labels| foreign.as_ref().is_some_and(|all| !all.contains(labels)));
        }
        // Such samples may lie at or after the first marker, so there is a second.
        let due = now.clamp(last + 1, last + interval);
        for millis in BTreeSet::from([due, due.max(self.sample_time(now))]) {
            let mut output = Output::new(millis);
            output.add(id, Vec::new(), ended.clone());
            self.store(&mut output, self.rules.len()).await?;
        }
        let ended: HashSet<Labels> = ended.into_iter().collect();
        let has_ended = |alert: &Labels| {
            window_ms.is_none() || ended.contains(&alert.with(METRIC_NAME, FOR_STATE_METRIC))
        };
        self.announcer.retire(id, self.source(Arc::default()), &state.alerts, has_ended);
        Ok(())
    }
}
