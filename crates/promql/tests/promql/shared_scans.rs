//! Queries that are asked at once share a scan, and each gets the answer that it would get alone.

use std::sync::Arc;

use futures::future::join_all;
use treering_core::{Labels, Query, QueryLimits, Sink, Tenant, local::Local};
use treering_metrics::{MetricsEngine, STALE_NAN, SampleBatch};
use treering_promql::{Timing, evaluate};

async fn scrape(local: &Local, scrapes: std::ops::Range<i64>) {
    let mut batch = SampleBatch::new(&Tenant::default());
    for series in 0..6000 {
        let own = [("pod", series / 6), ("le", series % 6), ("zone", series % 5)];
        let own = own.map(|(name, value)| (name, value.to_string()));
        batch.series(
            Labels::from_pairs(own.into_iter().chain([("__name__", "m_bucket".into())])).iter(),
        );
        for scrape in scrapes.clone() {
            let value = if (scrape + series) % 997 == 0 {
                STALE_NAN
            } else {
                (scrape * series % 50_000) as f64
            };
            batch.float(scrape * 6000 + series / 6, value);
        }
    }
    assert!(local.write(Arc::new(batch)).await.unwrap().is_empty());
}

/// The answer, and how many samples were decoded on its account.
async fn ask(local: &Local, number: i64, memory_bytes: u64) -> (String, u64) {
    let text = [
        "max by (le) (rate(m_bucket[5m]))",
        "min by (zone) (increase(m_bucket[1m]) * 2)",
        "sum(max_over_time(m_bucket[30s]))",
        "count by (le, zone) (m_bucket)",
    ][number as usize % 4];
    let (query, end) = (
        Query::new(Tenant::default(), QueryLimits { memory_bytes, ..QueryLimits::default() }),
        450_000 + number * 1234,
    );
    let timing = if number % 3 == 0 {
        Timing::range(end - 30_000, end, 15_000)
    } else {
        Timing::instant(end)
    };
    let answer = evaluate(local, &query, text, timing).await;
    (format!("{answer:?}"), query.stats().records_scanned)
}

#[tokio::test]
async fn queries_at_once_share_scans_and_keep_their_own_answers() {
    let local = Local::new(Arc::new(MetricsEngine::default()))
        .await
        .unwrap()
        .with_worker(treering_promql::work);
    scrape(&local, 0..50).await;
    local.flush().await.unwrap();
    scrape(&local, 50..80).await;
    let alone = join_all((0..20).map(|number| ask(&local, number, 1 << 30))).await;

    let shared = local.cold().reusing_results();
    let together = join_all((0..20).map(|number| ask(&shared, number, 1 << 30))).await;
    assert!(together.iter().map(|own| &own.0).eq(alone.iter().map(|own| &own.0)));
    let scanned = |all: &[(String, u64)]| all.iter().map(|own| own.1).sum::<u64>();
    assert!(scanned(&together) * 3 < scanned(&alone));

    // The query on whose account a scan runs has too little memory, or leaves. Neither fails another.
    let shared = local.cold().reusing_results();
    let limited =
        join_all((0..20).map(|n| ask(&shared, n, if n == 1 { 1 << 10 } else { 1 << 30 }))).await;
    assert!(limited[1].0.contains("--query-memory"));
    assert!(limited[2..].iter().map(|own| &own.0).eq(alone[2..].iter().map(|own| &own.0)));

    let shared = local.cold().reusing_results();
    let mut asked: Vec<_> = (0..20).map(|number| Box::pin(ask(&shared, number, 1 << 30))).collect();
    for own in &mut asked {
        assert!(futures::poll!(own).is_pending());
    }
    let stayed = join_all(asked.drain(..).skip(2).collect::<Vec<_>>()).await;
    assert!(stayed.iter().map(|own| &own.0).eq(alone[2..].iter().map(|own| &own.0)));
}
