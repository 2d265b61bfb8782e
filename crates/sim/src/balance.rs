//! Writers that join and leave, and how evenly they share the load.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use tokio::time::sleep;
use treering_context::Config;
use treering_core::{Key, Signal};
use treering_map::{MemberId, Scaling};

use super::{
    cluster::{Cluster, HALF_OF_A_DOZEN, seconds},
    simulate,
    toy::Record,
};

impl Cluster {
    /// Half of them lie in the lowest eighth of the key space.
    fn skewed(&self, count: u64) -> Vec<Record> {
        let mut records = self.clients.records(count, 1 << 30, self.world.now());
        records.iter_mut().step_by(2).for_each(|record| record.key = Key(record.key.0 >> 3));
        records
    }

    async fn under_skewed_load(&self, action: impl Future) {
        let load = async {
            loop {
                // Ranges are cut by the first records, and a few hundred each would be too noisy.
                let count = if self.world.elapsed() < seconds(28) { 1000 } else { 200 };
                let clients = self.clients.clone();
                let records = self.skewed(count);
                tokio::spawn(async move { clients.send(Signal::Logs, records).await });
                sleep(Duration::from_millis(193)).await;
            }
        };
        tokio::select! {
            biased;
            _ = action => {}
            () = load => {}
        }
    }

    /// How many writers take records now, and the busiest one's load over the mean.
    fn spread(&self) -> (usize, f64) {
        let map = self.world.store.map().unwrap();
        let mut shares = BTreeMap::new();
        let epoch = &map.epochs[map.epoch_at(self.world.now()).unwrap()];
        for record in self.skewed(100_000) {
            *shares.entry(epoch.holdings[epoch.range_of(record.key)].owner()).or_insert(0) += 1;
        }
        (shares.len(), f64::from(*shares.values().max().unwrap()) * shares.len() as f64 / 1e5)
    }

    fn range_owners(&self) -> Vec<Option<MemberId>> {
        let map = self.world.store.map().unwrap();
        map.epochs.last().unwrap().holdings.iter().map(|holding| holding.owner()).collect()
    }

    fn ranges(&self) -> Vec<usize> {
        self.world.store.map().unwrap().epochs.iter().map(|epoch| epoch.firsts.len()).collect()
    }
}

/// A configuration in which the toy's thousand records a second count as a real load.
fn busy(ranges_per_writer: u32) -> Config {
    let ranges_per_writer = Some(ranges_per_writer);
    Config { ranges_per_writer, writer_bytes_per_second: 2000, ..Config::new("") }
}

#[test]
fn twelve_writers_own_evenly_and_so_do_48_within_20_s() {
    // A standby that stays takes over from its owner, even if it then has more than its share.
    grow_and_shrink(&busy(4), 12, 4);
}

#[test]
fn half_of_twelve_writers_own_evenly_and_so_do_half_of_48_within_20_s() {
    grow_and_shrink(&Config { all_own_up_to: HALF_OF_A_DOZEN, ..busy(4) }, 6, 0);
}

