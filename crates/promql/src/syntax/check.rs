//! The rules that a query must keep beyond its grammar: types, counts and fitting modifiers.

use treering_eval::{Cardinality, Grouping};

use super::{
    Edges, Expr, Kind, Link, Operator, Parsed, Position, Reduction, Selector, Shift, Type, fault,
};
use crate::functions::Function;

impl Type {
    pub fn describe(self) -> &'static str {
        match self {
            Self::Scalar => "scalar",
            Self::Vector => "instant vector",
            Self::Matrix => "range vector",
            Self::String => "string",
        }
    }

    /// Whether it has a value at each step.
    pub fn is_instant(self) -> bool {
        matches!(self, Self::Scalar | Self::Vector)
    }
}

fn expect(expr: &Expr, wanted: Type, context: std::fmt::Arguments<'_>) -> Parsed<()> {
    if expr.returns == wanted {
        return Ok(());
    }
    let wanted = wanted.describe();
    let got = expr.returns.describe();
    fault(expr.position, format!("expected type {wanted} in {context}, got {got}"))
}

/// Checks an operator whose left side starts at `start`, and returns the type of its result.
pub(super) fn link(start: Position, left: Type, at: Position, link: &Link) -> Parsed<Type> {
    let Link { operator, return_bool, matching, operand } = link;
    let scalars = [left, operand.returns].iter().filter(|&&side| side == Type::Scalar).count();
    let matched = matching.labels.names();
    let fills = matching.fill.iter().any(Option::is_some);
    let is_set = matches!(operator, Operator::Set(_));
    let symbol = operator.symbol();
    if let (Grouping::By(on), Cardinality::ManyToOne(copied) | Cardinality::OneToMany(copied)) =
        (&matching.labels, &matching.cardinality)
        && let Some(label) = on.iter().find(|label| copied.contains(label))
    {
        return fault(at, format!("label {label:?} must not occur in ON and GROUP clause at once"));
    }
    if *return_bool && !operator.is_comparison() {
        fault(at, "bool modifier can only be used on comparison operators")
    } else if scalars == 2 && operator.is_comparison() && !return_bool {
        fault(at, "comparisons between scalars must use BOOL modifier")
    } else if !left.is_instant() || !operand.returns.is_instant() {
        let position = if left.is_instant() { operand.position } else { start };
        fault(position, "binary expression must contain only scalar and instant vector types")
    } else if scalars > 0 && !matched.is_empty() {
        fault(start, "vector matching only allowed between instant vectors")
    } else if scalars > 0 && fills {
        fault(start, "filling in missing series only allowed between instant vectors")
    } else if scalars > 0 && is_set {
        fault(start, format!("set operator {symbol:?} not allowed in binary scalar expression"))
    } else if scalars == 2 && !matches!(operator, Operator::Value(_)) {
        fault(at, format!("operator {symbol:?} not allowed for Scalar operations"))
    } else if is_set && matching.cardinality != Cardinality::OneToOne {
        fault(start, format!("no grouping allowed for {symbol:?} operation"))
    } else if is_set && fills {
        fault(start, "filling in missing series not allowed for set operators")
    } else {
        Ok(if scalars == 2 { Type::Scalar } else { Type::Vector })
    }
}

pub(super) fn signed(position: Position, inner: &Expr) -> Parsed<Type> {
    if inner.returns.is_instant() {
        return Ok(inner.returns);
    }
    let rule = "unary expression only allowed on expressions of type scalar or instant vector";
    fault(position, format!("{rule}, got {:?}", inner.returns.describe()))
}

pub(super) fn aggregate(position: Position, reduction: Reduction, given: &[Expr]) -> Parsed<()> {
    let parameter = match reduction {
        Reduction::Fold(_) => None,
        Reduction::CountValues => Some(Type::String),
        _ => Some(Type::Scalar),
    };
    let wanted = 1 + usize::from(parameter.is_some());
    let got = given.len();
    if got == 0 {
        return fault(position, "no arguments for aggregate expression provided");
    }
    if got != wanted {
        let rule = "wrong number of arguments for aggregate expression provided";
        return fault(position, format!("{rule}, expected {wanted}, got {got}"));
    }
    expect(&given[got - 1], Type::Vector, format_args!("aggregation expression"))?;
    parameter.map_or(Ok(()), |kind| expect(&given[0], kind, format_args!("aggregation parameter")))
}

pub(super) fn call(position: Position, function: Function, given: &[Expr]) -> Parsed<()> {
    let name = function.name;
    let types = function.arguments;
    let got = given.len();
    let (least, most) = function.counts();
    if !(least..=most).contains(&got) {
        let (bound, count) = match got < least {
            _ if least == most => ("", least),
            true => ("at least ", least),
            false => ("at most ", most),
        };
        let cause = format!("expected {bound}{count} argument(s) in call to {name:?}, got {got}");
        return fault(position, cause);
    }
    for (index, argument) in given.iter().enumerate() {
        let wanted = types[index.min(types.len() - 1)];
        expect(argument, wanted, format_args!("call to function {name:?}"))?;
    }
    match given {
        [_, labels] if name == "info" && labels.selector().is_none_or(|found| found.named) => {
            fault(labels.position, "expected label selectors only")
        }
        _ => Ok(()),
    }
}

pub(super) fn subquery(inner: &Expr) -> Parsed<()> {
    if inner.returns == Type::Vector {
        return Ok(());
    }
    let got = inner.returns.describe();
    fault(inner.position, format!("subquery is only allowed on instant vector, got {got} instead"))
}

/// The selector that a range follows.
pub(super) fn rangeable(expr: &mut Expr, opening: Position) -> Parsed<&mut Selector> {
    let cause = match &mut expr.kind {
        Kind::Selector(selector) if selector.range.is_none() => match selector.shift {
            Shift { offset: Some(_), .. } => "no offset modifiers allowed before range",
            Shift { at: Some(_), .. } => "no @ modifiers allowed before range",
            _ => return Ok(selector),
        },
        _ => "ranges only allowed for vector selectors",
    };
    fault(opening, cause)
}

/// Where an `offset` or `@` goes.
pub(super) fn shift<'a>(expr: &'a mut Expr, modifier: &str) -> Parsed<&'a mut Shift> {
    match &mut expr.kind {
        Kind::Selector(selector) => Ok(&mut selector.shift),
        Kind::Subquery(subquery) => Ok(&mut subquery.shift),
        _ => {
            let hosts = "an instant vector selector or range vector selector or a subquery";
            fault(expr.position, format!("{modifier} modifier must be preceded by {hosts}"))
        }
    }
}

pub(super) fn set_edges(expr: &mut Expr, edges: Edges) -> Parsed<()> {
    let Kind::Selector(selector) = &mut expr.kind else {
        return fault(expr.position, format!("{edges} modifier is only supported for selectors"));
    };
    if ![Edges::Plain, edges].contains(&std::mem::replace(&mut selector.edges, edges)) {
        return fault(expr.position, "anchored and smoothed modifiers cannot be used together");
    }
    Ok(())
}

/// Refuses a selector of every series, except as the labels that `info` asks for.
pub(super) fn selectors(expr: &Expr) -> Parsed<()> {
    match &expr.kind {
        Kind::Selector(selector) if selector.matchers.iter().all(|matcher| matcher.matches("")) => {
            fault(expr.position, "vector selector must contain at least one non-empty matcher")
        }
        Kind::Call(function, arguments) if function.name == "info" => selectors(&arguments[0]),
        _ => expr.children().into_iter().try_for_each(selectors),
    }
}
