//! Turns heartbeats and probes into readings that can be compared.

use std::{collections::BTreeMap, time::Duration};

use treering_map::{
    Map, MemberId,
    health::Probe,
    heartbeat::Heartbeat,
    message::Progress,
    timers::{FRESH_FOR, HEARTBEAT_EVERY, PING_TIMEOUT},
};

use super::{Check, Health, Reading, doubtful_from};
use crate::{Peer, Roster, leases::can_be_replaced};

/// One stop, however long, is the business of standbys and leases. A second one makes an outlier.
const LONGEST_STOP: Duration = Duration::from_secs(1);
/// Probes cost money, so a member's links are probed only once a request of its own has taken this long,
/// and only this often unless the last probe was late.
const WORTH_A_PROBE: Duration = Duration::from_millis(600);
const PROBE_EVERY: Duration = Duration::from_millis(1500);
/// The members with which the suspects of one round of probes are compared.
const CONTROLS: usize = 3;

const LATENCY: Check = Check::Probe(Probe::Latency);

impl Roster {
    /// Compares the members by their last heartbeats, once in a heartbeat's time. Returns those that it
    /// has just cordoned.
    pub fn judge(&mut self, map: &Map, coordinator: MemberId, now: Duration) -> Vec<MemberId> {
        if now < self.health.judged_at + HEARTBEAT_EVERY {
            return Vec::new();
        }
        let stops = Vec::from_iter(self.peers.values_mut().map(stop));
        // What a silent member last said is stale, and its lease deals with it.
        let heard = self.peers.values().filter(|peer| now < peer.heard_at + HEARTBEAT_EVERY * 2);
        let heard = Vec::from_iter(heard.map(|peer| &peer.last));
        let steal = |beat: &&Heartbeat| of_round(beat.from, HEARTBEAT_EVERY.mul_f32(beat.stolen));
        let steals = Vec::from_iter(heard.iter().map(steal));
        let map_ages = Vec::from_iter(heard.iter().map(|beat| of_round(beat.from, beat.map_age)));

        let health = &mut self.health;
        health.judged_at = now;
        let are_most_slow =
            heard.iter().filter(|beat| has_store_trouble(beat)).count() * 2 > heard.len();
        for beat in &heard {
            health.note(beat.from, LATENCY, beat.delays.put, now);
            // Such trouble comes and goes by chance, so a member that has it is no control for a while.
            if are_most_slow || beat.delays.is_throttled {
                for probe in [Probe::Latency, Probe::Write] {
                    health.note(beat.from, Check::Probe(probe), probe.timeout(), now);
                }
            }
        }
        // Nor is one that has lately stopped, though no probe may have met that.
        for stop in &stops {
            let stopped = stop.span.mul_f64(stop.delay.div_duration_f64(HEARTBEAT_EVERY));
            for probe in [Probe::Latency, Probe::Write, Probe::Listing] {
                health.note(stop.member, Check::Probe(probe), stopped, now);
            }
        }
        health.compare(Check::Running, &stops, now);
        health.compare(Check::Steal, &steals, now);
        health.compare(Check::Pings, &pings(map, &heard, coordinator), now);
        health.compare(Check::Polls, &map_ages, now);
        for (&id, peer) in &mut self.peers {
            // Lone hiccups are common, and make no member unfit to take over.
            if health.record(id, Check::Running).late_for > HEARTBEAT_EVERY || health.is_outlier(id)
            {
                peer.steady_since = now;
            }
        }
        let is_known = |id: &MemberId| self.peers.contains_key(id) || map.members.contains_key(id);
        health.records.retain(|(id, _), _| is_known(id));
        health.outliers.retain(|id, _| is_known(id));
        // By its own word, since a slow coordinator's map is late with a swap.
        health.end_spells(|id| {
            let mut reports = self.peers.get(&id).into_iter().flat_map(|peer| &peer.last.leases);
            reports.any(|report| report.progress == Progress::Serving)
        });
        let outliers = self.health.outliers.keys().copied();
        let needed = Vec::from_iter(outliers.filter(|&id| !can_be_replaced(map, self, id)));
        self.health.sentence(map, &needed, now)
    }

    /// The members that are due this probe, and others to compare them with.
    pub fn due_for(&mut self, probe: Probe, map: &Map, now: Duration) -> Vec<(MemberId, String)> {
        let health = &self.health;
        let check = Check::Probe(probe);
        let usual_put = health.usual_put(now);
        let is_undecided =
            |id| !health.record(id, check).late_for.is_zero() && !health.is_outlier(id);
        let is_due = |beat: &&Heartbeat| {
            is_undecided(beat.from)
                || health.is_suspect(beat, probe, usual_put)
                    && now >= health.record(beat.from, check).read_at + PROBE_EVERY
        };
        let suspects = self.peers.values().map(|peer| &peer.last).filter(is_due);
        let mut due = Vec::from_iter(suspects.map(|beat| beat.from));
        if due.is_empty() {
            return Vec::new();
        }
        let others = self.available(map, now).map(|(id, ..)| id).filter(|id| !due.contains(id));
        let longest = |id| health.record(id, check).longest(now);
        let mut others = Vec::from_iter(others.filter(|&id| longest(id) * 2 < probe.timeout()));
        if others.is_empty() {
            return Vec::new();
        }
        // A control that has passed is kept, or some fresh one would always be lucky.
        others.sort_by_key(|&id| longest(id).is_zero());
        let suspects = due.len();
        // Large PUTs often raise a suspicion of latency, which the member's own probe then clears.
        if probe != Probe::Latency
            || due.iter().any(|&id| is_undecided(id) || health.is_outlier(id))
        {
            due.extend(others.into_iter().take(CONTROLS));
        }
        for (position, &id) in due.iter().enumerate() {
            self.health.records.entry((id, check)).or_default().is_control = position >= suspects;
        }
        let addressed = |id: &MemberId| (*id, self.peers[id].last.member.address.clone());
        due.iter().map(addressed).collect()
    }

