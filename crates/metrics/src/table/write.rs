//! Takes parts to the log, on as many threads at once as have parts for the table.
//!
//! A write has three steps, and only the second takes the table's lock:
//! 1. It decodes its parts, hashes their new series, looks up the others, and gets fresh memory ready.
//! 2. It judges the rows, gives out ids, stages the samples, and takes its place in the log.
//! 3. It puts the new series' labels in the index: see [`super::definitions`].

use std::{mem, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::time::timeout;
use treering_core::{Error, Result, TimeRange};
use treering_engine::{Bounds, Fate, Log, Outcome, Together};

use super::{
    SampleTable, Staged, StagedRecord, State,
    admit::SERIES_AHEAD,
    chunks,
    definitions::{Definition, Definitions},
    deltas,
    directory::Directory,
    findings::{Findings, Lookup},
    generation::Generations,
    past::{self, Pasts},
    record::RecordWriter,
    series,
    survey::Survey,
};
use crate::{id::Id, part::ParsedPart, symbols::CodedLabels};

/// The most parts that read files at once. Without a bound, retries that come after a flush fill the link,
/// every read times out, and all are sent again.
pub const LOOKUPS_AT_ONCE: usize = 32;
/// A part that waits longer for its turn would miss its sender's deadline.
const LOOKUP_WAIT: Duration = Duration::from_secs(2);

/// A part that is ready for the lock.
struct Offer<'a> {
    part: ParsedPart<'a>,
    /// By series, between finding them and the survey.
    slots: Vec<Option<u32>>,
}

impl<'a> Offer<'a> {
    fn new(bytes: &'a [u8], bounds: Bounds) -> Result<Self> {
        Ok(Self { part: ParsedPart::parse(bytes, bounds)?, slots: Vec::new() })
    }

    fn may_add_series(&self) -> bool {
        self.part.labelled.len() > self.part.seeds.len() && !self.part.rivalry.is_question
    }

    /// Whether the table has none of its series, and none came with labels, as in a wave's first trip.
    fn is_unknown(&self) -> bool {
        let has_slot = self.slots.iter().any(Option::is_some);
        !has_slot && !self.slots.is_empty() && self.part.labelled.is_empty()
    }

    fn ask_for_all_labels(&self) -> Progress {
        let incomplete = self.part.series.iter().map(|series| series.first_row).collect();
        Progress::Done(Outcome { incomplete, ..Outcome::default() })
    }
}

