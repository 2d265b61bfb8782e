//! The memory that flushes and compactions take. The heap is counted for the whole process, of which nextest gives
//! each test its own.

use std::sync::Arc;

use object_store::memory::InMemory;
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span, TracesData};
use peak_alloc::PeakAlloc;
use prost::Message;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use treering_core::{Matcher, Query, Result, Sink, Tenant, Timestamp, Workspace};
use treering_engine::{Phase, local::Local};
use treering_files::{Cache, Files};
use treering_traces::{Filter, Place, Reader, Search, SpanBatch, SpanEngine, Test};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

/// That of a node with 256 MiB.
const WORKSPACE: Workspace = Workspace { bytes: 64 << 20 };
const REQUEST_SPANS: u64 = 10_000;
const REQUESTS: u64 = 45;
const START: u64 = 1_800_000_000_000_000_000;

fn traces_of_one_span(name: &str, rng: &mut SmallRng) -> SpanBatch {
    let span = |at| Span {
        trace_id: rng.random::<[u8; 16]>().into(),
        span_id: rng.random::<[u8; 8]>().into(),
        name: name.into(),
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

async fn flushed(workspace: Workspace, requests: u64, requests_per_flush: u64) -> Local {
    let local = Local::new(Arc::new(SpanEngine::default())).await.unwrap().within(workspace);
    let mut rng = SmallRng::seed_from_u64(1);
    for request in 1..=requests {
        local.write(Arc::new(traces_of_one_span("", &mut rng))).await.unwrap();
        if request % requests_per_flush == 0 {
            local.flush().await.unwrap();
        }
    }
    local
}

/// The store is in memory too, and deletes nothing, so the peak is taken above what stays.
async fn expect_to_fit(name: &str, work: impl Future<Output = Result<()>>) {
    HEAP.reset_peak_usage();
    work.await.unwrap();
    let held = (HEAP.peak_usage() - HEAP.current_usage()) as u64;
    assert!(held <= WORKSPACE.bytes, "{name} held {} MiB", held >> 20);
}

#[tokio::test]
async fn traces_of_one_span_are_compacted_and_expired_within_the_workspace() {
    for requests_per_flush in [3, REQUESTS] {
        let local = flushed(WORKSPACE, REQUESTS, requests_per_flush).await;
        expect_to_fit("a compaction", local.compact(Phase::Closed)).await;
        expect_to_fit("an expiry", local.expire(Timestamp(START as i64 + 1))).await;
        assert_eq!(local.verify().await.unwrap(), REQUESTS * (REQUEST_SPANS - 1));
    }
}

#[tokio::test]
async fn a_flush_makes_no_copy_of_spans_that_were_packed_for_readers() {
    let local = Local::new(Arc::new(SpanEngine::default())).await.unwrap();
    let mut rng = SmallRng::seed_from_u64(1);
    let name = "n".repeat(1000);
    for _ in 0..6 {
        local.write(Arc::new(traces_of_one_span(&name, &mut rng))).await.unwrap();
        let reader = Reader::new(local.shard(&Query::default()));
        let filter = Filter::Field(Place::Name.into(), Test::Text(Matcher::equal("", "absent")));
        for unit in reader.search(Search { filter, ..Search::default() }).await.unwrap() {
            for unit in unit.split().await.unwrap() {
                unit.read().await.unwrap();
            }
        }
        local.tidy().await.unwrap();
    }
    let table = local.tables().remove(0);
    assert!(table.read_hints().is_some(), "nothing was packed");
    let table_bytes = table.memory_bytes();
    // `Local::flush` would first free its log, which is as large as a copy.
    let files = Files::new(Arc::new(InMemory::new()), Cache::new(1 << 20), "db".into());
    table.freeze();
    let before = HEAP.current_usage();
    HEAP.reset_peak_usage();
    let written = table.flush(0, &files.writer("0".into())).await.unwrap();
    let added = HEAP.peak_usage() - before;
    assert!(added < table_bytes / 2, "a flush of {table_bytes} bytes took {added} more");
    assert_eq!(written[0].records, 6 * REQUEST_SPANS);
}

#[tokio::test]
#[should_panic = "an expiry held"]
async fn known_issue_a_segment_that_a_larger_node_wrote_is_expired_within_the_workspace() {
    let local = flushed(Workspace::LARGEST, 2 * REQUESTS, REQUESTS).await;
    local.compact(Phase::Closed).await.unwrap();
    expect_to_fit("an expiry", local.within(WORKSPACE).expire(Timestamp(START as i64 + 1))).await;
}
