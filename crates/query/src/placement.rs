//! Cuts a query's keys into shards, and picks for each the workers that most likely have its data.

use std::collections::{BTreeMap, BTreeSet};

use treering_core::{DatabaseId, KeyRange, KeySet, Signal};
use treering_engine::Scope;
use treering_map::{Holding, Lease, Map, MemberId, Placement};
use treering_node::Node;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::recuts::holding_of_heir;

/// A query is about history when it meets this many dormant databases for each of its shards.
const HISTORY_DATABASES_PER_SHARD: usize = 2;
/// A query about no more than this is left to the owners, who have most of its records in memory.
const RECENT_NANOS: i64 = 20 * 60 * 1_000_000_000;
/// Records older than this are in files, unless they came late.
const UNFLUSHED_NANOS: i64 = 6 * 60 * 1_000_000_000;

/// The part of a graph that lies before a cutover is asked for apart while it is no older than this.
const GRAPHED_NANOS: i64 = 3 * 60 * 60 * 1_000_000_000;

/// While the owners have room, followers get one task in so many: `journal/both-holders.md`.
const WARMING_ONE_IN: u64 = 16;

/// A querier's address, which outlasts its restarts, and its id.
type Worker<'a> = (&'a str, MemberId);

/// One worker's part in a query.
#[derive(Clone)]
pub struct Share {
    pub keys: KeySet,
    /// The databases of the scope's newest epoch that have its keys.
    pub ranges: Vec<DatabaseId>,
    pub worker: MemberId,
    /// The worker that it has while all have room, which is mostly the owner of its ranges.
    pub usual: MemberId,
    /// The other workers that hold all of its ranges.
    pub seconds: Vec<MemberId>,
    pub helpers: Vec<MemberId>,
    pub tried: Tried,
}

/// What has become of some keys' task so far.
#[derive(Clone, Default)]
pub struct Tried {
    /// The workers that could not be reached, or fell silent.
    pub failed: Vec<MemberId>,
    /// The followers that were behind their owners.
    pub behind: Vec<MemberId>,
}

impl Share {
    pub fn new(keys: KeySet, worker: MemberId, tried: &Tried) -> Self {
        let (ranges, seconds, helpers) = Default::default();
        Self { keys, ranges, worker, usual: worker, seconds, helpers, tried: tried.clone() }
    }

    pub fn is_moved(&self) -> bool {
        self.worker != self.usual
    }
}

/// The ranges of a scope's newest epoch, and the nodes that could read them.
struct Layout<'a> {
    ranges: Vec<Placement>,
    /// In order.
    workers: Vec<Worker<'a>>,
}

impl<'a> Layout<'a> {
    /// The workers but the `usual` one that have a range's unflushed records.
    fn holders(&self, map: &Map, range: &Placement, usual: MemberId) -> Vec<MemberId> {
        let replicas = map.replicas.get(&range.id).into_iter().flatten().copied();
        let holders = range.holding.leases().map(|lease| lease.member).chain(replicas);
        holders.filter(|&id| id != usual && self.may_second(map, id)).collect()
    }

    /// The worker whose cache is the next to be filled with a range's files.
    fn runner_up(&self, map: &Map, keys: KeyRange, usual: MemberId) -> Option<MemberId> {
        let others =
            self.workers.iter().filter(|&&(_, id)| id != usual && self.may_second(map, id));
        others.max_by_key(|(address, _)| score(address, keys)).map(|&(_, id)| id)
    }

    fn may_second(&self, map: &Map, id: MemberId) -> bool {
        map.members.get(&id).is_some_and(|member| {
            member.cordon.is_none() && self.workers.binary_search(&(&member.address, id)).is_ok()
        })
    }

    fn new(node: &Node, map: &'a Map, scope: &Scope, tried: &Tried) -> Self {
        // The map's time lags, and until it reached a cutover the old owners would have every new sample copied.
        let last_time = scope.time.end.min(map.present().end).plus_nanos(-1);
        let newest = map.epoch_at(last_time).unwrap_or(0);
        let mut ranges: Vec<_> = map.databases_of(newest).collect();
        for range in ranges.iter_mut().filter(|range| scope.keys.overlaps(range.bounds.keys)) {
            let is_graphed = scope.signal == Signal::Metrics
                && scope.time.start >= map.time.plus_nanos(-GRAPHED_NANOS);
            if is_graphed && range.holding.owner().is_none() {
                range.holding = holding_of_heir(map, range.bounds.keys);
            }
            // A standby serves some seconds before the map says so.
            let serves = |&standby: &Lease| node.owner(range.id) == Some(standby);
            if let Some(lease) = range.holding.standby().filter(serves) {
                range.holding = Holding::owned(lease);
            }
        }
        // A leaving owner keeps its shards, or their standbys would fetch its files and unflushed
        // records just when they need their links to take over.
        let owners = BTreeSet::from_iter(ranges.iter().filter_map(|range| range.holding.owner()));
        let mut workers: Vec<_> = (map.members.iter())
            .filter(|(id, member)| member.roles.querier && (!member.leaving || owners.contains(id)))
            .filter(|(id, _)| !tried.failed.contains(id))
            .map(|(&id, member)| (member.address.as_str(), id))
            .collect();
        workers.sort_unstable();
        Self { ranges, workers }
    }
}

