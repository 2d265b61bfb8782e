//! Aggregates relabelled series that do not fit in memory, by relabelling groups instead.
//!
//! Shards group by the labels that are read and written too. If those groups stay distinct, so do
//! their series. Otherwise the series' fingerprints tell whether the query must fail.

use futures::future::BoxFuture;
use itertools::Itertools;
use treering_core::{Error, Labels, METRIC_NAME, Query, Result};
use treering_eval::{Aggregation, Grouping, Groups, SAME_LABELS};

use super::{Engine, Flow, Frame, relabel, text};
use crate::{
    functions::Function,
    notes::Notes,
    scan::{Fingerprints, Fold, Keep, Reduce, Scan, Twins, series_bytes},
    syntax::{Expr, Kind, Position, Reduction},
    values::{Series, Values},
};

/// A call of `label_replace` or `label_join` under an aggregation.
struct Relabelling<'a> {
    function: Function,
    arguments: &'a [Expr],
    target: &'a str,
    /// The aggregation's grouping, with the call's sources and target.
    finer: Grouping,
}

impl<'a> Relabelling<'a> {
    fn of(input: &'a Expr, grouping: &Grouping) -> Option<Self> {
        let (Kind::Call(function, arguments), Grouping::By(names)) = (&input.bare().kind, grouping)
        else {
            return None;
        };
        let sources = relabel::sources(*function, arguments)?;
        let target = text(&arguments[1]).ok()?;
        let mut names = names.clone();
        for name in sources.iter().chain([&arguments[1]]) {
            names.push(text(name).ok()?.into());
        }
        // Names are dropped late, by rules of their own. Nested aggregations would each try twice.
        let finer = Grouping::By(names);
        let is_nested = input.walk().any(|expr| matches!(expr.kind, Kind::Aggregate(..)));
        let is_plain = !finer.keeps(METRIC_NAME) && !is_nested;
        is_plain.then_some(Self { function: *function, arguments, target, finer })
    }
}

pub(super) fn may_regroup(input: &Expr, grouping: &Grouping) -> bool {
    Relabelling::of(input, grouping).is_some()
}

impl Engine<'_> {
    pub(super) async fn fold_or_regroup(
        &self,
        aggregation: Aggregation,
        grouping: &Grouping,
        arguments: &[Expr],
        frame: Frame,
    ) -> Result<Vec<Series>> {
        let reduction = Reduction::Fold(aggregation);
        let input = &arguments[0];
        let Some(call) = Relabelling::of(input, grouping) else {
            return self.aggregate(reduction, grouping, arguments, frame).await;
        };
        let error = match self.aggregate_apart(reduction, grouping, arguments, frame).await {
            Ok(all) => return self.query.charge(all.iter().map(series_bytes).sum()).map(|()| all),
            Err(error) if Query::is_over_memory(&error) => error,
            Err(error) => return Err(error),
        };
        Query::let_tasks_end().await;
        let Flow::Pending(scan) = self.flow(&call.arguments[0], frame.with_buckets()).await? else {
            return Err(error);
        };
        let fold = Fold { aggregation, grouping: call.finer.clone() };
        self.regroup(call, scan, Reduce::fold(input.position, fold), grouping).await
    }

    /// Regroups an aggregation. The future is boxed to keep it out of each query level's stack frame.
    #[inline(never)]
    fn regroup<'a>(
        &'a self,
        call: Relabelling<'a>,
        scan: Box<Scan>,
        finer: Reduce,
        grouping: &'a Grouping,
    ) -> BoxFuture<'a, Result<Vec<Series>>> {
        Box::pin(async move {
            let mut groups = self.gather(scan.clone(), finer).await?;
            let relabelled = self.relabel_groups(&call, groups.group_labels()).await?;
            if !relabelled.iter().all_unique()
                && self.relabelled_twins(&call, scan).await? == Twins::Overlap
            {
                return Err(Error::Execution(SAME_LABELS.into()));
            }
            groups.regroup(relabelled.iter().map(|labels| grouping.apply(labels))).await;
            let mut notes = Notes::default();
            let all = groups.finish(self.query, &mut notes).await?;
            self.notes.lock().merge(notes);
            Ok(all)
        })
    }

    async fn relabel_groups<'a>(
        &self,
        call: &Relabelling<'_>,
        groups: impl Iterator<Item = &'a Labels>,
    ) -> Result<Vec<Labels>> {
        let stand_ins =
            groups.map(|labels| Series { labels: labels.clone(), values: Values::default() });
        let all =
            relabel::apply(self.query, call.function, stand_ins.collect(), call.arguments).await?;
        Ok(all.into_iter().map(|series| series.labels).collect())
    }

    /// How close a scan's series come to each other once they are relabelled.
    async fn relabelled_twins(&self, call: &Relabelling<'_>, scan: Box<Scan>) -> Result<Twins> {
        let compared = Grouping::Except(vec![call.target.into()]);
        let prints = Keep::Fingerprints(Fingerprints::new(compared, call.finer.clone()));
        let mut reduce = self.gather(scan, Reduce::keep(Position::default(), prints)).await?;
        let before = reduce.take_stretches();
        let relabelled = self.relabel_groups(call, before.iter().map(|(labels, _)| labels)).await?;
        let mut after = Groups::<Vec<_>>::default();
        for (labels, (_, stretches)) in relabelled.iter().zip(before) {
            after.insert(labels, stretches, |kept, more| kept.extend(more));
        }
        let twins = Twins::among(after).await;
        reduce.release(self.query);
        Ok(twins)
    }
}
