//! The tables of a replay as its readers see them, while it goes on.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use treering_context::watched::Watched;
use treering_core::Signal;
use treering_engine::Table;

use crate::{
    manifest::{Manifest, Position},
    open::fill::is_sequential,
};

/// Follows the last record of an announcement on its way to a table.
#[derive(Clone, Copy)]
pub(crate) struct Reached {
    /// The follower's count of that announcement.
    pub count: u64,
    /// A table over an older manifest may not be read as of that announcement.
    pub least_version: u64,
}

/// A table, and the manifest whose files have all the records that it lacks.
#[derive(Clone)]
pub struct Shown {
    pub table: Arc<dyn Table>,
    manifest: Arc<Mutex<Arc<Manifest>>>,
}

impl Shown {
    pub(crate) fn new(table: Arc<dyn Table>, manifest: Arc<Manifest>) -> Self {
        Self { table, manifest: Arc::new(manifest.into()) }
    }

    /// A reader must take this after the table's records, so that a flush hides nothing.
    pub fn manifest(&self) -> Arc<Manifest> {
        self.manifest.lock().clone()
    }

    pub(crate) fn replace_manifest(&self, manifest: Arc<Manifest>) {
        *self.manifest.lock() = manifest;
    }
}

pub(crate) struct Entry {
    pub shown: Shown,
    /// Rises each time that the signal's table is opened anew.
    pub opening: u64,
    pub count: u64,
    /// Present if it lacks records from before this.
    pub lost_before: Option<Position>,
    pub is_closed: bool,
}

impl Entry {
    fn is_sound(&self) -> bool {
        self.lost_before.is_none() && !self.is_closed
    }
}

#[derive(Default)]
struct Tables {
    entries: [Option<Entry>; 3],
    turn: Option<OwnedSemaphorePermit>,
    /// The replay has neither failed nor ended.
    is_live: bool,
    /// A takeover, a handoff or a shutdown waits for the tables.
    is_awaited: bool,
}

impl Tables {
    /// Whether a follower is loading samples that nothing waits for.
    fn may_wait(&self, signal: Signal, opening: u64) -> bool {
        let is_loading =
            self.entries[signal as usize].as_ref().is_none_or(|entry| entry.opening < opening);
        is_loading && is_sequential(signal) && !self.is_awaited
    }

    fn has_reached(&self, count: u64) -> bool {
        let has_reached = |entry: &Entry| entry.count >= count && entry.is_sound();
        self.entries.iter().all(|entry| entry.as_ref().is_some_and(has_reached))
    }
}

/// The default belongs to no replay.
#[derive(Default)]
pub(crate) struct Showing(Watched<Tables>);

impl Showing {
    pub fn live(is_awaited: bool) -> Self {
        Self(Watched::new(Tables { is_live: true, is_awaited, ..Tables::default() }))
    }

    pub fn may_wait(&self, signal: Signal, opening: u64) -> bool {
        self.0.read(|tables| tables.may_wait(signal, opening))
    }

    pub fn hurry(&self) {
        self.0.update(|tables| tables.is_awaited = true);
    }

    pub async fn until_prompt(&self, signal: Signal, opening: u64) {
        self.0.until(|tables| !tables.may_wait(signal, opening)).await;
    }

    pub fn end(&self) {
        // Freeing tables takes a while, so it comes after the lock.
        drop(self.0.update(std::mem::take));
    }

    pub fn is_live(&self) -> bool {
        self.0.read(|tables| tables.is_live)
    }

    pub async fn until_ended(&self) {
        self.0.until(|tables| !tables.is_live).await;
    }

    /// Whether some table has yet to be shown for the first time.
    pub fn is_loading(&self) -> bool {
        self.0.read(|tables| tables.is_live && tables.entries.iter().any(Option::is_none))
    }

    pub fn hold_while_loading(&self, turn: OwnedSemaphorePermit) {
        self.0.update(|tables| tables.turn = Some(turn).filter(|_| tables.is_live));
    }

    /// A table that was opened anew takes over once it has caught up with the one before.
    pub fn offer(&self, signal: Signal, new: Entry) {
        let _replaced = self.0.update(|tables| {
            let entry = &mut tables.entries[signal as usize];
            let is_newer = |old: &Entry| new.opening >= old.opening && new.count >= old.count;
            let is_taken = tables.is_live && entry.as_ref().is_none_or(is_newer);
            let replaced = is_taken.then(|| entry.replace(new));
            if tables.entries.iter().all(Option::is_some) {
                tables.turn = None;
            }
            replaced
        });
    }

    pub fn shows(&self, signal: Signal, opening: u64) -> bool {
        let is_it = |entry: &Entry| entry.opening == opening;
        self.0.read(|tables| tables.entries[signal as usize].as_ref().is_some_and(is_it))
    }

    pub async fn until_replaced(&self, signal: Signal, opening: u64) {
        let is_later = |entry: &Entry| entry.opening > opening;
        self.0.until(|tables| tables.entries[signal as usize].as_ref().is_some_and(is_later)).await;
    }

    pub fn has_reached(&self, count: u64) -> bool {
        self.0.read(|tables| tables.has_reached(count))
    }

    pub async fn until_reached(&self, count: u64) {
        self.0.until(|tables| tables.has_reached(count)).await;
    }

    /// Waits only for a table that is loaded and sound.
    pub async fn table(&self, signal: Signal, count: u64) -> Option<Shown> {
        let look = |tables: &Tables| match &tables.entries[signal as usize] {
            Some(entry) if entry.is_sound() => {
                (entry.count >= count).then(|| Some(entry.shown.clone()))
            }
            _ => Some(None),
        };
        self.0.find(look).await
    }

    pub fn is_sound(&self) -> bool {
        self.0.read(|all| all.is_live && all.entries.iter().flatten().all(Entry::is_sound))
    }

    pub fn lost_before(&self) -> [Position; 3] {
        let of = |entry: &Option<Entry>| entry.as_ref().and_then(|entry| entry.lost_before);
        self.0.read(|tables| tables.entries.each_ref().map(|entry| of(entry).unwrap_or_default()))
    }

    pub fn newest_manifest(&self) -> Option<Arc<Manifest>> {
        self.0.read(|all| {
            let manifests = all.entries.iter().flatten().map(|entry| entry.shown.manifest());
            manifests.max_by_key(|manifest| manifest.version)
        })
    }

    pub fn tables(&self) -> Vec<Arc<dyn Table>> {
        self.0.read(|all| {
            all.entries.iter().flatten().map(|entry| entry.shown.table.clone()).collect()
        })
    }
}
