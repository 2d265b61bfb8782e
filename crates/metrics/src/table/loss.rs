//! Carries on after a file of living series' labels is lost.
//!
//! Every query needs such a file, since its series may have samples at any time. So the table makes
//! sure that none gets a later sample without its labels being stored again, and the next flush
//! lists the file with an end in time. Only queries that reach back before that still need it.
//!
//! An owner that was running knows the series by their hashes. It asks gateways for their labels
//! and stores them under the same ids, which saves their history too. One that opens the database
//! does not, so they become new series, and the samples that its log has of them are *orphans*.

use std::collections::hash_map::Entry;

use foldhash::{HashMap, HashSet};
use futures::{TryStreamExt, future::try_join_all};
use treering_core::{Error, FileMeta, Labels, Result, TimeRange, Timestamp};
use treering_files::Files;

use super::{SampleTable, State, record::Name, series::Hot};
use crate::{
    codec::Value,
    histogram::Flat,
    id::Id,
    life::{Mark, holds_living, is_cut_off},
    segment::{Merge, notes},
    stored::{self, unless_lost},
};

/// An audit sees that each file is there, and so often reads it whole.
const AUDITS_PER_READING: u32 = 15;

#[derive(Default)]
pub struct Losses {
    /// The files that the next flush is to cut off, and the last time that they have a part in.
    files: Vec<FileMeta>,
    until_ms: i64,
    /// The last file of labels that an earlier owner cut off. Records that were then on their way to the
    /// log still name its series.
    cut_off: Option<FileMeta>,
    orphans: Vec<Name>,
    orphan_slots: HashMap<Name, u32>,
    /// What the flush that is under way must list, and give their true ids.
    pub frozen: (Vec<FileMeta>, Vec<Name>),
    audits: u32,
    /// The opening has found a file to be lost that the list does not show as given up.
    pub is_discovered: bool,
}

impl Losses {
    pub fn of(list: &[FileMeta], files: Vec<FileMeta>, until_ms: i64) -> Self {
        let cut_off = list.iter().filter(|file| Labels::holds(file) && is_cut_off(file));
        let cut_off = cut_off.max_by_key(|file| file.time.end).cloned();
        Self { files, until_ms, cut_off, ..Self::default() }
    }

    /// Whether no flush, under way or to come, has a loss to mend.
    pub fn is_empty(&self) -> bool {
        self.files.len() + self.orphans.len() + self.frozen.0.len() + self.frozen.1.len() == 0
    }

    /// Whether some series' labels may have been stored again, under the same ids.
    pub fn may_have_relabelled(&self) -> bool {
        !self.files.is_empty() || self.cut_off.is_some()
    }

    /// Whether a file is known to be lost, now or earlier.
    pub fn has(&self, file: &FileMeta) -> bool {
        is_cut_off(file)
            || self.files.iter().chain(&self.frozen.0).any(|lost| lost.name == file.name)
    }

    /// The time before which answers would lack orphans, and why.
    pub fn hidden(&self, files: &Files) -> Option<(i64, Error)> {
        let file =
            self.files.first().or(self.cut_off.as_ref()).filter(|_| !self.orphans.is_empty())?;
        Some((self.until_ms, Error::Corrupt(format!("object {} is lost", files.path(file)))))
    }

    pub fn freeze(&mut self) {
        let time = TimeRange::inclusive(Timestamp::MIN, Timestamp::from_millis(self.until_ms));
        let files = self.files.drain(..).map(|file| FileMeta { time, ..file }).collect();
        self.frozen = (files, std::mem::take(&mut self.orphans));
        self.orphan_slots = HashMap::default();
    }
}

async fn lost_among(files: &Files, list: Vec<&FileMeta>, reads: bool) -> Result<Vec<FileMeta>> {
    let check = async |file: &FileMeta| {
        let found = match file.size {
            0 => return Result::<_>::Ok(Some(file.clone())),
            _ if reads => files.verify(file).await,
            _ => files.check_presence(file).await,
        };
        Ok(unless_lost(found)?.is_none().then(|| file.clone()))
    };
    Ok(try_join_all(Vec::from_iter(list.into_iter().map(check)))
        .await?
        .into_iter()
        .flatten()
        .collect())
}

/// The files that a table must open without. Those whose loss was accepted are known from the list,
/// and others by `reading` them. Without all marks, no series is known to be living.
pub async fn at_opening(files: &Files, list: &[FileMeta], reading: bool) -> Result<Vec<FileMeta>> {
    let is_needed = |file: &&FileMeta| holds_living(file) || Mark::holds(file) && !is_cut_off(file);
    let suspects = list.iter().filter(is_needed).filter(|file| reading || file.size == 0);
    let mut lost = lost_among(files, suspects.collect(), true).await?;
    if lost.iter().any(Mark::holds) {
        lost.retain(Mark::holds);
        lost.extend(list.iter().filter(|file| holds_living(file)).cloned());
    }
    Ok(lost)
}

pub fn highest_ordinal(list: &[FileMeta]) -> Option<u32> {
    list.iter().filter_map(|file| notes(file).highest_ordinal).max()
}

/// Above every ordinal in a list of files, given one above those of its marks and living series.
pub fn free_ordinal(list: &[FileMeta], losses: &Losses, known: u32) -> u32 {
    let highest = highest_ordinal(list);
    // Format 1 does not say, but left no gaps.
    let unknown =
        list.iter().filter(|file| Labels::holds(file) && notes(file).highest_ordinal.is_none());
    let has_lost_marks = list.iter().any(|file| Mark::holds(file) && losses.has(file));
    let unknown = unknown.filter(|file| has_lost_marks || losses.has(file));
    let skipped =
        unknown.map(|file| notes(file).series).sum::<u64>().try_into().unwrap_or(u32::MAX);
    highest.map_or(0, |highest| highest.saturating_add(1)).max(known.saturating_add(skipped))
}

