//! What flushes, compactions and queries take of the heap, with spans at the edges of the limits.

#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "api/server.rs"]
mod server;

use std::{sync::Arc, time::Duration};

use object_store::throttle::{ThrottleConfig, ThrottledStore};
use peak_alloc::PeakAlloc;
use prost::encoding::{bytes, fixed64};
use serde_json::json;
use server::{SECOND, Server, Span, T0, span};
use tokio::sync::Mutex;
use treering_engine::Phase;

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;
/// The heap is counted for the whole process.
static ONE_AT_A_TIME: Mutex<()> = Mutex::const_new(());

/// What a node sets aside for a compaction.
const JOB_MIB: usize = 256;

async fn measured<T>(work: impl Future<Output = T>) -> (T, usize) {
    let before = HEAP.current_usage();
    HEAP.reset_peak_usage();
    (work.await, (HEAP.peak_usage() - before) >> 20)
}

fn field(number: u32, content: impl AsRef<[u8]>) -> Vec<u8> {
    let mut out = Vec::new();
    bytes::encode(number, &content.as_ref().to_vec(), &mut out);
    out
}

fn attribute(number: u32, key: &str, text: &str) -> Vec<u8> {
    field(number, [field(1, key), field(2, field(1, text))].concat())
}

fn encoded_span(trace: u128, id: u64, rest: &[u8]) -> Vec<u8> {
    let mut span = [field(1, trace.to_be_bytes()), field(2, id.to_be_bytes())].concat();
    fixed64::encode(7, &(T0 * SECOND + id), &mut span);
    field(2, [&span, rest].concat())
}

/// Takes the members of the resource and of the scope.
fn request(resource: &[u8], scope: &[u8], spans: impl Iterator<Item = Vec<u8>>) -> Vec<u8> {
    let scoped = [field(1, scope), spans.flatten().collect()].concat();
    field(1, [field(1, resource), field(2, scoped)].concat())
}

fn noise(seed: u64, bytes: usize) -> String {
    use rand::{SeedableRng, distr::SampleString};
    rand::distr::Alphanumeric.sample_string(&mut rand::rngs::StdRng::seed_from_u64(seed), bytes)
}

/// Flushes after each request, compacts, and reads everything back.
async fn assert_stored_within_bounds(requests: impl Iterator<Item = Vec<u8>>, spans: u64) {
    let _alone = ONE_AT_A_TIME.lock().await;
    let server = Server::new().await;
    server
        .write(&[Span { start_nanos: T0 * SECOND, ..span(u128::MAX, 1, 0, "", "ordinary") }])
        .await;
    for body in requests {
        server.write_encoded(body).await;
        let store = async {
            // A head is packed once it has been read.
            server.instant("{ name = `ordinary` } | count_over_time()").await;
            server.local.tidy().await.unwrap();
            server.local.flush().await.unwrap();
        };
        let ((), mib) = measured(store).await;
        assert!(mib <= JOB_MIB, "a flush took {mib} MiB");
    }
    let (done, mib) = measured(server.local.compact(Phase::Closed)).await;
    done.unwrap();
    let (status, body) = server.text(&format!("/api/traces/{:x}", u128::MAX), &[]).await;
    assert_eq!(status, 200, "{body}");
    assert!(mib <= JOB_MIB, "the compaction took {mib} MiB");
    assert_eq!(server.local.verify().await.unwrap(), spans + 1);
}

#[tokio::test]
async fn large_spans_that_compress_well_are_compacted_in_bounded_memory() {
    let text = noise(0, 100).repeat(2_000);
    let large = |n: u64| {
        encoded_span((n % 7 + 1).into(), n + 1, &attribute(9, "body", &format!("{n}{text}")))
    };
    let requests = (0..12).map(|n| request(&[], &[], (200 * n..200 * (n + 1)).map(large)));
    assert_stored_within_bounds(requests, 2_400).await;
}

