//! One database's unflushed samples, and the series that it knows.

mod admit;
mod ending;
mod head;
mod introductions;
mod newcomers;
mod past;
mod picks;
mod record;
mod recover;
mod registry;
mod series_map;
mod stretches;
mod unflushed;

use std::{
    mem,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
};

use async_trait::async_trait;
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use treering_core::{
    Bounds, Charge, FileList, FileMeta, FileWriter, Files, KeySet, Labels, Log, Outcome, Query,
    Replay, Result, Selection, Table, TimeRange, Timestamp, wire,
};

use crate::{
    codec::Value,
    histogram::Flat,
    id::Id,
    identity::{Named, SignatureFilter, ids_of},
    part::{ParsedPart, Sample},
    samples::{Millis, Samples},
    segment::write::MessageWriter,
    stored::Flush,
};
use admit::{Findings, Survey};
use ending::Ending;
use head::{Head, RecordNumber, Row, sort_into};
use introductions::Introductions;
use newcomers::Newcomers;
use past::Pasts;
use picks::Picks;
use registry::Registry;
pub use unflushed::Unflushed;

/// Families are sorted and encoded this many rows at a time, to stay in the processor's cache.
const ENCODE_ROWS: usize = 32 << 10;

/// A reader's message to [`Table::unflushed`].
#[derive(Serialize, Deserialize)]
pub struct Filter {
    pub signatures: SignatureFilter,
    pub detail: Detail,
    /// Version 0.1.0 neither sends nor reads this.
    pub named: Named,
}

impl Filter {
    fn decode(message: &[u8]) -> Result<Self> {
        // The extra byte is an empty `named` where there is none, and is otherwise ignored.
        wire::decode(&[message, &[0]].concat())
    }
}

/// Which samples of the matching series a reader wants.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Detail {
    None,
    OneEach,
    All,
    /// One sample of the newest series of each family.
    OneOfNewest,
}

struct State {
    registry: Registry,
    ending: Ending,
    pasts: Pasts,
    introductions: Introductions,
    series_limit: usize,
    labels: Head<Labels>,
    floats: Head<f64>,
    histograms: Head<Flat>,
    /// The last record whose rows are in the heads.
    staged: RecordNumber,
    list: FileList,
    /// Room for the samples that one series' doubts are compared with.
    held: Vec<(i64, Sample)>,
}

impl State {
    /// Adds a row of the record after `staged`.
    #[inline]
    fn push(&mut self, id: u64, time_ms: i64, sample: Sample) {
        match sample {
            Sample::Float(value) => self.floats.push(id, self.staged.next(), time_ms, value),
            Sample::Histogram(flat) => self.histograms.push(id, self.staged.next(), time_ms, flat),
        }
    }
}

pub struct SampleTable {
    files: Files,
    /// Held by a write until its record has its place in the log, so that the log has records in
    /// the order they were staged. `state` cannot do this, because a log may call `freeze` or
    /// `apply` under a lock that `append` takes.
    appending: Mutex<()>,
    state: Mutex<State>,
    /// Copies of [`State::staged`], and the last record that is durable.
    staged: AtomicU32,
    durable: AtomicU32,
    /// The bits of an `f32`. Not in `state`, since the thread that sets it may not wait.
    share_to_introduce: AtomicU32,
}

impl SampleTable {
    pub async fn open(files: Files, list: FileList, series_limit: usize) -> Result<Self> {
        let (registry, now_ms) = recover::registry(&files.passing(), &list).await?;
        let (labels, floats, histograms, staged, held, pasts) = Default::default();
        let ending = Ending::new(now_ms);
        let state = State {
            registry,
            ending,
            pasts,
            introductions: Introductions::default(),
            series_limit,
            labels,
            floats,
            histograms,
            staged,
            list,
            held,
        };
        let (appending, staged, durable, share_to_introduce) = Default::default();
        Ok(Self { files, appending, state: Mutex::new(state), staged, durable, share_to_introduce })
    }

    fn durable(&self) -> RecordNumber {
        RecordNumber(self.durable.load(Ordering::Acquire))
    }

    fn replay(&self, record: record::Record) -> Result<()> {
        let mut state = self.state.lock();
        state.replay(record)?;
        self.staged.store(state.staged.0, Ordering::Release);
        self.durable.store(state.staged.0, Ordering::Release);
        Ok(())
    }

