//! Remembers which flows a writer has just turned away.
//!
//! Nearly every request has a part for every writer. If one writer is full, the others would store
//! their parts again at each retry. So a refused part waits at the gateway, and its flow's new
//! requests are refused meanwhile, before they are decoded.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use treering_core::{Error, Result, Signal};

/// A refused part is offered again this often.
pub(super) const OFFER_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// Long enough for the next offer's answer to renew it.
const BRAKE_FOR: Duration = Duration::from_millis(130);

/// A tenant's seed, and a signal.
pub(super) type Flow = (u64, Signal);

/// By flow, until when and why.
#[derive(Default)]
pub(super) struct Brakes(Mutex<BTreeMap<Flow, (Duration, Error)>>);

impl Brakes {
    pub fn apply(&self, flow: Flow, cause: Error, now: Duration) {
        let mut brakes = self.0.lock();
        brakes.retain(|_, (until, _)| now < *until);
        brakes.insert(flow, (now + BRAKE_FOR, cause));
    }

    pub fn check(&self, flow: Flow, now: Duration) -> Result<()> {
        match self.0.lock().get(&flow) {
            Some((until, cause)) if now < *until => Err(cause.clone()),
            _ => Ok(()),
        }
    }
}
