//! Lets flushes give way to a surge of queries, for a while. A flush that ends some seconds later costs only memory.

use std::time::Duration;

/// About what new nodes take to join, or a failover's ranges to spread.
const LONGEST: Duration = Duration::from_secs(15);
/// The time is earned back so many times more slowly. So a flood of queries leaves flushes most of theirs.
const SLOWER_BY: u32 = 4;

#[derive(Default)]
pub(crate) struct Deferral {
    spent: Duration,
    pub is_on: bool,
}

impl Deferral {
    pub fn update(&mut self, passed: Duration, is_wanted: bool) {
        self.spent = match self.is_on {
            true => self.spent + passed,
            false => self.spent.saturating_sub(passed / SLOWER_BY),
        };
        self.is_on = is_wanted && self.spent < LONGEST;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_surge_has_its_first_seconds_and_a_flood_a_fifth_of_the_time() {
        let mut deferral = Deferral::default();
        let mut seconds_on = |seconds: usize, is_wanted| {
            let ticks = (0..100 * seconds).filter(|_| {
                deferral.update(Duration::from_millis(10), is_wanted);
                deferral.is_on
            });
            (ticks.count() as f64 / 100.0).round()
        };
        let phases = [(15, true), (100, true), (60, false), (15, true)];
        assert_eq!(
            phases.map(|(seconds, is_wanted)| seconds_on(seconds, is_wanted)),
            [15.0, 20.0, 0.0, 15.0]
        );
    }
}
