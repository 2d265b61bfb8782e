//! Derives from a query what storage may skip. A prefilter passes every span that the pipeline
//! can return, and the pipeline then judges those again.

use treering_core::{Key, KeySet, MatchOp, Matcher, Tenant};
use treering_traces::{Filter, Test};

use super::stored_fields;
use crate::{
    syntax::{Comparison, Expr, Field, Intrinsic, SetOp, Stage, Yield},
    value::{Literal, parse_id},
};

/// Storage runs all tests on a batch before a query can be stopped. Evaluation has no such limit.
const MAX_TESTS: usize = 128;

/// A comparison of a field with a literal, written either way round.
fn field_comparison(expr: &Expr) -> Option<(&Field, Comparison, &Literal)> {
    let Expr::Compare(comparison, left, right) = expr else { return None };
    match (&**left, &**right) {
        (Expr::Field(field), Expr::Literal(literal)) => Some((field, *comparison, literal)),
        (Expr::Literal(literal), Expr::Field(field)) => {
            Some((field, comparison.flipped(), literal))
        }
        _ => None,
    }
}

/// `nestedSetParent < 0`, with which Grafana asks for root spans. It needs no tree.
pub fn is_root_test(expr: &Expr) -> bool {
    let Some((Field::Intrinsic(Intrinsic::NestedSetParent), comparison, literal)) =
        field_comparison(expr)
    else {
        return false;
    };
    matches!(
        (comparison, literal),
        (Comparison::Less, Literal::Int(0))
            | (Comparison::Equal | Comparison::LessOrEqual, Literal::Int(-1))
    )
}

/// Storage takes an absent name of a service for an empty one, so this is the one test of both.
fn is_nameless_test(expr: &Expr) -> bool {
    matches!(expr, Expr::Any(list) if list.len() == 2) && *expr == Expr::lacks_service()
}

/// Every span that leaves a pipeline has left each of its stages.
pub fn prefilter(pipeline: &[Stage]) -> Filter {
    all(pipeline.iter().map(of_stage))
}

/// What some span of a trace must pass, at whatever time, for the pipeline to return any of it.
pub fn required(pipeline: &[Stage]) -> Vec<Filter> {
    let each = pipeline.iter().flat_map(|stage| match stage {
        Stage::Pipeline(stages) => required(stages),
        Stage::Join(SetOp::And | SetOp::Structural(_, Yield::Related | Yield::Both), operands) => {
            operands.iter().map(of_stage).chain(required(operands)).collect()
        }
        _ => Vec::new(),
    });
    each.filter(|filter| !matches!(filter, Filter::All)).collect()
}

/// No trace that the pipeline returns is shorter.
pub fn least_trace_nanos(pipeline: &[Stage]) -> u64 {
    fn of_expr(expr: &Expr) -> u64 {
        use Comparison::{Equal, Greater, GreaterOrEqual};
        match (expr, field_comparison(expr)) {
            (Expr::All(list), _) => list.iter().map(of_expr).max().unwrap_or(0),
            (Expr::Any(list), _) => list.iter().map(of_expr).min().unwrap_or(0),
            (_, Some((field, Equal | Greater | GreaterOrEqual, literal)))
                if *field == Intrinsic::TraceDuration.into() =>
            {
                literal
                    .value()
                    .as_float()
                    .map_or(0, |nanos| nanos.min(i64::MAX as f64).next_down() as u64)
            }
            _ => 0,
        }
    }
    let each = pipeline.iter().map(|stage| match stage {
        Stage::Filter(expr) => of_expr(expr),
        Stage::Pipeline(stages)
        | Stage::Join(SetOp::And | SetOp::Structural(_, Yield::Related | Yield::Both), stages) => {
            least_trace_nanos(stages)
        }
        _ => 0,
    });
    each.max().unwrap_or(0)
}

fn of_stage(stage: &Stage) -> Filter {
    match stage {
        Stage::Filter(expr) => of_expr(expr),
        Stage::Pipeline(stages) => prefilter(stages),
        Stage::Join(SetOp::Structural(_, Yield::Related | Yield::Unrelated), operands) => {
            operands.last().map_or(Filter::All, of_stage)
        }
        Stage::Join(_, operands) => any(operands.iter().map(of_stage)),
        _ => Filter::All,
    }
}

