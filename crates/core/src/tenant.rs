//! The tenant, which is part of every key, identity and stored record.

use std::{fmt, sync::Arc};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Error, Result};

const MAX_NAME_BYTES: usize = 150;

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
