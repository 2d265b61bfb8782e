//! Numbered records of all three signals, as the real engines take them and give them back.

use std::sync::Arc;

use futures::TryStreamExt;
use opentelemetry_proto::tonic::{
    collector::trace::v1::ExportTraceServiceRequest,
    trace::v1::{ResourceSpans, ScopeSpans, Span},
};
use prost::Message;
use treering_context::Engines;
use treering_core::{
    Batch, Labels, LabelsRef, Result, SERVICE_NAME, Signal, Tenant, TimeRange, Timestamp,
};
use treering_engine::Shard;
use treering_logs::{LogBatchBuilder, LogEngine, Order, Select};
use treering_metrics::{MetricsEngine, SampleBatch, SeriesLimit};
use treering_traces::{Reader, Search, SpanBatch, SpanEngine};

/// How many active series a tenant may have on one writer.
pub const SERIES_LIMIT: u32 = 48;

/// All else about a record follows from these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Record {
    /// The number of its series, stream or trace.
    pub source: u32,
    pub time_ms: i64,
}

pub fn engines() -> Engines {
    let limit = SeriesLimit::new(u64::MAX, Some(SERIES_LIMIT as usize));
    [
        Arc::new(MetricsEngine::new(limit)),
        Arc::new(LogEngine::default()),
        Arc::new(SpanEngine::default()),
    ]
}

impl Record {
    fn value(self) -> f64 {
        f64::from(self.source) + (self.time_ms % 1000) as f64
    }

    fn time(self) -> Timestamp {
        Timestamp::from_millis(self.time_ms)
    }

    fn span(self) -> Span {
        Span {
            trace_id: (u128::from(self.source) + 1).to_be_bytes().into(),
            span_id: self.time_ms.to_be_bytes().into(),
            name: "work".into(),
            start_time_unix_nano: self.time().0 as u64,
            end_time_unix_nano: self.time().0 as u64 + 1000,
            ..Span::default()
        }
    }
}

pub fn batch(tenant: &Tenant, signal: Signal, records: &[Record]) -> Arc<dyn Batch> {
    match signal {
        Signal::Metrics => {
            let mut batch = SampleBatch::new(tenant);
            for record in records {
                let name = format!("m{}", record.source % 5);
                let labels = [("__name__", name), ("source", record.source.to_string())];
                batch.series(Labels::from_pairs(labels).iter());
                batch.float(record.time_ms, record.value());
            }
            Arc::new(batch)
        }
        Signal::Logs => {
            let mut builder = LogBatchBuilder::new(tenant);
            for record in records {
                let service = (record.source % 5).to_string();
                builder.stream(Labels::from_pairs([(SERVICE_NAME, service)]).iter());
                builder.push(record.time(), &record.source.to_string(), LabelsRef::default());
            }
            Arc::new(builder.finish())
        }
        Signal::Traces => {
            let spans = records.iter().map(|record| record.span()).collect();
            let scope_spans = vec![ScopeSpans { spans, ..ScopeSpans::default() }];
            let resource_spans = vec![ResourceSpans { scope_spans, ..ResourceSpans::default() }];
            let body = ExportTraceServiceRequest { resource_spans }.encode_to_vec();
            Arc::new(SpanBatch::decode(tenant.clone(), body.into()).expect("the spans are valid").0)
        }
    }
}

/// The shard's records of some times, as often as it gives each.
pub async fn read(shard: Shard, signal: Signal, time: TimeRange) -> Result<Vec<Record>> {
    match signal {
        Signal::Metrics => read_samples(shard, time).await,
        Signal::Logs => read_lines(shard, time).await,
        Signal::Traces => read_spans(shard, time).await,
    }
}

async fn read_samples(shard: Shard, time: TimeRange) -> Result<Vec<Record>> {
    let mut found = Vec::new();
    let mut parts = treering_metrics::select(&shard, &[], time, Default::default()).await?;
    while let Some(part) = parts.try_next().await? {
        let mut reader = part.read();
        while let Some(series) = reader.next().await? {
            let source = series.labels.get("source").and_then(|text| text.parse().ok());
            let source = source.expect("each series has its number");
            for replica in series.replicas() {
                for (&time_ms, &value) in replica.times.iter().zip(replica.values) {
                    let record = Record { source, time_ms };
                    assert_eq!(value, record.value(), "{record:?} has another series' value");
                    found.push(record);
                }
            }
        }
    }
    Ok(found)
}

async fn read_lines(shard: Shard, time: TimeRange) -> Result<Vec<Record>> {
    let mut found = Vec::new();
    let select = Select::all(Vec::new(), time);
    for unit in treering_logs::scan(&shard, select, Order::OldestFirst).await?.units {
        for block in unit.read().await? {
            let block = block?;
            found.extend(block.times().iter().enumerate().map(|(row, time)| Record {
                source: block.line(row).parse().expect("each line is a number"),
                time_ms: time.millis(),
            }));
        }
    }
    Ok(found)
}

async fn read_spans(shard: Shard, time: TimeRange) -> Result<Vec<Record>> {
    let mut found = Vec::new();
    for unit in Reader::new(shard).search(Search { time, ..Search::default() }).await? {
        let spans = unit.read().await?;
        for (trace, rows) in &spans.traces {
            let source = u128::from_be_bytes(*trace) as u32 - 1;
            let starts = spans.starts[rows.clone()].iter();
            found.extend(starts.map(|start| Record { source, time_ms: start.millis() }));
        }
    }
    Ok(found)
}
