//! How much of a writer's delay is due to its machine, and would end if a standby took over.
//!
//! A writer is compared with itself. A machine that has been deprived of CPU uses less than it did
//! while it was on time, and one that has been given more work uses no less.

use std::time::Duration;

use treering_map::{health::WriteDelay, heartbeat::Heartbeat, timers::HEARTBEAT_EVERY};

const AVERAGE_OVER: Duration = Duration::from_secs(3);
/// Multiples of the share of its cores that a member has used while it was on time.
const STARVED_UP_TO: f32 = 0.7;
const LOADED_FROM: f32 = 1.2;
/// Shares of its cores below which no member is loaded, and from which any is.
const LIGHT: f32 = 0.3;
const SATURATED: f32 = 0.8;
/// A machine is crowded out once its hypervisor takes this share, and twice what it takes of a peer's.
const STOLEN_FROM: f32 = 0.3;

pub(super) fn is_crowded_out(beat: &Heartbeat, peer: &Heartbeat) -> bool {
    beat.stolen > STOLEN_FROM.max(peer.stolen * 2.0)
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Strain {
    Starved,
    #[default]
    Usual,
    Loaded,
}

impl Strain {
    pub fn blame(self, delay: &WriteDelay) -> Duration {
        match self {
            Self::Starved => delay.whole,
            Self::Usual => delay.whole.saturating_sub(delay.work),
            // Its sockets wait for a core too.
            Self::Loaded => delay.store,
        }
    }
}

/// The share of its cores that a member has lately used while it was on time.
#[derive(Clone, Copy, Default)]
pub(super) struct UsualShare(f32);

impl UsualShare {
    pub fn note_on_time(&mut self, busy: f32) {
        self.0 += (busy - self.0) * HEARTBEAT_EVERY.div_duration_f32(AVERAGE_OVER);
    }

    /// All owners use less when one holds the senders up, so a starved one uses no more than their `median`.
    pub fn strain(self, busy: f32, median: f32) -> Strain {
        if busy >= (self.0 * LOADED_FROM).clamp(LIGHT, SATURATED) {
            Strain::Loaded
        } else if busy > median.min(self.0 * STARVED_UP_TO) {
            Strain::Usual
        } else {
            Strain::Starved
        }
    }
}
