//! How many of the writers own databases, and which.
//!
//! Each owner's log costs a PUT a tick, and a standby that owns nothing has the cores to take a whole
//! log over. `journal/fewer-logs.md` has the comparison.

use std::{cmp::Reverse, collections::BTreeSet};

use treering_map::{Map, MemberId};

use super::{CALM, FULL, Loads, SETTLE_IN, Writers, allocator::GAIN, standbys::Standbys};
use crate::Roster;

/// How many of the `writers` own databases, unless the load needs more.
pub(crate) fn usual_owners(writers: usize, ranges_per_writer: u32, roster: &Roster) -> usize {
    match ranges_per_writer {
        1 => writers,
        _ => writers.div_ceil(2).max(writers.min(roster.all_own_up_to)),
    }
}

/// How many of the `writers` should own. Once the `present` owners are full apart from queries, and the
/// others are not, there are as many as will be calm.
pub(super) fn count(
    map: &Map,
    roster: &Roster,
    loads: &Loads,
    present: &BTreeSet<MemberId>,
    writers: &BTreeSet<MemberId>,
) -> usize {
    let mean_level = |members: &BTreeSet<MemberId>| {
        let known = members.iter().filter_map(|id| loads.machines.by_member.get(id));
        let levels = known
            .map(|load| (load.busy_cores.lasting - load.query_cores.lasting) / load.cores.lasting);
        levels.sum::<f64>() / members.len().max(1) as f64
    };
    // An active zone that has half of the writers needs no others, even in a small cluster.
    let active = writers.iter().filter(|id| !map.members[id].is_reserve).count();
    let usual = usual_owners(writers.len(), map.ranges_per_writer, roster);
    let usual = usual.min(active.max(writers.len().div_ceil(2)));
    let level = mean_level(present);
    let needed = (level * present.len() as f64 / CALM).ceil() as usize;
    let is_strained = level > FULL && mean_level(writers) < level * (1.0 - GAIN);
    if is_strained { needed } else { needed.min(present.len()) }.clamp(usual, writers.len())
}

/// Adds to the present `owners` until they are `count`. If it `may_retire`, it also removes those that
/// are too many, or outside the active zone while a writer in it is free.
pub(super) fn choose(
    map: &Map,
    writers: &Writers,
    mut owners: BTreeSet<MemberId>,
    count: usize,
    standbys: &Standbys,
    may_retire: bool,
) -> BTreeSet<MemberId> {
    let is_reserve = |id: &MemberId| map.members[id].is_reserve;
    // The fewer owners a zone has, the fewer are lost with it.
    let in_zone = |owners: &BTreeSet<MemberId>, id: &MemberId| {
        let zone = map.members[id].zone.as_ref();
        zone.map(|zone| {
            owners.iter().filter(|owner| map.members[owner].zone.as_ref() == Some(zone)).count()
        })
    };
    let best_free = |owners: &BTreeSet<MemberId>| {
        let free = writers.iter().filter(|(id, _)| !owners.contains(id));
        let best = free.min_by_key(|&(id, &steady_for)| {
            let is_new = steady_for < SETTLE_IN;
            (
                is_reserve(id),
                in_zone(owners, id),
                standbys.logs_of(*id),
                is_new,
                Reverse(steady_for),
            )
        });
        best.map(|(&id, _)| id)
    };
    while owners.len() < count
        && let Some(id) = best_free(&owners)
    {
        owners.insert(id);
    }
    while may_retire && (owners.len() > count || owners.iter().any(is_reserve)) {
        let rank = |id| (is_reserve(id), in_zone(&owners, id), Reverse(writers.get(id)));
        let Some(worst) = owners.iter().max_by_key(|&id| rank(id)).copied() else { break };
        if owners.len() <= count {
            let Some(active) = best_free(&owners).filter(|id| !is_reserve(id)) else { break };
            owners.insert(active);
        }
        owners.remove(&worst);
    }
    owners
}
