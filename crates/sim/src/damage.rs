//! Objects that are deleted, cut short or rolled back. New records must stay writable and readable.
//! Only queries that need the object may fail, naming it, until it is back or has been given up.

use bytes::Bytes;
use object_store::path::Path;
use tokio::time::sleep;
use treering_context::Config;
use treering_core::{DatabaseId, Error, KeySet, Query, Signal, Sink, TimeRange, Timestamp};
use treering_database::fsck;
use treering_engine::Databases;
use treering_map::{Scaling, layout};
use treering_node::Node;

use super::{
    chaos::hurried,
    clients::selection,
    cluster::{Cluster, DAY, SEEDS, seconds},
    simulate,
    store::Client,
    toy,
};

impl Cluster {
    /// Sends requests of five records, one after another.
    pub(super) async fn send_now(&self, signal: Signal, requests: usize) {
        for _ in 0..requests {
            self.clients.send(signal, self.clients.records(5, 64, self.world.now())).await;
        }
    }

    pub(super) async fn assert_queries_name(&self, path: &Path) {
        self.assert_queries_of(Signal::Logs, path).await;
    }

    pub(super) async fn assert_queries_of(&self, signal: Signal, path: &Path) {
        let all = selection(signal, KeySet::all(), TimeRange::ALL);
        let answer = self.clients.query_any_node(all).await;
        assert!(
            answer.as_ref().is_err_and(|why| why.to_string().contains(path.as_ref())),
            "{answer:?}"
        );
    }

    pub(super) fn assert_only_queries_failed(&self) {
        let violations = self.world.violations();
        assert!(violations.iter().all(|what| what.contains("a query failed")), "{violations:?}");
    }

    /// Writes five records of each signal with one attempt, and reads them back.
    pub(super) async fn assert_new_records_work(&self) {
        for signal in Signal::ALL {
            let since =
                selection(signal, KeySet::all(), TimeRange::new(self.world.now(), Timestamp::MAX));
            let records = self.clients.records(5, 64, self.world.now());
            self.clients.try_send(&self.world.any_host(), signal, &records).await.unwrap();
            self.clients.query_any_node(since).await.unwrap();
        }
    }

    pub(super) async fn problems(&self) -> String {
        let report =
            fsck(Client::new(&self.world, None, false), &toy::engines(), &[], u64::MAX).await;
        report.unwrap().problems.concat()
    }

    /// Restarts the only node over a damaged object.
    pub(super) async fn restart_with(&self, path: &Path, damaged: Option<Bytes>) {
        self.world.hosts()[0].kill();
        sleep(seconds(1)).await;
        self.world.store.tamper(path, damaged);
        assert!(self.problems().await.contains(path.as_ref()));
        self.world.boot(0);
        sleep(seconds(10)).await;
    }

    /// Lives with a damaged slot through an hour and another restart, and then puts it back.
    pub(super) async fn survives(
        &self,
        signal: Signal,
        (path, sound): (Path, Bytes),
        damaged: Option<Bytes>,
        records: usize,
    ) {
        self.restart_with(&path, damaged.clone()).await;
        self.assert_new_records_work().await;
        sleep(seconds(3600)).await;
        self.restart_with(&path, damaged).await;
        self.assert_new_records_work().await;
        self.assert_queries_of(signal, &path).await;

        self.world.store.tamper(&path, Some(sound));
        sleep(seconds(165)).await;
        assert_eq!(self.clients.audit(&self.world.hosts()[0]).await, records + 30);
        self.assert_only_queries_failed();
        assert_eq!(self.problems().await, "");
    }
}

#[test]
fn a_manifest_that_is_lost_damaged_or_rolled_back_is_restored_from_its_backup() {
    for case in 0..3 {
        simulate(async {
            let cluster =
                Cluster::start(20, 1, Config { flush_bytes: 200, ..Config::new("") }).await;
            let (path, older) = cluster.world.store.find("manifest").remove(0);
            for signal in Signal::ALL.into_iter().cycle().take(10) {
                cluster.send_now(signal, 4).await;
                sleep(seconds(20)).await;
            }
            cluster.send_now(Signal::Logs, 4).await;
            cluster
                .restart_with(&path, [None, Some("junk".into()), Some(older)][case].clone())
                .await;
            cluster.assert_new_records_work().await;
            assert_eq!((cluster.audit(0).await, cluster.problems().await), (235, String::new()));
        });
    }
}

#[test]
fn manifests_that_vanish_under_load_and_among_crashes_lose_nothing() {
    delete_manifests_among_crashes(false);
}

#[test]
fn nor_on_a_store_whose_if_match_creates_a_missing_object() {
    delete_manifests_among_crashes(true);
}

