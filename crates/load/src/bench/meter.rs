//! Reads what the system under test uses: CPU, memory, stored bytes and object requests.

use std::collections::HashMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use super::Args;

/// Tempo and Mimir keep a compacted block for hours, with one of these files in it. It is no part of a month's storage.
const DEAD_BLOCK_MARKS: [&str; 2] = ["meta.compacted.json", "deletion-mark.json"];
/// A paused node must not stall the timeline.
const SCRAPE_TIMEOUT: Duration = Duration::from_millis(800);

#[derive(Clone, Copy, Default)]
pub struct Usage {
    /// Since the first reading.
    pub cpu_s: f64,
    pub memory_bytes: f64,
    pub peak_memory_bytes: f64,
    /// The most processes that were seen at once. With none, nothing was measured.
    pub processes: usize,
}

pub struct ProcessMeter {
    pids: Vec<Pid>,
    urls: Vec<String>,
    client: reqwest::Client,
    system: System,
    last_cpu_s: Option<HashMap<String, f64>>,
    usage: Usage,
}

impl ProcessMeter {
    /// Reads the processes if there are any, and otherwise the addresses' `/metrics`.
    pub fn new(pids: &[u32], urls: impl Iterator<Item = String>, client: reqwest::Client) -> Self {
        let urls = if pids.is_empty() { urls.unique().collect() } else { Vec::new() };
        let pids = pids.iter().unique().map(|&pid| Pid::from_u32(pid)).collect();
        Self {
            pids,
            urls,
            client,
            system: System::new(),
            last_cpu_s: None,
            usage: Usage::default(),
        }
    }

    pub async fn read(&mut self) -> Usage {
        let wanted = ProcessRefreshKind::nothing().without_tasks().with_cpu().with_memory();
        self.system.refresh_processes_specifics(ProcessesToUpdate::Some(&self.pids), true, wanted);
        let local = self.pids.iter().filter_map(|pid| {
            let process = self.system.process(*pid)?;
            Some((
                pid.to_string(),
                process.accumulated_cpu_time() as f64 / 1000.0,
                process.memory() as f64,
            ))
        });
        let remote =
            futures::future::join_all(self.urls.iter().map(|url| scrape(&self.client, url))).await;
        let readings = local.chain(remote.into_iter().flatten()).collect_vec();

        let first_reading = self.last_cpu_s.is_none();
        let last_cpu_s = self.last_cpu_s.get_or_insert_default();
        self.usage.memory_bytes = readings.iter().map(|(_, _, bytes)| bytes).sum();
        self.usage.peak_memory_bytes = self.usage.peak_memory_bytes.max(self.usage.memory_bytes);
        self.usage.processes = self.usage.processes.max(readings.len());
        for (process, cpu_s, _) in readings {
            // A process that joined or restarted has used all of its time during the run.
            let earlier_s = last_cpu_s
                .insert(process, cpu_s)
                .filter(|earlier_s| *earlier_s <= cpu_s)
                .unwrap_or(0.0);
            self.usage.cpu_s += if first_reading { 0.0 } else { cpu_s - earlier_s };
        }
        self.usage
    }
}

async fn scrape(client: &reqwest::Client, url: &str) -> Option<(String, f64, f64)> {
    let text = client
        .get(format!("{url}/metrics"))
        .timeout(SCRAPE_TIMEOUT)
        .send()
        .await
        .ok()?
        .text()
        .await
        .ok()?;
    let value = |name: &str| {
        text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
    };
    Some((
        url.to_owned(),
        value("process_cpu_seconds_total")?,
        value("process_resident_memory_bytes")?,
    ))
}

/// The local store's `/_stats`.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct StoreCounts {
    pub get: f64,
    pub head: f64,
    pub put: f64,
    pub list: f64,
    pub bytes_stored: f64,
    pub bytes_read: f64,
}

impl StoreCounts {
    /// Adds `factor` times the other.
    pub fn plus(self, factor: f64, other: Self) -> Self {
        Self {
            get: self.get + factor * other.get,
            head: self.head + factor * other.head,
            put: self.put + factor * other.put,
            list: self.list + factor * other.list,
            bytes_stored: self.bytes_stored + factor * other.bytes_stored,
            bytes_read: self.bytes_read + factor * other.bytes_read,
        }
    }
}

/// Sums the stores' counts. Only objects whose keys contain `key_part` add to the stored bytes.
pub async fn read_stores(
    urls: &[String],
    key_part: &str,
    client: &reqwest::Client,
) -> anyhow::Result<StoreCounts> {
    let mut counts = StoreCounts::default();
    for url in urls {
        let request = client.get(format!("{url}/_stats")).query(&[("key_contains", key_part)]);
        let reply = async {
            request.timeout(Duration::from_secs(30)).send().await?.error_for_status()?.json().await
        };
        counts = counts.plus(1.0, reply.await.with_context(|| format!("reading {url}/_stats"))?);
    }
    Ok(counts)
}

/// The stores' counts, with the directories' sizes added to the stored bytes.
pub async fn read_store(args: &Args, client: &reqwest::Client) -> anyhow::Result<StoreCounts> {
    let mut counts = read_stores(&args.store_url, "", client).await?;
    counts.bytes_stored +=
        args.data_dir.iter().map(directory_bytes).sum::<anyhow::Result<u64>>()? as f64;
    Ok(counts)
}

fn directory_bytes(directory: &PathBuf) -> anyhow::Result<u64> {
    anyhow::ensure!(directory.is_dir(), "--data-dir {} is not a directory", directory.display());
    let live = |entry: &walkdir::DirEntry| {
        !DEAD_BLOCK_MARKS.iter().any(|mark| entry.path().join(mark).exists())
    };
    // Files may be merged away during the walk.
    let files = walkdir::WalkDir::new(directory)
        .into_iter()
        .filter_entry(live)
        .filter_map(|entry| entry.ok()?.metadata().ok());
    Ok(files.filter(|file| file.is_file()).map(|file| file.len()).sum())
}
