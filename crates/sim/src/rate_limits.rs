//! A store that takes one write a second to each object, as GCS and R2 do.

use std::{collections::BTreeMap, time::Duration};

use tokio::{sync::oneshot, time::sleep};
use treering_context::Config;
use treering_map::Scaling;

use super::{
    cluster::{Cluster, SEEDS, seconds},
    simulate,
};

impl Cluster {
    pub(super) fn pace_writes(&self, before_conditions: bool) {
        let mut faults = self.world.store.faults.lock();
        faults.paced = Some(BTreeMap::new());
        faults.paces_before_conditions = before_conditions;
    }
}

/// Three nodes become twelve, cut over, lose an owner, and become three. Returns the 99th percentile of
/// acknowledgment, the longest, and the refused writes by kind of object.
fn incident(paces_before_conditions: bool) -> (Duration, Duration, BTreeMap<String, u64>) {
    simulate(async {
        let config = Config {
            ranges_per_writer: Some(4),
            flush_interval: seconds(30),
            max_future: Some(seconds(6)),
            ..Config::new("")
        };
        let cluster = Cluster::start(0, 3, config).await;
        let world = &cluster.world;
        cluster.pace_writes(paces_before_conditions);
        cluster.clients.avoided.lock().extend(3..12);
        let incident = async {
            sleep(seconds(40)).await;
            world.add_machines(9);
            sleep(seconds(30)).await;
            cluster.node(0).scale(Scaling::Fixed(48)).await.unwrap();
            sleep(seconds(70)).await;
            let owner =
                (3..12).find(|&machine| cluster.node(machine).counters().databases_owned > 0);
            world.hosts()[owner.expect("a newcomer owns")].kill();
            sleep(seconds(30)).await;
            for host in &world.hosts()[3..] {
                let node = host.node();
                drop(node.map(|node| host.run(async move { node.shutdown().await })));
            }
            sleep(seconds(30)).await;
        };
        let waits = cluster.under_load(Duration::from_millis(197), 100, incident).await;
        cluster.audit(0).await;
        assert_eq!(cluster.client_errors(), 0);
        let mut refused = BTreeMap::new();
        for (path, (_, count)) in world.store.faults.lock().paced.iter().flatten() {
            let kind = if path.as_ref().starts_with("db/") {
                path.parts().nth(2)
            } else {
                path.parts().next()
            };
            *refused.entry(kind.unwrap().as_ref().to_owned()).or_default() += count;
        }
        refused.retain(|_, count| *count > 0);
        (waits[waits.len() * 99 / 100], waits[waits.len() - 1], refused)
    })
}

#[test]
fn an_incident_keeps_its_pace_at_one_write_a_second_to_each_object() {
    for paces_before_conditions in [false, true] {
        let (p99, longest, refused) = incident(paces_before_conditions);
        println!("p99 {p99:?}, longest {longest:?}, refused {refused:?}");
        assert!(
            refused.get("manifest").is_none_or(|&count| count < 200)
                && !refused.contains_key("map")
        );
        assert!(p99 < Duration::from_millis(500) && longest < Duration::from_millis(1500));
    }
}

#[test]
fn a_stalled_slot_whose_hedges_get_429_delays_no_write_after_it_has_landed() {
    const STALL: Duration = Duration::from_millis(2500);
    for seed in 0..8 {
        simulate(async {
            let cluster = Cluster::start(seed, 1, Config::new("")).await;
            let stall = async {
                sleep(seconds(10)).await;
                cluster.world.store.faults.lock().next_slot_stalls_for = Some(STALL);
                sleep(STALL + seconds(1)).await;
            };
            assert!(cluster.longest_wait(stall).await > STALL, "no slot has stalled");
            let wait = cluster.longest_wait(sleep(seconds(5))).await;
            assert!(wait < Duration::from_millis(500), "seed {seed}: {wait:?}");
        });
    }
}

/// The standby's claim is the manifest's second write within a second.
#[test]
#[should_panic = "a write waited"]
fn known_issue_no_write_waits_over_1_5_s_when_an_owner_dies_as_it_commits() {
    for seed in 0..SEEDS {
        simulate(async {
            let config = Config { flush_interval: seconds(20), ..Config::new("") };
            let cluster = Cluster::start(seed, 3, config).await;
            sleep(seconds(200)).await;
            cluster.pace_writes(true);
            let kill_at_a_commit = async {
                let (trap, sprung) = oneshot::channel();
                cluster.world.store.faults.lock().trap = Some(("manifest", trap));
                let owner = sprung.await.unwrap();
                cluster.clients.avoided.lock().insert(owner.machine);
                owner.kill();
                sleep(seconds(7)).await;
            };
            let wait = cluster.longest_wait(kill_at_a_commit).await;
            assert!(wait <= Duration::from_millis(1500), "a write waited {wait:?}");
        });
    }
}
