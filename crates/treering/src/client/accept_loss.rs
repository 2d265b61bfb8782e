//! `treering accept-loss`.

use anyhow::Result;
use reqwest::Method;

use super::{Target, print};

#[derive(clap::Args)]
pub struct Args {
    /// The object, as a failed query or `treering fsck` names it. Restoring it later has no effect.
    /// `writer/ID/log/all` stands for every lost slot of that log.
    object: String,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { object, target }: Args) -> Result<()> {
    let request = target.request(Method::POST, "/admin/accept-loss")?.json(&object);
    let losses: Vec<String> = target.send(request).await?.json().await?;
    print(format!("Queries now answer without:\n  {}", losses.join("\n  ")))
}
