//! What a generator measured, as entries that add up exactly. Every figure of sending comes from their sum, whether of one
//! process or of many parts' files.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use super::meter::{ProcessUse, StoreUse};
use super::queries::Verdicts;
use crate::data::Signal;
use crate::send::Flow;

/// What all parts of a run have in common.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub data_ns: Range<i64>,
    pub signals: Vec<Signal>,
    pub scale: f64,
    /// Outside a surge.
    #[serde(default)]
    pub series: usize,
    /// When the load grows, and to how many times the usual.
    pub surge: Option<(Range<i64>, usize)>,
    /// When it falls back to the usual.
    pub fall_ns: Option<Range<i64>>,
    pub on_schedule: bool,
    pub thinned: bool,
    pub dollars_per_gb: f64,
    /// The cores and GiB of each writer's machine.
    pub machine: Option<(f64, f64)>,
    /// The rest of what decides the records.
    pub data: String,
    /// What decides which part sends each. An audit may be shared out differently.
    pub sharing: String,
}

/// One second, or the sum of many.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Second {
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub flows: BTreeMap<Signal, Flow>,
    /// By kind, in the second when they were due.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub dashboards: BTreeMap<String, Verdicts>,
    /// By part.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub generators: BTreeMap<usize, Generator>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub nodes: BTreeMap<String, ProcessUse>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub stores: BTreeMap<String, StoreUse>,
    /// Not read in every second.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub writing_nodes: Option<usize>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Generator {
    pub process: ProcessUse,
    pub cores_available: usize,
    pub sent_bytes: u64,
    /// The age of the oldest request that was due and unanswered.
    pub behind_s: f64,
    /// Addresses that passed its health checks.
    pub gateways: usize,
}

impl Second {
    pub fn add(&mut self, other: &Self) {
        for (signal, flow) in &other.flows {
            self.flows.entry(*signal).or_default().add(flow);
        }
        for (kind, verdicts) in &other.dashboards {
            self.dashboards.entry(kind.clone()).or_default().add(verdicts);
        }
        self.writing_nodes = other.writing_nodes.or(self.writing_nodes);
        for (part, more) in &other.generators {
            let generator = self.generators.entry(*part).or_default();
            generator.process.add(&more.process);
            generator.sent_bytes += more.sent_bytes;
            generator.behind_s = generator.behind_s.max(more.behind_s);
            generator.cores_available = generator.cores_available.max(more.cores_available);
            generator.gateways = generator.gateways.max(more.gateways);
        }
        for (name, process) in &other.nodes {
            self.nodes.entry(name.clone()).or_default().add(process);
        }
        for (name, store) in &other.stores {
            self.stores.entry(name.clone()).or_default().add(store);
        }
    }

    /// All signals together.
    pub fn flow(&self) -> Flow {
        let mut sum = Flow::default();
        self.flows.values().for_each(|flow| sum.add(flow));
        sum
    }

    /// All kinds together.
    pub fn dashboards(&self) -> Verdicts {
        let mut sum = Verdicts::default();
        self.dashboards.values().for_each(|verdicts| sum.add(verdicts));
        sum
    }

    /// All nodes together.
    pub fn nodes_use(&self) -> ProcessUse {
        self.nodes.values().sum()
    }

    /// All stores together, but for their processes.
    pub fn stores_use(&self) -> StoreUse {
        let mut sum = StoreUse::default();
        self.stores.values().for_each(|store| sum.add(store));
        sum
    }

