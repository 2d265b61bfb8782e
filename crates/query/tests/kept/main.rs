//! A cache never changes an answer.
//!
//! A seed lets several tasks of one question, each with a window of its own, overtake each other in the real
//! workers, while records arrive late, are deleted, expire and are flushed. The past has a cutover that kept
//! its ranges, one that split them, and an archived epoch, and more cutovers come. `SEEDS=5..6` runs one seed.

mod cluster;
mod signals;

use std::{ops::Range, sync::Arc, time::Duration};

use cluster::{Cluster, Weather};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use signals::{Ask, Cells, Kind, Question};
use tokio::task::JoinHandle;
use treering_core::{Erasure, Signal, Sink, TimeRange, Timestamp};
use treering_engine::{Phase, local::Local};

/// A whole hour, at which the past ends.
const START_MS: i64 = 1_700_002_800_000;
const MINUTE_MS: i64 = 60_000;
const PAST_MS: i64 = 16 * MINUTE_MS;
/// How far ahead of the present an epoch may begin.
const AHEAD_MS: i64 = 20_000;
const TURNS: usize = 120;
const MAX_RUNNING: usize = 8;
/// With so many pods, PromQL keeps an aggregate for every second.
const MANY_PODS: i64 = 330;

/// An ask under way, with the answers that a query without the cache has given since it began.
struct Running {
    ask: Ask,
    answer: JoinHandle<Result<Cells, String>>,
    plain: Vec<Cells>,
}

struct World {
    cluster: Cluster,
    signal: Signal,
    question: Question,
    random: StdRng,
    pods: i64,
    now_ms: i64,
    floor_ms: i64,
    deleted_ms: Vec<Range<i64>>,
    /// No record lies at or after this.
    written_until_ms: i64,
    cutovers_ms: Vec<i64>,
    step_seconds: i64,
    /// Whether graphs begin at any second, and not only at whole steps.
    has_phases: bool,
    /// How far in the future the windows end, as a dashboard's "today" does.
    lead_seconds: i64,
    limit: usize,
    running: Vec<Running>,
    /// What has happened, for a failure's message.
    history: Vec<String>,
    answers_with_records: usize,
}

impl World {
    async fn new(signal: Signal, seed: u64, at_standby: f64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let questions = signals::questions(signal);
        let question = questions[seed as usize % questions.len()];
        let weather = Weather {
            result_bytes: *[4 << 10, 64 << 20, 64 << 20, 64 << 20].choose(&mut random).unwrap(),
            has_moved: random.random(),
            heavy: *[0.0, 0.5].choose(&mut random).unwrap(),
            over_memory: *[0.0, 0.05].choose(&mut random).unwrap(),
            at_standby,
        };
        let (engine, worker) = signals::engine_and_worker(signal);
        let local = Local::new(engine).await.unwrap();
        let is_large = signal == Signal::Metrics && random.random_ratio(1, 3);
        let mut world = Self {
            cluster: Cluster::new(local, signal, worker, weather, seed),
            signal,
            question,
            pods: if is_large { MANY_PODS } else { 12 },
            now_ms: START_MS,
            floor_ms: 0,
            deleted_ms: Vec::new(),
            written_until_ms: START_MS,
            cutovers_ms: Vec::new(),
            step_seconds: *[15, 20, 60].choose(&mut random).unwrap(),
            has_phases: is_large || random.random_ratio(1, 4),
            lead_seconds: *[0, 60].choose(&mut random).unwrap(),
            limit: *[3, 20, 1000].choose(&mut random).unwrap(),
            random,
            running: Vec::new(),
            history: vec![format!("{signal:?}, seed {seed}: {question:?} in {weather:?}")],
            answers_with_records: 0,
        };
        let ranges =
            *[[1, 2, 2], [2, 1, 1], [2, 1, 1], [1, 1, 2]].choose(&mut world.random).unwrap();
        for (minutes_ago, ranges) in [12, 7, 3].into_iter().zip(ranges) {
            world.cut_over(START_MS - minutes_ago * MINUTE_MS, ranges).await;
        }
        world.write(0..world.pods, START_MS - PAST_MS..START_MS).await;
        world.cluster.archive(0).await;
        world
    }

    fn note(&mut self, event: String) {
        self.history.push(format!("{} ms: {event}", self.now_ms - START_MS));
    }

    async fn cut_over(&mut self, start_ms: i64, ranges: u32) {
        self.note(format!("{ranges} ranges from {start_ms}"));
        self.cluster.local.scale(Timestamp::from_millis(start_ms), ranges).await.unwrap();
        self.cutovers_ms.push(start_ms);
    }

