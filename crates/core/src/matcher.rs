//! Label matchers, as PromQL and LogQL selectors write them.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{
    Error, LabelsRef, Result,
    re2::{self, Regex},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum MatchOp {
    Equal,
    NotEqual,
    Regex,
    NotRegex,
}

impl MatchOp {
    pub fn symbol(self) -> &'static str {
        match self {
            Self::Equal => "=",
            Self::NotEqual => "!=",
            Self::Regex => "=~",
            Self::NotRegex => "!~",
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "Parts", into = "Parts")]
pub struct Matcher {
    name: String,
    op: MatchOp,
    value: String,
    test: Test,
}

/// Most patterns need no regex, which takes longer to compile than a small query takes to run.
#[derive(Clone, Debug)]
enum Test {
    Equal,
    /// Sorted.
    OneOf(Vec<String>),
    Prefix(String),
    NotEmpty,
    Regex(Regex),
    /// A stored pattern that needs a regex. See [`Matcher::stored`].
    Deferred,
}

impl Test {
    fn of(op: MatchOp, pattern: &str) -> Self {
        if matches!(op, MatchOp::Equal | MatchOp::NotEqual) {
            return Self::Equal;
        }
        let prefix = pattern.strip_suffix(".*").and_then(re2::alternatives);
        match (re2::alternatives(pattern), prefix) {
            (Some(mut texts), _) => {
                texts.sort_unstable();
                texts.dedup();
                Self::OneOf(texts)
            }
            (_, Some(mut prefix)) if prefix.len() == 1 => Self::Prefix(prefix.remove(0)),
            _ if pattern == ".+" => Self::NotEmpty,
            _ => Self::Deferred,
        }
    }
}

pub(crate) type Parts = (String, MatchOp, String);

impl Matcher {
    /// A regular expression must match the whole value, and its `.` matches newlines.
    pub fn new(name: impl Into<String>, op: MatchOp, value: impl Into<String>) -> Result<Self> {
        Self::stored((name.into(), op, value.into())).compile()
    }

    /// One that has been compiled before, and takes no more memory than its text until it is
    /// [`Self::compiled`] again.
    pub(crate) fn stored((name, op, value): Parts) -> Self {
        Self { test: Test::of(op, &value), name, op, value }
    }

    fn compile(mut self) -> Result<Self> {
        if self.is_deferred() {
            self.test = Test::Regex(re2::compile_test(&self.value)?);
        }
        Ok(self)
    }

    pub(crate) fn is_deferred(&self) -> bool {
        matches!(self.test, Test::Deferred)
    }

    pub(crate) fn compiled(&self) -> Self {
        self.clone().compile().expect("it has been compiled before")
    }

    /// What its regex takes, if it has one.
    pub fn compiled_bytes(&self) -> usize {
        if let Test::Regex(regex) = &self.test { regex.memory_bytes() } else { 0 }
    }

    pub fn equal(name: impl Into<String>, value: impl Into<String>) -> Self {
        Self { name: name.into(), op: MatchOp::Equal, value: value.into(), test: Test::Equal }
    }

    pub fn renamed(self, name: String) -> Self {
        Self { name, ..self }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn op(&self) -> MatchOp {
        self.op
    }

    pub fn value(&self) -> &str {
        &self.value
    }

    /// Tests a label's value. An absent label has the empty value.
    pub fn matches(&self, value: &str) -> bool {
        let found = match &self.test {
            Test::Equal => self.value == value,
            Test::OneOf(texts) => texts.binary_search_by(|text| text.as_str().cmp(value)).is_ok(),
            Test::Prefix(prefix) => value.starts_with(prefix),
            Test::NotEmpty => !value.is_empty(),
            Test::Regex(regex) => regex.is_match(value),
            Test::Deferred => return self.compiled().matches(value),
        };
        found == matches!(self.op, MatchOp::Equal | MatchOp::Regex)
    }

    /// See [`Regex::is_match_checked`].
    pub fn matches_checked(&self, value: &str, check: impl Fn() -> Result<()>) -> Result<bool> {
        let Test::Regex(regex) = &self.test else { return Ok(self.matches(value)) };
        Ok(regex.is_match_checked(value, check)? == (self.op == MatchOp::Regex))
    }

    pub fn matches_labels(&self, labels: &LabelsRef<'_>) -> bool {
        self.matches(labels.get(&self.name).unwrap_or_default())
    }

    /// The values that the operand stands for, if it is one value or a plain list such as `a|b`.
    pub fn literals(&self) -> Option<Vec<&str>> {
        match &self.test {
            Test::Equal => Some(vec![&self.value]),
            Test::OneOf(texts) => Some(texts.iter().map(String::as_str).collect()),
            _ => None,
        }
    }

    /// See [`Regex::width`].
    pub fn width(&self) -> usize {
        if let Test::Regex(regex) = &self.test { regex.width() } else { 1 }
    }

    /// Counts its pattern, if that had to be compiled.
    pub fn count_in(&self, tally: &mut re2::Tally) -> Result<(), String> {
        if matches!(self.test, Test::Regex(_)) { tally.add(&self.value) } else { Ok(()) }
    }
}

/// Parses the selectors of one request, whose patterns share the limits of a [`re2::Tally`].
pub fn parse_selectors<'a>(
    texts: impl IntoIterator<Item = &'a str>,
    parse: impl Fn(&str) -> Result<Vec<Matcher>>,
) -> Result<Vec<Vec<Matcher>>> {
    let mut tally = re2::Tally::default();
    let counted = |text| {
        let matchers = parse(text)?;
        matchers
            .iter()
            .try_for_each(|matcher| matcher.count_in(&mut tally))
            .map_err(Error::Invalid)?;
        Ok(matchers)
    };
    texts.into_iter().map(counted).collect()
}

impl TryFrom<Parts> for Matcher {
    type Error = Error;

    fn try_from((name, op, value): Parts) -> Result<Self> {
        Self::new(name, op, value)
    }
}

impl From<Matcher> for Parts {
    fn from(matcher: Matcher) -> Self {
        (matcher.name, matcher.op, matcher.value)
    }
}

impl PartialEq for Matcher {
    fn eq(&self, other: &Self) -> bool {
        (&self.name, self.op, &self.value) == (&other.name, other.op, &other.value)
    }
}

impl fmt::Display for Matcher {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}{:?}", self.name, self.op.symbol(), self.value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_short_pattern_matches_as_its_regex_does() {
        let pieces = ["", "a", "|", "(", ")", ".", "*", ".*", ".+", "\\", "-"];
        let count = pieces.len();
        for number in 0..count.pow(4) {
            let pattern =
                [0, 1, 2, 3].map(|place| pieces[number / count.pow(place) % count]).concat();
            let matcher = Matcher::new("label", MatchOp::Regex, &pattern);
            match (matcher, re2::compile_anchored(&pattern)) {
                (Ok(matcher), Ok(regex)) => {
                    for value in ["", "a", "aa", "a-", "a\n", ".", "..", "|", ")", "\\", "*"] {
                        assert_eq!(
                            matcher.matches(value),
                            regex.is_match(value),
                            "{pattern} {value}"
                        );
                    }
                }
                (matcher, regex) => assert!(matcher.is_err() && regex.is_err(), "{pattern}"),
            }
        }
    }
}
