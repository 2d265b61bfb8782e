//! `treering imports`.

use anyhow::Result;
use reqwest::Method;
use serde::Deserialize;
use treering_client::show_time;
use treering_core::{Tenant, Timestamp};

use super::{Target, print};

#[derive(clap::Args)]
pub struct Args {
    /// Whose times [default: the credentials' one tenant, or else anonymous].
    #[arg(long, env = "TREERING_TENANT", value_parser = Tenant::new)]
    tenant: Option<Tenant>,
    #[command(flatten)]
    target: Target,
}

#[derive(Deserialize)]
struct Fence {
    signal: String,
    first_ms: i64,
    last_ms: i64,
}

pub async fn run(Args { tenant, target }: Args) -> Result<()> {
    let request = target.request(Method::GET, "/api/v1/imports")?;
    let request = tenant.iter().fold(request, |it, name| it.header("x-scope-orgid", name.as_str()));
    let fences: Vec<Fence> = target.send(request).await?.json().await?;
    if fences.is_empty() {
        return print("no import has closed any time to senders");
    }
    fences.into_iter().try_for_each(|Fence { signal, first_ms, last_ms }| {
        let records = if signal == "logs" { "lines" } else { "OTLP deltas" };
        let [first, last] = [first_ms, last_ms].map(|ms| show_time(Timestamp::from_millis(ms)));
        print(format!("senders' {records} are refused from {first} to {last}"))
    })
}
