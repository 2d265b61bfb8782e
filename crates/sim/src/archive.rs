//! Old epochs that have left the map: what queries of them cost, late records, and lost objects.

use tokio::time::sleep;
use treering_context::Config;
use treering_core::{KeySet, Selection, Signal, TimeRange, Timestamp, nanos, wire};
use treering_database::{bootstrap, fsck};
use treering_map::{
    Scaling, layout,
    safeguard::{REMOVED, Safeguard},
};
use treering_node::{Draft, Node};

use super::{
    chaos::hurried,
    clients::{Clients, selection},
    cluster::{Cluster, DAY, seconds},
    erasure, simulate,
    store::Client,
    toy::{self, Record},
    world::World,
};

/// Three nodes, after two epochs a day of so many ranges and of four times as many.
async fn with_history(days: u32, ranges: u32, listed_dormant_databases: usize) -> Cluster {
    let config = Config { listed_dormant_databases, ..hurried(DAY * (days + 2)) };
    let world = World::new(1, config, 20..200);
    let epoch =
        |age| (days_ago(&world, f64::from(age) / 2.0), [ranges, 4 * ranges][age as usize % 2]);
    let history = Vec::from_iter((0..=2 * days).rev().map(epoch));
    bootstrap::init(Client::new(&world, None, true), &history, Default::default(), [0; 32])
        .await
        .unwrap();
    world.add_machines(3);
    sleep(seconds(40)).await;
    assert!(world.store.map().unwrap().epochs[1].is_archived());
    Cluster { clients: Clients::new(&world), world }
}

fn days_ago(world: &World, days: f64) -> Timestamp {
    world.now().plus_nanos(-nanos(DAY.mul_f64(days)))
}

fn all(signal: Signal) -> Selection {
    selection(signal, KeySet::all(), TimeRange::ALL)
}

impl Cluster {
    async fn send_late(&self, days: f64) -> Record {
        let records = self.clients.records(1, 64, days_ago(&self.world, days));
        self.clients.send(Signal::Metrics, records.clone()).await;
        records[0]
    }

    fn is_archived(&self, record: Record) -> bool {
        let map = self.world.store.map().unwrap();
        map.epochs[map.epoch_at(record.time).unwrap()].is_archived()
    }

    fn reads_in(&self, folder: &str) -> u64 {
        let reads = self.world.store.reads.lock();
        reads
            .iter()
            .filter(|(path, _)| path.as_ref().starts_with(folder))
            .map(|entry| entry.1)
            .sum()
    }

    async fn fsck_problems(&self) -> Vec<String> {
        let store = Client::new(&self.world, None, false);
        fsck(store, &toy::engines(), &[], u64::MAX).await.unwrap().problems
    }
}

#[test]
fn after_400_days_the_map_is_small_and_a_wide_query_opens_only_the_epochs_that_match() {
    simulate(async {
        let cluster = with_history(400, 48, Config::new("").listed_dormant_databases).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let sought = cluster.send_late(300.7).await;
        cluster.send_late(200.7).await;
        sleep(seconds(40)).await;
        assert!(cluster.is_archived(sought));
        let map_bytes = world.store.map().unwrap().encode().len();

        let host = world.boot(cluster.other_than_coordinator().machine);
        sleep(seconds(20)).await;
        let began = world.elapsed();
        let before = cluster.reads_in("db/");
        let wide = Selection { filter: wire::encode(&sought.number), ..all(Signal::Metrics) };
        assert_eq!(clients.query(&host, wide).await, Ok(1));
        let query_time = world.elapsed() - began;
        let reads = cluster.reads_in("db/") - before;
        let status = host.node().unwrap().status().await.unwrap();
        let status_time = world.elapsed() - began - query_time;
        println!(
            "a map of {map_bytes} bytes; {reads} reads in {query_time:?}; status {status_time:?}"
        );
        assert!(map_bytes < 20_000 && reads < 800 && query_time.max(status_time) < seconds(2));
        let totals = status.epochs.iter().filter_map(|epoch| epoch.archived.as_ref());
        assert_eq!(totals.map(|archived| archived.usage.records[0]).sum::<u64>(), 2);
        assert_eq!((cluster.audit(0).await, cluster.client_errors()), (2, 0));
    });
}

#[test]
fn a_late_record_shows_at_once_and_after_its_epoch_is_archived_again() {
    simulate(async {
        let cluster = with_history(20, 2, 0).await;
        for count in 1..=3 {
            let record = cluster.send_late(9.7).await;
            assert!(!cluster.is_archived(record));
            assert_eq!(cluster.audit(count - 1).await, count);
            sleep(seconds(40)).await;
            assert!(cluster.is_archived(record));
            assert_eq!(cluster.audit(count - 1).await, count);
        }
        sleep(seconds(70)).await;
        let map = cluster.world.store.map().unwrap();
        assert_eq!(cluster.objects_with("archive/"), 2 * map.volumes().len());
        assert_eq!(
            cluster.objects_with("summaries/"),
            map.epochs.len() - map.listed_epochs().count()
        );
        assert_eq!((cluster.client_errors(), cluster.fsck_problems().await), (0, Vec::new()));
    });
}

