//! The filters on a line's labels.

use itertools::Itertools;
use treering_core::{MatchOp, Matcher};
use treering_eval::BinaryOp;

use super::{
    ip::Addresses,
    record::{ERROR, Record},
};
use crate::{convert::Unit, syntax::LabelFilter};

#[derive(Clone, Debug)]
pub enum LabelTest {
    Text(Matcher),
    Number { label: String, op: BinaryOp, unit: Unit, value: f64 },
    Ip { label: String, negated: bool, addresses: Addresses },
    And(Vec<Self>),
    Or(Vec<Self>),
}

impl LabelTest {
    pub fn new(filter: &LabelFilter) -> Result<Self, String> {
        let each =
            |filters: &[LabelFilter]| filters.iter().map(Self::new).collect::<Result<_, _>>();
        Ok(match filter {
            LabelFilter::Text(matcher) => Self::Text(matcher.clone()),
            &LabelFilter::Number { ref label, op, unit, value } => {
                Self::Number { label: label.clone(), op, unit, value }
            }
            &LabelFilter::Ip { ref label, negated, ref pattern } => {
                Self::Ip { label: label.clone(), negated, addresses: Addresses::new(pattern)? }
            }
            LabelFilter::And(filters) => Self::And(each(filters)?),
            LabelFilter::Or(filters) => Self::Or(each(filters)?),
        })
    }

    /// A value that cannot be converted passes, and marks the line unless it is marked already.
    pub fn passes(&self, record: &mut Record<'_>) -> treering_core::Result<bool> {
        record.work.check_if_timed()?;
        Ok(match self {
            Self::Text(matcher) if matcher.name() == ERROR => matcher.matches(record.error),
            Self::Text(matcher) => {
                let value = record.get(matcher.name()).unwrap_or_default();
                matcher.matches_checked(value, || record.work.check_time())?
            }
            Self::Number { label, op, unit, value } => {
                record.get(label).is_some_and(|text| match unit.read(text) {
                    Ok(number) => op.apply(number, *value) == 1.0,
                    Err(cause) => {
                        if record.error.is_empty() {
                            record.fail("LabelFilterErr", record.arena.alloc_str(&cause));
                        }
                        true
                    }
                })
            }
            Self::Ip { label, negated, addresses } => {
                let passes = |text| addresses.found_in(text) != *negated;
                !record.error.is_empty() || record.get(label).is_some_and(passes)
            }
            // Every operand runs, since its failure shows if an `or` then passes the line.
            Self::And(tests) => tests
                .iter()
                .map(|test| test.passes(record))
                .fold_ok(true, |all, passes| all & passes)?,
            Self::Or(tests) => tests
                .iter()
                .map(|test| test.passes(record))
                .process_results(|mut each| each.any(|passes| passes))?,
        })
    }

    /// A filter that only skips other kinds, such as `__error__!="JSONParserErr"`, asks for none.
    pub fn asks_for_failure(&self, kind: &str) -> bool {
        match self {
            Self::Text(matcher) if matcher.name() == ERROR => {
                matcher.matches(kind) && (matcher.op() == MatchOp::Regex || !matcher.matches(""))
            }
            Self::And(tests) | Self::Or(tests) => {
                tests.iter().any(|test| test.asks_for_failure(kind))
            }
            _ => false,
        }
    }

    /// See [`Matcher::width`].
    pub fn width(&self) -> usize {
        match self {
            Self::Text(matcher) => matcher.width(),
            Self::Number { .. } | Self::Ip { .. } => 1,
            Self::And(tests) | Self::Or(tests) => tests.iter().map(Self::width).sum(),
        }
    }

    pub fn labels_read<'t>(&'t self, names: &mut Vec<&'t str>) {
        match self {
            Self::Text(matcher) => names.push(matcher.name()),
            Self::Number { label, .. } => names.push(label),
            Self::Ip { label, .. } => names.extend([label, ERROR]),
            Self::And(tests) | Self::Or(tests) => tests.iter().for_each(|t| t.labels_read(names)),
        }
    }

    /// The matchers that every passing line satisfies.
    pub fn conjuncts(&self) -> Vec<&Matcher> {
        match self {
            Self::Text(matcher) if matcher.name() != ERROR => vec![matcher],
            Self::And(tests) => tests.iter().flat_map(Self::conjuncts).collect(),
            _ => Vec::new(),
        }
    }
}
