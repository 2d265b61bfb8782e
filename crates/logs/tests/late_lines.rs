//! The memory that late lines take while files are searched for their twins. The heap is counted
//! for the whole process, so this has one test.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use futures::future::{BoxFuture, join_all, ready};
use object_store::memory::InMemory;
use peak_alloc::PeakAlloc;
use treering_core::{
    Batch, Bounds, Cache, Engine, Files, Labels, Log, Result, SERVICE_NAME, Table, Tenant,
    TimeRange, Timestamp,
};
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
        let (pod, image) = (stream.to_string(), "x".repeat(8000));
        let labels = [(SERVICE_NAME, "shop"), ("pod", &pod), ("image", &image)];
        builder.stream(Labels::from_pairs(labels).iter());
        times.iter().for_each(|&time| builder.push(Timestamp(time), "done", Default::default()));
    }
    let batch = builder.finish();
    batch.encode(&Vec::from_iter(0..batch.places().len() as u32), &[])
}

#[tokio::test]
async fn late_lines_hold_few_indexes_at_once_however_many_files_they_overlap() {
    let files = Files::new(Arc::new(InMemory::new()), Cache::new(16 << 20), "logs".into());
    let (engine, mut list) = (LogEngine::default(), Vec::new());
    for flush in 1..=20 {
        let table = engine.open(files.clone(), Vec::new().into()).await.unwrap();
        for first in (0..1200).step_by(100) {
            table.apply(part(first..first + 100, &[flush])).unwrap();
        }
        table.freeze();
        list.extend(table.flush(flush as u64, &files.writer(flush.to_string())).await.unwrap());
    }
    let log = Applying(engine.open(files, list.into()).await.unwrap());
    HEAP.reset_peak_usage();
    let before = HEAP.current_usage();
    let late =
        (0..4).map(|agent| log.0.write(part(agent..agent + 1, &[1, 100]), Bounds::ALL, &log));
    for outcome in join_all(late).await {
        assert_eq!(outcome.unwrap().refusals.count(), 1);
    }
    let peak_mib = (HEAP.peak_usage() - before) >> 20;
    assert!(peak_mib < 100, "{peak_mib} MiB");
}
