//! The span engine: when to compact, and how to check what is stored.

use std::{collections::BTreeSet, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use treering_core::{
    ErasedByTenant, FileList, FileMeta, Result, Signal, TimeRange, Timestamp, Workspace, wire,
};
use treering_engine::{
    Bounds, Engine, ErasedOf, Job, Phase, Table,
    tiers::{Tiers, successor},
};
use treering_files::{FileWriter, Files};

use crate::{
    compact::merge_files,
    erasure, expiry,
    head::Head,
    hours,
    index::{self, is_spare, with_spares},
    minutes::Minutes,
    names::Names,
    read::count_distinct,
    segment::directory::Directory,
    summary::{FLUSHED, INDEX, SEGMENT, Summary, has_spans},
    verify::{is_unindexed, verify_file},
};

/// The least that a span weighs. A merge holds twice this for one that is a trace of its own.
const SPAN_WEIGHT: u64 = 128;

/// A merge holds about twice its inputs' weight, and its buffers take the rest of the workspace.
fn segment_tiers(workspace: Workspace) -> Tiers {
    Tiers { fan_in: 16, max_job_bytes: workspace.bytes / 8 * 3 }
}

/// The most spans that a flush puts in one file, since no job can take less than a file.
pub(crate) fn most_file_spans(workspace: Workspace) -> usize {
    segment_tiers(workspace).max_job_bytes.div_ceil(SPAN_WEIGHT) as usize
}

/// Each run of indexes costs every look-up a request, and merging them is cheap.
const INDEX_TIERS: Tiers = Tiers { fan_in: 4, max_job_bytes: 8 << 30 };

const MAX_NEIGHBOURS: usize = 16;

/// What a job needs beside its inputs.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct JobDetail {
    deletes: Option<(Timestamp, ErasedByTenant)>,
    /// Segments that it reads, and does not replace.
    neighbours: Vec<FileMeta>,
    /// The period whose hours it sums.
    sums: Option<i64>,
}

impl JobDetail {
    pub fn deleting(floor: Timestamp, erased: ErasedByTenant) -> Self {
        Self { deletes: Some((floor, erased)), ..Self::default() }
    }

    pub fn dropping(inputs: Vec<FileMeta>) -> Job {
        Self::deleting(Timestamp::MAX, ErasedByTenant::new()).of(inputs)
    }

    pub fn summing(period: i64, segments: Vec<FileMeta>) -> Self {
        Self { deletes: None, neighbours: segments, sums: Some(period) }
    }

