//! How the cluster's settings change. Flags found a cluster, and after that only commands change it.
//!
//! The one exception is a longer `--retention`, which takes effect until a command has set one. An
//! operator who raises that flag expects records to be kept, and a deletion cannot be undone.

use treering_core::Timestamp;
use treering_map::{Map, Settings, SettingsChange, message::ScaleRequest};

use super::roster::Roster;

/// Takes in the flags of the members on `map`.
pub(super) fn follow_flags(map: &mut Map, roster: &Roster) {
    let members = map.members.keys().filter_map(|id| Some(&roster.peers.get(id)?.last));
    let members = Vec::from_iter(members);
    if !map.is_founded() && !map.is_retention_commanded {
        // The largest of each, so that the outcome does not depend on which node was elected.
        let founders = members.iter().filter(|beat| beat.member.roles.coordinator);
        let founders = founders.map(|beat| beat.flags.or(Settings::DEFAULT));
        apply(map, founders.fold(Settings::default(), Settings::largest));
    }
    if !map.is_retention_commanded {
        let flags = members.iter().filter_map(|beat| beat.flags.retention);
        map.retention = flags.fold(map.retention, Ord::max);
    }
}

/// Carries out a command. Returns the time before which the operator wants records gone at once.
pub(super) fn obey(map: &mut Map, change: &SettingsChange) -> Option<Timestamp> {
    // A flag may have lengthened the retention since the command was checked.
    change.check(map).ok()?;
    apply(map, change.settings);
    map.is_retention_commanded |= change.settings.retention.is_some();
    change.delete_before
}

fn apply(map: &mut Map, Settings { retention, max_future, ranges_per_writer }: Settings) {
    map.retention = retention.unwrap_or(map.retention);
    map.max_future = max_future.unwrap_or(map.max_future);
    map.ranges_per_writer = ranges_per_writer.unwrap_or(map.ranges_per_writer);
}

/// Generations no earlier than the last that changed the settings, and the scaling.
///
/// A node sends a command until it sees it done. One that was paused may not have seen that, nor the
/// later command which its own would undo.
pub(super) struct LastChanges {
    settings: u64,
    scaling: u64,
}

impl LastChanges {
    pub fn of(map: &Map) -> Self {
        Self { settings: map.changed, scaling: map.changed }
    }

    pub fn note(&mut self, old: &Map, new: &Map) {
        if old.settings() != new.settings() {
            self.settings = new.generation;
        }
        if old.scaling != new.scaling {
            self.scaling = new.generation;
        }
    }

    pub fn have_overtaken(&self, change: &SettingsChange, map: &Map) -> bool {
        change.given_on.is_some_and(|on| on < self.settings) && !map.has_obeyed(change)
    }

    pub fn have_overtaken_scale(&self, request: &ScaleRequest, map: &Map) -> bool {
        request.given_on.is_some_and(|on| on < self.scaling) && map.scaling != request.scaling
    }
}
