//! Reads a search's units in parallel, newest first, and folds what each one yields.

use std::sync::Arc;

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
const SLIVER_MIN_UNITS: usize = 3;
const SLIVERS_PER_SLICE: i64 = 16;
const EXPECTED_BATCH_SPANS: usize = 128 << 10;
/// About what the reader holds for a span, and for each of its columns.
const READ_SPAN_BYTES: usize = 64;
const READ_VALUE_BYTES: usize = 12;

/// Gathers the results of a scan's units, in any order.
pub trait Fold<T> {
    /// Whether a few new spans may satisfy it, and seeing a span twice changes nothing.
    const WANTS_NEWEST: bool = false;

    fn add(&mut self, part: T) -> Result<()>;

    /// Whether a unit of this time, or an older one, could still change the result.
    fn wants(&self, _: TimeRange) -> bool {
        true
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

    pub fn spawn(
        &mut self,
        read: impl Future<Output = Result<Spans>> + Send + 'static,
        digest: impl FnOnce(&Program, &Frame) -> Result<T> + Send + 'static,
    ) {
        let (program, mut held) = (self.program.clone(), Charge::new(&self.query));
        let wanted = Arc::downgrade(&self.wanted);
        self.tasks.spawn(async move {
            let spans = read.await?;
            let rows = spans.span_ids.len();
            held.add(rows * program.bytes_per_span())?;
            Ok((rows, digest(&program, &Frame::new(&spans, &program.projection, wanted))?))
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
    let units = reader.search(program.search(time)).await?;
    // Each round's units, after the times that it adds.
    let rounds = match newest_sliver(&units).filter(|_| F::WANTS_NEWEST) {
        Some(sliver) => vec![
            (sliver, reader.search(program.search(sliver)).await?),
            (TimeRange::new(time.start, sliver.start), units),
        ],
        None => vec![(time, units)],
    };
    let columns = program.projection.fields().len();
    let span_bytes = READ_SPAN_BYTES + columns * READ_VALUE_BYTES + program.bytes_per_span();
    let budget_spans = shard.query.limits().memory_bytes as usize / MEMORY_SHARES / span_bytes;
    let (digest, mut running) = (Arc::new(digest), Evaluations::new(&shard.query, program));
    let (mut width, mut largest_batch) = (FIRST_WIDTH, None);
    for (added, units) in rounds {
        let mut units = units.into_iter();
        loop {
            let affordable = budget_spans / largest_batch.unwrap_or(EXPECTED_BATCH_SPANS);
            while running.tasks.len() < affordable.clamp(1, width)
                && let Some(unit) =
                    units.next().filter(|unit| fold.wants(unit.time().intersect(added)))
            {
                let digest = digest.clone();
                running.spawn(unit.read(), move |program, frame| {
                    digest(frame, program.rows(frame, time))
                });
            }
            let Some((spans, part)) = running.next().await? else { break };
            fold.add(part)?;
            largest_batch = largest_batch.max(Some(spans.max(EXPECTED_BATCH_SPANS / 8)));
            width = MAX_WIDTH.min(2 * width);
        }
    }
    Ok(())
}

/// The end of the newest slice of time, if that slice is large. Its units differ by key, so all of
/// them must be read to find its newest spans, unless the few files of its end have enough.
fn newest_sliver(units: &[Unit]) -> Option<TimeRange> {
    let slice = units.first()?.time();
    let is_large =
        units.iter().filter(|unit| unit.time().overlaps(slice)).count() >= SLIVER_MIN_UNITS;
    let length_nanos = slice.end.0.saturating_sub(slice.start.0) / SLIVERS_PER_SLICE;
    is_large.then(|| TimeRange::new(slice.end.plus_nanos(-length_nanos), slice.end))
}
