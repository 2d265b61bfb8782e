//! How many requests of one class a node has at the store, and so how many connections.
//!
//! The bound is fixed while the store answers. A lone refusal takes a place away, and others take two.
//! Seven successes give one back, so a store that throttles is sent little more than it takes.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

const SUCCESSES_PER_PLACE: f32 = 7.0;
const RECOVERED_AFTER_SUCCESSES: u32 = 3;
/// A class that has lost more than this has had several refusals close together.
const LONE_REFUSAL_PLACES: f32 = 1.5;
/// A store that fails one request in a hundred at random hardly ever takes so many places.
const THROTTLED_PLACES: f32 = 4.0;
/// The bound falls to this many places, or to one part in this many if that is fewer.
const LEAST_PLACES: f32 = 8.0;
/// Without a refusal the bound holds for a while, and then keeps doubling, even if nothing is sent.
const HOLD_FOR: Duration = Duration::from_secs(2);
const DOUBLE_EVERY: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(super) struct Window {
    most: f32,
    state: Mutex<State>,
    /// Requests wait for this in order, and its holder for a place.
    line: tokio::sync::Mutex<()>,
    freed: Notify,
}

#[derive(Debug)]
struct State {
    taken: u32,
    /// Without what time has given back since `refused_at`.
    places: f32,
    refused_at: Option<Instant>,
    successes_since: u32,
}

pub(super) struct Place<'a>(&'a Window);

impl Window {
    pub fn new(most: u16) -> Self {
        let most = f32::from(most);
        let state = State { taken: 0, places: most, refused_at: None, successes_since: 0 };
        Self { most, state: state.into(), line: Default::default(), freed: Notify::new() }
    }

    fn places(&self, state: &State) -> f32 {
        let calm = state.refused_at.map(|at| at.elapsed().saturating_sub(HOLD_FOR));
        let doublings = calm.unwrap_or_default().div_duration_f32(DOUBLE_EVERY);
        (state.places * doublings.exp2()).min(self.most)
    }

    pub async fn enter(&self) -> Place<'_> {
        let _first = self.line.lock().await;
        let try_enter = || {
            let mut state = self.state.lock();
            let has_room = (state.taken as f32) < self.places(&state).floor();
            state.taken += u32::from(has_room);
            has_room
        };
        while !try_enter() {
            self.freed.notified().await;
        }
        Place(self)
    }

    /// One while it is not throttled, and one more for each further place that it has lost.
    pub fn slowdown(&self) -> u32 {
        let lost = self.most - self.places(&self.state.lock());
        ((lost + 2.0 - THROTTLED_PLACES) as u32).max(1)
    }

    pub fn is_throttled(&self) -> bool {
        self.slowdown() > 1
    }

    /// Whether it is throttled, and nothing shows that to be over.
    pub fn is_refusing(&self) -> bool {
        self.has_just_refused() && self.is_throttled() && !self.has_recovered()
    }

    pub fn has_just_refused(&self) -> bool {
        self.state.lock().refused_at.is_some_and(|at| at.elapsed() < HOLD_FOR)
    }

    /// Whether so many have succeeded since the last refusal that a retry is likely to.
    pub fn has_recovered(&self) -> bool {
        let state = self.state.lock();
        state.refused_at.is_some() && state.successes_since >= RECOVERED_AFTER_SUCCESSES
    }

    pub fn note_refusal(&self) {
        let mut state = self.state.lock();
        let least = LEAST_PLACES.min(self.most / LEAST_PLACES);
        let places = self.places(&state);
        let cost = if places <= self.most - LONE_REFUSAL_PLACES { 2.0 } else { 1.0 };
        state.places = (places - cost).max(least);
        state.refused_at = Some(Instant::now());
        state.successes_since = 0;
    }

    pub fn note_success(&self) {
        let mut state = self.state.lock();
        state.places = (state.places + 1.0 / SUCCESSES_PER_PLACE).min(self.most);
        state.successes_since = state.successes_since.saturating_add(1);
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.state.lock().taken -= 1;
        self.0.freed.notify_one();
    }
}