/// Returns how many records show after the cure of a map that was lost while one was on its way.
fn send_late_while_backups_fail() -> usize {
    simulate(async {
        let cluster = with_history(5, 2, 0).await;
        cluster.world.store.faults.lock().unwritable = Some("spare/");
        let restore = async {
            sleep(seconds(8)).await;
            cluster.lose_and_restore_map().await;
        };
        futures::join!(cluster.send_late(2.7), restore);
        // The cure has claimed no other archived database.
        assert_eq!(cluster.objects_with("db/1-"), 0);
        cluster.clients.audit(&cluster.world.hosts()[0]).await
    })
}

#[test]
fn none_is_acknowledged_while_the_backup_has_its_epoch_archived() {
    assert_eq!(send_late_while_backups_fail(), 1);
    REMOVED.set(Some(Safeguard::OwnerAwaitsBackup));
    assert_eq!(send_late_while_backups_fail(), 0);
}

#[test]
fn a_map_and_backup_from_before_a_late_record_do_not_hide_it() {
    simulate(async {
        let cluster = with_history(5, 2, 0).await;
        let world = &cluster.world;
        let store = &cluster.world.store;
        let copy = [store.find("map"), store.find("archive/")].concat();
        cluster.send_late(2.7).await;
        sleep(seconds(40)).await;
        world.hosts().iter().for_each(|host| host.kill());
        store.find("map").iter().for_each(|(path, _)| store.tamper(path, None));
        copy.into_iter().rev().for_each(|(path, bytes)| store.tamper(&path, Some(bytes)));
        world.boot(0);
        for _ in 0..8 {
            sleep(seconds(4)).await;
            assert_eq!(cluster.audit(0).await, 1);
        }
    });
}

#[test]
fn lost_filters_and_copies_of_volumes_change_no_answer_and_are_written_again() {
    simulate(async {
        let cluster = with_history(5, 2, 0).await;
        let world = &cluster.world;
        let store = &cluster.world.store;
        cluster.send_late(2.7).await;
        sleep(seconds(110)).await;
        let filters = store.find("summaries/");
        let volume = store.find("archive/").remove(0);
        filters.iter().chain([&volume]).for_each(|(path, _)| store.tamper(path, None));
        let missing = format!("object {} is missing: copy its twin there", volume.0);
        assert_eq!(cluster.fsck_problems().await, [missing]);
        (0..3).for_each(|machine| drop(world.boot(machine)));
        sleep(seconds(10)).await;
        assert_eq!(cluster.audit(0).await, 1);
        sleep(seconds(40)).await;
        assert!(cluster.objects_with("summaries/") >= filters.len());
        assert_eq!((cluster.audit(1).await, cluster.fsck_problems().await), (1, Vec::new()));
    });
}

#[test]
fn no_node_starts_without_a_volume_until_a_running_one_has_put_it_back() {
    simulate(async {
        let cluster = with_history(5, 2, 0).await;
        let world = &cluster.world;
        let store = &cluster.world.store;
        sleep(seconds(60)).await;
        store.faults.lock().unwritable = Some("archive/");
        store.find("archive/").iter().for_each(|(path, _)| store.tamper(path, None));
        let start = Node::start(Config::new("9"), world.env(&world.any_host())).await;
        let error = start.err().expect("the map is refused").to_string();
        assert!(error.contains(layout::archive().as_ref()) && error.contains("missing"), "{error}");
        store.faults.lock().unwritable = None;
        sleep(seconds(80)).await;
        (0..3).for_each(|machine| drop(world.boot(machine)));
        sleep(seconds(15)).await;
        cluster.audit(0).await;
    });
}

#[test]
fn volumes_and_filters_that_are_cut_short_are_named_and_written_again() {
    simulate(async {
        let cluster = with_history(5, 2, 0).await;
        for folder in ["archive/", "summaries/"] {
            let (path, bytes) = cluster.world.store.find(folder).pop().unwrap();
            cluster.world.store.faults.lock().unwritable = Some(folder);
            cluster.world.store.tamper(&path, Some(bytes.slice(..3)));
            assert!(cluster.problems().await.contains(path.as_ref()));
            cluster.world.store.faults.lock().unwritable = None;
            sleep(seconds(150)).await;
            assert_eq!(cluster.problems().await, "");
        }
    });
}

