//! The cluster version, by which an upgrade's new behaviour starts on all nodes at one point.
//!
//! Each member says the highest version that it can run, and the coordinator raises the cluster's
//! once all can. A node stops serving on a map of a version that it cannot run. So whatever an
//! older node would misread or drop, such as a new field of the map, waits for the version that has it.

use treering_core::Timestamp;

use crate::{Holding, Map, Secret};

/// The highest version that this binary can run, and that of a cluster which it founds.
pub const LATEST: u32 = FENCED_UPGRADE;
/// A bucket enters it by an upgrade that fences out the nodes of every earlier release.
pub const FENCED_UPGRADE: u32 = 5;
/// It tells apart records that differ only in things that translation drops, and version 3 ignored.
pub const FINER_IDENTITY: u32 = 4;
/// Stands for all releases up to 0.4.0, which knew no versions and cannot run beside a later one.
pub const BEFORE_UPGRADE: u32 = 2;

impl Map {
    pub(crate) fn not_upgraded(nonce: u64, secret: Secret) -> Self {
        Self { versions: [(BEFORE_UPGRADE, Timestamp::MIN)].into(), ..Self::empty(nonce, secret.0) }
    }

    pub fn version(&self) -> u32 {
        self.versions.last_key_value().map_or(0, |(&version, _)| version)
    }

    /// Whether the upgrade from 0.4.0 or earlier is over, if there was one. No node serves until then.
    pub fn is_upgraded(&self) -> bool {
        self.version() > BEFORE_UPGRADE
    }

    /// The record time from which the rules of `version` apply. It is final for times below the horizon.
    pub fn start_of(&self, version: u32) -> Timestamp {
        self.versions.range(version..).next().map_or(Timestamp::MAX, |(_, &start)| start)
    }

    /// Records dated before this keep the identity that 0.4.0 gave them.
    pub fn identity_switch(&self) -> Timestamp {
        self.start_of(BEFORE_UPGRADE + 1)
    }

    /// Moves to the highest version that every member can run. Its rules for records start at the
    /// horizon, since no older map admits a record from then on.
    pub fn raise_version(&mut self) {
        let common = self.members.values().map(|member| member.version).min();
        if let Some(version) = common.filter(|&version| version > self.version()) {
            self.versions.insert(version, self.horizon);
            self.changed = self.generation;
        }
    }

    /// The highest version that a member says it can run. A coordinator of 0.5.0 raises the version in the
    /// map by which it leaves, and then cannot start again. So it hears of none above its own meanwhile.
    pub fn version_to_report(&self) -> u32 {
        let coordinator = self.coordinator.and_then(|term| self.members.get(&term.member));
        coordinator.filter(|own| own.leaving).map_or(LATEST, |own| own.version.min(LATEST))
    }

    /// The next generation, with no members. Every database that had an owner is claimed anew.
    #[must_use]
    pub fn without_members(&self) -> Self {
        let mut next = Self { generation: self.generation + 1, ..self.clone() };
        (next.coordinator, next.deputy, next.changed) = (None, None, next.generation);
        next.members.clear();
        next.unheard.clear();
        for database in self.databases().filter(|own| own.holding.owner().is_some()) {
            next.ended.entry(database.id).or_default().extend(database.holding.leases());
        }
        let holdings = next.epochs.iter_mut().flat_map(|epoch| &mut epoch.holdings);
        holdings.filter(|own| own.owner().is_some()).for_each(|own| *own = Holding::Vacant);
        next
    }
}

#[cfg(test)]
mod tests {
    use treering_core::Error;

    use super::*;
    use crate::{Member, MemberId, Roles};

    fn with_members(versions: &[u32]) -> Map {
        let member = |(id, &version)| {
            let (address, roles) = (format!("{id}"), Roles::ALL);
            (MemberId(id), Member { version, ..Member::new(address, roles) })
        };
        let members = (0..).zip(versions).map(member).collect();
        let mut map = Map { members, horizon: Timestamp(70), ..Map::empty(0, [0; 32]) };
        map.raise_version();
        map
    }

    #[test]
    fn a_version_starts_at_the_horizon_once_every_member_can_run_it() {
        let mixed = with_members(&[LATEST + 2, LATEST]);
        assert_eq!((mixed.version(), mixed.start_of(LATEST + 1)), (LATEST, Timestamp::MAX));

        let mut raised = with_members(&[LATEST + 2, LATEST + 3]);
        raised.horizon = Timestamp(90);
        raised.raise_version();
        assert_eq!(raised.version(), LATEST + 2);
        let starts = [0, 1, 2].map(|later| raised.start_of(LATEST + later));
        assert_eq!(starts, [Timestamp::MIN, Timestamp(70), Timestamp(70)]);
    }

    #[test]
    fn a_map_with_newer_members_is_read_until_its_version_is_raised() {
        let mixed = with_members(&[LATEST + 1, LATEST]);
        assert_eq!(Map::decode(&mixed.encode()), Ok(mixed));
        let raised = Map::decode(&with_members(&[LATEST + 1]).encode());
        assert!(matches!(raised, Err(Error::Newer(_))), "{raised:?}");
    }
}
