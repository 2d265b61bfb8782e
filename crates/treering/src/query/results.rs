//! A node's databases together with its kept results, for the queries that may use them.

use std::sync::Arc;

use async_trait::async_trait;
use treering_cluster::Node;
use treering_core::{
    Databases, Query, Result, Scope, Selection, Snapshot, Survey, results::Results,
};

pub struct WithResults(pub Node, pub Arc<Results>);

#[async_trait]
impl Databases for WithResults {
    async fn snapshots(&self, query: &Query, selection: Selection) -> Result<Vec<Snapshot>> {
        self.0.snapshots(query, selection).await
    }

    async fn changes(&self, query: &Query, scope: &Scope) -> Result<Option<Survey>> {
        self.0.changes(query, scope).await
    }

    fn results(&self) -> Option<Arc<Results>> {
        Some(self.1.clone())
    }
}
