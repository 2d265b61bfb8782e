//! The tenant, which is part of every key, identity and stored record.

use std::{fmt, sync::Arc};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Error, Result};

const MAX_NAME_BYTES: usize = 150;
const MAX_MEMBERS: usize = 1000;
/// Says whose each series and stream is, in a query across tenants.
pub const TENANT_LABEL: &str = "__tenant_id__";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tenant(Arc<str>);

impl Tenant {
    /// Checks a name that a client sent.
    pub fn new(name: &str) -> Result<Self> {
        let allowed = |c: char| c.is_ascii_alphanumeric() || "!-_.*'()".contains(c);
        if name.is_empty() || name.len() > MAX_NAME_BYTES || !name.chars().all(allowed) {
            return Err(Error::Invalid(format!(
                "a tenant name is 1 to {MAX_NAME_BYTES} letters, digits or characters of !-_.*'()"
            )));
        }
        Ok(Self(name.into()))
    }

    /// Stands for several tenants in a query, as `a|b`.
    pub fn federation<'a>(names: impl IntoIterator<Item = &'a str>) -> Result<Self> {
        let names = std::collections::BTreeSet::from_iter(names);
        if names.len() > MAX_MEMBERS {
            return Err(Error::Invalid(format!("a query may span {MAX_MEMBERS} tenants")));
        }
        names.iter().try_for_each(|name| Self::new(name).map(drop))?;
        Ok(Self(Vec::from_iter(names).join("|").into()))
    }

    pub fn is_federation(&self) -> bool {
        self.0.contains('|')
    }

    /// The tenants of a federation, or else this one.
    pub fn members(&self) -> impl Iterator<Item = Self> {
        let (owners, purpose) = self.0.split_at(self.owner().len());
        owners.split('|').map(move |owner| Self([owner, purpose].concat().into()))
    }

    /// The tenant's name, less the purpose of an internal tenant.
    pub fn owner(&self) -> &str {
        self.0.split('/').next().unwrap_or_default()
    }

    /// A name read back from storage, which may be an internal tenant's.
    pub fn from_stored(name: &str) -> Self {
        Self(name.into())
    }

    /// A tenant that belongs to this one and that no client can name, such as that of its exemplars.
    #[must_use]
    pub fn internal(&self, purpose: &str) -> Self {
        Self(format!("{}/{purpose}", self.0).into())
    }

    pub fn is_internal(&self) -> bool {
        self.0.contains('/')
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Seeds every hash of this tenant's records. Part of the storage format.
    pub fn seed(&self) -> u64 {
        xxh3_64(self.0.as_bytes())
    }
}

impl Default for Tenant {
    /// The tenant of requests that name none.
    fn default() -> Self {
        Self("anonymous".into())
    }
}

impl fmt::Display for Tenant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}
