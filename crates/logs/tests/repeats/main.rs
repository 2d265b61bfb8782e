//! Which identical lines are a resend, and which are lines of their own.

mod company;
mod earlier;

use std::{collections::BTreeSet, sync::Arc};

use itertools::Itertools;
use rand::{Rng, SeedableRng, rngs::StdRng};
use treering_core::{Batch, Labels, Query, SERVICE_NAME, Sink, Tenant, TimeRange, Timestamp};
use treering_engine::{Phase, local::Local};
use treering_logs::{Identity, LogBatchBuilder, LogEngine, volumes};

const START_MS: i64 = 1_799_151_747_000;

/// A stream, a time in milliseconds, and a kind of text.
type Line = (u32, i64, u32);

fn labels(stream: u32) -> Labels {
    Labels::from_pairs([(SERVICE_NAME, stream.to_string())])
}

/// Kinds from here on are observed at a nanosecond of their own.
const OBSERVED: u32 = 1000;
/// Each multiple of this in a kind stands for other bytes that are not UTF-8.
const GAP: u32 = 10_000;

fn content(kind: u32) -> (String, Option<(&'static str, String)>) {
    let gap = if kind < GAP { "" } else { "\u{fffd}" };
    let kind = kind % GAP;
    let nanos = START_MS * 1_000_000 + i64::from(kind);
    (
        format!("GET /{kind}{gap} 200"),
        (kind >= OBSERVED).then(|| ("observed_timestamp", nanos.to_string())),
    )
}

fn today(request: &[Line]) -> Arc<dyn Batch> {
    detecting("info", request)
}

fn detecting(level: &str, request: &[Line]) -> Arc<dyn Batch> {
    upgraded_at(Timestamp::MIN, level, request)
}

fn upgraded_at(version_6_from: Timestamp, level: &str, request: &[Line]) -> Arc<dyn Batch> {
    let mut builder = LogBatchBuilder::new(&Tenant::default());
    for &(stream, millis, kind) in request {
        let (text, metadata) = content(kind);
        builder.stream(labels(stream).iter());
        builder.push_line(&treering_logs::Line {
            time: Timestamp::from_millis(START_MS + millis),
            text: &text,
            metadata: Labels::from_pairs(metadata).iter(),
            derived: Some(("detected_level", level)),
            dropped: u64::from(kind / GAP) << 12,
        });
    }
    Arc::new(builder.finish_request(Identity::Current { key: None }, version_6_from))
}

async fn count<'a>(requests: impl IntoIterator<Item = &'a [Line]>) -> u64 {
    count_batches(requests.into_iter().map(today), 7).await
}

