//! Epochs and workers that each cut the keys of hot names in a way of their own.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use treering_core::{
    Key, KeyRange, KeyScheme, KeySet, Labels, MatchOp, Matcher, Tenant, TimeRange, Timestamp,
};
use treering_engine::Phase;
use treering_metrics::{Needs, Part, label_values, select, series};

use crate::{Answer, family_of, float, labels, local, millis, read, scheme_of, shard, write};

const NAMES: [&str; 3] = ["hot_bucket", "warm_total", "cool"];

fn shown(pod: usize) -> Labels {
    labels(&format!("{},job={},pod={pod}", NAMES[pod % 5 % 3], ["shop", "cart"][pod % 7 % 2]))
}

/// The first keys of some ranges. They are few enough for two cuts to agree now and then.
fn cuts(key_scheme: KeyScheme, random: &mut StdRng) -> Vec<Key> {
    let families = BTreeSet::from_iter((0..300).map(|pod| family_of(key_scheme, &shown(pod))));
    let families = Vec::from_iter(families);
    let mut firsts = BTreeSet::from([Key(0)]);
    for _ in 0..random.random_range(0..20) {
        let eighths: u64 = random.random_range(0..=8);
        firsts.insert(Key(families.choose(random).unwrap().0 + (eighths << 29)));
    }
    Vec::from_iter(firsts)
}

/// Deals ranges to workers, whether or not they are neighbours.
fn deal(firsts: &[Key], random: &mut StdRng) -> Vec<KeySet> {
    let mut workers = vec![Vec::new(); random.random_range(2..6)];
    let lasts = firsts[1..].iter().map(|next| Key(next.0 - 1)).chain([Key(u64::MAX)]);
    for (&first, last) in firsts.iter().zip(lasts) {
        let worker = random.random_range(0..workers.len());
        workers[worker].push(KeyRange::new(first, last));
    }
    workers.into_iter().map(KeySet::from_iter).collect()
}

#[tokio::test]
async fn each_series_is_whole_in_one_shard_however_epochs_and_workers_cut_the_keys() {
    let selectors = [
        vec![Matcher::equal("__name__", "hot_bucket")],
        vec![Matcher::equal("__name__", "hot_bucket"), Matcher::equal("job", "cart")],
        vec![Matcher::new("__name__", MatchOp::Regex, "hot_bucket|cool").unwrap()],
        vec![Matcher::new("pod", MatchOp::Regex, ".*7").unwrap()],
        vec![Matcher::equal("job", "shop")],
    ];
    for seed in 0..60 {
        let scheme = scheme_of(seed);
        let local = local().await.keyed(scheme);
        let mut random = StdRng::seed_from_u64(seed);
        let mut written = Answer::new();
        let mut firsts = Vec::new();
        for time_ms in [0, 60_000, 120_000, 180_000] {
            firsts = cuts(scheme, &mut random);
            local.cut(Timestamp::from_millis(time_ms), &firsts).await.unwrap();
            let mut rows = Vec::new();
            for pod in (0..300).filter(|_| random.random_ratio(9, 10)) {
                let shown = shown(pod);
                written.entry(shown.clone()).or_default().insert(time_ms, float(pod as f64));
                let sent = if pod % 50 == 0 { shown.with("__replica__", "a") } else { shown };
                rows.push((sent, time_ms, float(pod as f64)));
            }
            write(&local, &rows).await;
            if random.random_ratio(2, 3) {
                local.flush().await.unwrap();
                local.compact(Phase::Closed).await.unwrap();
            }
        }
        for matchers in selectors.iter().cycle().take(15) {
            let firsts = if random.random() { firsts.clone() } else { cuts(scheme, &mut random) };
            let local = if random.random() { local.cold() } else { local.clone() };
            let time = TimeRange::ALL;
            let mut found = Answer::new();
            for keys in deal(&firsts, &mut random) {
                let shard = shard(&local, &Tenant::default()).within(&keys);
                let in_shard = read(&shard, matchers, time).await.unwrap();
                assert!(series(&shard, matchers, time).await.unwrap().iter().eq(in_shard.keys()));
                let pods =
                    BTreeSet::from_iter(in_shard.keys().filter_map(|labels| labels.get("pod")));
                assert!(label_values(&shard, "pod", matchers, time).await.unwrap().iter().eq(pods));
                for (labels, samples) in in_shard {
                    assert!(found.insert(labels, samples).is_none(), "seed {seed}: a series twice");
                }
            }
            let passes =
                |series: &Labels| matchers.iter().all(|m| m.matches_labels(&series.iter()));
            let expected = written.iter().filter(|series| passes(series.0));
            assert!(found.iter().eq(expected), "seed {seed}: {matchers:?}");
        }
    }
}

#[tokio::test]
async fn a_selector_is_hot_while_another_node_holds_its_ended_epoch_and_sees_late_samples_there() {
    let local = local().await;
    let matchers = [Matcher::equal("__name__", "hot")];
    local.scale(Timestamp::from_millis(60_000), 2).await.unwrap();
    let reader = shard(&local.after_a_move().reusing_results(), &Tenant::default());
    let time = millis(0, 90_000);
    let mut written = Answer::new();
    for (pod, time_ms) in [(1, 50_000), (1, 60_000), (2, 70_000), (1, 40_000), (3, 59_999)] {
        let row = (labels(&format!("hot,pod={pod}")), time_ms, float(time_ms as f64));
        written.entry(row.0.clone()).or_default().insert(time_ms, row.2.clone());
        write(&local, &[row]).await;
        for _ in 0..3 {
            assert!(read(&reader, &matchers, time).await.unwrap() == written, "{time_ms}");
        }
        let mut parts = select(&reader, &matchers, time, Needs::default()).await.unwrap();
        let is_hot = matches!(parts.try_next().await.unwrap(), Some(Part::Hot(_)));
        assert!(is_hot, "{time_ms}");
    }
}

#[test]
fn replicas_share_a_family_even_if_their_target_tells_them_apart() {
    for pod in 0..50 {
        let plain = format!("hot_bucket,job=shop,node={pod}");
        let replicas = ["a", "b"].map(|replica| {
            labels(&format!("{plain},instance={replica},pod={replica}"))
                .with("__replica_labels__", "instance,pod")
        });
        let families = replicas.map(|replica| family_of(KeyScheme::ByJob, &replica));
        assert_eq!(families, [family_of(KeyScheme::ByJob, &labels(&plain)); 2]);
    }
}
