//! The labels that say where a point came from: its resource and its scope.
//!
//! A resource's attributes go on `target_info`, and its series carry a hash of those that identify
//! it, so that two sources never share a series.

use std::collections::BTreeMap;

use treering_core::{Labels, LabelsRef, METRIC_NAME, Result, proto::Fields};
use treering_metrics::RESOURCE_ID;

use super::value::{attribute_hash, push_identifying, spelling_hash, text_hash, write_text};
use crate::{
    label_set::{Clash, LabelSet},
    lines::field_text,
    samples::length_bit,
};

/// The attributes that begin the `instance` of a resource that states none, best first.
const PLACES: [&str; 2] = ["k8s_pod_name", "host_name"];
/// Each of these tells a replica from all others. A pod's name does so only within its cluster.
const SENDERS: [&str; 4] = ["k8s_pod_uid", "container_id", "faas_instance", "aws_ecs_task_arn"];
/// A host can have several replicas, so these name a sender only with a process.
const HOSTS: [&str; 2] = ["host_name", "host_id"];
const INSTANCE: &str = "instance";
pub(super) const VERSION: &str = "otel_scope_version";
pub(super) const SCHEMA: &str = "otel_scope_schema_url";

/// The rules that a point is translated by. Its time decides, so that a resend finds its first copy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Rules {
    Current,
    /// The rules that hold before the identity switch.
    Format2,
}

/// What an attribute describes, if it can change while its sender runs on.
#[derive(Clone, Copy)]
enum Subject {
    Workload,
    Host,
}

/// Series' labels rest on this list, so it never changes.
fn only_describes(key: &[u8]) -> Option<Subject> {
    let mut words = key.split(|&byte| byte == b'.');
    match [(); 4].map(|()| words.next().unwrap_or_default()) {
        [b"k8s", _, b"label" | b"labels" | b"annotation" | b"annotations", [_, ..]]
        | [b"container", b"label" | b"labels", [_, ..], _] => Some(Subject::Workload),
        [b"ec2" | b"azure", b"tag", [_, ..], _]
        | [b"gcp", b"gce", b"instance", b"labels"]
        | [b"host", b"ip" | b"mac", [], []] => Some(Subject::Host),
        _ => None,
    }
}

#[derive(Default)]
pub(super) struct Source {
    pub job: String,
    has_own_instance: bool,
    /// Whether the resource is known to be that of one process.
    pub names_sender: bool,
    attributes: LabelSet,
    promoted: LabelSet,
    scope: LabelSet,
    /// By [`Rules`].
    identities: [Identity; 2],
    scratch: LabelSet,
    /// The hash of the scope as it was sent.
    pub scope_hash: u64,
    /// The part of that which is of its version and schema.
    pub version_hash: u64,
    /// The hash of the attributes in `job` and `instance` that were not strings, unless format 2's
    /// id covers them.
    pub typed_hash: u64,
    /// The hash of the attributes that only describe the resource, unless it has the id of the pod that they are of.
    describing_hash: u64,
    has_pod_name: bool,
}

#[derive(Default)]
struct Identity {
    instance: String,
    /// Empty where job and instance say all.
    resource_id: String,
    /// The labels that every series of the scope has, and how many they are once they are written.
    shared: String,
    shared_count: Option<usize>,
}

