//! One database as a query sees it: the files that can hold its keys and times.

use std::ops::RangeBounds;

use futures::future::try_join_all;
use treering_core::{
    Charge, DatabaseId, Erased, FileList, FileMeta, Key, KeyRange, KeySet, Labels, LabelsRef,
    Matcher, Result, TimeRange,
};
use treering_engine::{Shard, Snapshot};
use treering_files::Files;

use super::{plan::Selector, selector_keys};
use crate::{
    codec::Value,
    engine::KINDS,
    histogram::Flat,
    identity::{ids_of, unpack_stored, whole_families},
    life::{Mark, holds_ended, lives_for},
    samples::Millis,
    segment::{self, Segment, index::Block, terms},
    stored::{holds_orphans, holds_samples},
    table::{Among, Detail, NewSeries, Unflushed},
};

/// Which of a database's series are looked for.
#[derive(Clone)]
pub struct Scope {
    /// Whether to look for the series whose labels are in files.
    pub has_stored: bool,
    /// Which of the others.
    pub among: Among,
    /// The reader has the samples of these files already, and the snapshot has a copy and no view.
    pub read: Option<FileList>,
}

impl Scope {
    pub fn all_of(snapshots: Vec<Snapshot>) -> Vec<(Snapshot, Self)> {
        Self::of(snapshots, &Among::All)
    }

    /// All series in files, and some of the others.
    pub fn of(snapshots: Vec<Snapshot>, among: &Among) -> Vec<(Snapshot, Self)> {
        let scope = Self { has_stored: true, among: among.clone(), read: None };
        snapshots.into_iter().map(|snapshot| (snapshot, scope.clone())).collect()
    }
}

pub struct Source {
    pub database: DatabaseId,
    pub window: Millis,
    pub erased: Erased,
    /// A series that lived at no such time has no sample in the window.
    pub lives: Millis,
    /// Oldest first, each with the blocks that may hold the selector's series.
    pub labels: Vec<(Segment, Vec<Block>)>,
    pub unflushed: Unflushed,
    /// The matching series whose labels may be in no file yet.
    pub new_series: Vec<NewSeries>,
    /// The shard's families of which this database has series that other shards read.
    pub shared_families: KeySet,
    /// If only a copy has samples to read, the prefixes of its series.
    pub copied: Option<KeySet>,
    /// See [`segment::index::Notes::has_ungrouped`].
    pub has_ungrouped: bool,
    /// Some samples in the window may lie under `crate::Id::orphaned` ids.
    pub has_orphans: bool,
    files: Files,
    list: FileList,
    /// The positions in `list` of the files of samples to read, newest first.
    sample_files: Vec<usize>,
    _unflushed: Charge,
}

/// Some of a source's files of samples, oldest first.
pub struct Segments {
    pub floats: Vec<Segment>,
    pub histograms: Vec<Segment>,
}

impl Source {
    /// Opens the databases that have samples in the range, oldest epoch first.
    pub async fn open_all(
        Selector { shard, matchers, time }: &Selector,
        snapshots: Vec<(Snapshot, Scope)>,
        detail: Detail,
    ) -> Result<Vec<Self>> {
        let wanted = terms::Wanted::new(shard.query.tenant(), matchers);
        let opens = snapshots
            .into_iter()
            .map(|snapshot| Self::open(snapshot, shard, matchers, (*time, detail), &wanted));
        Ok(try_join_all(opens.collect::<Vec<_>>()).await?.into_iter().flatten().collect())
    }

    /// The times of the window that a series has lost to erasures.
    pub fn holes(&self, stored: &str) -> Vec<Millis> {
        if self.erased.is_empty() {
            return Vec::new();
        }
        let holes =
            crate::recorded::holes(&self.erased, &LabelsRef::from_packed(unpack_stored(stored).1));
        holes.into_iter().map(Millis::within).filter(|hole| hole.overlaps(self.window)).collect()
    }

    /// About the last time in the window of which its files have a sample.
    pub fn newest_stored_ms(&self) -> Option<i64> {
        let ends = self.sample_files.iter().map(|&position| self.list[position].time.end.millis());
        ends.max().map(|end_ms| end_ms.min(self.window.last))
    }

