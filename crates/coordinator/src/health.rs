//! Finding members whose heartbeats arrive but that cannot do their work, and cordoning them.
//!
//! Each test has a control, so that a fault of the whole store, or of this node's own links,
//! cordons nobody. A cordoned member stays on the map, owns nothing, and is tested until it is well.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::{join, join_all, try_join, try_join3};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use treering_context::{Context, Lane};
use treering_core::{Error, Result};
use treering_map::{
    Cordon, MemberId, Roles, layout,
    message::Request,
    timers::{FRESH_FOR, HEARTBEAT_EVERY, PING_TIMEOUT},
};
use treering_planner::Peer;

use super::Coordinator;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const PING_EVERY: Duration = Duration::from_secs(1);
/// One stray call must not bring a member its databases back.
const PINGS_TO_RETURN: u32 = 3;
/// A coordinator stands down once it has reached nobody for so long, while others reach its deputy.
const MUTE_AFTER: Duration = Duration::from_secs(6);
/// Over four times the slowest usual request, and enough for a retry or a hedge.
pub(super) const SLOW_PUT: Duration = Duration::from_millis(900);
/// More than one packet, and too little for a busy link to matter.
const PROBE_BYTES: usize = 16 << 10;
/// Rounds in a row in which a member's probe was slow and its controls' were quick.
pub(super) const SLOW_ROUNDS: u32 = 4;
pub(super) const CONTROLS: usize = 2;
pub(super) const PROBE_PAUSE: Duration = Duration::from_secs(2);
const PROBES_TO_RETURN: u32 = 12;

/// Writes as a log does, and reads as a poll does.
pub async fn probe_store(cx: &Arc<Context>) -> Result<()> {
    let (path, map) = (layout::probe(cx.random()), layout::map());
    let body = Bytes::from(vec![0; PROBE_BYTES]).into();
    let probe = try_join(cx.data.swap(&path, None, body), cx.control.get(&map));
    let slow = |_| Error::Unavailable("the object store is slow".into());
    timeout(SLOW_PUT, probe).await.map_err(slow)??;
    let bucket = cx.control.clone();
    cx.spawn(Lane::Control, async move { _ = bucket.delete(vec![path]).await });
    Ok(())
}

fn reports_trouble(peer: &Peer) -> bool {
    peer.last.put_latency > SLOW_PUT || peer.last.map_age > FRESH_FOR
}

/// A node that cannot call is dropped once it is not the coordinator, though it serves others' calls.
fn others_have_its_roles(cx: &Context) -> bool {
    let map = cx.view.map();
    let others = map.members.iter().filter(|(id, other)| **id != cx.id && !other.leaving);
    cx.config.roles.are_among(others.map(|(_, other)| other.roles))
}

