//! Reads series from a shard.
use crate::Histogram;
use futures::stream::BoxStream;
use treering_core::*;

fn pending<T>() -> Result<T> {
    Err(Error::Unavailable("the reader is not built yet".into()))
}

/// The keys that a selector can match.
pub fn selector_keys(tenant: &Tenant, matchers: &[Matcher]) -> KeySet {
    KeySet::matching(tenant, METRIC_NAME, matchers)
}
/// The matching series, in parts that can be read in parallel. Each series is whole in one part.
pub async fn select(
    _: &Shard,
    _: &[Matcher],
    _: TimeRange,
) -> Result<BoxStream<'static, Result<Part>>> {
    pending()
}
/// The matching series that have a sample in the range, sorted.
pub async fn series(_: &Shard, _: &[Matcher], _: TimeRange) -> Result<Vec<Labels>> {
    pending()
}
pub async fn label_names(_: &Shard, _: &[Matcher], _: TimeRange) -> Result<Vec<String>> {
    pending()
}
pub async fn label_values(
    _: &Shard,
    _name: &str,
    _: &[Matcher],
    _: TimeRange,
) -> Result<Vec<String>> {
    pending()
}

/// Some series, not yet fetched or decoded.
pub struct Part;
impl Part {
    pub async fn read(self) -> Result<SeriesBatch> {
        pending()
    }
}

/// Whole series, in no order. Each has a sample in the range.
pub struct SeriesBatch;
impl SeriesBatch {
    pub fn len(&self) -> usize {
        0
    }
    pub fn is_empty(&self) -> bool {
        true
    }
    pub fn iter(&self) -> impl Iterator<Item = Series<'_>> {
        std::iter::empty()
    }
}

/// Times are rising milliseconds, and none is in both lists. Stale markers are included.
#[derive(Clone, Debug)]
pub struct Series<'a> {
    pub labels: LabelsRef<'a>,
    pub times: &'a [i64],
    pub values: &'a [f64],
    pub histogram_times: &'a [i64],
    pub histograms: &'a [Histogram],
}
