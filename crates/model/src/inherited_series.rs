//! What an heir knows of one series whose record was on its way to the log at a freeze (`unapplied.rs`,
//! `follow.rs` and `recover.rs` in `metrics`).
//!
//! A table logs a series' labels only if it does not know the series. So an heir must know no series that
//! the bucket does not define, nor any that the bucket has ended.

use stateright::{Model, Property};

use crate::{prove, refute};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// A freeze leaves out the labels of a series whose record is not applied.
    LabelsWait,
    /// A freeze leaves out such a series' marks.
    MarksWait,
}

struct InheritedSeries {
    removed: Option<Safeguard>,
}

/// What a freeze, or its flush, has of the series.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Freeze {
    has_labels: bool,
    has_end: bool,
    follows_record: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    is_admitted: bool,
    /// The owner has ended the series, as it may one that was only seeded.
    is_ended: bool,
    is_stored: bool,
    freeze: Option<Freeze>,
    is_flushed: bool,
    /// Once there is an heir, whether it knows the series.
    heir_knows: Option<bool>,
    /// Once the heir has logged a sample, whether that names the first owner's id.
    uses_old_id: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    Admit,
    End,
    Store,
    Freeze,
    /// By the owner, or by an heir that has its freeze.
    Flush,
    Promote {
        inherits_freeze: bool,
    },
    Write,
}

impl Model for InheritedSeries {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Flush, Write]);
        if state.heir_knows.is_none() {
            steps.extend([Admit, End, Store, Freeze]);
            steps.extend([true, false].map(|inherits_freeze| Promote { inherits_freeze }));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        let takes = |safeguard| last.is_stored || self.removed == Some(safeguard);
        match step {
            Step::Admit => state.is_admitted = true,
            Step::End => state.is_ended = last.is_admitted,
            Step::Store => state.is_stored = last.is_admitted,
            Step::Freeze if last.freeze.is_none() => {
                state.freeze = Some(Freeze {
                    has_labels: last.is_admitted && takes(Safeguard::LabelsWait),
                    has_end: last.is_ended && takes(Safeguard::MarksWait),
                    follows_record: last.is_stored,
                });
            }
            Step::Flush => state.is_flushed = last.freeze.is_some(),
            Step::Promote { inherits_freeze } => {
                state.freeze = last.freeze.filter(|_| inherits_freeze || last.is_flushed);
                let freeze = state.freeze.unwrap_or_default();
                let replays_record = last.is_stored && !freeze.follows_record;
                state.heir_knows = Some(replays_record || freeze.has_labels && !freeze.has_end);
            }
            Step::Write => state.uses_old_id = last.heir_knows,
            Step::Freeze => return None,
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn files(state: &State) -> Freeze {
            state.freeze.filter(|_| state.is_flushed).unwrap_or_default()
        }
        vec![
            Property::always(DEFINED, |_, state: &State| {
                state.uses_old_id != Some(true) || state.is_stored || files(state).has_labels
            }),
            Property::always(LIVING, |_, state: &State| {
                state.uses_old_id != Some(true) || !files(state).has_end
            }),
            Property::sometimes(
                "an heir uses a series from after the freeze",
                |_, state: &State| {
                    state.uses_old_id == Some(true) && state.is_flushed && !files(state).has_labels
                },
            ),
        ]
    }
}

const DEFINED: &str = "a file or a stored slot defines each series that the log names";
const LIVING: &str = "no sample is logged under an id that the files have ended";

#[test]
fn an_heir_logs_only_what_the_bucket_can_read_by_each_safeguard() {
    prove("inherited series", InheritedSeries { removed: None });
    for (safeguard, promise) in [(Safeguard::LabelsWait, DEFINED), (Safeguard::MarksWait, LIVING)] {
        refute(safeguard, InheritedSeries { removed: Some(safeguard) }, promise);
    }
}
