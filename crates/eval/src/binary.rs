//! Arithmetic and comparison of two floats.

use std::ops::{BitAnd, BitOr, BitXor};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BinaryOp {
    Add,
    Sub,
    Mul,
    Div,
    Mod,
    Pow,
    Atan2,
    Eq,
    Ne,
    Gt,
    Lt,
    Ge,
    Le,
    BitAnd,
    BitOr,
    BitXor,
}

impl BinaryOp {
    pub fn is_comparison(self) -> bool {
        matches!(self, Self::Eq | Self::Ne | Self::Gt | Self::Lt | Self::Ge | Self::Le)
    }

    /// The result. A comparison gives 1 or 0.
    #[inline]
    pub fn apply(self, left: f64, right: f64) -> f64 {
        match self {
            Self::Add => left + right,
            Self::Sub => left - right,
            Self::Mul => left * right,
            Self::Div => left / right,
            Self::Mod => left % right,
            Self::Pow => left.powf(right),
            Self::Atan2 => left.atan2(right),
            Self::Eq => f64::from(left == right),
            Self::Ne => f64::from(left != right),
            Self::Gt => f64::from(left > right),
            Self::Lt => f64::from(left < right),
            Self::Ge => f64::from(left >= right),
            Self::Le => f64::from(left <= right),
            Self::BitAnd => bitwise(left, right, u64::bitand),
            Self::BitOr => bitwise(left, right, u64::bitor),
            Self::BitXor => bitwise(left, right, u64::bitxor),
        }
    }

    /// Like [`Self::apply`], but a comparison without `bool` filters: it gives `kept` or nothing.
    #[inline]
    pub fn filter(self, left: f64, right: f64, return_bool: bool, kept: f64) -> Option<f64> {
        let result = self.apply(left, right);
        if return_bool || !self.is_comparison() {
            return Some(result);
        }
        (result == 1.0).then_some(kept)
    }

    pub fn symbol(self) -> &'static str {
        match self {
            Self::Add => "+",
            Self::Sub => "-",
            Self::Mul => "*",
            Self::Div => "/",
            Self::Mod => "%",
            Self::Pow => "^",
            Self::Atan2 => "atan2",
            Self::Eq => "==",
            Self::Ne => "!=",
            Self::Gt => ">",
            Self::Lt => "<",
            Self::Ge => ">=",
            Self::Le => "<=",
            Self::BitAnd => "bitand",
            Self::BitOr => "bitor",
            Self::BitXor => "bitxor",
        }
    }
}

/// NaN, unless both operands are whole numbers from 0 to below 2^53, whose every bit a float holds.
fn bitwise(left: f64, right: f64, combine: fn(u64, u64) -> u64) -> f64 {
    let exact = 0.0..(1u64 << f64::MANTISSA_DIGITS) as f64;
    let bits =
        |value: f64| (exact.contains(&value) && value.fract() == 0.0).then_some(value as u64);
    bits(left).zip(bits(right)).map_or(f64::NAN, |(left, right)| combine(left, right) as f64)
}
