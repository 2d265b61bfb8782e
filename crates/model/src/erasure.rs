//! One deletion in one database (`erasure.rs` in `database`, and `policy.rs` in `map` and `node`),
//! while a gateway with an old policy keeps sending, files are compacted, and the owner is replaced.
//!
//! Once the map says that the deleted record is purged, readers trust summaries and stop filtering
//! lines. So no object may have it from then on.

use stateright::{Model, Property};

use crate::{prove, refute};

/// Sets of records.
const KEPT: u8 = 1;
const DELETED: u8 = 2;
const SENDS: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// An owner refuses a part that passed an earlier policy.
    Fence,
    /// The owner waits for the writes that it let in before it knew.
    AwaitWrites,
    Flush,
    /// The owner checks the list as it then is, until no file is left.
    CheckAgain,
    /// A compaction is void if one of its inputs has been replaced.
    VoidCompaction,
    /// The owner waits for the compactions that are under way, whose output may be litter.
    AwaitCompaction,
    /// The owner reports only once the files that nothing lists are deleted.
    AwaitSweep,
}

struct Erasure {
    removed: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Unaware,
    Draining,
    Flushing,
    Rewriting,
    Settling,
    Sweeping,
    Purged,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    sends: u8,
    /// What the owner has let in, and not yet applied.
    in_flight: u8,
    acknowledged: u8,
    /// The records in no file, which outlive an owner, in the log.
    unflushed: u8,
    /// The records of each object that has been written. A deleted one has none.
    objects: Vec<u8>,
    listed: Vec<usize>,
    /// A running compaction's inputs, and what it has read.
    compaction: Option<(Vec<usize>, u8)>,
    phase: Phase,
    is_taken_over: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    Send(u8),
    Apply,
    Flush,
    BeginCompaction,
    EndCompaction,
    Sweep,
    Rewrite(usize),
    /// The next step of `Database::purge`.
    Advance,
    TakeOver,
}

impl State {
    fn put(&mut self, records: u8) -> usize {
        self.objects.push(records);
        self.objects.len() - 1
    }

    fn in_list(&self) -> u8 {
        self.listed.iter().fold(0, |all, &object| all | self.objects[object])
    }

    fn litter(&self) -> Option<usize> {
        (0..self.objects.len())
            .find(|object| self.objects[*object] != 0 && !self.listed.contains(object))
    }
}

const GONE: &str = "once the map says so, the deleted record is nowhere";
const UNTOUCHED: &str = "the other record stays";

impl Model for Erasure {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::{Advance, Apply, BeginCompaction, EndCompaction, Flush, Sweep, TakeOver};
        steps.extend([KEPT, DELETED].map(Step::Send));
        steps.extend([Apply, Flush, BeginCompaction, EndCompaction, Sweep, Advance, TakeOver]);
        steps.extend((0..state.listed.len()).map(Step::Rewrite));
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = last.clone();
        let unless =
            |safeguard, stops: bool| (!stops || self.removed == Some(safeguard)).then_some(());
        match step {
            Step::Send(record) if last.sends < SENDS => {
                unless(Safeguard::Fence, record == DELETED && last.phase != Phase::Unaware)?;
                state.sends += 1;
                state.in_flight |= record;
            }
            Step::Apply => {
                state.unflushed |= last.in_flight;
                state.acknowledged |= std::mem::take(&mut state.in_flight);
            }
            Step::Flush if last.unflushed != 0 => {
                let file = state.put(last.unflushed);
                state.listed.push(file);
                state.unflushed = 0;
            }
            Step::BeginCompaction if last.compaction.is_none() && last.listed.len() > 1 => {
                state.compaction = Some((last.listed.clone(), last.in_list()));
            }
            Step::EndCompaction => {
                let (inputs, records) = state.compaction.take()?;
                let output = state.put(records);
                let is_void = inputs.iter().any(|input| !last.listed.contains(input));
                if unless(Safeguard::VoidCompaction, is_void).is_some() {
                    state.listed.retain(|object| !inputs.contains(object));
                    state.listed.push(output);
                }
            }
            Step::Sweep => state.objects[last.litter()?] = 0,
            Step::Rewrite(at) if last.phase == Phase::Rewriting => {
                let records =
                    Some(last.objects[last.listed[at]]).filter(|records| records & DELETED != 0)?;
                state.listed[at] = state.put(records & !DELETED);
            }
            Step::Advance => {
                let (safeguard, stops, next) = match last.phase {
                    Phase::Unaware => (Safeguard::Fence, false, Phase::Draining),
                    Phase::Draining => {
                        (Safeguard::AwaitWrites, last.in_flight != 0, Phase::Flushing)
                    }
                    Phase::Flushing => (Safeguard::Flush, last.unflushed != 0, Phase::Rewriting),
                    Phase::Rewriting => {
                        (Safeguard::CheckAgain, last.in_list() & DELETED != 0, Phase::Settling)
                    }
                    Phase::Settling => {
                        (Safeguard::AwaitCompaction, last.compaction.is_some(), Phase::Sweeping)
                    }
                    Phase::Sweeping => {
                        (Safeguard::AwaitSweep, last.litter().is_some(), Phase::Purged)
                    }
                    Phase::Purged => return None,
                };
                unless(safeguard, stops)?;
                state.phase = next;
            }
            Step::TakeOver if !last.is_taken_over && last.phase != Phase::Purged => {
                // The new owner may have an older map. The former one's last output is litter.
                state.compaction.take().into_iter().for_each(|job| _ = state.put(job.1));
                state.is_taken_over = true;
                state.in_flight = 0;
                state.phase = Phase::Unaware;
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(GONE, |_, state: &State| {
                let mut all = state.objects.iter().chain([&state.unflushed]);
                state.phase != Phase::Purged || all.all(|records| records & DELETED == 0)
            }),
            Property::always(UNTOUCHED, |_, state: &State| {
                (state.in_list() | state.unflushed) & KEPT == state.acknowledged & KEPT
            }),
            Property::sometimes(
                "both are stored, and a new owner purges one",
                |_, state: &State| {
                    state.is_taken_over
                        && state.phase == Phase::Purged
                        && state.acknowledged == KEPT | DELETED
                },
            ),
        ]
    }
}

#[test]
fn a_deletion_that_is_reported_done_is_complete_and_takes_nothing_else() {
    use Safeguard::{
        AwaitCompaction, AwaitSweep, AwaitWrites, CheckAgain, Fence, Flush, VoidCompaction,
    };
    prove("erasure", Erasure { removed: None });
    for safeguard in
        [Fence, AwaitWrites, Flush, CheckAgain, VoidCompaction, AwaitCompaction, AwaitSweep]
    {
        refute(safeguard, Erasure { removed: Some(safeguard) }, GONE);
    }
}