fn all(filters: impl Iterator<Item = Filter>) -> Filter {
    let mut room = MAX_TESTS;
    let fits = |filter: &Filter| room.checked_sub(filter.size()).map(|left| room = left).is_some();
    let mut filters: Vec<_> =
        filters.filter(|filter| !matches!(filter, Filter::All)).filter(fits).collect();
    if filters.len() > 1 { Filter::And(filters) } else { filters.pop().unwrap_or_default() }
}

fn any(filters: impl Iterator<Item = Filter>) -> Filter {
    let mut filters: Vec<_> = filters.collect();
    match filters.iter().position(|filter| filters.len() == 1 || matches!(filter, Filter::All)) {
        Some(decisive) => filters.swap_remove(decisive),
        None if filters.iter().map(Filter::size).sum::<usize>() > MAX_TESTS => Filter::All,
        None => Filter::Or(filters),
    }
}

fn of_expr(expr: &Expr) -> Filter {
    match expr {
        _ if is_root_test(expr) => Filter::Root,
        _ if is_nameless_test(expr) => {
            of_field(&Field::service_name(), text_test(MatchOp::Equal, ""))
        }
        _ if let Some((field, comparison, literal)) = field_comparison(expr) => {
            of_comparison(field, comparison, literal)
        }
        Expr::Literal(Literal::Bool(false)) => Filter::Or(Vec::new()),
        Expr::All(list) => all(list.iter().map(of_expr)),
        Expr::Any(list) => any(list.iter().map(of_expr)),
        Expr::Field(field) => of_field(field, Test::Bool(true)),
        Expr::Matches { operand, pattern, wanted } if let Expr::Field(field) = &**operand => {
            let op = if *wanted { MatchOp::Regex } else { MatchOp::NotRegex };
            of_field(field, text_test(op, pattern))
        }
        Expr::Exists { operand, wanted: true } => present(operand),
        Expr::Compare(..) => all(expr.operands().map(present)),
        _ => Filter::All,
    }
}

/// What must be there for `expr` to have a value.
fn present(expr: &Expr) -> Filter {
    match expr {
        Expr::Field(field) => of_field(field, Test::Present),
        Expr::Arithmetic(..) | Expr::Negate(_) => all(expr.operands().map(present)),
        _ => Filter::All,
    }
}

fn text_test(op: MatchOp, text: &str) -> Test {
    Matcher::new("", op, text).map_or(Test::Present, Test::Text)
}

fn of_comparison(field: &Field, comparison: Comparison, literal: &Literal) -> Filter {
    let number = match (field, literal) {
        (Field::Intrinsic(_), Literal::Status(code) | Literal::Kind(code)) => Some(*code as f64),
        _ => literal.value().as_float(),
    };
    let test = match (comparison, literal, number) {
        (Comparison::NotEqual, Literal::Text(text), _) => text_test(MatchOp::NotEqual, text),
        (Comparison::NotEqual, ..) => Test::Present,
        (Comparison::Equal, Literal::Text(text), _) => text_test(MatchOp::Equal, text),
        (Comparison::Equal, Literal::Bool(truth), _) => Test::Bool(*truth),
        (Comparison::Equal, _, Some(number)) => Test::Number { min: number, max: number },
        (Comparison::Less | Comparison::LessOrEqual, _, Some(max)) => {
            Test::Number { min: f64::NEG_INFINITY, max }
        }
        (_, _, Some(min)) => Test::Number { min, max: f64::INFINITY },
        _ => Test::Present,
    };
    of_field(field, test)
}

