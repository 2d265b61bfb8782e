//! `treering backup`, which also restores.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use axum::{Router, routing::get};
use bytesize::ByteSize;
use metrics::{counter, gauge};
use metrics_exporter_prometheus::PrometheusBuilder;
use object_store::ObjectStore;
use tokio::time::{MissedTickBehavior, interval};
use treering_core::Error;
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

    /// A file of NAME=VALUE lines, such as AWS_ACCESS_KEY_ID, that replace the environment's for the source.
    #[arg(long, value_name = "FILE")]
    from_env: Option<PathBuf>,
    /// The source's S3 region.
    #[arg(long, value_name = "REGION")]
    from_region: Option<String>,
    /// The source's S3 endpoint.
    #[arg(long, value_name = "URL")]
    from_endpoint: Option<String>,
    /// As `--from-env`, for the target.
    #[arg(long, value_name = "FILE")]
    to_env: Option<PathBuf>,
    /// The target's S3 region.
    #[arg(long, value_name = "REGION")]
    to_region: Option<String>,
    /// The target's S3 endpoint.
    #[arg(long, value_name = "URL")]
    to_endpoint: Option<String>,

    /// Keep bringing the target up to date, through outages of either end, until stopped.
    #[arg(long)]
    follow: bool,
    /// The time between the starts of two rounds.
    #[arg(long, requires = "follow", value_parser = humantime::parse_duration, default_value = "1m")]
    every: Duration,
    /// Serve /metrics here, to alert on a copy that falls behind.
    #[arg(long, requires = "follow", value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
}

pub async fn run(args: Args) -> Result<()> {
    let stop = crate::stop_requested()?;
    let [from, to] = args.ends()?;
    let folder = |bucket: &Bucket| format!("{}/", bucket.to_string().trim_end_matches('/'));
    let is_inside = from.namespace() == to.namespace() && folder(&to).starts_with(&folder(&from));
    ensure!(!is_inside, "the target must be outside {from}");
    if args.follow {
        probe(&from, &to).await?;
    }
    // An interrupted round leaves a backup that can be restored.
    tokio::select! {
        outcome = async { if args.follow { follow(&args).await } else { round(&args).await } } => outcome,
        () = stop => args.follow.then_some(()).context("stopped before all was copied"),
    }
}

impl Args {
    /// Reads the files again each time, since their credentials may be rotated.
    fn ends(&self) -> Result<[Bucket; 2]> {
        Ok([
            end(&self.from, self.from_env.as_deref(), &self.from_region, &self.from_endpoint)?,
            end(&self.to, self.to_env.as_deref(), &self.to_region, &self.to_endpoint)?,
        ])
    }
}

fn end(
    bucket: &Bucket,
    file: Option<&Path>,
    region: &Option<String>,
    endpoint: &Option<String>,
) -> Result<Bucket> {
    let flags = [("AWS_REGION", region), ("AWS_ENDPOINT_URL_S3", endpoint)];
    let flags = flags.into_iter().filter_map(|(name, value)| Some((name.into(), value.clone()?)));
    let flags = Vec::from_iter(flags);
    ensure!(
        flags.is_empty() || bucket.is_s3(),
        "{bucket} takes no region or endpoint: use a file of variables"
    );
    let variables = match file {
        Some(path) => {
            read_variables(path).with_context(|| format!("cannot use {}", path.display()))?
        }
        None if flags.is_empty() => return Ok(bucket.clone()),
        None => Vec::from_iter(std::env::vars_os().filter_map(|(name, value)| {
            Some((name.into_string().ok()?, value.into_string().ok()?))
        })),
    };
    Ok(bucket.clone().with_variables(variables.into_iter().chain(flags)))
}

/// As `docker run --env-file` and `kubectl create secret --from-env-file` read it.
fn read_variables(path: &Path) -> Result<Vec<(String, String)>> {
    let text = std::fs::read_to_string(path)?;
    let lines = (1..).zip(text.lines().map(str::trim));
    let settings = lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#'));
    let parse = |(number, line): (usize, &str)| {
        let is_name = |name: &str| name.chars().all(|c| c.is_ascii_alphanumeric() || c == '_');
        // The line itself may be a secret.
        let (name, value) = (line.split_once('=').filter(|(name, _)| is_name(name)))
            .with_context(|| format!("line {number} is not NAME=VALUE"))?;
        Ok((name.to_owned(), value.to_owned()))
    };
    settings.map(parse).collect()
}

async fn follow(args: &Args) -> Result<()> {
    ensure!(!args.every.is_zero(), "--every must be above zero");
    if let Some(address) = args.listen {
        let recorder = PrometheusBuilder::new().install_recorder()?;
        let listener = tokio::net::TcpListener::bind(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        let routes = Router::new().route("/metrics", get(async move || recorder.render()));
        tokio::spawn(axum::serve(listener, routes).into_future());
    }
    let as_of = gauge!("treering_backup_as_of_timestamp_seconds");
    let rounds = counter!("treering_backup_rounds_total");
    let failures = counter!("treering_backup_failures_total");
    let mut ticks = interval(args.every);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        let began = jiff::Timestamp::now();
        match round(args).await {
            Ok(()) => {
                as_of.set(began.as_second() as f64);
                rounds.increment(1);
            }
            // As when nodes have been started on the copy, or the source has come back empty.
            Err(error)
                if matches!(error.downcast_ref(), Some(Error::Invalid(_) | Error::Newer(_))) =>
            {
                return Err(error);
            }
            Err(error) => {
                failures.increment(1);
                tracing::error!("the copy stays as it was, until the next round: {error:#}");
            }
        }
    }
}

/// Names the end and the fix at once, where a copy would retry each of its requests for a while.
async fn probe(from: &Bucket, to: &Bucket) -> Result<()> {
    for (end, bucket) in [("source", from), ("target", to)] {
        bucket.probe(&bucket.connect(Traffic::Command)?).await.context(format!("the {end}"))?;
    }
    Ok(())
}

async fn round(args: &Args) -> Result<()> {
    let [from, to] = args.ends()?;
    probe(&from, &to).await?;
    let stores: [Arc<dyn ObjectStore>; 2] =
        [from.connect(Traffic::Data)?, to.connect(Traffic::Data)?];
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
    counter!("treering_backup_copied_bytes_total").increment(new_bytes);
    println!("{to} has {files} files: copied {new_files}, of {}", ByteSize(new_bytes));
    if open_databases > 0 && !args.follow {
        println!("{open_databases} databases were open: their unflushed records are left out");
    }
    Ok(())
}
