//! Late records for more dormant databases than a writer can hold.

use futures::{FutureExt, future::join_all};
use tokio::time::{sleep, timeout};
use treering_context::Config;
use treering_core::{DatabaseId, KeySet, Signal, TimeRange};
use treering_map::{Scaling, layout};

use super::{
    chaos::hurried,
    clients::selection,
    cluster::{Cluster, DAY, seconds},
    settings::retention,
    simulate, toy,
};

const MEMORY_BYTES: u64 = 10_000_000;

/// One node with nine dormant epochs, and a new record for each of them.
async fn with_history(series_bytes: u64) -> (Cluster, Vec<toy::Record>) {
    toy::SERIES_BYTES.set(series_bytes as usize);
    let config = Config { memory_bytes: MEMORY_BYTES, quiet_after: seconds(30), ..hurried(DAY) };
    let cluster = Cluster::start(1, 1, config).await;
    let mut late = Vec::new();
    for _ in 0..9 {
        late.extend(cluster.clients.records(1, 64, cluster.world.now()));
        cluster.send_now(Signal::Metrics, 1).await;
        cluster.node(0).scale(Scaling::Fixed(1)).await.unwrap();
        sleep(seconds(120)).await;
    }
    cluster.send_now(Signal::Metrics, 1).await;
    sleep(seconds(10)).await;
    assert_eq!(cluster.world.store.map().unwrap().epochs.len(), 10);
    assert_eq!(cluster.total(|counters| counters.databases_owned), 1);
    (cluster, late)
}

/// Retries until `late` is acknowledged, beside `live` writes that must not fail.
async fn send_within_memory(cluster: &Cluster, late: &[toy::Record], live: Signal) {
    let clients = &cluster.clients;
    let host = &cluster.world.hosts()[0];
    clients.expect(Signal::Metrics, late);
    let began = cluster.world.elapsed();
    while clients.try_send(host, Signal::Metrics, late).await.is_err() {
        let held: u64 = cluster.node(0).counters().memory_bytes.iter().sum();
        assert!(held < MEMORY_BYTES * 3 / 4, "{held}");
        assert!(cluster.world.elapsed() < began + seconds(600), "it is never acknowledged");
        cluster.send_now(live, 1).await;
    }
    assert_eq!(cluster.client_errors(), 0);
    cluster.audit(0).await;
}

#[test]
fn dormant_databases_wake_in_turn_while_live_writes_go_on() {
    simulate(async {
        let (cluster, late) = with_history(MEMORY_BYTES * 3 / 10).await;
        send_within_memory(&cluster, &late, Signal::Metrics).await;
    });
}

#[test]
#[should_panic = "the late samples waited"]
fn known_issue_a_late_sample_for_each_of_several_large_epochs_is_stored_within_a_minute() {
    simulate(async {
        let (cluster, late) = with_history(MEMORY_BYTES * 3 / 10).await;
        let began = cluster.world.elapsed();
        send_within_memory(&cluster, &late, Signal::Metrics).await;
        let waited = cluster.world.elapsed() - began;
        assert!(waited < seconds(60), "the late samples waited {waited:?}");
    });
}

#[test]
fn so_do_those_that_are_far_larger_than_any_open_one() {
    for is_restarted in [false, true] {
        simulate(async {
            let (cluster, late) = with_history(MEMORY_BYTES * 45 / 100).await;
            cluster.node(0).scale(Scaling::Fixed(1)).await.unwrap();
            sleep(seconds(240)).await;
            if is_restarted {
                cluster.world.boot(0);
                sleep(seconds(15)).await;
            }
            send_within_memory(&cluster, &late, Signal::Logs).await;
        });
    }
}

/// Sends the last of the late records, while so many `others` are sent in turn for ever.
async fn gets_its_turn(others: usize) {
    let (cluster, late) = with_history(MEMORY_BYTES * 3 / 10).await;
    let send = async |record| cluster.clients.send(Signal::Metrics, vec![record]).await;
    let keep_sending = async |_| {
        for &record in late[..others].iter().cycle() {
            sleep(cluster.world.millis(0..4000)).await;
            send(record).await;
        }
    };
    tokio::select! {
        biased;
        _ = join_all((0..100).map(keep_sending)) => {}
        () = sleep(seconds(10)).then(|()| send(late[8])) => {}
        () = sleep(seconds(900)) => panic!("it never gets its turn"),
    }
}

#[test]
fn older_epochs_that_are_asked_for_again_and_again_let_a_newer_one_wake() {
    simulate(gets_its_turn(2));
}

#[test]
fn and_so_does_one_that_is_written_without_pause() {
    simulate(gets_its_turn(1));
}

#[test]
fn one_that_a_gap_keeps_open_takes_no_turn() {
    simulate(async {
        let (cluster, late) = with_history(MEMORY_BYTES * 3 / 10).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        for _ in 0..3 {
            clients.send(Signal::Logs, clients.records(1, 64, late[0].time)).await;
        }
        world.hosts()[0].kill();
        let slots = world.store.find("/log/");
        world.store.tamper(&slots[slots.len() - 2].0, None);
        world.boot(0);
        sleep(seconds(20)).await;
        assert!(cluster.manifest(DatabaseId { epoch: 0, range: 0 }).await.gaps().next().is_some());
        let send = clients.send(Signal::Metrics, vec![late[8]]);
        timeout(seconds(10), send).await.expect("it wakes at once");
    });
}

