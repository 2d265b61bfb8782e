//! Planned changes of owner and of standby, a bounded number at a time.
//!
//! A slow owner *lends* databases to their standby by a swap, and the two swap back by themselves. A lent
//! database still counts as its lender's, so that nothing is planned for a swap or against it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use treering_core::DatabaseId;
use treering_map::{Holding, Map, MemberId, Placement};

use super::{SETTLE_IN, Writers, failures::Failures, is_warm, standbys::Standbys};
use crate::{Roster, leases::may_follow};

/// Moves under way in the whole cluster. Each opens connections to the store, and from every gateway.
const MOST_MOVES: usize = 96;
/// Databases that one member loads at once, to own them and again to stand by for them.
const MOST_LOADING: usize = 16;
/// A move whose taker has not loaded the database by then makes room for another.
const GIVE_UP_AFTER: Duration = Duration::from_secs(300);

struct Move {
    from: MemberId,
    to: MemberId,
    started_at: Duration,
}

#[derive(Default)]
pub(super) struct Moves {
    planned: BTreeMap<DatabaseId, Move>,
    lenders: BTreeMap<DatabaseId, MemberId>,
    pub last_started_at: Duration,
    /// Writes are waiting for a database to open, so no taker or standby begins to load.
    pub are_held: bool,
}

impl Moves {
    /// Starts a move, if there is room for it. Otherwise it returns false, and the allocator will ask again.
    pub fn start(&mut self, id: DatabaseId, from: MemberId, to: MemberId, now: Duration) -> bool {
        let loading = self.planned.values().filter(|started| started.to == to);
        let has_room =
            !self.are_held && self.planned.len() < MOST_MOVES && loading.count() < MOST_LOADING;
        if has_room {
            self.planned.insert(id, Move { from, to, started_at: now });
            self.last_started_at = now;
        }
        has_room
    }

    pub fn is_planned(&self, id: DatabaseId) -> bool {
        self.planned.contains_key(&id)
    }

    /// A database's owner, once what is planned has been done and what is lent is back.
    pub fn destination(&self, database: &Placement) -> Option<MemberId> {
        let taker = self.planned.get(&database.id).map(|planned| planned.to);
        taker.or(self.lenders.get(&database.id).copied()).or(database.holding.next_owner())
    }

    /// A loan lasts while its lender is the standby, and `may_keep` databases.
    pub fn note_loans(&mut self, map: &Map, roster: &Roster, may_keep: impl Fn(MemberId) -> bool) {
        let loan = |Placement { id, holding, .. }| {
            let lender = roster.report(id, holding.lease()?)?.lender?;
            let stands = holding.standby()?.member == lender && !holding.is_moving();
            (stands && may_keep(lender)).then_some((id, lender))
        };
        self.lenders = map.awake().filter_map(loan).collect();
    }

    /// Forgets the moves that have ended, or that events have overtaken.
    pub fn prune(&mut self, map: &Map, roster: &Roster, failures: &Failures, now: Duration) {
        self.planned.retain(|&id, planned| {
            let holding = map.holding(id);
            // A swap meanwhile makes the giver the standby, and the taker need not start over.
            holding
                .is_some_and(|holding| holding.leases().any(|lease| lease.member == planned.from))
                && holding.and_then(Holding::owner) != Some(planned.to)
                && failures.last(id, planned.to).is_none()
                && !map.database(id).is_some_and(|database| is_idle(roster, &database))
                && [planned.from, planned.to].iter().all(|&member| roster.stays(map, member))
                && now < planned.started_at + GIVE_UP_AFTER
        });
    }
}

/// Whether a database's owner is about to let it sleep.
fn is_idle(roster: &Roster, database: &Placement) -> bool {
    let report = database.holding.lease().and_then(|lease| roster.report(database.id, lease));
    report.is_some_and(|report| report.is_idle)
}

