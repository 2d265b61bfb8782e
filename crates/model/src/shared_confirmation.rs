//! A querier takes another member's read of the map for its own (`context/src/freshness.rs`).
//!
//! The model of fresh reads needs one thing of a confirmation: that it shows every generation that
//! was committed before the query began. Requests and replies take any time, and the sharer may be
//! any process, even one that runs on another copy of the bucket.

use stateright::{Model, Property};

use crate::{prove, refute};

const GENERATIONS: u8 = 3;
const ROUNDS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// A query waits for a call that leaves after it began.
    CallAfterQuery,
    /// A call waits for a GET that leaves after it arrived.
    GetAfterCall,
    /// The sharer answers only a process that its map lists, which therefore uses its bucket.
    OnlyForMembers,
}

struct SharedConfirmation {
    removed: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Call {
    Sent,
    /// The read waits for the GET of this number, or a later one.
    Arrived(usize),
    Answered(u8),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// Of the querier's bucket. Another copy stays at zero.
    generation: u8,
    is_on_copy: bool,
    calls: Vec<Call>,
    /// What each of the sharer's GETs has found, if it has reached the store.
    gets: Vec<Option<u8>>,
    /// The generation when the query began, and the first call that it may use.
    query: Option<(u8, usize)>,
    confirmed: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    Commit,
    Begin,
    Call,
    Arrive(usize),
    Get,
    Read(usize),
    Answer { call: usize, get: usize },
    Confirm(usize),
}

const CURRENT: &str = "a confirmation shows all that was committed before the query began";

impl SharedConfirmation {
    /// `Rounds::next`, when so many have begun.
    fn next_round(&self, begun: usize, safeguard: Safeguard) -> usize {
        begun.saturating_sub(usize::from(self.removed == Some(safeguard)))
    }
}

impl Model for SharedConfirmation {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        [false, true].map(|is_on_copy| State { is_on_copy, ..State::default() }).into()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Commit, Step::Begin, Step::Call, Step::Get]);
        steps.extend((0..state.gets.len()).map(Step::Read));
        for call in 0..state.calls.len() {
            steps.extend([Step::Arrive(call), Step::Confirm(call)]);
            steps.extend((0..state.gets.len()).map(|get| Step::Answer { call, get }));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = last.clone();
        let State { generation, calls, gets, .. } = &mut state;
        match step {
            Step::Commit if *generation < GENERATIONS => *generation += 1,
            Step::Begin if last.query.is_none() => {
                let first = self.next_round(calls.len(), Safeguard::CallAfterQuery);
                state.query = Some((*generation, first));
            }
            Step::Call if calls.len() < ROUNDS => calls.push(Call::Sent),
            Step::Arrive(call) if calls[call] == Call::Sent => {
                calls[call] = Call::Arrived(self.next_round(gets.len(), Safeguard::GetAfterCall));
            }
            Step::Get if gets.len() < ROUNDS => gets.push(None),
            Step::Read(get) if gets[get].is_none() => {
                gets[get] = Some(if last.is_on_copy { 0 } else { *generation });
            }
            Step::Answer { call, get }
                if matches!(calls[call], Call::Arrived(first) if first <= get)
                    && (!last.is_on_copy || self.removed == Some(Safeguard::OnlyForMembers)) =>
            {
                calls[call] = Call::Answered(gets[get]?);
            }
            Step::Confirm(call) if call >= last.query?.1 => {
                let Call::Answered(found) = calls[call] else { return None };
                state.confirmed = Some(found);
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CURRENT, |_, state: &State| {
                state.confirmed.zip(state.query).is_none_or(|(found, (owed, _))| found >= owed)
            }),
            Property::sometimes("one GET answers two calls", |_, state: &State| {
                state.gets.len() == 1 && state.calls == [Call::Answered(GENERATIONS); ROUNDS]
            }),
        ]
    }
}

#[test]
fn a_shared_confirmation_is_as_good_as_a_nodes_own() {
    prove("shared confirmation", SharedConfirmation { removed: None });
}

#[test]
fn each_safeguard_of_sharing_is_needed() {
    use Safeguard::*;
    for safeguard in [CallAfterQuery, GetAfterCall, OnlyForMembers] {
        refute(safeguard, SharedConfirmation { removed: Some(safeguard) }, CURRENT);
    }
}
