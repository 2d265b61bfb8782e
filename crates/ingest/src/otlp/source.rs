//! The labels that say where a point came from: its resource and its scope.
//!
//! A resource's attributes go on `target_info`, and its series carry a hash of them, so that two
//! sources never share a series, whatever they differ in.

use std::collections::BTreeMap;

use treering_core::{Labels, LabelsRef, METRIC_NAME, Result, proto::Fields};
use treering_metrics::RESOURCE_ID;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::value::{attribute_hash, push_identifying, spelling_hash, text_hash, write_text};
use crate::{
    label_set::{Clash, LabelSet},
    lines::field_text,
};

/// What begins the `instance` of a resource that states none, best first.
const PLACES: [&str; 2] = ["k8s_pod_name", "host_name"];
const INSTANCE: &str = "instance";
const VERSION: &str = "otel_scope_version";
const SCHEMA: &str = "otel_scope_schema_url";

#[derive(Default)]
pub(super) struct Source {
    job: String,
    instance: String,
    pub has_own_instance: bool,
    /// How many resources have been read.
    pub number: u32,
    /// Empty where job and instance say all.
    resource_id: String,
    attributes: LabelSet,
    promoted: LabelSet,
    labels: LabelSet,
    /// The labels that every series of the scope has, and how many they are.
    shared: String,
    pub shared_count: usize,
    /// Of the scope as it was sent.
    scope_hash: u64,
    /// The part of that which is of its version and schema.
    version_hash: u64,
    /// Of the attributes in `job` and `instance` that were not strings.
    typed_hash: u64,
}

impl Source {
    /// `promote` names the attributes that every series gets as labels, or is `*` for all.
    pub fn read_resource(&mut self, resource: &[u8], promote: &[String]) -> Result<()> {
        let [mut namespace, mut service, mut instance] = [const { String::new() }; 3];
        let mut hash = 0u64;
        (self.number, self.typed_hash) = (self.number + 1, 0);
        self.attributes.clear();
        self.promoted.clear();
        for attribute in Fields(resource).repeated(1) {
            let attribute = attribute?;
            let (key, value) = Fields(attribute).pair()?;
            if promote.iter().any(|name| name.as_bytes() == key || name == "*") {
                push_identifying(&mut self.promoted, "", attribute)?;
            }
            let part = match key {
                b"service.namespace" => Some(&mut namespace),
                b"service.name" => Some(&mut service),
                b"service.instance.id" => Some(&mut instance),
                _ => None,
            };
            // A sum, because senders order attributes freely.
            hash = hash.wrapping_add(match part.filter(|part| part.is_empty()) {
                Some(part) => {
                    write_text(part, value)?;
                    if !matches!(Fields(value).next(), None | Some(Ok((1, _)))) {
                        self.typed_hash ^= spelling_hash(attribute)?;
                    }
                    attribute_hash(key, value, part)
                }
                None => push_identifying(&mut self.attributes, "", attribute)?,
            });
        }
        if service.is_empty() && !namespace.is_empty() {
            self.attributes.push("service_namespace", &namespace);
        }
        let is_unclear = |part: &String| part.contains(['/', char::REPLACEMENT_CHARACTER]);
        self.resource_id.clear();
        if self.attributes.len() > 0
            || [&namespace, &service, &instance].into_iter().any(is_unclear)
        {
            (self.resource_id, self.typed_hash) = (format!("{hash:016x}"), 0);
        }
        self.has_own_instance = !instance.is_empty();
        if instance.is_empty() {
            let place = PLACES.iter().find_map(|name| self.attributes.get(name));
            instance.extend(place.into_iter().flat_map(|place| [place, "-"]));
            instance.push_str(&self.resource_id);
        }
        if !namespace.is_empty() && !service.is_empty() {
            service = format!("{namespace}/{service}");
        }
        (self.job, self.instance) = (service, instance);
        Ok(())
    }

    /// Takes a `ScopeMetrics` of the resource last read.
    pub fn read_scope(&mut self, scope_metrics: &Fields<'_>) -> Result<()> {
        let scope = Fields(scope_metrics.bytes(1)?);
        self.push_identity();
        let mut push = |name, value| {
            self.labels.push(name, &field_text(value));
            text_hash(name.as_bytes(), value)
        };
        let (name, version) =
            (push("otel_scope_name", scope.bytes(1)?), push(VERSION, scope.bytes(2)?));
        self.version_hash = version.wrapping_add(push(SCHEMA, scope_metrics.bytes(3)?));
        self.scope_hash = name.wrapping_add(self.version_hash);
        for attribute in scope.repeated(3) {
            let hash = push_identifying(&mut self.labels, "otel_scope_", attribute?)?;
            self.scope_hash = self.scope_hash.wrapping_add(hash);
        }
        let (own, promoted) = (self.labels.pack(Clash::Join), self.promoted.pack(Clash::Join));
        let is_reserved = |name: &str| matches!(name, METRIC_NAME | "le" | "quantile");
        merge(&promoted, &own, is_reserved, |_| false, &mut self.shared);
        self.shared_count = LabelsRef::from_packed(&self.shared).count();
        Ok(())
    }

