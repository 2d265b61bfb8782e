//! Helpers in this process, which a task calls on as soon as it first waits.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;

use super::Local;
use crate::{
    Databases, Scope, Shard, Snapshot,
    results::{Helpers, Results},
};
use treering_core::{KeySet, Query, Result, Selection, Survey};

const HELPERS: usize = 2;

struct Helped(Local, KeySet);

impl Local {
    pub(super) fn with_helpers(&self, shard: Shard) -> Shard {
        Shard { databases: Arc::new(Helped(self.clone(), shard.keys.clone())), ..shard }
    }
}

#[async_trait]
impl Databases for Helped {
    async fn snapshots(&self, query: &Query, selection: Selection) -> Result<Vec<Snapshot>> {
        self.0.snapshots(query, selection).await
    }

    async fn changes(&self, query: &Query, scope: &Scope) -> Result<Option<Survey>> {
        self.0.changes(query, scope).await
    }

    fn results(&self) -> Option<Arc<Results>> {
        self.0.results()
    }

    fn cache(&self) -> Option<treering_files::Cache> {
        self.0.cache()
    }

    fn helpers(&self) -> Option<&dyn Helpers> {
        Some(self)
    }
}

#[async_trait]
impl Helpers for Helped {
    fn count(&self) -> usize {
        HELPERS
    }

    async fn are_needed(&self, _: &Query) {}

    async fn run(&self, _: usize, query: &Query, task: Bytes) -> Result<Bytes> {
        let helper = Local { results: None, first_own_epoch: u32::MAX, ..self.0.clone() };
        let shard = Shard { keys: self.1.clone(), ..helper.shard(&query.for_task()) };
        helper.worker.expect("a worker has called for help")(shard, task).await
    }
}
