//! Keys for the long numbers that stand by themselves in text, such as a user's or an order's.
//!
//! A *number* is a run of six or more digits with no ASCII letter or digit beside it. Those that would fill an
//! index get no key: fractions, times since 1970, and any length of which a block has too many. The block then
//! notes their *class*, and a search for a number of that class reads it.

use std::ops::Range;

use crate::classes::Classes;

pub const MIN_NUMBER_DIGITS: usize = 6;
/// A block of 5,000 numbers is read by mistake in one search of 6,700.
pub const NUMBER_KEY_BITS: u32 = 25;
/// Longer numbers count as this long.
const MAX_DIGITS: usize = MIN_NUMBER_DIGITS + LENGTHS - 1;
const LENGTHS: usize = 16;
/// A key takes under two bytes, so keys add at most a tenth to a block.
const LEAST_BYTES_PER_KEY: usize = 16;
const ALWAYS_KEYS: usize = 256;
const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Clone, Copy, PartialEq)]
enum Sort {
    Whole,
    /// Digits that follow a decimal point.
    Fraction,
    /// Seconds to nanoseconds since 1970, from 2017 to 2033.
    Time,
}

impl Sort {
    #[inline]
    fn of(text: &[u8], number: &Range<usize>) -> Self {
        match (number.len(), &text[number.start..]) {
            _ if text[..number.start].ends_with(b".") => Self::Fraction,
            (10 | 13 | 16 | 19, [b'1', b'5'..=b'9', ..]) => Self::Time,
            _ => Self::Whole,
        }
    }

    /// The position of the bit that stands for its numbers of so many digits.
    #[inline]
    fn class(self, digits: usize) -> u32 {
        (self as usize * LENGTHS + digits.min(MAX_DIGITS) - MIN_NUMBER_DIGITS) as u32
    }
}

/// Part of the storage format.
#[inline]
fn key_of(digits: &[u8]) -> u32 {
    let hash = xxhash_rust::xxh3::xxh3_64(digits).wrapping_mul(SPREAD);
    (hash >> (u64::BITS - NUMBER_KEY_BITS)) as u32
}

/// What is known of one block's numbers.
#[derive(Clone, Debug, Default)]
pub struct Numbers {
    /// Each below 2^[`NUMBER_KEY_BITS`].
    pub keys: Vec<u32>,
    /// A bit for each class of which it may have numbers that are not among the keys.
    pub unkeyed: u64,
}

impl Numbers {
    pub const UNKNOWN: Self = Self { keys: Vec::new(), unkeyed: u64::MAX };
}

/// Collects the numbers of some rows.
#[derive(Default)]
pub struct NumberKeys {
    /// Each has its class above its key.
    found: Vec<u32>,
    unkeyed: u64,
    classes: Classes,
}

impl NumberKeys {
    #[inline(never)]
    pub(crate) fn add_row(&mut self, row: &[u8], classes: &Classes) {
        classes.each_number(|number| {
            let sort = Sort::of(row, &number);
            let class = sort.class(number.len());
            if sort == Sort::Whole {
                self.found.push(class << NUMBER_KEY_BITS | key_of(&row[number]));
            } else {
                self.unkeyed |= 1 << class;
            }
        });
    }

    pub fn add(&mut self, text: &[u8]) {
        if text.len() >= MIN_NUMBER_DIGITS {
            let mut classes = std::mem::take(&mut self.classes);
            classes.read(text);
            self.add_row(text, &classes);
            self.classes = classes;
        }
    }

    /// Gives up the commonest lengths until the keys are few enough for text of so many encoded bytes.
    pub fn finish(mut self, encoded_bytes: usize) -> Numbers {
        self.found.sort_unstable();
        self.found.dedup();
        let class_of = |found: u32| found >> NUMBER_KEY_BITS;
        let mut lengths = Vec::from_iter(self.found.chunk_by(|&a, &b| class_of(a) == class_of(b)));
        lengths.sort_by_key(|found| found.len());
        let most = ALWAYS_KEYS.max(encoded_bytes / LEAST_BYTES_PER_KEY);
        let mut numbers = Numbers { keys: Vec::new(), unkeyed: self.unkeyed };
        for found in lengths {
            if numbers.keys.len() + found.len() <= most {
                numbers.keys.extend(found.iter().map(|found| found % (1 << NUMBER_KEY_BITS)));
            } else {
                numbers.unkeyed |= 1 << class_of(found[0]);
            }
        }
        numbers
    }
}

/// What a search asks of [`Numbers`]: a block with the number has its key, or one of its classes unkeyed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SoughtNumber {
    pub key: u32,
    pub classes: u64,
}

impl SoughtNumber {
    /// `None` if the digits are too few for a number.
    pub fn new(digits: &[u8], may_follow_point: bool) -> Option<Self> {
        if digits.len() < MIN_NUMBER_DIGITS {
            return None;
        }
        let mut classes = 1 << Sort::of(digits, &(0..digits.len())).class(digits.len());
        classes |= u64::from(may_follow_point) << Sort::Fraction.class(digits.len());
        Some(Self { key: key_of(digits), classes })
    }

    /// A number that every text has which contains `needle`.
    pub fn inside(needle: &[u8]) -> Option<Self> {
        let is_inside = |number: &Range<usize>| number.start > 0 && number.end < needle.len();
        let numbers = numbers_in(needle).into_iter().filter(is_inside);
        let follows_point = |number: &Range<usize>| needle[number.start - 1] == b'.';
        let best = numbers.min_by_key(|number| Sort::of(needle, number) != Sort::Whole)?;
        Self::new(&needle[best.clone()], follows_point(&best))
    }
}

/// Where a text has numbers, if nothing lies beyond its ends.
pub fn numbers_in(text: &[u8]) -> Vec<Range<usize>> {
    let mut classes = Classes::default();
    let mut numbers = Vec::new();
    classes.read(text);
    classes.each_number(|number| numbers.push(number));
    numbers
}