    /// Takes in one round of probes.
    pub fn hear_probes(&mut self, probe: Probe, delays: &[(MemberId, Duration)], now: Duration) {
        let check = Check::Probe(probe);
        // A control's own trouble may have shown while it was being probed.
        let usual_put = self.health.usual_put(now);
        for peer in delays.iter().filter_map(|(id, _)| self.peers.get(id)) {
            let is_suspect = self.health.is_suspect(&peer.last, probe, usual_put);
            let record = self.health.records.entry((peer.last.from, check));
            record.and_modify(|record| record.is_control &= !is_suspect);
        }
        // One round is never proof.
        let span = |delay: Duration| delay.min(check.rule().tolerated * 3 / 4);
        let reading = |&(member, delay)| Reading { member, delay, span: span(delay) };
        self.health.compare(check, &Vec::from_iter(delays.iter().map(reading)), now);
    }
}

impl Health {
    fn usual_put(&self, now: Duration) -> Duration {
        doubtful_from(LATENCY.rule().harmless.max(self.usual(LATENCY, &[], now)))
    }

    /// Whether a member's own requests, or an earlier verdict, call for a probe.
    fn is_suspect(&self, beat: &Heartbeat, probe: Probe, usual_put: Duration) -> bool {
        let failed = self.outliers.get(&beat.from).map(|outlier| outlier.check);
        // The map does not tell a new coordinator which probe it failed.
        let lacks_store =
            matches!(failed, Some(Check::Probe(Probe::Write | Probe::Listing) | Check::Polls));
        match probe {
            Probe::Latency => {
                failed == Some(LATENCY)
                    || lacks_store
                    || !self.record(beat.from, LATENCY).late_for.is_zero()
                    || beat.delays.put > usual_put && !beat.delays.is_throttled
            }
            Probe::Write => {
                lacks_store
                    || has_store_trouble(beat)
                    || self.record(beat.from, LATENCY).has_failed && failed.is_some()
            }
            // What is open needs no listings.
            Probe::Listing => {
                lacks_store
                    || beat.delays.listing > WORTH_A_PROBE
                        && beat.leases.iter().any(|report| report.is_loading)
            }
        }
    }
}

fn of_round(member: MemberId, delay: Duration) -> Reading {
    Reading { member, delay, span: HEARTBEAT_EVERY }
}

/// For how much of a heartbeat's time a member has been stopped since it was last judged.
fn stop(peer: &mut Peer) -> Reading {
    let beat = &peer.last;
    let elapsed = beat.sent_at.saturating_sub(peer.judged.sent_at);
    if elapsed < HEARTBEAT_EVERY * 3 / 4 {
        return Reading { member: beat.from, delay: Duration::ZERO, span: Duration::ZERO };
    }
    let stopped = beat.delays.stopped.saturating_sub(peer.judged.stopped);
    peer.judged = beat.into();
    let delay = HEARTBEAT_EVERY.mul_f64(stopped.div_duration_f64(elapsed).min(1.0));
    // A long stop can be reported a heartbeat after its end.
    Reading { member: beat.from, delay, span: elapsed.max(stopped).min(LONGEST_STOP) }
}

fn has_store_trouble(beat: &Heartbeat) -> bool {
    beat.delays.put > WORTH_A_PROBE || beat.map_age > FRESH_FOR
}

/// A member passes if any other reaches it. Heartbeats show that of the coordinator, which instead
/// fails if it reaches none of those that others do, and they could do its work.
fn pings(map: &Map, heard: &[&Heartbeat], coordinator: MemberId) -> Vec<Reading> {
    let mut reached = BTreeMap::new();
    for &(id, is_answered) in heard.iter().flat_map(|last| &last.delays.pings) {
        *reached.entry(id).or_default() |= is_answered;
    }
    let is_mute = |last: &Heartbeat| {
        let others = map.members.iter().filter(|(id, other)| **id != coordinator && !other.leaving);
        last.delays.pings.iter().all(|&(_, is_answered)| !is_answered)
            && last.delays.pings.iter().any(|(id, _)| reached[id])
            && last.member.roles.are_among(others.map(|(_, other)| other.roles))
    };
    let reading = |last: &&Heartbeat| {
        let passes =
            if last.from == coordinator { !is_mute(last) } else { *reached.get(&last.from)? };
        let delay = if passes { Duration::ZERO } else { PING_TIMEOUT };
        Some(of_round(last.from, delay))
    };
    heard.iter().filter_map(reading).collect()
}
