//! The coordinator's decisions: a function from a map and the members' reports to the next map.
//!
//! This crate does no I/O, and has no clock and no randomness. The same calls always give the same
//! maps. Reports go into the [`Roster`], and [`Planner::next`] says what to do about them.

mod claims;
mod cuts;
mod health;
mod keepers;
mod leases;
mod placement;
mod roster;
mod scaling;
mod settings;
mod time;
mod wakes;

use std::time::Duration;

use placement::Placer;
pub use roster::{Peer, Roster};
use scaling::Scaler;
use settings::LastChanges;
pub use time::{TRUSTED_DRIFT, USUAL_LEAD};
use treering_core::Timestamp;
use treering_map::{
    Lease, MAX_RANGES, Map,
    message::Sample,
    timers::{HEARTBEAT_EVERY, MAP_WRITE_EVERY, MAP_WRITE_GAP},
};

const SAMPLES_PER_RANGE: u32 = 800;
const LEAST_SAMPLES_PER_GATEWAY: u32 = 512;
/// The most that a write is put off, so that a late member's failover need not wait for the gap.
const LONGEST_HOLD: Duration = Duration::from_millis(1300);

/// What the planner is told of the world at each call, apart from the members' reports.
#[derive(Clone, Copy, Debug, Default)]
pub struct Facts<'a> {
    /// The coordinator's monotonic clock.
    pub now: Duration,
    /// A time that the store's clock has reached.
    pub store_time: Timestamp,
    /// The last map of which a backup has been stored in this term.
    pub backed_up: Option<&'a Map>,
    /// The base is a backup that has been copied over a lost map.
    pub is_restored: bool,
}

/// What the coordinator should do before it asks again.
#[derive(Debug, PartialEq)]
pub enum Step {
    /// Store this in place of the base, and then call [`Planner::note_stored`].
    Store(Box<Map>),
    /// An epoch is due. Ask these gateways for so many keys each, for [`Planner::hear_samples`].
    Sample { gateways: Vec<String>, limit: u32 },
    /// Wait this long, whatever is reported meanwhile.
    Wait(Duration),
    /// Wait until something urgent is reported, or for a heartbeat's time.
    Idle,
}

/// What a coordinator remembers during one term.
pub struct Planner {
    pub term: Lease,
    pub roster: Roster,
    placer: Placer,
    scaler: Scaler,
    last_changes: LastChanges,
    samples: Option<Vec<Sample>>,
    /// When the base's time was decided, and when its write ended, if that was in this term.
    decided_at: Duration,
    stored_at: Option<Duration>,
    /// Since when the next write has waited for late members.
    held_since: Option<Duration>,
}

impl Planner {
    /// Begins the term that the first map after `base` grants. `usual_load` is the bytes a second that
    /// one writer usually takes.
    pub fn new(
        term: Lease,
        base: &Map,
        mut roster: Roster,
        usual_load: u64,
        now: Duration,
    ) -> Self {
        roster.resume(now);
        let (scaler, samples, stored_at, held_since) = Default::default();
        let last_changes = LastChanges::of(base);
        Self {
            term,
            roster,
            placer: Placer::new(base, usual_load),
            scaler,
            last_changes,
            samples,
            decided_at: now,
            stored_at,
            held_since,
        }
    }

    /// Decides what follows `base`, which is the last map that was stored.
    pub fn next(&mut self, base: &Map, facts: Facts<'_>) -> Step {
        let now = facts.now;
        if let Some(pause) = self.pause(base, now) {
            return Step::Wait(pause);
        }
        let mut map =
            Map { generation: base.generation + 1, coordinator: Some(self.term), ..base.clone() };
        if facts.is_restored {
            time::lift_horizon(&mut map, facts.store_time);
        }
        self.roster.update_members(&mut map, self.term.member, now);
        // A new cluster waits for the nodes that start together, so that the first does not found it alone.
        let is_gathered = self.roster.is_gathered(&map, now);
        let mut is_commanded = false;
        if map.is_founded() || is_gathered {
            settings::follow_flags(&mut map, &self.roster);
            if let Some(sample) = self.scale(&mut map, base, now) {
                return sample;
            }
            let delete_before;
            (is_commanded, delete_before) = self.obey_commands(&mut map, base);
            self.advance_time(&mut map, facts, delete_before);
            if let Some(backed_up) = facts.backed_up {
                map.policy.note_backup(backed_up.policy.id);
            }
            map.advance_policy(self.roster.requests.policy.clone());
            self.deal(&mut map, base, is_gathered, facts);
            self.roster.requests.archive.iter().for_each(|offer| map.archive(offer));
        }
        leases::prune_replicas(&mut map);
        claims::list_ended_leases(&mut map, base, &self.roster);
        if differs_for_readers(base, &map) {
            map.changed = map.generation;
        }
        let queriers = |map| Map::queriers(map).map(|(id, member)| (id, member.leaving));
        if queriers(base).ne(queriers(&map)) {
            map.queriers_changed = map.generation;
        }
        if self.roster.should_resign(&map, self.term.member, now) {
            map.coordinator = None;
        }

        let is_due = self.stored_at.is_none_or(|at| now >= at + MAP_WRITE_EVERY);
        let has_news = concerns_members(base, &map)
            || (base.horizon, base.young_until) != (map.horizon, map.young_until);
        if !(is_due || is_commanded || has_news) {
            return Step::Idle;
        }
        self.roster.requests.policy.clear();
        self.roster.requests.archive.clear();
        self.decided_at = now;
        self.held_since = None;
        Step::Store(map.into())
    }

    pub fn hear_samples(&mut self, samples: Vec<Sample>) {
        self.samples = Some(samples);
    }

