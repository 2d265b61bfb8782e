//! Which identical lines are a resend, and which are lines of their own.

use std::sync::Arc;

use rand::{Rng, SeedableRng, rngs::StdRng};
use treering_core::{
    Labels, LabelsRef, Phase, Query, SERVICE_NAME, Sink, Tenant, TimeRange, Timestamp, local::Local,
};
use treering_logs::{LogBatchBuilder, LogEngine, volumes};

const START_MS: i64 = 1_799_151_747_000;

/// A stream, a time in milliseconds, and a kind of text.
type Line = (u32, i64, u32);

/// How many lines these requests leave. Every layout must agree.
async fn count<'a>(requests: impl IntoIterator<Item = &'a [Line]>) -> u64 {
    let local = Local::new(Arc::new(LogEngine::default())).await.unwrap();
    for (number, request) in requests.into_iter().enumerate() {
        let mut builder = LogBatchBuilder::new(&Tenant::default());
        for &(stream, millis, kind) in request {
            builder.stream(Labels::from_pairs([(SERVICE_NAME, stream.to_string())]).iter());
            let time = Timestamp::from_millis(START_MS + millis);
            builder.push(time, &format!("GET /{kind} 200"), LabelsRef::default());
        }
        local.write(Arc::new(builder.finish_request())).await.unwrap();
        if number % 7 == 1 {
            local.flush().await.unwrap();
        }
    }
    let sizes = volumes(&local.shard(&Query::default()), &[], TimeRange::ALL).await.unwrap();
    let entries = sizes.iter().map(|stream| stream.entries).sum();
    local.flush().await.unwrap();
    local.compact(Phase::Closed).await.unwrap();
    assert_eq!(local.verify().await.unwrap(), entries);
    entries
}

/// 200 lines a second of 20 kinds, for 30 seconds.
fn access_log() -> Vec<Line> {
    let mut rng = StdRng::seed_from_u64(1);
    (0..6000).map(|n| (0, n / 200 * 1000, rng.random_range(0..20))).collect()
}

#[tokio::test]
async fn a_log_of_whole_seconds_counts_exactly_however_it_is_batched_and_resent_unchanged() {
    let log = access_log();
    for (first, size) in [(200, 200), (90, 200), (1, 37), (500, 1000)] {
        let requests = || [&log[..first]].into_iter().chain(log[first..].chunks(size));
        assert_eq!(count(requests()).await, 6000);
        assert_eq!(count(requests().chain(requests())).await, 6000);
    }
}

#[tokio::test]
async fn whole_seconds_that_are_batched_anew_repeat_only_where_a_request_begins() {
    let log = access_log();
    assert_eq!(count([&log[..], &log[..3050], &log[3050..]]).await, 6000 + 200 + 150);
}

#[tokio::test]
async fn a_line_that_goes_on_with_a_second_is_kept() {
    let cases: [[&[Line]; 2]; 4] = [
        // Alone in its request.
        [&[(0, 0, 1), (0, 1000, 1)], &[(0, 1000, 1)]],
        // In a quiet stream beside a busy one.
        [&[(0, 1000, 1), (1, 0, 1), (1, 1000, 2)], &[(0, 1000, 1), (1, 2000, 3)]],
        // Dated by when its request began, and so out of order.
        [&[(0, 0, 1), (0, 3000, 1)], &[(0, 2000, 2), (0, 3000, 1), (0, 1000, 2)]],
        // Among lines that the agent dated.
        [
            &[(0, 0, 1), (0, 0, 2), (0, 0, 3), (0, 250, 4), (0, 1000, 1), (0, 1000, 2)],
            &[(0, 1000, 1), (0, 1000, 2), (0, 1750, 4), (0, 2000, 1), (0, 2000, 2), (0, 2000, 3)],
        ],
    ];
    for requests in cases {
        assert_eq!(count(requests).await, requests.concat().len() as u64, "{requests:?}");
    }
}

#[tokio::test]
async fn finer_times_count_once_however_they_are_split() {
    for (streams, step_ms) in [(1, 1), (1, 500), (3, 250)] {
        let log: Vec<Line> =
            (0..30).map(|n| (n % streams, (n / streams) as i64 * step_ms, 0)).collect();
        for sizes in [[1, 30], [30, 1], [1, 2], [2, 3], [7, 4]] {
            assert_eq!(count(sizes.iter().flat_map(|&size| log.chunks(size))).await, 30);
        }
    }
}

#[tokio::test]
async fn a_fine_clocks_burst_on_a_whole_second_counts_once() {
    let log = [(0, 999, 0), (0, 1000, 1), (0, 1000, 2), (0, 1000, 2), (0, 1001, 0), (0, 1002, 0)];
    assert_eq!(count([&log[..], &log[..1], &log[1..5], &log[5..]]).await, 6);
}
