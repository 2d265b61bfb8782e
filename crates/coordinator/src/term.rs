//! One spell in office: when the map is written, and what goes into each version.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::timeout;
use treering_bucket::Swap;
use treering_context::{Lane, spare, view::Seen};
use treering_core::{Result, Timestamp};
use treering_database::{add_missing_spares, keep_collecting_logs};
use treering_map::{
    Lease, MAX_RANGES, Map, layout,
    message::{Hint, Request, Sample},
    timers::{CALL_TIMEOUT, HEARTBEAT_EVERY, MAP_WRITE_EVERY, MAP_WRITE_GAP},
};

use super::{
    Coordinator, claims, janitor, leases,
    scaling::{self, Scaler},
    settings::{self, LastChanges},
    spare::Spared,
    time,
};

/// What gathering samples may take, since a failover may be waiting for the same write.
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(600);
const SAMPLES_PER_RANGE: u32 = 800;
/// The most that a write is put off, so that a late member's failover need not wait for the gap.
const LONGEST_HOLD: Duration = Duration::from_millis(1300);
/// Up to this many bytes of copies of a new map go out with the hints. Other members read it.
const ENCLOSED_BYTES: usize = 4 << 20;
/// From an election, so that the takeovers are over.
const CHORES_AFTER: Duration = Duration::from_secs(20);

struct Term {
    lease: Lease,
    /// The version that the next one replaces.
    base: Seen,
    scaler: Scaler,
    spared: Spared,
    decided: LastChanges,
    /// When the base's time was read.
    stepped_at: Duration,
    /// When the last write ended.
    written_at: Option<Duration>,
}

impl Coordinator {
    /// Writes the map until deposed or gone. Fails if this node is not fit for the office.
    pub(super) async fn serve(self: &Arc<Self>, lease: Lease, base: Seen) -> Result<()> {
        let (cx, scaler, spared) = (&self.cx, Scaler::default(), Spared::default());
        let decided = LastChanges::of(&base.map);
        // The last term may have been too short for its chores, and so may this one.
        let most = if base.map.is_founded() { CHORES_AFTER } else { Duration::MAX };
        let chores_after = cx.config.delete_after.min(most);
        let mut term =
            Term { lease, base, scaler, spared, decided, stepped_at: cx.now(), written_at: None };
        let in_office = cx.stop.child_token();
        let _ends_chores = in_office.clone().drop_guard();
        if !self.write_next(&mut term).await? {
            return Ok(());
        }
        tracing::info!("elected coordinator");
        cx.count(|counters| counters.elections_won += 1);
        self.with_roster(|roster, now| roster.begin_term(now))?;
        cx.spawn_until(&in_office, Lane::Control, self.clone().keep_warning_heirs());
        cx.spawn_until(&in_office, Lane::Control, self.clone().keep_shunning());
        cx.spawn_until(&in_office, Lane::Control, self.clone().keep_listening(lease));
        cx.spawn_until(
            &in_office,
            Lane::Compaction,
            janitor::keep_tidying(self.clone(), term.spared.clone(), chores_after),
        );
        cx.spawn_until(
            &in_office,
            Lane::Compaction,
            keep_collecting_logs(cx.clone(), chores_after),
        );
        cx.spawn_until(&in_office, Lane::Compaction, self.clone().keep_sealing_after_drops());
        cx.spawn_until(&in_office, Lane::Compaction, add_missing_spares(cx.clone()));
        cx.spawn_until(&in_office, Lane::Control, term.spared.clone().keep_renewing(cx.clone()));
        let writes = async {
            while self.write_next(&mut term).await? {}
            Ok(())
        };
        tokio::select! {
            biased;
            _ = cx.view.until(|map| map.coordinator != Some(lease)) => Ok(()),
            outcome = writes => outcome,
            unfit = self.keep_checking_health(&in_office) => Err(unfit),
        }
    }

