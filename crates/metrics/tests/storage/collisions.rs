//! Series that relabelling has given the same labels.

use std::sync::Arc;

use futures::TryStreamExt;
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use treering_core::{Batch, Reason, Sink, Tenant, TimeRange};
use treering_engine::{Bounds, Engine, Phase, Rivalry, local::Local};
use treering_metrics::{
    Histogram, LOOKBACK_MS, MetricsEngine, STALE_NAN, SampleBatch, Source, Variant,
};

use crate::{durability::Stepped, float, labels, local, read, seeds, shard, write};

const MINUTE: i64 = 60_000;
const HOUR: i64 = 60 * MINUTE;
const START: i64 = 100 * HOUR;

pub fn of_user(user: u32) -> Variant {
    let source = Source::of(&labels(&format!("hits,user={user}")), &labels("hits"));
    Variant { source, ..Variant::NONE }
}

pub fn batch_of(samples: &[(Variant, i64, f64)]) -> SampleBatch {
    let mut batch = SampleBatch::new(&Tenant::default());
    for &(variant, time_ms, value) in samples {
        batch.variant(labels("hits").iter(), variant);
        batch.float(time_ms, value);
    }
    batch
}

/// Returns the rows that were refused, all of them as collisions.
async fn send(local: &Local, samples: &[(Variant, i64, f64)]) -> Vec<u32> {
    let mut refusals = local.write(Arc::new(batch_of(samples))).await.unwrap();
    assert!(refusals.iter().all(|refusal| refusal.reason == Reason::Collision), "{refusals}");
    refusals.rows.sort_unstable();
    refusals.rows
}

async fn stored_times(local: &Local) -> Vec<i64> {
    let answer = read(&shard(local, &Tenant::default()), &[], TimeRange::ALL).await.unwrap();
    answer[&labels("hits")].keys().copied().collect()
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    InMemory,
    Flushed,
    Replayed,
    Reopened,
    ReopenedHoursLater,
    Ended,
    EndedAndCompacted,
}

impl Stage {
    const ALL: [Self; 7] = [
        Self::InMemory,
        Self::Flushed,
        Self::Replayed,
        Self::Reopened,
        Self::ReopenedHoursLater,
        Self::Ended,
        Self::EndedAndCompacted,
    ];

    async fn reach(self, local: &Local) {
        let flushes = match self {
            Self::InMemory | Self::Replayed => 0,
            Self::Flushed | Self::Reopened => 1,
            Self::ReopenedHoursLater => 40,
            Self::Ended | Self::EndedAndCompacted => 4,
        };
        for flush in 0..flushes {
            let later = if flushes == 4 { (flush + 2) * HOUR } else { flush * MINUTE };
            let other = |n| (labels(&format!("other,n={n}")), START + later, float(1.0));
            write(local, &Vec::from_iter((0..50).map(other))).await;
            local.flush().await.unwrap();
        }
        match self {
            Self::InMemory | Self::Flushed | Self::Ended => {}
            Self::Replayed => local.promote().await.unwrap(),
            Self::Reopened | Self::ReopenedHoursLater => local.reopen().await.unwrap(),
            Self::EndedAndCompacted => local.compact(Phase::Closed).await.unwrap(),
        }
    }
}

#[tokio::test]
async fn a_second_source_is_refused_among_the_first_ones_samples_and_a_resend_is_not() {
    let pairs =
        [[of_user(1), of_user(2)], [Variant::NONE, of_user(2)], [of_user(1), Variant::NONE]];
    for stage in Stage::ALL {
        for [first, second] in pairs {
            let local = local().await;
            local.promote().await.unwrap();
            let times = [START, START + MINUTE];
            let stored = times.map(|time_ms| (first, time_ms, 7.0));
            assert!(send(&local, &stored).await.is_empty());
            stage.reach(&local).await;
            for _ in 0..2 {
                let rivals = [START, START + 1, START + MINUTE].map(|at| (second, at, 7.0));
                assert_eq!(send(&local, &rivals).await, [0, 1, 2], "{stage:?}");
                assert!(send(&local, &stored).await.is_empty(), "{stage:?}");
            }
            assert_eq!(stored_times(&local).await, times, "{stage:?}");
        }
    }
}

