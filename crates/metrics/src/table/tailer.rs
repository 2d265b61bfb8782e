//! Reads what some series have gained in one generation since they were last read.

use std::sync::{Arc, Weak};

use super::{
    chunks::{Chunks, Tail, UNSTARTED},
    generation::Generation,
    postings::Postings,
    prefetch::prefetch,
};
use crate::{id::Id, row::Decoder, samples::Millis};

/// How many chains are read together, so that their cache misses overlap.
const CHAINS_AT_ONCE: usize = 64;
/// So many marks are looked at between two pauses, at most.
const TURN_CHAINS: usize = 2048;

/// Follows some chains of a generation, without keeping that generation's memory from being freed.
pub struct Tailer {
    chunks: Weak<Chunks>,
    postings: Weak<Postings>,
    /// The new series before this place in the postings have been looked at.
    pub rows_seen: u32,
    /// The generation has been read to its end since it was frozen.
    pub is_finished: bool,
    cursors: Vec<Cursor>,
    /// Where each cursor's chain begins, or [`UNSTARTED`]. Most looks need no more of a cursor.
    first_lines: Vec<u32>,
    /// So many of the first cursors have read all of `records_read` records, and need no look until there are more.
    cursors_read: usize,
    records_read: u64,
}

struct Cursor {
    id: Id,
    /// The reader's number for the series.
    series: u32,
    read: Tail,
    decoder: Decoder,
}

/// What a chain has gained. The times rise, unless some samples came late.
pub struct Gain<'a> {
    pub series: u32,
    pub times: &'a [i64],
    pub values: &'a [f64],
    pub has_histograms: bool,
}

impl Tailer {
    pub fn new(Generation { chunks, postings, .. }: &Generation) -> Self {
        let chunks = Arc::downgrade(chunks);
        let postings = Arc::downgrade(postings);
        Self {
            chunks,
            postings,
            rows_seen: 0,
            is_finished: false,
            cursors: Vec::new(),
            first_lines: Vec::new(),
            cursors_read: 0,
            records_read: 0,
        }
    }

    /// Reads the same series in the next generation.
    pub fn continued_in(&self, generation: &Generation) -> Self {
        let mut next = Self { rows_seen: generation.carried_rows, ..Self::new(generation) };
        next.cursors.reserve_exact(self.cursors.len());
        next.first_lines.reserve_exact(self.cursors.len());
        self.cursors.iter().for_each(|cursor| next.add(cursor.id, cursor.series));
        next
    }

    pub fn is_of(&self, Generation { chunks, postings, .. }: &Generation) -> bool {
        (self.chunks.as_ptr(), self.postings.as_ptr())
            == (Arc::as_ptr(chunks), Arc::as_ptr(postings))
    }

    /// The series need have no chain yet. It is read from its start.
    pub fn add(&mut self, id: Id, series: u32) {
        self.first_lines.push(UNSTARTED);
        self.cursors.push(Cursor {
            id,
            series,
            read: Default::default(),
            decoder: Default::default(),
        });
    }

    pub fn memory_bytes(&self) -> usize {
        self.cursors.capacity() * size_of::<Cursor>() + self.first_lines.capacity() * 4
    }

    /// Gives `take` the samples within `window` that have been published since the last call. If it is
    /// cancelled, the next call gives the rest.
    pub async fn read<E>(
        &mut self,
        Generation { chunks, .. }: &Generation,
        window: Millis,
        mut take: impl FnMut(Gain<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let records = chunks.records();
        let first = if records == self.records_read { self.cursors_read } else { 0 };
        let reader = chunks.reader();
        let mut grown = Vec::new();
        let mut codes = Vec::new();
        let mut times = Vec::new();
        let mut values = Vec::new();
        let mut marked = Vec::new();
        for start in (first..self.cursors.len()).step_by(TURN_CHAINS) {
            let lines = &self.first_lines[start..self.first_lines.len().min(start + TURN_CHAINS)];
            marked.clear();
            chunks.list_marked(lines, self.records_read, &mut marked);
            marked.iter_mut().for_each(|at| *at += start);
            for some in marked.chunks(CHAINS_AT_ONCE) {
                some.iter().for_each(|&at| prefetch(&self.cursors[at]));
                let cursors = some.iter().map(|&at| &self.cursors[at]);
                let started = cursors.clone().filter(|cursor| cursor.read.is_started());
                started.for_each(|cursor| chunks.warm_start(cursor.read));
                let unstarted = cursors.clone().filter(|cursor| !cursor.read.is_started());
                reader.warm(unstarted.map(|cursor| cursor.id));
                let published = cursors.map(|cursor| reader.grown(cursor.id, cursor.read));
                grown
                    .extend(some.iter().zip(published).filter_map(|(&at, tail)| Some((at, tail?))));
                for (at, published) in grown.drain(..) {
                    let cursor = &mut self.cursors[at];
                    chunks.copy_after(cursor.read, published, &mut codes);
                    cursor.read = published;
                    self.first_lines[at] = published.first_line();
                    let out = (&mut times, &mut values);
                    let has_histograms =
                        cursor.decoder.append(&codes, chunks.base_ms(), window, out);
                    take(Gain {
                        series: cursor.series,
                        times: &times,
                        values: &values,
                        has_histograms,
                    })?;
                    times.clear();
                    values.clear();
                }
                treering_core::budget::give_way().await;
            }
            treering_core::budget::give_way().await;
        }
        self.cursors_read = self.cursors.len();
        self.records_read = records;
        Ok(())
    }
}
