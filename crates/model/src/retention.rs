//! One old record, which is deleted and sent again while the retention is shortened and raised
//! (`leases::renew_tokens`, `database/gc/expiry.rs` and `Writer::store`).

use stateright::{Model, Property};

use crate::{prove, refute};

const TOKENS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// A floor that falls comes with a new token.
    NewToken,
    /// An owner judges a record only by a map that names its token.
    OwnMap,
    /// Before it acknowledges a part that it has not logged, it has the bucket confirm its token.
    Confirmation,
}

struct Retention {
    removed: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Map {
    token: u8,
    /// The record is below the floor.
    is_expired: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Owner {
    map: Map,
    /// The owner's table takes the record for a repeat.
    remembers: bool,
    /// A manifest without the record is on its way.
    is_deleting: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    map: Map,
    owners: [Option<Owner>; TOKENS],
    /// The token in the manifest.
    fence: u8,
    is_stored: bool,
    /// The record was sent since the floor last fell. Only then is an acknowledgment a promise.
    is_sent: bool,
    is_owed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    Shorten,
    Raise,
    Send,
    Open,
    Poll(u8),
    /// With whether the part has other records too, which are new and so are logged.
    Write(u8, bool),
    Expire(u8),
    Commit(u8),
}

impl Retention {
    fn holds(&self, safeguard: Safeguard) -> bool {
        self.removed != Some(safeguard)
    }
}

const KEPT: &str = "a record that was acknowledged since the floor fell is stored";

impl Model for Retention {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Shorten, Raise, Send, Open]);
        steps.extend(
            (0..TOKENS as u8).flat_map(|at| {
                [Poll(at), Write(at, false), Write(at, true), Expire(at), Commit(at)]
            }),
        );
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        let map = last.map;
        match step {
            Step::Shorten => {
                (state.map.is_expired, state.is_sent, state.is_owed) = (true, false, false)
            }
            Step::Raise if map.is_expired => {
                let token = map.token + u8::from(self.holds(Safeguard::NewToken));
                state.map =
                    Some(Map { token, is_expired: false }).filter(|_| token < TOKENS as u8)?;
            }
            Step::Raise => return None,
            Step::Send => state.is_sent = !map.is_expired,
            Step::Open => {
                let opened = Owner { map, remembers: state.is_stored, is_deleting: false };
                state.owners[map.token as usize].get_or_insert(opened);
                state.fence = map.token;
            }
            Step::Poll(token) => state.owners[token as usize].as_mut()?.map = map,
            Step::Write(token, has_others) => {
                let owner = state.owners[token as usize].as_mut()?;
                let is_named = owner.map.token == token || !self.holds(Safeguard::OwnMap);
                let is_unfenced = match has_others || !owner.remembers {
                    true => state.fence == token,
                    false => map.token == token || !self.holds(Safeguard::Confirmation),
                };
                if !state.is_sent || owner.map.is_expired || !is_named || !is_unfenced {
                    return None;
                }
                state.is_stored |= !std::mem::replace(&mut owner.remembers, true);
                state.is_owed = true;
            }
            Step::Expire(token) => {
                let owner = state.owners[token as usize].as_mut()?;
                owner.is_deleting |= owner.map.is_expired;
            }
            Step::Commit(token) => {
                let owner = state.owners[token as usize].as_mut()?;
                state.is_stored &=
                    !(std::mem::take(&mut owner.is_deleting) && state.fence == token);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, state: &State| state.is_stored || !state.is_owed),
            Property::sometimes("it is owed after two raises", |_, state: &State| {
                state.is_owed && state.fence == 2
            }),
        ]
    }
}

#[test]
fn nothing_is_taken_for_a_repeat_of_what_was_deleted() {
    prove("retention", Retention { removed: None });
    for safeguard in [Safeguard::NewToken, Safeguard::OwnMap, Safeguard::Confirmation] {
        refute(safeguard, Retention { removed: Some(safeguard) }, KEPT);
    }
}
