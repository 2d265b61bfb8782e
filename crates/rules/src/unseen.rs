//! Makes a group's rules read as if they ran in order.
//!
//! Rules run on different nodes, and are evaluated again for past times. So a rule may find what it or
//! a later rule has given for the same time, which it must not see.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use treering_core::{Labels, Query, Result};
use treering_engine::{Backend, Scope};
use treering_metrics::unseen_from;

use crate::yields::may_pass;

/// The series of a rule that does not come before their reader.
#[derive(Clone)]
pub struct Unseen {
    /// The labels that they all have.
    pub output: Labels,
    /// The stored label that tells them from all others.
    pub label: (&'static str, String),
}

/// A backend that hides the samples of some series from a time on.
pub struct Hiding {
    pub backend: Arc<dyn Backend>,
    pub unseen: Arc<[Unseen]>,
    pub from_ms: i64,
}

#[async_trait]
impl Backend for Hiding {
    async fn scatter(&self, query: &Query, scope: Scope, mut task: Bytes) -> Result<Vec<Bytes>> {
        if !self.unseen.is_empty() {
            task = treering_promql::with_matchers(&task, |selector| {
                let selected =
                    self.unseen.iter().filter(|unseen| may_pass(selector, &unseen.output));
                selected
                    .map(|unseen| unseen_from(self.from_ms, unseen.label.0, &unseen.label.1))
                    .collect()
            })?;
        }
        self.backend.scatter(query, scope, task).await
    }
}
