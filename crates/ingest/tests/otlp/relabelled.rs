//! Points under a tenant's relabelling: merged deltas all count, and other merged series are refused.

use std::collections::BTreeSet;

use treering_core::internal;
use treering_metrics::is_stale;

use super::*;

fn delta(name: &str, nanos: i64, value: u32, of_point: Value) -> Value {
    let point = json!({
        "startTimeUnixNano": nanos - SECOND,
        "timeUnixNano": nanos,
        "asInt": value,
        "attributes": attributes(&of_point),
    });
    json!({"name": name, "sum": {"aggregationTemporality": 1, "dataPoints": [point]}})
}

fn export(service: &str, metrics: Vec<Value>) -> Value {
    resource(&json!({"service.name": service, "service.instance.id": "1"}), metrics)
}

async fn totals<const N: usize>(gateway: &Gateway, names: [&str; N]) -> [f64; N] {
    let stored = gateway.stored().await;
    names.map(|name| {
        let named = stored.iter().filter(|series| series.0.get("__name__") == Some(name));
        named.flat_map(|series| series.1.values()).filter(|value| !is_stale(**value)).sum()
    })
}

#[tokio::test]
async fn a_dropped_label_merges_deltas_but_not_gauges_or_two_spellings() {
    let gateway = Gateway::new(Timestamp::MIN, 0.0, 0).await;
    gateway.relabel(json!([{"action": "labeldrop", "regex": "user"}]));
    let of_user = |user: i64| {
        let of_point = json!({"user": user});
        let point = json!({"timeUnixNano": START.0 + user * SECOND, "asInt": 2, "attributes": attributes(&of_point)});
        [
            json!({"name": "basket", "gauge": {"dataPoints": [point]}}),
            delta("clicks", START.0, 5, of_point),
        ]
    };
    let spelled = ["a.b", "a_b"].map(|name| delta(name, START.0, 1, json!({"user": 0})));
    let exports = [export("cart", (0..3).flat_map(of_user).chain(spelled).collect())];
    for _ in 0..2 {
        let (rejected, cause) = gateway.export(&exports).await.unwrap();
        assert_eq!(rejected, 4);
        assert!(cause.contains("2 conflict: two streams"), "{cause}");
        assert!(cause.contains(r#"2 collision: {__name__="basket""#), "{cause}");
        assert_eq!(totals(&gateway, ["basket", "clicks", "a_b"]).await, [2.0, 15.0, 0.0]);
    }
}

#[tokio::test]
async fn a_delta_moves_rightly_beside_colliding_streams_and_a_refused_delta() {
    let gateway = Gateway::new(Timestamp::MIN, 0.0, 0).await;
    let plain = |name, nanos, value| delta(name, nanos, value, json!({}));
    gateway.export(&[export("shop", vec![plain("orders", START.0 + 200, 1)])]).await.unwrap();
    let colliding =
        vec![delta("hits", START.0, 5, json!({"route": ""})), plain("hits", START.0, 7)];
    let sound = [("revenue", 100), ("items", 3), ("orders", 1)];
    let exports = [
        export("web", colliding),
        export("cron", vec![plain("runs", HORIZON.0, 1)]),
        export("shop", sound.map(|(name, value)| plain(name, START.0 + 700, value)).into()),
    ];
    assert_eq!(gateway.export(&exports).await.unwrap().0, 3);
    assert_eq!(gateway.export(&exports[2..]).await.unwrap().0, 0);
    let names = ["hits", "runs", "revenue", "items", "orders"];
    assert_eq!(totals(&gateway, names).await, [0.0, 0.0, 100.0, 3.0, 2.0]);
}

#[tokio::test]
async fn only_stored_series_have_claims_and_no_dropped_delta_is_called_rejected() {
    let gateway = Gateway::new(Timestamp::MIN, 0.0, 0).await;
    gateway.relabel(json!([
        {"action": "drop", "source_labels": ["__name__"], "regex": "debug"},
        {"action": "labeldrop", "regex": "user"},
    ]));
    let of_users =
        |name| (0..9).map(|user| delta(name, START.0, 1, json!({"user": user}))).collect();
    let exports = [
        export("cart", of_users("debug")),
        export("cart", of_users("orders")),
        resource(&json!({}), of_users("debug")),
        resource(&json!({}), vec![delta("orders", START.0, 1, json!({}))]),
    ];
    let rejected = gateway.export(&exports).await.unwrap().0;
    let claims = gateway.stored_for(Tenant::default().internal(internal::DELTAS)).await;
    assert_eq!([claims.len(), rejected], [1, 1]);
}

/// 0.5.0 placed a relabelled delta as if there were no rules, and a resend may span the upgrade.
#[tokio::test]
async fn relabelling_that_merges_nothing_moves_no_delta_elsewhere() {
    let mut places = Vec::new();
    for rules in [json!([]), json!([{"action": "labeldrop", "regex": "instance"}])] {
        let gateway = Gateway::new(Timestamp::MIN, 0.0, 0).await;
        gateway.relabel(rules);
        let crowd = (0..8).map(|value| delta("orders", START.0, value, json!({})));
        gateway.export(&[export("cart", crowd.collect())]).await.unwrap();
        places.extend(gateway.stored().await.into_values());
    }
    assert_eq!((places[0].len(), &places[0]), (8, &places[1]));
}

#[tokio::test]
async fn a_relabelled_delta_that_0_5_0_stored_counts_once_when_it_is_resent_after_a_rival() {
    let of_user =
        |user, value| export("cart", vec![delta("orders", START.0, value, json!({"user": user}))]);
    // 0.5.0 claimed as if there were no rules, and then stored the relabelled series.
    let old = Gateway::new(Timestamp::MIN, 0.0, 0).await.local;
    let old = Gateway::over(old, [Timestamp::MIN, Timestamp::MAX], 0.0, 0);
    old.export(&[of_user(1, 100), of_user(1, 20)]).await.unwrap();
    let local = Gateway::new(Timestamp::MIN, 0.0, 0).await.local;
    for tenant in [Tenant::default(), Tenant::default().internal(internal::DELTAS)] {
        let mut batch = treering_metrics::SampleBatch::new(&tenant);
        for (labels, samples) in old.stored_for(tenant).await {
            batch.series(labels.retain(|name| name != "user").iter());
            for (millis, value) in samples {
                batch.float(millis, value);
            }
        }
        local.write(Arc::new(batch)).await.unwrap();
    }
    for version_4_from in [Timestamp::MAX, START.plus_nanos(1)] {
        let new = Gateway::over(local.clone(), [Timestamp::MIN, version_4_from], 0.0, 0);
        new.relabel(json!([{"action": "labeldrop", "regex": "user"}]));
        for rival in [of_user(2, 1), of_user(3, 100)] {
            assert_eq!(new.export(&[rival]).await.unwrap().0, 1);
            new.export(&[of_user(1, 20), of_user(1, 100)]).await.unwrap();
            assert_eq!(totals(&new, ["orders"]).await, [120.0]);
        }
    }
}

#[tokio::test]
async fn a_histogram_that_is_retried_after_a_new_rule_on_its_buckets_counts_once() {
    let gateway = Gateway::new(Timestamp::MIN, 0.0, 0).await;
    let points = [1, 2].map(|user| {
        json!({
            "startTimeUnixNano": START.0 - SECOND,
            "timeUnixNano": START.0,
            "count": 1,
            "explicitBounds": [2],
            "bucketCounts": [1, 0],
            "attributes": attributes(&json!({"user": user})),
        })
    });
    let histogram = json!({"aggregationTemporality": 1, "dataPoints": points});
    let exports = [export("cart", vec![json!({"name": "waits", "histogram": histogram})])];
    gateway.export(&exports).await.unwrap();
    assert_eq!(totals(&gateway, ["waits_count"]).await, [2.0]);
    gateway.relabel(json!([
        {"source_labels": ["__name__"], "regex": ".+_bucket", "target_label": "user", "replacement": ""},
    ]));
    gateway.export(&exports).await.unwrap();
    let total = totals(&gateway, ["waits_count"]).await;
    assert_eq!(total, [2.0], "a retry under another rule counts twice");
}

fn gauge(name: &str, nanos: i64, user: u32) -> Value {
    let attributes = attributes(&json!({"user": user}));
    let point = json!({"timeUnixNano": nanos, "asInt": 5, "attributes": attributes});
    json!({"name": name, "gauge": {"dataPoints": [point]}})
}

fn drop_users() -> Value {
    json!([{"action": "labeldrop", "regex": "user"}])
}

#[tokio::test]
async fn a_retry_after_a_label_is_dropped_counts_once() {
    let gateway = Gateway::new(Timestamp::MIN, 0.0, 0).await;
    let exports = [export("cart", vec![delta("clicks", START.0, 5, json!({"user": 1}))])];
    gateway.export(&exports).await.unwrap();
    gateway.relabel_from(START.plus_nanos(1), drop_users());
    gateway.export(&exports).await.unwrap();
    assert_eq!(totals(&gateway, ["clicks"]).await, [5.0]);
}

#[tokio::test]
async fn a_delta_that_moves_to_before_the_start_of_the_rules_keeps_the_labels_of_its_own_time() {
    let gateway = Gateway::new(Timestamp::MIN, 0.0, 0).await;
    gateway.relabel_from(START, drop_users());
    let crowd = (0..9).map(|user| delta("clicks", START.0, 5, json!({"user": user})));
    assert_eq!(gateway.export(&[export("cart", crowd.collect())]).await.unwrap().0, 0);
    let stored = gateway.stored().await;
    assert_eq!(Vec::from_iter(stored.values().map(BTreeMap::len)), [9]);
}

#[tokio::test]
async fn a_relabelled_series_goes_on_across_the_upgrade_and_its_late_samples_and_resends_count_once()
 {
    let local = Gateway::new(Timestamp::MIN, 0.0, 0).await.local;
    let upgraded_at = |version_5_from| {
        local.note_upgrade(version_5_from);
        let gateway = Gateway::of(Databases {
            restored_below: Timestamp::MIN,
            local: local.clone(),
            switch: Timestamp::MIN,
            finer_from: Timestamp::MIN,
            version_5_from,
            failing: 0.0,
            random: Mutex::new(StdRng::seed_from_u64(0)),
        });
        gateway.relabel(drop_users());
        gateway
    };
    let before = export("cart", vec![gauge("basket", START.0, 1)]);
    let after = |user| export("cart", vec![gauge("basket", START.0 + SECOND, user)]);
    upgraded_at(Timestamp::MAX).export(std::slice::from_ref(&before)).await.unwrap();
    let gateway = upgraded_at(START.plus_nanos(1));
    for _ in 0..2 {
        let late = export("cart", vec![gauge("basket", START.0 - SECOND, 1)]);
        assert_eq!(gateway.export(&[after(1), before.clone(), late]).await.unwrap().0, 0);
        assert_eq!(gateway.export(&[after(2)]).await.unwrap().0, 1);
        local.flush().await.unwrap();
    }
    assert_eq!(totals(&gateway, ["basket"]).await, [15.0]);
}

/// Each user's clicks are deltas, which all count. A basket counts if its point was not refused.
#[tokio::test]
async fn totals_stay_exact_through_random_changes_of_rules_and_resends() {
    let all_rules = [
        json!([]),
        drop_users(),
        json!([{"action": "labeldrop", "regex": "instance"}]),
        json!([{"source_labels": ["user"], "regex": "[01]", "target_label": "user", "replacement": "0"}]),
    ];
    let mut refused_in_all = 0;
    for seed in 0..30 {
        let random = &mut StdRng::seed_from_u64(seed);
        let gateway = Gateway::new(Timestamp::MIN, 0.2, seed).await;
        let mut exports = Vec::new();
        let mut baskets = BTreeSet::new();
        for round in 0..12 {
            let time = START.plus_nanos(round * 100 * SECOND);
            if random.random_bool(0.4) {
                gateway.relabel_from(time, all_rules[random.random_range(0..4)].clone());
            }
            let first_new = exports.len();
            for user in 0..3 {
                let nanos = time.0 + random.random_range(0..2) * SECOND;
                let clicks = delta("clicks", nanos, 5, json!({"user": user}));
                exports.push(export("cart", vec![clicks, gauge("basket", nanos, user)]));
            }
            let resent = (0..5).map(|_| random.random_range(0..exports.len()));
            for number in Vec::from_iter((first_new..exports.len()).chain(resent)) {
                let (rejected, cause) = loop {
                    if let Some(reply) = gateway.export(&exports[number..=number]).await {
                        break reply;
                    }
                };
                if rejected == 0 {
                    baskets.insert(number);
                } else {
                    assert!(cause.contains("1 collision"), "seed {seed}: {cause}");
                    assert!(!baskets.contains(&number), "seed {seed}: a resend was refused");
                    refused_in_all += 1;
                }
            }
            if random.random_bool(0.3) {
                gateway.local.flush().await.unwrap();
                gateway.local.reopen().await.unwrap();
            }
        }
        let expected = [exports.len(), baskets.len()].map(|count| 5.0 * count as f64);
        assert_eq!(totals(&gateway, ["clicks", "basket"]).await, expected, "seed {seed}");
    }
    assert!(refused_in_all > 100, "{refused_in_all}");
}

#[tokio::test]
async fn a_merged_delta_moves_for_a_stale_marker_that_lacks_the_dropped_label() {
    let gateway = Gateway::new(Timestamp::MIN, 0.0, 0).await;
    gateway.relabel(drop_users());
    let point = json!({"timeUnixNano": START.0, "flags": 1});
    let marker =
        json!({"name": "clicks", "sum": {"aggregationTemporality": 1, "dataPoints": [point]}});
    let clicks = delta("clicks", START.0, 5, json!({"user": 1}));
    for metric in [&marker, &clicks, &marker, &clicks] {
        assert_eq!(gateway.export(&[export("cart", vec![metric.clone()])]).await.unwrap().0, 0);
    }
    let stored = Vec::from_iter(gateway.stored().await.into_values().flatten());
    assert!(matches!(stored[..], [(_, 5.0), (_, marker)] if is_stale(marker)), "{stored:?}");
}

fn of_pod(pod: u32) -> Value {
    export("cart", vec![delta("clicks", START.0 + 5, 1, json!({"pod": pod}))])
}

/// A search of 200,000 pods found these pairs, whose deltas have ids with the same low 32 bits.
#[tokio::test]
async fn merged_deltas_whose_ids_share_32_bits_all_count() {
    for pods in [[39_260, 170_190], [24_357, 94_648], [98_035, 170_587]] {
        let gateway = Gateway::new(Timestamp::MIN, 0.0, 0).await;
        gateway.relabel(json!([{"action": "labeldrop", "regex": "pod"}]));
        for pod in pods.repeat(2) {
            assert_eq!(gateway.export(&[of_pod(pod)]).await.unwrap().0, 0);
        }
        assert_eq!(totals(&gateway, ["clicks"]).await, [2.0]);

        let claims = gateway.stored_for(Tenant::default().internal(internal::DELTAS)).await;
        let values = claims.values().flat_map(BTreeMap::values);
        let low_bits = BTreeSet::from_iter(values.map(|&value| value as u64 as u32));
        assert_eq!(low_bits.len(), 1, "these pods no longer show the case");
    }
}

#[tokio::test]
async fn a_series_follows_the_marker_of_one_that_ended_while_the_rules_were_undone() {
    let gateway = Gateway::new(Timestamp::MIN, 0.0, 0).await;
    let at = |second| START.plus_nanos(second * SECOND);
    let send = async |metric| gateway.export(&[export("cart", vec![metric])]).await.unwrap().0;
    gateway.relabel(drop_users());
    send(gauge("basket", at(0).0, 1)).await;
    gateway.relabel_from(at(1), json!([]));
    let mut marker = gauge("basket", at(1).0, 1);
    marker["gauge"]["dataPoints"][0]["flags"] = json!(1);
    send(marker).await;
    gateway.relabel_from(at(2), drop_users());
    assert_eq!(send(gauge("basket", at(2).0, 2)).await, 0);
}
