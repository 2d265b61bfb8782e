//! Whenever the rules change, and whichever gateway it meets, a sample has one set of labels.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::try_join_all;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};
use treering_context::Config;
use treering_core::{
    Error, Key, KeySet, Labels, Query, Reason, Result, Signal, Sink, Tenant, TimeRange, Timestamp,
    WritePolicy, nanos, relabel::Relabel,
};
use treering_engine::Databases;
use treering_map::layout;
use treering_node::{Draft, MayHaveSamples, Node};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    chaos::{hurried, strike},
    clients::selection,
    cluster::{Cluster, DAY, SEEDS, seconds},
    settings::retention,
    simulate,
    toy::{self, Record, ToyBatch},
    world::World,
};

const LABELS: [&str; 3] = ["pod", "user", "zone"];

#[derive(Clone, Copy)]
struct Sample {
    number: u64,
    time: Timestamp,
}

/// Relabels and writes samples, as the write endpoints do. A record's key stands for its labels.
async fn send(node: Node, samples: Vec<Sample>) -> Result<()> {
    let WritePolicy { policy, map_time } = node.policy_for_write().await?.unwrap();
    let terms = policy.terms(&Tenant::default());
    let mut records = Vec::new();
    for Sample { number, time } in samples {
        let sent = Labels::from_sorted(LABELS.map(|name| (name, (number % 8).to_string())));
        if terms.relabel.is_undecided(&sent, time, map_time) {
            return Err(Error::Unavailable("the rules are about to start".into()));
        }
        let stored = terms.relabel.apply(sent, time).unwrap();
        records.push(Record { time, key: Key(xxh3_64(stored.packed().as_bytes())), number });
    }
    let mut batch = ToyBatch::new(Signal::Metrics, records);
    Arc::get_mut(&mut batch).unwrap().relabelled_by = Some(terms.rules_changed_by);
    assert!(node.write(batch).await?.is_empty());
    Ok(())
}

/// The toy records have no tenant, so all count as each one's.
pub fn looking_through(node: &Node) -> MayHaveSamples {
    let node = node.clone();
    Arc::new(move |_, time| {
        let node = node.clone();
        Box::pin(async move {
            let wanted = selection(Signal::Metrics, KeySet::all(), time);
            let snapshots = node.snapshots(&Query::default(), wanted.clone()).await?;
            let reads = snapshots.iter().map(|snapshot| toy::read(snapshot, &wanted));
            Ok(try_join_all(reads).await?.iter().any(|records| !records.is_empty()))
        })
    })
}

async fn drop_label(node: Node, label: &'static str) -> Result<()> {
    drop_label_naming(node, label, false).await
}

/// Once the tenant is named, it is its own oldest sample that counts.
async fn drop_label_naming(node: Node, label: &'static str, names_tenant: bool) -> Result<()> {
    let edit = move |draft: Draft<'_>| {
        let provisional = draft.provisional();
        let rules = [Relabel::dropping_label(label)?];
        let policy = draft.policy;
        if names_tenant {
            policy.terms_mut(&Tenant::default());
        }
        for terms in policy.tenants.values_mut().chain([&mut policy.defaults]) {
            terms.relabel.replace(&rules, draft.map.horizon, provisional);
        }
        Ok(())
    };
    node.change_limits(looking_through(&node), edit).await
}

async fn start_of_rules(node: Node) -> Timestamp {
    node.current_policy().await.unwrap().0.defaults.relabel.start()
}

/// How often each record's number is stored.
async fn copies(node: Node, signal: Signal) -> BTreeMap<u64, usize> {
    let all = selection(signal, KeySet::all(), TimeRange::ALL);
    let mut copies = BTreeMap::new();
    for snapshot in node.snapshots(&Query::default(), all.clone()).await.unwrap() {
        for record in toy::read(&snapshot, &all).await.unwrap() {
            *copies.entry(record.number).or_default() += 1;
        }
    }
    copies
}

/// Sends until it is acknowledged, and then again after some seconds, as if that reply had been lost.
async fn send_twice(world: Arc<World>, samples: Vec<Sample>) {
    let mut acknowledgments = 0;
    while acknowledgments < 2 {
        let host = world.any_host();
        if let Some(node) = host.node() {
            acknowledgments +=
                u32::from(host.run(send(node, samples.clone())).await == Some(Ok(())));
        }
        sleep(world.millis(0..15_000)).await;
    }
}

