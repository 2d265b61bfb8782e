//! A substring to search for, with the parts of it that templates can vouch for.

use std::{borrow::Cow, cell::RefCell};

use memchr::memmem::Finder;

use crate::Strings;

/// More words than this add little.
const MAX_WORDS: usize = 8;
/// Fewer digits are in so many ids and times that it is quicker to put all rows together.
const MIN_DIGITS: usize = 4;

/// What is known of a test without reading the text. `min` is "and", and `max` is "or".
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    No,
    Maybe,
    Yes,
}

impl From<bool> for Verdict {
    fn from(passes: bool) -> Self {
        if passes { Self::Yes } else { Self::No }
    }
}

impl std::ops::Not for Verdict {
    type Output = Self;

    fn not(self) -> Self {
        match self {
            Self::No => Self::Yes,
            Self::Maybe => Self::Maybe,
            Self::Yes => Self::No,
        }
    }
}

pub struct Needle {
    pub(crate) finder: Finder<'static>,
    stop: Option<u8>,
    /// The finders are in lower case, and text is put in lower case before it is searched.
    pub(crate) any_case: bool,
    /// Parts that can only lie in fixed text or in a word variable.
    pub(crate) words: Vec<Finder<'static>>,
    /// The longest part that can only lie in one variable: digits, or else part of a word or a hex id.
    pub(crate) run: Option<Finder<'static>>,
}

impl Needle {
    /// With a `stop`, which must not be ASCII, only the text before a row's first such byte counts.
    pub fn new(text: &[u8], stop: Option<u8>) -> Self {
        let finder = |text: &[u8]| Finder::new(text).into_owned();
        let runs = text.split(|byte| !byte.is_ascii_alphanumeric());
        let mixed = runs.filter(|run| is_mixed(&run.to_ascii_uppercase()));
        let digits =
            text.split(|byte| !byte.is_ascii_digit()).filter(|run| run.len() >= MIN_DIGITS);
        let run = digits.chain(mixed).max_by_key(|run| run.len()).map(finder);
        let runs = text.chunk_by(|&a, &b| word_class(a) == word_class(b));
        let mut words: Vec<_> = runs.filter(|run| is_word(run)).collect();
        words.sort_by_key(|word| std::cmp::Reverse(word.len()));
        let words = words.into_iter().take(MAX_WORDS).map(finder).collect();
        Self { finder: finder(text), stop, any_case: false, words, run }
    }

    /// A needle whose ASCII letters match in either case.
    pub fn any_case(text: &[u8], stop: Option<u8>) -> Self {
        Self { any_case: true, ..Self::new(&text.to_ascii_lowercase(), stop) }
    }

    #[inline]
    pub fn is_in(&self, row: &[u8]) -> bool {
        thread_local!(static LOWER: RefCell<Vec<u8>> = RefCell::default());
        let found = match self.any_case {
            false => self.finder.find(row),
            true => LOWER.with_borrow_mut(|lower| {
                lower.clear();
                lower.extend(row.iter().map(u8::to_ascii_lowercase));
                self.finder.find(lower)
            }),
        };
        found.is_some_and(|at| !self.scope(&row[..at]).1)
    }

    /// False if none of the rows has it whose `texts` lie end to end.
    pub fn may_be_in(&self, texts: &[u8]) -> bool {
        self.finder.find(&self.folded(texts)).is_some()
    }

    /// Whether each row has it. One search passes over all the rows that do not.
    pub(crate) fn search(&self, rows: &Strings) -> Vec<Verdict> {
        let text = self.folded(rows.as_bytes());
        let mut verdicts = vec![Verdict::No; rows.len()];
        let mut row = 0;
        while row < rows.len()
            && let from = rows.span(row).start
            && let Some(at) = self.finder.find(&text[from..])
        {
            let end = from + at + self.finder.needle().len();
            while rows.span(row).end < end {
                row += 1;
            }
            verdicts[row] = self.is_in(rows.get(row)).into();
            row += 1;
        }
        verdicts
    }

    /// `text` as the finders expect it.
    pub(crate) fn folded<'a>(&self, text: &'a [u8]) -> Cow<'a, [u8]> {
        if self.any_case { text.to_ascii_lowercase().into() } else { text.into() }
    }

    /// The part of `text` before the stop, and whether there is one.
    #[inline]
    pub(crate) fn scope<'a>(&self, text: &'a [u8]) -> (&'a [u8], bool) {
        match self.stop.and_then(|stop| memchr::memchr(stop, text)) {
            Some(at) => (&text[..at], true),
            None => (text, false),
        }
    }
}

/// Letters are one class of word byte, and all that is not ASCII is another.
#[inline]
fn word_class(byte: u8) -> u8 {
    u8::from(byte.is_ascii_alphabetic()) + 2 * (byte >> 7)
}

/// Whether `run` is of one class of word byte, and cannot be part of a hex id.
#[inline]
pub(crate) fn is_word(run: &[u8]) -> bool {
    run.iter().all(|&byte| word_class(byte) != 0 && word_class(byte) == word_class(run[0]))
        && !run.iter().all(u8::is_ascii_hexdigit)
}

/// Whether `run` is letters and digits, has a letter between two digits, and cannot span the
/// `T` of a timestamp.
#[inline]
pub(crate) fn is_mixed(run: &[u8]) -> bool {
    let Some(first) = run.iter().position(u8::is_ascii_digit) else { return false };
    let last = run.iter().rposition(u8::is_ascii_digit).unwrap_or(first);
    run.iter().all(u8::is_ascii_alphanumeric)
        && run[first..last].iter().any(u8::is_ascii_alphabetic)
        && !run.get(first..).is_some_and(starts_like_a_day)
}

/// A date's variable ends after at most two digits of a run, and only before a `T`.
fn starts_like_a_day(from_digit: &[u8]) -> bool {
    from_digit.iter().skip(1).take(2).any(|&byte| byte == b'T')
}
