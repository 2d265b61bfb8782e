//! Compaction: the owner or keeper plans and commits, and any compactor computes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::sleep};
use treering_context::{Context, Lane};
use treering_core::{DatabaseId, Error, FileMeta, Result, Signal, Workspace};
use treering_engine::{Engine, Job, Phase};
use treering_map::{
    Map, MemberId,
    message::{Compaction, Request},
    timers::CALL_TIMEOUT,
};

use crate::{Database, Manifest, State};

const JOBS_PER_TABLE: usize = 2;
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// A damaged file is left out of plans for this long, and then twice as long each time.
const WITHHOLD_FOR: Duration = Duration::from_secs(300);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A job is given up when its compactor has not owned to it for this long, as after a lost reply. One
/// that dies is noticed sooner, through the map.
const REMOTE_SILENCE: Duration = Duration::from_secs(300);
const ASK_COMPACTOR_EVERY: Duration = Duration::from_secs(30);
/// What a job usually holds. It needs this much headroom to start, or half its workspace if that is more.
const JOB_BYTES: u64 = 256 << 20;
/// With less, it makes do with the headroom, down to this part of its workspace.
const LEAST_PART: u64 = 8;
/// A job that has found no room for this long is given up, so that a smaller one can be planned.
const REPLAN_AFTER: Duration = Duration::from_secs(30);

/// This node's capacity for computing compactions, its own and others'.
pub struct Compactor {
    cx: Arc<Context>,
    permits: Semaphore,
    /// The database and stem of each job that is under way here.
    jobs: Mutex<Vec<Weak<(DatabaseId, String)>>>,
    /// A job was given up for want of room, and no plan has found the whole workspace free since.
    is_short: AtomicBool,
}

impl Compactor {
    pub fn new(cx: Arc<Context>) -> Self {
        let permits = Semaphore::new(cx.config.compactions.max(1));
        Self { permits, jobs: Mutex::default(), is_short: false.into(), cx }
    }

    /// Computes another node's compaction, or gives `None` if there is no room for one now. It fails
    /// with [`Error::Limit`], before it writes anything, if there never will be.
    pub async fn try_for_another(&self, work: Compaction) -> Result<Option<Vec<FileMeta>>> {
        if !self.cx.engine(work.signal).fits(&work.job, self.cx.config.workspace) {
            let address = &self.cx.config.address;
            return Err(Error::Limit(format!(
                "the job is too large for the --memory of {address}"
            )));
        }
        self.try_here(work).await
    }

    async fn try_here(&self, work: Compaction) -> Result<Option<Vec<FileMeta>>> {
        let Ok(_permit) = self.permits.try_acquire() else { return Ok(None) };
        let Some(workspace) = self.room_for(&work) else { return Ok(None) };
        self.compute(work, workspace).await.map(Some)
    }

    /// The workspace that a job could have now.
    fn room(&self) -> Workspace {
        let whole = self.cx.config.workspace;
        let headroom = self.cx.config.headroom.bytes();
        let is_enough = headroom >= JOB_BYTES.clamp(whole.bytes / 2, whole.bytes);
        if is_enough { whole } else { Workspace { bytes: headroom } }
    }

    /// A job's buffers shrink to the room. What its inputs take cannot, and may reach as far again
    /// into the memory that the headroom leaves out.
    fn room_for(&self, work: &Compaction) -> Option<Workspace> {
        let whole = self.cx.config.workspace;
        let room = self.room();
        let fits = room.bytes == whole.bytes
            || room.bytes >= whole.bytes / LEAST_PART
                && self.cx.engine(work.signal).fits(&work.job, Workspace { bytes: 2 * room.bytes });
        fits.then_some(room)
    }

    /// Plans do not shrink for a passing shortage, nor while other compactors take the jobs.
    fn room_to_plan_for(&self) -> Workspace {
        let whole = self.cx.config.workspace;
        let room = self.room();
        match self.is_short.fetch_and(room.bytes < whole.bytes, Relaxed) {
            true => Workspace { bytes: room.bytes.max(whole.bytes / LEAST_PART) },
            false => whole,
        }
    }

