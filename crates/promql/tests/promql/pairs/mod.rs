//! HA pairs against a model of their target, under generated skews, outages, restarts and label changes.

mod counters;
mod crash_loops;
mod endings;
mod exact;
mod long;
mod named;
mod oracle;
mod raw;
mod undecidable;

use std::ops::Range;

use itertools::Itertools;
use rand::prelude::*;
use treering_core::{Labels, Query};
use treering_engine::local::Local;
use treering_metrics::{Histogram, STALE_NAN, Span};
use treering_promql::{Timing, Value, evaluate};

use crate::{
    conformance::rows,
    store::{Data, LAYOUTS, Layout, Sample, store, write},
};

const MINUTE: i64 = 60_000;
/// Where the counter starts, so that an invented reset or jump is far above any true increase.
const FIRST_COUNT: f64 = 1e9;

/// One Prometheus. Its clock is `skew_ms` ahead.
#[derive(Clone, Debug, Default)]
struct Replica {
    phase_ms: i64,
    skew_ms: i64,
    /// While it is down. It then forgets its series, and so ends none of them.
    outages: Vec<Range<i64>>,
    /// While it cannot reach the target.
    failures: Vec<Range<i64>>,
}

/// A target whose counter rises by 1 a millisecond, and the replicas that scrape it.
#[derive(Clone, Debug, Default)]
struct World {
    interval_ms: i64,
    end_ms: i64,
    /// The counter is reset at the end of each.
    restarts: Vec<Range<i64>>,
    /// When its version changes.
    deploys: Vec<i64>,
    replicas: Vec<Replica>,
}

/// A scrape's date, and when it was truly made if it succeeded.
type Scrape = (i64, Option<i64>);

fn stretches(random: &mut StdRng, most: usize, end_ms: i64, longest_ms: i64) -> Vec<Range<i64>> {
    let count = random.random_range(0..=most);
    let stretch = |_| {
        let start = random.random_range(0..end_ms);
        start..start + random.random_range(1..longest_ms)
    };
    (0..count).map(stretch).collect()
}

impl World {
    fn generate(seed: u64, most_skew_ms: i64) -> Self {
        let random = &mut StdRng::seed_from_u64(seed);
        let interval_ms =
            *[500, 5000, 15_000, 15_000, 30_000, 60_000, 600_000].choose(random).unwrap();
        let end_ms = (120 * interval_ms).max(5 * MINUTE);
        let replica = |random: &mut StdRng| Replica {
            // Some scrape at nearly one instant, so that jitter decides their order.
            phase_ms: if random.random_ratio(1, 4) {
                0
            } else {
                random.random_range(0..interval_ms)
            },
            skew_ms: random.random_range(-most_skew_ms..=most_skew_ms),
            outages: stretches(random, 2, end_ms, end_ms / 3),
            failures: stretches(random, 2, end_ms, end_ms / 10),
        };
        let count = *[2, 2, 2, 3].choose(random).unwrap();
        let replicas = (0..count).map(|_| replica(random)).collect();
        let most_restarts = *[0, 1, 6].choose(random).unwrap();
        let restarts = stretches(random, most_restarts, end_ms, 4 * interval_ms);
        let deploys =
            (1..4).map(|n| n * end_ms / 4 + random.random_range(0..interval_ms)).collect();
        Self { interval_ms, end_ms, restarts, deploys, replicas }
    }

    fn has_right_clocks(&self) -> bool {
        self.replicas.iter().all(|replica| replica.skew_ms == 0)
    }

    /// A replica's scrapes, each with whether the one before it was made too.
    fn scrapes(&self, replica: &Replica) -> Vec<(Scrape, bool)> {
        let is_in = |all: &[Range<i64>], time: i64| all.iter().any(|span| span.contains(&time));
        let times = (replica.phase_ms..self.end_ms).step_by(self.interval_ms as usize);
        let scrape = |time: i64| {
            let remembers = !is_in(&replica.outages, time - self.interval_ms);
            let fails = is_in(&replica.failures, time) || is_in(&self.restarts, time);
            let jittered = time + (time / self.interval_ms + replica.skew_ms).rem_euclid(7);
            ((jittered + replica.skew_ms, (!fails).then_some(jittered)), remembers)
        };
        times.filter(|&time| !is_in(&replica.outages, time)).map(scrape).collect()
    }