    /// Waits until a version is due, and writes it. Returns whether this node is still in office.
    async fn write_next(self: &Arc<Self>, term: &mut Term) -> Result<bool> {
        let (cx, next) = (&self.cx, Arc::new(self.next_map(term).await?));
        let (sent_at, bytes, path) = (cx.now(), next.encode(), layout::map());
        let swap = loop {
            match cx.control.swap(&path, Some(&term.base.version), bytes.clone().into()).await? {
                // It was stored again as it was, and so only its tag is new.
                Swap::Lost(found)
                    if Map::decode(&found.bytes).is_ok_and(|own| own == *term.base.map) =>
                {
                    term.base.version = found.version;
                }
                swap => break swap,
            }
        };
        match swap {
            Swap::Done(version) => {
                cx.view.install(next.clone(), version.clone(), sent_at);
                let old = std::mem::replace(&mut term.base.map, next);
                term.decided.note(&old, &term.base.map);
                (term.base.version, term.written_at) = (version, Some(cx.now()));
                self.hint_members(&old, &term.base, &bytes);
                self.check_ended_claims(&old, term.base.map.clone());
                cx.count(|counters| counters.map_writes += 1);
                Ok(term.base.map.coordinator.is_some())
            }
            Swap::Lost(found) => {
                cx.view.install_object(found, sent_at, term.base.map.generation)?;
                Ok(false)
            }
        }
    }

    async fn next_map(&self, term: &mut Term) -> Result<Map> {
        let (cx, base) = (&self.cx, term.base.map.clone());
        let Some(written_at) = term.written_at else { return Ok(self.draft(term).await?.0) };
        cx.sleep_until(written_at + MAP_WRITE_GAP).await;
        let mut held_since = None;
        loop {
            let (pause, is_failover) = self.with_roster(|roster, now| roster.hold(&base, now))?;
            let now = cx.now();
            if !pause.is_zero()
                && (is_failover || now < *held_since.get_or_insert(now) + LONGEST_HOLD)
            {
                tokio::time::sleep(pause.min(HEARTBEAT_EVERY / 5)).await;
                continue;
            }
            let stepped_at = term.stepped_at;
            let (map, is_commanded) = self.draft(term).await?;
            if is_commanded || differs(&base, &map) || now >= written_at + MAP_WRITE_EVERY {
                return Ok(map);
            }
            (term.stepped_at, held_since) = (stepped_at, held_since.filter(|_| !pause.is_zero()));
            let _ = timeout(HEARTBEAT_EVERY, self.news.notified()).await;
        }
    }

    /// The next version as things stand, and whether it carries out an operator's command.
    async fn draft(&self, term: &mut Term) -> Result<(Map, bool)> {
        let (cx, base) = (&self.cx, term.base.map.clone());
        let usual_load = cx.config.writer_bytes_per_second;
        let mut map = Map::clone(&base);
        (map.generation, map.nonce) = (base.generation + 1, cx.random());
        map.coordinator = Some(term.lease);
        if spare::is_restored(&cx.control, &base).await {
            time::lift_horizon(&mut map, cx.view.store_time().start);
        }
        let (own, spared) = (self.membership.describe(), term.spared.get());
        let (ranges, is_gathered) = self.with_roster(|roster, now| {
            roster.hear_ballot(own, now);
            roster.update_members(&mut map, cx.id, now);
            let is_gathered = roster.is_gathered(&map, now);
            if !(map.is_founded() || is_gathered) {
                return (None, false);
            }
            settings::follow_flags(&mut map, roster);
            roster.requests.scale.take_if(|own| term.decided.have_overtaken_scale(own, &base));
            (term.scaler.due(&mut map, roster, usual_load, now), is_gathered)
        })?;
        if let Some(ranges) = ranges {
            let firsts = scaling::boundaries(self.gather_samples(&map, ranges).await, ranges);
            scaling::open_epoch(&mut map, firsts);
        }
        let is_commanded = self.with_roster(|roster, now| {
            if !(map.is_founded() || is_gathered) {
                return false;
            }
            let mut commands = std::mem::take(&mut roster.requests.settings);
            commands.retain(|change| !term.decided.have_overtaken(change, &base));
            let obey =
                |consent: Option<Timestamp>, change| consent.max(settings::obey(&mut map, change));
            let delete_before = commands.iter().fold(None, obey);
            let store = cx.view.store_time().start;
            let clocks = time::Clocks {
                elapsed: now - std::mem::replace(&mut term.stepped_at, now),
                store,
                members: roster.member_times(&map, now),
                senders_lead: roster.senders_lead(map.time.max(store), now),
                delete_before,
                sealed_below: roster.sealed_below,
            };
            roster.unspared_from = time::unspared_from(&map, spared.as_deref());
            time::advance(&mut map, clocks, spared.as_deref());
            let is_cut = time::is_cut(&base, &map);
            if is_cut {
                roster.requests.cut.extend(leases::straddling(&map, map.floor));
            }
            leases::deal(&mut map, roster, usual_load, is_gathered, now);
            if is_cut || map.floor < base.floor {
                let higher_floor = map.floor.max(base.floor);
                leases::renew_tokens(&mut map, higher_floor);
                map.changed = map.generation;
            }
            if is_gathered {
                map.raise_version();
            }
            roster.requests.wake.clear();
            roster.requests.cut.clear();
            map.wanted_writers =
                (roster.demands(&map).iter().sum::<f32>().ceil() as u32).clamp(1, MAX_RANGES);
            !commands.is_empty()
        })?;
        claims::list_ended_leases(&mut map, &base);
        let mut epochs = map.epochs.iter().zip(&base.epochs);
        if map.epochs.len() != base.epochs.len()
            || !epochs.all(|(new, old)| new.is_held_like(old))
            || differs_in_settings(&base, &map)
        {
            map.changed = map.generation;
        }
        if !map.members.contains_key(&cx.id) && self.membership.is_gone() {
            map.coordinator = None;
        }
        Ok((map, is_commanded))
    }

