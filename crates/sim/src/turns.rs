//! Every late record gets its turn, whatever else is asked of old epochs.

use std::time::Duration;

use futures::future::{join, join_all};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::{sleep, timeout};
use treering_context::Config;
use treering_core::{Key, Signal, Timestamp};
use treering_map::{Holding, Scaling};

use super::{
    chaos::hurried,
    cluster::{Cluster, DAY, seconds},
    number_from, simulate, toy,
};

const MEMORY_BYTES: u64 = 1_000_000;
/// Until a wait is overdue, or a load counts as stalled.
const STORE_TIMEOUT: Duration = Duration::from_secs(70);
/// To open, take writes for a turn, fall quiet, and be swept.
const TURN: Duration = Duration::from_secs(60);

/// An epoch's ranges, and the percentage of the writer's memory that they hold together.
type Shape = (u32, u64);

/// One node, whose epochs but the last are dormant.
struct History {
    cluster: Cluster,
    /// For each epoch, the time of all its records and a key in each range.
    epochs: Vec<(Timestamp, Vec<Key>)>,
}

impl History {
    async fn new(seed: u64, shapes: &[Shape]) -> Self {
        let config =
            Config { memory_bytes: MEMORY_BYTES, quiet_after: seconds(15), ..hurried(DAY) };
        let mut this = Self { cluster: Cluster::start(seed, 1, config).await, epochs: Vec::new() };
        for (index, &(ranges, percent)) in shapes.iter().enumerate() {
            let map = this.cluster.node(0).scale(Scaling::Fixed(ranges)).await.unwrap();
            let world = &this.cluster.world;
            let epoch = map.epochs.last().unwrap();
            while world.now() < epoch.start {
                sleep(seconds(1)).await;
            }
            let bytes = MEMORY_BYTES * percent / 100 / u64::from(ranges);
            toy::SERIES_BYTES_FROM.with_borrow_mut(|all| all.insert(epoch.start, bytes as usize));
            this.epochs.push((epoch.start, epoch.firsts.clone()));
            join_all((0..ranges as usize).map(|range| this.send(index, range))).await;
        }
        sleep(seconds(60)).await;
        assert!((0..shapes.len() - 1).all(|index| this.is_dormant(index)));
        this
    }

    /// The cluster's first epoch comes before these.
    fn is_dormant(&self, index: usize) -> bool {
        let map = self.cluster.world.store.map().unwrap();
        map.epochs[index + 1].holdings.iter().all(|holding| matches!(holding, Holding::Dormant(_)))
    }

    /// With a coordinator that knows no sizes.
    async fn restart(&self) {
        *self.cluster.world.opening_reads.lock() = Some(Signal::Metrics);
        self.cluster.world.boot(0);
        sleep(seconds(15)).await;
    }

    fn make_unreadable(&self, index: usize) {
        let files = format!("db/{}-0/segments", index + 1);
        assert!(self.cluster.objects_with(&files) > 0);
        self.cluster.world.store.faults.lock().unreadable = Some(files);
    }

    /// Returns how long the record waited.
    async fn send(&self, index: usize, range: usize) -> Duration {
        let Cluster { world, clients } = &self.cluster;
        let (time, keys) = &self.epochs[index];
        let record = toy::Record { key: keys[range], ..clients.records(1, 1, *time)[0] };
        let began = world.elapsed();
        clients.send(Signal::Metrics, vec![record]).await;
        world.elapsed() - began
    }

    /// From `start` on, sends records for ever, and none may wait longer than `limit`.
    async fn trickle(&self, (index, range): (usize, usize), start: Duration, limit: Duration) {
        sleep(start).await;
        loop {
            let sent = timeout(limit, self.send(index, range)).await;
            assert!(sent.is_ok(), "range {range} of epoch {index} waited over {limit:?}");
            sleep(self.cluster.world.millis(1000..8000)).await;
        }
    }
}

#[test]
fn a_database_that_cannot_open_lets_others_wake() {
    simulate(async {
        let history = History::new(0, &[(1, 30), (1, 30), (1, 30)]).await;
        history.make_unreadable(0);
        history.restart().await;
        assert!(timeout(seconds(10), history.send(0, 0)).await.is_err());
        timeout(STORE_TIMEOUT, history.send(1, 0)).await.expect("the sound one wakes");
        history.cluster.world.store.faults.lock().unreadable = None;
        history.send(0, 0).await;
        history.cluster.audit(0).await;
    });
}

/// Only an owner that has opened it can close the log that its manifest lists.
fn wake_beside_one_that_was_open(shapes: &[Shape]) {
    simulate(async {
        let history = History::new(0, shapes).await;
        history.send(0, 0).await;
        history.make_unreadable(0);
        history.restart().await;
        timeout(STORE_TIMEOUT, history.send(1, 0)).await.expect("the sound one wakes");
    });
}

#[test]
fn so_does_one_that_was_open_when_its_writer_died() {
    wake_beside_one_that_was_open(&[(1, 30), (1, 30), (1, 30)]);
}

