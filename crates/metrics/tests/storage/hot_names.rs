//! The many series of a hot metric name: one service among them, and all of them in little memory.

use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use treering_core::{
    Key, KeyRange, KeySet, MatchOp, Matcher, Query, QueryLimits, Tenant, TimeRange, Timestamp,
};
use treering_engine::{Phase, Shard, local::Local};
use treering_metrics::{label_values, series};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Answer, Row, float, labels, local, read, shard, write};

const SERVICES: u64 = 3000;
const PODS: u64 = 9000;
const POD_SERIES: usize = 16;

/// Long labels, so that few series fill many blocks.
fn scrape(pods: impl Iterator<Item = u64>, time_ms: i64) -> Vec<Row> {
    let series = pods.flat_map(|pod| (0..POD_SERIES).map(move |le| (pod, le)));
    let row = |(pod, le): (u64, usize)| {
        let job = pod % SERVICES;
        let name = xxh3_64(&pod.to_le_bytes());
        let padding = "z".repeat(1200);
        let text = format!("wait,job={job},le={le},pod={name:x},zone={padding}");
        (labels(&text), time_ms, float(pod as f64))
    };
    series.map(row).collect()
}

fn selector(op: MatchOp, jobs: &str) -> [Matcher; 2] {
    [Matcher::equal("__name__", "wait"), Matcher::new("job", op, jobs).unwrap()]
}

async fn pods_of(shard: &Shard, op: MatchOp, jobs: &str) -> usize {
    read(shard, &selector(op, jobs), TimeRange::ALL).await.unwrap().len() / POD_SERIES
}

