//! Waiting for a database's last owner, whose answer may need a write to a slow store.
//!
//! Giving up on it means sealing its log. That wastes the slots on their way, and has all its other
//! databases opened again, over a link that may be full already.

use std::time::Duration;

use futures::future::join;
use tokio::time::{sleep, timeout};
use treering_core::{Error, Result};
use treering_map::timers::{HANDOFF_STEP, PING_TIMEOUT};

/// Waits `limit` for an `answer`, and then for as long as the owner `is_at_work`, up to a handoff's step.
pub(crate) async fn while_at_work<T, F: Future<Output = bool>>(
    limit: Duration,
    answer: impl Future<Output = Result<T>>,
    is_at_work: impl Fn() -> F,
) -> Result<T> {
    let silence = async {
        sleep(limit.saturating_sub(PING_TIMEOUT)).await;
        while join(timeout(PING_TIMEOUT, is_at_work()), sleep(PING_TIMEOUT)).await.0 == Ok(true) {}
    };
    tokio::select! {
        biased;
        answer = answer => answer,
        _ = timeout(HANDOFF_STEP, silence) => Err(Error::Stale("the owner did not answer".into())),
    }
}
