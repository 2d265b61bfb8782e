//! The querier's half of a query: walks the syntax tree, and decides what shards can do.
//!
//! There is no planner. A vector starts as a scan that has not run, and each per-series operation
//! is added to it as a stage. The first operation that needs several series runs it.

mod aggregate;
mod buckets;
mod call;
mod chain;
mod info;
mod pieces;
mod quantile;
mod regroup;
mod relabel;

use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use treering_core::{Error, Labels, Query, Result};
use treering_engine::Backend;
use treering_eval::{BinaryOp, Column, Grid, Grouping, Pacer};

pub use self::info::TARGET_INFO;
use crate::{
    Timing,
    functions::Evaluation,
    notes::{Notes, WARNING},
    operator::Operation,
    scan::{
        Context, Extent, Fingerprints, Keep, Read, Reduce, Scan, Source, Stage, Step, Task, Twins,
        Windows,
    },
    syntax::{self, Edges, Expr, Kind, Operator, Position, Reduction, Selector, Subquery, Type},
    values::{Series, Value, label_bytes, settle},
};

/// The step of a subquery that names none: Prometheus's default evaluation interval.
pub(crate) const DEFAULT_SUBQUERY_STEP_MILLIS: i64 = 60_000;
/// Thirty days at three seconds.
const MAX_SUBQUERY_STEPS: i64 = 1_000_000;
/// What a node of the syntax tree is taken to cost beside its steps, in points.
const NODE_POINTS: usize = 4096;

#[derive(Debug)]
pub struct Answer {
    pub data: Data,
    pub warnings: Vec<String>,
    pub infos: Vec<String>,
}

#[derive(Debug)]
pub enum Data {
    Scalar(f64),
    String(String),
    Vector(Vec<(Labels, Value)>),
    Matrix(Vec<Points>),
}

/// One series of a matrix.
#[derive(Debug, Serialize, Deserialize)]
pub struct Points {
    pub labels: Labels,
    /// Times in milliseconds, rising.
    pub points: Vec<(i64, Value)>,
}

impl Points {
    pub(crate) fn memory_bytes(&self) -> usize {
        let histograms: usize = self.points.iter().map(|point| point.1.heap_bytes()).sum();
        size_of::<Self>() + label_bytes(&self.labels) + size_of_val(&*self.points) + histograms
    }
}

/// Parses and runs a query.
pub async fn evaluate(
    backend: &dyn Backend,
    query: &Query,
    text: &str,
    timing: Timing,
) -> Result<Answer> {
    let grid = timing.grid()?;
    let expr = syntax::parse(text, timing, query.limits())
        .map_err(|error| Error::Invalid(format!("invalid parameter \"query\": {error}")))?;
    if timing.step.is_some() && !expr.returns.is_instant() {
        return Err(Error::Invalid(format!(
            "invalid parameter \"query\": invalid expression type {:?} for range query, \
             must be Scalar or instant Vector",
            expr.returns.describe()
        )));
    }

    let engine =
        Engine { backend, query, timing, notes: Mutex::default(), pacer: Mutex::default() };
    let frame = Frame {
        grid,
        totals_only: false,
        reads_names: false,
        is_piece: false,
        counts_quantiles: false,
        is_counter: false,
    };
    let data = engine.answer(expr.bare(), frame).await?;
    let notes = engine.notes.into_inner();
    let (warnings, infos) = notes.render(text).partition(|note| note.starts_with(WARNING));
    Ok(Answer { data, warnings, infos })
}

struct Engine<'a> {
    backend: &'a dyn Backend,
    query: &'a Query,
    timing: Timing,
    notes: Mutex<Notes>,
    pacer: Mutex<Pacer>,
}

/// What the expression around a node asks of it.
#[derive(Clone, Copy)]
struct Frame {
    grid: Grid,
    /// Only the counts and sums of its histograms will be looked at.
    totals_only: bool,
    /// A label function will read its metric names, even those that are to be dropped.
    reads_names: bool,
    /// A `quantile` around it takes a few steps at a time, and will take fewer if memory is short.
    is_piece: bool,
    /// The series of a `quantile` around it did not fit even for one step.
    counts_quantiles: bool,
    /// The function of a subquery around it takes a fall in its values for a reset.
    is_counter: bool,
}

impl Frame {
    fn with_buckets(self) -> Self {
        Self { totals_only: false, ..self }
    }
}

