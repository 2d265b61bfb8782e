//! The table for the records that a lost slot left out, once it is back.
//!
//! The database has gone on without them: it may have ended their series, or given them other ids.
//! So this table knows nothing of which series live, and says nothing of it. It writes the samples,
//! and their series' labels again as if those had begun and ended with the gap.
//!
//! A sample whose series no file or record defines is left out, and all others are kept.
//!
//! Its samples contradict none that came before them, and must win over any that came since. So
//! their files get the lowest sequence.

use std::{collections::BTreeMap, slice};

use async_trait::async_trait;
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use treering_core::{Error, FileList, FileMeta, Labels, Query, Result, Selection};
use treering_engine::{Bounds, Log, Outcome, Table, Unreadable};
use treering_files::{FileWriter, Files};

use super::{
    flush,
    generation::GenerationWriter,
    loss::placeholder,
    record::{self, Name},
    series::SeriesSet,
    unapplied::Cut,
};
use crate::{
    codec::{Effort, Value},
    engine::LIVE_INLINE_INDEX_BYTES,
    id::Id,
    life::{Marks, Tick, holds_ended},
    samples::{Millis, Run},
    segment::{Merge, write::SegmentWriter},
    stored::{is_loss, unless_lost},
};

pub struct GapTable {
    files: Files,
    list: FileList,
    replayed: Mutex<Replayed>,
    resolved: OnceCell<Resolved>,
}

/// Each name that the records use has a slot, and a placeholder for an id until it is flushed.
struct Replayed {
    series: SeriesSet,
    samples: GenerationWriter,
    names: HashMap<Name, Named>,
    defined: BTreeMap<Id, Labels>,
}

/// The samples that have one name.
#[derive(Clone, Copy)]
struct Named {
    slot: u32,
    time: Millis,
    count: u64,
}

/// The ids that names stand for, as far as they are known.
#[derive(Default)]
struct Resolved {
    /// With the time at which its series ended. Of those of format 1 that have had an ordinal, a
    /// record can mean only the one that lived longest.
    ids: HashMap<Name, Option<(i64, Id)>>,
    /// The files that have their labels.
    sources: Vec<FileMeta>,
    /// Names a file of labels that could not be read.
    lost: Option<Error>,
    /// The loss of some file has been accepted, and with it that of the samples which it names.
    has_given_up_labels: bool,
}

impl GapTable {
    pub fn new(files: Files, list: FileList) -> Self {
        let series = SeriesSet::with_room(0);
        let samples = GenerationWriter::new(0);
        let replayed =
            Replayed { series, samples, names: HashMap::default(), defined: BTreeMap::new() };
        Self {
            files: files.passing(),
            list,
            replayed: Mutex::new(replayed),
            resolved: OnceCell::new(),
        }
    }

    /// Fails if a file that may have a name's labels is lost, and that has not been accepted.
    async fn resolved(&self) -> Result<&Resolved> {
        self.resolved.get_or_try_init(|| self.resolve()).await
    }

    async fn resolve(&self) -> Result<Resolved> {
        let has_given_up_labels = self.list.iter().any(|file| file.size == 0);
        let mut out = Resolved { has_given_up_labels, ..Resolved::default() };
        {
            let replayed = self.replayed.lock();
            out.ids = replayed.names.keys().map(|&name| (name, None)).collect();
            replayed.defined.keys().for_each(|&id| _ = out.note(id, i64::MAX));
        }
        let marks = unless_lost(Marks::read(&self.files, &self.list).await)?.unwrap_or_default();
        let mut labels = Vec::from_iter(self.list.iter().filter(|file| Labels::holds(file)));
        labels.sort_by_key(|file| (holds_ended(file), std::cmp::Reverse(file.time.end)));
        for file in labels {
            if holds_ended(file) && out.is_whole() {
                break;
            }
            let read = async {
                let mut merge = Merge::<Labels>::open(&self.files, slice::from_ref(file)).await?;
                let mut is_source = false;
                while let Some(Run { id, times, .. }) = merge.next().await? {
                    let ended_ms = times.get(1).or(marks.ended_ms.get(&id));
                    is_source |= out.note(id, ended_ms.copied().unwrap_or(i64::MAX));
                }
                Ok(is_source)
            };
            match read.await {
                Ok(is_source) => out.sources.extend(is_source.then(|| file.clone())),
                Err(error) if is_loss(&error) => out.lost = Some(error),
                Err(error) => return Err(error),
            }
        }
        match &out.lost {
            Some(error) if !out.is_whole() => Err(Error::Corrupt(error.to_string())),
            _ => Ok(out),
        }
    }
}

impl Resolved {
    /// Returns whether some name may stand for the id.
    fn note(&mut self, id: Id, ended_ms: i64) -> bool {
        let mut is_named = false;
        for name in [Name::Whole(id), Name::Ordinal(id.ordinal)] {
            if let Some(best) = self.ids.get_mut(&name) {
                *best = (*best).max(Some((ended_ms, id)));
                is_named = true;
            }
        }
        is_named
    }

