//! A dormant database that is still being tidied (`database::gc::keeper`), while a query reads it with no
//! owner and a late record wakes it.
//!
//! Tokens are 0 for the owner that has released it, 1 for the keeper, and 2 for the late record's owner.
//! Each writes one file, which is a bit. A querier keeps the manifest of each version that a map names.

use stateright::{Model, Property};

use crate::{prove, refute};

const COMPLETE: &str = "a query finds the files of all that was acknowledged before it began";
const SURVIVES: &str = "the manifest needs no deleted file, and has every acknowledged record";

const FLUSHED: u8 = 1;
const COMPACTED: u8 = 2;
const LATE: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// A late record is taken only under a lease that the map has granted after the release.
    WriteAwaitsMap,
    /// The keeper claims no manifest that a later token has.
    ClaimOnlyAtRest,
    ConditionalCommit,
    /// The keeper deletes files only once the map names a manifest without them.
    DeleteAwaitsMap,
    /// After that, the keeper waits for longer than any query runs.
    DeleteAwaitsQueries,
    /// A file of a later token is no litter.
    SpareLaterFiles,
}

struct Keeping {
    removed: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Manifest {
    token: u8,
    files: u8,
    /// Its log or its files have the late record.
    has_late_record: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Keeper {
    Granted,
    Claimed(Manifest),
    Computed(Manifest),
    Committed(Manifest),
    /// The keeper has begun the wait that outlasts queries.
    Waiting(Manifest),
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Query {
    NotBegun,
    Reading {
        manifest: Manifest,
        owes_late_record: bool,
        /// The query began before the keeper's wait did, and so ends first.
        is_outlasted: bool,
    },
    Answered {
        is_complete: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    /// The manifest that the map names, while the database is dormant.
    dormant: Option<Manifest>,
    manifest: Manifest,
    stored_files: u8,
    keeper: Keeper,
    is_acknowledged: bool,
    is_flushed: bool,
    query: Query,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    /// The keeper takes its next step.
    Keep,
    /// The coordinator puts the keeper's manifest in the map.
    Note,
    Wake,
    /// The late record's owner claims the manifest, logs the record and acknowledges it.
    Write,
    Flush,
    Sleep,
    /// A query begins on a confirmed map that calls the database dormant. `fresh_reads` has the other maps.
    Begin,
    Answer,
}

impl Keeping {
    fn holds(&self, safeguard: Safeguard) -> bool {
        self.removed != Some(safeguard)
    }

    fn keep(&self, state: &mut State) -> Option<Keeper> {
        Some(match state.keeper {
            Keeper::Granted
                if state.manifest.token > 1 && self.holds(Safeguard::ClaimOnlyAtRest) =>
            {
                Keeper::Done
            }
            Keeper::Granted => {
                // A manifest at rest lists no log.
                let has_late_record = state.manifest.files & LATE != 0;
                state.manifest = Manifest { token: 1, has_late_record, ..state.manifest };
                Keeper::Claimed(state.manifest)
            }
            Keeper::Claimed(claimed) => {
                state.stored_files |= COMPACTED;
                Keeper::Computed(claimed)
            }
            Keeper::Computed(claimed)
                if state.manifest != claimed && self.holds(Safeguard::ConditionalCommit) =>
            {
                Keeper::Done
            }
            Keeper::Computed(claimed) => {
                state.manifest =
                    Manifest { files: claimed.files & !FLUSHED | COMPACTED, ..claimed };
                Keeper::Committed(state.manifest)
            }
            Keeper::Committed(last) => {
                if state.dormant != Some(last) && self.holds(Safeguard::DeleteAwaitsMap) {
                    return None;
                }
                if let Query::Reading { is_outlasted, .. } = &mut state.query {
                    *is_outlasted = self.holds(Safeguard::DeleteAwaitsQueries);
                }
                Keeper::Waiting(last)
            }
            Keeper::Waiting(last) => {
                if let Query::Reading { is_outlasted: true, .. } = state.query {
                    return None;
                }
                let spared = if self.holds(Safeguard::SpareLaterFiles) { LATE } else { 0 };
                state.stored_files &= last.files | spared;
                Keeper::Done
            }
            Keeper::Done => return None,
        })
    }
}

impl Model for Keeping {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let manifest = Manifest { token: 0, files: FLUSHED, has_late_record: false };
        vec![State {
            dormant: Some(manifest),
            manifest,
            stored_files: FLUSHED,
            keeper: Keeper::Granted,
            is_acknowledged: false,
            is_flushed: false,
            query: Query::NotBegun,
        }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Keep, Note, Wake, Write, Flush, Sleep, Begin, Answer]);
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        let may_write = last.dormant.is_none() || !self.holds(Safeguard::WriteAwaitsMap);
        match (step, last.keeper, last.query) {
            (Step::Keep, ..) => state.keeper = self.keep(&mut state)?,
            // Waking has ended the keeper's lease.
            (Step::Note, Keeper::Committed(manifest), _) if last.dormant?.token == 0 => {
                state.dormant = Some(manifest);
            }
            (Step::Wake, ..) if !last.is_acknowledged => state.dormant = None,
            (Step::Write, ..) if may_write && !last.is_acknowledged => {
                state.manifest = Manifest { token: 2, has_late_record: true, ..last.manifest };
                state.is_acknowledged = true;
            }
            (Step::Flush, ..) if last.manifest.token == 2 && !last.is_flushed => {
                state.stored_files |= LATE;
                state.manifest.files |= LATE;
                state.is_flushed = true;
            }
            (Step::Sleep, ..) if last.is_flushed && last.dormant.is_none() => {
                state.dormant = Some(last.manifest);
            }
            (Step::Begin, _, Query::NotBegun) => {
                state.query = Query::Reading {
                    manifest: last.dormant?,
                    owes_late_record: last.is_acknowledged,
                    is_outlasted: false,
                };
            }
            (Step::Answer, _, Query::Reading { manifest, owes_late_record, .. }) => {
                let has_all = manifest.files & LATE != 0 || !owes_late_record;
                let is_complete = has_all && manifest.files & !last.stored_files == 0;
                state.query = Query::Answered { is_complete };
            }
            _ => return None,
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(COMPLETE, |_, state: &State| {
                state.query != Query::Answered { is_complete: false }
            }),
            Property::always(SURVIVES, |_, state: &State| {
                state.manifest.files & !state.stored_files == 0
                    && state.manifest.has_late_record == state.is_acknowledged
            }),
            Property::sometimes("a query reads replaced files", |_, state: &State| {
                state.manifest.files == COMPACTED
                    && matches!(state.query, Query::Reading { manifest, .. } if manifest.token == 0)
            }),
            Property::sometimes("the keeper deletes beside a later owner", |_, state: &State| {
                state.stored_files == COMPACTED | LATE
            }),
        ]
    }
}

#[test]
fn a_keeper_takes_nothing_from_queries_or_from_a_later_owner() {
    prove("keeper", Keeping { removed: None });
}

#[test]
fn each_safeguard_of_a_keeper_is_needed() {
    use Safeguard::*;
    for safeguard in [WriteAwaitsMap, DeleteAwaitsMap, DeleteAwaitsQueries] {
        refute(safeguard, Keeping { removed: Some(safeguard) }, COMPLETE);
    }
    for safeguard in [ClaimOnlyAtRest, ConditionalCommit, SpareLaterFiles] {
        refute(safeguard, Keeping { removed: Some(safeguard) }, SURVIVES);
    }
}
