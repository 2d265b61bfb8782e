//! The rows that a reader has chosen of each source, and ways to choose fewer.

use std::{cmp::Reverse, sync::Arc};

use bytes::Bytes;
use itertools::Itertools;
use treering_core::{Charge, Key, Result, TimeRange, Timestamp};

use crate::{
    Filter,
    column::keep,
    rows::Rows,
    source::{Frame, Source, narrow},
};

pub(super) type Keys = foldhash::HashSet<Key>;

/// Some rows of a source.
#[derive(Clone)]
pub(crate) struct Hits {
    pub source: Arc<dyn Source>,
    /// Rows of the source, in rising order.
    pub rows: Vec<u32>,
}

impl Hits {
    pub fn narrow(&mut self, filter: &Filter) -> Result<()> {
        narrow(&*self.source, filter, &mut self.rows)
    }

    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.source.frame().with_traces(&self.rows).map(|(trace, _)| trace.key).dedup()
    }

    pub fn expand(&self, rows: &[u32], out: &mut Rows, charge: &mut Charge) -> Result<()> {
        let held = out.catalog.memory_bytes();
        let buffers = out.buffers.len();
        self.source.expand(rows, out)?;
        charge.add(
            out.catalog.memory_bytes() - held
                + out.buffers[buffers..].iter().map(Bytes::len).sum::<usize>(),
        )
    }
}

pub(super) fn keep_traces(all: &mut Vec<Hits>, wants: impl Fn(Key) -> bool) {
    all.retain_mut(|Hits { source, rows }| {
        let frame = source.frame();
        let mut is_kept = vec![false; source.frame().len()];
        for trace in frame.traces.iter().filter(|trace| wants(trace.key)) {
            is_kept[trace.rows.start as usize..trace.rows.end as usize].fill(true);
        }
        keep(rows, |row| is_kept[row]);
        !rows.is_empty()
    });
}

/// Finds a time from which on there are one or two times `count` of the spans that it sees.
pub(crate) struct Newest {
    count: usize,
    starts: Vec<i64>,
    pub cut: Timestamp,
}

impl Newest {
    pub fn new(count: usize, earliest: Timestamp) -> Self {
        Self { count, starts: Vec::new(), cut: earliest }
    }

    /// A count of `usize::MAX` stands for every span.
    pub fn may_cut(&self) -> bool {
        self.count < usize::MAX
    }

    pub fn see(&mut self, frame: &Frame, rows: &[u32]) {
        let rows = if self.may_cut() { rows } else { &[] };
        let Self { count, starts, cut } = self;
        for start in rows.iter().rev().map(|&row| frame.starts[row as usize]) {
            starts.extend((start > cut.0).then_some(start));
            if starts.len() > count.saturating_mul(2) {
                cut.0 = *starts.select_nth_unstable_by_key(*count, |&start| Reverse(start)).1;
                starts.truncate(*count);
            }
        }
    }

    pub fn keep(&self, frame: &Frame, rows: &mut Vec<u32>) {
        frame.narrow_to(TimeRange::new(self.cut, Timestamp::MAX), rows);
    }
}
