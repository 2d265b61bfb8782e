//! The real [`Room`], [`Credits`] and [`Patience`] on many simulated nodes, whose tasks only use up time.

use std::{
    cell::RefCell,
    collections::BTreeSet,
    ops::{Range, RangeInclusive},
    rc::Rc,
    time::Duration,
};

use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::StdRng};
use scopeguard::defer;
use tokio::{
    sync::oneshot,
    task::{LocalSet, spawn_local},
    time::{Instant, sleep},
};
use treering_core::{
    Error,
    budget::{
        FIRST_LEVEL, Rank, Topic, least_cost,
        room::{Cost, Kind, Occupant, Room, Stay},
    },
};

use super::*;

const TICK: Duration = Duration::from_millis(1);
/// Of a node's four, writes leave these.
const CORES: f64 = 3.0;
/// What a call for room costs its worker.
const ASK_MILLIS: f64 = 0.05;
const MAP_READ: Duration = Duration::from_millis(120);
const CLIENT_TIMEOUT: Duration = Duration::from_secs(10);
/// The seconds at which a short and a lasting [`Overload`] end.
const EARLY_FALL: u64 = 17;
const LATE_FALL: u64 = 39;

/// `ADMISSION_SEEDS` sets how many.
fn seeds() -> RangeInclusive<u64> {
    1..=std::env::var("ADMISSION_SEEDS").map_or(2, |count| count.parse().unwrap())
}

fn seeds_and_falls() -> impl Iterator<Item = (u64, u64)> {
    seeds().map(|seed| (seed, LATE_FALL)).chain([(1, EARLY_FALL)])
}

/// One kind of query in a mix.
#[derive(Clone, Copy)]
struct Shape {
    share: f64,
    /// `None` for all.
    workers: Option<usize>,
    /// The mean cost of a task.
    millis: f64,
    rounds: usize,
    is_rule: bool,
    tenant: u64,
    /// Each query is of one of so many, from `tenant` on.
    tenants: u64,
    /// Whether each query has a shape of its own.
    is_unlike: bool,
    /// How often its client asks before it gives up.
    attempts: usize,
}

const PANEL: Shape = Shape {
    share: 1.0,
    workers: Some(4),
    millis: 4.0,
    rounds: 1,
    is_rule: false,
    tenant: 0,
    tenants: 1,
    is_unlike: false,
    attempts: 1,
};
const RULE: Shape = Shape { is_rule: true, ..PANEL };
const SEARCH: Shape = Shape { workers: None, millis: 1.5, rounds: 2, ..PANEL };
const PARSER: Shape = Shape { millis: 100.0, ..PANEL };
const INCIDENT: [Shape; 4] = [
    Shape { share: 0.26, ..RULE },
    Shape { share: 0.54, ..PANEL },
    Shape { share: 0.13, ..SEARCH },
    Shape { share: 0.07, ..PARSER },
];

struct Task {
    occupant: Occupant,
    is_rule: bool,
    used_millis: f64,
    workers: usize,
    left_millis: f64,
    done: oneshot::Sender<Credit>,
}

struct Node {
    room: Room,
    speed: f64,
    /// Oldest first.
    tasks: Vec<Task>,
    owed_millis: f64,
}

