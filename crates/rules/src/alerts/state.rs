//! The state of one alerting rule, and how evaluations change it. Nothing here does I/O.
//!
//! Each time is evaluated once it is due. If it is past the watermark, that is a *preview*, which may
//! begin and fire alerts but ends none. Times up to the watermark are *settled*, in order, and go as
//! in Prometheus.

use std::{cmp::Reverse, sync::Arc};

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use treering_core::Labels;

use super::alert::{self, Alert, Alerts};
use crate::rule::{Alerting, Outcome};

/// Times are in milliseconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RuleState {
    pub interval_ms: i64,
    /// The newest time that was evaluated.
    pub evaluated_ms: Option<i64>,
    pub settled_ms: Option<i64>,
    /// The times up to this will not be settled.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub skipped_ms: Option<i64>,
    /// The newest time, if it failed for good.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub failed_ms: Option<i64>,
    /// Until it has settled this time, it may still take over the alerts of removed rules.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub added_ms: Option<i64>,
    /// When the rule was removed or changed. Its alerts wait for other rules to take them over.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub removed_ms: Option<i64>,
    pub seconds: f32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// Whether that error stops its alerts from being sent.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_silent: bool,
    /// The alerts at the settled time.
    #[serde(skip_serializing_if = "Alerts::is_empty")]
    pub settled: Arc<Alerts>,
    /// The alerts that previews have found since, for as long as they hold or once they have fired.
    #[serde(skip_serializing_if = "Alerts::is_empty")]
    pub previewed: Arc<Alerts>,
    /// [`Self::worst`], while the alerts are in a checkpoint's overflow.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub worst: Option<String>,
}

impl RuleState {
    pub fn get(&self, labels: &Labels) -> Option<&Alert> {
        self.previewed.get(labels).or_else(|| self.settled.get(labels))
    }

    /// The alerts as they are now.
    pub fn alerts(&self) -> impl Iterator<Item = (&Labels, &Alert)> {
        let settled = self.settled.iter().filter(|entry| !self.previewed.contains_key(entry.0));
        settled.chain(self.previewed.iter())
    }

    /// The last time at which an evaluation showed that one of its alerts was due.
    pub fn confirmed_ms(&self, labels: &Labels) -> Option<i64> {
        // A settled time also confirms an alert that only `keep_firing_for` keeps.
        let settled_ms = self.settled_ms.filter(|_| self.settled.contains_key(labels));
        self.get(labels).map(|alert| alert.found_at).max(settled_ms)
    }

    /// `firing` if any of its alerts is, or else `pending` if any is.
    pub fn worst(&self) -> Option<&str> {
        self.alerts().map(|entry| entry.1.state()).min().or(self.worst.as_deref())
    }

    pub fn bytes(&self) -> usize {
        self.alerts().map(|(labels, alert)| alert::bytes(labels, &alert.annotations)).sum()
    }

    /// Whether the two have the same alerts in the same states, and the same health.
    pub fn looks_like(&self, other: &Self) -> bool {
        let is_in = |a: &Self, b: &Self| {
            a.alerts().all(|(labels, alert)| b.get(labels).map(Alert::state) == Some(alert.state()))
        };
        let health = |state: &Self| (state.evaluated_ms.is_some(), state.error.is_some());
        health(self) == health(other) && is_in(self, other) && is_in(other, self)
    }

    /// Whether these outcomes would begin, fire or end an alert.
    pub fn is_changed_by(&self, rule: Alerting, outcomes: &[Outcome], time: i64) -> bool {
        let stays = |outcome: &Outcome| {
            self.get(&outcome.labels).is_some_and(|alert| {
                alert.fired_at.is_some() || time - alert.active_at < rule.hold_ms
            })
        };
        outcomes.len() != self.alerts().count() || !outcomes.iter().all(stays)
    }

    /// Whether the outcomes of a preview say anything new of an alert. If the time `is_final`, that
    /// includes the end of one whose condition has ceased before.
    pub fn is_news_to_previews(
        &self,
        rule: Alerting,
        found: (&[Outcome], i64),
        is_final: bool,
    ) -> bool {
        is_news(self.alerts(), self.evaluated_ms, rule, found, is_final)
    }

    /// The same for a time that is being settled.
    pub fn is_news_to_settled(&self, rule: Alerting, found: (&[Outcome], i64)) -> bool {
        is_news(self.settled.iter(), self.settled_ms, rule, found, true)
    }

    /// Gives it another rule's alert, unless it has one with those labels that began earlier or held later.
    pub fn adopt(&mut self, labels: &Labels, other: &Self) {
        let rank = |alert: &Alert| (Reverse(alert.active_at), alert.found_at);
        let both = [
            (&mut self.previewed, other.get(labels)),
            (&mut self.settled, other.settled.get(labels)),
        ];
        for (alerts, alert) in both {
            if let Some(alert) =
                alert.filter(|alert| alerts.get(labels).map(rank) < Some(rank(alert)))
            {
                Arc::make_mut(alerts).insert(labels.clone(), alert.clone());
            }
        }
    }

    pub fn remove(&mut self, labels: &Labels) {
        Arc::make_mut(&mut self.settled).remove(labels);
        Arc::make_mut(&mut self.previewed).remove(labels);
    }

