//! Volumes at which compaction and recovery change their way of working.

use std::{ops::Range, sync::Arc};

use futures::TryStreamExt;
use treering_core::{Refusals, Sink, Tenant, TimeRange};
use treering_engine::{Phase, local::Local};
use treering_metrics::{SampleBatch, select};

use crate::{labels, local, shard};

const SERIES: i64 = 50;

async fn send(local: &Local, series: Range<i64>, ticks: Range<i64>, offset: f64) -> Refusals {
    let mut batch = SampleBatch::new(&Tenant::default());
    for number in series {
        batch.series(labels(&format!("m{},number={number}", number % 3)).iter());
        ticks.clone().for_each(|tick| batch.float(tick * 1000, (tick * number) as f64 + offset));
    }
    local.write(Arc::new(batch)).await.unwrap()
}

#[tokio::test]
async fn very_long_series_survive_compaction_and_keep_their_identity_after_a_takeover() {
    const TICKS: i64 = 600_000;
    let local = local().await;
    // Its only samples are older than any that recovery reads.
    send(&local, SERIES..SERIES + 1, 0..10, 0.0).await;
    for first in (0..TICKS).step_by(50_000) {
        send(&local, 0..SERIES, first..first + 50_000, 0.0).await;
        local.flush().await.unwrap();
    }
    local.compact(Phase::Closed).await.unwrap();
    local.reopen().await.unwrap();
    assert!(send(&local, 0..SERIES + 1, 3..8, 0.0).await.is_empty());
    assert_eq!(send(&local, 0..SERIES + 1, 3..8, 0.5).await.count(), 5 * (SERIES as u64 + 1));
    local.flush().await.unwrap();
    assert_eq!(local.verify().await.unwrap(), (SERIES * TICKS + 10) as u64);

    let shard = shard(&local.cold(), &Tenant::default());
    let mut parts = select(&shard, &[], TimeRange::ALL, Default::default()).await.unwrap();
    let mut samples = 0;
    while let Some(part) = parts.try_next().await.unwrap() {
        let mut reader = part.read();
        while let Some(series) = reader.next().await.unwrap() {
            let number: i64 = series.labels.get("number").unwrap().parse().unwrap();
            let expected = (0..).map(|tick| (tick * 1000, (tick * number) as f64));
            let found = series.times.iter().copied().zip(series.values.iter().copied());
            assert!(found.eq(expected.take(series.times.len())));
            samples += series.times.len() as i64;
        }
    }
    assert_eq!(samples, SERIES * TICKS + 10);
    assert!(shard.query.stats().requests <= 3, "the parts share their requests");
}