impl Node {
    /// As the budget does: rules and then the least used go first, but some turns are the oldest task's.
    fn tick(&mut self, number: u64, now: std::time::Instant) {
        let mut left = CORES * self.speed - std::mem::take(&mut self.owed_millis);
        self.owed_millis = (-left).max(0.0);
        let mut order = Vec::from_iter(0..self.tasks.len());
        order.sort_by_key(|&index| {
            let task = &self.tasks[index];
            let least_millis = least_cost(task.workers).as_secs_f64() * 1000.0;
            let level = ((task.used_millis.max(least_millis) / 4.0) as u32 + 1).ilog2();
            (!task.is_rule, (number % 10 >= 3).then_some(level))
        });
        for index in order {
            let task = &mut self.tasks[index];
            let used = task.left_millis.min(self.speed).min(left.max(0.0));
            left -= used;
            task.left_millis -= used;
            task.used_millis += used;
            let is_long = task.used_millis >= FIRST_LEVEL.as_secs_f64() * 1000.0;
            if task.occupant.stay == Stay::Brief && is_long {
                self.room.leave(task.occupant);
                task.occupant.stay = Stay::Long;
                self.room.enter(task.occupant);
            }
        }
        let has_ended = |task: &mut Task| task.left_millis <= 0.0 || task.done.is_closed();
        for task in Vec::from_iter(self.tasks.extract_if(.., has_ended)) {
            let credit = self.room.credit();
            self.room.leave(task.occupant);
            if !task.done.is_closed() {
                let here = Duration::from_secs_f64(task.used_millis / 1000.0);
                self.room.finish(
                    task.occupant.kind,
                    Cost { here, workers: task.workers as u32 },
                    now,
                );
            }
            _ = task.done.send(credit);
        }
        if number.is_multiple_of(10) {
            self.room.review(now);
        }
        self.room.grants(now).send();
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Ending {
    Answered,
    Refused,
    TimedOut,
}

struct Outcome {
    shape: usize,
    ended_at: Duration,
    took: Duration,
    ending: Ending,
    /// The cost of the tasks that it sent.
    millis: f64,
    tasks: usize,
    asks: usize,
}

impl Outcome {
    fn has_missed(&self) -> bool {
        self.ending != Ending::Answered || self.took > Duration::from_secs(1)
    }
}

struct Cluster {
    nodes: Vec<RefCell<Node>>,
    credits: Vec<Credits>,
    patience: Vec<Patience>,
    random: RefCell<StdRng>,
    began: Instant,
    outcomes: RefCell<Vec<Outcome>>,
}

impl Cluster {
    async fn ask(&self, querier: usize, worker: usize, rank: Rank) -> Result<Vec<usize>> {
        sleep(TICK).await;
        let node = &self.nodes[worker];
        node.borrow_mut().owed_millis += ASK_MILLIS;
        let grant = node.borrow_mut().room.ask(&rank, Instant::now().into_std());
        if let Some((ticket, grant)) = grant {
            defer!(node.borrow_mut().room.give_up(ticket));
            let waited = self.patience[querier].wait(rank, || u64::MAX, grant);
            waited.await.ok_or(Error::Overloaded(String::new()))?.unwrap();
        }
        self.credits[querier].note(MemberId(worker as u64), node.borrow().room.credit());
        Ok(vec![worker])
    }

    async fn run_task(
        &self,
        querier: usize,
        worker: usize,
        rank: Rank,
        workers: usize,
        millis: f64,
    ) {
        let kind = Kind::of(&rank);
        sleep(TICK).await;
        let (done, credit) = oneshot::channel();
        {
            let node = &mut *self.nodes[worker].borrow_mut();
            let stay = if rank.age >= LATE && !rank.is_rule { Stay::Late } else { Stay::Brief };
            let occupant = Occupant { kind, stay };
            node.room.enter(occupant);
            node.room.redeem(kind);
            node.tasks.push(Task {
                occupant,
                is_rule: rank.is_rule,
                used_millis: 0.0,
                workers,
                left_millis: millis,
                done,
            });
        }
        self.credits[querier].note(MemberId(worker as u64), credit.await.unwrap());
    }

    async fn query(self: Rc<Self>, number: usize, shape: Shape) {
        let began = Instant::now();
        let mut outcome = self.attempt(number, shape).await;
        for _ in 1..shape.attempts {
            if outcome.ending != Ending::Answered {
                outcome = self.attempt(number, shape).await;
            }
        }
        self.outcomes.borrow_mut().push(Outcome { took: began.elapsed(), ..outcome });
    }

    async fn attempt(&self, number: usize, shape: Shape) -> Outcome {
        let born = Instant::now();
        let count = self.nodes.len();
        let [querier, first, text] =
            [count, count, 50].map(|end| self.random.borrow_mut().random_range(0..end));
        let millis = shape.millis * self.random.borrow_mut().random_range(0.2..1.8);
        let workers = (first..).take(shape.workers.unwrap_or(count));
        let workers = Vec::from_iter(BTreeSet::from_iter(workers.map(|worker| worker % count)));
        let Shape { mut tenant, tenants, is_rule, .. } = shape;
        if tenants > 1 {
            tenant += self.random.borrow_mut().random_range(0..tenants);
        }
        let hash = if shape.is_unlike { self.random.borrow_mut().random() } else { number as u32 };
        let topic = Topic { shape: hash, text: text as u32 };
        let rank = Rank { tenant, is_rule, topic, ..Rank::default() };
        let aged = || Rank { age: born.elapsed(), ..rank };
        let asks = std::cell::Cell::new(0);
        let mut tasks = 0;
        let work = async {
            let ask = |worker| {
                asks.set(asks.get() + 1);
                self.ask(querier, worker, aged())
            };
            let id = |&worker: &usize| MemberId(worker as u64);
            let room = self.credits[querier].take_room(workers, id, aged, ask);
            let workers = room.await?;
            for _ in 0..shape.rounds {
                tasks += workers.len();
                let rank = aged();
                let run = |&worker| self.run_task(querier, worker, rank, workers.len(), millis);
                join_all(workers.iter().map(run)).await;
                tokio::time::sleep_until(born + MAP_READ).await;
            }
            Result::<_>::Ok(())
        };
        let ending = match tokio::time::timeout(CLIENT_TIMEOUT, work).await {
            Ok(Ok(())) => Ending::Answered,
            Ok(Err(_)) => Ending::Refused,
            Err(_) => Ending::TimedOut,
        };
        Outcome {
            shape: number,
            ended_at: self.began.elapsed(),
            took: born.elapsed(),
            ending,
            millis: millis * tasks as f64,
            tasks,
            asks: asks.get(),
        }
    }
}

/// The queries a second at which a node of this speed is fully used.
fn capacity(nodes: usize, speed: f64, mix: &[Shape]) -> f64 {
    let cost = |shape: &Shape| {
        let workers = shape.workers.unwrap_or(nodes).min(nodes);
        shape.share * shape.millis * (shape.rounds * workers) as f64 / nodes as f64
    };
    1000.0 * CORES * speed / mix.iter().map(cost).sum::<f64>()
}

/// Offers each phase's load, as a multiple of the capacity, for its seconds. The first node has its own speed.
fn simulate(
    seed: u64,
    nodes: usize,
    speed: f64,
    mix: &[Shape],
    phases: &[(f64, u64)],
) -> Vec<Outcome> {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).build().unwrap();
    LocalSet::new().block_on(&runtime, async {
        let node = |index| {
            let speed = if index == 0 { speed } else { 1.0 };
            Node { room: Room::new(4), speed, tasks: Vec::new(), owed_millis: 0.0 }.into()
        };
        let cluster = Rc::new(Cluster {
            nodes: (0..nodes).map(node).collect(),
            credits: (0..nodes).map(|_| Credits::default()).collect(),
            random: StdRng::seed_from_u64(seed).into(),
            began: Instant::now(),
            outcomes: RefCell::default(),
            patience: (0..nodes).map(|_| Patience::default()).collect(),
        });
        let loads =
            phases.iter().flat_map(|&(load, seconds)| (0..seconds * 1000).map(move |_| load));
        let mut due = vec![0.0; mix.len()];
        let per_tick = capacity(nodes, speed, mix) / 1000.0;
        for (tick, load) in (0..).zip(loads) {
            for (number, shape) in mix.iter().enumerate() {
                due[number] += load * per_tick * shape.share;
                while due[number] > 0.0 {
                    due[number] += cluster.random.borrow_mut().random::<f64>().ln();
                    spawn_local(cluster.clone().query(number, *shape));
                }
            }
            let now = Instant::now().into_std();
            cluster.nodes.iter().for_each(|node| node.borrow_mut().tick(tick, now));
            sleep(TICK).await;
        }
        cluster.outcomes.take()
    })
}

/// The figures of the queries that ended in some seconds.
struct Figures<'a>(Vec<&'a Outcome>);

