//! Which members this node may call, and by which way.
//!
//! A copy of a bucket lists the original's members, and has its secret. So a member that was on
//! the map before this node came is not called until it has been seen to follow this bucket's map.
//!
//! A member that this node cannot reach keeps its leases while the coordinator hears it. It is
//! then called through a member that can. That one forwards directly, so there are no loops.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};
use treering_core::{Error, Result, wire};

use crate::{
    Map, MemberId,
    context::Context,
    layout,
    protocol::{
        message::{self, NodeReport, Request},
        timers::{CALL_TIMEOUT, HEARTBEAT_EVERY, HEARTBEAT_TIMEOUT, MAP_WRITE_EVERY, POLL_GAP},
    },
    watched::Watched,
};

/// No coordinator keeps a member that it does not hear for this many generations.
const EXPIRED_BY_GENERATIONS: u64 = 30;
/// Longer than a write waits for its log, so that a healthy member is seldom probed.
const PROBE_AFTER: Duration = Duration::from_secs(1);
const RELAYS_TRIED: usize = 3;
pub(crate) const PING: Request = Request::Hint { generation: 0 };

/// No two buckets' maps share this, once either has been written since they were one.
pub(crate) fn version_of(map: &Map) -> (u64, u64) {
    (map.generation, map.nonce)
}

pub(crate) struct Links {
    first_map: Arc<Map>,
    ways: Watched<Ways>,
    /// By address, when the first call was made since the last direct reply.
    unanswered: Mutex<BTreeMap<String, Duration>>,
}

#[derive(Default)]
struct Ways {
    /// Addresses at which another bucket's node may run.
    unproven: BTreeSet<String>,
    /// The relay for each address that cannot be reached directly.
    detours: BTreeMap<String, String>,
}

impl Links {
    pub fn new(first_map: Arc<Map>, own_address: &str) -> Self {
        let addresses = first_map.members.values().map(|member| member.address.clone());
        let unproven = addresses.filter(|address| address != own_address).collect();
        let ways = Watched::new(Ways { unproven, ..Ways::default() });
        Self { first_map, ways, unanswered: Mutex::default() }
    }

    pub fn is_direct(&self, address: &str) -> bool {
        self.ways
            .read(|ways| !ways.unproven.contains(address) && !ways.detours.contains_key(address))
    }

    pub fn are_all_proven(&self, map: &Map) -> bool {
        let mut addresses = map.members.values().map(|member| &member.address);
        self.ways.read(|ways| addresses.all(|address| !ways.unproven.contains(address)))
    }
}

impl Context {
    /// Sends a request with bytes after it, and returns the reply with the bytes after that.
    ///
    /// A node that cannot be reached gives [`Error::Stale`]: the map may soon name another.
    pub async fn exchange<R: DeserializeOwned>(
        &self,
        address: &str,
        request: &Request,
        tail: impl IntoIterator<Item = Bytes>,
    ) -> Result<(R, Bytes)> {
        self.links.ways.until(|ways| !ways.unproven.contains(address)).await;
        if let Request::Heartbeat(_) = request {
            // A lease must not depend on a third node.
            return self.exchange_and_note(address, request, tail).await;
        }
        self.exchange_by_best_way(address, request, tail).await
    }

    /// Calls directly, and has the address probed if no reply comes.
    async fn exchange_and_note<R: DeserializeOwned>(
        &self,
        address: &str,
        request: &Request,
        tail: impl IntoIterator<Item = Bytes>,
    ) -> Result<(R, Bytes)> {
        self.links.unanswered.lock().entry(address.to_owned()).or_insert(self.now());
        let reply = self.exchange_directly(address, request, tail).await;
        if reply.is_ok() {
            self.links.unanswered.lock().remove(address);
        }
        reply
    }

