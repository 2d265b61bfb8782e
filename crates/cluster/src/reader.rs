//! The querier's side of a read: a snapshot of each database, from its owner or its manifest.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use treering_core::{
    Bounds, DatabaseId, Error, FileList, Query, Result, Selection, Signal, Snapshot, TimeRange,
    Timestamp,
};

use crate::{
    Holding, Lease, Map, Placement,
    context::{Context, within},
    database::{
        manifest::{Manifest, Stored},
        moved,
    },
    layout,
    message::{Listed, Request, Target},
    owners::Attempts,
    timers::READ_DEADLINE,
    writer::Writer,
};

const PARALLEL_DATABASES: usize = 128;

/// What has been learnt of one database. Both parts are keyed by version, so neither goes stale.
#[derive(Default)]
struct Known {
    lists: [Option<(u64, FileList)>; 3],
    dormant: (u64, Arc<OnceCell<Arc<Manifest>>>),
}

pub(crate) struct Reader {
    cx: Arc<Context>,
    writer: Arc<Writer>,
    known: Mutex<BTreeMap<DatabaseId, Known>>,
}

impl Reader {
    pub fn new(cx: Arc<Context>, writer: Arc<Writer>) -> Self {
        Self { cx, writer, known: Mutex::default() }
    }

    pub async fn snapshots(&self, query: &Query, selection: Selection) -> Result<Vec<Snapshot>> {
        let map = self.fresh_map().await?;
        self.forget_expired(&map);
        let databases: Vec<_> = map.overlapping(&selection.keys, selection.time).collect();
        query.record(|stats| stats.databases.extend(databases.iter().map(|found| found.id)));
        let snapshots = stream::iter(databases)
            .map(|database| self.snapshot(query, &selection, database, map.floor))
            .buffered(PARALLEL_DATABASES)
            .try_collect();
        let snapshots: Vec<Snapshot> =
            within(READ_DEADLINE, "a database's owner", snapshots).await??;
        // From here on each engine charges what it keeps.
        query.release(snapshots.iter().map(|snapshot| snapshot.unflushed.len()).sum());
        Ok(snapshots)
    }

    pub async fn fresh_map(&self) -> Result<Arc<Map>> {
        within(READ_DEADLINE, "the object store to confirm the map", self.cx.view.fresh()).await
    }

    /// The caller has seen a fresh map since the query began, so any later map will do as well.
    async fn snapshot(
        &self,
        query: &Query,
        selection: &Selection,
        database: Placement,
        floor: Timestamp,
    ) -> Result<Snapshot> {
        let (id, signal) = (database.id, selection.signal);
        let mut attempts = Attempts::new(&self.cx, id);
        let (list, unflushed) = loop {
            let map = self.cx.view.map();
            match map.holding(id) {
                Some(Holding::Dormant(dormant)) => {
                    let manifest = self.manifest(id, dormant.manifest_version, Some(query)).await?;
                    break (manifest.tables[signal as usize].files.clone(), Bytes::new());
                }
                None => break Default::default(),
                Some(Holding::Vacant | Holding::Owned { .. }) => {}
            }
            let ask = |lease, target| self.ask_owner(&map, lease, target, selection);
            if let Some(answer) = attempts.ask(&map, ask).await? {
                break answer;
            }
        };
        query.charge(unflushed.len())?;
        let time = database.bounds.time.intersect(TimeRange::new(floor, Timestamp::MAX));
        let (bounds, files) = (Bounds { time, ..database.bounds }, self.cx.files(id));
        Ok(Snapshot { database: id, bounds, files: files.for_query(query), list, unflushed })
    }

    async fn ask_owner(
        &self,
        map: &Map,
        lease: Lease,
        target: Target,
        selection: &Selection,
    ) -> Result<(FileList, Bytes)> {
        let (id, signal, selection) = (target.database, selection.signal, selection.clone());
        let known = self.with_list(id, signal, |list| list.clone());
        let known_version = known.as_ref().map(|(version, _)| *version);
        let (Listed { version, files }, unflushed) = if lease.member == self.cx.id {
            self.writer.read(target, selection, known_version).await?
        } else {
            let address = map.address(lease.member).ok_or_else(|| moved(target))?;
            self.cx
                .exchange(address, &Request::Read { target, selection, known_version }, None)
                .await?
        };
        if let Some(files) = &files {
            self.with_list(id, signal, |list| *list = Some((version, files.clone())));
        }
        let files = files.or(known.map(|(_, files)| files)).ok_or_else(|| moved(target))?;
        Ok((files, unflushed))
    }

    /// A dormant database's manifest. If it has been woken meanwhile a later version is found,
    /// whose files hold the same records or more.
    pub async fn manifest(
        &self,
        id: DatabaseId,
        version: u64,
        query: Option<&Query>,
    ) -> Result<Arc<Manifest>> {
        if version == 0 {
            return Ok(Arc::default());
        }
        let cell = {
            let mut known = self.known.lock();
            let known = known.entry(id).or_default();
            if known.dormant.0 < version {
                *known = Known { dormant: (version, Arc::default()), ..Known::default() };
            }
            known.dormant.1.clone()
        };
        let load = || async {
            query.inspect(|query| query.record(|stats| stats.requests += 1));
            let manifest = Stored::load(&self.cx.data, id).await?.manifest;
            if manifest.version >= version {
                return Ok(manifest);
            }
            let cause =
                format!("it is missing or older than version {version}, which the map names");
            Err(Error::Corrupt(cause).in_object(layout::manifest(id)))
        };
        cell.get_or_try_init(load).await.cloned()
    }

    fn with_list<R>(
        &self,
        id: DatabaseId,
        signal: Signal,
        action: impl FnOnce(&mut Option<(u64, FileList)>) -> R,
    ) -> R {
        action(&mut self.known.lock().entry(id).or_default().lists[signal as usize])
    }

    fn forget_expired(&self, map: &Map) {
        let (mut known, first) = (self.known.lock(), map.epochs.first().map_or(0, |e| e.id));
        while let Some(expired) = known.first_entry().filter(|entry| entry.key().epoch < first) {
            expired.remove();
        }
    }
}