    pub fn behind_s(&self) -> f64 {
        self.generators.values().map(|generator| generator.behind_s).fold(0.0, f64::max)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Audit {
    pub expected: u64,
    pub found_exactly: u64,
    /// Queries that got an error while many were in flight.
    pub asked_again: u64,
    #[serde(default)]
    pub asked_in_pieces: u64,
    pub seconds: f64,
    pub verdicts: Verdicts,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Stored {
    pub bytes: f64,
    pub log_bytes: f64,
    /// In Treering's files, by signal.
    #[serde(default)]
    pub bytes_per_record: [Option<f64>; 3],
}

/// One line of a `--record` file.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// The first line.
    Run(Run),
    Sending {
        part: usize,
        of: usize,
        began_ns: i64,
    },
    /// Adds to a Unix second.
    Second(i64, Second),
    Dropped(Signal, String),
    Retried(Signal, String),
    Sent {
        part: usize,
        signal: Signal,
        ended_ns: i64,
    },
    /// The growth of the store, once it has settled.
    Stored(Stored),
    Audited {
        part: usize,
        of: usize,
        signal: Signal,
        audit: Audit,
    },
}

/// Which parts did something, of how many.
#[derive(Default)]
pub struct Parts {
    pub numbers: BTreeSet<usize>,
    pub of: usize,
}

impl Parts {
    fn add(&mut self, part: usize, of: usize) -> anyhow::Result<()> {
        ensure!(self.of == 0 || self.of == of, "it has {of} parts, and the others {}", self.of);
        ensure!((1..=of).contains(&part), "there is no part {part} of {of}");
        ensure!(self.numbers.insert(part), "part {part} is there twice");
        self.of = of;
        Ok(())
    }

    pub fn are_all(&self) -> bool {
        self.of > 0 && self.numbers.len() == self.of
    }
}

#[derive(Default)]
pub struct Record {
    pub run: Run,
    pub senders: Parts,
    pub began_ns: Option<i64>,
    /// By signal and part.
    pub ended_ns: BTreeMap<(Signal, usize), i64>,
    pub seconds: BTreeMap<i64, Second>,
    pub first_drops: BTreeMap<Signal, String>,
    pub last_retries: BTreeMap<Signal, String>,
    pub stored: Option<Stored>,
    pub audits: BTreeMap<Signal, (Parts, Audit)>,
    file: Option<File>,
}

impl Record {
    /// Entries also go to the file as they come, so a run that is stopped keeps its figures.
    pub fn create(run: Run, path: Option<&Path>) -> anyhow::Result<Self> {
        let create = |path: &Path| {
            File::create(path).with_context(|| format!("creating {}", path.display()))
        };
        let mut record = Self { file: path.map(create).transpose()?, ..Self::default() };
        record.add(Entry::Run(run))?;
        Ok(record)
    }

    pub fn read(paths: &[PathBuf]) -> anyhow::Result<Self> {
        let mut record = Self::default();
        for path in paths {
            record.add_file(path).with_context(|| format!("reading {}", path.display()))?;
        }
        Ok(record)
    }

    fn add_file(&mut self, path: &Path) -> anyhow::Result<()> {
        let text = std::fs::read(path)?;
        ensure!(text.starts_with(br#"{"run":"#), "it was not written by --record");
        for entry in serde_json::Deserializer::from_slice(&text).into_iter() {
            match entry {
                // The generator was stopped, or still runs.
                Err(error) if error.is_eof() => break,
                entry => self.add(entry?)?,
            }
        }
        Ok(())
    }

    pub fn add(&mut self, entry: Entry) -> anyhow::Result<()> {
        if let Some(file) = &mut self.file {
            let line = serde_json::to_string(&entry)? + "\n";
            file.write_all(line.as_bytes()).context("writing the --record file")?;
        }
        match entry {
            Entry::Run(run) if self.run.signals.is_empty() => self.run = run,
            Entry::Run(Run { data_ns, data, .. }) => ensure!(
                (&data_ns, &data) == (&self.run.data_ns, &self.run.data),
                "it is of another run: {data}, not {}",
                self.run.data
            ),
            Entry::Sending { part, of, began_ns } => {
                self.senders.add(part, of)?;
                self.began_ns = self.began_ns.into_iter().chain([began_ns]).min();
            }
            Entry::Second(unix_s, second) => self.seconds.entry(unix_s).or_default().add(&second),
            Entry::Dropped(signal, problem) => {
                self.first_drops.entry(signal).or_insert(problem);
            }
            Entry::Retried(signal, problem) => drop(self.last_retries.insert(signal, problem)),
            Entry::Sent { part, signal, ended_ns } => {
                self.ended_ns.insert((signal, part), ended_ns);
            }
            Entry::Stored(stored) => self.stored = Some(stored),
            Entry::Audited { part, of, signal, audit } => {
                let (parts, sum) = self.audits.entry(signal).or_default();
                parts.add(part, of)?;
                sum.expected += audit.expected;
                sum.found_exactly += audit.found_exactly;
                sum.asked_again += audit.asked_again;
                sum.asked_in_pieces += audit.asked_in_pieces;
                sum.seconds = sum.seconds.max(audit.seconds);
                sum.verdicts.add(&audit.verdicts);
            }
        }
        Ok(())
    }

    pub fn sum(&self, unix_s: Range<i64>) -> Second {
        let mut sum = Second::default();
        self.within(unix_s).for_each(|second| sum.add(second));
        sum
    }

    pub fn within(&self, unix_s: Range<i64>) -> impl Iterator<Item = &Second> {
        self.seconds.range(unix_s.start..unix_s.end.max(unix_s.start)).map(|(_, second)| second)
    }

    /// Every part sent all its records.
    pub fn is_sent(&self) -> bool {
        self.senders.are_all() && self.ended_ns.len() == self.senders.of * self.run.signals.len()
    }
}
