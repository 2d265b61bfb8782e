//! A selector's samples as they were sent, with their stale markers.

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use treering_core::{Labels, Matcher, Result};
use treering_engine::Shard;
use treering_metrics::{self as metrics, Histogram, STALE_NAN};

use super::{Extent, replicas};
use crate::{Value, values::label_bytes};

/// What the reader has said of the series.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum RawKind {
    Unknown,
    /// The reader will take each fall for a restart.
    Counter,
}

#[derive(Serialize, Deserialize)]
pub struct RawSeries {
    pub labels: Labels,
    pub floats: Vec<(i64, f64)>,
    pub histograms: Vec<(i64, Histogram)>,
}

impl RawSeries {
    pub fn memory_bytes(&self) -> usize {
        let of_histogram = |(_, histogram): &(i64, Histogram)| {
            let spans = histogram.positive_spans.len() + histogram.negative_spans.len();
            8 * (spans
                + histogram.positive_buckets.len()
                + histogram.negative_buckets.len()
                + histogram.custom_values.len())
        };
        let lists = size_of_val(&*self.floats) + size_of_val(&*self.histograms);
        let buckets: usize = self.histograms.iter().map(of_histogram).sum();
        size_of::<Self>() + label_bytes(&self.labels) + lists + buckets
    }
}

/// An HA pair gives one series, of which a single Prometheus would make the pair's answers.
pub async fn read(
    shard: &Shard,
    matchers: &[Matcher],
    extent: Extent,
    kind: RawKind,
) -> Result<Vec<RawSeries>> {
    read_some(shard, matchers, extent, kind, |_| true).await
}

/// As [`read`], for the series that are wanted.
pub async fn read_some(
    shard: &Shard,
    matchers: &[Matcher],
    extent: Extent,
    kind: RawKind,
    mut is_wanted: impl FnMut(&metrics::Series<'_>) -> bool,
) -> Result<Vec<RawSeries>> {
    let mut parts =
        metrics::select(shard, matchers, extent.time(), replicas::needs_to_merge(kind)).await?;
    let millis = extent.ends.start - extent.width + 1..=extent.ends.start;
    let mut all = Vec::new();
    while let Some(part) = parts.try_next().await? {
        let mut reader = part.read();
        while let Some(series) = reader.next().await? {
            if !is_wanted(&series) {
                continue;
            }
            let mut floats = Vec::new();
            let mut histograms = Vec::new();
            if series.others.is_empty() {
                let float_samples = series.times.iter().copied().zip(series.values.iter().copied());
                floats.extend(float_samples.filter(|sample| millis.contains(&sample.0)));
                let histogram_samples =
                    series.histogram_times.iter().copied().zip(series.histograms.iter().cloned());
                histograms.extend(histogram_samples.filter(|sample| millis.contains(&sample.0)));
            } else {
                for (time, value) in replicas::merged(&series, &extent, kind)? {
                    match value {
                        None => floats.push((time, STALE_NAN)),
                        Some(Value::Float(float)) => floats.push((time, float)),
                        Some(Value::Histogram(histogram)) => {
                            histograms.push((time, histogram.to_stored()))
                        }
                    }
                }
            }
            if !(floats.is_empty() && histograms.is_empty()) {
                let raw = RawSeries {
                    labels: Labels::from_packed(series.labels.packed()),
                    floats,
                    histograms,
                };
                shard.query.charge(raw.memory_bytes())?;
                all.push(raw);
            }
        }
    }
    Ok(all)
}