fn delete_manifests_among_crashes(matches_the_missing: bool) {
    for seed in 0..SEEDS {
        simulate(async {
            let cluster = Cluster::start(seed, 3, hurried(DAY)).await;
            let world = &cluster.world;
            world.store.faults.lock().matches_the_missing = matches_the_missing;
            let strike = async {
                for _ in 0..8 {
                    let host = world.any_host();
                    let range = world.pick(0..3) as u32;
                    let is_paused = world.chance(0.5).then(|| host.pause()).is_some();
                    world.store.tamper(&layout::manifest(DatabaseId { epoch: 0, range }), None);
                    sleep(world.millis(0..8000)).await;
                    if is_paused {
                        host.resume()
                    } else {
                        drop(world.boot(host.machine))
                    }
                    sleep(world.millis(0..8000)).await;
                }
            };
            cluster.longest_wait(strike).await;
            sleep(seconds(20)).await;
            cluster.audit(0).await;
        });
    }
}

#[test]
fn a_lost_slot_is_noticed_if_any_later_one_left_after_it_was_stored() {
    for (lost, signal) in [0, 1, 2, 31, 32, 33, 38].into_iter().zip(Signal::ALL.into_iter().cycle())
    {
        simulate(async {
            let cluster = Cluster::start(36, 1, Config::new("")).await;
            cluster.send_now(signal, 40).await;
            cluster
                .survives(signal, cluster.world.store.find("/log/").remove(lost), None, 200)
                .await;
        });
    }
}

#[test]
fn a_damaged_slot_fails_only_the_signals_and_times_that_it_held() {
    for damaged in [Bytes::new(), vec![7; 99].into(), vec![7; 9999].into()] {
        simulate(async {
            let cluster = Cluster::start(22, 1, Config::new("")).await;
            let world = &cluster.world;
            let clients = &cluster.clients;
            cluster.send_now(Signal::Logs, 1).await;
            let later = TimeRange::new(world.now(), Timestamp::MAX);
            cluster.send_now(Signal::Logs, 1).await;
            cluster.send_now(Signal::Traces, 1).await;
            let slot = world.store.find("/log/").remove(0);
            cluster.restart_with(&slot.0, Some(damaged.clone())).await;
            for (signal, time) in [(Signal::Traces, TimeRange::ALL), (Signal::Logs, later)] {
                clients.query_any_node(selection(signal, KeySet::all(), time)).await.unwrap();
            }
            cluster.survives(Signal::Logs, slot, Some(damaged), 15).await;
        });
    }
}

#[test]
fn an_emptied_slot_is_named_when_only_some_signals_are_replayed() {
    simulate(async {
        let cluster = Cluster::start(22, 1, Config { flush_bytes: 2000, ..Config::new("") }).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        cluster.send_now(Signal::Logs, 1).await;
        clients.send(Signal::Traces, clients.records(200, 64, world.now())).await;
        sleep(seconds(5)).await;
        let slot = world.store.find("/log/").remove(0);
        cluster.survives(Signal::Logs, slot, Some(Bytes::new()), 205).await;
    });
}

#[test]
fn a_lost_slot_costs_a_planned_handoff_nothing() {
    simulate(async {
        let cluster = Cluster::start(30, 2, Config::new("")).await;
        let world = &cluster.world;
        cluster.send_now(Signal::Metrics, 12).await;
        let leaver = world.hosts()[1].clone();
        let node = cluster.node(1);
        world.store.tamper(&world.store.find(&node.id().to_string()).remove(1).0, None);
        leaver.run(async move { node.shutdown().await }).await;
        assert_eq!((cluster.audit(0).await, cluster.total(|counters| counters.handoffs)), (60, 1));
    });
}

/// The records that a query of everything finds, whatever was acknowledged.
pub(super) async fn count(cluster: &Cluster, signal: Signal) -> usize {
    let node = cluster.node(0);
    let all = selection(signal, KeySet::all(), TimeRange::ALL);
    let mut records = 0;
    for snapshot in node.snapshots(&Query::default(), all.clone()).await.unwrap() {
        records += toy::read(&snapshot, &all).await.unwrap().len();
    }
    records
}

#[test]
fn accepting_the_loss_of_a_slot_gives_up_its_records_alone() {
    simulate(async {
        let cluster = Cluster::start(31, 1, Config::new("")).await;
        cluster.send_now(Signal::Logs, 4).await;
        let (path, _) = cluster.world.store.find("/log/").remove(1);
        cluster.restart_with(&path, None).await;
        let losses =
            cluster.node(0).accept_loss(&format!("s3://bucket/prefix/{path}")).await.unwrap();
        assert!(losses.len() == 1 && losses[0].starts_with("logs of database 0-0"), "{losses:?}");
        assert_eq!(
            (count(&cluster, Signal::Logs).await, cluster.problems().await),
            (15, String::new())
        );
        assert!(matches!(cluster.node(0).accept_loss(path.as_ref()).await, Err(Error::Invalid(_))));
    });
}

