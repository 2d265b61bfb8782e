//! When a node may answer from its map, and when a new owner may go ahead.

use std::{sync::Arc, time::Duration};

use treering_core::Result;

use super::{
    message::Target,
    timers::{GRANT_WAIT, READ_DEADLINE},
};
use crate::{
    Map,
    context::{Context, within},
    safeguard::{self, Safeguard},
};

impl Context {
    /// The moment from which no other node can answer for a database that this one has just seen
    /// itself granted.
    pub fn exclusive_from(&self, _: Target) -> Duration {
        if safeguard::holds(Safeguard::Wait) { self.now() + GRANT_WAIT } else { Duration::ZERO }
    }

    /// A map on which an owner may answer a read that has already arrived.
    pub async fn confirmed_map(&self) -> Arc<Map> {
        self.view.fresh().await
    }

    /// Runs a querier's `read` on a fresh map.
    pub async fn witnessed<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn(Arc<Map>) -> F,
    ) -> Result<T> {
        let awaited = "the object store to confirm the map";
        read(within(READ_DEADLINE, awaited, self.view.fresh()).await?).await
    }
}
