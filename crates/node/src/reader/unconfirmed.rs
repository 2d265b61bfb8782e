//! Refuses reads of times that the clocks call expired, and that are not yet hidden.
//!
//! Hiding leads deleting by only a part of a retention, in case every clock is wrong. After a longer
//! stop, only an operator can tell whether the records beyond that are expired or owed.

use std::time::Duration;

use treering_core::{
    Error, Result, Selection, Signal, TimeRange, Timestamp, internal, nanos,
    policy::{Age, Policy},
};
use treering_map::{Map, show_duration};

/// The selection has no time that is hidden from all of its tenant's signal.
pub(super) fn check(policy: &Policy, map: &Map, age: Age, selection: &Selection) -> Result<()> {
    let signal = match selection.tenant.as_str().split_once('/') {
        None => selection.signal,
        Some((_, internal::EXEMPLARS)) => Signal::Metrics,
        // No user sees these, and rules must find their state.
        Some(_) => return Ok(()),
    };
    let expiries = policy.terms(&selection.tenant).expiries.iter();
    let of_tenant = expiries.filter(|expiry| expiry.signal == signal).map(|expiry| {
        TimeRange::new(expiry.cutoff(age.for_period(expiry.period)), expiry.cutoff(age.present))
    });
    let of_cluster = TimeRange::new(Timestamp::MIN, expired_below(map, age));
    if !of_tenant.chain([of_cluster]).any(|unconfirmed| unconfirmed.overlaps(selection.time)) {
        return Ok(());
    }
    let minutes = (age.present.millis() - age.stored.millis()).max(0) as u64 / 60_000;
    Err(Error::Invalid(format!(
        "the query reaches times that have expired if the cluster was really stopped for about {}. \
         If it was, an operator can confirm that with `treering settings --retention {} \
         --delete-older`. If not, set the clocks right. Queries within the retention are answered",
        show_duration(Duration::from_secs(minutes * 60)),
        show_duration(map.retention),
    )))
}

/// What the cluster's retention has taken, if the clocks are right.
pub(super) fn expired_below(map: &Map, age: Age) -> Timestamp {
    age.present.plus_nanos(-nanos(map.retention))
}
