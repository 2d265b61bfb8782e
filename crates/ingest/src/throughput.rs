//! A tenant's recent rates at one gateway, which stay steady for senders that write in bursts.
//!
//! A rate is the mean of all one-minute windows that ended in the last minute. So a sender whose
//! period divides a minute has the same rate at every moment, even if a write is a little late.
//!
//! The caller says how far back to count, and gives all gateways the same length. Time before a
//! gateway started or heard of the tenant counts as idle, so the gateways' rates add up to the cluster's.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;
use treering_core::Signal;

const SLOT_SECONDS: f64 = 5.0;
const MINUTE_SLOTS: i64 = 12;
/// One request must not seem a high rate.
const LEAST_SECONDS: f64 = 10.0;

/// Records and bytes, each by signal.
#[derive(Clone, Copy, Default)]
pub(crate) struct Amounts {
    pub records: [f64; 3],
    pub bytes: [f64; 3],
}

struct Slot {
    /// Counted from `Throughput::began`.
    number: i64,
    amounts: Amounts,
}

pub(crate) struct Throughput {
    began: Instant,
    kept_slots: i64,
    /// Only those that had writes.
    slots: VecDeque<Slot>,
}

fn slot_at(seconds: f64) -> i64 {
    (seconds / SLOT_SECONDS).floor() as i64
}

impl Throughput {
    /// Rates can be asked for up to `kept_for` ago.
    pub fn new(began: Instant, kept_for: Duration) -> Self {
        let kept_slots = slot_at(kept_for.as_secs_f64()) + 2 * MINUTE_SLOTS;
        Self { began, kept_slots, slots: VecDeque::new() }
    }

    pub fn add(&mut self, now: Instant, signal: Signal, [records, bytes]: [u64; 2]) {
        let number = slot_at((now - self.began).as_secs_f64());
        let present = self.slots.pop_back_if(|slot| slot.number == number);
        let mut amounts = present.map(|slot| slot.amounts).unwrap_or_default();
        amounts.records[signal as usize] += records as f64;
        amounts.bytes[signal as usize] += bytes as f64;
        self.slots.push_back(Slot { number, amounts });
        while self.slots.pop_front_if(|slot| slot.number + self.kept_slots < number).is_some() {}
    }

    /// The amounts a second `ago`, from the writes of the last `counted`. A time before the first
    /// minute of those has that minute's rates.
    pub fn rates(&self, now: Instant, counted: Duration, ago: Duration) -> Amounts {
        let now = (now - self.began).as_secs_f64();
        let first = slot_at(now - counted.as_secs_f64() + SLOT_SECONDS / 2.0).min(slot_at(now));
        let start = first as f64 * SLOT_SECONDS;
        let now = now.max(start + LEAST_SECONDS);
        let end = (now - ago.as_secs_f64()).max(now.min(start + 60.0));
        let last = slot_at(end);
        let weight = |number: i64| match last - number {
            _ if !(first..=last).contains(&number) => 0.0,
            // Too little time has passed for windows that differ.
            _ if last - first <= MINUTE_SLOTS => 1.0,
            age => (age + 1).min(2 * MINUTE_SLOTS - (age + 1)).max(0) as f64,
        };
        let length = |number: i64| (now - number as f64 * SLOT_SECONDS).min(SLOT_SECONDS);
        let numbers = last - 2 * MINUTE_SLOTS..=last;
        let seconds: f64 = numbers.map(|number| weight(number) * length(number)).sum();
        let mut rates = Amounts::default();
        for Slot { number, amounts } in &self.slots {
            for signal in 0..3 {
                rates.records[signal] += weight(*number) * amounts.records[signal] / seconds;
                rates.bytes[signal] += weight(*number) * amounts.bytes[signal] / seconds;
            }
        }
        rates
    }
}
