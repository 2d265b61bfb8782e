//! The tenants' policy under contention, after a restore of the map, and while the map stands still.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use treering_context::Config;
use treering_core::{Error, Reason, Result, Signal, Sink, Tenant, Timestamp};
use treering_map::layout;
use treering_node::{Draft, Node};

use super::{
    cluster::{Cluster, SEEDS, seconds},
    erasure::{keep_for, spans},
    settings::retention,
    simulate,
    toy::ToyBatch,
};

const HOUR: Duration = Duration::from_secs(3600);

/// The edit fails halfway if the tenant's name ends in 7.
async fn add_tenant(node: Node, name: String) -> Result<()> {
    node.change_policy(move |Draft { policy, .. }| {
        policy.terms_mut(&Tenant::new(&name)?);
        if name.ends_with('7') { Err(Error::Invalid(name.clone())) } else { Ok(()) }
    })
    .await
}

async fn tenants(node: Node) -> Vec<String> {
    node.current_policy().await.unwrap().0.tenants.keys().map(Tenant::to_string).collect()
}

#[test]
fn hundreds_of_changes_at_once_take_few_versions_and_one_that_fails_leaves_nothing() {
    simulate(async {
        let cluster = Cluster::start(1, 3, Config::new("")).await;
        let names = Vec::from_iter((100..300).map(|number| number.to_string()));
        let add = |at: usize| add_tenant(cluster.node(at % 3), names[at].clone());
        let outcomes = join_all((0..names.len()).map(add)).await;
        let stored = Vec::from_iter(
            names.into_iter().zip(outcomes).filter_map(|pair| pair.1.ok().and(Some(pair.0))),
        );
        assert_eq!(stored.len(), 180);
        assert_eq!(tenants(cluster.node(0)).await, stored);
        assert!(cluster.objects_with("policy/") <= 12);
    });
}

#[test]
fn all_nodes_follow_one_policy_after_a_restore_has_undone_a_change() {
    simulate(async {
        let cluster = Cluster::start(2, 3, Config::new("")).await;
        let store = &cluster.world.store;
        add_tenant(cluster.node(0), "earlier".into()).await.unwrap();
        store.faults.lock().unwritable = Some("spare/");
        add_tenant(cluster.node(0), "undone".into()).await.unwrap_err();
        let undone = cluster.node(1).current_policy().await.unwrap().0.version;
        store.tamper(&layout::map(), None);
        sleep(seconds(20)).await;
        store.tamper(&layout::map(), Some(store.find("spare/").pop().unwrap().1));
        store.faults.lock().unwritable = None;
        cluster.world.boot(2);
        sleep(seconds(20)).await;
        for machine in 0..3 {
            assert_eq!(tenants(cluster.node(machine)).await, ["earlier"]);
        }
        add_tenant(cluster.node(2), "later".into()).await.unwrap();
        for machine in 0..3 {
            assert_eq!(tenants(cluster.node(machine)).await, ["earlier", "later"]);
        }
        assert!(store.map().unwrap().policy.id.version > undone);
    });
}

#[test]
fn the_policy_can_be_changed_under_the_longest_max_future() {
    simulate(async {
        let max_future = Some(Duration::from_secs(u64::MAX));
        let cluster = Cluster::start(6, 1, Config { max_future, ..Config::new("") }).await;
        add_tenant(cluster.node(0), "shop".into()).await.unwrap();
        assert_eq!(tenants(cluster.node(0)).await, ["shop"]);
    });
}

/// Writes five spans of that age, and returns how many were refused.
async fn write_aged(cluster: &Cluster, age: Duration) -> u64 {
    let records = cluster.clients.records(5, 64, cluster.ago(age));
    cluster.node(0).write(ToyBatch::new(Signal::Traces, records)).await.unwrap().count()
}

#[test]
fn what_a_tenants_retention_took_during_a_stop_is_hidden_and_refused_at_the_start() {
    simulate(async {
        let cluster = Cluster::start(3, 1, Config::new("")).await;
        keep_for(&cluster.node(0), HOUR).await;
        for age in [2000, 3500] {
            assert_eq!(write_aged(&cluster, seconds(age)).await, 0);
        }
        cluster.kill(0).await;
        sleep(seconds(1200)).await;
        cluster.world.boot(0);
        sleep(seconds(20)).await;
        assert_eq!(spans(cluster.node(0), true).await.unwrap().len(), 5);
        assert_eq!(write_aged(&cluster, seconds(3605)).await, 5);
        assert_eq!(write_aged(&cluster, seconds(3595)).await, 0);
    });
}

