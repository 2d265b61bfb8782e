//! Reaching a database's owner through takeovers and handoffs, for writes and reads alike.

use std::time::Duration;

use tokio::time::timeout;
use treering_context::Context;
use treering_core::{DatabaseId, Error, Result};
use treering_map::{Holding, Lease, Map, Token, message::Target};

const FIRST_PAUSE: Duration = Duration::from_millis(25);
const LAST_PAUSE: Duration = Duration::from_millis(800);

/// One request's attempts on one database. Its deadline and the growing pauses bound them.
pub(crate) struct Attempts<'a> {
    cx: &'a Context,
    database: DatabaseId,
    failed: Option<Token>,
    pause: Duration,
}

impl<'a> Attempts<'a> {
    pub fn new(cx: &'a Context, database: DatabaseId) -> Self {
        Self { cx, database, failed: None, pause: FIRST_PAUSE }
    }

    /// Takes in the outcome of a first attempt at `target` that was made without this.
    pub fn unless_declined<T>(&mut self, target: Target, outcome: Result<T>) -> Option<Result<T>> {
        if let Err(Error::Stale(_)) = outcome {
            self.cx.count(|counters| counters.reroutes += 1);
            self.failed = Some(target.token);
            return None;
        }
        Some(outcome)
    }

    /// Asks the owner that `map` names, or its standby if that has taken over or the owner has just declined.
    ///
    /// Gives `None`, after a pause, if the caller should try again on the newest map.
    pub async fn ask<T, F: Future<Output = Result<T>>>(
        &mut self,
        map: &Map,
        request: impl FnOnce(Lease, Target) -> F,
    ) -> Result<Option<T>> {
        let view = &self.cx.view;
        let database = self.database;
        let holding = map.holding(database);
        if let Some(Holding::Owned { lease: owner, standby, .. }) = holding {
            let is_promoted = standby.is_some() && view.owner(database) == standby;
            let lease = standby
                .filter(|_| is_promoted || self.failed == Some(owner.token))
                .unwrap_or(owner);
            let target = Target { database, token: lease.token };
            let outcome = tokio::select! {
                biased;
                outcome = request(lease, target) => outcome,
                () = view.until_replaced(target) => Err(target.moved()),
            };
            match outcome {
                Err(Error::Stale(cause)) => tracing::debug!(%database, %cause, "rerouting"),
                outcome => return outcome.map(Some),
            }
            self.cx.count(|counters| counters.reroutes += 1);
            self.failed = Some(lease.token);
            if standby.is_some() && lease == owner {
                return Ok(None);
            }
            view.poll_soon();
        }
        let _ = timeout(self.pause, view.until(|map| map.holding(database) != holding)).await;
        self.pause = (self.pause * 2).min(LAST_PAUSE);
        Ok(None)
    }
}
