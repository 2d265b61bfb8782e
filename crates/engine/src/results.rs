//! The result cache holds the replies of tasks step by step, so that a window that has moved computes only its new
//! edge and the steps that a write has touched since.
//!
//! A step is used again only if its [`Stamp`] and the task's own survey show no write within the time
//! that it read. So a late record shows at once, and a flush or a compaction voids nothing.
//!
//! A run that was cut off is tried again in slices, each of which is kept, so retries add up to an answer.

mod by_database;
mod costs;
mod known;
mod page;
mod spread;
mod stamp;
mod stretches;
#[cfg(test)]
mod tests;
mod timeline;
mod whole;

use std::{
    any::{Any, TypeId},
    collections::HashMap,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use quick_cache::{Weighter, sync::Cache};
use serde::Serialize;

use crate::Shard;
pub use by_database::Lineage;
pub use costs::Costs;
pub use known::Known;
pub use page::{Match, Page};
pub use spread::Helpers;
pub use stamp::Stamp;
pub use stretches::{Stretch, Timed};
pub use timeline::{Claim, Timeline};
use treering_core::{Charge, Joint, Result, Signal, Survey, TimeRange, WeakJoint};
use treering_files::Weigh;
pub use whole::Whole;

const TYPICAL_ENTRY_BYTES: u64 = 4 << 10;
/// While it is spliced, a reply is held decoded, twice, and encoded.
const SPLICE_BYTES_PER_REPLY_BYTE: usize = 4;
/// The run under way when a task arrives may miss a write that it must see. The next cannot.
const MAX_RUNS_WAITED_FOR: usize = 2;
/// After a run was cut off, the first slice has this many times fewer steps. Each later one has twice
/// as many as the last, since every slice pays for finding its series again.
const SLICES_OF_A_LOST_RUN: i64 = 8;
const REMEMBERED_LOST_RUNS: usize = 1 << 12;

/// A task whose reply has a part for each of some evenly spaced steps, which depends only on the
/// records in that step's time. Steps are numbered from a fixed origin.
pub trait Stepped: Serialize + Sized + Send + Sync + 'static {
    fn signal(&self) -> Signal;

    fn steps(&self) -> Range<i64>;

    fn step_nanos(&self) -> i64;

    /// A copy of the task that computes only `steps`.
    #[must_use]
    fn at(&self, steps: Range<i64>) -> Self;

    /// The records that its steps depend on.
    fn time(&self) -> TimeRange;

    fn compute(self, shard: &Shard) -> impl Future<Output = Result<Bytes>> + Send;

    /// Whether [`Self::compute`] calls [`Costs::measure`], at a moment of its own choice.
    fn measures_itself(&self) -> bool {
        false
    }

    /// The task as its language's worker takes it, if other nodes may compute some of its steps.
    fn encoded(self) -> Option<Bytes> {
        None
    }

    /// This task's reply from pieces of others', which share no step. A step that none has is
    /// empty. `None` if a piece says something that cannot be traced to a step.
    fn splice(&self, pieces: &[Piece]) -> Result<Option<Bytes>>;
}

/// Some steps of a reply, and their place in another.
pub struct Piece {
    pub reply: Bytes,
    /// Positions among the reply's steps.
    pub kept: Range<usize>,
    /// The position that the first of them gets.
    pub place: usize,
}

impl Piece {
    /// The new position of a step, if it is kept.
    pub fn moved(&self, step: usize) -> Option<usize> {
        self.kept.contains(&step).then(|| step - self.kept.start + self.place)
    }

    /// Copies the kept steps of one of the reply's columns.
    pub fn copy<T: Clone>(&self, from: &[T], to: &mut [T]) {
        to[self.place..][..self.kept.len()].clone_from_slice(&from[self.kept.clone()]);
    }

    fn of(reply: &Bytes, has: &Range<i64>, kept: Range<i64>, first_wanted: i64) -> Self {
        let place = (kept.start - first_wanted) as usize;
        let kept = (kept.start - has.start) as usize..(kept.end - has.start) as usize;
        Self { reply: reply.clone(), kept, place }
    }
}

/// A hash of the tenant, the keys and the task without its steps.
type Question = u128;

