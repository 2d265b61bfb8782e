//! The coordinator role: standing for election, and writing the map while elected.
//!
//! An election is only a compare-and-swap of the map. Two nodes that both believe they hold the
//! office can do no harm, because each version is built on the one that it replaces.

mod balance;
mod claims;
mod drains;
mod drops;
mod election;
mod health;
mod heirs;
mod janitor;
mod knocks;
mod leases;
mod listings;
mod loads;
mod roster;
mod scaling;
mod settings;
mod shunning;
mod spare;
mod term;
mod time;
mod wakes;

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use roster::Roster;
use tokio::sync::Notify;
use treering_context::Context;
use treering_core::{Error, Result};
use treering_map::{
    Lease, Scaling, SettingsChange, check_ranges,
    heartbeat::{Heartbeat, HeartbeatReply},
    message::ScaleRequest,
};

pub use health::probe_store;
pub use listings::probe_listing;

/// The node that a coordinator runs on, as a member like any other.
pub trait Candidate: Send + Sync {
    /// What this node would say now, with no request in it.
    fn describe(&self) -> Heartbeat;

    /// For how long the coordinator on the map has not answered, and how long it may take.
    fn silence(&self) -> (Duration, Duration);

    /// Whether the coordinator on the map has ever answered in this term.
    fn has_been_answered(&self) -> bool;

    fn is_leaving(&self) -> bool;

    fn is_gone(&self) -> bool;
}

pub struct Coordinator {
    cx: Arc<Context>,
    membership: Arc<dyn Candidate>,
    /// Present while this node holds the office or is writing the map that would elect it.
    office: Mutex<Option<(Lease, Roster)>>,
    /// Notified when the map may have to be written before the next look.
    news: Notify,
    /// Until then another candidate, which is ahead of this one in line, is at work.
    defers_until: Mutex<Duration>,
    knocks: Mutex<knocks::Knocks>,
}

impl Coordinator {
    pub fn new(cx: Arc<Context>, membership: Arc<dyn Candidate>) -> Self {
        let (office, news, defers_until, knocks) = Default::default();
        Self { cx, membership, office, news, defers_until, knocks }
    }

    pub fn hear(self: &Arc<Self>, heartbeat: Heartbeat) -> Result<HeartbeatReply> {
        let from = heartbeat.from;
        if self.office.lock().as_ref().is_none_or(|(term, _)| Some(*term) != heartbeat.to) {
            return Err(not_in_office());
        }
        let is_urgent = !heartbeat.wake.is_empty() || heartbeat.waiting_record.is_some();
        heartbeat.wake.iter().for_each(|&database| self.size_up(database));
        let (is_wake_overdue, light) = self.with_roster(|roster, now| {
            let is_overdue = roster.sleepers.is_overdue(now);
            let held = heartbeat.leases.iter().map(|report| report.target.database);
            let light = held.filter(|id| is_overdue && roster.sleepers.light.contains(id));
            let light = light.collect();
            roster.hear(heartbeat, now);
            (is_overdue, light)
        })?;
        let is_unreached =
            self.with_peer(from, |peer, _| peer.unreached_since.is_some()) == Ok(true);
        if is_urgent {
            self.news.notify_one();
        }
        Ok(HeartbeatReply {
            changed: self.cx.view.map().changed,
            is_wake_overdue,
            light,
            is_unreached,
        })
    }

    pub fn request_scale(&self, request: ScaleRequest) -> Result<()> {
        if let Scaling::Fixed(ranges) = request.scaling {
            check_ranges(ranges)?;
        }
        self.with_roster(|roster, _| roster.requests.scale = Some(request))
    }

    pub fn request_settings(&self, change: SettingsChange) -> Result<()> {
        change.check(&self.cx.view.map())?;
        self.with_roster(|roster, _| roster.requests.settings.push(change))
    }

    pub fn note_damage(&self, epoch: u32) -> Result<()> {
        self.with_roster(|roster, _| {
            roster.requests.damaged_epoch = roster.requests.damaged_epoch.max(Some(epoch));
        })
    }

    /// The time is read once, so that a pause within `action` cannot make anyone look silent.
    fn with_roster<R>(&self, action: impl FnOnce(&mut Roster, Duration) -> R) -> Result<R> {
        let mut office = self.office.lock();
        let ((_, roster), now) = (office.as_mut().ok_or_else(not_in_office)?, self.cx.now());
        roster.note_running(now);
        Ok(action(roster, now))
    }
}

fn not_in_office() -> Error {
    Error::Unavailable("this node is not the coordinator".into())
}
