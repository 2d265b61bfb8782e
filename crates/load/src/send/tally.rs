//! What became of the requests that were sent.

use std::time::Duration;

use hdrhistogram::Histogram;

/// Durations, to three significant digits.
#[derive(Clone)]
pub struct Latencies(Histogram<u64>);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three digits is a valid precision"))
    }
}

impl Latencies {
    pub fn record(&mut self, latency: Duration) {
        self.0.record(latency.as_micros() as u64).expect("the histogram grows as needed");
    }

    pub fn add(&mut self, other: &Self) {
        self.0 += &other.0;
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1000.0
    }

    pub fn summary(&self) -> serde_json::Value {
        serde_json::json!({"p50": self.quantile_ms(0.5), "p99": self.quantile_ms(0.99), "max": self.quantile_ms(1.0)})
    }
}

#[derive(Clone, Default)]
pub struct Tally {
    pub acknowledged: u64,
    /// Records that were refused or given up on.
    pub dropped: u64,
    pub retries: u64,
    pub latencies: Latencies,
    /// The latencies since the timeline last took them.
    pub recent: Latencies,
    /// How long batches took to make. If this is long, the generator is the limit.
    pub encoding: Latencies,
    pub first_drop: Option<String>,
    pub last_retry: Option<String>,
}

impl Tally {
    pub(super) fn retried(&mut self, problem: String) {
        self.retries += 1;
        self.last_retry = Some(problem);
    }

    pub(super) fn answered(
        &mut self,
        acknowledged: u64,
        dropped: u64,
        latency: Duration,
        problem: Option<String>,
    ) {
        self.acknowledged += acknowledged;
        self.dropped += dropped;
        self.latencies.record(latency);
        self.recent.record(latency);
        self.first_drop = self.first_drop.take().or(problem);
    }
}
