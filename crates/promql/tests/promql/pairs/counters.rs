//! A pair's counter against the true one, and against one Prometheus with all its samples.

use super::*;

/// One server that made all the replicas' scrapes.
fn as_one(data: &Data) -> Data {
    let of_hits = data.iter().filter(|series| series.0.get("__name__") == Some("hits"));
    let samples = of_hits.flat_map(|series| series.1.clone());
    let samples =
        samples.filter(|sample| matches!(sample.1, Sample::Float(value) if !value.is_nan()));
    let samples = samples.sorted_by_key(|sample| sample.0).dedup_by(|a, b| a.0 == b.0);
    vec![(Labels::from_pairs([("__name__", "hits")]), samples.collect())]
}

/// The world as one Prometheus would see it, with every scrape dated by a right clock.
pub(super) async fn one_prometheus(world: &World) -> Local {
    let mut true_clocks = world.clone();
    true_clocks.replicas.iter_mut().for_each(|replica| replica.skew_ms = 0);
    store(&as_one(&true_clocks.data()), Layout::Head).await
}

/// The first replica is away from minute 10 to 20, and the second comes `late_ms` after that begins.
fn handover(late_ms: i64, skew_ms: i64, restarts: Vec<Range<i64>>) -> World {
    let replica = |phase_ms, skew_ms, outage| Replica {
        phase_ms,
        skew_ms,
        outages: vec![outage],
        ..Replica::default()
    };
    let replicas = vec![
        replica(0, 0, 10 * MINUTE..20 * MINUTE),
        replica(7000, skew_ms, 0..10 * MINUTE + late_ms),
    ];
    World { interval_ms: 15_000, end_ms: 40 * MINUTE, restarts, replicas, deploys: Vec::new() }
}

#[tokio::test]
async fn with_right_clocks_a_restart_anywhere_in_a_handover_reads_as_in_one_prometheus() {
    for (late_ms, second) in
        itertools::iproduct!([-10 * MINUTE, 0, 2 * MINUTE, 5 * MINUTE], (430..1500).step_by(35))
    {
        let world = handover(late_ms, 0, Vec::from([second * 1000 + 500..second * 1000 + 501; 1]));
        let pair = store(&world.data(), Layout::Head).await;
        let one = store(&as_one(&world.data()), Layout::Head).await;
        for text in [
            "increase(hits[20m])",
            "increase(sum(hits)[20m:1m])",
            "increase(last_over_time(hits[2m])[20m:15s])",
        ] {
            let steps = Timing::range(22 * MINUTE, 29 * MINUTE, MINUTE);
            for (point, other) in
                ask(&pair, text, steps).await.into_iter().zip_eq(ask(&one, text, steps).await)
            {
                // A step just after the restart may read a replica that has yet to see it.
                assert!(
                    (point.1 - other.1).abs() <= 75_000.0,
                    "{text} {point:?} {other:?} {world:?}"
                );
            }
        }
    }
}

#[tokio::test]
async fn a_steady_rate_stays_steady_through_a_handover_between_clocks() {
    check_steady_handovers(&[30_000, 90_000, 180_000], 2 * MINUTE).await;
    check_steady_handovers(&[90_000, 180_000], MINUTE).await;
}

/// [`undecidable`] has slow scrapes that send these very samples.
#[tokio::test]
#[should_panic]
async fn known_issue_so_it_does_if_they_are_under_two_intervals_apart_and_overlap_for_a_minute() {
    check_steady_handovers(&[20_000], MINUTE).await;
}

async fn check_steady_handovers(skews_ms: &[i64], overlap_ms: i64) {
    for skew_ms in skews_ms.iter().flat_map(|&skew_ms| [-skew_ms, skew_ms]) {
        let world = handover(-overlap_ms - i64::max(skew_ms, 0), skew_ms, Vec::new());
        let local = store(&world.data(), Layout::Head).await;
        let rates =
            ask(&local, "rate(hits[5m])", Timing::range(6 * MINUTE, 30 * MINUTE, 5000)).await;
        let wrong = Vec::from_iter(rates.iter().filter(|rate| (rate.1 - 1000.0).abs() >= 1.0));
        assert!(rates.len() == 289 && wrong.is_empty(), "{wrong:?} {world:?}");
    }
}

