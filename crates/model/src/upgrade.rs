//! The upgrade from an earlier release (`upgrade.rs` in the crate `database`), by two new nodes at once.
//!
//! An old node goes on as far as the bucket lets it, whatever the map says, as one does that was
//! paused. The operator may put the old map back at any moment, and may then start the old version
//! again or restore the last backup. Each record is dated later than the one before, and may be ahead
//! of the map's time. So a database may have become dormant with such records, as in a backup.

use stateright::{Model, Property};

use crate::{prove, refute};

const RECORDS: u8 = 2;
/// One for each time that an old node claims the database.
const OLD_LOGS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// The manifest is rewritten in the new format, which no old node claims.
    CloseManifest,
    Seal,
    /// The manifest is read even if the database is dormant.
    ReadDormant,
    /// The newest record's time is read after the seal.
    ReadAfterSeal,
    /// The switch is set by a compare-and-swap of the map that the sealing began on.
    SwapMap,
    /// A folder in `db/` stops old versions at their start, whichever map they find.
    Marker,
    /// An old map is refused once the last backup is a new one.
    RefuseOldMap,
    /// The backup of the old map is looked for after the map was read.
    BackupAfterMap,
    /// A node reads the map again after it has written that backup.
    ReadAgain,
}

struct Upgrade {
    removed: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Map {
    #[default]
    Old,
    /// In the new format, with the old cluster version.
    Converted,
    /// With the identity switch.
    Upgraded(u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    is_sealed: bool,
    /// Above the time of every record in it.
    newest: u8,
}

/// A node that is starting. Most stages name the ETag of the map that it has read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Starting,
    /// With whether it has found a backup in the new format.
    HasEvidence(bool),
    FoundOldMap {
        tag: u8,
        has_backup: bool,
    },
    Converting {
        tag: u8,
    },
    FoundConverted {
        tag: u8,
    },
    FoundManifest {
        tag: u8,
        logs: u8,
    },
    Closed {
        tag: u8,
        logs: u8,
    },
    HalfSealed {
        tag: u8,
        logs: u8,
        newest: u8,
    },
    Sealed {
        tag: u8,
        newest: u8,
    },
    Marked {
        tag: u8,
        newest: u8,
    },
    BackingUp(u8),
    Serving(u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    map: Map,
    tag: u8,
    /// The switch of the last backup, if that is in the new format.
    backup: Option<u8>,
    has_marker: bool,
    is_manifest_closed: bool,
    is_dormant: bool,
    /// The manifest lists so many of the old logs, and the old node writes to the last.
    listed_logs: u8,
    logs: [Log; OLD_LOGS],
    records: u8,
    nodes: [Stage; 2],
    has_put_back: bool,
    has_restored: bool,
    has_started_old_node_late: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    OldClaims,
    OldStores,
    /// The old node ends its logs, and the old map says that the database is dormant.
    OldCloses,
    OldStarts,
    PutOldMapBack,
    RestoreBackup,
    Node(usize),
    /// A serving node stores a record, which a later upgrade would find.
    NewStores,
}

impl State {
    fn write_map(&mut self, map: Map) {
        self.map = map;
        self.tag += 1;
    }

    fn switches(&self) -> impl Iterator<Item = u8> {
        let serving = |stage| if let Stage::Serving(switch) = stage { Some(switch) } else { None };
        self.nodes.into_iter().filter_map(serving)
    }

    fn newest(&self, logs: u8) -> u8 {
        self.logs[..logs as usize].iter().map(|log| log.newest).max().unwrap_or(0)
    }
}

impl Upgrade {
    fn holds(&self, safeguard: Safeguard) -> bool {
        self.removed != Some(safeguard)
    }

    fn seal(&self, state: &mut State, logs: u8) {
        for log in &mut state.logs[..logs as usize] {
            log.is_sealed |= self.holds(Safeguard::Seal);
        }
    }

    fn step_node(&self, state: &mut State, stage: Stage) -> Option<Stage> {
        use Safeguard::*;
        Some(match stage {
            Stage::Starting => Stage::HasEvidence(state.backup.is_some()),
            Stage::HasEvidence(has_backup) => match state.map {
                Map::Old => Stage::FoundOldMap { tag: state.tag, has_backup },
                Map::Converted => Stage::FoundConverted { tag: state.tag },
                Map::Upgraded(switch) if has_backup => Stage::Serving(switch),
                Map::Upgraded(switch) => Stage::BackingUp(switch),
            },
            Stage::FoundOldMap { tag, has_backup } => {
                let has_backup = has_backup || state.backup.is_some() && self.holds(BackupAfterMap);
                match has_backup && self.holds(RefuseOldMap) {
                    true => Stage::Starting,
                    false => Stage::Converting { tag },
                }
            }
            Stage::Converting { tag } => {
                if tag == state.tag {
                    state.write_map(Map::Converted);
                }
                Stage::Starting
            }
            Stage::FoundConverted { tag } if state.is_dormant && !self.holds(ReadDormant) => {
                Stage::Sealed { tag, newest: 0 }
            }
            Stage::FoundConverted { tag } => Stage::FoundManifest { tag, logs: state.listed_logs },
            Stage::FoundManifest { tag, logs } if logs != state.listed_logs => {
                Stage::FoundConverted { tag }
            }
            Stage::FoundManifest { tag, logs } => {
                state.is_manifest_closed |= self.holds(CloseManifest);
                Stage::Closed { tag, logs }
            }
            Stage::Closed { tag, logs } => {
                if self.holds(ReadAfterSeal) {
                    self.seal(state, logs);
                }
                Stage::HalfSealed { tag, logs, newest: state.newest(logs) }
            }
            Stage::HalfSealed { tag, logs, newest } => {
                self.seal(state, logs);
                // The manifest's files have what a new node stored.
                let stored = if state.switches().next().is_some() { state.records } else { 0 };
                Stage::Sealed { tag, newest: newest.max(stored) }
            }
            Stage::Sealed { tag, newest } => {
                state.has_marker |= self.holds(Marker);
                Stage::Marked { tag, newest }
            }
            Stage::Marked { tag, newest } => {
                if tag == state.tag || !self.holds(SwapMap) {
                    state.write_map(Map::Upgraded(newest));
                }
                Stage::Starting
            }
            Stage::BackingUp(switch) => {
                state.backup = state.backup.or(Some(switch));
                if self.holds(ReadAgain) { Stage::Starting } else { Stage::Serving(switch) }
            }
            Stage::Serving(_) => return None,
        })
    }
}

const BEFORE_SWITCH: &str = "all that old nodes store is dated before the switch";
const ONE_SWITCH: &str = "all nodes that serve have one switch";
const NO_OLD_START: &str = "no old node starts once a new one has served";

impl Model for Upgrade {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([OldClaims, OldStores, OldCloses, OldStarts, PutOldMapBack, RestoreBackup]);
        steps.extend([Node(0), Node(1), NewStores]);
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        let has_served = last.switches().next().is_some();
        match step {
            Step::OldClaims if !last.is_manifest_closed && last.listed_logs < OLD_LOGS as u8 => {
                state.logs[..last.listed_logs as usize]
                    .iter_mut()
                    .for_each(|log| log.is_sealed = true);
                state.listed_logs += 1;
            }
            Step::OldStores if last.records < RECORDS => {
                let log = &mut state.logs[last.listed_logs.checked_sub(1)? as usize];
                state.records += 1;
                log.newest = (!log.is_sealed).then_some(state.records)?;
            }
            Step::OldCloses
                if last.map == Map::Old && !last.is_manifest_closed && !last.is_dormant =>
            {
                state.logs.iter_mut().for_each(|log| log.is_sealed = true);
                state.is_dormant = true;
                state.write_map(Map::Old);
            }
            Step::OldStarts if last.map == Map::Old && !last.has_marker => {
                state.has_started_old_node_late |= has_served;
            }
            Step::PutOldMapBack if !last.has_put_back => {
                state.has_put_back = true;
                state.write_map(Map::Old);
            }
            Step::RestoreBackup if !last.has_restored => {
                state.has_restored = true;
                state.write_map(Map::Upgraded(last.backup?));
            }
            Step::Node(node) => state.nodes[node] = self.step_node(&mut state, last.nodes[node])?,
            Step::NewStores if has_served && last.records < RECORDS => state.records += 1,
            _ => return None,
        }
        (state != *last && state.tag < 8).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(BEFORE_SWITCH, |_, state: &State| {
                state.switches().all(|switch| state.newest(state.listed_logs) <= switch)
            }),
            Property::always(ONE_SWITCH, |_, state: &State| {
                state.switches().min() == state.switches().max()
            }),
            Property::always(NO_OLD_START, |_, state: &State| !state.has_started_old_node_late),
            Property::sometimes("both serve after the old map was put back", |_, state: &State| {
                state.has_put_back && state.has_restored && state.switches().eq([RECORDS; 2])
            }),
        ]
    }
}

#[test]
fn however_versions_are_mixed_no_record_has_two_identities() {
    prove("upgrade", Upgrade { removed: None });
}

#[test]
fn each_safeguard_of_the_upgrade_is_needed() {
    use Safeguard::*;
    for (promise, needed) in [
        (BEFORE_SWITCH, &[CloseManifest, Seal, ReadDormant, ReadAfterSeal][..]),
        (ONE_SWITCH, &[SwapMap, RefuseOldMap, BackupAfterMap, ReadAgain]),
        (NO_OLD_START, &[Marker]),
    ] {
        for &safeguard in needed {
            refute(safeguard, Upgrade { removed: Some(safeguard) }, promise);
        }
    }
}
