//! Binary operators. The vectors that they join are read at the same time.

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use treering_core::{METRIC_NAME, Result};
use treering_eval::{Matching, SetOp, describes_metric, merge_duplicates};

use super::{Engine, Flow, Frame};
use crate::{
    notes::Notes,
    operator::Operation,
    replica_list,
    scan::{Reduce, Step},
    syntax::{Expr, Kind, Link, Operator, Position, Reduction, Type},
    values::{Series, drop_names},
};

const OPERANDS_IN_FLIGHT: usize = 16;

impl Engine<'_> {
    pub(super) async fn chain(&self, first: &Expr, links: &[Link], frame: Frame) -> Result<Flow> {
        let needs_buckets = |link: &Link| {
            link.operator.is_comparison()
                || matches!(link.operator, Operator::KeepAbove | Operator::KeepBelow)
        };
        let frame = if links.iter().any(needs_buckets) { frame.with_buckets() } else { frame };
        // Up to its second vector, a chain works on one series at a time, and can stay pending.
        let mut vectors = usize::from(first.returns == Type::Vector);
        let first_join = links.iter().position(|link| {
            vectors += usize::from(link.operand.returns == Type::Vector);
            vectors == 2
        });
        let (simple, rest) = links.split_at(first_join.unwrap_or(links.len()));
        let start = async {
            let mut flow = self.flow(first, frame).await?;
            for link in simple {
                let operand = self.flow(&link.operand, frame).await?;
                flow = self.link(flow, link, operand, first.position).await?;
            }
            Ok(flow)
        };
        if rest.is_empty() {
            return start.await;
        }
        let operands = rest.iter().map(|link| {
            let only_filters = link.operator.is_comparison()
                || matches!(link.operator, Operator::Set(SetOp::And | SetOp::Unless));
            self.flow(
                &link.operand,
                Frame { is_counter: frame.is_counter && !only_filters, ..frame },
            )
        });
        let mut reads = Vec::new();
        for operand in [start.boxed()].into_iter().chain(operands) {
            reads.push(async move {
                match operand.await? {
                    Flow::Scalar(values) => Ok(Flow::Scalar(values)),
                    vector => self.reduce(vector, Reduce::default()).await.map(Flow::Vector),
                }
            });
        }
        // These learn how much fits by failing, and would fail the others with them.
        let may_retry = |expr: &Expr| match &expr.kind {
            Kind::Aggregate(_, Reduction::Quantile, ..) => true,
            Kind::Aggregate(_, Reduction::Fold(_), grouping, arguments) => {
                super::regroup::may_regroup(&arguments[0], grouping)
            }
            _ => false,
        };
        let all = [first].into_iter().chain(links.iter().map(|link| &link.operand));
        let at_once = if all.flat_map(Expr::walk).any(may_retry) { 1 } else { OPERANDS_IN_FLIGHT };
        let operands: Vec<_> = stream::iter(reads).buffered(at_once).try_collect().await?;
        let mut operands = operands.into_iter();
        let mut flow = operands.next().expect("the start is the first operand");
        for (link, operand) in rest.iter().zip(operands) {
            flow = self.link(flow, link, operand, first.position).await?;
            tokio::task::yield_now().await;
        }
        Ok(flow)
    }

    async fn link(&self, left: Flow, link: &Link, right: Flow, position: Position) -> Result<Flow> {
        let operation = Operation { operator: link.operator, return_bool: link.return_bool };
        match (left, right) {
            (Flow::Vector(mut left), Flow::Vector(mut right)) => {
                let wider = replica_list::reconcile(&link.matching.labels, [&mut left, &mut right])
                    .map(|labels| Box::new(Matching { labels, ..link.matching.clone() }));
                let matching = wider.as_deref().unwrap_or(&link.matching);
                let joined = match link.operator {
                    Operator::Set(op) => {
                        if matching.labels.keeps(METRIC_NAME) {
                            drop_names(&mut left);
                            drop_names(&mut right);
                        }
                        matching.set(op, left, right).await
                    }
                    _ => self.join([left, right], matching, operation, position).await?,
                };
                merge_duplicates(joined).map(Flow::Vector)
            }
            (left, right) => self.with_scalar(left, operation, right, position).await,
        }
    }

    async fn join(
        &self,
        mut sides: [Vec<Series>; 2],
        matching: &Matching,
        operation: Operation,
        position: Position,
    ) -> Result<Vec<Series>> {
        sides.iter_mut().for_each(|side| drop_names(side));
        let mut notes = Notes::default();
        notes.at(position);
        let keeps = |label: &str| !(operation.drops_name() && describes_metric(label));
        // One histogram joined to many floats is many histograms.
        let mut charged = Ok(());
        let combine = |left, right| {
            let value = charged.is_ok().then(|| operation.apply(left, right, &mut notes))??;
            if value.heap_bytes() > 0 {
                charged = self.query.charge(value.heap_bytes());
            }
            Some(value)
        };
        let joined = matching.join(self.query, [&sides[0], &sides[1]], keeps, combine).await?;
        self.notes.lock().merge(notes);
        charged.map(|()| joined)
    }

    /// An operator with a scalar on at least one side.
    pub(super) async fn with_scalar(
        &self,
        left: Flow,
        operation: Operation,
        right: Flow,
        position: Position,
    ) -> Result<Flow> {
        let (vector, scalar, scalar_first) = match (left, operation.operator, right) {
            (Flow::Scalar(left), Operator::Value(op), Flow::Scalar(right)) => {
                let results =
                    left.into_iter().zip(right).map(|(left, right)| op.apply(left, right));
                return Ok(Flow::Scalar(results.collect()));
            }
            (Flow::Scalar(scalar), _, vector) => (vector, scalar, true),
            (vector, _, Flow::Scalar(scalar)) => (vector, scalar, false),
            _ => unreachable!("vectors are read before they are joined"),
        };
        self.then(vector, position, Step::Scalar { operation, scalar, scalar_first }).await
    }
}
