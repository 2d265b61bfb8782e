//! The promises of a database with followers, and the casts that they are checked on.

use super::{
    read::{Answerer, Proof},
    *,
};
use crate::{prove, refute, shared_log::bucket::Content::*};

const SURVIVES: &str = "every record that was acknowledged or shown survives";
const FRESH: &str = "a read has all that was acknowledged or shown before it began";

pub(super) fn properties() -> Vec<Property<Followers>> {
    vec![
        Property::always(SURVIVES, |_, state: &State| {
            state.bucket.recover().is_some_and(|found| state.promised & !found == 0)
        }),
        Property::always(FRESH, |_, state: &State| {
            !matches!(state.read, Read::Answered { lacks: 1.., .. })
        }),
        Property::sometimes(
            "a standby answers while the map names another owner",
            |_, state: &State| {
                matches!(state.read, Read::Answered { by: Answerer::Owner(1, _), .. })
                    && state.map.owner == 0
            },
        ),
        Property::sometimes("an owner answers while its standby is silent", |_, state: &State| {
            matches!(state.read, Read::Answered { by: Answerer::Owner(0, Proof::Slot), .. })
                && state.nodes[0].map.standby == Some(1)
                && state.nodes[1].role == Role::Unaware
        }),
        Property::sometimes(
            "a follower answers with records",
            |model: &Followers, state: &State| {
                let Some(follower) = model.follower else { return true };
                matches!(state.read, Read::Answered { by: Answerer::Follower, .. })
                    && state.nodes[usize::from(follower)].visible != 0
            },
        ),
        Property::sometimes("the database becomes dormant", |model: &Followers, state: &State| {
            !(model.dismisses && model.flushes)
                || matches!(state.read, Read::Answered { by: Answerer::Manifest, .. })
        }),
    ]
}

const PROMOTION: Followers = Followers {
    scripts: &[&[Section, Section], &[Section]],
    dismisses: false,
    flushes: false,
    follower: Some(1),
    removed: None,
};
/// The log goes on after the release, for its other databases.
const HANDOFF: Followers =
    Followers { scripts: &[&[Section, Release, Nothing], &[Section]], ..PROMOTION };
const TWO_STANDBYS: Followers = Followers {
    scripts: &[&[Section], &[Section], &[Section]],
    dismisses: true,
    follower: None,
    ..PROMOTION
};
const DORMANCY: Followers =
    Followers { scripts: &[&[Section], &[Section]], flushes: true, ..TWO_STANDBYS };
const TRIMS: Followers = Followers {
    scripts: &[&[Section, Section], &[Section]],
    flushes: true,
    follower: Some(REPLICA),
    ..PROMOTION
};
const TWO_PROMOTIONS: Followers = Followers { scripts: &[&[Section], &[], &[]], ..TRIMS };

#[test]
fn a_standby_may_promote_itself_or_be_handed_the_database_at_any_time() {
    prove("promotion", PROMOTION);
    prove("handoff", HANDOFF);
}

#[test]
fn a_dismissed_standby_that_wakes_hides_no_record() {
    prove("two standbys", TWO_STANDBYS);
    prove("dormancy", DORMANCY);
}

#[test]
fn nor_does_one_that_is_handed_the_database_and_reads_no_map() {
    prove("late handoff", Followers { scripts: &[&[Section, Release], &[Section]], ..DORMANCY });
}

#[test]
fn nor_from_the_next_standby_that_reads_on_its_own_word() {
    let scripts: &[&[Content]] = &[&[Section], &[Section], &[]];
    prove("next standby", Followers { scripts, follower: Some(2), ..TWO_STANDBYS });
}

#[test]
fn a_replica_is_exact_while_logs_are_trimmed() {
    prove("trims", TRIMS);
}

#[test]
fn a_replica_is_exact_through_two_promotions() {
    prove("two promotions", TWO_PROMOTIONS);
}

#[test]
fn each_safeguard_of_followers_is_needed() {
    for (safeguard, cast) in [
        (Safeguard::Confirmation, PROMOTION),
        (Safeguard::Generation, PROMOTION),
        (Safeguard::Proof, PROMOTION),
        (Safeguard::SlotSentAfter, PROMOTION),
        (Safeguard::StopAtRelease, HANDOFF),
        (Safeguard::OnlyFollowerVouches, DORMANCY),
        (Safeguard::StillNamed, DORMANCY),
        (Safeguard::LookAfterSeal, DORMANCY),
        (Safeguard::Fence, DORMANCY),
        (Safeguard::DismissalKept, DORMANCY),
        (Safeguard::RestAlone, DORMANCY),
        (Safeguard::ReachPosition, PROMOTION),
        (Safeguard::OnlyStandbysWord, TRIMS),
        (Safeguard::ApplyAnnounced, PROMOTION),
        (Safeguard::SilentWhilePromoting, PROMOTION),
        (Safeguard::NoSkip, TRIMS),
        (Safeguard::ManifestAfterEnd, TWO_PROMOTIONS),
    ] {
        refute(safeguard, Followers { removed: Some(safeguard), ..cast }, FRESH);
    }
}