/// Returns the pair's increase as a share of the true one.
async fn check_that_no_growth_counts_twice(world: &World) -> f64 {
    let pair = store(&world.data(), Layout::Head).await;
    let one = one_prometheus(world).await;
    let window = -4 * MINUTE..world.end_ms + 4 * MINUTE;
    let mut share = 0.0;
    // Each end is extrapolated by half the mean step, which gaps lengthen.
    for (text, slack) in [("resets(hits$)", 0), ("increase(hits$)", 3 * world.interval_ms)] {
        let answer = number(&pair, text, &window).await;
        let truth = number(&one, text, &window).await;
        assert!(answer <= truth + slack as f64, "{text} is {answer} for {truth}: {world:?}");
        share = answer / truth;
    }
    share
}

/// A target that restarts up to 30 times, after lives of 20 s to 6 minutes.
pub(super) fn in_a_crash_loop(seed: u64, world: World) -> World {
    let random = &mut StdRng::seed_from_u64(seed ^ 77);
    let life_ms = *[40_000, 100_000, 250_000].choose(random).unwrap();
    let mut time = random.random_range(0..world.end_ms / 2);
    let mut restarts = Vec::new();
    while time < world.end_ms && restarts.len() < 30 {
        let down_ms = random.random_range(1..20_000);
        restarts.push(time..time + down_ms);
        time += down_ms + random.random_range(life_ms / 2..life_ms * 3 / 2);
    }
    World { restarts, ..world }
}

const UNDECIDED_IN_A_RANGE: [u64; 3] = [145, 191, 647];

#[tokio::test]
async fn a_crash_loop_counts_no_growth_twice_and_loses_little() {
    check_growth_of_crash_loops(worlds_except(800, &UNDECIDED_IN_A_RANGE)).await;
}

#[tokio::test]
#[should_panic(expected = "resets(hits$) is")]
async fn known_issue_under_any_skew_a_crash_loop_counts_no_growth_twice() {
    check_growth_of_crash_loops(skewed_worlds(&UNDECIDED_IN_A_RANGE)).await;
}

async fn check_growth_of_crash_loops(worlds: impl Iterator<Item = (u64, World)>) {
    let mut shares = Vec::new();
    for (seed, world) in worlds {
        shares.push(check_that_no_growth_counts_twice(&in_a_crash_loop(seed, world)).await);
    }
    shares.retain(|share| share.is_finite());
    let mean = shares.iter().map(|share| share.min(1.0)).sum::<f64>() / shares.len() as f64;
    assert!(mean > 0.96, "{mean}");
}

async fn check_the_resets_of_a_subquery(world: &World) {
    let window = -4 * MINUTE..world.end_ms + 4 * MINUTE;
    let text =
        format!("resets(sum(hits)[{}ms:{}ms])", window.end - window.start, world.interval_ms);
    let resets = number(&store(&world.data(), Layout::Head).await, &text, &window).await;
    let truth = number(&one_prometheus(world).await, "resets(hits$)", &window).await;
    assert!(resets <= truth, "a restart counts twice, {resets} for {truth}: {world:?}");
}

/// The crash loops of the first 1,000 seeds in which the fixed series shows a restart twice.
pub(super) const UNDECIDED_IN_THE_FIXED_SERIES: [u64; 22] = [
    213, 293, 309, 339, 341, 373, 421, 449, 563, 573, 629, 727, 803, 847, 865, 885, 911, 935, 939,
    947, 977, 989,
];

