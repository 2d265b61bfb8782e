//! When a node tries to become the coordinator.
//!
//! A candidate first canvasses the members, like Raft's pre-vote. So one that is itself cut off
//! deposes nobody, the larger side of a split wins, and the winner knows at once who is alive.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use tokio::time::sleep;
use treering_context::view::Seen;
use treering_map::{
    Lease, Map, MemberId, Token,
    heartbeat::Ballot,
    message::Request,
    timers::{ELECT_AFTER, FRESH_FOR, HEARTBEAT_EVERY, LEASE, MAP_WRITE_GAP, SUSPECT_AFTER},
};
use treering_planner::{Planner, Roster};

use super::Coordinator;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Each place in line starts this much later, up to `LAST_PLACE`.
const STAGGER: Duration = Duration::from_millis(100);
const LAST_PLACE: u32 = 10;
/// Beyond that, twice as many places may start each time that this passes with no candidate at work.
/// A canvass calls every member, so hundreds at once would be a storm of connections.
const WAVE: Duration = Duration::from_secs(1);
/// The rank of nodes that are not on the map starts here.
const OUTSIDER: u32 = 1 << 31;
const BALLOT_TIMEOUT: Duration = Duration::from_millis(250);
/// A coordinator that can write the map drops a silent member within this of its lease's end.
const DROPPED_WITHIN: Duration = Duration::from_millis(1000);
/// Between the attempts of a node that a split has taken off the map.
const OUTSIDER_PAUSE: Duration = Duration::from_secs(2);
const DEFER_FOR: Duration = Duration::from_secs(1);
/// A coordinator that stood down leaves the office to others for this long.
const ABSTAIN_FOR: Duration = Duration::from_secs(6);

/// Why the office may be open.
#[derive(Clone, Copy, PartialEq)]
enum Cause {
    /// Nobody holds it, or its holder has stopped writing the map.
    Vacant,
    /// The holder of the term does not answer this node.
    Silent,
}

