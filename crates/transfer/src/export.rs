//! `treering export`: writes a tenant's records as Parquet, one file for each window.

mod earlier_rows;
mod same_scrapes;
mod scans;

use std::{fs, path::PathBuf, pin::pin};

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use treering_client::{Target, print};
use treering_core::{METRIC_NAME, Signal};
use treering_eval::http::now;
use treering_segments::replica::REPLICA_LIST_LABEL;

use self::{earlier_rows::EarlierRows, scans::Scans};
use super::{Scope, Window, show_millis};

/// Senders may still be sending the records of a window that ended less long ago.
const SETTLED_AFTER_MS: i64 = 600_000;
/// One scan already reads many parts at once. A second hides the gaps between scans.
const WINDOWS_AT_ONCE: usize = 2;
const PART: &str = "-part.parquet";

#[derive(clap::Args)]
pub struct Args {
    /// Files go to FOLDER/SIGNAL, or with --tenant to FOLDER/tenant=NAME/SIGNAL. Those that are there are added to.
    folder: PathBuf,
    #[command(flatten)]
    scope: Scope,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { mut folder, scope, target }: Args) -> Result<()> {
    let windows = scope.windows()?;
    let length = scope.window_ms();
    let scans = Scans::new(&target, &scope)?;
    let signal = scope.signal.into();
    folder.extend(scope.tenant.iter().map(|tenant| format!("tenant={tenant}")));
    folder.push(scope.signal.name());
    fs::create_dir_all(&folder).with_context(|| format!("cannot make {}", folder.display()))?;
    // Two runs would write to one unfinished file, and each replace rows that the other has added.
    let lock = fs::File::open(&folder)?;
    lock.try_lock()
        .with_context(|| format!("another export is writing to {}", folder.display()))?;

    let names = fs::read_dir(&folder)?.map(|entry| Ok(entry?.file_name().display().to_string()));
    let names = names.collect::<Result<Vec<_>>>()?;

    let place_of = |window: &Window| {
        let from_ms = window.first_ms - window.first_ms.rem_euclid(length);
        let stem = show_millis(from_ms).replace(':', "");
        let earlier = names.iter().find_map(|name| Some((name, offsets_of(name, &stem, length)?)));
        (from_ms, stem, earlier)
    };
    let export = async |window @ Window { mut first_ms, mut last_ms }| {
        let (from_ms, stem, earlier) = place_of(&window);
        // The file that replaces another has that one's times too.
        if let Some((_, [first, last])) = earlier {
            first_ms = first_ms.min(from_ms + first);
            last_ms = last_ms.max(from_ms + last);
        }
        let window = Window { first_ms, last_ms };
        let part = format!("-{}-{}{PART}", first_ms - from_ms, last_ms - from_ms);
        let [whole, part, unfinished] =
            [".parquet", &part, ".tmp"].map(|end| folder.join(format!("{stem}{end}")));
        let is_whole =
            last_ms - first_ms + 1 == length && last_ms + SETTLED_AFTER_MS < now().millis();
        let mut rows = scans.download(window, None, &unfinished).await?;
        let mut differs = true;
        if let Some((name, _)) = earlier {
            let path = folder.join(name);
            let mut earlier = EarlierRows::read(&path, signal)
                .with_context(|| format!("cannot read {}: restore or remove it", path.display()))?;
            earlier.note_all(&unfinished)?;
            let spare = unfinished.with_extension("2.tmp");
            if signal == Signal::Metrics && earlier.has_due() {
                let replicas = format!(r#"{{{METRIC_NAME}=~".+", {REPLICA_LIST_LABEL}=~".*"}}"#);
                scans.download(window, Some(&replicas), &spare).await?;
                earlier.find_repeated_scrapes(&spare, &unfinished)?;
                fs::remove_file(&spare)?;
            }
            if earlier.has_due() {
                rows = earlier.complete(&unfinished, &spare).await?;
                fs::rename(&spare, &unfinished)?;
            }
            differs = earlier.differs();
        }
        if whole.exists() && !differs {
            fs::remove_file(&unfinished)?;
            return Ok(format!("{}: there already", whole.display()));
        }
        let path = if is_whole || whole.exists() { &whole } else { &part };
        // By way of the earlier part's name, so that no record is ever in two files.
        let replaced = earlier.map_or(path.clone(), |(name, _)| folder.join(name));
        fs::rename(&unfinished, &replaced)?;
        fs::rename(&replaced, path)?;
        anyhow::Ok(format!("{}: {rows} rows", path.display()))
    };
    // Any window may have had late records. But a run that resumes does the new work first.
    let mut windows = Vec::from_iter(windows);
    windows.sort_by_cached_key(|window| {
        place_of(window).2.is_some_and(|(name, _)| !name.ends_with(PART))
    });
    let total = windows.len();
    let mut files = pin!(stream::iter(windows).map(export).buffered(WINDOWS_AT_ONCE).enumerate());
    while let Some((done, outcome)) = files.next().await {
        let file = outcome.context("stopped: to go on, run the same command again")?;
        print(format!("{file} ({} of {total})", done + 1))?;
    }
    Ok(())
}

/// A file's first and last millisecond, counted from the time that `stem` names.
fn offsets_of(name: &str, stem: &str, length: i64) -> Option<[i64; 2]> {
    let offsets = match name.strip_prefix(stem)? {
        ".parquet" => return Some([0, length - 1]),
        part => part.strip_prefix('-')?.strip_suffix(PART)?,
    };
    let (first, last) = offsets.split_once('-')?;
    Some([first.parse::<u32>().ok()?, last.parse().ok()?].map(i64::from))
}
