//! The allocator: a pure function from nodes' capacities and databases' costs to owners.
//!
//! A node's *level* is the cost of its databases over its cores. The allocator takes databases from
//! the highest levels to the lowest, for as long as that gains much. So a node that joins, leaves,
//! loses cores or gets a hot range is one case. `journal/one-allocator.md` has the reasons.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::{AddAssign, Range, SubAssign},
    time::Duration,
};

use treering_map::MemberId;

/// A move costs its taker a loading, so it needs a taker whose level is this much lower.
pub(super) const GAIN: f64 = 0.2;
/// A placement that is at rest needs more, or noise would sooner or later find any move that it has just missed.
pub(super) const GAIN_AT_REST: f64 = GAIN + MARGIN;
/// The taker must also end this far below where the giver began, or noise would send it back.
pub(super) const MARGIN: f64 = GAIN / 4.0;

/// A load that varies is known only to lie between what it has lately been.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Cost {
    pub least: f64,
    pub most: f64,
}

impl AddAssign for Cost {
    fn add_assign(&mut self, other: Self) {
        self.least += other.least;
        self.most += other.most;
    }
}

impl SubAssign for Cost {
    fn sub_assign(&mut self, other: Self) {
        self.least -= other.least;
        self.most -= other.most;
    }
}

/// A writer that should own databases.
#[derive(Clone, Copy, Debug)]
pub(super) struct Node {
    /// The least that it has lately had, by which it takes, and the most, by which it gives.
    pub cores: f64,
    pub most_cores: f64,
    /// It has cores to spare for loading another's database.
    pub has_room: bool,
    /// How many it owns in all epochs, and how long it has been steady. They decide between equals.
    pub databases: usize,
    pub steady_for: Duration,
}

/// One range of the epoch that is being dealt.
#[derive(Clone, Debug, Default)]
pub(super) struct Database {
    pub cost: Cost,
    pub place: Place,
    /// The node that has its keys' series and files already.
    pub home: Option<MemberId>,
    /// It goes home, whatever the levels.
    pub is_tied: bool,
    /// The ranges that share a large name with it. Each further owner costs that name's queries a task.
    pub kin: Range<usize>,
    /// When each node last gave it back.
    pub failures: BTreeMap<MemberId, Duration>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Place {
    /// It needs an owner, and must be loaded wherever it goes.
    #[default]
    Wanted,
    Movable(MemberId),
    /// It cannot move now. It may have no owner, and need none.
    Fixed(Option<MemberId>),
}

/// The new owner of each range that should have one, the most urgent first.
pub(super) fn allocate(
    nodes: &BTreeMap<MemberId, Node>,
    databases: &[Database],
    gain: f64,
) -> Vec<(usize, MemberId)> {
    let share = |(&id, &node)| (id, Share { node, cost: Cost::default(), ranges: BTreeSet::new() });
    let mut deal = Deal {
        databases,
        gain,
        shares: nodes.iter().map(share).collect(),
        owners: vec![None; databases.len()],
        movable: BTreeSet::new(),
        changed: Vec::new(),
    };
    let mut homeless = Vec::from_iter((0..databases.len()).filter(|&range| !deal.start(range)));
    homeless.sort_by(|&a, &b| databases[b].cost.most.total_cmp(&databases[a].cost.most));
    homeless.into_iter().for_each(|range| deal.find_owner(range));
    deal.send_home();
    deal.even_levels();
    while let Some(better) = deal.with_exchange() {
        deal = better;
    }
    deal.changed.into_iter().filter_map(|range| Some((range, deal.owners[range]?))).collect()
}

#[derive(Clone)]
struct Share {
    node: Node,
    cost: Cost,
    ranges: BTreeSet<usize>,
}

impl Share {
    fn level_with(&self, more: f64) -> f64 {
        (self.cost.most + more) / self.node.cores
    }

    /// The lowest takes first. Sums of the same costs differ in their last bits, which must not count.
    fn rank(&self) -> impl Ord + use<> {
        self.rank_with(0.0)
    }

    fn rank_with(&self, more: f64) -> impl Ord + use<> {
        let level = (self.level_with(more).max(0.0) as f32).to_bits();
        (level, self.node.databases + self.ranges.len(), Reverse(self.node.steady_for))
    }

