//! The time in which an id may have samples, which is what lets writers and queries leave ended
//! series alone.
//!
//! Labels are written once, with the time of their first sample. What is learnt later, that the
//! series has an earlier sample or has ended, is written as a [`Mark`], until a compaction folds
//! it into the labels.

use bytes::Bytes;
use foldhash::HashMap;
use treering_core::{FileMeta, Labels, Result, TimeRange};
use treering_files::Files;

use crate::{
    codec::{
        Effort, Encoded, Format, Value,
        cursor::{Cursor, Put},
        deflate, ids, inflate,
    },
    id::Id,
    samples::{Millis, Run, Samples},
    segment::Merge,
};

const TICK_BITS: u32 = 18;

/// A time to within four minutes or so, which is enough to prune by and costs almost nothing to
/// store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tick(pub i32);

impl Tick {
    /// Every millisecond that a `Timestamp` can hold has a tick of its own range.
    #[inline]
    pub fn of(time_ms: i64) -> Self {
        Self((time_ms >> TICK_BITS).clamp(i32::MIN.into(), i32::MAX.into()) as i32)
    }

    #[inline]
    pub fn is_shared_by(one_ms: i64, other_ms: i64) -> bool {
        (one_ms ^ other_ms) >> TICK_BITS == 0
    }

    #[inline]
    pub const fn first_ms(self) -> i64 {
        (self.0 as i64) << TICK_BITS
    }

    #[inline]
    pub const fn last_ms(self) -> i64 {
        self.first_ms() | ((1 << TICK_BITS) - 1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    /// The id may have samples from this time on.
    Began,
    /// The id has no later sample, and will never be written to again.
    Ended,
}

impl Value for Mark {
    const KIND: u8 = 8;

    type Opened = (Samples<Self>, Millis);

    fn block_weight(_: Effort) -> usize {
        64 << 10
    }

    fn weight(values: &[Self]) -> usize {
        values.len()
    }

    fn same(&self, other: &Self) -> bool {
        self == other
    }

    fn encode(runs: &[Run<'_, Self>], effort: Effort, out: &mut Encoded) {
        let mut plain = Vec::new();
        let mut last_id = Id::MIN;
        let mut last_ms = 0i64;
        for run in runs {
            for (&time_ms, &mark) in run.times.iter().zip(run.values) {
                ids::put(&mut plain, &mut last_id, run.id);
                plain.put_signed(time_ms.wrapping_sub(last_ms));
                plain.push(mark as u8);
                last_ms = time_ms;
            }
        }
        deflate(&plain, effort, &mut out.block);
    }

    fn open(block: Bytes, format: Format, window: Millis) -> Result<Self::Opened> {
        let plain = inflate(&block)?;
        let mut rows = Vec::new();
        let mut samples = Samples::default();
        let mut cursor = Cursor(&plain);
        let mut id = Id::MIN;
        let mut time_ms = 0i64;
        while !cursor.0.is_empty() {
            ids::take(&mut cursor, &mut id, format)?;
            time_ms = time_ms.wrapping_add(cursor.signed()?);
            let mark = if cursor.byte()? == Self::Began as u8 { Self::Began } else { Self::Ended };
            rows.push((id, time_ms, mark));
        }
        for (id, times, marks) in by_series(&rows) {
            samples.push(id, &times, &marks);
        }
        Ok((samples, window))
    }
}

/// Gathers marks that are in order of id and time.
pub fn by_series(rows: &[(Id, i64, Mark)]) -> impl Iterator<Item = (Id, Vec<i64>, Vec<Mark>)> {
    rows.chunk_by(|a, b| a.0 == b.0).map(|of_series| {
        let (times, marks) = of_series.iter().map(|row| (row.1, row.2)).unzip();
        (of_series[0].0, times, marks)
    })
}

/// Whether a file of living series or of marks was given an end in time because it was lost. It
/// stays as it is until retention takes it, even if it is restored.
pub fn is_cut_off(file: &FileMeta) -> bool {
    file.time.start == TimeRange::ALL.start && file.time != TimeRange::ALL
}

/// The lives to look for among the labels of `list`, for samples in `window`. A restored gap stores its
/// series' labels with its own times alone, and those may be all that is left once a file is given up.
pub fn lives_for(list: &[FileMeta], window: Millis) -> Millis {
    let given_up = list.iter().filter(|file| file.size == 0 && Labels::holds(file));
    let times = given_up.map(|file| file.time).filter(|time| time.overlaps(window.range()));
    times.map(Millis::within).fold(window, |all, time| all.include(time.first).include(time.last))
}

/// Whether a file has the labels of series that have ended. Only those have an end in time.
pub fn holds_ended(file: &FileMeta) -> bool {
    Labels::holds(file) && file.time != TimeRange::ALL && !is_cut_off(file)
}

/// Whether a file has the labels of series that had not ended when it was written.
pub fn holds_living(file: &FileMeta) -> bool {
    Labels::holds(file) && file.time == TimeRange::ALL
}

/// What a database's files of marks say.
#[derive(Default)]
pub struct Marks {
    pub began_ms: HashMap<Id, i64>,
    pub ended_ms: HashMap<Id, i64>,
}

impl Marks {
    pub async fn read(files: &Files, list: &[FileMeta]) -> Result<Self> {
        let mut merge = Merge::<Mark>::open(files, list).await?;
        let mut marks = Self::default();
        while let Some(Run { id, times, values }) = merge.next().await? {
            for (&time_ms, &mark) in times.iter().zip(values) {
                marks.add(id, time_ms, mark);
            }
        }
        Ok(marks)
    }

    /// Of an id's marks of one kind, the earliest counts.
    pub fn add(&mut self, id: Id, time_ms: i64, mark: Mark) {
        let known = if mark == Mark::Ended { &mut self.ended_ms } else { &mut self.began_ms };
        let earliest = known.entry(id).or_insert(time_ms);
        *earliest = time_ms.min(*earliest);
    }

    /// The first time of an id whose labels give `first_ms`.
    pub fn first_ms(&self, id: Id, first_ms: i64) -> i64 {
        self.began_ms.get(&id).map_or(first_ms, |&began_ms| began_ms.min(first_ms))
    }

    /// The ends with the highest ordinal and with the latest time. These two are kept for good,
    /// so that no owner reuses an id or overlooks an ended series.
    pub fn extremes(&self) -> Option<[(Id, i64); 2]> {
        let ends = || self.ended_ms.iter().map(|(&id, &time_ms)| (id, time_ms));
        let highest = ends().max_by_key(|&(id, _)| (id.ordinal, id))?;
        Some([highest, ends().max_by_key(|&(id, time_ms)| (time_ms, id))?])
    }
}
