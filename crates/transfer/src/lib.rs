//! Imports from other stores, and exports to Parquet.
//!
//! An import reads a [`Source`] through the APIs of Prometheus, Loki and Tempo, one [`Window`] at a time.
//! Treering serves all three, so it is a source like the others. An export downloads a scan for each window.

mod destination;
pub mod export;
pub mod import;
mod logs;
mod metrics;
mod retries;
mod source;
mod traces;

use anyhow::{Result, ensure};
use bytes::Bytes;
use opentelemetry_proto::tonic::trace::v1::TracesData;
use reqwest::RequestBuilder;
use source::Source;
use treering_client::{parse_time, show_time};
use treering_core::{Tenant, Timestamp};

const PROTOBUF: &str = "application/x-protobuf";
const HOUR_MS: i64 = 3_600_000;
/// About the most in one [`Batch`].
const BATCH_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Signal {
    Metrics,
    Logs,
    Traces,
}

impl Signal {
    fn name(self) -> &'static str {
        ["metrics", "logs", "traces"][self as usize]
    }

    /// What a [`Batch`] counts.
    fn unit(self) -> &'static str {
        ["series", "lines", "spans"][self as usize]
    }
}

impl From<Signal> for treering_core::Signal {
    fn from(signal: Signal) -> Self {
        [Self::Metrics, Self::Logs, Self::Traces][signal as usize]
    }
}

/// Which records to copy.
#[derive(clap::Args)]
struct Scope {
    /// Which of them to copy.
    #[arg(long, default_value = "metrics")]
    signal: Signal,
    /// The first time to copy, in RFC 3339 or Unix seconds. It must be within the retention.
    #[arg(long, value_parser = parse_time)]
    start: Timestamp,
    /// The last [default: now].
    #[arg(long, value_parser = parse_time)]
    end: Option<Timestamp>,
    /// Whose records [default: the credentials' one tenant, or else anonymous].
    #[arg(long, env = "TREERING_TENANT", value_parser = Tenant::new)]
    tenant: Option<Tenant>,
}

/// Both ends are included. A source is read an hour at a time, or two for metrics.
#[derive(Clone, Copy)]
struct Window {
    first_ms: i64,
    last_ms: i64,
}

impl Scope {
    fn window_ms(&self) -> i64 {
        if self.signal == Signal::Metrics { metrics::BLOCK_MS } else { HOUR_MS }
    }

    /// A window's pages of lines come one after another, while its metrics and traces come many at once.
    fn windows_at_once(&self) -> usize {
        if self.signal == Signal::Logs { 8 } else { 1 }
    }

    /// The windows to copy, which end on the hour.
    fn windows(&self) -> Result<impl DoubleEndedIterator<Item = Window> + Clone> {
        let end = self.end.unwrap_or_else(treering_eval::http::now).millis();
        let start = self.start.millis();
        let length = self.window_ms();
        ensure!(start <= end, "--start is after the end");
        Ok((start.div_euclid(length)..=end.div_euclid(length)).map(move |number| Window {
            first_ms: start.max(number * length),
            last_ms: end.min((number + 1) * length - 1),
        }))
    }

    fn as_tenant(&self, request: RequestBuilder) -> RequestBuilder {
        self.tenant
            .iter()
            .fold(request, |request, name| request.header("x-scope-orgid", name.as_str()))
    }
}

impl Window {
    fn nanos(self) -> std::ops::Range<i64> {
        Timestamp::from_millis(self.first_ms).0..Timestamp::from_millis(self.last_ms + 1).0
    }
}

fn show_millis(millis: i64) -> String {
    show_time(Timestamp::from_millis(millis))
}

enum Batch {
    /// Each as remote write encodes it.
    Series(Vec<Bytes>),
    /// Series to which the source has applied the target's relabelling.
    Relabelled(Vec<Bytes>),
    /// Series of deltas, with the labels that the target is to store.
    Deltas(Vec<Bytes>),
    /// The target's hidden series.
    Claims(Vec<Bytes>),
    Lines {
        streams: Vec<logs::Stream>,
        /// Whether the target may have identical lines, and must not take these for resends of them.
        are_twins: bool,
    },
    Spans(TracesData),
}

impl Batch {
    fn count(&self) -> usize {
        match self {
            Self::Series(all) | Self::Relabelled(all) | Self::Deltas(all) | Self::Claims(all) => {
                all.len()
            }
            Self::Lines { streams, .. } => streams.iter().map(|it| it.values.len()).sum(),
            Self::Spans(all) => {
                let scopes = all.resource_spans.iter().flat_map(|resource| &resource.scope_spans);
                scopes.map(|scope| scope.spans.len()).sum()
            }
        }
    }
}
