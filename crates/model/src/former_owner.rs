//! What an owner knows of one series when it goes on as its heir's follower, and later owns again
//! (`step_down.rs` and `Appender::before_release` in `database`, and `turn_follower` in `metrics`).
//!
//! An owner's table runs ahead of the log: it admits a series before that is stored, and ends one with no record.
//! Its heir knows only the log and the freeze that it has inherited.

use stateright::{Model, Property};

use crate::{prove, refute};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// A table changes only under a pass, and the release waits for those.
    Pass,
    /// A table with an end that is in no freeze is loaded anew.
    OnlyAsLogged,
    /// So is one whose freeze the heir lacks, as any follower's is.
    SameFreeze,
}

struct FormerOwner {
    removed: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Owner,
    Released,
    SteppedDown,
    /// It has heard from the heir.
    Follower,
    OwnerAgain,
}

/// How far the first owner's end of the series has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum End {
    Untold,
    Frozen,
    Flushed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    role: Role,
    /// Of the first owner's table.
    knows: bool,
    end: Option<End>,
    is_loaded_anew: bool,
    /// A stored slot has the series' labels.
    is_defined: bool,
    heir_has_freeze: bool,
    heir_knows: bool,
    /// The log has a sample under the series' id from after the release.
    has_later_sample: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    Admit,
    End,
    Freeze,
    /// By whoever owns the database and has the freeze.
    Flush,
    Release {
        inherits_freeze: bool,
    },
    TurnFollower,
    HearHeir,
    HeirWrites,
    /// By a swap, or since the heir has died.
    TakeBack,
    WriteAgain,
}

impl State {
    fn load_anew(&mut self) {
        self.end = self.end.filter(|&end| end == End::Flushed);
        self.knows = self.is_defined && self.end.is_none();
        self.is_loaded_anew = true;
    }
}

impl Model for FormerOwner {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Admit, End, Freeze, Flush, TurnFollower, HearHeir, HeirWrites]);
        steps.extend([true, false].map(|inherits_freeze| Release { inherits_freeze }));
        steps.extend([TakeBack, WriteAgain]);
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        let holds = |safeguard| self.removed != Some(safeguard);
        let owns = matches!(last.role, Role::Owner | Role::OwnerAgain);
        match (step, last.role) {
            (Step::Admit, Role::Owner) if !last.is_defined => {
                (state.knows, state.is_defined) = (true, true);
            }
            (Step::Admit, Role::Released) if !last.is_defined && !holds(Safeguard::Pass) => {
                state.knows = true;
            }
            (Step::End, Role::Owner) if last.knows => {
                (state.knows, state.end) = (false, Some(End::Untold));
            }
            (Step::Freeze, _) if owns && last.end == Some(End::Untold) => {
                state.end = Some(End::Frozen);
            }
            (Step::Flush, _) if last.end == Some(End::Frozen) && (owns || last.heir_has_freeze) => {
                state.end = Some(End::Flushed);
            }
            (Step::Release { inherits_freeze }, Role::Owner) => {
                state.role = Role::Released;
                state.heir_has_freeze = inherits_freeze && last.end == Some(End::Frozen);
                let has_end = state.heir_has_freeze || last.end == Some(End::Flushed);
                state.heir_knows = last.is_defined && !has_end;
            }
            (Step::TurnFollower, Role::Released) => {
                state.role = Role::SteppedDown;
                if last.end == Some(End::Untold) && holds(Safeguard::OnlyAsLogged) {
                    state.load_anew();
                }
            }
            (Step::HearHeir, Role::SteppedDown) => {
                state.role = Role::Follower;
                let differs = last.end == Some(End::Frozen) && !last.heir_has_freeze;
                if differs && holds(Safeguard::SameFreeze) {
                    state.load_anew();
                }
            }
            (Step::HeirWrites, _) if !owns && last.heir_knows => state.has_later_sample = true,
            (Step::TakeBack, Role::Follower) => {
                state.role = Role::OwnerAgain;
                // A follower that has met a record which it cannot read is dropped.
                if last.has_later_sample && !last.knows {
                    state.load_anew();
                }
            }
            (Step::WriteAgain, Role::OwnerAgain) if last.knows => state.has_later_sample = true,
            _ => return None,
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DEFINED, |_, state: &State| {
                !state.has_later_sample || state.is_defined
            }),
            Property::always(LIVING, |_, state: &State| {
                !state.has_later_sample || state.end != Some(End::Flushed)
            }),
            Property::always(READABLE, |_, state: &State| {
                !state.has_later_sample || state.role != Role::Follower || state.knows
            }),
            Property::sometimes("a table is kept through its freeze", |_, state: &State| {
                state.role == Role::OwnerAgain && state.heir_has_freeze && !state.is_loaded_anew
            }),
        ]
    }
}

const DEFINED: &str = "a stored slot defines each series that the log names";
const READABLE: &str = "a follower can read its heir's samples";
const LIVING: &str = "no sample is logged under an id that the files have ended";

#[test]
fn an_owner_that_turns_follower_knows_just_what_its_heir_does_by_each_safeguard() {
    prove("former owner", FormerOwner { removed: None });
    for (safeguard, promise) in [
        (Safeguard::Pass, DEFINED),
        (Safeguard::OnlyAsLogged, READABLE),
        (Safeguard::SameFreeze, READABLE),
    ] {
        refute(safeguard, FormerOwner { removed: Some(safeguard) }, promise);
    }
}