    /// Waits a moment for a turn and for room here. It fails if there is none from `deadline` on.
    async fn wait_here(
        &self,
        work: &Compaction,
        deadline: Duration,
    ) -> Result<Option<Vec<FileMeta>>> {
        tokio::select! {
            biased;
            Ok(_permit) = self.permits.acquire(), if self.room_for(work).is_some() => {
                if let Some(workspace) = self.room_for(work) {
                    return self.compute(work.clone(), workspace).await.map(Some);
                }
            }
            () = sleep(ASK_AGAIN_AFTER) => {}
        }
        // A job that is under way gives its memory back.
        let is_busy = self.jobs.lock().iter().any(|job| job.strong_count() > 0);
        if self.cx.now() < deadline || is_busy || self.room_for(work).is_some() {
            return Ok(None);
        }
        self.is_short.store(true, Relaxed);
        Err(Error::Overloaded("overloaded: this node is too near its --memory for the job".into()))
    }

    pub fn is_computing(&self, database: DatabaseId, stem: String) -> bool {
        let wanted = (database, stem);
        self.jobs.lock().iter().filter_map(Weak::upgrade).any(|job| *job == wanted)
    }

    async fn compute(&self, work: Compaction, workspace: Workspace) -> Result<Vec<FileMeta>> {
        let job = Arc::new((work.database, work.stem.clone()));
        self.jobs.lock().retain(|other| other.strong_count() > 0);
        self.jobs.lock().push(Arc::downgrade(&job));
        let engine = self.cx.engine(work.signal).clone();
        let files = self.cx.files(work.database).within(workspace);
        let mut writer = files.writer(work.stem);
        // A job of one file expires or erases records, and what is left may soon go too.
        if let Some(class) = self.cx.config.final_storage_class.clone()
            && work.job.inputs.len() > 1
        {
            let engine = engine.clone();
            let inputs = work.job.inputs.clone();
            writer = writer
                .with_classes(move |file| engine.is_final(&inputs, file).then(|| class.clone()));
        }
        let task = async move { engine.compact(&work.job, &files.passing(), &writer).await };
        self.cx.run(Lane::Compaction, task).await
    }

    /// A job is planned for this node's memory, so it stays here if a compactor has too little.
    async fn compute_anywhere(&self, work: Compaction) -> Result<Vec<FileMeta>> {
        let deadline = self.cx.now() + REPLAN_AFTER;
        match self.compute_on_a_compactor(work.clone(), deadline).await {
            Err(Error::Limit(_)) => {}
            computed => return computed,
        }
        loop {
            if let Some(files) = self.wait_here(&work, deadline).await? {
                return Ok(files);
            }
        }
    }

    /// Prefers a node that takes no writes, then this one, then any other with room.
    async fn compute_on_a_compactor(
        &self,
        work: Compaction,
        deadline: Duration,
    ) -> Result<Vec<FileMeta>> {
        loop {
            let map = self.cx.view.map();
            let (idle, busy) = self.other_compactors(&map);
            if let Some(files) = self.try_one_of(&map, &idle, &work).await? {
                return Ok(files);
            }
            // With no compactor anywhere, files would otherwise pile up for ever.
            let computes_here = self.cx.config.roles.compactor || idle.len() + busy.len() == 0;
            if computes_here && let Some(files) = self.try_here(work.clone()).await? {
                return Ok(files);
            }
            if let Some(files) = self.try_one_of(&map, &busy, &work).await? {
                return Ok(files);
            }
            if !computes_here {
                sleep(ASK_AGAIN_AFTER).await;
            } else if let Some(files) = self.wait_here(&work, deadline).await? {
                return Ok(files);
            }
        }
    }

    /// The other compactors: those of this zone, where the inputs are cached, that own no database of the
    /// current epoch, and the rest.
    fn other_compactors(&self, map: &Map) -> (Vec<MemberId>, Vec<MemberId>) {
        let current = map.epoch_at(map.time).into_iter().flat_map(|index| map.databases_of(index));
        let owners: BTreeSet<_> = current.filter_map(|database| database.holding.owner()).collect();
        let zone_of = |id: &MemberId| map.members.get(id).map(|member| &member.zone);
        map.members
            .iter()
            .filter(|&(&id, member)| id != self.cx.id && member.roles.compactor && !member.leaving)
            .map(|(&id, _)| id)
            .partition(|id| !owners.contains(id) && zone_of(id) == zone_of(&self.cx.id))
    }

