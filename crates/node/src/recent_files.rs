//! Sees that a node has the recent files of the databases that it serves, or is about to.
//!
//! Rules read nearly all recent samples within seconds. Lines and spans are ten times as many bytes, of which
//! queries read a small part, so those are copied ahead only on cores that would be idle.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tokio::time::sleep;
use treering_core::{DatabaseId, FileMeta, Signal, Timestamp, nanos};
use treering_database::manifest::Manifest;
use treering_files::Files;

use crate::{capacity::Capacity, writer::Writer};

/// Rules and most panels read no further back. Older files are copied once queries have missed them.
const RECENT: Duration = Duration::from_secs(300);
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Lines and spans are copied ahead while the node has had this share of its cores to spare for a second.
const SPARE_TO_COPY: f32 = 0.5;

/// One database's files, as of the manifest that was last looked at.
#[derive(Default)]
struct Known {
    version: u64,
    by_name: BTreeMap<String, FileMeta>,
    /// The end and the name of each file of lines or spans that waits for spare cores.
    waiting: BTreeSet<(Timestamp, String)>,
}

pub(crate) async fn keep_wanting(writer: Arc<Writer>, capacity: Arc<Capacity>) {
    let cx = &writer.shared.cx;
    let mut known = BTreeMap::<DatabaseId, Known>::new();
    loop {
        sleep(LOOK_EVERY).await;
        let since = cx.view.map().time.plus_nanos(-nanos(RECENT));
        let mut before = std::mem::take(&mut known);
        for (id, manifest) in served(&writer) {
            let mut database = before.remove(&id).unwrap_or_default();
            if database.version < manifest.version {
                database.take_in(&cx.files(id), &manifest, since);
            }
            database
                .waiting
                .retain(|(end, name)| *end > since && database.by_name.contains_key(name));
            known.insert(id, database);
        }
        let has_spare = capacity.spare(cx.config.cores.max(1) as f32, 1) >= SPARE_TO_COPY;
        while has_spare
            && cx.env.cache.has_room_to_copy()
            && let Some((&id, database)) =
                known.iter_mut().max_by(|(_, a), (_, b)| a.waiting.last().cmp(&b.waiting.last()))
            && let Some((_, name)) = database.waiting.pop_last()
        {
            cx.files(id).want_copy(&database.by_name[&name]);
        }
    }
}

impl Known {
    /// Wants the new files that end after `since`, and forgets those that have been replaced.
    fn take_in(&mut self, files: &Files, manifest: &Manifest, since: Timestamp) {
        let mut old = std::mem::take(&mut self.by_name);
        for signal in Signal::ALL {
            for file in manifest.table(signal).files.list().iter() {
                let is_new = old.remove(&file.name).is_none() && file.time.end > since;
                if is_new && signal == Signal::Metrics {
                    files.want_copy(file);
                } else if is_new && files.lacks_copy(file) {
                    self.waiting.insert((file.time.end, file.name.clone()));
                }
                self.by_name.insert(file.name.clone(), file.clone());
            }
        }
        old.values().for_each(|replaced| files.forget(replaced));
        self.version = manifest.version;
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
