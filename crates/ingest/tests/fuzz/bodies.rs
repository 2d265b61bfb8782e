//! Well-formed requests of every protocol, with odd values in every field.

use std::sync::LazyLock;

use prost::encoding::encode_varint;
use prost_reflect::{DescriptorPool, FieldDescriptor, Kind, MessageDescriptor};
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};
use treering_core::Signal;

use crate::harness::{Endpoint, NOW};

const TEXTS: [&str; 12] = [
    "",
    "a",
    "__name__",
    "service.name",
    "level",
    "ERROR",
    "9 é\u{1F332}",
    "By/s",
    "{x}/{",
    "\"\\\n",
    "{\"level\":\"warn\"}",
    "level=info",
];
const NUMBERS: [u64; 9] = [0, 1, 2, 3, 9, 105, u32::MAX as u64, i64::MAX as u64, u64::MAX];
const FLOATS: [f64; 7] = [0.0, 1.5, -2.0, 1e300, f64::INFINITY, f64::NEG_INFINITY, f64::NAN];
const MAX_DEPTH: usize = 8;

static OTLP: LazyLock<DescriptorPool> =
    LazyLock::new(|| DescriptorPool::decode(opentelemetry_proto::DESCRIPTORS).unwrap());

fn varints(numbers: impl IntoIterator<Item = u64>) -> Vec<u8> {
    let mut out = Vec::new();
    numbers.into_iter().for_each(|number| encode_varint(number, &mut out));
    out
}

pub fn varint(field: u32, number: u64) -> Vec<u8> {
    varints([u64::from(field << 3), number])
}

pub fn fixed64(field: u32, bits: u64) -> Vec<u8> {
    [varints([u64::from(field << 3 | 1)]), bits.to_le_bytes().into()].concat()
}

pub fn bytes(field: u32, content: impl AsRef<[u8]>) -> Vec<u8> {
    let content = content.as_ref();
    [&varints([u64::from(field << 3 | 2), content.len() as u64]), content].concat()
}

pub fn message(field: u32, parts: &[Vec<u8>]) -> Vec<u8> {
    bytes(field, parts.concat())
}

pub fn pair(field: u32, name: &str, value: impl AsRef<[u8]>) -> Vec<u8> {
    message(field, &[bytes(1, name), bytes(2, value)])
}

fn pick<T: Copy>(random: &mut StdRng, choices: &[T]) -> T {
    *choices.choose(random).unwrap()
}

fn some(random: &mut StdRng, mut make: impl FnMut(&mut StdRng) -> Vec<u8>) -> Vec<u8> {
    (0..random.random_range(0..4)).flat_map(|_| make(random)).collect()
}

fn pairs(random: &mut StdRng, field: u32) -> Vec<u8> {
    some(random, |random| pair(field, pick(random, &TEXTS), pick(random, &TEXTS)))
}

fn histogram(random: &mut StdRng, field: u32) -> Vec<u8> {
    let mut number = || pick(random, &NUMBERS[..]);
    let span = message(11, &[varint(1, number()), varint(2, 2)]);
    let deltas = bytes(12, varints([number(), number()]));
    let bounds = fixed64(16, number());
    message(field, &[varint(1, number()), varint(4, number()), span, deltas, bounds, varint(15, 7)])
}

fn remote_write(random: &mut StdRng, is_v2: bool) -> Vec<u8> {
    let labels = |random: &mut StdRng| {
        let count = random.random_range(0..3) * 2;
        let references = (0..count).map(|_| random.random_range(0..=TEXTS.len() as u64));
        if is_v2 { bytes(1, varints(references)) } else { pairs(random, 1) }
    };
    let point = |random: &mut StdRng, value: u32| {
        [fixed64(value, pick(random, &FLOATS).to_bits()), varint(value + 1, pick(random, &NUMBERS))]
    };
    let (series, exemplars, histograms) = if is_v2 { (5, 4, 3) } else { (1, 3, 4) };
    let series = some(random, |random| {
        let fields = [
            if is_v2 { bytes(1, [2, 1]) } else { pair(1, "__name__", "a") },
            labels(random),
            some(random, |random| message(2, &point(random, 1))),
            some(random, |random| message(exemplars, &[labels(random), point(random, 2).concat()])),
            some(random, |random| histogram(random, histograms)),
            message(5, &[1, 3, 4].map(|field| varint(field, pick(random, &NUMBERS)))),
        ];
        message(series, &fields)
    });
    let kind = varint(1, pick(random, &NUMBERS));
    let metadata = message(3, &[kind, bytes(2, pick(random, &TEXTS)), bytes(4, "help")]);
    let symbols = TEXTS.map(|text| bytes(4, text)).concat();
    [if is_v2 { symbols } else { metadata }, series].concat()
}

fn loki(random: &mut StdRng) -> Vec<u8> {
    some(random, |random| {
        let labels =
            format!("{{a={:?}, {:?}=\"\\x41\"}}", pick(random, &TEXTS), pick(random, &TEXTS));
        let entries = some(random, |random| {
            let time = message(1, &[1, 2].map(|field| varint(field, pick(random, &NUMBERS))));
            message(2, &[time, bytes(2, pick(random, &TEXTS)), pairs(random, 3)])
        });
        message(1, &[bytes(1, labels), entries])
    })
}

