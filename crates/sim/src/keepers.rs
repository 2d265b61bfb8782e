//! An ended database sleeps as soon as it is quiet, and a keeper tidies it meanwhile.

use tokio::time::sleep;
use treering_context::Config;
use treering_core::{DatabaseId, KeySet, Signal, TimeRange, Timestamp};
use treering_map::{Dormant, Lease, Scaling, layout, message::Request, timers::KNOWN_AFTER};

use super::{
    chaos::hurried,
    clients::selection,
    cluster::{Cluster, DAY, seconds},
    simulate, toy,
};

const ENDED: DatabaseId = DatabaseId { epoch: 0, range: 0 };
const COMPACTION_SECONDS: u64 = 200;
const RECORDS: usize = 40;

impl Cluster {
    /// Three writers whose first epoch has just gone to sleep, with two files of lines in each
    /// database that are slow to merge. Also returns a time of that epoch.
    async fn compacting_asleep(seed: u64) -> (Self, Timestamp) {
        toy::COMPACT_SECONDS.set(COMPACTION_SECONDS);
        let config = Config { quiet_after: seconds(30), ..hurried(DAY) };
        let cluster = Self::start(seed, 3, config).await;
        let began = cluster.world.now();
        for _ in 0..2 {
            let records = cluster.clients.records(RECORDS as u64 / 2, 64, cluster.world.now());
            cluster.clients.send(Signal::Logs, records).await;
            sleep(seconds(8)).await;
        }
        cluster.node(0).scale(Scaling::Fixed(3)).await.unwrap();
        let deadline = cluster.world.elapsed() + seconds(40);
        while cluster.world.store.map().unwrap().untidy().count() < 3 {
            assert!(cluster.world.elapsed() < deadline, "quiet databases are still owned");
            sleep(seconds(1)).await;
        }
        (cluster, began)
    }

    fn ended(&self) -> Dormant {
        let holding = self.world.store.map().unwrap().holding(ENDED).unwrap();
        holding.dormant().unwrap_or_else(|| panic!("the ended database is {holding:?}"))
    }

    fn keeper(&self) -> Lease {
        self.ended().keeper.expect("it has a keeper")
    }

    /// Reads from every node until the database is tidy, which leaves it one file.
    async fn read_until_tidy(&self, records: usize) {
        for round in 0..COMPACTION_SECONDS as usize {
            assert_eq!(self.audit(round % 3).await, records);
            sleep(seconds(3)).await;
        }
        assert_eq!((self.ended().keeper, self.ended().is_untidy), (None, false));
        assert_eq!(self.objects_with("db/0-0/segments"), 1);
    }
}

#[test]
fn an_ended_database_is_read_with_no_owner_and_no_standby_while_it_compacts() {
    simulate(async {
        let (cluster, _) = Cluster::compacting_asleep(1).await;
        sleep(KNOWN_AFTER).await;
        let keeper = cluster.keeper();
        assert_eq!(cluster.total(|counters| counters.compactions), 0);
        assert_eq!(cluster.total(|counters| counters.databases_owned), 3);
        let map = cluster.world.store.map().unwrap();
        assert_eq!(Some(keeper.member), map.holding(map.line_of(ENDED)).unwrap().owner());

        let keeper_host = map.address(keeper.member).unwrap().parse::<usize>().unwrap();
        let status = cluster.node(0).status().await.unwrap();
        assert_eq!(status.epochs[0].databases[0].keeper, Some(keeper_host.to_string()));
        let reader = &cluster.world.hosts()[(keeper_host + 1) % 3];
        let time = TimeRange::new(Timestamp::MIN, map.epochs[1].start);
        *cluster.world.loses_next.lock() = Some(|request| matches!(request, Request::Read { .. }));
        let found =
            cluster.clients.query(reader, selection(Signal::Logs, KeySet::all(), time)).await;
        assert_eq!(found, Ok(RECORDS));
        assert!(cluster.world.loses_next.lock().take().is_some(), "the read called an owner");

        cluster.read_until_tidy(RECORDS).await;
        assert_eq!(cluster.total(|counters| counters.takeovers), 6, "nothing was opened again");
    });
}

