//! A manifest and its backup that are both deleted or rolled back. Nothing may be answered or deleted
//! on the strength of that.

use bytes::Bytes;
use object_store::path::Path;
use tokio::time::sleep;
use treering_context::Config;
use treering_core::{DatabaseId, Error, KeySet, Signal, TimeRange, Timestamp};
use treering_map::{Roles, Scaling, layout};

use super::{
    chaos::hurried,
    clients::{Clients, selection},
    cluster::{Cluster, DAY, SEEDS, seconds},
    damage::count,
    simulate,
    world::World,
};

fn manifest() -> Path {
    layout::manifest(DatabaseId { epoch: 0, range: 0 })
}

impl Cluster {
    pub(super) fn take_away(&self, text: &str) -> Vec<(Path, Bytes)> {
        let objects = self.world.store.find(text);
        objects.iter().for_each(|(path, _)| self.world.store.tamper(path, None));
        objects
    }

    pub(super) fn put_back(&self, objects: Vec<(Path, Bytes)>) {
        objects.into_iter().for_each(|(path, bytes)| self.world.store.tamper(&path, Some(bytes)));
    }

    pub(super) async fn kill(&self, machine: usize) {
        self.world.hosts()[machine].kill();
        sleep(seconds(1)).await;
    }

    async fn assert_has_all_or_names_the_manifest(&self, records: usize) {
        sleep(seconds(15)).await;
        if !self.problems().await.contains(manifest().as_ref()) {
            return assert_eq!(self.audit(0).await, records);
        }
        let all = selection(Signal::Metrics, KeySet::all(), TimeRange::ALL);
        let error = self.clients.query(&self.world.hosts()[0], all).await.unwrap_err();
        assert!(error.to_string().contains(manifest().as_ref()), "{error}");
        self.assert_only_queries_failed();
    }

    /// The manifest is named only if the map knows of a later version.
    async fn assert_a_start_has_all_or_names_the_manifest(&self, machine: usize, records: u64) {
        let is_known = self.problems().await.contains(manifest().as_ref());
        self.world.boot(machine);
        sleep(seconds(15)).await;
        match is_known {
            true => self.assert_queries_of(Signal::Metrics, &manifest()).await,
            false => assert_eq!(self.audit(0).await as u64, records),
        }
    }
}

#[test]
fn no_log_is_deleted_while_both_are_missing() {
    for is_killed in [true, false] {
        simulate(async {
            let cluster = Cluster::start(40, 1, Config::new("")).await;
            cluster.send_now(Signal::Logs, 4).await;
            sleep(seconds(450)).await;
            cluster.send_now(Signal::Logs, 4).await;
            let copies = cluster.take_away("0-0/manifest");
            is_killed.then(|| cluster.world.boot(0));
            sleep(seconds(900)).await;
            cluster.assert_queries_name(&manifest()).await;
            cluster.put_back(copies);
            sleep(seconds(30)).await;
            assert_eq!(cluster.clients.audit(&cluster.world.hosts()[0]).await, 40);
            cluster.assert_only_queries_failed();
        });
    }
}

#[test]
fn a_database_without_files_is_not_taken_for_new() {
    // The first has been opened so lately that the map does not know it.
    for (lost, wait) in [("0-0/manifest", 0), ("db/0-0/", 5)] {
        simulate(async {
            let cluster = Cluster::start(41, 1, Config::new("")).await;
            cluster.send_now(Signal::Logs, 1).await;
            sleep(seconds(wait)).await;
            cluster.kill(0).await;
            if wait == 0 {
                let mut map = treering_map::Map::clone(&cluster.world.store.map().unwrap());
                map.epochs[0].woken_from.fill(0);
                cluster.world.store.tamper(&layout::map(), Some(map.encode()));
            }
            cluster.take_away(lost);
            assert!(cluster.problems().await.contains(manifest().as_ref()));
            cluster.world.boot(0);
            sleep(seconds(15)).await;
            cluster.assert_queries_name(&manifest()).await;
            cluster.assert_only_queries_failed();
        });
    }
}

