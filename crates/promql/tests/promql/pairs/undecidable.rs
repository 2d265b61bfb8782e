//! Histories with wrong clocks that send the very samples of others with right ones.
//!
//! No reader can tell them apart. All but the last get the answer that is true with right clocks.

use super::*;

/// A multiple of the interval and of the jitter's period, so that both histories have the same dates.
const SKEW_MS: i64 = 105_000;
const END_MS: i64 = 20 * MINUTE;

/// A replica whose scrapes are dated within `dates`, by a clock that is `skew_ms` ahead.
fn replica(phase_ms: i64, skew_ms: i64, dates: Range<i64>) -> Replica {
    let outages = vec![i64::MIN..dates.start - skew_ms, dates.end - skew_ms..i64::MAX];
    Replica { phase_ms, skew_ms, outages, failures: Vec::new() }
}

/// What two replicas send of a series, given what each reads at each true time.
fn sent(replicas: [Replica; 2], read: impl Fn(usize, i64) -> Option<f64>) -> Data {
    let world = World { interval_ms: 15_000, end_ms: 2 * END_MS, ..World::default() };
    let series = |(number, replica): (usize, Replica)| {
        let labels = [("__name__", "hits_total"), ("__replica__", ["a", "b"][number])];
        let samples = world.samples(&replica, &|time| read(number, time).map(Sample::Float));
        (Labels::from_pairs(labels), samples)
    };
    replicas.into_iter().enumerate().map(series).collect()
}

/// The model's jitter depends on the skew.
fn drop_jitter(data: &mut Data) {
    for (date, _) in data.iter_mut().flat_map(|series| &mut series.1) {
        *date -= *date % 1000;
    }
}

fn count(time: i64) -> Option<f64> {
    Some(FIRST_COUNT + time as f64)
}

/// A server that was sent just what a pair lists for a window.
async fn server_of_listing(pair: &Local, window: &Range<i64>) -> Local {
    let listed = over(pair, "hits_total$", window).await;
    let samples = listed.into_iter().map(|(date, value)| (date, Sample::Float(value))).collect();
    let data = vec![(Labels::from_pairs([("__name__", "hits_total")]), samples)];
    store(&data, Layout::Head).await
}

async fn store_both(skewed: Data, right: Data) -> Local {
    assert_eq!(format!("{skewed:?}"), format!("{right:?}"));
    store(&right, Layout::Head).await
}

/// The second replica's clock is ahead. Or else the target restarts, and loads its count from an old checkpoint.
#[tokio::test]
async fn a_step_back_where_the_replicas_do_not_overlap_is_a_restart() {
    let pair =
        |skew_ms| [replica(0, 0, 0..10 * MINUTE), replica(7000, skew_ms, 10 * MINUTE..END_MS)];
    let skewed = sent(pair(SKEW_MS), |_, time| count(time));
    let right =
        sent(pair(0), |_, time| count(if time < 10 * MINUTE { time } else { time - SKEW_MS }));
    let local = store_both(skewed, right).await;
    for text in ["resets(hits_total$)", "resets(hits_total[20m:15s])"] {
        assert_eq!(number(&local, text, &(0..END_MS)).await, 1.0, "{text}");
    }
}

/// The second replica's clock is ahead. Or else it is a gauge, which is lower for part of every 15 s.
#[tokio::test]
async fn a_reader_that_names_no_counter_gets_a_step_back_although_the_replicas_overlap() {
    let pair =
        |skew_ms| [replica(0, 0, 0..10 * MINUTE), replica(7000, skew_ms, 2 * MINUTE..END_MS)];
    let skewed = sent(pair(SKEW_MS), |_, time| count(time));
    let right =
        sent(pair(0), |_, time| count(if time % 15_000 < 5000 { time } else { time - SKEW_MS }));
    let local = store_both(skewed, right).await;
    let graph = ask(&local, "hits_total", Timing::range(0, END_MS, 15_000)).await;
    assert_eq!(graph.array_windows().filter(|[a, b]| b.1 < a.1).count(), 1);
    assert_eq!(number(&local, "resets(hits_total$)", &(0..END_MS)).await, 0.0);
}

/// The second replica's clock is 14 s behind. Or else its scrapes take that long.
#[tokio::test]
async fn a_skew_that_a_slow_scrape_explains_dates_nothing_anew() {
    let pair = |skew_ms: i64| {
        [replica(0, 0, 0..10 * MINUTE), replica(500 - skew_ms, skew_ms, 2 * MINUTE..END_MS)]
    };
    let skewed = sent(pair(-14_000), |_, time| count(time));
    let right = sent(pair(0), |replica, time| count(time + 14_000 * replica as i64));
    let local = store_both(skewed, right).await;
    let text = "increase(hits_total$)";
    let expected = number(&server_of_listing(&local, &(0..END_MS)).await, text, &(0..END_MS)).await;
    assert_eq!(number(&local, text, &(0..END_MS)).await, expected);
}

