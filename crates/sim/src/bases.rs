//! A long list of files whose base has lost both copies.

use object_store::path::Path;
use tokio::time::sleep;
use treering_bucket::Bucket;
use treering_context::Config;
use treering_core::{DatabaseId, Signal};
use treering_map::{Roles, layout};

use super::{
    cluster::{Cluster, seconds},
    damage::count,
    simulate,
    store::Client,
};

const ID: DatabaseId = DatabaseId { epoch: 0, range: 0 };

/// A killed node with 10 flushed and 5 unflushed records of each signal. Returns a copy of the base of its lines' files.
async fn with_a_base(is_in_backup: bool) -> (Cluster, Path) {
    let cluster = Cluster::start(50, 1, Config::new("")).await;
    for (requests, pause) in [(2, 900), (1, 0)] {
        for signal in Signal::ALL {
            cluster.send_now(signal, requests).await;
        }
        sleep(seconds(pause)).await;
    }
    cluster.kill(0).await;
    let mut manifest = cluster.manifest(ID).await;
    let folder = layout::segments(ID);
    let bucket = Bucket::data(Client::new(&cluster.world, None, true));
    let files = &mut manifest.tables[Signal::Logs as usize].files;
    assert!(!files.list().is_empty());
    files.write_base(&bucket, &folder, "base").await.unwrap();
    let backup = is_in_backup.then(|| layout::backup_manifest(ID));
    for path in backup.into_iter().chain([layout::manifest(ID)]) {
        cluster.world.store.tamper(&path, Some(manifest.encode()));
    }
    (cluster, folder.join("base-1"))
}

async fn boot(cluster: &Cluster) {
    cluster.world.boot(0);
    sleep(seconds(20)).await;
}

#[test]
fn a_base_that_is_given_up_takes_only_its_own_signal() {
    simulate(async {
        let (cluster, base) = with_a_base(true).await;
        cluster.take_away("segments/base");
        boot(&cluster).await;
        cluster.assert_queries_name(&base).await;
        let losses = cluster.node(0).accept_loss(base.as_ref()).await.unwrap();
        assert_eq!(
            losses,
            ["all logs of database 0-0 (with any exemplars, metric metadata and state of rules)"]
        );
        sleep(seconds(20)).await;
        for (signal, left) in Signal::ALL.into_iter().zip([15, 0, 15]) {
            assert_eq!(count(&cluster, signal).await, left);
        }
        cluster.assert_new_records_work().await;
        assert_eq!(cluster.problems().await, "");
    });
}

#[test]
fn each_of_two_lost_bases_is_named_and_given_up_on_its_own() {
    simulate(async {
        let (cluster, base) = with_a_base(true).await;
        let mut manifest = cluster.manifest(ID).await;
        let files = &mut manifest.tables[Signal::Traces as usize].files;
        files.write_base(&cluster.bucket(), &layout::segments(ID), "other").await.unwrap();
        for (path, _) in cluster.take_away("manifest") {
            cluster.world.store.tamper(&path, Some(manifest.encode()));
        }
        cluster.take_away("segments/base");
        let other = cluster.take_away("segments/other");
        let problems = cluster.problems().await;
        boot(&cluster).await;
        assert_eq!(cluster.node(0).accept_loss(base.as_ref()).await.unwrap().len(), 1);
        assert!(problems.contains("/base-") && problems.contains("/other-"), "{problems}");
        cluster.put_back(other);
        sleep(seconds(160)).await;
        assert_eq!(count(&cluster, Signal::Traces).await, 15);
        assert_eq!(cluster.problems().await, "");
    });
}

#[test]
fn nothing_is_given_up_while_the_backup_has_the_list() {
    simulate(async {
        let (cluster, base) = with_a_base(false).await;
        cluster.take_away("segments/base");
        boot(&cluster).await;
        let losses = cluster.node(0).accept_loss(base.as_ref()).await.unwrap();
        assert!(losses[0].starts_with("nothing"), "{losses:?}");
        sleep(seconds(60)).await;
        assert_eq!((cluster.audit(0).await, cluster.problems().await), (45, String::new()));
    });
}

#[test]
fn nor_while_an_owner_has_it_in_memory() {
    for damaged in [None, Some("junk")] {
        simulate(async {
            let (cluster, base) = with_a_base(true).await;
            boot(&cluster).await;
            for (path, _) in cluster.world.store.find("segments/base") {
                cluster.world.store.tamper(&path, damaged.map(Into::into));
            }
            let losses = cluster.node(0).accept_loss(base.as_ref()).await.unwrap();
            assert!(losses[0].starts_with("nothing"), "{losses:?}");
            cluster.kill(0).await;
            boot(&cluster).await;
            assert_eq!((cluster.audit(0).await, cluster.problems().await), (45, String::new()));
        });
    }
}

#[test]
fn nor_while_that_owner_is_slow_to_write_it() {
    for (lost, name) in [("segments/base", None), ("manifest", Some(layout::manifest(ID)))] {
        simulate(async {
            let (cluster, base) = with_a_base(true).await;
            let name = name.unwrap_or(base);
            boot(&cluster).await;
            let roles = Roles { writer: false, ..Roles::ALL };
            cluster.world.boot_with(1, Config { roles, ..Config::new("") });
            sleep(seconds(10)).await;
            cluster.take_away(lost);
            cluster.world.store.faults.lock().cut_off.insert((0, false));
            let heal = async {
                sleep(seconds(14)).await;
                cluster.world.store.faults.lock().cut_off.clear();
            };
            let node = cluster.node(1);
            let (outcome, ()) = tokio::join!(node.accept_loss(name.as_ref()), heal);
            let error = outcome.unwrap_err().to_string();
            assert!(error.contains("try again"), "{error}");
            sleep(seconds(60)).await;
            cluster.kill(0).await;
            boot(&cluster).await;
            assert_eq!((cluster.audit(0).await, cluster.problems().await), (45, String::new()));
        });
    }
}