#[tokio::test]
async fn a_trace_whose_scopes_have_more_values_than_a_dictionary_may_stays_readable() {
    let values = field(3, []).repeat(99_990);
    let scoped = |n: u64| {
        let scope = [&field(1, n.to_string()), &values[..]].concat();
        request(&[], &scope, [encoded_span(1, n + 1, &[])].into_iter())
    };
    let requests = (0..7).map(|n| (100 * n..100 * (n + 1)).flat_map(scoped).collect());
    assert_stored_within_bounds(requests, 700).await;
}

#[tokio::test]
async fn spans_that_each_have_a_layout_of_their_own_are_compacted_in_bounded_memory() {
    let keys = Vec::from_iter((0..1_000).map(|key| attribute(9, &format!("key.{key}"), "v")));
    let span_of = |n: usize| {
        let keys = [&keys[..n % 1_000], &keys[n % 1_000 + 1..], &keys[n / 1_000..][..1]].concat();
        encoded_span(n as u128 + 1, 1, &keys.concat())
    };
    let requests = (0..8).map(|n| request(&[], &[], (1_000 * n..1_000 * (n + 1)).map(span_of)));
    assert_stored_within_bounds(requests, 8_000).await;
}

#[tokio::test]
async fn spans_whose_keys_all_differ_are_flushed_in_bounded_memory() {
    let span_of = |n: u64| {
        let keys = (0..50_000).flat_map(|key| field(9, field(1, format!("{n}.{key}"))));
        encoded_span(n as u128 + 1, 1, &Vec::from_iter(keys))
    };
    assert_stored_within_bounds([request(&[], &[], (0..30).map(span_of))].into_iter(), 30).await;
}

#[tokio::test]
async fn long_names_are_not_all_listed() {
    let name = "n".repeat(1 << 20);
    let named = |n: u64| encoded_span(n as u128 + 1, 1, &field(5, format!("{n}{name}")));
    let requests = (0..10).map(|n| request(&[], &[], (30 * n..30 * (n + 1)).map(named)));
    assert_stored_within_bounds(requests, 300).await;
}

#[tokio::test]
async fn a_large_resource_is_not_stored_again_for_every_few_spans() {
    let resource = attribute(1, "large", &noise(1, 4 << 20));
    let spans = (1..=100_000).map(|n| encoded_span(n, 1, &[]));
    assert_stored_within_bounds([request(&resource, &[], spans)].into_iter(), 100_000).await;
}

/// To sort the resource's values for each comparison of two spans would take hours.
#[tokio::test]
async fn spans_with_equal_ids_under_a_resource_of_many_values_are_told_apart_quickly() {
    let resource: Vec<_> = (0..50_000).flat_map(|n| attribute(1, "k", &noise(n, 4))).collect();
    let scoped =
        |n: u64| field(2, [field(1, field(1, n.to_string())), encoded_span(1, 1, &[])].concat());
    let body = field(1, [field(1, resource), (0..20_000).flat_map(scoped).collect()].concat());
    assert_stored_within_bounds([body.clone(), body].into_iter(), 20_000).await;
}

