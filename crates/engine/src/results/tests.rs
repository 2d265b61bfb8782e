use std::time::Duration;

use async_trait::async_trait;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;
use crate::{Databases, Scope, Snapshot};
use treering_core::{
    Changes, DatabaseId, Error, Key, KeySet, Query, Selection, Survey, Tenant, Timestamp, wire,
};

const STEP: i64 = 10;
const WIDTH: i64 = 25;

/// Records are bare times. Each thousand nanoseconds are an epoch.
#[derive(Default)]
struct World {
    records: Vec<i64>,
    changes: HashMap<u32, Changes>,
    floor: i64,
    /// What the floor is for a moment, while the next task computes.
    passing_floor: Option<i64>,
    first_epoch: u32,
    is_cut_off: bool,
    computed: Vec<Range<i64>>,
    /// Whether each helper is up.
    helpers: Vec<bool>,
    is_heavy: bool,
    step_cost: Duration,
}

#[derive(Clone)]
struct Node(Arc<Mutex<World>>, Arc<Results>);

impl Node {
    fn new() -> Self {
        Self(Arc::default(), Arc::new(Results::new(1 << 20)))
    }

    fn write(&self, time: i64) {
        let mut world = self.0.lock();
        world.records.push(time);
        let changes = world.changes.entry((time / 1000) as u32).or_default();
        changes.mark(1, TimeRange::around([Timestamp(time)]));
        changes.publish();
    }

    fn shard(&self, tenant: &str) -> Shard {
        let query = Query::new(Tenant::from_stored(tenant), Default::default());
        Shard { query, keys: KeySet::all(), databases: Arc::new(self.clone()) }
    }

    fn task(&self, steps: Range<i64>) -> Count {
        Count { steps, text: "count", world: self.0.clone() }
    }

    async fn ask(&self, steps: Range<i64>) -> Vec<usize> {
        wire::decode(&self.shard("a").reusing(self.task(steps)).await.unwrap()).unwrap()
    }

    /// The steps that asking has to compute.
    async fn cost(&self, steps: Range<i64>) -> Vec<(i64, i64)> {
        self.0.lock().computed.clear();
        assert_eq!(self.ask(steps.clone()).await, self.task(steps).counts());
        self.0.lock().computed.iter().map(|steps| (steps.start, steps.end)).collect()
    }
}

#[async_trait]
impl Databases for Node {
    async fn snapshots(&self, _: &Query, _: Selection) -> Result<Vec<Snapshot>> {
        Ok(Vec::new())
    }

    async fn changes(&self, _: &Query, scope: &Scope) -> Result<Option<Survey>> {
        let world = self.0.lock();
        if world.is_cut_off {
            return Err(Error::Unavailable("the owner is cut off".into()));
        }
        let epochs = scope.time.start.0 / 1000..=(scope.time.end.0 - 1) / 1000;
        let databases =
            (world.changes.iter().filter(|(epoch, _)| epochs.contains(&i64::from(**epoch))))
                .map(|(&epoch, changes)| (DatabaseId { epoch, range: 0 }, changes.clone()));
        Ok(Some(Survey {
            time: scope.time,
            cutoffs: Default::default(),
            floor: Timestamp(world.floor),
            first_epoch: world.first_epoch,
            databases: databases.collect(),
            territories: Vec::new(),
        }))
    }

    fn results(&self) -> Option<Arc<Results>> {
        Some(self.1.clone())
    }

    fn helpers(&self) -> Option<&dyn Helpers> {
        Some(self)
    }
}

#[async_trait]
impl Helpers for Node {
    fn count(&self) -> usize {
        self.0.lock().helpers.len()
    }

    async fn are_needed(&self, _: &Query) {
        if !self.0.lock().is_heavy {
            std::future::pending().await
        }
    }

    async fn run(&self, helper: usize, _: &Query, task: Bytes) -> Result<Bytes> {
        if !self.0.lock().helpers[helper] {
            return Err(Error::Overloaded("busy".into()));
        }
        Ok(wire::encode(&self.task(wire::decode(&task)?).counts()))
    }
}

#[derive(Clone, Serialize)]
struct Count {
    steps: Range<i64>,
    text: &'static str,
    #[serde(skip)]
    world: Arc<Mutex<World>>,
}

impl Count {
    fn counts(&self) -> Vec<usize> {
        let world = self.world.lock();
        let count = |step| {
            let time = self.at(step..step + 1).time();
            let is_counted =
                |&&record: &&i64| record >= world.floor && time.contains(Timestamp(record));
            world.records.iter().filter(is_counted).count()
        };
        self.steps.clone().map(count).collect()
    }
}

impl Stepped for Count {
    fn signal(&self) -> Signal {
        Signal::Logs
    }

    fn steps(&self) -> Range<i64> {
        self.steps.clone()
    }

    fn step_nanos(&self) -> i64 {
        STEP
    }

    fn at(&self, steps: Range<i64>) -> Self {
        Self { steps, ..self.clone() }
    }

    fn time(&self) -> TimeRange {
        let first = self.steps.start * STEP;
        let last = (self.steps.end - 1) * STEP;
        TimeRange::inclusive(Timestamp(first - WIDTH + 1), Timestamp(last))
    }