    async fn write(&mut self, pods: Range<i64>, time_ms: Range<i64>) {
        self.note(format!("pods {pods:?} write {time_ms:?}"));
        self.written_until_ms = self.written_until_ms.max(time_ms.end);
        let batch = signals::records(
            self.signal,
            pods,
            time_ms.clone(),
            &self.deleted_ms,
            &mut self.random,
        );
        self.cluster.note_write(time_of(time_ms)).await;
        let refusals = self.cluster.local.write(batch).await.unwrap();
        assert!(refusals.is_empty(), "{refusals}");
        self.note_plain_answers().await;
    }

    async fn note_plain_answers(&mut self) {
        for Running { ask, plain, .. } in &mut self.running {
            plain.push(ask.clone().answer(self.cluster.plain()).await.unwrap());
        }
    }

    /// Some time of the past, often beside a cutover.
    fn past_ms(&mut self, length_ms: i64) -> Range<i64> {
        let near_cutover = self.cutovers_ms.choose(&mut self.random).unwrap();
        let start = match self.random.random() {
            true => near_cutover + self.random.random_range(-MINUTE_MS..MINUTE_MS),
            false => self.random.random_range(START_MS - PAST_MS..self.now_ms),
        };
        let start = start.min(self.now_ms - length_ms).max(self.floor_ms);
        start..start + length_ms
    }

    async fn start_ask(&mut self) {
        let random = &mut self.random;
        let ago = if random.random_ratio(1, 5) { random.random_range(0..500) } else { 0 };
        let ago = ago - self.lead_seconds;
        let grain = if self.has_phases { 1 } else { self.step_seconds };
        let end = (self.now_ms / 1000 - ago) / grain * grain;
        let length = *[60, 120, 120, 600, 1200].choose(random).unwrap() + self.lead_seconds;
        let ask = Ask {
            signal: self.signal,
            question: self.question,
            seconds: end - length..end,
            step_seconds: self.step_seconds,
            limit: self.limit,
        };
        self.start(ask).await;
    }

    async fn start(&mut self, ask: Ask) {
        self.note(format!("asks for {:?}", ask.seconds));
        let plain = vec![ask.clone().answer(self.cluster.plain()).await.unwrap()];
        let answer = tokio::spawn(ask.clone().answer(self.cluster.clone()));
        self.running.push(Running { ask, answer, plain });
    }

    async fn take_turn(&mut self) {
        match self.random.random_range(0..100) {
            // A dashboard's panels are refreshed together.
            ..40 => {
                for _ in 0..self.random.random_range(1..=4).min(MAX_RUNNING - self.running.len()) {
                    self.start_ask().await;
                }
            }
            40..50 => self.write(0..self.pods, self.now_ms - 8000..self.now_ms).await,
            50..75 => {
                // A new pod's records are never resends.
                let pod = self.random.random_range(0..2 * self.pods);
                let time_ms = self.past_ms(20_000);
                self.write(pod..pod + 1, time_ms).await;
            }
            // A sender with a fast clock is the first to write to a new epoch.
            75..83 if self.written_until_ms < self.now_ms + AHEAD_MS => {
                let start_ms = (self.written_until_ms.max(self.now_ms) / 1000 + 1) * 1000;
                let ranges = *[1, 1, 1, 2].choose(&mut self.random).unwrap();
                self.cut_over(start_ms, ranges).await;
                self.write(0..self.pods, start_ms..start_ms + 3000).await;
                if self.running.len() < MAX_RUNNING {
                    self.start_ask().await;
                }
            }
            83..86 => self.cluster.flush().await,
            86 => self.cluster.local.compact(Phase::Closed).await.unwrap(),
            87 => self.cluster.archive(self.random.random_range(0..2)).await,
            88 => {
                let time_ms = self.past_ms(30_000);
                self.deleted_ms.push(time_ms.clone());
                let time = time_of(time_ms);
                self.note(format!("deletes {time:?}"));
                self.cluster.local.hide(Erasure { subject: Arc::default(), time });
                self.note_plain_answers().await;
            }
            89 => {
                let into_past_ms = self.random.random_range(-3 * MINUTE_MS..6 * MINUTE_MS);
                self.floor_ms = START_MS - PAST_MS + into_past_ms;
                self.note(format!("the floor moves to {}", self.floor_ms));
                self.cluster.set_floor(Timestamp::from_millis(self.floor_ms));
                self.note_plain_answers().await;
            }
            90..92 if !self.running.is_empty() => {
                let cancelled =
                    self.running.remove(self.random.random_range(0..self.running.len()));
                self.note(format!("cancels {:?}", cancelled.ask.seconds));
                cancelled.answer.abort();
            }
            _ => self.now_ms += 10_000,
        }
        let millis = *[0, 1, 5, 30, 100, 600].choose(&mut self.random).unwrap();
        tokio::time::sleep(Duration::from_millis(millis)).await;
        self.now_ms += millis as i64;
        for ended in Vec::from_iter(self.running.extract_if(.., |each| each.answer.is_finished())) {
            self.judge(ended).await;
        }
    }

