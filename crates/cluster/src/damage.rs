//! Carrying on with writes beside a damaged database.
//!
//! Nearly every request has a part for every range, and a sender repeats a failed request before
//! it sends any other. So the damaged database's epoch is ended, and the records that still
//! belong to it are then refused for good. Until then they wait, in case the object is put back.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use treering_core::{DatabaseId, Error, Signal};

use crate::{Lane, context::Context, layout, message::Request, timers::CALL_TIMEOUT};

/// So that one bad read, which another owner or attempt would not meet, refuses nothing.
const REFUSE_AFTER: Duration = Duration::from_secs(60);
/// Far longer than a lone sender takes to come back to one gateway of many.
const FORGET_AFTER: Duration = Duration::from_secs(900);

/// Whether a database's own objects are at fault. An outdated map must open no epoch.
pub(crate) fn is_damage(error: &Error) -> bool {
    matches!(error, Error::Corrupt(_)) && *error != layout::outdated_map()
}

struct Sighting {
    first_at: Duration,
    asked_at: Option<Duration>,
}

/// The tables that have failed this gateway's writes with damage.
#[derive(Default)]
pub(crate) struct Sightings(Mutex<BTreeMap<(DatabaseId, Signal), Sighting>>);

impl Sightings {
    /// Notes a write that met damage, and returns whether its records are refused for good.
    pub fn note(&self, cx: &Arc<Context>, database: DatabaseId, signal: Signal) -> bool {
        let (mut sightings, now, map) = (self.0.lock(), cx.now(), cx.view.map());
        sightings.retain(|_, sighting| sighting.asked_at.is_some_and(|at| now < at + FORGET_AFTER));
        let new = Sighting { first_at: now, asked_at: None };
        let sighting = sightings.entry((database, signal)).or_insert(new);
        if sighting.asked_at.is_none_or(|at| now >= at + CALL_TIMEOUT) {
            sighting.asked_at = Some(now);
            cx.ask_to_end_epoch(database.epoch);
        }
        let has_ended = map.database(database).is_some_and(|own| own.bounds.time.end <= map.time);
        has_ended && now >= sighting.first_at + REFUSE_AFTER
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
