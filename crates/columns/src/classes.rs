//! Where a row has digits and letters, as bits, so that the end of a run takes no loop to find.

use wide::i8x16;

const WORD: usize = u64::BITS as usize;

/// Keep one for many rows.
#[derive(Default)]
pub(crate) struct Classes {
    /// For each 64 bytes, its digits and its letters or digits. Zeros follow the row's end.
    words: Vec<[u64; 2]>,
}

const DIGITS: usize = 0;
const ALPHANUMERIC: usize = 1;

#[inline(always)]
fn classify(bytes: &[u8; WORD]) -> [u64; 2] {
    let mut word = [0; 2];
    for (at, part) in bytes.as_chunks::<16>().0.iter().enumerate() {
        // Moves a range to the lowest signed bytes, where one comparison finds it.
        let within = |bytes: i8x16, first: u8, count: i8| {
            let moved = bytes + i8x16::splat(0x80u8.wrapping_sub(first) as i8);
            i8x16::splat(i8::MIN + count).simd_gt(moved)
        };
        let part = i8x16::from_array(part.map(|byte| byte as i8));
        let digits = within(part, b'0', 10);
        let both = digits | within(part | i8x16::splat(0x20), b'a', 26);
        word[DIGITS] |= u64::from(digits.to_bitmask()) << (16 * at);
        word[ALPHANUMERIC] |= u64::from(both.to_bitmask()) << (16 * at);
    }
    word
}

impl Classes {
    #[inline]
    pub fn read(&mut self, row: &[u8]) {
        let (whole, rest) = row.as_chunks();
        let last = match row.last_chunk() {
            Some(last) => classify(last).map(|bits| bits >> 1 >> (WORD - 1 - rest.len())),
            None => {
                let mut padded = [0; WORD];
                padded[..rest.len()].copy_from_slice(rest);
                classify(&padded)
            }
        };
        self.words.clear();
        self.words.extend(whole.iter().map(classify));
        self.words.extend_from_slice(&[last, [0; 2]]);
    }

    /// The 64 bits from `at` on, which is not past the row's end.
    #[inline(always)]
    fn window(&self, class: usize, at: usize) -> u64 {
        let [low, high] = [&self.words[at / WORD], &self.words[at / WORD + 1]];
        ((u128::from(high[class]) << WORD | u128::from(low[class])) >> (at % WORD)) as u64
    }

    #[inline(always)]
    fn end_of(&self, class: usize, mut at: usize) -> usize {
        loop {
            let length = self.window(class, at).trailing_ones() as usize;
            at += length;
            if length < WORD {
                return at;
            }
        }
    }

    /// The first digit at or after `from`.
    #[inline(always)]
    pub fn next_digit(&self, mut from: usize) -> Option<usize> {
        while from / WORD + 1 < self.words.len() {
            match self.window(DIGITS, from) {
                0 => from += WORD,
                bits => return Some(from + bits.trailing_zeros() as usize),
            }
        }
        None
    }

    #[inline(always)]
    pub fn digits_end(&self, at: usize) -> usize {
        self.end_of(DIGITS, at)
    }

    /// Where the letters and digits at `at` end.
    #[inline(always)]
    pub fn run_end(&self, at: usize) -> usize {
        self.end_of(ALPHANUMERIC, at)
    }

    /// Where the letters and digits before `at` start.
    #[inline(always)]
    pub fn run_start(&self, mut at: usize) -> usize {
        loop {
            let before = match at.checked_sub(WORD) {
                Some(start) => self.window(ALPHANUMERIC, start),
                None => self.words[0][ALPHANUMERIC] << 1 << (WORD - 1 - at),
            };
            at -= before.leading_ones() as usize;
            if before != u64::MAX {
                return at;
            }
        }
    }