    /// Each cell must lie within what the changes since its ask could make of it, in any order. Where
    /// the effect of one depends on another, that is known only if none has changed the answer.
    async fn judge(&mut self, Running { ask, answer, plain }: Running) {
        let answer = tokio::time::timeout(Duration::from_secs(600), answer).await;
        let answer = match answer.expect("no task waits for ever").unwrap() {
            Err(error) if error.contains("--query-memory") => return,
            answer => answer.unwrap(),
        };
        self.note(format!("answers {:?}", ask.seconds));
        if ask.question.0 != Kind::Counts && plain.iter().any(|cells| *cells != plain[0]) {
            return;
        }
        self.answers_with_records += usize::from(!answer.is_empty());
        for name in plain.iter().chain([&answer]).flat_map(Cells::keys) {
            let value_in = |cells: &Cells| cells.get(name).copied().unwrap_or_default();
            let values = Vec::from_iter(plain.iter().map(value_in));
            let changes = values.array_windows().map(|[before, after]| after - before);
            let least = values[0] + changes.clone().filter(|change| *change < 0.0).sum::<f64>();
            let most = values[0] + changes.filter(|change| *change > 0.0).sum::<f64>();
            let rounding = 1e-9 * most.abs();
            assert!(
                (least - rounding..=most + rounding).contains(&value_in(&answer)),
                "{}\n{name} is {}, and without the cache it was {values:?}, in {ask:?}",
                self.history.join("\n"),
                value_in(&answer),
            );
        }
    }

    async fn settle(&mut self) {
        for running in std::mem::take(&mut self.running) {
            self.judge(running).await;
        }
    }
}

fn time_of(millis: Range<i64>) -> TimeRange {
    TimeRange::new(Timestamp::from_millis(millis.start), Timestamp::from_millis(millis.end))
}

async fn run(signal: Signal, seed: u64, at_standby: f64) -> usize {
    let mut world = World::new(signal, seed, at_standby).await;
    for turn in 1..=TURNS {
        if at_standby > 0.0 && turn % 25 == 0 {
            world.note("the holders swap".into());
            world.cluster.swap_holders();
        }
        world.take_turn().await;
        // With nothing else going on, whatever has been kept must give exactly the plain answer.
        if turn % 30 == 0 {
            world.settle().await;
            for _ in 0..3 {
                world.start_ask().await;
                world.settle().await;
            }
        }
    }
    world.answers_with_records
}

fn run_seeds(signal: Signal, usual: Range<u64>, at_standby: f64) {
    let seeds = std::env::var("SEEDS").map_or(usual, |text| {
        let (start, end) = text.split_once("..").expect("SEEDS is a range, such as 0..1000");
        start.parse().unwrap()..end.parse().unwrap()
    });
    let mut answers = 0;
    let mut failed = Vec::new();
    for seed in seeds.clone() {
        let outcome = std::panic::catch_unwind(|| {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            let runtime = builder.enable_time().start_paused(true).build().unwrap();
            runtime.block_on(run(signal, seed, at_standby))
        });
        match outcome {
            Ok(judged) => answers += judged,
            Err(_) => failed.push(seed),
        }
    }
    assert!(failed.is_empty(), "{} seeds failed: {failed:?}", failed.len());
    assert!(answers > 10 * seeds.count(), "only {answers} answers had records");
}

#[test]
fn no_kept_result_changes_an_answer_of_promql() {
    run_seeds(Signal::Metrics, 0..12, 0.0);
}

#[test]
fn no_kept_result_changes_an_answer_of_logql() {
    run_seeds(Signal::Logs, 30..80, 0.0);
}

#[test]
fn no_kept_result_changes_an_answer_of_traceql() {
    run_seeds(Signal::Traces, 30..55, 0.0);
}

#[test]
fn nor_where_a_standby_answers_too_and_the_two_swap() {
    run_seeds(Signal::Metrics, 100..106, 0.7);
    run_seeds(Signal::Logs, 100..115, 0.7);
    run_seeds(Signal::Traces, 100..110, 0.7);
}