    async fn compute(self, shard: &Shard) -> Result<Bytes> {
        let (lasting, passing) = {
            let world = &mut *self.world.lock();
            let passing = world.passing_floor.take().unwrap_or(world.floor);
            (std::mem::replace(&mut world.floor, passing), passing)
        };
        shard.query.record(|stats| stats.note_floor(Timestamp(passing)));
        let counts = self.counts();
        self.world.lock().floor = lasting;
        self.world.lock().computed.push(self.steps());
        let cost = self.world.lock().step_cost * self.steps().count() as u32;
        tokio::time::sleep(Duration::from_secs(1) + cost).await;
        Ok(wire::encode(&counts))
    }

    fn encoded(self) -> Option<Bytes> {
        Some(wire::encode(&self.steps))
    }

    fn splice(&self, pieces: &[Piece]) -> Result<Option<Bytes>> {
        let mut counts = vec![0usize; self.steps().count()];
        for piece in pieces {
            piece.copy(&wire::decode::<Vec<usize>>(&piece.reply)?, &mut counts);
        }
        Ok(Some(wire::encode(&counts)))
    }
}

#[tokio::test(start_paused = true)]
async fn a_moved_window_computes_its_edge_and_what_a_write_or_the_floor_has_touched() {
    let node = Node::new();
    (0..1500).step_by(7).for_each(|time| node.write(time));
    assert_eq!(node.cost(10..110).await, [(10, 110)]);
    assert_eq!(node.cost(10..110).await, []);
    assert_eq!(node.cost(12..112).await, [(110, 112)]);
    assert_eq!(node.cost(100..112).await, []);
    node.write(500);
    assert_eq!(node.cost(13..113).await, [(50, 53), (112, 113)]);
    node.0.lock().floor = 126;
    assert_eq!(node.cost(13..113).await, [(13, 15)]);
}

#[tokio::test(start_paused = true)]
async fn a_floor_that_rose_and_fell_during_a_task_leaves_no_step_short() {
    let node = Node::new();
    (0..900).step_by(7).for_each(|time| node.write(time));
    node.0.lock().passing_floor = Some(300);
    node.ask(10..80).await;
    assert_eq!(node.cost(10..80).await, [(10, 33)]);
}

#[tokio::test(start_paused = true)]
async fn an_epoch_that_was_deleted_between_two_equal_floors_leaves_no_step() {
    let node = Node::new();
    (0..1500).step_by(7).for_each(|time| node.write(time));
    node.ask(10..110).await;
    {
        let mut world = node.0.lock();
        world.records.retain(|&time| time >= 1000);
        world.changes.remove(&0);
        world.first_epoch = 1;
    }
    assert_eq!(node.cost(10..110).await, [(10, 110)]);
}

#[tokio::test(start_paused = true)]
async fn any_windows_among_any_writes_get_the_uncached_answer() {
    let node = Node::new();
    let mut random = StdRng::seed_from_u64(1);
    for now in 100..3000 {
        node.write(now - random.random_range(0..20));
        if random.random_ratio(1, 5) {
            node.write(random.random_range(0..now));
        }
        if random.random_ratio(1, 50) {
            node.0.lock().floor = random.random_range(0..now / 2);
        }
        let end =
            now / STEP - if random.random_ratio(1, 10) { random.random_range(0..100) } else { 0 };
        node.cost(end - [1, 2, 30, 120][random.random_range(0..4)]..end).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowd_shares_one_run_and_none_misses_a_write_from_before_it_came() {
    let node = Node::new();
    let crowd = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        node.write(100);
        futures::future::join_all((0..50).map(|_| node.ask(10..12))).await
    };
    let (first, crowd) = tokio::join!(node.ask(10..12), crowd);
    assert_eq!((first, crowd), (vec![0, 0], vec![vec![1, 1]; 50]));
    assert_eq!(node.0.lock().computed.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn an_answer_serves_no_other_tenant_task_or_keys_and_is_not_given_unchecked() {
    let node = Node::new();
    node.ask(1..5).await;
    for other in [node.shard("b"), node.shard("a").within(&Key(7).into())] {
        other.reusing(node.task(1..5)).await.unwrap();
    }
    node.shard("a").reusing(Count { text: "other", ..node.task(1..5) }).await.unwrap();
    node.ask(1..5).await;
    assert_eq!(node.0.lock().computed.len(), 4);
    node.0.lock().is_cut_off = true;
    assert!(node.shard("a").reusing(node.task(1..5)).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn only_a_heavy_task_is_shared_and_its_newest_steps_and_a_busy_helpers_stay() {
    for (is_heavy, expected) in [(false, &[(0, 100)][..]), (true, &[(0, 100), (25, 50), (75, 100)])]
    {
        let node = Node::new();
        (0..1000).step_by(7).for_each(|time| node.write(time));
        node.0.lock().helpers = vec![true, false, true];
        node.0.lock().is_heavy = is_heavy;
        assert_eq!(node.cost(0..100).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn retries_of_a_run_that_is_always_cut_off_add_up_to_its_answer() {
    let node = Node::new();
    (0..9000).step_by(7).for_each(|time| node.write(time));
    node.0.lock().step_cost = Duration::from_millis(50);
    let mut tries = 1;
    let answer = loop {
        // The whole takes 41 s, and each try voids the newest step.
        node.write(8990);
        match tokio::time::timeout(Duration::from_secs(10), node.ask(100..900)).await {
            Ok(answer) => break answer,
            Err(_) => tries += 1,
        }
        assert!(tries < 12);
    };
    assert_eq!(answer, node.task(100..900).counts());
    assert_eq!(node.cost(100..900).await, []);
    node.0.lock().floor = 8000;
    assert_eq!(node.cost(100..900).await, [(100, 803)], "a run that ended leaves no slices");
}
