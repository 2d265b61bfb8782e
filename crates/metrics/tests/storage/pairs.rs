//! HA pairs under generated skews, outages and restarts of their target.

use std::{
    collections::BTreeMap,
    ops::Range,
    time::{Duration, UNIX_EPOCH},
};

use futures::{FutureExt, StreamExt};
use object_store::ObjectStoreExt;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::time::timeout;
use treering_core::{Key, Query, QueryLimits, Result, Tenant, Timestamp, local::Local, wire};
use treering_metrics::{CounterResetHint, Histogram, STALE_NAN, select};

use crate::{Row, Value, float, histogram, labels, local, millis, read, read_all, shard, write};

const END_SECS: i64 = 3600;

/// A counter that rises by 1 a second. Each run starts lower than the one before it did, so that a
/// value tells when it was read, and every reset is a fall.
struct Target {
    restarts: Vec<i64>,
    outages: Vec<Range<i64>>,
}

struct Replica {
    phase: i64,
    skew: i64,
    outages: Vec<Range<i64>>,
}

impl Target {
    fn value(&self, secs: i64) -> f64 {
        (1_000_000 - 100_000 * self.restarts.partition_point(|&at| at <= secs) as i64 + secs) as f64
    }

    /// Each scrape's timestamp in seconds, and its value or a stale marker.
    fn scrapes(&self, replica: &Replica, interval: usize) -> Vec<(i64, f64)> {
        let (mut scrapes, mut was_up) = (Vec::new(), false);
        let is_in = |outages: &[Range<i64>], secs| outages.iter().any(|own| own.contains(&secs));
        for secs in (replica.phase..END_SECS).step_by(interval) {
            let is_up = !is_in(&self.outages, secs);
            if !is_in(&replica.outages, secs) && (std::mem::replace(&mut was_up, is_up) || is_up) {
                scrapes
                    .push((secs + replica.skew, if is_up { self.value(secs) } else { STALE_NAN }));
            }
        }
        scrapes
    }
}

pub fn rows<const N: usize>(
    name: &str,
    scrapes: [Vec<(i64, f64)>; N],
    as_histograms: bool,
) -> Vec<Row> {
    let replicas = ["a", "b", "c"].into_iter().zip(scrapes);
    let row = |replica, (secs, value): (i64, f64)| {
        let is_histogram = as_histograms && !value.is_nan();
        let value = if is_histogram { histogram(1.0, &[value]) } else { float(value) };
        (labels(&format!("{name},__replica__={replica}")), secs * 1000, value)
    };
    replicas.flat_map(|(name, own)| own.into_iter().map(move |own| row(name, own))).collect()
}

/// Leaves out stale markers. Of a histogram, its count.
fn readings(samples: &BTreeMap<i64, Value>) -> Vec<(i64, f64)> {
    let values = samples.iter().map(|(time_ms, value)| match value {
        Value::Float(bits) => (time_ms / 1000, f64::from_bits(*bits)),
        Value::Histogram(bytes) => {
            (time_ms / 1000, wire::decode::<Histogram>(bytes).unwrap().count)
        }
    });
    values.filter(|own| !own.1.is_nan()).collect()
}

pub async fn shown(local: &Local, rows: &[Row]) -> Vec<(i64, f64)> {
    write(local, rows).await;
    readings(read_all(local).await.values().next().unwrap())
}

pub fn falls(shown: &[(i64, f64)]) -> usize {
    shown.windows(2).filter(|pair| pair[1].1 < pair[0].1).count()
}

fn outages(random: &mut StdRng, most: usize) -> Vec<Range<i64>> {
    let outage = |random: &mut StdRng| {
        let start = random.random_range(0..END_SECS);
        start..start + random.random_range(10..500)
    };
    (0..random.random_range(0..=most)).map(|_| outage(random)).collect()
}

/// The scrapes of replicas that each have at most so many outages of their own.
fn generate<const N: usize>(random: &mut StdRng, most_outages: [usize; N]) -> [Vec<(i64, f64)>; N] {
    let mut target = Target { restarts: Vec::new(), outages: outages(random, 3) };
    let mut at = random.random_range(300..2000);
    while at < END_SECS {
        target.restarts.push(at);
        target.outages.push(at - random.random_range(0..300)..at);
        at += random.random_range(900..2500);
    }
    scrape(random, &target, most_outages)
}

