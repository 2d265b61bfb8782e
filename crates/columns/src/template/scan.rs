//! Finds the variables in a row. Each has a digit, so fixed text is skipped without being read.
//!
//! Searches rely on three rules:
//! 1. A run of letters is never split between fixed text and a variable.
//! 2. A run of letters and digits in which a letter lies between two digits is all in one pooled
//!    variable, except that a date ends before a `T`.
//! 3. A run of digits is all in one variable.

use super::variable::{Kind, MAX_CLOCK_SCALE, MAX_DIGITS, POWERS, UUID_BYTES, UUID_DASHES};
use crate::classes::Classes;

const MIN_HEX_DIGITS: usize = 8;
/// A shorter run of hex digits is more likely a number and its unit.
const MIN_HEX_WORD: usize = 4;
const MAX_UNIT_LETTERS: usize = 3;

const DIGIT: u8 = 1;
const LOWER_HEX: u8 = 2;
const UPPER_HEX: u8 = 4;
const OTHER_LETTER: u8 = 8;

static CLASSES: [u8; 256] = {
    let mut classes = [0; 256];
    let mut byte = 0;
    while byte < 256 {
        classes[byte] = match byte as u8 {
            b'0'..=b'9' => DIGIT,
            b'a'..=b'f' => LOWER_HEX,
            b'A'..=b'F' => UPPER_HEX,
            b'g'..=b'z' | b'G'..=b'Z' => OTHER_LETTER,
            _ => 0,
        };
        byte += 1;
    }
    classes
};

#[derive(Clone, Copy, Debug)]
pub(super) struct Variable {
    pub start: usize,
    pub end: usize,
    pub kind: Kind,
    /// Zero for a pooled kind.
    pub value: u64,
}

/// The first variable that starts at or after `from`. `runs` has read the row.
#[inline(always)]
pub(super) fn next_variable(row: &[u8], runs: &Classes, from: usize) -> Option<Variable> {
    let digit = runs.next_digit(from)?;
    let start = runs.run_start(digit).max(from);
    let end = runs.run_end(digit);
    let length = end - start;
    let digits_end = runs.digits_end(digit);
    let classes = match length == digits_end - digit {
        true => 0,
        false => classes_of(&row[start..end]),
    };
    let hex =
        classes & OTHER_LETTER == 0 && classes & (LOWER_HEX | UPPER_HEX) != LOWER_HEX | UPPER_HEX;
    let pooled = |end, kind| Some(Variable { start, end, kind, value: 0 });
    if length == UUID_DASHES[0]
        && hex
        && let Some(upper) = uuid_case(&row[start..])
    {
        return pooled(start + UUID_BYTES, Kind::Uuid { upper });
    }
    // Asked first, since where an id has its first digit is a matter of chance.
    let is_hex_word = hex && classes != 0 && length >= MIN_HEX_WORD;
    if !is_hex_word && digits_end - digit <= MAX_DIGITS {
        let has_unit = || {
            start == digit
                && end - digits_end <= MAX_UNIT_LETTERS
                && !row[digits_end..end].iter().any(u8::is_ascii_digit)
        };
        if digits_end == end || has_unit() {
            let value = digits(row, digit).1;
            let date = (classes == 0 && length == 4).then(|| date(row, digit, value)).flatten();
            return date.or_else(|| Some(numeric(row, digit, digits_end, value)));
        }
    }
    match u8::try_from(length) {
        Ok(digits) if hex && length >= MIN_HEX_DIGITS => {
            pooled(end, Kind::Hex { digits, upper: classes & UPPER_HEX != 0 })
        }
        _ => pooled(end, Kind::Word),
    }
}

/// Where fixed text may be cut: after each `=` or `:` that has a letter somewhere after it.
pub(super) fn cuts(text: &[u8]) -> impl Iterator<Item = usize> {
    let last_letter = text.iter().rposition(u8::is_ascii_alphabetic).unwrap_or(0);
    memchr::memchr2_iter(b'=', b':', &text[..last_letter]).map(|at| at + 1)
}

/// Whether text that starts and ends outside ASCII lies in one piece, wherever it occurs.
pub(crate) fn is_always_one_piece(text: &[u8]) -> bool {
    !text.iter().any(|byte| byte.is_ascii_digit() || b"=:".contains(byte))
}

#[inline(always)]
fn class(row: &[u8], at: usize) -> u8 {
    row.get(at).map_or(0, |&byte| CLASSES[usize::from(byte)])
}

/// The classes of the letters in a run.
#[inline(always)]
fn classes_of(run: &[u8]) -> u8 {
    let of_byte = |&byte: &u8| CLASSES[usize::from(byte)];
    let of_eight = |bytes: &[u8; 8]| bytes.iter().map(of_byte).fold(0, |all, class| all | class);
    let classes = match run.last_chunk() {
        Some(last) => run.as_chunks().0.iter().map(of_eight).fold(of_eight(last), |a, b| a | b),
        None => run.iter().map(of_byte).fold(0, |all, class| all | class),
    };
    classes & !DIGIT
}

