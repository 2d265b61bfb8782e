//! Changing an open database's manifest and its backup, and telling readers what has changed.

use std::{collections::BTreeSet, sync::Arc};

use treering_bucket::Swap;
use treering_core::{Result, Signal, TimeRange};
use treering_map::{
    Holding, Map, layout,
    message::{BackedUp, Target},
    safeguard::{self, Safeguard},
    timers::{HANDOFF_STEP, SWAP_WITHIN},
};

use crate::{
    Database, State,
    manifest::{Delta, Manifest, TableEntry, superseded},
};

/// A reader whose list is older than these is sent all of it.
const KEPT_DELTAS: usize = 256;

impl Database {
    fn is_moving(&self, map: &Map) -> bool {
        let holding = map.holding(self.target.database).filter(|holding| holding.is_moving());
        holding.and_then(Holding::lease).is_some_and(|lease| lease.token == self.target.token)
    }

    /// Says that the standby is being offered the database, and so may claim it.
    pub fn expect_swap(&self) {
        let until = self.cx.now() + SWAP_WITHIN;
        self.state.update_quietly_unless(|state| {
            state.offered_until = until;
            false
        });
    }

    /// A successor claims the manifest before it asks for the release, and the owner serves until then.
    async fn wait_for_successor(&self) {
        let is_unexpected = async {
            self.cx.sleep_until(self.state.read(|state| state.offered_until)).await;
            self.cx.view.until(|map| !self.is_moving(map)).await;
        };
        tokio::select! {
            biased;
            () = is_unexpected => {}
            () = self.state.until(|state| state.is_closing) => {}
            () = tokio::time::sleep(HANDOFF_STEP) => {}
        }
    }

    /// Changes the manifest, then shows the change to readers, then to the tables.
    ///
    /// An error leaves the outcome unknown, and must end the database.
    pub(crate) async fn commit(
        &self,
        change: impl FnOnce(&mut Manifest),
        flushed: Option<Signal>,
    ) -> Result<()> {
        let mut stored = self.stored.lock().await;
        let id = self.target.database;
        let old = stored.manifest.clone();
        let mut next = Manifest::clone(&old);
        change(&mut next);
        next.version += 1;
        next.drop_flushed_logs();
        let needs_earlier_log = next.logs.iter().any(|log| log.token != self.target.token);
        if !needs_earlier_log && self.state.read(|state| state.is_confirmed) {
            next.skipped.clear();
        }
        let mut deltas = [None, None, None];
        let mut stems = Vec::new();
        for (index, (table, old)) in next.tables.iter_mut().zip(&old.tables).enumerate() {
            table.changes = self.changes[index].lock().clone();
            if !Arc::ptr_eq(table.files.list(), old.files.list()) {
                let delta = Delta::between(old.files.list(), table.files.list());
                deltas[index] = Some((old.version, Arc::new(delta)));
                table.version = next.version;
            }
            if table.files.needs_new_base() {
                let stem = self.take_stem();
                table.files.write_base(&self.cx.data, &layout::segments(id), &stem).await?;
                stems.push(stem);
            }
        }
        let path = layout::manifest(id);
        let body = next.encode();
        stored.version = Some(loop {
            match self.cx.data.swap(&path, stored.version.as_ref(), body.clone().into()).await? {
                Swap::Done(version) => break version,
                Swap::Lost(_) if safeguard::holds(Safeguard::ManifestToken) => {
                    self.wait_for_successor().await;
                    return Err(superseded(self.target));
                }
                Swap::Lost(found) => stored.version = Some(found.version),
            }
        });
        let dropped = dropped_files(&old, &next);
        let now = self.cx.now();
        stored.manifest = Arc::new(next);
        self.state.update(|state| {
            state.manifest = stored.manifest.clone();
            state.dead.extend(dropped.into_iter().map(|name| (name, now)));
            state.stems_in_use.retain(|stem| !stems.contains(stem));
            for (table, delta) in state.tables.iter_mut().zip(deltas) {
                table.deltas.extend(delta);
                table.deltas.drain(..table.deltas.len().saturating_sub(KEPT_DELTAS));
            }
        });
        for (signal, entry) in Signal::ALL.into_iter().zip(&stored.manifest.tables) {
            let flushed = flushed == Some(signal);
            if flushed || entry.version == stored.manifest.version {
                self.tables[signal as usize].committed(entry.files.list().clone(), flushed);
            }
        }
        Ok(())
    }

