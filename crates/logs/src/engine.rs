//! The log signal as a database sees it.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use hashbrown::HashMap;
use treering_columns::LANES;
use treering_core::{
    ErasedByTenant, Error, FileList, FileMeta, Result, Signal, Timestamp, Workspace,
    budget::give_way, wire,
};
use treering_engine::{Bounds, Engine, ErasedOf, Job, Phase, Table, tiers, tiers::Tiers};
use treering_files::{FileWriter, Files};

use crate::{
    active::ActiveStreams,
    block::COLUMNS,
    compact::{compact, sources_of},
    entry::line_of,
    erasure,
    levels::Levels,
    page::PlainRoom,
    rows::Columns,
    source::Source,
    summary::{Directory, Summary},
    table::LogTable,
    totals::{Cells, decode_page_streams},
    twins::SearchMemory,
};

const TIERS: Tiers = Tiers { fan_in: 8, max_job_bytes: 4 << 30 };
/// A compaction holds all its inputs' indexes, which are large where streams are many.
const MAX_JOB_INDEX_BYTES: usize = 96 << 20;
const VERIFIED_AT_ONCE: usize = 32;

/// The engine to register for [`Signal::Logs`].
#[derive(Clone, Debug)]
pub struct LogEngine {
    active: Arc<ActiveStreams>,
    searches: Arc<SearchMemory>,
    plain_room: PlainRoom,
}

impl LogEngine {
    /// A tenant may have this many active streams in all of the engine's tables together.
    pub fn new(max_streams_per_tenant: usize) -> Self {
        Self::with_overrides(max_streams_per_tenant, Default::default())
    }

    pub fn with_overrides(
        max_streams_per_tenant: usize,
        overrides: treering_core::Overrides,
    ) -> Self {
        let active = Arc::new(ActiveStreams::new(max_streams_per_tenant, overrides));
        Self { active, searches: Arc::new(SearchMemory::new()), plain_room: PlainRoom::default() }
    }

    /// Lets all of the engine's tables together keep so many bytes of lines uncompressed, which takes
    /// less CPU to write and to read. Without this they compress all that they pack.
    #[must_use]
    pub fn with_plain_bytes(self, bytes: usize) -> Self {
        Self { plain_room: PlainRoom::new(bytes), ..self }
    }
}

impl Default for LogEngine {
    fn default() -> Self {
        Self::new(usize::MAX)
    }
}

#[async_trait]
impl Engine for LogEngine {
    fn signal(&self) -> Signal {
        Signal::Logs
    }

    async fn open(&self, files: Files, list: FileList) -> Result<Arc<dyn Table>> {
        let searches = self.searches.shares();
        Ok(Arc::new(LogTable::new(
            self.active.clone(),
            searches,
            self.plain_room.clone(),
            files,
            list,
        )))
    }

    fn join(&self, parts: &mut dyn Iterator<Item = &Bytes>) -> Option<Bytes> {
        crate::part::join(parts)
    }

    fn plan_within(&self, list: &[FileMeta], phase: Phase, workspace: Workspace) -> Vec<Job> {
        let by_name: HashMap<_, _> = list.iter().map(|file| (&file.name, file)).collect();
        let job = |group: Vec<FileMeta>| {
            let inputs = group.iter().map(|file| by_name[&file.name].clone()).collect();
            Job { inputs, detail: Bytes::new() }
        };
        TIERS.plan(&as_planned(list, workspace), phase).into_iter().map(job).collect()
    }

    fn fits(&self, job: &Job, workspace: Workspace) -> bool {
        job.inputs.iter().map(index_bytes).sum::<u64>() <= most_index_bytes(workspace)
    }

    fn is_final(&self, inputs: &[FileMeta], _: &FileMeta) -> bool {
        TIERS.make_final_run(inputs)
    }

    fn plan_expiry(&self, list: &[FileMeta], floor: Timestamp) -> Vec<Job> {
        let job = |file: &FileMeta| Job {
            inputs: vec![file.clone()],
            detail: wire::encode(&(floor, ErasedByTenant::new())),
        };
        list.iter().filter(|file| file.time.start < floor).map(job).collect()
    }

    async fn plan_erasure(
        &self,
        files: &Files,
        _: &[FileMeta],
        unchecked: &[FileMeta],
        erased: &ErasedOf<'_>,
    ) -> Result<Vec<Job>> {
        let mut jobs = Vec::new();
        for file in unchecked {
            if let Some(erased) = erasure::found_in(files, file, erased).await? {
                jobs.push(Job {
                    inputs: vec![file.clone()],
                    detail: wire::encode(&(Timestamp::MIN, erased)),
                });
            }
        }
        Ok(jobs)
    }

