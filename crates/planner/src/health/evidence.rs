//! Turns heartbeats and probes into readings that can be compared.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use treering_map::{
    Lease, Map, MemberId,
    health::{Probe, WriteDelay},
    heartbeat::Heartbeat,
    message::Progress,
    timers::{FRESH_FOR, HEARTBEAT_EVERY, PING_TIMEOUT},
};

use super::{
    Reading, Work, median,
    strain::{Strain, is_crowded_out},
};
use crate::{Peer, Roster, leases::can_be_replaced};

/// One stop, however long, is the business of standbys and leases. A second one makes an outlier.
const LONGEST_STALL: Duration = Duration::from_secs(1);
/// Writes that waited for an opening or a handoff are reported for up to this long after it.
const SETTLES_IN: Duration = Duration::from_secs(2);
/// Databases that made one writer late may do so to any, until one has been on time for this long.
const TAKEN_FOR: Duration = Duration::from_secs(15);
/// A writer's two replies to a gateway are in a row if they are reported within this time.
const IN_A_ROW: Duration = Duration::from_millis(750);
/// Probes cost money, so members are probed only once a request of theirs has taken this long.
const WORTH_A_PROBE: Duration = Duration::from_millis(600);
/// The members with which the suspects of one round of probes are compared.
const CONTROLS: usize = 3;

impl Roster {
    /// Compares the members by their last heartbeats, once in a heartbeat's time. `own` is the
    /// coordinator. Returns those that it has just cordoned.
    pub fn judge(&mut self, map: &Map, coordinator: MemberId, now: Duration) -> Vec<MemberId> {
        if now < self.health.judged_at + HEARTBEAT_EVERY {
            return Vec::new();
        }
        let excused = self.excused(map, now);
        // What a silent member last said is stale, and its lease deals with it.
        let heard = self.peers.values().filter(|peer| now < peer.heard_at + HEARTBEAT_EVERY * 2);
        let owners =
            BTreeSet::from_iter(map.awake().filter_map(|database| database.holding.owner()));
        let shares = heard.clone().filter(|peer| owners.contains(&peer.last.from));
        let mut shares = Vec::from_iter(shares.map(|peer| peer.last.busy));
        shares.sort_unstable_by(f32::total_cmp);
        let middle = shares.get(shares.len() / 2).copied().unwrap_or_default();
        self.health.waiting_at.retain(|_, at| now < *at + SETTLES_IN);
        let strain = |peer: &Peer| (peer.last.from, self.health.strain(&peer.last, middle, now));
        let mut strains = BTreeMap::from_iter(heard.clone().map(strain));
        self.health.crowded_out = self.crowded_out(map);
        strains.extend(self.health.crowded_out.iter().map(|&id| (id, Strain::Starved)));
        let writes = writes(owners, &Vec::from_iter(heard.clone()), &strains, &excused);
        let heard = Vec::from_iter(heard.map(|peer| &peer.last));
        let pings = pings(map, &heard, coordinator);
        let steals = Vec::from_iter(heard.iter().map(|last| {
            Reading::new(
                last.from,
                Duration::from_millis((last.stolen * 1000.0) as u64),
                HEARTBEAT_EVERY,
            )
        }));
        let map_age = |last: &&Heartbeat| Reading::new(last.from, last.map_age, HEARTBEAT_EVERY);
        let map_ages = Vec::from_iter(heard.iter().map(map_age));
        // Such trouble comes and goes by chance, so a member that has it is no control for a while.
        let are_most_slow =
            heard.iter().filter(|last| has_store_trouble(last)).count() * 2 > heard.len();
        for last in heard.iter().filter(|last| are_most_slow || last.delays.is_throttled) {
            for work in [Work::Writes, Work::Probe(Probe::Write)] {
                self.health
                    .records
                    .entry((last.from, work))
                    .or_default()
                    .note(Probe::Write.timeout(), now);
            }
            self.health.unsettled_at.insert(last.from, now);
        }
        let stalls = Vec::from_iter(self.peers.iter_mut().map(|(&member, peer)| {
            let judged = std::mem::take(&mut peer.last.delays.writes).slowest;
            peer.judged_writes.retain(|_, (_, at)| now < *at + IN_A_ROW);
            peer.judged_writes.extend(
                judged.into_iter().map(|write_delay| (write_delay.writer, (write_delay, now))),
            );
            let delay = std::mem::take(&mut peer.unjudged_stall);
            Reading::new(member, delay, delay.clamp(HEARTBEAT_EVERY, LONGEST_STALL))
        }));

        let Self { health, peers, .. } = self;
        health.judged_at = now;
        let late = writes.iter().filter(|reading| reading.whole > Work::Writes.rule().harmless);
        let late = BTreeSet::from_iter(late.map(|reading| Some(reading.member)));
        for (&id, (_, at)) in &mut health.taken {
            if map.holding(id).is_some_and(|holding| late.contains(&holding.owner())) {
                *at = now;
            }
        }
        health.compare(Work::Writes, &writes, now);
        health.compare(Work::Steal, &steals, now);
        health.compare(Work::Pings, &pings, now);
        health.compare(Work::Polls, &map_ages, now);
        health.compare(Work::Running, &stalls, now);
        for (&id, peer) in peers.iter_mut() {
            if !health.record(id, Work::Running).late_for.is_zero() || health.is_outlier(id) {
                peer.steady_since = now;
            }
        }
        let is_known = |id: &MemberId| peers.contains_key(id) || map.members.contains_key(id);
        health.records.retain(|(id, _), _| is_known(id));
        health.outliers.retain(|id, _| is_known(id));
        health.usual_shares.retain(|id, _| is_known(id));
        let outliers = self.health.outliers.keys().copied();
        let needed = Vec::from_iter(outliers.filter(|&id| !can_be_replaced(map, self, id)));
        self.health.sentence(map, &needed, now)
    }

