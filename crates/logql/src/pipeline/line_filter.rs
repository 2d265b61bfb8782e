//! The filters on a line's text: `|=`, `|~`, `|>`, their negations, `or` and `ip`.

use memchr::memmem::Finder;
use treering_core::re2::Regex;
use treering_logs::Prefilter;

use super::{
    ip::Addresses,
    pattern::Pattern,
    prefilter::{all_of, any_of, contains, near_literal, required, whole_numbers, with_number},
    work::Work,
};
use crate::{
    convert,
    syntax::{LineFilter, LineOp, Operand},
};

/// Storage tests a whole block without a pause, so it gets only quick expressions.
const MAX_STORED_WIDTH: usize = 16;

#[derive(Clone, Debug)]
enum Test {
    Contains(Box<Finder<'static>>),
    Regex(Regex),
    Pattern(Pattern),
    Ip(Addresses),
}

impl Test {
    #[inline]
    fn finds(&self, line: &str) -> bool {
        match self {
            Self::Contains(finder) => finder.find(line.as_bytes()).is_some(),
            Self::Regex(regex) => regex.is_match(line),
            Self::Pattern(pattern) => pattern.matches(line),
            Self::Ip(addresses) => addresses.found_in(line),
        }
    }
}

#[derive(Clone, Debug)]
pub struct LineTest {
    negated: bool,
    any: Vec<Test>,
}

impl LineTest {
    pub fn new(filter: &LineFilter) -> Result<Self, String> {
        let test = |operand: &Operand| match (filter.op, operand) {
            (LineOp::Contains, Operand::Ip(pattern)) => Addresses::new(pattern).map(Test::Ip),
            (_, Operand::Ip(_)) => Err("ip: invalid operation".into()),
            (LineOp::Regex, Operand::Text(text)) => convert::regex(text).map(Test::Regex),
            (LineOp::Pattern, Operand::Text(text)) => Pattern::for_filter(text).map(Test::Pattern),
            (LineOp::Contains, Operand::Text(text)) => {
                Ok(Test::Contains(Box::new(Finder::new(text).into_owned())))
            }
        };
        let any = filter.operands.iter().map(test).collect::<Result<_, _>>()?;
        Ok(Self { negated: filter.negated, any })
    }

    #[inline]
    pub fn passes(&self, line: &str) -> bool {
        self.any.iter().any(|test| test.finds(line)) != self.negated
    }

    /// Whether a line passes, within the time that `work` allows.
    #[inline]
    pub fn passes_in_time(&self, line: &str, work: &Work) -> treering_core::Result<bool> {
        for test in &self.any {
            work.check_if_timed()?;
            let is_found = match test {
                Test::Regex(regex) => regex.is_match_checked(line, || work.check_time())?,
                _ => test.finds(line),
            };
            if is_found {
                return Ok(!self.negated);
            }
        }
        Ok(self.negated)
    }

    /// See [`Regex::width`].
    pub fn width(&self) -> usize {
        let width = |test: &Test| if let Test::Regex(regex) = test { regex.width() } else { 1 };
        self.any.iter().map(width).sum()
    }

    /// Whether every line passes, as with the `|= ""` that Grafana's query builder starts from.
    pub fn is_trivial(&self) -> bool {
        let always = |test: &Test| match test {
            Test::Contains(finder) => finder.needle().is_empty(),
            Test::Regex(regex) => matches!(regex.translated(), "" | ".*" | "(?i)"),
            Test::Pattern(_) | Test::Ip(_) => false,
        };
        !self.negated && self.any.iter().any(always)
    }

    /// A test for storage that every passing line meets, and whether no other line does.
    pub fn prefilter(&self) -> (Prefilter, bool) {
        let (each, exact): (Vec<_>, Vec<_>) = (self.any.iter())
            .map(|test| match test {
                Test::Contains(finder) => (contains(finder.needle()), true),
                Test::Regex(regex) => match regex_syntax::parse(regex.translated()) {
                    Ok(hir)
                        if regex.width() <= MAX_STORED_WIDTH
                            && let Some(test) = near_literal(regex.translated(), &hir) =>
                    {
                        (test, false)
                    }
                    Ok(hir) => {
                        let (test, exact) = required(&hir);
                        (with_number(test, whole_numbers(&hir, [false; 2])), exact)
                    }
                    Err(_) => (Prefilter::All, false),
                },
                Test::Pattern(pattern) => (all_of(pattern.literals().map(contains)), false),
                Test::Ip(_) => (Prefilter::All, false),
            })
            .unzip();
        let exact = !exact.contains(&false);
        match (self.negated, exact) {
            (false, _) => (any_of(each), exact),
            (true, true) => (Prefilter::Not(Box::new(any_of(each))), true),
            (true, false) => (Prefilter::All, false),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn storage_is_given_a_short_expression_and_how_far_it_reaches() {
        let reach = |pattern| {
            let any = vec![Test::Regex(convert::regex(pattern).unwrap())];
            match (LineTest { negated: false, any }).prefilter().0 {
                Prefilter::Matches { bytes, .. } => Some(bytes),
                _ => None,
            }
        };
        assert_eq!(reach(r"took.{1,2}\d{5}"), Some([0, 13]));
        assert_eq!(reach(r"\d+ rows"), Some([1, 0]));
        assert_eq!([r"took.*\d", r"took\d$"].map(reach), [None; 2]);
    }
}
