//! The cheap encoding of blocks of floats, for fresh flushes and for summaries.
//!
//! These hold too few samples of a series to model, and are what rules and dashboards read most.
//! Times and integers are steps of one width in bits, so that a series is read with no branch for
//! each sample. Neighbours that were scraped together share their times.

use std::ops::Range;

use bytes::Bytes;
use treering_core::Result;

use super::{
    Format, Opened,
    cursor::{Cursor, PADDING, Put},
    damaged,
    decimal::{append_floats, to_exact_integers},
    ids,
};
use crate::{
    id::Id,
    samples::{Millis, Pieces, Run},
};

const MAX_SAMPLES: u64 = 1 << 20;
/// Wider steps could straddle nine bytes, so they take whole words.
const MAX_PACKED_BITS: u32 = 56;
/// Set in the byte of the width if a shift follows.
const SHIFTED: u8 = 0x80;

/// A reader of one series passes at most so many entries of the directory.
const LANDMARK_ROWS: usize = 16;
/// An id, and where the series' entry, its record and the record that has its times begin.
type Landmark = [[u8; 4]; 6];

/// Appends the first number, the least step, and how far each step is above that.
#[inline]
fn put_numbers(out: &mut Vec<u8>, numbers: &[i64], base: i64) {
    out.put_signed(numbers[0].wrapping_sub(base));
    let steps = || numbers.array_windows().map(|[before, now]| now.wrapping_sub(*before));
    let Some(least) = steps().min() else { return };
    let excesses = || steps().map(|step| step.wrapping_sub(least) as u64);
    let used = excesses().fold(0, |all, excess| all | excess);
    let shift = used.trailing_zeros() % 64;
    let width = match 64 - (used >> shift).leading_zeros() {
        width @ ..=MAX_PACKED_BITS => width,
        _ => 64,
    };
    out.put_signed(least);
    match shift {
        0 => out.push(width as u8),
        _ => out.extend([width as u8 | SHIFTED, shift as u8]),
    }
    if width == 0 {
        return;
    }
    let mut word = 0u64;
    let mut filled = 0;
    for excess in excesses().map(|excess| excess >> shift) {
        word |= excess << filled;
        filled += width;
        if filled >= 64 {
            out.extend_from_slice(&word.to_le_bytes());
            filled -= 64;
            word = excess.unbounded_shr(width - filled);
        }
    }
    out.put_trimmed(word, filled.div_ceil(8) as u8);
}

/// Numbers as they lie in a block.
struct Numbers<'a> {
    first: i64,
    least: i64,
    width: usize,
    shift: u32,
    count: usize,
    /// Goes on for at least a word past the last step.
    packed: &'a [u8],
}

impl<'a> Numbers<'a> {
    #[inline(always)]
    fn take(cursor: &mut Cursor<'a>, count: usize, base: i64) -> Result<Self> {
        let first = cursor.signed()?.wrapping_add(base);
        let (least, head) = if count > 1 { (cursor.signed()?, cursor.byte()?) } else { (0, 0) };
        let shift = if head & SHIFTED == 0 { 0 } else { cursor.byte()? % 64 };
        let width = usize::from(head & !SHIFTED);
        let packed = cursor.0;
        cursor.take((width * (count - 1)).div_ceil(8))?;
        if cursor.0.len() < PADDING.len() || width > 64 {
            return Err(damaged("a series without padding"));
        }
        Ok(Self { first, least, width, shift: shift.into(), count, packed })
    }

