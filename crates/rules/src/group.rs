//! Rule groups as users write them, in Prometheus's YAML.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use treering_core::{Error, Result, Tenant};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    rule::Rule,
    team::GroupSelectors,
    text::{Texts, nullable, shared},
};

pub const DEFAULT_INTERVAL_MS: i64 = 60_000;
const MIN_INTERVAL_MS: i64 = 1000;
const MAX_NAME_BYTES: usize = 1024;
/// Every node that answers queries holds all of them.
pub const MAX_TENANT_BYTES: usize = 128 << 20;
pub const MAX_TENANT_RULES: usize = 100_000;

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

    /// The key of another group of this namespace. Without a name, it stands for the namespace.
    pub fn beside(&self, name: &str) -> Self {
        Self { name: name.into(), ..self.clone() }
    }

    pub fn is_beside(&self, other: &Self) -> bool {
        (&self.tenant, self.language, &self.namespace)
            == (&other.tenant, other.language, &other.namespace)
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
    #[serde(default, skip_serializing_if = "Texts::is_empty")]
    pub labels: Texts,
    /// The tenants that its rules read, in place of its own.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    source_tenants: Vec<String>,
    /// If there are any, its rules read and give only what matches one: see [`crate::team`].
    #[serde(default, skip_serializing_if = "GroupSelectors::is_empty")]
    pub selectors: GroupSelectors,
    /// Thanos's. No answer here is ever partial.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    partial_response_strategy: Option<String>,
    #[serde(default, deserialize_with = "nullable")]
    pub rules: Vec<Definition>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Definition {
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub record: String,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub alert: String,
    #[serde(deserialize_with = "shared")]
    pub expr: Arc<str>,
    #[serde(default, rename = "for", skip_serializing_if = "Option::is_none")]
    pub hold: Option<Period>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keep_firing_for: Option<Period>,
    #[serde(default, skip_serializing_if = "Texts::is_empty")]
    pub labels: Texts,
    #[serde(default, skip_serializing_if = "Texts::is_empty")]
    pub annotations: Texts,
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

    /// The most series that a rule may give. It is no part of a [`Self::recipe`], but a change of it begins new versions too.
    pub fn limit(&self) -> usize {
        self.limit.filter(|&limit| limit > 0).unwrap_or(usize::MAX)
    }

    pub fn sources(&self) -> Result<Option<Tenant>> {
        let names = self.source_tenants.iter().map(String::as_str);
        (!self.source_tenants.is_empty()).then(|| Tenant::federation(names)).transpose()
    }

    pub fn query_offset_ms(&self) -> i64 {
        millis(&self.query_offset)
    }

    /// The group's last time that is not after `millis`, given its [`GroupKey::id`].
    pub fn time_at(&self, id: u64, millis: i64) -> i64 {
        let interval = self.interval_ms();
        millis - (millis - (id % interval as u64) as i64).rem_euclid(interval)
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

    /// Tells apart the rules that share a name and labels. Part of the storage format.
    pub fn fingerprint(&self, rule: &Definition) -> u64 {
        let parts = (&rule.record, &rule.alert, &rule.labels, &rule.expr, &self.labels);
        let text = serde_json::to_string(&parts).expect("strings are JSON");
        xxh3_64(
            (text + &self.source_tenants.join("|") + &self.selectors.texts().concat()).as_bytes(),
        )
    }

    /// Tells apart all that decides a recording rule's samples and their times. Part of the storage format.
    pub fn recipe(&self, rule: &Definition) -> u64 {
        let parts = (self.fingerprint(rule), self.interval_ms(), self.query_offset_ms());
        xxh3_64(&serde_json::to_vec(&parts).expect("numbers are JSON"))
    }

    /// The recipes of the group's recording rules in order, each once.
    pub fn recipes(&self) -> impl Iterator<Item = u64> {
        let records = self.rules.iter().filter(|rule| !rule.record.is_empty());
        records.map(|rule| self.recipe(rule)).unique()
    }

    /// The names of the alerts from a place on. Namesakes share their series, so the first one's place counts.
    pub fn alerts_from(&self, place: usize) -> impl Iterator<Item = &String> {
        let alerts = self.rules.iter().enumerate().filter(|entry| entry.1.record.is_empty());
        alerts
            .unique_by(|entry| &entry.1.alert)
            .filter(move |entry| entry.0 >= place)
            .map(|entry| &entry.1.alert)
    }

    /// For each recipe that may read alerts, how many of their names come before it.
    pub fn readers_of_alerts(&self) -> BTreeMap<u64, usize> {
        let mut earlier = BTreeSet::new();
        let mut readers = BTreeMap::new();
        for rule in &self.rules {
            if rule.record.is_empty() {
                earlier.insert(&rule.alert);
            } else if crate::alerts::reads_alerts(&rule.expr) {
                readers.insert(self.recipe(rule), earlier.len());
            }
        }
        readers
    }

    /// The recipes that go on in `next`. A rule does not if another passes it, edited or not, since its
    /// place decides which samples it sees.
    pub fn recipes_kept_by(&self, next: &Self) -> BTreeSet<u64> {
        let [old, new] = [self, next].map(|group| {
            let records = group.rules.iter().filter(|rule| !rule.record.is_empty());
            Vec::from_iter(
                records.map(|rule| (group.recipe(rule), xxh3_64(rule.record.as_bytes()))).unique(),
            )
        });
        let both = |a: BTreeSet<u64>, b: BTreeSet<u64>| &a & &b;
        let shared = both(self.recipes().collect(), next.recipes().collect());
        // An edited rule goes by its metric.
        let name =
            |&(recipe, metric): &(u64, u64)| if shared.contains(&recipe) { recipe } else { metric };
        let staying = both(old.iter().map(name).collect(), new.iter().map(name).collect());
        let [old, new] = [&old, &new].map(|rules| {
            let places = rules.iter().filter(|rule| staying.contains(&name(rule))).scan(
                0u64,
                |sum, rule| {
                    *sum = sum.wrapping_add(name(rule));
                    Some((rule.0, *sum))
                },
            );
            BTreeSet::from_iter(places)
        });
        let alerts = [self, next]
            .map(|group| (group.alerts_from(0).collect_vec(), group.readers_of_alerts()));
        let has_same_later_alerts = |recipe: &u64| {
            alerts
                .iter()
                .map(|(all, readers)| readers.get(recipe).map(|&at| &all[at..]))
                .all_equal()
        };
        let kept = old.intersection(&new).map(|place| place.0).filter(has_same_later_alerts);
        kept.filter(|_| self.limit() == next.limit()).collect()
    }

    /// What is left of it once it is deleted.
    pub fn without_rules(&self) -> Self {
        let interval = self.interval.clone();
        let query_offset = self.query_offset.clone();
        Self {
            name: self.name.clone(),
            interval,
            query_offset,
            source_tenants: self.source_tenants.clone(),
            selectors: self.selectors.clone(),
            ..Self::default()
        }
    }

    /// The rules that `next` does not have as they are, without their annotations.
    pub fn rules_lost_to(&self, next: &Self) -> Self {
        let alerts = next.rules.iter().filter(|rule| rule.record.is_empty());
        let alerts = BTreeSet::from_iter(alerts.map(|rule| next.fingerprint(rule)));
        let records = self.recipes_kept_by(next);
        let is_lost = |rule: &&Definition| match rule.record.is_empty() {
            true => !alerts.contains(&self.fingerprint(rule)),
            false => !records.contains(&self.recipe(rule)),
        };
        let lost = (self.rules.iter())
            .filter(is_lost)
            .map(|rule| Definition { annotations: Texts::default(), ..rule.clone() });
        let rules = lost.collect();
        let labels = self.labels.clone();
        Self { rules, labels, limit: self.limit, ..self.without_rules() }
    }

    /// About the size of its rules, each with the group's labels.
    pub fn bytes(&self) -> usize {
        let periods = |both: [&Option<Period>; 2]| -> usize {
            both.into_iter().flatten().map(|period| period.0.len()).sum()
        };
        let rule_bytes = |rule: &Definition| {
            let texts = rule.labels.bytes() + rule.annotations.bytes();
            rule.name().len()
                + rule.expr.len()
                + texts
                + periods([&rule.hold, &rule.keep_firing_for])
        };
        let settings = periods([&self.interval, &self.query_offset])
            + self.source_tenants.iter().map(String::len).sum::<usize>()
            + self.selectors.bytes()
            + self.partial_response_strategy.as_ref().map_or(0, String::len);
        let labels = self.labels.bytes() * self.rules.len().max(1);
        settings + labels + self.rules.iter().map(rule_bytes).sum::<usize>()
    }

    /// Checks all but its rules.
    pub fn check_settings(&self) -> Result<(), String> {
        check_name(&self.name)?;
        if self.interval_ms() < MIN_INTERVAL_MS {
            return Err("the least interval is 1s".into());
        }
        self.visible().map(drop).map_err(|error| error.to_string())
    }

    pub fn check_rule(&self, language: Language, place: usize) -> Result<(), String> {
        let rule = &self.rules[place];
        let compiled = Rule::new(language, self, rule).map(drop);
        compiled.map_err(|cause| format!("rule {} ({:?}): {cause}", place + 1, rule.name()))
    }
}

pub fn check_name(name: &str) -> Result<(), String> {
    let fits = (1..=MAX_NAME_BYTES).contains(&name.len());
    fits.then_some(()).ok_or_else(|| format!("a name has 1 to {MAX_NAME_BYTES} bytes"))
}

/// Refuses groups that are more than one tenant may have.
pub fn check_tenant_bytes<'a>(groups: impl IntoIterator<Item = &'a Group>) -> Result<()> {
    let bytes: usize = groups.into_iter().map(Group::bytes).sum();
    if bytes <= MAX_TENANT_BYTES {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "a tenant's rules may have {} MiB, with aliases and groups' labels spelled out in each \
         rule, and these have {} MiB",
        MAX_TENANT_BYTES >> 20,
        bytes.div_ceil(1 << 20)
    )))
}
