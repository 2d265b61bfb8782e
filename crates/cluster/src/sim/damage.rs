//! Objects that are deleted, cut short or rolled back. Each must give an error that names it,
//! destroy nothing more, and be cured by putting the object back.

use bytes::Bytes;
use object_store::path::Path;
use tokio::time::sleep;
use treering_core::{Error, KeySet, Signal, Sink, TimeRange, Timestamp};

use super::{
    chaos::hurried,
    clients::selection,
    cluster::{Cluster, DAY, seconds},
    simulate,
    store::Client,
    toy,
};
use crate::{Config, Node, Scaling, database::manifest::Stored, fsck, layout};

impl Cluster {
    /// Sends requests of five records, one after another.
    pub(super) async fn send_now(&self, signal: Signal, requests: usize) {
        for _ in 0..requests {
            self.clients.send(signal, self.clients.records(5, 64, self.world.now())).await;
        }
    }

    async fn assert_queries_name(&self, path: &Path) {
        let all = selection(Signal::Logs, KeySet::all(), TimeRange::ALL);
        let answer = self.clients.query_any_node(all).await;
        let is_named = matches!(&answer, Err(Error::Corrupt(why)) if why.contains(path.as_ref()));
        assert!(is_named, "{answer:?}");
    }

    fn assert_only_queries_failed(&self) {
        let violations = self.world.violations();
        assert!(violations.iter().all(|what| what.contains("a query failed")), "{violations:?}");
    }

    /// Restarts the only node over a damaged object, leaves it so, and then puts the object back.
    async fn survives(&self, (path, sound): (Path, Bytes), damaged: Option<Bytes>, records: usize) {
        self.world.hosts()[0].kill();
        sleep(seconds(1)).await;
        self.world.store.tamper(&path, damaged);
        self.world.boot(0);
        sleep(seconds(3600)).await;
        self.assert_queries_name(&path).await;
        let report = fsck(Client::new(&self.world, None, false), &toy::engines()).await.unwrap();
        assert!(report.problems.iter().any(|why| why.contains(path.as_ref())), "{report:?}");

        self.world.store.tamper(&path, Some(sound));
        // A damaged database is tried again every 10 s.
        sleep(seconds(15)).await;
        assert_eq!(self.clients.audit(&self.world.hosts()[0]).await, records);
    }
}

#[test]
fn a_lost_manifest_is_not_taken_for_a_new_database() {
    simulate(async {
        let cluster = Cluster::start(20, 1, hurried(DAY)).await;
        cluster.send_now(Signal::Logs, 4).await;
        sleep(seconds(20)).await;
        cluster.survives(cluster.world.store.find("manifest").remove(0), None, 20).await;
    });
}

#[test]
fn a_manifest_from_before_a_takeover_does_not_hide_the_later_log() {
    simulate(async {
        let cluster = Cluster::start(29, 1, Config::new("")).await;
        let world = &cluster.world;
        cluster.send_now(Signal::Logs, 2).await;
        let (_, older) = world.store.find("manifest").remove(0);
        world.hosts()[0].kill();
        world.boot(0);
        sleep(seconds(15)).await;
        cluster.send_now(Signal::Logs, 2).await;
        cluster.survives(world.store.find("manifest").remove(0), Some(older), 20).await;
    });
}

#[test]
fn a_lost_slot_is_not_taken_for_the_end_of_its_log() {
    simulate(async {
        let cluster = Cluster::start(21, 1, Config::new("")).await;
        cluster.send_now(Signal::Logs, 12).await;
        cluster.survives(cluster.world.store.find("/log/").remove(2), None, 60).await;
    });
}

#[test]
fn a_lost_slot_is_noticed_if_any_later_one_left_after_it_was_stored() {
    for lost in 0..3 {
        simulate(async {
            let cluster = Cluster::start(36, 1, Config::new("")).await;
            cluster.send_now(Signal::Logs, 4).await;
            cluster.survives(cluster.world.store.find("/log/").remove(lost), None, 20).await;
        });
    }
}

#[test]
fn a_table_that_cannot_load_closes_only_its_signal_and_loses_nothing() {
    for damaged in [None, Some(Bytes::from("junk")), Some(Bytes::new())] {
        simulate(async {
            let config = Config { flush_bytes: 2000, ..Config::new("") };
            let cluster = Cluster::start(37, 1, config).await;
            let (world, clients) = (&cluster.world, &cluster.clients);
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
            sleep(seconds(180)).await;
            assert_eq!(clients.audit(&world.hosts()[0]).await, 610);
            cluster.assert_only_queries_failed();
        });
    }
}

