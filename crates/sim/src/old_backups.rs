//! Backups of 0.5.0, whose manifests do not show that their logs were left out.

use std::sync::Arc;

use tokio::time::sleep;
use treering_bucket::Bucket;
use treering_context::Config;
use treering_core::{DatabaseId, Signal, TimeRange, Timestamp};
use treering_database::manifest::{Manifest, Position, Stored};
use treering_map::{
    Holding, Map, layout,
    version::{FINER_IDENTITY, RELEASE_0_5_0},
};

use super::{
    backup_runs::backup_of,
    cluster::{Cluster, seconds},
    damage::count,
    simulate,
    store::Client,
    world::World,
};

const DATABASE: DatabaseId = DatabaseId { epoch: 0, range: 0 };

/// Gives the map of a stopped cluster the versions of 0.5.0.
fn make_old(world: &World, edit: impl FnOnce(&mut Map)) {
    let mut map = Map::clone(&world.store.map().unwrap());
    map.versions = [(RELEASE_0_5_0, Timestamp::MIN)].into();
    edit(&mut map);
    world.store.tamper(&layout::map(), Some(map.encode()));
    world.store.find("spare/").iter().for_each(|(path, _)| world.store.tamper(path, None));
}

async fn manifest(world: &Arc<World>) -> Arc<Manifest> {
    let bucket = Bucket::data(Client::new(world, None, false));
    Stored::load(&bucket, DATABASE, 0).await.unwrap().manifest
}

/// The manifest as `treering backup` of 0.5.0 copies it.
async fn old_copy(world: &Arc<World>) -> Manifest {
    let mut copy = Manifest { logs: Vec::new(), ..Manifest::clone(&*manifest(world).await) };
    copy.tables.iter_mut().for_each(|table| table.replay_from = Position::after(copy.token));
    copy
}

fn put_manifests(world: &World, manifest: &Manifest) {
    for path in [layout::manifest(DATABASE), layout::backup_manifest(DATABASE)] {
        world.store.tamper(&path, Some(manifest.encode()));
    }
}

#[test]
fn a_node_that_starts_on_a_backup_of_0_5_0_tells_rules_that_unflushed_records_are_gone() {
    simulate(async {
        let cluster = Cluster::start(2, 1, Config::new("")).await;
        cluster.send_now(Signal::Logs, 4).await;
        let safe = backup_of(&cluster.world).await;
        let copy = old_copy(&cluster.world).await;
        put_manifests(&safe, &copy);
        make_old(&safe, |map| map.epochs[0].holdings[0] = Holding::Dormant(copy.dormant()));
        safe.add_machines(3);
        sleep(seconds(30)).await;
        let opened = manifest(&safe).await;
        assert!(opened.token > copy.token);
        assert!(opened.tables.iter().all(|table| table.changes.last_loss().is_some()));
        assert_eq!(safe.violations(), [""; 0]);
    });
}

async fn assert_refused_until_given_up(cluster: &Cluster) {
    let path = layout::manifest(DATABASE);
    cluster.assert_queries_name(&path).await;
    assert!(cluster.problems().await.contains(path.as_ref()));
    sleep(seconds(900)).await;
    assert_eq!(cluster.node(0).accept_loss(path.as_ref()).await.unwrap().len(), 1);
    sleep(seconds(30)).await;
    assert_eq!(cluster.problems().await, "");
}

/// A cluster with 20 unflushed lines, and the copy that a backup has of its manifest.
async fn backed_up_cluster() -> (Cluster, Manifest) {
    let cluster = Cluster::start(3, 1, Config::new("")).await;
    cluster.send_now(Signal::Logs, 4).await;
    sleep(seconds(5)).await;
    let copy = old_copy(&cluster.world).await;
    (cluster, copy)
}

#[test]
fn a_copy_is_refused_by_name_once_a_later_owner_has_opened_the_database() {
    simulate(async {
        let (cluster, copy) = backed_up_cluster().await;
        cluster.world.boot(0);
        sleep(seconds(15)).await;
        cluster.kill(0).await;
        put_manifests(&cluster.world, &copy);
        cluster.world.boot(0);
        sleep(seconds(15)).await;
        assert_refused_until_given_up(&cluster).await;
    });
}

