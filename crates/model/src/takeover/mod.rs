//! One database under three tokens: the pipelined log, takeover, flushes, compaction and deletion
//! (`database/` in the cluster crate).
//!
//! There is no map, lease or clock here. Any token may claim at any time, and no owner ever learns
//! from anything but the bucket that it has been replaced. A PUT that was once sent may land again
//! at any later time, which covers hedges, lost replies and late writes.

mod bucket;
mod checks;

use bucket::*;
use stateright::{Model, Property};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    Seal,
    SealKept,
    ManifestToken,
    StoredPrefix,
    /// A flush moves another signal's replay point only if that has nothing unflushed.
    CaughtUp,
    /// A sweep spares the files of higher tokens.
    HigherFiles,
    /// A sweep spares the files whose commit is under way.
    StemsInUse,
}

/// What one token may do.
#[derive(Clone, Copy)]
struct Script {
    /// The signals in each slot that it writes.
    slots: &'static [Signals],
    /// How many flushes and compactions it may start.
    files: u8,
}

struct Takeover {
    scripts: &'static [Script],
    removed: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Granted,
    Replaying(Position),
    Recording,
    Serving,
}

/// A flush or compaction whose file is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Job {
    output: u8,
    inputs: Files,
    records: Records,
    /// These signals' replay points move to this slot of the owner's log.
    moves: Signals,
    slot: u8,
    /// It is in the bucket's manifest, but the owner has not had the reply.
    has_landed: bool,
}

/// The index of the compaction among an owner's jobs, after a flush for each signal.
const COMPACTION: usize = SIGNALS;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Owner {
    stage: Stage,
    /// The last that it knows it committed. During replay it also gathers the logs' ends.
    manifest: Manifest,
    /// One bit for each earlier log that it has sent seals to.
    sealed_logs: u8,
    /// One bit for each slot that it knows to be stored.
    stored: u8,
    applied_below: u8,
    unfrozen: Records,
    /// Every record that it would answer a read with.
    visible: Records,
    jobs: [Option<Job>; SIGNALS + 1],
    files_written: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    bucket: Bucket,
    owners: [Owner; TOKENS],
    acknowledged: Records,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    /// `claim_manifest`.
    Claim,
    /// `read_or_seal` on the next slot.
    Replay,
    /// The commit in `recover`.
    RecordEnds,
    /// `store_slot`, with its reply or a read back.
    Store(u8),
    /// A PUT lands, and nobody hears of it.
    LateData(u8),
    LateSeal(Position),
    /// `land`: applies and acknowledges.
    Acknowledge(u8),
    /// `freeze` and `write_frozen`, or computing a compaction.
    Start(usize),
    /// The swap in `commit`.
    Commit(usize),
    /// The rest of `commit`, and `release_stem`.
    Hear(usize),
    /// `trim_log` or `sweep`.
    DeleteSlot(Position),
    DeleteFile(usize),
}

impl Takeover {
    fn holds(&self, safeguard: Safeguard) -> bool {
        self.removed != Some(safeguard)
    }

    /// The places where a log can ever hold data or its first seal.
    fn places(&self) -> impl Iterator<Item = Position> {
        let slots = |(script, token): (&Script, u8)| {
            (0..=script.slots.len() as u8).map(move |slot| (token, slot))
        };
        self.scripts.iter().zip(0..).flat_map(slots)
    }

