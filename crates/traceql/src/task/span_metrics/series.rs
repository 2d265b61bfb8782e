//! The querier's half: makes series and exemplars of what the shards have counted.

use std::{collections::BTreeMap, sync::Arc};

use treering_core::{
    Charge, KeySet, Labels, METRIC_NAME, MatchOp, Matcher, Query, Result, TimeRange, Timestamp,
    budget::give_way, internal::Exemplar, re2::MatchPacer, span_metrics::Settings,
};
use treering_engine::Backend;

use super::{CELL_BYTES, Cells, Derive, Family, Reading, Total};
use crate::{
    engine::Fold,
    task::{NO_SERVICE, Querier, Task},
    value::NANOS_PER_SECOND,
};

/// A histogram has an exemplar for each bucket in each of this many parts of the time that is asked for.
const EXEMPLAR_PERIODS: i64 = 30;

/// One series of the span metrics, which takes little room until its values are asked for.
pub struct SpanSeries {
    pub labels: Labels,
    cells: Arc<Cells>,
    reading: Reading,
}

/// What a series has counted up to each edge. Whole numbers keep their differences exact.
pub struct Totals {
    values: Vec<u128>,
    /// Of the series' labels, in any bucket.
    spans: Vec<u64>,
    unit: f64,
}

impl Totals {
    pub fn between(&self, from_edge: usize, to_edge: usize) -> f64 {
        (self.values[to_edge] - self.values[from_edge]) as f64 / self.unit
    }

    pub fn has_spans_between(&self, from_edge: usize, to_edge: usize) -> bool {
        self.spans[to_edge] > self.spans[from_edge]
    }
}

impl SpanSeries {
    /// `edges` is how many it was derived for.
    pub fn totals(&self, edges: usize) -> Totals {
        let unit = if matches!(self.reading, Reading::Seconds) { NANOS_PER_SECOND } else { 1.0 };
        let mut totals = Totals { values: Vec::new(), spans: Vec::new(), unit };
        let mut cells = self.cells.iter().peekable();
        let mut value = 0;
        let mut spans = 0;
        for edge in 0..edges as u32 {
            while let Some((&(_, bucket), cell)) = cells.next_if(|((at, _), _)| *at <= edge) {
                spans += cell.count;
                value += match self.reading {
                    Reading::UpTo(last) => u128::from(cell.count) * u128::from(bucket <= last),
                    Reading::Seconds => cell.nanos,
                };
            }
            totals.values.push(value);
            totals.spans.push(spans);
        }
        totals
    }
}

/// A question about the span metrics of one tenant that match any of some selectors.
pub struct Derivation<'a> {
    pub backend: Arc<dyn Backend>,
    pub query: &'a Query,
    pub settings: &'a Settings,
    pub selectors: &'a [Vec<Matcher>],
}

