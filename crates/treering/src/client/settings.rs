//! `treering settings`.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, bail};
use humantime::parse_duration;
use reqwest::Method;
use treering_core::Timestamp;
use treering_map::{Settings, SettingsChange, Status, show_duration};

use super::{Target, print, show_time};

#[derive(clap::Args)]
pub struct Args {
    /// How long records are kept. A longer time admits older records at once. From then on, no
    /// node's --retention changes it.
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
    let settings = Settings { retention, max_future, ranges_per_writer };
    let before = target.status().await?;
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

/// Describes the settings, and then each flag of the nodes that differs from them.
pub(super) fn describe(status: &Status) -> String {
    let floor = if status.floor > Timestamp::MIN { show_time(status.floor) } else { "none".into() };
    let [retention, max_future] = [status.retention_seconds, status.max_future_seconds]
        .map(|seconds| show_duration(Duration::from_secs(seconds)));
    let ranges = status.ranges_per_writer;
    let keys = status.key_scheme;
    let mut lines = vec![format!(
        "retention {retention}, floor {floor}, max-future {max_future}, {ranges} ranges for each writer, keys {keys}"
    )];
    let mut ignored = BTreeMap::<_, Vec<_>>::new();
    for member in &status.members {
        for flag in &member.ignored_flags {
            ignored.entry(flag).or_default().push(member.address.as_str());
        }
    }
    lines.extend(
        ignored.iter().map(|(flag, nodes)| format!("{flag} is ignored on {}", nodes.join(", "))),
    );
    lines.join("\n")
}