/// The same for a target that restarts again and again, seconds to minutes apart.
fn crash_loop<const N: usize>(
    random: &mut StdRng,
    most_outages: [usize; N],
) -> [Vec<(i64, f64)>; N] {
    let mut target = Target { restarts: Vec::new(), outages: outages(random, 1) };
    let (mut at, longest) =
        (random.random_range(300..2000), *[100, 300, 900].choose(random).unwrap());
    for _ in 0..random.random_range(2..9) {
        target.restarts.push(at);
        target.outages.push(at - random.random_range(0..longest / 3)..at);
        at += random.random_range(20..longest);
    }
    scrape(random, &target, most_outages)
}

fn scrape<const N: usize>(
    random: &mut StdRng,
    target: &Target,
    most_outages: [usize; N],
) -> [Vec<(i64, f64)>; N] {
    let interval = *[5, 15, 30, 60].choose(random).unwrap();
    most_outages.map(|most| {
        let (phase, skew) = (random.random_range(0..interval), random.random_range(-100..=100));
        target.scrapes(&Replica { phase, skew, outages: outages(random, most) }, interval as usize)
    })
}

#[tokio::test]
async fn no_skew_outage_or_restart_shows_a_reading_after_a_newer_one() {
    let mut wrong = Vec::new();
    for seed in 0..6000 {
        let (random, as_histograms) = (&mut StdRng::seed_from_u64(seed), seed % 5 == 0);
        let rows = match seed % 3 {
            0 => rows("requests", generate(random, [5, 0]), as_histograms),
            1 => rows("requests", generate(random, [5, 3]), as_histograms),
            _ => rows("requests", generate(random, [8, 5, 2]), as_histograms),
        };
        let shown = shown(&local().await, &rows).await;
        if !shown.is_sorted_by_key(|own| own.1 as i64 % 100_000) {
            wrong.push(seed);
        }
    }
    assert!(wrong.is_empty(), "{} seeds: {wrong:?}", wrong.len());
}

#[tokio::test]
async fn no_crash_loop_shows_a_reading_after_a_newer_one() {
    let mut wrong = Vec::new();
    // Each of these has a run that the better replica missed.
    for seed in
        (0..6000).chain([6718, 15_290, 21_979, 29_305, 32_632, 46_124, 52_369, 56_174, 57_128])
    {
        let (random, as_histograms) = (&mut StdRng::seed_from_u64(seed), seed % 5 == 0);
        let name = if as_histograms { "wait" } else { "requests_total" };
        let rows = match seed % 3 {
            0 => rows(name, crash_loop(random, [5, 0]), as_histograms),
            1 => rows(name, crash_loop(random, [5, 3]), as_histograms),
            _ => rows(name, crash_loop(random, [8, 5, 2]), as_histograms),
        };
        if !shown(&local().await, &rows).await.is_sorted_by_key(|own| own.1 as i64 % 100_000) {
            wrong.push(seed);
        }
    }
    assert!(wrong.is_empty(), "{} seeds: {wrong:?}", wrong.len());
}

#[tokio::test]
async fn a_counter_that_never_resets_has_its_gaps_filled_but_for_the_skew() {
    for seed in 0..500 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (target, skew) =
            (Target { restarts: vec![], outages: vec![] }, seed as i64 % 7 * 20 - 60);
        let first = Replica { phase: 0, skew: 0, outages: outages(random, 5) };
        let second = Replica { phase: random.random_range(0..15), skew, outages: vec![] };
        let scrapes = [first, second].map(|own| target.scrapes(&own, 15));
        let shown = shown(&local().await, &rows("requests", scrapes, false)).await;
        let longest = longest_step(&shown);
        assert!(longest <= 2 * 15 + skew.abs(), "seed {seed}: {longest} s");
    }
}

#[tokio::test]
async fn every_range_shows_the_same_readings_of_a_skewed_pair() {
    for seed in 0..150 {
        let (local, random) = (local().await, &mut StdRng::seed_from_u64(seed));
        write(&local, &rows("requests", generate(random, [5, 3]), false)).await;
        let whole = read_all(&local).await.into_values().next().unwrap();
        for first in (0..END_SECS * 1000).step_by(20_000) {
            let (shard, last) = (shard(&local, &Tenant::default()), first + 19_999);
            let answer = read(&shard, &[], millis(first, last)).await.unwrap();
            assert!(answer.values().flatten().eq(whole.range(first..=last)), "{seed} at {first}");
        }
    }
}

#[tokio::test]
async fn a_restart_soon_after_a_switch_is_one_fall() {
    let target = Target { restarts: vec![1245], outages: Vec::from([1065..1245; 1]) };
    let first = Replica { phase: 1, skew: 90, outages: Vec::from([600..1020; 1]) };
    let scrapes = [first, Replica { phase: 8, skew: 0, outages: vec![] }];
    let rows = rows("requests", scrapes.map(|own| target.scrapes(&own, 15)), false);
    assert_eq!(falls(&shown(&local().await, &rows).await), 1);
}

