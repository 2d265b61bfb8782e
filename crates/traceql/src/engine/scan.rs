//! Reads a search's units in parallel, newest first, and folds what each one yields.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use futures::{StreamExt, stream::FuturesUnordered};
use treering_core::{Charge, Progress, Query, Result, TimeRange, Timestamp, budget};
use treering_engine::Shard;
use treering_traces::{LEAST_LONG_NANOS, Reader, Spans, Unit};

use super::{Frame, Program, Row};

/// A scan that may stop early begins with this many units in flight, and widens as they finish.
const FIRST_WIDTH: usize = 4;
/// More than most nodes have cores, since a unit may wait for the bucket.
const MAX_WIDTH: usize = 32;
/// Units in flight get one of this many shares of the query's memory. Without that bound, a wide
/// scan would fail where a narrower one succeeds.
const MEMORY_SHARES: usize = 4;
/// When the newest spans were not enough, this many times more are read.
const GROWTH: usize = 8;
const MAX_NEWEST: usize = 1 << 20;
/// A search for long traces turns to the trace index at once if that is smaller. For each time that
/// it doubles, the search first reads a batch with no match. Those double too.
const QUICK_INDEX_BYTES: u64 = 64 << 20;
const EXPECTED_BATCH_SPANS: usize = 128 << 10;
/// About what the reader holds for a span, and for each of its columns.
const READ_SPAN_BYTES: usize = 64;
const READ_VALUE_BYTES: usize = 12;

/// Gathers the results of a scan's units, in any order.
pub trait Fold<T> {
    /// About how many of the newest spans may satisfy it, if seeing a span twice changes nothing.
    fn newest_spans(&self) -> Option<usize> {
        None
    }

    /// Whether it is never satisfied before the end.
    fn needs_all(&self) -> bool {
        false
    }

    fn add(&mut self, part: T) -> Result<()>;

    /// The starts of the spans that could still change the result.
    fn wanted(&self) -> TimeRange {
        TimeRange::ALL
    }
}

/// Tasks that evaluate one program. Dropping this aborts them, and those that are busy give up.
pub struct Evaluations<T> {
    tasks: FuturesUnordered<budget::Task<Result<(usize, T, Charge)>>>,
    program: Arc<Program>,
    query: Query,
    wanted: Arc<()>,
}

impl<T: Send + 'static> Evaluations<T> {
    pub fn new(query: &Query, program: Program) -> Self {
        let program = Arc::new(program);
        let query = query.clone();
        Self { tasks: FuturesUnordered::new(), program, query, wanted: Arc::default() }
    }

    /// `read` may hand `digest` something besides the spans.
    pub fn spawn<Extra>(
        &mut self,
        read: impl Future<Output = Result<(Spans, Extra)>> + Send + 'static,
        digest: impl FnOnce(&Program, &Frame, Extra) -> Result<T> + Send + 'static,
    ) {
        let program = self.program.clone();
        let query = self.query.clone();
        let wanted = Arc::downgrade(&self.wanted);
        self.tasks.push(budget::spawn(async move {
            let (spans, extra) = read.await?;
            let rows = spans.span_ids.len();
            let mut held = Charge::new(&query);
            held.add(rows * program.bytes_per_span())?;
            let frame = Frame::new(&spans, &query, &program.projection, wanted);
            let result = digest(&program, &frame, extra)?;
            Ok((rows, result, frame.finish()?))
        }));
    }

    /// The next result to be ready, after the size of its batch. The caller counts what it keeps.
    pub async fn next(&mut self) -> Result<Option<(usize, T)>> {
        Ok(self.tasks.next().await.transpose()?.map(|(rows, result, _)| (rows, result)))
    }
}

