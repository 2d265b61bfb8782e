//! Counts one request's parts as their writers answer.
//!
//! The answers come one by one, as each log's PUT ends. The request is woken only by the last, or
//! by one that asks something of it.

use treering_context::watched::Watched;
use treering_core::{Error, Result};
use treering_engine::Outcome;

use super::{ack_times::Journey, bundle::Sender, credit::Claim};

pub(super) struct Tally {
    pub sender: Sender,
    state: Watched<State>,
}

/// A part that was not simply stored.
pub(super) struct Unusual {
    pub part: usize,
    pub outcome: Result<Outcome>,
    pub trip: Journey,
}

struct State {
    is_awaited: Vec<bool>,
    awaited: usize,
    /// The part that was settled last, with its last trip.
    last: (usize, Journey),
    unusual: Vec<Unusual>,
    /// Kept here, since the writers go on with a request whose sender has left.
    claim: Option<Claim>,
}

impl State {
    fn end(&mut self, failure: Option<Error>) {
        let times = self.last.1.at_writer;
        if let Some(claim) = self.claim.take() {
            claim.end(failure.map_or(Ok(times.tick + times.store), Err));
        }
    }
}

impl Drop for State {
    fn drop(&mut self) {
        if self.awaited == 0 {
            self.end(self.unusual.iter().find_map(|unusual| unusual.outcome.clone().err()));
        }
    }
}

impl Tally {
    pub fn new(sender: Sender, parts: usize, claim: Option<Claim>) -> Self {
        let is_awaited = vec![true; parts];
        let state = Watched::new(State {
            is_awaited,
            awaited: parts,
            last: Default::default(),
            unusual: Vec::new(),
            claim,
        });
        Self { sender, state }
    }

    /// Only the first outcome counts, until the part is awaited again.
    pub fn settle(&self, part: usize, outcome: Result<Outcome>, trip: Journey) {
        self.state.update_quietly_unless(|state| {
            if !std::mem::take(&mut state.is_awaited[part]) {
                return false;
            }
            state.awaited -= 1;
            state.last = (part, trip);
            if !outcome.as_ref().is_ok_and(Outcome::is_usual) {
                state.unusual.push(Unusual { part, outcome, trip });
            }
            state.awaited == 0 || !state.unusual.is_empty()
        });
    }

    pub fn end(&self, failure: Option<&Error>) {
        self.state.update(|state| state.end(failure.cloned()));
    }

    pub fn awaited(&self) -> usize {
        self.state.read(|state| state.awaited)
    }

    pub fn last(&self) -> (usize, Journey) {
        self.state.read(|state| state.last)
    }

    /// Counts a part that is sent again.
    pub fn await_again(&self, part: usize) {
        self.state.update_quietly_unless(|state| {
            state.awaited += usize::from(!std::mem::replace(&mut state.is_awaited[part], true));
            false
        });
    }

    /// Waits for parts that were not simply stored. Gives none once there can be no other.
    pub async fn take_unusual(&self) -> Vec<Unusual> {
        self.state.until(|state| state.awaited == 0 || !state.unusual.is_empty()).await;
        self.state.update(|state| std::mem::take(&mut state.unusual))
    }
}