/// How many lines these requests leave. Every layout must agree.
async fn count_batches(batches: impl IntoIterator<Item = Arc<dyn Batch>>, per_flush: usize) -> u64 {
    let local = Local::new(Arc::new(LogEngine::default())).await.unwrap();
    for (number, batch) in batches.into_iter().enumerate() {
        local.write(batch).await.unwrap();
        if number % per_flush == 1 % per_flush {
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

/// What a few senders make of logs with whole seconds, some lines of which are late, in batches
/// that may be sorted. No two requests have the same lines in each stream's order.
fn generated_requests(rng: &mut StdRng) -> Vec<Vec<Line>> {
    let mut requests = Vec::new();
    for _ in 0..rng.random_range(1..=3) {
        let [streams, kinds, per_second] = [4, 6, 40].map(|most| rng.random_range(1..=most));
        let late = rng.random_range(0.0..0.1);
        let sorts = rng.random();
        let line = |n: u32| {
            let behind = if rng.random_bool(late) { rng.random_range(1..4) } else { 0 };
            let millis = (i64::from(n / per_second) - behind) * 1000;
            (rng.random_range(0..streams), millis, rng.random_range(0..kinds))
        };
        let log: Vec<Line> = (0..200).map(line).collect();
        let mut rest = &log[..];
        let most = 1 << rng.random_range(0..7);
        while let Some(batch @ [_, ..]) =
            rest.split_off(..rng.random_range(1..=most).min(rest.len()))
        {
            let mut batch = batch.to_vec();
            batch.sort_by_key(|line| (line.0, if sorts { line.1 } else { 0 }));
            // An agent reads other files too, which have finer times.
            batch.extend(rng.random_ratio(1, 4).then(|| (9, 1000 * requests.len() as i64 + 1, 0)));
            requests.push(batch);
        }
    }
    let mut seen = BTreeSet::new();
    requests.retain(|request| seen.insert(request.clone()));
    requests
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
async fn whole_seconds_count_exactly_whatever_their_order_senders_and_unchanged_resends() {
    for seed in 0..60 {
        let mut rng = StdRng::seed_from_u64(seed);
        let requests = generated_requests(&mut rng);
        let mut sent: Vec<_> = requests.iter().map(|request| today(request)).collect();
        for request in &requests {
            let mut again = request.clone();
            // Senders list streams in any order.
            again.sort_by_key(|line| !line.0);
            if rng.random_ratio(1, 3) {
                sent.insert(rng.random_range(0..=sent.len()), today(&again));
            }
        }
        let counted = count_batches(sent, rng.random_range(5..200)).await;
        assert_eq!(counted, requests.concat().len() as u64, "seed {seed}");
    }
}

#[tokio::test]
async fn an_unchanged_resend_counts_once_across_an_upgrade_in_either_order() {
    for seed in 0..20 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut requests = generated_requests(&mut rng);
        requests.truncate(10);
        requests.push(vec![(0, 0, OBSERVED + 1), (0, 1000, OBSERVED + 2), (1, 0, OBSERVED + 3)]);
        requests.push(vec![(0, 0, 1), (0, 1, 1), (0, 1, 1), (0, 2, 1), (1, 0, 1), (1, 1, 2)]);
        let with_gaps =
            |request: &Vec<Line>| request.iter().map(|l| (l.0, l.1, l.2 + 7 * GAP)).collect();
        requests.extend(Vec::from_iter(requests.iter().skip(7).map(with_gaps)));
        let with_one_gap = |request: &Vec<Line>| [request, &[(0, 0, 7 * GAP)][..]].concat();
        requests.extend(Vec::from_iter(requests.iter().take(3).map(with_one_gap)));
        let releases = [earlier::format_1, earlier::format_2, earlier::without_gaps];
        for (request, earlier) in
            requests.iter().flat_map(|request| releases.map(|of| (request, of(request))))
        {
            let old = earlier;
            let new = earlier::before_switch(request);
            let sent = if rng.random() { [old, new.clone(), new] } else { [new, old.clone(), old] };
            let counted = count_batches(sent, rng.random_range(1..4)).await;
            assert_eq!(counted, request.len() as u64, "seed {seed}: {request:?}");
        }
    }
}

#[tokio::test]
async fn a_resend_counts_once_although_another_level_is_detected_in_it() {
    for seed in 0..10 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut requests = generated_requests(rng);
        requests.extend([Vec::from_iter((1..30).map(|n| (7, 1 + n / 5, 0))), vec![(8, 1, 1)]]);
        let with = |level| Vec::from_iter(requests.iter().map(|request| detecting(level, request)));
        let counted =
            count_batches([with("info"), with("error")].concat(), rng.random_range(2..99));
        assert_eq!(counted.await, requests.concat().len() as u64, "seed {seed}");
    }
}

#[tokio::test]
async fn a_log_that_goes_on_across_the_upgrade_from_format_2_counts_exactly() {
    let log = access_log();
    for (size, per_flush) in [(37, 3), (37, 100), (250, 1), (1000, 2)] {
        let requests = || log[..3000].chunks(size);
        let before = requests().map(earlier::format_2);
        let half = requests().count() / 2;
        let sent = before.take(half + 1).chain(requests().skip(half).map(earlier::before_switch));
        assert_eq!(count_batches(sent, per_flush).await, 3000);
    }
}

#[tokio::test]
async fn whole_seconds_that_were_finely_observed_count_once_however_they_are_split() {
    let log: Vec<Line> = (1..=60).map(|n| (0, i64::from(n / 9) * 1000, OBSERVED + n)).collect();
    assert_eq!(count([60, 1, 7, 25].iter().flat_map(|&size| log.chunks(size))).await, 60);
}

#[tokio::test]
async fn whole_seconds_that_share_their_observed_time_count_exactly() {
    let log: Vec<Line> =
        access_log().iter().map(|line| (0, line.1, OBSERVED + 1 + line.2)).collect();
    for (first, size) in [(170, 170), (1, 37), (5999, 1)] {
        let requests = || [&log[..first]].into_iter().chain(log[first..].chunks(size));
        assert_eq!(count(requests().chain(requests())).await, 6000, "{first} {size}");
    }
}

#[tokio::test]
async fn a_storm_of_identical_lines_with_milliseconds_counts_exactly() {
    for (per_ms, size) in [(3, 10), (50, 170), (50, 1000), (7, 100)] {
        let log: Vec<Line> = (0..3400).map(|n| (0, 990 + n / per_ms, 0)).collect();
        assert_eq!(count(log.chunks(size).chain(log.chunks(size))).await, 3400, "{per_ms} {size}");
    }
}

fn stack_traces() -> Vec<Line> {
    (0..20).flat_map(|n| [1, 2, 3, 2, 4].map(|frame| (0, 11 + 137 * n, frame))).collect()
}

#[tokio::test]
async fn a_trace_that_ends_one_request_and_begins_the_next_loses_no_frame_that_recurs() {
    let log = stack_traces();
    assert_eq!(count([&log[..50], &log[45..]]).await, 105);
}

#[tokio::test]
async fn stack_traces_with_a_frame_twice_count_exactly_when_they_are_batched_anew() {
    let log = stack_traces();
    for cut in 10..90 {
        let (head, rest) = log.split_at(cut);
        assert_eq!(count([head, rest]).await, 100, "sent once, and cut at {cut}");
    }
    for cut in (10..90).step_by(5) {
        let (head, rest) = log.split_at(cut);
        assert_eq!(count([head, &log]).await, 100, "resent with more after {cut}");
        assert_eq!(count([&log, head, rest]).await, 100, "resent in two at {cut}");
    }
    let busy = [&log[..5], &[(0, 12, 8)], &log[5..], &[(0, log[99].1 - 2, 9)]].concat();
    assert_eq!(count([&busy[..51], &busy]).await, 102, "resent with more, one of them late");
}

#[tokio::test]
async fn two_senders_that_log_the_same_whole_seconds_in_one_stream_both_count() {
    let log = access_log();
    assert_eq!(count([&log[..], &log[..3050], &log[3050..]]).await, 12_000);
}

#[tokio::test]
async fn an_unchanged_request_is_a_resend_and_other_batches_of_whole_seconds_are_kept() {
    assert_eq!(count([&[(0, 0, 1)][..]; 2]).await, 1);
    let log = [(0, 0, 1), (0, 0, 2), (0, 1000, 3), (0, 1000, 4)];
    assert_eq!(count([&log[..], &log[..2], &log[2..]]).await, 8);
}

#[tokio::test]
async fn a_file_of_whole_seconds_counts_again_where_it_is_read_again_in_other_batches() {
    let log: Vec<Line> = (0..120).map(|n| (0, i64::from(n / 4) * 1000, n)).collect();
    assert_eq!(count(log.chunks(40).chain(log[50..].chunks(40))).await, 120 + 70);
}

#[tokio::test]
async fn a_lone_line_on_a_whole_second_counts_again_in_other_company_unless_its_stream_has_finer_times()
 {
    let lone = (0, 0, 1);
    let resent: [&[Line]; 2] = [&[lone, (1, 7, 2)], &[lone, (1, 9, 3)]];
    assert_eq!(count(resent).await, 2 + 2);
    let finer: &[Line] = &[(0, 5, 4)];
    assert_eq!(count([finer, resent[0], resent[1]]).await, 1 + 1 + 2);
}

#[tokio::test]
async fn a_twin_that_looks_like_part_of_a_resend_counts_once_and_is_not_named() {
    let requests: [&[Line]; 2] = [&[(0, 1, 0), (1, 1, 0)], &[(0, 1, 0), (1, 2, 0)]];
    assert_eq!(count(requests).await, 3);
    assert_eq!(named(&requests, 0, false).await, [0, 0]);
}

#[tokio::test]
async fn a_line_that_ends_one_request_and_begins_the_next_counts_once_and_is_named() {
    let local = Local::new(Arc::new(LogEngine::default())).await.unwrap();
    let first = [(0, 1, 0), (0, 2, 1), (1, 2, 0)];
    let second = [(1, 3, 0), (0, 2, 2), (0, 2, 1)];
    assert!(local.write(today(&first)).await.unwrap().is_empty());
    local.flush().await.unwrap();
    let named = local.write(today(&second)).await.unwrap();
    assert!(named.only_repeats().is_some_and(|refusal| refusal.count == 1), "{named}");
    assert!(named.to_string().contains("GET /1 200"), "{named}");
    // The first reply may have been lost.
    assert_eq!(local.write(today(&second)).await.unwrap(), named);
    assert!(local.write(today(&first)).await.unwrap().is_empty());
    assert_eq!(count([&first[..], &second]).await, 5);
}

/// How many lines the reply to each request names. Between requests come so many flushes, and then
/// perhaps a new owner.
async fn named(requests: &[&[Line]], flushes: usize, moves: bool) -> Vec<u64> {
    let local = Local::new(Arc::new(LogEngine::default())).await.unwrap();
    let mut named = Vec::new();
    for request in requests {
        named.push(local.write(today(request)).await.unwrap().count());
        for _ in 0..flushes {
            local.write(today(&[(9, 1, 0)])).await.unwrap();
            local.flush().await.unwrap();
        }
        if flushes > 2 {
            local.compact(Phase::Closed).await.unwrap();
        }
        if moves {
            local.reopen().await.unwrap();
        }
    }
    named
}

/// Comparing each stored line with each new one takes many minutes.
#[tokio::test]
async fn a_twin_is_soon_found_among_very_many_flushed_lines_of_one_instant() {
    let request = |kinds: std::ops::Range<u32>| Vec::from_iter(kinds.map(|kind| (0, 1, kind)));
    let first = request(0..1000).repeat(300);
    let second = request(1000..2000).repeat(300);
    let second = [second, request(0..1)].concat();
    let started = std::time::Instant::now();
    assert_eq!(named(&[&first, &second], 1, false).await, [0, 1]);
    assert!(started.elapsed().as_secs() < 60, "{:?}", started.elapsed());
}

#[tokio::test]
async fn a_twin_at_an_edge_is_named_in_any_order_of_requests_and_by_any_owner() {
    let cases: [&[&[Line]]; 4] = [
        &[&[(0, 1, 0), (0, 2, 1)], &[(0, 2, 1), (0, 3, 0)]],
        &[
            &[(0, 1, 0), (0, 2, 1)],
            &[(0, 2, 1), (0, 3, 0), (0, 4, 1)],
            &[(0, 4, 1), (0, 99_001, 0)],
        ],
        // The second begins with an older line, and the first ends with a newer one.
        &[&[(0, 1, 0), (0, 3, 1), (0, 4, 0)], &[(0, 3, 1), (0, 2, 0), (0, 5, 0)]],
        // One instant lies in three requests.
        &[&[(0, 1, 0), (0, 2, 1)], &[(0, 2, 2)], &[(0, 2, 1), (0, 2, 3)]],
    ];
    for requests in cases.iter().flat_map(|case| case.iter().copied().permutations(case.len())) {
        let lost = requests.concat().len() as u64 - count(requests.clone()).await;
        for (flushes, moves) in (0..4).cartesian_product([false, true]) {
            let named: u64 = named(&requests, flushes, moves).await.iter().sum();
            assert!(lost > 0 && named == lost, "{named} of {requests:?}, {flushes} {moves}");
        }
    }
}

#[tokio::test]
async fn a_request_of_nothing_but_twins_is_named_by_any_owner_and_so_is_its_retry() {
    let a = (0, 1, 0);
    let x = (0, 2, 1);
    let y = (0, 2, 2);
    let z = (0, 2, 3);
    let b = (0, 3, 0);
    let cases: [(&[&[Line]], u64); 10] = [
        (&[&[x], &[y], &[x, y]], 2),
        (&[&[x], &[b], &[x, b]], 2),
        (&[&[a, x], &[x]], 1),
        (&[&[x, b], &[x]], 1),
        (&[&[a, x], &[(0, 99_001, 0)], &[x]], 1),
        (&[&[x, y, z], &[x, z]], 2),
        (&[&[a, x], &[y, b], &[x, y]], 2),
        (&[&[a, x], &[b, (0, 4, 0)], &[x, b]], 2),
        (&[&[a, x], &[x, b]], 1),
        (&[&[a, x], &[x, b, (0, 4, 0)]], 1),
    ];
    for ((requests, lost), (flushes, moves)) in
        cases.into_iter().cartesian_product((0..4).cartesian_product([false, true]))
    {
        let once = [&vec![0; requests.len() - 1][..], &[lost]].concat();
        let named = named(&requests.repeat(2), flushes, moves).await;
        assert_eq!(named, once.repeat(2), "{requests:?}, {flushes} {moves}");
    }
}

#[tokio::test]
async fn a_resend_or_a_log_that_is_read_again_is_named_by_no_owner() {
    let log: Vec<Line> = (1..=12).map(|n| (0, 20_001 * i64::from(n), n)).collect();
    let requests = [&log[..8], &log[..8], &log[..3], &log[3..4], &log[4..8], &log[5..], &log[5..]];
    for (flushes, moves) in (0..4).cartesian_product([false, true]) {
        assert_eq!(named(&requests, flushes, moves).await, [0; 7], "{flushes} {moves}");
    }
}

#[tokio::test]
async fn a_line_that_goes_on_with_a_second_is_kept() {
    let cases: [[&[Line]; 2]; 7] = [
        // After a slow request's line.
        [&[(0, 0, 1), (0, 3000, 1)], &[(0, 1000, 2), (0, 3000, 1), (0, 4000, 1)]],
        // Alone in its stream both times, beside finer times.
        [&[(0, 1000, 1), (1, 1, 1)], &[(0, 1000, 1), (1, 2, 1)]],
        // With the same company, in another order.
        [&[(0, 0, 1), (0, 0, 2)], &[(0, 0, 2), (0, 0, 1)]],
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
async fn lines_that_differ_only_in_their_gaps_all_count_with_any_clock() {
    let requests: [&[Line]; 6] = [
        &[(0, 1, 0)],
        &[(0, 0, 0)],
        &[(0, 0, 0), (0, 1000, 0)],
        &[(0, 0, 0), (0, 1, 0)],
        &[(0, 0, OBSERVED + 1)],
        &[(0, 1, 0), (0, 1, 0), (0, 2, 0), (0, 3, 0)],
    ];
    for request in requests {
        let with =
            |gap| Vec::from_iter(request.iter().map(|line| (line.0, line.1, line.2 + gap * GAP)));
        for gateway in [today, earlier::before_switch] {
            let sent = [1, 2, 1, 2].map(|gap| gateway(&with(gap)));
            assert_eq!(count_batches(sent, 3).await, 2 * request.len() as u64, "{request:?}");
        }
    }
}

#[tokio::test]
async fn lines_with_gaps_count_once_however_they_are_split() {
    let log: Vec<Line> = (0..30).map(|n| (0, 1 + i64::from(n / 3), (1 + n % 3) * GAP)).collect();
    assert_eq!(count([30, 1, 2].iter().flat_map(|&size| log.chunks(size))).await, 30);
    let alone = [(0, 1000, GAP)];
    let beside = [(0, 1000, GAP), (0, 1001, GAP)];
    assert_eq!(count([&alone[..], &beside]).await, 2);
}

#[tokio::test]
async fn a_line_with_gaps_counts_once_across_the_upgrade_whichever_request_shows_its_clock() {
    let alone = [(0, 1000, GAP)];
    let beside = [(0, 1000, GAP), (0, 1001, 1)];
    let requests = [&alone[..], &beside];
    for (old, new) in requests.into_iter().flat_map(|old| requests.map(|new| (old, new))) {
        let sent = [earlier::without_gaps(old), earlier::before_switch(new)];
        let lines = old.len().max(new.len()) as u64;
        assert_eq!(count_batches(sent.iter().rev().cloned(), 3).await, lines, "{old:?} {new:?}");
        assert_eq!(count_batches(sent, 3).await, lines, "{old:?} {new:?}");
    }
}

#[tokio::test]
async fn whole_seconds_all_count_in_requests_that_differ_only_in_another_lines_gaps() {
    let requests = [1, 2].map(|gap| [(0, 0, 1), (0, 0, gap * GAP)]);
    let counted = count(requests.iter().map(|request| &request[..])).await;
    assert_eq!(counted, 4);
}

#[tokio::test]
async fn a_file_of_milliseconds_counts_once_when_it_is_read_again_from_any_offset() {
    let log: Vec<Line> = (1..=12).map(|n| (0, n.into(), n)).collect();
    for offset in 0..8 {
        assert_eq!(count(log[..8].chunks(4).chain(log[offset..].chunks(3))).await, 12, "{offset}");
    }
}

#[tokio::test]
async fn a_lone_line_counts_once_whether_its_fine_clock_shows_before_or_between_its_copies() {
    let finer: &[Line] = &[(0, 5, 0)];
    let first: &[Line] = &[(0, 1000, 1), (1, 1, 1)];
    let again: &[Line] = &[(0, 1000, 1), (1, 2, 1)];
    for requests in [[finer, first, first, again], [first, finer, first, again]] {
        assert_eq!(count_batches(requests.map(today), 2).await, 4);
    }
}

#[tokio::test]
async fn a_fine_clocks_burst_on_a_whole_second_counts_once() {
    let log = [(0, 999, 0), (0, 1000, 1), (0, 1000, 2), (0, 1000, 2), (0, 1001, 0), (0, 1002, 0)];
    assert_eq!(count([&log[..], &log[..1], &log[1..5], &log[5..]]).await, 6);
}
