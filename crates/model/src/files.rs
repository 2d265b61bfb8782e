//! One database's files under two tokens: signals that flush apart, compaction, the backup manifest
//! and deletion (`database/` in the cluster crate).
//!
//! The log is taken as sound, which `shared_log` shows: it is one sequence of slots, to which only
//! the last token to claim can add. An owner never learns that it has been replaced.

use stateright::{Model, Property};

use crate::{prove, refute};

const SIGNALS: usize = 2;
/// The index of the compaction among an owner's jobs, after a flush for each signal.
const COMPACTION: usize = SIGNALS;
/// The signals in each slot, one bit for each.
const SLOTS: [u8; 2] = [0b11, 0b01];
/// How many files each token may write.
const FILES: [usize; 2] = [3, 2];

/// A set of records, one bit for each signal of each slot.
type Records = u8;
/// A set of files, one bit for each.
type Files = u8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    ManifestToken,
    /// A flush moves another signal's replay point only if that has nothing unflushed.
    CaughtUp,
    /// A sweep spares the files of higher tokens.
    HigherFiles,
    /// A sweep spares the files whose commit is under way.
    StemsInUse,
    /// A sweep spares the files that the backup manifest lists.
    BackupFiles,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Manifest {
    token: usize,
    files: Files,
    replay_from: [usize; SIGNALS],
}

