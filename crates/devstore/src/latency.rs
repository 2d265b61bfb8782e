//! How a healthy store behaves: a uniform delay, or a profile like S3's. `journal/local-store.md` has the reasons.

use std::collections::HashMap;
use std::f64::consts::TAU;
use std::str::FromStr;
use std::time::{Duration, Instant};

use rand::Rng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use crate::faults::{Call, Delay, Operation};

/// Each is a median and a 99th percentile in milliseconds, up to the first byte of the reply.
const S3_READ: (f64, f64) = (63.0, 85.0);
const S3_WRITE: (f64, f64) = (100.0, 195.0);
const S3_NOT_MODIFIED: (f64, f64) = (10.0, 20.0);
/// The share of requests that are slow, and the range of seconds that those take.
const S3_TAIL: (f64, std::ops::Range<f64>) = (0.001, 1.0..3.0);
const S3_BYTES_PER_SECOND: f64 = 90e6;
const S3_READS_PER_SECOND: u32 = 5500;
const S3_WRITES_PER_SECOND: u32 = 3500;
/// The 99th percentile of a normal distribution lies this many deviations above its median.
const DEVIATIONS_TO_P99: f64 = 2.326;

/// The value of `--latency`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Latency {
    Uniform(Delay),
    /// Each folder has rate caps of its own, as in a bucket that S3 has partitioned.
    S3,
    /// The whole bucket shares one prefix's rate caps, as a new one does.
    S3Cold,
}

impl Default for Latency {
    fn default() -> Self {
        Self::Uniform(Delay::default())
    }
}

impl FromStr for Latency {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "s3" => Ok(Self::S3),
            "s3-cold" => Ok(Self::S3Cold),
            _ => text.parse().map(Self::Uniform).map_err(|why| why + ", nor s3 or s3-cold"),
        }
    }
}

impl TryFrom<String> for Latency {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Latency> for String {
    fn from(latency: Latency) -> Self {
        match latency {
            Latency::Uniform(delay) => delay.to_string(),
            Latency::S3 => "s3".into(),
            Latency::S3Cold => "s3-cold".into(),
        }
    }
}

impl Latency {
    pub(crate) fn bounds_ms(self) -> (f64, f64) {
        match self {
            Self::Uniform(delay) => delay.bounds_ms(),
            Self::S3 | Self::S3Cold => (0.0, S3_TAIL.1.end * 1000.0),
        }
    }

    /// Returns how long a request takes, and how long if its answer is 304 Not Modified.
    pub(crate) fn draw(self, operation: Operation, random: &mut SmallRng) -> [Duration; 2] {
        if let Self::Uniform(delay) = self {
            return [delay.draw(random); 2];
        }
        if random.random_bool(S3_TAIL.0) {
            return [Duration::from_secs_f64(random.random_range(S3_TAIL.1)); 2];
        }
        let usual = match operation {
            Operation::Get | Operation::Head => S3_READ,
            Operation::Put | Operation::List | Operation::Delete => S3_WRITE,
        };
        // Times are log-normal. This is the Box-Muller transform.
        let radius = (-2.0 * (1.0 - random.random::<f64>()).ln()).sqrt();
        let deviations = radius * (TAU * random.random::<f64>()).cos();
        [usual, S3_NOT_MODIFIED].map(|(median, p99)| {
            let millis = median * (p99 / median).powf(deviations / DEVIATIONS_TO_P99);
            Duration::from_secs_f64(millis / 1000.0)
        })
    }

    /// Returns how long one connection takes to move so many bytes.
    pub(crate) fn transfer_time(self, bytes: u64) -> Duration {
        match self {
            Self::Uniform(_) => Duration::ZERO,
            Self::S3 | Self::S3Cold => Duration::from_secs_f64(bytes as f64 / S3_BYTES_PER_SECOND),
        }
    }
}

/// A token bucket that holds a second's requests, and starts full.
#[derive(Clone, Copy)]
pub struct Allowance {
    left: f64,
    counted: Instant,
}

impl Allowance {
    pub fn full(now: Instant) -> Self {
        Self { left: f64::INFINITY, counted: now }
    }

    pub fn admits(&mut self, per_second: u32, now: Instant) -> bool {
        let rate = f64::from(per_second);
        let left = (self.left + (now - self.counted).as_secs_f64() * rate).min(rate);
        *self = Self { left: if left >= 1.0 { left - 1.0 } else { left }, counted: now };
        left >= 1.0
    }
}

/// The allowances of the prefixes that have had a request lately, by prefix and rate.
#[derive(Default)]
pub struct RateCaps {
    allowances: HashMap<(String, u32), Allowance>,
    prune_at: usize,
}

impl RateCaps {
    pub fn admit(&mut self, latency: Latency, call: &Call, now: Instant) -> bool {
        let prefix = match latency {
            Latency::Uniform(_) => return true,
            Latency::S3 => call.first_key().rsplit_once('/').map_or("", |(folder, _)| folder),
            Latency::S3Cold => "",
        };
        let rate = match call.operation {
            Operation::Get | Operation::Head | Operation::List => S3_READS_PER_SECOND,
            Operation::Put | Operation::Delete => S3_WRITES_PER_SECOND,
        };
        if self.allowances.len() > self.prune_at {
            self.allowances.retain(|_, allowance| now - allowance.counted < Duration::from_secs(1));
            self.prune_at = 2 * self.allowances.len();
        }
        let allowance = self.allowances.entry((prefix.into(), rate));
        allowance.or_insert(Allowance::full(now)).admits(rate, now)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn the_s3_profile_draws_the_stated_percentiles_and_tail() {
        let mut random = SmallRng::seed_from_u64(1);
        for (operation, answer, stated) in [
            (Operation::Get, 0, [63.0, 85.0]),
            (Operation::Put, 0, [100.0, 195.0]),
            (Operation::Get, 1, [10.0, 20.0]),
        ] {
            let draw = |_| Latency::S3.draw(operation, &mut random)[answer].as_secs_f64() * 1000.0;
            let mut millis = Vec::from_iter((0..200_000).map(draw));
            millis.sort_by(f64::total_cmp);
            for (drawn, stated) in [millis[100_000], millis[198_000]].into_iter().zip(stated) {
                assert!((drawn / stated - 1.0).abs() < 0.025, "{operation:?}: {drawn}");
            }
            let tail = millis.iter().filter(|&&latency| latency >= 1000.0).count();
            assert!((150..250).contains(&tail) && millis[199_999] < 3000.0, "{tail}");
        }
    }

    #[test]
    fn a_prefix_takes_its_rate_of_reads_and_of_writes_whatever_others_get() {
        for (latency, prefixes) in [(Latency::S3, 2), (Latency::S3Cold, 1)] {
            let mut caps = RateCaps::default();
            let began = Instant::now();
            let mut admitted = [0; 2];
            // Each of two folders is offered 10,000 reads and 10,000 writes a second, for 3 s.
            for step in 0..=30_000 {
                let now = began + Duration::from_micros(100 * step);
                for (index, operation) in [Operation::Get, Operation::Put].into_iter().enumerate() {
                    for key in [format!("a/b/{step}"), format!("a/c/{step}")] {
                        let call = Call { key_id: String::new(), operation, key };
                        admitted[index] += u32::from(caps.admit(latency, &call, now));
                    }
                }
            }
            // The first second's worth is there from the start.
            for (admitted, rate) in admitted.into_iter().zip([5500, 3500]) {
                assert!(admitted.abs_diff(prefixes * 4 * rate) <= 2, "{latency:?}: {admitted}");
            }
        }
    }
}
