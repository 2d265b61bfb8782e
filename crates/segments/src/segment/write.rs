//! Cuts sorted series into blocks, and blocks into files.

use std::mem;

use treering_core::{Extent, FileBuilder, FileMeta, Labels, Result, TimeRange};
use treering_files::FileWriter;

use super::{
    index::{Block, Notes},
    terms::{self, Terms},
};
use crate::{
    codec::{Effort, Encoded, Value, hours::Period},
    id::Id,
    identity::whole_families,
    life::Mark,
    samples::{Millis, Run, Samples},
};

const FILE_BYTES: usize = 64 << 20;
/// Long series are gathered in a slab that is cut by time, rather than given blocks of their own,
/// so that they share times and a short query skips most of them.
const MIN_SLAB_SERIES: usize = 32;
/// A slab of this many blocks' weight is cut however few its series, to bound the memory.
const MAX_SLAB_BLOCKS: usize = 16;
/// A slab ends with its service once it has one of this many shares of a block's weight.
const SERVICE_SHARES: usize = 4;

/// A series that weighs more is written in pieces, and merged so.
pub const PIECE_WEIGHT: usize = 1 << 20;

/// A file under way.
#[derive(Default)]
struct Draft {
    file: FileBuilder,
    blocks: Vec<Block>,
    summaries: Vec<[Vec<u8>; 2]>,
    postings: Vec<(u64, u16)>,
    notes: Notes,
    records: u64,
}

/// Writes one kind of value as a run of files, which share no id but that of a series in pieces.
pub struct SegmentWriter<'a, V> {
    out: &'a FileWriter,
    /// Gives every file its level and sequence.
    template: FileMeta,
    effort: Effort,
    /// An index up to this size goes in the manifest, which saves each cold reader a request.
    inline_index_bytes: usize,
    slab: Samples<V>,
    slab_weight: usize,
    encoded: Encoded,
    /// Whether a block was encoded since the last pause.
    has_worked: bool,
    draft: Draft,
    full: Vec<(FileBuilder, FileMeta)>,
    written: Vec<FileMeta>,
}

impl<'a, V: Value> SegmentWriter<'a, V> {
    pub fn new(
        out: &'a FileWriter,
        template: &FileMeta,
        effort: Effort,
        inline_index_bytes: usize,
    ) -> Self {
        Self {
            out,
            template: FileMeta { kind: V::KIND, ..template.clone() },
            effort,
            inline_index_bytes,
            slab: Samples::default(),
            slab_weight: 0,
            encoded: Encoded::default(),
            has_worked: false,
            draft: Draft::default(),
            full: Vec::new(),
            written: Vec::new(),
        }
    }

    /// Adds a series whose id is above all so far, and whose times rise.
    #[inline]
    pub fn push(&mut self, id: Id, times: &[i64], values: &[V]) {
        self.cut_before(id);
        self.slab.push(id, times, values);
        self.slab_weight += V::weight(values);
    }

    /// Does what [`Self::push`] does for a series of one value, without copying that.
    #[inline]
    pub fn push_one(&mut self, id: Id, time_ms: i64, value: V) {
        self.cut_before(id);
        self.slab_weight += V::weight(std::slice::from_ref(&value));
        self.slab.push_one(id, time_ms, value);
    }

    /// Encodes the slab, unless the series with this id should join it.
    #[inline]
    fn cut_before(&mut self, id: Id) {
        let target = V::block_weight(self.effort);
        let weight = self.slab_weight;
        if weight * SERVICE_SHARES >= target
            && let Some(last) = self.slab.ids.last()
        {
            let is_full = weight >= target && self.slab.ids.len() >= MIN_SLAB_SERIES;
            // Each block of a flush is small already, and costs an entry in the index.
            let ends_service = self.effort == Effort::Packed
                && V::KIND != Labels::KIND
                && last.service() != id.service();
            if is_full || ends_service || weight >= MAX_SLAB_BLOCKS * target {
                self.cut();
            }
        }
    }

    /// Adds some of a long series' samples, later than its pieces so far. They share no block with
    /// another series, since the blocks of one slab must all name the same ids.
    pub fn push_piece(&mut self, id: Id, times: &[i64], values: &[V]) {
        self.cut();
        self.slab.push(id, times, values);
        self.cut();
    }

