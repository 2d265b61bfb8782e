//! When the settings last changed. A node sends a command until it sees it done, and one that was
//! paused may not have seen that, nor the later command which its own would undo.

use treering_map::{Map, SettingsChange, message::ScaleRequest};

/// Generations no earlier than the last that changed each.
pub(super) struct Decided {
    settings: u64,
    scaling: u64,
}

impl Decided {
    pub fn by(map: &Map) -> Self {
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

    pub fn has_overtaken(&self, change: &SettingsChange, map: &Map) -> bool {
        change.given_on.is_some_and(|on| on < self.settings) && !map.has_settings(&change.settings)
    }

    pub fn has_overtaken_scale(&self, request: &ScaleRequest, map: &Map) -> bool {
        request.given_on.is_some_and(|on| on < self.scaling) && map.scaling != request.scaling
    }
}
