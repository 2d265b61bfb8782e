//! The promises of a database, and the casts of owners that they are checked on.

use super::*;
use crate::{prove, refute};

const SURVIVES: &str = "every acknowledged record survives";
const ONCE: &str = "no record is recovered twice";
const EXISTS: &str = "every object that the manifest needs exists";
const SEEN: &str = "an owner has all that it and earlier tokens acknowledged";

pub(super) fn properties(model: &Takeover) -> Vec<Property<Takeover>> {
    let mut properties = vec![
        Property::always(SURVIVES, |_, state: &State| {
            state.acknowledged & !state.bucket.recover().records == 0
        }),
        Property::always(ONCE, |_, state: &State| !state.bucket.recover().is_doubled),
        Property::always(EXISTS, |_, state: &State| !state.bucket.recover().misses_object),
        Property::always(SEEN, |_, state: &State| {
            state.owners.iter().zip(1..).all(|(owner, next_token)| {
                let earlier = records_at((next_token, 0), 1) - 1;
                // Its own slots that it has not applied are not acknowledged.
                owner.stage != Stage::Serving || state.acknowledged & earlier & !owner.visible == 0
            })
        }),
        Property::sometimes("a replaced owner acknowledges", |_, state: &State| {
            let first = &state.owners[0];
            state.owners[1].stage == Stage::Serving && first.stored >> first.applied_below & 1 == 1
        }),
        Property::sometimes("data lies past a log's end", |_, state: &State| {
            state.bucket.manifest.logs[0] == Log::Ended(0)
                && matches!(state.bucket.slot((0, 1)), Slot::Data(_))
        }),
        Property::sometimes("an acknowledged slot is deleted", |_, state: &State| {
            state.owners[0].applied_below > 0 && state.bucket.slot((0, 0)) == Slot::Free
        }),
        Property::sometimes("a commit lands unheard and is replaced", |_, state: &State| {
            let mut replaced = state.owners.iter().filter(|owner| {
                owner.manifest.token.is_some() && owner.manifest.token < state.bucket.manifest.token
            });
            replaced.any(|owner| owner.jobs.iter().flatten().any(|job| job.has_landed))
        }),
    ];
    if model.scripts.len() == TOKENS {
        properties.extend([
            Property::sometimes("two successors replay one log", |_, state: &State| {
                state.owners[1..].iter().all(|owner| owner.stage == Stage::Replaying((0, 1)))
            }),
            Property::sometimes("a seal lands in a deleted slot", |_, state: &State| {
                state.owners[0].applied_below > 0 && state.bucket.slot((0, 0)) == Slot::Seal
            }),
        ]);
    } else {
        properties.extend([
            Property::sometimes("the signals' replay points differ", |_, state: &State| {
                state.bucket.manifest.replay_from == [(0, 2), (0, 1)]
            }),
            Property::sometimes("a compacted file is deleted", |_, state: &State| {
                let was_listed = state.owners[0].manifest.files & 1 == 1;
                was_listed && state.bucket.files[0] == 0
            }),
        ]);
    }
    properties
}

/// One signal, so that the states go to the ways in which three owners can overlap.
const THREE_OWNERS: &[Script] = &[
    Script { slots: &[0b01, 0b01], files: 1 },
    Script { slots: &[0b01], files: 1 },
    Script { slots: &[0b01], files: 1 },
];

/// Two owners, so that the states go to signals that flush apart, and to compaction.
const TWO_SIGNALS: &[Script] =
    &[Script { slots: &[0b11, 0b01], files: 3 }, Script { slots: &[0b10], files: 2 }];

#[test]
fn three_overlapping_owners_lose_and_double_nothing() {
    prove("three owners", Takeover { scripts: THREE_OWNERS, removed: None });
}

#[test]
fn signals_that_flush_apart_lose_and_double_nothing() {
    prove("two signals", Takeover { scripts: TWO_SIGNALS, removed: None });
}

#[test]
fn each_safeguard_of_a_database_is_needed() {
    for (safeguard, promise) in [
        (Safeguard::Seal, SURVIVES),
        (Safeguard::SealKept, SURVIVES),
        (Safeguard::ManifestToken, SURVIVES),
        (Safeguard::StoredPrefix, SURVIVES),
        (Safeguard::CaughtUp, SURVIVES),
        (Safeguard::HigherFiles, EXISTS),
        (Safeguard::StemsInUse, EXISTS),
    ] {
        refute(safeguard, Takeover { scripts: TWO_SIGNALS, removed: Some(safeguard) }, promise);
    }
}