#[test]
fn a_folder_that_is_lost_before_the_map_knows_of_it_is_made_again_from_the_log() {
    for seed in 0..SEEDS {
        simulate(async {
            let world = World::new(seed, Config::new(""), 20..200);
            world.add_machines(1);
            let cluster = Cluster { clients: Clients::new(&world), world };
            cluster.send_now(Signal::Logs, 1).await;
            cluster.kill(0).await;
            cluster.take_away("db/0-0/");
            let id = DatabaseId { epoch: 0, range: 0 };
            assert_eq!(cluster.world.store.map().unwrap().least_version(id), 0);
            cluster.assert_a_start_has_all_or_names_the_manifest(0, 5).await;
        });
    }
}

/// Whenever the node dies, an older copy either gives every record or is refused.
#[test]
fn an_older_copy_of_a_live_manifest_hides_nothing() {
    let mut refusals = 0;
    for requests in 1..40 {
        simulate(async {
            let cluster = Cluster::start(42, 1, hurried(DAY)).await;
            cluster.send_now(Signal::Logs, 4).await;
            let older = cluster.world.store.find("0-0/manifest");
            for _ in 0..requests {
                cluster.send_now(Signal::Logs, 1).await;
                sleep(cluster.world.millis(200..400)).await;
            }
            cluster.kill(0).await;
            cluster.put_back(older);
            let is_refused = cluster.problems().await.contains(manifest().as_ref());
            cluster.world.boot(0);
            sleep(seconds(15)).await;
            match is_refused {
                true => cluster.assert_queries_name(&manifest()).await,
                false => assert_eq!(cluster.audit(0).await, 20 + requests * 5),
            }
            cluster.assert_only_queries_failed();
            refusals += u32::from(is_refused);
        });
    }
    assert!(refusals > 0);
}

#[test]
fn a_copy_that_is_put_back_over_its_prefix_reuses_no_name() {
    simulate(async {
        let cluster = Cluster::start(46, 1, Config { flush_bytes: 50, ..Config::new("") }).await;
        cluster.kill(0).await;
        let copy = cluster.world.store.find("");
        let mut runs = Vec::new();
        for _ in 0..2 {
            cluster.put_back(copy.clone());
            cluster.take_away("spare/");
            cluster.world.boot(0);
            sleep(seconds(15)).await;
            cluster.send_now(Signal::Logs, 2).await;
            sleep(seconds(2)).await;
            cluster.kill(0).await;
            runs.push(cluster.world.store.find("segments"));
        }
        assert!(!runs[0].is_empty() && runs[0].iter().all(|file| runs[1].contains(file)));
    });
}

#[test]
fn accepting_the_loss_keeps_the_files_of_an_older_copy() {
    simulate(async {
        let cluster = Cluster::start(43, 1, Config::new("")).await;
        cluster.send_now(Signal::Logs, 4).await;
        sleep(seconds(450)).await;
        let older = cluster.world.store.find("0-0/manifest");
        cluster.send_now(Signal::Traces, 4).await;
        sleep(seconds(450)).await;
        cluster.kill(0).await;
        cluster.put_back(older);
        cluster.world.boot(0);
        sleep(seconds(15)).await;
        let losses = cluster.node(0).accept_loss(manifest().as_ref()).await.unwrap();
        assert!(losses[0].contains("had not been flushed by"), "{losses:?}");
        assert_eq!(
            [count(&cluster, Signal::Logs).await, count(&cluster, Signal::Traces).await],
            [20, 0]
        );
        assert_eq!(cluster.problems().await, "");
        let again = cluster.node(0).accept_loss(manifest().as_ref()).await;
        assert!(matches!(again, Err(Error::Invalid(_))), "{again:?}");
    });
}