    /// Offers the work to one of `members`. After an error it may still be writing the stem.
    async fn try_one_of(
        &self,
        map: &Map,
        members: &[MemberId],
        work: &Compaction,
    ) -> Result<Option<Vec<FileMeta>>> {
        let Some(index) = (self.cx.random() as usize).checked_rem(members.len()) else {
            return Ok(None);
        };
        let member = members[index];
        let request = Request::Compact(work.clone());
        let address = &map.members[&member].address;
        tokio::select! {
            biased;
            reply = self.cx.exchange(address, &request, None) => Ok(reply?.0),
            () = self.until_silent(address, work) => {
                Err(Error::Unavailable(format!("compactor {address} gives no sign of the job")))
            }
            _ = self.cx.view.until(|map| !map.members.contains_key(&member)) => {
                Err(Error::Unavailable(format!("compactor {address} has left")))
            }
        }
    }

    async fn until_silent(&self, address: &str, work: &Compaction) {
        let question = Request::IsCompacting { database: work.database, stem: work.stem.clone() };
        let mut heard_at = self.cx.now();
        while self.cx.now() < heard_at + REMOTE_SILENCE {
            sleep(ASK_COMPACTOR_EVERY).await;
            if matches!(self.cx.call(address, &question, CALL_TIMEOUT).await, Ok(true)) {
                heard_at = self.cx.now();
            }
        }
    }
}

/// By name, the files that plans leave out: until when, and for how long.
type Withheld = BTreeMap<String, (Duration, Duration)>;

impl Database {
    pub(crate) async fn keep_compacting(self: Arc<Self>, signal: Signal) -> Result<()> {
        let index = signal as usize;
        let situation =
            |state: &State| (state.manifest.tables[index].version, state.tables[index].phase());
        let mut running = FuturesUnordered::new();
        let mut taken = Vec::<Job>::new();
        let mut withheld = Withheld::new();
        loop {
            let (planned, manifest) =
                self.state.read(|state| (situation(state), state.manifest.clone()));
            let (version, phase) = planned;
            let now = self.cx.now();
            let is_withheld =
                |file: &FileMeta| withheld.get(&file.name).is_some_and(|hold| now < hold.0);
            let list = manifest.table(signal).files.list();
            let jobs = self.shared.compactor.plan(signal, list, phase, is_withheld);
            let is_settled = phase == Phase::Closed && jobs.is_empty() && running.is_empty();
            self.state.update(|state| {
                let inputs = jobs.iter().flat_map(|job| &job.inputs);
                state.tables[index].backlog_bytes = inputs.map(|file| file.size).sum();
                state.tables[index].settled_version = is_settled.then_some(version);
            });
            for job in jobs {
                let is_input =
                    |file: &FileMeta| job.inputs.iter().any(|input| input.name == file.name);
                // A job may have no inputs.
                let is_free =
                    taken.iter().all(|other| *other != job && !other.inputs.iter().any(is_input));
                if is_free && running.len() < JOBS_PER_TABLE {
                    taken.push(job.clone());
                    // The set keeps room for one of its futures even while it is empty.
                    running.push(Box::pin(self.compact(signal, job)));
                }
            }
            tokio::select! {
                biased;
                Some(done) = running.next() => {
                    let (job, damaged) = done?;
                    taken.retain(|other| *other != job);
                    for name in damaged {
                        let period = withheld.get(&name).map_or(WITHHOLD_FOR, |last| last.1 * 2);
                        withheld.insert(name, (self.cx.now() + period, period));
                    }
                }
                () = self.state.until(|state| situation(state) != planned) => {}
            }
        }
    }

    /// Runs a job and commits it. A failure to compute gives the inputs that are to blame.
    pub(crate) async fn compact(&self, signal: Signal, job: Job) -> Result<(Job, Vec<String>)> {
        let database = self.target.database;
        let stem = self.take_stem();
        let work = Compaction { database, signal, job: job.clone(), stem: stem.clone() };
        let outputs = match self.shared.compactor.run(work).await {
            Ok(outputs) => outputs,
            Err(damaged) => {
                self.release_stem(&stem, false);
                return Ok((job, damaged));
            }
        };
        let mut is_committed = false;
        let swap =
            |next: &mut Manifest| is_committed = swap_files(next, signal, &job.inputs, outputs);
        self.commit(swap, None).await?;
        self.release_stem(&stem, is_committed);
        self.shared.compactor.note_committed(database, &job.inputs);
        Ok((job, Vec::new()))
    }
}

