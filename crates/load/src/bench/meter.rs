//! Reads what the system under test uses: CPU, memory, stored bytes and object requests.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use futures::future::join_all;
use itertools::Itertools;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::time::Instant;

use super::Args;
use crate::data::now_ns;
use crate::send::Latencies;

/// Tempo and Mimir keep a compacted block for hours, with one of these files in it. It is no part of a month's storage.
const DEAD_BLOCK_MARKS: [&str; 2] = ["meta.compacted.json", "deletion-mark.json"];
/// A paused node must not stall the timeline.
const SCRAPE_TIMEOUT: Duration = Duration::from_millis(800);

/// A node that does not answer is taken to be paused, and to hold its memory, for this long.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const STATS_TIMEOUT: Duration = Duration::from_secs(30);

/// What a process used over some time.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct ProcessUse {
    pub cpu_ms: u64,
    /// The most that was seen.
    pub memory_bytes: u64,
    /// To other nodes, where `/metrics` is read.
    #[serde(default)]
    pub sent_bytes: u64,
    #[serde(default)]
    pub cross_zone_bytes: u64,
}

impl ProcessUse {
    /// Adds another stretch of the same process's time.
    pub fn add(&mut self, other: &Self) {
        self.cpu_ms += other.cpu_ms;
        self.sent_bytes += other.sent_bytes;
        self.cross_zone_bytes += other.cross_zone_bytes;
        self.memory_bytes = self.memory_bytes.max(other.memory_bytes);
    }

    pub fn cpu_s(&self) -> f64 {
        self.cpu_ms as f64 / 1000.0
    }

    fn since(self, earlier: Self) -> Self {
        Self {
            cpu_ms: self.cpu_ms.saturating_sub(earlier.cpu_ms),
            sent_bytes: self.sent_bytes.saturating_sub(earlier.sent_bytes),
            cross_zone_bytes: self.cross_zone_bytes.saturating_sub(earlier.cross_zone_bytes),
            ..self
        }
    }
}

/// Of different processes, at the same time.
impl<'a> std::iter::Sum<&'a Self> for ProcessUse {
    fn sum<I: Iterator<Item = &'a Self>>(processes: I) -> Self {
        processes.fold(Self::default(), |sum, process| Self {
            cpu_ms: sum.cpu_ms + process.cpu_ms,
            memory_bytes: sum.memory_bytes + process.memory_bytes,
            sent_bytes: sum.sent_bytes + process.sent_bytes,
            cross_zone_bytes: sum.cross_zone_bytes + process.cross_zone_bytes,
        })
    }
}

#[derive(Clone, Copy)]
struct Reading {
    /// Since the process started.
    total: ProcessUse,
    started_s: Option<f64>,
    at: Instant,
}

pub struct ProcessMeter {
    pids: Vec<Pid>,
    urls: Vec<String>,
    client: reqwest::Client,
    system: System,
    last: HashMap<String, Reading>,
    /// When the first reading was taken.
    began_s: Option<f64>,
}

impl ProcessMeter {
    /// Reads the processes if there are any, and otherwise the addresses' `/metrics`.
    pub fn new(pids: &[u32], urls: impl Iterator<Item = String>, client: reqwest::Client) -> Self {
        let urls = if pids.is_empty() { urls.unique().collect() } else { Vec::new() };
        let pids = pids.iter().unique().map(|&pid| Pid::from_u32(pid)).collect();
        Self { pids, urls, client, system: System::new(), last: HashMap::new(), began_s: None }
    }

    /// What each live process has used since the last reading. The first one only sets the baseline.
    pub async fn read(&mut self) -> BTreeMap<String, ProcessUse> {
        let wanted = ProcessRefreshKind::nothing().without_tasks().with_cpu().with_memory();
        self.system.refresh_processes_specifics(ProcessesToUpdate::Some(&self.pids), true, wanted);
        let local = self.pids.iter().filter_map(|pid| {
            let process = self.system.process(*pid)?;
            let cpu_ms = process.accumulated_cpu_time();
            let memory_bytes = process.memory();
            let total = ProcessUse { cpu_ms, memory_bytes, ..ProcessUse::default() };
            Some((
                pid.to_string(),
                Ok(Some(Reading { total, started_s: None, at: Instant::now() })),
            ))
        });
        let remote = join_all(self.urls.iter().map(|url| scrape(&self.client, url))).await;
        let readings = local.chain(self.urls.iter().cloned().zip(remote)).collect_vec();

        let is_first = self.began_s.is_none();
        let began_s = *self.began_s.get_or_insert(now_ns() as f64 / 1e9);
        let mut uses = BTreeMap::new();
        for (name, reading) in readings {
            let used = match reading {
                Ok(Some(now)) => match self.last.insert(name.clone(), now) {
                    Some(last) if now.is_of_same_process(&last) => now.total.since(last.total),
                    None if is_first
                        || now.started_s.is_some_and(|time_s| time_s + 2.0 < began_s) =>
                    {
                        now.total.since(now.total)
                    }
                    // A process that joined or restarted has used all of its time during the run.
                    _ => now.total,
                },
                Err(error) if error.is_timeout() => match self.last.get(&name) {
                    Some(last) if last.at.elapsed() < LONGEST_PAUSE => last.total.since(last.total),
                    _ => continue,
                },
                _ => continue,
            };
            uses.insert(name, used);
        }
        uses
    }
}