    pub fn of(&self, inputs: Vec<FileMeta>) -> Job {
        Job { inputs, detail: wire::encode(self) }
    }
}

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
        // Index files are then about 30 MB, with pages of 250 kB.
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

    fn plan_within(&self, list: &[FileMeta], phase: Phase, workspace: Workspace) -> Vec<Job> {
        // Files of format 1 stay as they are until they expire.
        let mut segments: Vec<_> =
            list.iter().filter(|file| matches!(file.kind, FLUSHED | SEGMENT)).collect();
        segments.sort_by_key(|file| std::cmp::Reverse(file.sequence));
        let mut groups = Vec::new();
        let stretches = segments.split(|file| file.level > 0 && file.size >= self.settled_bytes);
        for (position, stretch) in stretches.enumerate() {
            // The files of one flush need not be merged together.
            let each = stretch.iter().rev().zip(0..);
            let weighed =
                each.map(|(file, sequence)| FileMeta { sequence, ..weighed(file) }).collect_vec();
            // No flush will ever join a stretch that lies before a settled segment.
            let phase = if position == 0 { phase } else { Phase::Closed };
            for group in segment_tiers(workspace).plan(&weighed, phase) {
                let chosen =
                    stretch.iter().rev().filter(|f| group.iter().any(|g| g.name == f.name));
                groups.push(with_spares(&chosen.copied().collect_vec(), list));
            }
        }
        // A job can be checked only against finished segments, so of two in a row the older goes first.
        let time = |group: &[FileMeta]| {
            let main = |file: &FileMeta| {
                Some(TimeRange::new(Summary::decode(file).ok()?.main_start, file.time.end))
            };
            group
                .iter()
                .filter(|file| file.kind != INDEX)
                .filter_map(main)
                .fold(TimeRange::EMPTY, TimeRange::hull)
        };
        let places = groups.iter().map(|group| (group[0].sequence, time(group))).collect_vec();
        let mut jobs = Vec::new();
        for (inputs, place) in groups.iter().zip(&places) {
            if !places.iter().any(|other| other.0 < place.0 && other.1.overlaps(place.1)) {
                jobs.push(
                    JobDetail { neighbours: neighbours(inputs, list), ..JobDetail::default() }
                        .of(inputs.clone()),
                );
            }
        }
        let indexes =
            list.iter().filter(|file| file.kind == INDEX && file.size > 0 && !is_spare(file));
        jobs.extend(
            INDEX_TIERS
                .plan(indexes, phase)
                .into_iter()
                .map(|inputs| JobDetail::default().of(inputs)),
        );
        jobs.extend(hours::plan(list, phase));
        jobs
    }

    fn fits(&self, job: &Job, workspace: Workspace) -> bool {
        let weights =
            job.inputs.iter().filter(|file| has_spans(file)).map(|file| weighed(file).size);
        weights.sum::<u64>() <= segment_tiers(workspace).max_job_bytes
    }

    fn is_final(&self, _: &[FileMeta], file: &FileMeta) -> bool {
        file.kind == SEGMENT && file.size >= self.settled_bytes
    }

    fn plan_expiry(&self, list: &[FileMeta], floor: Timestamp) -> Vec<Job> {
        expiry::plan(list, floor)
    }

    fn expire(&self, list: &[FileMeta], floor: Timestamp) -> Vec<FileMeta> {
        expiry::expire(list, floor)
    }

    async fn plan_erasure(
        &self,
        files: &Files,
        list: &[FileMeta],
        unchecked: &[FileMeta],
        erased: &ErasedOf<'_>,
    ) -> Result<Vec<Job>> {
        erasure::plan(files, list, unchecked, erased).await
    }

    async fn compact(&self, job: &Job, files: &Files, out: &FileWriter) -> Result<Vec<FileMeta>> {
        let mut time = job.inputs.iter().fold(TimeRange::EMPTY, |hull, file| hull.hull(file.time));
        let mut next = successor(&job.inputs);
        let entries = files.workspace().scaled(self.index_file_entries);
        let JobDetail { deletes, neighbours, sums } =
            if job.detail.is_empty() { JobDetail::default() } else { wire::decode(&job.detail)? };
        if let Some(period) = sums {
            return Ok(vec![hours::write(files, &neighbours, period, out).await?]);
        }
        let is_expiry = deletes.is_some();
        let (floor, erased) = deletes.unwrap_or((Timestamp::MIN, ErasedByTenant::new()));
        if is_expiry {
            time.start = time.start.max(floor);
            next.level = job.inputs[0].level.max(1);
        }
        if time.is_empty() {
            return Ok(Vec::new());
        } else if job.inputs.iter().all(|file| file.kind == INDEX) {
            let inputs: Vec<_> = job.inputs.iter().collect();
            // Only the segments can tell which names are left.
            let names = match is_expiry {
                true => Some(
                    Names::union(files, &inputs)
                        .await?
                        .unlisting(|tenant| floor > Timestamp::MIN || erased.contains_key(tenant)),
                ),
                false => None,
            };
            let meta = FileMeta { time, ..next };
            return index::merge(files, &inputs, None, names.as_ref(), entries, meta, out).await;
        }
        let inputs = Vec::from_iter(job.inputs.iter().filter(|file| file.kind != INDEX).cloned());
        let Some((segment, names, traces)) =
            merge_files(files, [&inputs, &neighbours], (time.start, &erased), next, out).await?
        else {
            return Ok(Vec::new());
        };
        // The other inputs' keys went into index files when they were first compacted.
        let flushed: Vec<_> = inputs.iter().filter(|file| file.level == 0).collect();
        let sequence = flushed.iter().map(|file| file.sequence).min().unwrap_or_default();
        let meta = FileMeta { level: 1, sequence, time, ..FileMeta::default() };
        let indexes =
            index::merge(files, &flushed, Some(&traces), Some(&names), entries, meta, out);
        Ok([vec![segment], indexes.await?].concat())
    }

    async fn verify(&self, files: &Files, list: &[FileMeta], bounds: Bounds) -> Result<u64> {
        self.verify_at(files, list, bounds, Timestamp::MIN).await
    }

    async fn verify_at(
        &self,
        files: &Files,
        list: &[FileMeta],
        bounds: Bounds,
        floor: Timestamp,
    ) -> Result<u64> {
        let mut tenants = BTreeSet::new();
        // The indexes come first, so that no segment is blamed for their faults.
        for file in list.iter().sorted_by_key(|file| file.kind != INDEX) {
            self.verify_one(files, (file, list), bounds, floor).await?;
            if has_spans(file) {
                let directory = Directory::read(files, file).await?;
                tenants.extend(directory.sections.iter().map(|section| section.tenant.clone()));
            }
        }
        count_distinct(files, list, tenants).await
    }

    async fn verify_one(
        &self,
        files: &Files,
        (file, list): (&FileMeta, &[FileMeta]),
        bounds: Bounds,
        floor: Timestamp,
    ) -> Result<u64> {
        let summary = Summary::of(files, file)?;
        if let Some(pages) = &summary.pages {
            index::lifetimes::read(files, file, 0..pages.count()).await?;
        }
        Names::read(files, file).await?;
        for (_, extents) in &summary.counts.tenants {
            files.blocks(file, extents).await?;
        }
        if is_spare(file) {
            Directory::read(files, file).await?;
        }
        if !has_spans(file) {
            return Ok(0);
        }
        verify_file(files, list, file, bounds, floor).await.map(|()| file.records)
    }

    fn is_spare(&self, file: &FileMeta) -> bool {
        is_spare(file)
    }

    fn tombstone(&self, lost: &FileMeta) -> Option<FileMeta> {
        index::tombstone(lost)
    }

    fn tombstone_of_any(&self, list: &[FileMeta], below: Timestamp) -> Option<FileMeta> {
        let is_old =
            |file: &&FileMeta| has_spans(file) && file.level > 0 && file.time.start < below;
        let segments = list.iter().filter(is_old).cloned().collect_vec();
        Some(index::tombstone_of_all(&segments, segments.last()?))
    }

    async fn missing_tombstone(
        &self,
        files: &Files,
        list: &[FileMeta],
        file: &FileMeta,
    ) -> Result<Option<FileMeta>> {
        Ok(is_unindexed(files, list, file).await?.then(|| index::tombstone_of_all(list, file)))
    }
}

/// The segments that may share a span with some inputs, nearest first.
fn neighbours(inputs: &[FileMeta], list: &[FileMeta]) -> Vec<FileMeta> {
    let minutes = |file: &FileMeta| Summary::decode(file).ok()?.counts.minutes;
    let input_minutes = Minutes::from_iter(inputs.iter().filter_map(minutes));
    let others = list.iter().filter(|file| {
        (file.kind == SEGMENT
            && input_minutes.times().any(|time| time.overlaps(file.time))
            && !inputs.contains(file))
            && minutes(file).is_some_and(|theirs| !theirs.intersect(&input_minutes).is_empty())
    });
    let nearest =
        others.k_smallest_by_key(MAX_NEIGHBOURS, |file| file.sequence.abs_diff(inputs[0].sequence));
    nearest.cloned().collect()
}

/// A segment's entry with its weight for its size.
fn weighed(file: &FileMeta) -> FileMeta {
    let dictionary_bytes = Summary::decode(file).map_or(0, |summary| summary.dictionary_bytes);
    FileMeta {
        size: file.size.max(dictionary_bytes).max(file.records * SPAN_WEIGHT),
        ..file.clone()
    }
}