#[tokio::test]
async fn a_flood_of_sources_adds_one_series_whatever_the_order_of_their_times() {
    for step_ms in [-7, 0, 7] {
        let local = local().await;
        for round in 0..3 {
            let sample =
                |user| (of_user(user), START + round * MINUTE + step_ms * i64::from(user), 1.0);
            let samples = Vec::from_iter((0..5000).map(sample));
            assert_eq!(send(&local, &samples).await, Vec::from_iter(1..5000));
        }
        assert_eq!(stored_times(&local).await, [0, 1, 2].map(|round| START + round * MINUTE));
        let bytes = local.tables()[0].series_bytes();
        assert!(bytes < 50_000, "{bytes}");
    }
}

#[tokio::test]
async fn a_source_follows_another_once_a_query_would_no_longer_show_that() {
    for stage in [Stage::InMemory, Stage::Flushed, Stage::Replayed, Stage::Reopened] {
        for (last_value, gap_ms) in [(1.0, LOOKBACK_MS), (STALE_NAN, 1)] {
            let local = local().await;
            local.promote().await.unwrap();
            let earlier = [(of_user(1), START - MINUTE, 1.0), (of_user(1), START, last_value)];
            send(&local, &earlier).await;
            stage.reach(&local).await;
            let later = [gap_ms - 1, gap_ms].map(|after| (of_user(2), START + after, 1.0));
            assert_eq!(send(&local, &later).await, [0], "{stage:?}");
            stage.reach(&local).await;
            let next_ms = START + gap_ms + MINUTE;
            let both = [(of_user(1), next_ms - 1, 1.0), (of_user(2), next_ms, 1.0)];
            assert_eq!(send(&local, &both).await, [0], "{stage:?}");
            assert!(send(&local, &earlier).await.is_empty(), "{stage:?}");
        }
    }
}

/// Prometheus sends a scrape's samples, and then the markers of the series that it no longer had.
#[tokio::test]
async fn a_series_whose_dropped_label_changes_in_a_scrape_misses_no_sample() {
    let sources = [Variant::NONE, of_user(1), of_user(2), of_user(3), of_user(1), of_user(2)];
    for stage in [Stage::InMemory, Stage::Flushed, Stage::Replayed, Stage::Reopened] {
        let local = local().await;
        local.promote().await.unwrap();
        send(&local, &[(sources[0], START, 1.0)]).await;
        let mut times = vec![START];
        for (change, pair) in (1..).zip(sources.windows(2)) {
            stage.reach(&local).await;
            let time_ms = START + change * MINUTE;
            let scrape = [(pair[1], time_ms, 1.0), (pair[0], time_ms, STALE_NAN)];
            for _ in 0..2 {
                assert_eq!(send(&local, &scrape).await, [1], "{stage:?}, change {change}");
            }
            let next = [(of_user(9), time_ms + 1, 1.0), (pair[1], time_ms + 2, 1.0)];
            assert_eq!(send(&local, &next).await, [0], "{stage:?}, change {change}");
            times.extend([time_ms, time_ms + 2]);
        }
        assert_eq!(stored_times(&local).await, times, "{stage:?}");
    }
}

#[tokio::test]
async fn a_stale_histogram_makes_room_for_another_source() {
    for (sum, refused) in [(0.0, 1), (STALE_NAN, 0)] {
        for stage in [Stage::InMemory, Stage::Flushed, Stage::Replayed, Stage::Reopened] {
            let local = local().await;
            let mut batch = batch_of(&[(of_user(1), START - MINUTE, STALE_NAN)]);
            batch.histogram(START, &Histogram { sum, ..Histogram::default() });
            local.write(Arc::new(batch)).await.unwrap();
            stage.reach(&local).await;
            let found = send(&local, &[(of_user(2), START + 1, 1.0)]).await;
            assert_eq!(found.len(), refused, "{sum} {stage:?}");
        }
    }
}

