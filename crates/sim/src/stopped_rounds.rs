//! Nodes start on a following copy wherever its round stands, and the round then changes nothing.

use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Duration};

use object_store::path::Path;
use tokio::time::{sleep, timeout};
use treering_core::{Error, KeySet, Signal, TimeRange};
use treering_map::{Dormant, Holding, Map, Scaling, layout};

use super::{
    backup_runs::{
        Objects, backup_of, copy, editions, flush_lines, objects, sound_lines, source, store_groups,
    },
    clients::{Clients, selection, snapshots},
    cluster::{Cluster, seconds},
    simulate, toy,
    world::World,
};

fn region_with(beside: &World, objects: &Objects) -> Arc<World> {
    let world = beside.another_region();
    objects.iter().for_each(|(path, bytes)| world.store.tamper(path, Some(bytes.clone())));
    world
}

/// A copy with 20 lines, and its source, which has since changed its rules, stored 5 more lines in the
/// same database, and 20 in a new epoch.
async fn copy_and_later_source() -> (Objects, Arc<World>) {
    let cluster = source().await;
    let past = cluster.world.now();
    store_groups(&cluster.world, 0);
    let earlier = objects(&*backup_of(&cluster.world).await);
    store_groups(&cluster.world, 1);
    cut_over(&cluster).await;
    cluster.clients.send(Signal::Logs, cluster.clients.records(5, 64, past)).await;
    flush_lines(&cluster).await;
    cluster.kill(0).await;
    (earlier, cluster.world)
}

async fn cut_over(cluster: &Cluster) {
    let ranges = cluster.node(0).map().epochs.last().unwrap().holdings.len() as u32;
    cluster.node(0).scale(Scaling::Fixed(ranges + 1)).await.unwrap();
    while cluster.node(0).map().epochs.last().unwrap().holdings.len() as u32 == ranges
        || cluster.node(0).map().epochs.last().unwrap().start > cluster.world.now()
    {
        sleep(seconds(1)).await;
    }
}

/// Starts two nodes at once, and returns how many lines both show.
async fn start_nodes(world: &Arc<World>) -> u64 {
    (0..2).for_each(|machine| drop(world.boot(machine)));
    sleep(seconds(20)).await;
    let mut counts = BTreeSet::new();
    for host in world.hosts() {
        let node = host.node().unwrap_or_else(|| panic!("{:?}", world.violations()));
        let count = host.run(async move {
            let all = selection(Signal::Logs, KeySet::all(), TimeRange::ALL);
            let mut lines = 0;
            for snapshot in snapshots(&node, &Default::default(), &all, false).await.unwrap() {
                lines += toy::read(&snapshot, &all).await.unwrap().len() as u64;
            }
            lines
        });
        counts.insert(count.await.unwrap());
    }
    assert_eq!(counts.len(), 1);
    counts.pop_first().unwrap()
}

async fn kill_nodes(world: &World) {
    world.hosts().iter().for_each(|host| host.kill());
    sleep(seconds(2)).await;
}

/// Has the nodes, which show so many `lines`, use the next epoch's folders, and starts others.
async fn assert_cluster_lives_on(world: &Arc<World>, lines: u64) {
    let cluster = Cluster { clients: Clients::new(world), world: world.clone() };
    cut_over(&cluster).await;
    flush_lines(&cluster).await;
    kill_nodes(world).await;
    assert_eq!(start_nodes(world).await, lines + 20);
    kill_nodes(world).await;
    assert_eq!(sound_lines(world).await, lines + 20);
    assert_eq!(editions(world), 1);
}

/// All but the files and marks that nothing names, and the backup maps that a later one has replaced.
fn named_objects(world: &World) -> Objects {
    let mut all = objects(world);
    let is_unnamed = |path: &Path| {
        ["scratch/", "/segments/", "/copied"].iter().any(|at| path.as_ref().contains(at))
    };
    all.retain(|path, _| !is_unnamed(path));
    world.store.find("spare/").iter().rev().skip(1).for_each(|(path, _)| _ = all.remove(path));
    all
}

fn requests(world: &World) -> u64 {
    let traffic = world.store.traffic.lock();
    traffic.gets + traffic.puts + traffic.lists
}

#[test]
fn a_round_that_stands_at_any_request_lets_nodes_start_and_then_changes_nothing() {
    simulate(async {
        let (earlier, source) = copy_and_later_source().await;
        let mut shown = BTreeSet::new();
        let mut passed = BTreeSet::new();
        'stops: for stop_at in 1.. {
            let target = region_with(&source, &earlier);
            let mut round = pin!(copy(&source, &target));
            while requests(&target) < stop_at {
                if let Ok(outcome) = timeout(Duration::from_millis(1), &mut round).await {
                    outcome.unwrap();
                    break 'stops;
                }
            }
            let lines = start_nodes(&target).await;
            assert_eq!(editions(&target), 1, "the rules at request {stop_at}");
            shown.insert(lines);
            kill_nodes(&target).await;

            let before = named_objects(&target);
            let outcome = round.await;
            assert!(matches!(outcome, Ok(_) | Err(Error::Invalid(_) | Error::Unavailable(_))));
            let after = named_objects(&target);
            let changed =
                before.keys().chain(after.keys()).find(|at| before.get(at) != after.get(at));
            assert_eq!(changed, None, "the round went on at request {stop_at}");
            let left = Vec::from_iter(objects(&target).into_keys().filter(|path| {
                layout::parse_database(path).is_some_and(|id| id.epoch > 0) && lines == 20
            }));
            if passed.insert((lines, left)) {
                assert_eq!(start_nodes(&target).await, lines, "after request {stop_at}");
                assert_cluster_lives_on(&target, lines).await;
            }
        }
        assert_eq!(shown, [20, 45].into(), "a round counts whole, or not at all");
    });
}

