//! Random numbers addressed by key. Library generators are too slow to seed once per record.

/// A SplitMix64 sequence. [`Random::at`] derives an independent one for each key.
#[derive(Clone, Copy, Debug)]
pub struct Random(u64);

const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
const KEY_FACTOR: u64 = 0xd6e8_feb8_6659_fd93;
const MIX_FACTORS: [u64; 2] = [0xbf58_476d_1ce4_e5b9, 0x94d0_49bb_1331_11eb];

fn mix(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(MIX_FACTORS[0]);
    bits = (bits ^ (bits >> 27)).wrapping_mul(MIX_FACTORS[1]);
    bits ^ (bits >> 31)
}

fn unmix(mut bits: u64) -> u64 {
    let unshift = |bits: u64, by: u32| bits ^ (bits >> by) ^ (bits >> (2 * by));
    bits = unshift(bits, 31).wrapping_mul(const { inverse(MIX_FACTORS[1]) });
    unshift(unshift(bits, 27).wrapping_mul(const { inverse(MIX_FACTORS[0]) }), 30)
}

/// Of an odd number, modulo 2^64, by Newton's method.
const fn inverse(odd: u64) -> u64 {
    let mut guess = odd;
    while odd.wrapping_mul(guess) != 1 {
        guess = guess.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(guess)));
    }
    guess
}

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(mix(seed))
    }

    #[must_use]
    pub fn at(self, key: u64) -> Self {
        Self(mix(self.0 ^ key.wrapping_add(1).wrapping_mul(KEY_FACTOR)))
    }

    /// The sequence whose first number is this.
    pub(super) fn before_bits(bits: u64) -> Self {
        Self(unmix(bits).wrapping_sub(GOLDEN_RATIO))
    }

    /// The sequence that gives this one at `key`.
    pub(super) fn before_at(self, key: u64) -> Self {
        Self(unmix(self.0) ^ key.wrapping_add(1).wrapping_mul(KEY_FACTOR))
    }

    /// The key at which this sequence gives another.
    pub(super) fn key_of(self, derived: Self) -> u64 {
        (unmix(derived.0) ^ self.0).wrapping_mul(const { inverse(KEY_FACTOR) }).wrapping_sub(1)
    }

    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(GOLDEN_RATIO);
        mix(self.0)
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.bits()) * u128::from(bound)) >> 64) as u64
    }

    /// Uniform in `[0, 1)`.
    pub fn unit(&mut self) -> f64 {
        (self.bits() >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.unit() < probability
    }

    /// Close to a standard normal, and never beyond 3.5.
    fn normal(&mut self) -> f64 {
        let bits = self.bits();
        let sum: u64 = (0..4).map(|part| (bits >> (16 * part)) & 0xffff).sum();
        (sum as f64 / 65536.0 - 2.0) * 3f64.sqrt()
    }

    /// Log-normal with a median of 1.
    pub fn spread(&mut self, sigma: f64) -> f64 {
        (self.normal() * sigma).exp()
    }

    /// Below `bound`, with a probability that falls as `1 / (value + 1)`.
    pub fn skewed(&mut self, bound: u64) -> u64 {
        (((bound + 1) as f64).powf(self.unit()) as u64).clamp(1, bound) - 1
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize]
    }

    /// Favours the first choices.
    pub fn pick_skewed<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.skewed(choices.len() as u64) as usize]
    }

    /// How many of `tosses` fair coins show heads.
    pub fn heads(&mut self, tosses: u64) -> u64 {
        if tosses < 64 {
            return u64::from((self.bits() & ((1 << tosses) - 1)).count_ones());
        }
        let half = tosses as f64 / 2.0;
        (half + self.normal() * (half / 2.0).sqrt() + 0.5) as u64
    }
}
