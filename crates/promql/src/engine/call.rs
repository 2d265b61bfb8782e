//! Function calls.

use futures::FutureExt;
use treering_core::{Error, Labels, METRIC_NAME, MatchOp, Matcher, Result};
use treering_eval::{
    ABSENT, Aggregation, Column, Grouping, Pacer, describes_metric, merge_duplicates, sort_by_value,
};

use super::{Engine, Flow, Frame, pending, relabel, unlabelled};
use crate::{
    functions::{Evaluation, Function, Quadrature, arguments_at, date_field, seconds},
    notes::Note,
    scan::{Extent, Fold, Read, Reduce, Step, Twins, Windows},
    syntax::{Edges, Expr, Kind, Position, Type},
    values::{Series, settle},
};

/// The range functions that may have anchored edges, and smoothed ones.
const ANCHORED: &[&str] = &["changes", "delta", "increase", "rate", "resets"];
const SMOOTHED: &[&str] = &["delta", "increase", "rate"];

impl Engine<'_> {
    pub(super) async fn call(
        &self,
        function: Function,
        arguments: &[Expr],
        position: Position,
        frame: Frame,
    ) -> Result<Flow> {
        let scalars = self.scalars(arguments, frame).await?;
        let totals_only = match function.name {
            "histogram_count" | "histogram_sum" | "histogram_avg" => true,
            "changes" | "resets" => false,
            _ => frame.totals_only && function.arguments.contains(&Type::Matrix),
        };
        let reads_names = frame.reads_names || relabel::reads_name(function, arguments);
        let frame = Frame { totals_only, reads_names, ..frame };
        let each_step = |value: &dyn Fn(usize, f64) -> f64| {
            let mut column = self.constant(0.0, frame)?;
            for (step, time) in frame.grid.times().enumerate() {
                column[step] = value(step, seconds(time));
            }
            Ok::<_, Error>(column)
        };
        let all = match &function.evaluation {
            Evaluation::Number(number) => {
                let value = |step, now| number(&self.timing, now, arguments_at(&scalars, step));
                return each_step(&value).map(Flow::Scalar);
            }
            Evaluation::Date(field) if arguments.is_empty() => {
                vec![unlabelled(each_step(&|_, now| date_field(*field, now))?)]
            }
            Evaluation::Float(_) | Evaluation::Date(_) | Evaluation::OfHistogram(_) => {
                let input = self.flow(&arguments[0], frame).await?;
                return self.then(input, position, Step::Map(function, scalars)).await;
            }
            Evaluation::Range(_) | Evaluation::Rate(_) => {
                return self.over_range(function, arguments, scalars, frame).boxed().await;
            }
            Evaluation::SampleTime => return self.sample_time(&arguments[0], frame).boxed().await,
            Evaluation::Absent => self.absent(function, arguments, frame).boxed().await?,
            Evaluation::ToVector => scalars.into_iter().map(unlabelled).collect(),
            Evaluation::Unsupported(why) => {
                return Err(Error::Execution(format!("{function:?} is not supported: {why}")));
            }
            _ => {
                return self
                    .of_whole_vector(function, arguments, scalars, position, frame)
                    .boxed()
                    .await;
            }
        };
        Ok(Flow::Vector(all))
    }

    /// The functions that need all of a vector's series in one place.
    async fn of_whole_vector(
        &self,
        function: Function,
        arguments: &[Expr],
        scalars: Vec<Vec<f64>>,
        position: Position,
        frame: Frame,
    ) -> Result<Flow> {
        let input = arguments.iter().find(|argument| argument.returns == Type::Vector);
        let input = input.expect("the parser checked the types");
        let mut all = self.vector(input, frame).await?;
        if function.name.starts_with("sort") && frame.grid.len > 1 {
            self.notes.lock().at(position).add(Note::SortInRangeQuery);
        }
        Ok(Flow::Vector(match function.evaluation {
            Evaluation::ToScalar => {
                let mut column = self.constant(f64::NAN, frame)?;
                let mut pacer = Pacer::default();
                for (step, scalar) in column.iter_mut().enumerate() {
                    pacer.points(all.len()).await;
                    let mut floats = all.iter().filter_map(|series| series.values.float(step));
                    if let (Some(only), None) = (floats.next(), floats.next()) {
                        *scalar = only;
                    }
                }
                return Ok(Flow::Scalar(column));
            }
            Evaluation::Sort(order) => {
                all.iter_mut().for_each(|series| series.values.histograms.clear());
                if frame.grid.len == 1 {
                    sort_by_value(&mut all, order);
                }
                all
            }
            Evaluation::SortByLabel(order) => relabel::sort(all, &arguments[1..], order)?,
            Evaluation::LabelJoin | Evaluation::LabelReplace => {
                merge_duplicates(relabel::apply(self.query, function, all, arguments).await?)?
            }
            Evaluation::Info => self.info(all, arguments, frame).await?,
            _ => self.of_buckets(function, arguments, &scalars, all, input.position).await?,
        }))
    }

    async fn over_range(
        &self,
        function: Function,
        arguments: &[Expr],
        mut scalars: Vec<Vec<f64>>,
        frame: Frame,
    ) -> Result<Flow> {
        match (function.name, arguments) {
            ("double_exponential_smoothing", _) => check_weights(&scalars)?,
            ("integral", [_]) => scalars.push(self.constant(Quadrature::Mean.number(), frame)?),
            ("integral", [_, rule]) => {
                let is_unknown = |number: &f64| Quadrature::numbered(*number).is_none();
                if let Some(number) = scalars[0].iter().copied().find(is_unknown) {
                    self.notes.lock().at(rule.position).add(Note::BadQuadrature(number));
                }
            }
            _ => {}
        }
        let input = arguments.iter().find(|argument| argument.returns == Type::Matrix);
        let input = input.expect("the parser checked the types").bare();
        let steps = frame.grid;
        let position = arguments[0].position;
        let windows = |extent| Windows {
            function: Some(function),
            arguments: scalars,
            extent,
            steps,
            position,
            is_counter: frame.is_counter && !function.looks_for_resets(),
        };
        match &input.kind {
            Kind::Selector(selector) => {
                check_edges(function, selector.edges)?;
                Ok(pending(selector, Read::Windows(windows(self.extent(selector, steps))), frame))
            }
            Kind::Subquery(subquery) => {
                let grid = self.subquery_grid(subquery, steps)?;
                let is_counter = frame.is_counter || function.looks_for_resets();
                let frame = Frame { grid, is_counter, ..frame.with_buckets() };
                let inner = match grid.len {
                    0 => Flow::Vector(Vec::new()),
                    _ => self.flow(&subquery.inner, frame).await?,
                };
                let ends = self.timing.shifted(steps, &subquery.shift);
                let width = subquery.range.millis;
                let windows = windows(Extent { ends, width, edges: Edges::Plain, lookback: 0 });
                let inner = self.join_alternating(inner).await?;
                self.then(inner, position, Step::Subquery(grid, windows)).await
            }
            _ => unreachable!("the parser checked the type"),
        }
    }

    /// Only a selector still knows when its samples were taken.
    async fn sample_time(&self, input: &Expr, frame: Frame) -> Result<Flow> {
        let Some(selector) = input.bare().selector() else {
            return self
                .then(self.flow(input, frame).await?, input.position, Step::Time(frame.grid))
                .await;
        };
        let extent = Extent { edges: Edges::Plain, ..self.extent(selector, frame.grid) };
        Ok(pending(selector, Read::LatestTime(extent), frame))
    }

    async fn absent(
        &self,
        function: Function,
        arguments: &[Expr],
        frame: Frame,
    ) -> Result<Vec<Series>> {
        let input = arguments[0].bare();
        let present = if function.arguments == [Type::Matrix] {
            let function = Function::named("present_over_time").expect("it is in the table");
            self.over_range(function, arguments, Vec::new(), frame).await?
        } else {
            self.flow(input, frame).await?
        };
        let any = Fold { aggregation: Aggregation::Group, grouping: Grouping::default() };
        let present = self.reduce(present, Reduce::fold(input.position, any)).await?;
        let mut column = self.constant(1.0, frame)?;
        for (step, value) in column.iter_mut().enumerate() {
            if present.iter().any(|series| series.values.has(step)) {
                *value = ABSENT;
            }
        }
        let labels = input.selector().map(|selector| implied_labels(&selector.matchers));
        Ok(vec![Series { labels: labels.unwrap_or_default(), values: column.into() }])
    }

    /// Series that take turns and differ only in a dropped name, as from
    /// `rate(a[5m]) or rate(b[5m])`, are one series to a range function.
    async fn join_alternating(&self, flow: Flow) -> Result<Flow> {
        let names_metric =
            |matcher: &Matcher| matcher.name() == METRIC_NAME && matcher.op() == MatchOp::Equal;
        if let Flow::Pending(scan) = &flow
            && (!scan.drops_names()
                || scan.source.matchers.iter().any(names_metric)
                || self.nameless_twins(scan).await? != Twins::TakeTurns)
        {
            return Ok(flow);
        }
        let all = self.reduce(flow, Reduce::default()).await?;
        let any_dropped = all.iter().any(|series| series.values.drops_name);
        let joined = any_dropped.then(|| settle(all.clone()).ok()).flatten();
        Ok(Flow::Vector(joined.filter(|joined| joined.len() < all.len()).unwrap_or(all)))
    }
}

