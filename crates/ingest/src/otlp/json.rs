//! Turns OTLP's JSON into its protobuf as it is read, so that one decoder serves both.
//!
//! It goes by the message descriptors. The `serde` forms in `opentelemetry-proto` would drop a
//! whole metric without a word when one of its points does not parse, and a tree of
//! `prost-reflect`'s messages takes forty times the memory of its text.

mod schema;

use std::{collections::BTreeMap, fmt};

use base64::{
    Engine, alphabet,
    engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig},
};
use prost::encoding::{self as wire, WireType};
use prost_reflect::Kind;
use serde::de::{
    self, Deserialize, DeserializeSeed, Deserializer, IgnoredAny, Unexpected, Visitor,
};
use serde_json::value::RawValue;
use treering_core::{Error, Result, Signal};

use self::schema::{FieldType, MessageType};
use crate::{decoded::excerpt, gaps::Repaired, lines::text};

const BASE64: GeneralPurpose = GeneralPurpose::new(
    &alphabet::STANDARD,
    GeneralPurposeConfig::new().with_decode_padding_mode(DecodePaddingMode::Indifferent),
);

/// The messages that are refused alone if they cannot be read: records, and what holds them.
const RECORDS: [&str; 3] = ["data_points", "log_records", "spans"];
const HOLDERS: [&str; 7] = [
    "resource_metrics",
    "resource_logs",
    "resource_spans",
    "scope_metrics",
    "scope_logs",
    "scope_spans",
    "metrics",
];

#[derive(Default)]
pub(super) struct Transcoded {
    pub protobuf: Vec<u8>,
    /// How many records were left out, and why the first was.
    pub refused: u64,
    pub cause: Option<String>,
    /// Whether strings stay as they were sent, although they are not UTF-8.
    keeps_gaps: bool,
}

pub(super) fn to_protobuf(signal: Signal, json: &[u8]) -> Result<Transcoded> {
    if json.is_empty() {
        return Ok(Transcoded::default());
    }
    let descriptor = MessageType::of_request(signal);
    let transcode = |json: &[u8], isolates: Option<&Repaired<'_>>| {
        let json = isolates.map_or(json, |body| body.text.as_bytes());
        let mut reader = serde_json::Deserializer::from_slice(json);
        let mut out = Transcoded { keeps_gaps: signal == Signal::Logs, ..Default::default() };
        out.protobuf.reserve(json.len() / 2);
        reader.deserialize_map(Message { descriptor, isolates, out: &mut out })?;
        reader.end().map(|()| out)
    };
    // Reading each record apart scans the text once for each level, so it is the second try.
    let json = json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(json);
    let out: Transcoded = (transcode(json, None)
        .or_else(|_| transcode(json, Some(&Repaired::new(json)))))
    .map_err(|error| Error::Invalid(format!("the body is not OTLP JSON: {error}")))?;
    // Unknown fields are skipped, so another signal's request would pass for an empty one.
    if out.protobuf.is_empty()
        && let Ok(top) = serde_json::from_slice::<AnySignal>(json)
        && let held = [top.metrics, top.logs, top.spans]
        && let Some(other) = Signal::ALL
            .into_iter()
            .find(|&candidate| candidate != signal && held[candidate as usize].is_some())
    {
        let name = other.as_str();
        return Err(Error::Invalid(format!("the body holds {name}: send it to /v1/{name}")));
    }
    Ok(out)
}

#[derive(serde::Deserialize)]
struct AnySignal {
    #[serde(rename = "resourceMetrics", alias = "resource_metrics")]
    metrics: Option<IgnoredAny>,
    #[serde(rename = "resourceLogs", alias = "resource_logs")]
    logs: Option<IgnoredAny>,
    #[serde(rename = "resourceSpans", alias = "resource_spans")]
    spans: Option<IgnoredAny>,
}

/// Reads a key as the field that it names, if OTLP has one.
struct Key(&'static MessageType);

impl<'de> DeserializeSeed<'de> for Key {
    type Value = Option<&'static FieldType>;

    fn deserialize<D: Deserializer<'de>>(self, reader: D) -> Result<Self::Value, D::Error> {
        reader.deserialize_bytes(self)
    }
}

impl Visitor<'_> for Key {
    type Value = Option<&'static FieldType>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a key")
    }

    fn visit_bytes<E>(self, name: &[u8]) -> Result<Self::Value, E> {
        Ok(self.0.field(name))
    }
}

