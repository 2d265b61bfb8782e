//! A binary operator on two values, either of which may be a histogram.

use serde::{Deserialize, Serialize};
use treering_eval::BinaryOp;

use crate::{
    histogram::{Hint, Histogram},
    notes::{Note, Notes},
    syntax::Operator,
    values::Value,
};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Operation {
    pub operator: Operator,
    pub return_bool: bool,
}

impl Operation {
    /// Whether the result is no longer the metric that went in.
    pub fn drops_name(self) -> bool {
        self.return_bool || matches!(self.operator, Operator::Value(op) if !op.is_comparison())
    }

    #[inline]
    pub fn apply(self, left: Value, right: Value, notes: &mut Notes) -> Option<Value> {
        match (self.operator, &left, &right) {
            (Operator::Value(op), &Value::Float(left), &Value::Float(right)) => {
                op.filter(left, right, self.return_bool, left).map(Value::Float)
            }
            _ => self.apply_to_histograms(left, right, notes),
        }
    }

    fn apply_to_histograms(self, left: Value, right: Value, notes: &mut Notes) -> Option<Value> {
        use {BinaryOp::*, Operator::Value as Op, Value::Float as F, Value::Histogram as H};
        let symbol = self.operator.symbol();
        let result = match (self.operator, &left, &right) {
            (Op(Mul), H(h), &F(factor)) | (Op(Mul), &F(factor), H(h)) => {
                Histogram::clone(h).times(factor).compact()
            }
            (Op(Div), H(h), &F(divisor)) => Histogram::clone(h).divided_by(divisor).compact(),
            (Operator::KeepBelow, H(h), &F(bound)) => h.trim(bound, true),
            (Operator::KeepAbove, H(h), &F(bound)) => h.trim(bound, false),
            (Op(op @ (Eq | Ne)), H(a), H(b)) => {
                let holds = (a == b) == (op == Eq);
                return if self.return_bool {
                    Some(F(holds.into()))
                } else {
                    holds.then_some(left)
                };
            }
            (Op(op @ (Add | Sub)), H(a), H(b)) => {
                let mut result = Histogram::clone(a);
                let Ok(outcome) = (if op == Add { result.add(b) } else { result.subtract(b) })
                else {
                    notes.add(Note::MixedSchemasInOperator(symbol));
                    return None;
                };
                if outcome.reconciled {
                    notes.add(Note::Reconciled(if op == Add { "addition" } else { "subtraction" }));
                }
                let hint = if op == Add { result.hint } else { Hint::Gauge };
                Histogram { hint, ..result.compact() }
            }
            _ => {
                let kind = |value| if matches!(value, F(_)) { "float" } else { "histogram" };
                notes.add(Note::IncompatibleTypes(kind(left), symbol, kind(right)));
                return None;
            }
        };
        Some(result.into())
    }
}
