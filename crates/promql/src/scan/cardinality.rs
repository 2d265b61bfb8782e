//! How many series have each label.

use std::collections::{BTreeMap, HashMap};

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use treering_core::{METRIC_NAME, Result};
use treering_engine::Shard;
use treering_metrics::{self as metrics, Needs};

use super::Lookup;

/// What a label takes in its map, beside its text.
const ENTRY_BYTES: usize = 64;

/// By name, then by value. A series is whole in one shard, so shards' counts add up.
#[derive(Default, Serialize, Deserialize)]
pub struct Cardinality(pub BTreeMap<String, HashMap<Box<str>, u64>>);

impl Cardinality {
    /// Returns the bytes by which it grew.
    pub fn add(&mut self, name: &str, value: &str, series: u64) -> usize {
        if let Some(count) = self.0.get_mut(name).and_then(|values| values.get_mut(value)) {
            *count += series;
            return 0;
        }
        self.0.entry(name.into()).or_default().insert(value.into(), series);
        value.len() + ENTRY_BYTES
    }

    pub fn pairs(&self) -> impl Iterator<Item = (&str, &str, u64)> {
        self.0.iter().flat_map(|(name, values)| {
            values.iter().map(move |(value, count)| (name.as_str(), &**value, *count))
        })
    }

    pub fn series(&self) -> u64 {
        self.0.get(METRIC_NAME).map_or(0, |names| names.values().sum())
    }

    pub fn memory_bytes(&self) -> usize {
        self.pairs().map(|(_, value, _)| value.len() + ENTRY_BYTES).sum()
    }
}

/// Streams the series, since listing them would hold all of their labels at once.
pub(super) async fn count(shard: &Shard, lookup: &Lookup) -> Result<Cardinality> {
    let mut counts = Cardinality::default();
    for matchers in &lookup.selectors {
        let mut parts = metrics::select(shard, matchers, lookup.time, Needs::default()).await?;
        while let Some(part) = parts.try_next().await? {
            let mut reader = part.read();
            while let Some(series) = reader.next().await? {
                let grown = series.labels.map(|(name, value)| counts.add(name, value, 1));
                shard.query.charge(grown.sum())?;
            }
            tokio::task::yield_now().await;
        }
    }
    Ok(counts)
}