/// Calls `digest` on each batch, with the rows that the program returns within `time`.
pub async fn scan<T: Send + 'static, F: Fold<T>>(
    shard: &Shard,
    program: Program,
    time: TimeRange,
    digest: impl Fn(&Frame, Vec<Row>) -> Result<T> + Send + Sync + 'static,
    fold: &mut F,
) -> Result<()> {
    let reader = Reader::new(shard.clone());
    let columns = program.projection.fields().len();
    let span_bytes = READ_SPAN_BYTES + columns * READ_VALUE_BYTES + program.bytes_per_span();
    let budget_spans = shard.query.limits().memory_bytes as usize / MEMORY_SHARES / span_bytes;
    let digest = Arc::new(digest);
    let mut running = Evaluations::new(&shard.query, program);
    let mut newest = fold.newest_spans();
    let mut unplanned = time;
    let mut largest_batch = None;
    let mut width = if newest.is_some() { FIRST_WIDTH } else { MAX_WIDTH };
    // Once a unit was not enough, many are split at once, which takes little memory.
    let mut goes_far = false;
    let least_nanos = running.program.least_trace_nanos;
    let mut until_index = (least_nanos >= LEAST_LONG_NANOS).then_some(0);
    if until_index.is_some() && newest.is_some() {
        let bytes = reader.long_search_bytes().await?;
        until_index = Some((1 + bytes / QUICK_INDEX_BYTES).ilog2());
        width = 1;
    }
    while !unplanned.intersect(fold.wanted()).is_empty() {
        let search = running.program.search(unplanned.intersect(fold.wanted()));
        let mut long = None;
        if until_index.take_if(|left| *left == 0).is_some() {
            long = reader.search_long(search.clone(), least_nanos).await?;
        }
        let (mut planned_from, units) = match (long, newest) {
            (Some(long), _) if newest.is_some() || long.0 <= search.time.start => long,
            (_, Some(count)) => reader.search_newest(search, count).await?,
            (_, None) => (time.start, reader.search(search).await?),
        };
        let mut queue = Queue::default();
        let progress = Progress::new(&shard.query);
        let share = 1.0 / units.len() as f64;
        let mut done = 0.0;
        let reads_all = fold.needs_all() && running.program.counts.is_none();
        units.into_iter().for_each(|unit| queue.push(Step { unit, share, state: State::Planned }));
        loop {
            let affordable = budget_spans / largest_batch.unwrap_or(EXPECTED_BATCH_SPANS);
            let most = |step: &Step| match goes_far && matches!(step.state, State::Planned) {
                true => MAX_WIDTH,
                false => affordable.clamp(1, width),
            };
            while let Some(step) = queue.pop_if(|step| running.tasks.len() < most(step)) {
                let Some(unit) = step.unit.within(fold.wanted()) else { continue };
                let digest = digest.clone();
                running.spawn(
                    Step { unit, ..step }.take(newest, goes_far),
                    move |program, frame, next| {
                        let has_spans = !frame.all_rows().is_empty();
                        let rows = has_spans.then(|| program.rows(frame, time));
                        let part = rows
                            .map(|rows| Result::<_>::Ok((rows.is_empty(), digest(frame, rows)?)));
                        Ok((part.transpose()?, next, step.share))
                    },
                );
            }
            let Some((spans, (part, next, share))) = running.next().await? else { break };
            if reads_all && next.is_empty() {
                done += share;
                progress.check(done + share * running.tasks.len() as f64)?;
            }
            // Blocks that a split has found may well be enough, so they do not widen the scan.
            let was_read = part.is_some() || next.is_empty();
            width = MAX_WIDTH.min(width + usize::from(was_read));
            next.into_iter().for_each(|step| queue.push(step));
            if let Some((is_empty, part)) = part {
                fold.add(part)?;
                // While the spans that were read are not enough, more are read at a time.
                if fold.wanted().start == Timestamp::MIN {
                    newest = newest.map(|count| count.saturating_mul(2).min(MAX_NEWEST));
                }
                // The newest spans of one unit say nothing of the size of another's rest.
                let least = EXPECTED_BATCH_SPANS / if newest.is_some() { 1 } else { 8 };
                largest_batch = largest_batch.max(Some(spans.max(least)));
                if is_empty && fold.wanted().start == Timestamp::MIN {
                    until_index = until_index.map(|left| left - 1);
                }
            }
            if until_index == Some(0) {
                planned_from = unplanned.end;
                width = FIRST_WIDTH;
                running.tasks.clear();
                break;
            }
            goes_far = (goes_far || was_read) && fold.wanted().start == Timestamp::MIN;
        }
        unplanned.end = planned_from;
        newest = newest.map(|count| count.saturating_mul(GROWTH).min(MAX_NEWEST));
    }
    Ok(())
}

#[derive(Clone, Copy)]
enum State {
    Planned,
    Split,
    /// The source's newest spans have been read already.
    Rest,
}

struct Step {
    unit: Unit,
    /// Of the whole scan.
    share: f64,
    state: State,
}

impl Step {
    /// Splits the unit, or reads it or its `newest` spans, and returns the steps that are left of it.
    async fn take(self, newest: Option<usize>, goes_far: bool) -> Result<(Spans, Vec<Self>)> {
        let steps = |units: Vec<_>, state| {
            let share = self.share / units.len() as f64;
            Vec::from_iter(units.into_iter().map(|unit| Self { unit, share, state }))
        };
        match (self.state, newest) {
            (State::Planned, _) if goes_far => {
                Ok((Spans::default(), steps(self.unit.split_and_fetch().await?, State::Split)))
            }
            (State::Planned, _) => {
                Ok((Spans::default(), steps(self.unit.split().await?, State::Split)))
            }
            (State::Split, Some(count)) => {
                let (spans, rest) = self.unit.read_newest(count).await?;
                Ok((spans, steps(Vec::from_iter(rest), State::Rest)))
            }
            _ => Ok((self.unit.read().await?, Vec::new())),
        }
    }
}

/// Steps by the end of their time, and then by age.
#[derive(Default)]
struct Queue {
    steps: BTreeMap<(Timestamp, Reverse<usize>), Step>,
    pushed: usize,
}

impl Queue {
    fn pop_if(&mut self, may_start: impl FnOnce(&Step) -> bool) -> Option<Step> {
        self.steps.last_entry().filter(|next| may_start(next.get())).map(|next| next.remove())
    }

    fn push(&mut self, step: Step) {
        self.pushed += 1;
        self.steps.insert((step.unit.time().end, Reverse(self.pushed)), step);
    }
}
