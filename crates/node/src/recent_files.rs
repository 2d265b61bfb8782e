//! Sees that a node has the recent files of the databases that it serves, or may have to at any moment.
//!
//! A node that has just taken a database over needs its cores for the backlog. So files are copied beforehand, at a
//! steady pace and on cores that would be idle. Only samples that are being served do not wait, since rules read
//! nearly all of them within seconds. `journal/whole-file-copies.md` has the costs.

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
/// Files are copied ahead while the node has had this share of its cores to spare for a second.
const SPARE_TO_COPY: f32 = 0.4;
/// The pace of copying ahead, for each core. That takes a twentieth of the core on a virtual network.
const BYTES_PER_SECOND: f32 = 8e6;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Duty {
    StandsBy,
    /// The node owns the database, or has loaded it to take it over or to answer queries.
    Serves,
}

/// One database's files, as of the manifest that was last looked at.
struct Known {
    version: u64,
    duty: Duty,
    by_name: BTreeMap<String, FileMeta>,
    /// The end and the name of each file that waits for its turn.
    waiting: BTreeSet<(Timestamp, String)>,
}

pub(crate) async fn keep_wanting(writer: Arc<Writer>, capacity: Arc<Capacity>) {
    let cx = &writer.shared.cx;
    let cores = cx.config.cores.max(1) as f32;
    let mut known = BTreeMap::<DatabaseId, Known>::new();
    let mut next_copy_at = cx.now();
    loop {
        sleep(LOOK_EVERY).await;
        let since = cx.view.map().time.plus_nanos(-nanos(RECENT));
        let mut before = std::mem::take(&mut known);
        for (id, (duty, manifest)) in duties(&writer) {
            let mut database = match before.remove(&id) {
                Some(last) if last.version >= manifest.version && last.duty == duty => last,
                last => Known::new(&cx.files(id), &manifest, duty, last, since),
            };
            database.waiting.retain(|(end, _)| *end > since);
            known.insert(id, database);
        }
        next_copy_at = next_copy_at.max(cx.now());
        while next_copy_at < cx.now() + LOOK_EVERY
            && capacity.spare(cores, 1) >= SPARE_TO_COPY
            && let Some((id, file)) = take_next(&mut known)
        {
            next_copy_at += Duration::from_secs_f32(file.size as f32 / (BYTES_PER_SECOND * cores));
            cx.files(id).want_copy(&file);
        }
    }
}

/// The newest file that waits, and first of the databases that are served.
fn take_next(known: &mut BTreeMap<DatabaseId, Known>) -> Option<(DatabaseId, FileMeta)> {
    let rank = |database: &Known| Some((database.duty, database.waiting.last()?.0));
    let (&id, database) = known.iter_mut().max_by_key(|(_, database)| rank(database))?;
    let (_, name) = database.waiting.pop_last()?;
    Some((id, database.by_name[&name].clone()))
}

impl Known {
    /// Wants the files that end after `since`, and forgets those that have been replaced since the `last` look.
    fn new(
        files: &Files,
        manifest: &Manifest,
        duty: Duty,
        last: Option<Self>,
        since: Timestamp,
    ) -> Self {
        let has_same_duty = last.as_ref().is_some_and(|last| last.duty == duty);
        let (mut old, was_waiting) =
            last.map(|last| (last.by_name, last.waiting)).unwrap_or_default();
        let mut by_name = BTreeMap::new();
        let mut waiting = BTreeSet::new();
        for signal in Signal::ALL {
            for file in manifest.table(signal).files.list().iter() {
                by_name.insert(file.name.clone(), file.clone());
                let was_known = old.remove(&file.name).is_some() && has_same_duty;
                if file.time.end <= since {
                    continue;
                }
                let place = (file.time.end, file.name.clone());
                if was_known && !was_waiting.contains(&place) || !files.lacks_copy(file) {
                    continue;
                }
                match duty {
                    Duty::Serves if signal == Signal::Metrics => files.want_copy(file),
                    Duty::StandsBy if Files::is_copied_at_first_miss(file) => {}
                    _ => _ = waiting.insert(place),
                }
            }
        }
        old.values().for_each(|replaced| files.forget(replaced));
        Self { version: manifest.version, duty, by_name, waiting }
    }
}

/// The databases that this node owns or has loaded.
fn duties(writer: &Writer) -> BTreeMap<DatabaseId, (Duty, Arc<Manifest>)> {
    let cx = &writer.shared.cx;
    let map = cx.view.map();
    let queried = BTreeSet::from_iter(writer.demand.cores(cx.now()).into_iter().map(|(id, _)| id));
    let followed = map.awake().filter_map(|database| {
        let id = database.id;
        let manifest = writer.followers.get(id)?.warm_manifest()?;
        let is_replica = map.replicas.get(&id).is_some_and(|all| all.contains(&cx.id));
        let serves =
            is_replica || database.holding.next_owner() == Some(cx.id) || queried.contains(&id);
        Some((id, (if serves { Duty::Serves } else { Duty::StandsBy }, manifest)))
    });
    let owned = writer.open_databases().into_iter();
    let owned =
        owned.map(|(target, database)| (target.database, (Duty::Serves, database.manifest())));
    followed.chain(owned).collect()
}
