//! Turns a token's claims into grants.
//!
//! A claim's value is put into a selector only after that has been parsed, and only as literal text.
//! So no group's name can widen a selector, or name more than one tenant.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use regex::Regex;
use serde::Deserialize;
use serde_json::Value;
use treering_core::{MatchOp, Matcher, Tenant};

use super::grants::{ANY_TENANT, Grant, Right};

/// Stands for what a claim's pattern has captured.
const CAPTURED: &str = "$1";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    claims: BTreeMap<String, String>,
    #[serde(default)]
    tenants: Vec<String>,
    rights: Vec<Right>,
    selectors: Option<Vec<String>>,
}

/// One `[[oidc.grant]]`.
pub struct Mapping {
    /// Each claim must have a value that its pattern matches.
    conditions: Vec<(String, Regex)>,
    template: Grant,
}

impl Mapping {
    pub fn new(Settings { claims, tenants, rights, selectors }: Settings) -> Result<Self> {
        let conditions = claims.into_iter().map(|(claim, pattern)| {
            // Alone first, or a pattern such as `a)|(b` would escape its anchors.
            let anchored =
                Regex::new(&pattern).and_then(|_| Regex::new(&format!("^(?:{pattern})$")));
            let anchored = anchored.with_context(|| format!("the pattern for {claim}"))?;
            Ok((claim, anchored))
        });
        let conditions = conditions.collect::<Result<Vec<_>>>()?;
        let template = Grant::new(tenants, rights, selectors)?;
        for tenant in &template.tenants {
            Tenant::new(&tenant.replace(CAPTURED, "x"))?;
        }
        let mapping = Self { conditions, template };
        let groups: usize =
            mapping.conditions.iter().map(|(_, pattern)| pattern.captures_len() - 1).sum();
        ensure!(
            !mapping.uses_capture() || groups == 1,
            "{CAPTURED} needs exactly one group in parentheses among the claims' patterns"
        );
        Ok(mapping)
    }

    fn uses_capture(&self) -> bool {
        let Grant { tenants, selectors, .. } = &self.template;
        let values = selectors.iter().flatten().map(Matcher::value);
        tenants.iter().map(String::as_str).chain(values).any(|text| text.contains(CAPTURED))
    }

    /// One grant for each text that is captured, or a single one if none is used.
    pub fn grants(&self, claims: &Value) -> Vec<Grant> {
        let mut captured = BTreeSet::new();
        for (claim, pattern) in &self.conditions {
            let values = values_of(claims, claim);
            let matches = Vec::from_iter(values.iter().filter_map(|value| pattern.captures(value)));
            if matches.is_empty() {
                return Vec::new();
            }
            captured
                .extend(matches.iter().filter_map(|found| Some(found.get(1)?.as_str().to_owned())));
        }
        if !self.uses_capture() {
            return Vec::from_iter(self.filled(""));
        }
        // An empty value would select all that lacks the label.
        captured
            .iter()
            .filter(|text| !text.is_empty())
            .filter_map(|text| self.filled(text))
            .collect()
    }

    /// `None` if the text makes no tenant's name, or no matcher.
    fn filled(&self, text: &str) -> Option<Grant> {
        let tenant = |template: &String| {
            let name = template.replace(CAPTURED, text);
            let is_valid =
                Tenant::new(&name).is_ok() && (name != ANY_TENANT || template == ANY_TENANT);
            is_valid.then_some(name)
        };
        let matcher = |template: &Matcher| {
            let literal = match template.op() {
                MatchOp::Equal | MatchOp::NotEqual => text.into(),
                MatchOp::Regex | MatchOp::NotRegex => regex::escape(text),
            };
            let value = template.value().replace(CAPTURED, &literal);
            Matcher::new(template.name(), template.op(), value).ok()
        };
        let Grant { tenants, rights, selectors } = &self.template;
        let selectors = selectors.iter().map(|selector| selector.iter().map(matcher).collect());
        Some(Grant {
            tenants: tenants.iter().map(tenant).collect::<Option<_>>()?,
            rights: rights.clone(),
            selectors: selectors.collect::<Option<_>>()?,
        })
    }
}

/// A claim's value as text, or those of its list.
fn values_of(claims: &Value, name: &str) -> Vec<String> {
    let text = |value: &Value| match value {
        Value::String(text) => Some(text.clone()),
        Value::Bool(_) | Value::Number(_) => Some(value.to_string()),
        _ => None,
    };
    match find(claims, name) {
        Some(Value::Array(values)) => values.iter().filter_map(text).collect(),
        value => Vec::from_iter(value.and_then(text)),
    }
}

/// A dot leads into an object, as in `realm_access.roles`, or is part of a name, as in `kubernetes.io`.
fn find<'a>(claims: &'a Value, path: &str) -> Option<&'a Value> {
    let mut splits = path.match_indices('.').map(|(at, _)| (&path[..at], &path[at + 1..]));
    claims.get(path).or_else(|| splits.find_map(|(name, rest)| find(claims.get(name)?, rest)))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn granted(settings: &str, claims: Value) -> Vec<String> {
        let mapping = Mapping::new(toml::from_str(settings).unwrap()).unwrap();
        let show = |Grant { tenants, selectors, .. }: Grant| {
            let matchers = Vec::from_iter(selectors.iter().flatten().map(Matcher::to_string));
            format!("{} {}", Vec::from_iter(tenants).join(","), matchers.join(","))
        };
        mapping.grants(&claims).into_iter().map(show).collect()
    }

    #[test]
    fn a_groups_name_is_only_ever_literal_text() {
        let groups =
            json!({"groups": ["t-cart", "t-", "t-*", "t-a|b", "t-x\"} or {", "not-t-bank", 7]});
        let by_tenant = "claims = {groups = 't-(.*)'}\ntenants = ['$1']\nrights = ['read']";
        assert_eq!(granted(by_tenant, groups.clone()), ["cart "]);
        let by_label = "claims = {groups = 't-(.*)'}\ntenants = ['shop']\nrights = ['read']\n\
                        selectors = ['{team=~\"$1-.*\"}']";
        assert_eq!(
            granted(by_label, groups),
            [
                r#"shop team=~"\\*-.*""#,
                r#"shop team=~"a\\|b-.*""#,
                r#"shop team=~"cart-.*""#,
                r#"shop team=~"x\"\\} or \\{-.*""#,
            ]
        );
    }

    #[test]
    fn every_claim_must_match_and_may_lie_in_an_object() {
        let settings = "tenants = ['$1']\nrights = ['read']\n\
                        claims = {'kubernetes.io.namespace' = '(.+)', verified = 'true'}";
        let claims =
            |verified| json!({"kubernetes.io": {"namespace": "cart"}, "verified": verified});
        assert_eq!(granted(settings, claims(json!(true))), ["cart "]);
        for verified in [json!(false), json!(null), json!("untrue")] {
            assert!(granted(settings, claims(verified)).is_empty());
        }
    }
}