#[tokio::test]
async fn a_subquery_of_a_crash_loop_counts_each_restart_once_under_wrong_clocks() {
    let is_skewed = |world: &World| !world.has_right_clocks() && world.interval_ms <= MINUTE;
    let worlds = worlds_except(800, &UNDECIDED_IN_THE_FIXED_SERIES);
    for (seed, world) in worlds.filter(|(_, world)| is_skewed(world)) {
        check_the_resets_of_a_subquery(&in_a_crash_loop(seed, world)).await;
    }
}

#[tokio::test]
async fn a_range_function_under_a_subquery_counts_each_restart_of_a_crash_loop_once() {
    check_range_functions_of_crash_loops(worlds_except(1000, &UNDECIDED_IN_THE_FIXED_SERIES)).await;
}

#[tokio::test]
#[should_panic(expected = "a restart counts twice")]
async fn known_issue_under_any_skew_a_subquery_counts_each_restart_once() {
    check_range_functions_of_crash_loops(skewed_worlds(&UNDECIDED_IN_THE_FIXED_SERIES)).await;
}

async fn check_range_functions_of_crash_loops(worlds: impl Iterator<Item = (u64, World)>) {
    let mut wrong = Vec::new();
    let mut shown = 0.0;
    let mut seen = 0.0;
    for (seed, world) in worlds {
        let world = in_a_crash_loop(seed, world);
        let window = -4 * MINUTE..world.end_ms + 4 * MINUTE;
        let width_ms = window.end - window.start;
        let text =
            format!("resets(last_over_time(hits[2m])[{width_ms}ms:{}ms])", world.interval_ms);
        let resets = number(&store(&world.data(), Layout::Head).await, &text, &window).await;
        let truth = number(&one_prometheus(&world).await, "resets(hits$)", &window).await;
        wrong.extend((resets > truth).then_some(seed));
        shown += resets;
        seen += truth;
    }
    assert!(wrong.is_empty(), "a restart counts twice for the seeds {wrong:?}");
    assert!(shown > 0.8 * seen, "only {shown} of {seen} restarts show");
}

#[tokio::test]
async fn a_subquery_counts_each_restart_once_where_replicas_switch_at_most_scrapes() {
    let seed = 2171;
    check_the_resets_of_a_subquery(&in_a_crash_loop(seed, World::generate(seed, 90_000))).await;
}

#[tokio::test]
#[should_panic(expected = "a restart counts twice")]
async fn known_issue_a_subquery_counts_each_restart_once_where_a_lone_reading_fits_two_lives() {
    let seed = 3039;
    check_the_resets_of_a_subquery(&in_a_crash_loop(seed, World::generate(seed, 90_000))).await;
}

#[tokio::test]
async fn a_subquery_counts_each_restart_once_where_a_replica_returns_for_two_scrapes() {
    let seed = 7603;
    check_the_resets_of_a_subquery(&in_a_crash_loop(seed, World::generate(seed, 90_000))).await;
}

#[tokio::test]
async fn a_subquery_counts_each_restart_once_where_three_clocks_differ() {
    let seed = 3265;
    check_the_resets_of_a_subquery(&in_a_crash_loop(seed, World::generate(seed, 90_000))).await;
}

#[tokio::test]
async fn a_subquery_counts_each_restart_once_where_three_replicas_miss_some() {
    let seed = 558;
    check_the_resets_of_a_subquery(&in_a_crash_loop(seed, World::generate(seed, 0))).await;
}

#[tokio::test]
async fn no_growth_counts_twice_however_the_clocks_differ() {
    for (_, world) in worlds(400) {
        check_that_no_growth_counts_twice(&world).await;
    }
}