    /// Lets other tasks run if it has been at work, and stores the files that are full.
    pub async fn pause(&mut self) -> Result<()> {
        if mem::take(&mut self.has_worked) {
            for (file, meta) in self.full.drain(..) {
                self.written.push(self.out.put(file, meta).await?);
            }
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    pub async fn finish(mut self) -> Result<Vec<FileMeta>> {
        self.cut();
        self.close_file();
        self.has_worked = !self.full.is_empty();
        self.pause().await?;
        Ok(self.written)
    }

    /// Encodes the slab, in as many blocks as its weight needs.
    fn cut(&mut self) {
        let (Some(&first_id), Some(&last_id)) = (self.slab.ids.first(), self.slab.ids.last())
        else {
            return;
        };
        let Draft { file, blocks, summaries, postings, notes, records } = &mut self.draft;
        let encoded = &mut self.encoded;
        let mut pending = vec![self.slab.runs().collect::<Vec<_>>()];
        while let Some(runs) = pending.pop() {
            let mut time = Millis::EMPTY;
            let mut weight = 0;
            for run in &runs {
                let span = V::span(run.times);
                time = time.include(span.first).include(span.last);
                weight += V::weight(run.values);
            }
            let is_heavy = weight > V::block_weight(self.effort) * 3 / 2;
            if is_heavy && time.first < time.last && V::KIND != Labels::KIND {
                let (early, late) = split(runs, time.first.midpoint(time.last - 1));
                pending.extend([late, early]);
                continue;
            }
            encoded.block.clear();
            V::encode(&runs, self.effort, encoded);
            postings.extend(encoded.terms.drain(..).map(|hash| (hash, blocks.len() as u16)));
            summaries.push([&mut encoded.summary, &mut encoded.hourly].map(mem::take));
            let series = runs.len() as u32;
            let weight = weight as u32;
            let extent = file.push(&encoded.block);
            blocks.push(Block {
                first_id,
                last_id,
                time,
                series,
                weight,
                extent,
                summary: Default::default(),
                hourly: Default::default(),
                period: Period::HalfHour,
            });
            notes.series += u64::from(series);
        }
        let ids = self.slab.ids.iter();
        notes.highest_ordinal = ids.clone().map(|id| id.ordinal).max().max(notes.highest_ordinal);
        notes.has_ungrouped |= ids.clone().any(|id| id.group == 0);
        *records += self.slab.times.len() as u64;
        self.slab.clear();
        self.slab_weight = 0;
        self.has_worked = true;
        if file.size() >= self.out.workspace().scaled(FILE_BYTES)
            || (!postings.is_empty() && blocks.len() == terms::EVERY_BLOCK)
        {
            self.close_file();
        }
    }

    fn close_file(&mut self) {
        let Draft { mut file, mut blocks, summaries, postings, mut notes, records } =
            mem::take(&mut self.draft);
        let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return };
        let keys = whole_families(first.first_id.prefix(), last.last_id.prefix());
        let mut push = |summary: &[u8]| match summary.is_empty() {
            true => Extent { offset: file.size() as u32, length: 0 },
            false => file.push(summary),
        };
        blocks
            .iter_mut()
            .zip(&summaries)
            .for_each(|(block, summary)| block.summary = push(&summary[0]));
        blocks
            .iter_mut()
            .zip(&summaries)
            .for_each(|(block, summary)| block.hourly = push(&summary[1]));
        if !postings.is_empty() && blocks.len() >= terms::MIN_BLOCKS {
            notes.terms = Some(Terms::write(postings, blocks.len(), &mut file));
        }
        let summary = notes.encode(&blocks, self.inline_index_bytes, &mut file).into();
        let times = blocks.iter().map(|block| block.time.range());
        let time = times.fold(TimeRange::EMPTY, TimeRange::hull);
        let mut meta = FileMeta { keys, time, records, summary, ..self.template.clone() };
        match V::KIND {
            Labels::KIND => meta.records = 0,
            // Retention must never take these.
            Mark::KIND => (meta.time, meta.records) = (TimeRange::ALL, 0),
            _ => {}
        }
        self.full.push((file, meta));
    }
}

/// Parts the samples up to a time from those after it.
fn split<V>(runs: Vec<Run<'_, V>>, last_ms: i64) -> (Vec<Run<'_, V>>, Vec<Run<'_, V>>) {
    let mut early = Vec::new();
    let mut late = Vec::new();
    for Run { id, times, values } in runs {
        let at = times.partition_point(|&time| time <= last_ms);
        for (side, span) in [(&mut early, 0..at), (&mut late, at..times.len())] {
            if !span.is_empty() {
                side.push(Run { id, times: &times[span.clone()], values: &values[span] });
            }
        }
    }
    (early, late)
}
