//! One database's unflushed data, as a reader sees it: the table's own generations if this process
//! owns the database, or else a copy of what the reader asked for.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use treering_core::{
    KeyRange, KeySet, LabelsRef, Matcher, Result, Selection, Signal, Tenant, TimeRange, wire,
};
use treering_engine::{Shard, Snapshot};

use super::{
    chunks::{ChunkReader, decode},
    generation::{Among, Generation, Generations, new_series},
    message::{self, Chains, Message, Place, TURN_SERIES, visit_frame},
    postings::{Picker, Postings},
};
use crate::{
    codec::{Value, cursor::Cursor},
    histogram::Flat,
    id::Id,
    identity::ids_of,
    row::{append_floats, take_histogram},
    samples::Millis,
};

/// Which samples of the matching series a reader wants.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Detail {
    None,
    OneEach,
    All,
}

/// A reader's message to a remote owner.
#[derive(Serialize, Deserialize)]
pub struct Request {
    pub matchers: Vec<Matcher>,
    pub detail: Detail,
}

/// After a [`Request`], this asks for only the series with a sample in the selection's time. That costs the
/// owner a decoding of each.
pub(super) const ONLY_WITHIN: &[u8] = &[1];

/// Some thousands of series, in rising order of id, whose labels may be in no file yet.
pub struct NewSeries {
    pub prefixes: KeyRange,
    pub count: usize,
    /// Some have the group 0.
    pub has_ungrouped: bool,
    pub(super) labels: NewLabels,
}

impl NewSeries {
    /// Whether they are from another node's message.
    pub fn is_copy(&self) -> bool {
        matches!(self.labels, NewLabels::Frame(_))
    }
}

pub(super) enum NewLabels {
    /// Each one's generation, and the place of its row there.
    Own(Vec<(u32, u32)>),
    /// From a message.
    Frame(Bytes),
}

#[derive(Default)]
pub struct Unflushed {
    /// The older first.
    generations: Vec<Generation>,
    message: Message,
    tenant: Tenant,
    matchers: Vec<Matcher>,
    ids: KeySet,
    message_bytes: usize,
}

/// A database's generations, the older first, if this process holds it.
pub fn generations_of(snapshot: &Snapshot) -> impl Iterator<Item = &Generation> {
    let generations = snapshot.view.as_ref().and_then(|view| view.downcast_ref::<Generations>());
    generations.into_iter().flat_map(Generations::iter)
}

/// Whether another process has sent unflushed series or samples.
pub fn has_copy(snapshot: &Snapshot) -> bool {
    !Message::decode(&snapshot.unflushed).is_ok_and(|message| message.is_empty())
}

/// Snapshots with no view, whose copies have few series besides those with a sample in `time`.
pub async fn copies_within(
    shard: &Shard,
    matchers: &[Matcher],
    time: TimeRange,
) -> Result<Vec<Snapshot>> {
    let filter = [&Unflushed::request(matchers, Detail::All), ONLY_WITHIN].concat().into();
    let tenant = shard.query.tenant().clone();
    let keys = shard.keys.clone();
    let selection = Selection { signal: Signal::Metrics, tenant, keys, time, filter };
    let mut snapshots = shard.databases.snapshots(&shard.query, selection.clone()).await?;
    for snapshot in &mut snapshots {
        if let Some(generations) =
            snapshot.view.take().and_then(|view| view.downcast::<Generations>().ok())
        {
            snapshot.unflushed =
                message::encode(&generations, &snapshot.files, &selection, &shard.query).await?;
        }
    }
    Ok(snapshots)
}

impl Unflushed {
    /// The filter of a selection.
    pub fn request(matchers: &[Matcher], detail: Detail) -> Bytes {
        wire::encode(&Request { matchers: matchers.to_vec(), detail })
    }