    fn serving_steps(&self, state: &State, token: u8, mut offer: impl FnMut(Step)) {
        let (owner, script) = (&state.owners[token as usize], self.scripts[token as usize]);
        for slot in 0..script.slots.len() as u8 {
            offer(Step::LateData(slot));
            let is_next = slot == owner.applied_below || !self.holds(Safeguard::StoredPrefix);
            if owner.stored >> slot & 1 == 0 {
                offer(Step::Store(slot));
            } else if is_next && slot >= owner.applied_below {
                offer(Step::Acknowledge(slot));
            }
        }
        let is_committing = owner.jobs.iter().flatten().any(|job| job.has_landed);
        for (index, job) in owner.jobs.iter().enumerate() {
            match job {
                None if owner.files_written < script.files => offer(Step::Start(index)),
                Some(job) if job.has_landed => offer(Step::Hear(index)),
                Some(_) if !is_committing => offer(Step::Commit(index)),
                _ => {}
            }
        }
        let outlived =
            |&at: &Position| owner.manifest.outlived(at, self.holds(Safeguard::SealKept));
        self.places().filter(outlived).map(Step::DeleteSlot).for_each(&mut offer);
        for file in 0..state.bucket.files.len() {
            let is_higher = file / FILES_PER_TOKEN > token as usize;
            let is_in_use = owner.jobs.iter().flatten().any(|job| job.output as usize == file);
            let is_spared = owner.manifest.files >> file & 1 == 1
                || is_higher && self.holds(Safeguard::HigherFiles)
                || is_in_use && self.holds(Safeguard::StemsInUse);
            if state.bucket.files[file] != 0 && !is_spared {
                offer(Step::DeleteFile(file));
            }
        }
    }

    fn claim(&self, bucket: &mut Bucket, owner: &mut Owner, token: u8) -> Option<()> {
        let manifest = &mut bucket.manifest;
        if manifest.token >= Some(token) && self.holds(Safeguard::ManifestToken) {
            return None;
        }
        // A log that was listed behind an open one was never begun.
        let behind_open = manifest.logs.iter_mut().skip_while(|log| **log != Log::Open).skip(1);
        behind_open.for_each(|log| *log = Log::Unlisted);
        (manifest.token, manifest.logs[token as usize]) = (Some(token), Log::Open);
        owner.manifest = *manifest;
        owner.visible = members(manifest.files).fold(0, |all, file| all | bucket.files[file]);
        owner.stage = match owner.replay_from(0, token) {
            Stage::Recording => Stage::Serving,
            replaying => replaying,
        };
        Some(())
    }

    fn replay(&self, bucket: &mut Bucket, owner: &mut Owner, token: u8) -> Option<()> {
        let Stage::Replaying(at) = owner.stage else { return None };
        let log = owner.manifest.logs[at.0 as usize];
        if log == Log::Open && self.holds(Safeguard::Seal) {
            bucket.put_if_absent(at, Slot::Seal);
        }
        match bucket.slot(at) {
            Slot::Data(signals) if log != Log::Ended(at.1) => {
                owner.apply(owner.manifest.unflushed(at, signals));
                owner.stage = Stage::Replaying((at.0, at.1 + 1));
            }
            _ if log == Log::Open || log == Log::Ended(at.1) => {
                owner.manifest.logs[at.0 as usize] = Log::Ended(at.1);
                owner.stage = owner.replay_from(at.0 + 1, token);
            }
            _ => return None,
        }
        Some(())
    }

    fn start(&self, bucket: &mut Bucket, owner: &mut Owner, token: u8, index: usize) -> Option<()> {
        let output = token * FILES_PER_TOKEN as u8 + owner.files_written;
        let slot = owner.applied_below;
        let mut job = Job { output, inputs: 0, records: 0, moves: 0, slot, has_landed: false };
        if index == COMPACTION {
            for file in members(owner.manifest.files) {
                // A missing input fails the job.
                let records = Some(bucket.files[file]).filter(|&records| records != 0)?;
                (job.inputs, job.records) = (job.inputs | 1 << file, job.records | records);
            }
            job.slot = 0;
        } else {
            let other = 1 - index;
            let is_idle = owner.unfrozen & records_of(other) == 0 && owner.jobs[other].is_none();
            let moves_other = is_idle || !self.holds(Safeguard::CaughtUp);
            job.moves = 1 << index | u8::from(moves_other) << other;
            job.records = owner.unfrozen & records_of(index);
            owner.unfrozen &= !job.records;
        }
        bucket.files[output as usize] = job.records;
        (owner.jobs[index], owner.files_written) = (Some(job), owner.files_written + 1);
        (job.records != 0).then_some(())
    }