#[test]
fn accepting_the_loss_under_a_running_owner_loses_nothing() {
    simulate(async {
        let cluster = Cluster::start(44, 1, Config::new("")).await;
        cluster.send_now(Signal::Logs, 4).await;
        cluster.take_away("0-0/manifest");
        cluster.node(0).accept_loss(manifest().as_ref()).await.unwrap();
        cluster.send_now(Signal::Logs, 4).await;
        sleep(seconds(400)).await;
        assert_eq!((cluster.audit(0).await, cluster.problems().await), (40, String::new()));
    });
}

#[test]
fn an_owner_that_slept_through_the_command_acknowledges_nothing_after_it() {
    simulate(async {
        let cluster = Cluster::start(45, 3, Config::new("")).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let sleeper = cluster.other_than_coordinator();
        let map = world.store.map().unwrap();
        let member = sleeper.node().unwrap().id();
        let database =
            map.databases().find(|database| database.holding.owner() == Some(member)).unwrap();
        let mut records = clients.records(1, 1, world.now());
        records[0].key = map.epochs[0].firsts[database.id.range as usize];
        clients.send(Signal::Logs, records.clone()).await;

        // It has taken a write, and its slot is on its way.
        world.store.faults.lock().slow.insert(sleeper.machine, (500..501, false));
        let node = sleeper.node().unwrap();
        let batch = super::toy::ToyBatch::new(Signal::Logs, records);
        let write = sleeper.run(async move { treering_core::Sink::write(&node, batch).await });
        sleep(world.millis(350..351)).await;
        sleeper.freeze();
        world.store.faults.lock().slow.clear();
        cluster.take_away(layout::manifest(database.id).as_ref());
        let other = world.coordinator().unwrap().node().unwrap();
        other.accept_loss(layout::manifest(database.id).as_ref()).await.unwrap();
        let log = world.store.find(&format!("writer/{member}"));
        assert!(log.iter().any(|(_, slot)| slot.starts_with(b"TRSEAL")));
        sleeper.resume();
        let is_acknowledged = write.await.unwrap().is_ok();
        sleep(seconds(20)).await;
        assert!(count(&cluster, Signal::Logs).await >= usize::from(is_acknowledged));
        assert_eq!(cluster.problems().await, "");
    });
}

#[test]
fn a_rollback_to_before_takeovers_that_no_map_recorded_loses_nothing() {
    for seed in 0..SEEDS {
        simulate(async {
            let cluster = Cluster::start(seed, 1, Config::new("")).await;
            cluster.send_now(Signal::Metrics, 4).await;
            cluster.kill(0).await;
            let older = cluster.world.store.find("0-0/manifest");
            let takeovers = 1 + seed % 2;
            for _ in 0..takeovers {
                cluster.world.boot(0);
                cluster.send_now(Signal::Metrics, 1).await;
                cluster.kill(0).await;
            }
            cluster.put_back(older);
            cluster.assert_a_start_has_all_or_names_the_manifest(0, 20 + 5 * takeovers).await;
        });
    }
}

#[test]
fn the_loss_of_a_folder_that_no_map_recorded_loses_nothing() {
    for seed in 0..SEEDS {
        simulate(async {
            let world = World::new(seed, Config::new(""), 20..200);
            world.add_machines(1);
            let cluster = Cluster { clients: Clients::new(&world), world };
            cluster.send_now(Signal::Metrics, 1).await;
            cluster.kill(0).await;
            cluster.take_away("db/");
            cluster.assert_a_start_has_all_or_names_the_manifest(0, 5).await;
        });
    }
}

/// The only writer dies at its first acknowledgment, and the coordinator lives on.
async fn with_unreported_claim(seed: u64) -> Cluster {
    let world = World::new(seed, Config::new(""), 5..20);
    let roles = Roles { writer: false, gateway: false, ..Roles::ALL };
    world.boot_with(0, Config { roles, ..Config::new("") });
    sleep(seconds(5)).await;
    let roles = Roles { coordinator: false, ..Roles::ALL };
    let writer = world.boot_with(1, Config { roles, ..Config::new("") });
    let cluster = Cluster { clients: Clients::new(&world), world };
    cluster.clients.avoided.lock().insert(0);
    cluster.send_now(Signal::Metrics, 1).await;
    writer.kill();
    cluster
}