#[tokio::test]
async fn a_series_that_gains_the_dropped_label_goes_on_at_once_and_then_has_one_source() {
    let local = local().await;
    let sources = [Variant::NONE, of_user(1), Variant::NONE, of_user(2), of_user(1)];
    let samples = Vec::from_iter((0..).zip(sources).map(|(n, source)| (source, START + n, 1.0)));
    assert_eq!(send(&local, &samples).await, [2, 3]);
}

#[tokio::test]
async fn a_source_goes_on_under_another_spelling_and_beside_its_imported_copy() {
    let local = local().await;
    let spelled = |hash: u64| Variant { source: of_user(1).source, ..Variant::of(hash << 40) };
    let imported = |source: Source| Variant { source: source.imported(), ..Variant::NONE };
    let samples = [
        (spelled(1), START, 1.0),
        (spelled(2), START + 1, 1.0),
        (imported(Source::AS_SENT), START - 1, 1.0),
        (imported(Source::AS_SENT), START + 1, 1.0),
        (imported(Source::AS_SENT), START + 2, 1.0),
        (spelled(2), START + 2, 1.0),
        (spelled(2), START + 3, 1.0),
        (imported(of_user(2).source), START + 4, 1.0),
    ];
    assert_eq!(send(&local, &samples).await, [7]);
    assert_eq!(stored_times(&local).await, Vec::from_iter(START - 1..=START + 3));
}

/// Other series go on for `flushes` seconds, with a flush in each. An opening reads only the last 16.
async fn bury(local: &Local, flushes: i64) {
    for second in 1..=flushes {
        let other = |n| (labels(&format!("other,n={n}")), START + second * 1000, float(1.0));
        write(local, &Vec::from_iter((0..50).map(other))).await;
        local.flush().await.unwrap();
    }
}

#[tokio::test]
async fn a_series_keeps_its_source_at_a_takeover() {
    for (flushes, is_replayed) in [(40, true), (1, false), (40, false)] {
        // `Variant::NONE` has had the series, and so is known too.
        for (refused, lag_ms) in itertools::iproduct!([of_user(2), Variant::NONE], [0, 1]) {
            let local = local().await;
            local.promote().await.unwrap();
            let before = [
                (Variant::NONE, START - 1, 899.0),
                (of_user(1), START, 7.0),
                (refused, START + lag_ms, 900.0),
            ];
            assert_eq!(send(&local, &before).await, [2]);
            bury(&local, flushes).await;
            match is_replayed {
                true => local.promote().await.unwrap(),
                false => local.reopen().await.unwrap(),
            }
            let after = [(refused, START + MINUTE, 901.0), (of_user(1), START + MINUTE, 8.0)];
            let case = format!("{flushes} {is_replayed} {refused:?} {lag_ms}");
            assert_eq!(send(&local, &after).await, [0], "{case}");
        }
    }
}

#[tokio::test]
async fn a_successor_is_not_held_up_by_a_takeover_that_misses_the_last_sample() {
    for (last_value, gap_ms) in [(1.0, LOOKBACK_MS), (STALE_NAN, 1)] {
        let local = local().await;
        send(&local, &[(of_user(1), START - MINUTE, 1.0), (of_user(1), START, last_value)]).await;
        bury(&local, 40).await;
        local.reopen().await.unwrap();
        let later = [gap_ms - 1, gap_ms].map(|after| (of_user(2), START + after, 1.0));
        assert_eq!(send(&local, &later).await, [0]);
    }
}

/// Writes to a new epoch's table as a gateway does, and returns the rows that were refused.
async fn send_after(
    earlier: &[&Local],
    new: &Stepped,
    samples: &[(Variant, i64, f64)],
) -> Vec<u32> {
    let batch = batch_of(samples);
    let rows = Vec::from_iter(0..samples.len() as u32);
    let (outcome, _) = seeds::send(new, batch.encode(&rows, &[])).await;
    if outcome.incomplete.is_empty() {
        return outcome.refusals.rows;
    }
    let part = |is_question, taken| {
        let rivalry = Rivalry { is_question, taken };
        MetricsEngine::default().with_rivalry(batch.encode(&rows, &rows), &rivalry).unwrap()
    };
    let mut taken = Vec::new();
    for old in earlier {
        let table = &old.tables()[0];
        taken = table.write(part(true, taken), Bounds::ALL, new).await.unwrap().refusals.rows;
    }
    seeds::send(new, part(false, taken)).await.0.refusals.rows
}