/// The states through which 0.6.0 took a copy: files, rules, a map for both, manifests, and the last map.
#[test]
fn nodes_start_on_a_copy_that_0_6_0_left_half_made() {
    simulate(async {
        let (mut stopped, source) = copy_and_later_source().await;
        let whole = region_with(&source, &stopped);
        copy(&source, &whole).await.unwrap();
        let nonce = u64::from_le_bytes(*b"a backup");
        let first = Map { nonce, ..Map::decode(&stopped[&layout::map()]).unwrap() };
        let mut between = Map { nonce, ..Map::clone(&whole.store.map().unwrap()) };
        between.epochs[0].holdings = first.epochs[0].holdings.clone();
        between.epochs[1].holdings.fill(Holding::Dormant(Dormant::default()));
        let rules = whole.store.find("rules/");
        let pending = Vec::from_iter(rules.iter().map(|(path, bytes)| (path.as_ref(), bytes)));
        let pending_path = layout::scratch().join("backup-pending");
        let pending = (pending_path.clone(), layout::encode(b"TRPEND\x01\x00", &pending));

        let steps = [
            ([vec![(layout::map(), first.encode())], whole.store.find("/segments/")].concat(), 20),
            ([&[pending], &rules[..9]].concat(), 20),
            ([rules, vec![(layout::map(), between.encode())]].concat(), 20),
            (whole.store.find("/manifest"), 45),
        ];
        for (step, (written, lines)) in steps.into_iter().enumerate() {
            stopped.extend(written);
            stopped.retain(|path, _| step < 2 || *path != pending_path);
            let updated = region_with(&source, &stopped);
            copy(&source, &updated).await.unwrap();
            assert_eq!((sound_lines(&updated).await, editions(&updated)), (45, 1));

            let target = region_with(&source, &stopped);
            assert_eq!(start_nodes(&target).await, lines, "after step {step}");
            assert_cluster_lives_on(&target, lines).await;
        }
    });
}

#[test]
fn a_node_says_that_a_first_round_has_not_ended_and_the_next_round_ends_it() {
    simulate(async {
        let (_, source) = copy_and_later_source().await;
        let target = source.another_region();
        let has_files = async {
            while target.store.find("/segments/").is_empty() {
                sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::select! {
            biased;
            () = has_files => {}
            _ = copy(&source, &target) => unreachable!(),
        }
        target.add_machines(1);
        sleep(seconds(20)).await;
        let refusal = target.violations().concat();
        assert!(refusal.contains("first run has not ended"), "{refusal}");
        copy(&source, &target).await.unwrap();
        assert_eq!(start_nodes(&target).await, 45);
    });
}

#[test]
fn nodes_on_a_copy_sweep_the_file_of_a_later_owner_that_a_stopped_round_left() {
    simulate(async {
        let cluster = source().await;
        let target = region_with(&cluster.world, &objects(&*backup_of(&cluster.world).await));
        let token = target.store.map().unwrap().generation + 100_000;
        let stray = Path::from(format!("db/0-0/segments/{token}-1-0"));
        target.store.tamper(&stray, Some("a line".into()));
        assert_eq!(start_nodes(&target).await, 20);
        flush_lines(&Cluster { clients: Clients::new(&target), world: target.clone() }).await;
        sleep(3 * target.config.delete_after).await;
        assert_eq!(target.store.find(stray.as_ref()), []);
    });
}

#[test]
fn a_round_has_the_policy_of_its_end_and_the_purges_of_its_start() {
    simulate(async {
        let cluster = source().await;
        let target = cluster.world.another_region();
        let mut round = pin!(copy(&cluster.world, &target));
        while target.store.find("scratch/").is_empty() {
            timeout(Duration::from_millis(1), &mut round).await.unwrap_err();
        }
        let node = cluster.node(0);
        let edit = node.change_policy(|draft| {
            draft.policy.defaults.erased_by = draft.policy.version;
            Ok(())
        });
        edit.await.unwrap();
        round.await.unwrap();
        let [source, copy] = [&cluster.world, &target].map(|world| world.store.map().unwrap());
        assert_eq!(copy.policy.id, source.policy.id);
        assert!(!copy.policy.is_done(copy.policy.id.version));
        assert_eq!(sound_lines(&target).await, 20);
    });
}
