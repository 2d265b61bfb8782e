//! Reads each database whole, by the shard that has its first wanted key.
//!
//! A cutover cuts the keys anew, and so would void every result that is kept for a shard. But a database's keys
//! never change. Only answers that add up over records can be cut this way, since a series may straddle databases.

use std::sync::Arc;

use async_trait::async_trait;
use treering_core::{KeyRange, KeySet, Query, Result, Selection, Survey, Territory, TimeRange};
use treering_files::Cache;

use super::Results;
use crate::{Databases, Scope, Shard, Snapshot};

/// The databases, at most one of each epoch, that have the same wanted keys.
pub struct Lineage {
    /// It reads those databases, and no other that has some of their keys.
    pub shard: Shard,
    /// Covers the times of those that were surveyed.
    pub time: TimeRange,
    pub survey: Survey,
}

impl Shard {
    /// This shard's part of a query whose shards together have `wanted`. All of them must ask alike.
    /// The survey is of this shard's keys.
    pub fn lineages(&self, wanted: &KeySet, survey: &Survey) -> Vec<Lineage> {
        let mut alike = Vec::<KeySet>::new();
        for territory in &survey.territories {
            let keys = wanted.clip(territory.keys);
            let is_own = keys.ranges().first().is_some_and(|range| self.keys.contains(range.first));
            if is_own && !alike.contains(&keys) {
                alike.push(keys);
            }
        }
        let lineage = |keys: KeySet| {
            let inner = self.databases.clone();
            let databases = Alike { inner, wanted: wanted.clone(), keys: keys.clone() };
            let survey = databases.narrowed(survey);
            let times = survey.territories.iter().map(|territory| territory.time);
            let shard = Self { query: self.query.clone(), keys, databases: Arc::new(databases) };
            Lineage { shard, time: times.fold(TimeRange::EMPTY, TimeRange::hull), survey }
        };
        alike.into_iter().map(lineage).collect()
    }
}

/// The databases of any time whose part of `wanted` is just `keys`. So every task means the same records by a
/// lineage, whatever its window. It has no helpers, since they would read the other databases too.
struct Alike {
    inner: Arc<dyn Databases>,
    wanted: KeySet,
    keys: KeySet,
}

impl Alike {
    fn has(&self, database_keys: KeyRange) -> bool {
        self.wanted.clip(database_keys) == self.keys
    }

    fn narrowed(&self, survey: &Survey) -> Survey {
        let (territories, elsewhere): (Vec<Territory>, Vec<_>) =
            survey.territories.iter().partition(|territory| self.has(territory.keys));
        // One that stands in for an archived epoch has no territory.
        let databases = survey.databases.iter().filter(|(id, _)| {
            territories.iter().any(|territory| territory.database.epoch == id.epoch)
                && elsewhere.iter().all(|other| other.database != *id)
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
impl Databases for Alike {
    async fn snapshots(&self, query: &Query, selection: Selection) -> Result<Vec<Snapshot>> {
        let mut snapshots = self.inner.snapshots(query, selection).await?;
        snapshots.retain(|snapshot| self.has(snapshot.bounds.keys));
        Ok(snapshots)
    }

    async fn changes(&self, query: &Query, scope: &Scope) -> Result<Option<Survey>> {
        Ok(self.inner.changes(query, scope).await?.map(|survey| self.narrowed(&survey)))
    }

    fn results(&self) -> Option<Arc<Results>> {
        self.inner.results()
    }

    fn cache(&self) -> Option<Cache> {
        self.inner.cache()
    }
}
