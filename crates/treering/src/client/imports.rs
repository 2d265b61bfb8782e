//! `treering imports`.

use std::collections::BTreeMap;

use anyhow::Result;
use reqwest::Method;
use serde::Deserialize;
use treering_client::show_time;
use treering_core::Timestamp;

use super::{Target, print};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
}

#[derive(Deserialize)]
struct Fence {
    signal: String,
    first_ms: i64,
    last_ms: i64,
}

pub async fn run(Args { target }: Args) -> Result<()> {
    let reply = target.send(target.request(Method::GET, "/admin/imports")?).await?;
    let tenants: BTreeMap<String, Vec<Fence>> = reply.json().await?;
    if tenants.is_empty() {
        return print("no import has closed any time to senders");
    }
    for (tenant, fences) in tenants {
        for Fence { signal, first_ms, last_ms } in fences {
            let records = if signal == "logs" { "lines" } else { "OTLP deltas" };
            let [first, last] = [first_ms, last_ms].map(|ms| show_time(Timestamp::from_millis(ms)));
            print(format!("{tenant}: senders' {records} are refused from {first} to {last}"))?;
        }
    }
    Ok(())
}