/// Where the digits at `at` end, and their value if they are few enough.
#[inline(always)]
fn digits(row: &[u8], mut at: usize) -> (usize, u64) {
    const ONES: u64 = u64::MAX / 255;
    let mut value = 0u64;
    while let Some(chunk) = row.get(at..).and_then(<[u8]>::first_chunk) {
        // Digits become 0 to 9, the only bytes whose top bit stays clear.
        let word = u64::from_le_bytes(*chunk) ^ (ONES * u64::from(b'0'));
        let others = (((word & (ONES * 0x7f)) + ONES * 0x76) | word) & (ONES * 0x80);
        let length = others.trailing_zeros() as usize / 8;
        // Pairs, then fours, then all eight, with no branch on the length.
        let word = word << (4 * (8 - length)) << (4 * (8 - length));
        let pairs = (word.wrapping_mul(2561) >> 8) & 0x00ff_00ff_00ff_00ff;
        let fours = (pairs.wrapping_mul(6_553_601) >> 16) & 0x0000_ffff_0000_ffff;
        let eights = fours.wrapping_mul(42_949_672_960_001) >> 32;
        at += length;
        value = value.wrapping_mul(POWERS[length]).wrapping_add(eights);
        if length < 8 {
            return (at, value);
        }
    }
    while let Some(digit @ ..10) = row.get(at).map(|byte| byte.wrapping_sub(b'0')) {
        value = value.wrapping_mul(10).wrapping_add(digit.into());
        at += 1;
    }
    (at, value)
}

/// The end and value of the digits after `separator`, if that is the byte at `at`.
#[inline(always)]
fn group(row: &[u8], at: usize, separator: u8) -> Option<(usize, u64)> {
    if row.get(at) != Some(&separator) {
        return None;
    }
    Some(digits(row, at + 1)).filter(|&(end, _)| end > at + 1)
}

/// Whether a variable may end at `at` without splitting a run that rule 2 keeps whole.
#[inline]
fn ends_cleanly(row: &[u8], mut at: usize) -> bool {
    while class(row, at) > DIGIT {
        at += 1;
    }
    class(row, at) == 0
}

fn uuid_case(text: &[u8]) -> Option<bool> {
    let id = text.first_chunk::<UUID_BYTES>()?;
    if UUID_DASHES.iter().any(|&at| id[at] != b'-') || class(text, UUID_BYTES) != 0 {
        return None;
    }
    let mut classes = 0;
    let mut others = 0;
    for class in id.iter().map(|&byte| CLASSES[usize::from(byte)]) {
        classes |= class;
        others += usize::from(class == 0);
    }
    let upper = classes & UPPER_HEX != 0;
    let allowed = DIGIT | if upper { UPPER_HEX } else { LOWER_HEX };
    (others == UUID_DASHES.len() && classes & !allowed == 0).then_some(upper)
}

#[inline]
fn date(row: &[u8], start: usize, year: u64) -> Option<Variable> {
    let (_, month) = group(row, start + 4, b'-').filter(|&(end, _)| end == start + 7)?;
    let (end, day) = group(row, start + 7, b'-').filter(|&(end, _)| end == start + 10)?;
    let value = year * 10_000 + month * 100 + day;
    (class(row, end) == 0 || row[end] == b'T').then_some(Variable {
        start,
        end,
        kind: Kind::Date,
        value,
    })
}

/// The longest typed variable that begins with the digits from `start` to `end`.
#[inline]
fn numeric(row: &[u8], start: usize, end: usize, value: u64) -> Variable {
    let length = end - start;
    let width = if row[start] == b'0' && length > 1 { length as u8 } else { 0 };
    if length == 2
        && let Some(clock) = clock(row, start, value)
    {
        return clock;
    }
    if let Some((fraction_end, fraction)) = group(row, end, b'.') {
        if row.get(fraction_end) == Some(&b'.')
            && let Some(address) = ipv4(row, start)
        {
            return address;
        }
        let scale = fraction_end - end - 1;
        if length + scale <= MAX_DIGITS && ends_cleanly(row, fraction_end) {
            let kind = Kind::Number { width, scale: scale as u8 };
            return Variable {
                start,
                end: fraction_end,
                kind,
                value: value * POWERS[scale] + fraction,
            };
        }
    }
    Variable { start, end, kind: Kind::Number { width, scale: 0 }, value }
}

#[inline]
fn clock(row: &[u8], start: usize, hours: u64) -> Option<Variable> {
    let field = |at| group(row, at, b':').filter(|&(end, value)| end == at + 3 && value < 60);
    let minutes = field(start + 2)?.1;
    let (mut end, seconds) = field(start + 5)?;
    let mut value = hours * 3600 + minutes * 60 + seconds;
    let mut kind = Kind::Clock { scale: 0, comma: false };
    let comma = row.get(end) == Some(&b',');
    if let Some((fraction_end, fraction)) = group(row, end, if comma { b',' } else { b'.' })
        && let scale @ ..=MAX_CLOCK_SCALE = fraction_end - end - 1
    {
        kind = Kind::Clock { scale: scale as u8, comma };
        end = fraction_end;
        value = value * POWERS[scale] + fraction;
    }
    ends_cleanly(row, end).then_some(Variable { start, end, kind, value })
}

fn ipv4(row: &[u8], start: usize) -> Option<Variable> {
    let mut at = start;
    let mut value = 0;
    for index in 0..4 {
        let (end, octet) = digits(row, at);
        let canonical = end == at + 1 || (at + 2..=at + 3).contains(&end) && row[at] != b'0';
        if !canonical || octet > 255 || index < 3 && row.get(end) != Some(&b'.') {
            return None;
        }
        at = end + 1;
        value = value << 8 | octet;
    }
    ends_cleanly(row, at - 1).then_some(Variable { start, end: at - 1, kind: Kind::Ipv4, value })
}
