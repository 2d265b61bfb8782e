//! How often a node's logs tick: as seldom as still acknowledges writes in time.
//!
//! Nearly every request waits for every writer, so a node's own requests show how late all are.

use std::time::Duration;

use parking_lot::Mutex;

/// What a write may take beside its tick: the slowest usual PUT, and the hops.
const REST: Duration = Duration::from_millis(205);
/// The tick is shortened in steps of this fraction, to a half at most.
const STEPS_PER_INTERVAL: u32 = 12;
const WINDOW: Duration = Duration::from_secs(3);
/// A window with fewer writes goes on.
const LEAST_WRITES: u32 = 100;
/// One write in this many may be late, which leaves room under the 99th percentile.
const WRITES_PER_LATE: u32 = 200;
const CALM_WINDOWS_TO_LENGTHEN: u32 = 5;
/// Gateways hold parts for the tick that they know of, so they are told to stop this long before.
const NOTICE: Duration = Duration::from_secs(1);

pub(crate) struct Pace {
    longest: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By how many steps the tick is shortened: before `changes_at`, and from then on.
    steps: [u32; 2],
    changes_at: Duration,
    window: Window,
    calm_windows: u32,
}

#[derive(Default)]
struct Window {
    began_at: Duration,
    writes: u32,
    late: u32,
    /// Would be late with a tick one step longer.
    nearly_late: u32,
}

impl Pace {
    pub fn new(longest: Duration) -> Self {
        Self { longest, state: Mutex::default() }
    }

    pub fn interval(&self, now: Duration) -> Duration {
        let state = self.state.lock();
        self.longest - self.step() * state.steps[usize::from(now >= state.changes_at)]
    }

    /// What gateways are told. Zero means that they should hold nothing.
    pub fn announced(&self, now: Duration) -> Duration {
        if now < self.state.lock().changes_at { Duration::ZERO } else { self.interval(now) }
    }

    fn step(&self) -> Duration {
        self.longest / STEPS_PER_INTERVAL
    }

    /// Notes how long a request waited for its acknowledgment.
    pub fn note_write(&self, took: Duration, now: Duration) {
        let (mut state, goal) = (self.state.lock(), self.longest + REST);
        // It met a failover or an overload, which no tick would cure.
        if took > goal + self.longest || now < state.changes_at + goal {
            return;
        }
        let window = &mut state.window;
        window.began_at = if window.writes == 0 { now } else { window.began_at };
        window.writes += 1;
        window.late += u32::from(took > goal);
        window.nearly_late += u32::from(took + self.step() > goal);
        if now < window.began_at + WINDOW || window.writes < LEAST_WRITES {
            return;
        }
        let Window { writes, late, nearly_late, .. } = std::mem::take(window);
        let (allowed, steps) = (writes / WRITES_PER_LATE, state.steps[1]);
        state.calm_windows = if nearly_late <= allowed { state.calm_windows + 1 } else { 0 };
        let next = match late > allowed.max(1) {
            true => (steps + 1 + late * 10 / writes).min(STEPS_PER_INTERVAL / 2),
            false => {
                steps.saturating_sub(u32::from(state.calm_windows >= CALM_WINDOWS_TO_LENGTHEN))
            }
        };
        if next != steps {
            (state.steps, state.changes_at, state.calm_windows) = ([steps, next], now + NOTICE, 0);
        }
    }
}
