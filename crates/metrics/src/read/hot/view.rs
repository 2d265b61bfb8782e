//! Keeps a selector's decoded series equal to what its databases hold, from some time on.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures::TryStreamExt;
use tokio::time::Instant;
use treering_core::{DatabaseId, Error, FileList, FileMeta, TimeRange, Timestamp};
use treering_engine::Snapshot;

use super::{decoded::Decoded, page::Unfit};
use crate::{
    read::{Needs, parts, plan::Plan, plan::Selector, source::Scope},
    samples::Millis,
    stored::{holds_orphans, holds_samples},
    table::{Among, Detail, Tailer, generations_of},
};

/// Queries of the present end a little apart, so this much more is kept than recent ones have read.
pub const SLACK_MS: i64 = 20_000;

pub struct View {
    pub decoded: Decoded,
    databases: Vec<Followed>,
    labels: Option<Vec<String>>,
    /// How many series it was built with.
    built_series: usize,
    /// How often it has been brought up to date since.
    pub updates: usize,
    starts: Starts,
    most_bytes: usize,
}

/// When recent queries came, and where their time began. Both rise.
///
/// Rules that wait for late senders read as far behind the others as those are. If each of the others
/// dropped what they need, each of them would build the view again.
#[derive(Default)]
struct Starts(VecDeque<(Instant, i64)>);

impl Starts {
    const RECENT: Duration = Duration::from_secs(20);

    fn earliest_with(&mut self, start_ms: i64) -> i64 {
        let now = Instant::now();
        self.0.retain(|&(at, own_ms)| own_ms < start_ms && now - at < Self::RECENT);
        self.0.push_back((now, start_ms));
        self.0[0].1
    }
}

/// What has been read of one database.
struct Followed {
    id: DatabaseId,
    /// The retention's floor, or the database's start.
    start: Timestamp,
    list: FileList,
    /// Whether the series of its files have been added, with what those have of them.
    has_read_files: bool,
    tailers: Vec<Tailer>,
}

/// The plain read reports the error, if it meets it too.
impl From<Error> for Unfit {
    fn from(_: Error) -> Self {
        Self
    }
}

impl Followed {
    fn new(snapshot: &Snapshot) -> Self {
        Self {
            id: snapshot.database,
            start: snapshot.bounds.time.start,
            list: snapshot.list.clone(),
            has_read_files: false,
            tailers: generations_of(snapshot).map(Tailer::new).collect(),
        }
    }

    /// If it has read all that a snapshot has outside its generations, how many of its own have been
    /// flushed since.
    fn flushed_by(&self, snapshot: &Snapshot) -> Option<usize> {
        let Snapshot { database, bounds, list, .. } = snapshot;
        let new = || generations_of(snapshot);
        if self.id != *database || self.start > bounds.time.start {
            return None;
        }
        let has_same_files = Arc::ptr_eq(&self.list, list) || self.list == *list;
        let Some(oldest) = new().next() else {
            return (has_same_files && self.tailers.is_empty()).then_some(0);
        };
        let (flushed, kept) =
            self.tailers.split_at(self.tailers.iter().position(|tailer| tailer.is_of(oldest))?);
        (kept.iter().zip(new()).all(|(tailer, new)| tailer.is_of(new))
            && flushed.iter().all(|tailer| tailer.is_finished)
            && (has_same_files
                || self.has_old_samples_of(list, !flushed.is_empty() || new().count() > 1)))
        .then_some(flushed.len())
    }

    /// Whether the samples of a later list are those that it has read, and those of later flushes if it `may_be_flushed`.
    ///
    /// Only a flush adds files of a new sequence, and it takes none away. A compaction changes files but not
    /// their number of samples, since none is stored twice. Whatever else rewrites them takes samples away.
    fn has_old_samples_of(&self, list: &FileList, may_be_flushed: bool) -> bool {
        let newest = self.list.iter().map(|file| file.sequence).max().unwrap_or(0);
        let old_files = || list.iter().filter(|file| file.sequence <= newest);
        let samples_in = |file: &FileMeta| if holds_samples(file) { file.records } else { 0 };
        let shows_a_loss = |file: &FileMeta| file.size == 0 || holds_orphans(file);
        if !may_be_flushed && list.iter().any(|file| file.sequence > newest && holds_samples(file))
        {
            return false;
        }
        old_files().eq(&*self.list)
            || !list.iter().chain(&*self.list).any(shows_a_loss)
                && old_files().map(samples_in).sum::<u64>()
                    == self.list.iter().map(samples_in).sum::<u64>()
    }

    fn go_on_to(&mut self, snapshot: &Snapshot) {
        self.tailers.drain(..self.flushed_by(snapshot).expect("it covers the snapshot"));
        for generation in generations_of(snapshot).skip(self.tailers.len()) {
            self.tailers.push(self.tailers[0].continued_in(generation));
        }
        // What lies below a floor that has risen is no longer read.
        self.start = snapshot.bounds.time.start;
        self.list = snapshot.list.clone();
    }
}

impl View {
    /// Reads all snapshots. The view can be updated with those of the databases that end after `followed_from`.
    pub async fn build(
        selector: &Selector,
        (snapshots, followed_from): (&[Snapshot], Timestamp),
        labels: Option<&[String]>,
        most_bytes: usize,
    ) -> Result<Self, Unfit> {
        let mut view = Self {
            decoded: Decoded::new(Millis::within(selector.time).first - SLACK_MS),
            databases: Vec::new(),
            labels: labels.map(Vec::from),
            built_series: 0,
            updates: 0,
            starts: Starts::default(),
            most_bytes,
        };
        view.read(selector, snapshots).await?;
        view.built_series = view.decoded.series_count();
        view.databases.drain(
            ..snapshots.partition_point(|snapshot| snapshot.bounds.time.end <= followed_from),
        );
        Ok(view)
    }

