//! The promises of a database in shared logs, and the casts of owners that they are checked on.

use super::{Content::*, *};
use crate::{prove, refute};

const SURVIVES: &str = "every acknowledged record survives";
const SEEN: &str = "an owner has all that it and earlier tokens acknowledged";
const NO_FALSE_GAP: &str = "the last owner finds no gap";

pub(super) fn properties() -> Vec<Property<SharedLog>> {
    vec![
        Property::always(SURVIVES, |_, state: &State| {
            state.bucket.recover().is_some_and(|found| state.acknowledged & !found == 0)
        }),
        Property::always(SEEN, |model: &SharedLog, state: &State| {
            state.owners.iter().zip(1..).all(|(owner, next_token)| {
                let earlier = record_at((next_token, 0)) - 1;
                !model.is_serving(owner) || state.acknowledged & earlier & !owner.visible == 0
            })
        }),
        Property::always(NO_FALSE_GAP, |_, state: &State| {
            let is_last =
                |owner: &Owner| owner.is_claimed && owner.manifest == Some(state.bucket.newest());
            state.owners.iter().all(|owner| owner.stage != Stage::Stopped || !is_last(owner))
        }),
        Property::sometimes("an acknowledged slot is deleted", |_, state: &State| {
            state.owners[0].applied_below > 0 && state.bucket.slots[0][0] == Slot::Free
        }),
        Property::sometimes("a seal lands in a deleted slot", |_, state: &State| {
            state.owners[0].applied_below > 0 && state.bucket.slots[0][0] == Slot::Seal
        }),
    ]
}

/// The log is trimmed while the database is idle, and then has a section for it.
const IDLE: &[&[Content]] = &[&[Nothing, Nothing, Section], &[Section]];
const BUSY: &[&[Content]] = &[&[Section, Nothing, Section], &[Section]];
/// The log goes on after the release.
const RELEASED: &[&[Content]] = &[&[Section, Release, Nothing], &[Section]];
const THREE_OWNERS: &[&[Content]] = &[&[Section, Release], &[Section], &[]];

#[test]
fn two_owners_lose_nothing_even_if_the_manifest_is_lost() {
    for (name, scripts) in [("idle", IDLE), ("busy", BUSY), ("released", RELEASED)] {
        prove(name, SharedLog { scripts, trouble: Trouble::LostManifest, removed: None });
    }
}

#[test]
fn no_log_goes_while_the_manifest_and_its_backup_are_missing() {
    let model =
        |removed| SharedLog { scripts: RELEASED, trouble: Trouble::MissingManifests, removed };
    prove("missing manifests", model(None));
    refute(Safeguard::AbsenceKeeps, model(Some(Safeguard::AbsenceKeeps)), SURVIVES);
}

#[test]
fn a_trim_between_a_listing_and_its_reads_makes_no_gap() {
    let model = |removed| SharedLog { scripts: IDLE, trouble: Trouble::SlowScan, removed };
    prove("slow scan", model(None));
    refute(Safeguard::SecondLook, model(Some(Safeguard::SecondLook)), NO_FALSE_GAP);
}

#[test]
fn three_overlapping_owners_lose_nothing() {
    let model = SharedLog { scripts: THREE_OWNERS, trouble: Trouble::LostManifest, removed: None };
    prove("three owners", model);
}

#[test]
fn each_safeguard_of_a_shared_log_is_needed() {
    for (safeguard, scripts, promise) in [
        (Safeguard::Seal, BUSY, SURVIVES),
        (Safeguard::SealChecked, IDLE, SURVIVES),
        (Safeguard::PinClaimed, BUSY, SURVIVES),
        (Safeguard::SealKept, BUSY, SURVIVES),
        (Safeguard::ManifestToken, BUSY, SURVIVES),
        (Safeguard::StoredPrefix, BUSY, SURVIVES),
        (Safeguard::TrimAnnounced, IDLE, SURVIVES),
        (Safeguard::ReleasedKept, RELEASED, SURVIVES),
        (Safeguard::BackupFirst, THREE_OWNERS, SEEN),
        (Safeguard::BackupKept, BUSY, SURVIVES),
        (Safeguard::BackupClaimed, BUSY, SURVIVES),
        (Safeguard::BackupLineage, BUSY, SURVIVES),
    ] {
        let model = SharedLog { scripts, trouble: Trouble::LostManifest, removed: Some(safeguard) };
        refute(safeguard, model, promise);
    }
}