    fn dates(&self, replica: &Replica, window: &Range<i64>) -> Vec<i64> {
        let made =
            self.scrapes(replica).into_iter().filter_map(|((date, at), _)| at.and(Some(date)));
        made.filter(|&date| window.start < date && date <= window.end).collect()
    }

    fn count(&self, time: i64) -> f64 {
        let started =
            self.restarts.iter().map(|restart| restart.end).filter(|&end| end <= time).max();
        started.map_or(FIRST_COUNT + time as f64, |start| (time - start) as f64)
    }

    /// What a replica sends of a series, given what that reads at each true time.
    fn samples(
        &self,
        replica: &Replica,
        read: &dyn Fn(i64) -> Option<Sample>,
    ) -> Vec<(i64, Sample)> {
        let mut samples = Vec::new();
        let mut is_live = false;
        for ((date, time), remembers) in self.scrapes(replica) {
            let sample = time.and_then(read);
            let ends = std::mem::replace(&mut is_live, sample.is_some()) && remembers;
            let marker = ends.then_some(Sample::Float(STALE_NAN));
            samples.extend(sample.or(marker).map(|sample| (date, sample)));
        }
        samples
    }

    /// `hits_total`, `hits` and `native` are the counter, `source` names the replica, and `build` the version.
    fn data(&self) -> Data {
        let mut all = Data::new();
        for (number, replica) in self.replicas.iter().enumerate() {
            let mut add = |labels: &[(&str, &str)], read: &dyn Fn(i64) -> Option<Sample>| {
                let samples = self.samples(replica, read);
                let name = ("__replica__", ["a", "b", "c"][number]);
                all.push((Labels::from_pairs(labels.iter().copied().chain([name])), samples));
            };
            add(&[("__name__", "hits_total")], &|time| Some(Sample::Float(self.count(time))));
            add(&[("__name__", "hits")], &|time| Some(Sample::Float(self.count(time))));
            add(&[("__name__", "native")], &|time| Some(native(self.count(time))));
            add(&[("__name__", "source")], &|_| Some(Sample::Float(number as f64)));
            for version in 0..=self.deploys.len() {
                let runs = |time| {
                    self.deploys.iter().filter(|&&deploy_ms| deploy_ms <= time).count() == version
                };
                let labels = [("__name__", "build"), ("version", &version.to_string())];
                add(&labels, &|time| runs(time).then_some(Sample::Float(1.0)));
            }
        }
        all
    }

    /// Windows of several widths, all over its time.
    fn windows(&self, seed: u64) -> Vec<Range<i64>> {
        let random = &mut StdRng::seed_from_u64(seed);
        let window = |intervals: i64| {
            let end = random.random_range(0..self.end_ms + 4 * self.interval_ms);
            end - intervals * self.interval_ms - random.random_range(0..2) * 777..end
        };
        let all = -4 * MINUTE..self.end_ms + 4 * MINUTE;
        [4, 8, 20, 20, 60, 60].map(window).into_iter().chain([all]).collect()
    }
}

fn native(count: f64) -> Sample {
    Sample::Histogram(Box::new(Histogram {
        count,
        sum: 3.0 * count,
        positive_spans: vec![Span { offset: 0, length: 2 }],
        positive_buckets: vec![count / 4.0, count * 0.75],
        ..Histogram::default()
    }))
}

/// The points of a query's only series.
async fn ask(local: &Local, text: &str, timing: Timing) -> Vec<(i64, f64)> {
    let answer = evaluate(local, &Query::default(), text, timing).await.unwrap();
    let all = rows(answer.data, timing.start);
    assert!(all.len() <= 1, "{text} gave several series");
    let float = |(time, value)| match value {
        Value::Float(value) => (time, value),
        Value::Histogram(histogram) => (time, histogram.count),
    };
    all.into_iter().flat_map(|row| row.1).map(float).collect()
}

