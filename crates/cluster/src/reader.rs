//! The querier's side of a read: a snapshot of each database, from its owner or its manifest.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use treering_core::{
    Bounds, DatabaseId, Error, Extent, FileList, Query, Result, Selection, Signal, Snapshot,
    TimeRange, Timestamp, Weigh,
};

use crate::{
    Holding, Lease, Map, Placement,
    context::{Context, within},
    database::{
        manifest::{Manifest, Stored},
        moved,
    },
    layout,
    owners::Attempts,
    protocol::{
        message::{Listed, Request, Target},
        timers::READ_DEADLINE,
    },
    writer::Writer,
};

const PARALLEL_DATABASES: usize = 128;

/// Each signal's last file list from a database's owner, with its version.
type Lists = [Option<(u64, FileList)>; 3];

pub(crate) struct Reader {
    cx: Arc<Context>,
    writer: Arc<Writer>,
    known: Mutex<BTreeMap<DatabaseId, Lists>>,
}

impl Reader {
    pub fn new(cx: Arc<Context>, writer: Arc<Writer>) -> Self {
        Self { cx, writer, known: Mutex::default() }
    }

    pub async fn snapshots(&self, query: &Query, selection: Selection) -> Result<Vec<Snapshot>> {
        self.cx.witnessed(|map| self.snapshots_on(map, query, selection.clone())).await
    }

    async fn snapshots_on(
        &self,
        map: Arc<Map>,
        query: &Query,
        mut selection: Selection,
    ) -> Result<Vec<Snapshot>> {
        let retained = TimeRange::new(map.floor, Timestamp::MAX);
        // An owner may send only some of the records that match, and none of those may be expired.
        selection.time = selection.time.intersect(retained);
        self.forget_unowned(&map);
        let databases: Vec<_> = map.overlapping(&selection.keys, selection.time).collect();
        query.record(|stats| stats.databases.extend(databases.iter().map(|found| found.id)));
        let snapshots = stream::iter(databases)
            .map(|database| self.snapshot(query, &selection, database, retained))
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
        retained: TimeRange,
    ) -> Result<Snapshot> {
        let (id, signal) = (database.id, selection.signal);
        let mut attempts = Attempts::new(&self.cx, id);
        let (list, unflushed, view) = loop {
            let map = self.cx.view.map();
            match map.holding(id) {
                Some(Holding::Dormant(dormant)) => {
                    let manifest = self.manifest(id, dormant.manifest_version, Some(query)).await?;
                    break (manifest.tables[signal as usize].files.clone(), Bytes::new(), None);
                }
                None => break Default::default(),
                Some(Holding::Vacant | Holding::Owned { .. }) => {}
            }
            let ask = |lease, target| self.ask_owner(&map, lease, target, selection, query);
            if let Some(answer) = attempts.ask(&map, ask).await? {
                break answer;
            }
        };
        query.charge(unflushed.len())?;
        // Readers of files never see the selection, and learn of the floor from this alone.
        let time = database.bounds.time.intersect(retained);
        let (bounds, files) = (Bounds { time, ..database.bounds }, self.cx.files(id));
        Ok(Snapshot { database: id, bounds, files: files.for_query(query), list, unflushed, view })
    }

    async fn ask_owner(
        &self,
        map: &Map,
        lease: Lease,
        target: Target,
        selection: &Selection,
        query: &Query,
    ) -> Result<(FileList, Bytes, Option<treering_core::View>)> {
        let (id, signal, selection) = (target.database, selection.signal, selection.clone());
        let known = self.with_list(id, signal, |list| list.clone());
        let known_version = known.as_ref().map(|(version, _)| *version);
        let (Listed { version, files, view }, unflushed) = if lease.member == self.cx.id {
            self.writer.read(target, selection, known_version, query.clone(), true).await?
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
        Ok((files, unflushed, view))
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
        let load = async {
            query.inspect(|query| query.record(|stats| stats.requests += 1));
            let manifest = Stored::load(&self.cx.data, id).await?.manifest;
            if manifest.version >= version {
                return Ok(Arc::unwrap_or_clone(manifest));
            }
            let cause =
                format!("it is missing or older than version {version}, which the map names");
            Err(Error::Corrupt(cause).in_object(layout::manifest(id)))
        };
        // Never on disk: a bucket that is restored from a copy gives versions new meanings.
        let identity =
            u128::from(id.epoch) << 96 | u128::from(id.range) << 64 | u128::from(version);
        self.cx.env.cache.get_or_load(identity, Extent::default(), load).await
    }

    fn with_list<R>(
        &self,
        id: DatabaseId,
        signal: Signal,
        action: impl FnOnce(&mut Option<(u64, FileList)>) -> R,
    ) -> R {
        action(&mut self.known.lock().entry(id).or_default()[signal as usize])
    }

    fn forget_unowned(&self, map: &Map) {
        self.known.lock().retain(|&id, _| map.holding(id).and_then(Holding::owner).is_some());
    }
}

impl Weigh for Manifest {
    fn weight_bytes(&self) -> usize {
        let files = self.tables.iter().flat_map(|table| table.files.iter());
        let listed = files.map(|file| size_of_val(file) + file.name.len() + file.summary.len());
        size_of::<Self>() + size_of_val(&*self.logs) + listed.sum::<usize>()
    }
}