impl Coordinator {
    pub async fn keep_standing(self: Arc<Self>) {
        let mut needless_at = self.cx.now();
        while !self.membership.is_gone() {
            let seen = self.cx.view.seen();
            if seen.map.members.contains_key(&self.cx.id) {
                *self.home.lock() = Some(seen.map.clone());
            }
            let home = self.home.lock().clone();
            let rank = self.rank(&seen.map);
            let is_my_turn = self.cx.now() >= *self.defers_until.lock();
            let delay = STAGGER * (rank % OUTSIDER).min(LAST_PLACE);
            let cause = self.cause(&seen, delay).filter(|_| is_my_turn);
            let waves = (rank % OUTSIDER * 2 / LAST_PLACE).max(1).ilog2();
            if cause.is_none_or(|cause| cause == Cause::Silent && home.is_none()) {
                needless_at = self.cx.now();
            } else if self.cx.now() >= needless_at + WAVE * waves {
                let pause = match self.campaign(home.as_deref(), rank).await {
                    Some((base, roster)) => self.take_office(base, roster).await,
                    None if rank >= OUTSIDER => OUTSIDER_PAUSE,
                    None => Duration::ZERO,
                };
                // A vacancy ends the pause, or a cluster's only candidate would keep it waiting.
                let has_rival = |map: &Map| map.coordinator.is_none();
                let _ = tokio::time::timeout(pause, self.cx.view.until(has_rival)).await;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Answers a candidate, and lets it go first if it is ahead in line.
    pub fn vote(&self, rank: u32) -> Ballot {
        if rank < self.rank(&self.cx.view.map()) {
            let pause = if rank >= OUTSIDER { OUTSIDER_PAUSE } else { Duration::ZERO };
            *self.defers_until.lock() = self.cx.now() + pause + DEFER_FOR;
        }
        // A coordinator that has found its own store too slow may be unable to put that on the map.
        let mut heartbeat = self.membership.describe();
        heartbeat.member.cordon =
            self.with_roster(|roster, _| roster.cordon(self.cx.id)).ok().flatten();
        Ballot { heartbeat, is_in_office: self.office.lock().is_some() }
    }

    /// The deputy is first in line, then the other members by id, and last those that are leaving.
    fn rank(&self, map: &Map) -> u32 {
        let this_member = self.cx.id;
        let Some(member) = map.members.get(&this_member) else {
            let home = self.home.lock().clone();
            let before = home.iter().flat_map(|home| home.members.range(..this_member));
            let ahead = before
                .filter(|(id, other)| other.roles.coordinator && !map.members.contains_key(id));
            let drawn = (this_member.0 % u64::from(LAST_PLACE / 3)) as u32;
            return OUTSIDER + if home.is_some() { ahead.count() as u32 } else { drawn };
        };
        if map.deputy.is_some_and(|deputy| deputy.member == this_member) {
            return 0;
        }
        let candidates = map.members.iter().filter(|(_, other)| other.roles.coordinator);
        let ahead =
            candidates.filter(|(id, other)| (other.leaving, **id) < (member.leaving, this_member));
        2 + ahead.count() as u32
    }

    fn cause(&self, seen: &Seen, delay: Duration) -> Option<Cause> {
        let cx = &self.cx;
        let map = &seen.map;
        let now = self.cx.now();
        // A coordinator at this address was this node's last process. Its deputy goes first, since
        // that has been following the cluster.
        let is_late = map.deputy.is_none() || self.membership.silence().0 >= LEASE + DROPPED_WITHIN;
        let is_predecessor = |lease: Lease| {
            is_late
                && lease.member != cx.id
                && map.address(lease.member) == Some(&cx.config.address)
        };
        let is_vacant =
            map.coordinator.is_none_or(|term| is_predecessor(term) || self.is_invited(term));
        let gap = if map.members.is_empty() { Duration::ZERO } else { MAP_WRITE_GAP };
        if seen.damage.is_some() || now >= seen.confirmed_at + FRESH_FOR {
            None
        } else if is_vacant && now >= seen.unchanged_since + gap + delay
            || seen.confirmed_at >= seen.unchanged_since + ELECT_AFTER + delay
        {
            Some(Cause::Vacant)
        } else {
            (self.membership.silence().0 >= SUSPECT_AFTER - HEARTBEAT_EVERY + delay)
                .then_some(Cause::Silent)
        }
    }

    /// Canvasses until this node should stand, or has no reason to.
    async fn campaign(&self, home: Option<&Map>, rank: u32) -> Option<(Seen, Roster)> {
        let cx = &self.cx;
        let first = self.cx.view.map();
        let members = first.members.iter().chain(home.iter().flat_map(|home| &home.members));
        let others: BTreeMap<_, _> = members
            .filter(|(id, member)| **id != cx.id && cx.links.is_direct(&member.address))
            .map(|(&id, member)| (id, member.address.as_str()))
            .collect();
        let mut roster = Roster::new(&first, cx.config.all_own_up_to, cx.now());
        loop {
            let round_began = cx.now();
            let request = Request::Canvass { rank };
            let ask = async |(&id, address): (&MemberId, &&str)| {
                let ballot = cx.call::<Ballot>(address, &request, BALLOT_TIMEOUT).await.ok();
                ballot.filter(|ballot| ballot.heartbeat.from == id)
            };
            let asks: Vec<_> = others.iter().map(ask).collect();
            let ballots: Vec<_> = join_all(asks).await.into_iter().flatten().collect();
            let is_in_office = ballots.iter().any(|ballot| {
                ballot.is_in_office
                    && first.coordinator.is_some_and(|c| c.member == ballot.heartbeat.from)
            });
            let (supporters, opponents): (Vec<_>, Vec<_>) = ballots.iter().partition(|ballot| {
                ballot.heartbeat.to == first.coordinator
                    && ballot.heartbeat.unanswered_for >= HEARTBEAT_EVERY
            });
            let supporters: Vec<_> =
                supporters.iter().map(|ballot| ballot.heartbeat.from).collect();
            let is_opposed = !opponents.is_empty();
            let own_heartbeat = self.membership.describe();
            for heartbeat in
                ballots.into_iter().map(|ballot| ballot.heartbeat).chain([own_heartbeat])
            {
                roster.hear_ballot(heartbeat, cx.now());
            }

            let seen = cx.view.seen();
            let cause = self.cause(&seen, Duration::ZERO)?;
            if seen.map.coordinator != first.coordinator
                || seen.map.members.contains_key(&cx.id) != (rank < OUTSIDER)
                || cx.now() < *self.defers_until.lock()
                || cause == Cause::Silent && is_in_office
            {
                return None;
            }
            let (silence, timeout) = self.membership.silence();
            roster.inherit_lease(timeout, cx.now());
            // It last answered up to a heartbeat before the first that it did not.
            let silent_since = cx.now().saturating_sub(silence + HEARTBEAT_EVERY);
            let incumbent = first.coordinator.map(|lease| lease.member);
            // An outsider counts the coordinator too, so that two equal sides do not take turns. So
            // does a member that it has never answered, which a cut of one direction lets back in.
            let is_estranged = rank >= OUTSIDER || !self.membership.has_been_answered();
            let rest = seen.map.members.keys().filter(|&&id| {
                id != cx.id && !supporters.contains(&id) && (Some(id) != incumbent || is_estranged)
            });
            let is_majority = 1 + supporters.len() > rest.count();
            let lost_at = silent_since + timeout;
            // The rest may have lost the bucket, or else this node would be off the map by now.
            let is_abandoned = rank < OUTSIDER
                && !is_opposed
                && seen.unchanged_since + DROPPED_WITHIN / 2 < lost_at
                && (seen.confirmed_at >= lost_at + DROPPED_WITHIN + HEARTBEAT_EVERY
                    || cause == Cause::Vacant && seen.confirmed_at >= lost_at);
            // Members that have answered no ballot were probably lost with the coordinator, and a second
            // write of the map would come a second later.
            let is_shared = is_abandoned || cause == Cause::Silent;
            for &id in others.keys() {
                if is_shared || Some(id) == incumbent && !silence.is_zero() {
                    // Where silences have lately been long, a lease lasts longer for them too.
                    roster.note_absent(id, lost_at - LEASE);
                }
            }
            if cause == Cause::Vacant || is_abandoned {
                return Some((seen, roster));
            }
            if is_majority && lost_at <= cx.now() + BALLOT_TIMEOUT + LOOK_EVERY {
                cx.sleep_until(lost_at).await;
                // It may have run on, and written the map after its last answer.
                cx.sleep_until(seen.unchanged_since + MAP_WRITE_GAP).await;
                let is_silent = self.membership.silence().0 >= silence;
                return is_silent.then_some((seen, roster));
            }
            if rank >= OUTSIDER && cx.now() >= lost_at {
                return None;
            }
            if cx.now() + BALLOT_TIMEOUT >= lost_at + DROPPED_WITHIN {
                cx.view.poll_soon();
            }
            cx.sleep_until(round_began + BALLOT_TIMEOUT).await;
        }
    }

    /// Serves one term, if the first write succeeds. Returns how long to leave the office to others.
    async fn take_office(self: &Arc<Self>, base: Seen, mut roster: Roster) -> Duration {
        let lease = Lease { member: self.cx.id, token: Token(base.map.generation + 1) };
        // Only a newcomer can follow the death of every node.
        if !base.map.members.contains_key(&self.cx.id) {
            self.check_all_claims(&base.map).await;
        } else {
            roster.is_failover =
                base.map.awake().any(|database| database.holding.owner().is_some());
        }
        let usual_load = self.cx.config.writer_bytes_per_second;
        *self.office.lock() =
            Some(Planner::new(lease, &base.map, roster, usual_load, self.cx.now()));
        let outcome = self.serve(lease, base).await;
        *self.office.lock() = None;
        outcome.map_or_else(
            |error| {
                tracing::error!(%error, "standing down as coordinator");
                ABSTAIN_FOR
            },
            |()| Duration::ZERO,
        )
    }
}
