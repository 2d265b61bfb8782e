//! Followers of one database: a standby that promotes itself before the map says so, and replicas
//! that answer reads. `journal/followers.md` has the design.
//!
//! No step reads a clock, so every clock may be frozen. A standby may take its owner for dead at any
//! time, the coordinator may replace the standby at any time, and any node's map may be out of date.

mod checks;
mod feed;
mod owner;
mod read;

use read::{Read, ReadStep};
use stateright::{Model, Property};

use crate::shared_log::bucket::*;

/// The node that follows without a token, and so is never promoted.
const REPLICA: u8 = TOKENS as u8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// A querier has the bucket confirm its map after the query began.
    Confirmation,
    /// An owner's proof covers the standbys on the querier's map, which may be newer than its own.
    Generation,
    /// After a read has arrived, the owner has its standby's word or stores a slot.
    Proof,
    /// The slot that proves a read was sent after the read arrived.
    SlotSentAfter,
    /// A slot proves nothing for a database that the log has released.
    StopAtRelease,
    /// Only a node that follows under that very token gives the word. One that has forgotten it cannot.
    OnlyFollowerVouches,
    /// A promoted standby serves only if the map still names it.
    StillNamed,
    /// A promoted standby reads the map after it has claimed the manifest and read every log to its end.
    LookAfterSeal,
    /// An owner that learns of a dismissed standby answers no read until it has stored a slot.
    Fence,
    /// The map remembers a dismissal, for an owner that never saw the appointment.
    DismissalKept,
    /// A database becomes dormant only if it has no standby, and its owner knew of the last one's dismissal.
    RestAlone,
    /// A follower answers a read only once it has reached the position that the owner gave for it.
    ReachPosition,
    /// The word that comes with a call for a position is proof only if it is the standby's.
    OnlyStandbysWord,
    /// A follower applies only slots that an owner has said it applied.
    ApplyAnnounced,
    /// A standby that has begun its promotion answers nothing until it serves.
    SilentWhilePromoting,
    /// A follower passes over trimmed slots only by taking a manifest that covers them.
    NoSkip,
    /// A follower that meets a log's end reads the manifest again, in case that log was being deleted.
    ManifestAfterEnd,
}

#[derive(Clone, Copy)]
struct Followers {
    /// By token, the slots that it may write.
    scripts: &'static [&'static [Content]],
    /// Whether the coordinator may dismiss a standby, and a node forget its token.
    dismisses: bool,
    /// Whether owners flush, logs are deleted, and the database may become dormant.
    flushes: bool,
    /// The node whose answers as a follower are checked, if any.
    follower: Option<u8>,
    removed: Option<Safeguard>,
}

/// What the map says of the database. Each new token is higher than all before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Map {
    generation: u8,
    owner: u8,
    standby: Option<u8>,
    /// The last standby that left the map without becoming the owner.
    dismissed: Option<u8>,
    /// The records of the manifest that it names, once the database is dormant.
    dormant: Option<Records>,
}

impl Map {
    fn names(&self, token: u8) -> bool {
        self.dormant.is_none() && (self.owner == token || self.standby == Some(token))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Unaware,
    Following,
    Promoting {
        is_claimed: bool,
        is_named: bool,
        has_backup: bool,
    },
    Serving,
    /// The owner has flushed everything, and has asked for the database to become dormant.
    Resting,
    Gone,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    role: Role,
    map: Map,
    /// As it last read or wrote it.
    manifest: Manifest,
    /// Every record that it would answer a read with.
    visible: Records,
    /// The follower has applied everything before this.
    next: Position,
    /// The furthest position that an owner has told it of.
    announced: Position,
    has_met_end: bool,
    sent: [Slot; SLOTS],
    /// The first slot that it sent after learning of a dismissal, until that is applied.
    fence: Option<u8>,
    /// The standby that the fence is against, if there can be no other.
    fenced_standby: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    bucket: Bucket,
    map: Map,
    granted: u8,
    nodes: [Node; TOKENS + 1],
    /// What has been acknowledged or shown. Every later read owes it.
    promised: Records,
    read: Read,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    /// The coordinator names a new standby, in place of any other.
    Appoint,
    Dismiss,
    /// The coordinator makes the standby the owner, whether or not that has promoted itself.
    Confirm,
    MakeDormant,
    Poll(u8),
    Forget(u8),
    /// In place of a slot, this owner has its one dismissed standby stop, which has never served.
    Retire(u8),
    Follow(u8, feed::Step),
    Own(u8, owner::Step),
    Read(ReadStep),
}

impl Followers {
    fn holds(&self, safeguard: Safeguard) -> bool {
        self.removed != Some(safeguard)
    }

