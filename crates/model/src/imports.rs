//! An import's fence in one database (`Database::settle`, and `policy/drain.rs` in `node`), while a
//! gateway with the former policy keeps sending, and a standby with an older map takes over.
//!
//! The import then reads the database once, and copies what is lacking. So no sender's part may be
//! stored from then on.

use stateright::{Model, Property};

use crate::{prove, refute};

const SENDS: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// The owner waits for the map that has the fence.
    AwaitMap,
    /// The owner waits for the writes that it let in before.
    AwaitPasses,
    /// The owner notes the map's generation in the manifest, and no successor takes a part by an earlier one.
    NoteInManifest,
    /// The owner waits for a slot that follows those in its queue.
    Barrier,
}

struct Fencing {
    removed: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    AwaitingMap,
    Draining,
    Noting,
    AwaitingSlot,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Writer {
    knows_fence: bool,
    /// Whether the manifest that it claimed had the note.
    must_know_fence: bool,
    has_passed_part: bool,
    has_queued_part: bool,
    phase: Phase,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    sends: u8,
    writers: [Writer; 2],
    /// Whose token the manifest has.
    claimant: usize,
    /// The writers before this one are sealed out, and those after it have yet to serve.
    serving: usize,
    is_noted: bool,
    is_settled: bool,
    is_changed_since: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    SeeMap(usize),
    Pass,
    Queue,
    Store,
    /// The next step of `Database::settle`.
    Advance,
    Claim,
    Seal,
}

const STILL: &str = "no sender's part is stored once the fence has settled";

impl Model for Fencing {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::{Advance, Claim, Pass, Queue, Seal, SeeMap, Store};
        steps.extend([SeeMap(0), SeeMap(1), Pass, Queue, Store, Advance, Claim, Seal]);
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = last.clone();
        let writer = &mut state.writers[last.serving];
        let unless =
            |safeguard, stops: bool| (!stops || self.removed == Some(safeguard)).then_some(());
        match step {
            Step::SeeMap(number) => state.writers[number].knows_fence = true,
            Step::Pass if last.sends < SENDS && !writer.knows_fence => {
                unless(Safeguard::NoteInManifest, writer.must_know_fence)?;
                writer.has_passed_part = true;
                state.sends += 1;
            }
            Step::Queue => writer.has_queued_part |= std::mem::take(&mut writer.has_passed_part),
            Step::Store if writer.has_queued_part => {
                writer.has_queued_part = false;
                state.is_changed_since |= last.is_settled;
            }
            Step::Advance => match writer.phase {
                Phase::AwaitingMap => {
                    unless(Safeguard::AwaitMap, !writer.knows_fence)?;
                    writer.phase = Phase::Draining;
                }
                Phase::Draining => {
                    unless(Safeguard::AwaitPasses, writer.has_passed_part)?;
                    writer.phase = Phase::Noting;
                }
                Phase::Noting if last.claimant == last.serving => {
                    writer.phase = Phase::AwaitingSlot;
                    state.is_noted = true;
                }
                Phase::Noting => return None,
                Phase::AwaitingSlot => {
                    unless(Safeguard::Barrier, writer.has_queued_part)?;
                    state.is_settled = true;
                }
            },
            Step::Claim if last.claimant == 0 => {
                state.claimant = 1;
                state.writers[1].must_know_fence = last.is_noted;
            }
            Step::Seal => state.serving = last.claimant,
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(STILL, |_, state: &State| !state.is_changed_since),
            Property::sometimes("the successor settles it after a part", |_, state: &State| {
                state.is_settled && state.sends > 0 && state.writers[0].phase != Phase::AwaitingSlot
            }),
        ]
    }
}

#[test]
fn an_import_reads_a_database_that_senders_can_no_longer_change() {
    use Safeguard::{AwaitMap, AwaitPasses, Barrier, NoteInManifest};
    prove("imports", Fencing { removed: None });
    for safeguard in [AwaitMap, AwaitPasses, NoteInManifest, Barrier] {
        refute(safeguard, Fencing { removed: Some(safeguard) }, STILL);
    }
}
