//! The collector of abandoned logs (`database::collect`), request by request.
//!
//! It may take any log for abandoned, while a database wakes, is written in that log, moves and sleeps.
//! The database's manifest may be unreadable, and the log's slots may be away for a while.

use stateright::{Model, Property};

use crate::{prove, refute};

const SURVIVES: &str = "every acknowledged record survives, or its loss shows";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    SealFirst,
    /// Which databases are awake is taken from a map that is read after the seal.
    MapAfterSeal,
    ListingKeeps,
    /// A database whose manifest cannot be read keeps the logs that have its sections.
    UnreadableKeeps,
    /// The collector keeps logs that have lost slots.
    LossKeeps,
}

struct Collector {
    removed: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Hash)]
enum Database {
    #[default]
    Dormant,
    Granted,
    /// The database's manifest lists the log.
    Claimed,
    TakenOver,
    Flushed,
    DormantAgain,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Round {
    #[default]
    Idle,
    Listed {
        is_awake: bool,
    },
    Sealed {
        is_awake: bool,
    },
    AskingManifest,
    AskingLog,
    Deleting,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    database: Database,
    round: Round,
    is_sealed: bool,
    /// The log has a section of the database, which has been acknowledged.
    has_section: bool,
    are_slots_away: bool,
    /// The log's note has gone too, so nothing shows that it had slots.
    is_collected: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    /// The database goes on to its next stage.
    Advance,
    Write,
    LoseSlots,
    PutBack,
    /// The collector's next request is answered.
    Answer,
    /// The collector fails for a minute, or meets damage.
    Fail,
}

impl Collector {
    fn holds(&self, safeguard: Safeguard) -> bool {
        self.removed != Some(safeguard)
    }

    fn answer(&self, state: &mut State) -> Round {
        let is_awake = (Database::Granted..=Database::Flushed).contains(&state.database);
        let is_listed = (Database::Claimed..=Database::TakenOver).contains(&state.database);
        let kept_by = |safeguard| if self.holds(safeguard) { Round::Idle } else { Round::Deleting };
        match state.round {
            Round::Idle => Round::Listed { is_awake },
            Round::Listed { is_awake } => {
                state.is_sealed |= self.holds(Safeguard::SealFirst);
                Round::Sealed { is_awake }
            }
            Round::Sealed { is_awake: was_awake } => {
                let asks = if self.holds(Safeguard::MapAfterSeal) { is_awake } else { was_awake };
                if asks { Round::AskingManifest } else { Round::Deleting }
            }
            Round::AskingManifest if is_listed => kept_by(Safeguard::ListingKeeps),
            Round::AskingLog if state.are_slots_away => kept_by(Safeguard::LossKeeps),
            Round::AskingLog if state.has_section => kept_by(Safeguard::UnreadableKeeps),
            Round::AskingManifest | Round::AskingLog => Round::Deleting,
            Round::Deleting => {
                state.is_sealed = true;
                state.is_collected = true;
                Round::Idle
            }
        }
    }
}

impl Model for Collector {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Step>) {
        use Step::*;
        actions.extend([Advance, Write, LoseSlots, PutBack, Answer, Fail]);
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        match (step, last.database) {
            (Step::Advance, Database::Dormant) => state.database = Database::Granted,
            (Step::Advance, Database::Granted) => state.database = Database::Claimed,
            (Step::Advance, Database::Claimed) => {
                state.database = Database::TakenOver;
                state.is_sealed = true;
            }
            // A gap lists the log too.
            (Step::Advance, Database::TakenOver) if !last.are_slots_away => {
                state.database = Database::Flushed;
            }
            (Step::Advance, Database::Flushed) => state.database = Database::DormantAgain,
            (Step::Write, Database::Claimed) if !last.is_sealed => state.has_section = true,
            (Step::LoseSlots, _) => state.are_slots_away = true,
            (Step::PutBack, _) => state.are_slots_away = false,
            (Step::Answer, _) => state.round = self.answer(&mut state),
            (Step::Fail, _) if last.round == Round::AskingManifest => {
                state.round = Round::AskingLog;
            }
            (Step::Fail, _) => state.round = Round::Idle,
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SURVIVES, |_, state: &State| {
                !(state.has_section && state.is_collected) || state.database >= Database::Flushed
            }),
            Property::sometimes("a flushed log goes", |_, state: &State| {
                state.has_section && state.is_collected
            }),
            Property::sometimes("a log goes beside an unreadable manifest", |_, state: &State| {
                state.round == Round::AskingLog && !state.has_section && !state.are_slots_away
            }),
        ]
    }
}

#[test]
fn the_collector_deletes_no_log_that_is_needed() {
    prove("collector", Collector { removed: None });
}

#[test]
fn each_safeguard_of_the_collector_is_needed() {
    use Safeguard::*;
    for safeguard in [SealFirst, MapAfterSeal, ListingKeeps, UnreadableKeeps, LossKeeps] {
        refute(safeguard, Collector { removed: Some(safeguard) }, SURVIVES);
    }
}
