//! The time in which an id may have samples, which is what lets writers and queries leave ended
//! series alone.
//!
//! Labels are written once, with the time of their first sample. What is learnt later, that the
//! series has an earlier sample or has ended, is written as a [`Mark`], until a compaction folds
//! it into the labels.

use foldhash::HashMap;
use treering_core::{FileMeta, Files, Labels, Result, TimeRange};

use crate::{
    codec::{
        Effort, Value,
        cursor::{Cursor, Put},
        deflate, inflate,
    },
    id::Id,
    samples::{Gather, Millis, Run, Wanted},
    segment::{Scan, Segment},
};

const TICK_BITS: u32 = 18;

/// A time to within four minutes or so, which is enough to prune by and costs almost nothing to
/// store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tick(pub i32);

impl Tick {
    /// Every millisecond that a `Timestamp` can hold has a tick of its own range.
    #[inline]
    pub fn of(time_ms: i64) -> Self {
        Self((time_ms >> TICK_BITS).clamp(i32::MIN.into(), i32::MAX.into()) as i32)
    }

    #[inline]
    pub fn first_ms(self) -> i64 {
        i64::from(self.0) << TICK_BITS
    }

    #[inline]
    pub fn last_ms(self) -> i64 {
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
    const KIND: u8 = 4;

    fn block_weight(_: Effort) -> usize {
        64 << 10
    }

    fn weight(values: &[Self]) -> usize {
        values.len()
    }

    fn same(&self, other: &Self) -> bool {
        self == other
    }

    fn encode(runs: &[Run<'_, Self>], effort: Effort, out: &mut Vec<u8>) {
        let (mut plain, mut last_id, mut last_ms) = (Vec::new(), 0, 0i64);
        for run in runs {
            for (&time_ms, &mark) in run.times.iter().zip(run.values) {
                plain.put_varint(run.id - last_id);
                plain.put_signed(time_ms.wrapping_sub(last_ms));
                plain.push(mark as u8);
                (last_id, last_ms) = (run.id, time_ms);
            }
        }
        deflate(&plain, effort, out);
    }

    fn decode(block: &[u8], mut wanted: Wanted<'_>, out: &mut Gather<Self>) -> Result<()> {
        let plain = inflate(block)?;
        let (mut cursor, mut id, mut time_ms) = (Cursor(&plain), 0u64, 0i64);
        while !cursor.0.is_empty() {
            id = id.wrapping_add(cursor.varint()?);
            time_ms = time_ms.wrapping_add(cursor.signed()?);
            let mark = if cursor.byte()? == Self::Began as u8 { Self::Began } else { Self::Ended };
            if let Some(slot) = wanted.slot(id) {
                out.times.push(time_ms);
                out.values.push(mark);
                out.close(slot);
            }
        }
        Ok(())
    }
}

/// Whether a file has the labels of series that have ended. Only those have an end in time.
pub fn holds_ended(file: &FileMeta) -> bool {
    file.kind == Labels::KIND && file.time != TimeRange::ALL
}

/// Whether a file has the labels of series that had not ended when it was written.
pub fn holds_living(file: &FileMeta) -> bool {
    file.kind == Labels::KIND && file.time == TimeRange::ALL
}

/// What a database's files of marks say.
#[derive(Default)]
pub struct Marks {
    pub began_ms: HashMap<Id, i64>,
    pub ended_ms: HashMap<Id, i64>,
}

impl Marks {
    pub async fn read(files: &Files, list: &[FileMeta]) -> Result<Self> {
        let segments = Segment::open_all::<Mark>(files, list).await?;
        let (mut scan, mut marks) = (Scan::default(), Self::default());
        scan.add(&segments, Wanted::ALL, Millis::ALL);
        scan.run(&mut Gather::<Mark>::new(Millis::ALL), |gather| {
            for Run { id, times, values } in gather.runs() {
                let id = Id::from_format1(id);
                if values[0] == Mark::Ended {
                    marks.ended_ms.insert(id, times[0]);
                } else {
                    let began_ms = marks.began_ms.entry(id).or_insert(i64::MAX);
                    *began_ms = times[0].min(*began_ms);
                }
            }
            gather.clear();
            Ok(())
        })
        .await?;
        Ok(marks)
    }

    /// The first time of an id whose labels give `first_ms`.
    pub fn first_ms(&self, id: Id, first_ms: i64) -> i64 {
        self.began_ms.get(&id).map_or(first_ms, |&began_ms| began_ms.min(first_ms))
    }

    /// The ends with the highest ordinal and with the latest time. These two are kept for good,
    /// so that no owner reuses an id or overlooks an ended series.
    pub fn extremes(&self) -> Option<[(u64, i64); 2]> {
        let ends = || self.ended_ms.iter().map(|(&id, &time_ms)| (id.to_format1(), time_ms));
        let highest = ends().max_by_key(|&(id, _)| (id as u32, id))?;
        Some([highest, ends().max_by_key(|&(id, time_ms)| (time_ms, id))?])
    }
}
