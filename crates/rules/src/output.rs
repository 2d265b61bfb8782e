//! The samples that a group's rules give for one time, on their way to the store.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use treering_core::{Labels, METRIC_NAME, Reason, Result, Sink, Tenant};
use treering_metrics::{STALE_NAN, SampleBatch};
use treering_promql::Value;

pub struct Output {
    millis: i64,
    /// With their rules.
    samples: Vec<(u64, Labels, Value)>,
    /// Series that get a stale marker, unless another rule gives them.
    ended: Vec<Labels>,
    given: HashSet<Labels>,
    /// The metrics in `samples` and `ended`.
    metrics: HashSet<String>,
    /// Why samples of these rules were refused for good.
    pub refusals: HashMap<u64, String>,
    /// The metrics with samples that cannot be stored until an object is restored or given up.
    pub damaged: HashSet<String>,
    /// The [`crate::rule::output`]s of the rules that will record this time only later.
    pub lacking: HashSet<Labels>,
}

impl Output {
    pub fn new(millis: i64) -> Self {
        let (samples, ended, given, metrics, refusals, damaged, lacking) = Default::default();
        Self { millis, samples, ended, given, metrics, refusals, damaged, lacking }
    }

    pub fn add(&mut self, rule: u64, samples: Vec<(Labels, Value)>, ended: Vec<Labels>) {
        let all = samples.iter().map(|sample| &sample.0).chain(&ended);
        for name in all.filter_map(|labels| labels.get(METRIC_NAME)) {
            if !self.metrics.contains(name) {
                self.metrics.insert(name.into());
            }
        }
        for (labels, value) in samples {
            if fits(&labels) {
                self.given.insert(labels.clone());
                self.samples.push((rule, labels, value));
            } else {
                let (count, bytes) = (Labels::MAX_COUNT, Labels::MAX_BYTES);
                let limit = format!("a series may have {count} labels of {bytes} bytes in all");
                self.refusals.insert(rule, refusal(Reason::TooLarge, &limit));
            }
        }
        self.ended.extend(ended.into_iter().filter(fits));
    }

    /// Those that have samples which no query can see yet.
    pub fn unstored_metrics(&self) -> impl Iterator<Item = &str> {
        self.metrics.iter().map(String::as_str)
    }

    /// Stores what was added, but for the stale markers of series that a later rule `may_give`.
    /// Returns whether that took a write.
    pub async fn store(
        &mut self,
        sink: &dyn Sink,
        tenant: &Tenant,
        mut may_give: impl FnMut(&Labels) -> bool,
    ) -> Result<bool> {
        let (mut batch, mut rules, mut rows) = (SampleBatch::new(tenant), Vec::new(), Vec::new());
        for (rule, labels, value) in std::mem::take(&mut self.samples) {
            batch.series(labels.iter());
            match value {
                Value::Float(value) => batch.float(self.millis, value),
                Value::Histogram(histogram) => batch.histogram(self.millis, &histogram.to_stored()),
            }
            rules.push(rule);
            rows.push(labels);
        }
        self.ended.retain(|labels| !self.given.contains(labels));
        for labels in self.ended.extract_if(.., |labels| !may_give(labels)) {
            batch.series(labels.iter());
            batch.float(self.millis, STALE_NAN);
            rows.push(labels);
        }
        self.metrics =
            self.ended.iter().filter_map(|own| own.get(METRIC_NAME)).map(Into::into).collect();
        if batch.is_empty() {
            return Ok(false);
        }
        let refusals = sink.write(Arc::new(batch)).await?;
        let damaged = refusals.by_row().filter(|own| own.1 == Reason::Damaged);
        let metrics = damaged.filter_map(|own| rows.get(own.0 as usize)?.get(METRIC_NAME));
        self.damaged.extend(metrics.map(Into::into));
        // A conflict is another evaluator's sample for the same time, which stays.
        if let Some(first) = refusals.iter().find(|own| own.reason != Reason::Conflict) {
            let rules = refusals.rows.iter().filter_map(|&row| rules.get(row as usize));
            for &rule in rules {
                self.refusals.entry(rule).or_insert_with(|| refusal(first.reason, &first.example));
            }
        }
        Ok(true)
    }
}

fn fits(labels: &Labels) -> bool {
    labels.packed().len() <= Labels::MAX_BYTES && labels.iter().count() <= Labels::MAX_COUNT
}

fn refusal(reason: Reason, example: &str) -> String {
    format!("samples were refused as {}: {example}", reason.as_str())
}
