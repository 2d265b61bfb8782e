//! `treering queries`.

use anyhow::Result;
use bytesize::ByteSize;
use reqwest::{Method, StatusCode};

use super::{Target, print, stored, table};
use crate::serve::queries::Report;

const SHOWN_CHARACTERS: usize = 100;
const SHOWN_TEXTS: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    /// Stop the running query that has this id.
    #[arg(long, value_name = "ID")]
    cancel: Option<String>,
    /// How many to show.
    #[arg(long, default_value_t = 30)]
    limit: usize,
    /// Print the node's reply, which has them all, with their whole text.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { cancel, limit, json, target }: Args) -> Result<()> {
    if let Some(id) = cancel {
        let request = target.request(Method::DELETE, &format!("/admin/queries/{id}"))?;
        return stored(target.reach(request).await?, StatusCode::NO_CONTENT).await;
    }
    let reply = target.send(target.request(Method::GET, "/admin/queries")?).await?;
    if json {
        return print(reply.text().await?);
    }
    let Report { queries, texts, unanswered } = reply.json().await?;
    // It is the sender's text, and this is a terminal.
    let shown = |text: &str| {
        String::from_iter(text.replace(char::is_control, " ").chars().take(SHOWN_CHARACTERS))
    };
    let rows = queries.into_iter().take(limit).map(|query| {
        vec![
            query.id,
            query.status.map_or("running".into(), |status| status.to_string()),
            query.tenant.to_string(),
            format!("{:.2}", query.seconds),
            format!("{:.2}", query.cpu_seconds),
            ByteSize(query.bytes_fetched).to_string(),
            shown(&query.sender),
            shown(if query.text.is_empty() { &query.path } else { &query.text }),
        ]
    });
    print(table(
        &["Id", "Status", "Tenant", "Seconds", "CPU", "Fetched", "Sender", "Query"],
        rows,
    ))?;
    let rows = texts.into_iter().take(SHOWN_TEXTS.min(limit)).map(|load| {
        vec![
            format!("{:.2}", load.cores),
            format!("{:.1}", load.runs_per_second),
            load.tenant.to_string(),
            shown(&load.text),
        ]
    });
    print(format!(
        "\n{}",
        table(&["Cores", "Runs/s", "Tenant", "Query, over all its runs"], rows)
    ))?;
    unanswered
        .iter()
        .try_for_each(|node| print(format!("\n{node} did not answer, and is left out.")))
}
