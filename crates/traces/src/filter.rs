//! The prefilter of a search. It may pass spans that the query rejects, never the reverse.

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use treering_core::{MatchOp, Matcher, budget::Account};

use crate::{Field, Place, Value, Values, value::Type};

/// A condition on one span.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Filter {
    #[default]
    All,
    And(Vec<Filter>),
    /// With no branches, nothing passes.
    Or(Vec<Filter>),
    /// The span has the field, and its first value, or that of any event or link, passes. A service
    /// that has no name is equal to the empty one.
    Field(Field, Test),
    /// End minus start, or 0 if that is negative, lies within these bounds, both included.
    Duration {
        min_nanos: u64,
        max_nanos: u64,
    },
    /// The span has no parent id.
    Root,
    Not(Box<Filter>),
}

/// A condition on one value. An array passes if any element does, except for [`Self::Str`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Test {
    Present,
    /// A string that the matcher accepts, or a value whose [stand-in](Value::stand_in) equals it. Its name is not used.
    Text(Matcher),
    /// Only a string that the matcher accepts.
    Str(Matcher),
    /// An integer or double within these bounds, both included, when compared as a double.
    Number {
        min: f64,
        max: f64,
    },
    Bool(bool),
}

impl Filter {
    pub(crate) fn and(self, other: &Self) -> Self {
        if *other == Self::All { self } else { Self::And(vec![other.clone(), self]) }
    }

    /// How many tests it has.
    pub fn size(&self) -> usize {
        match self {
            Self::And(each) | Self::Or(each) => each.iter().map(Self::size).sum(),
            Self::Not(filter) => filter.size(),
            Self::All => 0,
            _ => 1,
        }
    }

    /// Adds each test of a field.
    pub(crate) fn tests<'a>(&'a self, out: &mut Vec<(&'a Field, &'a Test)>) {
        match self {
            Self::And(each) | Self::Or(each) => each.iter().for_each(|filter| filter.tests(out)),
            Self::Field(field, test) => out.push((field, test)),
            Self::Not(filter) => filter.tests(out),
            Self::All | Self::Duration { .. } | Self::Root => {}
        }
    }

    /// `others`, and each field that it tests.
    pub(crate) fn fields_with(&self, others: &[Field]) -> Vec<Field> {
        let mut tests = Vec::new();
        self.tests(&mut tests);
        others.iter().chain(tests.into_iter().map(|(field, _)| field)).unique().cloned().collect()
    }

    /// A filter that passes all that this one does, and tests only the fields that are known.
    pub(crate) fn relaxed(&self, is_known: &impl Fn(&Field) -> bool) -> Self {
        match self {
            Self::And(all) => Self::And(all.iter().map(|one| one.relaxed(is_known)).collect()),
            Self::Or(any) => Self::Or(any.iter().map(|one| one.relaxed(is_known)).collect()),
            Self::Field(field, _) if !is_known(field) => Self::All,
            Self::Not(filter) if !filter.fields_with(&[]).iter().all(is_known) => Self::All,
            _ => self.clone(),
        }
    }

    /// Whether any span can pass, given which fields may have a value that passes a test.
    pub(crate) fn is_possible(&self, may_pass: &mut impl FnMut(&Field, &Test) -> bool) -> bool {
        match self {
            Self::And(all) => all.iter().all(|filter| filter.is_possible(may_pass)),
            Self::Or(any) => any.iter().any(|filter| filter.is_possible(may_pass)),
            Self::Field(field, test) => test.passes_without(field) || may_pass(field, test),
            Self::All | Self::Duration { .. } | Self::Root | Self::Not(_) => true,
        }
    }
}

impl Test {
    /// The only texts that pass, if they can be listed.
    pub(crate) fn texts(&self) -> Option<Vec<&str>> {
        match self {
            Self::Text(text) | Self::Str(text)
                if matches!(text.op(), MatchOp::Equal | MatchOp::Regex) =>
            {
                text.literals()
            }
            _ => None,
        }
    }

    /// Whether a span that lacks the field passes: an empty status message is not stored. For a
    /// service, see [`Filter::Field`].
    pub(crate) fn passes_without(&self, field: &Field) -> bool {
        match self {
            Self::Text(text) if field.is_service() => {
                text.op() == MatchOp::Equal && text.value().is_empty()
            }
            _ => field.place == Place::StatusMessage && self.passes(Value::Str("")),
        }
    }

    pub(crate) fn passes_any(&self, values: &Values) -> bool {
        (0..values.len() as u32).any(|code| self.passes_code(values, code))
    }

    #[inline]
    pub(crate) fn passes_code(&self, values: &Values, code: u32) -> bool {
        match self {
            Self::Present => true,
            // Comparing bytes spares checking that they are text.
            Self::Text(text) | Self::Str(text)
                if text.op() == MatchOp::Equal && values.kind(code) == Type::Str =>
            {
                values.bytes(code) == text.value().as_bytes()
            }
            _ => self.passes(values.get(code)),
        }
    }

    pub(crate) fn passes(&self, value: Value) -> bool {
        match value {
            Value::Array(mut elements) if !matches!(self, Self::Present | Self::Str(_)) => {
                elements.any(|element| self.passes_scalar(element))
            }
            _ => self.passes_scalar(value),
        }
    }

    fn passes_scalar(&self, value: Value) -> bool {
        match (self, value) {
            (Self::Present, _) => true,
            (Self::Text(matcher) | Self::Str(matcher), Value::Str(text)) => {
                may_match(matcher, text)
            }
            (Self::Text(matcher), _) => {
                matcher.op() == MatchOp::Equal
                    && value.stand_in().is_some_and(|text| text == matcher.value())
            }
            (Self::Number { min, max }, Value::Int(n)) => (*min..=*max).contains(&(n as f64)),
            (Self::Number { min, max }, Value::Double(n)) => (*min..=*max).contains(&n),
            (Self::Bool(wanted), Value::Bool(truth)) => *wanted == truth,
            _ => false,
        }
    }
}

/// A batch is tested without a pause, so a pattern passes everything once its query has stopped.
#[inline]
fn may_match(matcher: &Matcher, text: &str) -> bool {
    if matcher.width() == 1 {
        return matcher.matches(text);
    }
    let check = || Ok(Account::current().map_or(Ok(()), |account| account.hold(0))?);
    check().and_then(|()| matcher.matches_checked(text, check)).unwrap_or(true)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use treering_core::budget::{Budget, Config, Rank};

    use super::*;

    #[tokio::test]
    async fn a_pattern_is_not_run_on_short_values_once_its_query_has_stopped() {
        let budget = Budget::start(Config::default(), tokio::runtime::Handle::current()).unwrap();
        let test = Test::Text(Matcher::new("", MatchOp::Regex, ".*x[xy]{14}z.*").unwrap());
        let (before, has_begun) = tokio::sync::oneshot::channel();
        let (after, has_ended) = mpsc::channel();
        let (stopped, has_stopped) = mpsc::channel::<()>();
        let account = budget.query(Rank::default());
        let batch = account.run(async move {
            before.send(test.passes(Value::Str("x"))).unwrap();
            let _ = has_stopped.recv();
            after.send(test.passes(Value::Str("x"))).unwrap();
        });
        tokio::select! {
            _ = batch => unreachable!("it waits to be stopped"),
            passed = has_begun => assert!(!passed.unwrap()),
        }
        drop(stopped);
        assert!(has_ended.recv().unwrap());
    }
}