/// Takes each database one step towards the owner and standby that it should have.
/// `followed` has the last map's replicas.
pub(super) fn carry_out(
    map: &mut Map,
    roster: &Roster,
    writers: &Writers,
    moves: &Moves,
    standbys: &Standbys,
    followed: &BTreeMap<DatabaseId, BTreeSet<MemberId>>,
) {
    let mut loading = BTreeMap::<MemberId, usize>::new();
    // A leaver cannot wait long, so those that load its databases load nothing else meanwhile.
    let mut awaited = BTreeSet::new();
    for Placement { id, holding, .. } in map.awake() {
        let cold = holding.standby().filter(|lease| !is_warm(map, roster, id, lease.member));
        cold.into_iter().for_each(|lease| *loading.entry(lease.member).or_default() += 1);
        let is_leavers = holding.owner().is_some_and(|owner| !roster.stays(map, owner));
        awaited
            .extend(cold.filter(|_| is_leavers && holding.is_moving()).map(|lease| lease.member));
    }
    // Relief waits for the takers of current databases, so they begin nothing that can wait.
    let is_current = |map: &Map, id: DatabaseId| {
        map.epoch_at(map.time).is_some_and(|index| map.epochs[index].id == id.epoch)
    };
    let relieving = moves
        .planned
        .iter()
        .filter(|&(&id, planned)| is_current(map, id) && !is_warm(map, roster, id, planned.to));
    let relieving = BTreeSet::from_iter(relieving.map(|(_, planned)| planned.to));
    let is_guarded = |map: &Map, id| {
        let standby = map.holding(id).and_then(Holding::standby);
        standby.is_some_and(|lease| is_warm(map, roster, id, lease.member))
    };
    let may_load = |map: &Map, id, member| {
        let has_begun = followed.get(&id).is_some_and(|replicas| replicas.contains(&member))
            || map
                .holding(id)
                .and_then(Holding::standby)
                .is_some_and(|lease| lease.member == member);
        let can_wait = || {
            is_guarded(map, id)
                && !has_begun
                && !moves
                    .planned
                    .get(&id)
                    .is_some_and(|planned| planned.to == member && is_current(map, id))
        };
        is_warm(map, roster, id, member)
            || !(moves.are_held && !has_begun
                || awaited.contains(&member)
                || relieving.contains(&member) && can_wait())
    };
    // A follower that began before a leaver's flush had ended would replay what that is to spare it.
    let may_change =
        |database: &Placement| database.holding.owner().is_some_and(|id| !roster.is_flushing(id));
    let owned = Vec::from_iter(map.awake().filter(may_change));
    // A log's databases change their standby together, or a failover would have to wait for two.
    let lacks_next_standby = |database: &&Placement| {
        let wanted = database.holding.owner().and_then(|owner| standbys.of(owner));
        moves.destination(database) == database.holding.owner()
            && may_follow(map, roster, database)
            && wanted.is_some_and(|wanted| !is_warm(map, roster, database.id, wanted))
    };
    let unready = owned.iter().filter(lacks_next_standby).map(|database| database.holding.owner());
    let unready = BTreeSet::from_iter(unready);
    // The newest epochs take the writes, so they come first.
    for database @ Placement { id, holding, .. } in owned.into_iter().rev() {
        if holding.is_moving() || !is_guarded(map, id) {
            // A warm replica can stand in until the next standby has loaded the database.
            let before = followed.get(&id).into_iter().flatten().copied();
            let warm = before
                .filter(|&member| roster.stays(map, member) && is_warm(map, roster, id, member));
            let warm = Vec::from_iter(warm);
            map.replicas.entry(id).or_default().extend(warm);
        }
        let taker = moves.planned.get(&id).map(|planned| planned.to);
        let next_owner = holding.next_owner().filter(|_| holding.is_moving()).or(taker);
        if let Some(next_standby) =
            next_owner.and_then(|to| standbys.after_move(map, holding.owner()?, to))
            && may_load(map, id, next_standby)
        {
            map.replicas.entry(id).or_default().insert(next_standby);
        }
        let lender = moves.lenders.get(&id).copied();
        let wanted = taker.or(lender).or(holding.owner().and_then(|owner| standbys.of(owner)));
        let is_free = !holding.is_moving() && may_follow(map, roster, &database);
        let present = holding.standby().map(|lease| lease.member);
        let Some(wanted) = wanted.filter(|&candidate| is_free && may_load(map, id, candidate))
        else {
            // A member that is shutting down waits for this.
            if !holding.is_moving()
                && present.is_some_and(|candidate| !roster.stays(map, candidate))
            {
                map.dismiss(id);
            }
            continue;
        };
        let is_ready = is_warm(map, roster, id, wanted);
        let unguarded = holding.owner().filter(|_| !is_ready && present.is_none());
        let stand_in = unguarded.and_then(|owner| {
            standbys.stand_ins(map, owner).find(|&candidate| is_warm(map, roster, id, candidate))
        });
        if let Some(stand_in) = stand_in {
            map.appoint(id, stand_in);
            continue;
        }
        if !is_ready && taker.is_none() && present != Some(wanted) {
            let count = loading.entry(wanted).or_default();
            if *count >= MOST_LOADING {
                continue;
            }
            *count += 1;
        }
        let waits_for_rest = taker.is_none()
            && unready.contains(&holding.owner())
            && present.is_some_and(|candidate| candidate != wanted && roster.stays(map, candidate));
        let is_unproven = taker.is_some() && writers.get(&wanted) < Some(&SETTLE_IN);
        if is_unproven || (!is_ready || waits_for_rest) && is_guarded(map, id) {
            map.replicas.entry(id).or_default().insert(wanted);
        } else if taker.is_some() {
            let displaced =
                present.filter(|&member| roster.stays(map, member) && is_guarded(map, id));
            map.replicas.entry(id).or_default().extend(displaced);
            map.hand_over(id, wanted);
        } else {
            map.appoint(id, wanted);
        }
    }
}
