//! An alert's life: pending, firing and resolved, as in Prometheus.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use treering_core::{Labels, METRIC_NAME};

use crate::rule::{Alerting, Outcome, number};

/// A resolved alert is sent for this long, in case an Alertmanager missed it.
const KEEP_RESOLVED_MS: i64 = 15 * 60_000;
pub const RESEND_MS: i64 = 60_000;
pub const ALERT_METRICS: [&str; 2] = ["ALERTS", "ALERTS_FOR_STATE"];

/// One rule's, by their labels.
pub type Alerts = BTreeMap<Labels, Alert>;

/// Times are in milliseconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Alert {
    pub annotations: Labels,
    /// As text, since JSON has no NaN.
    pub value: String,
    pub active_at: i64,
    pub fired_at: Option<i64>,
    pub keep_firing_since: Option<i64>,
    pub resolved_at: Option<i64>,
    /// Not kept, so that a successor sends everything again.
    #[serde(skip)]
    sent_at: Option<i64>,
}

impl Alert {
    /// `None` once it is resolved.
    pub fn state(&self) -> Option<&'static str> {
        let state = if self.fired_at.is_some() { "firing" } else { "pending" };
        self.resolved_at.is_none().then_some(state)
    }

    /// Whether Alertmanager should hear of it now, which is then taken as done.
    pub fn take_turn(&mut self, now: i64) -> bool {
        let is_due = self.fired_at.is_some() && self.sent_at.is_none_or(|at| now - at >= RESEND_MS);
        self.sent_at = if is_due { Some(now) } else { self.sent_at };
        is_due
    }

    /// Its samples of `ALERTS` and `ALERTS_FOR_STATE`.
    pub fn samples(&self, labels: &Labels) -> impl Iterator<Item = (Labels, f64)> {
        let [of_state, of_start] = ALERT_METRICS.map(|name| labels.with(METRIC_NAME, name));
        let start = (self.active_at / 1000) as f64;
        let samples = |state| [(of_state.with("alertstate", state), 1.0), (of_start, start)];
        self.state().map(samples).into_iter().flatten()
    }
}

/// Takes the alerts whose condition holds at `now`. A second call for one time changes nothing.
pub fn advance(alerts: &mut Alerts, rule: Alerting, holding: Vec<Outcome>, now: i64) {
    let mut before = std::mem::take(alerts);
    for Outcome { labels, value, annotations } in holding {
        let active = before.remove(&labels).filter(|alert| alert.resolved_at.is_none());
        let alert = active.unwrap_or(Alert { active_at: now, ..Alert::default() });
        // A `for` that was made longer takes an alert back to pending.
        let fired_at =
            (now - alert.active_at >= rule.hold_ms).then(|| alert.fired_at.unwrap_or(now));
        let value = format!("{:e}", number(&value)).replace("inf", "Inf");
        alerts.insert(
            labels,
            Alert { annotations, value, fired_at, keep_firing_since: None, ..alert },
        );
    }
    for (labels, mut alert) in before.into_iter().filter(|(_, alert)| alert.fired_at.is_some()) {
        if alert.resolved_at.is_none()
            && now - *alert.keep_firing_since.get_or_insert(now) >= rule.keep_firing_ms
        {
            (alert.resolved_at, alert.sent_at) = (Some(now), None);
        }
        if alert.resolved_at.is_none_or(|at| now - at <= KEEP_RESOLVED_MS) {
            alerts.insert(labels, alert);
        }
    }
}