impl Source {
    /// `promote` names the attributes that every series gets as labels, or is `*` for all.
    pub fn read_resource(&mut self, resource: &[u8], promote: &[String]) -> Result<()> {
        let [mut namespace, mut service, mut instance] = [const { String::new() }; 3];
        // Hashes are summed, because senders order attributes freely.
        let mut hash = 0u64;
        let mut by_subject = [(0u64, 0); 2];
        self.typed_hash = 0;
        self.attributes.clear();
        self.promoted.clear();
        self.identities.iter_mut().for_each(|identity| identity.shared_count = None);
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
            let is_identifying = match part.filter(|part| part.is_empty()) {
                Some(part) => {
                    write_text(part, value)?;
                    if !matches!(Fields(value).next(), None | Some(Ok((1, _)))) {
                        self.typed_hash ^= spelling_hash(attribute)?;
                    }
                    attribute_hash(key, value, part)
                }
                None => push_identifying(&mut self.attributes, "", attribute)?,
            };
            hash = hash.wrapping_add(is_identifying);
            if let Some(subject) = only_describes(key) {
                let (hash, count) = &mut by_subject[subject as usize];
                *hash = hash.wrapping_add(is_identifying);
                *count += 1;
            }
        }
        if service.is_empty() && !namespace.is_empty() {
            self.attributes.push("service_namespace", &namespace);
        }
        let has_any = |names: &[&str]| self.attributes.first_of(names).is_some();
        self.has_own_instance = !instance.is_empty();
        self.has_pod_name = has_any(&["k8s_pod_name"]);
        self.names_sender = self.has_own_instance
            || has_any(&SENDERS)
            || self.has_pod_name
            || has_any(&HOSTS) && has_any(&["process_pid"]);
        // Where nothing else says which pod or host it is, its labels may be all that tells.
        let (describing_hash, describing) = match by_subject {
            [of_sender, host] if self.names_sender => {
                (of_sender.0.wrapping_add(host.0), of_sender.1 + host.1)
            }
            [_, host] if has_any(&["host_id"]) => host,
            _ => (0, 0),
        };
        // A collector adds a pod's labels as they are when a request passes, so a resend may get others.
        self.describing_hash = if has_any(&SENDERS) { 0 } else { describing_hash };
        let is_unclear = [&namespace, &service, &instance]
            .iter()
            .any(|part| part.contains(['/', char::REPLACEMENT_CHARACTER]));
        let count = self.attributes.len();
        let is_typed = self.typed_hash != 0;
        let ids = [
            (is_unclear || is_typed || count > describing)
                .then_some(hash.wrapping_sub(describing_hash)),
            (is_unclear || count > 0).then_some(hash),
        ];
        if ids[Rules::Format2 as usize].is_some() {
            self.typed_hash = 0;
        }
        let place = PLACES.iter().find_map(|name| self.attributes.get(name));
        for (identity, id) in self.identities.iter_mut().zip(ids) {
            identity.resource_id = id.map(|id| hex::encode(id.to_be_bytes())).unwrap_or_default();
            identity.instance.clone_from(&instance);
            if instance.is_empty() {
                identity.instance.extend(place.into_iter().flat_map(|place| [place, "-"]));
                identity.instance.push_str(&identity.resource_id);
            }
        }
        if !namespace.is_empty() && !service.is_empty() {
            service = format!("{namespace}/{service}");
        }
        self.job = service;
        Ok(())
    }

    /// Takes a `ScopeMetrics` of the resource last read.
    pub fn read_scope(&mut self, scope_metrics: &Fields<'_>) -> Result<()> {
        let scope = Fields(scope_metrics.bytes(1)?);
        self.identities.iter_mut().for_each(|identity| identity.shared_count = None);
        self.scope.clear();
        let mut push = |name, value| {
            self.scope.push(name, &field_text(value));
            text_hash(name.as_bytes(), value)
        };
        let name = push("otel_scope_name", scope.bytes(1)?);
        let version = push(VERSION, scope.bytes(2)?);
        self.version_hash = version.wrapping_add(push(SCHEMA, scope_metrics.bytes(3)?));
        self.scope_hash = name.wrapping_add(self.version_hash);
        for attribute in scope.repeated(3) {
            let hash = push_identifying(&mut self.scope, "otel_scope_", attribute?)?;
            self.scope_hash = self.scope_hash.wrapping_add(hash);
        }
        Ok(())
    }

    /// Returns about how many bytes are copied to label the points of a scope.
    pub fn shared_bytes(&self) -> usize {
        let sets = [&self.attributes, &self.promoted, &self.scope].map(LabelSet::given_bytes);
        sets.iter().sum::<usize>() + self.job.len() + self.identities[0].instance.len()
    }

    /// Writes a point's labels, and returns how many the source gave, and the [`length_bit`] of each name.
    /// `reserved` is the label that its buckets or quantiles will add.
    pub fn label(
        &mut self,
        rules: Rules,
        attributes: &LabelsRef<'_>,
        reserved: &str,
        out: &mut String,
    ) -> (usize, u64) {
        let identity = &mut self.identities[rules as usize];
        if identity.shared_count.is_none() {
            let of_scope = self.scope.len();
            identity.push_to(&mut self.scope, &self.job);
            let scope_labels = self.scope.pack(Clash::Join);
            let promoted = self.promoted.pack(Clash::Join);
            let is_reserved = |name: &str| matches!(name, METRIC_NAME | "le" | "quantile");
            merge(&promoted, &scope_labels, is_reserved, |_| false, &mut identity.shared);
            identity.shared_count = Some(LabelsRef::from_packed(&identity.shared).count());
            self.scope.truncate(of_scope);
        }
        // What the resource would have said is still on `target_info`, and in its id.
        let yields = |name: &str| match name {
            INSTANCE => match rules {
                Rules::Current => identity.instance.is_empty(),
                Rules::Format2 => !self.has_own_instance,
            },
            "job" | RESOURCE_ID => false,
            _ => self.promoted.get(name).is_some(),
        };
        let is_reserved = |name: &str| name == METRIC_NAME || name == reserved;
        let lengths =
            merge(attributes, &LabelsRef::from_packed(&identity.shared), is_reserved, yields, out);
        (identity.shared_count.unwrap_or_default(), lengths)
    }

    /// Writes the labels of `target_info`, unless it would say nothing.
    pub fn target_info(&mut self, rules: Rules, out: &mut String) -> bool {
        self.scratch.clear();
        self.identities[rules as usize].push_to(&mut self.scratch, &self.job);
        self.scratch.push(METRIC_NAME, "target_info");
        let attributes = self.attributes.pack(Clash::Join);
        let target_labels = self.scratch.pack(Clash::Join);
        merge(&attributes, &target_labels, |name| name == "job", |_| false, out);
        !attributes.packed().is_empty()
    }

    /// The resource's part in a point's variant. Before finer identities, a pod's name passed for its id.
    pub fn variant_hash(&self, is_finer: bool) -> u64 {
        if self.has_pod_name && !is_finer { 0 } else { self.describing_hash.rotate_left(2) }
    }

    /// Tells whether the resource had another id in format 2.
    pub fn is_renamed(&self) -> bool {
        self.identities[0].resource_id != self.identities[1].resource_id
    }
}

