//! Evaluates a metric query: range aggregations go to the shards, and the rest runs on columns.

use std::collections::BTreeMap;

use futures::{FutureExt, future::BoxFuture};
use itertools::Itertools;
use treering_core::{Error, Labels, METRIC_NAME, MatchOp, Matcher, Result, budget::give_way};
use treering_eval::{
    ABSENT, Aggregation, Aggregator, Cardinality, Column, Grid, Grouping, LabelReplace, Order,
    OverTime, Series,
    distribution::{Bracket, MAX_READINGS},
    merge_duplicates, sort_by_value, top_k_paced,
};

use crate::{
    panes::Windows,
    syntax::{Metric, Operator, RangeOp, RangeQuery, VectorOp, combine},
    worker::{Samples, Source},
};

/// The steps are in nanoseconds. A scalar is one series without labels.
pub fn evaluate<'a>(
    source: Source<'a>,
    metric: &'a Metric,
    grid: Grid,
) -> BoxFuture<'a, Result<Vec<Series>>> {
    let operand = move |metric| evaluate(source, metric, grid);
    match metric {
        Metric::Scalar(value) | Metric::Vector(value) => async move {
            Ok(vec![Series { labels: Labels::default(), values: vec![*value; grid.len] }])
        }
        .boxed(),
        Metric::Range(range) => {
            range_aggregation(source, range, range.grouping.clone(), grid).boxed()
        }
        Metric::Aggregate { op, k, grouping, operand } => {
            aggregate(source, (*op, *k), grouping, operand, grid).boxed()
        }
        Metric::LabelReplace(inner, [target, replacement, label, pattern]) => {
            Box::pin(async move {
                let replace = LabelReplace::new(target, replacement, label, pattern)?;
                let references = replacement.matches('$').count();
                let mut all = operand(inner).await?;
                for series in &mut all {
                    let repeated = series.labels.get(label).map_or(0, str::len) * references;
                    source.query.charge(replacement.len() + repeated)?;
                    if let Some(labels) = replace.apply(&series.labels) {
                        series.labels = labels;
                    }
                    give_way().await;
                }
                Ok(all)
            })
        }
        &Metric::Binary { op, return_bool, ref matching, ref operands } => Box::pin(async move {
            let [left_side, right_side] = &**operands;
            let (left, right) = futures::try_join!(operand(left_side), operand(right_side))?;
            let op = match op {
                Operator::Set(op) => return Ok(matching.set(op, left, right).await),
                Operator::Value(op) => op,
            };
            let apply = move |operands, kept| combine(op, operands, return_bool, kept);
            match (left_side, right_side) {
                (&Metric::Scalar(scalar), _) => {
                    Ok(mapped(right, |value| apply([scalar, value], value)))
                }
                (_, &Metric::Scalar(scalar)) => {
                    Ok(mapped(left, |value| apply([value, scalar], value)))
                }
                _ => matching
                    .join(source.query, [&left, &right], |_| true, |a, b| apply([a, b], a))
                    .await
                    .map_err(|error| in_lokis_words(error, &matching.cardinality)),
            }
        }),
    }
}

/// Loki names the side with duplicate series first, where Prometheus names their group.
fn in_lokis_words(error: Error, cardinality: &Cardinality) -> Error {
    let side = if matches!(cardinality, Cardinality::OneToMany(_)) { "left" } else { "right" };
    match error.to_string().strip_prefix("found duplicate series for ") {
        Some(rest) => {
            Error::Execution(format!("found duplicate series on the {side} hand-side: {rest}"))
        }
        None => error,
    }
}

/// The series as a reply lists them: each label set once, in label order unless they are ranked.
pub async fn answer(source: Source<'_>, metric: &Metric, grid: Grid) -> Result<Vec<Series>> {
    let mut series = merge_duplicates(evaluate(source, metric, grid).await?)?;
    if grid.len > 1 || !is_sorted(metric) {
        series.sort_unstable_by(|a, b| a.labels.cmp(&b.labels));
    }
    Ok(series)
}

fn is_sorted(metric: &Metric) -> bool {
    match metric {
        Metric::Aggregate { op: VectorOp::Sort(_), .. } => true,
        Metric::Aggregate { operand, .. } | Metric::LabelReplace(operand, _) => is_sorted(operand),
        Metric::Binary { operands, .. } => operands.iter().any(is_sorted),
        Metric::Scalar(_) | Metric::Vector(_) | Metric::Range(_) => false,
    }
}

fn mapped(mut all: Vec<Series>, change: impl Fn(f64) -> Option<f64>) -> Vec<Series> {
    for Series { values, .. } in &mut all {
        (0..values.len()).for_each(|step| values.set(step, values.float(step).and_then(&change)));
    }
    all
}

