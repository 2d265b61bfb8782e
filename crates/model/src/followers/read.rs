//! One read, from its querier to an owner, and perhaps on to a follower.

use super::{Followers, Map, Node, Role, Safeguard, State};
use crate::shared_log::bucket::{Position, Records};

/// Each stage has the records that had been promised when the read began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Read {
    #[default]
    NotBegun,
    Begun(Records),
    Confirmed(Records, Map),
    AtOwner {
        owed: Records,
        token: u8,
        /// The standbys that the owner's map and the querier's named, if those are other nodes.
        standbys: [Option<u8>; 2],
        /// The first slot whose storing would prove that the owner had not been replaced.
        slot: u8,
        /// The slot of the owner's fence against dismissed standbys, if one was pending.
        fence: Option<u8>,
    },
    AtFollower(Records, Position),
    Answered {
        lacks: Records,
        by: Answerer,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Answerer {
    Manifest,
    Owner(u8, Proof),
    Follower,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Proof {
    StandbysWord,
    Slot,
    /// The manifest still has the owner's token.
    Manifest,
    /// The follower that asks for a position is the only standby, and says with its call that it has not served.
    AskersWord,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(super) enum ReadStep {
    Begin,
    /// The bucket confirms the querier's map. Running the read beside that comes to the same.
    Confirm,
    ReadDormant,
    Arrive(u8),
    Answer(Proof),
    GivePosition(Proof),
    AnswerAsFollower,
}

impl Followers {
    pub(super) fn reads_steps(&self) -> impl Iterator<Item = ReadStep> {
        use ReadStep::*;
        let proofs = [Proof::StandbysWord, Proof::Slot, Proof::Manifest];
        let on_own_word = GivePosition(Proof::AskersWord);
        let steps = [Begin, Confirm, ReadDormant, on_own_word, AnswerAsFollower].into_iter();
        let arrivals = (0..self.scripts.len() as u8).map(Arrive);
        steps.chain(arrivals).chain(proofs.map(Answer)).chain(proofs.map(GivePosition))
    }

    /// Whether the node could answer some read now. What it has is then taken to be shown.
    pub(super) fn may_answer(&self, node: &Node) -> bool {
        match node.role {
            Role::Following | Role::Serving => true,
            Role::Promoting { .. } => !self.holds(Safeguard::SilentWhilePromoting),
            _ => false,
        }
    }

    pub(super) fn read(&self, state: &State, step: ReadStep) -> Option<Read> {
        let node = |token: u8| &state.nodes[usize::from(token)];
        Some(match (state.read, step) {
            (Read::NotBegun, ReadStep::Begin) => Read::Begun(state.promised),
            (Read::Begun(owed), ReadStep::Confirm) => {
                let is_current = self.holds(Safeguard::Confirmation);
                Read::Confirmed(owed, if is_current { state.map } else { Map::default() })
            }
            (Read::Confirmed(owed, map), ReadStep::ReadDormant) => {
                Read::Answered { lacks: owed & !map.dormant?, by: Answerer::Manifest }
            }
            (Read::Confirmed(owed, map), ReadStep::Arrive(token)) => {
                let owner = node(token);
                // It must have heard of the last dismissed standby, if only of its appointment.
                let heeds = self.holds(Safeguard::Generation);
                let heard_of = owner.map.standby.max(owner.map.dismissed);
                let is_current = heard_of.max(Some(token)) >= map.dismissed || !heeds;
                (map.names(token) && owner.role == Role::Serving && is_current).then_some(())?;
                let slot = match self.holds(Safeguard::SlotSentAfter) {
                    true => owner.first_unsent(),
                    false => owner.next.1,
                };
                let unheard_of = map.standby.filter(|_| heeds && map.standby > heard_of);
                let standbys = [owner.map.standby, unheard_of]
                    .map(|standby| standby.filter(|&other| other != token));
                Read::AtOwner { owed, token, standbys, slot, fence: owner.fence }
            }
            (Read::AtOwner { owed, token, .. }, ReadStep::Answer(proof)) => {
                self.is_proven(state, proof).then_some(())?;
                let by = Answerer::Owner(token, proof);
                Read::Answered { lacks: owed & !node(token).visible, by }
            }
            (Read::AtOwner { owed, token, .. }, ReadStep::GivePosition(proof)) => {
                (self.follower? != token && self.is_proven(state, proof)).then_some(())?;
                Read::AtFollower(owed, node(token).next)
            }
            (Read::AtFollower(owed, position), ReadStep::AnswerAsFollower) => {
                let follower = node(self.follower?);
                let has_reached = !follower.has_met_end && follower.wanted() >= Some(position);
                (has_reached || !self.holds(Safeguard::ReachPosition)).then_some(())?;
                self.may_answer(follower).then_some(())?;
                Read::Answered { lacks: owed & !follower.visible, by: Answerer::Follower }
            }
            _ => return None,
        })
    }

    /// Whether the owner knows that no later token had served when the read arrived.
    fn is_proven(&self, state: &State, proof: Proof) -> bool {
        let Read::AtOwner { token, standbys, slot, fence, .. } = state.read else { return false };
        let owner = &state.nodes[usize::from(token)];
        let vouches = |standby: u8| match state.nodes[usize::from(standby)].role {
            Role::Unaware | Role::Following | Role::Promoting { .. } => true,
            Role::Gone => !self.holds(Safeguard::OnlyFollowerVouches),
            Role::Serving | Role::Resting => !self.holds(Safeguard::Proof),
        };
        let is_applied = |slot: u8| owner.next.1 > slot;
        owner.role == Role::Serving
            && match proof {
                Proof::StandbysWord => {
                    standbys.into_iter().flatten().all(vouches) && fence.is_none_or(is_applied)
                }
                Proof::AskersWord => {
                    let is_asker = |standby| Some(standby) == self.follower;
                    let is_enough = standbys.into_iter().flatten().all(is_asker)
                        || !self.holds(Safeguard::OnlyStandbysWord);
                    is_enough && fence.is_none_or(is_applied)
                }
                Proof::Slot => is_applied(slot),
                Proof::Manifest => {
                    state.bucket.manifest.is_some_and(|manifest| manifest.token == Some(token))
                }
            }
    }
}
