//! A sample of recent keys, weighted by bytes, from which a new epoch's boundaries are drawn.

use std::time::Duration;

use treering_core::Key;
use treering_map::message::Sample;

const CAPACITY: usize = 8192;
/// A sample covers the last one to two of these.
const WINDOW: Duration = Duration::from_secs(30);

/// One key for every `stride_bytes`, which doubles whenever the window fills.
struct Window {
    opened_at: Duration,
    keys: Vec<Key>,
    stride_bytes: u64,
}

impl Window {
    fn new(opened_at: Duration) -> Self {
        Self { opened_at, keys: Vec::new(), stride_bytes: 16 }
    }
}

pub(super) struct Sampler {
    previous: Window,
    current: Window,
    /// The state of a cheap generator. A fixed stride would keep step with repeating requests.
    dice: u64,
}

impl Sampler {
    pub fn new(now: Duration, seed: u64) -> Self {
        Self { previous: Window::new(now), current: Window::new(now), dice: seed }
    }

    /// Takes in a part of `bytes` whose `rows` keys are given by `key`.
    pub fn add(&mut self, now: Duration, bytes: u64, rows: usize, key: impl Fn(usize) -> Key) {
        if now >= self.current.opened_at + WINDOW {
            self.previous = std::mem::replace(&mut self.current, Window::new(now));
        }
        while self.current.keys.len() as u64 + bytes / self.current.stride_bytes >= CAPACITY as u64
        {
            let mut keys = std::mem::take(&mut self.current.keys);
            keys.retain(|_| self.roll(2) == 0);
            self.current.keys = keys;
            self.current.stride_bytes *= 2;
        }
        let stride = self.current.stride_bytes;
        for _ in 0..(bytes + self.roll(stride)) / stride {
            let row = self.roll(rows as u64) as usize;
            self.current.keys.push(key(row));
        }
    }

    /// At most `limit` keys, with weights in proportion to bytes a second.
    pub fn sample(&self, now: Duration, limit: usize) -> Vec<Sample> {
        let seconds = now.saturating_sub(self.previous.opened_at).as_secs().max(1);
        let windows = [&self.previous, &self.current];
        let kept: usize = windows.iter().map(|window| window.keys.len()).sum();
        let step = kept.div_ceil(limit.max(1)).max(1);
        let weighted = windows.into_iter().flat_map(|window| {
            let weight = (window.stride_bytes * step as u64 * 1000).div_ceil(seconds);
            window.keys.iter().map(move |&key| Sample { key, weight })
        });
        let mut samples: Vec<_> = weighted.collect();
        samples.sort_unstable();
        samples.into_iter().step_by(step).collect()
    }

    /// A number below `bound`.
    fn roll(&mut self, bound: u64) -> u64 {
        self.dice = self.dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        ((u128::from(self.dice) * u128::from(bound)) >> 64) as u64
    }
}
