//! Samples as the bodies of remote write 1.0 and 2.0.

use prost::Message;

use crate::history::{Record, SERVICES};

#[derive(Message)]
struct Request {
    #[prost(message, repeated, tag = "1")]
    series: Vec<Series>,
    #[prost(string, repeated, tag = "4")]
    symbols: Vec<String>,
    #[prost(message, repeated, tag = "5")]
    series_v2: Vec<SeriesV2>,
}

#[derive(Message)]
struct Series {
    #[prost(message, repeated, tag = "1")]
    labels: Vec<Label>,
    #[prost(message, optional, tag = "2")]
    sample: Option<Sample>,
    #[prost(message, optional, tag = "4")]
    histogram: Option<Histogram>,
}

#[derive(Message)]
struct SeriesV2 {
    #[prost(uint32, repeated, tag = "1")]
    label_symbols: Vec<u32>,
    #[prost(message, optional, tag = "2")]
    sample: Option<Sample>,
    #[prost(message, optional, tag = "3")]
    histogram: Option<Histogram>,
}

#[derive(Message)]
struct Label {
    #[prost(string, tag = "1")]
    name: String,
    #[prost(string, tag = "2")]
    value: String,
}

#[derive(Message)]
struct Sample {
    #[prost(double, tag = "1")]
    value: f64,
    #[prost(int64, tag = "2")]
    time_ms: i64,
}

#[derive(Message)]
struct Histogram {
    #[prost(uint64, tag = "1")]
    count: u64,
    #[prost(double, tag = "3")]
    sum: f64,
    #[prost(double, tag = "5")]
    zero_threshold: f64,
    #[prost(message, repeated, tag = "11")]
    positive_spans: Vec<BucketSpan>,
    #[prost(sint64, repeated, tag = "12")]
    positive_deltas: Vec<i64>,
    #[prost(int64, tag = "15")]
    time_ms: i64,
}

#[derive(Message)]
struct BucketSpan {
    #[prost(sint32, tag = "1")]
    offset: i32,
    #[prost(uint32, tag = "2")]
    length: u32,
}

/// The service and stream of unrecorded series that lie among the recorded ones. Aggregates must read through them,
/// and listings must skip them.
pub const PADDING: &str = "padding";
pub const FIRST_PADDING_STREAM: u32 = SERVICES << 20;

/// What Prometheus gives a histogram that came by OTLP.
pub const ZERO_THRESHOLD: f64 = 1e-128;

/// The last service has native histograms, whose sum, count and only bucket all hold the id.
pub fn is_histogram(record: &Record) -> bool {
    record.stream % SERVICES == SERVICES - 1
}

fn series(record: &Record) -> Series {
    let (service, time_ms) = (record.stream % SERVICES, record.time_ms);
    let labels = match record.stream < FIRST_PADDING_STREAM {
        true => vec![
            ("__name__", format!("m{service}")),
            ("service", service.to_string()),
            ("stream", record.stream.to_string()),
        ],
        false => vec![
            ("__name__", format!("m{service}")),
            ("pod", record.stream.to_string()),
            ("service", PADDING.into()),
            ("stream", PADDING.into()),
        ],
    };
    Series {
        labels: labels
            .into_iter()
            .map(|(name, value)| Label { name: name.into(), value })
            .collect(),
        sample: (!is_histogram(record)).then_some(Sample { value: record.id as f64, time_ms }),
        histogram: is_histogram(record).then(|| Histogram {
            count: record.id,
            sum: record.id as f64,
            zero_threshold: ZERO_THRESHOLD,
            positive_spans: vec![BucketSpan { offset: 1, length: 1 }],
            positive_deltas: vec![record.id as i64],
            time_ms,
        }),
    }
}

pub fn body(records: &[Record], is_v2: bool) -> Vec<u8> {
    let mut request = Request::default();
    if is_v2 {
        request.symbols.push(String::new());
        for Series { labels, sample, histogram } in records.iter().map(series) {
            let first = request.symbols.len() as u32;
            request.symbols.extend(labels.into_iter().flat_map(|label| [label.name, label.value]));
            let label_symbols = (first..request.symbols.len() as u32).collect();
            request.series_v2.push(SeriesV2 { label_symbols, sample, histogram });
        }
    } else {
        request.series = records.iter().map(series).collect();
    }
    snap::raw::Encoder::new()
        .compress_vec(&request.encode_to_vec())
        .expect("a request is under 4 GiB")
}
