//! Seeded histories of rules' revisions beside senders' samples, checked against a list for each time.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use treering_core::{Key, KeyRange, Labels, MatchOp, Matcher, Tenant, TimeRange, Timestamp};
use treering_engine::Phase;
use treering_metrics::{
    ENDED_NAN, RECORDED_BY, Recorder, STALE_NAN, WITHDRAWN_NAN, label_names, label_values, series,
};

use crate::{Answer, Value, float, histogram, labels, local, millis, read, shard, write};

/// The first two share their times, and some of the third's revisions fall on those.
const RECORDERS: [Recorder; 3] = [
    Recorder { id: 1, interval_ms: 1000, first_ms: 999 },
    Recorder { id: 2, interval_ms: 2000, first_ms: 999 },
    Recorder { id: 3, interval_ms: 1500, first_ms: 498 },
];
const END_MS: i64 = 20_000;

/// The revisions of each series, time and recorder. A sender has no recorder, and one revision.
#[derive(Default)]
struct Model(BTreeMap<(Labels, i64, Option<Recorder>), Vec<Value>>);

impl Model {
    fn shown(&self, first_ms: i64, last_ms: i64) -> Answer {
        let mut answer = Answer::new();
        for is_ending in [false, true] {
            for ((labels, time_ms, _), revisions) in &self.0 {
                let newest = revisions.last().unwrap();
                let is_shown = (first_ms..=last_ms).contains(time_ms)
                    && *newest != float(WITHDRAWN_NAN)
                    && (*newest == float(ENDED_NAN)) == is_ending;
                if is_shown {
                    let value = if is_ending { float(STALE_NAN) } else { newest.clone() };
                    answer.entry(labels.clone()).or_default().entry(*time_ms).or_insert(value);
                }
            }
        }
        answer
    }
}

#[tokio::test]
async fn the_newest_revision_shows_through_flushes_compactions_takeovers_and_cutovers() {
    for seed in 0..12 {
        let mut random = StdRng::seed_from_u64(seed);
        let local = local().await.keyed(crate::scheme_of(seed));
        let mut model = Model::default();
        let tenant = Tenant::default();
        let names = [Matcher::equal("__name__", "m")];
        // Each cutover parts a time from its revisions, and each range cuts through a family.
        let keys = crate::scheme_of(seed).series_keys(&tenant, &names);
        let of_pod = |pod: usize| labels(&format!("m,pod={pod}{}", ["", ",Zone=a"][pod % 2]));
        let families = (0..4).map(|pod| crate::family_of(crate::scheme_of(seed), &of_pod(pod)));
        let cuts =
            std::collections::BTreeSet::from_iter(families.map(|first| Key(first.0 + (1 << 31))));
        let cuts = Vec::from_iter([Key(0)].into_iter().chain(cuts));
        local.cut(Timestamp::from_millis(7000), &cuts).await.unwrap();
        local.scale(Timestamp::from_millis(13_001), 3).await.unwrap();
        for _ in 0..150 {
            let mut rows = Vec::new();
            for _ in 0..random.random_range(1..20) {
                let pod = random.random_range(0..4);
                let shown = of_pod(pod);
                // The first pod has one recorder's floats alone.
                let recorder =
                    if pod == 0 { RECORDERS[2] } else { *RECORDERS.choose(&mut random).unwrap() };
                let time_ms = recorder.time_at(random.random_range(2000..END_MS));
                let recorder = (pod == 0 || random.random_ratio(19, 20)).then_some(recorder);
                let number = f64::from(random.random_range(0..100));
                let value = match random.random_range(0..8) {
                    0 if recorder.is_some() => float(ENDED_NAN),
                    1 if recorder.is_some() => float(WITHDRAWN_NAN),
                    2 if pod > 0 => histogram(number, &[number]),
                    _ => float(number),
                };
                let revisions = model.0.entry((shown.clone(), time_ms, recorder)).or_default();
                if recorder.is_some() || revisions.is_empty() {
                    let text = recorder.map(|recorder| recorder.to_string()).unwrap_or_default();
                    let stored_ms = time_ms + revisions.len() as i64;
                    rows.push((shown.with(RECORDED_BY, &text), stored_ms, value.clone()));
                    revisions.push(value);
                }
            }
            assert!(write(&local, &rows).await.is_empty());
            if let Some((labels, stored_ms, _)) = rows.pop() {
                // A woken evaluator's revision of the same number.
                assert_eq!(write(&local, &[(labels, stored_ms, float(-1.0))]).await.count(), 1);
            }
            match random.random_range(0..12) {
                0..3 => local.flush().await.unwrap(),
                3 => local.compact(Phase::Closed).await.unwrap(),
                4 => local.reopen().await.unwrap(),
                _ => {}
            }
            let edge = |random: &mut StdRng| {
                RECORDERS[0].time_at(random.random_range(0..END_MS)) + random.random_range(-1..2)
            };
            let first_ms = edge(&mut random);
            let last_ms = edge(&mut random);
            let source = if random.random() { local.cold() } else { local.clone() };
            let whole = shard(&source, &tenant);
            let mut found = Answer::new();
            let ends = cuts[1..].iter().map(|cut| Key(cut.0 - 1)).chain([Key(u64::MAX)]);
            for (&first, last) in cuts.iter().zip(ends) {
                let shard = whole.within(&keys.clip(KeyRange::new(first, last)));
                let time = millis(first_ms, last_ms.max(first_ms));
                for (labels, samples) in read(&shard, &names, time).await.unwrap() {
                    assert!(found.insert(labels, samples).is_none(), "a series is in two shards");
                }
            }
            assert_eq!(found, model.shown(first_ms, last_ms.max(first_ms)), "seed {seed}");
        }
        local.flush().await.unwrap();
        local.verify().await.unwrap();
    }
}

