//! What each metric stream is as Prometheus series. The first 48 are plain, and the others are HA pairs or come and go.

use crate::history::{Record, SERVICES, STREAMS};

/// The service and stream of unrecorded series that lie among the recorded ones. Aggregates must read through them,
/// and listings must skip them.
pub const PADDING: &str = "padding";
pub const FIRST_PADDING_STREAM: u32 = SERVICES << 20;
/// What Prometheus gives a histogram that came by OTLP.
pub const ZERO_THRESHOLD: f64 = 1e-128;

const FIRST_PAIR: u32 = 48;
const FIRST_SHIFTING: u32 = FIRST_PAIR + SERVICES;
/// Shorter than the notice of a cutover, so that some series end between the notice and the new epoch.
const SHIFT_MS: i64 = 20_000;

pub type Labels = Vec<(String, String)>;

/// The last service has native histograms, whose sum, count and only bucket all hold the id.
pub fn is_histogram(record: &Record) -> bool {
    record.stream % SERVICES == SERVICES - 1
}

/// The replicas that send each of the stream's samples. One pair's first replica is down for good.
pub fn replicas(stream: u32) -> &'static [&'static str] {
    match stream {
        _ if stream == FIRST_PAIR => &["b"],
        FIRST_PAIR..FIRST_SHIFTING => &["a", "b"],
        _ => &[],
    }
}

/// The number of the short-lived series that holds the stream's samples at this time, if the stream has such.
pub fn shift(stream: u32, time_ms: i64) -> Option<i64> {
    let turn = (time_ms + i64::from(stream) * 1100) / SHIFT_MS;
    (FIRST_SHIFTING..STREAMS).contains(&stream).then(|| turn * 100 + i64::from(stream))
}

fn labels<const N: usize>(pairs: [(&str, String); N]) -> Labels {
    pairs.map(|(name, value)| (name.into(), value)).into()
}

/// Each series that gets this sample, with its name first.
pub fn of_sample(record: &Record) -> Vec<Labels> {
    let service = record.stream % SERVICES;
    let stream = record.stream.to_string();
    let name = ("__name__", format!("m{service}"));
    if record.stream >= FIRST_PADDING_STREAM {
        let padding = |name| (name, PADDING.into());
        return vec![labels([name, ("pod", stream), padding("service"), padding("stream")])];
    }
    let mut plain = labels([name, ("service", service.to_string()), ("stream", stream)]);
    if let Some(shift) = shift(record.stream, record.time_ms) {
        // The number is also in a label's name, so that a list of names shows which series it counted.
        let marks = [("shift".into(), shift.to_string()), (format!("shift_{shift}"), "on".into())];
        plain.splice(2..2, marks);
    }
    let of_replica = |replica: &&str| {
        [&plain[..1], &labels([("__replica__", replica.to_string())]), &plain[1..]].concat()
    };
    match replicas(record.stream) {
        [] => vec![plain],
        replicas => replicas.iter().map(of_replica).collect(),
    }
}

/// No query for samples selects these series.
pub fn of_exemplar(record: &Record) -> Labels {
    let name = format!("e{}", record.stream % SERVICES);
    labels([("__name__", name), ("origin", record.stream.to_string())])
}