impl Coordinator {
    /// Returns only if this node itself should be cordoned, which is for its successor to do.
    pub(super) async fn keep_checking_health(
        self: &Arc<Self>,
        in_office: &CancellationToken,
    ) -> Error {
        let (cx, mut watches) = (&self.cx, BTreeMap::new());
        let watch = |id, address: &str| {
            let (stop, this, address) = (in_office.child_token(), self.clone(), address.to_owned());
            cx.spawn_until(&stop, Lane::Control, async move {
                // A test ends when its member is forgotten, which may be heard again at once.
                loop {
                    let (calls, store) =
                        (this.watch_calls(id, &address), this.watch_store(id, &address));
                    let _ = try_join3(calls, store, this.watch_listings(id, &address)).await;
                    let _ = this.with_peer(id, |peer, _| peer.failing = [false; 2]);
                    sleep(LOOK_EVERY).await;
                }
            });
            stop.drop_guard()
        };
        loop {
            let fitness = self.with_roster(|roster, now| {
                watches.retain(|id, _| roster.peers.contains_key(id));
                for (&id, peer) in &roster.peers {
                    watches.entry(id).or_insert_with(|| watch(id, &peer.last.member.address));
                }
                let Some(deputy) = cx.view.map().deputy else { return Ok(()) };
                let is_reached_by_others_only = |peer: &Peer| {
                    peer.last.is_callable
                        && peer.unreached_since.is_some_and(|at| now >= at + MUTE_AFTER)
                };
                if roster.cordons.contains_key(&cx.id) {
                    Err(Error::Unavailable("the object store is slow for this node alone".into()))
                } else if roster.peers.get(&deputy.member).is_some_and(is_reached_by_others_only)
                    && others_have_its_roles(cx)
                {
                    Err(Error::Unavailable("this node cannot call the others".into()))
                } else {
                    Ok(())
                }
            });
            if let Err(unfit) = fitness.flatten() {
                return unfit;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    pub(super) fn with_peer<R>(
        &self,
        id: MemberId,
        act: impl FnOnce(&mut Peer, Duration) -> R,
    ) -> Result<R> {
        let found = self.with_roster(|roster, now| Some(act(roster.peers.get_mut(&id)?, now)))?;
        found.ok_or_else(|| Error::Stale("the member has left".into()))
    }

    fn set_failing(&self, id: MemberId, test: Cordon, is_failing: bool) -> Result<()> {
        self.with_peer(id, |peer, _| peer.failing[test as usize] = is_failing)
    }

    pub(super) fn set_cordon(&self, id: MemberId, cordon: Cordon, is_set: bool) -> Result<()> {
        self.news.notify_one();
        self.with_roster(|roster, now| {
            let address = roster.peers.get(&id).map(|peer| peer.last.member.address.clone());
            if is_set && !roster.cordons.contains_key(&id) {
                tracing::warn!(address, ?cordon, "cordoning a member");
                roster.cordons.insert(id, cordon);
            } else if !is_set && roster.cordons.get(&id) == Some(&cordon) {
                tracing::info!(address, ?cordon, "a cordoned member is well again");
                roster.cordons.remove(&id);
                roster.peers.entry(id).and_modify(|peer| peer.steady_since = now);
            }
        })
    }

    async fn watch_calls(&self, id: MemberId, address: &str) -> Result<()> {
        let (cx, mut answers) = (&self.cx, 0);
        if id == cx.id {
            return self.lift_own_cordon(address).await;
        }
        loop {
            let began = cx.now();
            answers = if self.ping(None, address).await { answers + 1 } else { 0 };
            if answers == 0 {
                self.set_failing(id, Cordon::Unreachable, true)?;
                match self.call_through_others(id, address, began).await? {
                    Some(true) => answers = PINGS_TO_RETURN,
                    Some(false) => self.set_cordon(id, Cordon::Unreachable, true)?,
                    None => {
                        self.with_peer(id, |peer, _| _ = peer.unreached_since.get_or_insert(began))?
                    }
                }
                self.set_failing(id, Cordon::Unreachable, false)?;
            }
            if answers > 0 {
                self.with_peer(id, |peer, _| {
                    (peer.is_reachable, peer.unreached_since) = (true, None)
                })?;
            }
            if answers == PINGS_TO_RETURN {
                self.set_cordon(id, Cordon::Unreachable, false)?;
            }
            cx.sleep_until(began + PING_EVERY).await;
        }
    }

    /// For a node that was elected while it counted as unreachable, and has no deputy to give way to.
    async fn lift_own_cordon(&self, address: &str) -> Result<()> {
        let (cx, mut answers) = (&self.cx, 0);
        while self.with_roster(|own, _| own.cordons.get(&cx.id) == Some(&Cordon::Unreachable))? {
            let (began, map) = (cx.now(), cx.view.map());
            // As its own relay, it calls its advertised address over the network.
            let relays = cx.go_betweens(&map, address).into_iter().chain([&cx.config.address]);
            let pings = Vec::from_iter(relays.map(|relay| self.ping(Some(relay), address)));
            // If it can do all the work alone it needs no calls, and a newcomer can knock.
            let is_whole = Roles::ALL.are_among([cx.config.roles].into_iter());
            let may_serve =
                is_whole && map.members.len() == 1 || join_all(pings).await.contains(&true);
            answers = if may_serve { answers + 1 } else { 0 };
            if answers == PINGS_TO_RETURN {
                self.set_cordon(cx.id, Cordon::Unreachable, false)?;
            }
            cx.sleep_until(began + PING_EVERY).await;
        }
        Ok(())
    }

    /// Whether any member reaches one that this node did not at `since`, or `None` if that says
    /// nothing: its heartbeats have stopped too, or the others cannot be asked.
    async fn call_through_others(
        &self,
        id: MemberId,
        address: &str,
        since: Duration,
    ) -> Result<Option<bool>> {
        let cx = &self.cx;
        loop {
            let (began, map) = (cx.now(), cx.view.map());
            let relays = cx.go_betweens(&map, address);
            let ask = async |relay: &&String| {
                join(self.ping(None, relay), self.ping(Some(relay), address)).await
            };
            let asks: Vec<_> = relays.iter().map(ask).collect();
            let (is_direct, asked) = join(self.ping(None, address), join_all(asks)).await;
            if is_direct || asked.iter().any(|&(_, got_through)| got_through) {
                return Ok(Some(true));
            }
            cx.sleep_until(began + PING_TIMEOUT).await;
            let (is_heard, timeout) = self.with_peer(id, |peer, now| {
                (now < peer.heard_at + HEARTBEAT_EVERY * 2, peer.lapses.timeout(now))
            })?;
            if !is_heard || !asked.is_empty() && asked.iter().all(|&(is_up, _)| !is_up) {
                return Ok(None);
            }
            if cx.now() >= since + timeout + PING_EVERY {
                return Ok(Some(false));
            }
        }
    }

    async fn ping(&self, relay: Option<&str>, address: &str) -> bool {
        let ping = async {
            match relay {
                Some(relay) => {
                    self.cx.exchange_through::<()>(relay, address, &Request::Ping, None).await
                }
                None => self.cx.exchange_directly::<()>(address, &Request::Ping, None).await,
            }
        };
        matches!(timeout(PING_TIMEOUT, ping).await, Ok(Ok(_)))
    }

    async fn watch_store(&self, id: MemberId, address: &str) -> Result<()> {
        let mut quick_probes = 0;
        loop {
            let began = self.cx.now();
            sleep(HEARTBEAT_EVERY).await;
            let (is_cordoned, controls) = self.with_roster(|roster, now| {
                let cordon = roster.cordons.get(&id);
                let is_due = cordon.is_none() && roster.peers.get(&id).is_some_and(reports_trouble);
                let controls = is_due.then(|| {
                    let map = self.cx.view.map();
                    let is_calm = |id| !reports_trouble(&roster.peers[&id]);
                    let calm = roster.available(&map, now).filter(|&(id, ..)| is_calm(id));
                    let calm: Vec<_> = calm.map(|(_, member, _)| member.address.clone()).collect();
                    // Trouble for most members is the store's.
                    Some(calm).filter(|calm| {
                        calm.len() * 2
                            >= map.members.len()
                                - roster.cordons.len().min(map.members.len().saturating_sub(1))
                    })
                });
                (cordon == Some(&Cordon::Store), controls.flatten())
            })?;
            quick_probes = if is_cordoned { quick_probes } else { 0 };
            if is_cordoned {
                let is_quick = self.probe(address).await == Some(true)
                    && self.with_peer(id, |peer, _| !peer.cannot_list)?;
                quick_probes = if is_quick { quick_probes + 1 } else { 0 };
                self.set_cordon(id, Cordon::Store, quick_probes < PROBES_TO_RETURN)?;
                self.cx.sleep_until(began + PROBE_PAUSE).await;
            } else if let Some(mut controls) = controls {
                controls.sort_by_cached_key(|_| self.cx.random());
                controls.truncate(CONTROLS);
                if self.is_slow_alone(id, address, &controls).await? {
                    self.set_cordon(id, Cordon::Store, true)?;
                }
                sleep(PROBE_PAUSE).await;
            }
        }
    }

    async fn is_slow_alone(
        &self,
        id: MemberId,
        address: &str,
        controls: &[String],
    ) -> Result<bool> {
        let round = async || {
            let controls: Vec<_> = controls.iter().map(|control| self.probe(control)).collect();
            let (own, controls) = join(self.probe(address), join_all(controls)).await;
            own == Some(false) && controls.iter().all(|&control| control == Some(true))
        };
        let mut is_slow = round().await;
        if is_slow {
            self.set_failing(id, Cordon::Store, true)?;
            for _ in 1..SLOW_ROUNDS {
                is_slow = is_slow && round().await;
            }
            self.set_failing(id, Cordon::Store, false)?;
        }
        Ok(is_slow)
    }

    /// Whether the store is quick for a member, if that answers.
    async fn probe(&self, address: &str) -> Option<bool> {
        match self.cx.call::<()>(address, &Request::ProbeStore, SLOW_PUT + PING_TIMEOUT).await {
            Err(Error::Stale(_)) => None,
            outcome => Some(outcome.is_ok()),
        }
    }
}
