//! What a database sees of sample storage: opening tables, compacting, and checking files.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use treering_core::{
    FileList, FileMeta, Labels, Result, Selection, Signal, TimeRange, Timestamp, Workspace, wire,
};
use treering_engine::{Bounds, Engine, ErasedOf, Job, Phase, Table, tiers::Tiers};
use treering_files::{FileWriter, Files};

use crate::{
    codec::Value,
    compact::{expire, merge},
    emptied::{self, Step},
    erasure::ErasedSeries,
    histogram::Flat,
    life::{Mark, holds_ended, holds_living},
    retire,
    segment::{last_times::is_spare, notes},
    stored::{FetchBudget, holds_samples},
    stranded,
    table::{GapTable, SampleTable, SeriesLimit},
    terms,
    verify::verify,
};

/// The kinds of file that metrics have: those of format 1, and then of format 2.
pub(crate) const KINDS: &[u8] = &[1, 2, 3, 4, Labels::KIND, f64::KIND, Flat::KIND, Mark::KIND];

/// Narrow, because a panel reads each flush with requests of its own.
const FLUSH_TIERS: Tiers = Tiers { fan_in: 6, max_job_bytes: 4 << 30 };
/// Wide, because every level costs CPU for each sample.
const SAMPLE_TIERS: Tiers = Tiers { fan_in: 12, max_job_bytes: 4 << 30 };
/// Narrow, because a query reads every file of living series, whatever its time range.
const LABEL_TIERS: Tiers = Tiers { fan_in: 6, max_job_bytes: 4 << 30 };
/// Flushes stay as they are while rules read them, since merged blocks are long and slower to
/// decode: for so long after the database's newest sample, but no more than so many.
const FRESH_NANOS: i64 = 6 * 60 * 1_000_000_000;
const MAX_FRESH_FILES: usize = 8;

const OPENING_BYTES_PER_SERIES: u64 = 256;

/// A live manifest is rewritten often and lists many files. A closed one is neither.
pub(crate) const LIVE_INLINE_INDEX_BYTES: usize = 256;
const CLOSED_INLINE_INDEX_BYTES: usize = 8 << 10;

/// A job's detail. Nodes of format 2 send a [`Phase`], which is written like the first two.
#[derive(Serialize, Deserialize)]
enum Purpose {
    Live,
    Closed,
    /// Rewrites one file of samples without those before this time.
    Expire(Timestamp),
    Erase(ErasedSeries),
}

#[derive(Clone, Debug)]
pub struct MetricsEngine {
    limit: Arc<SeriesLimit>,
    fetch_budget: FetchBudget,
}

impl MetricsEngine {
    pub fn new(limit: SeriesLimit) -> Self {
        Self { limit: Arc::new(limit), fetch_budget: FetchBudget::default() }
    }

    pub fn limit(&self) -> &SeriesLimit {
        &self.limit
    }

    /// Each tenant's series in this engine's tables, once for each epoch that has any, with its id.
    pub fn active_series(&self) -> Vec<(treering_core::Tenant, usize, u32)> {
        let tenant = |name: &str| treering_core::Tenant::from_stored(name);
        let counts = self.limit.counts().into_iter();
        counts.map(|(epoch, name, series)| (tenant(&name), series, epoch)).collect()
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
        Ok(Arc::new(
            SampleTable::open(files, list, self.limit.clone(), self.fetch_budget.clone()).await?,
        ))
    }

    fn opening_bytes(&self, list: &[FileMeta]) -> u64 {
        let living = list.iter().filter(|file| holds_living(file));
        living.map(|file| notes(file).series).sum::<u64>() * OPENING_BYTES_PER_SERIES
    }

    async fn open_gap(&self, files: Files, list: FileList) -> Result<Arc<dyn Table>> {
        files.check_kinds(&list, KINDS)?;
        Ok(Arc::new(GapTable::new(files, list)))
    }

    fn join(&self, parts: &mut dyn Iterator<Item = &Bytes>) -> Option<Bytes> {
        crate::part::join(parts)
    }

