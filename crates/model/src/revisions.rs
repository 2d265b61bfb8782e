//! One sample of a recording rule, while late records arrive and two nodes evaluate it
//! (`recorder/` in `rules`, and `recorded.rs` in `metrics`).
//!
//! The first evaluator has lost its group and does not know. A write whose reply is lost may still land.

use stateright::{Model, Property};

use crate::{prove, refute};

/// What the rule gives after each late record: it comes back to a value, and to having none.
const RESULTS: [Option<u8>; 5] = [None, Some(1), Some(2), Some(1), None];
const FORMER: usize = 0;
const OWNER: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// A revision takes the millisecond after the one that was read, and fails if that is taken.
    Swap,
    /// The stored sample is read before the rule's input.
    ReadBackFirst,
    /// Databases are asked for their changes before the input is read.
    SurveyFirst,
    /// A write to the rule's own series counts as a change.
    WatchOutput,
    /// A sample that the rule no longer gives is withdrawn.
    Withdraw,
    /// A time whose write failed is evaluated again.
    Retry,
    /// A new evaluator takes all that was written before it for a change.
    Distrust,
}

struct Revisions {
    removed: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Revision {
    value: Option<u8>,
    /// How many late records its evaluation read.
    input: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Evaluator {
    has_started: bool,
    /// The late records and revisions that there were at its last survey.
    surveyed: Option<(usize, usize)>,
    is_due: bool,
    /// How many revisions it has read back, and how many late records it has read, in this round.
    read_back: Option<usize>,
    input: Option<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    input: usize,
    revisions: Vec<Revision>,
    evaluators: [Evaluator; 2],
    /// A write whose sender has given up on it, and its place.
    delayed: Option<(usize, Revision)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    LateRecord,
    Start(usize),
    /// `Watch::look`.
    Survey(usize),
    /// The three steps of `Version::reconcile`.
    ReadBack(usize),
    Evaluate(usize),
    Write(usize),
    TimeOut(usize),
    Land,
}

impl State {
    fn value(&self, revisions: usize) -> Option<u8> {
        self.revisions[..revisions].last().and_then(|revision| revision.value)
    }
}

impl Revisions {
    fn holds(&self, safeguard: Safeguard) -> bool {
        self.removed != Some(safeguard)
    }

    fn changes(&self, state: &State) -> Option<(usize, usize)> {
        let output = if self.holds(Safeguard::WatchOutput) { state.revisions.len() } else { 0 };
        Some((state.input, output))
    }

    fn store(&self, state: &mut State, (place, revision): (usize, Revision)) -> bool {
        let is_free = place == state.revisions.len() || !self.holds(Safeguard::Swap);
        state.revisions.extend(is_free.then_some(revision));
        is_free
    }
}

const ORDERED: &str = "no revision has read less than the one before it";
const RIGHT: &str = "an owner that has nothing to do has recorded what the rule gives";

impl Model for Revisions {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((state.input + 1 < RESULTS.len()).then_some(Step::LateRecord));
        steps.extend(state.delayed.map(|_| Step::Land));
        for node in [FORMER, OWNER] {
            let evaluator = state.evaluators[node];
            match (evaluator.read_back, evaluator.input) {
                _ if !evaluator.has_started => steps.push(Step::Start(node)),
                (None, None) => {
                    steps.push(Step::Survey(node));
                    steps.extend(evaluator.is_due.then_some(Step::ReadBack(node)));
                    let may_skip = evaluator.is_due && !self.holds(Safeguard::ReadBackFirst);
                    steps.extend(may_skip.then_some(Step::Evaluate(node)));
                }
                (Some(_), None) => steps.push(Step::Evaluate(node)),
                (None, Some(_)) => steps.push(Step::ReadBack(node)),
                (Some(_), Some(_)) => steps.extend([Step::Write(node), Step::TimeOut(node)]),
            }
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = last.clone();
        let changes = self.changes(last);
        match step {
            Step::LateRecord => state.input += 1,
            Step::Start(node) => {
                state.evaluators[node].has_started = true;
                state.evaluators[node].surveyed =
                    changes.filter(|_| !self.holds(Safeguard::Distrust));
            }
            Step::Survey(node) => {
                let evaluator = &mut state.evaluators[node];
                evaluator.is_due |= std::mem::replace(&mut evaluator.surveyed, changes) != changes;
            }
            Step::ReadBack(node) => state.evaluators[node].read_back = Some(last.revisions.len()),
            Step::Evaluate(node) => state.evaluators[node].input = Some(last.input),
            Step::Write(node) | Step::TimeOut(node) => {
                let evaluator = last.evaluators[node];
                let place = evaluator.read_back?;
                let input = evaluator.input?;
                let value = RESULTS[input];
                let differs = value != last.value(place)
                    && (value.is_some() || self.holds(Safeguard::Withdraw));
                let write = (place, Revision { value, input });
                let has_failed = differs
                    && match step {
                        Step::Write(_) => !self.store(&mut state, write),
                        _ => {
                            state.delayed = Some(write);
                            true
                        }
                    };
                state.evaluators[node] = Evaluator {
                    surveyed: if self.holds(Safeguard::SurveyFirst) {
                        evaluator.surveyed
                    } else {
                        self.changes(&state)
                    },
                    is_due: has_failed && self.holds(Safeguard::Retry),
                    has_started: true,
                    ..Evaluator::default()
                };
            }
            Step::Land => {
                let write = state.delayed.take()?;
                self.store(&mut state, write);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ORDERED, |_, state: &State| {
                state.revisions.is_sorted_by_key(|revision| revision.input)
            }),
            Property::always(RIGHT, |model: &Self, state: &State| {
                let owner = state.evaluators[OWNER];
                owner.is_due
                    || owner.surveyed != model.changes(state)
                    || state.value(state.revisions.len()) == RESULTS[state.input]
            }),
            Property::sometimes("a sample is revised, and then withdrawn", |_, state: &State| {
                state.revisions.iter().map(|revision| revision.value).eq([Some(1), Some(2), None])
            }),
        ]
    }
}

#[test]
fn a_recorded_sample_ends_as_its_rule_gives_it_whoever_wakes() {
    use Safeguard::{Distrust, ReadBackFirst, Retry, SurveyFirst, Swap, WatchOutput, Withdraw};
    prove("revisions", Revisions { removed: None });
    for safeguard in [Swap, ReadBackFirst] {
        refute(safeguard, Revisions { removed: Some(safeguard) }, ORDERED);
    }
    for safeguard in [SurveyFirst, WatchOutput, Withdraw, Retry, Distrust] {
        refute(safeguard, Revisions { removed: Some(safeguard) }, RIGHT);
    }
}
