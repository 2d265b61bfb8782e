//! Cutovers and takeovers change no verdict on colliding series: one undisturbed table is the reference.

use std::sync::Arc;

use futures::TryStreamExt;
use rand::{Rng, SeedableRng, rngs::StdRng};
use treering_core::Batch;
use treering_engine::{Engine, Rivalry};
use treering_metrics::{LOOKBACK_MS, MetricsEngine, STALE_NAN, Variant};

use crate::{
    churn::{flush, scrape, store},
    collisions::{batch_of, of_user},
    durability::Stepped,
    seeds::{self, START_MS},
};

/// An opening reads fewer files than this.
const BURYING_FLUSHES: i64 = 18;

type Sample = (Variant, i64, f64);

struct Epoch {
    start_ms: i64,
    database: Arc<Stepped>,
}

struct Cluster {
    epochs: Vec<Epoch>,
    flushes: i64,
}

impl Cluster {
    async fn new() -> Self {
        let first = Epoch { start_ms: START_MS, database: Stepped::new().await };
        Self { epochs: vec![first], flushes: 0 }
    }

    fn current(&self) -> Arc<Stepped> {
        self.epochs.last().unwrap().database.clone()
    }

    /// Writes as a gateway does, and returns whether the sample was stored.
    async fn takes(&self, sample: Sample) -> bool {
        let batch = batch_of(&[sample]);
        let (outcome, _) = seeds::send(&self.current(), batch.encode(&[0], &[])).await;
        if outcome.incomplete.is_empty() {
            return outcome.refusals.is_empty();
        }
        let part = |is_question, taken| {
            let rivalry = Rivalry { is_question, taken };
            MetricsEngine::default().with_rivalry(batch.encode(&[0], &[0]), &rivalry).unwrap()
        };
        let mut taken = Vec::new();
        for [earlier, next] in self.epochs.array_windows() {
            if next.start_ms > sample.1 - LOOKBACK_MS {
                taken = seeds::send(&earlier.database, part(true, taken)).await.0.refusals.rows;
            }
        }
        seeds::send(&self.current(), part(false, taken)).await.0.refusals.is_empty()
    }

    async fn cut_over(&mut self, start_ms: i64, is_seeded: bool) {
        let database = Stepped::new().await;
        let mut batches = self.current().table.seeds(0).0;
        while is_seeded && let Some(batch) = batches.try_next().await.unwrap() {
            let rows = Vec::from_iter(0..batch.places().len() as u32);
            seeds::send(&database, batch.encode(&rows, &[])).await;
        }
        self.epochs.push(Epoch { start_ms, database });
    }

    /// Opens a database from its files, after so many flushes of other series.
    async fn reopen(&mut self, epoch: usize, flushes: i64, last_ms: i64) {
        let database = &mut self.epochs[epoch].database;
        for _ in 0..flushes {
            self.flushes += 1;
            let pods = self.flushes..self.flushes + 1;
            store(database, &scrape(pods, last_ms, 1.0)).await;
            flush(database, self.flushes).await;
        }
        let list = database.list.lock().clone();
        *database = Stepped::open(database.files.clone(), list).await;
    }
}

/// Three sources of one series start, stop with or without a stale marker, and return.
async fn compare(seed: u64) -> Result<(), String> {
    let mut random = StdRng::seed_from_u64(seed);
    let undisturbed = Cluster::new().await;
    let mut disturbed = Cluster::new().await;
    let sources = [of_user(1), of_user(2), [of_user(3), Variant::NONE][seed as usize % 2]];
    let mut are_running = [false; 3];
    let mut story = String::new();
    let mut now_ms = START_MS;
    for _ in 0..60 {
        now_ms += random.random_range(1..40_000);
        match random.random_range(0..12) {
            0 => {
                let is_seeded = random.random_bool(0.7);
                story += &format!("cutover, seeded: {is_seeded}\n");
                disturbed.cut_over(now_ms, is_seeded).await;
            }
            1 => {
                let epochs = disturbed.epochs.len();
                let epoch = random.random_range(epochs.saturating_sub(2)..epochs);
                // Other senders may be ahead of these.
                let lead_ms = random.random_range(0..90_000);
                let end_ms = disturbed
                    .epochs
                    .get(epoch + 1)
                    .map_or(now_ms + lead_ms, |next| next.start_ms - 1);
                let flushes = if random.random() { 1 } else { BURYING_FLUSHES };
                story += &format!("epoch {epoch} opens after {flushes} flushes\n");
                disturbed.reopen(epoch, flushes, end_ms).await;
            }
            _ => {}
        }
        let source = random.random_range(0..sources.len());
        let was_running = are_running[source];
        are_running[source] ^= random.random_bool(0.25);
        let value = match are_running[source] {
            true => 1.0,
            false if was_running && random.random() => STALE_NAN,
            false => continue,
        };
        let sample = (sources[source], now_ms, value);
        let is_stored = undisturbed.takes(sample).await;
        let second = (now_ms - START_MS) / 1000;
        story += &format!("{second} s: source {source} sends {value}, stored: {is_stored}\n");
        if disturbed.takes(sample).await != is_stored {
            return Err(story);
        }
    }
    Ok(())
}

#[tokio::test]
async fn cutovers_and_takeovers_change_no_verdict() {
    let setting = |name, usual| std::env::var(name).map_or(usual, |text| text.parse().unwrap());
    let first = setting("TREERING_FIRST_SEED", 0);
    let mut wrong = Vec::new();
    for seed in first..first + setting("TREERING_SEEDS", 200) {
        wrong.extend(compare(seed).await.err().map(|story| (story.lines().count(), seed, story)));
    }
    if let Some((_, seed, story)) = wrong.iter().min() {
        panic!("{} seeds differ. The last verdict of seed {seed} does:\n{story}", wrong.len());
    }
}
