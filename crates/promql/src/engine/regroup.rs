//! Aggregates relabelled series that do not fit in memory, by relabelling groups instead.
//!
//! Shards group by the labels that are read and written too. If no group has the label that is
//! written, no two series become equal, so none needs to be merged with another or refused.

use treering_core::{Labels, METRIC_NAME, Query, Result};
use treering_eval::{Aggregation, Grouping};

use super::{Engine, Flow, Frame, relabel, text};
use crate::{
    functions::{Evaluation, Function},
    notes::Notes,
    scan::{Fold, Reduce, series_bytes},
    syntax::{Expr, Kind, Reduction},
    values::Series,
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
        let (target, mut names) = (text(&arguments[1]).ok()?, names.clone());
        for name in sources.iter().chain([&arguments[1]]) {
            names.push(text(name).ok()?.into());
        }
        // Names are dropped late, by rules of their own. Nested aggregations would each try twice.
        let finer = Grouping::By(names);
        let is_nested = input.walk().any(|own| matches!(own.kind, Kind::Aggregate(..)));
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
        let (reduction, input) = (Reduction::Fold(aggregation), &arguments[0]);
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
        let finer = Reduce::fold(input.position, Fold { aggregation, grouping: call.finer });
        let mut groups = self.gather(scan, finer).await?;
        if groups.group_labels().any(|labels| labels.get(call.target).is_some()) {
            return Err(error);
        }
        let stand_in = |own: &Labels| Series { labels: own.clone(), values: vec![0.0].into() };
        let (all, rest) =
            (Vec::from_iter(groups.group_labels().map(stand_in)), &call.arguments[1..]);
        let all = match call.function.evaluation {
            Evaluation::LabelJoin => relabel::join(self.query, all, rest).await?,
            _ => relabel::replace(self.query, all, rest).await?,
        };
        groups.regroup(all.iter().map(|own| grouping.apply(&own.labels))).await;
        let mut notes = Notes::default();
        let all = groups.finish(self.query, &mut notes).await?;
        self.notes.lock().merge(notes);
        Ok(all)
    }
}