/// Asks about a window, for which `$` stands.
async fn over(local: &Local, text: &str, window: &Range<i64>) -> Vec<(i64, f64)> {
    let text = text.replace('$', &format!("[{}ms]", window.end - window.start));
    ask(local, &text, Timing::instant(window.end)).await
}

async fn number(local: &Local, text: &str, window: &Range<i64>) -> f64 {
    over(local, text, window).await.first().map_or(0.0, |point| point.1)
}

/// Half have right clocks, and in the others each is up to 90 s wrong.
fn worlds(count: u64) -> impl Iterator<Item = (u64, World)> {
    let setting = |name, usual| std::env::var(name).map_or(usual, |text| text.parse().unwrap());
    let first = setting("FIRST_PAIR", 0);
    let seeds = first..first + setting("PAIRS", count);
    seeds.map(|seed| (seed, World::generate(seed, seed as i64 % 2 * 90_000)))
}

fn worlds_with_right_clocks(count: u64) -> impl Iterator<Item = (u64, World)> {
    worlds(count).filter(|(_, world)| world.has_right_clocks())
}

/// All but some seeds, whose skew leaves too little trace. [`undecidable`] has their kinds, and a known issue asks them.
fn worlds_except(count: u64, seeds: &[u64]) -> impl Iterator<Item = (u64, World)> {
    worlds(count).filter(|(seed, _)| !seeds.contains(seed))
}

fn skewed_worlds(seeds: &[u64]) -> impl Iterator<Item = (u64, World)> {
    seeds.iter().map(|&seed| (seed, World::generate(seed, 90_000)))
}

#[tokio::test]
async fn a_window_that_one_replica_covers_gets_that_replicas_answer() {
    let mut checked = 0;
    for (seed, world) in worlds(150) {
        let local = store(&world.data(), Layout::Head).await;
        for window in world.windows(seed) {
            let covers = |replica: &Replica, slack_ms: i64| {
                let dates = world.dates(replica, &window);
                let all = [window.start].into_iter().chain(dates).chain([window.end]);
                all.tuple_windows().all(|(a, b)| b - a <= world.interval_ms + slack_ms)
            };
            let Some(whole) = world.replicas.iter().position(|replica| covers(replica, 7)) else {
                continue;
            };
            // An earlier replica may be taken that has missed only a scrape at the very edge.
            if world.replicas[..whole].iter().any(|replica| covers(replica, world.interval_ms / 3))
            {
                continue;
            }
            for text in
                ["source@$", "increase(hits_total@$)", "rate(native@$)", "resets(hits_total@$)"]
            {
                let of_replica =
                    text.replace('@', &format!("{{__replica__='{}'}}", ["a", "b", "c"][whole]));
                let shown = over(&local, &text.replace('@', ""), &window).await;
                assert_eq!(
                    shown,
                    over(&local, &of_replica, &window).await,
                    "{text} {window:?} {world:?}"
                );
            }
            checked += 1;
        }
    }
    assert!(checked > 300, "{checked}");
}