#[test]
fn a_copy_that_is_put_back_before_the_upgrade_is_refused_at_cluster_versions_3_and_4() {
    for version in [RELEASE_0_5_0, FINER_IDENTITY] {
        simulate(async {
            let (cluster, copy) = backed_up_cluster().await;
            cluster.kill(0).await;
            put_manifests(&cluster.world, &copy);
            make_old(&cluster.world, |map| _ = map.versions.insert(version, Timestamp::MIN));
            cluster.world.boot(0);
            sleep(seconds(15)).await;
            assert_refused_until_given_up(&cluster).await;
        });
    }
}

fn vacate(map: &mut Map) {
    map.set_holding(DATABASE, Holding::Vacant);
}

#[test]
fn a_copy_is_refused_although_the_old_map_has_dropped_the_owner_that_logged_its_records() {
    simulate(async {
        let (cluster, copy) = backed_up_cluster().await;
        cluster.kill(0).await;
        put_manifests(&cluster.world, &copy);
        make_old(&cluster.world, vacate);
        cluster.world.boot(0);
        sleep(seconds(15)).await;
        assert_refused_until_given_up(&cluster).await;
    });
}

#[test]
fn a_copy_is_refused_if_it_replaces_manifests_that_were_missing_during_the_upgrade() {
    simulate(async {
        let (cluster, copy) = backed_up_cluster().await;
        cluster.kill(0).await;
        cluster.take_away("manifest");
        make_old(&cluster.world, |_| {});
        cluster.world.boot(0);
        sleep(seconds(900)).await;
        put_manifests(&cluster.world, &copy);
        sleep(seconds(160)).await;
        assert_refused_until_given_up(&cluster).await;
    });
}

#[test]
fn the_true_manifest_or_its_sound_backup_restores_every_record_that_a_copy_hid() {
    for is_backup_sound in [false, true] {
        simulate(async {
            let cluster = Cluster::start(4, 1, Config::new("")).await;
            cluster.send_now(Signal::Logs, 4).await;
            sleep(seconds(5)).await;
            cluster.kill(0).await;
            let sound = cluster.world.store.find("manifest");
            put_manifests(&cluster.world, &old_copy(&cluster.world).await);
            make_old(&cluster.world, |_| {});
            if is_backup_sound {
                cluster.put_back(sound[1..].to_vec());
            }
            cluster.world.boot(0);
            sleep(seconds(900)).await;
            if !is_backup_sound {
                cluster.put_back(sound);
                sleep(seconds(160)).await;
            }
            assert_eq!(cluster.audit(0).await, 20);
        });
    }
}

#[test]
fn a_database_opens_whose_owner_closed_it_and_died_before_the_map_knew() {
    simulate(async {
        let cluster = Cluster::start(5, 1, Config::new("")).await;
        cluster.send_now(Signal::Logs, 4).await;
        sleep(seconds(5)).await;
        let world = &cluster.world;
        let node = cluster.node(0);
        let holding = world.store.map().unwrap().holding(DATABASE).unwrap();
        world.store.faults.lock().deletes_singly = true;
        world.store.faults.lock().undeletable = Some("/log/".into());
        world.hosts()[0].run(async move { node.shutdown().await }).await;
        cluster.kill(0).await;
        assert_eq!(manifest(world).await.logs, []);
        make_old(world, |map| map.set_holding(DATABASE, holding));
        world.boot(0);
        sleep(seconds(15)).await;
        assert_eq!(cluster.audit(0).await, 20);
    });
}

