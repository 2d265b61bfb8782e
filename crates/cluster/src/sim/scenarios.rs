//! Named situations, at the default timers and 20 to 200 ms of store latency.
//!
//! Each prints what it measured: run with `--nocapture`.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tokio::{task::JoinSet, time::sleep};
use tokio_util::sync::CancellationToken;
use treering_core::{Error, KeySet, Signal, TimeRange, Timestamp};

use super::{
    chaos::hurried,
    clients::{Clients, selection},
    simulate,
    store::Client,
    toy,
    world::{Host, World},
};
use crate::{Config, Counters, DatabaseState, Holding, Node, Scaling, fsck, init};

const SEEDS: u64 = 20;
const DAY: Duration = Duration::from_secs(86_400);

pub(super) fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// A cluster that has settled, with its clients.
pub(super) struct Cluster {
    pub world: Arc<World>,
    pub clients: Arc<Clients>,
}

impl Cluster {
    pub async fn start(seed: u64, machines: usize, config: Config) -> Self {
        let world = World::new(seed, config, 20..200);
        world.add_machines(machines);
        sleep(seconds(12) + world.millis(0..1000)).await;
        Self { clients: Clients::new(&world), world }
    }

    pub fn node(&self, machine: usize) -> Node {
        self.world.hosts()[machine].node().expect("the node runs")
    }

    pub fn total(&self, counter: impl Fn(&Counters) -> u64) -> u64 {
        self.world
            .hosts()
            .iter()
            .filter_map(|host| host.node())
            .map(|n| counter(&n.counters()))
            .sum()
    }

    pub fn other_than_coordinator(&self) -> Arc<Host> {
        let coordinator = self.world.coordinator().expect("one is elected").machine;
        self.world.hosts()[usize::from(coordinator == 0)].clone()
    }

    /// Sends a request of `records` every `gap`, and reads some back, while `action` runs.
    /// Returns how long each waited for its acknowledgment, in rising order.
    pub async fn under_load(
        &self,
        gap: Duration,
        records: u64,
        action: impl Future,
    ) -> Vec<Duration> {
        let (stop, mut requests) = (CancellationToken::new(), JoinSet::new());
        let load = stop.run_until_cancelled(async {
            loop {
                let (clients, signal, now) =
                    (self.clients.clone(), self.clients.any_signal(), self.world.now());
                requests.spawn(async move {
                    let records = clients.records(records, 1024, now);
                    let just_sent =
                        selection(signal, records[0].key.into(), TimeRange::inclusive(now, now));
                    clients.send(signal, records).await;
                    let _ = clients.query_any_node(just_sent).await;
                });
                sleep(gap).await;
            }
        });
        let action = async {
            action.await;
            stop.cancel();
        };
        futures::join!(load, action);
        requests.join_all().await;
        let mut waits = std::mem::take(&mut self.clients.history.lock().waits);
        waits.sort_unstable();
        waits
    }

    /// The longest wait of a light load that touches every range.
    pub async fn longest_wait(&self, action: impl Future) -> Duration {
        self.under_load(Duration::from_millis(97), 30, action).await.pop().expect("some were sent")
    }

    pub async fn audit(&self, machine: usize) -> usize {
        let records = self.clients.audit(&self.world.hosts()[machine]).await;
        assert_eq!(self.world.violations(), Vec::<String>::new());
        records
    }

    pub fn client_errors(&self) -> u64 {
        let history = self.clients.history.lock();
        history.failed_writes + history.failed_reads
    }

    fn objects_with(&self, text: &str) -> usize {
        self.world.store.objects.lock().keys().filter(|path| path.as_ref().contains(text)).count()
    }
}

/// The longest wait over several seeds.
fn worst_of(name: &str, scenario: impl AsyncFn(u64) -> Duration) -> Duration {
    let mut waits: Vec<_> = (0..SEEDS).map(|seed| simulate(scenario(seed))).collect();
    waits.sort_unstable();
    let worst = waits[waits.len() - 1];
    println!("{name}: median {:.2?}, worst {worst:.2?} of {SEEDS} seeds", waits[waits.len() / 2]);
    worst
}

