//! Finds the cutovers at which a graph is cut in two, and the workers that have kept its past.

use itertools::Itertools;
use treering_core::{KeyRange, Timestamp};
use treering_engine::Scope;
use treering_map::{Holding, Map, Placement};

/// The epoch that senders who keep up are writing.
fn present_epoch(map: &Map) -> usize {
    map.epoch_at(map.present().end.plus_nanos(-1)).unwrap_or(0)
}

/// See [`treering_engine::Backend::recuts`].
pub fn recuts(map: &Map, scope: &Scope) -> Vec<Timestamp> {
    let present = present_epoch(map);
    let spreads = |earlier: Placement, later: usize| {
        let keys = scope.keys.clip(earlier.bounds.keys);
        let mut owners = map.databases_with(present, &keys).map(|range| range.holding.owner());
        map.databases_with(later, &keys).nth(1).is_some() && !owners.all_equal()
    };
    let later_epochs = map.epochs_within(scope.time).skip(1).filter(|&later| later <= present);
    let recut = later_epochs.filter(|&later| {
        map.databases_with(later - 1, &scope.keys).any(|earlier| spreads(earlier, later))
    });
    recut.map(|later| map.epochs[later].start).collect()
}

/// Who holds the present range that has the first of these keys. A range that is split stays with its
/// first piece, so that node has what was kept of the range's past.
pub fn holding_of_heir(map: &Map, keys: KeyRange) -> Holding {
    let present = present_epoch(map);
    map.placement(present, map.epochs[present].range_of(keys.first)).holding
}

#[cfg(test)]
mod tests {
    use treering_core::{Key, KeySet, Signal, TimeRange};
    use treering_map::{Epoch, Lease, MemberId, Token};

    use super::*;

    #[test]
    fn a_graph_is_cut_only_where_its_keys_were_split_and_the_pieces_have_parted() {
        let owned = |member| Holding::owned(Lease { member: MemberId(member), token: Token(1) });
        let mut map = Map::empty(0, [0; 32]);
        map.time = Timestamp::from_secs(250);
        let cuts: [&[u64]; 4] = [&[0, 100], &[0, 50, 100, 150], &[0, 50, 100, 150], &[0, 9]];
        for (id, firsts) in (0..).zip(cuts) {
            let start = Timestamp::from_secs(100 * i64::from(id));
            let mut epoch = Epoch::new(id, start, firsts.iter().copied().map(Key).collect());
            epoch.holdings = [1, 2, 3, 3][..firsts.len()].iter().copied().map(owned).collect();
            map.epochs.push(epoch.into());
        }
        let recuts_of = |first, last, start_s| {
            let keys = KeySet::from_iter([KeyRange::new(Key(first), Key(last))]);
            let time = TimeRange::new(Timestamp::from_secs(start_s), Timestamp::MAX);
            recuts(&map, &Scope { signal: Signal::Metrics, keys, time })
        };
        assert_eq!(recuts_of(0, 200, 10), [Timestamp::from_secs(100)]);
        assert_eq!(
            [recuts_of(0, 200, 100), recuts_of(0, 49, 10), recuts_of(100, 200, 10)],
            [[]; 3]
        );
        assert_eq!(holding_of_heir(&map, map.epochs[0].keys(1)), owned(3));
    }
}