    fn kin_of(&self, database: &Database) -> usize {
        self.ranges.range(database.kin.clone()).count()
    }
}

#[derive(Clone)]
struct Deal<'a> {
    databases: &'a [Database],
    gain: f64,
    shares: BTreeMap<MemberId, Share>,
    /// By range.
    owners: Vec<Option<MemberId>>,
    movable: BTreeSet<usize>,
    changed: Vec<usize>,
}

impl Deal<'_> {
    fn put(&mut self, range: usize, owner: MemberId) {
        let cost = self.databases[range].cost;
        let before = self.owners[range].replace(owner);
        if let Some(giver) = before.and_then(|id| self.shares.get_mut(&id)) {
            giver.cost -= cost;
            giver.ranges.remove(&range);
        }
        if let Some(taker) = self.shares.get_mut(&owner) {
            taker.cost += cost;
            taker.ranges.insert(range);
        }
    }

    fn give(&mut self, range: usize, owner: MemberId) {
        self.put(range, owner);
        if !self.changed.contains(&range) {
            self.changed.push(range);
        }
    }

    /// Puts a database where it is, or at its home. Returns false if it has neither place.
    fn start(&mut self, range: usize) -> bool {
        let database = &self.databases[range];
        let is_welcome = |home: &MemberId| {
            (database.is_tied || self.shares.contains_key(home))
                && !database.failures.contains_key(home)
        };
        let home = database.home.filter(is_welcome);
        let is_tied = database.is_tied && home.is_some();
        match (database.place, home) {
            (Place::Fixed(owner), _) => {
                owner.into_iter().for_each(|owner| self.put(range, owner));
                return true;
            }
            (Place::Movable(owner), Some(home)) if is_tied && home != owner => {
                self.give(range, home);
            }
            (Place::Movable(owner), _) if is_tied || self.shares.contains_key(&owner) => {
                self.put(range, owner);
            }
            (Place::Wanted, Some(home)) => self.give(range, home),
            _ => return false,
        }
        if !is_tied {
            self.movable.insert(range);
        }
        true
    }

    fn mean_level(&self) -> f64 {
        let cores: f64 = self.shares.values().map(|share| share.node.cores).sum();
        self.databases.iter().map(|database| database.cost.most).sum::<f64>() / cores
    }

    /// Gives a database to the node with most of its kin, or with the range before it, if that
    /// stays near the mean. Otherwise it goes to the lowest node that has not given it back.
    fn find_owner(&mut self, range: usize) {
        let database = &self.databases[range];
        let most = self.mean_level() * (1.0 + MARGIN);
        let neighbour = range.checked_sub(1).and_then(|before| self.owners[before]);
        let best = self.shares.iter().min_by_key(|&(id, share)| {
            let fits = share.level_with(database.cost.most) <= most;
            let nearness = (share.kin_of(database), neighbour == Some(*id));
            let nearness = if fits { nearness } else { (0, false) };
            (database.failures.get(id), Reverse(nearness), share.rank_with(database.cost.most))
        });
        if let Some((&owner, _)) = best {
            self.give(range, owner);
        }
    }

    /// A database that should leave its owner goes home if that gains, before any other taker is tried.
    /// A home takes no more than it could keep.
    fn send_home(&mut self) {
        let most = self.mean_level() * (1.0 + GAIN);
        for range in self.movable.clone() {
            let database = &self.databases[range];
            let home = database.home.filter(|home| !database.failures.contains_key(home));
            let share = |id: Option<MemberId>| self.shares.get(&id?);
            if let (Some(home), Some(taker), Some(giver)) =
                (home, share(home), share(self.owners[range]))
                && taker.level_with(database.cost.most)
                    < most.min(giver.cost.least / giver.node.most_cores * (1.0 - MARGIN))
            {
                self.movable.remove(&range);
                self.give(range, home);
            }
        }
    }

    fn even_levels(&mut self) {
        let mean = self.mean_level();
        let mut takers = BTreeSet::from_iter(self.shares.keys().copied());
        while let Some(&taker) = takers.iter().min_by_key(|id| self.shares[id].rank()) {
            match self.best_move(taker, mean) {
                Some(range) => {
                    let taker = self.best_taker(range, taker);
                    self.movable.remove(&range);
                    self.give(range, taker);
                }
                None => _ = takers.remove(&taker),
            }
        }
    }

    /// The `lowest` node may be so only because it is weak and empty, and another may end up lower.
    fn best_taker(&self, range: usize, lowest: MemberId) -> MemberId {
        let database = &self.databases[range];
        let after = |share: &Share| share.level_with(database.cost.most);
        let goal = after(&self.shares[&lowest]) * (1.0 - MARGIN);
        let better = self.shares.iter().filter(|(id, share)| {
            share.node.has_room
                && !database.failures.contains_key(id)
                && !share.ranges.contains(&range)
                && share.node.cores > self.shares[&lowest].node.cores
                && after(share) < goal
        });
        let best = better.min_by_key(|(_, share)| share.rank_with(database.cost.most));
        best.map_or(lowest, |(&id, _)| id)
    }

    /// Two hot databases can share a node while every other is too high to take one. So this gives one
    /// to the lowest all the same, lets that pass its small ones on, and sees whether the whole has gained.
    fn with_exchange(&self) -> Option<Self> {
        let cost = |range: &usize| self.databases[*range].cost.most;
        let shared = self.shares.values().filter(|share| share.ranges.len() > 1);
        let high = shared.max_by_key(|share| share.rank())?;
        let movable = high.ranges.intersection(&self.movable);
        let &range = movable.max_by(|a, b| cost(a).total_cmp(&cost(b)))?;
        let takers = self.shares.iter().filter(|(id, share)| {
            share.node.has_room
                && !share.ranges.contains(&range)
                && !self.databases[range].failures.contains_key(id)
        });
        let kept = |share: &Share| share.ranges.iter().map(cost).fold(0.0, f64::max);
        let (&taker, _) = takers.min_by(|(_, a), (_, b)| kept(a).total_cmp(&kept(b)))?;
        let goal = high.cost.least / high.node.most_cores * (1.0 - self.gain);
        if high.level_with(-cost(&range)).max(self.mean_level()) >= goal {
            return None;
        }
        let mut trial = self.clone();
        trial.movable.remove(&range);
        trial.give(range, taker);
        trial.even_levels();
        let is_fine = |(new, old): (&Share, &Share)| {
            new.level_with(0.0) < goal || new.ranges.is_subset(&old.ranges)
        };
        trial.shares.values().zip(self.shares.values()).all(is_fine).then_some(trial)
    }

    /// The database that `taker` should take next: from the highest node, the one that lowers it most.
    /// Kin of the taker's go first, as long as their giver stays above the mean.
    fn best_move(&self, taker: MemberId, mean: f64) -> Option<usize> {
        let low = &self.shares[&taker];
        let is_higher = |high: &&Share| low.level_with(0.0) < high.level_with(0.0) * (1.0 - GAIN);
        let offers = self.shares.values().filter(is_higher).flat_map(|high| {
            high.ranges.iter().filter_map(move |&range| {
                let database = &self.databases[range];
                let is_possible = self.movable.contains(&range)
                    && !database.failures.contains_key(&taker)
                    && gains(high, low, database, self.gain);
                let left = high.level_with(-database.cost.most);
                let joins_kin = low.kin_of(database) > 0 && left >= mean * (1.0 - MARGIN);
                let worst = left.max(low.level_with(database.cost.most));
                is_possible.then(|| ((joins_kin, high.level_with(0.0), -worst), range))
            })
        });
        offers.reduce(|best, offer| if offer.0 >= best.0 { offer } else { best }).map(|best| best.1)
    }
}