async fn crash(seed: u64, victim: impl Fn(&Cluster) -> Arc<Host>) -> Duration {
    let cluster = Cluster::start(seed, 5, Config::new("")).await;
    let victim = victim(&cluster);
    cluster.clients.avoided.lock().insert(victim.machine);
    let action = async {
        sleep(seconds(30)).await;
        victim.kill();
        sleep(seconds(12)).await;
    };
    let wait = cluster.longest_wait(action).await;
    cluster.audit(usize::from(victim.machine == 0)).await;
    assert_eq!(cluster.clients.history.lock().failed_reads, 0, "reads wait for the successor");
    wait
}

#[test]
fn writes_resume_within_7_s_of_a_writers_crash() {
    let scenario = async |seed| crash(seed, Cluster::other_than_coordinator).await;
    assert!(worst_of("writer crash", scenario) <= seconds(7));
}

#[test]
fn writes_resume_within_10_s_of_the_coordinators_crash() {
    let scenario = async |seed| crash(seed, |cluster| cluster.world.coordinator().unwrap()).await;
    assert!(worst_of("coordinator crash", scenario) <= seconds(10));
}

#[test]
fn a_rolling_restart_gives_no_error_and_no_wait_over_2_s() {
    let scenario = async |seed| {
        let cluster = Cluster::start(seed, 4, Config::new("")).await;
        let restart_each = async {
            for host in cluster.world.hosts() {
                cluster.clients.avoided.lock().insert(host.machine);
                let node = host.node().unwrap();
                host.run(async move { node.shutdown().await }).await;
                // The server finishes the requests that it has, before the process exits.
                sleep(seconds(2)).await;
                let host = cluster.world.boot(host.machine);
                while host.node().is_none_or(|node| node.ready().is_err()) {
                    sleep(Duration::from_millis(100)).await;
                }
                cluster.clients.avoided.lock().clear();
            }
            sleep(seconds(10)).await;
        };
        let wait = cluster.longest_wait(restart_each).await;
        cluster.audit(0).await;
        assert_eq!(cluster.client_errors(), 0);
        let owned = (0..4).map(|machine| cluster.node(machine).counters().databases_owned);
        assert_eq!(owned.collect::<Vec<_>>(), [1; 4], "databases are spread evenly again");
        wait
    };
    assert!(worst_of("rolling restart", scenario) <= seconds(2));
}

#[test]
fn no_lease_is_lost_while_a_tenth_of_store_requests_fail() {
    worst_of("10% of requests failing", async |seed| {
        let cluster = Cluster::start(seed, 5, Config::new("")).await;
        let before = cluster.world.store.map().unwrap();
        cluster.world.store.faults.lock().error_rate = 0.1;
        let wait = cluster.longest_wait(sleep(seconds(150))).await;
        let after = cluster.world.store.map().unwrap();
        assert_eq!((before.coordinator, &before.epochs), (after.coordinator, &after.epochs));
        assert!(cluster.total(|counters| counters.flushes) > 0);
        cluster.audit(0).await;
        wait
    });
}

#[test]
fn the_cluster_recovers_unaided_from_a_60_s_outage_with_its_leases() {
    let scenario = async |seed| {
        let cluster = Cluster::start(seed, 5, Config::new("")).await;
        let before = cluster.world.store.map().unwrap();
        let outage = async {
            cluster.world.store.faults.lock().is_down = true;
            sleep(seconds(60)).await;
            cluster.world.store.faults.lock().is_down = false;
        };
        let waits = cluster.under_load(seconds(1), 30, outage).await;
        sleep(seconds(10)).await;
        assert_eq!(before.epochs, cluster.world.store.map().unwrap().epochs);
        cluster.audit(0).await;
        waits[waits.len() - 1] - seconds(60)
    };
    assert!(worst_of("after a 60 s outage", scenario) <= seconds(5));
}

#[test]
fn a_writer_paused_for_40_s_loses_nothing_and_serves_nothing_stale() {
    worst_of("writer paused", async |seed| {
        let cluster = Cluster::start(seed, 3, hurried(DAY)).await;
        let (world, victim) = (&cluster.world, cluster.other_than_coordinator());
        let pause = async {
            let (trap, sprung) = tokio::sync::oneshot::channel();
            world.store.faults.lock().trap = Some(("manifest", trap));
            sprung.await.unwrap();
            victim.pause();
            sleep(seconds(40)).await;
            assert!(cluster.total(|counters| counters.objects_deleted) > 0);
            victim.resume();
            cluster.clients.audit(&victim).await;
        };
        let waits = cluster.under_load(Duration::from_millis(300), 6, pause).await;
        cluster.audit(victim.machine).await;
        waits[waits.len() / 2]
    });
}

