//! What taking over a database asks of the store.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use treering_context::Config;
use treering_core::Signal;
use treering_map::Scaling;

use super::{
    cluster::{Cluster, seconds},
    simulate, toy,
};

impl Cluster {
    /// Of the objects whose paths hold `text`, the reads of the one that has had the most.
    pub fn most_reads(&self, text: &str) -> u64 {
        let reads = self.world.store.reads.lock();
        let alike = reads.iter().filter(|(path, _)| path.as_ref().contains(text));
        alike.map(|(_, &count)| count).max().unwrap_or(0)
    }
}

#[test]
fn an_opening_keeps_what_it_has_read_while_one_file_cannot_be() {
    simulate(async {
        let cluster = Cluster::start(1, 1, Config { flush_bytes: 2000, ..Config::new("") }).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        *world.opening_reads.lock() = Some(Signal::Logs);
        for _ in 0..2 {
            clients.send(Signal::Logs, clients.records(200, 64, world.now())).await;
            sleep(seconds(5)).await;
        }
        let [(failing, _), (sound, _)] = &world.store.find("segments")[..] else { panic!() };
        world.store.faults.lock().unreadable = Some(failing.to_string());
        world.boot(0);
        sleep(seconds(60)).await;
        world.store.faults.lock().unreadable = None;
        sleep(seconds(2)).await;
        assert_eq!(cluster.most_reads(sound.as_ref()), 1);
        cluster.send_now(Signal::Logs, 1).await;
        assert_eq!(cluster.client_errors(), 0);
        cluster.audit(0).await;
    });
}

#[test]
fn the_new_owners_of_many_databases_read_each_slot_together() {
    // A log that is short enough for a lone new owner to read whole, and one that is not.
    for busy_seconds in [30, 100] {
        simulate(async {
            let config = Config { ranges_per_writer: Some(32), ..Config::new("") };
            let cluster = Cluster::start(1, 2, config).await;
            let world = &cluster.world;
            let victim = cluster.other_than_coordinator();
            cluster.under_load(Duration::from_millis(250), 100, sleep(seconds(busy_seconds))).await;
            world.store.reads.lock().clear();
            victim.kill();
            sleep(seconds(10)).await;
            let most = cluster.most_reads("/log/");
            assert!((1..=3).contains(&most), "a slot was read {most} times");
            cluster.audit(1 - victim.machine).await;
        });
    }
}

/// Two writers join others, and the PUTs of the first three machines take 4 to 5 s.
/// Gives the takeovers that this causes, and
/// the databases that fail.
fn join_on_a_slow_store(seed: u64, others: usize, load_seconds: u64) -> (u64, u64) {
    simulate(async {
        let cluster = Cluster::usual(seed, others).await;
        cluster.node(0).scale(Scaling::Fixed(12)).await.unwrap();
        sleep(seconds(400)).await;
        let world = &cluster.world;
        let takeovers = || cluster.total(|counters| counters.takeovers);
        let before = takeovers();
        let join = async {
            toy::LOAD_SECONDS.set(load_seconds);
            world.add_machines(2);
            sleep(seconds(2 + load_seconds / 2)).await;
            world.store.faults.lock().slow.extend((0..3).map(|at| (at, (4000..5000, false))));
            sleep(seconds(90)).await;
            world.store.faults.lock().slow.clear();
            toy::LOAD_SECONDS.set(0);
            // It loads several at once, over one link.
            let deadline = world.elapsed() + seconds(8 * load_seconds);
            while cluster.node(others + 1).counters().databases_owned == 0
                && world.elapsed() < deadline
            {
                sleep(seconds(1)).await;
            }
        };
        cluster.under_load(seconds(1), 30, join).await;
        cluster.audit(0).await;
        assert!(cluster.node(others + 1).counters().databases_owned > 0, "seed {seed}");
        (takeovers() - before, cluster.total(|counters| counters.databases_failed))
    })
}

