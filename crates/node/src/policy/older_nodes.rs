//! Keeps out of the policy whatever a node of 0.5.0 would erase other records by.

use std::sync::Arc;

use treering_core::{
    CLASH_SUFFIX, Error, Labels, METRIC_NAME, Result, Signal, Subject,
    policy::{Policy, Terms},
};
use treering_map::{Map, version::FINER_IDENTITY};

/// Fails if `next` adds such a rule to `base` while such a node may still serve.
pub(super) fn check(base: &Policy, next: &Policy, map: &Map) -> Result<()> {
    if map.version() >= FINER_IDENTITY {
        return Ok(());
    }
    let named = next.tenants.iter().map(|(tenant, terms)| (base.terms(tenant), terms));
    let all = named.chain([(&base.defaults, &next.defaults)]);
    let Some(what) = all.flat_map(|(old, new)| added(old, new)).find_map(misreading) else {
        return Ok(());
    };
    Err(Error::Unavailable(format!(
        "a node of 0.5.0 would take other records for {what}: try again a minute after the last \
         one has left"
    )))
}

/// The subjects of the deletions, retentions and drop rules that only `new` has.
fn added<'a>(old: &'a Terms, new: &'a Terms) -> impl Iterator<Item = (Signal, &'a Arc<Subject>)> {
    let deletions = (new.deletions.iter())
        .filter(|own| old.deletions.iter().all(|known| known.id != own.id))
        .flat_map(|own| own.subjects.iter().filter_map(|subject| Some((own.signal?, subject))));
    let expiries = (new.expiries.iter())
        .filter(|own| own.is_current() && !old.expiries.contains(own))
        .map(|own| (own.signal, &own.subject));
    let drops = (new.dropped_lines.erasures.iter())
        .filter(|own| !old.dropped_lines.erasures.contains(own))
        .map(|own| (Signal::Logs, &own.subject));
    deletions.chain(expiries).chain(drops)
}

fn misreading((signal, subject): (Signal, &Arc<Subject>)) -> Option<&'static str> {
    // That release also tries selectors on the claims of deltas, whose labels are two hashes.
    let claim = Labels::from_sorted([METRIC_NAME, "series"].map(|own| (own, "fedcba9876543210")));
    match signal {
        Signal::Logs if subject.fields.iter().any(|own| own.name().ends_with(CLASH_SUFFIX)) => {
            Some("a filter of a name that ends in _extracted")
        }
        Signal::Metrics if !subject.is_all() && subject.has(&claim.iter()) => {
            Some("a rule on all series but some")
        }
        _ => None,
    }
}
