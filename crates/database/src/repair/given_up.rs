//! Notes of what `accept-loss` gives up. Each is stored before its commit, because the command can
//! fail after that, and its retry would have nothing to tell.

use futures::future::try_join_all;
use object_store::path::Path;
use treering_bucket::Bucket;
use treering_core::Result;
use treering_map::layout;
use xxhash_rust::xxh3::xxh3_64;

fn name_for(text: &str) -> String {
    format!("{:016x}", xxh3_64(text.as_bytes()))
}

fn folder(object: &Path) -> Path {
    layout::given_up().join(name_for(object.as_ref()))
}

pub(super) async fn note_loss(bucket: &Bucket, object: &Path, loss: &str) -> Result<()> {
    bucket.put_if_absent(&folder(object).join(name_for(loss)), loss.to_owned().into()).await
}

/// What every command for this object has set out to give up.
pub async fn noted_losses(bucket: &Bucket, object: &Path) -> Result<Vec<String>> {
    let notes = bucket.list(&folder(object)).await?;
    let texts =
        try_join_all(notes.iter().map(|note| bucket.download(&note.location, None))).await?;
    Ok(texts.iter().map(|text| String::from_utf8_lossy(text).into()).collect())
}