#[test]
fn a_coordinator_that_most_members_cannot_reach_stands_down() {
    simulate(async {
        let cluster = Cluster::start(1, 5, Config::new("")).await;
        let (world, isolated) = (&cluster.world, cluster.world.coordinator().unwrap().machine);
        world.cuts.lock().extend((0..5).flat_map(|other| [(other, isolated), (isolated, other)]));
        sleep(seconds(15)).await;
        assert_ne!(world.coordinator().unwrap().machine, isolated);
        assert_eq!(world.store.map().unwrap().members.len(), 4);
    });
}

#[test]
fn epochs_follow_the_writers_up_and_down_but_not_a_restart() {
    simulate(async {
        let cluster = Cluster::start(2, 3, Config::new("")).await;
        let world = &cluster.world;
        let ranges =
            || world.store.map().unwrap().epochs.iter().map(|e| e.firsts.len()).collect::<Vec<_>>();
        world.hosts()[1].kill();
        sleep(seconds(100)).await;
        world.boot(1);
        sleep(seconds(400)).await;
        assert_eq!(ranges(), [3]);

        let joined_at = world.now();
        world.add_machines(9);
        sleep(seconds(150)).await;
        assert_eq!(ranges(), [3, 12]);
        let start = world.store.map().unwrap().epochs[1].start;
        assert!(start <= joined_at.plus_nanos(150_000_000_000));

        world.hosts()[4..].iter().for_each(|host| host.kill());
        sleep(seconds(330)).await;
        assert_eq!(ranges(), [3, 12, 4]);
        cluster.node(0).scale(Scaling::Fixed(2)).await.unwrap();
        sleep(seconds(600)).await;
        assert_eq!(ranges(), [3, 12, 4, 2]);
        cluster.node(0).scale(Scaling::Automatic).await.unwrap();
        sleep(seconds(5)).await;
        assert_eq!(ranges(), [3, 12, 4, 2, 4]);
        assert!(matches!(cluster.node(0).scale(Scaling::Fixed(0)).await, Err(Error::Invalid(_))));
    });
}

#[test]
fn a_new_epoch_spreads_skewed_keys_evenly() {
    simulate(async {
        let cluster = Cluster::start(3, 3, Config::new("")).await;
        let mut keys = Vec::new();
        for _ in 0..40 {
            let mut records = cluster.clients.records(200, 1 << 20, cluster.world.now());
            // Nine tenths of the load lie in a thousandth of the key space.
            records.iter_mut().skip(20).for_each(|record| record.key.0 >>= 10);
            keys.extend(records.iter().map(|record| record.key));
            cluster.clients.send(Signal::Logs, records).await;
        }
        let map = cluster.node(0).scale(Scaling::Fixed(8)).await.unwrap();
        for range in 0..8 {
            let share = keys.iter().filter(|&&key| map.epochs[1].range_of(key) == range).count();
            assert!((850..1150).contains(&share), "range {range} has {share} of 8,000 records");
        }
    });
}

#[test]
fn an_ended_database_sleeps_without_requests_wakes_for_a_late_record_and_expires() {
    simulate(async {
        let cluster = Cluster::start(4, 3, hurried(seconds(400))).await;
        let (world, clients, began) = (&cluster.world, &cluster.clients, cluster.world.now());
        cluster.node(0).scale(Scaling::Fixed(1)).await.unwrap();
        cluster.longest_wait(sleep(seconds(25))).await;
        sleep(seconds(60)).await;
        let status = cluster.node(1).status().await.unwrap();
        for database in &status.epochs[0].databases {
            assert_eq!(database.state, DatabaseState::Dormant);
            assert_eq!(database.usage.as_ref().unwrap().files, [1; 3]);
        }
        assert_eq!(
            (cluster.objects_with("db/0-0/segments"), cluster.objects_with("db/0-0/log")),
            (3, 0)
        );
        assert_eq!(cluster.total(|counters| counters.databases_owned), 1);

        let records = cluster.audit(1).await;
        clients.send(Signal::Traces, clients.records(20, 64, began)).await;
        assert_eq!(cluster.audit(2).await, records + 20);
        println!("a late record waits {:.2?}", clients.history.lock().waits[0]);

        sleep(seconds(500)).await;
        assert_eq!(world.store.map().unwrap().epochs.len(), 1);
        assert_eq!((cluster.objects_with("db/0-"), cluster.objects_with("segments")), (0, 0));
        assert_eq!(cluster.audit(0).await, 0);
    });
}