fn find_slots(directory: &Directory, offers: &mut [Offer<'_>]) {
    offers.iter_mut().for_each(|offer| offer.slots = vec![None; offer.part.series.len()]);
    directory.find_slots(offers.iter_mut().map(|offer| (&offer.part, &mut offer.slots[..])));
}

/// How far a part came under one hold of the lock.
enum Progress {
    /// Unless it is incomplete, the outcome holds only once the record is applied.
    Done(Outcome),
    /// The files must first answer the survey's questions.
    Asking(Box<Survey>),
    /// The files must first be searched for the survey's doubts.
    Unsure(Lookup),
}

/// A record in the making, with what the table must remember of it.
struct Draft {
    record: RecordWriter,
    staged: Vec<Staged>,
    definitions: Vec<Definitions>,
    time: TimeRange,
    /// Some row was judged against a sample that may not be durable yet.
    met_unflushed: bool,
}

impl Draft {
    fn new(rows: usize) -> Self {
        Self {
            record: RecordWriter::new(rows),
            staged: Vec::with_capacity(rows),
            definitions: Vec::new(),
            time: TimeRange::EMPTY,
            met_unflushed: false,
        }
    }

    fn define(&mut self, part: &mut ParsedPart<'_>, series: Vec<Definition>) {
        let symbols = mem::take(&mut part.symbols);
        let definitions = Definitions { tenant: part.tenant.into(), symbols, series };
        let positions = definitions.series.iter().map(|series| series.labels);
        // Usually every series that came with labels is new, and those are logged as they came.
        if positions.clone().eq(0..part.labelled.len() as u32) {
            self.record.define(&definitions, &part.coded_labels);
        } else {
            let mut bytes = Vec::new();
            definitions.symbols.put(positions, &mut bytes);
            let series = definitions.series.len();
            self.record.define(&definitions, &[CodedLabels { series, bytes: &bytes }]);
        }
        self.definitions.push(definitions);
    }
}

/// Ends once a record is durable and applied.
type Applied = BoxFuture<'static, Result<()>>;

impl SampleTable {
    /// Writes as one record the parts that need no file.
    pub(super) fn write_all(&self, parts: &[Bytes], bounds: Bounds, log: &dyn Log) -> Together<'_> {
        let mut offers = Vec::with_capacity(parts.len());
        let mut fates = Vec::from_iter(parts.iter().map(|bytes| match Offer::new(bytes, bounds) {
            Ok(offer) => {
                offers.push(offer);
                Fate::Alone
            }
            Err(error) => Fate::Decided(Err(error)),
        }));
        let offered = fates.iter_mut().filter(|fate| matches!(fate, Fate::Alone));
        match self.try_write(&mut offers, None, bounds, log) {
            Ok((progress, applied)) => {
                for (fate, progress) in offered.zip(progress) {
                    if let Progress::Done(outcome) = progress {
                        *fate = Fate::Decided(Ok(outcome));
                    }
                }
                Together { applied, fates }
            }
            Err(error) => {
                offered.for_each(|fate| *fate = Fate::Decided(Err(error.clone())));
                Together { applied: None, fates }
            }
        }
    }

    /// Writes one part, and reads whatever files it must be compared with.
    pub(super) async fn write_alone(
        &self,
        bytes: Bytes,
        bounds: Bounds,
        log: &dyn Log,
    ) -> Result<Outcome> {
        let mut offers = [Offer::new(&bytes, bounds)?];
        let mut findings = Findings::default();
        let mut turn = None;
        let (outcome, applied) = loop {
            let (mut progress, applied) =
                self.try_write(&mut offers, Some(&mut findings), bounds, log)?;
            let progress = progress.pop().expect("each offer has its progress");
            if turn.is_none() && !matches!(progress, Progress::Done(_)) {
                let behind = |_| Error::Overloaded("checks of late samples are behind".into());
                turn = timeout(LOOKUP_WAIT, self.lookups.acquire()).await.map_err(behind)?.ok();
            }
            match progress {
                Progress::Done(outcome) => break (outcome, applied),
                Progress::Asking(survey) if survey.questions.is_empty() => {
                    self.read_last_samples(*survey).await?;
                }
                Progress::Asking(survey) => self.search_pasts(*survey, &mut findings).await?,
                Progress::Unsure(lookup) => {
                    let all = self.generations.load().list.clone();
                    let files = (&self.files, &all[..], &self.fetch_budget);
                    findings.read(files, lookup, &offers[0].part.rows).await?;
                }
            }
        };
        drop(offers);
        drop((bytes, findings, turn));
        if let Some(applied) = applied {
            applied.await?;
        }
        Ok(outcome)
    }

    /// Makes one record of the parts that need no more from files or their senders. Only a lone part may
    /// come with `findings`.
    fn try_write(
        &self,
        offers: &mut [Offer<'_>],
        mut findings: Option<&mut Findings>,
        bounds: Bounds,
        log: &dyn Log,
    ) -> Result<(Vec<Progress>, Option<Applied>)> {
        // A series that is added from now on is taken for unknown, as if this write had come first.
        let directory = self.directory.load();
        find_slots(&directory, offers);
        if offers.iter().all(Offer::is_unknown) {
            return Ok((offers.iter().map(Offer::ask_for_all_labels).collect(), None));
        }
        let mut draft = Draft::new(offers.iter().map(|offer| offer.part.rows.len()).sum());
        let mut progress = Vec::with_capacity(offers.len());
        series::prepare_pages(offers.iter().map(|offer| offer.part.labelled.len()).sum());
        chunks::prepare_lines(offers.iter().map(|offer| offer.part.series.len()).sum());

        let appending = self.appending.lock();
        let mut state = self.state.lock();
        let generations = self.generations.load_full();
        if state.active.chunks.is_full() {
            return Err(Error::Unavailable("flushes of metrics are behind".into()));
        }
        state.names = None;
        let first_ordinal = state.next_ordinal;
        state.enter_epoch(log.database());
        // A sweep moves slots, so none may come once the draft has any.
        for offer in offers.iter().filter(|offer| offer.may_add_series()) {
            state.make_room(&offer.part, generations.frozen.is_some(), &self.staged);
        }
        if !directory.numbers_like(state.series.directory()) {
            find_slots(state.series.directory(), offers);
        }
        // The rest are asked for while rows are admitted.
        for &slot in offers.iter().flat_map(|offer| offer.slots.iter().take(SERIES_AHEAD)).flatten()
        {
            state.active.chunks.warm(state.series.tail(slot));
        }
        for offer in &mut *offers {
            let mut none = Findings::default();
            let findings = findings.as_deref_mut().unwrap_or(&mut none);
            progress.push(self.judge(
                &mut state,
                &generations,
                (offer, findings),
                (bounds, log),
                &mut draft,
            ));
        }
        if !draft.definitions.is_empty() {
            self.measure(&state);
        }
        let Draft { record, staged, definitions, time, met_unflushed } = draft;
        let mut all_staged = self.staged.lock();
        // An empty record is how a repeat waits for its original.
        let is_settled = all_staged.is_empty() && Arc::strong_count(&self.unanswered) == 1;
        let mut indexing = None;
        let applied = if record.is_empty() && (is_settled || !met_unflushed) {
            drop((all_staged, state));
            None
        } else {
            let (record, rows) = record.finish();
            all_staged.push_back(StagedRecord { samples: staged, rows });
            let unanswered = self.unanswered.clone();
            drop(all_staged);
            if !definitions.is_empty() {
                let postings = state.active.postings.clone();
                indexing = Some(self.unapplied.lock().add(definitions, first_ordinal, postings));
            }
            drop(state);
            Some((log.append(record, time), unanswered))
        };
        drop(appending);

        indexing.inspect(|indexing| indexing.finish());
        for (Offer { part, .. }, progress) in offers.iter().zip(&mut progress) {
            match progress {
                Progress::Done(outcome) if outcome.incomplete.is_empty() => {
                    deltas::refuse_unverifiable(part, log, &mut outcome.refusals);
                }
                Progress::Done(outcome) => outcome.rest = part.without(&outcome.incomplete),
                Progress::Asking(_) | Progress::Unsure(_) => {}
            }
        }
        let applied = applied.map(|(applied, unanswered)| {
            Box::pin(async move {
                let _unanswered = unanswered;
                applied.await
            }) as Applied
        });
        Ok((progress, applied))
    }

    /// Ends those of some rising ids that have no unflushed sample, and logs an empty record.
    pub(super) fn end_and_log(&self, emptied: &[Id], log: &dyn Log) -> Applied {
        let _appending = self.appending.lock();
        let mut state = self.state.lock();
        state.names = None;
        state.enter_epoch(log.database());
        state.end_emptied(emptied, self.generations.load().frozen.is_some(), &self.staged);
        self.measure(&state);
        let (record, rows) = RecordWriter::new(0).finish();
        self.staged.lock().push_back(StagedRecord { samples: Vec::new(), rows });
        drop(state);
        log.append(record, TimeRange::EMPTY)
    }

    /// Adds a part to a draft, unless something must be learnt first.
    fn judge(
        &self,
        state: &mut State,
        generations: &Generations,
        (offer, findings): (&mut Offer<'_>, &mut Findings),
        (bounds, log): (Bounds, &dyn Log),
        draft: &mut Draft,
    ) -> Progress {
        let part = &offer.part;
        findings.follow(&generations.list);
        if findings.sweeps != state.ending.sweeps {
            findings.partial = Pasts::default();
        }
        let survey = state.survey(part, mem::take(&mut offer.slots), &findings.partial);
        if !survey.incomplete.is_empty() {
            return Progress::Done(Outcome { incomplete: survey.incomplete, ..Outcome::default() });
        }
        if !survey.questions.is_empty() || !survey.unmet.is_empty() {
            return Progress::Asking(survey.into());
        }
        if let Some(lookup) = findings.next(&generations.list, &survey) {
            return Progress::Unsure(lookup);
        }
        if let Some(hidden) = &*self.hidden.load() {
            findings.note_orphans(&survey, hidden);
        }
        state.gaps.iter().for_each(|gap| findings.note_gap(&part.rows, gap));

        let _spending = offer.may_add_series().then(|| self.limit.turn_to_spend(part.tenant));
        let staged_before = draft.staged.len();
        let admitted = state.admit(
            part,
            bounds.time.start.millis(),
            (survey, findings),
            generations,
            log.version_5_from(),
            (&mut draft.record, &mut draft.staged),
        );
        let outcome = Outcome { refusals: admitted.refusals, ..Outcome::default() };
        let defined = admitted.defined;
        draft.met_unflushed |= admitted.met_unflushed;
        if draft.staged.len() > staged_before {
            draft.time = draft.time.hull(part.time.range());
        }
        if !defined.is_empty() {
            draft.define(&mut offer.part, defined);
        }
        Progress::Done(outcome)
    }

    /// Learns the earlier ids of the series that a survey asked about.
    async fn search_pasts(&self, survey: Survey, findings: &mut Findings) -> Result<()> {
        let (list, ended) = {
            let state = self.state.lock();
            (self.generations.load().list.clone(), state.ending.ended())
        };
        let Survey { questions, questioned, sweeps, .. } = survey;
        let (found, losses) =
            past::search(&self.files, &list, questions, questioned, ended).await?;
        let mut state = self.state.lock();
        // A sweep since the survey may have ended the id that was taken to be present, and a file that
        // is missing may have been replaced.
        let is_whole = losses.is_empty();
        let is_current = is_whole || self.generations.load().list == list;
        match state.ending.sweeps == sweeps && is_current {
            true if is_whole => state.pasts.extend(found),
            true => {
                findings.partial.extend(found);
                findings.lost_labels.extend(losses);
            }
            false => {}
        }
        findings.sweeps = sweeps;
        self.measure(&state);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use object_store::memory::InMemory;
    use treering_core::{Batch, FileList, Labels, Tenant};
    use treering_files::{Cache, Files};

    use super::*;
    use crate::{SampleBatch, stored::FetchBudget, table::SeriesLimit};

    struct NoLog;

    impl Log for NoLog {
        fn append(&self, _: Bytes, _: TimeRange) -> Applied {
            unreachable!("no row is stored without its labels")
        }
    }

    #[tokio::test]
    async fn labels_are_asked_for_while_another_write_has_the_table() {
        let files = Files::new(Arc::new(InMemory::new()), Cache::new(1 << 20), "db".into());
        let limit = Arc::new(SeriesLimit::new(1 << 20, None));
        let table = SampleTable::open(files, FileList::default(), limit, FetchBudget::default());
        let table = Arc::new(table.await.unwrap());
        let mut batch = SampleBatch::new(&Tenant::default());
        for name in ["a", "b"] {
            batch.series(Labels::from_pairs([("__name__", name)]).iter());
            (1..3).for_each(|time_ms| batch.float(time_ms, 1.0));
        }
        let part = batch.encode(&[0, 1, 2, 3], &[]);

        let _turn = table.appending.lock();
        let (tell, told) = mpsc::channel();
        let writer = table.clone();
        std::thread::spawn(move || {
            if let [Fate::Decided(Ok(outcome))] =
                &writer.write_all(&[part], Bounds::ALL, &NoLog).fates[..]
            {
                tell.send(outcome.incomplete.clone()).unwrap();
            }
        });
        assert_eq!(told.recv_timeout(Duration::from_secs(60)), Ok(vec![0, 2]));
    }
}
