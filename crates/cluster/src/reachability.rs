//! Whether other members can call this node.
//!
//! Heartbeats only go out. Behind a firewall, or with a wrong address, a writer would keep
//! databases that no gateway can write to. So a node that nobody has called for a while asks others
//! to, and if they cannot, it gives up its work as if it were leaving, until a call arrives.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use treering_core::Error;

use crate::{
    context::Context,
    links::{PING, RELAYS_TRIED},
    timers::{CALL_TIMEOUT, LEASE},
};

/// Rounds without a call, in each of which others tried and failed, before the node gives up.
const FAILED_ROUNDS: u32 = 2;
const ROUND: Duration = LEASE;

#[derive(Default)]
pub(crate) struct Reachability {
    was_called: AtomicBool,
    is_lost: AtomicBool,
}

impl Reachability {
    pub fn note_call(&self) {
        // Read first, so that busy threads do not pass the cache line around.
        if !self.was_called.load(Ordering::Relaxed) {
            self.was_called.store(true, Ordering::Relaxed);
        }
    }

    pub fn is_lost(&self) -> bool {
        self.is_lost.load(Ordering::Relaxed) && !self.was_called.load(Ordering::Relaxed)
    }

    pub async fn keep_testing(&self, cx: &Context) {
        let mut failed_rounds = 0;
        loop {
            sleep(ROUND).await;
            let has_failed = !self.was_called.load(Ordering::Relaxed) && others_fail(cx).await;
            if self.was_called.load(Ordering::Relaxed) {
                self.is_lost.store(false, Ordering::Relaxed);
                self.was_called.store(false, Ordering::Relaxed);
                failed_rounds = 0;
            } else if has_failed {
                failed_rounds += 1;
                if failed_rounds == FAILED_ROUNDS {
                    tracing::error!(address = cx.config.address, "no other node can call this one");
                    self.is_lost.store(true, Ordering::Relaxed);
                }
            }
        }
    }
}

/// Asks a few members to call this node. Tells whether one that answers has tried in vain.
async fn others_fail(cx: &Context) -> bool {
    let (map, own) = (cx.view.map(), &cx.config.address);
    if !map.members.contains_key(&cx.id) {
        return false;
    }
    let mut others: Vec<_> = map.members.values().map(|member| &member.address).collect();
    others.retain(|&other| other != own && cx.links.is_direct(other));
    others.sort_by_cached_key(|_| cx.random());
    let fails = async |other: &String| {
        let call_back = cx.exchange_through::<()>(other, own, &PING, None);
        // Version 0.1.0 does not relay, and says so with another error.
        matches!(timeout(CALL_TIMEOUT, call_back).await, Ok(Err(Error::Stale(_))) | Err(_))
            && cx.call::<()>(other, &PING, CALL_TIMEOUT).await.is_ok()
    };
    let asks: Vec<_> = others.into_iter().take(RELAYS_TRIED).map(fails).collect();
    join_all(asks).await.contains(&true)
}