/// One for each owner and standby, or for each range. They follow the scope's newest epoch.
///
/// What a worker keeps of a task is named by its keys. So a selector with a name has a share for each range,
/// or every range that came or went would make the worker's other ranges cold too.
///
/// The `seed` is the task's, and decides whether followers get it though the owners have room.
pub fn shares(node: &Node, scope: &Scope, tried: &Tried, seed: u64) -> Vec<Share> {
    let map = node.map();
    if map.epochs.is_empty() {
        return Vec::new();
    }
    let layout = Layout::new(node, &map, scope, tried);
    let Layout { ranges, workers } = &layout;
    let dormant = map.overlapping(&scope.keys, scope.time).filter(|d| d.holding.owner().is_none());
    let is_named = scope.signal != Signal::Traces && scope.keys != KeySet::all();
    let is_by_range = is_named && workers.len() > 1;
    let mut groups = BTreeMap::<_, Vec<&Placement>>::new();
    for (range, usual) in place(&scope.keys, ranges, workers, dormant) {
        let standby = range.holding.standby().map(|lease| lease.member);
        let standby = standby.filter(|_| usual == range.holding.owner());
        let group = (usual.unwrap_or(node.id()), standby, is_by_range.then_some(range.id));
        groups.entry(group).or_default().push(range);
    }
    let is_in_files = scope.time.end < map.time.plus_nanos(-UNFLUSHED_NANOS);
    let share = |((usual, ..), ranges): ((MemberId, _, _), Vec<&Placement>)| {
        let keys = KeySet::from_iter(ranges.iter().map(|range| range.bounds.keys));
        let mut share = Share::new(scope.keys.intersect(&keys), usual, tried);
        share.ranges = ranges.iter().map(|range| range.id).collect();
        share.seconds = layout.holders(&map, ranges[0], usual);
        for range in &ranges[1..] {
            let holders = layout.holders(&map, range, usual);
            share.seconds.retain(|id| holders.contains(id));
        }
        // Copying unflushed records for any other node would cost their holder more than the task does.
        if is_in_files && share.seconds.is_empty() {
            share.seconds.extend(layout.runner_up(&map, ranges[0].bounds.keys, usual));
        }
        share.seconds.retain(|&id| {
            !tried.behind.contains(&id) && (id == node.id() || node.direct_address(id).is_some())
        });
        if !is_in_files {
            share.worker = warmed(&share.seconds, seed).unwrap_or(usual);
        }
        share
    };
    let mut shares: Vec<_> = groups.into_iter().map(share).collect();
    if scope.time.start < map.time.plus_nanos(-RECENT_NANOS) {
        deal_helpers(&mut shares, workers);
    }
    shares
}

/// The follower that gets a task so that its kept results stay warm, if one does.
fn warmed(followers: &[MemberId], seed: u64) -> Option<MemberId> {
    let turn = seed.is_multiple_of(WARMING_ONE_IN).then_some(seed / WARMING_ONE_IN)?;
    Some(followers[turn.checked_rem(followers.len() as u64)? as usize])
}