    pub fn open(
        snapshot: &Snapshot,
        tenant: &Tenant,
        matchers: &[Matcher],
        keys: &KeySet,
    ) -> Result<Self> {
        let generations = Vec::from_iter(generations_of(snapshot).cloned());
        let message = Message::decode(&snapshot.unflushed)?;
        let message_bytes = snapshot.unflushed.len();
        let tenant = tenant.clone();
        let matchers = matchers.to_vec();
        let ids = ids_of(keys);
        Ok(Self { generations, message, tenant, matchers, ids, message_bytes })
    }

    pub fn is_empty(&self) -> bool {
        self.generations.iter().all(Generation::is_empty) && self.message.is_empty()
    }

    pub fn copied_prefixes(&self) -> KeySet {
        let ids = self.message.generations.iter().flat_map(Chains::ids);
        ids.map(|id| id.up_to(id)).collect()
    }

    /// What the reader holds for it, and counts against its query.
    pub fn memory_bytes(&self) -> usize {
        self.message_bytes
    }

    pub fn has_histograms(&self) -> bool {
        self.generations.iter().any(|generation| generation.chunks.has_histograms())
            || self.message.generations.iter().any(|copy| copy.has_histograms)
    }

    /// The matching series whose labels may be in no file yet.
    pub async fn new_series(&mut self, among: &Among) -> Vec<NewSeries> {
        let selector = (self.tenant.as_str(), &self.matchers[..], &self.ids);
        let found = new_series(self.generations.iter(), among, selector).await;
        let local = found.chunks(TURN_SERIES).map(|some| NewSeries {
            prefixes: some[0].0.up_to(some[some.len() - 1].0),
            count: some.len(),
            has_ungrouped: some.iter().any(|series| series.0.group == 0),
            labels: NewLabels::Own(some.iter().map(|series| (series.1, series.2)).collect()),
        });
        local.chain(self.message.new_series.drain(..)).collect()
    }

    /// Visits some of [`Self::new_series`] in stored form.
    pub fn visit(&self, series: &NewSeries, mut visit: impl FnMut(Id, &str)) -> Result<()> {
        match &series.labels {
            NewLabels::Own(numbers) => {
                let mut stored = String::new();
                let row = |number: &(u32, u32)| {
                    (&*self.generations[number.0 as usize].postings, number.1)
                };
                for (at, (postings, place)) in numbers.iter().map(row).enumerate() {
                    Postings::look_ahead(&numbers[at..], row);
                    postings.stored(postings.row(place), &mut stored);
                    visit(postings.row(place).id(), &stored);
                }
                Ok(())
            }
            NewLabels::Frame(frame) => visit_frame(frame, visit),
        }
    }

    /// Like [`Self::visit`], but gives each series' hash, generation, and labels with these `names`, at
    /// a fraction of the cost. Does nothing and returns false if they are copies, or any series has a
    /// label with one of the `special` names.
    pub fn visit_picked(
        &self,
        series: &NewSeries,
        (names, special): (&[String], &[&str]),
        mut visit: impl FnMut((Id, u128), usize, &Picker<'_>),
    ) -> bool {
        let NewLabels::Own(numbers) = &series.labels else { return false };
        let all = self.generations.iter().map(|generation| &*generation.postings);
        if all.clone().any(|postings| special.iter().any(|name| postings.has_name(name))) {
            return false;
        }
        let mut pickers = Vec::from_iter(all.map(|postings| Picker::new(postings, names)));
        let row = |number: &(u32, u32)| (&*self.generations[number.0 as usize].postings, number.1);
        for (at, number) in numbers.iter().enumerate() {
            Postings::look_ahead(&numbers[at..], row);
            let row = row(number).0.row(number.1);
            let picker = &mut pickers[number.0 as usize];
            picker.pick(row);
            visit((row.id(), row.hash()), number.0 as usize, picker);
        }
        true
    }

    /// Keeps the series whose value of a label `is_wanted`, without spelling their other labels. Gives
    /// `None` for copies.
    pub fn with_values(
        &self,
        series: &NewSeries,
        name: &str,
        mut is_wanted: impl FnMut(&str) -> bool,
    ) -> Option<NewSeries> {
        let NewLabels::Own(numbers) = &series.labels else { return None };
        let mut rows = numbers.iter();
        let mut kept = Vec::new();
        let mut packed = String::new();
        self.visit_picked(series, (&[name.to_owned()], &[]), |_, _, picker| {
            packed.clear();
            picker.spell(&mut packed);
            let value = LabelsRef::from_packed(&packed).next();
            kept.extend(rows.next().filter(|_| value.is_some_and(|label| is_wanted(label.1))));
        });
        Some(NewSeries { count: kept.len(), labels: NewLabels::Own(kept), ..*series })
    }

    pub fn reader(&self) -> Reader<'_> {
        let chunks = self
            .generations
            .iter()
            .filter(|generation| !generation.is_empty())
            .map(|generation| (generation.chunks.reader(), generation.chunks.time()));
        let copies = self.message.generations.iter().map(|copy| (copy, Place::default())).collect();
        Reader { chunks: chunks.collect(), copies, codes: Vec::new() }
    }
}