/// For a while, the machine gets the map from neither the store nor the coordinator.
async fn cut_off_from_the_map(world: Arc<World>, machine: usize, duration: Duration) {
    let coordinator = world.coordinator().map_or(machine, |host| host.machine);
    let links = [(machine, coordinator), (coordinator, machine)];
    world.cuts.lock().extend(links.into_iter().filter(|(from, to)| from != to));
    world.store.faults.lock().cut_off.insert((machine, true));
    sleep(duration).await;
    world.cuts.lock().retain(|link| !links.contains(link));
    world.store.faults.lock().cut_off.remove(&(machine, true));
}

/// Returns how many changes of the rules were confirmed.
async fn change_rules_under_faults(seed: u64) -> usize {
    let config = Config { max_future: Some(seconds(120)), ..hurried(DAY) };
    let cluster = Cluster::start(seed, 4, config).await;
    let world = &cluster.world;
    let mut tasks = JoinSet::new();
    let mut changes = JoinSet::new();
    // Some runs have senders whose clocks are fast enough to need a later horizon.
    let lead_ms = [0, 2000, 60_000][seed as usize % 3];
    let mut sent = 0;
    for _ in 0..450 {
        sleep(Duration::from_millis(200)).await;
        let host = world.any_host();
        if world.chance(0.005) {
            tasks.spawn(strike(world.clone()));
        }
        if world.chance(0.01) {
            tasks.spawn(cut_off_from_the_map(
                world.clone(),
                host.machine,
                world.millis(3000..30_000),
            ));
        }
        if world.chance(0.02) {
            world.store.faults.lock().slow = [(host.machine, (500..4000, false))].into();
        }
        if let Some(node) = host.node().filter(|_| world.chance(0.015)) {
            let label = LABELS[world.pick(0..3) as usize];
            changes.spawn(async move { host.run(drop_label(node, label)).await });
        }
        let earliest = world.now().plus_nanos(-nanos(seconds(5)));
        let sample = |number| Sample {
            number,
            time: earliest.plus_nanos(nanos(world.millis(0..5000 + lead_ms))),
        };
        tasks.spawn(send_twice(world.clone(), (sent..sent + 3).map(sample).collect()));
        sent += 3;
    }
    world.store.faults.lock().slow.clear();
    timeout(seconds(600), tasks.join_all()).await.expect("every sample is acknowledged");
    sleep(seconds(30)).await;
    let copies = copies(cluster.node(0), Signal::Metrics).await;
    let wrong = Vec::from_iter((0..sent).filter(|number| copies.get(number) != Some(&1)));
    assert!(wrong.is_empty(), "seed {seed}: {} samples do not count once", wrong.len());
    changes.join_all().await.into_iter().filter(|outcome| *outcome == Some(Ok(()))).count()
}

#[test]
fn every_sample_counts_once_through_random_changes_of_rules_resends_and_stale_gateways() {
    let first = super::number_from("TREERING_FIRST_SEED", 0);
    let seeds = first..first + SEEDS;
    let changes = seeds.clone().map(|seed| simulate(change_rules_under_faults(seed)));
    assert!(changes.sum::<usize>() > 2 * seeds.count());
}

#[test]
fn a_backfill_that_goes_ever_further_back_counts_once_through_changes_of_rules() {
    for seed in 0..SEEDS {
        simulate(async {
            let cluster = Cluster::start(seed, 3, hurried(DAY)).await;
            let world = &cluster.world;
            let began = world.now();
            let mut tasks = JoinSet::new();
            for number in 0..200 {
                sleep(Duration::from_millis(200)).await;
                if number % 50 == 10 {
                    let label = LABELS[(number / 50 % 3) as usize];
                    let node = cluster.node(world.pick(0..3) as usize);
                    let change = drop_label_naming(node, label, label == "zone");
                    tasks.spawn(async { change.await.unwrap() });
                }
                let time = began.plus_nanos(-nanos(seconds(5 * number)));
                tasks.spawn(send_twice(world.clone(), vec![Sample { number, time }]));
            }
            timeout(seconds(600), tasks.join_all()).await.expect("every sample is acknowledged");
            let once = BTreeMap::from_iter((0..200).map(|number| (number, 1)));
            assert_eq!(copies(cluster.node(0), Signal::Metrics).await, once, "seed {seed}");
            let (policy, _) = cluster.node(0).current_policy().await.unwrap();
            let relabel = &policy.terms(&Tenant::default()).relabel;
            let sent = Labels::from_sorted(LABELS.map(|name| (name, "a")));
            let [oldest, newest] = [Timestamp::MIN, Timestamp::MAX];
            assert_eq!(relabel.apply(sent.clone(), oldest), relabel.apply(sent, newest));
        });
    }
}

