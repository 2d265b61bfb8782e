//! Keeps a rule on span metrics from passing for healthy while it sees nothing.
//!
//! The series under `/span-metrics` are computed for each query, and rules read only stored series.
//! A collector may store series of the same names, so such a rule fails only while its tenant has none.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use treering_core::{Error, METRIC_NAME, Matcher, Query, Result, TimeRange, Timestamp};
use treering_engine::Backend;

/// A collector that is running has stored a sample within this time, which spares a search of all history.
const RECENT_MS: i64 = 3_600_000;

/// The metrics that one of a collector's connectors gives. It may never need some of them.
struct Family {
    prefix: &'static str,
    counters: &'static [&'static str],
    histograms: &'static [&'static str],
}

const FAMILIES: [Family; 2] = [
    Family { prefix: "traces_spanmetrics_", counters: &["calls_total"], histograms: &["latency"] },
    Family {
        prefix: "traces_service_graph_",
        counters: &["request_total", "request_failed_total"],
        histograms: &["request_server_seconds", "request_client_seconds"],
    },
];

impl Family {
    fn metrics(&self) -> impl Iterator<Item = String> {
        let parts = |name| ["", "_bucket", "_count", "_sum"].map(|part| format!("{name}{part}"));
        let counters = self.counters.iter().map(|name| name.to_string());
        let names = counters.chain(self.histograms.iter().flat_map(parts));
        names.map(|name| format!("{}{name}", self.prefix))
    }

    /// A pattern such as `.+` lets these metrics pass too, but does not ask for them.
    fn is_named_by(&self, matcher: &Matcher) -> bool {
        matcher.name() == METRIC_NAME
            && matcher.value().contains(self.prefix)
            && !matcher.matches("")
            && self.metrics().any(|metric| matcher.matches(&metric))
    }

    /// A collector that has stopped still counts, so that an alert on its absence fires.
    async fn is_stored(&self, backend: &dyn Backend, query: &Query, now_ms: i64) -> Result<bool> {
        let selectors =
            Vec::from_iter(self.metrics().map(|name| vec![Matcher::equal(METRIC_NAME, name)]));
        let recent = Timestamp::from_millis(now_ms - RECENT_MS);
        for time in [TimeRange::new(recent, Timestamp::MAX), TimeRange::new(Timestamp::MIN, recent)]
        {
            let names = treering_promql::metric_names(backend, query, selectors.clone(), time, 1);
            if !names.await?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// The families of span metrics that one rule asks for.
#[derive(Default)]
pub struct SpanMetrics {
    families: Vec<&'static Family>,
    are_stored: AtomicBool,
}

impl SpanMetrics {
    /// `selectors` is called only for an expression that mentions such a metric.
    pub fn named_in(expr: &str, selectors: impl Fn() -> Vec<Vec<Matcher>>) -> Self {
        let is_named = |family: &&Family| {
            expr.contains(family.prefix)
                && selectors().iter().flatten().any(|matcher| family.is_named_by(matcher))
        };
        Self { families: FAMILIES.iter().filter(is_named).collect(), ..Self::default() }
    }

    /// Fails if the query's tenants store no series of one of these families.
    pub async fn check(&self, backend: &dyn Backend, query: &Query, now_ms: i64) -> Result<()> {
        if self.are_stored.load(Relaxed) {
            return Ok(());
        }
        for family in &self.families {
            if !family.is_stored(backend, query, now_ms).await? {
                return Err(Error::Execution(format!(
                    "no {}* series is stored, and rules cannot read those that /span-metrics \
                     computes: have a collector write them",
                    family.prefix
                )));
            }
        }
        self.are_stored.store(true, Relaxed);
        Ok(())
    }
}
