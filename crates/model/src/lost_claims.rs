//! An owner that dies around its first record, and a manifest and backup that are both rolled back to
//! before its claim, at any moment (`database/lost_claims.rs` and `coordinator/claims.rs`).

use stateright::{Model, Property};

use crate::{prove, refute};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// The coordinator notes the backup of a lease that it ends.
    NoteBackup,
    CoordinatorLooks,
    NewOwnerLooks,
    /// A new owner starts over if the manifest has lost a claim since it was loaded.
    StartOver,
    ReaderLooks,
    /// The map lists the lease that has ended, as one that was restored may not.
    ListLease,
}

/// When the new owner's process started. The first two are safe even if the map does not list the lease. A reader's is as old as the lease.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Start {
    BeforeFailover,
    AfterCoordinatorsLook,
    AnyTime,
}

struct LostClaims {
    start: Start,
    removed: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Manifest {
    lists_owner: bool,
    is_new_owners: bool,
}

/// How far a node has got that reads the manifest, and then looks through the owner's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Look {
    #[default]
    Due,
    Loaded(Manifest),
    Looked(Manifest),
    Done,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    manifest: Manifest,
    /// The backup has the owner's claim.
    is_backed_up: bool,
    has_claimed: bool,
    has_logged: bool,
    is_acknowledged: bool,
    /// The map refuses a manifest without that claim.
    is_noted: bool,
    has_failed_over: bool,
    is_rolled_back: bool,
    coordinator: Look,
    new_owner: Look,
    is_answer_short: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    Claim,
    Log,
    WriteBackup,
    Acknowledge,
    Report,
    /// The owner is dead by then.
    FailOver,
    RollBack,
    Coordinator,
    NewOwner,
    /// `reader/ownerless.rs`.
    Read,
}

impl State {
    /// `Stored::load`.
    fn load(&self) -> Option<Manifest> {
        (self.manifest.lists_owner || !self.is_noted).then_some(self.manifest)
    }

    /// `claim_again`, which a later token's claim stops. Returns the manifest as it was last seen.
    fn restore(&mut self, loaded: Manifest) -> Manifest {
        if loaded.lists_owner || !self.has_logged || self.manifest.is_new_owners {
            return loaded;
        }
        self.manifest.lists_owner = true;
        self.manifest
    }
}

impl LostClaims {
    fn holds(&self, safeguard: Safeguard) -> bool {
        self.removed != Some(safeguard)
    }

    fn step_coordinator(&self, state: &mut State) -> Option<Look> {
        match state.coordinator {
            Look::Due => {
                state.is_noted |= state.is_backed_up && self.holds(Safeguard::NoteBackup);
                Some(state.load().map_or(Look::Done, Look::Loaded))
            }
            Look::Loaded(loaded) => {
                if self.holds(Safeguard::CoordinatorLooks) {
                    state.restore(loaded);
                }
                Some(Look::Done)
            }
            Look::Looked(_) | Look::Done => None,
        }
    }

    /// A standby loads the manifest before the failover.
    fn step_new_owner(&self, state: &mut State) -> Option<Look> {
        let has_started = match self.start {
            Start::BeforeFailover => true,
            Start::AfterCoordinatorsLook => state.coordinator == Look::Done,
            Start::AnyTime => state.has_failed_over,
        };
        match state.new_owner {
            Look::Due if has_started => state.load().map(Look::Loaded),
            Look::Loaded(loaded) if state.has_failed_over => {
                let knows_lease = match self.start {
                    Start::BeforeFailover => true,
                    Start::AfterCoordinatorsLook => false,
                    Start::AnyTime => self.holds(Safeguard::ListLease),
                };
                let looks = knows_lease && self.holds(Safeguard::NewOwnerLooks);
                Some(Look::Looked(if looks { state.restore(loaded) } else { loaded }))
            }
            Look::Looked(loaded) if loaded == state.manifest => {
                state.manifest.is_new_owners = true;
                Some(Look::Done)
            }
            Look::Looked(loaded) => {
                let again = state.load()?;
                let has_gone_back = loaded.lists_owner && !again.lists_owner;
                let starts_over = has_gone_back && self.holds(Safeguard::StartOver);
                Some(if starts_over { Look::Due } else { Look::Looked(again) })
            }
            _ => None,
        }
    }
}

const WHOLE: &str = "no answer lacks the acknowledged record";

impl Model for LostClaims {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        match state.has_failed_over {
            true => steps.push(Coordinator),
            false => steps.extend([Claim, Log, WriteBackup, Acknowledge, Report, FailOver]),
        }
        steps.extend([NewOwner, Read]);
        // The new owner's own claim is that of the next run.
        steps.extend((!state.is_rolled_back && !state.manifest.is_new_owners).then_some(RollBack));
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        match step {
            Step::Claim if !last.has_claimed => {
                state.has_claimed = true;
                state.manifest.lists_owner = true;
            }
            Step::Claim => return None,
            Step::Log => state.has_logged = last.has_claimed,
            Step::WriteBackup if last.has_claimed => {
                // The newer copy stands in for the other.
                state.is_backed_up = true;
                state.manifest.lists_owner = true;
            }
            Step::WriteBackup => return None,
            Step::Acknowledge => state.is_acknowledged |= last.has_logged && last.is_backed_up,
            Step::Report => state.is_noted |= last.is_backed_up,
            Step::FailOver => state.has_failed_over = true,
            Step::RollBack => {
                (state.manifest, state.is_backed_up) = Default::default();
                state.is_rolled_back = true;
            }
            Step::Coordinator => state.coordinator = self.step_coordinator(&mut state)?,
            Step::NewOwner => state.new_owner = self.step_new_owner(&mut state)?,
            Step::Read => {
                let is_behind = !last.load()?.lists_owner && last.has_logged;
                let gives_way = self.holds(Safeguard::ReaderLooks);
                state.is_answer_short |= is_behind && !gives_way && last.is_acknowledged;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(WHOLE, |_, state: &State| {
                let Manifest { lists_owner, is_new_owners } = state.manifest;
                !(state.is_answer_short || state.is_acknowledged && is_new_owners && !lists_owner)
            }),
            Property::sometimes("a new owner serves after a rollback", |_, state: &State| {
                state.is_rolled_back && state.is_acknowledged && state.manifest.is_new_owners
            }),
        ]
    }
}

#[test]
fn a_claim_that_the_map_never_learnt_of_is_not_lost() {
    use Safeguard::*;
    for (start, needed) in [
        (Start::BeforeFailover, &[NewOwnerLooks, StartOver, ReaderLooks][..]),
        (Start::AfterCoordinatorsLook, &[NoteBackup, CoordinatorLooks]),
        (Start::AnyTime, &[ListLease]),
    ] {
        prove(&format!("lost claims, {start:?}"), LostClaims { start, removed: None });
        for &safeguard in needed {
            refute(safeguard, LostClaims { start, removed: Some(safeguard) }, WHOLE);
        }
    }
}
