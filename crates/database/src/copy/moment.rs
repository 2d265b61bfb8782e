//! Reads small objects that belong together, as they all were at one moment.
//!
//! A rule that moves between two of them would otherwise be in both, or in neither.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use object_store::path::Path;
use treering_bucket::Bucket;
use treering_core::{Error, Result};

use super::{OtherObjects, each};

const MOST_LISTINGS: usize = 200;

/// Some `folders` and `paths`. The linked folder is read until a listing shows no change since.
pub async fn read(
    bucket: &Bucket,
    folders: &[Path],
    others: &OtherObjects<'_>,
    mut paths: BTreeSet<Path>,
) -> Result<BTreeMap<Path, Option<Bytes>>> {
    let get = async |path: Path| {
        bucket.get(&path).await.map(|found| (path, found.map(|object| object.bytes)))
    };
    let mut all = BTreeMap::<_, Option<Bytes>>::new();
    'folders: for folder in folders {
        let mut last = BTreeSet::new();
        for _ in 0..MOST_LISTINGS {
            let listed = bucket.list(folder).await?.into_iter();
            let listed = BTreeSet::from_iter(listed.map(|object| (object.location, object.e_tag)));
            let changed = Vec::from_iter(listed.difference(&last).map(|entry| entry.0.clone()));
            let mut is_same = true;
            for (path, new) in each(changed, get).await? {
                let both = all.insert(path, new.clone()).flatten().zip(new);
                is_same &= both.is_some_and(|(old, new)| (others.is_same)(&old, &new));
            }
            if is_same || folder.as_ref() != others.linked {
                continue 'folders;
            }
            last = listed;
        }
        let cause =
            format!("{folder}/ changes too often to be copied: try again when it is quieter");
        return Err(Error::Unavailable(cause));
    }
    paths.retain(|path| !all.contains_key(path));
    all.extend(each(paths, get).await?);
    Ok(all)
}
