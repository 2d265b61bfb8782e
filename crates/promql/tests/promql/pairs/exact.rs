//! With right clocks, a pair's answer is PromQL's over one replica, or over the splice by dates.
//!
//! The series `source` has its replica's number for a value, so it shows which scrapes a reader gets.
//! [`oracle`] checks those against the model, and every other series must follow them, whatever its name and shape.

use std::collections::BTreeMap;

use super::{
    counters::in_a_crash_loop,
    oracle::{self, Made},
    raw::{Hints, hinted_read},
    *,
};

/// Each has a counter's name, or is a native histogram.
const SHAPES: [&str; 7] = [
    "steady_total",
    "rare_total",
    "warm_total",
    "noise_count",
    "heap_sum",
    "native",
    "moving_native",
];

/// A world whose scrapes can take up to an interval, and what its replicas sent.
struct Case {
    seed: u64,
    world: World,
    data: Data,
    slowest_ms: i64,
    /// The values by name, replica and date.
    sent: BTreeMap<(&'static str, usize, i64), Sample>,
}

/// The same for every call with these arguments.
fn noise(seed: u64, at: i64, below: i64) -> i64 {
    SmallRng::seed_from_u64(seed << 40 ^ at as u64).random_range(0..below)
}

fn size(sample: &Sample) -> f64 {
    match sample {
        Sample::Float(value) => *value,
        Sample::Histogram(histogram) => histogram.count,
    }
}

impl Case {
    fn generate(seed: u64) -> Self {
        let mut world = World::generate(seed, 0);
        if seed.is_multiple_of(3) {
            world = in_a_crash_loop(seed, world);
        }
        let slowest_ms = if seed % 4 == 1 { world.interval_ms - 10 } else { 1 };
        let mut data = Data::new();
        let mut sent = BTreeMap::new();
        for (number, replica) in world.replicas.iter().enumerate() {
            for name in SHAPES.into_iter().chain(["source"]) {
                let samples = world.samples(replica, &|time| {
                    let read_ms = time + noise(seed, time, slowest_ms);
                    Some(Self::read(&world, seed, name, number, read_ms))
                });
                let values = samples.iter().filter(|(_, sample)| !size(sample).is_nan());
                sent.extend(values.map(|(date, sample)| ((name, number, *date), sample.clone())));
                let labels = [("__name__", name), ("__replica__", ["a", "b", "c"][number])];
                data.push((Labels::from_pairs(labels), samples));
            }
        }
        Self { seed, world, data, slowest_ms, sent }
    }

    fn heap_period_ms(seed: u64) -> i64 {
        50_300 + noise(seed, 0, 200_000)
    }

    /// Whether a series begins again between any two scrapes. [`undecidable`] shows that a skew sends the same samples.
    fn can_pass_for_a_skew(&self, name: &str) -> bool {
        name == "heap_sum" && Self::heap_period_ms(self.seed) < self.world.interval_ms
    }

    fn read(world: &World, seed: u64, name: &str, replica: usize, time: i64) -> Sample {
        let age_ms = world.count(time);
        let life = world.restarts.iter().filter(|restart| restart.end <= time).count() as i64;
        let pace_ms = (1 + noise(seed, life, 6)) * world.interval_ms / 2;
        let events = ((age_ms % FIRST_COUNT) / pace_ms as f64).floor();
        Sample::Float(match name {
            "steady_total" => age_ms,
            "rare_total" => events,
            // Most of its count is made as it starts.
            "warm_total" => 1e6 + age_ms % FIRST_COUNT,
            "noise_count" => noise(seed, time / 1000, 11) as f64,
            "heap_sum" => (time % Self::heap_period_ms(seed)) as f64,
            "native" => return native(age_ms),
            // Each life fills other buckets, so that a restart can show in them alone.
            "moving_native" => {
                let Sample::Histogram(mut histogram) = native(events + 4.0) else { unreachable!() };
                histogram.positive_spans[0].offset = 2 * (life as i32 % 3);
                return Sample::Histogram(histogram);
            }
            _ => replica as f64,
        })
    }

