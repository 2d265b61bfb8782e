//! Which of a second replica's samples fill a gap, when that replica has few.

use crate::{
    local,
    pairs::{rows, shown},
};

async fn times(first: impl IntoIterator<Item = i64>, second: &[i64]) -> Vec<i64> {
    let scrapes = [Vec::from_iter(first), second.to_vec()];
    let rows = rows("queue", scrapes.map(|own| own.iter().map(|&at| (at, 7.0)).collect()), false);
    shown(&local().await, &rows).await.into_iter().map(|own| own.0).collect()
}

#[tokio::test]
async fn a_lone_sample_fills_a_gap_however_far_its_replicas_others_are() {
    for (interval, others) in [15, 60, 300].into_iter().flat_map(|interval| {
        [&[][..], &[3000], &[3000, 9000], &[50_000]].map(|others| (interval, others))
    }) {
        let first = (0..60_000).step_by(interval).filter(|at| !(5401..6600).contains(at));
        let mut expected = Vec::from_iter(first.clone().chain([6000]));
        expected.sort_unstable();
        let shown = times(first, &[&[6000], others].concat()).await;
        assert!(shown == expected, "each {interval} s, with others at {others:?}");
    }
}

#[tokio::test]
async fn stray_samples_of_both_replicas_are_not_taken_for_slow_scrapes() {
    let shown = times([0, 2000, 9000], &[900, 4500]).await;
    assert_eq!(shown, [0, 900, 2000, 4500, 9000]);
    let shown = times([0, 60, 2000, 9000], &[20, 80, 2600, 5000]).await;
    assert_eq!(shown, [0, 60, 2000, 2600, 5000, 9000]);
    let shown = times([0, 2000, 3700, 5700], &[1400, 3000, 4100]).await;
    assert_eq!(shown, [0, 1400, 2000, 3000, 3700, 4100, 5700]);
}

#[tokio::test]
async fn a_slow_second_replica_that_misses_scrapes_adds_nothing_to_a_whole_first() {
    for (interval, every) in [(300, 2), (600, 2), (600, 3), (900, 5), (3600, 2)] {
        let first = Vec::from_iter((0..21).map(|n| n * interval));
        let second = Vec::from_iter((0..20).step_by(every).map(|n| n * interval + interval / 2));
        assert_eq!(times(first.clone(), &second).await, first, "{interval} s, 1 in {every}");
    }
}

#[tokio::test]
async fn a_spike_that_one_replica_missed_leaves_an_idle_gauges_gap_filled() {
    for (burst, backlog) in itertools::iproduct!((1400..2600).step_by(45), (1830..2070).step_by(20))
    {
        let scrape = |secs: i64| match secs {
            _ if (burst..burst + 10).contains(&secs) => (secs, 50.0),
            _ => (secs, if (backlog..backlog + 60).contains(&secs) { 40.0 } else { 0.0 }),
        };
        let first = (0..3600).step_by(30).filter(|secs| !(1801..2130).contains(secs)).map(scrape);
        let scrapes = [first.collect(), (12..3600).step_by(30).map(scrape).collect()];
        let shown = shown(&local().await, &rows("queue_length", scrapes, false)).await;
        assert_eq!(shown.len(), 120, "a burst at {burst} s, and a backlog at {backlog} s");
    }
}

#[tokio::test]
async fn a_missed_scrape_of_five_minutes_is_filled() {
    let shown = times([0, 300, 900, 1200], &[180, 480, 780, 1080]).await;
    assert_eq!(shown, [0, 300, 780, 900, 1200]);
}

#[tokio::test]
async fn a_slow_pair_whose_scrapes_are_seconds_late_reads_as_its_first_replica() {
    for interval in [240, 300, 312, 320, 600, 3600] {
        for shift in (5..interval).step_by(interval as usize / 20).chain([199, 200, 201]) {
            let first = Vec::from_iter((0..9).map(|n| n * interval + n % 3));
            let second = Vec::from_iter((0..8).map(|n| n * interval + shift + n % 2));
            assert_eq!(times(first.clone(), &second).await, first, "{interval} s, {shift} s");
        }
    }
}

#[tokio::test]
#[should_panic = "known issue"]
async fn known_issue_stray_samples_that_are_evenly_spaced_fill_a_gap() {
    let busy = |from: i64| (from..from + 600).step_by(60);
    let first = Vec::from_iter(busy(0).chain([10_000, 12_000]).chain(busy(30_000)));
    let second = Vec::from_iter(busy(20).chain([10_900, 12_900]).chain(busy(30_020)));
    let shown = times(first, &second).await;
    assert!(shown.contains(&10_000) && shown.contains(&12_000));
    assert!(shown.contains(&10_900), "known issue: it is taken for a slow scrape");
}