    fn without(&self, joined: &Bytes, rows: &[u32]) -> Option<Bytes> {
        crate::part::ParsedPart::parse(joined, Bounds::ALL).ok()?.without(rows)
    }

    fn with_rivalry(&self, part: Bytes, rivalry: &treering_engine::Rivalry) -> Option<Bytes> {
        Some(crate::part::with_rivalry(&part, rivalry))
    }

    fn plan_within(&self, list: &[FileMeta], phase: Phase, _: Workspace) -> Vec<Job> {
        let tier = |tiers: Tiers, member: fn(&FileMeta) -> bool| {
            tiers.plan(list.iter().filter(|file| member(file) && file.size > 0), phase)
        };
        let mut groups = plan_samples::<f64>(list, phase);
        groups.extend(plan_samples::<Flat>(list, phase));
        if let Some(inputs) = retire::plan(list, phase) {
            groups.push(inputs);
        } else {
            groups.extend(tier(LABEL_TIERS, holds_living));
            groups.extend(tier(LABEL_TIERS, retire::holds_pending_marks));
        }
        groups.extend(tier(LABEL_TIERS, holds_ended));
        groups.into_iter().map(|inputs| Job { inputs, detail: wire::encode(&phase) }).collect()
    }

    fn is_final(&self, inputs: &[FileMeta], file: &FileMeta) -> bool {
        holds_samples(file) && SAMPLE_TIERS.make_final_run(inputs)
    }

    fn plan_expiry(&self, list: &[FileMeta], floor: Timestamp) -> Vec<Job> {
        let detail = wire::encode(&Purpose::Expire(floor));
        let mixed = list.iter().filter(|file| holds_samples(file) && file.time.start < floor);
        mixed.map(|file| Job { inputs: vec![file.clone()], detail: detail.clone() }).collect()
    }

    /// The table must know of the ids that the file had, and that its series are not to be found.
    fn tombstone(&self, lost: &FileMeta) -> Option<FileMeta> {
        self.is_dictionary(lost).then(|| FileMeta { size: 0, ..lost.clone() })
    }

    async fn plan_erasure(
        &self,
        files: &Files,
        list: &[FileMeta],
        unchecked: &[FileMeta],
        erased: &ErasedOf<'_>,
    ) -> Result<Vec<Job>> {
        let unchecked = Vec::from_iter(unchecked.iter().filter(|file| holds_samples(file)));
        let Some(time) = unchecked.iter().map(|file| file.time).reduce(TimeRange::hull) else {
            return Ok(Vec::new());
        };
        let series = ErasedSeries::find(files, list, time, erased).await?;
        let detail = wire::encode(&Purpose::Erase(series.clone()));
        let mut jobs = Vec::new();
        for file in unchecked {
            let has_erased = match f64::holds(file) {
                true => series.have_samples_in::<f64>(files, file).await?,
                false => series.have_samples_in::<Flat>(files, file).await?,
            };
            jobs.extend(
                has_erased.then(|| Job { inputs: vec![file.clone()], detail: detail.clone() }),
            );
        }
        Ok(jobs)
    }

    async fn plan_forgetting(
        &self,
        files: &Files,
        list: &[FileMeta],
        deleted: &ErasedOf<'_>,
    ) -> Result<Vec<Job>> {
        let job = |step| match step {
            Step::Retire(inputs) => Job { inputs, detail: wire::encode(&Purpose::Live) },
            Step::Forget(file, ids) => {
                let detail = wire::encode(&Purpose::Erase(ErasedSeries::whole(&ids)));
                Job { inputs: vec![file], detail }
            }
        };
        Ok(emptied::plan(files, list, deleted).await?.into_iter().map(job).collect())
    }