    /// Shows `visit` each run of six or more digits that has no letter beside it.
    #[inline]
    pub fn each_number(&self, mut visit: impl FnMut(std::ops::Range<usize>)) {
        const { assert!(crate::numbers::MIN_NUMBER_DIGITS == 6) };
        let mut carry = 0;
        for (number, pair) in self.words.windows(2).enumerate() {
            let alphanumeric = pair[0][ALPHANUMERIC];
            let ones = u128::from(pair[1][DIGITS]) << WORD | u128::from(pair[0][DIGITS]);
            let twos = ones & ones >> 1;
            let mut starts = (twos & twos >> 2 & twos >> 4) as u64 & !(alphanumeric << 1 | carry);
            carry = alphanumeric >> (WORD - 1);
            while starts != 0 {
                let start = number * WORD + starts.trailing_zeros() as usize;
                let end = self.digits_end(start);
                if self.run_end(end) == end {
                    visit(start..end);
                }
                starts &= starts - 1;
            }
        }
    }

    /// Shows `visit` each run of 12 or more letters and digits that has both.
    #[inline]
    pub fn each_id(&self, mut visit: impl FnMut(std::ops::Range<usize>)) {
        let mut carry = 0;
        for (number, pair) in self.words.windows(2).enumerate() {
            let alphanumeric = pair[0][ALPHANUMERIC];
            let ones = u128::from(pair[1][ALPHANUMERIC]) << WORD | u128::from(alphanumeric);
            let twos = ones & ones >> 1;
            let fours = twos & twos >> 2;
            let mut starts =
                (fours & fours >> 4 & fours >> 8) as u64 & !(alphanumeric << 1 | carry);
            carry = alphanumeric >> (WORD - 1);
            while starts != 0 {
                let start = number * WORD + starts.trailing_zeros() as usize;
                let end = self.run_end(start);
                if self.digits_end(start) < end && self.next_digit(start).is_some_and(|at| at < end)
                {
                    visit(start..end);
                }
                starts &= starts - 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::*;

    #[test]
    fn runs_are_those_that_a_loop_over_the_bytes_finds() {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut classes = Classes::default();
        for _ in 0..3000 {
            let mut row = Vec::new();
            for _ in 0..rng.random_range(0..8) {
                let alphabet: &[u8] =
                    [&b"09"[..], b"azAZ", b"0a", b"/:@[`{\xb0\xe1"].choose(rng).unwrap();
                let length = *[1, 2, 11, 12, 63, 64, 130].choose(rng).unwrap();
                row.extend((0..length).map(|_| alphabet.choose(rng).unwrap()));
            }
            classes.read(&row);
            let mut ids = Vec::new();
            let mut numbers = Vec::new();
            for at in 0..=row.len() {
                let (before, after) = row.split_at(at);
                let end =
                    |is_in: fn(&u8) -> bool| at + after.iter().take_while(|b| is_in(b)).count();
                let start =
                    at - before.iter().rev().take_while(|b| b.is_ascii_alphanumeric()).count();
                assert_eq!(classes.digits_end(at), end(u8::is_ascii_digit));
                assert_eq!(classes.run_end(at), end(u8::is_ascii_alphanumeric));
                assert_eq!(classes.run_start(at), start);
                let digit = after.iter().position(u8::is_ascii_digit);
                assert_eq!(classes.next_digit(at), digit.map(|digit| at + digit));
                let run = &row[at..end(u8::is_ascii_alphanumeric)];
                let is_mixed =
                    run.iter().any(u8::is_ascii_digit) && run.iter().any(u8::is_ascii_alphabetic);
                let is_number = start == at && run.len() >= 6 && run.iter().all(u8::is_ascii_digit);
                numbers.extend(is_number.then_some(at..at + run.len()));
                ids.extend(
                    (start == at && run.len() >= 12 && is_mixed).then_some(at..at + run.len()),
                );
            }
            let mut found = Vec::new();
            classes.each_id(|id| found.push(id));
            assert_eq!(found, ids);
            found.clear();
            classes.each_number(|number| found.push(number));
            assert_eq!(found, numbers);
        }
    }
}