    async fn exchange_by_best_way<R: DeserializeOwned>(
        &self,
        address: &str,
        request: &Request,
        tail: impl IntoIterator<Item = Bytes>,
    ) -> Result<(R, Bytes)> {
        let ways = &self.links.ways;
        let relay = ways.read(|ways| ways.detours.get(address).cloned());
        let exchange = async {
            match &relay {
                Some(relay) => self.exchange_through(relay, address, request, tail).await,
                None => self.exchange_and_note(address, request, tail).await,
            }
        };
        // A call on a cut link would hang until its caller's deadline.
        let rerouted =
            |ways: &Ways| ways.detours.get(address).is_some_and(|new| Some(new) != relay.as_ref());
        tokio::select! {
            biased;
            reply = exchange => reply,
            () = ways.until(rerouted) => Err(Error::Stale(format!("the way to {address} changed"))),
        }
    }

    pub async fn exchange_through<R: DeserializeOwned>(
        &self,
        relay: &str,
        address: &str,
        request: &Request,
        tail: impl IntoIterator<Item = Bytes>,
    ) -> Result<(R, Bytes)> {
        let message: Vec<_> = std::iter::once(message::head(request)).chain(tail).collect();
        self.exchange_directly(relay, &Request::Relay { address: address.into() }, message).await
    }

    /// Passes another member's message on, and returns the reply as it came.
    pub async fn relay(&self, address: &str, message: Bytes) -> Result<Bytes> {
        let is_member = self.view.map().members.values().any(|member| member.address == address);
        if !is_member || !self.links.is_direct(address) {
            return Err(Error::Stale(format!("the relay has no link to {address}")));
        }
        let unreachable =
            |error| Error::Stale(format!("the relay cannot reach {address}: {error}"));
        self.env.transport.call(address, vec![message]).await.map_err(unreachable)
    }

    /// Ends once every address on the first map is known to be this cluster's.
    pub async fn prove_members(self: Arc<Self>) {
        if !self.links.are_all_proven(&self.links.first_map) {
            join(self.prove_by_probe(), self.prove_by_map()).await;
        }
    }

    /// Nodes that start together must be heard together, to share the databases. So while nothing
    /// is owned, the coordinator may prove itself at once, by finding an object made just now.
    async fn prove_by_probe(&self) {
        let first = &self.links.first_map;
        let is_serving = first.databases().any(|database| database.holding.owner().is_some());
        let address = first.coordinator.and_then(|lease| first.address(lease.member));
        let Some(address) = address.filter(|_| !is_serving) else { return };
        let probe = self.random();
        let _ = self.control.swap(&layout::probe(probe), None, Bytes::from("probe").into()).await;
        let request = Request::Witness { probe };
        let ask = self.exchange_directly::<bool>(address, &request, None);
        if let Ok(Ok((true, _))) = timeout(CALL_TIMEOUT, ask).await {
            self.links.ways.update(|ways| ways.unproven.remove(address));
        }
        self.control.delete(vec![layout::probe(probe)]).await;
    }

    pub async fn finds_probe(&self, probe: u64) -> Result<bool> {
        let bucket = self.control.giving_up_after(CALL_TIMEOUT);
        Ok(bucket.get(&layout::probe(probe)).await?.is_some())
    }

    async fn prove_by_map(&self) {
        let first = &self.links.first_map;
        let changed = self.view.poll_until(|seen| seen.map.generation > first.generation);
        let _ = timeout(MAP_WRITE_EVERY + POLL_GAP, changed).await;
        let prove = async |(&id, member): (&MemberId, &crate::Member)| {
            let address = &member.address;
            let map_vouches = |map: &Map| {
                let is_coordinator = map.coordinator.is_some_and(|lease| lease.member == id);
                let generations = map.generation - first.generation;
                map.members.iter().filter(|(_, member)| member.address == *address).any(
                    |(at, _)| {
                        *at != id
                            || generations
                                >= if is_coordinator { 1 } else { EXPIRED_BY_GENERATIONS }
                    },
                )
            };
            tokio::select! {
                biased;
                _ = self.view.until(map_vouches) => {}
                () = self.await_following(id, address) => {}
            }
            self.links.ways.update(|ways| ways.unproven.remove(address));
        };
        let proofs: Vec<_> = first.members.iter().map(prove).collect();
        join_all(proofs).await;
    }

