//! A record that is sent again and again, and whose repeats are not logged (`wal/recent.rs` and
//! `Queue::push`). Each request takes a slot of its own.

use stateright::{Model, Property};

use crate::{prove, refute};

const REQUESTS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// A repeat waits for all earlier slots, one of which has its record.
    InOrder,
    /// A repeat also waits for a slot of its own, which a writer that is sealed out cannot store.
    OwnSlot,
    /// An owner that accepts a loss forgets what it has logged.
    Forget,
    /// One that flushes forgets what it has flushed.
    ForgetFlushed,
}

struct Repeats {
    removed: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Slot {
    #[default]
    Free,
    Record,
    Empty,
    Seal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Request {
    is_repeat: bool,
    is_acknowledged: bool,
    /// No file has been lost, and no loss accepted, since it was sent.
    is_owed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    requests: Vec<Request>,
    slots: [Slot; REQUESTS + 1],
    is_recent: bool,
    /// A file has the record.
    is_flushed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    Send,
    /// `Recent` prunes the hash.
    Age,
    Store(usize),
    Acknowledge(usize),
    Seal,
    Flush,
    LoseFile,
    /// By the new owner if there is a seal, and else by the owner (`Database::accept_loss`).
    AcceptLoss,
}

impl State {
    /// The first slot that a new owner would not replay.
    fn end(&self) -> usize {
        self.slots.iter().take_while(|slot| matches!(slot, Slot::Record | Slot::Empty)).count()
    }

    fn is_sealed(&self) -> bool {
        self.slots.contains(&Slot::Seal)
    }
}

const KEPT: &str = "an acknowledged record is replayed";

impl Model for Repeats {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Age, Step::Flush, Step::AcceptLoss]);
        steps.extend(state.is_flushed.then_some(Step::LoseFile));
        steps.extend((state.requests.len() < REQUESTS).then_some(Step::Send));
        steps.extend((!state.is_sealed()).then_some(Step::Seal));
        for number in 0..state.requests.len() {
            steps.extend((state.slots[number] == Slot::Free).then_some(Step::Store(number)));
            steps.push(Step::Acknowledge(number));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let holds = |safeguard| self.removed != Some(safeguard);
        let mut state = last.clone();
        let end = last.end();
        match step {
            Step::Send => {
                let is_repeat = std::mem::replace(&mut state.is_recent, true);
                state.requests.push(Request { is_repeat, is_acknowledged: false, is_owed: true });
            }
            Step::Age => state.is_recent = false,
            Step::Store(number) => {
                let is_repeat = state.requests[number].is_repeat;
                state.slots[number] = if is_repeat { Slot::Empty } else { Slot::Record };
            }
            Step::Acknowledge(number) => {
                let request = &mut state.requests[number];
                request.is_acknowledged |= match request.is_repeat {
                    true if !holds(Safeguard::InOrder) => last.slots[number] == Slot::Empty,
                    true if !holds(Safeguard::OwnSlot) => number <= end,
                    _ => number < end,
                };
            }
            Step::Seal => state.slots[end] = Slot::Seal,
            Step::Flush => {
                state.is_flushed |= last.slots[..end].contains(&Slot::Record);
                state.slots[..end].fill(Slot::Empty);
                let logged = last.requests.iter().rposition(|request| !request.is_repeat);
                let forgets = holds(Safeguard::ForgetFlushed) && !last.is_sealed();
                state.is_recent &= !(forgets && logged.is_some_and(|slot| slot < end));
            }
            Step::LoseFile => {
                state.is_flushed = false;
                state.requests.iter_mut().for_each(|request| request.is_owed = false);
            }
            Step::AcceptLoss => {
                state.is_flushed = false;
                state.slots[..end].fill(Slot::Empty);
                state.requests.iter_mut().for_each(|request| request.is_owed = false);
                state.is_recent &= last.is_sealed() || !holds(Safeguard::Forget);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, state: &State| {
                state.is_flushed
                    || state.slots[..state.end()].contains(&Slot::Record)
                    || !state
                        .requests
                        .iter()
                        .any(|request| request.is_acknowledged && request.is_owed)
            }),
            Property::sometimes("a repeat is acknowledged", |_, state: &State| {
                state
                    .requests
                    .iter()
                    .any(|request| request.is_repeat && request.is_acknowledged && request.is_owed)
            }),
        ]
    }
}

#[test]
fn a_repeat_that_is_left_out_of_the_log_is_never_lost() {
    prove("repeats", Repeats { removed: None });
    for safeguard in
        [Safeguard::InOrder, Safeguard::OwnSlot, Safeguard::Forget, Safeguard::ForgetFlushed]
    {
        refute(safeguard, Repeats { removed: Some(safeguard) }, KEPT);
    }
}