    /// Takes in that `new` has replaced `old` in the bucket. The first such map is the election.
    pub fn note_stored(&mut self, old: &Map, new: &Map, now: Duration) {
        self.last_changes.note(old, new);
        if self.stored_at.replace(now).is_none() {
            self.roster.begin_term(now);
        }
    }

    /// How long to wait for the store's limit on writes, or for late members to be heard or lost.
    fn pause(&mut self, base: &Map, now: Duration) -> Option<Duration> {
        let gap = (self.stored_at? + MAP_WRITE_GAP).saturating_sub(now);
        if !gap.is_zero() {
            return Some(gap);
        }
        let (hold, is_failover) = self.roster.hold(base, now);
        if hold.is_zero() {
            self.held_since = None;
            return None;
        }
        let holds = is_failover || now < *self.held_since.get_or_insert(now) + LONGEST_HOLD;
        holds.then_some(hold.min(HEARTBEAT_EVERY / 5))
    }

    /// Opens an epoch if one is due, or else returns the request for the keys to cut it by.
    fn scale(&mut self, map: &mut Map, base: &Map, now: Duration) -> Option<Step> {
        self.roster
            .requests
            .scale
            .take_if(|request| self.last_changes.have_overtaken_scale(request, base));
        match (self.scaler.due(map, &self.roster, &self.placer.loads, now), self.samples.take()) {
            (Some(due), None) => {
                let gateways = map.members.values().filter(|member| member.roles.gateway);
                let gateways = Vec::from_iter(gateways.map(|member| member.address.clone()));
                let limit = SAMPLES_PER_RANGE * due.ranges.start() / gateways.len().max(1) as u32;
                return Some(Step::Sample {
                    gateways,
                    limit: limit.max(LEAST_SAMPLES_PER_GATEWAY),
                });
            }
            (Some(due), Some(mut samples)) => {
                self.placer.loads.add_queries(map, &mut samples);
                let last = map.epochs.last().map_or(&[][..], |epoch| &epoch.firsts);
                let firsts = cuts::boundaries(last, samples, due.ranges);
                if due.is_for_splits && firsts.iter().all(|first| last.binary_search(first).is_ok())
                {
                    self.scaler.note_futile();
                } else {
                    scaling::open_epoch(map, firsts);
                }
            }
            (None, _) => {}
        }
        // The scaler looks at it only once the cluster has its first epoch.
        self.roster.requests.scale.take_if(|_| map.is_founded());
        None
    }

    /// Returns whether there were any, and the time before which an operator wants records gone.
    fn obey_commands(&mut self, map: &mut Map, base: &Map) -> (bool, Option<Timestamp>) {
        let mut commands = std::mem::take(&mut self.roster.requests.settings);
        commands.retain(|change| !self.last_changes.have_overtaken(change, base));
        (
            !commands.is_empty(),
            commands.iter().filter_map(|command| settings::obey(map, command)).max(),
        )
    }

    fn advance_time(&mut self, map: &mut Map, facts: Facts<'_>, delete_before: Option<Timestamp>) {
        let Facts { now, store_time, backed_up, .. } = facts;
        let roster = &mut self.roster;
        let clocks = time::Clocks {
            elapsed: now - self.decided_at,
            store: store_time,
            members: roster.member_times(map, now),
            senders_lead: roster.senders_lead(map.time.max(store_time), now),
            delete_before,
            sealed_below: roster.sealed_below,
        };
        roster.unbacked_from = time::unbacked_from(map, backed_up);
        time::advance(map, clocks, backed_up);
    }

    /// Brings the leases up to date with the members, and with a floor that has jumped.
    fn deal(&mut self, map: &mut Map, base: &Map, is_gathered: bool, facts: Facts<'_>) {
        let Facts { now, backed_up, .. } = facts;
        let roster = &mut self.roster;
        let is_cut = time::is_cut(base, map);
        if is_cut {
            roster.requests.cut.extend(leases::straddling(map, map.floor));
        }
        self.placer.loads.update(map, roster, now);
        self.placer.failures.update(map, roster, now);
        leases::update(map, roster, now);
        let listed = map.listed_epochs().map(|index| &map.epochs[index]);
        let leaving = listed.filter(|epoch| epoch.may_return_to_archive(backed_up));
        roster.leaving_archive = leaving.map(|epoch| epoch.id).collect();
        if is_gathered {
            self.placer.place(map, roster, now);
        }
        leases::accept_offers(map, roster);
        if is_cut || map.floor < base.floor {
            leases::renew_tokens(map, map.floor.max(base.floor));
            map.changed = map.generation;
        }
        keepers::update(map, roster);
        roster.requests.wake.clear();
        roster.requests.cut.clear();
        let served: f32 = roster.demands(map).iter().sum();
        let demand = served + self.placer.failures.unserved_demand(map, roster, served);
        map.wanted_writers = (demand.ceil() as u32).clamp(1, MAX_RANGES);
    }
}

/// Whether a read that ran on `old` must run again on `new`.
fn differs_for_readers(old: &Map, new: &Map) -> bool {
    old.epochs.len() != new.epochs.len()
        || !old.epochs.iter().zip(&new.epochs).all(|(old, new)| new.is_held_like(old))
        || (old.settings(), old.scaling) != (new.settings(), new.scaling)
        || old.policy.id != new.policy.id
}

/// Whether more than times has changed, so that members should not wait for their next poll.
pub fn concerns_members(old: &Map, new: &Map) -> bool {
    let offices = |map: &Map| (map.coordinator, map.deputy, map.changed);
    offices(old) != offices(new)
        || old.policy.unbacked_from != new.policy.unbacked_from
        || (&old.members, &old.unheard, &old.replicas)
            != (&new.members, &new.unheard, &new.replicas)
}