#[tokio::test]
async fn a_rules_label_shows_only_to_a_selector_that_names_it() {
    let local = local().await;
    let recorder = RECORDERS[0].to_string();
    let stored = |replica| labels(&format!("m,__replica__={replica},{RECORDED_BY}={recorder}"));
    let rows = [(stored("a"), 999), (stored("a"), 1000), (stored("b"), 999)];
    write(&local, &rows.map(|(labels, ms)| (labels, ms, float(ms as f64)))).await;
    let shard = shard(&local, &Tenant::default());
    let all = TimeRange::ALL;

    let replica = [Matcher::equal("__replica__", "a")];
    let revised = Answer::from([(labels("m,__replica__=a"), [(999, float(1000.0))].into())]);
    assert_eq!(read(&shard, &replica, all).await.unwrap(), revised);
    assert_eq!(series(&shard, &[], all).await.unwrap(), [labels("m")]);
    assert_eq!(label_names(&shard, &[], all).await.unwrap(), ["__name__"]);

    let named = [Matcher::new(RECORDED_BY, MatchOp::Regex, ".+").unwrap()];
    let raw = read(&shard, &named, all).await.unwrap();
    assert_eq!((raw[&stored("a")].len(), raw[&stored("b")].len()), (2, 1));
}

#[tokio::test]
async fn a_series_whose_samples_are_all_withdrawn_is_not_listed() {
    let local = local().await;
    let stored = labels("m").with(RECORDED_BY, &RECORDERS[0].to_string());
    let kept = stored.with("__name__", "kept");
    let stored = stored.with("pod", "a");
    // A cutover parts the sample from its withdrawal, and the series' end stays.
    local.scale(Timestamp::from_millis(1000), 2).await.unwrap();
    let rows = [(999, 1.0), (1000, WITHDRAWN_NAN), (1999, ENDED_NAN)];
    write(&local, &rows.map(|(ms, value)| (stored.clone(), ms, float(value)))).await;
    let rows = [(999, 1.0), (7_200_999, 1.0), (7_201_000, WITHDRAWN_NAN)];
    write(&local, &rows.map(|(ms, value)| (kept.clone(), ms, float(value)))).await;
    for _ in 0..2 {
        let shard = shard(&local, &Tenant::default());
        let all = TimeRange::ALL;
        assert_eq!(series(&shard, &[], all).await.unwrap(), [labels("kept")]);
        assert_eq!(series(&shard, &[], millis(5000, 8_000_000)).await.unwrap(), []);
        assert_eq!(label_names(&shard, &[], all).await.unwrap(), ["__name__"]);
        assert_eq!(label_values(&shard, "__name__", &[], all).await.unwrap(), ["kept"]);
        local.flush().await.unwrap();
    }
}