/// A flush or compaction whose file is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Job {
    output: usize,
    inputs: Files,
    /// By signal, the replay point that it sets.
    replay_from: [usize; SIGNALS],
    /// The commit is in the bucket's manifest, but the owner has not had the reply.
    has_landed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Owner {
    /// The last that it knows it wrote.
    manifest: Manifest,
    backup: Option<Manifest>,
    applied_below: usize,
    unfrozen: Records,
    jobs: [Option<Job>; SIGNALS + 1],
    files_written: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    manifest: Manifest,
    backup: Manifest,
    slots: usize,
    /// Empty where there is no such file.
    files: [Records; FILES[0] + FILES[1]],
    owners: [Option<Owner>; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    /// `Stored::claim`, and the replay.
    Claim,
    /// `Database::write_backup`.
    WriteBackup,
    /// `Database::apply`.
    Append,
    /// `freeze` and `write_frozen`, or computing a compaction.
    Start(usize),
    /// The swap in `commit`.
    Commit(usize),
    /// The rest of `commit`, and `release_stem`.
    Hear(usize),
    /// `find_litter` and `delete_dead`.
    Delete(usize),
}

struct FileLife(Option<Safeguard>);

fn of_signal(signal: usize) -> Records {
    0x55 << signal
}

impl Manifest {
    fn after(mut self, job: Job) -> Self {
        self.files = self.files & !job.inputs | 1 << job.output;
        self.replay_from =
            [0, 1].map(|signal| self.replay_from[signal].max(job.replay_from[signal]));
        self
    }
}

impl State {
    fn logged(&self, from: usize) -> Records {
        (from..self.slots).map(|slot| SLOTS[slot] << (slot * SIGNALS)).sum()
    }

    fn unflushed(&self, manifest: Manifest) -> Records {
        (0..SIGNALS)
            .map(|signal| self.logged(manifest.replay_from[signal]) & of_signal(signal))
            .sum()
    }

    /// `None` if a file is missing, or a record is in two.
    fn read(&self, files: Files) -> Option<Records> {
        let mut listed = (0..self.files.len()).filter(|file| files >> file & 1 == 1);
        listed.try_fold(0, |all, file| {
            (self.files[file] != 0 && all & self.files[file] == 0).then_some(all | self.files[file])
        })
    }

    fn recovers_once(&self, manifest: Manifest) -> bool {
        self.read(manifest.files) == Some(self.logged(0) & !self.unflushed(manifest))
    }
}

impl FileLife {
    fn holds(&self, safeguard: Safeguard) -> bool {
        self.0 != Some(safeguard)
    }

    fn start(
        &self,
        state: &mut State,
        owner: &mut Owner,
        token: usize,
        index: usize,
    ) -> Option<()> {
        (owner.jobs[index].is_none() && owner.files_written < FILES[token]).then_some(())?;
        let output = token * FILES[0] + owner.files_written;
        let mut job = Job { output, inputs: 0, replay_from: [0; SIGNALS], has_landed: false };
        if index == COMPACTION {
            job.inputs = owner.manifest.files;
            state.files[output] = state.read(owner.manifest.files)?;
        } else {
            let other = 1 - index;
            let is_idle = owner.unfrozen & of_signal(other) == 0 && owner.jobs[other].is_none();
            job.replay_from[index] = owner.applied_below;
            if is_idle || !self.holds(Safeguard::CaughtUp) {
                job.replay_from[other] = owner.applied_below;
            }
            state.files[output] = owner.unfrozen & of_signal(index);
            owner.unfrozen &= !of_signal(index);
        }
        owner.jobs[index] = Some(job);
        owner.files_written += 1;
        (state.files[output] != 0).then_some(())
    }

    fn is_garbage(&self, owner: &Owner, token: usize, file: usize) -> Option<bool> {
        let is_in_use = owner.jobs.iter().flatten().any(|job| job.output == file);
        let is_backed_up = owner.manifest.files >> file & 1 == 1
            || owner.backup?.files >> file & 1 == 1 && self.holds(Safeguard::BackupFiles)
            || file / FILES[0] > token && self.holds(Safeguard::HigherFiles)
            || is_in_use && self.holds(Safeguard::StemsInUse);
        Some(!is_backed_up)
    }

    fn step(&self, state: &mut State, owner: &mut Owner, token: usize, step: Step) -> Option<()> {
        let may_write =
            |found: Manifest| found.token <= token || !self.holds(Safeguard::ManifestToken);
        match step {
            Step::WriteBackup if may_write(state.backup) => {
                state.backup = owner.manifest;
                owner.backup = Some(owner.manifest);
            }
            Step::Append if state.manifest.token == token && state.slots < SLOTS.len() => {
                state.slots += 1;
                owner.unfrozen |= state.logged(owner.applied_below);
                owner.applied_below = state.slots;
            }
            Step::Start(index) if owner.backup.is_some() => {
                self.start(state, owner, token, index)?
            }
            Step::Commit(index) if may_write(state.manifest) => {
                owner.jobs.iter().flatten().all(|job| !job.has_landed).then_some(())?;
                state.manifest = owner.manifest.after(owner.jobs[index]?);
                owner.jobs[index].as_mut()?.has_landed = true;
            }
            Step::Hear(index) => {
                owner.manifest =
                    owner.manifest.after(owner.jobs[index].take().filter(|job| job.has_landed)?);
            }
            Step::Delete(file) if self.is_garbage(owner, token, file)? => state.files[file] = 0,
            _ => return None,
        }
        Some(())
    }
}

impl Model for FileLife {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let jobs =
            (0..=SIGNALS).flat_map(|job| [Step::Start(job), Step::Commit(job), Step::Hear(job)]);
        let steps = [Step::Claim, Step::WriteBackup, Step::Append].into_iter().chain(jobs);
        let steps = steps.chain((0..state.files.len()).map(Step::Delete));
        actions.extend(steps.flat_map(|step| [(0, step), (1, step)]));
    }

    fn next_state(&self, last: &State, (token, step): Self::Action) -> Option<State> {
        let mut state = *last;
        let mut owner = state.owners[token].unwrap_or_default();
        if state.owners[token].is_some() {
            self.step(&mut state, &mut owner, token, step)?;
        } else if step == Step::Claim && state.manifest.token <= token {
            state.manifest.token = token;
            let manifest = state.manifest;
            let unfrozen = state.unflushed(state.manifest);
            owner = Owner { manifest, unfrozen, applied_below: state.slots, ..owner };
        } else {
            return None;
        }
        state.owners[token] = Some(owner);
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(WHOLE, |_, state: &State| {
                state.recovers_once(state.manifest) && state.recovers_once(state.backup)
            }),
            Property::sometimes("the signals' replay points differ", |_, state: &State| {
                state.manifest.replay_from == [2, 1]
            }),
            Property::sometimes("a compacted file is deleted", |_, state: &State| {
                state.owners[0].is_some_and(|first| first.manifest.files & 1 == 1)
                    && state.files[0] == 0
            }),
        ]
    }
}

const WHOLE: &str = "the manifest and its backup each give every record once";

#[test]
fn signals_that_flush_apart_lose_and_double_nothing() {
    prove("files", FileLife(None));
}

#[test]
fn each_safeguard_of_files_is_needed() {
    use Safeguard::*;
    for safeguard in [ManifestToken, CaughtUp, HigherFiles, StemsInUse, BackupFiles] {
        refute(safeguard, FileLife(Some(safeguard)), WHOLE);
    }
}
