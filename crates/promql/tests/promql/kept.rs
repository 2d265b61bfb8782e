//! A kept result rests on nothing but the records.

use std::time::{Duration, UNIX_EPOCH};

use treering_core::{Labels, Query, Timestamp, local::Local};
use treering_promql::{Timing, evaluate};

use crate::store::{Data, Layout, Sample, store, write};

#[tokio::test]
async fn a_slow_pairs_sample_that_showed_only_while_it_was_young_is_not_kept() {
    let local = store(&Data::new(), Layout::Head).await;
    let now = UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    local.scale(Timestamp::from_millis(now - 80 * 60_000), 1).await.unwrap();
    let newest = now - 295_000;
    let replica = |(name, last): (&str, i64)| {
        let samples = (0..4).rev().map(|back| (last - back * 10_800_000, Sample::Float(1.0)));
        (Labels::from_pairs([("__name__", "x"), ("__replica__", name)]), samples.collect())
    };
    write(&local, &[("a", now - 100 * 60_000), ("b", newest)].map(replica).into(), 0, 1).await;
    let ask = async |local: &Local| {
        let (end, mut answers) = (newest / 60_000 * 60_000 + 60_000, Vec::new());
        for timing in [Timing::range(end - 1_800_000, end, 60_000), Timing::instant(end)] {
            for text in ["count_over_time(x[1m])", "sum(count_over_time(x[1m]))"] {
                let answer = evaluate(local, &Query::default(), text, timing).await.unwrap();
                answers.push(format!("{:?}", answer.data));
            }
        }
        answers
    };
    let keeping = local.reusing_results();
    ask(&keeping).await;
    tokio::time::sleep(Duration::from_millis(5100)).await;
    assert_eq!(ask(&keeping).await, ask(&local).await);
}

/// A node that has others compute some steps keeps them by what those report.
#[tokio::test]
async fn a_kept_result_reports_how_far_around_it_a_pair_was_read() {
    let replica = |name| {
        let samples = (0..100).map(|tick| (tick * 15_000, Sample::Float(1.0)));
        (Labels::from_pairs([("__name__", "x"), ("__replica__", name)]), samples.collect())
    };
    let keeping = store(&["a", "b"].map(replica).into(), Layout::Head).await.reusing_results();
    for is_kept in [false, true] {
        let query = Query::default();
        evaluate(&keeping, &query, "x", Timing::range(600_000, 900_000, 60_000)).await.unwrap();
        let stats = query.stats();
        assert_eq!((stats.records_scanned == 0, stats.margin_nanos), (is_kept, 600_000_000_000));
    }
}
