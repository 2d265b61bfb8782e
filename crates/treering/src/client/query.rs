//! `treering query`.

use anyhow::Result;
use serde_json::Value;

use super::{answer, print, question::Question};

const EXAMPLES: &str = r#"Examples:
  treering query 'sum by (job) (rate(process_cpu_seconds_total[1m]))' --since 10m --step 1m
  treering query '{service_name="checkout-api"} |= "timeout"' --limit 20
  treering query '{ status = error && duration > 100ms }' --tenant shop
  treering query 4bf92f3577b34da6a3ce929d0e0e4736 --json"#;

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// Print the API's reply, as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    question: Question,
}

pub async fn run(Args { json, question }: Args) -> Result<()> {
    let text = question.send(question.request()?).await?.text().await?;
    if json {
        return print(text);
    }
    let reply: Value = serde_json::from_str(&text)?;
    for note in ["warnings", "infos"].iter().flat_map(|kind| answer::items(&reply[kind])) {
        eprintln!("note: {}", answer::plain(note));
    }
    match answer::tabulate(&reply) {
        Some(table) => print(table.trim_fmt()),
        None => {
            eprintln!("the {} query matches nothing", question.language());
            Ok(())
        }
    }
}
