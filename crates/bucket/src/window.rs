//! How many requests of one class a node has at the store, and so how many connections.
//!
//! The bound is fixed while the store answers. A lone refusal takes a place away, and others take two.
//! Seven successes give one back, so a store that throttles is sent little more than it takes.

use std::{collections::VecDeque, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep_until},
};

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
/// A waiter wakes this much after its place is due, so that rounding cannot make it early.
const ROUNDING: Duration = Duration::from_millis(1);

#[derive(Debug)]
pub(super) struct Window {
    most: f32,
    state: Mutex<State>,
}

#[derive(Debug)]
struct State {
    taken: u32,
    /// Without what time has given back since `refused_at`.
    places: f32,
    refused_at: Option<Instant>,
    successes_since: u32,
    line: VecDeque<oneshot::Sender<()>>,
}

/// A place at the store, or until its `turn` has come, in the line for one.
pub(super) struct Place<'a> {
    window: &'a Window,
    turn: oneshot::Receiver<()>,
}

impl Window {
    pub fn new(most: u16) -> Self {
        let most = f32::from(most);
        let line = VecDeque::new();
        let state = State { taken: 0, places: most, refused_at: None, successes_since: 0, line };
        Self { most, state: state.into() }
    }

    fn places(&self, state: &State) -> f32 {
        let calm = state.refused_at.map(|at| at.elapsed().saturating_sub(HOLD_FOR));
        let doublings = calm.unwrap_or_default().div_duration_f32(DOUBLE_EVERY);
        (state.places * doublings.exp2()).min(self.most)
    }

    /// Places are handed to waiters in order, by whoever frees one or finds that time has given one back.
    /// So a waiter whose caller has stopped polling it, as a stream does its read-ahead, holds up no other.
    pub async fn enter(&self) -> Place<'_> {
        let mut place = Place { window: self, turn: self.join_line() };
        while place.turn.try_recv().is_err() {
            // A bound that is at its most may fall meanwhile, and then starts to rise a hold later.
            let due_at = self.next_place_at();
            tokio::select! {
                biased;
                _ = &mut place.turn => break,
                () = sleep_until(due_at.unwrap_or_else(|| Instant::now() + HOLD_FOR)) => {
                    self.hand_out(&mut self.state.lock());
                }
            }
        }
        place
    }

    fn join_line(&self) -> oneshot::Receiver<()> {
        let (sender, turn) = oneshot::channel();
        let mut state = self.state.lock();
        state.line.push_back(sender);
        self.hand_out(&mut state);
        turn
    }

    fn hand_out(&self, state: &mut State) {
        let places = self.places(state).floor();
        while (state.taken as f32) < places
            && let Some(waiter) = state.line.pop_front()
        {
            state.taken += u32::from(waiter.send(()).is_ok());
        }
    }

    /// When time alone will have made room for one more request, unless the bound is at its most.
    fn next_place_at(&self) -> Option<Instant> {
        let state = self.state.lock();
        let wanted = state.taken as f32 + 1.0;
        let refused_at = state.refused_at.filter(|_| wanted <= self.most)?;
        let doublings = (wanted / state.places).log2().max(0.0);
        Some(refused_at + HOLD_FOR + DOUBLE_EVERY.mul_f32(doublings) + ROUNDING)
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
        let mut state = self.window.state.lock();
        let was_handed_out = self.turn.is_terminated() || self.turn.try_recv().is_ok();
        self.turn.close();
        state.taken -= u32::from(was_handed_out);
        self.window.hand_out(&mut state);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_waiter_takes_a_place_that_time_gives_back_while_all_others_hang() {
        let window = Window::new(512);
        (0..512).for_each(|_| window.note_refusal());
        let _hanging = join_all((0..LEAST_PLACES as usize).map(|_| window.enter())).await;

        let began = Instant::now();
        assert!(timeout(HOLD_FOR + DOUBLE_EVERY, window.enter()).await.is_ok());
        assert!(began.elapsed() > HOLD_FOR);
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiter_that_is_not_polled_holds_up_no_other() {
        let window = Window::new(2);
        let both = join_all([window.enter(), window.enter()]).await;
        let mut read_ahead = Box::pin(window.enter());
        assert!(futures::poll!(&mut read_ahead).is_pending());
        drop(both);

        let second = timeout(HOLD_FOR, window.enter()).await;
        assert!(second.is_ok());
        assert!(timeout(HOLD_FOR, window.enter()).await.is_err());
        drop(read_ahead);
        assert_eq!(window.state.lock().taken, 1);
    }
}
