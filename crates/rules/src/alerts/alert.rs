//! An alert's life: pending, firing and gone, as in Prometheus.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use treering_core::{Labels, METRIC_NAME};

use crate::rule::{Alerting, Outcome, number};

/// An alert's entries in its rule's state, its announcer and the queues.
const OVERHEAD_BYTES: usize = 400;
pub const NAME_LABEL: &str = "alertname";
const STATE_LABEL: &str = "alertstate";
pub const ALERT_METRICS: [&str; 2] = ["ALERTS", "ALERTS_FOR_STATE"];

/// Whether an expression asks for the series of alerts.
///
/// Any selector without a name may find them too. If that counted, all such rules would wait for each
/// other's checkpoints at every time, and hardly catch up after an outage.
pub fn reads_alerts(expr: &str) -> bool {
    [ALERT_METRICS[0], NAME_LABEL, STATE_LABEL].iter().any(|name| expr.contains(name))
}

/// One rule's alerts, by their labels.
pub type Alerts = BTreeMap<Labels, Alert>;

/// Times are in milliseconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Alert {
    pub annotations: Labels,
    /// The value is text, since JSON has no NaN.
    pub value: String,
    pub active_at: i64,
    /// The last time at which its condition held.
    pub found_at: i64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fired_at: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keep_firing_since: Option<i64>,
    /// Whether it has fired only at past times, of which Alertmanagers hear nothing.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_past: bool,
}

impl Alert {
    /// An alert whose condition holds at `time`, and which goes on from `before`.
    pub fn found(before: Option<&Self>, rule: Alerting, outcome: &Outcome, time: i64) -> Self {
        let (active_at, fired_at) =
            before.map_or((time, None), |alert| (alert.active_at, alert.fired_at));
        Self {
            annotations: outcome.annotations.clone(),
            value: format!("{:e}", number(&outcome.value)).replace("inf", "Inf"),
            active_at,
            found_at: time,
            // A `for` that was made longer takes an alert back to pending.
            fired_at: (time - active_at >= rule.hold_ms)
                .then(|| fired_at.unwrap_or(time).min(time)),
            ..Self::default()
        }
    }

    /// What is left of it at a time when its condition does not hold.
    pub fn kept(&self, rule: Alerting, time: i64) -> Option<Self> {
        let since = self.keep_firing_since.unwrap_or(time);
        let is_kept = self.fired_at.is_some() && time - since < rule.keep_firing_ms;
        is_kept.then(|| Self { keep_firing_since: Some(since), ..self.clone() })
    }

    pub fn state(&self) -> &'static str {
        if self.fired_at.is_some() { "firing" } else { "pending" }
    }

    /// Whether Alertmanagers are to have it as firing.
    pub fn is_announced(&self) -> bool {
        self.fired_at.is_some() && !self.is_past
    }

    /// The alert's samples of `ALERTS` and `ALERTS_FOR_STATE`.
    pub fn samples(&self, labels: &Labels) -> [(Labels, f64); 2] {
        let [state, start] = ALERT_METRICS.map(|metric| labels.with(METRIC_NAME, metric));
        [(state.with(STATE_LABEL, self.state()), 1.0), (start, (self.active_at / 1000) as f64)]
    }
}

pub fn bytes(labels: &Labels, annotations: &Labels) -> usize {
    OVERHEAD_BYTES + labels.packed().len() + annotations.packed().len()
}