#[tokio::test]
async fn no_hole_passes_a_minute_and_no_scrape_counts_twice() {
    for (seed, world) in worlds(300) {
        let local = store(&world.data(), Layout::Head).await;
        let longest_ms = MINUTE.max(world.interval_ms * 5 / 4 + 10);
        for window in world.windows(seed) {
            let dates =
                Vec::from_iter(world.replicas.iter().map(|replica| world.dates(replica, &window)));
            let shown = over(&local, "source$", &window).await;
            let case = format!("{window:?} {world:?}");
            assert!(
                shown.iter().all(|(date, replica)| dates[*replica as usize].contains(date)),
                "{case}"
            );
            // Where no replica has two samples in a row, a hole looks like a slower scrape.
            let is_steady = |dates: &Vec<i64>| {
                let steps = dates.array_windows().filter(|[a, b]| b - a < world.interval_ms + 10);
                dates.len() > 1 && steps.count() * 4 >= (dates.len() - 1) * 3
            };
            if !dates.iter().any(is_steady) {
                continue;
            }
            let times = [window.start].into_iter().chain(shown.iter().map(|point| point.0));
            for (before, after) in times.chain([window.end]).tuple_windows() {
                // A replica has a sample over an interval from both edges, or the other has one every interval.
                let step_ms = world.interval_ms + 10;
                let is_missed = dates.iter().any(|of_replica| {
                    let inside =
                        of_replica.iter().copied().filter(|date| (before..after).contains(date));
                    let all = [before].into_iter().chain(inside.clone()).chain([after]);
                    dates.len() == 2 && all.tuple_windows().all(|(a, b)| b - a <= step_ms)
                        || inside.clone().any(|date| (date - before).min(after - date) > step_ms)
                });
                assert!(after - before <= longest_ms || !is_missed, "{before} to {after}: {case}");
            }
            let switches = shown.array_windows().filter(|[a, b]| a.1 != b.1).count();
            let due = (window.end - window.start) / world.interval_ms + 2;
            assert!(shown.len() <= due as usize + switches, "{case}");
            // Each switch needs a missed scrape in the replica that is left or taken.
            let holes = |of_replica: &Vec<i64>| {
                2 + of_replica
                    .array_windows()
                    .filter(|[a, b]| b - a > world.interval_ms + 10)
                    .count()
            };
            assert!(switches <= 2 * dates.iter().map(holes).sum::<usize>(), "{case}");
        }
    }
}

#[tokio::test]
async fn a_switch_is_never_taken_for_a_reset() {
    check_switches_in_ranges(worlds_except(400, &[197])).await;
}

#[tokio::test]
#[should_panic(expected = "3 resets for 2")]
async fn known_issue_under_any_skew_no_switch_is_a_reset() {
    check_switches_in_ranges(skewed_worlds(&[197])).await;
}

async fn check_switches_in_ranges(worlds: impl Iterator<Item = (u64, World)>) {
    let mut spliced = 0;
    let mut stepped_back = 0;
    for (seed, world) in worlds {
        let local = store(&world.data(), Layout::Head).await;
        let skews =
            world.replicas.iter().map(|replica| replica.skew_ms).minmax().into_option().unwrap();
        let one_prometheus = counters::one_prometheus(&world).await;
        // Some windows end just after a switch.
        let all = over(&local, "source$", &(0..world.end_ms)).await;
        let switched = all.array_windows().filter(|[a, b]| a.1 != b.1).map(|[_, b]| 0..b.0);
        for window in world.windows(seed).into_iter().chain(switched) {
            let case = format!("{window:?} {world:?}");
            let shown = over(&local, "hits$", &window).await;
            let sources = over(&local, "source$", &window).await;
            let switches = sources.array_windows().filter(|[a, b]| a.1 != b.1).count();
            if switches == 0 {
                continue;
            }
            let increase = number(&local, "increase(hits_total$)", &window).await;
            let resets = number(&local, "resets(hits_total$)", &window).await;
            // A scrape's jitter of under 7 ms depends on its replica's skew.
            let jitter_ms = if skews == (0, 0) { 0 } else { 7 };
            let by_any_clock = window.start - skews.1 - jitter_ms..window.end - skews.0 + jitter_ms;
            let seen = number(&one_prometheus, "resets(hits$)", &by_any_clock).await;
            assert!(resets <= seen, "{resets} resets for {seen}: {case}");
            // Where the replicas do not overlap and show no reset, a jump may be true.
            let is_bounded = |[(old_ms, old), (new_ms, new)]: &[(i64, f64); 2]| {
                let dates = |replica: f64| world.dates(&world.replicas[replica as usize], &window);
                let until =
                    shown.iter().filter(|point| (new_ms - 3 * MINUTE..=*old_ms).contains(&point.0));
                old == new
                    || dates(*new)[0] <= *old_ms
                    || dates(*old).last() >= Some(new_ms)
                    || !until.is_sorted_by_key(|point| point.1)
            };
            let width = (window.end - window.start) as f64;
            let excess = switches as i64 * (skews.1 - skews.0);
            if sources.array_windows().all(is_bounded) || world.restarts.is_empty() {
                assert!(increase <= 1.5 * (width + excess as f64) + 1.0, "{increase}: {case}");
            }
            if world.restarts.is_empty() {
                let sampled = (shown[shown.len() - 1].0 - shown[0].0) as f64;
                assert!(increase >= sampled - excess as f64 - 1.0, "{increase}: {case}");
                assert!(excess > 0 || increase <= width + 1.0, "{increase}: {case}");
                let newest = &world.replicas[sources[sources.len() - 1].1 as usize];
                let is_own = world.dates(newest, &window).len() > 1;
                let fastest = if is_own { 0 } else { excess * 8 / world.interval_ms + 1 } + 1;
                let rate = number(&local, "irate(hits_total$)", &window).await;
                assert!(rate <= 1001.0 * fastest as f64, "{rate}: {case}");
            }
            for text in ["increase(@$)", "resets(@$)", "irate(@$)", "increase(@$ anchored)"] {
                let float = number(&local, &text.replace('@', "hits_total"), &window).await;
                let native = number(&local, &text.replace('@', "native"), &window).await;
                assert!(
                    (float - native).abs() <= 1e-6 * float.abs(),
                    "{text}: {float}, {native}: {case}"
                );
            }
            spliced += 1;
            stepped_back +=
                usize::from(world.restarts.is_empty() && !shown.is_sorted_by_key(|point| point.1));
        }
    }
    assert!(spliced > 200 && stepped_back > 10, "{spliced} {stepped_back}");
}