#[test]
fn compactions_go_on_without_a_lost_file_and_its_loss_can_be_accepted_even_when_dormant() {
    for damaged in [None, Some(Bytes::from(vec![7; 999]))] {
        simulate(async {
            let cluster = Cluster::start(32, 1, hurried(DAY)).await;
            let world = &cluster.world;
            cluster.send_now(Signal::Logs, 1).await;
            sleep(seconds(10)).await;
            let (path, _) = world.store.find("segments").remove(0);
            assert!(matches!(
                cluster.node(0).accept_loss(path.as_ref()).await,
                Err(Error::Invalid(_))
            ));
            cluster.restart_with(&path, damaged).await;
            for _ in 0..20 {
                cluster.assert_new_records_work().await;
                sleep(seconds(30)).await;
            }
            let counters = cluster.node(0).counters();
            assert!(
                counters.compaction_failures <= 3 && cluster.objects_with("segments") <= 8,
                "{counters:?}"
            );

            cluster.node(0).scale(Scaling::Fixed(1)).await.unwrap();
            sleep(seconds(90)).await;
            assert!(world.store.map().unwrap().placement(0, 0).holding.owner().is_none());
            cluster.assert_queries_name(&path).await;
            cluster.node(0).accept_loss(path.as_ref()).await.unwrap();
            assert_eq!(
                (count(&cluster, Signal::Logs).await, cluster.problems().await),
                (100, String::new())
            );
        });
    }
}

#[test]
fn no_compaction_merges_files_from_both_sides_of_a_lost_one() {
    simulate(async {
        let cluster = Cluster::start(33, 1, Config { quiet_after: DAY, ..hurried(DAY) }).await;
        let flush = async || {
            cluster.send_now(Signal::Logs, 1).await;
            sleep(seconds(6)).await;
        };
        flush().await;
        flush().await;
        let [(older, _), lost] = <[_; 2]>::try_from(cluster.world.store.find("segments")).unwrap();
        cluster.world.store.tamper(&lost.0, None);
        for _ in 0..20 {
            flush().await;
        }
        assert!(cluster.node(0).counters().compactions > 0);
        assert!(cluster.world.store.objects.lock().contains_key(&older));
        cluster.put_back(vec![lost]);
        assert_eq!(cluster.audit(0).await, 110);
    });
}

#[test]
fn a_table_that_cannot_load_closes_only_its_signal_and_loses_nothing() {
    for damaged in [None, Some(Bytes::from("junk")), Some(Bytes::new())] {
        simulate(async {
            let config = Config { flush_bytes: 2000, ..Config::new("") };
            let cluster = Cluster::start(37, 1, config).await;
            let world = &cluster.world;
            let clients = &cluster.clients;
            *world.opening_reads.lock() = Some(Signal::Logs);
            clients.send(Signal::Logs, clients.records(200, 64, world.now())).await;
            sleep(seconds(5)).await;
            // These are only in the log, which the other signals' flushes must not trim.
            cluster.send_now(Signal::Logs, 2).await;
            let (path, sound) = world.store.find("segments").remove(0);
            world.store.tamper(&path, damaged);

            for _ in 0..2 {
                let host = world.boot(0);
                sleep(seconds(10)).await;
                let spans = clients.records(200, 64, world.now());
                clients.try_send(&host, Signal::Traces, &spans).await.unwrap();
                sleep(seconds(20)).await;
                let all = selection(Signal::Traces, KeySet::all(), TimeRange::ALL);
                clients.query_any_node(all).await.unwrap();
                cluster.assert_queries_name(&path).await;
            }
            sleep(seconds(3600)).await;
            cluster.assert_queries_name(&path).await;
            assert_eq!(world.store.map().unwrap().epochs.len(), 2);

            world.store.tamper(&path, Some(sound));
            sleep(seconds(165)).await;
            assert_eq!(clients.audit(&world.hosts()[0]).await, 610);
            cluster.assert_only_queries_failed();
        });
    }
}

