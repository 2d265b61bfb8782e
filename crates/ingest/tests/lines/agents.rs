//! Random agents that batch, resend and restart. The model is the log that each one reads.

use std::collections::BTreeMap;

use itertools::Itertools;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;

const SEEDS: u64 = 200;

/// A stream, a time and a text.
type Line = (u32, i64, String);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Marks {
    Nothing,
    Position(&'static str),
    Key,
}

struct Agent {
    log: Vec<Line>,
    marks: Marks,
    has_twins: bool,
    is_coarse: bool,
    is_otlp: bool,
}

impl Agent {
    /// An agent's streams are its own, unless its lines are marked.
    fn new(number: u32, marks: Marks, has_twins: bool, rng: &mut StdRng) -> Self {
        let tick = *[SECOND, 1_000_000, 125_000_000, 1000].choose(rng).unwrap();
        let is_coarse = tick == SECOND;
        let streams = rng.random_range(1..=3);
        let kinds = rng.random_range(1..=4);
        let density = rng.random_range(0.05..0.9);
        let first_stream = if marks == Marks::Key { 0 } else { 10 * number };
        let mut time = START;
        let line = |place| {
            time += tick * i64::from(!rng.random_bool(density));
            // Without marks, a finer clock that stands on a whole second looks like a coarse one.
            time += tick * i64::from(marks == Marks::Nothing && !is_coarse && time % SECOND == 0);
            let kind = if has_twins { rng.random_range(0..kinds) } else { place };
            (first_stream + rng.random_range(0..streams), time, format!("level=info kind={kind}"))
        };
        let log = (0..60).map(line).collect();
        Self { log, marks, has_twins, is_coarse, is_otlp: rng.random() }
    }

    /// Streams come in any order. `life` counts the agent's restarts.
    fn body(&self, places: &[usize], life: i64, rng: &mut StdRng) -> Vec<u8> {
        let mut places = places.to_vec();
        if matches!(self.marks, Marks::Position(name) if name != "offset") && rng.random() {
            // A collector batches a retry beside its original.
            places.extend_from_within(..rng.random_range(0..=places.len()));
        } else if self.marks == Marks::Key && rng.random() {
            places.reverse();
        }
        let mut streams = Vec::from_iter(places.iter().into_group_map_by(|&&at| self.log[at].0));
        streams.sort_by_key(|stream| stream.0);
        if rng.random() {
            streams.reverse();
        }
        let position = if let Marks::Position(name) = self.marks { Some(name) } else { None };
        let entry = |&at: &usize| {
            let (_, time, line) = &self.log[at];
            if !self.is_otlp {
                let metadata = position.map(|name| json!({name: at.to_string()}));
                return json!([time.to_string(), line, metadata]);
            }
            let attribute = |name| json!({"key": name, "value": {"intValue": at.to_string()}});
            let is_observed = position.is_some_and(|name| name != "offset");
            json!({
                "timeUnixNano": time.to_string(),
                "observedTimeUnixNano": (i64::from(is_observed) * (START + 7 + life)).to_string(),
                "body": text(line),
                "attributes": Vec::from_iter(position.map(attribute)),
            })
        };
        let streams = streams.into_iter().map(|(stream, places)| {
            let name = stream.to_string();
            let entries = places.into_iter().map(entry).collect_vec();
            if !self.is_otlp {
                return json!({"stream": {"app": name}, "values": entries});
            }
            let resource = json!({"attributes": [{"key": "service.name", "value": text(&name)}]});
            json!({"resource": resource, "scopeLogs": [{"logRecords": entries}]})
        });
        let list = if self.is_otlp { "resourceLogs" } else { "streams" };
        json!({list: streams.collect_vec()}).to_string().into()
    }

    /// Whether each stream of a batch has other lines than in the last, and so it is no resend.
    fn is_new_batch(&self, places: &[usize], last: &[Vec<usize>]) -> bool {
        let lines = |places: &[usize], stream| {
            places.iter().map(|&at| &self.log[at]).filter(|line| line.0 == stream).collect_vec()
        };
        places.iter().map(|&at| self.log[at].0).all(|stream| {
            let sent = lines(places, stream);
            let earlier = last.iter().rev().map(|batch| lines(batch, stream));
            let mut earlier = earlier.filter(|lines| !lines.is_empty());
            // An instant may lie in two batches, and not in three.
            let [before, older] = [earlier.next(), earlier.next()];
            before.is_none_or(|before| before != sent)
                && older.is_none_or(|older| older[older.len() - 1].1 < sent[0].1)
        })
    }

    /// Sends the log. Returns the lines that it sent, and how many were named as repeats.
    async fn run(&self, cluster: &Arc<Cluster>, rng: &mut StdRng) -> (Vec<Line>, usize) {
        let gateways = [(); 2].map(|()| cluster.gateway(Timestamp(START)));
        let is_bare = self.marks == Marks::Nothing;
        let rereads = matches!(self.marks, Marks::Position(_))
            || is_bare && !self.has_twins && !self.is_coarse;
        let mut next = 0;
        let mut life = 0;
        let mut named = BTreeMap::new();
        let mut batches = Vec::<Vec<usize>>::new();
        let most = 1 << rng.random_range(0..5);
        let mut requests = Vec::new();
        while next < self.log.len() {
            let places = (next..self.log.len()).take(rng.random_range(1..=most)).collect_vec();
            next += places.len();
            if is_bare && self.has_twins && !self.is_new_batch(&places, &batches) {
                continue;
            }
            let key = (self.marks == Marks::Key).then(|| rng.random::<u64>().to_string());
            requests.push((places.clone(), life, key));
            batches.push(places);
            // A lost reply, or else a queue on disk that is sent again after a restart.
            let resent = match rng.random_range(0..8) {
                0 | 1 => 1,
                2 => requests.len().min(4),
                _ => 0,
            };
            let last = requests.len() - 1;
            for (attempt, at) in [last].into_iter().chain(last + 1 - resent..=last).enumerate() {
                let (places, made_in, key) = &requests[at];
                let path = if self.is_otlp { OTLP } else { LOKI };
                let body = self.body(places, *made_in, rng);
                let reply = post(gateways.choose(rng).unwrap(), path, &body, key.as_deref()).await;
                if let Some((start, _)) = reply.split_once(" refused as a repeat") {
                    let is_observed_anew = rereads
                        && self.is_otlp
                        && life > 0
                        && places.iter().any(|&at| self.log[at].1 % 1_000_000 == 0);
                    let may_be_twin = is_bare || self.marks == Marks::Position("offset");
                    assert!(may_be_twin || is_observed_anew, "{reply}");
                    let count = start.rsplit('"').next().unwrap().parse::<usize>().unwrap();
                    let first = *named.entry(at).or_insert(if attempt == 0 { count } else { 0 });
                    assert!(count == first || life > 0, "{reply}");
                }
            }
            match rng.random_range(0..12) {
                0 if rereads => {
                    (next, life) = (next - rng.random_range(0..=next.min(20)), life + 1)
                }
                1 => cluster.local.flush().await.unwrap(),
                3 => {
                    cluster.local.flush().await.unwrap();
                    cluster.local.reopen().await.unwrap();
                }
                2 => cluster.local.tidy().await.unwrap(),
                _ => {}
            }
        }
        let sent = batches.into_iter().flatten().unique().map(|at| self.log[at].clone());
        (sent.collect(), named.values().sum())
    }
}

/// What is read of one to three agents' logs, what they sent, and how many lines were named.
async fn trial(
    seed: u64,
    switch: Timestamp,
    marks: impl Fn(&mut StdRng) -> Marks,
    has_twins: bool,
) -> (Vec<(i64, String)>, Vec<(i64, String)>, usize) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let cluster = Cluster::new(switch).await;
    let mut sent = Vec::new();
    let mut named = 0;
    for number in 0..rng.random_range(1..=3) {
        let agent = Agent::new(number, marks(rng), has_twins, rng);
        // With keys, even two agents that send the very same requests both count.
        for _ in 0..1 + usize::from(agent.marks == Marks::Key && rng.random()) {
            let (lines, more) = agent.run(&cluster, rng).await;
            sent.extend(lines.into_iter().map(|(_, time, text)| (time, text)));
            named += more;
        }
    }
    sent.sort();
    (cluster.lines().await, sent, named)
}

