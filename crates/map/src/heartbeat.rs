//! What a member tells the coordinator four times a second, and how long it may fail to.

use std::{collections::BTreeSet, time::Duration};

use serde::{Deserialize, Serialize};
use treering_core::{DatabaseId, Timestamp};

use crate::{
    Lease, Member, MemberId, Settings,
    health::Delays,
    message::LeaseReport,
    timers::{HEARTBEAT_EVERY, LEASE, LONGEST_LEASE},
};

/// A longer silence was a fault, and says nothing about load.
const LONGEST_LAPSE: Duration = Duration::from_secs(3);
const LAPSE_MEMORY: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub from: MemberId,
    /// The coordinator on its map.
    pub to: Option<Lease>,
    /// On the sender's own clock, so that a delayed heartbeat cannot undo a later one.
    pub sent_at: Duration,
    /// Since it sent the first heartbeat that has had no reply.
    pub unanswered_for: Duration,
    pub member: Member,
    /// The member holds nothing any more, and wants to be taken off the map.
    pub gone: bool,
    /// The member is leaving, but first flushes what its successors would have to replay.
    pub is_flushing: bool,
    /// The member is the last writer to leave, and would first open and flush these, if they have no owner.
    pub offers: Vec<DatabaseId>,
    /// The member is starting, and has yet to hear that the current epoch is open.
    pub awaits_open_epoch: bool,
    pub wall: Timestamp,
    /// How long ago the bucket last answered it.
    pub map_age: Duration,
    pub delays: Delays,
    pub cores: f32,
    /// The share of those that it has used in about the last second.
    pub busy: f32,
    /// The share that more work would have found free in the last seconds, whoever used the rest.
    pub spare: f32,
    /// The share of `cores` that its machine would give it, however much it used.
    pub supply: f32,
    /// The share that its hypervisor has taken in the last seconds, which may be a burst.
    pub stolen: f32,
    /// The share of its memory for tables that they hold.
    pub memory: f32,
    /// The databases that it has loaded as a replica.
    pub warm_replicas: Vec<DatabaseId>,
    /// The part of `query_cores` for tasks that met a lasting queue.
    pub spilled_cores: Vec<(DatabaseId, f32)>,
    /// The cores that each database's queries have lately used on this node.
    pub query_cores: Vec<(DatabaseId, f32)>,
    /// How many nodes like it its present work calls for.
    pub demand: f32,
    /// The share of its senders' samples and lines whose keys lie in its zone's quarter, once it can tell.
    pub local_share: Option<f32>,
    /// Other machines can reach it.
    pub may_get_peers: bool,
    pub flags: Settings,
    pub leases: Vec<LeaseReport>,
    /// Dormant databases that records are waiting for.
    pub wake: Vec<DatabaseId>,
    /// The time of a record that is waiting for the horizon.
    pub waiting_record: Option<Timestamp>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeartbeatReply {
    /// [`super::map::Map::changed`].
    pub changed: u64,
    /// A dormant database has long waited for room, so those that have had their turn should end it.
    pub is_wake_overdue: bool,
    /// The databases that the member may keep all the same, since they are too small to be in its way.
    pub light: BTreeSet<DatabaseId>,
    /// For a member that awaits it: no database of the current epoch lacks an owner or is being loaded.
    pub is_epoch_open: bool,
    /// What the two middle ones of the members' clocks show, if most members have been heard. Of all their
    /// clocks and the store's, the middle one is the store's, clamped to these.
    pub middle_clocks: Option<[Timestamp; 2]>,
}

/// A member's answer to a candidate for coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ballot {
    pub heartbeat: Heartbeat,
    pub is_in_office: bool,
}

/// A failure detector that waits longer for a node whose messages have lately been late, so
/// that load costs no lease, while a crash of a punctual node is found soon.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lapses {
    worst: Duration,
    at: Duration,
}

impl Lapses {
    /// Takes in a silence that has just ended.
    pub fn note(&mut self, silence: Duration, now: Duration) {
        if silence <= LONGEST_LAPSE && silence >= self.worst(now) * 3 / 4 {
            *self = Self { worst: silence.max(self.worst(now)), at: now };
        }
    }

    pub fn worst(&self, now: Duration) -> Duration {
        if now < self.at + LAPSE_MEMORY { self.worst } else { Duration::ZERO }
    }

    /// The silence after which the node counts as lost.
    pub fn timeout(&self, now: Duration) -> Duration {
        (LEASE + self.worst(now).saturating_sub(HEARTBEAT_EVERY * 2) * 3).min(LONGEST_LEASE)
    }
}
