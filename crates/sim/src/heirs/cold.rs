//! Opens databases from a copy of the bucket alone, as a node would that had inherited nothing.

use std::sync::Arc;

use async_trait::async_trait;
use object_store::{ObjectStoreExt, memory::InMemory};
use treering_bucket::Bucket;
use treering_core::{Error, Query, Result, Selection, Signal};
use treering_database::manifest::{Manifest, Stored};
use treering_engine::{Databases, Snapshot, Table};
use treering_files::{Cache, Files};
use treering_map::{Map, Placement, layout};

use super::records;
use crate::world::World;

pub struct ColdCopy {
    map: Arc<Map>,
    store: Arc<InMemory>,
}

impl ColdCopy {
    /// The bucket as it is when this is called, which is as a crash of every node would leave it.
    pub fn of(world: &World) -> impl Future<Output = Self> + use<> {
        let map = world.store.map().expect("a node has started");
        let objects = world.store.find("");
        async move {
            let store = Arc::new(InMemory::new());
            for (path, bytes) in objects {
                store.put(&path, bytes.into()).await.expect("memory takes any object");
            }
            Self { map, store }
        }
    }

    async fn snapshot(&self, database: Placement, selection: &Selection) -> Result<Snapshot> {
        let Placement { id, bounds, .. } = database;
        let signal = selection.signal;
        let bucket = Bucket::data(self.store.clone());
        let manifest = Stored::load(&bucket, id, self.map.least_version(id)).await?.manifest;
        if let Some(gap) = manifest.gaps().next() {
            return Err(Error::Corrupt(format!("database {id} has a gap: {}", gap.error())));
        }
        let files = Files::new(self.store.clone(), Cache::new(1 << 26), layout::segments(id));
        let list = manifest.table(signal).files.list().clone();
        let table = records::engines()[signal as usize].open(files.clone(), list.clone()).await?;
        replay(&bucket, (database, &manifest), signal, &table).await?;
        Ok(Snapshot {
            database: id,
            bounds,
            erased: Default::default(),
            is_purged: true,
            unflushed: table.unflushed(selection, &Query::default()).await?,
            view: None,
            files,
            list,
        })
    }
}

async fn replay(
    bucket: &Bucket,
    (database, manifest): (Placement, &Manifest),
    signal: Signal,
    table: &Arc<dyn Table>,
) -> Result<()> {
    for &log in &manifest.logs {
        let first = manifest.first_needed(log.token)[signal as usize];
        let slots = manifest.scanner(bucket.clone(), database.id, log).read_on().await?;
        for slot in slots.iter().filter(|slot| slot.reaches(first)) {
            let wanted = Signal::ALL.map(|other| other == signal);
            let sections = treering_wal::fetch(bucket, slot, wanted).await?;
            for record in sections[signal as usize].clone()? {
                let step = table.clone().prepare_replay(record.packed.open()?)?;
                step().map_err(|error| error.in_object(slot.path()))?;
            }
        }
    }
    Ok(())
}

#[async_trait]
impl Databases for ColdCopy {
    async fn snapshots(&self, _: &Query, selection: Selection) -> Result<Vec<Snapshot>> {
        let mut all = Vec::new();
        for database in Vec::from_iter(self.map.databases()) {
            let bounds = database.bounds;
            if selection.keys.overlaps(bounds.keys) && selection.time.overlaps(bounds.time) {
                all.push(self.snapshot(database, &selection).await?);
            }
        }
        Ok(all)
    }
}
