//! Whether other members can call this node.
//!
//! Heartbeats only go out. Behind a firewall, or with a wrong address, a writer would keep
//! databases that no gateway can write to. So a node that nobody has called for a while asks others
//! to, and if they cannot, it gives up its work as if it were leaving, until they can.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use treering_core::Error;

use crate::{
    context::Context,
    protocol::{
        links::PING,
        timers::{CALL_TIMEOUT, LEASE},
    },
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
        self.is_lost.load(Ordering::Relaxed)
    }

    pub async fn keep_testing(&self, cx: &Context) {
        let mut failed_rounds = 0;
        loop {
            sleep(ROUND).await;
            // One stray call must not bring a lost node its databases back.
            let is_due = self.is_lost() || !self.was_called.load(Ordering::Relaxed);
            let got_through = if is_due { ask_to_be_called(cx).await } else { None };
            let was_called = self.was_called.swap(false, Ordering::Relaxed);
            if got_through == Some(true) || was_called && got_through.is_none() {
                failed_rounds = 0;
                self.is_lost.store(false, Ordering::Relaxed);
            } else if got_through == Some(false) && !was_called {
                failed_rounds += 1;
                if failed_rounds == FAILED_ROUNDS {
                    tracing::error!(address = cx.config.address, "no other node can call this one");
                    self.is_lost.store(true, Ordering::Relaxed);
                }
            }
        }
    }
}

/// Asks a few members to call this node. Tells whether any got through, if any could be asked.
async fn ask_to_be_called(cx: &Context) -> Option<bool> {
    let map = cx.view.map();
    map.members.get(&cx.id)?;
    let ask = async |other: &String| {
        let call_back = cx.exchange_through::<()>(other, &cx.config.address, &PING, None);
        match timeout(CALL_TIMEOUT, call_back).await {
            Ok(Ok(_)) => Some(true),
            Ok(Err(Error::Stale(_))) | Err(_) => {
                cx.call::<()>(other, &PING, CALL_TIMEOUT).await.ok().map(|()| false)
            }
            // Version 0.1.0 does not relay.
            Ok(Err(_)) => None,
        }
    };
    let asks: Vec<_> = cx.go_betweens(&map, &cx.config.address).into_iter().map(ask).collect();
    join_all(asks).await.into_iter().max().flatten()
}
