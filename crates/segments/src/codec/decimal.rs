//! Turns floats into integers by a decimal scale, as they were in the text that a scraper parsed.

const POWERS_OF_TEN: [f64; 19] = [
    1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16,
    1e17, 1e18,
];
/// In place of a number of digits: the integers are the floats' bits.
pub const BITS: usize = POWERS_OF_TEN.len();
/// A value this many steps of `f64` from a decimal counts as that decimal.
const NEAR_STEPS: u64 = 64;
/// Below this, decimals lie far enough apart for `NEAR_STEPS` to mean something.
const MAX_NEAR_INTEGER: u64 = 1 << 42;
const MAX_INTEGER: u64 = 1 << 53;

/// Adding this to a smaller number leaves the nearest integer in the low bits of the sum, which
/// the compiler can do for several numbers at once, unlike a cast.
const ROUNDER: f64 = (3u64 << 51) as f64;

/// Fills `integers`, and says whether they are exactly the values.
#[inline]
fn whole(values: &[f64], integers: &mut Vec<i64>) -> bool {
    let integer = |value: f64| (value + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits()) as i64;
    let is_exact = |value: f64| {
        (((value + ROUNDER) - ROUNDER).to_bits() == value.to_bits()) & (value.abs() < ROUNDER / 3.0)
    };
    integers.clear();
    integers.extend(values.iter().map(|&value| integer(value)));
    values.iter().fold(true, |all, &value| all & is_exact(value))
}

#[inline]
fn unscale(integer: i64, digits: usize) -> f64 {
    integer as f64 / POWERS_OF_TEN[digits]
}

#[inline]
pub fn correction(value: f64, integer: i64, digits: usize) -> i64 {
    value.to_bits().wrapping_sub(unscale(integer, digits).to_bits()) as i64
}

/// The integer of a value that has so many decimal digits, and whether it is exact.
#[inline]
fn scale(value: f64, digits: usize) -> Option<(i64, bool)> {
    let integer = (value * POWERS_OF_TEN[digits] + 0.5f64.copysign(value)) as i64;
    let steps = correction(value, integer, digits).unsigned_abs();
    let size = integer.unsigned_abs();
    let fits =
        (steps == 0 && size < MAX_INTEGER) || (steps <= NEAR_STEPS && size < MAX_NEAR_INTEGER);
    fits.then_some((integer, steps == 0))
}

/// Fills `integers`, and returns the number of digits and whether all values are exact.
pub fn to_integers(values: &[f64], integers: &mut Vec<i64>) -> (usize, bool) {
    if whole(values, integers) {
        return (0, true);
    }
    integers.clear();
    if values.iter().all(|&value| (value as i64 as f64).to_bits() == value.to_bits()) {
        integers.extend(values.iter().map(|&value| value as i64));
        return (0, true);
    }
    let mut digits = 0;
    let mut exact = true;
    let mut misfits = 0;
    while let Some(&value) = values.get(integers.len()) {
        if let Some((integer, is_exact)) = scale(value, digits) {
            integers.push(integer);
            exact &= is_exact;
        } else if let Some(more) = (digits + 1..BITS).find(|&more| scale(value, more).is_some()) {
            digits = more;
            exact = true;
            misfits = 0;
            integers.clear();
        } else if misfits <= integers.len() / 8 && values.len() > 1 {
            integers.push(integers.last().copied().unwrap_or(0));
            exact = false;
            misfits += 1;
        } else {
            integers.clear();
            integers.extend(values.iter().map(|value| value.to_bits() as i64));
            return (BITS, true);
        }
    }
    (digits, exact)
}

/// Like [`to_integers`], but always exact: it takes the floats' bits where decimals will not do.
#[inline]
pub fn to_exact_integers(values: &[f64], integers: &mut Vec<i64>) -> usize {
    if whole(values, integers) {
        return 0;
    }
    // One value that is no decimal is enough, and usually all are alike.
    let is_decimal =
        |value| (0..BITS).any(|digits| scale(value, digits).is_some_and(|scaled| scaled.1));
    if is_decimal(values[values.len() - 1])
        && let (digits, true) = to_integers(values, integers)
    {
        return digits;
    }
    integers.clear();
    integers.extend(values.iter().map(|value| value.to_bits() as i64));
    BITS
}

#[inline(always)]
pub fn append_floats(integers: impl Iterator<Item = i64>, digits: usize, out: &mut Vec<f64>) {
    match digits {
        0 => out.extend(integers.map(|integer| integer as f64)),
        1..BITS => out.extend(integers.map(|integer| unscale(integer, digits))),
        _ => out.extend(integers.map(|bits| f64::from_bits(bits as u64))),
    }
}
