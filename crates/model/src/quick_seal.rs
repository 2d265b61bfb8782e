//! A follower seals a log with no scan, and accepts later slots by their footers (`wal/src/tails.rs`).
//!
//! The writer is only slow, so it goes on while it is sealed, and its PUTs land in any order. The seals
//! and the listing are sent together, and so land in any order too. The store may lose slots. None is
//! trimmed, since the follower's manifest needs an earlier one: the model of the shared log has that.

use stateright::{Model, Property};

use crate::{prove, refute};

const SLOTS: u8 = 6;
/// The first slot that the follower has not heard of.
const NEXT: u8 = 1;
const UNANNOUNCED_SLOTS: u8 = 1;
const MAX_SLOTS_IN_FLIGHT: u8 = 2;
const LOSSES: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// The writer acknowledges a slot only after all before it, so one that has overtaken a seal holds nothing.
    StoredPrefix,
    /// A slot after the seal must have been sent before the seal's place was stored.
    Footer,
    /// A listed slot that lies past the places that were filled calls for a scan.
    AllRead,
    /// So does one that was listed, and gone when its place was filled.
    ListedFound,
}

struct QuickSeal {
    removed: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Object {
    Seal,
    Slot { stored_below: u8 },
}

type Places = [Option<Object>; SLOTS as usize];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    bucket: Places,
    losses: u8,
    sent: Places,
    /// The writer has heard that this slot is stored, and has acknowledged it.
    acknowledged: u8,
    /// What `fill` has found or put in each place.
    filled: Places,
    listed: Option<Places>,
    /// The seal at which the follower has taken the log to end.
    end: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    Send,
    Land(u8),
    Acknowledge(u8),
    Lose(u8),
    Fill(u8),
    List,
    Accept,
}

const COMPLETE: &str = "the log ends after every acknowledged slot, unless the store has lost one";
const NOTICED: &str = "no seal ends the log where the listed slots show that one was stored";

fn is_slot(object: Option<Object>) -> bool {
    matches!(object, Some(Object::Slot { .. }))
}

impl State {
    /// The places that the follower fills. There are more once it has found the usual count of slots.
    fn places(&self) -> std::ops::Range<u8> {
        let is_slow = (NEXT..NEXT + UNANNOUNCED_SLOTS).all(|at| is_slot(self.filled[at as usize]));
        NEXT..NEXT + UNANNOUNCED_SLOTS + 1 + if is_slow { MAX_SLOTS_IN_FLIGHT } else { 0 }
    }
}

impl QuickSeal {
    fn holds(&self, safeguard: Safeguard) -> bool {
        self.removed != Some(safeguard)
    }

    /// The end of `seal`. `None` if it still waits, or leaves the log to a scan.
    fn accept(&self, state: &State) -> Option<u8> {
        let listed = state.listed?;
        let seal = state.places().find(|&at| !is_slot(state.filled[at as usize]))?;
        state.filled[seal as usize]?;
        let last = (0..SLOTS).rfind(|&at| is_slot(listed[at as usize]))?;
        let is_harmless = |at: u8| match state.filled[at as usize] {
            _ if !state.places().contains(&at) => !self.holds(Safeguard::AllRead),
            Some(Object::Slot { stored_below }) => {
                stored_below <= seal || !self.holds(Safeguard::Footer)
            }
            Some(Object::Seal) => {
                !is_slot(listed[at as usize]) || !self.holds(Safeguard::ListedFound)
            }
            None => false,
        };
        (last != seal && (seal + 1..=last).all(is_harmless)).then_some(seal)
    }
}

impl Model for QuickSeal {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut announced = Places::default();
        announced[0] = Some(Object::Slot { stored_below: 0 });
        vec![State { bucket: announced, sent: announced, ..State::default() }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Send, List, Accept]);
        for slot in NEXT..SLOTS {
            steps.extend([Land, Acknowledge, Lose, Fill].map(|step| step(slot)));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        match step {
            Step::Send => {
                let stored_below = last.acknowledged + 1;
                let mut window = stored_below..SLOTS.min(stored_below + MAX_SLOTS_IN_FLIGHT);
                let slot = window.find(|&at| last.sent[at as usize].is_none())?;
                state.sent[slot as usize] = Some(Object::Slot { stored_below });
            }
            Step::Land(slot) => {
                _ = state.bucket[slot as usize].get_or_insert(last.sent[slot as usize]?)
            }
            Step::Acknowledge(slot)
                if is_slot(last.bucket[slot as usize])
                    && (slot == last.acknowledged + 1 || !self.holds(Safeguard::StoredPrefix)) =>
            {
                state.acknowledged = last.acknowledged.max(slot);
            }
            Step::Lose(slot) if is_slot(last.bucket[slot as usize]) && last.losses < LOSSES => {
                state.bucket[slot as usize] = None;
                state.losses += 1;
            }
            Step::Fill(at) if last.places().contains(&at) && last.filled[at as usize].is_none() => {
                state.filled[at as usize] =
                    Some(*state.bucket[at as usize].get_or_insert(Object::Seal));
            }
            Step::List if last.listed.is_none() => state.listed = Some(last.bucket),
            Step::Accept if last.end.is_none() => state.end = Some(self.accept(last)?),
            _ => return None,
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(COMPLETE, |_, state: &State| {
                state.losses > 0 || state.end.is_none_or(|seal| state.acknowledged < seal)
            }),
            Property::always(NOTICED, |_, state: &State| {
                let Some((seal, listed)) = state.end.zip(state.listed) else { return true };
                listed.iter().all(|object| {
                    !matches!(object, Some(Object::Slot { stored_below }) if *stored_below > seal)
                })
            }),
            Property::sometimes("a slot has overtaken the seal", |_, state: &State| {
                let both = state.end.zip(state.listed);
                both.is_some_and(|(seal, listed)| is_slot(listed[seal as usize + 1]))
            }),
            Property::sometimes(
                "a slow writer is sealed in the second round",
                |_, state: &State| state.end > Some(NEXT + UNANNOUNCED_SLOTS),
            ),
        ]
    }
}

#[test]
fn a_quick_seal_ends_the_log_where_a_scan_would() {
    prove("quick seal", QuickSeal { removed: None });
}

#[test]
fn each_safeguard_of_a_quick_seal_is_needed() {
    use Safeguard::*;
    for (safeguard, promise) in
        [(StoredPrefix, COMPLETE), (Footer, NOTICED), (AllRead, NOTICED), (ListedFound, NOTICED)]
    {
        refute(safeguard, QuickSeal { removed: Some(safeguard) }, promise);
    }
}
