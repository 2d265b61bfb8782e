//! The memory that a compaction's totals take. The heap is counted for the whole process, so this has one test.

use std::sync::Arc;

use peak_alloc::PeakAlloc;
use treering_core::{Labels, SERVICE_NAME, Sink, Tenant, Timestamp, Workspace};
use treering_engine::{Phase, local::Local};
use treering_logs::{LogBatchBuilder, LogEngine};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

/// The workspace of a node with 128 MiB.
const WORKSPACE: Workspace = Workspace { bytes: 32 << 20 };

#[tokio::test]
async fn lines_that_each_have_a_level_of_their_own_are_compacted_within_the_workspace() {
    for (lines, level_bytes) in [(1200, 2000), (30_000, 8), (70, 2000)] {
        let local = Local::new(Arc::new(LogEngine::default())).await.unwrap().within(WORKSPACE);
        for flush in 0..8 {
            let mut builder = LogBatchBuilder::new(&Tenant::default());
            builder.stream(Labels::from_pairs([(SERVICE_NAME, "shop")]).iter());
            for at in flush * lines..(flush + 1) * lines {
                let level = Labels::from_pairs([("level", format!("{at:x<level_bytes$}"))]);
                builder.push(Timestamp(1 + at), "request failed", level.iter());
            }
            local.write(Arc::new(builder.finish())).await.unwrap();
            local.flush().await.unwrap();
        }
        HEAP.reset_peak_usage();
        let before = HEAP.current_usage();
        local.compact(Phase::Closed).await.unwrap();
        let held = (HEAP.peak_usage() - before) as u64;
        println!("{} MiB", held >> 20);
        assert!(held <= WORKSPACE.bytes, "levels of {level_bytes} bytes");
        assert_eq!(local.verify().await.unwrap(), 8 * lines as u64);
    }
}