/// What an orphan's chain is called until it is flushed.
pub fn placeholder(number: usize) -> Id {
    // No series has this ordinal, so no record's name leads to the slot.
    Id { family: u32::MAX, group: number as u32, ordinal: u32::MAX }
}

pub fn is_placeholder(id: Id) -> bool {
    id == placeholder(id.group as usize)
}

impl State {
    /// The slot for a sample of a series that no sound file or record has defined.
    #[cold]
    pub fn orphan(&mut self, name: Name, time_ms: i64) -> Option<u32> {
        let is_within = |file: &FileMeta| file.time.contains(Timestamp::from_millis(time_ms));
        let losses = Some(&mut self.losses).filter(|losses| {
            !losses.files.is_empty() || losses.cut_off.as_ref().is_some_and(is_within)
        })?;
        losses.until_ms = losses.until_ms.max(time_ms);
        self.ending.forgotten_ms = self.ending.forgotten_ms.max(time_ms);
        Some(match losses.orphan_slots.entry(name) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => {
                losses.orphans.push(name);
                *new.insert(self.series.push_orphan(placeholder(losses.orphans.len() - 1)))
            }
        })
    }
}

/// Each orphan's id, by its placeholder. A record names a series by its ordinal alone only once
/// its id is in the log or in a file of samples.
pub async fn adopt(files: &Files, list: &[FileMeta], orphans: &[Name]) -> Result<HashMap<Id, Id>> {
    let mut found = HashMap::<u32, Option<(i64, Id)>>::default();
    for name in orphans {
        match *name {
            Name::Ordinal(ordinal) => _ = found.entry(ordinal).or_default(),
            Name::Whole(id) => _ = found.insert(id.ordinal, Some((i64::MAX, id))),
        }
    }
    let mut newest: Vec<_> = list.iter().filter(|file| stored::holds_samples(file)).collect();
    newest.sort_by_key(|file| file.time.end);
    while found.values().any(Option::is_none)
        && let Some(file) = newest.pop()
    {
        let read = async {
            note_ids::<f64>(files, file, &mut found).await?;
            note_ids::<Flat>(files, file, &mut found).await
        };
        unless_lost(read.await)?;
    }
    let id_of = |name: &Name| match *name {
        Name::Whole(id) => id,
        // Readers look for `Id::orphaned` once its labels are back.
        Name::Ordinal(ordinal) => {
            found[&ordinal].map_or(Id { ordinal, ..Id::MIN }, |series| series.1)
        }
    };
    Ok(orphans
        .iter()
        .enumerate()
        .map(|(number, name)| (placeholder(number), id_of(name)))
        .collect())
}

/// Of the series of format 1 that have had an ordinal, the living one has the latest sample.
async fn note_ids<V: Value>(
    files: &Files,
    file: &FileMeta,
    found: &mut HashMap<u32, Option<(i64, Id)>>,
) -> Result<()> {
    let mut merge = Merge::<V>::open(files, std::slice::from_ref(file)).await?;
    while let Some(run) = merge.next().await? {
        if let Some(best) = found.get_mut(&run.id.ordinal) {
            *best = (*best).max(run.times.last().map(|&time_ms| (time_ms, run.id)));
        }
    }
    Ok(())
}

impl SampleTable {
    /// Looks for the files of living series. Returns whether the next flush has one to cut off, or orphans.
    pub(super) async fn audit_labels(&self) -> Result<bool> {
        let (all, living, audits, first_unseen) = {
            let mut state = self.state.lock();
            state.losses.audits += 1;
            // The opening has just read them.
            let is_due = !state.losses.files.is_empty() || !state.losses.orphans.is_empty();
            if is_due || state.losses.audits == 1 {
                return Ok(is_due);
            }
            self.finish_indexing(&state);
            let all = self.generations.load_full();
            let living =
                all.list.iter().filter(|file| holds_living(file) && !state.losses.has(file));
            (all.clone(), Vec::from_iter(living.cloned()), state.losses.audits, state.next_ordinal)
        };
        let files = self.files.passing();
        let reads = audits.is_multiple_of(AUDITS_PER_READING);
        let lost = lost_among(&files, living.iter().collect(), reads).await?;
        if lost.is_empty() {
            return Ok(false);
        }

        let unflushed = all.iter().flat_map(|generation| generation.postings.all());
        let mut safe: HashSet<Id> = unflushed.map(|(id, _)| id).collect();
        let sound = Vec::from_iter(living.into_iter().filter(|file| !lost.contains(file)));
        let (_, _, mut blocks) = stored::living(&files, &sound).await?;
        while let Some(block) = blocks.try_next().await? {
            safe.extend(block.rows().map(|row| row.0));
        }
        let mut state = self.state.lock();
        // A compaction may have replaced them.
        if !lost.iter().all(|file| self.generations.load().list.contains(file)) {
            return Ok(false);
        }
        for slot in 0..state.series.count() as u32 {
            let id = state.series.id(slot);
            if id.ordinal < first_unseen && !safe.contains(&id) {
                state.series.hot_mut(slot).set(Hot::NEEDS_LABELS, true);
            }
        }
        state.losses.files = lost;
        state.losses.until_ms = state.ending.now_ms;
        Ok(true)
    }
}
