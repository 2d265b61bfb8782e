//! How the cluster's settings change: by most nodes' flags, or by a command.
//!
//! A majority is counted among all the nodes that the cluster has had, so that no fault makes one.
//! Flags never shorten the retention of a cluster that holds data, since that deletes some.

use std::{collections::BTreeMap, time::Duration};

use itertools::Itertools;
use treering_core::{Error, Result, Timestamp};
use treering_map::{DEFAULT_RETENTION, Map, Settings, SettingsChange, timers::LEASE};

use super::roster::{Peer, Roster};

/// The electorate shrinks to the members that are left once they have agreed for this long.
const SHRINK_AFTER: Duration = Duration::from_secs(600);
/// A node at a new address may be the replacement of one that runs for this much longer.
const NEW_FOR: Duration = Duration::from_secs(600);

/// For the members' addresses, until when each is new, and when it was last on the map.
///
/// Every candidate keeps this from its start, so that an election does not forget it.
pub(super) struct Addresses(BTreeMap<String, (Duration, Duration)>);

impl Addresses {
    pub fn of(map: &Map, now: Duration) -> Self {
        Self(map.members.values().map(|own| (own.address.clone(), (now, now))).collect())
    }

    pub fn update(&mut self, map: &Map, now: Duration) {
        let new_until = if map.is_founded() { now + NEW_FOR } else { now };
        for member in map.members.values() {
            self.0.entry(member.address.clone()).or_insert((new_until, now)).1 = now;
        }
        self.0.retain(|_, (_, listed_at)| now < *listed_at + NEW_FOR);
    }

    fn is_new(&self, address: &str, now: Duration) -> bool {
        self.0.get(address).is_none_or(|&(new_until, _)| now < new_until)
    }
}

pub(super) fn count(map: &mut Map, roster: &mut Roster, addresses: &mut Addresses, now: Duration) {
    addresses.update(map, now);
    let Some(votes) = ballots(map, roster, addresses, now) else { return };
    let present = votes.len() as u32;
    let electorate = if map.is_founded() { map.votes.electorate.max(present) } else { present };
    let mut poll = Poll { votes, electorate, has_dissent: false };
    let carried = &mut map.votes.carried;
    let looks_commanded = map.retention != carried.retention.unwrap_or(DEFAULT_RETENTION);
    let is_cut = map.is_cut_by_command.unwrap_or(looks_commanded);
    let longer = poll.replacements_retention().filter(|&own| own > map.retention && !is_cut);
    carried.retention = longer.or(carried.retention);
    let retention = poll.winner(|flags| flags.retention, &mut carried.retention, map.retention);
    // Unlike the retention, these may be lowered, so two that may be one node are not enough.
    let is_in_doubt = matches!(&poll.votes[..], [a, b] if a.is_new || b.is_new);
    poll.electorate -= u32::from(poll.is_half() && !is_in_doubt);
    let won = Settings {
        retention: longer.or(retention),
        max_future: poll.winner(|flags| flags.max_future, &mut carried.max_future, map.max_future),
        ranges_per_writer: poll.winner(
            |flags| flags.ranges_per_writer,
            &mut carried.ranges_per_writer,
            map.ranges_per_writer,
        ),
    };
    map.is_cut_by_command = Some(is_cut && won.retention.is_none_or(|own| own <= map.retention));
    let delete_before = (!map.is_founded()).then_some(Timestamp::MIN);
    if shortens(map, &won) && delete_before.is_none() {
        tracing::warn!("flags never shorten the retention: run `treering settings --retention`");
    }
    apply(map, &SettingsChange { settings: won, delete_before, given_on: None });

    roster.unanimous_since = roster.unanimous_since.or(Some(now)).filter(|_| !poll.has_dissent);
    let has_settled = roster.unanimous_since.is_some_and(|since| now >= since + SHRINK_AFTER);
    map.votes.electorate = if has_settled { present } else { electorate };
    if has_settled || present >= electorate {
        roster.unanimous_since = None;
    }
}

/// The longest retention that most of the running voters ask for, with flags that have not won.
///
/// They may be too few to put it in force. But they may be right, and a deletion cannot be undone.
pub(super) fn unheeded_retention(map: &Map, roster: &Roster) -> Duration {
    let voters = map.members.iter().filter(|(_, member)| member.roles.coordinator);
    let mut voters = Vec::from_iter(voters.filter_map(|(id, _)| roster.peers.get(id)));
    if voters.is_empty() {
        // The last one still writes the map by which it leaves.
        voters.extend(map.coordinator.and_then(|own| roster.peers.get(&own.member)));
    }
    let flags = voters.iter().map(|peer| peer.last.flags.retention);
    let is_unheeded = |&flag: &Duration| Some(flag) != map.votes.carried.retention;
    let mut flags = Vec::from_iter(flags.map(|flag| flag.filter(is_unheeded).unwrap_or_default()));
    flags.sort_unstable();
    flags.iter().rev().nth(flags.len() / 2).copied().unwrap_or_default()
}

