//! Which members this node may call, and by which way.
//!
//! A copy of a bucket lists the original's members, and has its secret. So a member that was on
//! the map before this node came is not called until a coordinator of this bucket has heard it.
//! And a request names its member, since a copy's node may have taken that one's address.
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
use treering_core::{Error, Result};
use treering_map::{
    Map, MemberId, layout,
    message::{self, Request},
    timers::{CALL_TIMEOUT, PING_TIMEOUT, READ_DEADLINE},
};

use super::Context;
use crate::watched::Watched;

/// Longer than a write waits for its log, so that a healthy member is seldom probed.
const PROBE_AFTER: Duration = Duration::from_secs(1);
const MEND_EVERY: Duration = Duration::from_millis(500);
const RELAYS_TRIED: usize = 3;
/// Probes in a row, since this node's own pause can fail one.
const PROBES_TO_GIVE_UP: u32 = 3;

pub struct Links {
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
    /// Members that no way has reached for longer than a failover takes, and that are still listed.
    cut: BTreeSet<String>,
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

    pub fn is_cut(&self, address: &str) -> bool {
        self.ways.read(|ways| ways.cut.contains(address))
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

    pub(super) fn head_for(&self, address: &str, request: &Request) -> Result<Bytes> {
        if request.is_for_anyone() || address == self.config.address {
            return Ok(message::head(request));
        }
        let map = self.view.map();
        let member = map.members.iter().find(|(_, member)| member.address == address);
        let gone = || Error::Stale(format!("no member is at {address}"));
        Ok(message::addressed_head(request, Some(*member.ok_or_else(gone)?.0)))
    }

    pub fn check_addressee(&self, addressee: Option<MemberId>) -> Result<()> {
        if addressee.is_some_and(|id| id != self.id) {
            return Err(Error::Stale(format!("another node now runs at {}", self.config.address)));
        }
        Ok(())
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
        let message: Vec<_> =
            std::iter::once(self.head_for(address, request)?).chain(tail).collect();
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

    /// The coordinator may prove itself before its next write, by finding an object made just now.
    async fn prove_by_probe(&self) {
        let first = &self.links.first_map;
        let address = first.coordinator.and_then(|lease| first.address(lease.member));
        let Some(address) = address.filter(|&address| address != self.config.address) else {
            return;
        };
        let probe = self.random();
        let _ = self.control.swap(&layout::probe(probe), None, Bytes::from("probe").into()).await;
        let request = Request::FindProbe(probe);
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

    /// An address that is never vouched for stays barred, since its node may belong to the original.
    async fn prove_by_map(&self) {
        let Links { first_map, ways, .. } = &self.links;
        let mut generation = first_map.generation;
        while ways.read(|ways| !ways.unproven.is_empty()) {
            let map = self.view.until(|map| map.generation > generation).await;
            generation = map.generation;
            let heard = map.members.iter().filter(|(id, _)| !map.unheard.contains(id));
            ways.update(|ways| {
                heard.for_each(|(_, member)| _ = ways.unproven.remove(&member.address))
            });
        }
    }

    /// Finds a relay for each member that has stopped answering, and drops it when it answers.
    pub async fn keep_mending_links(self: Arc<Self>) {
        let Links { ways, unanswered, .. } = &self.links;
        let mut failed_probes = BTreeMap::new();
        loop {
            sleep(MEND_EVERY).await;
            let map = self.view.map();
            let is_member = |address: &String| map.members.values().any(|m| m.address == *address);
            let due: Vec<_> = {
                let mut unanswered = unanswered.lock();
                unanswered.retain(|address, _| is_member(address));
                let overdue = unanswered.iter().filter(|(_, at)| self.now() >= **at + PROBE_AFTER);
                overdue.map(|(address, _)| address.clone()).collect()
            };
            let relays = join_all(due.iter().map(|address| self.find_relay(&map, address))).await;
            let detours: BTreeMap<_, _> = due
                .iter()
                .zip(relays)
                .filter_map(|(to, relay)| Some((to.clone(), relay?)))
                .collect();
            let failed = due.into_iter().filter(|address| !detours.contains_key(address));
            let count = |to| (failed_probes.get(&to).map_or(1, |count| count + 1), to);
            failed_probes = failed.map(count).map(|(count, to)| (to, count)).collect();
            let is_cut = |&(to, &count): &(&String, &u32)| {
                count >= PROBES_TO_GIVE_UP
                    && unanswered.lock().get(to).is_some_and(|&at| self.now() >= at + READ_DEADLINE)
            };
            let cut = failed_probes.iter().filter(is_cut).map(|(to, _)| to.clone()).collect();
            if ways.read(|ways| ways.cut != cut) {
                tracing::warn!(?cut, "the members that this node cannot call have changed");
                ways.update(|ways| ways.cut = cut);
            }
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
        self.some_members(map, address, RELAYS_TRIED)
    }

    /// Up to `count` members other than this one and that at `address`, drawn at random.
    pub fn some_members<'a>(&self, map: &'a Map, address: &str, count: usize) -> Vec<&'a String> {
        let members = map.members.values().filter(|member| !member.leaving);
        let mut others: Vec<_> = members.map(|member| &member.address).collect();
        others.retain(|&other| ![address, &self.config.address].contains(&other.as_str()));
        others.retain(|other| self.links.is_direct(other));
        others.sort_by_cached_key(|_| self.random());
        others.truncate(count);
        others
    }

    /// A member that reaches `address`, if this node does not.
    async fn find_relay(&self, map: &Map, address: &str) -> Option<String> {
        let links = &self.links;
        let is_silent = async || {
            let ping = self.exchange_directly::<()>(address, &Request::Ping, None);
            if let Ok(Ok(_)) = timeout(PING_TIMEOUT, ping).await {
                links.unanswered.lock().remove(address);
            }
            links.unanswered.lock().contains_key(address)
        };
        if !is_silent().await {
            return None;
        }
        let current = links.ways.read(|ways| ways.detours.get(address).cloned());
        for relay in current.iter().chain(self.go_betweens(map, address)) {
            let ping = self.exchange_through::<()>(relay, address, &Request::Ping, None);
            if let Ok(Ok(_)) = timeout(PING_TIMEOUT, ping).await {
                // A member that was only paused or busy has answered that, and now answers this.
                return (current.is_some() || is_silent().await).then(|| relay.clone());
            }
        }
        None
    }
}
