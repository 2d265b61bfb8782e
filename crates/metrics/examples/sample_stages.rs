//! Times each stage of sample storage on Larkspur's data, in CPU time on one thread.
//!
//! `cargo run --release -p treering-metrics --example sample_stages -- PODS SCRAPES SCRAPES_PER_FLUSH`
//! A pod has 200 series, and one database takes them all.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use cpu_time::ProcessTime;
use futures::TryStreamExt;
use treering_core::{Labels, LabelsRef, Matcher, Query, Result, Sink, Tenant, TimeRange};
use treering_engine::{Phase, local::Local};
use treering_load::data::{SECOND_NS, SERIES_PER_POD, Scrape, Spec, World};
use treering_metrics::{MetricsEngine, SampleBatch, label_values, select};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PODS_PER_REQUEST: usize = 10;

/// CPU time and records, by stage.
#[derive(Default)]
struct Stages(BTreeMap<&'static str, (Duration, usize)>);

impl Stages {
    async fn time<T>(
        &mut self,
        name: &'static str,
        records: usize,
        work: impl Future<Output = T>,
    ) -> T {
        let start = ProcessTime::now();
        let result = work.await;
        let stage = self.0.entry(name).or_default();
        *stage = (stage.0 + start.elapsed(), stage.1 + records);
        result
    }
}

/// One scrape of some pods, as a wire decoder would hand it over.
#[derive(Default)]
struct Request {
    labels: String,
    rows: Vec<(Range<usize>, i64, f64)>,
}

impl Request {
    fn fill(&mut self, world: &World, first_slot: usize, number: usize) {
        self.labels.clear();
        self.rows.clear();
        let mut scrape = Scrape::default();
        for slot in first_slot..world.slot_count().min(first_slot + PODS_PER_REQUEST) {
            world.scrape(slot, number as u64, &mut scrape);
            for (index, &value) in scrape.values.iter().enumerate() {
                let start = self.labels.len();
                for (name, value) in world.series_labels(&scrape.pod, index) {
                    Labels::pack(&mut self.labels, name, value);
                }
                self.rows.push((start..self.labels.len(), scrape.time_ms, value));
            }
        }
    }

    fn batch(&self) -> Arc<SampleBatch> {
        let mut batch = SampleBatch::new(&Tenant::default());
        batch.reserve(self.rows.len(), self.labels.len());
        for (labels, time_ms, value) in &self.rows {
            batch.series(LabelsRef::from_packed(&self.labels[labels.clone()]));
            batch.float(*time_ms, *value);
        }
        Arc::new(batch)
    }
}

async fn report_read(local: &Local, title: &str, matchers: &[Matcher]) -> Result<()> {
    for warm in [false, true] {
        let start = ProcessTime::now();
        let shard = local.shard(&Query::default());
        let mut parts = select(&shard, matchers, TimeRange::ALL, Default::default()).await?;
        let mut series = 0;
        let mut samples = 0;
        while let Some(part) = parts.try_next().await? {
            let mut reader = part.read();
            while let Some(found) = reader.next().await? {
                series += 1;
                samples += found.times.len();
            }
        }
        if warm {
            println!("  {title}: {series} series, {samples} samples, {:.1?}", start.elapsed());
        }
    }
    Ok(())
}

async fn report(local: &Local, title: &str, world: &World) -> Result<()> {
    let list = local.list();
    let bytes: u64 = list.iter().map(|file| file.size + file.summary.len() as u64).sum();
    let labels: u64 = list.iter().filter(|file| file.records == 0).map(|file| file.size).sum();
    let samples: u64 = list.iter().map(|file| file.records).sum();
    let each = bytes as f64 / samples as f64;
    println!(
        "{title}: {} files, {bytes} B ({labels} B of labels), {each:.3} B a sample",
        list.len()
    );
    let name = Matcher::equal("__name__", "http_requests_total");
    let service = Matcher::equal("service", &world.services[world.services.len() / 2].name);
    report_read(local, "one name", std::slice::from_ref(&name)).await?;
    report_read(local, "one name of one service", &[name, service]).await?;
    for cache in ["cold", "warm"] {
        let start = ProcessTime::now();
        let shard = local.shard(&Query::default());
        let names = label_values(&shard, "__name__", &[], TimeRange::ALL).await?;
        println!("  {} metric names, {cache}: {:.1?}", names.len(), start.elapsed());
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let argument =
        |n, default| std::env::args().nth(n).map_or(default, |a| a.parse().expect("a number"));
    let pods = argument(1, 2000);
    let scrapes = argument(2, 50);
    let per_flush = argument(3, 3);
    let world = World::new(Spec { pods, ..Spec::larkspur(1.0, 1_800_000_000 * SECOND_NS) });
    let local = Local::new(Arc::new(MetricsEngine::default())).await?;
    let mut stages = Stages::default();
    let series = pods * SERIES_PER_POD;

    let mut request = Request::default();
    for number in 0..scrapes {
        for first_slot in (0..pods).step_by(PODS_PER_REQUEST) {
            request.fill(&world, first_slot, number);
            let rows = request.rows.len();
            let batch = stages.time("1 build a batch", rows, async { request.batch() }).await;
            let stage = if number == 0 { "2 write, new series" } else { "3 write" };
            stages.time(stage, rows, local.write(batch.clone())).await?;
            if number + 1 == scrapes && first_slot % 100 == 0 {
                stages.time("7 retry, unflushed", rows, local.write(batch)).await?;
                request.fill(&world, first_slot, number / 2);
                let old = request.batch();
                stages.time("8 retry, flushed", rows, local.write(old)).await?;
            }
        }
        if number == 0 {
            stages.time("4 flush, new series", series, local.flush()).await?;
        } else if number % per_flush == 0 && number + 1 < scrapes {
            stages.time("5 flush", series * per_flush, local.flush()).await?;
            stages.time("6 compact, live", series * per_flush, local.compact(Phase::Live)).await?;
        }
    }
    report(&local, "live", &world).await?;
    stages.time("9 take over, by series", series, local.reopen()).await?;
    local.flush().await?;
    stages.time("9 compact, closed", series * scrapes, local.compact(Phase::Closed)).await?;
    report(&local, "closed", &world).await?;
    for (name, (cpu, records)) in stages.0 {
        println!("{:>8.1} ns  {}", cpu.as_nanos() as f64 / records as f64, &name[2..]);
    }
    Ok(())
}
