//! A map that is lost, rolled back or stored anew, and its cure from the backup.

use std::sync::Arc;

use bytes::Bytes;
use object_store::{
    ObjectStore, ObjectStoreExt,
    memory::InMemory,
    path::Path,
    throttle::{ThrottleConfig, ThrottledStore},
};
use tokio::time::{sleep, timeout};
use treering_bucket::Bucket;
use treering_context::Config;
use treering_core::{DatabaseId, Signal, nanos};
use treering_database::{copy_cluster, fsck};
use treering_map::{Scaling, Secret, Settings, SettingsChange, layout};
use treering_node::Node;

use super::{
    chaos::hurried,
    cluster::{Cluster, DAY, SEEDS, seconds},
    simulate,
    store::Client,
    toy,
};

impl Cluster {
    fn last_backup(&self) -> Bytes {
        self.world.store.find("spare/").pop().expect("there is a backup").1
    }

    pub async fn lose_and_restore_map(&self) {
        let backup = self.last_backup();
        self.world.store.tamper(&layout::map(), None);
        sleep(seconds(3)).await;
        self.world.store.tamper(&layout::map(), Some(backup));
        self.world.store.faults.lock().unwritable = None;
        sleep(seconds(15)).await;
    }

    fn copy_from(&self, copy: Vec<(Path, Bytes)>) {
        let copied_at = chrono::DateTime::from_timestamp_millis(self.world.now().millis()).unwrap();
        for (path, bytes) in copy {
            self.world.store.tamper(&path, Some(bytes));
            self.world.store.objects.lock().get_mut(&path).unwrap().1.last_modified = copied_at;
        }
    }

    async fn send_ahead(&self, lead_seconds: u64) {
        let time = self.world.now().plus_nanos(nanos(seconds(lead_seconds)));
        self.clients.send(Signal::Logs, self.clients.records(10, 64, time)).await;
    }

    pub async fn assert_no_node_starts(&self) {
        let start = Node::start(Config::new("9"), self.world.env(&self.world.any_host())).await;
        let error = start.err().expect("the map is refused").to_string();
        assert!(error.contains("older than") && error.contains("spare/"), "{error}");
    }
}

#[test]
fn a_setting_survives_the_cure_from_the_moment_that_its_command_returns() {
    for seed in 0..SEEDS {
        simulate(async {
            let cluster = Cluster::start(seed, 2, hurried(30 * DAY)).await;
            cluster.keep_days(400).await;
            cluster.world.store.faults.lock().unwritable = Some("spare/");
            cluster.send_aged(100 * DAY).await;
            cluster.lose_and_restore_map().await;
            assert_eq!(cluster.audit(0).await, 10, "seed {seed}");
        });
    }
}

#[test]
fn a_retention_that_no_backup_has_admits_no_record_and_its_command_fails() {
    simulate(async {
        let cluster = Cluster::start(1, 2, hurried(30 * DAY)).await;
        cluster.world.store.faults.lock().unwritable = Some("spare/");
        let change = super::settings::retention(400 * DAY, None);
        assert!(cluster.node(0).configure(change).await.is_err());
        cluster.send_aged(100 * DAY).await;
        assert_eq!(cluster.audit(0).await, 0);
    });
}

#[test]
fn the_epoch_after_a_cure_starts_past_every_record() {
    for (max_future, lead) in [(600, 100), (600, 590), (200_000, 190_000)] {
        simulate(async {
            let cluster = Cluster::start(2, 2, Config::new("")).await;
            let settings =
                Settings { max_future: Some(seconds(max_future)), ..Settings::default() };
            let change = SettingsChange { settings, delete_before: None, given_on: None };
            cluster.node(0).configure(change).await.unwrap();
            if max_future == 600 {
                cluster.world.store.faults.lock().unwritable = Some("spare/");
            }
            cluster.send_ahead(lead).await;
            cluster.lose_and_restore_map().await;
            cluster.node(0).scale(Scaling::Fixed(3)).await.unwrap();
            assert_eq!(cluster.audit(0).await, 10, "{lead} s ahead");
        });
    }
}

