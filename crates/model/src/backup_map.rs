//! The backup map, which is written after the map and may be restored at any moment
//! (`protocol/backup.rs` and `coordinator/time.rs`). Each run follows one record.

use stateright::{Model, Property};

use crate::{prove, refute};

/// Time 0 needs the longer retention. No horizon passes the last, which stands for max-future.
const TIMES: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// The floor falls only as far as the backup's.
    FloorAwaitsBackup,
    /// The horizon passes an epoch's start only once the backup has that epoch.
    HorizonAwaitsBackup,
    /// A restored horizon is lifted before any epoch opens.
    Lift,
}

struct BackupMap {
    removed: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Map {
    /// Where the retention puts the floor.
    kept_from: u8,
    floor: u8,
    horizon: u8,
    /// The second epoch's start, and which of the ways to cut its ranges it has.
    second: Option<(u8, bool)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    map: Map,
    backup: Map,
    /// The record's time, and its epoch's cut unless that is the first.
    stored: Option<(u8, Option<bool>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    Raise,
    LowerFloor,
    Open(bool),
    MoveHorizon,
    WriteBackup,
    Restore,
    Store(u8),
}

impl Map {
    fn route(self, time: u8) -> Option<Option<bool>> {
        let epoch = self.second.filter(|&(start, _)| start <= time).map(|(_, cut)| cut);
        (self.floor..self.horizon).contains(&time).then_some(epoch)
    }
}

const FOUND: &str = "a record stays where queries look";

impl Model for BackupMap {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let map = Map { kept_from: 1, floor: 1, horizon: 2, second: None };
        vec![State { map, backup: map, stored: None }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([
            Raise,
            LowerFloor,
            Open(false),
            Open(true),
            MoveHorizon,
            WriteBackup,
            Restore,
        ]);
        steps.extend((0..TIMES).map(Store));
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let holds = |safeguard| self.removed != Some(safeguard);
        let mut state = *last;
        let State { map, backup, stored } = &mut state;
        let is_at_unbacked =
            map.second != backup.second && map.second.is_some_and(|second| second.0 == map.horizon);
        match step {
            Step::Raise => map.kept_from = 0,
            Step::LowerFloor if holds(Safeguard::FloorAwaitsBackup) => map.floor = backup.floor,
            Step::LowerFloor => map.floor = map.kept_from,
            Step::Open(cut) => map.second = map.second.or(Some((map.horizon, cut))),
            Step::MoveHorizon if is_at_unbacked && holds(Safeguard::HorizonAwaitsBackup) => {}
            Step::MoveHorizon => map.horizon = TIMES.min(map.horizon + 1),
            Step::WriteBackup => *backup = Map { floor: map.kept_from, ..*map },
            Step::Restore if holds(Safeguard::Lift) => *map = Map { horizon: TIMES, ..*backup },
            Step::Restore => *map = *backup,
            Step::Store(time) => *stored = stored.or(Some((time, map.route(time)?))),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FOUND, |_, state: &State| {
                let map = Map { horizon: TIMES, ..state.map };
                state.stored.is_none_or(|(time, epoch)| map.route(time) == Some(epoch))
            }),
            Property::sometimes("an old record is stored", |_, state: &State| {
                state.stored == Some((0, None))
            }),
            Property::sometimes("a record is past the backup's horizon", |_, state: &State| {
                state
                    .stored
                    .is_some_and(|(time, cut)| time >= state.backup.horizon && cut.is_some())
            }),
        ]
    }
}

#[test]
fn restoring_the_backup_hides_no_record() {
    prove("backup map", BackupMap { removed: None });
    for safeguard in [Safeguard::FloorAwaitsBackup, Safeguard::HorizonAwaitsBackup, Safeguard::Lift]
    {
        refute(safeguard, BackupMap { removed: Some(safeguard) }, FOUND);
    }
}