fn grow_and_shrink(config: &Config, owners: usize, moved_twice: u64) {
    for seed in 0..3 {
        simulate(async {
            let cluster = Cluster::start(seed, 12, config.clone()).await;
            let world = &cluster.world;
            let clients = &cluster.clients;
            assert_eq!(cluster.ranges(), [48]);
            let assert_even = |owners, limit| {
                let spread = cluster.spread();
                assert!(spread.0 == owners && spread.1 < limit, "unevenly dealt: {spread:?}");
            };
            let ranges = vec![48, 48];
            let story = async {
                sleep(seconds(10)).await;
                for scaling in [Scaling::Fixed(48), Scaling::Automatic] {
                    cluster.node(0).scale(scaling).await.unwrap();
                }
                sleep(seconds(65)).await;
                assert_eq!(cluster.ranges(), ranges);
                assert_even(owners, 1.15);
                sleep(seconds(30)).await;
                clients.history.lock().waits.clear();

                clients.avoided.lock().extend(12..48);
                let began = world.elapsed();
                let moved = cluster.total(|counters| counters.handoffs);
                let founders = cluster.range_owners();
                for _ in 0..36 {
                    world.add_machines(1);
                    sleep(world.millis(0..200)).await;
                }
                while cluster.spread().0 < 4 * owners {
                    assert!(world.elapsed() < began + seconds(20), "{:?}", cluster.spread());
                    sleep(seconds(1)).await;
                }
                println!("the new owners share the load after {:?}", world.elapsed() - began);
                sleep(seconds(60)).await;
                assert_even(4 * owners, 1.25);
                let owners_now = cluster.range_owners().into_iter().zip(founders);
                let away = owners_now.filter(|(now, before)| now != before).count() as u64;
                assert!(away <= 36, "{away} have moved");
                assert_eq!(
                    cluster.total(|counters| counters.handoffs) - moved,
                    away,
                    "no database moves twice"
                );

                let leave = |host: &std::sync::Arc<super::world::Host>| {
                    let node = host.node().unwrap();
                    host.run(async move { node.shutdown().await })
                };
                join_all(world.hosts()[12..].iter().map(leave).collect::<Vec<_>>()).await;
                world.hosts()[12..].iter().for_each(|host| host.kill());
                sleep(seconds(30)).await;
                assert_even(owners, 1.2);
                let back = cluster.total(|counters| counters.handoffs) - moved;
                assert!((away..=away + moved_twice).contains(&back), "{back} on the way back");
            };
            cluster.under_skewed_load(story).await;
            let longest = clients.history.lock().waits.iter().copied().max().unwrap();
            println!("the longest write from 12 writers to 48 and back: {longest:?}");
            assert!(longest < Duration::from_millis(500));
            assert_eq!((cluster.ranges(), cluster.client_errors()), (ranges, 0));
            cluster.audit(0).await;
        });
    }
}

#[test]
fn busy_writers_get_no_cutover_and_trade_no_database_until_they_are_calm() {
    simulate(async {
        let cluster = Cluster::start(7, 12, busy(4)).await;
        let hosts = cluster.world.hosts();
        let keep_busy = |cores| hosts.iter().for_each(|host| *host.busy_cores.lock() = cores);
        let handoffs = || cluster.total(|counters| counters.handoffs);
        keep_busy(0.9);
        cluster.under_skewed_load(sleep(seconds(200))).await;
        assert_eq!((cluster.ranges(), handoffs()), (vec![48], 0));
        keep_busy(0.3);
        cluster.under_skewed_load(sleep(seconds(200))).await;
        assert!(matches!(cluster.spread(), (12, ..1.35)), "{:?}", cluster.spread());
        assert_eq!(cluster.ranges(), [48]);
        cluster.under_skewed_load(sleep(seconds(750))).await;
        // Six ranges have 4.5 times the mean, and need four pieces each. No two of the others fit in one.
        assert_eq!(cluster.ranges(), [48, 66]);
    });
}

#[test]
fn twelve_ranges_become_48_by_a_cutover() {
    simulate(async {
        let cluster = Cluster::start(3, 12, busy(1)).await;
        let story = async {
            sleep(seconds(70)).await;
            cluster.clients.avoided.lock().extend(12..48);
            cluster.world.add_machines(36);
            sleep(seconds(150)).await;
        };
        cluster.under_skewed_load(story).await;
        assert_eq!((cluster.ranges(), cluster.client_errors()), (vec![12, 48], 0));
        assert!(matches!(cluster.spread(), (48, ..1.25)), "{:?}", cluster.spread());
        cluster.audit(0).await;
    });
}

#[test]
fn uneven_ranges_are_dealt_by_their_load_and_then_stay() {
    simulate(async {
        let cluster = Cluster::start(4, 4, busy(4)).await;
        cluster.node(0).scale(Scaling::Fixed(32)).await.unwrap();
        cluster.under_skewed_load(sleep(seconds(300))).await;
        assert!(matches!(cluster.spread(), (4, ..1.25)), "{:?}", cluster.spread());
        let handoffs = cluster.total(|counters| counters.handoffs);
        cluster.under_skewed_load(sleep(seconds(300))).await;
        assert_eq!(cluster.total(|counters| counters.handoffs), handoffs);
    });
}

