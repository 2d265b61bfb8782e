//! The memory and the time that late lines take while files are searched for their twins.
//! The heap is counted for the whole process, of which nextest gives each test its own.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::{BoxFuture, join_all, ready};
use object_store::{
    memory::InMemory,
    throttle::{ThrottleConfig, ThrottledStore},
};
use peak_alloc::PeakAlloc;
use tokio::time::{Instant, sleep};
use treering_core::{Batch, Labels, Result, SERVICE_NAME, Tenant, TimeRange, Timestamp};
use treering_engine::{Bounds, Engine, Log, Table};
use treering_files::{Cache, Files};
use treering_logs::{LogBatchBuilder, LogEngine};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

struct Applying(Arc<dyn Table>);

impl Log for Applying {
    fn append(&self, record: Bytes, _: TimeRange) -> BoxFuture<'static, Result<()>> {
        Box::pin(ready(self.0.apply(record)))
    }
}

fn part(streams: Range<i64>, times: &[i64]) -> Bytes {
    let mut builder = LogBatchBuilder::new(&Tenant::default());
    for stream in streams {
        let pod = stream.to_string();
        let image = "x".repeat(8000);
        let labels = [(SERVICE_NAME, "shop"), ("pod", &pod), ("image", &image)];
        builder.stream(Labels::from_pairs(labels).iter());
        times.iter().for_each(|&time| builder.push(Timestamp(time), "done", Default::default()));
    }
    let batch = builder.finish();
    batch.encode(&Vec::from_iter(0..batch.places().len() as u32), &[])
}

fn files(folder: &str, cache: &Cache, get_seconds: u64) -> Files {
    let wait_get_per_call = Duration::from_secs(get_seconds);
    let config = ThrottleConfig { wait_get_per_call, ..ThrottleConfig::default() };
    Files::new(Arc::new(ThrottledStore::new(InMemory::new(), config)), cache.clone(), folder.into())
}

impl Applying {
    /// A table over so many flushes. Each has a line of each stream, at the time of its own number.
    async fn over(engine: &LogEngine, files: Files, flushes: i64, streams: i64) -> Self {
        let mut list = Vec::new();
        for flush in 1..=flushes {
            let table = engine.open(files.clone(), Vec::new().into()).await.unwrap();
            for first in (0..streams).step_by(100) {
                table.apply(part(first..streams.min(first + 100), &[flush])).unwrap();
            }
            table.freeze();
            list.extend(table.flush(flush as u64, &files.writer(flush.to_string())).await.unwrap());
        }
        list.iter().for_each(|file| files.forget(file));
        Self(engine.open(files, list.into()).await.unwrap())
    }

    /// Writes a twin of a stream's first line, and returns how long it took to name it.
    async fn write_twin(&self, stream: i64) -> Duration {
        let began = Instant::now();
        let outcome = self.0.write(part(stream..stream + 1, &[1, 100]), Bounds::ALL, self).await;
        assert_eq!(outcome.unwrap().refusals.count(), 1);
        began.elapsed()
    }
}

#[tokio::test]
async fn late_lines_hold_few_indexes_at_once_however_many_files_they_overlap() {
    let files = files("logs", &Cache::new(16 << 20), 0);
    let log = Applying::over(&LogEngine::default(), files, 20, 1200).await;
    HEAP.reset_peak_usage();
    let before = HEAP.current_usage();
    join_all((0..4).map(|agent| log.write_twin(agent))).await;
    let peak_mib = (HEAP.peak_usage() - before) >> 20;
    assert!(peak_mib < 100, "{peak_mib} MiB");
}

#[tokio::test(start_paused = true)]
async fn late_lines_do_not_fetch_indexes_again_whose_labels_pass_the_cache() {
    let files = files("logs", &Cache::new(16 << 20), 1);
    let log = Applying::over(&LogEngine::default(), files, 5, 1200).await;
    assert!(log.write_twin(0).await > Duration::ZERO);
    let began = Instant::now();
    log.0.write(part(0..1, &[0, 100]), Bounds::ALL, &log).await.unwrap();
    assert_eq!(began.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn the_retry_of_late_lines_waits_for_the_search_that_outlasted_its_first_attempt() {
    // The indexes do not fit in the cache even without their labels.
    let files = files("logs", &Cache::new(64 << 10), 3);
    let log = Applying::over(&LogEngine::default(), files, 5, 1200).await;
    let retry = async {
        sleep(Duration::from_secs(5)).await;
        log.write_twin(0).await
    };
    let (first, second) = tokio::join!(log.write_twin(0), retry);
    assert_eq!([second, log.write_twin(0).await], [first - Duration::from_secs(5), Duration::ZERO]);
}

#[tokio::test(start_paused = true)]
async fn slow_files_of_some_databases_hold_up_no_late_lines_of_another() {
    let engine = LogEngine::default();
    let cache = Cache::new(16 << 20);
    let mut slow = Vec::new();
    for folder in ["a", "b", "c"] {
        slow.push(Applying::over(&engine, files(folder, &cache, 6), 1, 100).await);
    }
    let sound = Applying::over(&engine, files("sound", &cache, 0), 1, 100).await;
    let resends = slow.iter().flat_map(|log| (0..100).map(|agent| log.write_twin(agent)));
    let probes = join_all((1..20).map(async |second| {
        sleep(Duration::from_secs(second)).await;
        sound.write_twin(second as i64).await
    }));
    let (_, waits) = tokio::join!(join_all(resends), probes);
    assert_eq!(waits.into_iter().max(), Some(Duration::ZERO));
}
