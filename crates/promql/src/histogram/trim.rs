//! The `</` and `>/` operators, which keep the observations on one side of a bound.

use super::{Bucket, Histogram};

#[derive(Clone, Copy)]
struct Cut {
    bound: f64,
    keeps_below: bool,
}

impl Histogram {
    /// If anything is cut off, the sum is estimated anew from the middles of the buckets.
    #[must_use]
    pub fn trim(&self, bound: f64, keeps_below: bool) -> Self {
        let cut = Cut { bound, keeps_below };
        let mut count = 0.0;
        let mut sum = 0.0;
        let mut changed = false;
        let mut keep = |bucket: Bucket, linear: bool| {
            if bucket.count == 0.0 {
                return 0.0;
            }
            let (kept, middle) = cut.apply(bucket, linear);
            count += kept;
            sum += kept * middle;
            changed |= kept != bucket.count;
            kept
        };
        let mut trimmed = self.clone();
        for entry in &mut trimmed.positive {
            entry.1 = keep(self.positive_bucket(*entry), self.is_custom());
        }
        for entry in &mut trimmed.negative {
            entry.1 = keep(self.negative_bucket(*entry), self.is_custom());
        }
        let in_use = |side: &[(i32, f64)]| side.iter().any(|entry| entry.1 != 0.0);
        let zero = match (in_use(&self.negative), in_use(&self.positive)) {
            (true, false) => Bucket { upper: 0.0, ..self.zero_bucket() },
            (false, true) => Bucket { lower: 0.0, ..self.zero_bucket() },
            _ => self.zero_bucket(),
        };
        // A zero bucket without width lies at its bounds, and goes with the upper side.
        let is_below = keeps_below && bound <= zero.lower;
        trimmed.zero_count =
            keep(if is_below { Bucket { upper: f64::MAX, ..zero } } else { zero }, true);
        if changed { Self { count, sum, ..trimmed.compact() } } else { trimmed }
    }
}

impl Cut {
    /// How many of a bucket's observations stay, and their likely mean.
    fn apply(self, bucket: Bucket, linear: bool) -> (f64, f64) {
        let Bucket { lower, upper, count } = bucket;
        let (whole, some) = match self.keeps_below {
            true => (upper <= self.bound, lower < self.bound),
            false => (lower >= self.bound, upper > self.bound),
        };
        if whole {
            return (count, middle(lower, upper, linear));
        } else if !some {
            return (0.0, 0.0);
        }
        let bucket = match (lower, upper) {
            // The lowest custom bucket is taken to start at zero, if that lies in it.
            (f64::NEG_INFINITY, f64::MIN_POSITIVE..=f64::MAX) if self.bound >= 0.0 => {
                Bucket { lower: 0.0, ..bucket }
            }
            // What lies in any other unbounded bucket is taken to be at its far end.
            (f64::NEG_INFINITY, ..=0.0) if self.keeps_below => return (count, self.bound),
            (f64::MIN.., f64::INFINITY) if !self.keeps_below => return (count, self.bound),
            (f64::NEG_INFINITY, _) | (_, f64::INFINITY) => return (0.0, 0.0),
            _ => bucket,
        };
        let below = count * bucket.share_below(self.bound, linear);
        match self.keeps_below {
            true => (below, middle(bucket.lower, self.bound, linear)),
            false => (count - below, middle(self.bound, upper, linear)),
        }
    }
}

fn middle(lower: f64, upper: f64, linear: bool) -> f64 {
    match (lower.is_infinite(), upper.is_infinite()) {
        (true, true) => 0.0,
        (true, false) => upper.min(upper / 2.0),
        (false, true) => lower,
        (false, false) if linear => (lower + upper) / 2.0,
        (false, false) => (lower * upper).abs().sqrt().copysign(upper),
    }
}