    async fn compact(&self, job: &Job, files: &Files, out: &FileWriter) -> Result<Vec<FileMeta>> {
        let mut next = tiers::successor(&job.inputs);
        let mut floor = Timestamp::MIN;
        let mut erased = ErasedByTenant::new();
        if !job.detail.is_empty() {
            // The rest of its run stays at its level.
            next.level = job.inputs[0].level;
            (floor, erased) = wire::decode(&job.detail)?;
        }
        let erased =
            erased.into_iter().map(|(tenant, erased)| (tenant, erased.compiled())).collect();
        compact(&job.inputs, (next, floor), &erased, files, out).await
    }

    async fn verify(&self, files: &Files, list: &[FileMeta], bounds: Bounds) -> Result<u64> {
        for file in list {
            let files = files.passing();
            let mut records = 0;
            for source in sources_of(&files, file).await? {
                records += verify(&source, file, bounds).await?;
            }
            if records != file.records {
                let cause = "it holds another number of lines than the manifest gives";
                return Err(files.blame(file, Error::Corrupt(cause.into())));
            }
            let Summary { directory, rollup, numbers, .. } = Summary::of(file)?;
            if let Some(numbers) = numbers {
                numbers.read_all(&files, file).await?;
            }
            if let Some(extent) = directory {
                files.decoded(file, extent, |stored| Directory::decode(&stored)).await?;
            }
            if let Some(ids) = rollup.ids {
                ids.verify(&files, file).await?;
            }
            for page in rollup.totals {
                let extents = Vec::from_iter(
                    [page.streams].into_iter().chain(page.cells.into_iter().flatten()),
                );
                let stored = files.blocks(file, &extents).await?;
                decode_page_streams(&stored[0])
                    .and_then(|streams| {
                        Cells::decode(&stored[stored.len() - 1], streams.len(), 1, true)
                    })
                    .map_err(|error| files.blame(file, error))?;
            }
        }
        Ok(list.iter().map(|file| file.records).sum())
    }

    fn verifies_apart(&self) -> bool {
        true
    }
}

fn index_bytes(file: &FileMeta) -> u64 {
    Summary::of(file).map_or(0, |summary| summary.index_memory_bytes)
}

fn most_index_bytes(workspace: Workspace) -> u64 {
    workspace.scaled(MAX_JOB_INDEX_BYTES) as u64
}

/// The files as the planner must see them, for no job to hold too much of indexes: each counts as
/// large as its index is, and a flush that is too much by itself counts as compacted.
fn as_planned(list: &[FileMeta], workspace: Workspace) -> Vec<FileMeta> {
    let most_bytes = most_index_bytes(workspace);
    let mut planned = list.to_vec();
    let mut by_run = HashMap::<u64, u64>::new();
    for file in &mut planned {
        let index_bytes = index_bytes(file);
        file.size = file.size.max(index_bytes * (TIERS.max_job_bytes / most_bytes));
        *by_run.entry(file.sequence).or_default() += index_bytes;
    }
    if by_run.values().sum::<u64>() <= most_bytes {
        return list.to_vec();
    }
    for file in planned.iter_mut().filter(|file| by_run[&file.sequence] > most_bytes) {
        file.level = file.level.max(1);
    }
    planned
}

/// Counts the entries.
async fn verify(source: &Source, file: &FileMeta, bounds: Bounds) -> Result<u64> {
    let fault = |cause: &str| Err(source.blame(Error::Corrupt(cause.into())));
    let index = &source.index;
    for run in &index.runs {
        let key = index.stream_of(run).id.key();
        let within =
            |bounds: Bounds| bounds.contains(key, run.first) && bounds.contains(key, run.last);
        if !within(bounds) {
            return fault("a line lies outside its database's keys or times");
        } else if !within(Bounds { keys: file.keys, time: file.time, ..bounds }) {
            return fault("a line lies outside the keys or times that the manifest gives");
        }
    }

    let blocks: Vec<_> = (0..index.blocks.len()).collect();
    let lanes: [_; COLUMNS] = std::array::from_fn(|column| column < LANES);
    let columns = Columns { levels: true, ..Columns::TEXT };
    for some in blocks.chunks(VERIFIED_AT_ONCE) {
        Source::stored(&Vec::from_iter(some.iter().map(|&block| (source, block, lanes)))).await?;
        for (&block, rows) in some.iter().zip(source.open(some, columns).await?) {
            let texts = rows.all_texts().map_err(|error| source.blame(error))?;
            let line_bytes = |row| line_of(texts.get(row)).len() as u64;
            let mut runs = index.runs_of(block).iter();
            if runs.any(|run| run.rows().map(line_bytes).sum::<u64>() != run.line_bytes) {
                return fault("a block's lines differ from its index");
            }
            let mut levels = Levels::default();
            texts.iter().for_each(|text| levels.push(&text[line_of(text).len()..]));
            let differs = |stored: &Arc<Levels>| {
                stored.kinds != levels.kinds || stored.values != levels.values
            };
            if rows.levels.as_ref().is_some_and(differs) {
                return fault("a block's levels differ from its text");
            }
            give_way().await;
        }
    }
    Ok(index.runs.iter().map(|run| u64::from(run.count)).sum())
}
