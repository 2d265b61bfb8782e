//! Finds a level in a line's free text, where most names of levels are also ordinary words.

use super::names::{letters, of_name};

/// The names that count in any case wherever they stand alone. Others need capitals, brackets or a colon.
const PLAIN_NAMES: [&str; 9] =
    ["trace", "debug", "fatal", "critical", "error", "err", "warning", "warn", "info"];
/// How many places in a line are tested at once.
const STRIDE: usize = 32;
/// A place is judged by the byte before it, and by three from it on.
const WINDOW: usize = STRIDE + 3;

/// Some letters of a line, and all that lies on either side of them.
pub(super) struct Word<'a> {
    before: &'a [u8],
    pub text: &'a str,
    after: &'a [u8],
}

impl<'a> Word<'a> {
    fn at(line: &'a str, start: usize) -> Option<Self> {
        let text = letters(line.get(start..)?);
        let bytes = line.as_bytes();
        Some(Self { before: &bytes[..start], text, after: &bytes[start + text.len()..] })
    }

    fn is_opened(&self) -> bool {
        self.before.last().is_none_or(|&byte| is_space(byte) || b"[({\"'=|".contains(&byte))
    }

    pub fn stands_alone(&self) -> bool {
        let closes = |&byte: &u8| is_space(byte) || b"[](){}:,!\"'=|".contains(&byte);
        self.is_opened() && self.after.first().is_none_or(closes)
    }

    fn level(&self) -> Option<&'static str> {
        let level = of_name(self.text)?;
        let is_level = if self.text.len() == 1 { self.is_initial() } else { self.is_name() };
        is_level.then_some(level)
    }

    /// Whether a letter is written as in klog's `E0109 12:00:00`, Telegraf's `E!` or Gitea's `[E]`.
    fn is_initial(&self) -> bool {
        const KLOG_TIME: &[u8] = b"0000 00:00:00";
        let digits_as_zeros = |&byte: &u8| if byte.is_ascii_digit() { b'0' } else { byte };
        let time = self.after.iter().take(KLOG_TIME.len()).map(digits_as_zeros);
        let is_marked = time.eq(KLOG_TIME.iter().copied())
            || self.after.starts_with(b"! ")
            || matches!((self.before, self.after), ([b'['] | [.., b' ', b'['], [b']', ..]));
        "DIWEF".contains(self.text) && self.is_opened() && is_marked
    }

    fn is_name(&self) -> bool {
        let is_plain = PLAIN_NAMES.iter().any(|name| name.eq_ignore_ascii_case(self.text));
        let is_in_capitals = self.text.bytes().all(|byte| byte.is_ascii_uppercase());
        match (self.before.last(), self.after.first()) {
            // It names a command or a component far more often than Java's level.
            _ if self.text.eq_ignore_ascii_case("config") => false,
            // As in nginx's `[emerg]`, Apache's `[core:error]` and .NET's `fail:`.
            (Some(b'[' | b':'), Some(b']')) | (None, Some(b':')) => true,
            (Some(b'<'), Some(b'>')) => is_plain,
            // As in Monolog's `app.ERROR:`.
            (Some(b'.'), Some(b':')) => is_in_capitals,
            _ => (is_plain || is_in_capitals) && self.stands_alone(),
        }
    }
}

pub(super) fn is_space(byte: u8) -> bool {
    matches!(byte, b'\t'..=b'\r' | b' ')
}

pub(super) fn first_level(line: &str) -> Option<&'static str> {
    find(line, Word::level)
}

/// The first result of `judge` among the line's words that may be levels.
pub(super) fn find<'a>(
    line: &'a str,
    judge: impl Fn(&Word<'a>) -> Option<&'static str>,
) -> Option<&'static str> {
    let judge_at = |start| judge(&Word::at(line, start)?);
    let in_window = |offset: usize| {
        let rest = &line.as_bytes()[offset..];
        let starts = rest.first_chunk().map(likely_starts).unwrap_or_else(|| {
            let mut padded = [0; WINDOW];
            padded[..rest.len()].copy_from_slice(rest);
            likely_starts(&padded)
        });
        let mut places = (0..STRIDE).filter(|&at| starts[at] != 0);
        if starts == [0; STRIDE] { None } else { places.find_map(|at| judge_at(offset + 1 + at)) }
    };
    judge_at(0).or_else(|| (0..line.len()).step_by(STRIDE).find_map(in_window))
}

/// One for each place, from the second on, at which a level may begin. The loop has no branch, and
/// so is vectorised.
#[inline]
fn likely_starts(text: &[u8; WINDOW]) -> [u8; STRIDE] {
    let mut starts = [0; STRIDE];
    for (at, start) in starts.iter_mut().enumerate() {
        let [before, first, second, third] = [0, 1, 2, 3].map(|ahead| text[at + ahead]);
        let is = |word: &[u8; 3]| {
            (first | 0x20 == word[0]) & (second | 0x20 == word[1]) & (third | 0x20 == word[2])
        };
        let is_minor = is(b"tra") | is(b"deb") | is(b"inf") | is(b"war");
        let is_plain = is_minor | is(b"err") | is(b"cri") | is(b"fat");
        let is_in_capitals = first.is_ascii_uppercase() & !second.is_ascii_lowercase();
        let is_bracketed = ((before == b'[') | (before == b':')) & first.is_ascii_alphabetic();
        *start =
            u8::from(!before.is_ascii_alphabetic() & (is_plain | is_in_capitals | is_bracketed));
    }
    starts
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::*;

    #[test]
    fn the_search_in_strides_finds_what_a_test_of_every_place_finds() {
        let names =
            ["Warn", "err", "FTL", "emerg", "Note", "fail", "E", "W0109 12:00:00", "CONFIG"];
        let marks = [" ", " ", "[", "]", ":", ".", "<", ">", "! ", "é", "x", "X", "7"];
        let pieces = [&names[..], &marks, &marks].concat();
        let random = &mut StdRng::seed_from_u64(1);
        let mut found = 0;
        for _ in 0..100_000 {
            let count = random.random_range(0..40);
            let line: String = (0..count).map(|_| *pieces.choose(random).unwrap()).collect();
            let expected = (0..line.len()).find_map(|start| Word::at(&line, start)?.level());
            assert_eq!(first_level(&line), expected, "{line:?}");
            found += usize::from(expected.is_some());
        }
        assert!((10_000..90_000).contains(&found), "{found}");
    }
}