#[test]
fn writes_go_on_beside_a_database_without_either_manifest_once_its_epoch_has_been_ended() {
    simulate(async {
        let cluster = Cluster::start(38, 3, Config::new("")).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        cluster.send_now(Signal::Logs, 8).await;
        let copies = world.store.find("0-1/manifest");
        copies.iter().for_each(|(path, _)| world.store.tamper(path, Some("junk".into())));
        let path = &copies[0].0;
        (0..3).for_each(|machine| drop(world.boot(machine)));
        sleep(seconds(15)).await;

        // As Prometheus would, which sends nothing else until this is answered.
        let records = clients.records(60, 64, world.now());
        let began = world.elapsed();
        let refusals = loop {
            let batch = toy::ToyBatch::new(Signal::Logs, records.clone());
            if let Ok(refusals) = cluster.node(world.pick(0..3) as usize).write(batch).await {
                break refusals;
            }
            assert!(world.elapsed() < began + seconds(160));
            sleep(seconds(1)).await;
        };
        let map = world.store.map().unwrap();
        assert!(map.epochs.len() == 2 && map.epochs[1].start <= map.time);
        let is_lost = |row: &u32| map.epochs[0].range_of(records[*row as usize].key) == 1;
        assert_eq!(refusals.rows, Vec::from_iter((0..60).filter(is_lost)));
        let said = refusals.to_string();
        assert!(said.contains(" damaged: ") && said.contains(path.as_ref()), "{said}");

        let since = TimeRange::new(world.now(), Timestamp::MAX);
        let new = clients.records(60, 64, world.now());
        clients.try_send(&world.any_host(), Signal::Logs, &new).await.unwrap();
        clients.query_any_node(selection(Signal::Logs, KeySet::all(), since)).await.unwrap();
        cluster.assert_queries_name(path).await;
        cluster.assert_only_queries_failed();

        cluster.node(0).accept_loss(path.as_ref()).await.unwrap();
        sleep(seconds(15)).await;
        assert!(count(&cluster, Signal::Logs).await >= 60);
    });
}

#[test]
fn fsck_finds_a_sound_slot_whose_records_belong_to_another_database() {
    simulate(async {
        let cluster = Cluster::start(28, 2, Config::new("")).await;
        cluster.send_now(Signal::Logs, 8).await;
        assert_eq!(cluster.problems().await, "");
        cluster.world.hosts().iter().for_each(|host| host.kill());
        // A slot's footer names its place, so the boundary is moved instead of the records.
        let mut map = treering_map::Map::clone(&cluster.world.store.map().unwrap());
        map.epochs[0].firsts[1] = treering_core::Key(map.epochs[0].firsts[1].0 / 2 * 3);
        cluster.world.store.tamper(&layout::map(), Some(map.encode()));
        let found = cluster.problems().await;
        assert!(found.starts_with("logs in the log of database 0-1: a record"), "{found}");
    });
}

#[test]
fn fsck_finds_a_sound_slot_that_belongs_to_another_log() {
    simulate(async {
        let cluster = Cluster::start(28, 2, Config::new("")).await;
        cluster.send_now(Signal::Logs, 8).await;
        assert_eq!(cluster.problems().await, "");
        let slots = cluster.world.store.find("/log/");
        let last = &slots[slots.len() - 1].0;
        cluster.world.store.tamper(last, Some(slots[0].1.clone()));
        let found = cluster.problems().await;
        assert!(found.starts_with(&format!("object {last} is damaged")), "{found}");
    });
}

#[test]
fn waking_a_database_does_not_hide_that_its_manifest_and_backup_were_rolled_back() {
    simulate(async {
        let cluster = Cluster::start(23, 1, hurried(DAY)).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let began = cluster.world.now();
        let older = world.store.find("manifest");
        let path = older[0].0.clone();
        cluster.send_now(Signal::Logs, 4).await;
        cluster.node(0).scale(Scaling::Fixed(1)).await.unwrap();
        sleep(seconds(90)).await;
        older.into_iter().for_each(|(path, bytes)| world.store.tamper(&path, Some(bytes)));
        let late = clients.records(1, 64, began);
        assert!(clients.try_send(&world.any_host(), Signal::Logs, &late).await.is_err());
        sleep(seconds(60)).await;
        cluster.assert_queries_name(&path).await;
        assert_eq!(cluster.objects_with("db/0-0/segments"), 1);
    });
}

