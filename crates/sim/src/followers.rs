//! What following a database costs, and that a follower's answers are exact however it has fallen behind.

use std::{sync::Arc, time::Duration};

use tokio::{task::JoinSet, time::sleep};
use treering_context::{Config, Lane};
use treering_core::{KeySet, Query, Signal, TimeRange};
use treering_map::{
    Map, Roles, Scaling,
    safeguard::{REMOVED, Safeguard},
};

use super::{
    chaos::hurried,
    clients::{selection, snapshots},
    cluster::{Cluster, DAY, seconds},
    cpu::{SAMPLES_PER_RECORD, Work},
    freshness::needs,
    simulate, toy,
    world::{Host, World},
};

impl World {
    /// Reports queries that have kept every machine but the last busy for a `time`, so that the last gets replicas.
    pub fn feign_queries(&self, time: Duration) {
        let hosts = self.hosts();
        for host in &hosts[..hosts.len() - 1] {
            *host.busy_cores.lock() = 0.9;
            if let Some(node) = host.node() {
                let all = node.map().databases().map(|database| database.id).collect();
                node.note_query_cost(&all, &KeySet::all(), time.mul_f64(0.9), false);
            }
        }
    }
}

impl Cluster {
    /// One writer, and a query-only node.
    pub async fn with_querier(seed: u64, config: Config) -> (Self, Arc<Host>) {
        let cluster = Self::start(seed, 1, config.clone()).await;
        let roles = Roles { writer: false, coordinator: false, compactor: false, ..Roles::ALL };
        let querier = cluster.world.boot_with(1, Config { roles, ..config });
        *cluster.clients.share_from_followers.lock() = 1.0;
        sleep(seconds(3)).await;
        (cluster, querier)
    }

    pub async fn call_for_replicas(&self) {
        let world = self.world.clone();
        tokio::spawn(async move {
            loop {
                world.feign_queries(seconds(1) / 4);
                sleep(seconds(1) / 4).await;
            }
        });
        let began = self.world.elapsed();
        let is_followed = |map: Arc<Map>| {
            map.databases().all(|database| {
                !database.is_current(&map) || map.replicas.contains_key(&database.id)
            })
        };
        while !self.world.store.map().is_some_and(is_followed) {
            assert!(self.world.elapsed() < began + seconds(20));
            sleep(seconds(1)).await;
        }
        sleep(seconds(2)).await;
    }

    /// Starts a query of all times every 10 ms.
    async fn keep_querying(&self, host: &Arc<Host>, time: Duration) {
        let mut queries = JoinSet::new();
        let end = self.world.elapsed() + time;
        while self.world.elapsed() < end {
            let clients = self.clients.clone();
            let host = host.clone();
            let all = selection(Signal::Logs, KeySet::all(), TimeRange::ALL);
            queries.spawn(async move { clients.query(&host, all).await });
            sleep(Duration::from_millis(10)).await;
        }
        queries.join_all().await;
    }
}

#[test]
fn a_follower_gets_each_slot_once_for_all_its_databases_however_often_it_is_read() {
    simulate(async {
        let config = Config { max_future: Some(seconds(6)), ..Config::new("") };
        let (cluster, follower) = Cluster::with_querier(1, config).await;
        cluster.node(0).scale(Scaling::Fixed(2)).await.unwrap();
        sleep(seconds(60)).await;
        cluster.longest_wait(cluster.call_for_replicas()).await;
        let store = &cluster.world.store;
        assert_eq!(store.map().unwrap().replicas.len(), 2);
        store.reads.lock().clear();
        let lists = store.traffic.lock().lists;
        cluster.longest_wait(cluster.keep_querying(&follower, seconds(10))).await;

        let mut reads = store.reads.lock().clone();
        reads.retain(|path, _| path.as_ref().contains("/log/"));
        let slots = reads.len() as u64;
        let gets = reads.values().sum::<u64>();
        // A slow GET is hedged.
        assert!(slots >= 30 && gets <= slots + slots / 10, "{gets} GETs of {slots} slots");
        assert!(store.traffic.lock().lists <= lists + 2, "only housekeeping lists anything");
        assert!(cluster.total(|counters| counters.follower_reads) >= 2000);
        cluster.audit(0).await;
    });
}

#[test]
fn a_follower_drops_what_its_owner_flushes() {
    toy::RECORD_BYTES.set(1000);
    simulate(async {
        let (cluster, _) = Cluster::with_querier(2, hurried(DAY)).await;
        cluster.call_for_replicas().await;
        let mut owned = 0;
        let mut followed = 0;
        let watch = async {
            for _ in 0..600 {
                sleep(Duration::from_millis(100)).await;
                owned = cluster.total(|counters| counters.memory_bytes.iter().sum()).max(owned);
                followed = cluster.total(|counters| counters.followed_bytes).max(followed);
            }
        };
        cluster.longest_wait(watch).await;
        assert!(
            cluster.total(|counters| counters.flushes) > 30
                && cluster.total(|counters| counters.compactions) > 3
        );
        assert!((owned / 2..owned * 3 / 2).contains(&followed), "{followed} beside {owned}");
        cluster.audit(0).await;
    });
}