#[test]
fn a_coordinator_that_outlives_an_unreported_claim_does_not_forget_it() {
    for seed in 0..SEEDS {
        simulate(async {
            let cluster = with_unreported_claim(seed).await;
            sleep(seconds(seed % 2 * 10)).await;
            cluster.take_away("db/");
            sleep(seconds(10)).await;
            cluster.assert_a_start_has_all_or_names_the_manifest(1, 5).await;
        });
    }
}

#[test]
fn a_new_owner_that_outruns_the_coordinator_finds_a_lost_claim_itself() {
    for seed in 0..SEEDS {
        simulate(async {
            let cluster = with_unreported_claim(seed).await;
            cluster.take_away("db/");
            cluster.world.boot(2);
            cluster.assert_has_all_or_names_the_manifest(5).await;
        });
    }
}

#[test]
fn so_does_one_that_had_loaded_the_manifest_before_its_rollback() {
    for seed in 0..30 {
        simulate(async {
            let cluster = with_unreported_claim(seed).await;
            let world = &cluster.world;
            sleep(seconds(20)).await;
            let older = world.store.find("0-0/manifest");
            let roles = Roles { coordinator: false, ..Roles::ALL };
            let writer = world.boot_with(1, Config { roles, ..Config::new("") });
            cluster.send_now(Signal::Metrics, 1).await;
            writer.kill();
            world.boot(2);
            sleep(seconds(seed) / 10).await;
            cluster.put_back(older);
            sleep(seconds(10)).await;
            let all = selection(Signal::Metrics, KeySet::all(), TimeRange::ALL);
            let _ = cluster.clients.query(&world.hosts()[0], all).await;
            cluster.assert_only_queries_failed();
        });
    }
}

#[test]
fn so_does_one_whose_election_could_not_read_the_logs() {
    for seed in 0..SEEDS {
        simulate(async {
            let world = World::new(seed, Config::new(""), 20..200);
            world.add_machines(1);
            let cluster = Cluster { clients: Clients::new(&world), world };
            cluster.send_now(Signal::Metrics, 1).await;
            cluster.kill(0).await;
            cluster.take_away("db/");
            cluster.world.store.faults.lock().unreadable = Some("/log/".into());
            cluster.world.boot(0);
            sleep(seconds(90)).await;
            cluster.world.store.faults.lock().unreadable = None;
            cluster.assert_has_all_or_names_the_manifest(5).await;
        });
    }
}

/// The node has never seen the lease in force, and the coordinator cannot find what that was used for.
#[test]
fn so_does_one_that_starts_after_the_failover() {
    for (seed, unreadable_for) in (0..SEEDS).zip([10, 90].into_iter().cycle()) {
        simulate(async {
            let cluster = with_unreported_claim(seed).await;
            cluster.take_away("db/");
            cluster.world.store.faults.lock().unreadable = Some("/log/".into());
            sleep(seconds(10)).await;
            cluster.world.boot(2);
            sleep(seconds(unreadable_for)).await;
            cluster.world.store.faults.lock().unreadable = None;
            cluster.assert_has_all_or_names_the_manifest(5).await;
            let is_open = cluster.problems().await.is_empty();
            assert_eq!(cluster.world.store.map().unwrap().ended.is_empty(), is_open);
        });
    }
}

