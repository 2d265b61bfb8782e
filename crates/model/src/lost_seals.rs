//! A writer and its successor, in a store that may lose a log's seals, its mark and a backup manifest (`log::fence`).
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
    /// A mark that is missing does not count as open.
    LookNeedsOpenMark,
    /// A PUT that is sent again does not rely on an earlier attempt's look.
    LookWithEachAttempt,
    /// Without it, the model is that of a machine whose clock stops in the middle of a PUT.
    LookAfterSlowPut,
    OnlyFollowerVouches,
    /// A writer with no standby reads the map again, however new its copy seems by its clock.
    NewMap,
    /// The map proves nothing after a standby's dismissal, until a look has found the mark open.
    LookAfterDismissal,
    /// `Manifest::seals`.
    RecordedPlace,
    /// `Footer::seals`.
    RepeatedPlace,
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
enum Mark {
    #[default]
    Open,
    Sealed,
    Lost,
}

/// What the map says of the successor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    None,
    /// The successor may take over with no change to the map.
    Standby,
    /// The successor was a standby, and serves only if it had taken over by then.
    Dismissed,
    Owner,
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
    mark: Mark,
    successor: Role,
    has_looked_since_dismissal: bool,
    has_lost_seals: bool,
    has_lost_backup: bool,
    /// The successor's log has a slot, whose records build on what it has replayed.
    has_successor_logged: bool,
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
    /// The map's word, for a writer that has no standby.
    ReadMap,
    Appoint,
    Dismiss,
    Grant,
    Put,
    Acknowledge,
    /// `Scanner::seal` sends these two together.
    Seal,
    Mark,
    LoseSeals,
    LoseMark,
    LoseBackup,
    SuccessorLogs,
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
        actions.extend([Send, Look, Ask, Put, Acknowledge, Seal, Mark, SuccessorLogs, ReplayLater]);
        actions.extend([LoseSeals, LoseMark, LoseBackup, ReadMap, Appoint, Dismiss, Grant]);
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        let next = last.acknowledged;
        let serves = last.replayed().is_some();
        let seems_open = last.mark == Mark::Open
            || last.mark == Mark::Lost && !self.holds(Safeguard::LookNeedsOpenMark);
        let may_take_over = matches!(last.successor, Role::Standby | Role::Owner);
        match step {
            Step::Send if next < SLOTS => {
                let earlier = last.attempt.filter(|_| !self.holds(Safeguard::LookWithEachAttempt));
                state.attempt = Some(Attempt {
                    is_proven: earlier.is_some_and(|attempt| attempt.is_proven),
                    began_before_takeover: last.replayed().is_none(),
                    ..Attempt::default()
                });
            }
            Step::Look if seems_open => {
                state.attempt.as_mut()?.is_proven = true;
                state.has_looked_since_dismissal = last.successor == Role::Dismissed;
            }
            Step::ReadMap => {
                state.attempt.as_mut()?.is_proven |= match last.successor {
                    Role::None => true,
                    Role::Standby => false,
                    Role::Dismissed => {
                        last.has_looked_since_dismissal
                            || !self.holds(Safeguard::LookAfterDismissal)
                    }
                    Role::Owner => !self.holds(Safeguard::NewMap),
                };
            }
            Step::Appoint if last.successor == Role::None => state.successor = Role::Standby,
            Step::Dismiss if last.successor == Role::Standby => state.successor = Role::Dismissed,
            Step::Grant => state.successor = Role::Owner,
            Step::Ask
                if last.sealed_at.is_none() && !last.has_marked
                    || !self.holds(Safeguard::OnlyFollowerVouches) =>
            {
                state.attempt.as_mut()?.is_proven = true;
            }
            Step::Put if last.places[next] != Place::Seal => {
                let attempt = state.attempt.as_mut().filter(|attempt| !attempt.is_stored)?;
                state.places[next] = Place::Slot;
                attempt.is_stored = true;
                attempt.is_proven &= !(attempt.is_slow && self.holds(Safeguard::LookAfterSlowPut));
            }
            Step::Acknowledge => {
                state.attempt.take_if(|attempt| attempt.is_stored && attempt.is_proven)?;
                state.acknowledged += 1;
            }
            Step::Seal if may_take_over && last.sealed_at.is_none() => {
                let end = last.places.iter().position(|&place| place == Place::Free)?;
                state.places[end] = Place::Seal;
                state.sealed_at = Some(end);
                if !self.holds(Safeguard::Seal) {
                    state.places = last.places;
                }
            }
            Step::Mark if may_take_over && !last.has_marked => {
                state.has_marked = true;
                if self.holds(Safeguard::Mark) {
                    state.mark = Mark::Sealed;
                }
            }
            Step::LoseSeals if serves && !last.has_lost_seals => {
                state.places[last.sealed_at?] = Place::Free;
                state.has_lost_seals = true;
                state
                    .attempt
                    .iter_mut()
                    .for_each(|attempt| attempt.is_slow = attempt.began_before_takeover);
            }
            Step::LoseMark => state.mark = Mark::Lost,
            Step::LoseBackup if serves => state.has_lost_backup = true,
            // A later owner seals the successor's log before it replays.
            Step::SuccessorLogs if serves && last.replayed_later.is_none() => {
                state.has_successor_logged = true;
            }
            Step::ReplayLater if last.replayed_later.is_none() => {
                let is_on_record = !last.has_lost_backup && self.holds(Safeguard::RecordedPlace)
                    || last.has_successor_logged && self.holds(Safeguard::RepeatedPlace);
                let recorded = Some(last.replayed()?).filter(|_| is_on_record);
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
                // With nothing built on the log's end, one more slot only adds unacknowledged records.
                let may_add = state.has_lost_backup && !state.has_successor_logged;
                let later = state.replayed_later.or(state.replayed());
                later == state.replayed() || may_add && later > state.replayed()
            }),
            Property::sometimes("a slot lands in a lost seal's place", |_, state: &State| {
                state.replayed().is_some_and(|end| end > 0 && state.places[end] == Place::Slot)
            }),
        ]
    }
}

#[test]
fn a_replaced_writer_acknowledges_nothing_although_its_seals_and_its_mark_are_lost() {
    prove("lost seals", LostSeals { removed: None });
}

#[test]
fn each_safeguard_against_lost_seals_is_needed() {
    use Safeguard::*;
    for safeguard in
        [Seal, Mark, LookNeedsOpenMark, LookWithEachAttempt, LookAfterSlowPut, OnlyFollowerVouches]
    {
        refute(safeguard, LostSeals { removed: Some(safeguard) }, SEEN);
    }
    for safeguard in [NewMap, LookAfterDismissal] {
        refute(safeguard, LostSeals { removed: Some(safeguard) }, SEEN);
    }
    for safeguard in [RecordedPlace, RepeatedPlace] {
        refute(safeguard, LostSeals { removed: Some(safeguard) }, ALIKE);
    }
}