impl<'a> Figures<'a> {
    fn of(all: &'a [Outcome], seconds: Range<u64>) -> Self {
        Self(all.iter().filter(|outcome| seconds.contains(&outcome.ended_at.as_secs())).collect())
    }

    fn asked_from(all: &'a [Outcome], second: u64) -> Self {
        let is_meant = |outcome: &&Outcome| (outcome.ended_at - outcome.took).as_secs() >= second;
        Self(all.iter().filter(is_meant).collect())
    }

    fn shape(&self, shape: usize) -> Self {
        Self(self.0.iter().copied().filter(|outcome| outcome.shape == shape).collect())
    }

    fn count(&self, ending: Ending) -> f64 {
        self.0.iter().filter(|outcome| outcome.ending == ending).count() as f64
    }

    fn answered_share(&self) -> f64 {
        self.count(Ending::Answered) / self.0.len() as f64
    }

    fn missed_share(&self) -> f64 {
        self.0.iter().filter(|outcome| outcome.has_missed()).count() as f64 / self.0.len() as f64
    }

    fn millis(&self, is_answered: bool) -> f64 {
        let is_meant = |outcome: &&&Outcome| (outcome.ending == Ending::Answered) == is_answered;
        self.0.iter().filter(is_meant).map(|outcome| outcome.millis).sum()
    }