    /// The owners that lose much of their CPU to their hypervisors, while their standbys do not.
    fn crowded_out(&self, map: &Map) -> BTreeSet<MemberId> {
        let last = |lease: Option<Lease>| Some(&self.peers.get(&lease?.member)?.last);
        let pairs = map.awake().filter_map(|database| {
            last(database.holding.lease()).zip(last(database.holding.standby()))
        });
        pairs
            .filter(|(owner, standby)| is_crowded_out(owner, standby))
            .map(|pair| pair.0.from)
            .collect()
    }

    /// The members whose late writes say nothing against them. Probes still do.
    fn excused(&mut self, map: &Map, now: Duration) -> BTreeSet<MemberId> {
        let unlucky = self.peers.iter().filter(|(_, peer)| peer.last.delays.has_retried);
        let mut excused = BTreeSet::from_iter(unlucky.map(|(&id, _)| id));
        self.health.taken.retain(|_, (_, at)| now < *at + TAKEN_FOR);
        for database in map.awake() {
            let id = database.id;
            let holding = database.holding;
            let Some(lease) = holding.lease() else { continue };
            let progress = |lease| self.report(id, lease).map(|report| report.progress);
            let is_settled = progress(lease) == Some(Progress::Serving)
                && match holding.standby().and_then(progress) {
                    None | Some(Progress::Opening) => true,
                    Some(Progress::Following) => !holding.is_moving(),
                    Some(_) => false,
                };
            if !is_settled {
                self.health.unsettled_at.extend(holding.leases().map(|lease| (lease.member, now)));
            }
            if self.health.taken.get(&id).is_some_and(|&(from, _)| from != lease.member) {
                excused.insert(lease.member);
            }
        }
        self.health.unsettled_at.retain(|_, at| now < *at + SETTLES_IN);
        excused.extend(self.health.unsettled_at.keys());
        excused
    }

    /// Whether a verdict on late writes may be waiting for a probe.
    pub fn is_probe_urgent(&self, now: Duration) -> bool {
        self.peers.keys().any(|&id| self.health.awaits_probe(id, now))
    }

