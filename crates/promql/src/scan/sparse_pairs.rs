//! Reads one window of a scan, with the samples around it for the HA pairs that are scraped seldom.
//!
//! By itself, a window that lies between two scrapes of one replica looks like a scrape that it missed.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use treering_core::{Labels, METRIC_NAME, MatchOp, Matcher, Result, re2};
use treering_engine::Shard;
use treering_eval::Grid;
use treering_metrics::{REPLICA_LIST_LABEL, Series};

use super::{Extent, RawKind, RawSeries, raw};
use crate::syntax::Edges;

/// A window of two hours has several scrapes of a replica whose interval is no longer.
const DENSE_STEP_MS: i64 = 15 * 60_000;
/// The longest interval of a pair that a scan gives once. `docs/sql.md` states it.
const LONGEST_STEP_MS: i64 = 86_400_000;
/// So many series share a selector, which keeps its patterns small.
const SERIES_AT_ONCE: usize = 64;

/// The samples after `before_ms`, up to and including `last_ms`.
pub async fn read_window(
    shard: &Shard,
    matchers: &[Matcher],
    before_ms: i64,
    last_ms: i64,
) -> Result<Vec<RawSeries>> {
    let extent = |margin_ms: i64| {
        let ends = Grid { start: last_ms + margin_ms, step: 1, len: 1 };
        Extent {
            ends,
            width: last_ms - before_ms + 2 * margin_ms,
            edges: Edges::Plain,
            lookback: 0,
        }
    };
    let mut sparse = BTreeMap::<String, Vec<Labels>>::new();
    let is_dense = |series: &Series<'_>| {
        let is_sparse =
            series.is_pair && !series.replicas().any(|replica| has_short_step(&replica));
        if is_sparse {
            let labels = Labels::from_packed(series.labels.packed());
            sparse
                .entry(labels.get(METRIC_NAME).unwrap_or_default().into())
                .or_default()
                .push(labels);
        }
        !is_sparse
    };
    let mut all = raw::read_some(shard, matchers, extent(0), RawKind::Unknown, is_dense).await?;
    let is_within = |millis: i64| before_ms < millis && millis <= last_ms;
    for some in Vec::from_iter(sparse.values().flat_map(|pairs| pairs.chunks(SERIES_AT_ONCE))) {
        let matchers = selector_of(some)?;
        let is_wanted = |series: &Series<'_>| {
            some.iter().any(|labels| labels.packed() == series.labels.packed())
        };
        let around = extent(LONGEST_STEP_MS);
        for mut series in
            raw::read_some(shard, &matchers, around, RawKind::Unknown, is_wanted).await?
        {
            series.floats.retain(|sample| is_within(sample.0));
            series.histograms.retain(|sample| is_within(sample.0));
            all.push(series);
        }
    }
    Ok(all)
}

fn has_short_step(replica: &Series<'_>) -> bool {
    let times = replica.times.iter().merge(replica.histogram_times);
    times.tuple_windows().any(|(earlier, later)| later - earlier <= DENSE_STEP_MS)
}

/// It matches these series, and few others.
fn selector_of(some: &[Labels]) -> Result<Vec<Matcher>> {
    let names =
        BTreeSet::from_iter(some.iter().flat_map(|labels| labels.iter().map(|label| label.0)));
    let matcher = |name: &str| {
        let values =
            BTreeSet::from_iter(some.iter().map(|labels| labels.get(name).unwrap_or_default()));
        match values.iter().exactly_one() {
            Ok(&only) => Ok(Matcher::equal(name, only)),
            Err(_) => Matcher::new(
                name,
                MatchOp::Regex,
                values.iter().map(|value| re2::quote(value)).join("|"),
            ),
        }
    };
    // A selector that names the list sees the replicas apart.
    names.into_iter().filter(|&name| name != REPLICA_LIST_LABEL).map(matcher).collect()
}
