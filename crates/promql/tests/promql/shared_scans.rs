//! Queries that are asked at once share a scan, and each gets the answer that it would get alone.

use std::sync::Arc;

use futures::future::join_all;
use treering_core::{
    Labels, Query, QueryLimits, Sink, Tenant, Timestamp,
    budget::{Budget, Rank},
};
use treering_engine::local::Local;
use treering_metrics::{MetricsEngine, STALE_NAN, SampleBatch};
use treering_promql::{Timing, evaluate};

async fn scrape(local: &Local, scrapes: std::ops::Range<i64>) {
    let mut batch = SampleBatch::new(&Tenant::default());
    for series in 0..6000 {
        let pairs = [("pod", series / 6), ("le", series % 6), ("zone", series % 5)];
        let pairs = pairs.map(|(name, value)| (name, value.to_string()));
        batch.series(
            Labels::from_pairs(pairs.into_iter().chain([("__name__", "m_bucket".into())])).iter(),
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
    let query =
        Query::new(Tenant::default(), QueryLimits { memory_bytes, ..QueryLimits::default() });
    let end = 450_000 + number * 1234;
    let timing = if number % 3 == 0 {
        Timing::range(end - 30_000, end, 15_000)
    } else {
        Timing::instant(end)
    };
    let answer = evaluate(local, &query, text, timing).await;
    (format!("{answer:?}"), query.stats().records_scanned)
}

async fn empty() -> Local {
    Local::new(Arc::new(MetricsEngine::default())).await.unwrap().with_worker(treering_promql::work)
}

fn assert_shared(together: &[(String, u64)], alone: &[(String, u64)]) {
    assert!(together.iter().map(|answer| &answer.0).eq(alone.iter().map(|answer| &answer.0)));
    let scanned = [together, alone].map(|all| all.iter().map(|answer| answer.1).sum::<u64>());
    assert!(scanned[0] * 3 < scanned[1], "{scanned:?} samples were read, together and alone");
}

async fn ask_at(local: Local, query: Query, text: String, end_ms: i64) -> (String, u64) {
    let answer = evaluate(&local, &query, &text, Timing::instant(end_ms)).await.unwrap();
    (format!("{answer:?}"), query.stats().records_scanned)
}

#[tokio::test]
async fn long_windows_across_a_cutover_share_scans() {
    let local = empty().await;
    scrape(&local, 0..120).await;
    local.flush().await.unwrap();
    local.scale(Timestamp::from_secs(720), 8).await.unwrap();
    scrape(&local, 120..180).await;
    let all = |local: &Local| {
        join_all(
            (0..20)
                .map(|number| {
                    let text = format!("max by (le) (rate(m_bucket[{}m]))", [15, 60][number % 2]);
                    ask_at(local.clone(), Query::default(), text, 1_000_000 + 3456 * number as i64)
                })
                .collect::<Vec<_>>(),
        )
    };
    assert_shared(&all(&local.cold().reusing_results()).await, &all(&local).await);
}

#[tokio::test]
async fn queries_that_fit_alone_are_not_refused_for_the_memory_of_their_scan() {
    let local = empty().await.reusing_results();
    scrape(&local, 0..5).await;
    local.flush().await.unwrap();
    let fits = async |local: &Local, memory_bytes, number: i64| {
        let query =
            Query::new(Tenant::default(), QueryLimits { memory_bytes, ..QueryLimits::default() });
        let text = "count(sum by (pod, le) (rate(m_bucket[30m])))";
        evaluate(local, &query, text, Timing::instant(60_000 + number)).await.is_ok()
    };
    assert!(fits(&local, 8 << 20, 0).await);
    let cold = local.cold().reusing_results();
    assert_eq!(join_all((1..=20).map(|number| fits(&cold, 8 << 20, number))).await, [true; 20]);
}

#[tokio::test]
async fn queries_of_known_cost_share_a_scan_while_they_wait_for_a_core() {
    let local = empty().await;
    scrape(&local, 0..80).await;
    let budget = Budget::start(Default::default(), tokio::runtime::Handle::current()).unwrap();
    let starter = budget.query(Rank::default());
    let shared = local.reusing_results();
    let start = move |local: &Local, number: i64| {
        let query = Query::default().on(Some(budget.query(Rank::default())));
        let text = "max by (le) (quantile_over_time(0.5, m_bucket[5m]))".into();
        query.spawn(ask_at(local.clone(), query.clone(), text, 450_000 + 1234 * number))
    };
    let mut alone = Vec::new();
    for number in 0..20 {
        alone.push(start(&shared, number).await);
    }
    shared.shard(&Query::default()).databases.results().unwrap().clear();
    let all =
        starter.spawn(async move { Vec::from_iter((0..20).map(|number| start(&shared, number))) });
    assert_shared(&join_all(all.await).await, &alone);
}

#[tokio::test]
async fn queries_at_once_share_scans_and_keep_their_own_answers() {
    let local = empty().await;
    scrape(&local, 0..50).await;
    local.flush().await.unwrap();
    scrape(&local, 50..80).await;
    let alone = join_all((0..20).map(|number| ask(&local, number, 1 << 30))).await;

    let shared = local.cold().reusing_results();
    let together = join_all((0..20).map(|number| ask(&shared, number, 1 << 30))).await;
    assert_shared(&together, &alone);

    // The query on whose account a scan runs has too little memory, or leaves. Neither fails another.
    let shared = local.cold().reusing_results();
    let limited =
        join_all((0..20).map(|n| ask(&shared, n, if n == 1 { 1 << 10 } else { 1 << 30 }))).await;
    assert!(limited[1].0.contains("--query-memory"));
    assert!(
        limited[2..].iter().map(|answer| &answer.0).eq(alone[2..].iter().map(|answer| &answer.0))
    );

    let shared = local.cold().reusing_results();
    let mut asked: Vec<_> = (0..20).map(|number| Box::pin(ask(&shared, number, 1 << 30))).collect();
    for query in &mut asked {
        assert!(futures::poll!(query).is_pending());
    }
    let stayed = join_all(asked.drain(..).skip(2).collect::<Vec<_>>()).await;
    assert!(stayed.iter().map(|answer| &answer.0).eq(alone[2..].iter().map(|answer| &answer.0)));
}
