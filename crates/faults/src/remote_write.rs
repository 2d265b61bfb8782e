//! Samples and exemplars as remote write 1.0 and 2.0.

use prost::Message;
use reqwest::{Client, RequestBuilder};

use crate::history::{Record, Signal};
use crate::send::{snappy, unique_word};
use crate::series::{self, Labels, ZERO_THRESHOLD, is_histogram};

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
    #[prost(message, optional, tag = "3")]
    exemplar: Option<Exemplar>,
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
    #[prost(message, optional, tag = "4")]
    exemplar: Option<ExemplarV2>,
}

#[derive(Message)]
struct Exemplar {
    #[prost(message, repeated, tag = "1")]
    labels: Vec<Label>,
    #[prost(double, tag = "2")]
    value: f64,
    #[prost(int64, tag = "3")]
    time_ms: i64,
}

#[derive(Message)]
struct ExemplarV2 {
    #[prost(uint32, repeated, tag = "1")]
    label_symbols: Vec<u32>,
    #[prost(double, tag = "2")]
    value: f64,
    #[prost(int64, tag = "3")]
    time_ms: i64,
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

fn labelled(labels: Labels) -> Series {
    let labels = labels.into_iter().map(|(name, value)| Label { name, value }).collect();
    Series { labels, ..Series::default() }
}

fn sample(record: &Record, labels: Labels) -> Series {
    let time_ms = record.time_ms;
    Series {
        sample: (!is_histogram(record)).then_some(Sample { value: record.id as f64, time_ms }),
        histogram: is_histogram(record).then(|| Histogram {
            count: record.id,
            sum: record.id as f64,
            zero_threshold: ZERO_THRESHOLD,
            positive_spans: vec![BucketSpan { offset: 1, length: 1 }],
            positive_deltas: vec![record.id as i64],
            time_ms,
        }),
        ..labelled(labels)
    }
}

/// Prometheus sends an exemplar in an entry of its own.
fn exemplar(record: &Record) -> Series {
    let labels = vec![Label { name: "request".into(), value: unique_word(record.id) }];
    let exemplar = Exemplar { labels, value: record.id as f64, time_ms: record.time_ms };
    Series { exemplar: Some(exemplar), ..labelled(series::of_exemplar(record)) }
}

pub fn body(signal: Signal, records: &[Record], is_v2: bool) -> Vec<u8> {
    let samples =
        |record| series::of_sample(record).into_iter().map(|labels| sample(record, labels));
    let series = match signal {
        Signal::Exemplars => records.iter().map(exemplar).collect(),
        _ => records.iter().flat_map(samples).collect(),
    };
    encode(series, is_v2)
}

fn encode(series: Vec<Series>, is_v2: bool) -> Vec<u8> {
    snappy(&if is_v2 { with_symbols(series) } else { Request { series, ..Request::default() } })
}

/// A body of samples, each given with its value and time.
pub fn floats(series: impl Iterator<Item = (Labels, f64, i64)>, is_v2: bool) -> Vec<u8> {
    let series = series.map(|(labels, value, time_ms)| Series {
        sample: Some(Sample { value, time_ms }),
        ..labelled(labels)
    });
    encode(series.collect(), is_v2)
}

fn with_symbols(series: Vec<Series>) -> Request {
    let mut symbols = vec![String::new()];
    let mut intern = |labels: Vec<Label>| {
        let first = symbols.len() as u32;
        symbols.extend(labels.into_iter().flat_map(|label| [label.name, label.value]));
        (first..symbols.len() as u32).collect()
    };
    let convert = |Series { labels, sample, exemplar, histogram }| SeriesV2 {
        label_symbols: intern(labels),
        sample,
        histogram,
        exemplar: exemplar.map(|Exemplar { labels, value, time_ms }| ExemplarV2 {
            label_symbols: intern(labels),
            value,
            time_ms,
        }),
    };
    let series_v2 = series.into_iter().map(convert).collect();
    Request { series_v2, symbols, series: Vec::new() }
}

pub fn request(http: &Client, url: &str, body: Vec<u8>, is_v2: bool) -> RequestBuilder {
    let message = if is_v2 { ";proto=io.prometheus.write.v2.Request" } else { "" };
    http.post(format!("{url}/api/v1/write"))
        .header("content-type", format!("application/x-protobuf{message}"))
        .header("content-encoding", "snappy")
        .body(body)
}
