//! Reads the YAML that a client sends for a namespace, within bounds on what its aliases add.

use std::{collections::BTreeSet, fmt};

use serde::{
    Deserialize, Deserializer,
    de::{DeserializeSeed, IntoDeserializer, MapAccess, Visitor, value::MapAccessDeserializer},
};
use treering_core::{Error, Result};

use crate::{
    group::{Group, Language, check_tenant_bytes},
    text::nullable,
};

/// With aliases spelled out. Each is above what the largest request has without them.
const MAX_TEXT_BYTES: usize = 32 << 20;
const MAX_NODES: usize = 2_000_000;

pub struct Upload {
    pub groups: Vec<Group>,
    /// A file stands for all of the namespace, and a lone group only for itself.
    pub is_file: bool,
    /// As mimirtool's files state it.
    pub namespace: Option<String>,
}

impl Upload {
    /// Reads and checks a group, or the documents of a rule file.
    pub fn parse(text: &str, language: Language) -> Result<Self> {
        let upload = Self::read(text.trim_start_matches('\u{feff}'))
            .map_err(|cause| Error::Invalid(format!("the rules cannot be read: {cause}")))?;
        check_tenant_bytes(&upload.groups)?;
        let mut names = BTreeSet::new();
        for group in &upload.groups {
            let unique = names.insert(&group.name).then_some(()).ok_or("it is there twice".into());
            (unique.and_then(|()| group.check(language)))
                .map_err(|cause| Error::Invalid(format!("group {:?}: {cause}", group.name)))?;
        }
        Ok(upload)
    }

    fn read(text: &str) -> Result<Self, String> {
        let mut upload = Self { groups: Vec::new(), is_file: false, namespace: None };
        for document in serde_saphyr::iter_from_str_with_options(text, options()) {
            let file = match document.map_err(|error| error.to_string())? {
                Document::File(file) => file,
                Document::Group(group) => {
                    upload.groups.push(group);
                    continue;
                }
            };
            upload.groups.extend(file.groups);
            upload.is_file = true;
            if let Some(stated) = file.namespace
                && *upload.namespace.get_or_insert_with(|| stated.clone()) != stated
            {
                return Err("a file may hold only one namespace".into());
            }
        }
        if upload.groups.is_empty() && !upload.is_file {
            return Err("there is neither a group nor a list of groups".into());
        }
        Ok(upload)
    }
}

/// Two limits bound all else, so the library's others are raised to them.
fn options() -> serde_saphyr::Options {
    serde_saphyr::options! {
        budget: serde_saphyr::budget! {
            max_total_scalar_bytes: MAX_TEXT_BYTES,
            max_nodes: MAX_NODES,
            max_events: 2 * MAX_NODES,
            max_aliases: MAX_NODES,
            max_merge_keys: MAX_NODES,
            max_documents: MAX_NODES,
            enforce_alias_anchor_ratio: false,
        },
        budget_scope: serde_saphyr::budget::EnforcingPolicy::AllContent,
        // So that a label may be called `null`. Values are read as options.
        null_as_string: true,
        with_snippet: false,
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    namespace: Option<String>,
    #[serde(deserialize_with = "nullable")]
    groups: Vec<Group>,
}

/// The Prometheus Operator's `PrometheusRule`.
#[derive(Deserialize)]
struct Resource {
    spec: Specification,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Specification {
    #[serde(default)]
    namespace: Option<String>,
    #[serde(default, deserialize_with = "nullable")]
    groups: Vec<Group>,
}

/// Its first key tells which. An untagged enum would read it untyped, where `1.10` becomes 1.1.
enum Document {
    Group(Group),
    File(File),
}

impl<'de> Deserialize<'de> for Document {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut track = serde_path_to_error::Track::new();
        let read =
            serde_path_to_error::Deserializer::new(from, &mut track).deserialize_map(ByFirstKey);
        read.map_err(|error| serde::de::Error::custom(format!("in `{}`, {error}", track.path())))
    }
}

struct ByFirstKey;

impl<'de> Visitor<'de> for ByFirstKey {
    type Value = Document;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a group, a list of groups under `groups`, or a PrometheusRule")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut rest: A) -> Result<Document, A::Error> {
        let first: String = rest.next_key()?.ok_or(serde::de::Error::missing_field("groups"))?;
        let whole = MapAccessDeserializer::new(Resumed { first: Some(&first), rest });
        Ok(match &*first {
            "groups" | "namespace" => Document::File(File::deserialize(whole)?),
            "apiVersion" | "kind" | "metadata" | "spec" | "status" => {
                let Specification { namespace, groups } = Resource::deserialize(whole)?.spec;
                Document::File(File { namespace, groups })
            }
            _ => Document::Group(Group::deserialize(whole)?),
        })
    }
}

/// A map whose first key has been read.
struct Resumed<'k, A> {
    first: Option<&'k str>,
    rest: A,
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Resumed<'_, A> {
    type Error = A::Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(
        &mut self,
        seed: K,
    ) -> Result<Option<K::Value>, A::Error> {
        match self.first.take() {
            Some(first) => seed.deserialize(first.into_deserializer()).map(Some),
            None => self.rest.next_key_seed(seed),
        }
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, A::Error> {
        self.rest.next_value_seed(seed)
    }
}