#[test]
fn on_a_slow_store_no_handoff_is_forced() {
    (0..4).for_each(|seed| assert_eq!(join_on_a_slow_store(seed, 3, 0), (0, 0), "seed {seed}"));
}

#[test]
fn nor_is_one_whose_taker_is_slow_to_load() {
    (0..4).for_each(|seed| assert_eq!(join_on_a_slow_store(seed, 3, 50), (0, 0), "seed {seed}"));
}

/// A lone writer has no warm standby to keep, so its takers begin their handoffs unloaded.
#[test]
fn and_one_that_is_forced_for_its_loading_seals_no_living_writers_log() {
    for seed in 0..4 {
        let (takeovers, failed) = join_on_a_slow_store(seed, 1, 50);
        assert!(takeovers > 0 && failed == 0, "seed {seed}: {takeovers}, {failed}");
    }
}

#[test]
fn a_writer_whose_log_hangs_is_not_waited_for_once_it_is_told_to_stop() {
    for seed in 0..8 {
        simulate(async {
            let cluster = Cluster::usual(seed, 3).await;
            let world = &cluster.world;
            let victim = cluster.other_than_coordinator();
            let sound = world.coordinator().unwrap().machine;
            let sick = (0..3).filter(|&machine| machine != sound);
            cluster.clients.avoided.lock().extend(sick);
            let stop = async {
                sleep(seconds(3)).await;
                world.store.faults.lock().hung_logs.insert(victim.machine);
                sleep(seconds(2)).await;
                let node = victim.node().unwrap();
                drop(victim.run(async move { node.shutdown().await }));
                sleep(seconds(60)).await;
            };
            let wait = cluster.longest_wait(stop).await;
            assert!(wait < seconds(20), "seed {seed}: writes waited {wait:?}");
            cluster.audit(sound).await;
        });
    }
}

#[test]
fn a_writer_that_is_handed_many_databases_asks_for_their_sizes_once() {
    simulate(async {
        let cluster = Cluster::start(0, 1, Config::new("")).await;
        cluster.node(0).scale(Scaling::Fixed(256)).await.unwrap();
        sleep(seconds(60)).await;
        cluster.world.add_machines(1);
        sleep(seconds(30)).await;
        assert!(cluster.node(1).counters().handoffs >= 100);
        let bytes = *cluster.world.reply_bytes.lock();
        assert!(bytes < 1 << 20, "{bytes} bytes of replies");
    });
}

#[test]
fn the_wait_for_an_opening_is_not_taken_for_a_want_of_cores() {
    simulate(async {
        let cluster = Cluster::start(0, 1, Config::new("")).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let record = |keys| clients.records(1, keys, world.now());
        clients.send(Signal::Metrics, record(1)).await;
        toy::JOINS_METRICS.set(true);
        toy::LOAD_SECONDS.set(3);
        let owner = || world.store.map().unwrap().epochs[0].holdings[0].owner();
        let last_owner = owner();
        world.boot(0);
        while owner().is_none() || owner() == last_owner {
            sleep(Duration::from_millis(100)).await;
        }
        sleep(Duration::from_millis(500)).await;
        // Of the known series, and of new ones.
        join_all(
            [1, 1 << 20]
                .repeat(10)
                .into_iter()
                .map(|keys| clients.send(Signal::Metrics, record(keys))),
        )
        .await;
        assert_eq!(
            (cluster.client_errors(), cluster.total(|counters| counters.overload_refusals)),
            (0, 0)
        );
        assert_eq!(cluster.audit(0).await, 21);
    });
}

/// Each takes a connection, and so memory that nothing counts.
#[test]
fn a_takeover_of_many_databases_makes_few_requests_together() {
    simulate(async {
        let cluster = Cluster::start(0, 1, Config::new("")).await;
        cluster.node(0).scale(Scaling::Fixed(1024)).await.unwrap();
        sleep(seconds(60)).await;
        cluster.world.boot(0);
        sleep(seconds(10)).await;
        let most = cluster.world.store.traffic.lock().most_at_once;
        assert!(most < 1024, "{most} requests at once");
    });
}
