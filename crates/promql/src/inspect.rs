//! What can be told of a query without running it.

use treering_core::{Error, METRIC_NAME, MatchOp, Matcher, QueryLimits, Result};

use crate::{
    Timing,
    syntax::{self, Expr, Selector},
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
    let name = |selector: &Selector| {
        let is_name = |own: &&Matcher| own.name() == METRIC_NAME && own.op() == MatchOp::Equal;
        selector.matchers.iter().find(is_name).map(|matcher| matcher.value().to_owned())
    };
    Ok(expr.walk().filter_map(Expr::selector).map(name).collect())
}

/// Whether a query's matchers of names let one of these metrics pass. One that cannot be read may.
pub fn may_select<'a>(
    text: &str,
    limits: &QueryLimits,
    mut metrics: impl Iterator<Item = &'a str>,
) -> bool {
    let Ok(expr) = syntax::parse(text, Timing::instant(0), limits) else { return true };
    metrics.any(|metric| {
        let passes = |own: &Matcher| own.name() != METRIC_NAME || own.matches(metric);
        expr.walk().filter_map(Expr::selector).any(|own| own.matchers.iter().all(passes))
    })
}

/// The matchers of each of a query's selectors.
pub fn selectors(text: &str, limits: &QueryLimits) -> Result<Vec<Vec<Matcher>>> {
    let expr = syntax::parse(text, Timing::instant(0), limits)
        .map_err(|error| Error::Invalid(error.to_string()))?;
    Ok(expr.walk().filter_map(Expr::selector).map(|own| own.matchers.clone()).collect())
}

/// The matchers of a series selector.
pub fn selector(text: &str, limits: &QueryLimits) -> Result<Vec<Matcher>> {
    syntax::parse_selector(text, limits).map_err(|error| Error::Invalid(error.to_string()))
}
