//! Epochs and workers that each cut the keys of hot names in a way of their own.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use treering_core::{Key, KeyRange, KeySet, MatchOp, Matcher, Tenant, TimeRange, Timestamp};
use treering_engine::Phase;
use treering_metrics::{Needs, Part, label_values, select, series};

use crate::{Answer, float, labels, local, millis, read, shard, write};

const NAMES: [&str; 3] = ["hot", "warm", "cool"];

/// The first keys of some ranges. They are few enough for two cuts to agree now and then.
fn cuts(random: &mut StdRng) -> Vec<Key> {
    let names = NAMES.map(|name| KeySet::named(&Tenant::default(), name));
    let families = Vec::from_iter(names.iter().flat_map(KeySet::ranges));
    let mut firsts = BTreeSet::from([Key(0)]);
    for _ in 0..random.random_range(0..20) {
        let eighths: u64 = random.random_range(0..=8);
        firsts.insert(Key(families.choose(random).unwrap().first.0 + (eighths << 29)));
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
        Matcher::equal("__name__", "hot"),
        Matcher::new("__name__", MatchOp::Regex, "hot|cool").unwrap(),
        Matcher::new("pod", MatchOp::Regex, ".*7").unwrap(),
        Matcher::equal("job", "shop"),
    ];
    for seed in 0..40 {
        let local = local().await;
        let mut random = StdRng::seed_from_u64(seed);
        let mut written = Answer::new();
        let mut firsts = Vec::new();
        for time_ms in [0, 60_000, 120_000, 180_000] {
            firsts = cuts(&mut random);
            local.cut(Timestamp::from_millis(time_ms), &firsts).await.unwrap();
            let mut rows = Vec::new();
            for pod in (0..300).filter(|_| random.random_ratio(9, 10)) {
                let shown = labels(&format!("{},job=shop,pod={pod}", NAMES[pod % 5 % 3]));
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
        for matcher in selectors.iter().cycle().take(12) {
            let firsts = if random.random() { firsts.clone() } else { cuts(&mut random) };
            let local = if random.random() { local.cold() } else { local.clone() };
            let matchers = std::slice::from_ref(matcher);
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
            let expected = written.iter().filter(|series| matcher.matches_labels(&series.0.iter()));
            assert!(found.iter().eq(expected), "seed {seed}: {matcher:?}");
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