/// The value of an expression at every step.
enum Flow {
    Scalar(Vec<f64>),
    /// A vector that has not been read yet.
    Pending(Box<Scan>),
    Vector(Vec<Series>),
}

/// Wraps a vector as a flow. The future is boxed, since `map_ok` copies it onto each level's stack.
fn of_vector(vector: BoxFuture<'_, Result<Vec<Series>>>) -> BoxFuture<'_, Result<Flow>> {
    vector.map_ok(Flow::Vector).boxed()
}

impl Engine<'_> {
    async fn answer(&self, expr: &Expr, frame: Frame) -> Result<Data> {
        match (&expr.kind, self.timing.step) {
            (Kind::String(bytes), _) => Ok(Data::String(String::from_utf8_lossy(bytes).into())),
            (Kind::Selector(selector), _) if expr.returns == Type::Matrix => {
                let task =
                    Task::Samples(selector.matchers.clone(), self.extent(selector, frame.grid));
                let weigh = |all: &mut Vec<Points>| all.iter().map(Points::memory_bytes).sum();
                let replies = task.scatter(self.backend, self.query, weigh).await?;
                Ok(sorted_matrix(replies.into_iter().flatten().collect()))
            }
            (Kind::Subquery(subquery), _) => {
                let grid = self.subquery_grid(subquery, frame.grid)?;
                self.matrix(&subquery.inner, Frame { grid, ..frame }).await
            }
            (_, Some(_)) => self.matrix(expr, frame).await,
            _ if expr.returns == Type::Scalar => {
                Ok(Data::Scalar(self.scalar(expr, frame).await?[0]))
            }
            _ => {
                let mut all = settle(self.vector(expr, frame).await?)?;
                if !expr.walk().any(sets_order) {
                    all.sort_unstable_by(|a, b| a.labels.cmp(&b.labels));
                }
                let values = all.into_iter().filter_map(|s| Some((s.labels, s.values.get(0)?)));
                Ok(Data::Vector(values.collect()))
            }
        }
    }

    async fn matrix(&self, expr: &Expr, frame: Frame) -> Result<Data> {
        let all = settle(self.vector(expr, frame).await?)?;
        let mut matrix = Vec::with_capacity(all.len());
        let mut pacer = Pacer::default();
        for Series { labels, values } in all {
            let mut points = Vec::with_capacity(frame.grid.len);
            let steps = frame.grid.times().enumerate();
            points.extend(steps.filter_map(|(step, time)| Some((time, values.get(step)?))));
            points.shrink_to_fit();
            // The points take the place of the column.
            self.query
                .charge(size_of_val(&*points).saturating_sub(size_of_val(&*values.floats)))?;
            matrix.push(Points { labels, points });
            pacer.series(frame.grid.len).await;
        }
        Ok(sorted_matrix(matrix))
    }

    /// Evaluates a scalar or an instant vector.
    fn flow<'a>(&'a self, expr: &'a Expr, frame: Frame) -> BoxFuture<'a, Result<Flow>> {
        let flow = self.evaluate_node(expr, frame);
        // Each node may do a turn's work without yielding, and there can be thousands.
        if !self.pacer.lock().count(NODE_POINTS + frame.grid.len) {
            return flow;
        }
        tokio::task::yield_now().then(|()| flow).boxed()
    }

    fn evaluate_node<'a>(&'a self, expr: &'a Expr, frame: Frame) -> BoxFuture<'a, Result<Flow>> {
        let position = expr.position;
        match &expr.kind {
            Kind::Parenthesised(inner) => self.flow(inner, frame),
            Kind::Call(function, arguments) => {
                self.call(*function, arguments, position, frame).boxed()
            }
            Kind::Chain(first, links) => self.chain(first, links, frame).boxed(),
            Kind::Aggregate(_, Reduction::Quantile, grouping, arguments) => {
                of_vector(self.quantile_in_pieces(grouping, arguments, frame).boxed())
            }
            Kind::Aggregate(_, Reduction::Fold(fold), grouping, arguments) => {
                of_vector(self.fold_or_regroup(*fold, grouping, arguments, frame).boxed())
            }
            Kind::Aggregate(_, reduction, grouping, arguments) => {
                of_vector(self.aggregate(*reduction, grouping, arguments, frame))
            }
            Kind::Negate(inner) => Box::pin(async move {
                let operation =
                    Operation { operator: Operator::Value(BinaryOp::Mul), return_bool: false };
                let minus_one = Flow::Scalar(self.constant(-1.0, frame)?);
                self.with_scalar(self.flow(inner, frame).await?, operation, minus_one, position)
                    .await
            }),
            Kind::Number(value) | Kind::Seconds(value) => {
                std::future::ready(self.constant(*value, frame).map(Flow::Scalar)).boxed()
            }
            Kind::Selector(selector) => {
                let extent = self.extent(selector, frame.grid);
                let read = match selector.edges {
                    Edges::Smoothed => {
                        let extent = Extent { width: 0, ..extent };
                        let steps = frame.grid;
                        Read::Windows(Windows {
                            function: None,
                            arguments: Vec::new(),
                            extent,
                            steps,
                            position,
                            is_counter: frame.is_counter,
                        })
                    }
                    _ if frame.is_counter => {
                        Read::Counter(Extent { edges: Edges::Plain, ..extent })
                    }
                    _ => Read::Latest(Extent { edges: Edges::Plain, ..extent }),
                };
                std::future::ready(Ok(pending(selector, read, frame))).boxed()
            }
            Kind::String(_) | Kind::Subquery(_) => unreachable!("the parser checked the type"),
        }
    }

    fn constant(&self, value: f64, frame: Frame) -> Result<Vec<f64>> {
        self.query.charge(frame.grid.len * size_of::<f64>())?;
        Ok(vec![value; frame.grid.len])
    }

    async fn scalar(&self, expr: &Expr, frame: Frame) -> Result<Vec<f64>> {
        match self.flow(expr, frame.with_buckets()).await? {
            Flow::Scalar(values) => Ok(values),
            _ => unreachable!("the parser checked the type"),
        }
    }

    /// The columns of the scalars among some arguments.
    async fn scalars(&self, arguments: &[Expr], frame: Frame) -> Result<Vec<Vec<f64>>> {
        // In turn, since one may take all the memory to learn how much fits.
        let mut columns = Vec::new();
        for scalar in arguments.iter().filter(|argument| argument.returns == Type::Scalar) {
            columns.push(self.scalar(scalar, frame).await?);
        }
        Ok(columns)
    }

    async fn vector(&self, expr: &Expr, frame: Frame) -> Result<Vec<Series>> {
        self.reduce(self.flow(expr, frame).await?, Reduce::default()).await
    }

    /// Runs a flow to its end: on the shards if it is still pending, and otherwise here.
    ///
    /// Its future is large, and must stay out of the stack frames that each level of a query takes.
    #[inline(never)]
    fn reduce(&self, flow: Flow, reduce: Reduce) -> BoxFuture<'_, Result<Vec<Series>>> {
        self.run(flow, reduce).boxed()
    }

    async fn run(&self, flow: Flow, mut reduce: Reduce) -> Result<Vec<Series>> {
        let mut notes = Notes::default();
        let mut pacer = Pacer::default();
        match flow {
            Flow::Scalar(values) => return Ok(vec![unlabelled(values)]),
            Flow::Vector(all) if reduce.keeps_all() => return Ok(all),
            Flow::Vector(all) => {
                for Series { labels, mut values } in all {
                    pacer.series(values.steps()).await;
                    reduce.add(self.query, labels.iter(), &mut values, &mut notes)?;
                    if reduce.is_due_to_shrink(self.query) {
                        reduce.shrink(self.query).await?;
                    }
                }
            }
            Flow::Pending(scan) => reduce = self.gather(scan, reduce).await?,
        }
        let all = reduce.finish(self.query, &mut notes).await?;
        self.notes.lock().merge(notes);
        Ok(all)
    }

    /// Has the shards fill an empty result, and merges their replies.
    async fn gather(&self, mut scan: Box<Scan>, mut reduce: Reduce) -> Result<Reduce> {
        let mut sent = reduce.clone();
        let positions = scan.number_positions(&mut sent);
        let replies = crate::scan::scatter_columns(self.backend, self.query, *scan, sent).boxed();
        for (partial, notes) in replies.await? {
            treering_core::budget::give_way().await;
            reduce.merge(partial);
            self.notes.lock().merge(notes.placed(&positions));
        }
        Ok(reduce)
    }

    /// How close a scan's series come to each other without their names.
    ///
    /// Its future is large, and must stay out of the stack frames that each level of a query takes.
    #[inline(never)]
    fn nameless_twins<'a>(&'a self, scan: &'a Scan) -> BoxFuture<'a, Result<Twins>> {
        Box::pin(async move {
            let prints = Fingerprints::new(Grouping::Without(Vec::new()), Grouping::default());
            let reduce = Reduce::keep(Position::default(), Keep::Fingerprints(prints));
            let mut reduce = self.gather(scan.clone().into(), reduce).await?;
            let twins = Twins::among(reduce.take_stretches()).await;
            reduce.release(self.query);
            Ok(twins)
        })
    }

    /// Does something to each series of a vector: later if it is pending, and otherwise now.
    async fn then(&self, mut flow: Flow, position: Position, step: Step) -> Result<Flow> {
        let stage = Stage(position, step);
        let mut context = Context::new(self.query);
        match &mut flow {
            Flow::Scalar(_) => unreachable!("the parser checked the type"),
            Flow::Pending(scan) => scan.stages.push(stage),
            Flow::Vector(all) => {
                let mut pacer = Pacer::default();
                for Series { labels, values } in all {
                    let before = values.memory_bytes();
                    stage.apply(&labels.iter(), values, &mut context).await?;
                    pacer.series(0).await;
                    self.query.charge(values.memory_bytes().saturating_sub(before))?;
                }
                self.notes.lock().merge(context.notes);
            }
        }
        Ok(flow)
    }

    /// A selector's windows. An instant selector's are as wide as the lookback.
    fn extent(&self, selector: &Selector, grid: Grid) -> Extent {
        let lookback = self.timing.lookback;
        let width = selector.range.as_ref().map_or(lookback, |range| range.millis);
        Extent {
            ends: self.timing.shifted(grid, &selector.shift),
            width,
            edges: selector.edges,
            lookback,
        }
    }

    /// The multiples of a subquery's step that lie in any of its windows.
    fn subquery_grid(&self, subquery: &Subquery, outer: Grid) -> Result<Grid> {
        let ends = self.timing.shifted(outer, &subquery.shift);
        let step = subquery.step.as_ref().map_or(DEFAULT_SUBQUERY_STEP_MILLIS, |step| step.millis);
        let before_first = (ends.start - subquery.range.millis).div_euclid(step);
        let len = ends.end().div_euclid(step) - before_first;
        if len > MAX_SUBQUERY_STEPS {
            return Err(Error::Limit(format!(
                "a subquery has {len} steps, and the limit is {MAX_SUBQUERY_STEPS}: raise its step"
            )));
        }
        Ok(Grid { start: (before_first + 1) * step, step, len: len as usize })
    }
}