/// Warns when a hold begins, and again in each term.
pub(super) fn note_hold(roster: &mut Roster, is_holding: bool) {
    if !std::mem::replace(&mut roster.is_holding, is_holding) && is_holding {
        tracing::warn!(
            "most running nodes have a longer --retention than is in force, so expired records are \
             hidden but kept: run `treering settings --retention`, or correct the flags"
        );
    }
}

/// Each voter's flags, unless some member may be an earlier process of another.
///
/// A process that has been replaced is on the map until its lease ends, or it has left. So all
/// must have been heard for a while since the last of them came.
fn ballots(map: &Map, roster: &Roster, addresses: &Addresses, now: Duration) -> Option<Vec<Vote>> {
    let voters = map.members.iter().filter(|(_, member)| member.roles.coordinator);
    let peers = voters.map(|(id, _)| roster.peers.get(id)).collect::<Option<Vec<_>>>()?;
    let last_came = peers.iter().map(|peer| peer.steady_since).max()?;
    let coexist = peers.iter().all(|peer| peer.heard_at >= last_came + LEASE);
    let staying = peers.into_iter().filter(|peer| !peer.last.member.leaving);
    let vote = |Peer { last, .. }: &Peer| Vote {
        flags: last.flags,
        is_new: addresses.is_new(&last.member.address, now),
    };
    (coexist || !map.is_founded()).then(|| staying.map(vote).collect())
}

struct Vote {
    flags: Settings,
    /// Its address is.
    is_new: bool,
}

struct Poll {
    votes: Vec<Vote>,
    electorate: u32,
    has_dissent: bool,
}

impl Poll {
    /// The value that most nodes were started with, if it has not won before.
    fn winner<T: Copy + Ord>(
        &mut self,
        flag: impl Fn(&Settings) -> Option<T>,
        carried: &mut Option<T>,
        in_force: T,
    ) -> Option<T> {
        let given = self.votes.iter().filter_map(|own| Some((flag(&own.flags)?, own.is_new)));
        let mut votes = Vec::from_iter(given);
        self.has_dissent |= votes.iter().any(|&(own, _)| own != in_force && Some(own) != *carried);
        votes.sort_unstable();
        let mut camps = votes.chunk_by(|a, b| a.0 == b.0);
        let winner = match camps.find(|camp| camp.len() as u32 * 2 > self.electorate)? {
            // They may be a node and its replacement, against another.
            [_, (_, true)] if self.votes.len() > 2 => return None,
            camp => camp[0].0,
        };
        (carried.replace(winner) != Some(winner)).then_some(winner)
    }

    /// Nodes that ran beside as many that they replace are only half. One alone is never enough.
    fn is_half(&self) -> bool {
        self.votes.len() > 1 && self.votes.len() as u32 * 2 == self.electorate
    }

    fn replacements_retention(&self) -> Option<Duration> {
        let flags = self.votes.iter().map(|own| own.flags.retention);
        flags.filter(|_| self.is_half()).all_equal_value().ok()?
    }
}

fn shortens(map: &Map, settings: &Settings) -> bool {
    settings.retention.is_some_and(|retention| retention < map.retention)
}

pub(super) fn check(map: &Map, change: &SettingsChange) -> Result<()> {
    if shortens(map, &change.settings) && change.delete_before.is_none() {
        return Err(Error::Invalid("a shorter retention deletes records: confirm it".into()));
    }
    change.settings.check()
}

/// Returns the time before which the operator wants records gone at once.
pub(super) fn obey(map: &mut Map, change: &SettingsChange) -> Option<Timestamp> {
    apply(map, change);
    if change.delete_before.is_some() {
        map.is_cut_by_command = Some(true);
    }
    change.delete_before
}

fn apply(map: &mut Map, change: &SettingsChange) {
    let Settings { retention, max_future, ranges_per_writer } = change.settings;
    if change.delete_before.is_some() || !shortens(map, &change.settings) {
        map.retention = retention.unwrap_or(map.retention);
    }
    map.max_future = max_future.unwrap_or(map.max_future);
    map.ranges_per_writer = ranges_per_writer.unwrap_or(map.ranges_per_writer);
}
