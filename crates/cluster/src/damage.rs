//! Carrying on with writes beside a damaged database.
//!
//! Nearly every request has a part for every range, and a sender repeats a failed request before
//! it sends any other. So the damaged database's epoch is ended, and the records that still
//! belong to it are then refused for good. Until then they wait, in case the object is put back.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use treering_core::{DatabaseId, Error, Signal};

use crate::{
    Lane,
    context::Context,
    layout,
    protocol::{message::Request, timers::CALL_TIMEOUT},
};

/// So that a few bad reads, which another owner or attempt would not meet, refuse nothing. Other
/// writes' success proves nothing, since only old samples need the files.
const REFUSE_AFTER: Duration = Duration::from_secs(60);
const REFUSE_AFTER_OCCASIONS: u32 = 5;
/// Writes that fail closer together than this may have shared one read.
const OCCASION: Duration = Duration::from_secs(2);
/// Far longer than a lone sender takes to come back to one gateway of many.
const FORGET_AFTER: Duration = Duration::from_secs(900);

/// Whether a database's own objects are at fault. An outdated map must open no epoch.
pub(crate) fn is_damage(error: &Error) -> bool {
    matches!(error, Error::Corrupt(_)) && *error != layout::outdated_map()
}

struct Sighting {
    first_at: Duration,
    /// When the present occasion ends.
    until: Duration,
    occasions: u32,
}

impl Sighting {
    fn new(now: Duration) -> Self {
        Self { first_at: now, until: now, occasions: 0 }
    }

    /// Returns whether this is a new occasion.
    fn note(&mut self, now: Duration) -> bool {
        let is_new = now >= self.until;
        if is_new {
            (self.until, self.occasions) = (now + OCCASION, self.occasions + 1);
        }
        is_new
    }

    fn is_lasting(&self, now: Duration) -> bool {
        now >= self.first_at + REFUSE_AFTER && self.occasions >= REFUSE_AFTER_OCCASIONS
    }
}

/// The tables that have failed this gateway's writes with damage.
#[derive(Default)]
pub(crate) struct Sightings(Mutex<BTreeMap<(DatabaseId, Signal), Sighting>>);

impl Sightings {
    /// Notes a write that met damage, and returns whether its records are refused for good.
    pub fn note(&self, cx: &Arc<Context>, database: DatabaseId, signal: Signal) -> bool {
        let (mut sightings, now, map) = (self.0.lock(), cx.now(), cx.view.map());
        sightings.retain(|_, sighting| now < sighting.until + FORGET_AFTER);
        let sighting = sightings.entry((database, signal)).or_insert(Sighting::new(now));
        if sighting.note(now) {
            cx.ask_to_end_epoch(database.epoch);
        }
        let has_ended = map.database(database).is_some_and(|own| own.bounds.time.end <= map.time);
        has_ended && sighting.is_lasting(now)
    }
}

impl Context {
    /// Asks once for an epoch after this one, if there is none.
    pub fn ask_to_end_epoch(self: &Arc<Self>, epoch: u32) {
        let (cx, map) = (self.clone(), self.view.map());
        if map.epoch(epoch + 1).is_some() {
            return;
        }
        self.spawn(Lane::Control, async move {
            if let Some(address) = map.coordinator.and_then(|lease| map.address(lease.member)) {
                let _ = cx.call::<()>(address, &Request::EndEpoch(epoch), CALL_TIMEOUT).await;
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_damage_that_is_met_often_and_for_long_is_lasting() {
        let is_lasting = |seconds: &[u64]| {
            let mut sighting = Sighting::new(Duration::ZERO);
            seconds.iter().for_each(|&at| _ = sighting.note(Duration::from_secs(at)));
            sighting.is_lasting(Duration::from_secs(seconds[seconds.len() - 1]))
        };
        assert!(!is_lasting(&[0, 0, 0, 1, 600, 600]));
        assert!(!is_lasting(&[0, 10, 20, 30, 40, 50]));
        assert!(is_lasting(&[0, 15, 30, 45, 60]));
    }
}
