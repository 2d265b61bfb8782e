//! Who holds a database: its owner, its standby and its replicas, and the steps that change them.
//!
//! A standby may promote itself and serve before any map says so. `docs/internals/protocol.md` has the rules
//! that keep reads exact meanwhile.

use serde::{Deserialize, Serialize};
use treering_core::{DatabaseId, Timestamp};

use crate::{Map, MemberId, Placement, Token};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub member: MemberId,
    pub token: Token,
}

/// A database that nobody owns, whose manifest lists all of its records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dormant {
    /// Zero if it has never been opened, and so has no manifest.
    pub manifest_version: u64,
    /// The floor at which retention can drop its first file.
    pub expires: Option<Timestamp>,
    /// Whether it may still have files to compact, or replaced ones to delete.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_untidy: bool,
    /// The member that tidies it. That lease allows no read and no write, and any waking ends it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keeper: Option<Lease>,
}

impl Dormant {
    pub fn tidy(manifest_version: u64, expires: Option<Timestamp>) -> Self {
        Self { manifest_version, expires, is_untidy: false, keeper: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holding {
    Dormant(Dormant),
    /// The database needs an owner, and no writer can take it.
    Vacant,
    Owned {
        lease: Lease,
        /// Another member, with a higher token.
        standby: Option<Lease>,
        /// A planned handoff: the standby takes over once it has loaded the database.
        #[serde(default)]
        is_moving: bool,
        /// The last standby that left the map without becoming the owner, if it came after this owner.
        dismissed: Option<Token>,
    },
}

impl Holding {
    pub fn owned(lease: Lease) -> Self {
        Self::Owned { lease, standby: None, is_moving: false, dismissed: None }
    }

    pub fn dormant(self) -> Option<Dormant> {
        if let Self::Dormant(dormant) = self { Some(dormant) } else { None }
    }

    /// Whether the database has ever had an owner, or is about to have one.
    pub fn has_been_opened(self) -> bool {
        self != Self::Dormant(Dormant::default())
    }

    pub fn lease(self) -> Option<Lease> {
        if let Self::Owned { lease, .. } = self { Some(lease) } else { None }
    }

    pub fn standby(self) -> Option<Lease> {
        if let Self::Owned { standby, .. } = self { standby } else { None }
    }

    pub fn dismissed(self) -> Option<Token> {
        if let Self::Owned { dismissed, .. } = self { dismissed } else { None }
    }

    pub fn is_moving(self) -> bool {
        matches!(self, Self::Owned { is_moving: true, .. })
    }

    /// The owner's lease, then the standby's.
    pub fn leases(self) -> impl Iterator<Item = Lease> {
        self.lease().into_iter().chain(self.standby())
    }

    pub fn owner(self) -> Option<MemberId> {
        self.lease().map(|lease| lease.member)
    }

    /// The owner once any planned handoff has ended.
    pub fn next_owner(self) -> Option<MemberId> {
        self.standby().filter(|_| self.is_moving()).or(self.lease()).map(|lease| lease.member)
    }
}

impl Map {
    /// The databases that are not dormant, oldest epoch first. With a long history they are very few of all.
    pub fn awake(&self) -> impl Iterator<Item = Placement> + '_ {
        self.listed_epochs().flat_map(move |index| {
            let awake = self.epochs[index]
                .holdings
                .iter()
                .enumerate()
                .filter(|(_, holding)| !matches!(holding, Holding::Dormant(_)));
            awake.map(move |(range, _)| self.placement(index, range))
        })
    }

    /// The dormant databases that have a keeper, or need one.
    pub fn untidy(&self) -> impl Iterator<Item = (DatabaseId, Dormant)> + '_ {
        let listed = self.listed_epochs().flat_map(|index| self.databases_of(index));
        let dormant =
            listed.filter_map(|database| Some((database.id, database.holding.dormant()?)));
        dormant.filter(|(_, dormant)| dormant.is_untidy)
    }

    /// The members that keep up with a database: its standby, and then its replicas.
    pub fn followers(&self, id: DatabaseId) -> impl Iterator<Item = MemberId> {
        let standby = self.holding(id).and_then(Holding::standby).map(|lease| lease.member);
        standby.into_iter().chain(self.replicas.get(&id).into_iter().flatten().copied())
    }

    /// How many writers hold each current database in memory: its owner, and a standby unless that is alone.
    pub fn copies_in_memory(&self) -> usize {
        let writers = self.members.values().filter(|member| member.roles.writer);
        writers.take(2).count().max(1)
    }

    /// Makes `member` the standby, in place of any other. Returns whether it is the standby now.
    ///
    /// A token is a generation, so no standby can be appointed in the map that grants the owner's lease.
    pub fn appoint(&mut self, id: DatabaseId, member: MemberId) -> bool {
        let (token, Some(holding)) = (Token(self.generation), self.holding(id)) else {
            return false;
        };
        if holding.standby().is_some_and(|standby| standby.member == member) {
            return true;
        }
        if !holding.lease().is_some_and(|owner| owner.member != member && owner.token < token) {
            return false;
        }
        self.dismiss(id);
        if let Some(Holding::Owned { standby, .. }) = self.holding_mut(id) {
            *standby = Some(Lease { member, token });
        }
        true
    }

    /// Ends the standby's lease, and any handoff to it. The owner must then show that it never served.
    pub fn dismiss(&mut self, id: DatabaseId) {
        let unpublished = Token(self.generation);
        if let Some(Holding::Owned { standby, is_moving, dismissed, .. }) = self.holding_mut(id) {
            let ended =
                standby.take().map(|lease| lease.token).filter(|&token| token < unpublished);
            *is_moving = false;
            *dismissed = ended.or(*dismissed);
        }
    }

    /// Plans a handoff to `member`, who is appointed first if need be. Returns whether it could be.
    pub fn hand_over(&mut self, id: DatabaseId, member: MemberId) -> bool {
        let is_standby = self.appoint(id, member);
        if let Some(Holding::Owned { is_moving, .. }) = self.holding_mut(id) {
            *is_moving |= is_standby;
        }
        is_standby
    }

    /// Makes the standby the owner, whether or not it has taken over yet. It does so without the last
    /// owner's help. Returns whether there was a standby.
    pub fn promote(&mut self, id: DatabaseId) -> bool {
        let standby = self.holding(id).and_then(Holding::standby);
        standby.inspect(|&standby| self.set_holding(id, Holding::owned(standby))).is_some()
    }

    /// Whether this was a standby that is known never to have served.
    pub fn is_fenced(&self, id: DatabaseId, token: Token) -> bool {
        let is_listed = self.ended.get(&id).into_iter().flatten().any(|lease| lease.token >= token);
        let owner = self.holding(id).and_then(Holding::lease);
        owner.is_some_and(|owner| owner.token < token) && !self.grants(id, token) && !is_listed
    }

    pub fn set_holding(&mut self, id: DatabaseId, holding: Holding) {
        self.holding_mut(id).into_iter().for_each(|place| *place = holding);
    }

    fn holding_mut(&mut self, id: DatabaseId) -> Option<&mut Holding> {
        let index = self.index_of(id.epoch)?;
        self.epochs[index].holdings.get_mut(id.range as usize)
    }
}
