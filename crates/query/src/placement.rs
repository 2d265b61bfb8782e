//! Cuts a query's keys into shards, and picks for each the worker that most likely has its data.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use treering_core::{KeyRange, KeySet, Signal};
use treering_engine::Scope;
use treering_map::{Holding, MemberId, Placement};
use treering_node::Node;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    choice::{Choice, Tried},
    gathering::{Gathered, gathered},
};

/// A query is about history when it meets this many dormant databases for each of its shards.
const HISTORY_DATABASES_PER_SHARD: usize = 2;
/// A query about no more than this is left to the owners, who have most of its records in memory.
const RECENT_NANOS: i64 = 20 * 60 * 1_000_000_000;
/// Records older than this are in files, unless they came late.
const UNFLUSHED_NANOS: i64 = 6 * 60 * 1_000_000_000;

/// A querier's address, which outlasts its restarts, and its id.
type Worker<'a> = (&'a str, MemberId);

/// One worker's part in a query.
pub struct Share {
    pub keys: KeySet,
    pub choice: Choice,
    pub helpers: Vec<MemberId>,
    pub is_gathered: bool,
}

impl Share {
    pub fn new(keys: KeySet, choice: Choice) -> Self {
        Self { keys, choice, helpers: Vec::new(), is_gathered: false }
    }
}

/// One for each worker that should be tried next. They follow the scope's newest epoch, unless they are [gathered](super::gathering).
pub fn shares(node: &Node, scope: &Scope, tried: &mut Tried) -> Vec<Share> {
    let map = node.map();
    if map.epochs.is_empty() {
        return Vec::new();
    }
    // The map's time lags, and until it reached a cutover the old owners would have every new sample copied.
    let newest = map.epoch_at(scope.time.end.min(map.present().end).plus_nanos(-1)).unwrap_or(0);
    let mut ranges: Vec<_> = map.databases_of(newest).collect();
    for range in ranges.iter_mut().filter(|range| scope.keys.overlaps(range.bounds.keys)) {
        // A standby serves some seconds before the map says so.
        if let Some(lease) =
            range.holding.standby().filter(|&standby| node.owner(range.id) == Some(standby))
        {
            range.holding = Holding::owned(lease);
        }
    }
    // A leaving owner keeps its shards, or their standbys would fetch its files and unflushed
    // records just when they need their links to take over.
    let owners = BTreeSet::from_iter(ranges.iter().filter_map(|range| range.holding.owner()));
    let owns = |id| owners.contains(&id);
    let mut workers: Vec<_> = (map.members.iter())
        .filter(|&(&id, member)| member.roles.querier && (!member.leaving || owns(id)))
        .filter(|(id, _)| !tried.failed.contains(id))
        .map(|(&id, member)| (member.address.as_str(), id))
        .collect();
    workers.sort_unstable();
    let dormant = map.overlapping(&scope.keys, scope.time).filter(|d| d.holding.owner().is_none());
    let is_in_files = scope.time.end < map.time.plus_nanos(-UNFLUSHED_NANOS);
    let mut by_worker = BTreeMap::<_, Vec<KeyRange>>::new();
    let reader = |range: &Placement| usual_worker(&workers, range).map(|worker| worker.1);
    let gathered = match tried.is_spread {
        true => Vec::new(),
        false => gathered(&map, scope, (newest, &ranges), reader),
    };
    let rest = scope.keys.without(&gathered.iter().map(|gathered| gathered.keys).collect());
    for (range, usual) in place(&rest, &ranges, &workers, dormant) {
        let mut followers = Vec::from_iter(map.followers(range.id));
        // A follower may first have to unpack lines and spans, for seconds in which its own queries would spill.
        let standby = range.holding.standby().filter(|_| scope.signal != Signal::Metrics);
        followers.retain(|&id| standby.is_none_or(|lease| lease.member != id) || !owns(id));
        // Copying unflushed records for another node costs their holder more than the task would.
        let others = workers.iter().filter(|worker| is_in_files || followers.contains(&worker.1));
        let mut others = Vec::from_iter(others.filter(|worker| Some(worker.1) != usual));
        others.sort_by_cached_key(|(address, _)| Reverse(score(address, range.bounds.keys)));
        let others = Vec::from_iter(others.into_iter().map(|worker| worker.1));
        let mut choice = usual.map(|usual| tried.choose(usual, &others));
        if let Some(moved) = choice
            .as_mut()
            .filter(|chosen| chosen.worker != usual && scope.signal != Signal::Metrics)
        {
            moved.most_backlog = Some(0);
        }
        let keys = rest.clip(range.bounds.keys);
        by_worker.entry(choice.unwrap_or(Choice::QUERIER)).or_default().extend(keys.ranges());
    }
    let share = |(worker, keys)| Share::new(KeySet::from_iter(keys), worker);
    let mut shares: Vec<_> = by_worker.into_iter().map(share).collect();
    let rankings = Vec::from_iter(gathered.iter().map(|gathered| ranked(gathered, &workers)));
    let choices = choose_gathering(&rankings, |id| !map.members[id].leaving, tried);
    shares.extend(gathered.iter().zip(choices).map(|(gathered, choice)| Share {
        is_gathered: true,
        ..Share::new(KeySet::from_iter([gathered.keys]), choice)
    }));
    if scope.time.start < map.time.plus_nanos(-RECENT_NANOS) {
        deal_helpers(&mut shares, &workers);
    }
    shares
}