#[test]
fn a_lost_map_is_restored_from_its_backup() {
    simulate(async {
        let cluster = Cluster::start(25, 3, hurried(DAY)).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let began = cluster.world.now();
        cluster.send_now(Signal::Logs, 4).await;
        cluster.node(0).scale(Scaling::Fixed(2)).await.unwrap();
        sleep(seconds(90)).await;
        // Long after the backup was written, and into a database that has since gone dormant.
        clients.send(Signal::Logs, clients.records(5, 64, began)).await;
        cluster.send_now(Signal::Logs, 4).await;

        for (damage, records) in [(None, 50), (Some(Bytes::from("junk")), 55)] {
            world.store.tamper(&layout::map(), damage);
            sleep(seconds(20)).await;
            let error = Node::start(Config::new("9"), world.env(&world.any_host())).await.err();
            assert!(error.as_ref().is_some_and(|e| e.to_string().contains("spare/")), "{error:?}");
            let (_, backup) = world.store.find("spare/").pop().expect("there is a backup");
            world.store.tamper(&layout::map(), Some(backup));
            cluster.send_now(Signal::Logs, 1).await;
            sleep(seconds(10)).await;
            assert_eq!(cluster.audit(1).await, records);
        }
    });
}

#[test]
fn no_node_starts_on_a_map_that_lacks_an_epoch_of_the_bucket() {
    simulate(async {
        let cluster = Cluster::start(26, 1, hurried(DAY)).await;
        let world = &cluster.world;
        let older = world.store.map().unwrap().encode();
        cluster.node(0).scale(Scaling::Fixed(2)).await.unwrap();
        sleep(seconds(40)).await;
        cluster.send_now(Signal::Logs, 1).await;
        world.hosts()[0].kill();
        sleep(seconds(1)).await;
        world.store.tamper(&layout::map(), Some(older));
        let host = world.boot(0);
        sleep(seconds(10)).await;
        assert!(host.node().is_none());
        assert!(world.violations()[0].contains("older than the databases"));
    });
}

#[test]
fn an_object_of_a_newer_version_is_not_called_damaged() {
    simulate(async {
        let cluster = Cluster::start(27, 1, Config::new("")).await;
        let world = &cluster.world;
        cluster.send_now(Signal::Logs, 1).await;
        world.hosts()[0].kill();
        sleep(seconds(1)).await;
        for (path, sound) in world.store.find("manifest").into_iter().chain(world.store.find("map"))
        {
            if path.as_ref().contains("spare") {
                continue;
            }
            let mut magic: layout::Magic = *sound.first_chunk().unwrap();
            magic[6] += 1;
            world.store.tamper(&path, Some(layout::frame(&magic, b"a later layout")));
            let report =
                fsck(Client::new(world, None, false), &toy::engines(), &[], u64::MAX).await;
            let said =
                report.map_or_else(|error| error.to_string(), |found| found.problems.concat());
            let expected = format!(
                "object {path} (format version {}) was written by a newer version",
                magic[6]
            );
            assert!(said.contains(&expected) && !said.contains("damaged"), "{said}");
            world.store.tamper(&path, Some(sound));
        }
    });
}

/// Returns how many records are left, if five are resent between the loss of their file and its acceptance.
async fn resend_after_losing_the_flush(config: Config) -> usize {
    let cluster = Cluster::start(39, 1, config).await;
    let world = &cluster.world;
    let clients = &cluster.clients;
    let records = clients.records(5, 1, world.now());
    clients.send(Signal::Logs, records.clone()).await;
    sleep(seconds(6)).await;
    let (path, _) = cluster.take_away("segments/").remove(0);
    clients.send(Signal::Logs, records).await;
    cluster.node(0).accept_loss(path.as_ref()).await.unwrap();
    count(&cluster, Signal::Logs).await
}

#[test]
fn a_resend_is_stored_again_once_its_first_copy_has_been_flushed_for_its_age() {
    let config = Config { flush_interval: seconds(4), ..Config::new("") };
    assert_eq!(simulate(resend_after_losing_the_flush(config)), 5);
}

#[test]
fn so_it_is_after_a_flush_for_size() {
    let config = Config { flush_bytes: 10, ..Config::new("") };
    assert_eq!(simulate(resend_after_losing_the_flush(config)), 5, "the resend is gone");
}

#[test]
fn the_retry_of_a_command_that_failed_says_what_that_gave_up() {
    simulate(async {
        let cluster = Cluster::start(20, 1, Config::new("")).await;
        cluster.send_now(Signal::Logs, 4).await;
        sleep(seconds(450)).await;
        let (file, _) = cluster.take_away("segments").remove(0);
        cluster.world.store.faults.lock().unwritable = Some("manifest-spare");
        cluster.node(0).accept_loss(file.as_ref()).await.unwrap_err();
        cluster.world.store.faults.lock().unwritable = None;
        cluster.world.boot(0);
        sleep(seconds(15)).await;
        let said = format!("{:?}", cluster.node(0).accept_loss(file.as_ref()).await);
        assert!(said.contains("logs of database 0-0") && said.contains("exemplars"), "{said}");
    });
}
