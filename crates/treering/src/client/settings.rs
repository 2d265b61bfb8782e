//! `treering settings`.

use std::time::Duration;

use anyhow::{Result, bail};
use humantime::parse_duration;
use reqwest::Method;
use treering_core::Timestamp;
use treering_map::{Settings, SettingsChange, Status};

use super::{Target, print, show_time};

#[derive(clap::Args)]
pub struct Args {
    /// How long records are kept. A longer time admits older records at once.
    #[arg(long, value_parser = parse_duration)]
    retention: Option<Duration>,
    /// Confirm a shorter retention, which deletes all older records at once and for good.
    #[arg(long, requires = "retention")]
    delete_older: bool,
    /// How far ahead a record may lie.
    #[arg(long, value_parser = parse_duration)]
    max_future: Option<Duration>,
    /// How many ranges new epochs have for each writer.
    #[arg(long)]
    ranges_per_writer: Option<u32>,
    #[command(flatten)]
    target: Target,
}

pub async fn run(args: Args) -> Result<()> {
    let Args { retention, delete_older, max_future, ranges_per_writer, target } = args;
    let (settings, before) =
        (Settings { retention, max_future, ranges_per_writer }, target.status().await?);
    if settings == Settings::default() {
        return print(describe(&before));
    }
    let now = Timestamp::from_millis(jiff::Timestamp::now().as_millisecond());
    let kept_from =
        |kept: Duration| now.plus_nanos(-i64::try_from(kept.as_nanos()).unwrap_or(i64::MAX));
    let is_shorter = |retention: &Duration| retention.as_secs() < before.retention_seconds;
    if let Some(shorter) = retention.filter(is_shorter).filter(|_| !delete_older) {
        bail!(
            "that would delete every record from before {}, for good: add --delete-older to do it",
            show_time(kept_from(shorter))
        );
    }
    let delete_before = retention.filter(|_| delete_older).map(kept_from);
    let request = target.request(Method::POST, "/admin/settings")?;
    target.send(request.json(&SettingsChange { settings, delete_before, given_on: None })).await?;
    print(describe(&target.status().await?))
}

pub(super) fn describe(status: &Status) -> String {
    let floor = if status.floor > Timestamp::MIN { show_time(status.floor) } else { "none".into() };
    format!(
        "retention {}, floor {floor}, max-future {}, {} ranges for each writer",
        show_seconds(status.retention_seconds),
        show_seconds(status.max_future_seconds),
        status.ranges_per_writer,
    )
}

/// In the largest unit that divides them, as a flag would give them.
fn show_seconds(seconds: u64) -> String {
    let units = [(86_400, 'd'), (3600, 'h'), (60, 'm')];
    let fitting = units.into_iter().find(|&(length, _)| seconds.is_multiple_of(length));
    let (length, unit) = fitting.unwrap_or((1, 's'));
    format!("{}{unit}", seconds / length)
}