#[tokio::test]
async fn a_target_that_answers_for_less_than_the_skew_does_not_fall() {
    let target = Target { restarts: vec![], outages: vec![600..960, 1020..1380] };
    let replicas = [(8, 0), (1, 90)].map(|(phase, skew)| Replica { phase, skew, outages: vec![] });
    let rows = rows("requests", replicas.map(|own| target.scrapes(&own, 15)), false);
    assert_eq!(falls(&shown(&local().await, &rows).await), 0);
}

#[tokio::test]
async fn a_dip_that_only_the_second_replica_saw_is_shown() {
    for dip in [600..630, 630..660, 645..690] {
        let up = |secs: i64| (secs, f64::from(!dip.contains(&secs)));
        let first = (0..1500).step_by(15).filter(|secs| !(600..690).contains(secs));
        let scrapes = [first.map(up).collect(), (3..1500).step_by(15).map(up).collect()];
        let shown = shown(&local().await, &rows("up", scrapes, false)).await;
        let zeros = shown.iter().filter(|own| own.1 == 0.0).count() as i64;
        assert_eq!((shown.len(), zeros), (100, (dip.end - dip.start) / 15), "{dip:?}");
    }
}

#[tokio::test]
async fn a_targets_outage_in_a_gap_is_shown_at_any_interval() {
    for seed in 0..3000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let interval = *[15, 30, 60, 120].choose(random).unwrap();
        let gap = 1200..1200 + interval * random.random_range(2..600 / interval + 2);
        let start = random.random_range(gap.start..gap.end - interval);
        let outage = start..random.random_range(start + 1..=gap.end - interval);
        let up = |secs: i64| (secs, f64::from(!outage.contains(&secs)));
        let first = (0..3000).step_by(interval as usize).filter(|secs| !gap.contains(secs));
        let second = (random.random_range(0..interval)..3000).step_by(interval as usize);
        let scrapes = [first.map(up).collect(), Vec::from_iter(second.map(up))];
        let zeros = |all: &[(i64, f64)]| all.iter().filter(|own| own.1 == 0.0).count();
        let (seen, name) = (zeros(&scrapes[1]), ["up", "workers_count"][seed as usize % 2]);
        let shown = shown(&local().await, &rows(name, scrapes, false)).await;
        assert_eq!(zeros(&shown), seen, "each {interval} s, {outage:?} in {gap:?}");
    }
}

#[tokio::test]
async fn a_target_that_flaps_between_scrapes_has_its_gap_filled() {
    for seed in 0..1000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut dips = vec![0];
        (0..20).for_each(|at| dips.push(dips[at] + random.random_range(60..600)));
        let up =
            |secs: i64| (secs, f64::from(!dips.iter().any(|at| (0..40).contains(&(secs - at)))));
        let gap = 1200..1200 + random.random_range(60..700);
        let first = (0..3000).step_by(60).filter(|secs| !gap.contains(secs)).map(up).collect();
        let second = (random.random_range(1..30)..3000).step_by(60).map(up).collect();
        let shown = shown(&local().await, &rows("up", [first, second], false)).await;
        assert_eq!(shown.len(), 50, "seed {seed}");
    }
}

#[tokio::test]
async fn replicas_that_cannot_be_reading_one_counter_fill_each_others_gaps() {
    for values in [[1.0, 2.0], [2.0, 1.0]] {
        let first = (0..1500).step_by(15).filter(|secs| !(600..690).contains(secs));
        let first = first.map(|secs| (secs, values[0])).collect();
        let second = (3..1500).step_by(15).map(|secs| (secs, values[1])).collect();
        assert_eq!(shown(&local().await, &rows("peers", [first, second], false)).await.len(), 100);
    }
}

#[tokio::test]
async fn a_histograms_hint_does_not_speak_of_a_sample_of_the_other_replica() {
    use CounterResetHint::{NotReset, Reset, Unknown};
    let sample = |replica, secs: i64, counter_reset_hint| {
        let count = (secs % 1000) as f64;
        let value = wire::encode(&Histogram { counter_reset_hint, count, ..Histogram::default() });
        (labels(&format!("wait,__replica__={replica}")), secs * 1000, Value::Histogram(value))
    };
    // Both saw the reset at 1,000 s, the first only after its gap.
    let hint = |secs, first_after| if secs == first_after { Reset } else { NotReset };
    let first = (0..2000).step_by(20).filter(|secs| !(700..1300).contains(secs));
    let mut rows = Vec::from_iter(first.map(|secs| sample("a", secs, hint(secs, 1300))));
    rows.extend((5..2000).step_by(20).map(|secs| sample("b", secs, hint(secs, 1005))));
    let local = local().await;
    write(&local, &rows).await;
    let shown = read_all(&local).await.into_values().next().unwrap();
    let hint_at = |secs: i64| match &shown[&(secs * 1000)] {
        Value::Histogram(bytes) => wire::decode::<Histogram>(bytes).unwrap().counter_reset_hint,
        Value::Float(_) => unreachable!(),
    };
    assert_eq!([705, 1005, 1300].map(hint_at), [Unknown, Reset, Unknown]);
}

