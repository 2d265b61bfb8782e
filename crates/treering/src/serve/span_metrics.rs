//! Series that are derived from spans when they are asked for.
//!
//! `/span-metrics` has only those. Where a tenant has turned them on, they are among its stored series too,
//! so that rules read them. See journal/alerts-from-spans.md.

use std::sync::Arc;

use async_trait::async_trait;
use axum::{Extension, Router};
use bytes::Bytes;
use futures::future::try_join_all;
use treering_core::{
    Charge, Confinement, Error, Labels, METRIC_NAME, Matcher, Query, Result, Signal, Sink,
    TimeRange, Timestamp,
    internal::Exemplar,
    span_metrics::{CONNECTORS, STALE_AFTER, Settings, are_named_in},
};
use treering_engine::{Backend, Scope, local::Local};
use treering_metrics::{MetricsEngine, SampleBatch};
use treering_node::Node;
use treering_promql::{DerivedExemplars, Growth};
use treering_traceql::{Derivation, SpanSeries};

/// What a sample takes in its batch, its part and the table, and a series beside its labels.
const SAMPLE_BYTES: usize = 96;
const SERIES_BYTES: usize = 512;
/// A table takes about this share of the query's memory.
const TABLE_SHARE: usize = 8;

#[derive(Clone)]
pub struct SpanMetrics {
    node: Node,
    stored: Arc<dyn Backend>,
    /// Whether it shows no stored series, and derives for every tenant.
    is_apart: bool,
}

impl SpanMetrics {
    /// The stored records, with the span metrics of the tenants that have turned them on.
    pub fn beside(stored: Arc<dyn Backend>, node: Node) -> Self {
        Self { node, stored, is_apart: false }
    }

    /// Prometheus's query API.
    pub fn routes(&self) -> Router {
        let exemplars: Arc<dyn DerivedExemplars> = Arc::new(self.clone());
        treering_promql::router(Arc::new(self.clone())).layer(Extension(exemplars))
    }

    pub fn routes_apart(&self) -> Router {
        Router::new().nest("/span-metrics", Self { is_apart: true, ..self.clone() }.routes())
    }

    /// The query for each of its tenants, with that tenant's settings if its metrics are derived.
    async fn members(&self, query: &Query) -> Result<Vec<(Query, Option<Settings>)>> {
        let policy = self.node.policy().await?;
        let is_member = query.is_member() || query.tenant().is_federation();
        let members = query.tenant().members().map(|tenant| {
            let settings = policy.terms(&tenant).span_metrics_at(query.settings_time()).cloned();
            let settings = settings.or_else(|| self.is_apart.then(Settings::default));
            (query.reading(tenant, is_member), settings)
        });
        Ok(members.collect())
    }

    /// Most tasks are for tenants that derive nothing, and are not even decoded here.
    async fn may_derive(&self, query: &Query, scope: &Scope) -> Result<bool> {
        if scope.signal != Signal::Metrics || query.tenant().is_internal() {
            return Ok(false);
        }
        let policy = self.node.policy().await?;
        let is_on = |tenant| policy.terms(&tenant).span_metrics_at(query.settings_time()).is_some();
        Ok(self.is_apart || query.tenant().members().any(is_on))
    }