struct Entry {
    reply: Bytes,
    known: Known,
    /// Whether splices of the reply have failed, so that it serves only for its very steps.
    is_whole: bool,
}

impl Weigh for Entry {
    fn weight_bytes(&self) -> usize {
        2 * size_of::<Self>() + self.reply.len() + self.known.heap_bytes()
    }
}

/// A cached value of any type, with its weight when it was last kept.
#[derive(Clone)]
struct Kept {
    value: Arc<dyn Any + Send + Sync>,
    bytes: usize,
}

impl Kept {
    fn new<T: Weigh>(value: Arc<T>) -> Self {
        Self { bytes: value.weight_bytes(), value }
    }

    fn value<T: Weigh>(self) -> Arc<T> {
        self.value.downcast().expect("a key names its value's type")
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<(u128, TypeId), Kept> for ByBytes {
    fn weight(&self, _: &(u128, TypeId), kept: &Kept) -> u64 {
        kept.bytes.max(1) as u64
    }
}

/// One node's cached replies, and the runs under way.
pub struct Results {
    cache: Cache<(u128, TypeId), Kept, ByBytes>,
    /// How many steps to begin with, for the questions whose last run did not end.
    first_slices: Cache<Question, i64>,
    running: Mutex<HashMap<Question, WeakJoint<Result<Arc<Entry>>>>>,
    pub costs: Costs,
}

impl Results {
    pub fn new(capacity_bytes: u64) -> Self {
        let options = quick_cache::OptionsBuilder::new()
            // No entry can be larger than its shard.
            .shards(1)
            .estimated_items_capacity((capacity_bytes / TYPICAL_ENTRY_BYTES).max(1) as usize)
            .weight_capacity(capacity_bytes)
            .build()
            .expect("both capacities are set");
        Self {
            cache: Cache::with_options(options, ByBytes, Default::default(), Default::default()),
            first_slices: Cache::new(REMEMBERED_LOST_RUNS),
            running: Mutex::default(),
            costs: Costs::new(),
        }
    }

    /// The value of this type under `key`, unless it has been evicted.
    pub fn kept<T: Weigh>(&self, key: u128) -> Option<Arc<T>> {
        self.cache.get(&(key, TypeId::of::<T>())).map(Kept::value)
    }

    /// The value of this type under `key`, which is made once if there is none.
    pub fn kept_or<T: Weigh>(&self, key: u128, make: impl FnOnce() -> T) -> Arc<T> {
        let make = || Ok::<_, std::convert::Infallible>(Kept::new(Arc::new(make())));
        let Ok(kept) = self.cache.get_or_insert_with(&(key, TypeId::of::<T>()), make);
        kept.value()
    }

    /// Keeps a value, or weighs it again after it has grown.
    pub fn keep<T: Weigh>(&self, key: u128, value: Arc<T>) {
        self.cache.insert((key, TypeId::of::<T>()), Kept::new(value));
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.cache.capacity()
    }

    pub fn clear(&self) {
        self.cache.clear();
    }

    /// One question has one run at a time. A task that has waited for another's run checks the outcome against
    /// its own survey, as it would any kept result.
    async fn reply<T: Stepped>(self: Arc<Self>, shard: &Shard, task: T) -> Result<Bytes> {
        let question = shard.question(&task);
        let kept = self.kept::<Entry>(question);
        let time = kept.map_or(task.time(), |entry| entry.known.time_to_survey(&task));
        let Some(survey) = shard.survey(task.signal(), time).await? else {
            return shard.compute(&task, task.steps()).await;
        };
        let survey = Arc::new(survey);
        let task = Arc::new(task);
        let refresh = |survey| self.clone().refresh(question, shard.clone(), task.clone(), survey);
        // A reply of one step that expiry can change serves only the tasks with the same floor.
        let floor = TimeRange::around([survey.floor]);
        let depends_on_floor = task.steps().count() == 1
            && time.overlaps(floor)
            && stamp::may_have_records(&survey, floor);
        let queue = if depends_on_floor { question ^ survey.floor.0 as u128 } else { question };
        let mut unspent = Some(survey.clone());
        for _ in 0..MAX_RUNS_WAITED_FOR {
            // After a wait, only a new survey is as late as those of the others who have waited.
            let unspent = unspent.take();
            let (run, is_own) = self.join_or_begin(queue, || refresh(unspent));
            match run.wait().await {
                Err(error) if is_own => return Err(error),
                Ok(entry) if is_own || entry.known.serves(&*task, &survey) => {
                    if let Some(reply) = entry.cut(shard, &*task)? {
                        if !is_own {
                            count_hit();
                        }
                        return Ok(reply);
                    }
                }
                _ => {}
            }
        }
        match refresh(unspent).await?.cut(shard, &*task)? {
            Some(reply) => Ok(reply),
            None => shard.compute(&*task, task.steps()).await,
        }
    }

    /// The question's run, and whether it was begun just now.
    fn join_or_begin<F: Future<Output = Result<Arc<Entry>>> + Send + 'static>(
        &self,
        question: Question,
        begin: impl FnOnce() -> F,
    ) -> (Joint<Result<Arc<Entry>>>, bool) {
        let mut running = self.running.lock();
        let unfinished = running.get(&question).and_then(WeakJoint::upgrade);
        if let Some(run) = unfinished.filter(|run| !run.is_finished()) {
            return (run, false);
        }
        if running.len() == running.capacity() {
            running.retain(|_, run| run.upgrade().is_some());
        }
        let run = Joint::new(begin());
        running.insert(question, run.downgrade());
        (run, true)
    }

    /// Brings the question's entry up to date for the task's steps, by a `survey` that the task has just taken
    /// or by a new one.
    ///
    /// A first run is whole: slices would each wait for the store, and most runs end in time.
    async fn refresh<T: Stepped>(
        self: Arc<Self>,
        question: Question,
        shard: Shard,
        task: Arc<T>,
        mut survey: Option<Arc<Survey>>,
    ) -> Result<Arc<Entry>> {
        let mut most_steps = self.first_slices.get(&question).unwrap_or(i64::MAX);
        loop {
            let entry = self.extend(question, &shard, &*task, survey.take(), most_steps).await?;
            if entry.known.has(&task.steps()) {
                self.first_slices.remove(&question);
                return Ok(entry);
            }
            most_steps = most_steps.saturating_mul(2);
        }
    }

    /// Computes the newest `most_steps` of the task's steps that the question's entry lacks, and keeps them.
    async fn extend<T: Stepped>(
        &self,
        question: Question,
        shard: &Shard,
        task: &T,
        survey: Option<Arc<Survey>>,
        most_steps: i64,
    ) -> Result<Arc<Entry>> {
        let wanted = task.steps();
        let old = self.kept::<Entry>(question);
        let mut is_whole = old.as_ref().is_some_and(|old| old.is_whole);
        let old = old.filter(|old| !is_whole || old.known.steps() == wanted);
        let mut known = old
            .as_ref()
            .map_or_else(|| Known::none(wanted.clone()), |old| old.known.moved_to(&wanted));
        let steps = known.steps();
        let time = known.time_to_survey(&task.at(wanted.clone()));
        let survey = match survey.filter(|survey| survey.time.covers(time)) {
            Some(survey) => survey,
            None => shard.survey(task.signal(), time).await?.expect("it has given a survey").into(),
        };
        known.update(&survey, task, &wanted);

        let mut gaps = newest(known.forget_gaps(&wanted), most_steps);
        let gap_steps: i64 = gaps.iter().map(|gap| gap.end - gap.start).sum();
        let window_steps = window_steps(task);
        if gap_steps > window_steps {
            self.first_slices.insert(question, window_steps.max(gap_steps / SLICES_OF_A_LOST_RUN));
        }
        let reply = match &old {
            Some(old) if gaps.is_empty() && old.known.steps() == steps => Some(old.reply.clone()),
            _ if !is_whole && (known.runs().next().is_some() || gaps != [wanted.clone()]) => {
                let fresh = gaps.iter().map(|gap| shard.compute(task, gap.clone()));
                let fresh = gaps.iter().zip(try_join_all(fresh).await?);
                let fresh =
                    fresh.map(|(gap, reply)| Piece::of(&reply, gap, gap.clone(), steps.start));
                let kept = old.iter().flat_map(|old| {
                    let has = old.known.steps();
                    known.runs().map(move |run| Piece::of(&old.reply, &has, run, steps.start))
                });
                let pieces = Vec::from_iter(kept.chain(fresh));
                let spliced = splice(shard, &task.at(steps.clone()), &pieces)?;
                is_whole = spliced.is_none();
                spliced
            }
            _ => None,
        };
        let reply = match reply {
            Some(reply) => {
                known.runs().next().inspect(|_| count_hit());
                reply
            }
            None => {
                known.narrow_to(wanted.clone());
                gaps = vec![wanted.clone()];
                // A copy, because an encoder's buffer can be twice its contents.
                Bytes::copy_from_slice(&shard.compute(task, wanted).await?)
            }
        };
        let stats = shard.query.stats();
        gaps.into_iter().for_each(|gap| known.learn(gap, &stats));
        let entry = Arc::new(Entry { reply, known, is_whole });
        self.keep(question, entry.clone());
        Ok(entry)
    }
}

/// The last `most_steps` steps of some rising gaps.
fn newest(gaps: Vec<Range<i64>>, mut most_steps: i64) -> Vec<Range<i64>> {
    let cut = gaps.into_iter().rev().map(|gap| {
        let steps = most_steps.min(gap.end - gap.start);
        most_steps -= steps;
        gap.end - steps..gap.end
    });
    let mut kept = Vec::from_iter(cut.filter(|gap| !gap.is_empty()));
    kept.reverse();
    kept
}

/// How many steps one step's window spans. A piece with fewer would mostly read what its neighbours do.
fn window_steps<T: Stepped>(task: &T) -> i64 {
    let first = task.steps().start;
    let window = task.at(first..first + 1).time();
    (window.end.0.saturating_sub(window.start.0) / task.step_nanos().max(1)).max(1)
}

impl Entry {
    /// The task's reply, if this has all its steps.
    fn cut<T: Stepped>(&self, shard: &Shard, task: &T) -> Result<Option<Bytes>> {
        let has = self.known.steps();
        let wanted = task.steps();
        if !self.known.has(&wanted) {
            return Ok(None);
        }
        shard.query.record(|stats| stats.merge(self.known.reach()));
        if has == wanted {
            return Ok(Some(self.reply.clone()));
        }
        splice(shard, task, &[Piece::of(&self.reply, &has, wanted.clone(), wanted.start)])
    }
}

fn splice<T: Stepped>(shard: &Shard, task: &T, pieces: &[Piece]) -> Result<Option<Bytes>> {
    let largest = pieces.iter().map(|piece| piece.reply.len()).max().unwrap_or(0);
    let mut held = Charge::new(&shard.query);
    held.add(SPLICE_BYTES_PER_REPLY_BYTE * largest)?;
    Ok(task.splice(pieces)?.map(|reply| Bytes::copy_from_slice(&reply)))
}

/// Counts a task that was answered, at least in part, from kept results.
pub fn count_hit() {
    metrics::counter!("treering_result_cache_hits_total").increment(1);
}

/// Counts the CPU time of building some `kind` of thing that is kept for later queries.
pub fn count_build(kind: &'static str, used: Duration) {
    metrics::histogram!("treering_query_build_seconds", "kind" => kind).record(used);
}

impl Shard {
    /// Names a task for this shard, without its steps.
    ///
    /// A task of one step is a question of its own, or all instants would take turns at one entry.
    pub fn question<T: Stepped>(&self, task: &T) -> Question {
        let steps = task.steps();
        let instant = (steps.end - steps.start == 1).then_some(steps.start);
        self.question_key(&(std::any::type_name::<T>(), instant, task.at(0..1)))
    }

    /// The task's reply. Where results are cached, it computes only the steps that are not known.
    pub async fn reusing<T: Stepped>(&self, task: T) -> Result<Bytes> {
        match self.databases.results() {
            Some(results) if task.measures_itself() => results.reply(self, task).await,
            Some(results) => {
                // Unlike a reply, a cost holds for any time, but only for as many steps.
                let steps = task.steps();
                let like = self.question(&task.at(0..2))
                    ^ (steps.end - steps.start).max(1).ilog2() as u128;
                results
                    .costs
                    .measure(like, &self.query, results.clone().reply(self, task), |_| true)
                    .await
            }
            None => self.compute(&task, task.steps()).await,
        }
    }
}
