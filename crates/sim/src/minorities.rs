//! Nobody should be sealed, dropped or vouched for on a minority's word, and no write should need a
//! live coordinator. Each test is expected to fail: see docs/known-issues.md.

use std::{collections::BTreeSet, time::Duration};

use itertools::iproduct;
use tokio::time::sleep;
use treering_context::Config;
use treering_core::Signal;
use treering_map::Scaling;

use super::{
    chaos::hurried,
    cluster::{Cluster, DAY, seconds, worst_of},
    simulate,
};

const PROMISED_WAIT: Duration = Duration::from_millis(1500);

impl Cluster {
    /// So many machines other than the coordinator's, which clients stop using, and the rest.
    fn minority_and_rest(&self, count: usize) -> [BTreeSet<usize>; 2] {
        let coordinator = self.world.coordinator().unwrap().machine;
        let all = BTreeSet::from_iter(0..self.world.hosts().len());
        let minority = all.iter().copied().filter(|&machine| machine != coordinator).take(count);
        let minority = BTreeSet::from_iter(minority);
        self.clients.avoided.lock().extend(&minority);
        let rest = &all - &minority;
        [minority, rest]
    }
}

#[test]
#[should_panic(expected = "lost their logs")]
fn known_issue_the_smaller_side_of_a_split_seals_no_owner_of_the_larger() {
    for seed in 0..5 {
        simulate(async {
            let cluster = Cluster::start(seed, 12, Config::new("")).await;
            let [minority, rest] = cluster.minority_and_rest(5);
            let split = async {
                sleep(seconds(10)).await;
                let links = iproduct!(&minority, &rest).flat_map(|(&a, &b)| [(a, b), (b, a)]);
                cluster.world.cuts.lock().extend(links);
                sleep(seconds(10)).await;
            };
            cluster.longest_wait(split).await;
            let is_sealed =
                |&&machine: &&usize| cluster.node(machine).counters().databases_failed > 0;
            let sealed = Vec::from_iter(rest.iter().filter(is_sealed));
            assert!(sealed.is_empty(), "seed {seed}: machines {sealed:?} lost their logs");
        });
    }
}

#[test]
#[should_panic(expected = "writes waited")]
fn known_issue_a_coordinator_that_has_stalled_and_is_then_cut_off_expels_nobody() {
    let wait = worst_of("a stall and a cut", async |seed| {
        let cluster = Cluster::start(seed, 4, Config::new("")).await;
        let coordinator = cluster.world.coordinator().unwrap();
        coordinator.pause();
        sleep(seconds(1)).await;
        coordinator.resume();
        sleep(seconds(5)).await;
        cluster.clients.avoided.lock().insert(coordinator.machine);
        let cut = async {
            cluster.world.isolate(coordinator.machine);
            sleep(seconds(10)).await;
        };
        cluster.longest_wait(cut).await
    });
    assert!(wait <= PROMISED_WAIT, "writes waited {wait:?}");
}

#[test]
#[should_panic(expected = "still own")]
fn known_issue_two_nodes_that_only_each_other_can_call_lose_their_databases() {
    simulate(async {
        let cluster = Cluster::start(1, 5, Config::new("")).await;
        let [minority, _] = cluster.minority_and_rest(2);
        cluster.world.subnet.lock().clone_from(&minority);
        sleep(seconds(15)).await;
        for _ in 0..30 {
            sleep(seconds(1)).await;
            let owned = minority.iter().map(|&machine| cluster.node(machine).counters());
            let owned: u64 = owned.map(|counters| counters.databases_owned).sum();
            assert_eq!(owned, 0, "they still own databases");
        }
    });
}

#[test]
#[should_panic(expected = "writes waited")]
fn known_issue_a_late_record_does_not_wait_for_a_lost_coordinator() {
    let wait = worst_of("a late record", async |seed| {
        let cluster = Cluster::start(seed, 4, hurried(DAY)).await;
        let late = cluster.clients.records(1, 64, cluster.world.now());
        cluster.node(0).scale(Scaling::Fixed(4)).await.unwrap();
        sleep(seconds(120)).await;
        let coordinator = cluster.world.coordinator().unwrap();
        coordinator.kill();
        cluster.clients.avoided.lock().insert(coordinator.machine);
        let began = cluster.world.elapsed();
        cluster.clients.send(Signal::Metrics, late).await;
        cluster.world.elapsed() - began
    });
    assert!(wait <= PROMISED_WAIT, "writes waited {wait:?}");
}
