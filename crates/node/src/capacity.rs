//! What this node's machine gives it, and how much of that it has to spare.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use treering_context::{Context, Lane, Supply};
use treering_map::timers::HEARTBEAT_EVERY;

/// Steal is reported as the mean of so many seconds, which is the longest that any figure looks back.
const STEAL_SECONDS: usize = 8;
/// No node counts as having under this share of its cores. One that cannot keep up with that swaps with its standby.
const LEAST_SHARE: f32 = 0.5;
/// Other programs count once they have left it under this share for so many seconds. Before that they
/// may be working for it: a virtual network has taken nearly half of a busy node's cores.
const CROWDED_SHARE: f32 = 1.0 / 3.0;
const CROWDED_SECONDS: usize = 2;
/// Other programs and steal count as taking at most this multiple of what the node itself uses. One that
/// needs little gets it even on a full machine.
const MOST_TAKEN_PER_USED: f32 = 2.0;

/// The clocks at one moment.
#[derive(Clone, Copy)]
struct Reading {
    at: Duration,
    used: Duration,
    /// The part of that which could have waited.
    deferrable: Duration,
    supply: Supply,
}

impl Reading {
    /// The cores that the process has used or that were idle, if the system tells that.
    fn offered_cores_since(&self, old: &Self) -> Option<f32> {
        let used = self.used.saturating_sub(old.used);
        let idle = self.supply.idle?.saturating_sub(old.supply.idle?);
        // The process's own threads of low priority are in both.
        let counted_twice = self.supply.lowered.saturating_sub(old.supply.lowered).min(used);
        Some((used + idle).saturating_sub(counted_twice).div_duration_f32(self.at - old.at))
    }
}

#[derive(Default)]
struct State {
    /// One a second, newest first.
    readings: VecDeque<Reading>,
    /// When the errand left that is waiting for a core, and how long the last one waited.
    errand_since: Option<Duration>,
    last_wait: Duration,
}

#[derive(Default)]
pub(crate) struct Capacity(Mutex<State>);

impl Capacity {
    /// Reads the clocks, and sends an empty errand by the way that writes take to a core.
    pub async fn keep_measuring(self: Arc<Self>, cx: Arc<Context>) {
        loop {
            let now = cx.now();
            self.read_clocks(&cx, now);
            if self.0.lock().errand_since.get_or_insert(now) == &now {
                let capacity = self.clone();
                let clock = cx.env.clock.clone();
                let stopped = clock.stopped_time();
                let errand = cx.clone();
                cx.spawn(Lane::Ingest, async move {
                    let stopped = clock.stopped_time().saturating_sub(stopped);
                    let mut state = capacity.0.lock();
                    state.errand_since = None;
                    state.last_wait = errand.now().saturating_sub(now + stopped);
                });
            }
            cx.sleep_until(now + HEARTBEAT_EVERY).await;
        }
    }

    fn read_clocks(&self, cx: &Context, now: Duration) {
        let newest = self.0.lock().readings.front().map(|reading| reading.at);
        if newest.is_none_or(|at| now >= at + Duration::from_secs(1)) {
            let clock = &cx.env.clock;
            let reading = Reading {
                at: now,
                used: clock.cpu_time(),
                deferrable: cx.env.spawner.compaction_time(),
                supply: clock.supply(),
            };
            let readings = &mut self.0.lock().readings;
            readings.push_front(reading);
            readings.truncate(STEAL_SECONDS + 1);
        }
    }

    /// How long a write waits for a core.
    pub fn core_wait(&self, now: Duration) -> Duration {
        let state = self.0.lock();
        state.last_wait.max(now.saturating_sub(state.errand_since.unwrap_or(now)))
    }

    /// The share of its cores that its hypervisor has lately taken.
    pub fn stolen(&self) -> f32 {
        let readings = &self.0.lock().readings;
        readings.front().zip(readings.get(STEAL_SECONDS)).map_or(0.0, |(new, old)| {
            new.supply.stolen.saturating_sub(old.supply.stolen).div_duration_f32(new.at - old.at)
        })
    }

    /// The share of its `cores` that more work would have found free in the last `seconds`.
    pub fn spare(&self, cores: f32, seconds: usize) -> f32 {
        let readings = &self.0.lock().readings;
        let Some((new, old)) = readings.front().zip(readings.get(seconds)) else { return 1.0 };
        let rate = |new_total: Duration, old_total| {
            new_total.saturating_sub(old_total).div_duration_f32(new.at - old.at)
        };
        let used = rate(new.used, old.used);
        let needed = (used - rate(new.deferrable, old.deferrable)).max(0.0);
        let allowed = new.supply.quota_cores.map_or(cores, |quota| quota.min(cores));
        let unstolen = cores * (1.0 - rate(new.supply.stolen, old.supply.stolen));
        let offered = new.offered_cores_since(old).unwrap_or(unstolen);
        let taken = (allowed - offered).clamp(0.0, needed * MOST_TAKEN_PER_USED);
        (allowed - needed - taken).max(0.0) / cores
    }

    /// The share of its `cores` that a quota and other programs leave it. Steal comes and goes, and is no part of that.
    pub fn share(&self, cores: f32) -> f32 {
        let readings = &mut self.0.lock().readings;
        let readings = &*readings.make_contiguous();
        let left_in = |pair: &[Reading]| {
            pair[0].offered_cores_since(&pair[1]).map_or(1.0, |offered| offered / cores)
        };
        let last = readings.get(..=CROWDED_SECONDS).unwrap_or_default();
        let most_left = last.windows(2).map(left_in).reduce(f32::max);
        let quota = readings.first().and_then(|newest| newest.supply.quota_cores);
        let limits = [most_left.filter(|&left| left < CROWDED_SHARE), quota.map(|q| q / cores)];
        limits.into_iter().flatten().fold(1.0, f32::min).max(LEAST_SHARE)
    }
}
