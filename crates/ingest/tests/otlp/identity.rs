//! What a point is stored as depends on it and its time alone, and a change of labels doubles no sum.

use std::collections::BTreeSet;

use rand::seq::{IndexedRandom, SliceRandom};
use treering_core::relabel::Translation;
use treering_metrics::{LOOKBACK_MS, is_stale};

use super::*;

const PODS: i64 = 3;
const ROUNDS: i64 = 24;
const ROUND_NANOS: i64 = 40 * SECOND;

/// None of the rules makes two pods alike.
fn random_policy(random: &mut StdRng) -> Policy {
    let swap = json!([
        {"source_labels": ["side"], "regex": "left", "target_label": "side", "replacement": "x"},
        {"source_labels": ["side"], "regex": "right", "target_label": "side", "replacement": "left"},
    ]);
    let all_rules = [json!([]), json!([{"action": "labeldrop", "regex": "build"}]), swap];
    let lapsed = Provisional { version: 0, lapses: Timestamp::MIN };
    let has_rules = random.random_bool(0.7);
    let mut policy = Policy::default();
    let relabel = &mut policy.defaults.relabel;
    for round in 1..ROUNDS {
        let start = START.plus_nanos(round * ROUND_NANOS + random.random_range(0..PODS) * SECOND);
        if has_rules && random.random_bool(0.15) {
            let rules = all_rules.choose(random).unwrap().clone();
            let rules: Vec<Relabel> = serde_json::from_value(rules).unwrap();
            relabel.replace(&rules, start, lapsed);
        }
        if random.random_bool(0.15) {
            let mut perhaps =
                |name: &str| Vec::from_iter(random.random::<bool>().then(|| name.into()));
            let otlp_promote = perhaps("k8s.pod.name");
            let replica_labels = perhaps("twin");
            let next = Translation { otlp_suffixes: random.random(), otlp_promote, replica_labels };
            relabel.replace_translation(&next, start, lapsed);
        }
    }
    policy
}

fn time_of(round: i64, pod: i64) -> Timestamp {
    START.plus_nanos(round * ROUND_NANOS + pod * SECOND + 7)
}

/// A gauge of 1 and a delta of 1 for each of a pod's rounds.
fn export(pod: i64, rounds: &[i64]) -> Value {
    let side = ["left", "right"][pod as usize % 2];
    let labels = attributes(&json!({"build": "7", "twin": "a", "side": side, "city": "Zürich"}));
    let point = |&round: &i64| json!({"timeUnixNano": time_of(round, pod).0, "asInt": 1, "attributes": labels});
    let points = Vec::from_iter(rounds.iter().map(point));
    let metrics = vec![
        json!({"name": "queue", "unit": "By", "gauge": {"dataPoints": points}}),
        json!({"name": "sent", "unit": "By", "sum": {"aggregationTemporality": 1, "dataPoints": points}}),
    ];
    let name = format!("cart-{pod}");
    resource(&json!({"service.instance.id": pod.to_string(), "k8s.pod.name": name}), metrics)
}

fn without_markers(mut stored: Stored) -> Stored {
    stored.values_mut().for_each(|samples| samples.retain(|_, value| !is_stale(*value)));
    stored
}

/// How many series of the metrics with this prefix a query shows at a time.
fn shown(stored: &Stored, prefix: &str, millis: i64) -> usize {
    let named =
        stored.iter().filter(|(labels, _)| labels.get("__name__").unwrap().starts_with(prefix));
    let lasts =
        named.filter_map(|(_, samples)| samples.range(millis - LOOKBACK_MS + 1..=millis).last());
    lasts.filter(|(_, value)| !is_stale(**value)).count()
}

