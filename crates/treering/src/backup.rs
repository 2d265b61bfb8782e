//! `treering backup`, which also restores.

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use treering_database::{Copied, OtherObjects, copy_cluster};
use treering_ingest::SPELLINGS_FOLDER;
use treering_map::Secret;
use treering_rules::missing_groups;

use crate::bucket::{Bucket, Traffic, fsck::CHECKS};

#[derive(clap::Args)]
pub struct Args {
    /// The prefix of a cluster, which may be running, or of a backup. It is only read.
    from: Bucket,
    /// An empty prefix, or an earlier backup of that cluster, which is brought up to date.
    to: Bucket,
}

pub async fn run(Args { from, to }: Args) -> Result<()> {
    let folder = |bucket: &Bucket| format!("{}/", bucket.to_string().trim_end_matches('/'));
    ensure!(!folder(&to).starts_with(&folder(&from)), "the target must be outside {from}");
    let stores = [from.connect(Traffic::Data)?, to.connect(Traffic::Data)?];
    for bucket in [&from, &to] {
        bucket.probe(&bucket.connect(Traffic::Command)?).await?;
    }
    let lost = missing_groups(stores[0].clone()).await?;
    let others = OtherObjects {
        folders: &["rules", SPELLINGS_FOLDER],
        linked: "rules",
        is_same: treering_rules::have_same_groups,
        checks: &CHECKS,
        lost,
    };
    let Copied { files, new_files, new_bytes, open_databases } =
        copy_cluster(stores, others, Secret(rand::random())).await?;
    println!("{to} has {files} files: copied {new_files}, of {}", ByteSize(new_bytes));
    if open_databases > 0 {
        println!("{open_databases} databases were open: their unflushed records are left out");
    }
    Ok(())
}
