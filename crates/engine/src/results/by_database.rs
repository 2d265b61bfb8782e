//! Reads each database whole, by the shard that has its first wanted key.
//!
//! A cutover cuts the keys anew, and so would void every result that is kept for a shard. But a database's keys
//! never change. Only answers that add up over records can be cut this way, since a series may straddle databases.

use std::sync::Arc;

use async_trait::async_trait;
use treering_core::{KeySet, Query, Result, Selection, Survey, Territory, TimeRange};
use treering_files::Cache;

use super::Results;
use crate::{Databases, Scope, Shard, Snapshot};

/// The databases, at most one of each epoch, that have the same wanted keys.
pub struct Lineage {
    /// It reads those keys, and nothing of other epochs.
    pub shard: Shard,
    /// Covers the databases' times.
    pub time: TimeRange,
    pub survey: Survey,
}

impl Shard {
    /// This shard's part of a query whose shards together have `wanted`. All of them must ask alike.
    /// The survey is of this shard's keys.
    pub fn lineages(&self, wanted: &KeySet, survey: &Survey) -> Vec<Lineage> {
        let mut alike = Vec::<(KeySet, Vec<Territory>)>::new();
        for &territory in &survey.territories {
            let keys = wanted.clip(territory.keys);
            if keys.ranges().first().is_some_and(|range| self.keys.contains(range.first)) {
                match alike.iter_mut().find(|(other, _)| *other == keys) {
                    Some((_, territories)) => territories.push(territory),
                    None => alike.push((keys, vec![territory])),
                }
            }
        }
        let lineage = |(keys, territories): (KeySet, Vec<Territory>)| {
            let epochs = territories.iter().map(|territory| territory.database.epoch).collect();
            let databases = Epochs { inner: self.databases.clone(), epochs };
            let survey = databases.narrowed(survey, &keys);
            let times = territories.iter().map(|territory| territory.time);
            let shard = Self { query: self.query.clone(), keys, databases: Arc::new(databases) };
            Lineage { shard, time: times.fold(TimeRange::EMPTY, TimeRange::hull), survey }
        };
        alike.into_iter().map(lineage).collect()
    }
}

/// The databases of some epochs. It has no helpers, since they would read the others too.
struct Epochs {
    inner: Arc<dyn Databases>,
    epochs: Vec<u32>,
}

impl Epochs {
    fn narrowed(&self, survey: &Survey, keys: &KeySet) -> Survey {
        let (territories, elsewhere): (Vec<Territory>, Vec<_>) =
            survey.territories.iter().partition(|territory| {
                self.epochs.contains(&territory.database.epoch) && keys.overlaps(territory.keys)
            });
        // One that stands in for an archived epoch has no territory.
        let databases = survey.databases.iter().filter(|(id, _)| {
            self.epochs.contains(&id.epoch) && elsewhere.iter().all(|other| other.database != *id)
        });
        Survey {
            databases: databases.cloned().collect(),
            territories,
            cutoffs: survey.cutoffs.clone(),
            ..*survey
        }
    }
}

#[async_trait]
impl Databases for Epochs {
    async fn snapshots(&self, query: &Query, selection: Selection) -> Result<Vec<Snapshot>> {
        let mut snapshots = self.inner.snapshots(query, selection).await?;
        snapshots.retain(|snapshot| self.epochs.contains(&snapshot.database.epoch));
        Ok(snapshots)
    }

    async fn changes(&self, query: &Query, scope: &Scope) -> Result<Option<Survey>> {
        let survey = self.inner.changes(query, scope).await?;
        Ok(survey.map(|survey| self.narrowed(&survey, &scope.keys)))
    }

    fn results(&self) -> Option<Arc<Results>> {
        self.inner.results()
    }

    fn cache(&self) -> Option<Cache> {
        self.inner.cache()
    }
}
