//! Gives each quarter of the keys to the writers of the zone whose senders fill it, so that their records
//! cross to no other. `journal/records-in-their-zone.md` has the reasons.

use std::collections::{BTreeMap, BTreeSet};

use treering_core::{Key, Quarter};
use treering_map::{Epoch, Map, MemberId};

use super::allocator::{self, Database, Node, Place};
use crate::Roster;

/// A zone takes its quarter back if that leaves it under the first multiple of the mean level, and gives
/// up its claim above the second. So a zone that has lost writers gets help.
const TAKES_BELOW: f64 = 1.1;
const KEEPS_BELOW: f64 = 1.3;

type Nodes = BTreeMap<MemberId, Node>;
type Deal = Vec<(usize, MemberId)>;

/// Has the allocator deal each zone's quarter among its own writers, and then the other ranges among all.
pub(super) fn allocate(
    map: &Map,
    roster: &Roster,
    index: usize,
    nodes: &Nodes,
    databases: &[Database],
    gain: f64,
) -> Deal {
    let epoch = &map.epochs[index];
    let allocate = |nodes: &Nodes, all: &[Database]| allocator::allocate(nodes, all, gain);
    let mut by_quarter = BTreeMap::<_, Nodes>::new();
    for (&id, &node) in nodes {
        if let Some(zone) = &map.members[&id].zone {
            by_quarter.entry(Quarter::of_zone(zone)).or_default().insert(id, node);
        }
    }
    let is_founding = epoch.id == 0 && databases.iter().all(|one| one.place == Place::Wanted);
    by_quarter.retain(|&quarter, _| is_filled(quarter, map, roster).unwrap_or(is_founding));
    if by_quarter.is_empty() {
        return allocate(nodes, databases);
    }

    let mut databases = databases.to_vec();
    let mut deal = Deal::new();
    for (quarter, local) in by_quarter {
        let all = 0..databases.len();
        let ranges = BTreeSet::from_iter(all.filter(|&at| middle(epoch, at).quarter() == quarter));
        if !can_carry(&local, nodes, &ranges, &databases) {
            continue;
        }
        let local_deal = allocate(&local, &seen_from(&local, &ranges, &databases));
        for &range in &ranges {
            databases[range].place = Place::Fixed(owner(&databases[range]));
        }
        for &(range, taker) in &local_deal {
            databases[range].place = Place::Fixed(Some(taker));
        }
        deal.extend(local_deal);
    }
    deal.extend(allocate(nodes, &databases));
    deal
}

/// Whether most of a zone's gateways find that their senders' records lie in its quarter, if any can tell.
fn is_filled(quarter: Quarter, map: &Map, roster: &Roster) -> Option<bool> {
    let in_zone = map.members.iter().filter(|(_, member)| {
        member.zone.as_deref().is_some_and(|zone| Quarter::of_zone(zone) == quarter)
    });
    let shares =
        Vec::from_iter(in_zone.filter_map(|(id, _)| roster.peers.get(id)?.last.local_share));
    (!shares.is_empty()).then(|| shares.iter().sum::<f32>() * 2.0 > shares.len() as f32)
}

fn middle(epoch: &Epoch, range: usize) -> Key {
    let keys = epoch.keys(range);
    Key(keys.first.0.midpoint(keys.last.0))
}

fn owner(database: &Database) -> Option<MemberId> {
    match database.place {
        Place::Wanted => None,
        Place::Movable(owner) => Some(owner),
        Place::Fixed(owner) => owner,
    }
}

fn is_held_among(nodes: &Nodes, database: &Database) -> bool {
    owner(database).is_some_and(|id| nodes.contains_key(&id))
}

fn can_carry(local: &Nodes, all: &Nodes, ranges: &BTreeSet<usize>, databases: &[Database]) -> bool {
    let cores = |nodes: &Nodes| nodes.values().map(|node| node.cores).sum::<f64>();
    let mean_level = databases.iter().map(|one| one.cost.most).sum::<f64>() / cores(all);
    let level = ranges.iter().map(|&at| databases[at].cost.most).sum::<f64>() / cores(local);
    let has_all = ranges.iter().all(|&at| is_held_among(local, &databases[at]));
    level <= mean_level * if has_all { KEEPS_BELOW } else { TAKES_BELOW }
}

/// The databases for a deal of some `ranges` among `local` nodes. Others only weigh on those that hold them.
fn seen_from(local: &Nodes, ranges: &BTreeSet<usize>, databases: &[Database]) -> Vec<Database> {
    let seen = |(range, database): (usize, &Database)| {
        if ranges.contains(&range) {
            database.clone()
        } else if is_held_among(local, database) {
            Database { place: Place::Fixed(owner(database)), ..database.clone() }
        } else {
            Database { place: Place::Fixed(None), ..Database::default() }
        }
    };
    databases.iter().enumerate().map(seen).collect()
}
