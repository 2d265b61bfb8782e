//! An owner that flushes and frees a slot, two successors, and a manifest and backup that both go back to
//! before that flush, at any moment (`Manifest::skipped` and `database/open/claim.rs`).
//!
//! The successors' maps may be as old as their leases, so any manifest loads. Reports may be late.

use stateright::{Model, Property};

use crate::{prove, refute};

const SUCCESSORS: usize = 2;
/// Owner `n` writes the versions from `(n + 1) * VERSIONS_PER_OWNER` on.
const VERSIONS_PER_OWNER: u8 = 2;
const FLUSHED_VERSION: u8 = VERSIONS_PER_OWNER + 1;
const WHOLE: &str = "no owner logs or serves without the acknowledged record";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// `check_map`.
    MapAfterListing,
    /// A replay that has skipped takes no write before that check.
    LogAfterCheck,
    /// `Manifest::descends_from`, in place of a comparison of versions.
    ClaimRecordsSkip,
    /// `BackedUp::follows`.
    MapNotesOnlyDescendants,
    /// `Map::has_noted`.
    FreeOnlyForNotedToken,
}

struct OlderManifests {
    removed: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Manifest {
    version: u8,
    /// A bit for each version.
    skipped: u16,
    /// The manifest's files have the record. Otherwise it needs the first owner's slot.
    is_flushed: bool,
}

const UNFLUSHED: Manifest = Manifest { version: VERSIONS_PER_OWNER, skipped: 0, is_flushed: false };
const FLUSHED: Manifest = Manifest { version: FLUSHED_VERSION, skipped: 0, is_flushed: true };

impl Manifest {
    fn descends_from(self, version: u8) -> bool {
        self.version >= version && self.skipped >> version & 1 == 0
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Successor {
    claimed: Option<Manifest>,
    /// Whether its replay has the record, once it has listed the log.
    has_record: Option<bool>,
    has_logged: bool,
    is_confirmed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    manifest: Manifest,
    /// The version that the map has.
    noted: u8,
    has_flushed: bool,
    is_slot_freed: bool,
    is_rolled_back: bool,
    successors: [Successor; SUCCESSORS],
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    Flush,
    Report,
    /// The first owner's log may live on, for other databases or until a successor reaches it.
    Free,
    RollBack,
    Claim(usize),
    List(usize),
    Confirm(usize),
    Log(usize),
    /// By the successor's report, or by the coordinator's look at a backup that was never confirmed.
    NoteClaim(usize),
    FlushInherited(usize),
}

impl OlderManifests {
    fn holds(&self, safeguard: Safeguard) -> bool {
        self.removed != Some(safeguard)
    }

    fn note(&self, state: &mut State, backup: Manifest) {
        if backup.descends_from(state.noted) || !self.holds(Safeguard::MapNotesOnlyDescendants) {
            state.noted = state.noted.max(backup.version);
        }
    }

    fn claim(&self, found: Manifest, index: usize) -> Option<Manifest> {
        let version = (index as u8 + 2) * VERSIONS_PER_OWNER;
        let mut skipped = found.skipped;
        if self.holds(Safeguard::ClaimRecordsSkip) {
            (found.version + 1..version).for_each(|jumped| skipped |= 1 << jumped);
        }
        (found.version < version).then_some(Manifest { version, skipped, ..found })
    }
}

impl Model for OlderManifests {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            manifest: UNFLUSHED,
            noted: UNFLUSHED.version,
            has_flushed: false,
            is_slot_freed: false,
            is_rolled_back: false,
            successors: Default::default(),
        }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Flush, Report, Free, RollBack]);
        for step in [Claim, List, Confirm, Log, NoteClaim, FlushInherited] {
            steps.extend((0..SUCCESSORS).map(step));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        match step {
            Step::Flush if last.manifest == UNFLUSHED && !last.has_flushed => {
                state.manifest = FLUSHED;
                state.has_flushed = true;
            }
            Step::Report if last.has_flushed => self.note(&mut state, FLUSHED),
            Step::Free if last.has_flushed => {
                let takes_any = !self.holds(Safeguard::FreeOnlyForNotedToken);
                state.is_slot_freed |=
                    last.noted == FLUSHED_VERSION || takes_any && last.noted > FLUSHED_VERSION;
            }
            // The model `lost_claims` has a rollback to before a claim.
            Step::RollBack if last.manifest == FLUSHED && !last.is_rolled_back => {
                state.manifest = UNFLUSHED;
                state.is_rolled_back = true;
            }
            Step::Claim(index) => {
                state.manifest = self.claim(last.manifest, index)?;
                state.successors[index].claimed = Some(state.manifest);
            }
            Step::List(index) => {
                let successor = &mut state.successors[index];
                let has_record = successor.claimed?.is_flushed || !last.is_slot_freed;
                successor.has_record.get_or_insert(has_record);
            }
            Step::Confirm(index) => {
                let successor = &mut state.successors[index];
                successor.has_record?;
                successor.is_confirmed |= successor.claimed?.descends_from(last.noted)
                    || !self.holds(Safeguard::MapAfterListing);
            }
            Step::Log(index) => {
                let successor = &mut state.successors[index];
                let has_skipped = !successor.has_record?;
                let must_wait = has_skipped && self.holds(Safeguard::LogAfterCheck);
                successor.has_logged |= successor.is_confirmed || !must_wait;
            }
            Step::NoteClaim(index) => self.note(&mut state, last.successors[index].claimed?),
            Step::FlushInherited(index) => {
                let successor = last.successors[index];
                if successor.is_confirmed && successor.claimed == Some(last.manifest) {
                    let version = last.manifest.version + 1;
                    let is_flushed = successor.has_record?;
                    state.manifest = Manifest { version, skipped: 0, is_flushed };
                }
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(WHOLE, |_, state: &State| {
                let mut short =
                    state.successors.iter().filter(|successor| successor.has_record == Some(false));
                !short.any(|successor| successor.is_confirmed || successor.has_logged)
            }),
            Property::sometimes("a successor serves after a rollback", |_, state: &State| {
                state.is_rolled_back && state.successors[SUCCESSORS - 1].is_confirmed
            }),
            Property::sometimes("a successor skips the record", |_, state: &State| {
                state.successors[0].has_record == Some(false)
            }),
        ]
    }
}

#[test]
fn no_successor_serves_from_a_manifest_whose_slots_were_freed() {
    prove("older manifests", OlderManifests { removed: None });
}

#[test]
fn each_safeguard_against_older_manifests_is_needed() {
    use Safeguard::*;
    let of_successors = [MapAfterListing, LogAfterCheck, ClaimRecordsSkip];
    for safeguard in
        of_successors.into_iter().chain([MapNotesOnlyDescendants, FreeOnlyForNotedToken])
    {
        refute(safeguard, OlderManifests { removed: Some(safeguard) }, WHOLE);
    }
}
