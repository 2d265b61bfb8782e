//! Copies a running cluster's flushed records into another prefix, as a cluster at rest.
//!
//! The target's map defines the copy. A run first checks everything and adds the files, which that map
//! does not name. All else that it changes is one [`Round`], which no node sees in part.

mod first_node;
pub(crate) mod loose_files;
mod moment;
mod round;
mod source;
mod target;
mod unmarked;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, path::Path};
use treering_bucket::Bucket;
use treering_context::backup;
use treering_core::{DatabaseId, Error, Result, TimeRange, policy::Policy};
use treering_map::{Dormant, Holding, Map, Secret, layout, policy::PolicyState};

pub(crate) use self::first_node::{explain_missing_map, take_over};
use self::{
    round::{NUMBER_SHIFT, Round, UNUSED_NONCE},
    source::{Copier, read_map},
    target::Target,
};
use crate::{cluster::bootstrap::Evidence, manifest::Manifest, repair::Check};

const STORE_TIMEOUT: Duration = Duration::from_secs(60);
const AT_ONCE: usize = 8;

type Objects = Vec<(Path, Bytes)>;

#[derive(Clone, Copy, Debug, Default)]
pub struct Copied {
    pub files: usize,
    pub new_files: usize,
    pub new_bytes: u64,
    /// How many databases were open, and so may have had records that were only in a log.
    pub open_databases: usize,
}

/// The objects of gateways and rules. A cluster replaces them, but never deletes one.
pub struct OtherObjects<'a> {
    pub folders: &'a [&'a str],
    /// The one whose objects must all be of one moment.
    pub linked: &'a str,
    /// Whether two versions of one of its objects say the same.
    pub is_same: fn(&[u8], &[u8]) -> bool,
    /// For those folders, or folders in them, whose objects can be checked.
    pub checks: &'a [(&'a str, Check)],
    /// Each names an object that the source is known to have lost.
    pub lost: Vec<String>,
}

/// Whether this is the map of a copy on which no node has run.
pub(crate) fn is_unused_copy(map: &Map) -> bool {
    (map.nonce ^ UNUSED_NONCE).trailing_zeros() >= NUMBER_SHIFT
}

/// Whether all that a database's folder may hold was left by an interrupted run.
pub(crate) fn is_outside_copy(map: &Map, id: DatabaseId) -> bool {
    is_unused_copy(map) && map.least_version(id) == 0
}

