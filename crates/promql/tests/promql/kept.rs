//! A cached result rests on nothing but the records.

use treering_core::{Labels, Query};
use treering_promql::{Timing, evaluate};

use crate::store::{Layout, Sample, store};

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
        assert_eq!((stats.records_scanned == 0, stats.margin_nanos), (is_kept, 300_000_000_000));
    }
}