    async fn compact(&self, job: &Job, files: &Files, out: &FileWriter) -> Result<Vec<FileMeta>> {
        files.check_kinds(&job.inputs, KINDS)?;
        let inputs = &job.inputs[..];
        let inline_bytes = match wire::decode(&job.detail)? {
            Purpose::Live => LIVE_INLINE_INDEX_BYTES,
            Purpose::Closed => CLOSED_INLINE_INDEX_BYTES,
            Purpose::Erase(series) if inputs.iter().all(f64::holds) => {
                return series.rewrite::<f64>(inputs, files, out).await;
            }
            Purpose::Erase(series) if inputs.iter().all(holds_ended) => {
                return series.rewrite::<Labels>(inputs, files, out).await;
            }
            Purpose::Erase(series) => return series.rewrite::<Flat>(inputs, files, out).await,
            Purpose::Expire(floor) if inputs.iter().all(f64::holds) => {
                return expire::<f64>(inputs, files, out, floor).await;
            }
            Purpose::Expire(floor) => return expire::<Flat>(inputs, files, out, floor).await,
        };
        if inputs.iter().all(f64::holds) {
            merge::<f64>(inputs, files, out, inline_bytes).await
        } else if inputs.iter().all(Flat::holds) {
            merge::<Flat>(inputs, files, out, inline_bytes).await
        } else if inputs.iter().all(Labels::holds) {
            merge::<Labels>(inputs, files, out, inline_bytes).await
        } else if inputs.iter().all(Mark::holds) {
            merge::<Mark>(inputs, files, out, inline_bytes).await
        } else {
            retire::run(inputs, files, out, inline_bytes).await
        }
    }

    async fn terms(&self, files: &Files, list: &[FileMeta]) -> Result<Option<Vec<u64>>> {
        files.check_kinds(list, KINDS)?;
        terms::stored(files, list).await
    }

    fn wanted_terms(&self, selection: &Selection) -> Vec<Vec<u64>> {
        terms::wanted(selection)
    }

    fn is_spare(&self, file: &FileMeta) -> bool {
        is_spare(file)
    }

    fn is_dictionary(&self, file: &FileMeta) -> bool {
        Labels::holds(file) || Mark::holds(file)
    }

    async fn mend(
        &self,
        files: &Files,
        in_list: (&FileMeta, &[FileMeta]),
        within: (Bounds, Timestamp),
        out: &FileWriter,
    ) -> Result<Vec<FileMeta>> {
        stranded::mend(files, in_list, within, out).await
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
        files.check_kinds(list, KINDS)?;
        verify(files, list, bounds, floor).await
    }

    async fn verify_one(
        &self,
        files: &Files,
        (file, list): (&FileMeta, &[FileMeta]),
        bounds: Bounds,
        floor: Timestamp,
    ) -> Result<u64> {
        let explains_samples = |listed: &FileMeta| self.is_dictionary(listed) || listed.size == 0;
        let needed =
            list.iter().filter(|listed| !self.is_dictionary(file) && explains_samples(listed));
        self.verify_at(files, &Vec::from_iter(needed.chain([file]).cloned()), bounds, floor).await
    }
}

fn plan_samples<V: Value>(list: &[FileMeta], phase: Phase) -> Vec<Vec<FileMeta>> {
    let all = list.iter().filter(|file| V::holds(file));
    if phase == Phase::Closed {
        return SAMPLE_TIERS.plan(all, phase);
    }
    let mut runs = Vec::from_iter(all.clone());
    runs.sort_by_key(|file| (file.sequence, file.level));
    let fresh_since = all.map(|file| file.time.end).max().map(|end| end.plus_nanos(-FRESH_NANOS));
    let newest =
        runs.iter().rev().filter(|file| file.level == 0 && !is_spare(file)).take(MAX_FRESH_FILES);
    let fresh = newest.take_while(|file| Some(file.time.end) > fresh_since).last();
    let first_fresh = fresh.map_or(u64::MAX, |file| file.sequence);
    runs.retain(|file| file.sequence < first_fresh);
    // No merge spans a run that it leaves out, or a newer value could come to win over that run's.
    let stretches = runs.chunk_by(|a, b| (a.level == 0) == (b.level == 0)).rev();
    let plan = |stretch: &[&FileMeta]| {
        let tiers = if stretch[0].level == 0 { FLUSH_TIERS } else { SAMPLE_TIERS };
        tiers.plan(stretch.iter().copied(), phase)
    };
    stretches.flat_map(plan).collect()
}