#[tokio::test]
async fn a_pair_that_scrapes_seldom_reads_as_its_first_replica_in_every_range() {
    for (interval, fifths) in [250, 300, 600, 900, 3600, 10_800, 86_400]
        .into_iter()
        .flat_map(|own| (1..5).map(move |n| (own, n)))
    {
        let scrapes = |shift, missed| {
            let ticks = (0..12).filter(move |&tick| tick != missed);
            Vec::from_iter(ticks.map(|tick| (tick * interval + shift, 1.0)))
        };
        let (local, shift) = (local().await, interval * fifths / 5);
        write(&local, &rows("slow", [scrapes(0, 6), scrapes(shift, -1)], false)).await;
        // Another series is read beside it, and the first replica's one gap is filled once.
        write(&local, &rows("quick", [vec![(0, 1.0), (15, 1.0)], vec![(5, 1.0)]], false)).await;
        local.flush().await.unwrap();
        let whole = read_all(&local).await;
        assert_eq!(whole[&labels("quick")].len(), 2);
        let whole = &whole[&labels("slow")];
        let is_filled = fifths < 3 || (interval, fifths) == (300, 3);
        assert_eq!(whole.len(), 11 + usize::from(is_filled), "{interval} s, {fifths} fifths");
        for first in (60_000..12_000 * interval).step_by(200 * interval as usize) {
            let (shard, last) = (shard(&local, &Tenant::default()), first + 200 * interval - 1);
            let answer = read(&shard, &[], millis(first, last)).await.unwrap();
            assert!(
                answer.values().flatten().eq(whole.range(first..=last)),
                "{interval} at {first}"
            );
        }
    }
}

#[tokio::test]
async fn a_series_of_very_many_replicas_is_refused_by_name() {
    let local = local().await;
    let row = |n: i64| (labels(&format!("up,__replica__={n}")), n * 3_600_000, float(1.0));
    write(&local, &Vec::from_iter((0..1001).map(row))).await;
    let shard = shard(&local, &Tenant::default());
    let error = read(&shard, &[], millis(0, 1 << 40)).await.unwrap_err();
    assert!(error.to_string().contains("over 1000 replicas"), "{error}");
    let some = read(&shard, &[], millis(0, 900 * 3_600_000)).await.unwrap();
    assert_eq!(some[&labels("up")].len(), 901);
}

/// Reads series that each have a replica's long name, with room for some hundreds of them in a pass.
async fn read_in_passes(series: impl Iterator<Item = (usize, usize)>) -> Result<usize> {
    let local = local().await;
    let row =
        |(n, replica)| (labels(&format!("up,n={n},__replica__={replica:0>500}")), 1000, float(1.0));
    write(&local, &Vec::from_iter(series.map(row))).await;
    let limits = QueryLimits { memory_bytes: 6 << 20, ..QueryLimits::default() };
    let shard = local.shard(&Query::new(Tenant::default(), limits));
    let answer = timeout(Duration::from_secs(40), read(&shard, &[], millis(0, 2000))).await;
    Ok(answer.expect("the passes never ended")?.len())
}

#[tokio::test]
async fn replicas_names_that_fill_a_pass_are_read_in_several() {
    assert_eq!(read_in_passes((0..900).map(|n| (n, n))).await, Ok(900));
}

#[tokio::test]
async fn passes_widen_again_after_a_series_that_fills_one_alone() {
    let (large, small) = ((0..900).map(|replica| (0, replica)), (1..100).map(|n| (n, 0)));
    assert_eq!(read_in_passes(large.chain(small)).await, Ok(100));
}

#[tokio::test]
async fn a_pair_that_scrapes_every_three_hours_reads_as_one_replica() {
    let scrapes =
        [0_i64, 5400].map(|shift| Vec::from_iter((0..12).map(|n| (n * 10_800 + shift, 1.0))));
    let shown = shown(&local().await, &rows("slow", scrapes, false)).await;
    assert!(shown.len() <= 13, "the replicas are interleaved");
}

