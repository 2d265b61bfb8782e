//! An open block: those of its columns that a reader asked for.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use treering_columns::{Encoder, Strings, Text, cursor::damaged, decode_integers};
use treering_core::{Result, TimeRange, Timestamp};
use treering_files::Weigh;

use crate::{
    edge::Edge,
    entry::Entry,
    index::RunEntry,
    levels::Levels,
    ordinal::{COUNT_BITS, SECOND_NANOS},
    page::Page,
};

/// The columns to open.
#[derive(Clone, Copy, Default)]
pub(crate) struct Columns {
    /// Whether a time may be moved toward the end of its second, and ordinals left out.
    pub rounded: bool,
    pub levels: bool,
    pub text: bool,
    /// Whether text stays as it is stored until it is read. Decoded, it may be a thousand times that.
    pub deferred: bool,
}

impl Columns {
    pub const TIMES: Self = Self { rounded: false, levels: false, text: false, deferred: false };
    pub const TEXT: Self = Self { text: true, ..Self::TIMES };
    pub const DEFERRED_TEXT: Self = Self { deferred: true, ..Self::TEXT };
}

/// A second ends with its whole number, as a window of LogQL does.
#[inline]
pub(crate) fn second_of(nanos: i64) -> i64 {
    nanos.saturating_sub(1).div_euclid(SECOND_NANOS) + 1
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Times {
    pub nanos: Vec<i64>,
    /// Each row's ordinal. Those past the end of this list are zero.
    pub ordinals: Vec<u64>,
    /// Empty before format 3.
    pub edges: Vec<Edge>,
}

impl Times {
    #[inline]
    pub fn push(&mut self, &Entry { time, ordinal, edge, .. }: &Entry<'_>) {
        if ordinal != 0 {
            self.ordinals.resize(self.nanos.len(), 0);
            self.ordinals.push(ordinal);
        }
        self.nanos.push(time);
        self.edges.push(edge);
    }

    #[inline]
    pub fn edge(&self, row: usize) -> Edge {
        self.edges.get(row).copied().unwrap_or_default()
    }

    #[inline]
    pub fn ordinal(&self, row: usize) -> u64 {
        self.ordinals.get(row).copied().unwrap_or(0)
    }

    pub fn encode_ordinals_and_edges(&self, encoder: &mut Encoder, out: &mut Vec<u8>) {
        let halves: [fn(u64) -> u64; 2] =
            [|ordinal| ordinal % (1 << COUNT_BITS), |ordinal| ordinal >> COUNT_BITS];
        for half in halves {
            let mut values: Vec<_> =
                self.ordinals.iter().map(|&ordinal| half(ordinal) as i64).collect();
            values.resize(if values.is_empty() { 0 } else { self.nanos.len() }, 0);
            encoder.integers(&values, out);
        }
        encoder.integers(&Vec::from_iter(self.edges.iter().map(|edge| edge.0.into())), out);
    }

    pub fn decode(mut input: &[u8], runs: &[RunEntry]) -> Result<Self> {
        let nanos = sum_steps(&mut input, runs, |nanos| nanos)?;
        let counts = decode_integers(&mut input, nanos.len())?;
        let origins = decode_integers(&mut input, nanos.len())?;
        let ordinals =
            counts.iter().zip(origins).map(|(count, origin)| origin << COUNT_BITS | count);
        let edges = match input {
            [] => Vec::new(),
            _ => decode_integers(&mut input, nanos.len())?,
        };
        let edges = edges.iter().map(|&edge| Edge(edge as u16)).collect();
        Ok(Self { edges, ..Self::new(nanos, ordinals) })
    }

    pub fn new(nanos: Vec<i64>, ordinals: impl Iterator<Item = i64> + Clone) -> Self {
        let has_any = ordinals.clone().fold(0, |all, ordinal| all | ordinal) != 0;
        let ordinals = has_any.then(|| ordinals.map(|ordinal| ordinal as u64).collect());
        Self { nanos, ordinals: ordinals.unwrap_or_default(), edges: Vec::new() }
    }

    /// Each row's time is the end of its second, or its run's last time if that is sooner.
    pub fn decode_rounded(input: &mut &[u8], runs: &[RunEntry]) -> Result<Self> {
        let mut nanos = sum_steps(input, runs, second_of)?;
        for run in runs {
            for time in &mut nanos[run.rows()] {
                *time = time.saturating_mul(SECOND_NANOS).min(run.last.0);
            }
        }
        Ok(Self { nanos, ..Self::default() })
    }
}

/// Takes a column of differences within runs, and gives each row's time in their `unit`.
pub(crate) fn sum_steps(
    input: &mut &[u8],
    runs: &[RunEntry],
    unit: impl Fn(i64) -> i64,
) -> Result<Vec<i64>> {
    let count = runs.last().map_or(0, |run| run.rows().end);
    let steps = decode_integers(input, count - runs.len())?;
    let mut steps = &steps[..];
    let mut times = Vec::with_capacity(count);
    for run in runs {
        let (mut time, run_steps);
        time = unit(run.first.0);
        (run_steps, steps) = steps.split_at(run.count as usize - 1);
        times.push(time);
        times.extend(run_steps.iter().map(|&step| {
            time = time.wrapping_add(step);
            time
        }));
        if time != unit(run.last.0) || !times[run.rows()].is_sorted() {
            return Err(damaged("a block's times"));
        }
    }
    Ok(times)
}

impl Weigh for Times {
    fn weight_bytes(&self) -> usize {
        8 * (self.nanos.capacity() + self.ordinals.capacity()) + 2 * self.edges.capacity()
    }
}

/// A text column, which is opened when it is first needed.
pub(crate) enum LazyText {
    Unfetched,
    Open(Arc<Text>),
    Stored(Bytes, OnceLock<Text>),
    Page(Arc<Page>, OnceLock<Text>),
}

pub(crate) struct Rows {
    pub times: Arc<Times>,
    /// Absent unless asked for, and in format 1.
    pub levels: Option<Arc<Levels>>,
    pub text: LazyText,
}

impl Rows {
    pub fn len(&self) -> usize {
        self.times.nanos.len()
    }

    /// The rows of `run` that lie in `time`.
    pub fn within(&self, run: &RunEntry, time: TimeRange) -> Range<usize> {
        if time.covers(run.time()) {
            return run.rows();
        }
        let times = &self.times.nanos[run.rows()];
        let before = |end: Timestamp| times.partition_point(|&nanos| nanos < end.0);
        run.row as usize + before(time.start)..run.row as usize + before(time.end)
    }

    pub fn text(&self) -> Result<&Text> {
        fn once(cell: &OnceLock<Text>, open: impl FnOnce() -> Result<Text>) -> Result<&Text> {
            match cell.get() {
                Some(text) => Ok(text),
                None => open().map(|text| cell.get_or_init(|| text)),
            }
        }
        match &self.text {
            LazyText::Unfetched => unreachable!("a reader of text asks for that column"),
            LazyText::Open(text) => Ok(text),
            LazyText::Stored(stored, cell) => once(cell, || Text::open(stored, self.len())),
            LazyText::Page(page, cell) => once(cell, || page.texts().map(Text::from)),
        }
    }

    /// The texts of `rows`, which rise strictly.
    pub fn texts(&self, rows: &[u32]) -> Result<Strings> {
        match &self.text {
            _ if rows.is_empty() => Ok(Strings::default()),
            LazyText::Page(page, cell) if rows.len() == self.len() && cell.get().is_none() => {
                page.texts().map(Arc::unwrap_or_clone)
            }
            _ => self.text()?.render(rows, &self.times.nanos),
        }
    }

    pub fn all_texts(&self) -> Result<Arc<Strings>> {
        match &self.text {
            LazyText::Page(page, _) => page.texts(),
            _ => self.texts(&Vec::from_iter(0..self.len() as u32)).map(Arc::new),
        }
    }
}
