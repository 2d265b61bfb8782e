//! When a pair's series ends, and so whether it overlaps the one that replaces it.

use std::time::UNIX_EPOCH;

use treering_metrics::STALE_NAN;

use crate::{Value, float, labels, local, read_all, write};

const INTERVAL: i64 = 30;

/// How many series are live in each of 600 seconds from `start`. The version changes at second 300, and
/// each replica scrapes at the seconds that it is given.
async fn live(start: i64, scrapes: [Vec<i64>; 2]) -> Vec<usize> {
    let mut rows = Vec::new();
    for (replica, times) in ["a", "b"].into_iter().zip(scrapes) {
        let row = |version, secs: i64, value| {
            let series = labels(&format!("info,__replica__={replica},version={version}"));
            (series, (start + secs) * 1000, float(value))
        };
        rows.extend(times.iter().map(|&secs| row(1 + u8::from(secs >= 300), secs, 1.0)));
        let ending = times.iter().filter(|&secs| (300..300 + INTERVAL).contains(secs));
        rows.extend(ending.map(|&secs| row(1, secs, STALE_NAN)));
    }
    let local = local().await;
    write(&local, &rows).await;
    let all = read_all(&local).await;
    let count = |secs: i64| {
        let latest = all.values().filter_map(|own| own.range(..=(start + secs) * 1000).next_back());
        latest.filter(|own| *own.1 != Value::Float(STALE_NAN.to_bits())).count()
    };
    (0..600).map(count).collect()
}

fn scrapes(phase: i64, end: i64) -> Vec<i64> {
    (phase..end).step_by(INTERVAL as usize).collect()
}

fn now() -> i64 {
    UNIX_EPOCH.elapsed().unwrap().as_secs() as i64
}

#[tokio::test]
async fn a_series_and_its_successor_take_turns_whichever_replica_sees_the_change_first() {
    for (first, second) in itertools::iproduct!(0..INTERVAL, 0..INTERVAL) {
        let live = live(0, [scrapes(first, 600), scrapes(second, 600)]).await;
        assert_eq!(live[30..], [1; 570], "at {first} and {second} s");
    }
}

#[tokio::test]
async fn a_series_ends_although_one_replica_was_down_for_that() {
    for (start, down) in itertools::iproduct!([0, now() - 420], 0..2) {
        let mut both = [scrapes(15, 420), scrapes(0, 420)];
        both[down].retain(|secs| !(300..350).contains(secs));
        assert_eq!(live(start, both).await[30..], [1; 570], "from {start}, without replica {down}");
    }
}

#[tokio::test]
#[should_panic = "known issue"]
async fn known_issue_a_series_and_its_successor_take_turns_before_the_other_replica_has_seen_it() {
    // A marker that is dated ahead stays recent, however slowly this runs.
    let live = live(now(), [scrapes(0, 301), scrapes(15, 301)]).await;
    assert_eq!(live[300], 1, "known issue: the first replica may only have lost its target");
}
