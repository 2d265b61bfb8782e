//! What a database sees of sample storage: opening tables, compacting, and checking files.

use std::sync::Arc;

use async_trait::async_trait;
use foldhash::{HashSet, HashSetExt};
use treering_core::{
    Bounds, Engine, Error, FileList, FileMeta, FileWriter, Files, Job, Labels, Phase, Result,
    Signal, Table, Timestamp, tiers::Tiers, wire,
};

use crate::{
    Histogram,
    codec::{Value, damaged},
    compact::merge,
    histogram::Flat,
    identity::{Hasher, family_of, unpack_stored},
    samples::{Gather, Millis, Wanted},
    segment::Segment,
    table::SampleTable,
};

/// Wide, because every level costs CPU for each sample.
const SAMPLE_TIERS: Tiers = Tiers { fan_in: 16, max_job_bytes: 4 << 30 };
/// Narrower, because a query reads every file of labels, whatever its time range.
const LABEL_TIERS: Tiers = Tiers { fan_in: 6, max_job_bytes: 4 << 30 };

/// A live manifest is rewritten often and lists many files. A closed one is neither.
pub(crate) const LIVE_INLINE_INDEX_BYTES: usize = 256;
const CLOSED_INLINE_INDEX_BYTES: usize = 8 << 10;

#[derive(Clone, Copy, Debug)]
pub struct MetricsEngine {
    /// How many series one tenant may have active in one database. A series is active for an
    /// hour of sample time after its newest sample.
    pub max_series_per_tenant: usize,
}

impl Default for MetricsEngine {
    fn default() -> Self {
        Self { max_series_per_tenant: 30_000_000 }
    }
}

#[async_trait]
impl Engine for MetricsEngine {
    fn signal(&self) -> Signal {
        Signal::Metrics
    }

    async fn open(&self, files: Files, list: FileList) -> Result<Arc<dyn Table>> {
        check_kinds(&files, &list)?;
        Ok(Arc::new(SampleTable::open(files, list, self.max_series_per_tenant).await?))
    }

    fn plan(&self, list: &[FileMeta], phase: Phase) -> Vec<Job> {
        [(f64::KIND, SAMPLE_TIERS), (Flat::KIND, SAMPLE_TIERS), (Labels::KIND, LABEL_TIERS)]
            .into_iter()
            .flat_map(|(kind, tiers)| tiers.plan(list.iter().filter(|f| f.kind == kind), phase))
            .map(|inputs| Job { inputs, detail: wire::encode(&phase) })
            .collect()
    }

    async fn compact(&self, job: &Job, files: &Files, out: &FileWriter) -> Result<Vec<FileMeta>> {
        check_kinds(files, &job.inputs)?;
        let inline_bytes = match wire::decode(&job.detail)? {
            Phase::Live => LIVE_INLINE_INDEX_BYTES,
            Phase::Closed => CLOSED_INLINE_INDEX_BYTES,
        };
        let mut written = merge::<f64>(&job.inputs, files, out, inline_bytes).await?;
        written.extend(merge::<Flat>(&job.inputs, files, out, inline_bytes).await?);
        written.extend(merge::<Labels>(&job.inputs, files, out, inline_bytes).await?);
        Ok(written)
    }

    async fn verify(&self, files: &Files, list: &[FileMeta], bounds: Bounds) -> Result<u64> {
        check_kinds(files, list)?;
        let mut ids = HashSet::new();
        verify_kind(files, list, |id, _, stored: &Labels| {
            let (tenant, labels) = unpack_stored(stored.packed());
            let key = Hasher::new(tenant).identify(labels).key;
            bounds.keys.contains(key) && family_of(key.0) == family_of(id) && ids.insert(id)
        })
        .await?;
        let placed = |id, ms| ids.contains(&id) && bounds.time.contains(Timestamp::from_millis(ms));
        let floats = verify_kind(files, list, |id, time_ms, _: &f64| placed(id, time_ms)).await?;
        let histograms = verify_kind(files, list, |id, time_ms, flat: &Flat| {
            placed(id, time_ms) && Histogram::from_flat(flat).is_some()
        });
        Ok(floats + histograms.await?)
    }
}

/// Skipping a file of a newer layout would lose its records silently.
pub(crate) fn check_kinds(files: &Files, list: &[FileMeta]) -> Result<()> {
    match list.iter().find(|file| ![Labels::KIND, f64::KIND, Flat::KIND].contains(&file.kind)) {
        Some(file) => Err(files.blame(file, Error::Corrupt("its layout is unknown".into()))),
        None => Ok(()),
    }
}

/// Checks each record against its block's index entry and `is_valid`, and counts them.
async fn verify_kind<V: Value>(
    files: &Files,
    list: &[FileMeta],
    mut is_valid: impl FnMut(u64, i64, &V) -> bool,
) -> Result<u64> {
    const BLOCKS_AT_ONCE: usize = 256;
    let mut records = 0;
    for segment in Segment::open_all::<V>(files, list).await? {
        for blocks in segment.index.0.chunks(BLOCKS_AT_ONCE) {
            let extents: Vec<_> = blocks.iter().map(|block| block.extent).collect();
            for (block, bytes) in blocks.iter().zip(segment.fetch(&extents).await?) {
                let mut gather = Gather::new(Millis::ALL);
                V::decode(&bytes, Wanted::ALL, &mut gather).map_err(|e| segment.blame(e))?;
                let samples = gather.finish();
                let sound = samples.runs().all(|run| {
                    let mut rows = run.times.iter().zip(run.values);
                    (block.first_id..=block.last_id).contains(&run.id)
                        && rows.all(|(&ms, v)| block.time.contains(ms) && is_valid(run.id, ms, v))
                });
                if !sound || V::weight(&samples.values) != block.weight as usize {
                    return Err(segment.blame(damaged("a record that does not belong there")));
                }
                records += samples.times.len() as u64;
            }
        }
    }
    Ok(records)
}
