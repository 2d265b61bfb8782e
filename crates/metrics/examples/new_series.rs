//! Times a wave of new series on its way through a gateway, an owner's table and a standby's.
//!
//! `cargo run --release -p treering-metrics --example new_series -- PODS THREADS RANGES SLICES`
//! A pod has 200 series, and a request has ten pods. Each request is cut into `SLICES` parts. Those of
//! twelve requests are joined, and go to `RANGES` tables.
//! If a table has no ceiling of its own, one takes as long as eight.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use cpu_time::ProcessTime;
use futures::{FutureExt, executor::block_on, future::BoxFuture};
use object_store::memory::InMemory;
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use treering_core::{Batch, FileList, Labels, LabelsRef, Result, Tenant, TimeRange};
use treering_engine::{Bounds, Engine, Log, Table};
use treering_files::{Cache, Files};
use treering_load::data::{SECOND_NS, SERIES_PER_POD, Scrape, Spec, World};
use treering_metrics::{MetricsEngine, SampleBatch};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PODS_PER_REQUEST: usize = 10;
const REQUESTS_PER_DEPARTURE: usize = 12;
/// How many records wait for the log before the oldest is applied.
const RECORDS_IN_FLIGHT: usize = 64;

struct Database {
    table: Arc<dyn Table>,
    waiting: Mutex<VecDeque<Bytes>>,
    applied: Mutex<Vec<Bytes>>,
}

impl Log for Database {
    fn append(&self, record: Bytes, _: TimeRange) -> BoxFuture<'static, Result<()>> {
        self.waiting.lock().push_back(record);
        std::future::ready(Ok(())).boxed()
    }
}

impl Database {
    fn apply_all_but(&self, left: usize) {
        let Some(mut applied) = self.applied.try_lock() else { return };
        while self.waiting.lock().len() > left {
            let record = self.waiting.lock().pop_front().expect("one thread takes them");
            self.table.apply(record.clone()).expect("the table wrote it");
            applied.push(record);
        }
    }
}

struct Part {
    slice: usize,
    bytes: Bytes,
}

/// Encodes one scrape of every pod, and says how long that took. The first scrape has labels.
fn parts_of(world: &World, number: u64, slices: usize) -> (Vec<Part>, Duration) {
    let mut parts = Vec::new();
    let mut loose = vec![Vec::new(); slices];
    let engine = MetricsEngine::default();
    let mut spent = Duration::ZERO;
    let mut scrape = Scrape::default();
    let mut packed = String::new();
    let mut firsts = Vec::from_iter((0..world.slot_count()).step_by(PODS_PER_REQUEST));
    // Senders race, so no two scrapes reach a table in the same order.
    let mut random = StdRng::seed_from_u64(number);
    firsts.shuffle(&mut random);
    for (count, &first) in (1..).zip(&firsts) {
        let mut batch = SampleBatch::new(&Tenant::default());
        for slot in first..world.slot_count().min(first + PODS_PER_REQUEST) {
            // Always the first, since pods come and go in later ones.
            world.scrape(slot, 0, &mut scrape);
            for (index, &value) in scrape.values.iter().enumerate() {
                packed.clear();
                for (name, value) in world.series_labels(&scrape.pod, index) {
                    Labels::pack(&mut packed, name, value);
                }
                batch.series(LabelsRef::from_packed(&packed));
                batch.float(scrape.time_ms + 6000 * number as i64, value + number as f64);
            }
        }
        let mut rows = vec![Vec::new(); slices];
        for (row, (key, _)) in (0..).zip(batch.places()) {
            rows[((u128::from(key.0) * slices as u128) >> 64) as usize].push(row);
        }
        let all = Vec::from_iter(0..batch.len() as u32);
        let start = Instant::now();
        for (slice, rows) in rows.iter().enumerate().filter(|(_, rows)| !rows.is_empty()) {
            let complete = if number == 0 { &all[..rows.len()] } else { &[] };
            loose[slice].push(batch.encode(rows, complete));
        }
        if count % REQUESTS_PER_DEPARTURE == 0 || count == firsts.len() {
            let departure = parts.len();
            for (slice, loose) in loose.iter_mut().enumerate() {
                let joined = engine.join(&mut std::mem::take(loose).iter());
                parts.extend(joined.map(|bytes| Part { slice, bytes }));
            }
            parts[departure..].shuffle(&mut random);
        }
        spent += start.elapsed();
    }
    (parts, spent)
}

fn open() -> Result<Arc<dyn Table>> {
    let files = Files::new(Arc::new(InMemory::new()), Cache::new(1 << 28), "db".into());
    block_on(MetricsEngine::default().open(files, FileList::default()))
}

fn main() -> Result<()> {
    let argument = |position, default| {
        std::env::args().nth(position).map_or(default, |text| text.parse().expect("a number"))
    };
    let pods = argument(1, 13_500);
    let threads = argument(2, 3);
    let ranges = argument(3, 1);
    let slices = argument(4, 48);
    let world = World::new(Spec { pods, ..Spec::larkspur(1.0, 1_800_000_000 * SECOND_NS) });
    let series = pods * SERIES_PER_POD;
    let each = |time: Duration| time.as_nanos() as usize / series;

    let mut databases = Vec::new();
    let mut standbys = Vec::new();
    for _ in 0..ranges {
        databases.push(Database {
            table: open()?,
            waiting: Mutex::default(),
            applied: Mutex::default(),
        });
        standbys.push(open()?);
    }
    for (number, title) in [(0, "new series"), (1, "known series")] {
        let (parts, encoding) = parts_of(&world, number, slices);
        let sent: usize = parts.iter().map(|part| part.bytes.len()).sum();
        println!("{title}, each:\n  gateway {:5} ns, {} B sent", each(encoding), sent / series);

        let next = AtomicUsize::new(0);
        let keep_writing = || {
            while let Some(part) = parts.get(next.fetch_add(1, Ordering::Relaxed)) {
                let database = &databases[part.slice * ranges / slices];
                let write = database.table.write(part.bytes.clone(), Bounds::ALL, database);
                let outcome = block_on(write).expect("the part is sound");
                assert!(outcome.refusals.is_empty() && outcome.incomplete.is_empty());
                database.apply_all_but(RECORDS_IN_FLIGHT);
            }
        };
        let cpu = ProcessTime::now();
        let start = Instant::now();
        std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(keep_writing)));
        databases.iter().for_each(|database| database.apply_all_but(0));
        let wall = each(start.elapsed());
        let held: usize = databases.iter().map(|database| database.table.memory_bytes()).sum();
        println!(
            "  owner   {:5} ns, {wall} ns of waiting, {} B held",
            each(cpu.elapsed()),
            held / series
        );

        let mut logged = 0;
        let mut in_order = Duration::ZERO;
        let cpu = ProcessTime::now();
        for (database, standby) in databases.iter().zip(&standbys) {
            for record in database.applied.lock().drain(..) {
                logged += record.len();
                let step = standby.clone().prepare_replay(record)?;
                let start = Instant::now();
                step()?;
                in_order += start.elapsed();
            }
        }
        let in_order = each(in_order);
        println!(
            "  standby {:5} ns, {in_order} ns in order, {} B logged",
            each(cpu.elapsed()),
            logged / series
        );
    }
    Ok(())
}