#[test]
fn most_reads_at_a_follower_wait_for_no_get_and_none_for_two() {
    simulate(async {
        let (cluster, follower) = Cluster::with_querier(3, Config::new("")).await;
        cluster.call_for_replicas().await;
        let mut waits = Vec::new();
        let read = async {
            for _ in 0..1000 {
                let node = follower.node().unwrap();
                let began = cluster.world.elapsed();
                // The confirmation of the map takes a GET, at the owner too.
                let query = Query::default();
                query.confirmed_generation().set(0).unwrap();
                let all = selection(Signal::Metrics, KeySet::all(), TimeRange::ALL);
                let read = async move { snapshots(&node, &query, &all, true).await };
                follower.run(read).await.unwrap().unwrap();
                waits.push(cluster.world.elapsed() - began);
                sleep(cluster.world.millis(0..550)).await;
            }
        };
        cluster.under_load(Duration::from_millis(97), 4, read).await;
        waits.sort_unstable();
        let [p50, p90, p99] = [500, 900, 990].map(|rank| waits[rank].as_millis());
        println!("reads at a follower: p50 {p50} ms, p90 {p90} ms, p99 {p99} ms");
        assert!(cluster.total(|counters| counters.follower_reads) >= 1000);
        assert!(p50 <= 20 && p99 <= 210);
    });
}

#[test]
fn a_follower_loads_its_series_once_however_often_they_are_flushed() {
    simulate(async {
        let (cluster, follower) = Cluster::with_querier(4, hurried(DAY)).await;
        cluster.call_for_replicas().await;
        toy::LOAD_SECONDS.set(1000);
        for _ in 0..8 {
            cluster.send_now(Signal::Metrics, 15).await;
        }
        let all = selection(Signal::Metrics, KeySet::all(), TimeRange::ALL);
        assert_eq!(cluster.clients.query(&follower, all).await, Ok(600));
        assert!(cluster.total(|counters| counters.flushes) >= 6);
        assert_eq!(cluster.total(|counters| counters.follower_reads), 1);
    });
}

/// Flushes take about as long as the read of a manifest, so some come between an announcement and that read.
#[test]
fn nor_again_for_a_flush_that_it_finds_in_a_manifest_before_it_has_heard_of_it() {
    for seed in 0..6 {
        simulate(async {
            let config = Config { flush_interval: seconds(3), ..Config::new("") };
            let (cluster, _) = Cluster::with_querier(seed, config).await;
            cluster.call_for_replicas().await;
            toy::LOADS.set(0);
            cluster.longest_wait(sleep(seconds(300))).await;
            assert_eq!(toy::LOADS.get(), 0, "seed {seed}");
            cluster.audit(0).await;
        });
    }
}

#[test]
fn nor_when_the_database_changes_hands_in_the_middle_of_a_flush() {
    for seed in 0..6 {
        simulate(async {
            let config = Config { flush_interval: seconds(10), ..Config::new("") };
            let cluster = Cluster::start(seed, 2, config.clone()).await;
            let roles = Roles { writer: false, coordinator: false, compactor: false, ..Roles::ALL };
            cluster.world.boot_with(2, Config { roles, ..config });
            *cluster.clients.share_from_followers.lock() = 1.0;
            cluster.call_for_replicas().await;
            toy::FLUSH_SECONDS.set(30);
            toy::LOADS.set(0);
            let story = async {
                sleep(seconds(15)).await;
                cluster.clients.avoided.lock().insert(1);
                cluster.world.hosts()[1].kill();
                sleep(seconds(60)).await;
            };
            cluster.longest_wait(story).await;
            assert_eq!(toy::LOADS.get(), 0, "seed {seed}");
            assert!(cluster.total(|counters| counters.flushes) >= 6);
            cluster.audit(2).await;
        });
    }
}

/// The follower has read the manifest, and cannot list the log until its owner has flushed and trimmed it.
fn violations_after_a_trim(seed: u64) -> Vec<String> {
    simulate(async {
        let config = Config { flush_interval: seconds(25), ..Config::new("") };
        let (cluster, follower) = Cluster::with_querier(seed, config).await;
        cluster.send_now(Signal::Logs, 20).await;
        cluster.world.store.faults.lock().cannot_list.insert(follower.machine);
        cluster.call_for_replicas().await;
        while cluster.objects_with("/log/") > 3 {
            sleep(seconds(1)).await;
        }
        cluster.world.store.faults.lock().cannot_list.clear();
        cluster.keep_querying(&follower, seconds(15)).await;
        assert!(cluster.total(|counters| counters.follower_reads) > 0);
        cluster.world.violations()
    })
}

