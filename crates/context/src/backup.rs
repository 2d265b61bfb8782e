//! The backup map, which can be copied over a map that is lost.
//!
//! A backup has no leases, so every database outside the archive is claimed anew, and its tokens are
//! above any that the lost map can have granted. It is written after the map that it stands for. So a
//! new epoch, one that leaves the archive, a lower floor, a far horizon and new relabelling take effect
//! only once a backup allows for them.

use bytes::Bytes;
use object_store::path::Path;
use treering_bucket::Bucket;
use treering_core::{Error, Result};
use treering_map::{Holding, Map, layout};

/// More generations than a century has seconds.
const GENERATION_LEAP: u64 = 1 << 32;

fn of(map: &Map) -> Map {
    let mut backup = Map { generation: map.generation + GENERATION_LEAP, ..map.clone() };
    backup.coordinator = None;
    backup.deputy = None;
    backup.changed = backup.generation;
    backup.floor = map.lowest_floor();
    backup.policy.note_backup(map.policy.id);
    backup.unheard.clear();
    backup.members.clear();
    for epoch in backup.epochs.iter_mut().filter(|epoch| !epoch.is_archived()) {
        let epoch = &mut **epoch;
        for (holding, version) in epoch.holdings.iter_mut().zip(&mut epoch.woken_from) {
            if let Holding::Dormant(dormant) = std::mem::replace(holding, Holding::Vacant) {
                *version = dormant.manifest_version.max(*version);
            }
        }
    }
    backup
}

pub fn encode(map: &Map) -> (Path, Bytes) {
    let backup = of(map);
    (layout::backup(backup.generation), backup.encode())
}

/// Stores the backup of a map that has been committed. Any node may.
pub async fn write(bucket: &Bucket, map: &Map) -> Result<Path> {
    let (path, bytes) = encode(map);
    let is_sound = |found: &[u8]| !matches!(Map::unframe(found), Err(Error::Corrupt(_)));
    bucket.put_unless(&path, bytes.into(), is_sound).await?;
    Ok(path)
}

pub struct Backups {
    /// The newest, unless that is damaged or has just been replaced. It lacks its archived epochs.
    pub last: Option<Map>,
    /// An earlier one that was stored after it, as one from a copy of the prefix is, and the paths of all that follow that.
    put_back: Option<(Map, Vec<Path>)>,
}

impl Backups {
    pub async fn read(bucket: &Bucket) -> Result<Self> {
        let mut all = bucket.list(&layout::backups()).await?;
        all.sort_by(|a, b| a.location.cmp(&b.location));
        let Some(last) = all.last() else { return Ok(Self { last: None, put_back: None }) };
        let get = async |path| {
            let object = bucket.get(path).await?;
            Result::<_>::Ok(object.and_then(|object| Map::unframe(&object.bytes).ok()))
        };
        let mut put_back = None;
        if let Some(at) = all.iter().rposition(|listed| listed.last_modified > last.last_modified) {
            let later = all[at + 1..].iter().map(|listed| listed.location.clone()).collect();
            put_back = get(&all[at].location).await?.map(|backup| (backup, later));
        }
        Ok(Self { last: get(&last.location).await?, put_back })
    }

    pub fn is_last_upgraded(&self) -> bool {
        self.last.as_ref().is_some_and(Map::is_upgraded)
    }

    pub fn has_one_put_back(&self) -> bool {
        self.put_back.is_some()
    }

    /// A map that was put back with its own backup is from a copy of the prefix. The later backups are then returned.
    /// It is still refused if it would delete records that the later run kept.
    pub fn check(&self, map: &Map) -> Result<Vec<Path>> {
        let Err(outdated) = check_map(map, self.last.as_ref()) else { return Ok(Vec::new()) };
        // The last changes before a stop get no backup.
        let is_its_own = |backup: &Map| {
            backup.secret == map.secret && backup.generation <= map.generation + GENERATION_LEAP
        };
        let keeps_as_long = self.last.as_ref().is_none_or(|last| last.retention <= map.retention);
        let matching_backup =
            self.put_back.as_ref().filter(|(backup, _)| keeps_as_long && is_its_own(backup));
        matching_backup.map(|(_, later)| later.clone()).ok_or(outdated)
    }
}

/// A generation without its single steps. It is higher after each restore of a backup.
pub fn leaps_in(generation: u64) -> u64 {
    generation - generation % GENERATION_LEAP
}

/// Whether a backup has been restored between two generations.
pub fn is_leap(from: u64, to: u64) -> bool {
    to.saturating_sub(from) > GENERATION_LEAP / 2
}

/// Refuses a map that was rolled back behind the `last` backup, or is an earlier backup.
pub(crate) fn check_map(map: &Map, last: Option<&Map>) -> Result<()> {
    let Some(last) = last.filter(|last| last.secret == map.secret) else { return Ok(()) };
    let is_earlier_backup =
        map.generation < last.generation && !is_leap(map.generation, last.generation);
    if is_earlier_backup || map.generation + GENERATION_LEAP < last.generation {
        return Err(layout::outdated_map());
    }
    Ok(())
}

/// Whether no coordinator has written the map since a backup was copied over it, or that cannot be ruled out.
pub async fn is_restored(bucket: &Bucket, map: &Map) -> bool {
    // Only a map that a coordinator has written follows the one that the last backup stands for.
    let follows = |last: Map| {
        last.secret == map.secret
            && is_leap(map.generation, last.generation)
            && last.generation < map.generation + GENERATION_LEAP
            && last.horizon <= map.horizon
    };
    is_like_a_backup(map)
        && !Backups::read(bucket).await.is_ok_and(|all| all.last.is_some_and(follows))
}

/// Whether `map` looks like a backup, as does that of a restored cluster that was shut down. Such a map gets no backup of its
/// own, so that the two can be told apart.
pub fn is_like_a_backup(map: &Map) -> bool {
    map.generation > GENERATION_LEAP
        && map.changed == map.generation
        && map.members.is_empty()
        && map
            .listed_epochs()
            .flat_map(|index| map.databases_of(index))
            .all(|placement| placement.holding == Holding::Vacant)
}