#[test]
fn a_wrong_store_clock_deletes_nothing_and_blocks_nothing() {
    for years in [-1, 1] {
        simulate(async {
            let cluster = Cluster::start(5, 3, Config::new("")).await;
            cluster.world.store.faults.lock().clock_skew_nanos = years * 365 * 86_400_000_000_000;
            cluster.under_load(seconds(1), 5, sleep(seconds(300))).await;
            let map = cluster.node(0).scale(Scaling::Fixed(2)).await.unwrap();
            assert!(map.epochs[1].start < cluster.world.now().plus_nanos(300_000_000_000));
            assert!(map.floor < cluster.world.now().plus_nanos(-29 * 86_400_000_000_000));
            assert_eq!(cluster.client_errors(), 0);
            assert!(cluster.clients.audit(&cluster.world.hosts()[0]).await >= 1500);
        });
    }
}

#[test]
fn a_cluster_that_was_shut_down_for_a_weekend_takes_mondays_records() {
    simulate(async {
        let cluster = Cluster::start(6, 3, Config::new("")).await;
        let (world, clients) = (&cluster.world, &cluster.clients);
        clients.send(Signal::Logs, clients.records(10, 64, world.now())).await;
        let began = world.elapsed();
        let shutdowns = world.hosts().into_iter().map(async |host| {
            let node = host.node().unwrap();
            host.run(async move { node.shutdown().await }).await;
            host.kill();
        });
        futures::future::join_all(shutdowns).await;
        assert!(world.elapsed() - began < seconds(8), "took {:?}", world.elapsed() - began);
        sleep(3 * DAY).await;
        (0..3).for_each(|machine| drop(world.boot(machine)));
        clients.send(Signal::Logs, clients.records(10, 64, world.now())).await;
        assert!(clients.history.lock().waits[1] < seconds(10));
        assert_eq!(cluster.audit(0).await, 20);
    });
}

#[test]
fn a_history_takes_a_backfill_in_its_own_epochs() {
    simulate(async {
        let world = World::new(7, Config::new(""), 20..200);
        let days_ago = |days: i64| world.now().plus_nanos(-days * 86_400_000_000_000);
        let history = [(days_ago(20), 2), (days_ago(10), 5), (days_ago(2), 3)];
        let store = || Client::new(&world, None, true);
        assert!(matches!(
            init(store(), &[history[1], history[0]], [0; 32]).await,
            Err(Error::Invalid(_))
        ));
        assert_eq!(init(store(), &history, [1; 32]).await, Ok(true));
        assert_eq!(init(store(), &[(Timestamp(0), 1)], [2; 32]).await, Ok(false));
        world.add_machines(3);
        let cluster = Cluster { clients: Clients::new(&world), world: world.clone() };
        for days in [25, 15, 5, 0] {
            cluster
                .clients
                .send(Signal::Metrics, cluster.clients.records(50, 64, days_ago(days)))
                .await;
        }
        assert_eq!(cluster.audit(0).await, 200);
        let map = world.store.map().unwrap();
        assert_eq!(
            map.databases().filter(|d| matches!(d.holding, Holding::Owned { .. })).count(),
            10
        );
    });
}

#[test]
fn a_store_that_ignores_conditions_or_is_down_is_refused_with_the_fix() {
    simulate(async {
        let world = World::new(8, Config::new(""), 20..200);
        world.store.faults.lock().ignores_conditions = true;
        let error = init(Client::new(&world, None, true), &[], [0; 32]).await.unwrap_err();
        assert!(error.to_string().contains("use a store with conditional writes"), "{error}");
        world.store.faults.lock().is_down = true;
        let error = init(Client::new(&world, None, true), &[], [1; 32]).await.unwrap_err();
        assert!(error.to_string().contains("check that it exists"), "{error}");
        assert!(world.store.objects.lock().is_empty());
    });
}