#[tokio::test]
async fn every_range_shows_the_same_of_a_slow_pair_just_after_a_cutover() {
    let local = local().await;
    let ticks = |shift: i64| Vec::from_iter((0..6).map(|n| (n * 3000 + shift, 1.0)));
    // Only the second replica's last sample, at 16,200 s, lies in the new epoch.
    local.cut(Timestamp::from_millis(15_100_000), &[Key(0)]).await.unwrap();
    write(&local, &rows("slow", [ticks(0), ticks(1200)], false)).await;
    let whole = read_all(&local).await.into_values().next().unwrap();
    let (first, last) = (16_190_000, 16_210_000);
    let short = read(&shard(&local, &Tenant::default()), &[], millis(first, last)).await.unwrap();
    assert!(short.values().flatten().eq(whole.range(first..=last)), "the ranges disagree");
}

#[tokio::test]
async fn a_counter_that_restarts_twice_in_five_minutes_falls_only_twice() {
    let target = Target { restarts: vec![700, 820], outages: vec![] };
    let first = Replica { phase: 1, skew: 0, outages: Vec::from([960..1500; 1]) };
    let scrapes = [first, Replica { phase: 8, skew: 90, outages: vec![] }];
    let rows = rows("requests", scrapes.map(|own| target.scrapes(&own, 15)), false);
    assert!(falls(&shown(&local().await, &rows).await) <= 2, "a fall was invented");
}

#[tokio::test]
async fn a_slow_pair_reads_as_one_replica_in_the_minutes_after_a_cutover() {
    let (local, now) = (local().await, UNIX_EPOCH.elapsed().unwrap().as_secs() as i64);
    local.cut(Timestamp::from_millis((now - 900) * 1000), &[Key(0)]).await.unwrap();
    let ticks = |last: i64| Vec::from_iter((0..4).rev().map(|n| (last - n * 3000, 1.0)));
    write(&local, &rows("slow", [ticks(now - 1200), ticks(now)], false)).await;
    let time = millis((now - 10) * 1000, now * 1000);
    assert!(read(&shard(&local, &Tenant::default()), &[], time).await.unwrap().is_empty());
}

#[tokio::test]
async fn the_first_sample_of_a_new_pair_is_read_once() {
    let (local, now) = (local().await, UNIX_EPOCH.elapsed().unwrap().as_secs() as i64);
    write(&local, &rows("new", [vec![], vec![(now, 1.0)]], false)).await;
    let shard = shard(&local, &Tenant::default());
    assert_eq!(read(&shard, &[], millis(0, now * 1000)).await.unwrap().len(), 1);
    assert_eq!(shard.query.stats().margin_nanos, 600_000_000_000);
}

#[tokio::test]
async fn a_gauge_that_rises_and_falls_has_its_gaps_filled() {
    for period in [30, 60, 150] {
        let heap = |secs: i64| (secs, (secs % period) as f64);
        let first = (0..2100).step_by(15).filter(|secs| !(900..1200).contains(secs));
        let scrapes = [first.map(heap).collect(), (3..2100).step_by(15).map(heap).collect()];
        assert_eq!(shown(&local().await, &rows("heap_bytes", scrapes, false)).await.len(), 140);
    }
}

#[tokio::test]
async fn a_gauge_has_its_gaps_filled_whatever_its_name() {
    let shapes: [fn(&mut StdRng, i64) -> i64; 8] = [
        |random, _| random.random_range(40..=60),
        |random, _| random.random_range(0..=5),
        |random, _| random.random_range(0..=1),
        |_, secs| 50 - secs / 100 % 3,
        |_, secs| 5000 - secs,
        |_, secs| secs % 300 - 1000,
        |_, secs| 1000 + secs % 150,
        |_, secs| 1000 + secs % 300,
    ];
    for (number, shape) in shapes.iter().enumerate() {
        for seed in 0..60 {
            let random = &mut StdRng::seed_from_u64(seed);
            let name = ["threads", "thread_count", "connections_total"][seed as usize % 3];
            let start = random.random_range(900..1200);
            let outage = start..start + random.random_range(30..700);
            let mut scrape = |secs| (secs, shape(random, secs) as f64);
            let first = (0..2700).step_by(15).filter(|secs| !outage.contains(secs));
            let first = first.map(&mut scrape).collect();
            let scrapes = [first, (3..2700).step_by(15).map(scrape).collect()];
            let shown = shown(&local().await, &rows(name, scrapes, false)).await;
            assert_eq!(shown.len(), 180, "shape {number} as {name}, without {outage:?}");
        }
    }
}

