//! Label matchers, as PromQL and LogQL selectors write them.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{
    Error, LabelsRef, Result,
    re2::{self, MAX_PREFIXES, Regex},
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
    Prefixes(Vec<String>),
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
            // `a|b.*` has one whole text and one prefix.
            (_, Some(prefixes))
                if prefixes.len() == 1
                    || pattern.starts_with('(') && prefixes.len() <= MAX_PREFIXES =>
            {
                Self::Prefixes(prefixes)
            }
            _ if pattern == ".+" => Self::NotEmpty,
            _ => Self::Deferred,
        }
    }
}

pub(crate) type Parts = (String, MatchOp, String);

impl Matcher {
    /// A regular expression must match the whole value, and its `.` matches newlines.
    pub fn new(name: impl Into<String>, op: MatchOp, value: impl Into<String>) -> Result<Self> {
        Self::uncompiled(name, op, value).compile()
    }

    /// One that has been compiled before, and takes no more memory than its text until it is
    /// [`Self::compiled`] again.
    pub(crate) fn stored((name, op, value): Parts) -> Self {
        Self { test: Test::of(op, &value), name, op, value }
    }

    /// One whose pattern is not yet known to be valid, so that it can be counted first. Only
    /// [`crate::Selectors`] may be given it, since trying a faulty one panics.
    pub fn uncompiled(name: impl Into<String>, op: MatchOp, value: impl Into<String>) -> Self {
        Self::stored((name.into(), op, value.into()))
    }

    pub(crate) fn compile(mut self) -> Result<Self> {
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
            Test::Prefixes(prefixes) => prefixes.iter().any(|prefix| value.starts_with(prefix)),
            Test::NotEmpty => !value.is_empty(),
            Test::Regex(regex) => regex.is_match(value),
            Test::Deferred => return self.compiled().matches(value),
        };
        found == self.is_positive()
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

    /// The only values that pass, if they can be listed.
    pub fn allowed_values(&self) -> Option<Vec<&str>> {
        self.is_positive().then(|| self.literals())?
    }

    fn is_positive(&self) -> bool {
        matches!(self.op, MatchOp::Equal | MatchOp::Regex)
    }

    /// Whether all that passes it passes `other`. It may fail to see that of two different patterns.
    pub fn implies(&self, other: &Self) -> bool {
        let all_pass = |values: Vec<&str>| values.iter().all(|value| other.matches(value));
        self.name == other.name && (self == other || self.allowed_values().is_some_and(all_pass))
    }

    /// Whether nothing passes both. Two patterns are told apart by how their texts begin.
    pub fn excludes(&self, other: &Self) -> bool {
        if self.name != other.name {
            return false;
        }
        for (listing, testing) in [(self, other), (other, self)] {
            if let Some(values) = listing.allowed_values() {
                return !values.iter().any(|value| testing.matches(value));
            }
        }
        match (self.op, other.op) {
            (MatchOp::Regex, MatchOp::Regex) => {
                let Some((ours, theirs)) = self.prefixes().zip(other.prefixes()) else {
                    return false;
                };
                !ours.iter().any(|a| theirs.iter().any(|b| a.starts_with(b) || b.starts_with(a)))
            }
            (MatchOp::Regex, MatchOp::NotRegex) | (MatchOp::NotRegex, MatchOp::Regex) => {
                self.value == other.value
            }
            _ => false,
        }
    }

    /// See [`Regex::prefixes`].
    fn prefixes(&self) -> Option<Vec<String>> {
        match &self.test {
            Test::Prefixes(prefixes) => Some(prefixes.clone()),
            Test::Regex(regex) => regex.prefixes(),
            Test::Deferred => self.compiled().prefixes(),
            _ => None,
        }
    }

    /// A matcher that needs no regex, and passes all that this one does. `None` stands for any value.
    pub(crate) fn outline(&self) -> Option<Self> {
        if !matches!(self.test, Test::Regex(_) | Test::Deferred) {
            return Some(self.clone());
        }
        let prefixes = self.prefixes().filter(|all| self.is_positive() && !all.is_empty())?;
        let escaped = Vec::from_iter(prefixes.iter().map(|prefix| regex_syntax::escape(prefix)));
        let outline = Self::uncompiled(&self.name, self.op, format!("({}).*", escaped.join("|")));
        (!outline.is_deferred()).then_some(outline)
    }

    /// About the length of its text.
    pub(crate) fn text_bytes(&self) -> usize {
        self.name.len() + self.value.len() + r#"="","#.len()
    }

    /// See [`Regex::width`].
    pub fn width(&self) -> usize {
        if let Test::Regex(regex) = &self.test { regex.width() } else { 1 }
    }

    /// Counts its pattern, if that needs a regex.
    pub fn count_in(&self, tally: &mut re2::Tally) -> Result<(), String> {
        if matches!(self.test, Test::Regex(_) | Test::Deferred) {
            tally.add(&self.value)
        } else {
            Ok(())
        }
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
    fn matchers_exclude_each_other_only_if_no_value_passes_both() {
        let patterns =
            ["", "a", "a|b", "a.*", "ab?", "b.+", ".+", "(a|b)-.*", "c-[ab]", "(?i)A", "a*b"];
        let ops = [MatchOp::Equal, MatchOp::NotEqual, MatchOp::Regex, MatchOp::NotRegex];
        let all = patterns.map(|pattern| ops.map(|op| Matcher::uncompiled("x", op, pattern)));
        let values = ["", "a", "b", "ab", "A", "a-", "b-", "bb", "c-a", "aab"];
        for first in all.as_flattened() {
            for second in all.as_flattened().iter().filter(|second| first.excludes(second)) {
                let passes = |value: &&str| first.matches(value) && second.matches(value);
                assert_eq!(
                    values.into_iter().chain(patterns).find(passes),
                    None,
                    "{first} {second}"
                );
            }
        }
        let pattern = |text| Matcher::uncompiled("x", MatchOp::Regex, text);
        assert!(pattern("(a|b)-.*").excludes(&pattern("c-[ab]")));
        assert!(pattern("a.*").excludes(&pattern("b.+")));
    }

    #[test]
    fn a_list_of_prefixes_needs_no_regex() {
        for (pattern, passes_ab) in [("(a|b).*", true), ("a|b.*", false), ("(a)|(b).*", false)] {
            let matcher = Matcher::new("x", MatchOp::Regex, pattern).unwrap();
            assert_eq!(
                ["ab", "ba", "cb"].map(|value| matcher.matches(value)),
                [passes_ab, true, false]
            );
            assert_eq!(matcher.compiled_bytes() == 0, passes_ab);
        }
    }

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
