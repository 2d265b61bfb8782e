//! The metrics that are derived from spans, and what a tenant may choose about them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Error, METRIC_NAME, Matcher, Result, Timestamp};

/// As in Tempo, a series is there for this long after its last span, with a rate of zero.
pub const STALE_AFTER: Duration = Duration::from_secs(15 * 60);
/// No span that starts later than this after a call of the service graph has a say in that call.
/// Otherwise each new span could change any recorded time. It covers two clocks that are 90 s wrong.
pub const CALL_SETTLED_AFTER: Duration = Duration::from_secs(180);
/// The labels that `traces_spanmetrics_*` have besides their dimensions.
const FIXED_LABELS: [&str; 5] = ["service", "span_name", "span_kind", "status_code", "le"];
const MAX_DIMENSIONS: usize = 16;
const MAX_BUCKETS: usize = 64;

/// The metrics that one of a collector's connectors gives. It may never need some of them.
pub struct Connector {
    pub prefix: &'static str,
    counters: &'static [&'static str],
    histograms: &'static [&'static str],
}

pub const SERVICE_GRAPH: Connector = Connector {
    prefix: "traces_service_graph_",
    counters: &["request_total", "request_failed_total"],
    histograms: &["request_server_seconds", "request_client_seconds"],
};

pub const CONNECTORS: [Connector; 2] = [
    Connector {
        prefix: "traces_spanmetrics_",
        counters: &["calls_total"],
        histograms: &["latency"],
    },
    SERVICE_GRAPH,
];

impl Connector {
    /// With the names that its histograms have if they are native.
    pub fn metrics(&self) -> impl Iterator<Item = String> {
        let natives = self.histograms.iter().map(|name| format!("{}{name}", self.prefix));
        self.derived_metrics().chain(natives)
    }

    pub fn derived_metrics(&self) -> impl Iterator<Item = String> {
        let parts = |name| ["_bucket", "_count", "_sum"].map(|part| format!("{name}{part}"));
        let counters = self.counters.iter().map(|name| name.to_string());
        let names = counters.chain(self.histograms.iter().flat_map(parts));
        names.map(|name| format!("{}{name}", self.prefix))
    }

    /// A pattern such as `.+` lets these metrics pass too, but does not ask for them.
    pub fn is_named_by(&self, matcher: &Matcher) -> bool {
        matcher.name() == METRIC_NAME
            && matcher.value().contains(self.prefix)
            && !matcher.matches("")
            && self.metrics().any(|metric| matcher.matches(&metric))
    }
}

pub fn are_named_in(selector: &[Matcher]) -> bool {
    selector.iter().any(|matcher| CONNECTORS.iter().any(|connector| connector.is_named_by(matcher)))
}

/// A tenant's `span_metrics`, as the file of limits has it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The attributes, of a span or else of its resource, that become labels.
    pub dimensions: Vec<String>,
    /// Upper bounds in seconds. With none, they are Tempo's.
    pub histogram_buckets: Vec<f64>,
}

/// Settings that have been replaced.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Former {
    pub until: Timestamp,
    /// `None` if span metrics were off.
    pub settings: Option<Settings>,
}

impl Settings {
    pub fn label_of(dimension: &str) -> String {
        dimension.replace(|c: char| !c.is_ascii_alphanumeric(), "_")
    }

    pub fn bounds_nanos(&self) -> Vec<u64> {
        self.histogram_buckets.iter().map(|seconds| (seconds * 1e9).round() as u64).collect()
    }

    pub fn check(&self) -> Result<()> {
        let refuse = |cause: String| Err(Error::Invalid(format!("span_metrics: {cause}")));
        if self.dimensions.len() > MAX_DIMENSIONS || self.histogram_buckets.len() > MAX_BUCKETS {
            return refuse(format!(
                "the limits are {MAX_DIMENSIONS} dimensions and {MAX_BUCKETS} buckets"
            ));
        }
        let mut labels = Vec::from(FIXED_LABELS.map(String::from));
        for dimension in &self.dimensions {
            let label = Self::label_of(dimension);
            if label.is_empty() || label.starts_with("__") || labels.contains(&label) {
                return refuse(format!(
                    "the dimension {dimension:?} cannot have the label {label:?}"
                ));
            }
            labels.push(label);
        }
        let bounds = self.bounds_nanos();
        if !bounds.is_sorted_by(|a, b| a < b)
            || bounds.iter().any(|&nanos| nanos == 0 || nanos == u64::MAX)
        {
            return refuse(
                "histogram_buckets must be seconds that rise, above 0 and without +Inf".into(),
            );
        }
        Ok(())
    }
}