#[test]
fn writes_go_on_beside_a_damaged_database_once_its_epoch_has_been_ended() {
    simulate(async {
        let cluster = Cluster::start(38, 3, Config::new("")).await;
        let (world, clients) = (&cluster.world, &cluster.clients);
        cluster.send_now(Signal::Logs, 8).await;
        let (path, _) = world.store.find("0-1/log/").remove(0);
        world.store.tamper(&path, Some("junk".into()));
        (0..3).for_each(|machine| drop(world.boot(machine)));
        sleep(seconds(15)).await;

        // As Prometheus would, which sends nothing else until this is answered.
        let (records, began) = (clients.records(60, 64, world.now()), world.elapsed());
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
        cluster.assert_queries_name(&path).await;
        cluster.assert_only_queries_failed();
    });
}

#[test]
fn fsck_finds_a_sound_slot_whose_records_belong_to_another_database() {
    simulate(async {
        let cluster = Cluster::start(28, 2, Config::new("")).await;
        let (world, engines) = (&cluster.world, toy::engines());
        cluster.send_now(Signal::Logs, 8).await;
        let problems =
            async || fsck(Client::new(world, None, false), &engines).await.unwrap().problems;
        assert_eq!(problems().await, [""; 0]);
        let (foreign, own) = (world.store.find("0-0/log/").remove(0), world.store.find("0-1/log/"));
        world.store.tamper(&own[0].0, Some(foreign.1));
        let found = problems().await;
        assert!(
            found.concat().starts_with("logs in the log of database 0-1: a record"),
            "{found:?}"
        );
    });
}

#[test]
fn an_emptied_slot_is_named_when_only_some_signals_are_replayed() {
    simulate(async {
        let cluster = Cluster::start(22, 1, Config { flush_bytes: 2000, ..Config::new("") }).await;
        let (world, clients) = (&cluster.world, &cluster.clients);
        cluster.send_now(Signal::Logs, 1).await;
        clients.send(Signal::Traces, clients.records(200, 64, world.now())).await;
        sleep(seconds(5)).await;
        cluster.survives(world.store.find("/log/").remove(0), Some(Bytes::new()), 205).await;
    });
}

#[test]
fn waking_a_database_does_not_hide_that_its_manifest_was_rolled_back() {
    simulate(async {
        let cluster = Cluster::start(23, 1, hurried(DAY)).await;
        let (world, clients, began) = (&cluster.world, &cluster.clients, cluster.world.now());
        let (path, older) = world.store.find("manifest").remove(0);
        cluster.send_now(Signal::Logs, 4).await;
        cluster.node(0).scale(Scaling::Fixed(1)).await.unwrap();
        sleep(seconds(90)).await;
        world.store.tamper(&path, Some(older));
        let late = clients.records(1, 64, began);
        assert!(clients.try_send(&world.any_host(), Signal::Logs, &late).await.is_err());
        sleep(seconds(60)).await;
        cluster.assert_queries_name(&path).await;
        assert_eq!(cluster.objects_with("db/0-0/segments"), 1);
    });
}

#[test]
fn failed_takeovers_leave_nothing_behind() {
    simulate(async {
        let cluster = Cluster::start(24, 1, Config::new("")).await;
        cluster.send_now(Signal::Logs, 2).await;
        let store = &cluster.world.store;
        cluster.survives(store.find("/log/").remove(0), Some(vec![7; 99].into()), 10).await;
        let bucket = crate::store::Bucket::data(Client::new(&cluster.world, None, false));
        let id = store.map().unwrap().placement(0, 0).id;
        assert_eq!(Stored::load(&bucket, id).await.unwrap().manifest.logs.len(), 2);
    });
}

#[test]
fn a_lost_map_is_restored_from_its_spare() {
    simulate(async {
        let cluster = Cluster::start(25, 3, hurried(DAY)).await;
        let (world, clients, began) = (&cluster.world, &cluster.clients, cluster.world.now());
        cluster.send_now(Signal::Logs, 4).await;
        cluster.node(0).scale(Scaling::Fixed(2)).await.unwrap();
        sleep(seconds(90)).await;
        // Long after the spare was written, and into a database that has since gone dormant.
        clients.send(Signal::Logs, clients.records(5, 64, began)).await;
        cluster.send_now(Signal::Logs, 4).await;

        for (damage, records) in [(None, 50), (Some(Bytes::from("junk")), 55)] {
            world.store.tamper(&layout::map(), damage);
            sleep(seconds(20)).await;
            let error = Node::start(Config::new("9"), world.env(&world.any_host())).await.err();
            assert!(error.as_ref().is_some_and(|e| e.to_string().contains("spare/")), "{error:?}");
            let (_, spare) = world.store.find("spare/").pop().expect("there is a spare");
            world.store.tamper(&layout::map(), Some(spare));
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
            if path.prefix_matches(&layout::spares()) {
                continue;
            }
            let mut magic: layout::Magic = *sound.first_chunk().unwrap();
            magic[6] += 1;
            world.store.tamper(&path, Some(layout::frame(&magic, b"a later layout")));
            let report = fsck(Client::new(world, None, false), &toy::engines()).await;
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