#[test]
fn rules_hold_for_all_times_until_a_sample_is_stored_and_then_start_just_after_the_newest() {
    simulate(async {
        let cluster = Cluster::start(1, 3, hurried(DAY)).await;
        drop_label(cluster.node(0), "pod").await.unwrap();
        assert_eq!(start_of_rules(cluster.node(1)).await, Timestamp::MIN);

        let time = cluster.world.now();
        send(cluster.node(1), vec![Sample { number: 0, time }]).await.unwrap();
        drop_label(cluster.node(2), "user").await.unwrap();
        assert_eq!(start_of_rules(cluster.node(1)).await, time.plus_nanos(1));
    });
}

#[test]
fn samples_go_on_by_themselves_if_the_node_that_changes_the_rules_dies_halfway() {
    simulate(async {
        let cluster = Cluster::start(1, 3, hurried(DAY)).await;
        let world = &cluster.world;
        let host = cluster.other_than_coordinator();
        let other = cluster.node((host.machine + 1) % 3);
        let samples = vec![Sample { number: 0, time: world.now() }];
        tokio::spawn(host.run(drop_label(cluster.node(host.machine), "pod")));
        world.until_map(|map| map.policy.id.version == 1).await;
        host.kill();
        sleep(seconds(10)).await;
        assert!(send(other.clone(), samples.clone()).await.unwrap_err().is_transient());
        sleep(seconds(35)).await;
        send(other.clone(), samples).await.unwrap();
        assert!(start_of_rules(other).await > Timestamp::MIN);
    });
}

#[test]
fn a_gateway_that_cannot_get_the_map_stores_no_line_that_a_tenants_first_rule_drops() {
    for seed in 0..SEEDS {
        simulate(async {
            let cluster = Cluster::start(seed, 4, hurried(DAY)).await;
            let world = &cluster.world;
            let stale = cluster.other_than_coordinator();
            let coordinator = cluster.node(world.coordinator().unwrap().machine);
            tokio::spawn(cut_off_from_the_map(world.clone(), stale.machine, seconds(40)));
            let drop_all = |Draft { policy, .. }: Draft<'_>| {
                policy.defaults.dropped_lines.floor = Timestamp::MAX;
                Ok(())
            };
            coordinator.change_limits(looking_through(&coordinator), drop_all).await.unwrap();
            let node = cluster.node(stale.machine);
            let lines = ToyBatch::new(Signal::Logs, cluster.clients.records(30, 64, world.now()));
            let outcome = stale.run(async move { node.write(lines).await }).await.unwrap();
            assert!(outcome.as_ref().map_or(true, |refusals| refusals.has(Reason::Dropped)));
            sleep(seconds(50)).await;
            assert_eq!(copies(coordinator, Signal::Logs).await, BTreeMap::new(), "seed {seed}");
        });
    }
}

#[test]
fn rules_start_after_a_sample_that_took_the_horizon_further_while_they_were_being_stored() {
    simulate(async {
        let config = Config { max_future: Some(seconds(600)), ..hurried(DAY) };
        let cluster = Cluster::start(1, 3, config).await;
        let world = &cluster.world;
        let slow = cluster.other_than_coordinator();
        let other = cluster.node(world.coordinator().unwrap().machine);
        world.store.faults.lock().slow = [(slow.machine, (3900..4000, false))].into();
        let change = tokio::spawn(slow.run(drop_label(cluster.node(slow.machine), "pod")));
        sleep(Duration::from_millis(300)).await;
        let samples = vec![Sample { number: 0, time: other.map().horizon.plus_nanos(1) }];
        send(other.clone(), samples.clone()).await.unwrap();
        assert_eq!(other.map().policy.id.version, 0, "the sample came too late");
        world.store.faults.lock().slow.clear();
        change.await.unwrap().unwrap().unwrap();
        send(other.clone(), samples).await.unwrap();
        assert_eq!(copies(other, Signal::Metrics).await, BTreeMap::from([(0, 1)]));
    });
}

