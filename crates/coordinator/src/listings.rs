//! Cordoning a member that cannot list, and so can take no database over.
//!
//! This test is apart from that of writes, which must work even where listings are slow for all.
//! What is open needs no listings, so a cordon is worth its risk only if the member holds something
//! up, and other writers can list.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use treering_context::Context;
use treering_core::Result;
use treering_map::{
    Cordon, Map, MemberId, Placement, layout,
    message::Request,
    timers::{HEARTBEAT_EVERY, PING_TIMEOUT},
};
use treering_planner::Roster;

use super::{
    Coordinator,
    health::{CONTROLS, PROBE_PAUSE, SLOW_PUT, SLOW_ROUNDS},
};

pub(super) const QUICK: Duration = SLOW_PUT;
/// Far from quick, so that a store whose listings vary for all singles nobody out.
pub(super) const FAILED_AFTER: Duration = Duration::from_millis(2500);

pub async fn probe_listing(cx: &Context) -> Duration {
    let began = cx.now();
    match timeout(FAILED_AFTER, cx.data.list(&layout::probe(cx.random()))).await {
        Ok(Ok(_)) => cx.now().saturating_sub(began),
        _ => FAILED_AFTER,
    }
}

/// The databases that a member owns or is being handed, and has not opened.
pub(super) fn unopened(map: &Map, roster: &Roster, id: MemberId) -> Vec<Placement> {
    let is_unopened = |database: &Placement| {
        let lease = database.holding.leases().find(|lease| lease.member == id);
        let report = lease.and_then(|lease| roster.report(database.id, lease));
        report.is_some_and(|own| own.is_loading)
    };
    map.databases().filter(is_unopened).collect()
}

impl Coordinator {
    pub(super) async fn watch_listings(&self, id: MemberId, address: &str) -> Result<()> {
        let mut failures = 0;
        loop {
            let is_slow =
                self.with_peer(id, |peer, _| peer.last.list_latency > QUICK)? || failures > 0;
            let map = self.cx.view.map();
            let controls =
                self.with_roster(|roster, _| self.controls(&map, roster, id, is_slow))?;
            let has_failed = match &controls {
                Some((others, needed)) => self.fails_to_list_alone(address, others, *needed).await,
                None => false,
            };
            failures = if has_failed { failures + 1 } else { 0 };
            // One may be chance, in a store whose listings vary for all.
            self.with_peer(id, |peer, _| peer.cannot_list = failures > 1)?;
            if failures >= SLOW_ROUNDS {
                self.set_cordon(id, Cordon::Store, true)?;
            }
            if !has_failed {
                sleep(if controls.is_some() { PROBE_PAUSE } else { HEARTBEAT_EVERY }).await;
            }
        }
    }

    /// If a member is due a test, the writers to compare it with, and how many of them must pass.
    fn controls(
        &self,
        map: &Map,
        roster: &Roster,
        id: MemberId,
        is_slow: bool,
    ) -> Option<(Vec<String>, usize)> {
        let is_cordoned = roster.cordons.get(&id) == Some(&Cordon::Store);
        if !is_cordoned && !is_slow {
            return None;
        }
        let writers = || map.members.iter().filter(|(_, member)| member.roles.writer);
        let others = Vec::from_iter(writers().filter(|&(&other, own)| other != id && !own.leaving));
        let is_calm = |id| roster.peers.get(id).is_some_and(|own| own.last.list_latency <= QUICK);
        let calm = others.iter().filter(|(other, _)| is_calm(other));
        let mut calm = Vec::from_iter(calm.map(|(_, member)| member.address.clone()));
        let unopened = unopened(map, roster, id);
        let needed = if is_cordoned {
            calm.sort_by_cached_key(|_| self.cx.random());
            calm.truncate(CONTROLS);
            1
        } else if unopened.iter().any(|own| own.holding.owner() == Some(id) && own.is_current(map))
        {
            // Nearly every request fails already. New owners that cannot list are cordoned in their turn.
            let staying = writers().filter(|(_, own)| !own.leaving || own.cordon.is_some());
            staying.count().div_ceil(2)
        } else if !unopened.is_empty() {
            others.len()
        } else {
            return None;
        };
        (1..=calm.len()).contains(&needed).then_some((calm, needed))
    }

    async fn fails_to_list_alone(&self, address: &str, controls: &[String], needed: usize) -> bool {
        let (cx, began) = (&self.cx, self.cx.now());
        if self.time_listing(address).await.is_none_or(|taken| taken < FAILED_AFTER) {
            return false;
        }
        cx.sleep_until(began + FAILED_AFTER).await;
        let probes = controls.iter().map(|control| self.time_listing(control));
        let times = join_all(Vec::from_iter(probes)).await;
        times.into_iter().flatten().filter(|&taken| taken <= QUICK).count() >= needed
    }

    pub(super) async fn time_listing(&self, address: &str) -> Option<Duration> {
        self.cx.call(address, &Request::ProbeListing, FAILED_AFTER + PING_TIMEOUT).await.ok()
    }
}