    /// The members that are due this probe, and others to compare them with.
    pub fn due_for(&self, probe: Probe, map: &Map, now: Duration) -> Vec<(MemberId, String)> {
        let health = &self.health;
        let work = Work::Probe(probe);
        let is_suspect = |last: &&Heartbeat| {
            let outlier = health.outliers.get(&last.from).map(|outlier| outlier.work);
            // The map does not tell a new coordinator which of the two it failed.
            let has_failed_one = matches!(outlier, Some(Work::Probe(_) | Work::Polls));
            has_failed_one
                || !health.record(last.from, work).late_for.is_zero()
                || match probe {
                    Probe::Write => {
                        has_store_trouble(last)
                            || health.awaits_probe(last.from, now)
                            || outlier == Some(Work::Writes)
                    }
                    // What is open needs no listings.
                    Probe::Listing => {
                        last.delays.listing > WORTH_A_PROBE
                            && last.leases.iter().any(|report| report.is_loading)
                    }
                }
        };
        let suspects = self.peers.values().map(|peer| &peer.last).filter(is_suspect);
        let mut due = Vec::from_iter(suspects.map(|last| last.from));
        if due.is_empty() {
            return Vec::new();
        }
        let others = self.available(map, now).map(|(id, ..)| id).filter(|id| !due.contains(id));
        let longest = |id| health.record(id, work).longest(now);
        let mut others = Vec::from_iter(others.filter(|&id| longest(id) * 2 < probe.timeout()));
        if others.is_empty() {
            return Vec::new();
        }
        // A control that has passed is kept, or some fresh one would always be lucky.
        others.sort_by_key(|&id| longest(id).is_zero());
        due.extend(others.into_iter().take(CONTROLS));
        let addressed = |id: &MemberId| (*id, self.peers[id].last.member.address.clone());
        due.iter().map(addressed).collect()
    }

    /// Takes in one round of probes. Returns whether another should follow at once.
    pub fn hear_probes(
        &mut self,
        probe: Probe,
        delays: &[(MemberId, Duration)],
        now: Duration,
    ) -> bool {
        let health = &mut self.health;
        let work = Work::Probe(probe);
        let reading = |&(member, delay)| Reading::new(member, delay, delay);
        health.compare(work, &Vec::from_iter(delays.iter().map(reading)), now);
        let is_undecided =
            |id| !health.record(id, work).late_for.is_zero() && !health.is_outlier(id);
        delays.iter().any(|&(id, _)| is_undecided(id))
    }
}

pub(super) fn has_store_trouble(last: &Heartbeat) -> bool {
    last.delays.put > WORTH_A_PROBE || last.map_age > FRESH_FOR
}

/// Each owner's delay, as the median gateway saw it. So one bad link or gateway blames no writer.
fn writes(
    owners: BTreeSet<MemberId>,
    heard: &[&Peer],
    strains: &BTreeMap<MemberId, Strain>,
    excused: &BTreeSet<MemberId>,
) -> Vec<Reading> {
    let counted = |write_delay: &WriteDelay| {
        strains.get(&write_delay.writer).copied().unwrap_or_default().blame(write_delay)
    };
    let mut others = Vec::from_iter(heard.iter().filter_map(|peer| peer.last.delays.writes.others));
    let usual = median(&mut others);
    // The delays that name each writer, and how many gateways count it among their others.
    let mut named: BTreeMap<_, (Vec<_>, usize)> = BTreeMap::new();
    for Peer { last, judged_writes, .. } in heard {
        for write_delay in &last.delays.writes.slowest {
            let (delays, unnamed) =
                named.entry(write_delay.writer).or_insert((Vec::new(), others.len()));
            let before = judged_writes.get(&write_delay.writer).map(|(before, _)| counted(before));
            delays.push([
                counted(write_delay),
                write_delay.whole,
                counted(write_delay).min(before.unwrap_or_default()),
            ]);
            *unnamed -= usize::from(last.delays.writes.others.is_some());
        }
    }
    let reading = |member| {
        let (mut delays, unnamed) = named.remove(&member).unwrap_or((Vec::new(), 1));
        delays.extend(std::iter::repeat_n(usual.map(|figures| [figures; 3]), unnamed).flatten());
        let of = |at: usize| median(&mut Vec::from_iter(delays.iter().map(|figures| figures[at])));
        let delay = of(0)?;
        let whole = of(1)?;
        let twice = of(2)?;
        let is_excused = excused.contains(&member);
        let needs_probe = strains.get(&member) != Some(&Strain::Starved);
        Some(Reading {
            member,
            delay,
            whole,
            twice,
            span: HEARTBEAT_EVERY,
            is_excused,
            needs_probe,
        })
    };
    owners.into_iter().filter_map(reading).collect()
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
        Some(Reading::new(last.from, delay, HEARTBEAT_EVERY))
    };
    heard.iter().filter_map(reading).collect()
}
