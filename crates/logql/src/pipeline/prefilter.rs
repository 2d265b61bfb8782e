//! The tests that storage runs for a pipeline, so that most lines are never read or parsed.

use itertools::Itertools;
use regex_syntax::hir::{Class, Hir, HirKind, Look};
use treering_core::{MatchOp, TENANT_LABEL};
use treering_logs::{Prefilter, numbers_in};

use super::{record::CLASH_SUFFIX, step::Step};

/// A shorter part of an expression is in too many lines to be worth a search of its own.
const MIN_LITERAL_BYTES: usize = 3;
const MAX_NEAR_BYTES: usize = 64;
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

/// How many texts a test looks for.
pub fn searches(test: &Prefilter) -> usize {
    match test {
        Prefilter::All => 0,
        Prefilter::Not(inner) => searches(inner),
        Prefilter::And(tests) | Prefilter::Or(tests) => tests.iter().map(searches).sum(),
        _ => 1,
    }
}

/// What every match of an expression contains, and whether that is enough for a match. Its parser
/// bounds the depth.
pub fn required(expression: &Hir) -> (Prefilter, bool) {
    match expression.kind() {
        HirKind::Literal(literal) if literal.0.len() >= MIN_LITERAL_BYTES => {
            let test = contains(&literal.0);
            (test.clone(), test != Prefilter::All)
        }
        HirKind::Capture(capture) => required(&capture.sub),
        HirKind::Repetition(repetition) if repetition.min > 0 => {
            (required(&repetition.sub).0, false)
        }
        HirKind::Alternation(branches) if branches.len() <= MAX_ALTERNATIVES => {
            let (tests, exact): (Vec<_>, Vec<_>) = branches.iter().map(required).unzip();
            (any_of(tests), !exact.contains(&false))
        }
        HirKind::Concat(parts) => {
            let is_plain = |part: &Hir| any_case(part).is_some();
            let stretches = parts.chunk_by(|a, b| is_plain(a) && is_plain(b));
            let (tests, exact): (Vec<_>, Vec<_>) = stretches.map(required_of_stretch).unzip();
            (all_of(tests), exact == [true])
        }
        _ => (Prefilter::All, false),
    }
}

/// What a line has that contains `text`, given whether each end of that has no letter or digit beyond it.
/// Storage itself finds the numbers that lie inside a text.
fn number_at_an_end(text: &[u8], [starts, ends]: [bool; 2], may_follow_point: bool) -> Prefilter {
    let number = numbers_in(text).into_iter().find(|number| {
        let [is_first, is_last] = [number.start == 0, number.end == text.len()];
        (is_first || is_last) && (starts || !is_first) && (ends || !is_last)
    });
    number.map_or(Prefilter::All, |number| Prefilter::Number {
        may_follow_point: text[..number.start]
            .last()
            .map_or(may_follow_point, |&byte| byte == b'.'),
        digits: String::from_utf8_lossy(&text[number]).into(),
    })
}

/// The numbers that every match of an expression has as whole words, given whether it starts and ends one.
pub fn whole_numbers(expression: &Hir, bounds: [bool; 2]) -> Prefilter {
    // Beside a digit, each of these means that no letter or digit comes next.
    let is_bound = |part: &Hir| {
        use Look::{End, EndLF, Start, StartLF, WordAscii, WordUnicode};
        matches!(
            part.kind(),
            HirKind::Look(Start | End | StartLF | EndLF | WordAscii | WordUnicode)
        )
    };
    match expression.kind() {
        HirKind::Literal(literal) => number_at_an_end(&literal.0, bounds, true),
        HirKind::Capture(capture) => whole_numbers(&capture.sub, bounds),
        HirKind::Alternation(branches) if branches.len() <= MAX_ALTERNATIVES => {
            any_of(branches.iter().map(|branch| whole_numbers(branch, bounds)))
        }
        HirKind::Concat(parts) => all_of(parts.iter().enumerate().map(|(at, part)| {
            let starts = parts[..at].last().map_or(bounds[0], is_bound);
            let ends = parts.get(at + 1).map_or(bounds[1], is_bound);
            whole_numbers(part, [starts, ends])
        })),
        _ => Prefilter::All,
    }
}

/// Both tests, but not a search for the very digits of `number`.
pub fn with_number(test: Prefilter, number: Prefilter) -> Prefilter {
    match (&test, &number) {
        (Prefilter::Contains(text), Prefilter::Number { digits, .. }) if text == digits => number,
        _ => all_of([test, number]),
    }
}

