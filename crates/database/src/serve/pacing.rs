//! When a compaction that is due starts: once the node has cores to spare, or once it is overdue.
//!
//! A job that has begun holds memory and must end, so even the lowest class has a floor. It is
//! therefore held back before it begins: `journal/compaction-in-calm-minutes.md`.

use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use treering_context::Context;
use treering_core::FileMeta;
use treering_engine::Job;

/// A node is busy if it uses more than this share of its cores, and less than this share is unused.
/// The first keeps other programs from stopping the compactions of a node that does little.
const BUSY_SHARE: f64 = 1.0 / 3.0;
/// Writes come in bursts at each tick, so the use of cores is judged over at least this long.
pub(super) const JUDGED_OVER: Duration = Duration::from_secs(2);
/// The longest wait, as so many times the longest that a record waits for its flush.
const MOST_FLUSH_INTERVALS: u32 = 2;

/// Whether the node's cores have lately been wanted.
pub(super) struct CoreUse(Mutex<Reading>);

#[derive(Clone, Copy)]
struct Reading {
    at: Duration,
    used: Duration,
    idle: Option<Duration>,
    /// Since the reading before.
    is_busy: bool,
}

impl Reading {
    fn take(cx: &Context) -> Self {
        let clock = &cx.env.clock;
        let supply = clock.supply();
        let idle = supply.idle.map(|idle| idle.saturating_sub(supply.lowered));
        Self { at: cx.now(), used: clock.cpu_time(), idle, is_busy: false }
    }

    fn after(self, before: Self, cores: usize) -> Self {
        let all = (self.at - before.at) * cores.max(1) as u32;
        let used = self.used.saturating_sub(before.used);
        // The kernel's networking and a hypervisor take time that is neither used nor idle.
        let idle = self.idle.zip(before.idle).map(|(idle, before)| idle.saturating_sub(before));
        let unused = all.saturating_sub(used).min(idle.unwrap_or(all));
        let share = all.mul_f64(BUSY_SHARE);
        Self { is_busy: used > share && unused < share, ..self }
    }
}

impl CoreUse {
    pub fn new(cx: &Context) -> Self {
        Self(Mutex::new(Reading::take(cx)))
    }

    pub fn is_busy(&self, cx: &Context) -> bool {
        let mut last = self.0.lock();
        if cx.now() >= last.at + JUDGED_OVER {
            *last = Reading::take(cx).after(*last, cx.config.cores);
        }
        last.is_busy
    }
}

/// How long one table's compactions have been put off.
pub(super) struct Delay {
    ends_at: Duration,
    /// Every query reads each run, so the runs that wait may double and no more.
    most_runs: usize,
}

fn count_runs<'a>(files: impl IntoIterator<Item = &'a FileMeta>) -> usize {
    files.into_iter().map(|file| file.sequence).unique().count()
}

impl Delay {
    pub fn new(cx: &Context, list: &[FileMeta], due: &[Job]) -> Self {
        let waiting_runs = count_runs(due.iter().flat_map(|job| &job.inputs));
        Self {
            ends_at: cx.now() + cx.config.flush_interval * MOST_FLUSH_INTERVALS,
            most_runs: count_runs(list) + waiting_runs,
        }
    }

    pub fn is_over(&self, cx: &Context, list: &[FileMeta]) -> bool {
        cx.now() >= self.ends_at || count_runs(list) >= self.most_runs
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_busy_only_if_it_uses_its_cores_and_few_stand_idle() {
        let reading = |seconds, used, idle: Option<f64>| Reading {
            at: Duration::from_secs(seconds),
            used: Duration::from_secs_f64(used),
            idle: idle.map(Duration::from_secs_f64),
            is_busy: false,
        };
        let is_busy =
            |used, idle| reading(1, used, idle).after(reading(0, 0.0, Some(0.0)), 4).is_busy;
        assert!(is_busy(2.0, Some(0.8)) && is_busy(3.0, Some(20.0)) && is_busy(3.0, None));
        assert!(!is_busy(2.0, Some(1.5)) && !is_busy(0.5, Some(0.0)) && !is_busy(2.0, None));
    }
}
