//! The writer's contexts. Each is a short list of what has stood in one place of one shape.

use super::NEVER_VARIES;
use crate::value::read_number;

const NONE: u32 = u32::MAX;
/// A context's score rises with each miss and falls with each hit. One that mostly misses holds
/// ids or measurements: it stops listing them, and then stops searching its list.
const HIT_SCORE: u8 = 2;
const STOP_LISTING_SCORE: u8 = 8;
const STOP_SEARCHING_SCORE: u8 = 24;
/// Set in a tag that is only a hint.
const HINT: u32 = 1 << 31;

/// Tells most values apart without a look at the listed bytes, which would be a cache miss. The
/// tag of a value of up to three bytes is the value itself.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Tag(u32);

impl Tag {
    /// Symbols are compared directly.
    pub const OF_SYMBOL: Self = Self(0);

    #[inline(always)]
    pub fn of(value: &[u8]) -> Self {
        let length = value.len() as u32;
        let word =
            |at: usize| value[at..].first_chunk().map_or(0, |&word| u32::from_le_bytes(word));
        if length < 4 {
            return Self(length << 24 | read_number(value) as u32);
        }
        let last = value.len() - 4;
        Self(
            HINT | (word(last) ^ word(last / 2).rotate_left(11) ^ word(0).rotate_left(21) ^ length),
        )
    }

    #[inline(always)]
    pub fn is_exact(self) -> bool {
        self.0 & HINT == 0
    }
}

#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub id: u32,
    pub tag: Tag,
}

#[derive(Clone, Copy)]
pub(super) struct Context {
    pub varies_from: u32,
    first: Entry,
    /// The position in [`Contexts::more`] of the rest of the list.
    more: u32,
    score: u8,
}

impl Context {
    pub fn new(varies_from: u32) -> Self {
        Self { varies_from, first: Entry { id: NONE, tag: Tag(0) }, more: NONE, score: 0 }
    }

    /// The only entry that it has ever needed, if there is one.
    pub fn steady(self) -> Option<u32> {
        (self.varies_from == NEVER_VARIES && self.first.id != NONE).then_some(self.first.id)
    }
}

#[derive(Default)]
pub(super) struct Contexts {
    pub all: Vec<Context>,
    more: Vec<Vec<Entry>>,
}

pub(super) enum Found {
    /// Needs no code.
    Usual,
    /// The context's first use, which needs no code either.
    Unset,
    Rank(usize),
    Unlisted {
        listed: usize,
        was_steady: bool,
        is_promising: bool,
    },
}

impl Contexts {
    /// `ordinal` is the span's, from which on the context varies if it did not before.
    #[inline(always)]
    pub fn find(&mut self, context: u32, ordinal: u32, is: impl Fn(Entry) -> bool) -> Found {
        let Context { varies_from, first, more, score } = &mut self.all[context as usize];
        let was_steady = *varies_from == NEVER_VARIES;
        match (first.id, was_steady) {
            (NONE, true) => return Found::Unset,
            (_, true) if is(*first) => return Found::Usual,
            (_, true) => *varies_from = ordinal,
            (NONE, false) => return Found::Unlisted { listed: 0, was_steady, is_promising: true },
            _ if *score >= STOP_SEARCHING_SCORE => {
                return Found::Unlisted { listed: usize::MAX, was_steady, is_promising: false };
            }
            _ if is(*first) => {
                *score = score.saturating_sub(HIT_SCORE);
                return Found::Rank(0);
            }
            _ => {}
        }
        let more = self.more.get(*more as usize).map_or(&[][..], Vec::as_slice);
        if let Some(position) = more.iter().position(|&entry| is(entry)) {
            *score = score.saturating_sub(HIT_SCORE);
            return Found::Rank(1 + position);
        }
        *score += 1;
        Found::Unlisted {
            listed: 1 + more.len(),
            was_steady,
            is_promising: *score < STOP_LISTING_SCORE,
        }
    }

    /// Reads a word of each cache line of some contexts, in loads that overlap.
    #[inline(always)]
    pub fn prefetch(&self, contexts: std::ops::Range<usize>) -> u32 {
        self.all[contexts].iter().step_by(3).fold(0, |sum, context| sum ^ context.varies_from)
    }

    pub fn list(&mut self, context: u32, entry: Entry) {
        let Context { first, more, .. } = &mut self.all[context as usize];
        if first.id == NONE {
            *first = entry;
        } else if *more == NONE {
            *more = self.more.len() as u32;
            self.more.push(vec![entry]);
        } else {
            self.more[*more as usize].push(entry);
        }
    }

    pub fn entries(&self, context: Context) -> impl Iterator<Item = u32> {
        let first = (context.first.id != NONE).then_some(context.first.id);
        let more = self.more.get(context.more as usize).into_iter().flatten();
        first.into_iter().chain(more.map(|entry| entry.id))
    }
}
