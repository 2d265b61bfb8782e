//! What became of the requests that were sent, second by second, in a form that adds up exactly over generators.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How many durations there were of each length in microseconds, rounded up to three digits. Unlike an HDR histogram's,
/// these edges include 500 ms and 1 s, where a run's limits lie.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Latencies(BTreeMap<u64, u64>);

impl Latencies {
    pub fn record(&mut self, latency: Duration) {
        let micros = latency.as_micros() as u64;
        let step = 10u64.pow(micros.max(100).ilog10() - 2);
        *self.0.entry(micros.next_multiple_of(step)).or_default() += 1;
    }

    pub fn add(&mut self, other: &Self) {
        for (&micros, count) in &other.0 {
            *self.0.entry(micros).or_default() += count;
        }
    }

    /// What was recorded after `earlier` was copied from this.
    pub fn since(&self, earlier: &Self) -> Self {
        let added = self.0.iter().map(|(micros, count)| {
            (*micros, count.saturating_sub(earlier.0.get(micros).copied().unwrap_or(0)))
        });
        Self(added.filter(|(_, count)| *count > 0).collect())
    }

    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    pub fn count_above(&self, limit: Duration) -> u64 {
        self.0.range(limit.as_micros() as u64 + 1..).map(|(_, count)| count).sum()
    }

    /// Zero if nothing was recorded.
    pub fn percent_above(&self, limit: Duration) -> f64 {
        100.0 * self.count_above(limit) as f64 / self.count().max(1) as f64
    }

    /// Zero if nothing was recorded.
    pub fn percentile_ms(&self, percent: u64) -> f64 {
        let rank = (self.count() * percent).div_ceil(100);
        let mut seen = 0;
        let reached = self.0.iter().find(|&(_, count)| {
            seen += count;
            seen >= rank
        });
        reached.map_or(0.0, |(&micros, _)| micros as f64 / 1000.0)
    }

    pub fn summary(&self) -> serde_json::Value {
        let [p50, p99, max] = [50, 99, 100].map(|percent| self.percentile_ms(percent));
        serde_json::json!({"p50": p50, "p99": p99, "max": max})
    }
}

/// One signal's sending over some time. A latency belongs to the time when its request was due, so that a stall shows
/// in the phase that suffered it. The counts belong to the time when they happened.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Flow {
    pub acknowledged: u64,
    /// Records that were refused or given up on.
    pub dropped: u64,
    pub retries: u64,
    /// Of request bodies, retries included.
    pub sent_bytes: u64,
    pub latencies: Latencies,
    /// How long batches waited for the generator itself, once they were due and their agent was free.
    pub own_delays: Latencies,
    /// The longest that a request took from its first attempt, unless a node died or fell silent with it.
    #[serde(default)]
    pub healthy_max_ms: u64,
}

impl Flow {
    pub fn add(&mut self, other: &Self) {
        self.acknowledged += other.acknowledged;
        self.dropped += other.dropped;
        self.retries += other.retries;
        self.sent_bytes += other.sent_bytes;
        self.latencies.add(&other.latencies);
        self.own_delays.add(&other.own_delays);
        self.healthy_max_ms = self.healthy_max_ms.max(other.healthy_max_ms);
    }
}

/// What has happened since it was last taken.
#[derive(Default)]
pub struct Tally {
    /// By Unix second.
    pub seconds: BTreeMap<i64, Flow>,
    pub first_drop: Option<String>,
    pub last_retry: Option<String>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_percentiles_are_those_of_all_the_durations_and_never_below_them() {
        let mut random = crate::data::Random::new(1);
        let mut all = Vec::new();
        let mut merged = Latencies::default();
        for typical_micros in [300.0, 4e5, 4e5, 2e7] {
            let mut part = Latencies::default();
            for _ in 0..1000 {
                let micros = (typical_micros * random.spread(1.0)) as u64;
                part.record(Duration::from_micros(micros));
                all.push(micros);
            }
            merged.add(&serde_json::from_str(&serde_json::to_string(&part).unwrap()).unwrap());
        }
        all.sort_unstable();
        for percent in [1, 50, 99, 100] {
            let exact_ms = all[all.len() * percent / 100 - 1] as f64 / 1000.0;
            assert!((exact_ms..exact_ms * 1.01).contains(&merged.percentile_ms(percent as u64)));
        }
        let slow = all.iter().filter(|&&micros| micros > 500_000).count() as u64;
        assert_eq!(merged.count_above(Duration::from_millis(500)), slow);
    }
}
