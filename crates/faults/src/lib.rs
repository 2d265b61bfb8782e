//! Checks Treering's promises from outside: it loads real nodes through the public protocols while they fail, records
//! every request and reply, and judges that history. It was written from the documents, and shares no code with the
//! product. `docs/internals/testing.md` is its manual.

mod alerts;
mod check;
mod client;
mod cluster;
mod cold;
mod crowd;
mod damage;
mod frozen_clock;
mod history;
mod loki;
mod nemesis;
mod network;
mod otlp;
mod probe;
mod query;
mod remote_write;
mod scenario;
mod send;
mod series;
mod tail;
mod trials;
mod workload;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;

pub use check::Report;
use client::Client;
pub use cluster::PORTS;
use cluster::{Cluster, Layout, MAX_NODES};
use damage::{Manner, Target};
use history::{Event, Recorder, Settings};
use nemesis::{Fault, Moment, Nemesis};
use scenario::Scenario;
use workload::{Load, Pattern, Workload};

const HISTORY_FILE: &str = "history.jsonl";
/// Enough for the recorded series and their padding.
const LEAST_SERIES_LIMIT: u32 = 30_000;
const DEFAULT_MAX_FUTURE_MS: i64 = 600_000;
const DEFAULT_RANGES_PER_WRITER: u32 = 4;
/// A probe's rounds span over five minutes.
const LEAST_RETENTION: Duration = Duration::from_secs(600);

/// Start a store and nodes, inject faults under load, and check the history
#[derive(Debug, clap::Parser)]
pub struct Run {
    /// The treering binary
    #[arg(long, default_value = "target/release/treering")]
    binary: PathBuf,
    /// The binary that the upgrade scenarios start from
    #[arg(long, required_if_eq_any([("scenario", "upgrade"), ("scenario", "rolling-upgrade")]))]
    old_binary: Option<PathBuf>,
    /// The Alertmanager program. With it, alerts are checked too
    #[arg(long, required_if_eq("scenario", "alerts"))]
    alertmanager: Option<PathBuf>,
    /// The MinIO program, to be the store of the damage or loss scenario
    #[arg(long)]
    minio: Option<PathBuf>,
    /// A new directory for the history, the bucket and the nodes' logs
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, value_enum, default_value = "mixed")]
    scenario: Scenario,
    /// Chooses the faults and the records. Their timing still varies
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How long to go on starting faults. The recovery and leases scenarios take about 6 minutes regardless
    #[arg(long, default_value = "3m", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[arg(long, default_value_t = 4)]
    nodes: usize,
    /// Make even nodes writers and coordinators, and odd ones gateways, queriers and compactors
    #[arg(long)]
    split_roles: bool,
    /// Copy the bucket after each fault, and in the end start new nodes on each copy and list every record
    #[arg(long)]
    cold_audits: bool,
    /// Give the nodes TLS and a credentials file
    #[arg(long)]
    secure: bool,
    /// The nodes' --flush-interval, except in the recovery and leases scenarios. A longer one leaves more to replay
    #[arg(long, default_value = "3s")]
    flush_interval: humantime::Duration,
    /// At least 10 minutes. The churn and deletion scenarios need the default
    #[arg(long, default_value = "12h", value_parser = retention)]
    retention: Duration,
    /// The first loopback port to try. A run takes 33
    #[arg(long, default_value_t = 27000)]
    port: u16,
    /// Limit the mixed scenario to these faults
    #[arg(long, value_enum, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Limit the mixed scenario to these moments
    #[arg(long, value_enum, value_delimiter = ',')]
    moments: Vec<Moment>,
    /// In the recovery scenario, time only so many rolling restarts
    #[arg(long)]
    restarts: Option<usize>,
    /// Limit the damage and loss scenarios to these objects
    #[arg(long, value_enum, value_delimiter = ',')]
    targets: Vec<Target>,
    /// Limit them to these kinds of damage
    #[arg(long, value_enum, value_delimiter = ',')]
    manners: Vec<Manner>,
    #[command(flatten)]
    load: Load,
}

