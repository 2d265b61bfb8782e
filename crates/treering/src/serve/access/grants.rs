//! What some credentials allow.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use axum::http::StatusCode;
use serde::Deserialize;
use treering_core::{Matcher, QueryLimits, Selectors, Tenant};

use super::Denial;

pub const ANY_TENANT: &str = "*";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Right {
    Read,
    Write,
    /// With `Read`, changes its tenants' rules.
    Rules,
    Delete,
    /// Shows its tenants' usage and queries. For all tenants, it also runs the cluster.
    Admin,
}

impl Right {
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

/// Some rights, for some tenants or a part of them.
pub struct Grant {
    pub tenants: BTreeSet<String>,
    pub rights: Vec<Right>,
    /// The rights hold for the records that match any of these. An empty one matches all.
    /// With none, see [`Identity::part_with`].
    pub selectors: Vec<Vec<Matcher>>,
}

impl Grant {
    /// Checks all but the tenants' names.
    pub fn new(
        tenants: Vec<String>,
        rights: Vec<Right>,
        selectors: Option<Vec<String>>,
    ) -> Result<Self> {
        ensure!(
            !tenants.is_empty() || rights == [Right::Admin],
            "it names no tenants: use [\"*\"] for all"
        );
        let tenants = if tenants.is_empty() { vec![ANY_TENANT.into()] } else { tenants };
        let tenants = BTreeSet::from_iter(tenants);
        let Some(texts) = selectors else {
            return Ok(Self { tenants, rights, selectors: Vec::new() });
        };
        ensure!(!texts.is_empty(), "its list of selectors is empty: leave it out to allow all");
        ensure!(
            rights.iter().all(|right| matches!(right, Right::Read | Right::Write | Right::Rules)),
            "selectors confine only the rights read, write and rules: give the others in an entry of their own"
        );
        let parse = |text: &String| {
            treering_promql::selector(text, &QueryLimits::default())
                .with_context(|| format!("the selector {text}"))
        };
        let selectors = texts.iter().map(parse).collect::<Result<Vec<_>>>()?;
        Selectors::new(selectors.iter().cloned().map(Ok))?;
        Ok(Self { tenants, rights, selectors })
    }

    /// An estimate, in which each tenant and matcher counts as a node of a set does.
    pub fn memory_bytes(&self) -> usize {
        const ITEM_BYTES: usize = 400;
        let matchers = self.selectors.iter().flatten();
        let matchers = matchers.map(|matcher| matcher.value().len() + matcher.compiled_bytes());
        self.tenants.iter().map(String::len).chain(matchers).map(|bytes| bytes + ITEM_BYTES).sum()
    }

    fn allows(&self, right: Right, tenant: &str) -> bool {
        self.rights.contains(&right)
            && (self.tenants.contains(ANY_TENANT) || self.tenants.contains(tenant))
    }
}

/// Someone whose credentials are good. Their grants add up.
pub struct Identity {
    /// Stands for them in the audit log and in stored rules. It holds no secret.
    pub name: String,
    /// What people call them, which may change.
    pub label: Option<String>,
    pub grants: Vec<Grant>,
}

impl Identity {
    /// The tenant of a request that names none: the only one for which they have these rights.
    pub fn default_tenant(&self, rights: &[Right]) -> Tenant {
        let listed = self.grants.iter().flat_map(|grant| &grant.tenants);
        let mut usable = BTreeSet::from_iter(listed.clone());
        for right in rights {
            let having = self.grants.iter().filter(|grant| grant.rights.contains(right));
            let allowed =
                BTreeSet::from_iter(having.flat_map(|grant| &grant.tenants).map(String::as_str));
            usable.retain(|name| allowed.contains(ANY_TENANT) || allowed.contains(name.as_str()));
        }
        // So that the refusal names the tenant that was meant.
        let usable = if usable.is_empty() { listed.collect() } else { usable };
        match usable.first() {
            Some(only) if usable.len() == 1 && *only != ANY_TENANT => Tenant::from_stored(only),
            _ => Tenant::default(),
        }
    }

    fn lacks(&self, rights: &[Right], tenant: &str) -> Option<Right> {
        let has = |right| self.grants.iter().any(|grant| grant.allows(right, tenant));
        rights.iter().copied().find(|&right| !has(right))
    }

    pub fn has_for_any_tenant(&self, right: Right) -> bool {
        self.grants.iter().any(|grant| grant.rights.contains(&right))
    }

    /// The part of one tenant for which they have all these rights.
    pub fn part_of(&self, tenant: &str, rights: &[Right]) -> Result<Selectors, Denial> {
        if let Some(right) = self.lacks(rights, tenant) {
            let whose = if tenant == ANY_TENANT {
                "all tenants".into()
            } else {
                format!("tenant {tenant}")
            };
            let cause = format!("these credentials lack the {} right for {whose}", right.name());
            return Err((StatusCode::FORBIDDEN, cause));
        }
        let part = rights.iter().try_fold(Selectors::everything(), |part, &right| {
            self.part_with(right, tenant).map(|allowed| part.intersect(&allowed))
        });
        part.map_err(|error| (StatusCode::FORBIDDEN, format!("these credentials: {error}")))
    }

    /// A grant with no selectors holds for all of a tenant. But it lets a confined reader write only what
    /// that may read, since a forged sample has the true one refused.
    fn part_with(&self, right: Right, tenant: &str) -> treering_core::Result<Selectors> {
        let allowing = |right| self.grants.iter().filter(move |grant| grant.allows(right, tenant));
        let mut grants = Vec::from_iter(allowing(right));
        let is_open = |grant: &&Grant| grant.selectors.is_empty();
        if right == Right::Write
            && grants.iter().any(is_open)
            && allowing(Right::Read).next().is_some()
        {
            grants.retain(|grant| !is_open(grant));
            grants.extend(allowing(Right::Read));
        }
        if grants.iter().any(is_open) {
            return Ok(Selectors::everything());
        }
        Selectors::new(grants.iter().flat_map(|grant| &grant.selectors).cloned().map(Ok))
    }
}
