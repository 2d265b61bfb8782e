//! Members that cannot list, and so can serve what they have open but take nothing over.

use std::{ops::Range, time::Duration};

use tokio::time::sleep;
use treering_context::Config;
use treering_map::{Lease, Roles, Scaling};

use super::{
    cluster::{Cluster, seconds},
    simulate,
};

#[test]
fn a_node_whose_listings_alone_fail_gives_up_what_it_cannot_open() {
    for seed in 0..8 {
        simulate(async {
            let cluster = Cluster::usual(seed, 5).await;
            let world = &cluster.world;
            let victim = cluster.other_than_coordinator();
            cluster.clients.avoided.lock().insert(victim.machine);
            let sick = (victim.machine + 1 + seed as usize % 4) % 5;
            let fail_over = async {
                sleep(seconds(3)).await;
                world.store.faults.lock().cannot_list.insert(sick);
                victim.kill();
                sleep(seconds(40)).await;
                world.store.faults.lock().cannot_list.clear();
            };
            let wait = cluster.longest_wait(fail_over).await;
            assert!(wait < seconds(20), "seed {seed}: writes waited {wait:?}");
            cluster.audit(sick).await;
        });
    }
}

impl Cluster {
    fn cordoned(&self) -> Vec<String> {
        let map = self.world.store.map().unwrap();
        let cordoned = map.members.values().filter(|member| member.cordon.is_some());
        cordoned.map(|member| member.address.clone()).collect()
    }
}

#[test]
fn and_it_returns_only_once_it_can_list() {
    for seed in 0..4 {
        simulate(async {
            let cluster = Cluster::usual(seed, 3).await;
            let map = cluster.world.store.map().unwrap();
            let at = |lease: Option<Lease>| map.address(lease?.member)?.parse::<usize>().ok();
            let followed =
                map.awake().find(|database| at(database.holding.standby()) == Some(0)).unwrap();
            cluster.world.store.faults.lock().cannot_list.insert(0);
            cluster.world.hosts()[at(followed.holding.lease()).unwrap()].kill();
            sleep(cluster.world.config.delete_after + seconds(20)).await;
            for _ in 0..90 {
                assert_eq!(cluster.cordoned(), ["0"], "seed {seed}");
                sleep(seconds(1)).await;
            }
            cluster.world.store.faults.lock().cannot_list.clear();
            sleep(seconds(35)).await;
            assert!(cluster.cordoned().is_empty(), "seed {seed}");
        });
    }
}

#[test]
fn listings_that_are_slow_for_all_cordon_nobody_and_hide_no_other_fault() {
    for (seed, millis) in (0..).zip([900..1000, 0..2500, 3000..4000, 60_000..61_000]) {
        simulate(async {
            let cluster = Cluster::usual(seed, 4).await;
            let world = &cluster.world;
            let victim = cluster.other_than_coordinator().machine;
            world.store.faults.lock().list_millis = Some(millis);
            let watch = async {
                for _ in 0..200 {
                    assert!(cluster.cordoned().is_empty(), "seed {seed}");
                    sleep(seconds(1)).await;
                }
                world.store.faults.lock().slow.insert(victim, (20_000..21_000, false));
                sleep(seconds(15)).await;
                assert_eq!(cluster.cordoned(), [victim.to_string()], "seed {seed}");
                world.store.faults.lock().slow.clear();
                sleep(seconds(35)).await;
                assert!(cluster.cordoned().is_empty(), "seed {seed}");
                world.store.faults.lock().list_millis = None;
            };
            cluster.under_load(seconds(1), 30, watch).await;
            cluster.audit(0).await;
        });
    }
}

