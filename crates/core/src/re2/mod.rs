//! Regular expressions in Go's RE2 syntax, which all three query languages use.
//!
//! Rust's syntax is close, but reads some of the same text differently: `\d`, `\w`, `\s` and `\b`
//! are Unicode, a stray brace is an error, classes nest, and `\Q..\E` and octal are missing.

mod compiled;
mod expand;
mod pace;
mod tally;

use std::fmt::Write;

use self::compiled::Form;
pub use self::{compiled::Regex, expand::expand, pace::MatchPacer, tally::Tally};
use crate::{Error, Result};

/// How many Unicode classes and wide ranges one query may have. Each takes kilobytes before any
/// limit on size applies, and milliseconds if case is ignored.
const MAX_WIDE_CLASSES: usize = 256;
/// A range is wide if it ends past the alphabets.
const FIRST_WIDE_END: u32 = 0x3000;
/// How many [`is_costly`] patterns one query may have.
const MAX_COSTLY_PATTERNS: usize = 64;

/// Beyond so many, a regex is faster than trying each.
pub(crate) const MAX_PREFIXES: usize = 16;

/// Whether a pattern can compile to far more than its length: it counts repeats or names a
/// Unicode class.
fn is_costly(pattern: &str) -> bool {
    pattern.split('{').skip(1).any(starts_repeat)
        || pattern.contains(r"\p")
        || pattern.contains(r"\P")
}

/// The texts that a pattern stands for, if it is only a list such as `(a\.b|c)`, as dashboards
/// make of their variables.
pub fn alternatives(pattern: &str) -> Option<Vec<String>> {
    let inner = pattern.strip_prefix('(').and_then(|rest| rest.strip_suffix(')'));
    let mut characters = inner.unwrap_or(pattern).chars();
    let mut texts = vec![String::new()];
    while let Some(next) = characters.next() {
        match next {
            '|' => texts.push(String::new()),
            '\\' => texts.last_mut()?.push(characters.next().filter(char::is_ascii_punctuation)?),
            _ if ".+*?()[]{}^$".contains(next) => return None,
            _ => texts.last_mut()?.push(next),
        }
    }
    Some(texts)
}

/// Compiles a pattern that may match anywhere in a text.
pub fn compile(pattern: &str) -> Result<Regex> {
    Regex::of(Form::Anywhere, pattern)
}

/// Compiles a pattern that must match a whole text, and whose `.` matches newlines.
pub fn compile_anchored(pattern: &str) -> Result<Regex> {
    Regex::of(Form::Whole, pattern)
}

/// Compiles a pattern that must match a whole text, for a caller that reads no groups.
pub(crate) fn compile_test(pattern: &str) -> Result<Regex> {
    Regex::of(Form::WholeWithoutGroups, pattern)
}

fn invalid(cause: &str, pattern: &str) -> Error {
    Error::Invalid(format!("error parsing regexp: {cause}: `{pattern}`"))
}

/// Rewrites a pattern in the syntax of `regex_syntax`.
fn translate(pattern: &str) -> Result<String> {
    let done = Translator::run(pattern).map_err(|cause| invalid(cause, pattern))?;
    if done.wide_classes > MAX_WIDE_CLASSES {
        return Err(invalid(&format!("more than {MAX_WIDE_CLASSES} Unicode classes"), pattern));
    }
    Ok(done.out)
}

struct Translator<'a> {
    rest: &'a str,
    out: String,
    wide_classes: usize,
}

type Step<T = ()> = Result<T, &'static str>;

impl<'a> Translator<'a> {
    fn run(pattern: &'a str) -> Step<Self> {
        let mut translator = Self { rest: pattern, out: String::new(), wide_classes: 0 };
        translator.pattern().map(|()| translator)
    }

    fn next(&mut self) -> Option<char> {
        let next = self.rest.chars().next()?;
        self.rest = &self.rest[next.len_utf8()..];
        Some(next)
    }

    fn eat(&mut self, prefix: &str) -> bool {
        self.rest.strip_prefix(prefix).map(|rest| self.rest = rest).is_some()
    }

    fn copy(&mut self, bytes: usize) {
        self.out.push_str(&self.rest[..bytes]);
        self.rest = &self.rest[bytes..];
    }

    fn pattern(&mut self) -> Step {
        let mut depth = 0usize;
        while let Some(next) = self.next() {
            match next {
                '\\' if self.eat("Q") => {
                    let (quoted, rest) = self.rest.split_once("\\E").unwrap_or((self.rest, ""));
                    self.out.push_str(&regex_syntax::escape(quoted));
                    self.rest = rest;
                }
                '\\' if self.eat("b") => self.out.push_str(r"(?-u:\b)"),
                '\\' if self.eat("B") => self.out.push_str(r"(?-u:\B)"),
                '\\' => drop(self.escape()?),
                '[' => self.class()?,
                '{' if !starts_repeat(self.rest) => self.out.push_str(r"\{"),
                '(' => {
                    depth += 1;
                    self.out.push('(');
                }
                ')' => {
                    depth = depth.checked_sub(1).ok_or("unexpected )")?;
                    self.out.push(')');
                }
                other => self.out.push(other),
            }
        }
        if depth == 0 { Ok(()) } else { Err("missing closing )") }
    }

