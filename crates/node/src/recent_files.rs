//! Sees that a node has the recent files of the databases that it serves, or is about to.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tokio::time::sleep;
use treering_core::{DatabaseId, FileMeta, nanos};
use treering_database::manifest::Manifest;

use crate::writer::Writer;

/// Rules and most panels read no further back. Older files are copied once queries have missed them.
const RECENT: Duration = Duration::from_secs(300);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// One database's files, as of the manifest that was last looked at.
struct Known {
    version: u64,
    by_name: BTreeMap<String, FileMeta>,
}

pub(crate) async fn keep_wanting(writer: Arc<Writer>) {
    let cx = &writer.shared.cx;
    let mut known = BTreeMap::<DatabaseId, Known>::new();
    loop {
        sleep(LOOK_EVERY).await;
        let since = cx.view.map().time.plus_nanos(-nanos(RECENT));
        let mut before = std::mem::take(&mut known);
        for (id, manifest) in served(&writer) {
            let last = before.remove(&id);
            let mut old = match last {
                Some(last) if last.version >= manifest.version => {
                    known.insert(id, last);
                    continue;
                }
                last => last.map(|last| last.by_name).unwrap_or_default(),
            };
            let files = cx.files(id);
            let mut by_name = BTreeMap::new();
            for file in manifest.tables.iter().flat_map(|table| table.files.list().iter()) {
                if old.remove(&file.name).is_none() && file.time.end > since {
                    files.want_copy(file);
                }
                by_name.insert(file.name.clone(), file.clone());
            }
            old.values().for_each(|replaced| files.forget(replaced));
            known.insert(id, Known { version: manifest.version, by_name });
        }
    }
}

/// The databases that it owns, and those that it has loaded to take over or to answer queries. A standby
/// that nobody asks copies nothing, since that would cost more than all its misses after a failover.
fn served(writer: &Writer) -> Vec<(DatabaseId, Arc<Manifest>)> {
    let cx = &writer.shared.cx;
    let map = cx.view.map();
    let queried = BTreeSet::from_iter(writer.demand.cores(cx.now()).into_iter().map(|(id, _)| id));
    let followed = map.awake().filter(|database| {
        let is_replica = map.replicas.get(&database.id).is_some_and(|all| all.contains(&cx.id));
        is_replica || database.holding.next_owner() == Some(cx.id) || queried.contains(&database.id)
    });
    let followed = followed.filter_map(|database| {
        Some((database.id, writer.followers.get(database.id)?.warm_manifest()?))
    });
    let mut served = BTreeMap::from_iter(followed);
    let owned = writer.open_databases().into_iter();
    served.extend(owned.map(|(target, database)| (target.database, database.manifest())));
    served.into_iter().collect()
}