#[test]
fn an_epoch_that_no_backup_has_gets_no_record_and_no_folder() {
    simulate(async {
        let cluster = Cluster::start(3, 2, hurried(DAY)).await;
        cluster.world.store.faults.lock().unwritable = Some("spare/");
        let _ = cluster.node(0).scale(Scaling::Fixed(3)).await;
        sleep(seconds(40)).await;
        let cure = async {
            sleep(seconds(10)).await;
            assert_eq!(cluster.objects_with("db/1-"), 0);
            cluster.lose_and_restore_map().await;
        };
        futures::join!(cluster.send_ahead(0), cure);
        assert_eq!(cluster.audit(0).await, 10);
    });
}

#[test]
fn a_map_from_before_a_waking_is_refused_and_the_backup_cures_it() {
    for seed in 0..SEEDS {
        simulate(async {
            let (cluster, past) = Cluster::with_dormant_epoch(seed).await;
            let world = &cluster.world;
            let clients = &cluster.clients;
            let older = world.store.map().unwrap().encode();
            clients.send(Signal::Logs, clients.records(10, 64, past)).await;
            world.hosts().iter().for_each(|host| host.kill());
            sleep(seconds(1)).await;
            world.store.tamper(&layout::map(), Some(older));
            let report = fsck(Client::new(world, None, false), &toy::engines(), &[], u64::MAX)
                .await
                .unwrap();
            assert!(report.problems.concat().contains("older than"), "{:?}", report.problems);
            cluster.assert_no_node_starts().await;

            world.store.tamper(&layout::map(), Some(cluster.last_backup()));
            world.boot(0);
            sleep(seconds(15)).await;
            assert_eq!(cluster.audit(0).await, 10);
        });
    }
}

#[test]
fn no_node_takes_a_backup_that_is_not_the_last() {
    simulate(async {
        let cluster = Cluster::start(4, 2, hurried(30 * DAY)).await;
        let store = &cluster.world.store;
        let earlier = cluster.last_backup();
        cluster.keep_days(400).await;
        cluster.send_aged(100 * DAY).await;
        store.tamper(&layout::map(), Some(earlier));
        sleep(seconds(60)).await;
        assert!(cluster.node(0).ready().is_err());
        cluster.assert_no_node_starts().await;
        cluster.lose_and_restore_map().await;
        assert_eq!(cluster.audit(0).await, 10);
    });
}

#[test]
fn a_map_that_is_stored_again_with_a_new_tag_stops_neither_its_coordinator_nor_an_election() {
    for loses_coordinator in [false, true] {
        simulate(async {
            let cluster = Cluster::start(5, 3, Config::new("")).await;
            let world = &cluster.world;
            let survivor = cluster.other_than_coordinator().machine;
            while world.elapsed() < world.store.traffic.lock().map_written_at + seconds(2) {
                sleep(seconds(1) / 10).await;
            }
            world.store.objects.lock().get_mut(&layout::map()).unwrap().1.e_tag =
                Some("kms".into());
            let before = world.store.map().unwrap();
            if loses_coordinator {
                world.coordinator().unwrap().kill();
            }
            sleep(seconds(5)).await;
            let after = world.store.map().unwrap();
            assert!(after.generation > before.generation);
            assert_eq!(after.coordinator != before.coordinator, loses_coordinator);
            cluster.send_ahead(0).await;
            assert_eq!(cluster.audit(survivor).await, 10);
        });
    }
}

