//! Decides whether the tasks that differ only in their steps are worth standing sums.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use treering_eval::Grid;
use treering_files::Weigh;

use super::{Reduce, SECOND_MS};

/// Evaluating this many seconds costs about as much as reading the samples for one more phase does.
const SECONDS_WORTH_A_PHASE: i64 = 15;
/// A phase that nobody has asked for in this time no longer counts.
const PHASES_STAY: Duration = Duration::from_secs(300);
/// With fewer series in a group, its seconds take more memory than its samples do in files.
const LEAST_SERIES_IN_A_GROUP: f64 = 128.0;
/// One graph's seconds may take one of this many shares of the result cache.
const CACHE_SHARES: u64 = 16;
/// How often the newest seconds are all computed. Until its samples have arrived, each is computed again every time.
const PASS_EVERY: Duration = Duration::from_secs(15);

pub enum Demand {
    /// It is asked for in few phases, or its groups have just proved small.
    Low,
    /// It is new, or is asked for in many. A reply must show whether its seconds are worth their memory.
    Unproven,
    Standing,
}

/// What is known of a task without its steps.
#[derive(Default)]
pub struct Shape(Mutex<State>);

#[derive(Default)]
struct State {
    phases: Vec<Phase>,
    /// What the sums of one second take, if the last reply had many series in each group.
    second_bytes: Option<u64>,
    /// When a reply last showed small groups.
    proved_small: Option<Instant>,
    last_pass: Option<Instant>,
    margin_nanos: i64,
}

struct Phase {
    step_ms: i64,
    offset_ms: i64,
    asked_at: Instant,
}

impl Weigh for Shape {
    fn weight_bytes(&self) -> usize {
        // It is weighed only once, so this counts the phases of a usual step.
        size_of::<Self>() + 16 * size_of::<Phase>()
    }
}

impl Shape {
    /// Counts an ask for some steps, and says how to answer it.
    pub fn note_ask(&self, ends: Grid, cache_bytes: u64) -> Demand {
        let mut state = self.0.lock();
        let now = Instant::now();
        let is_first = state.phases.is_empty();
        let asked = Phase { step_ms: ends.step, offset_ms: ends.start % ends.step, asked_at: now };
        state.phases.retain(|phase| {
            let is_asked = phase.step_ms == asked.step_ms && phase.offset_ms == asked.offset_ms;
            !is_asked && now - phase.asked_at < PHASES_STAY
        });
        state.phases.push(asked);
        let phases = state.phases.iter().filter(|phase| phase.step_ms == ends.step).count();
        let least_phases = 1 + (ends.step / SECOND_MS / SECONDS_WORTH_A_PHASE).max(1) as usize;
        let seconds = (ends.len as i64 * ends.step / SECOND_MS) as u64;
        match state.second_bytes {
            _ if phases < least_phases && !is_first => Demand::Low,
            _ if phases < least_phases => Demand::Unproven,
            Some(bytes) if bytes * seconds <= cache_bytes / CACHE_SHARES => Demand::Standing,
            None if state.proved_small.is_some_and(|at| now - at < PASS_EVERY) => Demand::Low,
            _ => Demand::Unproven,
        }
    }

    /// Learns from a reply how large the groups are.
    pub fn note_reply(&self, sums: &Reduce, ends: Grid) {
        // A graph of a time without samples says nothing of the others.
        if let Some(series) = sums.series_in_a_group() {
            let bytes = (sums.group_bytes() / ends.len) as u64;
            let is_large = series >= LEAST_SERIES_IN_A_GROUP;
            let mut state = self.0.lock();
            state.second_bytes = is_large.then_some(bytes);
            state.proved_small = (!is_large).then(Instant::now);
        }
    }

    /// The shape must earn its standing sums anew.
    pub fn give_up(&self) {
        let mut state = self.0.lock();
        state.phases.clear();
        state.second_bytes = None;
    }

    /// Whether the caller should compute all unknown seconds of its time, and not only its own steps.
    pub fn take_pass(&self) -> bool {
        let mut state = self.0.lock();
        let is_due = state.last_pass.is_none_or(|last| last.elapsed() >= PASS_EVERY);
        if is_due {
            state.last_pass = Some(Instant::now());
        }
        is_due
    }

    /// How far outside its own time a write can change a second, once that is at least `known_nanos`.
    pub fn margin_nanos(&self, known_nanos: i64) -> i64 {
        let mut state = self.0.lock();
        state.margin_nanos = state.margin_nanos.max(known_nanos);
        state.margin_nanos
    }
}
