//! The span engine: when to compact, and how to check what is stored.

use std::{collections::BTreeSet, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use treering_core::{
    Bounds, Engine, Error, FileList, FileMeta, FileWriter, Files, Job, Phase, Result, Signal,
    Table, TimeRange, Timestamp,
    tiers::{Tiers, successor},
};

use crate::{
    compact::{SectionReader, merge_segments},
    head::Head,
    index,
    names::Names,
    read::count_distinct,
    rows::Rows,
    segment::directory::Directory,
    summary::{INDEX, SEGMENT, Summary},
};

const SEGMENT_TIERS: Tiers = Tiers { fan_in: 16, max_job_bytes: 256 << 20 };

/// Each run of indexes costs every look-up a request, and merging them is cheap.
const INDEX_TIERS: Tiers = Tiers { fan_in: 4, max_job_bytes: 8 << 30 };

/// Tests lower the sizes, to meet with little data what happens with much.
#[derive(Clone, Copy, Debug)]
pub struct SpanEngine {
    /// A compacted segment of this size is final: its dictionaries are already a small part of
    /// it, so encoding it again would cost more than it saves.
    pub settled_bytes: u64,
    /// An index file ends soon after this many entries.
    pub index_file_entries: usize,
}

impl Default for SpanEngine {
    fn default() -> Self {
        // Index files are then about 16 MB, with pages of 250 kB.
        Self { settled_bytes: 64 << 20, index_file_entries: 4 << 20 }
    }
}

#[async_trait]
impl Engine for SpanEngine {
    fn signal(&self) -> Signal {
        Signal::Traces
    }

    async fn open(&self, _: Files, _: FileList) -> Result<Arc<dyn Table>> {
        Ok(Arc::new(Head::default()))
    }

    fn join(&self, parts: &mut dyn Iterator<Item = &Bytes>) -> Option<Bytes> {
        crate::part::join(parts)
    }

    fn plan(&self, list: &[FileMeta], phase: Phase) -> Vec<Job> {
        let mut segments: Vec<_> = list.iter().filter(|file| file.kind == SEGMENT).collect();
        segments.sort_by_key(|file| std::cmp::Reverse(file.sequence));
        let mut groups = Vec::new();
        let stretches = segments.split(|file| file.level > 0 && file.size >= self.settled_bytes);
        for (position, stretch) in stretches.enumerate() {
            let weighed: Vec<_> = stretch.iter().map(|file| weighed(file)).collect();
            // No flush will ever join a stretch that lies before a settled segment.
            let phase = if position == 0 { phase } else { Phase::Closed };
            for group in SEGMENT_TIERS.plan(&weighed, phase) {
                let chosen =
                    stretch.iter().rev().filter(|f| group.iter().any(|g| g.name == f.name));
                groups.push(chosen.copied().cloned().collect());
            }
        }
        groups.extend(INDEX_TIERS.plan(list.iter().filter(|file| file.kind == INDEX), phase));
        groups.into_iter().map(|inputs| Job { inputs, detail: Bytes::new() }).collect()
    }

    async fn compact(&self, job: &Job, files: &Files, out: &FileWriter) -> Result<Vec<FileMeta>> {
        let (next, mut outputs) = (successor(&job.inputs), Vec::new());
        let (indexed, sequence, meta): (Vec<_>, _, _);
        if job.inputs.iter().all(|file| file.kind == INDEX) {
            (indexed, sequence, meta) = (job.inputs.iter().collect(), None, next);
        } else {
            outputs.push(merge_segments(files, &job.inputs, next, out).await?);
            // The other inputs' keys went into index files when they were first compacted.
            indexed = job.inputs.iter().filter(|file| file.level == 0).collect();
            let first = indexed.iter().map(|file| file.sequence).min().unwrap_or_default();
            sequence = Some(first);
            meta = FileMeta { level: 1, sequence: first, ..FileMeta::default() };
        }
        let time = indexed.iter().fold(TimeRange::EMPTY, |hull, file| hull.hull(file.time));
        outputs.extend(
            index::merge(
                files,
                &indexed,
                sequence,
                self.index_file_entries,
                FileMeta { time, ..meta },
                out,
            )
            .await?,
        );
        Ok(outputs)
    }

    async fn verify(&self, files: &Files, list: &[FileMeta], bounds: Bounds) -> Result<u64> {
        let mut tenants = BTreeSet::new();
        for file in list {
            let summary = Summary::of(files, file)?;
            if let Some(pages) = &summary.pages {
                pages.read(files, file, 0..pages.count()).await?;
            }
            Names::read(files, file).await?;
            if file.kind == SEGMENT {
                verify_segment(files, list, file, bounds).await?;
                let directory = Directory::read(files, file).await?;
                tenants.extend(directory.sections.iter().map(|section| section.tenant.clone()));
            }
        }
        count_distinct(files, list, tenants).await
    }
}

/// A segment's entry with the size that it takes to merge.
fn weighed(file: &FileMeta) -> FileMeta {
    let dictionary_bytes = Summary::decode(file).map_or(0, |summary| summary.dictionary_bytes);
    FileMeta { size: file.size.max(dictionary_bytes), ..file.clone() }
}

async fn verify_segment(
    files: &Files,
    list: &[FileMeta],
    file: &FileMeta,
    bounds: Bounds,
) -> Result<()> {
    let fault = |cause: &str| Err(files.blame(file, Error::Corrupt(cause.into())));
    let flushes = file.sequence..=Summary::of(files, file)?.last_sequence;
    let listed = Bounds { keys: file.keys, time: file.time };
    // A segment that was compacted twice can outlive the index of its oldest spans, but not of
    // those as new as the last span of the file that will expire next.
    let next_expiry = list.iter().map(|other| other.time.end).min().filter(|_| file.level > 1);
    let indexed_from = next_expiry.map_or(Timestamp::MIN, |end| end.plus_nanos(-1));
    let indexes = list.iter().filter(|other| other.name == file.name || other.kind == INDEX);
    let indexes: Vec<_> = indexes.collect();
    let mut records = 0;
    for section in &Directory::read(files, file).await?.sections {
        let (mut reader, mut all) =
            (SectionReader::open(files, file, section).await?, Rows::default());
        for entry in &section.blocks {
            reader.expand_next(&mut all).await?;
            let within = [bounds, listed, Bounds { keys: entry.keys, time: entry.time }];
            let mut due = Vec::new();
            for row in &all.rows {
                let start = all.span(row).header.start;
                if !within.iter().all(|bounds| bounds.contains(row.key, start)) {
                    return fault(
                        "a span lies outside the keys and times of its block, file or database",
                    );
                }
                if start >= indexed_from {
                    due.push(row.key);
                }
            }
            due.dedup();
            let found = index::look_up(files, &indexes, &due).await?;
            let found = found.into_iter().filter(|(sequence, _)| flushes.contains(sequence));
            if found.map(|(_, key)| key).collect::<foldhash::HashSet<_>>().len() < due.len() {
                return fault("one of its traces is missing from the trace index");
            }
            records += all.rows.len() as u64;
            all.rows.clear();
            all.buffers.clear();
        }
    }
    if records == file.records { Ok(()) } else { fault("its span count is not the manifest's") }
}