#[test]
fn a_follower_passes_over_trimmed_slots_only_with_the_files_that_have_them() {
    (0..4).for_each(|seed| assert_eq!(violations_after_a_trim(seed), [""; 0], "seed {seed}"));
    REMOVED.set(Some(Safeguard::NoSkip));
    let is_loss = |violation: &String| violation.contains("lacks the acknowledged");
    (0..4)
        .for_each(|seed| assert!(violations_after_a_trim(seed).iter().any(is_loss), "seed {seed}"));
}

#[test]
fn a_follower_shows_no_slot_before_its_owner_knows_it_to_be_stored() {
    needs(Safeguard::ApplyAnnounced, async |seed| {
        let (cluster, _) = Cluster::with_querier(seed, Config::new("")).await;
        cluster.call_for_replicas().await;
        cluster.world.store.faults.lock().late_replies.insert(0);
        let hosts = cluster.world.hosts();
        let reads = cluster.keep_reading(&hosts, KeySet::all(), TimeRange::ALL);
        cluster.under_load(Duration::from_millis(97), 1, reads).await;
        assert!(cluster.total(|counters| counters.follower_reads) > 50);
        cluster
    });
}

#[test]
fn a_follower_gives_its_memory_to_its_nodes_writes_and_comes_back() {
    toy::RECORD_BYTES.set(1000);
    simulate(async {
        let cluster = Cluster::start(1, 1, Config::new("")).await;
        let config = Config { memory_bytes: 1 << 20, ..Config::new("") };
        let headroom = config.headroom.clone();
        cluster.world.boot_with(1, config);
        cluster.node(0).scale(Scaling::Fixed(2)).await.unwrap();
        sleep(seconds(200)).await;
        let clients = &cluster.clients;
        let followed = || cluster.node(1).counters().followed_bytes;
        clients.send(Signal::Metrics, clients.records(400, 1024, cluster.world.now())).await;
        sleep(seconds(1)).await;
        let before = followed();
        assert!(before > 100_000, "{before}");

        // As the process would measure it.
        for _ in 0..20 {
            headroom.set(before - followed());
            sleep(Duration::from_millis(100)).await;
        }
        assert_eq!(followed(), 0);
        clients.send(Signal::Metrics, clients.records(40, 1024, cluster.world.now())).await;
        assert_eq!(cluster.client_errors(), 0);
        headroom.set(u64::MAX);
        sleep(seconds(35)).await;
        assert!(followed() > before);
        cluster.audit(0).await;
    });
}

#[test]
fn a_new_standby_loads_on_the_cores_that_queries_leave() {
    // Applying all that is sent then takes 3.4 s.
    SAMPLES_PER_RECORD.set(1000);
    simulate(async {
        let cluster = Cluster::start(1, 1, Config::new("")).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        for _ in 0..200 {
            clients.send(Signal::Metrics, clients.records(100, 64, world.now())).await;
        }
        let standby = world.boot(1);
        standby.cpu.limit(1.0);
        for _ in 0..200 {
            let began = world.elapsed();
            standby.run_in(Lane::Queries, async {}).await;
            let wait = world.elapsed() - began;
            assert!(wait < Duration::from_millis(100), "{wait:?}");
            sleep(Duration::from_millis(100)).await;
        }
        assert!(standby.cpu.used() > Duration::from_millis(3400), "it has loaded");
    });
}

#[test]
fn a_standby_that_hears_of_slots_seconds_late_still_gets_each_once() {
    simulate(async {
        let config = Config { ranges_per_writer: Some(8), ..Config::new("") };
        let cluster = Cluster::start(1, 2, config).await;
        let store = &cluster.world.store;
        let standby = cluster.other_than_coordinator();
        let log = format!("writer/{}", cluster.node(1 - standby.machine).id());
        cluster.clients.avoided.lock().insert(standby.machine);
        standby.cpu.limit(1.0);
        let stall = async {
            sleep(seconds(10)).await;
            store.reads.lock().clear();
            store.faults.lock().unwritable = Some("map");
            let lists = store.traffic.lock().lists;
            for stalled_seconds in [3, 6] {
                standby.run(async move { Work::Admit(stalled_seconds * 5_000_000).charge() }).await;
                sleep(seconds(8)).await;
            }
            assert!(store.traffic.lock().lists <= lists + 2, "only housekeeping lists anything");
            let mut reads = store.reads.lock().clone();
            reads.retain(|path, _| path.as_ref().contains(&log));
            let slots = reads.len() as u64;
            let gets = reads.values().sum::<u64>();
            // A slow GET is hedged.
            assert!(slots >= 25 && gets <= slots + slots / 10, "{gets} GETs of {slots} slots");
            store.faults.lock().unwritable = None;
        };
        cluster.longest_wait(stall).await;
        cluster.audit(0).await;
    });
}
