//! Lets queries read samples of rules that are not in the store, as if they were.
//!
//! A task that selects such a metric runs here: on a table of its own, which gets a copy of the
//! metric's stored samples and then the others. So revisions, stale markers and senders' samples
//! combine by the store's one reader. All other metrics are still read by the shards.

use std::{collections::BTreeMap, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use foldhash::HashMap;
use futures::future::try_join_all;
use parking_lot::RwLock;
use treering_core::{
    Charge, Error, KeySet, Labels, METRIC_NAME, MatchOp, Matcher, Query, Reason, Result, Signal,
    Sink, Tenant,
};
use treering_engine::{Backend, Scope, local::Local};
use treering_metrics::{MetricsEngine, RECORDED_BY, Recorder, SampleBatch};
use treering_promql::{Dependence, Value};

use super::reconcile::Sample;
use crate::output::fits;

/// What a sample takes in its batch, its part and the table.
const TABLE_BYTES_PER_SAMPLE: usize = 96;

/// Each series' revisions, at the milliseconds that they are to take.
type Series = HashMap<Labels, Vec<(i64, Sample)>>;

/// Series in their stored form, by tenant and metric. Clones share their samples.
#[derive(Clone, Default)]
pub struct Unstored(Arc<RwLock<BTreeMap<Tenant, BTreeMap<String, Series>>>>);

impl Unstored {
    /// Returns about how many bytes the revisions take here.
    pub fn add(
        &self,
        tenant: &Tenant,
        metric: &str,
        recorder: Recorder,
        revisions: &Series,
    ) -> usize {
        let mut tenants = self.0.write();
        let metrics = tenants.entry(tenant.clone()).or_default();
        let series = metrics.entry(metric.into()).or_default();
        let recorder = recorder.to_string();
        let mut bytes = 0;
        for (labels, samples) in revisions.iter().filter(|(labels, _)| fits(labels)) {
            let known =
                series.entry(labels.with(RECORDED_BY, &recorder)).or_insert_with_key(|key| {
                    bytes += size_of::<(Labels, Vec<()>)>() + key.packed().len();
                    Vec::new()
                });
            known.extend(samples.iter().cloned());
            bytes += size_of_val(&**samples);
            for (_, sample) in samples {
                if let Sample::Value(value @ Value::Histogram(_)) = sample {
                    bytes += value.heap_bytes();
                }
            }
        }
        bytes
    }

    /// A backend that reads these samples too.
    pub fn over(&self, backend: Arc<dyn Backend>) -> Arc<dyn Backend> {
        match self.0.read().is_empty() {
            true => backend,
            false => Arc::new(Overlaid { backend, unstored: self.clone() }),
        }
    }

    /// By metric, the samples that a task depends on. Its matchers are on stored labels.
    fn select(&self, tenant: &Tenant, read: &Dependence) -> BTreeMap<String, SampleBatch> {
        let mut batches = BTreeMap::new();
        let passes_name = |metric: &str| {
            let mut on_name = read.matchers.iter().filter(|matcher| matcher.name() == METRIC_NAME);
            on_name.all(|matcher| matcher.matches(metric))
        };
        let tenants = self.0.read();
        let metrics = tenants.get(tenant).into_iter().flatten();
        for (metric, series) in metrics.filter(|(metric, _)| passes_name(metric)) {
            let mut batch = SampleBatch::new(tenant);
            for (labels, samples) in series {
                let passes = |matcher: &Matcher| {
                    matcher.matches(labels.get(matcher.name()).unwrap_or_default())
                };
                let mut within =
                    samples.iter().filter(|(millis, _)| read.millis.contains(millis)).peekable();
                if within.peek().is_some() && read.matchers.iter().all(passes) {
                    batch.series(labels.iter());
                    within.for_each(|(millis, sample)| sample.add_to(&mut batch, *millis));
                }
            }
            if !batch.is_empty() {
                batches.insert(metric.clone(), batch);
            }
        }
        batches
    }
}

struct Overlaid {
    backend: Arc<dyn Backend>,
    unstored: Unstored,
}

#[async_trait]
impl Backend for Overlaid {
    async fn scatter(&self, query: &Query, scope: Scope, task: Bytes) -> Result<Vec<Bytes>> {
        if scope.signal != Signal::Metrics {
            return self.backend.scatter(query, scope, task).await;
        } else if !query.tenant().is_federation() {
            return self.of_one_tenant(query, scope, task).await;
        }
        let of_member = async |tenant| {
            // Keys differ by tenant. Each worker narrows these to the task's.
            let scope = Scope { keys: KeySet::all(), ..scope };
            self.of_one_tenant(&query.reading(tenant, true), scope, task.clone()).await
        };
        Ok(try_join_all(Vec::from_iter(query.tenant().members().map(of_member))).await?.concat())
    }
}

impl Overlaid {
    async fn of_one_tenant(&self, query: &Query, scope: Scope, task: Bytes) -> Result<Vec<Bytes>> {
        let read = Dependence::of(&task)?.and_then(|Dependence { matchers, millis }| {
            Some(Dependence { matchers: query.stored_matchers(&matchers)?, millis })
        });
        let Some(read) = read else { return self.backend.scatter(query, scope, task).await };
        let batches = self.unstored.select(query.tenant(), &read);
        if batches.is_empty() {
            return self.backend.scatter(query, scope, task).await;
        }
        let mut replies = Vec::new();
        let is_name =
            |matcher: &Matcher| matcher.name() == METRIC_NAME && matcher.op() == MatchOp::Equal;
        if !read.matchers.iter().any(is_name) {
            let others =
                batches.keys().map(|name| Matcher::new(METRIC_NAME, MatchOp::NotEqual, name));
            let others = others.collect::<Result<Vec<_>>>()?;
            let rest = treering_promql::with_matchers(&task, |_| others)?;
            replies = self.backend.scatter(query, scope, rest).await?;
        }
        for (metric, unstored) in batches {
            let mut matchers = read.matchers.clone();
            matchers.push(Matcher::equal(METRIC_NAME, metric));
            let read = Dependence { matchers, millis: read.millis.clone() };
            replies.push(self.run_here(&query.for_task(), read, unstored, task.clone()).await?);
        }
        Ok(replies)
    }

    /// Runs a task on one metric's stored and unstored samples.
    async fn run_here(
        &self,
        query: &Query,
        read: Dependence,
        unstored: SampleBatch,
        task: Bytes,
    ) -> Result<Bytes> {
        let mut stored = SampleBatch::new(query.tenant());
        let mut held = Charge::new(query);
        held.add(TABLE_BYTES_PER_SAMPLE * unstored.len())?;
        let as_stored = query.reading(query.tenant().clone(), false);
        for series in read.copy(&*self.backend, &as_stored).await? {
            held.add(2 * series.memory_bytes() + TABLE_BYTES_PER_SAMPLE * series.floats.len())?;
            stored.series(series.labels.iter());
            series.floats.iter().for_each(|&(millis, value)| stored.float(millis, value));
            series.histograms.iter().for_each(|(millis, value)| stored.histogram(*millis, value));
            treering_core::budget::give_way().await;
        }
        let table = Local::new(Arc::new(MetricsEngine::default())).await?;
        for batch in [stored, unstored] {
            let refusals = table.write(Arc::new(batch)).await?;
            // As in the store, a revision loses to one that has taken its millisecond meanwhile.
            if refusals.iter().any(|refusal| refusal.reason != Reason::Conflict) {
                return Err(Error::Limit(format!("unstored samples cannot be read: {refusals}")));
            }
        }
        treering_promql::work(table.shard(query), task).await
    }
}

#[cfg(test)]
mod tests;