/// Appends one series' samples in a window. They rise, unless some came late.
pub struct Reader<'a> {
    chunks: Vec<(ChunkReader<'a>, Millis)>,
    copies: Vec<(&'a Chains, Place)>,
    codes: Vec<u8>,
}

impl Reader<'_> {
    /// From now on it leaves out this process's own generations.
    pub fn keep_to_copies(&mut self) {
        self.chunks.clear();
    }

    /// Brings some dozens of series that are about to be read into the processor's cache, several
    /// times faster than reading them one by one would.
    pub fn warm(&self, ids: impl Iterator<Item = Id> + Clone) {
        self.chunks.iter().for_each(|(reader, _)| reader.warm(ids.clone()));
    }

    #[inline]
    pub fn floats(&mut self, id: Id, window: Millis, times: &mut Vec<i64>, out: &mut Vec<f64>) {
        self.visit(id, window, |codes, base_ms| append_floats(codes, base_ms, window, times, out));
    }

    /// `grew` is told the weight of each, and may end it.
    pub fn histograms(
        &mut self,
        id: Id,
        window: Millis,
        (times, out): (&mut Vec<i64>, &mut Vec<Flat>),
        mut grew: impl FnMut(usize) -> Result<()>,
    ) -> Result<()> {
        self.visit_histograms(id, window, |time_ms, mut cursor| {
            times.push(time_ms);
            out.push(take_histogram(&mut cursor)?);
            grew(Flat::weight(&out[out.len() - 1..]))
        })
    }

    pub fn has_histogram(&mut self, id: Id, window: Millis) -> bool {
        let mut has_one = false;
        let note = |_, _: Cursor<'_>| {
            has_one = true;
            Ok(())
        };
        self.visit_histograms(id, window, note).expect("a table wrote the codes");
        has_one
    }

    fn visit_histograms(
        &mut self,
        id: Id,
        window: Millis,
        mut visit: impl FnMut(i64, Cursor<'_>) -> Result<()>,
    ) -> Result<()> {
        let mut outcome = Ok(());
        let mut within =
            |ms, cursor: Cursor<'_>| if window.contains(ms) { visit(ms, cursor) } else { Ok(()) };
        self.visit(id, window, |codes, base_ms| {
            if outcome.is_ok() {
                outcome = decode(codes, base_ms, |_, _| {}, &mut within);
            }
        });
        outcome
    }

    /// Visits each of a series' chains, with its base time.
    #[inline]
    fn visit(&mut self, id: Id, window: Millis, mut visit: impl FnMut(&[u8], i64)) {
        for (reader, _) in self.chunks.iter().filter(|(_, time)| time.overlaps(window)) {
            if let Some(tail) = reader.find(id) {
                reader.chunks.copy(tail, &mut self.codes);
                visit(&self.codes, reader.chunks.base_ms());
            }
        }
        for (copy, place) in self.copies.iter_mut().filter(|(copy, _)| copy.time.overlaps(window)) {
            if let Some(codes) = copy.codes(id, place) {
                visit(codes, copy.base_ms);
            }
        }
    }
}