async fn aggregate(
    source: Source<'_>,
    (op, k): (VectorOp, usize),
    grouping: &Grouping,
    operand: &Metric,
    grid: Grid,
) -> Result<Vec<Series>> {
    let grouping = &match grouping {
        // Unlike a range's, this `without` drops the name.
        Grouping::Except(names) => Grouping::Except([names, &[METRIC_NAME.into()][..]].concat()),
        other => other.clone(),
    };
    if let (VectorOp::Fold(fold), Metric::Range(range)) = (op, operand)
        && let Some(grouping) = merged_grouping(fold, grouping, range)
    {
        return range_aggregation(source, range, Some(grouping), grid).await;
    }
    if op == VectorOp::ApproxTop && grid.len > 1 {
        return Err(Error::Invalid("approx_topk is only supported on instant queries".into()));
    }
    let mut all = evaluate(source, operand, grid).await?;
    Ok(match op {
        VectorOp::Fold(fold) => {
            let mut aggregator = Aggregator::new(fold, grouping.clone(), grid.len);
            for series in &all {
                aggregator.add(source.query, series)?;
                give_way().await;
            }
            aggregator.finish()
        }
        VectorOp::Top(order) => top_k_paced(all, grouping, order, |_| k).await,
        VectorOp::ApproxTop => top_k_paced(all, grouping, Order::Descending, |_| k).await,
        VectorOp::Sort(order) => {
            sort_by_value(&mut all, order);
            all
        }
    })
}

/// The grouping with which the shards can do both aggregations at once, as for a sum of counts.
/// Then only its labels are parsed, and the inner series never exist.
fn merged_grouping(fold: Aggregation, grouping: &Grouping, range: &RangeQuery) -> Option<Grouping> {
    use RangeOp::{Bytes, BytesRate, Count, Rate, Values};
    match (fold, range.op, grouping) {
        _ if range.grouping.is_some() => None,
        (Aggregation::Sum, Count | Rate | Bytes | BytesRate | Values(OverTime::Sum), _) => {
            Some(grouping.clone())
        }
        (Aggregation::Min, Values(OverTime::Min), Grouping::By(names))
        | (Aggregation::Max, Values(OverTime::Max), Grouping::By(names)) => {
            let kept = names.iter().filter(|name| Some(name.as_str()) != range.unwrapped());
            Some(Grouping::By(kept.cloned().collect()))
        }
        _ => None,
    }
}

async fn range_aggregation(
    source: Source<'_>,
    range: &RangeQuery,
    grouping: Option<Grouping>,
    grid: Grid,
) -> Result<Vec<Series>> {
    let mut grouping = grouping.unwrap_or(Grouping::Except(Vec::new()));
    match &mut grouping {
        all if range.op == RangeOp::Absent => *all = Grouping::default(),
        Grouping::Without(names) | Grouping::Except(names) => {
            names.extend(range.unwrapped().map(str::to_owned))
        }
        Grouping::By(_) => {}
    }
    let samples =
        Samples { range: range.clone(), grouping, grid, focus: None, is_of_lineage: false };
    if let RangeOp::Values(OverTime::Quantile(rank)) = range.op {
        return quantiles(source, samples, rank).await;
    }
    let groups = samples.fetch(source).await?.into_groups();
    source.query.charge(groups.len() * grid.len * size_of::<f64>())?;
    let mut all = Vec::with_capacity(groups.len());
    for (labels, panes) in groups {
        all.push(Series {
            labels,
            values: panes.column(range.op, Windows::new(range, grid)).await,
        });
        give_way().await;
    }
    if range.op != RangeOp::Absent {
        return Ok(all);
    }
    let value = |step| if all.iter().any(|series| series.values.has(step)) { ABSENT } else { 1.0 };
    let values = (0..grid.len).map(value).collect();
    Ok(vec![Series { labels: stated_labels(&range.logs.matchers), values }])
}

/// Reads the lines once, and again for as long as some quantile is known only to lie in a bracket.
async fn quantiles(source: Source<'_>, mut samples: Samples, rank: f64) -> Result<Vec<Series>> {
    let steps = samples.grid.len;
    let mut columns = BTreeMap::<String, Vec<f64>>::new();
    for _ in 0..MAX_READINGS {
        let mut partials = samples.clone().fetch(source).await?;
        let mut open = samples.focus.take();
        let mut focus = BTreeMap::new();
        for (labels, panes) in partials.take_groups() {
            let mut brackets = match &mut open {
                Some(open) => open.remove(labels.packed()).unwrap_or_default(),
                None => vec![Bracket::ALL; steps],
            };
            if brackets.is_empty() {
                continue;
            } else if open.is_none() {
                source.query.charge(steps * size_of::<f64>())?;
            }
            let values =
                columns.entry(labels.packed().into()).or_insert_with(|| vec![ABSENT; steps]);
            panes.settle_quantiles(rank, values, &mut brackets).await;
            if brackets.iter().any(|&bracket| bracket != Bracket::EMPTY) {
                focus.insert(labels.packed().into(), brackets);
            }
            give_way().await;
        }
        partials.charge(source.query)?;
        if focus.is_empty() {
            let series = |(labels, values): (String, _)| Series {
                labels: Labels::from_packed(&labels),
                values,
            };
            return Ok(columns.into_iter().map(series).collect());
        }
        samples.focus = Some(focus);
    }
    Err(Error::Limit(format!(
        "a quantile is not exact after {MAX_READINGS} readings of its lines (--query-memory): \
         narrow its selector or time range"
    )))
}

/// The labels to which a selector gives one value.
pub fn stated_labels(matchers: &[Matcher]) -> Labels {
    let counts = matchers.iter().counts_by(Matcher::name);
    let stated = matchers.iter().filter(|m| m.op() == MatchOp::Equal && counts[m.name()] == 1);
    Labels::from_pairs(stated.map(|matcher| (matcher.name(), matcher.value())))
}