/// A test that storage can run on a short stretch around a literal, if an expression needs no more.
pub fn near_literal(pattern: &str, expression: &Hir) -> Option<Prefilter> {
    let HirKind::Concat(parts) = expression.kind() else { return None };
    let literals = parts.iter().enumerate().filter_map(|(at, part)| match part.kind() {
        HirKind::Literal(literal) => Some((at, str::from_utf8(&literal.0).ok()?)),
        _ => None,
    });
    let (at, text) =
        literals.filter(|literal| literal.1.len() >= MIN_LITERAL_BYTES).exactly_one().ok()?;
    let most_bytes = |at: usize| match parts[at].kind() {
        // At either end, the fewest repeats are a match too.
        HirKind::Repetition(repetition) if at == 0 || at + 1 == parts.len() => {
            repetition.sub.properties().maximum_len()?.checked_mul(repetition.min as usize)
        }
        _ => parts[at].properties().maximum_len(),
    };
    let [before, after] = [0..at, at + 1..parts.len()].map(|side| {
        side.map(most_bytes).sum::<Option<usize>>().filter(|&bytes| bytes <= MAX_NEAR_BYTES)
    });
    let test =
        Prefilter::Matches { pattern: pattern.into(), text: text.into(), bytes: [before?, after?] };
    let is_all_it_needs = required(expression).0 == contains(text.as_bytes());
    (is_all_it_needs && expression.properties().look_set().is_empty()).then_some(test)
}

/// A stretch is one part, or several that each have a text in [`any_case`].
fn required_of_stretch(parts: &[Hir]) -> (Prefilter, bool) {
    if let [part] = parts {
        return required(part);
    }
    let (text, rare): (String, String) = parts.iter().filter_map(any_case).unzip();
    if text.len() < MIN_LITERAL_BYTES {
        return (Prefilter::All, false);
    }
    let has_case = |part: &Hir| match part.kind() {
        HirKind::Literal(literal) => literal.0.iter().any(u8::is_ascii_alphabetic),
        _ => false,
    };
    let exact = rare.is_empty() && !parts.iter().any(has_case);
    let rare = rare.chars().unique().map(|letter| Prefilter::Contains(letter.into()));
    (any_of(rare.chain([Prefilter::ContainsAnyCase(text)])), exact)
}

/// The text of a literal, or of a class of one ASCII letter in both cases. With it comes the
/// class's third member, since `k` and `s` each have a case outside ASCII.
fn any_case(part: &Hir) -> Option<(String, String)> {
    match part.kind() {
        HirKind::Literal(literal) => Some((str::from_utf8(&literal.0).ok()?.into(), String::new())),
        HirKind::Class(Class::Unicode(class)) => {
            let members = class.iter().flat_map(|range| range.start()..=range.end());
            match members.take(4).collect_vec()[..] {
                [upper @ 'A'..='Z', lower, ref rare @ ..]
                    if lower == upper.to_ascii_lowercase()
                        && matches!(rare, [] | ['\u{17f}' | '\u{212a}']) =>
                {
                    Some((lower.into(), rare.iter().collect()))
                }
                _ => None,
            }
        }
        _ => None,
    }
}

/// What the `label="value"` filters demand: the label is stored with that value, or a parser
/// before the filter finds the value in the line.
pub fn for_labels(steps: &[Step]) -> Prefilter {
    let mut parsed = false;
    let mut unescaped = false;
    // JSON and logfmt take a value whole, where a pattern may take a part of a word.
    let mut are_values_whole = true;
    let mut tests = Vec::new();
    for step in steps {
        let matchers = match step {
            Step::Filter(test) => test.conjuncts(),
            Step::Line(_) | Step::Drop(_) | Step::Keep(_) | Step::Unwrap(..) => continue,
            _ if step.only_extracts() => {
                parsed = true;
                let is_positional = matches!(step, Step::Regexp(_) | Step::Pattern(_));
                unescaped |= !is_positional;
                are_values_whole &= !is_positional;
                continue;
            }
            _ => break,
        };
        for matcher in matchers.into_iter().filter(|matcher| matcher.op() == MatchOp::Equal) {
            let name = matcher.name();
            let value = matcher.value();
            if value.is_empty() || name.ends_with(TENANT_LABEL) || name.ends_with(CLASH_SUFFIX) {
                continue;
            }
            let stored = Prefilter::Label { name: name.into(), value: value.into() };
            // Escapes can spell the value another way, though a plain one only by its codes.
            let plain = value.bytes().all(|b| b.is_ascii_graphic() && !br#""'/\"#.contains(&b));
            let escape = unescaped.then(|| match plain {
                true => Prefilter::EscapeOf(value.into()),
                false => contains(br"\"),
            });
            let number = number_at_an_end(value.as_bytes(), [are_values_whole; 2], false);
            let in_line = parsed.then(|| with_number(contains(value.as_bytes()), number));
            tests.push(any_of([Some(stored), in_line, escape].into_iter().flatten()));
        }
    }
    all_of(tests)
}