/// All workers, with the fittest first.
fn ranked(gathered: &Gathered<'_>, workers: &[Worker<'_>]) -> Vec<MemberId> {
    let mut ranked = workers.to_vec();
    ranked.sort_by_cached_key(|&(address, id)| {
        Reverse((gathered.fitness(id), score(address, gathered.keys)))
    });
    ranked.into_iter().map(|worker| worker.1).collect()
}

/// All workers need copies for a gathered task, so any that `stays` may take it from a busy one.
/// But not one with as many of the query's tasks: that has the same load, and the two would only swap tasks.
fn choose_gathering(
    rankings: &[Vec<MemberId>],
    stays: impl Fn(&MemberId) -> bool,
    tried: &mut Tried,
) -> Vec<Choice> {
    if tried.gathering.is_empty() {
        tried.gathering.extend(rankings.iter().filter_map(|ranking| ranking.first()));
    }
    let tasks_of = |id| tried.gathering.iter().filter(|&&gatherer| gatherer == id).count();
    let choose = |ranked: &Vec<MemberId>| {
        let Some((&usual, others)) = ranked.split_first() else { return Choice::QUERIER };
        let is_freer = |id: &MemberId| stays(id) && tasks_of(*id) < tasks_of(usual).max(1);
        tried.choose(usual, &Vec::from_iter(others.iter().copied().filter(is_freer)))
    };
    rankings.iter().map(choose).collect()
}

/// Deals out the workers that have no share, the same way each time, so that their caches serve again.
fn deal_helpers(shares: &mut [Share], workers: &[Worker<'_>]) {
    let is_idle = |&id: &MemberId| shares.iter().all(|share| share.choice.worker != Some(id));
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
    workers.iter().max_by_key(|&&(address, id)| {
        let holds = database.holding.leases().any(|lease| lease.member == id);
        (database.holding.owner() == Some(id), holds, score(address, database.bounds.keys))
    })
}

fn score(address: &str, keys: KeyRange) -> u64 {
    xxh3_64_with_seed(address.as_bytes(), keys.first.0)
}

#[cfg(test)]
mod tests {
    use treering_core::{DatabaseId, Key, Tenant};
    use treering_engine::Bounds;
    use treering_map::{Lease, Token};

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
    fn a_gathered_task_moves_only_to_a_worker_that_stays_and_has_fewer() {
        let rankings = [[0, 1, 2, 3], [1, 0, 2, 3]].map(|ranking| ranking.map(MemberId).to_vec());
        let bound = choose_gathering(&rankings, |id| id.0 < 2, &mut Tried::default());
        assert!(bound.iter().all(|choice| choice.most_backlog.is_none()), "{bound:?}");

        let stays = |id: &MemberId| id.0 != 2;
        let mut tried = Tried::default();
        assert!(choose_gathering(&rankings, stays, &mut tried)[0].most_backlog.is_some());
        tried.busy.push((MemberId(0), 9.0));
        assert_eq!(
            choose_gathering(&rankings[..1], stays, &mut tried)[0].worker,
            Some(MemberId(3))
        );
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