/// The series ends, and the second replica's clock is behind. Or else that replica loses the target first.
#[tokio::test]
async fn a_series_shows_until_the_later_of_two_endings_that_are_over_a_minute_apart() {
    let pair = |skew_ms| [replica(0, 0, 0..END_MS), replica(7000, skew_ms, 0..END_MS)];
    let until = |end_ms: i64, time: i64| (time < end_ms).then_some(1.0);
    let skewed = sent(pair(-SKEW_MS), |_, time| until(10 * MINUTE, time));
    let right = sent(pair(0), |replica, time| until(10 * MINUTE - SKEW_MS * replica as i64, time));
    let local = store_both(skewed, right).await;
    let steps = Timing::range(MINUTE, END_MS, 1000);
    let of_first = ask(&local, "hits_total{__replica__='a'}", steps).await;
    assert_eq!(ask(&local, "hits_total", steps).await, of_first);
}

/// The first replica sends a marker, and the second has yet to scrape. The series may be gone, or that scrape failed.
#[tokio::test]
async fn a_marker_that_no_replica_has_answered_yet_ends_the_series() {
    let now_ms = 10 * MINUTE + 1000;
    let pair = || [replica(0, 0, 0..now_ms), replica(7000, 0, 0..now_ms)];
    let gone = sent(pair(), |_, time| (time < 10 * MINUTE).then_some(1.0));
    let failed = sent(pair(), |replica, time| (time < 10 * MINUTE || replica == 1).then_some(1.0));
    let local = store_both(gone, failed).await;
    assert_eq!(ask(&local, "hits_total", Timing::instant(now_ms)).await, []);
}

/// The second replica's clock is 20 s behind. Or else its scrapes take 14 s, and the first's own add to the count.
#[tokio::test]
async fn nor_does_one_of_under_two_intervals_where_the_replicas_hardly_overlap() {
    let pair = |skew_ms: i64| {
        [replica(0, 0, 0..10 * MINUTE), replica(2000 - skew_ms, skew_ms, 9 * MINUTE..END_MS)]
    };
    let uneven = |time: i64| time - time % 15_000 + if time % 15_000 < 1000 { 0 } else { 7000 };
    let mut skewed = sent(pair(-20_000), |_, time| count(time - time % 1000));
    let mut right = sent(pair(0), |replica, time| count(uneven(time + 14_000 * replica as i64)));
    drop_jitter(&mut skewed);
    drop_jitter(&mut right);
    let local = store_both(skewed, right).await;
    let window = 6 * MINUTE..11 * MINUTE;
    let text = "increase(hits_total$)";
    let expected = number(&server_of_listing(&local, &window).await, text, &window).await;
    assert_eq!(number(&local, text, &window).await, expected);
}

/// The target begins to count, and the second replica's clock is 30 s ahead. Or else it counts a few events, and
/// restarts before that replica's next scrape. So young a count is no more than a restart can give.
#[tokio::test]
async fn a_step_back_of_a_young_counter_is_a_restart() {
    let pair =
        |skew_ms| [replica(0, 0, 0..10 * MINUTE), replica(7000, skew_ms, 2 * MINUTE..END_MS)];
    let since = |second: i64, time: i64| Some((time / 1000 - second).max(0) as f64);
    let mut skewed = sent(pair(30_000), |_, time| since(580, time));
    let mut right = sent(pair(0), |_, time| since(if time < 590_000 { 580 } else { 610 }, time));
    drop_jitter(&mut skewed);
    drop_jitter(&mut right);
    let local = store_both(skewed, right).await;
    assert_eq!(number(&local, "resets(hits_total[20m:5s])", &(0..END_MS)).await, 1.0);
}

/// A target restarts every 14.9 s, so that each replica meets it a little older each time, and no scrape fails.
/// Or else it counts steadily, and the second replica's clock is behind.
fn in_step_with_the_scrapes() -> [Data; 2] {
    let pair = |skew_ms| [replica(0, 0, 0..10 * MINUTE), replica(700, skew_ms, 2 * MINUTE..END_MS)];
    let skewed = sent(pair(-SKEW_MS), |_, time| Some((time / 15_000 % 149) as f64));
    let right = sent(pair(0), |_, time| Some((time / 100 % 149) as f64));
    [skewed, right]
}

/// This is where the history with wrong clocks wins. Every steady skew has such a twin.
#[tokio::test]
async fn a_target_that_restarts_in_step_with_its_scrapes_has_the_rate_that_each_replica_sees() {
    let [skewed, right] = in_step_with_the_scrapes();
    let local = store_both(skewed, right).await;
    let rate = number(&local, "rate(hits_total$)", &(0..15 * MINUTE)).await;
    assert!((rate * 15.0 - 1.0).abs() < 0.01, "{rate}");
}

#[tokio::test]
#[should_panic(expected = "it is taken for a skew")]
async fn known_issue_a_target_that_restarts_in_step_with_its_scrapes_is_read_by_its_dates() {
    let [_, right] = in_step_with_the_scrapes();
    let local = store(&right, Layout::Head).await;
    let window = 0..15 * MINUTE;
    let text = "increase(hits_total$)";
    let expected = number(&server_of_listing(&local, &window).await, text, &window).await;
    assert_eq!(number(&local, text, &window).await, expected, "it is taken for a skew");
}
