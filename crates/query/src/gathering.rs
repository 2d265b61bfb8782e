//! Keeps a metric's keys on one worker, where an earlier epoch of a query's time has them in one database.
//!
//! Files keep a metric's series by service and pod, and not by key. So a task with any of a database's
//! keys of that metric reads all of its blocks, and each owner that a cutover adds would read them again.
//! A gathered task reads them once, and has the owners copy their unflushed samples instead. A hot selector
//! is left to the owners, since each reads the blocks only for its first queries, and needs no copies.

use std::collections::BTreeSet;

use treering_core::{KeyRange, Signal, Timestamp};
use treering_engine::Scope;
use treering_map::{Map, MemberId, Placement};

/// Reading all of a query's blocks twice costs about as much as the copies do.
const MOST_READS: f64 = 2.0;

/// Some keys of one name, in one database of an earlier epoch.
pub struct Gathered<'a> {
    pub keys: KeyRange,
    earlier_owner: Option<MemberId>,
    /// Those that have the keys now.
    ranges: &'a [Placement],
}

impl Gathered<'_> {
    /// Is highest for the member that needs the fewest copies, and then for the one that wrote the files.
    pub fn fitness(&self, member: MemberId) -> (usize, bool) {
        let owned = self.ranges.iter().filter(|range| range.holding.owner() == Some(member));
        (owned.count(), self.earlier_owner == Some(member))
    }
}

/// The `ranges` are all those of the epoch at `newest`, and `reader` gives the worker that each would have.
pub fn gathered<'a>(
    map: &Map,
    scope: &Scope,
    (newest, ranges): (usize, &'a [Placement]),
    reader: impl Fn(&Placement) -> Option<MemberId>,
) -> Vec<Gathered<'a>> {
    let mut all = Vec::new();
    if scope.signal != Signal::Metrics || !scope.keys.is_named() {
        return all;
    }
    let within = |index: usize, keys: KeyRange| {
        map.epochs[index].range_of(keys.first)..map.epochs[index].range_of(keys.last) + 1
    };
    let readers =
        |keys| BTreeSet::from_iter(ranges[within(newest, keys)].iter().map(&reader)).len() as f64;
    let until = |end: Timestamp| end.0.abs_diff(scope.time.start.max(map.floor).0) as f64;
    for &family in scope.keys.ranges().iter().filter(|keys| readers(**keys) > MOST_READS) {
        let share_until =
            |index| until(map.epoch_time(index).end) / until(scope.time.end.min(map.present().end));
        let waste = |index| {
            share_until(index) * (readers(family) / within(index, family).len() as f64 - 1.0)
        };
        let earlier = map.epochs_within(scope.time).take_while(|&index| index < newest);
        let Some(earlier) = earlier.max_by(|&a, &b| waste(a).total_cmp(&waste(b))) else { break };
        for database in within(earlier, family).map(|range| map.placement(earlier, range)) {
            let pays =
                |&keys: &KeyRange| 1.0 + (readers(keys) - 1.0) * share_until(earlier) > MOST_READS;
            let Some(keys) = family.intersect(database.bounds.keys).filter(pays) else { continue };
            let earlier_owner = database.holding.owner();
            all.push(Gathered { keys, earlier_owner, ranges: &ranges[within(newest, keys)] });
        }
    }
    all
}
