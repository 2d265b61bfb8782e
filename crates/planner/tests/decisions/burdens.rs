//! No failover or departure leaves one node with much more than it need have.

use rand::{Rng, SeedableRng, rngs::StdRng};
use treering_core::DatabaseId;
use treering_map::{Map, MemberId, heartbeat::Heartbeat};

use super::{Bench, seconds};

/// This share of the ranges has the queries of an incident's failing services.
#[derive(Clone, Copy)]
struct Hot(f64);

impl Hot {
    fn has(self, id: DatabaseId) -> bool {
        StdRng::seed_from_u64(id.range.into()).random_bool(self.0)
    }
}

/// As at the peak of a real incident.
fn add_peak(hot: Hot, map: &Map, beat: &mut Heartbeat) {
    beat.leases.iter_mut().for_each(|report| report.load_bytes_per_second = 12_000_000);
    let owned = map.databases().filter(|database| database.holding.owner() == Some(beat.from));
    let queried = |id| (id, if hot.has(id) { 0.7 } else { 0.2 });
    beat.query_cores = owned.map(|database| queried(database.id)).collect();
}

impl Bench {
    pub fn standby_changes_since(&self, first: usize) -> usize {
        let changes = |old: &Map, new: &Map| {
            let both = old.databases().zip(new.databases());
            both.filter(|(old, new)| old.holding.standby() != new.holding.standby()).count()
        };
        self.stored[first - 1..].windows(2).map(|pair| changes(&pair[0].1, &pair[1].1)).sum()
    }

    fn hot_ranges_of(&self, hot: Hot, member: u64) -> usize {
        let hot = self.map().databases().filter(|database| hot.has(database.id));
        hot.filter(|database| database.holding.owner() == Some(MemberId(member))).count()
    }

    fn grown_to_48() -> Self {
        let mut bench = Self::with_members(12);
        bench.join(12..48);
        bench.run(seconds(20));
        bench
    }
}

#[test]
fn uneven_queries_change_no_standby() {
    let hot = Hot(0.35);
    let mut bench = Bench::grown_to_48();
    let first = bench.stored.len();
    bench.adjust = Box::new(move |map, beat| add_peak(hot, map, beat));
    bench.run(seconds(290));
    assert_eq!(bench.standby_changes_since(first), 0);
}

#[test]
fn a_standby_that_has_taken_over_a_second_hot_range_passes_one_on_at_once() {
    let hot = Hot(0.75);
    let mut bench = Bench::grown_to_48();
    bench.adjust = Box::new(move |map, beat| add_peak(hot, map, beat));
    bench.run(seconds(150));
    let is_hot_member = |&id: &u64| id > 0 && bench.hot_ranges_of(hot, id) == 1;
    let pairs = bench.pairs();
    let [lost, standby] = pairs.into_iter().find(|pair| pair.iter().all(is_hot_member)).unwrap();
    bench.running.remove(&MemberId(lost));
    bench.run(seconds(2));
    assert_eq!(bench.hot_ranges_of(hot, standby), 2);
    bench.run(seconds(5));
    assert_eq!(bench.hot_ranges_of(hot, standby), 1);
}

#[test]
fn leavers_that_finish_flushing_one_by_one_leave_even_shares() {
    let hot = Hot(0.35);
    let mut bench = Bench::grown_to_48();
    // Those that stay stand by for leavers, as they come to in a long run.
    bench.adjust = Box::new(move |map, beat| add_peak(hot, map, beat));
    bench.run(seconds(90));
    let stays = |id: u64| id.is_multiple_of(4);
    let pairs = bench.pairs();
    let is_slow =
        move |id: u64| pairs.iter().any(|&[owner, standby]| owner == id && stays(standby));
    let signalled_at = bench.now;
    bench.adjust = Box::new(move |_, beat| {
        let flush = if is_slow(beat.from.0) { seconds(6) } else { seconds(2) };
        beat.member.leaving = !stays(beat.from.0);
        beat.is_flushing = beat.member.leaving && beat.sent_at < signalled_at + flush;
    });
    bench.run(seconds(2));
    let first = bench.stored.len();
    bench.run(seconds(15));
    bench.running.retain(|id, _| stays(id.0));
    bench.run(seconds(60));
    assert_eq!(bench.moves_since(first).iter().sum::<usize>(), 36, "{:?}", bench.shares());
}
