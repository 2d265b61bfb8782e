//! The settings that shape a sample's labels, apart from its tenant's rules.

use serde::{Deserialize, Serialize};

/// They are the same for all tenants, and go by a sample's time as [`super::Relabelling`] does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Translation {
    /// Whether OTLP metric names gain their unit and `_total`.
    pub otlp_suffixes: bool,
    /// The OTLP resource attributes that become labels of every series, in order.
    pub otlp_promote: Vec<String>,
    /// The labels that tell the members of an HA pair apart, in order. `__replica__` always does, and is left out.
    pub replica_labels: Vec<String>,
}

impl Default for Translation {
    fn default() -> Self {
        let replica_labels = vec!["prometheus_replica".into()];
        Self { otlp_suffixes: true, otlp_promote: Vec::new(), replica_labels }
    }
}

impl Translation {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub fn has_otlp_settings_of(&self, other: &Self) -> bool {
        self.otlp_suffixes == other.otlp_suffixes && self.otlp_promote == other.otlp_promote
    }
}