    /// Compare-and-swap. An owner has one commit in flight, so only another's claim can fail it.
    fn swap(&self, bucket: &mut Bucket, next: Manifest) -> Option<()> {
        let is_own = bucket.manifest.token == next.token;
        (is_own || !self.holds(Safeguard::ManifestToken)).then(|| bucket.manifest = next)
    }
}

impl Owner {
    fn replay_from(&mut self, log: u8, own: u8) -> Stage {
        let Some(at) = self.manifest.first_needed(log).filter(|at| at.0 < own) else {
            return Stage::Recording;
        };
        self.sealed_logs |= u8::from(self.manifest.logs[at.0 as usize] == Log::Open) << at.0;
        Stage::Replaying(at)
    }

    fn apply(&mut self, records: Records) {
        self.unfrozen |= records;
        self.visible |= records;
    }

    fn manifest_after(&self, job: Job, token: u8) -> Manifest {
        let mut next = self.manifest;
        next.files = next.files & !job.inputs | 1 << job.output;
        for signal in members(job.moves.into()) {
            next.replay_from[signal] = next.replay_from[signal].max((token, job.slot));
        }
        next
    }
}

impl Model for Takeover {
    type State = State;
    type Action = (u8, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (owner, token) in state.owners.iter().zip(0..self.scripts.len() as u8) {
            let mut offer = |step| actions.push((token, step));
            if self.holds(Safeguard::Seal) {
                let sealed = self.places().filter(|at| owner.sealed_logs >> at.0 & 1 == 1);
                sealed.map(Step::LateSeal).for_each(&mut offer);
            }
            match owner.stage {
                Stage::Granted => offer(Step::Claim),
                Stage::Replaying(_) => offer(Step::Replay),
                Stage::Recording => offer(Step::RecordEnds),
                Stage::Serving => self.serving_steps(state, token, offer),
            }
        }
    }

    fn next_state(&self, last: &State, (token, step): Self::Action) -> Option<State> {
        let mut state = *last;
        let (bucket, owner) = (&mut state.bucket, &mut state.owners[token as usize]);
        let signals = |slot: u8| self.scripts[token as usize].slots[slot as usize];
        match step {
            Step::Claim => self.claim(bucket, owner, token)?,
            Step::Replay => self.replay(bucket, owner, token)?,
            Step::RecordEnds => {
                self.swap(bucket, owner.manifest)?;
                owner.stage = Stage::Serving;
            }
            Step::Store(slot) => {
                let found = bucket.put_if_absent((token, slot), Slot::Data(signals(slot)));
                owner.stored |= u8::from(found != Slot::Seal) << slot;
            }
            Step::LateData(slot) => {
                bucket.put_if_absent((token, slot), Slot::Data(signals(slot)));
            }
            Step::LateSeal(at) => {
                bucket.put_if_absent(at, Slot::Seal);
            }
            Step::Acknowledge(slot) => {
                let records = records_at((token, slot), signals(slot));
                owner.apply(records);
                owner.applied_below = slot + 1;
                state.acknowledged |= records;
            }
            Step::Start(index) => self.start(bucket, owner, token, index)?,
            Step::Commit(index) => {
                self.swap(bucket, owner.manifest_after(owner.jobs[index]?, token))?;
                owner.jobs[index].as_mut()?.has_landed = true;
            }
            Step::Hear(index) => {
                let job = owner.jobs[index].take()?;
                owner.manifest = owner.manifest_after(job, token);
            }
            Step::DeleteSlot(at) => bucket.set(at, Slot::Free),
            Step::DeleteFile(file) => bucket.files[file] = 0,
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        checks::properties(self)
    }
}