    async fn open(
        (snapshot, scope): (Snapshot, Scope),
        Shard { query, keys, .. }: &Shard,
        matchers: &[Matcher],
        (time, detail): (TimeRange, Detail),
        wanted: &terms::Wanted,
    ) -> Result<Option<Self>> {
        let shared_families = shared_families(keys, snapshot.bounds.keys);
        let keys = keys.clip(snapshot.bounds.keys);
        let mut unflushed = Unflushed::open(&snapshot, query.tenant(), matchers, &keys)?;
        let Snapshot { database, bounds, files, list, mut erased, is_purged, .. } = snapshot;
        // Each erasure is tried on each series. Of listed samples, a purge can have left only orphans.
        if is_purged && !list.iter().any(holds_orphans) {
            erased.erasures.retain(|erasure| erasure.subject.is_all());
        }
        erased.erasures.retain(|erasure| {
            !selector_keys(query, &erasure.subject.matchers).intersect(&keys).is_empty()
        });
        files.check_kinds(&list, KINDS)?;
        let time = time.intersect(bounds.time);
        let prefixes = ids_of(&keys);
        let window = Millis::within(time);
        let lives = lives_for(&list, window);
        let label_time = if lives == window { time } else { lives.range() };
        let is_needed = |file: &FileMeta| {
            file.time.overlaps(if holds_ended(file) { label_time } else { time })
                && (keys.overlaps(file.keys) || holds_orphans(file))
                && !Mark::holds(file)
                && !crate::segment::last_times::is_spare(file)
        };
        let needed = (0..list.len()).filter(|&position| is_needed(&list[position]));
        let (mut sample_files, mut label_files): (Vec<_>, Vec<_>) =
            needed.partition(|&position| holds_samples(&list[position]));
        label_files.retain(|_| scope.has_stored);
        let copied = scope.read.and_then(|read| {
            sample_files.retain(|&at| holds_orphans(&list[at]) || !read.contains(&list[at]));
            sample_files.is_empty().then(|| prefixes.intersect(&unflushed.copied_prefixes()))
        });
        let read = (sample_files.len() + label_files.len()) as u64;
        query.record(|stats| {
            stats.files_read += read;
            stats.files_pruned += list.len() as u64 - read;
        });
        // A reader that names rows goes on to read what their generations gain.
        let is_final = !matches!(&scope.among, Among::Rows(rows) if !rows.is_empty());
        if detail != Detail::None && is_final && unflushed.is_empty() && sample_files.is_empty() {
            return Ok(None);
        }
        sample_files.sort_by_key(|&position| std::cmp::Reverse(list[position].sequence));

        let new_series = unflushed.new_series(&scope.among).await;
        let mut charge = Charge::new(query);
        charge.add(unflushed.memory_bytes())?;
        let label_files = label_files.iter().map(|&position| &list[position]);
        let label_files: Vec<_> = label_files.filter(|file| Labels::holds(file)).collect();
        let has_ungrouped = new_series.iter().any(|series| series.has_ungrouped)
            || label_files.iter().any(|file| segment::notes(file).has_ungrouped);
        let prefixes = copied.as_ref().unwrap_or(&prefixes);
        let labels = Segment::open_labels(&files, label_files, (prefixes, lives), wanted).await?;
        Ok(Some(Self {
            database,
            shared_families,
            copied,
            window,
            erased,
            lives,
            labels,
            unflushed,
            new_series,
            has_ungrouped,
            has_orphans: sample_files.iter().any(|&position| holds_orphans(&list[position])),
            files,
            list,
            sample_files,
            _unflushed: charge,
        }))
    }

    /// Opens the files of samples that have some prefixes, among those at some `ranks` from the
    /// newest.
    pub async fn open_samples(
        &self,
        mut prefixes: KeySet,
        ranks: impl RangeBounds<usize>,
    ) -> Result<Segments> {
        if self.has_orphans {
            prefixes = prefixes.union(&Key(0).into());
        }
        let ranked = self.sample_files.iter().enumerate().filter(|(rank, _)| ranks.contains(rank));
        let list: Vec<_> = ranked.map(|(_, &position)| &self.list[position]).collect();
        let (floats, histograms) = futures::try_join!(
            Segment::open_all::<f64>(&self.files, list.clone(), &prefixes),
            Segment::open_all::<Flat>(&self.files, list, &prefixes),
        )?;
        Ok(Segments { floats, histograms })
    }
}

/// Series are chosen by all of a shard's families, even those of which it has no key in `database`.
fn shared_families(keys: &KeySet, database: KeyRange) -> KeySet {
    let edges = keys.ranges().iter().flat_map(|range| [range.first.0, range.last.0]);
    let is_shared = |family: &KeyRange| {
        family.intersect(database).is_some_and(|held| keys.clip(held).ranges() != [held])
    };
    edges.map(|key| whole_families(key, key)).filter(is_shared).collect()
}
