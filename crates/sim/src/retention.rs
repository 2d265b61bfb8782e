//! Changes of retention, and what is written and read just after them.

use std::time::Duration;

use futures::future::join_all;
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};
use treering_context::Config;
use treering_core::{
    DatabaseId, KeySet, Query, Result, Signal, Sink, TimeRange, Timestamp, nanos, policy::Expiry,
};
use treering_engine::Databases;
use treering_map::{Roles, Scaling};
use treering_node::Draft;

use super::{
    changes::{since, survey},
    chaos::hurried,
    clients::selection,
    cluster::{Cluster, DAY, SEEDS, seconds},
    settings::retention,
    simulate, toy,
};

impl Cluster {
    async fn with_records_that_expired_in_a_stop() -> Self {
        let cluster = Self::start(6, 1, hurried(seconds(3600))).await;
        cluster.send_aged(seconds(3000)).await;
        cluster.world.any_host().kill();
        sleep(seconds(1200)).await;
        cluster.world.boot(0);
        sleep(seconds(30)).await;
        cluster
    }

    pub(super) async fn keep_days(&self, days: u32) {
        let is_shorter = days * DAY < self.world.store.map().unwrap().retention;
        let change = retention(days * DAY, is_shorter.then(|| self.ago(days * DAY)));
        let coordinator = self.world.coordinator().unwrap().machine;
        self.node(coordinator).configure(change).await.unwrap();
    }
}

#[test]
fn every_node_takes_and_shows_older_records_as_soon_as_a_raise_returns() {
    for seed in 0..SEEDS {
        simulate(async {
            let cluster = Cluster::start(seed, 3, Config::new("")).await;
            let hosts = cluster.world.hosts();
            let clients = &cluster.clients;
            cluster.keep_days(400).await;
            let write_and_read = async |host| {
                let records = clients.records(10, 64, cluster.ago(100 * DAY));
                clients.expect(Signal::Logs, &records);
                clients.try_send(host, Signal::Logs, &records).await.unwrap();
                let all = selection(Signal::Logs, KeySet::all(), TimeRange::ALL);
                join_all(hosts.iter().map(|host| clients.query(host, all.clone()))).await;
            };
            join_all(hosts.iter().map(write_and_read)).await;
            assert_eq!(cluster.audit(0).await, 30, "seed {seed}");
        });
    }
}

#[test]
fn what_is_sent_again_after_a_raise_is_no_repeat_of_what_was_deleted() {
    for is_deletion_slow in [false, true] {
        toy::SKIPS_REPEATS.set(true);
        simulate(async {
            let cluster = Cluster::start(1, 1, hurried(30 * DAY)).await;
            let clients = &cluster.clients;
            let faults = &cluster.world.store.faults;
            let records = clients.records(10, 64, cluster.ago(20 * DAY));
            clients.send(Signal::Logs, records.clone()).await;
            sleep(seconds(20)).await;
            faults.lock().unwritable = is_deletion_slow.then_some("manifest");
            cluster.keep_days(7).await;
            sleep(seconds(10)).await;
            cluster.keep_days(30).await;
            let throttling_ends = async {
                sleep(seconds(3)).await;
                faults.lock().unwritable = None;
            };
            futures::join!(clients.send(Signal::Logs, records), throttling_ends);
            sleep(seconds(30)).await;
            assert_eq!(cluster.audit(0).await, 10);
        });
    }
}

#[test]
fn an_owner_that_was_frozen_acknowledges_no_repeat_of_what_its_new_owner_deleted() {
    toy::SKIPS_REPEATS.set(true);
    simulate(async {
        let cluster = Cluster::start(5, 1, hurried(30 * DAY)).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let frozen = cluster.world.any_host();
        let records = clients.records(10, 64, cluster.ago(20 * DAY));
        clients.send(Signal::Logs, records.clone()).await;
        frozen.freeze();
        world.firewalled.lock().insert(0);
        world.boot(1);
        sleep(seconds(20)).await;
        cluster.keep_days(7).await;
        sleep(seconds(20)).await;
        clients.forget_expired();
        cluster.keep_days(30).await;
        world.store.faults.lock().cut_off.insert((0, true));
        frozen.resume();
        clients.expect(Signal::Logs, &records);
        assert!(clients.try_send(&frozen, Signal::Logs, &records).await.is_err());
        assert_eq!(cluster.audit(1).await, 0);
    });
}

#[test]
fn a_deletion_is_reported_as_a_change_by_an_owner_and_by_a_dormant_manifest() {
    for ends_epoch in [false, true] {
        simulate(async {
            let cluster = Cluster::start(2, 1, hurried(30 * DAY)).await;
            let host = cluster.world.any_host();
            let then = cluster.ago(20 * DAY);
            cluster.send_aged(20 * DAY).await;
            if ends_epoch {
                cluster.node(0).scale(Scaling::Fixed(1)).await.unwrap();
            }
            sleep(seconds(60)).await;
            let before = survey(&host).await.unwrap();
            cluster.keep_days(7).await;
            sleep(seconds(60)).await;
            cluster.clients.forget_expired();
            cluster.keep_days(30).await;
            assert_eq!(cluster.audit(0).await, 0);
            let after = survey(&host).await.unwrap();
            let &id = before.keys().next().unwrap();
            assert!(since(&before, &after, id).iter().any(|time| time.contains(then)));
        });
    }
}