    /// The alert that a preview goes on from. Settled times may have shown that it began earlier.
    fn earliest(&self, labels: &Labels) -> Option<&Alert> {
        let both = [&self.previewed, &self.settled].map(|alerts| alerts.get(labels));
        both.into_iter().flatten().min_by_key(|alert| alert.active_at)
    }

    /// The alerts that a preview would send, if they have held at all times that are not settled.
    pub fn about_to_fire<'a>(
        &self,
        rule: Alerting,
        outcomes: &'a [Outcome],
        time: i64,
    ) -> Vec<&'a Labels> {
        let is_due = |labels: &&Labels| {
            !self.get(labels).is_some_and(Alert::is_announced)
                && self.earliest(labels).is_some_and(|alert| time - alert.active_at >= rule.hold_ms)
        };
        outcomes.iter().map(|outcome| &outcome.labels).filter(is_due).collect()
    }

    /// Some alerts have lapsed, and `returns` tells when they began again.
    pub fn preview(
        &mut self,
        rule: Alerting,
        outcomes: &[Outcome],
        time: i64,
        returns: &HashMap<Labels, i64>,
    ) {
        let fired = self.previewed.iter().filter(|entry| entry.1.fired_at.is_some());
        let mut previewed =
            Alerts::from_iter(fired.map(|entry| (entry.0.clone(), entry.1.clone())));
        for outcome in outcomes {
            let both = [&self.previewed, &self.settled].map(|alerts| alerts.get(&outcome.labels));
            let again = returns
                .get(&outcome.labels)
                .map(|&returned_ms| Alert { active_at: returned_ms, ..Alert::default() });
            let before = again.as_ref().or_else(|| self.earliest(&outcome.labels));
            // It may come from a rule that had got further.
            let time = both.into_iter().flatten().map(|alert| alert.found_at).fold(time, i64::max);
            previewed.insert(outcome.labels.clone(), Alert::found(before, rule, outcome, time));
        }
        self.previewed = Arc::new(previewed);
        self.evaluated_ms = Some(time);
        self.failed_ms = None;
        self.error = None;
        self.is_silent = false;
    }

    /// Takes the next settled time, whose alerts count as past until [`Self::finish_settling`].
    pub fn settle(&mut self, rule: Alerting, outcomes: &[Outcome], time: i64) {
        let has_skipped = self.settled_ms.is_none_or(|last| time - last > self.interval_ms);
        let kept =
            |(labels, alert): (&Labels, &Alert)| Some((labels.clone(), alert.kept(rule, time)?));
        let mut settled = Alerts::from_iter(self.settled.iter().filter_map(kept));
        for outcome in outcomes {
            // Only previews know of the times that were skipped.
            let previewed = self
                .previewed
                .get(&outcome.labels)
                .filter(|alert| alert.active_at <= time && has_skipped);
            let before = self.settled.get(&outcome.labels).into_iter().chain(previewed);
            let alert =
                Alert::found(before.min_by_key(|alert| alert.active_at), rule, outcome, time);
            settled.insert(outcome.labels.clone(), alert);
        }
        for (labels, alert) in self.previewed.iter().filter(|entry| entry.1.found_at < time) {
            if has_skipped && !settled.contains_key(labels) {
                settled.extend(kept((labels, alert)));
            }
        }
        let is_open = |labels: &Labels, alert: &Alert| {
            alert.found_at > time
                && (alert.fired_at.is_some()
                    || alert.active_at > time
                    || settled.contains_key(labels))
        };
        if !self.previewed.iter().all(|(labels, alert)| is_open(labels, alert)) {
            Arc::make_mut(&mut self.previewed).retain(|labels, alert| is_open(labels, alert));
        }
        self.settled = Arc::new(settled);
        self.settled_ms = Some(time);
        self.skipped_ms = None;
    }

    /// Keeps back from Alertmanagers what has fired only in the past, given the state before those times.
    pub fn finish_settling(&mut self, before: &Self) {
        if self.settled_ms < self.evaluated_ms {
            for (labels, alert) in Arc::make_mut(&mut self.settled) {
                alert.is_past = !before.get(labels).is_some_and(Alert::is_announced);
            }
        } else if self.settled.values().any(|alert| alert.is_past) {
            Arc::make_mut(&mut self.settled).values_mut().for_each(|alert| alert.is_past = false);
        }
    }
}

/// Whether outcomes differ from those of `last_ms`, or would fire or end one of the alerts of that time.
fn is_news<'a>(
    mut alerts: impl Iterator<Item = (&'a Labels, &'a Alert)>,
    last_ms: Option<i64>,
    rule: Alerting,
    (outcomes, time): (&[Outcome], i64),
    may_end: bool,
) -> bool {
    let mut unknown = HashSet::from_iter(outcomes.iter().map(|outcome| &outcome.labels));
    let changes = |(labels, alert): (&Labels, &Alert)| {
        let has_held = Some(alert.found_at) >= last_ms;
        match unknown.remove(labels) {
            true => !has_held || alert.fired_at.is_none() && time - alert.active_at >= rule.hold_ms,
            false => has_held || may_end && alert.kept(rule, time).is_none(),
        }
    };
    alerts.any(changes) || !unknown.is_empty()
}