    async fn gather_samples(&self, map: &Map, ranges: u32) -> Vec<Sample> {
        let gateways: Vec<_> = map.members.values().filter(|member| member.roles.gateway).collect();
        let limit = (SAMPLES_PER_RANGE * ranges / gateways.len().max(1) as u32).max(512);
        let request = Request::Sample { limit };
        let ask = |address| self.cx.call::<Vec<Sample>>(address, &request, SAMPLE_TIMEOUT);
        let replies = join_all(gateways.iter().map(|member| ask(&member.address))).await;
        replies.into_iter().flatten().flatten().collect()
    }

    /// Spares members the wait for their next poll, if it is more than times that have changed.
    fn hint_members(&self, old: &Map, Seen { map: new, version, .. }: &Seen, bytes: &Bytes) {
        if !differs_in_roles(old, new) {
            return;
        }
        let granted = new.databases().flat_map(|database| database.holding.leases());
        let granted: Vec<_> = granted.filter(|lease| lease.token.0 == new.generation).collect();
        let departed = old.members.iter().filter(|(id, _)| !new.members.contains_key(id));
        let mut members: Vec<_> = new.members.iter().chain(departed).collect();
        members.retain(|(id, _)| **id != self.cx.id);
        members.sort_by_cached_key(|(id, _)| granted.iter().all(|lease| lease.member != **id));
        for (position, (_, member)) in members.into_iter().enumerate() {
            let (cx, address) = (self.cx.clone(), member.address.clone());
            let (e_tag, version) = (version.e_tag.clone(), version.version.clone());
            let hint = Request::Hint(Hint { generation: new.generation, e_tag, version });
            let enclosed = (position < ENCLOSED_BYTES / bytes.len()).then(|| bytes.clone());
            self.cx.spawn(Lane::Control, async move {
                let _ = timeout(CALL_TIMEOUT, cx.exchange::<()>(&address, &hint, enclosed)).await;
            });
        }
    }
}

fn differs_in_roles(old: &Map, new: &Map) -> bool {
    let offices = |map: &Map| (map.coordinator, map.deputy, map.changed);
    offices(old) != offices(new) || (&old.members, &old.unheard) != (&new.members, &new.unheard)
}

fn differs_in_settings(old: &Map, new: &Map) -> bool {
    let settings = |map: &Map| (map.settings(), map.scaling);
    settings(old) != settings(new)
}

/// Whether anything has changed that should not wait for the next routine write.
fn differs(old: &Map, new: &Map) -> bool {
    let plans = |map: &Map| (map.horizon, map.young_until);
    differs_in_roles(old, new) || plans(old) != plans(new)
}
