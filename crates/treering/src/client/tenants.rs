//! `treering tenants`.

use anyhow::Result;
use bytesize::ByteSize;
use reqwest::Method;

use super::{Target, print, show_time, table};
use crate::serve::tenants::Report;

/// How far back a rate usually reaches.
const RATE_SECONDS: f64 = 120.0;

#[derive(clap::Args)]
pub struct Args {
    /// Print the node's reply.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { json, target }: Args) -> Result<()> {
    let reply = target.send(target.request(Method::GET, "/admin/tenants")?).await?;
    if json {
        return print(reply.text().await?);
    }
    let Report { tenants, counted_seconds, unanswered } = reply.json().await?;
    let all_bytes: f64 = tenants.values().flat_map(|usage| usage.bytes_per_second).sum();
    let rows = tenants.iter().map(|(tenant, usage)| {
        let bytes: f64 = usage.bytes_per_second.iter().sum();
        let share = format!("{:.1}%", 100.0 * bytes / all_bytes.max(f64::MIN_POSITIVE));
        let rates = usage.records_per_second.map(|rate| format!("{rate:.1}"));
        let rest = [usage.active_series.to_string(), ByteSize(bytes as u64).to_string(), share];
        [tenant.to_string()].into_iter().chain(rates).chain(rest).collect()
    });
    print(table(
        &["Tenant", "Samples/s", "Lines/s", "Spans/s", "Series", "Bytes/s", "Share"],
        rows,
    ))?;
    if counted_seconds < RATE_SECONDS {
        print(format!(
            "\nRates are of the last {counted_seconds:.0} s, since a gateway left or the cluster started."
        ))?;
    }
    for (tenant, usage) in &tenants {
        for refused in &usage.refusals {
            let unit = if refused.is_of_requests { "requests" } else { "records" };
            let count = refused.count;
            let signal = &refused.signal;
            let reason = &refused.reason;
            // Both are the sender's text, and this is a terminal.
            let [sender, example] =
                [&refused.sender, &refused.example].map(|text| text.replace(char::is_control, " "));
            let of = refused.service.iter().map(|service| format!(" of the service {service:?}"));
            let of = String::from_iter(of);
            let time = show_time(refused.last_time);
            print(format!(
                "\n{tenant}: {count} {unit} of {signal}{of} refused as {reason}, last at {time}"
            ))?;
            print(format!("  from {sender}\n  {example}"))?;
        }
    }
    unanswered
        .iter()
        .try_for_each(|node| print(format!("\n{node} did not answer, and is left out.")))
}