    /// The scrapes that some samples of `source` stand for.
    fn scrapes(&self, sources: Vec<(i64, f64)>) -> Vec<Made> {
        let scrape = |(date_ms, replica): (i64, f64)| {
            let read_ms = date_ms + noise(self.seed, date_ms, self.slowest_ms);
            Made { replica: replica as usize, date_ms, read_ms }
        };
        sources.into_iter().map(scrape).collect()
    }

    /// What the replicas sent of a series in some scrapes.
    fn spliced(&self, name: &'static str, splice: &[Made]) -> Vec<(i64, Sample)> {
        let sample = |it: &Made| (it.date_ms, self.sent[&(name, it.replica, it.date_ms)].clone());
        splice.iter().map(sample).collect()
    }

    fn sizes(&self, name: &'static str, splice: &[Made]) -> Vec<(i64, f64)> {
        self.spliced(name, splice).iter().map(|(date, sample)| (*date, size(sample))).collect()
    }

    /// A server that was sent just that splice of each series.
    async fn server(&self, splice: &[Made]) -> Local {
        let series = |name| (Labels::from_pairs([("__name__", name)]), self.spliced(name, splice));
        store(&SHAPES.map(series).into(), Layout::Head).await
    }

    /// Its usual windows, and some short ones around the places where a replica begins or ends a hole.
    fn windows(&self) -> Vec<Range<i64>> {
        let World { interval_ms, replicas, .. } = &self.world;
        let holes = replicas.iter().flat_map(|replica| replica.outages.iter());
        let edges =
            holes.chain(self.world.restarts.iter().take(3)).flat_map(|it| [it.start, it.end]);
        let around = |time: i64| {
            let end = time + noise(self.seed, time, 10 * interval_ms);
            end - 10 * interval_ms..end
        };
        self.world.windows(self.seed).into_iter().chain(edges.map(around)).collect()
    }
}

fn cases(count: u64) -> impl Iterator<Item = Case> {
    worlds(count).map(|(seed, _)| Case::generate(seed))
}

/// A remote read of floats, without its stale markers.
async fn copy(pair: &Local, name: &str, time: &Range<i64>, function: &str) -> Vec<(i64, f64)> {
    let hints = Hints { function: function.into(), range_ms: MINUTE };
    let all = hinted_read(pair, name, time.clone(), Some(hints)).await;
    let samples = all.iter().flat_map(|series| &series.1).map(|(date, it)| (*date, size(it)));
    samples.filter(|(_, value)| !value.is_nan()).collect()
}

#[tokio::test]
async fn a_window_reads_the_splice_less_only_readings_that_are_out_of_order() {
    let mut spliced = 0;
    for case in cases(240) {
        let pair = store(&case.data, Layout::Head).await;
        for window in case.windows() {
            let place = format!("seed {}, {window:?}", case.seed);
            let splice = case.scrapes(over(&pair, "source$", &window).await);
            oracle::check_splice(&case.world, &window, &splice, &place);
            spliced += usize::from(!splice.iter().map(|scrape| scrape.replica).all_equal());
            let mut servers = Vec::new();
            for readings in oracle::readings_of_a_counter(&splice) {
                servers.push(case.server(&readings).await);
            }
            for name in SHAPES {
                let listed = over(&pair, &format!("{name}$"), &window).await;
                assert_eq!(listed, case.sizes(name, &splice), "{name}: {place}");
                let texts: &[_] = match name.ends_with("native") {
                    true => &["increase(@$)", "histogram_count(increase(@$))", "resets(@$)"],
                    false if case.can_pass_for_a_skew(name) => &["max_over_time(@$)"],
                    false => &["increase(@$)", "resets(@$)", "irate(@$)", "max_over_time(@$)"],
                };
                for text in texts {
                    let query = text.replace('@', name);
                    let mut allowed = Vec::new();
                    for server in
                        &servers[..if text.contains("_over_") { 1 } else { servers.len() }]
                    {
                        allowed.push(over(server, &query, &window).await);
                    }
                    // It takes the last two samples of one replica.
                    if let Some(last) = splice.last().filter(|_| text.starts_with("irate")) {
                        let of_last =
                            format!("{name}{{__replica__='{}'}}", ["a", "b", "c"][last.replica]);
                        allowed.push(over(&pair, &text.replace('@', &of_last), &window).await);
                    }
                    let shown = over(&pair, &query, &window).await;
                    assert!(
                        allowed.contains(&shown),
                        "{query} is {shown:?} for {allowed:?}: {place}"
                    );
                }
            }
            let increase = number(&pair, "increase(steady_total$)", &window).await;
            let most_ms = 2 * (window.end - window.start + case.slowest_ms);
            // The manual allows a scrape 200 s.
            assert!(
                increase <= most_ms as f64 || case.slowest_ms > 200_000,
                "a false restart makes it {increase}: {place}"
            );
        }
    }
    assert!(spliced > 400, "{spliced}");
}

#[tokio::test]
async fn a_window_lacks_no_scrape_that_a_replica_made() {
    for case in cases(200).filter(|case| case.world.replicas.len() == 2) {
        let World { interval_ms, replicas, .. } = &case.world;
        let pair = store(&case.data, Layout::Head).await;
        for window in case.windows() {
            let dates = replicas.iter().map(|replica| case.world.dates(replica, &window));
            let dates = dates.collect_vec();
            // Where most scrapes fail, a hole looks like a slower scrape.
            let due = (window.end - window.start) / interval_ms;
            if dates.iter().all(|made| 4 * (made.len() as i64) < 3 * due + 4) {
                continue;
            }
            let shown = over(&pair, "source$", &window).await;
            for [(before, _), (after, _)] in shown.array_windows() {
                let reach_ms = interval_ms + 10;
                let mut inside = dates.iter().map(|made| {
                    made.iter().copied().filter(|date| before < date && date < after).collect_vec()
                });
                let bridges = |made: Vec<i64>| {
                    let all = [*before].into_iter().chain(made).chain([*after]);
                    all.tuple_windows().all(|(a, b)| b - a <= reach_ms)
                };
                assert!(
                    after - before < 2 * interval_ms - 20 || !inside.any(bridges),
                    "{before} to {after}: seed {}, {window:?}",
                    case.seed
                );
            }
        }
    }
}

#[tokio::test]
async fn each_step_of_a_graph_shows_the_sample_that_the_dates_choose_in_any_range() {
    for case in cases(100) {
        let pair = store(&case.data, Layout::Head).await;
        let step = case.world.end_ms / 150;
        let steps = Timing::range(0, case.world.end_ms + 6 * MINUTE, step);
        let replicas = ask(&pair, "source", steps).await;
        let dates = ask(&pair, "timestamp(source)", steps).await;
        let chosen = dates.iter().zip_eq(&replicas);
        let splice = chosen.map(|(date, replica)| ((date.1 * 1e3).round() as i64, replica.1));
        let splice = case.scrapes(splice.collect_vec());
        for name in SHAPES {
            let graph = ask(&pair, name, steps).await;
            let expected = replicas.iter().zip(case.sizes(name, &splice));
            let expected = expected.map(|(step, sample)| (step.0, sample.1)).collect_vec();
            assert_eq!(graph, expected, "{name}: seed {}", case.seed);
            for &point in graph.iter().step_by(17) {
                assert_eq!(ask(&pair, name, Timing::instant(point.0)).await, [point]);
            }
        }
    }
}

#[tokio::test]
async fn a_remote_read_gets_the_splice_and_a_counters_subquery_reads_it() {
    check_remote_reads(cases(150)).await;
}

#[tokio::test]
#[should_panic(expected = "seed 346")]
async fn known_issue_so_it_does_where_right_clocks_pass_for_a_skew_by_chance() {
    check_remote_reads([Case::generate(346)]).await;
}

async fn check_remote_reads(cases: impl IntoIterator<Item = Case>) {
    for case in cases {
        let pair = store(&case.data, Layout::Head).await;
        let World { interval_ms, end_ms, .. } = case.world;
        let all = -MINUTE..end_ms + MINUTE;
        let splice = case.scrapes(copy(&pair, "source", &all, "").await);
        for name in SHAPES.into_iter().filter(|name| !name.ends_with("native")) {
            let place = format!("{name}: seed {}", case.seed);
            let expected = case.sizes(name, &splice);
            assert_eq!(copy(&pair, name, &all, "").await, expected, "{place}");

            let for_rate = copy(&pair, name, &all, "rate").await;
            for (scrape, sample) in splice.iter().zip(&expected) {
                let may_lack =
                    oracle::is_out_of_order(&splice, scrape) || case.can_pass_for_a_skew(name);
                assert!(for_rate.contains(sample) || may_lack, "{sample:?} is left out: {place}");
            }
            assert!(for_rate.iter().all(|sample| expected.contains(sample)), "{place}");
            if case.world.restarts.is_empty() && interval_ms <= MINUTE && name.ends_with("_total") {
                assert!(for_rate.is_sorted_by_key(|sample| sample.1), "a false restart: {place}");
            }

            if interval_ms > MINUTE {
                continue;
            }
            let samples = for_rate.iter().map(|&(date, value)| (date, Sample::Float(value)));
            let data = vec![(Labels::from_pairs([("__name__", name)]), samples.collect())];
            let server = store(&data, Layout::Head).await;
            let steps = Timing::range(0, end_ms, end_ms / 20);
            let range = format!("[{}ms:{interval_ms}ms]", 12 * interval_ms);
            let text = format!("increase(last_over_time({name}[2m]){range})");
            assert_eq!(ask(&pair, &text, steps).await, ask(&server, &text, steps).await, "{place}");
        }
    }
}

#[tokio::test]
async fn a_step_after_both_replicas_stop_is_the_same_in_a_graph_and_an_instant_query() {
    for skew_ms in [0, -90_000] {
        let mut world = skewed(Vec::from([10 * MINUTE + 1000..i64::MAX; 1]), Vec::new());
        world.replicas[1].skew_ms = skew_ms;
        world.replicas[1].outages.push(11 * MINUTE..i64::MAX);
        let pair = store(&world.data(), Layout::Head).await;
        for point in ask(&pair, "hits_total", Timing::range(2000, 20 * MINUTE, 15_000)).await {
            assert_eq!(ask(&pair, "hits_total", Timing::instant(point.0)).await, [point]);
        }
    }
}

#[tokio::test]
async fn a_restart_that_shows_only_in_the_buckets_counts_at_a_switch() {
    let replica = |name, first_ms: i64, first_count: i64, offset| {
        let sample = |scrape: i64| {
            let Sample::Histogram(mut histogram) = native((first_count + 8 * scrape) as f64) else {
                unreachable!()
            };
            histogram.positive_spans[0].offset = offset;
            (first_ms + 30_000 * scrape, Sample::Histogram(histogram))
        };
        let labels = Labels::from_pairs([("__name__", "h"), ("__replica__", name)]);
        (labels, (0..10).map(sample).collect())
    };
    let data = vec![replica("a", 20_000, 8, 0), replica("b", 420_000, 160, 3)];
    let pair = store(&data, Layout::Head).await;
    let window = 0..12 * MINUTE;
    let whole = number(&pair, "increase(h$)", &window).await;
    assert!(whole > 300.0, "{whole}");
    assert_eq!(number(&pair, "histogram_count(increase(h$))", &window).await, whole);
}

#[tokio::test]
async fn a_window_over_a_change_of_the_interval_has_each_scrape_once() {
    let intervals = [5000, 15_000, 30_000, MINUTE, 2 * MINUTE];
    for (first_ms, second_ms) in intervals.into_iter().cartesian_product(intervals) {
        let replica = |name, thirds: i64| {
            let scrapes = |from: i64, interval_ms: i64| {
                let first_ms = from + 1 + interval_ms * thirds / 3;
                (first_ms..from + 60 * MINUTE).step_by(interval_ms as usize)
            };
            let dates = scrapes(0, first_ms).chain(scrapes(60 * MINUTE, second_ms));
            let labels = Labels::from_pairs([("__name__", "up"), ("__replica__", name)]);
            (labels, dates.map(|date| (date, Sample::Float(1.0))).collect())
        };
        for thirds in [[0, 1], [2, 0]] {
            let data = vec![replica("a", thirds[0]), replica("b", thirds[1])];
            let pair = store(&data, Layout::Head).await;
            for window in [0..120 * MINUTE, 45 * MINUTE..120 * MINUTE, 0..75 * MINUTE] {
                let own = number(&pair, "count_over_time(up{__replica__='a'}$)", &window).await;
                let both = number(&pair, "count_over_time(up$)", &window).await;
                // One replica can miss a turn at the change itself.
                assert!((both - own).abs() <= 1.0, "{both} for {own}: {first_ms}, {second_ms}");
            }
        }
    }
}

#[tokio::test]
async fn a_missed_scrape_is_filled_once_at_any_phase() {
    for interval_ms in [5000, 15_000, 30_000] {
        for twentieths in 0..20 {
            let replica = |name, phase_ms: i64, missed: [i64; 2]| {
                let made = (0..60).filter(|scrape| !missed.contains(scrape));
                let samples = made.map(|n| (1 + phase_ms + n * interval_ms, Sample::Float(1.0)));
                (Labels::from_pairs([("__name__", "up"), ("__replica__", name)]), samples.collect())
            };
            let phase_ms = interval_ms * twentieths / 20;
            let data = vec![replica("a", 0, [10, 30]), replica("b", phase_ms, [20, 40])];
            let pair = store(&data, Layout::Head).await;
            let count = number(&pair, "count_over_time(up$)", &(0..60 * interval_ms)).await;
            assert_eq!(count, 60.0, "every {interval_ms} ms, and {phase_ms} apart");
        }
    }
}

#[tokio::test]
async fn readings_that_are_hours_apart_deny_no_restart() {
    const HOUR: i64 = 60 * MINUTE;
    for gap_ms in [15_000, 20 * MINUTE] {
        let replica = |name, spells: &[Range<i64>]| {
            let dates = spells.iter().flat_map(|spell| spell.clone().step_by(15_000));
            let samples =
                dates.map(|date| (date, Sample::Float((date % (16 * HOUR)) as f64 + 1e6)));
            let labels = [("__name__", "hits_total"), ("__replica__", name)];
            (Labels::from_pairs(labels), samples.collect())
        };
        let second = [8000..MINUTE, 16 * HOUR + gap_ms + 2 * MINUTE..24 * HOUR];
        let data = vec![replica("a", &[1000..16 * HOUR; 1]), replica("b", &second)];
        let pair = store(&data, Layout::Head).await;
        assert_eq!(number(&pair, "resets(hits_total$)", &(0..24 * HOUR)).await, 1.0, "{gap_ms}");
    }
}

/// The target dates its own samples, as cAdvisor does, so some steps are nearly half an interval too long.
#[tokio::test]
async fn uneven_dates_pass_for_no_missed_scrape_and_hide_none() {
    const SCRAPES: i64 = 120;
    for (seed, misses) in (0..40).cartesian_product([false, true]) {
        let replica = |name, phase_ms: i64, missed: i64| {
            let made = (0..SCRAPES).filter(|&scrape| !misses || scrape != missed);
            let due = made.map(|scrape| phase_ms + scrape * 30_000);
            let samples = due.map(|time| (time + noise(seed, time, 14_000), Sample::Float(1.0)));
            (Labels::from_pairs([("__name__", "up"), ("__replica__", name)]), samples.collect())
        };
        let pair =
            store(&vec![replica("a", 1000, 30), replica("b", 15_000, 70)], Layout::Head).await;
        let window = 0..SCRAPES * 30_000;
        let counted = number(&pair, "count_over_time(up$)", &window).await as i64;
        let copied = copy(&pair, "up", &window, "").await.len() as i64;
        // Both of the other replica's samples in a hole can lie too near its ends. A copy can also take both.
        let slack = i64::from(misses);
        assert!((SCRAPES - slack..=SCRAPES).contains(&counted), "{counted}: seed {seed}");
        assert!((copied - SCRAPES).abs() <= slack, "{copied} in a copy: seed {seed}");
    }
}

/// One replica follows the other with an hour of overlap, and its last scrape reads the target 9 s late.
#[tokio::test]
async fn a_slow_scrape_at_a_change_of_replica_costs_one_reading() {
    const HOUR: i64 = 60 * MINUTE;
    let replica = |name, dates: Range<i64>| {
        let count = |date: i64| date + if date == 13 * HOUR - 59_000 { 9000 } else { 0 };
        let samples = dates.step_by(60_000).map(|date| (date, Sample::Float(count(date) as f64)));
        (Labels::from_pairs([("__name__", "hits"), ("__replica__", name)]), samples.collect())
    };
    for second_begins_ms in [12 * HOUR + 9000, 13 * HOUR - 51_000] {
        let data = vec![replica("a", 1000..13 * HOUR), replica("b", second_begins_ms..24 * HOUR)];
        let pair = store(&data, Layout::Head).await;
        let increase = number(&pair, "increase(hits$)", &(0..24 * HOUR)).await;
        assert!((increase - 24.0 * HOUR as f64).abs() < 1000.0, "{increase}");
    }
}

/// The first replica leaves as the target restarts, and the second counts as many events before as after.
#[tokio::test]
async fn a_young_counters_restart_at_a_switch_counts_although_no_replica_saw_it() {
    let replica = |name, first_ms: i64, counts: &[f64]| {
        let dates = (first_ms..).step_by(15_000);
        let samples = dates.zip(counts.iter().copied().map(Sample::Float));
        (Labels::from_pairs([("__name__", "hits"), ("__replica__", name)]), samples.collect())
    };
    let first = replica("a", -119_000, &[&[0.0; 12][..], &[1.0, 1.0, 2.0]].concat());
    let second = replica("b", 38_000, &[0.0, 1.0, 1.0, 1.0, 1.0, 3.0, 3.0, 3.0, 3.0, 3.0, 3.0]);
    let pair = store(&vec![first, second], Layout::Head).await;
    let window = -120_000..190_000;
    assert_eq!(copy(&pair, "hits", &window, "rate").await, copy(&pair, "hits", &window, "").await);
    assert_eq!(number(&pair, "resets(hits$)", &window).await, 1.0);
}

/// In a target's first minute both replicas lose it, and it returns with the count that it makes as it starts.
#[tokio::test]
async fn a_restart_of_a_series_that_has_just_begun_counts_however_high_it_ends() {
    check_that_no_reading_is_left_out(911).await;
}

async fn check_that_no_reading_is_left_out(seed: u64) {
    let case = Case::generate(seed);
    let pair = store(&case.data, Layout::Head).await;
    let all = -MINUTE..case.world.end_ms;
    let for_rate = copy(&pair, "warm_total", &all, "rate").await;
    for sample in copy(&pair, "warm_total", &all, "").await {
        assert!(for_rate.contains(&sample), "{sample:?} is left out");
    }
}

/// Scrapes that are 10 minutes apart show little of a counter's pace, and nothing of what follows the switch.
#[tokio::test]
#[should_panic(expected = "is left out")]
async fn known_issue_so_does_one_between_scrapes_that_are_slower_than_the_lookback() {
    check_that_no_reading_is_left_out(2343).await;
}
