//! The coordinator role: standing for election, probing members, and storing the maps that the
//! [`Planner`] decides on.
//!
//! An election is only a compare-and-swap of the map. Two nodes that both believe they hold the
//! office can do no harm, because each version is built on the one that it replaces.

mod archive;
mod backup;
mod claims;
mod drops;
mod election;
mod invitations;
mod janitor;
mod probes;
mod term;

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::sync::Notify;
use treering_context::{Context, Lane};
use treering_core::{DatabaseId, Error, Result};
use treering_database::manifest::Stored;
use treering_map::{
    Lease, Map, Scaling, SettingsChange, check_ranges,
    heartbeat::{Heartbeat, HeartbeatReply},
    message::ScaleRequest,
};
use treering_planner::{Planner, Roster};

pub use probes::time_probe;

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
    office: Mutex<Option<Planner>>,
    /// Notified when the map may have to be written before the next look.
    news: Notify,
    /// Until then another candidate, which is ahead of this one in line, is at work.
    defers_until: Mutex<Duration>,
    /// The last map that listed this node, whose members it may find beside it after a split.
    home: Mutex<Option<Arc<Map>>>,
    /// The term that this node has been invited to end, and until when.
    invited: Mutex<Option<(Lease, Duration)>>,
}

impl Coordinator {
    pub fn new(cx: Arc<Context>, membership: Arc<dyn Candidate>) -> Self {
        let (office, news, defers_until, home, invited) = Default::default();
        Self { cx, membership, office, news, defers_until, home, invited }
    }

    pub fn hear(self: &Arc<Self>, heartbeat: Heartbeat) -> Result<HeartbeatReply> {
        if self.office.lock().as_ref().is_none_or(|office| Some(office.term) != heartbeat.to) {
            return Err(not_in_office());
        }
        let is_urgent = !heartbeat.wake.is_empty() || heartbeat.waiting_record.is_some();
        if !heartbeat.wake.is_empty() {
            let stalled = self.with_roster(|roster, _| roster.sleepers.stalled())?;
            heartbeat.wake.iter().chain(&stalled).for_each(|&database| self.size_up(database));
        }
        let map = self.cx.view.map();
        let reply = self.with_roster(|roster, now| roster.answer(heartbeat, &map, now))?;
        if is_urgent {
            self.news.notify_one();
        }
        Ok(reply)
    }

    /// Reads the manifest of a database that is asked for or stalled, if the planner knows nothing of its size.
    fn size_up(self: &Arc<Self>, id: DatabaseId) {
        if self.with_roster(|roster, _| roster.sleepers.wants_usage(id)) != Ok(true) {
            return;
        }
        let this = self.clone();
        self.cx.spawn(Lane::Takeover, async move {
            let cx = &this.cx;
            let least_version = cx.view.map().least_version(id);
            let Ok(stored) = Stored::load(&cx.data, id, least_version).await else { return };
            let usage = stored.manifest.usage();
            let memory_bytes = cx.config.memory_bytes;
            let share = stored.manifest.opening_bytes(cx) as f32 / memory_bytes as f32;
            _ = this.with_roster(|roster, _| roster.sleepers.hear_opening_share(id, share));
            if this.with_roster(|roster, _| roster.sleepers.hear_usage(id, &usage, memory_bytes))
                == Ok(true)
            {
                this.news.notify_one();
            }
        });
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

    pub fn request_policy(&self, request: treering_map::policy::PolicyRequest) -> Result<()> {
        self.with_roster(|roster, _| roster.requests.policy.push(request))
    }

    pub fn note_damage(&self, epoch: u32) -> Result<()> {
        self.with_roster(|roster, _| {
            roster.requests.damaged_epoch = roster.requests.damaged_epoch.max(Some(epoch));
        })
    }

    /// The time is read once, so that a pause within `action` cannot make anyone look silent.
    fn with_planner<R>(&self, action: impl FnOnce(&mut Planner, Duration) -> R) -> Result<R> {
        let mut office = self.office.lock();
        let planner = office.as_mut().ok_or_else(not_in_office)?;
        let now = self.cx.now();
        planner.roster.note_running(now);
        Ok(action(planner, now))
    }

    fn with_roster<R>(&self, action: impl FnOnce(&mut Roster, Duration) -> R) -> Result<R> {
        self.with_planner(|planner, now| action(&mut planner.roster, now))
    }
}

fn not_in_office() -> Error {
    Error::Unavailable("this node is not the coordinator".into())
}