#[test]
fn a_range_whose_pieces_have_left_is_flushed_as_soon_as_it_ends() {
    simulate(async {
        let cluster = Cluster::start(1, 1, Config::new("")).await;
        cluster.world.add_machines(2);
        cluster.send_now(Signal::Logs, 1).await;
        sleep(seconds(15)).await;
        let start = cluster.world.store.map().unwrap().epochs[1].start;
        while cluster.world.now() < start {
            assert_eq!(cluster.objects_with("db/0-0/segments"), 0);
            sleep(seconds(1)).await;
        }
        sleep(seconds(7)).await;
        assert!(cluster.world.store.map().unwrap().is_scattered(ENDED));
        assert_eq!(cluster.objects_with("db/0-0/segments"), 1);
    });
}

#[test]
fn a_late_record_reopens_it_at_any_moment_of_the_keepers_work() {
    // The compaction ends about 200 s from now, and its inputs are deleted seconds later.
    for delay in [0, 1].into_iter().chain(195..210) {
        simulate(async {
            let (cluster, began) = Cluster::compacting_asleep(delay).await;
            cluster.audit(0).await;
            sleep(seconds(delay)).await;
            cluster.clients.send(Signal::Logs, cluster.clients.records(20, 64, began)).await;
            assert_eq!(cluster.client_errors(), 0, "after {delay} s");
            cluster.read_until_tidy(RECORDS + 20).await;
        });
    }
}

#[test]
fn a_keeper_that_dies_or_is_paused_is_replaced_with_no_opening() {
    for is_killed in [true, false] {
        simulate(async {
            let (cluster, _) = Cluster::compacting_asleep(2).await;
            let first = cluster.keeper();
            let map = cluster.world.store.map().unwrap();
            let machine = map.address(first.member).unwrap().parse::<usize>().unwrap();
            let host = cluster.world.hosts()[machine].clone();
            if is_killed {
                host.kill();
                sleep(seconds(40)).await;
                cluster.world.boot(machine);
            } else {
                host.pause();
                sleep(seconds(40)).await;
                host.resume();
            }
            sleep(seconds(20)).await;
            assert!(cluster.keeper().token > first.token);
            cluster.read_until_tidy(RECORDS).await;
            assert_eq!(
                cluster.world.store.map().unwrap().epochs[0].woken_from[0],
                map.epochs[0].woken_from[0]
            );
        });
    }
}

#[test]
fn a_keeper_that_is_paused_through_a_repair_deletes_none_of_the_files_that_it_keeps() {
    simulate(async {
        let (cluster, _) = Cluster::compacting_asleep(2).await;
        let world = &cluster.world;
        let older = world.store.find("db/0-0/manifest");
        let first_version = cluster.ended().manifest_version;
        let map = world.store.map().unwrap();
        let keeper = world.host_at(map.address(cluster.keeper().member).unwrap());
        // The map names the merged file, and the keeper waits before it deletes the inputs.
        while world.store.map().unwrap().least_version(ENDED) < first_version + 1
            || cluster.objects_with("db/0-0/segments") < 3
        {
            sleep(seconds(1) / 10).await;
        }
        // It is paused with its request to delete them on the way.
        world.store.faults.lock().held_deletions = Some("db/0-0/segments");
        sleep(seconds(8)).await;
        keeper.pause();
        sleep(seconds(10)).await;

        cluster.put_back(older);
        let other = (keeper.machine + 1) % 3;
        let losses = cluster.node(other).accept_loss(layout::manifest(ENDED).as_ref()).await;
        assert!(matches!(&losses.unwrap()[..], [only] if only.contains("had not been flushed")));
        world.store.faults.lock().held_deletions = None;
        keeper.resume();
        sleep(seconds(10)).await;
        assert_eq!(cluster.audit(other).await, RECORDS);
    });
}