/// Load and check a running cluster, while something else injects the faults
#[derive(Debug, clap::Parser)]
pub struct Observe {
    /// The nodes. This machine's clock must be within 2 s of the store's
    #[arg(long, required = true, value_delimiter = ',')]
    urls: Vec<String>,
    /// A new directory for the history
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How long to send for. The faults must be over by then
    #[arg(long, default_value = "3m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The cluster's retention, of at least 10 minutes
    #[arg(long, default_value = "30d", value_parser = retention)]
    retention: Duration,
    /// The cluster's max-future
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    max_future: Duration,
    /// Open an epoch of 1 to 7 ranges this often
    #[arg(long, value_parser = humantime::parse_duration)]
    scale_every: Option<Duration>,
    #[command(flatten)]
    load: Load,
}

fn retention(text: &str) -> Result<Duration> {
    let length = humantime::parse_duration(text)?;
    ensure!(length >= LEAST_RETENTION, "the check needs a retention of 10 minutes or more");
    Ok(length)
}

fn new_history(dir: &Path) -> Result<Arc<Recorder>> {
    std::fs::create_dir_all(dir)?;
    Ok(Arc::new(Recorder::create(&dir.join(HISTORY_FILE))?))
}

/// Judges the history that a run left in `dir`.
pub fn check(dir: &Path) -> Result<Report> {
    check::check(&history::load(&dir.join(HISTORY_FILE))?)
}

impl Run {
    pub async fn run(&self) -> Result<Report> {
        ensure!((2..=MAX_NODES).contains(&self.nodes), "--nodes must be from 2 to {MAX_NODES}");
        let has_probes = !self.load.probes.is_empty();
        ensure!(!(has_probes && self.scenario == Scenario::Loss), "probes allow for no loss");
        let is_for_damage = matches!(self.scenario, Scenario::Damage | Scenario::Loss);
        ensure!(is_for_damage || self.minio.is_none(), "--minio is for damage and loss");
        ensure!(!(is_for_damage && self.cold_audits), "a cold audit needs a sound bucket");
        let history = new_history(&self.dir)?;
        let is_hurried = !self.scenario.is_timed();
        // A short max-future brings cutovers sooner. Two minutes accept senders that are 90 s ahead.
        let max_future_ms = match is_hurried {
            false => DEFAULT_MAX_FUTURE_MS,
            true if self.seed.is_multiple_of(4) => 120_000,
            true => 10_000,
        };
        let settings = Settings {
            retention_ms: self.retention.as_millis() as i64,
            max_future_ms,
            memory_bytes: Some(1 << 30),
        };
        let find = |path: &PathBuf| {
            path.canonicalize().with_context(|| format!("finding {}", path.display()))
        };
        let layout = Layout {
            binary: find(&self.binary)?,
            old_binary: self.old_binary.as_ref().map(find).transpose()?,
            alertmanager: self.alertmanager.clone(),
            minio: self.minio.clone(),
            frozen_clock: (self.scenario == Scenario::Frozen)
                .then(|| frozen_clock::build(&self.dir.canonicalize()?))
                .transpose()?,
            flush_interval: self.flush_interval,
            is_for_damage,
            keeps_copies: self.cold_audits || self.scenario == Scenario::Heirs,
            // A large crowd just fits, so that one series counted too many is refused. An explosion meets the default.
            series_limit: (self.load.explosion == 0)
                .then(|| self.load.crowd.max(LEAST_SERIES_LIMIT)),
            dir: self.dir.canonicalize()?,
            first_port: self.port,
            nodes: self.nodes,
            settings: settings.clone(),
            is_hurried,
            splits_roles: self.split_roles,
            is_secure: self.secure,
        };
        let cluster = Cluster::start(layout, history).await?;
        cluster.client.is_old.store(
            matches!(self.scenario, Scenario::Upgrade | Scenario::RollingUpgrade),
            Ordering::Relaxed,
        );
        let outcome = self.exercise(&cluster, settings).await;
        cluster.stop();
        outcome?;
        check(&self.dir)
    }

