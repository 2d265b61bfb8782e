//! Everything that clients sent and got back, as one JSON entry a line. A verdict depends on this alone, so it can be
//! reached again from the file.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Series, log streams and traces of one signal. Stream `n` belongs to service `n % SERVICES`.
pub const STREAMS: u32 = 72;
pub const SERVICES: u32 = 6;
/// The groups that each cohort of the crowd is summed by.
pub const PARTS: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Signal {
    Metrics,
    Logs,
    Traces,
    Exemplars,
}

impl Signal {
    pub const ALL: [Signal; 4] = [Signal::Metrics, Signal::Logs, Signal::Traces, Signal::Exemplars];

    /// Some lines are sent three times in their request, and all three must be kept.
    pub fn copies(self, id: u64) -> u64 {
        if self == Signal::Logs && id.is_multiple_of(16) { 3 } else { 1 }
    }
}

/// A sample, line, span or exemplar. Its id is unique in a run, and is its value, the line's text or the span's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Record {
    #[serde(rename = "s")]
    pub stream: u32,
    #[serde(rename = "t")]
    pub time_ms: i64,
    pub id: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Scope {
    All,
    Service(u32),
    Stream(u32),
}

impl Scope {
    pub fn streams(self) -> impl Iterator<Item = u32> {
        (0..STREAMS).filter(move |stream| match self {
            Scope::All => true,
            Scope::Service(service) => stream % SERVICES == service,
            Scope::Stream(only) => *stream == only,
        })
    }
}

/// The records that a query covers: those after `after_ms`, up to and including `until_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Selection {
    pub signal: Signal,
    pub scope: Scope,
    pub after_ms: i64,
    pub until_ms: i64,
    /// Only the line or span with this id, sought by its text or attribute.
    pub id: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Failure {
    /// No connection was made, so the request had no effect.
    Unreachable,
    /// The connection broke or the client gave up.
    NoReply(String),
    Status(u16, String),
    /// A success whose body is not what the protocol says.
    Garbled(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Listing(Vec<Record>),
    /// Records counted, by stream.
    Counts(Vec<(u32, u64)>),
    /// Ids added up, by service.
    Sums(Vec<(u32, u64)>),
    /// The values of the label or tag `stream`, up to a second past the selection. Tags may come from spans nearby.
    Streams(Vec<u32>),
    /// The short-lived series that a look-up names, by number, up to a second past the selection.
    Shifts(Vec<i64>),
}

/// What is asked about the crowd.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Question {
    Sums,
    /// The crowd's sums, by a query so large that a node may refuse it.
    HeavySums,
    /// The sums of one cohort, and of the series with one number. Both lean on the filters that prune labels.
    CohortSums(u64),
    OneSum(u32),
    /// How many series have a sample.
    Series,
    /// The values of the label `cohort`, each as part 0 with a total of 1.
    Cohorts,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Census {
    pub after_ms: i64,
    pub until_ms: i64,
    /// Each cohort, part and total.
    pub totals: Vec<(u64, u32, u64)>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum,
)]
pub enum Probe {
    /// A series of numbers, NaNs and stale markers, written out of order
    Staleness,
    /// An HA pair whose first replica has gaps and stale markers, and whose second scrapes later
    Failover,
    /// OTLP deltas, counters, histograms, missing values and descriptions
    Otlp,
    /// The first and last lines of several streams, their structured metadata and their statistics
    Lines,
    /// A chain of spans, by id and through structural queries
    Trace,
    /// A live tail of lines that are over 5 minutes late
    LateTail,
    /// Identical lines with whole seconds, in batches that end within a second
    AccessLog,
    /// OTLP deltas from two pods, all in one millisecond
    Sources,
    /// A recording rule, which must leave out no time
    Rule,
}

/// The part of `GET /admin/status` that the promises speak of. Times are in nanoseconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub generation: u64,
    pub horizon: i64,
    pub floor: i64,
    pub coordinator: Option<String>,
    pub members: Vec<Member>,
    pub epochs: Vec<Epoch>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub id: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Epoch {
    pub id: u64,
    pub start: Option<i64>,
    pub databases: Vec<Database>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Database {
    pub id: String,
    pub first_key: u64,
    pub owner: Option<String>,
    pub token: Option<u64>,
}

impl Status {
    /// The first and last time of the database's epoch.
    pub fn times_ms(&self, database: &str) -> Option<(i64, i64)> {
        let has_it = |epoch: &Epoch| epoch.databases.iter().any(|range| range.id == database);
        let index = self.epochs.iter().position(has_it)?;
        let start_ms = |index: usize| Some(self.epochs.get(index)?.start? / 1_000_000);
        Some((start_ms(index).unwrap_or(0), start_ms(index + 1).map_or(i64::MAX, |end| end - 1)))
    }

    /// The owners of the databases that take records of this time, once for each.
    pub fn owners_at(&self, time_us: i64) -> impl Iterator<Item = &String> {
        let epoch = self.epochs.iter().rfind(|epoch| epoch.start < Some(time_us * 1000));
        epoch.into_iter().flat_map(|epoch| &epoch.databases).flat_map(|database| &database.owner)
    }
}

/// Records between two times, both included.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Loss {
    pub signal: Signal,
    pub from_ms: i64,
    pub to_ms: i64,
}

/// Whether a text has the object's whole name, as one word or as the end of a longer path.
pub fn names(text: &str, object: &str) -> bool {
    let words = text.split(|it: char| !it.is_alphanumeric() && !"/-.".contains(it));
    // A file's name has a dot in it, but one at its end belongs to the sentence.
    let mut folders = words.filter_map(|word| word.trim_end_matches('.').strip_suffix(object));
    folders.any(|folder| folder.is_empty() || folder.ends_with('/'))
}

