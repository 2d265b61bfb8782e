//! Turns OTLP's JSON into its protobuf, so that one decoder serves both.
//!
//! It goes by the message descriptors. The `serde` forms in `opentelemetry-proto` would drop a
//! whole metric without a word when one of its points does not parse.

use std::sync::LazyLock;

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use prost::Message;
use prost_reflect::{DescriptorPool, DeserializeOptions, DynamicMessage, Value};
use treering_core::{Error, Result, Signal};

static DESCRIPTORS: LazyLock<DescriptorPool> = LazyLock::new(|| {
    DescriptorPool::decode(opentelemetry_proto::DESCRIPTORS).expect("the descriptors are valid")
});

pub(crate) fn to_protobuf(signal: Signal, json: &[u8]) -> Result<Bytes> {
    let name = match signal {
        Signal::Metrics => "opentelemetry.proto.metrics.v1.MetricsData",
        Signal::Logs => "opentelemetry.proto.logs.v1.LogsData",
        Signal::Traces => "opentelemetry.proto.trace.v1.TracesData",
    };
    if json.is_empty() {
        return Ok(Bytes::new());
    }
    let descriptor = DESCRIPTORS.get_message_by_name(name).expect("OTLP has this message");
    let options = DeserializeOptions::new().deny_unknown_fields(false);
    let mut reader = serde_json::Deserializer::from_slice(json);
    let mut message = DynamicMessage::deserialize_with_options(descriptor, &mut reader, &options)
        .and_then(|message| reader.end().map(|()| message))
        .map_err(|error| Error::Invalid(format!("the body is not OTLP JSON: {error}")))?;
    read_ids_as_hex(&mut message);
    Ok(message.encode_to_vec().into())
}

/// OTLP writes ids in hex where protobuf's JSON has base64. Hex is valid base64, so an id was
/// read as half as many bytes again, and encoding those gives back its text.
fn read_ids_as_hex(message: &mut DynamicMessage) {
    for (field, value) in message.fields_mut() {
        match value {
            Value::Bytes(id) if field.name().ends_with("_id") && matches!(id.len(), 12 | 24) => {
                if let Ok(bytes) = hex::decode(BASE64_STANDARD.encode(&id)) {
                    *id = bytes.into();
                }
            }
            Value::Message(inner) => read_ids_as_hex(inner),
            Value::List(items) if field.name() != "attributes" => {
                items.iter_mut().filter_map(Value::as_message_mut).for_each(read_ids_as_hex);
            }
            _ => {}
        }
    }
}
