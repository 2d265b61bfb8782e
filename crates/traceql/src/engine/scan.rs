//! Reads a search's units in parallel, newest first, and folds what each one yields.

use std::{num::NonZero, sync::Arc};

use tokio::task::JoinSet;
use treering_core::{Query, Result, Shard, TimeRange};
use treering_traces::Reader;

use super::{Frame, Program, Row};

/// A scan that may stop early begins with this many units in flight, and widens as they finish.
const FIRST_WIDTH: usize = 4;

/// Gathers the results of a scan's units, in any order.
pub trait Fold<T> {
    fn add(&mut self, part: T) -> Result<()>;

    /// Whether a unit of this time, or an older one, could still change the result.
    fn wants(&self, _: TimeRange) -> bool {
        true
    }
}

/// Memory that is charged to a query until this is dropped.
pub struct Held {
    query: Query,
    bytes: usize,
}

impl Held {
    pub fn new(query: &Query) -> Self {
        Self { query: query.clone(), bytes: 0 }
    }

    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        self.bytes += bytes;
        self.query.charge(bytes)
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.query.release(self.bytes);
    }
}

/// Calls `digest` on each batch, with the rows that the program returns within `time`.
pub async fn scan<T: Send + 'static>(
    shard: &Shard,
    program: Program,
    time: TimeRange,
    digest: impl Fn(&Frame, Vec<Row>) -> Result<T> + Send + Sync + 'static,
    fold: &mut impl Fold<T>,
) -> Result<()> {
    let mut units = Reader::new(shard.clone()).search(program.search(time)).await?.into_iter();
    let shared = Arc::new((program, digest));
    // Twice the cores, since a unit may wait for the bucket.
    let max_width = 2 * std::thread::available_parallelism().map_or(1, NonZero::get).clamp(8, 16);
    let (mut running, mut width) = (JoinSet::new(), FIRST_WIDTH);
    loop {
        while running.len() < width
            && let Some(unit) = units.next().filter(|unit| fold.wants(unit.time()))
        {
            let (shared, mut held) = (shared.clone(), Held::new(&shard.query));
            running.spawn(async move {
                let (spans, (program, digest)) = (unit.read().await?, &*shared);
                held.grow(spans.span_ids.len() * program.bytes_per_span())?;
                let frame = Frame::new(&spans, &program.projection);
                digest(&frame, program.rows(&frame, time))
            });
        }
        let Some(part) = running.join_next().await else { return Ok(()) };
        fold.add(part??)?;
        width = max_width.min(2 * width);
    }
}
