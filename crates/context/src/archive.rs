//! Reading a map together with its archived epochs.

use futures::future::try_join_all;
use object_store::path::Path;
use treering_bucket::Bucket;
use treering_core::{Error, Result};
use treering_map::{Map, StoredMap, archive, layout};

use crate::backup::Backups;

/// Fetches the volumes that a map's bytes name, but for those whose epochs a `known` map has.
pub async fn decode_map(bucket: &Bucket, bytes: &[u8], known: Option<&Map>) -> Result<Map> {
    let mut stored = StoredMap::decode(bytes)?;
    stored.fill(known.into_iter().flat_map(|map| &map.epochs));
    let missing = stored.missing_volumes().into_iter();
    let reads = missing.map(|id| read_either(bucket, id.paths(), archive::decode));
    let volumes = try_join_all(reads).await;
    if let Err(Error::Corrupt(_)) = volumes {
        // A map that was rolled back may name a volume that has rightly been deleted since.
        let judged = Backups::read(bucket).await?.check(&Map::unframe(bytes)?);
        if bucket.get(&layout::map()).await?.is_some_and(|current| current.bytes == bytes) {
            judged?;
        }
    }
    stored.fill(volumes?.iter().flatten());
    stored.into_map()
}

/// Reads an object that is stored twice. Its absence is an error.
pub async fn read_either<T>(
    bucket: &Bucket,
    [first, second]: [Path; 2],
    decode: fn(&[u8]) -> Result<T>,
) -> Result<T> {
    let read = async |path| match bucket.get(&path).await? {
        Some(object) => decode(&object.bytes).map_err(|error| error.in_object(path)),
        None => Err(Error::Corrupt(format!("object {path} is missing: restore it"))),
    };
    match read(first).await {
        Err(Error::Corrupt(_)) => read(second).await,
        found => found,
    }
}
