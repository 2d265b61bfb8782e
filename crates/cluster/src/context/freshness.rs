//! When a node may answer from its map, and when a new owner may go ahead.

use std::{sync::Arc, time::Duration};

use futures::future::{join, pending};
use tokio::time::sleep;
use treering_core::{Error, Result};

use super::{Context, within};
use crate::{
    protocol::{
        lease::ReadLease,
        map::{Map, MemberId},
        message::{Request, Target},
        timers::{FRESH_FOR, GRANT_WAIT, READ_DEADLINE},
        view::Seen,
    },
    safeguard::{self, Safeguard},
    watched::Watched,
};

/// After this, a second witness and the bucket are asked as well.
const WITNESS_PATIENCE: Duration = Duration::from_millis(50);
/// The least time between two rounds, which all the reads that began in it share.
const WITNESS_GAP: Duration = Duration::from_millis(2);

/// Rounds of asking another member for [`Map::changed`], which are numbered from one.
#[derive(Default)]
pub(crate) struct Witnessing {
    /// The last that has begun, and the last that a read waits for.
    rounds: Watched<(u64, u64)>,
    /// The last that has ended, and its answer.
    answer: Watched<(u64, u64)>,
}

impl Context {
    /// The moment from which no other node can answer for a database that this one has just seen
    /// itself granted.
    pub fn exclusive_from(&self, target: Target) -> Duration {
        let is_alone = self.view.map().exclusive.contains(&(target.database, target.token));
        if is_alone || !safeguard::holds(Safeguard::Wait) {
            return Duration::ZERO;
        }
        self.now() + GRANT_WAIT
    }

    /// A map on which an owner may answer a read that has already arrived: a fresh one under a read
    /// lease, or else one that the bucket has confirmed since.
    pub async fn confirmed_map(&self) -> Arc<Map> {
        let arrived_at = self.now();
        let suffices = |seen: &Seen| {
            let now = self.now();
            let is_leased = self.leases.covers(&seen.map, self.id, now)
                || !safeguard::holds(Safeguard::ReadLease);
            // A clock that stands still must not make an earlier poll look like a later one.
            let is_confirmed = seen.confirmed_at > arrived_at;
            seen.damage.is_none()
                && (is_confirmed || is_leased && now < seen.confirmed_at + FRESH_FOR)
        };
        self.view.poll_until(suffices).await
    }

    /// Takes in a renewal of this node's read lease.
    pub fn accept_lease(&self, renewal: ReadLease) {
        let was_covered = self.leases.covers(&self.view.map(), self.id, self.now());
        self.leases.accept(renewal);
        if !was_covered {
            self.view.wake_waiters();
        }
    }

    /// Runs a querier's `read` on a fresh map, and again if another member has a newer one.
    ///
    /// A hypervisor can pause a machine with its clock, after which an old map looks fresh.
    pub async fn witnessed<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn(Arc<Map>) -> F,
    ) -> Result<T> {
        let awaited = "the object store to confirm the map";
        let map = within(READ_DEADLINE, awaited, self.view.fresh()).await?;
        if map.members.keys().all(|&id| id == self.id) || !safeguard::holds(Safeguard::Witness) {
            return read(map).await;
        }
        let Witnessing { rounds, answer } = &self.witnessing;
        let round = rounds.update(|(begun, wanted)| {
            *wanted = *begun + 1;
            *wanted
        });
        let newest = async {
            let changed = answer.find(|&(ended, found)| (ended >= round).then_some(found)).await;
            self.view.poll_until(|seen| seen.map.generation >= changed).await;
            changed
        };
        let generation = map.generation;
        let (outcome, changed) = join(read(map), within(READ_DEADLINE, awaited, newest)).await;
        if changed? <= generation {
            return outcome;
        }
        drop(outcome);
        read(self.view.map()).await
    }

    /// What this node tells another that calls it as a witness.
    pub fn testify(&self) -> Result<u64> {
        let is_fresh = self.view.age() < FRESH_FOR;
        let stale = || Error::Stale("the witness has no fresh map".into());
        is_fresh.then(|| self.view.map().changed).ok_or_else(stale)
    }

    /// Asks the member whose id follows this node's, so that the work is spread, and then stays
    /// with whichever answers.
    pub async fn keep_calling_witnesses(self: Arc<Self>) {
        let (Witnessing { rounds, answer }, mut first) = (&self.witnessing, self.id);
        loop {
            rounds.until(|(begun, wanted)| wanted > begun).await;
            let round = rounds.update(|(begun, _)| {
                *begun += 1;
                *begun
            });
            let (began_at, map) = (self.now(), self.view.map());
            let ring = map.members.range(first..).chain(map.members.range(..first));
            let mut others = ring.filter(|(id, member)| {
                **id != self.id && member.cordon.is_none() && self.links.is_direct(&member.address)
            });
            let [one, other] = [(); 2].map(|()| others.next().map(|(&id, _)| id));
            let patience = if one.is_some() { WITNESS_PATIENCE } else { Duration::ZERO };
            let hedges = async {
                sleep(patience).await;
                first = other.unwrap_or(first);
                tokio::select! {
                    biased;
                    changed = self.ask_witness(&map, other) => changed,
                    map = self.view.refreshed() => map.changed,
                }
            };
            let changed = tokio::select! {
                biased;
                changed = self.ask_witness(&map, one) => changed,
                changed = hedges => changed,
            };
            answer.update(|answer| *answer = (round, changed));
            self.sleep_until(began_at + WITNESS_GAP).await;
        }
    }

    async fn ask_witness(&self, map: &Map, witness: Option<MemberId>) -> u64 {
        if let Some(address) = witness.and_then(|id| map.address(id))
            && let Ok((changed, _)) = self.exchange(address, &Request::Witness, None).await
        {
            return changed;
        }
        pending().await
    }
}