impl Compactor {
    /// The jobs that are due, and that have no withheld file.
    pub(crate) fn plan(
        &self,
        signal: Signal,
        list: &[FileMeta],
        phase: Phase,
        is_withheld: impl Fn(&FileMeta) -> bool,
    ) -> Vec<Job> {
        plan_around(&**self.cx.engine(signal), list, (phase, self.room_to_plan_for()), is_withheld)
    }

    /// Computes a job's outputs. A failure gives, after a pause, the inputs that are to blame.
    pub(crate) async fn run(&self, work: Compaction) -> Result<Vec<FileMeta>, Vec<String>> {
        let error = match self.compute_anywhere(work.clone()).await {
            Ok(outputs) => return Ok(outputs),
            Err(error) => error,
        };
        tracing::warn!(database = %work.database, %error, "a compaction failed");
        self.cx.count(|counters| counters.compaction_failures += 1);
        let damaged = self.blame(work.database, &work.job.inputs, &error).await;
        sleep(RETRY_AFTER).await;
        Err(damaged)
    }

    /// Counts a job, and drops its inputs from the caches.
    pub(crate) fn note_committed(&self, database: DatabaseId, inputs: &[FileMeta]) {
        let files = self.cx.files(database);
        inputs.iter().for_each(|file| files.forget(file));
        self.cx.count(|counters| {
            counters.compactions += 1;
            counters.compacted_bytes += inputs.iter().map(|file| file.size).sum::<u64>();
        });
    }

    /// The inputs that are missing or damaged, or all of them if the error will last and none is.
    async fn blame(&self, database: DatabaseId, inputs: &[FileMeta], error: &Error) -> Vec<String> {
        let files = self.cx.files(database);
        let mut damaged = Vec::new();
        for file in inputs.iter().filter(|file| file.size > 0) {
            let found = match error {
                // Which may also mean that a compactor could not be reached.
                Error::Stale(_) => {
                    self.cx.data.download(&files.path(file), Some(0..1)).await.map(drop)
                }
                Error::Corrupt(_) => files.verify(file).await,
                _ => break,
            };
            if let Err(error @ (Error::Stale(_) | Error::Corrupt(_))) = found {
                tracing::error!(%error, "compactions go on without a file: restore it, or accept its loss");
                damaged.push(file.name.clone());
            }
        }
        if damaged.is_empty() && !error.is_transient() {
            damaged.extend(inputs.iter().map(|file| file.name.clone()));
        }
        damaged
    }
}

/// Plans the runs on either side of a withheld file apart, and leaves its own run alone. A job across it
/// would give newer records an older sequence than its, and one within its run would split that run.
fn plan_around(
    engine: &dyn Engine,
    list: &[FileMeta],
    (phase, workspace): (Phase, Workspace),
    is_withheld: impl Fn(&FileMeta) -> bool,
) -> Vec<Job> {
    let withheld = list.iter().filter(|file| is_withheld(file));
    let barriers: BTreeSet<_> = withheld.map(|file| file.sequence).collect();
    if barriers.is_empty() {
        return engine.plan_within(list, phase, workspace);
    }
    let plan = |stretch| {
        let seen = |file: &FileMeta| {
            let is_within = !barriers.contains(&file.sequence)
                && barriers.range(..file.sequence).count() == stretch;
            if is_within { Some(file.clone()) } else { engine.tombstone(file) }
        };
        engine.plan_within(&Vec::from_iter(list.iter().filter_map(seen)), phase, workspace)
    };
    (0..=barriers.len()).rev().flat_map(plan).collect()
}

/// Puts `outputs` where the first input was, unless an input has been dropped meanwhile.
pub(crate) fn swap_files(
    next: &mut Manifest,
    signal: Signal,
    inputs: &[FileMeta],
    outputs: Vec<FileMeta>,
) -> bool {
    let set = &mut next.tables[signal as usize].files;
    let names: BTreeSet<_> = inputs.iter().map(|file| (&file.name, file.size)).collect();
    let is_input = |file: &FileMeta| names.contains(&(&file.name, file.size));
    let mut files: Vec<_> = set.list().iter().filter(|file| !is_input(file)).cloned().collect();
    let has_all = files.len() + names.len() == set.list().len();
    if has_all {
        let at = set.list().iter().position(is_input).unwrap_or(files.len());
        files.splice(at..at, outputs);
        set.set(files.into());
    }
    has_all
}