/// The holder whose claim is lost is in the middle of more than the map lists.
#[test]
fn so_does_one_that_follows_dozens_of_holders_that_never_reported() {
    for seed in 0..4 {
        simulate(async {
            let world = World::new(seed, Config::new(""), 5..20);
            let roles = Roles { writer: false, gateway: false, ..Roles::ALL };
            world.boot_with(0, Config { roles, ..Config::new("") });
            let cluster = Cluster { clients: Clients::new(&world), world };
            let world = &cluster.world;
            cluster.clients.avoided.lock().insert(0);
            let roles = Roles { coordinator: false, ..Roles::ALL };
            let start_writer = || world.boot_with(1, Config { roles, ..Config::new("") });
            let come_and_go = async || {
                for _ in 0..12 {
                    start_writer();
                    sleep(seconds(5)).await;
                    cluster.kill(1).await;
                    sleep(seconds(10)).await;
                }
            };
            world.store.faults.lock().unwritable = Some("manifest");
            come_and_go().await;
            world.store.faults.lock().unwritable = None;
            let writer = start_writer();
            cluster.send_now(Signal::Metrics, 1).await;
            writer.kill();
            cluster.take_away("db/");
            world.store.faults.lock().unreadable = Some("/log/".into());
            sleep(seconds(10)).await;
            come_and_go().await;
            world.store.faults.lock().unreadable = None;
            assert!(world.store.map().unwrap().ended.values().all(|leases| leases.len() <= 16));
            start_writer();
            cluster.assert_has_all_or_names_the_manifest(5).await;
        });
    }
}

#[test]
fn a_log_whose_claim_is_lost_is_kept_until_a_new_owner_comes() {
    for seed in 0..SEEDS {
        simulate(async {
            let cluster = with_unreported_claim(seed).await;
            let world = &cluster.world;
            sleep(seconds(20)).await;
            let older = world.store.find("0-0/manifest");
            let roles = Roles { coordinator: false, ..Roles::ALL };
            let writer = world.boot_with(1, Config { roles, ..Config::new("") });
            cluster.send_now(Signal::Metrics, 1).await;
            writer.kill();
            cluster.put_back(older);
            world.store.faults.lock().unreadable = Some("/log/".into());
            sleep(seconds(90)).await;
            world.store.faults.lock().unreadable = None;
            sleep(seconds(600)).await;
            world.boot(2);
            cluster.assert_has_all_or_names_the_manifest(10).await;
        });
    }
}

#[test]
fn a_query_without_the_owner_does_not_trust_a_manifest_that_has_lost_its_claim() {
    for seed in 0..SEEDS {
        simulate(async {
            let cluster = with_unreported_claim(seed).await;
            let world = &cluster.world;
            let clients = &cluster.clients;
            let past = world.now();
            sleep(seconds(60)).await;
            let roles = Roles { coordinator: false, ..Roles::ALL };
            let older = world.store.find("0-0/manifest");
            let writer = world.boot_with(1, Config { roles, ..Config::new("") });
            let earlier = past.plus_nanos(-20_000_000_000);
            clients.send(Signal::Logs, clients.records(5, 1, earlier)).await;
            writer.kill();
            cluster.put_back(older);
            let time = TimeRange::new(Timestamp::MIN, past);
            let old = selection(Signal::Logs, KeySet::all(), time);
            let _ = tokio::time::timeout(seconds(20), clients.query(&world.hosts()[0], old)).await;
            cluster.assert_only_queries_failed();
        });
    }
}

/// One coordinator that does not write, and one writer, whose first records the map knows of.
async fn with_split_roles(seed: u64) -> (Cluster, Vec<(Path, Bytes)>) {
    let config = Config { max_future: None, ..hurried(DAY) };
    let world = World::new(seed, config.clone(), 5..20);
    world.boot_with(0, Config { roles: Roles { writer: false, ..Roles::ALL }, ..config.clone() });
    sleep(seconds(5)).await;
    world.boot_with(1, Config { roles: Roles { coordinator: false, ..Roles::ALL }, ..config });
    let cluster = Cluster { clients: Clients::new(&world), world };
    cluster.send_now(Signal::Metrics, 1).await;
    sleep(seconds(60)).await;
    let older = cluster.world.store.find("0-0/manifest");
    (cluster, older)
}

