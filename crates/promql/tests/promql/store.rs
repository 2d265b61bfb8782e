//! Puts the same samples into storage in different ways.

use std::sync::Arc;

use treering_core::{Labels, Sink, Tenant, Timestamp};
use treering_engine::{Phase, local::Local};
use treering_metrics::{Histogram, MetricsEngine, SampleBatch};

#[derive(Clone, Debug)]
pub enum Sample {
    Float(f64),
    Histogram(Box<Histogram>),
}

pub type Data = Vec<(Labels, Vec<(i64, Sample)>)>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Layout {
    Head,
    Flushed,
    Compacted,
    /// Many epochs, with neighbouring samples in compacted files, flushed ones and heads.
    Scattered,
}

pub const LAYOUTS: [Layout; 4] =
    [Layout::Head, Layout::Flushed, Layout::Compacted, Layout::Scattered];

/// When each epoch starts, in seconds after the first sample, and its number of ranges.
const EPOCHS: [(i64, u32); 7] =
    [(15, 3), (50, 1), (130, 4), (300, 2), (660, 7), (1860, 3), (2820, 5)];

pub async fn store(data: &Data, layout: Layout) -> Local {
    let local = Local::new(Arc::new(MetricsEngine::default())).await.unwrap();
    let local = local.with_worker(treering_promql::work);
    if layout == Layout::Scattered {
        let first = data.iter().filter_map(|series| Some(series.1.first()?.0)).min();
        for (after, ranges) in EPOCHS {
            local
                .scale(Timestamp::from_millis(first.unwrap_or(0) + after * 1000), ranges)
                .await
                .unwrap();
        }
    }
    let rounds = if matches!(layout, Layout::Head | Layout::Flushed) { 1 } else { 4 };
    for round in 0..rounds {
        write(&local, data, round, rounds).await;
        if !matches!((layout, round), (Layout::Head, _) | (Layout::Scattered, 3)) {
            local.flush().await.unwrap();
        }
        if matches!((layout, round), (Layout::Compacted, 3) | (Layout::Scattered, 1)) {
            local.compact(Phase::Closed).await.unwrap();
        }
    }
    local.cold()
}

/// Writes one in `rounds` of each series' samples.
pub async fn write(local: &Local, data: &Data, round: usize, rounds: usize) {
    let mut batch = SampleBatch::new(&Tenant::default());
    for (labels, samples) in data {
        batch.series(labels.iter());
        for (time, sample) in samples.iter().skip(round).step_by(rounds) {
            match sample {
                Sample::Float(value) => batch.float(*time, *value),
                Sample::Histogram(histogram) => batch.histogram(*time, histogram),
            }
        }
    }
    let refusals = local.write(Arc::new(batch)).await.unwrap();
    assert!(refusals.is_empty(), "{refusals}");
}
