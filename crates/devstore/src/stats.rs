//! The counts in the reply to `GET /_stats`, in all and by kind of object.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Requests count as they arrive, failed ones too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    pub get: u64,
    pub head: u64,
    pub put: u64,
    pub list: u64,
    pub delete: u64,
    /// The requests that were answered with 304, and with 503 SlowDown.
    pub not_modified: u64,
    pub slow_down: u64,
    pub bytes_stored: u64,
    pub objects: u64,
    pub bytes_read: u64,
    pub bytes_written: u64,
}

#[derive(Clone, Default, Serialize)]
pub struct Counts {
    #[serde(flatten)]
    pub all: Stats,
    kinds: BTreeMap<String, Stats>,
}

impl Counts {
    /// Applies a change to the totals and to the kind of `key`.
    pub fn add(&mut self, key: &str, change: impl Fn(&mut Stats)) {
        change(&mut self.all);
        change(self.kinds.entry(kind(key)).or_default());
    }
}

/// A kind is a key whose parts with a digit are replaced by `*`, so the store need not know its clients' layout.
fn kind(key: &str) -> String {
    let has_digit = |part: &str| part.bytes().any(|byte| byte.is_ascii_digit());
    let parts = key.trim_end_matches('/').split('/');
    Vec::from_iter(parts.map(|part| if has_digit(part) { "*" } else { part })).join("/")
}
