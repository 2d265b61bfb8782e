//! Reads and writes small objects that belong together, as they all were at one moment.
//!
//! A rule that moves between two of them would otherwise be in both, or in neither.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use object_store::path::Path;
use treering_bucket::Bucket;
use treering_core::{Error, Result};
use treering_map::layout;

use super::{OtherObjects, Target, each};

pub type Objects = Vec<(Path, Bytes)>;

const MAGIC: &layout::Magic = b"TRPEND\x01\x00";
const MOST_LISTINGS: usize = 200;

/// Holds what a run is about to write, until it has written it all.
fn pending_path() -> Path {
    layout::scratch().join("backup-pending")
}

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

/// Writes one stage after another. If it stops, [`unfinished`] has all of the `linked` folder.
pub async fn write(target: &Target, stages: &[Objects], linked: &Path) -> Result<()> {
    let all = stages.iter().flatten().filter(|object| object.0.prefix_matches(linked));
    let all = Vec::from_iter(all.map(|object| (object.0.as_ref(), &object.1)));
    let replaces = target.has_a_copy && !all.is_empty();
    if replaces {
        target.replace(&pending_path(), layout::encode(MAGIC, &all)).await?;
    }
    for objects in stages {
        each(objects, async |(path, bytes)| target.replace(path, bytes.clone()).await).await?;
    }
    if replaces && let [path] = &target.bucket.delete(vec![pending_path()]).await[..] {
        return Err(Error::Unavailable(format!("{path} cannot be deleted")));
    }
    Ok(())
}

/// The objects that stand in place of those in a copy whose last run stopped as it wrote them.
pub async fn unfinished(bucket: &Bucket) -> Result<Objects> {
    let Some(found) = bucket.get(&pending_path()).await? else { return Ok(Vec::new()) };
    let all: Vec<(String, Bytes)> = layout::decode(MAGIC, &found.bytes, &pending_path())?;
    let parse = |(path, bytes)| match Path::parse(path) {
        Ok(path) => Ok((path, bytes)),
        Err(error) => Err(Error::Corrupt(error.to_string()).in_object(pending_path())),
    };
    all.into_iter().map(parse).collect()
}
