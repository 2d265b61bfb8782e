//! `treering limits`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use reqwest::{Method, StatusCode};

use super::{Target, print, stored};
use crate::serve::RELABELLED_FROM;

#[derive(clap::Args)]
pub struct Args {
    /// A YAML file that replaces the limits of all tenants. Without one, it prints those in force.
    file: Option<PathBuf>,
    /// Confirm a shorter retention, which deletes the older records at once and for good.
    #[arg(long, requires = "file")]
    delete_older: bool,
    /// Relabel this tenant's samples of all times by the file, as for a backfill. A sample that is
    /// stored under other labels then counts twice if it is sent again.
    #[arg(long, requires = "file", value_name = "TENANT")]
    relabel_older: Option<String>,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { file, delete_older, relabel_older, target }: Args) -> Result<()> {
    let Some(path) = file else {
        let text = target.send(target.request(Method::GET, "/admin/limits")?).await?.text().await?;
        return print(text.trim_end());
    };
    let text = std::fs::read_to_string(&path)
        .with_context(|| format!("cannot read {}", path.display()))?;
    let request =
        target.request(Method::PUT, &format!("/admin/limits?delete_older={delete_older}"))?;
    let request = request.query(&[("relabel_older", relabel_older)]);
    let reply = target.reach(request.body(text)).await?;
    let start = reply.headers().get(RELABELLED_FROM).cloned();
    stored(reply, StatusCode::NO_CONTENT).await?;
    print("the limits are in force on every node")?;
    let Some(start) = start else { return Ok(()) };
    print(format!(
        "labels change for samples from {} on: earlier ones keep the rules of their time, unless \
         you add --relabel-older",
        start.to_str()?
    ))
}
