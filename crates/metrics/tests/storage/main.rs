//! Tests of sample storage through its public interface.

mod churn;
mod collisions;
mod cutovers;
mod damage;
mod durability;
mod followers;
mod gaps;
mod grants;
mod hot_names;
mod hot_selectors;
mod kin;
mod late;
mod limits;
mod look_ups;
mod losses;
mod model;
mod pairs;
mod reading;
mod revisions;
mod rivals;
mod seeds;
mod together;
mod unchecked;
mod variants;
mod volume;
mod waves;

use std::{collections::BTreeMap, sync::Arc};

use futures::TryStreamExt;
use treering_core::{
    Batch, Key, KeyScheme, KeySet, Labels, Matcher, Query, QueryLimits, Refusals, Result, Sink,
    Tenant, TimeRange, Timestamp, wire,
};
use treering_engine::{Shard, local::Local};
use treering_metrics::{Histogram, MetricsEngine, SampleBatch, Span, select};

/// A sample's value, compared bit for bit.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Value {
    Float(u64),
    Histogram(bytes::Bytes),
}

type Row = (Labels, i64, Value);
type Answer = BTreeMap<Labels, BTreeMap<i64, Value>>;

fn float(value: f64) -> Value {
    Value::Float(value.to_bits())
}

fn histogram(sum: f64, buckets: &[f64]) -> Value {
    Value::Histogram(wire::encode(&Histogram {
        schema: -53,
        sum,
        count: buckets.iter().sum(),
        positive_spans: vec![Span { offset: -3, length: buckets.len() as u32 }],
        positive_buckets: buckets.to_vec(),
        custom_values: vec![0.1, 2.5, f64::INFINITY],
        ..Histogram::default()
    }))
}

/// Parses `name,a=1,b=2`.
fn labels(text: &str) -> Labels {
    Labels::from_pairs(text.split(',').map(|l| l.split_once('=').unwrap_or(("__name__", l))))
}

fn millis(first: i64, last: i64) -> TimeRange {
    TimeRange::inclusive(Timestamp::from_millis(first), Timestamp::from_millis(last))
}

fn batch(tenant: &Tenant, rows: &[Row]) -> SampleBatch {
    keyed_batch(tenant, KeyScheme::default(), rows)
}

fn keyed_batch(tenant: &Tenant, key_scheme: KeyScheme, rows: &[Row]) -> SampleBatch {
    let mut batch = SampleBatch::keyed(tenant, key_scheme);
    for series in rows.chunk_by(|a, b| a.0 == b.0) {
        batch.series(series[0].0.iter());
        for (_, time_ms, value) in series {
            match value {
                Value::Float(bits) => batch.float(*time_ms, f64::from_bits(*bits)),
                Value::Histogram(bytes) => batch.histogram(*time_ms, &wire::decode(bytes).unwrap()),
            }
        }
    }
    batch
}

async fn local() -> Local {
    Local::new(Arc::new(MetricsEngine::default())).await.unwrap()
}

async fn write(local: &Local, rows: &[Row]) -> Refusals {
    local.write(Arc::new(keyed_batch(&Tenant::default(), local.key_scheme(), rows))).await.unwrap()
}

/// A third of the seeds have the scheme of older buckets.
fn scheme_of(seed: u64) -> KeyScheme {
    if seed.is_multiple_of(3) { KeyScheme::ByName } else { KeyScheme::ByJob }
}

/// Where the default tenant's series of a metric lie.
fn keys_of(key_scheme: KeyScheme, name: &str) -> KeySet {
    key_scheme.series_keys(&Tenant::default(), &[Matcher::equal("__name__", name)])
}

/// The first key of a series' family.
fn family_of(key_scheme: KeyScheme, series: &Labels) -> Key {
    let batch = keyed_batch(&Tenant::default(), key_scheme, &[(series.clone(), 0, float(0.0))]);
    batch.places()[0].0.of_same_name().first
}

fn shard(local: &Local, tenant: &Tenant) -> Shard {
    local.shard(&Query::new(tenant.clone(), QueryLimits::default()))
}

/// Reads a selection, and checks that each series comes once, in order and not empty. Of a pair it
/// gives the first replica's sample at each time.
async fn read(shard: &Shard, matchers: &[Matcher], time: TimeRange) -> Result<Answer> {
    let mut parts = select(shard, matchers, time, Default::default()).await?;
    let mut answer = Answer::new();
    while let Some(part) = parts.try_next().await? {
        let mut reader = part.read();
        while let Some(series) = reader.next().await? {
            let mut samples = BTreeMap::new();
            for replica in series.replicas() {
                assert!(replica.times.is_sorted() && replica.histogram_times.is_sorted());
                let floats = replica.times.iter().zip(replica.values).map(|(&t, &v)| (t, float(v)));
                let histograms = replica.histogram_times.iter().zip(replica.histograms);
                let histograms = histograms.map(|(&t, h)| (t, Value::Histogram(wire::encode(h))));
                let mut all: BTreeMap<_, _> = floats.chain(histograms).collect();
                assert_eq!(all.len(), replica.times.len() + replica.histogram_times.len());
                assert!(!all.is_empty());
                all.append(&mut samples);
                samples = all;
            }
            assert!(answer.insert(Labels::from_packed(series.labels.packed()), samples).is_none());
        }
    }
    Ok(answer)
}

async fn read_all(local: &Local) -> Answer {
    read(&shard(local, &Tenant::default()), &[], TimeRange::ALL).await.unwrap()
}