    /// The derived part of a task's replies.
    async fn derive(
        &self,
        query: &Query,
        settings: &Settings,
        time: TimeRange,
        task: &Bytes,
    ) -> Result<Vec<Bytes>> {
        let (selectors, windows) = treering_promql::asked_by(task)?;
        let selectors = selectors.iter().filter_map(|selector| query.stored_matchers(selector));
        let mut selectors = Vec::from_iter(selectors);
        let names_only = selectors.iter().flatten().all(|matcher| matcher.name() == METRIC_NAME);
        if !self.is_apart && names_only && treering_promql::lists_metrics(task)? {
            return list_metrics(query, time, task).await;
        }
        selectors.retain(|selector| self.is_apart || are_named_in(selector));
        if selectors.is_empty() || time.is_empty() {
            return Ok(Vec::new());
        } else if !self.is_apart && treering_promql::copies_samples(task)? {
            // An export asks for every metric that is listed, and must get just what is stored.
            return Ok(Vec::new());
        } else if !self.is_apart && windows.is_some() {
            self.refuse_clash(query, &selectors, time).await?;
        }
        let sampling = match Growth::of(task)? {
            Some(growth) => {
                // Those edges cost spans to read, and Grafana's service graph has no use for them.
                let stale_ms = (!self.is_apart).then_some(STALE_AFTER.as_millis() as i64);
                Sampling::Growth { growth, stale_ms }
            }
            None if treering_promql::is_look_up(task)? => Sampling::of_look_up(time),
            None => {
                return Err(Error::Execution(
                    "span metrics are derived for each query, and have no running total: take \
                     their rate() or increase(), as in absent(rate(…[5m]))"
                        .into(),
                ));
            }
        };
        let edges = sampling.edges();
        let derivation =
            Derivation { backend: self.stored.clone(), query, settings, selectors: &selectors };
        let mut held = Charge::new(query);
        let all = derivation.series(&edges, &mut held).await?;
        let task =
            if let Sampling::Growth { growth, .. } = &sampling { &growth.task } else { task };
        // Some of the series at a time, as if those were shards.
        let table_bytes = query.limits().memory_bytes as usize / TABLE_SHARE;
        let mut replies = Vec::new();
        for some in all.chunks(1 + table_bytes / (SERIES_BYTES + SAMPLE_BYTES * edges.len())) {
            let sampled =
                some.iter().map(|series| (&series.labels, sampling.samples(series, &edges)));
            let reply = run_on(query, sampled, task.clone()).await?;
            held.add(reply.len())?;
            replies.push(reply);
        }
        Ok(replies)
    }

    /// A collector's series of the same name count the same spans, so a sum would have them twice.
    async fn refuse_clash(
        &self,
        query: &Query,
        selectors: &[Vec<Matcher>],
        time: TimeRange,
    ) -> Result<()> {
        let is_selected = |name: &String| {
            let passes = |matcher: &Matcher| matcher.name() != METRIC_NAME || matcher.matches(name);
            selectors.iter().any(|selector| selector.iter().all(passes))
        };
        let names = CONNECTORS.iter().flat_map(|connector| connector.metrics()).filter(is_selected);
        let by_name = names.map(|name| vec![Matcher::equal(METRIC_NAME, name)]).collect();
        let stored = treering_promql::metric_names(&*self.stored, query, by_name, time, 1).await?;
        let Some(name) = stored.first() else { return Ok(()) };
        Err(Error::Execution(format!(
            "{name} is derived from the spans of tenant {}, but is stored too in this query's time: \
             stop its collector's connector and delete its series, or turn off span_metrics",
            query.tenant()
        )))
    }
}

#[async_trait]
impl Backend for SpanMetrics {
    fn now(&self) -> Timestamp {
        self.stored.now()
    }

    fn recuts(&self, scope: &Scope) -> Vec<Timestamp> {
        if self.is_apart { Vec::new() } else { self.stored.recuts(scope) }
    }

    async fn scatter(&self, query: &Query, scope: Scope, task: Bytes) -> Result<Vec<Bytes>> {
        let mut replies = Vec::new();
        // Before the search for a clash, which then finds every stored series that these have.
        if !self.is_apart {
            replies = self.stored.scatter(query, scope.clone(), task.clone()).await?;
        }
        if self.may_derive(query, &scope).await? {
            for (member, settings) in self.members(query).await? {
                if let Some(settings) = settings {
                    replies.extend(self.derive(&member, &settings, scope.time, &task).await?);
                }
            }
        }
        Ok(replies)
    }
}

#[async_trait]
impl DerivedExemplars for SpanMetrics {
    async fn within(
        &self,
        query: &Query,
        selector: &[Matcher],
        time: TimeRange,
    ) -> Result<Vec<(Timestamp, Exemplar)>> {
        if !are_named_in(selector) {
            return Ok(Vec::new());
        }
        let of_member = async |(member, settings): (Query, Option<Settings>)| {
            let (Some(settings), Some(selector)) = (settings, member.stored_matchers(selector))
            else {
                return Ok(Vec::new());
            };
            let backend = self.stored.clone();
            let derivation =
                Derivation { backend, query: &member, settings: &settings, selectors: &[selector] };
            let mut found = derivation.exemplars(time).await?;
            for (_, exemplar) in found.iter_mut().filter(|_| member.is_member()) {
                exemplar.series = member.member_labels(&exemplar.series);
            }
            Result::<_>::Ok(found)
        };
        let each = Vec::from_iter(self.members(query).await?.into_iter().map(of_member));
        Ok(try_join_all(each).await?.concat())
    }
}