#[tokio::test]
async fn a_heap_that_is_collected_every_six_minutes_has_its_gap_filled() {
    let heap = |secs: i64| (secs, (1000 + secs % 370) as f64);
    for start in (900..1300).step_by(15) {
        let first = (0..2700).step_by(15).filter(|secs| !(start..start + 360).contains(secs));
        let scrapes = [first.map(heap).collect(), (3..2700).step_by(15).map(heap).collect()];
        let shown = shown(&local().await, &rows("heap_bytes", scrapes, false)).await;
        let longest = longest_step(&shown);
        assert!(longest < 30, "{longest} s from {start}");
    }
}

#[tokio::test]
async fn a_counter_that_two_restarts_do_not_halve_falls_only_then() {
    let restarts = [340, 700, 1060];
    let value = |secs: i64| 500 + secs - restarts[restarts.partition_point(|&at| at <= secs) - 1];
    let scrape = |skew: i64| move |secs: i64| (secs + skew, value(secs) as f64);
    for start in (760..920).step_by(20) {
        let first = (341..2100).step_by(15).filter(|secs| !(start..start + 120).contains(secs));
        let second = (348..2100).step_by(15).map(scrape(90)).collect();
        let rows = rows("cpu_seconds_total", [first.map(scrape(0)).collect(), second], false);
        assert_eq!(falls(&shown(&local().await, &rows).await), 2, "from {start}");
    }
}

#[tokio::test]
async fn a_counter_that_restarts_from_zero_again_and_again_falls_only_then() {
    let restarts = [-100_000, 700, 790, 880, 970];
    let value = |secs: i64| secs - restarts[restarts.partition_point(|&at| at <= secs) - 1];
    let scrape = |skew: i64| move |secs: i64| (secs + skew, value(secs) as f64);
    for start in (600..1100).step_by(20) {
        let first = (1..2100).step_by(15).filter(|secs| !(start..start + 300).contains(secs));
        let second = (8..2100).step_by(15).map(scrape(90)).collect();
        let rows = rows("requests_total", [first.map(scrape(0)).collect(), second], false);
        assert!(falls(&shown(&local().await, &rows).await) <= 4, "from {start}");
    }
}

#[tokio::test]
async fn a_counter_with_a_gauges_name_that_restarts_thrice_falls_only_thrice() {
    let target = Target { restarts: vec![700, 760, 820], outages: vec![] };
    let first = Replica { phase: 1, skew: 0, outages: Vec::from([960..1500; 1]) };
    let scrapes = [first, Replica { phase: 8, skew: 90, outages: vec![] }];
    let rows = rows("requests", scrapes.map(|own| target.scrapes(&own, 15)), false);
    assert!(falls(&shown(&local().await, &rows).await) <= 3, "a fall was invented");
}

#[tokio::test]
async fn a_counter_that_seldom_rises_and_restarts_twice_falls_only_twice() {
    let value = |secs: i64| {
        [(700, 9.0), (760, 0.0), (820, 1.0)]
            .iter()
            .find(|own| secs < own.0)
            .map_or(0.0, |own| own.1)
    };
    let first = (1..2100).step_by(15).filter(|secs| !(730..1500).contains(secs));
    let second = (8..2100).step_by(15).map(|secs| (secs + 90, value(secs))).collect();
    let rows =
        rows("errors_total", [first.map(|secs| (secs, value(secs))).collect(), second], false);
    assert!(falls(&shown(&local().await, &rows).await) <= 2, "a fall was invented");
}

pub fn longest_step(shown: &[(i64, f64)]) -> i64 {
    shown.windows(2).map(|pair| pair[1].0 - pair[0].0).max().unwrap()
}