#[test]
fn a_shorter_retention_deletes_older_records_from_files_that_also_hold_newer_ones() {
    for ends_epoch in [false, true] {
        simulate(async {
            let cluster = Cluster::start(3, 2, hurried(30 * DAY)).await;
            for age in [20 * DAY, 7 * DAY + seconds(600), 2 * DAY] {
                cluster.send_aged(age).await;
            }
            if ends_epoch {
                cluster.node(0).scale(Scaling::Fixed(1)).await.unwrap();
            }
            sleep(seconds(60)).await;
            cluster.keep_days(7).await;
            sleep(seconds(60)).await;
            cluster.clients.forget_expired();
            cluster.keep_days(30).await;
            assert_eq!(cluster.audit(0).await, 10);
        });
    }
}

#[test]
fn and_does_so_once_a_dormant_databases_files_can_be_read_again() {
    simulate(async {
        let cluster = Cluster::start(3, 1, hurried(30 * DAY)).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let records = [20 * DAY, 2 * DAY].map(|age| clients.records(10, 64, cluster.ago(age)));
        clients.send(Signal::Logs, records.concat()).await;
        cluster.node(0).scale(Scaling::Fixed(1)).await.unwrap();
        sleep(seconds(90)).await;
        *world.opening_reads.lock() = Some(Signal::Logs);
        world.store.faults.lock().unreadable = Some("/segments".into());
        world.boot(0);
        sleep(seconds(15)).await;
        cluster.keep_days(7).await;
        sleep(seconds(100)).await;
        world.store.faults.lock().unreadable = None;
        sleep(seconds(60)).await;
        clients.forget_expired();
        cluster.keep_days(30).await;
        assert_eq!(cluster.audit(0).await, 10);
    });
}

#[test]
fn a_compactor_rewrites_the_files_that_a_shorter_retention_cuts() {
    simulate(async {
        let cluster = Cluster::start(7, 1, hurried(30 * DAY)).await;
        let roles = Roles { writer: false, coordinator: false, ..Roles::ALL };
        cluster.world.boot_with(1, Config { roles, ..hurried(30 * DAY) });
        futures::join!(cluster.send_aged(20 * DAY), cluster.send_aged(2 * DAY));
        sleep(seconds(60)).await;
        let (trap, next_to_write) = oneshot::channel();
        cluster.world.store.faults.lock().trap = Some(("segments/", trap));
        cluster.keep_days(7).await;
        assert_eq!(timeout(seconds(60), next_to_write).await.unwrap().unwrap().machine, 1);
    });
}

#[test]
fn the_longest_retention_and_max_future_stop_no_node() {
    simulate(async {
        let cluster = Cluster::start(4, 1, hurried(DAY)).await;
        let mut change = retention(seconds(u64::MAX), None);
        change.settings.max_future = Some(seconds(u64::MAX));
        cluster.node(0).configure(change).await.unwrap();
        cluster.send_aged(1000 * DAY).await;
        cluster.world.boot(0);
        sleep(seconds(60)).await;
        assert_eq!(cluster.audit(0).await, 10);
    });
}

#[test]
fn what_expired_during_a_stop_is_hidden_within_seconds_of_the_start() {
    simulate(async {
        let cluster = Cluster::with_records_that_expired_in_a_stop().await;
        assert_eq!(cluster.audit(0).await, 0, "expired records are shown");
        for (age, refused) in [(3605, 5), (3595, 0)] {
            let records = cluster.clients.records(5, 64, cluster.ago(seconds(age)));
            let node = cluster.node(0);
            let batch = toy::ToyBatch::new(Signal::Logs, records);
            let write = cluster.world.any_host().run(async move { node.write(batch).await });
            assert_eq!(write.await.unwrap().unwrap().count(), refused);
        }
    });
}

async fn after_a_very_long_stop() -> Cluster {
    let cluster = Cluster::start(6, 1, hurried(DAY)).await;
    cluster.send_aged(seconds(60)).await;
    cluster.kill(0).await;
    sleep(2 * DAY).await;
    cluster.world.boot(0);
    sleep(seconds(30)).await;
    cluster
}

/// How many lines a query shows of the times from `start` on.
async fn lines_from(cluster: &Cluster, start: Timestamp) -> Result<usize> {
    let wanted = selection(Signal::Logs, KeySet::all(), TimeRange::new(start, Timestamp::MAX));
    let mut count = 0;
    for snapshot in cluster.node(0).snapshots(&Query::default(), wanted.clone()).await? {
        count += toy::read(&snapshot, &wanted).await?.len();
    }
    Ok(count)
}