#[test]
fn a_dormant_manifest_that_still_lists_its_log_of_format_1_is_summarized() {
    simulate(async {
        let cluster = with_history(5, 2, 0).await;
        cluster.send_late(3.7).await;
        sleep(seconds(200)).await;
        let id = layout::parse_database(&cluster.world.store.find("segments")[0].0).unwrap();
        let mut manifest = cluster.manifest(id).await;
        let source = treering_wal::Source::Format1 { end: None };
        manifest.logs.push(treering_database::manifest::LogEntry { token: manifest.token, source });
        cluster.world.store.tamper(&layout::manifest(id), Some(manifest.encode()));
        let filters = cluster.take_away("summaries/").len();
        sleep(seconds(150)).await;
        assert_eq!(cluster.objects_with("summaries/"), filters);
    });
}

#[test]
fn a_rolled_back_map_is_named_although_its_volume_has_been_deleted() {
    simulate(async {
        let cluster = with_history(5, 2, 0).await;
        let older = cluster.world.store.map().unwrap().encode();
        cluster.send_late(3.7).await;
        sleep(seconds(200)).await;
        cluster.world.hosts().iter().for_each(|host| host.kill());
        sleep(seconds(1)).await;
        cluster.world.store.tamper(&layout::map(), Some(older));
        assert_eq!(cluster.problems().await, layout::outdated_map().to_string());
        cluster.assert_no_node_starts().await;
    });
}

#[test]
#[should_panic(expected = "is missing: restore it")]
fn known_issue_a_node_starts_although_a_volume_was_lost_while_none_ran() {
    simulate(async {
        let cluster = with_history(5, 2, 0).await;
        let world = &cluster.world;
        let store = &cluster.world.store;
        world.hosts().iter().for_each(|host| host.node().unwrap().context().stop.cancel());
        sleep(seconds(1)).await;
        store.find("archive/").iter().for_each(|(path, _)| store.tamper(path, None));
        Node::start(Config::new("9"), world.env(&world.any_host())).await.unwrap();
    });
}

#[test]
fn a_backup_has_the_volumes_with_which_its_source_can_be_repaired() {
    simulate(async {
        let cluster = with_history(5, 2, 0).await;
        let safe = super::backup_runs::backup_of(&cluster.world).await;
        let volumes = cluster.world.store.map().unwrap().volumes();
        assert!(!volumes.is_empty());
        for path in volumes.into_iter().flat_map(|volume| volume.paths()) {
            assert_eq!(safe.store.find(path.as_ref()), cluster.world.store.find(path.as_ref()));
        }
    });
}

#[test]
fn nor_on_a_map_and_backup_that_lack_the_newest_epoch() {
    simulate(async {
        let cluster = with_history(5, 2, 0).await;
        let world = &cluster.world;
        let store = &cluster.world.store;
        let copy = store.find("map");
        cluster.node(0).scale(Scaling::Fixed(5)).await.unwrap();
        sleep(seconds(10)).await;
        world.hosts().iter().for_each(|host| host.node().unwrap().context().stop.cancel());
        sleep(seconds(1)).await;
        store.find("map").iter().for_each(|(path, _)| store.tamper(path, None));
        copy.into_iter().for_each(|(path, bytes)| store.tamper(&path, Some(bytes)));
        // Either of two looks may end first.
        for _ in 0..10 {
            cluster.assert_no_node_starts().await;
        }
    });
}

#[test]
fn a_shorter_retention_deletes_from_the_archive() {
    simulate(async {
        let cluster = with_history(40, 2, 0).await;
        for days in [30.7, 10.0001, 3.7] {
            cluster.send_late(days).await;
        }
        sleep(seconds(40)).await;
        cluster.keep_days(10).await;
        sleep(seconds(150)).await;
        let map = cluster.world.store.map().unwrap();
        assert_eq!((cluster.audit(0).await, cluster.objects_with("/segments/")), (1, 1));
        assert_eq!((map.volumes().len(), cluster.objects_with("archive/")), (2, 4));
        assert_eq!(cluster.fsck_problems().await, Vec::<String>::new());
    });
}

#[test]
fn a_deletion_reaches_archived_epochs_and_leaves_one_note_for_each() {
    simulate(async {
        let cluster = with_history(5, 2, 0).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let sent = clients.records(60, 64, days_ago(world, 2.2));
        clients.send(Signal::Traces, sent.clone()).await;
        sleep(seconds(40)).await;
        assert!(cluster.is_archived(sent[0]));
        let delete = |draft: Draft<'_>| {
            erasure::delete(draft);
            Ok(())
        };
        cluster.node(0).change_policy(delete).await.unwrap();
        sleep(seconds(120)).await;
        let policy = &world.store.map().unwrap().policy;
        assert!(policy.is_done(1) && cluster.is_archived(sent[0]));
        assert_eq!(policy.purged.keys().filter(|id| id.epoch == 5).count(), 1);
        let deleted = sent.iter().filter(|record| record.key.0 <= u64::MAX / 2).count();
        assert_eq!(
            erasure::spans(cluster.node(1), false).await.unwrap().len(),
            sent.len() - deleted
        );
    });
}