#[test]
#[should_panic = "the sound one wakes"]
fn known_issue_even_if_the_two_do_not_fit_in_memory_together() {
    wake_beside_one_that_was_open(&[(1, 55), (1, 55), (1, 10)]);
}

#[test]
fn one_that_keeps_being_asked_for_holds_each_of_the_others_up_for_one_try() {
    for seed in 0..4 {
        simulate(async {
            let history = History::new(seed, &[(1, 30), (1, 30), (1, 30), (1, 10)]).await;
            history.make_unreadable(0);
            history.restart().await;
            let others = async {
                for index in 1..3 {
                    sleep(history.cluster.world.millis(1000..20_000)).await;
                    timeout(seconds(30), history.send(index, 0))
                        .await
                        .expect("the sound one wakes");
                    sleep(TURN).await;
                }
                history.cluster.world.store.faults.lock().unreadable = None;
            };
            join(history.send(0, 0), others).await;
            assert_eq!(history.cluster.audit(0).await, 7);
        });
    }
}

#[test]
fn large_ones_that_are_asked_for_while_the_store_stalls_do_not_load_together() {
    for are_sizes_known in [false, true] {
        simulate(async {
            let history = History::new(0, &[(1, 40); 5]).await;
            let cluster = &history.cluster;
            let faults = &history.cluster.world.store.faults;
            history.restart().await;
            if are_sizes_known {
                join_all((0..4).map(|index| history.send(index, 0))).await;
                sleep(TURN).await;
            }
            faults.lock().unreadable = Some("/segments".into());
            let watch = async {
                sleep(4 * STORE_TIMEOUT).await;
                faults.lock().unreadable = None;
                for _ in 0..6000 {
                    let held: u64 = cluster.node(0).counters().memory_bytes.iter().sum();
                    assert!(held < MEMORY_BYTES, "{held} bytes are held");
                    sleep(Duration::from_millis(100)).await;
                }
                panic!("one never gets its turn");
            };
            tokio::select! {
                biased;
                () = watch => {}
                _ = join_all((0..4).map(|index| history.send(index, 0))) => {}
            }
            cluster.audit(0).await;
        });
    }
}

#[test]
fn an_epoch_whose_ranges_woke_at_different_times_ends_its_turn() {
    simulate(async {
        let history = History::new(0, &[(1, 45), (2, 45), (2, 45)]).await;
        let limit = STORE_TIMEOUT + 2 * TURN;
        let trickle = |at, start| (at, seconds(start));
        let trickles = [trickle((1, 0), 0), trickle((0, 0), 8), trickle((1, 1), 68)];
        let trickles = trickles.map(|(at, start)| history.trickle(at, start, limit));
        let _ = timeout(3 * limit, join_all(trickles)).await;
    });
}

#[test]
fn small_databases_take_writes_while_large_ones_take_turns() {
    simulate(async {
        let history = History::new(0, &[(1, 40), (1, 40), (1, 1), (1, 1), (1, 40)]).await;
        let long = STORE_TIMEOUT + 2 * TURN;
        let short = seconds(5);
        let trickles = [(0, long), (1, long), (2, short), (3, short)];
        let trickles =
            trickles.map(|(at, limit)| history.trickle((at, 0), seconds(at as u64 * 10), limit));
        let _ = timeout(3 * long, join_all(trickles)).await;
    });
}

#[test]
fn every_waiter_gets_its_turn_in_any_mix() {
    let first = number_from("TREERING_FIRST_SEED", 0);
    for seed in first..first + number_from("TREERING_SEEDS", 100) / 8 {
        println!("seed {seed}");
        simulate(async {
            let mut random = StdRng::seed_from_u64(seed);
            let mut pick = |count: usize| random.random_range(0..count);
            let shape = |_| (1 + pick(3) as u32, [0, 1, 4, 10, 25, 45][pick(6)]);
            let shapes = Vec::from_iter((0..5).map(shape));
            let history = History::new(seed, &shapes).await;
            let old = shapes.len() - 1;
            let stuck = (pick(2) == 0).then(|| (pick(old), 0));
            stuck.inspect(|&(index, _)| history.make_unreadable(index));
            if stuck.is_some() || pick(2) == 0 {
                history.restart().await;
            }
            let ranges = |index: usize| (0..shapes[index].0 as usize).map(move |at| (index, at));
            let asked = Vec::from_iter((0..old).flat_map(ranges).filter(|_| pick(4) > 0));
            // At worst each of the others has a turn first.
            let limit = 2 * STORE_TIMEOUT + TURN * asked.len() as u32;
            let stall = if stuck.is_some() { 3 * STORE_TIMEOUT } else { Duration::ZERO };
            let trickle = |at| history.trickle(at, seconds(pick(120) as u64), stall + limit);
            let live = history.trickle((old, 0), Duration::ZERO, seconds(5));
            let trickles = join(join_all(asked.into_iter().map(trickle)), live);
            let heal = async {
                sleep(stall).await;
                history.cluster.world.store.faults.lock().unreadable = None;
            };
            let _ = timeout(stall + 2 * limit, join(trickles, heal)).await;
            sleep(seconds(10)).await;
            history.cluster.audit(0).await;
        });
    }
}