/// The target is out of reach for minutes, and one clock is 90 s ahead.
#[tokio::test]
async fn nor_is_it_beside_a_restart_or_where_the_target_answers_for_less_than_the_skew() {
    let seconds =
        |all: &[(i64, i64)]| Vec::from_iter(all.iter().map(|span| span.0 * 1000..span.1 * 1000));
    let cases = [
        (seconds(&[(1065, 1245)]), seconds(&[(600, 1020)]), Vec::new(), 2220.0),
        (Vec::new(), Vec::new(), seconds(&[(600, 960), (1020, 1380)]), 2400.0),
    ];
    for ((restarts, outages, failures, truth), ahead) in itertools::iproduct!(cases, 0..2) {
        let mut replicas = vec![
            Replica { phase_ms: 1000, skew_ms: 0, outages, failures: failures.clone() },
            Replica { phase_ms: 8000, skew_ms: 0, outages: Vec::new(), failures },
        ];
        replicas[ahead].skew_ms = 90_000;
        let world = World {
            interval_ms: 15_000,
            end_ms: 2_400_000,
            restarts,
            replicas,
            deploys: Vec::new(),
        };
        let local = store(&world.data(), Layout::Head).await;
        let window = -600_000..3_000_000;
        assert_eq!(
            number(&local, "resets(hits_total$)", &window).await,
            world.restarts.len() as f64
        );
        let increase = number(&local, "increase(hits_total$)", &window).await / 1000.0;
        assert!((truth - 30.0..truth + 30.0).contains(&increase), "{increase} {world:?}");
    }
}

#[tokio::test]
async fn nor_is_it_in_a_subquery_of_a_selector() {
    let mut stepped_back = 0;
    for (_, world) in worlds(200) {
        let world = World { restarts: Vec::new(), ..world };
        let local = store(&world.data(), Layout::Head).await;
        let end = world.end_ms;
        let step = world.interval_ms;
        let shown = ask(&local, "hits", Timing::range(0, end, step)).await;
        stepped_back += usize::from(!shown.is_sorted_by_key(|point| point.1));
        for name in ["hits_total", "hits", "native"] {
            let window = format!("{name}[{}ms:{step}ms]", 20 * step);
            let steps = Timing::range(0, end, 7 * step);
            let resets = ask(&local, &format!("resets({window})"), steps).await;
            assert!(resets.iter().all(|point| point.1 == 0.0), "{world:?}");
            let increases = ask(&local, &format!("increase({window})"), steps).await;
            assert!(increases.iter().all(|point| point.1 < FIRST_COUNT / 2.0), "{world:?}");
        }
    }
    assert!(stepped_back > 10, "{stepped_back}");
}

