//! A writer and its successor, in a store that may lose a log's seals or their mark (`log::fence`).
//!
//! One thing is assumed of time: a writer notices a PUT that outlasts both a takeover and the loss of
//! its seals. It need not notice a pause anywhere else.

use stateright::{Model, Property};

use crate::{prove, refute};

const SLOTS: usize = 3;
const SEEN: &str = "the successor has every acknowledged slot";
const ALIKE: &str = "a later owner replays the same slots as the successor";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    Seal,
    Mark,
    /// A PUT that is sent again does not rely on an earlier attempt's look.
    LookWithEachAttempt,
    /// Without it, the model is that of a machine whose clock stops in the middle of a PUT.
    LookAfterSlowPut,
    OnlyFollowerVouches,
    /// `Manifest::seals`.
    RecordedPlace,
}

struct LostSeals {
    removed: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Place {
    #[default]
    Free,
    Seal,
    Slot,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Attempt {
    is_proven: bool,
    is_stored: bool,
    began_before_takeover: bool,
    is_slow: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    places: [Place; SLOTS + 1],
    has_mark: bool,
    has_lost: bool,
    attempt: Option<Attempt>,
    acknowledged: usize,
    sealed_at: Option<usize>,
    has_marked: bool,
    replayed_later: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    /// `Bucket::swap_beside`, whose two requests may arrive in either order.
    Send,
    Look,
    /// The successor's word, which does as well as a look.
    Ask,
    Put,
    Acknowledge,
    /// `Scanner::seal` sends these two together.
    Seal,
    Mark,
    LoseSeals,
    LoseMark,
    ReplayLater,
}

impl State {
    /// How many slots the successor has, once it serves.
    fn replayed(&self) -> Option<usize> {
        self.sealed_at.filter(|_| self.has_marked)
    }
}

impl LostSeals {
    fn holds(&self, safeguard: Safeguard) -> bool {
        self.removed != Some(safeguard)
    }
}

impl Model for LostSeals {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Step>) {
        use Step::*;
        actions.extend([Send, Look, Ask, Put, Acknowledge, Seal, Mark, LoseSeals, LoseMark]);
        actions.push(ReplayLater);
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let (mut state, next) = (*last, last.acknowledged);
        let may_lose = last.replayed().is_some() && !last.has_lost;
        match step {
            Step::Send if next < SLOTS => {
                let earlier = last.attempt.filter(|_| !self.holds(Safeguard::LookWithEachAttempt));
                state.attempt = Some(Attempt {
                    is_proven: earlier.is_some_and(|own| own.is_proven),
                    began_before_takeover: last.replayed().is_none(),
                    ..Attempt::default()
                });
            }
            Step::Look if !last.has_mark => state.attempt.as_mut()?.is_proven = true,
            Step::Ask
                if last.sealed_at.is_none() && !last.has_marked
                    || !self.holds(Safeguard::OnlyFollowerVouches) =>
            {
                state.attempt.as_mut()?.is_proven = true;
            }
            Step::Put if last.places[next] != Place::Seal => {
                let attempt = state.attempt.as_mut().filter(|own| !own.is_stored)?;
                (state.places[next], attempt.is_stored) = (Place::Slot, true);
                attempt.is_proven &= !(attempt.is_slow && self.holds(Safeguard::LookAfterSlowPut));
            }
            Step::Acknowledge => {
                state.attempt.take_if(|own| own.is_stored && own.is_proven)?;
                state.acknowledged += 1;
            }
            Step::Seal if last.sealed_at.is_none() => {
                let end = last.places.iter().position(|&place| place == Place::Free)?;
                (state.places[end], state.sealed_at) = (Place::Seal, Some(end));
                if !self.holds(Safeguard::Seal) {
                    state.places = last.places;
                }
            }
            Step::Mark if !last.has_marked => {
                (state.has_marked, state.has_mark) = (true, self.holds(Safeguard::Mark));
            }
            Step::LoseSeals if may_lose => {
                (state.places[last.sealed_at?], state.has_lost) = (Place::Free, true);
                state.attempt.iter_mut().for_each(|own| own.is_slow = own.began_before_takeover);
            }
            Step::LoseMark if may_lose => (state.has_mark, state.has_lost) = (false, true),
            Step::ReplayLater => {
                let recorded =
                    Some(last.replayed()?).filter(|_| self.holds(Safeguard::RecordedPlace));
                let found = last.places.iter().position(|&place| place != Place::Slot);
                state.replayed_later = recorded.or(found);
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SEEN, |_, state: &State| {
                state.replayed().is_none_or(|replayed| state.acknowledged <= replayed)
            }),
            Property::always(ALIKE, |_, state: &State| {
                state.replayed_later.is_none_or(|later| Some(later) == state.replayed())
            }),
            Property::sometimes("a slot lands in a lost seal's place", |_, state: &State| {
                state.replayed().is_some_and(|end| end > 0 && state.places[end] == Place::Slot)
            }),
        ]
    }
}

#[test]
fn a_replaced_writer_acknowledges_nothing_although_its_seals_or_their_mark_are_lost() {
    prove("lost seals", LostSeals { removed: None });
}

#[test]
fn each_safeguard_against_lost_seals_is_needed() {
    use Safeguard::*;
    for safeguard in [Seal, Mark, LookWithEachAttempt, LookAfterSlowPut, OnlyFollowerVouches] {
        refute(safeguard, LostSeals { removed: Some(safeguard) }, SEEN);
    }
    refute(RecordedPlace, LostSeals { removed: Some(RecordedPlace) }, ALIKE);
}
