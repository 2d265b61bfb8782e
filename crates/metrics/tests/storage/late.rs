//! Repeats and late samples that have to be looked up in files.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use treering_core::{Error, Sink, Tenant, wire};
use treering_metrics::{CounterResetHint, Histogram, STALE_NAN, Span};

use crate::{Value, batch, float, labels, local, read_all, write};

#[tokio::test]
async fn a_flood_of_retries_after_a_flush_is_checked_a_few_at_a_time() {
    let local = local().await;
    let row = |pod: usize, time_ms| (labels(&format!("up,pod={pod}")), time_ms, float(1.0));
    let rows = Vec::from_iter((0..200).flat_map(|pod| [row(pod, 1000), row(pod, 2000)]));
    write(&local, &rows).await;
    local.flush().await.unwrap();
    let before = read_all(&local).await;
    let store = Arc::new(ThrottledStore::new(local.store().clone(), ThrottleConfig::default()));
    let owner = local.through(store.clone());
    owner.reopen().await.unwrap();
    let retry = |pod| owner.write(Arc::new(batch(&Tenant::default(), &[row(pod, 1000)])));

    store.config_mut(|config| config.wait_get_per_call = Duration::from_secs(3));
    let outcomes = join_all((0..200).map(retry)).await;
    let refused =
        outcomes.iter().filter(|outcome| matches!(outcome, Err(Error::Overloaded(_)))).count();
    assert_eq!((outcomes.iter().flatten().count(), refused), (32, 168));

    store.config_mut(|config| config.wait_get_per_call = Duration::ZERO);
    assert!(join_all((0..200).map(retry)).await.iter().all(Result::is_ok));
    assert_eq!(read_all(&local).await, before);
}

#[tokio::test]
async fn a_row_that_becomes_doubtful_while_files_are_read_is_looked_up_in_them_too() {
    let local = local().await;
    let store = Arc::new(ThrottledStore::new(local.store().clone(), ThrottleConfig::default()));
    let row = |name, time_ms| (labels(name), time_ms, float(1.0));
    let owner = local.through(store.clone());
    owner.reopen().await.unwrap();
    write(&local, &[row("a", 1000), row("a", 2000), row("b", 2000)]).await;
    local.flush().await.unwrap();

    // The second row repeats its series' newest, until that has a later one.
    store.config_mut(|config| config.wait_get_per_call = Duration::from_millis(20));
    let rows = [row("a", 1000), row("b", 2000)];
    let mut retry = Box::pin(write(&owner, &rows));
    assert!(futures::poll!(&mut retry).is_pending());
    write(&local, &[row("b", 3000)]).await;
    assert!(retry.await.is_empty());
    local.flush().await.unwrap();
    assert_eq!(local.verify().await.unwrap(), 4);
}

#[tokio::test]
async fn a_histogram_is_a_repeat_whatever_it_says_of_resets_but_not_as_a_gauge() {
    use CounterResetHint::{Gauge, NotReset, Reset, Unknown};
    let local = local().await;
    let refused = async |counter_reset_hint, sum| {
        let value = wire::encode(&Histogram { counter_reset_hint, sum, ..Histogram::default() });
        write(&local, &[(labels("wait"), 1000, Value::Histogram(value))]).await.count()
    };
    assert_eq!(refused(Unknown, 1.0).await, 0);
    for _ in ["in memory", "in a file"] {
        assert_eq!([refused(NotReset, 1.0).await, refused(Reset, 1.0).await], [0, 0]);
        assert_eq!([refused(Gauge, 1.0).await, refused(NotReset, 2.0).await], [1, 1]);
        local.flush().await.unwrap();
    }
    assert_eq!(local.verify().await.unwrap(), 1);
}

#[tokio::test]
async fn a_histogram_is_a_repeat_with_the_empty_buckets_that_prometheus_pads_it_with() {
    let local = local().await;
    let refused = async |spans: &[(i32, u32)], buckets: &[f64]| {
        let positive_spans =
            spans.iter().map(|&(offset, length)| Span { offset, length }).collect();
        let sent =
            Histogram { positive_spans, positive_buckets: buckets.into(), ..Histogram::default() };
        write(&local, &[(labels("wait"), 1000, Value::Histogram(wire::encode(&sent)))])
            .await
            .count()
    };
    assert_eq!(refused(&[(2, 1), (2, 1)], &[7.0, 8.0]).await, 0);
    assert_eq!(refused(&[(1, 6)], &[0.0, 7.0, 0.0, 0.0, 8.0, 0.0]).await, 0);
    assert_eq!(refused(&[(1, 6)], &[0.0, 7.0, 0.0, 8.0, 0.0, 0.0]).await, 1);
    assert_eq!(refused(&[(1, 6)], &[1.0, 7.0, 0.0, 0.0, 8.0, 0.0]).await, 1);

    let stale = Histogram { sum: STALE_NAN, ..Histogram::default() };
    for value in [float(STALE_NAN), Value::Histogram(wire::encode(&stale))] {
        assert!(write(&local, &[(labels("wait"), 2000, value)]).await.is_empty());
    }
}

#[tokio::test]
async fn after_a_takeover_a_retry_of_a_flushed_newest_sample_reads_no_file() {
    let local = local().await;
    let rows = [1000, 2000].map(|time_ms| (labels("up"), time_ms, float(0.1)));
    write(&local, &rows).await;
    local.flush().await.unwrap();
    let store = Arc::new(ThrottledStore::new(local.store().clone(), ThrottleConfig::default()));
    let owner = local.through(store.clone());
    owner.reopen().await.unwrap();
    store.config_mut(|config| config.wait_get_per_call = Duration::from_secs(3600));
    let retry = tokio::time::timeout(Duration::from_secs(10), write(&owner, &rows[1..]));
    assert!(retry.await.unwrap().is_empty());
}