async fn assert_finds_each_service(local: &Local, pods_each: usize) {
    let shard = shard(local, &Tenant::default());
    for job in (0..SERVICES).step_by(29) {
        assert_eq!(pods_of(&shard, MatchOp::Equal, &job.to_string()).await, pods_each, "{job}");
    }
    let listed: Vec<_> = (0..100).map(|job| (job * 30).to_string()).collect();
    assert_eq!(pods_of(&shard, MatchOp::Regex, &listed.join("|")).await, 100 * pods_each);
    assert_eq!(pods_of(&shard, MatchOp::Regex, "7|").await, pods_each);
    assert_eq!(pods_of(&shard, MatchOp::Regex, "12.").await, 10 * pods_each);
    assert_eq!(pods_of(&shard, MatchOp::Equal, "absent").await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_service_is_found_whole_without_reading_the_others() {
    let local = local().await;
    let tenant = Tenant::default();
    write(&local, &scrape(0..PODS, 0)).await;
    assert_finds_each_service(&local, 3).await;
    local.flush().await.unwrap();
    local.compact(Phase::Closed).await.unwrap();
    assert_finds_each_service(&local.cold(), 3).await;

    let blocks_read = async |op, jobs| {
        let shard = shard(&local.cold(), &tenant);
        assert_eq!(pods_of(&shard, op, jobs).await, 3);
        shard.query.stats().blocks_read
    };
    let sifted = blocks_read(MatchOp::Equal, "7").await;
    let all = blocks_read(MatchOp::Regex, "7{1}x*").await;
    assert!(sifted * 4 < all, "{sifted} blocks of {all}");

    // A recovered writer knows the series by their signatures alone.
    local.reopen().await.unwrap();
    write(&local, &scrape(0..PODS, 1000)).await;
    let shard = shard(&local, &tenant);
    for job in (0..SERVICES).step_by(29) {
        let selector = selector(MatchOp::Equal, &job.to_string());
        let answer = read(&shard, &selector, TimeRange::ALL).await.unwrap();
        assert_eq!(answer.values().map(|samples| samples.len()).sum::<usize>(), 6 * POD_SERIES);
    }
}

/// Each epoch numbers the series in an order of its own. A seventh are HA pairs, whose first
/// replica comes last.
async fn scattered_name(count: u64) -> (Local, Answer) {
    let local = local().await;
    let mut expected = Answer::new();
    let mut numbers = Vec::from_iter(0..count);
    let mut random = StdRng::seed_from_u64(1);
    for (epoch, ranges) in (0..).zip([1, 3, 1]) {
        let time_ms = epoch * 60_000;
        local.scale(Timestamp::from_millis(time_ms), ranges).await.unwrap();
        numbers.shuffle(&mut random);
        let mut rows = Vec::new();
        let mut first_replicas = Vec::new();
        for &number in numbers.iter().filter(|&&number| number % 5 != epoch as u64) {
            let shown = labels(&format!("hot,number={number},part={}", number % 10));
            let value = float((number as i64 + time_ms) as f64);
            expected.entry(shown.clone()).or_default().insert(time_ms, value.clone());
            if number % 7 == 0 {
                rows.push((shown.with("__replica__", "b"), time_ms, float(-1.0)));
                first_replicas.push((shown.with("__replica__", "a"), time_ms, value));
            } else {
                rows.push((shown, time_ms, value));
            }
        }
        write(&local, &rows).await;
        if epoch < 2 {
            local.flush().await.unwrap();
        }
        write(&local, &first_replicas).await;
    }
    (local.cold(), expected)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_that_is_far_larger_than_the_memory_is_read_whole_and_once() {
    let (local, expected) = scattered_name(160_000).await;
    let limits = QueryLimits { memory_bytes: 10 << 20, ..QueryLimits::default() };
    let shard = || local.shard(&Query::new(Tenant::default(), limits));
    let hot = [Matcher::equal("__name__", "hot")];
    // The shards meet inside a family.
    let middle =
        crate::family_of(Default::default(), expected.keys().next().unwrap()).0 + (1 << 31);
    let mut answer = Answer::new();
    for (first, last) in [(0, middle), (middle + 1, u64::MAX)] {
        let keys = KeySet::all().clip(KeyRange::new(Key(first), Key(last)));
        for (labels, samples) in read(&shard().within(&keys), &hot, TimeRange::ALL).await.unwrap() {
            assert!(answer.insert(labels, samples).is_none());
        }
    }
    assert!(answer == expected);

    let parts = label_values(&shard(), "part", &hot, TimeRange::ALL).await.unwrap();
    assert_eq!(parts, Vec::from_iter((0..10).map(|part| part.to_string())));
    let few = [hot[0].clone(), Matcher::new("number", MatchOp::Regex, ".*77").unwrap()];
    let listed = expected.keys().filter(|labels| labels.get("number").unwrap().ends_with("77"));
    assert!(series(&shard(), &few, TimeRange::ALL).await.unwrap().iter().eq(listed));
}

#[tokio::test(flavor = "multi_thread")]
async fn one_pod_and_one_namespace_are_read_without_a_metric_name_for_a_share_of_the_bytes() {
    let local = local().await;
    for tick in 0..10 {
        let series = (0..4000u64).flat_map(|pod| (0..12).map(move |le| (pod, le)));
        let row = |(pod, le): (u64, u64)| {
            let app = pod % 500;
            let name = xxh3_64(&pod.to_le_bytes());
            let text = format!("wait,app={app},le={le},ns={},pod={name:x}", app % 100);
            (
                labels(&text),
                tick,
                float(xxh3_64(&[pod, le, tick as u64].map(u64::to_le_bytes).concat()) as f64),
            )
        };
        write(&local, &series.map(row).collect::<Vec<_>>()).await;
    }
    local.flush().await.unwrap();
    let pod = format!("{:x}", xxh3_64(&7u64.to_le_bytes()));
    for phase in [Phase::Live, Phase::Closed] {
        local.compact(phase).await.unwrap();
        let stored: u64 = local.list().iter().map(|file| file.size).sum();
        for (matcher, pods) in [(Matcher::equal("pod", &pod), 1), (Matcher::equal("ns", "7"), 40)] {
            let shard = shard(&local.cold(), &Tenant::default());
            assert_eq!(read(&shard, &[matcher], TimeRange::ALL).await.unwrap().len(), 12 * pods);
            let fetched = shard.query.stats().bytes_fetched;
            let share = if phase == Phase::Live { 8 } else { 3 };
            assert!(fetched * share < stored, "{fetched} of {stored}");
        }
    }

    // A cold node that is asked about every service soon has them all.
    let cold = local.cold();
    let mut requests = 0;
    for app in 0..500 {
        let shard = shard(&cold, &Tenant::default());
        let matchers = [Matcher::equal("app", app.to_string())];
        assert_eq!(read(&shard, &matchers, TimeRange::ALL).await.unwrap().len(), 12 * 8);
        requests += shard.query.stats().requests;
    }
    assert!(requests < 100, "{requests}");
}
