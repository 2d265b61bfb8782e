//! `treering explain`: runs a query, and shows what it took instead of its answer.

use std::time::Instant;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use serde_json::json;
use treering_core::Stats;
use treering_query::STATS_HEADER;

use super::{print, question::Question, table};

/// S3's list price. Queries only read.
const DOLLARS_PER_MILLION_GETS: f64 = 0.4;

#[derive(clap::Args)]
pub struct Args {
    /// Print the figures as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    question: Question,
}

pub async fn run(Args { json, question }: Args) -> Result<()> {
    let request = question.request()?.header(STATS_HEADER, "1");
    let started = Instant::now();
    let response = question.send(request).await?;
    let header = response
        .headers()
        .get(STATS_HEADER)
        .context("the reply has no statistics, which a confined reader is not given")?;
    let stats: Stats = serde_json::from_slice(header.as_bytes())?;
    let answer_bytes = response.bytes().await?.len() as u64;
    let seconds = started.elapsed().as_secs_f64();
    let dollars = stats.requests as f64 * DOLLARS_PER_MILLION_GETS / 1e6;
    if json {
        let mut figures = json!(stats);
        figures["seconds"] = seconds.into();
        figures["request_dollars"] = dollars.into();
        return print(format_args!("{figures:#}"));
    }

    let databases: Vec<_> = stats.databases.iter().collect();
    let epochs = databases.chunk_by(|a, b| a.epoch == b.epoch).map(|epoch| {
        let names: Vec<_> = epoch.iter().map(ToString::to_string).collect();
        ("", names.join(" "))
    });
    let share = |read, pruned| format!("{read} read, {pruned} pruned");
    let rows =
        [("databases", format!("{} visited", databases.len()))].into_iter().chain(epochs).chain([
            ("files", share(stats.files_read, stats.files_pruned)),
            ("blocks", share(stats.blocks_read, stats.blocks_pruned)),
            ("records", format!("{} scanned", stats.records_scanned)),
            (
                "requests",
                format!(
                    "{} past the caches, for {}",
                    stats.requests,
                    ByteSize(stats.bytes_fetched)
                ),
            ),
            (
                "cost",
                format!("${dollars:.7} in requests, at ${DOLLARS_PER_MILLION_GETS:.2} a million"),
            ),
            ("answer", format!("{} in {:.1} ms", ByteSize(answer_bytes), seconds * 1000.0)),
        ]);
    let rows = rows.map(|(name, figures)| vec![name.to_owned(), figures]);
    print(table(&["language", &question.language().to_string()], rows).trim_fmt())
}
