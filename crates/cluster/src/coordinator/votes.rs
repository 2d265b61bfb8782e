//! How the cluster's settings change: by most nodes' flags, or by a command.
//!
//! A majority is counted among all the nodes that the cluster has had, so that no fault makes one.
//! Flags never shorten the retention of a cluster that holds data, since that deletes some.

use std::time::Duration;

use treering_core::{Error, Result, Timestamp};

use super::roster::Roster;
use crate::{
    Map, Settings, SettingsChange,
    protocol::{map::DEFAULT_RETENTION, timers::LEASE},
};

/// The electorate shrinks to the members that are left once they have agreed for this long.
const SHRINK_AFTER: Duration = Duration::from_secs(600);

pub(super) fn count(map: &mut Map, roster: &mut Roster, now: Duration) {
    let Some(flags) = ballots(map, roster) else { return };
    let present = flags.len() as u32;
    let electorate = if map.is_founded() { map.votes.electorate.max(present) } else { present };
    let mut poll = Poll { flags, electorate, has_dissent: false };
    let carried = &mut map.votes.carried;
    let looks_commanded = map.retention != carried.retention.unwrap_or(DEFAULT_RETENTION);
    let is_cut = map.is_cut_by_command.unwrap_or(looks_commanded);
    let longer = poll.replacements_retention().filter(|&own| own > map.retention && !is_cut);
    carried.retention = longer.or(carried.retention);
    let retention = poll.winner(|flags| flags.retention, &mut carried.retention, map.retention);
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

/// Each voter's flags, unless some member may be an earlier process of another.
///
/// A process that has been replaced is on the map until its lease ends, or it has left. So all
/// must have been heard for a while since the last of them came.
fn ballots(map: &Map, roster: &Roster) -> Option<Vec<Settings>> {
    let voters = map.members.iter().filter(|(_, member)| member.roles.coordinator);
    let peers = voters.map(|(id, _)| roster.peers.get(id)).collect::<Option<Vec<_>>>()?;
    let last_came = peers.iter().map(|peer| peer.steady_since).max()?;
    let coexist = peers.iter().all(|peer| peer.heard_at >= last_came + LEASE);
    let staying = peers.into_iter().filter(|peer| !peer.last.member.leaving);
    (coexist || !map.is_founded()).then(|| staying.map(|peer| peer.last.flags).collect())
}

struct Poll {
    flags: Vec<Settings>,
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
        let mut votes: Vec<_> = self.flags.iter().filter_map(flag).collect();
        self.has_dissent |= votes.iter().any(|&vote| vote != in_force && Some(vote) != *carried);
        votes.sort_unstable();
        let mut camps = votes.chunk_by(|a, b| a == b);
        let winner = camps.find(|camp| camp.len() as u32 * 2 > self.electorate)?[0];
        (carried.replace(winner) != Some(winner)).then_some(winner)
    }

    /// Nodes that ran beside as many that they replace are only half, and records would go on expiring.
    fn replacements_retention(&self) -> Option<Duration> {
        let [first, others @ ..] = &self.flags[..] else { return None };
        let is_half = !others.is_empty() && self.flags.len() as u32 * 2 == self.electorate;
        first
            .retention
            .filter(|_| is_half && others.iter().all(|own| own.retention == first.retention))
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
