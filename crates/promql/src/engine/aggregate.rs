//! Aggregation operators. Those with a mergeable state run on the shards.

use itertools::Itertools;
use treering_core::{Error, METRIC_NAME, Result};
use treering_eval::{ABSENT, Column, Grouping, Groups, Pacer, math::quantile, text};
use xxhash_rust::xxh64::xxh64;

use super::{Engine, Flow, Frame, label_name};
use crate::{
    notes::{Note, Notes},
    scan::{Fold, Reduce, Top},
    syntax::{Expr, Reduction},
    values::{Series, Value, Values, drop_names, metric_name, settle},
};

impl Engine<'_> {
    pub(super) async fn aggregate(
        &self,
        reduction: Reduction,
        grouping: &Grouping,
        arguments: &[Expr],
        frame: Frame,
    ) -> Result<Flow> {
        let input = &arguments[arguments.len() - 1];
        let own =
            if matches!(reduction, Reduction::CountValues) { frame.with_buckets() } else { frame };
        let group = |flow| self.group(reduction, grouping, arguments, flow, frame);
        let mut flow = self.flow(input, own).await?;
        if let Flow::Vector(all) = &mut flow
            && grouping.keeps(METRIC_NAME)
            && !frame.reads_names
        {
            drop_names_that_take_turns(all, grouping).await;
        }
        let all = group(flow).await?;
        if frame.reads_names || !is_split_by_dropped_names(&all, grouping) {
            return Ok(Flow::Vector(all));
        }
        // By default Prometheus has dropped the names by now, so they make one group. Where that
        // leaves two series equal it fails, and the groups stay as delayed removal makes them.
        match settle(self.vector(input, own).await?) {
            Ok(nameless) => group(Flow::Vector(nameless)).await.map(Flow::Vector),
            Err(_) => Ok(Flow::Vector(all)),
        }
    }

    async fn group(
        &self,
        reduction: Reduction,
        grouping: &Grouping,
        arguments: &[Expr],
        flow: Flow,
        frame: Frame,
    ) -> Result<Vec<Series>> {
        let (first, input) = (&arguments[0], &arguments[arguments.len() - 1]);
        let whole = |flow| self.reduce(flow, Reduce::default());
        let parameter = self.scalars(arguments, frame).await?.pop().unwrap_or_default();
        let grouping = grouping.clone();
        Ok(match reduction {
            Reduction::Fold(aggregation) => {
                let reduce = Reduce::fold(input.position, Fold { aggregation, grouping });
                self.reduce(flow, reduce).await?
            }
            Reduction::Top(order) => {
                check_counts(&parameter)?;
                let reduce =
                    Reduce::top(input.position, Top { order, grouping, counts: parameter });
                self.reduce(flow, reduce).await?
            }
            Reduction::Quantile => {
                let all = whole(flow).await?;
                let mut notes = Notes::default();
                extremes(&parameter).for_each(|q| notes.at(first.position).check_quantile(q));
                if all.iter().any(|series| series.values.has_histograms()) {
                    notes.at(input.position).add(Note::IgnoredInAggregation("quantile"));
                }
                self.notes.lock().merge(notes);
                quantiles(all, &grouping, &parameter).await
            }
            Reduction::CountValues => {
                let label = label_name(first, "label name")?;
                self.count_values(whole(flow).await?, grouping, label).await?
            }
            Reduction::LimitK => {
                check_counts(&parameter)?;
                limit_count(whole(flow).await?, &grouping, &parameter).await
            }
            Reduction::LimitRatio => {
                if parameter.iter().any(|ratio| ratio.is_nan()) {
                    return Err(Error::Execution("Ratio value is NaN".into()));
                }
                for ratio in extremes(&parameter).filter(|ratio| ratio.abs() > 1.0) {
                    self.notes.lock().at(first.position).add(Note::BadRatio(ratio));
                }
                limit_ratio(whole(flow).await?, &parameter).await
            }
        })
    }

    async fn count_values(
        &self,
        mut all: Vec<Series>,
        mut grouping: Grouping,
        label: &str,
    ) -> Result<Vec<Series>> {
        drop_names(&mut all);
        if let Grouping::By(names) = &mut grouping {
            names.push(label.into());
        }
        let (mut groups, mut pacer) = (Groups::<Vec<f64>>::default(), Pacer::default());
        for Series { labels, values } in all {
            let (mut text, mut group) = (String::new(), labels.clone());
            for step in 0..values.steps() {
                pacer.series(0).await;
                let next = match values.get(step) {
                    None => continue,
                    Some(Value::Float(value)) => text::decimal(value),
                    Some(Value::Histogram(histogram)) => histogram.to_string(),
                };
                if next != text {
                    (group, text) = (grouping.apply(&labels.with(label, &next)), next);
                }
                let counts = groups.entry(&group, Vec::new);
                if counts.is_empty() {
                    self.query.charge(group.packed().len() + values.steps() * size_of::<f64>())?;
                    *counts = Column::absent(values.steps());
                }
                counts[step] = counts.float(step).unwrap_or_default() + 1.0;
            }
        }
        Ok(groups
            .into_iter()
            .map(|(labels, counts)| Series { labels, values: counts.into() })
            .collect())
    }
}

