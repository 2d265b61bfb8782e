//! OTLP logs as Loki streams, with Loki's default choice of labels.

use std::cell::LazyCell;

use treering_core::{
    KeyScheme, Result,
    proto::{Fields, Value},
};

use super::{
    isolated,
    value::{
        attribute_gaps, kind_of, push_attribute, push_flattened, push_id, reading_bytes, timestamp,
        value_gaps, write_text,
    },
};
use crate::{
    decoded::{Context, Decoded},
    gaps,
    label_set::{LabelSet, MAX_GIVEN_BYTES, Origin},
    lines::{self, Lines, field_text},
    memory::Memory,
};

/// The resource attributes that become stream labels. All else is structured metadata.
pub(crate) const STREAM_ATTRIBUTES: [&str; 18] = [
    "service.name",
    "service.namespace",
    "service.instance.id",
    "deployment.environment",
    "deployment.environment.name",
    "cloud.region",
    "cloud.availability_zone",
    "container.name",
    "k8s.cluster.name",
    "k8s.namespace.name",
    "k8s.pod.name",
    "k8s.container.name",
    "k8s.replicaset.name",
    "k8s.deployment.name",
    "k8s.statefulset.name",
    "k8s.daemonset.name",
    "k8s.cronjob.name",
    "k8s.job.name",
];

/// A stream label only where [zones are heeded](KeyScheme::heeds_zones): earlier releases stored it as metadata.
const ZONE_ATTRIBUTE: &[u8] = b"treering.zone";

struct Reader<'a, 'b> {
    memory: &'a Memory<'a>,
    key_scheme: KeyScheme,
    lines: &'b mut Lines<'a>,
    labels: LabelSet,
    metadata: LabelSet,
    line: String,
}

pub(super) fn decode(context: &Context<'_>, body: &[u8]) -> Result<Decoded> {
    lines::decode(context, body.len(), |lines| {
        let mut reader = Reader {
            memory: &context.memory,
            key_scheme: context.key_scheme,
            lines,
            labels: Default::default(),
            metadata: Default::default(),
            line: Default::default(),
        };
        for resource_logs in Fields(body).repeated(1) {
            let read = reader.push_resource(Fields(resource_logs?));
            reader.lines.refuse_unread(read)?;
        }
        Ok(())
    })
}

impl Reader<'_, '_> {
    fn push_resource(&mut self, resource_logs: Fields<'_>) -> Result<()> {
        let resource = resource_logs.bytes(1)?;
        let of_resource = isolated(self.start_stream(resource))?;
        let key_scheme = self.key_scheme;
        let resource_part = LazyCell::new(|| resource_gaps(resource, key_scheme, false));
        let resource_length = self.metadata.len();
        for scope_logs in resource_logs.repeated(2) {
            let scope_logs = Fields(scope_logs?);
            self.metadata.truncate(resource_length);
            self.metadata.origin = Origin::Scope;
            let of_scope = isolated(push_scope(&mut self.metadata, &scope_logs))?;
            let scope_length = self.metadata.len();
            self.metadata.origin = Origin::Record;
            let shared = LazyCell::new(|| scope_gaps(&scope_logs).wrapping_add(*resource_part));
            for record in scope_logs.clone().repeated(2) {
                if let Some((reason, cause)) = of_resource.as_ref().or(of_scope.as_ref()) {
                    self.lines.refuse_line(*reason, || cause.clone());
                    continue;
                }
                self.metadata.truncate(scope_length);
                let read = record
                    .map_err(Into::into)
                    .and_then(|record| self.push_record(record, || *shared));
                self.lines.refuse_unread(read)?;
            }
        }
        Ok(())
    }

    fn start_stream(&mut self, resource: &[u8]) -> Result<()> {
        self.memory.scratch(reading_bytes(resource))?;
        self.labels.clear();
        self.metadata.clear();
        self.metadata.origin = Origin::Resource;
        for attribute in Fields(resource).repeated(1) {
            let attribute = attribute?;
            let (key, _) = Fields(attribute).pair()?;
            if is_label(key, self.key_scheme) {
                push_attribute(&mut self.labels, attribute)?;
            } else {
                push_flattened(&mut self.metadata, "", attribute, 0)?;
            }
        }
        self.lines.stream(&mut self.labels, || resource_gaps(resource, self.key_scheme, true))
    }

