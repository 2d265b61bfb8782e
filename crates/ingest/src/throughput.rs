//! A tenant's recent rates, which stay steady for senders that write in bursts.
//!
//! A rate is the mean of all one-minute windows that ended in the last minute. So a sender whose
//! period divides a minute has the same rate at every moment, even if a write is a little late.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;
use treering_core::Signal;

const SLOT_SECONDS: u64 = 5;
const MINUTE_SLOTS: u64 = 60 / SLOT_SECONDS;
/// One request must not seem a high rate.
const LEAST_TIME: Duration = Duration::from_secs(10);

pub(crate) struct Throughput {
    began: Instant,
    kept_slots: u64,
    /// The number of each slot that had writes, and its records and bytes by signal.
    slots: VecDeque<(u64, [[u64; 3]; 2])>,
}

impl Throughput {
    /// Rates can be asked for up to `kept_for` ago.
    pub fn new(began: Instant, kept_for: Duration) -> Self {
        let kept_slots = kept_for.as_secs() / SLOT_SECONDS + 2 * MINUTE_SLOTS;
        Self { began, kept_slots, slots: VecDeque::new() }
    }

    pub fn add(&mut self, now: Instant, signal: Signal, [records, bytes]: [u64; 2]) {
        let slot = (now - self.began).as_secs() / SLOT_SECONDS;
        let mut counts = self.slots.pop_back_if(|own| own.0 == slot).unwrap_or_default().1;
        counts[0][signal as usize] += records;
        counts[1][signal as usize] += bytes;
        self.slots.push_back((slot, counts));
        while self.slots.pop_front_if(|own| own.0 + self.kept_slots < slot).is_some() {}
    }

    /// Records and bytes a second, by signal. A time before its first minute has that minute's.
    pub fn rates(&self, now: Instant, ago: Duration) -> [[f64; 3]; 2] {
        let age = (now - self.began).max(LEAST_TIME);
        let end = age.saturating_sub(ago).max(age.min(Duration::from_secs(60))).as_secs_f64();
        let last = end as u64 / SLOT_SECONDS;
        let weight = |slot: u64| match last.checked_sub(slot) {
            // Too little time has passed for windows that differ.
            Some(_) if last <= MINUTE_SLOTS => 1.0,
            Some(age) => (age + 1).min((2 * MINUTE_SLOTS).saturating_sub(age + 1)) as f64,
            None => 0.0,
        };
        let length = |slot| (end - (slot * SLOT_SECONDS) as f64).min(SLOT_SECONDS as f64);
        let slots = last.saturating_sub(2 * MINUTE_SLOTS)..=last;
        let seconds: f64 = slots.map(|slot| weight(slot) * length(slot)).sum();
        [0, 1].map(|unit| {
            [0, 1, 2].map(|signal| {
                let counts =
                    self.slots.iter().map(|own| weight(own.0) * own.1[unit][signal] as f64);
                counts.fold(0.0, |sum, own| sum + own) / seconds
            })
        })
    }
}
