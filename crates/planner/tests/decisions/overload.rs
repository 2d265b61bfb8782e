//! A cluster that is behind is given no more to do.

use std::{collections::BTreeSet, time::Duration};

use treering_map::{Epoch, Map, MemberId};

use super::{Bench, LAYOUTS, seconds};

fn owners(map: &Map) -> Vec<MemberId> {
    Vec::from_iter(BTreeSet::from_iter(map.awake().filter_map(|database| database.holding.owner())))
}

/// A member's machine and load.
#[derive(Clone, Copy)]
struct State {
    /// Shares of its cores.
    supply: f32,
    busy: f32,
    core_wait_millis: u64,
}

const CALM: State = State { supply: 1.0, busy: 0.1, core_wait_millis: 0 };
const STARVED: State = State { supply: 0.5, busy: 0.05, core_wait_millis: 3000 };

/// Twelve new writers get an uneven load. Returns the numbers of cordons and of epochs.
fn after_a_cold_start(first_owner: State, others: State) -> (usize, usize) {
    let [usual, half] = LAYOUTS.map(|layout| cold_start(layout, first_owner, others));
    assert_eq!(usual, half);
    usual
}

fn cold_start(layout: usize, first_owner: State, others: State) -> (usize, usize) {
    let mut bench = Bench::adjusted(layout, 12, |_, beat| beat.demand = 0.1);
    // As when no gateway has seen a key yet.
    bench.stored.last_mut().unwrap().1.epochs[0].firsts = Epoch::even_firsts(48);
    let first = owners(bench.map())[0];
    bench.adjust = Box::new(move |_, beat| {
        let state = if beat.from == first { first_owner } else { others };
        beat.supply = state.supply;
        beat.busy = state.busy;
        beat.demand = state.busy * 3.0;
        beat.delays.core = Duration::from_millis(state.core_wait_millis);
        for report in &mut beat.leases {
            report.load_bytes_per_second = (1 + u64::from(report.target.database.range == 0)) << 20;
        }
    });
    bench.run(seconds(18));
    let cordoned = bench.map().members.values().filter(|member| member.cordon.is_some());
    (cordoned.count(), bench.map().epochs.len())
}

#[test]
fn a_starved_owner_is_left_to_its_swap_and_opens_no_second_epoch() {
    assert_eq!(after_a_cold_start(STARVED, CALM), (0, 1));
}

#[test]
fn nor_while_the_other_owners_are_saturated_and_as_late() {
    let saturated = State { busy: 0.9, core_wait_millis: 500, ..CALM };
    assert_eq!(after_a_cold_start(STARVED, saturated), (0, 1));
}

#[test]
fn nor_while_all_are_far_behind_however_idle_they_look() {
    assert_eq!(after_a_cold_start(STARVED, State { core_wait_millis: 1500, ..CALM }), (0, 1));
}

#[test]
fn nor_is_an_owner_cordoned_for_its_load_whatever_share_of_its_cores_it_uses() {
    for busy in [0.01, 0.1, 0.6, 1.0] {
        let late = State { busy, core_wait_millis: 3000, ..CALM };
        assert_eq!(after_a_cold_start(late, State { busy: 0.3, ..CALM }), (0, 1));
    }
}

#[test]
fn members_that_lose_half_of_their_cores_and_keep_up_hand_over_half_of_their_databases() {
    let mut bench = Bench::with_members(24);
    bench.run(seconds(10));
    bench.adjust = Box::new(|_, beat| beat.supply = if beat.from.0 >= 18 { 0.5 } else { 1.0 });
    bench.run(seconds(120));
    let shares = bench.shares();
    assert_eq!((&shares[18..], shares.iter().max()), (&[2; 6][..], Some(&5)));
    let mut members = bench.stored.iter().flat_map(|(_, map)| map.members.values());
    assert!(members.all(|member| member.cordon.is_none()));
}
