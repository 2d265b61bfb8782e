//! A cluster that is behind is given no more to do.

use std::{collections::BTreeSet, time::Duration};

use treering_map::{Epoch, Map, MemberId, health::WriteDelay};

use super::{Bench, LAYOUTS, seconds};

fn owners(map: &Map) -> Vec<MemberId> {
    Vec::from_iter(BTreeSet::from_iter(map.awake().filter_map(|database| database.holding.owner())))
}

/// Twelve new writers get an uneven load. The first owner and the others each have a share of their
/// cores in use, and a delay in milliseconds. Returns the numbers of cordons and of epochs.
fn after_a_cold_start(first: (f32, u64), others: (f32, u64)) -> (usize, usize) {
    let [usual, half] = LAYOUTS.map(|layout| cold_start(layout, first, others));
    assert_eq!(usual, half);
    usual
}

fn cold_start(layout: usize, first: (f32, u64), others: (f32, u64)) -> (usize, usize) {
    let mut bench = Bench::adjusted(layout, 12, |_, beat| (beat.demand, beat.busy) = (0.1, 0.1));
    // As when no gateway has seen a key yet.
    bench.stored.last_mut().unwrap().1.epochs[0].firsts = Epoch::even_firsts(48);
    let owners = owners(bench.map());
    bench.adjust = Box::new(move |_, beat| {
        let of = |id| if id == owners[0] { first } else { others };
        beat.busy = if owners.contains(&beat.from) { of(beat.from).0 } else { 0.05 };
        beat.demand = beat.busy * 3.0;
        for report in &mut beat.leases {
            report.load_bytes_per_second = (1 + u64::from(report.target.database.range == 0)) << 20;
        }
        let millis = Duration::from_millis;
        let delay = |&writer| WriteDelay {
            writer,
            whole: millis(of(writer).1),
            store: millis(100),
            work: Duration::ZERO,
        };
        beat.delays.writes.slowest = owners.iter().map(delay).collect();
    });
    bench.run(seconds(18));
    let cordoned = bench.map().members.values().filter(|member| member.cordon.is_some());
    (cordoned.count(), bench.map().epochs.len())
}

#[test]
fn a_calm_cluster_relieves_a_starved_owner_and_cuts_its_ranges_anew() {
    assert_eq!(after_a_cold_start((0.05, 3000), (0.1, 150)), (1, 2));
}

#[test]
fn neither_happens_while_the_other_owners_are_saturated_and_as_late() {
    assert_eq!(after_a_cold_start((0.7, 600), (0.9, 500)), (0, 1));
}

#[test]
fn nor_while_all_are_far_behind_however_idle_they_look() {
    assert_eq!(after_a_cold_start((0.1, 4000), (0.1, 1500)), (0, 1));
}

#[test]
fn nor_is_an_owner_relieved_for_having_more_to_do() {
    assert_eq!(after_a_cold_start((0.6, 3000), (0.3, 150)), (0, 1));
}

#[test]
fn nor_for_late_writes_alone() {
    assert_eq!(after_a_cold_start((0.1, 3000), (0.1, 150)).0, 0);
}

#[test]
fn lasting_steal_cordons_up_to_one_member_in_eight_unless_most_have_it() {
    for (crowded, cordoned) in [(2, 2), (6, 3), (20, 0)] {
        let mut bench = Bench::with_members(24);
        bench.run(seconds(10));
        bench.adjust = Box::new(move |_, beat| {
            beat.stolen = if beat.from.0 >= 24 - crowded { 0.45 } else { 0.1 };
        });
        for expected in [0, cordoned] {
            bench.run(seconds(15));
            let members = bench.map().members.values();
            assert_eq!(members.filter(|member| member.cordon.is_some()).count(), expected);
        }
    }
}