#[tokio::test]
async fn an_instant_selector_follows_the_replicas_that_are_live() {
    for seed in 0..200 {
        let world = World::generate(seed, 0);
        let local = store(&world.data(), Layout::Head).await;
        let scrapes = Vec::from_iter(world.replicas.iter().map(|replica| world.scrapes(replica)));
        let steps = Timing::range(0, world.end_ms, world.end_ms / 400 + 1);
        let shown = ask(&local, "timestamp(source)", steps).await;
        let versions = ask(&local, "count(build)", steps).await;
        for time in (0..world.end_ms).step_by(world.end_ms as usize / 400 + 1) {
            let case = || format!("at {time}: {world:?}");
            let at =
                |all: &[(i64, f64)]| all.iter().find(|point| point.0 == time).map(|point| point.1);
            // Some replica scrapes with success from before this time until a minute after it.
            let around = time - world.interval_ms - 10..time + MINUTE + world.interval_ms + 10;
            let is_healthy = |scrapes: &Vec<(Scrape, bool)>| {
                let made = scrapes.iter().filter(|((date, _), _)| around.contains(date));
                let due = (around.end - around.start) / world.interval_ms;
                made.clone().all(|((_, at), remembers)| at.is_some() && *remembers)
                    && made.count() as i64 > due
            };
            if world.interval_ms <= MINUTE && scrapes.iter().any(is_healthy) {
                let age_ms = time
                    - (at(&shown).unwrap_or_else(|| panic!("{}", case())) * 1e3).round() as i64;
                assert!(
                    age_ms <= MINUTE.max(world.interval_ms * 5 / 4 + 10),
                    "{age_ms} {}",
                    case()
                );
            }
            // A version is left behind only if no replica was there to end it, as in Prometheus.
            let ends = |deploy: i64| {
                let is_ended = |[((_, before), _), ((date, at), remembers)]: &[(Scrape, bool);
                                     2]| {
                    before.is_some_and(|scraped_ms| scraped_ms < deploy)
                        && at.is_none_or(|scraped_ms| scraped_ms >= deploy)
                        && *remembers
                        && (deploy..=time).contains(date)
                };
                scrapes.iter().any(|of_replica| of_replica.array_windows().any(is_ended))
            };
            let recent = world
                .deploys
                .iter()
                .filter(|&&deploy_ms| (time - 5 * MINUTE..=time).contains(&deploy_ms));
            assert!(at(&versions) <= Some(1.0) || !recent.copied().all(ends), "{}", case());
        }
    }
}

#[tokio::test]
async fn a_series_and_its_successor_take_turns_even_at_the_live_edge() {
    let interval_ms = 30_000;
    let deploy = 300_000;
    let phases = itertools::iproduct!((0..30).step_by(4), (0..30).step_by(5), [0, 20_000, -20_000]);
    for (first, second, skew_ms) in phases {
        let replica =
            |phase: i64, skew_ms| Replica { phase_ms: phase * 1000, skew_ms, ..Replica::default() };
        let replicas = vec![replica(first, 0), replica(second, skew_ms)];
        let world = World {
            interval_ms,
            end_ms: 600_000,
            deploys: vec![deploy],
            replicas,
            ..World::default()
        };
        let local = store(&world.data(), Layout::Head).await;
        let counts = ask(&local, "count(build)", Timing::range(60_000, 599_000, 1000)).await;
        assert!(counts.len() == 540 && counts.iter().all(|point| point.1 == 1.0), "{world:?}");
        // The other replica is down, or has yet to send what it saw.
        for (late, until) in itertools::iproduct!(0..2, [deploy - 200_000, deploy - 60_000, deploy])
        {
            let mut world = world.clone();
            world.replicas[late].outages.push(until..600_000);
            world.replicas[1].skew_ms = 0;
            let local = store(&world.data(), Layout::Head).await;
            let counts = ask(&local, "count(build)", Timing::range(60_000, 599_000, 1000)).await;
            assert!(counts.len() == 540 && counts.iter().all(|point| point.1 == 1.0), "{world:?}");
        }
    }
}

