//! One service among the many series of a hot metric name.

use treering_core::{MatchOp, Matcher, Phase, Shard, Tenant, TimeRange, local::Local};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Row, float, labels, local, read, shard, write};

const SERVICES: u64 = 3000;
const PODS: u64 = 9000;
const POD_SERIES: usize = 16;

/// Long labels, so that few series fill many blocks.
fn scrape(pods: impl Iterator<Item = u64>, time_ms: i64) -> Vec<Row> {
    let series = pods.flat_map(|pod| (0..POD_SERIES).map(move |le| (pod, le)));
    let row = |(pod, le): (u64, usize)| {
        let (job, name, padding) = (pod % SERVICES, xxh3_64(&pod.to_le_bytes()), "z".repeat(1200));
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
    let (local, tenant) = (local().await, Tenant::default());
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
    let (sifted, all) =
        (blocks_read(MatchOp::Equal, "7").await, blocks_read(MatchOp::Regex, "7{1}x*").await);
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
