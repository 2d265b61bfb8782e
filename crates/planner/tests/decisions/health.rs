//! When a member that the store has failed gets requests and databases again.

use std::time::Duration;

use treering_map::{MemberId, health::Probe};

use super::{Bench, seconds};

const SUSPECT: MemberId = MemberId(2);

impl Bench {
    /// Probes all three members every 2 s, of which the last so many time out. Returns whether the
    /// suspect is then cordoned, and whether it owns anything.
    fn probe(&mut self, failing: u64, for_seconds: u64) -> (bool, bool) {
        let [quick, failed] = [Duration::from_millis(100), Probe::Write.timeout()];
        let delays =
            [0, 1, 2].map(|id| (MemberId(id), if id + failing > 2 { failed } else { quick }));
        for _ in 0..for_seconds / 2 {
            self.planner.roster.hear_probes(Probe::Write, &delays, self.now);
            self.run(seconds(2));
        }
        (self.map().members[&SUSPECT].cordon.is_some(), self.shares()[2] > 0)
    }
}

#[test]
fn a_member_whose_probes_time_out_gets_no_work_although_the_others_time_out_too() {
    let mut bench = Bench::with_members(3);
    assert_eq!(bench.probe(1, 6), (true, false));
    assert_eq!(bench.probe(3, 40), (false, false));
    assert_eq!(bench.probe(0, 30), (false, true));
}

#[test]
fn after_a_relapse_it_is_ready_as_soon_as_before_and_waits_longer_for_databases() {
    let mut bench = Bench::with_members(3);
    for owns in [true, false] {
        assert_eq!(bench.probe(1, 6), (true, false));
        assert_eq!(bench.probe(0, 28), (false, owns));
    }
    assert_eq!(bench.probe(0, 22), (false, true));
}

#[test]
fn on_a_store_that_takes_seconds_only_a_member_that_cannot_read_the_map_is_cordoned() {
    let mut bench = Bench::with_members(3);
    let cut_at = bench.now + seconds(30);
    bench.adjust = Box::new(move |_, beat| {
        let usual = [3200, 7800, 6000].map(Duration::from_millis)[beat.from.0 as usize];
        let cut_for = beat.sent_at.saturating_sub(cut_at);
        beat.map_age = if beat.from == SUSPECT { usual + cut_for } else { usual };
    });
    let cordoned = |bench: &Bench| {
        let members = bench.map().members.iter();
        Vec::from_iter(members.filter(|(_, member)| member.cordon.is_some()).map(|(&id, _)| id))
    };
    bench.run(seconds(30));
    assert_eq!(cordoned(&bench), []);
    bench.run(seconds(30));
    assert_eq!(cordoned(&bench), [SUSPECT]);
}