/// A group loses its name if any member does, which must hold only for the steps at which that
/// member is there. So where it has members of both kinds at no step, they become two groups.
async fn drop_names_that_take_turns(all: &mut [Series], grouping: &Grouping) {
    if all.iter().map(|series| series.values.drops_name).all_equal() {
        return;
    }
    let (mut groups, mut pacer) = (Groups::<Vec<[bool; 2]>>::default(), Pacer::default());
    for Series { labels, values } in &*all {
        let kinds = groups.group(grouping, labels.iter(), || vec![[false; 2]; values.steps()]);
        for (step, kinds) in kinds.iter_mut().enumerate() {
            kinds[usize::from(values.drops_name)] |= values.has(step);
        }
        pacer.series(values.steps()).await;
    }
    if groups.iter().all(|(_, kinds)| !kinds.contains(&[true; 2])) {
        drop_names(all);
    }
}

fn is_split_by_dropped_names(groups: &[Series], grouping: &Grouping) -> bool {
    let dropping = groups.iter().filter(|group| group.values.drops_name);
    grouping.keeps(METRIC_NAME)
        && !dropping.map(|group| metric_name(&group.labels.iter())).all_equal()
}

/// The least and the greatest value, and a NaN if there is one.
fn extremes(values: &[f64]) -> impl Iterator<Item = f64> {
    let each = || values.iter().copied();
    [each().reduce(f64::min), each().reduce(f64::max), each().find(|value| value.is_nan())]
        .into_iter()
        .flatten()
}

fn check_counts(counts: &[f64]) -> Result<()> {
    match extremes(counts).find(|count| count.is_nan() || *count >= i64::MAX as f64) {
        None => Ok(()),
        Some(count) if count.is_nan() => Err(Error::Execution("Parameter value is NaN".into())),
        Some(count) => {
            Err(Error::Execution(format!("Scalar value {} overflows int64", text::general(count))))
        }
    }
}

async fn quantiles(all: Vec<Series>, grouping: &Grouping, ranks: &[f64]) -> Vec<Series> {
    let (mut groups, mut pacer) = (Groups::<Vec<Values>>::default(), Pacer::default());
    for Series { labels, values } in all {
        groups.group(grouping, labels.iter(), Vec::new).push(values);
        pacer.series(0).await;
    }
    let (mut results, mut present) = (Vec::new(), Vec::new());
    for (labels, members) in groups {
        let mut floats = Vec::with_capacity(ranks.len());
        for (step, &rank) in ranks.iter().enumerate() {
            present.clear();
            present.extend(members.iter().filter_map(|member| member.float(step)));
            floats.push(if present.is_empty() { ABSENT } else { quantile(rank, &mut present) });
            pacer.points(members.len()).await;
        }
        let drops_name = members.iter().any(|member| member.drops_name);
        results.push(Series { labels, values: Values { drops_name, ..floats.into() } });
    }
    results
}

/// Keeps the first series of each group in label order, which does not depend on the shards.
async fn limit_count(mut all: Vec<Series>, grouping: &Grouping, counts: &[f64]) -> Vec<Series> {
    all.sort_unstable_by(|a, b| a.labels.cmp(&b.labels));
    let mut room = Groups::<Vec<f64>>::default();
    let mut pacer = Pacer::default();
    for Series { labels, values } in &mut all {
        pacer.series(values.steps()).await;
        let room = room.group(grouping, labels.iter(), || counts.to_vec());
        for (step, room) in room.iter_mut().enumerate() {
            if *room < 1.0 {
                values.set(step, None);
            }
            *room -= f64::from(values.has(step));
        }
    }
    all
}

/// Keeps a share of the series by the hash of their labels. A negative ratio keeps the others.
async fn limit_ratio(mut all: Vec<Series>, ratios: &[f64]) -> Vec<Series> {
    let mut pacer = Pacer::default();
    for Series { labels, values } in &mut all {
        pacer.series(values.steps()).await;
        let place = xxh64(labels.packed().as_bytes(), 0) as f64 / u64::MAX as f64;
        for (step, &ratio) in ratios.iter().enumerate() {
            if if ratio < 0.0 { place < 1.0 + ratio } else { place >= ratio } {
                values.set(step, None);
            }
        }
    }
    all
}
