//! Keeps a rule on span metrics from passing for healthy while it sees nothing.
//!
//! Rules read derived series only in a tenant that has turned them on. A collector may store series of
//! the same names, so elsewhere such a rule fails only while its tenant has none.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use treering_core::{
    Error, METRIC_NAME, Matcher, Query, Result, TimeRange, Timestamp,
    span_metrics::{CONNECTORS, Connector},
};
use treering_engine::Backend;

use crate::Config;

/// A collector that is running has stored a sample within this time, which spares a search of all history.
const RECENT_MS: i64 = 3_600_000;

/// A collector that has stopped still counts, so that an alert on its absence fires.
async fn is_stored(
    connector: &Connector,
    backend: &dyn Backend,
    query: &Query,
    now_ms: i64,
) -> Result<bool> {
    let selectors =
        Vec::from_iter(connector.metrics().map(|name| vec![Matcher::equal(METRIC_NAME, name)]));
    let recent = Timestamp::from_millis(now_ms - RECENT_MS);
    for time in [TimeRange::new(recent, Timestamp::MAX), TimeRange::new(Timestamp::MIN, recent)] {
        let names = treering_promql::metric_names(backend, query, selectors.clone(), time, 1);
        if !names.await?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The families of span metrics that one rule asks for.
#[derive(Default)]
pub struct SpanMetrics {
    families: Vec<&'static Connector>,
    are_stored: AtomicBool,
}

impl SpanMetrics {
    /// `selectors` is called only for an expression that mentions such a metric.
    pub fn named_in(expr: &str, selectors: impl Fn() -> Vec<Vec<Matcher>>) -> Self {
        let is_named = |family: &&Connector| {
            expr.contains(family.prefix)
                && selectors().iter().flatten().any(|matcher| family.is_named_by(matcher))
        };
        Self { families: CONNECTORS.iter().filter(is_named).collect(), ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.families.is_empty()
    }

    /// Fails if the query's tenants neither derive nor store series of one of these families.
    pub async fn check(&self, config: &Config, query: &Query) -> Result<()> {
        if self.is_empty() || self.are_stored.load(Relaxed) {
            return Ok(());
        }
        let policy = config.host.policy().await?;
        let derives =
            |tenant| policy.terms(&tenant).span_metrics_at(query.settings_time()).is_some();
        if query.tenant().members().any(derives) {
            return Ok(());
        }
        let now_ms = config.host.time().millis();
        for family in &self.families {
            if !is_stored(family, &*config.backend, query, now_ms).await? {
                return Err(Error::Execution(format!(
                    "no {}* series is stored: for rules to read those that /span-metrics \
                     computes, set span_metrics in the tenant's limits",
                    family.prefix
                )));
            }
        }
        self.are_stored.store(true, Relaxed);
        Ok(())
    }
}
