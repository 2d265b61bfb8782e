//! Writes one flush's files.

use treering_core::{FileMeta, FileWriter, Labels, Result};

use crate::{
    codec::{Effort, Value},
    engine::LIVE_INLINE_INDEX_BYTES,
    histogram::Flat,
    id::Id,
    life::Mark,
    samples::Samples,
    segment::write::SegmentWriter,
};

/// Series are encoded this many samples at a time, to stay in the processor's cache.
const ENCODE_ROWS: usize = 32 << 10;

/// Takes each kind in rising order of id, and each series' times rising.
pub struct Flush<'a> {
    labels: Pending<'a, Labels>,
    marks: Pending<'a, Mark>,
    floats: Pending<'a, f64>,
    histograms: Pending<'a, Flat>,
    marked: Vec<(Id, i64, Mark)>,
}

struct Pending<'a, V> {
    samples: Samples<V>,
    writer: SegmentWriter<'a>,
}

impl<'a, V: Value> Pending<'a, V> {
    fn new(out: &'a FileWriter, sequence: u64) -> Self {
        let template = FileMeta { kind: V::KIND, sequence, ..FileMeta::default() };
        let writer = SegmentWriter::new(out, template, Effort::Quick, LIVE_INLINE_INDEX_BYTES);
        Self { samples: Samples::default(), writer }
    }

    fn push(&mut self, id: Id, times: &[i64], values: &[V]) {
        if !times.is_empty() {
            self.samples.times.extend_from_slice(times);
            self.samples.values.extend_from_slice(values);
            self.samples.close(id.to_format1());
        }
    }

    async fn pause(&mut self) -> Result<()> {
        if self.samples.times.len() >= ENCODE_ROWS {
            self.writer.push(&self.samples).await?;
            self.samples.clear();
        }
        Ok(())
    }

    async fn finish(mut self) -> Result<Vec<FileMeta>> {
        self.writer.push(&self.samples).await?;
        self.writer.finish().await
    }
}

impl<'a> Flush<'a> {
    pub fn new(out: &'a FileWriter, sequence: u64) -> Self {
        Self {
            labels: Pending::new(out, sequence),
            marks: Pending::new(out, sequence),
            floats: Pending::new(out, sequence),
            histograms: Pending::new(out, sequence),
            marked: Vec::new(),
        }
    }

    /// A new series, in stored form, with the time of its first sample.
    pub fn labels(&mut self, id: Id, first_ms: i64, stored: &str) {
        self.labels.push(id, &[first_ms], &[Labels::from_packed(stored)]);
    }

    pub fn floats(&mut self, id: Id, times: &[i64], values: &[f64]) {
        self.floats.push(id, times, values);
    }

    pub fn histograms(&mut self, id: Id, times: &[i64], values: &[Flat]) {
        self.histograms.push(id, times, values);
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
        for marks in self.marked.chunk_by(|a, b| a.0 == b.0) {
            let (times, marks_of): (Vec<_>, Vec<_>) = marks.iter().map(|m| (m.1, m.2)).unzip();
            self.marks.push(marks[0].0, &times, &marks_of);
        }
        let (labels, marks, floats, histograms) = futures::try_join!(
            self.labels.finish(),
            self.marks.finish(),
            self.floats.finish(),
            self.histograms.finish(),
        )?;
        Ok([labels, marks, floats, histograms].concat())
    }
}