    /// Waits until a member reports a map that was written to this bucket since this node started.
    async fn await_following(&self, id: MemberId, address: &str) {
        let (first, mut seen) = (self.links.first_map.generation, BTreeSet::new());
        loop {
            let lists_it = |map: &Map| map.generation > first && map.members.contains_key(&id);
            seen.insert(version_of(&*self.view.until(lists_it).await));
            let ask = self.exchange_by_best_way::<NodeReport>(address, &Request::Report, None);
            if let Ok(Ok((report, tail))) = timeout(CALL_TIMEOUT, ask).await
                && report.member == id
                && let reported = report.counters.generation
                && reported > first
            {
                let mut map = self.view.map();
                if reported > map.generation {
                    map = self.view.refreshed().await;
                }
                seen.insert(version_of(&map));
                // Versions up to 0.2.0 give no nonce. But a copy's map stands still until its
                // first election, so the original's is ahead unless it has stalled too.
                if wire::decode(&tail).map_or(reported <= map.generation, |own| seen.contains(&own))
                {
                    return;
                }
            }
            sleep(POLL_GAP).await;
        }
    }

    /// Finds a relay for each member that has stopped answering, and drops it when it answers.
    pub async fn keep_mending_links(self: Arc<Self>) {
        let Links { ways, unanswered, .. } = &self.links;
        loop {
            sleep(HEARTBEAT_EVERY).await;
            let map = self.view.map();
            let is_member = |address: &String| map.members.values().any(|m| m.address == *address);
            let due: Vec<_> = {
                let mut unanswered = unanswered.lock();
                unanswered.retain(|address, _| is_member(address));
                let overdue = unanswered.iter().filter(|(_, at)| self.now() >= **at + PROBE_AFTER);
                overdue.map(|(address, _)| address.clone()).collect()
            };
            let relays = join_all(due.iter().map(|address| self.find_relay(&map, address))).await;
            let detours: BTreeMap<_, _> =
                due.into_iter().zip(relays).filter_map(|(to, relay)| Some((to, relay?))).collect();
            if ways.read(|ways| ways.detours != detours) {
                tracing::warn!(
                    ?detours,
                    "the members that are called through another have changed"
                );
                ways.update(|ways| ways.detours = detours);
            }
        }
    }

    /// A few members, drawn at random, that might pass something on to `address`.
    pub fn go_betweens<'a>(&self, map: &'a Map, address: &str) -> Vec<&'a String> {
        let members = map.members.values().filter(|member| !member.leaving);
        let mut others: Vec<_> = members.map(|member| &member.address).collect();
        others.retain(|&other| ![address, &self.config.address].contains(&other.as_str()));
        others.retain(|other| self.links.is_direct(other));
        others.sort_by_cached_key(|_| self.random());
        others.truncate(RELAYS_TRIED);
        others
    }

    /// A member that reaches `address`, if this node does not.
    async fn find_relay(&self, map: &Map, address: &str) -> Option<String> {
        let links = &self.links;
        let is_silent = async || {
            let ping = self.exchange_directly::<()>(address, &PING, None);
            if let Ok(Ok(_)) = timeout(HEARTBEAT_TIMEOUT, ping).await {
                links.unanswered.lock().remove(address);
            }
            links.unanswered.lock().contains_key(address)
        };
        if !is_silent().await {
            return None;
        }
        let current = links.ways.read(|ways| ways.detours.get(address).cloned());
        for relay in current.iter().chain(self.go_betweens(map, address)) {
            let ping = self.exchange_through::<()>(relay, address, &PING, None);
            if let Ok(Ok(_)) = timeout(HEARTBEAT_TIMEOUT, ping).await {
                // A member that was only paused or busy has answered that, and now answers this.
                return (current.is_some() || is_silent().await).then(|| relay.clone());
            }
        }
        None
    }
}