/// The labels that every series of a selector must have.
fn implied_labels(matchers: &[Matcher]) -> Labels {
    let mut labels = std::collections::BTreeMap::new();
    let mut seen = std::collections::HashSet::new();
    for matcher in matchers.iter().filter(|matcher| !describes_metric(matcher.name())) {
        let implies = matcher.op() == MatchOp::Equal && seen.insert(matcher.name());
        labels.insert(matcher.name(), if implies { matcher.value() } else { "" });
    }
    Labels::from_pairs(labels)
}

fn check_edges(function: Function, edges: Edges) -> Result<()> {
    let allowed = if edges == Edges::Anchored { ANCHORED } else { SMOOTHED };
    if edges == Edges::Plain || allowed.contains(&function.name) {
        return Ok(());
    }
    let allowed = allowed.join(", ");
    Err(Error::Execution(format!(
        "{edges} modifier can only be used with: {allowed} - not with {function:?}"
    )))
}

fn check_weights(weights: &[Vec<f64>]) -> Result<()> {
    for ((name, symbol), column) in [("smoothing", "sf"), ("trend", "tf")].into_iter().zip(weights)
    {
        if let Some(got) = column.iter().find(|&&weight| weight <= 0.0 || weight >= 1.0) {
            let cause = format!("invalid {name} factor. Expected: 0 < {symbol} < 1, got: {got:.6}");
            return Err(Error::Execution(cause));
        }
    }
    Ok(())
}
