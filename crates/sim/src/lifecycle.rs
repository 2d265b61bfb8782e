//! A cluster's life apart from failures: starting, scaling, dormancy, retention and damage.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use tokio::time::sleep;
use treering_bucket::Bucket;
use treering_context::Config;
use treering_core::{Error, KeySet, Signal, TimeRange, Timestamp};
use treering_database::{fsck, init, manifest::Stored};
use treering_map::{DatabaseState, Holding, Scaling, layout};

use super::{
    chaos::hurried,
    clients::{Clients, selection},
    simulate,
    store::Client,
    toy,
    world::World,
};

use super::cluster::{Cluster, DAY, seconds, worst_of};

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
fn a_new_epoch_frees_the_memory_of_series_that_came_and_went() {
    simulate(async {
        // Room for several requests in a flush, so that only memory could refuse one.
        let config = Config { memory_bytes: 600_000, flush_bytes: 20_000, ..hurried(DAY) };
        let cluster = Cluster::start(14, 1, config).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        for _ in 0..500 {
            clients.send(Signal::Metrics, clients.records(100, 1 << 40, world.now())).await;
        }
        sleep(seconds(60)).await;
        assert_eq!(world.store.map().unwrap().epochs.len(), 2);
        assert!(cluster.node(0).counters().memory_bytes[0] < 200_000);
        assert_eq!((cluster.audit(0).await, cluster.client_errors()), (50_000, 0));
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
fn a_table_whose_writes_stop_is_compacted_while_its_database_stays_live() {
    simulate(async {
        let config = Config { quiet_after: seconds(30), ..hurried(DAY) };
        let cluster = Cluster::start(15, 1, config).await;
        let database =
            async || cluster.node(0).status().await.unwrap().epochs[0].databases[0].clone();
        let log_files = async || database().await.usage.unwrap().files[Signal::Logs as usize];
        // Too few flushes for a live table to merge.
        for _ in 0..2 {
            cluster.send_now(Signal::Logs, 1).await;
            sleep(seconds(10)).await;
        }
        assert_eq!(log_files().await, 2);
        for _ in 0..6 {
            cluster.send_now(Signal::Metrics, 1).await;
            sleep(seconds(5)).await;
        }
        assert_eq!(log_files().await, 1);

        sleep(seconds(60)).await;
        let compactions = cluster.total(|counters| counters.compactions);
        sleep(seconds(600)).await;
        assert_eq!(cluster.total(|counters| counters.compactions), compactions);
        assert_eq!(database().await.state, DatabaseState::Serving);
        assert_eq!(cluster.audit(0).await, 40);
    });
}

#[test]
fn an_ended_database_sleeps_without_requests_wakes_for_a_late_record_and_expires() {
    simulate(async {
        let cluster = Cluster::start(4, 3, hurried(seconds(400))).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let began = cluster.world.now();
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
        let world = &cluster.world;
        let clients = &cluster.clients;
        clients.send(Signal::Logs, clients.records(10, 64, world.now())).await;
        let began = world.elapsed();
        let shutdowns = world.hosts().into_iter().map(|host| async move {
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
            init(store(), &[history[1], history[0]], Default::default(), [0; 32]).await,
            Err(Error::Invalid(_))
        ));
        assert_eq!(init(store(), &history, Default::default(), [1; 32]).await, Ok(true));
        assert_eq!(
            init(store(), &[(Timestamp(0), 1)], Default::default(), [2; 32]).await,
            Ok(false)
        );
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
fn nodes_that_start_together_share_the_databases_and_are_ready_only_once_writes_are_quick() {
    let scenario = async |seed| {
        let world = World::new(seed, Config::new(""), 20..200);
        init(Client::new(&world, None, true), &[(Timestamp(0), 3)], Default::default(), [0; 32])
            .await
            .unwrap();
        world.add_machines(3);
        let cluster = Cluster { clients: Clients::new(&world), world: world.clone() };
        while world.hosts().iter().any(|host| host.node().is_none_or(|n| n.ready().is_err())) {
            sleep(Duration::from_millis(20)).await;
        }
        assert!(world.elapsed() < seconds(9));
        let wait = cluster.longest_wait(sleep(seconds(5))).await;
        assert_eq!(cluster.total(|counters| counters.handoffs), 0);
        assert!((0..3).all(|machine| cluster.node(machine).counters().databases_owned == 1));
        wait
    };
    assert!(worst_of("first writes", scenario) <= Duration::from_millis(500));
}

#[test]
fn after_a_cold_start_no_node_is_ready_until_the_logs_are_replayed() {
    simulate(async {
        let cluster = Cluster::start(1, 2, Config::new("")).await;
        cluster.send_now(Signal::Metrics, 20).await;
        let world = &cluster.world;
        world.hosts().iter().for_each(|host| host.kill());
        world.store.faults.lock().unreadable = Some("/log/".into());
        let hosts = [0, 1].map(|machine| world.boot(machine));
        let ready = || {
            hosts.iter().filter(|host| host.node().is_some_and(|node| node.ready().is_ok())).count()
        };
        for _ in 0..400 {
            sleep(Duration::from_millis(100)).await;
            assert_eq!(ready(), 0, "after {:?}", world.elapsed());
        }
        world.store.faults.lock().unreadable = None;
        while ready() == 0 {
            sleep(Duration::from_millis(20)).await;
        }
        assert!(cluster.longest_wait(sleep(seconds(2))).await <= seconds(1));
    });
}

#[test]
fn a_store_that_ignores_conditions_or_is_down_is_refused_with_the_fix() {
    simulate(async {
        let world = World::new(8, Config::new(""), 20..200);
        world.store.faults.lock().ignores_conditions = true;
        let error = init(Client::new(&world, None, true), &[], Default::default(), [0; 32])
            .await
            .unwrap_err();
        assert!(error.to_string().contains("use a store with conditional writes"), "{error}");
        world.store.faults.lock().is_down = true;
        let error = init(Client::new(&world, None, true), &[], Default::default(), [1; 32])
            .await
            .unwrap_err();
        assert!(error.to_string().contains("check that it exists"), "{error}");
        assert!(world.store.objects.lock().is_empty());
    });
}

#[test]
fn a_full_writer_refuses_logs_quickly_and_still_takes_metrics() {
    simulate(async {
        let config = Config { memory_bytes: 400_000, ..Config::new("") };
        let cluster = Cluster::start(9, 1, config).await;
        let clients = &cluster.clients;
        let host = cluster.world.any_host();
        let send = async |signal| {
            let records = clients.records(500, 64, cluster.world.now());
            let began = cluster.world.elapsed();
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
        let world = &cluster.world;
        let clients = &cluster.clients;
        for _ in 0..2 {
            world.boot(0);
            world.boot(1);
            sleep(seconds(12)).await;
            clients.send(Signal::Logs, clients.records(20, 64, world.now())).await;
            sleep(seconds(5)).await;
        }
        world.hosts().iter().for_each(|host| host.kill());
        let check = async || {
            fsck(Client::new(world, None, false), &toy::engines(), &[], u64::MAX).await.unwrap()
        };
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
        let map = world.store.map().unwrap();
        let mut needed = vec![layout::map(), world.store.find("spare/").remove(0).0];
        needed.extend(world.store.find("ends/").into_iter().map(|(path, _)| path));
        for database in map.databases() {
            let id = database.id;
            let path = layout::manifest(database.id);
            let bucket = Bucket::data(Client::new(world, None, false));
            let manifest = Stored::load(&bucket, id, 0).await.unwrap().manifest;
            let ([open], [file]) = (&manifest.logs[..], &manifest.tables[1].files.list()[..])
            else {
                panic!("{manifest:?}")
            };
            // A request that timed out and was sent again has two slots.
            let unflushed = world.store.find(open.source.log().unwrap().folder().as_ref());
            assert!(!unflushed.is_empty());
            needed.extend([path, layout::backup_manifest(id)]);
            needed.push(layout::segments(id).join(file.name.as_str()));
            needed.extend(unflushed.into_iter().map(|(path, _)| path));
        }
        needed.sort();
        assert_eq!(named, needed.iter().map(|path| path.as_ref()).collect::<Vec<_>>());
        assert_eq!(map.databases().count(), 2);
    });
}

#[test]
fn fsck_finds_no_fault_in_a_cluster_that_is_flushing_and_compacting() {
    simulate(async {
        let config = Config { delete_after: seconds(150), ..hurried(DAY) };
        let cluster = Cluster::start(13, 3, config).await;
        let checks = async {
            for _ in 0..40 {
                let report =
                    fsck(Client::new(&cluster.world, None, false), &toy::engines(), &[], u64::MAX)
                        .await;
                assert_eq!(report.unwrap().problems, Vec::<String>::new());
            }
        };
        cluster.longest_wait(checks).await;
        assert!(cluster.total(|counters| counters.objects_deleted) > 100);
    });
}

/// What slow runs of `fsck` say of a database that keeps taking writes. Whether one is outrun depends on
/// where between two compactions it begins.
fn problems_after_long_checks(signal: Signal) -> BTreeSet<String> {
    let all = [600, 604, 608].map(|after| simulate(problems_after_a_long_check(signal, after)));
    all.into_iter().filter(|problems| !problems.is_empty()).collect()
}

async fn problems_after_a_long_check(signal: Signal, after_seconds: u64) -> String {
    let cluster = Cluster::start(13, 1, hurried(DAY)).await;
    let clients = &cluster.clients;
    clients.send(signal, clients.records(5000, 64, cluster.world.now())).await;
    let trickle = async {
        loop {
            cluster.send_now(signal, 1).await;
            sleep(seconds(1)).await;
        }
    };
    toy::VERIFY_MILLIS.set(20);
    let check = async {
        sleep(seconds(after_seconds)).await;
        cluster.problems().await
    };
    tokio::select! { biased; problems = check => problems, () = trickle => unreachable!() }
}

#[test]
fn nor_does_it_call_a_file_missing_that_was_replaced_during_a_long_check() {
    assert_eq!(problems_after_long_checks(Signal::Logs), BTreeSet::new());
}

#[test]
fn a_long_check_of_live_spans_ends() {
    assert_eq!(problems_after_long_checks(Signal::Traces), BTreeSet::new());
}

#[test]
fn a_damaged_log_gives_an_error_that_names_it_and_never_a_short_answer() {
    simulate(async {
        let cluster = Cluster::start(11, 1, Config::new("")).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        clients.send(Signal::Logs, clients.records(5, 64, world.now())).await;
        let slot = {
            let mut objects = world.store.objects.lock();
            let (path, (bytes, _)) =
                objects.iter_mut().find(|(p, _)| p.as_ref().contains("log")).unwrap();
            // Its section too, since a copy of its footer is elsewhere.
            *bytes = [b"?", &bytes[1..bytes.len() - 1], b"?"].concat().into();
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

#[test]
fn a_slow_clock_on_one_of_two_nodes_stops_no_writes_after_a_stop() {
    for (seed, slow_by) in (0..).zip([600, 600, 86_400 * 365, 86_400 * 365]) {
        simulate(async {
            let cluster = Cluster::start(seed, 2, Config::new("")).await;
            let world = &cluster.world;
            let slow = seed as usize % 2;
            *world.hosts()[slow].skew_nanos.lock() = -slow_by * 1_000_000_000;
            cluster.send_now(Signal::Logs, 1).await;
            world.hosts().iter().for_each(|host| host.kill());
            sleep(seconds(1000)).await;
            (0..2).for_each(|machine| _ = world.boot(machine));
            let write = tokio::time::timeout(seconds(15), cluster.send_now(Signal::Logs, 1));
            write.await.expect("a current record is taken");
            assert_eq!(cluster.audit(slow).await, 10);
        });
    }
}
