//! A database's housekeeping: retention, deleting what is dead, and noticing that it is done.
//!
//! Garbage is found by listing, so whatever a crash or a late PUT leaves behind is found too.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use object_store::path::Path;
use treering_core::{Result, Timestamp};

use super::{Database, Manifest, State, manifest::Position};
use crate::{layout, protocol::message::Target};

const LOOK_EVERY: Duration = Duration::from_secs(2);

/// The files that no manifest will list again, with when each was first found so.
type Dead = BTreeMap<Path, Duration>;

impl Database {
    pub(super) async fn keep_sweeping(self: Arc<Self>) -> Result<()> {
        let delete_after = self.cx.config.delete_after;
        let (mut dead, mut sweep_at) = (Dead::new(), self.cx.now() + delete_after);
        let mut trimmed_below = 0;
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            // Fresh, in case the bucket was emptied and another cluster now uses these names.
            let map = self.cx.view.fresh().await;
            self.trim_log(&mut trimmed_below).await;
            let Some(placement) = map.database(self.target.database) else { continue };
            let has_ended = placement.bounds.time.end <= map.time;
            let (now, quiet_after) = (self.cx.now(), self.cx.config.quiet_after);
            let is_done = self.state.update(|state| {
                for table in &mut state.tables {
                    table.is_quiet = now >= table.last_write + quiet_after;
                }
                state.is_closed = has_ended && state.tables.iter().all(|table| table.is_quiet);
                if state.is_closed {
                    state.tables.iter_mut().for_each(super::TableState::flush_now);
                }
                state.is_done()
            });
            if now < sweep_at && !(is_done && dead.is_empty()) {
                continue;
            }
            self.expire(map.floor).await?;
            let version = self.manifest().version;
            let is_clean = self.sweep(&mut dead).await?;
            sweep_at = self.cx.now() + delete_after;
            let is_done = |state: &State| state.is_done() && state.manifest.version == version;
            if is_clean && self.state.read(is_done) {
                self.state.update(|state| state.end = state.end.take().or(Some(Ok(()))));
                return Ok(());
            }
        }
    }

    /// Deletes this token's newly flushed slots without waiting for a sweep: they are many times
    /// the size of their files, and no query reads them. A sweep finds any that this misses.
    async fn trim_log(&self, trimmed_below: &mut u64) {
        let Target { database, token } = self.target;
        let needed = self.manifest().first_needed(token).unwrap_or(0);
        let slots = std::mem::replace(trimmed_below, needed)..needed;
        self.cx.delete(slots.map(|slot| layout::slot(database, token, slot)).collect()).await;
    }

    async fn expire(&self, floor: Timestamp) -> Result<()> {
        if self.manifest().expires().is_none_or(|expires| expires > floor) {
            return Ok(());
        }
        let drop_expired = |next: &mut Manifest| {
            for table in &mut next.tables {
                if table.files.iter().any(|file| file.time.end <= floor) {
                    let kept = table.files.iter().filter(|file| file.time.end > floor);
                    table.files = kept.cloned().collect();
                }
            }
        };
        self.commit(drop_expired, None).await
    }

    /// Deletes outlived slots, and files that have been dead for long enough. Returns whether
    /// no garbage is left.
    ///
    /// This is safe even in a node that was fenced out long ago. Later manifests list only files
    /// of the one in hand, of stems in use, or of higher tokens, and none of those is touched.
    async fn sweep(&self, dead: &mut Dead) -> Result<bool> {
        let id = self.target.database;
        let objects = self.cx.data.list(&layout::database(id)).await?;
        let (manifest, stems) =
            self.state.read(|state| (state.manifest.clone(), state.stems_in_use.clone()));
        let files = manifest.tables.iter().flat_map(|table| table.files.iter());
        let listed: BTreeSet<_> = files.map(|file| file.name.as_str()).collect();
        let segments = layout::segments(id);
        let is_dead_file = |path: &Path| {
            let name = path.filename().unwrap_or_default();
            path.prefix_matches(&segments)
                && layout::leading_number(path).is_some_and(|token| token <= self.target.token.0)
                && !listed.contains(name)
                && name.rsplit_once('-').is_some_and(|(stem, _)| !stems.contains(stem))
        };

        let (now, before) = (self.cx.now(), std::mem::take(dead));
        let mut due = Vec::new();
        let mut is_waiting = false;
        for path in objects.into_iter().map(|object| object.location) {
            if let Some((token, slot)) = layout::parse_slot(&path) {
                due.extend(manifest.outlived(Position { token, slot }).then_some(path));
            } else if is_dead_file(&path) {
                let since = before.get(&path).copied().unwrap_or(now);
                dead.insert(path.clone(), since);
                if now >= since + self.cx.config.delete_after {
                    due.push(path);
                } else {
                    is_waiting = true;
                }
            }
        }
        Ok(self.cx.delete(due).await && !is_waiting)
    }
}

impl State {
    /// Whether the database is closed, flushed and fully compacted.
    fn is_done(&self) -> bool {
        self.is_closed
            && self.tables.iter().zip(&self.manifest.tables).all(|(table, entry)| {
                table.unflushed_bytes() == 0 && table.settled_version == Some(entry.version)
            })
    }
}