/// Which samples a derived series gets.
enum Sampling {
    /// Without `stale_ms`, a series that has any span is there at every step.
    Growth { growth: Growth, stale_ms: Option<i64> },
    /// One sample, if a span lies between the edges.
    Presence { millis: i64, edges: [Timestamp; 2] },
}

impl Sampling {
    fn of_look_up(time: TimeRange) -> Self {
        let edges = [time.start, time.end].map(|edge| edge.plus_nanos(-1));
        Self::Presence { millis: time_within(time), edges }
    }

    /// The start of the window that ends at `end_ms`, and that of the time in which a span keeps its series there.
    fn starts_ms(growth: &Growth, stale_ms: Option<i64>, end_ms: i64) -> [i64; 2] {
        [growth.width_ms, growth.width_ms.max(stale_ms.unwrap_or(0))].map(|width| end_ms - width)
    }

    /// The times up to which spans are counted, rising.
    fn edges(&self) -> Vec<Timestamp> {
        match self {
            &Self::Growth { ref growth, stale_ms } => {
                let starts = growth
                    .ends
                    .times()
                    .flat_map(|end_ms| Self::starts_ms(growth, stale_ms, end_ms));
                let all = std::collections::BTreeSet::from_iter(starts.chain(growth.ends.times()));
                all.into_iter().map(Timestamp::from_millis).collect()
            }
            Self::Presence { edges, .. } => edges.into(),
        }
    }

    fn samples(&self, series: &SpanSeries, edges: &[Timestamp]) -> Vec<(i64, f64)> {
        let totals = series.totals(edges.len());
        match self {
            &Self::Growth { ref growth, stale_ms } => {
                let place =
                    |millis| edges.partition_point(|&edge| edge < Timestamp::from_millis(millis));
                let sample = |end_ms| {
                    let [start, live_from] = Self::starts_ms(growth, stale_ms, end_ms).map(place);
                    let end = place(end_ms);
                    let value = totals.between(start, end) / growth.divisor;
                    let is_there = stale_ms.is_none() || totals.has_spans_between(live_from, end);
                    is_there.then_some((end_ms, value))
                };
                growth.ends.times().filter_map(sample).collect()
            }
            Self::Presence { millis, .. } => vec![(*millis, 0.0)],
        }
    }
}

/// The present, or the nearest millisecond of `time`.
fn time_within(time: TimeRange) -> i64 {
    let now_ms = jiff::Timestamp::now().as_millisecond();
    now_ms.max(time.start.millis()).min(time.end.plus_nanos(-1).millis())
}

/// Lists the names whether or not there are spans, since Grafana asks whenever an editor opens.
async fn list_metrics(query: &Query, time: TimeRange, task: &Bytes) -> Result<Vec<Bytes>> {
    if time.is_empty() {
        return Ok(Vec::new());
    }
    let names = CONNECTORS.iter().flat_map(|connector| connector.derived_metrics());
    let all = Vec::from_iter(names.map(|name| Labels::from_pairs([(METRIC_NAME, name)])));
    let sampled = all.iter().map(|labels| (labels, vec![(time_within(time), 0.0)]));
    Ok(vec![run_on(query, sampled, task.clone()).await?])
}

/// Runs a task on a table of its own.
async fn run_on(
    query: &Query,
    all: impl Iterator<Item = (&Labels, Vec<(i64, f64)>)>,
    task: Bytes,
) -> Result<Bytes> {
    let mut batch = SampleBatch::new(query.tenant());
    let mut held = Charge::new(query);
    for (labels, samples) in all.filter(|(_, samples)| !samples.is_empty()) {
        held.add(SERIES_BYTES + 3 * labels.packed().len() + SAMPLE_BYTES * samples.len())?;
        batch.series(labels.iter());
        samples.into_iter().for_each(|(millis, value)| batch.float(millis, value));
    }
    let local = Local::new(Arc::new(MetricsEngine::default())).await?;
    let refusals = local.write(Arc::new(batch)).await?;
    if !refusals.is_empty() {
        return Err(Error::Limit(format!("spans make series that cannot be held: {refusals}")));
    }
    // The spans were confined, and their series lack the labels for it.
    treering_promql::work(local.shard(&query.confined(Confinement::default())), task).await
}