/// The coordinator reads the backup for a lease that was never used, and finds a later owner's claim.
#[test]
fn the_map_notes_no_version_for_a_lease_that_never_claimed() {
    for seed in 0..4 {
        simulate(async {
            let (cluster, _) = with_split_roles(seed).await;
            let world = &cluster.world;
            let faults = &world.store.faults;
            let roles = Roles { coordinator: false, ..Roles::ALL };
            let boot_writer = || world.boot_with(1, Config { roles, ..world.config.clone() });
            faults.lock().unwritable = Some("manifest");
            boot_writer();
            sleep(seconds(10)).await;
            faults.lock().cut_off.insert((0, false));
            cluster.kill(1).await;
            let (trap, claims) = tokio::sync::oneshot::channel();
            faults.lock().unwritable = None;
            faults.lock().trap = Some(("0-0/manifest", trap));
            boot_writer();
            claims.await.unwrap();
            // The later owner writes its backup, but cannot read the map, and so reports nothing.
            faults.lock().cut_off.insert((1, true));
            sleep(seconds(1)).await;
            faults.lock().cut_off.remove(&(0, false));
            sleep(seconds(15)).await;
            faults.lock().cut_off.clear();
            sleep(seconds(15)).await;
            assert_eq!(cluster.problems().await, "");
            assert_eq!(cluster.audit(0).await, 5);
        });
    }
}

#[test]
fn no_slot_is_trimmed_that_the_map_has_not_let_go_however_long_it_is_not_written() {
    for seed in 0..4 {
        simulate(async {
            let (cluster, older) = with_split_roles(seed).await;
            cluster.world.hosts()[0].kill();
            cluster.clients.avoided.lock().insert(0);
            for _ in 0..8 {
                let send = cluster.send_now(Signal::Metrics, 1);
                tokio::time::timeout(seconds(5), send)
                    .await
                    .expect("a stale map still takes writes");
                sleep(seconds(4)).await;
            }
            cluster.kill(1).await;
            cluster.put_back(older);
            cluster.world.boot(0);
            cluster.assert_has_all_or_names_the_manifest(45).await;
        });
    }
}

#[test]
fn nor_is_the_log_of_the_last_writer_to_stop_deleted() {
    for seed in 0..4 {
        simulate(async {
            let (cluster, older) = with_split_roles(seed).await;
            cluster.send_now(Signal::Metrics, 1).await;
            let writer = &cluster.world.hosts()[1];
            let node = cluster.node(1);
            let log = format!("writer/{}", node.id());
            writer.run(async move { node.shutdown().await }).await;
            writer.kill();
            sleep(seconds(400)).await;
            cluster.put_back(older);
            cluster.world.boot(1);
            sleep(seconds(30)).await;
            assert_eq!(cluster.audit(0).await, 10);
            sleep(seconds(400)).await;
            assert!(
                cluster.world.store.find(&log).iter().all(|object| object.1.starts_with(b"TRSEAL"))
            );
        });
    }
}

#[test]
fn a_manifest_that_cannot_be_read_holds_up_no_election() {
    simulate(async {
        let cluster = Cluster::start(47, 1, hurried(DAY)).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let past = cluster.world.now();
        cluster.node(0).scale(Scaling::Fixed(1)).await.unwrap();
        sleep(seconds(120)).await;
        world.store.faults.lock().unreadable = Some("db/0-0/".into());
        let late = clients.records(1, 64, past);
        assert!(clients.try_send(&world.hosts()[0], Signal::Logs, &late).await.is_err());
        cluster.kill(0).await;
        world.boot(0);
        let current = tokio::time::timeout(seconds(12), cluster.send_now(Signal::Logs, 1));
        current.await.expect("current records are taken");
    });
}

