//! `treering scale`.

use anyhow::{Context, Result};
use reqwest::Method;
use serde::{Deserialize, Serialize};
use treering_core::Timestamp;
use treering_map::Scaling;

use super::{Target, print, show_time};

#[derive(clap::Args)]
pub struct Args {
    /// The number of ranges, which then holds, or "auto" to follow the number of writers.
    #[arg(value_parser = parse_scaling)]
    ranges: Scaling,
    #[command(flatten)]
    target: Target,
}

/// The newest epoch, after a change.
#[derive(Serialize, Deserialize)]
pub struct Scaled {
    pub epoch: u32,
    pub ranges: usize,
    /// `None` if it is already in force.
    pub start: Option<Timestamp>,
}

fn parse_scaling(text: &str) -> Result<Scaling> {
    match text {
        "auto" => Ok(Scaling::Automatic),
        number => Ok(Scaling::Fixed(number.parse().context("expected a number, or \"auto\"")?)),
    }
}

pub async fn run(Args { ranges, target }: Args) -> Result<()> {
    let request = target.request(Method::POST, "/admin/scale")?.json(&ranges);
    let Scaled { epoch, ranges, start } = target.send(request).await?.json().await?;
    print(match start {
        Some(start) => format!(
            "Epoch {epoch} has {ranges} ranges, and takes the records from {}.",
            show_time(start)
        ),
        None => format!("Epoch {epoch} has {ranges} ranges, and is in force."),
    })
}
