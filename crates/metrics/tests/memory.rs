//! What long series take of the heap. The tests take turns, since they share its count.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    collections::BTreeSet,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use futures::TryStreamExt;
use rand::{
    SeedableRng,
    distr::{Alphanumeric, SampleString},
    rngs::SmallRng,
};
use tokio::sync::Mutex;
use treering_core::{
    Labels, Query, QueryLimits, Result, Sink, Tenant, TimeRange, Timestamp, Workspace,
};
use treering_engine::{Phase, local::Local};
use treering_metrics::{Histogram, MetricsEngine, SampleBatch, Span, select};

const MIB: usize = 1 << 20;
const LONG_SERIES: usize = 30_000;

static HELD: AtomicUsize = AtomicUsize::new(0);
static PEAK: AtomicUsize = AtomicUsize::new(0);
static TURN: Mutex<()> = Mutex::const_new(());

struct Counting;

// SAFETY: every call is passed on unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK.fetch_max(HELD.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        // SAFETY: the caller's promises are those that this needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HELD.fetch_sub(layout.size(), Relaxed);
        // SAFETY: as above.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

/// Runs work, and checks how far the heap grows meanwhile.
async fn within<T>(most_mib: usize, what: &str, work: impl Future<Output = T>) -> T {
    let before = HELD.load(Relaxed);
    PEAK.store(before, Relaxed);
    let outcome = work.await;
    let grown_mib = (PEAK.load(Relaxed) - before) / MIB;
    assert!(grown_mib <= most_mib, "{what} took {grown_mib} MiB");
    outcome
}

async fn write(local: &Local, pods: Range<i64>, mut add: impl FnMut(&mut SampleBatch, i64)) -> u64 {
    let mut batch = SampleBatch::new(&Tenant::default());
    for pod in pods {
        batch.series(Labels::from_pairs([("__name__", "m"), ("pod", &pod.to_string())]).iter());
        add(&mut batch, pod);
    }
    local.write(Arc::new(batch)).await.unwrap().count()
}

/// The time and sum of each histogram, in a query of 32 MiB.
async fn sums(local: &Local, time: TimeRange) -> Result<Vec<(i64, f64)>> {
    let limits = QueryLimits { memory_bytes: 32 << 20, ..QueryLimits::default() };
    let shard = local.shard(&Query::new(Tenant::default(), limits));
    let mut found = Vec::new();
    let mut parts = select(&shard, &[], time, Default::default()).await?;
    while let Some(part) = parts.try_next().await? {
        let mut reader = part.read();
        while let Some(series) = reader.next().await? {
            let sums = series.histograms.iter().map(|histogram| histogram.sum);
            found.extend(series.histogram_times.iter().copied().zip(sums));
        }
    }
    Ok(found)
}

#[tokio::test]
async fn a_long_history_of_one_histogram_is_flushed_merged_and_read_in_pieces() {
    const SAMPLES: i64 = 240_000;
    let _turn = TURN.lock().await;
    let local = Local::new(Arc::new(MetricsEngine::default()));
    let local = local.await.unwrap();
    let mut histogram = Histogram {
        positive_spans: vec![Span { offset: -80, length: 160 }],
        positive_buckets: vec![1.0; 160],
        ..Histogram::default()
    };
    // Three flushes, whose times interleave. Two short series lie beside the long one.
    for flush in 0..3 {
        for first in (0..SAMPLES).step_by(12_000) {
            let add = |batch: &mut SampleBatch, pod| {
                let times = (first + flush..first + 12_000).step_by(3);
                for time_ms in times.take(if pod == 1 { usize::MAX } else { 1 }) {
                    histogram.sum = time_ms as f64;
                    batch.histogram(time_ms, &histogram);
                }
            };
            assert_eq!(write(&local, 0..3, add).await, 0);
        }
        within(80, "a flush", local.flush()).await.unwrap();
    }
    within(80, "a compaction", local.compact(Phase::Closed)).await.unwrap();
    assert_eq!(local.verify().await.unwrap(), SAMPLES as u64 + 2 * 60);
    within(80, "a query", sums(&local, TimeRange::ALL)).await.unwrap_err();
    for first in (0..SAMPLES).step_by(4000) {
        let time =
            TimeRange::new(Timestamp::from_millis(first), Timestamp::from_millis(first + 4000));
        let found = sums(&local, time).await.unwrap();
        assert_eq!(found.len(), if first % 12_000 == 0 { 4006 } else { 4000 });
        assert!(found.iter().all(|&(time_ms, sum)| time_ms as f64 == sum));
    }
}

#[tokio::test]
async fn late_samples_at_scattered_times_are_looked_up_a_block_at_a_time() {
    const PODS: i64 = 500;
    const STEPS: i64 = 10_000;
    let _turn = TURN.lock().await;
    let local = Local::new(Arc::new(MetricsEngine::default()));
    let local = local.await.unwrap();
    for first in (0..STEPS).step_by(2000) {
        let add = |batch: &mut SampleBatch, _| {
            (first..first + 2000).for_each(|n| batch.float(2 * n, 1.0))
        };
        write(&local, 0..PODS, add).await;
        local.flush().await.unwrap();
    }
    local.compact(Phase::Closed).await.unwrap();
    // Every other one meets a stored sample.
    let late = |batch: &mut SampleBatch, pod| batch.float(2 * pod * STEPS / PODS + pod % 2, 0.5);
    assert_eq!(within(16, "a write", write(&local, 0..PODS, late)).await, PODS as u64 / 2);
}

/// 120 MB of labels that hardly compress, in the workspace of a node with 256 MiB.
async fn with_long_labels() -> Local {
    let local = Local::new(Arc::new(MetricsEngine::default())).await.unwrap();
    let local = local.within(Workspace { bytes: 64 << 20 });
    let mut rng = SmallRng::seed_from_u64(1);
    for request in 1..=LONG_SERIES / 1000 {
        let mut batch = SampleBatch::new(&Tenant::default());
        for _ in 0..1000 {
            let value = Alphanumeric.sample_string(&mut rng, 4000);
            batch.series(Labels::from_pairs([("__name__", "m"), ("text", &value)]).iter());
            batch.float(0, 1.0);
        }
        assert_eq!(local.write(Arc::new(batch)).await.unwrap().count(), 0);
        if request % 5 == 0 {
            local.flush().await.unwrap();
        }
    }
    local
}

async fn seed_long_labels_within(most_mib: usize) {
    let _turn = TURN.lock().await;
    let local = with_long_labels().await;
    local.reopen().await.unwrap();
    let seeds = local.tables()[0].seeds(0).0;
    let keys = seeds.map_ok(|batch| Vec::from_iter(batch.places().iter().map(|place| place.0)));
    let keys = within(most_mib, "seeding", keys.try_concat()).await.unwrap();
    assert_eq!([keys.len(), BTreeSet::from_iter(keys).len()], [LONG_SERIES; 2]);
}

#[tokio::test]
async fn series_with_long_labels_are_seeded_within_the_workspace() {
    seed_long_labels_within(64).await;
}

/// A node of 256 MiB that holds 195 refuses writes once it takes 22 more.
#[tokio::test]
#[should_panic = "seeding took"]
async fn known_issue_and_within_what_a_node_at_its_series_limit_has_left() {
    seed_long_labels_within(22).await;
}