#[test]
fn a_small_one_needs_no_turn() {
    for is_restarted in [false, true] {
        simulate(async {
            let (cluster, late) = with_history(MEMORY_BYTES * 3 / 10).await;
            let world = &cluster.world;
            let clients = &cluster.clients;
            // The next epoch gets no samples.
            cluster.node(0).scale(Scaling::Fixed(1)).await.unwrap();
            sleep(seconds(150)).await;
            let lines = clients.records(1, 64, world.now());
            cluster.node(0).scale(Scaling::Fixed(1)).await.unwrap();
            sleep(seconds(240)).await;
            if is_restarted {
                world.boot(0);
                sleep(seconds(15)).await;
            }
            cluster.send_now(Signal::Metrics, 1).await;
            clients.send(Signal::Metrics, vec![late[0]]).await;
            sleep(seconds(6)).await;
            timeout(seconds(10), clients.send(Signal::Logs, lines))
                .await
                .expect("it wakes at once");
        });
    }
}

#[test]
fn small_databases_wake_together() {
    simulate(async {
        let (cluster, late) = with_history(MEMORY_BYTES / 100).await;
        let began = cluster.world.elapsed();
        cluster.clients.send(Signal::Metrics, late).await;
        assert!(
            cluster.world.elapsed() < began + seconds(8),
            "{:?}",
            cluster.world.elapsed() - began
        );
        cluster.audit(0).await;
    });
}

#[test]
fn a_resend_stores_again_a_part_whose_loss_was_accepted() {
    simulate(async {
        let (cluster, late) = with_history(MEMORY_BYTES * 3 / 10).await;
        let clients = &cluster.clients;
        let host = &cluster.world.hosts()[0];
        let earlier = cluster.world.store.find("segments/");
        clients.expect(Signal::Logs, &late);
        assert!(clients.try_send(host, Signal::Logs, &late).await.is_err());
        sleep(seconds(120)).await;
        let mut files = cluster.world.store.find("segments/").into_iter();
        let (path, _) = files.find(|file| !earlier.contains(file)).unwrap();
        cluster.world.store.tamper(&path, None);
        cluster.node(0).accept_loss(path.as_ref()).await.unwrap();
        while clients.try_send(host, Signal::Logs, &late).await.is_err() {}
        assert_eq!(cluster.audit(0).await, 59);
    });
}

#[test]
fn a_resend_stores_again_a_part_that_a_shorter_retention_deleted() {
    simulate(async {
        let (cluster, mut late) = with_history(MEMORY_BYTES * 3 / 10).await;
        let clients = &cluster.clients;
        let host = &cluster.world.hosts()[0];
        late[0].time = cluster.ago(DAY / 2);
        clients.expect(Signal::Logs, &late);
        let is_stored = async || {
            let time = TimeRange::inclusive(late[0].time, late[0].time);
            clients.query(host, selection(Signal::Logs, KeySet::all(), time)).await.unwrap() == 1
        };
        while !is_stored().await {
            assert!(clients.try_send(host, Signal::Logs, &late).await.is_err());
        }
        sleep(seconds(60)).await;
        cluster.node(0).configure(retention(DAY / 4, Some(cluster.ago(DAY / 4)))).await.unwrap();
        sleep(seconds(60)).await;
        clients.forget_expired();
        cluster.node(0).configure(retention(DAY, None)).await.unwrap();
        assert!(!is_stored().await);
        clients.expect(Signal::Logs, &late);
        while clients.try_send(host, Signal::Logs, &late).await.is_err() {}
        assert_eq!(cluster.audit(0).await, 59);
    });
}

#[test]
fn a_gateway_without_the_bucket_passes_on_late_records() {
    simulate(async {
        let (cluster, past) = Cluster::with_dormant_epoch(1).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let blind = cluster.other_than_coordinator();
        world.store.faults.lock().cut_off.extend([(blind.machine, true), (blind.machine, false)]);
        sleep(seconds(10)).await;
        let records = [past, world.now()].map(|time| clients.records(1, 64, time)).concat();
        clients.expect(Signal::Logs, &records);
        let send = || clients.try_send(&blind, Signal::Logs, &records);
        assert!(send().await.is_ok() || send().await.is_ok());
        assert_eq!(cluster.audit(world.coordinator().unwrap().machine).await, 2);
    });
}

#[test]
fn the_cure_of_a_lost_map_loads_no_database_that_is_at_rest() {
    simulate(async {
        let (cluster, late) = with_history(MEMORY_BYTES * 3 / 10).await;
        let store = &cluster.world.store;
        let (_, backup) = store.find("spare/").pop().expect("there is a backup");
        // The backup takes these for dormant. One is so again, and the other has a log.
        store.faults.lock().unwritable = Some("spare/");
        cluster.clients.send(Signal::Metrics, vec![late[3]]).await;
        sleep(seconds(120)).await;
        cluster.audit(0).await;
        cluster.clients.send(Signal::Logs, vec![late[4]]).await;
        store.tamper(&layout::map(), Some(backup));
        // It must still be the last backup when the node finds it, or it is rightly refused.
        cluster.node(0).refresh_map().await.unwrap();
        store.faults.lock().unwritable = None;
        for _ in 0..20 {
            sleep(seconds(1)).await;
            // Beside that one, the oldest and the live one.
            let held: u64 = cluster.node(0).counters().memory_bytes.iter().sum();
            assert!(held < MEMORY_BYTES, "{held}");
        }
        assert_eq!(cluster.total(|counters| counters.databases_owned), 3);
        assert_eq!((cluster.audit(0).await, cluster.problems().await), (52, String::new()));
        sleep(seconds(120)).await;
        send_within_memory(&cluster, &late[5..], Signal::Metrics).await;
    });
}
