//! Label matchers, as PromQL and LogQL selectors write them.

use std::fmt;

use regex::Regex;
use serde::{Deserialize, Serialize};

use crate::{Error, LabelsRef, Result, re2};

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
    regex: Option<Regex>,
}

type Parts = (String, MatchOp, String);

impl Matcher {
    /// A regular expression must match the whole value, and its `.` matches newlines.
    pub fn new(name: impl Into<String>, op: MatchOp, value: impl Into<String>) -> Result<Self> {
        let (name, value) = (name.into(), value.into());
        let regex = matches!(op, MatchOp::Regex | MatchOp::NotRegex)
            .then(|| re2::compile_anchored(&value))
            .transpose()?;
        Ok(Self { name, op, value, regex })
    }

    pub fn equal(name: impl Into<String>, value: impl Into<String>) -> Self {
        Self { name: name.into(), op: MatchOp::Equal, value: value.into(), regex: None }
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
        let found = match &self.regex {
            Some(regex) => regex.is_match(value),
            None => self.value == value,
        };
        found == matches!(self.op, MatchOp::Equal | MatchOp::Regex)
    }

    pub fn matches_labels(&self, labels: &LabelsRef<'_>) -> bool {
        self.matches(labels.get(&self.name).unwrap_or_default())
    }

    /// The values that the operand stands for, if it is one value or a plain list such as `a|b`.
    pub fn literals(&self) -> Option<Vec<&str>> {
        if self.regex.is_none() {
            return Some(vec![&self.value]);
        }
        let plain = |c: char| c.is_alphanumeric() || "|_-:/ ".contains(c);
        self.value.chars().all(plain).then(|| self.value.split('|').collect())
    }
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