#[tokio::test]
async fn a_handover_and_a_scrape_missed_at_a_windows_edge_cost_nothing() {
    let pair = |interval_ms: i64, phase_ms, first: Range<i64>, second: Range<i64>| {
        let replica =
            |phase_ms, outage| Replica { phase_ms, outages: vec![outage], ..Replica::default() };
        let replicas = vec![replica(0, first), replica(phase_ms, second)];
        World { interval_ms, end_ms: 30 * MINUTE, replicas, ..World::default() }
    };
    for (interval_ms, phase) in itertools::iproduct!([30_000, MINUTE, 2 * MINUTE], 1..8) {
        let phase_ms = interval_ms * phase / 8;
        let at = 10 * MINUTE;
        let steps = Timing::range(6 * MINUTE, 20 * MINUTE, 1000);
        let world = pair(interval_ms, phase_ms, at + 1..i64::MAX, -MINUTE..at);
        let shown = ask(&store(&world.data(), Layout::Head).await, "hits_total", steps).await;
        assert!(
            shown.is_sorted_by_key(|point| point.1),
            "it went back to a dead replica: {world:?}"
        );
        let world = pair(interval_ms, phase_ms, at..at + 1, 0..0);
        let rates =
            ask(&store(&world.data(), Layout::Head).await, "rate(hits_total[5m])", steps).await;
        assert!(
            rates.len() == 841 && rates.iter().all(|point| (point.1 - 1000.0).abs() < 1.0),
            "{world:?}"
        );
    }
}

#[tokio::test]
async fn a_healthy_pair_reads_as_its_first_replica_however_seldom_it_scrapes() {
    for (interval_ms, phase) in
        itertools::iproduct!([100, 15_000, 250_000, 10_800_000, 172_800_000], 0..5)
    {
        let replica = |phase_ms| Replica { phase_ms, ..Replica::default() };
        let replicas = vec![replica(interval_ms / 2), replica(interval_ms * phase / 5)];
        let world = World { interval_ms, end_ms: 40 * interval_ms, replicas, ..World::default() };
        let local = store(&world.data(), Layout::Head).await;
        let steps = Timing::range(6 * interval_ms, 39 * interval_ms, interval_ms / 3);
        let text = format!("max_over_time(source[{}ms])", interval_ms * 7 / 2);
        let sources = ask(&local, &text, steps).await;
        let all = -9 * interval_ms - 2 * MINUTE..50 * interval_ms + 2 * MINUTE;
        assert_eq!(
            Vec::from_iter(over(&local, "source$", &all).await.iter().map(|point| point.1)),
            [0.0; 40]
        );
        assert!(sources.len() > 90 && sources.iter().all(|point| point.1 == 0.0), "{world:?}");
    }
}

#[tokio::test]
async fn a_step_is_the_same_in_every_range_layout_and_cached_result() {
    for (seed, world) in worlds(24) {
        let data = world.data();
        let interval = world.interval_ms;
        let whole = store(&data, Layout::Head).await;
        let step = 5 * interval + 1;
        let local = store(&data, LAYOUTS[seed as usize % LAYOUTS.len()]).await;
        let growing = store(&Data::new(), Layout::Head).await.reusing_results();
        let texts = [
            "hits_total",
            "count(build)",
            "timestamp(native)",
            "rate(hits_total[$ms])",
            "sum_over_time(source[$ms])",
            "histogram_count(rate(native[$ms]))",
            "increase(hits_total[$ms] smoothed)",
            "rate(hits_total[$ms:#ms] offset 1s)",
            "rate(sum(hits_total)[$ms:#ms])",
            "rate(last_over_time(hits[$ms])[$ms:#ms])",
        ];
        let texts = texts.map(|text| {
            text.replace('$', &(30 * interval).to_string()).replace('#', &interval.to_string())
        });
        let steps = Timing::range(0, world.end_ms, step);
        // Samples arrive in the order of their dates, so that later ones must void what is cached.
        let ends = (1..8).map(|part| world.end_ms * part / 8).chain([i64::MAX]);
        for (from, to) in [i64::MIN].into_iter().chain(ends).tuple_windows() {
            let mut part = data.clone();
            part.iter_mut()
                .for_each(|series| series.1.retain(|sample| (from..to).contains(&sample.0)));
            write(&growing, &part, 0, 1).await;
            for text in &texts {
                ask(&growing, text, steps).await;
            }
        }
        for text in &texts {
            let mut each = Vec::new();
            for time in (0..=world.end_ms).step_by(step as usize) {
                each.extend(ask(&whole, text, Timing::instant(time)).await);
            }
            assert_eq!(ask(&local, text, steps).await, each, "{text} {world:?}");
            assert_eq!(ask(&growing, text, steps).await, each, "cached {text} {world:?}");
        }
    }
}

