//! What rules have recorded, read back. Series and alerts go by their labels, whichever group or
//! node gave them.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use treering_core::{Labels, METRIC_NAME, Result};
use treering_promql::{Data, Timing};

use super::{Evaluator, Patience};
use crate::{
    alert::{ALERT_METRICS, Alert, FOR_STATE_METRIC, NAME_LABEL, is_among},
    catalog::Stored,
    checkpoint::{Checkpoint, RuleState, fingerprint},
    rule::number,
};

/// The name of the rule that gives a series.
pub fn rule_name(labels: &Labels) -> &str {
    let metric = labels.get(METRIC_NAME).unwrap_or_default();
    labels.get(NAME_LABEL).filter(|_| ALERT_METRICS.contains(&metric)).unwrap_or(metric)
}

/// A JSON string is a PromQL string too.
pub fn equal(label: &str, value: &str) -> String {
    format!("{label}={}", serde_json::Value::from(value))
}

impl Evaluator {
    /// Those series of a recording rule's last time whose fingerprints are `wanted`.
    pub(super) async fn recorded_series(
        &self,
        state: &RuleState,
        wanted: impl Fn(u64) -> bool,
    ) -> Result<Vec<Labels>> {
        let is_wanted = |labels: &Labels| {
            let own = fingerprint(labels);
            wanted(own) && state.series.binary_search(&own).is_ok()
        };
        match (&state.labels, state.sampled_ms) {
            _ if !state.series.iter().any(|&own| wanted(own)) => Ok(Vec::new()),
            (Some(labels), _) => Ok(labels.iter().filter(|own| is_wanted(own)).cloned().collect()),
            (None, millis) => {
                let timing = Timing { lookback: 1, ..Timing::instant(millis.unwrap_or_default()) };
                let text = format!("{{{}}}", equal(METRIC_NAME, &state.record));
                let Some(Data::Vector(all)) = self.read(text, timing).await? else {
                    return Ok(Vec::new());
                };
                Ok(all.into_iter().map(|series| series.0).filter(is_wanted).collect())
            }
        }
    }

    /// Since when, in milliseconds, each alert of this name was active just before `time`.
    pub(super) async fn recorded_starts(
        &self,
        name: &str,
        time: i64,
    ) -> Result<HashMap<Labels, i64>> {
        let mut timing = Timing::instant(self.sample_time(time) - 1);
        timing.lookback = timing.lookback.max(2 * self.stored.group.interval_ms());
        let text = format!("{FOR_STATE_METRIC}{{{}}}", equal(NAME_LABEL, name));
        let Some(Data::Vector(all)) = self.read(text, timing).await? else {
            return Ok(HashMap::default());
        };
        let start = |(labels, secs): (Labels, _)| {
            (labels.with(METRIC_NAME, ""), ((number(&secs) * 1000.0) as i64).clamp(0, time))
        };
        Ok(all.into_iter().map(start).collect())
    }

    /// The series of the same rule name as `example` that have a sample from `since_ms` on,
    /// at a time that `is_foreign`. `None` if that cannot be told.
    pub(super) async fn recorded_by_others(
        &self,
        example: &Labels,
        since_ms: i64,
        is_foreign: impl Fn(i64) -> bool,
    ) -> Result<Option<HashSet<Labels>>> {
        let name = rule_name(example);
        let selector = match example.get(METRIC_NAME) {
            Some(metric) if metric == name => equal(METRIC_NAME, name),
            _ => {
                format!("{METRIC_NAME}=~'{}', {}", ALERT_METRICS.join("|"), equal(NAME_LABEL, name))
            }
        };
        let now = self.ruler.now_millis().max(since_ms);
        let (timing, window_ms) = (Timing::instant(now), now - since_ms + 1);
        let Some(Data::Matrix(all)) =
            self.read(format!("{{{selector}}}[{window_ms}ms]"), timing).await?
        else {
            return Ok(None);
        };
        let foreign = all.into_iter().filter(|own| own.points.iter().any(|own| is_foreign(own.0)));
        Ok(Some(foreign.map(|series| series.labels).collect()))
    }

    /// Those of a rule's stored alerts that any evaluator has ended since. None if that cannot be told.
    pub(super) async fn ended_since(&self, state: &RuleState) -> Result<HashSet<Labels>> {
        let is_stored = |alert: &Alert| {
            alert.is_firing() && alert.fired_at.map(|at| self.sample_time(at)) <= state.sampled_ms
        };
        let Some(last) = state.sampled_ms.filter(|_| state.alerts.values().any(is_stored)) else {
            return Ok(HashSet::default());
        };
        let (now, name) = (self.ruler.now_millis().max(last), equal(NAME_LABEL, state.name()));
        let (all, lookback) = (format!("ALERTS{{{name}, alertstate='firing'}}"), now - last + 1);
        let text = format!("last_over_time({all}[{lookback}ms]) unless {all}");
        let timing = Timing { lookback, ..Timing::instant(now) };
        let Some(Data::Vector(ended)) = self.read_with(Patience::Spent, text, timing).await? else {
            return Ok(HashSet::default());
        };
        let ended = HashSet::from_iter(ended.into_iter().map(|series| series.0));
        let own = state.alerts.iter().filter(|own| is_stored(own.1) && is_among(own.0, &ended));
        Ok(own.map(|(labels, _)| labels.clone()).collect())
    }

    /// The newest of each group that has stored one since about `millis`. None if the query fails.
    pub(super) async fn checkpoints(
        &self,
        groups: &Arc<[Arc<Stored>]>,
        millis: i64,
    ) -> Result<Vec<Option<Checkpoint>>> {
        if groups.is_empty() {
            return Ok(Vec::new());
        }
        let sought = groups.clone();
        let states = self.retrying(Patience::Brief, move |ruler, query| {
            let sought = sought.clone();
            async move {
                let groups = Vec::from_iter(sought.iter().map(Arc::as_ref));
                Checkpoint::current(&*ruler.config.backend, &query, &groups, millis).await
            }
        });
        Ok(states.await?.unwrap_or_default())
    }

    /// `None` if the query itself fails, which must not stop the group.
    pub(super) async fn read(&self, text: String, timing: Timing) -> Result<Option<Data>> {
        self.read_with(Patience::Brief, text, timing).await
    }

    async fn read_with(
        &self,
        patience: Patience,
        text: String,
        timing: Timing,
    ) -> Result<Option<Data>> {
        let answer = self.retrying(patience, move |ruler, query| {
            let text = text.clone();
            async move {
                Ok(treering_promql::evaluate(&*ruler.config.backend, &query, &text, timing)
                    .await?
                    .data)
            }
        });
        let group = &self.stored.key.name;
        let warn =
            |error: &_| tracing::warn!(%error, group, "cannot read what rules have recorded");
        Ok(answer.await?.inspect_err(warn).ok())
    }
}
