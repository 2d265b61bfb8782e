//! What is left of 0.5.0 during and after an upgrade: its nodes and its backups.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;
use treering_bucket::Bucket;
use treering_context::Config;
use treering_core::{
    DatabaseId, Error, MatchOp, Matcher, Result, Signal, Subject, Tenant, TimeRange, Timestamp,
    policy::{Deletion, Expiry, Terms},
};
use treering_database::manifest::{Manifest, Position, Stored};
use treering_map::{
    Holding, Map, Roles,
    heartbeat::Ballot,
    layout,
    message::{self, Request},
    version,
};
use treering_node::Draft;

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
    map.versions = [(3, Timestamp::MIN)].into();
    map.members.values_mut().for_each(|own| own.version = 3);
    edit(&mut map);
    world.store.tamper(&layout::map(), Some(map.encode()));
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

type Rule = fn(&mut Terms, Arc<Subject>);

fn delete(terms: &mut Terms, signal: Signal, subject: Arc<Subject>) {
    let id = format!("{subject:?}");
    terms.deletions.retain(|own| own.id != id);
    terms.deletions.push(Deletion {
        readers: None,
        id,
        version: 1,
        requested: Timestamp(0),
        signal: Some(signal),
        query: String::new(),
        subjects: vec![subject],
        compiled_bytes: 0,
        time: TimeRange::ALL,
    });
}

async fn store(cluster: &Cluster, (rule, subject): (Rule, Subject)) -> Result<()> {
    let edit = move |Draft { policy, .. }: Draft<'_>| {
        rule(policy.terms_mut(&Tenant::default()), subject.clone().into());
        Ok(())
    };
    cluster.node(0).change_policy(edit).await
}

#[test]
fn what_an_old_node_would_erase_otherwise_is_stored_only_once_none_can_return() {
    let delete_lines: Rule = |terms, subject| delete(terms, Signal::Logs, subject);
    let delete_series: Rule = |terms, subject| delete(terms, Signal::Metrics, subject);
    let drop_lines: Rule = |terms, subject| terms.dropped_lines.add(&subject, TimeRange::ALL);
    let expire_series: Rule = |terms, subject| {
        let (period, until) = (Duration::from_secs(3600), Timestamp::MAX);
        terms.expiries.push(Expiry { signal: Signal::Metrics, subject, period, until });
    };
    let other_than = |name| vec![Matcher::new(name, MatchOp::NotEqual, "x").unwrap()];
    let field = |name| Subject { fields: other_than(name), ..Subject::default() };
    let series = |matchers| Subject { matchers, ..Subject::default() };
    let alike = [
        (delete_lines, field("pod")),
        (drop_lines, field("pod")),
        (delete_series, series(vec![Matcher::equal("job", "x")])),
        (expire_series, Subject::default()),
    ];
    let misread = [
        (delete_lines, field("pod_extracted")),
        (drop_lines, field("pod_extracted")),
        (delete_series, series(other_than("job"))),
        (expire_series, series(other_than("job"))),
    ];
    simulate(async {
        let cluster = Cluster::start(1, 1, Config::new("")).await;
        cluster.kill(0).await;
        make_old(&cluster.world, |_| {});
        cluster.world.boot(0);
        sleep(seconds(12)).await;
        for edit in alike {
            store(&cluster, edit).await.unwrap();
        }
        for edit in misread.clone() {
            let outcome = store(&cluster, edit).await;
            assert!(matches!(outcome, Err(Error::Unavailable(own)) if own.contains("0.5.0")));
        }
        sleep(seconds(60)).await;
        assert_eq!(cluster.node(0).map().version(), version::LATEST);
        for edit in misread {
            store(&cluster, edit).await.unwrap();
        }
    });
}

/// It would raise the version in its last map, if all others said that they could run a higher one.
#[test]
fn a_coordinator_of_0_5_0_that_is_leaving_hears_of_no_higher_version() {
    for (leaving, said) in [(false, version::LATEST), (true, 3)] {
        simulate(async {
            let cluster = Cluster::start(1, 1, Config::new("")).await;
            let (world, roles) = (&cluster.world, Roles { coordinator: false, ..Roles::ALL });
            world.hosts()[0].kill();
            sleep(seconds(1)).await;
            make_old(world, |map| map.members.values_mut().for_each(|own| own.leaving = leaving));
            world.boot_with(1, Config { roles, ..Config::new("") });
            sleep(seconds(5)).await;
            let reply = cluster.node(1).handle(message::head(&Request::Canvass { rank: 0 })).await;
            let ballot = message::split::<Result<Ballot>>(reply).unwrap().0.unwrap();
            assert_eq!(ballot.heartbeat.member.version, said);
        });
    }
}

