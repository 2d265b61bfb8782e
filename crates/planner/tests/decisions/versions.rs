//! The cluster's version rises only once no old node is likely to return.

use std::time::Duration;

use treering_core::Timestamp;
use treering_map::{Lease, MemberId, Settings, Token, version::LATEST};
use treering_planner::{Planner, Roster};

use super::{Bench, COORDINATOR, seconds};

const OLD: MemberId = MemberId(2);

/// The last old member has just fallen silent.
fn upgrading() -> Bench {
    let mut bench = Bench::with_members(3);
    bench.adjust = Box::new(|_, own| own.member.version -= u32::from(own.from == OLD));
    bench.run(seconds(5));
    bench.stored.last_mut().unwrap().1.versions = [(LATEST - 1, Timestamp::MIN)].into();
    bench.run(seconds(100));
    bench.running.remove(&OLD);
    bench
}

fn version_after(bench: &mut Bench, time: Duration) -> u32 {
    bench.run(time);
    bench.map().version()
}

#[test]
fn the_last_old_member_may_pause_again_and_again() {
    let mut bench = upgrading();
    for _ in 0..3 {
        assert_eq!(version_after(&mut bench, seconds(55)), LATEST - 1);
        bench.running.insert(OLD, Settings::default());
        bench.run(seconds(5));
        bench.running.remove(&OLD);
    }
    assert_eq!(version_after(&mut bench, seconds(70)), LATEST);
}

#[test]
fn neither_an_outage_nor_an_election_shortens_the_wait_for_an_old_member() {
    let mut bench = upgrading();
    bench.run(seconds(5));
    bench.now += seconds(300);
    assert_eq!(version_after(&mut bench, seconds(30)), LATEST - 1);

    let (map, now) = (bench.map(), bench.now);
    let term = Lease { member: COORDINATOR, token: Token(map.generation + 1) };
    bench.planner = Planner::new(term, map, Roster::new(map, bench.all_own_up_to, now), 1, now);
    assert_eq!(version_after(&mut bench, seconds(20)), LATEST - 1);
    assert_eq!(version_after(&mut bench, seconds(50)), LATEST);
}