    fn asks_per_task(&self) -> f64 {
        let sum =
            |of: fn(&Outcome) -> usize| self.0.iter().map(|outcome| of(outcome)).sum::<usize>();
        sum(|outcome| outcome.asks) as f64 / sum(|outcome| outcome.tasks) as f64
    }

    fn p99(&self) -> Duration {
        let answered = self.0.iter().filter(|outcome| outcome.ending == Ending::Answered);
        let mut times = Vec::from_iter(answered.map(|outcome| outcome.took));
        times.sort();
        times.get(times.len() * 99 / 100).copied().unwrap_or_default()
    }
}

/// Twice the capacity, and then 0.8 of it.
struct Overload {
    outcomes: Vec<Outcome>,
    /// Answers in the last 5 s before the fall, as a share of the capacity.
    rate: f64,
    /// The work of those answers, as a share of the cores.
    used: f64,
    /// The work of the queries that failed in those seconds, as a multiple of the answers'.
    wasted: f64,
    /// The share that are answered of the queries that are asked from 2 s after the fall.
    answered_after: f64,
}

impl Overload {
    fn until(fall: u64, seed: u64, nodes: usize, speed: f64, mix: &[Shape]) -> Self {
        let phases = [(0.3, 1), (2.0, fall - 1), (0.8, 6), (0.0, 10)];
        let outcomes = simulate(seed, nodes, speed, mix, &phases);
        let peak = Figures::of(&outcomes, fall - 5..fall);
        let rate = peak.count(Ending::Answered) / 5.0 / capacity(nodes, speed, mix);
        let used = peak.millis(true) / (5000.0 * CORES * speed * nodes as f64);
        let wasted = peak.millis(false) / peak.millis(true);
        let shares = Vec::from_iter((0..mix.len()).map(|shape| peak.shape(shape).answered_share()));
        // The fall leaves a backlog, whose clients may still time out.
        let answered_after = Figures::asked_from(&outcomes, fall + 2).answered_share();
        println!(
            "seed {seed}, until {fall} s, {nodes} nodes, one at {speed}: rate {rate:.2}, work {used:.2}, wasted {wasted:.3}, \
             answered {shares:.2?}, p99 {:?}, asks a task {:.2}; then {answered_after:.4} answered",
            peak.p99(),
            peak.asks_per_task(),
        );
        Self { outcomes, rate, used, wasted, answered_after }
    }

    fn assert_little_is_wasted(&self) {
        assert!(self.used > 0.9 && self.wasted < 0.05, "work is wasted");
    }

    fn assert_recovery(&self) {
        assert!(self.answered_after > 0.999, "queries fail after the fall");
        let refused = Figures::of(&self.outcomes, 0..u64::MAX).count(Ending::Refused);
        assert_eq!(refused, 0.0, "queries are refused while their clients would wait");
    }
}

/// Checks the limits that every [`Overload`] must keep, and gives its outcomes.
fn overload(seed: u64, fall: u64, nodes: usize, speed: f64, mix: &[Shape]) -> Vec<Outcome> {
    let overload = Overload::until(fall, seed, nodes, speed, mix);
    assert!(overload.rate > 0.9);
    overload.assert_little_is_wasted();
    overload.assert_recovery();
    overload.outcomes
}

#[test]
fn offered_twice_its_capacity_a_cluster_keeps_its_rate_and_then_recovers_at_once() {
    for (seed, fall) in seeds_and_falls() {
        for (nodes, speed) in [(16, 0.3), (16, 1.0), (48, 0.3), (48, 1.0)] {
            let outcomes = overload(seed, fall, nodes, speed, &INCIDENT);
            let peak = Figures::of(&outcomes, fall - 5..fall);
            assert_eq!(peak.shape(0).answered_share(), 1.0, "a rule was refused");
            assert!(peak.shape(2).answered_share() > 0.25, "broad queries starve");
        }
    }
}

