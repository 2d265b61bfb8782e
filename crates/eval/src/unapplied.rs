//! The headers and parameters by which a proxy confines a team in the Victoria stores.
//!
//! Treering does not apply them. If it ignored them, a reader would get every team's records, and
//! the records of different senders would merge. So a request that has one is refused, even if its
//! value is empty, as it is when the proxy's variable is not set.

use axum::http::HeaderMap;
use treering_core::{Error, Result};

use crate::http::Params;

pub struct Unapplied {
    headers: &'static [&'static str],
    /// Each may also end with `[]`.
    parameters: &'static [&'static str],
    consequence: &'static str,
}

impl Unapplied {
    /// What narrows a read or a deletion.
    pub const TO_READS: Self = Self {
        headers: &[],
        parameters: &[
            "extra_label",
            "extra_filters",
            "extra_stream_filters",
            "hidden_fields_filters",
        ],
        consequence: "the request would reach the whole tenant: use X-Prom-Label-Policy, or credentials with selectors",
    };

    /// What adds labels to a write. A proxy may put a reader's filters on writes too, where they mean nothing.
    pub const TO_WRITES: Self = Self {
        headers: &["VL-Extra-Fields", "VT-Extra-Fields"],
        parameters: &["extra_label", "extra_fields"],
        consequence: "the records would lack those labels: have the sender add them",
    };

    pub fn refuse(&self, headers: &HeaderMap, params: &Params) -> Result<()> {
        let header = self.headers.iter().copied().find(|&name| headers.contains_key(name));
        let mut names = params.0.iter().map(|(name, _)| name.as_str());
        let parameter = names.find(|name| self.parameters.contains(&name.trim_end_matches("[]")));
        let Some(name) = header.or(parameter) else { return Ok(()) };
        Err(Error::Invalid(format!("{name} is not supported, and without it {}", self.consequence)))
    }
}