/// The records in a value of `field`, as far as they can be found.
fn count_records(field: &FieldType, json: &RawValue) -> u64 {
    let Some(message) = field.message() else { return 0 };
    if RECORDS.contains(&&*field.name) {
        return 1;
    }
    let fields: BTreeMap<String, &RawValue> = serde_json::from_str(json.get()).unwrap_or_default();
    let within = |(name, json): (String, &RawValue)| {
        let field = message.field(name.as_bytes())?;
        let is_data = field.is_in_oneof && message.descriptor.name() == "Metric";
        let items: Vec<&RawValue> = match &*field.name {
            _ if is_data => vec![json],
            name if RECORDS.contains(&name) || HOLDERS.contains(&name) => {
                serde_json::from_str(json.get()).ok()?
            }
            _ => return None,
        };
        Some(items.into_iter().map(|item| count_records(field, item)).sum::<u64>())
    };
    fields.into_iter().filter_map(within).sum()
}

/// Writes the fields of one JSON object.
struct Message<'a> {
    descriptor: &'static MessageType,
    /// The body, if a record that cannot be read is left out, instead of failing the whole.
    isolates: Option<&'a Repaired<'a>>,
    out: &'a mut Transcoded,
}

impl<'de> Visitor<'de> for Message<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: de::MapAccess<'de>>(self, mut entries: A) -> Result<(), A::Error> {
        let Self { descriptor, isolates, out } = self;
        while let Some(field) = entries.next_key_seed(Key(descriptor))? {
            match field {
                Some(field) => {
                    entries.next_value_seed(Field { field, is_item: false, isolates, out })?
                }
                None => drop(entries.next_value::<IgnoredAny>()?),
            }
        }
        Ok(())
    }
}

/// Writes one field's value, or one item of its list.
struct Field<'a> {
    field: &'a FieldType,
    is_item: bool,
    isolates: Option<&'a Repaired<'a>>,
    out: &'a mut Transcoded,
}

impl Field<'_> {
    fn put_integer(&mut self, number: i128) -> Option<()> {
        let tag = self.field.number;
        let out = &mut self.out.protobuf;
        match &self.field.kind {
            Kind::Double => wire::double::encode(tag, &(number as f64), out),
            Kind::Int32 | Kind::Enum(_) => wire::int32::encode(tag, &number.try_into().ok()?, out),
            Kind::Int64 => wire::int64::encode(tag, &number.try_into().ok()?, out),
            Kind::Uint32 => wire::uint32::encode(tag, &number.try_into().ok()?, out),
            Kind::Uint64 => wire::uint64::encode(tag, &number.try_into().ok()?, out),
            Kind::Sint32 => wire::sint32::encode(tag, &number.try_into().ok()?, out),
            Kind::Fixed32 => wire::fixed32::encode(tag, &number.try_into().ok()?, out),
            Kind::Fixed64 => wire::fixed64::encode(tag, &number.try_into().ok()?, out),
            Kind::Sfixed64 => wire::sfixed64::encode(tag, &number.try_into().ok()?, out),
            _ => return None,
        }
        Some(())
    }

    fn put_float(&mut self, number: f64) -> Option<()> {
        if self.field.kind == Kind::Double {
            wire::double::encode(self.field.number, &number, &mut self.out.protobuf);
            return Some(());
        }
        self.put_integer((number.fract() == 0.0).then_some(number as i128)?)
    }

    fn put_bytes(&mut self, bytes: &[u8]) {
        wire::encode_key(self.field.number, WireType::LengthDelimited, &mut self.out.protobuf);
        wire::encode_varint(bytes.len() as u64, &mut self.out.protobuf);
        self.out.protobuf.extend_from_slice(bytes);
    }

    fn put_text(&mut self, text: &str) -> Option<()> {
        match &self.field.kind {
            Kind::String => self.put_bytes(text.as_bytes()),
            Kind::Bytes => {
                // OTLP writes ids in hex, where protobuf's JSON has base64 in either alphabet.
                let id = self.field.name.ends_with("_id").then(|| hex::decode(text).ok());
                let base64 = || BASE64.decode(text.replace('-', "+").replace('_', "/")).ok();
                self.put_bytes(&id.flatten().or_else(base64)?);
            }
            // A name from a later version of OTLP is skipped, like an unknown field.
            Kind::Enum(names) => match names.get_value_by_name(text) {
                Some(known) => self.put_integer(known.number().into())?,
                None => text.parse().map_or(Some(()), |number| self.put_integer(number))?,
            },
            _ => match text.parse() {
                Ok(number) => self.put_integer(number)?,
                Err(_) => self.put_float(text.parse().ok()?)?,
            },
        }
        Some(())
    }

    fn refuse<E: de::Error>(&self, found: Unexpected<'_>) -> E {
        E::invalid_value(found, self)
    }
}