#[tokio::test]
async fn a_value_that_many_spans_share_is_counted_before_it_is_copied_for_each() {
    let _alone = ONE_AT_A_TIME.lock().await;
    let mut server = Server::new().await;
    server.limits.memory_bytes = 32 << 20;
    let large = "b".repeat(200_000);
    let resource = attribute(1, "large", &large);
    let scope = attribute(3, "large", &large);
    let resource = [resource, attribute(1, "service.name", &large)].concat();
    let event = field(11, attribute(3, &large, ""));
    let with_event = [&event[..], &field(11, attribute(3, "large", &large))].concat();
    server
        .write_encoded(request(&resource, &scope, (1..=2_000).map(|n| encoded_span(1, n, &[]))))
        .await;
    server
        .write_encoded(request(&resource, &[], (10..2_000).map(|n| encoded_span(n, 1, &[]))))
        .await;
    let children = (5_000..7_000).map(|id| Span {
        resource: json!({ "service.name": id.to_string() }),
        ..span(1, id, 1, "", "child")
    });
    server.write(&Vec::from_iter(children)).await;
    server
        .write_encoded(request(&[], &[], (1..=1_000).map(|n| encoded_span(2, n, &with_event))))
        .await;
    server.local.flush().await.unwrap();
    server.local.compact(Phase::Closed).await.unwrap();

    let start = T0.to_string();
    let end = (T0 + 60).to_string();
    let end_millis = format!("{}000", T0 + 60);
    let quantiles = itertools::join((1..2_000).map(|n| f64::from(n) / 2e3), ",");
    let mut failures = Vec::new();
    for (path, query) in [
        ("/api/metrics/query_range", "{} | rate() by (resource.large, span:id)"),
        (
            "/api/metrics/query",
            &format!("{{}} | quantile_over_time(duration, {quantiles}) by (resource.large)"),
        ),
        ("/api/metrics/query", "{} | by(resource.large) | by(span:id) | count() > 0 | rate()"),
        ("/api/search", "{} | by(span:id) | by(resource.large)"),
        ("/api/search", "{ resource.large != nil }"),
        ("/api/search", "{}"),
        ("/api/v2/search/tag/event.large/values", ""),
        ("/api/v2/search/tag/event.large/values", "{ duration >= 0 }"),
        ("/api/traces/2", ""),
        ("/jaeger/api/traces/1", ""),
        ("/jaeger/api/dependencies", ""),
    ] {
        let params = [
            ("q", query),
            ("start", &start),
            ("end", &end),
            ("endTs", &end_millis),
            ("limit", "9999"),
            ("spss", "0"),
        ];
        let ((status, _), mib) = measured(server.text(path, &params)).await;
        if ![200, 422].contains(&status) || mib > 100 {
            failures.push(format!("{path} {query:.60}: {status} with {mib} MiB"));
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[tokio::test]
async fn a_key_that_a_resource_repeats_is_not_read_that_often_for_each_span() {
    let _alone = ONE_AT_A_TIME.lock().await;
    let server = Server::new().await;
    let resource = attribute(1, "service.name", "cart").repeat(20_000);
    let spans = (1..=10_000).map(|n| encoded_span(n, 1, &[]));
    server.write_encoded(request(&resource, &[], spans)).await;
    for stage in 0..3 {
        let query = "{ resource.service.name = `cart` } | count_over_time()";
        let (count, mib) = measured(server.instant(query)).await;
        assert!(count == 10_000.0 && mib < 50, "{count} with {mib} MiB at stage {stage}");
        match stage {
            0 => server.local.flush().await.unwrap(),
            _ => server.local.compact(Phase::Closed).await.unwrap(),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn files_that_are_small_only_when_compressed_are_not_all_read_at_once() {
    let _alone = ONE_AT_A_TIME.lock().await;
    let mut server = Server::new().await;
    for file in 0..32 {
        let large = |n: u64| Span {
            attributes: json!({ "text": format!("{n}{}", "a".repeat(50_000)) }),
            ..span(1, 1 + 20 * file + n, 0, "a", "get")
        };
        server.write(&Vec::from_iter((0..20).map(large))).await;
        server.local.flush().await.unwrap();
    }
    let config = ThrottleConfig { wait_get_per_call: Duration::from_secs(1), ..Default::default() };
    let store = Arc::new(ThrottledStore::new(server.local.store().clone(), config));
    server.limits.memory_bytes = 12 << 20;
    let cold = || Server { local: server.local.through(store.clone()), ..server.clone() };
    assert_eq!(cold().instant("{ span.text > `0` } | count_over_time()").await, 640.0);
    let values = cold().json("/api/v2/search/tag/span.text/values", &[]).await;
    assert_eq!(values["tagValues"].as_array().unwrap().len(), 20);
}