/// Of five nodes, the first `writers` are writers and the first `unlisting` cannot list.
fn longest_wait_without_listings(seed: u64, writers: usize, unlisting: usize) -> Duration {
    simulate(async {
        let config = Config { delete_after: seconds(20), ..Config::new("") };
        let cluster = Cluster::start(seed, writers, config.clone()).await;
        let world = &cluster.world;
        let roles = Roles { writer: false, ..config.roles };
        for machine in writers..5 {
            world.boot_with(machine, Config { roles, ..config.clone() });
        }
        sleep(seconds(5)).await;
        let fault = async {
            world.store.faults.lock().cannot_list.extend(0..unlisting);
            sleep(seconds(200)).await;
            world.store.faults.lock().cannot_list.clear();
        };
        let wait = cluster.under_load(seconds(1), 30, fault).await.pop().unwrap();
        cluster.audit(0).await;
        wait
    })
}

#[test]
fn writers_that_have_nothing_to_open_need_no_listings() {
    let cases = [(5, 1), (5, 2), (5, 3), (5, 4), (5, 5), (1, 1), (2, 2), (3, 2)];
    let waits = cases.map(|(writers, unlisting)| {
        (0..2).map(|seed| longest_wait_without_listings(seed, writers, unlisting)).max().unwrap()
    });
    assert!(waits.iter().all(|&wait| wait < seconds(2)), "writes waited {waits:?}");
}

fn fail_over_while_these_cannot_list(machines: Range<usize>) {
    for seed in 0..4 {
        simulate(async {
            let cluster = Cluster::usual(seed, 6).await;
            let world = &cluster.world;
            cluster.clients.avoided.lock().insert(5);
            let fail_over = async {
                world.store.faults.lock().cannot_list.extend(machines.clone());
                world.hosts()[5].kill();
                sleep(seconds(90)).await;
                world.store.faults.lock().cannot_list.clear();
            };
            let wait = cluster.longest_wait(fail_over).await;
            // Each is tested in turn, and a coordinator again by its successor.
            assert!(wait < 3 * seconds(20), "seed {seed}: writes waited {wait:?}");
            cluster.audit(0).await;
        });
    }
}

#[test]
fn two_that_cannot_list_give_up_what_they_inherit_to_the_others() {
    fail_over_while_these_cannot_list(0..2);
}

#[test]
fn so_do_most_writers_to_the_one_that_can() {
    fail_over_while_these_cannot_list(0..4);
}

#[test]
fn writers_that_cannot_list_hold_up_no_new_epoch() {
    for (seed, unlisting) in (0..).zip([0..1, 2..3, 0..2, 1..3]) {
        simulate(async {
            let cluster = Cluster::usual(seed, 3).await;
            let faults = &cluster.world.store.faults;
            let cut_over = async {
                faults.lock().cannot_list.extend(unlisting);
                cluster.node(0).scale(Scaling::Fixed(9)).await.unwrap();
                sleep(seconds(200)).await;
                faults.lock().cannot_list.clear();
                sleep(seconds(60)).await;
            };
            let wait = cluster.under_load(seconds(1), 30, cut_over).await.pop().unwrap();
            assert!(wait < seconds(20), "seed {seed}: writes waited {wait:?}");
            assert!((0..3).all(|machine| cluster.node(machine).counters().databases_owned > 0));
            cluster.audit(0).await;
        });
    }
}

#[test]
fn a_successor_that_cannot_list_holds_up_no_stop() {
    for seed in 0..4 {
        simulate(async {
            let cluster = Cluster::usual(seed, 3).await;
            let world = &cluster.world;
            let leaver = cluster.other_than_coordinator();
            let sound = world.coordinator().unwrap().machine;
            cluster.clients.avoided.lock().extend((0..3).filter(|&machine| machine != sound));
            let stop = async {
                world.store.faults.lock().cannot_list.insert(3 - sound - leaver.machine);
                let node = leaver.node().unwrap();
                let began = world.elapsed();
                leaver.run(async move { node.shutdown().await }).await;
                let taken = world.elapsed() - began;
                assert!(taken < seconds(25), "seed {seed}: the stop took {taken:?}");
            };
            assert!(cluster.longest_wait(stop).await < seconds(5), "seed {seed}");
            cluster.audit(sound).await;
        });
    }
}