async fn check_steady_lags(interval: usize, seeds: u64) {
    let mut wrong = Vec::new();
    for seed in 0..seeds {
        let random = &mut StdRng::seed_from_u64(seed);
        let name = ["queued", "queued_total"].choose(random).unwrap();
        // A counter that may cost much to start, or a gauge that climbs and is emptied.
        let floor = *[0, 500].choose(random).unwrap();
        let lag = if seed % 2 == 0 { 0 } else { random.random_range(-180..=180) };
        // Shorter runs can look alike under two lags.
        let shortest = if lag == 0 { 60 } else { 420 };
        let runs = shortest..shortest + *[1, 140, 2500].choose(random).unwrap();
        let mut restarts = vec![-random.random_range(100..1000)];
        while restarts[restarts.len() - 1] < END_SECS {
            restarts.push(restarts[restarts.len() - 1] + random.random_range(runs.clone()));
        }
        let value = |secs| floor + secs - restarts[restarts.partition_point(|&at| at <= secs) - 1];
        let start = random.random_range(1000..1500);
        let outage = start..start + random.random_range(30..1200);
        let scrape = |lag: i64| move |secs: i64| (secs + lag, value(secs) as f64);
        let first = (0..END_SECS).step_by(interval).filter(|secs| !outage.contains(secs));
        let second = (random.random_range(1..15)..END_SECS).step_by(interval);
        let scrapes = [first.map(scrape(0)).collect(), second.map(scrape(lag)).collect()];
        let shown = shown(&local().await, &rows(name, scrapes, false)).await;
        let shown = Vec::from_iter(shown.into_iter().filter(|own| (0..3300).contains(&own.0)));
        let [first, last] = [shown[0].0, shown[shown.len() - 1].0];
        let resets = restarts.iter().filter(|&&at| first < at && at <= last).count();
        if falls(&shown) > resets || longest_step(&shown) > 3 * interval as i64 + lag.abs() {
            wrong.push((seed, lag, falls(&shown) > resets, longest_step(&shown)));
        }
    }
    assert!(wrong.is_empty(), "{} seeds: {wrong:?}", wrong.len());
}

#[tokio::test]
async fn a_steady_lag_neither_adds_a_fall_nor_leaves_a_longer_hole_than_itself() {
    check_steady_lags(15, 3000).await;
}

#[tokio::test]
async fn nor_does_it_if_the_pair_scrapes_every_few_seconds() {
    for interval in 1..=5 {
        check_steady_lags(interval, 300).await;
    }
}

#[tokio::test]
#[should_panic(expected = "a fall was invented")]
async fn known_issue_a_lag_of_one_whole_run_adds_no_fall() {
    // The target's last restart is at 720 s, and the second replica dates everything 120 s late.
    let value = |secs: i64| if secs < 720 { secs % 120 } else { secs - 720 } as f64;
    let second = (7..780).step_by(15).map(|secs| (secs + 120, value(secs))).collect();
    let first = (0..600).step_by(15).map(|secs| (secs, value(secs))).collect();
    let shown = shown(&local().await, &rows("requests_total", [first, second], false)).await;
    assert!(falls(&shown) <= 6, "a fall was invented");
}

#[tokio::test]
#[should_panic(expected = "a hole was left")]
async fn known_issue_a_reset_has_its_gap_filled_though_the_replicas_never_overlap() {
    let scrape = |secs: i64| (secs, (if secs < 550 { secs } else { (secs - 550) % 200 }) as f64);
    let first = (0..1500).step_by(15).filter(|secs| !(600..900).contains(secs));
    let second = (607..900).step_by(15).map(scrape).collect();
    let rows = rows("queued_total", [first.map(scrape).collect(), second], false);
    assert!(longest_step(&shown(&local().await, &rows).await) < 45, "a hole was left");
}

#[tokio::test]
async fn merging_replicas_counts_against_the_querys_memory() {
    let local = local().await;
    let scrapes = [0, 5].map(|shift| Vec::from_iter((0..100_000).map(|n| (n * 15 + shift, 1.0))));
    write(&local, &rows("up", scrapes, false)).await;
    // The points alone take over 15 MB.
    let limits = QueryLimits { memory_bytes: 12 << 20, ..QueryLimits::default() };
    let shard = local.shard(&Query::new(Tenant::default(), limits));
    let error = read(&shard, &[], millis(0, 1 << 40)).await.unwrap_err();
    assert!(error.to_string().contains("--query-memory"), "{error}");
}

#[tokio::test]
async fn merging_many_replicas_can_be_stopped() {
    let local = local().await;
    let row =
        |n: i64| (labels(&format!("up,__replica__={}", n / 100)), n % 100 * 15_000, float(1.0));
    write(&local, &Vec::from_iter((0..30_000).map(row))).await;
    let shard = shard(&local, &Tenant::default());
    let mut parts = select(&shard, &[], millis(0, 1 << 40), Default::default()).await.unwrap();
    let part = parts.next().await.unwrap().unwrap();
    assert!(part.read().next().now_or_never().is_none());
}

#[tokio::test]
async fn a_gauge_that_falls_only_at_a_switch_has_its_gap_filled() {
    let first = [0, 15, 90, 105].map(|secs| (secs, 5.0)).into();
    let second = [30, 45, 60, 75].map(|secs| (secs, 9.0)).into();
    let shown = shown(&local().await, &rows("queued", [first, second], false)).await;
    assert_eq!(shown.len(), 8, "a gap was left");
}