    /// The numbers at some positions.
    #[inline(always)]
    fn at<const IS_SHIFTED: bool>(self, positions: Range<usize>) -> impl Iterator<Item = i64> {
        let Self { first, least, width, shift, count, packed } = self;
        let mask = !u64::MAX.unbounded_shl(width as u32);
        let end = positions.end.min(count);
        let step = move |position: usize| {
            let bit = position * width;
            // SAFETY: the position is below `count`, and `take` saw a word after `count - 1` steps.
            let word = unsafe { packed.as_ptr().add(bit / 8).cast::<u64>().read_unaligned() };
            let excess = u64::from_le(word) >> (bit % 8) & mask;
            least.wrapping_add(if IS_SHIFTED { excess << shift } else { excess } as i64)
        };
        let mut sum = (0..positions.start.min(end)).map(step).fold(first, i64::wrapping_add);
        // The step after the last number is read from the padding, and never used.
        (positions.start..end).map(move |position| {
            let next = sum.wrapping_add(step(position));
            std::mem::replace(&mut sum, next)
        })
    }
}

pub fn encode(runs: &[Run<'_, f64>], out: &mut Vec<u8>) {
    let base_ms = runs[0].times[0];
    let mut last_times = &[][..];
    let mut last_id = Id::MIN;
    let mut timed = 0;
    let mut records = Vec::with_capacity(32 << 10);
    let mut integers = Vec::new();
    let mut landmarks = Vec::new();
    let mut directory = Vec::with_capacity(4 * runs.len());
    for (row, run) in runs.iter().enumerate() {
        let start = records.len();
        let has_times = run.times != last_times;
        let id = run.id;
        if has_times {
            records.put_varint(run.times.len() as u64);
            put_numbers(&mut records, run.times, base_ms);
            last_times = run.times;
            timed = start;
        }
        records.push(to_exact_integers(run.values, &mut integers) as u8);
        put_numbers(&mut records, &integers, 0);
        // The first needs no landmark, which keeps small blocks small.
        if row % LANDMARK_ROWS == 0 && row > 0 {
            let places = [directory.len(), start, timed].map(|place| place as u32);
            let words = [[id.family, id.group, id.ordinal], places].concat();
            landmarks.extend(words.into_iter().flat_map(u32::to_le_bytes));
            last_id = id;
        }
        ids::put(&mut directory, &mut last_id, id);
        directory.put_varint(((records.len() - start) as u64) << 1 | u64::from(has_times));
    }
    out.put_varint(runs.len() as u64);
    out.put_signed(base_ms);
    out.extend(landmarks);
    out.put_bytes(&directory);
    out.extend(records);
    out.extend(PADDING);
}

pub struct Plain {
    block: Bytes,
    rows: usize,
    /// Where these begin in the block.
    landmarks: usize,
    directory: usize,
    records: usize,
    /// The landmark whose rows are in `entries`.
    entered: usize,
    /// Each series' id, where its record starts, and the record that has its times.
    entries: [(Id, u32, u32); LANDMARK_ROWS],
    base_ms: i64,
    window: Millis,
    /// The record whose times were read last, and where its values start.
    timed: Option<(u32, usize)>,
    times: Vec<i64>,
    kept: Range<usize>,
}

impl Plain {
    /// `cursor` is the rest of `block`, after the byte that names the encoding.
    pub fn open(block: &Bytes, mut cursor: Cursor<'_>, window: Millis) -> Result<Self> {
        let rows = cursor.count()?;
        let base_ms = cursor.signed()?;
        let landmarks = block.len() - cursor.0.len();
        cursor.take(rows.saturating_sub(1) / LANDMARK_ROWS * size_of::<Landmark>())?;
        let directory_bytes = cursor.bytes()?.len();
        let records = block.len() - cursor.0.len();
        Ok(Self {
            block: block.clone(),
            rows,
            landmarks,
            directory: records - directory_bytes,
            records,
            entered: usize::MAX,
            entries: Default::default(),
            base_ms,
            window,
            timed: None,
            times: Vec::new(),
            kept: 0..0,
        })
    }

    fn landmarks(&self) -> &[Landmark] {
        let all = self.block[self.landmarks..].as_chunks().0.as_chunks().0;
        &all[..self.rows.saturating_sub(1) / LANDMARK_ROWS]
    }

    #[inline(always)]
    fn entry(&mut self, row: usize) -> Result<(Id, u32, u32)> {
        if row / LANDMARK_ROWS != self.entered {
            self.enter(row / LANDMARK_ROWS)?;
        }
        Ok(self.entries[row % LANDMARK_ROWS])
    }

    fn enter(&mut self, landmark: usize) -> Result<()> {
        let start = landmark
            .checked_sub(1)
            .map_or(Landmark::default(), |previous| self.landmarks()[previous]);
        let mut id = id_of(&start);
        let [.., entry, mut start, mut timed] = start.map(u32::from_le_bytes);
        let mut cursor =
            Cursor(self.block.get(self.directory + entry as usize..).unwrap_or_default());
        for entry in self.entries.iter_mut().take(self.rows - landmark * LANDMARK_ROWS) {
            ids::take(&mut cursor, &mut id, Format::Two)?;
            let head = cursor.varint()?;
            timed = if head & 1 == 1 { start } else { timed };
            *entry = (id, start, timed);
            start = start.wrapping_add((head >> 1) as u32);
        }
        self.entered = landmark;
        Ok(())
    }
}

#[inline]
fn id_of(landmark: &Landmark) -> Id {
    let [family, group, ordinal, ..] = landmark.map(u32::from_le_bytes);
    Id { family, group, ordinal }
}

impl Opened<f64> for Plain {
    #[inline]
    fn rows(&self) -> usize {
        self.rows
    }

    #[inline]
    fn id(&mut self, row: usize) -> Result<Id> {
        self.entry(row).map(|entry| entry.0)
    }

    fn seek(&mut self, id: Id) -> Result<usize> {
        let landmarks = self.landmarks();
        let entered = self.entered;
        let is_entered = entered <= landmarks.len()
            && self.entries[0].0 <= id
            && landmarks.get(entered).is_none_or(|next| id < id_of(next));
        let landmark = if is_entered {
            entered
        } else {
            landmarks.partition_point(|landmark| id_of(landmark) <= id)
        };
        let first = LANDMARK_ROWS * landmark;
        self.entry(first)?;
        let entries = self.entries.iter().take(self.rows - first);
        Ok(first + entries.take_while(|entry| entry.0 < id).count())
    }

    #[inline]
    fn append(&mut self, row: usize, out: &mut Pieces<f64>) -> Result<()> {
        let (_, start, timed) = self.entry(row)?;
        let records = &self.block[self.records..];
        let from = |start: usize| Cursor(records.get(start..).unwrap_or_default());
        let after_times = match self.timed {
            Some((known, after_times)) if known == timed => after_times,
            _ => {
                let mut cursor = from(timed as usize);
                let count = cursor.varint()?.clamp(1, MAX_SAMPLES) as usize;
                let times = Numbers::take(&mut cursor, count, self.base_ms)?;
                self.times.clear();
                self.times.extend(times.at::<true>(0..count));
                self.kept = self.window.among(&self.times);
                self.timed.insert((timed, records.len() - cursor.0.len())).1
            }
        };
        if self.kept.is_empty() {
            return Ok(());
        }
        let mut cursor = from(if start == timed { after_times } else { start as usize });
        let digits = cursor.byte()?.into();
        let values = Numbers::take(&mut cursor, self.times.len(), 0)?;
        if (values.width, values.least, digits) == (0, 0, 0) {
            out.values.resize(out.values.len() + self.kept.len(), values.first as f64);
        } else if (values.shift, digits) == (0, 0) {
            append_floats(values.at::<false>(self.kept.clone()), 0, &mut out.values);
        } else {
            append_floats(values.at::<true>(self.kept.clone()), digits, &mut out.values);
        }
        out.times.extend_from_slice(&self.times[self.kept.clone()]);
        Ok(())
    }

    fn weight_bytes(&self) -> usize {
        size_of::<Self>()
    }
}
