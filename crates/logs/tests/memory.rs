//! The memory that compaction takes. The heap is counted for the whole process, so this has one test.

use std::sync::Arc;

use peak_alloc::PeakAlloc;
use treering_core::{Labels, SERVICE_NAME, Sink, Tenant, Timestamp};
use treering_engine::{Phase, local::Local};
use treering_logs::{LogBatchBuilder, LogEngine};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const SERVICES: u64 = 160;

#[tokio::test]
async fn compaction_decodes_few_blocks_at_once_however_small_they_are_stored() {
    for is_resent in [false, true] {
        let local = Local::new(Arc::new(LogEngine::default())).await.unwrap();
        for flush in 0..2 {
            for service in 0..SERVICES {
                let mut builder = LogBatchBuilder::new(&Tenant::default());
                builder.stream(Labels::from_pairs([(SERVICE_NAME, service.to_string())]).iter());
                // An index knows the size of lines, but not of metadata.
                let dump =
                    char::from_u32(0x4e00 + service as u32).unwrap().to_string().repeat(300_000);
                let time = Timestamp(if is_resent { 1 } else { 1 + flush });
                builder.push(time, "a dump", Labels::from_pairs([("dump", dump)]).iter());
                local.write(Arc::new(builder.finish())).await.unwrap();
            }
            local.flush().await.unwrap();
        }
        HEAP.reset_peak_usage();
        let before = HEAP.current_usage();
        local.compact(Phase::Closed).await.unwrap();
        let peak_mib = (HEAP.peak_usage() - before) >> 20;
        assert!(peak_mib < 200, "{peak_mib} MiB, resent: {is_resent}");
        assert_eq!(local.verify().await.unwrap(), SERVICES * if is_resent { 1 } else { 2 });
    }
}