#[test]
fn records_expire_while_the_store_takes_no_writes() {
    for is_tenants in [false, true] {
        simulate(async {
            let cluster = Cluster::start(4, 3, Config::new("")).await;
            let node = cluster.node(0);
            match is_tenants {
                true => keep_for(&node, HOUR).await,
                false => {
                    _ = node.configure(retention(HOUR, Some(cluster.ago(HOUR)))).await.unwrap()
                }
            }
            for age in [3500, 3580] {
                assert_eq!(write_aged(&cluster, seconds(age)).await, 0);
            }
            cluster.world.store.faults.lock().is_read_only = true;
            sleep(seconds(30)).await;
            assert_eq!(spans(node, true).await.unwrap().len(), 5, "{is_tenants}");
        });
    }
}

/// Loads limits that differ only in their text.
async fn load(node: Node, text: &'static str) -> Result<()> {
    node.change_limits(
        super::relabelling::looking_through(&node),
        move |Draft { policy, .. }| {
            policy.text = text.into();
            Ok(())
        },
    )
    .await
}

async fn text_in_force(node: Node) -> String {
    node.current_policy().await.unwrap().0.text.clone()
}

/// The first load is held at any point: before its proposal, or after that has taken effect.
#[test]
fn limits_that_are_held_up_undo_no_later_ones_even_if_those_change_nothing() {
    let mut had_taken_effect = BTreeSet::new();
    for seed in 0..SEEDS {
        simulate(async {
            let cluster = Cluster::start(seed, 3, Config::new("")).await;
            let world = &cluster.world;
            let coordinator = cluster.node(world.coordinator().unwrap().machine);
            load(coordinator.clone(), "right").await.unwrap();
            let held = cluster.other_than_coordinator();
            let mistake = held.run(load(held.node().unwrap(), "mistaken"));
            world.firewalled.lock().insert(held.machine);
            sleep(Duration::from_millis(seed * 900 / SEEDS)).await;
            held.pause();
            sleep(seconds(3)).await;
            had_taken_effect.insert(text_in_force(coordinator.clone()).await == "mistaken");
            load(coordinator.clone(), "right").await.unwrap();
            world.firewalled.lock().clear();
            held.resume();
            let outcome = mistake.await;
            sleep(seconds(5)).await;
            assert_eq!(text_in_force(coordinator).await, "right", "seed {seed}: {outcome:?}");
        });
    }
    assert_eq!(had_taken_effect.len(), 2);
}

#[test]
fn limits_whose_caller_leaves_while_there_is_no_coordinator_never_take_effect() {
    simulate(async {
        let cluster = Cluster::start(1, 3, Config::new("")).await;
        let node = cluster.other_than_coordinator().node().unwrap();
        load(node.clone(), "right").await.unwrap();
        cluster.world.coordinator().unwrap().kill();
        timeout(Duration::from_millis(500), load(node.clone(), "mistaken")).await.unwrap_err();
        sleep(seconds(60)).await;
        assert_eq!(text_in_force(node.clone()).await, "right");
        load(node.clone(), "later").await.unwrap();
        assert_eq!(text_in_force(node).await, "later");
    });
}

#[test]
fn of_loads_at_once_those_succeed_whose_limits_are_in_force() {
    for texts in [["a", "a", "a"], ["a", "b", "c"]] {
        simulate(async {
            let cluster = Cluster::start(1, 3, Config::new("")).await;
            let outcomes = join_all((0..3).map(|at| load(cluster.node(at), texts[at]))).await;
            let in_force = text_in_force(cluster.node(0)).await;
            for (text, outcome) in texts.into_iter().zip(outcomes) {
                assert_eq!(outcome.is_ok(), text == in_force, "{text}: {outcome:?}");
            }
        });
    }
}

#[test]
fn a_gateway_that_is_cut_off_acknowledges_no_drop_by_a_removed_rule() {
    simulate(async {
        let cluster = Cluster::start(5, 3, Config::new("")).await;
        let world = &cluster.world;
        let victim = cluster.other_than_coordinator().machine;
        let drop_lines_below = async |floor| {
            let edit = move |Draft { policy, .. }: Draft<'_>| {
                policy.defaults.dropped_lines.floor = floor;
                Ok(())
            };
            let node = cluster.node((victim + 1) % 3);
            node.change_limits(super::relabelling::looking_through(&node), edit).await.unwrap();
        };
        let lines = || ToyBatch::new(Signal::Logs, cluster.clients.records(5, 64, world.now()));
        drop_lines_below(Timestamp::MAX).await;
        assert!(cluster.node(victim).write(lines()).await.unwrap().has(Reason::Dropped));
        world.isolate(victim);
        world.store.faults.lock().cut_off.extend([(victim, false), (victim, true)]);
        drop_lines_below(Timestamp::MIN).await;
        assert!(cluster.node(victim).write(lines()).await.unwrap_err().is_transient());
    });
}
