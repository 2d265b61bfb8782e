//! The memory and the requests of a node that opens many databases at once, and the logs that are left afterwards.

use std::{
    cell::RefCell,
    sync::{Arc, Weak},
    time::Duration,
};

use tokio::time::{sleep, timeout};
use treering_context::Config;
use treering_core::{Headroom, Signal, Workspace};
use treering_database::{Follower, Shared};
use treering_engine::Table;
use treering_map::{Scaling, layout, timers::HANDOFF_STEP};

use super::{
    cluster::{Cluster, seconds},
    simulate, toy,
};

const USABLE_BYTES: usize = 400 << 20;
const MOST_BYTES: usize = USABLE_BYTES / 85 * 100;

/// The memory of one node, as its process would measure it.
#[derive(Default)]
struct Process {
    /// Whether it is the only one, so that each new table is its own.
    is_alone: bool,
    tables: Vec<Weak<dyn Table>>,
    headroom: Headroom,
    peak_bytes: usize,
}

thread_local! {
    static PROCESS: RefCell<Process> = RefCell::default();
}

pub fn measured(table: Arc<dyn Table>) -> Arc<dyn Table> {
    PROCESS.with_borrow_mut(|process| {
        process.tables.extend(process.is_alone.then(|| Arc::downgrade(&table)))
    });
    measure();
    table
}

pub fn measure() {
    PROCESS.with_borrow_mut(|process| {
        let held =
            process.tables.iter().filter_map(Weak::upgrade).map(|table| table.memory_bytes()).sum();
        process.headroom.set(USABLE_BYTES.saturating_sub(held) as u64);
        process.peak_bytes = process.peak_bytes.max(held);
    });
}

/// Four nodes with 12,000 unflushed records crash, and only the first starts again.
async fn restart_one_of_four() -> Cluster {
    let cluster = Cluster::start(1, 4, Config::new("")).await;
    cluster.node(0).scale(Scaling::Fixed(16)).await.unwrap();
    sleep(seconds(400)).await;
    cluster.under_load(Duration::from_millis(250), 100, sleep(seconds(30))).await;
    cluster.world.hosts().iter().for_each(|host| host.kill());
    let config = Config { memory_bytes: 128 << 20, ..Config::new("") };
    PROCESS.set(Process {
        is_alone: true,
        headroom: config.headroom.clone(),
        ..Process::default()
    });
    tokio::spawn(async {
        loop {
            measure();
            sleep(Duration::from_millis(50)).await;
        }
    });
    cluster.world.boot_with(0, config);
    sleep(seconds(60)).await;
    cluster
}

/// Restarts one of four writers, and checks that it stays within its memory.
async fn one_of_four_comes_back() -> Cluster {
    let cluster = restart_one_of_four().await;
    let peak_bytes = PROCESS.with_borrow(|process| process.peak_bytes);
    assert!(peak_bytes <= MOST_BYTES, "it held {} MiB", peak_bytes >> 20);
    cluster
}

async fn expect_writes_within(cluster: &Cluster, limit: Duration) {
    let clients = &cluster.clients;
    let now = cluster.world.now();
    let sent = clients.send(Signal::Logs, clients.records(200, 1024, now));
    timeout(limit, sent).await.expect("writes resume");
    cluster.audit(0).await;
}

#[test]
fn the_first_node_back_replays_three_times_its_memory_in_turns() {
    toy::RECORD_BYTES.set(100 << 10);
    simulate(async { expect_writes_within(&one_of_four_comes_back().await, seconds(2)).await });
}

#[test]
fn and_leaves_to_later_nodes_the_series_that_it_cannot_hold() {
    toy::SERIES_BYTES.set(50 << 20);
    toy::RECORD_BYTES.set(200 << 10);
    simulate(async {
        let cluster = one_of_four_comes_back().await;
        PROCESS.with_borrow_mut(|process| process.is_alone = false);
        (1..4).for_each(|machine| drop(cluster.world.boot(machine)));
        expect_writes_within(&cluster, seconds(30)).await;
    });
}

#[test]
#[should_panic = "writes resume"]
fn known_issue_a_database_opens_although_its_log_passes_every_writers_memory() {
    toy::RECORD_BYTES.set(1 << 20);
    simulate(async { expect_writes_within(&restart_one_of_four().await, seconds(30)).await });
    // A replay that is lucky outruns the measure of its memory.
    let peak_bytes = PROCESS.with_borrow(|process| process.peak_bytes);
    assert!(peak_bytes <= MOST_BYTES, "writes resume only with {} MiB", peak_bytes >> 20);
}

#[test]
fn the_replays_of_a_log_that_is_too_long_to_hold_share_their_requests() {
    simulate(async {
        // That of a node with 256 MiB.
        let workspace = Workspace { bytes: 64 << 20 };
        let config = Config { workspace, ..Config::new("") };
        let cluster = Cluster::start(1, 1, config).await;
        cluster.node(0).scale(Scaling::Fixed(64)).await.unwrap();
        sleep(seconds(400)).await;
        assert!(cluster.node(0).counters().databases_owned >= 64);
        let world = &cluster.world;
        let clients = &cluster.clients;
        for _ in 0..40 {
            clients.send(Signal::Metrics, clients.records(10_000, 1024, world.now())).await;
        }
        let log_bytes: usize = world.store.find("/log/").iter().map(|object| object.1.len()).sum();
        assert!(log_bytes > 8 << 20, "{log_bytes}");
        world.store.reads.lock().clear();
        world.boot(0);
        sleep(seconds(20)).await;
        let most = cluster.most_reads("/log/");
        println!("the most reads of one slot: {most}");
        assert!((1..=24).contains(&most), "a slot was read {most} times");
        expect_writes_within(&cluster, seconds(2)).await;
    });
}

#[test]
fn a_handoff_does_not_wait_for_a_follower_that_has_stopped() {
    simulate(async {
        let cluster = Cluster::start(1, 1, Config::new("")).await;
        let cx = cluster.node(0).context();
        let began = cluster.world.elapsed();
        let database = cx.view.map().awake().next().unwrap().id;
        let follower = Follower::start(Arc::new(Shared::new(cx)), database);
        follower.stop();
        assert!(follower.warm_within(HANDOFF_STEP).await.is_err());
        assert!(cluster.world.elapsed() < began + seconds(1));
    });
}

#[test]
fn an_unreadable_manifest_keeps_only_the_logs_that_have_its_records() {
    for is_the_victims in [false, true] {
        simulate(async {
            let cluster = Cluster::start(1, 3, Config::new("")).await;
            let world = &cluster.world;
            let victim = cluster.other_than_coordinator();
            cluster.under_load(Duration::from_millis(250), 100, sleep(seconds(20))).await;
            let map = world.store.map().unwrap();
            let member = victim.node().unwrap().id();
            let is_meant = |database: &treering_map::Placement| {
                (database.holding.owner() == Some(member)) == is_the_victims
            };
            let manifest = layout::manifest(map.awake().find(is_meant).unwrap().id);
            victim.kill();
            sleep(seconds(5)).await;
            world.store.faults.lock().unreadable = Some(manifest.to_string());
            // A round of the collector, and less than the database takes to close.
            sleep(seconds(250)).await;
            let objects = world.store.find(&format!("{member}-"));
            let slots = objects
                .iter()
                .filter(|object| object.0.as_ref().contains("/log/") && object.1.len() > 100);
            assert_eq!(slots.count() > 0, is_the_victims);
        });
    }
}
