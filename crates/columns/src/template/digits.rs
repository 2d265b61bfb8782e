//! Finds a run of digits in numeric variables, mostly without writing them out.

use memchr::memmem::Finder;

use super::variable::{Kind, MAX_DIGITS};

pub(super) struct Digits<'a> {
    finder: &'a Finder<'a>,
    length: usize,
    value: u64,
}

impl<'a> Digits<'a> {
    /// `None` unless a number can contain the run, which has at least four bytes.
    pub fn new(finder: &'a Finder<'a>) -> Option<Self> {
        let text = finder.needle();
        let length = finder.needle().len();
        let value = str::from_utf8(text).ok().filter(|_| length <= MAX_DIGITS)?.parse().ok()?;
        Some(Self { finder, length, value })
    }

    /// Whether a variable of this kind can have so many digits in a row.
    pub fn fit(&self, kind: Kind) -> bool {
        match kind {
            Kind::Clock { scale, .. } => usize::from(scale) >= self.length,
            Kind::Date => self.length == 4,
            kind => matches!(kind, Kind::Number { .. }),
        }
    }

    pub fn places_in(&self, kind: Kind, numbers: &[i64]) -> Vec<usize> {
        let mut text = Vec::new();
        let mut places = Vec::new();
        let is_clock = matches!(kind, Kind::Clock { .. });
        for (place, number) in numbers.iter().map(|&number| number as u64).enumerate() {
            // Only a clock's fraction is a long run.
            if self.may_be_in(if is_clock { number % 1_000_000_000 } else { number }) {
                text.clear();
                kind.write(number, &mut text);
                places.extend(self.finder.find(&text).map(|_| place));
            }
        }
        places
    }

    /// A variable's long runs are its number's own digits, perhaps after zeros.
    #[inline]
    fn may_be_in(&self, mut number: u64) -> bool {
        let ending = self.value % 10_000;
        while number >= self.value && number % 10_000 != ending {
            number /= 10;
        }
        number >= self.value
    }
}