/// Whether a move is worth it even if all is at its best for the giver, and at its worst for the taker.
fn gains(giver: &Share, taker: &Share, database: &Database, gain: f64) -> bool {
    let cost = database.cost;
    let high = (giver.cost.least - cost.least + cost.most) / giver.node.most_cores;
    let after = taker.level_with(cost.most);
    if taker.ranges.is_empty() && giver.ranges.len() > 1 {
        return after < giver.cost.most / giver.node.most_cores * (1.0 - gain);
    }
    // The fewer databases a giver has, the more a move only changes which node is the high one.
    let excused = match giver.ranges.len() {
        1 => 0.0,
        2 => MARGIN,
        _ => GAIN - MARGIN,
    };
    (taker.node.has_room || database.place == Place::Wanted)
        && taker.level_with(0.0) < high * (1.0 - gain)
        && after < high * (1.0 - gain + excused)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    fn nodes(cores: impl IntoIterator<Item = f64>) -> BTreeMap<MemberId, Node> {
        let node = |cores| Node {
            cores,
            most_cores: cores,
            has_room: true,
            databases: 0,
            steady_for: Duration::ZERO,
        };
        (0..).map(MemberId).zip(cores.into_iter().map(node)).collect()
    }

    fn on(owner: u64, cost: f64) -> Database {
        let cost = Cost { least: cost, most: cost };
        Database { cost, place: Place::Movable(MemberId(owner)), ..Database::default() }
    }

    #[test]
    fn a_newcomer_takes_the_hot_range_of_the_hottest_node_first() {
        let databases = [on(0, 2.0), on(0, 2.0), on(1, 1.0), on(1, 6.0), on(1, 5.0), on(1, 1.0)];
        assert_eq!(allocate(&nodes([4.0; 4]), &databases, GAIN)[0], (3, MemberId(2)));
    }

    #[test]
    fn nodes_get_costs_in_proportion_to_their_cores() {
        let databases = vec![Database { place: Place::Wanted, ..on(0, 1.0) }; 14];
        let owners = allocate(&nodes([2.0, 4.0, 8.0]), &databases, GAIN);
        let count = |id| owners.iter().filter(|(_, owner)| *owner == MemberId(id)).count();
        assert_eq!([0, 1, 2].map(count), [2, 4, 8]);
    }

    #[test]
    fn two_hot_databases_are_parted_although_no_single_move_gains() {
        let mut databases = vec![on(0, 11.0), on(0, 11.0), on(1, 11.0), on(2, 11.0)];
        databases.extend(vec![on(3, 1.0); 12]);
        let moves = allocate(&nodes([4.0; 4]), &databases, GAIN);
        assert_eq!(moves[0], (1, MemberId(3)));
        assert!((8..=10).contains(&moves.len()), "{moves:?}");
    }

    #[test]
    fn a_pair_is_not_passed_on_for_a_small_gain_nor_to_an_empty_node_that_is_weak() {
        assert_eq!(allocate(&nodes([4.0; 2]), &[on(0, 1.3), on(0, 1.0), on(1, 1.0)], GAIN), []);
        assert_eq!(allocate(&nodes([4.0, 1.1]), &vec![on(0, 1.0); 4], GAIN), []);
    }

    #[test]
    fn a_failing_nodes_database_goes_where_it_weighs_least() {
        let databases = [on(0, 1.7), on(2, 1.2)];
        assert_eq!(allocate(&nodes([0.7, 1.6, 4.0]), &databases, GAIN), [(0, MemberId(2))]);
    }

    #[test]
    fn loads_that_are_still_changing_move_nothing() {
        let mut databases = [on(0, 3.0), on(0, 3.0), on(0, 3.0), on(1, 2.0)];
        assert_eq!(allocate(&nodes([4.0; 2]), &databases, GAIN).len(), 1);
        databases.iter_mut().for_each(|database| database.cost.least /= 4.0);
        assert_eq!(allocate(&nodes([4.0; 2]), &databases, GAIN), []);
    }

    #[test]
    fn placement_settles_and_noise_of_a_fiftieth_then_moves_at_most_a_few_once() {
        for seed in 0..300 {
            let mut random = StdRng::seed_from_u64(seed);
            let count = random.random_range(2..20);
            let nodes = nodes((0..count).map(|_| f64::from(random.random_range(2..6))));
            let costs = (0..random.random_range(1..80)).map(|_| random.random::<f64>().powi(4));
            let costs = Vec::from_iter(costs.map(|cost| cost + 0.001));
            let mut owners = Vec::from_iter(costs.iter().map(|_| random.random_range(0..count)));
            let mut late_moves = vec![0; costs.len()];
            for round in 0..60 {
                let noisy = |(&owner, cost)| on(owner, cost * random.random_range(0.98..1.02));
                let databases = Vec::from_iter(owners.iter().zip(&costs).map(noisy));
                for (range, owner) in allocate(&nodes, &databases, GAIN) {
                    owners[range] = owner.0;
                    late_moves[range] += usize::from(round >= 10);
                }
            }
            assert!(late_moves.iter().all(|&moves| moves <= 2), "seed {seed}: {late_moves:?}");
        }
    }
}