#[test]
fn so_does_one_that_gets_only_broad_queries_or_only_dear_ones() {
    for (seed, fall) in seeds_and_falls() {
        for (nodes, speed, shape) in
            [(48, 0.3, SEARCH), (16, 1.0, SEARCH), (16, 1.0, PARSER), (48, 0.3, PARSER)]
        {
            overload(seed, fall, nodes, speed, &[shape]);
        }
    }
}

#[test]
fn a_flood_refuses_no_query_of_another_shape_or_tenant() {
    for (seed, fall) in seeds_and_falls() {
        let other_tenant = Shape { share: 0.02, tenant: 1, ..PARSER };
        let outcomes =
            overload(seed, fall, 16, 1.0, &[PARSER, Shape { share: 0.2, ..PANEL }, other_tenant]);
        let all = Figures::of(&outcomes, 0..u64::MAX);
        assert_eq!([1, 2].map(|shape| all.shape(shape).answered_share()), [1.0; 2]);
        assert!(all.shape(1).p99() < Duration::from_millis(250), "{:?}", all.shape(1).p99());
    }
}

/// All other nodes are mostly idle.
#[test]
#[should_panic = "searches are late"]
fn known_issue_one_very_slow_worker_holds_up_no_broad_query() {
    let searches_missed = |speed: f64| {
        let load = 0.2 * capacity(16, 1.0, &[SEARCH]) / capacity(16, speed, &[SEARCH]);
        let outcomes = simulate(1, 16, speed, &[SEARCH], &[(load, 10), (0.0, 25)]);
        outcomes.iter().filter(|outcome| outcome.has_missed()).count()
    };
    assert_eq!(searches_missed(1.0), 0, "the load is too high even for sound workers");
    assert_eq!(searches_missed(0.05), 0, "searches are late");
}

#[test]
fn queries_that_wait_for_a_very_slow_worker_keep_no_others_from_idle_ones() {
    for (seed, fall) in seeds_and_falls() {
        let broad = Shape { share: 0.025, ..SEARCH };
        let mix = [Shape { share: 0.85, ..PANEL }, broad, broad, broad, broad, broad, broad];
        // The other nodes are then 40% busy.
        let outcomes = simulate(seed, 48, 0.05, &mix, &[(8.0, fall - 3)]);
        let panels = Figures::of(&outcomes, fall - 7..fall - 3).shape(0);
        println!(
            "{:.3} of panels answered, with {:.2} asks a task",
            panels.answered_share(),
            panels.asks_per_task()
        );
        // A twelfth of them need the slow worker.
        assert!(panels.answered_share() > 0.91);
    }
}

#[test]
fn calm_queries_hardly_ever_ask_and_a_burst_is_worked_off() {
    for seed in seeds() {
        let outcomes = simulate(seed, 48, 1.0, &INCIDENT, &[(0.3, 5), (2.0, 2), (0.5, 8)]);
        let asks = Figures::of(&outcomes, 1..5).asks_per_task();
        println!("{asks:.4} asks a task");
        assert!(asks < 0.02);
        assert_eq!(Figures::of(&outcomes, 0..15).answered_share(), 1.0);
    }
}

#[test]
fn in_a_surge_little_more_than_the_excess_is_late_and_nothing_is_refused() {
    for seed in seeds() {
        let outcomes = simulate(seed, 12, 1.0, &[PANEL], &[(0.3, 1), (1.3, 12), (0.3, 9)]);
        assert_eq!(Figures::of(&outcomes, 0..u64::MAX).count(Ending::Refused), 0.0);
        let excess = 0.3 * 12.0 * capacity(12, 1.0, &[PANEL]);
        let missed = outcomes.iter().filter(|outcome| outcome.has_missed()).count() as f64 / excess;
        println!("12 nodes, a surge: {missed:.2} times the excess missed");
        assert!(missed < 1.3);
    }
}

/// As when new nodes take 20 s to own ranges.
#[test]
fn a_client_that_retries_once_loses_no_query_to_a_surge_that_can_be_worked_off_in_time() {
    for seed in seeds() {
        let mix = [Shape { attempts: 2, ..PANEL }];
        let outcomes = simulate(seed, 12, 1.0, &mix, &[(0.3, 1), (1.3, 12), (0.3, 12)]);
        assert_eq!(Figures::of(&outcomes, 0..u64::MAX).answered_share(), 1.0);
    }
}

