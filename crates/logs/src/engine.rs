//! The log signal as a database sees it.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use treering_columns::LANES;
use treering_core::{
    Bounds, Engine, Error, FileList, FileMeta, FileWriter, Files, Job, Phase, Result, Signal,
    Table, tiers::Tiers,
};

use crate::{
    active::ActiveStreams, compact::compact, entry::Form, source::Source, table::LogTable,
};

const TIERS: Tiers = Tiers { fan_in: 8, max_job_bytes: 4 << 30 };
const VERIFIED_AT_ONCE: usize = 32;

/// The engine to register for [`Signal::Logs`].
#[derive(Clone, Debug)]
pub struct LogEngine(Arc<ActiveStreams>);

impl LogEngine {
    /// A tenant may have this many active streams in all of the engine's tables together.
    pub fn new(max_streams_per_tenant: usize) -> Self {
        Self(Arc::new(ActiveStreams::new(max_streams_per_tenant)))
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

    async fn open(&self, _files: Files, _list: FileList) -> Result<Arc<dyn Table>> {
        Ok(Arc::new(LogTable::new(self.0.clone())))
    }

    fn join(&self, parts: &mut dyn Iterator<Item = &Bytes>) -> Option<Bytes> {
        crate::part::join(parts)
    }

    fn plan(&self, list: &[FileMeta], phase: Phase) -> Vec<Job> {
        let groups = TIERS.plan(list, phase).into_iter();
        groups.map(|inputs| Job { inputs, detail: Bytes::new() }).collect()
    }

    async fn compact(&self, job: &Job, files: &Files, out: &FileWriter) -> Result<Vec<FileMeta>> {
        compact(&job.inputs, files, out).await
    }

    async fn verify(&self, files: &Files, list: &[FileMeta], bounds: Bounds) -> Result<u64> {
        for file in list {
            verify(&Source::file(files.passing(), file.clone()).await?, file, bounds).await?;
        }
        Ok(list.iter().map(|file| file.records).sum())
    }
}

async fn verify(source: &Source, file: &FileMeta, bounds: Bounds) -> Result<()> {
    let fault = |cause: &str| Err(source.blame(Error::Corrupt(cause.into())));
    let index = &source.index;
    for run in &index.runs {
        let key = index.stream_of(run).id.key();
        let within =
            |bounds: Bounds| bounds.contains(key, run.first) && bounds.contains(key, run.last);
        if !within(bounds) {
            return fault("a line lies outside its database's keys or times");
        } else if !within(Bounds { keys: file.keys, time: file.time }) {
            return fault("a line lies outside the keys or times that the manifest gives");
        }
    }
    if index.runs.iter().map(|run| u64::from(run.count)).sum::<u64>() != file.records {
        return fault("it holds another number of lines than the manifest gives");
    }

    let blocks: Vec<_> = (0..index.blocks.len()).collect();
    let lanes = std::array::from_fn(|part| part < LANES);
    source.stored(&blocks.iter().map(|&block| (block, lanes)).collect::<Vec<_>>()).await?;
    for some in blocks.chunks(VERIFIED_AT_ONCE) {
        for (&block, rows) in some.iter().zip(source.open(some).await?) {
            let all: Vec<_> = (0..rows.times.len() as u32).collect();
            let texts = rows.texts(&all).map_err(|error| source.blame(error))?;
            let line_bytes = |row| Form::Whole.line_bytes(texts.get(row));
            let mut runs = index.runs_of(block).iter();
            if runs.any(|run| run.rows().map(line_bytes).sum::<u64>() != run.line_bytes) {
                return fault("a block's lines differ from its index");
            }
        }
    }
    Ok(())
}