async fn seed(old: &Local, new: &Stepped) {
    let batch = old.tables()[0].seeds(0).0.try_next().await.unwrap().unwrap();
    let rows = Vec::from_iter(0..batch.places().len() as u32);
    seeds::send(new, batch.encode(&rows, &[])).await;
}

#[tokio::test]
async fn a_series_keeps_its_source_at_a_cutover_whatever_was_seeded() {
    let before = seeds::START_MS - 1000;
    let after = before + 15_000;
    let seedings = [[false, false], [false, true], [true, true]];
    for (refused, lag_ms, [is_seeded_early, is_seeded]) in
        itertools::iproduct!([of_user(2), Variant::NONE], [0, 1], seedings)
    {
        let old = local().await;
        let new = Stepped::new().await;
        send(&old, &[(Variant::NONE, before - 1, 899.0)]).await;
        if is_seeded_early {
            seed(&old, &new).await;
        }
        let both = [(of_user(1), before, 7.0), (refused, before + lag_ms, 900.0)];
        assert_eq!(send(&old, &both).await, [1]);
        if is_seeded {
            seed(&old, &new).await;
        }
        let case = format!("{refused:?} {lag_ms} {is_seeded_early} {is_seeded}");
        assert_eq!(send_after(&[&old], &new, &[(refused, after, 901.0)]).await, [0], "{case}");
        let both = [(refused, after, 901.0), (of_user(1), after, 8.0)];
        assert_eq!(send_after(&[&old], &new, &both).await, [0], "{case}");
        assert_eq!(stored_times(&old).await, [before - 1, before], "a question was stored");
    }
}

#[tokio::test]
async fn a_successor_is_not_held_up_by_a_cutover() {
    let cutover = seeds::START_MS;
    // The marker lies in the first epoch, in a short one after it, or in the successor's own.
    for marker_ms in [cutover - 2000, cutover - 1000, cutover + 1000, cutover + 2000] {
        let [old, short] = [local().await, local().await];
        let new = Stepped::new().await;
        send(&old, &[(of_user(1), cutover - 3000, 7.0)]).await;
        seed(&old, &new).await;
        let early = [(of_user(2), cutover, 0.0)];
        assert_eq!(send_after(&[&old, &short], &new, &early).await, [0]);

        let mut scrape = vec![(of_user(2), cutover + 2000, 0.0)];
        let marker = (of_user(1), marker_ms, STALE_NAN);
        match marker_ms - cutover {
            -2000 => drop(send(&old, &[marker]).await),
            -1000 => drop(send(&short, &[marker]).await),
            1000 => drop(send_after(&[&old, &short], &new, &[marker]).await),
            _ => scrape.push(marker),
        }
        assert!(!send_after(&[&old, &short], &new, &scrape).await.contains(&0), "{marker_ms}");
    }
}

/// Sends a pod's number as its sample of a series, and returns whether that was stored.
async fn send_as(local: &Local, series: &str, pod: u32, time_ms: i64) -> bool {
    let mut batch = SampleBatch::new(&Tenant::default());
    batch.variant(labels(series).iter(), of_user(pod));
    batch.float(time_ms, pod.into());
    local.write(Arc::new(batch)).await.unwrap().is_empty()
}