fn of_field(field: &Field, test: Test) -> Filter {
    match (field, &test) {
        // One step outwards covers what a float loses of a long duration.
        (Field::Intrinsic(Intrinsic::Duration), &Test::Number { min, max }) => Filter::Duration {
            min_nanos: min.min(i64::MAX as f64).next_down() as u64,
            max_nanos: if max < i64::MAX as f64 { max.next_up() as u64 } else { u64::MAX },
        },
        // An empty message is not stored.
        (Field::Intrinsic(Intrinsic::StatusMessage), _) if !matches!(&test, Test::Text(matcher) if !matcher.matches("")) => {
            Filter::All
        }
        // These are stored as bytes, and compared as text.
        (Field::Intrinsic(Intrinsic::LinkTraceId | Intrinsic::LinkSpanId), Test::Text(_)) => {
            of_field(field, Test::Present)
        }
        _ => match stored_fields(field) {
            computed if computed.is_empty() => Filter::All,
            stored => any(stored.into_iter().map(|stored| Filter::Field(stored, test.clone()))),
        },
    }
}

/// The filter that passes just the spans for which `expr` holds, if storage has one.
pub fn exact_filter(expr: &Expr) -> Option<Filter> {
    fn is_exact(expr: &Expr) -> bool {
        use crate::syntax::AttributeScope::{Resource, Span};
        match (expr, field_comparison(expr)) {
            _ if is_nameless_test(expr) => true,
            (Expr::Literal(Literal::Bool(_)), _) => true,
            (Expr::All(list) | Expr::Any(list), _) => list.iter().all(is_exact),
            (_, Some((field, Comparison::Equal, literal))) => match (field, literal) {
                (_, Literal::Text(text)) if *field == Field::service_name() => !text.is_empty(),
                // A larger one equals its neighbours as a float.
                (Field::Attribute(Some(Span | Resource), _), Literal::Int(int)) => {
                    int.unsigned_abs() < 1 << f64::MANTISSA_DIGITS
                }
                (
                    Field::Attribute(Some(Span | Resource), _)
                    | Field::Intrinsic(Intrinsic::Name | Intrinsic::Kind | Intrinsic::Status),
                    Literal::Text(_) | Literal::Bool(_),
                )
                | (
                    Field::Intrinsic(Intrinsic::Kind | Intrinsic::Status),
                    Literal::Kind(_) | Literal::Status(_),
                ) => true,
                _ => false,
            },
            _ => false,
        }
    }
    // Each comparison of an exact condition is at most one test.
    let mut tests = 0;
    expr.fields(&mut |_| tests += 1);
    (tests <= MAX_TESTS && is_exact(expr)).then(|| of_expr(expr))
}

/// The keys of the traces that a pipeline can return: few, if it names their ids.
pub fn trace_keys(tenant: &Tenant, pipeline: &[Stage]) -> KeySet {
    fn of_expr(seed: u64, expr: &Expr) -> KeySet {
        let each = expr.operands().map(|operand| of_expr(seed, operand));
        match (expr, field_comparison(expr)) {
            (Expr::All(_), _) => each.fold(KeySet::all(), |kept, keys| kept.intersect(&keys)),
            (Expr::Any(_), _) => each.flat_map(|keys| keys.ranges().to_vec()).collect(),
            (_, Some((field, Comparison::Equal, Literal::Text(id))))
                if *field == Intrinsic::TraceId.into() =>
            {
                let key = parse_id(id).map(|id| Key::trace(seed, &id.to_be_bytes()));
                key.map(KeySet::from).unwrap_or_default()
            }
            _ => KeySet::all(),
        }
    }
    pipeline.iter().fold(KeySet::all(), |kept, stage| match stage {
        Stage::Filter(expr) => kept.intersect(&of_expr(tenant.seed(), expr)),
        _ => kept,
    })
}

pub fn is_counted_field(field: &Field) -> bool {
    matches!(&stored_fields(field)[..], [only] if only.is_counted())
}

/// Whether a stage judges each span alone, and only by what storage counts spans by.
pub fn is_counted(stage: &Stage) -> bool {
    fn of_expr(expr: &Expr) -> bool {
        match expr {
            Expr::Field(field) => is_counted_field(field),
            _ => is_root_test(expr) || expr.operands().all(of_expr),
        }
    }
    match stage {
        Stage::Filter(expr) => of_expr(expr),
        Stage::Join(SetOp::Or, stages) | Stage::Pipeline(stages) => stages.iter().all(is_counted),
        _ => false,
    }
}
