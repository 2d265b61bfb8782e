//! Where a pair's series ends, given that a stale marker can also mean a failed scrape.

use super::*;

/// Two replicas that scrape for half an hour. The second's clock is `skew_ms` ahead.
fn healthy_pair(interval_ms: i64, phase_ms: i64, skew_ms: i64) -> World {
    let replicas = vec![Replica::default(), Replica { phase_ms, skew_ms, ..Replica::default() }];
    World { interval_ms, end_ms: 30 * MINUTE, replicas, ..World::default() }
}

#[tokio::test]
async fn a_series_and_its_successor_take_turns_while_both_replicas_date_the_change_within_a_minute()
{
    for (interval_ms, sixths, sign) in itertools::iproduct!([5000, 30_000, MINUTE], 0..6, [-1, 1]) {
        let skew_ms = sign * (MINUTE - interval_ms - 10).max(0);
        let mut world = healthy_pair(interval_ms, interval_ms * sixths / 6, skew_ms);
        world.deploys = vec![10 * MINUTE + 1000, 12 * MINUTE + 20_000, 20 * MINUTE - 1000];
        let local = store(&world.data(), Layout::Head).await;
        let counts = ask(&local, "count(build)", Timing::range(MINUTE, 29 * MINUTE, 1000)).await;
        let doubled = counts.iter().filter(|(_, count)| *count > 1.0).count();
        assert_eq!((counts.len(), doubled), (28 * 60 + 1, 0), "{world:?}");

        // A query of the present has only the scrapes that have been made. One of them may have
        // seen a change that the other has yet to see, which looks like a failed scrape.
        let is_settled = |now_ms: &i64| {
            world.deploys.iter().all(|deploy| !(0..=interval_ms).contains(&(now_ms - deploy)))
        };
        for now_ms in (9 * MINUTE..16 * MINUTE).step_by(25_000).filter(is_settled) {
            let so_far = World { end_ms: now_ms, ..world.clone() };
            let local = store(&so_far.data(), Layout::Head).await;
            let count = ask(&local, "count(build)", Timing::instant(now_ms)).await;
            assert_eq!(count, [(now_ms, 1.0)], "{so_far:?}");
        }
    }
}

#[tokio::test]
async fn a_series_that_one_replica_loses_minutes_before_it_ends_goes_on_in_the_other() {
    let mut world = healthy_pair(15_000, 7000, 0);
    world.replicas[0].failures.push(13 * MINUTE..i64::MAX);
    for lost_ms in [11 * MINUTE + 30_000, 10 * MINUTE, 8 * MINUTE] {
        world.replicas[1].failures = Vec::from([lost_ms..i64::MAX; 1]);
        let local = store(&world.data(), Layout::Head).await;
        let steps = Timing::range(MINUTE, 20 * MINUTE, 1000);
        let expected = ask(&local, "count(source{__replica__='a'})", steps).await;
        assert_eq!(ask(&local, "count(source)", steps).await, expected);
    }
}

#[tokio::test]
async fn replicas_that_fail_scrapes_minutes_apart_cover_for_each_other() {
    let failures = [
        [10 * MINUTE..10 * MINUTE + 15_000, 12 * MINUTE..12 * MINUTE + 15_000],
        [10 * MINUTE..11 * MINUTE, 12 * MINUTE..i64::MAX],
        [10 * MINUTE..i64::MAX, 12 * MINUTE..13 * MINUTE],
    ];
    for ([earlier, later], first_to_fail) in itertools::iproduct!(failures, 0..2) {
        let mut world = healthy_pair(15_000, 7000, 0);
        world.replicas[first_to_fail].failures.push(earlier);
        world.replicas[1 - first_to_fail].failures.push(later);
        let local = store(&world.data(), Layout::Head).await;
        let shown = ask(&local, "source", Timing::range(9 * MINUTE, 710_000, 1000)).await;
        assert_eq!(shown.len(), 171, "{world:?}");
    }
}

/// Until the other replica has scraped again, the marker may as well mean that the series is gone.
#[tokio::test]
async fn a_failed_scrape_hides_a_series_only_until_the_other_replicas_next_sample_arrives() {
    let failed_ms = 5 * MINUTE;
    for (sent_until_ms, is_shown) in [(failed_ms + 1000, false), (failed_ms + 8000, true)] {
        let mut world = World { end_ms: sent_until_ms, ..healthy_pair(15_000, 7000, 0) };
        world.replicas[0].failures.push(failed_ms..failed_ms + MINUTE);
        let local = store(&world.data(), Layout::Head).await;
        let shown = ask(&local, "source", Timing::instant(failed_ms + 1000)).await;
        assert_eq!(!shown.is_empty(), is_shown, "{world:?}");
        // A rule whose `query_offset` is one scrape interval never misses it.
        let offset = ask(&local, "source", Timing::instant(sent_until_ms - 15_000)).await;
        assert_eq!(offset.len(), 1, "{world:?}");
    }
}
