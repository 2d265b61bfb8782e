//! `info`, which adds the labels of info series with the same `instance` and `job`.
//!
//! OTLP resources may share an `instance`, and format 2 let a point have its own. So a series that
//! names its resource takes that resource's `target_info`, and no other's while that goes on.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use treering_core::{
    Error, Labels, METRIC_NAME, MatchOp, Matcher, Result, TENANT_LABEL, re2::MatchPacer,
};
use treering_eval::{Column, Grid, Grouping, Groups, Pacer, describes_metric, merge_duplicates};
use treering_metrics::RESOURCE_ID;

use super::{Engine, Flow, Frame};
use crate::{
    scan::{Extent, Read, Reduce, Scan, Source, series_bytes},
    syntax::{Edges, Expr, Kind, Type},
    values::{Series, Values, metric_name},
};

const IDENTIFYING_LABELS: [&str; 2] = ["instance", "job"];
pub const TARGET_INFO: &str = "target_info";
const RESOURCE_LABELS: [&str; 2] = ["job", RESOURCE_ID];

impl Engine<'_> {
    pub(super) async fn info(
        &self,
        all: Vec<Series>,
        arguments: &[Expr],
        frame: Frame,
    ) -> Result<Vec<Series>> {
        let given =
            arguments.get(1).and_then(Expr::selector).map(|selector| selector.matchers.clone());
        let (mut names, wanted): (Vec<_>, Vec<_>) =
            given.into_iter().flatten().partition(|matcher| matcher.name() == METRIC_NAME);
        if names.is_empty() {
            names.push(Matcher::equal(METRIC_NAME, TARGET_INFO));
        } else if names
            .iter()
            .all(|name| matches!(name.op(), MatchOp::NotEqual | MatchOp::NotRegex))
        {
            names.push(Matcher::new(METRIC_NAME, MatchOp::Regex, ".+_info")?);
        }
        let mut results = Vec::new();
        let mut bases = Vec::new();
        let mut tests = MatchPacer::default();
        for series in all {
            let is_info = tests.all_match(&names, &series.labels.iter()).await;
            if is_info { results.push(series) } else { bases.push(series) }
        }

        let matchers = Vec::from_iter(names.iter().chain(&wanted).cloned());
        let times = self.times_looked_at(&arguments[0], frame.grid).into_iter().all_equal_value();
        let ends = times.ok().flatten().unwrap_or(frame.grid);
        let all = Vec::from_iter(&bases);
        let infos = self.info_series(&all, IDENTIFYING_LABELS, &matchers, ends).await?;
        // One that is not wanted still keeps the others away.
        names.push(Matcher::equal(METRIC_NAME, TARGET_INFO));
        let of_resources = Vec::from_iter(bases.iter().filter(|base| has_resource(base)));
        let resources = self.info_series(&of_resources, RESOURCE_LABELS, &names, ends).await?;
        let mut by_identity = Index::new(IDENTIFYING_LABELS, &infos);
        let mut by_resource = Index::new(RESOURCE_LABELS, &resources);
        let optional = wanted.iter().all(|matcher| matcher.matches(""));
        let mut pacer = Pacer::default();
        for base in bases {
            let tenant =
                base.labels.get(TENANT_LABEL).filter(|_| self.query.tenant().is_federation());
            let of_resource = if has_resource(&base) { by_resource.matches(&base) } else { &[] };
            let [of_identity, of_resource] =
                &[by_identity.matches(&base), of_resource].map(|infos| {
                    let is_own = |info: &&Series| {
                        tenant.is_none() || info.labels.get(TENANT_LABEL) == tenant
                    };
                    Vec::from_iter(infos.iter().copied().filter(is_own))
                });
            let mut with_own = of_identity.clone();
            with_own.retain(|info| metric_name(&info.labels.iter()) != TARGET_INFO);
            for &info in of_resource {
                with_own
                    .extend(tests.all_match(&wanted, &info.labels.iter()).await.then_some(info));
            }
            let mut last_sources = None;
            for step in (0..frame.grid.len).filter(|&step| base.values.has(step)) {
                pacer.series(of_identity.len() + of_resource.len()).await;
                let has_own = of_resource.iter().any(|info| info.values.has(step));
                let candidates = if has_own { &with_own } else { of_identity };
                let sources = newest_of_each_metric(candidates, step)?;
                if sources.is_empty() && !optional {
                    continue;
                }
                if last_sources.as_ref() != Some(&sources) {
                    let values = Values {
                        drops_name: base.values.drops_name,
                        ..Values::absent(frame.grid.len)
                    };
                    let series =
                        Series { labels: enrich(&base.labels, &sources, &wanted)?, values };
                    self.query.charge(series_bytes(&series))?;
                    results.push(series);
                    last_sources = Some(sources);
                }
                results.last_mut().expect("one was pushed").values.set(step, base.values.get(step));
            }
        }
        merge_duplicates(results)
    }

    /// The times that each source of an expression's series looks at. One that is no selector, such
    /// as `vector(1)`, has none.
    fn times_looked_at(&self, expr: &Expr, grid: Grid) -> Vec<Option<Grid>> {
        let mut inputs = expr.children();
        let mut grid = grid;
        match &expr.kind {
            Kind::Selector(selector) => {
                return vec![Some(self.timing.shifted(grid, &selector.shift))];
            }
            Kind::Subquery(subquery) => grid = self.timing.shifted(grid, &subquery.shift),
            // The second argument only names labels.
            Kind::Call(function, _) if function.name == "info" => inputs.truncate(1),
            _ => {}
        }
        inputs.retain(|input| matches!(input.returns, Type::Vector | Type::Matrix));
        if inputs.is_empty() {
            return vec![None];
        }
        inputs.into_iter().flat_map(|input| self.times_looked_at(input, grid)).collect()
    }

    /// The info series that may concern `bases`, with the times of their samples as values.
    async fn info_series(
        &self,
        bases: &[&Series],
        labels: [&str; 2],
        matchers: &[Matcher],
        ends: Grid,
    ) -> Result<Vec<Series>> {
        let is_identified =
            |series: &Series| labels.iter().any(|name| series.labels.get(name).is_some());
        let bases = Vec::from_iter(bases.iter().filter(|base| is_identified(base)));
        if bases.is_empty() {
            return Ok(Vec::new());
        }
        let mut identities = Vec::new();
        for name in labels {
            let values: BTreeSet<_> =
                bases.iter().map(|base| base.labels.get(name).unwrap_or_default()).collect();
            let pattern = values.into_iter().map(regex::escape).join("|");
            identities.push(Matcher::new(name, MatchOp::Regex, pattern)?);
        }
        let extent = Extent { ends, width: self.timing.lookback, edges: Edges::Plain, lookback: 0 };
        let matchers = [matchers, &identities].concat();
        let read = Read::InfoTime(extent);
        let scan =
            Scan { source: Source { matchers, read, totals_only: false }, stages: Vec::new() };
        let mut infos = self.reduce(Flow::Pending(Box::new(scan)), Reduce::default()).await?;
        infos.retain(is_identified);
        Ok(infos)
    }
}

