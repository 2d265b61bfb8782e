//! `treering fsck`.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use reqwest::Method;
use treering_database::FsckReport;

use super::{Target, print};
use crate::{
    bucket::{Bucket, Traffic, fsck},
    signals,
};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// Read this bucket from here, with no node running, instead of asking a node to.
    #[arg(long)]
    store: Option<Bucket>,
    #[command(flatten)]
    target: Target,
}

pub async fn run(args: Args) -> Result<()> {
    let started = Instant::now();
    let progress = async {
        loop {
            tokio::time::sleep(PROGRESS_INTERVAL).await;
            eprintln!("still reading the bucket, after {} s", started.elapsed().as_secs());
        }
    };
    let report = tokio::select! { report = check(&args) => report?, never = progress => never };
    let [samples, lines, spans] = report.records;
    print(format_args!(
        "generation {}: {} databases, {} log slots, {} files of {} with {samples} samples, {lines} lines and {spans} spans",
        report.generation,
        report.databases,
        report.log_slots,
        report.files,
        ByteSize(report.bytes),
    ))?;
    report.problems.iter().try_for_each(|problem| print(format_args!("problem: {problem}")))?;
    ensure!(report.problems.is_empty(), "the bucket has {} problems", report.problems.len());
    print("no problems")
}

async fn check(Args { store, target }: &Args) -> Result<FsckReport> {
    let Some(bucket) = store else {
        return Ok(target.send(target.request(Method::POST, "/admin/fsck")?).await?.json().await?);
    };
    let store = bucket.connect(Traffic::Command)?;
    bucket.probe(&store).await?;
    Ok(fsck::run(store, &signals::engines(Default::default(), Default::default()), u64::MAX)
        .await?)
}
