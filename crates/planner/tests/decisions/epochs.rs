//! When ranges are split with no command.

use treering_map::{Epoch, Map};

use super::{Bench, seconds};

/// Twelve writers whose first range has `times` the load of each other one. Its owner has the first
/// demand, and the others the second. A fifth of what gateways see lies in that range.
fn lopsided(times: u64, [hot_demand, other_demand]: [f32; 2]) -> Bench {
    let mut bench = Bench::with_members(12);
    bench.hot_keys = Some(bench.map().epochs[0].keys(0));
    bench.adjust = Box::new(move |map, beat| {
        let is_hot = map.epochs[0].holdings[0].owner() == Some(beat.from);
        beat.demand = if is_hot { hot_demand } else { other_demand };
        for report in &mut beat.leases {
            let share = if report.target.database.range == 0 { times } else { 1 };
            report.load_bytes_per_second = share << 21;
        }
    });
    bench
}

/// Checks that the first range alone has been split, and no other has changed.
fn assert_only_split(map: &Map) {
    let [old, new] = &map.epochs[..] else { panic!("{} epochs", map.epochs.len()) };
    let pieces = new.range_of(old.firsts[1]);
    assert!(pieces > 1);
    assert_eq!(new.firsts[pieces..], old.firsts[1..]);
}

#[test]
fn a_range_that_outgrows_its_node_is_split_within_a_minute_though_no_writer_is_calm() {
    let mut bench = lopsided(12, [2.7, 1.8]);
    bench.run(seconds(60));
    assert_only_split(bench.map());
}

#[test]
fn no_range_is_split_while_all_writers_are_overloaded() {
    let mut bench = lopsided(12, [2.9, 2.7]);
    bench.run(seconds(200));
    assert_eq!(bench.map().epochs.len(), 1);
}

#[test]
fn a_large_range_whose_node_copes_is_split_after_a_calm_quarter_of_an_hour() {
    let mut bench = lopsided(2, [0.3, 0.1]);
    // As when the cluster was founded before any key was seen.
    bench.stored.last_mut().unwrap().1.epochs[0].firsts = Epoch::even_firsts(48);
    bench.run(seconds(880));
    assert_eq!(bench.map().epochs.len(), 1, "a young cluster registers its series once");
    bench.run(seconds(60));
    assert_only_split(bench.map());
}

#[test]
fn no_epoch_opens_if_the_keys_show_nothing_to_split() {
    let mut bench = lopsided(12, [2.7, 1.8]);
    bench.hot_keys = None;
    bench.run(seconds(200));
    assert_eq!(bench.map().epochs.len(), 1);
}

/// Pieces that only traded places would even nothing, and each would call its ancestor's node for minutes.
#[test]
fn the_pieces_of_a_range_follow_it_to_a_writer_that_joins_before_their_cutover() {
    let mut bench = Bench::with_members(12);
    bench.adjust = Box::new(|_, beat| {
        for report in &mut beat.leases {
            let range = u64::from(report.target.database.range);
            report.load_bytes_per_second = (100 + range * 7 % 10) << 16;
        }
    });
    bench.run(seconds(30));
    bench.scale(96);
    bench.run(seconds(10));
    for first in [12, 25] {
        bench.join(first..48.min(first * 2 + 1));
        bench.run(seconds(1));
    }
    bench.run(seconds(20));
    let map = bench.map();
    assert!(map.time < map.epochs[1].start && bench.shares().iter().all(|&share| share > 0));
    let away = map.databases_of(1).filter(|piece| {
        let ancestor = map.placement(0, map.epochs[0].range_of(piece.bounds.keys.first));
        ancestor.holding.owner() != piece.holding.owner()
    });
    let away = away.count();
    assert!(away <= 4, "{away} of 96 pieces are away from their ancestors: {:?}", bench.shares());
}