impl Reading {
    fn is_of_same_process(&self, earlier: &Self) -> bool {
        // A start time is worked out from the boot time, which wavers, and jumps when the clock is set.
        let was_just_seen = self.at - earlier.at < Duration::from_millis(1500);
        let moved_s = self.started_s.zip(earlier.started_s).map_or(0.0, |(now, then)| now - then);
        self.total.cpu_ms >= earlier.total.cpu_ms && (moved_s.abs() < 2.0 || was_just_seen)
    }
}

async fn scrape(client: &reqwest::Client, url: &str) -> reqwest::Result<Option<Reading>> {
    let request = client.get(format!("{url}/metrics")).timeout(SCRAPE_TIMEOUT);
    let text = request.send().await?.text().await?;
    let value = |name: &str| -> Option<f64> {
        text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
    };
    let process = value("process_cpu_seconds_total").zip(value("process_resident_memory_bytes"));
    Ok(process.map(|(cpu_s, memory_bytes)| Reading {
        total: ProcessUse {
            cpu_ms: (cpu_s * 1000.0).round() as u64,
            memory_bytes: memory_bytes as u64,
            cross_zone_bytes: value("treering_cross_zone_bytes_total").unwrap_or(0.0) as u64,
            sent_bytes: sum_of(&text, "treering_peer_sent_bytes_total") as u64,
        },
        started_s: value("process_start_time_seconds"),
        at: Instant::now(),
    }))
}

/// The sum of a metric's series in a page of `/metrics`, whether or not they have labels.
fn sum_of(page: &str, name: &str) -> f64 {
    let series = page.lines().filter_map(|line| line.strip_prefix(name));
    let series = series.filter(|rest| rest.starts_with([' ', '{']));
    series.filter_map(|rest| rest.rsplit(' ').next()?.parse::<f64>().ok()).sum()
}

async fn read_status(url: &str, client: &reqwest::Client) -> Option<serde_json::Value> {
    let request = client.get(format!("{url}/admin/status")).timeout(STATUS_TIMEOUT);
    request.send().await.ok()?.json().await.ok()
}

/// What a record of each signal takes in the files that a Treering cluster's manifests list, indexes included.
pub async fn read_bytes_per_record(url: &str, client: &reqwest::Client) -> [Option<f64>; 3] {
    let status = read_status(url, client).await.unwrap_or_default();
    let epochs = status["epochs"].as_array().into_iter().flatten();
    let databases = epochs.flat_map(|epoch| epoch["databases"].as_array()).flatten();
    std::array::from_fn(|signal| {
        let [bytes, records] = ["bytes", "records"].map(|name| {
            databases
                .clone()
                .filter_map(|database| database["usage"][name][signal].as_f64())
                .sum::<f64>()
        });
        (records > 0.0).then(|| bytes / records)
    })
}

/// How many nodes take records in the epoch that is in force, by a Treering node's status. A node's log is no sign of
/// that, because it also grows while the next epoch is seeded.
pub async fn read_writing_nodes(url: &str, client: &reqwest::Client) -> Option<usize> {
    let status = read_status(url, client).await?;
    let now_ns = status["time"].as_i64()?;
    let has_begun = |epoch: &&serde_json::Value| epoch["start"].as_i64() <= Some(now_ns);
    let databases =
        status["epochs"].as_array()?.iter().rfind(has_begun)?["databases"].as_array()?;
    let loaded =
        databases.iter().filter(|one| one["usage"]["load_bytes_per_second"].as_u64() > Some(0));
    Some(loaded.filter_map(|database| database["owner"].as_str()).unique().count())
}

/// What one `treering store` did over some time.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StoreUse {
    pub counts: StoreCounts,
    /// The PUTs and LISTs, and the GETs and HEADs, of each kind of object that had any.
    #[serde(default)]
    pub kinds: BTreeMap<String, [f64; 2]>,
    pub process: ProcessUse,
    pub cores_available: usize,
    /// The least and the most that it adds to a request on purpose.
    pub latency_ms: (f64, f64),
    /// Whether that follows its profile of S3.
    #[serde(default)]
    pub is_like_s3: bool,
    /// What it added beyond that.
    pub own_delays: Latencies,
    /// How long request bodies took to arrive.
    pub uploads: Latencies,
    #[serde(default)]
    pub refused_when_full: u64,
}

impl StoreUse {
    pub fn add(&mut self, other: &Self) {
        self.counts = self.counts.plus(1.0, other.counts);
        self.add_kinds(1.0, other);
        self.process.add(&other.process);
        self.cores_available = other.cores_available;
        self.latency_ms = other.latency_ms;
        self.is_like_s3 = other.is_like_s3;
        self.own_delays.add(&other.own_delays);
        self.uploads.add(&other.uploads);
        self.refused_when_full += other.refused_when_full;
    }