#[test]
fn a_backlog_delays_no_query_that_comes_after_the_load_has_fallen() {
    for seed in seeds() {
        let outcomes =
            simulate(seed, 12, 1.0, &[PANEL], &[(0.3, 1), (2.0, 16), (0.8, 6), (0.0, 10)]);
        let Figures(later) = Figures::asked_from(&outcomes, 19);
        let missed = later.iter().filter(|outcome| outcome.has_missed()).count();
        assert!(missed * 1000 < later.len(), "{missed} of {}", later.len());
    }
}

#[test]
fn nor_does_the_backlog_of_a_thousand_tenants() {
    for seed in seeds() {
        let mix = [Shape { tenants: 1000, workers: None, millis: 1.0, ..PANEL }];
        let outcomes = simulate(seed, 2, 1.0, &mix, &[(0.3, 1), (2.0, 2), (0.8, 6), (0.0, 10)]);
        let excess = 2.0 * capacity(2, 1.0, &mix);
        let missed = outcomes.iter().filter(|outcome| outcome.has_missed()).count() as f64 / excess;
        println!("1,000 tenants: {missed:.2} times the excess missed");
        assert!(missed < 1.3);
    }
}

#[test]
fn a_flood_of_unlike_queries_delays_no_cheap_shape_of_its_tenant() {
    for seed in seeds() {
        let mix = [Shape { is_unlike: true, ..PARSER }, Shape { share: 2.0, millis: 1.0, ..PANEL }];
        let outcomes = simulate(seed, 8, 1.0, &mix, &[(0.3, 1), (2.0, 8), (0.0, 10)]);
        let panels = Figures::of(&outcomes, 0..u64::MAX).shape(1);
        println!(
            "beside unlike queries: {:.4} missed, p99 {:?}",
            panels.missed_share(),
            panels.p99()
        );
        assert!(panels.missed_share() < 0.01);
    }
}

/// As in the benchmark, a few cheap shapes are most of the queries, and many rare ones half of the work.
#[test]
fn in_a_surge_few_dear_queries_are_late_in_place_of_many_cheap_ones_and_no_shape_starves() {
    let cheap = Shape { share: 0.15, workers: Some(3), millis: 2.0, ..PANEL };
    let dear = Shape { share: 0.01, workers: None, millis: 5.0, ..PANEL };
    let mix = [[cheap; 6].as_slice(), &[dear; 10]].concat();
    for seed in seeds() {
        let outcomes = simulate(seed, 12, 1.0, &mix, &[(0.3, 1), (1.3, 8), (0.0, 10)]);
        let missed = Figures::of(&outcomes, 0..u64::MAX).missed_share();
        println!("cheap and dear: {missed:.3} missed");
        // If all were as likely to be late, the excess would be 0.23 of them.
        assert!(missed < 0.115);
        let surge = Figures::of(&outcomes, 4..9);
        assert!((0..mix.len()).all(|shape| surge.shape(shape).count(Ending::Answered) >= 5.0));
    }
}

/// A late query has the same turns on a core as a new one, and a dear task waits for a dozen others.
#[test]
#[should_panic = "new queries are late"]
fn known_issue_a_backlog_of_dear_queries_delays_no_new_one() {
    let missed = |surge: f64| {
        let outcomes = simulate(1, 16, 1.0, &[PARSER], &[(surge, 8), (0.7, 6), (0.0, 10)]);
        let missed = Figures::asked_from(&outcomes, 10).missed_share();
        println!("after {surge} times the capacity, {missed:.3} missed");
        missed
    };
    assert!(missed(0.7) < 0.05, "the load is too high even with no backlog");
    assert!(missed(2.0) < 0.05, "new queries are late");
}

/// The newest go first, so the backlog is left to time out.
#[test]
#[should_panic = "queries fail after the fall"]
fn known_issue_no_query_fails_from_2_s_after_a_lasting_overload() {
    for (seed, fall) in seeds_and_falls().filter(|&(_, fall)| fall != EARLY_FALL) {
        let outcomes = Overload::until(fall, seed, 16, 1.0, &INCIDENT).outcomes;
        let answered = Figures::of(&outcomes, fall + 2..u64::MAX).answered_share();
        assert!(answered > 0.999, "queries fail after the fall: {answered} are answered");
    }
}