/// A fault with a stated recovery target.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Trial {
    WriterCrash,
    CoordinatorCrash,
    WriterPause,
    CoordinatorPause,
    /// From the other nodes, and not from the store.
    WriterCutOff,
    RollingRestart,
    /// The first node of a newer version starts, and takes over from all the old ones.
    Upgrade,
    FailingStore,
    Outage,
    /// Some nodes get SIGTERM together, and stay away.
    Leave,
    /// The nodes that left start again, and must be given ranges.
    Join,
    /// One node's PUTs fail, or take seconds, and its GETs work.
    CannotPut,
    /// Two nodes cannot reach each other, and both reach the rest.
    CutLink,
    /// No node can call this one, and its own calls arrive.
    Uncallable,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settings {
    pub retention_ms: i64,
    pub max_future_ms: i64,
    /// Each node's `--memory`, where it is known.
    pub memory_bytes: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    Settings(Settings),
    /// One request. A success holds the number of its records that were refused, and the reason.
    Write {
        signal: Signal,
        records: Vec<Record>,
        reply: Result<(u64, String), Failure>,
    },
    Read {
        selection: Selection,
        query: String,
        reply: Result<Answer, Failure>,
    },
    /// A read by new nodes on a copy of the bucket. The entry starts when that was made.
    ColdRead {
        selection: Selection,
        query: String,
        reply: Result<Answer, Failure>,
    },
    /// The lines that one live tail sent, for each of its looks that had any.
    Tail {
        selection: Selection,
        looks: Vec<Vec<Record>>,
    },
    /// A tail that answered pings had sent fewer than three looks with lines in this time.
    SilentTail(Selection),
    /// One request with a sample for each of the crowd's series.
    Scrape {
        time_ms: i64,
        cohort: u64,
        size: u32,
        reply: Result<(u64, String), Failure>,
    },
    Censuses {
        question: Question,
        reply: Result<Vec<Census>, Failure>,
    },
    /// A request with one right answer, and the facts that the reply stated. A write's facts are its refusals.
    Probe {
        probe: Probe,
        request: String,
        /// The oldest time that it is about. The answer is owed until retention reaches that.
        #[serde(default)]
        since_ms: Option<i64>,
        owed: Vec<String>,
        reply: Result<Vec<String>, Failure>,
    },
    /// The condition of one alert of this rule held for the whole entry, and ended within seconds.
    Condition {
        id: u64,
        rule: String,
    },
    /// The conditions whose alerts Alertmanager has as firing.
    Firing(BTreeSet<u64>),
    /// The alerting rules were stored, in groups with other names.
    Rename,
    /// The most that a process has had resident, as the kernel counts it.
    PeakMemory(u64),
    Status(Status),
    Gauges {
        reroutes: u64,
        resident_bytes: u64,
        #[serde(default)]
        reused_results: u64,
    },
    Fault(String),
    /// These objects were lost, cut short or rolled back. The entry ends once the cure has worked.
    Damage(Vec<String>),
    /// The damaged objects of which nothing was left.
    Deleted(Vec<String>),
    /// The operator copied the last spare over the map.
    SpareRestored,
    /// One run of `treering accept-loss`, and what it said that it gave up.
    AcceptLoss {
        output: String,
        losses: Vec<Loss>,
    },
    Trial(Trial),
    /// From now on, an operator asks for this shorter retention, in milliseconds.
    Retention(i64),
    /// The format of the bucket that the old binary has laid out.
    OldFormat(u16),
    /// The first node of the new version is about to start.
    Upgrade,
    /// The address by which the map knows a node.
    Address(String),
    /// A node ended though nobody asked it to, or ended badly when asked.
    Exit(String),
    /// Something that must work once the faults are over did not.
    Stuck(String),
    Fsck {
        is_clean: bool,
        output: String,
    },
}

/// Times are microseconds since 1970, read from one monotonic clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub start_us: i64,
    pub end_us: i64,
    pub node: Option<usize>,
    pub event: Event,
}

pub struct Recorder {
    origin: Instant,
    origin_us: i64,
    file: Mutex<BufWriter<File>>,
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        let file =
            File::create_new(path).with_context(|| format!("creating {}", path.display()))?;
        let origin_us = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as i64;
        Ok(Self { origin: Instant::now(), origin_us, file: Mutex::new(BufWriter::new(file)) })
    }

    pub fn now_us(&self) -> i64 {
        self.origin_us + self.origin.elapsed().as_micros() as i64
    }

    pub fn now_ms(&self) -> i64 {
        self.now_us() / 1000
    }

    /// Records something that began at `start_us` and ends now.
    pub fn record(&self, start_us: i64, node: Option<usize>, event: Event) {
        let entry = Entry { start_us, end_us: self.now_us(), node, event };
        let line = serde_json::to_string(&entry).expect("an entry is plain data");
        let mut file = self.file.lock();
        writeln!(file, "{line}")
            .and_then(|()| file.flush())
            .expect("no verdict is possible without the history");
    }

    pub fn note(&self, node: Option<usize>, event: Event) {
        self.record(self.now_us(), node, event);
    }
}

pub fn load(path: &Path) -> Result<Vec<Entry>> {
    let file = File::open(path).with_context(|| format!("opening {}", path.display()))?;
    BufReader::new(file).lines().map(|line| Ok(serde_json::from_str(&line?)?)).collect()
}
