//! Cordoning a member that cannot list, and so can take no database over.
//!
//! This test is apart from that of writes, which must work even where listings are slow for all.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use treering_core::Result;

use super::{
    Coordinator,
    health::{CONTROLS, PROBE_PAUSE, SLOW_PUT, SLOW_ROUNDS},
};
use crate::{
    Cordon, MemberId,
    context::Context,
    layout,
    protocol::{
        message::Request,
        timers::{HEARTBEAT_EVERY, PING_TIMEOUT},
    },
};

const QUICK: Duration = SLOW_PUT;
/// Far from quick, so that a store whose listings vary for all singles nobody out.
const FAILED_AFTER: Duration = Duration::from_millis(2500);

pub(crate) async fn probe_listing(cx: &Context) -> Duration {
    let began = cx.now();
    match timeout(FAILED_AFTER, cx.data.list(&layout::probe(cx.random()))).await {
        Ok(Ok(_)) => cx.now().saturating_sub(began),
        _ => FAILED_AFTER,
    }
}

impl Coordinator {
    pub(super) async fn watch_listings(&self, id: MemberId, address: &str) -> Result<()> {
        let mut failures = 0;
        loop {
            let is_cordoned =
                self.with_roster(|roster, _| roster.cordons.get(&id) == Some(&Cordon::Store))?;
            let is_slow = self.with_peer(id, |peer, _| peer.last.list_latency > QUICK)?;
            let is_due = is_cordoned || is_slow || failures > 0;
            let has_failed = is_due && self.fails_to_list_alone(id, address).await?;
            failures = if has_failed { failures + 1 } else { 0 };
            self.with_peer(id, |peer, _| peer.cannot_list = has_failed)?;
            // Most could still serve what they have open, and the rest could not carry that.
            let members = self.cx.view.map().members.len();
            let is_spared = self.with_roster(|roster, _| roster.cordons.len() >= members / 2)?;
            if failures >= SLOW_ROUNDS && !is_spared {
                self.set_cordon(id, Cordon::Store, true)?;
            }
            if !has_failed {
                sleep(if is_due { PROBE_PAUSE } else { HEARTBEAT_EVERY }).await;
            }
        }
    }

    async fn fails_to_list_alone(&self, id: MemberId, address: &str) -> Result<bool> {
        let (cx, began) = (&self.cx, self.cx.now());
        if self.time_listing(address).await.is_none_or(|taken| taken < FAILED_AFTER) {
            return Ok(false);
        }
        cx.sleep_until(began + FAILED_AFTER).await;
        let mut controls = self.with_roster(|roster, now| {
            let map = cx.view.map();
            let is_calm = |other| other != id && roster.peers[&other].last.list_latency <= QUICK;
            let calm = roster.available(&map, now).filter(|&(other, ..)| is_calm(other));
            Vec::from_iter(calm.map(|(_, member, _)| member.address.clone()))
        })?;
        controls.sort_by_cached_key(|_| cx.random());
        let probes = controls.iter().take(CONTROLS).map(|control| self.time_listing(control));
        let times = join_all(Vec::from_iter(probes)).await;
        Ok(!times.is_empty() && times.iter().all(|taken| taken.is_some_and(|own| own <= QUICK)))
    }

    /// A member of an earlier release does not answer.
    async fn time_listing(&self, address: &str) -> Option<Duration> {
        self.cx.call(address, &Request::ProbeListing, FAILED_AFTER + PING_TIMEOUT).await.ok()
    }
}
