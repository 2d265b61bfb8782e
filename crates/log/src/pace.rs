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
const MOST_STEPS: usize = STEPS_PER_INTERVAL as usize / 2;
/// Gateways hold parts for the tick that they know of, so they are told to stop this long before.
const NOTICE: Duration = Duration::from_secs(1);
/// For this long, a tick under which writes were late is not taken up from another writer.
const LATE_TICK_AVOIDED_FOR: Duration = Duration::from_secs(30);

pub struct Pace {
    longest: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By how many steps the tick is shortened: before `changes_at`, and from then on.
    steps: [u32; 2],
    changes_at: Duration,
    window: Window,
    /// The steps that the last window had to spare. The tick is lengthened by what two agree on.
    last_slack: u32,
    /// The longest tick of any writer when writes were last late, and when that was.
    late_tick: Option<(Duration, Duration)>,
}

#[derive(Default)]
struct Window {
    began_at: Duration,
    writes: u32,
    /// The longest tick that any writer has announced.
    longest_other: Duration,
    /// How many are late, and would be with a tick that is one step longer, two, and so on.
    late: [u32; MOST_STEPS + 1],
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

    pub fn note_other(&self, interval: Duration) {
        let window = &mut self.state.lock().window;
        window.longest_other = window.longest_other.max(interval);
    }

    /// Notes how long a request waited for its acknowledgment.
    pub fn note_write(&self, took: Duration, now: Duration) {
        let (mut state, goal) = (self.state.lock(), self.longest + REST);
        if now < state.changes_at + goal {
            state.window = Window::default();
            return;
        }
        // It met a failover or an overload, which no tick would cure.
        if took > goal + self.longest {
            return;
        }
        let window = &mut state.window;
        window.began_at = if window.writes == 0 { now } else { window.began_at };
        window.writes += 1;
        for (late, steps) in window.late.iter_mut().zip(0..) {
            *late += u32::from(took + self.step() * steps > goal);
        }
        if now < window.began_at + WINDOW || window.writes < LEAST_WRITES {
            return;
        }
        let Window { writes, late, longest_other, .. } = std::mem::take(window);
        let (allowed, steps) = (writes / WRITES_PER_LATE, state.steps[1]);
        let slack = late[1..].iter().take_while(|&&late| late <= allowed).count() as u32;
        // The nearly late may be waiting for a writer with a longer tick, which would keep this one
        // short for nothing. So one step is tried while they are few and none is late.
        let slack = slack.max(u32::from(late[0] == 0 && late[1] * WRITES_PER_LATE <= writes * 2));
        let agreed = slack.min(std::mem::replace(&mut state.last_slack, slack));
        if slack > 1 {
            // The store has become quicker.
            state.late_tick = None;
        }
        let tick = |steps| self.longest - self.step() * steps;
        let next = match late[0] > allowed.max(1) {
            true => {
                state.late_tick = Some((tick(steps).max(longest_other), now));
                (steps + 1 + late[0] * 10 / writes).min(MOST_STEPS as u32)
            }
            // The longest tick sets most of the wait, so a shorter one gains little.
            false => {
                let avoided = state.late_tick.filter(|&(_, at)| now < at + LATE_TICK_AVOIDED_FOR);
                let fits = |&own: &u32| {
                    tick(own) <= longest_other && avoided.is_none_or(|(late, _)| tick(own) < late)
                };
                (0..steps).find(fits).unwrap_or(steps).min(steps.saturating_sub(agreed))
            }
        };
        if next != steps {
            (state.steps, state.changes_at, state.last_slack) = ([steps, next], now + NOTICE, 0);
        }
    }
}