/// The plain way sends each point alone and once, to a gateway that knows only the settings of its time.
async fn stored_plainly(policy: &Policy) -> Stored {
    let mut all = Stored::new();
    let relabel = &policy.defaults.relabel;
    let mut by_period = BTreeMap::<_, Vec<_>>::new();
    for (round, pod) in (0..ROUNDS).flat_map(|round| (0..PODS).map(move |pod| (round, pod))) {
        let period = relabel.period_of(time_of(round, pod));
        by_period.entry(period.start).or_default().push(export(pod, &[round]));
    }
    for (start, exports) in by_period {
        let gateway = Gateway::new(Timestamp::MIN, 0.0, 0).await;
        let mut then = Policy::default();
        then.defaults.relabel.replace_for_all_times(&relabel.changing_labels_at(start));
        then.defaults.relabel.learn_translation(relabel.translation_at(start));
        gateway.overrides.set_policy(Arc::new(then));
        for export in exports {
            assert_eq!(gateway.export(&[export]).await.unwrap().0, 0);
        }
        for (labels, samples) in gateway.stored().await {
            all.entry(labels).or_default().extend(samples);
        }
    }
    all
}

#[tokio::test]
async fn random_batches_resends_and_changes_of_labels_store_what_the_plain_way_does_and_double_no_sum()
 {
    let mut all_labels = BTreeSet::new();
    for seed in 0..40 {
        let random = &mut StdRng::seed_from_u64(seed);
        let policy = random_policy(random);
        let first = Gateway::new(Timestamp::MIN, 0.2, seed).await;
        let second = Gateway::over(first.local.clone(), [Timestamp::MIN; 2], 0.2, seed);
        let gateways = [&first, &second];
        gateways.iter().for_each(|it| it.overrides.set_policy(Arc::new(policy.clone())));
        let mut sent = 0;
        while sent < ROUNDS {
            let end = ROUNDS.min(sent + random.random_range(1..4));
            let resent = (0..2).map(|_| random.random_range(0..end));
            let mut rounds = Vec::from_iter(BTreeSet::from_iter((sent..end).chain(resent)));
            rounds.sort_by_key(|&round| round < sent);
            let mut exports = Vec::from_iter((0..PODS).map(|pod| export(pod, &rounds)));
            exports.shuffle(random);
            for request in exports.chunks(random.random_range(1..=3)) {
                let reply = loop {
                    if let Some(reply) = gateways.choose(random).unwrap().export(request).await {
                        break reply;
                    }
                };
                assert_eq!(reply, (0, String::new()), "seed {seed}");
            }
            sent = end;
            if random.random_bool(0.3) {
                first.local.flush().await.unwrap();
                first.local.reopen().await.unwrap();
            }
        }
        let stored = first.stored().await;
        for (round, pod) in (1..ROUNDS).flat_map(|round| (0..PODS).map(move |pod| (round, pod))) {
            let counts =
                ["queue", "target_info"].map(|it| shown(&stored, it, time_of(round, pod).millis()));
            assert_eq!(counts, [PODS as usize; 2], "seed {seed}, round {round}, pod {pod}");
        }
        all_labels.extend(stored.keys().cloned());
        assert_eq!(without_markers(stored), stored_plainly(&policy).await, "seed {seed}");
    }
    assert!(all_labels.len() > 60, "{}", all_labels.len());
}

#[tokio::test]
async fn ending_former_series_makes_none_and_spares_those_that_a_sender_still_has() {
    let gateway = Gateway::new(Timestamp::MIN, 0.0, 0).await;
    let send = async |second: i64, labels: Value| {
        let nanos = START.0 + second * SECOND;
        let point = json!({"timeUnixNano": nanos, "asInt": 1, "attributes": attributes(&labels)});
        let metric = json!({"name": "queue", "gauge": {"dataPoints": [point]}});
        assert_eq!(gateway.export(&[resource(&json!({}), vec![metric])]).await.unwrap().0, 0);
    };
    let dropping = |name| json!([{"action": "labeldrop", "regex": name}]);
    gateway.relabel(dropping("pod"));
    send(0, json!({"pod": "a"})).await;
    gateway.relabel_from(START.plus_nanos(SECOND), dropping("email"));
    send(1, json!({"team": "new", "email": "ann@example.com"})).await;
    for second in [2, 4, 6] {
        send(second, json!({"pod": "a"})).await;
        send(second + 1, json!({})).await;
    }
    let stored = gateway.stored().await;
    assert!(stored.keys().all(|labels| labels.get("email").is_none()), "{stored:?}");
    let counts =
        [1, 2, 3, 4, 5, 6].map(|second| shown(&stored, "queue", START.millis() + second * 1000));
    assert_eq!(counts, [2, 2, 3, 3, 3, 3]);
}