/// Deals out the workers that have no share, the same way each time, so that their caches serve again.
fn deal_helpers(shares: &mut [Share], workers: &[Worker<'_>]) {
    let is_idle =
        |&id: &MemberId| shares.iter().all(|share| share.usual != id && share.worker != id);
    let idle: Vec<_> = workers.iter().map(|&(_, id)| id).filter(is_idle).collect();
    for (helper, at) in idle.into_iter().zip((0..shares.len()).cycle()) {
        shares[at].helpers.push(helper);
    }
}

/// Each range that has some of the keys, with the worker that most likely has its data.
fn place<'a>(
    keys: &KeySet,
    ranges: &'a [Placement],
    workers: &[Worker<'_>],
    mut dormant: impl Iterator,
) -> Vec<(&'a Placement, Option<MemberId>)> {
    let is_wide_history = (1..ranges.len()).contains(&workers.len())
        && ranges.iter().all(|range| keys.overlaps(range.bounds.keys))
        && dormant.nth(HISTORY_DATABASES_PER_SHARD * ranges.len() - 1).is_some();
    let shards = ranges.iter().enumerate().filter(|(_, range)| keys.overlaps(range.bounds.keys));
    let placed = shards.map(|(index, range)| {
        // Older databases straddle the shards' boundaries. With neighbouring shards on one worker,
        // few of them are opened twice.
        let worker = if is_wide_history {
            workers.get(index * workers.len() / ranges.len())
        } else {
            usual_worker(workers, range)
        };
        (range, worker.map(|&(_, id)| id))
    });
    placed.collect()
}

/// A database's owner has its unflushed records, and the files that it wrote in its cache. If it
/// takes no queries, its standby's cache is the one worth filling. Any other database goes by rendezvous
/// hashing, so that it meets the same cache each time.
fn usual_worker<'a>(workers: &'a [Worker<'a>], database: &Placement) -> Option<&'a Worker<'a>> {
    let owner = database.holding.owner();
    workers.iter().find(|worker| Some(worker.1) == owner).or_else(|| {
        workers.iter().max_by_key(|&&(address, id)| {
            let holds = database.holding.leases().any(|lease| lease.member == id);
            (holds, score(address, database.bounds.keys))
        })
    })
}

fn score(address: &str, keys: KeyRange) -> u64 {
    xxh3_64_with_seed(address.as_bytes(), keys.first.0)
}

#[cfg(test)]
mod tests {
    use treering_core::{DatabaseId, Key, Tenant};
    use treering_engine::Bounds;
    use treering_map::Token;

    use super::*;

    const WORKERS: [Worker<'_>; 3] = [("a", MemberId(0)), ("b", MemberId(1)), ("c", MemberId(2))];

    /// Each shard's worker, over 16 ranges that were dealt in turn to three members.
    fn chosen(keys: &KeySet, workers: &[Worker<'_>], dormant: usize) -> Vec<u64> {
        let range = |range: u64| Placement {
            id: DatabaseId { epoch: 9, range: range as u32 },
            bounds: Bounds {
                keys: KeyRange::new(Key(range << 60), Key(range << 60 | u64::MAX >> 4)),
                ..Bounds::ALL
            },
            holding: Holding::owned(Lease { member: MemberId(range % 3), token: Token(1) }),
        };
        let ranges = Vec::from_iter((0..16).map(range));
        let placed = place(keys, &ranges, workers, 0..dormant).into_iter();
        let shards = Vec::from_iter(placed.map(|(range, id)| (keys.clip(range.bounds.keys), id)));
        assert_eq!(shards.iter().fold(KeySet::default(), |all, (part, _)| all.union(part)), *keys);
        assert!(shards.is_sorted_by(|a, b| a.0.ranges()[0].last < b.0.ranges()[0].first));
        shards.iter().map(|(_, worker)| worker.unwrap().0).collect()
    }

    #[test]
    fn a_wide_query_about_history_puts_neighbouring_shards_together() {
        let expected = [&[0; 6][..], &[1; 5], &[2; 5]].concat();
        assert_eq!(chosen(&KeySet::all(), &WORKERS, 100), expected);
    }

    #[test]
    fn recent_and_named_queries_go_to_the_owners() {
        assert_eq!(chosen(&KeySet::all(), &WORKERS, 16), [0, 1, 2].repeat(6)[..16]);
        let named = KeySet::named(&Tenant::default(), "up");
        assert_eq!(chosen(&named, &WORKERS, 100), chosen(&named, &WORKERS, 0));
    }

    #[test]
    fn the_shards_of_an_owner_that_is_no_worker_go_to_its_standby() {
        let lease = |member| Lease { member: MemberId(member), token: Token(1) };
        for standby in 0..3 {
            let holding = Holding::Owned {
                lease: lease(9),
                standby: Some(lease(standby)),
                is_moving: false,
                dismissed: None,
            };
            let id = DatabaseId { epoch: 0, range: 0 };
            let worker = usual_worker(&WORKERS, &Placement { id, bounds: Bounds::ALL, holding });
            assert_eq!(worker.unwrap().1, MemberId(standby));
        }
    }

    #[test]
    fn the_shards_of_an_owner_that_takes_no_queries_go_to_the_others() {
        let chosen = chosen(&KeySet::all(), &[WORKERS[0], WORKERS[2]], 0);
        assert!(
            chosen.iter().zip(0..).all(|(&id, range)| id != 1 && [1, id].contains(&(range % 3)))
        );
    }
}
