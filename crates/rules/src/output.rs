//! Samples of `ALERTS` and `ALERTS_FOR_STATE`, on their way to the store.

use std::sync::Arc;

use treering_core::{Labels, Reason, Result, Sink, Tenant};
use treering_metrics::{STALE_NAN, SampleBatch};

pub struct Output {
    batch: SampleBatch,
    is_too_large: bool,
}

impl Output {
    pub fn new(tenant: &Tenant, sink: &dyn Sink) -> Self {
        Self { batch: SampleBatch::keyed(tenant, sink.key_scheme()), is_too_large: false }
    }

    pub fn add(&mut self, series: &Labels, millis: i64, value: f64) {
        if fits(series) {
            self.batch.series(series.iter());
            self.batch.float(millis, value);
        } else {
            self.is_too_large = true;
        }
    }

    /// Adds a stale marker.
    pub fn end(&mut self, series: &Labels, millis: i64) {
        if fits(series) {
            self.add(series, millis, STALE_NAN);
        }
    }

    /// Returns why samples were refused for good, if any were.
    pub async fn store(self, sink: &dyn Sink) -> Result<Option<String>> {
        let too_large = self.is_too_large.then(too_large);
        if self.batch.is_empty() {
            return Ok(too_large);
        }
        let refusals = sink.write(Arc::new(self.batch)).await?;
        // A conflict is another evaluator's sample for the same time, which stays.
        let first = refusals.iter().find(|refused| refused.reason != Reason::Conflict);
        Ok(too_large.or(first.map(|refused| refusal(refused.reason, &refused.example))))
    }
}

pub fn fits(labels: &Labels) -> bool {
    labels.packed().len() <= Labels::MAX_BYTES && labels.iter().count() <= Labels::MAX_COUNT
}

/// The error of a rule that gives a series which never [`fits`].
pub fn too_large() -> String {
    let count = Labels::MAX_COUNT;
    let bytes = Labels::MAX_BYTES;
    refusal(Reason::TooLarge, &format!("a series may have {count} labels of {bytes} bytes in all"))
}

pub fn refusal(reason: Reason, example: &str) -> String {
    format!("samples were refused as {}: {example}", reason.as_str())
}
