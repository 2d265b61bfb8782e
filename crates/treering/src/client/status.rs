//! `treering status`.

use anyhow::Result;
use bytesize::ByteSize;
use treering_map::{Cordon, DatabaseState, DatabaseStatus, EpochStatus};

use super::{Target, print, settings, show_time, table};

#[derive(clap::Args)]
pub struct Args {
    /// Print everything, as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { json, target }: Args) -> Result<()> {
    let status = target.status().await?;
    if json {
        return print(serde_json::to_string_pretty(&status)?);
    }
    let writers = status.members.iter().filter(|member| member.roles.writer).count();
    print(format_args!(
        "generation {}, horizon {}, scaling {:?}\n{} nodes, {writers} writers ({} wanted), coordinator {}",
        status.generation,
        show_time(status.horizon),
        status.scaling,
        status.members.len(),
        status.wanted_writers,
        status.coordinator.as_deref().unwrap_or("none"),
    ))?;
    print(settings::describe(&status))?;
    for member in &status.members {
        if member.is_relieved {
            let address = &member.address;
            print(format_args!("{address} is relieved of clients: its databases need its cores"))?;
        }
        let cause = match member.cordon {
            Some(Cordon::Unreachable) => "no other node can call it",
            Some(Cordon::Slow) => "it is much slower than the other nodes",
            Some(Cordon::Store) => "the object store is slow for it, or fails it",
            None => continue,
        };
        print(format_args!("{} is cordoned: {cause}", member.address))?;
    }
    for member in &status.members {
        let databases = status.epochs.iter().flat_map(|epoch| &epoch.databases);
        let followed =
            databases.filter(|database| database.standby.as_ref() == Some(&member.address));
        let cold = followed.filter(|database| database.is_standby_cold);
        let ids = Vec::from_iter(cold.map(|database| database.id.as_str()));
        if !ids.is_empty() {
            print(format_args!(
                "{} is a cold standby of {}, so a failover would be slow: add writers or memory if this lasts",
                member.address,
                ids.join(", ")
            ))?;
        }
    }
    for database in status.epochs.iter().flat_map(|epoch| &epoch.databases) {
        for cause in damage(database) {
            print(format_args!("database {} is damaged: {cause}", database.id))?;
        }
    }
    status
        .epochs
        .iter()
        .map(|epoch| describe_epoch(epoch, epoch.start > Some(status.time)))
        .try_for_each(print)
}

fn describe_epoch(epoch: &EpochStatus, is_ahead: bool) -> String {
    let start = epoch.start.map_or("the beginning".into(), show_time);
    let usages = epoch.databases.iter().filter_map(|database| database.usage.as_ref());
    let usages = usages.chain(epoch.archived.as_ref().map(|archive| &archive.usage));
    let stored = ByteSize(usages.flat_map(|usage| usage.bytes).sum());
    let id = epoch.id;
    let ranges = epoch.archived.as_ref().map_or(epoch.databases.len(), |archive| archive.ranges);
    let title = format!("\nepoch {id}, from {start}: {ranges} ranges, {stored} in files");
    if epoch.archived.is_some() {
        return title + ", archived";
    }
    if epoch.databases.iter().all(|database| database.state == DatabaseState::Dormant) {
        return match epoch.databases.iter().filter(|database| database.keeper.is_some()).count() {
            _ if is_ahead => title + ", no owners yet",
            0 => title + ", all dormant",
            kept => format!("{title}, all dormant, {kept} with a keeper at work"),
        };
    }
    let headings =
        ["DATABASE", "FIRST KEY", "STATE", "OWNER", "LOAD", "UNFLUSHED", "STORED", "BACKLOG"];
    format!("{title}\n{}", table(&headings, epoch.databases.iter().map(row)).trim_fmt())
}

fn damage(database: &DatabaseStatus) -> &[String] {
    database.usage.as_ref().map_or(&[], |usage| &usage.damage)
}

fn row(database: &DatabaseStatus) -> Vec<String> {
    let state = match database.state {
        DatabaseState::Serving if !damage(database).is_empty() => "damaged".into(),
        state => format!("{state:?}").to_lowercase(),
    };
    let mut row = vec![
        database.id.clone(),
        format!("{:016x}", database.first_key.0),
        state,
        database.owner.clone().unwrap_or_default(),
    ];
    if let Some(usage) = &database.usage {
        row.push(format!("{}/s", ByteSize(usage.load_bytes_per_second)));
        let sizes =
            [usage.unflushed_bytes, usage.bytes.iter().sum(), usage.compaction_backlog_bytes];
        row.extend(sizes.map(|bytes| ByteSize(bytes).to_string()));
    }
    row
}
