//! One ended epoch that is archived, woken for late records and archived again, while its map may be
//! restored from a backup (`coordinator/archive.rs`, `map/archive.rs` and `context/backup.rs`).

use stateright::{Model, Property};

use crate::{prove, refute};

const RECORDS: u8 = 2;
const GENERATIONS: u8 = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// An epoch is archived only if it is still as it was when it was summarized.
    Unchanged,
    /// An archived epoch's database gets an owner only once a backup has it outside the archive.
    OwnerAwaitsBackup,
    /// The backup that an owner awaits is from after the epoch was last archived.
    BackupIsRecent,
    /// Only a map that has a backup says which volumes can go.
    DeletionAwaitsBackup,
    /// A map lets go only of volumes that were begun before it.
    SparesLaterVolumes,
}

struct Archive {
    removed: Option<Safeguard>,
}

/// A volume, with the summary that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Volume {
    begun_at: u8,
    records: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Epoch {
    /// With its manifest's version, which here counts its records.
    Dormant(u8),
    Archived(Volume),
    Vacant,
    Owned,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Map {
    generation: u8,
    archived_at: u8,
    epoch: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    map: Map,
    records: u8,
    /// The map that the last backup stands for, and the one of which the coordinator knows that.
    backup: Map,
    backed_up: Option<Map>,
    /// Stored, and not yet offered to the planner.
    offer: Option<Volume>,
    /// A bit for each stored volume.
    volumes: u16,
    /// The map by which a coordinator, perhaps long deposed, is about to list and delete.
    sweeping: Option<Map>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    Summarize,
    Adopt,
    Wake,
    Grant,
    Write,
    Release,
    WriteBackup,
    NoteBackup,
    BeginSweep,
    Sweep,
    Elect,
    Restore,
}

impl Map {
    fn named_volumes(self) -> u16 {
        if let Epoch::Archived(volume) = self.epoch { 1 << volume.begun_at } else { 0 }
    }
}

const COVERED: &str = "an archived epoch's summary covers every record";
const PRESENT: &str = "the map's volumes exist";

impl Model for Archive {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let map = Map { generation: 0, archived_at: 0, epoch: Epoch::Dormant(0) };
        let (records, backed_up, offer, volumes, sweeping) = Default::default();
        vec![State { map, backup: map, records, backed_up, offer, volumes, sweeping }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Summarize, Adopt, Wake, Grant, Write, Release]);
        steps.extend([WriteBackup, NoteBackup, BeginSweep, Sweep, Elect, Restore]);
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let lacks = |safeguard| self.removed == Some(safeguard);
        let mut state = *last;
        let map = last.map;
        let generation = map.generation + 1;
        let next = |epoch| Map { generation, epoch, ..map };
        let allows_owner = |backed_up: Map| {
            backed_up.named_volumes() == 0
                && (backed_up.archived_at == map.archived_at || lacks(Safeguard::BackupIsRecent))
        };
        match (step, map.epoch) {
            (Step::Summarize, Epoch::Dormant(records)) if last.offer.is_none() => {
                state.offer = Some(Volume { begun_at: map.generation, records });
                state.volumes |= 1 << map.generation;
            }
            (Step::Adopt, epoch) => {
                let volume = state.offer.take()?;
                if epoch == Epoch::Dormant(volume.records) || lacks(Safeguard::Unchanged) {
                    state.map = Map { archived_at: generation, ..next(Epoch::Archived(volume)) };
                }
            }
            (Step::Wake, Epoch::Dormant(_) | Epoch::Archived(_)) => state.map = next(Epoch::Vacant),
            (Step::Grant, Epoch::Vacant)
                if map.archived_at == 0
                    || last.backed_up.is_some_and(allows_owner)
                    || lacks(Safeguard::OwnerAwaitsBackup) =>
            {
                state.map = next(Epoch::Owned);
            }
            (Step::Write, Epoch::Owned) => state.records = RECORDS.min(last.records + 1),
            (Step::Release, Epoch::Owned) => state.map = next(Epoch::Dormant(last.records)),
            (Step::WriteBackup, _) => state.backup = map,
            (Step::NoteBackup, _) if last.backup == map => state.backed_up = Some(map),
            (Step::BeginSweep, _)
                if last.offer.is_none()
                    && (last.backed_up == Some(map) || lacks(Safeguard::DeletionAwaitsBackup)) =>
            {
                state.sweeping = Some(map);
            }
            (Step::Sweep, _) => {
                let by = state.sweeping.take()?;
                let later = u16::MAX << by.generation;
                state.volumes &= by.named_volumes()
                    | if lacks(Safeguard::SparesLaterVolumes) { 0 } else { later };
            }
            (Step::Elect, epoch) => {
                state.map = next(epoch);
                state.offer = None;
                state.backed_up = None;
            }
            (Step::Restore, _) => {
                let is_archived = last.backup.named_volumes() != 0;
                let epoch = if is_archived { last.backup.epoch } else { Epoch::Vacant };
                state.map = Map { generation, epoch, ..last.backup };
                state.offer = None;
                state.backed_up = None;
            }
            _ => return None,
        }
        (state.map.generation <= GENERATIONS).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(COVERED, |_, state: &State| match state.map.epoch {
                Epoch::Archived(volume) => volume.records == state.records,
                _ => true,
            }),
            Property::always(PRESENT, |_, state: &State| {
                state.map.named_volumes() & !state.volumes == 0
            }),
            Property::sometimes("an archived epoch takes a late record", |_, state: &State| {
                let is_older = |map: Map| matches!(map.epoch, Epoch::Archived(volume) if volume.records < state.records);
                state.map.named_volumes() != 0 && state.sweeping.is_some_and(is_older)
            }),
        ]
    }
}

#[test]
fn the_archive_hides_no_late_record_and_loses_no_epoch() {
    use Safeguard::*;
    prove("archive", Archive { removed: None });
    for safeguard in [Unchanged, OwnerAwaitsBackup, BackupIsRecent] {
        refute(safeguard, Archive { removed: Some(safeguard) }, COVERED);
    }
    for safeguard in [DeletionAwaitsBackup, SparesLaterVolumes] {
        refute(safeguard, Archive { removed: Some(safeguard) }, PRESENT);
    }
}