    async fn flush_kind<V: Value>(
        &self,
        head: fn(&State) -> &Head<V>,
        flush: &mut Flush<'_>,
        push: fn(&mut Flush<'_>, Id, &[i64], &[V]),
    ) -> Result<()> {
        let (frozen, times) = head(&self.state.lock()).frozen();
        let mut samples = Samples::default();
        for (family, rows) in frozen {
            sort_into(family, (&rows, &times), &mut samples);
            samples
                .runs()
                .for_each(|run| push(flush, Id::from_format1(run.id), run.times, run.values));
            samples.clear();
            flush.pause().await?;
        }
        Ok(())
    }

    /// Learns the earlier ids of the series that a survey asked about.
    async fn search_pasts(&self, survey: Survey) -> Result<()> {
        let (list, forgotten_ms) = {
            let state = self.state.lock();
            (state.list.clone(), state.registry.forgotten_ms)
        };
        let Survey { questions, questioned, sweeps, .. } = survey;
        let found = past::search(&self.files, &list, questions, questioned, forgotten_ms).await?;
        let mut state = self.state.lock();
        // A sweep since the survey may have ended the id that was taken to be present.
        if state.ending.sweeps == sweeps {
            state.pasts.extend(found);
        }
        Ok(())
    }

    /// Appends a segment of the rows that may match, holding the lock for a short turn at a time.
    fn unflushed_kind<V: Value>(
        &self,
        head: fn(&mut State) -> &mut Head<V>,
        (ids, filter, durable, most_series): (&KeySet, &Filter, RecordNumber, usize),
        picked: &mut HashMap<u32, Picks>,
        window: Millis,
        (out, charge): &mut (Vec<u8>, Charge),
    ) -> Result<()> {
        let families = head(&mut self.state.lock()).families(ids);
        let (mut writer, mut samples) = (MessageWriter::default(), Samples::default());
        let (mut rows, mut times, mut seen) = (Vec::new(), Vec::new(), Vec::new());
        for family in families {
            let mut state = self.state.lock();
            // The series of every row up to `durable` was registered before the first look.
            let picks = picked.entry(family).or_insert_with(|| {
                let mut picks = Picks::default();
                while let Some(members) = state.registry.family(family)
                    && picks.add(members, filter, most_series)
                {
                    MutexGuard::bump(&mut state);
                }
                picks
            });
            if picks.is_empty() {
                continue;
            }
            let (mask, mut turn_rows) = (picks.width() - 1, picks.turn_rows());
            'restart: loop {
                if filter.detail != Detail::All {
                    seen.clear();
                    seen.resize(picks.width(), u32::MAX);
                }
                rows.clear();
                times.clear();
                let mut keep = |row: &Row<V>, time_ms| {
                    let (ordinal, flag) = (row.ordinal, row.ordinal as usize & mask);
                    if window.contains(time_ms)
                        && seen.get_mut(flag).is_none_or(|s| mem::replace(s, ordinal) != ordinal)
                    {
                        if times.last() != Some(&time_ms) {
                            times.push(time_ms);
                        }
                        let stamp = times.len() as u32 - 1;
                        rows.push(Row { ordinal, stamp, value: row.value.clone() });
                    }
                };
                let (moves, mut places) = (head(&mut state).moves, Default::default());
                while head(&mut state).visit_picked(
                    (family, picks),
                    durable,
                    (&mut places, turn_rows),
                    &mut keep,
                ) {
                    MutexGuard::bump(&mut state);
                    if head(&mut state).moves != moves {
                        // Longer turns, so that flushes cannot keep a reader from finishing.
                        turn_rows = turn_rows.saturating_mul(2);
                        continue 'restart;
                    }
                }
                break;
            }
            drop(state);
            sort_into(family, (&rows, &times), &mut samples);
            if samples.times.len() >= ENCODE_ROWS {
                writer.push(&samples);
                samples.clear();
                charge.raise_to(out.len() + writer.size())?;
            }
        }
        writer.push(&samples);
        writer.finish(out);
        Ok(())
    }
}

#[async_trait]
impl Table for SampleTable {
    async fn write(&self, part: Bytes, bounds: Bounds, log: &dyn Log) -> Result<Outcome> {
        let part = ParsedPart::parse(&part, bounds)?;
        let time =
            TimeRange::around(part.rows.iter().map(|row| Timestamp::from_millis(row.time_ms)));
        let (mut findings, made) = (Findings::default(), Newcomers::of(&part));
        let (outcome, appended) = loop {
            let (unread, survey) = {
                let _appending = self.appending.lock();
                let mut state = self.state.lock();
                let survey = state.survey(&part);
                if !survey.incomplete.is_empty() {
                    return Ok(Outcome { incomplete: survey.incomplete, ..Outcome::default() });
                }
                let unread = findings.unread(&state.list, &survey.doubts);
                if unread.is_empty() && survey.questions.is_empty() {
                    let mut admitted = state.admit(&part, survey, &findings, made);
                    state.welcome(&part, bounds.time.start.millis(), &mut admitted.made);
                    let share = f32::from_bits(self.share_to_introduce.load(Ordering::Relaxed));
                    let State { introductions, registry, .. } = &mut *state;
                    let introduce =
                        introductions.choose(share, &part, &admitted.positions, &mut registry.map);
                    let refusals = admitted.refusals;
                    let outcome = Outcome { refusals, introduce, incomplete: Vec::new() };
                    // An empty record is how a repeat waits for its original.
                    let must_wait = admitted.met_unflushed && state.staged != self.durable();
                    if admitted.made.record.is_empty() && !must_wait {
                        break (outcome, None);
                    }
                    state.staged = state.staged.next();
                    self.staged.store(state.staged.0, Ordering::Release);
                    drop(state);
                    break (outcome, Some(log.append(admitted.made.record.finish(), time)));
                }
                (unread, survey)
            };
            if survey.questions.is_empty() {
                findings.read(&self.files, unread, &survey.doubts, &part.rows).await?;
            } else {
                self.search_pasts(survey).await?;
            }
        };
        drop(part);
        if let Some(appended) = appended {
            appended.await?;
        }
        Ok(outcome)
    }