impl<'de> DeserializeSeed<'de> for Field<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, reader: D) -> Result<(), D::Error> {
        reader.deserialize_option(self)
    }
}

impl<'de> Visitor<'de> for Field<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = match &self.field.kind {
            _ if self.field.is_list && !self.is_item => "a list",
            Kind::Message(_) => "an object",
            Kind::String => "a string",
            Kind::Bytes if self.field.name.ends_with("_id") => "hex",
            Kind::Bytes => "base64",
            Kind::Bool => "true or false",
            Kind::Double => "a number",
            _ => "a whole number in range",
        };
        write!(f, "{what} for {}", self.field.json_name)
    }

    fn visit_none<E>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_some<D: Deserializer<'de>>(self, reader: D) -> Result<(), D::Error> {
        match &self.field.kind {
            _ if self.field.is_list && !self.is_item => reader.deserialize_seq(self),
            Kind::String if let Some(body) = self.isolates => {
                let sent = body.as_sent(Deserialize::deserialize(reader)?);
                let mut string = serde_json::Deserializer::from_slice(sent);
                string.deserialize_bytes(self).map_err(de::Error::custom)
            }
            // As bytes, because JavaScript senders cut strings between the halves of a surrogate.
            Kind::String => reader.deserialize_bytes(self),
            _ => reader.deserialize_any(self),
        }
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut items: A) -> Result<(), A::Error> {
        if !self.field.is_list || self.is_item {
            return Err(self.refuse(Unexpected::Seq));
        }
        let Self { field, isolates, out, .. } = self;
        if isolates.is_none() || !RECORDS.iter().chain(&HOLDERS).any(|name| *name == field.name) {
            while items.next_element_seed(Field { field, is_item: true, isolates, out })?.is_some()
            {
            }
            return Ok(());
        }
        while let Some(item) = items.next_element::<&RawValue>()? {
            let length = out.protobuf.len();
            let refused = out.refused;
            if let Err(error) = (Field { field, is_item: true, isolates, out }).deserialize(item) {
                out.protobuf.truncate(length);
                out.refused = refused + count_records(field, item).max(1);
                out.cause.get_or_insert_with(|| format!("{error} of {}", excerpt(item.get())));
            }
        }
        Ok(())
    }

    fn visit_map<A: de::MapAccess<'de>>(self, entries: A) -> Result<(), A::Error> {
        let Some(descriptor) = self.field.message() else {
            return Err(self.refuse(Unexpected::Map));
        };
        wire::encode_key(self.field.number, WireType::LengthDelimited, &mut self.out.protobuf);
        self.out.protobuf.push(0);
        let start = self.out.protobuf.len();
        Message { descriptor, isolates: self.isolates, out: self.out }.visit_map(entries)?;
        // The length is known only now. One byte was kept for it, which is enough for most.
        let length = self.out.protobuf.len() - start;
        let out = &mut self.out.protobuf;
        out[start - 1] = length as u8;
        if length >= 0x80 {
            out[start - 1] |= 0x80;
            wire::encode_varint(length as u64 >> 7, out);
            out[start..].rotate_left(length);
        }
        Ok(())
    }

    fn visit_bytes<E: de::Error>(mut self, bytes: &[u8]) -> Result<(), E> {
        if self.field.kind == Kind::String && (self.out.keeps_gaps || bytes.is_ascii()) {
            self.put_bytes(bytes);
            return Ok(());
        }
        self.visit_str(&text(bytes))
    }

    fn visit_str<E: de::Error>(mut self, text: &str) -> Result<(), E> {
        self.put_text(text).ok_or_else(|| self.refuse(Unexpected::Str(excerpt(text))))
    }

    fn visit_bool<E: de::Error>(self, flag: bool) -> Result<(), E> {
        if self.field.kind != Kind::Bool {
            return Err(self.refuse(Unexpected::Bool(flag)));
        }
        wire::bool::encode(self.field.number, &flag, &mut self.out.protobuf);
        Ok(())
    }

    fn visit_i64<E: de::Error>(mut self, number: i64) -> Result<(), E> {
        self.put_integer(number.into()).ok_or_else(|| self.refuse(Unexpected::Signed(number)))
    }

    fn visit_u64<E: de::Error>(mut self, number: u64) -> Result<(), E> {
        self.put_integer(number.into()).ok_or_else(|| self.refuse(Unexpected::Unsigned(number)))
    }

    fn visit_f64<E: de::Error>(mut self, number: f64) -> Result<(), E> {
        self.put_float(number).ok_or_else(|| self.refuse(Unexpected::Float(number)))
    }
}