#[tokio::test]
async fn replicas_with_a_few_unlike_values_fill_each_others_gaps() {
    for (step, kept) in [1, 40].into_iter().flat_map(|step| (0..256).map(move |kept| (step, kept)))
    {
        let scrape = |base: i64| move |n: i64| (n * step, (base + n) as f64);
        let first = (0..8).filter(|n| kept >> n & 1 == 1).map(scrape(1)).collect();
        let rows = rows("level", [first, (0..8).map(scrape(101)).collect()], false);
        assert_eq!(shown(&local().await, &rows).await.len(), 8, "{step} s, {kept:08b}");
    }
}

#[tokio::test]
async fn what_a_pair_shows_in_a_range_rests_on_samples_before_it() {
    for (first_last_secs, is_shown) in [(60, true), (90, false)] {
        let local = local().await;
        let first = (0..=first_last_secs).step_by(30).map(|secs| (secs, 1.0)).collect();
        let second = (10..=160).step_by(30).map(|secs| (secs, 1.0)).collect();
        let shown = shown(&local, &rows("up", [first, second], false)).await;
        assert_eq!(shown.contains(&(100, 1.0)), is_shown);
    }
}

#[tokio::test]
#[should_panic(expected = "new samples cannot be read")]
async fn known_issue_a_pairs_new_samples_can_be_read_just_after_a_lost_file() {
    let local = local().await;
    write(&local, &rows("up", [vec![(0, 1.0)], vec![(5, 1.0)]], false)).await;
    local.flush().await.unwrap();
    let lost = local.list().into_iter().find(|file| file.records > 0).unwrap();
    local.store().delete(&format!("0-0/{}", lost.name).into()).await.unwrap();
    write(&local, &rows("up", [vec![(300, 1.0), (315, 1.0)], vec![(305, 1.0)]], false)).await;
    let shard = shard(&local.cold(), &Tenant::default());
    read(&shard, &[], millis(300_000, 315_000)).await.expect("new samples cannot be read");
}

/// How many of 60 lagging pairs show a reset too many, or a hole that is longer than their lag.
/// Each scrape is up to 10 ms late.
async fn wrong_fast_pairs(step_ms: i64, phases_ms: Range<i64>) -> usize {
    let mut wrong = 0;
    for seed in 0..60 {
        let random = &mut StdRng::seed_from_u64(seed);
        let name = ["queued", "queued_total"].choose(random).unwrap();
        let (run_ms, lag_ms) =
            (random.random_range(420_000..560_000), random.random_range(-180_000..=180_000));
        let start_ms = random.random_range(1_000_000..1_500_000);
        let outage = start_ms..start_ms + random.random_range(30_000..600_000);
        let mut rows = Vec::new();
        let second = ("b", random.random_range(phases_ms.clone()), lag_ms, 0..0);
        for (replica, phase_ms, lag_ms, outage) in [("a", 0, 0, outage), second] {
            let labels = labels(&format!("{name},__replica__={replica}"));
            let times = (phase_ms..3_000_000).step_by(step_ms as usize);
            let times = times.map(|time_ms| time_ms + random.random_range(0..10));
            let row =
                |ms: i64| (labels.clone(), ms + lag_ms, float((500_000 + ms % run_ms) as f64));
            rows.extend(times.filter(|time_ms| !outage.contains(time_ms)).map(row));
        }
        let mut shown = shown(&local().await, &rows).await;
        shown.retain(|own| (0..2700).contains(&own.0));
        let is_invented = falls(&shown) as i64 > 2_700_000 / run_ms;
        wrong += usize::from(
            is_invented || longest_step(&shown) > 3.max(3 * step_ms / 1000) + lag_ms.abs() / 1000,
        );
    }
    wrong
}

#[tokio::test]
async fn a_lag_is_measured_if_the_pair_scrapes_up_to_four_times_a_second() {
    assert_eq!(wrong_fast_pairs(500, 10..490).await, 0);
    assert_eq!(wrong_fast_pairs(250, 10..240).await, 0);
}

#[tokio::test]
async fn a_lag_is_measured_if_the_pair_scrapes_ten_times_a_second() {
    assert_eq!(wrong_fast_pairs(100, 10..90).await, 0);
}

#[tokio::test]
async fn a_lag_is_measured_if_the_replicas_scrape_at_nearly_one_instant() {
    for step_ms in [1000, 3000, 5000] {
        assert_eq!(wrong_fast_pairs(step_ms, 1..5).await, 0, "each {step_ms} ms");
    }
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn known_issue_a_lag_is_measured_if_slow_scrapes_come_at_nearly_one_instant() {
    assert_eq!(wrong_fast_pairs(15_000, 1..5).await, 0, "known issue");
}
