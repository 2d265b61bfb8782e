//! Writes one flush's files.

use treering_core::{FileMeta, Labels, Result};
use treering_files::FileWriter;

use crate::{
    codec::{Effort, Value},
    engine::LIVE_INLINE_INDEX_BYTES,
    histogram::Flat,
    id::Id,
    life::{Mark, by_series},
    segment::{
        last_times,
        write::{PIECE_WEIGHT, SegmentWriter},
    },
};

/// Takes each kind in rising order of id, and each series' times rising.
pub struct Flush<'a> {
    labels: SegmentWriter<'a, Labels>,
    marks: SegmentWriter<'a, Mark>,
    floats: SegmentWriter<'a, f64>,
    histograms: SegmentWriter<'a, Flat>,
    marked: Vec<(Id, i64, Mark)>,
    last_floats: last_times::Writer,
    last_histograms: last_times::Writer,
    out: &'a FileWriter,
}

fn writer<V: Value>(out: &FileWriter, sequence: u64) -> SegmentWriter<'_, V> {
    let template = FileMeta { sequence, ..FileMeta::default() };
    SegmentWriter::new(out, &template, Effort::Quick, LIVE_INLINE_INDEX_BYTES)
}

impl<'a> Flush<'a> {
    pub fn new(out: &'a FileWriter, sequence: u64) -> Self {
        Self {
            labels: writer(out, sequence),
            marks: writer(out, sequence),
            floats: writer(out, sequence),
            histograms: writer(out, sequence),
            marked: Vec::new(),
            last_floats: Default::default(),
            last_histograms: Default::default(),
            out,
        }
    }

    /// A new series, in stored form, with the time of its first sample.
    pub fn labels(&mut self, id: Id, first_ms: i64, stored: &str) {
        self.labels.push_one(id, first_ms, Labels::from_packed(stored));
    }

    pub fn floats(&mut self, id: Id, times: &[i64], values: &[f64]) {
        self.last_floats.push(id, times);
        if times.len() <= PIECE_WEIGHT {
            return self.floats.push(id, times, values);
        }
        for (times, values) in times.chunks(PIECE_WEIGHT).zip(values.chunks(PIECE_WEIGHT)) {
            self.floats.push_piece(id, times, values);
        }
    }

    /// Takes no more of `values` at once than a piece has.
    pub async fn histograms(
        &mut self,
        id: Id,
        times: &[i64],
        values: impl Iterator<Item = Result<Flat>>,
    ) -> Result<()> {
        self.last_histograms.push(id, times);
        let mut piece = Vec::new();
        let mut weight = 0;
        for (end, value) in (1..).zip(values) {
            piece.push(value?);
            weight += Flat::weight(&piece[piece.len() - 1..]);
            if piece.len() == times.len() {
                self.histograms.push(id, times, &piece);
            } else if weight >= PIECE_WEIGHT || end == times.len() {
                self.histograms.push_piece(id, &times[end - piece.len()..end], &piece);
                piece = Vec::new();
                weight = 0;
                self.histograms.pause().await?;
            }
        }
        Ok(())
    }

    /// Marks may come in any order.
    pub fn mark(&mut self, id: Id, time_ms: i64, mark: Mark) {
        self.marked.push((id, time_ms, mark));
    }

    /// Lets other tasks run, and stores any file that is full. Call it every few thousand series.
    pub async fn pause(&mut self) -> Result<()> {
        self.labels.pause().await?;
        self.floats.pause().await?;
        self.histograms.pause().await
    }

    pub async fn finish(mut self) -> Result<Vec<FileMeta>> {
        self.marked.sort_by_key(|&(id, time_ms, _)| (id, time_ms));
        self.marked.dedup_by_key(|&mut (id, time_ms, mark)| (id, time_ms, mark));
        by_series(&self.marked).for_each(|(id, times, marks)| self.marks.push(id, &times, &marks));
        let (labels, marks, floats, histograms) = futures::try_join!(
            self.labels.finish(),
            self.marks.finish(),
            self.floats.finish(),
            self.histograms.finish(),
        )?;
        let (floats, histograms) = futures::try_join!(
            self.last_floats.finish(self.out, floats, LIVE_INLINE_INDEX_BYTES),
            self.last_histograms.finish(self.out, histograms, LIVE_INLINE_INDEX_BYTES),
        )?;
        Ok([labels, marks, floats, histograms].concat())
    }
}
