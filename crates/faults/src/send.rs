//! Records as write requests, and what the replies mean.

use anyhow::{Context, Result};
use prost::Message;
use reqwest::{Client, RequestBuilder};
use serde_json::Value;

use crate::history::{Failure, Record, Signal};
use crate::{loki, otlp, remote_write};

/// Each attempt draws its own, so a retry may change protocol. For spans, the first two are OTLP in JSON.
#[derive(Clone, Copy, PartialEq)]
pub enum Protocol {
    /// Remote write 1.0, or Loki push in JSON.
    Usual,
    /// Remote write 2.0, or Loki push in protobuf.
    Newer,
    OtlpJson,
    OtlpProtobuf,
    OtlpGrpc,
}

impl Protocol {
    pub const ALL: [Protocol; 5] =
        [Self::Usual, Self::Newer, Self::OtlpJson, Self::OtlpProtobuf, Self::OtlpGrpc];

    /// Sends the request. A success holds the number of records refused for good, and why.
    pub async fn send(
        self,
        signal: Signal,
        request: RequestBuilder,
    ) -> Result<(u64, String), Failure> {
        let (count, reason) = match self {
            Self::OtlpProtobuf | Self::OtlpGrpc => {
                otlp::export(request, self == Self::OtlpGrpc).await
            }
            _ => exchange(request).await.and_then(refusals),
        }?;
        Ok((self.refused_records(signal, count, &reason), reason))
    }

    /// `count` is the protocol's own, and `reason` is the reply's message.
    fn refused_records(self, signal: Signal, count: u64, reason: &str) -> u64 {
        let is_otlp = !matches!(self, Self::Usual | Self::Newer);
        match (stated_count(reason), named_repeats(reason)) {
            // A line that is named as a repeat is stored, and is owed exactly once like any other.
            // OTLP's own count must leave it out.
            (Some(all), Some(repeats)) if !is_otlp => all.saturating_sub(repeats),
            // OTLP counts only the points on which exemplars ride, and the message counts both.
            (Some(all), None) if signal == Signal::Exemplars && is_otlp => {
                all.saturating_sub(count)
            }
            _ => count,
        }
    }
}

/// Each stream is one trace, so every trace straddles every epoch.
pub fn trace_id(stream: u32) -> String {
    format!("fa{:030x}", stream)
}

pub fn unique_word(id: u64) -> String {
    format!("{:016x}", id.wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

pub fn line(id: u64) -> String {
    format!("id={id} request={} msg=\"checked from outside\"", unique_word(id))
}

pub fn nanos(record: &Record) -> String {
    format!("{}000000", record.time_ms)
}

pub fn snappy(message: &impl Message) -> Vec<u8> {
    snap::raw::Encoder::new()
        .compress_vec(&message.encode_to_vec())
        .expect("a request is under 4 GiB")
}

pub fn request(
    http: &Client,
    url: &str,
    signal: Signal,
    records: &[Record],
    protocol: Protocol,
) -> RequestBuilder {
    match (protocol, signal) {
        (Protocol::OtlpGrpc, _) => otlp::grpc_request(http, url, signal, records),
        (Protocol::OtlpProtobuf, _) => otlp::protobuf_request(http, url, signal, records),
        (Protocol::OtlpJson, _) | (_, Signal::Traces) => {
            otlp::json_request(http, url, signal, records)
        }
        (_, Signal::Logs) => loki::request(http, url, records, protocol == Protocol::Newer),
        (_, Signal::Metrics | Signal::Exemplars) => {
            let is_v2 = protocol == Protocol::Newer;
            remote_write::request(http, url, remote_write::body(signal, records, is_v2), is_v2)
        }
    }
}

pub fn failure(error: reqwest::Error) -> Failure {
    match error.is_connect() {
        true => Failure::Unreachable,
        false => Failure::NoReply(format!("{:#}", anyhow::Error::from(error.without_url()))),
    }
}

/// The status and body of a reply.
pub async fn exchange(request: RequestBuilder) -> Result<(u16, String), Failure> {
    let response = request.send().await.map_err(failure)?;
    Ok((response.status().as_u16(), response.text().await.map_err(failure)?))
}

/// How many records the reply refuses for good, and why.
pub fn refusals((status, body): (u16, String)) -> Result<(u64, String), Failure> {
    match (status, stated_count(&body)) {
        (202 | 204, _) => Ok((0, body)),
        (200, Some(count)) => Ok((count, body)),
        (200, _) => {
            rejected_by_otlp(&body).map_err(|error| Failure::Garbled(format!("{error}: {body}")))
        }
        (400, Some(count)) => Ok((count, body)),
        _ => Err(Failure::Status(status, body)),
    }
}

fn stated_count(reason: &str) -> Option<u64> {
    reason.split_once(" refused")?.0.parse().ok()
}

fn named_repeats(reason: &str) -> Option<u64> {
    let start = reason.split_once(" refused as a repeat").or(reason.split_once(" repeat: "))?.0;
    start.rsplit(' ').next()?.parse().ok()
}

fn rejected_by_otlp(body: &str) -> Result<(u64, String)> {
    let reply: Value = serde_json::from_str(body)?;
    let partial = &reply["partialSuccess"];
    let names = ["rejectedSpans", "rejectedDataPoints", "rejectedLogRecords"];
    let count = match names.iter().find_map(|name| partial.get(name)) {
        Some(count) => count.as_str().context("the count is not a string")?.parse()?,
        None => 0,
    };
    Ok((count, partial["errorMessage"].as_str().unwrap_or_default().into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refused_point_is_not_taken_for_the_exemplar_that_it_carries() {
        let refused = |protocol: Protocol, count| {
            protocol.refused_records(Signal::Exemplars, count, "5 refused, the rest stored")
        };
        assert_eq!([0, 2, 5].map(|points| refused(Protocol::OtlpJson, points)), [5, 3, 0]);
        assert_eq!(refused(Protocol::Usual, 5), 5);
    }
}
