//! Replacing a copy's objects in one step, which either comes before its first node or never happens.
//!
//! A round stores all that it will write as one object, and then swaps that object's number into the map.
//! From then on anyone may carry it out, and whoever wants to change the map must. So a writer that is
//! slow, and has read an object's version while the map had that number, finds that version replaced.

use bytes::Bytes;
use object_store::{UpdateVersion, path::Path};
use serde::{Deserialize, Serialize};
use treering_bucket::{Bucket, Object, Swap};
use treering_context::archive::decode_map;
use treering_core::{Error, Result};
use treering_map::{Map, layout};
use xxhash_rust::xxh3::xxh3_64;

use super::{Objects, each, is_unused_copy};

const MAGIC: &layout::Magic = b"TRPEND\x02\x00";
/// 0.6.0 stored only the objects of `rules/`, and its map did not name them.
const RULES_MAGIC: &layout::Magic = b"TRPEND\x01\x00";
const PENDING: &str = "backup-pending";
/// The nonce of an unused copy's map that names no round. One that does differs in its last two bytes.
pub const UNUSED_NONCE: u64 = u64::from_le_bytes(*b"a backup");
pub const NUMBER_SHIFT: u32 = 48;

#[derive(Serialize, Deserialize)]
pub struct Round {
    /// Each stage is whole before the next begins, so that `fsck` and `restore` can read the copy meanwhile.
    stages: Vec<Vec<(String, Bytes)>>,
    /// Stored after the stages.
    map: Bytes,
    /// Deleted last.
    unneeded: Vec<String>,
}

impl Round {
    pub fn new(stages: Vec<Objects>, map: &Map, unneeded: Vec<Path>) -> Self {
        let named =
            |stage: Objects| stage.into_iter().map(|(path, bytes)| (path.into(), bytes)).collect();
        Self {
            stages: stages.into_iter().map(named).collect(),
            map: map.encode(),
            unneeded: unneeded.into_iter().map(String::from).collect(),
        }
    }

    /// Stores a map that names this round and holds `between` its stages, unless the `earlier` one has been
    /// replaced. Returns whether it has.
    pub async fn commit(
        &self,
        bucket: &Bucket,
        between: &Map,
        (over, earlier): (&UpdateVersion, &Map),
    ) -> Result<bool> {
        let bytes = layout::encode(MAGIC, self);
        let mut nonce = UNUSED_NONCE ^ xxh3_64(&bytes) << NUMBER_SHIFT;
        // A round that was never committed may have left its object.
        while [UNUSED_NONCE, earlier.nonce].contains(&nonce)
            || matches!(
                bucket.swap(&path_of(nonce), None, bytes.clone().into()).await?,
                Swap::Lost(_)
            )
        {
            nonce = nonce.wrapping_add(1 << NUMBER_SHIFT);
        }
        let between = Map { nonce, ..between.clone() }.encode();
        let swap = bucket.swap(&layout::map(), Some(over), between.into()).await?;
        Ok(matches!(swap, Swap::Done(_)))
    }

    /// The round that `map` names, unless that has ended.
    async fn pending(bucket: &Bucket, map: &Map) -> Result<Option<Self>> {
        let path = path_of(map.nonce);
        let found = bucket.get(&path).await?;
        found.map(|found| layout::decode(MAGIC, &found.bytes, &path)).transpose()
    }

    /// Returns the objects that it could not delete, or `None` once the map has another `nonce`.
    ///
    /// A target that has no map yet needs no commit, since no node starts on it.
    pub async fn carry_out(self, bucket: &Bucket, nonce: Option<u64>) -> Result<Option<Vec<Path>>> {
        let last_map = Map { nonce: nonce.unwrap_or(UNUSED_NONCE), ..Map::decode(&self.map)? };
        let last_stage = vec![(layout::map().into(), last_map.encode())];
        for stage in self.stages.into_iter().chain([last_stage]) {
            let mut due = parse_objects(stage)?;
            while !due.is_empty() {
                let outdated = outdated(bucket, due).await?;
                if read_map(bucket).await?.map(|(_, map)| map.nonce) != nonce {
                    return Ok(None);
                }
                let replace = |(path, bytes, over): Outdated| async move {
                    let swap = bucket.swap(&path, over.as_ref(), bytes.clone().into()).await?;
                    Ok(matches!(swap, Swap::Lost(_)).then_some((path, bytes)))
                };
                due = each(outdated, replace).await?.into_iter().flatten().collect();
            }
        }
        let unneeded = self.unneeded.iter().map(|path| parse_path(path)).collect::<Result<_>>()?;
        let mut left = bucket.delete(unneeded).await;
        left.extend(bucket.delete(Vec::from_iter(nonce.map(path_of))).await);
        Ok(Some(left))
    }
}

