//! The samples that a group's rules give, on their way to the store.

use std::{collections::VecDeque, sync::Arc};

use foldhash::{HashMap, HashSet};
use treering_core::{Labels, METRIC_NAME, Reason, Refusal, Sink, Tenant};
use treering_metrics::{STALE_NAN, SampleBatch};
use treering_promql::Value;

/// While writes fail, a group keeps this many samples to try again.
const MAX_UNSTORED_SAMPLES: usize = 100_000;

#[derive(Default)]
pub struct Output {
    /// What each rule gave last, so that a series which ends gets a stale marker.
    series: HashMap<u64, HashSet<Labels>>,
    ended: Vec<Labels>,
    /// Of the time being evaluated, with their rules.
    samples: Vec<(u64, Labels, Value)>,
    /// Oldest first, with the rule of each row that has one.
    batches: VecDeque<(Arc<SampleBatch>, Vec<u64>)>,
    /// The metrics in `samples` and `batches`.
    metrics: HashSet<String>,
}

impl Output {
    /// Notes what a rule gave under an earlier evaluator.
    pub fn recall(&mut self, rule: u64, series: impl Iterator<Item = Labels>) {
        self.series.insert(rule, series.collect());
    }

    pub fn add(&mut self, rule: u64, samples: Vec<(Labels, Value)>) {
        let now: HashSet<_> = samples.iter().map(|sample| sample.0.clone()).collect();
        let before = self.series.remove(&rule).unwrap_or_default();
        for name in before.union(&now).filter_map(|labels| labels.get(METRIC_NAME)) {
            if !self.metrics.contains(name) {
                self.metrics.insert(name.into());
            }
        }
        self.ended.extend(before.difference(&now).cloned());
        self.series.extend((!now.is_empty()).then_some((rule, now)));
        self.samples.extend(samples.into_iter().map(|(labels, value)| (rule, labels, value)));
    }

    /// Those that have samples which no query can see yet.
    pub fn unstored_metrics(&self) -> impl Iterator<Item = &str> {
        self.metrics.iter().map(String::as_str)
    }

    pub fn is_stored(&self) -> bool {
        self.metrics.is_empty()
    }

    /// Stores what was added, at `millis`, after whatever could not be stored before. Returns the
    /// rules whose samples were refused for good.
    pub async fn store(
        &mut self,
        sink: &dyn Sink,
        tenant: &Tenant,
        millis: i64,
    ) -> Vec<(u64, Refusal)> {
        self.seal(tenant, millis);
        let mut refused = Vec::new();
        while let Some((batch, rules)) = self.batches.front() {
            let refusals = match sink.write(batch.clone()).await {
                Ok(refusals) => refusals,
                Err(error) => {
                    tracing::debug!(%tenant, %error, "a rule's samples wait to be stored");
                    return refused;
                }
            };
            // A conflict is another evaluator's sample for the same time, which stays.
            if let Some(refusal) = refusals.iter().find(|r| r.reason != Reason::Conflict) {
                let rules = refusals.rows.iter().filter_map(|&row| rules.get(row as usize));
                let rules: HashSet<_> = rules.collect();
                refused.extend(rules.into_iter().map(|&rule| (rule, refusal.clone())));
            }
            self.batches.pop_front();
        }
        self.metrics.clear();
        refused
    }

    /// Closes the samples of one time.
    pub fn seal(&mut self, tenant: &Tenant, millis: i64) {
        let (mut batch, mut rules) = (SampleBatch::new(tenant), Vec::new());
        for (rule, labels, value) in std::mem::take(&mut self.samples) {
            batch.series(labels.iter());
            match value {
                Value::Float(value) => batch.float(millis, value),
                Value::Histogram(histogram) => batch.histogram(millis, &histogram.to_stored()),
            }
            rules.push(rule);
        }
        for labels in std::mem::take(&mut self.ended) {
            if !self.series.values().any(|series| series.contains(&labels)) {
                batch.series(labels.iter());
                batch.float(millis, STALE_NAN);
            }
        }
        while self.batches.iter().map(|kept| kept.0.len()).sum::<usize>() > MAX_UNSTORED_SAMPLES {
            let dropped = self.batches.pop_front().map_or(0, |kept| kept.0.len());
            metrics::counter!("treering_rule_samples_dropped_total").increment(dropped as u64);
        }
        self.batches.extend((!batch.is_empty()).then(|| (Arc::new(batch), rules)));
    }
}
