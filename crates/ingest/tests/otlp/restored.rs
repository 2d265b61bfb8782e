//! Deltas that are sent again to a backup, which has some of their samples and some of their claims.

use rand::seq::SliceRandom;
use treering_core::internal;
use treering_metrics::SampleBatch;

use super::*;

/// A point that ends within the first milliseconds, as a sum or as a histogram's count.
fn point(name: &str, nanos: i64, amount: u32) -> Value {
    let point = json!({"timeUnixNano": START.0 + nanos, "asInt": amount, "count": amount, "bucketCounts": [amount]});
    let kind = if name == "orders" { "sum" } else { "histogram" };
    let metric = json!({"name": name, kind: {"aggregationTemporality": 1, "dataPoints": [point]}});
    resource(&json!({"service.name": "shop", "prometheus_replica": "a"}), vec![metric])
}

/// Adds a tenant's samples to a backup.
async fn copy(from: &Gateway, tenant: Tenant, to: &Local, mut is_kept: impl FnMut() -> bool) {
    let mut batch = SampleBatch::new(&tenant);
    for (labels, samples) in from.stored_for(tenant).await {
        batch.series(labels.iter());
        for (millis, value) in samples {
            if is_kept() {
                batch.float(millis, value);
            }
        }
    }
    assert!(to.write(Arc::new(batch)).await.unwrap().is_empty());
}

async fn empty_backup(failing: f64, seed: u64) -> Gateway {
    Gateway::of(Databases {
        local: Gateway::new(Timestamp::MIN, 0.0, 0).await.local,
        switch: Timestamp::MIN,
        finer_from: Timestamp::MIN,
        version_5_from: Timestamp::MIN,
        restored_below: START.plus_nanos(SECOND),
        failing,
        random: Mutex::new(StdRng::seed_from_u64(seed)),
    })
}

async fn total(gateway: &Gateway, name: &str) -> f64 {
    let stored = gateway.stored().await;
    let named = stored.iter().filter(|(labels, _)| labels.get("__name__") == Some(name));
    named.flat_map(|(_, samples)| samples.values()).sum()
}

/// Returns whether the point was refused.
async fn deliver(gateway: &Gateway, point: &Value) -> bool {
    loop {
        if let Some((rejected, cause)) = gateway.export(std::slice::from_ref(point)).await {
            assert!(rejected == 0 || cause.contains("the restored backup has"), "{cause}");
            return rejected > 0;
        }
    }
}

#[tokio::test]
async fn deltas_that_are_resent_in_any_order_count_once_or_are_refused() {
    for seed in 0..120 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (name, counted) = [("orders", "orders"), ("waits", "waits_count")][seed as usize % 2];
        let are_equal = seed % 4 >= 2;
        let amount = |number: u32| if are_equal { 1 } else { 1 << number };
        let mut points = Vec::from_iter((0..8).map(|number| {
            let nanos = random.random_range(0..3) * 4_000_000 + i64::from(number) + 5;
            (point(name, nanos, amount(number)), f64::from(amount(number)))
        }));
        let sent: f64 = points.iter().map(|(_, amount)| amount).sum();

        // Each database was flushed after some of the points, and a sum's samples came in any order.
        let live = Gateway::new(Timestamp::MIN, 0.0, 0).await;
        let backup = empty_backup(0.2, seed).await;
        let with_claims = random.random_range(0..=points.len());
        let with_samples = random.random_range(0..=points.len());
        for (count, (point, _)) in (1..).zip(&points) {
            deliver(&live, point).await;
            if count == with_claims {
                let hidden = Tenant::default().internal(internal::DELTAS);
                copy(&live, hidden, &backup.local, || true).await;
            }
            if count == with_samples {
                copy(&live, Tenant::default(), &backup.local, || random.random_bool(0.8)).await;
            }
        }

        let mut refused = 0.0;
        for _ in 0..2 {
            points.shuffle(random);
            refused = 0.0;
            for (point, amount) in &points {
                refused += if deliver(&backup, point).await { *amount } else { 0.0 };
            }
        }
        let stored = total(&backup, counted).await;
        assert!((sent - refused..=sent).contains(&stored), "seed {seed}: {stored} for {sent}");
        if name == "orders" && !are_equal {
            assert_eq!(stored, sent, "seed {seed}: only a sum that is stored may be refused");
        }
        if with_claims >= with_samples {
            assert_eq!(refused, 0.0, "seed {seed}");
        }
    }
}