fn pending(selector: &Selector, read: Read, frame: Frame) -> Flow {
    // An interpolated edge needs buckets to tell whether it is a reset.
    let totals_only = frame.totals_only && selector.edges == Edges::Plain;
    let source = Source { matchers: selector.matchers.clone(), read, totals_only };
    Flow::Pending(Box::new(Scan { source, stages: Vec::new() }))
}

fn unlabelled(values: Vec<f64>) -> Series {
    Series { labels: Labels::default(), values: values.into() }
}

fn sorted_matrix(mut all: Vec<Points>) -> Data {
    all.sort_unstable_by(|a, b| a.labels.cmp(&b.labels));
    Data::Matrix(all)
}

/// Whether an expression's series come in an order that the user asked for.
fn sets_order(expr: &Expr) -> bool {
    match &expr.kind {
        Kind::Call(function, _) => {
            matches!(function.evaluation, Evaluation::Sort(_) | Evaluation::SortByLabel(_))
        }
        kind => matches!(kind, Kind::Aggregate(_, Reduction::Top(_), ..)),
    }
}

/// A string argument that names a label. `what` describes it in the error.
fn label_name<'a>(expr: &'a Expr, what: &str) -> Result<&'a str> {
    let name = text(expr).ok().filter(|name| !name.is_empty());
    name.ok_or_else(|| Error::Execution(format!("invalid {what} {}", expr.bare())))
}

fn text(expr: &Expr) -> Result<&str> {
    let Kind::String(bytes) = &expr.bare().kind else {
        unreachable!("the parser checked the type")
    };
    str::from_utf8(bytes).map_err(|_| Error::Execution(format!("{expr} is not valid UTF-8")))
}
