//! `treering status`.

use anyhow::Result;
use bytesize::ByteSize;
use comfy_table::{Table, presets};
use reqwest::Method;
use treering_cluster::{DatabaseState, EpochStatus, Status};

use super::{Target, show_time};

#[derive(clap::Args)]
pub struct Args {
    /// Print everything, as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { json, target }: Args) -> Result<()> {
    let status: Status =
        target.send(target.request(Method::GET, "/admin/status")?).await?.json().await?;
    if json {
        println!("{}", serde_json::to_string_pretty(&status)?);
        return Ok(());
    }
    println!(
        "generation {}, horizon {}, scaling {:?}",
        status.generation,
        show_time(status.horizon),
        status.scaling
    );
    let writers = status.members.iter().filter(|member| member.roles.writer).count();
    let coordinator = status.coordinator.as_deref().unwrap_or("none");
    println!(
        "{} nodes, {writers} writers ({} wanted), coordinator {coordinator}",
        status.members.len(),
        status.wanted_writers
    );
    status.epochs.iter().for_each(print_epoch);
    Ok(())
}

fn print_epoch(epoch: &EpochStatus) {
    let start = epoch.start.map_or("the beginning".into(), show_time);
    let usages = || epoch.databases.iter().filter_map(|database| database.usage.as_ref());
    let stored = ByteSize(usages().flat_map(|usage| usage.bytes).sum());
    print!(
        "\nepoch {}, from {start}: {} ranges, {stored} in files",
        epoch.id,
        epoch.databases.len()
    );
    if epoch.databases.iter().all(|database| database.state == DatabaseState::Dormant) {
        return println!(", all dormant");
    }
    let mut table = Table::new();
    table.load_preset(presets::NOTHING);
    table.set_header([
        "DATABASE",
        "FIRST KEY",
        "STATE",
        "OWNER",
        "LOAD",
        "UNFLUSHED",
        "STORED",
        "BACKLOG",
    ]);
    for database in &epoch.databases {
        let mut row = vec![
            database.id.clone(),
            format!("{:016x}", database.first_key.0),
            format!("{:?}", database.state).to_lowercase(),
            database.owner.clone().unwrap_or_default(),
        ];
        if let Some(usage) = &database.usage {
            row.push(format!("{}/s", ByteSize(usage.load_bytes_per_second)));
            let sizes =
                [usage.unflushed_bytes, usage.bytes.iter().sum(), usage.compaction_backlog_bytes];
            row.extend(sizes.map(|bytes| ByteSize(bytes).to_string()));
        }
        table.add_row(row);
    }
    println!("\n{}", table.trim_fmt());
}
