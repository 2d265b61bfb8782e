//! `treering init`: past epochs, laid out before a backfill.

use anyhow::{Context, Result, ensure};
use treering_core::{KeyScheme, Timestamp};
use treering_map::MAX_RANGES;

use crate::bucket::{Bucket, Traffic};

#[derive(clap::Args)]
pub struct Args {
    /// The bucket and prefix, such as s3://BUCKET/PREFIX.
    #[arg(long, env = "TREERING_STORE")]
    store: Bucket,
    /// Each epoch's start in RFC 3339, and its number of ranges. The first reaches back for ever.
    #[arg(long, required = true, value_name = "TIME=RANGES,…", value_delimiter = ',', value_parser = parse_epoch)]
    history: Vec<(Timestamp, u32)>,
    /// How labels make keys in a new bucket, as for `treering serve`.
    #[arg(long, env = "TREERING_KEYS", value_name = "SCHEME", default_value_t)]
    keys: KeyScheme,
}

pub async fn run(args: Args) -> Result<()> {
    let store = args.store.connect(Traffic::Command)?;
    args.store.probe(&store).await?;
    let created = treering_database::init(store, &args.history, args.keys, rand::random()).await?;
    ensure!(created, "{} already holds a cluster: choose an empty prefix", args.store);
    println!("Laid out {} epochs in {}.", args.history.len(), args.store);
    Ok(())
}

pub fn parse_epoch(text: &str) -> Result<(Timestamp, u32)> {
    let (time, ranges) =
        text.split_once('=').context("expected TIME=RANGES, such as 2027-01-01T00:00:00Z=12")?;
    let nanos = time.trim().parse::<jiff::Timestamp>()?.as_nanosecond().try_into()?;
    let ranges = ranges.trim().parse()?;
    ensure!((1..=MAX_RANGES).contains(&ranges), "an epoch has 1 to {MAX_RANGES} ranges");
    Ok((Timestamp(nanos), ranges))
}