/// Only reads `from`. `to` must be empty, or an earlier copy of it. Only an empty one takes `secret`.
///
/// Damage in the source fails the run. An earlier copy then stays as it was, and an empty target gets
/// all that is sound, or one bad file would keep a whole backup from being restored.
pub async fn copy_cluster(
    [from, to]: [Arc<dyn ObjectStore>; 2],
    others: OtherObjects<'_>,
    secret: Secret,
) -> Result<Copied> {
    let [from, to] = [from, to].map(|store| Bucket::data(store).giving_up_after(STORE_TIMEOUT));
    let evidence = Evidence::gather(&from).await?;
    let first = read_map(&from).await?;
    evidence.check_for_reading(&from, &first).await?;
    let target = Target::open(to, &first).await?;
    let copier = Copier::new(&from, &target, others.lost.clone());

    let small = copier.small_objects(&first, &others).await?;
    let ids =
        first.databases().map(|database| database.id).filter(|&id| !is_outside_copy(&first, id));
    let all = each(ids, async |id| Ok((id, copier.database(id, &first).await?))).await?;
    // A copy of this copy knows its source by the secret.
    let secret = target.earlier.as_ref().map_or(secret, |earlier| earlier.secret.clone());
    // Only a later map has every token, a horizon past every record, and the rules that gave each its identity.
    let last = Map { secret, ..read_map(&from).await? };
    let (policy, twins) = copier.twins(&last).await?;
    // But its purges may be too new.
    let purged_as =
        |earlier: &Map| Map { policy: with_purges_of(earlier, &last, &policy), ..last.clone() };
    let all = BTreeMap::from_iter(all.into_iter().filter(|(id, _)| last.holding(*id).is_some()));
    let (copied, damage) = copier.finish();
    let damaged = |outcome| {
        Error::Corrupt(format!("the source is damaged, so {outcome}:\n{}", damage.join("\n")))
    };
    if !damage.is_empty() && target.has_a_copy {
        return Err(damaged("the target keeps its earlier copy"));
    }

    let manifests = all.iter().filter_map(|(&id, manifest)| Some((id, manifest.as_ref()?)));
    let manifests = BTreeMap::from_iter(manifests.filter(|(_, manifest)| manifest.version > 0));
    // Queries of a database without a manifest must fail, and not find it empty.
    let lost = Dormant::tidy(1, None);
    let dormant = |id| {
        all.get(&id).map_or(Dormant::default(), |manifest| {
            manifest.as_ref().map_or(lost, Manifest::dormant)
        })
    };
    let map = at_rest(purged_as(&first), dormant);
    // This one accepts both the earlier manifests and the new ones.
    let between = target.earlier.as_ref().map_or(map.clone(), |earlier| {
        let of_both = |id| {
            let expires = earlier.holding(id).and_then(|holding| holding.dormant()?.expires);
            Dormant::tidy(
                earlier.least_version(id).min(dormant(id).manifest_version),
                expires.into_iter().chain(dormant(id).expires).min(),
            )
        };
        at_rest(purged_as(earlier), of_both)
    });

    let mut stages = Vec::from(small);
    let in_order = each(&manifests, async |(&id, manifest)| target.in_order(id, manifest).await);
    for objects in in_order.await? {
        stages.iter_mut().zip(objects).for_each(|(stage, object)| stage.push(object));
    }
    // The spare that is there may have the same name. It goes before the map, so that none is without one.
    stages.push(vec![backup::encode(&map)]);
    let mut kept = BTreeSet::from_iter(stages.iter().flatten().map(|(path, _)| path.clone()));
    kept.extend(twins);
    for (&id, manifest) in &manifests {
        kept.extend(manifest.needed_files().map(|name| layout::segments(id).join(name)));
    }
    let mut changes = Vec::new();
    for stage in stages {
        changes.push(round::changed(&target.bucket, stage).await?);
    }
    target.commit(Round::new(changes, &map, target.unneeded(&kept)), &between).await?;

    if !damage.is_empty() {
        return Err(damaged("the target has everything but what depends on these"));
    }
    let files = manifests.values().map(|manifest| manifest.needed_files().count()).sum();
    Ok(Copied { files, ..copied })
}

async fn each<I, T, F: Future<Output = Result<T>>>(
    items: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> F,
) -> Result<Vec<T>> {
    stream::iter(items).map(work).buffer_unordered(AT_ONCE).try_collect().await
}

/// The state of the `later` map's `policy`, if databases have been purged only as far as the `earlier` says.
fn with_purges_of(earlier: &Map, later: &Map, policy: &Policy) -> PolicyState {
    let PolicyState { id, purged, mut unpurged, .. } = earlier.policy.clone();
    let erasing = policy.all_terms().flat_map(|terms| {
        terms.deletions.iter().map(|deletion| deletion.version).chain([terms.erased_by])
    });
    let since = erasing.filter(|&version| version > id.version);
    unpurged.extend(since.map(|version| (version, TimeRange::ALL)));
    PolicyState { purged, unpurged, ..later.policy.clone() }
}

/// The map with no members and no archive, in which every database is dormant.
fn at_rest(mut map: Map, dormant: impl Fn(DatabaseId) -> Dormant) -> Map {
    for epoch in map.epochs.iter_mut().map(|epoch| &mut **epoch) {
        for (range, holding) in (0..).zip(&mut epoch.holdings) {
            *holding = Holding::Dormant(dormant(DatabaseId { epoch: epoch.id, range }));
        }
        epoch.woken_from.fill(0);
    }
    map.restored_below = Some(map.horizon);
    let (coordinator, deputy, members, unheard, replicas, ended) = Default::default();
    Map { nonce: UNUSED_NONCE, coordinator, deputy, members, unheard, replicas, ended, ..map }
}