    /// Hashes of what the labels drop of the resource and the scope: without its version, and with
    /// it. They never change.
    pub fn spelling(&self) -> [u64; 2] {
        let scope = [self.scope_hash.wrapping_sub(self.version_hash), self.scope_hash];
        scope.map(|scope| scope.rotate_left(1) ^ self.typed_hash)
    }

    pub fn shared_bytes(&self) -> usize {
        self.shared.len() + self.attributes.given_bytes() + self.labels.given_bytes()
    }

    /// Writes a point's labels. `reserved` is the label that its buckets or quantiles will add.
    pub fn label(&self, attributes: &LabelsRef<'_>, reserved: &str, out: &mut String) {
        // What the resource would have said is still on `target_info`, and in its id.
        let yields = |name: &str| match name {
            INSTANCE => !self.has_own_instance,
            "job" | RESOURCE_ID => false,
            _ => self.promoted.get(name).is_some(),
        };
        let is_reserved = |name: &str| name == METRIC_NAME || name == reserved;
        merge(attributes, &LabelsRef::from_packed(&self.shared), is_reserved, yields, out);
    }

    /// Writes the labels of `target_info`, unless it would say nothing.
    pub fn target_info(&mut self, out: &mut String) -> bool {
        self.push_identity();
        self.labels.push(METRIC_NAME, "target_info");
        let (attributes, own) = (self.attributes.pack(Clash::Join), self.labels.pack(Clash::Join));
        merge(&attributes, &own, |name| name == "job", |_| false, out);
        !attributes.packed().is_empty()
    }

    fn push_identity(&mut self) {
        self.labels.clear();
        self.labels.push(INSTANCE, &self.instance);
        self.labels.push("job", &self.job);
        self.labels.push(RESOURCE_ID, &self.resource_id);
    }
}

/// Hashes of a point's job; of its job, its scope and the names and looks of its other labels; and of
/// its scope's version. They never change.
pub(super) fn translation_hashes(labels: LabelsRef<'_>) -> [u64; 3] {
    let (mut job, mut names, mut version) = (0, 0, 0);
    for (name, value) in labels {
        names = xxh3_64_with_seed(name.as_bytes(), names);
        match name {
            "job" => job = xxh3_64(value.as_bytes()),
            VERSION | SCHEMA => version = xxh3_64_with_seed(value.as_bytes(), version),
            _ if name.starts_with("otel_scope_") => {
                names = xxh3_64_with_seed(value.as_bytes(), names)
            }
            _ => names = names.wrapping_add(look(value) << 32),
        }
    }
    [job, names ^ job.rotate_left(1), version]
}

/// Which type but text a value could have had. Values that look unlike never share a series, so an
/// attribute may be 200 or "timeout" without either being a second spelling.
fn look(value: &str) -> u64 {
    let is_made_of =
        |marks: &[u8]| value.bytes().all(|byte| byte.is_ascii_digit() || marks.contains(&byte));
    match value {
        _ if is_made_of(b"-") => 1,
        _ if is_made_of(b"-.") => 2,
        "true" | "false" => 3,
        _ if value.starts_with('[') => 4,
        _ if value.starts_with('{') => 5,
        _ => 0,
    }
}

/// Joins a sender's labels with those that the translation makes. Where both have a name, with two
/// values, the sender's gains `exported_`, as in a scrape, unless the other `yields`.
fn merge(
    sent: &LabelsRef<'_>,
    made: &LabelsRef<'_>,
    is_reserved: impl Fn(&str) -> bool,
    yields: impl Fn(&str) -> bool,
    out: &mut String,
) {
    out.clear();
    let (mut rest, mut displaced) = (made.clone().peekable(), Vec::new());
    for (name, value) in sent.clone() {
        while let Some((earlier, value)) = rest.next_if(|(other, _)| *other < name) {
            Labels::pack(out, earlier, value);
        }
        let is_taken = rest.peek().is_some_and(|made| made.0 == name && made.1 != value);
        if is_reserved(name) || is_taken && !yields(name) {
            displaced.push((name, value));
        } else {
            rest.next_if(|(other, _)| *other == name);
            Labels::pack(out, name, value);
        }
    }
    rest.for_each(|(name, value)| Labels::pack(out, name, value));
    if displaced.is_empty() {
        return;
    }
    let placed = std::mem::take(out);
    let mut all: BTreeMap<_, _> =
        LabelsRef::from_packed(&placed).map(|(name, value)| (name.to_owned(), value)).collect();
    for (name, value) in displaced {
        let mut free = format!("exported_{name}");
        while all.contains_key(&free) {
            free.insert_str(0, "exported_");
        }
        all.insert(free, value);
    }
    all.iter().for_each(|(name, value)| Labels::pack(out, name, value));
}
