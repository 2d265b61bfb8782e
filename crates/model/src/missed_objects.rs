//! A replay that does not find an object, which may be lost or may have been rightly deleted
//! (`fill.rs`, and `Opening::fill_tables` in `claim.rs`, in `database`).
//!
//! A follower's read may be answered at any time, even after its promotion has begun. So no look at the
//! follower before the claim can show that its tables are whole.

use stateright::{Model, Property};

use crate::{prove, refute};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// A replay that began before the claim, and has missed an object, is dropped when it ends.
    LossByClaim,
    /// A claim keeps the last owner from committing, and so from deleting what the claimed manifest lists.
    ClaimFences,
}

struct MissedObjects {
    removed: Option<Safeguard>,
}

/// Manifest `n` needs object `n`, which has the records of those before it.
const VERSIONS: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replay {
    version: usize,
    is_from_claim: bool,
    has_found: Option<bool>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    version: usize,
    deleted_below: usize,
    /// The object that the store has lost.
    lost: Option<usize>,
    replay: Replay,
    claimed: Option<usize>,
    /// Once the heir serves, whether it has recorded a loss.
    has_gap: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    Commit,
    Collect,
    Lose,
    Read,
    /// `Opening::resume` drops a replay that has shown a gap by then.
    Claim,
    Finish,
}

impl Model for MissedObjects {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        if state.has_gap.is_none() {
            steps.extend([Commit, Collect, Lose, Read, Claim, Finish]);
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        let holds = |safeguard| self.removed != Some(safeguard);
        let from_claim = |version| Replay { version, is_from_claim: true, has_found: None };
        let replay = last.replay;
        match step {
            Step::Commit if last.claimed.is_none() || !holds(Safeguard::ClaimFences) => {
                state.version = (last.version + 1).min(VERSIONS - 1);
            }
            Step::Collect => state.deleted_below = last.version,
            Step::Lose if last.claimed.is_none() => state.lost = last.lost.or(Some(last.version)),
            Step::Read if replay.has_found.is_none() => {
                let is_there =
                    replay.version >= last.deleted_below && last.lost != Some(replay.version);
                state.replay.has_found = Some(is_there);
            }
            Step::Claim if last.claimed.is_none() => {
                state.claimed = Some(last.version);
                if replay.has_found == Some(false) {
                    state.replay = from_claim(last.version);
                }
            }
            Step::Finish => match (last.claimed?, replay.has_found?) {
                (claimed, false) if !replay.is_from_claim && holds(Safeguard::LossByClaim) => {
                    state.replay = from_claim(claimed);
                }
                (_, has_found) => state.has_gap = Some(!has_found),
            },
            _ => return None,
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(TRUE_LOSS, |_, state: &State| {
                state.has_gap != Some(true) || state.lost == state.claimed
            }),
            Property::sometimes("a loss is recorded", |_, state: &State| {
                state.has_gap == Some(true)
            }),
            Property::sometimes("a follower's table is promoted", |_, state: &State| {
                state.has_gap == Some(false) && !state.replay.is_from_claim
            }),
        ]
    }
}

const TRUE_LOSS: &str = "a gap is recorded only if the store has lost what the claim needs";

#[test]
fn only_a_true_loss_is_recorded_by_each_safeguard() {
    prove("missed objects", MissedObjects { removed: None });
    for safeguard in [Safeguard::LossByClaim, Safeguard::ClaimFences] {
        refute(safeguard, MissedObjects { removed: Some(safeguard) }, TRUE_LOSS);
    }
}
