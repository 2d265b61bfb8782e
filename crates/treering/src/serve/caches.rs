//! A node's caches as users meet them: their flags, and the endpoint that empties them.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::Result;
use axum::{Router, extract::Query, http::StatusCode, routing::post};
use bytesize::ByteSize;
use serde::Deserialize;
use tokio::runtime::Handle;
use treering_engine::results::Results;
use treering_files::Cache;
use treering_node::Node;

use super::{
    args::Shares,
    disk_cache::{self, DiskCache},
    kept_files::KeptFiles,
};

const SCRUB_CHECK_EVERY: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct DiskArgs {
    /// A folder, of this node's own, that caches the files that it writes and what queries read. It may
    /// be lost at any time [default: only the former are cached, in $TMPDIR or /var/tmp].
    #[arg(long, env = "TREERING_CACHE_DIR", help_heading = "Limits")]
    cache_dir: Option<PathBuf>,
    /// The disk space that the cache may use. With 0 it uses none.
    #[arg(
        long,
        env = "TREERING_CACHE_DISK_SIZE",
        default_value = "10GiB",
        help_heading = "Limits"
    )]
    cache_disk_size: ByteSize,
}

impl DiskArgs {
    /// Called before the node joins, so that a mistake in the flags ends it first.
    pub fn open(&self, files: &Cache, runtime: &Handle) -> Result<Option<DiskCache>> {
        let dir = self.cache_dir.as_deref();
        let bytes = self.cache_disk_size.0;
        let for_blocks = dir.map_or(0, |_| (bytes / 2).max(disk_cache::MIN_BYTES).min(bytes));
        let blocks = match dir.filter(|_| bytes > 0) {
            Some(dir) => DiskCache::open(dir, for_blocks, runtime.clone())?,
            None => None,
        };
        if bytes > for_blocks {
            match KeptFiles::open(dir, bytes - for_blocks, runtime.clone()) {
                Some(kept) => files.attach_shelf(kept),
                None => tracing::warn!(
                    "no disk caches new files, so GETs will cost more: set --cache-dir"
                ),
            }
        }
        Ok(blocks)
    }
}

#[derive(Clone)]
pub struct Caches {
    pub files: Cache,
    pub results: Arc<Results>,
}

#[derive(Deserialize)]
struct Emptying {
    #[serde(default)]
    keep_disk: bool,
}

impl Caches {
    pub fn new(shares: &Shares) -> Self {
        Self { files: Cache::new(shares.cache), results: Arc::new(Results::new(shares.results)) }
    }

    pub fn attach_disk(&self, disk: Option<DiskCache>, node: &Node) {
        let disk = disk.map(|disk| Arc::new(disk.of_cluster(&node.secret())));
        disk.iter().for_each(|disk| self.files.attach(disk.clone()));
        tokio::spawn(keep_scrubbing(self.files.clone(), disk, node.clone()));
    }

    /// For measuring cold queries. No answer ever depends on it.
    pub fn routes(&self) -> Router {
        let caches = self.clone();
        let empty = |Query(Emptying { keep_disk })| async move {
            if !keep_disk {
                caches.files.clear_disk().await;
            }
            caches.files.clear_memory();
            caches.results.clear();
            StatusCode::NO_CONTENT
        };
        Router::new().route("/admin/empty-caches", post(empty))
    }
}

/// Empties the disk once a deletion's records have left the bucket, since it cannot tell which blocks had them.
async fn keep_scrubbing(files: Cache, disk: Option<Arc<DiskCache>>, node: Node) {
    let mut seen = (0, 0);
    loop {
        let scrub = async {
            let policy = node.policy().await?;
            let map = node.map();
            let deletions = policy.all_terms().flat_map(|terms| &terms.deletions);
            let done = deletions
                .map(|deletion| deletion.version)
                .filter(|&version| map.policy.is_done(version));
            let (count, last) =
                done.fold((0, 0), |(count, last), version| (count + 1, version.max(last)));
            if std::mem::replace(&mut seen, (count, last)) != (count, last) {
                files.clear_shelf();
            }
            match disk.as_ref().filter(|_| count > 0) {
                Some(disk) => disk.scrub_after(&format!("{count} up to version {last}")).await,
                None => Ok(()),
            }
        };
        if let Err(error) = scrub.await {
            tracing::warn!("cannot rid --cache-dir of deleted records: {error:#}");
        }
        tokio::time::sleep(SCRUB_CHECK_EVERY).await;
    }
}