/// The nodes start on a map and a backup from before ten late records woke a database.
async fn with_forgotten_waking(seed: u64) -> (Cluster, Timestamp) {
    let (cluster, past) = Cluster::with_dormant_epoch(seed).await;
    let world = &cluster.world;
    let clients = &cluster.clients;
    let map = world.store.map().unwrap().encode();
    let backups = world.store.find("spare/");
    clients.send(Signal::Logs, clients.records(10, 64, past)).await;
    world.hosts().iter().for_each(|host| host.kill());
    sleep(seconds(1)).await;
    world.store.tamper(&layout::map(), Some(map));
    cluster.take_away("spare/");
    cluster.put_back(backups);
    (0..3).for_each(|machine| drop(world.boot(machine)));
    (cluster, past)
}

#[test]
fn a_rollback_of_the_map_and_its_backup_hides_no_woken_database() {
    for seed in 0..SEEDS {
        simulate(async {
            let (cluster, _) = with_forgotten_waking(seed).await;
            let clients = &cluster.clients;
            // Long enough for unlisted logs to be deleted, or not.
            sleep(seconds(if seed % 2 == 0 { 120 } else { 2 })).await;
            let all = selection(Signal::Logs, KeySet::all(), TimeRange::ALL);
            let _ = clients.query_any_node(all.clone()).await;
            sleep(seconds(60)).await;
            assert_eq!(clients.query_any_node(all).await, Ok(10), "seed {seed}");
            cluster.assert_only_queries_failed();
        });
    }
}

#[test]
fn nor_is_its_log_deleted_if_it_wakes_while_the_other_manifests_are_read() {
    for seed in 0..SEEDS {
        simulate(async {
            let (cluster, past) = with_forgotten_waking(seed).await;
            let world = &cluster.world;
            let clients = &cluster.clients;
            sleep(seconds(20)).await;
            world.store.faults.lock().unreadable = Some("db/1-0/manifest".into());
            world.store.faults.lock().unwritable = Some("segments");
            sleep(seconds(20)).await;
            let time = TimeRange::new(Timestamp::MIN, past.plus_nanos(1_000_000_000));
            let old = selection(Signal::Logs, KeySet::all(), time);
            assert_eq!(clients.query_any_node(old.clone()).await, Ok(10), "seed {seed}");
            sleep(seconds(10)).await;
            world.store.faults.lock().unreadable = None;
            sleep(seconds(20)).await;
            world.hosts().iter().for_each(|host| host.kill());
            sleep(seconds(1)).await;
            world.store.faults.lock().unwritable = None;
            (0..3).for_each(|machine| drop(world.boot(machine)));
            sleep(seconds(20)).await;
            assert_eq!(clients.query_any_node(old).await, Ok(10), "seed {seed}");
        });
    }
}

#[test]
fn giving_up_a_manifest_prints_the_records_whose_files_its_older_copy_no_longer_finds() {
    simulate(async {
        let cluster = Cluster::start(42, 1, hurried(DAY)).await;
        cluster.send_now(Signal::Logs, 4).await;
        while cluster.manifest(DatabaseId { epoch: 0, range: 0 }).await.files().count() == 0 {}
        let [older, files] =
            ["0-0/manifest", "segments"].map(|pattern| cluster.world.store.find(pattern));
        while cluster.objects_with(files[0].0.as_ref()) > 0 {
            cluster.send_now(Signal::Logs, 1).await;
        }
        cluster.kill(0).await;
        cluster.put_back(older);
        cluster.world.boot(0);
        sleep(seconds(15)).await;
        let said = cluster.node(0).accept_loss(manifest().as_ref()).await.unwrap().concat();
        assert!(
            said.contains("logs of database 0-0") && said.contains(files[0].0.as_ref()),
            "{said}"
        );
        cluster.put_back(files);
        sleep(seconds(160)).await;
        assert!(count(&cluster, Signal::Logs).await > 0);
        assert_eq!(cluster.problems().await, "");
    });
}
