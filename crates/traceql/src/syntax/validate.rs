//! The type rules. An attribute's type is known only from the data, so it passes them all.

use super::{Expr, Field, Intrinsic};
use crate::value::{self, Literal};

type Check = Result<(), String>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Type {
    Unknown,
    Bool,
    Number,
    Text,
    Status,
    Kind,
}

fn type_of(expr: &Expr) -> Type {
    match expr {
        Expr::Literal(literal) => match literal {
            Literal::Bool(_) => Type::Bool,
            Literal::Int(_) | Literal::Float(_) | Literal::Duration(_) => Type::Number,
            Literal::Text(_) => Type::Text,
            Literal::Status(_) => Type::Status,
            Literal::Kind(_) => Type::Kind,
        },
        Expr::Field(Field::Attribute(..)) => Type::Unknown,
        Expr::Field(Field::Intrinsic(intrinsic)) => match intrinsic {
            Intrinsic::Status => Type::Status,
            Intrinsic::Kind => Type::Kind,
            Intrinsic::Duration
            | Intrinsic::TraceDuration
            | Intrinsic::EventTimeSinceStart
            | Intrinsic::ChildCount
            | Intrinsic::NestedSetLeft
            | Intrinsic::NestedSetRight
            | Intrinsic::NestedSetParent => Type::Number,
            _ => Type::Text,
        },
        Expr::Negate(_) | Expr::Arithmetic(..) => Type::Number,
        _ => Type::Bool,
    }
}

fn can_be(expr: &Expr, allowed: &[Type]) -> bool {
    let found = type_of(expr);
    found == Type::Unknown || allowed.contains(&found)
}

fn require(holds: bool, rule: &str, expr: &Expr) -> Check {
    if holds { Ok(()) } else { Err(format!("{rule}: {expr}")) }
}

/// Checks an operator against its operands, which have been checked already.
pub fn operands(expr: &Expr) -> Check {
    let allowed: &[Type] = match expr {
        Expr::Literal(_) | Expr::Field(_) | Expr::Shown { .. } => return Ok(()),
        Expr::All(_) | Expr::Any(_) | Expr::Not(_) => &[Type::Bool],
        Expr::Negate(_) | Expr::Arithmetic(..) => &[Type::Number],
        Expr::Matches { .. } => &[Type::Text],
        Expr::Compare(comparison, left, right) => {
            let same = can_be(left, &[type_of(right)]) || type_of(right) == Type::Unknown;
            require(same, "binary operations must operate on the same type", expr)?;
            if comparison.is_equality() {
                return Ok(());
            }
            &[Type::Number, Type::Text]
        }
        Expr::Exists { operand, wanted } => {
            let always_there = matches!(&**operand, Expr::Field(field)
                if matches!(field, Field::Intrinsic(_)) || *field == Field::service_name());
            let rule = "intrinsics and resource.service.name cannot be nil";
            return require(*wanted || !always_there, rule, expr);
        }
    };
    let legal = expr.operands().all(|operand| can_be(operand, allowed));
    require(legal, "illegal operation for the given types", expr)
}

pub fn logical_operand(expr: &Expr) -> Check {
    require(can_be(expr, &[Type::Bool]), "&& and || need booleans", expr)
}

pub fn filter(expr: &Expr) -> Check {
    let rule = "span filter field expressions must resolve to a boolean";
    require(can_be(expr, &[Type::Bool]), rule, expr)
}

/// The regular expression on the right of `=~` or `!~`.
pub fn pattern(expr: &Expr) -> Result<String, String> {
    let Expr::Literal(Literal::Text(pattern)) = expr else {
        return Err(format!("invalid type for =~ or !~: {expr}"));
    };
    value::pattern(pattern).map_err(|error| format!("invalid regex: {error}"))?;
    Ok(pattern.clone())
}

pub fn aggregated(expr: &Expr) -> Check {
    let rule = "aggregate field expressions must resolve to a number type";
    require(can_be(expr, &[Type::Number]), rule, expr)?;
    reads_span("aggregate", expr)
}

pub fn reads_span(purpose: &str, expr: &Expr) -> Check {
    let rule = format!("{purpose} field expressions must reference the span");
    require(expr.reads(|_| true), &rule, expr)
}
