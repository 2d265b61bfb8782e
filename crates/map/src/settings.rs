//! The settings that hold for a whole cluster, as flags and commands give them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use treering_core::{Error, Result, Timestamp};

use crate::Map;

/// The most ranges that an epoch may have.
pub const MAX_RANGES: u32 = 4096;
pub(crate) const DEFAULT_RETENTION: Duration = Duration::from_secs(30 * 24 * 3600);
pub(crate) const DEFAULT_MAX_FUTURE: Duration = Duration::from_secs(600);
pub const DEFAULT_RANGES_PER_WRITER: u32 = 4;
/// How many writers own databases, or half of all if that is more.
pub const ALL_OWN_UP_TO: usize = 48;
const MAX_RANGES_PER_WRITER: u32 = 64;

/// `None` leaves a setting as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Settings {
    pub retention: Option<Duration>,
    pub max_future: Option<Duration>,
    pub ranges_per_writer: Option<u32>,
}

/// An operator's command.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SettingsChange {
    pub settings: Settings,
    /// The operator's consent to delete what lies before this time. A shorter retention needs it.
    pub delete_before: Option<Timestamp>,
    /// The generation that its node saw first, so that a repeat undoes no later command.
    #[serde(default)]
    pub given_on: Option<u64>,
}

impl SettingsChange {
    /// Refuses settings that are out of range, and a shorter retention that lacks consent.
    pub fn check(&self, map: &Map) -> Result<()> {
        let is_shorter = self.settings.retention.is_some_and(|retention| retention < map.retention);
        if is_shorter && self.delete_before.is_none() {
            return Err(Error::Invalid("a shorter retention deletes records: confirm it".into()));
        }
        self.settings.check()
    }
}

impl Map {
    /// Everything that a [`SettingsChange`] can change.
    pub fn settings(&self) -> (Duration, bool, Duration, u32) {
        (self.retention, self.is_retention_commanded, self.max_future, self.ranges_per_writer)
    }

    pub fn has_obeyed(&self, change: &SettingsChange) -> bool {
        change.settings.differences(self).is_empty()
            && (change.settings.retention.is_none() || self.is_retention_commanded)
    }
}

impl Settings {
    /// What a cluster is founded with, in place of a flag that is not given.
    pub const DEFAULT: Self = Self {
        retention: Some(DEFAULT_RETENTION),
        max_future: Some(DEFAULT_MAX_FUTURE),
        ranges_per_writer: Some(DEFAULT_RANGES_PER_WRITER),
    };

    #[must_use]
    pub fn or(self, other: Self) -> Self {
        Self {
            retention: self.retention.or(other.retention),
            max_future: self.max_future.or(other.max_future),
            ranges_per_writer: self.ranges_per_writer.or(other.ranges_per_writer),
        }
    }

    #[must_use]
    pub fn largest(self, other: Self) -> Self {
        Self {
            retention: self.retention.max(other.retention),
            max_future: self.max_future.max(other.max_future),
            ranges_per_writer: self.ranges_per_writer.max(other.ranges_per_writer),
        }
    }

    /// Describes each of these that is given and is not in force, as in `--retention 7d (the cluster has 30d)`.
    pub fn differences(&self, map: &Map) -> Vec<String> {
        let durations = |wanted: Option<Duration>, in_force| {
            (wanted.map(show_duration), show_duration(in_force))
        };
        let ranges = self.ranges_per_writer.map(|count| count.to_string());
        let all = [
            ("retention", durations(self.retention, map.retention)),
            ("max-future", durations(self.max_future, map.max_future)),
            ("ranges-per-writer", (ranges, map.ranges_per_writer.to_string())),
        ];
        let describe = |(flag, (wanted, in_force)): (&str, (Option<String>, String))| {
            let differing = wanted.filter(|value| *value != in_force)?;
            Some(format!("--{flag} {differing} (the cluster has {in_force})"))
        };
        all.into_iter().filter_map(describe).collect()
    }

    pub fn check(&self) -> Result<()> {
        if self.retention.is_some_and(|retention| retention.is_zero()) {
            return Err(Error::Invalid("a retention of zero would keep nothing".into()));
        }
        match self.ranges_per_writer {
            Some(ranges) if !(1..=MAX_RANGES_PER_WRITER).contains(&ranges) => Err(Error::Invalid(
                format!("a writer has 1 to {MAX_RANGES_PER_WRITER} ranges, not {ranges}"),
            )),
            _ => Ok(()),
        }
    }
}

/// Writes a duration as a flag would give it, in the largest unit that divides it.
pub fn show_duration(duration: Duration) -> String {
    const SECOND: u128 = 1_000_000_000;
    let units = [
        (86_400 * SECOND, "d"),
        (3600 * SECOND, "h"),
        (60 * SECOND, "m"),
        (SECOND, "s"),
        (SECOND / 1000, "ms"),
    ];
    let fitting = units.into_iter().find(|&(length, _)| duration.as_nanos().is_multiple_of(length));
    let (length, unit) = fitting.unwrap_or((1, "ns"));
    format!("{}{unit}", duration.as_nanos() / length)
}

/// How many ranges an epoch gets for so many writers. A lone one has one, which costs least.
pub fn ranges_for(writers: u32, ranges_per_writer: u32) -> u32 {
    if writers > 1 { writers.saturating_mul(ranges_per_writer).min(MAX_RANGES) } else { 1 }
}

pub fn check_ranges(ranges: u32) -> Result<()> {
    if (1..=MAX_RANGES).contains(&ranges) {
        return Ok(());
    }
    Err(Error::Invalid(format!("an epoch has 1 to {MAX_RANGES} ranges, not {ranges}")))
}