    /// Translates what follows a backslash, and says whether it stands for one character.
    fn escape(&mut self) -> Step<bool> {
        let next = self.next().ok_or("trailing backslash at end of expression")?;
        let class = match next.to_ascii_lowercase() {
            'd' => Some("0-9"),
            'w' => Some("0-9A-Za-z_"),
            's' => Some(r"\t\n\f\r "),
            _ => None,
        };
        if let Some(class) = class {
            let negation = if next.is_ascii_uppercase() { "^" } else { "" };
            self.out.extend(["[", negation, class, "]"]);
            return Ok(false);
        }
        let octal =
            |text: &str| text.bytes().take(2).take_while(|b| (b'0'..b'8').contains(b)).count();
        match next {
            '0'..='7' if next == '0' || octal(self.rest) > 0 => {
                let (digits, rest) = self.rest.split_at(octal(self.rest));
                let code = [next].into_iter().chain(digits.chars());
                let code = code.fold(0, |code, digit| code * 8 + (digit as u32 - '0' as u32));
                let _ = write!(self.out, "\\x{{{code:x}}}");
                self.rest = rest;
            }
            'p' | 'P' | 'x' => {
                self.wide_classes += usize::from(next != 'x');
                let negated = next != 'x' && self.eat("{^");
                let letter = if negated { char::from(next as u8 ^ 0x20) } else { next };
                self.out.extend(['\\', letter].into_iter().chain(negated.then_some('{')));
                let length = if negated || self.rest.starts_with('{') {
                    self.rest.find('}').map(|end| end + 1)
                } else {
                    Some(if next == 'x' { 2 } else { 1 })
                };
                let length = length.filter(|&length| self.rest.is_char_boundary(length));
                self.copy(length.ok_or("invalid escape sequence")?);
                return Ok(next == 'x');
            }
            'a' | 'f' | 'n' | 'r' | 't' | 'v' | 'A' | 'z' => self.out.extend(['\\', next]),
            _ if next.is_ascii() && !next.is_ascii_alphanumeric() => self.literal(next),
            _ => return Err("invalid escape sequence"),
        }
        Ok(true)
    }

    fn literal(&mut self, character: char) {
        self.out.push_str(&regex_syntax::escape(character.encode_utf8(&mut [0; 4])));
    }

    fn class(&mut self) -> Step {
        let opening = if self.eat("^") { "[^" } else { "[" };
        self.out.push_str(opening);
        loop {
            if self.member()? && !self.rest.starts_with("-]") && self.eat("-") {
                self.out.push('-');
                self.wide_classes += usize::from(first_code(self.rest) >= FIRST_WIDE_END);
                self.member()?;
            }
            if self.eat("]") {
                self.out.push(']');
                return Ok(());
            }
        }
    }

    /// Translates one member of a class, and says whether it is one character.
    fn member(&mut self) -> Step<bool> {
        let named = self.rest.strip_prefix("[:").and_then(|rest| {
            let name = rest.bytes().take_while(|b| b.is_ascii_lowercase() || *b == b'^').count();
            rest[name..].starts_with(":]").then_some(name + 4)
        });
        if let Some(length) = named {
            self.copy(length);
            return Ok(false);
        }
        match self.next().ok_or("missing closing ]")? {
            '\\' => return self.escape(),
            other => self.literal(other),
        }
        Ok(true)
    }
}

/// The code of the character that a text starts with, as itself or as `\x{..}`.
fn first_code(text: &str) -> u32 {
    match text.strip_prefix(r"\x{").and_then(|rest| rest.split_once('}')) {
        Some((digits, _)) => u32::from_str_radix(digits, 16).unwrap_or(u32::MAX),
        None => text.chars().next().map_or(0, u32::from),
    }
}

/// Whether the text after a brace is `n}`, `n,}` or `n,m}`.
fn starts_repeat(text: &str) -> bool {
    let digit = |c: char| c.is_ascii_digit();
    let rest = text.trim_start_matches(digit);
    let closing = rest.strip_prefix(',').map_or(rest, |rest| rest.trim_start_matches(digit));
    rest.len() < text.len() && closing.starts_with('}')
}

/// The pattern that matches just this text.
pub fn quote(text: &str) -> String {
    text.chars()
        .flat_map(|character| {
            character.is_ascii_punctuation().then_some('\\').into_iter().chain([character])
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_mean_what_they_mean_in_go() {
        for (pattern, yes, no) in [
            ("/api/{id}", "/api/{id}", "/api/1"),
            ("a{2,3}{", "aa{", "a{"),
            ("a{,2}", "a{,2}", "aa"),
            (r"\Qa.b\E+", "a.bb", "axb"),
            (r"\d\w\s", "1_ ", "١_ "),
            (r"[\w-.]+", "a-b.c", "é"),
            (r"[^\D]", "7", "x"),
            ("[[a&&b]+", "[&", "c"),
            ("[]a-]+", "]-a", "b"),
            ("[[:alpha:]-]+", "a-Z", "1"),
            (r"\<a\>\101\x42", "<a>AB", "aAB"),
            (r"\p{^Greek}\pL", "aλ", "λa"),
            (r"a\b.\B.", "aéé", "abc"),
            ("a.b", "a\nb", "a\nbc"),
            ("a|.{1000}", "a", "aa"),
        ] {
            let regex = compile_anchored(pattern).unwrap();
            assert!(regex.is_match(yes) && !regex.is_match(no), "{pattern}");
        }
    }

    #[test]
    fn a_pattern_cannot_escape_its_anchors_or_use_what_go_lacks() {
        for pattern in ["a)|(b", "(a", "[a", "a\\", r"(a)\1", r"\e", "(?=a)", r"\x{1", r"\xé"] {
            let error = compile_anchored(pattern).unwrap_err().to_string();
            assert!(error.starts_with("error parsing regexp: "), "{error}");
        }
    }
}
