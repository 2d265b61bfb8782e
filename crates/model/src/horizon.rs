//! The horizon rule: a gateway and a writer on maps of any age, while the coordinator opens epochs
//! and moves the horizon and floor at any pace (`map.rs`, `gateway/route.rs`, `Writer::store`,
//! `open_epoch` and `time::advance`).
//!
//! Records do not affect each other's routing, so each run follows one, and its retries.

use stateright::{Model, Property};

use crate::{prove, refute};

const KEYS: u8 = 3;
/// In steps of the horizon.
const TIMES: u8 = 4;
const EPOCHS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// No record at or past the horizon is routed or accepted.
    Horizon,
    /// An epoch starts no earlier than the horizon of the map that it replaces.
    StartAtHorizon,
    HorizonNeverFalls,
    /// An epoch takes over a dropped one's times only once a writer whose map lists that is sealed.
    SealAfterDrop,
}

struct Horizon {
    removed: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Epoch {
    start: u8,
    ranges: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Map {
    /// By id. `None` before it is opened, and after the floor has passed it.
    epochs: [Option<Epoch>; EPOCHS],
    floor: u8,
    horizon: u8,
}

/// One bit for each database.
type Databases = u16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    key: u8,
    time: u8,
    map: Map,
    gateway: Map,
    writer: Map,
    /// The writer's log takes nothing until it has read the map again.
    is_sealed: bool,
    /// Where copies have been sent. Each may arrive at any later time, and more than once.
    sent: Databases,
    stored: Databases,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    Open {
        ranges: u8,
    },
    MoveHorizon(u8),
    RaiseFloor,
    /// After retention was raised. The oldest epoch that is left then reaches back to the floor.
    LowerFloor,
    Seal,
    GatewayPolls,
    WriterPolls,
    Route,
    Accept,
}

impl Map {
    fn epoch_at(&self, time: u8) -> Option<usize> {
        self.epochs.iter().rposition(|epoch| epoch.is_some_and(|epoch| epoch.start <= time))
    }

    fn database(&self, key: u8, time: u8) -> Option<Databases> {
        let id = self.epoch_at(time)?;
        Some(1 << (id as u8 * KEYS + key * self.epochs[id]?.ranges / KEYS))
    }
}

impl Horizon {
    fn holds(&self, safeguard: Safeguard) -> bool {
        self.removed != Some(safeguard)
    }

    fn route(&self, map: &Map, key: u8, time: u8) -> Option<Databases> {
        let is_final = time < map.horizon || !self.holds(Safeguard::Horizon);
        map.database(key, time).filter(|_| map.floor <= time && is_final)
    }
}

const ONE_PLACE: &str = "every copy is in the database where queries look";

impl Model for Horizon {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut map = Map { epochs: [None; EPOCHS], floor: 0, horizon: 1 };
        map.epochs[0] = Some(Epoch { start: 0, ranges: 2 });
        let state = |key, time| State {
            key,
            time,
            map,
            gateway: map,
            writer: map,
            is_sealed: false,
            sent: 0,
            stored: 0,
        };
        (0..KEYS).flat_map(|key| (0..TIMES).map(move |time| state(key, time))).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Route, Accept, GatewayPolls, WriterPolls, RaiseFloor, LowerFloor, Seal]);
        steps.extend([Open { ranges: 1 }, Open { ranges: KEYS }]);
        let least = if self.holds(Safeguard::HorizonNeverFalls) { state.map.horizon } else { 0 };
        steps.extend((least + 1..=TIMES).map(MoveHorizon));
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        let State { key, time, .. } = *last;
        let map = &mut state.map;
        match step {
            Step::Open { ranges } => {
                let id = map.epoch_at(u8::MAX)?;
                let earliest = map.horizon - u8::from(!self.holds(Safeguard::StartAtHorizon));
                let start = earliest.max(map.epochs[id]?.start + 1);
                *map.epochs.get_mut(id + 1)? = Some(Epoch { start, ranges });
            }
            Step::MoveHorizon(horizon) => map.horizon = horizon,
            Step::RaiseFloor => {
                map.floor = Some(map.floor + 1).filter(|&floor| floor < map.horizon.min(3))?;
                let first = map.epoch_at(map.floor)?;
                map.epochs[..first].fill(None);
            }
            Step::LowerFloor => {
                // What had expired is not owed again.
                state.stored = if time < map.floor { 0 } else { state.stored };
                map.floor = map.floor.checked_sub(1)?;
                let first = map.epochs.iter().position(Option::is_some)?;
                let oldest = map.epochs[first].as_mut()?;
                let is_usable =
                    !state.is_sealed && state.writer.epochs[..first].iter().any(Option::is_some);
                if oldest.start > map.floor && is_usable && self.holds(Safeguard::SealAfterDrop) {
                    return None;
                }
                oldest.start = oldest.start.min(map.floor);
            }
            Step::GatewayPolls => state.gateway = *map,
            Step::Seal => state.is_sealed = map.epochs[0].is_none(),
            Step::WriterPolls => (state.writer, state.is_sealed) = (*map, false),
            Step::Accept if state.is_sealed => return None,
            Step::Route => state.sent |= self.route(&state.gateway, key, time)?,
            Step::Accept => state.stored |= state.sent & self.route(&state.writer, key, time)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn is_only_home(state: &State, databases: Databases) -> bool {
            let State { key, time, map, .. } = *state;
            databases == 0 || time < map.floor || map.database(key, time) == Some(databases)
        }
        vec![
            Property::always(ONE_PLACE, |_, state| is_only_home(state, state.stored)),
            Property::always(
                "no gateway ever has to route a record anew, unless it had expired",
                |_, state: &State| {
                    let listed =
                        state.map.epochs.iter().position(Option::is_some).unwrap_or(0) as u8;
                    is_only_home(state, state.sent >> (listed * KEYS) << (listed * KEYS))
                },
            ),
            Property::always("every time above the floor has an epoch", |_, state: &State| {
                state.map.epoch_at(state.map.floor).is_some()
            }),
            Property::sometimes("a record is on its way two cutovers on", |_, state: &State| {
                state.stored == 0 && state.sent == 1 && state.writer.epochs[2].is_some()
            }),
            Property::sometimes("three maps differ over a record", |_, state: &State| {
                let [a, b, c] = [state.map, state.gateway, state.writer].map(|map| map.epochs);
                state.stored != 0 && a != b && b != c && a != c
            }),
            Property::sometimes("only the horizon stops a misrouting", |_, state: &State| {
                let home = |map: Map| map.database(state.key, state.time);
                home(state.gateway) != home(state.map) && state.time >= state.map.floor
            }),
            Property::sometimes("an epoch expires", |_, state: &State| {
                state.map.epochs[0].is_none()
            }),
        ]
    }
}

#[test]
fn maps_of_any_age_route_a_record_alike() {
    prove("horizon", Horizon { removed: None });
}

#[test]
fn each_safeguard_of_routing_is_needed() {
    for safeguard in [
        Safeguard::Horizon,
        Safeguard::StartAtHorizon,
        Safeguard::HorizonNeverFalls,
        Safeguard::SealAfterDrop,
    ] {
        refute(safeguard, Horizon { removed: Some(safeguard) }, ONE_PLACE);
    }
}