/// Info series by some of their labels.
struct Index<'a>(Grouping, Groups<Vec<&'a Series>>);

impl<'a> Index<'a> {
    fn new(labels: [&str; 2], infos: &'a [Series]) -> Self {
        let mut index = Self(Grouping::By(labels.map(String::from).into()), Groups::default());
        infos
            .iter()
            .for_each(|info| index.1.group(&index.0, info.labels.iter(), Vec::new).push(info));
        index
    }

    fn matches(&mut self, base: &Series) -> &[&'a Series] {
        self.1.group(&self.0, base.labels.iter(), Vec::new)
    }
}

fn has_resource(series: &Series) -> bool {
    ["instance", RESOURCE_ID].iter().all(|name| series.labels.get(name).is_some())
}

/// When an info series' labels change, the old and the new one overlap until the old goes stale.
fn newest_of_each_metric<'a>(candidates: &[&'a Series], step: usize) -> Result<Vec<&'a Labels>> {
    let present =
        candidates.iter().filter_map(|info| Some((info.values.float(step)?, &info.labels)));
    let mut newest = BTreeMap::<&str, (f64, &Labels)>::new();
    for (time, labels) in present.sorted_by(|a, b| b.0.total_cmp(&a.0)) {
        let kept = newest.entry(metric_name(&labels.iter())).or_insert((time, labels));
        if kept.0 == time && kept.1 != labels {
            let cause = format!(
                "found duplicate series for info metric: existing {}, new {labels}",
                kept.1
            );
            return Err(Error::Execution(cause));
        }
    }
    Ok(newest.into_values().map(|(_, labels)| labels).collect())
}

fn enrich(base: &Labels, sources: &[&Labels], wanted: &[Matcher]) -> Result<Labels> {
    let mut added = BTreeMap::new();
    for (name, value) in sources.iter().flat_map(|source| source.iter()) {
        let is_wanted = wanted.is_empty() || wanted.iter().any(|matcher| matcher.name() == name);
        if is_wanted
            && !describes_metric(name)
            && base.get(name).is_none()
            && added.insert(name, value).is_some_and(|other| other != value)
        {
            return Err(Error::Execution(format!("conflicting label: {name}")));
        }
    }
    Ok(Labels::from_pairs(base.iter().chain(added)))
}
