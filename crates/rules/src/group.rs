//! Rule groups as users write them, in Prometheus's YAML.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use serde_norway::Value;
use treering_core::{Error, Result, Tenant};
use xxhash_rust::xxh3::xxh3_64;

use crate::rule::Rule;

const DEFAULT_INTERVAL_MS: i64 = 60_000;
const MIN_INTERVAL_MS: i64 = 1000;
const MAX_NAME_BYTES: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Language {
    Promql,
    Logql,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupKey {
    pub tenant: Tenant,
    pub language: Language,
    pub namespace: String,
    pub name: String,
}

impl GroupKey {
    /// Chooses the group's object, evaluator and times, and names its checkpoints. It never changes.
    pub fn id(&self) -> u64 {
        let parts = (&self.tenant, self.language, &self.namespace, &self.name);
        xxh3_64(&serde_json::to_vec(&parts).expect("strings are JSON"))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    pub name: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    interval: Option<Period>,
    #[serde(default, alias = "evaluation_delay", skip_serializing_if = "Option::is_none")]
    query_offset: Option<Period>,
    /// The most series or alerts that one rule may give. Zero is no limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub limit: Option<usize>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub labels: BTreeMap<String, String>,
    /// Thanos's. No answer here is ever partial.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    partial_response_strategy: Option<String>,
    #[serde(default)]
    pub rules: Vec<Definition>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Definition {
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub record: String,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub alert: String,
    pub expr: String,
    #[serde(default, rename = "for", skip_serializing_if = "Option::is_none")]
    pub hold: Option<Period>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keep_firing_for: Option<Period>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub labels: BTreeMap<String, String>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub annotations: BTreeMap<String, String>,
}

/// A duration, which is given back as it was written.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Period(String, i64);

impl TryFrom<String> for Period {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let nanos = if text == "0" { Some(0) } else { treering_eval::text::parse_duration(&text) };
        match nanos {
            Some(nanos @ 0..) => Ok(Self(text, nanos / 1_000_000)),
            _ => Err(format!("{text:?} is not a duration such as 30s or 1h30m")),
        }
    }
}

impl From<Period> for String {
    fn from(period: Period) -> Self {
        period.0
    }
}

/// Zero if it is absent.
pub fn millis(period: &Option<Period>) -> i64 {
    period.as_ref().map_or(0, |period| period.1)
}

impl Definition {
    pub fn name(&self) -> &str {
        if self.record.is_empty() { &self.alert } else { &self.record }
    }
}

impl Group {
    pub fn interval_ms(&self) -> i64 {
        Some(millis(&self.interval)).filter(|&millis| millis > 0).unwrap_or(DEFAULT_INTERVAL_MS)
    }

    pub fn query_offset_ms(&self) -> i64 {
        millis(&self.query_offset)
    }

    /// What names each rule's state. As in Prometheus, that outlives a change of all but the rule's
    /// name and labels.
    pub fn rule_ids(&self) -> Vec<u64> {
        let mut copies = BTreeMap::new();
        let id = |rule: &Definition| {
            let parts = serde_json::to_vec(&(&rule.record, &rule.alert, &rule.labels));
            let first = xxh3_64(&parts.expect("strings are JSON"));
            first.wrapping_add(*copies.entry(first).and_modify(|copy| *copy += 1).or_insert(0))
        };
        self.rules.iter().map(id).collect()
    }

    /// What is left of it once it is deleted.
    pub fn without_rules(&self) -> Self {
        let (interval, query_offset) = (self.interval.clone(), self.query_offset.clone());
        Self { name: self.name.clone(), interval, query_offset, ..Self::default() }
    }

    fn check(&self, language: Language) -> Result<(), String> {
        check_name(&self.name)?;
        if self.interval_ms() < MIN_INTERVAL_MS {
            return Err("the least interval is 1s".into());
        }
        (1..).zip(&self.rules).try_for_each(|(number, rule)| {
            let compiled = Rule::new(language, self, rule).map(drop);
            compiled.map_err(|cause| format!("rule {number} ({:?}): {cause}", rule.name()))
        })
    }
}

pub fn check_name(name: &str) -> Result<(), String> {
    let fits = (1..=MAX_NAME_BYTES).contains(&name.len());
    fits.then_some(()).ok_or_else(|| format!("a name has 1 to {MAX_NAME_BYTES} bytes"))
}

/// What a client sent for a namespace.
pub struct Upload {
    pub groups: Vec<Group>,
    /// A file stands for all of the namespace, and a lone group only for itself.
    pub is_file: bool,
    /// As mimirtool's files state it.
    pub namespace: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    namespace: Option<String>,
    #[serde(default)]
    groups: Vec<Group>,
}

/// The Prometheus Operator's `PrometheusRule`.
#[derive(Deserialize)]
struct Resource {
    spec: File,
}

impl Upload {
    /// Reads and checks a group, or the documents of a rule file.
    pub fn parse(text: &str, language: Language) -> Result<Self> {
        let upload = Self::read(text.trim_start_matches('\u{feff}'))
            .map_err(|error| Error::Invalid(format!("the rules cannot be read: {error}")))?;
        let mut names = BTreeSet::new();
        for group in &upload.groups {
            let unique = names.insert(&group.name).then_some(()).ok_or("it is there twice".into());
            (unique.and_then(|()| group.check(language)))
                .map_err(|cause| Error::Invalid(format!("group {:?}: {cause}", group.name)))?;
        }
        Ok(upload)
    }

    fn read(text: &str) -> serde_norway::Result<Self> {
        let documents = || serde_norway::Deserializer::from_str(text);
        let mut upload = Self { groups: Vec::new(), is_file: false, namespace: None };
        for (shape, document) in documents().zip(documents()) {
            let written = Value::deserialize(shape)?;
            let mut shape = written.clone();
            shape.apply_merge()?;
            // Only a typed reading takes 5 for a string and names lines, and it knows no `<<`.
            let merged = (shape != written).then(|| serde_norway::to_string(&shape)).transpose()?;
            let document = merged.as_deref().map_or(document, serde_norway::Deserializer::from_str);
            let file = match (shape.get("spec"), shape.get("groups")) {
                _ if shape.is_null() => continue,
                (Some(_), _) => Resource::deserialize(document)?.spec,
                (_, Some(_)) => File::deserialize(document)?,
                _ => {
                    upload.groups.push(Group::deserialize(document)?);
                    continue;
                }
            };
            upload.groups.extend(file.groups);
            upload.is_file = true;
            if let Some(stated) = file.namespace
                && *upload.namespace.get_or_insert_with(|| stated.clone()) != stated
            {
                return Err(serde::de::Error::custom("a file may hold only one namespace"));
            }
        }
        if upload.groups.is_empty() && !upload.is_file {
            return Err(serde::de::Error::custom("there is neither a group nor a list of groups"));
        }
        Ok(upload)
    }
}