    /// Records that a signal's records of some times are about to be deleted, if they are samples.
    pub(crate) async fn announce_loss(&self, signal: Signal, time: TimeRange) -> Result<()> {
        let time = TimeRange::new(time.start, time.end.min(self.cx.view.map().horizon));
        let is_known = self.manifest().lost_samples.is_some_and(|lost| lost.hull(time) == lost);
        if signal != Signal::Metrics || is_known {
            return Ok(());
        }
        self.commit(|next| next.lose_samples(time), None).await
    }

    /// Brings the backup up to date.
    pub(crate) async fn write_backup(&self) -> Result<Arc<Manifest>> {
        let mut backup = self.backup.lock().await;
        let manifest = self.manifest();
        if let Err(error) = backup.write(&self.cx.data, self.target, manifest.clone()).await {
            self.wait_for_successor().await;
            return Err(error);
        }
        self.state.update(|state| state.backup = manifest.clone());
        Ok(manifest)
    }

    pub fn backed_up(&self) -> BackedUp {
        let noted = self.cx.view.map().least_version(self.target.database);
        self.state.read(|state| state.backup.backed_up(noted))
    }

    /// Lets go of the slots that only an older backup needs, once the map would refuse that backup.
    /// The log cannot tell its next owner that they had records.
    pub(crate) async fn keep_freeing_slots(self: Arc<Self>) -> Result<()> {
        let Target { database, token } = self.target;
        let mut freed_by = 0;
        loop {
            let newer =
                |state: &State| (state.backup.version > freed_by).then(|| state.backup.clone());
            let backup = self.state.find(newer).await;
            self.cx.view.until(|map| map.has_noted(database, backup.version)).await;
            if backup.logs.iter().all(|log| log.token == token) {
                self.stream.repeat_seals(Vec::new());
            }
            self.stream.note_flushed(backup.first_needed(token));
            freed_by = backup.version;
        }
    }

    /// What turns the list of version `known` into `table`'s, if that is still kept.
    pub fn deltas_since(
        &self,
        signal: Signal,
        known: u64,
        table: &TableEntry,
    ) -> Option<Vec<Arc<Delta>>> {
        if known == table.version {
            return Some(Vec::new());
        }
        self.state.read(|state| {
            let deltas = &state.tables[signal as usize].deltas;
            let first =
                deltas.iter().position(|(from, _)| *from == known && known < table.version)?;
            let wanted = deltas.range(first..).take_while(|(from, _)| *from < table.version);
            Some(wanted.map(|(_, delta)| delta.clone()).collect())
        })
    }

    /// A name for new files, which sweeps backup until `release_stem`.
    pub(crate) fn take_stem(&self) -> String {
        self.state.update(|state| {
            let stem = format!("{}-{}", self.target.token.0, state.next_stem);
            state.next_stem += 1;
            state.stems_in_use.insert(stem.clone());
            stem
        })
    }

    /// Called only once the stem's files are committed, or are known never to be.
    pub(crate) fn release_stem(&self, stem: &str, is_committed: bool) {
        self.state.update(|state| {
            state.stems_in_use.remove(stem);
            state.is_littered |= !is_committed;
        });
    }
}

fn dropped_files(old: &Manifest, next: &Manifest) -> Vec<String> {
    let mut dropped: BTreeSet<_> = old.needed_files().collect();
    next.needed_files().for_each(|name| _ = dropped.remove(name));
    dropped.into_iter().map(String::from).collect()
}
