//! `treering limits`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use reqwest::{Method, StatusCode};

use super::{Target, print, stored};

#[derive(clap::Args)]
pub struct Args {
    /// A YAML file that replaces the limits of all tenants. Without one, it prints those in force.
    file: Option<PathBuf>,
    /// Confirm a shorter retention, which deletes the older records at once and for good.
    #[arg(long, requires = "file")]
    delete_older: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { file, delete_older, target }: Args) -> Result<()> {
    let Some(path) = file else {
        let text = target.send(target.request(Method::GET, "/admin/limits")?).await?.text().await?;
        return print(text.trim_end());
    };
    let text = std::fs::read_to_string(&path)
        .with_context(|| format!("cannot read {}", path.display()))?;
    let request =
        target.request(Method::PUT, &format!("/admin/limits?delete_older={delete_older}"))?;
    stored(target.reach(request.body(text)).await?, StatusCode::NO_CONTENT).await?;
    print("the limits are in force on every node")
}
