//! The settings that hold for a whole cluster, as flags and commands give them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use treering_core::{Error, Result, Timestamp};

/// The most ranges that an epoch may have.
pub const MAX_RANGES: u32 = 4096;
pub const DEFAULT_RANGES_PER_WRITER: u32 = 4;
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

/// What the map remembers of the members' flags.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Votes {
    /// The last that won. They win once, so that they do not undo a later command.
    pub carried: Settings,
    /// How many nodes may coordinate, counting those that a fault has taken off the map.
    pub electorate: u32,
}

impl Settings {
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