#[test]
fn a_node_that_starts_on_a_backup_of_0_5_0_tells_rules_that_unflushed_records_are_gone() {
    simulate(async {
        let cluster = Cluster::start(2, 1, Config::new("")).await;
        cluster.send_now(Signal::Logs, 4).await;
        let (safe, copy) = (backup_of(&cluster.world).await, old_copy(&cluster.world).await);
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

/// Loses both manifests, and puts back those of a backup that was made before so many restarts.
fn put_back_an_old_copy(restarts: usize) {
    simulate(async {
        let cluster = Cluster::start(3, 1, Config::new("")).await;
        cluster.send_now(Signal::Logs, 4).await;
        sleep(seconds(5)).await;
        let copy = old_copy(&cluster.world).await;
        for _ in 0..restarts {
            cluster.world.boot(0);
            sleep(seconds(15)).await;
        }
        cluster.kill(0).await;
        put_manifests(&cluster.world, &copy);
        if restarts == 0 {
            make_old(&cluster.world, |_| {});
        }
        cluster.world.boot(0);
        sleep(seconds(15)).await;
        let path = layout::manifest(DATABASE);
        cluster.assert_queries_name(&path).await;
        assert!(cluster.problems().await.contains(path.as_ref()));
        sleep(seconds(900)).await;
        assert_eq!(cluster.node(0).accept_loss(path.as_ref()).await.unwrap().len(), 1);
        sleep(seconds(30)).await;
        assert_eq!(cluster.problems().await, "");
    });
}

#[test]
fn a_manifest_from_a_backup_of_0_5_0_is_refused_by_name_after_an_upgrade() {
    put_back_an_old_copy(1);
}

#[test]
fn so_is_one_that_is_put_back_before_any_later_owner() {
    put_back_an_old_copy(0);
}

#[test]
fn the_true_manifest_then_restores_every_record_and_so_does_a_sound_backup_of_it() {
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
fn but_not_that_of_an_owner_that_closed_its_database_and_died_before_the_map_knew() {
    simulate(async {
        let cluster = Cluster::start(5, 1, Config::new("")).await;
        cluster.send_now(Signal::Logs, 4).await;
        sleep(seconds(5)).await;
        let (world, node) = (&cluster.world, cluster.node(0));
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

/// Its owner has logged nothing. The `edit` stands for what that owner has committed.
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
fn a_copy_is_refused_too_if_its_owner_had_only_inherited_its_records() {
    put_back_a_copy_from_after_a_takeover(|_| {});
}

#[test]
fn and_if_it_had_flushed_another_signal() {
    put_back_a_copy_from_after_a_takeover(flush_another_signal);
}

#[test]
#[should_panic = "Ok("]
fn known_issue_and_if_it_had_compacted_that_signals_files() {
    put_back_a_copy_from_after_a_takeover(|copy| {
        flush_another_signal(copy);
        copy.tables[Signal::Logs as usize].version = copy.version;
    });
}

#[test]
fn but_not_the_manifest_of_an_heir_that_closed_its_database_and_deleted_its_log() {
    for requests in [0, 4] {
        simulate(async {
            let cluster = Cluster::start(5, 1, Config::new("")).await;
            cluster.send_now(Signal::Logs, requests).await;
            cluster.world.boot(0);
            sleep(seconds(15)).await;
            let (world, node) = (&cluster.world, cluster.node(0));
            let holding = world.store.map().unwrap().holding(DATABASE).unwrap();
            let log = format!("writer/{}", node.id());
            world.hosts()[0].run(async move { node.shutdown().await }).await;
            cluster.kill(0).await;
            cluster.take_away(&log);
            cluster.take_away("ends/");
            assert_eq!(manifest(world).await.logs, []);
            make_old(world, |map| map.set_holding(DATABASE, holding));
            world.boot(0);
            sleep(seconds(15)).await;
            assert_eq!(count(&cluster, Signal::Logs).await, requests * 5);
        });
    }
}