#[test]
fn a_copy_that_is_put_back_over_a_later_run_is_taken_with_its_own_backup() {
    for is_killed in [true, false] {
        simulate(async {
            let cluster = Cluster::start(47, 1, Config::new("")).await;
            let world = &cluster.world;
            cluster.send_now(Signal::Logs, 4).await;
            if !is_killed {
                let node = cluster.node(0);
                world.any_host().run(async move { node.shutdown().await }).await;
            }
            cluster.kill(0).await;
            let copy = world.store.find("");
            for _ in 0..2 {
                world.boot(0);
                sleep(seconds(15)).await;
            }
            cluster.kill(0).await;
            let (later_backup, _) = world.store.find("spare/").pop().unwrap();
            cluster.copy_from(copy);
            assert_eq!(cluster.problems().await, "");
            world.boot(0);
            sleep(seconds(2)).await;
            assert!(world.store.find("spare/").pop().unwrap().0 < later_backup);
            assert_eq!(cluster.audit(0).await, 20);
        });
    }
}

#[test]
fn a_copys_map_and_backup_are_refused_without_the_rest_and_the_last_backup_cures_that() {
    for (restarts, keeps_longer) in [(true, true), (true, false), (false, true)] {
        simulate(async {
            let cluster = Cluster::start(47, 1, hurried(30 * DAY)).await;
            let world = &cluster.world;
            cluster.send_now(Signal::Logs, 2).await;
            let mut copy = world.store.find("");
            if restarts {
                world.boot(0);
                sleep(seconds(15)).await;
            }
            if keeps_longer {
                cluster.keep_days(400).await;
            }
            cluster.send_aged(if keeps_longer { 100 * DAY } else { DAY }).await;
            cluster.kill(0).await;
            world.store.tamper(&layout::map(), None);
            copy.retain(|(path, _)| !world.store.objects.lock().contains_key(path));
            cluster.copy_from(copy);
            assert!(cluster.problems().await.contains("older than"));
            cluster.assert_no_node_starts().await;

            world.store.tamper(&layout::map(), Some(cluster.last_backup()));
            world.boot(0);
            sleep(seconds(200)).await;
            assert_eq!((cluster.audit(0).await, cluster.problems().await), (20, String::new()));
        });
    }
}

#[test]
fn a_folder_of_deleted_objects_is_no_trace_of_a_database() {
    simulate(async {
        let world = super::world::World::new(48, Config::new(""), 20..200);
        let deleted = ["db/0-0/opened/once", "db/3-0/manifest"];
        world.store.faults.lock().delete_markers = deleted.map(Into::into).into();
        world.add_machines(1);
        sleep(seconds(12)).await;
        assert_eq!(world.violations(), Vec::<String>::new());
        let cluster = Cluster { clients: super::clients::Clients::new(&world), world };
        cluster.send_now(Signal::Logs, 1).await;
        assert_eq!((cluster.audit(0).await, cluster.problems().await), (5, String::new()));
    });
}

#[test]
fn the_horizon_leads_no_further_for_a_cure_that_comes_late() {
    for seed in 0..4 {
        simulate(async {
            let cluster = Cluster::start(seed, 2, Config::new("")).await;
            let world = &cluster.world;
            cluster.send_ahead(590).await;
            sleep(seconds(3)).await;
            let backup = cluster.last_backup();
            let lost = world.store.map().unwrap();
            world.store.tamper(&layout::map(), None);
            sleep(seconds(600)).await;
            Client::new(world, None, true).put(&layout::map(), backup.into()).await.unwrap();
            sleep(seconds(15)).await;
            let map = world.store.map().unwrap();
            let most = nanos(seconds(675));
            assert!(map.horizon > lost.horizon && map.generation > lost.generation);
            assert!(map.horizon <= world.now().plus_nanos(most), "seed {seed}");
            assert_eq!(cluster.audit(0).await, 10);
        });
    }
}

#[test]
fn a_clean_restart_after_a_cure_does_not_lift_the_horizon_again() {
    for seed in 0..4 {
        simulate(async {
            let cluster = Cluster::start(seed, 1, Config::new("")).await;
            let world = &cluster.world;
            cluster.send_ahead(0).await;
            cluster.lose_and_restore_map().await;
            sleep(seconds(700)).await;
            let node = cluster.node(0);
            world.hosts()[0].run(async move { node.shutdown().await }).await;
            world.boot(0);
            sleep(seconds(15)).await;
            let most = world.now().plus_nanos(nanos(seconds(135)));
            assert!(world.store.map().unwrap().horizon <= most, "seed {seed}");
            assert_eq!(cluster.audit(0).await, 10);
        });
    }
}

