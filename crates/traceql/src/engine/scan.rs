//! Reads a search's units in parallel, newest first, and folds what each one yields.

use std::{collections::VecDeque, sync::Arc};

use tokio::task::JoinSet;
use treering_core::{Charge, Query, Result, Shard, TimeRange};
use treering_traces::{Reader, Spans, Unit};

use super::{Frame, Program, Row};

/// A scan that may stop early begins with this many units in flight, and widens as they finish.
const FIRST_WIDTH: usize = 4;
/// More than most nodes have cores, since a unit may wait for the bucket.
const MAX_WIDTH: usize = 32;
/// Units in flight get one of this many shares of the query's memory. Without that bound, a wide
/// scan would fail where a narrower one succeeds.
const MEMORY_SHARES: usize = 4;
/// A scan for the newest spans first evaluates about this many of each unit.
const NEWEST_SPANS: usize = 256;
const EXPECTED_BATCH_SPANS: usize = 128 << 10;
/// About what the reader holds for a span, and for each of its columns.
const READ_SPAN_BYTES: usize = 64;
const READ_VALUE_BYTES: usize = 12;

/// Gathers the results of a scan's units, in any order.
pub trait Fold<T> {
    /// Whether a few new spans may satisfy it, and seeing a span twice changes nothing.
    const WANTS_NEWEST: bool = false;

    fn add(&mut self, part: T) -> Result<()>;

    /// The starts of the spans that could still change the result.
    fn wanted(&self) -> TimeRange {
        TimeRange::ALL
    }
}

/// Tasks that evaluate one program. Dropping this aborts them, and those that are busy give up.
pub struct Evaluations<T> {
    tasks: JoinSet<Result<(usize, T)>>,
    program: Arc<Program>,
    query: Query,
    wanted: Arc<()>,
}

impl<T: Send + 'static> Evaluations<T> {
    pub fn new(query: &Query, program: Program) -> Self {
        let (program, query) = (Arc::new(program), query.clone());
        Self { tasks: JoinSet::new(), program, query, wanted: Arc::default() }
    }

    /// `read` may hand `digest` something besides the spans.
    pub fn spawn<Extra>(
        &mut self,
        read: impl Future<Output = Result<(Spans, Extra)>> + Send + 'static,
        digest: impl FnOnce(&Program, &Frame, Extra) -> Result<T> + Send + 'static,
    ) {
        let (program, mut held) = (self.program.clone(), Charge::new(&self.query));
        let wanted = Arc::downgrade(&self.wanted);
        self.tasks.spawn(async move {
            let (spans, extra) = read.await?;
            let rows = spans.span_ids.len();
            held.add(rows * program.bytes_per_span())?;
            Ok((rows, digest(&program, &Frame::new(&spans, &program.projection, wanted), extra)?))
        });
    }

    /// The next result to be ready, after the size of its batch.
    pub async fn next(&mut self) -> Result<Option<(usize, T)>> {
        self.tasks.join_next().await.map(|joined| joined?).transpose()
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
    let (digest, mut running) = (Arc::new(digest), Evaluations::new(&shard.query, program));
    let (mut width, mut largest_batch) = (FIRST_WIDTH, None);
    let (mut unplanned, mut is_first) = (time, F::WANTS_NEWEST);
    while !unplanned.intersect(fold.wanted()).is_empty() {
        let search = running.program.search(unplanned.intersect(fold.wanted()));
        let (planned_from, units) = match std::mem::take(&mut is_first) {
            true => reader.search_newest(search).await?,
            false => (time.start, reader.search(search).await?),
        };
        unplanned.end = planned_from;
        // Each unit, and how many of its spans to read at first.
        let count = F::WANTS_NEWEST.then_some(NEWEST_SPANS);
        let mut queue: VecDeque<_> = units.into_iter().map(|unit| (unit, count)).collect();
        loop {
            let affordable = budget_spans / largest_batch.unwrap_or(EXPECTED_BATCH_SPANS);
            while running.tasks.len() < affordable.clamp(1, width)
                && let Some((unit, count)) = queue.pop_front()
            {
                let Some(unit) = unit.within(fold.wanted()) else { continue };
                let digest = digest.clone();
                running.spawn(read(unit, count), move |program, frame, rest| {
                    Ok((digest(frame, program.rows(frame, time))?, rest))
                });
            }
            let Some((spans, (part, rest))) = running.next().await? else { break };
            fold.add(part)?;
            // The rest follows its slice's other units, whose spans may make it needless.
            if let Some(rest) = rest {
                let at = queue.iter().take_while(|(unit, _)| unit.time().end > rest.time().end);
                queue.insert(at.count(), (rest, None));
            }
            // The newest spans of one unit say nothing of the size of another's rest.
            let least = EXPECTED_BATCH_SPANS / if F::WANTS_NEWEST { 1 } else { 8 };
            largest_batch = largest_batch.max(Some(spans.max(least)));
            width = MAX_WIDTH.min(2 * width);
        }
    }
    Ok(())
}

async fn read(unit: Unit, newest: Option<usize>) -> Result<(Spans, Option<Unit>)> {
    match newest {
        Some(count) => unit.read_newest(count).await,
        None => Ok((unit.read().await?, None)),
    }
}
