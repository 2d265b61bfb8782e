//! Carrying on with writes beside a database that cannot be opened at all.
//!
//! Nearly every request has a part for every range, and a sender repeats a failed request before
//! it sends any other. So the damaged database's epoch is ended, and the records that still
//! belong to it are then refused for good. Until then they wait, in case the object is put back.
//! So do the single rows that a lost file may contradict, whose epoch goes on.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use treering_context::Context;
use treering_core::{DatabaseId, Signal};

/// Damage must last this long before writes are refused, so that a few bad reads, which another owner
/// or attempt would not meet, refuse nothing. Other
/// writes' success proves nothing, since only old samples need the files.
const REFUSE_AFTER: Duration = Duration::from_secs(60);
const REFUSE_AFTER_OCCASIONS: u32 = 5;
/// Writes that fail closer together than this may have shared one read.
const OCCASION: Duration = Duration::from_secs(2);
/// Far longer than a lone sender takes to come back to one gateway of many.
const FORGET_AFTER: Duration = Duration::from_secs(900);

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
            self.until = now + OCCASION;
            self.occasions += 1;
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
        let now = cx.now();
        let map = cx.view.map();
        let (is_new, is_lasting) = self.sight(now, database, signal);
        if is_new {
            cx.ask_to_end_epoch(database.epoch);
        }
        let has_ended =
            map.database(database).is_some_and(|database| database.bounds.time.end <= map.time);
        has_ended && is_lasting
    }

    /// Notes that a table deferred some rows of a write for damage, and returns whether that has lasted.
    pub fn note_rows(&self, now: Duration, database: DatabaseId, signal: Signal) -> bool {
        self.sight(now, database, signal).1
    }

    /// Returns whether this is a new occasion, and whether the damage is lasting.
    fn sight(&self, now: Duration, database: DatabaseId, signal: Signal) -> (bool, bool) {
        let mut sightings = self.0.lock();
        sightings.retain(|_, sighting| now < sighting.until + FORGET_AFTER);
        let sighting = sightings.entry((database, signal)).or_insert(Sighting::new(now));
        (sighting.note(now), sighting.is_lasting(now))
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
