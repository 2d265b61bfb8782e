//! `treering export`: writes a tenant's records as Parquet, one file for each window.

use std::{cell::RefCell, fs, path::PathBuf, pin::pin};

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use reqwest::Method;
use treering_client::{Target, print};
use treering_eval::http::now;

use super::{Scope, Source, Window, parquet_file::ParquetFile, rows, show_millis, source::Reader};

/// Senders may still be sending the records of a window that ended less long ago.
const SETTLED_AFTER_MS: i64 = 600_000;
const PART: &str = "-part.parquet";

#[derive(clap::Args)]
pub struct Args {
    /// Files go to FOLDER/SIGNAL, or with --tenant to FOLDER/tenant=NAME/SIGNAL. Whole ones that are there are kept.
    folder: PathBuf,
    #[command(flatten)]
    scope: Scope,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { mut folder, scope, target }: Args) -> Result<()> {
    let (windows, length) = (scope.windows()?, scope.window_ms());
    let source = Source::new(target.request(Method::GET, "")?, &scope);
    let reader = Reader::new(&source, scope.signal).await?;
    folder.extend(scope.tenant.iter().map(|own| format!("tenant={own}")));
    folder.push(["metrics", "logs", "traces"][scope.signal as usize]);
    fs::create_dir_all(&folder).with_context(|| format!("cannot make {}", folder.display()))?;

    let names = fs::read_dir(&folder)?.map(|own| Ok(own?.file_name().display().to_string()));
    let names = names.collect::<Result<Vec<_>>>()?;

    let export = async |Window { mut first_ms, mut last_ms }| {
        let from_ms = first_ms - first_ms.rem_euclid(length);
        let stem = show_millis(from_ms).replace(':', "");
        let earlier = names.iter().find_map(|name| Some((name, offsets_of(name, &stem)?)));
        // The file that replaces a part has that one's times too.
        if let Some((_, [first, last])) = earlier {
            (first_ms, last_ms) = (first_ms.min(from_ms + first), last_ms.max(from_ms + last));
        }
        let window = Window { first_ms, last_ms };
        let part = format!("-{}-{}{PART}", first_ms - from_ms, last_ms - from_ms);
        let [whole, part, unfinished] =
            [".parquet", &part, ".tmp"].map(|end| folder.join(format!("{stem}{end}")));
        let is_whole =
            last_ms - first_ms + 1 == length && last_ms + SETTLED_AFTER_MS < now().millis();
        if whole.exists() {
            return Ok(format!("{}: there already", whole.display()));
        }
        let file = ParquetFile::create(&unfinished, rows::schema(scope.signal));
        let file =
            RefCell::new(file.with_context(|| format!("cannot write {}", unfinished.display()))?);
        reader.read(window, async |batch| rows::write(batch, &mut file.borrow_mut())).await?;
        let rows = file.into_inner().finish()?;
        let path = if is_whole { &whole } else { &part };
        // By way of the earlier part's name, so that no record is ever in two files.
        let replaced = earlier.map_or(path.clone(), |(name, _)| folder.join(name));
        fs::rename(&unfinished, &replaced)?;
        fs::rename(&replaced, path)?;
        anyhow::Ok(format!("{}: {rows} rows", path.display()))
    };
    let total = windows.clone().count();
    let mut files =
        pin!(stream::iter(windows).map(export).buffered(scope.windows_at_once()).enumerate());
    while let Some((done, outcome)) = files.next().await {
        let file = outcome.context("stopped: to go on, run the same command again")?;
        print(format!("{file} ({} of {total})", done + 1))?;
    }
    Ok(())
}

/// A part's first and last millisecond, counted from the time that `stem` names.
fn offsets_of(name: &str, stem: &str) -> Option<[i64; 2]> {
    let offsets = name.strip_prefix(stem)?.strip_prefix('-')?.strip_suffix(PART)?;
    let (first, last) = offsets.split_once('-')?;
    Some([first.parse::<u32>().ok()?, last.parse().ok()?].map(i64::from))
}
