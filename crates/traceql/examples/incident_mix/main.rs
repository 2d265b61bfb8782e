//! The CPU time that the incident's LogQL and TraceQL queries take beside the data, at true density.
//!
//! `cargo run --release -p treering-traceql --example incident_mix -- storm|lines|spans [CALM S] [INCIDENT S] [SEED]`
//!
//! One database gets its share of Larkspur's records in simulated time, and in the last minute its share of 1,000
//! queries a second. Each kind's time is multiplied by the number of such databases. Calls between nodes are left out.
//! With `CHECK` set, each answer is compared with one that uses no kept result.

mod lines;
mod spans;

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, Mutex},
    time::Duration,
};

use async_trait::async_trait;
use axum::{Router, body::Body, http::Request};
use bytes::Bytes;
use cpu_time::ProcessTime;
use tower::ServiceExt;
use treering_core::{Batch, Key, KeyRange, KeySet, Query, Result, Sink};
use treering_engine::{Backend, Phase, Scope, Shard, Worker, local::Local};
use treering_load::data::{Random, SECOND_NS, Spec, Surge, World};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const START_NS: i64 = 1_800_000_000 * SECOND_NS;
const NODES: u64 = 48;
/// Each agent sends a second's records at a time, at one of this many moments of the second.
const TICKS_PER_SECOND: i64 = 50;
const TICK_NS: i64 = SECOND_NS / TICKS_PER_SECOND;
const FLUSH_BYTES: usize = 128 << 20;
/// Queries are asked for two spells of this length. The first starts with no kept result.
const SPELL_NS: i64 = 30 * SECOND_NS;
const STEP_NS: i64 = 15 * SECOND_NS;

/// One database's records and queries.
trait Load {
    /// The batch that arrives now, with about its bytes in a table.
    fn batch(&self, tick: i64, window_ns: Range<i64>) -> (Arc<dyn Batch>, usize);

    /// The queries of one tick.
    fn asks(&self, now_ns: i64, random: &mut Random) -> Vec<Ask>;
}

struct Ask {
    kind: String,
    target: String,
    /// How many tasks of the cluster its first task stands for.
    tasks: f64,
    /// How many queries of the cluster it stands for.
    queries: f64,
}

/// A panel of five minutes to an hour, up to the present.
fn window_ns(now_ns: i64, random: &mut Random) -> Range<i64> {
    now_ns - random.pick(&[5, 5, 15, 15, 30, 60]) * 60 * SECOND_NS..now_ns
}

fn target(path: &str, (name, query): (&str, &str), times: [i64; 2], rest: &str) -> String {
    let query: String = form_urlencoded::byte_serialize(query.as_bytes()).collect();
    format!("{path}?{name}={query}&start={}&end={}&{rest}", times[0], times[1])
}

/// The keys of one node among `parts`.
fn first_keys(parts: u64) -> KeySet {
    KeySet::from_iter([KeyRange::new(Key(0), Key(u64::MAX / parts))])
}

/// Runs only one node's tasks, and times them.
struct Node {
    local: Local,
    work: Worker,
    keys: KeySet,
    /// The current query's rounds: how many tasks each stands for, unless it is the first, and its time.
    rounds: Mutex<Vec<(Option<f64>, Duration)>>,
}

#[async_trait]
impl Backend for Node {
    async fn scatter(&self, query: &Query, scope: Scope, task: Bytes) -> Result<Vec<Bytes>> {
        let mut keys = scope.keys.intersect(&self.keys);
        let mut tasks = None;
        if !self.rounds.lock().expect("nothing panics").is_empty() {
            // A search's later rounds. In a cluster few nodes search again, and each describes about one of 20 traces.
            let Some(&trace) = keys.ranges().first().filter(|keys| keys.first == keys.last) else {
                return Ok(Vec::new());
            };
            tasks = Some(20.0);
            keys = KeySet::from_iter([trace]);
        }
        let began = ProcessTime::now();
        let reply = (self.work)(Shard { keys, ..self.local.shard(query) }, task).await?;
        self.rounds.lock().expect("nothing panics").push((tasks, began.elapsed()));
        Ok(vec![reply])
    }
}

async fn answer(router: &Router, target: &str) -> serde_json::Value {
    let request = Request::get(target).extension(Query::default()).body(Body::empty());
    let response = router.clone().oneshot(request.expect("it is valid")).await.expect("it answers");
    assert!(response.status().is_success(), "{target}: {}", response.status());
    let body = axum::body::to_bytes(response.into_body(), usize::MAX).await.expect("it is whole");
    if std::env::var_os("CHECK").is_none() {
        return serde_json::Value::Null;
    }
    let body: serde_json::Value = serde_json::from_slice(&body).expect("it is JSON");
    serde_json::json!([body["data"]["result"], body["traces"], body["series"]])
}

