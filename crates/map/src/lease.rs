//! Read leases, by which a lost owner's successor can skip the grant wait.
//!
//! An owner answers reads from its map only under a lease from its grantor, whom the map names
//! ([`Map::grantor`]). A grantor that has let the lease run out thus knows that the owner has
//! stopped. `crates/model/src/read_leases.rs` checks these rules.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Lease, Map, MemberId,
    timers::{LEASE, READ_LEASE, WRITABLE_FOR},
};

/// A request for a lease, and also its renewal.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadLease {
    grantor: Lease,
    /// On the holder's clock.
    asked_at: Duration,
    /// It counts only on a map at least this new.
    generation: u64,
}

struct Promise {
    /// The appointment under which the holder last asked.
    grantor: Lease,
    until: Duration,
    /// The generation that last recorded the lease's expiry, or is about to.
    expired_in: u64,
}

/// The lease that this node holds, and those that it has granted.
#[derive(Default)]
pub struct ReadLeases {
    held: Mutex<Option<ReadLease>>,
    granted: Mutex<BTreeMap<MemberId, Promise>>,
}

impl ReadLease {
    pub fn request(map: &Map, holder: MemberId, now: Duration) -> Option<Self> {
        Some(Self { grantor: map.grantor(holder)?, asked_at: now, generation: 0 })
    }
}

impl ReadLeases {
    pub fn accept(&self, renewal: ReadLease) {
        let mut held = self.held.lock();
        if held.is_none_or(|held| held.asked_at < renewal.asked_at) {
            *held = Some(renewal);
        }
    }

    /// Whether `holder`, which is this node, may answer from `map`, if that is fresh.
    pub fn covers(&self, map: &Map, holder: MemberId, now: Duration) -> bool {
        let Some(grantor) = map.grantor(holder) else { return true };
        self.held.lock().is_some_and(|held| {
            held.grantor == grantor
                && held.generation <= map.generation
                && now < held.asked_at + READ_LEASE
        })
    }

    /// Answers a request that came to this node, `own`. One that it is not `willing` to renew still
    /// shows that the holder relies on no earlier grantor.
    pub fn renew(
        &self,
        (own, holder): (MemberId, MemberId),
        request: ReadLease,
        willing: bool,
        map: &Map,
        now: Duration,
    ) -> Option<ReadLease> {
        let grantor =
            map.grantor(holder).filter(|&at| at == request.grantor && at.member == own)?;
        let mut granted = self.granted.lock();
        let promise =
            granted.entry(holder).or_insert(Promise { grantor, until: now, expired_in: 0 });
        promise.grantor = grantor;
        if !willing || map.generation < promise.expired_in {
            return None;
        }
        promise.until = promise.until.max(now + LEASE);
        Some(ReadLease { generation: promise.expired_in, ..request })
    }

    pub fn promised_until(&self, holder: MemberId) -> Duration {
        self.granted.lock().get(&holder).map_or(Duration::ZERO, |promise| promise.until)
    }

    /// Whether `holder` has surely stopped answering from `base` and every earlier map. If so, it
    /// gets no lease that counts on any of them.
    pub fn expire(&self, base: &Map, holder: MemberId, now: Duration) -> bool {
        let mut granted = self.granted.lock();
        // By then the holder has no fresh map from before the expiry.
        granted.retain(|id, promise| {
            base.members.contains_key(id) || now < promise.until + WRITABLE_FOR
        });
        let promise = granted.get_mut(&holder);
        let ended = promise.filter(|p| Some(p.grantor) == base.grantor(holder) && p.until <= now);
        ended.map(|promise| promise.expired_in = base.generation + 1).is_some()
    }
}
