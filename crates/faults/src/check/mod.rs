//! Judges a history against the promises. Nothing here touches a cluster or a clock.

mod alerts;
mod crowd;
mod damage;
mod map;
mod probes;
mod records;
mod recovery;
mod service;
#[cfg(test)]
mod tests;
mod whole_seconds;

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};

use self::damage::Damages;
use crate::history::{Entry, Event, Settings};

/// How far cluster time, which the store gives in whole seconds, may be from the checker's clock.
const CLOCK_MARGIN_MS: i64 = 5000;
const EXAMPLES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Violation {
    /// An acknowledged record is missing from a listing, and no later one has it.
    Lost,
    /// An acknowledged record is missing from a listing, and a later one has it.
    Stale,
    /// New nodes on a copy of the bucket lack a record that was visible before it was made, or cannot answer.
    NotInBucket,
    /// A record that was never acknowledged was listed, and then was not.
    Flickered,
    Doubled,
    /// A listed record was not sent before, was refused, or is outside the query.
    Phantom,
    /// A node listed a record older than a floor that it had shown, or the floor fell behind.
    Expired,
    /// Two values of one sample were each acknowledged or read.
    Overwritten,
    /// A count or sum is outside what the records allow.
    WrongTotal,
    /// A list of label or tag values lacks one that a visible record has.
    PartialLookUp,
    /// A look-up names a series or stream that can have had no record in its range.
    PhantomLookUp,
    /// A probe did not get its one right answer.
    WrongAnswer,
    /// A condition has long held, and its alert has not fired.
    AlertMissed,
    /// An alert was resolved, or lapsed, while its condition held.
    AlertDropped,
    /// An alert fires long after its condition ended.
    AlertLingered,
    UndueRefusal,
    MissingRefusal,
    /// A failure that senders or dashboards would not retry, or an unreadable success.
    WrongStatus,
    MapWentBack,
    EpochChanged,
    /// The floor or the horizon ran ahead of true time.
    ClockFollowed,
    UnboundedRetries,
    UnboundedMemory,
    NodeExited,
    Stuck,
    /// `fsck` found a problem with an object that nobody had damaged.
    Damaged,
    /// `fsck` passed over an object that requests named.
    DamageUnseen,
    SlowRecovery,
    /// The run shows nothing, for lack of acknowledgments or answers.
    Vacuous,
}

#[derive(Default)]
pub struct Report {
    violations: BTreeMap<Violation, Vec<String>>,
    figures: Vec<String>,
}

impl Report {
    pub fn is_clean(&self) -> bool {
        self.violations.is_empty()
    }

    fn flag(&mut self, violation: Violation, entry: &Entry, evidence: impl fmt::Display) {
        let node = entry.node.map(|node| format!(" node {node}")).unwrap_or_default();
        let text = format!(
            "{} to {}{node}: {evidence}",
            time_of_day(entry.start_us),
            time_of_day(entry.end_us)
        );
        self.violations.entry(violation).or_default().push(text);
    }
}

/// The shortest retention that may have been in force during an entry.
struct Retention {
    /// Since when, and how long. The first is the longest.
    steps: Vec<(i64, i64)>,
}

impl Retention {
    fn new(history: &[Entry], settings: &Settings) -> Self {
        let changes = history.iter().filter_map(|entry| match entry.event {
            Event::Retention(length_ms) => Some((entry.start_us, length_ms)),
            _ => None,
        });
        Self { steps: [(0, settings.retention_ms)].into_iter().chain(changes).collect() }
    }

    /// Records from this time on are within retention until the entry ends.
    fn kept_from_ms(&self, entry: &Entry) -> i64 {
        entry.end_us / 1000 - self.during_ms(entry) + CLOCK_MARGIN_MS
    }

    fn during_ms(&self, entry: &Entry) -> i64 {
        self.steps.iter().rfind(|step| step.0 <= entry.end_us).unwrap_or(&self.steps[0]).1
    }
}

/// In UTC, as in the nodes' logs.
fn time_of_day(time_us: i64) -> String {
    let time = SystemTime::UNIX_EPOCH + Duration::from_micros(time_us.clamp(0, 1 << 57) as u64);
    humantime::format_rfc3339_millis(time).to_string()[11..23].into()
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.figures.iter().try_for_each(|figure| writeln!(out, "{figure}"))?;
        for (violation, cases) in &self.violations {
            writeln!(out, "VIOLATION {violation:?}, {} times", cases.len())?;
            cases.iter().take(EXAMPLES).try_for_each(|case| writeln!(out, "  {case}"))?;
        }
        writeln!(out, "{}", if self.is_clean() { "every promise held" } else { "FAILED" })
    }
}

pub fn check(history: &[Entry]) -> Result<Report> {
    let settings = history.iter().find_map(|entry| match &entry.event {
        Event::Settings(settings) => Some(settings),
        _ => None,
    });
    let settings = settings.context("the history has no settings")?;
    let mut report = Report::default();
    let damages = Damages::new(history);
    damage::check(history, &damages, &mut report);
    records::check(history, settings, &damages, &mut report);
    let retention = Retention::new(history, settings);
    crowd::check(history, &retention, &damages, &mut report);
    probes::check(history, &retention, &mut report);
    alerts::check(history, &mut report);
    map::check(history, settings, &damages, &mut report);
    service::check(history, settings, &damages, &mut report);
    recovery::check(history, &mut report);
    Ok(report)
}
