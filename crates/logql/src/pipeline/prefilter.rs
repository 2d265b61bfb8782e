//! The tests that storage runs for a pipeline, so that most lines are never read or parsed.

use regex_syntax::hir::{Hir, HirKind};
use treering_core::MatchOp;
use treering_logs::Prefilter;

use super::{record::CLASH_SUFFIX, step::Step};

/// A shorter part of an expression is in too many lines to be worth a search of its own.
const MIN_LITERAL_BYTES: usize = 3;
const MAX_ALTERNATIVES: usize = 16;

pub fn contains(text: &[u8]) -> Prefilter {
    match str::from_utf8(text) {
        Ok("") | Err(_) => Prefilter::All,
        Ok(text) => Prefilter::Contains(text.into()),
    }
}

pub fn all_of(tests: impl IntoIterator<Item = Prefilter>) -> Prefilter {
    let mut tests: Vec<_> = tests.into_iter().filter(|test| *test != Prefilter::All).collect();
    if tests.len() > 1 { Prefilter::And(tests) } else { tests.pop().unwrap_or_default() }
}

pub fn any_of(tests: impl IntoIterator<Item = Prefilter>) -> Prefilter {
    let mut tests: Vec<_> = tests.into_iter().collect();
    match tests.len() {
        _ if tests.contains(&Prefilter::All) => Prefilter::All,
        1 => tests.remove(0),
        _ => Prefilter::Or(tests),
    }
}

/// What every match of an expression contains. Its parser bounds the depth.
pub fn required(expression: &Hir) -> Prefilter {
    match expression.kind() {
        HirKind::Literal(literal) if literal.0.len() >= MIN_LITERAL_BYTES => contains(&literal.0),
        HirKind::Capture(capture) => required(&capture.sub),
        HirKind::Repetition(repetition) if repetition.min > 0 => required(&repetition.sub),
        HirKind::Alternation(branches) if branches.len() <= MAX_ALTERNATIVES => {
            any_of(branches.iter().map(required))
        }
        HirKind::Concat(parts) => all_of(parts.iter().map(required)),
        _ => Prefilter::All,
    }
}

/// What the `label="value"` filters demand: the label is stored with that value, or a parser
/// before the filter finds the value in the line.
pub fn for_labels(steps: &[Step]) -> Prefilter {
    let (mut parsed, mut unescaped) = (false, false);
    let mut tests = Vec::new();
    for step in steps {
        let matchers = match step {
            Step::Filter(test) => test.conjuncts(),
            Step::Line(_) | Step::Drop(_) | Step::Keep(_) | Step::Unwrap(..) => continue,
            _ if step.only_extracts() => {
                parsed = true;
                unescaped |= !matches!(step, Step::Regexp(_) | Step::Pattern(_));
                continue;
            }
            _ => break,
        };
        for matcher in matchers.into_iter().filter(|matcher| matcher.op() == MatchOp::Equal) {
            let (name, value) = (matcher.name(), matcher.value());
            if value.is_empty() || name.ends_with(CLASH_SUFFIX) {
                continue;
            }
            let stored = Prefilter::Label { name: name.into(), value: value.into() };
            // Escapes can spell the value another way, though a plain one only by its codes.
            let plain = value.bytes().all(|b| b.is_ascii_graphic() && !br#""'/\"#.contains(&b));
            let escape = unescaped.then(|| contains(if plain { br"\u00" } else { br"\" }));
            let in_line = parsed.then(|| contains(value.as_bytes()));
            tests.push(any_of([Some(stored), in_line, escape].into_iter().flatten()));
        }
    }
    all_of(tests)
}
