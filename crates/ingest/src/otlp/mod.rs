//! OTLP requests and replies, whichever transport carries them.

mod collisions;
mod deltas;
mod exponential;
mod json;
mod logs;
mod marks;
mod metrics;
mod names;
mod point;
mod source;
mod value;

use bytes::Bytes;
use prost::Message;
use treering_core::{Error, Reason, Result, Signal, proto::Fields};
use treering_traces::SpanBatch;

pub use self::deltas::claims;
pub(crate) use self::{
    deltas::{Deltas, Moves, Unclaimed, no_sender_cause, settle},
    logs::{STREAM_ATTRIBUTES, is_label},
};
use crate::{
    decoded::{Context, Decoded},
    samples::Refused,
    service::Stored,
};

/// What a resource or scope of spans takes in the tables that share them, beside its text.
const SPAN_ORIGIN_BYTES: usize = 256;

/// Decodes an `Export…ServiceRequest` in protobuf.
pub(crate) fn decode(context: &Context<'_>, signal: Signal, body: Bytes) -> Result<Decoded> {
    match signal {
        Signal::Metrics => metrics::decode(context, &body),
        Signal::Logs => logs::decode(context, &body),
        Signal::Traces => {
            let bytes = body.len();
            let resources = Fields(&body).repeated(1).flatten();
            let origins: usize =
                resources.map(|resource| 1 + Fields(resource).repeated(2).count()).sum();
            context.memory.keep(bytes + origins * SPAN_ORIGIN_BYTES)?;
            let (spans, refusals) =
                SpanBatch::decode_within(context.tenant.clone(), body, context.allowed)?;
            Ok(Decoded::new(spans, refusals, bytes))
        }
    }
}

/// Decodes one in JSON.
pub(crate) fn decode_json(context: &Context<'_>, signal: Signal, body: &[u8]) -> Result<Decoded> {
    let json::Transcoded { protobuf, refused, cause, .. } = json::to_protobuf(signal, body)?;
    let mut decoded = decode(context, signal, protobuf.into())?;
    if let Some(cause) = cause {
        decoded.refusals.add(Reason::Malformed, refused, || cause);
        decoded.origins.refused_points += refused;
    }
    Ok(decoded)
}

/// Why one part of a request could not be read. Any other error is the whole request's.
pub(crate) fn isolated(read: Result<()>) -> Result<Option<Refused>> {
    match read {
        Err(Error::TooLarge(cause)) => Ok(Some((Reason::TooLarge, cause))),
        Err(Error::Invalid(cause)) => Ok(Some((Reason::Malformed, cause))),
        other => other.map(|()| None),
    }
}

/// The count is zero, which makes the message a warning, if no sample of a point was refused. A line that
/// is named as a repeat is stored, and so is not rejected either.
fn rejected(signal: Signal, stored: &Stored) -> u64 {
    if signal == Signal::Metrics {
        return stored.counts.points_rejected;
    }
    stored
        .refusals
        .iter()
        .filter(|refusal| refusal.reason != Reason::Repeat)
        .map(|refusal| refusal.count)
        .sum()
}

/// An `Export…ServiceResponse`. The three signals' differ only in the names of their fields.
pub(crate) fn reply_protobuf(signal: Signal, stored @ Stored { refusals, .. }: &Stored) -> Bytes {
    use opentelemetry_proto::tonic::collector::trace::v1 as service;
    let partial_success = (!refusals.is_empty()).then(|| service::ExportTracePartialSuccess {
        rejected_spans: rejected(signal, stored) as i64,
        error_message: refusals.to_string(),
    });
    service::ExportTraceServiceResponse { partial_success }.encode_to_vec().into()
}

pub(crate) fn reply_json(
    signal: Signal,
    stored @ Stored { refusals, .. }: &Stored,
) -> serde_json::Value {
    if refusals.is_empty() {
        return serde_json::json!({});
    }
    let field = match signal {
        Signal::Metrics => "rejectedDataPoints",
        Signal::Logs => "rejectedLogRecords",
        Signal::Traces => "rejectedSpans",
    };
    serde_json::json!({"partialSuccess": {
        field: rejected(signal, stored).to_string(),
        "errorMessage": refusals.to_string(),
    }})
}

/// `google.rpc.Status`, the body of an OTLP/HTTP error.
#[derive(Message, serde::Serialize)]
pub(crate) struct Status {
    #[prost(int32, tag = "1")]
    pub code: i32,
    #[prost(string, tag = "2")]
    pub message: String,
}
