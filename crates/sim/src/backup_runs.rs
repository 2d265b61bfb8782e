//! `treering backup`: a target is never worse after a run than before it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use object_store::path::Path;
use tokio::time::sleep;
use treering_bucket::Bucket;
use treering_context::Config;
use treering_core::{DatabaseId, Error, Result, Signal};
use treering_database::{Copied, OtherObjects, copy_cluster, fsck, manifest::Stored};
use treering_map::{Scaling, Secret, layout};

use super::{
    clients::Clients,
    cluster::{Cluster, seconds},
    simulate,
    store::Client,
    toy,
    world::World,
};

pub(super) type Objects = BTreeMap<Path, Bytes>;

fn prefix(objects: &Objects) -> Arc<World> {
    let world = World::new(7, Config::new(""), 20..200);
    objects.iter().for_each(|(path, bytes)| world.store.tamper(path, Some(bytes.clone())));
    world
}

pub(super) fn objects(world: &World) -> Objects {
    world.store.find("").into_iter().collect()
}

fn check_group(bytes: &[u8]) -> Result<()> {
    bytes.starts_with(b"group").then_some(()).ok_or(Error::Corrupt("it is no group".into()))
}

fn is_same(old: &[u8], new: &[u8]) -> bool {
    let [old, new] = [old, new].map(|text| text.split(|&byte| byte == b',').next());
    old == new
}

pub(super) async fn copy(from: &Arc<World>, to: &Arc<World>) -> Result<Copied> {
    let secret = Secret([to.pick(0..256) as u8; 32]);
    let checks = [("rules/groups", check_group as _)];
    let others = OtherObjects {
        folders: &["rules"],
        linked: "rules",
        is_same,
        checks: &checks,
        lost: Vec::new(),
    };
    copy_cluster([from, to].map(|store| Client::new(store, None, false) as _), others, secret).await
}

pub(super) async fn backup_of(from: &Arc<World>) -> Arc<World> {
    let to = prefix(&Objects::new());
    copy(from, &to).await.unwrap();
    to
}

pub(super) async fn sound_lines(world: &Arc<World>) -> u64 {
    let report =
        fsck(Client::new(world, None, false), &toy::engines(), &[], u64::MAX).await.unwrap();
    assert_eq!(report.problems, [""; 0]);
    report.records[Signal::Logs as usize]
}

/// A cluster that has flushed 20 lines.
pub(super) async fn source() -> Cluster {
    let config = Config { flush_interval: seconds(5), ..Config::new("") };
    let cluster = Cluster::start(1, 1, config).await;
    flush_lines(&cluster).await;
    cluster
}

pub(super) async fn flush_lines(cluster: &Cluster) {
    cluster.send_now(Signal::Logs, 4).await;
    sleep(seconds(15)).await;
}

fn flipped(bytes: &Bytes) -> Option<Bytes> {
    Some(bytes.iter().map(|byte| byte ^ 1).collect())
}

/// With each state that the target passes through.
async fn copy_in_steps(from: &Arc<World>, to: &Arc<World>) -> (Copied, Vec<Objects>) {
    let mut states = vec![objects(to)];
    let watch = async {
        loop {
            sleep(Duration::from_millis(1)).await;
            states.push(objects(to));
            states.dedup();
        }
    };
    let copied = tokio::select! {
        biased;
        never = watch => never,
        done = copy(from, to) => done.unwrap(),
    };
    (copied, states)
}

pub(super) fn store_groups(world: &World, edition: u64) {
    for at in 0..32 {
        let bytes = format!("group {edition}").into();
        world.store.tamper(&format!("rules/groups/{at:02}").into(), Some(bytes));
    }
}

pub(super) fn editions(world: &World) -> usize {
    BTreeSet::from_iter(world.store.find("rules/groups/").into_iter().map(|object| object.1)).len()
}

#[test]
fn a_backup_has_the_rules_of_one_moment_although_they_are_being_loaded() {
    simulate(async {
        let cluster = source().await;
        for tenths in 0..20 {
            let load = async {
                sleep(Duration::from_millis(100 * tenths)).await;
                store_groups(&cluster.world, tenths);
            };
            let (safe, ()) = tokio::join!(backup_of(&cluster.world), load);
            assert_eq!(editions(&safe), 1, "after {tenths} tenths of a second");
        }
    });
}

