//! Aggregation operators. Those with a mergeable state run on the shards.

use futures::{FutureExt, future::BoxFuture};
use itertools::Itertools;
use treering_core::{Error, METRIC_NAME, Result};
use treering_eval::{Column, Grouping, Groups, Pacer, describes_metric, text};

use super::{Engine, Flow, Frame, label_name};
use crate::{
    notes::Note,
    replica_list,
    scan::{Fold, Keep, Reduce, Top, Twins},
    syntax::{Expr, Reduction},
    values::{Series, drop_names, metric_name, settle},
};

impl Engine<'_> {
    /// Evaluates an aggregation. The future is boxed to keep it out of each query level's stack frame.
    #[inline(never)]
    pub(super) fn aggregate<'a>(
        &'a self,
        reduction: Reduction,
        grouping: &'a Grouping,
        arguments: &'a [Expr],
        frame: Frame,
    ) -> BoxFuture<'a, Result<Vec<Series>>> {
        self.read_and_group(reduction, grouping, arguments, frame).boxed()
    }

    async fn read_and_group(
        &self,
        reduction: Reduction,
        grouping: &Grouping,
        arguments: &[Expr],
        frame: Frame,
    ) -> Result<Vec<Series>> {
        let input = &arguments[arguments.len() - 1];
        let input_frame =
            if matches!(reduction, Reduction::CountValues) { frame.with_buckets() } else { frame };
        let group = |flow| self.group(reduction, grouping, arguments, flow, frame);
        let mut flow = self.flow(input, input_frame).await?;
        let scan = match (&flow, reduction) {
            (Flow::Pending(scan), Reduction::Fold(_)) if grouping.keeps(METRIC_NAME) => {
                Some(scan.clone())
            }
            _ => None,
        };
        if let Flow::Vector(all) = &mut flow
            && grouping.keeps(METRIC_NAME)
            && !frame.reads_names
        {
            drop_names_that_take_turns(all, grouping).await;
        }
        let all = group(flow).await?;
        if replica_list::splits_groups(grouping, &all) {
            let mut members = self.vector(input, input_frame).await?;
            let wider = replica_list::reconcile(grouping, [&mut members]);
            let grouping = wider.as_ref().unwrap_or(grouping);
            return self.group(reduction, grouping, arguments, Flow::Vector(members), frame).await;
        }
        if frame.reads_names || !is_split_by_dropped_names(&all, grouping) {
            return Ok(all);
        }
        // By default Prometheus has dropped the names by now, so they make one group. Where that
        // leaves two series equal it fails, and the groups stay as delayed removal makes them.
        if let Some(scan) = scan {
            if self.nameless_twins(&scan).await? == Twins::Overlap {
                return Ok(all);
            }
            let names = grouping.names().iter().filter(|name| !describes_metric(name));
            let nameless = Grouping::By(names.cloned().collect());
            return self.group(reduction, &nameless, arguments, Flow::Pending(scan), frame).await;
        }
        match settle(self.vector(input, input_frame).await?) {
            Ok(nameless) => group(Flow::Vector(nameless)).await,
            Err(_) => Ok(all),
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
        let first = &arguments[0];
        let input = &arguments[arguments.len() - 1];
        let parameter = self.scalars(arguments, frame).await?.pop().unwrap_or_default();
        let mut grouping = grouping.clone();
        Ok(match reduction {
            Reduction::Fold(aggregation) => {
                let reduce = Reduce::fold(input.position, Fold { aggregation, grouping });
                self.reduce(flow, reduce).await?
            }
            Reduction::Top(order) => {
                check_counts(&parameter)?;
                let reduce = Reduce::keep(
                    input.position,
                    Keep::Top(Top { order, grouping, counts: parameter }),
                );
                self.reduce(flow, reduce).await?
            }
            Reduction::Quantile => {
                for rank in extremes(&parameter) {
                    self.notes.lock().at(first.position).check_quantile(rank);
                }
                self.quantiles((flow, input.position), &grouping, &parameter, frame).await?
            }
            Reduction::CountValues => {
                let label = label_name(first, "label name")?;
                if let Grouping::By(names) = &mut grouping {
                    names.push(label.into());
                }
                self.reduce(flow, Reduce::count_values(input.position, grouping, label)).await?
            }
            Reduction::LimitK => {
                check_counts(&parameter)?;
                let reduce = Reduce::keep(input.position, Keep::First(grouping, parameter));
                self.reduce(flow, reduce).await?
            }
            Reduction::LimitRatio => {
                if parameter.iter().any(|ratio| ratio.is_nan()) {
                    return Err(Error::Execution("Ratio value is NaN".into()));
                }
                for ratio in extremes(&parameter).filter(|ratio| ratio.abs() > 1.0) {
                    self.notes.lock().at(first.position).add(Note::BadRatio(ratio));
                }
                self.reduce(flow, Reduce::keep(input.position, Keep::Share(parameter))).await?
            }
        })
    }
}

/// A group loses its name if any member does, which must hold only for the steps at which that
/// member is there. So where it has members of both kinds at no step, they become two groups.
async fn drop_names_that_take_turns(all: &mut [Series], grouping: &Grouping) {
    if all.iter().map(|series| series.values.drops_name).all_equal() {
        return;
    }
    let mut groups = Groups::<Vec<[bool; 2]>>::default();
    let mut pacer = Pacer::default();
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
