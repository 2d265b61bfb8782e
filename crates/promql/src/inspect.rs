//! What can be told of a query without running it.

use std::borrow::Cow;

use treering_core::{Error, METRIC_NAME, MatchOp, Matcher, QueryLimits, Result};
use treering_eval::SetOp;

use crate::{
    Timing,
    engine::{DEFAULT_SUBQUERY_STEP_MILLIS, TARGET_INFO},
    functions::Evaluation,
    syntax::{self, Expr, Kind, Link, Operator, Reduction, Type},
};

/// Checks a query that must give a vector or a scalar. Returns the metrics that it selects, or
/// `None` if it may select any.
pub fn metrics_read(text: &str, limits: &QueryLimits) -> Result<Option<Vec<String>>> {
    let expr = syntax::parse(text, Timing::instant(0), limits)
        .map_err(|error| Error::Invalid(error.to_string()))?;
    if !expr.returns.is_instant() {
        let found = expr.returns.describe();
        return Err(Error::Invalid(format!("the query gives a {found}, not an instant vector")));
    }
    let name = |selector: Cow<[Matcher]>| {
        let is_name =
            |matcher: &&Matcher| matcher.name() == METRIC_NAME && matcher.op() == MatchOp::Equal;
        selector.iter().find(is_name).map(|matcher| matcher.value().to_owned())
    };
    Ok(reads(&expr).map(name).collect())
}

/// An expression's selectors, with the one that `info` implies.
fn reads(expr: &Expr) -> impl Iterator<Item = Cow<'_, [Matcher]>> {
    expr.walk().filter_map(|node| match &node.kind {
        Kind::Call(function, arguments)
            if matches!(function.evaluation, Evaluation::Info) && arguments.len() == 1 =>
        {
            Some(vec![Matcher::equal(METRIC_NAME, TARGET_INFO)].into())
        }
        _ => node.selector().map(|selector| Cow::from(&selector.matchers)),
    })
}

/// Whether a query's matchers of names let one of these metrics pass. One that cannot be read may.
pub fn may_select<'a>(
    text: &str,
    limits: &QueryLimits,
    mut metrics: impl Iterator<Item = &'a str>,
) -> bool {
    let Ok(expr) = syntax::parse(text, Timing::instant(0), limits) else { return true };
    metrics.any(|metric| {
        let passes = |matcher: &Matcher| matcher.name() != METRIC_NAME || matcher.matches(metric);
        reads(&expr).any(|selector| selector.iter().all(passes))
    })
}

/// The matchers of each of a query's selectors.
pub fn selectors(text: &str, limits: &QueryLimits) -> Result<Vec<Vec<Matcher>>> {
    let expr = syntax::parse(text, Timing::instant(0), limits)
        .map_err(|error| Error::Invalid(error.to_string()))?;
    Ok(reads(&expr).map(Cow::into_owned).collect())
}

/// The largest sum of the steps of nested subqueries. They read only at multiples of their steps, so
/// how far a query reads before and after its time varies by this much. A mistaken query gives 0.
pub fn subquery_steps_ms(text: &str, limits: &QueryLimits) -> i64 {
    syntax::parse_uncompiled(text, limits).map_or(0, |expr| nested_steps_ms(&expr))
}

fn nested_steps_ms(expr: &Expr) -> i64 {
    let inner_ms = expr.children().into_iter().map(nested_steps_ms).max().unwrap_or(0);
    let Kind::Subquery(subquery) = &expr.kind else { return inner_ms };
    inner_ms + subquery.step.as_ref().map_or(DEFAULT_SUBQUERY_STEP_MILLIS, |step| step.millis)
}

/// Tells whether a series may have the label of some name.
pub type MayHave = Box<dyn Fn(&str) -> bool + Send + Sync>;

/// The labels that the series of a query's result may have, other than their names.
pub fn labels_given(text: &str, limits: &QueryLimits) -> MayHave {
    let expr = syntax::parse_uncompiled(text, limits).ok();
    Box::new(move |name| expr.as_ref().is_none_or(|expr| may_give(expr, name)))
}

fn may_give(expr: &Expr, name: &str) -> bool {
    let inherits = || expr.children().into_iter().any(|child| may_give(child, name));
    let names_it = |argument: &Expr| matches!(&argument.bare().kind, Kind::String(text) if text == name.as_bytes());
    match &expr.kind {
        _ if expr.returns == Type::Scalar => false,
        Kind::Selector(_) => true,
        Kind::Call(function, _) if matches!(function.evaluation, Evaluation::Info) => true,
        Kind::Aggregate(_, Reduction::Fold(_) | Reduction::Quantile, grouping, _) => {
            grouping.keeps(name) && inherits()
        }
        Kind::Chain(first, links) => {
            let gives =
                |link: &&Link| !matches!(link.operator, Operator::Set(SetOp::And | SetOp::Unless));
            may_give(first, name)
                || links.iter().filter(gives).any(|link| may_give(&link.operand, name))
        }
        // All that makes a label takes its name as a string.
        _ => expr.children().into_iter().any(names_it) || inherits(),
    }
}

/// A selector for [`treering_core::Selectors::new`], which counts its patterns before it compiles them.
pub fn uncompiled_selector(text: &str) -> Result<Vec<Matcher>> {
    syntax::parse_uncompiled_selector(text, &QueryLimits::default())
        .map_err(|error| Error::Invalid(error.to_string()))
}

/// The matchers of a series selector.
pub fn selector(text: &str, limits: &QueryLimits) -> Result<Vec<Matcher>> {
    syntax::parse_selector(text, limits).map_err(|error| Error::Invalid(error.to_string()))
}