#[test]
fn loads_that_change_nothing_fail_no_backup() {
    simulate(async {
        let cluster = source().await;
        let load = async {
            for nonce in 0.. {
                let bytes = format!("group 1, {nonce}").into();
                cluster.world.store.tamper(&"rules/groups/01".into(), Some(bytes));
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            biased;
            () = load => unreachable!(),
            safe = backup_of(&cluster.world) => assert_eq!(editions(&safe), 1),
        }
    });
}

#[test]
fn and_restores_those_of_one_moment_wherever_its_run_stopped() {
    simulate(async {
        let cluster = source().await;
        store_groups(&cluster.world, 0);
        let safe = backup_of(&cluster.world).await;
        store_groups(&cluster.world, 1);
        let (_, states) = copy_in_steps(&cluster.world, &safe).await;
        store_groups(&cluster.world, 0);
        for stopped in states.iter().map(prefix) {
            assert_eq!(editions(&*backup_of(&stopped).await), 1);
            copy(&cluster.world, &stopped).await.unwrap();
            let restored = backup_of(&stopped).await.store.find("rules/");
            assert_eq!(restored, cluster.world.store.find("rules/"));
        }
    });
}

#[test]
fn a_run_that_stops_after_any_write_leaves_a_backup_that_restores_and_updates() {
    simulate(async {
        let cluster = source().await;
        let past = cluster.world.now();
        let safe = backup_of(&cluster.world).await;
        // The first run meets a new epoch, and the second a database that has been woken.
        for (before, after) in [(20, 40), (40, 45)] {
            if before == 20 {
                cluster.node(0).scale(Scaling::Fixed(2)).await.unwrap();
                sleep(seconds(1800)).await;
                flush_lines(&cluster).await;
            } else {
                cluster.clients.send(Signal::Logs, cluster.clients.records(5, 64, past)).await;
                sleep(seconds(10)).await;
            }
            let (copied, states) = copy_in_steps(&cluster.world, &safe).await;
            assert!(copied.new_files > 0 && states.len() > 6);
            for stopped in states.iter().map(prefix) {
                assert!(sound_lines(&stopped).await >= before);
                assert!(sound_lines(&backup_of(&stopped).await).await >= before);
                copy(&cluster.world, &stopped).await.unwrap();
                assert_eq!(sound_lines(&stopped).await, after);
            }
        }
    });
}

#[test]
fn a_run_deletes_what_the_cluster_has_dropped_and_nothing_of_others() {
    simulate(async {
        let cluster = source().await;
        let safe = backup_of(&cluster.world).await;
        let mut foreign = Vec::from(["notes", "db/notes", "rules/notes"].map(String::from));
        for path in objects(&safe).keys() {
            foreign
                .extend(["kept/", "db/2027-1/", "spare/"].map(|prefix| format!("{prefix}{path}")));
            foreign.push(format!("{path}.old"));
        }
        let dropped = ["db/0-0/segments/1-1-0", "policy/1-00000000000000ff-a"].map(String::from);
        for path in foreign.iter().chain(&dropped) {
            safe.store.tamper(&path.as_str().into(), Some("text".into()));
        }
        copy(&cluster.world, &safe).await.unwrap();
        let is_there = |path: &String| objects(&safe).contains_key(&path.as_str().into());
        assert_eq!(foreign.iter().find(|path| !is_there(path)), None);
        assert!(!dropped.iter().any(is_there));
    });
}

#[test]
fn a_damaged_source_fails_the_run_by_name_and_changes_nothing_of_the_backup() {
    simulate(async {
        let cluster = source().await;
        cluster.world.store.tamper(&"rules/groups/01".into(), Some("group".into()));
        let node = cluster.node(0);
        let edit = node.change_policy(|draft| {
            draft.policy.defaults.erased_by = 1;
            Ok(())
        });
        edit.await.unwrap();
        let older = objects(&cluster.world);
        let good = objects(&*backup_of(&cluster.world).await);
        flush_lines(&cluster).await;
        cluster.kill(0).await;
        let sound = objects(&cluster.world);
        let is_new = |path: &&Path| path.as_ref().contains("segm") && !good.contains_key(*path);
        let file = sound.keys().rfind(is_new).unwrap().as_ref();
        for name in ["rules/groups/01", "policy/", file, "db/0-0/manifest"] {
            for damage in [flipped, |_: &Bytes| None] {
                let damaged = prefix(&sound);
                let safe = prefix(&good);
                for (path, bytes) in damaged.store.find(name) {
                    if !path.as_ref().ends_with("-spare") {
                        damaged.store.tamper(&path, damage(&bytes));
                    }
                }
                let error = copy(&damaged, &safe).await.expect_err(name).to_string();
                assert!(error.contains(name), "{error}");
                let after = objects(&safe);
                assert!(good.iter().all(|(path, bytes)| after.get(path) == Some(bytes)), "{name}");
            }
        }
        // Either copy of the policy gives both.
        cluster.world.store.tamper(&cluster.world.store.find("policy/")[0].0, None);
        assert_eq!(sound_lines(&backup_of(&cluster.world).await).await, 40);
        let newer = backup_of(&cluster.world).await;
        assert!(copy(&prefix(&older), &newer).await.unwrap_err().to_string().contains("older"));
    });
}

#[test]
fn a_backup_with_a_damaged_file_restores_the_rest_and_is_mended_by_the_next_run() {
    simulate(async {
        let cluster = source().await;
        let safe = backup_of(&cluster.world).await;
        let (path, bytes) = safe.store.find("segments").remove(0);
        safe.store.tamper(&path, flipped(&bytes));

        let restored = prefix(&Objects::new());
        assert!(copy(&safe, &restored).await.unwrap_err().to_string().contains(path.as_ref()));
        restored.store.tamper(&path, Some(bytes));
        assert_eq!(sound_lines(&restored).await, 20);

        copy(&cluster.world, &safe).await.unwrap();
        assert_eq!(sound_lines(&safe).await, 20);
        safe.store.reads.lock().clear();
        assert_eq!(copy(&cluster.world, &safe).await.unwrap().new_files, 0);
        assert!(!safe.store.reads.lock().contains_key(&path));
    });
}

#[test]
fn a_copy_of_a_backup_is_updated_night_after_night() {
    simulate(async {
        let cluster = source().await;
        let safe = backup_of(&cluster.world).await;
        let far = backup_of(&safe).await;
        flush_lines(&cluster).await;
        copy(&cluster.world, &safe).await.unwrap();
        copy(&safe, &far).await.unwrap();
        assert_eq!(sound_lines(&far).await, 40);

        let world = prefix(&objects(&far));
        sleep(seconds(100)).await;
        world.add_machines(1);
        let restored = Cluster { clients: Clients::new(&world), world };
        restored.send_now(Signal::Logs, 1).await;
        sleep(seconds(400)).await;
        assert_eq!(sound_lines(&restored.world).await, 45);
    });
}

#[test]
fn a_manifest_from_a_backup_hides_no_record_of_the_live_logs() {
    // The second owner dies before the map has learned of its claim.
    for is_reported in [true, false] {
        simulate(async {
            let cluster = Cluster::start(41, 1, Config::new("")).await;
            cluster.send_now(Signal::Logs, 4).await;
            sleep(seconds(5)).await;
            let safe = backup_of(&cluster.world).await;
            cluster.kill(0).await;
            if !is_reported {
                let mut map = treering_map::Map::clone(&cluster.world.store.map().unwrap());
                map.epochs[0].woken_from.fill(0);
                cluster.world.store.tamper(&layout::map(), Some(map.encode()));
            }
            cluster.put_back(safe.store.find("manifest"));
            cluster.world.boot(0);
            sleep(seconds(15)).await;
            let manifest = layout::manifest(DatabaseId { epoch: 0, range: 0 });
            match is_reported {
                true => cluster.assert_queries_name(&manifest).await,
                false => assert_eq!(cluster.audit(0).await, 20),
            }
        });
    }
}

#[test]
fn a_restored_database_tells_rules_that_its_unflushed_records_are_gone() {
    simulate(async {
        let cluster = source().await;
        let restored = backup_of(&backup_of(&cluster.world).await).await;
        for (world, has_lost) in [(&cluster.world, false), (&restored, true)] {
            let bucket = Bucket::data(Client::new(world, None, false));
            let stored = Stored::load(&bucket, DatabaseId { epoch: 0, range: 0 }, 0).await.unwrap();
            for table in &stored.manifest.tables {
                assert_eq!(table.changes.last_loss().is_some(), has_lost);
            }
        }
    });
}
