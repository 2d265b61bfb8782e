//! When a follower may keep its table of samples through one flush, during which the database may change
//! hands (`expect_freezes`, `adopt_announced` and `is_ahead_of_news` in `database`'s `replay.rs`).
//!
//! A freeze ends series, so the records after it can be read only by a table that has made it where their
//! writer's did, or has not made it at all.

use stateright::{Model, Property};

use crate::{prove, refute};

const SLOTS: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// A follower takes no freeze whose place it has passed.
    InTime,
    /// A frozen follower goes on with a new owner only if that announces the same freeze.
    SameFreeze,
    /// A manifest with a flush that is not yet announced waits for the next announcement.
    AwaitNews,
}

struct FollowedFreeze {
    removed: Option<Safeguard>,
}

/// An owner's state, which an announcement copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Owner {
    applied_below: u8,
    frozen_at: Option<u8>,
    is_flushed: bool,
    is_successor: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Follower {
    heard: Owner,
    applied_below: u8,
    /// The freeze's place, and the place at which the table has made it.
    frozen: Option<(u8, u8)>,
    follows_successor: bool,
    has_flush: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    owner: Owner,
    follower: Follower,
    loads_anew: bool,
    has_misread: bool,
    /// A freeze was passed over, or lost in a change of owner, so that a new loading may be needed.
    is_excused: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    Write,
    Freeze,
    Flush,
    HandOver {
        inherits: bool,
    },
    Hear,
    /// A taker reads announcements while its manifest lacks an earlier flush, and then takes no freeze.
    Read {
        takes_freeze: bool,
    },
    Adopt,
}

impl Model for FollowedFreeze {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        if !state.loads_anew && !state.follower.has_flush {
            steps.extend([Write, Freeze, Flush, Hear, Adopt]);
            steps.extend([true, false].map(|inherits| HandOver { inherits }));
            steps.extend([true, false].map(|takes_freeze| Read { takes_freeze }));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        let holds = |safeguard| self.removed != Some(safeguard);
        let owner = &mut state.owner;
        let follower = &mut state.follower;
        let heard = follower.heard;
        match step {
            Step::Write if owner.applied_below < SLOTS => owner.applied_below += 1,
            Step::Freeze if owner.frozen_at.is_none() => {
                owner.frozen_at = Some(owner.applied_below)
            }
            Step::Flush if owner.frozen_at.is_some() => owner.is_flushed = true,
            Step::HandOver { inherits } if !owner.is_successor && !owner.is_flushed => {
                owner.is_successor = true;
                state.is_excused |= owner.frozen_at.take_if(|_| !inherits).is_some();
            }
            Step::Hear => follower.heard = *owner,
            Step::Read { takes_freeze } => {
                let differs = follower.frozen.is_some_and(|(at, _)| heard.frozen_at != Some(at));
                if heard.is_successor && !follower.follows_successor && differs {
                    state.loads_anew = holds(Safeguard::SameFreeze);
                }
                follower.follows_successor = heard.is_successor;
                if let Some(at) = heard.frozen_at.filter(|_| follower.frozen.is_none()) {
                    let is_in_time = at >= follower.applied_below || !holds(Safeguard::InTime);
                    let made = (at, at.max(follower.applied_below));
                    follower.frozen = Some(made).filter(|_| takes_freeze && is_in_time);
                    state.is_excused |= !takes_freeze;
                }
                state.has_misread |=
                    differs && !state.loads_anew && heard.applied_below > follower.applied_below;
                follower.applied_below = heard.applied_below;
            }
            Step::Adopt if owner.is_flushed => {
                let is_announced =
                    follower.frozen.is_some() || owner.frozen_at < Some(follower.applied_below);
                (is_announced || !holds(Safeguard::AwaitNews)).then_some(())?;
                follower.has_flush = follower.frozen.map(|(at, _)| at) == owner.frozen_at;
                state.loads_anew = !follower.has_flush;
            }
            _ => return None,
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IN_PLACE, |_, state: &State| {
                state.follower.frozen.is_none_or(|(at, made_at)| at == made_at)
            }),
            Property::always(READABLE, |_, state: &State| !state.has_misread),
            Property::always(KEPT, |_, state: &State| !state.loads_anew || state.is_excused),
            Property::sometimes("it passes a successor's flush", |_, state: &State| {
                state.follower.has_flush && state.follower.follows_successor
            }),
        ]
    }
}

const IN_PLACE: &str = "a follower freezes just the records that its owner did";
const READABLE: &str = "no record is read by a table with a freeze that its writer lacked";
const KEPT: &str = "a table is not loaded anew for a flush whose freeze it could have had";

#[test]
fn a_follower_keeps_its_table_through_a_flush_and_a_handoff_by_each_safeguard() {
    prove("followed freeze", FollowedFreeze { removed: None });
    for (safeguard, promise) in [
        (Safeguard::InTime, IN_PLACE),
        (Safeguard::SameFreeze, READABLE),
        (Safeguard::AwaitNews, KEPT),
    ] {
        refute(safeguard, FollowedFreeze { removed: Some(safeguard) }, promise);
    }
}
