//! Stores samples that a real Prometheus recorded, reads them back, and reports their size.
//!
//! `promtool tsdb dump DIR | cargo run --release -p treering-metrics --example recorded`

use std::{error::Error, io, sync::Arc};

use futures::TryStreamExt;
use treering_core::{Labels, Query, Sink, Tenant, TimeRange};
use treering_engine::{Phase, local::Local};
use treering_metrics::{MetricsEngine, SampleBatch, select};

/// Parses `{a="1", b="2"} value milliseconds`, leaving escapes in the labels as they are.
fn parse(line: &str) -> Option<(Labels, f64, i64)> {
    let (labels, sample) = line.strip_prefix('{')?.rsplit_once("\"} ")?;
    let labels = Labels::from_pairs(labels.split("\", ").filter_map(|l| l.split_once("=\"")));
    let (value, time_ms) = sample.split_once(' ')?;
    Some((labels, value.parse().ok()?, time_ms.parse().ok()?))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let local = Local::new(Arc::new(MetricsEngine::default())).await?;
    let mut batch = SampleBatch::new(&Tenant::default());
    let mut last = None;
    let mut checksum = 0u64;
    let digest = |time_ms: i64, value: f64| value.to_bits().rotate_left(17) ^ time_ms as u64;
    for line in io::stdin().lines() {
        let (labels, value, time_ms) = parse(&line?).ok_or("a line is not from promtool")?;
        if last.as_ref() != Some(&labels) {
            batch.series(labels.iter());
            last = Some(labels);
        }
        batch.float(time_ms, value);
        checksum = checksum.wrapping_add(digest(time_ms, value));
    }
    assert!(local.write(Arc::new(batch)).await?.is_empty());
    local.flush().await?;
    local.compact(Phase::Closed).await?;

    let mut parts =
        select(&local.shard(&Query::default()), &[], TimeRange::ALL, Default::default()).await?;
    let mut series = 0;
    while let Some(part) = parts.try_next().await? {
        let mut reader = part.read();
        while let Some(read) = reader.next().await? {
            let samples = read.times.iter().zip(read.values);
            checksum = samples.fold(checksum, |sum, (&t, &v)| sum.wrapping_sub(digest(t, v)));
            series += 1;
        }
    }
    assert_eq!(checksum, 0, "what was read differs from what was written");
    let list = local.list();
    let samples = local.verify().await?;
    for (what, has_samples) in [("samples", true), ("labels", false)] {
        let files = list.iter().filter(|file| (file.records > 0) == has_samples);
        let bytes: u64 = files.map(|file| file.size + file.summary.len() as u64).sum();
        println!("{what}: {bytes} B, {:.3} B a sample", bytes as f64 / samples as f64);
    }
    println!("{series} series, {samples} samples");
    Ok(())
}