    fn is_whole(&self) -> bool {
        self.ids.values().all(Option::is_some)
    }

    /// The id to store a name's samples under, unless they are left out.
    fn id(&self, name: Name) -> Option<Id> {
        match (self.ids[&name], name) {
            (Some((_, id)), _) => Some(id),
            (None, _) if !self.has_given_up_labels => None,
            (None, Name::Whole(id)) => Some(id),
            (None, Name::Ordinal(ordinal)) => Some(Id { ordinal, ..Id::MIN }),
        }
    }
}

fn not_served() -> Error {
    Error::Invalid("a gap's table is only replayed into and flushed".into())
}

#[async_trait]
impl Table for GapTable {
    fn apply(&self, record: Bytes) -> Result<()> {
        let record = record::read(&record)?;
        let Replayed { series, samples, names, defined } = &mut *self.replayed.lock();
        for definitions in &record.definitions {
            let series = definitions.series.iter();
            defined.extend(
                series.map(|series| (series.id, Labels::from_packed(&definitions.stored(series)))),
            );
        }
        samples.cover(record.rows.iter().fold(Millis::EMPTY, |all, row| all.include(row.1)));
        for (name, time_ms, sample) in &record.rows {
            let named = names.entry(*name).or_insert_with(|| Named {
                slot: series.push_orphan(placeholder(series.count())),
                time: Millis::EMPTY,
                count: 0,
            });
            named.time = named.time.include(*time_ms);
            named.count += 1;
            let tail = samples.append(series, named.slot, *time_ms, sample);
            samples.chunks.chunks.publish(tail);
        }
        Ok(())
    }

    async fn unreadable(&self) -> Result<Option<Unreadable>> {
        let resolved = self.resolved().await?;
        let mut ordinals = HashSet::default();
        let mut samples = 0;
        let mut all = Millis::EMPTY;
        for (&name, &Named { time, count, .. }) in &self.replayed.lock().names {
            if resolved.id(name).is_none() {
                let (Name::Ordinal(ordinal) | Name::Whole(Id { ordinal, .. })) = name;
                ordinals.insert(ordinal);
                samples += count;
                all = all.include(time.first).include(time.last);
            }
        }
        let series = ordinals.len();
        let noun = if samples == 1 { "sample" } else { "samples" };
        let description =
            format!("{samples} {noun} of {series} series whose labels are stored nowhere");
        Ok((samples > 0).then(|| Unreadable { time: all.range(), description }))
    }

    fn turn_follower(&self) -> bool {
        false
    }

    fn freeze(&self) {}

    async fn flush(&self, sequence: u64, out: &FileWriter) -> Result<Vec<FileMeta>> {
        let (samples, names, defined) = {
            let replayed = self.replayed.lock();
            (replayed.samples.shared(), replayed.names.clone(), replayed.defined.clone())
        };
        let resolved = self.resolved().await?;
        let mut adopted = HashMap::default();
        let mut lives = HashMap::<Id, Millis>::default();
        for (name, Named { slot, time, .. }) in names {
            let Some(id) = resolved.id(name) else { continue };
            adopted.insert(placeholder(slot as usize), id);
            let life = lives.entry(id).or_insert(time);
            *life = life.include(time.first).include(time.last);
        }

        let template = FileMeta { sequence, ..FileMeta::default() };
        let writer = || SegmentWriter::new(out, &template, Effort::Quick, LIVE_INLINE_INDEX_BYTES);
        let mut write = async |writer: &mut SegmentWriter<'_, Labels>, id, labels: &Labels| {
            if let Some(Millis { first, last }) = lives.remove(&id) {
                writer.push(
                    id,
                    &[first, Tick::of(last).last_ms()],
                    &[labels.clone(), labels.clone()],
                );
            }
            writer.pause().await
        };
        let mut new = writer();
        let mut known = writer();
        for (&id, labels) in &defined {
            write(&mut new, id, labels).await?;
        }
        let mut merge = Merge::<Labels>::open(&self.files, &resolved.sources).await?;
        while let Some(Run { id, values, .. }) = merge.next().await? {
            write(&mut known, id, &values[0]).await?;
        }
        let labels = [new.finish().await?, known.finish().await?].concat();
        Ok([labels, flush::write((&samples, &Cut::default()), &[], &adopted, 0, out).await?]
            .concat())
    }

    fn committed(&self, _: FileList, _: bool) {}

    async fn write(&self, _: Bytes, _: Bounds, _: &dyn Log) -> Result<Outcome> {
        Err(not_served())
    }

    async fn unflushed(&self, _: &Selection, _: &Query) -> Result<Bytes> {
        Err(not_served())
    }

    fn memory_bytes(&self) -> usize {
        let replayed = self.replayed.lock();
        replayed.series.memory_bytes() + replayed.samples.shared().memory_bytes()
    }
}