async fn assert_names_the_command(cluster: &Cluster, start: Timestamp) {
    let error = lines_from(cluster, start).await.expect_err("expired records are shown");
    assert!(error.to_string().contains("--delete-older"), "{error}");
}

/// Such a stop looks like clocks that are all wrong, so only an operator can say that it was one.
#[test]
fn a_query_of_what_expired_during_a_very_long_stop_fails_until_a_command_confirms_the_stop() {
    simulate(async {
        let cluster = after_a_very_long_stop().await;
        cluster.send_aged(seconds(60)).await;
        assert_names_the_command(&cluster, Timestamp::MIN).await;
        assert_names_the_command(&cluster, cluster.ago(DAY + seconds(60))).await;
        assert_eq!(lines_from(&cluster, cluster.ago(DAY)).await, Ok(10));
        cluster.node(0).configure(retention(DAY, Some(cluster.ago(DAY)))).await.unwrap();
        assert_eq!(cluster.audit(0).await, 10);
    });
}

#[test]
fn a_query_of_what_a_tenants_retention_took_during_a_long_stop_fails_until_it_is_confirmed() {
    simulate(async {
        let cluster = Cluster::start(6, 1, hurried(30 * DAY)).await;
        let keep_a_day = |Draft { policy, .. }: Draft<'_>| {
            let subject = Default::default();
            let expiry =
                Expiry { signal: Signal::Logs, subject, period: DAY, until: Timestamp::MAX };
            policy.defaults.expiries = vec![expiry];
            Ok(())
        };
        cluster.node(0).change_policy(keep_a_day).await.unwrap();
        cluster.send_aged(seconds(60)).await;
        cluster.kill(0).await;
        sleep(2 * DAY).await;
        cluster.world.boot(0);
        sleep(seconds(30)).await;
        assert_names_the_command(&cluster, Timestamp::MIN).await;
        assert_eq!(lines_from(&cluster, cluster.ago(DAY)).await, Ok(0));
        cluster.node(0).configure(retention(30 * DAY, Some(cluster.ago(30 * DAY)))).await.unwrap();
        assert_eq!(lines_from(&cluster, Timestamp::MIN).await, Ok(0));
    });
}

#[test]
fn clocks_that_are_all_a_year_fast_delete_nothing_and_fail_the_queries_of_the_true_present() {
    simulate(async {
        let cluster = Cluster::start(9, 1, Config::new("")).await;
        for age in [DAY, 29 * DAY] {
            cluster.send_aged(age).await;
        }
        let restart_with_clocks_ahead = async |skew| {
            cluster.kill(0).await;
            cluster.world.store.faults.lock().clock_skew_nanos = nanos(skew);
            *cluster.world.boot(0).skew_nanos.lock() = nanos(skew);
            sleep(seconds(600)).await;
        };
        restart_with_clocks_ahead(365 * DAY).await;
        for start in [Timestamp::MIN, cluster.ago(2 * DAY)] {
            assert_names_the_command(&cluster, start).await;
        }
        restart_with_clocks_ahead(Duration::ZERO).await;
        assert_eq!(cluster.clients.audit(&cluster.world.any_host()).await, 20);
    });
}

#[test]
fn the_same_retention_with_consent_deletes_what_expired_during_a_stop() {
    simulate(async {
        let cluster = Cluster::with_records_that_expired_in_a_stop().await;
        let change = retention(seconds(3600), Some(cluster.ago(seconds(3600))));
        cluster.node(0).configure(change).await.unwrap();
        assert_eq!(cluster.audit(0).await, 0);
    });
}

#[test]
fn a_lost_file_holds_up_the_deletion_of_no_other_files_records() {
    simulate(async {
        let cluster = Cluster::start(8, 1, hurried(30 * DAY)).await;
        let clients = &cluster.clients;
        let store = &cluster.world.store;
        let mut lost = Vec::new();
        for signal in [Signal::Metrics, Signal::Logs] {
            lost = store.find("segments/");
            let ages = [20 * DAY, 2 * DAY];
            let records = ages.map(|age| clients.records(5, 64, cluster.ago(age))).concat();
            clients.send(signal, records).await;
            sleep(seconds(30)).await;
        }
        store.tamper(&lost[0].0, None);
        cluster.keep_days(7).await;
        sleep(seconds(60)).await;
        let mixed = async |signal| {
            let manifest = cluster.manifest(DatabaseId { epoch: 0, range: 0 }).await;
            let files = manifest.table(signal).files.list().iter();
            files.filter(|file| file.time.start < cluster.ago(7 * DAY)).count()
        };
        assert_eq!([mixed(Signal::Metrics).await, mixed(Signal::Logs).await], [1, 0]);
        cluster.put_back(lost);
        sleep(seconds(320)).await;
        assert_eq!(mixed(Signal::Metrics).await, 0);
    });
}