    /// The first epochs pass the floor, and are deleted, during the run. The others take the late records.
    fn past_epochs(&self, now_seconds: u64) -> Vec<(u64, u32)> {
        let now = now_seconds / 15 * 15;
        let ranges = self.nodes as u32;
        let floor = now - self.retention.as_secs();
        let expiring = [(floor - 3600, 1), (floor + 30, 2), (floor + 75, 1), (floor + 150, 2)];
        let kept = [(9, 1), (7, 3), (5, 2), (3, 1), (2, 2), (1, ranges)]
            .map(|(twelfths, n)| (now - twelfths * self.retention.as_secs() / 12 / 15 * 15, n));
        let kept = Vec::from_iter(kept.into_iter().filter(|epoch| epoch.0 > floor + 150));
        match self.scenario {
            Scenario::Recovery | Scenario::Leases => {
                vec![(now - 3600, DEFAULT_RANGES_PER_WRITER * ranges)]
            }
            Scenario::Elastic => {
                [&expiring[..], &kept, &[(now - 600, DEFAULT_RANGES_PER_WRITER * ranges)]].concat()
            }
            Scenario::Churn => [&expiring[..], &[(now - 600, ranges)]].concat(),
            _ => [&expiring[..], &kept].concat(),
        }
    }

    async fn exercise(&self, cluster: &Arc<Cluster>, settings: Settings) -> Result<()> {
        let client = &cluster.client;
        let mut random = StdRng::seed_from_u64(self.seed);
        cluster.lay_out(&self.past_epochs(client.history.now_ms() as u64 / 1000)).await?;
        for node in cluster.nodes() {
            let skews = [-90, 90, 0];
            let skew_seconds = match self.scenario {
                Scenario::Recovery | Scenario::Leases => 0,
                Scenario::LateRecords => skews[node % 3],
                _ => skews[random.random_range(0..3)],
            };
            cluster.start_node(node, skew_seconds, false)?;
        }
        let nodes = ready_nodes(client, true).await;
        let pattern = match self.scenario {
            Scenario::Recovery | Scenario::Leases => Pattern::Steady,
            Scenario::Churn => Pattern::Churning,
            _ => Pattern::Varied,
        };
        let workload =
            Workload::start(client.clone(), settings, self.load.clone(), pattern, random.random());
        if nodes.len() == self.nodes {
            scenario::play(
                self,
                Nemesis { cluster: cluster.clone(), workload: workload.clone(), random },
            )
            .await?;
        }
        for node in cluster.nodes() {
            cluster.finish_stopping(node).await;
            cluster.start_node(node, 0, true)?;
        }
        workload.drain().await;
        workload.audit(&ready_nodes(client, true).await).await;

        // Whatever was read must be in the bucket, and not merely in some node's memory.
        cluster.nodes().for_each(|node| cluster.kill(node));
        cluster.nodes().try_for_each(|node| cluster.start_node(node, 0, false))?;
        workload.audit(&ready_nodes(client, true).await).await;
        cluster.nodes().for_each(|node| cluster.kill(node));
        cluster.fsck().await?;
        cold::audit_copies(cluster, &workload).await
    }
}

async fn ready_nodes(client: &Client, needs_all: bool) -> Vec<usize> {
    let waits = (0..client.urls.len())
        .map(|node| async move { (node, client.wait_until_ready(node).await) });
    let (ready, others): (Vec<_>, Vec<_>) =
        futures::future::join_all(waits).await.into_iter().partition(|wait| wait.1);
    if needs_all || ready.is_empty() {
        others.iter().for_each(|(node, _)| {
            client.history.note(Some(*node), Event::Stuck("never became ready".into()))
        });
    }
    ready.into_iter().map(|(node, _)| node).collect()
}

impl Observe {
    pub async fn run(&self) -> Result<Report> {
        let urls = self.urls.iter().map(|url| url.trim_end_matches('/').into()).collect();
        let client = Arc::new(Client::new(new_history(&self.dir)?, urls, None)?);
        let retention_ms = self.retention.as_millis() as i64;
        let max_future_ms = self.max_future.as_millis() as i64;
        let settings = Settings { retention_ms, max_future_ms, memory_bytes: None };
        let mut random = StdRng::seed_from_u64(self.seed);
        let workload = Workload::start(
            client.clone(),
            settings,
            self.load.clone(),
            Pattern::Varied,
            random.random(),
        );
        let scaling = async {
            loop {
                tokio::time::sleep(self.scale_every.unwrap_or(Duration::MAX)).await;
                client.scale(client.pick_node(&mut random), random.random_range(1..=7)).await;
            }
        };
        let _: Result<(), _> = tokio::time::timeout(self.duration, scaling).await;
        workload.drain().await;
        // Some nodes may have been destroyed for good.
        workload.audit(&ready_nodes(&client, false).await).await;
        check(&self.dir)
    }
}
