//! Exemplars and metric metadata, kept as log lines of internal tenants.
//!
//! They get durability, retention and exactly-once from the logs engine, and cost the sample path
//! nothing. Each line is a packed label set. Part of the storage format.

use std::time::Duration;

use crate::{Labels, LabelsRef, METRIC_NAME, Matcher, Result, SERVICE_NAME};

pub const EXEMPLARS: &str = "exemplars";
pub const METADATA: &str = "metadata";
/// Not lines, but one series of claims for each series of OTLP deltas.
pub const DELTAS: &str = "deltas";
/// The purposes of all internal tenants. The last has the state of rules.
pub const PURPOSES: [&str; 4] = [EXEMPLARS, METADATA, DELTAS, "rules"];

/// A gateway stores a metric's metadata at most this often.
pub const METADATA_PERIOD: Duration = Duration::from_secs(30 * 60);
/// How far back a reader must look to find the metadata of every metric that is being sent.
pub const METADATA_LOOKBACK: Duration = Duration::from_secs(65 * 60);

/// An exemplar's stream is keyed by its metric, so the series' own service moves here.
const OWN_SERVICE: &str = "__service_name__";
const VALUE_BITS: &str = "__value__";

#[derive(Clone, Debug, PartialEq)]
pub struct Exemplar {
    pub series: Labels,
    pub labels: Labels,
    pub value: f64,
}

impl Exemplar {
    /// A label whose value storing the exemplar would overwrite.
    pub fn reserved_label(series: &LabelsRef<'_>, labels: &LabelsRef<'_>) -> Option<&'static str> {
        let mut taken = [(series, OWN_SERVICE), (labels, VALUE_BITS)].into_iter();
        taken.find_map(|(labels, name)| labels.get(name).map(|_| name))
    }

    pub fn stream(&self) -> Labels {
        let value = |name| self.series.get(name).unwrap_or_default();
        self.series.with(OWN_SERVICE, value(SERVICE_NAME)).with(SERVICE_NAME, value(METRIC_NAME))
    }

    pub fn line(&self) -> Labels {
        self.labels.with(VALUE_BITS, &self.value.to_bits().to_string())
    }

    pub fn from_line(stream: &Labels, line: &str) -> Option<Self> {
        let line = Labels::from_packed(line);
        let service = stream.get(OWN_SERVICE).unwrap_or_default();
        Some(Self {
            series: stream.with(SERVICE_NAME, service).with(OWN_SERVICE, ""),
            value: f64::from_bits(line.get(VALUE_BITS)?.parse().ok()?),
            labels: line.with(VALUE_BITS, ""),
        })
    }

    /// The stream matchers that find the exemplars of a series selector.
    pub fn matchers(selector: &[Matcher]) -> Result<Vec<Matcher>> {
        selector.iter().map(Self::on_stream).collect()
    }

    pub(crate) fn on_stream(matcher: &Matcher) -> Result<Matcher> {
        let name = match matcher.name() {
            METRIC_NAME => SERVICE_NAME,
            SERVICE_NAME => OWN_SERVICE,
            other => other,
        };
        Matcher::new(name, matcher.op(), matcher.value())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Metadata<'a> {
    pub metric: &'a str,
    /// As Prometheus names it: `counter`, `gauge`, `unknown` and so on.
    pub kind: &'a str,
    pub help: &'a str,
    pub unit: &'a str,
}

impl<'a> Metadata<'a> {
    /// The one stream that holds all of a tenant's metadata.
    pub fn stream() -> Labels {
        Labels::from_sorted([(SERVICE_NAME, METADATA)])
    }

    pub fn matchers() -> Vec<Matcher> {
        vec![Matcher::equal(SERVICE_NAME, METADATA)]
    }

    pub fn line(&self) -> Labels {
        let Self { metric, kind, help, unit } = *self;
        Labels::from_sorted([("help", help), ("kind", kind), ("metric", metric), ("unit", unit)])
    }

    pub fn from_line(line: &'a str) -> Option<Self> {
        let get = |name| LabelsRef::from_packed(line).get(name);
        Some(Self {
            metric: get("metric")?,
            kind: get("kind")?,
            help: get("help")?,
            unit: get("unit")?,
        })
    }
}
