//! Which of a row's variables can change what a JSON or logfmt parser finds under some keys.
//!
//! A variable has a digit, and no quote, bracket, space or `=`. So it is never part of a key
//! without digits, and all its values are read alike, except in the places that are found here.
//! Each place where a key's last word occurs is followed, since any of them may be the real one.

use memchr::memmem::Finder;

use super::{Positional, variable::Kind};

/// After a key's last word.
const KEY: u8 = 1;
const JSON_START: u8 = 2;
const JSON_BARE: u8 = 4;
const LOGFMT_START: u8 = 8;
const LOGFMT_BARE: u8 = 16;
const QUOTED: u8 = 32;
/// Between `FE` and `FF`, which is how a label beside a line has its value.
const LABEL: u8 = 64;
/// Too hard to follow: everything up to the row's end matters.
const REST: u8 = 128;

/// The names of some fields, with `_` for whatever is no letter, or joins nested keys.
pub struct FieldNames {
    /// Each name's last word, and the state that follows it.
    words: Vec<(Finder<'static>, u8)>,
    pub(super) parsers: Parsers,
}

/// How a reader finds fields in a line.
#[derive(Clone, Default)]
pub struct Parsers {
    /// Whether it parses JSON or lenient logfmt, or looks at all of a line's fixed text.
    pub reads_keys: bool,
    pub positional: Vec<Positional>,
}

impl FieldNames {
    /// `None` unless each name is ASCII letters and underscores, and has a letter, and the parsers' texts are short.
    pub fn new(names: &[String], parsers: &Parsers) -> Option<Self> {
        let words = names.iter().map(|name| {
            let is_plain = name.bytes().all(|byte| byte.is_ascii_alphabetic() || byte == b'_');
            let word = name.rsplit('_').find(|word| is_plain && !word.is_empty())?;
            Some((Finder::new(word).into_owned(), if name.ends_with('_') { REST } else { KEY }))
        });
        let words = words.collect::<Option<_>>()?;
        parsers
            .positional
            .iter()
            .all(Positional::can_be_followed)
            .then(|| Self { words, parsers: parsers.clone() })
    }

    /// The states in which fixed text ends because of the keys that are in it.
    pub(super) fn opened_by(&self, text: &[u8]) -> u8 {
        // An escape can spell a key, and a variable can make it right or wrong.
        let mut escapes = memchr::memchr_iter(b'\\', text).map(|at| text.get(at + 1));
        let mut states =
            if escapes.any(|next| matches!(next, None | Some(b'u'))) { REST } else { 0 };
        for (word, state) in &self.words {
            let mut from = 0;
            while states & REST == 0
                && let Some(at) = word.find(&text[from..])
            {
                // The end of a longer word is no key's last word, unless an escape parts them.
                if !matches!(text[..from + at], [.., before, last] if last.is_ascii_alphabetic() && before != b'\\')
                {
                    states |= after_text(*state, &text[from + at + word.needle().len()..]);
                }
                from += at + 1;
            }
        }
        states
    }
}

pub(super) fn after_text(mut states: u8, text: &[u8]) -> u8 {
    for &byte in text {
        if states == 0 || states & REST != 0 {
            break;
        }
        let each = (0..7).map(|bit| states & 1 << bit).filter(|&state| state != 0);
        states = each.fold(0, |next, state| next | after_byte(state, byte));
    }
    states
}

fn after_byte(state: u8, byte: u8) -> u8 {
    match (state, byte) {
        (_, 0xff) => 0,
        (KEY, 0xfe) => LABEL,
        (KEY, b':') => JSON_START,
        (KEY, b'=') => LOGFMT_START,
        (KEY, ..=b' ' | b'"') | (JSON_START, ..=b' ') | (LABEL, _) => state,
        (KEY, b'\\' | 0x80..) | (JSON_START, b'{' | b'[') | (QUOTED, b'\\') => REST,
        (JSON_START | LOGFMT_START, b'"') => QUOTED,
        (KEY, _) | (QUOTED, b'"') | (JSON_BARE, ..=b' ' | b',' | b'}' | b']') => 0,
        (LOGFMT_START | LOGFMT_BARE, ..=b' ') => 0,
        (JSON_START, _) => JSON_BARE,
        (LOGFMT_START, _) => LOGFMT_BARE,
        _ => state,
    }
}

/// Whether a variable matters, and the states after it. `text` is the fixed text before it.
pub(super) fn after_variable(states: u8, text: &[u8], kind: Kind, is_json: bool) -> (bool, u8) {
    if matches!(kind, Kind::End | Kind::Cut) {
        return (false, states);
    }
    let starts = states & (JSON_START | LOGFMT_START);
    let states = states & !(KEY | starts) | starts << 1;
    // A bare JSON value is a number if it starts with a digit, and a fault otherwise.
    let may_be_bare = matches!(text.trim_ascii_end().last(), None | Some(b':'));
    (states != 0 || is_json && kind.is_pooled() && may_be_bare, states)
}