#[test]
fn rules_start_after_a_sample_whose_slot_was_still_on_its_way() {
    for seed in 0..SEEDS {
        simulate(async {
            let cluster = Cluster::start(seed, 3, hurried(DAY)).await;
            let world = &cluster.world;
            let samples = vec![Sample { number: 0, time: world.now() }];
            let change = tokio::spawn(drop_label(cluster.node(0), "pod"));
            while cluster.objects_with("policy/") == 0 {
                sleep(Duration::from_millis(10)).await;
            }
            let slow = [1, 2].map(|machine| (machine, (4000..6000, false)));
            world.store.faults.lock().slow = slow.into();
            let first_attempt = tokio::spawn(send(cluster.node(1), samples.clone()));
            sleep(seconds(7)).await;
            world.store.faults.lock().slow.clear();
            change.await.unwrap().unwrap();
            _ = first_attempt.await.unwrap();
            send_twice(world.clone(), samples).await;
            let copies = copies(cluster.node(2), Signal::Metrics).await;
            assert_eq!(copies, BTreeMap::from([(0, 1)]), "seed {seed}");
        });
    }
}

/// The first version of a change starts the rules at the horizon, and the second brings that forward.
#[test]
fn a_resend_counts_once_although_the_map_is_lost_before_its_backup_has_the_new_rules() {
    for (seed, lost_version) in itertools::iproduct!(0..5, [1_u64, 2]) {
        simulate(async {
            let config = Config { max_future: Some(seconds(600)), ..hurried(DAY) };
            let cluster = Cluster::start(seed, 3, config).await;
            let world = &cluster.world;
            let store = &world.store;
            send(cluster.node(1), vec![Sample { number: 0, time: world.now() }]).await.unwrap();
            sleep(seconds(10)).await;
            tokio::spawn(drop_label(cluster.node(0), "pod"));
            // A version is stored before a map names it.
            while cluster.objects_with(&format!("policy/{lost_version}-")) == 0 {
                sleep(Duration::from_millis(1)).await;
            }
            store.faults.lock().unwritable = Some("spare/");
            world.until_map(|map| map.policy.id.version == lost_version).await;
            sleep(seconds(3)).await;
            let time = if lost_version == 1 { cluster.node(1).map().horizon } else { world.now() };
            let samples = vec![Sample { number: 1, time }];
            _ = send(cluster.node(1), samples.clone()).await;

            store.tamper(&layout::map(), None);
            sleep(seconds(20)).await;
            store.tamper(&layout::map(), Some(store.find("spare/").pop().unwrap().1));
            store.faults.lock().unwritable = None;
            sleep(seconds(60)).await;
            assert_eq!(store.map().unwrap().policy.id.version, lost_version - 1);
            timeout(seconds(300), send_twice(world.clone(), samples)).await.unwrap();
            let copies = copies(cluster.node(2), Signal::Metrics).await;
            assert_eq!(copies, BTreeMap::from([(0, 1), (1, 1)]), "seed {seed}, {lost_version}");
        });
    }
}

#[test]
fn samples_that_a_longer_retention_brings_back_have_the_rules_of_their_time() {
    simulate(async {
        let cluster = Cluster::start(1, 1, Config::new("")).await;
        let node = cluster.node(0);
        let brief = seconds(40);
        node.configure(retention(brief, Some(cluster.ago(brief)))).await.unwrap();
        let samples = vec![Sample { number: 1, time: cluster.world.now() }];
        send(node.clone(), samples.clone()).await.unwrap();
        drop_label(node.clone(), "pod").await.unwrap();
        let start = start_of_rules(node.clone()).await;
        while node.map().floor <= start {
            cluster.send_now(Signal::Logs, 1).await;
            sleep(seconds(1)).await;
        }
        let unrelated = |Draft { policy, .. }: Draft<'_>| {
            policy.terms_mut(&Tenant::new("other")?);
            Ok(())
        };
        node.change_policy(unrelated).await.unwrap();
        node.configure(retention(DAY, None)).await.unwrap();
        sleep(seconds(10)).await;
        assert_eq!(copies(node.clone(), Signal::Metrics).await, [(1, 1)].into());
        send(node.clone(), samples).await.unwrap();
        assert_eq!(copies(node, Signal::Metrics).await, [(1, 1)].into());
    });
}
