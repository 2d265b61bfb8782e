//! How many of the writers own databases, and which.
//!
//! Each owner's log costs a PUT a tick, and a standby that owns nothing has the cores to take a whole
//! log over. `journal/fewer-logs.md` has the comparison.

use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

use treering_map::{Map, MemberId};

use super::{SETTLE_IN, Streak, Writers, standbys::Standbys};
use crate::Roster;

/// More writers own once the owners use this share of their cores apart from queries, and this
/// multiple of all writers' mean, for this long.
const STRAINED: f32 = 0.65;
const UNEVEN: f32 = 1.25;
const STRAINED_FOR: Duration = Duration::from_secs(8);
/// Their number is then set for this share, and lowered once fewer would have done for this long.
const AIM: f32 = 0.5;
const SPARE_FOR: Duration = Duration::from_secs(90);

/// How many of the `writers` own databases, unless the load needs more.
pub(crate) fn usual_owners(writers: usize, ranges_per_writer: u32, roster: &Roster) -> usize {
    match ranges_per_writer {
        1 => writers,
        _ => writers.div_ceil(2).max(writers.min(roster.all_own_up_to)),
    }
}

#[derive(Default)]
pub(super) struct Owners {
    strained: Streak,
    spare: Streak,
}

impl Owners {
    /// How many there should be, and whether their load has just changed that. If the cluster `has_shrunk`,
    /// spare ones go at once, or databases would be evened now and again soon.
    pub fn count(
        &mut self,
        map: &Map,
        roster: &Roster,
        present: &BTreeSet<MemberId>,
        writers: &BTreeSet<MemberId>,
        has_shrunk: bool,
        now: Duration,
    ) -> (usize, bool) {
        let mean_of = |members: &BTreeSet<MemberId>| {
            let heard = members.iter().filter_map(|id| Some(&roster.peers.get(id)?.last));
            let shares = heard.map(|last| {
                last.busy
                    - last.query_cores.iter().map(|(_, cores)| cores).sum::<f32>() / last.cores
            });
            shares.sum::<f32>() / members.len().max(1) as f32
        };
        // An active zone that has half of the writers needs no others, even in a small cluster.
        let active = writers.iter().filter(|id| !map.members[id].is_reserve).count();
        let usual = usual_owners(writers.len(), map.ranges_per_writer, roster);
        let usual = usual.min(active.max(writers.len().div_ceil(2)));
        let mean = mean_of(present);
        let needed =
            ((mean * present.len() as f32 / AIM).ceil() as usize).clamp(usual, writers.len());
        let is_strained = mean > STRAINED && mean > mean_of(writers) * UNEVEN;
        let is_resized = self.strained.take_if_lasted(is_strained, STRAINED_FOR, now)
            | self.spare.take_if_lasted(needed < present.len(), SPARE_FOR, now);
        let kept = if has_shrunk { needed.min(present.len()) } else { present.len() };
        (if is_resized { needed } else { usual.max(kept) }, is_resized)
    }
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
