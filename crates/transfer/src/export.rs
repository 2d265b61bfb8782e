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

    let export = async |window @ Window { first_ms, last_ms }| {
        let stem = show_millis(first_ms - first_ms.rem_euclid(length)).replace(':', "");
        let [whole, part, unfinished] =
            [".parquet", "-part.parquet", ".tmp"].map(|end| folder.join(format!("{stem}{end}")));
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
        // By way of the part's name, so that no record is ever in two files.
        fs::rename(&unfinished, &part)?;
        let path = if is_whole { &whole } else { &part };
        fs::rename(&part, path)?;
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
