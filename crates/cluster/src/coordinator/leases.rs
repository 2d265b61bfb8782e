//! Who owns which database: grants, takeovers, releases, wake-ups and planned handoffs.

use std::{collections::BTreeMap, time::Duration};

use treering_core::DatabaseId;

use super::roster::Roster;
use crate::{
    Holding, Lease, Map, MemberId, Token,
    protocol::{message::Progress, view::nanos},
};

/// A member takes databases from others only once it has stayed this long.
const SETTLE_IN: Duration = Duration::from_secs(2);
/// With nothing owned yet, grants wait until no writer has joined for this long.
const GATHER_GAP: Duration = Duration::from_millis(800);
const GATHER_AT_MOST: Duration = Duration::from_secs(4);
/// A dormant database is woken for retention when this share of the retention has passed since
/// its first file expired, so that it is not woken for every file.
const EXPIRY_SLACK_SHARE: u32 = 30;

/// A writer's databases, counting those that are on their way to it but not those leaving it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Share {
    in_epoch: usize,
    in_all: usize,
}

struct Dealer<'a> {
    roster: &'a Roster,
    now: Duration,
    token: Token,
    /// The writers that may be given a database.
    shares: BTreeMap<MemberId, Share>,
}

/// Brings every holding up to date. `map` already has its new generation and members.
pub(super) fn deal(map: &mut Map, roster: &Roster, now: Duration) {
    let takers = map.members.iter().filter(|(_, member)| member.roles.writer && !member.leaving);
    let takers = takers.map(|(&id, _)| id).filter(|&id| roster.is_well(id, now));
    let shares = takers.map(|id| (id, Share::default())).collect();
    let mut dealer = Dealer { roster, now, token: Token(map.generation), shares };
    let expired_below = map.floor.plus_nanos(-nanos(map.retention / EXPIRY_SLACK_SHARE));

    for index in 0..map.epochs.len() {
        let is_live = map.epoch_time(index).end > map.time;
        for range in 0..map.epochs[index].holdings.len() {
            let database = map.placement(index, range);
            let holding = match dealer.settle(map, database.id, database.holding) {
                Holding::Dormant(dormant)
                    if is_live
                        || roster.wake.contains(&database.id)
                        || dormant.expires.is_some_and(|expires| expires <= expired_below) =>
                {
                    map.epochs[index].woken_from[range] = dormant.manifest_version;
                    Holding::Vacant
                }
                holding => holding,
            };
            dealer.share_of(holding).into_iter().for_each(|share| share.in_all += 1);
            map.epochs[index].holdings[range] = holding;
        }
    }
    // When a cluster starts, the first node to be heard must not get every database.
    let stayed = || dealer.shares.keys().map(|&id| dealer.roster.steady_for(id, now));
    if stayed().min() < Some(GATHER_GAP)
        && stayed().max() < Some(GATHER_AT_MOST)
        && map.databases().all(|database| database.holding.owner().is_none())
    {
        return;
    }
    for index in (0..map.epochs.len()).rev() {
        dealer.fill(map, index);
        if map.epoch_time(index).end > map.time {
            dealer.rebalance(map, index);
        }
    }
}

impl Dealer<'_> {
    fn progress(&self, map: &Map, database: DatabaseId, lease: Lease) -> Progress {
        if !map.members.contains_key(&lease.member) {
            return Progress::Failed;
        }
        self.roster.report(database, lease).map_or(Progress::Opening, |report| report.progress)
    }

    /// What a holding becomes, given what its members report.
    fn settle(&self, map: &Map, database: DatabaseId, holding: Holding) -> Holding {
        use Progress::{Failed, HandedOver, Opening, Released, Serving, Stuck};
        let Holding::Owned { lease, successor } = holding else { return holding };
        let owner = self.progress(map, database, lease);
        let Some(successor) = successor else {
            return match owner {
                Released(dormant) => Holding::Dormant(dormant),
                Failed | HandedOver => Holding::Vacant,
                Opening | Stuck | Serving => holding,
            };
        };
        match (owner, self.progress(map, database, successor)) {
            // The owner may have stopped for good, so even it would need a new token.
            (_, Failed) => Holding::Vacant,
            (Opening | Serving | HandedOver, Opening) => holding,
            _ => Holding::Owned { lease: successor, successor: None },
        }
    }

    fn share_of(&mut self, holding: Holding) -> Option<&mut Share> {
        self.shares.get_mut(&holding.leases().last()?.member)
    }

    fn lightest(&self, may_take: impl Fn(MemberId) -> bool) -> Option<(MemberId, Share)> {
        let shares = self.shares.iter().map(|(&id, &share)| (id, share));
        shares.filter(|&(id, _)| may_take(id)).min_by_key(|&(_, share)| share)
    }

    fn grant(&mut self, member: MemberId) -> Lease {
        let share = self.shares.entry(member).or_default();
        *share = Share { in_epoch: share.in_epoch + 1, in_all: share.in_all + 1 };
        Lease { member, token: self.token }
    }

    /// Finds an owner for each vacant database of an epoch, and a successor for each leaver's.
    fn fill(&mut self, map: &mut Map, index: usize) {
        self.shares.values_mut().for_each(|share| share.in_epoch = 0);
        for &holding in &map.epochs[index].holdings {
            self.share_of(holding).into_iter().for_each(|share| share.in_epoch += 1);
        }
        for holding in &mut map.epochs[index].holdings {
            let owner = match *holding {
                Holding::Vacant => None,
                Holding::Owned { lease, successor: None } if map.members[&lease.member].leaving => {
                    Some(lease)
                }
                _ => continue,
            };
            let Some((member, _)) = self.lightest(|_| true) else { return };
            let granted = self.grant(member);
            *holding = Holding::Owned {
                lease: owner.unwrap_or(granted),
                successor: owner.map(|_| granted),
            };
        }
    }

    /// Moves databases until no writer has two more of this epoch than another.
    fn rebalance(&mut self, map: &mut Map, index: usize) {
        let moving = map.epochs[index].holdings.iter().filter(|h| h.leases().count() > 1).count();
        for _ in moving..(self.shares.len() / 4).max(2) {
            let is_settled = |id| self.roster.steady_for(id, self.now) >= SETTLE_IN;
            let Some((taker, least)) = self.lightest(is_settled) else { return };
            let movable = map.databases_of(index).filter_map(|database| {
                let Holding::Owned { lease, successor: None } = database.holding else {
                    return None;
                };
                let share = *self.shares.get(&lease.member)?;
                let is_serving = self.progress(map, database.id, lease) == Progress::Serving;
                (is_serving && share.in_epoch >= least.in_epoch + 2).then_some((
                    share,
                    lease,
                    database.id.range as usize,
                ))
            });
            let Some((share, lease, range)) = movable.max_by_key(|&(share, ..)| share) else {
                return;
            };
            let smaller = Share { in_epoch: share.in_epoch - 1, in_all: share.in_all - 1 };
            self.shares.insert(lease.member, smaller);
            let successor = Some(self.grant(taker));
            map.epochs[index].holdings[range] = Holding::Owned { lease, successor };
        }
    }
}
