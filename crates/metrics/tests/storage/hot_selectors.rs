//! Selectors that are asked for so often that their series stay decoded.

use std::sync::atomic::{AtomicI64, Ordering::SeqCst};

use futures::TryStreamExt;
use treering_core::{Key, KeyRange, KeySet, Matcher, Signal, Tenant, TimeRange, Timestamp, wire};
use treering_engine::Phase;
use treering_metrics::{Needs, Part, select};

use crate::{Answer, Row, float, labels, local, millis, read, shard, write};

#[tokio::test(start_paused = true)]
async fn rules_that_wait_for_late_senders_share_a_view_with_those_at_the_present() {
    let local = local().await.reusing_results();
    let matchers = [Matcher::equal("__name__", "hot")];
    let rows = Vec::from_iter((0..500).map(|second| (labels("hot"), second * 1000, float(1.0))));
    write(&local, &rows[..100]).await;
    local.flush().await.unwrap();
    write(&local, &rows[100..]).await;
    for ask in 0..20 {
        let shard = shard(&local, &Tenant::default());
        let end_ms = 490_000 - ask % 2 * 150_000 + ask;
        let found = read(&shard, &matchers, millis(end_ms - 299_999, end_ms)).await.unwrap();
        assert_eq!(found[&labels("hot")].len(), 300);
        assert_eq!(shard.query.stats().files_read > 0, ask < 4, "ask {ask}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_view_that_is_read_during_flushes_reads_neither_their_files_nor_compacted_ones() {
    let local = local().await.reusing_results();
    let matchers = [Matcher::equal("__name__", "hot")];
    let shard = shard(&local, &Tenant::default());
    for count in 1..10 {
        let mut flush = std::pin::pin!(local.flush());
        write(&local, &[(labels("hot"), count as i64, float(1.0))]).await;
        for ask in 0..4 {
            assert!(ask < 3 || futures::poll!(&mut flush).is_pending());
            let found = read(&shard, &matchers, millis(0, 100)).await.unwrap();
            assert_eq!(found[&labels("hot")].len(), count);
        }
        flush.await.unwrap();
        read(&shard, &matchers, millis(0, 100)).await.unwrap();
        local.compact(Phase::Closed).await.unwrap();
    }
    assert!(local.list().len() < 9);
    assert_eq!(shard.query.stats().files_read, 0);
}

/// A round has a sample of the last few pods, of which one is new, and a late one of an older pod.
fn rows_of(round: i64) -> impl Iterator<Item = Row> {
    let live = ((round - 5).max(0)..=round).map(move |pod| (pod, 1000 * round));
    live.chain([(round / 2, 500 * round + 1)]).flat_map(|(pod, time_ms)| {
        [200, 500].map(|code| {
            (labels(&format!("hot,code={code},pod={pod}")), time_ms, float((time_ms + code) as f64))
        })
    })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 6)]
async fn readers_on_other_threads_see_all_that_was_acknowledged_before_they_began() {
    const ROUNDS: i64 = 400;
    static ACKNOWLEDGED: AtomicI64 = AtomicI64::new(0);
    let local = local().await.reusing_results();
    let readers = (0..4).map(|number| {
        let local = if number < 3 { local.clone() } else { local.cold() };
        tokio::spawn(async move {
            let matchers = [Matcher::equal("__name__", "hot"), Matcher::equal("code", "500")];
            let mut due = Answer::new();
            let mut rounds = 0;
            while rounds < ROUNDS {
                let new = std::mem::replace(&mut rounds, ACKNOWLEDGED.load(SeqCst))..rounds;
                for (labels, time_ms, value) in new.flat_map(rows_of).skip(1).step_by(2) {
                    due.entry(labels).or_default().insert(time_ms, value);
                }
                let shard = shard(&local, &Tenant::default());
                let found = read(&shard, &matchers, millis(0, 1000 * ROUNDS)).await.unwrap();
                for (labels, samples) in &due {
                    let has = |(time_ms, value)| found[labels].get(time_ms) == Some(value);
                    assert!(samples.iter().all(has), "{labels} after {rounds} rounds");
                }
                tokio::task::yield_now().await;
            }
        })
    });
    let readers = Vec::from_iter(readers);
    let keeper = local.clone();
    let keeping = tokio::spawn(async move {
        for due in (20..ROUNDS).step_by(20) {
            while ACKNOWLEDGED.load(SeqCst) < due {
                tokio::task::yield_now().await;
            }
            keeper.flush().await.unwrap();
            keeper.compact(Phase::Closed).await.unwrap();
        }
    });
    for round in 0..ROUNDS {
        if round % 150 == 100 {
            local.scale(Timestamp::from_secs(round + 5), 3).await.unwrap();
        }
        assert!(write(&local, &Vec::from_iter(rows_of(round))).await.is_empty());
        ACKNOWLEDGED.store(round + 1, SeqCst);
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    }
    futures::future::try_join_all(readers.into_iter().chain([keeping])).await.unwrap();
}

fn scrape(pods: std::ops::Range<i64>, time_ms: i64) -> Vec<Row> {
    pods.map(|pod| (labels(&format!("hot,pod={pod}")), time_ms, float(pod as f64))).collect()
}

#[tokio::test(start_paused = true)]
async fn a_view_goes_on_across_a_cutover_with_no_file_read_again() {
    let local = local().await.reusing_results();
    let matchers = [Matcher::equal("__name__", "hot")];
    write(&local, &scrape(0..1000, 10_000)).await;
    local.flush().await.unwrap();
    local.scale(Timestamp::from_secs(100), 2).await.unwrap();
    for scrapes in 2..16 {
        let shard = shard(&local, &Tenant::default());
        write(&local, &scrape(0..1000, scrapes * 10_000)).await;
        let found = read(&shard, &matchers, millis(0, scrapes * 10_000)).await.unwrap();
        assert!(found.len() == 1000 && found.values().all(|all| all.len() as i64 == scrapes));
        assert_eq!(shard.query.stats().files_read > 0, scrapes < 5, "after {scrapes} scrapes");
    }
}

#[tokio::test(start_paused = true)]
async fn a_view_outlasts_late_writes_to_an_ended_epoch_on_another_node() {
    let local = local().await.reusing_results();
    let matchers = [Matcher::equal("__name__", "hot")];
    local.scale(Timestamp::from_secs(100), 2).await.unwrap();
    write(&local, &[scrape(0..1000, 50_000), scrape(0..1000, 110_000)].concat()).await;
    let shard = shard(&local.after_a_move(), &Tenant::default());
    let time = millis(0, 120_000);
    for ask in 1..=12 {
        // Some of these pods are new, and some have their labels in a file.
        write(&local, &scrape(990 + ask..1000 + ask, 40_000 + ask)).await;
        if ask % 5 == 0 {
            local.flush().await.unwrap();
        }
        let mut parts = select(&shard, &matchers, time, Needs::default()).await.unwrap();
        let is_hot = matches!(parts.try_next().await.unwrap(), Some(Part::Hot(_)));
        assert!(is_hot || ask == 1, "ask {ask}");
        let found = read(&shard, &matchers, time).await.unwrap();
        assert_eq!(
            found.values().map(|samples| samples.len() as i64).sum::<i64>(),
            2000 + 10 * ask
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_selector_is_hot_before_a_new_epoch_has_its_first_sample() {
    for is_flushed in [false, true] {
        let local = local().await.reusing_results();
        let matchers = [Matcher::equal("__name__", "hot")];
        local.scale(Timestamp::from_secs(100), 2).await.unwrap();
        write(&local, &scrape(0..1000, 90_000)).await;
        if is_flushed {
            local.flush().await.unwrap();
        }
        let shard = shard(&local.after_a_move(), &Tenant::default());
        let time = millis(0, 120_000);
        for ask in 0..8 {
            let found = read(&shard, &matchers, time).await.unwrap();
            assert_eq!(
                found.values().map(|samples| samples.len() as i64).sum::<i64>(),
                1000 * (ask - 3).max(1)
            );
            let mut parts = select(&shard, &matchers, time, Needs::default()).await.unwrap();
            let is_hot = matches!(parts.try_next().await.unwrap(), Some(Part::Hot(_)));
            assert!(is_hot || ask == 0, "ask {ask}");
            if ask >= 4 {
                write(&local, &scrape(ask..1000 + ask, 110_000 + ask)).await;
            }
        }
    }
}

#[tokio::test]
async fn an_owner_copies_only_the_series_with_a_readers_keys() {
    let local = local().await;
    let tenant = Tenant::default();
    let whole = crate::keys_of(Default::default(), "hot");
    let families =
        scrape(0..4000, 0).into_iter().map(|row| crate::family_of(Default::default(), &row.0));
    let eighth =
        KeySet::from_iter(families.map(|first| KeyRange::new(first, Key(first.0 + (1 << 29)))));
    let copied_bytes = async |keys| {
        let every_sample = wire::encode(&(Vec::<Matcher>::new(), 2u8));
        let shard = shard(&local.cold(), &tenant).within(keys);
        shard.snapshots(Signal::Metrics, TimeRange::ALL, every_sample).await.unwrap()[0]
            .unflushed
            .len()
    };
    // At first the series are new, and then their labels are in a file.
    for time_ms in [1000, 2000] {
        write(&local, &scrape(0..4000, time_ms)).await;
        assert!(6 * copied_bytes(&eighth).await < copied_bytes(&whole).await);
        local.flush().await.unwrap();
    }
}
