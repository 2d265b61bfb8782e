//! Decides when free pages go back to the kernel: when memory is short, or when the node has long
//! needed much less than it holds. A steady load reuses its pages, and takes no faults.

use std::time::Duration;

/// Longer than the flush interval, so that a table that fills and empties is seen at its fullest.
const WINDOW: Duration = Duration::from_secs(130);
const PARTS: usize = 13;
const LEAST_WORTHWHILE_BYTES: u64 = 64 << 20;
/// While memory is short, pages go back at most this often, and at least that often.
const SHORTEST_GAP: Duration = Duration::from_millis(100);
const LONGEST_GAP: Duration = Duration::from_secs(5);

pub struct Slack {
    limit_bytes: u64,
    /// So many free pages are wanted, unless memory is short.
    reserve_bytes: u64,
    /// The most that was allocated in each part of the window, and the number of the latest part.
    peaks: [u64; PARTS],
    part: usize,
    /// The highest of the window's peaks since pages last went back.
    highest_peak_bytes: u64,
    /// The least that resident memory has been above what is allocated, since pages last went
    /// back: code, stacks, maps and partly used pages, which giving back cannot free.
    overhead_bytes: i64,
    gave_back_at: Duration,
}

impl Slack {
    pub fn new(limit_bytes: u64, reserve_bytes: u64) -> Self {
        Self {
            limit_bytes,
            reserve_bytes,
            peaks: [0; PARTS],
            part: 0,
            highest_peak_bytes: 0,
            overhead_bytes: i64::MAX,
            gave_back_at: Duration::ZERO,
        }
    }

    /// About what would be resident with `live` bytes allocated and no free pages.
    pub fn needed(&self, live: u64) -> u64 {
        live.saturating_add(self.overhead_bytes.max(0) as u64)
    }

    /// Takes a measurement. The caller must act on a yes.
    pub fn should_give_back(
        &mut self,
        now: Duration,
        resident: u64,
        live: u64,
        is_short: bool,
    ) -> bool {
        while self.part < now.div_duration_f64(WINDOW / PARTS as u32) as usize {
            self.part += 1;
            self.peaks[self.part % PARTS] = 0;
        }
        self.peaks[self.part % PARTS] = live.max(self.peaks[self.part % PARTS]);
        let over = resident as i64 - live as i64;
        self.overhead_bytes = self.overhead_bytes.min(over);

        let peak = self.peaks.into_iter().fold(0, u64::max);
        self.highest_peak_bytes = self.highest_peak_bytes.max(peak);
        let gap = now - self.gave_back_at;
        let is_due = if is_short {
            let free = resident.saturating_sub(self.needed(live));
            gap > LONGEST_GAP || gap > SHORTEST_GAP && free > self.limit_bytes / 32
        } else {
            let surplus = resident.saturating_sub(self.needed(peak) + self.reserve_bytes);
            // Blocks of mixed sizes never fit together exactly, so even a steady load has a surplus.
            // It would touch those pages again at once: `journal/pages-of-a-steady-load.md`.
            let unneeded = surplus.min(self.highest_peak_bytes - peak);
            gap > WINDOW / 4
                && unneeded > LEAST_WORTHWHILE_BYTES.max((peak + self.reserve_bytes) / 4)
        };
        if is_due {
            self.overhead_bytes = over;
            self.highest_peak_bytes = peak;
            self.gave_back_at = now;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which a process gives pages back, if `live_mib` is what it has allocated.
    fn give_backs(limit_mib: u64, live_mib: impl Fn(u64) -> u64) -> Vec<u64> {
        give_backs_with_reserve(limit_mib, 0, live_mib)
    }

    fn give_backs_with_reserve(
        limit_mib: u64,
        reserve_mib: u64,
        live_mib: impl Fn(u64) -> u64,
    ) -> Vec<u64> {
        let mut slack = Slack::new(limit_mib << 20, reserve_mib << 20);
        let mut touched = 0;
        let gives_back = |&second: &u64| {
            let live = live_mib(second) << 20;
            touched = live.max(touched);
            let now = Duration::from_secs(second);
            let resident = touched + (100 << 20);
            let is_due = slack.should_give_back(now, resident, live, resident > limit_mib << 19);
            touched = if is_due { live } else { touched.max(live + (reserve_mib << 20)) };
            is_due
        };
        (0..1000).filter(gives_back).collect()
    }

    #[test]
    fn a_table_that_fills_and_empties_keeps_its_pages() {
        assert_eq!(give_backs(16_000, |second| 200 + second % 120 * 4), [0; 0]);
    }

    #[test]
    fn a_load_whose_blocks_fit_badly_keeps_its_pages_until_it_falls() {
        let mut slack = Slack::new(16_000 << 20, 0);
        let mut touched = 0;
        let gives_back = |&second: &u64| {
            let live = if second < 600 { 1000 + second % 60 * 10 } else { 200 } << 20;
            // What is free at one moment may be too small, or another thread's, at the next.
            touched = (touched + (50 << 20)).clamp(live, touched.max(live * 3 / 2));
            let is_due = slack.should_give_back(Duration::from_secs(second), touched, live, false);
            touched = if is_due { live } else { touched };
            is_due
        };
        assert_eq!(Vec::from_iter((0..1000).filter(gives_back)), [720]);
    }

    #[test]
    fn a_reserve_is_given_back_only_when_memory_is_short() {
        assert_eq!(give_backs_with_reserve(16_000, 2000, |_| 300), [0; 0]);
        assert_eq!(give_backs_with_reserve(4000, 2000, |_| 300)[0], 1);
    }

    #[test]
    fn a_burst_is_given_back_once_and_at_once_if_memory_is_short() {
        let burst = |second| if (100..102).contains(&second) { 2000 } else { 300 };
        assert_eq!(give_backs(16_000, burst), [230]);
        assert_eq!(give_backs(3000, burst), [100, 102]);
    }
}