    fn push_record(&mut self, record: &[u8], shared_gaps: impl FnOnce() -> u64) -> Result<()> {
        self.memory.scratch(reading_bytes(record))?;
        self.line.clear();
        let (nanos, kind) = read_record(record, &mut self.line, &mut self.metadata)?;
        let gaps = || record_gaps(record).wrapping_add(shared_gaps());
        self.lines.push(timestamp(nanos), (&self.line, kind), &mut self.metadata, gaps)
    }
}

pub(crate) fn is_label(key: &[u8], key_scheme: KeyScheme) -> bool {
    STREAM_ATTRIBUTES.iter().any(|name| name.as_bytes() == key)
        || key == ZONE_ATTRIBUTE && key_scheme.heeds_zones()
}

/// Of the attributes that become labels, or of the others.
fn resource_gaps(resource: &[u8], key_scheme: KeyScheme, of_labels: bool) -> u64 {
    let is_meant = |attribute: &&[u8]| {
        Fields(attribute).pair().is_ok_and(|(key, _)| is_label(key, key_scheme) == of_labels)
    };
    let attributes = Fields(resource).repeated(1).flatten().filter(is_meant);
    attributes.map(|attribute| attribute_gaps(attribute, 0)).fold(0, u64::wrapping_add)
}

fn scope_gaps(scope_logs: &Fields<'_>) -> u64 {
    let of_field = |field| match field {
        (1, Value::Bytes(name)) => gaps::named(b"scope_name", gaps::of_text(name)),
        (2, Value::Bytes(version)) => gaps::named(b"scope_version", gaps::of_text(version)),
        (3, Value::Bytes(attribute)) => attribute_gaps(attribute, 0),
        _ => 0,
    };
    let scope = Fields(scope_logs.bytes(1).unwrap_or_default());
    scope.map_while(Result::ok).map(of_field).fold(0, u64::wrapping_add)
}

fn record_gaps(record: &[u8]) -> u64 {
    let of_field = |field| match field {
        (3, Value::Bytes(severity)) => gaps::named(b"severity_text", gaps::of_text(severity)),
        (5, Value::Bytes(body)) => value_gaps(body, 0),
        (6, Value::Bytes(attribute)) => attribute_gaps(attribute, 0),
        (12, Value::Bytes(name)) => gaps::named(b"event_name", gaps::of_text(name)),
        _ => 0,
    };
    Fields(record).map_while(Result::ok).map(of_field).fold(0, u64::wrapping_add)
}

fn push_scope(metadata: &mut LabelSet, scope_logs: &Fields<'_>) -> Result<()> {
    for field in Fields(scope_logs.bytes(1)?) {
        match field? {
            (1, Value::Bytes(name)) => metadata.push("scope_name", &field_text(name)),
            (2, Value::Bytes(version)) => metadata.push("scope_version", &field_text(version)),
            (3, Value::Bytes(attribute)) => push_flattened(metadata, "", attribute, 0)?,
            _ => {}
        }
        metadata.check_size()?;
    }
    Ok(())
}

/// Reads a `LogRecord`. Returns its time, or else the time at which it was observed, and the
/// [kind](kind_of) of its body.
fn read_record(record: &[u8], line: &mut String, metadata: &mut LabelSet) -> Result<(u64, u32)> {
    let mut time = 0;
    let mut observed = 0;
    let mut kind = 0;
    let push_number = |metadata: &mut LabelSet, name, number: u64| {
        if number != 0 {
            metadata.push(name, itoa::Buffer::new().format(number));
        }
    };
    for field in Fields(record) {
        match field? {
            (1, Value::Fixed64(nanos)) => time = nanos,
            (2, Value::Varint(number)) => push_number(metadata, "severity_number", number),
            (3, Value::Bytes(severity)) => metadata.push("severity_text", &field_text(severity)),
            (5, Value::Bytes(body)) if line.len() <= MAX_GIVEN_BYTES => {
                kind = kind_of(body);
                write_text(line, body)?;
            }
            (6, Value::Bytes(attribute)) => push_flattened(metadata, "", attribute, 0)?,
            (7, Value::Varint(count)) => push_number(metadata, "dropped_attributes_count", count),
            (8, Value::Fixed32(flags)) => push_number(metadata, "flags", flags.into()),
            (9, Value::Bytes(id)) => push_id(metadata, "trace_id", id),
            (10, Value::Bytes(id)) => push_id(metadata, "span_id", id),
            (11, Value::Fixed64(nanos)) => observed = nanos,
            (12, Value::Bytes(name)) => metadata.push("event_name", &field_text(name)),
            _ => {}
        }
        metadata.check_size()?;
    }
    if time == 0 {
        return Ok((observed, kind));
    }
    push_number(metadata, "observed_timestamp", observed);
    Ok((time, kind))
}