#[test]
fn a_full_writer_refuses_logs_quickly_and_still_takes_metrics() {
    simulate(async {
        let config = Config { memory_bytes: 400_000, ..Config::new("") };
        let cluster = Cluster::start(9, 1, config).await;
        let (clients, host) = (&cluster.clients, cluster.world.any_host());
        let send = async |signal| {
            let (records, began) =
                (clients.records(500, 64, cluster.world.now()), cluster.world.elapsed());
            (clients.try_send(&host, signal, &records).await, cluster.world.elapsed() - began)
        };
        let storm = futures::future::join_all((0..100).map(|_| send(Signal::Logs)));
        let (storm, (metrics, _)) = futures::join!(storm, send(Signal::Metrics));
        assert_eq!(metrics, Ok(()));
        let refused: Vec<_> = storm.iter().filter(|(outcome, _)| outcome.is_err()).collect();
        assert!((50..100).contains(&refused.len()));
        assert!(refused.iter().all(|(_, wait)| wait.is_zero()));
        sleep(seconds(3)).await;
        assert_eq!(send(Signal::Logs).await.0, Ok(()));
        cluster.audit(0).await;
    });
}

#[test]
fn fsck_names_any_object_that_is_damaged_or_missing() {
    simulate(async {
        let cluster = Cluster::start(10, 2, Config::new("")).await;
        let (world, clients) = (&cluster.world, &cluster.clients);
        for _ in 0..2 {
            world.boot(0);
            world.boot(1);
            clients.send(Signal::Logs, clients.records(20, 64, world.now())).await;
            sleep(seconds(5)).await;
        }
        world.hosts().iter().for_each(|host| host.kill());
        let check = async || fsck(Client::new(world, None, false), &toy::engines()).await.unwrap();
        let report = check().await;
        assert_eq!((report.problems, report.records), (Vec::<String>::new(), [0, 20, 0]));

        let mut named = Vec::new();
        let objects = world.store.objects.lock().clone();
        for (path, (bytes, meta)) in &objects {
            let mut damaged = bytes.to_vec();
            damaged[bytes.len() / 2] ^= 1;
            world.store.objects.lock().insert(path.clone(), (damaged.into(), meta.clone()));
            if check().await.problems.iter().any(|problem| problem.contains(path.as_ref())) {
                named.push(path.as_ref());
            }
            if path.as_ref().contains("segments") || path.as_ref().ends_with("manifest") {
                world.store.objects.lock().remove(path);
                assert!(check().await.problems[0].contains(path.as_ref()));
            }
            *world.store.objects.lock() = objects.clone();
        }
        // The map, and for each database a manifest, a segment, two seals and an unflushed slot.
        assert_eq!(named.len(), 11, "{named:?}");
    });
}

#[test]
fn a_damaged_log_gives_an_error_that_names_it_and_never_a_short_answer() {
    simulate(async {
        let cluster = Cluster::start(11, 1, Config::new("")).await;
        let (world, clients) = (&cluster.world, &cluster.clients);
        clients.send(Signal::Logs, clients.records(5, 64, world.now())).await;
        let slot = {
            let mut objects = world.store.objects.lock();
            let (path, (bytes, _)) =
                objects.iter_mut().find(|(p, _)| p.as_ref().contains("log")).unwrap();
            *bytes = [&bytes[..bytes.len() - 1], b"?"].concat().into();
            path.to_string()
        };
        let host = world.boot(0);
        sleep(seconds(8)).await;
        let answer =
            clients.query(&host, selection(Signal::Logs, KeySet::all(), TimeRange::ALL)).await;
        assert!(
            matches!(&answer, Err(Error::Corrupt(cause)) if cause.contains(&slot)),
            "{answer:?}"
        );
    });
}

#[test]
fn a_garbled_request_is_answered_without_a_panic() {
    simulate(async {
        let cluster = Cluster::start(12, 1, Config::new("")).await;
        for _ in 0..20_000 {
            let length = cluster.world.pick(0..24) as u8;
            let body =
                (0..length).map(|_| (cluster.world.pick(0..256) >> cluster.world.pick(0..8)) as u8);
            let request: Bytes = [1, length, 0, 0, 0].into_iter().chain(body).collect();
            let node = cluster.node(0);
            let reply = tokio::time::timeout(seconds(0), node.handle(request)).await;
            assert!(reply.is_err() || reply.is_ok_and(|reply| reply.len() > 5));
        }
    });
}
