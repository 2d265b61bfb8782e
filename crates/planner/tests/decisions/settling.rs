//! What varies for a while moves no database, and a bottleneck first loses the work that is free to move.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::StdRng};
use treering_map::{Map, heartbeat::Heartbeat};

use super::{Bench, seconds};

/// A figure from 0 to 1 that is drawn anew for each `subject`, once in each `period`.
fn draw(subject: u64, beat: &Heartbeat, period: Duration) -> f64 {
    let round = (beat.sent_at.as_secs() + subject) / period.as_secs();
    StdRng::seed_from_u64(subject << 32 | round).random()
}

/// As at the peak of a real incident: writes stall and catch up, queries come in bursts, and steal comes
/// and goes.
fn add_noise(map: &Map, beat: &mut Heartbeat) {
    let backlog = 0.5 + draw(0, beat, seconds(7));
    let owned = map.databases().filter(|database| database.holding.owner() == Some(beat.from));
    for database in owned {
        let subject = u64::from(database.id.range);
        let size = 0.8 + 0.4 * StdRng::seed_from_u64(subject).random::<f64>();
        let load = 8e6 * size * backlog * (0.8 + 0.4 * draw(1000 + subject, beat, seconds(5)));
        let report = beat.leases.iter_mut().find(|report| report.target.database == database.id);
        report.unwrap().load_bytes_per_second = load as u64;
        let query_cores = 0.5 * draw(2000 + subject, beat, seconds(10)).powi(3);
        beat.query_cores.push((database.id, query_cores as f32));
    }
    beat.stolen = 0.4 * draw(3000 + beat.from.0, beat, seconds(20)).powi(4) as f32;
    beat.busy = 0.5;
    beat.spare = (0.3 - beat.stolen / 2.0).max(0.1);
}

#[test]
fn the_noise_of_an_incident_moves_next_to_nothing() {
    let mut bench = Bench::with_members(24);
    bench.join(24..48);
    bench.run(seconds(20));
    assert_eq!(bench.shares(), [2; 48]);
    let first = bench.stored.len();
    bench.adjust = Box::new(add_noise);
    bench.run(seconds(360));
    let moves = bench.moves_since(first).iter().sum::<usize>();
    assert!(moves <= 3, "{moves} moves");
    let changes = bench.standby_changes_since(first);
    assert!(changes <= 6, "{changes} of 96 databases have changed their standby");
}

impl Bench {
    pub fn relieved(&self) -> Vec<u64> {
        let relieved = self.map().members.iter().filter(|(_, member)| member.is_relieved);
        relieved.map(|(id, _)| id.0).collect()
    }

    /// Gives each member so much to spare, and a fifth more while it is relieved.
    pub fn set_spare(&mut self, spare: impl Fn(u64) -> f32 + 'static) {
        self.adjust = Box::new(move |map, beat| {
            let is_relieved = map.members[&beat.from].is_relieved;
            beat.spare = spare(beat.from.0) + if is_relieved { 0.2 } else { 0.0 };
        });
    }
}

#[test]
fn a_bottleneck_is_relieved_of_clients_at_once_and_for_as_long_as_it_needs() {
    let mut bench = Bench::with_members(12);
    bench.set_spare(|id| if id == 5 { 0.1 } else { 0.4 });
    bench.run(seconds(2));
    let first = bench.stored.len();
    for _ in 0..100 {
        assert_eq!(bench.relieved(), [5]);
        bench.run(seconds(1));
    }
    bench.set_spare(|_| 0.4);
    bench.run(seconds(22));
    assert_eq!((bench.relieved(), bench.moves_since(first).iter().sum::<usize>()), (vec![], 0));
}

#[test]
fn only_the_worst_one_in_six_are_and_none_if_all_are_full_or_the_cluster_is_small() {
    for (members, others, relieved) in [(12, 0.4, vec![1, 2]), (12, 0.1, vec![]), (5, 0.4, vec![])]
    {
        let mut bench = Bench::with_members(members);
        let full = 1..=members / 3;
        bench.set_spare(
            move |id| if full.contains(&id) { 0.05 + id as f32 / 100.0 } else { others },
        );
        bench.run(seconds(60));
        assert_eq!(bench.relieved(), relieved);
    }
}

#[test]
fn relief_ends_when_the_others_are_too_few() {
    let mut bench = Bench::with_members(6);
    bench.set_spare(|id| if id == 1 { 0.0 } else { 0.6 });
    bench.run(seconds(2));
    assert_eq!(bench.relieved(), [1]);
    bench.running.pop_last();
    bench.run(seconds(3));
    assert_eq!(bench.relieved(), [0; 0]);
}

/// The network can fill a machine whose node uses half of it.
#[test]
fn queries_that_queue_get_no_replica_on_a_machine_that_is_nearly_full() {
    for (spare, has_replicas) in [(0.3, false), (0.45, true)] {
        let mut bench = Bench::with_members(12);
        bench.adjust = Box::new(move |map, beat| {
            beat.busy = 0.5;
            beat.spare = spare;
            let hot = map.databases().next().unwrap();
            if hot.holding.leases().any(|lease| lease.member == beat.from) {
                beat.query_cores = vec![(hot.id, 1.0)];
                beat.spilled_cores = vec![(hot.id, 1.0)];
            }
        });
        bench.run(seconds(10));
        assert_eq!(!bench.map().replicas.is_empty(), has_replicas);
    }
}

#[test]
fn relief_goes_to_a_worse_member_when_places_are_short_and_ends_at_once_when_all_are_full() {
    let mut bench = Bench::with_members(6);
    bench.set_spare(|id| if id == 1 { 0.15 } else { 0.5 });
    bench.run(seconds(2));
    assert_eq!(bench.relieved(), [1]);
    bench.set_spare(|id| [0.5, 0.15, 0.05, 0.5, 0.5, 0.5][id as usize]);
    bench.run(seconds(2));
    assert_eq!(bench.relieved(), [2]);
    bench.set_spare(|_| 0.1);
    bench.run(seconds(2));
    assert_eq!(bench.relieved(), [0; 0]);
}
