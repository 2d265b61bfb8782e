//! Counts a database's spans as a query would, so that one stored twice counts once.

use std::{collections::BTreeSet, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use treering_core::{DatabaseId, FileMeta, KeySet, Query, QueryLimits, Result, Selection, Tenant};
use treering_engine::{Bounds, Databases, Shard, Snapshot};
use treering_files::Files;

use super::{Reader, Search};

struct Stored(Snapshot);

#[async_trait]
impl Databases for Stored {
    async fn snapshots(&self, _: &Query, _: Selection) -> Result<Vec<Snapshot>> {
        Ok(vec![self.0.clone()])
    }
}

pub(crate) async fn count_distinct(
    files: &Files,
    list: &[FileMeta],
    tenants: BTreeSet<Tenant>,
) -> Result<u64> {
    let databases = Arc::new(Stored(Snapshot {
        erased: Default::default(),
        is_purged: true,
        database: DatabaseId { epoch: 0, range: 0 },
        bounds: Bounds::ALL,
        files: files.clone(),
        list: list.to_vec().into(),
        unflushed: Bytes::new(),
        view: None,
    }));
    let mut count = 0;
    for tenant in tenants {
        // A unit's size is bounded already, and a sound database must not fail the check.
        let query =
            Query::new(tenant, QueryLimits { memory_bytes: u64::MAX, ..Default::default() });
        let reader =
            Reader::new(Shard { query, keys: KeySet::all(), databases: databases.clone() });
        for unit in reader.search(Search::default()).await? {
            for unit in unit.split().await? {
                count += unit.read().await?.starts.len() as u64;
            }
        }
    }
    Ok(count)
}