#[test]
fn fsck_names_each_backup_that_is_gone() {
    simulate(async {
        let cluster = Cluster::start(49, 1, Config::new("")).await;
        cluster.send_now(Signal::Logs, 1).await;
        sleep(seconds(10)).await;
        cluster.kill(0).await;
        for (name, said) in [("0-0/manifest-spare", "0-0/manifest-spare"), ("spare/", "backup map")]
        {
            let backups = cluster.take_away(name);
            let problems = cluster.problems().await;
            assert!(problems.contains(said) && problems.matches("db/").count() <= 1, "{problems}");
            cluster.put_back(backups);
            assert_eq!(cluster.problems().await, "");
        }
        cluster.take_away("spare");
        cluster.world.boot(0);
        sleep(seconds(15)).await;
        assert_eq!((cluster.audit(0).await, cluster.problems().await), (5, String::new()));
    });
}

#[test]
fn fsck_names_either_copy_of_a_base_that_is_lost() {
    simulate(async {
        let cluster = Cluster::start(50, 1, Config::new("")).await;
        let id = DatabaseId { epoch: 0, range: 0 };
        let store = &cluster.world.store;
        cluster.send_now(Signal::Logs, 1).await;
        cluster.kill(0).await;
        let mut manifest = cluster.manifest(id).await;
        let folder = layout::segments(id);
        let bucket = Bucket::data(Client::new(&cluster.world, None, true));
        manifest.tables[0].files.write_base(&bucket, &folder, "base").await.unwrap();
        store.tamper(&layout::manifest(id), Some(manifest.encode()));
        for (path, sound) in store.find("segments/base") {
            for damaged in [None, Some(sound.slice(1..))] {
                store.tamper(&path, damaged);
                let problems = cluster.problems().await;
                assert!(problems.starts_with(&format!("object {path}")), "{problems}");
                assert!(!problems.contains("copy db/"), "{problems}");
            }
            store.tamper(&path, Some(sound));
        }
        assert_eq!(
            (cluster.objects_with("segments/base"), cluster.problems().await),
            (2, String::new())
        );
    });
}

#[test]
fn a_copy_that_is_killed_after_any_write_leaves_no_map_or_a_sound_cluster() {
    simulate(async {
        let cluster = Cluster::start(1, 2, hurried(DAY)).await;
        let wait_put_per_call = seconds(2);
        let wait_delete_per_call = seconds(2);
        let slow = ThrottleConfig { wait_put_per_call, wait_delete_per_call, ..Default::default() };
        let mut earlier = InMemory::new();
        for _ in 0..2 {
            cluster.send_ahead(0).await;
            sleep(seconds(30)).await;
            for kill_after in 1.. {
                let to = Arc::new(earlier.fork());
                let stores: [Arc<dyn ObjectStore>; 2] = [
                    Client::new(&cluster.world, None, false),
                    Arc::new(ThrottledStore::new(to.clone() as Arc<dyn ObjectStore>, slow)),
                ];
                let others = treering_database::OtherObjects {
                    folders: &[],
                    linked: "rules",
                    is_same: PartialEq::eq,
                    checks: &[],
                    lost: Vec::new(),
                };
                let copy = copy_cluster(stores, others, Secret(Default::default()));
                let ended = timeout(seconds(kill_after), copy).await;
                if ended.is_ok() || to.head(&layout::map()).await.is_ok() {
                    let report = fsck(to.clone(), &toy::engines(), &[], u64::MAX).await.unwrap();
                    assert_eq!(report.problems, [""; 0], "killed after {kill_after} s");
                }
                if let Ok(copied) = ended {
                    assert!(copied.unwrap().new_files > 0);
                    earlier = to.fork();
                    break;
                }
            }
        }
    });
}
