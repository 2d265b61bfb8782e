//! The memory that compaction takes. The heap is counted for the whole process, so this has one test.

use std::sync::Arc;

use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span, TracesData};
use peak_alloc::PeakAlloc;
use prost::Message;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use treering_core::{Phase, Sink, Tenant, Timestamp, Workspace, local::Local};
use treering_traces::{SpanBatch, SpanEngine};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

/// That of a node with 256 MiB.
const WORKSPACE: Workspace = Workspace { bytes: 64 << 20 };
const REQUEST_SPANS: u64 = 10_000;
const REQUESTS: u64 = 45;
const START: u64 = 1_800_000_000_000_000_000;

fn traces_of_one_span(rng: &mut SmallRng) -> SpanBatch {
    let span = |at| Span {
        trace_id: rng.random::<[u8; 16]>().into(),
        span_id: rng.random::<[u8; 8]>().into(),
        start_time_unix_nano: START + at,
        end_time_unix_nano: START + at + 1000,
        ..Span::default()
    };
    let scope_spans =
        vec![ScopeSpans { spans: (0..REQUEST_SPANS).map(span).collect(), ..ScopeSpans::default() }];
    let resource_spans = vec![ResourceSpans { scope_spans, ..ResourceSpans::default() }];
    SpanBatch::decode(Tenant::default(), TracesData { resource_spans }.encode_to_vec().into())
        .unwrap()
        .0
}

#[tokio::test]
async fn traces_of_one_span_are_compacted_and_expired_within_the_workspace() {
    for requests_per_flush in [3, REQUESTS] {
        let local = Local::new(Arc::new(SpanEngine::default())).await.unwrap().within(WORKSPACE);
        let mut rng = SmallRng::seed_from_u64(1);
        for request in 1..=REQUESTS {
            local.write(Arc::new(traces_of_one_span(&mut rng))).await.unwrap();
            if request % requests_per_flush == 0 {
                local.flush().await.unwrap();
            }
        }
        // The store is in memory too, and deletes nothing, so the peak is taken above what stays.
        let check = |work: &str| {
            let held = (HEAP.peak_usage() - HEAP.current_usage()) as u64;
            println!("{work}: {} MiB", held >> 20);
            assert!(held <= WORKSPACE.bytes, "{work} of flushes of {requests_per_flush} requests");
            HEAP.reset_peak_usage();
        };
        HEAP.reset_peak_usage();
        local.compact(Phase::Closed).await.unwrap();
        check("compaction");
        local.expire(Timestamp(START as i64 + 1)).await.unwrap();
        check("expiry");
        assert_eq!(local.verify().await.unwrap(), REQUESTS * (REQUEST_SPANS - 1));
    }
}