impl Identity {
    fn push_to(&self, labels: &mut LabelSet, job: &str) {
        labels.push(INSTANCE, &self.instance);
        labels.push("job", job);
        labels.push(RESOURCE_ID, &self.resource_id);
    }
}

/// Joins a sender's labels with those that the translation makes. Where both have a name, with two
/// values, the sender's gains `exported_`, as in a scrape, unless the other `yields`. Returns at least
/// the [`length_bit`] of each name.
fn merge(
    sent: &LabelsRef<'_>,
    made: &LabelsRef<'_>,
    is_reserved: impl Fn(&str) -> bool,
    yields: impl Fn(&str) -> bool,
    out: &mut String,
) -> u64 {
    out.clear();
    let mut rest = made.clone();
    let mut displaced = Vec::new();
    let mut lengths = 0;
    // Labels that stay together are copied together.
    let mut uncopied = made.packed();
    let mut unpassed = made.packed();
    let mut next = rest.next();
    for (name, value) in sent.clone() {
        let is_earlier = |other: &str| other.bytes().lt(name.bytes());
        while let Some((earlier, _)) = next.filter(|label| is_earlier(label.0)) {
            lengths |= length_bit(earlier.len());
            unpassed = rest.packed();
            next = rest.next();
        }
        out.push_str(&uncopied[..uncopied.len() - unpassed.len()]);
        let namesake = next.filter(|namesake| namesake.0 == name);
        if is_reserved(name)
            || namesake.is_some_and(|namesake| namesake.1 != value) && !yields(name)
        {
            displaced.push((name, value));
        } else {
            if namesake.is_some() {
                unpassed = rest.packed();
                next = rest.next();
            }
            Labels::pack(out, name, value);
        }
        lengths |= length_bit(name.len());
        uncopied = unpassed;
    }
    out.push_str(uncopied);
    if displaced.is_empty() {
        return next
            .into_iter()
            .chain(rest)
            .fold(lengths, |all, label| all | length_bit(label.0.len()));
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
    u64::MAX
}
