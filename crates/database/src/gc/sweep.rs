//! A database's housekeeping: its backup manifest, when to expire records, deleting what is dead, and noticing
//! that it may sleep.
//!
//! Commits say which files are dead. A listing finds whatever a crash or a late PUT leaves behind.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use object_store::{ObjectMeta, path::Path};
use treering_core::{Result, Signal};
use treering_map::{layout, message::Target};

use crate::{Database, Manifest, State, TableState, gc::expiry::Purge};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// Even with no sign of litter. A long list of files takes many requests.
const LIST_EVERY: Duration = Duration::from_secs(6 * 3600);
/// Bounds the replay from a backup, however fast the database is written.
const FLUSHES_PER_BACKUP: u64 = 4;

impl Database {
    pub(crate) async fn keep_sweeping(self: Arc<Self>) -> Result<()> {
        let config = &self.cx.config;
        // So that waiting for the backup seldom keeps a file for longer.
        let backup_every = config.delete_after.min(config.flush_interval) * 4 / 5;
        let mut backed_up_at = self.cx.now();
        let mut backed_up_bytes = 0;
        let mut swept_at = self.cx.now();
        let mut listed_at = self.cx.now();
        let mut was_current = false;
        // So that a database which is woken after its end is not flushed for that.
        let mut had_ended = true;
        let purge = Purge::below(self.cx.view.map().floor);
        let mut flushed_for = None;
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            // Fresh, in case the bucket was emptied and another cluster now uses these names.
            let map = self.cx.view.fresh().await;
            let now = self.cx.now();
            let Some(placement) = map.database(self.target.database) else { continue };
            let has_ended = placement.bounds.time.end <= map.time;
            let is_current = placement.is_current(&map);
            // Other nodes' tasks would each have its unflushed records copied, where they cache files.
            if !std::mem::replace(&mut had_ended, has_ended)
                && has_ended
                && map.is_scattered(placement.id)
            {
                self.state.update(|state| state.tables.iter_mut().for_each(TableState::flush_now));
            }
            if std::mem::replace(&mut was_current, is_current) && !is_current {
                // Its records would only hold memory, and lengthen a failover.
                self.flush_larger_than(config.flush_bytes / 32);
                // Rules read its samples for minutes yet, mostly from other nodes, which cache only files.
                self.state.update(|state| state.tables[Signal::Metrics as usize].flush_now());
            }
            let held_up = self.stream.holds_up();
            if held_up > flushed_for {
                self.state.update(|state| state.tables.iter_mut().for_each(TableState::flush_now));
                flushed_for = held_up;
            }
            let (may_sleep, flushed_bytes): (_, u64) = self.state.update(|state| {
                state.note_quiet(has_ended, now.saturating_sub(config.quiet_after));
                (state.may_sleep(), state.tables.iter().map(|table| table.flushed_bytes).sum())
            });

            let manifest = self.manifest();
            let backup = self.backup.lock().await.manifest.clone();
            let is_far_behind = now >= backed_up_at + backup_every
                || flushed_bytes >= backed_up_bytes + FLUSHES_PER_BACKUP * config.flush_bytes
                || held_up.is_some()
                || !backup.needed_logs().eq(manifest.needed_logs());
            if backup.version != manifest.version && is_far_behind {
                Box::pin(self.write_backup()).await?;
                backed_up_at = now;
                backed_up_bytes = flushed_bytes;
            }
            self.delete_dead().await;

            if now < swept_at + config.delete_after && !may_sleep {
                continue;
            }
            Box::pin(self.expire()).await?;
            let may_end = self.go_on_purging(&purge) && may_sleep && !self.must_purge(&map);
            if may_end
                || now >= listed_at + LIST_EVERY
                || self.state.read(|state| state.is_littered)
            {
                Box::pin(self.find_litter()).await?;
                listed_at = now;
            }
            swept_at = now;
            // Its last compactions, and the files that are dead, are left to a keeper.
            if may_end && self.state.read(|state| state.may_sleep() && !state.is_littered) {
                self.state.update(|state| state.end = state.end.take().or(Some(Ok(()))));
                return Ok(());
            }
        }
    }

    /// Deletes the files that have been dead for long enough, unless the backup still lists them.
    ///
    /// Deleting is safe even in a node that was fenced out long ago. Later manifests list only files
    /// of the one in hand, of its backup, of stems in use, or of higher tokens. So does a repair: see `kept_files`.
    async fn delete_dead(&self) {
        let due_from = self.cx.now().saturating_sub(self.cx.config.delete_after);
        let mut due: BTreeSet<String> = self.state.read(|state| {
            state
                .dead
                .iter()
                .filter(|(_, since)| **since <= due_from)
                .map(|dead| dead.0.clone())
                .collect()
        });
        if due.is_empty() {
            return;
        }
        self.backup.lock().await.manifest.needed_files().for_each(|name| _ = due.remove(name));
        let folder = layout::segments(self.target.database);
        let paths = due.iter().map(|name| folder.clone().join(name.as_str())).collect();
        let left = self.cx.delete_some(paths).await;
        left.iter().filter_map(|path| path.filename()).for_each(|name| _ = due.remove(name));
        self.state.update(|state| state.dead.retain(|name, _| !due.contains(name)));
    }

    /// Notes the files that nothing lists, and deletes the logs of format 1 once they are flushed.
    /// Returns those files that were not known to be dead.
    pub(crate) async fn find_litter(&self) -> Result<Vec<String>> {
        // These may be deleted before the listing's answer arrives, and must not then wait a second time.
        let already_dead = self.state.update(|state| {
            state.is_littered = false;
            BTreeSet::from_iter(state.dead.keys().cloned())
        });
        let id = self.target.database;
        let objects = self.cx.data.list(&layout::database(id)).await?;
        let (manifest, stems) =
            self.state.read(|state| (state.manifest.clone(), state.stems_in_use.clone()));
        let dead = unlisted_files(&objects, &manifest, self.target, &stems);
        let names = dead.into_iter().filter_map(Path::filename);
        let dead = Vec::from_iter(names.filter(|&name| !already_dead.contains(name)));
        let now = self.cx.now();

        let slots = objects.iter().filter(|object| layout::parse_slot(&object.location).is_some());
        // The seals stay, or a paused writer could wake and acknowledge into their place.
        let slots = Vec::from_iter(
            slots
                .filter(|object| !treering_wal::is_seal(object))
                .map(|object| object.location.clone()),
        );
        let backup = self.backup.lock().await.manifest.clone();
        let are_needed = backup.needed_logs().any(|log| log.source.log().is_none());
        let are_gone = slots.is_empty() || !are_needed && self.cx.delete(slots).await;
        Ok(self.state.update(|state| {
            let new = dead.into_iter().filter(|&name| !state.dead.contains_key(name));
            let new = Vec::from_iter(new.map(String::from));
            state.dead.extend(new.iter().map(|name| (name.clone(), now)));
            state.is_littered |= !are_gone;
            new
        }))
    }
}

/// The files of this holder's token or an earlier one that neither its `manifest` nor a stem in use has.
pub(super) fn unlisted_files<'a>(
    objects: &'a [ObjectMeta],
    manifest: &Manifest,
    holder: Target,
    stems_in_use: &BTreeSet<String>,
) -> Vec<&'a Path> {
    let listed = BTreeSet::from_iter(manifest.needed_files());
    let segments = layout::segments(holder.database);
    let is_dead = |name: &str| {
        !listed.contains(name)
            && name.rsplit_once('-').is_some_and(|(stem, _)| !stems_in_use.contains(stem))
    };
    let paths = objects.iter().map(|object| &object.location).filter(|path| {
        path.prefix_matches(&segments)
            && layout::leading_number(path).is_some_and(|token| token <= holder.token.0)
            && path.filename().is_some_and(is_dead)
    });
    paths.collect()
}

impl State {
    fn note_quiet(&mut self, has_ended: bool, quiet_before: Duration) {
        self.tables.iter_mut().for_each(|table| table.is_quiet = table.last_write <= quiet_before);
        self.is_closed = has_ended && self.tables.iter().all(|table| table.is_quiet);
        if self.is_closed {
            self.tables.iter_mut().for_each(TableState::flush_now);
        }
    }
}
