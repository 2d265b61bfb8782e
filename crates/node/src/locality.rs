//! How many of a gateway's samples and lines have their keys in its own zone's quarter.

use parking_lot::Mutex;
use treering_core::{Key, Quarter, Timestamp};

/// The share is of about the last so many requests.
const MEMORY_REQUESTS: f32 = 256.0;

pub(crate) struct Locality {
    quarter: Option<Quarter>,
    /// The requests that it has seen, up to its memory, and the share of those whose first record was local.
    seen: Mutex<(f32, f32)>,
}

impl Locality {
    pub fn new(zone: Option<&str>) -> Self {
        Self { quarter: zone.map(Quarter::of_zone), seen: Mutex::default() }
    }

    pub fn note(&self, places: &[(Key, Timestamp)]) {
        let Some((quarter, (key, _))) = self.quarter.zip(places.first()) else { return };
        let (requests, share) = &mut *self.seen.lock();
        *requests = (*requests + 1.0).min(MEMORY_REQUESTS);
        *share += (f32::from(key.quarter() == quarter) - *share) / *requests;
    }

    /// Chance alone gives a quarter. There is none until it has seen enough to tell.
    pub fn share(&self) -> Option<f32> {
        let (requests, share) = *self.seen.lock();
        (requests >= MEMORY_REQUESTS / 8.0).then_some(share)
    }
}
