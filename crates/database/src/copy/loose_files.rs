//! Files that a round has put in the folder of a database which has no manifest in the copy.
//!
//! Elsewhere such files show that a manifest or an epoch was lost. These are marked, since one may still
//! arrive after nodes have started.

use object_store::path::Path;
use treering_bucket::Bucket;
use treering_core::{DatabaseId, Result};
use treering_map::layout;

pub fn mark_path(id: DatabaseId) -> Path {
    layout::database(id).join("copied")
}

pub async fn mark(bucket: &Bucket, id: DatabaseId) -> Result<()> {
    bucket.put_if_absent(&mark_path(id), "files may lie here without a manifest".into()).await
}

/// Whether the folder has the mark, and otherwise only files. An owner would have left more.
pub(crate) async fn are_all_of(bucket: &Bucket, id: DatabaseId) -> Result<bool> {
    Ok(bucket.get(&mark_path(id)).await?.is_some() && only_files(bucket, id).await?.is_some())
}

/// Returns a folder's files if it has nothing else, and marks them, which 0.6.0 did not.
pub async fn claim(bucket: &Bucket, id: DatabaseId) -> Result<Option<Vec<Path>>> {
    let files = only_files(bucket, id).await?;
    if files.as_ref().is_some_and(|files| !files.is_empty()) {
        mark(bucket, id).await?;
    }
    Ok(files)
}

async fn only_files(bucket: &Bucket, id: DatabaseId) -> Result<Option<Vec<Path>>> {
    let paths = bucket.list(&layout::database(id)).await?.into_iter().map(|object| object.location);
    let paths = Vec::from_iter(paths.filter(|path| *path != mark_path(id)));
    Ok(paths.iter().all(|path| path.prefix_matches(&layout::segments(id))).then_some(paths))
}