#[tokio::test]
async fn with_a_position_every_line_counts_once_however_it_is_batched_and_read_again() {
    let names = [
        "log.file.record_offset",
        "log.file.record_number",
        "log.offset",
        "log.record.uid",
        "offset",
    ];
    for seed in 0..SEEDS {
        let (read, sent, _) =
            trial(seed, Timestamp::MIN, |rng| Marks::Position(names.choose(rng).unwrap()), true)
                .await;
        assert_eq!(read, sent, "seed {seed}");
    }
}

#[tokio::test]
async fn with_an_idempotency_key_every_line_counts_once_however_alike_the_requests_are() {
    for seed in 0..SEEDS {
        let (read, sent, _) = trial(seed, Timestamp::MIN, |_| Marks::Key, true).await;
        assert_eq!(read, sent, "seed {seed}");
    }
}

#[tokio::test]
async fn positions_hold_for_lines_that_are_dated_before_an_upgrade() {
    holds_before_an_upgrade(Marks::Position("log.file.record_offset")).await;
}

#[tokio::test]
async fn keys_hold_for_lines_that_are_dated_before_an_upgrade() {
    holds_before_an_upgrade(Marks::Key).await;
}

async fn holds_before_an_upgrade(marks: Marks) {
    for seed in 0..SEEDS {
        let switch = Timestamp(START + [3, 100][seed as usize % 2] * SECOND);
        let (read, sent, _) = trial(seed, switch, |_| marks, true).await;
        assert_eq!(read, sent, "seed {seed}");
    }
}

#[tokio::test]
async fn without_either_lines_that_have_no_twin_count_once() {
    for seed in 0..SEEDS {
        let (read, sent, _) = trial(seed, Timestamp::MIN, |_| Marks::Nothing, false).await;
        assert_eq!(read, sent, "seed {seed}");
    }
}

#[tokio::test]
async fn without_either_a_twin_at_a_batchs_edge_counts_or_is_named() {
    let mut all_named = 0;
    for seed in 0..SEEDS {
        let (read, sent, named) = trial(seed, Timestamp::MIN, |_| Marks::Nothing, true).await;
        assert_eq!(read.len() + named, sent.len(), "seed {seed}");
        let read = read.iter().counts();
        let sent = sent.iter().counts();
        assert!(sent.iter().all(|(line, count)| (1..=*count).contains(&read[line])), "seed {seed}");
        all_named += named;
    }
    assert!(all_named > 50, "{all_named}");
}
