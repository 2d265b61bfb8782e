//! Finds the small fraction that a float was computed as, such as a rate, a ratio or a mean.

/// A fraction that takes more bits saves too little over the float's own.
const MAX_BITS: u32 = 46;
/// Sums and products leave a value up to about this many steps of `f64` from its fraction.
const NEAR_STEPS: u64 = 64;
const MANTISSA_BITS: u32 = 52;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fraction {
    pub numerator: i64,
    pub denominator: i64,
    /// What to add to the bits of the quotient.
    pub steps: i64,
}

impl Fraction {
    /// The shortest convergent of the value's continued fraction, if any is short.
    pub fn of(value: f64) -> Option<Self> {
        let bits = value.abs().to_bits();
        let shift = (1023 + MANTISSA_BITS).wrapping_sub((bits >> MANTISSA_BITS) as u32);
        let mantissa = bits & ((1 << MANTISSA_BITS) - 1) | 1 << MANTISSA_BITS;
        let mut above = u128::from(mantissa);
        let mut below = 1u128.checked_shl(shift)?;
        let mut last = (1, 0);
        let mut before = (0, 1);
        let mut best = None::<Self>;
        while let Some(term) = above.checked_div(below) {
            (above, below) = (below, above - term * below);
            (before, last) = (last, (term * last.0 + before.0, term * last.1 + before.1));
            if last.0.saturating_mul(last.1).max(last.1) >> MAX_BITS > 0 {
                break;
            }
            let numerator = if value < 0.0 { -(last.0 as i64) } else { last.0 as i64 };
            let mut fraction = Self { numerator, denominator: last.1 as i64, steps: 0 };
            fraction.steps = value.to_bits().wrapping_sub(fraction.value().to_bits()) as i64;
            if fraction.bits() < best.map_or(MAX_BITS, Self::bits) {
                best = Some(fraction);
            }
            if fraction.steps.unsigned_abs() <= NEAR_STEPS {
                break;
            }
        }
        best
    }

    #[inline]
    pub fn value(self) -> f64 {
        let quotient = self.numerator as f64 / self.denominator as f64;
        f64::from_bits(quotient.to_bits().wrapping_add(self.steps as u64))
    }

    /// About how many it is stored in.
    pub fn bits(self) -> u32 {
        [self.numerator, self.denominator, self.steps].map(bits_of).iter().sum()
    }
}

#[inline]
pub fn bits_of(number: i64) -> u32 {
    u64::BITS - number.unsigned_abs().leading_zeros()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quotient_is_found_despite_rounding_and_noise_is_not() {
        let parts = |value| {
            Fraction::of(value)
                .map(|fraction| (fraction.numerator, fraction.denominator, fraction.steps))
        };
        assert_eq!(parts(0.1 + 0.2), Some((3, 10, 1)));
        assert_eq!(parts(-1_234_567.0 / 30_011.0), Some((-1_234_567, 30_011, 0)));
        for value in [std::f64::consts::SQRT_2, 1e300, 1e-300, f64::NAN, f64::INFINITY, -0.0] {
            assert_eq!(parts(value), None, "{value}");
        }
    }
}