#[tokio::test]
async fn one_pod_gets_all_buckets_and_replicas_whatever_their_order_and_so_does_the_next() {
    let names = ["waits_bucket,le=1", "waits_bucket,le=+Inf", "waits_sum", "waits_count"];
    let all = Vec::from_iter(itertools::iproduct!(names, ["a", "b"]));
    for seed in 0..20 {
        let random = &mut StdRng::seed_from_u64(seed);
        let local = local().await;
        let mut pods = vec![1, 2, 3];
        let mut time_ms = START;
        for _ in 0..2 {
            let mut winners = Vec::new();
            for _ in 0..2 {
                let mut turns = Vec::from_iter(itertools::iproduct!(&all, pods.clone()));
                turns.shuffle(random);
                winners.clear();
                for ((name, replica), pod) in turns {
                    time_ms += 100;
                    let series = format!("{name},__replica__={replica}");
                    winners.extend(send_as(&local, &series, pod, time_ms).await.then_some(pod));
                }
            }
            assert_eq!(winners, [winners[0]; 8], "seed {seed}");
            pods.retain(|&pod| pod != winners[0]);
            time_ms += LOOKBACK_MS;
        }
    }
}

#[tokio::test]
async fn a_newcomer_with_one_more_bucket_takes_no_series_from_an_established_pod() {
    for stage in [Stage::InMemory, Stage::Flushed, Stage::Replayed, Stage::Reopened] {
        let local = local().await;
        local.promote().await.unwrap();
        assert!(send_as(&local, "x_bucket,le=1", 1, START).await);
        stage.reach(&local).await;
        for time_ms in [START + MINUTE, START + 2 * MINUTE] {
            assert!(send_as(&local, "x_bucket,le=0.5", 2, time_ms).await, "{stage:?}");
            assert!(send_as(&local, "x_bucket,le=1", 1, time_ms).await, "{stage:?}");
            assert!(!send_as(&local, "x_bucket,le=1", 2, time_ms + 1).await, "{stage:?}");
        }
    }
}

/// The new epoch meets the newcomer's own bucket first, and was not seeded with the established pod's.
#[tokio::test]
async fn a_newcomer_with_one_more_bucket_takes_no_series_at_a_cutover() {
    let new = Stepped::new().await;
    let turns = [("0.5", 2, true), ("1", 1, true), ("1", 2, false), ("1", 1, true)];
    for (time_ms, (bound, pod, is_stored)) in (seeds::START_MS..).zip(turns) {
        let mut batch = SampleBatch::new(&Tenant::default());
        batch.variant(labels(&format!("x_bucket,le={bound}")).iter(), of_user(pod));
        batch.float(time_ms, pod.into());
        let (outcome, _) = seeds::send(&new, batch.encode(&[0], &[0])).await;
        assert!(outcome.incomplete.is_empty());
        assert_eq!(outcome.refusals.is_empty(), is_stored, "le={bound} of pod {pod}");
    }
}

#[tokio::test]
async fn a_pod_that_has_had_a_bucket_for_a_lookback_keeps_it_from_the_eldest() {
    let local = local().await;
    for time_ms in (START..=START + LOOKBACK_MS).step_by(MINUTE as usize) {
        assert!(send_as(&local, "x_bucket,le=1", 1, time_ms).await);
        assert!(send_as(&local, "x_bucket,le=2", 2, time_ms).await);
    }
    assert!(!send_as(&local, "x_bucket,le=2", 1, START + LOOKBACK_MS + 1).await);
}

/// As when a dropped label differs between replicas, or a rule rewrites `le`.
#[tokio::test]
async fn siblings_that_collide_with_nothing_may_have_different_sources() {
    let local = local().await;
    for time_ms in [START, START + MINUTE] {
        for (pod, series) in (1..).zip(["up,__replica__=a", "up,__replica__=b", "x,le=1", "x,le=2"])
        {
            assert!(send_as(&local, series, pod, time_ms).await, "{series}");
        }
    }
}

#[tokio::test]
async fn a_backlog_is_stored_although_its_successors_first_samples_came_out_of_order() {
    for stage in [Stage::InMemory, Stage::Replayed, Stage::Reopened] {
        let local = local().await;
        local.promote().await.unwrap();
        for (user, minutes) in [(2, 5..10), (2, 0..5), (1, -75..-15)] {
            let samples =
                Vec::from_iter(minutes.map(|it| (of_user(user), START + it * MINUTE, 1.0)));
            assert!(send(&local, &samples).await.is_empty(), "{stage:?}");
            stage.reach(&local).await;
        }
    }
}
