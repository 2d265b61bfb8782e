//! The kinds of variable, and how each is written back exactly as it was read.

use treering_core::Result;

use crate::cursor::damaged;

pub(super) const MAX_DIGITS: usize = 19;
pub(super) const MAX_CLOCK_SCALE: usize = 9;
pub(super) const UUID_BYTES: usize = 36;
pub(super) const UUID_DASHES: [usize; 4] = [8, 13, 18, 23];
const DAY_SECONDS: u64 = 86_400;

pub(super) const POWERS: [u64; MAX_DIGITS + 1] = {
    let mut powers = [1; MAX_DIGITS + 1];
    let mut i = 1;
    while i <= MAX_DIGITS {
        powers[i] = powers[i - 1] * 10;
        i += 1;
    }
    powers
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Kind {
    /// No variable: the row ends.
    End,
    /// Digits, padded with zeros to `width`, with a point before the last `scale` of them.
    Number {
        width: u8,
        scale: u8,
    },
    /// `12:34:56`, then `scale` digits after a point or comma.
    Clock {
        scale: u8,
        comma: bool,
    },
    /// `2027-01-05`.
    Date,
    Ipv4,
    Hex {
        digits: u8,
        upper: bool,
    },
    Uuid {
        upper: bool,
    },
    /// Any other run of letters and digits.
    Word,
    /// No variable: fixed text is cut after a field's name.
    Cut,
}

impl Kind {
    #[inline]
    pub fn to_bytes(self) -> [u8; 3] {
        match self {
            Self::End => [0, 0, 0],
            Self::Number { width, scale } => [1, width, scale],
            Self::Clock { scale, comma } => [2, scale, comma.into()],
            Self::Date => [3, 0, 0],
            Self::Ipv4 => [4, 0, 0],
            Self::Hex { digits, upper } => [5, digits, upper.into()],
            Self::Uuid { upper } => [6, 0, upper.into()],
            Self::Word => [7, 0, 0],
            Self::Cut => [8, 0, 0],
        }
    }

    pub fn from_bytes(bytes: [u8; 3]) -> Result<Self> {
        Ok(match bytes {
            [0, ..] => Self::End,
            [1, width @ ..20, scale @ ..19] => Self::Number { width, scale },
            [2, scale @ ..10, comma] => Self::Clock { scale, comma: comma != 0 },
            [3, ..] => Self::Date,
            [4, ..] => Self::Ipv4,
            [5, digits @ 1..=255, upper] => Self::Hex { digits, upper: upper != 0 },
            [6, _, upper] => Self::Uuid { upper: upper != 0 },
            [7, ..] => Self::Word,
            [8, ..] => Self::Cut,
            _ => return Err(damaged("a kind of variable")),
        })
    }

    /// Whether values are text, kept once in the pool that all such columns share.
    #[inline]
    pub fn is_pooled(self) -> bool {
        matches!(self, Self::Hex { .. } | Self::Uuid { .. } | Self::Word)
    }

    /// Whether some value of this kind has the byte.
    #[inline]
    pub fn may_hold(self, byte: u8) -> bool {
        match (self, byte) {
            (Self::End | Self::Cut, _) => false,
            (_, b'0'..=b'9')
            | (Self::Number { scale: 1.., .. } | Self::Ipv4, b'.')
            | (Self::Clock { .. }, b':' | b'.' | b',')
            | (Self::Date | Self::Uuid { .. }, b'-')
            | (Self::Hex { upper: false, .. } | Self::Uuid { upper: false }, b'a'..=b'f')
            | (Self::Hex { upper: true, .. } | Self::Uuid { upper: true }, b'A'..=b'F')
            | (Self::Word, b'a'..=b'z' | b'A'..=b'Z') => true,
            _ => false,
        }
    }

    /// How many hex digits each value has, and their case.
    pub fn hex_digits(self) -> Option<(usize, bool)> {
        match self {
            Self::Hex { digits, upper } => Some((digits.into(), upper)),
            Self::Uuid { upper } => Some((UUID_BYTES - UUID_DASHES.len(), upper)),
            _ => None,
        }
    }

    /// The value that a variable would have if it were the row's own time, with `dropped` of the
    /// nanosecond's digits left off.
    #[inline]
    pub fn predict(self, nanos: i64, dropped: usize) -> i64 {
        let nanos = match self {
            Self::Clock { .. } => nanos as u64 % (DAY_SECONDS * POWERS[MAX_CLOCK_SCALE]),
            _ => nanos as u64,
        };
        // A constant divisor takes no division.
        (match dropped {
            3 => nanos / POWERS[3],
            6 => nanos / POWERS[6],
            _ => nanos / POWERS[dropped],
        }) as i64
    }

    /// Appends some value of this kind, which is no longer than any other.
    #[inline]
    pub fn write_any(self, out: &mut Vec<u8>) {
        match self {
            Self::End | Self::Cut => {}
            Self::Word => out.extend_from_slice(b"0a0"),
            Self::Hex { digits, .. } => out.resize(out.len() + usize::from(digits), b'0'),
            Self::Uuid { .. } => out.extend_from_slice(b"00000000-0000-0000-0000-000000000000"),
            _ => self.write(0, out),
        }
    }

    /// Appends a value that is not pooled.
    #[inline]
    pub fn write(self, value: u64, out: &mut Vec<u8>) {
        match self {
            Self::Number { width, scale: 0 } => put_digits(value, width.into(), out),
            Self::Number { width, scale } => {
                let unit = POWERS[usize::from(scale)];
                put_digits(value / unit, width.into(), out);
                out.push(b'.');
                put_digits(value % unit, scale.into(), out);
            }
            Self::Clock { scale, comma } => {
                let unit = POWERS[usize::from(scale)];
                let seconds = value / unit;
                let h = two_digits(seconds / 3600);
                let m = two_digits(seconds / 60 % 60);
                let s = two_digits(seconds % 60);
                out.extend_from_slice(&[h[0], h[1], b':', m[0], m[1], b':', s[0], s[1]]);
                if scale > 0 {
                    out.push(if comma { b',' } else { b'.' });
                    put_digits(value % unit, scale.into(), out);
                }
            }
            Self::Date => {
                let c = two_digits(value / 1_000_000);
                let y = two_digits(value / 10_000);
                let m = two_digits(value / 100);
                let d = two_digits(value);
                out.extend_from_slice(&[
                    c[0], c[1], y[0], y[1], b'-', m[0], m[1], b'-', d[0], d[1],
                ]);
            }
            Self::Ipv4 => {
                for octet in (value as u32).to_be_bytes() {
                    put_digits(octet.into(), 0, out);
                    out.push(b'.');
                }
                out.pop();
            }
            Self::End | Self::Cut | Self::Hex { .. } | Self::Uuid { .. } | Self::Word => {}
        }
    }
}

#[inline]
fn two_digits(value: u64) -> [u8; 2] {
    let value = (value % 100) as u8;
    [b'0' + value / 10, b'0' + value % 10]
}

/// Appends the start of `chunk`. Copying it whole takes no call and no branch on the length.
#[inline(always)]
pub(super) fn put_short<const N: usize>(chunk: &[u8; N], length: usize, out: &mut Vec<u8>) {
    let end = out.len() + length;
    out.extend_from_slice(chunk);
    out.truncate(end);
}

#[inline(always)]
fn put_digits(value: u64, width: usize, out: &mut Vec<u8>) {
    if value >= POWERS[8] || width > 8 {
        return put_many_digits(value, width, out);
    }
    // Halves, quarters, then single digits, all lanes of the word at once.
    let halves = (value / 10_000) | ((value % 10_000) << 32);
    let high = ((halves * 10_486) >> 20) & 0x7f_0000_007f;
    let quarters = high | ((halves - 100 * high) << 16);
    let tens = ((quarters * 103) >> 10) & 0x000f_000f_000f_000f;
    let digits = tens | ((quarters - 10 * tens) << 8);
    let zeros = (digits.trailing_zeros() as usize / 8).min(8 - width.max(1));
    put_short(&((digits | 0x3030_3030_3030_3030) >> (8 * zeros)).to_le_bytes(), 8 - zeros, out);
}

fn put_many_digits(value: u64, width: usize, out: &mut Vec<u8>) {
    put_digits(value / POWERS[8], width.saturating_sub(8), out);
    put_digits(value % POWERS[8], 8, out);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digits_are_written_as_the_standard_library_writes_them() {
        let edges = POWERS.iter().flat_map(|&power| [power - 1, power, power + 1]);
        for value in (0..100_000).chain((0..10_000).map(|half| half * 10_001)).chain(edges) {
            for width in [0, 2, 8, 9, 19] {
                let mut out = Vec::new();
                put_digits(value, width, &mut out);
                assert_eq!(out, format!("{value:0width$}").as_bytes());
            }
        }
    }
}
