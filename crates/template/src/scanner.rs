//! A forgiving reader of JSON text that borrows its values from the line. LogQL's parsers and
//! the template function `fromJson` share it, so that both take the same documents.
//!
//! A strict library would change answers: Loki keeps the fields before a fault, accepts raw
//! control characters in strings, and keeps numbers as they were written.

use bumpalo::{Bump, collections::String as ArenaString};
use hex::FromHex;

const BAD_OBJECT: &str = "Value looks like object, but can't find closing '}' symbol";
const BAD_ARRAY: &str = "Value is array, but can't find closing ']' symbol";
const BAD_STRING: &str = "Value is string, but can't find closing '\"' symbol";
const BAD_VALUE: &str = "Unknown value type";
const BAD_JSON: &str = "Malformed JSON error";

/// Why a parser stops before the end of its line.
pub enum Stop<'a> {
    /// Every wanted label was found.
    Done,
    Malformed(&'a str),
}

/// The place of the first byte that is below `least` or is one of `marks`, all of them ASCII.
/// Fields are mostly too short to repay a call of `memchr`, so it tests eight bytes in a word.
#[inline(always)]
pub fn first_of(text: &[u8], least: u8, marks: [u8; 2]) -> Option<usize> {
    const ONES: u64 = u64::MAX / 255;
    let below = |word: u64, least: u8| word.wrapping_sub(ONES * u64::from(least)) & !word;
    let (chunks, rest) = text.as_chunks();
    for (index, &chunk) in chunks.iter().enumerate() {
        let word = u64::from_le_bytes(chunk);
        let equal = |mark: u8| below(word ^ (ONES * u64::from(mark)), 1);
        let found = (below(word, least) | equal(marks[0]) | equal(marks[1])) & (ONES * 0x80);
        if found != 0 {
            return Some(8 * index + found.trailing_zeros() as usize / 8);
        }
    }
    let at = rest.iter().position(|byte| *byte < least || marks.contains(byte))?;
    Some(8 * chunks.len() + at)
}

/// The text between two quotes.
#[derive(Clone, Copy)]
pub struct Quoted<'a> {
    raw: &'a str,
    escaped: bool,
}

impl<'a> Quoted<'a> {
    /// Reads the string whose opening quote is at `open`, and gives the position after its end.
    #[inline]
    pub fn at(text: &'a str, open: usize) -> Option<(Self, usize)> {
        let mut at = open + 1;
        let mut escaped = false;
        loop {
            at += first_of(text.as_bytes().get(at..)?, 0, [b'"', b'\\'])?;
            if text.as_bytes()[at] == b'"' {
                return Some((Self { raw: &text[open + 1..at], escaped }, at + 1));
            }
            escaped = true;
            at += 2;
        }
    }

    /// The string's value, or `None` if it has a wrong escape. Half of a surrogate pair becomes a
    /// space, as in Loki's parsers.
    #[inline]
    pub fn text(self, arena: &'a Bump) -> Option<&'a str> {
        self.text_with(' ', arena)
    }

    #[inline]
    pub(crate) fn text_with(self, for_half_pair: char, arena: &'a Bump) -> Option<&'a str> {
        if self.escaped { unescape(self.raw, for_half_pair, arena) } else { Some(self.raw) }
    }
}

fn unescape<'a>(mut rest: &str, for_half_pair: char, arena: &'a Bump) -> Option<&'a str> {
    let mut out = ArenaString::with_capacity_in(rest.len(), arena);
    let unit = |text: &str| {
        <[u8; 2]>::from_hex(text.strip_prefix('u')?.get(..4)?).ok().map(u16::from_be_bytes)
    };
    while let Some((plain, escaped)) = rest.split_once('\\') {
        out.push_str(plain);
        if let Some(first) = unit(escaped) {
            let second = escaped[5..].strip_prefix('\\').and_then(unit);
            let decoded = char::decode_utf16([first].into_iter().chain(second)).next()?;
            let character = decoded.unwrap_or(for_half_pair);
            out.push(character);
            rest = &escaped[character.len_utf16() * 6 - 1..];
        } else {
            let index = r#""\/bfnrt'"#.find(escaped.chars().next()?)?;
            out.push(char::from(b"\"\\/\x08\x0c\n\r\t'"[index]));
            rest = &escaped[1..];
        }
    }
    out.push_str(rest);
    Some(out.into_bump_str())
}

