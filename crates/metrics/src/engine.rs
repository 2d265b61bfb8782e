//! What a database sees of sample storage: opening tables, compacting, and checking files.

use std::sync::Arc;

use async_trait::async_trait;
use foldhash::{HashMap, HashMapExt};
use treering_core::{
    Bounds, Engine, FileList, FileMeta, FileWriter, Files, Job, Labels, Phase, Result, Signal,
    Table, Timestamp, tiers::Tiers, wire,
};

use crate::{
    Histogram,
    codec::{Value, damaged},
    compact::merge,
    histogram::Flat,
    id::Id,
    identity::{Hasher, family_of, unpack_stored},
    life::{Mark, Marks, holds_ended, holds_living},
    retire,
    samples::{Gather, Millis, Run, Wanted},
    segment::Segment,
    table::{SampleTable, SeriesLimit},
};

pub(crate) const KINDS: &[u8] = &[Labels::KIND, f64::KIND, Flat::KIND, Mark::KIND];

/// Wide, because every level costs CPU for each sample.
const SAMPLE_TIERS: Tiers = Tiers { fan_in: 16, max_job_bytes: 4 << 30 };
/// Narrower, because a query reads every file of living series, whatever its time range.
const LABEL_TIERS: Tiers = Tiers { fan_in: 6, max_job_bytes: 4 << 30 };

/// A live manifest is rewritten often and lists many files. A closed one is neither.
pub(crate) const LIVE_INLINE_INDEX_BYTES: usize = 256;
const CLOSED_INLINE_INDEX_BYTES: usize = 8 << 10;

#[derive(Clone, Debug)]
pub struct MetricsEngine {
    limit: Arc<SeriesLimit>,
}

impl MetricsEngine {
    pub fn new(limit: SeriesLimit) -> Self {
        Self { limit: Arc::new(limit) }
    }
}

impl Default for MetricsEngine {
    fn default() -> Self {
        Self::new(SeriesLimit::new(u64::MAX, None))
    }
}

#[async_trait]
impl Engine for MetricsEngine {
    fn signal(&self) -> Signal {
        Signal::Metrics
    }

    async fn open(&self, files: Files, list: FileList) -> Result<Arc<dyn Table>> {
        files.check_kinds(&list, KINDS)?;
        Ok(Arc::new(SampleTable::open(files, list, self.limit.clone()).await?))
    }

    fn plan(&self, list: &[FileMeta], phase: Phase) -> Vec<Job> {
        let tier = |tiers: Tiers, member: fn(&FileMeta) -> bool| {
            tiers.plan(list.iter().filter(|file| member(file)), phase)
        };
        let mut groups = tier(SAMPLE_TIERS, |file| file.kind == f64::KIND);
        groups.extend(tier(SAMPLE_TIERS, |file| file.kind == Flat::KIND));
        if let Some(inputs) = retire::plan(list, phase) {
            groups.push(inputs);
        } else {
            groups.extend(tier(LABEL_TIERS, holds_living));
            groups.extend(tier(LABEL_TIERS, |file| file.kind == Mark::KIND));
        }
        groups.extend(tier(LABEL_TIERS, holds_ended));
        groups.into_iter().map(|inputs| Job { inputs, detail: wire::encode(&phase) }).collect()
    }

    async fn compact(&self, job: &Job, files: &Files, out: &FileWriter) -> Result<Vec<FileMeta>> {
        files.check_kinds(&job.inputs, KINDS)?;
        let inline_bytes = match wire::decode(&job.detail)? {
            Phase::Live => LIVE_INLINE_INDEX_BYTES,
            Phase::Closed => CLOSED_INLINE_INDEX_BYTES,
        };
        let inputs = &job.inputs[..];
        match inputs.first().map_or(f64::KIND, |file| file.kind) {
            kind if inputs.iter().any(|file| file.kind != kind) => {
                retire::run(inputs, files, out, inline_bytes).await
            }
            Labels::KIND => merge::<Labels>(inputs, files, out, inline_bytes).await,
            Mark::KIND => merge::<Mark>(inputs, files, out, inline_bytes).await,
            Flat::KIND => merge::<Flat>(inputs, files, out, inline_bytes).await,
            _ => merge::<f64>(inputs, files, out, inline_bytes).await,
        }
    }

    fn is_dictionary(&self, file: &FileMeta) -> bool {
        [Labels::KIND, Mark::KIND].contains(&file.kind)
    }

    async fn verify(&self, files: &Files, list: &[FileMeta], bounds: Bounds) -> Result<u64> {
        files.check_kinds(list, KINDS)?;
        let marks = Marks::read(files, list).await?;
        let mut lives = HashMap::<u64, Millis>::new();
        verify_kind(files, list, |run: &Run<'_, Labels>| {
            let (tenant, labels) = unpack_stored(run.values[0].packed());
            let key = Hasher::new(tenant).identify(labels).key;
            let last = run
                .times
                .get(1)
                .or(marks.ended_ms.get(&Id::from_format1(run.id)))
                .map_or(i64::MAX, |&ms| ms);
            let life =
                Millis { first: marks.first_ms(Id::from_format1(run.id), run.times[0]), last };
            bounds.keys.contains(key)
                && family_of(key.0) == family_of(run.id)
                && lives.insert(run.id, life).is_none()
        })
        .await?;
        // Retention may take an ended series' labels before its last file of samples.
        let extremes = marks.extremes();
        let life_of = |id: u64| match (lives.get(&id), extremes) {
            (Some(&life), _) => life,
            (None, Some([(highest, _), (_, last)])) if id as u32 <= highest as u32 => {
                Millis { first: i64::MIN, last }
            }
            _ => Millis::EMPTY,
        };
        let placed = |id, times: &[i64]| {
            let life = life_of(id);
            (times.iter())
                .all(|&ms| life.contains(ms) && bounds.time.contains(Timestamp::from_millis(ms)))
        };
        let floats =
            verify_kind(files, list, |run: &Run<'_, f64>| placed(run.id, run.times)).await?;
        let histograms = verify_kind(files, list, |run: &Run<'_, Flat>| {
            placed(run.id, run.times)
                && run.values.iter().all(|v| Histogram::from_flat(v).is_some())
        });
        Ok(floats + histograms.await?)
    }
}

/// Checks each record against its block's index entry and `is_valid`, and counts them.
async fn verify_kind<V: Value>(
    files: &Files,
    list: &[FileMeta],
    mut is_valid: impl FnMut(&Run<'_, V>) -> bool,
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
                let time = V::rounded(block.time);
                let sound = samples.runs().all(|run| {
                    (block.first_id..=block.last_id).contains(&run.id)
                        && run.times.iter().all(|&ms| time.contains(ms))
                        && is_valid(&run)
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