#[tokio::test]
async fn no_growth_counts_twice_in_a_crash_loop_that_is_quicker_than_the_skew() {
    let seconds =
        |all: &[(i64, i64)]| Vec::from_iter(all.iter().map(|span| span.0 * 1000..span.1 * 1000));
    let replicas = vec![
        Replica {
            phase_ms: 4316,
            skew_ms: -55_614,
            outages: Vec::new(),
            failures: seconds(&[(505, 563)]),
        },
        Replica {
            phase_ms: 3785,
            skew_ms: 71_442,
            outages: seconds(&[(555, 724)]),
            failures: Vec::new(),
        },
    ];
    let restarts = vec![
        39_319..55_333,
        109_828..124_691,
        199_488..218_739,
        368_375..384_231,
        547_526..556_714,
    ];
    let world =
        World { interval_ms: 5000, end_ms: 10 * MINUTE, restarts, replicas, deploys: Vec::new() };
    assert!(check_that_no_growth_counts_twice(&world).await > 0.9);

    let pair = store(&world.data(), Layout::Head).await;
    let resets = ask(&pair, "resets(sum(hits)[18m:5s])", Timing::instant(14 * MINUTE)).await;
    assert_eq!(resets, [(14 * MINUTE, 5.0)]);
}

#[tokio::test]
async fn with_right_clocks_a_raw_counter_never_steps_back_in_a_listing_or_a_graph() {
    for (_, world) in worlds_with_right_clocks(200) {
        let world = World { restarts: Vec::new(), ..world };
        let local = store(&world.data(), Layout::Head).await;
        for name in ["hits_total", "native"] {
            let listed = over(&local, &format!("{name}$"), &(0..world.end_ms)).await;
            let drawn = ask(&local, name, Timing::range(0, world.end_ms, world.end_ms / 300)).await;
            assert!(
                listed.is_sorted_by_key(|point| point.1) && drawn.is_sorted_by_key(|point| point.1),
                "{world:?}"
            );
        }
    }
}

#[tokio::test]
async fn but_a_gauge_that_is_named_like_one_shows_all_its_samples() {
    for (period_ms, late_ms) in
        itertools::iproduct!([50_300, 120_300, 140_700], (-45..60).step_by(15))
    {
        let collections = (0..40 * MINUTE).step_by(period_ms).map(|time| time..time).collect();
        let world = handover(late_ms * 1000, 0, collections);
        let local = store(&world.data(), Layout::Head).await;
        let all = 0..world.end_ms;
        assert_eq!(over(&local, "hits_total$", &all).await, over(&local, "hits$", &all).await);
        let steps = Timing::range(0, world.end_ms, 5000);
        assert_eq!(ask(&local, "hits_total != hits", steps).await, [], "{period_ms} {late_ms}");
    }
}

#[tokio::test]
async fn and_so_does_one_that_falls_only_in_a_handover() {
    let replica = |name, seconds: Range<i64>| {
        let sample = |second| {
            (second * 1000, Sample::Float(if (550..600).contains(&second) { 8.0 } else { 0.0 }))
        };
        let labels = [("__name__", "queue_count"), ("__replica__", name)];
        (Labels::from_pairs(labels), seconds.step_by(15).map(sample).collect())
    };
    let local = store(&vec![replica("a", 0..600), replica("b", 607..700)], Layout::Head).await;
    assert_eq!(ask(&local, "queue_count", Timing::instant(700_000)).await, [(700_000, 0.0)]);
}

#[tokio::test]
async fn one_replicas_failed_scrape_leaves_no_hole_however_slow_the_scrapes() {
    for (seconds, phase, failing) in itertools::iproduct!([15, 60, 120, 240], 1..12, 0..2) {
        let interval_ms = seconds * 1000;
        let mut replicas = [0, interval_ms * phase / 12]
            .map(|phase_ms| Replica { phase_ms, ..Replica::default() });
        replicas[failing].failures.push(5 * interval_ms..6 * interval_ms);
        let world = World {
            interval_ms,
            end_ms: 12 * interval_ms,
            replicas: replicas.into(),
            ..World::default()
        };
        let steps = Timing::range(interval_ms, 11 * interval_ms, interval_ms / 50);
        let shown = ask(&store(&world.data(), Layout::Head).await, "source", steps).await;
        assert_eq!(shown.len(), 501, "{world:?}");
    }
}
