//! When a member that the store has failed gets requests and databases again.

use std::time::Duration;

use treering_map::{MemberId, health::Probe, message::Progress};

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
    bench.run(seconds(30));
    assert_eq!(bench.cordoned(), []);
    bench.run(seconds(30));
    assert_eq!(bench.cordoned(), [SUSPECT]);
}

impl Bench {
    /// One round of the listings that are due, in which the `late` members' time out.
    fn probe_listings(&mut self, is_late: impl Fn(MemberId) -> bool) {
        let map = self.map().clone();
        let due = self.planner.roster.due_for(Probe::Listing, &map, self.now);
        let delay = |id| if is_late(id) { Probe::Listing.timeout() } else { seconds(1) / 10 };
        let delays = Vec::from_iter(due.into_iter().map(|(id, _)| (id, delay(id))));
        self.planner.roster.hear_probes(Probe::Listing, &delays, self.now);
        self.run(seconds(2));
    }

    pub fn cordoned(&self) -> Vec<MemberId> {
        let members = self.map().members.iter();
        members.filter(|(_, member)| member.cordon.is_some()).map(|(&id, _)| id).collect()
    }

    /// The suspect's listings are slow while it opens something, and every standby has yet to load.
    fn with_slow_listings_and_cold_standbys() -> Self {
        let mut bench = Self::with_members(5);
        bench.adjust = Box::new(|_, beat| {
            beat.warm_replicas.clear();
            for report in &mut beat.leases {
                if report.progress == Progress::Following {
                    report.progress = Progress::Opening;
                    report.is_loading = true;
                }
            }
            if beat.from == SUSPECT {
                beat.delays.listing = seconds(3);
            }
        });
        bench.run(seconds(1));
        (0..10).for_each(|_| bench.probe_listings(|id| id == SUSPECT));
        bench
    }
}

#[test]
fn an_owner_that_can_store_keeps_its_databases_until_a_standby_has_loaded_them() {
    let mut bench = Bench::with_slow_listings_and_cold_standbys();
    assert_eq!((bench.cordoned(), bench.shares()[2]), (vec![], 4));
    bench.adjust = Box::new(|_, _| {});
    bench.probe_listings(|id| id == SUSPECT);
    assert_eq!((bench.cordoned(), bench.shares()[2]), (vec![SUSPECT], 0));
}

#[test]
fn but_not_once_it_can_store_no_more() {
    let mut bench = Bench::with_slow_listings_and_cold_standbys();
    assert_eq!(bench.probe(1, 6), (true, false));
}

#[test]
fn a_member_that_is_probed_only_for_comparison_is_never_cordoned() {
    let mut bench = Bench::with_members(5);
    bench.adjust = Box::new(|_, beat| {
        if beat.from == SUSPECT {
            beat.delays.listing = seconds(3);
            beat.leases.iter_mut().for_each(|report| report.is_loading = true);
        }
    });
    for _ in 0..10 {
        bench.probe_listings(|id| id == MemberId(1));
        assert_eq!(bench.cordoned(), []);
    }
}