    /// Whether [`Self::update`] would give it all that the snapshots have at that time.
    pub fn covers(&self, snapshots: &[Snapshot], time: TimeRange) -> bool {
        let covers = |new: &Snapshot| match self.followed(new.database) {
            Some(followed) => followed.flushed_by(new).is_some(),
            // A cutover adds a database, and its series are joined with those that are here.
            None => generations_of(new).next().is_some(),
        };
        self.decoded.from_ms <= Millis::within(time).first && snapshots.iter().all(covers)
    }

    fn followed(&self, id: DatabaseId) -> Option<&Followed> {
        self.databases.iter().find(|followed| followed.id == id)
    }

    /// Whether so many series have come and gone that a view built anew would be half as large.
    pub fn is_worn_out(&self) -> bool {
        let series = self.decoded.series_count();
        series > 2 * self.built_series && series < 2 * self.decoded.ended_count()
    }

    /// If it is cancelled, the next call does the rest.
    pub async fn update(&mut self, selector: &Selector, all: &[Snapshot]) -> Result<(), Unfit> {
        self.updates += 1;
        self.read(selector, all).await
    }

    pub fn memory_bytes(&self) -> usize {
        let tailers = self.databases.iter().flat_map(|followed| &followed.tailers);
        self.decoded.memory_bytes() + tailers.map(Tailer::memory_bytes).sum::<usize>()
    }

    fn position(&self, id: DatabaseId) -> usize {
        self.databases
            .iter()
            .position(|followed| followed.id == id)
            .expect("it covers the snapshots")
    }

    async fn read(&mut self, selector: &Selector, snapshots: &[Snapshot]) -> Result<(), Unfit> {
        let first_ms = self.starts.earliest_with(Millis::within(selector.time).first);
        self.decoded.expire_before(first_ms - SLACK_MS);
        let time = TimeRange::new(Timestamp::from_millis(self.decoded.from_ms), Timestamp::MAX);
        self.add_series(Selector { time, ..selector.clone() }, snapshots).await?;
        for snapshot in snapshots {
            let at = self.position(snapshot.database);
            let window = Millis::within(snapshot.bounds.time);
            let tailers = self.databases[at].tailers.iter_mut();
            let generations = Vec::from_iter(generations_of(snapshot));
            for (at, (tailer, generation)) in tailers.zip(&generations).enumerate() {
                let read = tailer.read(generation, window, |gain| {
                    if gain.has_histograms || self.decoded.memory_bytes() > self.most_bytes {
                        return Err(Unfit);
                    }
                    self.decoded.add_samples(gain.series, gain.times, gain.values)
                });
                read.await?;
                tailer.is_finished |= at + 1 < generations.len();
            }
        }
        self.check_size()
    }

    /// Adds the series that it has not looked at, with what the files have of them.
    async fn add_series(
        &mut self,
        selector: Selector,
        snapshots: &[Snapshot],
    ) -> Result<(), Unfit> {
        let mut scoped = Vec::new();
        for snapshot in snapshots {
            if self.followed(snapshot.database).is_none() {
                self.databases.push(Followed::new(snapshot));
            }
            let at = self.position(snapshot.database);
            self.databases[at].go_on_to(snapshot);
            let has_stored = !self.databases[at].has_read_files;
            let both = self.databases[at].tailers.iter().zip(generations_of(snapshot));
            let rows =
                Vec::from_iter(both.map(|(tailer, new)| tailer.rows_seen..new.postings.end()));
            if has_stored || rows.iter().any(|unseen| !unseen.is_empty()) {
                let scope = Scope { has_stored, among: Among::Rows(rows), read: None };
                scoped.push((snapshot.clone(), scope));
            }
        }
        self.add_found(selector, scoped.clone()).await?;
        for (snapshot, Scope { among, .. }) in scoped {
            let Among::Rows(rows) = among else { continue };
            let at = self.position(snapshot.database);
            self.databases[at].has_read_files = true;
            let both = self.databases[at].tailers.iter_mut().zip(rows);
            both.for_each(|(tailer, rows)| tailer.rows_seen = rows.end);
        }
        Ok(())
    }

    /// Adds what files and copies have. The series of a database that it follows are tailed from then on.
    pub async fn add_found(
        &mut self,
        selector: Selector,
        scoped: Vec<(Snapshot, Scope)>,
    ) -> Result<(), Unfit> {
        let needs = Needs { labels: self.labels.clone(), ..Needs::default() };
        let plan = Arc::new(Plan::of(selector, scoped, Detail::All, needs).await?);
        let place = |id| self.databases.iter().position(|followed| followed.id == id);
        let places = Vec::from_iter(plan.sources.iter().map(|source| place(source.database)));
        let mut parts = parts(plan);
        while let Some(part) = parts.try_next().await? {
            let mut reader = part.read_files().ok_or(Unfit)?;
            while let Some(found) = reader.next_in_files()? {
                if found.has_histograms {
                    return Err(Unfit);
                }
                let series = self.decoded.series(found.hash, found.labels.packed());
                self.decoded.add_samples(series, found.times, found.values)?;
                for hit in found.hits {
                    let Some(at) = places[hit.source as usize] else { continue };
                    let tailers = &mut self.databases[at].tailers;
                    tailers.iter_mut().for_each(|tailer| tailer.add(hit.id, series));
                }
                if series.is_multiple_of(64) {
                    self.check_size()?;
                    treering_core::budget::give_way().await;
                }
            }
        }
        Ok(())
    }

    fn check_size(&self) -> Result<(), Unfit> {
        if self.memory_bytes() > self.most_bytes { Err(Unfit) } else { Ok(()) }
    }
}