/// So that a profile can be split by the kind of query.
fn name_thread(name: &str) {
    _ = std::fs::write("/proc/thread-self/comm", name);
}

#[derive(Default)]
struct Tally {
    runs: u32,
    time: Duration,
    cluster_seconds: f64,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let number =
        |at: usize, default| args.get(at).and_then(|text| text.parse().ok()).unwrap_or(default);
    let incident_ns = START_NS + number(1, 3000) * SECOND_NS;
    let end_ns = incident_ns + number(2, 600) * SECOND_NS;
    let surge = Surge {
        ramp_ns: incident_ns..incident_ns + 120 * SECOND_NS,
        factor: 3,
        fall_ns: None,
        bursts: None,
    };
    let spec =
        Spec { seed: number(3, 105) as u64, surge: Some(surge), ..Spec::larkspur(1.0, START_NS) };
    let world = World::new(spec);
    let (load, local, work, keys, router): (Box<dyn Load>, _, Worker, _, fn(_) -> _) =
        match args.first().map(String::as_str) {
            Some("spans") => (
                Box::new(spans::Spans::new(world)),
                Local::new(Arc::new(treering_traces::SpanEngine::default())).await?,
                treering_traceql::work,
                first_keys(NODES),
                treering_traceql::router,
            ),
            name => (
                Box::new(lines::Lines::new(world, name == Some("storm"))),
                Local::new(Arc::new(treering_logs::LogEngine::default())).await?,
                treering_logql::work,
                first_keys(if name == Some("storm") { 4 } else { NODES }),
                treering_logql::router,
            ),
        };
    let node = |local| Arc::new(Node { local, work, keys: keys.clone(), rounds: Mutex::default() });
    let [keeping, plain] = [node(local.reusing_results()), node(local.clone())];
    let [keeping_router, plain_router] = [&keeping, &plain].map(|node| router(node.clone()));

    let mut random = Random::new(1);
    let mut unflushed_bytes = 0;
    let mut tallies = BTreeMap::<String, [Tally; 2]>::new();
    for tick in 1..(end_ns - START_NS) / TICK_NS {
        let now_ns = START_NS + tick * TICK_NS;
        name_thread("writes");
        let (batch, bytes) =
            load.batch(tick % TICKS_PER_SECOND, START_NS.max(now_ns - SECOND_NS)..now_ns);
        local.write(batch).await?;
        local.tidy().await?;
        unflushed_bytes += bytes;
        if unflushed_bytes >= FLUSH_BYTES {
            local.flush().await?;
            local.compact(Phase::Live).await?;
            unflushed_bytes = 0;
        }
        let Ok(asked_ns) = u64::try_from(now_ns + 2 * SPELL_NS - end_ns) else { continue };
        let spell = asked_ns as usize / SPELL_NS as usize;
        for ask in load.asks(now_ns, &mut random) {
            name_thread(&format!("{spell}{}", ask.kind.replace(' ', "_")));
            let began = ProcessTime::now();
            let found = answer(&keeping_router, &ask.target).await;
            let mut at_querier = began.elapsed();
            let mut add = |kind: String, time: Duration, times: f64| {
                let tally = &mut tallies.entry(kind).or_default()[spell];
                tally.runs += 1;
                tally.time += time;
                tally.cluster_seconds += time.as_secs_f64() * times;
            };
            for (tasks, time) in keeping.rounds.lock().expect("nothing panics").drain(..) {
                at_querier -= time;
                match tasks {
                    Some(tasks) => {
                        add(format!("{}: describing", ask.kind), time, tasks * ask.queries)
                    }
                    None => add(ask.kind.clone(), time, ask.tasks * ask.queries),
                }
            }
            add("at the querier".into(), at_querier, ask.queries);
            if !found.is_null() {
                name_thread("check");
                assert!(found == answer(&plain_router, &ask.target).await, "{}", ask.target);
                plain.rounds.lock().expect("nothing panics").clear();
            }
        }
    }
    println!(
        "{:34} {:>7} {:>14} {:>14} {:>12} {:>12}",
        "", "tasks", "ms, filling", "ms, warm", "cores, f.", "cores, warm"
    );
    for (kind, spells) in tallies {
        let [first_ms, later_ms] =
            spells.each_ref().map(|tally| tally.time.as_secs_f64() * 1e3 / f64::from(tally.runs));
        let [first, later] =
            spells.each_ref().map(|tally| tally.cluster_seconds * 1e9 / SPELL_NS as f64);
        println!(
            "{kind:34} {:7} {first_ms:14.3} {later_ms:14.3} {first:12.2} {later:12.2}",
            spells[1].runs
        );
    }
    Ok(())
}

/// How many of `per_second` queries arrive in one tick.
fn arrivals(per_second: f64, random: &mut Random) -> Range<u64> {
    0..(per_second / TICKS_PER_SECOND as f64 + random.unit()) as u64
}
