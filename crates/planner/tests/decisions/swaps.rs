//! The planner records the swaps of owners and standbys, and plans nothing for them or against them.

use treering_map::{Map, MemberId, heartbeat::Heartbeat, message::Progress};

use super::{Bench, seconds};

const SLOW: MemberId = MemberId(5);

/// The reports of a pair that began to swap at `generation`, and has not swapped back.
fn lend(generation: u64, map: &Map, beat: &mut Heartbeat) {
    for report in &mut beat.leases {
        let holding = map.holding(report.target.database).unwrap();
        let is_pairs = holding.leases().any(|lease| lease.member == SLOW);
        let is_lent = holding.owner() == Some(SLOW)
            || holding.standby().is_some_and(|lease| lease.token.0 > generation);
        if is_pairs && is_lent && beat.from != SLOW && report.target.token.0 <= generation {
            report.progress = Progress::Serving;
            report.lender = Some(SLOW);
        }
    }
}

impl Bench {
    /// Returns the borrower.
    fn swap(&mut self) -> usize {
        let [_, borrower] = self.pairs().into_iter().find(|pair| pair[0] == SLOW.0).unwrap();
        let generation = self.map().generation;
        self.adjust = Box::new(move |map, beat| lend(generation, map, beat));
        self.run(seconds(2));
        borrower as usize
    }

    fn with_twelve_at_rest() -> Self {
        let mut bench = Self::with_members(12);
        bench.run(seconds(10));
        bench
    }
}

#[test]
fn a_lender_stands_by_from_the_same_map_on_and_nothing_else_changes() {
    let mut bench = Bench::with_twelve_at_rest();
    let first = bench.stored.len();
    let borrower = bench.swap();
    bench.run(seconds(120));
    assert_eq!([SLOW.0 as usize, borrower].map(|member| bench.shares()[member]), [0, 8]);
    assert!(bench.pairs().contains(&[borrower as u64, SLOW.0]));
    assert_eq!(bench.moves_since(first).iter().sum::<usize>(), 4);
    assert_eq!(bench.standby_changes_since(first), 4);
    assert!(bench.stored[first..].iter().all(|(_, map)| map.replicas.is_empty()));
}

#[test]
fn a_swap_back_leaves_the_pairs_as_they_were() {
    let mut bench = Bench::with_twelve_at_rest();
    let before = bench.pairs();
    let borrower = MemberId(bench.swap() as u64);
    let first = bench.stored.len();
    let generation = bench.map().generation;
    bench.adjust = Box::new(move |map, beat| {
        for report in beat.leases.iter_mut().filter(|report| report.target.token.0 <= generation) {
            let owner = map.holding(report.target.database).unwrap().owner();
            if beat.from == SLOW && owner == Some(borrower) {
                report.progress = Progress::Serving;
            }
        }
    });
    bench.run(seconds(60));
    assert_eq!((bench.pairs(), bench.shares()), (before, vec![4; 12]));
    assert_eq!(bench.standby_changes_since(first), 4);
}

#[test]
fn joiners_take_lent_databases_as_soon_as_any_others() {
    let mut bench = Bench::with_twelve_at_rest();
    let borrower = bench.swap();
    let first = bench.stored.len();
    bench.join(12..48);
    bench.run(seconds(7));
    let mut shares = vec![1; 48];
    shares[SLOW.0 as usize] = 0;
    shares[borrower] = 2;
    assert_eq!(bench.shares(), shares);
    assert_eq!(bench.moves_since(first).iter().sum::<usize>(), 36);
}

#[test]
fn a_loan_ends_with_its_lender_and_the_borrower_passes_databases_on() {
    let mut bench = Bench::with_twelve_at_rest();
    bench.swap();
    bench.running.remove(&SLOW);
    bench.run(seconds(15));
    assert_eq!(bench.shares().iter().max(), Some(&5));
}