fn loki_json(random: &mut StdRng) -> Value {
    let labels = |random: &mut StdRng| json!({pick(random, &TEXTS): pick(random, &TEXTS), "n": 1});
    let entry = |random: &mut StdRng| {
        json!([pick(random, &NUMBERS).to_string(), pick(random, &TEXTS), labels(random)])
    };
    json!({"streams": [{"stream": labels(random), "values": [entry(random), ["1", "a"]]}]})
}

/// One OTLP message, in protobuf and in JSON.
fn otlp(random: &mut StdRng, descriptor: &MessageDescriptor, depth: usize) -> (Vec<u8>, Value) {
    let mut protobuf = Vec::new();
    let mut json = json!({"unknown": [{"a": null}]});
    let choice = random.random_range(0..8);
    for field in descriptor.fields().filter(|_| depth < MAX_DEPTH) {
        let is_present = match field.containing_oneof() {
            Some(oneof) => oneof.fields().nth(choice % oneof.fields().len()) == Some(field.clone()),
            None => random.random_bool(0.85),
        };
        if !is_present {
            continue;
        }
        let count = if field.is_list() { random.random_range(1..3) } else { 1 };
        let (encoded, mut values): (Vec<_>, Vec<_>) =
            (0..count).map(|_| otlp_value(random, &field, depth)).unzip();
        protobuf.extend(encoded.concat());
        let name = if random.random_bool(0.9) { field.json_name() } else { field.name() };
        json[name] = if field.is_list() { values.into() } else { values.remove(0) };
    }
    (protobuf, json)
}

fn otlp_value(random: &mut StdRng, field: &FieldDescriptor, depth: usize) -> (Vec<u8>, Value) {
    let tag = field.number();
    let number = pick(random, &NUMBERS);
    let small = number as i32;
    let is_quoted = random.random_bool(0.5);
    let spell = |number: Value| if is_quoted { number.to_string().into() } else { number };
    match field.kind() {
        Kind::Message(inner) => {
            let (protobuf, json) = otlp(random, &inner, depth + 1);
            (bytes(tag, protobuf), json)
        }
        Kind::String => {
            let text = pick(random, &TEXTS);
            (bytes(tag, text), text.into())
        }
        Kind::Bytes if field.name().ends_with("_id") => {
            let id = vec![number as u8; if field.name() == "trace_id" { 16 } else { 8 }];
            (bytes(tag, &id), hex::encode_upper(&id).into())
        }
        Kind::Bytes => (bytes(tag, [0xfb, 0xff]), pick(random, &["+/8=", "-_8"]).into()),
        Kind::Double => {
            let float = pick(random, &FLOATS);
            let word = float.to_string().replace("inf", "Infinity");
            (
                fixed64(tag, float.to_bits()),
                if float.is_finite() { float.into() } else { word.into() },
            )
        }
        Kind::Fixed64 if field.name().ends_with("_nano") => {
            let nanos = pick(random, &[0, NOW.0 as u64 - 1, NOW.0 as u64 - 1, u64::MAX]);
            (fixed64(tag, nanos), spell(nanos.into()))
        }
        Kind::Fixed64 => (fixed64(tag, number), spell(number.into())),
        Kind::Sfixed64 => (fixed64(tag, number), spell((number as i64).into())),
        Kind::Fixed32 => {
            let head = varints([u64::from(tag << 3 | 5)]);
            ([head, small.to_le_bytes().into()].concat(), (small as u32).into())
        }
        Kind::Uint64 => (varint(tag, number), spell(number.into())),
        Kind::Int64 => (varint(tag, number), spell((number as i64).into())),
        Kind::Uint32 => (varint(tag, (small as u32).into()), (small as u32).into()),
        Kind::Int32 => (varint(tag, small as u64), small.into()),
        Kind::Sint32 => (varint(tag, ((small << 1 ^ small >> 31) as u32).into()), small.into()),
        Kind::Bool => (varint(tag, number & 1), (number & 1 == 1).into()),
        Kind::Enum(names) => {
            let value = names.values().nth(number as usize % names.values().len()).unwrap();
            let json = if is_quoted { value.name().into() } else { value.number().into() };
            (varint(tag, value.number() as u64), json)
        }
        other => panic!("OTLP has no {other:?}"),
    }
}

pub fn random(endpoint: Endpoint, random: &mut StdRng) -> Vec<u8> {
    let mut export = |signal| {
        let name = match signal {
            Signal::Metrics => "opentelemetry.proto.metrics.v1.MetricsData",
            Signal::Logs => "opentelemetry.proto.logs.v1.LogsData",
            Signal::Traces => "opentelemetry.proto.trace.v1.TracesData",
        };
        otlp(random, &OTLP.get_message_by_name(name).unwrap(), 0)
    };
    match endpoint {
        Endpoint::Otlp(signal) => export(signal).0,
        Endpoint::OtlpJson(signal) => export(signal).1.to_string().into(),
        Endpoint::RemoteWrite1 => remote_write(random, false),
        Endpoint::RemoteWrite2 => remote_write(random, true),
        Endpoint::Loki => loki(random),
        Endpoint::LokiJson => loki_json(random).to_string().into(),
    }
}