#[derive(Clone, Copy)]
pub enum Value<'a> {
    String(Quoted<'a>),
    /// A number or a boolean, as written.
    Plain(&'a str),
    Null,
    /// An object or an array, as written.
    Nested(&'a str),
}

#[derive(Clone, Copy)]
pub struct Scanner<'a> {
    text: &'a str,
    at: usize,
}

impl<'a> Scanner<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { text, at: 0 }
    }

    /// The next byte that is not white space.
    #[inline]
    pub fn peek(&mut self) -> Option<u8> {
        loop {
            match *self.text.as_bytes().get(self.at)? {
                b' ' | b'\t' | b'\n' | b'\r' => self.at += 1,
                other => return Some(other),
            }
        }
    }

    #[inline]
    pub fn take(&mut self, byte: u8) -> bool {
        let found = self.peek() == Some(byte);
        self.at += usize::from(found);
        found
    }

    /// Reads an object. `field` is given each key, and must consume its value.
    #[inline]
    pub fn object(
        &mut self,
        arena: &'a Bump,
        mut field: impl FnMut(&mut Self, &'a str) -> Result<(), Stop<'a>>,
    ) -> Result<(), Stop<'a>> {
        if !self.take(b'{') {
            return Err(Stop::Malformed(BAD_OBJECT));
        }
        while !self.take(b'}') {
            if self.peek() != Some(b'"') {
                return Err(Stop::Malformed(BAD_OBJECT));
            }
            match self.string().ok().and_then(|key| key.text(arena)) {
                Some(key) if self.take(b':') => field(self, key)?,
                _ => return Err(Stop::Malformed(BAD_JSON)),
            }
            if !self.take(b',') && self.peek() != Some(b'}') {
                return Err(Stop::Malformed(BAD_OBJECT));
            }
        }
        Ok(())
    }

    #[inline]
    pub fn value(&mut self) -> Result<Value<'a>, Stop<'a>> {
        match self.peek().ok_or(Stop::Malformed(BAD_JSON))? {
            b'"' => self.string().map(Value::String),
            b'{' => self.nested(b'{', b'}').ok_or(Stop::Malformed(BAD_OBJECT)),
            b'[' => self.nested(b'[', b']').ok_or(Stop::Malformed(BAD_ARRAY)),
            first => {
                let rest = &self.text[self.at..];
                let end = rest.bytes().position(|b| b <= b' ' || matches!(b, b',' | b'}' | b']'));
                let word = &rest[..end.unwrap_or(rest.len())];
                self.at += word.len();
                match (first, word) {
                    (b'0'..=b'9' | b'-', _) | (_, "true" | "false") => Ok(Value::Plain(word)),
                    (_, "null") => Ok(Value::Null),
                    _ => Err(Stop::Malformed(BAD_VALUE)),
                }
            }
        }
    }

    /// Passes over a value, which may be a word that JSON lacks, such as `NaN`.
    pub fn skip(&mut self) -> Result<(), Stop<'a>> {
        match self.value() {
            Ok(_) | Err(Stop::Malformed(BAD_VALUE)) => Ok(()),
            Err(fault) => Err(fault),
        }
    }

    #[inline]
    fn string(&mut self) -> Result<Quoted<'a>, Stop<'a>> {
        let (quoted, end) = Quoted::at(self.text, self.at).ok_or(Stop::Malformed(BAD_STRING))?;
        self.at = end;
        Ok(quoted)
    }

    fn nested(&mut self, open: u8, close: u8) -> Option<Value<'a>> {
        let start = self.at;
        let mut depth = 0usize;
        loop {
            self.at += memchr::memchr3(open, close, b'"', &self.text.as_bytes()[self.at..])?;
            match self.text.as_bytes()[self.at] {
                b'"' => self.string().ok().map(drop)?,
                bracket => {
                    self.at += 1;
                    depth = if bracket == open { depth + 1 } else { depth - 1 };
                    if depth == 0 {
                        return Some(Value::Nested(&self.text[start..self.at]));
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::first_of;

    #[test]
    fn the_first_mark_is_found_beside_any_byte() {
        for (first, second) in (0..=255).flat_map(|a| (0..=255).map(move |b| (a, b))) {
            let text = [b'a', first, second, b'a', b'a', b'a', b'a', b'a', b'=', b'a'];
            let expected = text.iter().position(|&b| b <= b' ' || b == b'=' || b == b'"');
            assert_eq!(first_of(&text, b'!', [b'=', b'"']), expected);
        }
    }
}
