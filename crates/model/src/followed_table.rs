//! One table on a follower, while its owner freezes, flushes and erases (`follower.rs`, `replay.rs` and
//! `fill.rs` in `database`). The model of followers has the logs and the changes of owner.

use stateright::{Model, Property};

use crate::{prove, refute};

/// Slot `n` has record `n`, and a set of records has a bit for each.
const SLOTS: u8 = 3;
const DELETED: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// A follower freezes just the records that its owner did, however far it has come.
    FreezeInPlace,
    /// A follower drops its frozen records only for the manifest of that very flush. For any other it opens
    /// its table anew.
    SameFlush,
    /// A follower answers over a manifest that is at most one commit behind the owner's.
    NearlyLatest,
    /// An erasure ends with an empty commit, before readers stop hiding its records.
    EmptyCommit,
}

struct FollowedTable {
    removed: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Manifest {
    version: u8,
    replay_from: u8,
    in_files: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Announcement {
    applied_below: u8,
    frozen_at: u8,
    version: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Erasure {
    #[default]
    Hidden,
    Rewritten,
    Purged,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Follower {
    heard: Announcement,
    manifest: Manifest,
    applied_below: u8,
    held: u8,
    /// Where its owner froze, and the records that it has set aside for that.
    frozen: Option<(u8, u8)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    applied_below: u8,
    frozen_at: u8,
    manifest: Manifest,
    erasure: Erasure,
    follower: Follower,
    /// A manifest on its way to the follower.
    fetched: Option<Manifest>,
    /// The position that a read was given, and whether its querier hides the deleted record.
    read: Option<(Announcement, bool)>,
    answer: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    Write,
    Freeze,
    Flush,
    Rewrite,
    Purge,
    Hear,
    Apply,
    FreezeAs,
    Fetch,
    Adopt,
    Ask,
    Answer,
}

fn below(slot: u8) -> u8 {
    (1 << slot) - 1
}

impl Model for FollowedTable {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        if state.answer.is_none() {
            steps.extend([Write, Freeze, Flush, Rewrite, Purge]);
            steps.extend([Hear, Apply, FreezeAs, Fetch, Adopt, Ask, Answer]);
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        let holds = |safeguard| self.removed != Some(safeguard);
        let State { applied_below, frozen_at, manifest, .. } = *last;
        let news = Announcement { applied_below, frozen_at, version: manifest.version };
        let follower = &mut state.follower;
        let version = manifest.version + 1;
        match step {
            Step::Write if applied_below < SLOTS => state.applied_below += 1,
            Step::Freeze if frozen_at == manifest.replay_from => state.frozen_at = applied_below,
            Step::Flush if frozen_at > manifest.replay_from => {
                let in_files = manifest.in_files | below(frozen_at) & !below(manifest.replay_from);
                state.manifest = Manifest { version, replay_from: frozen_at, in_files };
            }
            Step::Rewrite if manifest.in_files & DELETED != 0 => {
                let in_files = manifest.in_files & !DELETED;
                state.manifest = Manifest { version, in_files, ..manifest };
                state.erasure = Erasure::Rewritten;
            }
            Step::Purge if last.erasure == Erasure::Rewritten => {
                state.manifest.version += u8::from(holds(Safeguard::EmptyCommit));
                state.erasure = Erasure::Purged;
            }
            Step::Hear => follower.heard = news,
            Step::Apply if follower.applied_below < follower.heard.applied_below => {
                follower.held |= 1 << follower.applied_below;
                follower.applied_below += 1;
            }
            Step::FreezeAs if follower.frozen.is_none() => {
                let at = follower.heard.frozen_at;
                let is_due = at == follower.applied_below
                    || at < follower.applied_below && !holds(Safeguard::FreezeInPlace);
                follower.frozen = Some((at, follower.held))
                    .filter(|_| is_due && at > follower.manifest.replay_from);
            }
            Step::Fetch if last.fetched.is_none() => state.fetched = Some(manifest),
            Step::Adopt => {
                let new = state.fetched.take()?;
                if new.replay_from > follower.manifest.replay_from {
                    follower.held &= !match follower.frozen.take() {
                        Some((at, frozen))
                            if at == new.replay_from || !holds(Safeguard::SameFlush) =>
                        {
                            frozen
                        }
                        _ => below(new.replay_from),
                    };
                }
                follower.manifest = new;
                follower.applied_below = follower.applied_below.max(new.replay_from);
            }
            Step::Ask if last.read.is_none() => {
                state.read = Some((news, last.erasure != Erasure::Purged));
            }
            Step::Answer => {
                let (position, hides) = last.read?;
                let is_recent = follower.manifest.version + 1 >= position.version
                    || !holds(Safeguard::NearlyLatest);
                (follower.applied_below >= position.applied_below && is_recent).then_some(())?;
                let hidden = if hides { DELETED } else { 0 };
                state.answer = Some((follower.held | follower.manifest.in_files) & !hidden);
            }
            _ => return None,
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(WHOLE, |_, state: &State| {
                let owed = state.read.map_or(0, |read| below(read.0.applied_below) & !DELETED);
                state.answer.is_none_or(|answer| owed & !answer == 0)
            }),
            Property::always(HIDDEN, |_, state: &State| {
                state.answer.is_none_or(|answer| answer & DELETED == 0)
            }),
            Property::sometimes(
                "it answers a commit behind, hiding nothing",
                |_, state: &State| {
                    let is_behind = |(position, hides): (Announcement, bool)| {
                        !hides && state.follower.manifest.version < position.version
                    };
                    state.answer.is_some() && state.read.is_some_and(is_behind)
                },
            ),
        ]
    }
}

const WHOLE: &str = "an answer has every record before its position";
const HIDDEN: &str = "no answer has the deleted record";

#[test]
fn a_followers_table_is_exact_through_flushes_and_erasures_by_each_safeguard() {
    prove("followed table", FollowedTable { removed: None });
    for (safeguard, promise) in [
        (Safeguard::FreezeInPlace, WHOLE),
        (Safeguard::SameFlush, WHOLE),
        (Safeguard::NearlyLatest, HIDDEN),
        (Safeguard::EmptyCommit, HIDDEN),
    ] {
        refute(safeguard, FollowedTable { removed: Some(safeguard) }, promise);
    }
}