    fn change_map(&self, state: &mut State, step: Step) -> Option<()> {
        let map = &mut state.map;
        map.dormant.is_none().then_some(())?;
        match step {
            Step::Appoint if map.standby.is_none() || self.dismisses => {
                state.granted += 1;
                (usize::from(state.granted) < self.scripts.len()).then_some(())?;
                map.dismissed = map.standby.replace(state.granted).or(map.dismissed);
            }
            Step::Dismiss if self.dismisses => map.dismissed = Some(map.standby.take()?),
            Step::Confirm => map.owner = map.standby.take()?,
            Step::MakeDormant => {
                let owner = state.nodes[usize::from(map.owner)];
                let is_alone = map.standby.is_none() && owner.map.dismissed == map.dismissed;
                (is_alone || !self.holds(Safeguard::RestAlone)).then_some(())?;
                map.dormant = Some((owner.role == Role::Resting).then_some(owner.visible)?);
            }
            _ => return None,
        }
        map.generation += 1;
        Some(())
    }

    fn poll(&self, node: &mut Node, token: u8, map: Map) -> Option<()> {
        match node.role {
            Role::Unaware if map.names(token) => node.role = Role::Following,
            Role::Serving if map.names(token) => {
                let has_dismissal = match self.holds(Safeguard::DismissalKept) {
                    true => map.dismissed != node.map.dismissed && map.dismissed > Some(token),
                    false => node.map.standby.is_some_and(|old| !map.names(old)),
                };
                if has_dismissal && self.holds(Safeguard::Fence) {
                    let is_only = node.fence.is_none() && node.map.standby == map.dismissed;
                    node.fenced_standby = map.dismissed.filter(|_| is_only);
                    node.fence = Some(node.first_unsent());
                }
            }
            // Leaving out any other poll only lets a node do more than it would.
            _ => return None,
        }
        node.map = map;
        Some(())
    }
}

impl Model for Followers {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let manifest = Manifest { token: Some(0), logs: 1, ..Manifest::default() };
        let bucket =
            Bucket { manifest: Some(manifest), backup: manifest, slots: Default::default() };
        let mut nodes = [Node { manifest, ..Node::default() }; TOKENS + 1];
        nodes[0].role = Role::Serving;
        if self.follower == Some(REPLICA) {
            nodes[usize::from(REPLICA)].role = Role::Following;
        }
        let (map, read) = Default::default();
        vec![State { bucket, map, granted: 0, nodes, promised: 0, read }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Step>) {
        if matches!(state.read, Read::Answered { .. }) {
            return;
        }
        let tokens = 0..self.scripts.len() as u8;
        actions.extend([Step::Appoint, Step::Dismiss, Step::Confirm, Step::MakeDormant]);
        for token in tokens.clone() {
            actions.extend([Step::Poll(token), Step::Forget(token), Step::Retire(token)]);
            actions.extend(self.owners_steps(token).map(|step| Step::Own(token, step)));
        }
        for node in tokens.skip(1).chain([REPLICA]) {
            actions.extend(self.followers_steps(node).map(|step| Step::Follow(node, step)));
        }
        actions.extend(self.reads_steps().map(Step::Read));
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        match step {
            Step::Poll(token) => {
                self.poll(&mut state.nodes[usize::from(token)], token, last.map)?;
            }
            Step::Forget(token) => {
                let node = &mut state.nodes[usize::from(token)];
                (self.dismisses && token > 0 && node.role == Role::Serving).then_some(())?;
                node.role = Role::Gone;
            }
            Step::Retire(token) => {
                let owner = &mut state.nodes[usize::from(token)];
                let standby = owner.fence.take().and(owner.fenced_standby.take())?;
                let standby = &mut state.nodes[usize::from(standby)];
                // No map will name it again, so it stays unaware.
                (std::mem::take(&mut standby.role) == Role::Following).then_some(())?;
            }
            Step::Follow(node, step) => self.follow(&mut state, node, step)?,
            Step::Own(token, step) => self.step_owner(&mut state, token, step)?,
            Step::Read(step) => state.read = self.read(last, step)?,
            _ => self.change_map(&mut state, step)?,
        }
        for node in &state.nodes {
            state.promised |= if self.may_answer(node) { node.visible } else { 0 };
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        checks::properties()
    }
}
