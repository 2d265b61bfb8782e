//! Fresh reads of one database under three leases: the direct handoff, release, dormancy and waking
//! (`writer/`, `reader/` and `coordinator/leases.rs`).
//!
//! The takeover model has shown that opening a database fences all earlier tokens and finds all
//! that they stored, so here that is one step and the records are a count. The coordinator may
//! take any member for dead at any time. No node has a clock, and any map may be as old as any.

use stateright::{Model, Property};

use crate::{prove, refute};

const TOKENS: usize = 3;
const WRITES: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    StopAtHandoff,
    /// A successor that has opened the database serves only once the owner has stopped.
    ServeAfterStop,
    StopAtRelease,
    /// A querier has the bucket confirm its map after the query began.
    Confirmation,
}

struct FreshReads {
    removed: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Holding {
    /// With the count of records in the manifest that the map names. A database that does not
    /// exist yet looks to a querier like one that is dormant with none.
    Dormant(u8),
    Vacant,
    Owned {
        owner: u8,
        successor: Option<u8>,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Unaware,
    /// A successor, and the token that it asks to stop.
    Following(u8),
    /// One that has opened the database while that token still answers reads.
    OpenedBeside(u8),
    Opening,
    Serving,
    HandedOver,
    Released(u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Tenure {
    stage: Stage,
    /// The records that it has applied.
    head: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Query {
    NotBegun,
    Begun,
    HasMap,
    /// An owner is part way through `Writer::read`.
    AtOwner {
        token: u8,
        snapshot: Option<u8>,
    },
    Answered(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    holding: Holding,
    granted: u8,
    tenures: [Tenure; TOKENS],
    /// The highest token that has opened the database.
    fence: Option<u8>,
    stored: u8,
    acknowledged: u8,
    /// What the querier's map says, if it is that the database is dormant.
    seen_dormant: Option<u8>,
    /// The lowest token that a map could name which was read after the query began.
    confirmed: Option<u8>,
    query: Query,
    /// What was acknowledged when the query began.
    owed: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    /// The coordinator grants a lease, or names a successor if there is an owner.
    Grant,
    Vacate,
    Promote,
    MakeDormant,
    Poll(u8),
    /// `hand_over` in an owner.
    Stop(u8),
    /// A stopped owner's reply reaches a successor.
    HearStopped(u8),
    Open(u8),
    Store(u8),
    /// Any record that it has applied. Showing one to another query has the same effect.
    Acknowledge(u8),
    Release(u8),
    QuerierPolls,
    Begin,
    CheckMap,
    ReadManifest,
    /// Any token, which covers every map and the turn from an owner to its successor.
    Ask(u8),
    Snapshot,
    Answer,
}

impl FreshReads {
    fn holds(&self, safeguard: Safeguard) -> bool {
        self.removed != Some(safeguard)
    }

    fn coordinate(state: &mut State, step: Step) -> Option<()> {
        let token = state.granted;
        state.holding = match (step, state.holding) {
            (Step::Grant, _) if token as usize == TOKENS => return None,
            (Step::Grant, Holding::Dormant(_) | Holding::Vacant) => {
                Holding::Owned { owner: token, successor: None }
            }
            (Step::Grant, Holding::Owned { owner, successor: None }) => {
                Holding::Owned { owner, successor: Some(token) }
            }
            (Step::Vacate, _) => Holding::Vacant,
            (Step::Promote, Holding::Owned { successor: Some(owner), .. }) => {
                Holding::Owned { owner, successor: None }
            }
            (Step::MakeDormant, Holding::Owned { owner, successor: None }) => {
                let Stage::Released(flushed) = state.tenures[owner as usize].stage else {
                    return None;
                };
                Holding::Dormant(flushed)
            }
            _ => return None,
        };
        state.granted += u8::from(step == Step::Grant);
        Some(())
    }

    /// A tenure goes on although the map has dropped it, as it does until its task is cancelled.
    fn poll(tenure: &mut Tenure, token: u8, holding: Holding) {
        let Holding::Owned { owner, successor } = holding else { return };
        match tenure.stage {
            Stage::Unaware | Stage::Following(_) | Stage::OpenedBeside(_) if owner == token => {
                let is_open = matches!(tenure.stage, Stage::OpenedBeside(_));
                tenure.stage = if is_open { Stage::Serving } else { Stage::Opening };
            }
            Stage::Unaware if successor != Some(token) => {}
            Stage::Unaware | Stage::Following(_) => tenure.stage = Stage::Following(owner),
            _ => {}
        }
    }

    fn serves(&self, tenure: Tenure) -> bool {
        match tenure.stage {
            Stage::HandedOver => !self.holds(Safeguard::StopAtHandoff),
            Stage::OpenedBeside(_) => !self.holds(Safeguard::ServeAfterStop),
            Stage::Released(_) => !self.holds(Safeguard::StopAtRelease),
            stage => stage == Stage::Serving,
        }
    }

    fn step_owner(&self, state: &mut State, token: u8, step: Step) -> Option<()> {
        let tenures = state.tenures;
        let tenure = &mut state.tenures[token as usize];
        match (step, tenure.stage) {
            (Step::Poll(_), _) => Self::poll(tenure, token, state.holding),
            (Step::Stop(_), Stage::Serving)
                if tenures.iter().any(|other| {
                    [Stage::Following(token), Stage::OpenedBeside(token)].contains(&other.stage)
                }) =>
            {
                tenure.stage = Stage::HandedOver;
            }
            (Step::HearStopped(_), Stage::Following(owner))
                if tenures[owner as usize].stage == Stage::HandedOver =>
            {
                tenure.stage = Stage::Opening;
            }
            (Step::HearStopped(_), Stage::OpenedBeside(owner))
                if tenures[owner as usize].stage == Stage::HandedOver =>
            {
                tenure.stage = Stage::Serving;
            }
            // `Drain` only spares writes a retry, so safety must hold without it.
            (Step::Open(_), Stage::Following(owner)) if state.fence < Some(token) => {
                state.fence = Some(token);
                tenure.head = state.stored;
                tenure.stage = Stage::OpenedBeside(owner);
            }
            (Step::Acknowledge(_), Stage::OpenedBeside(_)) if !self.serves(*tenure) => return None,
            (Step::Open(_), Stage::Opening) if state.fence < Some(token) => {
                state.fence = Some(token);
                tenure.head = state.stored;
                tenure.stage = Stage::Serving;
            }
            // An owner that has handed over still drains its queue.
            (Step::Store(_), stage)
                if (self.serves(*tenure) || stage == Stage::HandedOver)
                    && state.fence == Some(token)
                    && state.stored < WRITES =>
            {
                state.stored += 1;
                tenure.head = state.stored;
            }
            (Step::Acknowledge(_), _) => {
                state.acknowledged = state.acknowledged.max(tenure.head);
            }
            (Step::Release(_), Stage::Serving) => tenure.stage = Stage::Released(tenure.head),
            _ => return None,
        }
        Some(())
    }

    fn read(&self, state: &State, step: Step) -> Option<Query> {
        let tenure = |token: u8| state.tenures[token as usize];
        Some(match (step, state.query) {
            (Step::CheckMap, Query::Begun)
                if state.confirmed.is_some() || !self.holds(Safeguard::Confirmation) =>
            {
                Query::HasMap
            }
            (Step::ReadManifest, Query::HasMap) => Query::Answered(state.seen_dormant?),
            (Step::Ask(token), _) if Some(token) < state.confirmed => return None,
            (Step::Ask(token), Query::HasMap) if self.serves(tenure(token)) => {
                Query::AtOwner { token, snapshot: None }
            }
            (Step::Snapshot, Query::AtOwner { token, snapshot: None }) => {
                Query::AtOwner { token, snapshot: Some(tenure(token).head) }
            }
            (Step::Answer, Query::AtOwner { token, snapshot }) if self.serves(tenure(token)) => {
                Query::Answered(snapshot?)
            }
            _ => return None,
        })
    }
}

const COMPLETE: &str = "an answer holds all that was acknowledged or shown before it began";

impl Model for FreshReads {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            holding: Holding::Dormant(0),
            granted: 0,
            tenures: Default::default(),
            fence: None,
            stored: 0,
            acknowledged: 0,
            seen_dormant: Some(0),
            confirmed: None,
            query: Query::NotBegun,
            owed: 0,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        if let Query::Answered(_) = state.query {
            return;
        }
        steps.extend([Grant, Vacate, Promote, MakeDormant, QuerierPolls]);
        steps.extend([Begin, CheckMap, ReadManifest, Snapshot, Answer]);
        for token in 0..state.granted {
            let of_tenure = [Poll, Stop, HearStopped, Open, Store, Acknowledge, Release, Ask];
            steps.extend(of_tenure.map(|step| step(token)));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        use Step::*;
        let mut state = *last;
        match step {
            Grant | Vacate | Promote | MakeDormant => Self::coordinate(&mut state, step)?,
            Poll(token) | Stop(token) | HearStopped(token) | Open(token) | Store(token)
            | Acknowledge(token) | Release(token) => self.step_owner(&mut state, token, step)?,
            QuerierPolls => {
                if state.query == Query::Begun {
                    state.confirmed = Some(match state.holding {
                        Holding::Owned { owner, .. } => owner,
                        _ => state.granted,
                    });
                }
                state.seen_dormant = match state.holding {
                    Holding::Dormant(flushed) => Some(flushed),
                    _ => None,
                };
            }
            Begin if state.query == Query::NotBegun => {
                state.query = Query::Begun;
                state.owed = state.acknowledged;
            }
            _ => state.query = self.read(last, step)?,
        }
        // What can no longer bear on the answer is forgotten, so that equal states meet.
        if state.query != Query::NotBegun {
            state.acknowledged = 0;
        }
        if let Query::AtOwner { .. } | Query::Answered(_) = state.query {
            state.seen_dormant = None;
            state.confirmed = None;
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn stages(state: &State) -> [Stage; TOKENS] {
            state.tenures.map(|tenure| tenure.stage)
        }
        vec![
            Property::always(COMPLETE, |_, state: &State| match state.query {
                Query::Answered(records) => records >= state.owed,
                _ => true,
            }),
            Property::always(
                "a dormant manifest holds every record",
                |_, state: &State| !matches!(state.holding, Holding::Dormant(flushed) if flushed != state.stored),
            ),
            Property::sometimes("a successor acknowledges at once", |_, state: &State| {
                state.holding == Holding::Owned { owner: 0, successor: Some(1) }
                    && state.acknowledged > state.tenures[0].head
            }),
            Property::sometimes("a database is handed over twice", |_, state: &State| {
                stages(state) == [Stage::HandedOver, Stage::HandedOver, Stage::Serving]
            }),
            Property::sometimes("a replaced owner rightly answers", |_, state: &State| {
                let is_behind = state.tenures[0].head < state.stored && state.owed > 0;
                let checked = Query::AtOwner { token: 0, snapshot: Some(1) };
                is_behind && state.query == checked
            }),
            Property::sometimes("a woken database sleeps and is read", |_, state: &State| {
                stages(state)[..2] == [Stage::Released(1), Stage::Released(2)]
                    && state.holding == Holding::Dormant(2)
                    && (state.owed, state.query) == (2, Query::Answered(2))
            }),
            Property::sometimes("a querier's map misses a waking", |_, state: &State| {
                state.seen_dormant == Some(1) && state.stored == 2
            }),
        ]
    }
}

#[test]
fn no_answer_misses_an_acknowledged_record() {
    prove("fresh reads", FreshReads { removed: None });
}

#[test]
fn each_safeguard_of_reads_is_needed() {
    use Safeguard::*;
    for safeguard in [Confirmation, StopAtHandoff, ServeAfterStop, StopAtRelease] {
        refute(safeguard, FreshReads { removed: Some(safeguard) }, COMPLETE);
    }
}