    fn add_kinds(&mut self, factor: f64, other: &Self) {
        for (kind, [puts, gets]) in &other.kinds {
            let counts = self.kinds.entry(kind.clone()).or_default();
            *counts = [counts[0] + factor * puts, counts[1] + factor * gets];
        }
        self.kinds.retain(|_, requests| *requests != [0.0; 2]);
    }
}

/// The rest of a store's `/_stats`.
#[derive(Default, Deserialize)]
#[serde(default)]
struct StoreEffort {
    cpu_ms: u64,
    memory_bytes: u64,
    cores: usize,
    latency: String,
    latency_ms: (f64, f64),
    own_delay_micros: Latencies,
    upload_micros: Latencies,
    refused_when_full: u64,
    kinds: BTreeMap<String, StoreCounts>,
}

pub struct StoreMeter {
    client: reqwest::Client,
    /// A listing goes to every store, where one bucket would see it once. So each counts its share.
    stores: usize,
    /// Each store's totals.
    last: BTreeMap<String, StoreUse>,
}

impl StoreMeter {
    pub async fn start(urls: &[String], client: reqwest::Client) -> anyhow::Result<Self> {
        let mut meter = Self { client, stores: urls.len(), last: BTreeMap::new() };
        for url in urls {
            meter.last.insert(url.clone(), meter.totals(url, STATS_TIMEOUT).await?);
        }
        Ok(meter)
    }

    async fn totals(&self, url: &str, timeout: Duration) -> anyhow::Result<StoreUse> {
        let stats: serde_json::Value = read_stats(url, "", timeout, &self.client).await?;
        let effort: StoreEffort = serde_json::from_value(stats.clone())?;
        let StoreEffort { cpu_ms, memory_bytes, .. } = effort;
        let kinds = effort.kinds.into_iter();
        let list_share = 1.0 / self.stores as f64;
        let counts: StoreCounts = serde_json::from_value(stats)?;
        Ok(StoreUse {
            kinds: kinds
                .map(|(kind, requests)| {
                    (
                        kind,
                        [requests.put + requests.list * list_share, requests.get + requests.head],
                    )
                })
                .collect(),
            counts: StoreCounts { list: counts.list * list_share, ..counts },
            process: ProcessUse { cpu_ms, memory_bytes, ..ProcessUse::default() },
            cores_available: effort.cores,
            latency_ms: effort.latency_ms,
            is_like_s3: effort.latency.starts_with("s3"),
            own_delays: effort.own_delay_micros,
            uploads: effort.upload_micros,
            refused_when_full: effort.refused_when_full,
        })
    }

    /// What each store has done since it was last read. One that is slow to answer catches up in a later reading.
    pub async fn read(&mut self) -> BTreeMap<String, StoreUse> {
        let totals = join_all(self.last.keys().map(|url| self.totals(url, SCRAPE_TIMEOUT))).await;
        let changes = self.last.iter_mut().zip(totals).filter_map(|((url, last), now)| {
            let now = now.ok()?;
            let earlier = std::mem::replace(last, now.clone());
            let restarted =
                now.counts.get + now.counts.put < earlier.counts.get + earlier.counts.put;
            let earlier = if restarted { StoreUse::default() } else { earlier };
            let mut used = StoreUse {
                counts: now.counts.plus(-1.0, earlier.counts),
                process: now.process.since(earlier.process),
                own_delays: now.own_delays.since(&earlier.own_delays),
                uploads: now.uploads.since(&earlier.uploads),
                refused_when_full: now.refused_when_full.saturating_sub(earlier.refused_when_full),
                ..now
            };
            used.add_kinds(-1.0, &earlier);
            Some((url.clone(), used))
        });
        changes.collect()
    }
}

async fn read_stats<T: DeserializeOwned>(
    url: &str,
    key_part: &str,
    timeout: Duration,
    client: &reqwest::Client,
) -> anyhow::Result<T> {
    let request = client.get(format!("{url}/_stats")).query(&[("key_contains", key_part)]);
    let reply = async { request.timeout(timeout).send().await?.error_for_status()?.json().await };
    reply.await.with_context(|| format!("reading {url}/_stats"))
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
    pub bytes_written: f64,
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
            bytes_written: self.bytes_written + factor * other.bytes_written,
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
        counts = counts.plus(1.0, read_stats(url, key_part, STATS_TIMEOUT, client).await?);
    }
    Ok(counts)
}

/// What the stores and the directories hold.
pub async fn stored_bytes(args: &Args, client: &reqwest::Client) -> anyhow::Result<f64> {
    let in_directories = args.data_dir.iter().map(directory_bytes).sum::<anyhow::Result<u64>>()?;
    Ok(read_stores(&args.store_url, "", client).await?.bytes_stored + in_directories as f64)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_metric_is_summed_with_labels_and_without() {
        let page = "# TYPE a counter\na{channel=\"x\"} 2\na{channel=\"y\"} 3\nab 7\n";
        assert_eq!(["a", "ab", "c"].map(|name| sum_of(page, name)), [5.0, 7.0, 0.0]);
    }
}