    fn apply(&self, record: Bytes) -> Result<()> {
        let number = self.durable().next();
        if number.is_after(RecordNumber(self.staged.load(Ordering::Acquire))) {
            self.replay(record::read(&record)?)?;
        }
        self.durable.store(number.0, Ordering::Release);
        Ok(())
    }

    fn prepare_replay(self: Arc<Self>, record: Bytes) -> Result<Replay> {
        let record = record::read(&record)?;
        Ok(Box::new(move || self.replay(record)))
    }

    fn freeze(&self) {
        let (mut state, durable) = (self.state.lock(), self.durable());
        state.labels.freeze(durable);
        state.floats.freeze(durable);
        state.histograms.freeze(durable);
        state.freeze_marks(durable);
        state.registry.allow_recounts();
    }

    async fn flush(&self, sequence: u64, out: &FileWriter) -> Result<Vec<FileMeta>> {
        let mut flush = Flush::new(out, sequence);
        let labels = |flush: &mut Flush<'_>, id, times: &[i64], labels: &[Labels]| {
            flush.labels(id, times[0], labels[0].packed());
        };
        self.flush_kind(|state| &state.labels, &mut flush, labels).await?;
        self.flush_kind(|state| &state.floats, &mut flush, |f, id, t, v| f.floats(id, t, v))
            .await?;
        self.flush_kind(
            |state| &state.histograms,
            &mut flush,
            |f, id, t, v| f.histograms(id, t, v),
        )
        .await?;
        let marks = self.state.lock().ending.frozen();
        for run in marks.runs() {
            let marks = run.times.iter().zip(run.values);
            marks.for_each(|(&ms, &mark)| flush.mark(Id::from_format1(run.id), ms, mark));
        }
        flush.finish().await
    }

    fn committed(&self, list: FileList, flushed: bool) {
        let mut state = self.state.lock();
        state.list = list;
        if flushed {
            // Freed after the lock is released. Floats have nothing to free, and their room is reused.
            let frozen = (state.labels.frozen(), state.histograms.frozen());
            state.labels.drop_frozen();
            state.floats.drop_frozen();
            state.histograms.drop_frozen();
            state.ending.drop_frozen();
            drop(state);
            drop(frozen);
        }
    }

    fn unflushed(&self, selection: &Selection, query: &Query) -> Result<Bytes> {
        let (ids, filter) = (ids_of(&selection.keys), Filter::decode(&selection.filter)?);
        let (wanted, window) =
            ((&ids, &filter, self.durable(), usize::MAX), Millis::within(selection.time));
        let (mut out, picked) = ((Vec::new(), Charge::new(query)), &mut HashMap::default());
        self.unflushed_kind(|state| &mut state.labels, wanted, picked, Millis::ALL, &mut out)?;
        let no_ids = KeySet::default();
        let wanted = match filter.detail {
            Detail::None => (&no_ids, wanted.1, wanted.2, 0),
            Detail::OneOfNewest => {
                picked.clear();
                (&ids, wanted.1, wanted.2, 1)
            }
            Detail::OneEach | Detail::All => wanted,
        };
        self.unflushed_kind(|state| &mut state.floats, wanted, picked, window, &mut out)?;
        self.unflushed_kind(|state| &mut state.histograms, wanted, picked, window, &mut out)?;
        Ok(out.0.into())
    }

    fn pace_introductions(&self, share: f32) {
        self.share_to_introduce.store(share.to_bits(), Ordering::Relaxed);
    }

    fn memory_bytes(&self) -> usize {
        let state = self.state.lock();
        let samples = state.floats.memory_bytes() + state.histograms.memory_bytes();
        let series = state.registry.memory_bytes() + state.pasts.memory_bytes();
        series + state.labels.memory_bytes() + samples
    }
}