#[test]
fn a_lone_node_has_one_range_and_backup_ones_come_with_a_lasting_growth() {
    simulate(async {
        let cluster = Cluster::usual(5, 1).await;
        sleep(seconds(700)).await;
        assert_eq!(cluster.ranges(), [1]);
        cluster.world.add_machines(2);
        sleep(seconds(200)).await;
        cluster.world.add_machines(6);
        sleep(seconds(800)).await;
        assert_eq!((cluster.ranges(), cluster.spread().0), (vec![1, 12], 9));
        sleep(seconds(120)).await;
        assert_eq!(cluster.ranges(), [1, 12, 36]);
        cluster.world.hosts()[3..].iter().for_each(|host| host.kill());
        sleep(seconds(450)).await;
        assert_eq!(cluster.ranges(), [1, 12, 36, 12]);
    });
}

#[test]
fn the_wanted_writers_follow_the_cores_in_use() {
    simulate(async {
        let cluster = Cluster::start(6, 12, Config { cores: 3, ..Config::new("") }).await;
        for (busy_cores, wanted) in [(0.01, 1), (0.95, 12), (2.85, 35)] {
            cluster.world.hosts().iter().for_each(|host| *host.busy_cores.lock() = busy_cores);
            sleep(seconds(150)).await;
            assert_eq!(cluster.node(0).counters().wanted_writers, wanted);
        }
    });
}

#[test]
fn a_writer_that_joins_during_an_election_gets_its_share() {
    for seed in 0..12 {
        simulate(async {
            let cluster = Cluster::usual(seed, 3).await;
            sleep(seconds(40)).await;
            let coordinator = cluster.world.coordinator().unwrap();
            let node = coordinator.node().unwrap();
            if seed % 2 == 0 {
                coordinator.run(async move { node.shutdown().await }).await;
            }
            cluster.world.boot(coordinator.machine);
            sleep(seconds(20)).await;
            let owned = [0, 1, 2].map(|at| cluster.node(at).counters().databases_owned);
            assert!(owned.iter().all(|&count| count == owned[0]), "seed {seed}: {owned:?}");
        });
    }
}

#[test]
fn a_large_names_ranges_mostly_stay_together_as_writers_join_and_leave() {
    simulate(async {
        let cluster = Cluster::usual(1, 4).await;
        let world = &cluster.world;
        let clients = &cluster.clients;
        let mut records = clients.records(8000, 1 << 30, world.now());
        records.iter_mut().for_each(|record| record.key = Key::named(0, "large", record.key.0));
        clients.send(Signal::Logs, records).await;
        cluster.node(0).scale(Scaling::Fixed(64)).await.unwrap();
        // Counts the ranges that lie in the same quarter of the name as most of their owner's.
        let together = || {
            let map = world.store.map().unwrap();
            let mut counts = BTreeMap::<_, [u32; 4]>::new();
            for database in map.databases_of(map.epochs.len() - 1) {
                counts.entry(database.holding.owner()).or_default()
                    [(database.bounds.keys.first.0 >> 62) as usize] += 1;
            }
            (counts.len(), counts.values().flat_map(|of_owner| of_owner.iter().max()).sum::<u32>())
        };
        sleep(seconds(10)).await;
        world.add_machines(12);
        sleep(seconds(60)).await;
        let grown = together();
        let leave = |host: &std::sync::Arc<super::world::Host>| {
            let node = host.node().unwrap();
            host.run(async move { node.shutdown().await })
        };
        join_all(world.hosts()[4..].iter().map(leave).collect::<Vec<_>>()).await;
        sleep(seconds(10)).await;
        let found = [grown, together()];
        assert!(matches!(found, [(16, 56..), (4, 44..)]), "the ranges are scattered: {found:?}");
    });
}

#[test]
fn writers_that_start_just_after_the_first_take_work_within_20_s() {
    simulate(async {
        let cluster = first_of_several().await;
        cluster.world.add_machines(5);
        sleep(seconds(20)).await;
        assert_eq!(cluster.spread().0, 6);
    });
}

#[test]
fn a_founder_whose_peers_never_come_ends_with_one_range() {
    simulate(async {
        let cluster = first_of_several().await;
        sleep(seconds(450)).await;
        assert_eq!(cluster.ranges(), [12, 1]);
    });
}

async fn first_of_several() -> Cluster {
    let config = Config { may_get_peers: true, ranges_per_writer: Some(4), ..Config::new("") };
    Cluster::start(1, 1, config).await
}