/// Two replicas that scrape every 15 s for 20 minutes. The second's clock is 90 s behind.
fn skewed(first_outages: Vec<Range<i64>>, deploys: Vec<i64>) -> World {
    let first = Replica { outages: first_outages, ..Replica::default() };
    let second = Replica { phase_ms: 7000, skew_ms: -90_000, ..Replica::default() };
    let replicas = vec![first, second];
    World { interval_ms: 15_000, end_ms: 20 * MINUTE, restarts: Vec::new(), deploys, replicas }
}

#[tokio::test]
async fn a_switch_is_no_reset_in_a_subquery_of_any_expression() {
    let given = (0, skewed(Vec::from([5 * MINUTE..10 * MINUTE; 1]), Vec::new()));
    for (_, world) in [given].into_iter().chain(worlds(120)) {
        let world = World { restarts: Vec::new(), ..world };
        let local = store(&world.data(), Layout::Head).await;
        let step = world.interval_ms;
        for inner in [
            "sum(hits_total)",
            "sum(native)",
            "sum(hits)",
            "max_over_time(hits[2m])",
            "min_over_time(hits[2m])",
            "sum(last_over_time(native[5m]))",
            "last_over_time(sum(hits)[2m:15s])",
            "histogram_count(native)",
            "(2 * hits_total > 0 and source >= 0)",
            "label_replace(hits_total, 'a', 'b', '', '')",
        ] {
            let text = format!("resets({inner}[{}ms:{step}ms])", 20 * step);
            let resets = ask(&local, &text, Timing::range(0, world.end_ms, 7 * step)).await;
            assert!(resets.iter().all(|point| point.1 == 0.0), "{text} {world:?}");
        }
    }
}

#[tokio::test]
async fn and_a_restart_there_counts_once_wherever_the_switches_are() {
    for (second, skew_ms) in
        itertools::iproduct!((260..900).step_by(20), [0, 90_000, -90_000, 170_000, -170_000])
    {
        let mut world = skewed(Vec::from([5 * MINUTE..10 * MINUTE; 1]), Vec::new());
        world.restarts.push(second * 1000..second * 1000 + 1);
        world.replicas[1].skew_ms = skew_ms;
        let local = store(&world.data(), Layout::Head).await;
        let end = Timing::instant(20 * MINUTE);
        let resets = ask(&local, "resets(sum(hits_total)[19m:15s])", end).await[0].1;
        let increase = ask(&local, "increase(sum(hits_total)[19m:15s])", end).await[0].1;
        let error_ms = (increase as i64 - 19 * MINUTE).abs();
        assert!(resets == 1.0, "{resets} {world:?}");
        // The window's start and the restart may each be dated by either clock.
        assert!(
            error_ms <= MINUTE + 2 * world.interval_ms + 2 * skew_ms.abs(),
            "{increase} {world:?}"
        );
    }
}

#[tokio::test]
async fn with_right_clocks_an_instant_selector_never_goes_back_to_an_older_sample() {
    for (seed, _) in worlds(300) {
        let mut world = World::generate(seed, 0);
        if world.interval_ms >= 30_000 {
            world.interval_ms = [MINUTE, 90_000, 2 * MINUTE, 3 * MINUTE][seed as usize % 4];
        }
        let steps = Timing::range(0, world.end_ms, world.end_ms / 4000 + 1);
        let shown =
            ask(&store(&world.data(), Layout::Head).await, "timestamp(source)", steps).await;
        let back = shown.array_windows().find(|[before, now]| now.1 < before.1);
        assert_eq!(back, None, "{world:?}");
    }
}
