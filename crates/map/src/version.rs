//! The cluster version, which says by which release's rules the records of each time are stored.
//!
//! A node serves only on a map of its own version. It refuses a later one, and upgrades an earlier one
//! at its start, after which no node of an earlier release can serve.

use serde::{Deserialize, Serialize};
use treering_core::{KeyScheme, Timestamp};

use crate::{Holding, Map, Secret, Token};

/// The version that this binary runs.
pub const LATEST: u32 = RELEASE_0_7_0;
pub const RELEASE_0_7_0: u32 = 6;
/// That of 0.6.0, the first that a bucket enters by fencing out the nodes of every earlier release.
pub const FENCED_UPGRADE: u32 = 5;
/// The version that tells apart records that differ only in things that translation drops, and version 3 ignored.
pub const FINER_IDENTITY: u32 = 4;
pub const RELEASE_0_5_0: u32 = 3;
/// Stands for all releases up to 0.4.0, which knew no versions.
pub const UNVERSIONED: u32 = 2;

/// A database that was not dormant when its bucket was upgraded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenAtUpgrade {
    /// The generation of the upgrade, which is above the token of every old owner.
    pub upgrade: Token,
    /// If not, the old map may have learnt that its last owner had closed it.
    pub was_owned: bool,
}

impl Map {
    pub(crate) fn unversioned(nonce: u64, secret: Secret) -> Self {
        Self {
            versions: [(UNVERSIONED, Timestamp::MIN)].into(),
            key_scheme: KeyScheme::of_earlier_releases(),
            ..Self::empty(nonce, secret.0)
        }
    }

    pub fn version(&self) -> u32 {
        self.versions.last_key_value().map_or(0, |(&version, _)| version)
    }

    /// Whether the upgrade from an earlier release is over, if there was one. No node serves until then.
    pub fn is_upgraded(&self) -> bool {
        self.version() >= LATEST
    }

    /// The record time from which the rules of `version` apply. In an upgraded map it never changes, and
    /// all that earlier versions stored is dated before it.
    pub fn start_of(&self, version: u32) -> Timestamp {
        self.versions.range(version..).next().map_or(Timestamp::MAX, |(_, &start)| start)
    }

    /// Records dated before this keep the identity that 0.4.0 gave them.
    pub fn identity_switch(&self) -> Timestamp {
        self.start_of(RELEASE_0_5_0)
    }

    /// Starts the latest version at `earliest`, or with the version before it if that starts later.
    pub fn start_latest_version(&mut self, earliest: Timestamp) {
        let start = earliest.max(self.start_of(self.version()));
        self.versions.insert(LATEST, start);
    }

    /// The next generation, with no members. Every database that had an owner is claimed anew.
    #[must_use]
    pub fn without_members(&self) -> Self {
        let generation = self.generation + 1;
        let mut next = Self {
            generation,
            changed: generation,
            queriers_changed: generation,
            coordinator: None,
            deputy: None,
            members: Default::default(),
            unheard: Default::default(),
            replicas: Default::default(),
            ..self.clone()
        };
        for database in self.awake().filter(|database| database.holding.owner().is_some()) {
            next.ended.entry(database.id).or_default().extend(database.holding.leases());
            next.set_holding(database.id, Holding::Vacant);
        }
        next
    }
}

#[cfg(test)]
mod tests {
    use treering_core::Error;

    use super::*;
    use crate::{Member, MemberId, Roles};

    fn with_versions(versions: &[(u32, i64)]) -> Map {
        let versions = versions.iter().map(|&(version, start)| (version, Timestamp(start)));
        Map { versions: versions.collect(), ..Map::empty(0, [0; 32]) }
    }

    #[test]
    fn an_upgrade_keeps_earlier_starts_and_gives_its_start_to_skipped_versions() {
        for (before, starts) in [
            (&[(2, 0)][..], [70, 70, 70, 70]),
            (&[(2, 0), (3, 10)], [10, 70, 70, 70]),
            (&[(2, 0), (3, 10), (4, 20)], [10, 20, 70, 70]),
            (&[(3, 0), (4, 90)], [0, 90, 90, 90]),
            (&[(3, 0), (5, 30)], [0, 30, 30, 70]),
            (&[(5, 0)], [0, 0, 0, 70]),
        ] {
            let mut map = with_versions(before);
            assert!(!map.is_upgraded());
            map.start_latest_version(Timestamp(70));
            assert!(map.is_upgraded());
            assert_eq!([3, 4, 5, 6].map(|version| map.start_of(version).0), starts);
        }
    }

    /// A later release may therefore join this one's cluster, and raise the version when all have been replaced.
    #[test]
    fn a_map_with_newer_members_is_read_until_its_version_is_raised() {
        let member = Member { version: LATEST + 1, ..Member::new("node".into(), Roles::ALL) };
        let mixed = Map { members: [(MemberId(1), member)].into(), ..Map::empty(0, [0; 32]) };
        assert_eq!(Map::decode(&mixed.encode()), Ok(mixed));
        let raised = Map::decode(&with_versions(&[(LATEST + 1, 0)]).encode());
        assert!(matches!(raised, Err(Error::Newer(_))), "{raised:?}");
    }
}