impl Derivation<'_> {
    /// The series, counted up to each of the rising `edges`, and charged to `held`.
    pub async fn series(&self, edges: &[Timestamp], held: &mut Charge) -> Result<Vec<SpanSeries>> {
        let mut found = Vec::new();
        for family in Family::ALL {
            found.extend(self.of_family(family, edges, false, held).await?);
        }
        Ok(found)
    }

    /// The slowest span of each histogram's bucket in each part of `time`, among all matching series.
    pub async fn exemplars(&self, time: TimeRange) -> Result<Vec<(Timestamp, Exemplar)>> {
        let [first, last] = [time.start, time.end].map(|edge| i128::from(edge.plus_nanos(-1).0));
        let edge = |part| first + (last - first) * i128::from(part) / i128::from(EXEMPLAR_PERIODS);
        let edges = Vec::from_iter((0..=EXEMPLAR_PERIODS).map(|part| Timestamp(edge(part) as i64)));
        let mut found = Vec::new();
        for family in Family::ALL {
            let mut held = Charge::new(self.query);
            let all = self.of_family(family, &edges, true, &mut held).await?;
            let mut slowest = BTreeMap::new();
            for series in &all {
                let is_its_bucket =
                    |((_, bucket), _): &(&(u32, u8), _)| series.reading == Reading::UpTo(*bucket);
                for (place, cell) in series.cells.iter().filter(is_its_bucket) {
                    let candidate = cell.slowest.as_deref().map(|span| (span, &series.labels));
                    let best = slowest.entry(place).or_default();
                    *best = candidate.max(*best);
                }
            }
            found.extend(slowest.into_values().flatten().map(|(span, series)| {
                let trace_id = format!("{:032x}", u128::from_be_bytes(span.trace));
                let labels = Labels::from_pairs([("trace_id", trace_id)]);
                let value = span.nanos as f64 / NANOS_PER_SECOND;
                (span.start, Exemplar { series: series.clone(), labels, value })
            }));
        }
        Ok(found)
    }

    async fn of_family(
        &self,
        family: Family,
        edges: &[Timestamp],
        keeps_slowest: bool,
        held: &mut Charge,
    ) -> Result<Vec<SpanSeries>> {
        let Self { backend, query, settings, selectors } = self;
        let is_custom = family == Family::Spans && !settings.histogram_buckets.is_empty();
        let bounds_nanos =
            if is_custom { settings.bounds_nanos() } else { family.default_bounds() };
        let mut series = family.series(&bounds_nanos);
        series.retain(|(name, le, _)| {
            let passes = |matcher: &Matcher| matcher.name() != METRIC_NAME || matcher.matches(name);
            selectors.iter().any(|all| all.iter().all(passes)) && !(keeps_slowest && le.is_empty())
        });
        if series.is_empty() {
            return Ok(Vec::new());
        }
        let is_service =
            |matcher: &&Matcher| matcher.name() == "service" && matcher.op() == MatchOp::Equal;
        let service = match (family, selectors) {
            (Family::Spans, [only]) => {
                only.iter().find(is_service).map(|matcher| matcher.value().to_owned())
            }
            _ => None,
        };
        let has_buckets = series.iter().any(|(_, le, _)| !le.is_empty());
        let task = Task::Derive(Derive {
            family,
            service: service.filter(|name| is_only_text(name)),
            dimensions: if family == Family::Spans {
                settings.dimensions.clone()
            } else {
                Vec::new()
            },
            bounds_nanos: if has_buckets { bounds_nanos } else { Vec::new() },
            edges: edges.into(),
            sums_durations: series.iter().any(|(.., reading)| *reading == Reading::Seconds),
            keeps_slowest,
        });
        let querier = Querier { backend: backend.clone(), query: Query::clone(query) };
        let mut total = Total { groups: BTreeMap::new(), held: Charge::new(query) };
        let replies =
            querier.scatter(KeySet::all(), TimeRange::around(edges.iter().copied()), task);
        replies.await?.into_iter().try_for_each(|part: Vec<_>| total.add(part))?;
        let mut found = Vec::new();
        let mut pacer = MatchPacer::default();
        for (labels, cells) in total.groups {
            held.add(CELL_BYTES * cells.len())?;
            let cells = Arc::new(cells);
            for (name, le, reading) in &series {
                let labels =
                    Labels::from_pairs(labels.iter().chain([(METRIC_NAME, &**name), ("le", le)]));
                let mut is_selected = false;
                for matchers in *selectors {
                    is_selected = is_selected || pacer.all_match(matchers, &labels.iter()).await;
                }
                if is_selected {
                    held.add(2 * size_of::<SpanSeries>() + labels.packed().len())?;
                    found.push(SpanSeries { labels, cells: cells.clone(), reading: *reading });
                }
            }
            give_way().await;
        }
        Ok(found)
    }
}

/// Whether no other value of `service.name` than this text is shown as it, arrays aside.
fn is_only_text(name: &str) -> bool {
    name != NO_SERVICE && name.parse::<f64>().is_err() && name.parse::<bool>().is_err()
}