/// An object's path, the bytes that it is to have, and the version that it has now.
type Outdated = (Path, Bytes, Option<UpdateVersion>);

async fn outdated(bucket: &Bucket, objects: Objects) -> Result<Vec<Outdated>> {
    let compare = |(path, bytes): (Path, Bytes)| async move {
        Ok(match bucket.get(&path).await? {
            Some(found) if found.bytes == bytes => None,
            found => Some((path, bytes, found.map(|found| found.version))),
        })
    };
    Ok(each(objects, compare).await?.into_iter().flatten().collect())
}

/// Those of the `objects` that the bucket lacks, or has with other bytes.
pub async fn changed(bucket: &Bucket, objects: Objects) -> Result<Objects> {
    Ok(outdated(bucket, objects).await?.into_iter().map(|(path, bytes, _)| (path, bytes)).collect())
}

pub async fn read_map(bucket: &Bucket) -> Result<Option<(Object, Map)>> {
    let Some(object) = bucket.get(&layout::map()).await? else { return Ok(None) };
    let map = decode_map(bucket, &object.bytes, None).await?;
    Ok(Some((object, map)))
}

/// Ends the round that an unused copy is in, if any. Returns the objects that it could not delete.
pub async fn finish(bucket: &Bucket) -> Result<Vec<Path>> {
    while let Some((object, map)) = read_map(bucket).await?.filter(|(_, map)| is_unused_copy(map)) {
        if let Some(round) = Round::pending(bucket, &map).await? {
            return Ok(round.carry_out(bucket, Some(map.nonce)).await?.unwrap_or_default());
        }
        let rules = rules_left_by_0_6_0(bucket, &map).await?;
        if rules.is_empty() {
            break;
        }
        let round = Round::new(vec![rules], &map, vec![layout::scratch().join(PENDING)]);
        round.commit(bucket, &map, (&object.version, &map)).await?;
    }
    Ok(Vec::new())
}

/// The objects that an unused copy is to have once its round has ended.
pub async fn unfinished(bucket: &Bucket, map: &Map) -> Result<Objects> {
    match Round::pending(bucket, map).await? {
        Some(round) => parse_objects(round.stages.concat()),
        None => rules_left_by_0_6_0(bucket, map).await,
    }
}

async fn rules_left_by_0_6_0(bucket: &Bucket, map: &Map) -> Result<Objects> {
    let path = layout::scratch().join(PENDING);
    match bucket.get(&path).await?.filter(|_| map.nonce == UNUSED_NONCE) {
        Some(found) => parse_objects(layout::decode(RULES_MAGIC, &found.bytes, &path)?),
        None => Ok(Vec::new()),
    }
}

/// Whether it is the object of any round, committed or not.
pub fn is_pending(path: &Path) -> bool {
    let number =
        path.filename().and_then(|name| u64::from_str_radix(name.rsplit('-').next()?, 16).ok());
    number.map_or(layout::scratch().join(PENDING), |number| path_of(number << NUMBER_SHIFT))
        == *path
}

fn path_of(nonce: u64) -> Path {
    layout::scratch().join(format!("{PENDING}-{:04x}", nonce >> NUMBER_SHIFT))
}

fn parse_objects(named: Vec<(String, Bytes)>) -> Result<Objects> {
    named.into_iter().map(|(path, bytes)| Ok((parse_path(&path)?, bytes))).collect()
}

fn parse_path(text: &str) -> Result<Path> {
    Path::parse(text).map_err(|error| Error::Corrupt(error.to_string()).in_object(PENDING))
}