/// The new owner has logged nothing. The `edit` stands for what that owner has committed.
fn put_back_a_copy_from_after_a_takeover(edit: fn(&mut Manifest)) {
    simulate(async {
        let cluster = Cluster::start(3, 1, Config::new("")).await;
        cluster.send_now(Signal::Logs, 4).await;
        cluster.world.store.faults.lock().unwritable = Some("segments");
        cluster.world.boot(0);
        sleep(seconds(15)).await;
        cluster.kill(0).await;
        cluster.world.store.faults.lock().unwritable = None;
        let sound = cluster.world.store.find("manifest");
        let mut copy = old_copy(&cluster.world).await;
        edit(&mut copy);
        put_manifests(&cluster.world, &copy);
        make_old(&cluster.world, |_| {});
        cluster.world.boot(0);
        sleep(seconds(15)).await;
        cluster.assert_queries_name(&layout::manifest(DATABASE)).await;
        sleep(seconds(900)).await;
        cluster.put_back(sound);
        sleep(seconds(160)).await;
        assert_eq!(count(&cluster, Signal::Logs).await, 20);
    });
}

/// Any commit stores the marks of the records that were replayed.
fn flush_another_signal(copy: &mut Manifest) {
    let changes = &mut copy.tables[Signal::Logs as usize].changes;
    changes.mark(copy.token.0, TimeRange::new(Timestamp(0), Timestamp(1)));
    changes.publish();
    copy.version += 1;
    copy.tables[Signal::Metrics as usize].version = copy.version;
}

#[test]
fn a_copy_is_refused_if_its_owner_had_only_inherited_its_records() {
    put_back_a_copy_from_after_a_takeover(|_| {});
}

#[test]
fn a_copy_is_refused_if_its_heir_had_flushed_another_signal() {
    put_back_a_copy_from_after_a_takeover(flush_another_signal);
}

fn compact_lines(copy: &mut Manifest) {
    flush_another_signal(copy);
    copy.tables[Signal::Logs as usize].version = copy.version;
}

#[test]
fn a_copy_is_refused_if_its_heir_had_compacted_the_files_of_the_inherited_signal() {
    put_back_a_copy_from_after_a_takeover(compact_lines);
}

/// An heir of so many requests closes its database, and the map does not get to know. Returns the folder of its log.
async fn close_as_heir(requests: usize) -> (Cluster, String) {
    let cluster = Cluster::start(5, 1, Config::new("")).await;
    cluster.send_now(Signal::Logs, requests).await;
    cluster.world.boot(0);
    sleep(seconds(15)).await;
    let node = cluster.node(0);
    let holding = cluster.world.store.map().unwrap().holding(DATABASE).unwrap();
    let log = format!("writer/{}", node.id());
    cluster.world.hosts()[0].run(async move { node.shutdown().await }).await;
    cluster.kill(0).await;
    assert_eq!(manifest(&cluster.world).await.logs, []);
    make_old(&cluster.world, |map| map.set_holding(DATABASE, holding));
    (cluster, log)
}

#[test]
fn a_database_opens_that_an_heir_closed_without_logging_a_record() {
    for requests in [0, 4] {
        simulate(async {
            let (cluster, _) = close_as_heir(requests).await;
            cluster.world.boot(0);
            sleep(seconds(15)).await;
            assert_eq!(count(&cluster, Signal::Logs).await, requests * 5);
        });
    }
}

/// Nothing then tells the manifest from a copy that hides the inherited records.
#[test]
fn a_closed_manifest_whose_release_is_lost_is_named_and_keeps_every_record() {
    for requests in [0, 4] {
        simulate(async {
            let (cluster, log) = close_as_heir(requests).await;
            cluster.take_away(&log);
            cluster.take_away("ends/");
            cluster.world.boot(0);
            sleep(seconds(15)).await;
            if requests > 0 {
                assert_refused_until_given_up(&cluster).await;
            }
            assert_eq!(count(&cluster, Signal::Logs).await, requests * 5);
        });
    }
}

/// As when all nodes are stopped one after the other. Its owner may delete its release once the map knows.
#[test]
fn a_database_opens_that_the_old_map_knows_to_be_closed_although_its_release_is_gone() {
    simulate(async {
        let (cluster, log) = close_as_heir(4).await;
        make_old(&cluster.world, vacate);
        cluster.take_away(&log);
        cluster.take_away("ends/");
        cluster.world.boot(0);
        sleep(seconds(15)).await;
        assert_eq!(count(&cluster, Signal::Logs).await, 20);
    });
}
